//! The files that hold the records of a device's outbox.

use std::ops::Range;

use instep_disk::SimDisk;
use instep_store::{Damage, device::Store, verify};

use crate::world::{device, flip, scrub_all};

/// A file then closes after eight records.
const OVERLAY_BYTES: usize = 16_000;

fn key(table: u8, number: u32) -> Vec<u8> {
    [&[table][..], &number.to_be_bytes()].concat()
}

fn text(number: u32) -> Vec<u8> {
    format!("record {number};").into()
}

fn value(number: u32) -> Vec<u8> {
    [text(number), vec![number as u8; 1000]].concat()
}

fn flush(store: &mut Store) -> instep_store::Result<()> {
    store.flush_next();
    store.commit_durably()?;
    store.run_jobs();
    store.take_job_error().map_or(Ok(()), Err)
}

fn with_records(numbers: Range<u32>) -> SimDisk {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, OVERLAY_BYTES);
    for number in numbers {
        store.put_meta(&key(b'o', number), &value(number)).unwrap();
    }
    flush(&mut store).unwrap();
    disk.snapshot()
}

fn outbox_bytes(disk: &SimDisk) -> u64 {
    disk.files().into_iter().filter(|(path, _)| path.contains("outbox/")).map(|(_, len)| len).sum()
}

#[track_caller]
fn assert_has(store: &Store, numbers: impl Iterator<Item = u32>) {
    let found = Vec::from_iter(store.scan_meta(b"o", b"o").map(Result::unwrap));
    assert!(found == Vec::from_iter(numbers.map(|number| (key(b'o', number), value(number)))));
}

#[test]
fn records_leave_a_disk_that_has_room_for_none_of_them_and_a_crash_at_any_write_loses_no_other() {
    let before = with_records(0..200);
    for (writes, crash) in (0..).flat_map(|it| [SimDisk::kill, SimDisk::power_loss].map(|crash| (it, crash))) {
        let disk = before.snapshot();
        disk.set_capacity(Some(disk.used_bytes() + 8000));
        let mut store = device(&disk, OVERLAY_BYTES);
        disk.crash_after(writes);
        for number in 0..100 {
            store.remove_meta(&key(b'o', number)).unwrap();
        }
        let is_done = flush(&mut store).is_ok() && !disk.has_crashed();
        assert!(!is_done || outbox_bytes(&disk) < 215_000, "nothing is freed");
        crash(&disk);
        drop(store);
        disk.set_capacity(None);
        let store = device(&disk, OVERLAY_BYTES);
        let has_all = store.meta(&key(b'o', 0)).unwrap().is_some();
        assert_has(&store, if has_all && !is_done { 0..200 } else { 100..200 });
        drop(store);
        assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problems, [""; 0]);
        if is_done {
            break;
        }
    }
}

#[test]
fn a_rolled_back_removal_keeps_its_file() {
    let disk = with_records(0..1);
    let mut store = device(&disk, OVERLAY_BYTES);
    store.remove_meta(&key(b'o', 0)).unwrap();
    for number in 1..30 {
        store.put_meta(&key(b'o', number), &value(number)).unwrap();
    }
    assert_has(&store, 1..30);
    store.rollback();
    flush(&mut store).unwrap();
    assert_has(&store, 0..1);
}

#[test]
fn a_refused_record_takes_no_second_place_and_outlasts_the_queued_one() {
    let disk = with_records(0..20);
    let (mut store, before) = (device(&disk, OVERLAY_BYTES), outbox_bytes(&disk));
    let refused = |number| [b"a reason", &value(number)[3..]].concat();
    for number in 0..20 {
        store.put_meta_like(&key(b'r', number), &refused(number), &key(b'o', number)).unwrap();
        store.remove_meta(&key(b'o', number)).unwrap();
    }
    store.commit().unwrap();
    assert_eq!(outbox_bytes(&disk), before);
    flush(&mut store).unwrap();
    drop(store);
    let mut store = device(&disk, OVERLAY_BYTES);
    for number in 0..20 {
        assert_eq!(store.meta(&key(b'r', number)).unwrap(), Some(refused(number)));
        store.remove_meta(&key(b'r', number)).unwrap();
    }
    flush(&mut store).unwrap();
    assert_eq!(outbox_bytes(&disk), 0);
}

#[test]
fn the_scrub_gathers_the_few_records_that_keep_many_files() {
    let disk = with_records(0..200);
    let mut store = device(&disk, OVERLAY_BYTES);
    for number in (0..200).filter(|number| number % 8 != 0) {
        store.remove_meta(&key(b'o', number)).unwrap();
    }
    flush(&mut store).unwrap();
    assert!(outbox_bytes(&disk) > 400_000);
    for _ in 0..10 {
        store.scrub(10).unwrap();
        store.run_jobs();
    }
    flush(&mut store).unwrap();
    assert!(outbox_bytes(&disk) < 80_000);
    disk.lose_unsynced();
    drop(store);
    assert_has(&device(&disk, OVERLAY_BYTES), (0..200).step_by(8));
}

#[test]
fn either_copy_is_made_again_from_the_other() {
    for [first, second] in [["store/outbox", "store/spare-outbox"], ["store/spare-outbox", "store/outbox"]] {
        let disk = with_records(0..50);
        disk.shared().remove_dir(first).unwrap();
        let mut store = device(&disk, OVERLAY_BYTES);
        store.scrub(1).unwrap();
        while store.needs_scrub() {
            store.scrub(1).unwrap();
        }
        assert_eq!(store.take_damage(), []);
        drop(store);
        disk.shared().remove_dir(second).unwrap();
        assert_has(&device(&disk, OVERLAY_BYTES), 0..50);
    }
}

#[test]
fn damage_to_both_copies_takes_only_its_record_and_is_told() {
    let disk = with_records(0..50);
    for dir in ["store/outbox", "store/spare-outbox"] {
        assert_eq!(flip(&disk, dir, &text(7)), 1);
    }
    let mut store = device(&disk, OVERLAY_BYTES);
    assert_has(&store, (0..50).filter(|number| *number != 7));
    scrub_all(&mut store);
    assert_eq!(store.take_damage(), [Damage::Metadata]);
    scrub_all(&mut store);
    drop(store);
    let mut store = device(&disk, OVERLAY_BYTES);
    assert_has(&store, (0..50).filter(|number| *number != 7));
    assert!(store.has_lost_metadata() && store.take_damage().is_empty());
}

#[test]
fn a_file_keeps_its_spare_for_one_record_that_is_unsaved_or_damaged() {
    let disk = with_records(0..50);
    assert_eq!(flip(&disk, "store/outbox", &text(20)), 1);
    device(&disk, OVERLAY_BYTES).drop_outbox_spares(|name| name != key(b'o', 3)).unwrap();
    let spares = disk.shared().list("store/spare-outbox").unwrap();
    assert_eq!(spares, ["00000000", "00000002", "00000006"], "the last is still written to");
    assert_has(&device(&disk, OVERLAY_BYTES), 0..50);
}

#[test]
fn writes_go_on_beside_a_bad_sector_in_each_copy_and_give_up_only_one() {
    let disk = with_records(0..2);
    let mut store = device(&disk, OVERLAY_BYTES);
    for path in ["store/outbox/00000000", "store/spare-outbox/00000000"] {
        disk.ruin_page(path, 0);
    }
    let mut write = || store.put_meta(&key(b'o', 2), &value(2)).and_then(|()| store.commit());
    assert!(write().is_err() && write().is_ok());
    assert!(matches!(store.meta(&key(b'o', 0)), Err(instep_store::Error::Io(_))), "the disk may yet recover");
}

#[test]
fn a_mended_record_stays_sound_through_a_power_cut() {
    assert_is_mended_for_good_after(|_| {});
}

/// The next process must not take a copy for sound that is so only in the system's cache.
#[test]
fn a_damaged_record_is_mended_for_good_although_the_process_that_met_it_was_killed() {
    assert_is_mended_for_good_after(|disk| {
        let store = device(disk, OVERLAY_BYTES);
        assert_has(&store, 0..20);
        disk.kill();
    });
}

fn assert_is_mended_for_good_after(earlier_process: fn(&SimDisk)) {
    let before = with_records(0..20);
    let (path, _) = before.files().into_iter().find(|(path, _)| path.contains("/outbox/")).unwrap();
    before.flip_byte(&path, 500);
    for seed in 0..8 {
        let disk = SimDisk::new(seed);
        disk.rewind(&before.snapshot());
        earlier_process(&disk);
        let mut store = device(&disk, OVERLAY_BYTES);
        scrub_all(&mut store);
        flush(&mut store).unwrap();
        disk.power_loss();
        drop(store);
        assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problems, [""; 0]);
    }
}

/// Records in the metadata, where releases up to 0.8.0 kept them.
fn with_earlier_records(numbers: Range<u32>) -> SimDisk {
    let disk = with_records(numbers);
    device(&disk, OVERLAY_BYTES).store_outbox_as_before_format_6().unwrap();
    disk.snapshot()
}

fn refusal(number: u32) -> Vec<u8> {
    [b"a reason", &value(number)[3..]].concat()
}

fn refuse(store: &mut Store, numbers: Range<u32>) -> instep_store::Result<()> {
    for number in numbers {
        store.put_meta_like(&key(b'r', number), &refusal(number), &key(b'o', number))?;
        store.remove_meta(&key(b'o', number))?;
    }
    Ok(())
}

#[track_caller]
fn assert_has_refused(store: &Store, numbers: Range<u32>) {
    let found = Vec::from_iter(store.scan_meta(b"r", b"r").map(Result::unwrap));
    assert!(found == Vec::from_iter(numbers.map(|number| (key(b'r', number), refusal(number)))));
}

#[test]
fn earlier_records_are_refused_with_or_without_room_for_a_merge_and_a_crash_at_any_write_loses_none() {
    let before = with_earlier_records(0..200);
    for free_bytes in [80_000, 8 << 20] {
        for (writes, crash) in (0..).flat_map(|it| [SimDisk::kill, SimDisk::power_loss].map(|crash| (it, crash))) {
            let disk = before.snapshot();
            disk.set_capacity(Some(disk.used_bytes() + free_bytes));
            let mut store = device(&disk, OVERLAY_BYTES);
            disk.crash_after(writes);
            let outcome = refuse(&mut store, 0..200).and_then(|()| flush(&mut store));
            let is_done = !disk.has_crashed();
            assert!(!is_done || outcome.is_ok(), "{outcome:?}");
            crash(&disk);
            drop(store);
            let store = device(&disk, OVERLAY_BYTES);
            let refused = if is_done || store.meta(&key(b'r', 0)).unwrap().is_some() { 200 } else { 0 };
            assert_has_refused(&store, 0..refused);
            assert_has(&store, refused..200);
            if is_done {
                break;
            }
        }
    }
}

#[test]
fn a_refused_earlier_record_outlasts_a_new_use_of_its_key_and_any_merges() {
    let disk = with_earlier_records(0..200);
    let mut store = device(&disk, OVERLAY_BYTES);
    for number in 0..200 {
        refuse(&mut store, number..number + 1).unwrap();
        if number % 2 == 0 {
            store.put_meta(&key(b'o', number), &value(number + 1)).unwrap();
        }
        assert_has_refused(&store, 0..number + 1);
        flush(&mut store).unwrap();
        assert_has_refused(&store, 0..number + 1);
    }
}
