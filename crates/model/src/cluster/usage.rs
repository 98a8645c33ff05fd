//! What the spaces take and what the disks have, and so whether a map fits.

use std::collections::BTreeMap;

use super::pieces::newcomers;
use super::{ClusterMap, NodeIndex};
use crate::SpaceId;

/// What one space costs each of its owners.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SpaceUse {
    /// Its changes and large payloads on the disk.
    pub bytes: u64,
    /// Its connected devices, which stand for its load.
    pub devices: u64,
}

/// One node's disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DiskUse {
    /// What further spaces may take.
    pub spare_bytes: u64,
    /// Its size.
    pub total_bytes: u64,
}

/// A cluster as measured at one time.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Usage {
    /// Every space.
    pub spaces: BTreeMap<SpaceId, SpaceUse>,
    /// The disks of the nodes that have answered.
    pub disks: BTreeMap<NodeIndex, DiskUse>,
}

/// The disk space to allow for a copy of so many bytes, with its index and parity.
pub(super) fn with_overhead(bytes: u64) -> u64 {
    bytes.saturating_add(bytes / 2)
}

impl Usage {
    /// How many bytes each node has to copy if one map follows the other.
    pub fn copied_bytes(&self, before: &ClusterMap, after: &ClusterMap) -> BTreeMap<NodeIndex, u64> {
        let mut copied = BTreeMap::<_, u64>::new();
        for (space, size) in &self.spaces {
            for node in newcomers(before.owners(space), after.owners(space)) {
                let bytes = copied.entry(node).or_default();
                *bytes = bytes.saturating_add(size.bytes);
            }
        }
        copied
    }

    /// The disk space that each needs for that.
    pub fn needs(&self, before: &ClusterMap, after: &ClusterMap) -> BTreeMap<NodeIndex, u64> {
        self.copied_bytes(before, after).into_iter().map(|(node, bytes)| (node, with_overhead(bytes))).collect()
    }

    /// The nodes that lack it, each with what it needs. What a node gives away does not count, since it
    /// frees that only afterwards.
    pub fn overfull(&self, before: &ClusterMap, after: &ClusterMap) -> BTreeMap<NodeIndex, u64> {
        let needs = self.needs(before, after).into_iter();
        needs.filter(|(node, need)| self.disks.get(node).is_some_and(|disk| *need > disk.spare_bytes)).collect()
    }
}
