//! Closing a space that the cluster had lost altogether, when a device or a late backup brings it back. It comes with members
//! that no operator has checked. Its creation comes in an offer, from a restored owner's log, or from a log that was set
//! apart, and each of those ways leads here first.

use std::collections::BTreeSet;

use instep_model::{Change, ChangeId, Members, SpaceId};
use instep_store::Result;
use instep_wire::Now;

use crate::{
    ledger::{Ledger, LossId, Losses, RestoreMark},
    log::Log,
    ready::Ready,
};

/// Closes such a space. That it has been created again since changes nothing, unless that was done to repeat its
/// revocations. The peers hear of it later in the turn, before they are sent anything of the space.
pub(crate) fn close_returning_space(
    log: &Log,
    ledger: &mut Ledger,
    ready: &mut Ready,
    space: SpaceId,
    now: Now,
) -> Result<()> {
    if !was_checked(log, ledger, space)? {
        close_by_name(log, ledger, ready, space, now);
    }
    Ok(())
}

/// Whether the change creates a space that is open, and the log lacks it.
pub(crate) fn is_new_creation(log: &Log, ledger: &Ledger, space: SpaceId, change: &Change) -> Result<bool> {
    Ok(Members::new(space, ledger.layout.map.admin).is_creation(change)
        && !ledger.is_closed(space)
        && !log.has_edit(space, |edit| edit.id() == change.id())?)
}

fn was_checked(log: &Log, ledger: &Ledger, space: SpaceId) -> Result<bool> {
    let members = Members::new(space, ledger.layout.map.admin);
    log.has_edit(space, |edit| members.is_creation(edit) && edit.time_ms == Members::CHECKED_CREATION)
}

/// Whatever is logged of the space afterwards reaches the disk only once the ledger has this.
pub(crate) fn close_by_name(log: &Log, ledger: &mut Ledger, ready: &mut Ready, space: SpaceId, now: Now) {
    if RestoreMark::of(space).is_none() {
        tracing::warn!(%space, "what was lost of a space has come back; it is closed until `cluster open`");
    }
    let id = LossId(ledger.boot().0).beside(&instep_wire::encode(&(space, log.end(), now)));
    ledger.losses.close_space(id, space);
    ready.persist_ledger();
}

/// The edits that have created the spaces on this disk. One that cannot be read is not shipped either.
pub(crate) fn creations(log: &Log, ledger: &Ledger) -> Vec<(SpaceId, ChangeId)> {
    let mut found = Vec::new();
    for space in log.spaces() {
        let members = Members::new(space, ledger.layout.map.admin);
        _ = log.has_edit(space, |edit| {
            found.extend(members.is_creation(edit).then(|| (space, edit.id())));
            false
        });
    }
    found
}

/// Closes those of a restored peer's spaces that this owner lacks. A node that has itself lost data lacks them anyway,
/// and the two losses close them. If the backup is from after the cluster's last loss, the owner is only behind.
pub(crate) fn close_spaces_of_a_late_backup(
    log: &Log,
    ledger: &mut Ledger,
    ready: &mut Ready,
    theirs: &Losses,
    now: Now,
) {
    let losses = &ledger.losses;
    if losses.own.is_some() || theirs.creations.is_empty() || !losses.may_lack_spaces_of(theirs) {
        return;
    }
    let closed = BTreeSet::from_iter(losses.closure().returned());
    let is_returning = |&&(space, creation): &&(SpaceId, ChangeId)| {
        let is_known = || log.has_edit(space, |edit| edit.id() == creation).unwrap_or(false);
        ledger.place(space).is_owner(ledger.me())
            && !closed.contains(&space)
            && !is_known()
            && !was_checked(log, ledger, space).unwrap_or(false)
    };
    let returning = Vec::from_iter(theirs.creations.iter().filter(is_returning).map(|(space, _)| *space));
    for space in &returning {
        close_by_name(log, ledger, ready, *space, now);
    }
}
