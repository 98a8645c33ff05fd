//! The one way out of the outbox, for a change that is saved or refused, and what that does to its batch.

use super::{Notice, Seq};
use crate::{Result, core::Core, outbox::Local};

impl Local {
    /// Takes a change and its record out of the outbox. Its tree's overlay is left to the caller.
    pub(super) fn unqueue(&mut self, core: &mut Core, seq: Seq) -> Result<()> {
        let (last, outbox) = (self.outbox.batches.last_of(seq), &mut self.outbox);
        // Without their batch, its tree's other changes may need no verdict, and can leave in the same step.
        if let Some((_, queued)) = outbox.batches.get(last).zip(outbox.changes.get(&seq)) {
            let is_of_tree = |mate: &Seq| outbox.changes.get(mate).is_some_and(|mate| mate.tree == queued.tree);
            for it in Vec::from_iter(outbox.members(last).filter(is_of_tree)) {
                outbox.note_proof(it);
            }
        }
        self.dissolve(core, last)?;
        self.outbox.notify(Notice::Gone(seq));
        self.outbox.remove(&mut core.store, self.id, seq)
    }

    /// [`Local::unqueue`], for a change that the index does not cover.
    pub(super) fn take_back(&mut self, core: &mut Core, seq: Seq) -> Result<()> {
        if let Some(tree) = self.outbox.changes.get(&seq).map(|queued| queued.tree) {
            self.outbox.upset(tree);
        }
        *core.taken_back.entry(self.id).or_default() += 1;
        self.unqueue(core, seq)
    }

    /// Lets each change of a batch stand alone. They have waited under the batch's name, for a verdict that will not come
    /// now, so those that are unsaved are offered again.
    pub(super) fn dissolve(&mut self, core: &mut Core, last: Seq) -> Result<()> {
        self.outbox.notify(Notice::NeedsNoVerdict(last));
        let members = self.outbox.batches.get(last).into_iter().flat_map(|_| self.outbox.members(last));
        for seq in Vec::from_iter(members.filter(|seq| self.outbox.unsaved.contains(seq))) {
            self.outbox.notify(Notice::NeedsVerdict(seq));
        }
        self.outbox.batches.dissolve(&mut core.store, self.id, last)
    }
}
