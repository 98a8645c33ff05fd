//! A depot's box dies, and its tablets would need three times the uplink to stay in step.

use std::time::Duration;

use instep_model::TypeName;
use instep_replica::Target;
use instep_sim::{Crash, Host, Link, Options, Site, Tablet, Uplink, World, ms, secs};

use crate::cluster;

const CREW: usize = 16;
/// Each tablet takes about 0.18 Mbit/s for the heads of so many changes.
const CHANGES_PER_TICK: usize = 25;
const TICK: Duration = ms(100);

struct Depot {
    world: World,
    site: Site,
    the_box: Host,
    office: Tablet,
    crew: Vec<Tablet>,
}

impl Depot {
    /// Its box has just died.
    fn new(uplink: Uplink) -> Self {
        let (mut world, space, _) = cluster(Options::large(1));
        let site = world.add_site(Uplink::new(20.0, 5.0, ms(30)));
        let the_box = world.add_box(site, &[space]);
        let office = world.join(space, &["log"]);
        let crew = Vec::from_iter((0..CREW).map(|_| world.join(space, &["order"])));
        for tablet in &crew {
            world.move_to(*tablet, Some(site));
            world.set_link(*tablet, Link { delay: ms(1), ..Link::WIFI });
            world.reconnect(*tablet);
        }
        let mut depot = Self { world, site, the_box, office, crew };
        depot.wait_for_the_box(secs(60));
        depot.world.set_uplink(site, uplink);
        depot.world.crash(the_box, Crash::Kill);
        depot
    }

    fn wait_for_the_box(&mut self, limit: Duration) {
        let is_served = |world: &mut World| self.crew.iter().all(|it| world.is_in_step_at_a_box(*it));
        self.world.wait_until("all are in step at the box", limit, is_served);
    }

    fn tick(&mut self) {
        let write = (Target::Create("log".parse::<TypeName>().unwrap()), None);
        self.world.write_batch(self.office, vec![write; CHANGES_PER_TICK]).unwrap();
        self.world.run_for(TICK);
    }

    /// Has the tablets write in turn, for so many `ticks`. Returns the longest that a save has taken.
    fn work(&mut self, ticks: usize) -> Duration {
        let (mut open, mut longest) = (Vec::new(), Duration::ZERO);
        for tick in 0..ticks {
            let tablet = self.crew[tick / 3 % CREW];
            if tick % 3 == 0 {
                open.push((tablet, self.world.create(tablet, "order").change, self.world.now()));
            }
            self.tick();
            longest = longest.max(open.first().map_or(Duration::ZERO, |(.., at)| self.world.now() - *at));
            open.retain(|(tablet, change, _)| !self.world.has_as_saved(*tablet, *change));
            if tick % 50 == 49 {
                eprintln!(
                    "t={} longest {longest:?} in step {} down {:?}",
                    tick / 10,
                    self.crew.iter().filter(|it| self.world.status(**it).in_step).count(),
                    self.world.carried_down(self.site)
                );
                longest = Duration::ZERO;
            }
        }
        longest
    }
}

#[test]
fn probe() {
    for uplink in [Uplink::new(0.6, 0.5, secs(2)), Uplink::new(0.6, 0.5, ms(100)), Uplink::new(20.0, 5.0, ms(30))] {
        let mut depot = Depot::new(uplink);
        depot.work(600);
        let last = depot.crew[CREW - 1];
        let token = depot.world.start_sync(last).unwrap();
        let began = depot.world.now();
        while !depot.world.has_synced(last, token) && depot.world.now() < began + secs(120) {
            depot.tick();
        }
        eprintln!("sync {:?}", depot.world.now() - began);
        depot.world.start(depot.the_box);
        let began = depot.world.now();
        depot.wait_for_the_box(secs(300));
        eprintln!("back {:?}", depot.world.now() - began);
    }
}
