//! Segments and packs. A packed log must read exactly as it did before, whatever happens while it is packed.

use std::{
    collections::BTreeMap,
    fs,
    sync::atomic::{AtomicBool, Ordering},
};

use instep_disk::{Disk, ForgivingDisk, SimDisk};
use instep_model::{Change, Heads, Kind, Payload, PayloadHash, Root, SecretKey, SpaceId};
use instep_store::{Config, Entry, Error, Limits, Logged, Packed, Record, Result, Store, Swept, Ties, Tip, verify};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::{
    copying::{assert_alike, copy},
    deletions::{cutoff, delete_durably, index, live_batches, log_edit, log_purge, save_batch},
    format::{fixture_dir, load},
    node::catch_up,
    world::*,
};

const MIB: u64 = 1 << 20;
const PAGE: u64 = 4096;

fn try_open(disk: &SimDisk, segment_bytes: u64) -> Result<Store> {
    let pack_block_bytes = (segment_bytes as usize / 8).min(16 << 10);
    let config = Config { segment_bytes, pack_block_bytes, recent_bytes: 0, overlay_bytes: 64 << 10, seed: 1 };
    Store::open(ForgivingDisk::shared(disk.shared()), config)
}

fn open(disk: &SimDisk, segment_bytes: u64) -> Store {
    try_open(disk, segment_bytes).unwrap()
}

fn run<T>((job, ticket): (instep_disk::Job, instep_disk::Ticket<T>)) -> T {
    job.run();
    ticket.take().unwrap()
}

/// Packs all that is closed, and counts the jobs.
fn try_pack_all(store: &Store) -> Result<usize> {
    let mut count = 0;
    while let outcome = run(store.pack_job(0))?
        && outcome != Packed::Nothing
    {
        assert!(matches!(outcome, Packed::Range(_)), "{outcome:?}");
        count += 1;
    }
    Ok(count)
}

fn pack_all(store: &Store) -> usize {
    try_pack_all(store).unwrap()
}

fn sweep(store: &Store) -> Swept {
    run(store.sweep_job(0..u64::MAX, true).unwrap()).unwrap()
}

fn records(store: &Store) -> Vec<Record> {
    store.read_log(0).map(Result::unwrap).collect()
}

fn files(disk: &SimDisk, prefix: &str) -> Vec<(String, u64)> {
    disk.files().into_iter().filter(|(path, _)| path.starts_with(&format!("store/{prefix}"))).collect()
}

/// Opening empties an index that does not agree with the log's files.
fn has_index(store: &Store) -> bool {
    store.spaces().next().is_some()
}

fn problems(disk: &SimDisk) -> Vec<String> {
    verify(disk.snapshot().shared(), &mut |_, _, _| None).unwrap().problems
}

/// Writes changes of every shape to a few spaces: first ones, forks, merges, batches, large payloads, odd times, and notes.
struct Writer {
    random: SmallRng,
    keys: [SecretKey; 3],
    trees: Vec<(Root, Tip, Vec<Change>)>,
    unindexed: Vec<Logged>,
}

impl Writer {
    fn new(seed: u64) -> Self {
        let keys = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        Self { random: SmallRng::seed_from_u64(seed), keys, trees: Vec::new(), unindexed: Vec::new() }
    }

    fn payload(&mut self) -> (Kind, Payload) {
        let mut noise = vec![0; *[0, 1, 40, 127, 128, 700, 16 << 10].choose(&mut self.random).unwrap()];
        noise.truncate(if self.random.random_ratio(1, 10) { usize::MAX } else { 700 });
        self.random.fill_bytes(&mut noise);
        match self.random.random_range(0..10) {
            0 => (Kind::Tombstone, Payload::Inline("".into())),
            1 => (Kind::Opaque, Payload::Large { len: 1 << 30, hash: PayloadHash(self.random.random()) }),
            2..5 => (Kind::Opaque, Payload::Inline(noise.into())),
            _ => (Kind::Patch, Payload::Inline(format!(r#"{{"status": "open", "count": {}}}"#, noise.len()).into())),
        }
    }

    fn log_change(&mut self, store: &mut Store, space: SpaceId, ties: Ties) {
        let trees = Vec::from_iter((0..self.trees.len()).filter(|at| self.trees[*at].0.space == space));
        let (kind, payload) = self.payload();
        let random = &mut self.random;
        let mut key = self.keys.choose(random).unwrap();
        let at = trees.choose(random).copied().filter(|_| random.random_ratio(4, 5)).unwrap_or_else(|| {
            let ty = ty(["a", "work order"].choose(random).unwrap()).in_period(random.random_range(0..2));
            key = &self.keys[0];
            self.trees.push((Root { space, ty, author: key.id(), nonce: random.random() }, Tip::default(), Vec::new()));
            self.trees.len() - 1
        });
        let (root, tip, changes) = &mut self.trees[at];
        let parents = match changes.choose(random) {
            None => Heads::one(root.id().as_change()),
            Some(earlier) if at == 0 || random.random_ratio(1, 3) => Heads::one(earlier.id()),
            Some(_) => tip.heads.clone(),
        };
        let time_ms = *[0, u64::MAX, (1 << 40) + random.random_range(0..999)].choose(random).unwrap();
        let change = Change::sign(key, root.id(), parents, time_ms ^ changes.len() as u64, kind, payload).unwrap();
        let tag = *[0, 7, u64::MAX].choose(random).unwrap();
        let logged = store.log_tied_change(space, &root.ty, Some(root), tip, &change, (tag, ties)).unwrap();
        *tip = logged.tip.clone();
        changes.push(change);
        self.unindexed.push(logged);
    }

    fn write(&mut self, store: &mut Store, batches: usize) {
        for _ in 0..batches {
            let (space, len) = (SpaceId([self.random.random_range(7..9); 32]), self.random.random_range(1..=4) / 2);
            if len == 0 {
                store.log_note(&vec![3; self.random.random_range(0..50)]).unwrap();
            }
            for at in 0..len * len {
                self.log_change(store, space, Ties::within(at, len * len));
            }
        }
        index(store, &std::mem::take(&mut self.unindexed));
        store.sync().unwrap();
        store.run_jobs();
    }

    fn assert_histories(&self, store: &Store) {
        for (root, tip, changes) in &self.trees {
            let stored = store.history(root.space, &root.ty, root.id(), tip).map(|stored| stored.unwrap().change);
            assert!(stored.eq(changes.iter().rev().cloned()));
        }
    }
}

#[test]
fn a_log_reads_the_same_from_any_offset_however_it_is_packed_and_reopened() {
    for seed in 0..40 {
        let (disk, mut writer) = (SimDisk::new(seed), Writer::new(seed));
        let mut expected = Vec::new();
        for round in 0..5 {
            let segment_bytes = *[600, 5000, 60_000].choose(&mut writer.random).unwrap();
            let mut store = open(&disk, segment_bytes);
            assert_eq!(has_index(&store), round > 0);
            assert_eq!(records(&store), expected, "seed {seed}");
            let from = store.log_end();
            writer.write(&mut store, 40);
            expected.extend(store.read_log(from).map(Result::unwrap));
            let payloads = sweep(&store).payloads;
            for _ in 0..[1, 3, 1000][(seed + round) as usize % 3] {
                if run(store.pack_job(0)).unwrap() == Packed::Nothing {
                    break;
                }
            }
            assert_eq!(records(&store), expected, "seed {seed}");
            for record in &expected {
                assert_eq!(store.read_log(record.offset).next().unwrap().unwrap(), *record);
            }
            writer.assert_histories(&store);
            let swept = sweep(&store);
            assert_eq!((swept.payloads, swept.damaged, swept.covered), (payloads, vec![], store.log_end()));
            store.note_parity(swept.covered).unwrap();
            assert_eq!(store.check_parity(false).unwrap(), 0, "seed {seed}");
            drop(store);
            disk.power_loss();
        }
        assert!(!files(&disk, "log/pack-").is_empty());
        assert_eq!(problems(&disk), [""; 0]);
    }
}

#[test]
fn packs_end_between_batches_and_count_their_bytes_by_type() {
    let (disk, mut writer) = (SimDisk::new(0), Writer::new(0));
    writer.write(&mut open(&disk, MIB), 300);
    let store = open(&disk, 8000);
    let before = records(&store);
    assert!(pack_all(&store) > 10);
    assert_eq!(files(&disk, "log/").len(), files(&disk, "log/pack-").len());
    for pack in store.packs().map(Result::unwrap) {
        let (mut bytes_by_type, mut is_in_batch) = (BTreeMap::new(), false);
        for record in before.iter().filter(|record| pack.range.contains(&record.offset)) {
            is_in_batch = record.entry.is_in_batch();
            if let Entry::Change(logged, _) = &record.entry {
                *bytes_by_type.entry((logged.space, logged.ty.clone())).or_default() += record.end - record.offset;
            }
        }
        assert_eq!((pack.contents.bytes_by_type, is_in_batch), (bytes_by_type, false));
    }
}

#[test]
fn the_newest_segments_wait_and_small_packs_merge() {
    let (disk, mut writer) = (SimDisk::new(0), Writer::new(0));
    let mut store = open(&disk, 2000);
    writer.write(&mut store, 100);
    while run(store.pack_job(store.log_end() / 2)).unwrap() != Packed::Nothing {}
    let packed_end = store.packs().last().unwrap().unwrap().range.end;
    assert!((store.log_end() / 4..store.log_end() * 3 / 4).contains(&packed_end));
    disk.set_capacity(Some(disk.used_bytes() + 100 * MIB));
    assert_eq!(run(store.pack_job(store.log_end() / 2)).unwrap(), Packed::Nothing);
    disk.set_capacity(Some(disk.used_bytes() + store.log_end() / 2));
    assert_ne!(run(store.pack_job(store.log_end() / 2)).ok(), Some(Packed::Nothing), "they wait on a full disk");
    disk.set_capacity(None);
    pack_all(&store);
    let before = records(&store);
    drop(store);
    let store = open(&disk, MIB);
    pack_all(&store);
    assert_eq!((files(&disk, "log/pack-").len(), records(&store)), (1, before));
}

/// A log with a copy, segments, small packs and dead records, of which much is yet to be packed.
fn mixed_log() -> SimDisk {
    let (disk, mut giver) = (SimDisk::new(0), open(&SimDisk::new(1), MIB));
    let roots = Vec::from_iter((0..12).map(|number| root(&ty("order"), number)));
    for pair in roots.chunks(2).chain(roots.chunks(3)) {
        save_batch(&mut giver, &Vec::from_iter(pair), "copied");
    }
    let mut store = open(&disk, 600);
    copy(&mut giver, &mut store).unwrap();
    for pair in roots.chunks(2).cycle().take(12) {
        save_batch(&mut store, &Vec::from_iter(pair), "later");
    }
    sweep(&store);
    // A segment that is longer than the limit is packed in pieces, from its end.
    let last_closed = files(&disk, "log/segment").into_iter().nth_back(1).unwrap();
    while disk.files().contains(&last_closed) {
        run(store.repack_job(store.closed_log_end() - last_closed.1)).unwrap();
    }
    delete_durably(&mut store, |store| log_purge(store, &roots[3]));
    disk
}

fn live(store: &Store) -> Vec<Record> {
    records(store).into_iter().filter(|record| !matches!(record.entry, Entry::Dead { .. })).collect()
}

#[test]
fn a_crash_at_any_operation_of_packing_or_of_the_next_opening_loses_nothing() {
    let original = mixed_log();
    let expected = live(&open(&original.snapshot(), 3000));
    for operations in 0.. {
        let mut is_done = false;
        for way in 0..6 {
            let disk = SimDisk::new(operations * 6 + way);
            disk.rewind(&original);
            let store = open(&disk, 3000);
            disk.crash_after(operations);
            is_done = try_pack_all(&store).is_ok() && !disk.has_crashed();
            drop(store);
            [SimDisk::kill, SimDisk::lose_unsynced, SimDisk::power_loss][way as usize % 3](&disk);
            disk.crash_after(way);
            drop(try_open(&disk, 3000));
            disk.power_loss();

            let store = open(&disk, 3000);
            assert_eq!((has_index(&store), live(&store) == expected), (true, true), "after {operations}");
            pack_all(&store);
            assert!(live(&store) == expected);
            let raw_bytes: u64 = files(&disk, "log/").iter().filter(|it| !it.0.contains("pack-")).map(|it| it.1).sum();
            assert_eq!(raw_bytes, store.log_end() - store.closed_log_end(), "{:?}", files(&disk, "log/"));
            assert_eq!(files(&disk, "log/pack-").len(), store.packs().count());
        }
        if is_done {
            assert!(operations > 50);
            break;
        }
    }
}

#[test]
fn a_crash_at_any_operation_while_segments_close_keeps_all_that_was_durable() {
    for operations in 0..120 {
        let disk = SimDisk::new(operations);
        let mut store = open(&disk, 700);
        disk.crash_after(operations / 3);
        let (mut durable, mut before) = (0, Vec::new());
        for number in 0..40 {
            before.push(log(&mut store, &root(&ty("a"), number), &Tip::default(), "text").0.id);
            if number % 7 == 6 {
                sync_log(&mut store);
                durable = store.log_synced();
            }
        }
        drop(store);
        disk.power_loss();
        let mut store = open(&disk, 700);
        let is_kept = |(record, id): (Record, _)| matches!(record.entry, Entry::Change(logged, _) if logged.id == id);
        assert!(store.log_end() >= durable && records(&store).into_iter().zip(before).all(is_kept));
        log(&mut store, &root(&ty("b"), 0), &Tip::default(), "text");
        sync_log(&mut store);
        let after = records(&store);
        drop(store);
        disk.power_loss();
        assert_eq!(records(&open(&disk, 700)), after);
    }
}

#[test]
fn a_failed_fsync_of_the_draft_leaves_the_segment_as_it_was() {
    let disk = mixed_log();
    let store = open(&disk, 3000);
    let (before, names) = (records(&store), files(&disk, "log/"));
    disk.fail_syncs(1);
    assert!(matches!(run(store.pack_job(0)), Err(Error::Io(_))));
    assert_eq!((records(&store), files(&disk, "log/")), (before, names));
}

#[test]
fn the_pack_of_a_failed_job_costs_no_record_however_later_ones_overlap_it() {
    let disk = SimDisk::new(0);
    let (store, ..) = with_doomed_object(&disk);
    pack_all(&store);
    let starts = Vec::from_iter(store.packs().map(|pack| pack.unwrap().range.start));
    let before = records(&store);
    drop(store);
    // With longer segments, a pack that is written again takes in the next.
    let failed = disk.snapshot();
    run(open(&failed, MIB).repack_job(starts[1])).unwrap();
    let (leftover, _) = files(&failed, "log/pack-").remove(1);
    for (segment_bytes, start) in [(MIB, starts[0]), (1500, starts[1]), (MIB, starts[2])] {
        let disk = disk.snapshot();
        for segment_bytes in [1500, segment_bytes] {
            run(open(&disk, segment_bytes).repack_job(start)).unwrap();
        }
        disk.replace(&leftover, &failed.read(&leftover).unwrap().unwrap()).unwrap();
        let store = open(&disk, MIB);
        assert!(records(&store) == before);
        pack_all(&store);
        assert!(records(&store) == before && files(&disk, "log/pack-").len() == 1);
    }
}

#[test]
fn a_backup_of_an_earlier_format_that_is_unpacked_over_packs_is_refused_until_they_are_gone() {
    let disk = SimDisk::new(0);
    load(&fixture_dir(1, "node"), "store", &disk);
    let store = open(&disk, 3000);
    let before = records(&store);
    pack_all(&store);
    drop(store);
    load(&fixture_dir(1, "node"), "store", &disk);
    let log = files(&disk, "log/");
    let refusal = try_open(&disk, 3000).unwrap_err().to_string();
    assert!(refusal.contains("a backup had been unpacked over"), "{refusal}");
    assert_eq!(files(&disk, "log/"), log);
    for (path, _) in log.iter().filter(|(path, _)| path.contains('-')) {
        disk.remove(path).unwrap();
    }
    assert!(records(&open(&disk, 3000)) == before);
}

/// One long segment of JSON, as an earlier format has left it.
fn long_log(bytes: u64) -> SimDisk {
    let disk = SimDisk::new(0);
    let mut store = open(&disk, u64::MAX);
    let mut random = SmallRng::seed_from_u64(0);
    for number in 0.. {
        let text = Vec::from_iter((0..60).map(|_| format!(r#""reading": {}"#, random.random_range(0..1000)))).join(",");
        log(&mut store, &root(&ty("a"), number), &Tip::default(), &text);
        if store.log_end() > bytes {
            break;
        }
    }
    sync_log(&mut store);
    catch_up(&mut store).unwrap();
    store.note_parity(sweep(&store).covered).unwrap();
    store.sync().unwrap();
    disk
}

#[test]
fn a_nearly_full_disk_gets_room_back_and_a_full_one_loses_nothing() {
    let disk = long_log(24 * MIB);
    let store = open(&disk, 16 * MIB);
    let (before, used) = (records(&store), disk.used_bytes());
    disk.set_capacity(Some(used + MIB));
    assert!(matches!(run(store.pack_job(0)), Err(Error::Full)));
    disk.set_quota(used + MIB / 4);
    assert!(matches!(run(store.pack_job(0)), Err(Error::Full)));
    assert_eq!(disk.used_bytes(), used);

    disk.set_capacity(Some(used + 5 * MIB));
    for _ in 0..3 {
        assert!(matches!(run(store.pack_job(0)), Ok(Packed::Range(_))));
    }
    assert!(disk.used_bytes() < used - 2 * MIB, "the segment is freed from its end");
    // What is left of it keeps its parity, also in the stripe where the first pack begins.
    drop(store);
    let mut store = open(&disk, 16 * MIB);
    disk.flip_byte("store/log/00000000", store.packs().next().unwrap().unwrap().range.start - 1);
    assert!(records(&store) == before && store.check_parity(false).unwrap() == 0);
    pack_all(&store);
    assert!(records(&store) == before && disk.used_bytes() < used / 2);
    assert_eq!(files(&disk, "parity/0"), []);
}

#[test]
fn the_census_finds_the_longest_batch_from_before_a_restart() {
    let disk = SimDisk::new(0);
    let mut store = open(&disk, 16 * MIB);
    for trees in [0..3, 3..53, 53..60] {
        let roots = Vec::from_iter(trees.map(|number| root(&ty("a"), number)));
        save_batch(&mut store, &Vec::from_iter(&roots), &"x".repeat(2000));
    }
    drop(store);
    let counted = run(open(&disk, 16 * MIB).census_job(1 << 30, Default::default())).unwrap().unwrap();
    assert!((50 * 2000..50 * 2400).contains(&counted.longest_batch_bytes), "{counted:?}");
}

#[test]
fn a_half_packed_file_is_finished_after_a_restart_however_new_it_is() {
    let disk = long_log(3 * MIB);
    run(open(&disk, MIB).pack_job(0)).unwrap();
    let store = open(&disk, MIB);
    while run(store.pack_job(1 << 30)).unwrap() != Packed::Nothing {}
    assert_eq!(files(&disk, "log/0"), [], "no erasure reaches the records that a pack has too");
}

/// A log that is one pack of two stripes, that pack's path, and its bytes.
fn one_pack() -> (SimDisk, String, Vec<u8>) {
    let disk = long_log(6 * MIB);
    pack_all(&open(&disk, 6 * MIB));
    let [(path, len)] = &files(&disk, "log/")[..] else { panic!("{:?}", disk.files()) };
    assert!(*len > MIB + 25 * PAGE);
    let bytes = disk.read(path).unwrap().unwrap();
    (disk.clone(), path.clone(), bytes)
}

#[test]
fn any_page_of_a_pack_and_any_eight_of_a_stripe_are_mended_by_the_scrub() {
    let (disk, path, sound) = one_pack();
    let (pages, mut random) = (sound.len() as u64 / PAGE, SmallRng::seed_from_u64(0));
    let eight = Vec::from_iter((0..8).map(|_| random.random_range(0..256)));
    // The last pages have the footer, the trailer and the parity.
    for harmed in (pages - 20..=pages).map(|page| vec![page]).chain([eight]) {
        for page in &harmed {
            disk.flip_byte(&path, (page * PAGE + PAGE - 20).min(sound.len() as u64 - 1));
        }
        let mut store = open(&disk, 6 * MIB);
        let is_seen = store.check_parity(false).unwrap() > 0 || store.mended_blocks() > 0;
        assert_eq!((is_seen, has_index(&store), sweep(&store).damaged), (true, true, vec![]), "{harmed:?}");
        assert!(disk.read(&path).unwrap().unwrap() == sound, "{harmed:?}");
    }
}

#[test]
fn a_burst_of_up_to_eight_pages_over_the_end_of_a_short_pack_and_its_parity_is_mended() {
    let disk = long_log(MIB / 2);
    pack_all(&open(&disk, MIB / 2));
    let (path, len) = files(&disk, "log/pack-").remove(0);
    let sound = disk.read(&path).unwrap().unwrap();
    let head_page = len / PAGE - 8;
    for (before, after) in (1..8).flat_map(|before| (1..=8 - before).map(move |after| (before, after))) {
        let noise = vec![0xa5; ((before + after) * PAGE) as usize];
        disk.open(&path).unwrap().write_at((head_page - before) * PAGE, &noise).unwrap();
        assert_eq!(sweep(&open(&disk, MIB / 2)).damaged, [], "{before} and {after} pages");
        assert!(disk.read(&path).unwrap().unwrap() == sound, "{before} and {after} pages");
    }
}

#[test]
fn a_bad_page_is_mended_although_the_head_of_its_stripe_is_bad_too() {
    let disk = long_log(MIB / 2);
    pack_all(&open(&disk, MIB / 2));
    let (path, len) = files(&disk, "log/pack-").remove(0);
    let sound = disk.read(&path).unwrap().unwrap();
    for page in [0, len / PAGE - 8] {
        disk.flip_byte(&path, page * PAGE);
    }
    assert_eq!(sweep(&open(&disk, MIB / 2)).damaged, [], "two bad pages are mended");
    for page in [0, 3, 4, 9, 15, len / PAGE - 9, len / PAGE - 8] {
        disk.open(&path).unwrap().write_at(page * PAGE, &[0; PAGE as usize]).unwrap();
    }
    assert_eq!(sweep(&open(&disk, MIB / 2)).damaged, [], "and so are seven");
    assert!(disk.read(&path).unwrap().unwrap() == sound);
}

#[test]
fn damage_past_parity_costs_its_blocks_alone_and_is_never_packed_again() {
    let (disk, path, _) = one_pack();
    let before = records(&open(&disk, 6 * MIB));
    disk.open(&path).unwrap().write_at(10 * PAGE, &[0; 9 * PAGE as usize]).unwrap();
    let store = open(&disk, 6 * MIB);
    let (damaged, sound): (Vec<_>, Vec<_>) = records(&store).into_iter().partition(|it| it.entry == Entry::Damaged);
    assert!(!damaged.is_empty() && sound.len() > before.len() * 9 / 10 && sound.iter().all(|it| before.contains(it)));
    assert_eq!(sweep(&store).damaged, Vec::from_iter(damaged.iter().map(|record| record.offset..record.end)));
    assert_eq!(run(store.repack_job(0)).unwrap(), Packed::Damaged(damaged[0].offset..damaged[0].end));
    assert_eq!(files(&disk, "log/").len(), 1);
    drop(store);
    assert_ne!(problems(&disk), [""; 0]);
}

#[test]
fn no_power_cut_brings_back_the_files_of_a_log_that_is_discarded() {
    let disk = long_log(MIB / 8);
    open(&disk, MIB).set_apart(&Limits::default()).unwrap();
    open(&disk, MIB).logs_set_apart().unwrap()[0].discard().unwrap();
    disk.lose_unsynced();
    assert_eq!(files(&disk, "set-apart"), []);
}

#[test]
fn a_log_that_is_set_apart_gives_what_is_left_of_a_pack_without_its_end() {
    let (disk, path, sound) = one_pack();
    let before = records(&open(&disk, 6 * MIB));
    disk.open(&path).unwrap().truncate(sound.len() as u64 / 2).unwrap();
    open(&disk, 6 * MIB).set_apart(&Limits::default()).unwrap();
    let store = open(&disk, 6 * MIB);
    let mut salvaged: Vec<_> = store.logs_set_apart().unwrap()[0].read(0).map(Result::unwrap).collect();
    assert_eq!(salvaged.pop().map(|last| (last.entry, last.end)), Some((Entry::Damaged, before.last().unwrap().end)));
    assert!(salvaged.len() > before.len() * 2 / 5 && before.starts_with(&salvaged));
}

#[test]
fn opening_notices_any_file_that_is_missing_or_cut_short() {
    let original = mixed_log();
    for kind in ["copy", "pack", "segment"] {
        assert_ne!(files(&original, &format!("log/{kind}")), []);
    }
    let end = open(&original, 3000).log_end();
    for ((path, len), is_removed) in
        files(&original, "log/").into_iter().flat_map(|it| [(it.clone(), true), (it, false)])
    {
        let disk = original.snapshot();
        // Parity would make up for a file as small as these.
        disk.remove_dir("store/parity").unwrap();
        if is_removed { disk.remove(&path) } else { disk.open(&path).unwrap().truncate(len.min(1000) / 2) }.unwrap();
        let store = open(&disk, 3000);
        let has_damage = records(&store).iter().any(|record| record.entry == Entry::Damaged);
        assert!(!has_index(&store) && (has_damage || store.log_end() < end), "{path}");
    }
}

#[test]
fn a_packed_copy_keeps_its_place_and_can_be_copied_again() {
    let disk = mixed_log();
    let store = open(&disk, 3000);
    let extent = store.extent_from(0).unwrap();
    pack_all(&store);
    drop(store);
    let (mut store, mut taker) = (open(&disk, 3000), open(&SimDisk::new(2), 3000));
    assert_eq!((store.extent_from(0), files(&disk, "log/copy"), has_index(&store)), (Some(extent), vec![], true));
    copy(&mut store, &mut taker).unwrap();
    assert_alike(&taker, &store);
    assert_eq!(live_batches(&taker), live_batches(&store));
}

#[test]
fn the_bounds_of_a_change_are_the_same_in_a_segment_a_copy_and_their_packs() {
    let store = open(&mixed_log(), 3000);
    let change = |record: Record| if let Entry::Change(logged, _) = record.entry { Some(logged) } else { None };
    let changes = Vec::from_iter(records(&store).into_iter().filter_map(change));
    let check = || {
        let (log, mut reader) = (store.durable_log(), instep_store::BoundsReader::default());
        for logged in changes.iter().rev() {
            let bounds = reader.read(&log, logged.tip.last.unwrap()).unwrap();
            assert_eq!((bounds.end, bounds.previous), (logged.end, logged.previous));
        }
    };
    check();
    assert!(pack_all(&store) > 0 && changes.iter().any(|logged| logged.previous.is_some()));
    check();
}

#[test]
fn readers_on_other_threads_never_see_the_moment_at_which_a_pack_takes_over() {
    for seed in 0..10 {
        let (disk, mut writer) = (SimDisk::new(seed), Writer::new(seed));
        writer.write(&mut open(&disk, 1500), 300);
        let store = open(&disk, 20_000);
        let (expected, is_packing) = (records(&store), AtomicBool::new(true));
        // This one is stopped in the middle of a file that then goes.
        let mut paused = store.read_log(0);
        paused.next();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while is_packing.load(Ordering::Relaxed) {
                    assert!(records(&store) == expected);
                    writer.assert_histories(&store);
                }
            });
            let outcome = try_pack_all(&store);
            is_packing.store(false, Ordering::Relaxed);
            outcome.unwrap();
        });
        assert!(paused.map(Result::unwrap).eq(expected[1..].iter().cloned()));
    }
}

/// A log with an object that has a change in each batch. Its signatures do not shrink, so they show what a file has.
fn with_doomed_object(disk: &SimDisk) -> (Store, Root, Vec<Vec<u8>>) {
    let (mut store, doomed) = (open(disk, 1500), root(&ty("photo"), 0));
    for number in 1..30 {
        let [one, other] = [number, 100 + number].map(|number| root(&ty("photo"), number));
        let batch = [[&doomed, &one, &other], [&one, &doomed, &other], [&one, &other, &doomed]][number as usize % 3];
        save_batch(&mut store, &batch, "text");
    }
    let tip = store.stub(SPACE, &doomed.ty, doomed.id()).unwrap().unwrap().held;
    let signatures = history(&store, &doomed, &tip).unwrap().iter().map(|it| it.signature.0.to_vec()).collect();
    (store, doomed, signatures)
}

fn repack_all(store: &Store) {
    for pack in store.packs().collect::<Vec<_>>() {
        assert!(matches!(run(store.repack_job(pack.unwrap().range.start)), Ok(Packed::Range(_))));
    }
}

fn copies_on(disk: &SimDisk, signatures: &[Vec<u8>]) -> usize {
    let has = |signature: &&Vec<u8>| disk.any_durable(|_, bytes| bytes.windows(64).any(|it| it == &signature[..]));
    signatures.iter().filter(has).count()
}

#[test]
fn erased_records_leave_every_file_but_only_under_a_durably_indexed_purge() {
    let disk = SimDisk::new(0);
    let (mut store, doomed, signatures) = with_doomed_object(&disk);
    sweep(&store);
    let purge = log_purge(&mut store, &doomed);
    save_batch(&mut store, &[&root(&ty("photo"), 1)], &"closes the segment".repeat(100));
    let closing = save_batch(&mut store, &[&root(&ty("photo"), 2)], "");
    pack_all(&store);
    index(&mut store, &[purge]);
    repack_all(&store);
    assert_eq!((copies_on(&disk, &signatures), store.closed_log_end()), (29, closing[0].tip.last.unwrap()));

    store.sync().unwrap();
    let batches = live_batches(&store);
    repack_all(&store);
    for dir in ["store/log", "store/parity"] {
        disk.sync_dir(dir).unwrap();
    }
    assert_eq!((copies_on(&disk, &signatures), live_batches(&store)), (0, batches));
    drop(store);
    assert_eq!(problems(&disk), [""; 0]);
}

#[test]
fn an_index_that_is_built_again_begins_with_the_deletions_that_packs_rely_on() {
    let disk = SimDisk::new(0);
    let (mut store, doomed, _) = with_doomed_object(&disk);
    store.sync().unwrap();
    let older = disk.snapshot();
    let purge = delete_durably(&mut store, |store| log_purge(store, &doomed));
    // Only the start of the history goes, so the rest has no parents.
    run(store.repack_job(0)).unwrap();
    let (digest, batches) = (store.space_digest(SPACE), live_batches(&store));
    let check = |store: &mut Store| {
        store.sync().unwrap();
        assert_eq!(live_batches(store), batches);
        catch_up(store).unwrap();
        assert_eq!(store.space_digest(SPACE), digest);
    };
    store.reset_index().unwrap();
    check(&mut store);
    drop(store);

    for (path, _) in files(&disk, "index-") {
        disk.remove(&path).unwrap();
    }
    for (path, _) in files(&older, "index-") {
        disk.replace(&path, &older.read(&path).unwrap().unwrap()).unwrap();
    }
    let mut store = open(&disk, 1500);
    assert!(!has_index(&store) && !store.has_lost_a_deletion());
    check(&mut store);
    drop(store);

    let (last, len) = files(&disk, "log/segment").pop().unwrap();
    disk.open(&last).unwrap().truncate(len - (purge.end - purge.tip.last.unwrap())).unwrap();
    assert!(open(&disk, 1500).has_lost_a_deletion(), "a pack is valid only in a log that has its deletions");
}

#[test]
fn a_purge_that_a_pack_relies_on_may_itself_expire() {
    let disk = SimDisk::new(0);
    let (mut store, doomed, _) = with_doomed_object(&disk);
    let purge = delete_durably(&mut store, |store| log_purge(store, &doomed));
    for number in 1..4 {
        save_batch(&mut store, &[&root(&ty("order"), number)], &"x".repeat(1500));
    }
    pack_all(&store);
    delete_durably(&mut store, |store| log_edit(store, &cutoff(&doomed.ty, 0)));
    run(store.repack_job(purge.end - 1)).unwrap();
    let inside = store.read_log(purge.end - 1).next().unwrap().unwrap();
    assert!(matches!(inside.entry, Entry::Dead { .. }), "a stored offset need not name a record");
    let digest = store.space_digest(SPACE);
    store.reset_index().unwrap();
    catch_up(&mut store).unwrap();
    store.sync().unwrap();
    drop(store);
    let store = open(&disk, 1500);
    assert!(!store.has_lost_a_deletion());
    assert_eq!(store.space_digest(SPACE), digest);
}

#[test]
fn the_census_has_the_deadest_pack_written_first_and_leaves_one_that_is_mostly_live() {
    let mut store = open(&SimDisk::new(0), 6000);
    let (mut starts, mut numbers) = (Vec::new(), 0..);
    for photos in [1, 3, 10] {
        starts.push(store.log_end());
        for place in 0..10 {
            let ty = ty(if place < photos { "photo" } else { "order" });
            save_batch(&mut store, &[&root(&ty, numbers.next().unwrap())], &"x".repeat(200));
        }
        store.close_segment();
    }
    assert_eq!(pack_all(&store), 3);
    delete_durably(&mut store, |store| log_edit(store, &cutoff(&ty("photo"), 0)));
    let (live, counted) = (live_batches(&store), run(store.census_job(0, Default::default())).unwrap().unwrap());
    assert_eq!(Vec::from_iter(counted.usage[&SPACE].keys().map(|ty| ty.as_str())), ["$members", "order"]);
    let written = std::iter::from_fn(|| match run(store.pack_job(0)).unwrap() {
        Packed::Range(range) => Some(range.start),
        _ => None,
    });
    assert_eq!(Vec::from_iter(written), [starts[2], starts[1]]);
    assert_eq!((sweep(&store).files_with_dead, pack_all(&store)), (vec![starts[0]], 1));
    assert!(sweep(&store).files_with_dead.is_empty() && live_batches(&store) == live);
}

#[test]
fn an_index_that_is_built_again_knows_of_a_departure_that_a_pack_relies_on() {
    let disk = SimDisk::new(0);
    let (mut store, doomed, _) = with_doomed_object(&disk);
    store.remove_space(SPACE).unwrap();
    let departure = instep_rules::Departure { offset: store.log_end(), frees: true };
    let listed = store.log_departure(SPACE, departure).unwrap();
    sync_log(&mut store);
    store.list_departure(listed);
    store.commit_durably().unwrap();
    run(store.repack_job(0)).unwrap();
    save_batch(&mut store, &[&doomed], "it has come back");
    let digest = store.space_digest(SPACE);
    store.reset_index().unwrap();
    catch_up(&mut store).unwrap();
    assert_eq!((store.space_digest(SPACE), store.departure(SPACE)), (digest, Some(departure)));
}

/// What the fixture holds: the rest of a copy, packs inside that and after it, gaps in them, and a segment.
fn partly_packed_log() -> SimDisk {
    let disk = mixed_log();
    let store = open(&disk, 3000);
    run(store.pack_job(0)).unwrap();
    let after_copy = store.extent_from(0).unwrap().end;
    for (path, _) in files(&disk, "log/segment").into_iter().rev().skip(1) {
        run(store.repack_job(path.rsplit('-').next().unwrap().parse().unwrap())).unwrap();
    }
    drop(store);
    let store = open(&disk, MIB);
    while store.packs().count() > 2 {
        run(store.repack_job(after_copy)).unwrap();
    }
    disk
}

#[test]
#[ignore = "writes the fixture; run it once for each new format"]
fn write_fixture() {
    let disk = partly_packed_log();
    for (path, _) in disk.files() {
        let to = fixture_dir(6, "node").join(path.strip_prefix("store/").unwrap());
        fs::create_dir_all(to.parent().unwrap()).unwrap();
        fs::write(to, disk.read(&path).unwrap().unwrap()).unwrap();
    }
}

#[test]
fn packs_of_format_6_open() {
    let disk = SimDisk::new(0);
    load(&fixture_dir(6, "node"), "store", &disk);
    assert_eq!(problems(&disk), [""; 0]);
    let mut store = open(&disk, MIB);
    assert!(has_index(&store) && live(&store) == live(&open(&mixed_log(), MIB)));
    assert!(store.packs().all(|pack| pack.unwrap().contents.deletions.len() == 1));
    assert_eq!((store.packs().count(), store.check_parity(false).unwrap()), (2, 0));
}

#[test]
fn a_log_of_format_1_is_packed_and_reads_the_same() {
    for fixture in ["node", "aged-node"] {
        let disk = SimDisk::new(0);
        load(&fixture_dir(1, fixture), "store", &disk);
        let store = open(&disk, 3000);
        let before = (records(&store), Model::read(&store));
        assert!(pack_all(&store) > 1 && files(&disk, "log/0").is_empty());
        drop(store);
        let store = open(&disk, 3000);
        assert!((records(&store), Model::read(&store)) == before);
        drop(store);
        assert_eq!(problems(&disk), [""; 0]);
    }
}

#[test]
fn what_is_mended_in_a_pack_or_a_closed_file_is_durable_after_the_next_sweep() {
    let disk = partly_packed_log();
    let sound = disk.snapshot();
    let harmed = [files(&disk, "log/copy").remove(0).0, files(&disk, "log/pack").remove(1).0];
    for path in &harmed {
        disk.flip_byte(path, 100);
    }
    records(&open(&disk, MIB));
    disk.kill();
    sweep(&open(&disk, MIB));
    disk.lose_unsynced();
    assert!(harmed.iter().all(|path| disk.read(path).unwrap() == sound.read(path).unwrap()));
}

#[test]
fn a_copy_that_has_lost_its_last_pack_ends_in_damage_and_not_early() {
    let disk = mixed_log();
    let end = open(&disk, 3000).extent_from(0).unwrap().end;
    pack_all(&open(&disk, 3000));
    let first = files(&disk, "log/pack").remove(0);
    for (path, _) in files(&disk, "log/").into_iter().filter(|file| *file != first) {
        disk.remove(&path).unwrap();
    }
    let store = open(&disk, 3000);
    assert_eq!((store.log_end(), records(&store).pop().unwrap().entry), (end, Entry::Damaged));
}
