//! Joining the pacts to the node: telling them what the links and the log show, and acting on what they say.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::NodeIndex;
use instep_rules::{Boot, Facts, Kept, Side, Word};
use instep_store::Offset;
use instep_wire::BootId;

use super::{
    LINKS_UP, LaneOf, Peers,
    votes::{Pact, Vote, Votes},
    words::{Said, Words},
};
use crate::{
    Wait, WaitCause,
    layout::{Lane, Layout, Placement},
    message::{Message, Pong},
    payloads::{Lacking, Payloads},
    salvage::Salvaged,
    shared::Shared,
    standing::{Firmness, Pair, Past},
};

/// A review may go over all pairs, and a node of a hundred has 4,851. So it is followed by a pause of a millisecond for each
/// so many, stretched with the rhythm, which keeps reviews to a small share of the thread however much news there is.
const PAIRS_PER_MILLISECOND: usize = 50;

/// The node, as its pact with one pair sees it.
#[derive(Clone, Copy)]
pub(super) struct Beside<'a> {
    pub pair: Pair,
    pub peers: &'a Peers,
    pub shared: &'a Shared,
    pub lacking: &'a Lacking<'a>,
}

impl Facts for Beside<'_> {
    type Mark = Offset;

    fn boot(&self) -> Boot {
        Boot(self.shared.boot().0)
    }

    fn hears_no_other_boot(&self, side: Side, Boot(boot): Boot) -> bool {
        let lanes = || [Lane::Kept, Lane::Copy, Lane::Moving].map(|lane| (self.pair.on(side), lane)).into_iter();
        let followed = lanes().filter_map(|lane| Some(self.peers.followers.get(&lane)?.link.as_ref()?.boot));
        let following = lanes().filter_map(|lane| Some(Some(self.peers.shippers.get(&lane)?.need.boot)));
        followed.chain(following).all(|heard| heard == Some(BootId(boot)))
    }

    fn log_end(&self) -> Offset {
        self.shared.log.end()
    }

    fn is_linked(&self, side: Side) -> bool {
        self.peers.is_linked(self.pair.on(side))
    }

    fn has_read(&self, side: Side) -> bool {
        self.peers.votes.has_read(self.pair.on(side))
    }

    fn is_acknowledged(&self, side: Side, end: Offset) -> bool {
        let (peer, third) = (self.pair.on(side), self.pair.on(side.other()));
        self.shared.ledger.layout.voting_lanes().all(|lane| {
            self.peers
                .shippers
                .get(&(peer, lane))
                .is_some_and(|it| it.is_counted() && it.acked >= end && !it.barred.contains(&third))
        })
    }

    fn has_payloads(&self, end: Offset) -> bool {
        self.lacking.has_all(self.shared, self.pair, end)
    }

    fn has_unsaved_payloads(&self) -> bool {
        self.lacking.has_all_unsaved(self.shared, self.pair)
    }

    /// Only beside a peer that has lost data can the old log have the last copy of a change.
    fn awaits_salvage(&self, end: Option<Offset>) -> bool {
        let salvaged = self.shared.salvaged;
        end.map_or(salvaged == Salvaged::NotYet, |end| salvaged < Salvaged::AsOf(end))
            && self.peers.may_have_lost_data()
    }

    fn has_late_spaces(&self) -> bool {
        self.peers.votes.has_late_spaces_beside(self.pair)
    }
}

impl Peers {
    /// Forgets all that the node has proved about its log, as a start does. No link may be open, and no session.
    pub fn await_again(&mut self, shared: &Shared) {
        let (layout, me) = (&shared.ledger.layout, shared.me());
        let pairs = Pair::all(layout.origin(), me).chain(Pair::all(layout.target(), me));
        self.votes = Votes::starting(pairs.map(|pair| (pair, shared.ledger.pledges.kept(pair))));
        (self.past, self.has_entered_whole) = (Past::Unproven, false);
        self.exchange.start_over();
        self.restart(shared);
    }

    /// Goes on into the stage that follows `before`. No link may be open.
    pub fn enter_stage(&mut self, shared: &Shared, before: &Layout) {
        let (layout, me) = (&shared.ledger.layout, shared.me());
        self.has_entered_whole = self.is_all_whole();
        let pacts = &mut self.votes.pacts;
        let old = || pacts.iter().filter(|(pair, _)| pair.is_under(layout.origin(), me)).map(|(_, pact)| pact.vote());
        if !before.is_sealed() || before.map.version != layout.map.version {
            self.past = if old().all(|vote| vote.has_read()) { Past::Whole } else { Past::Unproven };
        }
        if old().any(|vote| vote != Vote::Whole) {
            let new = Pair::all(layout.target(), me).filter(|pair| !pair.is_in(before, me));
            pacts.extend(new.map(|pair| (pair, Pact::start(Kept::default()))));
        }
        pacts.retain(|pair, _| pair.is_in(layout, me));
        self.restart(shared);
    }

    /// Notes that the node has never vouched for anything.
    pub fn begin_whole(&mut self, shared: &Shared) {
        if self.votes.pacts.values().any(|pact| pact.vote() != Vote::Whole) {
            self.votes.pacts.values_mut().for_each(Pact::begin_whole);
            self.update_standing(shared);
        }
    }

    pub fn hear_words(&mut self, shared: &Shared, peer: NodeIndex, words: Words) {
        let (said, answered) = self.exchange.hear(peer, words);
        self.votes.hear(peer, said, answered, |pair| pair.is_in(&shared.ledger.layout, shared.me()));
        // A note takes a `Pong` that is made after the word of its pledge.
        let is_pledged = said.beside.values().any(|word| word.pledge.is_some());
        let lanes = self.followers.values_mut().filter(|follower| is_pledged && follower.peer == peer);
        lanes.for_each(|follower| follower.wants_ping = true);
        self.has_news = true;
    }

    /// Takes a `Pong` behind which all of its lane is durable.
    pub(super) fn tell_pacts_of_read(&mut self, shared: &Shared, lane: LaneOf, pong: &Pong) {
        let lanes = shared.ledger.layout.voting_lanes();
        if lane.1 != Lane::Copy
            && let Some((end, said)) = self.exchange.note_read(lane, (pong.after, shared.log.end()), lanes)
        {
            self.has_news |= self.votes.read(lane.0, said, end);
        }
    }

    /// Whether the node has all that it has ever vouched for in the space.
    pub fn is_whole(&self, me: NodeIndex, place: &Placement) -> bool {
        self.votes.is_whole(me, place)
    }

    pub fn is_all_whole(&self) -> bool {
        self.votes.is_all_whole()
    }

    pub fn has_late_spaces(&self) -> bool {
        !self.votes.late.is_empty()
    }

    /// Whether the node has yet to read the space's co-owners.
    pub fn is_reading(&self, me: NodeIndex, place: &Placement) -> bool {
        self.votes.is_reading(me, place)
    }

    /// Whether the node may count on `peer` in the space, and confirm anything to it.
    pub fn works_with(&self, peer: NodeIndex, place: &Placement) -> bool {
        !self.votes.acks_barred(peer).iter().any(|third| place.is_owner(*third))
    }

    /// Takes the steps that have become possible. Call it once the turn's new records have had their payloads asked for.
    pub fn review(&mut self, shared: &mut Shared, payloads: &Payloads, beat: bool) {
        let lacking = &payloads.lacking();
        let is_out_of_date = |(&pair, pact): (&Pair, &Pact)| {
            pact.is_short() != pact.lacks_payloads(&Beside { pair, peers: self, shared, lacking })
        };
        // A lack of payloads bars acknowledgements, so it cannot wait. Other news is as if it had come later.
        let is_urgent =
            (self.votes.has_short_pacts() || !lacking.is_empty()) && self.votes.pacts.iter().any(is_out_of_date);
        self.has_news |= beat || self.votes.is_moving();
        if !(is_urgent || self.has_news && shared.now >= self.review_at) {
            return;
        }
        self.has_news = false;
        shared.counters.pairs_reviewed += self.pairs_to_review(shared) as u64;
        let (given_up, owed) = (shared.ledger.pledges.given_up.clone(), shared.ledger.owed.len());
        self.pass_over_given_up(shared);
        self.make_pledges(shared, lacking);
        let has_advanced = self.advance_pacts(shared, lacking) | self.advance_late_spaces(shared, lacking);
        self.update_standing(shared);
        let kept = self.votes.pacts.iter().map(|(pair, pact)| (*pair, pact.kept()));
        let has_changed = shared.ledger.pledges.keep(kept) || shared.ledger.pledges.given_up != given_up;
        shared.ledger.owed.retain(|peer| self.standing.awaited.contains(peer));
        if shared.ledger.owed.len() < owed {
            shared.ledger.review_loss();
            self.update_standing(shared);
        }
        if has_changed {
            shared.ledger.pledges.log_change();
            shared.ready.persist_ledger();
        } else if shared.ledger.owed.len() < owed {
            // A node that has reported itself recovered should not be found recovering again after a restart.
            shared.ready.try_persist_ledger();
        }
        if has_advanced || has_changed {
            (shared.busy, self.has_news) = (true, true);
            self.followers.values_mut().for_each(|follower| follower.wants_ping = true);
        }
        self.send_words(shared, lacking);
        let pause = Duration::from_millis((self.pairs_to_review(shared) / PAIRS_PER_MILLISECOND) as u64);
        self.review_at = shared.now + self.rhythm.stretch(pause);
    }

    /// About how many pairs a review looks at: those with a pact, those with a missing peer, and after a seal all.
    fn pairs_to_review(&self, shared: &Shared) -> usize {
        let peers = shared.ledger.peers().count();
        let missing = shared.ledger.peers().filter(|peer| !self.is_linked(*peer)).count();
        let others = if shared.ledger.layout.is_sealed() { peers } else { missing };
        self.votes.pacts.len().max(others * peers.saturating_sub(1) / 2)
    }

    /// Returns whether the node's vote has changed beside any pair.
    fn advance_pacts(&mut self, shared: &Shared, lacking: &Lacking) -> bool {
        let (mut pacts, mut has_advanced) = (std::mem::take(&mut self.votes.pacts), false);
        for (&pair, pact) in &mut pacts {
            let before = (pact.vote(), pact.is_short());
            pact.advance(&Beside { pair, peers: self, shared, lacking });
            has_advanced |= (pact.vote(), pact.is_short()) != before;
        }
        // An old owner that is whole before the seal has not vouched for anything under the next map.
        let (layout, me) = (&shared.ledger.layout, shared.me());
        let is_old = !layout.is_sealed() && layout.origin().node(me).is_some();
        if is_old && pacts.iter().all(|(pair, pact)| pact.vote() == Vote::Whole || !pair.is_under(layout.origin(), me))
        {
            pacts.values_mut().for_each(Pact::begin_whole);
        }
        self.votes.pacts = pacts;
        has_advanced
    }

    /// Returns whether any has become whole.
    fn advance_late_spaces(&mut self, shared: &Shared, lacking: &Lacking) -> bool {
        let mut late = std::mem::take(&mut self.votes.late);
        for (space, (pair, vote)) in &mut late {
            let (pact, facts) = (self.votes.pact(*pair), Beside { pair: *pair, peers: self, shared, lacking });
            let is_unread = |peer: &NodeIndex| self.votes.has_read_without(*peer, space);
            let is_copied = !self.withheld.contains(space) && !pair.0.iter().any(is_unread);
            if !vote.has_read() && is_copied && pact.vote().has_read() && !facts.awaits_salvage(None) {
                *vote = Vote::Fetching(shared.log.end());
            }
            while let Some(next) = pact.step_after_reading(*vote, &facts) {
                *vote = next;
            }
        }
        // Until a long history has its index, a device's question about it would hold up the node.
        let (before, is_indexing) = (late.len(), shared.log.store.is_indexing());
        late.retain(|_, (_, vote)| *vote != Vote::Whole || is_indexing);
        self.votes.late = late;
        self.votes.late.len() < before
    }

    /// Tells each follower what has changed.
    fn send_words(&mut self, shared: &mut Shared, lacking: &Lacking) {
        let misses: BTreeSet<_> = shared.ledger.peers().filter(|peer| !self.is_linked(*peer)).collect();
        let mut beside = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (&pair, pact) in &self.votes.pacts {
            for (side, peer, third) in pair.sides() {
                let word = pact.word(side, &Beside { pair, peers: self, shared, lacking });
                beside.entry(peer).or_default().extend((word != Word::default()).then_some((third, word)));
            }
        }
        for (&(peer, _), shipper) in self.shippers.iter().filter(|((_, lane), _)| *lane == Lane::Kept) {
            let said = Said {
                beside: beside.remove(&peer).unwrap_or_default(),
                misses: misses.clone(),
                given_up: shared.ledger.pledges.given_up.clone(),
                firmness: self.standing.seal.firmness.clone(),
                barred: if shared.ledger.layout.is_sealed() { self.votes.acks_barred(peer) } else { &[] }.to_vec(),
            };
            if let Some(words) = self.exchange.tell((peer, shipper.conn), shared.boot(), said) {
                shared.ready.send(shipper.conn, &Message::Words(Box::new(words)));
            }
        }
    }

    /// Works out again all that is derived from the pacts.
    pub fn update_standing(&mut self, shared: &Shared) {
        let ledger = &shared.ledger;
        self.standing.awaited = self.votes.derive();
        self.standing.seal.is_refilling = self.has_late_spaces();
        self.standing.seal.past = if ledger.lossy { Past::Lost } else { self.past };
        let is_firm = |pair: Pair| {
            pair.sides().into_iter().any(|(side, peer, third)| {
                let has_sealed = self.exchange.at_stage(peer).is_some_and(|said| !said.barred.contains(&third));
                (has_sealed || self.is_gone(shared, peer)) && self.votes.pact(pair).is_seal_firmed_by(side)
            })
        };
        let others = Pair::all(ledger.layout.origin(), ledger.index).filter(|pair| !is_firm(*pair));
        // While the links come up, the last pairs are usually just a moment behind.
        let most = if shared.now >= self.stage_began + LINKS_UP { Firmness::EXCEPTIONS } else { 0 };
        self.standing.seal.firmness = match ledger.layout.is_sealed().then(|| Vec::from_iter(others.take(most + 1))) {
            Some(pairs) if pairs.is_empty() => Firmness::Everywhere,
            Some(pairs) if pairs.len() <= most => Firmness::ExceptBeside(pairs),
            _ => Firmness::Nowhere,
        };
    }

    /// The pacts that can bear on a space. The others only keep the node from voting on a change of map.
    fn pacts_with_spaces(&self, shared: &Shared) -> impl Iterator<Item = (&Pair, &Pact)> {
        self.votes.pacts.iter().filter(|(pair, _)| pair.may_have_spaces(&shared.ledger.layout, shared.me()))
    }

    /// Whether the node is whole in every space that it can own.
    pub fn is_whole_in_all_spaces(&self, shared: &Shared) -> bool {
        self.is_all_whole()
            || !self.has_late_spaces() && self.pacts_with_spaces(shared).all(|(_, pact)| pact.vote() == Vote::Whole)
    }

    /// Those of the awaited peers whose logs may have a saved change that the node lacks.
    pub fn awaited_co_owners(&self, shared: &Shared) -> BTreeSet<NodeIndex> {
        let mut needed = BTreeSet::new();
        for (pair, pact) in self.pacts_with_spaces(shared) {
            needed.extend(Side::BOTH.into_iter().filter(|side| pact.needs_log_of(*side)).map(|side| pair.on(side)));
        }
        // One that has been read and is still awaited has withheld spaces.
        let awaited = self.standing.awaited.iter().copied();
        awaited.filter(|peer| needed.contains(peer) || self.votes.has_read(*peer)).collect()
    }

    /// For whom the node waits before it votes in all its spaces and on a change of map, and why.
    pub fn waits(&self, shared: &Shared) -> Vec<Wait> {
        let mut waits = BTreeMap::from_iter(self.awaited_co_owners(shared).into_iter().map(|it| (it, WaitCause::Log)));
        for (pair, pact) in self.pacts_with_spaces(shared) {
            for (_, partner, third) in pair.sides().into_iter().filter(|(side, ..)| pact.is_bound_to(*side)) {
                if !self.is_linked(partner) && self.is_linked(third) {
                    waits.entry(partner).or_insert(WaitCause::Pledge);
                } else if pact.is_short() {
                    waits.entry(partner).or_insert(WaitCause::Payloads);
                }
            }
        }
        // A peer that has read all that it needs, and still leaves this node out, is bound to the third.
        let linked =
            self.followers.values().filter(|follower| follower.lane == Lane::Kept && follower.conn().is_some());
        for (peer, theirs) in linked.filter_map(|follower| Some((follower.peer, &follower.pong.as_ref()?.standing))) {
            for third in theirs.abstains.iter().filter(|it| !self.is_linked(**it) && !theirs.awaited.contains(it)) {
                if Pair::new(peer, *third).may_have_spaces(&shared.ledger.layout, shared.me()) {
                    waits.entry(*third).or_insert(WaitCause::Pledge);
                }
            }
        }
        let pacts = self.pacts_with_spaces(shared).map(|(pair, pact)| (*pair, pact.vote()));
        for (pair, vote) in pacts.filter(|(_, vote)| *vote != Vote::Whole).chain(self.votes.late.values().copied()) {
            let cause =
                if matches!(vote, Vote::Fetching(_)) { WaitCause::Payloads } else { WaitCause::Acknowledgement };
            let is_awaited = |side: Side| vote.has_read() && self.votes.pact(pair).kept().pledge != Some(side.other());
            for (_, peer, _) in pair.sides().into_iter().filter(|(side, ..)| is_awaited(*side)) {
                waits.entry(peer).or_insert(cause);
            }
        }
        for peer in &self.standing.awaited {
            waits.entry(*peer).or_insert(WaitCause::Vote);
        }
        waits.into_iter().map(|(peer, cause)| Wait { peer, cause }).collect()
    }
}
