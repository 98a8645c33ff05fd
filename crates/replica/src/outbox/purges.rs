//! The trees whose purges the device has to ask for, and what it does with one that comes ahead of the feed.
//!
//! Such a purge waits in the outbox, as any fetched change does, until the index has its head.

use std::{collections::BTreeSet, ops::Bound};

use instep_model::TreeId;
use instep_wire::Record;

use super::{Local, RefusedList};
use crate::{
    Result,
    core::{Core, Purpose},
    meta::Table,
};

/// How many trees of the refused list one turn looks at.
const SLICE_TREES: usize = 64;

#[derive(Debug, Default)]
pub(super) struct AwaitedPurges {
    trees: BTreeSet<TreeId>,
    /// Those whose answers the open commit acts on.
    answered: Vec<TreeId>,
    /// The last tree of the refused list that has been looked at, and whether that was the last of all.
    reviewed: Option<TreeId>,
    has_reviewed_all: bool,
}

impl AwaitedPurges {
    pub fn add(&mut self, tree: TreeId) {
        self.trees.insert(tree);
    }

    /// Has all of the refused list looked at again, as after opening.
    pub fn review_again(&mut self) {
        self.reviewed = None;
        self.has_reviewed_all = false;
    }

    pub fn commit(&mut self) {
        self.answered.clear();
    }

    pub fn roll_back(&mut self) {
        self.trees.extend(self.answered.drain(..));
    }
}

impl Local {
    pub fn awaited_purges(&self) -> impl Iterator<Item = TreeId> {
        self.purges.trees.iter().copied()
    }

    pub fn end_wait_for_purge(&mut self, tree: TreeId) {
        self.purges.answered.extend(self.purges.trees.take(&tree));
    }

    /// Whether the cluster has shown a tree as erased, so that each owner has its purge or soon will.
    pub fn has_erased_head(&self, core: &Core, tree: TreeId) -> bool {
        matches!(self.locate(core, tree), Ok((_, Some(stub))) if stub.known.has_purge_of(tree))
    }

    /// Looks for erased trees in the outbox, whose purges an earlier opening may have been waiting for.
    pub(super) fn recall_erased_heads(&mut self) {
        let erased = self.outbox.trees.iter().filter(|(tree, edited)| edited.overlay.indexed.has_purge_of(**tree));
        self.maybe_erased.extend(erased.map(|(tree, _)| *tree));
    }

    /// Looks for erased trees in a slice of the refused list.
    pub fn review_refused(&mut self, core: &mut Core) {
        self.purges.has_reviewed_all |= self.refused.changes.is_empty();
        if self.purges.has_reviewed_all {
            return;
        }
        for _ in 0..SLICE_TREES {
            self.purges.reviewed =
                self.refused.next_tree(self.purges.reviewed.map_or(Bound::Unbounded, Bound::Excluded));
            let Some(tree) = self.purges.reviewed else {
                self.purges.has_reviewed_all = true;
                break;
            };
            // Even an object that no node has had can have been erased, since a purge takes only the root.
            if self.has_expired_writes(core, tree) {
                self.purges.add(tree);
            } else {
                self.maybe_erased.insert(tree);
            }
        }
        core.clock.again();
    }

    /// Whether a tree with refused changes is in a period that has expired, whatever they were refused for.
    pub(super) fn has_expired_writes(&self, core: &Core, tree: TreeId) -> bool {
        let first = self.refused.of_tree(tree).next().filter(|_| !self.trees.members().retentions().is_empty());
        let stored = first.and_then(|id| Table::Refused.get(&core.store, self.id, &id.0).ok());
        let record = stored.and_then(|stored| RefusedList::decode(&stored, self.id).ok());
        record.is_some_and(|(_, record, _)| self.trees.has_expired(&record.ty))
    }

    /// Takes a node's word that a tree is erased, which is reason enough to ask for its purge.
    pub fn note_listed_purge(&mut self, core: &Core, tree: TreeId) {
        let may_have_content = || match self.locate(core, tree) {
            Ok((ty, Some(stub))) if self.trees.wants(&ty, tree) => !stub.held.heads.has_purge_of(tree),
            Ok((ty, Some(stub))) => core.store.has_strays(self.id, &ty) && !stub.known.has_purge_of(tree),
            _ => false,
        };
        let has_writes = self.refused.has_tree(tree) || self.outbox.trees.contains_key(&tree);
        if self.outbox.find(&tree.erased_head()).is_none() && (has_writes || may_have_content()) {
            self.purges.add(tree);
        }
    }

    /// Gives up all of a tree in the open commit, for its checked purge.
    pub fn take_purge(&mut self, core: &mut Core, purge: &Record) -> Result<()> {
        let (ty, tree) = (&purge.ty, purge.change.tree());
        core.txn.set_purpose(Purpose::Clearing);
        if self.trees.has_expired(ty) {
            return self.drop_erased_writes(core, &[tree]);
        }
        let stub = core.store.stub(self.id, ty, tree)?;
        let is_held = stub.as_ref().is_some_and(|stub| stub.held.heads.has_purge_of(tree));
        if !is_held && self.outbox.find(&purge.change.id()).is_none() {
            self.queue_fetched(core, purge)?;
            self.change_trees(core, |trees, core| trees.erase_ahead_of_feed(core, ty, tree, stub))?;
        }
        self.drop_erased_writes(core, &[tree])
    }

    /// Takes a node's word that a tree was erased before it expired. The purge has expired with it, and the signed cutoff
    /// stands in for that: no such write can ever be saved.
    pub fn drop_if_expired(&mut self, core: &mut Core, tree: TreeId) -> Result<()> {
        if !self.has_expired_writes(core, tree) {
            return Ok(());
        }
        core.txn.set_purpose(Purpose::Clearing);
        self.drop_erased_writes(core, &[tree])
    }
}
