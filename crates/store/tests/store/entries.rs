//! Entries, metadata, commits and jobs on a sound disk.

use instep_disk::{Job, SimDisk};
use instep_model::{ChangeId, Heads, Prefix, SetHash};
use instep_store::{Error, Found, Half, Harm, Result, Stub, Summary, Tip, device::Store};
use rand::Rng;

use crate::world::*;

#[test]
fn random_writes_match_plain_maps_whenever_jobs_run() {
    for seed in 0..12 {
        let (disk, overlay_bytes) = (SimDisk::new(seed), [1 << 10, 20 << 10, 1 << 20][seed as usize % 3]);
        let (mut store, mut model) = (device(&disk, overlay_bytes), Model::default());
        let (mut workload, mut jobs) = (Workload::new(seed, 150), Vec::<Job>::new());
        for step in 0..400 {
            let before = model.clone();
            workload.write(&mut store, &mut model).unwrap();
            if step % 40 == 0 {
                assert_eq!(Model::read(&store), model, "uncommitted writes are readable");
            }
            jobs.extend(std::iter::from_fn(|| store.next_job()));
            if !jobs.is_empty() && workload.random.random() {
                jobs.swap_remove(workload.random.random_range(0..jobs.len())).run();
            }
            if workload.random.random_ratio(1, 10) {
                store.rollback();
                model = before;
            }
            store.commit().unwrap();
            store.scrub(7).unwrap();
            assert_eq!(store.take_damage(), [], "seed {seed}, step {step}");
            assert!(store.take_job_error().is_none());
            if workload.random.random_ratio(1, 60) {
                store.sync().unwrap();
                jobs.clear();
                drop(store);
                store = device(&disk, overlay_bytes);
                assert_eq!(Model::read(&store), model, "seed {seed}, step {step}");
            }
        }
        assert_eq!(Model::read(&store), model, "seed {seed}");
    }
}

#[test]
fn many_trees_scan_from_any_prefix_and_merges_bound_the_disk() {
    let (disk, photo) = (SimDisk::new(0), ty("photo"));
    let mut store = device(&disk, 200 << 10);
    let mut ids = Vec::new();
    for round in 0..4 {
        ids.clear();
        for number in 0..40_000 {
            ids.push(store.insert(&root(&photo, number), head(round)).unwrap());
            if number % 500 == 499 {
                store.commit().unwrap();
                store.run_jobs();
            }
        }
    }
    ids.sort();
    for at in [0, 1, 17_000, 39_999] {
        let scanned = store.scan(SPACE, &photo, ids[at].prefix()).map(|stub| stub.unwrap());
        assert!(scanned.map(|stub| (stub.id, stub.known)).eq(ids[at..].iter().map(|&id| (id, head(3)))));
    }
    for id in &ids {
        assert!(matches!(store.find_prefix(SPACE, &photo, id.prefix()).unwrap(), Found::One(stub) if stub.id == *id));
        assert_eq!(store.find_prefix(SPACE, &photo, Prefix(id.prefix().0 - 1)).unwrap(), Found::None);
    }
    assert_eq!(store.scan(SPACE, &photo, Prefix::MAX).count(), 0);
    let bytes = |table| disk.files().iter().filter(|(path, _)| path.contains(table)).map(|file| file.1).sum::<u64>();
    assert!(bytes("stubs") < 40_000 * 70 * 2, "{:?}", disk.files());

    store.remove_space(SPACE).unwrap();
    store.commit().unwrap();
    store.run_jobs();
    assert!(bytes("stubs") + bytes("roots") < 1000, "{:?}", disk.files());
}

#[test]
fn an_unknown_type_is_empty() {
    let (store, photo) = (device(&SimDisk::new(0), 1 << 20), ty("photo"));
    assert_eq!(store.summary(SPACE, &photo), Summary::default());
    assert_eq!(store.digest(SPACE, &photo), SetHash::default().digest());
    assert_eq!(store.scan(SPACE, &photo, Prefix::MIN).count(), 0);
    assert_eq!(store.find(SPACE, root(&photo, 0).id()).unwrap(), None);
}

#[test]
fn writes_that_do_not_fit_are_refused() {
    let (mut store, photo) = (device(&SimDisk::new(0), 1 << 20), ty("photo"));
    hold(&mut store, &root(&photo, 0), "a").unwrap();
    let before = Model::read(&store);
    let stub = store.stub(SPACE, &photo, root(&photo, 0).id()).unwrap().unwrap();
    for stub in [
        Stub { id: root(&photo, 1).id(), ..stub.clone() },
        Stub { held: Tip { last: None, heads: head(1), ..Tip::default() }, ..stub },
    ] {
        assert!(matches!(store.update(SPACE, &photo, &stub), Err(Error::Invalid(_))));
    }
    assert!(matches!(store.put_meta(&[0; 1025], b""), Err(Error::Invalid(_))));
    assert_eq!(Model::read(&store), before);
}

#[test]
fn metadata_scans_keep_to_their_prefix() {
    let mut store = device(&SimDisk::new(0), 1);
    for (key, len) in [("a", 1), ("b", 0), ("b/1", 100_000), ("b/2", 3), ("c", 1)] {
        store.put_meta(key.as_bytes(), &vec![9; len]).unwrap();
        store.commit().unwrap();
        store.run_jobs();
    }
    let lengths = |store: &Store, from: &str| -> Result<Vec<_>> {
        store.scan_meta(b"b", from.as_bytes()).map(|entry| Ok(entry?.1.len())).collect()
    };
    assert_eq!(lengths(&store, "").unwrap(), [0, 100_000, 3]);
    assert_eq!(lengths(&store, "b/10").unwrap(), [3]);
    assert_eq!(store.meta(b"b/").unwrap(), None);
}

#[test]
fn a_durable_commit_takes_one_fsync_however_many_types_it_has_content_for() {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, 1 << 20);
    store.put_meta(b"first", b"").unwrap();
    store.commit_durably().unwrap();
    let syncs = disk.syncs();
    for name in ["order", "photo", "plan"] {
        hold(&mut store, &root(&ty(name), 0), name).unwrap();
    }
    store.commit_durably().unwrap();
    assert_eq!(disk.syncs(), syncs + 1);
    let model = Model::read(&store);
    disk.lose_unsynced();
    assert_eq!(Model::read(&device(&disk, 1 << 20)), model);
}

#[test]
fn narrowing_writes_little_and_frees_the_content() {
    let (disk, photo) = (SimDisk::new(0), ty("photo"));
    let mut store = device(&disk, 1 << 20);
    for number in 0..1000 {
        hold(&mut store, &root(&photo, number), &"x".repeat(1000)).unwrap();
    }
    store.commit().unwrap();
    let (digest, committed) = (store.digest(SPACE, &photo), store.committed());
    store.narrow(SPACE, &photo, &[root(&photo, 5).id()]).unwrap();
    store.commit().unwrap();
    store.run_jobs();
    assert!(store.committed() - committed < 2000);
    assert_eq!(store.summary(SPACE, &photo), Summary { trees: 1000, present: 1, changed: 0 });
    assert_eq!(store.digest(SPACE, &photo), digest);
    assert!(disk.files().iter().filter(|(path, _)| path.contains("content")).map(|file| file.1).sum::<u64>() < 2000);
    assert_eq!(Model::read(&store).trees.values().map(|tree| tree.held.len()).sum::<usize>(), 1);
}

#[test]
fn a_store_whose_jobs_never_run_refuses_commits_before_it_fills_memory() {
    let mut store = device(&SimDisk::new(0), 1 << 20);
    let put = |store: &mut Store, key: u8| store.put_meta(&[key], &[0; 1 << 20]).and_then(|()| store.commit());
    let refused = (0..100).find(|&key| matches!(put(&mut store, key), Err(Error::Full))).expect("no limit");
    assert!(store.is_backlogged());
    assert_eq!(store.meta(&[refused]).unwrap(), None);
    store.run_jobs();
    put(&mut store, refused).unwrap();
}

#[test]
fn authors_whose_keys_start_alike_keep_their_own_roots() {
    let (disk, photo) = (SimDisk::new(0), ty("photo"));
    let mut store = device(&disk, 1 << 20);
    let mut roots = [root(&photo, 0), root(&photo, 1)];
    roots[1].author.0[31] ^= 1;
    // An author that was stored and rolled back is stored again.
    for root in [&roots[0], &roots[0]] {
        store.insert(root, head(1)).unwrap();
    }
    store.rollback();
    for root in &roots {
        _ = store.insert(root, head(1)).unwrap();
    }
    store.commit_durably().unwrap();
    disk.power_loss();
    let store = device(&disk, 1 << 20);
    assert_eq!(roots.each_ref().map(|root| store.root(SPACE, &photo, root.id()).unwrap().unwrap()), roots);
}

#[test]
fn looking_ahead_changes_no_answer_whatever_happens_before_it_is_used() {
    let mut found = 0;
    for seed in 0..12 {
        let (mut store, mut model) =
            (device(&SimDisk::new(seed), [1 << 10, 8 << 10][seed as usize % 2]), Model::default());
        let (mut workload, mut foreseen) = (Workload::new(seed, 100), Vec::new());
        for _ in 0..150 {
            for (ty, _) in store.types(SPACE) {
                let ids: Vec<_> = (0..100).map(|number| root(ty, number).id()).collect();
                let ahead = store.look_ahead(SPACE, ty).unwrap().find(ids.iter().map(|id| id.prefix()));
                foreseen.extend(ids.into_iter().zip(ahead).filter_map(|(id, ahead)| Some((ty.clone(), id, ahead?))));
            }
            workload.write(&mut store, &mut model).unwrap();
            store.commit().unwrap();
            if workload.random.random() {
                store.run_jobs();
            }
            if workload.random.random_ratio(1, 3) {
                for (ty, id, foreseen) in foreseen.drain(..) {
                    found += u32::from(foreseen.stub().is_some());
                    let stub = store.stub(SPACE, &ty, id).unwrap();
                    store.prime(foreseen);
                    assert_eq!(store.stub(SPACE, &ty, id).unwrap(), stub, "seed {seed}");
                }
            }
        }
    }
    assert!(found > 10_000, "{found}");
}

#[test]
fn looking_ahead_for_many_changes_to_crowded_trees_takes_bounded_memory() {
    let (photo, mut store) = (ty("photo"), device(&SimDisk::new(0), 1));
    let head = |number: u32| ChangeId(std::array::from_fn(|at| number.to_be_bytes()[at % 4]));
    let heads: Heads = (0..30_000).map(head).collect();
    let trees = Vec::from_iter((0..12).map(|number| store.insert(&root(&photo, number), heads.clone()).unwrap()));
    store.commit().unwrap();
    store.run_jobs();
    let found = store.look_ahead(SPACE, &photo).unwrap().find(trees.iter().cycle().take(60).map(|id| id.prefix()));
    // Copies that share their heads give the same slice.
    let stubs = found.iter().flatten().filter_map(|it| it.stub()).inspect(|stub| assert_eq!(stub.known, heads));
    let copies = std::collections::BTreeSet::from_iter(stubs.map(|stub| stub.known.as_ptr()));
    assert!((1..=5).contains(&copies.len()), "{} copies of a megabyte", copies.len());
}

#[test]
fn heads_are_set_from_what_was_foreseen_only_while_that_holds() {
    let (photo, heads) = (ty("photo"), |byte| Heads::one(ChangeId([byte; 32])));
    for is_flushed_between in [false, true] {
        let mut store = device(&SimDisk::new(0), 1);
        let id = store.insert(&root(&photo, 0), heads(1)).unwrap();
        store.commit().unwrap();
        store.run_jobs();
        let foreseen = store.look_ahead(SPACE, &photo).unwrap().find([id.prefix()].into_iter()).remove(0).unwrap();
        assert_eq!(store.set_known(&foreseen, &heads(1)).unwrap(), None);
        let stub = store.set_known(&foreseen, &heads(2)).unwrap().unwrap();
        if is_flushed_between {
            store.commit().unwrap();
            store.run_jobs();
        }
        assert_eq!(store.set_known(&foreseen, &heads(3)).unwrap(), None);
        let mut hash = SetHash::default();
        hash.insert(&id, &heads(2));
        assert_eq!((store.stub(SPACE, &photo, id).unwrap(), store.digest(SPACE, &photo)), (Some(stub), hash.digest()));
    }
}

#[test]
fn merges_can_be_put_off_but_only_for_a_few_flushes() {
    // The flushes before the next merge, when merges are put off from flush 2 until some later one.
    let merges = |put_off_until: usize| {
        let (mut store, mut model, mut workload) = (device(&SimDisk::new(0), 1), Model::default(), Workload::new(0, 5));
        let (mut flushes, mut merges) = (0, Vec::new());
        while flushes < 20 {
            workload.write(&mut store, &mut model).and_then(|()| store.commit()).unwrap();
            store.set_catching_up((2..put_off_until).contains(&flushes));
            while let Some(job) = store.next_job() {
                flushes += usize::from(job.label() == "flush");
                merges.extend((job.label() == "merge" && flushes > 2).then_some(flushes));
                job.run();
            }
        }
        merges[0]
    };
    let [never, briefly, for_ever] = [0, 6, usize::MAX].map(merges);
    assert!(never < 6 && (6..=7).contains(&briefly) && (8..=9).contains(&for_ever), "{never}, {briefly}, {for_ever}");
}

#[test]
fn a_range_of_stubs_stays_as_it_was_taken() {
    let (mut store, mut model, photo) = (device(&SimDisk::new(0), 8 << 10), Model::default(), ty("photo"));
    let (mut workload, mut seen) = (Workload::new(0, 100), 0);
    for _ in 0..300 {
        let mut ends = [0; 2].map(|_| root(&photo, workload.random.random_range(0..100)).id().prefix());
        ends.sort();
        let stubs = store.scan(SPACE, &photo, ends[0]).map(Result::unwrap);
        let expected: Vec<_> = stubs.take_while(|stub| stub.id.prefix() <= ends[1]).collect();
        let range = store.stub_range(SPACE, &photo, ends.into());
        store.run_jobs();
        workload.write(&mut store, &mut model).and_then(|()| store.commit()).unwrap();
        assert_eq!(range.scan(ends[0]).collect::<Result<Vec<_>>>().unwrap(), expected);
        // Around every third tree, and once more for the first.
        let around = |stub: &Stub| Prefix(stub.id.prefix().0 - 1)..=Prefix(stub.id.prefix().0 + 1);
        let wanted: Vec<_> = expected.iter().step_by(3).collect();
        let found = range.find(wanted.first().into_iter().chain(&wanted).map(|stub| around(stub))).unwrap();
        let stub = |(place, prefix)| found.foresee(prefix, Some(place)).unwrap().stub().unwrap().clone();
        assert!(found.prefixes().enumerate().map(stub).eq(wanted.iter().copied().cloned()));
        assert!(found.prefixes().eq(wanted.iter().map(|stub| stub.id.prefix())));
        seen += expected.len();
    }
    assert!(seen > 1000, "{seen}");
}

#[test]
fn trees_that_share_a_prefix_keep_their_own_entries_and_are_mended_apart() {
    let photo = ty("photo");
    // Found by a birthday search.
    let mut twins = [7004714955124515755, 14241173557233281428].map(|number| root(&photo, number));
    assert_eq!(twins[0].id().prefix(), twins[1].id().prefix());
    let harms = [(Half::Stub, Harm::Remove), (Half::SkipRecord, Harm::Remove), (Half::SkipRecord, Harm::Garble)];
    for (overlay_bytes, (half, harm)) in [1, 1 << 20].into_iter().flat_map(|bytes| harms.map(|harm| (bytes, harm))) {
        for lost in [0, 1, 1, 0] {
            twins.rotate_left(lost);
            let mut store = device(&SimDisk::new(0), overlay_bytes);
            let roots = |store: &Store| {
                let scanned = rooted_stubs(store, &photo).into_iter().map(|(_, root)| root).collect::<Vec<_>>();
                twins.each_ref().map(|twin| {
                    assert_eq!(store.root(SPACE, &photo, twin.id()).unwrap().is_some(), scanned.contains(twin));
                    scanned.contains(twin)
                })
            };
            for twin in &twins {
                store.insert(twin, head(1)).and_then(|_| store.commit()).unwrap();
                store.run_jobs();
            }
            scrub_all(&mut store);
            assert_eq!((roots(&store), store.take_damage()), ([true; 2], vec![]));
            assert_eq!(store.find_prefix(SPACE, &photo, twins[0].id().prefix()).unwrap(), Found::Many);

            store.harm(SPACE, &photo, &[twins[lost].id()], half, harm).unwrap();
            scrub_all(&mut store);
            assert_eq!((roots(&store), store.take_damage().len()), ([lost != 0, lost != 1], 1));
            store.insert(&twins[lost], head(1)).and_then(|_| store.commit()).unwrap();
            scrub_all(&mut store);
            assert_eq!((roots(&store), store.take_damage()), ([true; 2], vec![]));
        }
    }
}
