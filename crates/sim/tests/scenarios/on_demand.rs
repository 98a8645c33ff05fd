//! On-demand types: a tablet that skips photos takes some.

use instep_disk::SimDisk;
use instep_model::{Role, TreeId};
use instep_replica::{Error, State, Target};
use instep_sim::{Crash, Link, Options, Tablet, World, begin_run, end_run, ms, restore, secs};

use crate::{cluster, fill};

const PHOTO_BYTES: usize = 100_000;

/// An office that keeps photos, and a tablet that has them on demand.
fn crew(options: Options) -> (World, Tablet, Tablet) {
    let (mut world, space, _) = cluster(options);
    let [office, tablet] = [(); 2].map(|()| world.join(space, &["order", "photo"]));
    world.select_with_on_demand(tablet, &["order"], &["photo"]);
    world.sync(tablet);
    (world, office, tablet)
}

fn state(world: &World, tablet: Tablet, object: TreeId) -> State {
    world.replica(tablet).entry(tablet.space, object).unwrap().state
}

fn has_payloads(world: &World, tablet: Tablet) -> bool {
    world.disk(tablet).files().iter().any(|(path, _)| path.ends_with(&format!("-{PHOTO_BYTES}")))
}

fn pin(world: &mut World, tablet: Tablet, object: TreeId, pinned: bool) {
    world.call(tablet, |replica, now| replica.pin(tablet.space, object, pinned, now)).unwrap();
}

fn is_refused(world: &mut World, tablet: Tablet, object: TreeId) -> bool {
    let edit = world.try_patch(tablet, Target::Append { object, parents: None }, Some("{}".into()));
    matches!(edit, Err(Error::TypeNotSelected(_)))
}

#[test]
fn a_new_photo_is_held_until_it_is_saved_and_then_frees_its_disk() {
    let (mut world, office, tablet) = crew(Options::small(1));
    world.isolate(tablet);
    let photo = world.try_create(tablet, "photo", Some(PHOTO_BYTES)).unwrap().object;
    world.run_for(secs(1));
    world.crash(tablet, Crash::PowerLoss);
    world.start(tablet);
    let caption = world.edit(tablet, photo);
    assert_eq!(state(&world, tablet, photo), State::Present);
    assert!(has_payloads(&world, tablet));
    assert!(matches!(world.try_create(tablet, "log", None), Err(Error::TypeNotSelected(_))));

    world.reconnect(tablet);
    world.wait_until("the photo's disk is free", secs(60), |world| !has_payloads(world, tablet));
    assert!(world.is_saved(caption) && is_refused(&mut world, tablet, photo));
    world.settle();
    assert_eq!([tablet, office].map(|it| state(&world, it, photo)), [State::Skipped, State::Present]);
}

#[test]
fn a_pinned_photo_can_be_changed_and_outlasts_its_pin_until_that_is_saved() {
    let (mut world, office, tablet) = crew(Options::small(2));
    let photo = fill(&mut world, office, "photo", 1, Some(PHOTO_BYTES))[0];
    world.sync(tablet);
    assert!(is_refused(&mut world, tablet, photo));
    pin(&mut world, tablet, photo, true);
    world.sync(tablet);
    world.isolate(tablet);
    world.edit(tablet, photo);
    world.edit(office, photo);
    world.sync(office);
    pin(&mut world, tablet, photo, false);
    world.edit(tablet, photo);
    world.reconnect(tablet);
    world.sync(tablet);
    world.check_device(tablet);
    world.wait_until("the photo's disk is free", secs(10), |world| !has_payloads(world, tablet));
    assert_eq!(world.heads(tablet, photo).len(), 2);
}

#[test]
fn a_new_photo_that_is_pinned_stays_without_a_download() {
    let (mut world, _, tablet) = crew(Options::small(3));
    let photo = world.try_create(tablet, "photo", Some(PHOTO_BYTES)).unwrap().object;
    pin(&mut world, tablet, photo, true);
    world.settle();
    assert_eq!(state(&world, tablet, photo), State::Present);
    assert!(world.traffic(tablet).bytes_down < PHOTO_BYTES);
}

#[test]
fn narrowing_to_on_demand_keeps_what_has_unsaved_edits_readable_offline() {
    let (mut world, office, _) = crew(Options::small(4));
    let photos = fill(&mut world, office, "photo", 2, Some(PHOTO_BYTES));
    world.isolate(office);
    world.edit(office, photos[0]);
    world.select_with_on_demand(office, &[], &["photo"]);
    world.run_for(secs(5));
    world.check_device(office);
    assert_eq!([0, 1].map(|at| state(&world, office, photos[at])), [State::Present, State::Skipped]);
    world.select(office, &[]);
    world.wait_until("both are freed", secs(10), |world| !has_payloads(world, office));
    world.settle();
}

#[test]
fn a_put_does_not_start_a_skipped_object_again() {
    let (mut world, office, tablet) = crew(Options::small(5));
    world.put_named(office, "photo", "axle", r#"{"km": 1}"#).unwrap();
    world.settle();
    assert!(matches!(world.put_named(tablet, "photo", "axle", r#"{"km": 2}"#), Err(Error::TypeNotSelected(_))));
    world.put_named(tablet, "photo", "bogie", r#"{"km": 2}"#).unwrap().unwrap();
    world.settle();
}

#[test]
fn a_refused_photo_keeps_its_bytes_for_a_retry() {
    let (mut world, office, tablet) = crew(Options::small(6));
    world.isolate(tablet);
    let photo = world.try_create(tablet, "photo", Some(PHOTO_BYTES)).unwrap();
    let demotion = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(demotion);
    world.reconnect(tablet);
    world.wait_until("it is refused", secs(60), |world| world.status(tablet).refused == 1);
    let grant = world.grant(&[tablet], Some(Role::Writer));
    world.wait_saved(grant);
    world.sync(tablet);
    world.call(tablet, |replica, now| replica.retry_refused(tablet.space, now)).unwrap();
    assert_eq!(state(&world, tablet, photo.object), State::Present);
    world.wait_saved(photo.change);
    world.settle();
    assert_eq!([tablet, office].map(|it| state(&world, it, photo.object)), [State::Skipped, State::Present]);
}

#[test]
fn a_power_cut_at_any_write_loses_no_photo_and_leaves_none_behind() {
    for writes in 0..30 {
        let (mut world, _, tablet) = crew(Options::small(7));
        world.isolate(tablet);
        let photo = world.try_create(tablet, "photo", Some(PHOTO_BYTES)).unwrap().object;
        let caption = world.edit(tablet, photo);
        world.run_for(ms(100));
        world.crash_after_writes(tablet, writes, Crash::PowerLoss, ms(10));
        world.reconnect(tablet);
        world.run_for(secs(10));
        world.settle();
        assert!(world.is_saved(caption));
        world.wait_until("the photo's disk is free", secs(10), |world| !has_payloads(world, tablet));
    }
}

#[test]
fn photos_that_have_filled_the_disk_make_room_for_the_missed_heads() {
    let (mut world, office, tablet) = crew(Options::large(8));
    world.isolate(tablet);
    world.set_free_bytes(tablet, Some(30 << 20));
    while world.try_create(tablet, "photo", Some(PHOTO_BYTES)).is_ok() {
        world.run_for(ms(50));
    }
    let taken = world.status(tablet).unsaved;
    world.set_free_bytes(tablet, Some(0));
    fill(&mut world, office, "photo", 30_000, None);
    world.reconnect(tablet);
    world.wait_until("it is in step", secs(300), |world| world.status(tablet).in_step);
    assert!(taken > 100 && world.status(tablet).counts.skipped == taken + 30_000);
}

/// The only tablet of a cluster that is backed up, and a photo that it has saved since.
fn photographer(seed: u64) -> (World, Tablet, Vec<instep_disk::SimDisk>, instep_replica::Written) {
    let (mut world, space, _) = cluster(Options::small(seed));
    let tablet = world.join(space, &["order"]);
    world.select_with_on_demand(tablet, &["order"], &["photo"]);
    world.sync(tablet);
    run_backup(&mut world);
    let backups = world.back_up_cluster();
    let photo = world.try_create(tablet, "photo", Some(PHOTO_BYTES)).unwrap();
    world.edit(tablet, photo.object);
    world.settle();
    world.run_for(secs(10));
    assert!(state(&world, tablet, photo.object) == State::Skipped && has_payloads(&world, tablet));
    (world, tablet, backups, photo)
}

#[test]
fn a_photo_that_no_backup_has_comes_back_from_its_author_after_each_restore() {
    let (mut world, tablet, backups, photo) = photographer(9);
    let heads = world.heads(tablet, photo.object);
    for _ in 0..2 {
        world.crash(tablet, Crash::PowerLoss);
        world.start(tablet);
        world.run_for(secs(10));
        world.restore_cluster(&backups);
        world.settle();
        world.run_for(secs(10));
        assert!(world.has_two_copies(photo.change) && world.has_two_copies(heads[0]));
        assert_eq!(state(&world, tablet, photo.object), State::Skipped);
    }
}

#[test]
fn a_kept_write_that_the_restored_heads_cover_is_not_shown_beside_its_descendant() {
    let (mut world, tablet, _, photo) = photographer(15);
    let office = world.join(tablet.space, &["photo"]);
    world.sync(office);
    world.isolate(tablet);
    let heads = [(); 2].map(|()| world.edit(office, photo.object));
    world.sync(office);
    let backups = world.back_up_cluster();
    world.crash(tablet, Crash::Kill);
    restore_in_a_new_era(&mut world, &backups);
    world.start(tablet);
    world.reconnect(tablet);
    for _ in 0..5000 {
        world.run_for(ms(2));
        assert_eq!(world.heads(tablet, photo.object).len(), 1);
    }
    world.settle();
    assert_eq!(*world.heads(tablet, photo.object), heads[1..]);
}

#[test]
fn such_a_photo_leaves_the_disk_once_it_is_backed_up_erased_narrowed_away_or_in_the_way() {
    let endings: [fn(&mut World, Tablet, TreeId, u64); 4] = [
        |world, tablet, _, run_ms| {
            end_run(world, run_ms);
            world.create(tablet, "order");
        },
        |world, _, photo, _| _ = world.erase(photo),
        |world, tablet, _, _| world.select(tablet, &["order"]),
        |world, tablet, _, _| world.set_free_bytes(tablet, Some(30 << 20)),
    ];
    for end in endings {
        let (mut world, tablet, _, photo) = photographer(10);
        let run_ms = begin_run(&mut world);
        fill(&mut world, tablet, "order", 1, None);
        world.run_for(secs(10));
        assert!(has_payloads(&world, tablet), "a run that has only begun has freed it");
        end(&mut world, tablet, photo.object, run_ms);
        world.wait_until("the photo's disk is free", secs(30), |world| !has_payloads(world, tablet));
        world.settle();
    }
}

#[test]
fn the_news_of_a_run_outlasts_a_restart_and_frees_the_photo_once_the_tablet_has_caught_up() {
    let (mut world, tablet, _, _) = photographer(10);
    let office = world.join(tablet.space, &["note"]);
    let home = world.owners(tablet.space)[0];
    // A second node's word can put the photo's date off by one run.
    for _ in 0..2 {
        world.crash(tablet, Crash::Kill);
        fill(&mut world, office, "note", 2000, None);
        run_backup(&mut world);
        world.set_link(tablet, crate::link(0.2, 100));
        world.reach_only(tablet, home);
        world.start(tablet);
        let order = world.create(tablet, "order");
        world.wait_until("the order is saved", secs(60), |world| world.status(tablet).unsaved == 0);
        assert!(world.has_two_copies(order.change) && !world.status(tablet).in_step);
    }
    world.isolate(tablet);
    world.run_for(secs(10));
    assert!(has_payloads(&world, tablet));
    world.crash(tablet, Crash::Kill);
    world.start(tablet);
    world.reconnect(tablet);
    world.wait_until("the photo's disk is free", secs(60), |world| !has_payloads(world, tablet));
}

fn run_backup(world: &mut World) {
    world.run_for(secs(1));
    let run_ms = begin_run(world);
    end_run(world, run_ms);
}

#[test]
fn a_run_of_the_restored_cluster_frees_a_photo_only_once_that_has_it() {
    for is_lost in [true, false] {
        let (mut world, tablet, earlier, photo) = photographer(11);
        let backups = if is_lost { earlier } else { world.back_up_cluster() };
        // Otherwise the first new node would date the photo anew.
        for owner in world.owners(tablet.space) {
            world.reach_only(tablet, owner);
            fill(&mut world, tablet, "order", 1, None);
        }
        world.isolate(tablet);
        world.create(tablet, "order");
        restore_in_a_new_era(&mut world, &backups);
        run_backup(&mut world);
        world.set_link(tablet, Link { delay: ms(25), ..Link::LAN });
        world.reconnect(tablet);
        world.settle();
        world.run_for(secs(10));
        assert!(world.has_two_copies(photo.change), "it was lost by the restore: {is_lost}");

        for _ in 0..2 {
            fill(&mut world, tablet, "order", 1, None);
            run_backup(&mut world);
        }
        world.create(tablet, "order");
        world.wait_until("the photo's disk is free", secs(30), |world| !has_payloads(world, tablet));
    }
}

#[test]
fn nor_does_it_if_a_verdict_tells_of_that_run_before_the_new_map_has_come() {
    for seed in 13..17 {
        let (mut world, tablet, backups, photo) = photographer(seed);
        for owner in world.owners(tablet.space) {
            world.reach_only(tablet, owner);
            fill(&mut world, tablet, "order", 1, None);
        }
        world.reconnect(tablet);
        // The nodes keep their keys, so the tablet needs no new map to reach them.
        world.restore_closed_cluster(&backups);
        world.create(tablet, "order");
        world.run_for(secs(5));
        world.begin_era(0);
        world.wait_until("the new map is in force", secs(30), World::is_map_in_force);
        world.open_cluster();
        let run_ms = begin_run(&mut world);
        end_run(&mut world, run_ms);
        for _ in 0..100 {
            world.create(tablet, "order");
            world.run_for(ms(50));
        }
        world.settle();
        world.run_for(secs(10));
        assert!(world.has_two_copies(photo.change), "seed {seed}");
    }
}

#[test]
fn a_run_whose_beginning_the_nodes_have_missed_frees_no_photo_that_was_saved_since() {
    let (mut world, tablet, _, _) = photographer(12);
    run_backup(&mut world);
    let missed_ms = begin_run(&mut world) + 1;
    world.create(tablet, "order");
    world.wait_until("the first photo's disk is free", secs(30), |world| !has_payloads(world, tablet));
    world.try_create(tablet, "photo", Some(PHOTO_BYTES)).unwrap();
    world.settle();
    end_run(&mut world, missed_ms);
    fill(&mut world, tablet, "order", 1, None);
    world.run_for(secs(10));
    assert!(has_payloads(&world, tablet));
}

fn restore_in_a_new_era(world: &mut World, backups: &[SimDisk]) {
    world.rebuild(3);
    restore(world, &Vec::from_iter(backups)).unwrap();
    world.open_cluster();
    world.run_for(secs(5));
}

#[test]
fn a_kept_edit_comes_back_beside_the_edits_of_others_and_after_its_lost_parent() {
    for has_lost_parent in [false, true] {
        let (mut world, office, tablet) = crew(Options::small(13));
        run_backup(&mut world);
        let photo = fill(&mut world, office, "photo", 1, None)[0];
        world.settle();
        let backups = world.back_up_cluster();
        if has_lost_parent {
            world.edit(office, photo);
            world.settle();
        }
        pin(&mut world, tablet, photo, true);
        world.sync(tablet);
        world.crash(office, Crash::Kill);
        let caption = world.edit(tablet, photo);
        pin(&mut world, tablet, photo, false);
        world.sync(tablet);
        world.run_for(secs(10));
        assert_eq!(state(&world, tablet, photo), State::Skipped);
        world.crash(tablet, Crash::Kill);

        restore_in_a_new_era(&mut world, &backups);
        let newcomer = world.join(tablet.space, &["photo"]);
        world.sync(newcomer);
        world.edit(newcomer, photo);
        world.sync(newcomer);
        world.start(tablet);
        world.sync(tablet);
        world.run_for(secs(10));
        assert_eq!(world.has_two_copies(caption), !has_lost_parent);
        // No run has an edit that waits for its parent.
        for _ in 0..2 {
            run_backup(&mut world);
            fill(&mut world, tablet, "order", 1, None);
        }
        world.run_for(secs(10));
        world.start(office);
        world.settle();
        world.run_for(secs(10));
        assert!(world.has_two_copies(caption));
    }
}

#[test]
fn a_photo_whose_author_was_short_of_disk_space_comes_back_only_from_a_backup_that_followed() {
    for has_followed in [false, true] {
        let (mut world, tablet, _, _) = photographer(14);
        let dest = SimDisk::new(0);
        instep_sim::back_up(&mut world, &dest, &instep_backup::BackupOptions::at(0)).unwrap();
        world.set_free_bytes(tablet, Some(30 << 20));
        world.run_for(secs(30));
        let photo = world.try_create(tablet, "photo", Some(PHOTO_BYTES)).unwrap();
        world.wait_saved(photo.change);
        if has_followed {
            let (time_ms, until) = (world.true_time_ms(), world.now() + instep_sim::LOSS_WINDOW);
            let stage = &mut instep_sim::During(&mut world, |world: &mut World| world.now() < until);
            instep_sim::follow(stage, &dest, time_ms, &instep_sim::brisk_following(secs(3600)));
        }
        world.run_for(secs(30));
        assert!(!has_payloads(&world, tablet));
        restore_in_a_new_era(&mut world, &[dest]);
        world.run_for(secs(60));
        assert_eq!(world.has_two_copies(photo.change), has_followed);
    }
}
