//! What becomes of the ledger, and of the unsaved changes, when a node enters a later stage of the map.

use std::collections::BTreeSet;

use instep_model::SpaceId;

use crate::{
    ledger::{Ledger, LossId},
    log::Log,
    map::{Lane, Layout, MapAgreement, Phase, Placements},
    ready::Ready,
};

/// What is left to do for the other parts.
pub(crate) struct Entered {
    pub before: Layout,
    /// Whether the node has seen every stage begin, so that what it has proved about its log still holds.
    pub in_step: bool,
    /// The spaces to take out of the index.
    pub dropped: BTreeSet<SpaceId>,
}

/// Moves to a later layout, and holds all outputs until that is durable. No link may be open.
pub(crate) fn enter(log: &mut Log, ledger: &mut Ledger, ready: &mut Ready, layout: Layout) -> Entered {
    let (me, log_end) = (ledger.me(), log.end());

    let departs = layout.index_of(&ledger.id).is_none() && !ledger.is_removed();
    assert!(!ledger.confirmed || layout.stage() > ledger.layout.stage(), "a node never goes back to an earlier stage");
    let before = std::mem::replace(&mut ledger.layout, layout);
    ledger.places = Placements::default();
    let layout = &ledger.layout;
    tracing::info!(map = layout.map.version, lane = ?layout.extra_lane(), "entering a new stage of the map");

    let finishes = before.is_sealed() && ledger.settled && *layout.origin() == before.map;
    let continues =
        layout.origin() == before.origin() && (before.extra_lane().is_none() || layout.target() == before.target());
    let may_drop = layout.phase == Phase::Steady { complete: true } && finishes && !ledger.is_removed();
    // The nodes that were given a space may have lost it again, and be back on older disks than this one.
    let keeps_all = ledger.losses.may_hold_last_copies();
    let (may_drop, mut dropped, mut kept) = (may_drop && !keeps_all, BTreeSet::new(), Vec::new());
    for space in &log.spaces() | &ledger.leftovers.keys().copied().collect() {
        let (place, held) = (layout.place(&space), before.place(&space).is_holder(me));
        // A node that has missed some stages may have lost the space in one of them.
        let (holds, held) = (place.is_holder(me), held && (continues || !place.is_gained_by(me)));
        if !holds {
            log.discard(space);
        }
        if (keeps_all || ledger.kept_spaces.contains_key(&space)) && !(holds && held) {
            kept.push(space);
        }
        // What is left over from an earlier time as an owner cannot be part of a fresh copy.
        let (is_stale_copy, has_moved_away) = (holds && !held, !holds && may_drop);
        if is_stale_copy || has_moved_away {
            dropped.insert(space);
        }
    }
    let in_step = ledger.confirmed && (finishes || continues);
    for space in kept {
        ledger.keep_leftovers(space, log_end);
        // Nothing shows that the stages which it has missed have passed on all that it has.
        if !in_step {
            ledger.kept_spaces.entry(space).or_default();
        }
    }
    let layout = &ledger.layout;
    if departs {
        let loss = LossId(ledger.boots.current().0).beside(b"left");
        // That it had finished may be a backup's word, and the nodes that it gave its spaces to be lost.
        let is_restored = ledger.losses.is_from_a_backup();
        ledger.losses.leave((keeps_all && !finishes || is_restored).then_some(loss));
    }
    if departs && !finishes && !log.spaces().is_empty() {
        tracing::warn!(
            spaces = ?log.spaces(),
            "the cluster's map leaves this node out, and it has not passed these spaces on; if the cluster \
             has lost data, `instep cluster restore` adds what this folder has"
        );
    }
    if layout.target() != before.target() {
        ledger.agreement = MapAgreement::default();
    }
    ledger.agreement.done.clear();
    if finishes {
        ledger.merge_lanes();
    }
    if !in_step {
        ledger.start_over();
    }
    if !continues {
        ledger.copied.clear();
        ledger.floors.clear();
    }
    ledger.cursors.retain(|(_, lane), _| *lane == Lane::Kept);
    ledger.floors.retain(|(_, lane), _| *lane == Lane::Kept);
    ledger.sealed_at = if in_step { log.synced() } else { 0 };
    ledger.confirmed = true;
    ledger.settled = false;
    let replication: BTreeSet<_> = ledger.peers().collect();
    ledger.owed.retain(|peer| replication.contains(peer));
    ledger.review_loss();
    ledger.cursors.retain(|(peer, _), _| replication.contains(peer));
    ledger.witnessed.retain(|peer, _| replication.contains(peer));
    ledger.dropped.extend(dropped.iter().map(|space| (*space, log_end)));
    ledger.forget_dropped_leftovers();
    if !in_step || !dropped.is_empty() {
        ledger.boots.renew(log_end);
    }

    ready.persist_ledger();

    Entered { before, in_step, dropped }
}
