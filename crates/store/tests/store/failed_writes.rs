//! What a failed write-back, or a job that has failed half way, leaves behind.

use std::collections::BTreeSet;

use instep_disk::SimDisk;
use instep_store::device::Store;

use crate::world::{Model, device, hold, root, scrub_all, ty};

const OVERLAY_BYTES: usize = 8 << 20;

/// Leaves these files as the system shows them once it has failed to write their pages back, and has dropped those.
fn lose_pages(disk: &SimDisk) {
    for (path, len) in disk.files() {
        if path.contains("outbox/") || path.contains("content/") {
            disk.shared().open(&path).unwrap().write_at(0, &vec![0; len as usize]).unwrap();
        }
    }
}

fn begin_flush(store: &mut Store) {
    store.flush_next();
    store.commit_durably().unwrap();
}

#[derive(Debug, Clone, Copy)]
enum Moment {
    AfterTheWrites,
    AfterARestart,
    AfterAFailedFlush,
    OnAFullDisk,
}

#[test]
fn records_and_content_that_only_their_commits_still_have_are_not_lost() {
    for moment in [Moment::AfterTheWrites, Moment::AfterARestart, Moment::AfterAFailedFlush, Moment::OnAFullDisk] {
        let disk = SimDisk::new(0);
        let mut store = device(&disk, OVERLAY_BYTES);
        for number in 0..20 {
            store.put_meta(&[b'o', number], &[number; 300]).unwrap();
            hold(&mut store, &root(&ty("order"), u64::from(number % 7)), "text").unwrap();
            store.commit_durably().unwrap();
        }
        let written = Model::read(&store);
        match moment {
            Moment::AfterTheWrites => {}
            Moment::AfterARestart => {
                drop(store);
                store = device(&disk, OVERLAY_BYTES);
            }
            Moment::AfterAFailedFlush => {
                begin_flush(&mut store);
                disk.fail_syncs(1);
                store.next_job().unwrap().run();
                assert!(store.take_job_error().is_some());
            }
            Moment::OnAFullDisk => {
                for path in ["store/outbox/00000000", "store/spare-outbox/00000000"] {
                    disk.shared().open(path).unwrap().truncate(0).unwrap();
                }
                disk.set_capacity(Some(disk.used_bytes()));
            }
        }
        for _ in 0..2 {
            lose_pages(&disk);
            assert!(Model::read(&store) == written, "{moment:?}");
        }
        disk.set_capacity(None);
        scrub_all(&mut store);
        assert_eq!(store.take_damage(), [], "{moment:?}");
        for _ in 0..3 {
            begin_flush(&mut store);
            store.run_jobs();
        }
        assert_eq!(store.unflushed_bytes(), 0);
        disk.lose_unsynced();
        drop(store);
        assert!(Model::read(&device(&disk, OVERLAY_BYTES)) == written, "{moment:?}");
    }
}

/// Makes a run of the metadata that has one value of `len` bytes, and merges nothing.
fn add_run(store: &mut Store, number: u8, len: usize) {
    store.put_meta(&[b'k', number], &vec![number; len]).unwrap();
    begin_flush(store);
    store.next_job().unwrap().run();
    assert!(store.take_job_error().is_none() && !store.is_flushing());
}

/// A store with 25 runs of the metadata, of which a merge takes the newest four.
fn before_a_partial_merge(disk: &SimDisk) -> Store {
    let mut store = device(disk, OVERLAY_BYTES);
    for number in 1..=25 {
        let len = match number {
            1 => 500_000,
            21 | 22 => 20_000,
            _ => 10,
        };
        add_run(&mut store, number, len);
    }
    store
}

fn runs_of_metadata(disk: &SimDisk) -> BTreeSet<String> {
    disk.shared().list("store/index-1").unwrap().into_iter().filter(|name| name.contains("meta-")).collect()
}

/// The file that the merge of those four runs writes.
fn merged_run() -> Vec<u8> {
    let disk = SimDisk::new(0);
    before_a_partial_merge(&disk).run_jobs();
    disk.shared().read("store/index-1/meta-22-25").unwrap().unwrap()
}

#[test]
fn the_run_of_a_failed_merge_does_not_replace_one_that_reaches_further() {
    let disk = SimDisk::new(0);
    let mut store = before_a_partial_merge(&disk);
    add_run(&mut store, 26, 10);
    store.run_jobs();
    let (written, runs) = (Model::read(&store), runs_of_metadata(&disk));
    assert!(runs.contains("meta-23-26"));
    drop(store);
    disk.shared().replace("store/index-1/meta-22-25", &merged_run()).unwrap();
    assert!(Model::read(&device(&disk, OVERLAY_BYTES)) == written);
    assert_eq!(runs_of_metadata(&disk), runs);
}

#[test]
fn a_merged_run_that_cannot_be_read_does_not_replace_its_sound_parts() {
    let disk = SimDisk::new(0);
    let written = Model::read(&before_a_partial_merge(&disk));
    disk.shared().replace("store/index-1/meta-22-25", &merged_run()[..1000]).unwrap();
    assert!(Model::read(&device(&disk, OVERLAY_BYTES)) == written);
}

#[test]
fn a_merge_that_fails_after_its_rename_leaves_no_run() {
    let disk = SimDisk::new(0);
    let mut store = before_a_partial_merge(&disk);
    let runs = runs_of_metadata(&disk);
    disk.deny_new_names(Some("store/index-1/spare-meta"));
    store.run_jobs();
    assert!(store.take_job_error().is_some());
    assert_eq!(runs_of_metadata(&disk), runs);
}

#[test]
fn a_device_goes_on_without_a_copy_whose_inode_is_damaged() {
    for path in ["outbox/00000000", "spare-outbox/00000000", "index-1/spare-meta-1-1"] {
        let disk = SimDisk::new(0);
        let mut store = device(&disk, OVERLAY_BYTES);
        for number in 0..2 {
            store.put_meta(&[b'o', number], b"flushed").unwrap();
            add_run(&mut store, number, 10);
        }
        store.put_meta(b"other", b"not flushed").unwrap();
        store.commit_durably().unwrap();
        disk.ruin_inode(&format!("store/{path}"));
        for number in 2..5 {
            let written = Model::read(&store);
            drop(store);
            store = device(&disk, OVERLAY_BYTES);
            assert!(Model::read(&store) == written, "{path}");
            store.put_meta(&[b'o', number], &vec![number; 600_000]).unwrap();
            store.commit_durably().unwrap();
            scrub_all(&mut store);
            begin_flush(&mut store);
            store.run_jobs();
            assert!(store.take_job_error().is_none() && store.take_damage().is_empty(), "{path}");
        }
        let mut copies = 0;
        disk.any_durable(|name, bytes| {
            let has_record = bytes.windows(11).any(|part| part == b"not flushed");
            copies += usize::from(name.contains("outbox/") && name != format!("store/{path}") && has_record);
            false
        });
        assert_eq!(copies, 2, "{path}");
    }
}

/// A store with runs, content, and a commit that is in no run.
fn with_files_of_all_kinds() -> SimDisk {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, OVERLAY_BYTES);
    hold(&mut store, &root(&ty("order"), 0), "held").unwrap();
    add_run(&mut store, 0, 10);
    write_confirmed(&mut store, 0);
    disk
}

fn write_confirmed(store: &mut Store, number: u8) {
    store.put_meta(&[b'w', number], b"confirmed").unwrap();
    store.make_durable_twice();
    store.commit_durably().unwrap();
}

/// A repair then brings the file back as it was.
#[test]
fn a_device_goes_on_without_any_file_of_its_index_or_content_whose_inode_is_damaged() {
    let paths = with_files_of_all_kinds().files().into_iter().map(|(path, _)| path);
    let paths = Vec::from_iter(paths.filter(|path| !path.contains("format") && !path.contains("checkpoint")));
    assert!(["/commits/", "/content/", "/stubs-"].iter().all(|kind| paths.iter().any(|path| path.contains(kind))));
    for path in paths {
        let disk = with_files_of_all_kinds();
        disk.ruin_inode(&path);
        for number in 1..6 {
            if number == 4 {
                disk.ruin_inode("");
            }
            let config = instep_store::Config { overlay_bytes: OVERLAY_BYTES, ..instep_store::Config::device(1) };
            let mut store = Store::open(disk.shared(), config).unwrap_or_else(|error| panic!("{path}: {error}"));
            assert_eq!(store.scan_meta(b"w", b"w").map(Result::unwrap).count(), usize::from(number), "{path}");
            scrub_all(&mut store);
            store.take_damage();
            if number % 2 == 0 {
                add_run(&mut store, number, 10);
            }
            write_confirmed(&mut store, number);
            store.run_jobs();
            assert_eq!(store.take_job_error().map(|error| error.to_string()), None, "{path}");
            drop(store);
            disk.power_loss();
        }
        assert!(disk.files().iter().all(|(path, _)| !path.ends_with(".again")), "{path}");
    }
}

#[test]
fn a_commit_log_whose_inode_is_damaged_is_not_given_up_while_its_spare_lacks_a_write() {
    let disk = with_files_of_all_kinds();
    disk.shared()
        .open("store/index-1/spare-commits/0000000000")
        .and_then(|spare| spare.truncate(spare.len()? - 1))
        .unwrap();
    disk.ruin_inode("store/index-1/commits/0000000000");
    assert!(Store::open(disk.shared(), instep_store::Config::device(1)).is_err());
    disk.ruin_inode("");
    assert!(device(&disk, OVERLAY_BYTES).meta(b"w\0").unwrap().is_some());
}

fn in_a_busy_stream(disk: &SimDisk) -> Store {
    let mut store = device(disk, OVERLAY_BYTES);
    write_confirmed(&mut store, 1);
    for number in 1..1000 {
        hold(&mut store, &root(&ty("order"), number), &"received ".repeat(20)).unwrap();
    }
    store.commit().unwrap();
    store.sync_job().unwrap().run();
    assert!(store.is_spare_behind());
    store
}

#[test]
fn nor_is_it_given_up_after_a_power_cut_with_a_setting_that_was_made_in_a_busy_stream() {
    for has_paused in [false, true] {
        let disk = with_files_of_all_kinds();
        let mut store = in_a_busy_stream(&disk);
        store.put_meta(b"selection", b"orders").unwrap();
        store.make_durable_twice_soon();
        store.commit().unwrap();
        store.sync_job().unwrap().run();
        assert!(store.synced() == store.committed() && store.is_spare_behind());
        if has_paused {
            store.spare_commits_job().unwrap().run();
        }
        drop(store);
        disk.lose_unsynced();
        disk.ruin_inode("store/index-1/commits/0000000000");
        assert_eq!(Store::open(disk.shared(), instep_store::Config::device(1)).is_ok(), has_paused);
        disk.ruin_inode("");
        assert!(device(&disk, OVERLAY_BYTES).meta(b"selection").unwrap().is_some(), "the setting is undone");
    }
}

/// An opening removes nothing while its fsyncs hang, and such a run may have what has been erased since.
#[test]
fn a_run_that_an_opening_could_not_delete_goes_without_another_opening() {
    let disk = SimDisk::new(0);
    let mut store = before_a_partial_merge(&disk);
    let path = "store/index-1/meta-24-24";
    let bytes = disk.shared().read(path).unwrap().unwrap();
    store.run_jobs();
    drop(store);
    let needed = runs_of_metadata(&disk);
    disk.shared().replace(path, &bytes).unwrap();
    disk.ruin_inode(path);
    let mut store = device(&disk, OVERLAY_BYTES);
    disk.ruin_inode("");
    assert_ne!(runs_of_metadata(&disk), needed);
    store.run_jobs();
    disk.lose_unsynced();
    assert_eq!(runs_of_metadata(&disk), needed);
}

/// A limit: nothing says that all which the spare lacks can be fetched again.
#[test]
fn a_device_that_was_killed_in_a_busy_stream_opens_only_once_its_ruined_commit_log_is_repaired() {
    let disk = with_files_of_all_kinds();
    drop(in_a_busy_stream(&disk));
    disk.ruin_inode("store/index-1/commits/0000000000");
    assert!(Store::open(disk.shared(), instep_store::Config::device(1)).is_err());
    disk.ruin_inode("");
    assert_eq!(device(&disk, OVERLAY_BYTES).scan_meta(b"w", b"w").count(), 2, "a confirmed write is lost");
}
