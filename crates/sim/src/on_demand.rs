//! What a tablet may keep of its on-demand types.

use instep_replica::{Entry, State};

use crate::{Tablet, World};

impl World {
    /// Whether an object that is not pinned should be kept. From its last save until the index covers that, either is right.
    pub(crate) fn is_kept_for_writes(&self, tablet: Tablet, entry: &Entry) -> bool {
        if !self.apps[&tablet].is_on_demand(&entry.ty) {
            return false;
        }
        let is_author = self.record.trees[&entry.id].changes.iter().any(|id| self.record.changes[id].author == tablet);
        // What a tablet brings back to a restored cluster counts as its writes.
        let may_be_kept = is_author || self.record.is_restored();
        self.replica(tablet).has_unsaved(tablet.space, entry.id).is_ok_and(|has_any| has_any)
            || may_be_kept && entry.state != State::Skipped
    }

    /// A tablet that is in step has no queued write, and so holds only the pinned objects.
    pub(crate) fn check_on_demand_are_stubs(&self, tablet: Tablet, entries: &[Entry]) {
        for entry in entries.iter().filter(|entry| self.apps[&tablet].is_on_demand(&entry.ty) && !entry.pinned) {
            let is_stub = entry.state == State::Skipped && entry.held_heads.is_empty();
            assert!(is_stub, "{} is in step, and still keeps {entry:?}", self.name(tablet));
        }
    }
}
