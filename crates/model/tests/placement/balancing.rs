//! Maps with the same nodes: into groups, towards even shares, and with one space elsewhere.

use instep_model::{DiskUse, SpaceUse, Usage};

use super::*;

const ROOMY: DiskUse = DiskUse { spare_bytes: 1 << 50, total_bytes: 1 << 51 };

fn named(number: usize) -> SpaceId {
    SpaceId::named(&admin().id(), &number.to_string())
}

fn usage_of(map: &ClusterMap, sizes: impl IntoIterator<Item = (u64, u64)>) -> Usage {
    let spaces = sizes.into_iter().enumerate().map(|(at, (bytes, devices))| (named(at), SpaceUse { bytes, devices }));
    Usage { spaces: spaces.collect(), disks: map.nodes.iter().map(|node| (node.index, ROOMY)).collect() }
}

/// A few spaces are far larger than the rest, and others far busier.
fn uneven(map: &ClusterMap, spaces: u64) -> Usage {
    let offset = map.nodes.len() as u64 / 3;
    usage_of(map, (0..spaces).map(|at| ((100 << 30) / (at + offset), 20_000 / ((at * 7 + 3) % spaces + offset))))
}

fn held(map: &ClusterMap, usage: &Usage, amount: fn(&SpaceUse) -> u64) -> BTreeMap<NodeIndex, u64> {
    let mut held = BTreeMap::from_iter(map.nodes.iter().map(|node| (node.index, 0)));
    for (space, size) in &usage.spaces {
        for owner in map.owners(space) {
            *held.entry(owner).or_default() += amount(size);
        }
    }
    held
}

/// The fullest and the busiest node, against the mean.
fn peaks(map: &ClusterMap, usage: &Usage) -> [f64; 2] {
    [held(map, usage, |size| size.bytes), held(map, usage, |size| size.devices)]
        .map(|held| *held.values().max().unwrap() as f64 * held.len() as f64 / held.values().sum::<u64>() as f64)
}

/// The map, and each that follows it until the nodes are even.
fn balancing(map: &ClusterMap, usage: &Usage) -> Vec<ClusterMap> {
    let step = |map: &ClusterMap| map.step_towards_balance(&admin(), usage).unwrap();
    let maps = Vec::from_iter(std::iter::successors(Some(map.clone()), step).take(40));
    assert!(maps.len() < 40, "it does not end");
    maps
}

fn steps(maps: &[ClusterMap]) -> impl Iterator<Item = (&ClusterMap, &ClusterMap)> {
    maps.iter().zip(&maps[1..])
}

#[test]
fn an_old_cluster_gets_a_new_clusters_table_in_sixteen_steps_that_fill_no_node() {
    let old = even(30, 3);
    let usage = usage_of(&old, vec![(1000, 0); 6000]);
    let maps = Vec::from_iter(std::iter::successors(Some(old.clone()), |it| it.step_towards_groups(&admin()).unwrap()));
    assert_eq!(maps.len(), 17);
    let mean = 3 * 6000 * 1000 / 30;
    for (map, next) in steps(&maps) {
        assert!(next.succeeds(map) && map.owners_beside(next).all(|[old, new]| old.is_none() || old == new));
        let held = held(map, &usage, |size| size.bytes);
        for (node, copied) in usage.copied_bytes(map, next) {
            assert!(copied < mean / 8 && held[&node] + copied < mean * 5 / 4, "{copied} beside {}", held[&node]);
        }
    }
    let new = ClusterMap::grouped(&admin(), old.nodes).unwrap();
    assert!(maps[16].owners_beside(&new).all(|[one, other]| one == other) && maps[16].ranges == new.ranges);
}

#[test]
fn three_old_nodes_need_one_step() {
    assert!(even(3, 0).step_towards_groups(&admin()).unwrap().unwrap().is_all_in_groups());
}

#[test]
fn the_way_to_groups_keeps_pins_and_outlasts_changes_of_nodes() {
    let mut map = even(12, 3).with_space_on(&admin(), named(1), [10, 8, 6]).unwrap();
    for step in 0..16 {
        map = map.step_towards_groups(&admin()).unwrap().unwrap();
        if step == 5 {
            map = changed(&changed(&map, Some(0), None), None, Some("2"));
        }
    }
    assert!(map.is_all_in_groups());
    assert_eq!(map.owners(&named(1)), [10, 8, 6]);
}

/// `-- --nocapture` prints the journal's figures.
#[test]
fn uneven_spaces_are_evened_out_by_bytes_and_by_devices() {
    for (nodes, spaces) in [(9, 200), (30, 2000), (120, 6000)] {
        let map = even(nodes, 3).with_new_table(&admin(), 1).unwrap();
        let usage = uneven(&map, spaces);
        let maps = balancing(&map, &usage);
        let last = maps.last().unwrap();
        let copied: u64 = steps(&maps).flat_map(|(a, b)| usage.copied_bytes(a, b).into_values()).sum();
        let share = copied as f64 / held(&map, &usage, |size| size.bytes).values().sum::<u64>() as f64;
        let (before, after, steps) = (peaks(&map, &usage), peaks(last, &usage), maps.len() - 1);
        let (pins, ranges) = (last.pins.len(), last.ranges.len());
        println!("{nodes}: {before:.2?} to {after:.2?}, {steps} maps copy {share:.2}; {pins} pins, {ranges} ranges");
        assert!(after.iter().all(|peak| *peak < 1.25) && share < 0.3);
    }
}

#[test]
fn larger_disks_get_more_and_a_full_one_gets_nothing() {
    let map = even(12, 3).with_new_table(&admin(), 1).unwrap();
    let mut usage = usage_of(&map, vec![(1 << 20, 0); 2000]);
    usage.disks.insert(0, DiskUse { total_bytes: 2 * ROOMY.total_bytes, ..ROOMY });
    usage.disks.insert(2, DiskUse { total_bytes: 2 * ROOMY.total_bytes, spare_bytes: 0 });
    let last = balancing(&map, &usage).pop().unwrap();
    let held = held(&last, &usage, |size| size.bytes);
    assert!(held[&0] > held[&6] * 3 / 2 && !usage.copied_bytes(&map, &last).contains_key(&2), "{held:?}");
}

#[test]
fn a_cluster_with_next_to_nothing_is_left_alone() {
    let map = even(9, 3).with_new_table(&admin(), 1).unwrap();
    for sizes in [vec![], vec![(5000, 0); 10], vec![(0, 1)]] {
        assert_eq!(map.step_towards_balance(&admin(), &usage_of(&map, sizes)).unwrap(), None);
    }
}

#[test]
fn a_space_moves_alone_to_a_group_with_room_and_loses_its_pin_when_it_moves_back() {
    let map = even(12, 3).with_new_table(&admin(), 1).unwrap();
    let (mut usage, large) = (uneven(&map, 100), named(0));
    let owners = map.best_group_for(&large, &usage).unwrap();
    let next = map.with_space_on(&admin(), large, owners).unwrap();
    assert!(usage.spaces.keys().all(|space| (map.owners(space) != next.owners(space)) == (*space == large)));
    assert_eq!((pairs(&next), usage.overfull(&map, &next)), (pairs(&map), BTreeMap::new()));
    assert_eq!(next.with_space_on(&admin(), large, map.owners(&large)).unwrap().pins, []);

    let taker = *usage.copied_bytes(&map, &next).keys().next().unwrap();
    usage.disks.insert(taker, DiskUse { spare_bytes: usage.spaces[&large].bytes, ..ROOMY });
    assert!(usage.overfull(&map, &next).into_keys().eq([taker]));
    assert!(!map.best_group_for(&large, &usage).unwrap().contains(&taker));
    usage.disks.clear();
    assert_eq!(map.best_group_for(&large, &usage), None);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn balancing_ends_fits_the_disks_and_gives_no_node_a_new_peer(
        zones in prop::collection::vec("[abc]?", 3..16),
        sizes in prop::collection::vec((0..40u32, 0..12u32), 0..200),
        spare_bits in prop::collection::vec(20..45u32, 16),
    ) {
        let map = plain(zones).with_new_table(&admin(), 1).unwrap();
        let mut usage = usage_of(&map, sizes.into_iter().map(|(bytes, devices)| (1 << bytes, (1 << devices) - 1)));
        for (disk, bits) in usage.disks.values_mut().zip(spare_bits) {
            disk.spare_bytes = 1 << bits;
        }
        for (before, after) in steps(&balancing(&map, &usage)) {
            prop_assert!(after.succeeds(before) && after.is_all_in_groups() && usage.overfull(before, after).is_empty());
            prop_assert!(pairs(after).keys().eq(pairs(&map).keys()));
        }
    }
}

#[test]
fn spaces_leave_two_full_disks_and_go_to_none() {
    let map = ClusterMap::grouped(&admin(), even(9, 3).nodes).unwrap();
    let mut usage = usage_of(&map, [(1 << 51, 0)].into_iter().chain([(1000, 0); 36]));
    let full = map.owners(&named(0));
    usage.disks.extend(full.map(|node| (node, DiskUse { spare_bytes: 0, ..ROOMY })));
    let full_owners = |owners: [NodeIndex; 3]| owners.iter().filter(|owner| full.contains(owner)).count();
    let stopped = |map: &ClusterMap| Vec::from_iter((1..37).map(named).filter(|it| full_owners(map.owners(it)) >= 2));
    assert!(!stopped(&map).is_empty());
    for space in stopped(&map) {
        assert_eq!(map.best_group_for(&space, &usage).map(full_owners), Some(0));
    }
    assert_eq!(stopped(balancing(&map, &usage).last().unwrap()), []);
}
