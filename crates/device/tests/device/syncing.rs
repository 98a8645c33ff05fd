//! Saving, and staying in step with a cluster.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    time::Duration,
};

use instep_device::{
    Content, Dialer, Dialing, Error, Event, Options, Query, Selection, State, TcpDialer, Write, Written,
};
use instep_server::testing::wait_for;
use serde_json::json;

use crate::site::*;

#[test]
fn a_selective_tablet_agrees_with_the_nodes_on_what_it_skips() {
    let site = Site::start();
    let (_, office) = site.open("office", Selection::All);
    let (orders, photos) = (create_many(&office, "work_order", 20), create_many(&office, "photo", 30));
    office.sync(WAIT).unwrap();

    let (_, tablet) = site.open("tablet", only(["work_order"]));
    tablet.sync(WAIT).unwrap();
    let cursor = tablet.event_cursor();
    let retouched = office.change(photos[0].id, numbered(99)).unwrap();
    events_until(
        &tablet,
        cursor,
        |event| matches!(event, Event::Changed { objects, .. } if objects == &[photos[0].id]),
    );

    let status = wait_for("the tablet to be in step", || tablet.status().ok().filter(|status| status.in_step));
    assert_eq!((status.present, status.pending, status.skipped), (20, 0, 30));
    assert_eq!(status.digest, site.cluster.agreed_digest(site.space));
    assert_eq!((status.name.as_deref(), status.problem), (Some("north"), None));
    assert_eq!(tablet.get(orders[7].id).unwrap().value, json!({"n": 7}));
    let photo = tablet.entry(photos[0].id).unwrap();
    assert_eq!((photo.state, &*photo.heads, &*photo.held_heads), (State::Skipped, &[retouched.change][..], &[][..]));
    assert!(matches!(tablet.change(photos[0].id, numbered(0)), Err(Error::TypeNotSelected(_))));
    assert!(matches!(tablet.get(Default::default()), Err(Error::NotFound(_))));
    assert_eq!(tablet.list(&Query { state: Some(State::Skipped), ..Query::default() }).unwrap().items.len(), 30);
    let together = tablet.entries(&photo.ty, &[orders[7].id, photos[0].id, Default::default()]).unwrap();
    assert_eq!(together, [None, Some(photo), None]);

    // A snapshot has the heads of saved and of unsaved changes, and none of later ones.
    tablet.change(orders[3].id, numbered(1)).unwrap();
    let listed = tablet.list(&Query { ty: Some("work_order".parse().unwrap()), ..Query::default() }).unwrap().items;
    let snapshot = tablet.snapshot(&listed[0].ty).unwrap();
    tablet.change(orders[4].id, numbered(1)).unwrap();
    let ids: Vec<_> = [Default::default()].into_iter().chain(listed.iter().map(|entry| entry.id)).collect();
    let expected = [Default::default()].into_iter().chain(listed.into_iter().map(|it| (it.heads, it.held_heads)));
    assert_eq!(snapshot.heads(&ids).unwrap(), Vec::from_iter(expected));
}

#[test]
fn edits_made_offline_survive_a_crash_and_merge_with_the_office() {
    let site = Site::start();
    let (_, office) = site.open("office", Selection::All);
    let (device, tablet) = site.open("tablet", only(["note"]));
    let note = office.create("note", numbered(0)).unwrap();
    office.wait_saved(&note, WAIT).unwrap();
    tablet.sync(WAIT).unwrap();
    device.abort();

    let (device, tablet) = site.open_with("tablet", only(["note"]), offline());
    let edit = tablet.change(note.id, Content::json(&json!({"tablet": true}))).unwrap();
    office.change(note.id, Content::json(&json!({"office": true}))).unwrap();
    office.sync(WAIT).unwrap();
    assert!(matches!(tablet.wait_saved(&edit, Duration::ZERO), Err(Error::TimedOut)));
    assert!(matches!(tablet.sync(Duration::ZERO), Err(Error::TimedOut)));
    device.abort();

    let (_, tablet) = site.open("tablet", only(["note"]));
    for space in [&tablet, &office] {
        space.sync(WAIT).unwrap();
        let merged = space.get(note.id).unwrap();
        assert_eq!(merged.value, json!({"n": 0, "office": true, "tablet": true}));
        assert_eq!(merged.entry.heads.len(), 2);
    }
    tablet.change(note.id, numbered(1)).unwrap();
    tablet.wait_saved(&edit, Duration::ZERO).unwrap();
    let never_made = Written { change: Default::default(), ..edit };
    assert!(matches!(tablet.wait_saved(&never_made, WAIT), Err(Error::NotFound(_))));
}

#[test]
fn saving_goes_on_when_the_serving_node_dies() {
    let mut site = Site::start();
    let (_, tablet) = site.open("tablet", only(["note"]));
    tablet.sync(WAIT).unwrap();
    let node = tablet.status().unwrap().node.unwrap();
    site.cluster.stop(node.into());

    create_many(&tablet, "note", 10);
    tablet.sync(WAIT).unwrap();
    assert_ne!(tablet.status().unwrap().node, Some(node));
    assert_eq!(tablet.digest().unwrap(), site.cluster.agreed_digest(site.space));
}

#[test]
fn a_device_that_forgot_its_cursors_finds_what_changed() {
    let site = Site::start();
    let (_, office) = site.open("office", Selection::All);
    let photos = create_many(&office, "photo", 500);
    office.sync(WAIT).unwrap();
    site.open("tablet", only([])).1.sync(WAIT).unwrap();
    site.open_with("tablet", only([]), offline()).0.forget_cursors().unwrap();

    office.batch(photos.iter().step_by(50).map(|photo| Write::change(photo.id, numbered(0)))).unwrap();
    office.sync(WAIT).unwrap();
    let (_, tablet) = site.open("tablet", only([]));
    tablet.sync(WAIT).unwrap();
    assert_eq!(tablet.digest().unwrap(), site.cluster.agreed_digest(site.space));
}

#[test]
fn the_writes_of_a_revoked_device_are_refused_listed_and_readable() {
    let site = Site::start();
    let (device, tablet) = site.open_with("tablet", only(["note"]), offline());
    let note = tablet.create("note", Content::bytes("my work")).unwrap();
    site.cluster.revoke(site.space, &[device.id()]);
    device.close().unwrap();

    let (_, tablet) = site.open("tablet", only(["note"]));
    // An earlier process has made the write, and may have offered it.
    assert!(matches!(tablet.wait_saved(&note, WAIT), Err(Error::Refused(refusal)) if refusal.in_doubt));
    assert!(tablet.refused(None, 10).unwrap().items[0].in_doubt);
    assert!(matches!(tablet.sync(WAIT), Err(Error::NotPermitted(_))));
    assert!(tablet.status().unwrap().problem.is_some());
    assert_eq!(tablet.refused(None, 10).unwrap().items.iter().map(|it| it.id).collect::<Vec<_>>(), [note.change]);
    assert_eq!(std::io::read_to_string(tablet.payload(note.id, note.change).unwrap()).unwrap(), "my work");
    tablet.discard_refused(note.change).unwrap();
    assert_eq!(tablet.status().unwrap().refused, 0);
    assert!(tablet.wait_saved(&note, WAIT).is_err(), "a discarded change is not a saved one");
}

#[test]
fn a_long_page_of_the_unsaved_has_all_or_none_of_each_batch_while_they_are_refused() {
    let site = Site::start();
    let (device, tablet) = site.open_with("tablet", only(["note"]), offline());
    for _ in 0..40 {
        create_many(&tablet, "note", 300);
    }
    site.cluster.revoke(site.space, &[device.id()]);
    device.go_online();
    let began = std::time::Instant::now();
    loop {
        let listed = tablet.unsaved(None, 12_000).unwrap().items.len();
        assert!(listed % 300 == 0 && began.elapsed() < 4 * WAIT, "{listed} are listed");
        if listed == 0 {
            break;
        }
    }
}

#[derive(Default)]
struct Aerial {
    has_signal: AtomicBool,
    dials: AtomicUsize,
}

impl Dialer for Aerial {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        self.dials.fetch_add(1, SeqCst);
        if self.has_signal.load(SeqCst) {
            TcpDialer.dial(address)
        } else {
            Box::pin(async { Err(std::io::Error::other("no signal")) })
        }
    }
}

#[test]
fn an_observer_follows_a_write_from_no_signal_to_synced_on_a_shared_runtime() {
    let site = Site::start();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (aerial, (tell, told)) = (Arc::new(Aerial::default()), mpsc::channel());
    let options = Options {
        dialer: Some(aerial.clone()),
        runtime: Some(runtime.handle().clone()),
        observer: Some(Arc::new(move |_, event: &Event| drop(tell.send(event.clone())))),
        ..Options::default()
    };
    let (device, tablet) = site.open_with("tablet", only(["note"]), options);
    let note = tablet.create("note", numbered(1)).unwrap();
    let sync = tablet.start_sync().unwrap();
    assert!(wait_for("a failed dial", || tablet.status().unwrap().problem).contains("no signal"));

    aerial.has_signal.store(true, SeqCst);
    device.wake();
    let expected = [
        Event::Changed { ty: "note".parse().unwrap(), objects: vec![note.id] },
        Event::Saved { object: note.id, change: note.change },
        Event::SelectedSynced { sync },
        Event::Synced { sync },
    ];
    for event in expected {
        while told.recv_timeout(WAIT).unwrap_or_else(|_| panic!("{event:?} did not follow")) != event {}
    }
    assert!(aerial.dials.load(SeqCst) > 1);
}

#[test]
fn nothing_arrives_past_the_end_of_a_sync_for_a_caller_who_looks_or_is_about_to_close() {
    let site = Site::start();
    let ((_, office), (_, tablet)) = (site.open("office", Selection::All), site.open("tablet", Selection::All));
    let present_after_a_batch = || {
        create_many(&office, "note", 20);
        office.sync(WAIT)?;
        // A device that is not held has the batch by then, and otherwise the test passes for nothing.
        std::thread::sleep(Duration::from_millis(300));
        Ok(tablet.status()?.present)
    };
    let await_present = |count| wait_for("the batch", || (tablet.status().unwrap().present == count).then_some(()));

    let beside_a_further_sync = || tablet.start_sync().and_then(|_| present_after_a_batch());
    assert_eq!(tablet.sync_and_look(WAIT, || true, beside_a_further_sync).unwrap(), 0);
    await_present(20);

    tablet.end_on_sync(true).unwrap();
    for count in [20, 40] {
        tablet.sync(WAIT).unwrap();
        assert_eq!(present_after_a_batch().unwrap(), count);
    }
    tablet.end_on_sync(false).unwrap();
    await_present(60);
}
