//! The size of a device's records, and their dictionaries.

use instep_disk::SimDisk;
use instep_store::{device::Store, verify};

use crate::world::*;

const OVERLAY_BYTES: usize = 1 << 20;

fn patch(number: u64) -> String {
    let state = ["open", "assigned", "done"][number as usize % 3];
    format!(
        r#"{{"state":"{state}","crew":{},"note":"check the points and signals at the north end, {number}"}}"#,
        number % 17
    )
}

/// Holds three changes of each tree, and gives the bytes that a change has taken.
fn hold_patches(store: &mut Store, trees: std::ops::Range<u64>) -> u64 {
    let (order, changes) = (ty("order"), 3 * (trees.end - trees.start));
    let before = store.content_bytes(SPACE, &order);
    for number in 3 * trees.start..3 * trees.end {
        hold(store, &root(&order, number / 3), &patch(number)).unwrap();
        store.commit().unwrap();
        store.run_jobs();
    }
    (store.content_bytes(SPACE, &order) - before) / changes
}

#[test]
fn a_large_type_takes_little_more_than_its_signatures_and_reads_the_same_after_a_power_cut() {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, OVERLAY_BYTES);
    assert!(hold_patches(&mut store, 0..10) > 160);
    hold_patches(&mut store, 10..100);
    assert!(hold_patches(&mut store, 100..200) < 120);
    store.sync().unwrap();
    disk.lose_unsynced();
    drop(store);
    let trees = Model::read(&device(&disk, OVERLAY_BYTES)).trees;
    for number in 0..600 {
        let held = &trees[&(ty("order"), root(&ty("order"), number / 3).id())].held[number as usize % 3];
        assert_eq!(held.payload, instep_model::Payload::Inline(patch(number).into()));
    }
    assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problems, [""; 0]);
}

#[test]
fn what_a_narrowing_keeps_needs_no_dictionary_and_one_that_is_rolled_back_drops_none() {
    let (disk, order) = (SimDisk::new(0), ty("order"));
    let mut store = device(&disk, OVERLAY_BYTES);
    hold_patches(&mut store, 0..100);
    let (model, kept) = (Model::read(&store), root(&order, 99).id());
    store.narrow(SPACE, &order, &[kept]).unwrap();
    store.rollback();
    assert_eq!(Model::read(&store), model);
    store.narrow(SPACE, &order, &[kept]).and_then(|()| store.commit()).unwrap();
    hold_patches(&mut store, 1000..1100);
    drop(store);
    let name = (order, kept);
    assert_eq!(Model::read(&device(&disk, OVERLAY_BYTES)).trees[&name], model.trees[&name]);
}

#[test]
fn a_busy_stream_is_copied_to_the_spare_only_in_a_pause_or_with_a_local_write() {
    for is_local in [false, true] {
        let disk = SimDisk::new(0);
        let mut store = device(&disk, OVERLAY_BYTES);
        hold_patches(&mut store, 0..200);
        store.sync_job().unwrap().run();
        assert!(store.is_spare_behind() && disk.shared().list("store/index-1/spare-commits").unwrap().is_empty());
        if is_local {
            store.make_durable_twice();
            store.put_meta(b"o", b"a write").and_then(|()| store.commit()).unwrap();
            store.sync_job().unwrap().run();
        } else {
            store.spare_commits_job().unwrap().run();
        }
        let (model, disk) = (Model::read(&store), disk.snapshot());
        disk.shared().remove_dir("store/index-1/commits").unwrap();
        assert_eq!(Model::read(&device(&disk, OVERLAY_BYTES)), model);
    }
}

fn files_with(disk: &SimDisk, text: &str) -> Vec<String> {
    let has_it = |path: &String| String::from_utf8_lossy(&disk.shared().read(path).unwrap().unwrap()).contains(text);
    disk.files().into_iter().map(|(path, _)| path).filter(has_it).collect()
}

/// No erasure would find it there.
#[test]
fn a_commit_that_fails_or_is_lost_leaves_no_content_in_a_new_type_or_an_old_one() {
    for (is_type_new, is_lost) in [(true, false), (false, false), (true, true), (false, true)] {
        let disk = SimDisk::new(0);
        let mut store = device(&disk, OVERLAY_BYTES);
        hold_patches(&mut store, 0..1);
        store.sync().unwrap();
        let before = disk.snapshot();
        hold(&mut store, &root(&ty(if is_type_new { "visit" } else { "order" }), 1), "Ann Smith").unwrap();
        if is_lost {
            store.commit().unwrap();
            drop(store);
            let path = files_with(&disk, "Ann Smith").into_iter().find(|path| path.contains("content")).unwrap();
            let bytes = disk.shared().read(&path).unwrap().unwrap();
            disk.rewind(&before);
            disk.shared().create(&path).unwrap().write_at(0, &bytes).unwrap();
            device(&disk, OVERLAY_BYTES);
        } else {
            disk.deny_new_names(Some("store/outbox"));
            store.put_meta(b"o", b"a write").and_then(|()| store.commit()).unwrap_err();
        }
        assert_eq!(files_with(&disk, "Ann Smith"), [""; 0], "new: {is_type_new}, lost: {is_lost}");
    }
}
