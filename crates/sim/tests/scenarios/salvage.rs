//! Logs that are damaged beyond parity, on more owners than the promises allow. What any disk can read must survive.

use std::{
    collections::BTreeSet,
    panic::{AssertUnwindSafe, catch_unwind},
};

use instep_model::{ChangeId, SpaceId};
use instep_replica::Target;
use instep_sim::{Crash, DiskCopy, Host, Options, Tablet, World, ms, secs};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::cluster;

/// Nodes without parity that read their logs from the disk alone, and a writer.
fn fragile(seed: u64) -> (World, SpaceId, [Host; 3], Tablet) {
    let options = Options { has_parity: false, shipment_bytes: Some(0), recent_bytes: Some(0), ..Options::large(seed) };
    let (mut world, space, owners) = cluster(Options { scrub_trees_per_s: Some(0), ..options });
    let writer = world.join(space, &["order"]);
    (world, space, owners, writer)
}

/// Six changes in a row of one object, and then a batch of four new objects. No device keeps a copy.
fn saved_changes(world: &mut World, writer: Tablet) -> Vec<ChangeId> {
    let first = world.create(writer, "order");
    let mut changes = vec![first.change];
    for _ in 0..5 {
        world.sync(writer);
        changes.push(world.edit(writer, first.object));
    }
    changes.extend(write_batch(world, writer));
    world.sync(writer);
    world.try_create(writer, "order", Some(40_000)).unwrap();
    world.sync(writer);
    world.select(writer, &[]);
    world.run_for(secs(3));
    changes
}

fn write_batch(world: &mut World, writer: Tablet) -> Vec<ChangeId> {
    let writes = (0..4).map(|_| (Target::Create("order".parse().unwrap()), None)).collect();
    world.write_batch(writer, writes).unwrap().into_iter().map(|written| written.change).collect()
}

/// Each owner lacks every other change of the history, so they have to take turns. Both have a part of the batch.
fn two_damaged_beside_a_wiped_one(seed: u64) -> (World, [Host; 3]) {
    let (mut world, _, [a, b, c], writer) = fragile(seed);
    let changes = saved_changes(&mut world, writer);
    for at in [0, 2, 4, 7] {
        world.spoil_record(a, changes[at]);
    }
    for at in [1, 3, 8] {
        world.spoil_record(b, changes[at]);
    }
    world.wipe(c);
    (world, [a, b, c])
}

#[test]
fn two_owners_with_damage_in_different_places_lose_nothing_while_the_third_refills() {
    let (mut world, [a, b, c]) = two_damaged_beside_a_wiped_one(0);
    world.start(c);
    world.wait_until("both set their logs apart", secs(10), |world| world.has_set_apart(a) && world.has_set_apart(b));
    world.open_once_closed(&[a, b, c]);
    world.settle();
    world.verify_disks();
}

#[test]
fn an_owner_may_crash_at_any_write_of_setting_apart_and_of_the_salvage() {
    let crashes = |writes| [Crash::Kill, Crash::PowerLoss, Crash::WorstPowerLoss].map(|how| (writes, how));
    for (writes, how) in (0..90).flat_map(crashes) {
        println!("{how:?} after {writes} writes");
        let (mut world, [a, b, c]) = two_damaged_beside_a_wiped_one(writes);
        world.crash_after_writes(a, writes, how, ms(100));
        world.start(c);
        // Opening the node again takes the planned crash away.
        let starts = world.starts(a);
        if world.run_until(secs(5), |world| world.starts(a) == starts && !world.is_up(a)).is_some() {
            world.crash_after_writes(a, writes, how, ms(100));
        }
        world.run_for(secs(12));
        world.open_once_closed(&[a, b, c]);
        world.settle();
    }
}

#[test]
fn a_log_is_kept_while_it_has_the_only_copy_of_changes_whose_parent_is_gone() {
    let (mut world, space, [a, b, c], writer) = fragile(3);
    let changes = saved_changes(&mut world, writer);
    for node in [a, b] {
        world.spoil_record(node, changes[2]);
    }
    world.wipe(c);
    world.start(c);
    world.open_once_closed(&[a, b, c]);
    world.run_for(secs(60));
    for node in [a, b, c] {
        let (status, objects) = (world.node(node).status(), world.node(node).space(space).unwrap().objects);
        assert_eq!((status.ready, objects), (true, 6));
        assert_eq!((world.has_set_apart(node), status.damaged_trees), (node != c, u64::from(node != c)));
    }
}

/// A limit: such a log is kept whole.
#[test]
fn another_object_that_is_erased_stays_in_such_a_log_which_the_status_names_until_its_folder_is_emptied() {
    let (mut world, _, [a, b, c], writer) = fragile(3);
    let object = world.create(writer, "order").object;
    let changes = saved_changes(&mut world, writer);
    for node in [a, b] {
        world.spoil_record(node, changes[2]);
    }
    world.wipe(c);
    world.start(c);
    world.open_once_closed(&[a, b, c]);
    crate::erasure::erase(&mut world, object);
    world.run_for(secs(120));
    let files = world.files_with(world.disk(a), &[object]);
    assert!(files.iter().all(|path| path.contains("set-apart")), "{files:?}");
    assert!(!files.is_empty() && world.node(a).status().set_apart_bytes > 0);
    world.wipe(a);
    world.start(a);
    world.wait_until("it has refilled", secs(60), |world| world.node(a).status().ready);
    assert_eq!((world.files_with(world.disk(a), &[object]), world.node(a).status().set_apart_bytes), (vec![], 0));
}

/// The damaged owner has the only copy of all but one change, which the third has alone.
#[test]
fn no_owner_serves_before_the_log_that_was_set_apart_has_been_read() {
    [false, true].into_iter().for_each(salvage_is_held_up);
}

/// The wiped owner may die again once it has been read.
fn salvage_is_held_up(wiped_one_dies: bool) {
    let (mut world, space, [a, b, c], writer) = fragile(1);
    let reader = world.join(space, &["order"]);
    world.isolate(reader);
    let damaged = world.create(writer, "order").change;
    world.sync(writer);
    world.run_for(secs(1));
    world.isolate(c);
    saved_changes(&mut world, writer);
    world.spoil_record(a, damaged);
    world.hold_jobs(a, Some("read an old log"));
    world.wipe(b);
    world.start(b);
    world.wait_until("it sets its log apart", secs(10), |world| world.has_set_apart(a));
    world.crash_for(c, Crash::Kill, ms(100));
    world.heal();
    // A closed space would keep the reader waiting whatever the salvage did.
    world.open_once_closed(&[a, b]);
    if wiped_one_dies {
        world.run_for(secs(5));
        world.crash(b, Crash::Kill);
    }
    assert_eq!(world.try_sync(reader, secs(20)), None);
    world.hold_jobs(a, None);
    world.sync(reader);
    world.settle();
}

#[test]
fn nothing_is_salvaged_of_an_unsaved_batch_that_is_damaged_anywhere() {
    for harmed in 0..4 {
        let (mut world, space, [a, b, c], writer) = fragile(2);
        // The first may have turned to another owner by the time of the second write.
        let writers = [writer, world.join(space, &["order"])];
        for writer in writers {
            world.reach_only(writer, a);
            world.sync(writer);
        }
        for node in [b, c] {
            world.set_disk_stalled(node, true);
        }
        let batch = write_batch(&mut world, writers[0]);
        world.run_for(ms(300));
        world.create(writers[1], "order");
        world.run_for(ms(300));
        for writer in writers {
            world.isolate(writer);
        }
        for node in [b, c] {
            world.crash_for(node, Crash::WorstPowerLoss, ms(500));
            world.set_disk_stalled(node, false);
        }
        world.spoil_record(a, batch[harmed]);
        world.wait_until("it sets its log apart", secs(10), |world| world.has_set_apart(a));
        world.wait_until("it deletes that", secs(20), |world| !world.has_set_apart(a));
        assert_eq!([a, b, c].map(|node| world.node(node).space(space).unwrap().objects), [1; 3]);
        world.settle();
    }
}

/// Two or three owners are damaged, never all in one change, while nodes stop, crash and are cut off.
fn shuffled(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut world, _, mut owners, writer) = fragile(seed);
    owners.shuffle(&mut random);
    let changes: Vec<_> =
        (0..2).flat_map(|_| (world.select(writer, &["order"]), saved_changes(&mut world, writer)).1).collect();
    let is_third_wiped = random.random();
    let holders = &owners[..if is_third_wiped { 2 } else { 3 }];
    for node in owners {
        if random.random_ratio(1, 3) {
            world.stop_cleanly(node);
        }
    }
    let mut losers = BTreeSet::from_iter(is_third_wiped.then_some(owners[2]));
    for change in changes {
        let count = if random.random() { 0 } else { random.random_range(1..holders.len()) };
        for node in holders.choose_multiple(&mut random, count) {
            world.spoil_record(*node, change);
            losers.insert(*node);
        }
    }
    if is_third_wiped {
        world.wipe(owners[2]);
    }
    // Whether two losses come to light together, and so close the space, is left to chance here.
    if losers.len() >= 2 {
        world.keep_opening();
    }
    for _ in 0..random.random_range(0..12) {
        let [node, other] = [(); 2].map(|()| *owners.choose(&mut random).unwrap());
        let how = *[Crash::Kill, Crash::PowerLoss, Crash::WorstPowerLoss].choose(&mut random).unwrap();
        match random.random_range(0..8) {
            0 => world.crash_for(node, how, ms(random.random_range(0..3000))),
            1 if world.is_up(node) => world.crash_after_writes(node, random.random_range(0..40), how, ms(100)),
            2 => world.separate(node, &[other]),
            3 => world.heal(),
            4 => world.stop_cleanly(node),
            _ => world.start(node),
        }
        world.run_for(ms(*[5, 50, 300, 3000, 9000].choose(&mut random).unwrap()));
    }
    world.end_faults();
    // Its fetch comes to any damage that no stream has.
    let reader = world.join(writer.space, &["order"]);
    world.settle();
    world.sync(reader);
}

#[test]
fn what_any_owner_can_read_outlasts_random_faults() {
    let seeds = std::env::var("SALVAGE_SEEDS").map_or(30, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        shuffled(seed);
    }
}

/// A copy of `node`'s disk with a damaged log, which the node has since replaced by a sound one.
fn mended_after_a_copy(copy_once_set_apart: bool) -> (World, Host, DiskCopy) {
    let (mut world, _, [node, ..], writer) = fragile(1);
    saved_changes(&mut world, writer);
    world.crash(node, Crash::Kill);
    world.spoil_last_record(node);
    if copy_once_set_apart {
        world.start(node);
        world.wait_until("the log is set apart", secs(30), |world| world.has_set_apart(node));
    }
    let copy = world.copy_disk(node);
    world.wipe(node);
    world.settle();
    world.note_mends();
    (world, node, copy)
}

#[test]
fn a_mended_node_may_set_apart_a_damaged_log_that_comes_back_from_a_copy() {
    for copy_once_set_apart in [false, true] {
        let (mut world, node, copy) = mended_after_a_copy(copy_once_set_apart);
        world.put_back(node, &copy, false);
        world.start(node);
        world.wait_until("the log is set apart", secs(30), |world| world.has_set_apart(node));
        world.settle();
    }
}

#[test]
fn a_log_that_is_set_apart_after_a_sound_copy_came_back_fails_the_check() {
    let (mut world, node, _) = mended_after_a_copy(false);
    let sound = world.copy_disk(node);
    world.put_back(node, &sound, false);
    let store = instep_store::Store::open(world.disk(node).shared(), instep_store::Config::node(0)).unwrap();
    store.set_apart(&Default::default()).unwrap();
    drop(store);
    let failure = catch_unwind(AssertUnwindSafe(|| world.start(node))).unwrap_err();
    assert!(failure.downcast_ref::<String>().unwrap().ends_with("has set apart a log that nobody harmed"));
}
