//! What a change waits for. Only the end needs any of this for safety, and [`Change::next`](instep_rules::Change::next) sees to that.

use std::time::Duration;

use instep_model::NodeIndex;
use instep_rules::Move;
use instep_wire::Now;

use crate::{
    ledger::Ledger,
    links::{LINKS_UP, Links},
    map::{Lane, Presence, Presences, QUORUM},
    replication::Replication,
};

/// How long a step waits for a node that cannot be reached. That node later reads its co-owners afresh.
pub(super) const PATIENCE: Duration = Duration::from_secs(30);

/// Whether this node has done its part in all its moves at this stage, but for their large payloads.
pub(super) fn has_read_step(ledger: &Ledger, replication: &Replication, now: Now) -> bool {
    let (me, groups, links) = (ledger.me(), replication.groups(), replication.links());
    let is_copied = |owner: &NodeIndex| groups.has_read_lane((*owner, Lane::Copy));
    let has_done = |of: &Move| {
        if ledger.layout.is_sealed() {
            return groups.standing().seal.has_settled(me, *of);
        }
        of.old.contains(&me)
            || of.old.into_iter().filter(is_copied).count() >= QUORUM
                && of.old.iter().all(|owner| is_copied(owner) || links.absence(*owner, now) >= LINKS_UP)
    };
    !links.is_withholding() && ledger.topology().moves.iter().all(has_done)
}

/// What the node says of itself. One that cannot write, or cannot follow two old owners, may be heard and so never missed.
/// But it cannot finish, and past the seal nothing can be withdrawn. So in the end it has the change go on without it.
pub(super) fn own_presence(ledger: &Ledger, replication: &Replication, now: Now) -> Presence {
    let is_away = |owner: &&NodeIndex| replication.links().absence(**owner, now) >= PATIENCE;
    let is_stuck = || {
        replication.disk_failing_since().is_some_and(|since| now >= since + PATIENCE)
            || ledger.topology().moves.iter().any(|of| of.old.iter().filter(is_away).count() >= QUORUM)
    };
    // Two such would stop a space past the seal, where nothing can be withdrawn.
    let is_full_newcomer = replication.disk_failing_since().is_some()
        && ledger.topology().moves.iter().any(|of| !of.old.contains(&ledger.me()));
    if ledger.layout.is_sealed() && !ledger.settled && is_stuck() {
        Presence::Away
    } else if replication.groups().is_fit_to_seal(ledger) && !is_full_newcomer {
        Presence::Fit
    } else {
        Presence::Reading
    }
}

/// Notes the other parties to its moves that this node misses. Returns whether any of that is news.
pub(super) fn note_missed(presences: &mut Presences, ledger: &Ledger, links: &Links, now: Now) -> bool {
    let is_heard = |peer: NodeIndex| links.followers.get(&(peer, Lane::Kept)).is_some_and(|it| it.is_lively(now));
    let mut is_news = false;
    for &peer in ledger.topology().parties.iter().filter(|peer| !is_heard(**peer)) {
        let presence = match links.absence(peer, now) {
            absence if absence >= PATIENCE => Presence::Away,
            absence if absence >= LINKS_UP => Presence::Missed,
            _ => Presence::Silent,
        };
        is_news |= presences.miss(peer, presence);
    }
    is_news
}

/// The new owners that have not finished the current step.
pub(super) fn unfinished(ledger: &Ledger) -> impl Iterator<Item = NodeIndex> {
    ledger.topology().new_owners.difference(&ledger.agreement.done).copied()
}

/// Whether all of those have been waited for long enough.
pub(super) fn may_go_on(ledger: &Ledger, presences: &Presences) -> bool {
    // Before the seal, a new node may simply not have been started yet. Only a further proposal says that it is not coming.
    let has_run = |node| ledger.layout.is_sealed() || ledger.layout.origin().node(node).is_some();
    unfinished(ledger).all(|node| match ledger.agreement.proposals.is_empty() {
        true => has_run(node) && presences.of(node) == Some(Presence::Away),
        false => presences.of(node) >= Some(Presence::Missed),
    })
}

pub(super) fn may_seal(ledger: &Ledger, presences: &Presences) -> bool {
    // A new node that has copied and cannot write would be of no use, and only now can it be withdrawn.
    let is_ailing = |node: &NodeIndex| {
        ledger.layout.origin().node(*node).is_none() && presences.of(*node) == Some(Presence::Reading)
    };
    may_go_on(ledger, presences)
        && !(ledger.agreement.proposals.is_empty() && ledger.topology().new_owners.iter().any(is_ailing))
        && ledger.topology().change.may_seal(|node| presences.of(node) == Some(Presence::Fit))
}
