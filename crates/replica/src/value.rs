//! A tree's value: its held and queued changes, merged in replay order.
//!
//! A long history is not merged from its start each time. *Checkpoints* keep the value as of a few places in that order,
//! ever further apart towards the start. A new change that forks from behind one may be replayed before it, and voids
//! it. So a read costs about as much as the changes since the last, or since the oldest new fork.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{Mutex, PoisonError},
};

use foldhash::HashSet;
use instep_model::{
    Change, ChangeId, Heads, Json, Kind, Since, TreeId, TypeName, merge_patch, parse_patch, replay_order,
};
use instep_store::{Offset, StoredChange, Tip};

use crate::{
    Error, Result,
    core::Core,
    outbox::{Seq, read_record},
    space::Space,
};

/// The newest checkpoint is this many changes before the end, since concurrent edits reorder the last few,
const UNSETTLED: usize = 32;
/// and each older one is about this many times as far back.
const SPACING: usize = 4;
/// The memory for all checkpoints. Those of the tree that was read last are kept whatever they take.
const KEPT_BYTES: usize = 4 << 20;
/// How many new changes are put in order at a time, unless forks reach further back.
pub(crate) const STAGE_CHANGES: u64 = 2048;
/// How much of those stays in memory from reading to merging. The others are read twice.
const AT_HAND_BYTES: u64 = 4 << 20;
const READ_BYTES: usize = 256 << 10;

/// What some changes come to.
#[derive(Debug, Default, Clone)]
pub(crate) struct Merged {
    pub value: Json,
    pub deleted: bool,
    /// The last opaque change.
    pub opaque: Option<ChangeId>,
}

/// The outcome of a start of the replay order, in which all changes are stored ones.
#[derive(Debug, Default)]
struct Checkpoint {
    merged: Merged,
    /// It has this many of the first changes in stored order,
    stored: u64,
    /// and these later ones.
    later: HashSet<ChangeId>,
    /// The other changes whose parents it has. Any further one might have had its turn earlier.
    ready: HashSet<ChangeId>,
    bytes: usize,
}

/// One tree's checkpoints, oldest first.
#[derive(Debug, Default)]
struct Kept {
    /// The history that they were made from. Its heads are left out.
    tip: Tip,
    checkpoints: Vec<Checkpoint>,
    /// How many changes the next stage takes, if that is more than usual.
    stage: u64,
}

impl Kept {
    /// Where the next stage ends.
    fn stage_end(&self) -> u64 {
        self.tip.length + self.stage.max(STAGE_CHANGES)
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.checkpoints.iter().map(|checkpoint| checkpoint.bytes).sum::<usize>()
    }

    /// Drops each checkpoint whose neighbours are close enough together.
    fn thin(&mut self) {
        for at in (1..self.checkpoints.len().saturating_sub(1)).rev() {
            let age = |at: usize| (self.tip.length - self.checkpoints[at].stored).max(UNSETTLED as u64);
            if age(at - 1) <= SPACING as u64 * age(at + 1) {
                self.checkpoints.remove(at);
            }
        }
    }
}

/// The checkpoints of long histories that were read lately, and the memory that they take.
#[derive(Debug, Default)]
pub(crate) struct Checkpoints(Mutex<(BTreeMap<TreeId, Kept>, usize)>);

impl Checkpoints {
    /// Those that are for `tip`, or for an earlier tip of the same history.
    fn take(&self, tree: TreeId, tip: &Tip) -> Kept {
        let (trees, bytes) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let kept = trees.remove(&tree).inspect(|kept| *bytes -= kept.bytes());
        kept.filter(|kept| kept.tip.edition == tip.edition && kept.tip.length <= tip.length).unwrap_or_default()
    }

    fn keep(&self, tree: TreeId, kept: Kept) {
        let (trees, bytes) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if kept.checkpoints.is_empty() && kept.tip.length == 0 {
            return;
        }
        *bytes += kept.bytes();
        // Ids are hashes, so the next one is as good as a random one.
        while *bytes > KEPT_BYTES
            && let Some(next) = trees.range(tree..).chain(&*trees).map(|(tree, _)| *tree).next()
        {
            *bytes -= trees.remove(&next).map_or(0, |other| other.bytes());
        }
        *bytes -= trees.insert(tree, kept).map_or(0, |other| other.bytes());
    }
}

/// A change that may have to be replayed.
struct Item {
    id: ChangeId,
    parents: Heads,
    source: Source,
}

enum Source {
    /// With its ordinal.
    Stored(u64, Offset, Option<Box<Change>>),
    Queued(Seq),
}

/// One read of a tree's value.
pub(crate) struct Merge<'a> {
    pub space: &'a Space,
    pub core: &'a Core,
    pub ty: &'a TypeName,
    pub tree: TreeId,
    pub tip: &'a Tip,
}

impl Merge<'_> {
    /// The value at the readable `heads`.
    pub fn at(&self, heads: &Heads) -> Result<Merged> {
        if !self.core.store.is_indexed(self.tip) {
            let stored = self.core.store.history(self.space.id, self.ty, self.tree, self.tip);
            let (mut items, mut room_bytes) = (self.queued().collect::<Vec<_>>(), AT_HAND_BYTES);
            for stored in stored {
                items.push(Item::stored(0, stored?, &mut room_bytes));
            }
            let mut merged = Merged::default();
            for item in self.ordered(items.iter().collect(), None, heads)? {
                self.apply(&mut merged, item)?;
            }
            return Ok(merged);
        }
        let mut kept = self.core.checkpoints.take(self.tree, self.tip);
        while self.take_stage(&mut kept)? {}
        kept.tip = Tip { heads: Heads::default(), ..*self.tip };
        let (merged, _) = self.advance(&mut kept, Some(heads))?;
        self.core.checkpoints.keep(self.tree, kept);
        Ok(merged)
    }

    /// Merges one stage of a long history, unless no more than that is left. Gives the changes left after it, or else 0.
    pub fn prepare(&self) -> Result<u64> {
        if !self.core.store.is_indexed(self.tip) {
            return Ok(0);
        }
        let mut kept = self.core.checkpoints.take(self.tree, self.tip);
        let left = if self.take_stage(&mut kept)? { self.tip.length - kept.tip.length } else { 0 };
        self.core.checkpoints.keep(self.tree, kept);
        Ok(left)
    }

    /// Returns false if the next stage is the last, which it leaves.
    fn take_stage(&self, kept: &mut Kept) -> Result<bool> {
        let (length, stage) = (kept.stage_end(), kept.stage_end() - kept.tip.length);
        if length >= self.tip.length {
            return Ok(false);
        }
        kept.tip = Tip { length, edition: self.tip.edition, ..Tip::default() };
        let (_, replayed) = self.advance(kept, None)?;
        // So no more is replayed again than is replayed for the first time.
        kept.stage = if replayed > 2 * stage { replayed } else { 0 };
        Ok(true)
    }

    fn queued(&self) -> impl Iterator<Item = Item> {
        let queued = self.space.outbox.of_tree(self.tree).filter(|(_, queued)| queued.overlaid);
        queued.map(|(seq, queued)| Item { id: queued.id, parents: queued.parents.clone(), source: Source::Queued(seq) })
    }

    fn stored(&self, ordinals: Range<u64>, room_bytes: &mut u64) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        while let next = ordinals.start + items.len() as u64
            && next < ordinals.end
        {
            let (name, since) = ((self.space.id, self.ty, self.tree), Since::Changes(next..ordinals.end));
            let changes = self.core.store.changes_since(name, self.tip, &since, READ_BYTES)?.changes;
            if changes.is_empty() {
                return Err(Error::Damaged);
            }
            items.extend((next..).zip(changes).map(|(ordinal, stored)| Item::stored(ordinal, stored, room_bytes)));
        }
        Ok(items)
    }

    /// Merges the history as far as `kept.tip`, with the queued changes if it is to reach `heads`, from the newest
    /// checkpoint that holds. Leaves new checkpoints, and says how many changes it replayed.
    fn advance(&self, kept: &mut Kept, heads: Option<&Heads>) -> Result<(Merged, u64)> {
        let mut items: VecDeque<_> = self.queued().take_while(|_| heads.is_some()).collect();
        let (mut unread, mut room_bytes, no_heads) = (kept.tip.length, AT_HAND_BYTES, Heads::default());
        loop {
            let base = kept.checkpoints.last();
            let stored = base.map_or(0, |base| base.stored).min(unread);
            let older = self.stored(stored + 1..std::mem::replace(&mut unread, stored) + 1, &mut room_bytes)?;
            older.into_iter().rev().for_each(|item| items.push_front(item));
            let rest = items.iter().filter(|item| base.is_none_or(|base| !base.later.contains(&item.id))).collect();
            let order = match self.ordered(rest, base, heads.unwrap_or(&no_heads)) {
                Err(_) if base.is_some() => {
                    kept.checkpoints.pop();
                    continue;
                }
                order => order?,
            };
            let mut merged = base.map(|base| base.merged.clone()).unwrap_or_default();
            let stored_steps = order.iter().take_while(|item| matches!(item.source, Source::Stored(..))).count();
            let mut places = Vec::new();
            for back in std::iter::successors(Some(UNSETTLED), |back| Some(back * SPACING)) {
                let Some(place) = order.len().checked_sub(back) else { break };
                places.push(place.min(stored_steps));
            }
            for (place, item) in order.iter().enumerate() {
                if place > 0 && places.contains(&place) {
                    kept.checkpoints.push(Checkpoint::new(&merged, &items, &order[place..], kept.tip.length));
                }
                self.apply(&mut merged, item)?;
            }
            kept.thin();
            return Ok((merged, order.len() as u64));
        }
    }

    /// Puts the changes that `base` lacks in replay order. Fails if they cannot follow it, or do not reach `heads`.
    fn ordered<'i>(&self, mut rest: Vec<&'i Item>, base: Option<&Checkpoint>, heads: &Heads) -> Result<Vec<&'i Item>> {
        let mut ids = HashSet::default();
        rest.retain(|item| ids.insert(item.id));
        let is_here = |id: &ChangeId| ids.contains(id) || *id == self.tree.as_change();
        let follows = match base {
            Some(base) => {
                rest.iter().all(|item| item.parents.iter().any(|id| ids.contains(id)) || base.ready.contains(&item.id))
            }
            // Damage can take the content from under unsaved changes.
            None => rest.iter().flat_map(|item| item.parents.iter()).chain(heads.iter()).all(is_here),
        };
        if !follows {
            return Err(Error::Damaged);
        }
        Ok(replay_order(rest.iter().map(|item| (item.id, &item.parents))).into_iter().map(|at| rest[at]).collect())
    }

    fn apply(&self, merged: &mut Merged, item: &Item) -> Result<()> {
        let (space, store) = (self.space, &self.core.store);
        let change = match &item.source {
            Source::Stored(.., Some(change)) => &**change,
            Source::Stored(_, offset, None) => &store.read_change(space.id, self.ty, self.tree, *offset)?.change,
            Source::Queued(seq) => &read_record(store, space.id, *seq)?.change,
        };
        match change.kind {
            Kind::Tombstone => (merged.value, merged.deleted) = (Json::Null, true),
            Kind::Opaque => merged.opaque = Some(item.id),
            Kind::Patch if merged.deleted => {}
            Kind::Patch => {
                let bytes = space.open_payload(self.core, self.ty, change)?.into_bytes()?;
                parse_patch(&bytes).into_iter().for_each(|patch| merge_patch(&mut merged.value, patch));
            }
        }
        Ok(())
    }
}

impl Item {
    /// Keeps the change at hand if there is room.
    fn stored(ordinal: u64, StoredChange { offset, end, change }: StoredChange, room_bytes: &mut u64) -> Self {
        let (id, parents) = (change.id(), change.parents.clone());
        *room_bytes = room_bytes.saturating_sub(end.saturating_sub(offset) + size_of::<Change>() as u64);
        Self { id, parents, source: Source::Stored(ordinal, offset, (*room_bytes > 0).then(|| change.into())) }
    }

    fn ordinal(&self) -> Option<u64> {
        if let Source::Stored(ordinal, ..) = self.source { Some(ordinal) } else { None }
    }
}

impl Checkpoint {
    /// `merged` has all of a history of this `length` but `rest`. `items` has all from the first of those on.
    fn new(merged: &Merged, items: &VecDeque<Item>, rest: &[&Item], length: u64) -> Self {
        let ids: HashSet<_> = rest.iter().map(|item| item.id).collect();
        let stored = rest.iter().filter_map(|item| item.ordinal()).min().map_or(length, |first| first - 1);
        let later = items.iter().filter(|item| item.ordinal() > Some(stored) && !ids.contains(&item.id));
        let ready = rest.iter().filter(|item| !item.parents.iter().any(|id| ids.contains(id)));
        let (later, ready): (HashSet<_>, HashSet<_>) =
            (later.map(|item| item.id).collect(), ready.map(|item| item.id).collect());
        // A value takes several times the memory of its text.
        let bytes = size_of::<Self>() + 4 * merged.value.to_string().len() + 64 * (later.len() + ready.len());
        Self { merged: merged.clone(), stored, later, ready, bytes }
    }
}
