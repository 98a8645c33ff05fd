//! What a saved change costs one node under three shapes of storage: `cargo run --release -p instep-store --example shapes`.
//!
//! The node takes 9,000 changes a second in rounds of 4 ms, spread by Zipf over its share of 2,000 spaces.

use std::{collections::BTreeMap, time::Duration};

use instep_disk::SimDisk;
use instep_model::{Body, Change, DeviceId, Heads, Kind, Payload, Root, Signature, SpaceId, TreeId, TypeName};
use instep_store::{Config, Logged, Store, Stub, Tip};
use rand::{Rng, SeedableRng, rngs::SmallRng};

const ROUNDS: usize = 15_000;
const ROUND_CHANGES: usize = 36;
const ROUNDS_PER_S: usize = 250;
/// How long the shared log of shape A keeps a change, so how often each busy space's store has to be synced.
const TRUNCATION_ROUNDS: usize = 10 * ROUNDS_PER_S;
const GROUPS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shape {
    /// A: a store for each space, behind a short shared log.
    StorePerSpace,
    /// B: eight groups, each with its own log and index.
    Groups,
    /// One log and one index, as now.
    Shared,
}

fn open(config: Config) -> (SimDisk, Store) {
    let disk = SimDisk::new(0);
    (disk.clone(), Store::open(disk.shared(), config).unwrap())
}

fn cpu() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn change(root: &Root, tip: &Tip) -> Change {
    let parents = if tip.last.is_some() { tip.heads.clone() } else { Heads::one(root.id().as_change()) };
    let (payload, signature) = (Payload::Inline([7; 150].as_slice().into()), Signature([0; 64]));
    Change::new(root.id(), Body { parents, author: root.author, time_ms: 0, kind: Kind::Opaque, payload, signature })
        .unwrap()
}

fn run(shape: Shape, nodes: usize) {
    let spaces = 2000 * 3 / nodes;
    let groups = if shape == Shape::Groups { GROUPS } else { 1 };
    let node = Config { overlay_bytes: (64 << 20) / groups, ..Config::node(1) };
    let mut logs: Vec<_> = (0..groups).map(|_| open(node.clone())).collect();
    let own = Config { overlay_bytes: 1 << 20, ..Config::device(1) };
    let mut stores: Vec<_> = (0..spaces).filter(|_| shape == Shape::StorePerSpace).map(|_| open(own.clone())).collect();
    let types: Vec<_> = (0..12).map(|number| TypeName::new(&format!("type_{number}")).unwrap()).collect();
    let counts =
        |all: &[(SimDisk, Store)]| all.iter().fold((0, 0), |sum, (it, _)| (sum.0 + it.writes(), sum.1 + it.syncs()));
    let (mut random, before, began) = (SmallRng::seed_from_u64(1), (counts(&logs), counts(&stores)), cpu());
    for round in 1..=ROUNDS {
        let (mut logged, mut tips) = (Vec::<(usize, Root, Change, Logged)>::new(), BTreeMap::<TreeId, Tip>::new());
        for _ in 0..ROUND_CHANGES {
            let at = (random.random::<f64>().powi(2) * spaces as f64) as usize;
            let (mut space, object) = (SpaceId([1; 32]), random.random_range(0..1000u128));
            space.0[..8].copy_from_slice(&at.to_le_bytes());
            let ty = types[object as usize % types.len()].clone();
            let root = Root { space, ty, author: DeviceId([2; 32]), nonce: object.to_le_bytes() };
            let index = &stores.get(at).unwrap_or(&logs[at % groups]).1;
            let indexed = || index.stub(space, &root.ty, root.id()).unwrap().unwrap_or_default().held;
            let tip = tips.entry(root.id()).or_insert_with(indexed);
            let change = change(&root, tip);
            let record = logs[at % groups].1.log_change(space, &root.ty, Some(&root), tip, &change, 0).unwrap();
            *tip = record.tip.clone();
            logged.push((at, root, change, record));
        }
        logs.iter_mut().filter_map(|(_, log)| log.log_sync_job()).for_each(|job| job.run());
        for (at, root, change, record) in logged {
            let Some((_, store)) = stores.get_mut(at) else {
                logs[at % groups].1.index_change(&record).unwrap();
                continue;
            };
            let id = store.insert(&root, record.tip.heads).unwrap();
            let Stub { mut held, .. } = store.stub(root.space, &root.ty, id).unwrap().unwrap();
            store.append(root.space, &root.ty, &mut held, &change).unwrap();
            store
                .update(root.space, &root.ty, &Stub { id, known: held.heads.clone(), held, ..Stub::default() })
                .unwrap();
            store.commit().unwrap();
            store.run_jobs();
        }
        for (_, log) in &mut logs {
            log.commit().unwrap();
            log.run_jobs();
            (round % ROUNDS_PER_S == 0).then(|| log.sync().unwrap());
        }
        stores.iter_mut().filter(|_| round % TRUNCATION_ROUNDS == 0).for_each(|(_, store)| store.sync().unwrap());
    }
    let (spent, after, seconds) = (cpu() - began, (counts(&logs), counts(&stores)), (ROUNDS / ROUNDS_PER_S) as u64);
    let syncs = after.0.1 + after.1.1 - before.0.1 - before.1.1;
    let writes = after.0.0 + after.1.0 - before.0.0 - before.1.0 - syncs;
    let files: usize = logs.iter().chain(&stores).map(|(disk, _)| disk.files().len()).sum();
    let each = spent / (ROUNDS * ROUND_CHANGES) as u32;
    println!(
        "{shape:?}, {nodes} nodes: {each:?} a change, {} writes/s, {} fsyncs/s, {files} files",
        writes / seconds,
        syncs / seconds
    );
}

fn main() {
    for nodes in [3, 30] {
        [Shape::StorePerSpace, Shape::Groups, Shape::Shared].into_iter().for_each(|shape| run(shape, nodes));
    }
}
