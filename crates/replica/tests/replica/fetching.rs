//! Filling pending trees: how fast, in what order, and at what cost.

use std::time::Duration;

use instep_replica::{Filter, State};
use instep_sim::{Crash, Link, ms, secs};

use crate::{Depot, FIELD, ROUND_TRIP, ty};

fn link_time(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 * 8.0 / FIELD.bits_per_second as f64)
}

impl Depot {
    /// A depot whose crew has the stubs of `count` photos.
    fn with_photos(seed: u64, count: usize, bytes: usize) -> (Self, Vec<instep_model::TreeId>) {
        let mut depot = Self::new(seed);
        let mut photos = depot.publish("photo", count, bytes);
        photos.sort();
        depot.world.sync(depot.crew);
        (depot, photos)
    }

    fn widen(&mut self) {
        self.world.select(self.crew, &["order", "photo"]);
    }
}

#[test]
fn widening_fills_the_link_with_few_requests_and_its_estimate_of_the_time_left_holds() {
    let (mut depot, _) = Depot::with_photos(0, 20_000, 400);
    let (start, sent) = (depot.world.now(), depot.world.traffic(depot.crew).bytes_up);
    let mut estimate = Duration::ZERO;
    let bytes = depot.downloaded(|depot| {
        depot.widen();
        depot.world.run_for(secs(2));
        estimate = secs(2) + depot.world.status(depot.crew).progress.time_left.unwrap();
        depot.world.sync(depot.crew);
    });
    let took = depot.world.now() - start;
    assert!(bytes < 20_000 * 500 && took < link_time(bytes).mul_f64(1.2), "{bytes} bytes in {took:?}");
    assert!(estimate.abs_diff(took) < took / 4, "{estimate:?} for {took:?}");
    assert!(depot.world.traffic(depot.crew).bytes_up - sent < 10_000);
}

#[test]
fn pages_fill_a_link_of_known_rate_from_the_first_round_trip() {
    let (mut depot, _) = Depot::with_photos(0, 10_000, 20);
    let start = depot.world.now();
    let bytes = depot.downloaded(|depot| {
        depot.widen();
        depot.world.sync(depot.crew);
    });
    let idle = depot.world.now() - start - link_time(bytes);
    assert!(idle < ROUND_TRIP * 2, "{idle:?}");
}

#[test]
fn a_join_has_the_membership_long_before_the_last_heads() {
    let (mut depot, _) = Depot::with_photos(0, 20_000, 1);
    let newcomer = depot.world.join(depot.space, &["order"]);
    depot.world.set_link(newcomer, FIELD);
    depot.world.wait_until("it has the membership", secs(10), |world| world.status(newcomer).name.is_some());
    assert!(depot.world.status(newcomer).counts.skipped < 10_000);
}

#[test]
fn a_power_cut_and_a_dead_node_during_widening_cost_little() {
    let (mut depot, _) = Depot::with_photos(1, 20_000, 1000);
    let bytes = depot.downloaded(|depot| {
        depot.widen();
        depot.world.run_for(ms(2900));
        depot.world.crash_for(depot.crew, Crash::PowerLoss, ms(100));
        depot.world.run_for(secs(3));
        depot.world.crash(depot.home(), Crash::Kill);
        depot.world.sync(depot.crew);
    });
    assert!(bytes < 20_000 * 1090 + (3 << 20), "{bytes} bytes");
    assert_eq!(depot.world.status(depot.crew).counts.present, 20_000);
}

#[test]
fn a_wanted_object_jumps_the_queue() {
    for (count, bytes) in [(10_000, 1000), (100, 100_000)] {
        let (mut depot, photos) = Depot::with_photos(2, count, bytes);
        let (crew, space, last) = (depot.crew, depot.space, photos[count - 1]);
        depot.widen();
        depot.world.run_for(ms(500));
        let state = |world: &instep_sim::World| world.replica(crew).entry(space, last).unwrap().state;
        assert_eq!(state(&depot.world), State::Pending);
        depot.world.call(crew, |replica, now| replica.want(space, last, now)).unwrap();
        depot.world.wait_until("it is here", ms(500), |world| state(world) == State::Present);
        assert!(depot.world.status(crew).counts.pending > count as u64 / 2);
    }
}

#[test]
fn a_sign_off_overtakes_the_download_of_a_photo_and_of_pages() {
    for (count, bytes) in [(1, 20 << 20), (20_000, 1000)] {
        let (mut depot, _) = Depot::with_photos(7, count, bytes);
        depot.widen();
        let Depot { mut world, crew, office, .. } = depot;
        for _ in 0..10 {
            world.run_for(ms(400));
            let sign_off = world.create(office, "order");
            world.wait_until("it is here", ms(300), |world| world.heads(crew, sign_off.object).has(&sign_off.change));
        }
        assert!(world.status(crew).counts.pending > 0);
    }
}

#[test]
fn a_crowd_shares_the_pages_that_a_node_has_built() {
    let (mut depot, _) = Depot::with_photos(8, 3000, 100);
    let crowd: Vec<_> = (0..12).map(|_| depot.world.join(depot.space, &[])).collect();
    let Depot { mut world, space, .. } = depot;
    for tablet in &crowd {
        _ = world.sync(*tablet);
    }
    for tablet in &crowd {
        world.select(*tablet, &["photo"]);
    }
    for tablet in &crowd {
        _ = world.sync(*tablet);
    }
    let totals = world.owners(space).map(|node| world.node(node).feed_stats().totals);
    let pages_each = totals.iter().map(|totals| totals.pages).sum::<u64>() / 12;
    assert!(pages_each >= 4 && totals.iter().all(|totals| totals.stored.pages_made <= pages_each), "{totals:?}");
}

#[test]
fn lists_by_state_agree_with_the_counts_while_content_arrives() {
    let (mut depot, photos) = Depot::with_photos(3, 3000, 1000);
    depot.world.create(depot.crew, "order");
    depot.widen();
    depot.world.run_for(ms(600));
    let (replica, counts) = (depot.world.replica(depot.crew), depot.world.status(depot.crew).counts);
    assert!(counts.present > 1 && counts.pending > 0);
    let list = |filter: Filter| {
        let (mut ids, mut after) = (Vec::new(), None);
        loop {
            let page = replica.list(depot.space, &filter, after, 70).unwrap();
            ids.extend(page.items.iter().map(|entry| entry.id));
            after = page.next;
            if after.is_none() {
                return ids;
            }
        }
    };
    for state in [State::Present, State::Pending, State::Skipped] {
        assert_eq!(list(Filter { may_conflict: false, ty: None, state: Some(state) }).len() as u64, counts.of(state));
    }
    assert_eq!(list(Filter { may_conflict: false, ty: Some(ty("photo")), state: None }), photos);
}

#[test]
fn without_a_cursor_only_the_missed_changes_are_pulled() {
    let mut depot = Depot::new(4);
    let orders = depot.publish("order", 5000, 1000);
    depot.world.sync(depot.crew);
    depot.world.isolate(depot.crew);
    depot.world.call(depot.crew, |replica, now| replica.forget_cursors(now)).unwrap();
    for order in orders.iter().step_by(10) {
        _ = depot.world.edit(depot.office, *order);
    }
    depot.world.run_for(secs(10));
    let bytes = depot.downloaded(|depot| {
        depot.come_back();
        assert!(depot.world.sync(depot.crew) < 10 * ROUND_TRIP);
    });
    assert!(bytes < 500 * 250, "{bytes} bytes");
}

#[test]
fn a_long_history_that_keeps_growing_arrives_once() {
    let (mut depot, photos) = Depot::with_photos(5, 1, 10);
    for _ in 0..20_000 {
        _ = depot.world.edit(depot.office, photos[0]);
    }
    depot.world.sync(depot.office);
    depot.world.set_link(depot.crew, Link { bits_per_second: 4_000_000, ..FIELD });
    let mut changes = 20_000;
    let bytes = depot.downloaded(|depot| {
        depot.widen();
        while depot.world.status(depot.crew).counts.pending > 0 {
            depot.world.edit(depot.office, photos[0]);
            depot.world.run_for(ms(5));
            changes += 1;
            assert!(changes < 24_000, "the tree does not finish");
        }
    });
    let (crew, office, space) = (depot.crew, depot.office, depot.space);
    for _ in 0..2 {
        let read = |tablet| depot.world.replica(tablet).object(space, photos[0]).unwrap().value;
        let before = read(crew);
        let edit = depot.world.edit(office, photos[0]);
        depot.world.wait_saved(edit);
        depot.world.sync(crew);
        let [here, there] = [crew, office].map(|tablet| depot.world.replica(tablet).object(space, photos[0]).unwrap());
        assert!(here == there && here.value != before);
    }
    // A change takes about 105 bytes in a pull, and up to 250 in a frame of its own.
    assert!(bytes < 20_000 * 105 + (changes - 20_000) * 250, "{bytes} bytes for {changes} changes");
}

#[test]
fn a_sync_ends_although_something_is_always_pending() {
    // In about a quarter of all runs the sync ends before the later photos have begun to come.
    let pending = Vec::from_iter((0..16).map(pending_after_a_sync_amid_photos));
    assert!(pending.iter().any(|pending| *pending > 5), "later ones are not pending: {pending:?}");
}

fn pending_after_a_sync_amid_photos(seed: u64) -> u64 {
    const PHOTO_BYTES: usize = 300_000;
    let (mut depot, _) = Depot::with_photos(seed, 1, 10);
    depot.widen();
    depot.world.sync(depot.crew);
    let Depot { mut world, crew, office, space } = depot;
    let shoot = |world: &mut instep_sim::World, count| {
        Vec::from_iter((0..count).map(|_| world.try_create(office, "photo", Some(PHOTO_BYTES)).unwrap()))
    };
    let owed = shoot(&mut world, 5);
    world.sync(office);
    // These are saved three times as fast as the crew can fetch them. All of them would take it 12 s.
    world.set_link(office, Link { bits_per_second: 3 * FIELD.bits_per_second, ..Link::LAN });
    let later = shoot(&mut world, 100);
    let (began, token) = (world.now(), world.start_sync(crew).unwrap());
    let photo_time = |count: usize| link_time(count * PHOTO_BYTES);
    let (mut owed_at, mut due) = (Duration::ZERO, owed.len());
    while !world.has_synced(crew, token) {
        world.run_for(ms(5));
        let took = world.now() - began;
        let is_here = |object| world.replica(crew).entry(space, object).is_ok_and(|it| it.state == State::Present);
        if !owed.iter().all(|it| is_here(it.object)) {
            owed_at = took;
        }
        // It then pauses the feed, and a barrier makes the cut. What is saved after that does not add to its work.
        if took <= owed_at + ROUND_TRIP * 2 {
            due = owed.len() + later.iter().filter(|it| world.is_saved(it.change)).count();
        }
        // Up to three later photos share the link with the last that is owed.
        assert!(owed_at < photo_time(owed.len() + 3) + ROUND_TRIP * 3, "seed {seed}: what it is owed is late");
        assert!(took < secs(4), "seed {seed}: it does not end");
    }
    let (took, present) = (world.now() - began, world.status(crew).counts.present);
    let fetched = present as usize - 1;
    assert!(fetched <= due, "seed {seed}: it has waited for {fetched} photos, where {due} were due");
    assert!(took < photo_time(fetched) + ROUND_TRIP * 5, "seed {seed}: {took:?} for {fetched} photos");
    // A sync ends with nothing pending, and holds the feed back for a moment.
    world.run_for(instep_sim::ms(100));
    assert!((6..50).contains(&present), "the first six are here, and most later ones are not: {present}");
    let pending = world.status(crew).counts.pending;
    world.wait_until("later ones are pending", instep_sim::ms(400), |world| world.status(crew).counts.pending > 5);
    pending
}

#[test]
fn a_pinned_object_follows_its_edits_and_unpinning_frees_it() {
    let (mut depot, photos) = Depot::with_photos(7, 3, 300_000);
    let Depot { world, crew, office, space } = &mut depot;
    let (crew, space) = (*crew, *space);
    for photo in &photos[..2] {
        world.call(crew, |replica, now| replica.pin(space, *photo, true, now)).unwrap();
    }
    let edit = world.edit(*office, photos[0]);
    world.wait_saved(edit);
    world.sync(crew);
    assert!(world.replica(crew).payload(space, photos[0], edit).is_ok());
    let counts = world.status(crew).counts;
    assert_eq!((counts.present, counts.pending, counts.skipped), (2, 0, 1));

    world.call(crew, |replica, now| replica.pin(space, photos[1], false, now)).unwrap();
    world.wait_until("the disk is freed", secs(1), |world| world.disk(crew).used_bytes() < 400_000);
    world.crash_for(crew, Crash::PowerLoss, ms(1));
    world.settle();
    let states = photos.iter().map(|photo| world.replica(crew).entry(space, *photo).unwrap().state);
    assert_eq!(Vec::from_iter(states), [State::Present, State::Skipped, State::Skipped]);
}

#[test]
fn a_killed_device_still_shows_all_that_it_had_received() {
    let mut depot = Depot::new(5);
    let (crew, space) = (depot.crew, depot.space);
    for _ in 0..5 {
        let object = depot.world.try_create(depot.office, "order", Some(100)).unwrap().object;
        let state = |world: &instep_sim::World| world.replica(crew).entry(space, object).map(|entry| entry.state).ok();
        depot.world.wait_until("it is shown", secs(5), |world| state(world) == Some(State::Present));
        depot.world.crash(crew, Crash::Kill);
        depot.world.start(crew);
        assert_eq!(state(&depot.world), Some(State::Present));
    }
}

#[test]
fn a_finished_download_keeps_its_totals_and_a_revoked_device_is_told_so() {
    let mut depot = Depot::new(0);
    let crew = depot.crew;
    depot.publish("photo", 20, 300_000);
    depot.world.sync(crew);
    depot.world.run_for(ms(1000));
    depot.world.select(crew, &["order", "photo"]);
    depot.world.sync(crew);
    depot.world.run_for(ms(1000));
    let progress = depot.world.status(crew).progress;
    assert!(
        progress.objects_done == 20 && progress.bytes_done >= 6_000_000 && progress.bytes_left == 0,
        "{progress:?}"
    );

    let revocation = depot.world.grant(&[crew], None);
    depot.world.wait_saved(revocation);
    depot.world.run_for(ms(5000));
    let link = depot.world.status(crew).link;
    assert!(matches!(&link, instep_replica::Link::Denied(why) if why.contains("revoked")), "{link:?}");
}

#[test]
fn the_large_payloads_of_one_history_fill_the_link() {
    let (mut depot, photos) = Depot::with_photos(0, 1, 10);
    let (edits, bytes) = (400, 17_000);
    for _ in 0..edits {
        let edit = (instep_replica::Target::Append { object: photos[0], parents: None }, Some(bytes));
        depot.world.write_batch(depot.office, vec![edit]).unwrap();
    }
    depot.world.sync(depot.office);
    depot.world.sync(depot.crew);
    let began = depot.world.now();
    let downloaded = depot.downloaded(|depot| {
        depot.widen();
        depot.world.sync(depot.crew);
    });
    let took = depot.world.now() - began;
    assert!(took < link_time(edits * bytes) + 20 * ROUND_TRIP, "{took:?}");
    assert!(downloaded < edits * bytes * 11 / 10, "{downloaded}");
}
