//! Long histories and many heads: the work that they take, counted in reads and bytes, and their recovery from damage.

use instep_disk::SimDisk;
use instep_model::{Change, Heads, Kind, Payload, Root, Since};
use instep_store::{
    Config, Damage, Fit, NodeLog, Side, StoreOf, Stub, Tip,
    device::{ContentFiles, Store},
};

use crate::{history::pull_all, world::*};

/// Small enough to be flushed often, and large enough for the usual limits on histories and heads.
pub const OVERLAY_BYTES: usize = 256 << 10;

pub fn open<S: Side>(disk: &SimDisk) -> StoreOf<S> {
    StoreOf::open(disk.shared(), Config { overlay_bytes: OVERLAY_BYTES, recent_bytes: 0, ..usual::<S>() }).unwrap()
}

/// A first change, and then each on the one before, or else all on the first.
pub fn changes(root: &Root, count: usize, in_a_row: bool) -> Vec<Change> {
    let mut changes = vec![change(root.id(), &[], "first")];
    for number in 1..count {
        let parent = changes[if in_a_row { number - 1 } else { 0 }].id();
        changes.push(change(root.id(), &[parent], &format!("step {number}.")));
    }
    changes
}

/// Stores the changes, with a commit after every `group`.
pub fn add_all(store: &mut StoreOf<impl Either>, root: &Root, changes: &[Change], group: usize) {
    for changes in changes.chunks(group) {
        for change in changes {
            _ = add(store, root, change);
        }
        store.commit_durably().unwrap();
        store.run_jobs();
    }
}

pub fn stub(store: &StoreOf<impl Side>, root: &Root) -> Stub {
    store.stub(SPACE, &root.ty, root.id()).unwrap().unwrap()
}

fn reads<T>(disk: &SimDisk, work: impl FnOnce() -> T) -> (T, u64) {
    let before = disk.reads();
    (work(), disk.reads() - before)
}

/// Checks that a repeat, a fork and an orphan are each told apart in a few reads, all over a history in a row.
pub fn assert_quick_to_search(disk: &SimDisk, store: &StoreOf<impl Side>, root: &Root, changes: &[Change]) {
    let tip = stub(store, root).held;
    for old in changes.iter().step_by(changes.len() / 20) {
        let fork = change(root.id(), &[old.id()], "fork");
        let orphan = change(root.id(), &[fork.id()], "orphan");
        for (change, expected) in [(old, Fit::Held), (&fork, Fit::New), (&orphan, Fit::MissingParents(vec![fork.id()]))]
        {
            let (fit, reads) = reads(disk, || store.fit(SPACE, &root.ty, &tip, change).unwrap());
            assert_eq!(fit, expected);
            assert!(reads < 30, "{reads} reads");
        }
    }
}

fn long<S: Either>(count: usize) -> (SimDisk, Root, Vec<Change>) {
    let (disk, root) = (SimDisk::new(0), root(&ty("board"), 0));
    let changes = changes(&root, count, true);
    add_all(&mut open::<S>(&disk), &root, &changes, 200);
    (disk, root, changes)
}

#[test]
fn whether_a_change_is_held_takes_a_few_reads_even_right_after_a_start() {
    fn check<S: Either>() {
        let (disk, root, changes) = long::<S>(8000);
        assert_quick_to_search(&disk, &open::<S>(&disk), &root, &changes);
    }
    check::<ContentFiles>();
    check::<NodeLog>();
}

/// What a job finds to be lacking.
fn read_apart(store: &instep_store::Store, root: &Root, since: &Since) -> instep_store::Lacking {
    let search = store.search((SPACE, &root.ty, root.id()), stub(store, root).held, since).unwrap();
    search.read(&store.durable_log(), 64 << 10).unwrap()
}

#[test]
fn the_earlier_heads_of_a_tree_that_always_has_many_take_only_its_recent_changes() {
    let (disk, root) = (SimDisk::new(0), root(&ty("board"), 0));
    let (mut store, mut changes) = (open::<NodeLog>(&disk), changes(&root, 1, true));
    // Each writer is about a hundred changes behind. Some follow the same change, and some merge two.
    for number in 1..3000_usize {
        let behind = |by: usize| changes[number.saturating_sub(by)].id();
        let parents = Heads::from_iter([behind(100 + number % 3), behind(100 + number % 2)]);
        changes.push(change(root.id(), &Vec::from_iter(parents.iter().copied()), &number.to_string()));
    }
    let mut earlier = Vec::new();
    for part in changes.chunks(37) {
        add_all(&mut store, &root, part, part.len());
        earlier.push(stub(&store, &root));
    }
    let (latest, log) = (stub(&store, &root), store.durable_log());
    for then in earlier {
        let (found, reads) = reads(&disk, || log.heads_at(SPACE, &root.ty, latest.clone(), then.changed).unwrap());
        assert!(reads < latest.held.length - then.held.length + 200, "{reads} reads");
        assert!(found == Some((then.known, then.changed)));
    }
}

#[test]
fn a_job_answers_a_guess_as_the_store_does() {
    let (disk, root, changes) = long::<NodeLog>(8000);
    let (store, stranger) = (open::<NodeLog>(&disk), change(root.id(), &[changes[7].id()], "stranger").id());
    for (skipped, lacked) in [(0, 7999), (5000, 5100), (7000, 30), (9000, 7999)] {
        let (lacked, replaced) = ([changes[lacked].id(), stranger], [changes[3].id(), stranger]);
        let guess = instep_model::Guess {
            skipped,
            lacked: lacked.into_iter().collect(),
            replaced: replaced.into_iter().collect(),
        };
        let since = Since::Guess(guess.into());
        let part =
            store.changes_since((SPACE, &root.ty, root.id()), &stub(&store, &root).held, &since, 64 << 10).unwrap();
        assert!(!part.changes.is_empty() && part.unknown == [stranger] && read_apart(&store, &root, &since) == part);
    }
}

#[test]
fn each_part_of_a_pull_reads_little_more_than_it_brings() {
    let (disk, root, mut changes) = long::<NodeLog>(8000);
    let mut store = open::<NodeLog>(&disk);
    // Somebody was away for most of the history, and then sent an edit.
    let late = change(root.id(), &[changes[100].id()], "late");
    add_all(&mut store, &root, std::slice::from_ref(&late), 1);
    changes.push(late);
    let tip = stub(&store, &root).held;
    for held in [0, 1, 4000, 7990, 8000] {
        let mut next = Some(Since::Heads(changes[..held].last().map(Change::id).into_iter().collect()));
        let mut pulled = Vec::new();
        while let Some(since) = next {
            let (part, reads) =
                reads(&disk, || store.changes_since((SPACE, &root.ty, root.id()), &tip, &since, 64 << 10));
            let (part, search) = (part.unwrap(), if pulled.is_empty() { 320 } else { 0 });
            assert!(read_apart(&store, &root, &since) == part);
            assert!(reads < part.changes.len() as u64 + 100 + search, "{reads} reads, with {held} changes held");
            pulled.extend(part.changes.into_iter().map(|stored| stored.change));
            next = part.rest;
        }
        assert!(pulled == changes[held..]);
    }
}

#[test]
fn somebody_who_holds_much_that_was_stored_after_what_they_lack_is_served_in_bounded_steps() {
    let (disk, root) = (SimDisk::new(0), root(&ty("board"), 0));
    let (mut store, mut changes) = (open::<NodeLog>(&disk), changes(&root, 8000, true));
    let (held, aside) = (Heads::one(changes[7999].id()), change(root.id(), &[changes[4999].id()], "aside"));
    changes.insert(5000, aside.clone());
    add_all(&mut store, &root, &changes, 200);
    let (tip, mut next, mut pulled) = (stub(&store, &root).held, Some(Since::Heads(held)), Vec::new());
    while let Some(since) = next {
        let (part, reads) =
            reads(&disk, || store.changes_since((SPACE, &root.ty, root.id()), &tip, &since, 64 << 10).unwrap());
        assert!(reads < 1800, "{reads} reads");
        assert!(read_apart(&store, &root, &since) == part);
        pulled.extend(part.changes.into_iter().map(|stored| stored.change));
        next = part.rest;
    }
    assert!(pulled.contains(&aside) && pulled.len() <= 3001, "{} changes", pulled.len());
}

#[test]
fn the_scrub_reads_a_long_history_in_steps_and_finds_damage_at_its_start() {
    fn check<S: Either>() {
        let (disk, root, _) = long::<S>(4000);
        let mut store = open::<S>(&disk);
        assert_eq!(flip(&disk, if S::IS_NODE { "store/log" } else { "store/content" }, b"step 7."), 1);
        loop {
            let (ended, reads) = reads(&disk, || store.scrub(100).unwrap());
            assert!(reads < 200, "{reads} reads");
            if ended {
                break;
            }
        }
        assert_eq!(store.take_damage(), [Damage::History { space: SPACE, ty: root.ty.clone(), tree: root.id() }]);
        assert_eq!(stub(&store, &root).is_present(), S::IS_NODE);
    }
    check::<ContentFiles>();
    check::<NodeLog>();
}

#[test]
fn a_history_that_is_dropped_and_stored_again_in_part_does_not_seem_to_have_the_rest() {
    let (disk, root, changes) = long::<ContentFiles>(600);
    let mut store = open::<ContentFiles>(&disk);
    store.update(SPACE, &root.ty, &Stub { held: Tip::default(), ..stub(&store, &root) }).unwrap();
    let other = change(root.id(), &[changes[199].id()], "other");
    add_all(&mut store, &root, &[&changes[..200], &[other]].concat(), 200);
    assert_eq!(store.fit(SPACE, &root.ty, &stub(&store, &root).held, &changes[200]).unwrap(), Fit::New);
}

#[test]
fn a_device_answers_rightly_after_damage_to_its_table_of_changes_and_indexes_again() {
    let (disk, root, changes) = long::<ContentFiles>(4000);
    let runs = disk.files().into_iter().filter(|(path, bytes)| path.contains("/changes-") && *bytes > 4096);
    assert!(runs.map(|(path, bytes)| disk.flip_byte(&path, bytes / 2)).count() > 0);
    let mut store = open::<ContentFiles>(&disk);
    let tip = stub(&store, &root).held;
    let damaged = changes.iter().position(|change| {
        assert_eq!(store.fit(SPACE, &root.ty, &tip, change).unwrap(), Fit::Held);
        !store.is_indexed(&tip)
    });
    assert!(damaged.is_some() && store.needs_scrub());
    while store.needs_scrub() {
        let (_, reads) = reads(&disk, || store.scrub(100).unwrap());
        assert!(reads < 200, "{reads} reads");
        store.run_jobs();
    }
    assert_eq!(store.take_damage(), []);
    assert_quick_to_search(&disk, &store, &root, &changes);
    let tip = stub(&store, &root).held;
    assert!(changes.iter().all(|change| store.fit(SPACE, &root.ty, &tip, change).unwrap() == Fit::Held));
}

#[test]
fn a_lost_commit_leaves_neither_a_gap_in_the_table_of_changes_nor_wrong_heads() {
    let (disk, [board, poll]) = (SimDisk::new(0), [0, 1].map(|number| root(&ty("board"), number)));
    let (mut store, row, forks) = (open::<ContentFiles>(&disk), changes(&board, 300, true), changes(&poll, 60, false));
    for (number, (row, forks)) in row.chunks(50).zip(forks.chunks(10)).enumerate() {
        for change in row {
            _ = add(&mut store, &board, change);
        }
        store.put_meta(b"note", format!("commit {number}").as_bytes()).unwrap();
        add_all(&mut store, &poll, forks, 10);
    }
    drop(store);
    assert_eq!(
        ["commits", "spare-commits"].map(|log| flip(&disk, &format!("store/index-1/{log}"), b"commit 4")),
        [1, 1]
    );
    let mut store = open::<ContentFiles>(&disk);
    assert_eq!(store.fit(SPACE, &board.ty, &stub(&store, &board).held, &row[220]).unwrap(), Fit::Held);
    assert_eq!(store.stub(SPACE, &poll.ty, poll.id()).unwrap(), None);
    scrub_all(&mut store);
    assert_quick_to_search(&disk, &store, &board, &row);
    assert_eq!(Model::read(&store).trees.len(), 1);
}

#[test]
fn a_tombstone_that_is_not_a_head_is_known_without_a_read() {
    for (place, later) in [(1, 0), (5, 50), (5, 200), (200, 50)] {
        let (disk, root, changes) = long::<ContentFiles>(place);
        let mut store = open::<ContentFiles>(&disk);
        let is_deleted = |store: &Store| {
            let tip = stub(store, &root).held;
            reads(&disk, || store.is_deleted(SPACE, &root.ty, root.id(), &tip).unwrap())
        };
        assert_eq!(is_deleted(&store), (false, 0));
        add(&mut store, &root, &tombstone(&changes[place - 1]));
        for _ in 0..later {
            _ = hold(&mut store, &root, "on top").unwrap();
        }
        store.commit_durably().unwrap();
        drop(store);
        assert_eq!(is_deleted(&open::<ContentFiles>(&disk)), (true, 0));
    }
}

fn tombstone(parent: &Change) -> Change {
    let (parents, empty) = (Heads::one(parent.id()), Payload::Inline(Default::default()));
    Change::sign(&KEY, parent.tree(), parents, 0, Kind::Tombstone, empty).unwrap()
}

#[test]
fn each_of_many_heads_takes_a_few_hundred_bytes_and_all_outlast_a_power_cut() {
    fn check<S: Either>() {
        let (disk, root) = (SimDisk::new(0), root(&ty("poll"), 0));
        let (mut store, changes) = (open::<S>(&disk), changes(&root, 3000, false));
        for (number, part) in changes.chunks(700).enumerate() {
            add_all(&mut store, &root, part, 1 + number % 2 * 9);
            let model = Model::read(&store);
            let range = store.stub_range(SPACE, &root.ty, (root.id().prefix(), root.id().prefix()));
            assert_eq!(range.scan(root.id().prefix()).next().unwrap().unwrap(), stub(&store, &root));
            store.insert(&root, changes[..100].iter().map(Change::id).collect()).unwrap();
            store.rollback();
            assert!(Model::read(&store) == model);
            disk.power_loss();
            store = open::<S>(&disk);
            assert!(Model::read(&store) == model);
        }
        let tip = stub(&store, &root).held;
        assert_eq!(tip.heads, changes[1..].iter().map(Change::id).collect());
        let written_bytes = S::logged_bytes(&store);
        assert!(written_bytes < 3000 * 600, "{written_bytes} bytes");
        let half = changes[1..1500].iter().map(Change::id).collect();
        assert!(pull_all(&store, &root, &tip, half, 64 << 10).ends_with(&changes[1500..]));
    }
    check::<ContentFiles>();
    check::<NodeLog>();
}
