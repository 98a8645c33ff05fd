//! Values as of earlier places in their trees' replay orders, and where it pays to keep one.
//!
//! They are kept as text, which takes a fraction of a parsed value's memory.

use std::{
    collections::{BTreeMap, VecDeque},
    num::NonZeroU64,
    sync::{Arc, Mutex, PoisonError},
};

use foldhash::{HashMap, HashSet};
use instep_model::{ChangeId, Name, Operations, TreeId};

use super::{Item, Merged, Patches};
use crate::{Error, Result};

/// Concurrent edits reorder the last few changes, so the newest checkpoint lies this far before the end: 32 changes, or
/// fewer if they are large,
const UNSETTLED: u64 = 32 * CHANGE_DISTANCE;
const CHANGE_DISTANCE: u64 = 2 << 10;
/// and each older one about this many times as far back.
const SPACING: u64 = 4;
/// A history that reaches less far is merged from its start.
const SHORT: u64 = 8 * UNSETTLED;
/// Replaying a change takes at least as long as parsing this many bytes, besides its own.
const CHANGE_COST_BYTES: u64 = 64;
/// The memory for all checkpoints. Those of the tree that was read last are kept whatever they take.
const KEPT_BYTES: usize = 16 << 20;
/// The memory for one tree's, of which the newest two are always kept.
const TREE_BYTES: usize = 4 << 20;

/// A number of changes, and the bytes of their payloads.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Amount {
    changes: u64,
    bytes: u64,
}

impl Amount {
    pub fn of(items: &[Item]) -> Self {
        items.iter().fold(Self::default(), Self::with)
    }

    fn with(self, item: &Item) -> Self {
        Self { changes: self.changes + 1, bytes: self.bytes + item.bytes }
    }

    fn distance(self) -> u64 {
        self.changes * CHANGE_DISTANCE + self.bytes
    }

    fn cost_bytes(self) -> u64 {
        self.changes * CHANGE_COST_BYTES + self.bytes
    }

    pub fn is_worth_checkpoints(self) -> bool {
        self.distance() >= SHORT
    }
}

/// After how many of the changes in `order` to leave checkpoints, ascending.
pub(super) fn places(order: &[&Item]) -> Vec<usize> {
    let (mut places, mut reach, mut tail) = (Vec::new(), UNSETTLED, Amount::default());
    for (at, item) in order.iter().enumerate().rev() {
        tail = tail.with(item);
        if tail.distance() > reach {
            places.insert(0, at + 1);
        }
        while tail.distance() > reach {
            reach *= SPACING;
        }
    }
    places
}

/// A start of the replay order.
#[derive(Debug, Clone, Default)]
pub(super) struct Prefix {
    /// It has this many of the first changes in stored order,
    pub stored: u64,
    /// and these others.
    pub later: HashSet<ChangeId>,
    last: ChangeId,
    /// The changes outside it whose parents it has, as far as they were known.
    ready: HashSet<ChangeId>,
    /// Those that its changes have made.
    pub operations: Operations,
    /// The changes outside it that were known to have twins.
    twins: HashSet<ChangeId>,
    /// How many stored changes were known.
    pub length: u64,
    amount: Amount,
}

impl Prefix {
    /// `base` and the changes `taken`, of which there are some, before the `rest` of a history of this `length`. `items`
    /// has all but the base's first stored ones.
    pub fn new(base: Option<&Self>, items: &VecDeque<Item>, (taken, rest): (&[&Item], &[&Item]), length: u64) -> Self {
        let ids = HashSet::from_iter(rest.iter().map(|item| item.id));
        let stored = rest.iter().filter_map(|item| item.ordinal).min().map_or(length, |first| first - 1);
        let counted = HashSet::from_iter(items.iter().filter(|it| it.is_among_first(stored)).map(|it| it.id));
        let all = base.into_iter().flat_map(|base| base.later.iter().copied()).chain(taken.iter().map(|item| item.id));
        let ready = rest.iter().filter(|item| !item.parents.iter().any(|id| ids.contains(id)));
        let mut operations = base.map(|base| base.operations.clone()).unwrap_or_default();
        for operation in taken.iter().filter_map(|item| item.operation) {
            operations.note(operation.id);
        }
        let mut counts = HashMap::<_, usize>::default();
        for operation in rest.iter().filter_map(|item| item.operation) {
            *counts.entry(operation.id).or_default() += 1;
        }
        let has_twin = |item: &&&Item| item.operation.is_some_and(|it| counts[&it.id] > 1 || operations.has(it.id));
        Self {
            stored,
            later: all.filter(|id| !counted.contains(id)).collect(),
            last: taken.last().map_or_else(ChangeId::default, |item| item.id),
            ready: ready.map(|item| item.id).collect(),
            twins: rest.iter().filter(has_twin).map(|item| item.id).collect(),
            operations,
            length,
            amount: taken.iter().copied().fold(base.map(|base| base.amount).unwrap_or_default(), Amount::with),
        }
    }

    /// Counts those of its `later` changes that have since been stored right behind its first, among the `items` of a history
    /// of this `length`. Otherwise every read would have to find them there again.
    fn count_stored(&mut self, items: &VecDeque<Item>, length: u64) {
        for item in items {
            if item.ordinal != Some(self.stored + 1) || !self.later.remove(&item.id) {
                break;
            }
            self.stored += 1;
        }
        self.later.shrink_to(2 * self.later.len());
        self.length = self.length.max(length);
    }

    /// Whether its changes have waited for just the twins among the `rest`, which have these `ids`. One of them may wait
    /// for a new twin, and a change outside it might not have waited for one that has gone.
    pub fn has_same_twins<'a>(&self, mut rest: impl Iterator<Item = &'a Item>, ids: &HashSet<ChangeId>) -> bool {
        let is_repeat = |item: &Item| item.operation.is_some_and(|operation| self.operations.has(operation.id));
        self.twins.is_subset(ids) && rest.all(|item| !is_repeat(item) || self.twins.contains(&item.id))
    }

    /// Whether a change whose parents it has comes after all of it. Any other might have had its turn earlier.
    pub fn precedes(&self, item: &Item) -> bool {
        item.parents.has(&self.last) || self.ready.contains(&item.id)
    }
}

#[derive(Debug, Clone)]
struct Checkpoint {
    prefix: Prefix,
    text: Arc<str>,
    deleted: bool,
    opaque: Option<(ChangeId, u64)>,
    patches: Patches,
    name: Option<Name>,
}

impl Checkpoint {
    fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.text.len()
            + if let Patches::Only { bytes, .. } = &self.patches { bytes.len() } else { 0 }
            + 64 * (self.prefix.later.len() + self.prefix.ready.len() + self.prefix.twins.len())
    }
}

/// One tree's checkpoints.
#[derive(Debug, Clone, Default)]
pub(super) struct Kept {
    /// The stored history that their ordinals are of.
    edition: Option<NonZeroU64>,
    /// Oldest first.
    checkpoints: Vec<Arc<Checkpoint>>,
}

impl Kept {
    pub fn newest(&self) -> Option<&Prefix> {
        self.checkpoints.last().map(|checkpoint| &checkpoint.prefix)
    }

    pub fn newest_value(&self) -> Result<Merged> {
        let Some(Checkpoint { text, deleted, opaque, patches, name, .. }) = self.checkpoints.last().map(Arc::as_ref)
        else {
            return Ok(Merged::default());
        };
        Ok(Merged {
            operations: self.newest().map(|prefix| prefix.operations.clone()).unwrap_or_default(),
            value: text.parse().map_err(|_| Error::Damaged)?,
            deleted: *deleted,
            opaque: *opaque,
            patches: patches.clone(),
            name: name.clone(),
        })
    }

    /// See [`Prefix::count_stored`]. The newest must have been found to hold for `items`.
    pub fn count_stored(&mut self, items: &VecDeque<Item>, length: u64) {
        let is_behind = |newest: &&mut Arc<Checkpoint>| {
            items.front().is_some_and(|it| it.ordinal.is_some() && newest.prefix.later.contains(&it.id))
        };
        if let Some(newest) = self.checkpoints.last_mut().filter(is_behind) {
            Arc::make_mut(newest).prefix.count_stored(items, length);
        }
    }

    /// Says whether there was one.
    pub fn drop_newest(&mut self) -> bool {
        self.checkpoints.pop().is_some()
    }

    /// Adds a checkpoint unless replaying from the last is cheaper than that one's text. So writing them all costs no
    /// more than a few times the replay, however the value grows.
    pub fn add_if_worth_it(&mut self, prefix: Prefix, Merged { value, deleted, opaque, patches, name, .. }: &Merged) {
        let saves = |last: &Checkpoint| prefix.amount.cost_bytes() - last.prefix.amount.cost_bytes();
        if self.checkpoints.last().is_some_and(|last| 2 * saves(last) < last.text.len() as u64) {
            return;
        }
        let (end, text) = (prefix.amount.distance() + UNSETTLED, value.to_string().into());
        let (patches, name) = (patches.clone(), name.clone());
        self.checkpoints.push(Checkpoint { prefix, text, deleted: *deleted, opaque: *opaque, patches, name }.into());
        // One goes if its neighbours are close enough together.
        for at in (1..self.checkpoints.len() - 1).rev() {
            let age = |at: usize| end - self.checkpoints[at].prefix.amount.distance();
            if age(at - 1) <= SPACING * age(at + 1) {
                self.checkpoints.remove(at);
            }
        }
        while self.checkpoints.len() > 2 && self.bytes() > TREE_BYTES {
            self.checkpoints.remove(0);
        }
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.checkpoints.iter().map(|checkpoint| checkpoint.bytes()).sum::<usize>()
    }

    /// With the operations, which its checkpoints share.
    fn all_bytes(&self) -> usize {
        self.bytes() + self.checkpoints.last().map_or(0, |newest| newest.prefix.operations.bytes())
    }
}

/// The checkpoints of the trees that were read lately, and the memory that they take. Clones share them.
#[derive(Debug, Clone, Default)]
pub(crate) struct Checkpoints(Arc<Mutex<(BTreeMap<TreeId, Kept>, usize)>>);

impl Checkpoints {
    /// Those that may hold for the first `length` changes of the stored history `edition`.
    pub(super) fn get(&self, tree: TreeId, edition: Option<NonZeroU64>, length: u64) -> Kept {
        let mut kept = self.0.lock().unwrap_or_else(PoisonError::into_inner).0.get(&tree).cloned().unwrap_or_default();
        let most_stored = if kept.edition == edition { length } else { 0 };
        kept.checkpoints.retain(|checkpoint| checkpoint.prefix.stored <= most_stored);
        Kept { edition, ..kept }
    }

    pub(super) fn keep(&self, tree: TreeId, kept: Kept) {
        let (trees, bytes) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        *bytes -= trees.remove(&tree).map_or(0, |earlier| earlier.all_bytes());
        if kept.checkpoints.is_empty() {
            return;
        }
        *bytes += kept.all_bytes();
        // Ids are hashes, so the next one is as good as a random one.
        while *bytes > KEPT_BYTES
            && let Some(next) = trees.range(tree..).chain(&*trees).map(|(tree, _)| *tree).next()
        {
            *bytes -= trees.remove(&next).map_or(0, |other| other.all_bytes());
        }
        trees.insert(tree, kept);
    }
}

#[test]
fn a_growing_value_is_written_out_in_proportion_to_its_changes() {
    let (mut kept, mut merged, mut written) = (Kept::default(), Merged::default(), 0);
    let mut prefix = Prefix::default();
    for key in 0..20_000 {
        instep_model::merge_patch(&mut merged.value, format!("{{\"{key}\":1}}").parse().unwrap());
        prefix.amount = Amount { changes: key + 1, bytes: 11 * (key + 1) };
        kept.add_if_worth_it(prefix.clone(), &merged);
        let newest = &kept.checkpoints[kept.checkpoints.len() - 1];
        written += if newest.prefix.amount.changes > key { newest.text.len() } else { 0 };
        assert!(kept.checkpoints.len() < 16);
    }
    assert!((1..200 * 20_000).contains(&written), "{written} bytes");
}
