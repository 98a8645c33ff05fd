//! Copying spaces to an owner that has nothing of them, and the designs for that which look simpler.

use std::collections::BTreeSet;

use instep_model::{ChangeId, SpaceId};
use instep_sim::{Crash, Host, Link, Options, Tablet, World, ms, secs};

use crate::{cluster, fill, spread_cluster};

/// The jobs that read a copy's records on its giver, and that finish it on its taker.
const READING: Option<&str> = Some("read records");
const FINISHING: Option<&str> = Some("index a copy");

fn has_copied(world: &World, node: Host) -> bool {
    world.disk(node).files().iter().any(|(path, _)| path.starts_with("store/log/copy-"))
}

fn is_serving(world: &World, node: Host, space: SpaceId) -> bool {
    world.node(node).space(space).is_some_and(|it| it.serving)
}

fn wait_ready(world: &mut World, node: Host) {
    world.wait_until("the node is ready", secs(30), |world| world.node(node).status().ready);
}

/// A space with some history, and its writer.
fn filled(options: Options) -> (World, SpaceId, [Host; 3], Tablet) {
    let (mut world, space, owners) = cluster(options);
    let writer = world.join(space, &["order"]);
    let objects = fill(&mut world, writer, "order", 30, Some(500));
    for object in objects.iter().cycle().take(60) {
        _ = world.edit(writer, *object);
    }
    fill(&mut world, writer, "order", 1, Some(40_000));
    world.settle();
    (world, space, owners, writer)
}

/// Saves a change on `a` and `b` while `c` is cut off from both, and wipes its writer.
fn save_without_c(world: &mut World, space: SpaceId, [a, b, c]: [Host; 3]) -> ChangeId {
    let writer = world.join(space, &["order"]);
    world.reach_only(writer, a);
    world.sync(writer);
    world.separate(c, &[a, b]);
    for node in [a, b] {
        world.drop_connections(c, Some(node));
    }
    let change = world.create(writer, "order").change;
    world.wait_saved(change);
    world.wipe(writer);
    change
}

fn rejoin(world: &mut World, one: Host, other: Host) {
    world.set_cut(one, other, false);
    world.set_cut(other, one, false);
}

#[test]
fn a_wiped_owners_digest_follows_the_space_before_it_has_any_record() {
    let (mut world, space, [a, b, c], writer) = filled(Options::small(1));
    for node in [a, b] {
        world.hold_jobs(node, READING);
    }
    world.wipe(c);
    world.start(c);
    let digest = |world: &World, node| world.node(node).space(space).map(|it| (it.digest, it.objects));
    world.wait_until("the digest is current", secs(1), |world| digest(world, c) == digest(world, a));
    world.run_for(secs(5));
    let status = world.node(c).status();
    assert!(!is_serving(&world, c, space) && status.recovering && !status.ready && status.log_bytes == 0);
    fill(&mut world, writer, "order", 5, None);
    for node in [a, b] {
        world.hold_jobs(node, None);
    }
    wait_ready(&mut world, c);
    assert!(has_copied(&world, c));
    world.settle();
}

#[test]
fn a_wiped_owners_digest_follows_the_space_while_its_payloads_come() {
    let (mut world, space, [a, b, c], writer) = filled(Options::small(11));
    fill(&mut world, writer, "order", 6, Some(3_000_000));
    world.settle();
    for node in [a, b] {
        world.hold_jobs(node, Some("read payloads"));
    }
    world.wipe(c);
    world.start(c);
    world.run_for(secs(2));
    fill(&mut world, writer, "order", 5, None);
    let digest = |world: &World, node| world.node(node).space(space).map(|it| (it.digest, it.objects));
    world.wait_until("they are saved", secs(1), |world| digest(world, a).is_some_and(|(_, objects)| objects == 42));
    world.wait_until("the digest is current", secs(1), |world| digest(world, c) == digest(world, a));
    assert!(!has_copied(&world, c));
    for node in [a, b] {
        world.hold_jobs(node, None);
    }
    world.settle();
}

#[test]
fn payloads_come_with_a_copy_and_those_that_do_not_are_fetched_after_it() {
    let (mut world, _, [.., c], writer) = filled(Options::small(12));
    let [usual, long] =
        [300_000, 5_000_000].map(|bytes| world.try_create(writer, "order", Some(bytes)).unwrap().change);
    world.settle();
    let payloads = |world: &World| {
        let files = world.disk(c).files();
        files.iter().filter_map(|(path, _)| path.strip_prefix("payloads/")?.rsplit('-').next()?.parse().ok()).collect()
    };
    world.wipe(c);
    world.hold_jobs(c, FINISHING);
    world.start(c);
    world.run_for(secs(2));
    assert_eq!(BTreeSet::<u64>::from([40_000, 300_000]), payloads(&world));
    world.hold_jobs(c, None);
    wait_ready(&mut world, c);
    assert!([usual, long].iter().all(|change| world.is_durable_on(*change, c)));
}

#[test]
fn a_copy_brings_no_payloads_to_an_owner_that_has_kept_its_own() {
    let (mut world, _, [a, b, c], writer) = filled(Options::small(13));
    let photo = world.try_create(writer, "order", Some(3_000_000)).unwrap().change;
    world.settle();
    world.crash(c, Crash::PowerLoss);
    let disk = world.disk(c).shared();
    disk.remove_dir("store").and_then(|()| disk.remove("ledger-0")).and_then(|()| disk.remove("ledger-1")).unwrap();
    let shipped = |world: &World| [a, b].map(|it| world.node(it).status().counters.shipped_bytes).iter().sum::<u64>();
    let before = shipped(&world);
    world.start(c);
    wait_ready(&mut world, c);
    assert!(has_copied(&world, c) && world.is_durable_on(photo, c) && shipped(&world) - before < 1_000_000);
}

#[test]
fn a_copy_comes_with_the_index_of_its_long_histories() {
    let (mut world, space, [.., c], writer) = filled(Options { nodes: 3, ..Options::small(14) });
    let first = world.create(writer, "order");
    for _ in 0..300 {
        _ = world.edit(writer, first.object);
    }
    world.settle();
    world.wipe(c);
    world.hold_jobs(c, FINISHING);
    world.start(c);
    // So that the copy does not lie at the start of its log.
    world.run_for(secs(1));
    world.create_space();
    world.wait_until("it has logged that", secs(5), |world| world.node(c).status().log_bytes > 0);
    world.hold_jobs(c, None);
    let (ty, tree) = (&"order".parse().unwrap(), first.object);
    let has_tree = |world: &mut World| world.node(c).store().stub(space, ty, tree).unwrap().is_some();
    world.wait_until("it has the tree", secs(5), has_tree);
    assert!(has_copied(&world, c));
    let store = world.node(c).store();
    let tip = store.stub(space, ty, tree).unwrap().unwrap().held;
    assert!(store.is_indexed(&tip) && !store.is_indexing());
    let ids: Vec<_> = store.history(space, ty, tree, &tip).map(|stored| stored.unwrap().change.id()).collect();
    assert_eq!((ids.len(), store.missing(space, ty, tree, &tip, &ids).unwrap()), (301, Vec::new()));
    world.reach_only(writer, c);
    let fork = world.fork(writer, &first);
    world.wait_saved(fork);
    world.settle();
    world.verify_disks();
}

#[test]
fn a_copy_from_one_owner_does_not_make_a_node_whole() {
    let (mut world, space, [a, b, c]) = spread_cluster(2);
    let reader = world.join(space, &["order"]);
    world.isolate(reader);
    let change = save_without_c(&mut world, space, [a, b, c]);
    world.wipe(a);
    rejoin(&mut world, a, c);
    world.separate(a, &[b]);
    world.hold_jobs(a, FINISHING);
    world.start(a);
    world.wait_until("it has the heads of c", secs(5), |world| world.node(a).space(space).is_some());
    // It reads all of b but that space.
    rejoin(&mut world, a, b);
    world.run_for(secs(3));
    world.separate(a, &[b]);
    world.hold_jobs(a, None);
    for node in [a, c] {
        world.reach_only(reader, node);
        assert_eq!(world.try_sync(reader, secs(15)), None, "neither node has the change, so neither may serve");
    }
    assert!(has_copied(&world, a) && !world.is_durable_on(change, a));
    world.settle();
}

#[test]
fn an_owner_that_is_copying_a_space_acknowledges_nothing_of_it() {
    let (mut world, _, [a, b, c], writer) = filled(Options::small(3));
    world.reach_only(writer, a);
    world.wipe(c);
    world.hold_jobs(c, FINISHING);
    world.start(c);
    world.run_for(secs(3));
    world.set_disk_stalled(b, true);
    let change = world.create(writer, "order").change;
    world.run_for(secs(3));
    assert!(world.is_durable_on(change, a) && !world.is_saved(change));
    world.hold_jobs(c, None);
    world.wait_saved(change);
    assert!(world.is_durable_on(change, c));
    world.settle();
}

#[test]
fn a_copy_is_shipped_on_to_an_owner_that_lacks_part_of_it() {
    let (mut world, space, [a, b, c]) = spread_cluster(4);
    let change = save_without_c(&mut world, space, [a, b, c]);
    world.run_for(secs(1));
    world.wipe(a);
    world.start(a);
    world.wait_until("it has copied b", secs(5), |world| has_copied(world, a));
    rejoin(&mut world, a, c);
    wait_ready(&mut world, a);
    world.destroy(b);
    let reader = world.join(space, &["order"]);
    world.reach_only(reader, c);
    world.sync(reader);
    assert!(world.is_durable_on(change, c));
}

#[test]
fn a_copy_is_not_shipped_back_and_devices_keep_their_cursors() {
    let (mut world, space, [a, _, c], writer) = filled(Options::small(5));
    let reader = world.join(space, &[]);
    world.sync(reader);
    world.isolate(reader);
    world.wipe(c);
    world.start(c);
    wait_ready(&mut world, c);
    fill(&mut world, writer, "order", 1, None);
    let before = world.traffic(reader).comparisons;
    // A cursor names each owner's log, so the new one is learnt from any of them.
    for node in [a, c] {
        world.reach_only(reader, node);
        world.sync(reader);
    }
    assert_eq!(world.traffic(reader).comparisons, before);
    let status = world.node(c).status();
    assert!(status.counters.shipped_bytes < 1000 && status.counters.visible < 5, "{:?}", status.counters);
}

#[test]
fn a_copy_is_not_shipped_back_after_a_restart() {
    for how in [Crash::Kill, Crash::PowerLoss] {
        let (mut world, _, [a, b, c], _) = filled(Options::small(16));
        world.wipe(c);
        world.hold_jobs(c, FINISHING);
        world.start(c);
        world.run_for(secs(2));
        world.separate(c, &[a, b]);
        world.hold_jobs(c, None);
        world.wait_until("it has copied", secs(1), |world| has_copied(world, c));
        world.run_for(ms(200));
        world.crash(c, how);
        world.heal();
        world.start(c);
        world.settle();
        let counters = world.node(c).status().counters;
        assert!(counters.shipped_bytes < 1000, "{counters:?}");
    }
}

#[test]
fn an_owner_that_is_far_behind_keeps_the_only_copy_of_a_change() {
    let (mut world, space, [a, b, c], writer) = filled(Options::small(6));
    let change = save_without_c(&mut world, space, [a, b, c]);
    world.crash(b, Crash::PowerLoss);
    world.wipe(a);
    world.heal();
    world.start(a);
    world.run_for(secs(10));
    assert!(has_copied(&world, a) && !world.is_durable_on(change, a));
    world.start(b);
    fill(&mut world, writer, "order", 1, None);
    world.settle();
    assert!([a, b, c].iter().all(|node| world.is_durable_on(change, *node)) && !has_copied(&world, b));
}

#[test]
fn a_new_owners_acknowledgement_does_not_count_before_the_seal() {
    let (mut world, _, [a, b, c], writer) = filled(Options::small(7));
    world.reach_only(writer, a);
    world.hold_jobs(c, Some("sync log"));
    world.hold_jobs(b, Some("sync log"));
    let change = world.create(writer, "order").change;
    world.wait_until("a has logged it", secs(1), |world| world.is_durable_on(change, a));
    let d = world.change_map(true, Some(c)).unwrap();
    world.separate(d, &[b, c]);
    world.run_for(secs(10));
    assert!(!world.is_saved(change));
    for node in [b, c] {
        world.hold_jobs(node, None);
    }
    world.settle();
}

#[test]
fn a_copy_whose_giver_dies_is_made_from_the_other_owner() {
    let (mut world, space, [a, b, c], _) = filled(Options::small(8));
    world.hold_jobs(a, READING);
    world.wipe(c);
    world.separate(c, &[b]);
    world.start(c);
    world.wait_until("it has the heads of a", secs(5), |world| world.node(c).space(space).is_some());
    world.heal();
    world.run_for(secs(2));
    world.crash(a, Crash::PowerLoss);
    world.wait_until("it has copied b", secs(10), |world| has_copied(world, c));
    world.hold_jobs(a, None);
    world.settle();
}

#[test]
fn a_copy_goes_on_where_its_connection_was_cut() {
    let (mut world, _, [a, b, c], writer) = filled(Options::small(15));
    fill(&mut world, writer, "order", 300, Some(10_000));
    world.settle();
    world.wipe(c);
    world.set_link(c, Link { bits_per_second: 4_000_000, ..Link::LAN });
    world.start(c);
    let mut cuts = 0;
    while world.run_until(secs(1), |world| has_copied(world, c)).is_none() {
        fill(&mut world, writer, "order", 1, None);
        for node in [a, b] {
            world.drop_connections(c, Some(node));
        }
        cuts += 1;
        assert!(cuts < 12, "the copy needs 7 s of the link");
    }
    assert!(cuts > 4, "no more than the attempts that a space has");
    world.settle();
    world.verify_disks();
}

#[test]
fn a_refill_may_crash_at_any_write() {
    for (writes, how) in (0..75).flat_map(|writes| [(writes, Crash::Kill), (writes, Crash::PowerLoss)]) {
        let (mut world, space, [.., c]) = cluster(Options::small(writes));
        let writer = world.join(space, &["order"]);
        fill(&mut world, writer, "order", 3, None);
        world.wipe(c);
        world.crash_after_writes(c, writes, how, ms(100));
        world.start(c);
        fill(&mut world, writer, "order", 2, None);
        world.run_for(secs(1));
        world.settle();
        assert!(has_copied(&world, c), "after {writes} writes");
        world.verify_disks();
    }
}

/// Nodes that read their logs from the disk alone, and do not scrub.
fn on_disk(seed: u64, has_parity: bool) -> Options {
    Options {
        has_parity,
        shipment_bytes: Some(0),
        recent_bytes: Some(0),
        scrub_trees_per_s: Some(0),
        ..Options::small(seed)
    }
}

#[test]
fn two_owners_with_a_bad_sector_each_refill_the_third_by_a_copy() {
    let (mut world, space, [a, b, c], _) = filled(on_disk(9, true));
    world.run_for(secs(5));
    world.wipe(c);
    // The two logs are alike, so neither could mend the other.
    for node in [a, b] {
        world.disk(node).fail_reads("store/log/00000000", 8192..8704);
    }
    world.start(c);
    wait_ready(&mut world, c);
    assert!(has_copied(&world, c) && is_serving(&world, c, space));
    let mended = [a, b].map(|node| world.node(node).status().counters);
    assert!(mended.iter().any(|it| it.mended_blocks == 1) && !world.has_set_apart(a) && !world.has_set_apart(b));
    world.settle();
}

#[test]
fn a_sector_that_cannot_be_read_stops_no_refill_no_change_of_map_and_no_scrub() {
    for has_parity in [true, false] {
        let (mut world, space, [a, b, c], _) = filled(Options { scrub_trees_per_s: None, ..on_disk(10, has_parity) });
        world.run_for(secs(5));
        world.wipe(c);
        world.fail_log_reads(a, 8192..8704);
        world.separate(c, &[b]);
        world.start(c);
        world.run_for(secs(10));
        world.heal();
        if !has_parity {
            world.open_once_closed(&[a, c]);
        }
        wait_ready(&mut world, c);
        world.fail_log_reads(a, 20_480..20_992);
        let passes = world.node(a).status().counters.scrub_passes;
        let d = world.change_map(true, Some(b)).unwrap();
        world.wait_until("the map has changed", secs(60), World::is_map_in_force);
        // Without parity it is down for a moment, as it sets its log apart.
        world.wait_until("a scrub ends", secs(90), |world| {
            world.is_up(a) && world.node(a).status().counters.scrub_passes > passes + 1
        });
        world.settle();
        assert!(is_serving(&world, d, space) && world.node(a).status().damaged_trees == 0);
    }
}

#[test]
fn a_refilled_owner_sends_a_tablet_only_what_it_has_missed() {
    let (mut world, space, [a, b, c]) = cluster(Options::large(12));
    let [writer, tablet] = [(); 2].map(|()| world.join(space, &["order"]));
    fill(&mut world, writer, "order", 500, Some(1000));
    world.settle();
    for node in [a, b] {
        world.hold_jobs(node, READING);
    }
    world.wipe(c);
    world.start(c);
    world.run_for(secs(5));
    // This gives the tablet a cursor with a place in the log that is still waiting for its copy.
    fill(&mut world, writer, "order", 1, None);
    world.sync(tablet);
    world.crash(tablet, Crash::Kill);
    for node in [a, b] {
        world.hold_jobs(node, None);
    }
    wait_ready(&mut world, c);
    fill(&mut world, writer, "order", 20, Some(1000));
    let before = world.traffic(tablet).bytes_down;
    world.reach_only(tablet, c);
    world.start(tablet);
    world.sync(tablet);
    let sent = world.traffic(tablet).bytes_down - before;
    assert!(has_copied(&world, c) && sent < 50_000, "{sent} bytes");
    world.settle();
}
