//! Getting back the room of a backlog that has filled the disk.
//!
//! Its records go only in a flush and a merge, and those need room themselves. Once all of it is saved, the second copies
//! of the records protect nothing that nodes lack, so they give way. No content takes that room until the backlog has left.

use crate::{Replica, space::Space};

/// Second copies that take less than this are not what fills a disk.
const LEAST_BYTES: u64 = 4 << 20;
/// So many queued changes are a backlog.
const LEAST_CHANGES: usize = 256;

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) enum DeadWeight {
    /// There has been a backlog, or may have been before opening.
    #[default]
    Possible,
    /// The second copies have given way.
    Clearing,
    /// They have done so since the last backlog, and doing it again would free nothing for good.
    Cleared,
}

/// Refused writes, like unsaved ones, exist nowhere else.
fn has_only_saved_writes(space: &Space) -> bool {
    space.outbox.unsaved.is_empty() && space.refused.changes.is_empty() && !space.must_reload
}

impl Replica {
    pub(crate) fn clear_dead_weight(&mut self, state: DeadWeight) -> DeadWeight {
        let (core, mut outboxes) = (&mut self.core, self.spaces.values().map(|space| &space.outbox));
        match state {
            DeadWeight::Clearing
                if outboxes.all(|outbox| outbox.changes.len() < outbox.unsaved.len() + LEAST_CHANGES) =>
            {
                core.store.restore_spares();
                core.room.is_set_aside = false;
                DeadWeight::Cleared
            }
            _ if core.store.spare_bytes() < LEAST_BYTES => state,
            DeadWeight::Cleared if outboxes.any(|outbox| outbox.changes.len() >= LEAST_CHANGES) => DeadWeight::Possible,
            // A merge on the way writes a new copy if that fits.
            DeadWeight::Possible | DeadWeight::Clearing
                if core.room.bulk_bytes() == 0
                    && !core.store.needs_scrub()
                    && self.spaces.values().all(has_only_saved_writes) =>
            {
                core.store.give_up_spares();
                core.room.is_set_aside = true;
                core.clock.again();
                DeadWeight::Clearing
            }
            _ => state,
        }
    }
}
