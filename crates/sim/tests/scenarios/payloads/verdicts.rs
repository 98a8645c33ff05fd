//! An author is told "saved" only while two owners hold its payload.

use instep_sim::{Host, Link, Tablet, World, ms, secs};

use super::{READING, copies, is_told, strand};
use crate::spread_cluster;

#[track_caller]
fn wait_shown(world: &mut World, camera: Tablet, node: Host) {
    let is_shown =
        |world: &mut World| world.node(node).space(camera.space).is_some_and(|it| it.serving && it.objects == 1);
    world.wait_until("the change is shown", secs(60), is_shown);
}

#[test]
fn a_change_that_outlives_its_second_copy_in_a_change_of_map_has_two_again_when_it_is_shown() {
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
    world.run_for(secs(1));
    assert_eq!(copies(&world, change, &[b, c, d]), 3);
    world.hold_jobs(b, None);
    world.wait_until("the camera is told", secs(60), |world| is_told(world, camera, change));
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
