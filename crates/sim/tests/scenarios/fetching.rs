//! `fetch`, which passes a barrier for one object. The world checks what the object then has.

use instep_replica::Passage;
use instep_sim::{Crash, Options, ms, secs};

use crate::{cluster, fill, link};

#[test]
fn a_fetch_finds_new_and_edited_objects_of_a_skipped_type_long_before_the_beat() {
    let (mut world, space, _) = cluster(Options::large(1));
    let (office, tablet) = (world.join(space, &["photo", "plan"]), world.join(space, &[]));
    world.sync(tablet);
    world.set_beat(tablet, secs(3600));
    world.crash(tablet, Crash::Kill);
    world.start(tablet);
    world.set_link(tablet, link(20.0, 60));
    world.sync(tablet);
    for ty in ["photo", "photo", "plan"] {
        let created = world.create(office, ty);
        for change in [Some(created.change), None] {
            let change = change.unwrap_or_else(|| world.edit(office, created.object));
            world.wait_saved(change);
            assert!(!world.heads(tablet, created.object).has(&change), "the story needs a tablet that lags");
            world.start_fetch(tablet, created.object);
            world.wait_until("the barrier is passed", ms(300), |world| world.has_fetched(tablet));
            assert!(world.heads(tablet, created.object).has(&change));
        }
    }
}

#[test]
fn a_fetch_in_a_catch_up_gets_the_latest_heads_without_waiting_for_the_other_types() {
    let (mut world, space, _) = cluster(Options::large(2));
    let (office, tablet) = (world.join(space, &["order", "log"]), world.join(space, &["order", "log"]));
    let order = world.create(office, "order").object;
    world.sync(office);
    world.set_link(tablet, link(4.0, 60));
    world.sync(tablet);
    world.crash(tablet, Crash::Kill);
    fill(&mut world, office, "log", 1500, Some(2000));
    let edit = world.edit(office, order);
    world.wait_saved(edit);

    world.start(tablet);
    world.start_fetch(tablet, order);
    world.wait_until("the barrier is passed", secs(60), |world| world.has_fetched(tablet));
    assert!(world.heads(tablet, order).has(&edit));
    assert!(world.status(tablet).counts.present < 1000, "it has waited for the logs");
}

#[test]
fn a_fetch_learns_that_no_node_is_in_reach_and_passes_once_one_is() {
    let (mut world, space, _) = cluster(Options::large(3));
    let tablet = world.join(space, &["order"]);
    let order = world.create(tablet, "order").object;
    world.sync(tablet);
    world.run_for(secs(5));
    world.isolate(tablet);
    world.run_for(ms(100));

    let barrier = world.start_fetch(tablet, order).unwrap();
    let passage = |world: &instep_sim::World| world.replica(tablet).passage(space, barrier, order).unwrap();
    assert_eq!(passage(&world), Passage::Unanswered);
    world.wait_until("the tablet gives up", secs(15), |world| passage(world) == Passage::OutOfReach);
    world.heal();
    world.wait_until("the barrier is passed", secs(15), |world| world.has_fetched(tablet));
}
