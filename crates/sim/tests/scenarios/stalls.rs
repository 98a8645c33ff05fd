//! How long saving stalls when one node fails, however far a save has got, and that slow links cause no false alarms.

use std::time::Duration;

use instep_model::ChangeId;
use instep_replica::{Link, SaveState};
use instep_sim::{Crash, Host, Options, Tablet, World, ms, secs};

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
    owners.into_iter().for_each(|node| world.set_link(node, link(200.0, 2)));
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
