//! A depot's box dies, and its tablets all turn to the owners' gates.

use std::time::Duration;

use instep_replica::{Problem, Target};
use instep_sim::{Crash, Host, Link, Options, Tablet, Uplink, World, ms, secs};

use crate::cluster;

const CREW: usize = 16;
/// With these, each tablet takes 1.1 Mbit/s.
const CHANGES_PER_TICK: usize = 2;
const CHANGE_BYTES: usize = 7000;
const TICK: Duration = ms(100);
/// The test of an open bug stops at the first that shows it.
const SEEDS: std::ops::Range<u64> = 10..74;

struct Depot {
    world: World,
    the_box: Host,
    office: Tablet,
    crew: Vec<Tablet>,
}

impl Depot {
    /// Its box has just died.
    fn new(seed: u64, uplink: Uplink) -> Self {
        let (mut world, space, _) = cluster(Options::large(seed));
        let site = world.add_site(Uplink::new(20.0, 5.0, ms(30)));
        let the_box = world.add_box(site, &[space]);
        let office = world.join(space, &["order"]);
        let crew = Vec::from_iter((0..CREW).map(|_| world.join(space, &["order"])));
        for tablet in &crew {
            world.move_to(*tablet, Some(site));
            world.set_link(*tablet, Link { delay: ms(1), ..Link::WIFI });
            world.reconnect(*tablet);
        }
        let mut depot = Self { world, the_box, office, crew };
        depot.wait_for_the_box(secs(60));
        depot.world.set_uplink(site, uplink);
        depot.world.crash(the_box, Crash::Kill);
        depot
    }

    /// One whose uplink carries a third of what its tablets need, after 50 s without its box, and how long saves have taken.
    fn starved(seed: u64) -> (Self, Vec<Duration>) {
        let mut depot = Self::new(seed, Uplink::new(6.0, 2.0, secs(2)));
        // They wait for a restart meanwhile, and dial the owners.
        depot.work(50);
        let waits = depot.work(450);
        (depot, waits)
    }

    fn gated(&self) -> Vec<Tablet> {
        let is_gated = |tablet: &&Tablet| self.world.status(**tablet).problem == Some(Problem::Gated);
        self.crew.iter().filter(is_gated).copied().collect()
    }

    fn wait_for_the_box(&mut self, limit: Duration) {
        let is_served = |world: &mut World| self.crew.iter().all(|it| world.is_in_step_at_a_box(*it));
        self.world.wait_until("all are in step at the box", limit, is_served);
    }

    fn tick(&mut self) {
        let write = (Target::Create("order".parse().unwrap()), Some(CHANGE_BYTES));
        self.world.write_batch(self.office, vec![write; CHANGES_PER_TICK]).unwrap();
        self.world.run_for(TICK);
    }

    /// Has the tablets write in turn, for so many `ticks`. Returns how long the saves have taken, or have so far, shortest first.
    fn work(&mut self, ticks: usize) -> Vec<Duration> {
        let (mut open, mut waits) = (Vec::new(), Vec::new());
        for tick in 0..ticks {
            let tablet = self.crew[tick / 3 % CREW];
            if tick % 3 == 0 {
                open.push((tablet, self.world.create(tablet, "order").change, self.world.now()));
            }
            self.tick();
            let ended = open
                .extract_if(.., |(tablet, change, _)| tick + 1 == ticks || self.world.has_as_saved(*tablet, *change));
            waits.extend(ended.map(|(.., at)| self.world.now() - at));
        }
        waits.sort();
        waits
    }
}

#[test]
fn on_an_uplink_of_a_third_of_what_they_need_saves_stay_quick() {
    let (mut depot, waits) = Depot::starved(1);
    let (most, longest) = (waits[waits.len() * 9 / 10], waits[waits.len() - 1]);
    // A stream that starts can fill the queue of 2 s once, before it yields.
    assert!(most <= secs(1) && longest < secs(3), "nine saves in ten took {most:?}, and one {longest:?}");
    let gated = depot.gated();
    assert!(gated.len() >= CREW / 3, "{} wait", gated.len());
    assert!(depot.world.try_sync(gated[0], secs(180)).is_some(), "once writes have stopped, its turn comes");
    depot.world.start(depot.the_box);
    depot.wait_for_the_box(secs(120));
}

#[test]
#[should_panic(expected = "a save took")]
fn no_save_waits_long_for_the_catch_ups_of_a_site_without_its_box() {
    for seed in SEEDS {
        let longest = Depot::starved(seed).1.pop().unwrap();
        assert!(longest < ms(1500), "a save took {longest:?} in seed {seed}");
    }
}

#[test]
fn a_sync_at_a_site_without_its_box_returns_while_writes_go_on() {
    for seed in SEEDS.take(6) {
        let (mut depot, _) = Depot::starved(seed);
        let began = depot.world.now();
        let tablet = depot.gated()[0];
        let token = depot.world.start_sync(tablet).unwrap();
        while !depot.world.has_synced(tablet, token) {
            assert!(depot.world.now() < began + secs(60), "its turn never comes, or never suffices, in seed {seed}");
            depot.tick();
        }
    }
}

#[test]
fn an_uplink_that_has_room_takes_them_all_in_within_seconds() {
    let mut depot = Depot::new(1, Uplink::new(100.0, 20.0, ms(30)));
    depot.work(140);
    assert!(depot.crew.iter().all(|tablet| depot.world.status(*tablet).in_step));
}
