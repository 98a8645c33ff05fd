//! What a layout means for one node: with whom it shares spaces, what moves, and so whom it links to.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use instep_model::{ClusterMap, NodeIndex};
use instep_rules::{Change, Move, Stage};

use super::{Lane, Layout, Outline, Pair, bridges::bridges};

#[derive(Debug)]
pub(crate) struct Topology {
    pub outline: Outline,
    /// All that the layout moves.
    pub change: Change,
    /// The old and the new owners of that.
    pub old_owners: BTreeSet<NodeIndex>,
    pub new_owners: BTreeSet<NodeIndex>,
    /// The moves that this node is a party to.
    pub moves: Vec<Move>,
    /// Its old co-owners in those.
    pub sealing: BTreeSet<Pair>,
    /// The same, and its new ones.
    pub moving: BTreeSet<Pair>,
    /// The pairs that only the new map gives it.
    pub arrivals: Vec<Arrival>,
    /// The nodes that it links to: those of its pairs, and the other parties to its moves.
    pub peers: BTreeSet<NodeIndex>,
    /// The latter. Their links end at each stage.
    pub parties: BTreeSet<NodeIndex>,
    /// Those of them with which it shares spaces under the new map that it did not before.
    pub joining: BTreeSet<NodeIndex>,
    /// Its pairs under the old map, and under the new one.
    old: BTreeSet<Pair>,
    new: BTreeSet<Pair>,
    extra_lane: Option<Lane>,
}

/// New pairs, and the moves that tell whether the node can have vouched for anything beside them.
#[derive(Debug)]
pub(crate) struct Arrival {
    pub pairs: Vec<Pair>,
    pub moves: Vec<Move>,
}

/// Those of its groups and bridges, or any two other nodes if there are spaces outside the table.
fn pairs_of(map: &ClusterMap, me: NodeIndex) -> BTreeSet<Pair> {
    if map.is_all_in_groups() {
        let all = map.groups.iter().map(|group| group.owners).chain(bridges(map));
        return all.filter_map(|owners| Pair::among(owners, me)).collect();
    }
    let is_listed = map.node(me).is_some();
    let others = || map.nodes.iter().map(|node| node.index).filter(move |node| is_listed && *node != me);
    others().flat_map(|a| others().filter(move |b| a < *b).map(move |b| Pair([a, b]))).collect()
}

/// Any of the node's moves that is not yet sealed shows that the change has not ended. So all stand in for a pair that gets no
/// move of its own. A node without any reads its new pairs, as at a start.
fn arrivals(pairs: impl Iterator<Item = Pair>, mut listed: BTreeMap<Pair, Vec<Move>>, moves: &[Move]) -> Vec<Arrival> {
    let (mut arrivals, mut rest) = (Vec::new(), Vec::new());
    for pair in pairs {
        match listed.remove(&pair) {
            Some(moves) => arrivals.push(Arrival { pairs: vec![pair], moves }),
            None => rest.push(pair),
        }
    }
    if !rest.is_empty() && !moves.is_empty() {
        arrivals.push(Arrival { pairs: rest, moves: moves.to_vec() });
    }
    arrivals
}

impl Topology {
    pub fn of(layout: &Layout, me: NodeIndex) -> Self {
        let (origin, target, extra_lane) = (layout.origin(), layout.target(), layout.extra_lane());
        let old = pairs_of(origin, me);
        let new = if extra_lane.is_some() { pairs_of(target, me) } else { old.clone() };
        let change = Change::between(origin, target);
        let moves = if layout.has_node(me) { change.moves_of(me) } else { Vec::new() };
        let others = layout.nodes().map(|node| node.index).filter(|node| *node != me && !moves.is_empty());
        let parties = BTreeSet::from_iter(others.filter(|node| change.ends_link(me, *node)));

        let sealing = BTreeSet::from_iter(moves.iter().filter_map(|it| Pair::among(it.old, me)));
        let (mut moving, mut joining, mut listed) = (sealing.clone(), BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        if change.is_scattered() {
            moving.extend(new.iter().filter(|Pair([a, b])| target.may_own_together([me, *a, *b])));
            joining.clone_from(&parties);
        } else {
            for (pair, of) in moves.iter().filter_map(|it| Some((Pair::among(it.new, me)?, it))) {
                moving.insert(pair);
                joining.extend(pair.0.iter().filter(|peer| !of.old.contains(peer) || !of.old.contains(&me)));
                listed.entry(pair).or_default().push(*of);
            }
        }
        Self {
            outline: Outline::of(layout),
            old_owners: change.owners(Stage::Copying),
            new_owners: change.owners(Stage::Sealed),
            arrivals: arrivals(new.difference(&old).copied(), listed, &moves),
            peers: old.iter().chain(&new).flat_map(|pair| pair.0).chain(parties.iter().copied()).collect(),
            change,
            moves,
            sealing,
            moving,
            parties,
            joining,
            old,
            new,
            extra_lane,
        }
    }

    /// Whether the node is an old or a new owner of anything that moves.
    pub fn is_party(&self) -> bool {
        !self.moves.is_empty()
    }

    /// Its pairs under either map.
    pub fn pairs(&self) -> impl Iterator<Item = Pair> {
        self.old.union(&self.new).copied()
    }

    pub fn has(&self, pair: Pair) -> bool {
        self.is_old(pair) || self.new.contains(&pair)
    }

    /// Whether it has the pair under the map being left, or the only one.
    pub fn is_old(&self, pair: Pair) -> bool {
        self.old.contains(&pair)
    }

    /// Whether it has the pair under the map whose owners vote.
    pub fn is_in_force(&self, pair: Pair) -> bool {
        if self.extra_lane == Some(Lane::Moving) { self.new.contains(&pair) } else { self.is_old(pair) }
    }

    /// Those of its pairs that a peer is part of.
    pub fn pairs_with(&self, peer: NodeIndex) -> impl Iterator<Item = Pair> {
        self.peers.iter().map(move |other| Pair::new(peer, *other)).filter(|pair| self.has(*pair))
    }

    /// The lanes to and from a peer.
    pub fn lanes(&self, peer: NodeIndex) -> impl Iterator<Item = Lane> + use<> {
        std::iter::once(Lane::Kept).chain(self.extra_lane.filter(|_| self.parties.contains(&peer)))
    }

    /// Those on which the two follow each other as owners.
    pub fn voting_lanes(&self, peer: NodeIndex) -> impl Iterator<Item = Lane> + use<> {
        self.lanes(peer).filter(|lane| *lane != Lane::Copy)
    }
}

/// The topology of one layout, once it is needed. Clones share it, and all are equal.
#[derive(Debug, Clone, Default)]
pub(crate) struct LazyTopology(Arc<OnceLock<Topology>>);

impl LazyTopology {
    pub fn of(&self, layout: &Layout, me: NodeIndex) -> &Topology {
        self.0.get_or_init(|| Topology::of(layout, me))
    }
}

impl PartialEq for LazyTopology {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for LazyTopology {}
