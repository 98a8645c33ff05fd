//! Keeping the nodes connected. Stages, votes and closures spread from peer to peer, and the groups alone may leave some
//! nodes apart, above all without one zone.
//!
//! A *bridge* is three nodes that link and pledge as a group does, and keep no space. Most maps need none.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ClusterMap, OWNERS};

use super::Owners;

/// Three places in the map's list of nodes.
type Three = [usize; OWNERS];

/// The bridges with which the nodes stay connected without any one zone. Every node works out the same.
pub(super) fn bridges(map: &ClusterMap) -> Vec<Owners> {
    let nodes = &map.nodes;
    let places = BTreeMap::from_iter(nodes.iter().enumerate().map(|(at, node)| (node.index, at)));
    let place = |owner| places.get(&owner).copied().unwrap_or_default();
    let mut linked = Vec::from_iter(map.groups.iter().map(|group| group.owners.map(place)));
    let zone_of = |at: usize| (&nodes[at].zone, nodes[at].zone.is_empty().then_some(at));
    for dead in BTreeSet::from_iter((0..nodes.len()).map(zone_of).map(Some).chain([None])) {
        let is_up = Vec::from_iter((0..nodes.len()).map(|at| Some(zone_of(at)) != dead));
        let mut parts = connected_parts(&linked, &is_up);
        let Some(largest) = parts.pop() else { continue };
        for apart in parts.iter().map(|part| part[0]) {
            let first = largest[apart % largest.len()];
            let mut others = [largest[(apart + 1) % largest.len()], 0, 1, 2].into_iter();
            linked.extend(others.find(|it| ![apart, first].contains(it)).map(|second| [apart, first, second]));
        }
    }
    linked[map.groups.len()..].iter().map(|three| three.map(|at| nodes[at].index)).collect()
}

/// The sets of nodes that are up and reach each other, the largest last.
fn connected_parts(linked: &[Three], is_up: &[bool]) -> Vec<Vec<usize>> {
    fn root(parents: &mut [usize], mut node: usize) -> usize {
        while parents[node] != node {
            parents[node] = parents[parents[node]];
            node = parents[node];
        }
        node
    }
    let mut parents = Vec::from_iter(0..is_up.len());
    for [one, other] in linked.iter().flat_map(|&[a, b, c]| [[a, b], [b, c], [a, c]]) {
        if is_up[one] && is_up[other] {
            let joined = root(&mut parents, one);
            parents[joined] = root(&mut parents, other);
        }
    }
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    for node in (0..is_up.len()).filter(|node| is_up[*node]) {
        parts.entry(root(&mut parents, node)).or_default().push(node);
    }
    let mut parts = Vec::from_iter(parts.into_values());
    parts.sort_by_key(Vec::len);
    parts
}

#[test]
fn a_new_table_needs_none_and_groups_that_are_apart_get_enough() {
    use instep_model::{DeviceId, Group, NodeInfo, SecretKey};
    let node = |index: u16| NodeInfo {
        index,
        id: DeviceId([index as u8; 32]),
        address: format!("n:{index}"),
        zone: (index % 3).to_string(),
    };
    let mut map = ClusterMap::grouped(&SecretKey::from_seed([9; 32]), (0..30).map(node).collect()).unwrap();
    assert_eq!(bridges(&map).len(), 0);
    map.groups = (0..9).map(|at| Group { owners: [3 * at, 3 * at + 1, 3 * at + 2], epoch: 1 }).collect();
    let all = map.groups.iter().map(|group| group.owners).chain(bridges(&map));
    let linked = Vec::from_iter(all.map(|owners| owners.map(usize::from)));
    for dead in 0..4 {
        let is_up = Vec::from_iter((0..30).map(|node| node % 3 != dead));
        assert_eq!(connected_parts(&linked, &is_up).len(), 1);
    }
    assert!(linked.len() <= 9 + 2 * 11, "each of the eleven smaller parts needs two at most");
}
