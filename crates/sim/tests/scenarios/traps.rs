//! Designs that look simpler and are wrong. Each test is the story in which one of them fails.

mod runs_of_heads;

use instep_model::{ChangeId, Heads, Role, SpaceId, TreeId};
use instep_replica::SaveState;
use instep_sim::{Crash, Host, Link, Options, Tablet, World, ms, secs};

use crate::{cluster, fill, link, spread_cluster};

/// Leaves a change on `a` and `b` alone, the instant that `a` calls it saved. Its writer is gone, and `c` is cut off.
fn save_without_c(world: &mut World, space: SpaceId, [a, b, c]: [Host; 3]) -> ChangeId {
    let writer = world.join(space, &["order"]);
    world.reach_only(writer, a);
    world.sync(writer);
    world.separate(c, &[a, b]);
    let change = world.create(writer, "order").change;
    world.wait_saved(change);
    world.set_cut(a, b, true);
    world.wipe(writer);
    assert!(!world.is_durable_on(change, c));
    change
}

fn wait_recovered(world: &mut World, node: Host) {
    world.wait_until("the node has recovered", secs(30), |world| world.node(node).status().ready);
}

fn moves_to(world: &mut World, tablet: Tablet, node: Host) {
    world.reach_only(tablet, node);
    world.call(tablet, |replica, now| replica.wake(now));
}

#[test]
fn an_owner_that_missed_a_revocation_logs_nothing_on_its_own_word() {
    for crash_after_ms in (0..120).step_by(10) {
        let (mut world, space, [a, b, c]) = spread_cluster(crash_after_ms);
        let leaver = world.join(space, &["order"]);
        world.reach_only(leaver, c);
        world.sync(leaver);
        world.separate(c, &[a, b, world.operator()]);
        let revocation = world.grant(&[leaver], None);
        world.wait_saved(revocation);

        let change = world.create(leaver, "order").change;
        world.run_for(ms(50));
        world.heal();
        world.run_for(ms(crash_after_ms));
        world.crash(c, Crash::Kill);
        world.settle();
        assert!(matches!(world.replica(leaver).save_state(space, change), Ok(SaveState::Refused(_))));
        assert!([a, b, c].iter().all(|node| !world.is_durable_on(change, *node)));
    }
}

#[test]
fn a_saved_change_outlives_the_only_node_that_had_shown_it() {
    let (mut world, space, [a, b, c]) = spread_cluster(1);
    let reader = world.join(space, &["order"]);
    world.isolate(reader);
    let change = save_without_c(&mut world, space, [a, b, c]);
    world.destroy(a);
    world.set_cut(b, c, false);
    world.set_cut(c, b, false);
    moves_to(&mut world, reader, c);
    world.sync(reader);
    assert_eq!(world.status(reader).counts.present, 1);
    assert!(world.is_durable_on(change, c));
}

#[test]
fn a_wiped_node_is_still_recovering_after_a_restart() {
    let (mut world, space, [a, b, c]) = spread_cluster(2);
    let reader = world.join(space, &["order"]);
    world.isolate(reader);
    save_without_c(&mut world, space, [a, b, c]);
    world.wipe(a);
    world.heal();
    world.isolate(b);
    world.isolate(reader);
    world.start(a);
    world.run_for(secs(10));

    world.crash_for(a, Crash::PowerLoss, ms(100));
    for node in [a, c] {
        moves_to(&mut world, reader, node);
        assert_eq!(world.try_sync(reader, secs(30)), None, "neither node has the change, so neither may serve");
    }
    assert!(world.node(a).status().recovering);
    world.settle();
}

#[test]
fn a_started_node_does_not_go_on_with_one_peer_however_long_the_other_is_away() {
    for has_old_disk in [false, true] {
        let (mut world, space, [a, b, c]) = cluster(Options::small(2));
        let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
        world.reach_only(writer, a);
        world.settle();
        world.isolate(reader);
        world.crash(c, Crash::Kill);
        let backup = world.disk(a).snapshot();
        let change = world.create(writer, "order").change;
        world.wait_saved(change);
        world.crash(a, Crash::Kill);
        world.set_paused(b, true);
        world.wipe(writer);
        match has_old_disk {
            true => world.restore(a, &backup, false),
            false => world.spoil_last_record(a),
        }
        for node in [a, c] {
            world.start(node);
        }
        for node in [a, c] {
            moves_to(&mut world, reader, node);
            assert_eq!(world.try_sync(reader, secs(90)), None, "neither node has the change, so neither may serve");
        }
        world.settle();
        assert_eq!(world.status(reader).counts.present, 1);
    }
}

/// Whatever is saved with the third owner, up to the instant that the other two give it up, reaches the partner.
#[test]
fn a_note_covers_what_was_saved_with_the_third_owner_just_before_the_pledge() {
    for seed in 0..8 {
        let (mut world, space, [a, b, c]) = cluster(Options { pledge_after: Some(ms(0)), ..Options::small(seed) });
        let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
        world.isolate(reader);
        world.reach_only(writer, a);
        world.sync(writer);
        world.separate(b, &[a, c]);
        let change = world.try_create(writer, "order", Some(300_000)).unwrap().change;
        world.wait_saved(change);
        world.wipe(writer);
        world.crash(c, Crash::Kill);
        world.set_link(b, link(2.0, 20));
        world.reconnect(b);
        // Too early for a note, too late for anything else, or in between.
        world.run_for(ms(seed * 800));
        world.wipe(a);
        world.start(a);
        moves_to(&mut world, reader, a);
        let has_served = world.try_sync(reader, secs(20)).is_some();
        assert!(!has_served || world.is_durable_on(change, a));
        assert!(has_served || seed < 7, "by then there is a note");
        world.settle();
    }
}

#[test]
fn a_pledge_earns_no_note_while_the_partner_is_still_behind() {
    let options = Options { pledge_after: Some(ms(0)), shipment_bytes: Some(0), ..Options::small(1) };
    let (mut world, space, [a, b, c]) = cluster(options);
    let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
    world.isolate(reader);
    world.reach_only(writer, a);
    world.sync(writer);
    world.separate(b, &[a, c]);
    world.drop_connections(b, None);
    fill(&mut world, writer, "order", 10, Some(10_000));
    world.wipe(writer);
    // The pledges cross at once, and what b lacks of the log of a does not.
    world.hold_jobs(a, Some("read the log back"));
    world.crash(c, Crash::Kill);
    world.reconnect(b);
    world.run_for(secs(10));
    world.wipe(a);
    world.hold_jobs(a, None);
    world.start(a);
    moves_to(&mut world, reader, a);
    assert_eq!(world.try_sync(reader, secs(20)), None, "c alone has the changes");
    world.settle();
}

#[test]
fn a_pledge_holds_for_as_long_as_its_note_may() {
    let (mut world, space, [a, b, c]) = cluster(Options { pledge_after: Some(ms(0)), ..Options::small(1) });
    let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
    world.isolate(reader);
    world.isolate(c);
    world.run_for(secs(10));
    world.reconnect(c);
    world.isolate(b);
    moves_to(&mut world, writer, a);
    let change = world.create(writer, "order").change;
    world.run_for(secs(20));

    // Had a saved that with c, the note that b still holds would now let it serve without.
    for host in [a, writer.host] {
        world.wipe(host);
    }
    world.isolate(c);
    world.reach_only(b, a);
    world.start(a);
    moves_to(&mut world, reader, a);
    world.sync(reader);
    assert!(!world.is_saved(change));
}

#[test]
fn a_wiped_node_is_not_ready_while_a_payload_has_one_copy() {
    // The shorter one comes with the copy of the log, and the longer is fetched after that.
    for bytes in [300_000, 5_000_000] {
        let (mut world, space, [a, b, c]) = cluster(Options::small(1));
        let writer = world.join(space, &["order"]);
        world.isolate(c);
        let change = world.try_create(writer, "order", Some(bytes)).unwrap().change;
        world.wait_saved(change);
        world.hold_jobs(b, Some("read payloads"));
        world.wipe(a);
        world.heal();
        world.start(a);
        assert_eq!(world.run_until(secs(30), |world| world.node(a).status().ready), None);
        assert!(!world.is_durable_on(change, a));
        world.hold_jobs(b, None);
        wait_recovered(&mut world, a);
        assert!(world.is_durable_on(change, a));
    }
}

#[test]
fn a_restored_cluster_lets_no_revoked_tablet_in_before_it_is_opened() {
    let (mut world, space, _) = cluster(Options::small(4));
    let [office, lost] = [(); 2].map(|()| world.join(space, &["order"]));
    let order = fill(&mut world, office, "order", 1, None)[0];
    world.settle();
    let backups = world.back_up_cluster();
    for tablet in [office, lost] {
        world.isolate(tablet);
    }
    let revocation = world.grant(&[lost], None);
    world.wait_saved(revocation);
    let edit = world.edit(lost, order);

    world.restore_closed_cluster(&backups);
    world.reconnect(lost);
    assert_eq!(world.try_sync(lost, secs(30)), None);
    assert!(!world.is_saved(edit));
    // The backups lack the revocation, so the operator makes it again first.
    world.repeat_member_edits();
    world.run_for(secs(1));
    world.open_cluster();
    world.reconnect(office);
    world.sync(office);
    world.run_for(secs(30));
    assert!(!world.is_saved(edit) && matches!(world.status(lost).link, instep_replica::Link::Denied(_)));
}

#[test]
fn an_acknowledgement_from_before_a_wipe_completes_no_quorum() {
    for late_ms in [0, 30, 60, 100, 500] {
        let (mut world, space, [a, b, c]) = spread_cluster(late_ms);
        let writer = world.join(space, &["order"]);
        world.reach_only(writer, a);
        world.sync(writer);
        world.set_cut(a, c, true);
        world.set_cut(b, c, true);
        world.set_disk_stalled(a, true);
        let change = world.create(writer, "order").change;
        world.wait_until("b has the change", secs(1), |world| world.is_durable_on(change, b));

        world.wipe(b);
        world.start(b);
        world.set_cut(b, c, false);
        world.run_for(ms(late_ms));
        world.set_disk_stalled(a, false);
        world.wait_saved(change);
        world.heal();
        wait_recovered(&mut world, b);
        world.destroy(a);
        assert!(world.is_durable_on(change, b) || world.is_durable_on(change, c));
    }
}

#[test]
fn a_node_with_as_many_changes_but_other_heads_cannot_take_a_device_backwards() {
    let (mut world, space, [a, b, c]) = spread_cluster(3);
    let [left, right, reader] = [&["order"][..], &["order"], &[]].map(|types| world.join(space, types));
    let object = fill(&mut world, left, "order", 1, None)[0];
    for (tablet, node) in [(left, a), (reader, a), (right, c)] {
        world.reach_only(tablet, node);
        world.sync(tablet);
    }
    world.separate(c, &[a, b]);
    let (on_left, on_right) = (world.edit(left, object), world.edit(right, object));
    world.wait_saved(on_left);
    world.sync(reader);

    moves_to(&mut world, reader, c);
    assert_eq!(world.try_sync(reader, secs(2)), None);
    assert_eq!(world.heads(reader, object), Heads::one(on_left));
    world.settle();
    assert_eq!(world.heads(reader, object), Heads::from_iter([on_left, on_right]));
}

#[test]
fn selected_types_run_ahead_of_the_beat_and_no_digest_mismatches() {
    let (mut world, space, _) = cluster(Options::small(4));
    let (writer, reader) = (world.join(space, &["order", "photo"]), world.join(space, &["order"]));
    let objects = ["order", "photo"].map(|ty| fill(&mut world, writer, ty, 10, None)).concat();
    world.sync(reader);
    let before = world.traffic(reader).comparisons;
    for object in objects.iter().cycle().take(300) {
        world.edit(writer, *object);
        world.run_for(ms(20));
    }
    assert!(world.status(reader).in_step);
    world.settle();
    assert_eq!(world.traffic(reader).comparisons, before);
}

#[test]
fn the_old_owners_save_nothing_that_the_new_owners_will_not_get() {
    for cut_after_ms in (0..400).step_by(40) {
        let (mut world, space, [a, b, c]) = spread_cluster(cut_after_ms);
        let (writer, reader) = (world.join(space, &["order"]), world.join(space, &["order"]));
        world.reach_only(writer, a);
        world.sync(writer);
        let d = world.change_map(true, Some(a)).unwrap();
        world.run_for(ms(cut_after_ms));

        // The old quorum of a and b hears nothing more from the new quorum of c and d, and the writer keeps at it.
        world.separate(a, &[c, d]);
        world.separate(b, &[c, d]);
        world.separate(reader, &[a, b]);
        for _ in 0..10 {
            world.create(writer, "order");
            world.try_sync(reader, ms(500));
        }
        world.settle();
        assert_eq!(world.status(reader).counts.present, 10);
    }
}

#[test]
fn the_new_owners_serve_nothing_until_they_have_the_old_logs_up_to_the_seal() {
    let mut tried = 0;
    for seed in 0..10 {
        let (mut world, space, [a, b, c]) = spread_cluster(seed);
        let (writer, reader) = (world.join(space, &["order"]), world.join(space, &["order"]));
        world.reach_only(writer, a);
        world.sync(writer);
        let d = world.change_map(true, Some(a)).unwrap();
        world.separate(reader, &[a, b]);
        // The old quorum of a and b keeps saving, while what it ships to c and d takes ever longer to arrive.
        for node in [a, b] {
            world.set_link(node, Link::LAN);
        }
        for node in [c, d] {
            world.set_link(node, link(0.5, 20));
        }
        let is_sealed = |world: &World, node| world.node(node).status().transition.is_some_and(|step| step.sealed);
        let mut last = None;
        while !is_sealed(&world, c) && !is_sealed(&world, d) {
            let change = world.try_create(writer, "order", Some(1500)).unwrap().change;
            world.run_for(ms(15));
            last = Some(change).filter(|change| world.is_saved(*change)).or(last);
            assert!(world.now() < secs(20), "the old map is never sealed");
        }
        world.separate(a, &[c, d]);
        world.separate(b, &[c, d]);
        if last.is_some_and(|last| !world.is_durable_on(last, c) && !world.is_durable_on(last, d)) {
            assert_eq!(world.try_sync(reader, secs(15)), None);
            tried += 1;
        }
        world.settle();
    }
    assert!(tried > 0, "the new owners never lacked a saved change at the seal");
}

#[test]
fn a_change_leaves_the_outbox_although_the_stream_never_brings_it_back() {
    let (mut world, space, _) = cluster(Options::small(5));
    let (first, second) = (world.join(space, &["order"]), world.join(space, &["order"]));
    world.sync(first);
    world.sync(second);
    let made = world.create(first, "order");
    world.select(first, &[]);
    world.wait_until("the other tablet has it", secs(1), |world| world.status(second).counts.present == 1);
    let child = world.edit(second, made.object);
    world.settle();
    assert_eq!((world.status(first).unsaved, world.heads(first, made.object)), (0, Heads::one(child)));
}

#[test]
fn a_barrier_shows_a_change_whose_other_copy_is_on_a_dead_node() {
    let (mut world, space, [a, b, c]) = spread_cluster(6);
    let reader = world.join(space, &[]);
    world.reach_only(reader, a);
    world.sync(reader);
    let change = save_without_c(&mut world, space, [a, b, c]);
    world.wait_until("a has shown it", secs(3), |world| world.status(reader).counts.skipped == 1);
    world.destroy(a);
    world.heal();
    moves_to(&mut world, reader, b);
    assert!(world.sync(reader) < secs(10));
    assert!(world.is_durable_on(change, b) && world.is_durable_on(change, c));
}

#[test]
fn a_wiped_node_also_takes_back_what_its_peer_has_logged_and_not_shown() {
    let (mut world, space, [a, b, c]) = spread_cluster(7);
    let change = save_without_c(&mut world, space, [a, b, c]);
    world.wipe(a);
    world.heal();
    world.separate(b, &[c]);
    world.start(a);
    wait_recovered(&mut world, a);
    assert!(world.is_durable_on(change, a));
}

#[test]
fn a_cursor_carried_from_node_to_node_replays_no_old_heads() {
    let (mut world, space, owners) = spread_cluster(8);
    let (writer, reader) = (world.join(space, &["photo"]), world.join(space, &[]));
    let objects = fill(&mut world, writer, "photo", 5, None);
    world.sync(reader);
    let before = world.traffic(reader).comparisons;
    for node in owners.into_iter().cycle().take(9) {
        moves_to(&mut world, reader, node);
        for object in objects.iter().cycle().take(20) {
            world.edit(writer, *object);
            world.run_for(ms(15));
        }
        world.sync(reader);
    }
    world.settle();
    assert_eq!(world.traffic(reader).comparisons, before, "every node could resume from the cursor");
}

#[test]
fn a_tree_that_survives_a_restore_only_as_stubs_is_dropped() {
    let (mut world, space, _) = cluster(Options::small(9));
    let (writer, reader) = (world.join(space, &["photo"]), world.join(space, &[]));
    fill(&mut world, writer, "photo", 3, None);
    world.settle();
    let backup = world.back_up_cluster();
    fill(&mut world, writer, "photo", 2, None);
    world.sync(reader);
    assert_eq!(world.status(reader).counts.skipped, 5);

    world.wipe(writer);
    world.restore_cluster(&backup);
    world.settle();
    assert_eq!((world.status(reader).counts.skipped, world.status(reader).lost_objects), (3, 2));
    world.crash(reader, Crash::Kill);
    world.start(reader);
    assert_eq!(world.status(reader).lost_objects, 2);
}

#[test]
fn lost_edits_of_skipped_objects_count_until_another_device_brings_them_back() {
    let (mut world, space, _) = cluster(Options::small(9));
    let [writer, other] = [(); 2].map(|()| world.join(space, &["photo"]));
    let reader = world.join(space, &[]);
    let photos = fill(&mut world, writer, "photo", 600, None);
    world.settle();
    let backup = world.back_up_cluster();
    world.isolate(other);
    let edit = |world: &mut World, tablet, photos: &[TreeId]| {
        photos.iter().for_each(|photo| _ = world.edit(tablet, *photo));
        world.sync(tablet);
    };
    edit(&mut world, writer, &photos[..300]);
    world.sync(reader);

    world.isolate(writer);
    world.isolate(reader);
    world.restore_closed_cluster(&backup);
    world.open_in_new_era();
    world.reconnect(other);
    // The first hundred have lost an edit and gained another. The last hundred have only gone forward.
    edit(&mut world, other, &photos[200..400]);
    world.reconnect(reader);
    world.sync(reader);
    world.run_for(secs(2));
    assert_eq!(world.status(reader).lost_objects, 300);
    world.crash(reader, Crash::Kill);
    world.start(reader);
    assert_eq!(world.status(reader).lost_objects, 300);
    world.sync(reader);

    // The reader never sees the lost edits as heads again.
    world.isolate(reader);
    world.reconnect(writer);
    world.sync(writer);
    edit(&mut world, writer, &photos[..300]);
    world.reconnect(reader);
    world.settle();
    world.run_for(secs(5));
    assert_eq!([writer, other, reader].map(|tablet| world.status(tablet).lost_objects), [0; 3]);
}

#[test]
fn a_dropped_stub_counts_as_lost_only_until_another_device_brings_its_object_back() {
    let (mut world, space, _) = cluster(Options::small(9));
    let (writer, reader) = (world.join(space, &["photo"]), world.join(space, &[]));
    world.settle();
    let backup = world.back_up_cluster();
    fill(&mut world, writer, "photo", 2, None);
    world.sync(writer);
    world.sync(reader);

    world.isolate(writer);
    world.restore_cluster(&backup);
    world.sync(reader);
    assert_eq!(world.status(reader).lost_objects, 2);
    world.reconnect(writer);
    world.settle();
    assert_eq!([writer, reader].map(|tablet| world.status(tablet).lost_objects), [0, 0]);
}

#[test]
fn no_barrier_and_no_small_save_waits_for_a_large_payload() {
    let (mut world, space, owners) = cluster(Options::large(10));
    for node in owners {
        world.set_link(node, link(8.0, 2));
    }
    let [uploader, writer, reader] = [&["cad"][..], &["order"], &["order"]].map(|types| world.join(space, types));
    world.set_link(uploader, Link::LAN);
    world.sync(reader);
    let huge = world.try_create(uploader, "cad", Some(20 << 20)).unwrap().change;
    let start = world.now();
    while !world.is_saved(huge) && world.now() - start < secs(90) {
        let small = world.create(writer, "order").change;
        assert!(world.wait_saved(small) < secs(1));
        assert!(world.sync(reader) < secs(2));
        world.run_for(secs(1));
    }
    assert!(world.is_saved(huge) && world.now() - start > secs(20));
    world.settle();
}

#[test]
fn an_owner_that_missed_a_grant_refuses_nothing() {
    let (mut world, space, [a, b, c]) = spread_cluster(11);
    world.separate(c, &[a, b, world.operator()]);
    let newcomer = world.add_device(space);
    world.reach_only(newcomer, c);
    let grant = world.grant(&[newcomer], Some(Role::Writer));
    world.wait_saved(grant);
    world.select(newcomer, &["order"]);
    let change = world.create(newcomer, "order").change;
    world.run_for(secs(20));
    assert_eq!(world.replica(newcomer).save_state(space, change).unwrap(), SaveState::Unsaved);
    world.settle();
    assert!(world.is_saved(change));
}

/// The trap: a revocation outranks only the grants that the cluster knows.
#[test]
fn a_repeated_revocation_or_demotion_outranks_the_grants_that_a_restore_has_lost() {
    for (role, lost_grants) in [(None, 1), (None, 4), (Some(Role::Reader), 4)] {
        let (mut world, space, _) = cluster(Options::small(12));
        let [writer, tablet, other] = [(); 3].map(|()| world.add_device(space));
        let backed_up = world.grant(&[writer], Some(Role::Writer));
        world.wait_saved(backed_up);
        world.settle();
        let backup = world.back_up_cluster();
        // The second restore loses what was done after the first, too.
        for _ in 0..2 {
            world.grant(&[other], Some(Role::Reader));
            let grants = Vec::from_iter((0..lost_grants).map(|_| world.grant(&[tablet], Some(Role::Writer))));
            world.wait_saved(grants[lost_grants - 1]);
            world.select(tablet, &["order"]);
            world.settle();
            world.isolate(tablet);
            // A frame that waits on a cut link would bring the tablet this edit once the link heals.
            world.drop_connections(tablet, None);
            let limit = world.grant(&[tablet], role);
            world.wait_saved(limit);

            world.restore_closed_cluster(&backup);
            world.forget_member_edits_after(backed_up);
            // The simulator's edits have no time in them, and this keeps the two rounds' apart.
            let newcomer = world.add_device(space);
            let repeated = world.grant(&[tablet, newcomer], role);
            world.wait_saved(repeated);
            world.open_cluster();
            let change = world.create(tablet, "order").change;
            world.heal();
            world.run_for(secs(60));
            assert_eq!(world.status(tablet).role, role);
            assert!(matches!(world.replica(tablet).save_state(space, change), Ok(SaveState::Refused(_))));
            world.wipe(tablet);
            world.start(tablet);
        }
    }
}
