//! Trees that the cluster has lost, and what the operator is told of those and of the device's own changes.

use instep_model::{TreeId, TypeName};
use instep_wire::{DeviceReport, TreeRef};

use super::Local;
use crate::{Result, core::Core, trees::Move};

impl Local {
    /// Takes a tree that the cluster lacks out of the index. Whatever the device has of its content is offered again, and
    /// otherwise it counts as lost.
    pub fn drop_lost_tree(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId) -> Result<()> {
        let mut was_alive = false;
        if let Some(mut stub) = self.trees.look_up(core, ty, TreeRef::Id(tree))? {
            was_alive = !stub.known.has_purge_of(tree);
            self.rescue(core, ty, &mut stub)?;
            // The node has nothing of the tree, so there is no need to ask which parents it lacks.
            let lost = self.loose_ends(core, tree);
            self.list_orphans(core, tree, &lost)?;
        }
        self.move_heads(core, ty, Move::Remove(tree))?;
        let is_offered_again = self.outbox.of_tree(tree).next().is_some();
        if was_alive && !is_offered_again && !ty.is_members() {
            self.trees.note_lost(core, ty, tree)?;
        }
        Ok(())
    }

    pub fn report(&self) -> DeviceReport {
        DeviceReport {
            unsaved: self.outbox.unsaved.len() as u64,
            refused: self.refused.changes.len() as u64,
            refused_after_restore: self.refused.once_saved,
            lost_objects: self.trees.lost_count(),
        }
    }
}
