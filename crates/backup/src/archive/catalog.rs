//! The one file that says what a backup has. Whatever it does not name does not count.

use std::collections::{BTreeMap, BTreeSet};

use instep_disk::Disk;
use instep_model::{Deletion, DeviceId, NodeIndex, SpaceId, TypeName};
use instep_node::backup_protocol::Horizon;
use instep_wire::{Cut, PayloadKey};
use serde::{Deserialize, Serialize};

use super::{
    pack::Span,
    sealed::{seal, unseal},
};
use crate::{Error, Result};

/// They are replaced in this order, so the first that is sound counts.
pub(super) const COPIES: [&str; 2] = ["catalog", "spare-catalog"];
const FORMAT: u8 = 1;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Catalog {
    pub admin: DeviceId,
    /// The latest run.
    pub run: Run,
    /// In the order in which a restore reads them.
    pub packs: Vec<Pack>,
    pub next_pack: u64,
    pub spaces: BTreeMap<SpaceId, Progress>,
    /// Each node's last, with only the spaces that had no progress then.
    pub horizons: BTreeMap<NodeIndex, Horizon>,
    /// The large payloads that changes in the packs name, and that are not here yet.
    pub lacking: BTreeSet<PayloadKey>,
    /// The deletions whose data is still kept, oldest first.
    pub undoable: Vec<Undoable>,
    /// The spaces whose deletions are in the packs.
    pub deleted: BTreeSet<SpaceId>,
    /// The latest cutoff that it has for each type.
    pub cutoffs: BTreeMap<SpaceId, BTreeMap<TypeName, u64>>,
    /// The packs that have been found lost, each with the spaces that no run of its era has taken again since.
    pub lost_packs: BTreeMap<u64, BTreeSet<SpaceId>>,
    /// When deleted data was last taken out.
    pub pruned_ms: u64,
    /// A restore to an earlier time than this would lack what has been taken out.
    pub undoable_from_ms: u64,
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
    /// Its time is later than the run's if the run has brought a deletion that may have been saved after it began.
    pub run: Run,
    /// Its list of blocks, which ends the file.
    pub index: Span,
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

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Undoable {
    pub space: SpaceId,
    pub deletion: Deletion,
    /// That of its pack, or less than a second earlier.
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
    pub fn load(disk: &dyn Disk) -> Result<Option<Self>> {
        let mut failure = None;
        for path in COPIES {
            match Self::load_copy(disk, path) {
                Ok(None) => {}
                Ok(catalog) => return Ok(catalog),
                Err(error @ Error::Format(_)) => return Err(error),
                Err(error) => failure = Some(error),
            }
        }
        failure.map_or(Ok(None), Err)
    }

    pub(super) fn load_copy(disk: &dyn Disk, path: &str) -> Result<Option<Self>> {
        let Some(bytes) = disk.read(path)? else { return Ok(None) };
        let catalog = match unseal(&bytes) {
            Some([FORMAT, fields @ ..]) => instep_wire::decode(fields).ok(),
            Some([later, ..]) => return Err(Error::Format(*later)),
            _ => None,
        };
        catalog.map(Some).ok_or_else(|| Error::Damaged(path.into()))
    }

    /// Where the next run goes on with a space that has these `owners`.
    pub fn cut(&self, space: &SpaceId, owners: &[NodeIndex]) -> Cut {
        if let Some(progress) = self.spaces.get(space) {
            return progress.cut.clone();
        }
        let horizons = owners.iter().filter_map(|owner| self.horizons.get(owner));
        Cut(horizons.filter(|horizon| !horizon.spaces.contains(space)).map(|horizon| horizon.position).collect())
    }

    /// Has every space begin afresh.
    pub fn forget_cuts(&mut self) {
        for progress in self.spaces.values_mut() {
            progress.cut = Cut::default();
        }
    }

    /// Has one space begin afresh.
    pub fn forget_cut(&mut self, space: SpaceId) {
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

    pub fn store(&self, disk: &dyn Disk) -> Result<()> {
        let bytes = seal(&(FORMAT, self));
        for path in COPIES {
            disk.replace(path, &bytes)?;
        }
        Ok(())
    }
}
