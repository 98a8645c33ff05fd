//! Owners that lack payloads, for want of room or of time, go on while those have two copies elsewhere.

use instep_model::ChangeId;
use instep_sim::{Crash, Host, Link, Options, Tablet, World, ms, secs};

use super::{MB, copies, restart, saved_photo, wait_ready};
use crate::{cluster, fill, link};

/// Leaves each owner with no room, and without a photo that the other two have.
fn fill_disks(world: &mut World, camera: Tablet, owners: [Host; 3]) -> [ChangeId; 3] {
    let photos = [0, 1, 2].map(|at| {
        // Each is smaller than the last, so a disk can take the next and still not the one that it lacks.
        let bytes = (8 * MB) >> (2 * at);
        world.leave_no_room_for_payloads(owners[at]);
        for earlier in &owners[..at] {
            let used = world.disk(*earlier).used_bytes();
            world.set_free_bytes(*earlier, Some(used / 3 + 2 * bytes as u64));
        }
        saved_photo(world, camera, bytes)
    });
    for node in owners {
        world.leave_no_room_for_payloads(node);
    }
    world.run_for(secs(5));
    assert_eq!(photos.map(|photo| copies(world, photo, &owners)), [2; 3]);
    photos
}

fn saves_a_small_write(world: &mut World, tablet: Tablet) -> bool {
    let change = world.create(tablet, "photo").change;
    world.run_until(secs(10), |world| world.is_saved(change)).is_some()
}

#[test]
fn owners_without_room_start_again_if_both_others_have_what_they_lack() {
    let (mut world, space, owners) = cluster(Options::large(7));
    let camera = world.join(space, &["photo"]);
    fill_disks(&mut world, camera, owners);
    for node in owners {
        restart(&mut world, node);
    }
    wait_ready(&mut world, &owners);
    assert!(saves_a_small_write(&mut world, camera));
    world.settle();
}

#[test]
fn an_owner_without_room_waits_for_a_payload_that_has_one_copy() {
    let (mut world, space, [a, b, c]) = cluster(Options::large(8));
    let camera = world.join(space, &["photo"]);
    world.leave_no_room_for_payloads(c);
    let change = saved_photo(&mut world, camera, 5 * MB);
    world.wipe(a);
    world.set_free_bytes(a, Some(4 * MB as u64));
    world.start(a);
    assert_eq!(world.run_until(secs(120), |world| world.node(a).status().ready), None);
    world.set_free_bytes(a, None);
    wait_ready(&mut world, &[a]);
    assert_eq!(copies(&world, change, &[a, b, c]), 2);
}

#[test]
fn a_pledge_ends_although_no_owner_has_room() {
    let (mut world, space, owners @ [a, _, c]) = cluster(Options::large(9));
    let camera = world.join(space, &["photo"]);
    fill_disks(&mut world, camera, owners);
    world.set_paused(c, true);
    world.run_for(secs(70));
    world.set_paused(c, false);
    world.run_for(secs(30));
    world.crash(a, Crash::Kill);
    assert!(saves_a_small_write(&mut world, camera));
    world.settle();
}

#[test]
fn a_full_node_is_replaced_although_no_old_owner_has_room() {
    let (mut world, space, owners @ [a, b, c]) = cluster(Options::large(10));
    let camera = world.join(space, &["photo"]);
    let photos = fill_disks(&mut world, camera, owners);
    let d = world.change_map(true, Some(a)).unwrap();
    // The photos that the leaving node shares with one other need their second copy on the new node, and no third.
    let can_end = |world: &mut World| world.is_map_in_force();
    world.wait_until("the change ends", secs(60), can_end);
    assert!(photos.iter().all(|photo| copies(&world, *photo, &[b, c, d]) >= 2));
    world.settle();
}

#[test]
fn a_backlog_of_saved_payloads_does_not_stop_pledged_owners() {
    let (mut world, space, [a, b, c]) = cluster(Options::large(11));
    let camera = world.join(space, &["photo"]);
    world.isolate(c);
    fill(&mut world, camera, "photo", 5000, Some(17_000));
    world.set_link(c, link(2.0, 2));
    world.heal();
    wait_ready(&mut world, &[c]);
    world.run_for(secs(20));
    world.crash(b, Crash::Kill);
    for _ in 0..10 {
        world.run_for(secs(8));
        assert!(saves_a_small_write(&mut world, camera));
    }
    assert!(world.node(c).status().missing_payloads > 2048 && world.node(a).report().holds_note(space));
}

#[test]
fn an_owner_without_room_is_ready_as_soon_as_its_second_co_owner_has_answered() {
    let (mut world, space, owners @ [a, _, c]) = cluster(Options::large(20));
    let camera = world.join(space, &["photo"]);
    fill_disks(&mut world, camera, owners);
    world.set_link(c, Link { delay: ms(50), ..Link::LAN });
    restart(&mut world, a);
    world.wait_until("it is ready", secs(2), |world| world.node(a).status().ready);
}

#[test]
fn a_wiped_owner_gives_up_third_copies_to_make_room_for_second_ones() {
    let (mut world, space, owners @ [a, _, c]) = cluster(Options::large(21));
    let camera = world.join(space, &["photo"]);
    let photos = Vec::from_iter((0..12).map(|_| saved_photo(&mut world, camera, MB)));
    world.settle();
    world.leave_no_room_for_payloads(c);
    let videos = [(); 2].map(|()| saved_photo(&mut world, camera, 9 * MB));
    world.wipe(a);
    world.set_free_bytes(a, Some(32 * MB as u64));
    world.start(a);
    world.wait_until("it is ready", secs(30), |world| world.node(a).status().ready);
    assert!(photos.iter().chain(&videos).all(|change| copies(&world, *change, &owners) >= 2));
    world.settle();
}
