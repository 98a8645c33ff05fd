//! Keeping the spaces that a restored folder has, and that its node does not own.
//!
//! A change of map passes spaces on as it goes. But a folder from before the change can be put back beside one from after it, or
//! beside empty disks, and then has the only copy. Only `cluster restore` brings that back, so the node keeps it, and lists it.

use instep_model::SpaceId;

use crate::{
    groups::Salvaged,
    ledger::{Ledger, Losses},
    log::Log,
    ready::Ready,
};

/// The spaces that the folder has, and that its index does not serve.
fn unowned_spaces(log: &Log, ledger: &Ledger) -> Vec<SpaceId> {
    let unowned = log.spaces().into_iter().filter(|space| !ledger.place(*space).is_holder(ledger.index));
    unowned.chain(ledger.former.leftovers.keys().copied()).collect()
}

/// Call it before a peer's losses are merged. Nobody remembers which spaces an opened loss was for, so a former owner
/// that has slept through one keeps all its old copies. A backup finds that out by [`Losses::missed`].
pub(crate) fn keep_after_unseen_loss(log: &Log, ledger: &mut Ledger, theirs: &Losses) {
    let has_slept = ledger.losses.has_slept_through_a_loss(theirs);
    if ledger.losses.own.is_none() && (has_slept || !ledger.losses.closure().is_empty()) {
        let mut spaces = unowned_spaces(log, ledger);
        // After a pause, a closure and its opening can both come between two beats.
        spaces.retain(|space| has_slept || ledger.is_closed(*space));
        ledger.former.kept.extend(spaces.into_iter().map(|space| (space, true)));
    }
}

/// Call it on the beat, and before the node's loss is forgotten.
pub(crate) fn review(log: &Log, ledger: &mut Ledger, ready: &mut Ready, salvaged: Salvaged) {
    ledger.forget_dropped_leftovers();
    if !std::mem::replace(&mut ledger.former.are_watched, true) && ledger.losses.has_lost_data() {
        ledger.former.kept.extend(unowned_spaces(log, ledger).into_iter().map(|space| (space, true)));
    }
    let may_list = ledger.losses.is_from_a_backup() || !ledger.losses.closure().is_empty() && !ledger.is_removed();
    if !may_list && ledger.former.kept.values().all(|is_needed| *is_needed) {
        return;
    }
    let mut kept = ledger.former.kept.clone();
    if may_list {
        // A former owner's old copy is as good as a backup, once the present owners have lost data.
        let may_be_last = |space: &_| ledger.losses.is_from_a_backup() || ledger.is_closed(*space);
        for space in unowned_spaces(log, ledger).into_iter().filter(may_be_last) {
            kept.entry(space).or_default();
        }
    }
    for (space, is_needed) in &mut kept {
        *is_needed |= ledger.losses.missed.is_some() || ledger.is_closed(*space);
    }
    // Until the node has passed on the spaces that it owns, a change of map may leave those behind too.
    if ledger.losses.own.is_none() && salvaged != Salvaged::NotYet && ledger.layout.extra_lane().is_none() {
        ledger.losses.missed = None;
    }
    kept.retain(|_, is_needed| *is_needed || ledger.losses.may_hold_last_copies());
    if kept != ledger.former.kept {
        ledger.former.kept = kept;
        ready.try_persist_ledger();
    }
}
