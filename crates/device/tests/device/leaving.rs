//! Leaving a space.

use std::{fs, path::Path, thread, time::Duration};

use instep_device::{Content, Device, Error, Selection};
use instep_server::testing::wait_for;

use crate::site::*;

fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_in(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}

#[test]
fn leaving_keeps_unsaved_writes_frees_the_disk_and_allows_a_return() {
    let site = Site::start();
    let (device, space) = site.open_with("tablet", Selection::All, offline());
    let (folder, pixels) = (site.folder("tablet"), noise(3_000_000));
    let photo = space.create_keyed("photo", "key", Content::bytes(pixels.clone())).unwrap();
    create_many(&space, "order", 20_000);
    assert!(matches!(space.leave(), Err(Error::UnsavedWrites(_))));
    device.close().unwrap();

    let (device, space) = site.open("tablet", Selection::All);
    space.sync(WAIT).unwrap();
    space.pin(photo.id).unwrap();
    let digest = space.digest().unwrap();
    let other = device.join(device.space_id("south"), Selection::All).unwrap();
    space.leave().unwrap();
    assert!(matches!(space.get(photo.id), Err(Error::NotJoined(_))));
    // The newest file of the commit log, which all spaces share, stays until it is full. So does its second copy.
    let (store, logs) =
        (folder.join("store"), ["commits", "spare-commits"].map(|log| folder.join("store/index-1").join(log)));
    wait_for("the disk to be freed", || {
        let [log, spare] = logs.each_ref().map(|log| bytes_in(log));
        (bytes_in(&store).saturating_sub(log + spare) < 10_000 && log.max(spare) <= 4 << 20).then_some(())
    });
    assert_eq!(bytes_in(&folder.join("payloads")), 0);
    wait_for("the types' folders to go", || store.join("content").read_dir().unwrap().next().is_none().then_some(()));
    device.abort();

    let device = Device::open(&folder).unwrap();
    assert_eq!(device.spaces().unwrap(), [other.id()]);
    let space = device.join(site.space, Selection::All).unwrap();
    space.sync(WAIT).unwrap();
    assert_eq!((space.digest().unwrap(), bytes_of(&space, photo.id)), (digest, pixels));
    assert!(!space.entry(photo.id).unwrap().pinned);
    device.close().unwrap();
    assert_eq!(instep_device::verify(&folder).unwrap().problems, [""; 0]);
}

#[test]
fn a_space_can_be_left_and_joined_again_at_any_point_of_a_download() {
    let site = Site::start();
    let folder = site.folder("tablet");
    let (_office, office) = site.open("office", Selection::All);
    create_many(&office, "order", 3000);
    create_many(&office, "log", 6000);
    let photo = office.create("photo", Content::bytes(noise(2_000_000))).unwrap();
    office.sync(WAIT).unwrap();
    let device = Device::open(&folder).unwrap();
    let join = || device.join(site.space, only(["order", "photo"])).unwrap();
    for objects in (0..9000).step_by(900) {
        let space = join();
        wait_for("objects", || space.status().ok().filter(|it| it.present + it.pending + it.skipped >= objects));
        space.leave().unwrap();
    }
    let space = join();
    space.sync(WAIT).unwrap();
    assert_eq!((space.digest().unwrap(), space.status().unwrap().present), (office.digest().unwrap(), 3001));
    assert_eq!(bytes_of(&space, photo.id), noise(2_000_000));
    device.close().unwrap();
    assert_eq!(instep_device::verify(&folder).unwrap().problems, [""; 0]);
}

#[test]
fn leaving_ends_a_sync_that_waits() {
    let (_folder, _device, space) = alone();
    thread::scope(|scope| {
        let sync = scope.spawn(|| space.sync(WAIT));
        // This gives it time to begin. If it has not, it fails in the same way.
        assert!(matches!(space.sync(Duration::from_millis(100)), Err(Error::TimedOut)));
        space.leave().unwrap();
        assert!(matches!(sync.join().unwrap(), Err(Error::NotJoined(_))));
    });
}

#[test]
fn a_reader_of_events_is_told_to_read_again_once_the_space_is_left() {
    let (_folder, device, space) = alone();
    let before = space.event_cursor();
    space.leave().unwrap();
    assert!(matches!(space.events(before, Duration::ZERO), Err(Error::EventsMissed)));

    let (after, space) = (space.event_cursor(), device.join(space.id(), Selection::All).unwrap());
    space.create("note", numbered(1)).unwrap();
    assert!(!space.events(after, WAIT).unwrap().is_empty());
}
