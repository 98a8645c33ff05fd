//! When to pledge, and whom to give up. Pledging is safe at any time, so the waits here are
//! only for availability.

use std::{collections::BTreeSet, time::Duration};

use instep_model::NodeIndex;
use instep_rules::Side;
use instep_wire::Now;

use super::{
    Groups,
    group::{Event, Pact},
};
use crate::{
    ledger::Ledger,
    links::{Follower, LINKS_UP, LULL, Links},
    map::{Lane, Pair},
    protocol::Round,
    ready::Ready,
};

/// A node that stops does not pledge against a peer that has been away for less than this. Each stage of the map closes some
/// links for a moment, and a pledge that outlives the node leaves its partner unable to work with that sound peer.
const RELINK: Duration = Duration::from_millis(500);

/// What a stop allows for the exchange of pledges and notes.
const EXCHANGE: Duration = Duration::from_secs(2);

/// A clean stop that is under way: since when, and the round that shows which peers are still there.
#[derive(Clone, Copy)]
pub(super) struct Stopping(Now, Round);

impl Groups {
    /// Whether an operator has given the peer up, and it is indeed out of reach.
    pub fn is_gone(&self, ledger: &Ledger, links: &Links, peer: NodeIndex, now: Now) -> bool {
        ledger.pledges.given_up.contains(&peer) && links.absence(peer, now) >= LINKS_UP
    }

    /// Begins a review. It learns whom an operator has given up, for as long as they are being retired, and stops waiting
    /// for those that are indeed out of reach. Returns those of them whose logs it was still to read.
    pub fn begin_review(&mut self, ledger: &mut Ledger, ready: &mut Ready, links: &Links, now: Now) -> Vec<NodeIndex> {
        let mut given_up = ledger.pledges.given_up.clone();
        given_up.extend(ledger.peers().filter_map(|it| self.exchange.at_stage(it)).flat_map(|it| &it.given_up));
        given_up.retain(|node| ledger.may_be_given_up(*node));
        // All earlier news is about to be dealt with.
        self.has_news = given_up != ledger.pledges.given_up;
        if self.has_news {
            ledger.pledges.given_up.clone_from(&given_up);
            ledger.pledges.log_change();
            ready.persist_ledger();
        }
        given_up.retain(|node| self.is_gone(ledger, links, *node, now));
        self.pass_over(&given_up);
        given_up.into_iter().filter(|peer| self.standing.awaited.contains(peer)).collect()
    }

    /// Stops waiting for the peers that are `gone`.
    fn pass_over(&mut self, gone: &BTreeSet<NodeIndex>) {
        for &peer in gone {
            self.reads.note_read(peer, &BTreeSet::new());
            let said = |third| self.exchange.last(third).filter(|_| !gone.contains(&third));
            self.table
                .tell_groups_with(peer, |third| Event::GivenUp { peer, other: said(third).map(|it| it.word(peer)) });
        }
    }

    /// Whether the node could pledge to one of the pair.
    fn is_open(&self, ledger: &Ledger, pair: Pair) -> bool {
        (ledger.topology().is_old(pair) || self.joined.contains(&pair)) && self.table.is_whole_beside(pair)
    }

    /// Each partner that this node could pledge to, with the third owner that it misses, and whether the partner does too.
    fn openings(&self, ledger: &Ledger, links: &Links) -> Vec<(NodeIndex, NodeIndex, bool)> {
        let partners = || ledger.peers().filter_map(|peer| Some((peer, self.exchange.current(peer)?)));
        let missed = ledger.peers().filter(|peer| !links.is_linked(*peer));
        let all = missed.flat_map(|third| partners().map(move |(it, said)| (it, third, said.misses.contains(&third))));
        all.filter(|&(partner, third, _)| partner != third && self.is_open(ledger, Pair::new(partner, third))).collect()
    }

    /// The groups in which it is time to pledge, each with the partner.
    pub(super) fn due_pledges(&self, ledger: &Ledger, links: &Links, now: Now) -> Vec<(Pair, NodeIndex)> {
        let stands = |(pair, pact): (Pair, &Pact)| {
            Side::BOTH.into_iter().find(|side| pact.stands_by_pledge_to(*side)).map(|side| pair.on(side.other()))
        };
        // A change of map can give new co-owners to a node that has not been up for long.
        let left_out: BTreeSet<_> = self.table.pacts().filter_map(stands).collect();
        let mut due = Vec::new();
        for (partner, third, _) in self.openings(ledger, links).into_iter().filter(|(.., misses_it)| *misses_it) {
            let theirs = self.exchange.current(partner).and_then(|said| said.word(third).pledge);
            let absence = links.absence(third, now);
            let is_due = self.stopping.is_some() && absence >= RELINK
                || absence >= self.pledge_after
                || theirs == Some(instep_rules::Pledged::Whole)
                || left_out.contains(&third)
                || self.left_behind.contains(&third) && self.exchange.last(third).is_none();
            if is_due {
                due.push((Pair::new(partner, third), partner));
            }
        }
        due
    }

    /// Takes in that a change of map goes on without these `nodes`.
    pub fn note_left_behind(&mut self, nodes: impl Iterator<Item = NodeIndex>) {
        self.left_behind.extend(nodes);
        self.left_behind.retain(|node| self.exchange.last(*node).is_none());
    }

    /// Whether a partner is pledged against an owner that this node has not met since it started, and the `durable` ledger
    /// lacks its note. That partner could not restart yet.
    pub fn owes_note(&self, ledger: &Ledger, durable: &Ledger, links: &Links) -> bool {
        self.openings(ledger, links).into_iter().any(|(partner, third, misses_it)| {
            let pledge = self.exchange.current(partner).and_then(|said| said.word(third).pledge);
            let is_due =
                misses_it && pledge == Some(instep_rules::Pledged::Whole) && self.exchange.last(third).is_none();
            is_due && !ledger.pledges.leaves_out(partner) && !durable.pledges.notes.contains(&(partner, third))
        })
    }

    /// Has the node pledge at once wherever a third owner is missing. The `round` shows which peers are there.
    /// Gives the longest that this takes: both partners must first have closed their links with a silent one.
    pub fn prepare_to_stop(&mut self, links: &Links, round: Round, now: Now) -> Duration {
        self.stopping.get_or_insert(Stopping(now, round));
        self.has_news = true;
        links.rhythm.silence() + EXCHANGE
    }

    /// Whether a third owner is away, and a peer that could pledge beside this node may be about to have a link again.
    /// A stop allows for one more dial, since a cut may just have healed.
    fn awaits_partner(&self, ledger: &Ledger, links: &Links, now: Now) -> bool {
        let (peers, absence) = (|| ledger.peers(), |peer| links.absence(peer, now));
        let has_just_begun = self.stopping.is_some_and(|Stopping(since, _)| now < since + LINKS_UP);
        let may_come = |peer| self.exchange.current(peer).is_none() && (has_just_begun || absence(peer) < LINKS_UP);
        let has_note = |pair: Pair| ledger.pledges.kept(pair).notes.0.contains(&true);
        peers().filter(|peer| may_come(*peer)).any(|partner| {
            let missed = peers().filter(|third| *third != partner && absence(*third) >= RELINK);
            missed.map(|third| Pair::new(partner, third)).any(|pair| self.is_open(ledger, pair) && !has_note(pair))
        })
    }

    /// Whether no exchange is under way that a stop would leave a peer waiting for.
    pub fn may_stop(&self, ledger: &Ledger, links: &Links, now: Now) -> bool {
        // A link to a peer that has died silently stands for a few seconds more.
        let is_in_doubt = |follower: &Follower| {
            let heard = follower.link.as_ref().filter(|_| follower.lane == Lane::Kept).map(|link| link.heard);
            self.stopping.zip(heard).is_some_and(|(Stopping(since, round), heard)| {
                heard < since + LULL && follower.pong.as_ref().is_none_or(|pong| pong.number < round)
            })
        };
        let notes = &ledger.pledges.notes;
        let lacks_notes = |&(partner, third, misses_it): &(NodeIndex, NodeIndex, bool)| {
            let is_held = self.exchange.current(partner).is_some_and(|said| said.word(third).holds_note);
            (misses_it || self.stopping.is_some()) && !(is_held && notes.contains(&(partner, third)))
        };
        let is_needless =
            |(pledger, third): &(NodeIndex, NodeIndex)| links.is_linked(*pledger) && links.is_linked(*third);
        !links.followers.values().any(is_in_doubt)
            && !self.awaits_partner(ledger, links, now)
            && !self.openings(ledger, links).iter().any(lacks_notes)
            && !notes.iter().any(is_needless)
    }
}
