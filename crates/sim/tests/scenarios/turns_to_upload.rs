//! A crowd uploads photos at a site whose box hands out turns, beside tablets that keep writing.

use std::time::Duration;

use instep_replica::Pace;
use instep_sim::{Backlog, Crash, Host, Link, Options, Tablet, Uplink, World, ms, secs};

use crate::cluster;

const PHOTOS: Backlog = Backlog { ty: "photo", objects: 2, bytes: 200_000, batch: 1 };
/// Two writers take two fifths of 5 Mbit/s with one such change each in every step.
const WRITE_BYTES: usize = 2300;
const STEP: Duration = ms(20);

struct Depot {
    world: World,
    the_box: Host,
    writers: Vec<Tablet>,
    crowd: Vec<Tablet>,
    /// How many of the crowd have begun.
    live: usize,
}

impl Depot {
    fn new(uplink: Uplink, devices: usize, backlog: Backlog) -> Self {
        let (mut world, space, _) = cluster(Options::large(1));
        // The writers' space is not the crowd's, so that their changes need not be sent to all.
        let (busy, site) = (world.create_space(), world.add_site(uplink));
        let the_box = world.add_box(site, &[space]);
        let writers = Vec::from_iter((0..2).map(|_| world.join(busy, &["order"])));
        let crowd = Vec::from_iter((0..devices).map(|_| world.join(space, &["order"])));
        for tablet in writers.iter().chain(&crowd) {
            world.select_with_on_demand(*tablet, &["order"], &["photo"]);
            world.move_to(*tablet, Some(site));
            world.set_link(*tablet, Link { delay: ms(1), ..Link::WIFI });
            world.reconnect(*tablet);
        }
        world.wait_until("all are at the box", secs(60), |world| crowd.iter().all(|it| world.is_in_step_at_a_box(*it)));
        for tablet in &crowd {
            world.give_backlog(*tablet, backlog);
        }
        Self { world, the_box, writers, crowd, live: 0 }
    }

    fn is_all_saved(&self) -> bool {
        self.crowd.iter().all(|tablet| self.world.status(*tablet).unsaved == 0)
    }

    /// Lets five of the crowd come each second, until all is saved or for so `long`. Gives the writers' saves, shortest first.
    fn work(&mut self, long: Duration) -> Vec<Duration> {
        let (began, mut open, mut saves) = (self.world.now(), Vec::new(), Vec::new());
        for step in 0.. {
            if step % 10 == 0 && self.live < self.crowd.len() {
                self.world.set_pace(self.crowd[self.live], Pace::Live).unwrap();
                self.live += 1;
            }
            for writer in &self.writers {
                let change = self.world.try_create(*writer, "order", Some(WRITE_BYTES)).unwrap().change;
                open.push((*writer, change, self.world.now()));
            }
            self.world.run_for(STEP);
            let is_over = self.world.now() >= began + long || step % 10 == 0 && self.is_all_saved();
            let ended = open.extract_if(.., |(writer, change, _)| is_over || self.world.has_as_saved(*writer, *change));
            saves.extend(ended.map(|(.., at)| self.world.now() - at));
            if is_over {
                break;
            }
        }
        saves.sort();
        saves
    }
}

fn p99(saves: &[Duration]) -> Duration {
    saves[saves.len() * 99 / 100]
}

/// The photos are 8 MB, which take 22 s of what the writers leave. Their tablets all come at once.
#[test]
fn a_crowds_photos_fill_the_uplink_and_a_steady_writers_saves_stay_quick() {
    let mut depot = Depot::new(Uplink::new(20.0, 5.0, ms(500)), 40, Backlog { objects: 1, ..PHOTOS });
    let began = depot.world.now();
    for tablet in &depot.crowd {
        depot.world.set_pace(*tablet, Pace::Live).unwrap();
    }
    let saves = depot.work(secs(120));
    let figures = format!("{:?}, saves of {:?}, {:?}", depot.world.now() - began, p99(&saves), saves.last());
    println!("{figures}");
    assert!(depot.world.now() < began + secs(30) && p99(&saves) <= ms(500), "{figures}");
}

#[test]
fn one_photo_does_not_wait_for_a_crowds() {
    let mut depot = Depot::new(Uplink::new(20.0, 5.0, ms(500)), 20, Backlog { objects: 10, ..PHOTOS });
    let late = depot.crowd.pop().unwrap();
    depot.work(secs(30));
    depot.world.set_pace(late, Pace::Live).unwrap();
    depot.world.wait_until("a photo is saved", secs(5), |world| world.status(late).unsaved < 10);
}

/// A round of turns takes 13 s. A photo that does not fit into its first turn waits for one.
#[test]
fn a_new_comers_first_turn_does_not_wait_for_a_round() {
    let mut depot = Depot::new(Uplink::new(20.0, 5.0, ms(500)), 20, Backlog { objects: 10, ..PHOTOS });
    let late = depot.crowd.pop().unwrap();
    // By then each of the others has had its first turn.
    depot.work(ms(35_500));
    depot.world.set_pace(late, Pace::Live).unwrap();
    let before = depot.world.traffic(late).bytes_up;
    depot.world.wait_until("it uploads", secs(6), |world| world.traffic(late).bytes_up > before + 30_000);
}

/// The photos are 120 MB, which take 10 s. No device's radio carries more than a twentieth of the uplink.
#[test]
fn a_broad_uplink_gets_more_places() {
    let mut depot =
        Depot::new(Uplink::new(100.0, 100.0, ms(100)), 40, Backlog { objects: 3, bytes: 1_000_000, ..PHOTOS });
    for tablet in depot.crowd.clone() {
        depot.world.set_link(tablet, crate::link(5.0, 2));
    }
    let watched = depot.world.bring_backlogs(&depot.crowd, &depot.writers, "order", secs(120));
    println!("{:?}", watched.lasted);
    assert!(watched.lasted < secs(25), "{:?}", watched.lasted);
}

#[test]
fn uploads_go_on_when_the_box_restarts_or_dies() {
    for is_back in [true, false] {
        let mut depot = Depot::new(Uplink::new(20.0, 5.0, ms(500)), 12, PHOTOS);
        let began = depot.world.now();
        depot.work(secs(4));
        depot.world.crash(depot.the_box, Crash::Kill);
        let mut saves = depot.work(secs(3));
        if is_back {
            depot.world.start(depot.the_box);
        }
        saves.extend(depot.work(secs(120)));
        saves.sort();
        let figures =
            format!("{is_back}: {:?}, saves of {:?}, {:?}", depot.world.now() - began, p99(&saves), saves.last());
        println!("{figures}");
        assert!(depot.world.now() < began + secs(24) && p99(&saves) <= secs(1), "{figures}");
    }
}

#[test]
fn a_box_that_gives_no_turns_cannot_stop_an_upload() {
    // The photos are 12 MB, which take 20 s.
    let mut depot = Depot::new(Uplink::new(20.0, 5.0, ms(500)), 1, Backlog { objects: 60, ..PHOTOS });
    depot.world.keep_back_turns(depot.the_box);
    let watched = depot.world.bring_backlogs(&depot.crowd, &depot.writers[..1], "order", secs(36));
    println!("{:?}", watched.lasted);
    assert!(watched.lasted > secs(24), "it has not waited at all");
}
