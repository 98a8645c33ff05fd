//! Objects that expire: tablets in step and in drawers, wrong clocks, old disks and backups, and a crash at each write.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use instep_backup::{Archive, BackupOptions};
use instep_disk::SimDisk;
use instep_model::{Role, SpaceId, TreeId};
use instep_replica::{ChangedCursor, Error, Filter, Keyed, Renewal, SaveState, Target};
use instep_sim::{Crash, Host, Options, Tablet, World, back_up, ms, restore, secs};
use instep_wire::ToDevice;

use crate::{cluster, fill, link};

const KEEP: Duration = secs(8);
const PERIOD: Duration = secs(2);

pub fn retain(world: &mut World, space: SpaceId, ty: &str, even_if_edited: bool) {
    let rule = world.retain(space, ty, Some(KEEP), even_if_edited);
    world.wait_saved(rule);
    world.run_for(ms(500));
}

pub fn expire(world: &mut World, space: SpaceId) {
    for change in world.expire(space) {
        world.wait_saved(change);
    }
}

/// Lets all that has been created so far expire, where edits hold nothing back.
pub fn expire_all(world: &mut World, space: SpaceId) {
    world.run_for(KEEP + PERIOD);
    expire(world, space);
}

/// A space that keeps photos for a while and orders for ever, with a tablet that has both.
fn depot(options: Options) -> (World, Tablet, [Host; 3]) {
    let (mut world, space, owners) = cluster(options);
    let writer = world.join(space, &["photo", "order"]);
    retain(&mut world, space, "photo", true);
    world.sync(writer);
    (world, writer, owners)
}

fn listed(world: &World, tablet: Tablet) -> BTreeSet<TreeId> {
    world.list(tablet).unwrap().into_iter().map(|entry| entry.id).collect()
}

/// Without the commits, whose last file stays until it is full.
fn disk_bytes(world: &World, tablet: Tablet) -> u64 {
    world.disk(tablet).files().into_iter().filter(|(path, _)| !path.contains("commits/")).map(|(_, bytes)| bytes).sum()
}

/// Whether each object that has changed since the cursor is gone.
fn changed(world: &World, tablet: Tablet, cursor: &mut ChangedCursor) -> Result<BTreeMap<TreeId, bool>, Error> {
    let mut objects = BTreeMap::new();
    loop {
        let before = cursor.clone();
        for object in world.replica(tablet).changed(tablet.space, cursor, 1000)? {
            assert!(object.ty.is_plain(), "{object:?}");
            objects.insert(object.id, object.gone);
        }
        if *cursor == before {
            return Ok(objects);
        }
    }
}

fn latest_cursor(world: &mut World, tablet: Tablet) -> ChangedCursor {
    let mut cursor = world.call(tablet, |replica, now| replica.first_changed_cursor(tablet.space, now)).unwrap();
    world.sync(tablet);
    changed(world, tablet, &mut cursor).unwrap();
    cursor
}

fn all_gone(objects: &[TreeId]) -> BTreeMap<TreeId, bool> {
    objects.iter().map(|object| (*object, true)).collect()
}

#[test]
fn periods_are_one_type_to_an_app_which_is_told_of_each_object_that_expires_while_its_stream_goes_on() {
    let (mut world, writer, _) = depot(Options::large(1));
    let space = writer.space;
    let skipper = world.join(space, &["order"]);
    let old = [fill(&mut world, writer, "photo", 1500, Some(300)), fill(&mut world, writer, "photo", 2, Some(300_000))];
    let (old, created_ms) = (old.concat(), world.true_time_ms());
    let order = world.create(writer, "order").object;
    world.sync(skipper);
    let pinned = old[1501];
    world.call(skipper, |replica, now| replica.pin(space, pinned, true, now)).unwrap();
    world.run_for(KEEP + PERIOD);
    let young = fill(&mut world, writer, "photo", 20, None);

    let photos = Filter { ty: "photo".parse().ok(), ..Filter::default() };
    let page = world.replica(writer).list(space, &photos, None, 10_000).unwrap();
    assert!(page.items.len() == 1522 && page.items.is_sorted_by_key(|entry| entry.id));
    let counts = world.status(writer).by_type.into_iter().map(|(ty, counts)| format!("{ty} {}", counts.present));
    assert_eq!(Vec::from_iter(counts), ["order 1", "photo 1522"]);
    let expires_ms = |object| world.replica(writer).entry(space, object).unwrap().expires_ms;
    assert!((KEEP - secs(1)..=KEEP + PERIOD).contains(&ms(expires_ms(pinned).unwrap() - created_ms)));
    assert_eq!(expires_ms(order), None);

    let tablets = [writer, skipper];
    let [mut of_writer, mut of_skipper] = tablets.map(|tablet| latest_cursor(&mut world, tablet));
    let (bytes, streams) = (disk_bytes(&world, writer), Rc::new(Cell::new(0)));
    for (tablet, streams) in tablets.map(|tablet| (tablet, streams.clone())) {
        world.take_changed(tablet);
        world.intercept(tablet, move |it| streams.update(|n| n + u32::from(matches!(it, ToDevice::Started { .. }))));
    }
    expire(&mut world, space);
    world.run_for(secs(3));
    assert_eq!(changed(&world, writer, &mut of_writer).unwrap(), all_gone(&old));
    assert_eq!(changed(&world, skipper, &mut of_skipper).unwrap(), all_gone(&[pinned]));
    for tablet in tablets {
        assert!(world.take_changed(tablet).unwrap().is_superset(&old.iter().copied().collect()));
        assert_eq!(listed(&world, tablet), young.iter().copied().chain([order]).collect());
        assert!(world.status(tablet).in_step && world.traffic(tablet).comparisons == 0);
        assert!(world.disk(tablet).files().iter().all(|(path, _)| !path.starts_with("payloads/")));
    }
    assert_eq!(streams.get(), 0);
    // A flush has taken the log of changed objects out of the commits. It and its spare name each one.
    let left = disk_bytes(&world, writer) - 2 * size_of_val(&old[..]) as u64;
    assert!(left < bytes / 20, "{bytes} bytes have become {:?}", world.disk(writer).files());
    world.wait_until_expired_are_freed();
    world.settle();
}

#[test]
fn objects_from_before_the_rule_wait_for_all_of_it_and_so_they_do_when_it_is_set_again() {
    let (mut world, space, _) = cluster(Options::small(2));
    let writer = world.join(space, &["photo"]);
    for _ in 0..2 {
        let yesterdays = fill(&mut world, writer, "photo", 1, None)[0];
        retain(&mut world, space, "photo", true);
        world.run_for(KEEP - secs(1));
        expire(&mut world, space);
        assert!(!world.has_expired(yesterdays));
        world.run_for(secs(1));
        expire(&mut world, space);
        assert!(world.has_expired(yesterdays));
        world.retain(space, "photo", None, false);
        world.run_for(2 * KEEP);
    }
    world.settle();
}

#[test]
fn an_object_lives_for_all_of_the_rule_although_its_author_had_not_heard_of_that() {
    create_without_the_rule(false, expire);
}

#[test]
fn an_object_whose_author_had_not_heard_of_the_rule_lives_as_long_where_edits_hold_nothing_back() {
    create_without_the_rule(true, expire);
}

#[test]
fn an_object_whose_author_had_not_heard_of_the_rule_lives_as_long_if_it_comes_before_the_first_run() {
    for even_if_edited in [false, true] {
        create_without_the_rule(even_if_edited, |_, _| {});
    }
}

fn create_without_the_rule(even_if_edited: bool, at_first: fn(&mut World, SpaceId)) {
    let (mut world, space, _) = cluster(Options::small(2));
    retain(&mut world, space, "photo", even_if_edited);
    at_first(&mut world, space);
    world.run_for(KEEP - PERIOD);
    let writer = world.join(space, &["photo"]);
    let photo = world.create(writer, "photo").object;
    world.sync(writer);
    let expires_ms = world.replica(writer).entry(space, photo).unwrap().expires_ms.unwrap();
    assert!(ms(expires_ms) < ms(world.true_time_ms()) + PERIOD, "the tablet knew the rule");
    for pause in [ms(0), KEEP - secs(1)] {
        world.run_for(pause);
        expire(&mut world, space);
    }
    assert!(!world.has_expired(photo), "it has expired early");
    world.run_for(secs(1));
    expire(&mut world, space);
    assert!(world.has_expired(photo));
    world.settle();
}

#[test]
fn an_edit_holds_its_period_back_whatever_its_authors_clock_says() {
    let (mut world, space, _) = cluster(Options::small(3));
    let writer = world.join(space, &["log"]);
    retain(&mut world, space, "log", false);
    let log = fill(&mut world, writer, "log", 1, None)[0];
    world.set_wall_clock(writer, 0);
    for _ in 0..20 {
        world.edit(writer, log);
        world.run_for(secs(1));
        expire(&mut world, space);
    }
    assert!(!world.has_expired(log));
    world.run_for(PERIOD);
    expire(&mut world, space);
    assert!(world.has_expired(log));
    world.settle();
}

#[test]
fn a_tablet_whose_clock_is_behind_goes_by_the_time_that_it_was_told() {
    let (mut world, writer, _) = depot(Options::small(4));
    world.set_wall_clock(writer, 0);
    expire_all(&mut world, writer.space);
    world.sync(writer);
    let photo = fill(&mut world, writer, "photo", 1, None)[0];
    world.run_for(KEEP - PERIOD);
    expire(&mut world, writer.space);
    assert!(!world.has_expired(photo));
    world.settle();
}

#[test]
fn a_tablet_from_a_drawer_offers_nothing_back_and_only_its_edits_of_expired_objects_are_refused() {
    for has_cursors in [true, false] {
        let (mut world, writer, owners) = depot(Options::small(5));
        let (space, drawer) = (writer.space, world.join(writer.space, &["photo", "order"]));
        let old = fill(&mut world, writer, "photo", 30, Some(5000));
        world.sync(drawer);
        world.isolate(drawer);
        expire_all(&mut world, space);
        fill(&mut world, writer, "photo", 1, None);
        expire_all(&mut world, space);
        for node in owners.into_iter().filter(|_| !has_cursors) {
            world.crash(drawer, Crash::Kill);
            world.wipe(node);
            world.start(node);
            world.run_for(secs(10));
            world.note_recovery();
        }
        world.start(drawer);
        let [photo, order] = ["photo", "order"].map(|ty| Target::Create(ty.parse().unwrap()));
        let writes = [photo, Target::Append { object: old[0], parents: None }, order];
        let written = world.write_batch(drawer, writes.map(|target| (target, None)).into()).unwrap();
        let sent = world.traffic(drawer).bytes_up;
        world.reconnect(drawer);
        world.sync(drawer);
        assert!(world.traffic(drawer).bytes_up - sent < 10_000);
        assert!(world.is_saved(written[0].change) && world.is_saved(written[2].change));
        let state = world.replica(drawer).save_state(space, written[1].change).unwrap();
        assert!(matches!(&state, SaveState::Refused(why) if why.contains("expired")), "{state:?}");
        assert_eq!(world.status(drawer).refused, 1);
        world.call(drawer, |replica, now| replica.retry_refused(space, now)).unwrap();
        assert_eq!(listed(&world, drawer), [written[0].object, written[2].object].into());
        world.settle();
    }
}

#[test]
fn a_tablet_whose_disk_is_full_or_hangs_takes_a_cutoff_and_saves_the_rest_of_a_batch() {
    let faults: [fn(&mut World, Tablet); 3] = [
        |world, tablet| world.set_free_bytes(tablet, Some(0)),
        |world, tablet| world.set_quota(tablet, 0),
        |world, tablet| world.set_disk_stalled(tablet, true),
    ];
    for fault in faults {
        let (mut world, writer, _) = depot(Options { reserve_bytes: None, ..Options::small(21) });
        let (space, tablet) = (writer.space, world.join(writer.space, &["photo", "order"]));
        let old = fill(&mut world, writer, "photo", 3, None);
        world.sync(tablet);
        world.isolate(tablet);
        let writes = [Target::Create("order".parse().unwrap()), Target::Append { object: old[0], parents: None }];
        let written = world.write_batch(tablet, writes.map(|target| (target, None)).into()).unwrap();
        world.run_for(secs(3));
        fault(&mut world, tablet);
        fill(&mut world, writer, "order", 200, Some(3000));
        expire_all(&mut world, space);
        world.reconnect(tablet);
        world.wait_until("the rest is saved", secs(45), |world| world.is_saved(written[0].change));
        assert!(!listed(&world, tablet).contains(&old[1]));
        world.settle();
    }
}

/// A tablet has a batch with an edit of an object that expires, and its disk is `harmed`, so that it cannot store the cutoff.
/// It may lose power before that ends.
fn wait_with_a_batch(options: &Options, edit_bytes: Option<usize>, harm: impl Fn(&mut World, Tablet)) {
    for loses_power in [false, true] {
        let (mut world, writer, _) = depot(options.clone());
        let tablet = world.join(writer.space, &["photo", "order"]);
        let old = fill(&mut world, writer, "photo", 1, None);
        world.sync(tablet);
        world.isolate(tablet);
        let edit = (Target::Append { object: old[0], parents: None }, edit_bytes);
        let written = world.write_batch(tablet, vec![(Target::Create("order".parse().unwrap()), None), edit]).unwrap();
        let apart = world.create(tablet, "order").change;
        world.run_for(secs(3));
        harm(&mut world, tablet);
        expire_all(&mut world, writer.space);
        world.reconnect(tablet);
        for _ in 0..450 {
            world.run_for(ms(100));
            if let Ok(entry) = world.replica(tablet).entry(tablet.space, old[0]) {
                assert!(entry.held_heads.has(&written[1].change), "the object is shown without its last edit");
            }
        }
        assert!(world.is_saved(apart), "a write of another batch waits too");
        if loses_power {
            world.crash(tablet, Crash::PowerLoss);
        }
        world.set_disk_stalled(tablet, false);
        if loses_power {
            world.start(tablet);
            world.run_for(secs(20));
        }
        world.set_free_bytes(tablet, None);
        world.wait_until("the rest is saved", secs(45), |world| world.is_saved(written[0].change));
        world.settle();
        assert!(!world.is_saved(written[1].change), "the expired change counts as saved with its batch");
        let state = world.replica(tablet).save_state(tablet.space, written[1].change);
        assert!(matches!(state, Ok(SaveState::Refused(_))), "{state:?}, with a power cut: {loses_power}");
    }
}

#[test]
fn a_tablet_whose_flush_hangs_shows_an_expiring_object_with_its_edit_and_saves_the_rest_of_the_batch_later() {
    wait_with_a_batch(&Options { overlay_bytes: Some(2048), ..Options::small(21) }, None, |world, tablet| {
        world.set_disk_stalled(tablet, true);
        for _ in 0..100 {
            world.create(tablet, "order");
        }
    });
}

#[test]
fn so_does_one_whose_disk_is_full_and_whose_reserve_is_spent() {
    let options = Options { reserve_bytes: Some(0), ..Options::small(21) };
    for edit_bytes in [None, Some(12_000)] {
        wait_with_a_batch(&options, edit_bytes, |world, tablet| world.set_free_bytes(tablet, Some(0)));
    }
}

#[test]
fn a_cutoff_that_a_tablet_could_not_store_hides_nothing_once_a_restore_has_lost_it() {
    let (mut world, writer, _) = depot(Options { reserve_bytes: Some(0), ..Options::small(22) });
    let tablet = world.join(writer.space, &["photo"]);
    let old = fill(&mut world, writer, "photo", 1, None);
    world.sync(tablet);
    world.isolate(tablet);
    let late = fill(&mut world, writer, "photo", 1, None);
    world.crash(writer, Crash::Kill);
    world.run_for(secs(3));
    let last_edit = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(last_edit);
    let backups = world.back_up_cluster();
    expire_all(&mut world, writer.space);
    world.set_quota(tablet, 200);
    world.reconnect(tablet);
    world.run_for(secs(5));
    world.isolate(tablet);
    assert_eq!(listed(&world, tablet), [old[0]].into(), "the cutoff has been stored");
    world.set_free_bytes(tablet, None);
    world.forget_member_edits_after(last_edit);
    world.restore_cluster(&backups);
    world.reconnect(tablet);
    world.sync(tablet);
    assert_eq!(listed(&world, tablet), [old[0], late[0]].into());
}

#[test]
fn an_expired_object_has_its_payload_for_as_long_as_a_full_disk_shows_it() {
    let (mut world, writer, _) = depot(Options { reserve_bytes: Some(0), ..Options::small(22) });
    let tablet = world.join(writer.space, &["photo"]);
    let [photo] = fill(&mut world, writer, "photo", 1, Some(20_000))[..] else { panic!("one was asked for") };
    world.sync(tablet);
    world.isolate(tablet);
    expire_all(&mut world, writer.space);
    world.set_quota(tablet, 200);
    world.reconnect(tablet);
    for _ in 0..1000 {
        world.run_for(ms(5));
        if let Ok(entry) = world.replica(tablet).entry(tablet.space, photo) {
            world.replica(tablet).payload(tablet.space, photo, entry.held_heads[0]).expect("it is shown");
        }
    }
    world.set_free_bytes(tablet, None);
    world.settle();
    assert_eq!(listed(&world, tablet), [].into());
}

#[test]
fn an_expiry_frees_a_full_tablet_that_has_no_writes_of_its_own() {
    let (mut world, writer, _) = depot(Options { reserve_bytes: None, ..Options::large(30) });
    let tablet = world.join(writer.space, &["photo"]);
    fill(&mut world, writer, "photo", 100, Some(15_000));
    world.sync(tablet);
    let before = disk_bytes(&world, tablet);
    world.set_free_bytes(tablet, Some(0));
    fill(&mut world, writer, "order", 200, None);
    expire_all(&mut world, writer.space);
    world.wait_until("the photos are gone", secs(120), |world| world.status(tablet).counts.present == 0);
    world.wait_until("their space is free", secs(60), |world| disk_bytes(world, tablet) + 1_000_000 < before);
    world.settle();
}

/// The content for the round's goal is gone before it has been sent.
#[test]
fn a_sync_ends_although_what_it_waits_for_expires() {
    for is_widening in [false, true] {
        let (mut world, writer, _) = depot(Options::large(6));
        let reader = world.join(writer.space, if is_widening { &[] } else { &["photo"] });
        world.sync(reader);
        world.set_link(reader, link(0.2, 100));
        fill(&mut world, writer, "photo", 400, Some(10_000));
        world.run_for(secs(2));
        world.select(reader, &["photo"]);
        let sync = world.start_sync(reader).unwrap();
        expire_all(&mut world, writer.space);
        assert!(!world.has_synced(reader, sync));
        world.wait_until("the sync ends", secs(20), |world| world.has_synced(reader, sync));
        assert_eq!(listed(&world, reader), [].into());
        world.settle();
    }
}

/// Has the members' changes left out of a tablet's feed, so that it gets them by a comparison and a pull.
fn delay_members(world: &mut World, tablet: Tablet) {
    world.set_link(tablet, link(10.0, 300));
    world.intercept(tablet, |message| match message {
        ToDevice::Feed { ty, batch, .. } if ty.is_members() => batch.clear(),
        _ => {}
    });
}

#[test]
fn no_fetch_passes_with_neither_an_objects_last_change_nor_its_expiry() {
    let (mut world, writer, _) = depot(Options::small(14));
    let (space, photo) = (writer.space, fill(&mut world, writer, "photo", 1, None)[0]);
    let reader = world.join(space, &[]);
    world.set_beat(reader, secs(60));
    world.sync(reader);
    world.crash(reader, Crash::Kill);
    world.start(reader);
    world.call(reader, |replica, now| replica.pin(space, photo, true, now)).unwrap();
    delay_members(&mut world, reader);
    world.sync(reader);
    world.edit(writer, photo);
    expire_all(&mut world, space);
    world.start_fetch(reader, photo);
    world.run_for(secs(5));
    assert_eq!(listed(&world, reader), [].into());
}

#[test]
fn a_tablet_that_misses_a_period_at_its_node_waits_for_the_members_before_it_takes_that_for_a_loss() {
    let (mut world, writer, _) = depot(Options::small(15));
    fill(&mut world, writer, "photo", 30, Some(5000));
    world.crash(writer, Crash::Kill);
    expire_all(&mut world, writer.space);
    delay_members(&mut world, writer);
    let before = world.traffic(writer);
    world.start(writer);
    world.sync(writer);
    assert!(listed(&world, writer).is_empty() && world.traffic(writer).bytes_up - before.bytes_up < 10_000);
    // A node puts off a comparison of an expired period, but one of 0.9.0 would answer it.
    assert_eq!(world.traffic(writer).comparisons - before.comparisons, 1, "only the members are to be compared");
}

#[test]
fn a_tablet_that_crashes_at_any_write_of_an_expiry_finishes_it_and_its_cursor_misses_nothing() {
    let (mut world, writer, _) = depot(Options::large(7));
    let old =
        [fill(&mut world, writer, "photo", 1100, None), fill(&mut world, writer, "photo", 1, Some(50_000))].concat();
    let cursor = latest_cursor(&mut world, writer);
    world.crash(writer, Crash::PowerLoss);
    let folder = world.disk(writer).snapshot();
    expire_all(&mut world, writer.space);
    let mut outcomes = BTreeSet::new();
    for (writes, how) in (0..30).flat_map(|writes| [(writes, Crash::Kill), (writes, Crash::PowerLoss)]) {
        world.restore(writer, &folder, false);
        world.start(writer);
        world.crash_after_writes(writer, writes, how, ms(10));
        world.run_for(secs(4));
        world.end_faults();
        world.run_for(secs(2));
        assert_eq!(listed(&world, writer), [].into());
        assert!(world.disk(writer).files().iter().all(|(path, _)| !path.starts_with("payloads/")));
        let told = changed(&world, writer, &mut cursor.clone());
        outcomes.insert(told.is_ok());
        match told {
            Ok(told) => assert!(told == all_gone(&old), "{} were told after {writes} writes", told.len()),
            Err(error) => assert!(matches!(error, Error::CursorExpired), "{error}"),
        }
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn an_old_disk_of_a_node_brings_nothing_back() {
    let (mut world, writer, [node, ..]) = depot(Options { segment_bytes: Some(3000), ..Options::small(8) });
    fill(&mut world, writer, "photo", 20, Some(20_000));
    world.settle();
    let old_disk = world.disk(node).snapshot();
    fill(&mut world, writer, "photo", 20, None);
    expire_all(&mut world, writer.space);
    let young = fill(&mut world, writer, "photo", 3, None);
    world.wait_until_expired_are_freed();
    world.restore(node, &old_disk, true);
    world.settle();
    world.wait_until_expired_are_freed();
    assert_eq!(world.node(node).space(writer.space).unwrap().objects, young.len() as u64);
}

#[test]
fn a_restored_cluster_gets_its_cutoff_back_from_a_tablet_which_takes_nothing_expired_meanwhile() {
    let (mut world, writer, [node, ..]) = depot(Options::small(9));
    let old = fill(&mut world, writer, "photo", 10, None);
    world.settle();
    let disks = world.back_up_cluster();
    expire_all(&mut world, writer.space);
    let young = fill(&mut world, writer, "photo", 3, None);
    world.take_changed(writer);
    world.restore_cluster(&disks);
    world.settle();
    assert!(world.take_changed(writer).unwrap().iter().all(|object| !old.contains(object)));
    assert_eq!(listed(&world, writer), young.into_iter().collect());
    assert_eq!(world.node(node).space(writer.space).unwrap().objects, 3);
}

#[test]
fn a_tablet_shows_the_objects_of_a_lost_cutoff_that_nodes_cannot_judge_until_they_expire_again() {
    let (mut world, writer, [node, ..]) = depot(Options::small(9));
    // Edits count under this rule, and no seal tells what the cutoff was meant to delete.
    retain(&mut world, writer.space, "photo", false);
    let old = fill(&mut world, writer, "photo", 10, None);
    world.settle();
    expire(&mut world, writer.space);
    let disks = world.back_up_cluster();
    expire_all(&mut world, writer.space);
    let young = fill(&mut world, writer, "photo", 3, None);
    world.isolate(writer);
    world.restore_cluster(&disks);
    world.run_for(secs(10));
    for owner in world.owners(writer.space) {
        world.crash(owner, instep_sim::Crash::PowerLoss);
        world.start(owner);
    }
    world.settle();
    assert_eq!(listed(&world, writer), old.iter().chain(&young).copied().collect());
    world.repeat_member_edits();
    world.run_for(secs(10));
    world.settle();
    assert_eq!(listed(&world, writer), young.into_iter().collect());
    assert_eq!(world.node(node).space(writer.space).unwrap().objects, 3);
}

#[test]
fn a_backup_gives_up_what_has_expired_and_an_older_one_brings_nothing_back() {
    let (mut world, writer, _) = depot(Options::small(10));
    let dest = SimDisk::new(0);
    let old = world.try_create(writer, "photo", Some(100_000)).unwrap();
    world.sync(writer);
    back_up(&mut world, &dest, &BackupOptions::at(0)).unwrap();
    let older = dest.snapshot();
    expire_all(&mut world, writer.space);
    let young = fill(&mut world, writer, "photo", 1, None);
    back_up(&mut world, &dest, &BackupOptions::at(1000)).unwrap();
    let prune = |now_ms| Archive::open(dest.shared()).unwrap().prune(now_ms, secs(5), [].into()).unwrap().payloads;
    assert_eq!([5999, 6000].map(prune), [0, 1]);
    assert!(!world.changes_in_backup(&dest).contains(&old.change));
    world.rebuild(3);
    restore(&mut world, &[&older, &dest]).unwrap();
    world.open_cluster();
    let newcomer = world.join(writer.space, &["photo"]);
    world.settle();
    assert_eq!(listed(&world, newcomer), young.into_iter().collect());
}

#[test]
fn a_key_outlasts_its_period_and_is_free_once_its_object_has_expired() {
    let (mut world, writer, _) = depot(Options::small(11));
    let write = world.plan_keyed(vec![(Target::Create("photo".parse().unwrap()), None)]);
    let before = world.disk(writer).snapshot();
    assert!(matches!(world.write_keyed(writer, &write), Ok(Keyed::New(_))));
    world.run_for(2 * PERIOD);
    assert!(matches!(world.write_keyed(writer, &write), Ok(Keyed::Repeated(_))));
    // A folder that has lost the key knows the object once that has come back.
    world.restore(writer, &before, false);
    world.settle();
    assert!(matches!(world.write_keyed(writer, &write), Ok(Keyed::Repeated(_))));
    expire_all(&mut world, writer.space);
    world.sync(writer);
    assert!(matches!(world.write_keyed(writer, &write), Ok(Keyed::New(_))));
    world.settle();
}

#[test]
fn a_key_with_a_time_gives_one_object_in_any_copy_of_a_folder_and_none_after_that_has_expired() {
    let (mut world, writer, _) = depot(Options::small(12));
    let write = world.plan_keyed(vec![(Target::Create("photo".parse().unwrap()), None)]).at(world.true_time_ms());
    let before = world.disk(writer).snapshot();
    for _ in 0..2 {
        world.isolate(writer);
        world.restore(writer, &before, false);
        world.start(writer);
        assert!(matches!(world.write_keyed(writer, &write), Ok(Keyed::New(_))));
        world.settle();
        world.run_for(PERIOD);
    }
    assert_eq!(listed(&world, writer).len(), 1);
    expire_all(&mut world, writer.space);
    world.sync(writer);
    assert!(matches!(world.write_keyed(writer, &write), Err(Error::Invalid(_))));
}

#[test]
fn a_type_with_retention_takes_no_names() {
    let (mut world, space, _) = cluster(Options::small(13));
    let [writer, absent] = [(); 2].map(|()| world.join(space, &["order"]));
    world.sync(absent);
    world.isolate(absent);
    retain(&mut world, space, "order", false);
    assert!(matches!(world.put_named(writer, "order", "WO-1", "{}"), Err(Error::Invalid(_))));
    let put = world.put_named(absent, "order", "WO-1", "{}").unwrap().unwrap();
    world.settle();
    let state = world.replica(absent).save_state(space, put.change).unwrap();
    assert!(matches!(&state, SaveState::Refused(why) if why.contains("retention")), "{state:?}");
}

#[test]
fn discarding_an_expired_write_gives_up_none_of_its_batch() {
    let (mut world, tablet, _) = depot(Options::small(1));
    let (space, photo) = (tablet.space, fill(&mut world, tablet, "photo", 1, None)[0]);
    world.isolate(tablet);
    let writes = [Target::Create("order".parse().unwrap()), Target::Append { object: photo, parents: None }];
    let written = world.write_batch(tablet, writes.map(|target| (target, None)).into()).unwrap();
    world.grant(&[tablet], Some(Role::Reader));
    expire_all(&mut world, space);
    world.reconnect(tablet);
    world.wait_until("both are listed", secs(30), |world| world.status(tablet).refused == 2);

    world.call(tablet, |replica, _| replica.discard_refused(space, written[1].change)).unwrap();
    let grant = world.grant(&[tablet], Some(Role::Writer));
    world.wait_saved(grant);
    world.call(tablet, |replica, now| replica.retry_refused(space, now)).unwrap();
    world.wait_saved(written[0].change);
}

/// Has a tablet write an order and edit a photo in one batch. It is cut off between the verdict and the feed's echo.
fn cut_off_once_saved(world: &mut World, tablet: Tablet, photo: instep_model::TreeId) {
    world.sync(tablet);
    let writes = [Target::Create("order".parse().unwrap()), Target::Append { object: photo, parents: None }];
    world.write_batch(tablet, writes.map(|target| (target, None)).into()).unwrap();
    while world.status(tablet).unsaved > 0 {
        world.run_for(std::time::Duration::from_micros(20));
    }
    world.isolate(tablet);
    world.drop_connections(tablet, None);
}

#[test]
fn a_saved_batch_is_not_refused_after_a_part_or_all_has_expired_and_its_author_is_revoked() {
    for does_all_expire in [false, true] {
        let (mut world, writer, _) = depot(Options::small(22));
        if does_all_expire {
            retain(&mut world, writer.space, "order", true);
        }
        let tablet = world.join(writer.space, &["photo", "order"]);
        let photo = fill(&mut world, writer, "photo", 1, None)[0];
        cut_off_once_saved(&mut world, tablet, photo);
        expire_all(&mut world, writer.space);
        world.grant(&[tablet], None);
        world.run_for(secs(5));
        world.reconnect(tablet);
        world.run_for(secs(60));
        assert_eq!(world.status(tablet).refused, 0, "saved writes are refused");
    }
}

#[test]
fn a_saved_batch_that_a_restore_has_lost_is_refused_if_its_author_is_revoked() {
    let (mut world, writer, _) = depot(Options::small(22));
    let tablet = world.join(writer.space, &["photo", "order"]);
    let photo = fill(&mut world, writer, "photo", 1, None)[0];
    world.settle();
    let backups = Vec::from_iter(world.nodes().iter().map(|node| world.disk(*node).snapshot()));
    cut_off_once_saved(&mut world, tablet, photo);
    world.isolate(writer);
    world.restore_cluster(&backups);
    world.grant(&[tablet], None);
    world.run_for(secs(30));
    world.reconnect(tablet);
    world.run_for(secs(90));
    assert_eq!(world.status(tablet).refused, 2);
}

#[test]
fn a_backup_fails_and_keeps_what_has_expired_if_the_cluster_lacks_the_cutoff() {
    let (mut world, writer, _) = depot(Options::small(10));
    let dest = SimDisk::new(0);
    let old = world.try_create(writer, "photo", Some(100_000)).unwrap();
    world.sync(writer);
    back_up(&mut world, &dest, &BackupOptions::at(0)).unwrap();
    let older = dest.snapshot();
    expire_all(&mut world, writer.space);
    back_up(&mut world, &dest, &BackupOptions::at(1000)).unwrap();
    world.crash(writer, Crash::Kill);
    world.rebuild(3);
    restore(&mut world, &[&older]).unwrap();
    world.open_cluster();
    world.run_for(secs(5));
    let (done, pruned) = instep_sim::back_up_and_prune(&mut world, &dest, 60_000, secs(5)).unwrap();
    assert!(done.failed[&writer.space].contains("a deletion in it that the cluster lacks"));
    assert_eq!((pruned.changes, pruned.payloads), (0, 0));
    assert!(world.changes_in_backup(&dest).contains(&old.change));
}

#[test]
fn a_cursor_from_before_a_change_of_selection_is_told_of_the_objects_that_expire_after_it() {
    for selections in [[&["photo"][..], &[]], [&[], &["photo"]]] {
        let (mut world, writer, _) = depot(Options::small(31));
        let tablet = world.join(writer.space, selections[0]);
        let old = fill(&mut world, writer, "photo", 3, None);
        world.sync(tablet);
        let mut cursor = latest_cursor(&mut world, tablet);
        world.select(tablet, selections[1]);
        expire_all(&mut world, writer.space);
        world.run_for(secs(3));
        assert_eq!(changed(&world, tablet, &mut cursor).unwrap(), all_gone(&old));
    }
}

/// An offline tablet that knows neither the rule nor the time.
fn with_an_unset_clock() -> (World, Tablet) {
    let (mut world, writer, _) = depot(Options::small(32));
    fill(&mut world, writer, "photo", 1, None);
    expire_all(&mut world, writer.space);
    let tablet = world.join(writer.space, &["photo"]);
    world.isolate(tablet);
    world.set_wall_clock(tablet, 0);
    (world, tablet)
}

fn be_refused(world: &mut World, tablet: Tablet) {
    world.reconnect(tablet);
    world.run_for(secs(5));
    assert_eq!(world.status(tablet).refused, 1);
}

fn restart(world: &mut World, tablet: Tablet) {
    world.crash(tablet, Crash::Kill);
    world.start(tablet);
}

fn would_renew(world: &World, tablet: Tablet, begin: fn(SpaceId, u64) -> Renewal) -> bool {
    let (replica, mut renewal) = (world.replica(tablet), begin(tablet.space, world.true_time_ms()));
    while replica.find_misplaced(&mut renewal).unwrap() {}
    renewal.sign(&replica.stager()).unwrap()
}

#[test]
fn a_retry_renews_the_object_of_a_tablet_that_knew_neither_the_rule_nor_the_time() {
    for has_key in [false, true] {
        let (mut world, tablet) = with_an_unset_clock();
        if has_key {
            let write = world.plan_keyed(vec![(Target::Create("photo".parse().unwrap()), None)]);
            world.write_keyed(tablet, &write).unwrap();
        } else {
            world.create(tablet, "photo");
        }
        be_refused(&mut world, tablet);
        assert!(would_renew(&world, tablet, Renewal::new), "it stays refused");

        // Now the folder may be a copy, whose original has renewed the object before that expired.
        restart(&mut world, tablet);
        assert!(!would_renew(&world, tablet, Renewal::new));
        assert!(would_renew(&world, tablet, Renewal::of_all_expired), "it stays refused");
    }
}

#[test]
fn after_a_restart_before_the_refusal_it_does_so_only_if_the_app_asks() {
    let (mut world, tablet) = with_an_unset_clock();
    world.create(tablet, "photo");
    world.run_for(secs(1));
    restart(&mut world, tablet);
    be_refused(&mut world, tablet);
    assert!(!would_renew(&world, tablet, Renewal::new));
    assert!(would_renew(&world, tablet, Renewal::of_all_expired), "it stays refused");
}
