//! Large payloads that lag behind their records, find no room, or are lost.

use std::{cell::Cell, rc::Rc};

use instep_disk::{Disk, SimDisk};
use instep_model::{ChangeId, Role};
use instep_node::{Lack, Wait, WaitCause};
use instep_replica::{Problem, SaveState, Target};
use instep_sim::{Crash, Host, Link, Options, Tablet, World, ms, secs};
use instep_wire::ToDevice;

use crate::{cluster, fill, link, spread_cluster};

const READING: Option<&str> = Some("read payloads");
const MB: usize = 1 << 20;

fn photo(world: &mut World, camera: Tablet, bytes: usize) -> ChangeId {
    world.try_create(camera, "photo", Some(bytes)).unwrap().change
}

fn saved_photo(world: &mut World, camera: Tablet, bytes: usize) -> ChangeId {
    let change = photo(world, camera, bytes);
    world.wait_until("the camera is told", secs(60), |world| is_told(world, camera, change));
    change
}

fn is_told(world: &World, camera: Tablet, change: ChangeId) -> bool {
    matches!(world.replica(camera).save_state(camera.space, change), Ok(SaveState::Saved))
}

fn copies(world: &World, change: ChangeId, nodes: &[Host]) -> usize {
    nodes.iter().filter(|node| world.is_durable_on(change, **node)).count()
}

#[track_caller]
fn wait_ready(world: &mut World, nodes: &[Host]) {
    world.wait_until("they are ready", secs(20), |world| nodes.iter().all(|node| world.node(*node).status().ready));
}

fn restart(world: &mut World, node: Host) {
    world.crash(node, Crash::Kill);
    world.start(node);
}

fn payload_files(disk: &SimDisk) -> Vec<String> {
    disk.files().into_iter().map(|(path, _)| path).filter(|path| path.starts_with("payloads/")).collect()
}

#[track_caller]
fn wait_shown(world: &mut World, camera: Tablet, node: Host) {
    let is_shown =
        |world: &mut World| world.node(node).space(camera.space).is_some_and(|it| it.serving && it.objects == 1);
    world.wait_until("the change is shown", secs(60), is_shown);
}

/// Has `taker` log a photo of which `second` has the second copy, and cuts it off from that one before the record is there.
fn strand(world: &mut World, camera: Tablet, [taker, second]: [Host; 2]) -> ChangeId {
    world.reach_only(camera, taker);
    let change = photo(world, camera, 100_000);
    assert!(world.run_until_logged(taker));
    world.separate(taker, &[second]);
    world.drop_connections(taker, Some(second));
    change
}

#[test]
fn a_change_that_outlives_its_second_copy_in_a_change_of_map_is_shown_but_not_called_saved() {
    let (mut world, space, [a, b, c]) = spread_cluster(1);
    let camera = world.join(space, &["photo"]);
    world.sync(camera);
    world.separate(b, &[c]);
    let change = strand(&mut world, camera, [b, a]);
    let d = world.change_map(true, Some(a)).unwrap();
    world.separate(b, &[d]);
    world.wait_until("the second copy's node has left", secs(120), |world| world.node(a).status().removed);
    world.retire_removed_nodes();

    world.hold_jobs(b, READING);
    world.heal();
    world.reach_only(camera, b);
    wait_shown(&mut world, camera, c);
    world.select(camera, &["order"]);
    assert_eq!(world.run_until(secs(60), |world| is_told(world, camera, change)), None);
    assert_eq!((copies(&world, change, &[b, c, d]), payload_files(world.disk(camera)).len()), (1, 1));
    world.hold_jobs(b, None);
    world.wait_until("the camera is told", secs(60), |world| is_told(world, camera, change));
    assert!(copies(&world, change, &[b, c, d]) >= 2);
    world.settle();
}

#[test]
fn a_second_copy_does_not_count_once_its_owner_has_started_again() {
    let (mut world, space, [a, b, c]) = spread_cluster(2);
    let camera = world.join(space, &["photo"]);
    world.sync(camera);
    world.hold_jobs(c, Some("sync payloads"));
    world.set_link(c, Link { delay: ms(100), ..Link::LAN });
    let change = strand(&mut world, camera, [a, b]);
    world.wipe(b);
    wait_shown(&mut world, camera, c);
    assert_eq!(world.run_until(secs(10), |world| is_told(world, camera, change)), None);
    world.hold_jobs(c, None);
    world.settle();
}

#[test]
fn a_payload_that_both_pledged_owners_lose_in_turn_comes_from_its_author() {
    let (mut world, space, [a, b, c]) = cluster(Options { pledge_after: Some(secs(2)), ..Options::small(3) });
    [a, b, c].into_iter().for_each(|node| world.set_link(node, Link { delay: ms(10), ..Link::LAN }));
    let camera = world.join(space, &["photo"]);
    world.sync(camera);
    let have_notes = |world: &mut World| [a, b].iter().all(|node| world.node(*node).report().holds_note(space));
    world.isolate(c);
    world.wait_until("the two are pledged", secs(20), have_notes);
    world.leave_no_room_for_payloads(c);
    let logged = world.node(c).status().log_bytes;
    let change = strand(&mut world, camera, [a, b]);
    world.crash(camera, Crash::Kill);
    world.set_cut(a, c, false);
    world.set_cut(c, a, false);
    world.wait_until("the third has the record", secs(10), |world| world.node(c).status().log_bytes > logged);
    world.isolate(c);
    for node in [a, b] {
        world.wipe(node);
        world.set_cut(a, b, false);
        world.set_cut(b, a, false);
        world.start(node);
        world.wait_until("it has recovered", secs(60), |world| world.node(node).status().ready && have_notes(world));
    }
    world.set_free_bytes(c, None);
    world.heal();
    wait_shown(&mut world, camera, c);
    wait_ready(&mut world, &[a, b, c]);
    assert_eq!(copies(&world, change, &[a, b, c]), 0);
    world.start(camera);
    world.wait_until("the camera is told", secs(60), |world| is_told(world, camera, change));
    assert!(copies(&world, change, &[a, b, c]) >= 2);
    world.settle();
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
    let backups = world.back_up_cluster();
    backups.iter().for_each(|disk| payload_files(disk).iter().for_each(|path| disk.remove(path).unwrap()));
    world.restore_cluster(&backups);
    wait_ready(&mut world, &owners);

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
fn a_node_whose_payload_files_are_gone_or_short_is_not_ready_without_them() {
    let harms: [fn(&SimDisk, &str); 3] = [
        |disk, _| disk.remove_dir("payloads").unwrap(),
        |disk, path| disk.remove(path).unwrap(),
        |disk, path| disk.open(path).unwrap().truncate(1000).unwrap(),
    ];
    for harm in harms {
        let (mut world, space, [a, b, c]) = cluster(Options { scrub_trees_per_s: Some(0), ..Options::large(6) });
        let camera = world.join(space, &["photo"]);
        let photos = Vec::from_iter((0..5).map(|_| saved_photo(&mut world, camera, 20_000)));
        world.settle();
        world.run_for(secs(5));
        world.crash(a, Crash::Kill);
        harm(world.disk(a), &payload_files(world.disk(a))[2]);
        [b, c].into_iter().for_each(|node| world.hold_jobs(node, READING));
        world.start(a);
        assert_eq!(world.run_until(secs(30), |world| world.node(a).status().ready), None);
        assert!(world.node(a).status().missing_payloads > 0);
        [b, c].into_iter().for_each(|node| world.hold_jobs(node, None));
        wait_ready(&mut world, &[a]);
        assert!(photos.iter().all(|photo| world.is_durable_on(*photo, a)));
    }
}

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
    owners.into_iter().for_each(|node| world.leave_no_room_for_payloads(node));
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
    owners.into_iter().for_each(|node| restart(&mut world, node));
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
fn a_damaged_payload_is_counted_for_the_operator() {
    let (mut world, space, [a, ..]) = cluster(Options::small(12));
    let camera = world.join(space, &["photo"]);
    let change = saved_photo(&mut world, camera, 20_000);
    world.settle();
    world.flip_payload_byte(a, change);
    world.wait_until("it is mended", secs(60), |world| world.is_durable_on(change, a));
    assert_eq!(world.node(a).status().counters.repaired_trees, 1);
}

#[test]
fn the_remains_of_an_upload_give_way_to_small_writes_under_a_quota() {
    let (mut world, space, owners) = cluster(Options::large(13));
    let [office, tablet] = [(); 2].map(|()| world.join(space, &["photo"]));
    world.set_link(office, link(20.0, 10));
    photo(&mut world, office, 14 * MB);
    world.wait_until("most is uploaded", secs(20), |world| world.traffic(office).bytes_up > 10 * MB);
    world.wipe(office);
    world.run_for(secs(60));
    owners.into_iter().for_each(|node| world.set_quota(node, 0));
    fill(&mut world, tablet, "photo", 100, Some(10_000));
}

#[test]
fn uploads_that_fit_on_one_owner_alone_hold_up_none_that_fits_on_two() {
    let (mut world, space, [_, b, c]) = cluster(Options::large(14));
    let camera = world.join(space, &["photo"]);
    [b, c].into_iter().for_each(|node| world.set_free_bytes(node, Some(MB as u64 / 2)));
    (0..140).for_each(|_| _ = photo(&mut world, camera, MB / 2));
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
        (0..16).for_each(|_| drop(world.write_batch(tablet, batch()).unwrap()));
    }
    for _ in 0..5 {
        world.run_for(secs(5));
        let change = photo(&mut world, desk, 100_000);
        assert!(world.wait_saved(change) < secs(1));
    }
}

#[test]
fn a_lost_payload_holds_up_neither_a_restart_beside_a_dead_owner_nor_its_replacement() {
    let (mut world, space, owners @ [a, b, c]) = cluster(Options { pledge_after: Some(secs(2)), ..Options::large(16) });
    let camera = world.join(space, &["photo", "order"]);
    saved_photo(&mut world, camera, 20_000);
    world.select(camera, &["order"]);
    world.settle();
    let backups = world.back_up_cluster();
    backups.iter().for_each(|disk| payload_files(disk).iter().for_each(|path| disk.remove(path).unwrap()));
    world.restore_cluster(&backups);
    wait_ready(&mut world, &owners);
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

/// Has a camera on a slow link begin a batch of eleven photos, and returns the batch's last change once `node` has eight.
fn begin_batch(world: &mut World, camera: Tablet, node: Host) -> ChangeId {
    world.set_link(camera, link(8.0, 10));
    let before = payload_files(world.disk(node)).len();
    let batch = (0..11).map(|_| (Target::Create("photo".parse().unwrap()), Some(MB))).collect();
    let last = world.write_batch(camera, batch).unwrap()[10].change;
    let whole = |world: &World| payload_files(world.disk(node)).iter().filter(|it| !it.ends_with(".part")).count();
    world.wait_until("most are uploaded", secs(60), |world| whole(world) >= before + 8);
    last
}

#[test]
fn uploads_whose_batch_never_came_give_way_and_saved_ones_do_not() {
    let (mut world, space, owners) = cluster(Options::large(17));
    let [camera, tablet] = [(); 2].map(|()| world.join(space, &["photo"]));
    let saved = saved_photo(&mut world, tablet, MB);
    owners.into_iter().for_each(|node| world.set_free_bytes(node, Some(20 * MB as u64)));
    begin_batch(&mut world, camera, owners[0]);
    world.wipe(camera);
    world.run_for(secs(5));
    owners.into_iter().for_each(|node| restart(&mut world, node));
    saved_photo(&mut world, tablet, 10 * MB);
    assert_eq!(copies(&world, saved, &owners), 3);
}

#[test]
fn the_second_copies_of_a_batch_that_is_still_arriving_do_not_give_way() {
    let (mut world, space, owners @ [a, b, c]) = cluster(Options::large(18));
    let [camera, tablet] = [(); 2].map(|()| world.join(space, &["photo"]));
    owners.into_iter().for_each(|node| world.set_free_bytes(node, Some(20 * MB as u64)));
    world.reach_only(camera, a);
    let last = begin_batch(&mut world, camera, b);
    world.set_link(camera, link(0.5, 10));
    world.separate(tablet, &[a]);
    photo(&mut world, tablet, 10 * MB);
    let whole =
        |world: &World, node| payload_files(world.disk(node)).iter().filter(|it| !it.ends_with(".part")).count();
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
    owners.into_iter().for_each(|node| world.set_quota(node, 8 * MB as u64));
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
fn a_node_that_is_asked_for_a_payload_whose_file_has_gone_fetches_it_again() {
    let (mut world, space, owners) = cluster(Options { scrub_trees_per_s: Some(0), ..Options::large(14) });
    let camera = world.join(space, &["photo"]);
    saved_photo(&mut world, camera, 100_000);
    world.settle();
    let disk = world.disk(owners[0]);
    payload_files(disk).iter().for_each(|path| disk.remove(path).unwrap());
    let reader = world.join(space, &["photo"]);
    world.reach_only(reader, owners[0]);
    world.wait_until("it asks", secs(20), |world| world.status(reader).counts.pending == 1);
    let back = world.run_until(secs(30), |world| !payload_files(world.disk(owners[0])).is_empty());
    assert!(back.is_some(), "the node has not noticed that the file is gone");
}

#[test]
fn a_running_node_whose_payload_files_go_soon_says_so_and_fetches_them_again() {
    let harms: [fn(&SimDisk, &str); 2] =
        [|disk, _| disk.remove_dir("payloads").unwrap(), |disk, path| disk.remove(path).unwrap()];
    for harm in harms {
        let (mut world, space, [a, b, c]) = cluster(Options::large(19));
        let camera = world.join(space, &["photo"]);
        let photos = Vec::from_iter((0..5).map(|_| saved_photo(&mut world, camera, 20_000)));
        world.settle();
        world.run_for(secs(5));
        [b, c].into_iter().for_each(|node| world.hold_jobs(node, READING));
        world.hold_jobs(a, Some("scrub payloads"));
        world.note_corruption(a);
        harm(world.disk(a), &payload_files(world.disk(a))[2]);
        let says_so = |world: &mut World| world.node(a).space(space).unwrap().lack == Some(Lack::Payloads);
        world.wait_until("it says what it lacks", secs(2), says_so);
        [b, c].into_iter().for_each(|node| world.hold_jobs(node, None));
        world.wait_until("they are back", secs(30), |world| photos.iter().all(|it| world.is_durable_on(*it, a)));
    }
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
        owners.into_iter().for_each(|node| limit(&mut world, node));
        let lacks_room = |world: &mut World| owners.iter().any(|node| world.node(*node).status().lacks_room);
        assert!(!lacks_room(&mut world));
        let change = photo(&mut world, camera, 3 * MB);
        world.wait_until("an owner says so", secs(5), lacks_room);
        assert_eq!(world.run_until(secs(600), |world| !lacks_room(world)), None);
        owners.into_iter().for_each(|node| world.set_free_bytes(node, None));
        world.wait_saved(change);
        world.wait_until("none says so", secs(5), |world| !lacks_room(world));
    }
}

#[test]
fn the_only_holder_of_a_payload_is_named_by_those_that_need_it() {
    let (mut world, space, [a, b, c]) = cluster(Options { pledge_after: Some(secs(2)), ..Options::large(24) });
    let camera = world.join(space, &["photo"]);
    world.set_free_bytes(b, Some(2 * MB as u64));
    saved_photo(&mut world, camera, 5 * MB);
    world.run_for(secs(3));
    let absent = world.node(c).status().index;
    world.crash(c, Crash::Kill);
    world.run_for(secs(10));
    assert_eq!([a, b].map(|node| world.node(node).status().can_restart_without), [vec![absent], vec![]]);
    world.wipe(a);
    world.start(a);
    world.run_for(secs(10));
    assert!(world.node(a).status().waits.contains(&Wait { peer: absent, cause: WaitCause::Payloads }));
    world.settle();
}

#[test]
fn the_only_holder_of_a_payload_is_named_if_a_running_owner_loses_its_files() {
    let (mut world, space, [a, b, c]) = cluster(Options { pledge_after: Some(secs(2)), ..Options::large(24) });
    let camera = world.join(space, &["photo"]);
    world.set_free_bytes(b, Some(2 * MB as u64));
    saved_photo(&mut world, camera, 5 * MB);
    world.run_for(secs(3));
    let absent = world.node(c).status().index;
    world.crash(c, Crash::Kill);
    world.run_for(secs(10));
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
    let (mut world, space, owners @ [a, b, c]) = cluster(Options { pledge_after: Some(secs(2)), ..Options::large(25) });
    let camera = world.join(space, &["photo", "order"]);
    saved_photo(&mut world, camera, 20_000);
    world.select(camera, &["order"]);
    world.settle();
    let backups = world.back_up_cluster();
    backups.iter().for_each(|disk| payload_files(disk).iter().for_each(|path| disk.remove(path).unwrap()));
    world.restore_cluster(&backups);
    wait_ready(&mut world, &owners);
    world.crash(c, Crash::Kill);
    world.run_for(secs(20));
    [a, b].into_iter().for_each(|node| restart(&mut world, node));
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
    let backups = world.back_up_cluster();
    backups.iter().for_each(|disk| payload_files(disk).iter().for_each(|path| disk.remove(path).unwrap()));
    world.restore_cluster(&backups);
    wait_ready(&mut world, &owners);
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
    [a, b].into_iter().for_each(|node| world.start(node));
    let goes_on = |world: &mut World| [a, b].iter().any(|node| world.node(*node).status().lost_payloads > 0);
    assert_eq!(world.run_until(secs(30), goes_on), None, "the payload is given up");
    world.start(c);
    world.wait_until("it is back again", secs(60), |world| copies(world, change, &[a, c]) == 2);
}
