//! The devices of a small space meet at its home, and those of a large one spread over its owners.

use std::{cell::Cell, rc::Rc};

use instep_model::SpaceId;
use instep_node::FeedConfig;
use instep_sim::{Crash, Options, Tablet, World, secs};
use instep_wire::{End, ToDevice};

use crate::{cluster, fill};

/// How many subscriptions each owner has, the home's first.
fn devices(world: &World, space: SpaceId) -> [u64; 3] {
    world.owners(space).map(|node| if world.is_up(node) { world.node(node).status().subscriptions } else { 0 })
}

/// Counts the chosen messages to these tablets from now on.
fn count(world: &mut World, tablets: &[Tablet], is_chosen: fn(&ToDevice) -> bool) -> Rc<Cell<usize>> {
    let all = Rc::new(Cell::new(0));
    for tablet in tablets {
        let all = all.clone();
        world.intercept(*tablet, move |message| all.set(all.get() + usize::from(is_chosen(message))));
    }
    all
}

#[test]
fn devices_meet_at_the_home_go_to_both_other_owners_when_it_dies_and_come_back() {
    let (mut world, space, [home, ..]) = cluster(Options { nodes: 7, ..Options::small(1) });
    for _ in 0..20 {
        world.join(space, &["order"]);
    }
    world.run_for(secs(2));
    assert_eq!(devices(&world, space), [20, 0, 0]);
    world.crash(home, Crash::Kill);
    world.run_for(secs(2));
    let [_, second, third] = devices(&world, space);
    assert!(second + third == 20 && second.min(third) >= 4, "{second} and {third}");
    world.start(home);
    world.wait_until("they are back", secs(125), |world| devices(world, space) == [20, 0, 0]);
}

#[test]
fn devices_follow_the_replacement_of_their_home() {
    let (mut world, space, [home, second, third]) = cluster(Options { nodes: 9, zones: 3, ..Options::small(2) });
    let tablets = Vec::from_iter((0..5).map(|_| world.join(space, &["order"])));
    let new = world.change_map(true, Some(home)).unwrap();
    assert_eq!(world.owners(space), [new, second, third]);
    world.wait_until("they are at the new home", secs(150), |world| {
        world.create(tablets[0], "order");
        world.run_for(secs(1));
        devices(world, space) == [5, 0, 0]
    });
    world.settle();
}

#[test]
fn the_devices_of_a_large_space_spread_over_its_owners_once_and_for_all() {
    let feed = FeedConfig { home_devices: 6, ..FeedConfig::default() };
    let (mut world, space, _) = cluster(Options { nodes: 4, feed, ..Options::large(3) });
    let tablets = Vec::from_iter((0..96).map(|_| world.join(space, &["order"])));
    world.run_for(secs(2));
    let spread = devices(&world, space);
    assert!(spread.iter().all(|count| (20..=48).contains(count)), "{spread:?}");

    let told = count(&mut world, &tablets[6..], |message| matches!(message, ToDevice::Ended { why: End::Spread, .. }));
    for tablet in &tablets {
        world.isolate(*tablet);
        world.drop_connections(*tablet, None);
    }
    world.run_for(secs(60));
    world.heal();
    for tablet in &tablets {
        world.call(*tablet, |replica, now| replica.wake(now));
    }
    world.run_for(secs(130));
    assert!(devices(&world, space).iter().zip(spread).all(|(now, before)| now.abs_diff(before) <= 6));
    assert_eq!(told.get(), 0);
}

#[test]
fn a_device_that_has_the_map_is_not_sent_it_by_an_owner_or_a_relay() {
    let feed = FeedConfig { serve_bytes_per_s: 1, ..FeedConfig::default() };
    let (mut world, space, _) = cluster(Options { nodes: 5, feed, ..Options::small(4) });
    let tablets = Vec::from_iter((0..12).map(|_| world.join(space, &["order"])));
    world.change_map(true, None);
    world.settle();
    for tablet in &tablets {
        world.sync(*tablet);
        assert_eq!(world.replica(*tablet).map().version, 2);
    }
    let maps = count(&mut world, &tablets, |message| matches!(message, ToDevice::Map(_)));
    for _ in 0..5 {
        for tablet in &tablets {
            world.drop_connections(*tablet, None);
        }
        for _ in 0..5 {
            world.create(tablets[0], "order");
            world.run_for(secs(1));
        }
    }
    assert!(devices(&world, space).iter().sum::<u64>() < 12, "some are on relays");
    assert_eq!(maps.get(), 0);
}

/// The cursors have the home's position from just before a burst, all of which it would send again.
#[test]
fn a_device_does_not_get_a_burst_again_from_the_home_that_died_just_before_it() {
    let (mut world, space, [home, ..]) = cluster(Options { nodes: 4, ..Options::large(5) });
    let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
    fill(&mut world, writer, "order", 1, None);
    world.sync(reader);
    world.crash(home, Crash::Kill);
    fill(&mut world, writer, "order", 50, Some(8000));
    world.sync(reader);
    let before = world.traffic(reader).bytes_down;
    world.start(home);
    world.run_for(secs(130));
    fill(&mut world, writer, "order", 1, None);
    world.wait_until("they are back", secs(125), |world| devices(world, space) == [2, 0, 0]);
    world.sync(reader);
    let bytes = world.traffic(reader).bytes_down - before;
    assert!(bytes < 50_000, "{bytes} bytes for one small change");
}
