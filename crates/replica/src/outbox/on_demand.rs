//! On-demand types, whose trees are kept while they are pinned or have writes in the outbox.
//!
//! Nothing is stored for the second reason: it follows from the outbox. The commit that takes a tree's last write out
//! also drops its content, so no crash leaves content that nothing keeps.

use instep_model::{TreeId, TypeName};
use instep_store::Stub;

use super::{Local, Outbox, overlaid::ENTRY_MAY_BE_LOST, remove_payload};
use crate::{Error, Result, core::Core};

impl Outbox {
    /// Whether a tree has a queued change that was not fetched.
    pub(super) fn is_written(&self, tree: TreeId) -> bool {
        self.of_tree(tree).rev().any(|(_, queued)| !queued.is_fetched)
    }
}

impl Local {
    /// Fails unless an object that exists may be changed, as far as the selection goes.
    pub(super) fn check_kept(&self, ty: &TypeName, tree: TreeId) -> Result<()> {
        if self.trees.wants(ty, tree) { Ok(()) } else { Err(Error::TypeNotSelected(ty.plain())) }
    }

    /// The same for a put, which starts its object again if that is not held.
    pub(super) fn check_put(&self, core: &Core, ty: &TypeName, tree: TreeId) -> Result<()> {
        if self.trees.may_have_lost_entries(core, ty) && core.store.stub(self.id, ty, tree)?.is_none() {
            return Err(ENTRY_MAY_BE_LOST);
        }
        let may_be_skipped = self.trees.is_on_demand(ty) && core.store.stub(self.id, ty, tree)?.is_some();
        if may_be_skipped { self.check_kept(ty, tree) } else { Ok(()) }
    }

    /// Keeps a tree that has a queued write, if its type is on demand. It has no `stub` if it is only in the outbox.
    pub(super) fn keep_written(&mut self, ty: &TypeName, tree: TreeId, stub: Option<&Stub>) {
        if !self.trees.is_on_demand(ty) || self.trees.wants(ty, tree) {
            return;
        }
        self.trees.keep_for_writes(ty, tree, stub);
        if stub.is_some() {
            self.reclaim.interrupt();
        }
    }

    /// Makes a tree a stub, in the open commit, if it was kept only for writes that have now left the outbox.
    pub(super) fn release_if_done(
        &mut self,
        core: &mut Core,
        ty: &TypeName,
        tree: TreeId,
        stub: Option<&Stub>,
    ) -> Result<()> {
        if self.trees.pins().is_for_writes(tree) && !self.outbox.is_written(tree) {
            let left = self.trees.release(core, ty, tree, stub)?;
            self.note_unpinned(ty, tree, &left);
        }
        Ok(())
    }

    /// Removes the payloads of the trees that wait only for the index to cover them, since its heads may need that room.
    /// Those trees are pending until then.
    pub(super) fn free_saved_on_demand(&mut self, core: &mut Core, trees: impl Iterator<Item = TreeId>) {
        for tree in trees.filter(|tree| self.trees.pins().is_for_writes(*tree)) {
            let is_saved = self.outbox.of_tree(tree).all(|(seq, _)| !self.outbox.unsaved.contains(&seq));
            if is_saved && self.outbox.trees[&tree].overlay.stored_to.is_none() {
                for key in self.outbox.of_tree(tree).filter_map(|(_, queued)| queued.large.as_deref()) {
                    remove_payload(core, key);
                }
                self.outbox.upset(tree);
                self.has_moved = true;
            }
        }
        self.must_reload |= self.refresh_overlays(core, false).is_err();
    }
}
