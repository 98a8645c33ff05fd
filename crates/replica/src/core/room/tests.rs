//! The rules one at a time. They overlap, so a whole device often gets off a full disk without any one of them.

use instep_disk::SimDisk;
use instep_model::{ClusterMap, NodeInfo, SecretKey, SpaceId};

use super::*;
use crate::{Config, core::Core};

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
    let store = instep_store::device::Store::open(disk.shared(), store_config).unwrap();
    let mut core =
        Core::open(disk.shared(), store, config, (0, rand::SeedableRng::seed_from_u64(0)), Now::ZERO).unwrap();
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

/// Queues photos, and lets their reserve grow. Then the disk refuses a write, so that they are lent some of it.
fn lend_to_photos(core: &mut Core, fill_disk: impl FnOnce()) -> Claim {
    let claim = Claim { record_bytes: 1000, payload_bytes: 10 * MIB, leaving_bytes: 1000 };
    core.room.note_claim(SpaceId::default(), claim);
    (0..10).for_each(|_| core.tend_backlog_reserve(false));
    assert!(!core.is_backlog_overdrawn(claim));
    fill_disk();
    core.room.look(core.clock.now);
    core.room.note_refusal(core.clock.now);
    core.tend_backlog_reserve(true);
    assert!(core.room.backlog.is_on_loan(core.clock.now));
    claim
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
fn a_quota_gets_half_of_the_reserve_and_is_tried_ever_less_often() {
    let (disk, Core { mut room, .. }) = device(20 * MIB);
    disk.set_quota(disk.used_bytes() - MIB / 4);
    room.note_refusal(Now::ZERO);
    assert_eq!(room.reserve.bytes(), MIB / 2);
    let pauses = [(); 6].map(|()| {
        let now = room.refill_at;
        room.look(now);
        (room.refill_at - now).as_secs()
    });
    assert_eq!(pauses, [2, 4, 8, 16, 16, 16]);
}

#[test]
fn short_outboxes_that_add_up_stop_growing_but_one_that_has_next_to_nothing_does_not() {
    let (_, mut core) = device(MIB);
    (0..20).for_each(|number| core.room.note_claim(SpaceId([number; 32]), records(MIB / 2)));
    core.room.note_claim(SpaceId([20; 32]), records(1000));
    assert!(core.is_backlog_overdrawn(records(MIB / 2)));
    assert!(!core.is_backlog_overdrawn(records(1000)));
}

#[test]
fn a_backlog_without_its_reserve_stops_content_only_while_it_leaves() {
    let (_, mut core) = device(20 * MIB);
    let level_with = |core: &mut Core, claim| {
        core.room.note_claim(SpaceId::default(), claim);
        core.tend_backlog_reserve(false);
        core.room.look(core.clock.now);
        core.room.level()
    };
    assert_eq!(level_with(&mut core, records(40 * MIB)), Level::Content, "an outbox that is stuck stops content");
    core.room.note_drained(MIB);
    assert_eq!(level_with(&mut core, records(39 * MIB)), Level::Heads, "content takes the backlog's room");
    assert_eq!(level_with(&mut core, Claim::default()), Level::Content, "the loan outlasts the backlog");
}

#[test]
fn writes_after_a_backlog_has_left_are_not_bulk() {
    let (_, Core { mut room, .. }) = device(20 * MIB);
    room.note_claim(SpaceId::default(), records(2 * MIB));
    assert!(room.note_drained(2 * MIB));
    room.note_claim(SpaceId::default(), Claim::default());
    assert!(!room.note_drained(1000));
}

#[test]
fn new_photos_wait_during_a_loan_only_until_there_is_room() {
    let (disk, mut core) = device(20 * MIB);
    let photos = lend_to_photos(&mut core, || leave_free(&disk, 0));
    assert!(core.is_backlog_overdrawn(photos));
    leave_free(&disk, 20 * MIB);
    core.room.look(core.clock.now);
    assert!(!core.is_backlog_overdrawn(photos));
}

#[test]
fn a_disk_that_has_shown_a_quota_stays_tight_however_much_seems_free() {
    let (_, mut core) = device(1 << 30);
    assert!(!core.room.is_tight());
    let photos = lend_to_photos(&mut core, || ());
    assert!(core.is_backlog_overdrawn(photos));
    core.room.look(PAUSES.longest);
    assert!(core.room.reserve.bytes() == MIB && core.room.is_tight());
}
