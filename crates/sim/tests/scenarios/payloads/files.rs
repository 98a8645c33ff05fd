//! An owner whose payload files are damaged or gone notices, and fetches them again.

use instep_disk::{Disk, SimDisk};
use instep_node::Lack;
use instep_sim::{Crash, Options, World, secs};

use super::{READING, payload_files, restart, saved_photo, wait_ready};
use crate::cluster;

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
        for node in [b, c] {
            world.hold_jobs(node, READING);
        }
        world.start(a);
        assert_eq!(world.run_until(secs(30), |world| world.node(a).status().ready), None);
        assert!(world.node(a).status().missing_payloads > 0);
        for node in [b, c] {
            world.hold_jobs(node, None);
        }
        wait_ready(&mut world, &[a]);
        assert!(photos.iter().all(|photo| world.is_durable_on(*photo, a)));
    }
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
fn a_node_that_is_asked_for_a_payload_whose_file_has_gone_fetches_it_again() {
    let (mut world, space, owners) = cluster(Options { scrub_trees_per_s: Some(0), ..Options::large(14) });
    let camera = world.join(space, &["photo"]);
    saved_photo(&mut world, camera, 100_000);
    world.settle();
    let disk = world.disk(owners[0]);
    for path in &payload_files(disk) {
        disk.remove(path).unwrap();
    }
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
        for node in [b, c] {
            world.hold_jobs(node, READING);
        }
        world.hold_jobs(a, Some("scrub payloads"));
        world.note_corruption(a);
        harm(world.disk(a), &payload_files(world.disk(a))[2]);
        let says_so = |world: &mut World| world.node(a).space(space).unwrap().lack == Some(Lack::Payloads);
        world.wait_until("it says what it lacks", secs(2), says_so);
        for node in [b, c] {
            world.hold_jobs(node, None);
        }
        world.wait_until("they are back", secs(30), |world| photos.iter().all(|it| world.is_durable_on(*it, a)));
    }
}

#[test]
fn an_erased_payload_that_the_disk_refuses_to_remove_is_counted_and_holds_up_no_other() {
    let (mut world, space, [a, b, _]) = cluster(Options::small(15));
    let camera = world.join(space, &["photo", "scan"]);
    let objects = ["photo", "photo", "scan"].map(|ty| world.try_create(camera, ty, Some(20_000)).unwrap().object);
    world.settle();
    let damaged = payload_files(world.disk(a)).remove(0);
    world.disk(a).ruin_inode(&damaged);
    for object in objects {
        world.erase(object);
    }
    world.run_for(secs(5));
    assert_eq!(payload_files(world.disk(a)), [damaged]);
    let unremoved = |world: &World, node| world.node(node).status().unremoved_payloads;
    assert_eq!((unremoved(&world, a), unremoved(&world, b)), (1, 0));

    restart(&mut world, a);
    world.wait_until("it is counted again", secs(5), |world| unremoved(world, a) == 1);
    assert_eq!(world.run_until(secs(100), |world| unremoved(world, a) != 1), None);
}

#[test]
fn such_a_payload_holds_up_no_other_on_a_tablet() {
    let (mut world, space, _) = cluster(Options::small(16));
    let camera = world.join(space, &["photo", "scan"]);
    let objects = ["photo", "scan"].map(|ty| world.try_create(camera, ty, Some(20_000)).unwrap().object);
    world.settle();
    let damaged = payload_files(world.disk(camera)).remove(0);
    world.erase(objects[0]);
    world.disk(camera).ruin_inode(&damaged);
    world.run_for(secs(30));
    world.erase(objects[1]);
    world.run_for(secs(30));
    assert_eq!(payload_files(world.disk(camera)), [damaged]);
}
