//! Backups of a running cluster, and restores into a rebuilt one. Each run is also checked by [`back_up`] itself.

mod damage;
mod following;
mod losses;
mod under_way;

use std::time::Duration;

use instep_backup::{Archive, BackedUp, BackupOptions, Pruned};
use instep_disk::{Disk, SimDisk};
use instep_model::{ChangeId, SpaceId};
use instep_replica::Target;
use instep_sim::{
    Crash, Host, Meanwhile, Options, Tablet, World, back_up, back_up_and_prune, back_up_unchecked, restore,
    restore_until, secs,
};

use crate::{cluster, fill, link};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const UNDO: Duration = Duration::from_millis(7 * DAY_MS);

/// A cluster with a writer and 20 objects, and an empty disk for its backup.
fn site(options: Options) -> (World, SpaceId, [Host; 3], Tablet, SimDisk) {
    let (mut world, space, owners) = cluster(options);
    let writer = world.join(space, &["order"]);
    fill(&mut world, writer, "order", 20, None);
    (world, space, owners, writer, SimDisk::new(0))
}

#[track_caller]
fn run(world: &mut World, dest: &SimDisk, day: u64) -> BackedUp {
    let done = back_up(world, dest, &BackupOptions::at(day * DAY_MS)).unwrap();
    assert!(done.failed.is_empty(), "{done:?}");
    done
}

fn prune(dest: &SimDisk, day: u64) -> Pruned {
    Archive::open(dest.shared()).unwrap().prune(day * DAY_MS, UNDO, [].into()).unwrap()
}

fn write_batch(world: &mut World, writer: Tablet, count: usize, bytes: usize) -> Vec<ChangeId> {
    let writes = (0..count).map(|_| (Target::Create("order".parse().unwrap()), Some(bytes))).collect();
    world.write_batch(writer, writes).unwrap().iter().map(|written| written.change).collect()
}

fn objects(world: &World, space: SpaceId) -> u64 {
    let owners = world.owners(space).into_iter().filter(|node| world.is_up(*node));
    owners.filter_map(|node| world.node(node).space(space)).map(|it| it.objects).max().unwrap_or(0)
}

#[test]
fn a_backup_from_an_owner_that_was_cut_off_has_what_the_others_have_saved() {
    let (mut world, _, [home, second, third], writer, dest) = site(Options::small(1));
    world.separate(home, &[second, third]);
    world.reach_only(writer, second);
    fill(&mut world, writer, "order", 3, None);
    assert_eq!(run(&mut world, &dest, 0).changes, 25);
}

#[test]
fn a_backup_goes_on_from_another_owner_and_starts_afresh_only_if_none_knows_its_cut() {
    let (mut world, _, owners, writer, dest) = site(Options::small(2));
    world.run_for(secs(1));
    run(&mut world, &dest, 0);
    for (wiped, expected) in [(&owners[..1], 3), (&owners[..], 28)] {
        for node in wiped {
            world.wipe(*node);
            world.start(*node);
            world.settle();
        }
        fill(&mut world, writer, "order", 3, None);
        assert_eq!(run(&mut world, &dest, 1).changes, expected);
    }
}

#[test]
fn a_run_that_is_killed_at_any_write_leaves_whole_batches_and_the_next_goes_on_from_there() {
    let (mut world, _, _, writer, dest) = site(Options::large(3));
    for _ in 0..4 {
        write_batch(&mut world, writer, 80, 15_000);
    }
    fill(&mut world, writer, "order", 2, Some(300_000));
    let options = BackupOptions { commit_bytes: 1, ..BackupOptions::at(0) };
    let mut has_resumed = false;
    for writes in 0.. {
        dest.rewind(&SimDisk::new(0));
        dest.crash_after(writes);
        if back_up(&mut world, &dest, &options).is_ok() {
            break;
        }
        let kept = world.changes_in_backup(&dest).len() as u64;
        assert_eq!(kept + run(&mut world, &dest, 0).changes, 344);
        has_resumed |= (1..300).contains(&kept);
    }
    assert!(has_resumed);
}

#[test]
fn a_backup_takes_a_payload_from_any_owner_and_from_a_later_run_if_none_answers_now() {
    let (mut world, _, [home, second, third], writer, dest) = site(Options::small(4));
    fill(&mut world, writer, "order", 2, Some(300_000));
    world.settle();
    world.disk(home).shared().remove_dir("payloads").unwrap();
    let lose_the_holders = |world: &mut World| {
        world.crash(second, Crash::Kill);
        world.crash(third, Crash::Kill);
        true
    };
    let done = back_up(&mut Meanwhile(&mut world, lose_the_holders), &dest, &BackupOptions::at(0)).unwrap();
    assert_eq!((done.changes, done.payloads, done.failed.len()), (24, 0, 1));
    world.start(second);
    world.start(third);
    assert_eq!(run(&mut world, &dest, 0).payloads, 2);
}

#[test]
fn a_restore_keeps_a_long_batch_whole_and_goes_on_when_its_owner_dies() {
    let (mut world, space, _, writer, dest) = site(Options::large(5));
    write_batch(&mut world, writer, 5000, 10);
    world.sync(writer);
    run(&mut world, &dest, 0);
    world.rebuild(3);
    world.run_for(secs(5));
    let home = world.owners(space)[0];
    let watch = |world: &mut World| {
        assert!([0, 20, 5020].contains(&objects(world, space)), "a part of the batch is saved");
        if objects(world, space) > 0 {
            world.crash(home, Crash::PowerLoss);
        }
        true
    };
    restore(&mut Meanwhile(&mut world, watch), &[&dest]).unwrap();
    assert_eq!((objects(&world, space), world.is_up(home)), (5020, false));
}

#[test]
fn a_restore_has_the_changes_of_a_writer_that_was_revoked_before_the_backup() {
    let (mut world, space, _, writer, dest) = site(Options::small(6));
    let revocation = world.grant(&[writer], None);
    world.wait_saved(revocation);
    run(&mut world, &dest, 0);
    world.rebuild(4);
    assert!(restore(&mut world, &[&dest]).unwrap().incomplete.is_empty());
    assert_eq!(objects(&world, space), 20);
}

#[test]
fn a_payload_that_the_backup_has_lost_takes_no_later_change_with_it_and_a_device_brings_it_back() {
    for is_removed in [true, false] {
        // A scrub would find the gap too, but a real one takes far longer to come round.
        let (mut world, space, _, writer, dest) = site(Options { scrub_trees_per_s: Some(0), ..Options::small(7) });
        let photo = world.try_create(writer, "order", Some(300_000)).unwrap();
        let caption = world.edit(writer, photo.object);
        world.sync(writer);
        run(&mut world, &dest, 0);
        let (file, _) = dest.files().into_iter().find(|(path, _)| path.starts_with("payloads/")).unwrap();
        match is_removed {
            true => dest.shared().remove(&file).unwrap(),
            false => dest.flip_byte(&file, 200_000),
        }
        world.rebuild(3);
        assert_eq!(restore(&mut world, &[&dest]).unwrap().lacking_payloads.len(), 1);
        assert!(world.has_two_copies(caption));
        world.open_cluster();
        world.settle();
        assert!(world.has_two_copies(photo.change));
        assert!(world.owners(space).into_iter().all(|owner| world.is_durable_on(photo.change, owner)));
    }
}

#[test]
fn a_full_run_replaces_the_earlier_ones_only_after_the_time_to_undo_it() {
    let (mut world, _, _, _, dest) = site(Options::small(8));
    run(&mut world, &dest, 0);
    back_up(&mut world, &dest, &BackupOptions { is_full: true, ..BackupOptions::at(10 * DAY_MS) }).unwrap();
    assert_eq!([16, 17].map(|day| prune(&dest, day).changes), [0, 22]);
    assert_eq!(world.changes_in_backup(&dest).len(), 22);
    assert_eq!(dest.files().iter().filter(|(path, _)| path.starts_with("packs/")).count(), 1);
}

#[test]
fn a_full_run_that_has_gone_bad_replaces_nothing_and_is_taken_again() {
    for is_in_index in [false, true] {
        let (mut world, _, _, _, dest) = site(Options::small(8));
        let packs = || Vec::from_iter(dest.files().into_iter().filter(|(path, _)| path.starts_with("packs/")));
        run(&mut world, &dest, 0);
        back_up(&mut world, &dest, &BackupOptions { is_full: true, ..BackupOptions::at(10 * DAY_MS) }).unwrap();
        let before = packs();
        let (full, bytes) = &before[1];
        let at = if is_in_index { bytes - 1 } else { bytes / 2 };
        let sound = dest.read(full).unwrap().unwrap();
        dest.flip_byte(full, at);
        assert_eq!((prune(&dest, 17).changes, &packs()), (0, &before));
        // The world checks after each run that every pack is sound.
        dest.replace(full, &sound).unwrap();
        assert_eq!(run(&mut world, &dest, 18).changes, 22);
        prune(&dest, 25);
        assert_eq!((world.changes_in_backup(&dest).len(), packs().len()), (22, 1));
    }
}

fn problems(dest: &SimDisk) -> Vec<String> {
    Archive::open(dest.shared()).unwrap().verify(|_| ()).unwrap()
}

#[test]
fn a_pack_that_is_cut_short_is_kept_and_reported_unless_its_own_era_has_given_all_again() {
    let (mut world, space, _, writer, dest) = site(Options::small(13));
    run(&mut world, &dest, 0);
    let older = dest.snapshot();
    fill(&mut world, writer, "order", 5, None);
    run(&mut world, &dest, 1);
    let path = "packs/00000002";
    let whole = dest.read(path).unwrap().unwrap();
    dest.replace(path, &whole[..whole.len() - 1]).unwrap();
    assert_eq!(run(&mut world, &dest.snapshot(), 2).changes, 27);

    world.crash(writer, Crash::Kill);
    world.rebuild(3);
    restore(&mut world, &[&older]).unwrap();
    world.open_cluster();
    world.run_for(secs(5));
    let runs = [2, 3].map(|day| back_up_unchecked(&mut world, &dest, &BackupOptions::at(day * DAY_MS)).unwrap());
    assert_eq!(runs.map(|done| done.changes), [22, 0]);
    prune(&dest, 100);
    assert!(
        matches!(&problems(&dest)[..], [it] if it.starts_with("packs/00000002 is missing or damaged, and no run can"))
    );
    dest.replace(path, &whole).unwrap();
    assert!(restore(&mut world, &[&dest]).unwrap().damage.is_empty());
    assert_eq!(objects(&world, space), 25);
}

#[test]
fn a_pack_from_before_a_restore_that_lost_nothing_is_made_up_for_or_pruned_like_any_other() {
    let (mut world, _, _, _, dest) = site(Options::small(15));
    run(&mut world, &dest, 0);
    world.rebuild(3);
    restore(&mut world, &[&dest]).unwrap();
    world.open_cluster();
    world.run_for(secs(5));
    run(&mut world, &dest, 1);
    assert_eq!(prune(&dest.snapshot(), 8).changes, 22);
    dest.shared().remove("packs/00000001").unwrap();
    assert_eq!(problems(&dest), ["packs/00000001 is missing or damaged"]);
    run(&mut world, &dest, 2);
    assert_eq!(problems(&dest), [""; 0]);
}

#[test]
fn a_backup_is_sound_wherever_its_first_two_runs_are_killed() {
    let (mut world, ..) = site(Options::small(16));
    for first in 0..12 {
        for second in 0..30 {
            let dest = SimDisk::new(0);
            for writes in [first, second] {
                dest.crash_after(writes);
                _ = back_up(&mut world, &dest, &BackupOptions::at(0));
            }
        }
    }
}

#[test]
fn pruning_a_deletion_hides_no_damage_of_another_space() {
    let (mut world, _, _, _, dest) = site(Options::small(14));
    let other = world.create_space();
    let writer = world.join(other, &["order"]);
    fill(&mut world, writer, "order", 1, None);
    run(&mut world, &dest, 0);
    let deletion = world.delete_space(other);
    world.wait_saved(deletion);
    run(&mut world, &dest, 1);
    let path = "packs/00000001";
    dest.flip_byte(path, dest.read(path).unwrap().unwrap().len() as u64 / 2);
    assert_eq!((prune(&dest, 8).changes, problems(&dest).len()), (1, 1));
    assert_eq!(back_up_unchecked(&mut world, &dest, &BackupOptions::at(9 * DAY_MS)).unwrap().changes, 22);
    prune(&dest, 16);
    assert_eq!(world.changes_in_backup(&dest).len(), 25);
}

#[test]
fn a_full_run_of_a_cluster_that_has_lost_data_never_replaces_the_earlier_ones() {
    let (mut world, _, _, writer, dest) = site(Options::small(9));
    run(&mut world, &dest, 0);
    let older = dest.snapshot();
    fill(&mut world, writer, "order", 5, None);
    run(&mut world, &dest, 1);
    world.crash(writer, Crash::Kill);
    world.rebuild(3);
    restore(&mut world, &[&older]).unwrap();
    assert_eq!(back_up(&mut world, &dest, &BackupOptions::at(DAY_MS)).unwrap().failed.len(), 1, "it is closed");
    world.open_cluster();
    world.run_for(secs(5));
    let done = back_up(&mut world, &dest, &BackupOptions::at(2 * DAY_MS)).unwrap();
    assert_eq!((done.changes, done.failed.len()), (22, 1));
    prune(&dest, 100);
    assert_eq!(world.changes_in_backup(&dest).len(), 27);
}

#[test]
fn a_new_space_has_no_more_of_the_log_read_than_is_new() {
    let (mut world, _, owners, _, dest) = site(Options { recent_bytes: Some(0), ..Options::large(10) });
    run(&mut world, &dest, 0);
    world.create_space();
    // A pass that reads the old records fails.
    for node in owners {
        for (path, _) in world.disk(node).files().into_iter().filter(|(path, _)| path.starts_with("store/log/")) {
            world.disk(node).fail_reads(&path, 0..100);
        }
    }
    let began = world.now();
    assert_eq!(run(&mut world, &dest, 1).changes, 1);
    assert!(world.now() < began + secs(1));
}

/// A backup with 21 objects from day 0, and their space's deletion from day 1.
fn deleted_site() -> (World, SpaceId, SimDisk) {
    let (mut world, space, _, writer, dest) = site(Options::small(11));
    fill(&mut world, writer, "order", 1, Some(20_000));
    run(&mut world, &dest, 0);
    let deletion = world.delete_space(space);
    world.wait_saved(deletion);
    run(&mut world, &dest, 1);
    world.crash(writer, Crash::Kill);
    (world, space, dest)
}

#[test]
fn a_deleted_space_stays_deleted_in_a_restore_unless_that_ends_before_the_deletion() {
    let (mut world, space, dest) = deleted_site();
    assert_eq!(prune(&dest, 7), Pruned::default());
    let nodes = world.rebuild(3);
    restore(&mut world, &[&dest]).unwrap();
    assert_eq!(nodes.iter().find_map(|node| world.file_with_content(*node, space)), None);
    world.rebuild(3);
    assert!(restore_until(&mut world, &[&dest], DAY_MS - 1).unwrap().lacking_payloads.is_empty());
    assert_eq!(objects(&world, space), 21);
}

#[test]
fn deleted_data_leaves_the_backup_after_the_time_to_undo_it_although_that_is_killed_at_any_write() {
    let (mut world, _, dest) = deleted_site();
    let before = dest.snapshot();
    for writes in 0.. {
        dest.rewind(&before);
        dest.crash_after(writes);
        let outcome = Archive::open(dest.shared()).and_then(|mut archive| archive.prune(8 * DAY_MS, UNDO, [].into()));
        dest.power_loss();
        world.changes_in_backup(&dest);
        run(&mut world, &dest, 8);
        prune(&dest, 8);
        dest.power_loss();
        assert_eq!(world.changes_in_backup(&dest).len(), 3, "only the edits of the members stay");
        let least_reserve = 64 << 10;
        assert!(dest.used_bytes() - least_reserve < 2000, "{:?}", dest.files());
        if outcome.is_ok() {
            break;
        }
    }
}

#[test]
fn a_pass_that_omits_what_is_deleted_after_its_barrier_brings_that_deletion() {
    let (mut world, space, _, _, dest) = site(Options::small(12));
    let mut deletion = None;
    let delete = |world: &mut World| {
        if deletion.is_none() {
            deletion = Some(world.delete_space(space));
            world.run_for(secs(3));
        }
        true
    };
    assert!(back_up(&mut Meanwhile(&mut world, delete), &dest, &BackupOptions::at(0)).unwrap().failed.is_empty());
    let held = world.changes_in_backup(&dest);
    assert!(held.len() == 3 && held.contains(&deletion.unwrap()));
}

#[test]
fn an_erasure_can_be_undone_from_the_backup_until_its_object_leaves_that_too() {
    let (mut world, space, _, writer, dest) = site(Options::small(14));
    let order = || Target::Create("order".parse().unwrap());
    let batch =
        world.write_batch(writer, vec![(order(), None), (Target::After(0), Some(20_000)), (order(), None)]).unwrap();
    let object = batch[0].object;
    world.sync(writer);
    run(&mut world, &dest, 0);
    crate::erasure::erase(&mut world, object);
    world.settle();
    run(&mut world, &dest, 1);
    let unpruned = dest.snapshot();
    assert_eq!([7, 8].map(|day| prune(&dest, day).changes), [0, 2]);
    assert_eq!([&unpruned, &dest].map(|disk| world.files_with(disk, &[object]).len()), [2, 0]);

    world.crash(writer, Crash::Kill);
    for (source, until_ms, head) in [
        (&unpruned, 0, batch[1].change),
        (&unpruned, u64::MAX, object.erased_head()),
        (&dest, u64::MAX, object.erased_head()),
    ] {
        let nodes = world.rebuild(3);
        let restored = restore_until(&mut world, &[source], until_ms).unwrap();
        world.run_for(secs(1));
        assert!(restored.incomplete.is_empty() && restored.lacking_payloads.is_empty(), "{restored:?}");
        let stub = world.node(nodes[0]).store().stub(space, &"order".parse().unwrap(), object).unwrap().unwrap();
        assert!(stub.known[..] == [head] && world.has_two_copies(batch[2].change));
        assert_eq!(world.file_with_erased(nodes[0]).is_some(), until_ms == 0);
    }
}

#[test]
fn a_run_follows_a_space_to_its_new_owners_for_its_payloads() {
    let (mut world, space, _, writer, dest) = site(Options::small(17));
    world.change_nodes(6, &[], &[]);
    world.wait_until("the map is in force", secs(60), |world| world.is_map_in_force());
    let owners = world.owners(space);
    fill(&mut world, writer, "order", 100, Some(20_000));
    world.settle();
    let mut has_moved = false;
    let replace_the_owners = |world: &mut World| {
        if !has_moved && dest.files().iter().any(|(path, _)| path.starts_with("payloads/")) {
            has_moved = true;
            let mut seed = 0;
            while world.owners(space).iter().any(|owner| owners.contains(owner)) {
                seed += 1;
                world.change_table(seed);
                world.wait_until("the map is in force", secs(60), |world| world.is_map_in_force());
            }
            world.wait_until("the former owners have freed the space", secs(60), |world| {
                owners.iter().all(|owner| world.file_with_content(*owner, space).is_none())
            });
        }
        true
    };
    let done = back_up(&mut Meanwhile(&mut world, replace_the_owners), &dest, &BackupOptions::at(0)).unwrap();
    assert!(has_moved);
    assert_eq!((done.payloads, done.lost_payloads, done.failed.len()), (100, 0, 0));
}

#[test]
fn a_run_waits_for_a_piece_that_takes_minutes_on_a_thin_link() {
    let (mut world, _, owners, writer, dest) = site(Options::large(18));
    write_batch(&mut world, writer, 80, 15_000);
    world.settle();
    for owner in owners {
        world.set_link(owner, link(0.1, 20));
    }
    assert_eq!(run(&mut world, &dest, 0).changes, 102);
}

#[test]
fn a_backup_whose_disk_is_full_takes_a_deletion_and_frees_its_data_when_that_is_due() {
    let (mut world, space, _, writer, dest) = site(Options::small(19));
    fill(&mut world, writer, "order", 30, Some(20_000));
    run(&mut world, &dest, 0);
    dest.set_capacity(Some(dest.used_bytes() + 100_000));
    let other = world.create_space();
    let photographer = world.join(other, &["order"]);
    fill(&mut world, photographer, "order", 15, Some(20_000));
    assert!(back_up_and_prune(&mut world, &dest, DAY_MS, UNDO).unwrap_err().is_disk_full());
    let deletion = world.delete_space(space);
    world.wait_saved(deletion);
    assert!(back_up_and_prune(&mut world, &dest, 2 * DAY_MS, UNDO).unwrap_err().is_disk_full());

    dest.set_capacity(Some(dest.used_bytes()));
    let (done, pruned) = back_up_and_prune(&mut world, &dest, 9 * DAY_MS, UNDO).unwrap();
    assert_eq!((done.failed.len(), pruned.payloads), (0, 30));
    assert_eq!(Archive::open(dest.shared()).unwrap().lacking_payloads().count(), 0);
    assert_eq!(problems(&dest), [""; 0]);
}

#[test]
fn a_backup_that_is_full_of_small_changes_takes_each_erasure_once_and_frees_their_objects() {
    let (mut world, _, _, writer, dest) = site(Options::small(20));
    let old = fill(&mut world, writer, "order", 20, Some(10_000));
    run(&mut world, &dest, 0);
    dest.set_capacity(Some(dest.used_bytes() + 60_000));
    fill(&mut world, writer, "order", 15, Some(10_000));
    for object in old {
        crate::erasure::erase(&mut world, object);
    }
    let files = [1, 2].map(|day| {
        assert!(back_up_and_prune(&mut world, &dest, day * DAY_MS, UNDO).unwrap_err().is_disk_full());
        dest.files().len()
    });
    assert_eq!(files[0], files[1]);
    let (done, pruned) = back_up_and_prune(&mut world, &dest, 9 * DAY_MS, UNDO).unwrap();
    assert_eq!((done.failed.len(), pruned.changes), (0, 20));
    assert_eq!(world.changes_in_backup(&dest).len(), 22 + 15 + 20);
}

#[test]
fn a_backup_frees_deleted_data_on_a_disk_without_a_byte_to_spare() {
    let (mut world, space, _, _, dest) = site(Options::small(21));
    run(&mut world, &dest, 0);
    let deletion = world.delete_space(space);
    world.wait_saved(deletion);
    run(&mut world, &dest, 1);
    dest.set_capacity(Some(dest.used_bytes()));
    let (_, pruned) = back_up_and_prune(&mut world, &dest, 9 * DAY_MS, UNDO).unwrap();
    assert!(pruned.changes > 0);
}
