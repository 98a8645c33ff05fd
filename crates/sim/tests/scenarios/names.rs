//! Named objects: several importers put the same rows, on and offline, while a crew edits them.

mod promises;

use std::collections::BTreeMap;

use instep_sim::{Crash, Options, World, ms};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::json;

use crate::cluster;

const NAMES: [&str; 4] = ["WO-1", "WO-2", "a/b", "é"];

/// The other system's row. Its `state` never changes, its `due` does with each version, and its `note` comes and goes.
fn row(version: usize) -> String {
    json!({"state": "open", "plan": {"due": version, "crew": 3}, "note": version.is_multiple_of(2).then_some("even")})
        .to_string()
}

/// Gives how many first changes the objects have, beyond one each.
fn play(options: Options, steps: usize, names: &[&str]) -> usize {
    let mut random = StdRng::seed_from_u64(options.seed);
    let (mut world, space, _) = cluster(options);
    let tablets = [(); 4].map(|()| world.join(space, &["order"]));
    let [importers @ .., crew] = tablets;
    let skipping = world.join(space, &[]);
    for tablet in tablets {
        world.sync(tablet);
        world.isolate(tablet);
    }
    // Only the crew edits `state`, so its last edit must stand wherever it is held.
    let (mut version, mut edits) = (0, BTreeMap::new());
    for step in 0..steps {
        let (name, tablet) = (*names.choose(&mut random).unwrap(), *tablets.choose(&mut random).unwrap());
        let object = world.named_id(crew, "order", name);
        // The last importer stays away for long, and so brings late first changes.
        let is_away = tablet == importers[2] && step < steps * 3 / 4;
        match random.random_range(0..20) {
            0..6 => _ = world.put_named(*importers.choose(&mut random).unwrap(), "order", name, &row(version)).unwrap(),
            6..13 if world.replica(crew).entry(space, object).is_ok_and(|entry| !entry.held_heads.is_empty()) => {
                world.patch(crew, object, None, json!({"state": step}).to_string());
                edits.insert(object, step);
            }
            13 => version += 1,
            14..18 if !is_away => {
                world.reconnect(tablet);
                world.sync(tablet);
            }
            18 => world.isolate(tablet),
            19 if !is_away => {
                world.crash(tablet, Crash::Kill);
                world.start(tablet);
            }
            _ => {}
        }
        world.run_for(ms(random.random_range(1..20)));
        for (object, step) in &edits {
            let object = world.replica(crew).object(space, *object).unwrap();
            assert!(object.value["state"] == *step, "{object:?} has lost the edit of step {step}");
            assert!(object.conflicts.iter().all(|conflict| conflict.path != "/state"), "{object:?}");
        }
    }
    world.settle();

    // One more import brings every object to the last row, and another then writes nothing.
    for (importer, may_write) in [(importers[0], true), (importers[1], false)] {
        for name in names {
            assert!(world.put_named(importer, "order", name, &row(version)).unwrap().is_none() || may_write);
        }
        world.settle();
    }
    assert_eq!(world.list(skipping).unwrap().len(), names.len());
    let first_changes = |world: &World, object| {
        let history = world.replica(crew).history(space, object, None, usize::MAX).unwrap().items;
        history.iter().filter(|change| change.parents.has(&instep_model::TreeId::as_change(&object))).count()
    };
    let mut more_firsts = 0;
    for object in names.iter().map(|name| world.named_id(crew, "order", name)) {
        let mut expected = json!({"state": edits.get(&object).map_or(json!("open"), |step| json!(step))});
        expected["plan"] = json!({"due": version, "crew": 3});
        if version.is_multiple_of(2) {
            expected["note"] = json!("even");
        }
        for tablet in tablets {
            assert_eq!(world.replica(tablet).object(space, object).unwrap().value, expected);
        }
        more_firsts += first_changes(&world, object) - 1;
    }
    more_firsts
}

#[test]
fn importers_make_one_object_for_each_name_and_undo_no_edit() {
    let more_firsts: usize = (0..10).map(|seed| play(Options::small(seed), 150, &NAMES)).sum();
    assert!(more_firsts > 40, "only {more_firsts}");
}

#[test]
fn nor_does_a_first_put_that_comes_late_to_a_long_history() {
    assert!(play(Options { check_each_step: false, ..Options::small(0) }, 1500, &NAMES[..1]) > 0);
}

#[test]
fn a_second_importers_update_undoes_no_edit_that_follows_the_firsts() {
    let (mut world, space, _) = cluster(Options::small(0));
    let [first, second] = [(); 2].map(|()| world.join(space, &["order"]));
    let names = Vec::from_iter((0..20).map(|number| format!("WO-{number}")));
    let put_all = |world: &mut World, importer, version| {
        for name in &names {
            world.put_named(importer, "order", name, &row(version)).unwrap().unwrap();
        }
    };
    put_all(&mut world, first, 0);
    world.sync(first);
    world.sync(second);
    world.isolate(second);
    put_all(&mut world, first, 1);
    let objects = Vec::from_iter(names.iter().map(|name| world.named_id(first, "order", name)));
    for object in &objects {
        world.patch(first, *object, None, json!({"plan": {"due": "moved"}}).to_string());
    }
    world.run_for(ms(100));
    put_all(&mut world, second, 1);
    world.settle();
    for object in objects {
        let object = world.replica(second).object(space, object).unwrap();
        assert!(object.value["plan"]["due"] == "moved" && object.conflicts.is_empty(), "{object:?}");
    }
}

#[test]
fn a_device_that_has_only_the_stub_starts_the_object_again() {
    let (mut world, space, _) = cluster(Options::small(0));
    let (first, second) = (world.join(space, &["order"]), world.join(space, &[]));
    let object = world.put_named(first, "order", "WO-1", &row(0)).unwrap().unwrap().object;
    world.patch(first, object, None, json!({"state": "done"}).to_string());
    world.sync(first);
    world.sync(second);
    world.isolate(second);
    world.select(second, &["order"]);
    world.put_named(second, "order", "WO-1", &row(0)).unwrap().unwrap();
    let counts = world.status(second).counts;
    assert_eq!((world.heads(second, object).len(), counts.present, counts.pending), (2, 0, 1));
    world.settle();
    assert!(world.replica(second).object(space, object).unwrap().value["state"] == "done");
}

#[test]
fn a_null_in_a_first_put_removes_no_field_of_another() {
    let (mut world, space, _) = cluster(Options::small(0));
    let [office, laptop] = [(); 2].map(|()| world.join(space, &["order"]));
    let mut start_twice = |number| {
        let name = format!("WO-{number}");
        world.put_named(laptop, "order", &name, r#"{"crew": null}"#).unwrap();
        world.put_named(office, "order", &name, r#"{"crew": 7}"#).unwrap().unwrap().object
    };
    let objects = Vec::from_iter((0..20).map(&mut start_twice));
    world.settle();
    for object in objects {
        let object = world.replica(laptop).object(space, object).unwrap();
        assert!(object.value == json!({"crew": 7}) && object.conflicts.is_empty(), "{object:?}");
    }
}
