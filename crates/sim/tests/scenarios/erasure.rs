//! Erased objects leave every file, and nothing of them comes back. [`World::settle`] searches the files.

use std::{cell::Cell, rc::Rc};

use instep_disk::Disk;
use instep_model::{ChangeId, Heads, Role, TreeId};
use instep_replica::{Error, SaveState, Target};
use instep_sim::{Crash, Host, Options, Tablet, World, ms, secs};
use instep_store::device::Store;
use instep_wire::{Finding, ToDevice, Verdict};

use crate::{
    cluster,
    deletions::{fill_up, filled, packing},
    fill, link,
    retention::{expire_all, retain},
};

pub fn erase(world: &mut World, object: TreeId) {
    let purge = world.erase(object);
    world.wait_saved(purge);
}

fn is_erased_on(world: &World, tablet: Tablet, object: TreeId) -> bool {
    matches!(world.replica(tablet).object(tablet.space, object), Err(Error::Erased(_)))
}

fn append(object: TreeId) -> Target {
    Target::Append { object, parents: None }
}

fn new_order() -> Target {
    Target::Create("order".parse().unwrap())
}

/// Saves an order with a fork, a long history and a large payload.
fn personal(world: &mut World, tablet: Tablet) -> TreeId {
    let first = world.create(tablet, "order");
    for _ in 0..12 {
        world.edit(tablet, first.object);
    }
    world.fork(tablet, &first);
    world.write_batch(tablet, vec![(append(first.object), Some(20_000)), (new_order(), None)]).unwrap();
    world.sync(tablet);
    first.object
}

#[test]
fn an_erased_object_leaves_nodes_and_tablets_that_hold_pin_skip_or_once_held_it() {
    let (mut world, space, owners) = cluster(packing(1));
    let writer = filled(&mut world, space);
    let [object, kept] = [(); 2].map(|()| personal(&mut world, writer));
    let [pinning, unpinned, narrowed, skipping] = [&[][..], &[], &["order"], &[]].map(|types| world.join(space, types));
    world.settle();
    for (tablet, object, pinned) in
        [(pinning, object, true), (unpinned, object, true), (unpinned, kept, true), (unpinned, object, false)]
    {
        world.call(tablet, |replica, now| replica.pin(space, object, pinned, now)).unwrap();
        world.settle();
    }
    world.select(narrowed, &[]);
    for host in [owners[0], writer.host, pinning.host, unpinned.host] {
        assert_ne!(world.files_with(world.disk(host), &[object]), [""; 0]);
    }
    erase(&mut world, object);
    let late = world.join(space, &["order"]);
    world.settle();
    for tablet in [writer, pinning, unpinned, narrowed, skipping, late] {
        assert!(
            is_erased_on(&world, tablet, object) && world.heads(tablet, object) == Heads::one(object.erased_head())
        );
    }
    assert!(matches!(world.try_patch(writer, append(object), None), Err(Error::Erased(_))));
    assert_eq!(world.status(unpinned).counts.present, 1);
    world.verify_disks();
}

#[test]
fn no_session_ends_and_nothing_is_compared_for_an_erasure() {
    let (mut world, space, _) = cluster(Options::small(2));
    let writer = filled(&mut world, space);
    let (object, reader) = (personal(&mut world, writer), world.join(space, &["order"]));
    world.settle();
    let before = world.traffic(reader);
    world.erase(object);
    world.wait_until("it is erased", secs(2), |world| is_erased_on(world, reader, object));
    let after = world.traffic(reader);
    assert_eq!((after.dials, after.comparisons, after.pulls), (before.dials, before.comparisons, before.pulls));
}

#[test]
fn a_late_write_is_dropped_and_the_rest_of_its_batch_is_saved() {
    for narrows in [false, true] {
        let (mut world, space, _) = cluster(Options::small(3));
        let tablet = world.join(space, &["order"]);
        let object = personal(&mut world, tablet);
        world.isolate(tablet);
        let writes =
            vec![(new_order(), None), (append(object), Some(20_000)), (new_order(), None), (append(object), None)];
        let batch = world.write_batch(tablet, writes).unwrap();
        if narrows {
            world.select(tablet, &[]);
        }
        erase(&mut world, object);
        world.settle();
        assert_eq!(Vec::from_iter(batch.iter().map(|it| world.is_saved(it.change))), [true, false, true, false]);
        assert!(!matches!(world.replica(tablet).save_state(space, batch[3].change), Ok(SaveState::Saved)));
        assert_eq!(world.status(tablet).refused, 0);
        assert!(world.list(tablet).unwrap().iter().all(|entry| !entry.pinned));
    }
}

#[test]
fn a_write_that_crosses_the_purge_on_its_way_is_not_called_saved() {
    let (mut world, space, _) = cluster(Options::small(14));
    let tablet = world.join(space, &["order"]);
    let object = personal(&mut world, tablet);
    world.set_link(tablet, link(10.0, 400));
    erase(&mut world, object);
    let batch = world.write_batch(tablet, vec![(new_order(), None), (append(object), None)]).unwrap();
    world.settle();
    assert!(world.is_saved(batch[0].change) && !world.is_saved(batch[1].change));
}

fn erase_while_a_tablet_asks_what_new_heads_cover(is_pinned: bool) {
    let (mut world, space, _) = cluster(Options::small(20));
    let [office, crew] = [(); 2].map(|()| world.join(space, &["order"]));
    let object = world.create(office, "order").object;
    world.settle();
    // The crew never hears that its edit is saved.
    world.set_link(crew, link(10.0, 400));
    let edit = world.edit(crew, object);
    world.call(crew, |replica, now| replica.pin(space, object, is_pinned, now)).unwrap();
    world.select(crew, &[]);
    world.wait_until("the office has it", secs(10), |world| world.heads(office, object).has(&edit));
    world.crash(crew, Crash::Kill);
    let child = world.edit(office, object);
    world.wait_saved(child);

    let are_heads_sent = Rc::new(Cell::new(false));
    let noted = are_heads_sent.clone();
    world.intercept(crew, move |message| match message {
        ToDevice::Feed { batch, .. } if !batch.is_empty() => noted.set(true),
        _ => {}
    });
    world.start(crew);
    world.wait_until("the heads are on their way", secs(10), |_| are_heads_sent.get());
    erase(&mut world, object);
    world.wait_until("it is erased", secs(10), |world| {
        assert_eq!((world.heads(crew, object).len(), world.status(crew).refused), (1, 0));
        is_erased_on(world, crew, object)
    });
    world.settle();
}

#[test]
fn an_edit_is_not_set_beside_its_child_if_the_object_is_erased_while_the_tablet_asks_about_them() {
    erase_while_a_tablet_asks_what_new_heads_cover(true);
}

#[test]
fn nor_is_it_listed_as_having_lost_its_parent() {
    erase_while_a_tablet_asks_what_new_heads_cover(false);
}

#[test]
fn a_refused_write_leaves_its_list() {
    let (mut world, space, _) = cluster(Options::small(4));
    let tablet = world.join(space, &["order"]);
    let object = personal(&mut world, tablet);
    world.isolate(tablet);
    let batch = world.write_batch(tablet, vec![(new_order(), None), (append(object), Some(20_000))]).unwrap();
    let demotion = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(demotion);
    world.settle();
    assert_eq!(world.status(tablet).refused, 2);
    world.grant(&[tablet], Some(Role::Writer));
    erase(&mut world, object);
    world.settle();
    assert_eq!(world.status(tablet).refused, 1);
    world.call(tablet, |replica, now| replica.retry_refused(space, now)).unwrap();
    world.wait_saved(batch[0].change);
}

#[test]
fn a_tablet_drops_no_write_on_a_nodes_word_alone() {
    let (mut world, space, owners) = cluster(Options::small(5));
    let tablet = world.join(space, &["order"]);
    let object = personal(&mut world, tablet);
    for node in &owners[1..] {
        world.crash(*node, Crash::Kill);
    }
    let write: ChangeId = world.edit(tablet, object);
    world.intercept(tablet, |message| {
        if let ToDevice::Verdicts { verdicts, .. } = message {
            for (_, verdict) in verdicts {
                *verdict = Verdict::Gone;
            }
        }
    });
    world.run_for(secs(30));
    assert_eq!(world.status(tablet).unsaved, 1);
    world.settle();
    assert!(world.is_saved(write));
}

#[test]
fn neither_a_key_nor_a_name_brings_an_erased_object_back() {
    let (mut world, space, _) = cluster(Options::small(6));
    let [tablet, away] = [(); 2].map(|()| world.join(space, &["order"]));
    world.settle();
    world.isolate(away);
    let form = world.plan_keyed(vec![(new_order(), None)]);
    world.write_keyed(tablet, &form).unwrap();
    world.put_named(tablet, "order", "K-17", r#"{"first of its rows":"Ann Smith"}"#).unwrap();
    world.sync(tablet);
    for entry in world.list(tablet).unwrap() {
        erase(&mut world, entry.id);
    }
    let late = world.put_named(away, "order", "K-17", r#"{"second of its rows":"Ann Smith"}"#).unwrap().unwrap();
    world.settle();
    assert!(!world.is_saved(late.change) && is_erased_on(&world, away, late.object));
    assert!(matches!(world.write_keyed(tablet, &form), Err(Error::Erased(_))));
    assert!(matches!(world.put_named(away, "order", "K-17", "{}"), Err(Error::Erased(_))));
}

#[test]
fn a_sync_ends_although_what_it_waits_for_is_erased_meanwhile() {
    for wait_ms in [0, 60, 120, 300, 600, 900, 1500, 2500] {
        let (mut world, space, _) = cluster(Options::large(7));
        let writer = world.join(space, &["order"]);
        let objects =
            [fill(&mut world, writer, "order", 3, Some(60_000)), fill(&mut world, writer, "order", 30, Some(5000))];
        let reader = world.join(space, &[]);
        world.sync(reader);
        world.set_link(reader, link(1.0, 100));
        world.select(reader, &["order"]);
        let sync = world.start_sync(reader).unwrap();
        world.run_for(ms(wait_ms));
        for object in objects.concat().into_iter().step_by(2) {
            world.erase(object);
        }
        world.wait_until("the sync ends", secs(15), |world| world.has_synced(reader, sync));
        world.settle();
    }
}

/// What is written during a sync has it pause the feed, which is the only way for the erased head to come.
#[test]
fn a_sync_that_has_paused_the_feed_does_not_wait_for_what_is_erased() {
    for (count, bytes) in [(1, 3_000_000), (200, 15_000)] {
        let (mut world, space, _) = cluster(Options::large(15));
        let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
        world.settle();
        world.set_link(reader, link(1.0, 100));
        fill(&mut world, writer, "order", 1, Some(500_000));
        let sync = world.start_sync(reader).unwrap();
        world.run_for(ms(400));
        let writes = (0..count).map(|at: usize| (at.checked_sub(1).map_or(new_order(), Target::After), Some(bytes)));
        let object = world.write_batch(writer, writes.collect()).unwrap()[0].object;
        world.run_for(secs(7));
        fill(&mut world, writer, "order", 1, Some(20_000));
        erase(&mut world, object);
        world.wait_until("the sync ends", secs(8), |world| world.has_synced(reader, sync));
        world.settle();
    }
}

#[test]
fn nothing_comes_back_from_an_absent_owner_an_old_disk_or_an_old_tablet() {
    let (mut world, space, [old, wiped, absent]) = cluster(packing(8));
    let tablet = filled(&mut world, space);
    world.crash(absent, Crash::Kill);
    let object = personal(&mut world, tablet);
    world.isolate(tablet);
    let late = world.edit(tablet, object);
    world.run_for(secs(2));
    let backups = [old, tablet.host].map(|host| (host, world.disk(host).snapshot()));
    erase(&mut world, object);
    world.reconnect(tablet);
    world.wait_until_erased();
    world.settle();
    world.wipe(wiped);
    world.settle();
    for (host, backup) in backups {
        world.restore(host, &backup, false);
        world.settle();
    }
    assert!(is_erased_on(&world, tablet, object) && !world.is_saved(late));
    world.verify_disks();
}

#[test]
fn a_tablet_brings_an_erasure_back_to_a_cluster_that_has_lost_it() {
    let (mut world, space, _) = cluster(Options::small(9));
    let [writer, away] = [(); 2].map(|()| world.join(space, &["order"]));
    let object = personal(&mut world, writer);
    world.settle();
    let backup = world.back_up_cluster();
    let younger = personal(&mut world, writer);
    world.settle();
    world.crash(away, Crash::Kill);
    for object in [object, younger] {
        erase(&mut world, object);
    }
    world.wait_until_erased();
    world.restore_cluster(&backup);
    world.settle();
    assert!([object, younger].iter().all(|object| is_erased_on(&world, away, *object)));
}

#[test]
fn a_new_owner_copies_a_space_while_objects_are_erased() {
    for seed in 0..6 {
        let (mut world, space, owners) = cluster(packing(seed));
        let tablet = filled(&mut world, space);
        let objects = [(); 6].map(|()| personal(&mut world, tablet));
        world.change_map(true, Some(owners[0]));
        for object in objects {
            world.erase(object);
            world.run_for(ms(1 << seed));
        }
        world.settle();
        world.verify_disks();
    }
}

#[test]
fn a_purge_that_comes_in_a_copy_takes_what_the_node_had_of_the_space_before() {
    let options =
        Options { segment_bytes: Some(1 << 20), scrub_trees_per_s: Some(0), has_parity: false, ..packing(16) };
    let (mut world, large, _) = cluster(options);
    // Beside this one, what moves away is too little of a file to have it written again.
    let writer = world.join(large, &["order"]);
    fill(&mut world, writer, "order", 100, Some(3000));
    let objects = [(); 10].map(|()| {
        let space = world.create_space();
        let tablet = world.join(space, &["order"]);
        (space, fill(&mut world, tablet, "order", 1, None)[0])
    });
    let new = world.change_map(true, None);
    world.wait_until("the spaces have moved", secs(60), World::is_map_in_force);
    world.run_for(secs(10));
    let has_left = |space, node: &Host| Some(*node) != new && !world.owners(space).contains(node);
    let former_owner = |space| world.owners(large).into_iter().find(|node| has_left(space, node));
    let (former, object) = objects.iter().find_map(|(space, object)| Some((former_owner(*space)?, *object))).unwrap();
    erase(&mut world, object);
    world.run_for(secs(10));
    assert_ne!(world.files_with(world.disk(former), &[object]), [""; 0]);
    world.change_map(false, new);
    world.wait_until("the spaces have come back", secs(60), World::is_map_in_force);
    world.wait_until_erased();
}

#[test]
fn a_crash_at_any_write_of_wiping_loses_nothing_and_wipes_all_the_same() {
    for is_node in [false, true] {
        for writes in 0.. {
            let (mut world, space, owners) =
                cluster(Options { segment_bytes: Some(12_000), scrub_trees_per_s: Some(0), ..packing(10) });
            let tablet = world.join(space, &["order"]);
            let [object, _] = [(); 2].map(|()| personal(&mut world, tablet));
            let victim = if is_node { owners[0] } else { tablet.host };
            let (starts, how) =
                (world.starts(victim), [Crash::Kill, Crash::PowerLoss, Crash::WorstPowerLoss][writes % 3]);
            world.run_for(secs(3));
            world.crash_after_writes(victim, writes as u64, how, ms(10));
            erase(&mut world, object);
            world.wait_until_erased();
            if world.starts(victim) == starts {
                assert!(writes > 15, "only {writes} writes");
                break;
            }
            world.settle();
            assert_eq!(world.verify_disk(victim), [""; 0]);
        }
    }
}

/// The first erasure moves the type to a new file. The commits still have the second object for the old one.
#[test]
fn a_power_cut_while_wiping_brings_back_no_file_in_which_a_later_erasure_would_not_look() {
    for writes in 0.. {
        let (mut world, space, _) = cluster(Options { overlay_bytes: Some(2 << 20), ..packing(10) });
        let (writer, tablet) = (world.join(space, &["order"]), world.join(space, &[]));
        let [unpinned, second] = [(); 2].map(|()| world.create(writer, "order").object);
        world.settle();
        for (object, is_pinned) in [(unpinned, true), (second, true), (unpinned, false)] {
            world.call(tablet, |replica, now| replica.pin(space, object, is_pinned, now)).unwrap();
            world.sync(tablet);
        }
        let starts = world.starts(tablet.host);
        world.crash_after_writes(tablet, writes, Crash::PowerLoss, ms(10));
        erase(&mut world, unpinned);
        world.wait_until_erased();
        world.run_for(secs(10));
        if world.starts(tablet.host) == starts {
            assert!(writes > 10, "only {writes} writes");
            break;
        }
        erase(&mut world, second);
        world.settle();
    }
}

/// Damage to both copies of the metadata can bring back an earlier selection, under which no purge is fetched.
#[test]
fn a_history_that_is_held_but_not_wanted_goes_when_its_object_is_erased() {
    let (mut world, space, _) = cluster(packing(10));
    let (writer, tablet) = (world.join(space, &["order"]), world.join(space, &[]));
    let [object, _] = [(); 2].map(|()| world.create(writer, "order").object);
    world.sync(writer);
    let open = |world: &World| Store::open(world.disk(tablet).shared(), instep_store::Config::device(0)).unwrap();
    let key = [b"s", &space.0[..]].concat();
    world.sync(tablet);
    world.crash(tablet, Crash::Kill);
    let earlier = open(&world).meta(&key).unwrap().expect("the space is joined");
    world.start(tablet);
    world.select(tablet, &["order"]);
    world.sync(tablet);
    world.crash(tablet, Crash::Kill);
    world.note_corruption(tablet.host);
    let mut store = open(&world);
    store.put_meta(&key, &earlier).unwrap();
    store.commit_durably().unwrap();
    drop(store);
    erase(&mut world, object);
    world.start(tablet);
    world.wait_until_erased();
}

const MARKER: &str = "Ann Smith, 12 Larch Road, Wells";

fn files_with_marker(world: &World, tablet: Tablet) -> Vec<String> {
    let disk = world.disk(tablet).snapshot();
    let has_it = |path: &String| memchr::memmem::find(&disk.read(path).unwrap().unwrap(), MARKER.as_bytes()).is_some();
    disk.files().into_iter().map(|(path, _)| path).filter(has_it).collect()
}

#[test]
fn a_dictionary_that_was_learnt_from_an_erased_object_goes_and_nothing_is_fetched_again() {
    for crashes_after in [None, Some(5), Some(20), Some(40), Some(60)] {
        let (mut world, space, _) = cluster(Options { overlay_bytes: Some(2 << 20), ..Options::large(11) });
        let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
        let object = world.create(writer, "order").object;
        for turn in 0..1500 {
            world.patch(writer, object, None, format!(r#"{{"visit":{turn},"to the customer":"{MARKER}"}}"#));
            world
                .try_patch(writer, new_order(), Some(format!(r#"{{"number":{turn},"state":"waiting for parts"}}"#)))
                .unwrap();
            world.run_for(ms(1));
        }
        world.settle();
        assert_ne!(files_with_marker(&world, reader), [""; 0]);
        let before = world.traffic(reader).bytes_down;
        if let Some(writes) = crashes_after {
            world.crash_after_writes(reader, writes, Crash::PowerLoss, ms(10));
        }
        erase(&mut world, object);
        world.run_for(secs(60));
        assert_eq!(files_with_marker(&world, reader), [""; 0]);
        assert!(world.traffic(reader).bytes_down < before + 10_000);
        world.check_device(reader);
        assert_eq!(world.verify_disk(reader), [""; 0]);
    }
}

#[test]
fn on_full_disks_an_operator_can_erase_and_gets_room_back() {
    let (mut world, space, owners) = cluster(Options { segment_bytes: Some(500_000), ..Options::large(12) });
    for node in owners {
        world.set_free_bytes(node, Some(12 << 20));
    }
    let writer = world.join(space, &["order"]);
    let objects = fill(&mut world, writer, "order", 150, Some(15_000));
    fill_up(&mut world, writer);
    let waiting = world.create(writer, "order").change;
    for object in objects {
        world.erase(object);
    }
    world.wait_saved(waiting);
    world.wait_until_erased();
    world.settle();
}

#[test]
fn a_tablet_without_room_for_a_copy_drops_the_type_and_fetches_it_again() {
    let (mut world, space, _) = cluster(Options::large(13));
    let [writer, tablet] = [(); 2].map(|()| world.join(space, &["order"]));
    let objects = fill(&mut world, writer, "order", 100, Some(15_000));
    world.settle();
    // Now the tablet cannot know that the object's history is all that it has of it.
    world.select(tablet, &[]);
    world.select(tablet, &["order"]);
    world.settle();
    world.erase(objects[0]);
    // The disk has to fill before the wiping begins, which is sooner than `wait_until` looks again.
    let limit = world.now() + secs(5);
    while !is_erased_on(&world, tablet, objects[0]) {
        assert!(world.now() < limit, "it is not erased");
        world.run_for(ms(1) / 100);
    }
    world.set_free_bytes(tablet, Some(200_000));
    let before = world.traffic(tablet).bytes_down;
    world.run_for(secs(60));
    world.wait_until_erased();
    world.settle();
    assert!(world.traffic(tablet).bytes_down > before + 1_000_000);
}

#[test]
fn a_tablet_whose_disk_is_full_erases_all_the_same_and_saves_the_rest_of_a_batch() {
    for (has_quota, restarts) in [(false, false), (false, true), (true, false)] {
        let (mut world, space, _) = cluster(Options { reserve_bytes: None, ..Options::small(17) });
        let [writer, tablet] = [(); 2].map(|()| world.join(space, &["order"]));
        let [held, written] = [(); 2].map(|()| personal(&mut world, writer));
        world.sync(tablet);
        world.isolate(tablet);
        let batch = world.write_batch(tablet, vec![(new_order(), None), (append(written), None)]).unwrap();
        world.run_for(secs(3));
        if has_quota {
            world.set_quota(tablet, 0);
        } else {
            world.set_free_bytes(tablet, Some(0));
        }
        fill(&mut world, writer, "order", 200, Some(3000));
        erase(&mut world, written);
        if restarts {
            world.crash(tablet, Crash::Kill);
            world.start(tablet);
        }
        world.reconnect(tablet);
        world.wait_until("the rest is saved", secs(60), |world| world.is_saved(batch[0].change));
        erase(&mut world, held);
        world.wait_until_erased();
        assert!(is_erased_on(&world, tablet, held) && is_erased_on(&world, tablet, written));
        assert!(world.status(tablet).counts.present < 100, "the disk has stayed full");
        world.settle();
    }
}

/// A tablet that has all orders, on a disk with room for heads alone.
fn on_a_short_disk(seed: u64) -> (World, [Tablet; 2], Vec<TreeId>) {
    let (mut world, space, _) = cluster(Options { reserve_bytes: None, ..Options::large(seed) });
    let [writer, tablet] = [(); 2].map(|()| world.join(space, &["order"]));
    let objects = fill(&mut world, writer, "order", 300, Some(15_000));
    world.settle();
    world.set_free_bytes(tablet, Some(500_000));
    world.run_for(secs(5));
    (world, [writer, tablet], objects)
}

#[test]
fn a_tablet_whose_disk_is_short_but_not_full_erases_too() {
    let (mut world, [_, tablet], objects) = on_a_short_disk(31);
    erase(&mut world, objects[0]);
    world.wait_until("it is erased", secs(20), |world| is_erased_on(world, tablet, objects[0]));
    world.wait_until_erased();
}

#[test]
fn a_copy_that_fits_a_short_disk_is_not_crowded_out_by_its_own_commits() {
    let (mut world, space, _) =
        cluster(Options { reserve_bytes: None, overlay_bytes: Some(8 << 20), ..Options::large(33) });
    let [writer, tablet] = [(); 2].map(|()| world.join(space, &["order"]));
    let objects = fill(&mut world, writer, "order", 400, Some(15_000));
    world.settle();
    // The type then has strays, so an erasure has it copied.
    world.select(tablet, &[]);
    world.select(tablet, &["order"]);
    world.settle();
    world.call(tablet, |replica, _| {
        replica.store_mut().flush_next();
        replica.store_mut().commit().unwrap();
    });
    world.run_for(secs(5));
    world.set_free_bytes(tablet, Some(10 << 20));
    let before = world.traffic(tablet).bytes_down;
    erase(&mut world, objects[0]);
    world.run_for(secs(60));
    assert_eq!(world.status(tablet).counts.pending, 0);
    assert!(world.traffic(tablet).bytes_down < before + 100_000, "the type was dropped");
    world.wait_until_erased();
}

#[test]
fn narrowing_on_a_short_disk_keeps_the_pinned_object_although_the_type_is_wiped() {
    let (mut world, [writer, tablet], objects) = on_a_short_disk(32);
    world.call(tablet, |replica, now| replica.pin(tablet.space, objects[0], true, now)).unwrap();
    world.create(writer, "order");
    world.wait_until("an object is pending", secs(20), |world| world.status(tablet).counts.pending == 1);
    world.isolate(tablet);
    world.select(tablet, &[]);
    world.run_for(secs(60));
    assert_eq!(world.status(tablet).counts.pending, 0);
    world.settle();
}

#[test]
fn the_status_counts_an_object_as_the_list_shows_it_while_its_purge_is_ahead_of_the_feed() {
    let (mut world, space, _) = cluster(Options { reserve_bytes: None, ..Options::small(19) });
    let [writer, tablet] = [(); 2].map(|()| world.join(space, &["order"]));
    let object = personal(&mut world, writer);
    world.sync(tablet);
    world.set_free_bytes(tablet, Some(0));
    fill(&mut world, writer, "order", 200, Some(3000));
    erase(&mut world, object);
    world.wait_until("it is erased", secs(60), |world| is_erased_on(world, tablet, object));
    assert_eq!(world.heads(tablet, object), Heads::one(object.erased_head()));
    world.check_device(tablet);
}

fn return_after_an_erasure_and_an_expiry(are_nodes_refilled: bool) {
    for kills_after_ms in [None, Some(20), Some(40), Some(60), Some(100)] {
        let (mut world, space, owners) = cluster(packing(18));
        let tablet = world.join(space, &["order"]);
        retain(&mut world, space, "order", true);
        world.sync(tablet);
        let [erased, expired] = [(); 2].map(|()| personal(&mut world, tablet));
        world.isolate(tablet);
        let late = world.write_batch(tablet, vec![(append(erased), Some(20_000)), (append(expired), None)]).unwrap();
        erase(&mut world, erased);
        expire_all(&mut world, space);
        world.run_for(secs(10));
        world.crash(tablet, Crash::Kill);
        for node in owners.into_iter().filter(|_| are_nodes_refilled) {
            world.wipe(node);
            world.start(node);
            world.run_for(secs(10));
            world.note_recovery();
        }
        world.reconnect(tablet);
        world.start(tablet);
        if let Some(after_ms) = kills_after_ms {
            world.run_for(ms(after_ms));
            world.crash(tablet, Crash::Kill);
            world.start(tablet);
        }
        world.sync(tablet);
        if are_nodes_refilled {
            assert!(matches!(world.replica(tablet).save_state(space, late[0].change), Ok(SaveState::Refused(_))));
            assert!(!world.files_with(world.disk(tablet), &[erased]).is_empty());
            world.wait_until_erased();
            world.call(tablet, |replica, _| replica.discard_refused(space, late[0].change)).unwrap();
        }
        world.wait_until("the erased write leaves the list", secs(60), |world| world.status(tablet).refused == 1);
        world.run_for(secs(30));
        assert_eq!(world.files_with(world.disk(tablet), &[erased]), [""; 0]);
        assert!(matches!(world.replica(tablet).save_state(space, late[1].change), Ok(SaveState::Refused(_))));
        world.settle();
    }
}

#[test]
fn tables_are_wiped_when_an_object_expires_that_was_only_in_the_outbox() {
    let (mut world, space, _) = cluster(packing(18));
    let tablet = world.join(space, &["order"]);
    retain(&mut world, space, "order", true);
    world.sync(tablet);
    world.isolate(tablet);
    world.create(tablet, "order");
    let other = world.join(space, &["order"]);
    world.sync(other);
    personal(&mut world, other);
    expire_all(&mut world, space);
    world.run_for(secs(10));
    world.crash(tablet, Crash::Kill);
    world.reconnect(tablet);
    world.start(tablet);
    world.sync(tablet);
    assert_ne!(world.replica(tablet).last_erasure(space).unwrap(), 0);
}

#[test]
fn the_refused_list_gives_up_an_object_that_was_never_saved_and_was_erased_before_it_expired() {
    let (mut world, space, _) = cluster(packing(18));
    let tablet = world.join(space, &["order"]);
    retain(&mut world, space, "order", true);
    world.sync(tablet);
    world.isolate(tablet);
    let object = world.create(tablet, "order").object;
    refuse_the_write(&mut world, tablet);
    world.isolate(tablet);
    erase(&mut world, object);
    expire_all(&mut world, space);
    world.reconnect(tablet);
    world.sync(tablet);
    world.wait_until("it leaves the list", secs(60), |world| world.status(tablet).refused == 0);
}

#[test]
fn an_erasure_that_comes_after_the_expiry_is_not_saved_and_drops_no_write() {
    let (mut world, space, _) = cluster(packing(18));
    let tablet = world.join(space, &["order"]);
    retain(&mut world, space, "order", true);
    world.sync(tablet);
    let object = personal(&mut world, tablet);
    world.isolate(tablet);
    world.edit(tablet, object);
    expire_all(&mut world, space);
    let purge = world.erase(object);
    world.run_for(secs(5));
    world.reconnect(tablet);
    world.settle();
    assert_eq!((world.is_saved(purge), world.status(tablet).refused), (false, 1));
}

#[test]
fn the_refused_list_gives_up_what_was_erased_before_it_expired_and_keeps_what_has_only_expired() {
    return_after_an_erasure_and_an_expiry(false);
}

/// A limit: the purge has expired with its period, so no node can show it.
#[test]
fn after_the_nodes_have_been_refilled_that_write_stays_on_the_list_until_it_is_discarded() {
    return_after_an_erasure_and_an_expiry(true);
}

/// A tablet has a write to an object that it now skips. It gets the object's erased head, and its node cannot find the purge.
fn with_the_erased_head_alone(is_refused: bool) -> (World, Tablet, TreeId, ChangeId) {
    let (mut world, space, _) = cluster(Options::small(19));
    let tablet = world.join(space, &["order"]);
    let object = personal(&mut world, tablet);
    world.isolate(tablet);
    let change = world.edit(tablet, object);
    world.select(tablet, &[]);
    if is_refused {
        refuse_the_write(&mut world, tablet);
        world.isolate(tablet);
    }
    send_the_erased_head_alone(&mut world, tablet, object);
    (world, tablet, object, change)
}

fn send_the_erased_head_alone(world: &mut World, tablet: Tablet, object: TreeId) {
    erase(world, object);
    world.intercept(tablet, |message| {
        if let ToDevice::LookedUp { finding, .. } = message {
            *finding = Finding::Unknown;
        }
    });
    world.drop_connections(tablet, None);
    world.reconnect(tablet);
    world.wait_until("it has the head", secs(60), |world| is_erased_on(world, tablet, object));
    world.run_for(secs(5));
}

fn refuse_the_write(world: &mut World, tablet: Tablet) {
    let revocation = world.grant(&[tablet], None);
    world.wait_saved(revocation);
    world.reconnect(tablet);
    world.wait_until("it is refused", secs(30), |world| world.status(tablet).refused == 1);
    world.grant(&[tablet], Some(Role::Writer));
}

#[test]
fn an_unsaved_or_refused_write_cannot_be_read_once_its_object_is_erased() {
    for is_refused in [false, true] {
        let (world, tablet, object, change) = with_the_erased_head_alone(is_refused);
        assert!(matches!(world.replica(tablet).payload(tablet.space, object, change), Err(Error::Erased(_))));
    }
}

#[test]
fn a_tablet_asks_again_for_a_purge_that_its_node_could_not_find() {
    let (mut world, tablet, ..) = with_the_erased_head_alone(true);
    world.intercept(tablet, |_| {});
    world.wait_until_erased();
}

#[test]
fn a_write_that_is_refused_after_a_restart_before_the_purge_is_wiped() {
    let (mut world, tablet, ..) = with_the_erased_head_alone(false);
    world.crash(tablet, Crash::Kill);
    world.intercept(tablet, |_| {});
    world.isolate(tablet);
    world.start(tablet);
    refuse_the_write(&mut world, tablet);
    world.wait_until_erased();
}

#[test]
fn so_is_a_creation_that_was_refused_for_certain() {
    let (mut world, space, _) = cluster(Options::small(19));
    let tablet = world.join(space, &["order"]);
    world.settle();
    world.isolate(tablet);
    world.drop_connections(tablet, None);
    world.run_for(secs(1));
    let created = world.create(tablet, "order");
    world.select(tablet, &[]);
    refuse_the_write(&mut world, tablet);
    world.settle();
    assert!(world.is_refused_for_certain(created.change));
    send_the_erased_head_alone(&mut world, tablet, created.object);
    world.crash(tablet, Crash::Kill);
    world.intercept(tablet, |_| {});
    world.start(tablet);
    world.wait_until_erased();
}

#[test]
fn half_a_payload_goes_with_the_pin_of_its_object() {
    let (mut world, space, _) = cluster(Options::large(20));
    let [writer, tablet] = [&["order"][..], &[]].map(|types| world.join(space, types));
    let object = fill(&mut world, writer, "order", 1, Some(3_000_000))[0];
    world.sync(tablet);
    world.set_link(tablet, link(1.0, 100));
    world.call(tablet, |replica, now| replica.pin(space, object, true, now)).unwrap();
    world.run_for(secs(15));
    world.isolate(tablet);
    world.crash(tablet, Crash::Kill);
    world.start(tablet);
    world.run_for(secs(1));
    assert_ne!(world.files_with(world.disk(tablet), &[object]), [""; 0]);
    world.call(tablet, |replica, now| replica.pin(space, object, false, now)).unwrap();
    erase(&mut world, object);
    world.settle();
}

#[test]
fn a_former_owner_that_was_away_keeps_and_counts_its_copy_until_enough_owners_are_current() {
    let (mut world, first, owners) = cluster(packing(11));
    let spaces = Vec::from_iter(std::iter::once(first).chain((0..5).map(|_| world.create_space())));
    let objects = Vec::from_iter(spaces.iter().map(|space| {
        let tablet = world.join(*space, &["order"]);
        (*space, personal(&mut world, tablet))
    }));
    world.settle();
    let absent = owners[0];
    world.crash(absent, Crash::Kill);
    world.change_map(true, None);
    world.run_for(secs(90));
    world.settle();
    let moved = Vec::from_iter(objects.into_iter().filter(|(space, _)| !world.owners(*space).contains(&absent)));
    let (_, object) = moved[0];
    erase(&mut world, object);
    world.run_for(secs(60));
    assert_ne!(world.files_with(world.disk(absent), &[object]), [""; 0]);
    assert_eq!(world.node(absent).status().former_spaces, moved.len() as u64);

    let [owner, second, _] = world.owners(moved[0].0);
    world.isolate(owner);
    world.isolate(second);
    world.run_for(secs(20));
    world.tell_of_owners(absent);
    world.run_for(secs(60));
    assert_ne!(world.files_with(world.disk(absent), &[object]), [""; 0], "one owner cannot tell what it lacks");
    world.reconnect(second);
    world.run_for(secs(20));
    world.tell_of_owners(absent);
    world.wait_until_freed(&[absent], moved[0].0);
    world.reconnect(owner);
    world.run_for(secs(20));
    world.tell_of_owners(absent);
    world.run_for(secs(10));
    assert_eq!(world.node(absent).status().former_spaces, 0);
    world.change_map(false, world.nodes().last().copied());
    world.settle();
    world.verify_disks();
}

/// A tablet whose metadata has a dictionary with the `MARKER`, which it has learnt from the object.
fn with_a_dictionary(retains: bool) -> (World, Tablet, TreeId) {
    let (mut world, space, _) = cluster(Options { overlay_bytes: Some(2 << 20), ..Options::large(11) });
    let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
    if retains {
        retain(&mut world, space, "order", true);
        world.sync(writer);
    }
    let object = world.create(writer, "order").object;
    for turn in 0..600 {
        world.patch(writer, object, None, format!(r#"{{"visit":{turn},"to the customer":"{MARKER}"}}"#));
        world
            .try_patch(writer, new_order(), Some(format!(r#"{{"number":{turn},"state":"waiting for parts"}}"#)))
            .unwrap();
        world.run_for(ms(1));
    }
    world.settle();
    // Narrowing any type flushes the index.
    world.select(reader, &["order", "photo"]);
    world.create(reader, "photo");
    world.sync(reader);
    world.select(reader, &["order"]);
    world.run_for(secs(5));
    assert!(files_with_marker(&world, reader).iter().any(|path| path.contains("meta")));
    (world, reader, object)
}

#[test]
fn the_dictionary_of_an_expired_period_leaves_the_files() {
    let (mut world, tablet, _) = with_a_dictionary(true);
    expire_all(&mut world, tablet.space);
    world.run_for(secs(60));
    assert_eq!(files_with_marker(&world, tablet), [""; 0]);
}

#[test]
fn so_does_the_dictionary_of_a_type_that_damage_has_taken_out_of_the_catalog() {
    let (mut world, tablet, object) = with_a_dictionary(false);
    world.crash(tablet, Crash::Kill);
    world.note_corruption(tablet.host);
    let (disk, entry) = (world.disk(tablet), [&tablet.space.0[..], b"\x05order"].concat());
    for (path, _) in disk.files().into_iter().filter(|(path, _)| path.contains("meta")) {
        if let Some(at) = memchr::memmem::find(&disk.read(&path).unwrap().unwrap(), &entry) {
            disk.flip_byte(&path, at as u64);
        }
    }
    world.start(tablet);
    world.run_for(secs(30));
    erase(&mut world, object);
    world.run_for(secs(60));
    assert_eq!(files_with_marker(&world, tablet), [""; 0]);
}

#[test]
fn a_write_that_0_9_0_has_failed_to_wipe_goes_at_the_next_opening() {
    let (mut world, space, _) = cluster(Options::large(1));
    let tablet = world.join(space, &["order"]);
    let order = world.create(tablet, "order").object;
    world.sync(tablet);
    world.erase(order);
    world.settle();
    // That release took such a write out of the outbox, and left it in a run of the metadata.
    let (key, text) = (b"r", b"a customer's name");
    world.call(tablet, |replica, _| {
        let store = replica.store_mut();
        store.put_meta(key, text).and_then(|()| store.commit()).unwrap();
        store.store_outbox_as_before_format_6().unwrap();
        store.remove_meta(key).and_then(|()| store.commit_durably()).unwrap();
    });
    world.crash(tablet, Crash::Kill);
    let has_text = |world: &mut World| {
        world.disk(tablet).snapshot().any_durable(|_, bytes| bytes.windows(text.len()).any(|part| part == text))
    };
    assert!(has_text(&mut world));
    world.start(tablet);
    world.run_for(secs(30));
    assert!(!has_text(&mut world));
    assert!(!world.call(tablet, |replica, _| replica.store_mut().may_have_earlier_outbox()), "it is done once");
}
