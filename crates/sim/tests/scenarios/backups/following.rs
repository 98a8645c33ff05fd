//! A backup that follows the cluster. [`follow`] itself checks each of its claims of how far it has got.

use std::time::Duration;

use instep_backup::{Archive, Error, FollowOptions};
use instep_disk::{Disk, SimDisk};
use instep_model::SpaceId;
use instep_replica::Target;
use instep_sim::{
    Crash, During, Followed, Host, LOSS_WINDOW, Options, Tablet, World, brisk_following, follow, follow_unchecked, ms,
    restore, restore_until, secs,
};

use crate::{
    backups::{UNDO, objects, problems, run, site, write_batch},
    erasure::erase,
    fill, link, retention,
};

/// Follows for a `time`, in which `each_tenth` is called every 100 ms with the number of the call.
fn follow_with(
    world: &mut World,
    dest: &SimDisk,
    options: &FollowOptions,
    time: Duration,
    each_tenth: impl FnMut(&mut World, u32),
) -> Followed {
    let time_ms = world.now().as_millis() as u64;
    let script = script(world, time, each_tenth);
    follow(&mut During(world, script), dest, time_ms, options)
}

fn script<F: FnMut(&mut World, u32)>(
    world: &World,
    time: Duration,
    mut each_tenth: F,
) -> impl FnMut(&mut World) -> bool + use<F> {
    let (began, mut tenths) = (world.now(), 0);
    move |world| {
        if world.now() >= began + ms(100) * tenths {
            each_tenth(world, tenths);
            tenths += 1;
        }
        world.now() < began + time
    }
}

fn follow_for(world: &mut World, dest: &SimDisk, time: Duration, each_tenth: impl FnMut(&mut World, u32)) -> Followed {
    follow_with(world, dest, &brisk_following(UNDO), time, each_tenth)
}

/// An order, and now and then a photo.
fn write(world: &mut World, writer: Tablet, tenth: u32) {
    world.try_create(writer, "order", tenth.is_multiple_of(7).then_some(20_000)).unwrap();
}

#[track_caller]
fn assert_within_the_window(world: &mut World, dest: &SimDisk, followed: &Followed, spaces: &[SpaceId]) {
    assert_eq!(world.lost_beyond_the_window(dest, followed, spaces), [], "{:?}", followed.progress);
}

fn files_in(dest: &SimDisk, folder: &str) -> usize {
    dest.list(folder).unwrap().len()
}

#[test]
fn a_cluster_that_is_lost_at_any_instant_comes_back_but_for_two_seconds() {
    for instant in 0..12 {
        let (mut world, space, _, writer, dest) = site(Options::small(instant));
        let time = LOSS_WINDOW + ms(370 * instant);
        let followed = follow_for(&mut world, &dest, time, |world, tenth| write(world, writer, tenth));
        assert_within_the_window(&mut world, &dest, &followed, &[space]);
        let due = followed.saved_by(&world, world.now() - LOSS_WINDOW);
        world.crash(writer, Crash::Kill);
        world.rebuild(3);
        let restored = restore(&mut world, &[&dest]).unwrap();
        assert!(restored.incomplete.is_empty() && restored.damage.is_empty(), "{restored:?}");
        assert!(due.into_iter().all(|change| world.has_two_copies(change)));
    }
}

#[test]
fn a_photo_that_has_come_since_the_last_segment_is_not_called_absent() {
    let (mut world, _, _, writer, dest) = site(Options::small(21));
    let mut unnoted = 0;
    follow_for(&mut world, &dest, secs(5), |world, tenth| {
        write(world, writer, tenth);
        let archive = Archive::open(dest.snapshot().shared());
        if let Ok(archive) = archive {
            unnoted += archive.lacking_payloads().count() as u64 - archive.absent_payload_count().unwrap();
        }
    });
    assert!(unnoted > 0);
}

#[test]
fn the_window_holds_while_the_owner_that_it_asks_dies_hangs_or_is_cut_off() {
    let faults: [fn(&mut World, [Host; 3]); 4] = [
        |world, [home, ..]| world.crash(home, Crash::Kill),
        |world, [home, ..]| world.crash(home, Crash::PowerLoss),
        |world, [home, ..]| world.set_paused(home, true),
        |world, [home, second, third]| world.separate(home, &[second, third]),
    ];
    for (seed, fault) in faults.into_iter().enumerate() {
        for tenths_after in [21, 24, 27, 60] {
            let (mut world, space, owners, writer, dest) = site(Options::small(seed as u64));
            world.reach_only(writer, owners[1]);
            world.sync(writer);
            let followed = follow_for(&mut world, &dest, ms(100) * (20 + tenths_after), |world, tenth| {
                if tenth == 20 {
                    fault(world, owners);
                }
                write(world, writer, tenth);
            });
            assert_within_the_window(&mut world, &dest, &followed, &[space]);
            assert!(followed.saved_by(&world, world.now()).len() > 55, "saving has gone on");
        }
    }
}

#[test]
fn it_takes_up_new_spaces_and_goes_on_through_changes_of_the_map_and_a_deletion() {
    let (mut world, first, _, writer, dest) = site(Options::small(5));
    let mut spaces = vec![first];
    let followed = follow_for(&mut world, &dest, secs(40), |world, tenth| {
        match tenth {
            20 | 25 | 200 => spaces.push(world.create_space()),
            40 => _ = world.change_nodes(6, &[], &[]),
            150 => world.change_table(1),
            250 => _ = world.delete_space(spaces[1]),
            _ => {}
        }
        if tenth.is_multiple_of(3) {
            write(world, writer, tenth);
        }
    });
    assert!(world.is_map_in_force());
    assert_within_the_window(&mut world, &dest, &followed, &spaces);
    assert!(followed.lag_ms.is_some_and(|lag_ms| lag_ms < 2000) && followed.progress.troubled_spaces == 0);
}

#[test]
fn a_new_space_has_no_more_of_the_log_read_than_is_new() {
    let (mut world, _, owners, _, dest) = site(Options { recent_bytes: Some(0), ..Options::large(10) });
    let mut spaces = Vec::new();
    let followed = follow_for(&mut world, &dest, secs(5), |world, tenth| {
        if tenth == 20 {
            for node in owners {
                for (path, _) in world.disk(node).files().into_iter().filter(|(path, _)| path.starts_with("store/log/"))
                {
                    world.disk(node).fail_reads(&path, 0..100);
                }
            }
            spaces.push(world.create_space());
        }
    });
    assert_within_the_window(&mut world, &dest, &followed, &spaces);
}

#[test]
fn it_can_be_killed_at_any_write_and_takes_nothing_twice() {
    let (mut world, space, _, writer, dest) = site(Options::small(6));
    let options = FollowOptions { upkeep_every: secs(1), ..brisk_following(UNDO) };
    for writes in 0..120 {
        dest.crash_after(writes);
        let work = |world: &mut World, tenth: u32| {
            if tenth.is_multiple_of(5) {
                write(world, writer, tenth + writes as u32);
            }
        };
        follow_with(&mut world, &dest, &options, secs(3), work);
    }
    let followed = follow_for(&mut world, &dest, secs(3), |_, _| ());
    assert_within_the_window(&mut world, &dest, &followed, &[space]);
    let mut with_repeats = 0;
    Archive::open(dest.shared()).unwrap().verify(|offered| with_repeats += offered.records.len()).unwrap();
    assert_eq!(with_repeats, world.changes_in_backup(&dest).len());
}

#[test]
fn segments_become_one_pack_at_each_upkeep_and_an_idle_cluster_adds_no_file() {
    let (mut world, _, _, writer, dest) = site(Options::small(7));
    let options = FollowOptions { payloads_at_once: 1, ..FollowOptions::keeping(UNDO) };
    let merges_a_day = 24 * 60 * 60 / options.upkeep_every.as_secs();
    assert!(2 * merges_a_day <= 1000, "each leaves a pack and its spare");
    let options = FollowOptions { upkeep_every: secs(10), ..options };
    follow_with(&mut world, &dest, &options, secs(58), |world, tenth| {
        if tenth < 250 {
            world.create(writer, "order");
        }
    });
    assert_eq!(["packs", "spares", "segments"].map(|folder| files_in(&dest, folder)), [3, 1, 0]);
}

#[test]
fn a_restore_can_end_at_any_time_within_a_merged_pack() {
    let (mut world, space, _, writer, dest) = site(Options::small(8));
    let mut times_ms = Vec::new();
    let mut order = None;
    let options = FollowOptions { upkeep_every: secs(10), ..brisk_following(UNDO) };
    follow_with(&mut world, &dest, &options, secs(14), |world, tenth| match tenth {
        20 | 40 => order = Some(world.create(writer, "order").object),
        60 => _ = world.erase(order.unwrap()),
        18 | 38 | 59 | 80 => times_ms.push(world.now().as_millis() as u64),
        _ => {}
    });
    assert_eq!(["packs", "segments"].map(|folder| files_in(&dest, folder)), [1, 0]);
    world.crash(writer, Crash::Kill);
    let mut seen = Vec::new();
    for time_ms in times_ms {
        let nodes = world.rebuild(3);
        assert!(restore_until(&mut world, &[&dest], time_ms).unwrap().incomplete.is_empty());
        world.run_for(secs(1));
        seen.push((objects(&world, space), world.file_with_erased(nodes[0]).is_some()));
    }
    assert_eq!(seen, [(20, false), (21, false), (22, true), (22, false)]);
}

#[test]
fn erased_and_expired_objects_leave_it_after_the_time_to_undo_that() {
    let (mut world, space, _, writer, dest) = site(Options::small(9));
    world.select(writer, &["order", "photo"]);
    retention::retain(&mut world, space, "photo", true);
    world.sync(writer);
    let doomed = ["order", "photo"].map(|ty| fill(&mut world, writer, ty, 1, Some(20_000))[0]);
    let mut files_while_undoable = 0;
    let followed = follow_with(&mut world, &dest, &brisk_following(secs(10)), secs(45), |world, tenth| {
        match tenth {
            110 => {
                erase(world, doomed[0]);
                retention::expire(world, space);
            }
            190 => files_while_undoable = world.files_with(&dest, &doomed).len(),
            _ => {}
        }
        world.create(writer, "order");
    });
    assert!(files_while_undoable >= 2 && followed.pruned_changes >= 2);
    assert_eq!(world.files_with(&dest, &doomed), [""; 0]);
    assert_within_the_window(&mut world, &dest, &followed, &[space]);
}

#[test]
fn it_reports_a_full_disk_and_goes_on_once_there_is_room() {
    for has_quota in [false, true] {
        let (mut world, space, [node, ..], writer, dest) = site(Options::small(10));
        let mut while_full = None;
        let followed = follow_for(&mut world, &dest, secs(30), |world, tenth| {
            match tenth {
                50 if has_quota => dest.set_quota(dest.used_bytes()),
                50 => dest.set_capacity(Some(dest.used_bytes())),
                190 => while_full = world.node(node).status().backup.zip(lag_ms(world, node)),
                200 => dest.set_capacity(None),
                _ => {}
            }
            write(world, writer, tenth);
        });
        let (while_full, lag_ms) = while_full.unwrap();
        assert!(while_full.failure.is_some() && lag_ms > 5000, "{while_full:?}");
        assert!(matches!(followed.error, Some(Error::Interrupted)) && followed.progress.failure.is_none());
        assert_within_the_window(&mut world, &dest, &followed, &[space]);
    }
}

#[test]
fn it_claims_no_photo_that_it_has_passed_over_for_lack_of_room() {
    for seed in 0..6 {
        let (mut world, space, _, writer, dest) = site(Options::small(seed));
        let mut has_lacked_room = false;
        let followed = follow_for(&mut world, &dest, secs(16), |world, tenth| {
            match tenth {
                // A video does not fit, while orders do.
                40 => {
                    dest.set_capacity(Some(dest.used_bytes() + 400_000));
                    world.try_create(writer, "order", Some(900_000)).unwrap();
                }
                70 => dest.set_capacity(None),
                _ => {}
            }
            let failure = world.node(world.owners(space)[0]).status().backup.and_then(|told| told.failure);
            has_lacked_room |= failure.is_some_and(|why| why.contains("large payloads"));
            world.try_create(writer, "order", Some(20_000)).unwrap();
        });
        assert!(has_lacked_room && followed.progress.failure.is_none(), "{:?}", followed.progress);
        assert_within_the_window(&mut world, &dest, &followed, &[space]);
    }
}

#[test]
fn on_a_full_disk_it_takes_a_deletion_and_goes_on_in_the_room_that_this_frees() {
    let (mut world, space, _, writer, dest) = site(Options::small(11));
    let other = world.create_space();
    let photographer = world.join(other, &["order"]);
    fill(&mut world, photographer, "order", 10, Some(300_000));
    let followed = follow_with(&mut world, &dest, &brisk_following(secs(0)), secs(30), |world, tenth| {
        match tenth {
            50 => dest.set_capacity(Some(dest.used_bytes())),
            100 => _ = world.delete_space(other),
            _ => {}
        }
        world.create(writer, "order");
    });
    assert_eq!(followed.progress.failure, None);
    assert_within_the_window(&mut world, &dest, &followed, &[space]);
}

#[test]
fn a_space_that_cannot_save_holds_up_no_other_and_is_named() {
    let (mut world, space, _, writer, dest) = site(Options::small(12));
    world.change_nodes(2, &[], &[]);
    world.wait_until("the map is in force", secs(60), |world| world.is_map_in_force());
    let owners = world.owners(space);
    let others = Vec::from_iter((0..8).map(|_| world.create_space()));
    let mut of_other =
        others.iter().map(|other| world.owners(*other)).find(|its| its.iter().any(|it| !owners.contains(it)));
    let of_other = of_other.as_mut().expect("a space has another owner");
    of_other.sort_by_key(|owner| owners.contains(owner));
    let followed = follow_for(&mut world, &dest, secs(14), |world, tenth| {
        if tenth == 20 {
            of_other[..2].iter().for_each(|owner| world.set_paused(*owner, true));
        }
        write(world, writer, tenth);
    });
    assert_within_the_window(&mut world, &dest, &followed, &[space]);
    assert!(followed.lag_ms > Some(9000) && followed.progress.troubled_spaces > 0, "{:?}", followed.progress);
}

#[test]
fn a_space_with_a_long_backlog_holds_up_no_other() {
    let (mut world, space, owners, writer, dest) = site(Options::large(13));
    let other = world.create_space();
    let hoarder = world.join(other, &["order"]);
    // The backup has the first space up to date, and only the start of the other.
    run(&mut world, &dest, 0);
    for _ in 0..8 {
        write_batch(&mut world, hoarder, 80, 15_000);
    }
    world.settle();
    let only_the_first = [space];
    instep_sim::back_up_spaces(&mut world, &dest, &only_the_first);
    for owner in owners {
        world.set_link(owner, link(8.0, 10));
    }
    let options = FollowOptions { backlog_bytes: 1 << 20, ..brisk_following(UNDO) };
    let followed = follow_with(&mut world, &dest, &options, secs(5), |world, _| _ = world.create(writer, "order"));
    assert_ne!(world.lost_beyond_the_window(&dest, &followed, &[other]), [], "the backlog lasts");
    assert_within_the_window(&mut world, &dest, &followed, &[space]);
}

#[test]
fn it_finds_damage_to_a_segment_a_pack_or_a_payload_and_takes_that_again() {
    for (folder, is_at_the_end) in [("segments/", false), ("segments/", true), ("packs/", false), ("payloads/", false)]
    {
        let (mut world, space, _, writer, dest) = site(Options::small(14));
        fill(&mut world, writer, "order", 1, Some(300_000));
        follow_for(&mut world, &dest, ms(5900), |world, _| _ = world.create(writer, "order"));
        let (path, len) =
            dest.files().into_iter().filter(|(path, _)| path.starts_with(folder)).max_by_key(|it| it.1).unwrap();
        dest.flip_byte(&path, if is_at_the_end { len - 6 } else { len / 3 });
        assert_ne!(problems(&dest), [""; 0]);
        // After a week, every pack has had its turn.
        let later_ms = 8 * 24 * 60 * 60 * 1000;
        let script = script(&world, secs(20), |world, _| _ = world.create(writer, "order"));
        let followed = follow_unchecked(&mut During(&mut world, script), &dest, later_ms, &brisk_following(secs(3)));
        assert_eq!(problems(&dest), [""; 0], "{path}");
        assert_within_the_window(&mut world, &dest, &followed, &[space]);
    }
}

#[test]
fn it_keeps_and_reports_what_rolled_back_disks_have_lost() {
    let (mut world, space, _, writer, dest) = site(Options::small(15));
    world.settle();
    let snapshots = world.back_up_cluster();
    let followed = follow_with(&mut world, &dest, &brisk_following(secs(0)), secs(25), |world, tenth| match tenth {
        10 => _ = fill(world, writer, "order", 5, None),
        40 => {
            world.crash(writer, Crash::Kill);
            world.roll_back_cluster(&snapshots);
        }
        _ => {}
    });
    let (troubled, why) = followed.progress.first_trouble.unwrap();
    assert!(troubled == space && why.contains("has lost changes"), "{why}");
    assert_eq!(world.changes_in_backup(&dest).len(), 27);
}

#[test]
fn it_waits_for_a_closed_space_and_goes_on_after_the_cluster_is_opened() {
    let (mut world, space, [node, ..], writer, dest) = site(Options::small(16));
    let mut while_closed = None;
    let followed = follow_for(&mut world, &dest, secs(35), |world, tenth| match tenth {
        30 => _ = restore(world, &[&dest]).unwrap(),
        120 => {
            while_closed = world.node(node).status().backup;
            world.open_cluster();
            world.begin_era(world.map().version);
        }
        200.. => write(world, writer, tenth),
        _ => {}
    });
    assert!(while_closed.unwrap().first_trouble.unwrap().1.contains("closed"));
    assert_eq!(followed.progress.troubled_spaces, 0);
    assert_within_the_window(&mut world, &dest, &followed, &[space]);
}

/// The lag by what a node says, to a reader whose clock is right.
fn lag_ms(world: &World, node: Host) -> Option<u64> {
    world.node(node).status().backup?.lag_ms(world.true_time_ms())
}

#[test]
fn the_lag_that_nodes_show_grows_once_it_is_dead() {
    let (mut world, _, [node, ..], _, dest) = site(Options::small(17));
    let lag_ms = |world: &World| lag_ms(world, node);
    assert_eq!(lag_ms(&world), None);
    let time_ms = world.true_time_ms();
    let script = script(&world, secs(9), |_, _| ());
    follow(&mut During(&mut world, script), &dest, time_ms, &brisk_following(UNDO));
    assert!(lag_ms(&world).is_some_and(|lag_ms| lag_ms < 2500));
    world.run_for(secs(100));
    assert!(lag_ms(&world) > Some(100_000));
    world.crash(node, Crash::PowerLoss);
    world.start(node);
    world.run_for(secs(1));
    assert!(lag_ms(&world).is_some_and(|lag_ms| (100_000..120_000).contains(&lag_ms)));
}

#[test]
fn a_node_that_wakes_does_not_take_what_it_then_reads_for_news() {
    for behind_ms in [0, 3_600_000] {
        let (mut world, _, [node, ..], _, dest) = site(Options::small(19));
        let time_ms = world.true_time_ms();
        set_clock_back(&mut world, node, behind_ms);
        let script = script(&world, secs(9), |world, tenth| {
            if tenth == 70 {
                world.set_paused(node, true);
            }
        });
        follow(&mut During(&mut world, script), &dest, time_ms, &brisk_following(UNDO));
        world.run_for(secs(8));
        world.set_paused(node, false);
        world.run_for(secs(1));
        let lag_ms = lag_ms(&world, node);
        assert!(lag_ms.is_some_and(|lag_ms| (9000..15_000).contains(&lag_ms)), "{lag_ms:?}");
    }
}

#[test]
fn a_node_whose_clock_is_behind_does_not_call_a_dead_backup_fresh() {
    for behind_ms in [90_000, 3_600_000] {
        let (mut world, _, [node, ..], _, dest) = site(Options::small(20));
        let time_ms = world.true_time_ms();
        set_clock_back(&mut world, node, behind_ms);
        let script = script(&world, secs(9), |_, _| ());
        follow(&mut During(&mut world, script), &dest, time_ms, &brisk_following(UNDO));
        world.run_for(secs(100));
        let before = lag_ms(&world, node);
        assert!(before.is_some_and(|lag_ms| (100_000..103_000).contains(&lag_ms)), "{before:?}");
        world.crash(node, Crash::PowerLoss);
        world.start(node);
        world.run_for(secs(1));
        let after = lag_ms(&world, node);
        assert!(after.is_some_and(|lag_ms| (100_000..120_000).contains(&lag_ms)), "{after:?}");
    }
}

fn set_clock_back(world: &mut World, node: Host, behind_ms: u64) {
    world.set_wall_clock(node, world.true_time_ms() - behind_ms);
    world.crash(node, Crash::Kill);
    world.start(node);
}

#[test]
fn a_run_that_ends_goes_on_from_it_and_the_other_way_round() {
    let (mut world, space, _, writer, dest) = site(Options::small(18));
    let batch = |world: &mut World| {
        world.write_batch(writer, vec![(Target::Create("order".parse().unwrap()), None); 3]).unwrap();
        world.sync(writer);
    };
    run(&mut world, &dest, 0);
    batch(&mut world);
    let followed = follow_for(&mut world, &dest, ms(2500), |_, _| ());
    assert_within_the_window(&mut world, &dest, &followed, &[space]);
    batch(&mut world);
    assert_eq!((run(&mut world, &dest, 1).changes, files_in(&dest, "segments")), (3, 0));
}
