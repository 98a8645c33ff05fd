//! Heads and new trees that are written straight into the growing run.

use instep_disk::SimDisk;
use instep_model::{DeviceId, Heads, Prefix, Root};
use instep_store::{Damage, device::Store, verify};

use crate::world::*;

const TREES: u64 = 2000;
const OVERLAY_BYTES: usize = 64 << 10;

/// The `number`th of eight ranges.
fn eighth(number: u64) -> (Prefix, Prefix) {
    (Prefix(number << 61), Prefix(number << 61 | u64::MAX >> 3))
}

fn filled(disk: &SimDisk) -> Store {
    let mut store = device(disk, OVERLAY_BYTES);
    for number in 0..TREES {
        store.insert(&root(&ty("photo"), number), head(0)).unwrap();
        store.commit().unwrap();
        store.run_jobs();
    }
    flush(&mut store);
    store
}

fn flush(store: &mut Store) {
    store.put_meta(b"filler", &[0; OVERLAY_BYTES]).and_then(|()| store.commit_durably()).unwrap();
    store.run_jobs();
}

fn install(store: &mut Store, range: u64, number: u64) -> bool {
    let run = write_heads(store, &ty("photo"), eighth(range), number);
    run.is_some_and(|run| store.install_heads(&run).unwrap())
}

fn count(store: &Store, heads: &Heads) -> usize {
    Model::read(store).trees.values().filter(|tree| tree.known == *heads).count()
}

#[test]
fn slabs_go_into_one_run_in_any_order_and_across_restarts() {
    let disk = SimDisk::new(0);
    drop(filled(&disk));
    let runs = || disk.files().iter().filter(|(path, _)| path.contains("/stubs-")).count();
    let runs_before = runs();
    for range in [5, 0, 7, 1, 6, 3, 2, 4] {
        let mut store = device(&disk, OVERLAY_BYTES);
        let (before, committed) = (Model::read(&store), store.committed());
        assert!(install(&mut store, range, 1));
        store.rollback();
        assert_eq!(Model::read(&store), before);
        assert!(install(&mut store, range, 1));
        assert!(!install(&mut store, range, 2), "slabs overlap");
        store.commit_durably().unwrap();
        assert!(store.committed() - committed < 2500, "the commit has more than the type's hash");
        disk.power_loss();
    }
    assert_eq!(runs(), runs_before + 1);
    let mut store = device(&disk, OVERLAY_BYTES);
    assert_eq!(count(&store, &head(1)), TREES as usize);
    flush(&mut store);
    assert!(install(&mut store, 3, 2), "a flush makes way for a new run");
    store.commit_durably().unwrap();
    let model = Model::read(&store);
    disk.power_loss();
    assert_eq!(Model::read(&device(&disk, OVERLAY_BYTES)), model);
}

#[test]
fn a_look_ahead_outlasts_a_slab_elsewhere_and_not_one_that_has_its_tree() {
    let (mut store, photo) = (filled(&SimDisk::new(0)), ty("photo"));
    let trees = [1, 2].map(|range| store.scan(SPACE, &photo, eighth(range).0).next().unwrap().unwrap().id);
    let foreseen = store.look_ahead(SPACE, &photo).unwrap().find(trees.iter().map(|tree| tree.prefix()));
    assert!(install(&mut store, 1, 1));
    let is_set = foreseen.iter().flatten().map(|foreseen| store.set_known(foreseen, &head(2)).unwrap().is_some());
    assert_eq!(Vec::from_iter(is_set), [false, true]);
    assert_eq!(count(&store, &head(2)), 1);
}

#[test]
fn the_scrubs_tally_follows_slabs_on_either_side_of_it() {
    let mut store = filled(&SimDisk::new(0));
    store.scrub(TREES as usize * 9 / 16).unwrap();
    assert_eq!([1, 4, 7].map(|range| install(&mut store, range, 1)), [true, false, true]);
    store.commit().unwrap();
    scrub_all(&mut store);
    assert_eq!(store.take_damage(), []);
}

#[test]
fn damage_to_a_growing_run_brings_no_older_heads_back_and_is_merged_away() {
    for is_missing in [false, true] {
        let disk = SimDisk::new(0);
        let mut store = filled(&disk);
        let before = disk.files();
        assert!((0..8).all(|range| install(&mut store, range, 1)));
        store.commit_durably().unwrap();
        drop(store);
        let (path, len) =
            disk.files().into_iter().find(|file| file.0.contains("/stubs-") && !before.contains(file)).unwrap();
        if is_missing {
            disk.shared().remove(&path).unwrap()
        } else {
            disk.flip_byte(&path, len / 3)
        }

        let mut store = device(&disk, OVERLAY_BYTES);
        scrub_all(&mut store);
        store.run_jobs();
        assert_eq!(store.take_damage(), [Damage::Entries { space: SPACE, ty: ty("photo") }]);
        assert_eq!(count(&store, &head(0)), 0);
        assert!((TREES as usize / 2..TREES as usize).contains(&count(&store, &head(1))) || is_missing);
        drop(store);
        assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problems, [""; 0]);
    }
}

/// Further photos in the `range`th eighth, by authors that start with the same `tag`.
fn new_roots(range: u64, tag: u8) -> Vec<Root> {
    let author = |number: u64| DeviceId(std::array::from_fn(|at| if at < 4 { tag } else { (number / TREES) as u8 }));
    let roots = (TREES..2 * TREES).map(|number| Root { author: author(number), ..root(&ty("photo"), number) });
    roots.filter(|root| (eighth(range).0..=eighth(range).1).contains(&root.id().prefix())).collect()
}

fn install_trees(store: &mut Store, roots: Vec<Root>) -> bool {
    write_trees(store, roots, 1).is_some_and(|run| store.install_heads(&run).unwrap())
}

#[test]
fn new_trees_come_with_their_roots_or_not_at_all_and_pass_by_the_commit_log() {
    let disk = SimDisk::new(0);
    drop(filled(&disk));
    for range in [5, 0, 7, 1, 6, 3, 2, 4] {
        let mut store = device(&disk, OVERLAY_BYTES);
        let (before, committed) = (Model::read(&store), store.committed());
        assert!(install_trees(&mut store, new_roots(range, 9)));
        store.rollback();
        assert_eq!(Model::read(&store), before);
        assert!(install_trees(&mut store, new_roots(range, 9)));
        store.commit_durably().unwrap();
        assert!(store.committed() - committed < 3000, "the commit has more than the type's hash");
        disk.power_loss();
    }
    let mut store = device(&disk, OVERLAY_BYTES);
    assert_eq!(count(&store, &head(1)), TREES as usize);
    flush(&mut store);
    disk.power_loss();
    drop(store);
    assert_eq!(count(&device(&disk, OVERLAY_BYTES), &head(1)), TREES as usize);
    assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problems, [""; 0]);
}

#[test]
fn new_trees_are_not_installed_if_an_authors_tag_is_taken_or_one_has_come_meanwhile() {
    let mut store = filled(&SimDisk::new(0));
    let rival = Root { author: DeviceId([9; 32]), ..root(&ty("photo"), 0) };
    store.insert(&rival, head(2)).unwrap();
    assert!(!install_trees(&mut store, new_roots(0, 9)));
    for is_flushed in [false, true] {
        let roots = new_roots(1 + u64::from(is_flushed), 8);
        let run = write_trees(&mut store, roots.clone(), 1).unwrap();
        store.insert(&roots[7], head(2)).unwrap();
        if is_flushed {
            flush(&mut store);
        }
        assert!(!store.install_heads(&run).unwrap());
    }
    assert_eq!([1, 2].map(|number| count(&store, &head(number))), [0, 3]);
}

#[test]
fn damage_to_a_growing_run_of_skip_records_drops_its_trees_and_is_merged_away() {
    for is_missing in [false, true] {
        let disk = SimDisk::new(0);
        let mut store = filled(&disk);
        let before = disk.files();
        assert!((0..8).all(|range| install_trees(&mut store, new_roots(range, 9))));
        store.commit_durably().unwrap();
        drop(store);
        let (path, len) =
            disk.files().into_iter().find(|file| file.0.contains("/roots-") && !before.contains(file)).unwrap();
        if is_missing {
            disk.shared().remove(&path).unwrap()
        } else {
            disk.flip_byte(&path, len / 3)
        }

        let mut store = device(&disk, OVERLAY_BYTES);
        scrub_all(&mut store);
        store.run_jobs();
        assert_eq!(store.take_damage(), [Damage::Entries { space: SPACE, ty: ty("photo") }]);
        assert!(count(&store, &head(1)) < TREES as usize);
        drop(store);
        assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problems, [""; 0]);
    }
}
