//! The placement table: groups of owners, and which spaces each keeps.
//!
//! A space goes to the group of its pin, or else to that of its range. One that has neither is placed by rendezvous
//! hashing, as all are in a map without a table.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{ClusterMap, NodeIndex, NodeInfo, OWNERS};
use crate::SpaceId;

/// A group's place in [`ClusterMap::groups`].
pub type GroupIndex = u16;

/// Three nodes that keep some spaces together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// The nodes. The first is the group's *home*.
    pub owners: [NodeIndex; OWNERS],
    /// The version of the map that gave it these owners.
    pub epoch: u64,
}

/// The spaces from one id up to the next range, or to the end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SpaceRange {
    /// The first four bytes of the first id, as a big-endian number.
    pub from: u32,
    /// Who keeps them. With none, they are placed as without a table, so that an old cluster can move part by part.
    pub group: Option<GroupIndex>,
}

/// One space that is kept elsewhere than its range says.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SpacePin {
    /// The space.
    pub space: SpaceId,
    /// Who keeps it.
    pub group: GroupIndex,
}

/// Why a table cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    /// A group has an owner that is not in the map.
    #[error("group {0} has node {1}, which is not in the map")]
    UnknownNode(usize, NodeIndex),
    /// A group has fewer than three different owners.
    #[error("group {0} has one node twice")]
    RepeatedNode(usize),
    /// A group has owners that can fail together, although it need not.
    #[error("group {0} has two owners in one zone")]
    SharedZone(usize),
    /// A group is said to be from a later map.
    #[error("the epoch of group {0} is later than the map's version")]
    Epoch(usize),
    /// A range or a pin names a group that there is not.
    #[error("there is no group {0}")]
    UnknownGroup(GroupIndex),
    /// The ranges or the pins are out of order, or one is repeated.
    #[error("the {0} are not in the order of their ids, or one is repeated")]
    Order(&'static str),
}

/// How many of these nodes can be chosen so that no two fail together.
pub(super) fn count_zones<'a>(nodes: impl IntoIterator<Item = &'a NodeInfo>) -> usize {
    let mut zones = BTreeSet::new();
    nodes.into_iter().filter(|node| node.zone.is_empty() || zones.insert(&node.zone)).count()
}

/// Where a space lies among the ranges.
pub(super) fn start_of(space: &SpaceId) -> u32 {
    u32::from_be_bytes(space.0.as_chunks().0[0])
}

impl ClusterMap {
    /// The group that keeps a space, if the table places it.
    pub fn group_of(&self, space: &SpaceId) -> Option<GroupIndex> {
        if let Ok(at) = self.pins.binary_search_by_key(space, |pin| pin.space) {
            return Some(self.pins[at].group);
        }
        self.group_at(start_of(space))
    }

    /// The group of the range that has the ids which begin so.
    fn group_at(&self, start: u32) -> Option<GroupIndex> {
        self.ranges[..self.ranges.partition_point(|range| range.from <= start)].last()?.group
    }

    fn owners_of_group(&self, group: Option<GroupIndex>) -> Option<[NodeIndex; OWNERS]> {
        Some(self.groups.get(usize::from(group?))?.owners)
    }

    pub(super) fn owners_at(&self, start: u32) -> Option<[NodeIndex; OWNERS]> {
        self.owners_of_group(self.group_at(start))
    }

    pub(super) fn owners_in_table(&self, space: &SpaceId) -> Option<[NodeIndex; OWNERS]> {
        self.owners_of_group(self.group_of(space))
    }

    /// The owners that this table and the `other` give the same spaces, for each stretch of ids and each pin.
    pub fn owners_beside<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = [Option<[NodeIndex; OWNERS]>; 2]> {
        let both = [self, other];
        let starts = self.ranges.iter().chain(&other.ranges).map(|range| range.from).chain([0]);
        let ranged = starts.map(move |start| both.map(|map| map.owners_at(start)));
        ranged
            .chain(self.pins.iter().chain(&other.pins).map(move |pin| both.map(|map| map.owners_in_table(&pin.space))))
    }

    /// In how many zones each space has its owners.
    pub fn zones_of_a_space(&self) -> usize {
        count_zones(&self.nodes).min(OWNERS)
    }

    /// Whether every space is in some range with a group.
    pub fn is_all_in_groups(&self) -> bool {
        self.ranges.first().is_some_and(|range| range.from == 0) && self.ranges.iter().all(|it| it.group.is_some())
    }

    pub(super) fn check_table(&self) -> Result<(), TableError> {
        // A node that is in no group yet does not count, so that adding one in a new zone leaves the table sound.
        let grouped: BTreeSet<_> = self.groups.iter().flat_map(|group| group.owners).collect();
        let zones = count_zones(grouped.iter().filter_map(|node| self.node(*node))).min(OWNERS);
        for (at, group) in self.groups.iter().enumerate() {
            let owners = group.owners.iter().map(|node| self.node(*node).ok_or(TableError::UnknownNode(at, *node)));
            let owners = owners.collect::<Result<Vec<_>, _>>()?;
            if BTreeSet::from(group.owners).len() < OWNERS {
                return Err(TableError::RepeatedNode(at));
            }
            if count_zones(owners) < zones {
                return Err(TableError::SharedZone(at));
            }
            if group.epoch > self.version {
                return Err(TableError::Epoch(at));
            }
        }
        if !self.ranges.is_sorted_by(|a, b| a.from < b.from) {
            return Err(TableError::Order("ranges"));
        }
        if !self.pins.is_sorted_by(|a, b| a.space < b.space) {
            return Err(TableError::Order("pins"));
        }
        let mut named = self.ranges.iter().filter_map(|range| range.group).chain(self.pins.iter().map(|pin| pin.group));
        match named.find(|group| usize::from(*group) >= self.groups.len()) {
            Some(group) => Err(TableError::UnknownGroup(group)),
            None => Ok(()),
        }
    }
}
