//! Cursors from before a node's start, for which jobs scan the index while changes keep coming.

use instep_model::TreeId;
use instep_sim::{Crash, Host, Options, Tablet, World, ms, secs};

use crate::{cluster, fill};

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
            objects.iter().for_each(|object| _ = world.edit(writer, *object));
            world.sync(writer);
        }
        objects.extend(make(&mut world));
        owners.into_iter().for_each(|node| world.crash_for(node, Crash::Kill, ms(100)));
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
        self.readers.iter().for_each(|reader| _ = self.world.sync(*reader));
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
    objects.iter().for_each(|object| _ = world.edit(*writer, *object));
    world.create(*writer, "photo");
    world.sync(*writer);
    world.run_for(ms(500));
    world.hold_jobs(owners[0], None);
    world.sync(readers[0]);
    assert_eq!(heads(world, readers[0]), heads(world, *writer));
    story.catch_up_without_comparing();
}

#[test]
fn a_crowd_with_different_cursors_shares_one_scan_of_each_type() {
    let mut story = Story::new(8);
    let before = story.scans();
    story.begin_slow_jobs();
    story.readers.clone().into_iter().skip(4).for_each(|reader| story.bring_back(reader));
    story.world.run_for(secs(1));
    story.world.hold_jobs(story.owners[0], None);
    for reader in story.readers.clone().into_iter().rev() {
        story.bring_back(reader);
        story.world.sync(reader);
    }
    assert_eq!(story.scans(), before + 2);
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
    owners.into_iter().for_each(|owner| world.hold_jobs(owner, Some(JOB)));
    world.heal();
    world.call(readers[0], |replica, now| replica.wake(now));
    let save = |_| {
        world.run_for(ms(500));
        let made = world.create(readers[0], "note");
        world.wait_saved(made.change)
    };
    let slowest = (0..240).map(save).max();
    assert!(slowest < Some(secs(1)), "{slowest:?}");
    owners.into_iter().for_each(|owner| world.hold_jobs(owner, None));
    world.settle();
}
