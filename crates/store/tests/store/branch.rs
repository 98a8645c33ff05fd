//! Indexing a batch of a node's changes in a branch.

use instep_disk::SimDisk;
use instep_model::{Prefix, Root};
use instep_store::{Error, Logged, Store, Tip, verify};

use crate::{node::fill, world::*};

/// A store with indexed trees, and a durable batch that edits some, makes others, and brings a new type.
fn store_and_batch(disk: &SimDisk) -> (Store, Vec<Logged>) {
    let mut store = node(disk, 4 << 10);
    let old = fill(&mut store, 90, 2).into_iter().step_by(3).map(|(root, tip, _)| (root, tip));
    let new = (90..130).map(|number| (root(&ty(["order", "note"][number as usize % 2]), number), Tip::default()));
    let (mut trees, mut batch): (Vec<(Root, Tip)>, _) = (old.chain(new).collect(), Vec::new());
    for step in 0..3 {
        for (root, tip) in trees.iter_mut().step_by(step + 1) {
            batch.push(log(&mut store, root, tip, &format!("batch {step}")).0);
            tip.clone_from(&batch[batch.len() - 1].tip);
        }
    }
    sync_log(&mut store);
    (store, batch)
}

/// A change of a type that no batch has.
fn index_another(store: &mut Store, number: u64) {
    let (logged, _) = log(store, &root(&ty("other"), number), &Tip::default(), "meanwhile");
    sync_log(store);
    store.index_change(&logged).unwrap();
    store.commit().unwrap();
}

fn contents(store: &Store) -> String {
    let of_type = |(ty, summary)| {
        let stubs = store.scan(SPACE, ty, Prefix::MIN).map(Result::unwrap);
        let entries: Vec<_> = stubs.map(|stub| (store.root(SPACE, ty, stub.id).unwrap(), stub)).collect();
        format!("{ty:?} {summary:?} {:?} {entries:?}", store.digest(SPACE, ty))
    };
    store.types(SPACE).filter(|(_, summary)| summary.trees > 0).map(of_type).collect()
}

#[test]
fn a_graft_gives_what_indexing_one_by_one_does_whenever_flushes_end() {
    let (mut plain, batch) = store_and_batch(&SimDisk::new(0));
    batch.iter().for_each(|logged| plain.index_change(logged).unwrap());
    index_another(&mut plain, 0);
    for (jobs_before, jobs_after) in [(false, false), (false, true), (true, false), (true, true)] {
        let disk = SimDisk::new(0);
        let (mut store, batch) = store_and_batch(&disk);
        let branch = store.branch(batch).unwrap();
        assert!(!store.can_branch());
        index_another(&mut store, 0);
        store.scrub(5).unwrap();
        jobs_before.then(|| store.run_jobs());
        store.graft(branch.grow().unwrap()).unwrap();
        jobs_after.then(|| store.run_jobs());
        assert_eq!(contents(&store), contents(&plain));
        scrub_all(&mut store);
        assert_eq!(store.take_damage(), []);

        store.sync().unwrap();
        disk.power_loss();
        drop(store);
        assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problem_count, 0);
        assert_eq!(contents(&node(&disk, 4 << 10)), contents(&plain));
    }
}

#[test]
fn a_graft_is_refused_once_the_index_has_changed_under_its_branch() {
    let changes: [fn(&mut Store, &[Logged]); 4] = [
        |store, batch| store.index_change(&batch[0]).unwrap(),
        |store, _| store.remove_space(SPACE).unwrap(),
        |store, _| store.reset_index().unwrap(),
        |store, batch| _ = store.branch(batch.to_vec()).unwrap(),
    ];
    for change in changes {
        let (mut store, batch) = store_and_batch(&SimDisk::new(0));
        let branch = store.branch(batch.clone()).unwrap();
        store.run_jobs();
        change(&mut store, &batch);
        store.commit().unwrap();
        let before = contents(&store);
        store.put_meta(b"with the graft", b"").unwrap();
        assert!(matches!(store.graft(branch.grow().unwrap()), Err(Error::Invalid(_))));
        assert_eq!((contents(&store), store.meta(b"with the graft").unwrap()), (before, None));
    }
}
