//! A volume on the simulated disk, against a model of what its files should hold.

use std::{collections::BTreeMap, io, sync::Arc};

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::{Volume, blocks::BLOCK_BYTES};
use crate::{Disk, File, SimDisk};

const BLOCK: usize = BLOCK_BYTES as usize;

type Files = BTreeMap<String, Vec<u8>>;

/// A file whose growth counts against the quota even if nothing is written, as in a browser.
#[derive(Debug)]
struct Dense(Arc<dyn File>);

impl File for Dense {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn len(&self) -> io::Result<u64> {
        self.0.len()
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        if len > self.0.len()? { self.0.write_at(len - 1, &[0]) } else { self.0.truncate(len) }
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

fn open(disk: &SimDisk) -> io::Result<Volume> {
    let [data, even, odd] = ["data", "even", "odd"].map(|name| disk.open_or_create(name));
    disk.sync_dir("")?;
    Volume::open(data?, [even?, odd?], || u64::MAX)
}

fn files_of(volume: &Volume) -> Files {
    let read = |name| format!("folder/{name}");
    let names = volume.list("folder").unwrap().into_iter().map(read);
    names.map(|name| (name.clone(), volume.read(&name).unwrap().unwrap())).collect()
}

fn tidy(volume: &Volume) {
    while volume.is_untidy() {
        volume.tidy().unwrap();
    }
}

/// Does something to the model, and then to the volume. Each write has a byte of its own, so that stale bytes show.
fn step(volume: &Volume, model: &mut Files, random: &mut StdRng, byte: u8) -> io::Result<()> {
    // Long names soon fill the journal.
    let mut name = || format!("folder/{}{}", random.random_range(0..4), "x".repeat(2000));
    let (name, other) = (name(), name());
    let (offset, len) = (random.random_range(0..4 * BLOCK), random.random_range(1..3 * BLOCK));
    let Some(bytes) = model.get_mut(&name) else {
        model.insert(name.clone(), Vec::new());
        return volume.create(&name).map(drop);
    };
    match random.random_range(0..10) {
        0 => {
            model.remove(&name);
            volume.remove(&name)
        }
        1 => {
            let bytes = model.remove(&name).unwrap();
            model.insert(other.clone(), bytes);
            volume.rename(&name, &other)
        }
        2 => {
            bytes.resize(offset, 0);
            volume.open(&name)?.truncate(offset as u64)
        }
        3 => volume.tidy(),
        _ => {
            bytes.resize(bytes.len().max(offset + len), 0);
            bytes[offset..][..len].fill(byte);
            volume.open(&name)?.write_at(offset as u64, &vec![byte; len])
        }
    }
}

/// Each byte has to be as one of the `states` since the last sync has it, in any file, since that may have been renamed.
fn assert_among(found: &Files, states: &[Files], seed: u64) {
    let has_shape = |state: &Files| {
        state.len() == found.len()
            && state.iter().zip(found).all(|(one, other)| (one.0, one.1.len()) == (other.0, other.1.len()))
    };
    assert!(states.iter().any(has_shape), "seed {seed}");
    if let [only] = states {
        assert!(found == only, "seed {seed}");
    }
    let versions = Vec::from_iter(states.iter().flat_map(Files::values));
    for bytes in found.values() {
        for (at, byte) in bytes.iter().enumerate().step_by(251) {
            assert!(versions.iter().any(|version| version.get(at) == Some(byte)), "seed {seed}, byte {at}");
        }
    }
}

#[test]
fn files_outlast_kills_and_power_cuts_as_they_were_synced() {
    for seed in 0..40 {
        let (disk, mut random) = (SimDisk::new(seed), StdRng::seed_from_u64(seed));
        let (mut states, mut byte) = (vec![Files::new()], 0u8);
        for _ in 0..8 {
            let volume = open(&disk).unwrap();
            let mut model = files_of(&volume);
            assert_among(&model, &states, seed);
            // A kill leaves what was overwritten unsynced.
            disk.open("data").unwrap().sync().unwrap();
            states = vec![model.clone()];
            disk.crash_after(random.random_range(1..80));
            while !disk.has_crashed() {
                byte = byte % 255 + 1;
                let done = step(&volume, &mut model, &mut random, byte);
                states.push(model.clone());
                if done.is_ok() && random.random_ratio(1, 3) && volume.sync_dir("").is_ok() {
                    states = vec![model.clone()];
                    assert!(disk.has_crashed() || files_of(&volume) == model, "seed {seed}");
                }
            }
            if random.random() { disk.power_loss() } else { disk.kill() }
        }
    }
}

#[test]
fn tidying_leaves_nothing_of_what_was_removed_or_cut_off() {
    let disk = SimDisk::new(1);
    let volume = open(&disk).unwrap();
    let (secret, kept) = (volume.create("secret").unwrap(), volume.create("kept").unwrap());
    for at in 0..300 {
        secret.write_at(at * BLOCK_BYTES, &[7; BLOCK]).unwrap();
        kept.write_at(at * BLOCK_BYTES, &[1; BLOCK]).unwrap();
    }
    kept.write_at(300 * BLOCK_BYTES - 100, &[7; 100]).unwrap();
    kept.truncate(300 * BLOCK_BYTES - 100).unwrap();
    volume.remove("secret").unwrap();
    tidy(&volume);
    let mut last = [0];
    secret.read_at(300 * BLOCK_BYTES - 1, &mut last).unwrap();
    assert_eq!(last, [7], "an open file stays");
    drop(secret);
    tidy(&volume);
    assert_eq!(disk.open("data").unwrap().len().unwrap(), 300 * BLOCK_BYTES);
    assert!(!disk.any_durable(|name, bytes| name == "data" && bytes.contains(&7)));
    disk.lose_unsynced();
    assert!(open(&disk).unwrap().read("kept").unwrap() == Some(vec![1; 300 * BLOCK - 100]));
}

#[test]
fn a_full_volume_takes_removals_and_then_writes() {
    let disk = SimDisk::new(1);
    disk.set_quota(1 << 20);
    let [data, even, odd] = ["data", "even", "odd"].map(|name| Arc::new(Dense(disk.create(name).unwrap())));
    disk.sync_dir("").unwrap();
    let volume = Volume::open(data, [even, odd], || u64::MAX).unwrap();
    let put = |name: &str| volume.create(name)?.write_at(0, &[1; BLOCK]).and_then(|()| volume.sync_dir(""));
    let full = (0..100).find_map(|count| put(&count.to_string()).err()).unwrap();
    assert_eq!(full.kind(), io::ErrorKind::StorageFull);
    for _ in 0..5000 {
        volume.remove("0").unwrap();
        put("0").unwrap();
    }
    disk.lose_unsynced();
    assert!(open(&disk).unwrap().read("0").unwrap() == Some(vec![1; BLOCK]));
}

#[test]
fn no_file_is_told_of_a_sync_after_one_has_failed() {
    let disk = SimDisk::new(1);
    let volume = open(&disk).unwrap();
    let files = ["one", "other"].map(|name| volume.create(name).unwrap());
    files.iter().for_each(|file| file.write_at(0, b"bytes").unwrap());
    disk.fail_syncs(1);
    assert!(files.iter().all(|file| file.sync().is_err()));
}

#[test]
fn data_without_its_journal_is_not_taken_for_a_new_volume() {
    let disk = SimDisk::new(1);
    open(&disk).unwrap().replace("file", b"bytes").unwrap();
    disk.flip_byte("odd", 0);
    assert_eq!(open(&disk).unwrap_err().kind(), io::ErrorKind::InvalidData);
}
