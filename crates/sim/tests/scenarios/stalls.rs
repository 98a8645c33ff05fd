//! How long saving stalls when one node fails, however far a save has got, and that slow links cause no false alarms.

use std::time::Duration;

use instep_model::{ChangeId, Role};
use instep_replica::{Link, SaveState};
use instep_sim::{Crash, Host, Options, Tablet, World, ms, secs};
use instep_wire::{End, ToDevice};

use crate::{cluster, fill, link};

const PHOTO_BYTES: usize = 300_000;

#[derive(Debug, Clone, Copy)]
enum Fault {
    Kill,
    Wipe,
    Freeze,
    PowerLoss,
    CutFromNodes,
    CutFromDevices,
}

impl Fault {
    const LOUD: [Self; 2] = [Self::Kill, Self::Wipe];
    const SILENT: [Self; 4] = [Self::Freeze, Self::PowerLoss, Self::CutFromNodes, Self::CutFromDevices];

    fn strike(self, world: &mut World, node: Host, writer: Tablet) {
        match self {
            Self::Kill => world.crash_for(node, Crash::Kill, secs(2)),
            Self::Wipe => {
                world.crash(node, Crash::Kill);
                world.wipe(node);
                world.start(node);
            }
            Self::Freeze => world.set_paused(node, true),
            Self::PowerLoss => world.crash(node, Crash::PowerLoss),
            Self::CutFromNodes => world.isolate(node),
            Self::CutFromDevices => world.separate(writer, &[node]),
        }
    }
}

/// What the writer is doing around the fault.
#[derive(Debug, Clone, Copy)]
struct Story {
    /// The size of each write, if it is not a little JSON.
    bytes: Option<usize>,
    /// How long before the fault the first write is made.
    lead: Duration,
    /// Whether the writer restarts at the fault, and so has to dial.
    restarts: bool,
}

/// The longest time from a write until its writer knows that it is saved, in the eight seconds from a fault on.
fn longest_save(fault: Fault, victim: usize, story: Story) -> Duration {
    let (mut world, space, owners) = cluster(Options::large(1));
    for node in owners {
        world.set_link(node, link(200.0, 2));
    }
    let writer = world.join(space, &["order"]);
    world.set_link(writer, link(50.0, 60));
    fill(&mut world, writer, "order", 3, story.bytes);

    let (mut unsaved, mut longest) = (Vec::<(ChangeId, Duration)>::new(), Duration::ZERO);
    let (began, tick) = (world.now(), ms(10));
    for since in (0..).map(|ticks| tick * ticks) {
        if since.as_millis() % 700 == 0 && since < secs(8) {
            unsaved.push((world.try_create(writer, "order", story.bytes).unwrap().change, since));
        }
        if since == story.lead {
            if story.restarts {
                world.crash(writer, Crash::Kill);
                world.start(writer);
            }
            fault.strike(&mut world, owners[victim], writer);
        }
        world.run_for(began + since + tick - world.now());
        unsaved.retain(|(change, written)| {
            longest = longest.max(since + tick - *written);
            world.replica(writer).save_state(space, *change).unwrap() != SaveState::Saved
        });
        if since >= secs(8) && (unsaved.is_empty() || longest > secs(30)) {
            break;
        }
    }
    assert!(world.settle() <= secs(5));
    longest
}

/// Tries each owner as the victim, with the fault at each stage of a save.
fn assert_stalls_at_most(limit: Duration, faults: &[Fault]) {
    let small = [(None, 20, false), (None, 20, true), (None, 60, false)];
    let photos = (20..400).step_by(30).map(|lead| (Some(PHOTO_BYTES), lead, lead == 50));
    let stories: Vec<_> =
        photos.chain(small).map(|(bytes, lead, restarts)| Story { bytes, lead: ms(lead), restarts }).collect();
    for &fault in faults {
        let trials = stories.iter().flat_map(|story| (0..3).map(move |victim| (victim, *story)));
        let timed = trials.map(|(victim, story)| (longest_save(fault, victim, story), victim, story));
        let (longest, victim, story) = timed.max_by_key(|(longest, ..)| *longest).unwrap();
        assert!(longest <= limit, "a save took {longest:?} after {fault:?} of owner {victim}, with {story:?}");
    }
}

#[test]
fn no_save_takes_over_a_second_when_a_node_is_killed() {
    assert_stalls_at_most(secs(1), &Fault::LOUD);
}

#[test]
fn no_save_takes_over_two_and_a_half_seconds_when_a_node_falls_silent() {
    assert_stalls_at_most(ms(2500), &Fault::SILENT);
}

/// A writer on a link of this many Mbit/s with this round trip, and the node that serves it.
fn writer_at_home(megabits: f64, round_trip_ms: u64) -> (World, Tablet, Host) {
    let (mut world, space, _) = cluster(Options::large(2));
    let writer = world.join(space, &["order"]);
    world.set_link(writer, link(megabits, round_trip_ms));
    world.sync(writer);
    let Link::Connected(node) = world.status(writer).link else { panic!("not connected") };
    let home = world.nodes()[usize::from(node)];
    (world, writer, home)
}

/// Runs until the writer knows that `change` is saved, and says how long that took.
fn wait_told(world: &mut World, writer: Tablet, change: ChangeId) -> Duration {
    let space = world.replica(writer).spaces()[0];
    let is_told = |world: &mut World| world.replica(writer).save_state(space, change).unwrap() == SaveState::Saved;
    world.wait_until("its writer knows that it is saved", secs(10), is_told)
}

/// How many changes the nodes other than `home` have been offered.
fn offered_elsewhere(world: &World, home: Host) -> u64 {
    let others = world.nodes().iter().filter(|node| **node != home);
    others.map(|node| world.node(*node).status().counters.offered).sum()
}

#[test]
fn writes_leave_a_silent_node_within_1_3_seconds() {
    const ROUND_TRIP_MS: u64 = 4;
    // The node's last frame comes down, the next owner is dialled, and the offer goes up.
    let on_the_way = ms(4 * ROUND_TRIP_MS);
    // The larger payloads are only moved by the missed heartbeat. With a lead, their upload has begun.
    let writes = [(None, 0), (Some(PHOTO_BYTES), 0), (Some(PHOTO_BYTES), 15), (Some(5 << 20), 0), (Some(5 << 20), 15)];
    for fault in [Fault::Freeze, Fault::PowerLoss, Fault::CutFromDevices] {
        for ((bytes, lead_ms), phase_ms) in writes.into_iter().flat_map(|it| [0, 330, 660, 990].map(|at| (it, at))) {
            let (mut world, writer, home) = writer_at_home(100.0, ROUND_TRIP_MS);
            world.run_for(ms(phase_ms));
            let before = offered_elsewhere(&world, home);
            world.try_create(writer, "order", bytes).unwrap();
            world.run_for(ms(lead_ms));
            fault.strike(&mut world, home, writer);
            world.run_for(ms(1300 + lead_ms / 2) + on_the_way);
            let story = format!("{fault:?}, {bytes:?} bytes, a lead of {lead_ms} ms, phase {phase_ms} ms");
            assert!(offered_elsewhere(&world, home) > before, "{story}");
        }
    }
}

#[test]
fn a_payload_of_any_size_leaves_a_node_whose_disk_hangs_or_crawls_within_1_3_seconds() {
    // The node stops asking for the longest when its fsyncs fall behind, and takes all of the others.
    for (bytes, is_hung) in [PHOTO_BYTES, 20 << 20, 80 << 20].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut world, writer, home) = writer_at_home(1000.0, 4);
        let before = offered_elsewhere(&world, home);
        match is_hung {
            true => world.set_disk_stalled(home, true),
            // Its log's fsyncs end in time, so it calls itself sound.
            false => {
                world.hold_jobs(home, Some(if bytes > 32 << 20 { "sync part of a payload" } else { "sync payloads" }))
            }
        }
        let change = world.try_create(writer, "order", Some(bytes)).unwrap().change;
        world.wait_until("it is going up", secs(2), |world| world.traffic(writer).bytes_up >= bytes.min(32 << 20));
        world.run_for(ms(1300));
        assert!(offered_elsewhere(&world, home) > before, "{bytes} bytes; hung: {is_hung}");
        assert!(wait_told(&mut world, writer, change) < secs(1), "{bytes} bytes; hung: {is_hung}");
    }
}

/// The system resets a killed process's connections only once it has freed its memory, which here takes 0.8 s.
#[test]
fn a_write_does_not_wait_for_the_connections_of_a_killed_node_to_be_reset() {
    for (bytes, limit) in [(None, ms(550)), (Some(PHOTO_BYTES), ms(850))] {
        let (mut world, writer, home) = writer_at_home(50.0, 60);
        for _ in 0..20 {
            let change = world.create(writer, "order").change;
            wait_told(&mut world, writer, change);
        }
        world.set_paused(home, true);
        let (began, change) = (world.now(), world.try_create(writer, "order", bytes).unwrap().change);
        if world.run_until(ms(800), |world| world.is_saved(change)).is_none() {
            world.crash(home, Crash::Kill);
        }
        wait_told(&mut world, writer, change);
        assert!(world.now() - began <= limit, "{:?} for {bytes:?} bytes", world.now() - began);
    }
}

#[test]
fn a_writer_on_a_sound_link_stays_with_its_node_however_long_the_round_trip() {
    for (megabits, round_trip_ms) in [(100.0, 2), (10.0, 80), (1.0, 300), (0.25, 600)] {
        let (mut world, writer, home) = writer_at_home(megabits, round_trip_ms);
        let before = offered_elsewhere(&world, home);
        for (pause_ms, bytes) in [(0, None), (900, Some(20_000)), (1500, None), (50, Some(3000)), (2300, None)] {
            world.run_for(ms(pause_ms));
            let change = world.try_create(writer, "order", bytes).unwrap().change;
            wait_told(&mut world, writer, change);
        }
        assert_eq!(offered_elsewhere(&world, home), before, "at {megabits} Mbit/s and {round_trip_ms} ms");
    }
}

/// Lengthens the round trips of a writer that has dialled on a quick network, and those of the nodes.
fn slow_down(world: &mut World, writer: Tablet, (device_ms, nodes_ms): (u64, u64)) {
    world.set_link(writer, link(50.0, device_ms));
    for node in world.nodes().to_vec() {
        world.set_link(node, link(1000.0, nodes_ms));
    }
    world.run_for(secs(3));
}

#[test]
fn photos_are_saved_although_every_node_is_slow_to_ask_for_them() {
    for (device_ms, nodes_ms, usual) in [(700, 1, ms(1200)), (20, 200, ms(2100))] {
        let (mut world, writer, _) = writer_at_home(50.0, 4);
        slow_down(&mut world, writer, (device_ms, nodes_ms));
        for limit in [secs(6), usual, usual, usual] {
            let change = world.try_create(writer, "order", Some(20_000)).unwrap().change;
            world.wait_until("the photo is saved", limit, |world| world.is_saved(change));
            world.run_for(ms(1330));
        }
    }
}

#[test]
fn a_refusal_is_heeded_although_every_node_is_slow_to_give_it() {
    for (round_trips, role) in [((300, 1), Some(Role::Reader)), ((20, 100), Some(Role::Reader)), ((20, 100), None)] {
        let (mut world, writer, _) = writer_at_home(50.0, 4);
        world.isolate(writer);
        let change = world.create(writer, "order").change;
        let revocation = world.grant(&[writer], role);
        world.wait_saved(revocation);
        slow_down(&mut world, writer, round_trips);
        world.heal();
        let state = |world: &World| world.replica(writer).save_state(writer.space, change).unwrap();
        world.wait_until("it is refused", secs(3), |world| matches!(state(world), SaveState::Refused(_)));
    }
}

/// A starting node listens before it answers, so to a caller it looks frozen.
#[test]
fn a_writer_that_comes_back_loses_no_time_to_an_owner_that_is_dead_or_starting() {
    const ROUND_TRIP_MS: u64 = 80;
    for (fault, restarts) in [Fault::Kill, Fault::Freeze].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for victim in 0..3 {
            let (mut world, writer, _) = writer_at_home(10.0, ROUND_TRIP_MS);
            world.isolate(writer);
            let change = world.create(writer, "order").change;
            world.run_for(secs(12));
            world.heal();
            if restarts {
                world.crash(writer, Crash::Kill);
                world.start(writer);
            } else {
                world.call(writer, |replica, now| replica.wake(now));
            }
            let node = world.nodes()[victim];
            fault.strike(&mut world, node, writer);
            let took = wait_told(&mut world, writer, change);
            // Two round trips dial, and one saves.
            assert!(took < ms(3 * ROUND_TRIP_MS + 40), "{took:?} after {fault:?} of {victim}; restarts: {restarts}");
        }
    }
}

#[test]
fn a_writer_that_comes_back_hears_its_verdicts_ahead_of_what_it_has_missed() {
    let (mut world, space, _) = cluster(Options::large(5));
    let [office, writer] = [(); 2].map(|()| world.join(space, &["order"]));
    world.set_link(writer, link(2.0, 80));
    world.sync(writer);
    for _ in 0..5 {
        world.isolate(writer);
        let change = world.create(writer, "order").change;
        fill(&mut world, office, "order", 100, Some(4000));
        world.run_for(secs(12));
        world.heal();
        world.call(writer, |replica, now| replica.wake(now));
        let took = wait_told(&mut world, writer, change);
        assert!(took < ms(3 * 80 + 40), "{took:?}");
        world.sync(writer);
    }
}

#[test]
fn an_upload_goes_on_at_its_node_after_an_absence_although_another_owner_answers_sooner() {
    const BYTES: usize = 4 << 20;
    let (mut world, writer, home) = writer_at_home(8.0, 60);
    world.set_link(home, link(1000.0, 20));
    let change = world.try_create(writer, "order", Some(BYTES)).unwrap().change;
    world.run_for(secs(3));
    world.isolate(writer);
    world.run_for(secs(12));
    world.heal();
    world.call(writer, |replica, now| replica.wake(now));
    wait_told(&mut world, writer, change);
    assert!(world.traffic(writer).bytes_up < BYTES + BYTES / 5, "{:?}", world.traffic(writer).bytes_up);
}

#[test]
fn writes_do_not_wait_for_a_relay_that_does_not_answer() {
    let (mut world, space, owners) = cluster(Options { nodes: 4, ..Options::large(4) });
    let writer = world.join(space, &["order"]);
    world.set_link(writer, link(10.0, 80));
    world.sync(writer);
    let relay = world.nodes().iter().position(|node| !owners.contains(node)).unwrap();
    world.set_paused(world.nodes()[relay], true);
    world.intercept(writer, move |message| {
        if let ToDevice::Started { channel, .. } = *message {
            *message = ToDevice::Ended { channel, why: End::Redirect(vec![relay.try_into().unwrap()]) };
        }
    });
    world.drop_connections(writer, None);
    world.run_for(ms(400));
    for _ in 0..20 {
        let change = world.create(writer, "order").change;
        let took = wait_told(&mut world, writer, change);
        assert!(took < ms(120), "{took:?}");
    }
}

#[test]
fn a_change_left_with_a_silent_node_moves_on_although_later_ones_are_being_saved_elsewhere() {
    for silent_ms in (0..1400).step_by(100) {
        let (mut world, writer, home) = writer_at_home(20.0, 60);
        world.set_paused(home, true);
        world.run_for(ms(silent_ms));
        let first = world.create(writer, "order").change;
        for _ in 0..20 {
            world.run_for(ms(50));
            world.create(writer, "order");
        }
        assert!(world.is_saved(first), "written after {silent_ms} ms of silence, it is not saved a second later");
    }
}

#[test]
fn a_payload_goes_up_once_over_a_slow_link_and_through_a_hiccup_of_its_node() {
    const BYTES: usize = 4 << 20;
    // The node stops for two seconds at the start, when moving costs nothing, or once most has gone up.
    for (megabits, round_trip_ms, hiccup_at) in
        [(0.25, 600, None), (20.0, 60, None), (4.0, 60, Some(ms(300))), (4.0, 60, Some(secs(6)))]
    {
        let (mut world, writer, home) = writer_at_home(megabits, round_trip_ms);
        let change = world.try_create(writer, "order", Some(BYTES)).unwrap().change;
        if let Some(at) = hiccup_at {
            world.run_for(at);
            world.set_paused(home, true);
            world.run_for(secs(2));
            world.set_paused(home, false);
        }
        world.wait_until("it is saved", secs(200), |world| world.is_saved(change));
        let sent = world.traffic(writer).bytes_up;
        assert!(sent < BYTES + BYTES / 5, "{sent} bytes at {megabits} Mbit/s with a hiccup at {hiccup_at:?}");
    }
}

/// How long a device that restarts takes to sync while each owner in turn suffers `fault`, slowest last.
fn syncs_after_restart(round_trip_ms: u64, fault: impl Fn(&mut World, Host)) -> [Duration; 3] {
    let mut times = [0, 1, 2].map(|victim| {
        let (mut world, writer, _) = writer_at_home(20.0, round_trip_ms);
        // It starts before the three runs differ, so it ranks the owners alike in each.
        world.crash(writer, Crash::Kill);
        world.start(writer);
        world.set_paused(writer, true);
        let victim = world.nodes()[victim];
        fault(&mut world, victim);
        world.set_paused(writer, false);
        world.sync(writer)
    });
    times.sort();
    times
}

#[test]
fn a_frozen_first_choice_costs_a_starting_device_a_third_of_a_second_even_on_a_slow_link() {
    for round_trip_ms in [60, 600] {
        let [usual, _, slowest] = syncs_after_restart(round_trip_ms, |world, node| world.set_paused(node, true));
        assert!(usual < ms(4 * round_trip_ms) && slowest > usual + ms(200), "{usual:?} {slowest:?}");
        assert!(slowest < usual + ms(450), "{usual:?} {slowest:?}");
    }
}

#[test]
fn a_node_that_is_being_refilled_sends_devices_on_at_once() {
    let [usual, _, slowest] = syncs_after_restart(60, |world, node| {
        world.wipe(node);
        world.set_disk_stalled(node, true);
        world.start(node);
        world.run_for(secs(1));
        assert!(world.node(node).status().recovering);
    });
    assert!(slowest > usual + ms(60) && slowest < usual + 4 * ms(60), "{usual:?} {slowest:?}");
}

#[test]
fn a_node_that_catches_up_after_being_cut_off_sends_devices_on_at_once() {
    let mut saves = [0, 1, 2].map(|victim| {
        let (mut world, space, owners) = cluster(Options::large(3));
        let [office, writer] = ["sensor_log", "order"].map(|ty| world.join(space, &[ty]));
        world.sync(writer);
        // It starts before the three runs differ, so it ranks the owners alike in each.
        world.crash(writer, Crash::Kill);
        world.start(writer);
        world.set_paused(writer, true);
        world.isolate(owners[victim]);
        world.run_for(secs(6));
        fill(&mut world, office, "sensor_log", 3000, Some(4000));
        world.set_link(writer, link(50.0, 60));
        world.set_link(owners[victim], link(10.0, 2));
        world.heal();
        world.run_for(secs(2));
        assert!(world.node(owners[victim]).status().peers.iter().all(|peer| peer.behind_bytes > 5 << 20));
        world.set_paused(writer, false);
        let (began, change) = (world.now(), world.try_create(writer, "order", Some(PHOTO_BYTES)).unwrap().change);
        world.wait_until("it is saved", secs(30), |world| world.is_saved(change));
        world.now() - began
    });
    saves.sort();
    let [usual, _, slowest] = saves;
    assert!(slowest > usual + ms(60) && slowest < usual + 4 * ms(60), "{usual:?} {slowest:?}");
}

/// Such a node closes each connection at once. By then the device has sent its backlog, if that is too short to ask about first.
#[test]
fn a_device_that_reaches_only_a_node_with_a_hung_disk_waits_quietly() {
    let (mut world, space, owners) = cluster(Options::small(1));
    let writer = world.join(space, &["order"]);
    // The first window is large on a link that the handshake shows to be fast.
    world.set_link(writer, link(1000.0, 20));
    world.drop_connections(writer, None);
    world.sync(writer);
    world.set_disk_stalled(owners[0], true);
    world.wait_until("it knows of that", secs(30), |world| world.node(owners[0]).status().storage_stalled);
    world.run_for(secs(15));
    world.reach_only(writer, owners[0]);
    for _ in 0..12 {
        _ = world.try_create(writer, "order", Some(8000)).unwrap();
    }
    world.run_for(secs(25));
    let before = world.traffic(writer).bytes_up;
    world.run_for(secs(100));
    let bytes = world.traffic(writer).bytes_up - before;
    assert!(bytes < 200_000, "{bytes} bytes in 100 s");
    world.settle();
}

/// The end of its round has arrived, and waits in the inbox.
#[test]
fn a_tablet_whose_disk_hangs_in_a_catch_up_does_not_take_its_node_for_slow() {
    for megabits in [5.0, 20.0, 1000.0] {
        let (mut world, space, _) = cluster(Options::large(1));
        let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
        world.set_link(reader, crate::link(megabits, 40));
        let miss = |world: &mut World, orders| {
            world.settle();
            world.isolate(reader);
            world.drop_connections(reader, None);
            crate::fill(world, writer, "order", orders, Some(8000));
        };
        // This catch-up shows the link's rate.
        miss(&mut world, 300);
        miss(&mut world, 12);
        world.set_disk_stalled(reader, true);
        let before = world.traffic(reader).bytes_down;
        world.reconnect(reader);
        world.start_sync(reader).unwrap();
        world.run_for(secs(30));
        let received = world.traffic(reader).bytes_down - before;
        assert!(!world.status(reader).in_step && received < 150_000, "{received} bytes for 96 kB of orders");
        world.settle();
    }
}

/// A writer 20 ms from one owner, which is `apart_ms` from the other two. Its stream stays where it began.
fn writer_in_a_region(near: usize, apart_ms: u64) -> (World, Tablet) {
    let (mut world, space, owners) = cluster(Options::large(1));
    for (at, node) in owners.into_iter().enumerate() {
        world.set_link(node, link(1000.0, if at == near { 0 } else { apart_ms }));
    }
    let writer = world.join(space, &["order"]);
    world.set_link(writer, link(50.0, 20));
    world.drop_connections(writer, None);
    world.sync(writer);
    (world, writer)
}

#[test]
fn saves_go_to_the_nearest_owner_and_to_no_other_however_far_apart_the_owners_are() {
    for (near, apart_ms) in [0, 1, 2].into_iter().flat_map(|near| [(near, 80), (near, 300)]) {
        let (mut world, writer) = writer_in_a_region(near, apart_ms);
        let save = |world: &mut World| {
            let (change, sent) = (world.create(writer, "order").change, world.status(writer).bytes_sent);
            let took = world.wait_until("it is saved", secs(5), |world| world.status(writer).unsaved == 0);
            assert!(world.is_saved(change));
            world.run_for(ms(300));
            (took, world.status(writer).bytes_sent - sent)
        };
        let saves = Vec::from_iter((0..20).map(|_| save(&mut world)));
        let one_offer = saves.iter().map(|(_, bytes)| *bytes).min().unwrap();
        let is_direct = |(took, bytes): &(Duration, u64)| *took < ms(2 * apart_ms + 50) && *bytes < one_offer * 3 / 2;
        assert!(saves[10..].iter().all(is_direct), "owner {near}, {apart_ms} ms: {saves:?}");
    }
}

#[test]
fn a_sync_leaves_a_node_that_is_heard_but_cut_off_from_its_peers() {
    let (mut world, space, owners) = cluster(Options::large(1));
    let reader = world.join(space, &["order"]);
    world.set_link(reader, link(50.0, 40));
    world.drop_connections(reader, None);
    world.sync(reader);
    let Link::Connected(node) = world.status(reader).link else { panic!("not connected") };
    let grey = world.nodes()[usize::from(node)];
    world.separate(grey, &Vec::from_iter(owners.into_iter().filter(|owner| *owner != grey)));
    let took = world.sync(reader);
    assert!(took < ms(1500), "{took:?}");
}
