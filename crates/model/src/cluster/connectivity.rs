//! Which nodes still reach each other through their groups while a zone is down.

use std::collections::BTreeMap;

use super::{ClusterMap, OWNERS};

/// Each node's zone, as the place of its first node.
pub fn number_zones(map: &ClusterMap) -> Vec<usize> {
    let mut firsts = BTreeMap::new();
    let nodes = map.nodes.iter().enumerate();
    nodes.map(|(at, node)| if node.zone.is_empty() { at } else { *firsts.entry(&node.zone).or_insert(at) }).collect()
}

/// The owners of a group, by their places in the map.
pub type Triple = [usize; OWNERS];
/// Whether a group has three different nodes, in so many `zones`.
pub fn spans(zone_of: &[usize], group: Triple, zones: usize) -> bool {
    let distinct = |[a, b, c]: Triple| 1 + usize::from(b != a) + usize::from(c != a && c != b);
    distinct(group) == OWNERS && distinct(group.map(|node| zone_of[node])) == zones
}

/// Each zone that may be lost, and no zone.
pub fn outages(zone_of: &[usize]) -> impl Iterator<Item = Option<usize>> {
    let has_several = zone_of.iter().any(|zone| *zone != 0);
    (0..zone_of.len()).filter(move |node| has_several && zone_of[*node] == *node).map(Some).chain([None])
}

/// The connected parts of the nodes outside a lost zone, as a union-find forest.
pub struct Parts {
    /// `None` for a lost node.
    parents: Vec<Option<usize>>,
}

impl Parts {
    pub fn new(zone_of: &[usize], groups: &[Triple], lost: Option<usize>) -> Self {
        let alone = |(node, zone): (usize, &usize)| (Some(*zone) != lost).then_some(node);
        let mut parts = Self { parents: zone_of.iter().enumerate().map(alone).collect() };
        for group in groups {
            parts.join(*group);
        }
        parts
    }

    pub fn count(&self) -> usize {
        self.parents.iter().enumerate().filter(|(node, parent)| **parent == Some(*node)).count()
    }

    pub fn join(&mut self, group: Triple) {
        let mut roots = group.map(|node| self.root_of(node)).into_iter().flatten();
        let first = roots.next();
        for other in roots {
            self.parents[other] = first;
        }
    }

    /// Whether a group has nodes of different parts.
    pub fn are_joined_by(&mut self, group: Triple) -> bool {
        let roots = group.map(|node| self.root_of(node));
        roots.iter().flatten().min() != roots.iter().flatten().max()
    }

    fn root_of(&mut self, mut node: usize) -> Option<usize> {
        loop {
            let parent = self.parents[node]?;
            if parent == node {
                return Some(node);
            }
            self.parents[node] = self.parents[parent];
            node = parent;
        }
    }
}
