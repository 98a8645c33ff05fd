//! Narrowing is the way out of a full disk, whatever the app has done before.

use instep_disk::SimDisk;
use instep_model::{Role, Selection, SpaceId};
use instep_replica::{Config, Replica, SaveState, State, Target};
use instep_sim::{Crash, Link, Options, Tablet, World, ms, secs};

use crate::{
    alone::{self, Alone},
    ty,
};

/// What a device holds back without a backlog.
const RESERVE_BYTES: u64 = 1 << 20;

type Batch = Vec<(Target, Option<usize>)>;

/// A world whose devices hold back as much of their disks as real ones.
fn with_space() -> (World, SpaceId) {
    let mut world = World::new(Options { reserve_bytes: None, ..Options::large(6) });
    let space = world.create_space();
    (world, space)
}

/// A tablet that has synced once, and will have a fast link when it is back.
fn offline_tablet(types: &[&str]) -> (World, Tablet) {
    let (mut world, space) = with_space();
    let tablet = world.join(space, types);
    world.set_link(tablet, Link::LAN);
    world.sync(tablet);
    world.isolate(tablet);
    (world, tablet)
}

/// A device fits its flushes to the disk that it is opened on.
fn restart(world: &mut World, tablet: Tablet) {
    world.crash(tablet, Crash::Kill);
    world.start(tablet);
}

fn new_orders(count: usize, bytes: usize) -> Batch {
    vec![(Target::Create(ty("order")), Some(bytes)); count]
}

fn write_until_full(world: &mut World, tablet: Tablet, batch: &Batch) {
    while world.write_batch(tablet, batch.clone()).is_ok() {
        world.run_for(ms(20));
    }
}

/// Writes ever shorter orders, until not even an empty one fits.
fn write_in_all_crumbs(world: &mut World, tablet: Tablet) {
    for bytes in [4000, 100, 0] {
        world.run_for(secs(2));
        while world.try_create(tablet, "order", Some(bytes)).is_ok() {
            world.run_for(ms(10));
        }
    }
}

fn try_select(world: &mut World, tablet: Tablet, types: &[&str]) -> instep_replica::Result<()> {
    let selection = Selection::from_iter(types.iter().map(|name| ty(name)));
    world.call(tablet, |replica, now| replica.select(tablet.space, selection, now)).map(drop)
}

#[track_caller]
fn wait_until_saved(world: &mut World, tablet: Tablet) {
    world.wait_until("all is saved", secs(60), |world| world.status(tablet).unsaved == 0);
}

#[track_caller]
fn get_in_step(world: &mut World, tablet: Tablet) {
    world.heal();
    let waited = world.run_until(secs(180), |world| world.status(tablet).in_step);
    assert!(waited.is_some(), "not in step: {:?}\n{:?}", world.status(tablet), world.disk(tablet).files());
}

/// Leaves a stopped device with no more of a reserve than 0.7.0 had.
fn drop_backlogs_reserve(world: &World, tablet: Tablet) {
    let disk = world.disk(tablet).shared();
    disk.open("reserve").unwrap().truncate(RESERVE_BYTES).unwrap();
    for path in ["reserve-1", "reserve-2"] {
        disk.remove(path).unwrap();
    }
}

/// The length of all files whose paths have `part` in them.
fn file_bytes(world: &World, tablet: Tablet, part: &str) -> u64 {
    world.disk(tablet).files().into_iter().filter(|(path, _)| path.contains(part)).map(|(_, len)| len).sum()
}

#[test]
fn narrowing_works_after_repeated_joins_and_beside_more_pins_than_the_reserve_holds() {
    for (pins, joins) in [(300, 0), (0, 4)] {
        let (mut world, space) = with_space();
        let (office, tablet) = (world.join(space, &["photo"]), world.join(space, &["photo", "order"]));
        let photos = Vec::from_iter((0..1500).map(|_| world.try_create(office, "photo", Some(10_000)).unwrap().object));
        world.sync(office);
        world.sync(tablet);
        for photo in &photos[..pins] {
            world.call(tablet, |replica, now| replica.pin(space, *photo, true, now)).unwrap();
        }
        world.run_for(secs(5));
        world.isolate(tablet);
        world.set_free_bytes(tablet, Some(0));
        for _ in 0..joins {
            write_in_all_crumbs(&mut world, tablet);
            try_select(&mut world, tablet, &["photo", "order"]).unwrap();
        }
        world.run_for(secs(2));
        let before = world.disk(tablet).used_bytes();
        world.select(tablet, &["order"]);
        world.run_for(secs(10));
        assert!(world.disk(tablet).used_bytes() < before - 5_000_000);

        world.heal();
        world.sync(tablet);
        let is_present = |photo| world.replica(tablet).entry(space, photo).unwrap().state == State::Present;
        assert!(photos[..pins].iter().copied().all(is_present));
        world.settle();
    }
}

#[test]
fn a_backlog_that_takes_most_of_the_disk_gives_its_room_to_its_content() {
    for spare_mib in [14, 20] {
        let (mut world, tablet) = offline_tablet(&["order"]);
        world.set_free_bytes(tablet, Some(100 << 20));
        restart(&mut world, tablet);
        for _ in 0..400 {
            world.write_batch(tablet, new_orders(10, 8000)).unwrap();
            world.run_for(ms(50));
        }
        world.run_for(secs(10));
        world.set_free_bytes(tablet, Some(spare_mib << 20));
        get_in_step(&mut world, tablet);
    }
}

#[test]
fn a_backlog_that_is_saved_from_a_tight_disk_sets_no_object_back() {
    let (mut world, space) = with_space();
    let tablet = world.join(space, &["order"]);
    let mut orders = Vec::from_iter((0..40).map(|_| world.create(tablet, "order").object));
    world.sync(tablet);
    world.isolate(tablet);
    let mut edits = Vec::new();
    for order in &orders {
        world.write_batch(tablet, new_orders(8, 8000)).unwrap();
        edits.push(world.edit(tablet, *order));
    }
    // These are new to the cluster, and would come back oldest change first.
    for _ in 0..10 {
        let order = world.create(tablet, "order").object;
        orders.push(order);
        edits.push(world.edit(tablet, order));
    }
    world.run_for(secs(5));
    world.set_free_bytes(tablet, Some(5 << 20));
    world.run_for(secs(2));
    world.heal();
    wait_until_saved(&mut world, tablet);
    world.run_for(secs(10));
    for (order, edit) in orders.into_iter().zip(edits) {
        assert!(world.replica(tablet).entry(space, order).unwrap().held_heads.has(&edit), "an own edit is undone");
    }
}

#[test]
fn a_backlog_that_has_filled_the_disk_gives_its_room_back_once_it_is_saved() {
    for (bytes, count) in [(8000, 1), (2000, 50)] {
        let (mut world, tablet) = offline_tablet(&["order"]);
        world.set_free_bytes(tablet, Some(50 << 20));
        restart(&mut world, tablet);
        let batch = new_orders(count, bytes);
        write_until_full(&mut world, tablet, &batch);
        get_in_step(&mut world, tablet);
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Limit {
    Disk,
    Quota,
    /// Another program takes all that is free, once the backlog has a third of the disk.
    Neighbour,
    /// As the disk, and 0.7.0 has written the backlog, so the room of its reserve is taken too.
    Unreserved,
}

/// Writes batches of `count` changes of so many `bytes` offline, to new objects or to old ones, until the disk is full.
fn fill(limit: Limit, room_mib: u64, (bytes, count): (usize, usize), are_edits: bool) -> (World, Tablet) {
    let room_bytes = room_mib << 20;
    let (mut world, space) = with_space();
    let tablet = world.join(space, &["order"]);
    world.set_link(tablet, Link::LAN);
    let target = |_| match are_edits {
        true => Target::Append { object: world.create(tablet, "order").object, parents: None },
        false => Target::Create(ty("order")),
    };
    let batch = Vec::from_iter((0..count).map(target).map(|target| (target, Some(bytes))));
    world.sync(tablet);
    world.isolate(tablet);
    let disk = world.disk(tablet).clone();
    match limit {
        Limit::Quota => world.set_quota(tablet, room_bytes),
        Limit::Disk | Limit::Unreserved => world.set_free_bytes(tablet, Some(room_bytes)),
        Limit::Neighbour => world.set_free_bytes(tablet, Some(3 * room_bytes)),
    }
    restart(&mut world, tablet);
    while disk.used_bytes() < room_bytes + (2 << 20) && world.write_batch(tablet, batch.clone()).is_ok() {
        world.run_for(ms(20));
    }
    if limit == Limit::Neighbour {
        world.set_free_bytes(tablet, Some(0));
    }
    // Trying again takes whatever room a flush or a merge has freed.
    for _ in 0..20 {
        world.run_for(secs(1));
        write_until_full(&mut world, tablet, &batch);
    }
    if limit == Limit::Unreserved {
        world.crash(tablet, Crash::Kill);
        drop_backlogs_reserve(&world, tablet);
        world.set_free_bytes(tablet, Some(0));
        world.start(tablet);
    }
    (world, tablet)
}

fn fill_and_save(limit: Limit, room_mib: u64, batch: (usize, usize), are_edits: bool) {
    let (mut world, tablet) = fill(limit, room_mib, batch, are_edits);
    get_in_step(&mut world, tablet);
    assert_eq!(file_bytes(&world, tablet, "reserve"), RESERVE_BYTES);
}

#[test]
fn a_backlog_of_edits_or_of_tiny_writes_leaves_a_disk_that_it_has_filled() {
    fill_and_save(Limit::Disk, 50, (4000, 20), true);
    fill_and_save(Limit::Disk, 130, (4000, 20), true);
    fill_and_save(Limit::Disk, 50, (100, 500), false);
}

#[test]
fn a_backlog_leaves_a_quota_that_it_has_used_up() {
    for are_edits in [false, true] {
        fill_and_save(Limit::Quota, 50, (4000, 20), are_edits);
    }
}

#[test]
fn a_backlog_leaves_a_disk_that_another_program_has_filled() {
    for are_edits in [false, true] {
        fill_and_save(Limit::Neighbour, 50, (4000, 20), are_edits);
    }
}

#[test]
fn writes_between_short_spells_online_do_not_use_up_the_reserve() {
    let (mut world, tablet) = fill(Limit::Disk, 50, (100, 300), false);
    let batch = new_orders(300, 100);
    for _ in 0..8 {
        let unsaved = world.status(tablet).unsaved;
        world.heal();
        world.wait_until("some are saved", secs(60), |world| world.status(tablet).unsaved < unsaved.max(1));
        world.isolate(tablet);
        for _ in 0..3 {
            write_until_full(&mut world, tablet, &batch);
            world.run_for(secs(10));
        }
    }
    get_in_step(&mut world, tablet);
}

#[test]
fn writes_resume_while_a_backlog_leaves_once_there_is_room() {
    let (mut world, tablet) = fill(Limit::Disk, 50, (100, 300), false);
    let kept = |world: &World| file_bytes(world, tablet, "reserve");
    let before = kept(&world);
    world.heal();
    for _ in 0..100 {
        world.set_free_bytes(tablet, Some(0));
        world.run_for(ms(20));
    }
    assert!(kept(&world) + (5 << 20) < before, "too little is drawn");
    world.isolate(tablet);
    world.set_free_bytes(tablet, Some(2 << 30));
    world.run_for(secs(3));
    world.try_create(tablet, "order", Some(100)).expect("writes fail beside free room");
}

#[test]
fn a_retry_that_does_not_fit_changes_nothing_and_holds_up_nothing() {
    let (mut world, space) = with_space();
    let tablet = world.join(space, &["order"]);
    world.sync(tablet);
    world.isolate(tablet);
    for _ in 0..25 {
        world.write_batch(tablet, new_orders(20, 4000)).unwrap();
    }
    let change = world.grant(&[tablet], None);
    world.wait_saved(change);
    world.heal();
    world.wait_until("all is refused", secs(60), |world| world.status(tablet).refused == 500);
    let change = world.grant(&[tablet], Some(Role::Writer));
    world.wait_saved(change);
    world.run_for(secs(20));
    world.set_free_bytes(tablet, Some(0));
    world.run_for(secs(2));
    let outcome = world.call(tablet, |replica, now| replica.retry_refused(space, now));
    assert!(matches!(outcome, Err(instep_replica::Error::StorageFull)), "{outcome:?}");
    world.run_for(secs(2));
    assert_eq!((world.status(tablet).unsaved, world.status(tablet).refused), (0, 500));
    world.select(tablet, &[]);

    world.set_free_bytes(tablet, None);
    world.run_for(secs(20));
    world.select(tablet, &["order"]);
    world.call(tablet, |replica, now| replica.retry_refused(space, now)).unwrap();
    world.sync(tablet);
    assert_eq!((world.status(tablet).counts.present, world.status(tablet).refused), (500, 0));
}

#[test]
fn a_device_without_a_reserve_holds_no_room_back_for_its_backlog() {
    for reserve_bytes in [0, 1 << 20] {
        let (disk, config) = (SimDisk::new(0), Config { reserve_bytes, ..alone::config() });
        let mut alone =
            Alone { replica: Replica::open(disk.shared(), config, 0, secs(0)).unwrap(), disk, now: secs(0) };
        alone.select(&["photo"]);
        alone.write((0..100).map(|_| alone.photo(&[1; 16_000])).collect()).unwrap();
        alone.run();
        let files = alone.disk.files().into_iter().filter(|(path, _)| path.starts_with("reserve"));
        let holds_room = files.map(|(_, len)| len).sum::<u64>() > RESERVE_BYTES;
        assert_eq!(holds_room, reserve_bytes > 0);
    }
}

#[test]
fn a_backlog_leaves_a_quota_that_the_commit_logs_take_half_of() {
    for mib in [8, 16, 24] {
        fill_and_save(Limit::Quota, mib, (4000, 20), false);
    }
}

#[test]
fn a_backlog_that_has_no_reserve_leaves_a_full_disk() {
    for mib in [50, 130] {
        fill_and_save(Limit::Unreserved, mib, (4000, 20), false);
    }
}

#[test]
fn a_backlog_that_has_no_reserve_outlasts_crashes_while_it_leaves() {
    for (seed, how) in [Crash::Kill, Crash::PowerLoss, Crash::WorstPowerLoss].into_iter().enumerate() {
        let (mut world, tablet) = fill(Limit::Unreserved, 50, (4000, 20), false);
        let written = world.status(tablet).unsaved;
        world.heal();
        for round in 0..30 {
            world.crash_after_writes(tablet, 20 + 7 * round + seed as u64, how, ms(100));
            world.run_for(secs(1));
        }
        world.end_faults();
        world.settle();
        assert_eq!((world.status(tablet).counts.present, world.status(tablet).refused), (written, 0));
        world.verify_disks();
    }
}

/// Only its verdict would keep a saved photo from being refused, if its file were damaged after a restart.
#[test]
fn a_photos_verdict_is_stored_although_the_backlog_beside_it_is_short_of_room() {
    let (mut world, tablet) = offline_tablet(&["order"]);
    let photo = world.try_create(tablet, "order", Some(100_000)).unwrap().change;
    for _ in 0..20 {
        _ = world.write_batch(tablet, new_orders(20, 4000)).unwrap();
    }
    world.run_for(secs(2));
    world.crash(tablet, Crash::Kill);
    drop_backlogs_reserve(&world, tablet);
    world.set_free_bytes(tablet, Some(150_000));
    world.start(tablet);
    world.heal();
    let is_saved =
        |world: &mut World| world.replica(tablet).save_state(tablet.space, photo).unwrap() == SaveState::Saved;
    world.wait_until("it is told saved", secs(30), is_saved);
    world.isolate(tablet);
    restart(&mut world, tablet);
    assert!(is_saved(&mut world), "its verdict was only in memory");
}

/// Whether the records and their spares have given back all but a few mebibytes.
fn are_records_gone(world: &World, tablet: Tablet) -> bool {
    file_bytes(world, tablet, "meta-") + file_bytes(world, tablet, "outbox/") < 4 << 20
}

/// Saves a backlog of tiny writes that has no reserve, from a disk that has so much free.
fn save_unreserved(free_mib: u64) -> (World, Tablet) {
    let (mut world, tablet) = fill(Limit::Unreserved, 130, (100, 500), false);
    world.set_free_bytes(tablet, Some(free_mib << 20));
    world.heal();
    wait_until_saved(&mut world, tablet);
    world.run_until(secs(120), |world| are_records_gone(world, tablet));
    (world, tablet)
}

#[test]
fn a_backlog_of_tiny_writes_that_has_no_reserve_needs_little_more_room_than_its_heads() {
    let (world, tablet) = save_unreserved(8);
    assert!(are_records_gone(&world, tablet));
}

#[test]
fn a_backlog_of_tiny_writes_that_has_no_reserve_leaves_a_disk_with_no_room_for_its_heads() {
    let (world, tablet) = save_unreserved(0);
    assert!(are_records_gone(&world, tablet) || !world.status(tablet).storage_full, "saved records keep the disk full");
}

/// A tablet that is upgraded with a backlog in the metadata, where releases up to 0.8.0 kept it, and with nothing free.
fn upgrade_on_a_full_disk(limit: Limit, batch: (usize, usize)) -> (World, Tablet) {
    let (mut world, tablet) = fill(limit, 50, batch, false);
    world.set_free_bytes(tablet, None);
    world.call(tablet, |replica, _| replica.store_mut().store_outbox_as_before_format_6()).unwrap();
    world.run_for(secs(5));
    world.crash(tablet, Crash::Kill);
    assert_eq!(file_bytes(&world, tablet, "outbox/"), 0);
    assert!(!are_records_gone(&world, tablet));
    if limit == Limit::Unreserved {
        drop_backlogs_reserve(&world, tablet);
    }
    world.set_free_bytes(tablet, Some(0));
    world.start(tablet);
    (world, tablet)
}

#[test]
fn a_backlog_of_0_8_0_leaves_a_disk_that_it_has_filled() {
    let (mut world, tablet) = upgrade_on_a_full_disk(Limit::Disk, (4000, 20));
    get_in_step(&mut world, tablet);
    assert!(are_records_gone(&world, tablet));
}

#[test]
fn a_refused_backlog_of_0_8_0_is_listed_on_a_disk_that_it_has_filled() {
    let (mut world, tablet) = upgrade_on_a_full_disk(Limit::Disk, (4000, 20));
    let written = world.status(tablet).unsaved;
    let change = world.grant(&[tablet], None);
    world.wait_saved(change);
    world.heal();
    let is_listed = |world: &mut World| world.status(tablet).refused == written;
    world.wait_until("all is listed", secs(120), is_listed);
    let readable = |world: &World| world.replica(tablet).refused(tablet.space, None, 1000).unwrap().items.len();
    restart(&mut world, tablet);
    let before = readable(&world);
    assert!(is_listed(&mut world) && before > 0);
    world.set_free_bytes(tablet, None);
    restart(&mut world, tablet);
    world.run_for(secs(10));
    assert!(is_listed(&mut world) && readable(&world) == before);
}

#[test]
#[should_panic(expected = "saved records keep the disk full")]
fn a_backlog_of_0_7_0_leaves_a_disk_with_no_room_for_its_heads() {
    let (mut world, tablet) = upgrade_on_a_full_disk(Limit::Unreserved, (100, 500));
    let written = world.status(tablet).unsaved;
    world.heal();
    wait_until_saved(&mut world, tablet);
    let waited = world.run_until(secs(120), |world| are_records_gone(world, tablet));
    world.set_free_bytes(tablet, None);
    get_in_step(&mut world, tablet);
    assert_eq!(world.status(tablet).counts.present, written);
    assert!(waited.is_some(), "saved records keep the disk full");
}

/// A tablet that has taken photos offline until its disk was full, or until another program filled it.
fn fill_with_photos(limit: Limit, bytes: usize) -> (World, Tablet) {
    println!("{limit:?}, photos of {bytes} bytes");
    let (mut world, tablet) = offline_tablet(&["photo", "order"]);
    match limit {
        Limit::Quota => world.set_quota(tablet, 20 << 20),
        Limit::Neighbour => {}
        _ => world.set_free_bytes(tablet, Some(20 << 20)),
    }
    while world.disk(tablet).used_bytes() < 30 << 20 && world.try_create(tablet, "photo", Some(bytes)).is_ok() {
        world.run_for(ms(20));
    }
    // The half of the reserve that a full disk frees is taken too.
    for _ in 0..2 * u8::from(limit != Limit::Quota) {
        world.set_free_bytes(tablet, Some(0));
        world.run_for(secs(2));
    }
    (world, tablet)
}

#[test]
fn photos_that_have_filled_the_disk_give_their_room_back_once_they_are_saved_and_deselected() {
    for (limit, kb) in [(Limit::Disk, 300), (Limit::Disk, 30), (Limit::Quota, 300), (Limit::Neighbour, 300)] {
        let (mut world, tablet) = fill_with_photos(limit, kb * 1000);
        let office = world.join(tablet.space, &["order"]);
        world.isolate(tablet);
        let orders = Vec::from_iter((0..500).map(|_| world.create(office, "order").object));
        world.heal();
        wait_until_saved(&mut world, tablet);
        world.select(tablet, &["order"]);
        world.run_for(secs(60));
        assert!(world.disk(tablet).used_bytes() < 6 << 20, "the photos keep their room");
        assert_eq!(world.replica(tablet).entry(tablet.space, orders[499]).unwrap().state, State::Present);
    }
}

/// Saves and deselects photos that have filled the disk, while something tries to `take` all room that comes free.
fn save_photos_while(take: impl Fn(&mut World, Tablet)) {
    let (mut world, tablet) = fill_with_photos(Limit::Disk, 100_000);
    world.set_link(tablet, Link { delay: ms(100), ..Link::LAN });
    world.heal();
    for _ in 0..1000 {
        take(&mut world, tablet);
        world.run_for(ms(20));
    }
    wait_until_saved(&mut world, tablet);
    world.select(tablet, &["order"]);
    world.run_for(secs(60));
    assert!(world.disk(tablet).used_bytes() < 6 << 20, "the photos keep their room");
}

#[test]
fn new_photos_do_not_take_the_room_that_is_lent_to_saved_ones() {
    save_photos_while(|world, tablet| while world.try_create(tablet, "photo", Some(100_000)).is_ok() {});
}

#[test]
fn photos_give_their_room_back_although_another_program_takes_what_is_lent() {
    save_photos_while(|world, tablet| world.set_free_bytes(tablet, Some(0)));
}

/// An offline tablet that has one memo, and 9 MB of saved photos.
fn with_saved_photos() -> (World, Tablet) {
    let (mut world, space) = with_space();
    let tablet = world.join(space, &["photo", "order", "memo"]);
    world.create(tablet, "memo");
    for _ in 0..30 {
        _ = world.try_create(tablet, "photo", Some(300_000)).unwrap();
    }
    world.sync(tablet);
    world.run_for(secs(5));
    world.isolate(tablet);
    (world, tablet)
}

#[test]
fn narrowing_works_after_one_that_has_freed_next_to_nothing() {
    let (mut world, tablet) = with_saved_photos();
    world.set_free_bytes(tablet, Some(0));
    let before = world.disk(tablet).used_bytes();
    for types in [&["photo", "order"][..], &["order"]] {
        write_in_all_crumbs(&mut world, tablet);
        // Another program takes the crumbs, so that the first narrowing needs the reserve.
        if types.len() == 2 {
            world.set_free_bytes(tablet, Some(0));
        }
        let disk = world.disk(tablet);
        let reserve = file_bytes(&world, tablet, "reserve");
        // Whether a commit fits in crumbs is luck. The flush after the first narrowing takes its share.
        assert!(disk.shared().room().free_bytes + reserve >= 128 << 10, "writes have taken the last of the reserve");
        world.select(tablet, types);
    }
    world.run_for(secs(10));
    assert!(world.disk(tablet).used_bytes() < before - 5_000_000);
    world.try_create(tablet, "order", Some(100)).unwrap();
}

/// Deselects the memo with the last of the reserve, and the photos after something has tried to `take` all that is free.
fn narrow_twice(fill: impl Fn(&mut World, Tablet), take: impl Fn(&mut World, Tablet)) {
    let (mut world, tablet) = with_saved_photos();
    fill(&mut world, tablet);
    write_in_all_crumbs(&mut world, tablet);
    fill(&mut world, tablet);
    let kept = file_bytes(&world, tablet, "reserve");
    world.select(tablet, &["photo", "order"]);
    assert!(file_bytes(&world, tablet, "reserve") < kept, "the first narrowing has not needed the reserve");
    take(&mut world, tablet);
    let outcome = try_select(&mut world, tablet, &["order"]);
    assert!(!matches!(outcome, Err(instep_replica::Error::StorageFull)), "the second narrowing has no room");
    outcome.unwrap();
}

#[test]
fn a_second_narrowing_works_although_another_program_takes_what_the_first_was_given() {
    let fill = |world: &mut World, tablet| world.set_free_bytes(tablet, Some(0));
    narrow_twice(fill, |world, tablet| {
        world.run_for(secs(2));
        fill(world, tablet);
    });
}

#[test]
fn a_second_narrowing_works_under_a_quota_although_the_app_writes_in_between() {
    narrow_twice(|world, tablet| world.set_quota(tablet, 0), write_in_all_crumbs);
}

#[test]
fn a_second_narrowing_works_under_a_quota_if_the_app_does_not_write_in_between() {
    narrow_twice(|world, tablet| world.set_quota(tablet, 0), |world, _| world.run_for(secs(6)));
}

#[test]
fn photos_give_their_room_back_although_the_missed_heads_take_more_than_the_reserve() {
    let (mut world, tablet) = fill_with_photos(Limit::Disk, 300_000);
    let office = world.join(tablet.space, &["log"]);
    world.isolate(tablet);
    for _ in 0..5 {
        world.write_batch(office, vec![(Target::Create(ty("log")), None); 10_000]).unwrap();
        world.sync(office);
    }
    world.heal();
    wait_until_saved(&mut world, tablet);
    world.select(tablet, &["order"]);
    world.run_for(secs(60));
    let has_photos = world.disk(tablet).files().iter().any(|(path, _)| path.starts_with("payloads/"));
    assert!(!has_photos, "the photos keep their room");
    world.set_free_bytes(tablet, None);
    world.select(tablet, &["order", "photo"]);
    world.settle();
}

#[test]
fn photos_that_have_filled_the_disk_are_refused_if_their_author_is_revoked() {
    for limit in [Limit::Disk, Limit::Neighbour] {
        let (mut world, tablet) = fill_with_photos(limit, 200_000);
        let change = world.grant(&[tablet], None);
        world.wait_saved(change);
        let written = world.status(tablet).unsaved;
        world.heal();
        world.wait_until("all is refused", secs(60), |world| world.status(tablet).refused == written);
    }
}

#[test]
fn a_backlog_that_is_spread_over_many_spaces_leaves_a_disk_that_it_has_filled() {
    let (mut world, space) = with_space();
    let first = world.join(space, &["order"]);
    let mut tablets = vec![first];
    for _ in 1..20 {
        let tablet = Tablet { space: world.create_space(), ..first };
        let grant = world.grant(&[tablet], Some(Role::Writer));
        world.wait_saved(grant);
        world.select(tablet, &["order"]);
        tablets.push(tablet);
    }
    world.set_link(first, Link::LAN);
    for tablet in &tablets {
        _ = world.sync(*tablet);
    }
    world.isolate(first);
    world.set_free_bytes(first, Some(60 << 20));
    restart(&mut world, first);
    let (batch, mut writers) = (new_orders(20, 4000), tablets.iter().cycle());
    for _ in 0..40 {
        while world.write_batch(*writers.next().unwrap(), batch.clone()).is_ok() {
            world.run_for(ms(20));
        }
        world.run_for(secs(1));
    }
    world.heal();
    world.wait_until("all is saved and present", secs(180), |world| tablets.iter().all(|it| world.status(*it).in_step));
}

#[test]
fn a_backlog_that_has_filled_the_disk_is_refused_if_its_author_may_no_longer_write() {
    for role in [None, Some(Role::Reader)] {
        fill_and_be_refused(role, (100, 300));
    }
}

#[test]
fn a_short_outbox_on_a_disk_that_another_program_has_filled_is_refused_if_its_author_may_only_read() {
    let (mut world, tablet) = offline_tablet(&["order"]);
    world.write_batch(tablet, new_orders(80, 7500)).unwrap();
    world.run_for(secs(2));
    world.set_free_bytes(tablet, Some(0));
    let change = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(change);
    world.run_for(secs(2));
    world.heal();
    world.wait_until("all is refused", secs(30), |world| world.status(tablet).refused == 80);
}

#[test]
fn a_refused_backlog_of_long_writes_leaves_room() {
    fill_and_be_refused(None, (4000, 20));
}

#[test]
fn a_refused_backlog_of_long_writes_that_is_much_longer_than_its_reserve_leaves_room() {
    let (mut world, tablet) = refuse_all(130, None, (4000, 20));
    world.run_for(secs(60));
    assert!(!world.status(tablet).storage_full, "dead records keep the disk full");
}

fn fill_and_be_refused(role: Option<Role>, batch: (usize, usize)) {
    let (mut world, tablet) = refuse_all(50, role, batch);
    world.wait_until("there is room again", secs(60), |world| !world.status(tablet).storage_full);
}

fn refuse_all(room_mib: u64, role: Option<Role>, batch: (usize, usize)) -> (World, Tablet) {
    let (mut world, tablet) = fill(Limit::Disk, room_mib, batch, false);
    let change = world.grant(&[tablet], role);
    world.wait_saved(change);
    let written = world.status(tablet).unsaved;
    world.heal();
    world.wait_until("all is refused", secs(180), |world| world.status(tablet).refused == written);
    (world, tablet)
}

#[test]
fn narrowing_works_after_as_many_unpinnings_as_a_full_disk_takes() {
    let (mut world, space) = with_space();
    let (office, tablet) = (world.join(space, &["order", "photo"]), world.join(space, &["order", "photo"]));
    let orders = Vec::from_iter((0..12).flat_map(|_| world.write_batch(office, new_orders(500, 20)).unwrap()));
    world.write_batch(office, vec![(Target::Create(ty("photo")), Some(10_000)); 200]).unwrap();
    world.sync(office);
    world.sync(tablet);
    let pin_all = |world: &mut World, pinned| {
        world.call(tablet, |replica, now| {
            orders.iter().try_for_each(|order| replica.pin(space, order.object, pinned, now).map(drop))
        })
    };
    pin_all(&mut world, true).unwrap();
    world.select(tablet, &["photo"]);
    world.run_for(secs(15));
    world.isolate(tablet);
    world.set_free_bytes(tablet, Some(0));
    assert!(pin_all(&mut world, false).is_err());
    try_select(&mut world, tablet, &[]).unwrap();
}

fn put_key(alone: &mut Alone, number: u32) {
    let key = [&b"i"[..], &alone::SPACE.0, &number.to_be_bytes(), &[7; 240]].concat();
    alone.replica.store_mut().put_meta(&key, b"").unwrap();
}

fn leave_many_keys_on_a_full_disk(are_flushed: bool) -> Alone {
    let mut alone = Alone::new(0);
    (0..8000).for_each(|number| put_key(&mut alone, number));
    if are_flushed {
        alone.replica.store_mut().flush_next();
    }
    alone.replica.store_mut().commit_durably().unwrap();
    alone.run();
    alone.disk.set_capacity(Some(alone.disk.used_bytes()));
    alone.replica.leave(alone::SPACE, alone.now).unwrap();
    alone
}

#[test]
fn the_keys_of_a_space_that_is_left_give_their_room_back_unless_it_is_joined_again() {
    let mut alone = leave_many_keys_on_a_full_disk(true);
    let before = alone.disk.used_bytes();
    for _ in 0..20 {
        alone.run();
    }
    assert!(alone.stored(b"i") == 0 && alone.disk.used_bytes() + 3_000_000 < before);

    alone.select(&["note"]);
    put_key(&mut alone, 0);
    alone.replica.store_mut().wipe_former_types().unwrap();
    alone.replica.store_mut().commit_durably().unwrap();
    for _ in 0..20 {
        alone.run();
    }
    assert_eq!(alone.stored(b"i"), 1);
}

#[test]
fn a_space_with_more_keys_than_the_reserve_can_remove_is_left_and_none_comes_back() {
    for (joins_again, restarts) in [(false, false), (true, false), (false, true)] {
        let mut alone = leave_many_keys_on_a_full_disk(false);
        alone.run();
        alone.disk.set_capacity(None);
        if joins_again {
            alone.select(&["note"]);
        } else if restarts {
            alone.replica.flush().unwrap();
            alone = alone.lose_power();
        }
        for _ in 0..20 {
            alone.run();
        }
        assert_eq!(alone.stored(b"i"), 0);
    }
}
