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

    /// The pacts that a peer is part of, each with its side and the third owner.
    fn pacts_with(&mut self, peer: NodeIndex) -> impl Iterator<Item = (&mut Pact, Side, NodeIndex)> {
        self.pacts.iter_mut().filter_map(move |(pair, pact)| Some((pact, pair.side_of(peer)?, pair.other(peer))))
    }

    /// [`Pact::hear`], for each pair that `is_known`.
    pub fn hear(&mut self, peer: NodeIndex, said: &Said, answered: Option<&Said>, is_known: impl Fn(Pair) -> bool) {
        let named = said.beside.keys().filter(|third| **third != peer).map(|third| Pair::new(peer, *third));
        named.filter(|pair| is_known(*pair)).for_each(|pair| _ = self.pacts.entry(pair).or_default());
        for (pact, side, third) in self.pacts_with(peer) {
            pact.hear(side, said.word(third), answered.map(|told| told.word(third)));
        }
    }

    /// [`Pact::read`]. Returns whether that is news.
    pub fn read(&mut self, peer: NodeIndex, said: Option<&Said>, end: Offset) -> bool {
        self.pacts_with(peer).fold(false, |is_news, (pact, side, third)| {
            let before = *pact;
            pact.read(side, said.map(|said| said.word(third)), end);
            is_news || *pact != before
        })
    }

    /// [`Pact::lose_link`].
    pub fn lose_link(&mut self, peer: NodeIndex) {
        self.pacts_with(peer).for_each(|(pact, side, _)| pact.lose_link(side));
    }

    /// [`Pact::give_up`], given what any `other` peer has said last.
    pub fn give_up<'a>(&mut self, peer: NodeIndex, other: impl Fn(NodeIndex) -> Option<&'a Said>) {
        self.note_read(peer, &BTreeSet::new());
        for (pact, side, third) in self.pacts_with(peer) {
            pact.give_up(side);
            if let Some(said) = other(third).filter(|_| pact.vote() == Vote::Asking) {
                pact.hear(side.other(), said.word(peer), None);
            }
        }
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
        self.pacts.values().any(Pact::is_moving) || self.late.values().any(|(_, vote)| vote.has_read())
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
        awaited.into_iter().collect()
    }
}
