//! The groups in which anything is under way, and what follows from them for each space and each peer.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{NodeIndex, SpaceId};
use instep_rules::Kept;

use super::{
    evidence::Reads,
    group::{Event, Group, Pact, Vote},
};
use crate::map::{Pair, Placement};

#[derive(Default)]
pub(super) struct Table {
    /// By their other two owners. Every other group is [idle](Group::idle).
    pub groups: BTreeMap<Pair, Group>,
    /// These are as of the last [`Table::derive`].
    abstentions: BTreeMap<NodeIndex, Abstention>,
    has_waiting_pacts: bool,
    has_short_pacts: bool,
    has_late_spaces: bool,
    is_moving: bool,
}

/// The third owners of the spaces in which this node's answers do not count for one peer.
#[derive(Default)]
struct Abstention {
    pongs: Vec<NodeIndex>,
    acks: Vec<NodeIndex>,
    /// The late spaces that `pongs` does not cover, in order.
    spaces: Vec<SpaceId>,
}

impl Table {
    /// As at a start.
    pub fn starting(pairs: impl Iterator<Item = (Pair, Kept)>) -> Self {
        let groups = pairs.map(|(pair, kept)| (pair, Group::starting(pair, kept))).collect();
        Self { groups, has_waiting_pacts: true, ..Self::default() }
    }

    pub fn group_mut(&mut self, pair: Pair) -> &mut Group {
        self.groups.entry(pair).or_insert_with(|| Group::idle(pair))
    }

    pub fn pact(&self, pair: Pair) -> Pact {
        self.groups.get(&pair).map(|group| *group.pact()).unwrap_or_default()
    }

    pub fn pacts(&self) -> impl Iterator<Item = (Pair, &Pact)> {
        self.groups.iter().map(|(pair, group)| (*pair, group.pact()))
    }

    /// Gives each group that a peer is part of an event, made for its third owner. Returns whether any was news.
    pub fn tell_groups_with<'a>(&mut self, peer: NodeIndex, mut event: impl FnMut(NodeIndex) -> Event<'a>) -> bool {
        let (mut from, mut is_news) = (0, false);
        // It skips over the other groups, of which a node of a hundred has thousands.
        while let Some((&Pair([low, high]), group)) = self.groups.range_mut(Pair([from, peer])..).next()
            && low < peer
        {
            if high == peer {
                is_news |= group.handle(event(low)).is_news;
            }
            from = if high < peer { low } else { low + 1 };
        }
        for (pair, group) in self.groups.range_mut(Pair([peer, 0])..=Pair([peer, NodeIndex::MAX])) {
            is_news |= group.handle(event(pair.other(peer))).is_news;
        }
        is_news
    }

    pub fn tell_all(&mut self, event: Event<'_>) -> bool {
        let mut is_news = false;
        for group in self.groups.values_mut() {
            is_news |= group.handle(event).is_news;
        }
        is_news
    }

    /// Notes a space that is to come as a copy.
    pub fn put_off(&mut self, me: NodeIndex, place: &Placement) {
        if let Some(pair) = Pair::among(place.owners(), me) {
            self.group_mut(pair).handle(Event::CopyAwaited(place.space));
            self.has_late_spaces = true;
        }
    }

    /// How far a space has got by itself, if it comes as a copy.
    fn late_vote(&self, me: NodeIndex, place: &Placement) -> Option<&Vote> {
        self.groups.get(&Pair::among(place.owners(), me)?)?.late().get(&place.space)
    }

    pub fn has_late_spaces(&self) -> bool {
        self.has_late_spaces
    }

    /// Whether the node is whole in every space beside the pair.
    pub fn is_whole_beside(&self, pair: Pair) -> bool {
        self.groups.get(&pair).is_none_or(|group| group.pact().vote() == Vote::Whole && group.late().is_empty())
    }

    pub fn is_all_whole(&self) -> bool {
        !self.has_waiting_pacts && !self.has_late_spaces
    }

    /// Whether the node has all that it has ever vouched for in the space.
    pub fn is_whole(&self, me: NodeIndex, place: &Placement) -> bool {
        let mut pairs = [place.owners(), place.old].into_iter().filter_map(|owners| Pair::among(owners, me));
        self.is_all_whole()
            || self.late_vote(me, place).is_none() && pairs.all(|it| self.pact(it).vote() == Vote::Whole)
    }

    /// Whether the node has yet to read the space's co-owners.
    pub fn is_reading(&self, me: NodeIndex, place: &Placement) -> bool {
        let is_late = || self.late_vote(me, place).is_some_and(|vote| !vote.has_read());
        let is_unread = |pair| !self.pact(pair).vote().has_read() || is_late();
        !self.is_all_whole() && Pair::among(place.owners(), me).is_some_and(is_unread)
    }

    /// Whether a step waits for a payload or an acknowledgement, which any turn may bring.
    pub fn is_moving(&self) -> bool {
        self.is_moving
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
    pub fn derive(&mut self, reads: &Reads) -> Vec<NodeIndex> {
        self.groups.retain(|_, group| !group.is_idle());
        let mut abstentions = BTreeMap::<_, Abstention>::new();
        let mut awaited: BTreeSet<_> = reads.partly_read().collect();
        for (pair, group) in &self.groups {
            let pact = group.pact();
            for (side, peer, third) in pair.sides() {
                let abstention = abstentions.entry(peer).or_default();
                abstention.pongs.extend((!pact.votes_with(side)).then_some(third));
                abstention.acks.extend((!pact.works_with(side)).then_some(third));
                awaited.extend((pact.needs_log_of(side) && !reads.has_read(peer)).then_some(peer));
                if pact.vote() == Vote::Whole {
                    abstention.spaces.extend(group.late().keys());
                }
            }
        }
        for abstention in abstentions.values_mut() {
            abstention.spaces.sort_unstable();
        }
        self.abstentions = abstentions;
        let groups = || self.groups.values();
        self.has_waiting_pacts = groups().any(|group| group.pact().vote() != Vote::Whole);
        self.has_short_pacts = groups().any(|group| group.pact().is_short());
        self.has_late_spaces = groups().any(|group| !group.late().is_empty());
        self.is_moving = groups().any(|group| group.pact().is_moving() || group.late().values().any(Vote::has_read));
        awaited.into_iter().collect()
    }
}

#[test]
fn an_event_reaches_just_the_groups_of_its_peer_in_every_table_of_five_nodes() {
    let nodes = [0, 1, 3, 4, NodeIndex::MAX];
    let all: Vec<_> = nodes.iter().flat_map(|a| nodes.map(|b| Pair([*a, b]))).filter(|it| it.0[0] < it.0[1]).collect();
    for (table, peer) in (0..1 << all.len()).flat_map(|table| nodes.map(|peer| (table, peer))) {
        let pairs = || all.iter().enumerate().filter(|(bit, _)| table >> bit & 1 == 1).map(|(_, pair)| *pair);
        let (mut table, mut thirds) = (Table::starting(pairs().map(|pair| (pair, Kept::default()))), Vec::new());
        table.tell_groups_with(peer, |third| {
            thirds.push(third);
            Event::LinkLost { peer }
        });
        assert_eq!(thirds, Vec::from_iter(pairs().filter(|it| it.0.contains(&peer)).map(|it| it.other(peer))));
    }
}
