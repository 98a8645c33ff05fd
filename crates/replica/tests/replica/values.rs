//! What it takes to read a large value, counted in reads of the disk.

use std::cell::{Cell, RefCell};

use instep_model::{Json, TreeId};
use instep_replica::Replica;
use instep_sim::World;
use serde_json::json;

use crate::{
    Depot,
    alone::{Alone, SPACE, after, note},
};

const SAVES: usize = 120;

/// A document of 200 kB, which is a large payload.
fn document(version: usize) -> String {
    json!({"version": version, format!("seen{version}"): true, "text": version.to_string().repeat(70_000)}).to_string()
}

impl Depot {
    /// Reads a value on the crew's device. Also gives the reads of its disk: in all, and the most while it was lent.
    fn read_value(&self, object: TreeId) -> (Json, u64, u64) {
        let (disk, most) = (self.world.disk(self.crew), Cell::new(0));
        let lend = |step: &mut dyn FnMut(&Replica)| {
            let before = disk.reads();
            step(self.world.replica(self.crew));
            most.set(most.get().max(disk.reads() - before));
        };
        let before = disk.reads();
        let value = Replica::object_on_loan(&lend, self.space, object).unwrap().value;
        (value, disk.reads() - before, most.get())
    }
}

#[test]
fn a_document_that_was_saved_often_is_merged_once_and_without_the_replica() {
    for is_online in [true, false] {
        let mut depot = Depot::new(0);
        let (crew, object) = (depot.crew, depot.world.create(depot.crew, "order").object);
        depot.world.set_link(crew, instep_sim::Link::LAN);
        if !is_online {
            depot.world.isolate(crew);
        }
        let save = |world: &mut World, version| {
            world.patch(crew, object, None, document(version));
            is_online.then(|| world.sync(crew));
        };
        for version in 0..SAVES {
            save(&mut depot.world, version);
        }
        let (_, first, lent) = depot.read_value(object);
        // A short history's own records are read at each call, and its payloads are not.
        assert!(lent <= SAVES as u64 + 10 && first > lent + SAVES as u64, "{lent} of {first} reads");
        for version in SAVES..SAVES + 20 {
            save(&mut depot.world, version);
            let (value, reads, lent) = depot.read_value(object);
            assert!(
                value["version"] == json!(version)
                    && (0..=version).all(|it| value[&*format!("seen{it}")] == json!(true))
            );
            assert!(reads < lent + 30, "{reads} reads, {lent} of them in one loan");
        }
    }
}

#[test]
fn the_gist_of_a_long_history_is_read_as_cheaply_as_its_value() {
    let mut depot = Depot::new(0);
    let Depot { crew, office, space, .. } = depot;
    let bytes = depot.world.try_create(office, "order", Some(10)).unwrap();
    let object = bytes.object;
    let gist = |depot: &Depot| {
        let before = depot.world.disk(crew).reads();
        let gist = Replica::gist(&|read| read(depot.world.replica(crew)), space, object).unwrap();
        (gist.json.unwrap(), depot.world.disk(crew).reads() - before)
    };
    let only = r#"{"z": null, "a": 1}"#;
    depot.world.patch(office, object, None, only.into());
    for (patch, expected) in [(None, only), (Some(r#"{"a": 2}"#), r#"{"a":2}"#)] {
        for _ in 0..1000 {
            match patch {
                Some(patch) => depot.world.patch(office, object, None, patch.into()),
                None => depot.world.repeat(office, &bytes),
            };
        }
        depot.world.sync(office);
        depot.world.sync(crew);
        let ((first, _), (again, reads)) = (gist(&depot), gist(&depot));
        assert_eq!([first, again], [expected; 2]);
        assert!(reads <= depot.read_value(object).1 && reads < 300, "{reads} reads");
    }
}

#[test]
fn a_read_gives_the_value_of_its_own_heads_whatever_is_written_meanwhile() {
    let mut alone = Alone::new(0);
    let first = alone.write_patch(note(), json!({})).unwrap();
    let write = |alone: &mut Alone, count: usize| alone.write_patch(after(first.object, &[]), json!({"count": count}));
    let last = (0..300).map(|count| write(&mut alone, count).unwrap()).last().unwrap();
    let alone = RefCell::new(alone);
    let lend = |step: &mut dyn FnMut(&Replica)| {
        step(&alone.borrow().replica);
        write(&mut alone.borrow_mut(), 1000).unwrap();
    };
    let object = Replica::object_on_loan(&lend, SPACE, first.object).unwrap();
    assert!(object.entry.heads.has(&last.change) && object.value == json!({"count": 299}));
}

#[test]
fn a_read_begins_again_if_its_content_is_dropped_and_forgets_refused_writes() {
    let mut depot = Depot::new(1);
    let (crew, space, object) = (depot.crew, depot.space, depot.world.create(depot.crew, "order").object);
    for version in 0..10 {
        _ = depot.world.patch(crew, object, None, document(version));
    }
    depot.world.sync(crew);
    let world = RefCell::new(&mut depot.world);
    let lend = |step: &mut dyn FnMut(&Replica)| {
        step(world.borrow().replica(crew));
        world.borrow_mut().select(crew, &[]);
    };
    let narrowed = Replica::object_on_loan(&lend, space, object).unwrap();
    assert!(narrowed.entry.held_heads.is_empty() && narrowed.value.is_null());

    depot.world.select(crew, &["order"]);
    depot.world.sync(crew);
    let saved = depot.read_value(object).0;
    depot.world.isolate(crew);
    depot.world.patch(crew, object, None, document(10));
    assert_eq!(depot.read_value(object).0["version"], json!(10));
    let revocation = depot.world.grant(&[crew], None);
    depot.world.wait_saved(revocation);
    depot.come_back();
    depot.world.sync(crew);
    assert_eq!(depot.read_value(object).0, saved);
}

#[test]
fn a_backlog_that_was_read_offline_is_quick_to_read_once_it_is_saved() {
    let mut depot = Depot::new(0);
    let (crew, object) = (depot.crew, depot.world.create(depot.crew, "order").object);
    depot.world.isolate(crew);
    for metre in 0..5000 {
        depot.world.patch(crew, object, None, json!({"metre": metre}).to_string());
    }
    depot.read_value(object);
    depot.world.reconnect(crew);
    depot.world.sync(crew);
    depot.world.run_for(instep_sim::secs(5));
    let [(_, first, _), (value, again, _)] = [(); 2].map(|()| depot.read_value(object));
    assert!(value["metre"] == 4999 && again < first / 20, "{again} reads of the disk, after {first}");
}

#[test]
fn a_long_history_with_photos_comes_without_pauses_to_a_device_that_has_edited_its_start() {
    let mut world = World::new(instep_sim::Options { check_each_step: false, ..instep_sim::Options::small(0) });
    let space = world.create_space();
    let [office, crew] = [(); 2].map(|()| world.join(space, &["order"]));
    let object = world.create(office, "order").object;
    world.sync(office);
    world.sync(crew);
    let backup = world.disk(crew).snapshot();
    for step in 0..1500 {
        let target = instep_replica::Target::Append { object, parents: None };
        world.write_batch(crew, vec![(target, (step % 20 == 0).then_some(20_000))]).unwrap();
    }
    world.sync(crew);
    world.restore(crew, &backup, false);
    world.start(crew);
    world.edit(crew, object);
    let took = world.sync(crew);
    assert!(took < instep_sim::secs(4), "it took {took:?}");
}
