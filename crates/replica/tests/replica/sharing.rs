//! Types share a link, long changes cross a thin one in pieces, and uploads are compressed.

use std::time::Duration;

use instep_model::{ChangeId, TreeId};
use instep_replica::Target;
use instep_sim::{Crash, Link, ms, secs};

use crate::{Depot, ty};

const LOGS: usize = 1500;
const LOG_BYTES: usize = 12_000;
const PROMPT: Duration = secs(3);

impl Depot {
    /// The crew also keeps logs, and is offline, with such a link to come back to.
    fn with_logs(seed: u64, kbit_s: u64, round_trip_ms: u64) -> Self {
        let mut depot = Self::new(seed);
        let Self { world, crew, office, .. } = &mut depot;
        for tablet in [*crew, *office] {
            world.select(tablet, &["log", "order"]);
        }
        world.sync(*crew);
        world.crash(*crew, Crash::Kill);
        world.isolate(*crew);
        world.set_link(*crew, Link { delay: ms(round_trip_ms / 2), jitter: ms(0), bits_per_second: kbit_s * 1000 });
        world.start(*crew);
        depot
    }

    /// Has the crew write logs in batches of this length: each a new object, or all to one. Gives the last.
    fn write_logs(&mut self, batch: usize, is_chain: bool) -> (TreeId, ChangeId) {
        let first = self.world.create(self.crew, "log").object;
        let target = if is_chain { Target::Append { object: first, parents: None } } else { Target::Create(ty("log")) };
        let write = |_| self.world.write_batch(self.crew, vec![(target.clone(), Some(LOG_BYTES)); batch]).unwrap();
        (0..LOGS / batch).flat_map(write).last().map(|last| (last.object, last.change)).unwrap()
    }
}

#[test]
fn a_sign_off_does_not_wait_behind_a_backlog_of_logs() {
    for (batch, is_chain) in [(1, false), (1, true), (10, false), (LOGS, false), (LOGS, true)] {
        let mut depot = Depot::with_logs(0, 1000, 100);
        let (_, last_log) = depot.write_logs(batch, is_chain);
        let mut sign_off = depot.world.create(depot.crew, "order").change;
        depot.come_back();
        let (began, crew, world) = (depot.world.now(), depot.crew, &mut depot.world);
        for round in 0..12 {
            let waited = world.wait_saved(sign_off);
            assert!(waited < PROMPT, "{waited:?} in round {round}, batches of {batch}");
            world.run_for(secs(7));
            if round == 5 {
                world.drop_connections(crew, None);
            }
            sign_off = world.create(crew, "order").change;
        }
        assert!(!world.is_saved(last_log));
        world.wait_until("the logs are saved", secs(100), |world| world.status(crew).unsaved == 0);
        assert!(world.now() - began < Duration::from_secs_f64(1.2 * (LOGS * LOG_BYTES) as f64 / 125e3));
        world.settle();
    }
}

#[test]
fn a_batch_takes_along_the_log_that_it_follows_and_no_others() {
    let mut depot = Depot::with_logs(1, 1000, 100);
    let (object, last_log) = depot.write_logs(1, false);
    let edits = vec![(Target::Append { object, parents: None }, None), (Target::Create(ty("order")), None)];
    let batch = depot.world.write_batch(depot.crew, edits).unwrap();
    depot.come_back();
    assert!(depot.world.wait_saved(batch[1].change) < PROMPT);
    assert!(depot.world.is_saved(last_log) && depot.world.is_saved(batch[0].change));
}

#[test]
fn a_long_change_gets_through_a_thin_link_that_is_cut_every_ten_seconds() {
    for (batch, is_silent) in [(1, false), (1, true), (3, false)] {
        let mut depot = Depot::with_logs(3, 20, 1500);
        let edits = vec![(Target::Create(ty("log")), Some(15_000)); batch];
        let last = depot.world.write_batch(depot.crew, edits).unwrap()[batch - 1].change;
        depot.come_back();
        let (world, crew, mut cuts) = (&mut depot.world, depot.crew, 0);
        while world.run_until(secs(10), |world| world.is_saved(last)).is_none() {
            if is_silent {
                world.isolate(crew);
                world.run_for(secs(2));
                world.heal();
            }
            world.drop_connections(crew, None);
            cuts += 1;
            assert!(cuts <= 4 * batch, "batches of {batch}, silent: {is_silent}");
        }
        assert!(cuts > 0);
        world.settle();
    }
}

#[test]
fn json_goes_up_compressed_on_any_link() {
    for (kbit_s, rows) in [(20, 300), (1000, 300), (1000, 10), (20_000, 300)] {
        let mut depot = Depot::with_logs(4, kbit_s, 100);
        let (crew, object) = (depot.crew, depot.world.create(depot.crew, "log").object);
        let row = |row| format!(r#""point{row}":{{"gauge_mm":{},"state":"in tolerance"}}"#, 1430 + row % 9);
        let patch = format!("{{{}}}", Vec::from_iter((0..rows).map(row)).join(","));
        let count = 6000 / rows;
        for _ in 0..count {
            _ = depot.world.patch(crew, object, None, patch.clone());
        }
        let before = depot.world.traffic(crew).bytes_up;
        depot.come_back();
        depot.world.wait_until("all is saved", secs(200), |world| world.status(crew).unsaved == 0);
        let (sent, written) = (depot.world.traffic(crew).bytes_up - before, count * patch.len());
        assert!(sent < written / 6 + 200 * count, "{sent} bytes for {written} at {kbit_s} kbit/s");
    }
}
#[test]
fn a_work_order_does_not_wait_behind_a_backlog_of_logs_on_its_way_down() {
    for (is_away, has_cursors) in [(false, true), (true, true), (true, false)] {
        let mut depot = Depot::with_logs(2, 1000, 100);
        let (crew, space) = (depot.crew, depot.space);
        if has_cursors {
            depot.publish("log", 1, LOG_BYTES);
            depot.come_back();
            depot.world.sync(crew);
        }
        if is_away {
            depot.world.isolate(crew);
            depot.world.drop_connections(crew, None);
        }
        depot.publish("log", LOGS, LOG_BYTES);
        depot.come_back();
        for round in 0..8 {
            let order = depot.world.create(depot.office, "order").object;
            let waited = depot.world.wait_until("the order is here", secs(200), |world| {
                world.replica(crew).entry(space, order).is_ok_and(|it| it.state == instep_replica::State::Present)
            });
            assert!(
                waited < PROMPT,
                "{waited:?} in round {round}, after an absence: {is_away}, cursors: {has_cursors}"
            );
            depot.world.run_for(secs(7));
        }
    }
}
