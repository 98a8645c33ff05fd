//! The one file that says what a backup has, and the only one that is ever replaced. Beside what it names, only later segments count.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use instep_model::{Deletion, DeviceId, NodeIndex, SpaceId};
use instep_node::backup_protocol::Horizon;
use instep_wire::{Cut, PayloadKey};
use serde::{Deserialize, Serialize};

use super::{
    additions::Notes,
    format_1,
    pack::{self, Span},
    sealed::{seal, unseal},
};
use crate::{Error, FileVersion, Result, Storage};

/// They are replaced in this order, so the first that is sound counts.
pub(super) const COPIES: [&str; 2] = ["catalog", "spare-catalog"];
const FORMAT: u8 = 2;
/// Each opening of a bucket has so many numbers to itself, for packs and for segments. They last a century.
const NUMBERS_OF_AN_OPENING: u64 = 10_000_000_000;
/// The end of a first run that is under way.
pub(super) const NOT_YET: u64 = u64::MAX;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Catalog {
    pub admin: DeviceId,
    /// `None` until a run has noted it.
    pub fork: Option<Fork>,
    /// The latest run.
    pub run: Run,
    /// In the order in which a restore reads them.
    pub packs: Vec<Pack>,
    pub last_pack: u64,
    /// How many segments it has taken in.
    pub last_segment: u64,
    pub spaces: BTreeMap<SpaceId, Progress>,
    /// Each node's last, with only the spaces that had no progress then.
    pub horizons: BTreeMap<NodeIndex, Horizon>,
    /// For the spaces that their first run has not taken whole: the times from that until a run had reached their ends.
    pub first_runs: BTreeMap<SpaceId, Range<u64>>,
    /// The large payloads that changes in the packs name, and that are not here yet.
    pub lacking: BTreeSet<PayloadKey>,
    /// Those of them that no owner had, or that were here and have been damaged. The others have only not been fetched yet, and a
    /// restore can do without their changes.
    pub lost_payloads: BTreeSet<PayloadKey>,
    /// The deletions whose data is still kept, oldest first.
    pub undoable: Vec<Undoable>,
    /// The spaces whose deletions are in the packs.
    pub deleted: BTreeSet<SpaceId>,
    /// The packs that have been found lost, each with the spaces that no run of its era has taken again since.
    pub lost_packs: BTreeMap<u64, BTreeSet<SpaceId>>,
    /// When deleted data was last taken out.
    pub pruned_ms: u64,
    /// A restore to an earlier time than this would lack what has been taken out.
    pub undoable_from_ms: u64,
    #[serde(skip)]
    pub forgotten: Forgotten,
    /// That of the first copy, when it was last read or written.
    #[serde(skip)]
    pub version: FileVersion,
}

/// The fork of the cluster's map. A separate cluster has the real one's admin key, and its deletions must not reach the real data.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fork(pub Option<u64>);

/// The cuts that the catalog has forgotten, and that a backup which follows may still be going on from.
#[derive(Debug, Default)]
pub(crate) struct Forgotten {
    pub is_all: bool,
    pub spaces: BTreeSet<SpaceId>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Run {
    pub number: u64,
    pub time_ms: u64,
    pub era: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Pack {
    pub number: u64,
    /// None of its blocks is earlier than that run's time.
    pub run: Run,
    /// Its list of blocks, which ends a pack.
    pub index: Span,
}

impl Pack {
    pub fn is_segment(&self) -> bool {
        self.number > pack::SEGMENTS
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// Where the next run goes on.
    pub cut: Cut,
    /// The full backups that earlier packs may give way to, oldest first.
    pub fresh_starts: Vec<FreshStart>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FreshStart {
    pub run: Run,
    /// When that run or a later one had reached the space's end, and had all that the earlier ones have.
    pub completed_ms: Option<u64>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Undoable {
    pub space: SpaceId,
    pub deletion: Deletion,
    /// That of its block, or less than a second earlier.
    pub time_ms: u64,
}

impl Progress {
    /// The first run of a full backup that is not complete.
    pub fn open_start(&self) -> Option<Run> {
        self.fresh_starts.last().filter(|start| start.completed_ms.is_none()).map(|start| start.run)
    }
}

impl Catalog {
    /// `None` if neither copy exists.
    pub fn load(storage: &dyn Storage) -> Result<Option<Self>> {
        let (mut failure, mut versions) = (None, [None, None]);
        for (place, path) in COPIES.into_iter().enumerate() {
            match Self::load_copy(storage, path, &mut versions[place]) {
                Ok(None) => {}
                Ok(Some(catalog)) => return Ok(Some(Self { version: versions[0].take(), ..catalog })),
                Err(error @ (Error::Format(_) | Error::Bucket(_))) => return Err(error),
                Err(error) => failure = Some(error),
            }
        }
        failure.map_or(Ok(None), Err)
    }

    /// It gives the `version` of a damaged copy too.
    pub(super) fn load_copy(storage: &dyn Storage, path: &str, version: &mut FileVersion) -> Result<Option<Self>> {
        let bytes;
        (bytes, *version) = storage.read_version(path)?;
        let Some(bytes) = bytes else { return Ok(None) };
        let catalog = match unseal(&bytes) {
            Some([FORMAT, fields @ ..]) => instep_wire::decode(fields).ok(),
            Some([1, fields @ ..]) => {
                instep_wire::decode::<format_1::Catalog>(fields).ok().map(|old| old.upgrade(storage)).transpose()?
            }
            Some([later, ..]) => return Err(Error::Format(*later)),
            _ => None,
        };
        catalog.map(Some).ok_or_else(|| Error::Damaged(path.into()))
    }

    /// The packs and segments from this number on are a later writer's.
    pub fn end_of_numbers(&self) -> u64 {
        (self.last_pack / NUMBERS_OF_AN_OPENING + 1) * NUMBERS_OF_AN_OPENING
    }

    /// Takes in what a `run` says of the blocks that it has added.
    pub(super) fn take_notes(&mut self, run: Run, notes: Notes) {
        self.run = Run { time_ms: self.run.time_ms, ..run };
        for (space, cut) in notes.cuts {
            let is_forgotten = self.spaces.get(&space).is_some_and(|progress| progress.cut.0.is_empty());
            let progress = self.spaces.entry(space).or_default();
            if notes.fresh_starts.contains(&space) {
                progress.fresh_starts.retain(|earlier| earlier.completed_ms.is_some());
                progress.fresh_starts.push(FreshStart { run, completed_ms: None });
                progress.cut = cut;
            } else if !is_forgotten {
                progress.cut = cut;
            }
        }
        self.horizons.extend(notes.horizons);
        for (space, time_ms) in notes.first_runs_begun {
            self.first_runs.entry(space).or_insert(time_ms..NOT_YET);
        }
        for (space, time_ms) in notes.first_runs_ended {
            self.first_runs.entry(space).and_modify(|times| times.end = times.end.min(time_ms));
        }
        self.first_runs.retain(|_, times| !times.is_empty());
        for undoable in notes.deletions {
            if undoable.deletion == Deletion::Space {
                self.deleted.insert(undoable.space);
            }
            // So a run that comes a whole number of days later finds it due.
            let time_ms = undoable.time_ms - undoable.time_ms.saturating_sub(run.time_ms) % 1000;
            self.undoable.push(Undoable { time_ms, ..undoable });
        }
        self.lacking.extend(notes.lacking_payloads);
        for key in &notes.fetched_payloads {
            self.lacking.remove(key);
            self.lost_payloads.remove(key);
        }
        self.lost_payloads.extend(notes.lost_payloads.into_iter().filter(|key| self.lacking.contains(key)));
    }

    /// Has every space begin afresh.
    pub fn forget_cuts(&mut self) {
        self.forgotten.is_all = true;
        for progress in self.spaces.values_mut() {
            progress.cut = Cut::default();
        }
    }

    /// Has one space begin afresh.
    pub fn forget_cut(&mut self, space: SpaceId) {
        self.forgotten.spaces.insert(space);
        self.spaces.entry(space).or_default().cut = Cut::default();
    }

    /// Has a space begin afresh, unless it has done so since this damaged `pack` was written.
    pub fn take_again(&mut self, space: SpaceId, pack: &Pack) {
        let last_start = self.spaces.get(&space).and_then(|progress| progress.fresh_starts.last());
        if last_start.is_none_or(|start| start.run.number <= pack.run.number) {
            self.forget_cut(space);
        }
    }

    /// Notes that the runs before this time lack something which they had.
    pub fn give_up_times_before(&mut self, time_ms: u64) {
        self.undoable_from_ms = self.undoable_from_ms.max(time_ms);
    }

    /// Has every space begin afresh, unless the loss is known. Returns whether it is new.
    pub fn note_lost_pack(&mut self, number: u64) -> bool {
        if self.lost_packs.contains_key(&number) {
            return false;
        }
        self.lost_packs.insert(number, self.spaces.keys().copied().collect());
        self.forget_cuts();
        for progress in self.spaces.values_mut() {
            progress.fresh_starts.clear();
        }
        true
    }

    /// Notes that this run has completed a full backup of a space. A cluster of a later era may lack what a lost pack had.
    pub fn complete_fresh_start(&mut self, space: SpaceId, time_ms: u64) {
        if let Some(start) = self.spaces.get_mut(&space).and_then(|progress| progress.fresh_starts.last_mut()) {
            start.completed_ms = Some(time_ms);
        }
        for (number, spaces) in &mut self.lost_packs {
            if self.packs.iter().any(|pack| pack.number == *number && pack.run.era == self.run.era) {
                spaces.remove(&space);
            }
        }
    }

    pub fn store(&mut self, storage: &dyn Storage) -> Result<()> {
        let bytes = seal(&(FORMAT, &*self));
        self.version = storage.swap(COPIES[0], &bytes, &self.version)?;
        storage.replace(COPIES[1], &bytes)?;
        format_1::remove_files(storage)
    }
}
