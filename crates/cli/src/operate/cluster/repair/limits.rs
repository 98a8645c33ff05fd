//! What a repair may do to the map: which spare can take a node's place, and how many nodes may go without one.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use instep_model::{ClusterMap, NodeIndex, NodeInfo, OWNERS, SecretKey, Usage};
use serde::{Deserialize, Serialize};

use crate::operate::cluster::{safeguards::ensure_fit, spares::Spare};

pub struct Limits<'a> {
    pub map: &'a ClusterMap,
    pub admin: &'a SecretKey,
    /// The nodes that do not answer, or are of no use.
    pub silent: &'a BTreeSet<NodeIndex>,
    pub usage: &'a Usage,
    /// How many nodes there would be without earlier repairs.
    pub full_size: usize,
}

impl Limits<'_> {
    /// A spare for as many of the `dead` as can have one. Each spare comes with the bytes that its disk can take.
    pub fn match_spares(&self, dead: &[NodeIndex], mut spares: Vec<(Spare, u64)>) -> Vec<(NodeIndex, Spare)> {
        let (mut nodes, mut heirs) = (self.map.nodes.clone(), Vec::new());
        if self.silent.len() * 2 >= nodes.len() {
            return heirs;
        }
        // A spare of another zone is the last resort, since spaces then move between the other nodes too.
        for keeps_zone in [true, false] {
            for old in self.map.nodes.iter().filter(|node| dead.contains(&node.index)) {
                let Some(at) = nodes.iter().position(|node| node == old) else { continue };
                let owned = self.usage.spaces.iter().filter(|(id, _)| self.map.owners(id).contains(&old.index));
                let bytes: u64 = owned.map(|(_, space)| space.bytes).sum();
                let fits = |(spare, room): &(Spare, u64)| {
                    let mut next = self.map.clone();
                    next.nodes.clone_from(&nodes);
                    next.nodes[at] = spare.as_node(old.index);
                    let keeps_zones = next.zones_of_a_space() >= self.map.zones_of_a_space();
                    *room >= bytes && (spare.zone == old.zone) == keeps_zone && keeps_zones
                };
                if let Some((spare, _)) = spares.iter().position(fits).map(|place| spares.remove(place)) {
                    nodes[at] = spare.as_node(old.index);
                    heirs.push((old.index, spare));
                }
            }
        }
        heirs
    }

    /// As many of the `dead` as may go, and the others by the reason why not.
    pub fn choose(
        &self,
        dead: &[NodeIndex],
        ensure_no_loss: impl Fn(NodeIndex) -> Result<()>,
    ) -> (Vec<NodeIndex>, BTreeMap<String, Vec<NodeIndex>>) {
        let (mut leavers, mut left) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for node in self.map.nodes.iter().filter(|node| dead.contains(&node.index)) {
            match self.allow(&leavers, node).and_then(|()| ensure_no_loss(node.index)) {
                Ok(()) => leavers.push(node.index),
                Err(why) => left.entry(why.to_string()).or_default().push(node.index),
            }
        }
        (leavers, left)
    }

    /// Fails unless one more `node` may go with the `leavers`.
    fn allow(&self, leavers: &[NodeIndex], node: &NodeInfo) -> Result<()> {
        let Self { map, silent, .. } = *self;
        ensure!(silent.len() * 2 < map.nodes.len(), "a new map takes a majority of the nodes");
        let is_heir = |other: &NodeInfo| other.zone == node.zone && !silent.contains(&other.index);
        ensure!(node.zone.is_empty() || map.nodes.iter().any(is_heir), "the whole zone {:?} is down", node.zone);
        let stays = |other: &&NodeInfo| *other != node && !leavers.contains(&other.index);
        let staying = Vec::from_iter(map.nodes.iter().filter(stays).cloned());
        let least = (self.full_size * 3).div_ceil(4).max(OWNERS);
        ensure!(staying.len() >= least, "repairs keep {least} of the cluster's {} nodes", self.full_size);
        let next = map.successor_beside(self.admin, staying, silent)?;
        ensure!(next.zones_of_a_space() == map.zones_of_a_space(), "spaces would be left in fewer zones");
        let idle = Vec::from_iter(self.usage.copied_bytes(map, &next).into_keys().filter(|it| silent.contains(it)));
        ensure!(idle.is_empty(), "nodes {idle:?} would have to take spaces over, and do not answer or are of no use");
        ensure_fit(self.usage, map, &next)
    }
}

/// How far repairs have shrunk the cluster, so that many together keep to the limit of one.
#[derive(Default, Serialize, Deserialize)]
pub struct Sizes {
    pub full: usize,
    /// What the last repair has left.
    pub repaired: usize,
}

impl Sizes {
    pub const FILE: &str = "repaired.json";

    /// Nodes that were added since make up for the dead ones. Those that an operator has removed were not wanted.
    pub fn full_size(&self, now: usize) -> usize {
        self.full.min(instep_model::limits::NODES).saturating_sub(self.repaired.saturating_sub(now)).max(now)
    }
}

#[cfg(test)]
mod tests {
    use instep_model::{DeviceId, DiskUse, SpaceId, SpaceUse};

    use super::*;

    /// Which of the `dead` nodes go, if there is one in the zone of each letter, and each disk can spare so much.
    fn repaired(zones: &str, dead: &[NodeIndex], full_size: usize, spare_bytes: u64) -> Vec<NodeIndex> {
        with_limits(zones, dead, spare_bytes, |limits| Limits { full_size, ..limits }.choose(dead, |_| Ok(())).0)
    }

    /// The zones of the spares that the `dead` get, if there is one in the zone of each letter of `spares`.
    fn heirs(zones: &str, dead: &[NodeIndex], spares: &str, room: u64) -> String {
        let spare = |zone: char| {
            (Spare { address: "s:1".into(), zone: zone.to_string().trim().into(), id: DeviceId([99; 32]) }, room)
        };
        let heirs =
            with_limits(zones, dead, 0, |limits| limits.match_spares(dead, spares.chars().map(spare).collect()));
        heirs.iter().map(|(node, spare)| format!("{node}{}", spare.zone)).collect()
    }

    #[test]
    fn a_spare_is_of_the_same_zone_if_it_can_be_and_never_costs_a_zone() {
        assert_eq!(heirs("   ", &[1], "  ", u64::MAX), "1");
        assert_eq!(heirs("abc", &[1], "adb", u64::MAX), "1b");
        assert_eq!(heirs("abc", &[1], "ad", u64::MAX), "1d");
        assert_eq!(heirs("abc", &[1], "ac", u64::MAX), "");
        assert_eq!(heirs("aaabbbccc", &[0, 3], "b", u64::MAX), "3b");
    }

    #[test]
    fn a_spare_needs_room_and_a_majority() {
        assert_eq!(heirs("abc", &[1], "b", 100), "");
        assert_eq!(heirs("abc", &[0, 1], "ab", u64::MAX), "");
    }

    fn with_limits<T>(zones: &str, dead: &[NodeIndex], spare_bytes: u64, work: impl FnOnce(Limits<'_>) -> T) -> T {
        let admin = &SecretKey::from_seed([9; 32]);
        let node = |(index, zone): (NodeIndex, char)| NodeInfo {
            index,
            id: DeviceId([index as u8; 32]),
            address: format!("n:{index}"),
            zone: zone.to_string().trim().into(),
        };
        let map = &ClusterMap::grouped(admin, (0..).zip(zones.chars()).map(node).collect()).unwrap();
        let usage = &Usage {
            spaces: (0..=255).map(|byte| (SpaceId([byte; 32]), SpaceUse { bytes: 100, devices: 0 })).collect(),
            disks: map.nodes.iter().map(|it| (it.index, DiskUse { spare_bytes, total_bytes: u64::MAX })).collect(),
        };
        work(Limits { map, admin, silent: &dead.iter().copied().collect(), usage, full_size: zones.len() })
    }

    #[test]
    fn three_quarters_of_the_nodes_stay_over_any_number_of_repairs() {
        assert_eq!(repaired("aaaaabbbbbccccc", &[0, 1, 2, 3], 15, u64::MAX), [0, 1, 2]);
        let sizes = Sizes { full: 15, repaired: 12 };
        assert!(repaired("aabbbbbccccc", &[0], sizes.full_size(12), u64::MAX).is_empty());
        assert_eq!(repaired("aaabbbbbccccc", &[0], sizes.full_size(13), u64::MAX), [0]);
        assert_eq!([10, 20].map(|now| sizes.full_size(now)), [13, 20]);
        assert_eq!(["   ", "    "].map(|zones| repaired(zones, &[1], zones.len(), u64::MAX).len()), [0, 1]);
    }

    #[test]
    fn no_zone_is_dropped_and_no_disk_is_filled() {
        for zones in ["aabbbbcccc", "aabbccddee"] {
            assert!(repaired(zones, &[0, 1], 10, u64::MAX).is_empty());
            assert_eq!(repaired(zones, &[0], 10, u64::MAX), [0]);
            assert!(repaired(zones, &[0], 10, 100).is_empty());
        }
        assert!(repaired(" bbbbcccc", &[0], 9, u64::MAX).is_empty());
    }
}
