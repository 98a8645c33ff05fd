//! The journal reaches the backup by way of the nodes, from every copy of the cluster's folder.

use std::{collections::BTreeSet, fs, path::Path};

use instep_backup::{Entry, Handed, Intent, Journal};
use instep_disk::SimDisk;
use instep_model::{ChangeId, DeviceId, SpaceId};
use instep_node::journal_protocol::keepers;
use instep_sim::{Crash, Meanwhile, Options, World, back_up_journals, hand_over_journal, ms, restore_journal, secs};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

const SPACE: SpaceId = SpaceId([1; 32]);

fn revoke(folder: &Path, number: u8) -> DeviceId {
    let device = DeviceId([number; 32]);
    let intent = Intent::limit(vec![device], None);
    Journal::record(folder, &[Entry::new(SPACE, "north", 1, intent, vec![ChangeId(device.0)])]).unwrap();
    device
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()));
        } else {
            fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
        }
    }
}

fn revoked_in(world: &mut World, backup: &SimDisk) -> BTreeSet<DeviceId> {
    let journal = restore_journal(world, backup, TempDir::new().unwrap().path()).unwrap();
    journal.lacking_revocations(SPACE, &BTreeSet::new())
}

#[test]
fn a_backup_has_every_entry_that_was_handed_over_before_it_whatever_fails() {
    for seed in 0..8 {
        let (mut world, mut random) =
            (World::new(Options { nodes: 4, ..Options::small(seed) }), StdRng::seed_from_u64(seed));
        world.settle();
        let (backup, mut folders) = (SimDisk::new(seed), vec![TempDir::new().unwrap()]);
        let (mut handed, mut backed_up) = (BTreeSet::new(), BTreeSet::new());
        for step in 0..40 {
            let folder = folders[random.random_range(0..folders.len())].path().to_owned();
            let mut faults = StdRng::seed_from_u64(random.random());
            let mut stage = Meanwhile(&mut world, |world: &mut World| {
                if faults.random_ratio(1, 20) {
                    let node = world.nodes()[faults.random_range(0..world.nodes().len())];
                    world.crash_for(node, Crash::PowerLoss, ms(200));
                }
                !faults.random_ratio(1, 30)
            });
            match random.random_range(0..10) {
                0 => {
                    folders.push(TempDir::new().unwrap());
                    copy_folder(&folder, folders.last().unwrap().path());
                }
                1 | 2 => {
                    backup.crash_after(random.random_range(0..20));
                    _ = back_up_journals(&mut stage, &backup);
                }
                3 => {
                    world.run_for(secs(1));
                    assert_eq!(back_up_journals(&mut world, &backup).unwrap(), None);
                    backed_up.clone_from(&handed);
                }
                _ => {
                    let device = revoke(&folder, step);
                    if matches!(hand_over_journal(&mut stage, &folder), Ok(Handed::To(_))) {
                        handed.insert(device);
                    }
                }
            }
            assert!(revoked_in(&mut world, &backup).is_superset(&backed_up), "seed {seed}, step {step}");
        }
        world.run_for(secs(1));
        back_up_journals(&mut world, &backup).unwrap();
        assert!(handed.len() >= 10 && revoked_in(&mut world, &backup).is_superset(&handed), "seed {seed}");
    }
}

#[test]
fn a_keeper_that_hangs_holds_up_no_command_and_gets_the_rest_later() {
    let (mut world, folder) = (World::new(Options::small(0)), TempDir::new().unwrap());
    world.settle();
    let hung = world.nodes()[usize::from(keepers(world.map())[0])];
    world.set_paused(hung, true);
    let first = revoke(folder.path(), 1);
    let began = world.now();
    assert_eq!(hand_over_journal(&mut world, folder.path()).unwrap(), Handed::To(2));
    assert!(world.now() - began < ms(500));
    world.set_paused(hung, false);
    world.settle();
    let second = revoke(folder.path(), 2);
    assert_eq!(hand_over_journal(&mut world, folder.path()).unwrap(), Handed::To(3));
    let its_folder = world.disk(hung).snapshot();
    assert_eq!(revoked_in(&mut world, &its_folder), [first, second].into());
}

#[test]
fn a_folder_that_is_rolled_back_in_place_loses_nothing_in_the_backup_also_across_a_rebuild() {
    for is_rebuilt in [false, true] {
        let (mut world, backup) = (World::new(Options::small(0)), SimDisk::new(0));
        let (folder, snapshot) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let mut all = BTreeSet::new();
        let mut revoke_and_back_up = |world: &mut World, number| {
            world.settle();
            all.insert(revoke(folder.path(), number));
            assert_eq!(hand_over_journal(world, folder.path()).unwrap(), Handed::To(3));
            back_up_journals(world, &backup).unwrap();
            assert_eq!(revoked_in(world, &backup), all);
        };
        revoke_and_back_up(&mut world, 1);
        copy_folder(folder.path(), snapshot.path());
        revoke_and_back_up(&mut world, 2);
        revoke_and_back_up(&mut world, 3);
        // The folders stay, and so their times of birth.
        fs::remove_dir_all(folder.path().join("journal/.signed/journal-copies")).unwrap();
        for number in [2, 3] {
            fs::remove_file(Journal::path(folder.path(), number)).unwrap();
        }
        copy_folder(snapshot.path(), folder.path());
        if is_rebuilt {
            world.rebuild(3);
            restore_journal(&mut world, &backup, folder.path()).unwrap();
            world.open_cluster();
        }
        revoke_and_back_up(&mut world, 4);
    }
}
