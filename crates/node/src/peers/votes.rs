//! The node's pacts, one for each pair of co-owners, and what follows from them for each space and each peer.
//!
//! The rules are in `instep_rules`. Nothing here knows of time or of links.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{NodeIndex, SpaceId};
use instep_rules::{Kept, Side};
use instep_store::Offset;

use super::words::Said;
use crate::{layout::Placement, standing::Pair};

pub(super) type Pact = instep_rules::Pact<Offset>;
pub(super) type Vote = instep_rules::Vote<Offset>;

#[derive(Default)]
pub(super) struct Votes {
    /// Beside any other pair, the node is whole and nothing is under way.
    pub pacts: BTreeMap<Pair, Pact>,
    /// The spaces that come as copies. Each takes the last steps by itself, so that its pair need not wait for it.
    pub late: BTreeMap<SpaceId, (Pair, Vote)>,
    /// The peers read on all lanes of some stage since the start, and so since any loss of the disk.
    read: BTreeSet<NodeIndex>,
    /// Those of them whose streams have so far left out these spaces.
    read_without: BTreeMap<NodeIndex, BTreeSet<SpaceId>>,
    /// These are as of the last [`Votes::derive`].
    abstentions: BTreeMap<NodeIndex, Abstention>,
    has_waiting_pacts: bool,
    has_moving_pacts: bool,
    has_short_pacts: bool,
}

/// The third owners of the spaces in which this node's answers do not count for one peer.
#[derive(Default)]
struct Abstention {
    pongs: Vec<NodeIndex>,
    acks: Vec<NodeIndex>,
    /// The late spaces that `pongs` does not cover, in order.
    spaces: Vec<SpaceId>,
}

impl Votes {
    /// As at a start.
    pub fn starting(pairs: impl Iterator<Item = (Pair, Kept)>) -> Self {
        let pacts = pairs.map(|(pair, kept)| (pair, Pact::start(kept))).collect();
        Self { pacts, has_waiting_pacts: true, ..Self::default() }
    }

    pub fn pact(&self, pair: Pair) -> Pact {
        self.pacts.get(&pair).copied().unwrap_or_default()
    }

    /// Visits the pacts that a peer is part of, each with its side and the third owner, and skips over the rest.
    fn visit_pacts_with(&mut self, peer: NodeIndex, mut visit: impl FnMut(&mut Pact, Side, NodeIndex)) {
        let [first, second] = Side::BOTH;
        let mut from = 0;
        while let Some((&Pair([low, high]), pact)) = self.pacts.range_mut(Pair([from, peer])..).next()
            && low < peer
        {
            if high == peer {
                visit(pact, second, low);
            }
            from = if high < peer { low } else { low + 1 };
        }
        for (pair, pact) in self.pacts.range_mut(Pair([peer, 0])..=Pair([peer, NodeIndex::MAX])) {
            visit(pact, first, pair.other(peer));
        }
    }

    /// [`Pact::hear`], for each pair that `is_known`.
    pub fn hear(&mut self, peer: NodeIndex, said: &Said, answered: Option<&Said>, is_known: impl Fn(Pair) -> bool) {
        let named = said.beside.keys().filter(|third| **third != peer).map(|third| Pair::new(peer, *third));
        named.filter(|pair| is_known(*pair)).for_each(|pair| _ = self.pacts.entry(pair).or_default());
        self.visit_pacts_with(peer, |pact, side, third| {
            pact.hear(side, said.word(third), answered.map(|told| told.word(third)));
        });
    }

    /// [`Pact::read`]. Returns whether that is news.
    pub fn read(&mut self, peer: NodeIndex, said: Option<&Said>, end: Offset) -> bool {
        let mut is_news = false;
        self.visit_pacts_with(peer, |pact, side, third| {
            let before = *pact;
            pact.read(side, said.map(|said| said.word(third)), end);
            is_news |= *pact != before;
        });
        is_news
    }

    /// [`Pact::lose_link`].
    pub fn lose_link(&mut self, peer: NodeIndex) {
        self.visit_pacts_with(peer, |pact, side, _| pact.lose_link(side));
    }

    /// [`Pact::give_up`], given what any `other` peer has said last.
    pub fn give_up<'a>(&mut self, peer: NodeIndex, other: impl Fn(NodeIndex) -> Option<&'a Said>) {
        self.note_read(peer, &BTreeSet::new());
        self.visit_pacts_with(peer, |pact, side, third| {
            pact.give_up(side);
            if let Some(said) = other(third).filter(|_| pact.vote() == Vote::Asking) {
                pact.hear(side.other(), said.word(peer), None);
            }
        });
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

    pub fn has_read(&self, peer: NodeIndex) -> bool {
        self.read.contains(&peer)
    }

    /// Whether the peer has been read only without this space.
    pub fn has_read_without(&self, peer: NodeIndex, space: &SpaceId) -> bool {
        self.read_without.get(&peer).is_some_and(|unread| unread.contains(space))
    }

    /// Notes a space that is to come as a copy.
    pub fn put_off(&mut self, me: NodeIndex, place: &Placement) {
        let pair = Pair::among(place.owners(), me);
        self.late.extend(pair.map(|pair| (place.space, (pair, Vote::Reading { partner: None }))));
    }

    pub fn has_late_spaces_beside(&self, pair: Pair) -> bool {
        self.late.values().any(|(of, _)| *of == pair)
    }

    /// Whether the node is whole in every space beside the pair.
    pub fn is_whole_beside(&self, pair: Pair) -> bool {
        self.pact(pair).vote() == Vote::Whole && !self.has_late_spaces_beside(pair)
    }

    pub fn is_all_whole(&self) -> bool {
        !self.has_waiting_pacts && self.late.is_empty()
    }

    /// Whether the node has all that it has ever vouched for in the space.
    pub fn is_whole(&self, me: NodeIndex, place: &Placement) -> bool {
        let mut pairs = [place.owners(), place.old].into_iter().filter_map(|owners| Pair::among(owners, me));
        self.is_all_whole()
            || !self.late.contains_key(&place.space) && pairs.all(|it| self.pact(it).vote() == Vote::Whole)
    }

    /// Whether the node has yet to read the space's co-owners.
    pub fn is_reading(&self, me: NodeIndex, place: &Placement) -> bool {
        let is_late = || self.late.get(&place.space).is_some_and(|(_, vote)| !vote.has_read());
        let is_unread = |pair| !self.pact(pair).vote().has_read() || is_late();
        !self.is_all_whole() && Pair::among(place.owners(), me).is_some_and(is_unread)
    }

    /// Whether a step waits for a payload or an acknowledgement, which any turn may bring.
    pub fn is_moving(&self) -> bool {
        self.has_moving_pacts || self.late.values().any(|(_, vote)| vote.has_read())
    }

    /// Whether the node confirms nothing beside some pair, for lack of a payload.
    pub fn has_short_pacts(&self) -> bool {
        self.has_short_pacts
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

    /// Works out again what follows for each peer. Returns those whose logs are awaited.
    pub fn derive(&mut self) -> Vec<NodeIndex> {
        self.pacts.retain(|_, pact| *pact != Pact::default());
        let mut abstentions = BTreeMap::<_, Abstention>::new();
        let mut awaited: BTreeSet<_> = self.read_without.keys().copied().collect();
        for (pair, pact) in &self.pacts {
            for (side, peer, third) in pair.sides() {
                let abstention = abstentions.entry(peer).or_default();
                abstention.pongs.extend((!pact.votes_with(side)).then_some(third));
                abstention.acks.extend((!pact.works_with(side)).then_some(third));
                awaited.extend((pact.needs_log_of(side) && !self.has_read(peer)).then_some(peer));
            }
        }
        for (space, (pair, _)) in self.late.iter().filter(|(_, (pair, _))| self.pact(*pair).vote() == Vote::Whole) {
            pair.0.into_iter().for_each(|peer| abstentions.entry(peer).or_default().spaces.push(*space));
        }
        self.abstentions = abstentions;
        self.has_waiting_pacts = self.pacts.values().any(|pact| pact.vote() != Vote::Whole);
        self.has_moving_pacts = self.pacts.values().any(Pact::is_moving);
        self.has_short_pacts = self.pacts.values().any(Pact::is_short);
        awaited.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_visit_finds_just_the_pacts_of_its_peer_in_every_table_of_five_nodes() {
        let nodes = [0, 1, 3, 4, NodeIndex::MAX];
        let all: Vec<_> =
            nodes.iter().flat_map(|a| nodes.map(|b| Pair([*a, b]))).filter(|it| it.0[0] < it.0[1]).collect();
        for (table, peer) in (0..1 << all.len()).flat_map(|table| nodes.map(|peer| (table, peer))) {
            let pairs = || all.iter().enumerate().filter(|(bit, _)| table >> bit & 1 == 1).map(|(_, pair)| *pair);
            let (mut votes, mut seen) = (Votes::starting(pairs().map(|pair| (pair, Kept::default()))), Vec::new());
            votes.visit_pacts_with(peer, |_, side, third| seen.push((side, third)));
            assert_eq!(seen, Vec::from_iter(pairs().filter_map(|it| Some((it.side_of(peer)?, it.other(peer))))));
        }
    }
}
