//! Devices that are thrifty with their link, or paused.

use instep_replica::{Pace, Problem, State};
use instep_sim::{Crash, Options, Tablet, World, ms, secs};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{cluster, fill, link};

const PHOTO_BYTES: usize = 300_000;

fn crew(options: Options, pace: Pace) -> (World, Tablet, Tablet) {
    let (mut world, space, _) = cluster(options);
    let office = world.join(space, &["order", "photo", "log"]);
    let tablet = world.join(space, &["order", "photo"]);
    world.sync(tablet);
    world.set_pace(tablet, pace).unwrap();
    (world, office, tablet)
}

fn bytes(world: &World, tablet: Tablet) -> usize {
    world.traffic(tablet).bytes_down + world.traffic(tablet).bytes_up
}

#[test]
fn a_paused_tablet_stays_silent_across_a_power_cut_and_then_catches_up_at_once() {
    let (mut world, office, tablet) = crew(Options::small(1), Pace::Paused);
    let (own, before) = (world.create(tablet, "order"), world.traffic(tablet));
    world.create(office, "order");
    world.run_for(secs(1));
    world.crash(tablet, Crash::PowerLoss);
    world.start(tablet);
    world.call(tablet, |replica, now| replica.wake(now));
    assert_eq!(world.try_sync(tablet, secs(100)), None);
    assert_eq!((world.traffic(tablet), world.status(tablet).problem), (before, Some(Problem::Paused)));
    world.set_pace(tablet, Pace::Live).unwrap();
    world.wait_until("it is in step", secs(2), |world| world.status(tablet).in_step);
    assert!(world.is_saved(own.change));
}

#[test]
fn large_payloads_wait_both_ways_for_a_sync_or_fetch_and_hold_up_nothing_else() {
    let (mut world, office, tablet) = crew(Options::small(2), Pace::Thrifty);
    let theirs = fill(&mut world, office, "photo", 3, Some(PHOTO_BYTES));
    let own = world.try_create(tablet, "photo", Some(PHOTO_BYTES)).unwrap();
    let caption = world.edit(tablet, own.object);
    let small = [tablet, office].map(|writer| world.create(writer, "photo"));
    world.run_for(secs(2));
    assert!(world.is_saved(small[0].change) && world.status(tablet).counts.present == 3);
    world.crash(tablet, Crash::Kill);
    world.start(tablet);
    world.run_for(secs(300));
    let status = world.status(tablet);
    assert_eq!((status.unsaved, status.counts.pending, status.problem), (2, 3, Some(Problem::Thrifty)));
    assert!(bytes(&world, tablet) < PHOTO_BYTES / 10, "{:?}", world.traffic(tablet));

    world.start_fetch(tablet, theirs[1]);
    world.run_for(secs(5));
    assert_eq!(world.replica(tablet).entry(tablet.space, theirs[1]).unwrap().state, State::Present);
    assert!(world.status(tablet).counts.pending == 2 && !world.is_saved(own.change));
    assert!(world.sync(tablet) < secs(5) && world.is_saved(caption));

    let later = world.try_create(tablet, "photo", Some(PHOTO_BYTES)).unwrap();
    world.run_for(secs(60));
    assert!(!world.is_saved(later.change));
    world.settle();
}

#[test]
fn a_fetch_sends_its_objects_payloads_and_the_edits_on_top() {
    let (mut world, _, tablet) = crew(Options::small(7), Pace::Thrifty);
    let [other, urgent] = [(); 2].map(|()| world.try_create(tablet, "photo", Some(PHOTO_BYTES)).unwrap());
    let caption = world.edit(tablet, urgent.object);
    world.run_for(secs(2));
    world.start_fetch(tablet, urgent.object);
    world.run_for(secs(60));
    assert!(world.is_saved(caption) && !world.is_saved(other.change));
    world.settle();
}

#[test]
fn the_first_object_of_a_selected_type_does_not_wait_for_the_beat() {
    let (mut world, office, tablet) = crew(Options::small(6), Pace::Thrifty);
    for (ty, count, idle) in [("order", 1, secs(3)), ("photo", 2, secs(65))] {
        world.run_for(idle);
        world.create(office, ty);
        world.wait_until("it has come", secs(2), |world| world.status(tablet).counts.present == count);
    }
}

#[test]
fn turning_thrifty_stops_the_transfers_that_are_under_way() {
    let (mut world, office, tablet) = crew(Options::small(3), Pace::Live);
    world.set_link(tablet, link(4.0, 40));
    world.try_create(tablet, "photo", Some(5_000_000)).unwrap();
    fill(&mut world, office, "photo", 1, Some(5_000_000));
    world.run_for(secs(1));
    world.set_pace(tablet, Pace::Thrifty).unwrap();
    world.run_for(secs(2));
    let before = bytes(&world, tablet);
    world.run_for(secs(60));
    assert!(before > 200_000 && bytes(&world, tablet) < before + 10_000);
    assert_eq!((world.status(tablet).unsaved, world.status(tablet).counts.pending), (1, 1));
    world.sync(tablet);
}

#[test]
fn a_fetch_gets_past_more_held_payloads_than_memory_has_room_for() {
    let (mut world, office, tablet) = crew(Options { stash_bytes: Some(2000), ..Options::small(4) }, Pace::Thrifty);
    let photos = fill(&mut world, office, "photo", 40, Some(20_000));
    world.run_for(secs(60));
    let before = bytes(&world, tablet);
    world.run_for(secs(600));
    assert!(bytes(&world, tablet) < before + 20_000, "{before} {:?}", world.traffic(tablet));
    world.start_fetch(tablet, photos[39]);
    world.wait_until("it has come", secs(2), |world| world.status(tablet).counts.present == 1);
    world.sync(tablet);
    assert_eq!(world.status(tablet).counts.present, 40);
}

#[test]
fn a_thrifty_tablet_takes_fewer_heads_even_while_it_writes_and_agrees_within_the_minute() {
    let [live, thrifty] = [Pace::Live, Pace::Thrifty].map(|pace| {
        let (mut world, office, tablet) = crew(Options::large(5), pace);
        world.select_with_on_demand(tablet, &["order"], &["photo"]);
        let (logs, mut random) = (fill(&mut world, office, "log", 100, None), StdRng::seed_from_u64(5));
        world.sync(tablet);
        let before = bytes(&world, tablet);
        for step in 0..6000 {
            world.edit(office, logs[random.random_range(0..logs.len())]);
            if step % 100 == 0 {
                world.create(tablet, "photo");
            }
            world.run_for(ms(20));
        }
        world.wait_until("the digests agree", secs(60), |world| {
            world.status(tablet).digest == world.status(office).digest
        });
        bytes(&world, tablet) - before
    });
    assert!(4 * thrifty < live, "{thrifty} against {live}");
}

#[test]
fn a_pause_takes_back_the_dials_and_frames_that_the_driver_has_not_taken_yet() {
    let (mut world, _, tablet) = crew(Options::small(7), Pace::Paused);
    world.run_for(secs(1));
    let before = world.traffic(tablet);
    world.set_pace(tablet, Pace::Live).unwrap();
    world.call(tablet, |replica, now| replica.tick(now));
    world.set_pace(tablet, Pace::Paused).unwrap();
    world.run_for(secs(1));
    assert_eq!(world.traffic(tablet), before);
    world.settle();
}
