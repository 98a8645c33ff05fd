//! Which co-owners the node needs for the payloads that it lacks, so that an operator gives up none of them unawares.

use std::collections::BTreeSet;

use instep_model::NodeIndex;
use instep_rules::{Finding, Holders};
use instep_wire::Now;

use super::{Missing, Payloads, lacks::holders, third_copies::is_third_copy};
use crate::{ledger::Ledger, log::Log, map::Placement, replication::Replication};

fn in_reach(replication: &Replication, place: &Placement) -> Holders {
    holders(place, |node| replication.links().link_to(node).is_some())
}

/// The co-owners there that are out of reach, and have not been given up.
fn absentees(
    ledger: &Ledger,
    replication: &Replication,
    places: impl Iterator<Item = Placement>,
    now: Now,
) -> BTreeSet<NodeIndex> {
    let co_owners = places.flat_map(|place| place.co_owners(ledger.me()));
    co_owners
        .filter(|peer| replication.links().link_to(*peer).is_none() && !replication.is_gone(ledger, *peer, now))
        .collect()
}

impl Payloads {
    /// The absent co-owners without whose answer about a payload a start or a change of map cannot end.
    pub fn awaited_holders(&self, ledger: &Ledger, replication: &Replication, now: Now) -> BTreeSet<NodeIndex> {
        let is_owed = |space, finding| finding != Finding::Lost && !is_third_copy(ledger, space, finding);
        let is_changing = ledger.layout.extra_lane().is_some();
        let holds_up = |(place, it): &(Placement, &Missing)| {
            !replication.groups().is_whole(ledger.me(), place)
                || is_changing && !it.search.is_held_by_any(in_reach(replication, place))
        };
        let stuck = self
            .missing
            .iter()
            .filter(|(key, it)| it.is_stuck && self.findings(key, it).any(|finding| is_owed(key.space, finding)));
        let places = stuck.map(|(key, it)| (ledger.place(key.space), it)).filter(holds_up);
        absentees(ledger, replication, places.map(|(place, _)| place), now)
    }

    /// The absent co-owners that may have the only copy of a payload. Only what is known clears them: that the payload is
    /// here, that a holder in reach has it, or that it is lost. Those that are leaving already are [awaited](Self::awaited_holders).
    pub fn only_holders(&self, log: &Log, ledger: &Ledger, replication: &Replication, now: Now) -> BTreeSet<NodeIndex> {
        let is_in_doubt = |place: &Placement| {
            let may_be_away = |finding| match finding {
                Finding::Owed => true,
                Finding::Elsewhere(holders) => !holders.meets(in_reach(replication, place)),
                Finding::Lost => false,
            };
            self.roll.unknown_from().is_some() || self.lacks.findings(place.space).any(may_be_away)
        };
        let places = log.spaces().into_iter().map(|space| ledger.place(space));
        let mut found =
            absentees(ledger, replication, places.filter(|it| it.old.contains(&ledger.me()) && is_in_doubt(it)), now);
        found.retain(|peer| ledger.layout.target().node(*peer).is_some());
        found
    }

    /// The co-owners that the next start would need, since the node has no room for a payload that they have.
    pub fn relied_on(&self, ledger: &Ledger) -> BTreeSet<NodeIndex> {
        let is_relying = |space: &_| self.lacks.findings(*space).any(|it| matches!(it, Finding::Elsewhere(_)));
        let spaces = self.lacks.spaces().filter(is_relying);
        spaces.flat_map(|space| ledger.place(space).co_owners(ledger.me())).collect()
    }
}
