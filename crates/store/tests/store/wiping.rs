//! The order of the steps that take erased bytes out of a device's files.

use instep_disk::{Disk, Job, PAGE_BYTES, SimDisk};
use instep_model::Root;
use instep_store::device::{Leeway, Store, Wiped};

use crate::world::{Either, SPACE, change, device, hold, root, ty};

/// A device pauses after each round.
#[test]
fn one_round_serves_all_types_that_are_stored_again() {
    let mut store = device(&SimDisk::new(0), 1 << 20);
    for ty in (0..14).map(|number| ty(&format!("type{number}"))) {
        hold(&mut store, &root(&ty, 0), "kept").unwrap();
        store.note_strays(SPACE, &ty);
        store.wipe_strays(SPACE, &ty);
        store.commit_durably().unwrap();
    }
    let (mut copies, mut rounds) = (0, 0);
    let with_strays = |store: &Store| store.types(SPACE).filter(|(ty, _)| store.has_strays(SPACE, ty)).count();
    for _ in 0..1000 {
        let before = with_strays(&store);
        let wiped = store.wipe(Leeway { copy_bytes: u64::MAX, may_begin_round: true }).unwrap();
        assert_eq!(with_strays(&store) < before, matches!(wiped, Wiped::Copying(SPACE)), "the tables hear of that");
        copies += usize::from(matches!(wiped, Wiped::Moved(..)));
        rounds += usize::from(matches!(wiped, Wiped::Round { .. }));
        if let Wiped::Zeroing(job) = wiped {
            job.run();
        }
        store.commit_durably().unwrap();
        store.run_jobs();
    }
    assert_eq!((copies, rounds, store.is_wiping()), (14, 1, false));
}

/// Gives a tree another history in place of the one that it holds, as a purge does.
fn erase(store: &mut Store, root: &Root) {
    let mut stub = store.stub(SPACE, &root.ty, root.id()).unwrap().unwrap();
    store.erase(SPACE, &root.ty, root.id(), &mut stub.held).unwrap();
    Either::store(store, root, stub, &change(root.id(), &[], ""));
}

/// Wipes until a device would pause, and then does all that it may do in the pause. Counts the steps' reads.
fn wipe_for_one_pause(store: &mut Store, disk: &SimDisk) -> u64 {
    let mut leeway = Leeway { copy_bytes: u64::MAX, may_begin_round: true };
    let (mut reads, mut idle_steps) = (0, 0);
    while idle_steps < 2 {
        let before = disk.reads();
        let wiped = store.wipe(leeway).unwrap();
        reads += disk.reads() - before;
        idle_steps = if matches!(wiped, Wiped::Nothing) { idle_steps + 1 } else { 0 };
        match wiped {
            Wiped::Zeroing(job) => job.run(),
            Wiped::Round { was_full } => leeway.may_begin_round = was_full,
            _ => {}
        }
        store.commit_durably().unwrap();
        store.run_jobs();
    }
    reads
}

fn has(disk: &SimDisk, text: &str) -> bool {
    disk.snapshot().any_durable(|_, bytes| bytes.windows(text.len()).any(|part| part == text.as_bytes()))
}

/// Such a page reads as zeros, or as its copy does, and may be readable again later.
#[test]
fn an_unreadable_page_is_wiped_too() {
    let (disk, order) = (SimDisk::new(0), ty("order"));
    let mut store = device(&disk, 1 << 20);
    for number in 0..200 {
        hold(&mut store, &root(&order, number), if number == 0 { "personal" } else { "other" }).unwrap();
        store.commit_durably().unwrap();
    }
    erase(&mut store, &root(&order, 0));
    store.commit_durably().unwrap();
    store.wipe(Leeway { copy_bytes: u64::MAX, may_begin_round: false }).unwrap();
    store.commit_durably().unwrap();
    let is_personal = |path: &str| disk.read(path).unwrap().unwrap().windows(8).any(|part| part == b"personal");
    let paths = Vec::from_iter(disk.files().into_iter().map(|(path, _)| path).filter(|path| is_personal(path)));
    assert_eq!(paths.len(), 3, "the content, the commit log and its spare: {paths:?}");
    for path in &paths {
        disk.fail_reads(path, 0..PAGE_BYTES);
    }
    wipe_for_one_pause(&mut store, &disk);
    assert!(!store.is_wiping() && !has(&disk, "personal"));
}

#[test]
fn strays_go_although_another_erasure_comes_in_each_pause() {
    let (disk, order) = (SimDisk::new(0), ty("order"));
    let mut store = device(&disk, 1 << 20);
    hold(&mut store, &root(&order, 0), "a stray").unwrap();
    store.remove(SPACE, &order, root(&order, 0).id()).unwrap();
    for number in 1..3 {
        hold(&mut store, &root(&order, number), "other").unwrap();
        store.commit().unwrap();
        erase(&mut store, &root(&order, number));
        store.commit().unwrap();
        wipe_for_one_pause(&mut store, &disk);
    }
    assert!(!has(&disk, "a stray"));
}

#[test]
fn more_erasures_than_a_round_takes_need_no_pause_and_about_one_read_each() {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, 1 << 20);
    // No type grows enough to learn a dictionary.
    let roots = Vec::from_iter((0..17_000).map(|number| root(&ty(&format!("type{}", number % 40)), number)));
    for root in &roots {
        hold(&mut store, root, "personal").unwrap();
    }
    store.commit().unwrap();
    store.run_jobs();
    for root in &roots {
        erase(&mut store, root);
    }
    store.commit().unwrap();
    let reads = wipe_for_one_pause(&mut store, &disk);
    assert!(!has(&disk, "personal") && !store.is_wiping());
    assert!(reads < roots.len() as u64 * 3 / 2, "{reads}");
}

#[test]
fn what_an_earlier_format_has_left_in_the_metadata_goes_whenever_it_is_erased() {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, 1 << 20);
    let texts = ["the first name", "the second name"];
    // With so much else there, no merge comes by itself.
    for number in 0..200 {
        store.put_meta(&[b'k', number], &[number; 500]).unwrap();
    }
    for (number, text) in (0..).zip(texts) {
        store.put_meta(&[b'r', number], text.as_bytes()).unwrap();
    }
    store.commit().unwrap();
    store.store_outbox_as_before_format_6().unwrap();
    for (number, text) in (0..).zip(texts) {
        assert!(has(&disk, text));
        store.remove_meta(&[b'r', number]).unwrap();
        store.wipe_outbox();
        store.commit().unwrap();
        wipe_for_one_pause(&mut store, &disk);
        assert!(!has(&disk, text), "{text}");
    }
    let oldest_run = || disk.files().into_iter().find(|(path, _)| path.contains("/meta-1-"));
    let before = oldest_run();
    store.wipe_outbox();
    store.commit().unwrap();
    wipe_for_one_pause(&mut store, &disk);
    assert_eq!(oldest_run(), before, "later erasures need no merge");
}

#[test]
fn a_tree_that_grows_just_before_the_last_step_of_a_copy_is_not_taken_for_damaged() {
    let (disk, order) = (SimDisk::new(0), ty("order"));
    let mut store = device(&disk, 1 << 20);
    hold(&mut store, &root(&order, 0), "before the copy").unwrap();
    store.note_strays(SPACE, &order);
    store.wipe_strays(SPACE, &order);
    store.commit_durably().unwrap();
    store.wipe(Leeway { copy_bytes: u64::MAX, may_begin_round: false }).unwrap();
    store.commit_durably().unwrap();
    hold(&mut store, &root(&order, 0), "during the copy").unwrap();
    store.commit_durably().unwrap();
    wipe_for_one_pause(&mut store, &disk);
    assert!(!store.needs_scrub());
}

/// Has a tree held among others and erased, up to the moment at which the zeros are written. Its commit follows so many
/// bytes of `padding`.
fn erase_up_to_the_zeros(disk: &SimDisk, padding: usize) -> (Store, Job) {
    let (mut store, order) = (device(disk, 1 << 20), ty("order"));
    hold(&mut store, &root(&order, 1), "other").unwrap();
    store.put_meta(b"k", &vec![1; padding]).unwrap();
    store.commit_durably().unwrap();
    hold(&mut store, &root(&order, 0), "personal").unwrap();
    store.commit_durably().unwrap();
    erase(&mut store, &root(&order, 0));
    loop {
        store.commit_durably().unwrap();
        store.run_jobs();
        if let Wiped::Zeroing(job) = store.wipe(Leeway { copy_bytes: u64::MAX, may_begin_round: true }).unwrap() {
            store.commit_durably().unwrap();
            return (store, job);
        }
    }
}

fn file_under(disk: &SimDisk, folder: &str) -> String {
    disk.files().into_iter().map(|(path, _)| path).find(|path| path.starts_with(folder)).unwrap()
}

#[test]
fn a_bad_page_of_the_commit_log_that_takes_no_part_of_the_zeros_is_wiped_later() {
    // With some of these paddings, the zeros end in the page that has the erased record.
    for padding in (0..PAGE_BYTES as usize).step_by(256) {
        let disk = SimDisk::new(0);
        let (mut store, zeroing) = erase_up_to_the_zeros(&disk, padding);
        // The log goes on beyond that page, so no later commit writes it again.
        store.put_meta(b"k", &[1; 2 * PAGE_BYTES as usize]).unwrap();
        store.commit_durably().unwrap();
        let log = file_under(&disk, "store/index-1/commits/");
        let record = disk.read(&log).unwrap().unwrap().windows(8).position(|part| part == b"personal").unwrap() as u64;
        // The spare stands in for the page, and has a hole there.
        let spare = disk.open(&file_under(&disk, "store/index-1/spare-commits/")).unwrap();
        spare.write_at(record - record % PAGE_BYTES, &[0; PAGE_BYTES as usize]).unwrap();
        disk.ruin_page(&log, record);
        zeroing.run();
        for _ in 0..2 {
            wipe_for_one_pause(&mut store, &disk);
        }
        assert!(!store.is_wiping() && !has(&disk, "personal"), "with a padding of {padding}");
    }
}

#[test]
fn content_with_a_page_that_takes_no_zeros_is_stored_again() {
    let disk = SimDisk::new(0);
    let (mut store, zeroing) = erase_up_to_the_zeros(&disk, 0);
    // No write of one page covers a bad sector of two, so each fails.
    let content = file_under(&disk, "store/content/");
    disk.ruin_page(&content, 0);
    disk.fail_reads(&content, 0..2 * PAGE_BYTES);
    zeroing.run();
    disk.end_read_faults();
    for _ in 0..2 {
        wipe_for_one_pause(&mut store, &disk);
    }
    assert!(!store.is_wiping() && !has(&disk, "personal") && has(&disk, "other"));
}
