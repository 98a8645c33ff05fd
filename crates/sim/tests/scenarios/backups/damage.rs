//! Damage to a backup or to a node's folder. Runs find and mend it, and a restore never passes over it in silence.

use instep_backup::BackupOptions;
use instep_disk::{Disk, SimDisk};
use instep_sim::{Crash, Meanwhile, Options, World, back_up, back_up_unchecked, restore, restore_until, secs};

use crate::{
    backups::{DAY_MS, objects, problems, prune, run, site},
    fill,
};

fn last_file_in(disk: &SimDisk, folder: &str) -> (String, u64) {
    disk.files().into_iter().rfind(|(path, _)| path.starts_with(folder)).unwrap()
}

fn full(day: u64) -> BackupOptions {
    BackupOptions { is_full: true, ..BackupOptions::at(day * DAY_MS) }
}

#[test]
fn the_runs_of_a_week_find_a_flipped_byte_in_a_pack_or_a_payload_and_take_that_again() {
    let (mut world, _, _, writer, dest) = site(Options::small(1));
    fill(&mut world, writer, "order", 1, Some(300_000));
    run(&mut world, &dest, 0);
    let ((pack, len), (payload, _)) = (last_file_in(&dest, "packs/"), last_file_in(&dest, "payloads/"));
    for (path, at) in [(&pack, len / 2), (&pack, len - 1), (&payload, 200_000)] {
        let dest = dest.snapshot();
        dest.flip_byte(path, at);
        let mut findings = 0;
        for day in 1..=7 {
            findings += back_up_unchecked(&mut world, &dest, &BackupOptions::at(day * DAY_MS)).unwrap().damage.len();
        }
        assert_eq!(findings, 1, "{path} at {at}");
        back_up_unchecked(&mut world, &dest, &BackupOptions::at(7 * DAY_MS)).unwrap();
        prune(&dest, 14);
        assert_eq!(world.changes_in_backup(&dest).len(), 23);
    }
}

#[test]
fn a_full_run_makes_up_for_a_damaged_list_of_blocks() {
    let (mut world, _, _, _, dest) = site(Options::small(2));
    run(&mut world, &dest, 0);
    let (pack, len) = last_file_in(&dest, "packs/");
    dest.flip_byte(&pack, len - 1);
    back_up_unchecked(&mut world, &dest, &full(0)).unwrap();
    assert_eq!(problems(&dest), [""; 0]);
}

#[test]
fn a_damaged_payload_that_a_full_run_did_not_get_comes_with_the_next_run() {
    let (mut world, space, [home, second, third], writer, dest) = site(Options::small(3));
    fill(&mut world, writer, "order", 1, Some(300_000));
    world.settle();
    run(&mut world, &dest, 0);
    let (payload, _) = last_file_in(&dest, "payloads/");
    dest.flip_byte(&payload, 200_000);
    world.disk(home).shared().remove_dir("payloads").unwrap();
    let lose_the_holders = |world: &mut World| {
        world.crash(second, Crash::Kill);
        world.crash(third, Crash::Kill);
        true
    };
    let done = back_up_unchecked(&mut Meanwhile(&mut world, lose_the_holders), &dest, &full(0)).unwrap();
    assert!(done.failed.contains_key(&space) && done.payloads == 0, "{done:?}");
    world.start(second);
    world.start(third);
    assert_eq!(run(&mut world, &dest, 0).payloads, 1);
}

#[test]
fn a_run_asks_again_for_payloads_whose_holders_are_away_for_a_moment() {
    let (mut world, _, [home, second, third], writer, dest) = site(Options::small(4));
    fill(&mut world, writer, "order", 2, Some(300_000));
    world.settle();
    world.disk(home).shared().remove_dir("payloads").unwrap();
    let mut holders = vec![second, third];
    let restart_the_holders = |world: &mut World| {
        for node in holders.drain(..) {
            world.crash_for(node, Crash::Kill, secs(3));
        }
        true
    };
    let done = back_up(&mut Meanwhile(&mut world, restart_the_holders), &dest, &BackupOptions::at(0)).unwrap();
    assert_eq!((done.payloads, done.failed.len()), (2, 0));
}

#[test]
fn a_restore_to_a_time_before_a_lost_pack_was_made_up_for_reports_damage() {
    let (mut world, _, _, writer, dest) = site(Options::small(5));
    run(&mut world, &dest, 0);
    fill(&mut world, writer, "order", 5, None);
    run(&mut world, &dest, 1);
    dest.remove("packs/00000002").unwrap();
    run(&mut world, &dest, 3);
    world.rebuild(3);
    let damage = [2, 3].map(|day| restore_until(&mut world, &[&dest], day * DAY_MS).unwrap().damage.len());
    assert_eq!(damage, [1, 0]);
}

#[test]
fn a_restore_reports_a_folder_whose_log_is_cut_short_or_lacks_its_last_file() {
    let (mut world, _, [node, ..], _, _) = site(Options::small(6));
    world.run_for(secs(5));
    let [sound, short, lacking] = [(); 3].map(|()| world.disk(node).snapshot());
    let (last, _) = last_file_in(&sound, "store/log/");
    let file = short.open(&last).unwrap();
    file.truncate(1).unwrap();
    file.sync().unwrap();
    lacking.remove(&last).unwrap();
    lacking.sync_dir("store/log").unwrap();
    world.rebuild(3);
    let is_damaged = [sound, short, lacking].map(|disk| !restore(&mut world, &[&disk]).unwrap().damage.is_empty());
    assert_eq!(is_damaged, [false, true, true]);
}

#[test]
fn damage_to_the_pack_with_the_grants_takes_no_later_object_with_it() {
    let (mut world, space, _, writer, dest) = site(Options::small(7));
    run(&mut world, &dest, 0);
    fill(&mut world, writer, "order", 5, None);
    run(&mut world, &dest, 0);
    let pack = "packs/00000001";
    let len = dest.open(pack).unwrap().len().unwrap();
    for (at, expected) in [(20, 25), (len - 1, 5)] {
        let dest = dest.snapshot();
        dest.flip_byte(pack, at);
        world.rebuild(3);
        assert_eq!(restore(&mut world, &[&dest]).unwrap().damage.len(), 1);
        assert_eq!(objects(&world, space), expected);
    }
}

#[test]
fn a_pack_that_is_written_again_gets_its_damaged_grants_from_their_spare_copy() {
    let (mut world, _, _, writer, dest) = site(Options::small(8));
    let erased = fill(&mut world, writer, "order", 1, None)[0];
    run(&mut world, &dest, 0);
    crate::erasure::erase(&mut world, erased);
    run(&mut world, &dest, 0);
    dest.flip_byte("packs/00000001", 20);
    assert_eq!(prune(&dest, 8).changes, 1);
    assert_eq!(world.changes_in_backup(&dest).len(), 23);
}
