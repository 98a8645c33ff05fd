//! One map that changes many nodes, also beside some that are down.

use super::*;

fn grown(map: &ClusterMap, by: usize, absent: &BTreeSet<NodeIndex>) -> ClusterMap {
    let new = (0..by).map(|at| node(3000 + at as NodeIndex, (at % 3).to_string()));
    map.successor_beside(&admin(), map.nodes.iter().cloned().chain(new).collect(), absent).unwrap()
}

/// The nodes that gain any id.
fn gainers(map: &ClusterMap, next: &ClusterMap) -> BTreeSet<NodeIndex> {
    new_owners(map, next).into_iter().flatten().collect()
}

#[test]
fn nodes_that_are_added_together_all_get_their_share() {
    for (first, added, new_owners) in [(30, 10, 1), (30, 15, 1), (30, 30, 2), (3, 27, 3), (150, 150, 2)] {
        let map = even(first, 3).with_new_table(&admin(), 1).unwrap();
        let next = grown(&map, added, &BTreeSet::new());
        let (data, homes, co_owners) = (peak(&next, 3), peak(&next, 1), mean_co_owners(&next));
        println!("{first} and {added}: {data:.2}, {homes:.2}, {co_owners:.1} co-owners");
        assert!(data < 1.35 && homes < 1.35 && co_owners < 9.0);
        assert_eq!(most_new_owners(&map, &next), new_owners);
        assert!(gainers(&map, &next).into_iter().eq(3000..3000 + added as NodeIndex));
    }
}

#[test]
fn years_of_nodes_that_come_and_go_leave_the_table_even_and_sparse() {
    let mut map = even(30, 3).with_new_table(&admin(), 1).unwrap();
    for round in 0..200 {
        let at = round * 7 % 30;
        let zone = map.nodes[at].zone.clone();
        map = changed(&changed(&map, Some(at), None), None, Some(&zone));
    }
    let (data, co_owners) = (peak(&map, 3), mean_co_owners(&map));
    println!("{data:.2}, {co_owners:.1} co-owners, {} ranges", map.ranges.len());
    assert!(data < 1.35 && co_owners < 9.0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_change_of_many_nodes_gives_a_sound_table_in_which_each_new_node_has_a_seat(
        zones in prop::collection::vec("[abc]?", 3..20),
        changes in prop::collection::vec((any::<u32>(), prop::collection::vec("[abcd]?", 0..8)), 4),
    ) {
        let mut map = plain(zones).with_new_table(&admin(), 1).unwrap();
        let mut numbers = 3000..;
        for (leaving, joining) in changes {
            let staying = map.nodes.iter().enumerate().filter(|(at, _)| leaving.rotate_right(*at as u32) & 3 != 0);
            let new = joining.into_iter().zip(&mut numbers).map(|(zone, index)| node(index, zone));
            let nodes = Vec::from_iter(staying.map(|(_, node)| node.clone()).chain(new));
            if nodes.len() >= 3 {
                let next = map.successor(&admin(), nodes).unwrap();
                prop_assert!(next.succeeds(&map) && next.is_all_in_groups());
                let idle = next.nodes.iter().zip(loads(&next)).filter(|(_, groups)| *groups == 0);
 prop_assert_eq!(idle.filter(|(node, _)| map.node(node.index).is_none()).count(), 0);
                map = next;
            }
        }
    }

    #[test]
    fn nodes_that_are_down_are_given_nothing_to_copy(
        each in 4..12usize,
        has_zones: bool,
        down in prop::collection::btree_set(0..12 as NodeIndex, 2),
        added in 1..6usize,
    ) {
        let map = even(3 * each, if has_zones { 3 } else { 0 }).with_new_table(&admin(), 1).unwrap();
        let absent = BTreeSet::from_iter(down.into_iter().map(|at| 2 * at));
        let staying = map.nodes.iter().filter(|node| Some(&node.index) != absent.first()).cloned().collect();
        for next in [map.successor_beside(&admin(), staying, &absent).unwrap(), grown(&map, added, &absent)] {
            prop_assert!(gainers(&map, &next).is_disjoint(&absent));
        }
    }
}
