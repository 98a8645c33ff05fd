//! Clusters of a dozen nodes or more that keep their spaces in groups.

use std::collections::BTreeSet;

use instep_sim::{Crash, Host, Options, Tablet, World, ms, secs};

/// A cluster in three zones, and a writer in each of so many spaces.
fn zoned(nodes: usize, spaces: usize) -> (World, Vec<Tablet>) {
    let mut world = World::new(Options { nodes, zones: 3, ..Options::small(1) });
    let join = |_| {
        let space = world.create_space();
        world.join(space, &["order"])
    };
    let writers = (0..spaces).map(join).collect();
    (world, writers)
}

/// Has each write, and gives those whose writes are not saved in five seconds.
fn stopped(world: &mut World, writers: &[Tablet]) -> Vec<Tablet> {
    let written = Vec::from_iter(writers.iter().map(|writer| (*writer, world.create(*writer, "order").change)));
    world.run_until(secs(5), |world| written.iter().all(|(_, change)| world.is_saved(*change)));
    written.into_iter().filter(|(_, change)| !world.is_saved(*change)).map(|(writer, _)| writer).collect()
}

#[test]
fn each_node_ships_changes_to_six_others_whatever_the_size_of_the_cluster() {
    for nodes in [12, 24] {
        let (mut world, writers) = zoned(nodes, 5 * nodes);
        assert_eq!(stopped(&mut world, &writers), []);
        assert_eq!(world.links_between_nodes().len(), nodes * 6);
        let peers = Vec::from_iter(world.nodes().iter().map(|node| world.peers_shipped_to(*node).len()));
        assert_eq!(peers.iter().max(), Some(&6), "{peers:?}");
    }
}

#[test]
fn every_space_saves_without_a_zone_and_the_others_restart_beside_it() {
    let (mut world, writers) = zoned(12, 24);
    let zone = world.zone_of(world.nodes()[0]);
    assert_eq!(zone.len(), 4);
    for node in &zone {
        world.crash(*node, Crash::PowerLoss);
    }
    assert_eq!(stopped(&mut world, &writers), []);
    world.run_for(secs(70));
    for node in world.zone_of(world.nodes()[1]) {
        world.crash_for(node, Crash::PowerLoss, ms(100));
    }
    world.run_for(secs(10));
    assert_eq!(stopped(&mut world, &writers), []);
    world.settle();
}

#[test]
fn two_dead_nodes_stop_the_spaces_of_one_group_and_no_others() {
    let (mut world, writers) = zoned(12, 48);
    let group = world.owners(writers[0].space);
    world.crash(group[0], Crash::Kill);
    world.crash(group[1], Crash::Kill);
    let of_group = Vec::from_iter(writers.iter().copied().filter(|writer| world.owners(writer.space) == group));
    assert_eq!(stopped(&mut world, &writers), of_group);
    world.settle();
}

#[test]
fn nodes_are_added_removed_and_replaced_while_every_space_saves() {
    let (mut world, writers) = zoned(12, 24);
    let owners = |world: &World| Vec::from_iter(writers.iter().map(|it| BTreeSet::from(world.owners(it.space))));
    let [removed, replaced, dead] = [0, 1, 2].map(|at| world.nodes()[at]);
    for (adds, leaver) in [(true, None), (false, Some(removed)), (true, Some(replaced)), (true, Some(dead))] {
        let before = owners(&world);
        if leaver == Some(dead) {
            world.destroy(dead);
        }
        let new = world.change_map(adds, leaver);
        world.wait_until("the map is in force", secs(90), |world| {
            assert_eq!(stopped(world, &writers), []);
            world.run_for(ms(500));
            world.is_map_in_force()
        });
        let moved = Vec::from_iter(before.into_iter().zip(owners(&world)).filter(|(old, new)| old != new));
        let has = |owners: &BTreeSet<Host>, node: Option<Host>| node.is_none_or(|node| owners.contains(&node));
        assert!((1..=12).contains(&moved.len()), "{} spaces have moved", moved.len());
        assert!(moved.iter().all(|(old, now)| (old & now).len() == 2 && has(old, leaver) && has(now, new)));
        world.settle();
    }
}
