//! The outbox against real nodes.

use instep_replica::{SaveState, State};
use instep_sim::{Link, ms, secs};
use instep_wire::{Refusal, ToDevice, Verdict};

use crate::{Depot, FIELD, ROUND_TRIP};

impl Depot {
    /// How long it takes until the crew knows that its `change` is saved.
    fn save(&mut self, change: instep_model::ChangeId) -> std::time::Duration {
        let (crew, space) = (self.crew, self.space);
        self.world.wait_until("the crew hears of the save", secs(60), |world| {
            world.replica(crew).save_state(space, change).unwrap() == SaveState::Saved
        })
    }
}

#[test]
fn a_save_takes_one_round_trip_and_a_frozen_node_adds_under_a_second() {
    let mut depot = Depot::new(0);
    let first = depot.world.create(depot.crew, "order");
    assert!(depot.save(first.change) < ROUND_TRIP + ms(25));
    depot.world.set_paused(depot.home(), true);
    let second = depot.world.edit(depot.crew, first.object);
    assert!(depot.save(second) < secs(1));
    let third = depot.world.edit(depot.crew, first.object);
    assert!(depot.save(third) < ROUND_TRIP + ms(25));
    depot.world.settle();
}

#[test]
fn a_sign_off_overtakes_the_upload_of_a_photo() {
    let mut depot = Depot::new(1);
    depot.world.select(depot.crew, &["order", "photo"]);
    let photo = depot.world.try_create(depot.crew, "photo", Some(10 << 20)).unwrap();
    let caption = depot.world.edit(depot.crew, photo.object);
    depot.world.run_for(secs(1));
    let sign_off = depot.world.create(depot.crew, "order");
    assert!(depot.save(sign_off.change) < ms(400));
    assert!(!depot.world.is_saved(photo.change));
    let echoed = depot.downloaded(|depot| _ = depot.world.sync(depot.crew));
    assert!(depot.world.is_saved(caption) && echoed < 100_000);
    assert!(depot.world.traffic(depot.crew).bytes_up < 11 << 20);
}

#[test]
fn a_large_outbox_goes_up_a_thin_link_once() {
    let mut depot = Depot::new(2);
    depot.world.set_link(depot.crew, Link { bits_per_second: 500_000, ..FIELD });
    for _ in 0..2000 {
        depot.world.try_create(depot.crew, "order", Some(400)).unwrap();
    }
    depot.world.sync(depot.crew);
    let sent = depot.world.traffic(depot.crew).bytes_up;
    assert!(sent < 2000 * 530 * 5 / 4, "{sent} bytes");
}

#[test]
fn a_damaged_payload_does_not_refuse_a_saved_change_that_shares_it() {
    let mut depot = Depot::new(3);
    let (crew, space, mut want, mut verdicts) = (depot.crew, depot.space, None, 0);
    // The stream is held back, so the first change stays queued. For the second, the node asks for the payload again.
    depot.world.intercept(crew, move |message| match message {
        ToDevice::Feed { channel, .. } => *channel = 0,
        ToDevice::Payload(_) => want = Some(message.clone()),
        ToDevice::Verdicts { .. } if std::mem::replace(&mut verdicts, 1) == 1 => *message = want.clone().unwrap(),
        _ => {}
    });
    let first = depot.world.try_create(crew, "order", Some(20_000)).unwrap();
    depot.save(first.change);
    depot.world.repeat(crew, &first);
    depot.world.flip_payload_byte(crew, first.change);
    depot.world.wait_until("a change is refused", secs(1), |world| world.status(crew).refused > 0);
    assert_eq!(depot.world.replica(crew).save_state(space, first.change).unwrap(), SaveState::Saved);
}

#[test]
fn a_refused_change_takes_its_descendants_along_and_leaves_the_list_if_it_was_saved_after_all() {
    let mut depot = Depot::new(3);
    let (crew, space) = (depot.crew, depot.space);
    // The node saves the changes, says that it refused them, and holds back the stream that would show otherwise.
    depot.world.intercept(crew, |message| match message {
        ToDevice::Verdicts { verdicts, .. } => {
            verdicts.truncate(1);
            verdicts[0].1 = Verdict::Refused(Refusal::Invalid);
        }
        ToDevice::Feed { channel, .. } => *channel = 0,
        _ => {}
    });
    let first = depot.world.create(crew, "order");
    let second = depot.world.edit(crew, first.object);
    depot.world.wait_until("both are refused", secs(1), |world| world.status(crew).refused == 2);
    let replica = depot.world.replica(crew);
    assert!(matches!(replica.save_state(space, second), Ok(SaveState::Refused(why)) if why.contains("follows")));
    assert!(replica.payload(space, first.object, second).is_ok() && replica.entry(space, first.object).is_err());

    depot.world.drop_connections(crew, None);
    depot.world.settle();
    assert_eq!(depot.world.status(crew).refused, 0);
    assert_eq!(depot.world.replica(crew).entry(space, first.object).unwrap().state, State::Present);
}

#[test]
fn discarding_a_refused_change_frees_its_payload() {
    let Depot { mut world, crew, space, .. } = Depot::new(4);
    world.isolate(crew);
    let made = world.try_create(crew, "order", Some(500_000)).unwrap();
    let revocation = world.grant(&[crew], None);
    world.wait_saved(revocation);
    world.heal();
    world.sync(crew);
    assert_eq!(world.replica(crew).refused(space, None, 10).unwrap().items[0].id, made.change);
    assert_eq!(world.try_create(crew, "order", None).unwrap_err().code(), "not_permitted");
    world.call(crew, |replica, _| replica.discard_refused(space, made.change)).unwrap();
    world.wait_until("the disk is freed", secs(1), |world| world.disk(crew).used_bytes() < 400_000);
    assert_eq!(world.status(crew).refused, 0);
    assert!(matches!(world.replica(crew).save_state(space, made.change), Ok(instep_replica::SaveState::Refused(_))));
}

#[test]
fn a_restored_cluster_takes_back_a_revoked_writers_saved_change_and_the_work_on_top_of_it() {
    let Depot { mut world, crew, space, .. } = Depot::new(6);
    let order = world.create(crew, "order").object;
    world.settle();
    let backups = world.back_up_cluster();
    let retired = world.join(space, &["order"]);
    world.sync(retired);
    world.edit(retired, order);
    world.sync(retired);
    world.sync(crew);
    let last = world.edit(crew, order);
    let revocation = world.grant(&[retired], None);
    world.wait_saved(revocation);
    world.sync(crew);

    world.restore_closed_cluster(&backups);
    world.open_in_new_era();
    world.run_for(secs(40));
    assert_eq!((world.heads(crew, order).to_vec(), world.status(crew).refused), (vec![last], 0));
    assert!(world.status(crew).in_step);
}

#[test]
fn an_unsaved_payload_that_is_damaged_is_listed_as_refused_and_blocks_nothing() {
    let Depot { mut world, crew, .. } = Depot::new(5);
    world.isolate(crew);
    let damaged = world.try_create(crew, "order", Some(50_000)).unwrap();
    let sound = world.create(crew, "order");
    world.run_for(ms(100));
    world.flip_payload_byte(crew, damaged.change);
    world.heal();
    world.sync(crew);
    assert!(world.is_saved(sound.change) && !world.is_saved(damaged.change));
    assert_eq!(world.status(crew).refused, 1);
}

#[test]
fn a_change_whose_parent_the_cluster_lost_is_set_aside_until_the_parent_comes_back() {
    lose_a_parent(None);
}

#[test]
fn a_change_whose_parent_is_lost_is_set_aside_however_often_the_device_changes_node() {
    lose_a_parent(Some(secs(7)));
}

fn lose_a_parent(cut_every: Option<std::time::Duration>) {
    let mut depot = Depot::new(6);
    let order = depot.publish("order", 1, 10)[0];
    let Depot { mut world, crew, office, space } = depot;
    let backups = world.back_up_cluster();
    let parent = world.edit(office, order);
    world.wait_saved(parent);
    world.sync(crew);
    world.isolate(crew);
    let child = world.edit(crew, order);
    world.select(crew, &[]);
    world.set_paused(office, true);
    world.restore_cluster(&backups);
    world.heal();
    let mut cut_at = world.now();
    world.wait_until("the child is set aside", secs(60), |world| {
        if cut_every.is_some_and(|period| world.now() >= cut_at + period) {
            cut_at = world.now();
            world.drop_connections(crew, None);
        }
        world.status(crew).refused == 1
    });
    world.sync(crew);

    world.set_paused(office, false);
    world.wait_until("the child is saved", secs(30), |world| world.heads(office, order).has(&child));
    assert_eq!(world.replica(crew).refused(space, None, 1).unwrap().items, []);
}

#[test]
fn parents_that_are_missing_only_for_a_moment_refuse_nothing_however_often() {
    let mut depot = Depot::new(3);
    let (crew, order) = (depot.crew, depot.publish("order", 1, 10)[0]);
    depot.world.sync(crew);
    // As under overload, some offer is always waiting, and each edit is first answered as if it had overtaken the one before.
    let (waiting, mut seen) = (depot.world.create(crew, "order").change, std::collections::BTreeSet::new());
    depot.world.intercept(crew, move |message| match message {
        ToDevice::Verdicts { verdicts, .. } => {
            for (id, verdict) in verdicts.iter_mut().filter(|(id, _)| *id == waiting || seen.insert(*id)) {
                *verdict = if *id == waiting { Verdict::Unavailable } else { Verdict::ParentMissing };
            }
        }
        ToDevice::Feed { channel, .. } => *channel = 0,
        _ => {}
    });
    for _ in 0..15 {
        depot.world.edit(crew, order);
        depot.world.wait_until("it is decided", secs(15), |world| world.status(crew).unsaved == 1);
        assert_eq!(depot.world.status(crew).refused, 0);
        depot.world.run_for(secs(2));
    }
}

/// How long 2 MB take to be saved, after the offers of 100 KB before them were first answered with `verdict`.
fn backlog_after(verdict: Verdict, reconnects: bool) -> std::time::Duration {
    let mut depot = Depot::new(4);
    let (crew, world, mut left) = (depot.crew, &mut depot.world, 10);
    world.set_link(crew, Link { bits_per_second: 100_000_000, ..FIELD });
    let drain = |world: &mut instep_sim::World, count| {
        for _ in 0..count {
            _ = world.try_create(crew, "order", Some(10_000)).unwrap();
        }
        world.wait_until("all is saved", secs(60), |world| world.status(crew).unsaved == 0)
    };
    drain(world, 200);
    world.intercept(crew, move |message| {
        if let ToDevice::Verdicts { verdicts, .. } = message {
            for (_, first) in verdicts.iter_mut().take(left) {
                *first = verdict;
                left -= 1;
            }
        }
    });
    drain(world, 10);
    if reconnects {
        world.drop_connections(crew, None);
    }
    world.run_for(secs(5));
    drain(world, 200)
}

#[test]
fn only_a_crowded_node_narrows_the_window_and_only_until_the_next_subscription() {
    let usual = backlog_after(Verdict::Saved, false);
    assert!(backlog_after(Verdict::Crowded, false) > 2 * usual);
    assert!(backlog_after(Verdict::Crowded, true) < usual * 3 / 2);
    assert!(backlog_after(Verdict::Unavailable, false) < usual * 3 / 2);
}

/// How many offers a writer makes of 400 changes that are `apart`, and how long the last then takes to be saved.
fn offers_of_changes(apart: std::time::Duration) -> (usize, std::time::Duration) {
    let (mut depot, answers) = (Depot::new(0), std::rc::Rc::new(std::cell::Cell::new(0)));
    let (crew, counted) = (depot.crew, answers.clone());
    depot.world.set_link(crew, Link { bits_per_second: 100_000_000, ..FIELD });
    depot
        .world
        .intercept(crew, move |it| counted.update(|sum| sum + usize::from(matches!(it, ToDevice::Verdicts { .. }))));
    let write = |_| {
        depot.world.run_for(apart);
        depot.world.try_create(crew, "order", Some(50)).unwrap().change
    };
    let last = Vec::from_iter((0..400).map(write))[399];
    let wait = depot.save(last);
    (answers.get(), wait)
}

#[test]
fn a_busy_writer_gathers_its_changes_at_little_cost_in_time_and_a_calm_one_does_not() {
    let ((calm, _), (busy, wait)) = (offers_of_changes(ms(10)), offers_of_changes(ms(1)));
    assert!(calm >= 400 && busy < 150, "{calm} and {busy} offers");
    assert!(wait < ROUND_TRIP + ms(35), "{wait:?}");
}

#[test]
fn a_long_write_that_waits_for_a_hung_disk_keeps_back_no_write_that_is_durable() {
    let Depot { mut world, crew, .. } = Depot::new(0);
    world.crash(crew, instep_sim::Crash::Kill);
    world.isolate(crew);
    world.start(crew);
    let finish = world.begin_long_write(crew, "order");
    let durable = world.create(crew, "order").change;
    world.run_for(ms(100));
    world.set_disk_stalled(crew, true);
    finish(&mut world);
    world.heal();
    assert!(world.wait_saved(durable) < secs(1));
    world.run_for(secs(5));
    assert!(world.status(crew).unsaved > 0, "the long write is not durable, so it stays");
}

#[test]
fn a_saved_write_stays_so_if_the_commit_fails_in_which_it_leaves_the_outbox() {
    let mut depot = Depot::new(0);
    let (crew, world) = (depot.crew, &mut depot.world);
    world.intercept(crew, |message| {
        if let ToDevice::Verdicts { verdicts, .. } = message {
            verdicts.clear();
        }
    });
    let written = world.create(crew, "order");
    world.run_for(ms(25));
    world.set_quota(crew, 0);
    world.wait_until("the feed's commit fails", secs(5), |world| world.status(crew).storage_full);
    assert_eq!(world.replica(crew).save_state(depot.space, written.change).unwrap(), SaveState::Saved);
}
