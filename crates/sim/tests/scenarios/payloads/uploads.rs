//! Uploads that are slow, abandoned or too large leave room and places for other writes.

use instep_disk::Disk;
use instep_model::ChangeId;
use instep_replica::{Problem, Target};
use instep_sim::{Host, Options, Tablet, World, secs};

use super::{MB, copies, is_told, payload_files, photo, restart, saved_photo};
use crate::{cluster, dead_ends::album, fill, link};

#[test]
fn the_remains_of_an_upload_give_way_to_small_writes_under_a_quota() {
    let (mut world, space, owners) = cluster(Options::large(13));
    let [office, tablet] = [(); 2].map(|()| world.join(space, &["photo"]));
    world.set_link(office, link(20.0, 10));
    photo(&mut world, office, 14 * MB);
    world.wait_until("most is uploaded", secs(20), |world| world.traffic(office).bytes_up > 10 * MB);
    world.wipe(office);
    world.run_for(secs(60));
    for node in owners {
        world.set_quota(node, 0);
    }
    fill(&mut world, tablet, "photo", 100, Some(10_000));
}

#[test]
fn uploads_that_fit_on_one_owner_alone_hold_up_none_that_fits_on_two() {
    let (mut world, space, [_, b, c]) = cluster(Options::large(14));
    let camera = world.join(space, &["photo"]);
    for node in [b, c] {
        world.set_free_bytes(node, Some(MB as u64 / 2));
    }
    for _ in 0..140 {
        _ = photo(&mut world, camera, MB / 2);
    }
    for _ in 0..5 {
        world.run_for(secs(5));
        let small = photo(&mut world, camera, 20_000);
        assert!(world.wait_saved(small) < secs(5));
    }
    assert_eq!(world.status(camera).problem, Some(Problem::ClusterFull(MB as u64 / 2)));
}

#[test]
fn slow_uploads_leave_a_place_for_another_devices() {
    let (mut world, space, [a, ..]) = cluster(Options::large(15));
    let desk = world.join(space, &["photo"]);
    world.reach_only(desk, a);
    for _ in 0..9 {
        let tablet = world.join(space, &["scan"]);
        world.reach_only(tablet, a);
        world.set_link(tablet, link(0.25, 50));
        let batch = || (0..64).map(|_| (Target::Create("scan".parse().unwrap()), Some(17_000))).collect();
        for _ in 0..16 {
            drop(world.write_batch(tablet, batch()).unwrap());
        }
    }
    for _ in 0..5 {
        world.run_for(secs(5));
        let change = photo(&mut world, desk, 100_000);
        assert!(world.wait_saved(change) < secs(1));
    }
}

/// How many payloads `node` has all of.
fn whole(world: &World, node: Host) -> usize {
    payload_files(world.disk(node)).iter().filter(|it| !it.ends_with(".part")).count()
}

/// Has a camera on a slow link begin a batch of eleven photos, and returns the batch's last change once `node` has eight.
fn begin_batch(world: &mut World, camera: Tablet, node: Host) -> ChangeId {
    world.set_link(camera, link(8.0, 10));
    let before = payload_files(world.disk(node)).len();
    let last = album(world, camera, 11, MB);
    world.wait_until("most are uploaded", secs(60), |world| whole(world, node) >= before + 8);
    last
}

#[test]
fn uploads_whose_batch_never_came_give_way_and_saved_ones_do_not() {
    let (mut world, space, owners) = cluster(Options::large(17));
    let [camera, tablet] = [(); 2].map(|()| world.join(space, &["photo"]));
    let saved = saved_photo(&mut world, tablet, MB);
    for node in owners {
        world.set_free_bytes(node, Some(20 * MB as u64));
    }
    begin_batch(&mut world, camera, owners[0]);
    world.wipe(camera);
    world.run_for(secs(5));
    for node in owners {
        restart(&mut world, node);
    }
    saved_photo(&mut world, tablet, 10 * MB);
    assert_eq!(copies(&world, saved, &owners), 3);
}

#[test]
fn the_second_copies_of_a_batch_that_is_still_arriving_do_not_give_way() {
    want_the_room_of_second_copies(false);
}

/// They then know of the batch only by asking its owner.
#[test]
fn nor_do_they_once_their_nodes_have_restarted() {
    want_the_room_of_second_copies(true);
}

fn want_the_room_of_second_copies(do_their_nodes_restart: bool) {
    let (mut world, space, owners @ [a, b, c]) = cluster(Options::large(18));
    let [camera, tablet] = [(); 2].map(|()| world.join(space, &["photo"]));
    for node in owners {
        world.set_free_bytes(node, Some(20 * MB as u64));
    }
    world.reach_only(camera, a);
    let last = begin_batch(&mut world, camera, b);
    world.set_link(camera, link(0.5, 10));
    for node in [b, c].into_iter().filter(|_| do_their_nodes_restart) {
        restart(&mut world, node);
    }
    world.separate(tablet, &[a]);
    photo(&mut world, tablet, 10 * MB);
    world.run_for(secs(1));
    let has_given_way = |world: &mut World| whole(world, b) < 8 || whole(world, c) < 8;
    assert_eq!(world.run_until(secs(20), has_given_way), None);
    assert!(!world.is_saved(last));
    world.wait_until("the batch is saved", secs(120), |world| is_told(world, camera, last));
}

#[test]
fn many_payloads_that_each_fit_leave_room_for_small_writes_under_a_quota() {
    let (mut world, space, owners) = cluster(Options { reserve_bytes: Some(3 * MB as u64), ..Options::large(13) });
    let [camera, tablet] = [(); 2].map(|()| world.join(space, &["photo"]));
    world.settle();
    for node in owners {
        world.set_quota(node, 8 * MB as u64);
    }
    let is_full = (0..100).any(|_| {
        let change = photo(&mut world, camera, 200_000);
        world.run_until(secs(10), |world| world.is_saved(change)).is_none()
    });
    assert!(is_full);
    for _ in 0..100 {
        let change = photo(&mut world, tablet, 10_000);
        let saved = world.run_until(secs(10), |world| world.is_saved(change));
        assert!(saved.is_some(), "payloads have left no room for small writes");
    }
}

#[test]
fn an_album_that_meets_a_quota_goes_up_once_and_holds_up_no_photo() {
    let (mut world, space, owners) = cluster(Options::large(13));
    let [camera, tablet] = [(); 2].map(|()| world.join(space, &["photo"]));
    world.settle();
    for node in owners {
        world.set_quota(node, 24 * MB as u64);
    }
    album(&mut world, camera, 40, MB);
    world.run_for(secs(20));
    let before = world.traffic(camera).bytes_up;
    for _ in 0..6 {
        let change = photo(&mut world, tablet, MB);
        world.wait_until("the photo is saved", secs(5), |world| world.is_saved(change));
        world.run_for(secs(8));
    }
    let again = world.traffic(camera).bytes_up - before;
    assert!(before > 20 * MB && again < MB, "{before} bytes went up, and then {again}");
}

#[test]
fn an_album_that_fits_by_its_length_but_not_in_pages_is_not_sent() {
    let (mut world, space, owners) = cluster(Options::large(13));
    let camera = world.join(space, &["photo"]);
    world.settle();
    // A small disk's headroom follows from its size, so this takes some rounds.
    for node in owners.repeat(10) {
        world.set_free_bytes(node, Some(2_200_000 + world.disk(node).room().headroom_bytes()));
    }
    album(&mut world, camera, 120, 16_400);
    world.run_for(secs(20));
    assert_eq!(owners.map(|node| payload_files(world.disk(node)).len()), [0; 3]);
    assert_eq!(world.status(camera).problem, Some(Problem::ClusterFull(120 * 16_400)));
}

#[test]
fn owners_that_turn_an_upload_away_say_that_they_lack_room_until_they_have_it() {
    let limits: [fn(&mut World, Host); 2] = [
        |world, node| world.set_free_bytes(node, Some(2 * MB as u64)),
        |world, node| world.set_quota(node, 2 * MB as u64),
    ];
    for limit in limits {
        let (mut world, space, owners) = cluster(Options::large(23));
        let camera = world.join(space, &["photo"]);
        world.settle();
        for node in owners {
            limit(&mut world, node);
        }
        let lacks_room = |world: &mut World| owners.iter().any(|node| world.node(*node).status().lacks_room);
        assert!(!lacks_room(&mut world));
        let change = photo(&mut world, camera, 3 * MB);
        world.wait_until("an owner says so", secs(5), lacks_room);
        assert_eq!(world.run_until(secs(600), |world| !lacks_room(world)), None);
        for node in owners {
            world.set_free_bytes(node, None);
        }
        world.wait_saved(change);
        world.wait_until("none says so", secs(5), |world| !lacks_room(world));
    }
}
