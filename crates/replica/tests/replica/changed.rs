//! The cursor of changed objects: a copy that is kept by it alone always equals the device.

use std::collections::BTreeMap;

use instep_disk::SimDisk;
use instep_model::{Heads, Role, TreeId};
use instep_replica::{ChangedCursor, Config, Error, Now, Replica, State, Target};
use instep_sim::{Crash, ms, secs};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::json;

use crate::{
    Depot,
    alone::{Alone, SPACE, config, note},
    ty,
};

const TYPES: [&str; 2] = ["order", "photo"];

/// What an app keeps: each object's known and held heads, and the cursor.
#[derive(Clone)]
struct Mirror {
    objects: BTreeMap<TreeId, (Heads, Heads)>,
    cursor: ChangedCursor,
}

impl Depot {
    /// Brings `mirror` forward by at most so many steps, and compares it with the device if that was all.
    fn follow(&self, mirror: &mut Mirror, steps: usize, limit: usize) {
        let replica = self.world.replica(self.crew);
        for _ in 0..steps {
            let before = mirror.cursor.clone();
            for object in replica.changed(self.space, &mut mirror.cursor, limit).unwrap() {
                mirror.objects.remove(&object.id);
                let entry = (!object.gone).then(|| replica.entry(self.space, object.id).unwrap());
                mirror.objects.extend(entry.map(|entry| (object.id, (object.heads, entry.held_heads))));
            }
            mirror.cursor = mirror.cursor.to_string().parse().unwrap();
            if mirror.cursor == before {
                let kept = self.world.list(self.crew).unwrap().into_iter().filter(|it| it.state != State::Skipped);
                return assert_eq!(mirror.objects, kept.map(|it| (it.id, (it.heads, it.held_heads))).collect());
            }
        }
    }

    pub fn wait_durable(&mut self) {
        let (crew, commit) = (self.crew, self.world.call(self.crew, |replica, now| replica.make_durable(now)));
        self.world.wait_until("an fsync", secs(10), |world| world.replica(crew).durable() >= commit);
    }

    /// Does one thing that can change what the crew keeps. Calls may fail, as those on a skipped object do.
    fn disturb(&mut self, rng: &mut StdRng) {
        let (world, space, crew) = (&mut self.world, self.space, self.crew);
        let (writer, name) = (*[self.office, crew].choose(rng).unwrap(), *TYPES.choose(rng).unwrap());
        let Some(object) = world.list(writer).unwrap().choose(rng).map(|entry| entry.id) else { return };
        match rng.random_range(0..16) {
            0..3 => drop(world.write_batch(writer, vec![(Target::Create(ty(name)), None); rng.random_range(1..5)])),
            3..7 => drop(world.write_batch(writer, vec![(Target::Append { object, parents: None }, None)])),
            7 => world.select(crew, &Vec::from_iter(TYPES.into_iter().filter(|_| rng.random_bool(0.7)))),
            8 | 9 => drop(world.call(crew, |replica, now| replica.pin(space, object, rng.random_bool(0.7), now))),
            10 => world.isolate(crew),
            11 => self.come_back(),
            12 => drop(world.grant(&[crew], rng.random_bool(0.7).then_some(Role::Writer))),
            13 => drop(world.call(crew, |replica, now| replica.retry_refused(space, now))),
            14 if world.status(crew).selection.contains(&ty(name)) && world.status(crew).role.is_some() => {
                world.begin_long_write(crew, name)(world);
            }
            _ => {
                world.crash_for(
                    crew,
                    *[Crash::Kill, Crash::PowerLoss, Crash::WorstPowerLoss].choose(rng).unwrap(),
                    ms(1),
                );
                world.run_for(ms(2));
            }
        }
    }
}

#[test]
fn a_mirror_stays_exact_through_writes_refusals_selections_pins_and_crashes() {
    for seed in 0..40 {
        let (mut depot, mut rng) = (Depot::new(seed), StdRng::seed_from_u64(seed));
        let (crew, space) = (depot.crew, depot.space);
        for name in TYPES {
            drop(depot.publish(name, 10, 100));
        }
        depot.world.sync(crew);
        let cursor = depot.world.call(crew, |replica, now| replica.first_changed_cursor(space, now)).unwrap();
        let mut mirror = Mirror { objects: BTreeMap::new(), cursor };
        depot.wait_durable();
        for _ in 0..200 {
            depot.disturb(&mut rng);
            depot.world.run_for(ms(*[0, 5, 100, 1200].choose(&mut rng).unwrap()));
            // The app is given a page only once that is durable, so one that is looked at before is thrown away.
            depot.follow(&mut mirror.clone(), usize::MAX, 100);
            if rng.random_ratio(1, 4) {
                depot.follow(&mut mirror, rng.random_range(1..30), rng.random_range(1..6));
                depot.wait_durable();
            }
        }
    }
}

#[test]
fn nothing_is_logged_until_an_app_asks_and_a_cursor_that_is_outrun_says_so() {
    let disk = SimDisk::new(0);
    let replica = Replica::open(disk.shared(), Config { changed_log_objects: 30, ..config() }, 0, Now::ZERO).unwrap();
    let mut alone = Alone { disk, replica, now: Now::ZERO };
    let stored = |alone: &mut Alone| alone.replica.store_mut().scan_meta(b"j", b"j").count();
    alone.select(&["note"]);
    alone.write_patch(note(), json!({})).unwrap();
    assert_eq!(stored(&mut alone), 0);

    let mut old = alone.replica.first_changed_cursor(SPACE, alone.now).unwrap();
    let mut fresh = old.clone();
    for count in 1..=50 {
        let written = alone.write_patch(note(), json!({})).unwrap();
        let read = (0..3).flat_map(|_| alone.replica.changed(SPACE, &mut fresh, 9).unwrap());
        assert!(Vec::from_iter(read).iter().any(|object| object.id == written.object));
        assert!(count > 30 || alone.replica.changed(SPACE, &mut old.clone(), 9).is_ok());
    }
    assert_eq!(stored(&mut alone), 32);
    assert!(matches!(alone.replica.changed(SPACE, &mut old, 9), Err(Error::CursorExpired)));
}
