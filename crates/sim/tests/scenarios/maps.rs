//! Adding, removing and replacing nodes.

use instep_sim::{Crash, Options, Tablet, World, ms, secs};

use crate::{cluster, fill};

fn write_until_the_map_is_in_force(world: &mut World, writers: &[Tablet]) {
    let start = world.now();
    while !world.is_map_in_force() {
        for writer in writers {
            let change = world.create(*writer, "order").change;
            assert!(world.wait_saved(change) < secs(5));
        }
        world.run_for(ms(100));
        assert!(world.now() - start < secs(60), "the change of map does not end");
    }
}

#[test]
fn every_node_is_replaced_in_turn_while_writes_go_on() {
    let (mut world, _, first_nodes) = cluster(Options::small(1));
    let spaces = [(); 4].map(|()| world.create_space());
    let writers = spaces.map(|space| world.join(space, &["order"]));
    for writer in &writers {
        _ = fill(&mut world, *writer, "order", 1, Some(20_000));
    }
    world.change_map(true, None);
    write_until_the_map_is_in_force(&mut world, &writers);
    for (turn, node) in first_nodes.into_iter().enumerate() {
        world.change_map(turn > 0, Some(node));
        write_until_the_map_is_in_force(&mut world, &writers);
        world.wait_until("the old node has handed over", secs(30), |world| world.node(node).status().removed);
        if turn < 2 {
            world.retire_removed_nodes();
        }
    }
    world.settle();
}

#[test]
fn a_destroyed_node_is_replaced() {
    let (mut world, space, [a, ..]) = cluster(Options::small(2));
    let writer = world.join(space, &["order"]);
    fill(&mut world, writer, "order", 10, None);
    let large = world.try_create(writer, "order", Some(200_000)).unwrap().change;
    world.settle();
    world.destroy(a);
    let new = world.change_map(true, Some(a)).unwrap();
    write_until_the_map_is_in_force(&mut world, &[writer]);
    world.settle();
    assert!(world.is_durable_on(large, new));
}

#[test]
fn any_one_node_may_crash_at_any_write_of_a_change_of_map() {
    for (victim, writes) in (0..4).flat_map(|victim| (0..40).step_by(3).map(move |writes| (victim, writes))) {
        let (mut world, space, [a, b, c]) = cluster(Options::small(writes));
        let writer = world.join(space, &["order"]);
        fill(&mut world, writer, "order", 2, None);
        let d = world.change_map(true, Some(a)).unwrap();
        world.crash_after_writes([a, b, c, d][victim], writes, Crash::PowerLoss, secs(2));
        write_until_the_map_is_in_force(&mut world, &[writer]);
        world.settle();
    }
}

#[test]
fn a_leaving_node_that_is_restored_after_the_seal_does_not_vouch_for_what_it_has_lost() {
    let (mut world, space, [a, b, c]) = cluster(Options::small(3));
    let (writer, reader) = (world.join(space, &["order"]), world.join(space, &["order"]));
    world.settle();
    let backup = world.disk(a).snapshot();
    let d = world.change_map(true, Some(a)).unwrap();
    world.set_paused(d, true);
    world.run_for(secs(2));
    world.isolate(c);
    world.isolate(reader);
    let only_on_a_and_b = world.create(writer, "order");
    world.wait_saved(only_on_a_and_b.change);
    world.set_paused(d, false);
    world.wait_until("the seal", secs(10), |world| world.node(a).status().transition.is_some_and(|step| step.sealed));
    world.restore(a, &backup, true);
    world.crash_for(a, Crash::Kill, ms(1));

    world.heal();
    world.separate(c, &[b]);
    world.reach_only(reader, c);
    assert_eq!(world.try_sync(reader, secs(20)), None, "c has read no log that holds the change");
    world.settle();
}

#[test]
fn nothing_is_saved_under_a_new_map_while_two_old_owners_could_still_serve_the_old_one() {
    for cut_after_ms in (0..400).step_by(4) {
        let (mut world, space, [a, b, c]) = crate::spread_cluster(4);
        let (writer, reader) = (world.join(space, &["order"]), world.join(space, &["order"]));
        world.reach_only(writer, b);
        world.reach_only(reader, a);
        world.sync(writer);
        world.sync(reader);
        let d = world.change_map(true, Some(a)).unwrap();
        // The new node is the last to finish copying, and for some moment only `b` gets to hear of that.
        world.set_link(d, instep_sim::Link::LAN);
        world.set_paused(d, true);
        world.run_for(secs(3));
        world.set_link(b, instep_sim::Link::LAN);
        world.set_paused(d, false);
        for _ in 0..cut_after_ms / 4 {
            world.create(writer, "order");
            world.run_for(ms(4));
        }
        for node in [b, d] {
            world.separate(node, &[a, c]);
        }
        world.run_for(ms(300));
        // The world checks that a sync which ends has all that was saved.
        world.try_sync(reader, ms(500));
    }
}

#[test]
fn a_node_that_missed_losing_a_space_does_not_take_its_unsaved_changes_for_part_of_a_later_copy() {
    let mut stranded = 0;
    for cut_after_ms in (0..100).step_by(10) {
        let (mut world, space, owners) = crate::spread_cluster(6);
        let writer = world.join(space, &["order"]);
        let passing = world.change_map(true, None).unwrap();
        world.set_paused(passing, true);
        let (staying, leaving): (Vec<_>, Vec<_>) = owners.iter().partition(|node| world.owners(space).contains(node));
        let away = leaving[0];
        world.reach_only(writer, away);
        world.run_for(secs(2));
        world.sync(writer);
        let change = world.create(writer, "order").change;
        world.run_for(ms(cut_after_ms));
        world.isolate(away);
        world.crash(writer, Crash::Kill);
        world.set_paused(passing, false);
        world.wait_until("the others have gone on", secs(60), |world| {
            let status = world.node(staying[0]).status();
            status.map.version == 2 && status.transition.is_none()
        });
        stranded += usize::from(world.is_durable_on(change, away) && !world.is_durable_on(change, staying[0]));

        world.propose_map(false, Some(passing));
        world.wait_until("the next change", secs(20), |world| world.node(staying[0]).status().transition.is_some());
        world.heal();
        world.wait_until("the space is back", secs(60), World::is_map_in_force);
        world.run_for(secs(5));
        let digest = |node| world.node(node).store().space_digest(space);
        assert_eq!(digest(away), digest(staying[0]), "cut after {cut_after_ms} ms");
        world.settle();
    }
    assert!(stranded > 0);
}

#[test]
fn a_destroyed_node_can_be_removed_after_a_fourth_was_added_in_its_place() {
    let (mut world, space, [a, b, _]) = cluster(Options::small(7));
    let writer = world.join(space, &["order"]);
    fill(&mut world, writer, "order", 3, None);
    world.settle();
    world.destroy(a);
    world.change_map(true, None);
    world.wait_until("the others have gone on", secs(90), |world| {
        let status = world.node(b).status();
        status.map.version == 2 && status.transition.is_none()
    });
    world.propose_map(false, Some(a));
    write_until_the_map_is_in_force(&mut world, &[writer]);
    world.settle();
}

#[test]
fn a_node_wiped_after_the_seal_is_not_whole_until_the_new_owners_have_the_spaces_that_it_left() {
    let (mut world, space, owners) = crate::spread_cluster(6);
    let writer = world.join(space, &["order"]);
    fill(&mut world, writer, "order", 3, None);
    let joining = world.change_map(true, None).unwrap();
    let leaving = *owners.iter().find(|node| !world.owners(space).contains(node)).unwrap();
    world.wait_until("the seal", secs(60), |world| {
        world.node(leaving).status().transition.is_some_and(|step| step.sealed)
    });
    world.separate(joining, &owners.iter().copied().filter(|node| *node != leaving).collect::<Vec<_>>());
    world.wipe(leaving);
    world.start(leaving);
    world.run_for(secs(5));
    let status = world.node(leaving).status();
    assert!(status.transition.is_some() && status.recovering && !status.ready, "{status:?}");
    world.heal();
    world.settle();
}

#[test]
fn a_tablet_that_only_receives_is_sent_each_map() {
    let (mut world, space, owners) = cluster(Options::small(1));
    let tablet = world.join(space, &["order"]);
    world.sync(tablet);
    // It stays with a node that goes on owning its space, so it is never sent elsewhere.
    world.reach_only(tablet, owners[0]);
    world.sync(tablet);
    world.change_map(true, Some(owners[1]));
    world.wait_until("the map is in force", secs(60), World::is_map_in_force);
    world.run_for(secs(2));
    assert_eq!(world.replica(tablet).map().version, world.map().version);
}
