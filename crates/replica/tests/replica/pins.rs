//! What it costs to unpin one object among many, and when the disk comes back.

use instep_model::TreeId;
use instep_replica::State;
use instep_sim::{Crash, Link, ms, secs};

use crate::Depot;

const PINS: usize = 1500;
const BYTES: usize = 4000;

impl Depot {
    fn with_pins(seed: u64) -> (Self, Vec<TreeId>) {
        let mut depot = Self::new(seed);
        let photos = depot.publish("photo", PINS, BYTES);
        depot.world.set_link(depot.crew, Link::LAN);
        depot.world.sync(depot.crew);
        for photo in &photos {
            depot.pin(*photo, true);
        }
        depot.world.sync(depot.crew);
        depot.world.run_for(secs(5));
        (depot, photos)
    }

    fn pin(&mut self, object: TreeId, is_pinned: bool) {
        self.world.call(self.crew, |replica, now| replica.pin(self.space, object, is_pinned, now)).unwrap();
    }

    fn assert_holds_only(&mut self, photos: &[TreeId], kept: usize) {
        let state = |photo: &TreeId| self.world.replica(self.crew).entry(self.space, *photo).unwrap().state;
        assert!(photos[..kept].iter().all(|it| state(it) == State::Present));
        assert!(photos[kept..].iter().all(|it| state(it) == State::Skipped));
        let counts = self.world.status(self.crew).counts;
        assert_eq!([counts.present, counts.pending, counts.skipped], [kept as u64, 0, (PINS - kept) as u64]);
        self.world.check_content(self.crew);
        let files = self.world.disk(self.crew).files();
        let content_bytes: u64 = files.iter().filter(|(path, _)| path.contains("content")).map(|(_, len)| len).sum();
        assert!(content_bytes < (3 * kept * BYTES) as u64, "{files:?}");
    }
}

#[test]
fn no_unpinning_reads_the_other_pins_and_the_disk_comes_back_all_the_same() {
    let (mut depot, photos) = Depot::with_pins(0);
    depot.world.isolate(depot.crew);
    for photo in photos[100..].iter().rev() {
        let before = depot.world.disk(depot.crew).reads();
        depot.pin(*photo, false);
        let reads = depot.world.disk(depot.crew).reads() - before;
        assert!(reads < 300, "{reads} reads");
        depot.world.run_for(ms(2));
    }
    depot.world.run_for(secs(5));
    depot.assert_holds_only(&photos, 100);
}

#[test]
fn freeing_it_outlasts_power_cuts_edits_and_new_pins() {
    for seed in 0..4 {
        let (mut depot, photos) = Depot::with_pins(seed);
        let (crew, office) = (depot.crew, depot.office);
        for (at, photo) in photos[..PINS].iter().enumerate().skip(290).rev() {
            depot.pin(*photo, false);
            if at % 7 == seed as usize {
                depot.world.edit(office, photos[at % 290]);
                depot.world.run_for(ms(1));
            }
            if at % 13 == 0 {
                // Only an unpinning that has been confirmed has to last.
                let last = depot.world.call(crew, |replica, now| replica.make_durable(now));
                depot.world.wait_until("it is durable", secs(1), |world| world.replica(crew).durable() >= last);
                depot.world.crash(crew, Crash::PowerLoss);
                depot.world.start(crew);
            }
            if at % 100 == 0 {
                for is_pinned in [false, true] {
                    depot.pin(photos[at / 100], is_pinned);
                }
                depot.world.run_for(ms(50));
            }
        }
        depot.world.settle();
        depot.assert_holds_only(&photos, 290);
        assert_eq!(depot.world.verify_disk(crew), [""; 0]);
    }
}
