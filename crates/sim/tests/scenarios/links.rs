//! Links that stall, burst and go away, and nodes that fall silent in the middle of a catch-up.

use std::time::Duration;

use instep_model::Role;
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
fn a_device_that_writes_during_its_catch_up_leaves_a_silent_node_all_the_same() {
    for (round_trip_ms, bytes) in [(60, 100), (100, 100), (100, 2000), (150, 10_000)] {
        let (mut world, reader, node) = returning(20.0, round_trip_ms);
        world.set_paused(node, true);
        let link = world.status(reader).link;
        let has_left = |world: &mut World| {
            world.try_create(reader, "order", Some(bytes)).unwrap();
            world.run_for(ms(50));
            world.status(reader).link != link
        };
        let took = (1..100).find(|_| has_left(&mut world)).map(|steps| ms(50 * steps));
        assert!(took.is_some_and(|took| took < ms(300 + 11 * round_trip_ms)), "{took:?} at {round_trip_ms} ms");
    }
}

#[test]
fn a_node_that_only_trickles_is_left() {
    let cost = cost_of(|world, _, node| world.set_link(node, link(0.8, 1)));
    assert!(cost < secs(4), "{cost:?}");
}

#[test]
fn a_node_that_fills_a_quarter_of_the_link_is_left_for_a_quicker_one() {
    let cost = cost_of(|world, _, node| world.set_link(node, link(5.0, 1)));
    assert!(cost < secs(2), "{cost:?}");
}

#[test]
fn a_device_stays_if_the_other_nodes_are_busy_too() {
    let (mut world, reader, node) = returning(20.0, 60);
    for other in world.nodes().to_vec() {
        world.set_link(other, link(5.0, 1));
        world.set_busy_percent(other, 90);
    }
    assert_eq!(world.run_until(secs(20), |world| serving(world, reader) != node), None);
}

#[test]
fn a_node_that_only_trickles_is_left_even_for_one_on_a_busy_machine() {
    let cost = cost_of(|world, _, node| {
        world.set_link(node, link(0.8, 1));
        for other in world.nodes().to_vec() {
            world.set_busy_percent(other, 90);
        }
    });
    assert!(cost < secs(4), "{cost:?}");
}

#[test]
fn a_link_that_becomes_thin_in_a_catch_up_keeps_its_node() {
    for megabits in [9.0, 5.0, 3.0, 1.5, 0.2] {
        let (mut world, reader, node) = returning(20.0, 60);
        world.share_downlink(reader);
        world.set_link(reader, link(megabits, 60));
        assert_eq!(world.run_until(secs(20), |world| serving(world, reader) != node), None, "{megabits} Mbit/s");
    }
}

#[test]
fn a_wake_after_a_change_of_address_costs_a_catch_up_half_a_second_and_keeps_its_node() {
    let cost = cost_of(|world, reader, node| {
        // The first space to dial again must not put the others off their node.
        for space in [(); 3].map(|()| world.create_space()) {
            let tablet = Tablet { space, ..reader };
            let grant = world.grant(&[tablet], Some(Role::Writer));
            world.wait_saved(grant);
            world.select(tablet, &[]);
        }
        world.run_for(ms(200));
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

/// The megabytes a day that a machine's link carries, going by the next `time`.
fn megabytes_a_day(world: &mut World, tablet: Tablet, time: Duration) -> f64 {
    let before = world.wire_bytes(tablet);
    world.run_for(time);
    (world.wire_bytes(tablet) - before) as f64 / time.as_secs_f64() * 0.0864
}

#[test]
fn a_device_to_which_nothing_happens_uses_under_10_mb_a_day_and_is_as_quick_as_ever() {
    for beat in [secs(1), secs(3600)] {
        let (mut world, space, _) = cluster(Options::large(3));
        let (writer, reader) = (world.join(space, &["order", "log"]), world.join(space, &["order"]));
        fill(&mut world, writer, "order", 1, None);
        world.set_beat(reader, beat);
        world.crash_for(reader, Crash::Kill, ms(1));
        world.run_for(secs(200));
        let node = serving(&world, reader);
        for (round, pause) in (1..).zip([0, 700, 1400, 2100].map(ms)) {
            let used = megabytes_a_day(&mut world, reader, secs(300));
            assert!(used < 10.0, "{used} MB");
            assert_eq!(world.run_until(secs(9) + pause, |world| !world.status(reader).in_step), None);
            assert!(world.sync(reader) < ms(100));
            world.run_for(secs(30) + pause);
            fill(&mut world, writer, "order", 1, None);
            world.wait_until("the order is here", ms(200), |world| world.status(reader).counts.present == 1 + round);
            world.run_for(secs(30));
        }
        assert_eq!(serving(&world, reader), node);
    }
}

#[test]
fn an_idle_device_finds_out_that_its_node_is_silent_and_its_first_write_does_not_wait_for_that() {
    for (writes, pause) in [false, true].into_iter().flat_map(|it| [0, 1000, 2000].map(|pause| (it, ms(pause)))) {
        let (mut world, space, _) = cluster(Options::large(3));
        let tablet = world.join(space, &["order"]);
        world.run_for(secs(60) + pause);
        let node = serving(&world, tablet);
        world.set_paused(node, true);
        if writes {
            let change = world.create(tablet, "order").change;
            assert!(world.wait_saved(change) < ms(500));
        }
        world.run_for(ms(6500));
        assert_ne!(serving(&world, tablet), node);
    }
}

#[test]
fn a_revoked_device_uses_under_25_mb_a_day_and_finds_out_when_it_is_let_in_again() {
    let (mut world, space, _) = cluster(Options::large(4));
    let tablet = world.join(space, &["order"]);
    world.sync(tablet);
    world.grant(&[tablet], None);
    let first_hours = megabytes_a_day(&mut world, tablet, secs(7200)) / 12.0;
    let used = first_hours + megabytes_a_day(&mut world, tablet, secs(7200)) * 11.0 / 12.0;
    assert!(used < 25.0, "{used} MB, {first_hours} of them in the first two hours");
    let grant = world.grant(&[tablet], Some(Role::Writer));
    world.wait_saved(grant);
    world.call(tablet, |replica, now| replica.wake(now));
    world.wait_until("it is in step", secs(1), |world| world.status(tablet).in_step);
}

#[test]
fn a_device_that_is_granted_again_within_10_minutes_is_soon_in_step_by_itself() {
    grant_again_after(secs(420), secs(31));
}

#[test]
fn so_is_one_that_is_granted_again_after_hours() {
    grant_again_after(secs(7200), secs(46));
}

fn grant_again_after(time: Duration, limit: Duration) {
    let (mut world, space, _) = cluster(Options::large(4));
    let tablets = [(); 4].map(|()| world.join(space, &["order"]));
    world.settle();
    world.grant(&tablets, None);
    world.run_for(time);
    for tablet in tablets {
        world.grant(&[tablet], Some(Role::Writer));
        world.wait_until("it is in step", limit, |world| world.status(tablet).in_step);
    }
}

/// The tablet follows another owner during the cut, and is away only for its end.
#[test]
fn a_return_on_a_modest_link_loses_little_to_an_owner_that_has_just_rejoined() {
    let mut slow = Vec::new();
    for story in [true, false].into_iter().flat_map(|it| [0, 300, 3000].map(|after| (it, after))) {
        for restarts in [false, true] {
            let mut times = [0, 1, 2].map(|victim| return_after_rejoining(victim, story, restarts));
            times.sort();
            slow.extend((times[2] > times[0].mul_f64(1.3)).then_some((story, restarts, times)));
        }
    }
    assert!(slow.is_empty(), "{slow:?}");
}

fn return_after_rejoining(victim: usize, (is_from_peers, after_ms): (bool, u64), restarts: bool) -> Duration {
    let (mut world, space, owners) = cluster(Options::large(5));
    let writers = [(); 3].map(|()| world.join(space, &["order"]));
    let reader = world.join(space, &["order"]);
    for (writer, owner) in writers.into_iter().zip(owners) {
        fill(&mut world, writer, "order", 1, None);
        world.reach_only(writer, owner);
    }
    world.set_link(reader, link(1.0, 80));
    world.drop_connections(reader, None);
    world.sync(reader);
    match is_from_peers {
        true => world.isolate(owners[victim]),
        false => world.separate(owners[victim], &[reader.host, writers[victim].host]),
    }
    let at_work = Vec::from_iter((0..3).filter(|at| *at != victim).map(|at| writers[at]));
    let write_for = |world: &mut World, time_ms: u64| {
        for _ in 0..time_ms / 50 {
            for writer in &at_work {
                _ = world.try_create(*writer, "order", Some(1000)).unwrap();
            }
            world.run_for(ms(50));
        }
    };
    write_for(&mut world, 25_000);
    world.isolate(reader);
    write_for(&mut world, 5000 - after_ms);
    world.reconnect(owners[victim]);
    write_for(&mut world, after_ms);
    world.reconnect(reader);
    if restarts {
        world.crash(reader, Crash::Kill);
        world.start(reader);
    }
    world.call(reader, |replica, now| replica.wake(now));
    world.sync(reader)
}

/// The trap: a redirect says which owner to try next.
#[test]
fn a_device_that_other_nodes_send_back_to_the_owners_tries_each_of_them() {
    for seed in 0..60 {
        let (mut world, space, [lonely, sound, hidden]) = cluster(Options { nodes: 5, ..Options::large(seed) });
        let tablet = world.join(space, &["order"]);
        world.sync(tablet);
        world.separate(lonely, &[sound, hidden]);
        world.separate(tablet, &[sound, hidden]);
        world.drop_connections(tablet, None);
        world.run_for(secs(30));
        world.set_cut(tablet, sound, false);
        world.set_cut(sound, tablet, false);
        let took = world.wait_until("it is in step", secs(200), |world| world.status(tablet).in_step);
        assert!(took < secs(12), "seed {seed}: {took:?} is more than the longest pause between two rounds");
    }
}

#[test]
fn on_a_thin_link_the_heads_of_one_space_do_not_take_turns_with_the_content_of_others() {
    let feed = instep_node::FeedConfig { frame_bytes: 1, page_bytes: 1, ..Default::default() };
    let (mut world, space, _) = cluster(Options { feed, ..Options::large(9) });
    let types = ["a", "b", "c", "d", "e", "f", "g", "h"];
    let (office, tablet) = (world.join(space, &types), world.join(space, &types));
    let other = world.create_space();
    let [office_there, tablet_there] = [office, tablet].map(|device| Tablet { space: other, ..device });
    let grant = world.grant(&[office_there, tablet_there], Some(Role::Writer));
    world.wait_saved(grant);
    world.select(office_there, &["order"]);
    world.select(tablet_there, &[]);
    for ty in &types {
        drop(fill(&mut world, office, ty, 1, None));
    }
    fill(&mut world, office_there, "order", 60, Some(15_000));
    for device in [tablet, tablet_there] {
        _ = world.sync(device);
    }
    world.crash(tablet, Crash::Kill);
    for ty in &types {
        drop(fill(&mut world, office, ty, 30, Some(1000)));
    }
    world.set_link(tablet, link(0.02, 100));
    world.start(tablet);
    world.select(tablet_there, &["order"]);
    let agree = |world: &mut World| {
        let pairs = [(office, tablet), (office_there, tablet_there)];
        pairs.into_iter().all(|(office, tablet)| world.status(office).digest == world.status(tablet).digest)
    };
    world.wait_until("the digests agree", secs(60), agree);
}

/// The cursors say where that owner's log stood before the cut, so it would send again all that has come since.
#[test]
fn a_device_goes_back_to_its_own_owner_only_with_cursors_that_are_good_there() {
    let (mut world, space, owners) = cluster(Options::large(1));
    let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
    world.sync(reader);
    let home = serving(&world, reader);
    let other = *owners.iter().find(|owner| **owner != home).unwrap();
    world.separate(home, &[other]);
    for tablet in [writer, reader] {
        world.reach_only(tablet, other);
    }
    world.run_for(secs(10));
    fill(&mut world, writer, "order", 100, Some(8000));
    world.sync(reader);
    world.reconnect(reader);
    let before = world.traffic(reader).bytes_down;
    world.run_for(secs(150));
    world.heal();
    world.run_for(secs(10));
    fill(&mut world, writer, "order", 1, None);
    world.wait_until("it is back", secs(150), |world| {
        world.status(reader).link == Link::Connected(index_of(world, home))
    });
    world.sync(reader);
    let bytes = world.traffic(reader).bytes_down - before;
    assert!(bytes < 50_000, "{bytes} bytes for one small change");
}

fn index_of(world: &World, node: Host) -> instep_model::NodeIndex {
    world.nodes().iter().position(|other| *other == node).unwrap() as _
}

/// The space has no relays, to which its home could send the tablet on without a barrier.
#[test]
fn a_home_that_is_cut_off_from_its_co_owners_costs_a_return_little_more_than_a_dead_one() {
    let [dead, cut_off] = [false, true].map(|is_cut_off| {
        let (mut world, space, owners) = cluster(Options::large(1));
        let [stayer, tablet] = [(); 2].map(|()| world.join(space, &["order"]));
        fill(&mut world, stayer, "order", 1, None);
        world.set_link(tablet, link(20.0, 60));
        world.sync(tablet);
        let home = serving(&world, tablet);
        let peers = Vec::from_iter(owners.into_iter().filter(|owner| *owner != home));
        world.reach_only(stayer, home);
        world.sync(stayer);
        world.isolate(tablet);
        world.drop_connections(tablet, None);
        world.run_for(secs(1));
        match is_cut_off {
            true => world.separate(home, &peers),
            false => world.crash(home, Crash::Kill),
        }
        world.run_for(ms(1500));
        world.reconnect(tablet);
        world.call(tablet, |replica, now| replica.wake(now));
        world.sync(tablet)
    });
    assert!(cut_off < dead + ms(400), "{cut_off:?}, not {dead:?}");
}

/// The trap: a dial's time shows the link's round trip.
#[test]
fn a_connection_that_dies_at_once_is_given_up_soon_although_an_outage_has_held_up_its_dial() {
    let (mut world, space, _) = cluster(Options::large(1));
    let tablet = world.join(space, &["order"]);
    world.set_link(tablet, link(20.0, 60));
    world.sync(tablet);
    world.stall(tablet, secs(20), ms(0));
    world.drop_connections(tablet, None);
    world.run_for(secs(20) + ms(70));
    world.change_address(tablet);
    assert!(!world.status(tablet).in_step);
    world.wait_until("it is in step", secs(17), |world| world.status(tablet).in_step);
}
