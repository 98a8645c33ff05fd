//! A payload is given up only if no owner has it, and then it holds nothing up, and devices bring it back.

use std::{cell::Cell, rc::Rc};

use instep_disk::Disk;
use instep_model::{NodeIndex, Role};
use instep_node::{Wait, WaitCause};
use instep_replica::Problem;
use instep_sim::{Crash, Host, Options, World, secs};
use instep_wire::ToDevice;

use super::{MB, READING, copies, payload_files, restart, saved_photo, wait_ready};
use crate::cluster;

fn restore_without_payloads(world: &mut World, owners: [Host; 3]) {
    let backups = world.back_up_cluster();
    for disk in &backups {
        for path in &payload_files(disk) {
            disk.remove(path).unwrap();
        }
    }
    world.restore_cluster(&backups);
    wait_ready(world, &owners);
}

/// Three owners, and a photo that none of them has, nor any device.
fn with_a_lost_photo(seed: u64) -> (World, [Host; 3]) {
    let (mut world, space, owners) = cluster(Options { pledge_after: Some(secs(2)), ..Options::large(seed) });
    let camera = world.join(space, &["photo", "order"]);
    saved_photo(&mut world, camera, 20_000);
    world.select(camera, &["order"]);
    world.settle();
    restore_without_payloads(&mut world, owners);
    (world, owners)
}

#[test]
fn no_run_of_denials_resets_and_silences_gives_up_a_payload_that_a_holder_has() {
    let (mut world, space, [a, b, c]) = cluster(Options::large(4));
    let camera = world.join(space, &["photo"]);
    world.leave_no_room_for_payloads(c);
    let change = saved_photo(&mut world, camera, 5 * MB);
    world.crash(camera, Crash::Kill);
    world.hold_jobs(b, READING);
    world.wipe(a);
    world.start(a);
    for _ in 0..600 {
        world.run_for(secs(1));
        world.drop_connections(a, Some(c));
        assert!(!world.node(a).status().ready);
    }
    world.hold_jobs(b, None);
    wait_ready(&mut world, &[a]);
    assert!(world.is_durable_on(change, a));
}

#[test]
fn any_member_brings_back_the_payloads_that_a_restored_cluster_lacks() {
    let (mut world, space, owners) = cluster(Options::large(5));
    let [camera, office, idle] = [["photo"], ["photo"], ["order"]].map(|types| world.join(space, &types));
    let photos = Vec::from_iter((0..40).map(|_| saved_photo(&mut world, camera, 20_000)));
    let demotion = world.grant(&[office], Some(Role::Reader));
    world.wait_saved(demotion);
    world.settle();
    world.crash(camera, Crash::Kill);
    world.isolate(office);
    restore_without_payloads(&mut world, owners);

    // A device that has none of them is asked once by each owner that it connects to.
    let named = Rc::new(Cell::new(0));
    let counter = named.clone();
    world.intercept(idle, move |message| {
        if let ToDevice::Sought { keys, .. } = message {
            counter.set(counter.get() + keys.len());
        }
    });
    world.run_for(secs(120));
    assert!((photos.len()..=owners.len() * photos.len()).contains(&named.get()), "{named:?}");
    world.reconnect(office);
    world.wait_until("all are back", secs(60), |world| photos.iter().all(|it| copies(world, *it, &owners) == 3));
    world.settle();
}

#[test]
fn a_lost_payload_holds_up_neither_a_restart_beside_a_dead_owner_nor_its_replacement() {
    let (mut world, owners @ [a, b, c]) = with_a_lost_photo(16);
    world.run_for(secs(10));
    assert_eq!(owners.map(|node| world.node(node).status().missing_payloads), [1; 3]);

    world.crash(c, Crash::Kill);
    for node in [a, b] {
        world.run_for(secs(10));
        restart(&mut world, node);
        wait_ready(&mut world, &[a, b]);
    }
    world.change_map(true, Some(c));
    world.wait_until("the change ends", secs(120), World::is_map_in_force);
}

/// An owner with a photo and one with no room for it. The third has it too, and is dead.
fn beside_a_dead_holder() -> (World, [Host; 2], NodeIndex) {
    let (mut world, space, [a, b, c]) = cluster(Options { pledge_after: Some(secs(2)), ..Options::large(24) });
    let camera = world.join(space, &["photo"]);
    world.set_free_bytes(b, Some(2 * MB as u64));
    saved_photo(&mut world, camera, 5 * MB);
    world.run_for(secs(3));
    let absent = world.node(c).status().index;
    world.crash(c, Crash::Kill);
    world.run_for(secs(10));
    (world, [a, b], absent)
}

#[test]
fn the_only_holder_of_a_payload_is_named_by_those_that_need_it() {
    let (mut world, [a, b], absent) = beside_a_dead_holder();
    assert_eq!([a, b].map(|node| world.node(node).status().can_restart_without), [vec![absent], vec![]]);
    world.wipe(a);
    world.start(a);
    world.run_for(secs(10));
    assert!(world.node(a).status().waits.contains(&Wait { peer: absent, cause: WaitCause::Payloads }));
    world.settle();
}

#[test]
fn the_only_holder_of_a_payload_is_named_if_a_running_owner_loses_its_files() {
    let (mut world, [a, b], absent) = beside_a_dead_holder();
    let named = |world: &World| [a, b].map(|node| world.node(node).status().only_holders);
    assert!(named(&world).concat().is_empty());
    world.note_corruption(a);
    world.disk(a).remove_dir("payloads").unwrap();
    world.run_for(secs(10));
    assert_eq!(named(&world), [[absent]; 2]);
    world.settle();
}

#[test]
fn a_lost_payload_holds_up_no_restart_of_both_pledged_owners_at_once() {
    let (mut world, [a, b, c]) = with_a_lost_photo(25);
    world.crash(c, Crash::Kill);
    world.run_for(secs(20));
    for node in [a, b] {
        restart(&mut world, node);
    }
    let ready = world.run_until(secs(30), |world| world.node(a).status().ready);
    assert!(ready.is_some(), "they wait for the dead owner to say that it lacks the payload");
}

#[test]
fn an_old_disk_that_recalls_a_loss_does_not_give_up_a_payload_that_has_come_back_since() {
    let (mut world, space, owners @ [a, b, c]) = cluster(Options { pledge_after: Some(secs(2)), ..Options::large(25) });
    let camera = world.join(space, &["photo"]);
    let change = saved_photo(&mut world, camera, 5 * MB);
    world.settle();
    world.isolate(camera);
    restore_without_payloads(&mut world, owners);
    world.crash(c, Crash::Kill);
    world.run_for(secs(20));
    let old = world.disk(a).snapshot();

    world.set_free_bytes(b, Some(2 * MB as u64));
    world.start(c);
    world.reconnect(camera);
    world.wait_until("it is back", secs(60), |world| copies(world, change, &[a, c]) == 2);
    world.run_for(secs(20));
    world.isolate(camera);
    world.crash(c, Crash::Kill);
    world.run_for(secs(20));
    world.crash(b, Crash::Kill);
    world.restore(a, &old, false);
    for node in [a, b] {
        world.start(node);
    }
    let goes_on = |world: &mut World| [a, b].iter().any(|node| world.node(*node).status().lost_payloads > 0);
    assert_eq!(world.run_until(secs(30), goes_on), None, "the payload is given up");
    world.start(c);
    world.wait_until("it is back again", secs(60), |world| copies(world, change, &[a, c]) == 2);
}

#[test]
fn a_device_that_waits_for_a_lost_payload_says_that_it_is_not_arriving() {
    let (mut world, space, owners) = cluster(Options::large(6));
    let camera = world.join(space, &["photo"]);
    saved_photo(&mut world, camera, 20_000);
    world.settle();
    world.crash(camera, Crash::Kill);
    restore_without_payloads(&mut world, owners);
    let office = world.join(space, &["photo"]);
    world.start_sync(office).unwrap();
    world.run_for(secs(15));
    for _ in 0..400 {
        world.run_for(secs(1));
        // It may be between two nodes.
        world.wait_until("it says so", secs(1), |world| world.status(office).problem == Some(Problem::NotArriving));
    }
    world.start(camera);
    world.wait_until("it has come", secs(60), |world| world.status(office).counts.pending == 0);
    assert_eq!(world.status(office).problem, None);
    world.settle();
}

#[test]
fn a_sync_is_told_of_a_lost_payload_once_it_has_all_else() {
    let (mut world, space, owners) = cluster(Options::large(6));
    let camera = world.join(space, &["photo"]);
    let lost = crate::fill(&mut world, camera, "photo", 3, Some(20_000));
    world.select(camera, &["order"]);
    world.settle();
    restore_without_payloads(&mut world, owners);
    crate::fill(&mut world, camera, "order", 1, Some(5 * MB));

    let office = world.join(space, &["photo", "order"]);
    world.set_link(office, crate::link(1.0, 50));
    world.start_sync(office).unwrap();
    world.wait_until("the sync is told", secs(90), |world| world.sync_stuck_on(office).is_some());
    assert!(world.sync_stuck_on(office).is_some_and(|object| lost.contains(&object)));
    assert_eq!(world.status(office).counts.present, 1);
}

#[test]
fn so_it_is_of_more_than_it_can_fetch_at_a_time() {
    let (mut world, space, owners) = cluster(Options::large(6));
    let camera = world.join(space, &["photo"]);
    crate::fill(&mut world, camera, "photo", 3000, Some(17_000));
    world.select(camera, &[]);
    world.settle();
    restore_without_payloads(&mut world, owners);
    world.select(camera, &["photo"]);
    for _ in 0..20 {
        saved_photo(&mut world, camera, 17_000);
    }
    world.crash(camera, Crash::Kill);

    let office = world.join(space, &["photo"]);
    world.start_sync(office).unwrap();
    let told = world.run_until(secs(120), |world| world.sync_stuck_on(office).is_some());
    assert_eq!((told.is_some(), world.status(office).counts.present), (true, 20));
}
