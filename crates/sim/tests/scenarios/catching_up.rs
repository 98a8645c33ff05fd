//! A catch-up ends at a fixed cut, and survives whatever happens in the middle of it.

use std::time::Duration;

use instep_model::TreeId;
use instep_node::FeedConfig;
use instep_sim::{Crash, Host, Options, Tablet, World, ms, secs};
use instep_store::{Half, Harm};

use crate::{cluster, fill, link};

const PHOTOS: usize = 3000;
const ORDERS: usize = 200;
/// What a photo's new head takes, with a brief name, in frames this small.
const STUB_BYTES: usize = 37;

/// A reader of orders, who was away while every order and photo was edited.
struct Story {
    world: World,
    owners: [Host; 3],
    writer: Tablet,
    reader: Tablet,
    photos: Vec<TreeId>,
    orders: Vec<TreeId>,
    edits: usize,
}

impl Story {
    fn new(seed: u64) -> Self {
        let feed = FeedConfig { frame_bytes: 4096, link_bytes: 4096, ..FeedConfig::default() };
        let (mut world, space, owners) = cluster(Options { feed, ..Options::large(seed) });
        let (writer, reader) = (world.join(space, &["order", "photo"]), world.join(space, &["order"]));
        // Every owner has a device, and so keeps its cuts.
        for owner in owners {
            let bystander = world.join(space, &[]);
            world.reach_only(bystander, owner);
            world.drop_connections(bystander, None);
            world.sync(bystander);
        }
        let orders = fill(&mut world, writer, "order", ORDERS, None);
        let photos = fill(&mut world, writer, "photo", PHOTOS, None);
        world.sync(reader);
        world.isolate(reader);
        world.drop_connections(reader, None);
        for object in orders.iter().chain(&photos) {
            _ = world.edit(writer, *object);
        }
        world.sync(writer);
        Self { world, owners, writer, reader, photos, orders, edits: 0 }
    }

    /// The same, but only a third of the photos were edited.
    fn a_third_behind(seed: u64, has_cursors: bool) -> Self {
        let mut story = Self::new(seed);
        story.come_back(10.0);
        story.world.sync(story.reader);
        story.world.isolate(story.reader);
        story.world.drop_connections(story.reader, None);
        if !has_cursors {
            story.world.call(story.reader, |replica, now| replica.forget_cursors(now)).unwrap();
        }
        for _ in 0..20 {
            story.write(50);
        }
        story
    }

    fn come_back(&mut self, megabits: f64) {
        self.world.set_link(self.reader, link(megabits, 60));
        for owner in self.owners {
            self.world.set_cut(self.reader, owner, false);
            self.world.set_cut(owner, self.reader, false);
        }
        self.world.call(self.reader, |replica, now| replica.wake(now));
    }

    /// Edits an order and so many photos, and lets 100 ms pass.
    fn write(&mut self, photos: usize) {
        self.world.edit(self.writer, self.orders[self.edits % ORDERS]);
        for _ in 0..photos {
            self.edits += 1;
            self.world.edit(self.writer, self.photos[self.edits * 7 % PHOTOS]);
        }
        self.world.run_for(ms(100));
    }

    /// Has the reader sync while so many `photos` are edited each 100 ms, and calls `meanwhile` with the bytes that it has
    /// had so far. Gives the time and the bytes that it took.
    fn catch_up(&mut self, photos: usize, mut meanwhile: impl FnMut(&mut Self, usize)) -> (Duration, usize) {
        let (began, before) = (self.world.now(), self.world.traffic(self.reader).bytes_down);
        let (sync, bytes) =
            (self.world.start_sync(self.reader).unwrap(), |it: &Self| it.world.traffic(it.reader).bytes_down);
        for step in 0.. {
            if self.world.has_synced(self.reader, sync) {
                break;
            }
            assert!(self.world.now() - began < secs(120), "the catch-up does not end");
            self.write(photos);
            meanwhile(self, bytes(self) - before);
            if step % 5 == 0 {
                self.world.check_device(self.reader);
            }
        }
        (self.world.now() - began, bytes(self) - before)
    }

    fn node(&self) -> Option<Host> {
        let instep_replica::Link::Connected(node) = self.world.status(self.reader).link else { return None };
        Some(self.owners[self.world.map().owners(&self.reader.space).iter().position(|owner| *owner == node)?])
    }

    /// The comparisons and pulls that the reader has asked for.
    fn requests(&self) -> usize {
        let traffic = self.world.traffic(self.reader);
        traffic.comparisons + traffic.pulls
    }
}

/// What the reader has missed, on the wire.
const MISSED_BYTES: usize = PHOTOS * STUB_BYTES + ORDERS * 100;

#[test]
fn a_sync_on_a_link_that_is_slower_than_the_space_takes_what_was_missed_and_no_more() {
    let mut story = Story::new(1);
    let requests = story.requests();
    story.come_back(0.1);
    // 16 KB of new heads a second, on a link that takes 12.5.
    let (took, _) = story.catch_up(40, |_, _| ());
    assert!(took.as_secs_f64() < 1.1 * MISSED_BYTES as f64 / 12_500.0 + 1.0, "{took:?}");
    assert_eq!(story.requests(), requests);
    assert!(!story.world.status(story.reader).in_step, "its cut is long out of date");
    story.world.settle();
}

#[test]
fn a_change_of_node_keeps_the_progress_and_about_the_cut_and_takes_nothing_backwards() {
    for (seed, at_bytes) in [(1, 10_000), (2, 50_000), (3, 110_000)] {
        let mut story = Story::new(seed);
        let (requests, mut killed) = (story.requests(), None);
        story.come_back(0.2);
        let (took, _) = story.catch_up(30, |story, bytes| {
            if bytes >= at_bytes && killed.is_none() {
                killed = story.node().inspect(|node| story.world.crash(*node, Crash::Kill));
            }
        });
        assert!(killed.is_some() && story.requests() == requests, "seed {seed}");
        assert!(took.as_secs_f64() < MISSED_BYTES as f64 / 25_000.0 + 1.2, "seed {seed}: {took:?}");
        story.world.settle();
    }
}

/// A type without a cursor starts at its end, which is past the goal of the round that was cut off.
#[test]
fn a_round_does_not_go_on_to_its_goal_once_the_cursors_are_lost() {
    for at_bytes in [10_000, 50_000] {
        let (mut story, mut has_forgotten) = (Story::new(1), false);
        story.come_back(0.2);
        story.catch_up(30, |story, bytes| {
            if bytes >= at_bytes && !std::mem::replace(&mut has_forgotten, true) {
                story.world.call(story.reader, |replica, now| replica.forget_cursors(now)).unwrap();
                story.world.drop_connections(story.reader, None);
            }
        });
        assert!(has_forgotten);
        story.world.settle();
    }
}

/// A device asks for such a barrier once the writes that it came back with are saved.
#[test]
fn an_early_barrier_costs_no_second_round_even_among_the_heads_or_after_a_change_of_node() {
    for (kill_at_bytes, barrier_at_bytes) in [(None, 30_000), (Some(5_000), 70_000)] {
        let mut story = Story::new(9);
        story.come_back(0.2);
        let (began, mut killed, mut later) = (story.world.now(), None, None);
        story.catch_up(30, |story, bytes| {
            if kill_at_bytes.is_some_and(|at| bytes >= at) && killed.is_none() {
                killed = story.node().inspect(|node| story.world.crash(*node, Crash::Kill));
            }
            if bytes >= barrier_at_bytes && later.is_none() {
                later = story.world.start_sync(story.reader).ok();
            }
        });
        assert_eq!(killed.is_some(), kill_at_bytes.is_some());
        assert!(story.world.has_synced(story.reader, later.unwrap()));
        // The space takes half of the link, so a second round would take half as long as the first.
        let took = story.world.now() - began;
        assert!(took.as_secs_f64() < 1.25 * MISSED_BYTES as f64 / 25_000.0, "{took:?}");
        story.world.settle();
    }
}

#[test]
fn a_thin_link_that_flaps_keeps_its_cut_and_finishes() {
    let mut story = Story::new(4);
    story.come_back(0.1);
    let mut cut_at = story.world.now();
    let (took, _) = story.catch_up(60, |story, _| {
        if story.world.now() >= cut_at + secs(2) {
            cut_at = story.world.now();
            story.world.drop_connections(story.reader, None);
        }
    });
    assert!(took.as_secs_f64() < 2.0 * MISSED_BYTES as f64 / 12_500.0, "{took:?}");
    story.world.settle();
}

#[test]
fn a_device_that_loses_power_in_a_catch_up_goes_on_from_its_last_frame_to_a_later_cut() {
    let mut story = Story::new(5);
    let requests = story.requests();
    story.come_back(0.2);
    for _ in 0..3 {
        for _ in 0..15 {
            story.write(10);
        }
        story.world.check_device(story.reader);
        story.world.crash(story.reader, Crash::PowerLoss);
        story.world.start(story.reader);
    }
    let (_, bytes) = story.catch_up(10, |_, _| ());
    assert!(bytes < MISSED_BYTES * 3 / 4 && story.requests() == requests, "{bytes}");
    story.world.settle();
}

/// The orders differ at the goal, and are compared at later instants, while the photos are still on their way to it.
#[test]
fn a_comparison_in_a_catch_up_is_not_overwritten_by_older_frames() {
    let mut story = Story::new(6);
    for half in [Half::Stub, Half::SkipRecord] {
        story.world.harm_entries(story.reader, &story.orders[..20], half, Harm::Remove);
    }
    story.come_back(0.2);
    let (comparisons, mut killed) = (story.world.traffic(story.reader).comparisons, None);
    story.catch_up(10, |story, bytes| {
        if bytes > 90_000 && killed.is_none() {
            killed = story.node().inspect(|node| story.world.crash(*node, Crash::Kill));
        }
    });
    assert!(story.world.traffic(story.reader).comparisons > comparisons);
    story.world.settle();
}

#[test]
fn entries_that_are_lost_in_a_catch_up_give_no_tree_the_heads_of_another() {
    let mut story = Story::new(7);
    story.come_back(0.2);
    let mut harmed: Vec<_> = story.photos.iter().copied().step_by(9).collect();
    story.catch_up(10, |story, bytes| {
        if bytes > 40_000 && !harmed.is_empty() {
            story.world.harm_entries(story.reader, &std::mem::take(&mut harmed), Half::Stub, Harm::Remove);
        }
    });
    story.world.settle();
}

#[test]
fn a_cluster_that_is_restored_in_a_catch_up_takes_the_device_to_its_own_heads() {
    let mut story = Story::new(8);
    let backups = story.world.back_up_cluster();
    let lost = fill(&mut story.world, story.writer, "photo", 500, None);
    story.world.crash(story.writer, Crash::Kill);
    story.world.wipe(story.writer);
    story.come_back(0.2);
    story.world.run_for(secs(3));
    assert!(lost.iter().any(|photo| story.world.replica(story.reader).entry(story.reader.space, *photo).is_ok()));
    story.world.restore_cluster(&backups);
    for _ in 0..20 {
        story.world.run_for(ms(500));
        story.world.check_device(story.reader);
    }
    story.world.settle();
}

#[test]
fn a_pending_tree_gets_its_heads_from_changes_whose_parents_are_only_hinted_at() {
    let mut story = Story::new(9);
    story.come_back(1.0);
    story.world.sync(story.reader);
    story.world.select(story.reader, &["order", "photo"]);
    story.world.run_for(ms(200));
    story.world.isolate(story.reader);
    story.world.drop_connections(story.reader, None);
    for _ in 0..10 {
        story.write(50);
    }
    let comparisons = story.world.traffic(story.reader).comparisons;
    assert!(story.world.status(story.reader).counts.pending > 2000);
    story.come_back(1.0);
    story.catch_up(10, |_, _| ());
    assert_eq!(story.world.traffic(story.reader).comparisons, comparisons);
    story.world.settle();
}

#[test]
fn a_device_without_cursors_is_placed_by_samples_and_takes_little_more_than_with_them() {
    let mut story = Story::a_third_behind(10, false);
    let requests = story.requests();
    story.come_back(10.0);
    let (_, bytes) = story.catch_up(0, |_, _| ());
    assert!(bytes < 1000 * STUB_BYTES * 5 / 4 && story.requests() == requests, "{bytes}");
    story.world.settle();
}

/// The history's heads then go further back than its content, whose first run is too long to be made on the spot.
#[test]
fn a_device_without_cursors_sends_its_samples_unasked_and_to_one_node_only() {
    let time_to_start = |has_cursors: bool| {
        let mut story = Story::a_third_behind(11, has_cursors);
        story.come_back(10.0);
        story.world.set_link(story.reader, link(10.0, 180));
        let (began, before) = (story.world.now(), story.world.traffic(story.reader));
        let reader = story.reader;
        let has_started = |world: &mut World| matches!(world.status(reader).link, instep_replica::Link::Connected(_));
        story.world.wait_until("the stream starts", secs(5), has_started);
        let (took, sent) = (story.world.now() - began, story.world.traffic(reader).bytes_up);
        story.world.run_for(ms(5));
        story.world.crash(story.node().unwrap(), Crash::Kill);
        story.catch_up(0, |_, _| ());
        let sent_since = story.world.traffic(reader).bytes_up - sent;
        assert!(sent_since < 2000 && story.requests() == before.comparisons + before.pulls, "{sent_since} bytes");
        took
    };
    let (with, without) = (time_to_start(true), time_to_start(false));
    assert!(without < with + ms(90), "{without:?} against {with:?}");
}

#[test]
fn content_follows_heads_that_were_rebuilt_for_another_device() {
    let (mut world, space, owners) = cluster(Options::large(1));
    let (writer, skipping) = (world.join(space, &["order"]), world.join(space, &[]));
    let orders = fill(&mut world, writer, "order", 50, None);
    world.sync(skipping);
    world.isolate(skipping);
    for _ in 0..3 {
        for order in &orders {
            _ = world.edit(writer, *order);
        }
    }
    let selecting = world.join(space, &["order"]);
    for device in [writer, selecting] {
        _ = world.sync(device);
    }
    world.isolate(selecting);
    for node in owners {
        world.crash_for(node, Crash::Kill, ms(100));
    }
    world.run_for(secs(5));
    world.reach_only(writer, owners[0]);
    world.sync(writer);
    for order in &orders {
        _ = world.edit(writer, *order);
    }
    fill(&mut world, writer, "order", 30, Some(10_000));
    world.heal();
    for reader in [skipping, selecting] {
        world.reach_only(reader, owners[0]);
    }
    for reader in [skipping, selecting] {
        assert!(world.sync(reader) < secs(15));
    }
    world.settle();
}

#[test]
fn a_writer_is_not_sent_its_own_backlog() {
    let (mut world, space, _) = cluster(Options::large(1));
    let writer = world.join(space, &["order"]);
    world.sync(writer);
    world.isolate(writer);
    for _ in 0..2000 {
        _ = world.try_create(writer, "order", Some(250)).unwrap();
    }
    let before = world.traffic(writer);
    world.set_link(writer, link(20.0, 60));
    world.heal();
    world.sync(writer);
    let after = world.traffic(writer);
    assert!(5 * (after.bytes_down - before.bytes_down) < after.bytes_up - before.bytes_up, "{before:?} {after:?}");
    assert_eq!((after.comparisons, after.pulls), (before.comparisons, before.pulls));
    world.settle();
}

#[test]
fn many_heads_are_sent_as_differences() {
    (1..=4).for_each(send_many_heads);
}

fn send_many_heads(seed: u64) {
    let (mut world, space, _) = cluster(Options::large(seed));
    let [writer, selecting] = [(); 2].map(|()| world.join(space, &["order"]));
    let skipping = world.join(space, &[]);
    let first = world.create(writer, "order");
    for _ in 0..1000 {
        _ = world.fork(writer, &first);
    }
    world.settle();
    assert!(world.heads(skipping, first.object).len() >= 1000);
    // A reader that has joined in the middle of those is still owed the round that has the rest.
    world.run_for(secs(2));
    let before = [selecting, skipping].map(|reader| world.traffic(reader));
    for _ in 0..10 {
        world.fork(writer, &first);
        world.run_for(secs(1));
    }
    for (reader, before) in [selecting, skipping].into_iter().zip(before) {
        world.sync(reader);
        let after = world.traffic(reader);
        assert!(after.bytes_down - before.bytes_down < 10_000 && after.comparisons == before.comparisons, "{after:?}");
    }
    world.settle();
}

#[test]
fn on_a_thin_link_heads_do_not_wait_for_a_few_long_changes() {
    let (mut world, space, [node, ..]) = cluster(Options::large(9));
    let (office, tablet) = (world.join(space, &["order"]), world.join(space, &["order"]));
    fill(&mut world, office, "order", 1, None);
    world.sync(tablet);
    world.crash(tablet, Crash::Kill);
    fill(&mut world, office, "order", 40, Some(15_000));
    world.set_link(tablet, link(0.02, 100));
    world.start(tablet);
    let digest = world.node(node).space(space).unwrap().digest;
    world.wait_until("the digests agree", secs(60), |world| world.status(tablet).digest == digest);
}
