//! Whatever was saved can be synced, at a cost that follows what was missed.

use std::{cell::Cell, rc::Rc};

use instep_model::{ChangeId, Heads, Selection, TreeId};
use instep_replica::{Target, Written};
use instep_sim::{Crash, Host, Options, Tablet, Traffic, World, ms, secs};
use instep_wire::ToDevice;

use crate::{cluster, link};

/// Gives `object` a child of each of these `parents`.
fn extend(world: &mut World, writer: Tablet, object: TreeId, parents: &[ChangeId]) -> Vec<ChangeId> {
    let child = |parent: &ChangeId| (Target::Append { object, parents: Some(Heads::one(*parent)) }, None);
    let written = world.write_batch(writer, parents.iter().map(child).collect()).unwrap();
    written.iter().map(|written| written.change).collect()
}

/// A new object's first change, and its `heads`.
fn forked(world: &mut World, writer: Tablet, heads: usize) -> (Written, Vec<ChangeId>) {
    let first = world.create(writer, "log");
    let heads = extend(world, writer, first.object, &vec![first.change; heads]);
    (first, heads)
}

/// What it takes `tablet` to get in step after it was off during `work`.
fn cost_of_missing(world: &mut World, tablet: Tablet, work: impl FnOnce(&mut World)) -> Traffic {
    world.sync(tablet);
    world.crash(tablet, Crash::Kill);
    work(world);
    let before = world.traffic(tablet);
    world.start(tablet);
    world.sync(tablet);
    let Traffic { bytes_down, bytes_up, comparisons, pulls, reports, dials } = world.traffic(tablet);
    Traffic {
        bytes_down: bytes_down - before.bytes_down,
        bytes_up: bytes_up - before.bytes_up,
        comparisons: comparisons - before.comparisons,
        pulls: pulls - before.pulls,
        dials: dials - before.dials,
        reports: reports - before.reports,
    }
}

#[test]
fn a_stub_with_many_heads_costs_its_heads_and_not_the_changes_that_were_missed() {
    for (heads, growing, most_bytes) in [(9, 9, 2000), (40, 20, 3000), (2000, 20, 12_000)] {
        let (mut world, space, _) = cluster(Options::large(1));
        let (writer, tablet) = (world.join(space, &["log"]), world.join(space, &[]));
        let (first, mut tips) = forked(&mut world, writer, heads);
        tips.truncate(growing);
        world.sync(writer);
        let cost = cost_of_missing(&mut world, tablet, |world| {
            for _ in 0..3000 / growing {
                tips = extend(world, writer, first.object, &tips);
            }
            world.sync(writer);
        });
        assert!(cost.bytes_down < most_bytes && cost.comparisons == 0, "{heads} heads: {cost:?}");
        world.settle();
    }
}

/// Pinned objects with so many `heads` each get one edit while their tablet is off. Gives what it then takes.
fn cost_of_an_edit_to_pins(objects: usize, heads: usize) -> Traffic {
    let (mut world, space, _) = cluster(Options::large(2));
    let (writer, tablet) = (world.join(space, &["log"]), world.join(space, &[]));
    let objects = Vec::from_iter((0..objects).map(|_| forked(&mut world, writer, heads)));
    world.sync(writer);
    world.sync(tablet);
    for (first, _) in &objects {
        world.call(tablet, |replica, now| replica.pin(space, first.object, true, now)).unwrap();
    }
    let cost = cost_of_missing(&mut world, tablet, |world| {
        for (first, heads) in &objects {
            drop(extend(world, writer, first.object, &heads[..1]));
        }
        world.sync(writer);
    });
    assert!(objects.iter().all(|(first, _)| world.replica(tablet).object(space, first.object).is_ok()));
    cost
}

#[test]
fn a_pull_does_not_name_thousands_of_held_heads() {
    let cost = cost_of_an_edit_to_pins(2, 2000);
    assert!(cost.bytes_up < 2000 && cost.bytes_down < 3000, "{cost:?}");
}

#[test]
fn the_heads_of_many_objects_are_spread_over_several_pulls() {
    let cost = cost_of_an_edit_to_pins(70, 120);
    assert!(cost.bytes_up / cost.pulls < 100_000, "{cost:?}");
}

#[test]
fn an_object_with_many_heads_gets_a_change_that_lies_far_before_those_which_it_holds() {
    let (mut world, space, _) = cluster(Options::large(3));
    let [writer, tablet] = [(); 2].map(|()| world.join(space, &["log"]));
    let (first, heads) = forked(&mut world, writer, 1000);
    world.sync(writer);
    world.sync(tablet);
    // The tablet gets no pulls, and at first no feed either.
    let withheld = Rc::new(Cell::new((true, true)));
    world.intercept(tablet, {
        let withheld = withheld.clone();
        move |message| match (message, withheld.get()) {
            (ToDevice::Feed { batch, .. }, (true, _)) | (ToDevice::Pulled { batch, .. }, (_, true)) => batch.clear(),
            _ => {}
        }
    });
    let missed = extend(&mut world, writer, first.object, &heads[..1]);
    world.run_for(secs(3));
    withheld.set((false, true));
    extend(&mut world, writer, first.object, &heads[1..200]);
    extend(&mut world, writer, first.object, &missed);
    world.run_for(secs(3));
    assert_eq!(world.status(tablet).counts.pending, 1);
    let cost = {
        let before = world.traffic(tablet).bytes_down;
        withheld.set((false, false));
        world.sync(tablet);
        world.traffic(tablet).bytes_down - before
    };
    assert!(cost < 900 * 150, "{cost} bytes are about the whole history");
    world.settle();
}

#[test]
fn a_restored_cluster_gets_back_what_it_has_lost_of_an_object_with_many_heads() {
    let (mut world, space, _) = cluster(Options::large(4));
    let [writer, other] = [(); 2].map(|()| world.join(space, &["log"]));
    let (first, heads) = forked(&mut world, writer, 600);
    world.settle();
    let backups = world.back_up_cluster();
    world.isolate(other);
    extend(&mut world, writer, first.object, &heads[..1]);
    world.sync(writer);
    world.isolate(writer);
    world.restore_cluster(&backups);
    world.reconnect(other);
    extend(&mut world, other, first.object, &heads[300..]);
    world.sync(other);
    world.settle();
    assert_eq!(world.heads(other, first.object).difference(&heads.into_iter().collect()).count(), 301);
}

/// A space with an object in each of 400 types, its owners, a writer of all, a tablet that selects one, and the objects.
fn with_many_types(seed: u64) -> (World, [Host; 3], Tablet, Tablet, Vec<TreeId>) {
    let (mut world, space, owners) = cluster(Options::large(seed));
    let (writer, tablet) = (world.join(space, &[]), world.join(space, &["type0"]));
    world.try_select(writer, Selection::All).unwrap();
    let create = |number| (Target::Create(format!("type{number}").parse().unwrap()), None);
    let written = world.write_batch(writer, (0..400).map(create).collect()).unwrap();
    world.sync(writer);
    (world, owners, writer, tablet, written.iter().map(|written| written.object).collect())
}

#[test]
fn among_many_types_a_return_to_any_owner_costs_only_those_near_a_change() {
    let (mut world, owners, writer, tablet, objects) = with_many_types(5);
    for (turn, owner) in owners.into_iter().enumerate() {
        let cost = cost_of_missing(&mut world, tablet, |world| {
            world.reach_only(tablet, owner);
            match turn {
                0 => drop(world.edit(writer, objects[0])),
                1 => drop(world.create(writer, "another")),
                _ => {}
            }
            world.sync(writer);
        });
        assert!(cost.bytes_down + cost.bytes_up < 5000, "{cost:?}");
        assert_eq!(cost.comparisons + cost.pulls, 0);
        // A type that had no frame is still followed.
        let change = world.edit(writer, objects[100 + turn]);
        world.wait_until("it arrives", secs(3), |world| world.heads(tablet, objects[100 + turn]).has(&change));
    }
    world.settle();
}

#[test]
fn a_type_that_changes_while_the_cursors_of_others_are_on_their_way_is_not_passed_over() {
    let (mut world, _, writer, tablet, objects) = with_many_types(6);
    world.sync(tablet);
    world.crash(tablet, Crash::Kill);
    world.edit(writer, objects[0]);
    world.sync(writer);
    world.set_link(tablet, link(1.0, 600));
    let comparisons = world.traffic(tablet).comparisons;
    world.start(tablet);
    for object in &objects[..100] {
        world.edit(writer, *object);
        world.run_for(ms(50));
    }
    world.settle();
    assert_eq!(world.traffic(tablet).comparisons, comparisons);
}

#[test]
fn among_many_types_a_device_notices_those_that_a_restore_has_taken() {
    let (mut world, _, writer, tablet, objects) = with_many_types(7);
    world.settle();
    let backups = world.back_up_cluster();
    let lost = [world.create(writer, "another").object, objects[7]];
    world.edit(writer, objects[7]);
    world.settle();
    let heads = lost.map(|object| world.heads(tablet, object));
    world.isolate(writer);
    world.restore_cluster(&backups);
    world.sync(tablet);
    assert!(lost.iter().zip(&heads).all(|(object, heads)| world.heads(tablet, *object) != *heads));
    world.settle();
    assert_eq!(lost.map(|object| world.heads(tablet, object)), heads);
}

#[test]
fn a_new_device_on_the_thinnest_link_waits_for_a_long_list_of_types() {
    let (mut world, space, _) = cluster(Options::large(8));
    let writer = world.join(space, &[]);
    world.try_select(writer, Selection::All).unwrap();
    let create = |number| (Target::Create(format!("{number:x>64}").parse().unwrap()), None);
    world.write_batch(writer, (0..700).map(create).collect()).unwrap();
    world.sync(writer);
    let tablet = world.join(space, &[]);
    world.set_link(tablet, link(0.02, 100));
    assert!(world.try_sync(tablet, secs(300)).is_some());
}

/// A tablet on so many `megabits` has just widened to an object with 200 heads and a long branch. Gives the world, the
/// writer, the tablet, and a closure that edits another branch, whose changes the tablet can store long before their turn.
fn widening_to_many_heads(megabits: f64) -> (World, Tablet, Tablet, impl FnMut(&mut World)) {
    let (mut world, space, _) = cluster(Options::large(9));
    let (writer, tablet) = (world.join(space, &["log"]), world.join(space, &[]));
    let (Written { object, .. }, heads) = forked(&mut world, writer, 200);
    let first = Target::Append { object, parents: Some(Heads::one(heads[0])) };
    let branch = std::iter::once(first).chain((0..1500).map(Target::After));
    world.write_batch(writer, branch.map(|target| (target, Some(300))).collect()).unwrap();
    world.sync(writer);
    world.set_link(tablet, link(megabits, 300));
    world.sync(tablet);
    let before = world.traffic(tablet).bytes_down;
    world.select(tablet, &["log"]);
    world.wait_until("the short branches are there", secs(30), |it| it.traffic(tablet).bytes_down > before + 150_000);
    let mut tip = vec![heads[1]];
    (world, writer, tablet, move |world: &mut World| tip = extend(world, writer, object, &tip))
}

#[test]
fn an_object_with_many_heads_arrives_after_a_cut_while_it_is_being_edited() {
    let (mut world, _, tablet, mut edit) = widening_to_many_heads(1.0);
    for turn in 0..200 {
        edit(&mut world);
        world.run_for(ms(100));
        match turn {
            10 => world.drop_connections(tablet, None),
            // This also takes what the device knows of how far it had got.
            20 => world.crash_for(tablet, Crash::Kill, ms(100)),
            _ => {}
        }
    }
    assert_eq!(world.status(tablet).counts.pending, 0);
    world.settle();
}

#[test]
fn an_object_with_many_heads_and_later_edits_arrives_on_a_link_that_is_cut_again_and_again() {
    let (mut world, writer, tablet, mut edit) = widening_to_many_heads(0.2);
    for _ in 0..100 {
        edit(&mut world);
    }
    world.sync(writer);
    for _ in 0..8 {
        world.run_for(secs(6));
        world.drop_connections(tablet, None);
    }
    assert_eq!(world.status(tablet).counts.pending, 0);
    world.settle();
}
