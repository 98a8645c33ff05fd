//! The rules one at a time. They overlap, so a whole device often gets off a full disk without any one of them.

use instep_disk::SimDisk;
use instep_model::{ClusterMap, NodeInfo, SecretKey};

use super::*;
use crate::{Config, Error, Result, core::Core};

const MIB: u64 = 1 << 20;

/// A device with a whole reserve, on a disk whose headroom is 12 MiB.
fn device(free_bytes: u64) -> (SimDisk, Core) {
    let (disk, key) = (SimDisk::new(0), |number| SecretKey::from_seed([number; 32]));
    disk.open_or_create("other").unwrap().write_at(0, &vec![1; 50 << 20]).unwrap();
    disk.set_capacity(Some(100 * MIB));
    let node =
        |index| NodeInfo { index, id: key(index as u8).id(), address: format!("n{index}:1"), zone: String::new() };
    let config = Config::new(key(8), ClusterMap::new(&key(9), (0..3).map(node).collect()).unwrap());
    let mut store_config = instep_store::Config::device(0);
    store_config.overlay_bytes = store_config.overlay_bytes.min(DiskRoom::most_overlay_bytes(disk.room()));
    let reserve = Reserve::open(disk.shared());
    let store = instep_store::device::Store::open(std::sync::Arc::new(reserve.clone()), store_config).unwrap();
    let mut core = Core::open(reserve, store, config, (0, rand::SeedableRng::seed_from_u64(0)), Now::ZERO).unwrap();
    core.room.look(Now::ZERO);
    assert_eq!(core.room.reserve.bytes(), MIB);
    leave_free(&disk, free_bytes);
    core.room.look(Now::ZERO);
    (disk, core)
}

fn leave_free(disk: &SimDisk, bytes: u64) {
    disk.set_capacity(Some(disk.used_bytes() + bytes));
}

fn records(bytes: u64) -> Claim {
    Claim { record_bytes: bytes, payload_bytes: 0, leaving_bytes: bytes }
}

/// Commits so many bytes for a purpose.
fn store(core: &mut Core, purpose: Purpose, bytes: u64) -> Result<()> {
    core.store.put_meta(b"test", &vec![1; bytes as usize])?;
    core.txn.set_purpose(purpose);
    core.txn.write_at_once();
    core.seal()
}

fn look_often(core: &mut Core) {
    for _ in 0..20 {
        core.room.look(core.clock.now);
    }
}

#[test]
fn a_filling_disk_stops_bulk_then_content_and_then_heads() {
    let at = |free_bytes| {
        let core = device(free_bytes).1;
        (core.room.bulk_bytes(), core.room.level(), core.is_blocked())
    };
    assert_eq!(at(20 * MIB), (MIB, Level::Content, false));
    assert_eq!(at(7 * MIB), (0, Level::Content, false));
    assert_eq!(at(5 * MIB), (0, Level::Heads, false));
    assert_eq!(at(MIB / 5), (0, Level::Nothing, true));
}

#[test]
fn the_disk_is_looked_at_after_many_commits_and_each_second_while_bulk_waits() {
    let (disk, Core { mut room, .. }) = device(20 * MIB);
    room.keep_time(Now::ZERO, 0);
    assert_eq!(room.next_look(), None);
    leave_free(&disk, 5 * MIB);
    room.keep_time(Now::ZERO, MIB);
    assert_eq!((room.level(), room.next_look()), (Level::Heads, Some(LOOK_EVERY)));
}

#[test]
fn each_purpose_leaves_the_next_one_its_share_of_the_reserve() {
    for is_quota in [false, true] {
        let (disk, mut core) = device(20 * MIB);
        if is_quota {
            disk.set_quota(disk.used_bytes())
        } else {
            leave_free(&disk, 0)
        }
        let shares =
            [(Purpose::Syncing, MIB), (Purpose::Call, MIB / 2), (Purpose::Clearing, MIB / 8), (Purpose::Freeing, 0)];
        for (purpose, left) in shares {
            while store(&mut core, purpose, 10_000).is_ok() {}
            assert!(matches!(store(&mut core, purpose, 10_000), Err(Error::StorageFull)));
            assert!((left..left + 20_000).contains(&core.room.reserve.bytes()), "{purpose:?}");
            assert!(is_quota || disk.room().free_bytes < 20_000, "another program could take the reserve");
        }
    }
}

#[test]
fn the_reserve_is_drawn_on_a_disk_that_refuses_to_truncate() {
    let (disk, mut core) = device(0);
    disk.refuse_truncation(true);
    store(&mut core, Purpose::Call, 10_000).unwrap();
    core.room.keep_time(Now::ZERO, 0);
    assert!(core.room.reserve.bytes() > MIB - 20_000);
}

#[test]
fn a_disk_that_refuses_to_truncate_still_leaves_each_purpose_its_share() {
    let (disk, mut core) = device(0);
    disk.refuse_truncation(true);
    for purpose in [Purpose::Call, Purpose::Clearing, Purpose::Freeing] {
        store(&mut core, purpose, 10_000).unwrap_or_else(|error| panic!("{purpose:?}: {error}"));
        while store(&mut core, purpose, 10_000).is_ok() {}
    }
}

#[test]
fn the_last_of_the_reserve_is_for_the_fsync_of_a_commit_that_frees_room_too() {
    let (disk, mut core) = device(0);
    let reserve = core.room.reserve.clone();
    let write = |path: &str| reserve.open_or_create(path).and_then(|file| file.write_at(file.len()?, &[1; 4096]));
    let (flushed, log) = ("store/run", "store/index-1/commits/written-again");
    while write(flushed).is_ok() {}
    assert!(write(log).is_err());

    store(&mut core, Purpose::Freeing, 100).unwrap();
    leave_free(&disk, 0);
    assert!(write(flushed).is_err());
    write(log).expect("the commit is not durable yet");

    core.store.sync().unwrap();
    core.collect_store_jobs();
    leave_free(&disk, 0);
    assert!(write(log).is_err() && reserve.bytes() > 0);
}

#[test]
fn a_disk_that_refuses_writes_is_tried_ever_less_often() {
    let (_, Core { mut room, .. }) = device(20 * MIB);
    let pauses = [(); 6].map(|()| {
        let now = room.refused_until;
        room.look(now);
        assert_eq!(room.level(), Level::Content);
        room.note_refusal(now);
        (room.refused_until - now).as_secs()
    });
    assert_eq!(pauses, [1, 2, 4, 8, 16, 16]);
}

#[test]
fn short_outboxes_that_add_up_stop_growing_but_one_that_has_next_to_nothing_does_not() {
    let (_, mut core) = device(MIB);
    for number in 0..20 {
        core.room.note_outbox(SpaceId([number; 32]), records(MIB / 2), false);
    }
    core.room.note_outbox(SpaceId([20; 32]), records(1000), false);
    look_often(&mut core);
    assert!(core.room.is_overdrawn(records(MIB / 2)));
    assert!(!core.room.is_overdrawn(records(1000)));
}

#[test]
fn a_full_disk_takes_heads_only_while_a_backlog_leaves() {
    let (_, mut core) = device(0);
    for (is_draining, level) in [(false, Level::Nothing), (true, Level::Heads)] {
        core.room.note_outbox(SpaceId::default(), records(2 * MIB), is_draining);
        look_often(&mut core);
        assert_eq!(core.room.level(), level);
    }
}

#[test]
fn writes_after_a_backlog_has_left_are_not_bulk() {
    let (_, Core { mut room, .. }) = device(20 * MIB);
    room.note_outbox(SpaceId::default(), records(2 * MIB), true);
    assert!(room.note_drained(2 * MIB));
    room.note_outbox(SpaceId::default(), Claim::default(), false);
    assert!(!room.note_drained(1000));
}

#[test]
fn new_photos_wait_only_until_the_reserve_is_whole_again() {
    for is_quota in [false, true] {
        let (disk, mut core) = device(1 << 30);
        let photos = Claim { record_bytes: 1000, payload_bytes: 10 * MIB, leaving_bytes: 1000 };
        core.room.note_outbox(SpaceId::default(), photos, true);
        look_often(&mut core);
        assert!(!core.room.is_overdrawn(photos) && !core.room.is_tight());
        if is_quota {
            disk.set_quota(disk.used_bytes())
        } else {
            leave_free(&disk, 0)
        }
        store(&mut core, Purpose::Syncing, 2 * MIB).unwrap();
        look_often(&mut core);
        assert!(core.room.is_overdrawn(photos));
        leave_free(&disk, 1 << 30);
        look_often(&mut core);
        assert!(!core.room.is_overdrawn(photos));
        assert_eq!(core.room.is_tight(), is_quota, "a quota does not show in the free room");
    }
}
