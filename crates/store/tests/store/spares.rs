//! A device's second copies: no one fault takes a commit or any metadata, and a fault in both copies is reported.

use std::collections::BTreeMap;

use instep_disk::SimDisk;
use instep_store::{Damage, Error, device::Store, verify};

use crate::world::*;

const OVERLAY_BYTES: usize = 8 << 10;
const PAGE: u64 = 4096;

type Keys = BTreeMap<Vec<u8>, Vec<u8>>;

fn keys(store: &Store) -> Keys {
    store.scan_meta(&[], &[]).map(Result::unwrap).collect()
}

fn put(store: &mut Store, number: u32) {
    store.put_meta(&number.to_be_bytes(), format!("write {number}.").repeat(20).as_bytes()).unwrap();
    store.remove_meta(&(number / 7 * 3).to_be_bytes()).unwrap();
    store.make_durable_twice();
    store.commit_durably().unwrap();
}

/// A store after a power cut, with keys in several runs and in several pages of commits. Also the disk as it was earlier.
fn filled() -> (SimDisk, Keys, SimDisk) {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, OVERLAY_BYTES);
    let mut earlier = disk.snapshot();
    for number in 1..150 {
        put(&mut store, number);
        (number < 100).then(|| store.run_jobs());
        earlier = if number == 50 { disk.snapshot() } else { earlier };
    }
    let keys = keys(&store);
    disk.power_loss();
    (disk, keys, earlier)
}

fn problems(disk: &SimDisk) -> u64 {
    verify(disk.snapshot().shared(), &mut |_, _, _| None).unwrap().problem_count
}

fn healed(disk: &SimDisk) -> (Keys, Vec<Damage>) {
    let mut store = device(disk, OVERLAY_BYTES);
    keys(&store);
    scrub_all(&mut store);
    store.run_jobs();
    store.sync().unwrap();
    (keys(&store), store.take_damage())
}

fn spare_of(path: &str) -> String {
    let at = path.find("commits/").unwrap_or_else(|| path.rfind('/').unwrap() + 1);
    format!("{}spare-{}", &path[..at], &path[at..])
}

type Fault<'a> = Box<dyn Fn(&SimDisk, &str) + 'a>;

fn faults(len: u64, earlier: &SimDisk) -> Vec<(String, Fault<'_>)> {
    let mut faults: Vec<(String, Fault)> =
        vec![("removed".into(), Box::new(|disk, path| disk.shared().remove(path).unwrap()))];
    let go_back = |disk: &SimDisk, path: &str| {
        earlier.shared().read(path).unwrap().inspect(|old| disk.shared().replace(path, old).unwrap());
    };
    faults.push(("gone back".into(), Box::new(go_back)));
    for at in (0..len).rev().step_by(len as usize / 12 + 1).chain([0]) {
        let page = at / PAGE * PAGE..len.min(at / PAGE * PAGE + PAGE);
        faults.push((format!("flipped at {at}"), Box::new(move |disk, path| disk.flip_byte(path, at))));
        faults.push((format!("unreadable at {at}"), Box::new(move |disk, path| disk.fail_reads(path, page.clone()))));
        let cut = move |disk: &SimDisk, path: &str| disk.shared().open(path).unwrap().truncate(at).unwrap();
        faults.push((format!("cut at {at}"), Box::new(cut)));
    }
    faults
}

#[test]
fn no_fault_in_one_file_takes_any_metadata_and_the_file_is_made_again() {
    let (sound, keys, earlier) = filled();
    assert!(sound.files().iter().filter(|(path, _)| path.contains("/meta-")).count() > 1);
    for (path, len) in sound.files() {
        let is_kept_twice = sound.shared().open(&spare_of(&path)).is_ok();
        for (name, fault) in faults(len, &earlier) {
            let disk = sound.snapshot();
            fault(&disk, &path);
            assert!(healed(&disk) == (keys.clone(), Vec::new()), "{path} {name}");
            // The copy that has stood in may go next.
            if is_kept_twice && !name.starts_with("flipped") {
                disk.shared().remove(&spare_of(&path)).unwrap();
                assert!(healed(&disk) == (keys.clone(), Vec::new()), "{path} {name}, and then its spare");
            }
        }
    }
}

#[test]
fn the_scrub_mends_a_damaged_spare_before_it_is_needed() {
    let (sound, keys, _) = filled();
    let runs = Vec::from_iter(sound.files().into_iter().filter(|(path, _)| path.contains("/meta-")));
    assert!(runs.len() > 1);
    for (path, len) in runs {
        let disk = sound.snapshot();
        disk.flip_byte(&spare_of(&path), len / 2);
        assert_eq!(problems(&disk), 1, "{path}");
        healed(&disk);
        assert_eq!(problems(&disk), 0, "{path}");
        let originals = disk.files().into_iter().filter(|(path, _)| path.contains("/meta-"));
        for (path, _) in originals {
            disk.shared().remove(&path).unwrap();
        }
        assert!(healed(&disk) == (keys.clone(), Vec::new()), "{path}");
    }
}

#[test]
fn a_spare_that_a_full_disk_has_left_out_is_written_once_there_is_room() {
    let disk = SimDisk::new(0);
    let count = |part: &str| disk.files().iter().filter(|(path, _)| path.contains(part)).count();
    let mut store = device(&disk, 1 << 20);
    for number in 1..1000 {
        put(&mut store, number);
    }
    let all = keys(&store);
    disk.set_capacity(Some(disk.used_bytes() + all.values().map(Vec::len).sum::<usize>() as u64 * 3 / 2));
    store.flush_next();
    put(&mut store, 1000);
    store.run_jobs();
    assert_eq!((count("/meta-"), count("/spare-meta-")), (1, 0));

    disk.set_capacity(None);
    store.run_jobs();
    let all = keys(&store);
    disk.power_loss();
    drop(store);
    disk.shared().remove("store/index-1/meta-1-1").unwrap();
    assert!(healed(&disk) == (all, Vec::new()), "the keys had one copy");
}

#[test]
fn verify_reports_what_a_spare_makes_good_and_mends_it() {
    let (sound, keys, _) = filled();
    assert_eq!(problems(&sound), 0);
    for (path, len) in sound.files().into_iter().filter(|(path, _)| sound.shared().open(&spare_of(path)).is_ok()) {
        let disk = sound.snapshot();
        disk.shared()
            .open(&path)
            .unwrap()
            .write_at(len.saturating_sub(PAGE), &vec![0; len.min(PAGE) as usize])
            .unwrap();
        assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problem_count, 1, "{path}");
        assert_eq!((problems(&disk), &healed(&disk).0), (0, &keys), "{path}");
    }
}

#[test]
fn a_commit_log_that_is_harmed_in_both_copies_is_never_short_in_silence() {
    let (disk, keys, earlier) = filled();
    // The note of the log's length is not fsynced, so a power cut can set it back. Opening writes it again.
    drop(device(&disk, OVERLAY_BYTES));
    let (path, len) = disk.files().into_iter().find(|(path, _)| path.contains("/commits/")).unwrap();
    let mut losses = 0;
    for (name, fault) in faults(len, &earlier).into_iter().filter(|(name, _)| !name.starts_with("unreadable")) {
        let disk = disk.snapshot();
        for path in &[path.clone(), spare_of(&path)] {
            fault(&disk, path);
        }
        let (problems, (left, damage)) = (problems(&disk), healed(&disk));
        assert!(left == keys || problems > 0 && damage == [Damage::Commit, Damage::Metadata], "{name}: {damage:?}");
        losses += usize::from(left != keys);
    }
    assert!(losses > 10, "{losses}");
}

#[test]
fn a_block_that_is_lost_in_both_copies_takes_no_key_of_an_older_run() {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, 1);
    for batch in [Vec::from_iter(100..600u32), vec![1, 1000]] {
        for number in &batch {
            store.put_meta(&number.to_be_bytes(), format!("<{number}>").as_bytes()).unwrap();
        }
        store.commit_durably().unwrap();
        store.run_jobs();
    }
    drop(store);
    assert_eq!(["meta", "spare-meta"].map(|name| flip(&disk, &format!("store/index-1/{name}"), b"<1000>")), [1, 1]);
    let (left, damage) = healed(&disk);
    assert_eq!((left.len(), damage), (500, vec![Damage::Metadata]));
    assert_eq!((problems(&disk), healed(&disk).0), (1, left), "the loss is kept for `verify` to report");
}

#[test]
fn a_disk_that_fails_reads_of_both_copies_for_a_while_loses_nothing() {
    let (sound, all, _) = filled();
    for part in ["commits/", "meta-"] {
        let disk = sound.snapshot();
        for (path, len) in disk.files().into_iter().filter(|(path, _)| path.contains(part)) {
            disk.fail_reads(&path, 0..if part == "meta-" { 100 } else { len });
        }
        let read = Store::open(disk.shared(), instep_store::Config::device(0)).and_then(|mut store| {
            store.scrub(100).ok();
            store.run_jobs();
            store.scan_meta(&[], &[]).try_for_each(|entry| entry.map(drop))
        });
        assert!(matches!(read, Err(Error::Io(_))), "{part}: {read:?}");
        disk.end_read_faults();
        assert!(healed(&disk) == (all.clone(), Vec::new()), "{part}");
    }
}

/// Removes both copies of a small file, and repairs the store.
fn repair_without(name: &str) {
    let (disk, all, _) = filled();
    let copies = Vec::from_iter(disk.files().into_iter().filter(|(path, _)| path.ends_with(name)));
    assert_eq!(copies.len(), 2);
    for (path, _) in &copies {
        disk.shared().remove(path).unwrap();
    }
    verify(disk.shared(), &mut |_, _, _| None).expect("its sound records are stranded");
    assert!(healed(&disk).0 == all);
}

#[test]
fn a_repair_gets_over_the_loss_of_both_copies_of_the_format() {
    repair_without("format");
}

#[test]
fn a_repair_gets_over_the_loss_of_both_copies_of_the_checkpoint() {
    repair_without("checkpoint");
}

#[test]
fn small_files_that_are_harmed_in_both_copies_wait_for_a_repair_which_writes_them_as_they_were() {
    let (sound, all, _) = filled();
    for path in ["store/format", "store/index-1/checkpoint"] {
        for is_unreadable in [false, true] {
            let disk = sound.snapshot();
            for path in [path, &spare_of(path)] {
                disk.shared().replace(path, b"noise").unwrap();
                is_unreadable.then(|| disk.fail_reads(path, 0..5));
            }
            let error = Store::open(disk.shared(), instep_store::Config::device(0)).unwrap_err();
            assert!(is_unreadable || error.to_string().contains("verify --repair"), "{error}");
            assert_eq!(verify(disk.shared(), &mut |_, _, _| None).unwrap().problem_count, 1);
            assert_eq!(disk.shared().read(&spare_of(path)).unwrap(), sound.shared().read(path).unwrap());
            assert!(problems(&disk) == 0 && healed(&disk) == (all.clone(), Vec::new()), "{path}");
        }
    }
}

#[test]
fn a_repair_of_the_small_files_gets_over_a_fault_in_any_other_file() {
    let (sound, all, earlier) = filled();
    for (path, len) in sound.files() {
        for (name, fault) in faults(len, &earlier) {
            let disk = sound.snapshot();
            fault(&disk, &path);
            repair_without_small_files(&disk).unwrap();
            assert!(healed(&disk) == (all.clone(), Vec::new()), "{path} {name}");
        }
    }
}

#[test]
fn a_repair_of_the_small_files_is_not_misled_by_a_write_that_holds_another_store() {
    let (other, disk) = (SimDisk::new(0), SimDisk::new(0));
    put(&mut Store::open(other.shared(), instep_store::Config::device(77)).unwrap(), 1);
    let foreign = other.shared().read("store/index-1/commits/0000000000").unwrap().unwrap();
    let mut store = device(&disk, 1 << 20);
    for key in ["before its own note", "after it"] {
        store.put_meta(key.as_bytes(), &foreign).and_then(|()| store.commit_durably()).unwrap();
    }
    let all = keys(&store);
    drop(store);
    repair_without_small_files(&disk).unwrap();
    assert!(healed(&disk) == (all, Vec::new()));
}

/// A run with an unreadable copy is written anew at once, so a merge is the first to meet the loss.
#[test]
fn a_repair_reports_a_loss_that_a_merge_meets_first() {
    let (disk, order) = (SimDisk::new(0), ty("order"));
    let mut store = device(&disk, 1 << 20);
    hold(&mut store, &root(&order, 0), "text").unwrap();
    for number in 1..200 {
        put(&mut store, number);
    }
    store.flush_next();
    store.commit_durably().unwrap();
    store.run_jobs();
    drop(store);
    let (path, len) = disk.files().into_iter().find(|(path, _)| path.contains("/meta-")).unwrap();
    disk.fail_reads(&path, 0..len);
    assert!(flip(&disk, &spare_of(&path), b"write 100.") > 0);
    let report = verify(disk.shared(), &mut |_, _, _| None).expect("the repair ends with a report");
    assert!(report.problems.iter().any(|it| it.contains("lost in both copies")), "{report:?}");
    assert_eq!(problems(&disk), 0);
}

#[test]
fn an_unreadable_sector_of_what_can_be_fetched_again_is_damage_like_any_other() {
    for part in ["/stubs-", "/roots-", "/content/"] {
        let (disk, order) = (SimDisk::new(0), ty("order"));
        let mut store = device(&disk, 1);
        for number in 0..300 {
            drop(hold(&mut store, &root(&order, number), "text").unwrap());
        }
        store.commit_durably().unwrap();
        store.run_jobs();
        drop(store);
        let (path, _) = disk.files().into_iter().find(|(path, _)| path.contains(part)).unwrap();
        disk.fail_reads(&path, 0..PAGE);
        assert!(!healed(&disk).1.is_empty(), "{part}");
        assert!((1..300).contains(&device(&disk, 1).summary(SPACE, &order).present), "{part}");
    }
}

#[test]
fn spot_checks_find_the_ruined_content_of_a_small_type_beside_a_large_one() {
    for changes in [1, 40] {
        let (disk, order) = (SimDisk::new(0), ty("order"));
        let mut store = device(&disk, 16 << 10);
        for number in 0..20_000 {
            _ = store.insert(&root(&ty("log"), number), head(1)).unwrap();
        }
        for step in 0..20 * changes {
            hold(&mut store, &root(&order, step % 20), &format!("step {step}")).unwrap();
        }
        store.commit_durably().unwrap();
        store.run_jobs();
        let (path, len) = disk.files().into_iter().find(|(path, _)| path.contains("/content/")).unwrap();
        disk.shared().open(&path).unwrap().write_at(0, &vec![0; len as usize]).unwrap();
        assert!((0..4).any(|_| !store.scrub(1).unwrap() && store.needs_scrub()));
        while store.needs_scrub() {
            store.scrub(8).unwrap();
        }
        assert_eq!(store.summary(SPACE, &order).present, 0);
        // The caller has not heard which histories went, so the next opening tells of their type.
        store.sync().unwrap();
        drop(store);
        assert_eq!(device(&disk, 16 << 10).take_damage(), [Damage::Content { space: SPACE, ty: order }]);
    }
}

#[test]
fn one_wrong_stub_among_many_is_found_within_a_hundred_steps() {
    let (mut store, log) = (device(&SimDisk::new(0), 1 << 20), ty("log"));
    let ids = Vec::from_iter((0..20_000).map(|number| store.insert(&root(&log, number), head(1)).unwrap()));
    store.harm(SPACE, &log, &ids[..1], instep_store::Half::Stub, instep_store::Harm::Garble).unwrap();
    for _ in 0..100 {
        _ = store.scrub(48).unwrap();
    }
    assert!(store.needs_scrub() || !store.take_damage().is_empty(), "the wrong stub waits for the slow pass");
}

#[test]
fn a_long_pass_checks_the_sums_again_and_again_and_writes_meanwhile_raise_no_doubt() {
    let (mut store, log) = (device(&SimDisk::new(0), 1 << 20), ty("log"));
    let ids = Vec::from_iter((0..5000).map(|number| store.insert(&root(&log, number), head(1)).unwrap()));
    store.commit().unwrap();
    for step in 0..2100 {
        _ = store.insert(&root(&log, 7 * step), head(2)).unwrap();
        store.remove(SPACE, &log, ids[step as usize]).unwrap();
        store.commit().unwrap();
        assert!(!store.scrub(1).unwrap() && !store.needs_scrub());
    }
    store.harm(SPACE, &log, &ids[4999..], instep_store::Half::Stub, instep_store::Harm::Garble).unwrap();
    assert!((0..2100).any(|_| !store.scrub(1).unwrap() && store.needs_scrub()));
}

/// A store with one run of metadata in two groups, its keys, and that run's path and length.
fn with_one_long_run() -> (SimDisk, Keys, (String, u64)) {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, 4 << 20);
    for number in 1..2500 {
        put(&mut store, number);
    }
    store.flush_next();
    put(&mut store, 2500);
    store.run_jobs();
    let run = disk.files().into_iter().find(|(path, _)| path.contains("/meta-")).unwrap();
    (disk, keys(&store), run)
}

/// Checks that damage has taken no more than `most` of `all` keys, changed none, and is reported if it took any.
#[track_caller]
fn check_left(disk: &SimDisk, all: &Keys, most: usize, expected: &[Damage], case: &str) {
    let (problems, (left, damage)) = (problems(disk), healed(disk));
    assert!(left.iter().all(|(key, value)| all.get(key) == Some(value)), "{case}");
    assert!(all.len() - left.len() <= most, "sound blocks are lost with their index: {case}");
    assert!(left == *all || problems > 0 && damage == expected, "{case}: {damage:?}");
    let store = device(disk, OVERLAY_BYTES);
    assert!(keys(&store) == left && all.keys().all(|key| store.meta(key).unwrap().as_ref() == left.get(key)), "{case}");
}

#[test]
fn one_place_that_is_damaged_in_both_copies_takes_no_more_than_a_block_of_keys() {
    let (sound, all, (path, len)) = with_one_long_run();
    for at in (0..len).rev().step_by(50).take(40).chain((0..len).step_by(2500)) {
        let disk = sound.snapshot();
        for path in &[path.clone(), spare_of(&path)] {
            disk.flip_byte(path, at);
        }
        check_left(&disk, &all, 7, &[Damage::Metadata], &format!("at {at}"));
    }
}

#[test]
fn a_lost_page_or_end_of_a_run_that_has_no_sound_spare_takes_only_its_own_keys() {
    let (sound, all, (path, len)) = with_one_long_run();
    for (start, is_cut, has_spare) in (0..len.div_ceil(PAGE)).flat_map(|page| {
        [(false, page % 2 == 0), (true, page % 2 == 1)].map(|(is_cut, has_spare)| (page * PAGE, is_cut, has_spare))
    }) {
        let disk = sound.snapshot();
        for file in [path.clone(), spare_of(&path)].map(|path| disk.shared().open(&path).unwrap()) {
            let zeros = vec![0; PAGE.min(len - start) as usize];
            if is_cut { file.truncate(start) } else { file.write_at(start, &zeros) }.unwrap();
        }
        // Folders of 0.7.0 have none.
        (!has_spare).then(|| disk.shared().remove(&spare_of(&path)).unwrap());
        let lost_bytes = if is_cut { len - start } else { PAGE };
        // Nothing says which keys a run has had whose end is lost, so the list of types is in doubt.
        let expected: &[_] =
            if start + lost_bytes >= len { &[Damage::Commit, Damage::Metadata] } else { &[Damage::Metadata] };
        check_left(&disk, &all, lost_bytes as usize / 160 + 12, expected, &format!("at {start}, cut: {is_cut}"));
    }
}

#[test]
fn blocks_are_found_in_either_copy_once_both_have_lost_their_end() {
    let (disk, all, (path, len)) = with_one_long_run();
    for (path, at) in [(path.clone(), len / 3), (spare_of(&path), len / 2)] {
        disk.flip_byte(&path, at);
        disk.shared().open(&path).unwrap().truncate(len - 64).unwrap();
    }
    check_left(&disk, &all, 0, &[], "without trailers");
}

#[test]
fn a_bad_sector_at_the_end_of_the_commit_log_fails_no_write() {
    for is_written_ahead in [false, true] {
        let disk = SimDisk::new(0);
        let mut store = device(&disk, 1 << 20);
        for number in 1..60u32 {
            put(&mut store, number);
            (!store.synced().is_multiple_of(PAGE))
                .then(|| disk.ruin_page("store/index-1/commits/0000000000", store.synced()));
            store.put_meta(&[9, number as u8], &vec![7; number as usize * 100]).unwrap();
            if is_written_ahead { store.commit_written() } else { store.commit() }.unwrap();
            store.sync().unwrap();
        }
        let all = keys(&store);
        disk.power_loss();
        drop(store);
        disk.shared().remove_dir("store/index-1/spare-commits").unwrap();
        assert!(healed(&disk) == (all, Vec::new()));
    }
}

#[test]
fn a_spare_of_the_commit_log_that_is_far_behind_leaves_the_last_room_to_new_writes() {
    for is_quota in [false, true] {
        let disk = SimDisk::new(0);
        let mut store = device(&disk, 4 << 20);
        for number in 1..3000 {
            put(&mut store, number);
        }
        drop(store);
        // As a folder of 0.7.0 is.
        disk.shared().remove_dir("store/index-1/spare-commits").unwrap();
        let limit = disk.used_bytes() + (300 << 10);
        if is_quota {
            disk.set_quota(limit)
        } else {
            disk.set_capacity(Some(limit))
        }
        let mut store = device(&disk, 4 << 20);
        for number in 3000..3500 {
            put(&mut store, number);
        }

        disk.set_capacity(None);
        put(&mut store, 3500);
        let all = keys(&store);
        disk.power_loss();
        drop(store);
        disk.shared().remove_dir("store/index-1/commits").unwrap();
        assert!(healed(&disk) == (all, Vec::new()), "the spare has not caught up");
    }
}

#[test]
fn a_bad_sector_beyond_the_end_of_the_spare_stops_neither_writes_nor_opening() {
    const LOG: &str = "store/index-1/commits/0000000000";
    for next in ["kill", "write", "sync"] {
        let disk = SimDisk::new(0);
        let mut store = device(&disk, 1 << 20);
        for number in 1..50 {
            put(&mut store, number);
        }
        let confirmed = keys(&store);
        store.put_meta(b"received", &[7; 10_000]).unwrap();
        store.commit_written().unwrap();
        disk.ruin_page(LOG, store.committed() - 1);
        if next == "sync" {
            store.sync().or_else(|_| store.sync()).unwrap();
        }
        if next != "kill" {
            store.put_meta(b"written", b"value").unwrap();
            store.commit_written().and_then(|()| store.sync()).unwrap();
        }
        let expected = if next == "kill" { confirmed } else { keys(&store) };
        disk.kill();
        drop(store);
        assert!(healed(&disk) == (expected, Vec::new()), "{next}");
    }
}

#[test]
fn a_bad_sector_is_not_given_up_if_it_has_the_only_copy_of_a_write() {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, 1 << 20);
    for number in 1..50 {
        put(&mut store, number);
    }
    disk.set_capacity(Some(disk.used_bytes() + 15_000));
    store.put_meta(b"written", &[7; 10_000]).unwrap();
    put(&mut store, 50);
    let (all, end) = (keys(&store), store.synced());
    disk.lose_unsynced();
    drop(store);
    disk.set_capacity(None);
    disk.ruin_page("store/index-1/commits/0000000000", end - 1);
    assert!(Store::open(disk.shared(), instep_store::Config::device(0)).is_err());
    // Without the note of how far the spare has to reach, nothing shows that the sector can be done without.
    disk.shared().replace("store/index-1/commits-length", b"").unwrap();
    assert!(Store::open(disk.shared(), instep_store::Config::device(0)).is_err());
    disk.end_read_faults();
    assert!(healed(&disk).0 == all);
}
