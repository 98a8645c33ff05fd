//! What a device says of a saved change that it cannot show.

use instep_replica::{Error, Target};
use instep_sim::{Crash, ms, secs};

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
    runs.iter().for_each(|(path, _)| disk.shared().remove(path).unwrap());
    world.start(crew);
    for _ in 0..1000 {
        let replica = world.replica(crew);
        let read = replica.payload(space, saved.object, saved.change).map(drop);
        for answer in [read, replica.check_shown(space, saved.object, saved.change)] {
            assert!(matches!(answer, Ok(()) | Err(Error::NotHeld(_) | Error::Damaged)), "{answer:?}");
        }
        world.run_for(ms(1));
    }
}
