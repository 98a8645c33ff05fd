//! A node's log, and the index that follows it.

use std::collections::BTreeMap;

use instep_disk::SimDisk;
use instep_model::{Change, Heads, Prefix, Root, TreeId};
use instep_store::{
    Config, Damage, Entry, Error, Foreseen, Found, Half, Harm, Limits, Logged, Result, Store, Stub, Tip, verify,
};

use crate::world::*;

/// Indexes what is durable and not yet indexed, as a node does.
pub fn catch_up(store: &mut Store) -> Result<()> {
    let from = store.meta(b"indexed")?.map_or(0, |bytes| u64::from_le_bytes(bytes.try_into().unwrap()));
    let synced = store.log_synced();
    for record in store.read_log(from).collect::<Result<Vec<_>>>()? {
        if let Entry::Change(logged, _) = &record.entry
            && record.end <= synced
        {
            store.index_change(logged)?;
        }
    }
    store.put_meta(b"indexed", &synced.to_le_bytes())?;
    store.commit()?;
    store.run_jobs();
    Ok(())
}

fn logged_changes(store: &Store) -> Vec<Change> {
    let change = |record: Result<instep_store::Record>| match record.unwrap().entry {
        Entry::Change(logged, body) => Change::new(logged.tree, body).unwrap(),
        other => panic!("{other:?}"),
    };
    store.read_log(0).map(change).collect()
}

/// Logs and indexes `count` changes of each of `trees` trees.
pub fn fill(store: &mut Store, trees: u64, count: usize) -> Vec<(Root, Tip, Vec<Change>)> {
    let mut trees: Vec<_> = (0..trees).map(|number| (root(&ty("order"), number), Tip::default(), Vec::new())).collect();
    for step in 0..count {
        for (number, (root, tip, changes)) in trees.iter_mut().enumerate() {
            let (logged, change) = log(store, root, tip, &format!("<tree {number} step {step}>"));
            *tip = logged.tip;
            changes.push(change);
        }
        sync_log(store);
        catch_up(store).unwrap();
    }
    store.sync().unwrap();
    trees
}

fn problems(disk: &SimDisk) -> u64 {
    verify(disk.shared(), &mut |_, _, _| None).unwrap().problem_count
}

#[test]
fn the_log_is_readable_before_it_is_written_and_indexed_only_after() {
    let (disk, root) = (SimDisk::new(0), root(&ty("order"), 0));
    let mut store = node(&disk, 1 << 20);
    let writes = disk.writes();
    let (first, change) = log(&mut store, &root, &Tip::default(), "a");
    let note_end = store.log_note(b"").unwrap();
    let (second, _) = log(&mut store, &root, &first.tip, "b");
    let entries: Vec<_> = store.read_log(0).map(|record| record.unwrap().entry).collect();
    let uncounted = instep_store::Logged { tip: Tip { length: 0, ..first.tip.clone() }, ..first.clone() };
    assert_eq!(entries[..2], [Entry::Change(uncounted, change.clone().into_body()), Entry::Note(Default::default())]);
    assert_eq!(store.read_log(note_end).next().unwrap().unwrap().end, second.end);
    assert_eq!((first.root.as_ref(), &second.root, first.tag), (Some(&root), &None, 3));
    assert_eq!(history(&store, &root, &second.tip).unwrap().len(), 2);
    assert!(matches!(store.index_change(&first), Err(Error::Invalid(_))));
    assert!(matches!(store.log_change(SPACE, &root.ty, None, &Tip::default(), &change, 0), Err(Error::Invalid(_))));
    assert_eq!(disk.writes(), writes);

    sync_log(&mut store);
    for logged in [&first, &second, &first] {
        store.index_change(logged).unwrap();
    }
    let stub = store.stub(SPACE, &root.ty, root.id()).unwrap().unwrap();
    assert_eq!((stub.created, stub.changed, stub.held), (first.end, second.end, second.tip));
    assert_eq!(store.summary(SPACE, &root.ty).changed, second.end);
}

#[test]
fn what_was_looked_up_ahead_gives_way_to_any_later_change_of_the_index() {
    let disk = SimDisk::new(0);
    let trees = fill(&mut node(&disk, 1 << 10), 100, 2);
    let (root, tip, _) = &trees[50];
    let foresee = |store: &Store| {
        let mut ahead = store.trees_ahead();
        ahead.add(store, SPACE, [(&ty("unknown"), root.id()), (&root.ty, root.id())].into_iter());
        let [None, Some(foreseen)] = <[_; 2]>::try_from(ahead.find()).unwrap() else { panic!() };
        foreseen
    };
    let held = |store: &mut Store, foreseen: Foreseen| {
        let prior = store.prior(SPACE, &root.ty, root.id(), Some(&foreseen)).unwrap();
        store.prime(foreseen);
        assert_eq!(store.stub(SPACE, &root.ty, root.id()).unwrap().unwrap().held, *prior.tip());
        prior.tip().clone()
    };

    let mut store = node(&disk, 1 << 10);
    let [fresh, before_the_change, before_the_flush, before_the_reset] = [(); 4].map(|()| foresee(&store));
    let (other, other_tip, _) = &trees[51];
    assert_eq!(store.prior(SPACE, &other.ty, other.id(), Some(&fresh)).unwrap().tip(), other_tip);
    assert_eq!(held(&mut store, fresh), *tip);
    let (logged, _) = log(&mut store, root, tip, "newer");
    sync_log(&mut store);
    store.index_change(&logged).unwrap();
    assert_eq!(held(&mut store, before_the_change), logged.tip);
    store.put_meta(b"enough for a flush", &[0; 2 << 10]).unwrap();
    store.commit().unwrap();
    store.run_jobs();
    assert_eq!(held(&mut store, before_the_flush), logged.tip);
    store.reset_index().unwrap();
    catch_up(&mut store).unwrap();
    assert_eq!(held(&mut store, before_the_reset), logged.tip);
}

#[test]
fn the_stub_that_a_change_was_placed_by_gives_way_to_any_other_write_of_it() {
    type Meanwhile = fn(&mut Store, &Root, &Logged);
    let cases: [Meanwhile; 5] = [
        |_, _, _| {},
        |store, _, earlier| store.index_change(earlier).unwrap(),
        |store, root, _| {
            let stub = store.stub(SPACE, &root.ty, root.id()).unwrap().unwrap();
            store.update(SPACE, &root.ty, &Stub { created: stub.created + 1, ..stub }).unwrap();
        },
        |store, root, _| store.remove(SPACE, &root.ty, root.id()).unwrap(),
        |store, root, _| {
            store.reset_index().unwrap();
            store.insert(root, Heads::one(root.id().as_change())).unwrap();
        },
    ];
    for (case, meanwhile) in cases.into_iter().enumerate() {
        let mut store = node(&SimDisk::new(0), 1 << 10);
        let (root, tip, _) = &fill(&mut store, 20, 2)[7];
        let prior = store.prior(SPACE, &root.ty, root.id(), None).unwrap();
        let (next, _) = log(&mut store, root, tip, "next");
        let (after, _) = log(&mut store, root, &next.tip, "after");
        sync_log(&mut store);
        meanwhile(&mut store, root, &next);
        let stub = |store: &Store| store.stub(SPACE, &root.ty, root.id()).unwrap();
        let (expected, logged) = (stub(&store), if case == 1 { &after } else { &next });
        store.recall(logged, &prior);
        assert_eq!(stub(&store), expected, "case {case}");
        store.index_change(logged).unwrap();
        assert_eq!(stub(&store).unwrap().held.heads, logged.tip.heads, "case {case}");
    }
}

#[test]
fn a_tree_that_was_placed_as_new_meets_a_twin_that_has_been_indexed_since() {
    for is_flushed in [false, true] {
        let mut store = node(&SimDisk::new(0), 1 << 10);
        fill(&mut store, 3, 1);
        let root = root(&ty("order"), 99);
        let prior = store.prior(SPACE, &root.ty, root.id(), None).unwrap();
        let (logged, _) = log(&mut store, &root, prior.tip(), "first");
        sync_log(&mut store);
        let mut twin = logged.clone();
        twin.tree.0[31] ^= 1;
        store.index_change(&twin).unwrap();
        store.put_meta(b"padding", &vec![0; usize::from(is_flushed) << 11]).unwrap();
        store.commit().unwrap();
        store.run_jobs();
        store.recall(&logged, &prior);
        store.index_change(&logged).unwrap();
        assert_eq!(store.find_prefix(SPACE, &root.ty, root.id().prefix()).unwrap(), Found::Many);
    }
}

#[test]
fn a_crash_at_each_write_in_turn_keeps_what_was_synced() {
    for writes in 0.. {
        let (disk, mut offered, mut synced) = (SimDisk::new(writes), Vec::new(), 0);
        disk.crash_after(writes);
        if let Ok(mut store) = Store::open(disk.shared(), Config { overlay_bytes: 3 << 10, ..Config::node(1) }) {
            let mut tips = BTreeMap::<u64, Tip>::new();
            for number in 0..150 {
                let tip = tips.entry(number % 37).or_default();
                let (logged, change) = log(&mut store, &root(&ty("order"), number % 37), tip, &"x".repeat(400));
                *tip = logged.tip;
                offered.push(change);
                if number % 3 == 2 {
                    sync_log(&mut store);
                    if store.take_job_error().is_some() || catch_up(&mut store).is_err() {
                        break;
                    }
                    synced = offered.len();
                }
            }
        }
        if !disk.has_crashed() {
            assert!(has_merged(&disk), "the workload must reach a merge");
            break;
        }
        disk.power_loss();
        let mut store = node(&disk, 3 << 10);
        let found = logged_changes(&store);
        assert!(found.len() >= synced && found[..] == offered[..found.len()], "crash after {writes} writes");
        catch_up(&mut store).unwrap();
        assert_eq!(Model::read(&store).trees.values().map(|tree| tree.held.len()).sum::<usize>(), found.len());
        drop(store);
        assert_eq!(problems(&disk), 0);
    }
}

#[test]
fn trees_that_share_a_prefix_are_told_apart() {
    for overlay_bytes in [1, 1 << 20] {
        let (disk, order) = (SimDisk::new(0), ty("order"));
        let mut store = node(&disk, overlay_bytes);
        let ids = [1, 2, 3].map(|last| TreeId(std::array::from_fn(|at| if at == 31 { last } else { 9 })));
        let add = |store: &mut Store, id| {
            store.log_change(SPACE, &order, None, &Tip::default(), &change(id, &head(1), "a"), 0).unwrap();
            sync_log(store);
            catch_up(store).unwrap();
        };
        let found = |store: &Store| match store.find_prefix(SPACE, &order, ids[0].prefix()).unwrap() {
            Found::One(stub) => Ok(stub.id),
            other => Err(Box::new(other)),
        };
        add(&mut store, ids[0]);
        assert_eq!((found(&store), store.stub(SPACE, &order, ids[1]).unwrap()), (Ok(ids[0]), None));
        store.remove(SPACE, &order, ids[1]).unwrap();
        assert_eq!(found(&store), Ok(ids[0]));
        store.remove(SPACE, &order, ids[0]).unwrap();
        assert_eq!(found(&store), Err(Found::None.into()));
        for (id, expected) in [(ids[2], Ok(ids[2])), (ids[1], Err(Found::Many.into()))] {
            add(&mut store, id);
            assert_eq!(found(&store), expected);
            store.sync().unwrap();
            drop(store);
            store = node(&disk, overlay_bytes);
            assert_eq!(found(&store), expected);
        }
        assert_eq!(ids.map(|id| store.stub(SPACE, &order, id).unwrap().is_some()), [false, true, true]);
    }
}

#[test]
fn an_idle_node_writes_its_overlay_out_once() {
    let disk = SimDisk::new(0);
    let mut store = node(&disk, 64 << 20);
    store.put_meta(b"bulk", &vec![0; 2 << 20]).unwrap();
    store.commit().unwrap();
    for _ in 0..200 {
        store.scrub(1).unwrap();
        store.run_jobs();
    }
    let runs: Vec<_> = disk.files().into_iter().filter(|(path, _)| path.contains("/meta-")).collect();
    assert!(matches!(runs[..], [(_, bytes)] if bytes > 2 << 20), "{runs:?}");
}

#[test]
fn a_failed_sync_of_the_log_is_tried_again_in_full() {
    for seed in 0..20 {
        let (disk, root) = (SimDisk::new(seed), root(&ty("order"), 0));
        let mut store = node(&disk, 1 << 20);
        let (first, _) = log(&mut store, &root, &Tip::default(), &"a".repeat(3000));
        if seed % 2 == 0 {
            disk.fail_syncs(1)
        } else {
            disk.set_capacity(Some(disk.used_bytes() + 1000))
        }
        sync_log(&mut store);
        assert!(store.take_job_error().is_some() && store.log_synced() == 0);
        disk.set_capacity(None);
        let (second, _) = log(&mut store, &root, &first.tip, "b");
        sync_log(&mut store);
        assert_eq!(store.log_synced(), second.end);
        disk.power_loss();
        assert_eq!(logged_changes(&node(&disk, 1 << 20)).len(), 2);
    }
}

#[test]
fn a_damaged_change_is_never_served_and_the_rest_can_be_read_once_the_log_is_set_apart() {
    for step in 0..3 {
        let disk = SimDisk::new(0);
        let trees = fill(&mut node(&disk, 1 << 20), 5, 3);
        let (root, tip, _) = &trees[2];
        assert_eq!(flip(&disk, "store/log", format!("<tree 2 step {step}>").as_bytes()), 1);
        assert_eq!(problems(&disk), 1);

        let mut store = node(&disk, 1 << 20);
        let damaged: Vec<_> = store.read_log(0).map(|record| record.unwrap().entry == Entry::Damaged).collect();
        assert_eq!(damaged, (0..15).map(|at| at == 5 * step + 2).collect::<Vec<_>>());
        assert!(matches!(history(&store, root, tip), Err(Error::Damaged(_))));
        assert_eq!(store.take_damage(), [Damage::History { space: SPACE, ty: root.ty.clone(), tree: root.id() }]);
        assert_eq!(history(&store, &trees[3].0, &trees[3].1).unwrap(), trees[3].2);

        let records: Vec<_> = store.read_log(0).map(Result::unwrap).collect();
        store.set_apart(&Limits::default()).unwrap();
        drop(store);
        let mut store = node(&disk, 1 << 20);
        assert_eq!((Model::read(&store), store.log_end()), (Model::default(), 0));
        fill(&mut store, 2, 2);
        let old = store.logs_set_apart().unwrap().remove(0);
        assert!(old.read(0).map(Result::unwrap).eq(records));
        old.discard().unwrap();
        assert!(store.logs_set_apart().unwrap().is_empty());
        drop((store, old));
        assert_eq!(problems(&disk), 0);
    }
}

#[test]
fn tries_to_set_a_log_apart_on_a_full_disk_do_not_pile_up() {
    let disk = SimDisk::new(0);
    for count in 1..=2 {
        let mut store = node(&disk, 1 << 20);
        fill(&mut store, 2, 2);
        disk.set_capacity(Some(disk.used_bytes()));
        for _ in 0..5 {
            assert!(store.set_apart(&Limits::default()).is_err());
        }
        disk.set_capacity(None);
        store.set_apart(&Limits::default()).unwrap();
        let folders = disk.shared().list("store").unwrap().into_iter().filter(|name| name.starts_with("set-apart"));
        assert_eq!(folders.count(), count);
    }
    assert_eq!(node(&disk, 1 << 20).logs_set_apart().unwrap().len(), 2);
}

#[test]
fn a_crash_leaves_a_log_in_use_or_set_apart_and_never_a_part_of_each() {
    let limits = Limits { saved: 700, dropped: [(SPACE, 300)].into() };
    for (seed, is_kill) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        for writes in 0.. {
            let disk = SimDisk::new(seed);
            let mut store = node(&disk, 1 << 10);
            fill(&mut store, 5, 3);
            store.sweep_job(0..store.log_end(), true).unwrap().0.run();
            let (model, records) = (Model::read(&store), Vec::from_iter(store.read_log(0).map(Result::unwrap)));
            disk.crash_after(writes);
            let is_decided = store.set_apart(&limits).is_ok();
            drop(store);
            let is_done = Store::open(disk.shared(), Config::node(1)).is_ok() && !disk.has_crashed();
            if is_kill {
                disk.kill()
            } else {
                disk.power_loss()
            }

            let mut store = node(&disk, 1 << 10);
            if store.log_end() > 0 {
                assert!(!is_decided && Model::read(&store) == model && store.logs_set_apart().unwrap().is_empty());
                continue;
            }
            assert_eq!(Model::read(&store), Model::default());
            fill(&mut store, 1, 1);
            disk.power_loss();
            drop(store);
            // Only the parity that has moved with the log can mend this.
            assert_eq!(flip(&disk, "store/set-apart-1/log", b"<tree 2 step 1>"), 1);
            let store = node(&disk, 1 << 10);
            let [old] = &store.logs_set_apart().unwrap()[..] else { panic!("after {writes} writes") };
            assert!(old.limits == limits && old.read(0).map(Result::unwrap).eq(records));
            assert_eq!(logged_changes(&store).len(), 1);
            if is_done {
                break;
            }
        }
    }
}

#[test]
fn a_log_with_a_run_of_bad_bytes_is_read_on_from_the_next_sound_record() {
    let disk = SimDisk::new(0);
    fill(&mut node(&disk, 1 << 20), 10, 3);
    disk.shared().open("store/log/00000000").unwrap().write_at(700, &[0; 600]).unwrap();
    disk.shared().remove_dir("store/index-1").unwrap();
    let entries: Vec<_> = node(&disk, 1 << 20).read_log(0).map(|record| record.unwrap().entry).collect();
    let changes = entries.iter().filter(|entry| matches!(entry, Entry::Change(..))).count();
    assert!((26..30).contains(&changes) && entries.contains(&Entry::Damaged), "{changes}");
}

#[test]
fn an_index_that_is_ahead_of_its_log_starts_afresh() {
    let disk = SimDisk::new(0);
    let trees = fill(&mut node(&disk, 1 << 10), 4, 2);
    disk.shared().open("store/log/00000000").unwrap().truncate(trees[0].1.last.unwrap() + 5).unwrap();
    let mut store = node(&disk, 1 << 10);
    assert_eq!((Model::read(&store), Some(store.log_end())), (Model::default(), trees[0].1.last));
    catch_up(&mut store).unwrap();
    assert!(Model::read(&store).trees.values().map(|tree| tree.held.len()).eq([1; 4]));
}

#[test]
fn a_harmed_index_is_mended_from_the_log() {
    for half in [Half::Stub, Half::SkipRecord] {
        for harm in [Harm::Remove, Harm::Garble] {
            let mut store = node(&SimDisk::new(0), 8 << 10);
            let trees = fill(&mut store, 100, 2);
            let sound = Model::read(&store);
            store.harm(SPACE, &ty("order"), &[trees[3].0.id(), trees[50].0.id()], half, harm).unwrap();
            scrub_all(&mut store);
            assert_eq!(store.take_damage().contains(&Damage::Index), half == Half::Stub);
            if half == Half::Stub {
                store.reset_index().unwrap();
                catch_up(&mut store).unwrap();
            }
            assert_eq!(Model::read(&store), sound);
            assert!(!store.needs_scrub());
        }
    }
}

#[test]
fn a_damaged_block_on_a_node_is_an_error_and_never_an_absence() {
    let disk = SimDisk::new(0);
    let mut store = node(&disk, 8 << 10);
    let trees = fill(&mut store, 300, 1);
    let (sound, id) = (Model::read(&store), trees[7].0.id());
    drop(store);
    assert_eq!(flip(&disk, "store/index-1/stubs", &id.0[8..]), 1);
    let mut store = node(&disk, 8 << 10);
    assert!(matches!(store.stub(SPACE, &ty("order"), id), Err(Error::Damaged(_))));
    assert!(store.scan(SPACE, &ty("order"), Prefix::MIN).last().unwrap().is_err());
    assert_eq!(store.take_damage(), [Damage::Index]);
    store.reset_index().unwrap();
    catch_up(&mut store).unwrap();
    assert_eq!(Model::read(&store), sound);
}
