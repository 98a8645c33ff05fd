//! Indexing a node's types on different threads.

use std::{collections::BTreeMap, thread};

use instep_disk::SimDisk;
use instep_model::{Digest, Root};
use instep_store::{Logged, SHARDS, Store, Stub, Summary, Tip, verify};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::world::*;

const TYPES: u64 = 12;
const OVERLAY_BYTES: usize = 16 << 10;

type Contents = Vec<(Summary, Digest, Vec<(Stub, Root)>)>;

/// All that the index says. A long history's edition is a matter of chance.
fn contents(store: &Store) -> Contents {
    let of_type = |(ty, summary)| {
        let mut stubs = rooted_stubs(store, ty);
        for (Stub { held, .. }, _) in &mut stubs {
            held.edition = held.edition.and(1.try_into().ok());
        }
        (summary, store.digest(SPACE, ty), stubs)
    };
    store.types(SPACE).map(of_type).collect()
}

fn index_in_shards(store: &mut Store, changes: &[Logged]) {
    let numbers: Vec<_> = changes.iter().map(|logged| store.shard_of(SPACE, &logged.ty).unwrap()).collect();
    let last = changes.last().unwrap();
    let changed = |store: &Store| store.stub(SPACE, &last.ty, last.tree).unwrap().map(|stub| stub.changed);
    assert!(changed(store) < Some(last.end));
    let mut shards: Vec<_> = (0..SHARDS as u8).map(|number| store.lend(number)).collect();
    thread::scope(|scope| {
        for (number, shard) in (0..).zip(&mut shards) {
            let own = changes.iter().zip(&numbers).filter(move |(_, of)| **of == number).map(|(logged, _)| logged);
            let lender = &*store;
            scope.spawn(move || {
                let store = shard.store_for(lender, own.clone()).unwrap();
                for logged in own {
                    store.index_change(logged).unwrap();
                }
            });
        }
    });
    for shard in shards {
        store.take_back(shard);
    }
    assert_eq!(changed(store), Some(last.end), "the stub from before is still cached");
}

/// The trees are new, cold, long and crowded, and there are flushes, merges, rollbacks and restarts in between.
#[test]
fn shards_index_what_one_thread_does() {
    let (disks, random) = ([0, 0].map(SimDisk::new), &mut SmallRng::seed_from_u64(1));
    let [mut alone, mut shared] = disks.each_ref().map(|disk| node(disk, OVERLAY_BYTES));
    let mut trees = BTreeMap::<(u64, u64), (Tip, Vec<_>)>::new();
    for round in 0..60 {
        let mut changes = Vec::new();
        for step in 0..5 * TYPES {
            let (kind, number) = (step % TYPES, random.random_range(0..4) * random.random_range(0..10));
            let (root, (tip, ids)) = (root(&ty(&format!("t{kind}")), number), trees.entry((kind, number)).or_default());
            let parents = if kind % 3 == 0 { &ids[..ids.len().min(1)] } else { &tip.heads[..] };
            let change = change(root.id(), parents, &format!("{round} {step}"));
            let [logged, _] = [&mut alone, &mut shared]
                .map(|it| it.log_change(SPACE, &root.ty, Some(&root), tip, &change, 0).unwrap());
            *tip = logged.tip.clone();
            ids.push(change.id());
            changes.push(logged);
        }
        [&mut alone, &mut shared].into_iter().for_each(sync_log);
        if round % 7 == 3 {
            index_in_shards(&mut shared, &changes);
            shared.rollback();
            assert_eq!(contents(&shared), contents(&alone), "rolled back in round {round}");
        }
        for logged in &changes {
            alone.index_change(logged).unwrap();
        }
        match round {
            0 => {
                for logged in &changes {
                    shared.index_change(logged).unwrap();
                }
            }
            _ => index_in_shards(&mut shared, &changes),
        }
        for store in [&mut alone, &mut shared] {
            store.commit_durably().unwrap();
            (round % 2 == 0).then(|| store.run_jobs());
        }
        if round % 10 == 9 {
            drop(shared);
            shared = node(&disks[1], OVERLAY_BYTES);
        }
        assert_eq!(contents(&shared), contents(&alone), "round {round}");
    }
    let stubs = || contents(&shared).into_iter().flat_map(|(_, _, stubs)| stubs);
    assert!(stubs().any(|(stub, _)| stub.known.len() > 20) && stubs().any(|(stub, _)| stub.held.edition.is_some()));
    drop(shared);
    assert!(has_merged(&disks[1]) && verify(disks[1].shared(), &mut |_, _, _| None).unwrap().problem_count == 0);
}
