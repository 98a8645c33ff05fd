//! Links at the edge of coverage: thin, long, and cut again and again.

use std::time::Duration;

use instep_model::Role;
use instep_replica::{Problem, SaveState};
use instep_sim::{Crash, Link, Tablet, World, ms, secs};

use crate::Depot;

/// Rates in kbit/s, and round trips in ms.
const LINKS: [(u64, u64); 6] = [(20, 40), (20, 5000), (64, 600), (64, 2800), (1000, 1500), (1000, 5000)];

pub struct Edge {
    pub depot: Depot,
    bytes_per_s: f64,
    round_trip: Duration,
}

impl Edge {
    /// A depot whose crew is off, and will start on this link without knowing anything about it.
    pub fn new((kbit_s, round_trip_ms): (u64, u64)) -> Self {
        let mut depot = Depot::new(kbit_s + round_trip_ms);
        depot.world.crash(depot.crew, Crash::Kill);
        let link = Link { delay: ms(round_trip_ms / 2), jitter: ms(0), bits_per_second: kbit_s * 1000 };
        depot.world.set_link(depot.crew, link);
        Self { depot, bytes_per_s: kbit_s as f64 * 125.0, round_trip: ms(round_trip_ms) }
    }

    /// What the link takes in `seconds`.
    fn bytes_in(&self, seconds: f64) -> usize {
        (self.bytes_per_s * seconds) as usize
    }

    pub fn start(&mut self) -> &mut World {
        self.depot.world.start(self.depot.crew);
        &mut self.depot.world
    }

    #[track_caller]
    fn assert_syncs_in_good_time(&mut self, bytes: usize) {
        let took = self.depot.world.try_sync(self.depot.crew, secs(1000)).expect("the sync ends");
        let limit = Duration::from_secs_f64(1.3 * bytes as f64 / self.bytes_per_s) + 8 * self.round_trip;
        println!("{} B/s, {:?}: {took:?} of {limit:?}", self.bytes_per_s, self.round_trip);
        assert!(took <= limit, "{} B/s, {:?}: {took:?} of {limit:?}", self.bytes_per_s, self.round_trip);
    }

    /// Resets the crew's connections every 10 s, until `is_done`, and says how often it did.
    pub fn cut_until(&mut self, is_done: impl Fn(&mut World) -> bool) -> usize {
        self.cut_up_to(100, is_done)
    }

    pub fn cut_up_to(&mut self, most: usize, is_done: impl Fn(&mut World) -> bool) -> usize {
        let Depot { world, crew, .. } = &mut self.depot;
        for cuts in 0..most {
            if world.run_until(secs(10), &is_done).is_some() {
                return cuts;
            }
            world.drop_connections(*crew, None);
        }
        panic!("it does not end at {} B/s, {:?}", self.bytes_per_s, self.round_trip);
    }
}

#[test]
fn records_and_a_payload_come_down_any_link_in_little_more_than_its_time() {
    for mut edge in LINKS.map(Edge::new) {
        let (records, payload_bytes) = (edge.bytes_in(30.0) / 400, edge.bytes_in(60.0));
        edge.depot.publish("order", records, 250);
        edge.depot.publish("order", 1, payload_bytes);
        edge.start();
        edge.assert_syncs_in_good_time(records * 400 + payload_bytes);
    }
}

#[test]
fn a_payload_goes_up_any_link_in_little_more_than_its_time() {
    for mut edge in LINKS.map(Edge::new) {
        let (crew, bytes) = (edge.depot.crew, edge.bytes_in(90.0));
        edge.start().try_create(crew, "order", Some(bytes)).unwrap();
        edge.assert_syncs_in_good_time(bytes);
    }
}

#[test]
fn a_join_and_a_catch_up_end_although_the_link_is_cut_every_ten_seconds() {
    for mut edge in [(1000, 1500), (20, 600), (64, 1500)].map(Edge::new) {
        let (crew, count) = (edge.depot.crew, (edge.bytes_in(120.0) / 400).min(20_000));
        let orders = edge.depot.publish("order", count, 250);
        edge.start();
        edge.cut_until(|world| world.status(crew).counts.present == count as u64);
        let Depot { world, office, .. } = &mut edge.depot;
        world.crash(crew, Crash::Kill);
        for order in &orders {
            _ = world.edit(*office, *order);
        }
        world.sync(*office);
        let digest = world.status(*office).digest;
        edge.start();
        edge.cut_until(|world| world.status(crew).digest == digest && world.status(crew).counts.pending == 0);
        println!("{} B/s: {:?}", edge.bytes_per_s, edge.depot.world.now());
    }
}

#[test]
fn each_connection_asks_for_little_more_content_than_a_thin_link_can_bring() {
    let mut edge = Edge::new((20, 1500));
    let (crew, count) = (edge.depot.crew, 400);
    edge.depot.publish("order", count, 250);
    let before = edge.start().traffic(crew).bytes_up;
    edge.cut_until(|world| world.status(crew).counts.present == count as u64);
    // A pull names a tree in about 40 bytes.
    let sent = edge.depot.world.traffic(crew).bytes_up - before;
    assert!(sent < 3 * 40 * count, "{sent} bytes");
}

#[test]
fn a_download_goes_on_from_the_byte_after_each_cut() {
    for mut edge in [(20, 40), (64, 1500), (1000, 600)].map(Edge::new) {
        let (crew, bytes) = (edge.depot.crew, edge.bytes_in(90.0));
        edge.depot.publish("order", 1, bytes);
        let before = edge.start().traffic(crew).bytes_down;
        edge.cut_until(|world| world.status(crew).counts.present == 1);
        let sent = edge.depot.world.traffic(crew).bytes_down - before;
        println!("{} B/s: {sent} for {bytes}", edge.bytes_per_s);
        assert!(sent < 2 * bytes, "{} B/s: {sent} for {bytes}", edge.bytes_per_s);
    }
}

#[test]
fn an_upload_goes_on_from_the_byte_after_each_cut() {
    for mut edge in [(20, 40), (64, 1500), (1000, 600)].map(Edge::new) {
        let (crew, bytes) = (edge.depot.crew, edge.bytes_in(90.0));
        let before = edge.start().traffic(crew).bytes_up;
        let change = edge.depot.world.try_create(crew, "order", Some(bytes)).unwrap().change;
        edge.cut_until(|world| world.is_saved(change));
        let sent = edge.depot.world.traffic(crew).bytes_up - before;
        println!("{} B/s: {sent} for {bytes}", edge.bytes_per_s);
        assert!(sent < bytes * 3 / 2, "{} B/s: {sent} for {bytes}", edge.bytes_per_s);
    }
}

#[test]
fn an_upload_goes_on_at_another_owner_when_its_own_is_lost() {
    for mut edge in [(20, 600), (1000, 60)].map(Edge::new) {
        let (crew, bytes) = (edge.depot.crew, edge.bytes_in(40.0));
        let before = edge.start().traffic(crew).bytes_up;
        let change = edge.depot.world.try_create(crew, "order", Some(bytes)).unwrap().change;
        edge.depot.world.run_for(secs(30));
        let home = edge.depot.home();
        edge.depot.world.crash(home, Crash::Kill);
        edge.depot.world.wait_until("it is saved", secs(25), |world| world.is_saved(change));
        let sent = edge.depot.world.traffic(crew).bytes_up - before;
        assert!(sent < bytes + bytes / 8, "{} B/s: {sent} for {bytes}", edge.bytes_per_s);
    }
}

#[test]
fn a_write_is_saved_within_seconds_while_a_thin_link_is_full_either_way() {
    for is_uploading in [false, true] {
        let mut edge = Edge::new((64, 600));
        let (crew, space) = (edge.depot.crew, edge.depot.space);
        edge.depot.publish("order", 3000, 250);
        let world = edge.start();
        if is_uploading {
            world.try_create(crew, "order", Some(1_000_000)).unwrap();
        }
        world.run_for(secs(10));
        for _ in 0..10 {
            let change = world.create(crew, "order").change;
            let is_saved =
                |world: &mut World| world.replica(crew).save_state(space, change).unwrap() == SaveState::Saved;
            world.wait_until("the crew hears of its save", secs(3), is_saved);
            world.run_for(secs(3));
        }
        assert!(!world.status(crew).in_step);
    }
}

#[test]
fn verdicts_come_while_feed_waits_to_be_applied_and_that_feed_is_bounded() {
    let mut depot = Depot::new(1);
    let (crew, space) = (depot.crew, depot.space);
    depot.world.hold_jobs(crew.host, Some(instep_replica::PREPARE_JOB));
    let downloaded = depot.downloaded(|depot| {
        depot.publish("order", 2000, 4000);
        depot.world.run_for(secs(10));
    });
    assert!((1 << 20..3 << 20).contains(&downloaded), "{downloaded}");
    let change = depot.world.create(crew, "order").change;
    let is_saved = |world: &mut World| world.replica(crew).save_state(space, change).unwrap() == SaveState::Saved;
    depot.world.wait_until("the crew hears of its save", ms(100), is_saved);
    depot.world.hold_jobs(crew.host, None);
    depot.world.sync(crew);
}

#[test]
fn a_device_that_is_not_getting_in_step_says_why_and_how_far_behind_it_is() {
    let mut edge = Edge::new((64, 600));
    let Depot { crew, space, office, .. } = edge.depot;
    let world = edge.start();
    world.create(office, "order");
    world.sync(office);
    world.sync(crew);
    let status = world.status(crew);
    assert_eq!((status.problem, status.changes_behind), (None, 0));

    // Three times what the link takes.
    for _ in 0..600 {
        for _ in 0..6 {
            drop(world.try_create(office, "order", Some(250)));
        }
        world.run_for(ms(100));
    }
    let status = world.status(crew);
    assert!(
        matches!(status.problem, Some(Problem::SlowLink { is_upward: false, kbit_per_s: 50..80, .. })),
        "{status:?}"
    );
    assert!(status.changes_behind > 300, "{status:?}");
    world.try_sync(crew, secs(400)).unwrap();
    world.wait_until("there is no problem", secs(5), |world| world.status(crew).problem.is_none());

    world.try_create(crew, "order", Some(300_000)).unwrap();
    world.run_for(secs(20));
    let problem = world.status(crew).problem;
    assert!(matches!(problem, Some(Problem::SlowLink { is_upward: true, kbit_per_s: 50..80, .. })), "{problem:?}");

    world.isolate(crew);
    world.run_for(secs(20));
    let status = world.status(crew);
    assert!(matches!(status.problem, Some(Problem::NoLink(_))) && status.time_behind > Some(secs(15)), "{status:?}");

    world.heal();
    for node in &world.owners(space)[1..] {
        world.crash(*node, Crash::Kill);
    }
    world.wait_until("it knows why", secs(40), |world| world.status(crew).problem == Some(Problem::NotServed));
}

/// So many further spaces of the crew's, which are all in step.
fn idle_spaces(count: usize) -> (World, Vec<Tablet>) {
    let Depot { mut world, crew, .. } = Depot::new(0);
    let tablets = Vec::from_iter((0..count).map(|_| Tablet { space: world.create_space(), ..crew }));
    for tablet in &tablets {
        let grant = world.grant(&[*tablet], Some(Role::Reader));
        world.wait_saved(grant);
        world.select(*tablet, &["order"]);
    }
    world.run_for(secs(5));
    assert!(tablets.iter().all(|tablet| world.status(*tablet).in_step));
    (world, tablets)
}

/// Whether so many idle spaces, which were in step on a fast link, are all in step throughout their second minute at 5 kbit/s.
fn idle_spaces_stay_in_step(count: usize) -> bool {
    let (mut world, tablets) = idle_spaces(count);
    let is_in_step = |world: &mut World| tablets.iter().all(|tablet| world.status(*tablet).in_step);
    world.set_link(tablets[0], Link { delay: ms(150), jitter: ms(0), bits_per_second: 5_000 });
    world.run_for(secs(60));
    (0..60).all(|_| {
        world.run_for(secs(1));
        is_in_step(&mut world)
    })
}

/// It stands for 2,000 spaces at 20 kbit/s, which take longer to simulate.
#[test]
fn a_thin_link_keeps_many_idle_spaces_in_step() {
    assert!(idle_spaces_stay_in_step(20));
    assert!(idle_spaces_stay_in_step(500), "the beats of idle spaces overfill the link");
}

#[test]
fn dials_that_are_only_slow_are_not_blamed_on_the_nodes() {
    let Depot { mut world, crew, .. } = Depot::new(0);
    world.crash(crew, Crash::Kill);
    world.set_link(crew, instep_sim::Link { delay: ms(1500), ..crate::FIELD });
    world.start(crew);
    world.wait_until("it is in step", secs(60), |world| {
        assert_ne!(world.status(crew).problem, Some(Problem::NotServed));
        world.status(crew).in_step
    });
}

#[test]
fn a_space_among_many_idle_ones_still_gets_its_own_news() {
    let (mut world, tablets) = idle_spaces(100);
    world.run_for(secs(30));
    let [edited, synced, revoked] = [tablets[10], tablets[20], tablets[30]];
    let writer = world.join(edited.space, &["order", "photo"]);
    world.sync(writer);
    for ty in ["order", "photo", "photo"] {
        let object = world.create(writer, ty).object;
        world.wait_until("its heads come", secs(3), |world| !world.heads(edited, object).is_empty());
        world.run_for(secs(25));
        world.try_sync(synced, secs(1)).expect("the sync ends");
    }
    let revocation = world.grant(&[revoked], None);
    world.wait_saved(revocation);
    world.run_for(secs(10));
    assert!(tablets.iter().all(|tablet| world.status(*tablet).in_step == (*tablet != revoked)));

    let owners = world.owners(edited.space);
    for from in &owners {
        for to in &owners {
            world.set_cut(*from, *to, from != to);
        }
    }
    world.run_for(secs(10));
    let is_behind = |status: instep_replica::Status| !status.in_step && status.time_behind > Some(secs(8));
    assert!(tablets.iter().all(|tablet| is_behind(world.status(*tablet))), "no node can say that it is current");
}
