//! An owner that comes back far behind, and takes heads ahead of the records.

use instep_model::{Digest, SpaceId};
use instep_sim::{Crash, Host, Options, Tablet, World, secs};

use crate::{cluster, fill};

/// The job that reads what a stream has missed.
const READING_BACK: Option<&str> = Some("read the log back");

fn reported(world: &World, node: Host, space: SpaceId) -> Option<(Digest, u64)> {
    world.node(node).space(space).map(|it| (it.digest, it.objects))
}

fn is_serving(world: &World, node: Host, space: SpaceId) -> bool {
    world.node(node).space(space).is_some_and(|it| it.serving)
}

fn wait_for_digest(world: &mut World, space: SpaceId, node: Host, current: Host) {
    let agree = |world: &mut World| reported(world, node, space) == reported(world, current, space);
    world.wait_until("the digest is current", secs(3), agree);
}

/// Nodes that keep only a few writes ready to ship.
fn far_behind_at_20_kb(seed: u64) -> Options {
    let (shipment_bytes, recent_bytes, far_behind_bytes) = (Some(20_000), Some(0), Some(20_000));
    Options { shipment_bytes, recent_bytes, far_behind_bytes, ..Options::small(seed) }
}

/// The space has 30 objects.
fn space_with_writer(seed: u64) -> (World, SpaceId, [Host; 3], Tablet) {
    let (mut world, space, owners) = cluster(far_behind_at_20_kb(seed));
    let writer = world.join(space, &["order"]);
    fill(&mut world, writer, "order", 30, None);
    world.settle();
    (world, space, owners, writer)
}

/// Saves 100 kB on `a` and `b`, and keeps them from shipping that to anybody else.
fn write_much(world: &mut World, writer: Tablet, [a, b]: [Host; 2]) {
    fill(world, writer, "order", 50, Some(2000));
    world.run_for(secs(2));
    for node in [a, b] {
        world.hold_jobs(node, READING_BACK);
    }
}

fn let_it_catch_up(world: &mut World, space: SpaceId, [a, b, c]: [Host; 3]) {
    for node in [a, b] {
        world.hold_jobs(node, None);
    }
    world.settle();
    world.run_for(secs(1));
    let has_drafts = world.disk(c).files().iter().any(|(path, _)| path.starts_with("store/copying"));
    assert!(is_serving(world, c, space) && !has_drafts);
}

#[test]
fn its_digest_follows_the_space_before_it_has_the_records() {
    for restarts in [true, false] {
        let (mut world, space, [a, b, c], writer) = space_with_writer(1);
        match restarts {
            true => world.crash(c, Crash::PowerLoss),
            false => world.isolate(c),
        }
        world.run_for(secs(5));
        write_much(&mut world, writer, [a, b]);
        world.heal();
        world.start(c);
        world.wait_until("it has heads", secs(5), |world| reported(world, c, space).is_some_and(|it| it.1 == 80));
        let own = world.node(c).store().space_digest(space);
        fill(&mut world, writer, "order", 5, None);
        world.run_for(secs(1));
        wait_for_digest(&mut world, space, c, a);
        assert_eq!(reported(&world, c, space).map(|it| it.1), Some(85));
        assert!(world.node(c).store().space_digest(space) == own && !is_serving(&world, c, space));
        let_it_catch_up(&mut world, space, [a, b, c]);
    }
}

#[test]
fn it_reports_the_spaces_that_were_made_while_it_was_away_or_behind() {
    let (mut world, space, [a, b, c], writer) = space_with_writer(2);
    world.crash(c, Crash::Kill);
    let while_away = world.create_space();
    write_much(&mut world, writer, [a, b]);
    world.start(c);
    wait_for_digest(&mut world, while_away, c, a);
    let while_behind = world.create_space();
    world.run_for(secs(1));
    wait_for_digest(&mut world, while_behind, c, a);
    assert!(reported(&world, c, while_behind).is_some() && world.node(c).spaces().len() == 3);
    assert_eq!(world.node(c).store().spaces().count(), 1);
    let_it_catch_up(&mut world, space, [a, b, c]);
}

#[test]
fn it_serves_and_acknowledges_nothing_from_those_heads() {
    let (mut world, space, [a, b, c], writer) = space_with_writer(3);
    let reader = world.join(space, &["order"]);
    world.reach_only(writer, a);
    world.isolate(reader);
    world.crash(c, Crash::Kill);
    write_much(&mut world, writer, [a, b]);
    world.start(c);
    wait_for_digest(&mut world, space, c, a);
    world.reach_only(reader, c);
    assert_eq!(world.try_sync(reader, secs(10)), None);
    world.set_disk_stalled(b, true);
    let change = world.create(writer, "order").change;
    world.run_for(secs(3));
    assert!(!world.is_saved(change));
    let_it_catch_up(&mut world, space, [a, b, c]);
}

#[test]
fn the_other_owner_takes_over_from_a_giver_that_dies() {
    for dead in [0, 1] {
        let (mut world, space, [a, b, c], writer) = space_with_writer(4);
        world.crash(c, Crash::Kill);
        write_much(&mut world, writer, [a, b]);
        world.start(c);
        wait_for_digest(&mut world, space, c, a);
        world.crash([a, b][dead], Crash::PowerLoss);
        world.run_for(secs(5));
        assert_eq!(reported(&world, c, space), reported(&world, [b, a][dead], space));
        let_it_catch_up(&mut world, space, [a, b, c]);
    }
}
/// Another space has put `a` far ahead, and `a` has yet to read a change that `b` and `c` have saved.
#[test]
fn it_takes_no_heads_from_an_owner_that_lacks_its_own() {
    let options =
        Options { nodes: 4, shipment_bytes: Some(0), far_behind_bytes: Some(90_000), ..far_behind_at_20_kb(5) };
    let (mut world, space, [a, b, c]) = cluster(options);
    let other = loop {
        let other = world.create_space();
        if world.owners(other).contains(&a) && !world.owners(other).contains(&b) {
            break other;
        }
    };
    let (writer, other_writer) = (world.join(space, &["order"]), world.join(other, &["order"]));
    world.settle();
    world.separate(a, &[b, c]);
    world.reach_only(writer, b);
    world.reach_only(other_writer, a);
    world.run_for(secs(4));
    fill(&mut world, writer, "order", 35, Some(2000));
    let change = world.create(writer, "order").change;
    world.wait_saved(change);
    world.run_for(secs(2));
    world.crash(b, Crash::PowerLoss);
    world.crash(c, Crash::Kill);
    write_much(&mut world, other_writer, [a, c]);
    for node in world.owners(other) {
        world.hold_jobs(node, READING_BACK);
    }
    world.heal();
    world.reach_only(c, a);
    world.start(c);
    let own = reported(&world, c, space);
    world.run_for(secs(5));
    let is_own = |it: &instep_node::SpaceStatus| it.digest == world.node(c).store().space_digest(it.space);
    assert!(world.node(c).spaces().iter().all(is_own));
    assert!(own.is_some_and(|(_, objects)| objects == 36));
    assert!(!world.is_durable_on(change, a));
    assert_eq!(reported(&world, c, space), own);
    for node in world.owners(other).into_iter().chain([c]) {
        world.hold_jobs(node, None);
    }
    world.settle();
}

#[test]
fn its_digest_does_not_go_back_when_it_restarts() {
    for how in [Crash::Kill, Crash::PowerLoss] {
        let (mut world, space, [a, b, c], writer) = space_with_writer(6);
        world.crash(c, Crash::Kill);
        write_much(&mut world, writer, [a, b]);
        let current = reported(&world, a, space);
        world.start(c);
        wait_for_digest(&mut world, space, c, a);
        world.isolate(c);
        world.crash(c, how);
        world.start(c);
        assert_eq!(world.run_until(secs(10), |world| reported(world, c, space) != current), None);
        world.heal();
        let_it_catch_up(&mut world, space, [a, b, c]);
    }
}

#[test]
fn on_a_slow_link_it_takes_heads_first_however_few_bytes_it_has_missed() {
    let (mut world, space, [a, _, c]) = cluster(Options::large(7));
    let writer = world.join(space, &["order"]);
    fill(&mut world, writer, "order", 1, None);
    world.settle();
    world.crash(c, Crash::Kill);
    fill(&mut world, writer, "order", 600, Some(15_000));
    world.set_link(c, crate::link(1.0, 5));
    world.start(c);
    world.wait_until("it has the digest", secs(30), |world| reported(world, c, space) == reported(world, a, space));
    assert!(!is_serving(&world, c, space));
    world.set_link(c, instep_sim::Link::LAN);
    world.settle();
}

#[test]
fn on_a_full_disk_its_digest_follows_the_space_and_outlasts_a_restart() {
    let (mut world, space, [a, _, c]) = cluster(Options::large(8));
    let writer = world.join(space, &["order"]);
    fill(&mut world, writer, "order", 1, None);
    world.settle();
    world.set_free_bytes(c, Some(0));
    for limit in [10, 1] {
        fill(&mut world, writer, "order", 200, Some(15_000));
        let agree = |world: &mut World| reported(world, c, space) == reported(world, a, space);
        world.wait_until("it has the digest", secs(limit), agree);
    }
    assert!(world.node(c).status().storage_full);
    world.isolate(c);
    world.crash(c, Crash::Kill);
    world.start(c);
    assert_eq!(reported(&world, c, space), reported(&world, a, space));
    world.settle();
}

/// The giver's sums only check the result. If it were wrong, the node would go on to ask for every head, 66 bytes each.
#[test]
fn it_computes_its_digest_from_its_own_heads_and_only_those_that_have_changed() {
    let (mut world, space, [a, b, c], writer) = space_with_writer(9);
    let objects = fill(&mut world, writer, "order", 1500, None);
    world.settle();
    // Its ledger gets the cursors.
    world.run_for(secs(2));
    world.crash(c, Crash::Kill);
    for &object in &objects[..20] {
        world.edit(writer, object);
    }
    write_much(&mut world, writer, [a, b]);
    let before = world.wire_bytes(c);
    world.start(c);
    wait_for_digest(&mut world, space, c, a);
    let moved = world.wire_bytes(c) - before;
    assert!(moved < 60_000 && !is_serving(&world, c, space), "{moved} bytes");
    let_it_catch_up(&mut world, space, [a, b, c]);
}

/// What the heads of 1,580 objects take by themselves.
const EVERY_HEAD_BYTES: usize = 1580 * 64;

/// Makes `c` ask `a` for the heads of 1,580 objects while its index has one more, which `a` has logged but cannot index
/// until it reaches `b` again. Gives the bytes that `c` had moved before.
fn ask_a_giver_that_lags(seed: u64) -> (World, SpaceId, [Host; 3], Tablet, usize) {
    let (mut world, space, [a, b, c], writer) = space_with_writer(seed);
    fill(&mut world, writer, "order", 1500, None);
    world.settle();
    world.isolate(c);
    world.run_for(secs(5));
    write_much(&mut world, writer, [a, b]);
    world.hold_jobs(b, None);
    world.heal();
    world.separate(c, &[a]);
    world.wait_until("it has caught up from b", secs(5), |world| is_serving(world, c, space));
    world.heal();
    world.run_for(secs(5));
    world.reach_only(writer, b);
    world.separate(a, &[b]);
    fill(&mut world, writer, "order", 1, None);
    world.run_for(secs(1));
    assert_eq!([a, c].map(|node| reported(&world, node, space).map(|it| it.1)), [Some(1580), Some(1581)]);
    let before = world.wire_bytes(c);
    world.hold_jobs(c, Some("take a copy"));
    world.separate(c, &[b]);
    world.wait_until("the heads of a have come", secs(10), |world| world.held_jobs(c) > 0);
    world.hold_jobs(c, None);
    world.run_for(secs(1));
    (world, space, [a, b, c], writer, before)
}

#[test]
fn it_waits_for_a_giver_that_has_yet_to_index_some_of_its_own_heads() {
    let (mut world, space, [a, b, c], writer, before) = ask_a_giver_that_lags(10);
    assert_eq!(reported(&world, c, space), reported(&world, b, space));
    world.set_cut(a, b, false);
    world.set_cut(b, a, false);
    fill(&mut world, writer, "order", 1, None);
    world.run_for(secs(8));
    assert_eq!(reported(&world, c, space), reported(&world, b, space));
    let moved = world.wire_bytes(c) - before;
    assert!(moved < EVERY_HEAD_BYTES && !is_serving(&world, c, space), "{moved} bytes");
    let_it_catch_up(&mut world, space, [a, b, c]);
}

#[test]
fn it_asks_for_every_head_if_its_own_go_on_differing_from_the_givers() {
    let (mut world, space, [a, b, c], _, before) = ask_a_giver_that_lags(11);
    world.wait_until("every head has come", secs(6), |world| world.wire_bytes(c) - before > EVERY_HEAD_BYTES);
    wait_for_digest(&mut world, space, c, a);
    let_it_catch_up(&mut world, space, [a, b, c]);
}
