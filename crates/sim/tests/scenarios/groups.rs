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

#[test]
fn a_newcomer_that_is_back_on_its_disk_from_before_the_seal_reads_both_new_co_owners() {
    let (mut world, writers) = zoned(12, 1);
    let (writer, reader) = (writers[0], world.join(writers[0].space, &["order"]));
    let [leaver, holder, third] = world.owners(writer.space);
    let other_leaver = world.zone_of(leaver).into_iter().find(|node| *node != leaver).unwrap();
    let new = world.change_nodes(0, &[leaver, other_leaver], &[]);
    let (newcomers, others): (Vec<_>, Vec<_>) = new.into_iter().partition(|it| world.owners(writer.space).contains(it));
    let (newcomer, other) = (newcomers[0], others[0]);
    let is_sealed = |world: &World, node| Some(world.node(node).status().transition?.sealed);
    // The other new node holds up the seal, and later the end.
    world.crash(other, Crash::Kill);
    world.run_for(secs(2));
    assert_eq!(is_sealed(&world, newcomer), Some(false));
    let backup = world.disk(newcomer).snapshot();
    world.start(other);
    world.wait_until("the seal", secs(10), |world| is_sealed(world, other) == Some(true));
    world.crash(other, Crash::Kill);
    world.run_for(secs(2));

    world.separate(third, &[holder, newcomer]);
    world.separate(reader, &[holder, newcomer]);
    let change = world.create(writer, "order").change;
    world.wait_saved(change);
    world.isolate(writer);
    world.isolate(holder);
    world.restore(newcomer, &backup, false);
    world.isolate(newcomer);
    world.start(newcomer);
    world.run_for(secs(4));
    for host in [third, leaver, reader.host] {
        world.set_cut(host, newcomer, false);
        world.set_cut(newcomer, host, false);
    }
    assert_eq!(world.try_sync(reader, secs(15)), None);
    assert_eq!(is_sealed(&world, newcomer), Some(true));
    world.settle();
}

#[test]
fn a_new_owner_that_has_missed_the_seal_reads_both_co_owners_afresh() {
    let mut world = World::new(Options { nodes: 4, has_groups: false, ..Options::small(1) });
    let space = world.create_space();
    // Without groups, the three that remain have had other spaces together, and each was whole in those.
    let [leaver, late, third] = world.owners(space);
    world.isolate(late);
    world.change_map(false, Some(leaver));
    world.wait_until("the others have finished", secs(40), |world| {
        let status = world.node(third).status();
        status.map == *world.map() && status.transition.is_none()
    });
    world.reconnect(late);
    world.separate(late, &[third]);
    world.run_for(secs(10));
    let node = world.node(late);
    assert!(node.status().map == *world.map() && !node.space(space).unwrap().serving);
    world.settle();
}

#[test]
fn a_node_that_has_not_heard_of_the_seal_cannot_withdraw_the_change() {
    let (mut world, writers) = zoned(12, 4);
    let leaver = world.owners(writers[0].space)[0];
    let bystander = world.zone_of(leaver).into_iter().find(|node| *node != leaver).unwrap();
    let new = world.change_map(true, Some(leaver)).unwrap();
    world.wait_until("it is chosen", secs(10), |world| world.node(bystander).status().transition.is_some());
    world.isolate(bystander);
    world.wait_until("the leaver has left", secs(10), |world| world.node(leaver).status().removed);
    world.reach_only(world.operator(), bystander);
    world.withdraw_change();
    let is_asked = |world: &mut World| world.node(bystander).status().transition.is_none_or(|it| it.is_withdrawing);
    world.wait_until("it has been asked", secs(30), is_asked);
    assert_eq!(stopped(&mut world, &writers), []);
    world.settle();
    assert_eq!([bystander, new].map(|node| world.node(node).status().map.version), [2, 2]);
}
