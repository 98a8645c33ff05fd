//! Content from before a node's history in memory, which is made once from the log and cached on disk.

use instep_model::TreeId;
use instep_node::FeedConfig;
use instep_sim::{Crash, Host, Options, Tablet, Traffic, World, ms, secs};
use instep_wire::ToDevice;

use crate::{cluster, fill, link};

const WALK: &str = "find a type's changes in the log";
const OBJECTS: usize = 50;
/// Each object gets so many edits while all readers are away.
const EDITS: usize = 20;
const BLOCK_CHANGES: usize = 32;
/// About how many runs those fill.
const BLOCKS: u64 = (OBJECTS * EDITS / BLOCK_CHANGES) as u64;

/// Nodes that remember a few dozen changes. Their frames have the size that a new link starts with, since each size has its runs.
pub fn forgetful() -> FeedConfig {
    FeedConfig {
        frame_bytes: 32 << 10,
        history_bytes: 4096,
        block_changes: BLOCK_CHANGES,
        codebook_changes: 256,
        ..FeedConfig::default()
    }
}

struct Night {
    world: World,
    owners: [Host; 3],
    writer: Tablet,
    readers: Vec<Tablet>,
    objects: Vec<TreeId>,
    /// Each reader's, when it left.
    traffic: Vec<Traffic>,
    /// Those that the first owner has made for tablets that happened to join there.
    earlier_walks: u64,
}

impl Night {
    /// Readers of orders, who left one after another and have missed new orders, edits and forks. The logs are packed.
    fn new(readers: usize) -> Self {
        let (mut world, space, owners) =
            cluster(Options { feed: forgetful(), segment_bytes: Some(50_000), ..Options::large(1) });
        let writer = world.join(space, &["order"]);
        let readers = Vec::from_iter((0..readers).map(|_| world.join(space, &["order"])));
        let mut objects = fill(&mut world, writer, "order", OBJECTS / 2, None);
        for reader in &readers {
            world.sync(*reader);
            world.isolate(*reader);
            world.drop_connections(*reader, None);
            let first = world.create(writer, "order");
            world.edit(writer, first.object);
            world.fork(writer, &first);
            world.sync(writer);
        }
        objects.extend(fill(&mut world, writer, "order", OBJECTS / 2, None));
        let traffic = readers.iter().map(|reader| world.traffic(*reader)).collect();
        let mut night = Self { world, owners, writer, readers, objects, traffic, earlier_walks: 0 };
        night.edit_all(EDITS);
        night.world.run_for(secs(2));
        night.earlier_walks = night.runs().walks;
        night
    }

    fn edit_all(&mut self, times: usize) {
        for _ in 0..times {
            for object in &self.objects {
                self.world.edit(self.writer, *object);
            }
            self.world.sync(self.writer);
        }
    }

    /// A reader comes back to the first owner.
    fn bring_back(&mut self, reader: usize) {
        self.world.reconnect(self.readers[reader]);
        self.world.reach_only(self.readers[reader], self.owners[0]);
        self.world.call(self.readers[reader], |replica, now| replica.wake(now));
    }

    /// Gets a reader in step by the feed alone, and gives the bytes that it has had since it left.
    fn finish(&mut self, reader: usize) -> usize {
        self.world.sync(self.readers[reader]);
        self.world.check_content(self.readers[reader]);
        let (before, after) = (self.traffic[reader], self.world.traffic(self.readers[reader]));
        assert_eq!((after.comparisons, after.pulls), (before.comparisons, before.pulls));
        after.bytes_down - before.bytes_down
    }

    fn catch_up(&mut self, reader: usize) -> usize {
        self.bring_back(reader);
        self.finish(reader)
    }

    fn runs(&self) -> instep_node::StoredRuns {
        let runs = self.world.node(self.owners[0]).feed_stats().totals.stored;
        instep_node::StoredRuns { walks: runs.walks - self.earlier_walks, ..runs }
    }

    /// The first reader has caught up, so long ago that its runs are only on the disk.
    fn with_a_warm_cache(readers: usize) -> Self {
        let mut night = Self::new(readers);
        night.catch_up(0);
        night.world.run_for(secs(20));
        assert!(night.runs().made >= BLOCKS && night.world.cached_files(night.owners[0]).len() as u64 >= BLOCKS);
        night
    }
}

#[test]
fn a_crowd_with_different_cursors_and_goals_shares_one_walk_and_all_runs_but_its_ends() {
    let mut night = Night::with_a_warm_cache(6);
    let first = night.runs();
    for reader in 1..6 {
        night.world.edit(night.writer, night.objects[0]);
        night.catch_up(reader);
    }
    let runs = night.runs();
    assert!(runs.walks == 1 && runs.made <= first.made + 5 * 2 && runs.read >= BLOCKS - 2, "{first:?}, then {runs:?}");
}

#[test]
fn a_damaged_cache_costs_only_time() {
    let mut night = Night::with_a_warm_cache(2);
    night.world.spoil_cache(night.owners[0]);
    night.catch_up(1);
    assert!(night.runs().unreadable >= BLOCKS - 2 && night.runs().read == 0, "{:?}", night.runs());
}

#[test]
fn a_disk_that_is_rolled_back_brings_no_cached_run_with_it() {
    let mut night = Night::with_a_warm_cache(2);
    let (owner, backup) = (night.owners[0], night.world.disk(night.owners[0]).snapshot());
    night.edit_all(2);
    night.world.crash(owner, Crash::Kill);
    night.world.restore(owner, &backup, false);
    night.world.start(owner);
    night.world.run_for(secs(5));
    assert_eq!(night.world.cached_files(owner).len() as u64, night.runs().made, "only those made since the start");
    night.catch_up(1);
}

#[test]
fn a_history_that_is_begun_again_with_its_types_in_another_order_gets_no_run_of_the_last() {
    let (mut world, space, [owner, ..]) = cluster(Options { feed: forgetful(), ..Options::large(1) });
    let devices = [&["order", "asset"][..], &["order"], &["asset"]].map(|types| world.join(space, types));
    let [writer, of_orders, of_assets] = devices;
    let visit = |world: &mut World, device: Tablet| {
        world.reconnect(device);
        world.reach_only(device, owner);
        world.call(device, |replica, now| replica.wake(now));
        world.sync(device);
        world.isolate(device);
        world.drop_connections(device, None);
    };
    // Assets come after orders, and sort before them.
    for ty in ["order", "asset"] {
        world.create(writer, ty);
        for device in devices {
            visit(&mut world, device);
        }
    }
    for ty in ["order", "asset"].repeat(100) {
        world.create(writer, ty);
    }
    visit(&mut world, writer);
    world.run_for(secs(2));
    visit(&mut world, of_orders);
    assert!(!world.cached_files(owner).is_empty());
    world.run_for(secs(21 * 60));
    let before = world.traffic(of_assets);
    visit(&mut world, of_assets);
    assert_eq!(world.traffic(of_assets).comparisons, before.comparisons);
    world.check_content(of_assets);
}

#[test]
fn the_cache_gives_way_to_saves_under_a_quota() {
    let mut night = Night::with_a_warm_cache(1);
    let [owner, _, third] = night.owners;
    // A writer that came only now would have runs made, and a failed write of those empties the cache too.
    night.world.reach_only(night.writer, owner);
    night.world.sync(night.writer);
    night.world.run_for(secs(20));
    assert_ne!(night.world.cached_files(owner), []);
    night.world.set_quota(owner, 0);
    night.world.crash(third, Crash::Kill);
    let change = night.world.edit(night.writer, night.objects[0]);
    assert!(night.world.wait_saved(change) < secs(10));
    assert_eq!(night.world.cached_files(owner), []);
}

#[test]
fn a_slow_device_gets_in_step_although_the_history_moves_on_past_its_goal() {
    let mut night = Night::new(2);
    night.world.set_link(night.readers[0], link(0.2, 60));
    night.bring_back(0);
    let token = night.world.start_sync(night.readers[0]).unwrap();
    while !night.world.has_synced(night.readers[0], token) {
        assert!(night.world.now() < secs(300));
        night.edit_all(1);
        night.world.run_for(ms(700));
    }
    night.finish(0);
    assert!(night.runs().walks > 1, "the history has moved on past the first walk");
}

#[test]
fn a_run_that_was_made_for_a_later_goal_stops_at_an_earlier_one() {
    let mut night = Night::new(1);
    let (owner, reader) = (night.owners[0], night.readers[0]);
    let mut goal = None;
    night.world.intercept(reader, move |message| match message {
        ToDevice::Goal { goal: told, .. } => goal = Some(told.cut.clone()),
        ToDevice::Beat { .. } => goal = None,
        ToDevice::Feed { cursor, is_for_goal: true, .. } => {
            assert!(goal.as_ref().is_none_or(|goal| goal.reaches(&cursor.heads)), "{cursor:?} is beyond {goal:?}");
        }
        _ => {}
    });
    // The first walk ends before these edits, and the reader's goal lies after them. The second walk goes far beyond that.
    night.world.set_link(reader, link(0.2, 60));
    night.bring_back(0);
    night.world.wait_until("runs are made", secs(10), |world| !world.cached_files(owner).is_empty());
    night.edit_all(1);
    let token = night.world.start_sync(reader).unwrap();
    night.world.run_for(ms(300));
    night.world.edit(night.writer, night.objects[0]);
    night.edit_all(3);
    night.world.wait_until("it is in step", secs(60), |world| world.has_synced(reader, token));
    night.finish(0);
}

#[test]
fn a_device_whose_node_dies_half_way_goes_on_from_there() {
    let mut night = Night::new(2);
    let whole = night.catch_up(0);
    let (reader, before) = (night.readers[1], night.traffic[1].bytes_down);
    night.world.set_link(reader, link(0.5, 20));
    night.bring_back(1);
    night.world.wait_until("half has come", secs(20), |world| world.traffic(reader).bytes_down > before + whole / 2);
    night.world.crash(night.owners[0], Crash::Kill);
    night.world.reconnect(reader);
    let bytes = night.finish(1);
    assert!(bytes < whole * 3 / 2, "{bytes} bytes against {whole}");
}

#[test]
fn a_device_leaves_a_node_whose_walk_does_not_end() {
    let mut night = Night::new(1);
    night.world.hold_jobs(night.owners[0], Some(WALK));
    night.bring_back(0);
    night.world.wait_until("a walk has begun", secs(10), |world| world.held_jobs(night.owners[0]) > 0);
    night.world.heal();
    night.world.try_sync(night.readers[0], secs(12)).expect("another owner serves it");
}

#[test]
fn an_erased_object_leaves_the_cached_runs_and_later_readers_get_the_rest() {
    let mut night = Night::new(3);
    night.bring_back(0);
    night.finish(0);
    let Night { mut world, owners, objects, .. } = night;
    world.run_for(secs(5));
    assert!(world.files_with(world.disk(owners[0]), &objects[..1]).iter().any(|path| path.starts_with("cache/")));
    crate::erasure::erase(&mut world, objects[0]);
    world.settle();
}

#[test]
fn a_walk_that_finds_more_than_a_directory_holds_keeps_what_is_waited_for() {
    let feed = FeedConfig { block_changes: 1, directory_bytes: 2000, ..forgetful() };
    let (mut world, space, [owner, ..]) = cluster(Options { feed, ..Options::large(1) });
    let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
    fill(&mut world, writer, "order", 100, None);
    world.sync(reader);
    world.crash(reader, Crash::Kill);
    fill(&mut world, writer, "order", 400, None);
    world.crash(writer, Crash::Kill);
    world.crash(owner, Crash::Kill);
    world.start(owner);
    world.start(reader);
    world.reach_only(reader, owner);
    let runs = |world: &World| world.node(owner).feed_stats().totals.stored;
    world.wait_until("a run is made", secs(20), |world| runs(world).made > 0);
    assert!(runs(&world).walks <= 2, "the members and the orders have taken {:?}", runs(&world));
    world.sync(reader);
    world.check_content(reader);
}
