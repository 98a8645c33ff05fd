//! What a device's store can free on a disk that has no room for a merge.

use instep_disk::SimDisk;
use instep_store::{device::Store, verify};

use crate::world::device;

const OVERLAY_BYTES: usize = 64 << 20;

fn key(number: u32) -> [u8; 4] {
    number.to_be_bytes()
}

fn value(number: u32) -> Vec<u8> {
    key(number).repeat(250)
}

fn flush(store: &mut Store) {
    store.flush_next();
    store.commit_durably().unwrap();
    store.run_jobs();
}

/// Three runs. The last removes most of the first, and one of those keys is in use again.
fn half_dead() -> SimDisk {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, OVERLAY_BYTES);
    store.put_off_merges(true);
    for numbers in [0..1000, 1000..1500] {
        numbers.for_each(|number| store.put_meta(&key(number), &value(number)).unwrap());
        flush(&mut store);
    }
    (0..900).for_each(|number| store.remove_meta(&key(number)).unwrap());
    flush(&mut store);
    store.put_meta(&key(7), &value(7)).and_then(|()| store.commit_durably()).unwrap();
    disk.snapshot()
}

fn assert_whole(disk: &SimDisk) {
    let found = Vec::from_iter(device(disk, OVERLAY_BYTES).scan_meta(&[], &[]).map(Result::unwrap));
    assert!(found == Vec::from_iter([7].into_iter().chain(900..1500).map(|it| (key(it).to_vec(), value(it)))));
    assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problems, [""; 0]);
}

#[test]
fn a_run_is_thinned_where_no_merge_fits_and_a_crash_at_any_write_of_that_loses_nothing() {
    let before = half_dead();
    for (writes, crash) in (0..).flat_map(|it| [SimDisk::kill, SimDisk::power_loss].map(|crash| (it, crash))) {
        let disk = before.snapshot();
        disk.set_capacity(Some(disk.used_bytes() + (300 << 10)));
        let mut store = device(&disk, OVERLAY_BYTES);
        disk.crash_after(writes);
        store.next_job().into_iter().for_each(|job| job.run());
        let is_done = !disk.has_crashed();
        crash(&disk);
        drop(store);
        assert_whole(&disk);
        if is_done {
            assert!(writes > 3 && disk.used_bytes() < before.used_bytes() - 1_500_000, "nothing is freed");
            break;
        }
    }
}

#[test]
fn flushed_commits_give_their_room_back_and_later_ones_stay() {
    let disk = half_dead();
    let (mut store, before) = (device(&disk, OVERLAY_BYTES), disk.used_bytes());
    // A flush that has not succeeded covers nothing.
    store.put_meta(&key(900), &value(900).repeat(20)).and_then(|()| store.commit_durably()).unwrap();
    store.put_meta(&key(900), &value(900)).unwrap();
    store.flush_next();
    store.commit_durably().unwrap();
    assert!(store.free_flushed_commits() && !store.free_flushed_commits());
    assert!(disk.used_bytes() < before - 2_900_000);
    disk.lose_unsynced();
    drop(store);
    assert_whole(&disk);
}
