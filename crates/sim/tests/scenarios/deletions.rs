//! Deleted spaces and spaces that have moved away: their room comes back, and nothing of them does.

use instep_model::{Change, ChangeId, Extension, Heads, Kind, SecretKey, SpaceId, TreeId};
use instep_replica::{Error, Problem, SaveState, Target};
use instep_sim::{Crash, Host, Options, Tablet, World, ms, secs};
use instep_wire::{End, ToDevice};

use crate::{cluster, fill};

/// Nodes that pack all but the very end of their logs, and ship them from the disk.
pub fn packing(seed: u64) -> Options {
    Options { segment_bytes: Some(3000), shipment_bytes: Some(0), recent_bytes: Some(0), ..Options::small(seed) }
}

/// A tablet that has saved small objects, a long history and large payloads.
pub fn filled(world: &mut World, space: SpaceId) -> Tablet {
    let tablet = world.join(space, &["order", "photo"]);
    let orders = fill(world, tablet, "order", 20, None);
    for _ in 0..20 {
        world.edit(tablet, orders[0]);
    }
    fill(world, tablet, "photo", 2, Some(20_000));
    tablet
}

fn delete(world: &mut World, space: SpaceId) -> ChangeId {
    let deletion = world.delete_space(space);
    world.wait_saved(deletion);
    deletion
}

fn has_deleted(world: &World, node: Host, space: SpaceId) -> bool {
    world.is_up(node) && world.node(node).space(space).is_some_and(|status| status.deleted && status.objects == 0)
}

#[test]
fn a_deleted_space_leaves_every_file_and_the_space_beside_it_stays_whole() {
    let (mut world, doomed, owners) = cluster(packing(1));
    let kept = world.create_space();
    for space in [doomed, kept, doomed, kept] {
        filled(&mut world, space);
    }
    world.run_for(secs(5));
    let bytes = |world: &World, space, ty: &str| {
        world
            .node(owners[0])
            .space(space)
            .unwrap()
            .bytes_by_type
            .get(&ty.parse::<instep_model::TypeName>().unwrap())
            .copied()
    };
    assert!(bytes(&world, doomed, "photo").is_some_and(|bytes| bytes > 80_000));
    assert!(world.file_with_content(owners[0], doomed).is_some());
    delete(&mut world, doomed);
    world.settle();
    assert!(bytes(&world, doomed, "photo").is_none() && bytes(&world, kept, "photo") > Some(80_000));
    let reader = world.join(kept, &["order", "photo"]);
    world.sync(reader);
    assert_eq!(world.status(reader).counts.present, 44);
    world.verify_disks();
}

#[test]
fn a_file_that_is_a_fifth_dead_goes_at_once_and_a_few_dead_records_wait_for_the_scrub() {
    for scrubs in [false, true] {
        let scrub_trees_per_s = (!scrubs).then_some(0);
        let (mut world, large, owners) = cluster(Options { scrub_trees_per_s, has_parity: false, ..Options::small(2) });
        let small = world.create_space();
        let tablet = world.join(small, &["order"]);
        fill(&mut world, tablet, "order", 1, None);
        filled(&mut world, large);
        delete(&mut world, small);
        world.run_for(secs(40));
        assert_eq!(world.file_with_content(owners[0], small).is_none(), scrubs);
        delete(&mut world, large);
        world.run_for(secs(4));
        assert_eq!(world.file_with_content(owners[0], large), None);
    }
}

#[test]
fn a_tablet_refuses_its_unsaved_writes_and_remembers_the_deletion_offline() {
    let (mut world, space, _) = cluster(Options::small(3));
    let tablet = filled(&mut world, space);
    world.isolate(tablet);
    let late = world.create(tablet, "order").change;
    delete(&mut world, space);
    world.settle();
    world.isolate(tablet);
    world.crash(tablet, Crash::PowerLoss);
    world.start(tablet);
    world.call(tablet, |replica, now| replica.retry_refused(space, now)).unwrap();
    let (sync, dials) = (world.start_sync(tablet).unwrap(), world.traffic(tablet).dials);
    world.run_for(secs(60));

    let state = world.replica(tablet).save_state(space, late).unwrap();
    assert!(matches!(&state, SaveState::Refused(why) if why.contains("deleted")) && !world.is_saved(late), "{state:?}");
    assert!(matches!(world.try_create(tablet, "order", None), Err(Error::SpaceDeleted)));
    let status = world.status(tablet);
    assert!(status.deleted && status.counts.present == 22 && world.has_synced(tablet, sync), "{status:?}");
    assert_eq!(world.traffic(tablet).dials, dials);
    world.call(tablet, |replica, _| replica.discard_refused(space, late)).unwrap();
    world.call(tablet, |replica, now| replica.leave(space, now)).unwrap();
}

#[test]
fn a_late_write_is_not_called_saved() {
    let (mut world, space, _) = cluster(Options::small(4));
    let tablet = filled(&mut world, space);
    world.intercept(tablet, |message| {
        if let ToDevice::Ended { why, .. } = message {
            *why = End::Unavailable;
        }
    });
    delete(&mut world, space);
    let late = world.create(tablet, "order").change;
    world.run_for(secs(20));
    assert!(!world.is_saved(late) && world.status(tablet).unsaved == 1);
    world.settle();
}

#[test]
fn a_revoked_tablet_is_not_told_of_the_deletion_and_has_its_writes_refused() {
    let (mut world, space, _) = cluster(Options::small(12));
    let tablet = filled(&mut world, space);
    world.isolate(tablet);
    world.create(tablet, "order");
    world.grant(&[tablet], None);
    delete(&mut world, space);
    world.settle();
    let status = world.status(tablet);
    assert_eq!((status.deleted, status.unsaved, status.refused), (false, 0, 1));
}

#[test]
fn a_tablet_believes_no_deletion_that_the_admin_has_not_signed() {
    let (mut world, space, _) = cluster(Options::small(5));
    let tablet = filled(&mut world, space);
    let (key, parents) = (SecretKey::from_seed([7; 32]), Heads::one(ChangeId([1; 32])));
    let forged = Change::sign(&key, TreeId([2; 32]), parents, 0, Kind::Extension, Extension::DeleteSpace.payload());
    let mut body = forged.unwrap().into_body();
    body.author = world.map().admin;
    let lie = End::deleted_by(&Change::new(TreeId([2; 32]), body).unwrap());
    world.intercept(tablet, move |message| {
        if let Some(channel) = message.channel() {
            *message = ToDevice::Ended { channel, why: lie.clone() };
        }
    });
    world.drop_connections(tablet, None);
    world.run_for(secs(5));
    assert!(!world.status(tablet).deleted && !world.status(tablet).in_step);
    world.settle();
}

/// The absent owner lacks the parents of later changes, and the edits of the members that the deletion follows.
#[test]
fn an_owner_that_has_missed_a_deletion_is_streamed_past_what_is_gone() {
    let (mut world, space, [first, second, absent]) = cluster(packing(6));
    let kept = world.create_space();
    filled(&mut world, space);
    world.crash(absent, Crash::Kill);
    for space in [space, kept, space] {
        filled(&mut world, space);
    }
    delete(&mut world, space);
    world.wait_until_freed(&[first, second], space);
    world.settle();
    world.verify_disks();
}

#[test]
fn nothing_comes_back_from_an_old_disk_or_an_old_tablet_and_a_copy_brings_the_deletion() {
    let (mut world, space, [old, wiped, _]) = cluster(packing(7));
    let tablet = filled(&mut world, space);
    world.isolate(tablet);
    let late = world.create(tablet, "order").change;
    world.run_for(secs(2));
    let backups = [old, tablet.host].map(|host| world.disk(host).snapshot());
    delete(&mut world, space);
    world.settle();

    world.wipe(wiped);
    world.settle();
    assert!(has_deleted(&world, wiped, space));
    world.restore(old, &backups[0], false);
    world.settle();
    world.restore(tablet, &backups[1], false);
    world.settle();
    assert!(has_deleted(&world, old, space) && !world.is_saved(late));
}

#[test]
fn a_crash_at_any_write_of_freeing_a_space_loses_nothing_and_frees_it_all_the_same() {
    for writes in 0.. {
        let (mut world, doomed, [victim, ..]) = cluster(Options { segment_bytes: Some(12_000), ..packing(8) });
        let kept = world.create_space();
        for space in [doomed, kept] {
            filled(&mut world, space);
        }
        let (starts, how) = (world.starts(victim), [Crash::Kill, Crash::PowerLoss, Crash::WorstPowerLoss][writes % 3]);
        world.run_for(secs(3));
        world.crash_after_writes(victim, writes as u64, how, ms(10));
        world.delete_space(doomed);
        let is_over =
            |world: &mut World| world.starts(victim) > starts || world.file_with_content(victim, doomed).is_none();
        world.wait_until("it crashes or is done", secs(60), is_over);
        if world.starts(victim) == starts {
            return assert!(writes > 30, "only {writes} writes");
        }
        world.settle();
        assert_eq!(world.verify_disk(victim), [""; 0]);
    }
}

/// Writes until the cluster takes no more.
pub fn fill_up(world: &mut World, tablet: Tablet) {
    for _ in 0..2000 {
        for _ in 0..4 {
            world.try_create(tablet, "order", Some(15_000)).unwrap();
        }
        if world.try_sync(tablet, secs(10)).is_none() {
            return;
        }
    }
    panic!("the disks never fill");
}

fn revoke_and_delete_on_full_disks(mut world: World, space: SpaceId, fill_disks: impl FnOnce(&mut World, Tablet)) {
    let (owners, kept) = (world.owners(space), world.create_space());
    let [writer, lost, other] = [space, kept, kept].map(|space| world.join(space, &["order"]));
    fill_disks(&mut world, writer);
    let waiting = world.create(other, "order").change;
    world.run_for(secs(20));
    assert!(
        !world.is_saved(waiting) && owners.iter().filter(|node| world.node(**node).status().storage_full).count() >= 2
    );
    assert!(!owners.iter().any(|node| world.is_durable_on(waiting, *node)), "a write that cannot be saved is logged");

    let revocation = world.grant(&[lost], None);
    world.wait_saved(revocation);
    delete(&mut world, space);
    world.wait_until_freed(&owners, space);
    world.wait_saved(waiting);
    world.wait_until("all are ready", secs(30), |world| owners.iter().all(|node| world.node(*node).status().ready));
    world.settle();
}

#[test]
fn a_tablet_names_a_node_whose_full_disk_holds_up_its_writes() {
    for is_quota in [false, true] {
        let (mut world, space, [roomy, full @ ..]) = cluster(Options::large(9));
        for node in full {
            match is_quota {
                true => world.set_quota(node, 4 << 20),
                false => world.set_free_bytes(node, Some(4 << 20)),
            }
        }
        let tablet = world.join(space, &["order"]);
        fill_up(&mut world, tablet);
        let roomy = world.node(roomy).status().index;
        let roomy_address = world.replica(tablet).map().node(roomy).unwrap().address.clone();
        for _ in 0..6 {
            world.run_for(secs(10));
            let problem = world.status(tablet).problem;
            let is_named = matches!(&problem, Some(Problem::OwnerFull(address)) if *address != roomy_address);
            assert!(is_named, "quota: {is_quota}, {problem:?}");
        }
        for node in full {
            world.set_free_bytes(node, None);
        }
        world.sync(tablet);
        world.run_for(secs(5));
        assert_eq!(world.status(tablet).problem, None);
    }
}

/// The smallest disk has long been left behind, and the largest still has room. The space's home has either.
#[test]
fn on_disks_that_the_log_has_filled_an_operator_can_revoke_and_delete() {
    for megabytes in [[4, 4, 4], [4, 12, 40], [40, 12, 4]] {
        let (mut world, space, owners) = cluster(Options::large(9));
        for (node, megabytes) in owners.into_iter().zip(megabytes) {
            world.set_free_bytes(node, Some(megabytes << 20));
        }
        revoke_and_delete_on_full_disks(world, space, fill_up);
    }
}

#[test]
fn on_disks_that_another_program_has_filled_an_operator_can_revoke_and_delete() {
    let (mut world, space, owners) = cluster(Options { reserve_bytes: Some(400_000), ..Options::large(10) });
    for node in owners {
        world.set_free_bytes(node, Some(100 << 20));
    }
    revoke_and_delete_on_full_disks(world, space, |world, writer| {
        fill(world, writer, "order", 400, Some(15_000));
        world.run_for(secs(5));
        for node in owners {
            world.set_free_bytes(node, Some(0));
        }
        world.run_for(secs(5));
    });
}

#[test]
fn a_space_that_has_moved_away_frees_its_room_and_can_come_back() {
    let (mut world, first, _) = cluster(packing(11));
    let spaces = Vec::from_iter(std::iter::once(first).chain((0..3).map(|_| world.create_space())));
    for space in &spaces {
        filled(&mut world, *space);
    }
    let new = world.change_map(true, None).unwrap();
    world.settle();
    let moved = Vec::from_iter(spaces.into_iter().filter(|space| world.owners(*space).contains(&new)));
    assert!(!moved.is_empty());
    for &space in &moved {
        let former = Vec::from_iter(world.nodes().iter().copied().filter(|node| !world.owners(space).contains(node)));
        world.wait_until_freed(&former, space);
    }
    world.change_map(false, Some(new));
    world.settle();
    for space in moved {
        for owner in world.owners(space) {
            let reader = world.join(space, &["order", "photo"]);
            world.reach_only(reader, owner);
            world.sync(reader);
        }
    }
    world.settle();
    world.verify_disks();
}

#[test]
fn a_folder_that_is_put_back_stops_freeing_a_space_until_it_has_recovered() {
    let (mut world, first, _) = cluster(packing(11));
    let spaces = Vec::from_iter(std::iter::once(first).chain((0..3).map(|_| world.create_space())));
    let orders = Vec::from_iter(spaces.iter().map(|space| {
        let tablet = filled(&mut world, *space);
        world.create(tablet, "order").object
    }));
    world.settle();
    let nodes = world.nodes().to_vec();
    for node in &nodes {
        world.hold_jobs(*node, Some(instep_store::PACK_JOB));
    }
    let new = world.change_map(true, None).unwrap();
    world.wait_until("the map is in force", secs(60), World::is_map_in_force);
    world.run_for(secs(10));
    let (space, order) = spaces.into_iter().zip(orders).find(|it| world.owners(it.0).contains(&new)).unwrap();
    let former = nodes.into_iter().find(|node| !world.owners(space).contains(node)).unwrap();
    assert!(world.node(former).store().departure(space).is_some_and(|departure| departure.frees));

    let copy = world.disk(former).snapshot();
    world.restore(former, &copy, true);
    world.hold_jobs(former, None);
    world.isolate(former);
    world.start(former);
    world.run_for(secs(120));
    assert!(!world.files_with(world.disk(former), &[order]).is_empty(), "it may have had the only copy");
    world.reconnect(former);
    world.wait_until_freed(&[former], space);
    world.settle();
}

#[test]
fn a_folder_from_just_after_a_move_keeps_and_lists_the_only_copy_unless_it_had_freed_that() {
    for (had_freed, is_disk_short) in [(false, false), (false, true), (true, false)] {
        let (mut world, first, _) = cluster(packing(11));
        let spaces = Vec::from_iter(std::iter::once(first).chain((0..3).map(|_| world.create_space())));
        let orders = Vec::from_iter(spaces.iter().map(|space| {
            let tablet = filled(&mut world, *space);
            world.create(tablet, "order").object
        }));
        world.settle();
        let nodes = world.nodes().to_vec();
        for node in &nodes {
            world.hold_jobs(*node, (!had_freed).then_some(instep_store::PACK_JOB));
        }
        let new = world.change_map(true, None).unwrap();
        world.wait_until("the map is in force", secs(60), World::is_map_in_force);
        world.run_for(secs(10));
        let (space, order) = spaces.into_iter().zip(orders).find(|it| world.owners(it.0).contains(&new)).unwrap();
        let former = nodes.into_iter().find(|node| !world.owners(space).contains(node)).unwrap();
        if had_freed {
            world.wait_until_freed(&[former], space);
            // Its few edits of members wait for the scrub.
            world.run_for(secs(300));
        }

        let backups = world.back_up_cluster();
        if is_disk_short {
            world.set_free_bytes(former, Some(200_000));
        }
        world.restore_closed_cluster(&backups);
        world.hold_jobs(former, None);
        world.run_for(secs(120));
        assert_eq!(world.node(former).status().kept_spaces.contains(&space), !had_freed);
        world.set_free_bytes(former, None);
        world.open_cluster();
        world.run_for(secs(120));
        assert!(had_freed || !world.files_with(&world.disk(former).snapshot(), &[order]).is_empty());
    }
}

/// A space with two photos, and a former owner that has yet to write its files again.
fn moved_and_unpacked(options: Options) -> (World, SpaceId, Host) {
    moved_without(instep_store::PACK_JOB, options)
}

fn moved_without(job: &'static str, options: Options) -> (World, SpaceId, Host) {
    let (mut world, first, _) = cluster(options);
    let spaces = Vec::from_iter(std::iter::once(first).chain((0..7).map(|_| world.create_space())));
    for space in &spaces {
        filled(&mut world, *space);
    }
    world.settle();
    let nodes = world.nodes().to_vec();
    for node in &nodes {
        world.hold_jobs(*node, Some(job));
    }
    let new = world.change_map(true, None).unwrap();
    world.wait_until("the map is in force", secs(60), World::is_map_in_force);
    world.run_for(secs(60));
    let space = spaces.into_iter().find(|it| world.owners(*it).contains(&new)).unwrap();
    let former = nodes.into_iter().find(|node| !world.owners(space).contains(node)).unwrap();
    (world, space, former)
}

fn payloads_on(world: &World, node: Host, space: SpaceId) -> usize {
    world.disk(node).files().iter().filter(|(path, _)| path.starts_with(&format!("payloads/{space}/"))).count()
}

#[test]
fn a_former_owner_without_a_byte_to_spare_frees_records_before_payloads() {
    let (mut world, space, former) = moved_and_unpacked(Options { reserve_bytes: Some(0), ..Options::large(11) });
    world.set_free_bytes(former, Some(0));
    world.hold_jobs(former, None);
    world.run_for(secs(60));
    assert_eq!(payloads_on(&world, former, space), 2, "the payloads have gone first");
    world.set_free_bytes(former, None);
    world.wait_until("the payloads go", secs(60), |world| payloads_on(world, former, space) == 0);
    assert_eq!(world.file_with_content(former, space), None, "the payloads have gone first");
}

/// Another program fills the disk and then the first reserve, and the jobs that were held go on.
fn fill_twice(world: &mut World, node: Host) {
    for free_bytes in [100_000_000, 0, 0] {
        world.set_free_bytes(node, Some(free_bytes));
        world.run_for(secs(5));
    }
    world.hold_jobs(node, None);
}

fn frees_a_moved_space_if_the_first_to_find_no_room_is(job: &'static str) {
    let (mut world, space, former) = moved_without(job, Options { reserve_bytes: None, ..Options::large(11) });
    fill_twice(&mut world, former);
    assert_eq!(payloads_on(&world, former, space), 2);
    world.wait_until("the payloads go", secs(10), |world| payloads_on(world, former, space) == 0);
    assert_eq!(world.file_with_content(former, space), None, "the payloads have gone first");
}

#[test]
fn one_whose_first_reserve_is_taken_too_frees_both_with_its_second() {
    frees_a_moved_space_if_the_first_to_find_no_room_is(instep_store::PACK_JOB);
}

#[test]
fn so_does_one_whose_log_has_taken_the_departure_and_whose_index_has_no_room_for_it() {
    frees_a_moved_space_if_the_first_to_find_no_room_is(instep_store::FSYNC_JOB);
}

#[test]
fn an_owner_whose_log_has_taken_an_erasure_and_whose_index_has_no_room_for_it_carries_it_out() {
    let (mut world, space, [owner, ..]) = cluster(Options { reserve_bytes: None, ..Options::large(11) });
    let writer = filled(&mut world, space);
    let object = world.create(writer, "order").object;
    world.settle();
    world.hold_jobs(owner, Some(instep_store::FSYNC_JOB));
    crate::erasure::erase(&mut world, object);
    fill_twice(&mut world, owner);
    assert!(world.file_with_erased(owner).is_some());
    world.wait_until("the object goes", secs(60), |world| world.file_with_erased(owner).is_none());
}

/// A limit: no program can keep room from one that takes it the moment that it is freed. On some seeds the node is quicker.
#[test]
fn one_beside_a_program_that_takes_all_room_at_once_is_not_ready_and_frees_the_space_when_that_stops() {
    for seed in 9..13 {
        let (mut world, space, former) = moved_and_unpacked(Options { reserve_bytes: None, ..Options::large(seed) });
        world.set_free_bytes(former, Some(100_000_000));
        world.run_for(secs(5));
        let mut has_records = true;
        for turn in 0..4000 {
            if turn == 500 {
                world.hold_jobs(former, None);
            }
            world.set_free_bytes(former, Some(0));
            world.run_for(ms(10));
            if has_records && payloads_on(&world, former, space) < 2 {
                assert_eq!(world.file_with_content(former, space), None, "the payloads have gone first");
                has_records = false;
            }
        }
        assert!(!world.node(former).status().ready, "it does not say that its disk is full");
        world.set_free_bytes(former, Some(100_000_000));
        world.wait_until("the payloads go", secs(120), |world| payloads_on(world, former, space) == 0);
        assert_eq!(world.file_with_content(former, space), None);
    }
}

#[test]
fn a_former_owner_keeps_large_payloads_for_as_long_as_their_records() {
    let reserving = Options { reserve_bytes: Some(400_000), ..Options::large(11) };
    for (options, is_full) in [(packing(11), false), (Options::large(11), false), (reserving, true)] {
        let (mut world, space, former) = moved_and_unpacked(options);
        world.set_free_bytes(former, is_full.then_some(0));
        world.run_for(secs(10));
        let photos = |world: &World| payloads_on(world, former, space);
        assert_eq!(photos(&world), 2, "a copy of its folder could not give them back");
        world.hold_jobs(former, None);
        world.wait_until("they follow their records", secs(20), |world| photos(world) == 0);
    }
}

#[test]
fn changes_of_several_types_that_are_saved_just_after_the_deletion_do_not_stop_the_index() {
    for seed in 0..12 {
        let (mut world, space, owners) = cluster(packing(seed));
        let tablet = filled(&mut world, space);
        for turn in 0..60 {
            if turn == 20 {
                world.delete_space(space);
            }
            let writes = ["order", "photo"].map(|ty| (Target::Create(ty.parse().unwrap()), None));
            assert!(matches!(world.write_batch(tablet, writes.to_vec()), Ok(_) | Err(Error::SpaceDeleted)));
            world.run_for(ms(1));
        }
        world.settle();
        assert!(owners.iter().all(|node| has_deleted(&world, *node, space) && world.node(*node).status().ready));
    }
}

#[test]
fn a_fetch_that_the_deletion_has_overtaken_leaves_no_part_of_its_payload() {
    for delay_ms in (0..1000).step_by(40) {
        let (mut world, space, owners @ [source, others @ ..]) = cluster(Options::small(delay_ms));
        let tablet = world.join(space, &["photo"]);
        world.reach_only(tablet, source);
        world.sync(tablet);
        world.hold_jobs(source, Some("sync payloads"));
        world.try_create(tablet, "photo", Some(2 << 20)).unwrap();
        world.wait_until("the upload is whole", secs(10), |world| world.held_jobs(source) > 0);
        // The source hears last of the deletion, and meanwhile asks for second copies.
        world.set_link(source, crate::link(2.0, 300));
        world.reach_only(world.operator(), others[0]);
        world.delete_space(space);
        world.run_for(instep_sim::ms(delay_ms));
        world.hold_jobs(source, Some("remove payloads"));
        world.run_for(secs(3));
        world.hold_jobs(source, None);
        world.wait_until_freed(&owners, space);
    }
}
