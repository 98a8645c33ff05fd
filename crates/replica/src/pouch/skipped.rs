//! Finding out that a shared edit of a skipped object is saved. New heads may follow that edit or lie beside it, and only a node can
//! tell which.

use std::collections::HashSet;

use super::{Pouch, judging::Outline};
use crate::{Result, core::Core, outbox::Local};

impl Pouch {
    /// Picks a colleague's statement whose object has moved since it was last known to be unsaved. A batch is saved whole and after
    /// its parents, so only the first change of the first statement in a line is asked about.
    pub(super) fn choose_question(&mut self, core: &Core, local: &Local) -> Result<()> {
        if self.question.is_some() {
            return Ok(());
        }
        let shared = HashSet::<_>::from_iter(self.kept.values().flat_map(|kept| &kept.changes).map(|it| it.id));
        let (me, mut moved) = (core.config.key.id(), Vec::new());
        for (number, kept) in self.kept.iter().filter(|(_, kept)| kept.author != me) {
            let Some(Outline { ty, tree, parents, .. }) = kept.changes.first() else { continue };
            if local.trees().wants(ty, *tree) || parents.iter().any(|parent| shared.contains(parent)) {
                continue;
            }
            let heads = core.store.stub(local.id(), ty, *tree)?.map(|stub| stub.known);
            let heads = heads.filter(|heads| *heads != kept.unsaved_at && heads.difference(parents).next().is_some());
            moved.extend(heads.map(|heads| (*number, heads)));
        }
        // They take turns, so that a busy object does not keep the others from being asked about.
        self.question = moved.into_iter().min_by_key(|(number, _)| (*number <= self.last_asked, *number));
        Ok(())
    }

    /// Follows the open question. `ask` puts it to a node, and says false once that has denied it.
    pub fn pursue_question(&mut self, core: &mut Core, ask: impl FnOnce(&mut Core, &Outline) -> bool) {
        let Some((number, heads)) = self.question.take() else { return };
        if let Some(kept) = self.kept.get_mut(&number) {
            if core.lately_saved.object_of(self.space, kept.changes[0].id).is_some() {
                self.remove(core, number);
            } else if ask(core, &kept.changes[0]) {
                self.question = Some((number, heads));
                return;
            } else {
                kept.unsaved_at = heads;
            }
        }
        self.last_asked = number;
        self.sweep_again();
        core.clock.again();
    }
}
