//! Keyed writes that are repeated from restored folders, among other devices' edits.

mod expired_keys;

use instep_disk::SimDisk;
use instep_model::{Json, Role, TreeId, parse_patch};
use instep_replica::{Error, Keyed, Target};
use instep_sim::{Crash, KeyedWrite, Options, Tablet, World, ms};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::cluster;

const TYPES: [&str; 2] = ["order", "note"];
const PHOTO_BYTES: usize = 20_000;
const DAY_MS: u64 = 86_400_000;

fn create(ty: &str) -> Target {
    Target::Create(ty.parse().unwrap())
}

fn edit(object: TreeId) -> Target {
    Target::Append { object, parents: None }
}

/// Puts a copy back, and starts the tablet without a network.
fn restore(world: &mut World, tablet: Tablet, backup: &SimDisk) {
    world.restore(tablet, backup, false);
    world.isolate(tablet);
    world.start(tablet);
}

/// An app on each of three tablets. The first keeps all its keyed writes, and its folder goes back to old copies.
struct Story {
    world: World,
    random: StdRng,
    tablets: [Tablet; 3],
    /// Edits go to this many of the first objects.
    busy_objects: usize,
    objects: Vec<TreeId>,
    journal: Vec<KeyedWrite>,
    backups: Vec<SimDisk>,
    clock_goes_back: bool,
}

impl Story {
    fn new(options: Options, busy_objects: usize, clock_goes_back: bool) -> Self {
        let random = StdRng::seed_from_u64(options.seed);
        let (mut world, space, _) = cluster(options);
        let tablets = [(); 3].map(|()| world.join(space, &TYPES));
        world.set_wall_clock(tablets[1], 1_800_000_000_000 + DAY_MS);
        let objects = vec![world.create(tablets[1], "order").object];
        for tablet in tablets.into_iter().rev().cycle().take(6) {
            world.sync(tablet);
        }
        let backups = vec![world.disk(tablets[0]).snapshot()];
        Self { world, random, tablets, busy_objects, objects, journal: Vec::new(), backups, clock_goes_back }
    }

    fn busy_object(&mut self) -> TreeId {
        *self.objects[..self.objects.len().min(self.busy_objects)].choose(&mut self.random).unwrap()
    }

    fn plan(&mut self) -> KeyedWrite {
        let mut writes = Vec::new();
        for _ in 0..self.random.random_range(0..3) {
            let target = if self.random.random_ratio(2, 3) { edit(self.busy_object()) } else { create("order") };
            writes.push((target, None));
            if self.random.random_ratio(1, 4) {
                writes.push((Target::After(writes.len() - 1), self.some_bytes()));
            }
        }
        writes.push((create(TYPES.choose(&mut self.random).unwrap()), self.some_bytes()));
        self.world.plan_keyed(writes)
    }

    fn some_bytes(&mut self) -> Option<usize> {
        *[None, None, None, Some(40), Some(PHOTO_BYTES)].choose(&mut self.random).unwrap()
    }

    fn write(&mut self, tablet: Tablet, write: &KeyedWrite) {
        match self.world.write_keyed(tablet, write) {
            Ok(Keyed::New(written)) => {
                let new = Vec::from_iter(written.iter().map(|it| it.object).filter(|it| !self.objects.contains(it)));
                self.objects.extend(new);
            }
            // An object that it edits is not on this tablet.
            Ok(Keyed::Repeated(_)) | Err(Error::NotFound(_) | Error::NotHeld(_)) => {}
            Err(error) => panic!("{error}"),
        }
    }

    fn step(&mut self) {
        let (crew, tablet) = (self.tablets[0], *self.tablets.choose(&mut self.random).unwrap());
        match self.random.random_range(0..40) {
            0..8 => {
                let write = self.plan();
                self.write(crew, &write);
                self.journal.push(write);
            }
            8..11 => {
                let write = self.plan();
                self.write(tablet, &write);
            }
            11..25 => {
                let (object, bytes) =
                    (self.busy_object(), self.some_bytes().filter(|_| self.random.random_ratio(1, 4)));
                let written = self.world.write_batch(tablet, vec![(edit(object), bytes)]);
                assert!(matches!(written, Ok(_) | Err(Error::NotFound(_) | Error::NotHeld(_))), "{written:?}");
            }
            25..33 => {
                self.world.reconnect(tablet);
                self.world.sync(tablet);
            }
            33..35 => self.world.isolate(tablet),
            35 => self.backups.push(self.world.disk(crew).snapshot()),
            36 => {
                self.world.crash(crew, Crash::Kill);
                self.world.start(crew);
            }
            _ => self.restore_and_repeat(),
        }
        self.world.run_for(ms(self.random.random_range(1..20)));
    }

    fn restore_and_repeat(&mut self) {
        let crew = self.tablets[0];
        if self.random.random_ratio(3, 4) {
            self.world.reconnect(crew);
            self.world.sync(crew);
        }
        restore(&mut self.world, crew, self.backups.choose(&mut self.random).unwrap());
        if self.clock_goes_back {
            self.world.set_wall_clock(crew, self.random.random_range(0..1000) * DAY_MS);
        }
        // It may be anywhere in its catching up.
        if self.random.random_ratio(1, 2) {
            self.world.reconnect(crew);
        }
        let recent = &self.journal[self.journal.len().saturating_sub(8)..];
        let writes = match self.random.random() {
            true => recent.to_vec(),
            false => recent.choose_multiple(&mut self.random, 5).cloned().collect(),
        };
        for write in writes {
            self.world.run_for(ms(self.random.random_range(1..12)));
            self.write(crew, &write);
        }
    }

    /// Gives the number of repeats that have been saved.
    fn play(mut self, steps: usize) -> usize {
        for _ in 0..steps {
            self.step();
            for tablet in self.tablets {
                let object = self.busy_object();
                self.world.check_twins(tablet, object, self.clock_goes_back);
            }
        }
        self.world.settle();
        let check =
            |tablet| self.objects.iter().map(|it| self.world.check_twins(tablet, *it, self.clock_goes_back)).sum();
        let repeats: [usize; 3] = self.tablets.map(check);
        assert_eq!(repeats, [repeats[0]; 3]);
        repeats[0]
    }
}

#[test]
fn repeats_double_nothing_undo_nothing_and_make_no_conflict() {
    let repeats: usize = (0..24).map(|seed| Story::new(Options::small(seed), 4, false).play(120)).sum();
    assert!(repeats > 500, "only {repeats} repeats");
}

#[test]
fn nor_in_a_history_that_is_long_enough_for_checkpoints() {
    let options = |seed| Options { check_each_step: false, ..Options::small(seed) };
    let repeats: usize = (0..3).map(|seed| Story::new(options(seed), 1, false).play(900)).sum();
    assert!(repeats > 500, "only {repeats} repeats");
}

#[test]
fn nor_does_a_clock_that_has_gone_back_undo_an_edit() {
    let repeats: usize = (0..12).map(|seed| Story::new(Options::small(seed), 4, true).play(120)).sum();
    assert!(repeats > 250, "only {repeats} repeats");
}

/// A crew overwrites the office's edits under a key, and repeats that from a folder which has neither. Its clock has gone
/// back by `setback_ms`. Gives each order with the value that it had before the repeat.
fn repeat_without_the_overwritten_edits(setback_ms: u64) -> (World, Tablet, Vec<(TreeId, Json)>) {
    let (mut world, space, _) = cluster(Options::small(0));
    let [crew, office] = [(); 2].map(|()| world.join(space, &TYPES));
    let orders = crate::fill(&mut world, office, "order", 20, None);
    world.sync(crew);
    let backup = world.disk(crew).snapshot();
    let zeros = r#"{"field0":0,"field1":0,"field2":0}"#;
    for order in &orders {
        world.patch(office, *order, None, zeros.into());
    }
    world.sync(office);
    world.sync(crew);
    let edits = orders.iter().map(|order| (edit(*order), None));
    let write = world.plan_keyed(edits.chain([(create("note"), None)]).collect());
    world.write_keyed(crew, &write).unwrap();
    world.sync(crew);
    let before = Vec::from_iter(orders.iter().map(|it| (*it, world.replica(crew).object(space, *it).unwrap().value)));
    assert!(before.iter().all(|(_, value)| *value != parse_patch(zeros.as_bytes()).unwrap()));

    world.set_wall_clock(crew, world.time_ms(crew) - setback_ms);
    restore(&mut world, crew, &backup);
    assert!(matches!(world.write_keyed(crew, &write), Ok(Keyed::New(_))));
    world.settle();
    (world, crew, before)
}

#[test]
fn a_keyed_edit_wins_over_what_it_followed_although_its_repeat_does_not() {
    let (world, crew, before) = repeat_without_the_overwritten_edits(0);
    for (order, value) in before {
        assert_eq!(world.replica(crew).object(crew.space, order).unwrap().value, value);
    }
}

/// No rule of replay can prevent this, so it has to show.
#[test]
fn with_a_clock_that_has_gone_back_it_can_lose_to_what_it_followed_but_only_in_a_conflict() {
    let (mut world, crew, before) = repeat_without_the_overwritten_edits(DAY_MS);
    let read = |world: &World, order: TreeId| world.replica(crew).object(crew.space, order).unwrap();
    let mut losses = 0;
    for (order, meant) in &before {
        let shown = read(&world, *order);
        for (name, part) in
            meant.as_object().unwrap().iter().filter(|(name, part)| shown.value[name.as_str()] != **part)
        {
            let conflict = shown.conflicts.iter().find(|conflict| conflict.path == format!("/{name}"));
            assert!(conflict.is_some_and(|it| it.values.iter().any(|side| side.value == *part)), "{shown:?}");
            losses += 1;
        }
        world.patch(crew, *order, None, meant.to_string());
        let settled = read(&world, *order);
        assert!(settled.value == *meant && settled.conflicts.is_empty(), "{settled:?}");
    }
    assert!(losses > 0);
}

#[test]
fn nor_does_it_win_over_a_concurrent_edit_that_only_its_repeat_follows() {
    let (mut world, space, _) = cluster(Options::small(0));
    let [crew, office] = [(); 2].map(|()| world.join(space, &TYPES));
    let orders = crate::fill(&mut world, office, "order", 20, None);
    world.sync(crew);
    let backup = world.disk(crew).snapshot();
    // It must have no connection, which would deliver the originals later.
    restore(&mut world, crew, &backup);
    let edits = orders.iter().map(|order| (edit(*order), None));
    let write = world.plan_keyed(edits.chain([(create("note"), None)]).collect());
    let Ok(Keyed::New(originals)) = world.write_keyed(crew, &write) else { panic!("the key is new") };
    world.run_for(ms(1000));
    let with_originals = world.disk(crew).snapshot();
    let zeros = r#"{"field0":0,"field1":0,"field2":0}"#;
    let rivals = Vec::from_iter(orders.iter().map(|order| world.patch(office, *order, None, zeros.into())));
    world.sync(office);

    restore(&mut world, crew, &backup);
    world.reconnect(crew);
    world.sync(crew);
    assert!(matches!(world.write_keyed(crew, &write), Ok(Keyed::New(_))));
    world.sync(crew);
    restore(&mut world, crew, &with_originals);
    world.reconnect(crew);
    world.sync(crew);
    for (original, rival) in originals.iter().zip(rivals) {
        assert_eq!(world.check_twins(crew, original.object, false), 1);
        let value = world.replica(crew).object(space, original.object).unwrap().value;
        assert_eq!(value == parse_patch(zeros.as_bytes()).unwrap(), rival > original.change);
    }
}

#[test]
fn a_key_whose_repeat_was_refused_gives_the_saved_original() {
    let (mut world, space, _) = cluster(Options::small(0));
    let crew = world.join(space, &TYPES);
    world.sync(crew);
    let (backup, write) = (world.disk(crew).snapshot(), world.plan_keyed(vec![(create("note"), None)]));
    let Ok(Keyed::New(original)) = world.write_keyed(crew, &write) else { panic!("the key is new") };
    world.sync(crew);
    restore(&mut world, crew, &backup);
    let demotion = world.grant(&[crew], Some(Role::Reader));
    world.wait_saved(demotion);
    let Ok(Keyed::New(repeat)) = world.write_keyed(crew, &write) else { panic!("the key is forgotten") };
    world.reconnect(crew);
    world.wait_until("the repeat is refused", ms(60_000), |world| world.status(crew).refused == 1);
    world.sync(crew);

    let gives_original = |world: &mut World| {
        let given = world.write_keyed(crew, &write);
        assert!(matches!(&given, Ok(Keyed::Repeated(first)) if *first == original[0]), "{given:?}");
    };
    gives_original(&mut world);
    world.call(crew, |replica, _| replica.discard_refused(space, repeat[0].change)).unwrap();
    gives_original(&mut world);
}
