//! Backups of a cluster that has lost something. Each run has to say so, and to keep what only the backup has.

use instep_backup::Archive;
use instep_disk::SimDisk;
use instep_sim::{Crash, Options, World, back_up_and_prune, restore, restore_until, secs};

use crate::{
    backups::{DAY_MS, UNDO, objects, prune, run, site},
    erasure::erase,
    fill,
};

/// A run and its pruning, as the command makes them. Gives the failures.
fn timer(world: &mut World, dest: &SimDisk, day: u64) -> String {
    let (done, _) = back_up_and_prune(world, dest, day * DAY_MS, UNDO).unwrap();
    done.failed.into_values().collect()
}

fn open(world: &mut World) {
    world.open_cluster();
    world.run_for(secs(5));
}

#[test]
fn runs_fail_and_keep_what_rolled_back_disks_have_lost_until_it_is_restored() {
    let (mut world, space, _, writer, dest) = site(Options::small(1));
    world.settle();
    let snapshots = world.back_up_cluster();
    fill(&mut world, writer, "order", 5, None);
    world.crash(writer, Crash::Kill);
    run(&mut world, &dest, 0);
    world.roll_back_cluster(&snapshots);
    world.run_for(secs(5));
    for day in [1, 20, 40] {
        assert!(timer(&mut world, &dest, day).contains("has lost changes that this backup has (5)"));
    }
    assert_eq!(prune(&dest, 41).changes, 0);

    restore(&mut world, &[&dest]).unwrap();
    open(&mut world);
    assert_eq!(objects(&world, space), 25);
    assert_eq!(timer(&mut world, &dest, 42), "");
    assert_eq!(prune(&dest, 50).changes, 27);
    assert_eq!(world.changes_in_backup(&dest).len(), 27);
}

#[test]
fn pruning_compares_again_and_keeps_a_pack_that_was_damaged_when_the_full_run_ended() {
    let (mut world, _, _, writer, dest) = site(Options::small(2));
    world.settle();
    let snapshots = world.back_up_cluster();
    run(&mut world, &dest, 0);
    fill(&mut world, writer, "order", 5, None);
    world.crash(writer, Crash::Kill);
    run(&mut world, &dest, 0);
    world.roll_back_cluster(&snapshots);
    world.run_for(secs(5));
    let path = "packs/00000002";
    let sound = dest.shared().read(path).unwrap().unwrap();
    dest.flip_byte(path, 20);
    timer(&mut world, &dest, 1);
    dest.shared().replace(path, &sound).unwrap();

    dest.fail_reads(path, 0..20);
    assert!(Archive::open(dest.shared()).unwrap().prune(9 * DAY_MS, UNDO, [].into()).is_err());
    dest.end_read_faults();
    let pruned = prune(&dest, 9);
    assert_eq!((pruned.changes, pruned.failed.len()), (0, 1));
    assert_eq!(world.changes_in_backup(&dest).len(), 27);
    assert!(timer(&mut world, &dest, 10).contains("has lost changes"));
}

#[test]
fn runs_fail_and_keep_an_object_whose_erasure_the_cluster_lacks() {
    let (mut world, _, _, writer, dest) = site(Options::small(3));
    let order = world.try_create(writer, "order", None).unwrap();
    world.sync(writer);
    run(&mut world, &dest, 0);
    erase(&mut world, order.object);
    run(&mut world, &dest, 1);
    world.crash(writer, Crash::Kill);
    world.rebuild(3);
    restore_until(&mut world, &[&dest], 0).unwrap();
    open(&mut world);
    for day in [2, 20] {
        assert!(timer(&mut world, &dest, day).contains("a deletion in it that the cluster lacks"));
    }
    assert!(world.changes_in_backup(&dest).contains(&order.change));
}
