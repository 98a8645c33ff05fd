//! Deletions in a node's index, and what its readers then omit.

use instep_disk::SimDisk;
use instep_model::{Change, Deletion, Extension, Heads, Kind, Root, TreeId, TypeName};
use instep_rules::Cause;
use instep_store::{Entry, Listed, Logged, Store, Ties, Tip, verify};

use crate::{
    copying::{assert_alike, copy},
    world::*,
};

fn tip(store: &Store, root: &Root) -> Tip {
    store.stub(SPACE, &root.ty, root.id()).unwrap().map(|stub| stub.held).unwrap_or_default()
}

/// Indexes durable changes, in a commit that is not yet durable.
pub fn index(store: &mut Store, changes: &[Logged]) {
    sync_log(store);
    for logged in changes {
        store.index_change(logged).unwrap();
    }
    store.commit().unwrap();
}

/// Logs one batch, with a further change of each of these trees.
pub fn log_batch(store: &mut Store, roots: &[&Root], text: &str) -> Vec<Logged> {
    let log = |(at, root): (usize, &&Root)| {
        let (tip, ties) = (tip(store, root), Ties::within(at, roots.len()));
        let change = change(root.id(), &tip.heads, text);
        store.log_tied_change(SPACE, &root.ty, Some(root), &tip, &change, (0, ties)).unwrap()
    };
    roots.iter().enumerate().map(log).collect()
}

pub fn save_batch(store: &mut Store, roots: &[&Root], text: &str) -> Vec<Logged> {
    let batch = log_batch(store, roots, text);
    index(store, &batch);
    batch
}

pub fn log_purge(store: &mut Store, root: &Root) -> Logged {
    let (tip, purge) = (tip(store, root), Change::purge(&KEY, root).unwrap());
    store.log_change(SPACE, &root.ty, None, &tip, &purge, 0).unwrap()
}

pub fn log_edit(store: &mut Store, extension: &Extension) -> Logged {
    let root = Root::members(SPACE, KEY.id());
    let tip = tip(store, &root);
    let parents = if tip.heads.is_empty() { Heads::one(root.id().as_change()) } else { tip.heads.clone() };
    let change = Change::sign(&KEY, root.id(), parents, 0, Kind::Extension, extension.payload()).unwrap();
    store.log_change(SPACE, &root.ty, Some(&root), &tip, &change, 0).unwrap()
}

pub fn delete_durably(store: &mut Store, deletion: impl FnOnce(&mut Store) -> Logged) -> Logged {
    let logged = deletion(store);
    index(store, std::slice::from_ref(&logged));
    store.sync().unwrap();
    logged
}

pub fn cutoff(ty: &TypeName, end_ms: u64) -> Extension {
    Extension::Expire { ty: ty.clone(), now_ms: end_ms + 1, cutoff_ms: Some(end_ms) }
}

/// The trees of the live changes, batch by batch. It checks that the records tile the log, and that the ties agree.
pub fn live_batches(store: &Store) -> Vec<Vec<TreeId>> {
    let (mut batches, mut next, mut is_open, mut goes_on) = (Vec::<Vec<_>>::new(), 0, false, false);
    for record in store.read_log(0).map(Result::unwrap) {
        assert_eq!(std::mem::replace(&mut next, record.end), record.offset);
        assert!(!is_open || goes_on, "a reader may stop inside a batch");
        goes_on = record.entry.is_in_batch();
        match record.entry {
            Entry::Change(logged, _) => {
                assert_eq!(logged.ties.to_previous, is_open);
                if !is_open {
                    batches.push(Vec::new());
                }
                batches.last_mut().unwrap().push(logged.tree);
                is_open = logged.ties.to_next;
            }
            Entry::Dead { .. } | Entry::Note(_) => {}
            Entry::Damaged => panic!("damage at {}", record.offset),
        }
    }
    assert_eq!((next, is_open, goes_on), (store.log_end(), false, false));
    batches
}

fn assert_sound(disk: &SimDisk) {
    assert_eq!(verify(disk.snapshot().shared(), &mut |_, _, _| None).unwrap().problems, [""; 0]);
}

#[test]
fn a_record_is_omitted_only_once_its_deletion_is_durably_indexed() {
    let (disk, photo) = (SimDisk::new(0), root(&ty("photo"), 0));
    let mut store = node(&disk, 1 << 20);
    save_batch(&mut store, &[&photo], "first");
    let late = change(photo.id(), &tip(&store, &photo).heads, "late");
    let purge = log_purge(&mut store, &photo);
    sync_log(&mut store);
    let state = |store: &Store| (store.is_dead(SPACE, &photo.ty, &late), live_batches(store).len());
    assert_eq!(state(&store), (false, 2));

    store.index_change(&purge).unwrap();
    store.rollback();
    assert_eq!((state(&store), store.deletion_count()), ((false, 2), 0));
    index(&mut store, std::slice::from_ref(&purge));
    let earlier_reader = store.durable_log();
    assert_eq!(state(&store), (true, 2));
    store.sync().unwrap();
    assert_eq!(state(&store), (true, 1));
    assert!(earlier_reader.read(0).all(|record| matches!(record.unwrap().entry, Entry::Change(..))));

    drop(store);
    disk.power_loss();
    let store = node(&disk, 1 << 20);
    assert_eq!(state(&store), (true, 1));
    let (cause, record) = (Cause::Signed(Deletion::Purge(photo.id())), purge.tip.last.unwrap()..purge.end);
    assert_eq!(Vec::from_iter(store.deletions_from(0)), [Listed { space: SPACE, cause, record }]);
}

#[test]
fn a_purge_becomes_all_of_its_history_and_a_late_change_stays_out() {
    let (disk, photos) = (SimDisk::new(0), [0, 1].map(|number| root(&ty("photo"), number)));
    let mut store = node(&disk, 4 << 10);
    for _ in 0..20 {
        save_batch(&mut store, &[&photos[0]], "edit");
    }
    // The second tree is one that this node has never had.
    let mut logged = Vec::from(photos.each_ref().map(|photo| log_purge(&mut store, photo)));
    logged.extend(log_batch(&mut store, &photos.each_ref(), "late"));
    index(&mut store, &logged);
    store.sync().unwrap();
    for photo in &photos {
        let stub = store.stub(SPACE, &photo.ty, photo.id()).unwrap().unwrap();
        assert_eq!(stub.known, Heads::one(photo.id().erased_head()));
        assert_eq!(history(&store, photo, &stub.held).unwrap(), [Change::purge(&KEY, photo).unwrap()]);
        assert_eq!(store.root(SPACE, &photo.ty, photo.id()).unwrap().as_ref(), Some(photo));
    }
    let [first, second] = photos.each_ref().map(Root::id);
    let sums = [(first, first.prefix().0), (second, first.prefix().0.wrapping_add(second.prefix().0))];
    assert_eq!(
        store.with_purges(SPACE, |all| Vec::from_iter(
            (0..all.count()).map(|at| (all.get(at).unwrap().0, all.sum_of_first(at + 1)))
        )),
        sums
    );
    assert_eq!(live_batches(&store), photos.map(|photo| vec![photo.id()]));
    assert_sound(&disk);
}

#[test]
fn a_cutoff_drops_old_periods_with_their_purges_and_a_deleted_space_keeps_its_members() {
    let (disk, members) = (SimDisk::new(0), Root::members(SPACE, KEY.id()).id());
    let mut store = node(&disk, 1 << 20);
    let [old, due, young] = [0, 10, 11].map(|end_ms| root(&ty("scan").in_period(end_ms), 0));
    let other = root(&ty("scan 2"), 0);
    save_batch(&mut store, &[&old, &young, &due, &other], "first");
    delete_durably(&mut store, |store| log_purge(store, &due));
    delete_durably(&mut store, |store| log_edit(store, &cutoff(&ty("scan"), 10)));
    let types = |store: &Store| Vec::from_iter(store.types(SPACE).map(|(ty, _)| ty.clone()));
    assert_eq!(types(&store), [TypeName::members(), young.ty.clone(), other.ty.clone()]);
    assert_eq!(live_batches(&store), [vec![young.id(), other.id()], vec![members]]);

    delete_durably(&mut store, |store| log_edit(store, &Extension::DeleteSpace));
    save_batch(&mut store, &[&root(&ty("new"), 0)], "late");
    assert_eq!((types(&store), live_batches(&store)), (vec![TypeName::members()], vec![vec![members]; 2]));
    assert_sound(&disk);
}

#[test]
fn the_rest_of_a_batch_stays_together_whichever_changes_are_dead_also_in_a_copy() {
    let mut store = node(&SimDisk::new(0), 1 << 20);
    let mut expected = Vec::new();
    for dead in 0..32 {
        let is_dead = |at: u64| dead >> at & 1 == 1;
        let roots = Vec::from_iter((0..5).map(|at| root(&ty(if is_dead(at) { "old" } else { "kept" }), 5 * dead + at)));
        save_batch(&mut store, &Vec::from_iter(&roots), "first");
        let live = Vec::from_iter(roots.iter().filter(|root| root.ty == ty("kept")).map(Root::id));
        expected.extend((!live.is_empty()).then_some(live));
    }
    expected.push(vec![delete_durably(&mut store, |store| log_edit(store, &cutoff(&ty("old"), 0))).tree]);
    assert_eq!(live_batches(&store), expected);

    let mut taker = node(&SimDisk::new(1), 1 << 20);
    copy(&mut store, &mut taker).unwrap();
    assert_alike(&taker, &store);
    assert_eq!(live_batches(&taker), expected);
}

#[test]
fn the_index_frees_what_it_had_of_a_deleted_space_and_of_its_long_histories() {
    let disk = SimDisk::new(0);
    let mut store = node(&disk, 1 << 20);
    let roots = Vec::from_iter((0..100).map(|number| root(&ty("sensor"), number)));
    for _ in 0..300 {
        save_batch(&mut store, &Vec::from_iter(&roots), "");
        store.run_jobs();
    }
    let run_bytes = || {
        let is_run = |path: &str| ["/stubs-", "/roots-", "/changes-"].iter().any(|table| path.contains(table));
        disk.files().into_iter().filter(|(path, _)| is_run(path)).map(|(_, len)| len).sum::<u64>()
    };
    assert!(run_bytes() > 400_000, "{}", run_bytes());
    delete_durably(&mut store, |store| log_edit(store, &Extension::DeleteSpace));
    store.run_jobs();
    assert!(run_bytes() < 10_000, "{:?}", disk.files());
}
