//! The map's table of groups: where it puts spaces, what it must be like, and how a new one is made.

mod balancing;
mod many_nodes;

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{
    ClusterMap, DeviceId, Group, MapError, NodeIndex, NodeInfo, SecretKey, SpaceId, SpacePin, SpaceRange, TableError,
};
use proptest::prelude::*;

fn admin() -> SecretKey {
    SecretKey::from_seed([200; 32])
}

/// A map without a table, with a node in each of these zones. Their numbers have gaps.
fn plain(zones: impl IntoIterator<Item = String>) -> ClusterMap {
    ClusterMap::new(&admin(), (0..).zip(zones).map(|(at, zone)| node(2 * at, zone)).collect()).unwrap()
}

fn node(index: NodeIndex, zone: String) -> NodeInfo {
    let mut id = [0; 32];
    id[..2].copy_from_slice(&index.to_le_bytes());
    NodeInfo { index, id: DeviceId(id), address: format!("n:{index}"), zone }
}

#[test]
fn a_map_supersedes_only_the_clusters_that_its_admin_has_put_it_in_place_of() {
    let site = |first: NodeIndex, key: &SecretKey| {
        let map = ClusterMap::grouped(key, (first..first + 3).map(|index| node(index, String::new())).collect());
        map.unwrap().begin_era(key, 0, first.into()).unwrap()
    };
    let [first, separate] = [10, 20].map(|first| site(first, &admin()));
    let second = site(30, &admin()).superseding(&admin(), &first).unwrap();
    let third = site(40, &admin()).superseding(&admin(), &second).unwrap();
    assert!(second.supersedes(&first) && third.supersedes(&first) && third.supersedes(&second));
    assert!(!separate.supersedes(&first) && !third.supersedes(&separate) && !first.supersedes(&second));
    let other_admin = SecretKey::from_seed([1; 32]);
    assert!(!site(50, &other_admin).superseding(&other_admin, &first).unwrap().supersedes(&first));
    assert!(!ClusterMap { superseded: first.nodes.clone(), ..separate }.supersedes(&first));
    assert_eq!(ClusterMap::from_toml(&third.to_toml()).unwrap(), third);

    let fork = site(35, &admin()).forked(&admin()).unwrap();
    let opened = fork.begin_era(&admin(), 0, 36).unwrap();
    assert!(third.updates(&first) && opened.updates(&fork) && !opened.updates(&first) && !third.updates(&fork));
    assert!(!ClusterMap { fork: None, ..fork }.updates(&first));
}

/// So many nodes, dealt out to so many zones, or with none.
fn even(nodes: usize, zones: usize) -> ClusterMap {
    plain((0..nodes).map(|at| at.checked_rem(zones).map(|zone| zone.to_string()).unwrap_or_default()))
}

fn space(from: u32) -> SpaceId {
    let mut id = [7; 32];
    id[..4].copy_from_slice(&from.to_be_bytes());
    SpaceId(id)
}

#[test]
fn a_cluster_file_of_0_8_0_keeps_its_text_its_hash_and_its_signature() {
    let text = include_str!("../fixtures/cluster-of-0.8.0.toml");
    let map = ClusterMap::from_toml(text).unwrap();
    assert!(map.is_signed_by(&admin().id()) && map.groups.is_empty());
    assert_eq!(map.to_toml(), text);
    let earlier = ClusterMap::new(&admin(), map.nodes[..3].to_vec()).unwrap();
    assert!(map.succeeds(&earlier));
    let fields = (&map.admin, map.version, &map.previous, &map.signature, &map.nodes);
    assert_eq!(postcard::to_stdvec(&map), postcard::to_stdvec(&fields));
}

#[test]
fn a_pin_goes_before_a_range_and_a_space_with_neither_stays_where_it_was() {
    let old = even(9, 3);
    let groups = [[0, 2, 4], [16, 6, 8]].map(|owners| Group { owners, epoch: 1 }).to_vec();
    let ranges = [(100, Some(0)), (200, None), (300, Some(1))].map(|(from, group)| SpaceRange { from, group }).to_vec();
    let pins = [(150, 1), (250, 0)].map(|(at, group)| SpacePin { space: space(at), group }).to_vec();
    let map = ClusterMap { groups, ranges, pins, ..old.clone() }.signed(&admin()).unwrap();
    for (at, group) in [(100, 0), (199, 0), (150, 1), (250, 0), (300, 1), (u32::MAX, 1)] {
        let (owners, ranking) = (map.groups[group].owners, map.ranking(&space(at)));
        assert_eq!((map.owners(&space(at)), &ranking[..3]), (owners, &owners[..]), "{at}");
        assert!(ranking.len() == 9 && BTreeSet::from_iter(&ranking).len() == 9);
    }
    for at in [0, 99, 200, 299] {
        assert_eq!(map.ranking(&space(at)), old.ranking(&space(at)));
        assert_eq!(map.owners(&space(at)), old.owners(&space(at)));
    }
    assert_ne!(map.hash(), old.hash());
    assert!(!ClusterMap { pins: Vec::new(), ..map.clone() }.is_signed_by(&map.admin));
    assert_eq!(ClusterMap::from_toml(&map.to_toml()).unwrap(), map);
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&map).unwrap()), Ok(map));
}

#[test]
fn a_bad_table_is_refused_with_its_cause() {
    let map = even(9, 3).with_new_table(&admin(), 1).unwrap();
    let refuses = |spoil: fn(&mut ClusterMap), expected: TableError| {
        let mut bad = map.clone();
        spoil(&mut bad);
        assert!(matches!(ClusterMap::from_toml(&bad.to_toml()), Err(MapError::Table(error)) if error == expected));
        assert!(bad.signed(&admin()).is_err());
    };
    refuses(|map| map.groups[1].owners[2] = 1, TableError::UnknownNode(1, 1));
    refuses(|map| map.groups[2].owners = [0, 2, 0], TableError::RepeatedNode(2));
    refuses(|map| map.groups[3].owners = [0, 2, 6], TableError::SharedZone(3));
    refuses(|map| map.groups[4].epoch = 2, TableError::Epoch(4));
    refuses(|map| map.ranges[5].group = Some(9), TableError::UnknownGroup(9));
    refuses(|map| map.ranges[1].from = 0, TableError::Order("ranges"));
    refuses(|map| map.pins = vec![SpacePin { space: space(1), group: 10 }], TableError::UnknownGroup(10));
    refuses(|map| map.pins = vec![SpacePin { space: space(1), group: 0 }; 2], TableError::Order("pins"));
    refuses(|map| _ = map.nodes.remove(0), TableError::UnknownNode(0, 0));
}

/// In how many groups each pair of nodes is.
fn pairs(map: &ClusterMap) -> BTreeMap<[NodeIndex; 2], usize> {
    let mut pairs = BTreeMap::new();
    for [a, b, c] in map.groups.iter().map(|group| group.owners) {
        for (one, other) in [(a, b), (b, c), (a, c)] {
            *pairs.entry([one.min(other), one.max(other)]).or_default() += 1;
        }
    }
    pairs
}

/// In how many groups each node is.
fn loads(map: &ClusterMap) -> Vec<usize> {
    let load = |node: &NodeInfo| map.groups.iter().filter(|group| group.owners.contains(&node.index)).count();
    map.nodes.iter().map(load).collect()
}

/// Checks what holds of every new table.
fn check_table(map: &ClusterMap) {
    assert!(map.is_signed_by(&admin().id()));
    assert!(map.groups.iter().map(|group| group.owners[0]).eq(map.nodes.iter().map(|node| node.index)));
    let zone = |node: &NodeInfo| if node.zone.is_empty() { node.address.clone() } else { node.zone.clone() };
    let zone_of: BTreeMap<_, _> = map.nodes.iter().map(|node| (node.index, zone(node))).collect();
    let zones: BTreeSet<_> = zone_of.values().collect();
    let width = (1u64 << 32) / map.nodes.len() as u64;
    for (at, group) in (0..).zip(&map.groups) {
        assert_eq!(BTreeSet::from(group.owners.map(|node| &zone_of[&node])).len(), zones.len().min(3));
        assert!(map.may_own_together(group.owners));
        assert_eq!(map.owners(&space((at * width + width / 2) as u32)), group.owners);
    }
    let mut neighbours = BTreeMap::<_, Vec<_>>::new();
    for [a, b] in pairs(map).into_keys() {
        neighbours.entry(a).or_default().push(b);
        neighbours.entry(b).or_default().push(a);
    }
    let first = map.nodes[0].index;
    assert!(
        map.nodes[1..]
            .iter()
            .all(|it| map.may_share_a_space(first, it.index) == neighbours[&first].contains(&it.index))
    );
    for lost in zones.iter().copied().filter(|_| zones.len() > 1).map(Some).chain([None]) {
        let mut unreached: BTreeSet<_> = zone_of.keys().filter(|node| Some(&zone_of[node]) != lost).collect();
        let mut reached = Vec::from_iter(unreached.pop_first());
        while let Some(node) = reached.pop() {
            reached.extend(neighbours[node].iter().filter(|other| unreached.remove(other)));
        }
        assert!(unreached.is_empty(), "without {lost:?}, {unreached:?} are cut off");
    }
}

/// Three groups each, with no pair twice, take six other nodes, or three in each other zone.
#[test]
fn from_3_to_300_nodes_in_equal_zones_each_is_in_three_groups_and_from_7_or_9_on_with_six_others() {
    let without_zones = (3..=300).map(|nodes| (nodes, 0, nodes >= 7));
    let in_three = (1..=100).map(|each| (3 * each, 3, each >= 3));
    let in_four = (1..=75).map(|each| (4 * each, 4, each >= 2));
    for (nodes, zones, can_be_apart) in without_zones.chain(in_three).chain(in_four) {
        let map = even(nodes, zones).with_new_table(&admin(), nodes as u64).unwrap();
        check_table(&map);
        assert!(loads(&map).iter().all(|load| *load == 3), "{nodes} nodes in {zones} zones");
        assert_eq!(pairs(&map).len() == 3 * nodes, can_be_apart, "{nodes} nodes in {zones} zones");
    }
}

#[test]
fn the_two_nodes_of_a_small_zone_stay_connected_without_the_only_other_zone() {
    for others in [1, 2, 5, 60, 298] {
        let zones = std::iter::repeat_n("a", 2).chain(std::iter::repeat_n("b", others));
        check_table(&plain(zones.map(String::from)).with_new_table(&admin(), 0).unwrap());
    }
}

#[test]
fn a_table_follows_from_its_seed() {
    let [a, b, c] = [1, 1, 2].map(|seed| even(30, 3).with_new_table(&admin(), seed).unwrap());
    assert!(a == b && a.groups != c.groups);
}

/// The next map, without the node at one place, with a new one in some zone, or both.
fn changed(map: &ClusterMap, without: Option<usize>, with: Option<&str>) -> ClusterMap {
    let mut nodes = map.nodes.clone();
    if let Some(at) = without {
        nodes.remove(at);
    }
    nodes.extend(with.map(|zone| node(3000 + map.version as NodeIndex, zone.into())));
    map.successor(&admin(), nodes).unwrap()
}

/// A space from each stretch in which neither map has the end of a range, and what share of all spaces that stretch is.
fn stretches(one: &ClusterMap, other: &ClusterMap) -> Vec<(SpaceId, f64)> {
    let starts = BTreeSet::from_iter(one.ranges.iter().chain(&other.ranges).map(|range| range.from));
    let ends = starts.iter().skip(1).map(|end| f64::from(*end)).chain([2f64.powi(32)]);
    starts.iter().zip(ends).map(|(start, end)| (space(*start), (end - f64::from(*start)) / 2f64.powi(32))).collect()
}

/// How far the busiest node is above the mean, counting the first so many `seats` of each group.
fn peak(map: &ClusterMap, seats: usize) -> f64 {
    let mut shares = BTreeMap::<_, f64>::new();
    for (space, share) in stretches(map, map) {
        for owner in &map.owners(&space)[..seats] {
            *shares.entry(*owner).or_default() += share;
        }
    }
    shares.into_values().fold(0.0, f64::max) * map.nodes.len() as f64 / seats as f64
}

/// The owners that each stretch of ids, and each pin, gains with the `next` table.
fn new_owners(map: &ClusterMap, next: &ClusterMap) -> Vec<BTreeSet<NodeIndex>> {
    map.owners_beside(next).map(|[old, new]| &BTreeSet::from(new.unwrap()) - &BTreeSet::from(old.unwrap())).collect()
}

fn most_new_owners(map: &ClusterMap, next: &ClusterMap) -> usize {
    new_owners(map, next).iter().map(BTreeSet::len).max().unwrap()
}

fn mean_co_owners(map: &ClusterMap) -> f64 {
    2.0 * pairs(map).len() as f64 / map.nodes.len() as f64
}

#[test]
fn a_cluster_without_a_table_gets_none_from_a_change_of_its_nodes() {
    let map = changed(&changed(&even(9, 3), Some(2), None), None, Some("1"));
    assert!(map.groups.is_empty() && map.ranges.is_empty() && map.home(&space(5)).is_none());
}

#[test]
fn the_replacements_of_a_whole_zone_take_exactly_the_old_nodes_places() {
    let mut map = changed(&even(30, 3).with_new_table(&admin(), 1).unwrap(), None, Some("2"));
    map.pins = vec![SpacePin { space: space(77), group: 5 }];
    let is_lost = |index: NodeIndex| map.node(index).unwrap().zone == "1";
    let successor = |index: NodeIndex| if is_lost(index) { 5000 + index } else { index };
    let nodes = map.nodes.iter().map(|old| node(successor(old.index), old.zone.clone()));
    let next = map.successor(&admin(), nodes.collect()).unwrap();
    assert_eq!((&next.ranges, &next.pins), (&map.ranges, &map.pins));
    assert!(next.groups.iter().map(|it| it.owners).eq(map.groups.iter().map(|it| it.owners.map(successor))));
    assert_eq!(most_new_owners(&map, &next), 1);
}

#[test]
fn a_third_zone_takes_seats_from_both_nodes_that_have_shared_one() {
    let map = plain(["a", "b", "b"].map(String::from)).with_new_table(&admin(), 1).unwrap();
    let map = changed(&map, None, Some("c"));
    assert!(!loads(&map).contains(&0), "{:?}", loads(&map));
    for leaver in [1, 2] {
        assert!(!loads(&changed(&map, Some(leaver), Some("c"))).contains(&0));
    }
}

/// `-- --nocapture` prints the journal's figures.
#[test]
fn a_cluster_that_grows_and_shrinks_node_by_node_stays_even_and_sparse() {
    for (first, most, zones) in [(3, 30, 3), (3, 30, 0), (30, 60, 3), (3, 300, 3)] {
        let mut map = even(first, zones).with_new_table(&admin(), 1).unwrap();
        let check = |map: &ClusterMap| {
            let (data, homes, co_owners) = (peak(map, 3), peak(map, 1), mean_co_owners(map));
            let (nodes, bytes) = (map.nodes.len(), postcard::to_stdvec(map).unwrap().len());
            println!("{first} to {nodes} in {zones}: {data:.2}, {homes:.2}, {co_owners:.1} co-owners, {bytes} bytes");
            assert!(data < 1.35 && homes < 1.35 && co_owners < 9.0 && bytes < 130 * nodes);
        };
        for at in first..most {
            map = changed(&map, None, Some(&at.checked_rem(zones).map(|it| it.to_string()).unwrap_or_default()));
            if [6, 9, 12, 33, 45, 90, most].contains(&(at + 1)) {
                check(&map);
            }
        }
        for _ in 0..most / 5 {
            map = changed(&map, Some(0), None);
        }
        check(&map);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_change_of_one_node_moves_only_what_that_node_gains_or_leaves(
        zones in prop::collection::vec("[abc]?", 3..14),
        changes in prop::collection::vec((prop::option::of(0..99usize), prop::option::of("[abcd]?")), 12),
    ) {
        let mut map = plain(zones).with_new_table(&admin(), 1).unwrap();
        map.pins = vec![SpacePin { space: SpaceId([9; 32]), group: 1 }];
        for (without, with) in changes {
            let without = without.map(|at| at % map.nodes.len()).filter(|_| map.nodes.len() > 3 || with.is_some());
            let next = changed(&map, without, with.as_deref());
            let (old, new) = (without.map(|at| &map.nodes[at]), with.and(next.nodes.last()));
            let changes_zone = old.zip(new).is_some_and(|(old, new)| old.zone != new.zone);
            let mut most = 0;
            for space in stretches(&map, &next).into_iter().map(|(space, _)| space).chain([SpaceId([9; 32])]) {
                let [before, after] = [&map, &next].map(|map| BTreeSet::from(map.owners(&space)));
                let is_needed = old.is_some_and(|it| before.contains(&it.index)) || new.is_some_and(|it| after.contains(&it.index));
                prop_assert!(before == after || is_needed);
                prop_assert!(next.may_own_together(next.owners(&space)));
                most = most.max((&after - &before).len());
            }
            prop_assert!(most <= 1 + usize::from(changes_zone) && most == most_new_owners(&map, &next));
            prop_assert!(new.is_none() || loads(&next).last() > Some(&0));
            map = next;
        }
    }

    #[test]
    fn zones_of_any_sizes_get_a_sound_table(
        sizes in prop::collection::vec(prop_oneof![1..4usize, 1..60usize], 1..=5),
        unzoned in prop_oneof![Just(0), 0..4usize],
        seed: u64,
    ) {
        let zoned = sizes.iter().enumerate().flat_map(|(zone, size)| vec![zone.to_string(); *size]);
        let zones: Vec<_> = zoned.chain(vec![String::new(); unzoned]).collect();
        prop_assume!(zones.len() >= 3);
        check_table(&plain(zones).with_new_table(&admin(), seed).unwrap());
    }

    #[test]
    fn three_zones_that_differ_by_a_node_share_the_load_evenly_with_no_pair_twice(nodes in 12..=300usize, seed: u64) {
        let map = even(nodes, 3).with_new_table(&admin(), seed).unwrap();
        check_table(&map);
        prop_assert!(loads(&map).iter().all(|load| (2..=4).contains(load)));
        prop_assert_eq!(pairs(&map).len(), 3 * nodes);
    }
}
