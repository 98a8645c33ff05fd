//! A tree's readable history in replay order, and its value.
//!
//! Histories are chains that can only be walked from the end. What a walk of a long one has found is kept, so that
//! paging through it, or reading it again after an edit, does not walk it again. Payloads are always read from the disk.

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard, PoisonError},
};

use foldhash::HashMap;
use instep_model::{Change, ChangeId, Heads, Json, Kind, TreeId, TypeName, merge_patch, parse_patch, replay_order};
use instep_store::{Offset, Stub};

use crate::{Error, Result, core::Core, outbox::read_record, space::Space};

/// A history of this many changes is long.
const LONG: usize = 128;
/// The most changes, over all kept histories. The last one read is kept whatever its length.
const KEPT_CHANGES: usize = 32_768;
/// The value is kept as of this many changes before the end, since concurrent edits reorder the last few.
const UNSETTLED: usize = 64;
/// A walk keeps this many of the newest changes for the read that it serves.
const AT_HAND: usize = LONG;

/// The value after the first `changes` of a history.
#[derive(Debug, Default, Clone)]
pub(crate) struct Merged {
    changes: usize,
    pub value: Json,
    pub deleted: bool,
}

#[derive(Debug, Default)]
struct Walked {
    tree: TreeId,
    /// Where the held content ended when `stored` was brought up to date.
    last: Option<Offset>,
    stored: HashMap<ChangeId, (Offset, Heads)>,
    /// The readable heads that `order` is for.
    heads: Heads,
    order: Vec<ChangeId>,
    settled: Merged,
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
        let size = |walked: &Walked| walked.stored.len().max(walked.order.len());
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
pub(crate) struct Replay<'a> {
    space: &'a Space,
    core: &'a Core,
    ty: &'a TypeName,
    walked: Walked,
    at_hand: HashMap<ChangeId, Change>,
}

impl Drop for Replay<'_> {
    fn drop(&mut self) {
        self.core.long_histories.keep(std::mem::take(&mut self.walked));
    }
}

impl<'a> Replay<'a> {
    /// Walks whatever of the held content has not been walked before.
    pub fn new(space: &'a Space, core: &'a Core, ty: &'a TypeName, tree: TreeId, stub: Option<&Stub>) -> Result<Self> {
        let (mut walked, mut at_hand) = (core.long_histories.take(tree), HashMap::default());
        let last = stub.and_then(|stub| stub.held.last);
        let (mut newer, mut is_extension) = (Vec::new(), last.is_some() && last == walked.last);
        let unwalked = stub.filter(|_| !is_extension).into_iter();
        for stored in unwalked.flat_map(|stub| core.store.history(space.id, ty, tree, &stub.held)) {
            let stored = stored?;
            is_extension = Some(stored.offset) == walked.last;
            if is_extension {
                break;
            }
            newer.push((stored.change.id(), (stored.offset, stored.change.parents.clone())));
            if at_hand.len() < AT_HAND {
                at_hand.insert(stored.change.id(), stored.change);
            }
        }
        if !is_extension && walked.last.is_some() {
            walked = Walked { tree, ..Walked::default() };
        }
        walked.stored.extend(newer);
        walked.last = last;
        Ok(Self { space, core, ty, walked, at_hand })
    }

    /// A held or queued change of the tree.
    pub fn change(&mut self, id: ChangeId) -> Result<Option<Change>> {
        let (space, store, tree) = (self.space, &self.core.store, self.walked.tree);
        Ok(match (self.at_hand.remove(&id), self.walked.stored.get(&id), space.outbox.find(&id)) {
            (Some(change), ..) => Some(change),
            (_, Some((offset, _)), _) => Some(store.read_change(space.id, self.ty, tree, *offset)?.change),
            (.., Some((seq, queued))) if queued.tree == tree => Some(read_record(store, space.id, seq)?.change),
            _ => None,
        })
    }

    /// The changes up to the readable `heads`, in replay order.
    pub fn order(&mut self, heads: &Heads) -> Result<&[ChangeId]> {
        let walked = &mut self.walked;
        if walked.heads != *heads {
            let queued = self.space.outbox.of_tree(walked.tree).filter(|(_, queued)| queued.overlaid);
            let mut changes: HashMap<_, _> = queued.map(|(_, queued)| (queued.id, &queued.parents)).collect();
            changes.extend(walked.stored.iter().map(|(id, (_, parents))| (*id, parents)));
            // Damage can take the content from under unsaved changes.
            let is_here = |id: &ChangeId| changes.contains_key(id) || *id == walked.tree.as_change();
            if !changes.values().flat_map(|parents| parents.iter()).chain(heads.iter()).all(is_here) {
                return Err(Error::Damaged);
            }
            let changes = Vec::from_iter(changes);
            let order: Vec<_> = replay_order(changes.iter().copied()).into_iter().map(|at| changes[at].0).collect();
            if !order.starts_with(&walked.order[..walked.settled.changes]) {
                walked.settled = Merged::default();
            }
            (walked.order, walked.heads) = (order, heads.clone());
        }
        Ok(&walked.order)
    }

    /// The value at the readable `heads`.
    pub fn merge(&mut self, heads: &Heads) -> Result<Merged> {
        let changes = self.order(heads)?.len();
        let mut merged = self.walked.settled.clone();
        while merged.changes < changes && !merged.deleted {
            if changes >= LONG && merged.changes + UNSETTLED == changes {
                self.walked.settled = merged.clone();
            }
            let change = self.change(self.walked.order[merged.changes])?.ok_or(Error::Damaged)?;
            match change.kind {
                Kind::Tombstone => (merged.value, merged.deleted) = (Json::Null, true),
                Kind::Opaque => {}
                Kind::Patch => {
                    let bytes = self.space.open_payload(self.core, self.ty, &change)?.into_bytes()?;
                    parse_patch(&bytes).into_iter().for_each(|patch| merge_patch(&mut merged.value, patch));
                }
            }
            merged.changes += 1;
        }
        Ok(merged)
    }
}
