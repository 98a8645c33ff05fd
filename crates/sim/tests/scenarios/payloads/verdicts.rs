//! An author is told "saved" only while two owners hold its payload.

use instep_model::ChangeId;
use instep_sim::{Crash, Host, Link, Options, Tablet, World, ms, secs};

use super::{READING, copies, is_told, payload_files, photo, wait_ready};
use crate::{cluster, spread_cluster};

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

/// The third owner gets a photo's record alone and is cut off, and the other two lose their disks in turn. Its author is down.
fn lose_both_copies_in_turn() -> (World, Tablet, ChangeId, [Host; 3]) {
    let (mut world, space, [a, b, c]) = cluster(Options { pledge_after: Some(secs(2)), ..Options::small(3) });
    for node in [a, b, c] {
        world.set_link(node, Link { delay: ms(10), ..Link::LAN });
    }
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
    (world, camera, change, [a, b, c])
}

#[test]
#[should_panic(expected = "a change that was never saved keeps its object pending")]
fn a_photo_that_was_never_saved_is_not_shown_once_its_payload_is_lost_everywhere() {
    let (mut world, camera, _, owners) = lose_both_copies_in_turn();
    wait_ready(&mut world, &owners);
    let office = world.join(camera.space, &["photo"]);
    world.run_for(secs(600));
    assert_eq!(world.status(office).counts.pending, 0, "a change that was never saved keeps its object pending");
}

#[test]
fn a_payload_that_both_pledged_owners_lose_in_turn_comes_from_its_author() {
    let (mut world, camera, change, [a, b, c]) = lose_both_copies_in_turn();
    wait_shown(&mut world, camera, c);
    wait_ready(&mut world, &[a, b, c]);
    assert_eq!(copies(&world, change, &[a, b, c]), 0);
    world.start(camera);
    world.wait_until("the camera is told", secs(60), |world| is_told(world, camera, change));
    assert!(copies(&world, change, &[a, b, c]) >= 2);
    world.settle();
}
