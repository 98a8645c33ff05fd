//! A change that one owner has logged alone keeps two copies of its payload, although its author never returns.

use std::time::Duration;

use instep_model::ChangeId;
use instep_sim::{Crash, DiskSpeed, Host, Link, Options, Tablet, World, ms, secs};

use super::{MB, READING, copies, is_told, payload_files, photo, restart, saved_photo, strand, wait_ready};
use crate::{cluster, dead_ends::album, spread_cluster};

fn quick_to_pledge(seed: u64) -> (World, Tablet, [Host; 3]) {
    let (mut world, space, owners) = cluster(Options { pledge_after: Some(secs(2)), ..Options::small(seed) });
    for node in owners {
        world.set_link(node, Link { delay: ms(10), ..Link::LAN });
    }
    let camera = world.join(space, &["photo"]);
    world.sync(camera);
    (world, camera, owners)
}

#[track_caller]
fn wait_pledged(world: &mut World, camera: Tablet, pair: [Host; 2]) {
    let has_receipt = |world: &World, node| world.node(node).report().holds_note(camera.space);
    world.wait_until("the two have their receipts", secs(60), |world| {
        pair.iter().all(|node| world.node(*node).status().ready && has_receipt(world, *node))
    });
    world.note_recovery();
}

/// The `taker` logs some photos without the `third` owner, and is cut off in that instant. The camera is gone for good.
fn log_alone(world: &mut World, camera: Tablet, [taker, third]: [Host; 2], count: usize, bytes: usize) -> ChangeId {
    world.separate(taker, &[third]);
    world.drop_connections(taker, Some(third));
    world.reach_only(camera, taker);
    let last = album(world, camera, count, bytes);
    assert!(world.run_until_logged(taker));
    world.isolate(taker);
    world.drop_connections(taker, None);
    world.destroy(camera.host);
    last
}

/// The `taker` ships the record, and loses its disk before it has given anybody the payload.
fn return_and_lose(world: &mut World, taker: Host) {
    world.hold_jobs(taker, READING);
    world.heal();
    world.run_for(secs(10));
    world.wipe(taker);
    world.hold_jobs(taker, None);
    world.start(taker);
}

#[track_caller]
fn assert_shown(world: &mut World, camera: Tablet, owners: [Host; 3], photos: u64) {
    wait_ready(world, &owners);
    let office = world.join(camera.space, &["photo"]);
    world.run_for(secs(60));
    let counts = world.status(office).counts;
    assert_eq!(counts.pending, 0, "a change that was never saved keeps its object pending");
    assert_eq!(counts.present, photos);
    assert_eq!(owners.map(|node| world.node(node).status().missing_payloads), [0; 3]);
}

/// Has two-owner mode log a photo, of which only the third owner gets the record. That is then cut off again.
fn leak_to_the_third(world: &mut World, camera: Tablet, [a, b, c]: [Host; 3], at_once: impl FnOnce(&mut World)) {
    world.leave_no_room_for_payloads(c);
    let logged = world.node(c).status().log_bytes;
    strand(world, camera, [a, b]);
    at_once(world);
    world.destroy(camera.host);
    world.set_cut(a, c, false);
    world.set_cut(c, a, false);
    world.wait_until("the third has the record", secs(10), |world| world.node(c).status().log_bytes > logged);
    world.isolate(c);
    world.set_cut(a, b, false);
    world.set_cut(b, a, false);
}

#[test]
fn a_photo_that_only_the_absent_third_knows_of_outlives_the_disks_of_both_partners() {
    let (mut world, camera, owners @ [a, b, c]) = quick_to_pledge(3);
    world.isolate(c);
    wait_pledged(&mut world, camera, [a, b]);
    leak_to_the_third(&mut world, camera, owners, |_| {});
    for node in [a, b] {
        world.wipe(node);
        world.start(node);
        wait_pledged(&mut world, camera, [a, b]);
    }
    world.set_free_bytes(c, None);
    world.heal();
    assert_shown(&mut world, camera, owners, 1);
}

#[test]
fn so_it_does_if_the_second_holder_loses_power_as_it_answers() {
    let (mut world, camera, owners @ [a, b, c]) = quick_to_pledge(4);
    world.isolate(c);
    wait_pledged(&mut world, camera, [a, b]);
    world.run_for(secs(2));
    let before_the_photo = world.disk(a).snapshot();
    leak_to_the_third(&mut world, camera, owners, |world| world.crash(b, Crash::WorstPowerLoss));
    world.restore(a, &before_the_photo, false);
    world.start(a);
    world.start(b);
    wait_pledged(&mut world, camera, [a, b]);
    world.wipe(b);
    world.start(b);
    wait_pledged(&mut world, camera, [a, b]);
    world.set_free_bytes(c, None);
    world.heal();
    assert_shown(&mut world, camera, owners, 1);
}

#[test]
fn a_photo_outlives_its_second_holders_disk_and_then_that_of_its_absent_taker() {
    let (mut world, camera, owners @ [a, b, c]) = quick_to_pledge(5);
    log_alone(&mut world, camera, [a, c], 1, 100_000);
    wait_pledged(&mut world, camera, [b, c]);
    world.wipe(b);
    world.start(b);
    wait_pledged(&mut world, camera, [b, c]);
    return_and_lose(&mut world, a);
    assert_shown(&mut world, camera, owners, 1);
}

#[test]
fn its_second_copy_does_not_give_way_while_the_taker_is_absent() {
    let (mut world, camera, owners @ [a, b, c]) = quick_to_pledge(6);
    let other = world.join(camera.space, &["photo"]);
    world.settle();
    log_alone(&mut world, camera, [a, c], 1, 10 * MB);
    wait_pledged(&mut world, camera, [b, c]);
    let deposit = payload_files(world.disk(b));
    assert_eq!(deposit.len(), 1);
    for node in [b, c] {
        world.set_free_bytes(node, Some(10 * MB as u64));
    }
    world.separate(other, &[a]);
    photo(&mut world, other, 10 * MB);
    // A file that had given way would soon be fetched again.
    for _ in 0..2000 {
        world.run_for(ms(100));
        assert_eq!([b, c].map(|node| payload_files(world.disk(node))), [deposit.clone(), deposit.clone()]);
    }
    world.destroy(other.host);
    for node in [b, c] {
        world.set_free_bytes(node, None);
    }
    return_and_lose(&mut world, a);
    assert_shown(&mut world, camera, owners, 1);
}

#[test]
fn an_album_outlives_those_two_disks_as_well() {
    let (mut world, camera, owners @ [a, b, c]) = quick_to_pledge(7);
    log_alone(&mut world, camera, [a, c], 300, 17_000);
    wait_pledged(&mut world, camera, [b, c]);
    world.wipe(b);
    world.start(b);
    wait_pledged(&mut world, camera, [b, c]);
    return_and_lose(&mut world, a);
    assert_shown(&mut world, camera, owners, 300);
}

#[test]
fn a_photo_outlives_its_second_holders_leaving_and_then_the_disk_of_its_absent_taker() {
    let (mut world, space, [a, b, c]) = spread_cluster(1);
    let camera = world.join(space, &["photo"]);
    world.sync(camera);
    log_alone(&mut world, camera, [b, c], 1, 100_000);
    let d = world.change_map(true, Some(a)).unwrap();
    world.separate(b, &[d]);
    world.wait_until("the second copy's node has left", secs(120), |world| world.node(a).status().removed);
    world.retire_removed_nodes();
    world.hold_jobs(b, READING);
    world.heal();
    wait_ready(&mut world, &[b]);
    assert_eq!(world.node(b).status().counters.damaged_log_bytes, 0, "the record need not lapse");
    return_and_lose(&mut world, b);
    assert_shown(&mut world, camera, [b, c, d], 1);
}

/// Moves the space while one node sleeps, and waits for the `new` owners that are up.
fn move_beside_a_sleeper(world: &mut World, camera: Tablet, sleeper: Host, new: [Host; 3]) {
    world.move_space(camera.space, new);
    let version = world.map().version;
    world.wait_until("the space has moved", secs(120), |world| {
        let mut awake = new.iter().filter(|node| **node != sleeper).map(|node| world.node(*node).status());
        awake.all(|status| status.map.version == version && status.transition.is_none() && status.ready)
    });
    world.run_for(secs(10));
}

/// The first node logs a photo alone, and sleeps while its space moves to the next three.
fn move_from_its_taker() -> (World, Tablet, [Host; 6]) {
    let (mut world, space, owners @ [a, b, c]) = spread_cluster(11);
    let [d, e, f] = world.change_nodes(3, &[], &[]).try_into().unwrap();
    world.wait_until("the nodes are added", secs(120), World::is_map_in_force);
    world.move_space(space, owners);
    world.wait_until("the space is where it was", secs(120), World::is_map_in_force);
    let camera = world.join(space, &["photo"]);
    world.sync(camera);
    let change = log_alone(&mut world, camera, [a, c], 1, 100_000);
    world.run_for(ms(500));
    assert!(world.is_durable_on(change, a));
    world.crash(a, Crash::Kill);
    world.heal();
    move_beside_a_sleeper(&mut world, camera, a, [d, b, c]);
    (world, camera, [a, b, c, d, e, f])
}

#[test]
fn a_photo_outlives_two_moves_that_its_taker_sleeps_through() {
    let (mut world, camera, [a, .., b, c]) = move_from_its_taker();
    let owners = [a, b, c];
    move_beside_a_sleeper(&mut world, camera, a, owners);

    // Neither owner can learn from the other that the record is not saved.
    world.separate(b, &[c]);
    world.drop_connections(b, Some(c));
    world.run_for(secs(5));
    world.hold_jobs(a, READING);
    world.start(a);
    world.run_for(secs(10));
    return_and_lose(&mut world, a);
    assert_shown(&mut world, camera, owners, 1);
}

#[test]
fn a_deposit_is_refilled_while_its_taker_is_no_owner_but_may_become_one() {
    let (mut world, _, [_, b, c, d, ..]) = move_from_its_taker();
    world.wipe(b);
    world.start(b);
    world.run_for(secs(30));
    assert_eq!([b, c, d].map(|node| payload_files(world.disk(node)).len()), [1; 3]);
}

#[test]
fn a_photo_that_an_old_disk_brings_back_lapses_once_the_owners_have_gone_on_without_it() {
    let (mut world, camera, owners @ [a, b, c]) = quick_to_pledge(8);
    let change = log_alone(&mut world, camera, [a, c], 1, 100_000);
    world.run_for(ms(500));
    assert!(world.is_durable_on(change, a));
    let with_the_photo = world.disk(a).snapshot();
    for node in [a, b, c] {
        world.wipe(node);
        world.heal();
        world.start(node);
        wait_ready(&mut world, &owners);
        world.run_for(secs(5));
    }
    world.restore(a, &with_the_photo, false);
    world.start(a);
    return_and_lose(&mut world, a);
    assert_shown(&mut world, camera, owners, 0);
}

#[test]
fn a_second_copy_gives_way_once_all_three_owners_lack_its_record() {
    let (mut world, camera, owners @ [a, b, c]) = quick_to_pledge(9);
    let other = world.join(camera.space, &["photo"]);
    world.settle();
    log_alone(&mut world, camera, [a, c], 1, 10 * MB);
    wait_pledged(&mut world, camera, [b, c]);
    world.wipe(a);
    world.heal();
    world.start(a);
    restart(&mut world, b);
    wait_ready(&mut world, &owners);
    for node in owners {
        world.set_free_bytes(node, Some(10 * MB as u64));
    }
    let change = saved_photo(&mut world, other, 10 * MB);
    assert!(copies(&world, change, &owners) >= 2);
}

/// The median time until the verdict on a batch of so many photos. An fsync takes 5 ms, and a round trip 4 ms.
fn time_to_save(is_pledged: bool, photos: usize) -> Duration {
    let (mut world, camera, owners @ [a, b, c]) = quick_to_pledge(10);
    for host in [a, b, c, camera.host] {
        world.set_link(host, Link { delay: ms(1), ..Link::LAN });
    }
    for node in owners {
        world.set_disk_speed(node, Some(DiskSpeed { bytes_per_second: 500 << 20, fsync: ms(5) }));
    }
    if is_pledged {
        world.crash(c, Crash::Kill);
        wait_pledged(&mut world, camera, [a, b]);
    }
    let mut times = Vec::from_iter((0..41).map(|_| {
        world.run_for(ms(137));
        let (began, last) = (world.now(), album(&mut world, camera, photos, 50_000));
        while !is_told(&world, camera, last) {
            world.run_for(ms(1) / 10);
            assert!(world.now() < began + secs(5));
        }
        world.now() - began
    }));
    times.sort();
    times[times.len() / 2]
}

#[test]
fn deposits_add_no_round_trip_to_an_album_and_no_fsync_in_two_owner_mode() {
    let times @ [[photo, pledged_photo], [album, pledged_album]] =
        [1, 2].map(|photos| [false, true].map(|it| time_to_save(it, photos)));
    assert!(pledged_photo < photo + ms(3) && pledged_album < album + ms(3), "{times:?}");
    // An album first asks whether it fits, which takes one round trip.
    assert!(album < photo + ms(7), "{times:?}");
}
