//! What the ledger says of closed spaces, and of the spaces that it keeps while losses may make them the last copies.

use instep_model::{ClusterMap, DeviceId, SpaceId};
use instep_store::Offset;

use super::{Ledger, LossId};

impl Ledger {
    pub fn is_closed(&self, space: SpaceId) -> bool {
        self.losses.closure().closes_given(&space, |map: &ClusterMap| match &map.signature {
            it if *it == self.layout.origin().signature => self.place(space).old,
            it if *it == self.layout.target().signature => self.place(space).new,
            _ => map.owners(&space),
        })
    }

    /// Whether the space is closed, which lets in nobody but the admin.
    pub fn is_closed_to(&self, device: DeviceId, space: SpaceId) -> bool {
        device != self.layout.map.admin && self.is_closed(space)
    }

    /// The name that this node's loss has, or would have.
    pub fn own_loss_id(&self) -> LossId {
        self.losses.own.map_or(LossId(self.boot().0), |own| own.id)
    }

    /// The [kept spaces](Ledger::kept_spaces) whose owners may lack something that this folder has.
    pub fn needed_kept_spaces(&self) -> impl Iterator<Item = SpaceId> {
        self.former
            .kept
            .iter()
            .filter(|(space, is_needed)| **is_needed || self.is_closed(**space))
            .map(|(space, _)| *space)
    }

    /// Notes that the log has a space before `log_end`, which the index may not show.
    pub fn keep_leftovers(&mut self, space: SpaceId, log_end: Offset) {
        self.former
            .leftovers
            .entry(space)
            .or_insert(self.former.dropped.get(&space).copied().unwrap_or(0)..log_end)
            .end = log_end;
    }

    /// Dropped records are of no more use once they cannot be the last copies.
    pub fn forget_dropped_leftovers(&mut self) {
        if !self.losses.may_hold_last_copies() {
            let is_dropped = |space, end| self.former.dropped.get(&space).is_some_and(|dropped| end <= *dropped);
            self.former
                .leftovers
                .retain(|space, it| !is_dropped(*space, it.end) || self.former.kept.contains_key(space));
        }
    }
}
