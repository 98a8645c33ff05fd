//! Queued changes whose parents a restore has lost.
//!
//! Only the lost parent shows what such a change follows, so laying it over the node's heads could set it beside its own
//! ancestor. It goes to the refused list with the heads that lose its parent, and stays there until that turns up.

use instep_model::{ChangeId, TreeId};

use super::{Reason, Seq};
use crate::{
    Result,
    core::Core,
    meta::{Table, undamaged},
    outbox::Local,
};

/// A queued change, and a parent of it that is neither queued nor known to be held.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Descent {
    pub child: ChangeId,
    pub parent: ChangeId,
}

impl Descent {
    fn name(self) -> Vec<u8> {
        [self.parent.0, self.child.0].concat()
    }
}

impl super::Outbox {
    /// Whether any queued change of a tree does not extend its held content.
    pub fn has_detached(&self, tree: TreeId) -> bool {
        self.trees.get(&tree).is_some_and(|edited| edited.detached > 0)
    }

    /// Where those changes follow others that only the cluster can have.
    pub fn loose_ends(&self, tree: TreeId) -> impl Iterator<Item = Descent> {
        let detached = self.of_tree(tree).filter(|(_, queued)| !queued.overlaid);
        let descents =
            detached.flat_map(|(_, it)| it.parents.iter().map(|parent| Descent { child: it.id, parent: *parent }));
        descents.filter(move |it| it.parent != tree.as_change() && self.find(&it.parent).is_none())
    }
}

impl Local {
    /// Lists the changes whose parents a node has just been seen to lack, unless those have been rescued meanwhile.
    pub fn list_orphans(&mut self, core: &mut Core, lost: &[Descent]) -> Result<()> {
        let mut orphans = Vec::new();
        for descent in lost.iter().filter(|it| self.outbox.find(&it.parent).is_none()) {
            Table::LostParents.put(&mut core.store, self.id, &descent.name(), &())?;
            self.refused.note_lost(core.config.map.era(), descent.parent);
            orphans.extend(self.outbox.find(&descent.child).map(|(seq, _)| seq));
        }
        if orphans.is_empty() { Ok(()) } else { self.refuse(core, orphans, Reason::ParentLost) }
    }

    /// Whether a queued change was listed for a parent that is still missing.
    pub(super) fn is_orphan(&self, core: &Core, seq: Seq) -> Result<bool> {
        let queued = &self.outbox.changes[&seq];
        for &parent in queued.parents.iter().filter(|parent| self.outbox.find(parent).is_none()) {
            let key = Table::LostParents.key(self.id, &Descent { child: queued.id, parent }.name());
            if undamaged(core.store.meta(&key))?.flatten().is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes in that the cluster has a change that it had lost.
    pub(super) fn note_parent_found(&self, core: &mut Core, parent: ChangeId) -> Result<()> {
        let names = Table::LostParents.scan_from(&core.store, self.id, &parent.0).map(|entry| Ok(entry?.0));
        let is_its_own = |name: &Result<Vec<u8>>| name.as_ref().map_or(true, |name| name.starts_with(&parent.0));
        for name in names.take_while(is_its_own).collect::<Result<Vec<_>>>()? {
            Table::LostParents.remove(&mut core.store, self.id, &name)?;
        }
        Ok(())
    }
}
