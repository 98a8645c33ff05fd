//! Whether a node may vote: whether it is known to hold all that it has ever vouched for.
//!
//! Any start may be on an old disk, so this is found out anew at each. It is kept for each pair of co-owners, not for
//! each space, so it also answers for spaces that the node has never heard of.

use std::collections::BTreeSet;

use instep_model::{ClusterMap, NodeIndex, OWNERS, SpaceId};
use instep_rules::Side;
use serde::{Deserialize, Serialize};

use super::{Lane, Layout, Owners, Placement};

/// How many owners make a change saved.
pub(crate) const QUORUM: usize = OWNERS / 2 + 1;

/// Two other nodes. It stands for the spaces that they and this node own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Pair(pub [NodeIndex; 2]);

impl Pair {
    pub fn new(a: NodeIndex, b: NodeIndex) -> Self {
        Self([a.min(b), a.max(b)])
    }

    /// The co-owners of `me`, if it is one of the `owners`.
    pub fn among(owners: Owners, me: NodeIndex) -> Option<Self> {
        let at = owners.iter().position(|owner| *owner == me)?;
        Some(Self::new(owners[(at + 1) % OWNERS], owners[(at + 2) % OWNERS]))
    }

    /// Every pair that `me` can share a space with under `map`.
    pub fn all(map: &ClusterMap, me: NodeIndex) -> impl Iterator<Item = Self> {
        let is_listed = map.node(me).is_some();
        let peers = move || map.nodes.iter().map(|node| node.index).filter(move |node| is_listed && *node != me);
        peers().flat_map(move |a| peers().filter(move |b| a < *b).map(move |b| Self([a, b])))
    }

    /// Whether it is one of [`Pair::all`].
    pub fn is_under(self, map: &ClusterMap, me: NodeIndex) -> bool {
        [me, self.0[0], self.0[1]].iter().all(|node| map.node(*node).is_some())
    }

    /// Whether it is under either map of a layout.
    pub fn is_in(self, layout: &Layout, me: NodeIndex) -> bool {
        !self.0.contains(&me) && (self.is_under(layout.origin(), me) || self.is_under(layout.target(), me))
    }

    /// Whether it can stand for any space. Zones rule out many pairs.
    pub fn may_have_spaces(self, layout: &Layout, me: NodeIndex) -> bool {
        [layout.origin(), layout.target()].iter().any(|map| map.may_own_together([me, self.0[0], self.0[1]]))
    }

    /// All those that can, if both maps keep all spaces in groups.
    pub fn in_groups(layout: &Layout, me: NodeIndex) -> Option<BTreeSet<Self>> {
        let maps = [layout.origin(), layout.target()];
        let pairs = maps.iter().flat_map(|map| &map.groups).filter_map(|group| Self::among(group.owners, me));
        maps.iter().all(|map| map.is_all_in_groups()).then(|| pairs.collect())
    }

    pub fn on(self, side: Side) -> NodeIndex {
        self.0[side as usize]
    }

    pub fn side_of(self, node: NodeIndex) -> Option<Side> {
        Side::BOTH.into_iter().find(|side| self.on(*side) == node)
    }

    /// Each side, with its node and the other.
    pub fn sides(self) -> [(Side, NodeIndex, NodeIndex); 2] {
        Side::BOTH.map(|side| (side, self.on(side), self.on(side.other())))
    }

    pub fn other(self, one: NodeIndex) -> NodeIndex {
        if self.0[0] == one { self.0[1] } else { self.0[0] }
    }
}

/// What a node's log proves. A peer gets this in each `Pong`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The third owners of the spaces in which the node does not vote with this peer.
    pub abstains: Vec<NodeIndex>,
    /// The further spaces in which it does not, since they have come as copies and are not yet whole.
    pub lacks: Vec<SpaceId>,
    /// The peers whose logs it has yet to read.
    pub awaited: Vec<NodeIndex>,
    pub seal: Seal,
}

/// Where a node stands towards the old map, around a seal.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seal {
    /// Whether any space has come as a copy and is not yet whole, which a seal would have it prove again.
    pub is_refilling: bool,
    pub firmness: Firmness,
    pub past: Past,
    /// The lanes that it has read to the end, from peers with a firm seal that awaited no old owner.
    pub reads: Vec<(NodeIndex, Lane)>,
    /// The old nodes among those whose past is in doubt.
    pub doubted: Vec<(NodeIndex, Past)>,
    /// The further lanes that it has read so, from peers in no doubt whose seal was firm in some spaces only.
    pub partial_reads: Vec<((NodeIndex, Lane), Firmness)>,
}

/// In which spaces no old disk can take a node's seal back: it has seen a co-owner sealed too, its partner if it has one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Firmness {
    #[default]
    Nowhere,
    /// In all but those that it shared with these pairs, such as a dead node and each that has restarted beside it.
    ExceptBeside(Vec<Pair>),
    Everywhere,
}

impl Firmness {
    /// The most pairs that are named. A node of a hundred has thousands, and each `Pong` has those of all its peers.
    pub const EXCEPTIONS: usize = 32;

    /// Whether the seal of `node`, an old owner of the space, is firm there.
    pub fn covers(&self, node: NodeIndex, place: &Placement) -> bool {
        match self {
            Self::Nowhere => false,
            Self::ExceptBeside(pairs) => Pair::among(place.old, node).is_none_or(|pair| !pairs.contains(&pair)),
            Self::Everywhere => true,
        }
    }
}

impl Seal {
    pub fn is_firm(&self) -> bool {
        self.firmness == Firmness::Everywhere
    }

    /// Whether it has read all that an `old` owner had of the space at its seal, which comes on this `lane`.
    fn has_read(&self, (old, lane): (NodeIndex, Lane), place: &Placement) -> bool {
        let is_doubted = !place.is_owner(old) && self.doubted.iter().any(|(peer, _)| *peer == old);
        !is_doubted && self.reads.contains(&(old, lane))
            || self.partial_reads.iter().any(|(read, firmness)| *read == (old, lane) && firmness.covers(old, place))
    }
}

/// What is known of a node's log in the spaces that it is leaving. It stops following those at the seal, so it cannot
/// get back what it lacks of them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Past {
    /// It had read its co-owners before the seal.
    #[default]
    Whole,
    /// It has started too late for that.
    Unproven,
    /// It is known to have lost data.
    Lost,
}

impl Standing {
    /// Whether `node`, whose standing this is, may vote on the space.
    pub fn is_clear(&self, node: NodeIndex, place: &Placement) -> bool {
        let abstains = place.owners().iter().any(|owner| self.abstains.contains(owner));
        if !place.is_owner(node) || abstains || self.lacks.binary_search(&place.space).is_ok() {
            return false;
        }
        // A change saved under the old map is in the logs of two old owners, so any two sealed logs include it.
        let has_log_of = |old: &&NodeIndex| match **old == node {
            true => {
                self.seal.firmness.covers(node, place) && !place.old.iter().any(|owner| self.awaited.contains(owner))
            }
            false => place.lane(node, **old).is_some_and(|lane| self.seal.has_read((**old, lane), place)),
        };
        !place.has_moved() || place.old.iter().filter(has_log_of).count() >= QUORUM
    }
}
