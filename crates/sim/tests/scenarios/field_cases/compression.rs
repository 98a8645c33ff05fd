//! JSON takes far fewer bytes on a link than it has.

use std::{cell::Cell, rc::Rc};

use instep_model::TreeId;
use instep_node::FeedConfig;
use instep_sim::{Crash, Options, Tablet, World, ms, secs};
use instep_wire::{Codebook, ToDevice};
use xxhash_rust::xxh3::xxh3_64;

use crate::{cluster, fill, link};

/// The reading with this number: about 85 bytes, of which 5 cannot be foreseen.
fn reading(number: usize) -> String {
    let [axle, state, celsius, a, b, c, ..] = xxh3_64(&number.to_le_bytes()).to_le_bytes();
    let (axle, state) = (axle % 8, ["within limits", "to be watched", "out of service"][usize::from(state % 3)]);
    format!(
        r#"{{"sensor":"bearing of axle {axle}","state":"{state}","celsius":{celsius},"serial":"{a:02x}{b:02x}{c:02x}"}}"#
    )
}

#[test]
fn a_large_patch_is_compressed_on_its_way_up_and_down() {
    for megabits in [0.1, 2.0, 100.0] {
        let (mut world, space, _) = cluster(Options::small(1));
        let tablets @ [writer, reader] = [(); 2].map(|()| world.join(space, &["log"]));
        let object = world.create(writer, "log").object;
        for tablet in tablets {
            world.set_link(tablet, link(megabits, 60));
            world.sync(tablet);
        }
        let patch = format!(r#"{{"readings":[{}]}}"#, Vec::from_iter((0..2000).map(reading)).join(","));
        let (bytes, before) = (patch.len(), [world.traffic(writer).bytes_up, world.traffic(reader).bytes_down]);
        world.patch(writer, object, None, patch);
        for tablet in tablets {
            _ = world.sync(tablet);
        }
        let moved = [world.traffic(writer).bytes_up - before[0], world.traffic(reader).bytes_down - before[1]];
        assert!(bytes > 150_000 && moved.iter().all(|moved| *moved < bytes / 3), "{moved:?} at {megabits} Mbit/s");
        world.settle();
    }
}

/// A space in which one device patches some logs with readings.
struct Depot {
    world: World,
    writer: Tablet,
    logs: Vec<TreeId>,
    readings: usize,
}

/// How many streams have started on a device, and how many codebooks have come.
type Seen = Rc<Cell<(usize, usize)>>;

impl Depot {
    fn new(seed: u64, codebook_changes: u64) -> Self {
        let feed = FeedConfig { codebook_changes, frame_bytes: 16 << 10, ..FeedConfig::default() };
        let (mut world, space, _) = cluster(Options { feed, ..Options::large(seed) });
        let writer = world.join(space, &["log"]);
        let logs = fill(&mut world, writer, "log", 100, None);
        Self { world, writer, logs, readings: 0 }
    }

    fn add_reader(&mut self) -> (Tablet, Seen) {
        let (reader, seen) = (self.world.join(self.writer.space, &["log"]), Seen::default());
        let counted = seen.clone();
        self.world.intercept(reader, move |message| match message {
            ToDevice::Started { .. } => counted.update(|(streams, codebooks)| (streams + 1, codebooks)),
            ToDevice::Feed { batch, .. } if Codebook::brought_by(batch).is_some() => {
                counted.update(|(streams, codebooks)| (streams, codebooks + 1))
            }
            _ => {}
        });
        self.world.sync(reader);
        seen.update(|(_, codebooks)| (0, codebooks));
        (reader, seen)
    }

    /// Writes so many readings every 100 ms.
    fn write(&mut self, each_time: usize, seconds: usize) {
        for _ in 0..10 * seconds {
            for number in self.readings..self.readings + each_time {
                self.world.patch(self.writer, self.logs[number % self.logs.len()], None, reading(number));
            }
            self.readings += each_time;
            self.world.run_for(ms(100));
        }
    }
}

#[test]
fn a_busy_type_gets_a_codebook_that_saves_most_of_its_payloads_and_a_quiet_one_none() {
    let [without, with] = [u64::MAX, 256].map(|codebook_changes| {
        let mut depot = Depot::new(1, codebook_changes);
        let (reader, _) = depot.add_reader();
        depot.write(5, 25);
        let before = depot.world.traffic(reader).bytes_down;
        depot.write(5, 4);
        let bytes_each = (depot.world.traffic(reader).bytes_down - before) / 200;
        depot.world.settle();
        bytes_each
    });
    assert!(with + 30 < without, "{with} bytes for a change, and {without} without a codebook");

    let mut depot = Depot::new(1, 256);
    depot.write(50, 1);
    let trickle = |depot: &mut Depot| {
        for _ in 0..25 {
            depot.world.edit(depot.writer, depot.logs[0]);
            depot.world.run_for(secs(2));
        }
    };
    trickle(&mut depot);
    let (_, seen) = depot.add_reader();
    // Its join is a backlog, which may have one.
    seen.take();
    trickle(&mut depot);
    assert_eq!(seen.get(), (0, 0));
}

#[test]
fn devices_that_come_at_any_time_have_each_codebook_before_they_need_it() {
    let mut depot = Depot::new(2, 64);
    let mut readers = Vec::new();
    for _ in 0..12 {
        readers.push(depot.add_reader());
        depot.write(1, 30);
    }
    let seen = Vec::from_iter(readers.iter().map(|(_, seen)| seen.get()));
    assert!(seen[0].1 >= 2 && seen.iter().all(|seen| matches!(seen, (0, 1..=4))), "{seen:?}");
    depot.world.settle();
}

#[test]
fn a_catch_up_goes_on_by_the_codebook_of_another_node() {
    for seed in 0..3 {
        let mut depot = Depot::new(seed, 256);
        let (reader, seen) = depot.add_reader();
        depot.write(1, 1);
        depot.world.crash(reader, Crash::Kill);
        depot.write(200, 4);
        let (owners, comparisons) = (depot.world.owners(reader.space), depot.world.traffic(reader).comparisons);
        depot.world.set_link(reader, link(2.0, 60));
        depot.world.reach_only(reader, owners[0]);
        depot.world.start(reader);
        depot.world.wait_until("a codebook has come", secs(5), |_| seen.get() == (1, 1));
        depot.world.run_for(ms(300));
        depot.world.crash(owners[0], Crash::Kill);
        depot.world.reach_only(reader, owners[1]);
        depot.world.sync(reader);
        assert_eq!((seen.get(), depot.world.traffic(reader).comparisons), ((2, 2), comparisons), "seed {seed}");
        depot.world.settle();
    }
}

#[test]
fn the_periods_of_a_type_share_one_codebook() {
    let mut depot = Depot::new(9, 256);
    crate::retention::retain(&mut depot.world, depot.writer.space, "log", false);
    for _ in 0..4 {
        depot.world.run_for(secs(2));
        depot.logs.extend(fill(&mut depot.world, depot.writer, "log", 100, None));
    }
    let (reader, seen) = depot.add_reader();
    for _ in 0..2 {
        depot.world.isolate(reader);
        depot.world.drop_connections(reader, None);
        for (number, log) in depot.logs.iter().cycle().take(6000).enumerate() {
            depot.world.patch(depot.writer, *log, None, reading(number));
        }
        depot.world.sync(depot.writer);
        seen.set((0, 0));
        depot.world.reconnect(reader);
        depot.world.sync(reader);
        assert_eq!(seen.get(), (1, 1));
    }
}
