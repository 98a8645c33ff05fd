//! A device's store healing itself, by the scrub and by `verify`.

use instep_disk::SimDisk;
use instep_model::{Change, Heads, Prefix, Signature};
use instep_store::{Damage, Error, Half, Harm, Report, Stub, Tip, device::Store, verify};

use crate::world::*;

fn check(disk: &SimDisk) -> Report {
    verify(disk.shared(), &mut |_, _, _| None).unwrap()
}

fn fill(store: &mut Store, trees: u64, version: u64) {
    for number in 0..trees {
        store.insert(&root(&ty("photo"), number), head(version)).unwrap();
        if number % 100 == 99 || number + 1 == trees {
            store.commit().unwrap();
            store.run_jobs();
        }
    }
    store.sync().unwrap();
}

#[test]
fn the_scrub_makes_a_harmed_half_show_in_the_digest_so_that_it_is_refilled() {
    let cases = [Half::Stub, Half::SkipRecord]
        .into_iter()
        .flat_map(|half| [(half, Harm::Remove, 1), (half, Harm::Garble, 900)]);
    for (half, harm, harmed) in
        cases.chain([(Half::Stub, Harm::Remove, 100_000), (Half::SkipRecord, Harm::Remove, 100_000)])
    {
        let (disk, photo, trees) = (SimDisk::new(0), ty("photo"), harmed + 1000);
        let mut store = device(&disk, 1 << 20);
        fill(&mut store, trees, 1);
        let sound = store.digest(SPACE, &photo);
        let ids: Vec<_> = (0..harmed).map(|number| root(&photo, number).id()).collect();
        store.harm(SPACE, &photo, &ids, half, harm).unwrap();
        store.sync().unwrap();
        drop(store);
        let mut store = device(&disk, 1 << 20);
        assert_eq!(store.digest(SPACE, &photo), sound, "the harm is silent");

        scrub_all(&mut store);
        assert_eq!(store.take_damage(), [Damage::Entries { space: SPACE, ty: photo.clone() }]);
        assert_ne!(store.digest(SPACE, &photo), sound);
        assert_eq!(Model::read(&store).trees.values().filter(|tree| tree.known == head(1)).count(), 1000);
        fill(&mut store, trees, 1);
        assert_eq!(store.digest(SPACE, &photo), sound);
        drop(store);
        assert_eq!(check(&disk), Report { trees, ..Report::default() });
    }
}

#[test]
fn a_stub_without_its_skip_record_is_not_trusted_by_reads() {
    let (mut store, photo) = (device(&SimDisk::new(0), 1 << 20), ty("photo"));
    fill(&mut store, 10, 1);
    let id = root(&photo, 4).id();
    store.harm(SPACE, &photo, &[id], Half::SkipRecord, Harm::Garble).unwrap();
    assert!(!store.needs_scrub());
    assert_eq!((store.find(SPACE, id).unwrap(), store.root(SPACE, &photo, id).unwrap()), (None, None));
    assert_eq!(rooted_stubs(&store, &photo).len(), 9);
    while store.needs_scrub() {
        store.scrub(3).unwrap();
    }
    assert_eq!(store.summary(SPACE, &photo).trees, 9);
}

#[test]
fn spot_checks_find_a_damaged_thirtieth_long_before_the_pass_gets_there() {
    for half in [Half::Stub, Half::SkipRecord] {
        let mut store = device(&SimDisk::new(0), 1 << 20);
        let [_, mut ids] = ["order", "photo"].map(|name| {
            Vec::from_iter((0..4500).map(|number| store.insert(&root(&ty(name), number), head(1)).unwrap()))
        });
        ids.sort();
        store.harm(SPACE, &ty("photo"), &ids[4200..], half, Harm::Remove).unwrap();
        let is_found = (0..60).any(|_| !store.scrub(1).unwrap() && store.needs_scrub());
        assert!(is_found, "{half:?}");
    }
}

#[test]
fn the_first_half_written_pair_makes_the_scrub_hurry_through_every_type() {
    let mut store = device(&SimDisk::new(0), 1 << 20);
    for name in ["order", "photo"] {
        let ids: Vec<_> = (0..500).map(|number| store.insert(&root(&ty(name), number), head(1)).unwrap()).collect();
        store.harm(SPACE, &ty(name), &ids[..100], Half::SkipRecord, Harm::Remove).unwrap();
    }
    store.scrub(100).unwrap();
    while store.needs_scrub() {
        store.scrub(100).unwrap();
    }
    assert_eq!((store.take_damage().len(), Model::read(&store).trees.len()), (2, 800));
}

#[test]
fn verify_reports_a_half_written_pair_once_and_mends_it() {
    let (disk, photo) = (SimDisk::new(0), ty("photo"));
    let mut store = device(&disk, 1 << 20);
    fill(&mut store, 10, 1);
    store.harm(SPACE, &photo, &[root(&photo, 4).id()], Half::Stub, Harm::Remove).unwrap();
    store.sync().unwrap();
    assert!(matches!(verify(disk.shared(), &mut |_, _, _| None), Err(Error::Locked)));
    drop(store);
    assert!(check(&disk).problems[0].ends_with(&format!("object {} has no sound stub", root(&photo, 4).id())));
    assert_eq!(check(&disk), Report { trees: 9, ..Report::default() });
}

#[test]
fn damaged_content_is_never_returned_and_its_tree_goes_pending() {
    for met_by_a_read in [false, true] {
        let (disk, order) = (SimDisk::new(0), ty("order"));
        let mut store = device(&disk, 1 << 20);
        for step in 0..9 {
            hold(&mut store, &root(&order, step % 3), &format!("step {step}")).unwrap();
        }
        // Until a flush, the commit would mend the damage.
        store.flush_next();
        store.commit().unwrap();
        store.run_jobs();
        let (digest, root) = (store.digest(SPACE, &order), root(&order, 1));
        assert_eq!(flip(&disk, "store/content", b"step 4"), 1);
        if met_by_a_read {
            let tip = store.stub(SPACE, &order, root.id()).unwrap().unwrap().held;
            assert!(matches!(history(&store, &root, &tip), Err(Error::Damaged(_))) && store.needs_scrub());
            store.scrub(1).unwrap();
        } else {
            scrub_all(&mut store);
        }
        assert_eq!(store.take_damage(), [Damage::History { space: SPACE, ty: order.clone(), tree: root.id() }]);
        assert_eq!((store.summary(SPACE, &order).present, store.digest(SPACE, &order)), (2, digest));
        assert_eq!(Model::read(&store).trees[&(order, root.id())].held, []);
    }
}

#[test]
fn verify_checks_signatures_and_lets_the_caller_check_payloads() {
    let (disk, order) = (SimDisk::new(0), ty("order"));
    let mut store = device(&disk, 1 << 20);
    let wanting = hold(&mut store, &root(&order, 0), "its payload is elsewhere").unwrap();
    hold(&mut store, &root(&order, 1), "sound").unwrap();
    let id = root(&order, 2).id();
    let body = instep_model::Body { signature: Signature([3; 64]), ..change(id, &[], "forged").into_body() };
    let (forged, mut held) = (Change::new(id, body).unwrap(), Tip::default());
    store.insert(&root(&order, 2), Heads::one(forged.id())).unwrap();
    store.append(SPACE, &order, &mut held, &forged).unwrap();
    store.update(SPACE, &order, &Stub { id, known: held.heads.clone(), held, ..Stub::default() }).unwrap();
    store.commit_durably().unwrap();
    drop(store);
    let report = verify(disk.shared(), &mut |_, _, change| (*change == wanting).then(|| "no payload".into())).unwrap();
    assert_eq!((report.changes, report.problem_count), (3, 2));
    assert!(["bad signature", "no payload"].iter().all(|end| report.problems.iter().any(|text| text.ends_with(end))));
    assert_eq!(check(&disk), Report { trees: 3, changes: 1, ..Report::default() });
}

#[test]
fn a_damaged_block_hides_older_heads_and_is_merged_away() {
    let (disk, photo) = (SimDisk::new(0), ty("photo"));
    let mut store = device(&disk, 20 << 10);
    fill(&mut store, 5000, 1);
    fill(&mut store, 600, 2);
    let (sound, id) = (store.digest(SPACE, &photo), root(&photo, 300).id());
    drop(store);
    assert_eq!(flip(&disk, "store/index-1/stubs", &[&id.0[8..], &[16], &head(2)[0].0].concat()), 1);
    let mut store = device(&disk, 20 << 10);
    assert_eq!((store.stub(SPACE, &photo, id).unwrap(), store.entries_in_doubt()), (None, true));
    while store.needs_scrub() {
        store.run_jobs();
        store.scrub(500).unwrap();
    }
    store.run_jobs();
    assert_eq!(store.take_damage(), [Damage::Entries { space: SPACE, ty: photo.clone() }]);
    let left = Model::read(&store);
    let is_current = |tree: &Tree| tree.known == head(if u128::from_le_bytes(tree.root.nonce) < 600 { 2 } else { 1 });
    assert!(left.trees.len() > 1000 && left.trees.values().all(is_current));
    disk.power_loss();
    assert_eq!(check(&disk).problems, [""; 0]);
    let mut store = device(&disk, 20 << 10);
    fill(&mut store, 5000, 1);
    fill(&mut store, 600, 2);
    assert_eq!(store.digest(SPACE, &photo), sound);
}

#[test]
fn a_block_that_a_merge_finds_damaged_is_lost_to_readers_that_have_it_cached_too() {
    let photo = ty("photo");
    for from_end in (0..600).step_by(20) {
        let disk = SimDisk::new(0);
        let mut store = device(&disk, 1);
        fill(&mut store, 100, 1);
        Model::read(&store);
        let (path, len) = disk.files().into_iter().find(|(path, _)| path.contains("stubs-1-1")).unwrap();
        disk.flip_byte(&path, len - 1 - from_end);
        for version in 2..22 {
            // Keeps the first run's index in the cache.
            store.scan(SPACE, &photo, Prefix::MIN).count();
            for number in 0..10 {
                _ = store.insert(&root(&photo, number), head(version)).unwrap();
            }
            store.commit().unwrap();
            store.run_jobs();
            while store.needs_scrub() {
                store.scrub(500).unwrap();
            }
        }
        assert!(has_merged(&disk));
        assert_eq!(Model::read(&store).trees.len() < 100, !store.take_damage().is_empty());
    }
}

#[test]
fn a_block_that_goes_bad_after_a_merge_has_read_it_leaves_the_counts_true() {
    let (disk, photo) = (SimDisk::new(0), ty("photo"));
    let mut store = device(&disk, 1);
    fill(&mut store, 100, 1);
    fill(&mut store, 60, 3);
    for number in 0..60 {
        _ = store.insert(&root(&photo, number), head(2)).unwrap();
    }
    store.commit().unwrap();
    let merge = std::iter::from_fn(|| store.next_job()).find_map(|job| match job.label() {
        "merge" => Some(job),
        _ => (job.run(), None).1,
    });
    let first_run = disk.shared().open("store/index-1/stubs-1-1").unwrap();
    merge.unwrap().run();
    first_run.write_at(100, &[0; 8]).unwrap();
    assert!(store.scan(SPACE, &photo, Prefix::MIN).count() < 100);
    store.take_damage();
    while store.needs_scrub() {
        store.scrub(500).unwrap();
    }
    let stubs = store.scan(SPACE, &photo, Prefix::MIN).count();
    assert_eq!((Model::read(&store).trees.len(), store.summary(SPACE, &photo).trees), (stubs, stubs as u64));
    let is_current = |tree: &Tree| tree.known == head(if u128::from_le_bytes(tree.root.nonce) < 60 { 2 } else { 1 });
    assert!(stubs >= 90 && Model::read(&store).trees.values().all(is_current));
    assert_eq!(store.take_damage().is_empty(), stubs == 100);
}

#[test]
fn a_loss_is_reported_after_every_restart_until_the_caller_has_had_time_to_act() {
    let (disk, photo) = (SimDisk::new(0), ty("photo"));
    let mut store = device(&disk, 1 << 20);
    fill(&mut store, 10, 1);
    let first = store.scan(SPACE, &photo, Prefix::MIN).next().unwrap().unwrap().id;
    store.harm(SPACE, &photo, &[first], Half::SkipRecord, Harm::Remove).unwrap();
    store.scrub(1).unwrap();
    assert_eq!(store.summary(SPACE, &photo).trees, 9);
    for (reported, scrub_after) in [(true, false), (true, true), (false, false)] {
        store.commit_durably().unwrap();
        disk.power_loss();
        store = device(&disk, 1 << 20);
        assert_eq!(store.take_damage() == [Damage::Entries { space: SPACE, ty: photo.clone() }], reported);
        if scrub_after {
            scrub_all(&mut store);
        }
    }
}

/// Whatever byte goes bad, the store opens, and either has lost nothing or says so and is consistent again.
#[test]
fn any_one_bad_byte_or_missing_file_is_harmless_or_reported() {
    let (sound, mut model, mut workload) = (SimDisk::new(0), Model::default(), Workload::new(5, 30));
    let mut store = device(&sound, 12 << 10);
    for _ in 0..45 {
        workload.write(&mut store, &mut model).unwrap();
        store.commit_durably().unwrap();
        store.run_jobs();
    }
    drop(store);
    let mut reported = 0;
    for (path, len) in sound.files() {
        let removable =
            path.contains("/stubs") || path.contains("/roots") || path.contains("/meta") || path.contains("/content");
        for offset in (0..len).rev().step_by(len as usize / 40 + 1).map(Some).chain(removable.then_some(None)) {
            let disk = sound.snapshot();
            offset.map_or_else(|| disk.shared().remove(&path).unwrap(), |offset| disk.flip_byte(&path, offset));
            let report = check(&disk);
            let found = Model::read(&device(&disk, 12 << 10));
            assert!(found == model || report.problem_count > 0, "{path} at {offset:?}");
            assert_eq!(check(&disk).problems, [""; 0], "{path} at {offset:?}");
            reported += u64::from(found != model);
        }
    }
    assert!(reported > 50, "{reported}");
}

#[test]
fn either_copy_of_an_author_serves_all_its_skip_records() {
    for table in ["meta", "roots"] {
        let (disk, photo) = (SimDisk::new(0), ty("photo"));
        let mut store = device(&disk, 1);
        fill(&mut store, 500, 1);
        drop(store);
        assert!(flip(&disk, &format!("store/index-1/{table}"), &KEY.id().0) > 0);
        let store = device(&disk, 1);
        let mut ids: Vec<_> = (0..500).map(|number| root(&photo, number).id()).collect();
        // The block of roots that has the author has the last few ids too.
        ids.sort();
        assert!(ids[..300].iter().all(|id| store.root(SPACE, &photo, *id).unwrap().is_some()), "{table}");
    }
}

#[test]
fn the_scrub_comes_to_an_end_when_an_empty_types_hash_is_lost() {
    let (sound, order) = (SimDisk::new(0), ty("order"));
    let mut store = device(&sound, 4096);
    let id = store.insert(&root(&order, 0), head(1)).unwrap();
    store.remove(SPACE, &order, id).unwrap();
    fill(&mut store, 500, 1);
    drop(store);
    let runs: Vec<_> = sound.files().into_iter().filter(|(path, _)| path.contains("/meta-")).collect();
    assert!(!runs.is_empty());
    for (path, at) in runs.iter().flat_map(|(path, len)| (0..*len).step_by(500).map(move |at| (path, at))) {
        let disk = sound.snapshot();
        disk.flip_byte(path, at);
        let mut store = device(&disk, 4096);
        let has_ended = (0..100).any(|_| store.scrub(1000).unwrap() && !store.needs_scrub());
        assert!(has_ended, "with byte {at} of {path} flipped");
    }
}
