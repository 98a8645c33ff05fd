//! The start rule: taking each pair of co-owners through the steps of a [`Vote`], and what follows for the peers.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{NodeIndex, SpaceId};
use instep_store::Offset;

use super::Peers;
use crate::{
    Wait, WaitCause,
    layout::{Lane, Layout, Placement},
    payloads::{Lacking, Payloads},
    salvage::Salvaged,
    shared::Shared,
    standing::{Pair, Past, Vote},
};

#[derive(Default)]
pub(super) struct Votes {
    /// The pairs beside which the node is not whole.
    waiting: BTreeMap<Pair, Vote>,
    /// The peers read on all lanes of some stage since the start, and so since any loss of the disk.
    read: BTreeSet<NodeIndex>,
    /// Those of them whose streams have so far left out these spaces.
    read_without: BTreeMap<NodeIndex, BTreeSet<SpaceId>>,
    /// The spaces that come as copies. Each takes the last steps by itself, so that its pair need not wait for it.
    late: BTreeMap<SpaceId, (Pair, Vote)>,
    /// For each peer, the third owners of the spaces in which this node's answers do not count for it.
    abstentions: BTreeMap<NodeIndex, Abstention>,
    /// The pairs in which it is pledged and lacks a payload whose change may be unsaved. It confirms nothing there: that
    /// payload's second copy may have been on a disk that was lost, and made up for by a note.
    short: BTreeSet<Pair>,
    /// Whether it had read its old co-owners by the seal.
    past: Past,
    /// Whether some pair waits for a payload or an acknowledgement, which any turn may bring.
    is_moving: bool,
}

#[derive(Default)]
struct Abstention {
    pongs: Vec<NodeIndex>,
    acks: Vec<NodeIndex>,
    /// The late spaces that `pongs` does not cover, in order.
    spaces: Vec<SpaceId>,
}

impl Votes {
    pub fn of(&self, pair: Pair) -> Vote {
        self.waiting.get(&pair).copied().unwrap_or(Vote::Whole)
    }

    /// Whether the node is whole in every space beside the pair.
    pub fn is_whole_beside(&self, pair: Pair) -> bool {
        self.of(pair) == Vote::Whole && self.late.values().all(|(of, _)| *of != pair)
    }

    /// Notes a space that is to come as a copy.
    pub fn put_off(&mut self, shared: &Shared, space: SpaceId) {
        let pair = Pair::among(shared.peek_place(space).owners(), shared.me());
        self.late.extend(pair.map(|pair| (space, (pair, Vote::Reading { partner: None }))));
    }

    /// Notes that a peer has been read, but for the `withheld` spaces. Returns whether that is news.
    pub fn note_read(&mut self, peer: NodeIndex, withheld: &BTreeSet<SpaceId>) -> bool {
        let is_first = self.read.insert(peer);
        let before = if is_first { withheld.clone() } else { self.read_without.remove(&peer).unwrap_or_default() };
        let unread = &before & withheld;
        let is_news = is_first || unread.len() < before.len();
        self.read_without.extend((!unread.is_empty()).then_some((peer, unread)));
        is_news
    }

    pub fn lacked_beside(&self, peer: NodeIndex) -> &[SpaceId] {
        self.abstentions.get(&peer).map_or(&[], |abstention| &abstention.spaces)
    }

    pub fn pongs_barred(&self, peer: NodeIndex) -> &[NodeIndex] {
        self.abstentions.get(&peer).map_or(&[], |abstention| &abstention.pongs)
    }

    pub fn acks_barred(&self, peer: NodeIndex) -> &[NodeIndex] {
        self.abstentions.get(&peer).map_or(&[], |abstention| &abstention.acks)
    }
}

impl Peers {
    /// Forgets all that the node has proved about its log, as a start does. No link may be open, and no session.
    pub fn await_again(&mut self, shared: &Shared) {
        let (layout, me) = (&shared.ledger.layout, shared.me());
        let pairs = Pair::all(layout.origin(), me).chain(Pair::all(layout.target(), me));
        let waiting = pairs.map(|pair| (pair, Vote::Asking)).collect();
        self.votes = Votes { waiting, past: Past::Unproven, ..Votes::default() };
        self.pledging.start_over(shared);
        self.restart(shared);
    }

    /// Goes on into the stage that follows `before`. No link may be open.
    pub fn enter_stage(&mut self, shared: &Shared, before: &Layout) {
        let (layout, me) = (&shared.ledger.layout, shared.me());
        let (waiting, maps) = (&mut self.votes.waiting, [layout.origin(), layout.target()]);
        let old = || waiting.iter().filter(|(pair, _)| pair.is_under(layout.origin(), me));
        if !before.is_sealed() || before.map.version != layout.map.version {
            self.votes.past = if old().all(|(_, vote)| vote.has_read()) { Past::Whole } else { Past::Unproven };
        }
        if old().next().is_some() {
            let is_new = |pair: &Pair| !pair.is_under(before.origin(), me) && !pair.is_under(before.target(), me);
            waiting.extend(Pair::all(layout.target(), me).filter(is_new).map(|pair| (pair, Vote::Asking)));
        }
        let is_kept = |pair: Pair| maps.iter().any(|map| pair.is_under(map, me));
        waiting.retain(|pair, _| is_kept(*pair));
        self.pledging.heeded.retain(|(pledger, third)| is_kept(Pair::new(*pledger, *third)));
        self.restart(shared);
    }

    /// Notes that the node has never vouched for anything.
    pub fn begin_whole(&mut self, shared: &Shared) {
        if !std::mem::take(&mut self.votes.waiting).is_empty() {
            self.update_standing(shared);
        }
    }

    /// Whether the node has all that it has ever vouched for in the space.
    pub fn is_whole(&self, me: NodeIndex, place: &Placement) -> bool {
        let sets = [place.owners(), place.old];
        self.is_all_whole()
            || !self.votes.late.contains_key(&place.space)
                && sets.iter().filter_map(|it| Pair::among(*it, me)).all(|it| self.votes.of(it) == Vote::Whole)
    }

    pub fn is_all_whole(&self) -> bool {
        self.votes.waiting.is_empty() && !self.has_late_spaces()
    }

    pub fn has_late_spaces(&self) -> bool {
        !self.votes.late.is_empty()
    }

    /// Whether the node has yet to read the space's co-owners.
    pub fn is_reading(&self, me: NodeIndex, place: &Placement) -> bool {
        let is_late = || self.votes.late.get(&place.space).is_some_and(|(_, vote)| !vote.has_read());
        let is_unread = |pair| !self.votes.of(pair).has_read() || is_late();
        !self.is_all_whole() && Pair::among(place.owners(), me).is_some_and(is_unread)
    }

    /// Whether the node may count on `peer` in the space, and confirm anything to it.
    pub fn works_with(&self, peer: NodeIndex, place: &Placement) -> bool {
        !self.votes.acks_barred(peer).iter().any(|third| place.is_owner(*third))
    }

    /// Takes the steps that have become possible. Call it once the turn's new records have had their payloads asked for.
    pub fn review(&mut self, shared: &mut Shared, payloads: &Payloads, beat: bool) {
        let lacking = payloads.lacking();
        let is_moving = self.votes.is_moving || self.pledging.is_moving();
        let is_due = std::mem::take(&mut self.pledging.has_news) || beat || is_moving;
        if !is_due && self.short_pairs(shared, &lacking) == self.votes.short {
            return;
        }
        let (before, owed) = (shared.ledger.pledges.clone(), shared.ledger.owed.len());
        let restore = shared.ledger.restore.clone();
        self.pass_over_given_up(shared);
        self.keep_notes(shared, &lacking);
        let has_advanced = self.advance_votes(shared, &lacking);
        self.review_restore(shared);
        self.make_pledges(shared);
        self.release_pledges(shared, &lacking);
        let short = self.short_pairs(shared, &lacking);
        let has_advanced = std::mem::replace(&mut self.votes.short, short) != self.votes.short || has_advanced;
        self.update_standing(shared);
        shared.ledger.owed.retain(|peer| self.standing.awaited.contains(peer));
        if shared.ledger.owed.len() < owed {
            shared.ledger.review_loss();
            self.update_standing(shared);
        }
        if shared.ledger.pledges != before {
            tracing::info!(pledges = ?shared.ledger.pledges, "the pledges have changed");
            shared.save_ledger();
        // A node that has reported itself recovered should not be found recovering again after a restart.
        } else if (shared.ledger.owed.len() < owed || shared.ledger.restore != restore)
            && let Err(error) = shared.try_save_ledger()
        {
            tracing::warn!(%error, "cannot yet record the progress of the recovery");
        }
        if has_advanced || shared.ledger.pledges != before {
            (shared.busy, self.pledging.has_news) = (true, true);
            self.followers.values_mut().for_each(|follower| follower.wants_ping = true);
        }
        self.send_words(shared);
    }

    fn short_pairs(&self, shared: &Shared, lacking: &Lacking) -> BTreeSet<Pair> {
        let is_short = |pair: &Pair| match self.votes.of(*pair) {
            Vote::Whole => !lacking.has_all_unsaved(shared, *pair),
            // Its index does not tell what is saved.
            _ => !lacking.has_all(shared, *pair, shared.log.end()),
        };
        shared.ledger.pledges.given.keys().copied().filter(is_short).collect()
    }

    /// Each pair in which the node works with one of the two alone, with that one. A pair can be here twice.
    fn partnerships<'a>(&'a self, shared: &'a Shared) -> impl Iterator<Item = (Pair, NodeIndex)> + 'a {
        let given = shared.ledger.pledges.given.iter().map(|(pair, partner)| (*pair, *partner));
        given.chain(self.pledging.heeded.iter().map(|(pledger, third)| (Pair::new(*pledger, *third), *pledger)))
    }

    /// Stops waiting for the nodes that an operator has given up, unless they are there after all.
    fn pass_over_given_up(&mut self, shared: &mut Shared) {
        for gone in self.update_given_up(shared) {
            self.votes.note_read(gone, &BTreeSet::new());
            shared.ledger.pledges.given.retain(|_, partner| *partner != gone);
            self.pledging.heeded.retain(|(pledger, _)| *pledger != gone);
            let relied_on_it =
                self.votes.waiting.values_mut().filter(|it| **it == Vote::Reading { partner: Some(gone) });
            relied_on_it.for_each(|vote| *vote = Vote::Asking);
        }
    }

    /// Returns whether any pair has taken a step.
    fn advance_votes(&mut self, shared: &mut Shared, lacking: &Lacking) -> bool {
        let (mut waiting, mut has_advanced) = (std::mem::take(&mut self.votes.waiting), false);
        for (pair, vote) in &mut waiting {
            while let Some(next) = self.next_vote(shared, lacking, *pair, *vote) {
                (*vote, has_advanced) = (next, true);
            }
        }
        waiting.retain(|_, vote| *vote != Vote::Whole);
        // An old owner that is whole before the seal has not vouched for anything under the next map.
        let (layout, me) = (&shared.ledger.layout, shared.me());
        let is_old = !layout.is_sealed() && layout.origin().node(me).is_some();
        if is_old && !waiting.keys().any(|pair| pair.is_under(layout.origin(), me)) {
            waiting.clear();
        }
        self.votes.is_moving = waiting.values().any(|vote| vote.has_read());
        self.votes.waiting = waiting;
        self.advance_late_spaces(shared, lacking) || has_advanced
    }

    /// Returns whether any has become whole.
    fn advance_late_spaces(&mut self, shared: &mut Shared, lacking: &Lacking) -> bool {
        let mut late = std::mem::take(&mut self.votes.late);
        for (space, (pair, vote)) in &mut late {
            let is_unread = |peer| self.votes.read_without.get(peer).is_some_and(|unread| unread.contains(space));
            if !vote.has_read()
                && (self.withheld.contains(space)
                    || self.awaits_salvage(shared)
                    || !self.votes.of(*pair).has_read()
                    || pair.0.iter().any(is_unread))
            {
                continue;
            }
            *vote = if vote.has_read() { *vote } else { Vote::Fetching(shared.log.end()) };
            while let Some(next) = self.next_vote(shared, lacking, *pair, *vote) {
                *vote = next;
            }
        }
        // Until a long history has its index, a device's question about it would hold up the node.
        let (before, is_indexing) = (late.len(), shared.log.store.is_indexing());
        late.retain(|_, (_, vote)| *vote != Vote::Whole || is_indexing);
        self.votes.is_moving |= late.values().any(|(_, vote)| vote.has_read());
        self.votes.late = late;
        self.votes.late.len() < before
    }

    fn next_vote(&mut self, shared: &mut Shared, lacking: &Lacking, pair: Pair, vote: Vote) -> Option<Vote> {
        match vote {
            Vote::Asking => self.learn_pledge(shared, pair).map(|partner| Vote::Reading { partner }),
            Vote::Reading { partner } => {
                let has_read = self.unread(pair, partner).next().is_none() && !self.awaits_salvage(shared);
                (has_read && self.settle_doubted_notes(shared, pair)).then(|| Vote::Fetching(shared.log.end()))
            }
            Vote::Fetching(end) if shared.salvaged < Salvaged::AsOf(end) && self.may_have_lost_data() => None,
            Vote::Fetching(end) => lacking.has_all(shared, pair, end).then_some(Vote::Confirming(end)),
            Vote::Confirming(end) => self.is_confirmed(shared, pair, end).then_some(Vote::Whole),
            Vote::Whole => None,
        }
    }

    /// Beside a peer that has lost data, the node has to read its own old log too.
    fn awaits_salvage(&self, shared: &Shared) -> bool {
        shared.salvaged == Salvaged::NotYet && self.may_have_lost_data()
    }

    fn unread(&self, pair: Pair, partner: Option<NodeIndex>) -> impl Iterator<Item = NodeIndex> {
        let is_needed = move |peer: &NodeIndex| partner.is_none_or(|partner| partner == *peer);
        pair.0.into_iter().filter(is_needed).filter(|peer| !self.votes.read.contains(peer))
    }

    /// Whether one of the pair has acknowledged the log as far as `end`, in a way that counts.
    fn is_confirmed(&self, shared: &Shared, pair: Pair, end: Offset) -> bool {
        pair.sides().into_iter().any(|(peer, third)| {
            let counts = |lane: Lane| {
                self.shippers.get(&(peer, lane)).is_some_and(|it| it.acked >= end && !it.barred.contains(&third))
            };
            shared.ledger.pledges.given.get(&pair) != Some(&third)
                && !self.pledging.heeded.contains(&(third, peer))
                && shared.ledger.layout.voting_lanes().all(counts)
        })
    }

    /// Works out again all that is derived from the votes and the pledges.
    pub fn update_standing(&mut self, shared: &Shared) {
        let (ledger, mut abstentions) = (&shared.ledger, BTreeMap::<_, Abstention>::new());
        let mut awaited = BTreeSet::new();
        for (pair, vote) in &self.votes.waiting {
            match *vote {
                Vote::Asking => awaited.extend(self.unread(*pair, None)),
                Vote::Reading { partner } => awaited.extend(self.unread(*pair, partner)),
                _ => {}
            }
            for (peer, third) in pair.sides() {
                let abstention = abstentions.entry(peer).or_default();
                abstention.pongs.push(third);
                abstention.acks.extend((*vote == Vote::Asking).then_some(third));
            }
        }
        let shut_out = self.partnerships(shared).map(|(pair, partner)| (pair.other(partner), partner));
        for (peer, third) in shut_out.chain(self.votes.short.iter().flat_map(|pair| pair.sides())) {
            let abstention = abstentions.entry(peer).or_default();
            abstention.pongs.push(third);
            abstention.acks.push(third);
        }
        for (space, (pair, _)) in self.votes.late.iter().filter(|(_, (pair, _))| self.votes.of(*pair) == Vote::Whole) {
            pair.0.into_iter().for_each(|peer| abstentions.entry(peer).or_default().spaces.push(*space));
        }
        awaited.extend(self.votes.read_without.keys());
        self.votes.abstentions = abstentions;
        self.standing.awaited = awaited.into_iter().collect();
        self.standing.seal.past = if ledger.lossy { Past::Lost } else { self.votes.past };
        let is_firm = |pair: Pair| {
            let has_sealed = |(peer, third)| {
                let counts = self.pledging.has_sealed(peer, third) || self.is_gone(shared, peer);
                counts && ledger.pledges.given.get(&pair) != Some(&third)
            };
            self.votes.of(pair) != Vote::Asking && pair.sides().into_iter().any(has_sealed)
        };
        self.standing.seal.is_firm =
            ledger.layout.is_sealed() && Pair::all(ledger.layout.origin(), ledger.index).all(is_firm);
    }

    /// For whom the node waits before it votes in all its spaces, and why.
    pub fn waits(&self, shared: &Shared) -> Vec<Wait> {
        let mut waits = BTreeMap::from_iter(self.standing.awaited.iter().map(|peer| (*peer, WaitCause::Log)));
        for (pair, partner) in self.partnerships(shared) {
            if !self.is_linked(partner) && self.is_linked(pair.other(partner)) {
                waits.entry(partner).or_insert(WaitCause::Pledge);
            } else if self.votes.short.contains(&pair) {
                waits.entry(partner).or_insert(WaitCause::Payloads);
            }
        }
        let late = self.votes.late.values().map(|(pair, vote)| (pair, vote));
        for (pair, vote) in self.votes.waiting.iter().chain(late).filter(|(_, vote)| vote.has_read()) {
            let cause =
                if matches!(vote, Vote::Fetching(_)) { WaitCause::Payloads } else { WaitCause::Acknowledgement };
            let partner = shared.ledger.pledges.given.get(pair);
            for peer in pair.0.into_iter().filter(|peer| partner.is_none_or(|partner| partner == peer)) {
                waits.entry(peer).or_insert(cause);
            }
        }
        waits.into_iter().map(|(peer, cause)| Wait { peer, cause }).collect()
    }
}
