//! A tree's readable history in replay order, for listing it.
//!
//! The order of a long one is kept, so that paging through it does not walk it again. New changes reorder it only from
//! the first place where one of them could go. Payloads are always read from the disk.
//!
//! Only the last changes in that order stay in memory. The others are [`Settled`], and are found through the history's index.

use std::{
    collections::{BTreeSet, VecDeque, hash_map::Entry},
    num::NonZeroU64,
    ops::Range,
    sync::{Mutex, MutexGuard, PoisonError},
};

use foldhash::{HashMap, HashSet};
use instep_model::{
    Change, ChangeId, Heads, Operation, OperationId, Operations, Replayable, Since, TreeId, TypeName, replay_order,
};
use instep_store::{Offset, StoredChange, Stub, Tip};

use super::{Reader, settled::Settled};
use crate::{
    Error, Result,
    outbox::{Queued, read_record},
    value::STAGE_CHANGES,
};

/// A history of this many changes is long.
const LONG: usize = 128;
/// The most changes, over all kept histories. The last one read is kept whatever its length.
const KEPT_CHANGES: usize = 32_768;
/// A walk keeps this many of the newest changes for the read that it serves.
const AT_HAND: usize = LONG;
/// The most that one stage reads. That is more than [`LONG`] of the largest changes, so its outcome is kept.
const STAGE_BYTES: usize = 4 << 20;
/// How many of a history's last changes stay in memory, unless its forks have reached further back.
const UNSETTLED_CHANGES: usize = 2 * STAGE_CHANGES as usize;
/// Settled changes are read this many at a time, which is how far the index's milestones lie apart.
const READ_CHANGES: u64 = 32;

/// Reads an indexed history by ordinals.
struct Stored<'a> {
    reader: Reader<'a>,
    ty: &'a TypeName,
    tree: TreeId,
    tip: Tip,
    /// The first ordinal of the last read, and what that gave.
    first: u64,
    changes: Vec<StoredChange>,
}

impl<'a> Stored<'a> {
    fn new(reader: Reader<'a>, ty: &'a TypeName, tree: TreeId, tip: Tip) -> Self {
        Self { reader, ty, tree, tip, first: 0, changes: Vec::new() }
    }

    /// `None` unless the history has an index that can be used.
    fn edition(&self) -> Option<NonZeroU64> {
        self.tip.edition.filter(|_| self.reader.core.store.is_indexed(&self.tip))
    }

    fn ordinal_of(&self, id: ChangeId) -> Result<Option<u64>> {
        Ok(self.reader.core.store.ordinal_of((self.reader.local.id(), self.ty, self.tree), &self.tip, id)?)
    }

    fn read(&self, ordinals: Range<u64>, max_bytes: usize) -> Result<Vec<StoredChange>> {
        let name = (self.reader.local.id(), self.ty, self.tree);
        Ok(self.reader.core.store.changes_since(name, &self.tip, &Since::Changes(ordinals), max_bytes)?.changes)
    }

    fn at(&mut self, ordinal: u64) -> Result<&StoredChange> {
        let first = ordinal - (ordinal - 1) % READ_CHANGES;
        if first != self.first {
            self.changes = self.read(first..first + READ_CHANGES, usize::MAX)?;
            self.first = first;
        }
        self.changes.get((ordinal - first) as usize).ok_or(Error::Damaged)
    }
}

#[derive(Debug)]
struct Step {
    /// `None` for a queued change.
    offset: Option<Offset>,
    /// Its place in the stored order, from 1, if the history is indexed.
    ordinal: Option<u64>,
    parents: Heads,
    operation: Option<Operation>,
    has_name: bool,
    /// Its place in the order.
    place: usize,
}

impl Step {
    fn stored(ordinal: Option<u64>, StoredChange { offset, change, .. }: &StoredChange) -> (ChangeId, Self) {
        (
            change.id(),
            Self {
                offset: Some(*offset),
                ordinal,
                parents: change.parents.clone(),
                operation: change.operation(),
                has_name: change.has_name(),
                place: 0,
            },
        )
    }

    fn queued(queued: &Queued) -> (ChangeId, Self) {
        (
            queued.id,
            Self {
                offset: None,
                ordinal: None,
                parents: queued.parents.clone(),
                operation: queued.operation,
                has_name: queued.has_name,
                place: 0,
            },
        )
    }
}

#[derive(Debug, Default)]
struct Walked {
    tree: TreeId,
    /// Where the held content ended when it was last walked.
    last: Option<Offset>,
    /// How many changes it had.
    length: u64,
    /// The indexing that the ordinals are of.
    edition: Option<NonZeroU64>,
    settled: Settled,
    last_settled: Option<ChangeId>,
    /// The changes after those, and their order.
    steps: HashMap<ChangeId, Step>,
    order: Vec<ChangeId>,
    /// The most changes that have had to be in memory again, since a new one could move them.
    reach: usize,
    /// The steps that were queued then.
    queued: Vec<ChangeId>,
    /// How many steps have each operation.
    operations: HashMap<OperationId, usize>,
}

impl Walked {
    fn new(stored: &Stored<'_>) -> Self {
        Self { tree: stored.tree, edition: stored.edition(), ..Self::default() }
    }

    fn len(&self) -> usize {
        self.settled.len() + self.order.len()
    }

    fn place(&self, stored: &Stored<'_>, id: ChangeId) -> Result<Option<usize>> {
        match self.steps.get(&id) {
            Some(step) => Ok(Some(step.place)),
            None if self.settled.len() == 0 => Ok(None),
            None => Ok(stored.ordinal_of(id)?.and_then(|ordinal| self.settled.place_of(ordinal))),
        }
    }

    /// Takes all but the last changes out of memory.
    fn settle(&mut self) {
        let older = &self.order[..self.order.len().saturating_sub(self.reach.max(UNSETTLED_CHANGES))];
        let ordinals = Vec::from_iter(older.iter().map_while(|id| self.steps[id].ordinal));
        for (id, ordinal) in self.order.drain(..ordinals.len()).zip(ordinals) {
            let parent = self.steps.remove(&id).and_then(|step| step.parents.sole());
            self.settled.push(ordinal, parent.is_some() && parent == self.last_settled);
            self.last_settled = Some(id);
        }
    }

    /// Brings the changes from the place `from` on back into memory.
    fn unsettle(&mut self, stored: &mut Stored<'_>, from: usize) -> Result<()> {
        if from >= self.settled.len() {
            return Ok(());
        }
        let mut places = Vec::from_iter(from..self.settled.len());
        places.sort_by_cached_key(|place| self.settled.ordinal_at(*place));
        let mut ids = vec![ChangeId::default(); places.len()];
        for place in places {
            let ordinal = self.settled.ordinal_at(place);
            let (id, step) = Step::stored(Some(ordinal), stored.at(ordinal)?);
            self.steps.insert(id, Step { place, ..step });
            ids[place - from] = id;
        }
        self.settled.truncate(from);
        self.last_settled = None;
        self.order.splice(..0, ids);
        // So all that is read again adds up to no more than twice the history.
        self.reach = 2 * self.order.len();
        Ok(())
    }

    /// Replaces the queued steps, and adds stored ones. Fails if a parent is missing.
    fn add(&mut self, stored: &mut Stored<'_>, new: Vec<(ChangeId, Step)>) -> Result<()> {
        // Taking out changes that no other follows leaves the rest in their order.
        let (mut unmoved, mut moves_twin) = (self.len(), false);
        for gone in std::mem::take(&mut self.queued).into_iter().filter_map(|id| self.steps.remove(&id)) {
            unmoved = unmoved.min(gone.place);
            if let Some(count) = gone.operation.and_then(|operation| self.operations.get_mut(&operation.id)) {
                moves_twin |= *count > 1;
                *count -= 1;
            }
        }
        let ids: HashSet<_> = new.iter().map(|(id, _)| *id).collect();
        for (_, Step { parents, .. }) in &new {
            let mut ready_at = 0;
            for parent in parents.iter().filter(|id| **id != self.tree.as_change()) {
                let is_new = ids.contains(parent) && !self.steps.contains_key(parent);
                let after = if is_new { usize::MAX } else { self.place(stored, *parent)?.ok_or(Error::Damaged)? + 1 };
                ready_at = ready_at.max(after);
            }
            unmoved = unmoved.min(ready_at);
        }
        self.unsettle(stored, unmoved)?;
        let mut moved: Vec<_> =
            self.order.drain(unmoved - self.settled.len()..).filter(|id| self.steps.contains_key(id)).collect();
        for (id, step) in new {
            if let Entry::Vacant(vacant) = self.steps.entry(id) {
                self.queued.extend(step.offset.is_none().then_some(id));
                if let Some(operation) = step.operation {
                    *self.operations.entry(operation.id).or_default() += 1;
                }
                vacant.insert(step);
                moved.push(id);
            }
        }
        // Twins wait for each other, so one can move changes that lie before its own parents.
        let has_twin = |id| self.steps[id].operation.is_some_and(|operation| self.operations[&operation.id] > 1);
        if moves_twin || moved.iter().any(has_twin) {
            self.unsettle(stored, 0)?;
            moved.append(&mut self.order);
        }
        let replayable = |id: &ChangeId| {
            let Step { parents, operation, has_name, .. } = &self.steps[id];
            Replayable { id: *id, parents, operation: *operation, has_name: *has_name }
        };
        for at in replay_order(moved.iter().map(replayable), &Operations::default()) {
            let place = self.len();
            self.steps.entry(moved[at]).and_modify(|step| step.place = place);
            self.order.push(moved[at]);
        }
        self.settle();
        Ok(())
    }
}

/// The long histories read last, newest first.
#[derive(Debug, Default)]
pub(crate) struct LongHistories(Mutex<VecDeque<Walked>>);

impl LongHistories {
    fn lock(&self) -> MutexGuard<'_, VecDeque<Walked>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn take(&self, stored: &Stored<'_>) -> Walked {
        let mut kept = self.lock();
        let place = kept.iter().position(|walked| walked.tree == stored.tree);
        let walked = place.and_then(|place| kept.remove(place));
        walked.filter(|walked| walked.edition == stored.edition()).unwrap_or_else(|| Walked::new(stored))
    }

    fn keep(&self, walked: Walked) {
        let size = |walked: &Walked| walked.order.len() + walked.settled.weight();
        if size(&walked) >= LONG {
            let (mut kept, mut changes) = (self.lock(), size(&walked));
            kept.retain(|older| {
                changes += size(older);
                changes <= KEPT_CHANGES
            });
            kept.push_front(walked);
        }
    }
}

/// One read's view of a tree.
pub(super) struct Replay<'a> {
    stored: Stored<'a>,
    walked: Walked,
    at_hand: HashMap<ChangeId, Change>,
}

impl Drop for Replay<'_> {
    fn drop(&mut self) {
        self.stored.reader.long_histories.keep(std::mem::take(&mut self.walked));
    }
}

impl<'a> Replay<'a> {
    /// Puts one more stage of a long history in order, unless no more than that is left. Gives the changes left after it,
    /// or else 0.
    pub fn prepare(reader: Reader<'_>, ty: &TypeName, Stub { id, held, .. }: &Stub) -> Result<u64> {
        let mut stored = Stored::new(reader, ty, *id, held.clone());
        if stored.edition().is_none() {
            return Ok(0);
        }
        let mut walked = reader.long_histories.take(&stored);
        // The history may have been dropped and stored again.
        let last = stored.read(walked.length..walked.length + 1, 0)?.first().map(|stored| stored.offset);
        if last != walked.last {
            walked = Walked::new(&stored);
        }
        let mut left = 0;
        if walked.length + STAGE_CHANGES < held.length {
            let first = walked.length + 1;
            let changes = stored.read(first..first + STAGE_CHANGES, STAGE_BYTES)?;
            walked.last = changes.last().map(|it| it.offset);
            walked.length += changes.len() as u64;
            let steps = (first..).zip(&changes).map(|(ordinal, change)| Step::stored(Some(ordinal), change));
            walked.add(&mut stored, steps.collect())?;
            left = held.length - walked.length;
        }
        reader.long_histories.keep(walked);
        Ok(left)
    }

    /// Walks whatever of the held content has not been walked before, and puts all up to the readable `heads` in order.
    pub fn new(reader: Reader<'a>, ty: &'a TypeName, tree: TreeId, stub: Option<&Stub>, heads: &Heads) -> Result<Self> {
        let Reader { core, local, .. } = reader;
        let mut history = Stored::new(reader, ty, tree, stub.map(|stub| stub.held.clone()).unwrap_or_default());
        let (mut walked, mut at_hand) = (reader.long_histories.take(&history), HashMap::default());
        let last = stub.and_then(|stub| stub.held.last);
        let (mut new, mut is_extension) = (Vec::new(), last.is_some() && last == walked.last);
        let unwalked = stub.filter(|_| !is_extension).into_iter();
        for stored in unwalked.flat_map(|stub| core.store.history(local.id(), ty, tree, &stub.held)) {
            let stored = stored?;
            is_extension = Some(stored.offset) == walked.last;
            if is_extension {
                break;
            }
            let ordinal = walked.edition.and_then(|_| history.tip.length.checked_sub(new.len() as u64));
            new.push(Step::stored(ordinal, &stored));
            if at_hand.len() < AT_HAND {
                at_hand.insert(stored.change.id(), stored.change);
            }
        }
        if !is_extension && walked.last.is_some() {
            walked = Walked::new(&history);
        }
        let queued = || local.outbox().of_tree(tree).map(|(_, queued)| queued).filter(|queued| queued.overlaid);
        if !new.is_empty() || !queued().map(|queued| &queued.id).eq(&walked.queued) {
            new.extend(queued().map(Step::queued));
            walked.add(&mut history, new)?;
        }
        walked.last = last;
        walked.length = stub.map_or(0, |stub| stub.held.length);
        // Damage can take the content from under unsaved changes.
        for head in heads.iter() {
            if walked.place(&history, *head)?.is_none() {
                core.store.doubt_history(local.id(), ty, walked.tree);
                return Err(Error::Damaged);
            }
        }
        Ok(Self { stored: history, walked, at_hand })
    }

    /// How many changes there are.
    pub fn len(&self) -> usize {
        self.walked.len()
    }

    /// Where a change is in replay order.
    pub fn place(&self, id: ChangeId) -> Result<Option<usize>> {
        self.walked.place(&self.stored, id)
    }

    /// Whether it has all these changes.
    pub fn has_all(&self, ids: impl IntoIterator<Item = ChangeId>) -> Result<bool> {
        ids.into_iter().try_fold(true, |has_all, id| Ok(has_all && self.place(id)?.is_some()))
    }

    /// The places from `from` on whose changes are neither among `since` nor their ancestors, in order.
    /// `heads` are the history's own. The walk goes back no further than the oldest such change.
    pub fn uncovered(&mut self, heads: &Heads, since: &Heads, from: usize) -> Result<Vec<Range<usize>>> {
        if heads == since {
            return Ok(Vec::new());
        }
        let mut covered = self.places_of(since)?;
        let Some(last_covered) = covered.last().copied().filter(|last| *last >= from) else {
            return Ok(Vec::from_iter(Some(from..self.len())));
        };
        let mut wanted = &self.places_of(heads)? - &covered;
        let (mut found, mut end) = (Vec::<Range<usize>>::new(), self.len());
        while end > from && wanted.first().is_some_and(|first| *first < end) {
            let mut place = end - 1;
            if (last_covered + 1..self.walked.settled.len()).contains(&place) {
                // The rest of its stretch follows nothing else, and need not be read.
                place = self.walked.settled.stretch_start(place).1.max(last_covered + 1);
            }
            let parents = self.parents(place)?;
            let parents = self.places_of(&parents)?;
            if covered.remove(&place) {
                for parent in parents {
                    covered.insert(parent);
                    wanted.remove(&parent);
                }
            } else {
                wanted.split_off(&place);
                wanted.extend(parents.difference(&covered));
                match found.last_mut().filter(|later| later.start == end) {
                    Some(later) => later.start = place,
                    None => found.push(place..end),
                }
            }
            end = place;
        }
        found.reverse();
        Ok(found)
    }

    fn places_of(&self, ids: &Heads) -> Result<BTreeSet<usize>> {
        ids.iter().filter_map(|id| self.place(*id).transpose()).collect()
    }

    fn parents(&mut self, place: usize) -> Result<Heads> {
        Ok(match place.checked_sub(self.walked.settled.len()) {
            Some(at) => self.walked.steps[&self.walked.order[at]].parents.clone(),
            None => self.stored.at(self.walked.settled.ordinal_at(place))?.change.parents.clone(),
        })
    }

    /// The change at a place.
    pub fn change(&mut self, place: usize) -> Result<Change> {
        let Some(id) = place.checked_sub(self.walked.settled.len()).map(|at| self.walked.order[at]) else {
            return Ok(self.stored.at(self.walked.settled.ordinal_at(place))?.change.clone());
        };
        let Stored { reader: Reader { core, local, .. }, ty, tree, .. } = self.stored;
        Ok(match (self.at_hand.remove(&id), self.walked.steps[&id].offset) {
            (Some(change), _) => change,
            (_, Some(offset)) => core.store.read_change(local.id(), ty, tree, offset)?.change,
            _ => read_record(&core.store, local.id(), local.outbox().find(&id).ok_or(Error::Damaged)?.0)?.change,
        })
    }
}
