//! For whom the node waits, as an operator is told.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::NodeIndex;
use instep_rules::Side;

use super::{
    Groups,
    group::{Pact, Vote},
};
use crate::{
    ledger::Ledger,
    links::Links,
    map::{Lane, Pair},
    status::{Wait, WaitCause},
};

/// Zones rule out many pairs, and bridges keep no space. A node that serves under the old map needs no new pair before the seal.
fn may_have_spaces(ledger: &Ledger, Pair([one, other]): Pair) -> bool {
    let (layout, owners) = (&ledger.layout, [ledger.me(), one, other]);
    let needs_new = layout.is_sealed() || layout.origin().node(ledger.me()).is_none();
    layout.origin().may_own_together(owners) || needs_new && layout.target().may_own_together(owners)
}

impl Groups {
    /// The pacts that can bear on a space. The others only keep the node from voting on a change of map.
    fn pacts_with_spaces(&self, ledger: &Ledger) -> impl Iterator<Item = (Pair, &Pact)> {
        self.table.pacts().filter(|(pair, _)| may_have_spaces(ledger, *pair))
    }

    /// Whether the node is whole in every space that it can own.
    pub fn is_whole_in_all_spaces(&self, ledger: &Ledger) -> bool {
        self.is_all_whole()
            || !self.has_late_spaces() && self.pacts_with_spaces(ledger).all(|(_, pact)| pact.vote() == Vote::Whole)
    }

    /// Whether the node has read back all that it may have lost of its spaces.
    pub fn has_recovered(&self, ledger: &Ledger, links: &Links) -> bool {
        self.is_whole_in_all_spaces(ledger) && (!ledger.lossy || self.owes_only_votes(ledger, links))
    }

    /// Whether the node has yet to read some peers after a loss, but only to vote on a change of map.
    pub fn owes_only_votes(&self, ledger: &Ledger, links: &Links) -> bool {
        if ledger.owed.is_empty() || ledger.is_handing_over() {
            return false;
        }
        let waits = self.waits(ledger, links);
        ledger.owed.iter().all(|&peer| waits.contains(&Wait { peer, cause: WaitCause::Vote }))
    }

    /// Those of the awaited peers whose logs may have a saved change that the node lacks.
    pub fn awaited_co_owners(&self, ledger: &Ledger) -> BTreeSet<NodeIndex> {
        let mut needed = BTreeSet::new();
        for (pair, pact) in self.pacts_with_spaces(ledger) {
            needed.extend(Side::BOTH.into_iter().filter(|side| pact.needs_log_of(*side)).map(|side| pair.on(side)));
        }
        // One that has been read and is still awaited has withheld spaces.
        let awaited = self.standing.awaited.iter().copied();
        awaited.filter(|peer| needed.contains(peer) || self.reads.has_read(*peer)).collect()
    }

    /// For whom the node waits before it votes in all its spaces and on a change of map, and why.
    pub fn waits(&self, ledger: &Ledger, links: &Links) -> Vec<Wait> {
        let mut waits = BTreeMap::from_iter(self.awaited_co_owners(ledger).into_iter().map(|it| (it, WaitCause::Log)));
        for (pair, pact) in self.pacts_with_spaces(ledger) {
            for (_, partner, third) in pair.sides().into_iter().filter(|(side, ..)| pact.is_bound_to(*side)) {
                if !links.is_linked(partner) && links.is_linked(third) {
                    waits.entry(partner).or_insert(WaitCause::Pledge);
                } else if pact.is_short() {
                    waits.entry(partner).or_insert(WaitCause::Payloads);
                }
            }
        }
        // A peer that has read all that it needs, and still leaves this node out, is bound to the third.
        let linked =
            links.followers.values().filter(|follower| follower.lane == Lane::Kept && follower.conn().is_some());
        for (peer, theirs) in linked.filter_map(|follower| Some((follower.peer, &follower.pong.as_ref()?.standing))) {
            for third in theirs.abstains.iter().filter(|it| !links.is_linked(**it) && !theirs.awaited.contains(it)) {
                if may_have_spaces(ledger, Pair::new(peer, *third)) {
                    waits.entry(*third).or_insert(WaitCause::Pledge);
                }
            }
        }
        let pacts = self.pacts_with_spaces(ledger).map(|(pair, pact)| (pair, pact.vote()));
        let late = self.table.groups.iter().flat_map(|(pair, group)| group.late().values().map(|vote| (*pair, *vote)));
        for (pair, vote) in pacts.filter(|(_, vote)| *vote != Vote::Whole).chain(late) {
            let cause =
                if matches!(vote, Vote::Fetching(_)) { WaitCause::Payloads } else { WaitCause::Acknowledgement };
            let is_awaited = |side: Side| vote.has_read() && self.table.pact(pair).kept().pledge != Some(side.other());
            for (_, peer, _) in pair.sides().into_iter().filter(|(side, ..)| is_awaited(*side)) {
                waits.entry(peer).or_insert(cause);
            }
        }
        for peer in &self.standing.awaited {
            waits.entry(*peer).or_insert(WaitCause::Vote);
        }
        waits.into_iter().map(|(peer, cause)| Wait { peer, cause }).collect()
    }

    /// The third owners for which each other co-owner holds this node's note.
    pub fn noted_absentees(&self, ledger: &Ledger) -> Vec<NodeIndex> {
        let topology = ledger.topology();
        let is_noted = |third: &NodeIndex| {
            let pairs = topology.pairs_with(*third).filter(|it| topology.is_old(*it) || topology.is_in_force(*it));
            let others = pairs.map(|pair| pair.other(*third)).filter(|peer| ledger.layout.map.node(*peer).is_some());
            let holds_note = |peer| self.exchange.last(peer).is_some_and(|said| said.word(*third).holds_note);
            others.map(holds_note).min() == Some(true)
        };
        ledger.peers().filter(is_noted).collect()
    }
}
