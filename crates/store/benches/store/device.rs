//! A device that joins a large space, stays in step, catches up and restarts.

use std::{hint::black_box, path::Path, sync::Arc};

use instep_disk::RealDisk;
use instep_model::{Prefix, SetHash};
use instep_store::{Config, Found, Stub, device::Store};

use crate::{
    meter::{drop_cache, folder_mb, in_background, measure},
    trees::{MISSED_UPDATES, TYPES, Trees, UPDATES_PER_S},
};

/// Long enough to include several merges of the whole index.
const IN_STEP_S: u64 = 1200;

fn open(dir: &Path) -> Store {
    Store::open(Arc::new(RealDisk::open(dir).unwrap()), Config::device(1)).unwrap()
}

/// Applies `count` new heads by prefix, sorted within batches of `sorted`, with an fsync after every `UPDATES_PER_S`.
fn update(store: &mut Store, trees: &mut Trees, count: u64, sorted: u64) {
    let (space, mut batch) = (trees.root(0).space, Vec::new());
    for done in 1..=count {
        if batch.is_empty() {
            for _ in 0..sorted {
                let number = trees.pick();
                batch.push((number % TYPES, trees.root(number).id().prefix()));
            }
            batch.sort_unstable_by(|a, b| b.cmp(a));
        }
        let ((ty, prefix), known) = (batch.pop().unwrap(), trees.heads());
        let ty = &trees.types[ty as usize];
        let Found::One(stub) = store.find_prefix(space, ty, prefix).unwrap() else { panic!("a tree is missing") };
        store.update(space, ty, &Stub { known, ..stub }).unwrap();
        if done % UPDATES_PER_S == 0 || done == count {
            store.commit_durably().unwrap();
            in_background(|| store.run_jobs());
        }
    }
}

pub fn run(dir: &Path, count: u64) {
    let (mut store, mut trees) = (open(dir), Trees::new(count, 1));
    let (space, types) = (trees.root(0).space, trees.types.clone());
    let listings: Vec<_> = (0..TYPES).map(|ty| trees.listing(ty)).collect();
    measure("join, in id order", count, || {
        for listing in listings {
            for page in listing.chunks(4000) {
                for &number in page {
                    store.insert(&trees.root(number.into()), trees.heads()).unwrap();
                }
                store.commit().unwrap();
                in_background(|| store.run_jobs());
            }
        }
        store.sync().unwrap();
    });
    println!("on disk: {:.0} MB", folder_mb(dir));
    for _ in 0..3 {
        measure("catch up by prefix", MISSED_UPDATES, || update(&mut store, &mut trees, MISSED_UPDATES, 1));
    }
    let updates = IN_STEP_S * UPDATES_PER_S * count / 3_000_000;
    measure("in step", updates, || update(&mut store, &mut trees, updates, 1));
    println!("on disk: {:.0} MB", folder_mb(dir));
    for _ in 0..3 {
        measure("catch up by prefix", MISSED_UPDATES, || update(&mut store, &mut trees, MISSED_UPDATES, 1));
    }
    // A thousand of each type is about what one frame of the feed holds.
    for sorted in [12_000, 1, 12_000, MISSED_UPDATES] {
        let name = format!("catch up, sorted by {sorted}");
        measure(&name, MISSED_UPDATES, || update(&mut store, &mut trees, MISSED_UPDATES, sorted));
    }
    measure("scan stubs", count, || {
        let stubs =
            types.iter().map(|ty| store.scan(space, ty, Prefix::MIN).map(Result::unwrap).map(black_box).count());
        assert_eq!(stubs.sum::<usize>() as u64, count);
    });
    measure("scan 16 stubs from a prefix", 20_000, || {
        for step in 0..20_000_u64 {
            let from = Prefix(step.wrapping_mul(0x9e37_79b9_7f4a_7c15));
            black_box(store.scan(space, &types[0], from).take(16).count());
        }
    });
    measure("find by id alone", 20_000, || {
        for step in 0..20_000 {
            assert!(store.find(space, trees.root(step * 7919 % count).id()).unwrap().is_some());
        }
    });
    measure("scrub", count, || while !store.scrub(10_000).unwrap() {});
    assert_eq!(store.take_damage(), []);

    let digest = store.space_digest(space);
    for cold in [false, true] {
        drop(store);
        if cold {
            drop_cache(dir);
        }
        store = measure(if cold { "open and read one, cold cache" } else { "open and read one" }, 1, || {
            let store = open(dir);
            assert!(store.find(space, trees.root(count / 2).id()).unwrap().is_some());
            store
        });
        assert_eq!(store.space_digest(space), digest);
    }
    measure("catch up by prefix, cold cache", MISSED_UPDATES, || update(&mut store, &mut trees, MISSED_UPDATES, 1));
    measure("for scale: ids and digests alone", MISSED_UPDATES, || {
        let mut hash = SetHash::default();
        for _ in 0..MISSED_UPDATES {
            let number = trees.pick();
            let id = trees.root(number).id();
            hash.remove(&id, &trees.heads());
            hash.insert(&id, &trees.heads());
        }
        black_box(hash);
    });
}
