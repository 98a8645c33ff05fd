//! A node's or a device's store with any bytes overwritten. A fuzzing build accepts every checksum, so that the damage
//! reaches the parsers behind them.
#![no_main]

use std::{fs, path::Path, sync::LazyLock};

use instep_disk::SimDisk;
use instep_model::Prefix;
use instep_store::{Config, Side, Store, StoreOf, device, verify};

static FIXTURES: LazyLock<[SimDisk; 3]> = LazyLock::new(|| {
    ["format-1/node", "format-6/node", "format-1/device"].map(|fixture| {
        let disk = SimDisk::new(0);
        load(
            &Path::new(env!("CARGO_MANIFEST_DIR")).join("../crates/store/tests/fixtures").join(fixture),
            "store",
            &disk,
        );
        disk
    })
});

fn load(from: &Path, path: &str, disk: &SimDisk) {
    match fs::read_dir(from) {
        Ok(entries) => {
            for entry in entries.flatten() {
                load(&entry.path(), &format!("{path}/{}", entry.file_name().display()), disk);
            }
        }
        Err(_) => disk.shared().replace(path, &fs::read(from).unwrap()).unwrap(),
    }
}

fn read_all<S: Side>(store: &StoreOf<S>) {
    for (space, ty) in store.spaces().flat_map(|space| store.types(space).map(move |(ty, _)| (space, ty))) {
        for stub in store.scan(space, ty, Prefix::MIN).map_while(Result::ok) {
            let Ok(Some(root)) = store.root(space, ty, stub.id) else { continue };
            assert_eq!(root.id(), stub.id, "a root is served only if it hashes to its tree");
            store.history(space, ty, stub.id, &stub.held).map_while(Result::ok).for_each(drop);
        }
    }
}

/// Reads the log in each way, and packs some of it.
fn read_node(store: &Store) {
    read_all(store);
    store.read_log(0).for_each(drop);
    store.packs().for_each(drop);
    if let Some((job, _)) = store.sweep_job(0..u64::MAX, true) {
        job.run();
    }
    store.pack_job(0).0.run();
    store.repack_job(store.closed_log_end().saturating_sub(1)).0.run();
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u8, u16, Vec<u8>)>)| {
    let (fixture, edits) = input;
    let (disk, is_device) = (FIXTURES[usize::from(fixture % 3)].snapshot(), fixture % 3 == 2);
    // Nearly all of a small pack is parity, which no parser reads while every checksum passes.
    let mut files = disk.files();
    let packs = Vec::from_iter(files.iter().filter(|(path, _)| path.contains("pack-")).cloned());
    files.extend(packs.into_iter().flat_map(|(path, len)| std::iter::repeat_n((path, len.saturating_sub(33_836)), 8)));
    for (file, offset, bytes) in edits {
        let (path, len) = &files[usize::from(file) % files.len()];
        disk.shared().open(path).unwrap().write_at(u64::from(offset) % (*len).max(1), &bytes).unwrap();
    }
    if is_device {
        device::Store::open(disk.shared(), Config::device(0)).iter().for_each(read_all);
    } else {
        Store::open(disk.shared(), Config::node(0)).iter().for_each(read_node);
    }
    let _ = verify(disk.shared(), &mut |_, _, _| None);
});
