//! Links that stall, burst and go away, and nodes that fall silent in the middle of a catch-up.

use std::time::Duration;

use instep_replica::Link;
use instep_sim::{Crash, Host, Options, Tablet, World, ms, secs};

use crate::{cluster, fill, link};

/// The trap: a burst of bytes shows the link's rate.
#[test]
fn heads_are_not_held_up_by_what_a_burst_after_a_stall_lets_onto_a_thin_link() {
    for (megabits, stall, apart) in [(0.02, 2500, 4), (0.02, 1200, 1), (0.064, 900, 3), (0.25, 700, 0), (0.25, 2500, 4)]
    {
        let longest_wait = |stall: Duration| {
            let (mut world, space, _) = cluster(Options::large(1));
            let (writer, reader) = (world.join(space, &["photo", "log"]), world.join(space, &["photo"]));
            world.set_link(reader, link(megabits, 100));
            world.drop_connections(reader, None);
            world.sync(reader);
            fill(&mut world, writer, "photo", 1, Some(4 << 20));
            world.run_for(secs(20));
            world.stall(reader, stall, ms(apart));
            world.run_for(stall + ms(500));
            let waits = (1..=5).map(|heads| {
                fill(&mut world, writer, "log", 1, None);
                world.wait_until("the head is here", secs(300), |world| world.status(reader).counts.skipped == heads)
            });
            waits.max().unwrap()
        };
        let (usual, after_stall) = (longest_wait(ms(0)), longest_wait(ms(stall)));
        assert!(after_stall < usual + secs(2), "{megabits} Mbit/s, {stall} ms: {after_stall:?}, not {usual:?}");
    }
}

/// A reader that has missed 3 s of its link, and the node that serves it a third of the way through its return.
fn returning(megabits: f64, round_trip_ms: u64) -> (World, Tablet, Host) {
    let (mut world, space, _) = cluster(Options::large(2));
    let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
    world.set_link(reader, link(megabits, round_trip_ms));
    world.drop_connections(reader, None);
    fill(&mut world, writer, "order", 1, None);
    world.sync(reader);
    world.isolate(reader);
    fill(&mut world, writer, "order", (megabits * 1e6 / 8.0 * 3.0) as usize / 5000, Some(5000));
    world.run_for(secs(20));
    world.heal();
    world.call(reader, |replica, now| replica.wake(now));
    world.run_for(secs(1) + ms(3 * round_trip_ms));
    let node = serving(&world, reader);
    (world, reader, node)
}

fn serving(world: &World, reader: Tablet) -> Host {
    let Link::Connected(node) = world.status(reader).link else { panic!("not connected") };
    world.nodes()[usize::from(node)]
}

/// What a `mishap` adds to such a return at 20 Mbit/s and 60 ms.
fn cost_of(mishap: impl Fn(&mut World, Tablet, Host)) -> Duration {
    let [usual, struck] = [false, true].map(|strikes| {
        let (mut world, reader, node) = returning(20.0, 60);
        let began = world.now();
        if strikes {
            mishap(&mut world, reader, node);
        }
        world.sync(reader);
        world.now() - began
    });
    struck.saturating_sub(usual)
}

#[test]
fn a_node_that_falls_silent_costs_a_catch_up_under_a_second() {
    let costs = [
        cost_of(|world, _, node| world.set_paused(node, true)),
        cost_of(|world, _, node| world.crash(node, Crash::PowerLoss)),
        cost_of(|world, reader, node| world.separate(reader, &[node])),
    ];
    assert!(costs.iter().all(|cost| *cost < ms(800)), "{costs:?}");
}

#[test]
fn a_node_that_only_trickles_is_left() {
    let cost = cost_of(|world, _, node| world.set_link(node, link(0.8, 1)));
    assert!(cost < secs(4), "{cost:?}");
}

#[test]
fn a_wake_after_a_change_of_address_costs_a_catch_up_half_a_second_and_keeps_its_node() {
    let cost = cost_of(|world, reader, node| {
        world.change_address(reader);
        world.call(reader, |replica, now| replica.wake(now));
        world.run_for(ms(500));
        assert_eq!(serving(world, reader), node);
    });
    assert!(cost < ms(500), "{cost:?}");
}

#[test]
fn a_change_of_address_that_the_app_does_not_tell_of_costs_a_catch_up_under_a_second() {
    let cost = cost_of(|world, reader, _| world.change_address(reader));
    assert!(cost < secs(1), "{cost:?}");
}

#[test]
fn a_wake_on_a_sound_link_costs_nothing_however_thin_and_full_it_is() {
    for (megabits, round_trip_ms) in [(20.0, 60), (1.0, 20), (0.25, 600), (0.064, 100), (0.02, 100), (0.02, 3000)] {
        let [usual, woken] = [false, true].map(|wakes| {
            let (mut world, reader, _) = returning(megabits, round_trip_ms);
            world.try_create(reader, "order", Some((megabits * 1e6 / 8.0 * 3.0) as usize)).unwrap();
            let began = world.now();
            for _ in 0..10 {
                world.run_for(ms(170));
                world.call(reader, |replica, now| wakes.then(|| replica.wake(now)));
            }
            world.sync(reader);
            world.now() - began
        });
        assert!(woken < usual + usual / 10, "{megabits} Mbit/s, {round_trip_ms} ms: {woken:?}, not {usual:?}");
    }
}

#[test]
fn a_link_that_stalls_again_and_again_keeps_its_node_if_it_is_thin_or_the_stalls_are_short() {
    for (megabits, round_trip_ms, stall_ms) in
        [(20.0, 60, 400), (1.0, 100, 2000), (0.064, 600, 2500), (20.0, 600, 2000)]
    {
        let (mut world, reader, node) = returning(megabits, round_trip_ms);
        for _ in 0..4 {
            world.stall(reader, ms(stall_ms), ms(1));
            world.run_for(ms(stall_ms + 400));
            assert_eq!(serving(&world, reader), node, "{megabits} Mbit/s, {round_trip_ms} ms");
        }
        world.sync(reader);
    }
}
