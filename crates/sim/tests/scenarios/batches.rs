//! The cluster saves or refuses a batch whole.

use instep_model::{Role, TreeId, limits::INLINE_PAYLOAD_BYTES};
use instep_replica::Target;
use instep_sim::{Crash, Options, World, ms, secs};
use instep_wire::limits::{BATCH_BYTES, BATCH_CHANGES};

use crate::{cluster, fill, link, spread_cluster};

fn create(ty: &str) -> Target {
    Target::Create(ty.parse().unwrap())
}

fn edit(object: TreeId) -> Target {
    Target::Append { object, parents: None }
}

/// New objects of two types by turns.
fn creations(count: usize) -> Vec<(Target, Option<usize>)> {
    (0..count).map(|at| (create(["order", "note"][at % 2]), None)).collect()
}

#[test]
fn a_sign_off_is_not_saved_without_the_photo_and_the_tick_of_its_batch() {
    let (mut world, space, _) = cluster(Options::large(0));
    let [tablet, office] = [(); 2].map(|()| world.join(space, &["checklist", "signoff"]));
    let checklist = fill(&mut world, tablet, "checklist", 1, None)[0];
    world.set_link(tablet, link(5.0, 60));
    let writes = vec![(edit(checklist), Some(3 << 20)), (edit(checklist), None), (create("signoff"), None)];
    let written = world.write_batch(tablet, writes).unwrap();

    // What is no part of the batch, and does not follow it, does not wait for its photo.
    let parents = Some(written[0].parents.clone());
    let beside = world.write_batch(tablet, vec![(Target::Append { object: checklist, parents }, None)]).unwrap();
    assert!(world.wait_saved(beside[0].change) < secs(1));
    world.sync(office);
    assert!(world.heads(office, written[2].object).is_empty());

    world.wait_saved(written[2].change);
    world.crash(tablet, Crash::PowerLoss);
    world.sync(office);
    assert!(world.heads(office, checklist).has(&written[1].change));
}

#[test]
fn ten_thousand_writes_are_saved_whole_whenever_a_node_or_the_writer_dies() {
    for step in 0..8 {
        let (mut world, space, owners) = cluster(Options::large(step));
        let tablet = world.join(space, &["order", "note"]);
        world.sync(tablet);
        world.set_link(tablet, link(100.0, 10));
        world.reach_only(tablet, owners[0]);
        let last = world.write_batch(tablet, creations(10_000)).unwrap().pop().unwrap().change;
        let check = |world: &World| {
            for node in owners.iter().filter(|node| world.is_up(**node)) {
                world.check_batches_at(*node, space);
            }
        };
        // First on the way up, then a little later each time from when the first owner has logged it.
        let logged = |world: &mut World| world.node(owners[0]).status().log_bytes > 1_000_000;
        world.run_until(if step < 2 { ms(60) } else { secs(10) }, logged);
        world.run_for(ms(step.saturating_sub(2) * 4));
        check(&world);
        world.crash_for(if step == 0 { tablet.host } else { owners[0] }, Crash::PowerLoss, ms(300));
        world.heal();
        while !world.is_saved(last) {
            assert!(world.now() < secs(30));
            world.run_for(ms(50));
            check(&world);
        }
        world.settle();
    }
}

#[test]
fn batches_of_more_payloads_than_a_node_asks_for_at_a_time_go_up_once() {
    for (batches, photos) in [(1, 1500), (20, 70)] {
        let (mut world, space, owners) = cluster(Options::large(3));
        let tablet = world.join(space, &["photo"]);
        world.sync(tablet);
        world.set_link(tablet, link(50.0, 60));
        for _ in 0..batches {
            _ = world.write_batch(tablet, vec![(create("photo"), Some(17_000)); photos]).unwrap();
        }
        while world.run_until(ms(500), |world| world.status(tablet).unsaved == 0).is_none() {
            assert!(world.now() < secs(30));
            for node in owners {
                world.check_batches_at(node, space);
            }
        }
        assert!(world.traffic(tablet).bytes_up < batches * photos * 18_000);
    }
}

#[test]
fn a_batch_that_a_revocation_overtakes_is_refused_whole_and_a_retry_saves_it_whole() {
    let (mut world, space, owners) = cluster(Options::large(1));
    let tablet = world.join(space, &["order", "note"]);
    world.sync(tablet);
    world.set_link(tablet, link(1.0, 60));
    let written = world.write_batch(tablet, creations(2000)).unwrap();
    world.run_for(secs(1));
    let revocation = world.grant(&[tablet], None);
    world.wait_saved(revocation);
    world.wait_until("all is refused", secs(20), |world| world.status(tablet).refused == 2000);
    assert!(written.iter().all(|it| !world.is_saved(it.change)));

    let grant = world.grant(&[tablet], Some(Role::Writer));
    world.wait_saved(grant);
    world.crash_for(tablet, Crash::PowerLoss, ms(100));
    world.run_for(ms(200));
    world.call(tablet, |replica, now| replica.retry_refused(space, now)).unwrap();
    while !world.is_saved(written[0].change) {
        assert!(world.now() < secs(60));
        world.run_for(ms(100));
        for node in owners {
            world.check_batches_at(node, space);
        }
    }
    world.settle();
}

#[test]
fn a_longer_write_than_the_limit_is_saved_as_several_batches_in_order() {
    assert_eq!(first_batch_of(BATCH_CHANGES + 100, None), BATCH_CHANGES);
}

#[test]
fn a_long_write_is_split_between_objects_so_that_a_create_only_device_has_all_saved() {
    let (mut world, space, _) = cluster(Options::large(2));
    let tablet = world.add_device(space);
    let grant = world.grant_types(tablet, &[], &["signoff"]);
    world.wait_saved(grant);
    world.select(tablet, &["signoff"]);
    world.sync(tablet);
    let sign_off = |first| [create("signoff"), Target::After(first), Target::After(first + 1)];
    let writes = (0..BATCH_CHANGES).step_by(3).flat_map(sign_off).map(|target| (target, None));
    world.write_batch(tablet, writes.collect()).unwrap();
    world.sync(tablet);
    assert_eq!(world.status(tablet).refused, 0);
}

#[test]
fn a_write_of_more_bytes_than_the_limit_is_split_there() {
    // A record has under 200 bytes besides its payload.
    let fitting = BATCH_BYTES / (INLINE_PAYLOAD_BYTES + 200)..=BATCH_BYTES / INLINE_PAYLOAD_BYTES;
    let first = first_batch_of(fitting.end() + 100, Some(INLINE_PAYLOAD_BYTES));
    assert!(fitting.contains(&first), "{first}");
}

/// Makes one write of `count` new objects, which a node must show in two steps. Returns the size of the first.
fn first_batch_of(count: usize, payload_bytes: Option<usize>) -> usize {
    let (mut world, space, owners) = cluster(Options::large(2));
    let tablet = world.join(space, &["order"]);
    world.sync(tablet);
    world.set_link(tablet, link(100.0, 10));
    let mut counts = vec![0];
    world.write_batch(tablet, vec![(create("order"), payload_bytes); count]).unwrap();
    world.wait_until("all is saved", secs(20), |world| {
        counts.push(world.node(owners[0]).space(space).unwrap().objects as usize);
        world.status(tablet).unsaved == 0 && counts.last() == Some(&count)
    });
    counts.dedup();
    let [0, first, _] = counts[..] else { panic!("shown in the steps {counts:?}") };
    first
}

#[test]
fn a_sync_never_ends_on_a_part_of_a_batch() {
    for seed in 0..20 {
        let (mut world, space, _) = spread_cluster(seed);
        let (writer, office) = (world.join(space, &["order", "note"]), world.join(space, &["order"]));
        world.sync(writer);
        world.set_link(office, link(2.0, 20));
        world.sync(office);
        let last = world.write_batch(writer, creations(300)).unwrap().pop().unwrap();
        world.run_for(ms(seed * 5));
        while world.heads(office, last.object).is_empty() {
            world.sync(office);
            world.check_batches_on(office);
        }
    }
}

#[test]
fn a_sync_that_waits_for_a_slow_disk_lets_no_new_connection_begin_a_later_batch() {
    let (mut world, space, _) = cluster(Options::large(4));
    let [writer, office] = [(); 2].map(|()| world.join(space, &["order", "note"]));
    world.sync(office);
    world.hold_jobs(office.host, Some("sync commits"));
    fill(&mut world, writer, "order", 1, None);
    assert!(world.try_sync(office, secs(1)).is_none());
    world.drop_connections(office, None);
    let written = world.write_batch(writer, creations(300)).unwrap();
    world.run_for(secs(2));
    assert!(world.is_saved(written[0].change) && world.heads(office, written[0].object).is_empty());
    world.hold_jobs(office.host, None);
    world.settle();
}

#[test]
fn a_long_batch_whose_verdict_was_lost_is_not_called_saved_again_while_one_owner_has_its_photo() {
    let (mut world, space, [a, b, c]) = cluster(Options::large(5));
    let tablet = world.join(space, &["order", "note"]);
    world.sync(tablet);
    world.set_link(tablet, link(1.0, 60));
    world.reach_only(tablet, a);
    world.leave_no_room_for_payloads(c);
    let writes = [creations(1000), vec![(create("note"), Some(2 << 20))]].concat();
    let photo = world.write_batch(tablet, writes).unwrap().pop().unwrap().change;
    while world.node(a).status().counters.saved <= 1000 {
        assert!(world.now() < secs(60));
        world.run_for(ms(5));
    }
    world.isolate(tablet);
    world.drop_connections(tablet, None);
    world.wipe(b);
    assert!(world.status(tablet).unsaved > 0 && !world.is_durable_on(photo, c));

    world.reach_only(tablet, a);
    assert_eq!(world.run_until(secs(60), |world| world.status(tablet).unsaved == 0), None);
    world.set_free_bytes(c, None);
    world.start(b);
    world.heal();
    world.settle();
}

/// The world checks that the pieces of a record leave no gap.
#[test]
fn a_batch_that_loses_an_erased_change_half_way_up_starts_again_from_its_first_byte() {
    for lead_ms in (500..4000).step_by(500) {
        let (mut world, space, _) = cluster(Options::large(1));
        let tablet = world.join(space, &["order"]);
        let object = world.create(tablet, "order").object;
        world.set_link(tablet, link(0.1, 1000));
        world.try_create(tablet, "order", Some(15_000)).unwrap();
        world.sync(tablet);
        let mut writes = vec![(Target::Append { object, parents: None }, Some(15_000))];
        writes.extend([(); 4].map(|()| (create("order"), Some(15_000))));
        let written = world.write_batch(tablet, writes).unwrap();
        world.run_for(ms(lead_ms));
        world.erase(object);
        world.wait_saved(written[4].change);
        world.settle();
        assert!(!world.is_saved(written[0].change));
    }
}
