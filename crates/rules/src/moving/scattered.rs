//! Changes that move spaces which no table places, as in a cluster from 0.8.0 until it has been rebalanced.
//!
//! Nearly every three nodes own such spaces, so the moves are too many to list. But the rules ask about the old owners and the
//! new ones apart, so a few moves can stand for all.

use instep_model::{ClusterMap, NodeIndex, NodeInfo, OWNERS};

use super::{Move, Owners};

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Scattered {
    /// Every set of old owners.
    old: Vec<Owners>,
    /// The nodes that the new map lacks.
    retired: Vec<NodeIndex>,
    /// Whether each space keeps at least two of its owners.
    keeps_two: bool,
}

/// Every three nodes that may own a space.
fn all_owners(map: &ClusterMap) -> Vec<Owners> {
    let mut nodes = Vec::from_iter(map.nodes.iter().map(|node| node.index));
    nodes.sort_unstable();
    let places = (0..nodes.len()).flat_map(|c| (0..c).flat_map(move |b| (0..b).map(move |a| [a, b, c])));
    places.map(|places| places.map(|at| nodes[at])).filter(|owners| map.may_own_together(*owners)).collect()
}

/// The nodes of one map that the other lacks, or has in another zone.
fn only_in<'a>(one: &'a ClusterMap, other: &ClusterMap) -> Vec<&'a NodeInfo> {
    one.nodes.iter().filter(|node| other.node(node.index).is_none_or(|it| it.zone != node.zone)).collect()
}

impl Scattered {
    /// `None` if the tables tell all that moves.
    pub fn between(old: &ClusterMap, new: &ClusterMap) -> Option<Self> {
        // A replacement in another zone can push out a second owner.
        let by_rank = match (&only_in(old, new)[..], &only_in(new, old)[..]) {
            ([leaving], [joining]) if leaving.zone == joining.zone => 1,
            (leaving, joining) => leaving.len() + joining.len(),
        };
        let gained = |owners: [Option<Owners>; 2]| match owners {
            [Some(old), Some(new)] => new.iter().filter(|owner| !old.contains(owner)).count(),
            [None, None] => by_rank,
            _ => OWNERS,
        };
        let is_scattered = old.owners_beside(new).any(|owners| owners.contains(&None) && gained(owners) > 0);
        is_scattered.then(|| Self {
            old: all_owners(old),
            retired: old.nodes.iter().map(|node| node.index).filter(|node| new.node(*node).is_none()).collect(),
            keeps_two: old.owners_beside(new).all(|owners| gained(owners) <= 1),
        })
    }

    /// Moves among which are all sets of old owners, and all of `new` ones.
    pub fn covering_moves(&self, new: &ClusterMap) -> Vec<Move> {
        let new = all_owners(new);
        let both = self.old.iter().cycle().zip(new.iter().cycle());
        both.take(self.old.len().max(new.len())).map(|(&old, &new)| Move { old, new }).collect()
    }

    /// For each set of old owners, the move to the `node` that keeps the fewest of them. A retired node only leaves.
    pub fn worst_moves_of(&self, node: NodeIndex) -> Vec<Move> {
        let is_retired = |owner: &NodeIndex| self.retired.contains(owner);
        let worst = |&old: &Owners| {
            let new = if is_retired(&node) {
                [old.into_iter().find(|owner| *owner != node && old.contains(&node))?; OWNERS]
            } else if self.keeps_two && old.iter().any(is_retired) {
                old.map(|owner| if is_retired(&owner) { node } else { owner })
            } else {
                [node; OWNERS]
            };
            Some(Move { old, new })
        };
        self.old.iter().filter_map(worst).collect()
    }
}

#[test]
fn every_real_move_has_a_stand_in_that_is_no_easier_in_every_arrangement_of_zones() {
    use instep_model::{DeviceId, SecretKey, SpaceId};
    let admin = SecretKey::from_seed([9; 32]);
    for zones in 0..4usize.pow(5) {
        let node = |index: NodeIndex| {
            let zone = ["", "a", "b", "c"][zones >> (2 * index) & 3].into();
            NodeInfo { index, id: DeviceId([index as u8; 32]), address: format!("n:{index}"), zone }
        };
        let map = ClusterMap::new(&admin, (0..4).map(node).collect()).unwrap();
        for nodes in [1..5, 0..5, 1..4, 2..5] {
            let next = map.successor(&admin, nodes.map(node).collect()).unwrap();
            let change = super::Change::between(&map, &next);
            for space in (0..24).map(|byte| SpaceId([byte; 32])) {
                let (mut old, mut new) = (map.owners(&space), next.owners(&space));
                old.sort_unstable();
                new.sort_unstable();
                assert!(change.moves.iter().any(|it| it.old == old) && change.moves.iter().any(|it| it.new == new));
                let is_no_easier = |it: &Move| it.old == old && it.new.iter().all(|owner| new.contains(owner));
                assert!(new.iter().all(|owner| change.moves_of(*owner).iter().any(is_no_easier)), "{map:?} {next:?}");
            }
        }
    }
}
