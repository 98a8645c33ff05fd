//! Each call's answer is held against what the device finds at its next opening, on a disk that fails.

use std::{sync::Arc, time::Duration};

use instep_disk::SimDisk;
use instep_model::{ClusterMap, NodeInfo, SecretKey, Selection, SpaceId};
use instep_net::Endpoint;
use instep_replica::{Config, Now, Replica};

use crate::{
    Content, Error, Options, Result, Space,
    driver::{Driver, Stop},
    hosting::Handle,
    types,
};

const SPACE: SpaceId = SpaceId([7; 32]);

fn open(disk: &SimDisk) -> (Handle, Space) {
    let key = |number| SecretKey::from_seed([number; 32]);
    let node =
        |index| NodeInfo { index, id: key(index as u8).id(), address: format!("n{index}:1"), zone: String::new() };
    let config = Config::new(key(8), ClusterMap::new(&key(9), (0..3).map(node).collect()).unwrap());
    let replica = Replica::open(disk.shared(), config, disk.writes(), Now::ZERO).unwrap();
    let options = Options { offline: true, ..Options::default() };
    let derivations = Arc::new(crate::derived::Derivations::new("unused".as_ref()));
    let cluster_file = crate::driver::ClusterFile::new(Default::default(), replica.map().clone());
    let driver = Handle::new(
        Driver::start(replica, Endpoint::new(&key(8)), cluster_file, Arc::default(), derivations, options).unwrap(),
    );
    (driver.clone(), Space::new(driver, SPACE))
}

/// A call, and whether a device shows that it was made.
type Call = (fn(&Space) -> Result<()>, fn(&Space) -> bool);

const WRITE: Call =
    (|space| space.create("note", Content::json("{}")).map(drop), |space| space.status().unwrap().unsaved == 1);
const SELECT: Call = (|space| space.select(Selection::All), |space| space.status().unwrap().types == Selection::All);
const LEAVE: Call = (Space::leave, |space| space.status().is_err());

/// Makes the call on a disk that `harm` has set to fail, and ends the device with a `crash`. Gives the answer's code.
fn answer((call, is_made): Call, harm: impl Fn(&SimDisk), crash: fn(&SimDisk)) -> &'static str {
    let disk = SimDisk::new(0);
    let (driver, space) = open(&disk);
    space.select(types(["note"]).unwrap()).unwrap();
    harm(&disk);
    let outcome = call(&space);
    let is_made_at_once = is_made(&space);
    disk.crash_after(0);
    driver.stop(Stop::Abruptly).unwrap();
    disk.fail_syncs(0);
    crash(&disk);
    if !matches!(outcome, Err(Error::Unconfirmed(_))) {
        assert_eq!([is_made_at_once, is_made(&open(&disk).1)], [outcome.is_ok(); 2], "the answer was {outcome:?}");
    }
    outcome.map_or_else(|error| error.code(), |()| "done")
}

#[test]
fn after_one_failed_fsync_the_next_makes_the_call_durable() {
    for crash in [SimDisk::kill, SimDisk::power_loss, SimDisk::lose_unsynced] {
        let answers = [WRITE, SELECT, LEAVE].map(|call| answer(call, |disk| disk.fail_syncs(1), crash));
        assert_eq!(answers, ["done"; 3]);
    }
}

#[test]
fn on_a_disk_that_fails_every_fsync_a_call_is_unconfirmed() {
    for call in [WRITE, SELECT, LEAVE] {
        assert_eq!(answer(call, |disk| disk.fail_syncs(u32::MAX), SimDisk::kill), "unconfirmed");
    }
}

#[test]
fn whenever_the_disk_stops_taking_writes_a_call_that_has_failed_has_changed_nothing() {
    for call in [WRITE, SELECT, LEAVE] {
        let answers = (0..100).map(|writes| answer(call, |disk| disk.crash_after(writes), SimDisk::kill));
        let answers = Vec::from_iter(answers.take_while(|answer| *answer != "done"));
        assert!(answers.contains(&"io") && answers.contains(&"unconfirmed") && answers.len() < 100, "{answers:?}");
    }
}

#[test]
fn a_fetch_is_unconfirmed_for_as_long_as_its_pin_is() {
    let disk = SimDisk::new(0);
    let (_driver, space) = open(&disk);
    space.select(types(["note"]).unwrap()).unwrap();
    let note = space.create("note", Content::json("{}")).unwrap().id;
    space.select(types(["photo"]).unwrap()).unwrap();
    let fetch = || space.fetch(note, Duration::ZERO).map_or_else(|error| error.code(), |_| "done");
    disk.fail_syncs(u32::MAX);
    assert_eq!(fetch(), "unconfirmed");
    assert_ne!(fetch(), "done");
    disk.fail_syncs(0);
    let mut later = std::iter::repeat_with(fetch).inspect(|_| std::thread::sleep(Duration::from_millis(10))).take(6000);
    assert!(later.any(|answer| answer == "done"));
    disk.fail_syncs(u32::MAX);
    assert_eq!(fetch(), "done");
}

#[test]
fn a_fetch_does_not_wait_for_the_pin_of_another_object() {
    let disk = SimDisk::new(0);
    let (_driver, space) = open(&disk);
    space.select(types(["note"]).unwrap()).unwrap();
    let [old, new] = [(); 2].map(|()| space.create("note", Content::json("{}")).unwrap().id);
    space.select(types(["photo"]).unwrap()).unwrap();
    space.pin(old).unwrap();
    let fetch = |note| space.fetch(note, Duration::ZERO).map_or_else(|error| error.code(), |_| "done");
    disk.fail_syncs(u32::MAX);
    assert_eq!([new, old].map(fetch), ["unconfirmed", "done"]);
}
