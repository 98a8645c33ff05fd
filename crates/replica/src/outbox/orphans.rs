//! Changes of this device whose parents a restore has lost.
//!
//! Only the lost parent shows what such a change follows, so laying it over the node's heads could set it beside its own
//! ancestor. It goes to the refused list with the heads that lose its parent, unless it is there already, and no retry
//! takes it off before that parent turns up.

use std::collections::BTreeSet;

use instep_model::{ChangeId, SpaceId, TreeId};
use instep_store::device::Store;

use super::{Local, Reason, RefusedList, Seq};
use crate::{
    Result,
    core::Core,
    meta::{self, Table},
};

/// A change, and a parent of it that only the cluster can have.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Descent {
    pub child: ChangeId,
    pub parent: ChangeId,
}

/// The parents that a node has been seen to lack, and that none has shown since.
#[derive(Debug, Default)]
pub(super) struct MissingParents {
    by_id: foldhash::HashMap<ChangeId, TreeId>,
    by_tree: BTreeSet<(TreeId, ChangeId)>,
}

impl MissingParents {
    pub fn load(store: &Store, space: SpaceId) -> Result<Self> {
        let mut missing = Self::default();
        for entry in Table::LostParents.scan(store, space) {
            let (name, value) = entry?;
            if let (Ok(id), Ok(tree)) = (name.try_into().map(ChangeId), meta::decode(&value)) {
                missing.by_id.insert(id, tree);
                missing.by_tree.insert((tree, id));
            }
        }
        Ok(missing)
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn has(&self, id: &ChangeId) -> bool {
        self.by_id.contains_key(id)
    }

    /// Those of the trees from `first` on, in order.
    pub fn from(&self, first: TreeId) -> impl Iterator<Item = (TreeId, ChangeId)> {
        self.by_tree.range((first, ChangeId([0; 32]))..).copied()
    }

    fn add(&mut self, store: &mut Store, space: SpaceId, tree: TreeId, id: ChangeId) -> Result<()> {
        self.by_id.insert(id, tree);
        self.by_tree.insert((tree, id));
        Table::LostParents.put(store, space, &id.0, &tree)
    }

    /// Takes in that the cluster has a change.
    pub fn remove(&mut self, store: &mut Store, space: SpaceId, id: ChangeId) -> Result<()> {
        let Some(tree) = self.by_id.remove(&id) else { return Ok(()) };
        self.by_tree.remove(&(tree, id));
        Table::LostParents.remove(store, space, &id.0)
    }
}

impl super::Outbox {
    /// Whether any queued change of a tree does not extend its held content.
    pub fn has_detached(&self, tree: TreeId) -> bool {
        self.trees.get(&tree).is_some_and(|edited| edited.detached > 0)
    }
}

impl Local {
    /// Where a tree's refused changes, and the queued ones that do not extend its content, follow what only the cluster can have.
    pub fn loose_ends(&self, core: &Core, tree: TreeId) -> Vec<Descent> {
        let detached = self.outbox.of_tree(tree).filter(|(_, queued)| !queued.overlaid);
        let queued = detached.map(|(_, queued)| (queued.id, queued.parents.clone()));
        // One that cannot be read cannot be retried either.
        let listed = self.refused.of_tree(tree).filter_map(|id| RefusedList::read(&core.store, self.id, id).ok());
        let is_here = |id: &ChangeId| {
            *id == tree.as_change() || self.outbox.find(id).is_some() || self.refused.changes.contains_key(id)
        };
        let mut ends = Vec::new();
        for (child, parents) in queued.chain(listed.map(|record| (record.change.id(), record.change.parents.clone()))) {
            ends.extend(parents.iter().filter(|parent| !is_here(parent)).map(|&parent| Descent { child, parent }));
        }
        ends
    }

    /// Takes in the parents of a tree that a node has just been seen to lack, but for those that have been rescued meanwhile.
    pub fn list_orphans(&mut self, core: &mut Core, tree: TreeId, lost: &[Descent]) -> Result<()> {
        let mut orphans = Vec::new();
        for descent in lost.iter().filter(|it| self.outbox.find(&it.parent).is_none()) {
            self.refused.missing.add(&mut core.store, self.id, tree, descent.parent)?;
            orphans.extend(self.outbox.find(&descent.child).map(|(seq, _)| seq));
        }
        if orphans.is_empty() { Ok(()) } else { self.refuse(core, orphans, Reason::ParentLost) }
    }

    /// Takes in that a fetched change, which a restore has lost, cannot be saved again. It is no write of this device, so it is
    /// not listed, and is a lost parent to those that are.
    pub(super) fn give_up_fetched(&mut self, core: &mut Core, seq: Seq) -> Result<()> {
        let super::Queued { id, tree, large, .. } = &self.outbox.changes[&seq];
        if self.refused.has_tree(*tree) || self.outbox.children_of(id).any(|(_, child)| !child.is_fetched) {
            self.refused.missing.add(&mut core.store, self.id, *tree, *id)?;
        }
        self.reclaim.note_payload(large.as_deref());
        self.trees.note_changed(&self.outbox.trees[tree].ty, *tree);
        self.has_moved = true;
        Ok(())
    }

    /// Whether a parent of a queued change is still missing.
    pub(super) fn is_orphan(&self, seq: Seq) -> bool {
        self.outbox.changes[&seq]
            .parents
            .iter()
            .any(|id| self.refused.missing.has(id) && self.outbox.find(id).is_none())
    }
}
