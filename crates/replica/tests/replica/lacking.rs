//! What a device says of a saved change that it cannot show.

use std::{cell::Cell, rc::Rc};

use instep_model::{Heads, Role};
use instep_replica::{Error, SaveState, Target};
use instep_sim::{Crash, ms, secs};
use instep_wire::ToDevice;

use crate::{Depot, ty};

#[test]
fn a_saved_change_under_an_unsaved_edit_is_not_denied_while_its_entry_is_in_doubt() {
    let Depot { mut world, crew, space, .. } = Depot::new(0);
    let flush = |world: &mut instep_sim::World| {
        world.call(crew, |replica, _| {
            replica.store_mut().flush_next();
            replica.store_mut().commit_durably().unwrap();
        });
        world.run_for(secs(2));
    };
    // So many that the scrub takes several steps.
    let orders = world.write_batch(crew, vec![(Target::Create(ty("order")), None); 5000]).unwrap();
    let saved = orders.into_iter().min_by_key(|it| it.object).unwrap();
    world.sync(crew);
    flush(&mut world);
    world.isolate(crew);
    let disk = world.disk(crew).clone();
    let runs = Vec::from_iter(disk.files().into_iter().filter(|(path, _)| path.contains("/roots-")));
    world.write_batch(crew, vec![(Target::Append { object: saved.object, parents: None }, None)]).unwrap();
    flush(&mut world);
    world.crash(crew, Crash::Kill);
    assert!(!runs.is_empty());
    for (path, _) in &runs {
        disk.shared().remove(path).unwrap();
    }
    world.start(crew);
    for _ in 0..1000 {
        let edit = Target::Append { object: saved.object, parents: Some(Heads::one(saved.change)) };
        let written = world.write_batch(crew, vec![(edit, None)]).map(drop);
        let replica = world.replica(crew);
        let read = replica.payload(space, saved.object, saved.change).map(drop);
        for answer in [written, read, replica.check_shown(space, saved.object, saved.change)] {
            assert!(matches!(answer, Ok(()) | Err(Error::NotHeld(_) | Error::Damaged)), "{answer:?}");
        }
        world.run_for(ms(1));
    }
}

/// Copies a folder with a refused write, which is then retried, saved, and followed by another device's edit.
/// The copy skips the type, and is restored.
fn restore_with_a_refusal_that_was_overturned(is_creation: bool, orders: usize) {
    let mut depot = Depot::new(0);
    let (orders, crew, space) = (depot.publish("order", orders, 10), depot.crew, depot.space);
    let order = orders[0];
    let target =
        if is_creation { Target::Create(ty("order")) } else { Target::Append { object: order, parents: None } };
    let write = depot.be_refused(|depot| depot.world.write_batch(crew, vec![(target, None)]).unwrap().remove(0));
    depot.world.select(crew, &[]);
    depot.world.run_for(secs(2));
    let copy = depot.world.disk(crew).snapshot();
    depot.set_role(Some(Role::Writer));
    let Depot { mut world, office, .. } = depot;
    world.call(crew, |replica, now| replica.retry_refused(space, now)).unwrap();
    world.wait_saved(write.change);
    world.sync(office);
    world.edit(office, write.object);
    for other in &orders[1..] {
        _ = world.edit(office, *other);
    }
    world.sync(office);

    world.restore(crew, &copy, false);
    world.start(crew);
    world.sync(crew);
    let state = world.replica(crew).save_state(space, write.change).unwrap();
    assert!(matches!(state, SaveState::Saved), "a saved change is called {state:?}");
}

#[test]
fn a_refused_creation_is_saved_once_its_object_is_shown_even_if_that_is_skipped() {
    restore_with_a_refusal_that_was_overturned(true, 1);
}

#[test]
fn so_is_a_refused_edit_that_another_follows() {
    restore_with_a_refusal_that_was_overturned(false, 1);
}

#[test]
fn and_one_whose_objects_heads_come_in_a_run() {
    restore_with_a_refusal_that_was_overturned(false, 3000);
}

#[test]
fn true_refusals_of_a_busy_skipped_object_stay_and_are_asked_about_once() {
    let mut depot = Depot::new(0);
    let (object, crew) = (depot.publish("order", 1, 10)[0], depot.crew);
    depot.be_refused(|depot| (0..300).for_each(|_| _ = depot.world.edit(crew, object)));
    depot.world.select(crew, &[]);
    depot.set_role(Some(Role::Writer));
    let Depot { mut world, office, .. } = depot;
    world.sync(crew);
    let asked = Rc::new(Cell::new(0));
    let count = asked.clone();
    world.intercept(crew, move |message| {
        if let ToDevice::Located { places: Ok(places), .. } = message {
            count.update(|count| count + places.len());
        }
    });
    for _ in 0..3 {
        let edit = world.edit(office, object);
        world.wait_until("it has come", secs(5), |world| world.heads(crew, object) == Heads::one(edit));
    }
    assert_eq!((world.status(crew).refused, asked.get()), (300, 300));
}
