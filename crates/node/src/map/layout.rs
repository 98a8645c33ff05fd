//! Which map is in force, how far a change of map has come, and what that means for each space.

use std::cell::RefCell;

use foldhash::HashMap;
use instep_model::{ClusterMap, DeviceId, Digest, NodeIndex, NodeInfo, OWNERS, SpaceId};
use serde::{Deserialize, Serialize};

/// The owners of one space under one map.
pub(crate) type Owners = [NodeIndex; OWNERS];

/// Orders layouts in time: the version of the map in force, and the step.
pub(crate) type StageNumber = (u64, u8);

/// A map, and the step that the cluster has reached in leaving or entering it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// The map whose owners vote and serve.
    pub map: ClusterMap,
    pub phase: Phase,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Phase {
    /// No change is under way. If every node saw the last one through, former owners may drop their spaces.
    Steady { complete: bool },
    /// The successor is chosen, and its new owners are copying.
    Copying { next: ClusterMap },
    /// Nothing more can be saved under `previous`. An owner votes on a moved space once it has read two old owners.
    Sealed { previous: ClusterMap },
    /// No change is under way. The last one was withdrawn, so the map places all spaces as the one with this hash did.
    Withdrawn { from: Digest },
}

/// One of the streams between two nodes. Each has a cursor and a connection of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Lane {
    /// The spaces that the two already shared. The only lane while the map is steady.
    Kept,
    /// Saved changes of spaces that the follower is about to gain. Every old owner ships them, so any one may die.
    Copy,
    /// The spaces that the two share only since the seal.
    Moving,
}

/// Names one stream in either direction.
pub(crate) type LaneOf = (NodeIndex, Lane);

impl Layout {
    pub fn steady(map: ClusterMap, complete: bool) -> Self {
        Self { map, phase: Phase::Steady { complete } }
    }

    /// A link begins only between nodes at the same stage.
    pub fn stage(&self) -> StageNumber {
        let step = match self.phase {
            Phase::Sealed { .. } => 0,
            Phase::Steady { .. } | Phase::Withdrawn { .. } => 1,
            Phase::Copying { .. } => 2,
        };
        (self.map.version, step)
    }

    /// The map being left, or the only one.
    pub fn origin(&self) -> &ClusterMap {
        if let Phase::Sealed { previous } = &self.phase { previous } else { &self.map }
    }

    /// The map being entered, or the only one.
    pub fn target(&self) -> &ClusterMap {
        if let Phase::Copying { next } = &self.phase { next } else { &self.map }
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.phase, Phase::Sealed { .. })
    }

    /// Whether a change of map has ever ended or been withdrawn.
    pub fn follows_a_change(&self) -> bool {
        self.origin().version > 1
    }

    /// Whether a node may still have a space that an earlier change of map took from it. None has before the first change,
    /// or after one that all nodes have seen through.
    pub fn may_have_former_owners(&self) -> bool {
        self.origin().version != 1 && self.phase != (Phase::Steady { complete: true })
    }

    /// The lane that runs beside [`Lane::Kept`] in this phase, between the parties to a move.
    pub fn extra_lane(&self) -> Option<Lane> {
        match self.phase {
            Phase::Steady { .. } | Phase::Withdrawn { .. } => None,
            Phase::Copying { .. } => Some(Lane::Copy),
            Phase::Sealed { .. } => Some(Lane::Moving),
        }
    }

    /// The nodes of both maps, each once.
    pub fn nodes(&self) -> impl Iterator<Item = &NodeInfo> {
        let old = if self.extra_lane().is_some() { &self.origin().nodes[..] } else { &[] };
        let leaving = old.iter().filter(|node| self.target().node(node.index).is_none());
        self.target().nodes.iter().chain(leaving)
    }

    pub fn has_node(&self, node: NodeIndex) -> bool {
        self.origin().node(node).is_some() || self.target().node(node).is_some()
    }

    /// What follows if the change that is copying is withdrawn, with a `signature` that has yet to be checked.
    pub fn withdrawn(&self, signature: &str) -> Option<Self> {
        let Phase::Copying { next } = &self.phase else { return None };
        Some(Self {
            map: self.map.in_place_of(next, signature.into()),
            phase: Phase::Withdrawn { from: self.map.hash() },
        })
    }

    pub fn index_of(&self, id: &DeviceId) -> Option<NodeIndex> {
        self.nodes().find(|node| node.id == *id).map(|node| node.index)
    }

    /// Whether `admin` signed the maps, one follows the other, and this release can use both.
    pub fn is_signed_by(&self, admin: &DeviceId) -> bool {
        let (origin, target) = (self.origin(), self.target());
        let is_known = origin.check_known().is_ok() && target.check_known().is_ok();
        is_known && origin.is_signed_by(admin) && (self.extra_lane().is_none() || target.succeeds(origin))
    }

    pub fn place(&self, space: &SpaceId) -> Placement {
        let old = self.origin().owners(space);
        let new = if self.extra_lane().is_some() { self.target().owners(space) } else { old };
        Placement { space: *space, old, new, sealed: self.is_sealed() }
    }
}

/// Where one space lives under a layout. While the map is steady, `old` and `new` are the same.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Placement {
    pub space: SpaceId,
    pub old: Owners,
    pub new: Owners,
    sealed: bool,
}

impl Placement {
    /// The nodes that vote on the space and serve it.
    pub fn owners(&self) -> Owners {
        if self.sealed { self.new } else { self.old }
    }

    pub fn is_owner(&self, node: NodeIndex) -> bool {
        self.owners().contains(&node)
    }

    /// The owners other than `node`.
    pub fn co_owners(&self, node: NodeIndex) -> impl Iterator<Item = NodeIndex> + use<> {
        self.owners().into_iter().filter(move |owner| *owner != node)
    }

    /// Every node that keeps the space, voting or not.
    pub fn holders(&self) -> impl Iterator<Item = NodeIndex> + use<> {
        let old = self.old;
        old.into_iter().chain(self.new.into_iter().filter(move |node| !old.contains(node)))
    }

    pub fn is_holder(&self, node: NodeIndex) -> bool {
        self.old.contains(&node) || self.new.contains(&node)
    }

    pub fn is_gained_by(&self, node: NodeIndex) -> bool {
        self.new.contains(&node) && !self.old.contains(&node)
    }

    /// Whether the seal has given the space other owners.
    pub fn has_moved(&self) -> bool {
        self.sealed && self.new.iter().any(|node| !self.old.contains(node))
    }

    /// The lane on which `follower` gets this space from `shipper`, if it does.
    pub fn lane(&self, follower: NodeIndex, shipper: NodeIndex) -> Option<Lane> {
        if !self.is_owner(follower) {
            (self.is_gained_by(follower) && self.old.contains(&shipper)).then_some(Lane::Copy)
        } else if self.old.contains(&follower) && self.old.contains(&shipper) {
            Some(Lane::Kept)
        } else {
            (self.sealed && self.is_holder(shipper)).then_some(Lane::Moving)
        }
    }
}

/// Placements already worked out, since each takes a hash per node. It is a cache for one layout, so a clone is empty,
/// and all are equal.
#[derive(Debug, Default)]
pub(crate) struct Placements(RefCell<HashMap<SpaceId, Placement>>);

impl Placements {
    /// Devices can name any space, so the cache needs a limit.
    const LIMIT: usize = 1 << 16;

    pub fn of(&self, layout: &Layout, space: SpaceId) -> Placement {
        let mut known = self.0.borrow_mut();
        if known.len() >= Self::LIMIT {
            known.clear();
        }
        *known.entry(space).or_insert_with(|| layout.place(&space))
    }
}

impl Clone for Placements {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for Placements {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Placements {}
