//! Closing a space that the cluster had lost altogether, when a device or a late backup brings it back. It comes with members
//! that no operator has checked. Its creation comes in an offer, from a restored owner's log, from a log that was set apart,
//! or in a parcel, and each of those ways leads here first.

use std::collections::BTreeSet;

use instep_model::{Change, ChangeId, Members, SpaceId};
use instep_store::Result;

use crate::{
    ledger::{LossId, Losses},
    shared::Shared,
};

/// Closes such a space. That it has been created again since changes nothing, unless that was done to repeat its
/// revocations. The peers hear of it later in the turn, before they are sent anything of the space.
pub(crate) fn close_returning_space(shared: &mut Shared, space: SpaceId) -> Result<()> {
    if !was_checked(shared, space)? {
        close_by_name(shared, space);
    }
    Ok(())
}

/// Whether the change creates a space that is open, and the log lacks it.
pub(crate) fn is_new_creation(shared: &Shared, space: SpaceId, change: &Change) -> Result<bool> {
    Ok(Members::new(space, shared.ledger.layout.map.admin).is_creation(change)
        && !shared.ledger.is_closed(space)
        && !shared.log.has_edit(space, |edit| edit.id() == change.id())?)
}

fn was_checked(shared: &Shared, space: SpaceId) -> Result<bool> {
    let members = Members::new(space, shared.ledger.layout.map.admin);
    shared.log.has_edit(space, |edit| members.is_creation(edit) && edit.time_ms == Members::CHECKED_CREATION)
}

/// Whatever is logged of the space afterwards reaches the disk only once the ledger has this.
pub(crate) fn close_by_name(shared: &mut Shared, space: SpaceId) {
    tracing::warn!(%space, "what was lost of a space has come back; it is closed until `cluster open`");
    let id = LossId(shared.ledger.boot().0).beside(&instep_wire::encode(&(space, shared.log.end(), shared.now)));
    shared.ledger.losses.close_space(id, space);
    shared.ready.persist_ledger();
}

/// The edits that have created the spaces on this disk. One that cannot be read is not shipped either.
pub(crate) fn creations(shared: &Shared) -> Vec<(SpaceId, ChangeId)> {
    let mut found = Vec::new();
    for space in shared.log.spaces() {
        let members = Members::new(space, shared.ledger.layout.map.admin);
        _ = shared.log.has_edit(space, |edit| {
            found.extend(members.is_creation(edit).then(|| (space, edit.id())));
            false
        });
    }
    found
}

/// Closes those of a restored peer's spaces that this owner lacks. A node that has itself lost data lacks them anyway,
/// and the two losses close them. If the backup is from after the cluster's last loss, the owner is only behind.
pub(crate) fn close_spaces_of_a_late_backup(shared: &mut Shared, theirs: &Losses) {
    let losses = &shared.ledger.losses;
    if losses.own.is_some() || theirs.creations.is_empty() || !losses.may_lack_spaces_of(theirs) {
        return;
    }
    let closed = BTreeSet::from_iter(losses.closure().returned());
    let is_returning = |&&(space, creation): &&(SpaceId, ChangeId)| {
        let is_known = || shared.log.has_edit(space, |edit| edit.id() == creation).unwrap_or(false);
        shared.ledger.place(space).is_owner(shared.ledger.me())
            && !closed.contains(&space)
            && !is_known()
            && !was_checked(shared, space).unwrap_or(false)
    };
    let returning = Vec::from_iter(theirs.creations.iter().filter(is_returning).map(|(space, _)| *space));
    returning.iter().for_each(|space| close_by_name(shared, *space));
}
