//! A run that is under way when something happens must not spoil the restore of the runs before it.

use instep_backup::{Archive, BackupOptions};
use instep_disk::SimDisk;
use instep_replica::Target;
use instep_sim::{Crash, Meanwhile, Options, World, back_up, back_up_unchecked, restore, restore_until, secs};

use super::{DAY_MS, objects, run, site, write_batch};
use crate::fill;

#[test]
fn a_restore_to_a_time_leaves_out_a_later_deletion_that_an_earlier_run_has_brought() {
    let (mut world, space, _, writer, dest) = site(Options::small(1));
    run(&mut world, &dest, 0);
    fill(&mut world, writer, "order", 5, None);
    let mut is_deleted = false;
    let delete = |world: &mut World| {
        if !std::mem::replace(&mut is_deleted, true) {
            world.run_for(secs(1));
            world.delete_space(space);
            world.run_for(secs(3));
        }
        true
    };
    back_up(&mut Meanwhile(&mut world, delete), &dest, &BackupOptions::at(DAY_MS)).unwrap();
    for (until_ms, expected) in [(DAY_MS + 900, 20), (2 * DAY_MS, 0)] {
        world.rebuild(3);
        restore_until(&mut world, &[&dest], until_ms).unwrap();
        assert_eq!(objects(&world, space), expected);
    }
}

#[test]
fn a_restore_leaves_out_what_follows_a_payload_that_was_not_fetched_but_not_one_that_no_owner_had() {
    for is_lost in [false, true] {
        let (mut world, space, owners, writer, dest) = site(Options::small(2));
        run(&mut world, &dest, 0);
        let order = || Target::Create("order".parse().unwrap());
        let batch = world.write_batch(writer, vec![(order(), None), (order(), Some(300_000))]).unwrap();
        world.edit(writer, batch[0].object);
        fill(&mut world, writer, "order", 1, None);
        world.settle();
        world.crash(writer, Crash::Kill);
        let (lacking, holders) = owners.split_at(if is_lost { 3 } else { 1 });
        for owner in lacking {
            world.disk(*owner).shared().remove_dir("payloads").unwrap();
        }
        let lose_the_holders = |world: &mut World| {
            for holder in holders {
                world.crash(*holder, Crash::Kill);
            }
            true
        };
        back_up_unchecked(&mut Meanwhile(&mut world, lose_the_holders), &dest, &BackupOptions::at(0)).unwrap();
        world.rebuild(3);
        let restored = restore(&mut world, &[&dest]).unwrap();
        let outcome = (restored.left_out, restored.lacking_payloads.len(), objects(&world, space));
        assert_eq!(outcome, if is_lost { (0, 1, 23) } else { (3, 0, 21) });
        assert!(restored.incomplete.is_empty());
    }
}

#[test]
fn a_first_run_that_is_killed_at_any_write_leaves_no_part_that_passes_for_the_whole() {
    let (mut world, space, _, writer, dest) = site(Options::large(3));
    for _ in 0..4 {
        write_batch(&mut world, writer, 80, 15_000);
    }
    world.sync(writer);
    let options = BackupOptions { commit_bytes: 1, ..BackupOptions::at(0) };
    let partial = |until_ms| Archive::open(dest.shared()).unwrap().partial_spaces(until_ms);
    let mut parts = 0;
    for writes in 0.. {
        dest.rewind(&SimDisk::new(0));
        dest.crash_after(writes);
        if back_up(&mut world, &dest, &options).is_ok() {
            break;
        }
        if (1..342).contains(&world.changes_in_backup(&dest).len()) {
            parts += 1;
            assert!(partial(u64::MAX).contains(&space));
            run(&mut world, &dest, 1);
            assert_eq!([DAY_MS - 1, DAY_MS].map(|until_ms| partial(until_ms).len()), [1, 0]);
        }
    }
    assert!(parts > 0);
}
