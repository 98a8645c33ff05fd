//! Mending a node's log from its parity.

use instep_disk::{Disk, ForgivingDisk, Misread, SimDisk};
use instep_store::{Config, Entry, Store, Swept, Tip};

use crate::world::*;

const LOG: &str = "store/log/00000000";
const BLOCK: u64 = 4096;
const STRIPE: u64 = 256 * BLOCK;

fn open(disk: &SimDisk) -> Store {
    Store::open(ForgivingDisk::shared(disk.shared()), Config { recent_bytes: 0, ..Config::node(1) }).unwrap()
}

fn sweep(store: &Store) -> Swept {
    let (job, ticket) = store.sweep_job(0..u64::MAX, true).unwrap();
    job.run();
    ticket.take().unwrap().unwrap()
}

fn append(store: &mut Store, count: u64, letter: &str) {
    for number in 0..count {
        _ = log(store, &root(&ty("a"), number), &Tip::default(), &letter.repeat(3000));
    }
    sync_log(store);
    store.put_meta(b"marks the log as durable", &[]).and_then(|()| store.commit_durably()).unwrap();
}

/// A log of two and a half stripes with parity, and its bytes.
fn covered() -> (SimDisk, Vec<u8>) {
    let disk = SimDisk::new(0);
    let mut store = open(&disk);
    append(&mut store, 800, "x");
    assert_eq!(sweep(&store).covered, store.log_end());
    let bytes = disk.read(LOG).unwrap().unwrap();
    (disk, bytes)
}

fn sound_records(store: &Store) -> usize {
    store.read_log(0).filter(|record| record.as_ref().unwrap().entry != Entry::Damaged).count()
}

#[test]
fn eight_bad_blocks_in_each_stripe_are_mended_in_place_by_any_read() {
    let (disk, sound) = covered();
    let parity: u64 = disk.files().iter().filter(|(path, _)| path.starts_with("store/parity")).map(|it| it.1).sum();
    assert!(parity < 3 * STRIPE * 33 / 1000);
    for at in STRIPE - 8 * BLOCK..STRIPE + 8 * BLOCK {
        disk.flip_byte(LOG, at);
    }
    disk.flip_byte(LOG, sound.len() as u64 - 1);
    disk.fail_reads(LOG, 2 * STRIPE + 5 * BLOCK..2 * STRIPE + 7 * BLOCK);
    let store = open(&disk);
    assert_eq!((sound_records(&store), store.mended_blocks()), (800, 19));
    assert!(disk.read(LOG).unwrap().unwrap() == sound);
}

#[test]
fn more_is_left_as_damage_and_keeps_its_parity_for_when_some_reads_again() {
    let (disk, sound) = covered();
    for block in 0..9 {
        disk.flip_byte(LOG, 10 * block * BLOCK + 100);
    }
    let store = open(&disk);
    assert_eq!((sweep(&store).damaged.len(), sound_records(&store)), (9, 791));
    disk.open(LOG).unwrap().write_at(0, &sound[..200]).unwrap();
    sweep(&store);
    assert_eq!(sweep(&store).damaged, []);
    assert!(disk.read(LOG).unwrap().unwrap() == sound);
}

/// A log that ends with a copy, that copy's path, and its bytes. As in 0.7.0, no padding parts it from the `earlier` records.
fn with_unpadded_copy(earlier: u64) -> (SimDisk, Store, String, Vec<u8>) {
    let (disk, copy) = (SimDisk::new(0), covered().1);
    let mut store = open(&disk);
    append(&mut store, earlier, "y");
    let start = store.log_end();
    drop(store);
    let extent = format!("store/log/extent-{start:016}-{:016}", start + copy.len() as u64);
    disk.replace(&extent, &copy).unwrap();
    let store = open(&disk);
    assert_eq!((sweep(&store).covered, sound_records(&store)), (store.log_end(), earlier as usize + 800));
    (disk, store, extent, copy)
}

/// Zeroes scattered `pages` in one stripe of such a copy.
fn assert_unpadded_copy_is_mended(earlier: u64, pages: u64) {
    let (disk, store, extent, copy) = with_unpadded_copy(earlier);
    let file = disk.open(&extent).unwrap();
    for page in 0..pages {
        file.write_at((10 + 20 * page) * BLOCK, &[0; BLOCK as usize]).unwrap();
    }
    assert_eq!(sweep(&store).damaged, [], "parity does not mend {pages} pages");
    assert!(disk.read(&extent).unwrap().unwrap() == copy);
}

#[test]
fn a_copy_bears_eight_bad_pages_in_a_stripe_if_it_begins_at_a_page_and_four_if_not() {
    assert_unpadded_copy_is_mended(0, 8);
    assert_unpadded_copy_is_mended(1, 4);
}

#[test]
fn a_copy_that_0_7_0_began_inside_a_page_is_packed_at_once() {
    fn run<T>((job, ticket): (instep_disk::Job, instep_disk::Ticket<instep_store::Result<T>>)) -> T {
        job.run();
        ticket.take().unwrap().unwrap()
    }
    for (earlier, is_due) in [(0, false), (1, true)] {
        let (disk, mut store, extent, _) = with_unpadded_copy(earlier);
        while let Some(counted) = run(store.census_job(1 << 30, Default::default())).filter(|it| it.has_due_files) {
            if counted.is_last_segment_due {
                store.close_segment();
            }
            assert_ne!(run(store.pack_job(1 << 30)), instep_store::Packed::Nothing);
        }
        assert_eq!(disk.read(&extent).unwrap().is_none(), is_due, "the copy that bears only four bad pages is gone");
        drop(store);
        assert_eq!(sound_records(&open(&disk)), earlier as usize + 800);
    }
}

const PARITY: &str = "store/parity/00000000";

/// Zeroes the head of a stripe's parity, and `blocks` of the log. Gives what a sweep then finds damaged.
fn sweep_without_head(store: &Store, disk: &SimDisk, stripe: u64, blocks: &[u64]) -> Vec<std::ops::Range<u64>> {
    disk.open(PARITY).unwrap().write_at(stripe * (1068 + 8 * BLOCK), &[0; 1068]).unwrap();
    for block in blocks {
        disk.open(LOG).unwrap().write_at(stripe * STRIPE + block * BLOCK, &[0; BLOCK as usize]).unwrap();
    }
    sweep(store).damaged
}

#[test]
fn seven_bad_blocks_of_a_segment_are_mended_without_the_head_of_their_stripe() {
    let (disk, sound) = covered();
    let mut store = open(&disk);
    store.close_segment();
    for stripe in 0..3 {
        assert_eq!(sweep_without_head(&store, &disk, stripe, &[0, 1, 9, 20, 30, 40, 50]), []);
    }
    assert!(disk.read(LOG).unwrap().unwrap() == sound);
}

/// A limit: only the head says how far that stripe's parity reaches. The node then refills.
#[test]
fn a_bad_block_of_the_growing_stripe_is_reported_if_its_head_is_lost_too() {
    let (disk, _) = covered();
    let store = open(&disk);
    assert_eq!(sweep_without_head(&store, &disk, 1, &[5]), []);
    let damaged = sweep_without_head(&store, &disk, 2, &[5]);
    assert!(damaged.iter().any(|range| range.contains(&(2 * STRIPE + 5 * BLOCK))), "{damaged:?}");
}

#[test]
fn parity_without_a_head_wipes_no_record_that_came_after_it() {
    let (disk, covered) = covered();
    let mut store = open(&disk);
    append(&mut store, 3, "y");
    store.close_segment();
    let sound = disk.read(LOG).unwrap().unwrap();
    let last_block = (covered.len() as u64 - 2 * STRIPE) / BLOCK;
    assert_eq!(sweep_without_head(&store, &disk, 2, &[last_block - 1]), []);
    assert!(disk.read(LOG).unwrap().unwrap() == sound);
}

#[test]
fn a_sweep_renews_damaged_parity() {
    let (disk, _) = covered();
    let (path, sound) = ("store/parity/00000000", disk.read("store/parity/00000000").unwrap());
    for at in [10, 40_000, 100_000] {
        disk.flip_byte(path, at);
    }
    sweep(&open(&disk));
    assert!(disk.read(path).unwrap() == sound);
}

#[test]
fn parity_never_brings_back_a_record_that_the_log_has_lost_and_replaced() {
    let disk = SimDisk::new(0);
    let mut store = open(&disk);
    append(&mut store, 1, "x");
    sweep(&store);
    drop(store);
    disk.open(LOG).unwrap().truncate(0).unwrap();
    let mut store = open(&disk);
    append(&mut store, 1, "y");
    drop(store);
    disk.power_loss();
    disk.flip_byte(LOG, 1000);
    assert_eq!(sound_records(&open(&disk)), 0);
}

#[test]
fn opening_keeps_the_end_of_the_log_as_mended_and_not_as_misread() {
    for after in 0..6 {
        let disk = SimDisk::new(0);
        let mut store = open(&disk);
        log(&mut store, &root(&ty("a"), 0), &Tip::default(), &"x".repeat(3000));
        sync_log(&mut store);
        assert_eq!(sweep(&store).covered, store.log_end());
        drop(store);
        let sound = disk.read(LOG).unwrap().unwrap();
        disk.misread(LOG, 1000..1010, Misread { after, times: u32::MAX, percent: 100 });
        let store = Store::open(ForgivingDisk::shared(disk.shared()), Config::node(1)).unwrap();
        disk.end_misreads();
        assert!(disk.read(LOG).unwrap().unwrap() == sound, "after {after} good reads");
        assert_eq!(sound_records(&store), 1);
    }
}
