//! Choosing a part of a node's log, and harming it for good or for a while.

use std::ops::Range;

use instep_disk::{Disk, Misread, SimDisk};
use instep_model::ChangeId;
use instep_store::{Config, Entry, Record, Store};
use rand::{Rng, seq::IndexedRandom};

use crate::{Host, World, checks::SET_APART, packs::PACK, random::Run};

const INDEX: &str = "store/index-";
const HEADER_BYTES: u64 = 16;
const PAGE_BYTES: u64 = 4096;

/// Which record is hit.
#[derive(Debug, Clone, Copy)]
pub(super) enum Aim {
    AnyRecord,
    LastRecord,
    /// One that a co-owner has yet to get.
    Lacked,
    Unsaved,
    /// The parent of one that a co-owner has yet to get.
    Parent,
    /// Any, in a log that is being made afresh while the last is still set apart.
    Refilled,
    /// One that has been hit before, or a later record of the same change.
    SameAgain,
    BesideHole,
}

pub(super) const AIMS: [Aim; 8] = [
    Aim::AnyRecord,
    Aim::LastRecord,
    Aim::Lacked,
    Aim::Unsaved,
    Aim::Parent,
    Aim::Refilled,
    Aim::SameAgain,
    Aim::BesideHole,
];

/// How much of it is.
#[derive(Debug, Clone, Copy)]
enum Extent {
    Header,
    Body,
    /// On through some of the next records.
    Run,
}

fn change_in(record: &Record) -> Option<ChangeId> {
    match &record.entry {
        Entry::Change(logged, _) => Some(logged.id),
        Entry::Note(_) | Entry::Dead { .. } | Entry::Damaged => None,
    }
}

/// The records that a node would find on a copy of its disk.
pub(crate) fn read_log(disk: SimDisk) -> Vec<Record> {
    let Ok(store) = Store::open(disk.shared(), Config::node(0)) else { return Vec::new() };
    store.read_log(0).map_while(Result::ok).collect()
}

impl World {
    /// The records of a node's log that end by `end`, read from a copy of its disk.
    fn log_records(&self, node: Host, end: u64) -> Vec<Record> {
        read_log(self.disk(node).snapshot()).into_iter().take_while(|record| record.end <= end).collect()
    }

    fn is_aimed_at(&self, node: Host, aim: Aim, records: &[Record], at: usize) -> bool {
        let is_hole = |at: usize| records.get(at).is_some_and(|record| record.entry == Entry::Damaged);
        let is_lacked = |change: ChangeId| {
            let owners = self.owners(self.record.changes[&change].author.space);
            owners.into_iter().any(|owner| !self.is_durable_on(change, owner))
        };
        let change = change_in(&records[at]);
        match aim {
            Aim::AnyRecord => true,
            Aim::LastRecord => at + 1 == records.len(),
            Aim::Lacked => change.is_some_and(is_lacked),
            Aim::Unsaved => change.is_some_and(|change| !self.is_saved(change)),
            Aim::Parent => change.is_some_and(|parent| {
                let mut later = records[at..].iter().filter_map(change_in);
                later.any(|child| self.record.changes[&child].parents.contains(&parent) && is_lacked(child))
            }),
            Aim::Refilled => self.has_set_apart(node),
            Aim::SameAgain => {
                let mut harmed = self.tally.iter().flat_map(|tally| &tally.harmed);
                is_hole(at) || harmed.any(|harmed| Some(*harmed) == change)
            }
            Aim::BesideHole => !is_hole(at) && (is_hole(at.wrapping_sub(1)) || is_hole(at + 1)),
        }
    }

    /// Deletes the index of a node that is down.
    pub(super) fn delete_index(&mut self, node: Host) {
        self.trace(node, format_args!("LOSES ITS INDEX"));
        self.note_corruption(node);
        let disk = self.disk(node);
        for (path, _) in disk.files().into_iter().filter(|(path, _)| path.starts_with(INDEX)) {
            let folder = path.rsplit_once('/').map_or("", |(folder, _)| folder);
            disk.remove(&path).and_then(|()| disk.sync_dir(folder)).expect("the disk works");
        }
    }
}

impl Run {
    /// Harms a node's log before `end`, unless it has no such record. `passing_percent` is the chance that the harm passes.
    pub(super) fn harm_log(&mut self, node: Host, end: u64, aim: Aim, passing_percent: u32) -> bool {
        let records = self.world.log_records(node, end);
        let targets: Vec<_> =
            (0..records.len()).filter(|at| self.world.is_aimed_at(node, aim, &records, *at)).collect();
        let Some(&first) = targets.choose(&mut self.world.random) else { return false };
        let extent = self.pick(&[Extent::Header, Extent::Body, Extent::Body, Extent::Run]);
        let more = if matches!(extent, Extent::Run) { self.pick(&[0, 1, 1, 2, 5]) } else { 0 };
        let hit = &records[first..records.len().min(first + more + 1)];
        let bytes = self.choose_bytes(hit[0].offset..hit[hit.len() - 1].end, extent);
        let (path, origin, limit) = self.world.log_file(node, bytes.start);
        let misread = self.chance(passing_percent).then(|| self.some_misread());
        if path.starts_with(PACK) {
            return self.harm_pack(node, &path, &hit[0], aim, misread);
        }
        // A read that fails takes its whole page with it, which has to be old enough too.
        let page = (bytes.start - origin) / PAGE_BYTES * PAGE_BYTES + origin;
        let fails = misread.is_none() && page + PAGE_BYTES <= end.min(limit) && self.chance(25);
        let bytes = if fails { page..page + PAGE_BYTES } else { bytes.start..bytes.end.min(limit) };

        let hit = records.iter().filter(|record| record.offset < bytes.end && bytes.start < record.end);
        let harmed: Vec<_> = hit.filter_map(change_in).collect();
        self.world.trace(
            node,
            format_args!("HARM bytes {bytes:?} of the log, {aim:?}, {misread:?}, fails {fails}: {harmed:?}"),
        );
        self.world.tally.as_mut().expect("a run that harms logs counts holes").harmed.extend(harmed);
        self.world.note_corruption(node);
        let (disk, bytes) = (self.world.disk(node), bytes.start - origin..bytes.end - origin);
        match misread {
            Some(when) => disk.misread(&path, bytes, when),
            None if fails => disk.fail_reads(&path, bytes),
            None => {
                for offset in bytes {
                    disk.flip_byte(&path, offset);
                }
            }
        }
        if fails {
            self.count(format_args!("FailedRead"));
        }
        self.count(aim);
        if misread.is_some() {
            self.count(format_args!("Misread"));
        }
        true
    }

    /// Harms the block that has a change, and so its neighbours too.
    fn harm_pack(&mut self, node: Host, path: &str, record: &Record, aim: Aim, misread: Option<Misread>) -> bool {
        let Entry::Change(logged, body) = &record.entry else { return false };
        let bytes = self.world.disk(node).read(path).ok().flatten().unwrap_or_default();
        let Some(at) = memchr::memmem::find(&bytes, &body.signature.0).map(|at| at as u64) else { return false };
        self.world.trace(node, format_args!("HARM byte {at} of {path}, {aim:?}, {misread:?}: {:?}", logged.id));
        self.world.tally.as_mut().expect("a run that harms logs counts holes").harmed.extend([logged.id]);
        self.world.note_corruption(node);
        if !self.world.options.has_parity {
            self.world.spoil_parity_of_pack(node, path);
        }
        match misread {
            Some(when) => self.world.disk(node).misread(path, at..at + 1, when),
            None => self.world.disk(node).flip_byte(path, at),
        }
        self.count(aim);
        self.count(format_args!("HarmedPack"));
        true
    }

    /// Flips a byte in each of some files of a node's index, which it then rebuilds while it runs or at its next start.
    /// The same goes for those of a log that it has set apart.
    pub(super) fn harm_index(&mut self, node: Host) {
        self.world.note_corruption(node);
        for (path, len) in self.world.disk(node).files() {
            if (path.starts_with(INDEX) || path.starts_with(SET_APART)) && len > 0 && self.chance(50) {
                let offset = self.world.random.random_range(0..len);
                self.world.trace(node, format_args!("FLIP byte {offset} of {len} in {path}"));
                self.world.disk(node).flip_byte(&path, offset);
            }
        }
    }

    fn choose_bytes(&mut self, records: Range<u64>, extent: Extent) -> Range<u64> {
        let body = (records.start + HEADER_BYTES).min(records.end - 1);
        let at = self.world.random.random_range(body..records.end);
        match extent {
            Extent::Header => records.start..body,
            Extent::Body => at..at + 1,
            Extent::Run => self.pick(&[records.start, body])..self.pick(&[at + 1, records.end, records.end]),
        }
    }

    fn some_misread(&mut self) -> Misread {
        let (times, percent) = self.pick(&[(1, 100), (1, 100), (2, 100), (5, 100), (u32::MAX, 100), (u32::MAX, 40)]);
        Misread { after: self.pick(&[0, 0, 0, 1, 2, 3]), times, percent }
    }
}
