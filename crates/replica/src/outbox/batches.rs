//! Which queued changes the cluster is to save together.
//!
//! A batch is named by its last number, and takes its turn there. It is stored beside its records for as long as all of
//! them are queued, so one that lacks a record has been damaged. A change that stands alone needs no entry.

use std::{collections::BTreeMap, ops::Range};

use instep_model::{SpaceId, TreeId};
use instep_store::device::Store;
use instep_wire::limits::{BATCH_BYTES, BATCH_CHANGES};
use serde::{Deserialize, Serialize};

use super::{Queued, Seq};
use crate::{
    Result,
    meta::{self, Table},
};

const TABLES: [Table; 2] = [Table::Batches, Table::BatchCopies];

/// What it takes to offer a batch, or a change that stands alone.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Size {
    pub changes: usize,
    /// Of the records.
    pub bytes: usize,
    /// The length of the longest large payload.
    pub payload: Option<u64>,
}

impl Size {
    pub fn of(queued: &Queued) -> Self {
        Self { changes: 1, bytes: queued.bytes as usize, payload: queued.large.as_ref().map(|key| key.len) }
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Batch {
    /// Its numbers, in order.
    pub runs: Vec<Range<Seq>>,
    pub size: Size,
    /// Whether any of its changes has a parent besides a root.
    pub follows_changes: bool,
}

impl Batch {
    fn last(&self) -> Seq {
        self.runs.last().map_or(0, |run| run.end - 1)
    }

    fn has_room_for(&self, queued: &Queued) -> bool {
        self.size.changes < BATCH_CHANGES && self.size.bytes + queued.bytes as usize <= BATCH_BYTES
    }

    fn add(&mut self, seq: Seq, queued: &Queued) {
        let Size { bytes, payload, .. } = Size::of(queued);
        let Self { runs, size, follows_changes } = self;
        *follows_changes |= queued.child_entries(seq).next().is_some();
        *size = Size { changes: size.changes + 1, bytes: size.bytes + bytes, payload: size.payload.max(payload) };
        match runs.last_mut() {
            Some(run) if run.end == seq => run.end += 1,
            _ => runs.push(seq..seq + 1),
        }
    }
}

/// The batches of a write in the making: one, unless the write is too long for that.
///
/// It is then split between objects where it can be, since a create-only device may write only an object's first batch.
#[derive(Debug, Default)]
pub(super) struct Binder {
    full: Vec<Batch>,
    open: Batch,
    /// The object of the last change.
    object: Option<TreeId>,
    /// The two parts of `open`: what comes before that object's changes, and those.
    before_object: Batch,
    of_object: Batch,
}

impl Binder {
    pub fn add(&mut self, seq: Seq, queued: &Queued) {
        if self.object.replace(queued.tree) != Some(queued.tree) || !self.of_object.has_room_for(queued) {
            self.before_object = self.open.clone();
            self.of_object = Batch::default();
        }
        if !self.open.has_room_for(queued) {
            self.full.push(std::mem::take(&mut self.before_object));
            self.open = self.of_object.clone();
        }
        self.open.add(seq, queued);
        self.of_object.add(seq, queued);
    }

    fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.full.iter().chain([&self.open]).filter(|batch| batch.size.changes > 1)
    }

    /// Call [`Batches::bind`] once this is committed.
    pub fn store(&self, store: &mut Store, space: SpaceId) -> Result<()> {
        let mut entries = self.batches().flat_map(|batch| TABLES.map(|table| (table, batch)));
        entries.try_for_each(|(table, batch)| table.put(store, space, &batch.last().to_be_bytes(), batch))
    }
}

#[derive(Debug, Default)]
pub(super) struct Batches {
    by_last: BTreeMap<Seq, Batch>,
    /// For each run's start: its end, and its batch.
    runs: BTreeMap<Seq, (Seq, Seq)>,
}

impl Batches {
    /// Reads a space's batches. Those of `earlier` stay, since damage may have taken their entries.
    /// Also returns those that lack some of the `queued` changes.
    pub fn load(
        store: &Store,
        space: SpaceId,
        earlier: &Self,
        queued: &BTreeMap<Seq, Queued>,
    ) -> Result<(Self, Vec<Seq>)> {
        let is_whole = |batch: &Batch| {
            batch
                .runs
                .iter()
                .all(|run| run.start < run.end && queued.range(run.clone()).count() as u64 == run.end - run.start)
        };
        let mut found = earlier.by_last.clone();
        for entry in TABLES.into_iter().flat_map(|table| table.scan(store, space)) {
            found.extend(meta::decode(&entry?.1).ok().map(|batch: Batch| (batch.last(), batch)));
        }
        // Up to 0.7.0 numbers were used again, so an entry that damage brings back can claim a later batch's changes.
        // Each would wait for the other. The later one is known by its size.
        let bytes = |run: &Range<Seq>| queued.range(run.clone()).map(|(_, it)| it.bytes as usize).sum::<usize>();
        let fits = |batch: &Batch| is_whole(batch) && batch.runs.iter().map(bytes).sum::<usize>() == batch.size.bytes;
        let (fitting, others): (Vec<_>, Vec<_>) = found.into_values().partition(fits);
        let mut batches = Self::default();
        for batch in fitting.into_iter().chain(others) {
            if !batch.runs.iter().any(|run| batches.claims_any(run)) {
                batches.insert(batch);
            }
        }
        let broken = batches.by_last.values().filter(|batch| !is_whole(batch)).map(Batch::last).collect();
        Ok((batches, broken))
    }

    fn claims_any(&self, run: &Range<Seq>) -> bool {
        self.runs.range(..run.end).next_back().is_some_and(|(_, (end, _))| *end > run.start)
    }

    pub fn bind(&mut self, binder: &Binder) {
        for batch in binder.batches() {
            self.insert(batch.clone());
        }
    }

    fn insert(&mut self, batch: Batch) {
        self.runs.extend(batch.runs.iter().map(|run| (run.start, (run.end, batch.last()))));
        self.by_last.insert(batch.last(), batch);
    }

    /// The numbers that name the batches, in order.
    pub fn lasts(&self) -> impl Iterator<Item = Seq> {
        self.by_last.keys().copied()
    }

    pub fn get(&self, last: Seq) -> Option<&Batch> {
        self.by_last.get(&last)
    }

    /// The end of the run that a change is in, and the last number of its batch.
    pub fn place(&self, seq: Seq) -> (Seq, Seq) {
        let run = self.runs.range(..=seq).next_back().map(|(_, place)| *place);
        run.filter(|(end, _)| seq < *end).unwrap_or((seq + 1, seq))
    }

    pub fn last_of(&self, seq: Seq) -> Seq {
        self.place(seq).1
    }

    /// Lets each change of a batch stand alone, because they are beginning to leave.
    pub fn dissolve(&mut self, store: &mut Store, space: SpaceId, last: Seq) -> Result<()> {
        let Some(batch) = self.by_last.remove(&last) else { return Ok(()) };
        for run in &batch.runs {
            _ = self.runs.remove(&run.start);
        }
        TABLES.into_iter().try_for_each(|table| table.remove(store, space, &last.to_be_bytes()))
    }
}
