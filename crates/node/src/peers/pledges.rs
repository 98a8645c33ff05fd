//! When to pledge, whom to give up, and what the ledger keeps of that. Pledging is safe at any time, so the waits here are
//! only for availability.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::NodeIndex;
use instep_rules::{Kept, Side, Sides};
use instep_wire::Now;
use serde::{Deserialize, Serialize};

use super::{Follower, LULL, Peers, Round, review::Beside};
use crate::{
    layout::Lane,
    payloads::Lacking,
    shared::Shared,
    standing::{Firmness, Pair, QUORUM},
};

/// How long it takes for a link to come up, if it can.
pub(crate) const LINKS_UP: Duration = Duration::from_secs(2);

/// A node that stops does not pledge against a peer that has been away for less than this. Each stage of the map closes all
/// links for a moment, and a pledge that outlives the node leaves its partner unable to work with that sound peer.
const RELINK: Duration = Duration::from_millis(500);

/// What a stop allows for the exchange of pledges and notes.
const EXCHANGE: Duration = Duration::from_secs(2);

/// What the ledger keeps. No peer hears of a change to it before that is durable.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pledges {
    /// The one of each pair that the node is pledged to.
    given: BTreeMap<Pair, NodeIndex>,
    /// Each is a pledger, and the third owner that its pledge leaves out.
    pub notes: BTreeSet<(NodeIndex, NodeIndex)>,
    /// The nodes that an operator is retiring although they may be the only holders of a saved change.
    pub given_up: BTreeSet<NodeIndex>,
}

impl Pledges {
    /// Whether any pledge leaves out this third owner.
    pub fn leaves_out(&self, third: NodeIndex) -> bool {
        self.given.iter().any(|(pair, partner)| pair.other(*partner) == third)
    }

    pub(super) fn kept(&self, pair: Pair) -> Kept {
        let pledge = self.given.get(&pair).and_then(|partner| pair.side_of(*partner));
        Kept { pledge, notes: Sides(pair.sides().map(|(_, pledger, third)| self.notes.contains(&(pledger, third)))) }
    }

    /// Replaces all pledges and notes. Returns whether that changes any.
    pub(super) fn keep(&mut self, all: impl Iterator<Item = (Pair, Kept)>) -> bool {
        let (mut given, mut notes) = (Vec::new(), Vec::new());
        for (pair, kept) in all {
            given.extend(kept.pledge.map(|side| (pair, pair.on(side))));
            let noted = pair.sides().into_iter().filter(|(side, ..)| kept.notes[*side]);
            notes.extend(noted.map(|(_, pledger, third)| (pledger, third)));
        }
        let (given, notes) = (BTreeMap::from_iter(given), BTreeSet::from_iter(notes));
        let has_changed = given != self.given || notes != self.notes;
        (self.given, self.notes) = (given, notes);
        has_changed
    }

    /// Logs a change. The whole table would be thousands of entries in a large cluster.
    pub(super) fn log_change(&self) {
        let left_out: BTreeSet<_> = self.given.iter().map(|(pair, partner)| pair.other(*partner)).collect();
        let (pledges, notes) = (self.given.len(), self.notes.len());
        tracing::info!(pledges, notes, ?left_out, given_up = ?self.given_up, "the pledges have changed");
    }
}

/// A clean stop that is under way: since when, and the round that shows which peers are still there.
#[derive(Clone, Copy)]
pub(super) struct Stopping(Now, Round);

impl Peers {
    pub(super) fn is_linked(&self, peer: NodeIndex) -> bool {
        self.followers.get(&(peer, Lane::Kept)).is_some_and(|follower| follower.conn().is_some())
    }

    /// Whether an operator has given the peer up, and it is indeed out of reach.
    pub fn is_gone(&self, shared: &Shared, peer: NodeIndex) -> bool {
        shared.ledger.pledges.given_up.contains(&peer) && self.absence(peer, shared.now) >= LINKS_UP
    }

    /// Learns whom an operator has given up, for as long as they are being retired, and stops waiting for those that
    /// are not there after all.
    pub(super) fn pass_over_given_up(&mut self, shared: &mut Shared) {
        let mut given_up = std::mem::take(&mut shared.ledger.pledges.given_up);
        given_up.extend(shared.ledger.peers().filter_map(|it| self.exchange.at_stage(it)).flat_map(|it| &it.given_up));
        given_up.retain(|node| shared.ledger.may_be_given_up(*node));
        shared.ledger.pledges.given_up.clone_from(&given_up);
        given_up.retain(|node| self.is_gone(shared, *node));
        for gone in &given_up {
            self.note_given_up(shared, *gone);
            self.votes.give_up(*gone, |other| self.exchange.last(other).filter(|_| !given_up.contains(&other)));
        }
    }

    /// Whether the node could pledge to one of the pair.
    fn is_open(&self, shared: &Shared, pair: Pair) -> bool {
        let (layout, me) = (&shared.ledger.layout, shared.me());
        // A pledge among the next map's owners would not be asked for at a start before the seal.
        (pair.is_under(layout.origin(), me) || pair.is_under(&layout.map, me)) && self.votes.is_whole_beside(pair)
    }

    /// Each partner that this node could pledge to, with the third owner that it misses, and whether the partner does too.
    fn openings(&self, shared: &Shared) -> Vec<(NodeIndex, NodeIndex, bool)> {
        let partners = || shared.ledger.peers().filter_map(|peer| Some((peer, self.exchange.current(peer)?)));
        let missed = shared.ledger.peers().filter(|peer| !self.is_linked(*peer));
        let all = missed.flat_map(|third| partners().map(move |(it, said)| (it, third, said.misses.contains(&third))));
        all.filter(|&(partner, third, _)| partner != third && self.is_open(shared, Pair::new(partner, third))).collect()
    }

    /// Whether the node is an old one, or two of those have sealed for good. Before that a new node promises nothing, so it
    /// can start again on an empty folder without hearing from all.
    pub fn has_joined(&self, shared: &Shared) -> bool {
        let old = shared.ledger.layout.origin();
        let sealed = old.nodes.iter().filter(|node| *self.exchange.firmness(node.index) != Firmness::Nowhere);
        old.node(shared.me()).is_some() || sealed.count() >= QUORUM
    }

    pub(super) fn make_pledges(&mut self, shared: &Shared, lacking: &Lacking) {
        if !self.has_joined(shared) {
            return;
        }
        let stands = |(pair, pact): (&Pair, &super::votes::Pact)| {
            Side::BOTH.into_iter().find(|side| pact.stands_by_pledge_to(*side)).map(|side| pair.on(side.other()))
        };
        // A change of map can give new co-owners to a node that has not been up for long.
        let left_out: BTreeSet<_> = self.votes.pacts.iter().filter_map(stands).collect();
        for (partner, third, _) in self.openings(shared).into_iter().filter(|(.., misses_it)| *misses_it) {
            let theirs = self.exchange.current(partner).and_then(|said| said.word(third).pledge);
            let absence = self.absence(third, shared.now);
            let is_due = self.stopping.is_some() && absence >= RELINK
                || absence >= shared.config.pledge_after
                || theirs == Some(instep_rules::Pledged::Whole)
                || left_out.contains(&third);
            let pair = Pair::new(partner, third);
            if let Some(side) = pair.side_of(partner).filter(|_| is_due) {
                let mut pact = self.votes.pact(pair);
                pact.pledge(side, &Beside { pair, peers: self, shared, lacking });
                self.votes.pacts.insert(pair, pact);
            }
        }
    }

    /// The third owners for which every other peer holds this node's note.
    pub fn noted_absentees(&self, shared: &Shared) -> Vec<NodeIndex> {
        let (ledger, map) = (&shared.ledger, &shared.ledger.layout.map);
        let is_noted = |third: &NodeIndex| {
            let mut others = ledger.peers().filter(|peer| peer != third && map.node(*peer).is_some());
            others.all(|peer| self.exchange.last(peer).is_some_and(|said| said.word(*third).holds_note))
        };
        ledger.peers().filter(is_noted).collect()
    }

    /// Has the node find out which peers are there, and pledge at once wherever a third owner is missing.
    /// Gives the longest that this takes: both partners must first have closed their links with a silent one.
    pub fn prepare_to_stop(&mut self, now: Now) -> Duration {
        self.stopping.get_or_insert(Stopping(now, self.pinged + 1));
        self.followers.values_mut().for_each(|follower| follower.wants_ping = true);
        self.has_news = true;
        self.rhythm.silence() + EXCHANGE
    }

    /// Whether a third owner is away, and a peer that could pledge beside this node may be about to have a link again.
    /// A stop allows for one more dial, since a cut may just have healed.
    fn awaits_partner(&self, shared: &Shared) -> bool {
        let (peers, absence) = (|| shared.ledger.peers(), |peer| self.absence(peer, shared.now));
        let has_just_begun = self.stopping.is_some_and(|Stopping(since, _)| shared.now < since + LINKS_UP);
        let may_come = |peer| self.exchange.current(peer).is_none() && (has_just_begun || absence(peer) < LINKS_UP);
        let has_note = |pair: Pair| shared.ledger.pledges.kept(pair).notes.0.contains(&true);
        peers().filter(|peer| may_come(*peer)).any(|partner| {
            let missed = peers().filter(|third| *third != partner && absence(*third) >= RELINK);
            missed.map(|third| Pair::new(partner, third)).any(|pair| self.is_open(shared, pair) && !has_note(pair))
        })
    }

    /// Whether no exchange is under way that a stop would leave a peer waiting for.
    pub fn may_stop(&self, shared: &Shared) -> bool {
        // A link to a peer that has died silently stands for a few seconds more.
        let is_in_doubt = |follower: &Follower| {
            let heard = follower.link.as_ref().filter(|_| follower.lane == Lane::Kept).map(|link| link.heard);
            self.stopping.zip(heard).is_some_and(|(Stopping(since, round), heard)| {
                heard < since + LULL && follower.pong.as_ref().is_none_or(|pong| pong.number < round)
            })
        };
        let notes = &shared.ledger.pledges.notes;
        let lacks_notes = |&(partner, third, misses_it): &(NodeIndex, NodeIndex, bool)| {
            let is_held = self.exchange.current(partner).is_some_and(|said| said.word(third).holds_note);
            (misses_it || self.stopping.is_some()) && !(is_held && notes.contains(&(partner, third)))
        };
        let is_needless =
            |(pledger, third): &(NodeIndex, NodeIndex)| self.is_linked(*pledger) && self.is_linked(*third);
        !self.followers.values().any(is_in_doubt)
            && !self.awaits_partner(shared)
            && !self.openings(shared).iter().any(lacks_notes)
            && !notes.iter().any(is_needless)
    }
}
