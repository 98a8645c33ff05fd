//! Packs: the bytes for a change, and the speed of packing and of reading, for several sizes of block.

use std::{fs, path::Path, sync::Arc};

use instep_disk::RealDisk;
use instep_model::{Body, Change, DeviceId, Heads, Kind, Payload, Root, Signature, SpaceId, TypeName};
use instep_store::{Config, Entry, Packed, Store, Tip};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::meter::{folder_mb, measure};

const PAYLOAD_BYTES: usize = 250;
const TYPES: usize = 6;
/// One change in so many starts an object.
const MEAN_HISTORY: u32 = 8;
const READ_HISTORIES: usize = 5000;

/// JSON with a few terse fields, an id, and prose from a vocabulary of 4,000 words, some of which are far more common.
fn made_up_patches(count: usize, random: &mut SmallRng) -> Vec<Vec<u8>> {
    let syllables =
        ["ba", "ri", "to", "ne", "sul", "ka", "mer", "in", "do", "les", "cha", "pu", "st", "or", "ve", "ag"];
    let mut word = || String::from_iter((0..random.random_range(1..4)).map(|_| *syllables.choose(random).unwrap()));
    let words = Vec::from_iter((0..4000).map(|_| word()));
    let patch = |number: usize| {
        let (status, reading, id) = (&words[random.random_range(0..6)], random.random::<f32>(), random.random::<u64>());
        let mut text = format!(
            r#"{{"status":"{status}","at":{},"reading":{reading:.3},"site":"{id:x}","note":""#,
            1_790_000_000 + number / 500
        );
        while text.len() < PAYLOAD_BYTES {
            text += &words[4000f64.powf(random.random()) as usize - 1];
            text.push(' ');
        }
        [&text.as_bytes()[..PAYLOAD_BYTES - 2], br#""}"#].concat()
    };
    (0..count).map(patch).collect()
}

/// Logs and indexes the `payloads`, as changes of objects of which a few are far busier than the rest.
fn fill(store: &mut Store, payloads: &[Vec<u8>], authors: usize) -> Vec<(Root, Tip)> {
    let random = &mut SmallRng::seed_from_u64(2);
    let authors = Vec::from_iter((0..authors).map(|_| DeviceId(random.random())));
    let types = Vec::from_iter((0..TYPES).map(|number| TypeName::new(&format!("work_order_{number}")).unwrap()));
    let (tags, mut trees) = ([0, random.random(), random.random()], Vec::<(Root, Tip)>::new());
    for (round, payloads) in payloads.chunks(4096).enumerate() {
        let mut logged = Vec::new();
        for (number, payload) in (round * 4096..).zip(payloads) {
            let author = *authors.choose(random).unwrap();
            let at = if trees.is_empty() || random.random_ratio(1, MEAN_HISTORY) {
                let ty = types.choose(random).unwrap().clone();
                trees.push((Root { space: SpaceId([7; 32]), ty, author, nonce: random.random() }, Tip::default()));
                trees.len() - 1
            } else {
                (trees.len() as f64 * random.random::<f64>().powi(2)) as usize
            };
            let (root, tip) = &mut trees[at];
            let parents = if tip.last.is_some() { tip.heads.clone() } else { Heads::one(root.id().as_change()) };
            let time_ms = 1_790_000_000_000 + 2 * number as u64 + random.random_range(0..200);
            let signature = Signature(std::array::from_fn(|_| random.random()));
            let payload = Payload::Inline(payload.clone().into());
            let body = Body { parents, author, time_ms, kind: Kind::Patch, mark: None, payload, signature };
            let (change, tag) = (Change::new(root.id(), body).unwrap(), *tags.choose(random).unwrap());
            let new = store.log_change(root.space, &root.ty, Some(root), tip, &change, tag).unwrap();
            *tip = new.tip.clone();
            logged.push(new);
        }
        store.log_sync_job().unwrap().run();
        for logged in &logged {
            store.index_change(logged).unwrap();
        }
        store.commit().unwrap();
        store.run_jobs();
    }
    trees
}

/// Reads all of the log, and some histories. Returns a sum of all the ids, to compare.
fn read(store: &Store, trees: &[(Root, Tip)], changes: u64) -> u64 {
    let mut sum = measure("  scan", changes, || {
        let id = |entry| if let Entry::Change(logged, _) = entry { logged.id.0[0].into() } else { panic!("{entry:?}") };
        store.read_log(0).map(|record| -> u64 { id(record.unwrap().entry) }).sum()
    });
    let chosen = Vec::from_iter(trees.choose_multiple(&mut SmallRng::seed_from_u64(3), READ_HISTORIES));
    measure("  read histories, by change", chosen.iter().map(|(_, tip)| tip.length).sum(), || {
        for (root, tip) in chosen {
            let history = store.history(root.space, &root.ty, root.id(), tip);
            sum += history.map(|stored| u64::from(stored.unwrap().change.id().0[1])).sum::<u64>();
        }
    });
    sum
}

fn print_bytes(dir: &Path, changes: u64) {
    let [log, parity, all] =
        ["store/log", "store/parity", "store"].map(|it| folder_mb(&dir.join(it)) * 1e6 / changes as f64);
    println!("  bytes for a change: {:.1} in the log with its parity, {all:.1} in all", log + parity);
}

fn play(dir: &Path, payloads: &[Vec<u8>], authors: usize, pack_block_bytes: usize) {
    println!("{authors} authors, blocks of {} KiB", pack_block_bytes >> 10);
    let open = |config| Store::open(Arc::new(RealDisk::open(dir).unwrap()), config).unwrap();
    let (config, changes) = (Config { pack_block_bytes, ..Config::node(1) }, payloads.len() as u64);
    let mut store = open(config.clone());
    let trees = fill(&mut store, payloads, authors);
    let (job, ticket) = store.sweep_job(0..u64::MAX, true).unwrap();
    job.run();
    assert!(ticket.take().unwrap().unwrap().is_at_end);
    store.flush_next();
    store.note_parity(store.log_end()).and_then(|()| store.sync()).unwrap();
    store.run_jobs();
    print_bytes(dir, changes);
    let (sum, last_bytes) = (read(&store, &trees, changes), store.log_end() - store.closed_log_end());
    drop(store);

    // That closes the last segment.
    let store = open(Config { segment_bytes: last_bytes.min(config.segment_bytes), ..config });
    measure("  pack", changes, || {
        while let (job, ticket) = store.pack_job(0)
            && let () = job.run()
            && ticket.take().unwrap().unwrap() != Packed::Nothing
        {}
    });
    print_bytes(dir, changes);
    assert_eq!(read(&store, &trees, changes), sum);
    drop(store);
    fs::remove_dir_all(dir.join("store")).unwrap();
}

/// `PAYLOADS` in the environment names a file whose lines stand in for the made-up payloads.
pub fn run(dir: &Path, changes: u64) {
    let payloads = match std::env::var("PAYLOADS") {
        Ok(path) => fs::read_to_string(path).unwrap().lines().take(changes as usize).map(Vec::from).collect(),
        Err(_) => made_up_patches(changes as usize, &mut SmallRng::seed_from_u64(1)),
    };
    for (authors, block_kib) in [(1, 4), (1, 16), (1, 32), (1, 64), (1, 256), (5000, 16)] {
        play(dir, &payloads, authors, block_kib << 10);
    }
}
