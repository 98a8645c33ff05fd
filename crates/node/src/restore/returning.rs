//! Closing a space that the cluster had lost altogether, when a device or a late backup brings it back. It comes with members
//! that no operator has checked. Its creation comes in an offer, from a restored owner's log, from a log that was set apart,
//! or in a parcel, and each of those ways leads here first.

use std::collections::BTreeSet;

use instep_model::{Change, ChangeId, Members, SpaceId};
use instep_store::Result;

use super::{LossId, Losses};
use crate::shared::Shared;

impl Shared {
    /// Closes such a space. That it has been created again since changes nothing, unless that was done to repeat its
    /// revocations. The peers hear of it from [`crate::Saver::enforce_closure`], before they are sent anything of the space.
    pub fn close_returning_space(&mut self, space: SpaceId) -> Result<()> {
        if !self.was_checked(space)? {
            self.close_by_name(space);
        }
        Ok(())
    }

    /// Whether the change creates a space that is open, and the log lacks it.
    pub fn is_new_creation(&self, space: SpaceId, change: &Change) -> Result<bool> {
        Ok(Members::new(space, self.ledger.layout.map.admin).is_creation(change)
            && !self.is_closed(space)
            && !self.log.has_edit(space, |edit| edit.id() == change.id())?)
    }

    fn was_checked(&self, space: SpaceId) -> Result<bool> {
        let members = Members::new(space, self.ledger.layout.map.admin);
        self.log.has_edit(space, |edit| members.is_creation(edit) && edit.time_ms == Members::CHECKED_CREATION)
    }

    /// Whatever is logged of the space afterwards reaches the disk only once the ledger has this.
    pub(super) fn close_by_name(&mut self, space: SpaceId) {
        tracing::warn!(%space, "what was lost of a space has come back; it is closed until `cluster open`");
        let id = LossId(self.boot().0).beside(&instep_wire::encode(&(space, self.log.end(), self.now)));
        self.ledger.losses.close_space(id, space);
        self.ready.persist_ledger();
    }

    /// The edits that have created the spaces on this disk. One that cannot be read is not shipped either.
    pub(super) fn creations(&self) -> Vec<(SpaceId, ChangeId)> {
        let mut found = Vec::new();
        for space in self.log.spaces() {
            let members = Members::new(space, self.ledger.layout.map.admin);
            _ = self.log.has_edit(space, |edit| {
                found.extend(members.is_creation(edit).then(|| (space, edit.id())));
                false
            });
        }
        found
    }

    /// Closes those of a restored peer's spaces that this owner lacks. A node that has itself lost data lacks them anyway,
    /// and the two losses close them. If the backup is from after the cluster's last loss, the owner is only behind.
    pub(super) fn close_spaces_of_a_late_backup(&mut self, theirs: &Losses) {
        let losses = &self.ledger.losses;
        if losses.own.is_some() || theirs.creations.is_empty() || !losses.may_lack_spaces_of(theirs) {
            return;
        }
        let closed = BTreeSet::from_iter(losses.closure().returned());
        let is_returning = |&&(space, creation): &&(SpaceId, ChangeId)| {
            let is_known = || self.log.has_edit(space, |edit| edit.id() == creation).unwrap_or(false);
            self.peek_place(space).is_owner(self.me())
                && !closed.contains(&space)
                && !is_known()
                && !self.was_checked(space).unwrap_or(false)
        };
        let returning = Vec::from_iter(theirs.creations.iter().filter(is_returning).map(|(space, _)| *space));
        returning.iter().for_each(|space| self.close_by_name(*space));
    }
}
