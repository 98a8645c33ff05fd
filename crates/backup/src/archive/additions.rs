//! What a run adds to a backup: blocks in a new pack or segment, and the notes that describe them. It never touches the catalog.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use instep_model::{NodeIndex, SpaceId};
use instep_node::backup_protocol::{Horizon, Parcel};
use instep_wire::{Cut, PayloadKey};
use serde::{Deserialize, Serialize};

use super::{
    Archive,
    catalog::{Forgotten, NOT_YET, Pack, Run, Undoable},
    pack::{self, PackWriter},
};
use crate::{PayloadStore, Place, Result};

/// What the catalog has to learn together with some blocks.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Notes {
    /// An empty cut has its space begin afresh.
    pub(super) cuts: BTreeMap<SpaceId, Cut>,
    /// The spaces whose cuts are the first of a full run.
    pub(super) fresh_starts: BTreeSet<SpaceId>,
    pub(super) horizons: BTreeMap<NodeIndex, Horizon>,
    /// The spaces whose first runs have begun and ended, each with the time.
    pub(super) first_runs_begun: BTreeMap<SpaceId, u64>,
    pub(super) first_runs_ended: BTreeMap<SpaceId, u64>,
    pub(super) deletions: Vec<Undoable>,
    pub(super) lacking_payloads: BTreeSet<PayloadKey>,
    pub(super) fetched_payloads: BTreeSet<PayloadKey>,
    pub(super) lost_payloads: BTreeSet<PayloadKey>,
}

/// Where blocks go.
#[derive(Clone, Copy)]
pub(crate) enum Target {
    /// They count once a catalog names them.
    Packs,
    /// They count at once, since each carries its notes.
    Segments,
}

pub(crate) struct Additions {
    place: Place,
    pub payloads: Arc<dyn PayloadStore>,
    pub run: Run,
    /// Where each space goes on. One that has an empty cut has to begin afresh.
    cuts: BTreeMap<SpaceId, Cut>,
    horizons: BTreeMap<NodeIndex, Horizon>,
    /// The spaces whose full runs have begun, and have yet to bring anything.
    starting: BTreeSet<SpaceId>,
    in_first_run: BTreeSet<SpaceId>,
    /// The spaces that have been read to their ends since they last began afresh.
    reached: BTreeSet<SpaceId>,
    /// The spaces whose cuts go into the next notes.
    changed: BTreeSet<SpaceId>,
    notes: Notes,
    /// The number of the last pack or segment.
    last_number: u64,
    writer: Option<PackWriter>,
}

impl Archive {
    /// Nothing else may add to the `target` while the result is in use.
    pub(crate) fn begin_adding(&mut self, target: Target) -> Additions {
        let catalog = &mut self.catalog;
        catalog.forgotten = Forgotten::default();
        let first_runs = catalog.first_runs.iter().filter(|(_, times)| times.end == NOT_YET);
        Additions {
            place: self.place.clone(),
            payloads: self.payloads.clone(),
            run: catalog.run,
            cuts: catalog.spaces.iter().map(|(space, progress)| (*space, progress.cut.clone())).collect(),
            horizons: catalog.horizons.clone(),
            starting: BTreeSet::new(),
            in_first_run: first_runs.map(|(space, _)| *space).collect(),
            reached: BTreeSet::new(),
            changed: BTreeSet::new(),
            notes: Notes::default(),
            last_number: match target {
                Target::Packs => catalog.last_pack,
                Target::Segments => pack::SEGMENTS + catalog.last_segment,
            },
            writer: None,
        }
    }

    /// Ends the pack of `additions`, and has the next commit make it count.
    pub(crate) fn take_pack(&mut self, additions: &mut Additions) -> Result<()> {
        let pack = additions.writer.take().map(|writer| writer.finish(&*self.place)).transpose()?;
        additions.note_all_cuts();
        self.catalog.last_pack = additions.last_number;
        self.take_in(additions.run, pack, additions.take_notes());
        Ok(())
    }

    pub(super) fn take_in(&mut self, run: Run, pack: Option<Pack>, notes: Notes) {
        let deletions_ms = notes.deletions.iter().map(|it| it.time_ms);
        self.latest_deletion_ms = deletions_ms.fold(self.latest_deletion_ms, u64::max);
        self.catalog.packs.extend(pack);
        self.catalog.take_notes(run, notes);
    }
}

impl Additions {
    /// Objects and payloads leave up to 64 MiB free, so that a deletion can still be added, and a pack written again.
    pub fn spare_bytes(&self) -> u64 {
        let Some(room) = self.place.disk().map(|disk| disk.room()) else { return u64::MAX };
        room.free_bytes.saturating_sub(room.headroom_bytes() / 4)
    }

    pub fn has_space(&self, space: &SpaceId) -> bool {
        self.cuts.contains_key(space)
    }

    pub fn reached(&self) -> &BTreeSet<SpaceId> {
        &self.reached
    }

    /// Where the next pass goes on with a space that has these `owners`.
    pub fn cut(&self, space: &SpaceId, owners: &[NodeIndex]) -> Cut {
        if let Some(cut) = self.cuts.get(space) {
            return cut.clone();
        }
        let horizons = owners.iter().filter_map(|owner| self.horizons.get(owner));
        Cut(horizons.filter(|horizon| !horizon.spaces.contains(space)).map(|horizon| horizon.position).collect())
    }

    /// Takes in a space that a node has just shown, before that node's horizon replaces the one without it.
    pub fn discover(&mut self, space: SpaceId, owners: &[NodeIndex]) {
        let cut = self.cut(&space, owners);
        if cut.0.is_empty() {
            self.begin_first_run(space);
        } else {
            self.cuts.insert(space, cut);
        }
    }

    /// Until a pass has reached the end of a space that is new to the backup, a restore must not take it for whole.
    pub fn begin_first_run(&mut self, space: SpaceId) {
        if !self.has_space(&space) && self.in_first_run.insert(space) {
            self.notes.first_runs_begun.insert(space, self.run.time_ms);
        }
    }

    pub fn set_horizon(&mut self, node: NodeIndex, mut horizon: Horizon) {
        horizon.spaces.retain(|space| !self.cuts.contains_key(space));
        self.horizons.insert(node, horizon);
    }

    /// Has a space begin afresh. A pass that is under way no longer moves its cut.
    pub fn forget_cut(&mut self, space: SpaceId) {
        self.cuts.insert(space, Cut::default());
        self.starting.remove(&space);
        self.reached.remove(&space);
        self.notes.fresh_starts.remove(&space);
        self.changed.insert(space);
    }

    pub fn forget(&mut self, forgotten: Forgotten) {
        let spaces = if forgotten.is_all { self.cuts.keys().copied().collect() } else { forgotten.spaces };
        for space in spaces {
            self.forget_cut(space);
        }
    }

    /// Notes that a pass brings all of a space again. The earlier positions rest on packs that may give way to it.
    pub fn begin_full_run(&mut self, space: SpaceId) {
        self.forget_cut(space);
        self.starting.insert(space);
    }

    /// Moves a space's cut on. Returns false if that has been forgotten since the pass began.
    pub fn advance(&mut self, space: SpaceId, to: &Cut) -> bool {
        let is_forgotten = self.cuts.get(&space).is_some_and(|cut| cut.0.is_empty());
        if self.starting.remove(&space) {
            self.notes.fresh_starts.insert(space);
            self.changed.insert(space);
        } else if is_forgotten {
            return false;
        }
        self.cuts.entry(space).or_default().advance(to);
        true
    }

    /// [`Self::advance`] at the end of a pass.
    pub fn reach(&mut self, space: SpaceId, end: &Cut) -> bool {
        if !self.advance(space, end) {
            return false;
        }
        self.reached.insert(space);
        if self.in_first_run.remove(&space) {
            self.notes.first_runs_ended.insert(space, self.run.time_ms);
            self.changed.insert(space);
        }
        true
    }

    /// Adds a parcel's changes. A restore to a time before `time_ms` leaves them out.
    pub fn add(&mut self, parcel: &Parcel, time_ms: u64) -> Result<()> {
        for block in &parcel.blocks {
            self.writer()?.add(block, time_ms)?;
            self.changed.insert(block.space);
        }
        let deletions = parcel.deletions.iter().cloned();
        self.notes.deletions.extend(deletions.map(|(space, deletion)| Undoable { space, deletion, time_ms }));
        Ok(())
    }

    pub fn note_lacking(&mut self, key: PayloadKey) {
        self.notes.fetched_payloads.remove(&key);
        self.notes.lacking_payloads.insert(key);
    }

    pub fn note_fetched(&mut self, key: PayloadKey) {
        self.notes.lacking_payloads.remove(&key);
        self.notes.fetched_payloads.insert(key);
    }

    /// Notes that no owner has a lacking payload, so that a restore does not leave its change out.
    pub fn note_lost(&mut self, key: PayloadKey) {
        self.notes.lost_payloads.insert(key);
    }

    /// The size of the records in the open pack or segment.
    pub fn open_bytes(&self) -> u64 {
        self.writer.as_ref().map_or(0, |writer| writer.record_bytes)
    }

    /// Has the next notes carry the horizons and all cuts. Otherwise a space in which nothing happens keeps its old cut there.
    pub fn note_all_cuts(&mut self) {
        self.changed.extend(self.cuts.keys());
        self.notes.horizons.clone_from(&self.horizons);
    }

    /// Makes all that has been added count, in one new file. After an error, open the backup again.
    pub fn seal_segment(&mut self) -> Result<()> {
        let notes = self.take_notes();
        if self.writer.is_some() || notes != Notes::default() {
            self.writer()?;
            self.writer.take().expect("it has just been made").finish_segment(self.run, notes)?;
        }
        // A segment that comes after another writer has opened the backup does not count.
        Ok(self.place.confirm_lock()?)
    }

    fn take_notes(&mut self) -> Notes {
        let changed = std::mem::take(&mut self.changed).into_iter();
        let cuts = changed.filter_map(|space| Some((space, self.cuts.get(&space)?.clone()))).collect();
        Notes { cuts, ..std::mem::take(&mut self.notes) }
    }

    fn writer(&mut self) -> Result<&mut PackWriter> {
        let writer = match self.writer.take() {
            Some(writer) => writer,
            None => {
                self.last_number += 1;
                PackWriter::create(&*self.place, self.last_number, self.run)?
            }
        };
        Ok(self.writer.insert(writer))
    }
}
