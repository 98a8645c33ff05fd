//! Getting content: widening, pinning and large payloads.

use std::time::Duration;

use instep_device::{Content, Device, Error, Event, Kind, Options, Selection, State, TreeId, Written, verify};

use crate::site::*;

#[test]
fn widening_fills_an_idle_type_and_reports_its_progress() {
    let site = Site::start();
    let (_, office) = site.open("office", Selection::All);
    let manuals = create_many(&office, "manual", 3000);
    office.sync(WAIT).unwrap();
    site.open("tablet", only(["note"])).1.sync(WAIT).unwrap();

    let (device, tablet) = site.open_with("tablet", only(["note", "manual"]), offline());
    let status = tablet.status().unwrap();
    assert_eq!((status.pending, status.progress.map(|progress| progress.pending)), (3000, Some(3000)));
    assert!(matches!(tablet.fetch(manuals[0].id, Duration::ZERO), Err(Error::TimedOut)));
    tablet.select(only(["note"])).unwrap();
    device.close().unwrap();

    let (device, tablet) = site.open("tablet", only(["note"]));
    let cursor = tablet.event_cursor();
    tablet.select(Selection::All).unwrap();
    assert_eq!(tablet.fetch(manuals[2999].id, WAIT).unwrap().value["n"], 2999);
    events_until(&tablet, cursor, |event| matches!(event, Event::InStep { in_step: true }));
    tablet.sync(WAIT).unwrap();
    let status = tablet.status().unwrap();
    assert_eq!((status.present, status.pending, status.progress), (3000, 0, None));
    device.close().unwrap();
    let verified = verify(site.folder("tablet")).unwrap();
    assert!(verified.problems.is_empty() && verified.changes >= 3000, "{verified:?}");
}

#[test]
fn a_skipped_photo_is_fetched_on_demand_kept_current_and_let_go() {
    let site = Site::start();
    let (_, office) = site.open("office", Selection::All);
    let pixels = noise(5 << 20);
    let photo = office.create("photo", Content::stream(Kind::Opaque, &pixels[..])).unwrap().id;
    office.sync(WAIT).unwrap();
    let (_, tablet) = site.open("tablet", only(["note"]));
    tablet.sync(WAIT).unwrap();
    assert!(matches!(tablet.bytes(photo), Err(Error::NotHeld(_))));
    assert!(tablet.status().unwrap().bytes_received < 100_000);

    let fetched = tablet.fetch(photo, WAIT).unwrap().entry;
    assert_eq!((fetched.state, fetched.pinned), (State::Present, true));
    assert!(bytes_of(&tablet, photo) == pixels);
    assert!(matches!(tablet.delete(photo), Err(Error::TypeNotSelected(_))));

    office.change(photo, Content::bytes("cropped")).unwrap();
    office.sync(WAIT).unwrap();
    tablet.sync(WAIT).unwrap();
    assert_eq!(bytes_of(&tablet, photo), b"cropped");

    tablet.unpin(photo).unwrap();
    assert_eq!(tablet.entry(photo).unwrap().state, State::Skipped);
    assert_eq!(tablet.digest().unwrap(), site.cluster.agreed_digest(site.space));
}

#[test]
fn narrowing_never_drops_an_unsaved_write() {
    let site = Site::start();
    let pixels = noise(400_000);
    let (device, tablet) = site.open_with("tablet", only(["photo"]), offline());
    let photo = tablet.create("photo", Content::bytes(pixels.clone())).unwrap();
    tablet.select(only([])).unwrap();
    device.abort();

    site.open("tablet", only([])).1.wait_saved(&photo, WAIT).unwrap();
    let (_, office) = site.open("office", Selection::All);
    office.sync(WAIT).unwrap();
    assert!(bytes_of(&office, photo.id) == pixels);
}

#[test]
fn a_fetch_beside_an_unpin_gives_the_whole_object_or_an_error() {
    let (_folder, _device, space) = alone();
    let note = space.create("note", numbered(7)).unwrap().id;
    space.select(only([])).unwrap();
    std::thread::scope(|scope| {
        let fetches = [(); 3].map(|()| {
            scope.spawn(|| {
                for _ in 0..2000 {
                    match space.fetch(note, WAIT) {
                        Ok(object) => assert!(object.entry.state == State::Present && object.value["n"] == 7),
                        Err(error) => assert!(matches!(error, Error::NotHeld(_)), "{error}"),
                    }
                }
            })
        });
        while !fetches.iter().all(|fetches| fetches.is_finished()) {
            space.unpin(note).unwrap();
        }
    });
}

#[test]
fn narrowing_ends_a_fetch_that_waits() {
    let site = Site::start();
    let (_, office) = site.open("office", Selection::All);
    let manual = create_many(&office, "manual", 1)[0].id;
    office.sync(WAIT).unwrap();
    site.open("tablet", only(["note"])).1.sync(WAIT).unwrap();

    let (_device, tablet) = site.open_with("tablet", only(["note", "manual"]), offline());
    std::thread::scope(|scope| {
        let fetch = scope.spawn(|| tablet.fetch(manual, WAIT));
        // This gives it time to begin. If it has not, it pins the object, and the unpinning ends it.
        assert!(matches!(tablet.fetch(manual, Duration::from_millis(200)), Err(Error::TimedOut)));
        tablet.select(only(["note"])).unwrap();
        while !fetch.is_finished() {
            tablet.entry(manual).unwrap().pinned.then(|| tablet.unpin(manual).unwrap());
            std::thread::yield_now();
        }
        assert!(matches!(fetch.join().unwrap(), Err(Error::NotHeld(_))));
    });
}

#[test]
fn fetch_and_pin_find_what_is_saved_although_the_beat_has_not_brought_it() {
    let site = Site::start();
    let (_, office) = site.open("office", Selection::All);
    let options = Options { beat: Some(Duration::from_secs(3600)), ..Options::default() };
    let device = Device::open_with(site.folder("tablet"), options).unwrap();
    let tablet = device.join(site.space, only(["note"])).unwrap();
    tablet.sync(WAIT).unwrap();
    let saved = |written: Written| office.wait_saved(&written, WAIT).map(|()| written.id).unwrap();

    let photo = saved(office.create("photo", numbered(0)).unwrap());
    for n in 0..10 {
        let fetched = tablet.fetch(photo, WAIT).unwrap();
        assert_eq!((fetched.value["n"] == n, fetched.unchecked), (true, false), "{fetched:?}");
        saved(office.change(photo, numbered(n + 1)).unwrap());
    }
    let other = saved(office.create("plan", numbered(0)).unwrap());
    tablet.pin(other).unwrap();
    assert!(tablet.entry(other).unwrap().pinned);
    assert!(matches!(tablet.fetch(TreeId([7; 32]), WAIT), Err(Error::NotFound(_))));
    assert!(matches!(tablet.pin(TreeId([7; 32])), Err(Error::NotFound(_))));
}

#[test]
fn without_a_node_fetch_gives_what_is_held_as_unchecked_and_denies_nothing() {
    let mut site = Site::start();
    let (device, tablet) = site.open("tablet", only(["note"]));
    let note = tablet.create("note", numbered(7)).unwrap().id;
    tablet.sync(WAIT).unwrap();
    device.close().unwrap();
    for node in 0..3 {
        site.cluster.stop(node);
    }

    for options in [Options::default(), offline(), Options { read_only: true, ..Options::default() }] {
        let device = Device::open_with(site.folder("tablet"), options).unwrap();
        let tablet = device.space(site.space).unwrap();
        // It is the lack of a node that ends the long wait.
        for timeout in [Duration::ZERO, Duration::MAX] {
            let fetched = tablet.fetch(note, timeout).unwrap();
            assert!(fetched.unchecked && fetched.value["n"] == 7, "{fetched:?}");
            assert!(matches!(tablet.fetch(TreeId([7; 32]), timeout), Err(Error::NotHeld(_))));
        }
        assert!(matches!(tablet.pin(TreeId([7; 32])), Err(Error::NotHeld(_) | Error::ReadOnly)));
        device.close().unwrap();
    }
}
