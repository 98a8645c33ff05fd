//! The ledger on disk. There are two copies, overwritten in place, so that neither a torn write nor a full disk can leave the node
//! without one.

use std::{
    io,
    sync::{Arc, Mutex, PoisonError},
};

use instep_disk::{Disk, File, Job, Ticket};
use instep_model::codec::Reader;
use xxhash_rust::xxh3::xxh3_64;

use super::{Ledger, earlier, sections};

/// The files of a node's ledger, each of which has all of it.
pub const COPIES: [&str; 2] = ["ledger-0", "ledger-1"];
const FORMAT: u8 = 5;
const FORMAT_OF_0_8_0: u8 = 4;
/// Where a [`frame`] has its format.
const FORMAT_AT: usize = size_of::<u64>() + size_of::<u32>();
/// Files grow in steps of this size, so that most writes need no new disk space.
const ROOM_BYTES: usize = 16 << 10;

/// The two copies on disk.
#[derive(Debug)]
pub(crate) struct LedgerFile {
    copies: Arc<Mutex<Copies>>,
    generation: u64,
    /// Whether a release up to 0.7.0 had written what was read at opening.
    pub was_old: bool,
    /// Whether a copy that had been written was gone or empty then. One that fails its checksum may only be torn.
    pub has_lost_a_copy: bool,
    /// Whether a copy failed its checksum then.
    pub has_a_torn_copy: bool,
}

#[derive(Debug)]
struct Copies {
    /// The one to overwrite next comes first.
    files: [Arc<dyn File>; 2],
    /// The other one as it was read at opening, until that is known to be durable. After a failed fsync it may be in the
    /// system's cache alone, and then the one to overwrite is the only sound copy on the disk.
    unproven: Option<Vec<u8>>,
    generation: u64,
}

impl LedgerFile {
    /// Opens the files, and reads the newest sound copy.
    pub fn open(disk: &dyn Disk) -> io::Result<(Self, Option<Ledger>)> {
        let mut files = [disk.open_or_create(COPIES[0])?, disk.open_or_create(COPIES[1])?];
        disk.sync_dir("")?;
        let mut stored = [disk.read(COPIES[0])?.unwrap_or_default(), disk.read(COPIES[1])?.unwrap_or_default()];
        let found = [parse(&stored[0])?, parse(&stored[1])?];
        let has_a_torn_copy = found.iter().zip(&stored).any(|(copy, bytes)| copy.is_none() && !bytes.is_empty());
        let generations = found.each_ref().map(|copy| copy.as_ref().map_or(0, |(generation, _)| *generation));
        if generations[0] > generations[1] {
            files.swap(0, 1);
            stored.swap(0, 1);
        }
        let newest = found.into_iter().flatten().max_by_key(|(generation, _)| *generation);
        let generation = generations[0].max(generations[1]);
        let has_lost_a_copy = generation >= COPIES.len() as u64 && stored.iter().any(Vec::is_empty);
        let unproven = newest.is_some().then(|| std::mem::take(&mut stored[1]));
        let was_old = unproven.as_ref().is_some_and(|bytes| bytes.get(FORMAT_AT) < Some(&FORMAT_OF_0_8_0));
        let copies = Arc::new(Mutex::new(Copies { files, unproven, generation }));
        Ok((Self { copies, generation, was_old, has_lost_a_copy, has_a_torn_copy }, newest.map(|(_, ledger)| ledger)))
    }

    /// Counts the writes of either copy.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Makes both copies durable before it returns.
    pub fn save(&mut self, ledger: &Ledger) -> io::Result<()> {
        self.writer(ledger)()?;
        self.writer(ledger)()
    }

    /// [`LedgerFile::save`] as a job. For the rare facts that nobody may hear of any sooner.
    pub fn save_job(&mut self, ledger: &Ledger) -> (Job, Ticket<io::Result<()>>) {
        let (first, second) = (self.writer(ledger), self.writer(ledger));
        Job::new("persist the ledger", move || first().and_then(|()| second()))
    }

    /// A job that overwrites the older copy.
    pub fn save_one_job(&mut self, ledger: &Ledger) -> (Job, Ticket<io::Result<()>>) {
        Job::new("ledger", self.writer(ledger))
    }

    fn writer(&mut self, ledger: &Ledger) -> impl FnOnce() -> io::Result<()> + use<> {
        self.generation += 1;
        let (copies, generation) = (self.copies.clone(), self.generation);
        let mut bytes = frame(generation, ledger);
        move || {
            let mut copies = copies.lock().unwrap_or_else(PoisonError::into_inner);
            if generation < copies.generation {
                return Ok(());
            }
            if let Some(newest) = &copies.unproven {
                copies.files[1].write_at(0, newest)?;
                copies.files[1].sync()?;
                copies.unproven = None;
            }
            if copies.files[0].len()? < bytes.len() as u64 {
                bytes.resize((2 * bytes.len()).next_multiple_of(ROOM_BYTES), 0);
            }
            copies.files[0].write_at(0, &bytes)?;
            copies.files[0].sync()?;
            copies.files.swap(0, 1);
            copies.generation = generation;
            Ok(())
        }
    }
}

/// A checksum and a length, then what they cover: the format, the generation and the sections.
pub(super) fn frame(generation: u64, ledger: &Ledger) -> Vec<u8> {
    let body = instep_wire::encode(&(FORMAT, generation, sections::write(ledger)));
    [&xxh3_64(&body).to_le_bytes()[..], &(body.len() as u32).to_le_bytes(), &body].concat()
}

/// The newest sound one of these copies.
pub(crate) fn newest_of(copies: &[Vec<u8>; 2]) -> Option<Ledger> {
    let sound = copies.iter().filter_map(|bytes| parse(bytes).ok().flatten());
    sound.max_by_key(|(generation, _)| *generation).map(|(_, ledger)| ledger)
}

/// `None` for a copy that is missing, torn or damaged.
pub(super) fn parse(bytes: &[u8]) -> io::Result<Option<(u64, Ledger)>> {
    let mut input = Reader::new(bytes);
    let (Ok(checksum), Ok(len)) = (input.array(), input.array()) else { return Ok(None) };
    let body = input.slice(u32::from_le_bytes(len) as usize).ok();
    let Some(body) = body.filter(|body| xxh3_64(body) == u64::from_le_bytes(checksum)) else { return Ok(None) };
    let found = match body.first() {
        Some(&FORMAT) => instep_wire::decode::<(u8, _, _)>(body)
            .ok()
            .and_then(|(_, generation, stored)| Some((generation, sections::read_all(&stored)?))),
        _ => earlier::decode(body),
    };
    found
        .map(Some)
        .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "it was written by a newer version of instep"))
}

#[test]
fn failed_fsyncs_in_two_lives_and_a_power_cut_leave_a_sound_copy() {
    use instep_model::{ClusterMap, DeviceId, NodeInfo, SecretKey};

    use crate::map::Layout;
    let node =
        |index| NodeInfo { index, id: DeviceId([index as u8; 32]), address: format!("n:{index}"), zone: String::new() };
    let map = ClusterMap::new(&SecretKey::from_seed([9; 32]), (0..3).map(node).collect()).unwrap();
    for seed in 0..200 {
        let disk = instep_disk::SimDisk::new(seed);
        let mut ledger = Ledger::new(DeviceId::default(), 0, Layout::steady(map.clone(), false));
        for life in 0..3 {
            let (mut file, _) = LedgerFile::open(&*disk.shared()).unwrap();
            disk.fail_syncs(life.min(1));
            ledger.synced = 1 << (8 * life);
            assert_eq!(file.save(&ledger).is_ok(), life == 0);
            disk.kill();
        }
        disk.power_loss();
        assert!(LedgerFile::open(&*disk.shared()).unwrap().1.is_some(), "seed {seed}");
    }
}

#[test]
fn the_first_format_is_read_with_its_holes() {
    let ledger = parse(include_bytes!("../../tests/fixtures/ledger-format-1")).unwrap().unwrap().1;
    assert!(ledger.relics.holes.len() == 3 && ledger.cursors.len() == 2);
    assert_eq!(parse(&frame(1, &ledger)).unwrap(), Some((1, ledger)));
}

#[test]
fn the_second_format_is_read_with_its_holes_and_has_no_pledges() {
    let ledger = parse(include_bytes!("../../tests/fixtures/ledger-format-2")).unwrap().unwrap().1;
    assert!(ledger.relics.holes.len() == 2 && ledger.cursors.len() == 2);
    assert!(ledger.pledges == super::Pledges::default() && !ledger.losses.may_hold_last_copies());
    assert_eq!(parse(&frame(1, &ledger)).unwrap(), Some((1, ledger)));
}

/// The newest copy is written again in place at a start, which is harmless only if its bytes stay the same.
#[test]
fn a_power_cut_in_the_first_start_on_the_first_format_keeps_the_only_sound_copy() {
    for (seed, writes) in (0..200).flat_map(|seed| (0..4).map(move |writes| (seed, writes))) {
        let disk = instep_disk::SimDisk::new(seed);
        let copy = disk.open_or_create(COPIES[0]).unwrap();
        copy.write_at(0, include_bytes!("../../tests/fixtures/ledger-format-1")).and_then(|()| copy.sync()).unwrap();
        let (mut file, ledger) = LedgerFile::open(&*disk.shared()).unwrap();
        disk.crash_after(writes);
        _ = file.save(&ledger.unwrap());
        disk.power_loss();
        assert!(LedgerFile::open(&*disk.shared()).unwrap().1.is_some(), "seed {seed}, {writes} writes");
    }
}
