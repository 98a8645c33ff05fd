//! Fetching over a link in virtual time, with crashes, liars and full disks.

use std::{
    collections::VecDeque,
    io::{ErrorKind, Read, Seek, SeekFrom, Write},
    sync::Arc,
    time::Duration,
};

use instep_disk::{Disk, Job, RealDisk, SimDisk};
use instep_model::{SpaceId, TreeId, TypeName, limits::CHUNK_BYTES};
use instep_payload::{Fetcher, Files, Output, Setback};
use instep_wire::{ConnId, Now, PayloadKey, PayloadMessage, PayloadPart};
use rand::{RngCore, SeedableRng, rngs::SmallRng};

const MIB: usize = 1 << 20;

fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

fn store(files: &Files, bytes: &[u8]) -> PayloadKey {
    let mut writer = files.writer().unwrap();
    writer.write_all(bytes).unwrap();
    writer.finish().unwrap().keep(SpaceId::default(), &TypeName::new("photo").unwrap(), TreeId([7; 32])).unwrap()
}

fn content(files: &Files, key: &PayloadKey) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    files.reader(key)?.read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn sim_files(seed: u64) -> (SimDisk, Files) {
    let disk = SimDisk::new(seed);
    (disk.clone(), Files::open(disk.shared()).unwrap())
}

/// A fetcher at one end of a shaped link, and a source at the other.
struct Rig {
    source: Files,
    fetcher: Fetcher,
    now: Now,
    bytes_per_second: f64,
    round_trip: Duration,
    link_free_at: Now,
    answers: VecDeque<(Now, ConnId, PayloadMessage)>,
    liar: Option<ConnId>,
    mute: Option<ConnId>,
    /// The source turns a request away at once while another is open.
    is_crowded: bool,
    /// While this is set, no job runs.
    held_jobs: Option<Vec<Job>>,
    bytes_received: usize,
    longest_queue: Duration,
    fetched: Vec<(PayloadKey, Now)>,
    setbacks: Vec<Setback>,
}

impl Rig {
    fn new(source: &Files, target: &Files, megabits: f64, round_trip_ms: u64) -> Self {
        Self {
            source: source.clone(),
            fetcher: Fetcher::new(target.clone()),
            now: Now::ZERO,
            bytes_per_second: megabits * 125_000.0,
            round_trip: Duration::from_millis(round_trip_ms),
            link_free_at: Now::ZERO,
            answers: VecDeque::new(),
            liar: None,
            mute: None,
            is_crowded: false,
            held_jobs: None,
            bytes_received: 0,
            longest_queue: Duration::ZERO,
            fetched: Vec::new(),
            setbacks: Vec::new(),
        }
    }

    fn link_time(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_second)
    }

    fn answer(&mut self, conn: ConnId, want: PayloadMessage) {
        let PayloadMessage::Want { request, key, part } = want else { panic!("a fetcher sends only wants") };
        if self.mute == Some(conn) {
            return;
        }
        if self.is_crowded && self.answers.iter().any(|(.., it)| matches!(it, PayloadMessage::Part { .. })) {
            return self.answers.push_front((self.now, conn, PayloadMessage::Missing { request }));
        }
        let mut answer = self.source.serve(request, &key, part);
        let mut len = 0;
        if let PayloadMessage::Part { bytes, .. } = &mut answer {
            len = bytes.len();
            if self.liar == Some(conn) {
                *bytes = noise(request, len).into();
            }
        }
        let asked_at = self.now + self.round_trip / 2;
        self.link_free_at = self.link_free_at.max(asked_at) + self.link_time(len + 40);
        self.longest_queue = self.longest_queue.max(self.link_free_at - asked_at);
        self.answers.push_back((self.link_free_at + self.round_trip / 2, conn, answer));
    }

    /// Runs until there is nothing to do, or for `seconds`.
    fn run(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        loop {
            while let Some(output) = self.fetcher.poll(self.now) {
                match output {
                    Output::Send { conn, message } => self.answer(conn, message),
                    Output::Job(job) => match &mut self.held_jobs {
                        Some(held) => held.push(job),
                        None => job.run(),
                    },
                    Output::Fetched(key) => self.fetched.push((key, self.now)),
                    Output::Setback(_, setback) => self.setbacks.push(setback),
                }
            }
            let next = self.answers.front().map(|answer| answer.0).into_iter().chain(self.fetcher.next_wake()).min();
            let Some(next) = next.filter(|next| *next <= end) else { return };
            self.now = next;
            if self.answers.front().is_some_and(|answer| answer.0 == next) {
                let (_, conn, answer) = self.answers.pop_front().unwrap();
                if let PayloadMessage::Part { bytes, .. } = &answer {
                    self.bytes_received += bytes.len();
                }
                self.fetcher.received(conn, answer, next);
            }
        }
    }

    fn drop_link(&mut self, conn: ConnId) {
        self.answers.clear();
        self.link_free_at = self.now;
        self.fetcher.closed(conn);
    }
}

#[test]
fn a_written_payload_reads_back_at_every_awkward_length() {
    let (disk, files) = sim_files(0);
    for len in [20_000, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 3 * CHUNK_BYTES] {
        let bytes = noise(0, len);
        let key = store(&files, &bytes);
        disk.lose_unsynced();
        assert_eq!(content(&files, &key).unwrap(), bytes);
        let (mut reader, mut tail) = (files.reader(&key).unwrap(), Vec::new());
        reader.seek(SeekFrom::End(-5)).unwrap();
        reader.read_to_end(&mut tail).unwrap();
        assert_eq!(tail, bytes[len - 5..]);
    }
    files.writer().unwrap().write_all(&noise(0, MIB)).unwrap();
    let ty = TypeName::new("photo").unwrap();
    files.sweep().remove_type(SpaceId::default(), &ty, |key| key.tree == TreeId([7; 32])).unwrap();
    assert_eq!(disk.files().len(), 5);
    files.sweep().remove_type(SpaceId::default(), &ty, |_| false).unwrap();
    assert_eq!(disk.used_bytes(), 0);
}

#[test]
fn a_damaged_payload_is_never_served_and_is_fetched_again() {
    let bytes = noise(1, 3 * CHUNK_BYTES);
    let (_, source) = sim_files(0);
    let key = store(&source, &bytes);
    for offset in [0, CHUNK_BYTES + 9, bytes.len() + 40] {
        let (disk, files) = sim_files(0);
        store(&files, &bytes);
        disk.flip_byte(&disk.files()[0].0, offset as u64);
        let served = (0..3).map(|chunk| files.serve(0, &key, PayloadPart::Chunk(chunk)));
        let sound = served.take_while(|answer| matches!(answer, PayloadMessage::Part { .. })).count();
        assert_eq!(sound, offset.min(1));
        assert!(!files.has(&key));
        assert_eq!(Vec::from_iter(files.take_damaged()), std::slice::from_ref(&key));
        let mut rig = Rig::new(&source, &files, 100.0, 10);
        rig.fetcher.want(&key, ConnId(1), false);
        rig.run(10.0);
        assert_eq!(content(&files, &key).unwrap(), bytes);
    }
}

#[test]
fn a_payload_is_fetched_again_beside_a_damaged_inode_and_no_copy_outlasts_its_removal() {
    let bytes = noise(1, 3 * CHUNK_BYTES);
    let (_, source) = sim_files(0);
    let key = store(&source, &bytes);
    for (ending, does_repair_remove_it) in [("", false), ("", true), (".part", false)] {
        let (disk, files) = sim_files(0);
        store(&files, &bytes);
        let whole = disk.files().remove(0).0;
        let path = format!("{whole}{ending}");
        disk.rename(&whole, &path).unwrap();
        disk.ruin_inode(&path);
        assert!(!files.has(&key) && files.lacks(&key) != ending.is_empty());
        let mut rig = Rig::new(&source, &files, 100.0, 10);
        rig.fetcher.want(&key, ConnId(1), false);
        rig.run(10.0);
        assert_eq!(content(&files, &key).unwrap(), bytes);
        assert_eq!(files.whole_keys(), std::slice::from_ref(&key));

        disk.ruin_inode("");
        if does_repair_remove_it {
            disk.remove(&path).unwrap();
        }
        assert_eq!(content(&files, &key).unwrap(), bytes);
        files.sweep().remove_trees(key.space, &key.ty, |_| true).unwrap();
        assert_eq!(disk.files(), []);
    }
}

#[test]
fn one_damaged_inode_keeps_no_other_payload_from_being_removed() {
    for is_dead in [false, true] {
        let (disk, files) = sim_files(0);
        let [key, ..] = [1, 2, 3].map(|seed| store(&files, &noise(seed, 20_000)));
        let first = disk.files().remove(0);
        disk.ruin_inode(&first.0);
        let (sweep, PayloadKey { space, ty, .. }) = (files.sweep(), key);
        if is_dead { sweep.remove_dead_type(space, &ty) } else { sweep.remove_type(space, &ty, |_| false) }
            .unwrap_err();
        assert_eq!(disk.files(), [first]);
    }
}

#[test]
fn a_request_for_what_is_not_there_harms_nothing() {
    let (_, files) = sim_files(0);
    let key = store(&files, &noise(0, 20_000));
    let longer = PayloadKey { len: u64::MAX, ..key.clone() };
    for (key, part) in [(&key, PayloadPart::Chunk(u32::MAX)), (&longer, PayloadPart::Hashes)] {
        assert_eq!(files.serve(3, key, part), PayloadMessage::Missing { request: 3 });
    }
    assert!(!Fetcher::new(files.clone()).want(&longer, ConnId(0), false));
    files.verify(&key).unwrap();
}

#[test]
fn the_window_fills_a_link_and_keeps_its_queue_short() {
    let (_, source) = sim_files(0);
    let key = store(&source, &noise(0, 48 * MIB));
    for (megabits, round_trip_ms) in [(1.0, 300), (20.0, 60), (50.0, 60), (50.0, 150), (1000.0, 1)] {
        let mut rig = Rig::new(&source, &sim_files(0).1, megabits, round_trip_ms);
        rig.fetcher.want(&key, ConnId(1), false);
        rig.run(1000.0);
        let share = rig.link_time(48 * MIB).as_secs_f64() / rig.fetched[0].1.as_secs_f64();
        let allowed = rig.round_trip + Duration::from_millis(10) + rig.link_time(2 * CHUNK_BYTES + 100);
        println!("{megabits} Mbit/s, {round_trip_ms} ms: share {share:.3}, queue {:?}", rig.longest_queue);
        assert!(share > 0.9 && rig.longest_queue <= allowed);
    }
}

#[test]
fn the_window_follows_a_path_whose_round_trip_changes_under_it() {
    let (_, source) = sim_files(0);
    let key = store(&source, &noise(0, 400 * MIB));
    for (megabits, before_ms, after_ms) in [(50.0, 1, 60), (20.0, 1, 300), (80.0, 60, 160), (50.0, 150, 20)] {
        let mut rig = Rig::new(&source, &sim_files(0).1, megabits, before_ms);
        rig.fetcher.want(&key, ConnId(1), false);
        rig.run(2.0);
        rig.round_trip = Duration::from_millis(after_ms);
        rig.run(25.0);
        rig.bytes_received = 0;
        rig.longest_queue = Duration::ZERO;
        rig.run(10.0);
        let share = rig.link_time(rig.bytes_received).as_secs_f64() / 10.0;
        let allowed = 2 * rig.round_trip + Duration::from_millis(10) + rig.link_time(3 * CHUNK_BYTES);
        println!("{megabits} Mbit/s, {before_ms} then {after_ms} ms: share {share:.3}, queue {:?}", rig.longest_queue);
        assert!(share > 0.9 && rig.longest_queue <= allowed);
    }
}

#[test]
fn a_gigabyte_resumes_over_a_link_that_drops_every_five_seconds_and_holds_up_no_small_payload() {
    let folder = tempfile::tempdir().unwrap();
    let real =
        |name| Files::open(Arc::new(RealDisk::open(folder.path().join(name)).unwrap()) as Arc<dyn Disk>).unwrap();
    let (source, target) = (real("source"), real("target"));
    let (mut writer, block) = (source.writer().unwrap(), noise(0, 1_000_000));
    for _ in 0..1000 {
        writer.write_all(&block).unwrap();
    }
    let huge = writer.finish().unwrap().keep(SpaceId::default(), &TypeName::members(), TreeId::default()).unwrap();
    let mut keys = vec![huge.clone()];
    keys.extend((0..100).map(|seed| store(&source, &noise(seed, 20_000))));

    let mut rig = Rig::new(&source, &target, 100.0, 20);
    for conn in (0..25).map(ConnId) {
        for key in &keys {
            assert!(rig.fetcher.want(key, conn, false));
        }
        rig.run(5.0);
        rig.drop_link(conn);
        keys.retain(|key| !target.has(key));
    }
    assert_eq!(rig.fetched.len(), 101);
    assert!(rig.fetched[99].1 < Duration::from_secs(1));
    assert!(rig.bytes_received < 1_003_000_000);
    target.verify(&huge).unwrap();
}

#[test]
fn a_crash_at_any_write_leaves_the_payload_whole_or_absent() {
    let bytes = noise(0, 2 * CHUNK_BYTES + 5);
    let (_, source) = sim_files(0);
    let key = store(&source, &bytes);
    for seed in 0..200 {
        let (disk, files) = sim_files(seed);
        disk.crash_after(seed % 10);
        let mut rig = Rig::new(&source, &files, 100.0, 10);
        rig.fetcher.want(&key, ConnId(1), false);
        rig.run(1.0);
        let mut claimed = !rig.fetched.is_empty();
        if seed % 20 < 10 {
            disk.kill();
            claimed |= Files::open(disk.shared()).unwrap().has(&key);
        }
        disk.power_loss();
        let files = Files::open(disk.shared()).unwrap();
        assert!(files.has(&key) || !claimed);
        let mut rig = Rig::new(&source, &files, 100.0, 10);
        rig.fetcher.want(&key, ConnId(1), false);
        rig.run(1.0);
        assert_eq!(content(&files, &key).unwrap(), bytes);
    }
}

#[test]
fn a_power_cut_undoes_only_what_came_after_the_last_checkpoint() {
    let (_, source) = sim_files(0);
    let key = store(&source, &noise(0, 20 * MIB));
    let (disk, files) = sim_files(0);
    for (seconds, expected_mib) in [(1.6, 17..20), (9.0, 4..5)] {
        let mut rig = Rig::new(&source, &files, 100.0, 10);
        rig.fetcher.want(&key, ConnId(1), false);
        rig.run(seconds);
        assert!(expected_mib.contains(&(rig.bytes_received / MIB)), "{}", rig.bytes_received);
        disk.lose_unsynced();
    }
    files.verify(&key).unwrap();
}

#[test]
fn the_first_chunk_comes_with_the_hashes_and_again_if_it_overtakes_them() {
    let bytes = noise(0, CHUNK_BYTES + 1);
    let (_, source) = sim_files(0);
    let key = store(&source, &bytes);
    for (overtakes, first_chunks) in [(false, 1), (true, 2)] {
        let (_, files) = sim_files(0);
        let mut rig = Rig::new(&source, &files, 10.0, 80);
        rig.fetcher.want(&key, ConnId(1), false);
        rig.run(0.0);
        assert_eq!(rig.answers.len(), 2);
        if overtakes {
            (rig.answers[0].2, rig.answers[1].2) = (rig.answers[1].2.clone(), rig.answers[0].2.clone());
        }
        rig.run(5.0);
        assert_eq!((content(&files, &key).unwrap(), rig.setbacks.len()), (bytes.clone(), 0));
        assert_eq!(rig.bytes_received / CHUNK_BYTES, first_chunks);
        assert!(overtakes || rig.fetched[0].1 < rig.link_time(bytes.len()) + rig.round_trip * 3 / 2);
    }
}

#[test]
fn a_chunk_that_came_without_the_hashes_is_not_asked_for_again_until_they_come() {
    let ((_, source), (_, files)) = (sim_files(0), sim_files(1));
    let key = store(&source, &noise(0, 2 * CHUNK_BYTES));
    let mut rig = Rig::new(&source, &files, 10.0, 80);
    rig.fetcher.want(&key, ConnId(1), false);
    rig.run(0.0);
    rig.answers.pop_front();
    rig.run(10.0);
    assert_eq!(rig.bytes_received, CHUNK_BYTES);
    rig.run(30.0);
    assert_eq!(rig.fetched.len(), 1);
}

#[test]
fn a_liar_a_full_disk_and_a_failed_fsync_only_delay_a_fetch() {
    let bytes = noise(0, 4 * CHUNK_BYTES);
    let (_, source) = sim_files(0);
    let key = store(&source, &bytes);
    let (disk, files) = sim_files(0);
    let mut rig = Rig::new(&source, &files, 100.0, 10);
    rig.liar = Some(ConnId(1));
    rig.fetcher.want(&key, ConnId(1), false);
    rig.run(5.0);
    assert!(matches!(rig.setbacks[0], Setback::Wrong(ConnId(1))) && rig.setbacks.len() < 10);

    disk.set_capacity(Some(1000));
    rig.fetcher.want(&key, ConnId(2), false);
    rig.run(10.0);
    assert!(matches!(rig.setbacks.last(), Some(Setback::Disk(error)) if error.kind() == ErrorKind::StorageFull));
    assert!(rig.fetched.is_empty());

    disk.set_capacity(None);
    disk.fail_syncs(1);
    rig.run(20.0);
    disk.lose_unsynced();
    assert_eq!(content(&files, &key).unwrap(), bytes);
    assert!(rig.fetcher.is_empty());
}

#[test]
fn a_source_that_never_answers_is_left_and_a_very_thin_link_is_not() {
    let (_, source) = sim_files(0);
    let key = store(&source, &noise(0, 2 * CHUNK_BYTES));
    for (megabits, limit_s) in [(100.0, 21.0), (0.02, 600.0)] {
        let mut rig = Rig::new(&source, &sim_files(0).1, megabits, 10);
        rig.mute = Some(ConnId(1));
        rig.fetcher.want(&key, ConnId(1), false);
        rig.fetcher.want(&key, ConnId(2), false);
        rig.run(limit_s);
        assert_eq!(rig.fetched.len(), 1, "{megabits} Mbit/s");
    }
}

#[test]
fn an_urgent_payload_goes_first_and_a_cancelled_one_stops() {
    let (_, source) = sim_files(0);
    let keys: Vec<_> = (0..20).map(|seed| store(&source, &noise(seed, 100_000))).collect();
    let mut rig = Rig::new(&source, &sim_files(0).1, 10.0, 10);
    for key in &keys {
        assert!(rig.fetcher.want(key, ConnId(1), false));
    }
    rig.fetcher.want(&keys[19], ConnId(1), true);
    rig.fetcher.cancel(&keys[5]);
    assert_eq!(rig.fetcher.bytes_left(), 1_900_000);
    rig.run(10.0);
    assert_eq!((rig.fetched.len(), &rig.fetched[0].0), (19, &keys[19]));
}

#[test]
fn a_request_that_finds_no_room_does_not_cost_a_thin_link_the_part_on_its_way() {
    let ((_, source), (_, target), bytes) = (sim_files(0), sim_files(1), noise(0, MIB));
    let (key, mut rig) = (store(&source, &bytes), Rig::new(&source, &target, 0.25, 500));
    rig.is_crowded = true;
    rig.fetcher.want(&key, ConnId(1), false);
    rig.run(60.0);
    assert!(rig.setbacks.is_empty() && rig.bytes_received < MIB + 1000, "{} bytes", rig.bytes_received);
    assert_eq!(content(&target, &key).unwrap(), bytes);
}

#[test]
fn once_its_folders_are_synced_asking_for_a_payload_waits_for_no_fsync() {
    let (disk, files) = sim_files(0);
    let key = store(&files, &noise(0, MIB));
    for is_synced in [false, true] {
        let files = Files::open(disk.shared()).unwrap();
        if is_synced {
            files.sync_folders();
        }
        let syncs = disk.syncs();
        assert!(files.has(&key));
        assert_eq!(disk.syncs() == syncs, is_synced);
    }
}

#[test]
fn downloads_wait_for_a_disk_that_is_slower_than_the_link() {
    for lengths in [&[100 * MIB][..], &[5 * MIB; 20]] {
        let ((_, source), (_, target)) = (sim_files(0), sim_files(1));
        let mut rig = Rig::new(&source, &target, 1000.0, 1);
        for (seed, len) in (0..).zip(lengths) {
            rig.fetcher.want(&store(&source, &noise(seed, *len)), ConnId(1), false);
        }
        rig.held_jobs = Some(Vec::new());
        rig.run(10.0);
        assert!(rig.bytes_received < 45 * MIB, "{}", rig.bytes_received);
        rig.held_jobs.take().into_iter().flatten().for_each(Job::run);
        rig.run(10.0);
        assert_eq!(rig.fetched.len(), lengths.len());
    }
}

#[test]
fn a_payload_goes_back_to_the_faster_of_two_sources_and_stays_there() {
    let ((_, source), (_, target)) = (sim_files(0), sim_files(1));
    let (key, [fast, slow]) = (store(&source, &noise(0, 20 * MIB)), [ConnId(1), ConnId(2)]);
    let mut rig = Rig::new(&source, &target, 16.0, 20);
    rig.fetcher.want(&key, fast, false);
    rig.run(2.0);
    rig.mute = Some(slow);
    rig.fetcher.want(&key, slow, false);
    rig.fetcher.turn_to_if_faster(&key, slow, rig.now);
    rig.run(0.5);
    rig.fetcher.turn_to_if_faster(&key, fast, rig.now);
    for _ in 0..10 {
        rig.run(1.0);
        rig.fetcher.turn_to_if_faster(&key, slow, rig.now);
    }
    assert_eq!(rig.fetched.len(), 1);
}

#[test]
fn a_download_that_gives_way_frees_its_room_and_waits_while_shorter_ones_go_on() {
    let ((_, source), (disk, target)) = (sim_files(0), sim_files(1));
    let [long, short] = [30 * MIB, MIB].map(|len| store(&source, &noise(0, len)));
    let mut rig = Rig::new(&source, &target, 80.0, 2);
    rig.fetcher.want(&long, ConnId(1), false);
    rig.run(2.0);
    rig.fetcher.give_way(&long, rig.now);
    assert_eq!(disk.used_bytes(), 0);
    rig.fetcher.want(&short, ConnId(1), false);
    rig.run(60.0);
    assert!(target.has(&short) && rig.fetcher.waits_for_room(&long) && rig.bytes_received < 25 * MIB);
    rig.run(60.0);
    assert!(target.has(&long));
}

#[test]
fn a_disk_that_showed_as_full_takes_long_payloads_again_as_soon_as_it_has_room() {
    let ((_, source), (disk, target)) = (sim_files(0), sim_files(1));
    let keys = [1, 2].map(|seed| store(&source, &noise(seed, 30 * MIB)));
    let mut rig = Rig::new(&source, &target, 160.0, 2);
    for key in &keys {
        _ = rig.fetcher.want(key, ConnId(1), false);
    }
    rig.run(2.0);
    disk.set_capacity(Some(disk.used_bytes()));
    // The second finds the room that the first has given back.
    for key in &keys {
        rig.fetcher.give_way(key, rig.now);
    }
    rig.run(3.0);
    disk.set_capacity(None);
    rig.run(6.0);
    assert!(keys.iter().all(|key| target.has(key)));
}
