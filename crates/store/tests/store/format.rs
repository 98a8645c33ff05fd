//! Stores written by earlier builds, other formats, and the lock.

use std::{fs, path::Path, sync::Arc};

use instep_disk::{RealDisk, SimDisk};
use instep_model::Heads;
use instep_store::{
    Config, Error, NodeLog, Side, StoreOf,
    device::{ContentFiles, Store},
    verify,
};

use crate::{age, node::fill, world::*};

/// Writes what the fixture of `layout` holds.
fn write_sample(layout: &str, disk: &SimDisk) -> Model {
    if layout == "node" {
        let mut store = node(disk, 4 << 10);
        fill(&mut store, 12, 3);
        return Model::read(&store);
    }
    let mut store = device(disk, 4 << 10);
    for number in 0..20 {
        hold(&mut store, &root(&ty("order"), number % 6), &format!("step {number}")).unwrap();
        store.insert(&root(&ty("photo"), number), Heads::from_iter([head(number)[0], head(7)[0]])).unwrap();
        store.put_meta(&[number as u8 % 3], b"cursor").unwrap();
        store.commit_durably().unwrap();
        store.run_jobs();
    }
    Model::read(&store)
}

pub fn fixture_dir(format: u8, layout: &str) -> std::path::PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/format-{format}")).join(layout)
}

pub fn load(from: &Path, path: &str, disk: &SimDisk) {
    if from.is_file() {
        return disk.shared().replace(path, &fs::read(from).unwrap()).unwrap();
    }
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        load(&entry.path(), &format!("{path}/{}", entry.file_name().display()), disk);
    }
}

#[test]
fn stores_of_every_format_open() {
    for (format, layout) in [(1, "node"), (1, "device"), (2, "device"), (3, "device"), (4, "device"), (5, "device")] {
        let disk = SimDisk::new(0);
        load(&fixture_dir(format, layout), "store", &disk);
        let read =
            if layout == "node" { Model::read(&node(&disk, 4 << 10)) } else { Model::read(&device(&disk, 4 << 10)) };
        assert_eq!(read, write_sample(layout, &SimDisk::new(0)));
        assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problems, [""; 0]);
    }
}

#[test]
fn a_devices_history_goes_on_from_the_records_of_an_earlier_format() {
    let (disk, root) = (SimDisk::new(0), root(&ty("order"), 0));
    load(&fixture_dir(5, "device"), "store", &disk);
    let mut store = device(&disk, 4 << 10);
    let mut held = Model::read(&store).trees[&(root.ty.clone(), root.id())].held.clone();
    held.push(hold(&mut store, &root, "a new step").unwrap());
    store.commit_durably().unwrap();
    drop(store);
    assert_eq!(disk.shared().list("store/index-1/commits").unwrap(), ["0000000000"]);
    assert_eq!(Model::read(&device(&disk, 4 << 10)).trees[&(root.ty.clone(), root.id())].held, held);
}

#[test]
fn one_commit_lets_a_device_of_any_format_get_over_the_loss_of_its_small_files() {
    for (format, flushes) in (1..=5).flat_map(|format| [(format, false), (format, true)]) {
        let disk = SimDisk::new(0);
        load(&fixture_dir(format, "device"), "store", &disk);
        let mut store = device(&disk, 1 << 20);
        flushes.then(|| store.flush_next());
        store.put_meta(b"unsaved", b"write").and_then(|()| store.commit_durably()).unwrap();
        let model = Model::read(&store);
        drop(store);
        assert_eq!(repair_without_small_files(&disk).unwrap().len(), 2);
        assert_eq!(Model::read(&device(&disk, 1 << 20)), model);
    }
}

#[test]
fn without_one_its_metadata_is_still_read_from_its_runs_and_commits() {
    for (format, lost) in (1..=4).flat_map(|format| [(format, "store/format"), (format, "store/index-1/checkpoint")]) {
        let disk = SimDisk::new(0);
        load(&fixture_dir(format, "device"), "store", &disk);
        let store = device(&disk.snapshot(), 1 << 20);
        let meta = store.scan_meta(&[], &[]).map(Result::unwrap).collect();
        assert_eq!(instep_store::read_unchecked_meta(&disk.shared()).unwrap(), None);
        disk.shared().remove(lost).unwrap();
        assert_eq!(instep_store::read_unchecked_meta(&disk.shared()).unwrap(), Some(meta));
    }
}

/// These fixtures have one tree of 600 changes in a row, and one of 40 heads.
#[test]
fn long_histories_of_earlier_formats_are_indexed_by_an_upgrade_that_may_be_cut_short_anywhere() {
    fn check<S: Either>(format: u8, layout: &str) {
        let [board, poll] = [0, 1].map(|number| root(&ty("board"), number));
        let (row, forks) = (age::changes(&board, 601, true), age::changes(&poll, 42, false));
        for writes in 0.. {
            let disk = SimDisk::new(writes);
            load(&fixture_dir(format, layout), "store", &disk);
            disk.crash_after(writes);
            drop(StoreOf::<S>::open(disk.shared(), Config { overlay_bytes: 16 << 10, ..usual::<S>() }));
            let was_cut_short = disk.has_crashed();
            disk.power_loss();

            let mut store = age::open::<S>(&disk);
            age::assert_quick_to_search(&disk, &store, &board, &row[..600]);
            age::add_all(&mut store, &board, &row[600..], 1);
            age::add_all(&mut store, &poll, &forks[41..], 1);
            drop(store);
            let trees = Model::read(&age::open::<S>(&disk)).trees;
            let [board, poll] = [&board, &poll].map(|root| &trees[&(root.ty.clone(), root.id())]);
            assert!(board.held == row && poll.held == forks && poll.known.len() == 41);
            assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problems, [""; 0]);
            if !was_cut_short {
                assert!(writes > 10);
                break;
            }
        }
    }
    check::<NodeLog>(1, "aged-node");
    check::<ContentFiles>(2, "aged-device");
}

#[test]
fn an_upgrade_that_does_not_fit_leaves_no_commit_that_holds_up_later_ones() {
    for free_bytes in (0..16).map(|kib| kib << 10) {
        let disk = SimDisk::new(0);
        load(&fixture_dir(2, "aged-device"), "store", &disk);
        disk.set_capacity(Some(disk.used_bytes() + free_bytes));
        let store = device(&disk, 1 << 20);
        assert_eq!(store.synced(), store.committed(), "with {free_bytes} bytes free");
    }
}

/// The fixture has three trees of three changes. The second has a tombstone in the middle, and the third ends with one.
#[test]
fn tombstones_of_an_earlier_format_are_known_before_and_after_the_upgrade() {
    let disk = SimDisk::new(0);
    load(&fixture_dir(2, "deleted"), "store", &disk);
    for capacity in [Some(disk.used_bytes()), None, None] {
        disk.set_capacity(capacity);
        let store = age::open::<ContentFiles>(&disk);
        let deleted = [0, 1, 2].map(|number| {
            let root = root(&ty("board"), number);
            store.is_deleted(SPACE, &root.ty, root.id(), &age::stub(&store, &root).held).unwrap()
        });
        assert_eq!(deleted, [false, true, true]);
        assert_eq!(stored_format(&disk), if capacity.is_some() { 2 } else { 6 });
    }
}

fn stored_format(disk: &SimDisk) -> u8 {
    disk.shared().read("store/format").unwrap().unwrap()[8]
}

#[test]
fn a_device_of_format_1_is_marked_with_this_format_before_its_first_commit_and_mixes_both_forms() {
    let (disk, photo) = (SimDisk::new(0), ty("photo"));
    load(&fixture_dir(1, "device"), "store", &disk);
    disk.set_capacity(Some(disk.used_bytes()));
    for (format, numbers) in [(1, 10..40), (6, 30..300)] {
        let mut store = device(&disk, 4 << 10);
        assert_eq!(stored_format(&disk), format);
        disk.set_capacity(None);
        store.remove(SPACE, &photo, root(&photo, format.into()).id()).unwrap();
        for number in numbers {
            store.insert(&root(&photo, number), head(1)).unwrap();
            store.commit_durably().unwrap();
            store.run_jobs();
        }
        let model = Model::read(&store);
        disk.power_loss();
        assert_eq!(stored_format(&disk), 6);
        assert_eq!(Model::read(&device(&disk.snapshot(), 4 << 10)), model);
    }
    disk.set_capacity(None);
    let report = verify(disk.shared(), &mut |_, _, _| None).unwrap();
    assert_eq!((report.trees, report.problem_count), (6 + 298, 0));
}

#[test]
#[ignore = "writes the fixture; run it once for each new format"]
fn write_fixture() {
    let disk = SimDisk::new(0);
    write_sample("device", &disk);
    // The same heads once more, by way of a growing run.
    let (mut store, photo) = (device(&disk, 4 << 10), ty("photo"));
    let root = root(&photo, 7);
    let only_it = (root.id().prefix(), root.id().prefix());
    store.insert(&root, head(0)).and_then(|_| store.put_meta(b"filler", &[0; 4 << 10])).unwrap();
    store.remove_meta(b"filler").and_then(|()| store.commit()).unwrap();
    store.run_jobs();
    let run = write_heads(&mut store, &photo, only_it, 7).unwrap();
    assert!(store.install_heads(&run).unwrap());
    store.commit_durably().unwrap();
    drop(store);
    for (path, _) in disk.files() {
        let to = fixture_dir(5, "device").join(path.strip_prefix("store/").unwrap());
        fs::create_dir_all(to.parent().unwrap()).unwrap();
        fs::write(to, disk.shared().read(&path).unwrap().unwrap()).unwrap();
    }
}

#[test]
fn a_folder_of_another_kind_is_refused_and_left_alone() {
    let disk = SimDisk::new(0);
    assert!(matches!(verify(disk.shared(), &mut |_, _, _| None), Err(Error::Format(_))));
    write_sample("device", &disk);
    fn refusal<S: Side>(disk: &SimDisk) -> String {
        let writes = disk.writes();
        let error = StoreOf::<S>::open(disk.shared(), usual::<S>()).unwrap_err().to_string();
        assert_eq!(disk.writes(), writes);
        error
    }
    assert!(refusal::<NodeLog>(&disk).ends_with("it holds the store of a device"));

    let mut format = disk.shared().read("store/format").unwrap().unwrap()[..32].to_vec();
    format[8] = 7;
    format.extend(xxhash_rust::xxh3::xxh3_64(&format).to_le_bytes());
    disk.shared().replace("store/format", &format.repeat(8)).unwrap();
    assert!(refusal::<ContentFiles>(&disk).ends_with("it has format 7, and this program reads formats 1 to 6"));

    for path in &["store/format", "store/spare-format"] {
        disk.shared().remove(path).unwrap();
    }
    assert!(refusal::<ContentFiles>(&disk).ends_with("store/format is missing"));
}

#[test]
fn a_real_folder_is_open_in_one_place_at_a_time() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Store::open(Arc::new(RealDisk::open(dir.path()).unwrap()), Config::device(1));
    let mut first = open().unwrap();
    hold(&mut first, &root(&ty("order"), 0), "a").unwrap();
    first.commit_durably().unwrap();
    assert!(first.is_new() && matches!(open(), Err(Error::Locked)));
    let model = Model::read(&first);
    drop(first);
    let second = open().unwrap();
    assert!(!second.is_new() && Model::read(&second) == model);
}

#[test]
fn a_backup_of_an_earlier_format_that_is_unpacked_over_an_upgraded_store_is_what_opens() {
    for flushes in [false, true] {
        let disk = SimDisk::new(0);
        load(&fixture_dir(4, "device"), "store", &disk);
        let mut store = device(&disk, if flushes { 4 << 10 } else { 1 << 20 });
        for number in 0..100 {
            store.put_meta(&[number], &[7; 200]).unwrap();
            store.commit_durably().unwrap();
            store.run_jobs();
        }
        drop(store);
        load(&fixture_dir(4, "device"), "store", &disk);
        let mut store = device(&disk, 4 << 10);
        assert_eq!(Model::read(&store), write_sample("device", &SimDisk::new(0)));
        assert!(store.meta(&[99]).unwrap().is_none() && store.take_damage().is_empty());
    }
}
