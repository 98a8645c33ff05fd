//! Cursors from before a node's history, for which jobs scan the index while changes keep coming.

use instep_model::TreeId;
use instep_node::FeedConfig;
use instep_sim::{Crash, Host, Options, Tablet, World, ms, secs};

use crate::{cluster, fill, link};

const JOB: &str = "make a run from the store";

struct Story {
    world: World,
    owners: [Host; 3],
    writer: Tablet,
    readers: Vec<Tablet>,
    /// Half of them were made after the readers had left.
    objects: Vec<TreeId>,
    comparisons: usize,
}

impl Story {
    /// Readers of heads alone, who left one after another and missed changes to orders and photos. Then every owner restarted.
    fn new(readers: usize) -> Self {
        let (mut world, space, owners) = cluster(Options::small(1));
        let writer = world.join(space, &["order", "photo"]);
        let readers: Vec<_> = (0..readers).map(|_| world.join(space, &["note"])).collect();
        let make = |world: &mut World| ["order", "photo"].map(|ty| fill(world, writer, ty, 10, None)).concat();
        let mut objects = make(&mut world);
        world.settle();
        for reader in &readers {
            world.sync(*reader);
            world.isolate(*reader);
            world.drop_connections(*reader, None);
            for object in &objects {
                _ = world.edit(writer, *object);
            }
            world.sync(writer);
        }
        objects.extend(make(&mut world));
        for node in owners {
            world.crash_for(node, Crash::Kill, ms(100));
        }
        world.run_for(secs(5));
        world.sync(writer);
        let comparisons = readers.iter().map(|reader| world.traffic(*reader).comparisons).sum();
        Self { world, owners, writer, readers, objects, comparisons }
    }

    fn scans(&self) -> u64 {
        self.world.node(self.owners[0]).feed_stats().totals.stored.made
    }

    /// Brings the last reader back to the first owner, whose jobs for it begin and do not end.
    fn begin_slow_jobs(&mut self) {
        let reader = self.readers[self.readers.len() - 1];
        self.world.hold_jobs(self.owners[0], Some(JOB));
        self.bring_back(reader);
        // It may be in the middle of a dial to an owner that it still cannot reach.
        let owner = self.owners[0];
        self.world.wait_until("the reader is back", secs(10), |world| world.node(owner).feed_stats().catching_up > 0);
        self.world.run_for(secs(1));
        assert!(!self.world.status(reader).in_step);
    }

    fn bring_back(&mut self, reader: Tablet) {
        self.world.set_cut(reader, self.owners[0], false);
        self.world.set_cut(self.owners[0], reader, false);
        self.world.call(reader, |replica, now| replica.wake(now));
    }

    fn catch_up_without_comparing(mut self) {
        for reader in &self.readers {
            _ = self.world.sync(*reader);
        }
        let comparisons: usize = self.readers.iter().map(|reader| self.world.traffic(*reader).comparisons).sum();
        assert_eq!(comparisons, self.comparisons);
        self.world.settle();
    }
}

#[test]
fn changes_that_overtake_a_scan_are_left_for_the_next_round() {
    let mut story = Story::new(1);
    story.begin_slow_jobs();
    let Story { world, writer, readers, objects, owners, .. } = &mut story;
    let heads = |world: &World, tablet| Vec::from_iter(objects.iter().map(|object| world.heads(tablet, *object)));
    for object in objects.iter() {
        _ = world.edit(*writer, *object);
    }
    world.create(*writer, "photo");
    world.sync(*writer);
    world.run_for(ms(500));
    world.hold_jobs(owners[0], None);
    world.sync(readers[0]);
    assert_eq!(heads(world, readers[0]), heads(world, *writer));
    story.catch_up_without_comparing();
}

#[test]
fn a_crowd_with_different_cursors_shares_few_scans_of_each_type() {
    let mut story = Story::new(8);
    let before = story.scans();
    story.begin_slow_jobs();
    for reader in story.readers.clone().into_iter().skip(4) {
        story.bring_back(reader);
    }
    story.world.run_for(secs(1));
    story.world.hold_jobs(story.owners[0], None);
    for reader in story.readers.clone().into_iter().rev() {
        story.bring_back(reader);
        story.world.sync(reader);
    }
    // Each serves the cursors whose distances are within a factor of two.
    assert!((2..=2 * 3).contains(&(story.scans() - before)));
    story.catch_up_without_comparing();
}

#[test]
fn a_device_leaves_a_node_whose_scan_does_not_end() {
    let mut story = Story::new(1);
    story.begin_slow_jobs();
    story.world.heal();
    story.world.try_sync(story.readers[0], secs(7)).expect("another owner serves it");
    story.world.hold_jobs(story.owners[0], None);
    story.catch_up_without_comparing();
}

#[test]
fn a_device_whose_stream_no_owner_starts_still_saves_at_once() {
    let Story { mut world, owners, readers, .. } = Story::new(1);
    for owner in owners {
        world.hold_jobs(owner, Some(JOB));
    }
    world.heal();
    world.call(readers[0], |replica, now| replica.wake(now));
    let save = |_| {
        world.run_for(ms(500));
        let made = world.create(readers[0], "note");
        world.wait_saved(made.change)
    };
    let slowest = (0..240).map(save).max();
    assert!(slowest < Some(secs(1)), "{slowest:?}");
    for owner in owners {
        world.hold_jobs(owner, None);
    }
    world.settle();
}

/// Nodes with little history and short frames, and a writer with so many objects of some types.
fn depot(feed: FeedConfig, types: &[(&str, usize)]) -> (World, [Host; 3], Tablet, Vec<TreeId>) {
    let feed = FeedConfig { history_bytes: 20_000, frame_bytes: 2000, link_bytes: 4000, slice_entries: 100, ..feed };
    let (mut world, space, owners) = cluster(Options { feed, ..Options::large(2) });
    let writer = world.join(space, &Vec::from_iter(types.iter().map(|(ty, _)| *ty)));
    let objects = types.iter().flat_map(|(ty, count)| fill(&mut world, writer, ty, *count, None)).collect();
    world.run_for(secs(3));
    (world, owners, writer, objects)
}

fn serving(world: &World, owners: [Host; 3]) -> Host {
    owners.into_iter().find(|node| world.node(*node).feed_stats().catching_up > 0).unwrap()
}

fn known(world: &World, tablet: Tablet, ty: &str) -> u64 {
    let counts = world.status(tablet).by_type.into_iter().find(|(other, _)| other.as_str() == ty);
    counts.map_or(0, |(_, counts)| counts.present + counts.pending + counts.skipped)
}

/// A device that is about to join over a link of so many `megabits`.
fn newcomer(world: &mut World, writer: Tablet, types: &[&str], megabits: f64) -> Tablet {
    let tablet = world.add_device(writer.space);
    let grant = world.grant(&[tablet], Some(instep_model::Role::Reader));
    world.wait_saved(grant);
    world.set_link(tablet, link(megabits, 20));
    world.select(tablet, types);
    tablet
}

#[test]
fn a_join_whose_node_dies_half_way_through_the_index_goes_on_from_there() {
    let (mut world, owners, writer, objects) = depot(FeedConfig::default(), &[("log", 4000)]);
    let tablet = newcomer(&mut world, writer, &[], 0.5);
    world.wait_until("half has come", secs(20), |world| known(world, tablet, "log") > 2000);
    for object in objects.iter().step_by(40) {
        world.edit(writer, *object);
    }
    world.crash(serving(&world, owners), Crash::Kill);
    world.sync(tablet);
    let traffic = world.traffic(tablet);
    assert!(traffic.comparisons == 0 && traffic.bytes_down < 4000 * 60, "{traffic:?}");
    world.settle();
}

#[test]
fn backlogs_come_in_the_order_of_the_selection_and_a_small_one_waits_for_none() {
    let (mut world, _, writer, _) = depot(FeedConfig::default(), &[("a", 1500), ("b", 1500), ("c", 5), ("log", 500)]);
    for [first, second] in [["a", "b"], ["b", "a"]] {
        let tablet = newcomer(&mut world, writer, &[first, second, "c"], 1.0);
        world.wait_until("the first type has come", secs(20), |world| known(world, tablet, first) == 1500);
        assert!(known(&world, tablet, second) < 100 && known(&world, tablet, "log") == 0);
        assert_eq!(known(&world, tablet, "c"), 5);
        world.sync(tablet);
        assert_eq!(world.traffic(tablet).comparisons + world.traffic(tablet).pulls, 0);
    }
    world.settle();
}

#[test]
fn a_join_gives_the_index_half_of_the_link_once_its_content_has_had_its_time() {
    let feed = FeedConfig { content_patience: secs(2), ..FeedConfig::default() };
    let (mut world, _, writer, objects) = depot(feed, &[("order", 4000), ("log", 1000)]);
    let tablet = newcomer(&mut world, writer, &["order"], 0.3);
    // A `sync` waits, and the space is never quiet, so nothing else would let heads run ahead.
    while known(&world, tablet, "log") < 1000 {
        world.edit(writer, objects[0]);
        assert!(world.try_sync(tablet, ms(500)).is_none());
    }
    let orders = known(&world, tablet, "order");
    assert!((500..3000).contains(&orders), "{orders}");
    world.settle();
}

#[test]
fn rounds_that_outlast_the_history_share_their_scans() {
    let scans = |crowd: usize| {
        let feed = FeedConfig { long_round_changes: 100, ..FeedConfig::default() };
        let (mut world, owners, writer, objects) = depot(feed, &[("log", 2000), ("order", 3000)]);
        let mut tablets = Vec::new();
        for step in 0..400 {
            if step % 5 == 0 && tablets.len() < crowd {
                let tablet = newcomer(&mut world, writer, &["order"], 0.15);
                world.reach_only(tablet, owners[0]);
                tablets.push(tablet);
            }
            for object in &objects[step * 2..][..2] {
                world.edit(writer, *object);
            }
            world.run_for(ms(100));
        }
        assert!(tablets.iter().all(|it| known(&world, *it, "log") == 2000 && world.traffic(*it).comparisons == 0));
        world.node(owners[0]).feed_stats().totals.stored.made
    };
    // One scan of the logs takes 32 runs.
    let (one, eight) = (scans(1), scans(8));
    assert!(eight <= one + 3 * 32, "{eight} runs against {one}");
}
