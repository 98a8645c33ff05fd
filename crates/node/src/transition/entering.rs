//! What becomes of the ledger, and of the unsaved changes, when a node enters a later stage of the map.

use std::collections::BTreeSet;

use instep_model::{NodeIndex, SpaceId};
use instep_rules::{Party, Stage};

use crate::{
    ledger::{Ledger, LossId},
    log::Log,
    map::{Ending, Lane, Layout, MapAgreement, Pair, Phase, Placements, Topology},
    ready::Ready,
};

/// What is left to do for the other parts.
pub(crate) struct Entered {
    pub before: Layout,
    /// Whether the node has missed nothing that concerns it, so that what it has proved about its log still holds.
    pub in_step: bool,
    /// Whether any of its spaces moves at this stage, or did since the last.
    pub is_party: bool,
    /// The peers with which it shares the same spaces as before. Their links go on.
    pub undisturbed: BTreeSet<NodeIndex>,
    /// The pairs that it has had all along.
    pub lasting: BTreeSet<Pair>,
    /// The spaces to take out of the index.
    pub dropped: BTreeSet<SpaceId>,
}

/// What lies between the layout that a node leaves and the one that it enters.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Passage {
    /// Steps of one change, short of its end.
    Continues,
    /// The withdrawal of one.
    Withdraws,
    /// The end of one, which leaves this node nothing to read. The next may have begun.
    Finishes,
    /// More, or the node cannot tell.
    Skips,
}

/// Moves to a later layout, and holds all outputs until that is durable. The caller closes the links that this ends.
pub(crate) fn enter(log: &mut Log, ledger: &mut Ledger, ready: &mut Ready, layout: Layout) -> Entered {
    assert!(!ledger.confirmed || layout.stage() > ledger.layout.stage(), "a node never goes back to an earlier stage");
    tracing::info!(map = layout.map.version, lane = ?layout.extra_lane(), "entering a new stage of the map");
    let before = ledger.clone();
    ledger.highest_node = layout.nodes().map(|node| node.index).fold(ledger.highest_node, Ord::max);
    ledger.layout = layout;
    ledger.places = Placements::default();
    ledger.topology = Default::default();

    let unseen = unseen_change(&before, &ledger.layout);
    let left = unseen.as_ref().unwrap_or(before.topology());
    let passage = passage(&before, &ledger.layout, left);
    let in_step = before.confirmed && passage != Passage::Skips;
    let dropped = sort_spaces(log, ledger, &before, passage, in_step);
    if ledger.is_removed() && !before.is_removed() {
        depart(log, ledger, passage == Passage::Withdraws || passage == Passage::Finishes && before.layout.is_sealed());
    }
    if passage == Passage::Finishes {
        for peer in &left.joining {
            ledger.merge_lanes(*peer);
        }
    }
    if !in_step {
        ledger.start_over();
        ledger.slept_to = Some(ledger.position(log.end()));
    }
    ledger.note_deposits_left_behind();
    forget_stage(ledger, &before, passage);
    ledger.sealed_at = if in_step { log.synced() } else { 0 };
    ledger.former.dropped.extend(dropped.iter().map(|space| (*space, log.end())));
    ledger.forget_dropped_leftovers();

    let is_back = |(space, end): (&SpaceId, &_)| {
        let is_new = dropped.contains(space) || !before.place(*space).is_holder(ledger.me());
        *end >= ledger.boots.began_at() && is_new && ledger.place(*space).is_holder(ledger.me())
    };
    let renews = !in_step || ledger.former.dropped.iter().any(is_back);
    if renews {
        ledger.boots.renew(log.end());
    }

    let topology = ledger.topology();
    let is_undisturbed = |peer: &NodeIndex| {
        !renews
            && [before.topology(), left, topology]
                .iter()
                .all(|it| it.peers.contains(peer) && !it.parties.contains(peer))
    };
    let undisturbed = ledger.peers().filter(is_undisturbed).collect();
    // A pair that one change has ended and the next brings back is new, and its other nodes have forgotten their pledges.
    let lasts = |pair: &Pair| before.topology().has(*pair) && (passage == Passage::Continues || topology.is_old(*pair));
    let lasting = BTreeSet::from_iter(topology.pairs().filter(lasts));
    let is_party = left.is_party() || topology.is_party();
    ledger.pledges.retain(|pair| lasting.contains(&pair));

    ready.persist_ledger();

    Entered { before: before.layout, in_step, is_party, undisturbed, lasting, dropped }
}

/// What a change has meant for the node, if just that one has begun and ended since it last heard.
fn unseen_change(before: &Ledger, layout: &Layout) -> Option<Topology> {
    let follows = layout.origin().previous == before.topology().outline.map_in_force();
    (follows && before.layout.extra_lane().is_none()).then(|| {
        let phase = Phase::Sealed { previous: before.layout.map.clone() };
        Topology::of(&Layout { map: layout.origin().clone(), phase }, before.me())
    })
}

/// `left` is of the last change that the node knows to have begun.
fn passage(before: &Ledger, layout: &Layout, left: &Topology) -> Passage {
    let (earlier, [origin, _]) = (&before.layout, before.topology().outline.maps);
    let is_settled = earlier.is_sealed() && before.settled;
    let misses_logs = |of: &_| Party::start(before.me(), *of, Stage::Before).enter(Stage::Ended, is_settled);
    if layout.origin() == earlier.origin() && (earlier.extra_lane().is_none() || layout.target() == earlier.target()) {
        Passage::Continues
    } else if !before.confirmed {
        Passage::Skips
    } else if layout.phase == (Phase::Withdrawn { from: origin }) && !earlier.is_sealed() {
        Passage::Withdraws
    } else if layout.origin().hash() == left.outline.maps[1]
        && (is_settled || !before.losses.may_hold_last_copies())
        && !left.moves.iter().any(misses_logs)
    {
        Passage::Finishes
    } else {
        Passage::Skips
    }
}

/// Decides what becomes of each space that the node does not simply go on holding. Returns those to drop.
fn sort_spaces(
    log: &mut Log,
    ledger: &mut Ledger,
    before: &Ledger,
    passage: Passage,
    in_step: bool,
) -> BTreeSet<SpaceId> {
    let me = ledger.me();
    // The nodes that were given a space may have lost it again, and be back on older disks than this one.
    let keeps_all = ledger.losses.may_hold_last_copies();
    let may_drop = !keeps_all && !ledger.is_removed();
    let is_complete = ledger.layout.phase == Phase::Steady { complete: true };
    let has_handed_over = is_complete && passage == Passage::Finishes && before.layout.is_sealed();
    let mut dropped = BTreeSet::new();
    for space in &log.spaces() | &ledger.former.leftovers.keys().copied().collect() {
        let (place, earlier) = (ledger.place(space), before.place(space));
        let holds = place.is_holder(me);
        // A node that has missed some stages may have lost the space in one of them.
        let held = earlier.is_holder(me) && (passage == Passage::Continues || !place.is_gained_by(me));
        if !holds {
            log.discard(space);
        }
        if (keeps_all || ledger.former.kept.contains_key(&space)) && !(holds && held) {
            ledger.keep_leftovers(space, log.end());
            // Nothing shows that the stages which it has missed have passed on all that it has.
            if !in_step {
                ledger.former.kept.entry(space).or_default();
            }
        }
        // What is left over from an earlier time as an owner cannot be part of a fresh copy.
        let is_stale_copy = holds && !held;
        let is_needless = has_handed_over || passage == Passage::Withdraws && earlier.is_gained_by(me);
        if is_stale_copy || !holds && may_drop && is_needless {
            dropped.insert(space);
        }
    }
    dropped
}

/// Notes that the map leaves the node out.
fn depart(log: &Log, ledger: &mut Ledger, has_passed_all_on: bool) {
    let loss = LossId(ledger.boots.current().0).beside(b"left");
    // That it had finished may be a backup's word, and the nodes that it gave its spaces to be lost.
    let is_needed = ledger.losses.may_hold_last_copies() && !has_passed_all_on || ledger.losses.is_from_a_backup();
    ledger.losses.leave(is_needed.then_some(loss));
    if !has_passed_all_on && !log.spaces().is_empty() {
        tracing::warn!(
            spaces = ?log.spaces(),
            "the cluster's map leaves this node out, and it has not passed these spaces on; if the cluster \
             has lost data, `instep cluster restore` adds what this folder has"
        );
    }
}

/// Forgets the votes, lanes and peers of the stage `before`. What a former peer has said is durable is kept, since it still shows
/// an old disk if the two link again.
fn forget_stage(ledger: &mut Ledger, before: &Ledger, passage: Passage) {
    if ledger.layout.target() != before.layout.target() {
        ledger.agreement = MapAgreement::default();
    }
    if ledger.layout != before.layout {
        ledger.ending = Ending::default();
    }
    ledger.agreement.done.clear();
    if passage != Passage::Continues {
        ledger.copied.clear();
        ledger.floors.retain(|(peer, _), _| !before.topology().parties.contains(peer));
    }
    let peers = ledger.topology().peers.clone();
    ledger.cursors.retain(|(peer, lane), _| *lane == Lane::Kept && peers.contains(peer));
    ledger.floors.retain(|(peer, lane), _| *lane == Lane::Kept && peers.contains(peer));
    ledger.witnessed.retain(|node, _| ledger.layout.has_node(*node));
    ledger.owed.retain(|peer| peers.contains(peer));
    ledger.confirmed = true;
    ledger.settled = ledger.layout.is_sealed() && !ledger.topology().is_party();
    ledger.review_loss();
}
