//! Which map is in force, how far a change of map has come, and what that means for each space.

use std::cell::RefCell;

use foldhash::HashMap;
use instep_model::{ClusterMap, DeviceId, NodeIndex, NodeInfo, OWNERS, SpaceId};
use serde::{Deserialize, Serialize};

/// The owners of one space under one map.
pub(crate) type Owners = [NodeIndex; OWNERS];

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

    /// Orders layouts in time. Two nodes exchange logs only at the same stage, which is what seals a map.
    pub fn stage(&self) -> (u64, u8) {
        let step = match self.phase {
            Phase::Sealed { .. } => 0,
            Phase::Steady { .. } => 1,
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

    /// Whether a node may still have a space that an earlier change of map took from it. None has before the first change,
    /// or after one that all nodes have seen through.
    pub fn may_have_former_owners(&self) -> bool {
        self.origin().version != 1 && self.phase != (Phase::Steady { complete: true })
    }

    /// Whether `other` is this very stage. After a restore, a map that the backups lacked may have the same version.
    pub fn is_same_stage(&self, other: &Self) -> bool {
        self.stage() == other.stage() && self.origin() == other.origin() && self.target() == other.target()
    }

    /// Whether every space keeps at least two of its owners. A replacement in another zone can push out a second one.
    pub fn moves_one_owner_at_most(&self) -> bool {
        self.origin().most_new_owners(self.target()) <= 1
    }

    /// The lane that runs beside [`Lane::Kept`] in this phase.
    pub fn extra_lane(&self) -> Option<Lane> {
        match self.phase {
            Phase::Steady { .. } => None,
            Phase::Copying { .. } => Some(Lane::Copy),
            Phase::Sealed { .. } => Some(Lane::Moving),
        }
    }

    /// The lanes on which owners follow each other.
    pub fn voting_lanes(&self) -> impl Iterator<Item = Lane> + use<> {
        std::iter::once(Lane::Kept).chain(self.is_sealed().then_some(Lane::Moving))
    }

    /// The nodes of both maps, each once.
    pub fn nodes(&self) -> impl Iterator<Item = &NodeInfo> {
        let old = if self.extra_lane().is_some() { &self.origin().nodes[..] } else { &[] };
        let leaving = old.iter().filter(|node| self.target().node(node.index).is_none());
        self.target().nodes.iter().chain(leaving)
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

#[test]
fn a_change_that_is_said_to_move_one_owner_at_most_does_so_in_every_arrangement_of_zones() {
    let admin = instep_model::SecretKey::from_seed([9; 32]);
    let mut has_moved_two = false;
    for zones in 0..4usize.pow(5) {
        let node = |index: NodeIndex| {
            let zone = ["", "a", "b", "c"][zones >> (2 * index) & 3].into();
            NodeInfo { index, id: DeviceId([index as u8; 32]), address: format!("n:{index}"), zone }
        };
        let map = ClusterMap::new(&admin, (0..4).map(node).collect()).unwrap();
        for nodes in [1..5, 0..5, 1..4] {
            let next = map.successor(&admin, nodes.map(node).collect()).unwrap();
            let layout = Layout { map: map.clone(), phase: Phase::Copying { next } };
            let moves_two = (0..24).any(|space| layout.place(&SpaceId([space; 32])).holders().count() > OWNERS + 1);
            assert!(!(moves_two && layout.moves_one_owner_at_most()), "{layout:?}");
            has_moved_two |= moves_two;
        }
    }
    assert!(has_moved_two);
}
