//! A catch-up's heads go straight into a run. That run, its digest and its cursor must still appear as one.

use std::collections::BTreeSet;

use instep_disk::Disk;
use instep_model::{ChangeId, TreeId};
use instep_node::FeedConfig;
use instep_replica::{HEADS_JOB, State};
use instep_sim::{Crash, Options, Tablet, World, ms, secs};
use instep_store::is_of_commit_log;

use crate::{cluster, fill, link};

const PHOTOS: usize = 1000;
const IN_OVERLAY: usize = 50;
const FRAME_BYTES: usize = 8192;
const OVERLAY_BYTES: usize = 64 << 10;

/// A reader who skips photos, and has most of them in runs and the rest in its overlay.
struct Story {
    world: World,
    writer: Tablet,
    reader: Tablet,
    photos: Vec<TreeId>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let feed = FeedConfig { frame_bytes: FRAME_BYTES, link_bytes: 8192, ..FeedConfig::default() };
        let (mut world, space, _) =
            cluster(Options { feed, overlay_bytes: Some(OVERLAY_BYTES), ..Options::large(seed) });
        let (writer, reader) = (world.join(space, &["photo"]), world.join(space, &[]));
        let photos = fill(&mut world, writer, "photo", PHOTOS, None);
        world.sync(reader);
        world.call(reader, |replica, _| {
            let store = replica.store_mut();
            store.put_meta(b"~filler", &[0; OVERLAY_BYTES]).and_then(|()| store.remove_meta(b"~filler")).unwrap();
            store.commit().unwrap();
        });
        for photo in &photos[PHOTOS - IN_OVERLAY..] {
            _ = world.edit(writer, *photo);
        }
        world.sync(writer);
        world.sync(reader);
        world.set_link(reader, link(5.0, 20));
        Self { world, writer, reader, photos }
    }

    /// The reader is stopped while every photo is edited, and started again.
    fn miss_edits(&mut self) {
        let Self { world, writer, reader, photos } = self;
        world.crash(*reader, Crash::Kill);
        for photo in photos.iter() {
            _ = world.edit(*writer, *photo);
        }
        world.sync(*writer);
        world.start(*reader);
    }

    /// The photos whose latest heads are in the reader's commit log.
    fn in_commit_log(&self) -> Vec<TreeId> {
        let disk = self.world.disk(self.reader);
        let files = disk.files().into_iter().filter(|(path, _)| is_of_commit_log(path));
        let log = Vec::from_iter(files.flat_map(|(path, _)| disk.read(&path).unwrap().unwrap()));
        let is_logged = |head: &ChangeId| memchr::memmem::find(&log, &head.0).is_some();
        self.photos.iter().copied().filter(|it| self.world.heads(self.writer, *it).iter().any(is_logged)).collect()
    }

    /// The reader gets every head from the feed, with no comparison or repair to cover for a mistake.
    fn check_catch_up(&mut self, comparisons_before: u64) {
        let Self { world, writer, reader, photos } = self;
        world.sync(*reader);
        assert!(photos.iter().all(|photo| world.heads(*reader, *photo) == world.heads(*writer, *photo)));
        assert_eq!(world.traffic(*reader).comparisons as u64, comparisons_before);
        world.crash(*reader, Crash::WorstPowerLoss);
        assert_eq!(world.verify_disk(*reader), [""; 0]);
        world.start(*reader);
        assert_eq!(world.status(*reader).digest, world.status(*writer).digest);
    }

    fn comparisons(&self) -> u64 {
        self.world.traffic(self.reader).comparisons as u64
    }
}

#[test]
fn heads_pass_by_the_commit_log_unless_the_overlay_has_an_older_entry() {
    for seed in 1..4 {
        let mut story = Story::new(seed);
        story.miss_edits();
        let (comparisons, mut logged) = (story.comparisons(), BTreeSet::new());
        let token = story.world.start_sync(story.reader).unwrap();
        while !story.world.has_synced(story.reader, token) {
            assert!(story.world.clock(story.reader) < secs(120), "the sync does not end");
            story.world.run_for(ms(1));
            logged.extend(story.in_commit_log());
        }
        assert!(story.photos[PHOTOS - IN_OVERLAY..].iter().all(|photo| logged.remove(photo)), "seed {seed}");
        // The last frame, which has the state, is applied like any other. Frames come in the order of ids.
        let later = logged.first().map_or(0, |first| story.photos.iter().filter(|photo| *photo >= first).count());
        assert!(later <= FRAME_BYTES / size_of::<ChangeId>(), "the heads of {later} photos with seed {seed}");
        story.check_catch_up(comparisons);
        story.world.settle();
    }
}

#[test]
fn a_crash_anywhere_between_a_run_of_heads_and_its_cursor_loses_no_head() {
    for (first, how) in [Crash::WorstPowerLoss, Crash::PowerLoss, Crash::Kill].into_iter().enumerate() {
        for writes in (first as u64..30).step_by(3) {
            let mut story = Story::new(writes);
            story.miss_edits();
            let (comparisons, reader) = (story.comparisons(), story.reader);
            story.world.crash_after_writes(reader, writes, how, ms(50));
            story.world.run_for(secs(2));
            story.world.disk(reader).crash_after(1 << 40);
            story.check_catch_up(comparisons);
        }
    }
}

#[test]
fn a_join_writes_its_trees_as_runs_and_a_crash_anywhere_in_it_leaves_none_half() {
    let Story { mut world, writer, photos, .. } = Story::new(3);
    let crashes = [Crash::WorstPowerLoss, Crash::PowerLoss, Crash::Kill].into_iter().cycle();
    for (writes, how) in (0..90).step_by(2).chain([1 << 40]).zip(crashes) {
        let reader = world.join(writer.space, &[]);
        world.isolate(reader);
        world.run_for(secs(2));
        world.set_link(reader, link(5.0, 20));
        world.reconnect(reader);
        world.crash_after_writes(reader, writes, how, ms(50));
        world.run_for(secs(2));
        world.disk(reader).crash_after(1 << 40);
        let mut story = Story { world, writer, reader, photos: photos.clone() };
        if writes == 1 << 40 {
            assert!(story.in_commit_log().len() < PHOTOS / 2, "{} were logged", story.in_commit_log().len());
        }
        story.check_catch_up(story.comparisons());
        world = story.world;
        world.crash(reader, Crash::Kill);
    }
}

#[test]
fn power_cuts_all_through_a_join_leave_whole_histories_and_the_tablets_own_writes() {
    let Story { mut world, writer, .. } = Story::new(4);
    world.select(writer, &["photo", "order"]);
    let orders = fill(&mut world, writer, "order", 150, None);
    for order in orders.iter().cycle().take(3 * orders.len()) {
        _ = world.edit(writer, *order);
    }
    world.sync(writer);
    let mut seen_midway = BTreeSet::new();
    for (gap, how) in [(11, Crash::PowerLoss), (17, Crash::WorstPowerLoss), (29, Crash::PowerLoss)] {
        let tablet = world.join(writer.space, &["order", "note"]);
        world.isolate(tablet);
        world.set_link(tablet, link(5.0, 20));
        let mut notes = Vec::new();
        // Each life is a little longer, so the join ends.
        for writes in (gap..).step_by(gap as usize) {
            notes.push(world.create(tablet, "note"));
            world.run_for(secs(2));
            world.reconnect(tablet);
            world.crash_after_writes(tablet, writes, how, secs(3600));
            let has_ended = |world: &mut World| !world.is_up(tablet) || world.status(tablet).in_step;
            world.wait_until("the power fails or the join ends", secs(60), has_ended);
            let has_joined = world.is_up(tablet);
            world.crash(tablet, how);
            assert_eq!(world.verify_disk(tablet), [""; 0]);

            world.isolate(tablet);
            world.start(tablet);
            assert!(notes.iter().all(|note| world.heads(tablet, note.object).has(&note.change)));
            let entries = world.list(tablet).unwrap();
            for entry in entries.iter().filter(|entry| !entry.held_heads.is_empty()) {
                let history = world.replica(tablet).history(tablet.space, entry.id, None, 10).unwrap().items;
                assert!(history.is_sorted_by(|parent, child| child.parents.has(&parent.id)));
                assert!(history[0].id == entry.id.as_change() && entry.held_heads.has(&history[history.len() - 1].id));
            }
            for (ty, all) in [("order", orders.len()), ("photo", PHOTOS)] {
                let count = entries.iter().filter(|entry| entry.ty.as_str() == ty).count();
                seen_midway.extend((1..all).contains(&count).then_some(ty));
            }
            if has_joined {
                break;
            }
        }
        world.reconnect(tablet);
        world.sync(tablet);
        world.sync(writer);
        assert_eq!(world.status(tablet).digest, world.status(writer).digest);
    }
    assert_eq!(seen_midway.len(), 2, "a cut has come amid each kind of type");
    world.settle();
}

#[test]
fn a_run_of_heads_is_not_installed_beneath_a_newer_entry() {
    let mut story = Story::new(2);
    // The first frame has the least ids.
    let pinned = *story.photos[..PHOTOS / 4].iter().min().unwrap();
    story.miss_edits();
    let (comparisons, reader) = (story.comparisons(), story.reader);
    story.world.hold_jobs(reader.host, Some(HEADS_JOB));
    story.world.run_for(ms(500));
    assert_ne!(story.world.heads(reader, pinned), story.world.heads(story.writer, pinned), "no job was held");

    // Written again as it is, the tree's entry moves to the overlay, where it would hide the run's.
    let heads = story.world.heads(reader, pinned);
    story.world.call(reader, |replica, now| {
        let (store, ty) = (replica.store_mut(), "photo".parse().unwrap());
        let root = store.root(reader.space, &ty, pinned).unwrap().unwrap();
        store.remove(reader.space, &ty, pinned).and_then(|()| store.insert(&root, heads)).unwrap();
        replica.pin(reader.space, pinned, true, now).unwrap();
    });
    story.world.hold_jobs(reader.host, None);
    story.check_catch_up(comparisons);
    let entries = story.world.list(reader).unwrap();
    assert!(entries.iter().all(|entry| (entry.state == State::Present) == (entry.id == pinned)));
    story.world.settle();
}
