//! A node that logs and indexes changes, ships its log and restarts.

use std::{collections::BTreeMap, path::Path, process::Command, sync::Arc};

use instep_disk::RealDisk;
use instep_model::{Body, Change, Heads, Kind, Payload, Signature, SpaceId, TreeId};
use instep_store::{Config, Entry, Fit, Pace, Store, Tally, Tip};

use crate::{
    meter::{folder_mb, in_background, measure, resident_mb},
    trees::Trees,
};

/// The changes under one fsync.
const GROUP: usize = 1000;
/// The part that [`run`] starts as a process of its own.
pub const RESTART: &str = "restart";
const PAYLOAD: [u8; 150] = [7; 150];

fn open(dir: &Path) -> Store {
    Store::open(Arc::new(RealDisk::open(dir).unwrap()), Config::node(1)).unwrap()
}

/// Makes, logs, syncs and indexes one change of each of the trees that `pick` gives. Nothing is signed.
fn save(store: &mut Store, trees: &mut Trees, count: u64, mut pick: impl FnMut(&mut Trees, u64) -> u64) {
    let (mut tips, mut group) = (BTreeMap::<TreeId, Tip>::new(), Vec::new());
    for done in 0..count {
        let number = pick(trees, done);
        let root = trees.root(number);
        let (id, indexed) = (root.id(), |id| store.stub(root.space, &root.ty, id).unwrap().unwrap_or_default().held);
        let tip = tips.entry(id).or_insert_with(|| indexed(id));
        let parents = if tip.last.is_some() { tip.heads.clone() } else { Heads::one(id.as_change()) };
        let (payload, signature) = (Payload::Inline(PAYLOAD.as_slice().into()), Signature([0; 64]));
        let body =
            Body { parents, author: root.author, time_ms: done, kind: Kind::Opaque, mark: None, payload, signature };
        let change = Change::new(id, body).unwrap();
        assert_eq!(store.fit(root.space, &root.ty, tip, &change).unwrap(), Fit::New);
        let logged = store.log_change(root.space, &root.ty, Some(&root), tip, &change, 0).unwrap();
        *tip = logged.tip.clone();
        group.push(logged);
        if group.len() == GROUP || done + 1 == count {
            in_background(|| store.log_sync_job().unwrap().run());
            for logged in group.drain(..) {
                store.index_change(&logged).unwrap();
            }
            tips.clear();
            store.commit().unwrap();
            in_background(|| store.run_jobs());
        }
    }
}

/// What an owner that is far behind, or wiped, spends on its digest if it is sent every head.
fn add_up_heads(name: &str, store: &Store, space: SpaceId, mut tally: Tally) {
    let (mut export, mut pieces) = (store.export_heads(0, [0; 2]), Vec::new());
    export.add_heads_of(store, space);
    loop {
        let mut jobs = Vec::new();
        let pace = Pace { job_bytes: 1 << 30, reads_records: false };
        export.advance(store, |_| store.log_end(), pace, &mut jobs).unwrap();
        pieces.extend(std::iter::from_fn(|| export.next_piece(false)));
        if jobs.is_empty() {
            break;
        }
        for job in jobs {
            job.run();
        }
    }
    let count = store.types(space).map(|(_, summary)| summary.trees).sum();
    let shown = measure(name, count, || pieces.iter().flat_map(|piece| tally.take(&piece[2..]).unwrap()).last());
    assert_eq!(shown.unwrap().digest, store.space_digest(space));
}

pub fn run(dir: &Path, spaces: u64, count: u64) {
    let idle_steps = if spaces > 1 { 100 } else { 0 };
    let (mut store, mut trees) = (open(dir), Trees::new(count, spaces));
    measure("save first changes", count, || save(&mut store, &mut trees, count, |_, done| done));
    let space = trees.root(0).space;
    let mut far_behind = Tally::default();
    far_behind.start_from(store.baseline(space).unwrap());
    measure("save later changes", count, || save(&mut store, &mut trees, count, |trees, _| trees.pick()));
    println!("on disk: {:.0} MB, of which the log is {} MB", folder_mb(dir), store.log_end() / 1_000_000);
    measure("read the log", 2 * count, || {
        let changes = store.read_log(0).filter(|record| matches!(record.as_ref().unwrap().entry, Entry::Change(..)));
        assert_eq!(changes.count() as u64, 2 * count);
    });
    for (name, tally) in [("add up heads over the own", far_behind), ("add up heads from nothing", Tally::default())] {
        add_up_heads(name, &store, space, tally);
    }
    let ty = trees.root(0).ty;
    measure("read a type's histories", store.summary(space, &ty).trees, || {
        for stub in store.scan(space, &ty, Default::default()).map(Result::unwrap) {
            assert!(
                !store
                    .changes_after(space, &ty, stub.id, &stub.held, &Default::default(), usize::MAX)
                    .unwrap()
                    .changes
                    .is_empty()
            );
        }
    });
    // An idle node goes on scrubbing.
    for _ in 0..idle_steps {
        store.scrub(100).unwrap();
        store.run_jobs();
    }
    store.sync().unwrap();
    let digest = store.space_digest(space);
    drop(store);
    let restarted = Command::new(std::env::current_exe().unwrap()).arg(RESTART).arg(dir).status();
    assert!(restarted.unwrap().success());
    let store = open(dir);
    assert_eq!((store.space_digest(space), store.spaces().count() as u64), (digest, spaces));
}

/// Opens the store in a process that has done nothing else, so that its memory is the store's.
pub fn restart(dir: &Path) {
    let before = resident_mb();
    let store = measure("restart", 1, || open(dir));
    let (added, spaces) = (resident_mb() - before, store.spaces().count());
    println!("resident, replayed overlay included: {added:.1} MB, {:.1} KB a space", added * 1024.0 / spaces as f64);
}
