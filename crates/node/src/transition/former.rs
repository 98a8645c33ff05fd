//! Giving up the copy of a space that has moved away while this node, or one of its new owners, was absent.
//!
//! No deletion reaches such a copy, and a former owner need not have a link to the present ones. So its driver asks them
//! what they have. Once all three are current, the copy is as needless as at the end of a change with all present.
//! Two are enough if the space has deletions, which the copy may lack: they have all that is saved, and an erasure must not wait.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{NodeIndex, SpaceId};

use crate::{
    ledger::{Ledger, LossId},
    log::Log,
    map::QUORUM,
    status::{SpaceStatus, Status},
};

/// What a node has said of itself and its spaces.
pub struct OwnersWord {
    /// Of itself.
    pub status: Status,
    /// Of its spaces.
    pub spaces: Vec<SpaceStatus>,
    /// See [`crate::AdminReply::PastLosses`]. It has to be asked last.
    pub past_losses: BTreeSet<LossId>,
}

/// The former spaces that only wait for their owners' word.
pub(crate) fn awaiting_word(log: &Log, ledger: &Ledger) -> BTreeSet<SpaceId> {
    let is_at_rest = ledger.confirmed && ledger.layout.extra_lane().is_none() && ledger.owed.is_empty();
    if !is_at_rest || !ledger.former.are_watched || ledger.is_removed() || ledger.losses.may_hold_last_copies() {
        return BTreeSet::new();
    }
    let is_former =
        |space: &SpaceId| !ledger.place(*space).is_holder(ledger.me()) && !ledger.former.kept.contains_key(space);
    log.spaces().into_iter().chain(ledger.former.leftovers.keys().copied()).filter(is_former).collect()
}

/// Those of which enough owners have a current copy, payloads included.
pub(crate) fn needless(log: &Log, ledger: &Ledger, words: &[OwnersWord]) -> BTreeSet<SpaceId> {
    let is_sound = |status: &Status| {
        let is_steady = status.confirmed && status.transition.is_none() && status.map == ledger.layout.map;
        is_steady && !status.recovering && !status.has_loss && status.closure.is_empty()
    };
    let mut holders = BTreeMap::<_, BTreeMap<NodeIndex, bool>>::new();
    // An owner that knows of a further loss may lack what only this copy has. The node's peers will tell it of that.
    let past = ledger.losses.past();
    for OwnersWord { status, spaces, .. } in
        words.iter().filter(|it| is_sound(&it.status) && it.past_losses.is_subset(&past))
    {
        for space in spaces.iter().filter(|space| space.serving && space.lack.is_none() && !space.closed) {
            holders.entry(space.space).or_default().insert(status.index, space.has_deletions);
        }
    }
    let mut spaces = awaiting_word(log, ledger);
    spaces.retain(|space| {
        let deletions = ledger.place(*space).owners().map(|owner| holders.get(space)?.get(&owner).copied());
        deletions.iter().all(Option::is_some)
            || deletions.iter().filter(|has_any| **has_any == Some(true)).count() >= QUORUM
    });
    spaces
}
