//! The check that no refused change is ever on a node's disk, unless its refusal is in doubt or its app retries it.

use instep_model::ChangeId;
use instep_replica::SaveState;

use crate::{Host, World};

impl World {
    /// Whether its author says that a change is refused, and not in doubt.
    pub fn is_refused_for_certain(&self, change: ChangeId) -> bool {
        matches!(self.state_at_author(change), Some(SaveState::Refused(refusal)) if !refusal.in_doubt)
    }

    /// Whether its author says that a change is refused, but in doubt.
    pub fn is_in_doubt(&self, change: ChangeId) -> bool {
        matches!(self.state_at_author(change), Some(SaveState::Refused(refusal)) if refusal.in_doubt)
    }

    fn state_at_author(&self, change: ChangeId) -> Option<SaveState> {
        let author = self.record.changes.get(&change)?.author;
        self.try_replica(author.host)?.save_state(author.space, change).ok()
    }

    /// Takes in a device's event, which a retry may have overtaken. Whoever forges its verdicts can mislead it.
    pub(crate) fn note_refused(&mut self, change: ChangeId) {
        let is_lied_to = |world: &Self| world.wiretap.lies.contains_key(&world.record.changes[&change].author.host);
        if self.is_refused_for_certain(change) && !is_lied_to(self) {
            self.record.refused.insert(change);
            self.check_on_no_disk(change);
        }
    }

    /// Lets go of the refused changes that an app's call has put back in the outbox.
    pub(crate) fn note_retries(&mut self, device: Host) {
        let mut refused = std::mem::take(&mut self.record.refused);
        refused.retain(|id| self.record.changes[id].author.host != device || self.is_refused_for_certain(*id));
        self.record.refused = refused;
    }

    /// Fails if a change that `witness` offers or shows is refused. Damage can put one back in its author's outbox.
    pub(crate) fn check_not_refused(&self, change: ChangeId, witness: Host) {
        let is_excused = || self.machines[self.record.changes[&change].author.host.0].is_corrupted();
        assert!(
            !self.record.refused.contains(&change) || is_excused(),
            "{} offers or shows {change:?}, whose refusal was final",
            self.name(witness)
        );
    }

    pub(crate) fn check_refused_are_on_no_disk(&self) {
        for &change in &self.record.refused {
            self.check_on_no_disk(change);
        }
    }

    fn check_on_no_disk(&self, change: ChangeId) {
        for &node in self.nodes.iter().filter(|_| self.options.check_each_step) {
            if self.has_record(change, node) {
                self.check_not_refused(change, node);
            }
        }
        if self.is_saved(change) {
            self.check_not_refused(change, self.record.changes[&change].author.host);
        }
    }
}
