//! Copying a space from one node's store to another's.

use std::collections::BTreeMap;

use instep_disk::SimDisk;
use instep_model::{Change, Digest, Prefix, Root, SpaceId};
use instep_store::{Built, Entry, Error, Export, Logged, Pace, Records, Result, Store, Tally, verify};

use crate::{
    deletions::{cutoff, delete_durably, live_batches, log_edit, save_batch},
    node::catch_up,
    world::*,
};

const OTHER: SpaceId = SpaceId([8; 32]);

/// Logs and indexes one more change of a tree of any space.
fn save(store: &mut Store, root: &Root, bytes: usize) -> (Logged, Change) {
    let tip = store.stub(root.space, &root.ty, root.id()).unwrap().map(|stub| stub.held).unwrap_or_default();
    let change = change(root.id(), &tip.heads, &"x".repeat(bytes));
    let logged = store.log_change(root.space, &root.ty, Some(root), &tip, &change, 0).unwrap();
    sync_log(store);
    store.index_change(&logged).unwrap();
    store.commit().unwrap();
    store.run_jobs();
    (logged, change)
}

/// `trees` trees of three changes each, among changes of `other_bytes` each of another space.
fn filled(disk: &SimDisk, trees: u64, other_bytes: usize) -> Store {
    let mut store = node(disk, 16 << 10);
    for number in (0..3).flat_map(|_| 0..trees) {
        save(&mut store, &root(&ty(["a", "b"][number as usize % 2]), number), 40);
        save(&mut store, &Root { space: OTHER, ..root(&ty("a"), number) }, other_bytes);
    }
    store
}

/// Copies the space as far as it can be installed. `meanwhile` is called between the steps.
fn build(from: &mut Store, to: &mut Store, mut meanwhile: impl FnMut(&mut Store, &mut Export)) -> Result<Built> {
    let mut export = from.export(BTreeMap::from([(SPACE, 0)]), from.log_end(), [0; 2], 9);
    let (mut import, mut shown) = (to.import(1, [SPACE].into())?, None);
    while export.cuts().is_none() {
        let (mut jobs, end, digest) = (Vec::new(), from.log_end(), from.space_digest(SPACE));
        export.begin_round();
        export.advance(from, |_| end, Pace { job_bytes: 4 << 20, reads_records: true }, &mut jobs)?;
        while let Some(piece) = export.next_piece(true) {
            let taken = import.take(&piece.slice(2..))?;
            shown = taken.shown.last().inspect(|shown| assert_eq!(shown.digest, digest)).copied().or(shown);
            assert!(shown.is_some() || taken.records.is_none(), "the index comes first");
            taken.records.map_or(Ok(()), Records::write)?;
        }
        meanwhile(from, &mut export);
        for job in jobs.into_iter().rev() {
            job.run();
        }
    }
    let (build, jobs) = to.build(import)?;
    for job in jobs {
        job.run();
    }
    to.run_jobs();
    Ok(build.finish()?.unwrap())
}

fn install(to: &mut Store, built: Built) -> Result<()> {
    let (installing, job) = to.begin_install(built)?;
    job.run();
    to.install(installing)?;
    to.sync()
}

pub fn copy(from: &mut Store, to: &mut Store) -> Result<()> {
    let built = build(from, to, |_, _| {})?;
    install(to, built)
}

#[track_caller]
pub fn assert_alike(copy: &Store, original: &Store) {
    assert_eq!(copy.space_digest(SPACE), original.space_digest(SPACE));
    for (ty, summary) in original.types(SPACE) {
        let (stubs, originals) = (rooted_stubs(copy, ty), rooted_stubs(original, ty));
        assert_eq!((stubs.len() as u64, copy.summary(SPACE, ty).trees), (summary.trees, summary.trees));
        assert_eq!(stubs.iter().map(|(stub, _)| stub.changed).max(), Some(copy.summary(SPACE, ty).changed));
        for ((stub, root), (theirs, _)) in stubs.iter().zip(originals) {
            assert_eq!(history(copy, root, &stub.held).unwrap(), history(original, root, &theirs.held).unwrap());
            let ends: Vec<_> = copy.history(SPACE, ty, stub.id, &stub.held).map(|it| it.unwrap().end).collect();
            assert_eq!(
                (stub.changed, stub.created, stub.held.length),
                (ends[0], ends[ends.len() - 1], ends.len() as u64)
            );
        }
    }
}

#[test]
fn a_copy_has_what_was_saved_while_it_was_made_and_can_be_copied_again() {
    // With the larger neighbour, the space's records are read one by one.
    for other_bytes in [10, 16_000] {
        let (mut first, disk) = (filled(&SimDisk::new(0), 50, other_bytes), SimDisk::new(1));
        let (mut second, mut step) = (node(&disk, 16 << 10), 0);
        save(&mut second, &Root { space: OTHER, ..root(&ty("a"), 0) }, 100);
        let mut later = Vec::new();
        let built = build(&mut first, &mut second, |store, export| {
            step += 1;
            for root in [root(&ty("a"), 2 * step), root(&ty("b"), 101 + step), root(&ty("c"), 0)] {
                let (logged, change) = save(store, &root, 10);
                export.note(&logged);
                later.push((root, change, logged.end));
            }
        });
        install(&mut second, built.unwrap()).unwrap();
        let lacking = later.iter().filter(|(root, change, _)| {
            let tip = second.stub(SPACE, &root.ty, root.id()).unwrap().unwrap_or_default().held;
            !second.missing(SPACE, &root.ty, root.id(), &tip, &[change.id()]).unwrap().is_empty()
        });
        let lacking: Vec<_> = lacking.collect();
        assert!(lacking.len() < later.len() && lacking[0].2 == later[later.len() - lacking.len()].2, "a prefix came");
        for (root, change, _) in lacking {
            _ = add(&mut second, root, change);
        }
        second.commit_durably().unwrap();
        assert_alike(&second, &first);

        let mut third = node(&SimDisk::new(2), 16 << 10);
        copy(&mut second, &mut third).unwrap();
        for number in 0..300 {
            _ = save(&mut third, &Root { space: OTHER, ..root(&ty("a"), number) }, 10);
        }
        assert_alike(&third, &first);
        drop(second);
        disk.power_loss();
        assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problems, [""; 0]);
        assert_alike(&node(&disk, 16 << 10), &first);
    }
}

#[test]
fn a_deletion_during_a_copy_does_not_restart_it_and_comes_with_it() {
    let mut came = 0;
    for (other_bytes, deleted_at) in [10, 16_000].into_iter().flat_map(|bytes| (1..8).map(move |step| (bytes, step))) {
        let (mut from, disk) = (filled(&SimDisk::new(0), 20, other_bytes), SimDisk::new(1));
        let (mut to, mut step, before) = (node(&disk, 16 << 10), 0, from.space_digest(SPACE));
        let built = build(&mut from, &mut to, |store, export| {
            step += 1;
            if step == deleted_at {
                export.note(&delete_durably(store, |store| log_edit(store, &cutoff(&ty("a"), 0))));
            }
        });
        install(&mut to, built.unwrap()).unwrap();
        if to.is_type_dead(SPACE, &ty("a")) {
            came += 1;
            assert_alike(&to, &from);
            let is_dead = |entry| matches!(entry, Entry::Change(logged, _) if logged.ty == ty("a"));
            assert!(!to.read_log(0).any(|record| is_dead(record.unwrap().entry)));
        } else {
            assert_eq!(to.space_digest(SPACE), before, "its cut was fixed before the deletion");
        }
        drop(to);
        assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problems, [""; 0]);
    }
    assert!(came >= 5, "{came}");
}

/// Batches of changes that shrink well, with about this many `megabytes` in the log.
fn with_batches(megabytes: u64) -> Store {
    let mut store = node(&SimDisk::new(0), 1 << 20);
    for number in 0..100 * megabytes {
        let roots = [0, 1, 2].map(|offset| root(&ty("a"), (number + offset) % 50));
        save_batch(&mut store, &roots.each_ref(), &"x".repeat(3000));
    }
    store
}

#[test]
fn a_copy_that_fits_only_as_packs_arrives_as_packs() {
    let (mut from, disk) = (with_batches(10), SimDisk::new(1));
    let mut to = node(&disk, 16 << 10);
    save(&mut to, &Root { space: OTHER, ..root(&ty("a"), 0) }, 100);
    disk.set_capacity(Some(4 << 20));
    copy(&mut from, &mut to).unwrap();
    assert!(to.packs().count() > 2 && live_batches(&to)[1..] == live_batches(&from));
    assert_alike(&to, &from);
    drop(to);
    disk.power_loss();
    assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problems, [""; 0]);
    assert_alike(&node(&disk, 16 << 10), &from);
}

#[test]
fn a_crash_leaves_all_the_packs_of_a_copy_or_none() {
    let mut from = with_batches(3);
    for writes in 0.. {
        let disk = SimDisk::new(writes);
        let mut to = node(&disk, 16 << 10);
        disk.set_capacity(Some(2 << 20));
        let built = build(&mut from, &mut to, |_, _| {}).unwrap();
        disk.crash_after(writes / 2);
        let is_installed = install(&mut to, built).is_ok();
        drop(to);
        if writes % 2 == 0 {
            disk.kill()
        } else {
            disk.power_loss()
        }
        let to = node(&disk, 16 << 10);
        assert!(to.log_end() == 0 && !is_installed || live_batches(&to) == live_batches(&from), "{:?}", disk.files());
        if is_installed {
            return assert_eq!(to.packs().count(), 2);
        }
    }
}

#[test]
fn long_histories_are_indexed_as_they_come_unless_they_became_long_meanwhile() {
    let (mut from, mut to) = (filled(&SimDisk::new(0), 10, 10), node(&SimDisk::new(1), 16 << 10));
    let [first, second, late] = [("a", 50), ("b", 50), ("a", 51)].map(|(name, number)| root(&ty(name), number));
    save(&mut to, &Root { space: OTHER, ..root(&ty("a"), 0) }, 100);
    // Enough for their entries to be set aside in a file more than once.
    for _ in 0..2500 {
        for root in [&first, &second] {
            _ = save(&mut from, root, 10);
        }
    }
    let built = build(&mut from, &mut to, |store, export| {
        if store.stub(SPACE, &late.ty, late.id()).unwrap().is_none() {
            for _ in 0..20 {
                for root in [&first, &late] {
                    export.note(&save(store, root, 10).0);
                }
            }
        }
    });
    install(&mut to, built.unwrap()).unwrap();
    let tip = |store: &Store, root: &Root| store.stub(SPACE, &root.ty, root.id()).unwrap().unwrap().held;
    assert_eq!([&first, &second, &late].map(|root| to.is_indexed(&tip(&to, root))), [true, true, false]);
    scrub_all(&mut to);
    for root in [&first, &second, &late] {
        let (tip, ids) = (tip(&to, root), history(&from, root, &tip(&from, root)).unwrap());
        let ids: Vec<_> = ids.iter().map(Change::id).collect();
        assert!(to.is_indexed(&tip) && to.missing(SPACE, &root.ty, root.id(), &tip, &ids).unwrap().is_empty());
    }
    assert_alike(&to, &from);
}

#[test]
fn a_small_space_beside_a_large_one_is_copied_without_reading_that() {
    let disk = SimDisk::new(0);
    let mut from = filled(&disk, 4, 10);
    for number in 0..2000 {
        _ = save(&mut from, &Root { space: OTHER, ..root(&ty("a"), number) }, 16_000);
    }
    let (mut to, before) = (node(&SimDisk::new(1), 16 << 10), disk.reads());
    copy(&mut from, &mut to).unwrap();
    assert!(disk.reads() - before < 80, "{} reads", disk.reads() - before);
    assert_alike(&to, &from);
}

#[test]
fn a_copy_that_lacks_a_record_is_refused_and_damage_to_another_space_is_no_matter() {
    for (hit, other_bytes) in (0..4).flat_map(|hit| [(hit, 10), (hit, 16_000)]) {
        let disk = SimDisk::new(0);
        let mut from = filled(&disk, 10, other_bytes);
        let tree = root(&ty("a"), 99);
        let mut changes: Vec<_> = (0..3).map(|_| save(&mut from, &tree, 10).1).collect();
        changes.push(save(&mut from, &Root { space: OTHER, ..tree }, 10).1);
        save(&mut from, &root(&ty("a"), 0), 10);
        from.sync().unwrap();
        assert_eq!(flip(&disk, "store/log", &changes[hit].signature.0), 1);
        let outcome = copy(&mut from, &mut node(&SimDisk::new(1), 16 << 10));
        assert!(
            if hit == 3 { outcome.is_ok() } else { matches!(outcome, Err(Error::Damaged(_))) },
            "{hit}: {outcome:?}"
        );
    }
}

/// As when a backup is unpacked over the folder of a node that has been refilled since.
#[test]
fn a_segment_of_another_time_within_the_last_copy_reads_as_damage() {
    let (mut from, disk) = (filled(&SimDisk::new(0), 50, 10), SimDisk::new(1));
    let mut to = node(&disk, 16 << 10);
    copy(&mut from, &mut to).unwrap();
    let end = to.log_end();
    drop(to);
    let stray = disk.shared().create(&format!("store/log/segment-{:016}", end / 2)).unwrap();
    stray.write_at(0, &[7; 100]).unwrap();
    let store = node(&disk, 16 << 10);
    assert_eq!(store.log_end(), end);
    assert!(store.types(SPACE).next().is_none(), "its index is still trusted");
    assert!(store.read_log(0).any(|record| matches!(record.unwrap().entry, Entry::Damaged)));
}

#[test]
fn a_power_cut_at_any_write_leaves_none_of_a_copy_or_all_its_records() {
    let mut from = filled(&SimDisk::new(0), 20, 10);
    let mut outcomes = [0; 3];
    for (seed, writes) in (0..4).flat_map(|seed| (0..80).map(move |writes| (seed, writes))) {
        let disk = SimDisk::new(seed);
        let mut to = node(&disk, 16 << 10);
        disk.crash_after(writes);
        let is_installed = copy(&mut from, &mut to).is_ok();
        drop(to);
        disk.power_loss();
        let mut to = node(&disk, 16 << 10);
        let outcome = usize::from(to.log_end() > 0) + usize::from(to.spaces().count() > 0);
        assert!(outcome == 2 || !is_installed);
        assert!(disk.files().iter().all(|(path, _)| !path.starts_with("store/copying")));
        outcomes[outcome] += 1;
        if outcome == 0 { copy(&mut from, &mut to) } else { catch_up(&mut to) }.unwrap();
        assert_eq!(to.space_digest(SPACE), from.space_digest(SPACE));
        assert_eq!(to.scan(SPACE, &ty("a"), Prefix::MIN).count(), 10);
    }
    assert!(!outcomes.contains(&0), "{outcomes:?}");
}

/// Takes the heads of the space that have changed after `since`, and gives each digest with the one that the giver had then.
fn tally_heads(from: &mut Store, to: &Store, since: u64, harm: impl Fn(&mut Vec<u8>)) -> Result<Vec<[Digest; 2]>> {
    let (mut export, mut tally, mut digests) = (from.export_heads(since, [0; 2]), Tally::default(), Vec::new());
    tally.start_from(to.baseline(SPACE)?);
    export.add_heads_of(from, SPACE);
    for step in 0..12 {
        let (mut jobs, end, digest) = (Vec::new(), from.log_end(), from.space_digest(SPACE));
        export.begin_round();
        export.advance(from, |_| end, Pace { job_bytes: 4 << 20, reads_records: false }, &mut jobs)?;
        while let Some(piece) = export.next_piece(false) {
            let mut piece = piece[2..].to_vec();
            harm(&mut piece);
            digests.extend(tally.take(&piece)?.iter().map(|shown| [shown.digest, digest]));
        }
        // A tree that only the own index has, one of the listing, one that changes again and again, and a new one.
        for root in [root(&ty("a"), 20 + 2 * step), root(&ty("b"), 1), root(&ty("c"), 0), root(&ty("b"), 201 + step)] {
            export.note(&save(from, &root, 10).0);
        }
        for job in jobs {
            job.run();
        }
    }
    assert_eq!(tally.differing().contains(&SPACE), digests.is_empty());
    Ok(digests)
}

/// Two stores that were alike at the offset, and the last change that only the first has.
fn parted() -> (Store, Store, u64, Change) {
    let (mut from, to) = (filled(&SimDisk::new(0), 50, 10), filled(&SimDisk::new(1), 50, 10));
    let since = from.log_end();
    save(&mut from, &root(&ty("b"), 1), 10);
    save(&mut from, &root(&ty("a"), 100), 10);
    let (_, change) = save(&mut from, &root(&ty("a"), 4), 10);
    (from, to, since, change)
}

fn flip_first(piece: &mut [u8], bytes: &[u8]) {
    if let Some(at) = piece.windows(bytes.len()).position(|window| window == bytes) {
        piece[at] ^= 1;
    }
}

#[test]
fn the_own_heads_and_those_that_have_changed_add_up_to_the_givers_digest() {
    let (mut from, to, since, _) = parted();
    let digests = tally_heads(&mut from, &to, since, |_| {}).unwrap();
    assert!(digests.len() > 5 && digests.iter().all(|[computed, givers]| computed == givers), "{digests:?}");
}

#[test]
fn no_digest_is_shown_of_heads_that_have_come_wrong_or_are_not_here() {
    let (mut from, to, since, change) = parted();
    let outcome = tally_heads(&mut from, &to, since, |piece| flip_first(piece, &change.id().0));
    assert!(outcome.as_ref().is_ok_and(Vec::is_empty), "{outcome:?}");

    let (mut from, to, ..) = parted();
    let beyond_the_taker = from.log_end();
    let outcome = tally_heads(&mut from, &to, beyond_the_taker, |_| {});
    assert!(outcome.as_ref().is_ok_and(Vec::is_empty), "{outcome:?}");
}

#[test]
fn heads_that_come_wrong_once_the_sums_have_agreed_are_damage() {
    let (mut from, to, since, _) = parted();
    let changed_late = root(&ty("b"), 209).id();
    let outcome = tally_heads(&mut from, &to, since, |piece| flip_first(piece, &changed_late.0));
    assert!(matches!(outcome, Err(Error::Damaged(_))), "{outcome:?}");
}

#[test]
fn own_heads_that_the_giver_has_yet_to_index_only_delay_the_digest() {
    let (mut from, mut to, since, _) = parted();
    save(&mut to, &root(&ty("b"), 207), 10);
    let digests = tally_heads(&mut from, &to, since, |_| {}).unwrap();
    assert!(digests.len() == 5 && digests.iter().all(|[computed, givers]| computed == givers), "{digests:?}");
}

#[test]
fn no_digest_is_shown_with_a_type_that_the_giver_has_not_confirmed() {
    let (mut from, mut to, since, _) = parted();
    save(&mut to, &root(&ty("own"), 0), 10);
    let digests = tally_heads(&mut from, &to, since, |_| {}).unwrap();
    assert!(digests.is_empty(), "{digests:?}");
}

#[test]
fn a_copy_with_a_wrong_head_shows_no_digest() {
    let (from, _, _, change) = parted();
    let mut export = from.export(BTreeMap::from([(SPACE, 0)]), from.log_end(), [0; 2], 9);
    let mut import = node(&SimDisk::new(2), 16 << 10).import(1, [SPACE].into()).unwrap();
    let outcome = 'copy: loop {
        let mut jobs = Vec::new();
        export
            .advance(&from, |_| from.log_end(), Pace { job_bytes: 4 << 20, reads_records: false }, &mut jobs)
            .unwrap();
        while let Some(piece) = export.next_piece(false) {
            let mut piece = piece[2..].to_vec();
            flip_first(&mut piece, &change.id().0);
            match import.take(&piece.into()) {
                Ok(taken) if taken.shown.is_empty() => {}
                outcome => break 'copy outcome,
            }
        }
        for job in jobs {
            job.run();
        }
    };
    assert!(matches!(outcome, Err(Error::Damaged(_))), "{outcome:?}");
}
