//! A status never makes its heads out to be newer than they are.

use std::time::Duration;

use instep_replica::PREPARE_JOB;
use instep_sim::{Crash, Link, Options, Tablet, World, ms, secs};

use crate::{cluster, fill};

/// What the link and a flush may add to an age unseen.
const UNSEEN: Duration = Duration::from_millis(200);

fn age(world: &World, tablet: Tablet) -> Duration {
    world.status(tablet).time_behind.expect("the tablet has been in step")
}

#[test]
fn a_device_in_step_says_how_old_its_heads_are_at_any_beat() {
    for beat in [secs(1), secs(7), secs(3600)] {
        let (mut world, space, _) = cluster(Options::small(1));
        let (writer, reader) = (world.join(space, &["log"]), world.join(space, &["order"]));
        world.sync(reader);
        world.set_beat(reader, beat);
        world.crash(reader, Crash::Kill);
        world.start(reader);
        world.sync(reader);

        let mut saved_at = Vec::new();
        for _ in 0..80 {
            fill(&mut world, writer, "log", 1, None);
            saved_at.push(world.now());
            world.run_for(ms(250));
            let status = world.status(reader);
            let lacked_for = saved_at.get(status.counts.skipped as usize).map_or(ms(0), |at| world.now() - *at);
            assert!(age(&world, reader) + UNSEEN >= lacked_for, "{lacked_for:?} at a beat of {beat:?}: {status:?}");
            assert!(age(&world, reader) <= beat + secs(1));
        }
        world.sync(reader);
        assert!(age(&world, reader) < UNSEEN);
    }
}

#[test]
fn a_beat_that_has_waited_on_a_slow_device_is_as_old_as_its_arrival() {
    let (mut world, space, _) = cluster(Options::large(2));
    let (writer, reader) = (world.join(space, &["order", "log"]), world.join(space, &["order"]));
    world.sync(reader);
    world.hold_jobs(reader.host, Some(PREPARE_JOB));
    fill(&mut world, writer, "order", 200, Some(500));
    world.run_for(secs(3));
    assert_eq!(world.status(reader).counts.present, 0, "the device was not held up");

    world.isolate(reader);
    let cut_off = world.now();
    world.run_for(secs(2));
    world.hold_jobs(reader.host, None);
    world.wait_until("the orders are stored", secs(1), |world| world.status(reader).counts.present == 200);
    world.run_for(ms(100));
    assert!(age(&world, reader) + UNSEEN >= world.now() - cut_off, "{:?}", world.status(reader));
}

#[test]
fn heads_from_a_node_that_is_cut_off_from_the_other_owners_are_as_old_as_the_cut() {
    let (mut world, space, [home, second, third]) = cluster(Options::small(3));
    let (writer, reader) = (world.join(space, &["order"]), world.join(space, &["order"]));
    world.reach_only(reader, home);
    world.reach_only(writer, second);
    world.run_for(secs(10));
    world.sync(reader);
    world.separate(home, &[second, third]);
    fill(&mut world, writer, "order", 1, None);

    let saved_at = world.now();
    for _ in 0..24 {
        world.run_for(ms(250));
        let status = world.status(reader);
        assert!(status.counts.present == 0 && age(&world, reader) + UNSEEN >= world.now() - saved_at, "{status:?}");
    }
}

#[test]
fn the_time_that_a_beat_has_spent_on_the_link_counts_too() {
    let (mut world, space, _) = cluster(Options::small(4));
    let (writer, reader) = (world.join(space, &["log"]), world.join(space, &["order"]));
    world.set_link(writer, Link::LAN);
    world.sync(reader);
    let mut saved_at = Vec::new();
    // The delay grows as a queue does, faster than the device measures it.
    for delay in (0..120).map(|step| ms(50 * step.min(40))) {
        world.set_link(reader, Link { delay, ..Link::LAN });
        fill(&mut world, writer, "log", 1, None);
        saved_at.push(world.now());
        world.run_for(ms(250));
        let status = world.status(reader);
        let lacked_for = saved_at.get(status.counts.skipped as usize).map_or(ms(0), |at| world.now() - *at);
        assert!(age(&world, reader) + ms(20) >= lacked_for, "{lacked_for:?} at a delay of {delay:?}: {status:?}");
        assert!(age(&world, reader) <= 2 * delay + secs(2), "at a delay of {delay:?}: {status:?}");
    }
}

#[test]
fn a_round_that_is_finished_after_a_partition_is_as_old_as_its_goal() {
    let (mut world, space, [site, second, third]) = cluster(Options::large(5));
    let (writer, reader) = (world.join(space, &["order"]), world.join(space, &["order"]));
    world.reach_only(reader, site);
    world.reach_only(writer, second);
    world.set_link(reader, crate::link(0.4, 50));
    world.sync(reader);
    world.crash(reader, Crash::Kill);
    fill(&mut world, writer, "order", 600, Some(1000));
    world.start(reader);
    world.wait_until("it is catching up", secs(20), |world| world.status(reader).counts.present > 0);
    world.separate(site, &[second, third]);
    fill(&mut world, writer, "order", 400, Some(1000));
    let saved_at = world.now();
    world.run_for(secs(30));

    world.reconnect(site);
    world.wait_until("it has all orders", secs(60), |world| {
        let status = world.status(reader);
        let is_truthful = !status.in_step && status.time_behind.is_none_or(|age| age >= world.now() - saved_at);
        assert!(is_truthful || status.counts.present == 1000, "{status:?}");
        status.counts.present == 1000
    });
}

#[test]
fn beats_that_have_waited_for_a_sleeping_device_do_not_put_it_in_step() {
    let (mut world, space, _) = cluster(Options::small(6));
    let reader = world.join(space, &["order"]);
    world.run_for(secs(60));
    assert!(world.status(reader).in_step);
    let mut first = None;
    world.intercept(reader, move |message| {
        if let instep_wire::ToDevice::Beat { stamp, .. } = message {
            *stamp = *first.get_or_insert(*stamp);
        }
    });
    world.run_for(secs(10));
    assert!(!world.status(reader).in_step);
}

#[test]
fn a_device_that_was_frozen_for_minutes_takes_nothing_that_has_waited_for_it() {
    let (mut world, space, _) = cluster(Options::small(6));
    let reader = world.join(space, &["order"]);
    world.sync(reader);
    world.set_paused(reader, true);
    world.isolate(reader);
    world.run_for(secs(340));
    world.set_paused(reader, false);
    world.call(reader, |replica, now| {
        for conn in (0..10).map(instep_wire::ConnId) {
            replica.received(conn, Default::default(), now);
        }
    });
    world.run_for(ms(10));
    assert!(!matches!(world.status(reader).link, instep_replica::Link::Connected(_)));
}

#[test]
fn heads_do_not_wait_behind_what_was_queued_for_a_link_that_has_become_thin() {
    let (mut world, space, _) = cluster(Options::large(6));
    let (writer, reader) = (world.join(space, &["order"]), world.join(space, &["order"]));
    world.set_link(reader, crate::link(100.0, 50));
    fill(&mut world, writer, "order", 500, Some(8000));
    world.sync(reader);
    world.set_link(reader, crate::link(0.02, 50));
    world.run_for(secs(10));
    fill(&mut world, writer, "order", 100, Some(8000));
    let digest = world.status(writer).digest;
    world.wait_until("the digests agree", secs(62), |world| world.status(reader).digest == digest);
}
