//! A tree's readable history in replay order, for listing it.
//!
//! The order of a long one is kept, so that paging through it does not walk it again. New changes reorder it only from
//! the first place where one of them could go. Payloads are always read from the disk.

use std::{
    collections::{VecDeque, hash_map::Entry},
    sync::{Mutex, MutexGuard, PoisonError},
};

use foldhash::{HashMap, HashSet};
use instep_model::{
    Change, ChangeId, Heads, Operation, OperationId, Operations, Replayable, Since, TreeId, TypeName, replay_order,
};
use instep_store::{Offset, StoredChange, Stub};

use super::Reader;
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

#[derive(Debug)]
struct Step {
    /// `None` for a queued change.
    offset: Option<Offset>,
    parents: Heads,
    operation: Option<Operation>,
    has_name: bool,
    /// Its place in the order.
    place: usize,
}

impl Step {
    fn stored(StoredChange { offset, change, .. }: &StoredChange) -> (ChangeId, Self) {
        (
            change.id(),
            Self {
                offset: Some(*offset),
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
    steps: HashMap<ChangeId, Step>,
    order: Vec<ChangeId>,
    /// The steps that were queued then.
    queued: Vec<ChangeId>,
    /// How many steps have each operation.
    operations: HashMap<OperationId, usize>,
}

impl Walked {
    /// Replaces the queued steps, and adds stored ones. Fails if a parent is missing.
    fn add(&mut self, new: Vec<(ChangeId, Step)>) -> Result<()> {
        // Taking out changes that no other follows leaves the rest in their order.
        let (mut unmoved, mut moves_twin) = (self.order.len(), false);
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
                let after = self.steps.get(parent).map(|step| step.place + 1);
                ready_at = ready_at.max(after.or(ids.contains(parent).then_some(usize::MAX)).ok_or(Error::Damaged)?);
            }
            unmoved = unmoved.min(ready_at);
        }
        let mut moved: Vec<_> = self.order.drain(unmoved..).filter(|id| self.steps.contains_key(id)).collect();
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
            moved.append(&mut self.order);
        }
        let replayable = |id: &ChangeId| {
            let Step { parents, operation, has_name, .. } = &self.steps[id];
            Replayable { id: *id, parents, operation: *operation, has_name: *has_name }
        };
        for at in replay_order(moved.iter().map(replayable), &Operations::default()) {
            self.steps.entry(moved[at]).and_modify(|step| step.place = self.order.len());
            self.order.push(moved[at]);
        }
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

    fn take(&self, tree: TreeId) -> Walked {
        let mut kept = self.lock();
        let place = kept.iter().position(|walked| walked.tree == tree);
        place.and_then(|place| kept.remove(place)).unwrap_or(Walked { tree, ..Walked::default() })
    }

    fn keep(&self, walked: Walked) {
        let size = |walked: &Walked| walked.order.len();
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
    reader: Reader<'a>,
    ty: &'a TypeName,
    walked: Walked,
    at_hand: HashMap<ChangeId, Change>,
}

impl Drop for Replay<'_> {
    fn drop(&mut self) {
        self.reader.long_histories.keep(std::mem::take(&mut self.walked));
    }
}

impl<'a> Replay<'a> {
    /// Puts one more stage of a long history in order, unless no more than that is left. Gives the changes left after it,
    /// or else 0.
    pub fn prepare(reader: Reader<'_>, ty: &TypeName, Stub { id, held, .. }: &Stub) -> Result<u64> {
        let Reader { core, local, .. } = reader;
        if !core.store.is_indexed(held) {
            return Ok(0);
        }
        let (mut walked, name) = (reader.long_histories.take(*id), (local.id(), ty, *id));
        let read = |ordinals, max_bytes| core.store.changes_since(name, held, &Since::Changes(ordinals), max_bytes);
        // The history may have been dropped and stored again.
        let last = read(walked.length..walked.length + 1, 0)?.changes.first().map(|stored| stored.offset);
        if last != walked.last {
            walked = Walked { tree: *id, ..Walked::default() };
        }
        let mut left = 0;
        if walked.length + STAGE_CHANGES < held.length {
            let changes = read(walked.length + 1..walked.length + 1 + STAGE_CHANGES, STAGE_BYTES)?.changes;
            walked.last = changes.last().map(|it| it.offset);
            walked.length += changes.len() as u64;
            walked.add(changes.iter().map(Step::stored).collect())?;
            left = held.length - walked.length;
        }
        reader.long_histories.keep(walked);
        Ok(left)
    }

    /// Walks whatever of the held content has not been walked before, and puts all up to the readable `heads` in order.
    pub fn new(reader: Reader<'a>, ty: &'a TypeName, tree: TreeId, stub: Option<&Stub>, heads: &Heads) -> Result<Self> {
        let Reader { core, local, .. } = reader;
        let (mut walked, mut at_hand) = (reader.long_histories.take(tree), HashMap::default());
        let last = stub.and_then(|stub| stub.held.last);
        let (mut new, mut is_extension) = (Vec::new(), last.is_some() && last == walked.last);
        let unwalked = stub.filter(|_| !is_extension).into_iter();
        for stored in unwalked.flat_map(|stub| core.store.history(local.id(), ty, tree, &stub.held)) {
            let stored = stored?;
            is_extension = Some(stored.offset) == walked.last;
            if is_extension {
                break;
            }
            new.push(Step::stored(&stored));
            if at_hand.len() < AT_HAND {
                at_hand.insert(stored.change.id(), stored.change);
            }
        }
        if !is_extension && walked.last.is_some() {
            walked = Walked { tree, ..Walked::default() };
        }
        let queued = || local.outbox().of_tree(tree).map(|(_, queued)| queued).filter(|queued| queued.overlaid);
        if !new.is_empty() || !queued().map(|queued| &queued.id).eq(&walked.queued) {
            new.extend(queued().map(Step::queued));
            walked.add(new)?;
        }
        walked.last = last;
        walked.length = stub.map_or(0, |stub| stub.held.length);
        // Damage can take the content from under unsaved changes.
        if !heads.iter().all(|head| walked.steps.contains_key(head)) {
            core.store.doubt_history(local.id(), ty, walked.tree);
            return Err(Error::Damaged);
        }
        Ok(Self { reader, ty, walked, at_hand })
    }

    /// The changes, in replay order.
    pub fn order(&self) -> &[ChangeId] {
        &self.walked.order
    }

    /// Where a change is in that order.
    pub fn place(&self, id: ChangeId) -> Option<usize> {
        self.walked.steps.get(&id).map(|step| step.place)
    }

    /// The changes from the place `from` on that are neither among `since` nor their ancestors, in replay order.
    /// `heads` are the history's own. The walk goes back no further than the oldest such change.
    pub fn uncovered(&self, heads: &Heads, since: &Heads, from: usize) -> impl Iterator<Item = ChangeId> + use<'_> {
        let rest = &self.walked.order[from..];
        let (mut found, mut unwalked) = (Vec::new(), rest);
        if since.iter().any(|id| self.place(*id) >= Some(from)) {
            let mut covered: HashSet<_> = since.iter().copied().collect();
            let mut wanted: HashSet<_> = heads.difference(since).collect();
            for id in rest.iter().rev() {
                if wanted.is_empty() {
                    break;
                }
                let parents = self.walked.steps[id].parents.iter();
                if covered.contains(id) {
                    for parent in parents {
                        covered.insert(*parent);
                        wanted.remove(parent);
                    }
                } else {
                    wanted.remove(id);
                    wanted.extend(parents.filter(|parent| !covered.contains(*parent)));
                    found.push(*id);
                }
            }
            unwalked = &[];
        }
        found.into_iter().rev().chain(unwalked.iter().copied())
    }

    /// One of the changes.
    pub fn change(&mut self, id: ChangeId) -> Result<Change> {
        let (local, store, tree) = (self.reader.local, &self.reader.core.store, self.walked.tree);
        Ok(match (self.at_hand.remove(&id), self.walked.steps.get(&id).and_then(|step| step.offset)) {
            (Some(change), _) => change,
            (_, Some(offset)) => store.read_change(local.id(), self.ty, tree, offset)?.change,
            _ => read_record(store, local.id(), local.outbox().find(&id).ok_or(Error::Damaged)?.0)?.change,
        })
    }
}
