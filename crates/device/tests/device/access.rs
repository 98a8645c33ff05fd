//! Losing access, a key that the app keeps, and following a roster.

use std::{collections::BTreeSet, fs, path::Path};

use instep_device::{
    Content, Denial, Device, Error, Event, EventCursor, Options, Query, Role, SecretKey, Selection, Space, State,
    TreeId, generate_key,
};
use instep_model::Grant;
use instep_server::testing::{block_on, wait_for};
use serde_json::json;

use crate::site::*;

fn next_of_access(space: &Space, cursor: &mut EventCursor) -> Event {
    wait_for("an event of access", || {
        let mut events = space.events(*cursor, WAIT).unwrap().into_iter().inspect(|(at, _)| *cursor = *at);
        events.find(|(_, it)| matches!(it, Event::AccessEnded { .. } | Event::AccessRestored)).map(|(_, it)| it)
    })
}

#[test]
fn the_app_hears_when_access_ends_and_when_it_is_back() {
    let site = Site::start();
    let ((tablet, space), operator) = (site.open("tablet", Selection::All), site.cluster.client());
    space.sync(WAIT).unwrap();
    let cursor = &mut space.event_cursor();
    site.cluster.revoke(site.space, &[tablet.id()]);
    assert_eq!(next_of_access(&space, cursor), Event::AccessEnded { cause: Denial::Revoked });
    block_on(operator.reinstate(site.space, &[tablet.id()], &Grant::Role(Role::Reader))).unwrap();
    tablet.wake();
    assert_eq!(next_of_access(&space, cursor), Event::AccessRestored);
    block_on(operator.delete_space(site.space)).unwrap();
    assert_eq!(next_of_access(&space, cursor), Event::AccessEnded { cause: Denial::SpaceDeleted });
}

fn has_key(path: &Path, key: &SecretKey) -> bool {
    match fs::read(path) {
        Ok(bytes) => [key.reveal().as_bytes(), key.seed()].iter().any(|it| bytes.windows(it.len()).any(|at| at == *it)),
        Err(_) => fs::read_dir(path).unwrap().any(|entry| has_key(&entry.unwrap().path(), key)),
    }
}

#[test]
fn a_key_that_the_app_keeps_is_not_in_the_folder_even_if_it_once_was() {
    let (site, key) = (Site::start(), generate_key());
    let (old, new) = (site.folder("old"), site.folder("old").with_file_name("new"));
    Device::init_for_key(&new, site.cluster.folder().cluster_file(), &Default::default(), &key).unwrap();
    site.cluster.grant(site.space, &[key.id()], Role::Writer);
    let moved: SecretKey = fs::read_to_string(old.join("device.key")).unwrap().trim().parse().unwrap();
    for (folder, key) in [(new, key), (old, moved)] {
        let open =
            |key: Option<&SecretKey>| Device::open_with(&folder, Options { key: key.cloned(), ..Options::default() });
        assert!(matches!(open(Some(&generate_key())), Err(Error::Invalid(_))));
        for round in 0..2 {
            let device = open(Some(&key)).unwrap();
            let space = device.join(site.space, Selection::All).unwrap();
            space.wait_saved(&space.create("note", numbered(round)).unwrap(), WAIT).unwrap();
            device.close().unwrap();
            assert!(!has_key(&folder, &key) && matches!(open(None), Err(Error::Invalid(_))));
            assert_eq!(instep_device::verify(&folder).unwrap().problems, [""; 0]);
            fs::write(folder.join("device.key"), "damaged").unwrap();
            assert!(open(Some(&generate_key())).is_err());
        }
    }
}

#[test]
fn the_objects_of_a_roster_stay_pinned_as_it_changes_and_across_a_restart() {
    let site = Site::start();
    let (_office, office) = site.open("office", Selection::All);
    let [a, b, c] = [0, 1, 2].map(|number| office.create("order", numbered(number)).unwrap().id);
    let (manual, roster) =
        (office.create("manual", numbered(0)).unwrap().id, office.named_id("roster", "crew").unwrap());
    office.sync(WAIT).unwrap();
    let list = |id: TreeId, is_listed: Option<bool>| {
        office.change(roster, Content::json(&json!({"objects": {id.to_string(): is_listed}}))).unwrap();
    };
    let await_held = |space: &Space, wanted: &[TreeId]| {
        let wanted = BTreeSet::from_iter(wanted.iter().copied().chain([manual, roster]));
        let present = Query { state: Some(State::Present), ..Query::default() };
        let held = || BTreeSet::from_iter(space.list(&present).unwrap().items.iter().map(|entry| entry.id));
        wait_for("the roster's objects", || (held() == wanted).then_some(()));
    };
    let (tablet, space) = site.open("tablet", only([]));
    space.pin(manual).unwrap();
    let following = space.follow_roster(roster, &["order"]).unwrap();
    office.put_named("roster", "crew", &json!({"objects": {a.to_string(): true, b.to_string(): true}})).unwrap();
    await_held(&space, &[a, b]);
    let new = office.create("order", numbered(3)).unwrap().id;
    list(new, Some(true));
    list(a, None);
    await_held(&space, &[b, new]);
    tablet.close().unwrap();
    drop(following);

    list(b, None);
    list(c, Some(true));
    let (_tablet, space) = site.open("tablet", only([]));
    let _following = space.follow_roster(roster, &["order"]).unwrap();
    await_held(&space, &[c, new]);
}

#[test]
#[ignore = "a measurement"]
fn a_hundred_thousand_edits_of_the_members() {
    let site = Site::start();
    let (operator, members) = (site.cluster.client(), instep_model::Members::new(site.space, site.cluster.map().admin));
    let rights = instep_model::TypeRights { types: ["order".parse().unwrap()].into(), ..Default::default() };
    for _ in 0..100 {
        let shift = |device| {
            let label = instep_model::Extension::Label(vec![(device, "Van 3".into())]);
            [members.edits_by_type(&[device], &rights).remove(0), label]
        };
        let edits = Vec::from_iter((0..500).flat_map(|_| shift(generate_key().id())));
        block_on(operator.extend_by_all(site.space, &edits)).unwrap();
    }
    let (tablet, space) = site.open("tablet", Selection::All);
    space.sync(10 * WAIT).unwrap();
    tablet.close().unwrap();
    for _ in 0..4 {
        let began = std::time::Instant::now();
        let tablet = Device::open(site.folder("tablet")).unwrap();
        println!("opened in {:?}", began.elapsed());
        tablet.space(site.space).unwrap().sync(WAIT).unwrap();
    }
    let (tablet, space) = site.open("tablet", Selection::All);
    space.sync(WAIT).unwrap();
    let cursor = &mut space.event_cursor();
    site.cluster.revoke(site.space, &[tablet.id()]);
    next_of_access(&space, cursor);
    println!("{:?}", space.status().unwrap());
}
