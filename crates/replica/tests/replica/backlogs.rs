//! What it costs to drain a long outbox: work on the device, and bytes on bad links.

use std::{cell::Cell, rc::Rc, time::Duration};

use instep_replica::Target;
use instep_sim::{Link, ms, secs};
use instep_wire::{ConnId, ToDevice, Verdict};

use crate::{Depot, ty};

/// Rates in kbit/s, and round trips in ms.
const LINKS: [(u64, u64); 4] = [(20, 40), (64, 600), (1000, 100), (1000, 1500)];
/// On these, dialling and asking leave five seconds in ten, and each cut loses a frame besides what is on the way.
const WORST_LINKS: [(u64, u64); 2] = [(20, 1500), (64, 1500)];
const PAYLOAD_BYTES: usize = 150;
/// An edit with such a payload, as it is offered. A first change is shorter.
const EDIT_BYTES: usize = PAYLOAD_BYTES + 175;

#[derive(Debug, Clone, Copy)]
enum Outage {
    None,
    Reset,
    /// Nothing gets through for two seconds, and then the connections are gone.
    Silence,
}

/// Drains a backlog of edits, written in batches of `batch`. Returns the bytes sent for each of theirs, and
/// the time taken for each second that the link needs.
fn drain((kbit_s, round_trip_ms): (u64, u64), batch: usize, outage: Outage) -> (f64, f64) {
    let mut depot = Depot::new(kbit_s + round_trip_ms);
    let orders = depot.publish("order", 20, 10);
    depot.world.sync(depot.crew);
    let seconds = if kbit_s < 1000 { 90 } else { 30 };
    let (crew, count) = (depot.crew, kbit_s as usize * 125 * seconds / EDIT_BYTES);
    depot.world.crash(crew, instep_sim::Crash::Kill);
    depot.world.isolate(crew);
    depot.world.set_link(crew, Link { delay: ms(round_trip_ms / 2), jitter: ms(0), bits_per_second: kbit_s * 1000 });
    depot.world.start(crew);
    let edits =
        (0..count).map(|at| (Target::Append { object: orders[at % orders.len()], parents: None }, Some(PAYLOAD_BYTES)));
    for edits in Vec::from_iter(edits).chunks(batch) {
        drop(depot.world.write_batch(crew, edits.to_vec()).unwrap());
    }
    depot.come_back();

    let world = &mut depot.world;
    let (before, started) = (world.traffic(crew).bytes_up, world.now());
    while world.run_until(secs(10), |world| world.status(crew).unsaved == 0).is_none() {
        assert!(world.now() < started + secs(1500), "{kbit_s} kbit/s, {round_trip_ms} ms, {batch}, {outage:?}: no end");
        if let Outage::Silence = outage {
            world.isolate(crew);
            world.run_for(secs(2));
            world.heal();
        }
        if !matches!(outage, Outage::None) {
            world.drop_connections(crew, None);
        }
    }
    let took = (world.now() - started).saturating_sub(8 * Duration::from_millis(round_trip_ms));
    ((world.traffic(crew).bytes_up - before) as f64 / (count * EDIT_BYTES) as f64, took.as_secs_f64() / seconds as f64)
}

fn assert_costs(links: &[(u64, u64)], outage: Outage, most_bytes: f64, most_time: f64) {
    let cases = links.iter().flat_map(|link| [1, 10, 10_000].map(|batch| (link, batch, drain(*link, batch, outage))));
    let cases: Vec<_> = cases.inspect(|case| println!("{outage:?} {case:.2?}")).collect();
    assert!(cases.iter().all(|(_, _, (bytes, time))| *bytes <= most_bytes && *time <= most_time));
}

#[test]
fn a_backlog_goes_up_any_link_once_and_in_little_more_than_its_time() {
    assert_costs(&[(20, 40), (20, 5000), (64, 2800), (1000, 1500), (1000, 5000)], Outage::None, 1.1, 1.3);
}

#[test]
fn a_backlog_costs_little_more_than_its_bytes_on_a_link_that_is_reset_every_ten_seconds() {
    assert_costs(&LINKS, Outage::Reset, 1.3, 2.5);
    assert_costs(&WORST_LINKS, Outage::Reset, 1.5, 4.0);
}

#[test]
fn nor_does_it_on_a_link_that_falls_silent_first() {
    assert_costs(&LINKS[..2], Outage::Silence, 1.3, 2.5);
    assert_costs(&WORST_LINKS, Outage::Silence, 1.5, 4.0);
}

#[test]
fn a_writer_on_a_thin_link_is_not_sent_its_backlog_back() {
    for kbit_s in [20, 64, 250] {
        let mut depot = Depot::new(kbit_s);
        let (crew, count) = (depot.crew, kbit_s as usize * 20);
        depot.world.crash(crew, instep_sim::Crash::Kill);
        depot.world.isolate(crew);
        depot.world.set_link(crew, Link { delay: ms(50), jitter: ms(0), bits_per_second: kbit_s * 1000 });
        depot.world.start(crew);
        for _ in 0..count {
            _ = depot.world.try_create(crew, "order", Some(1000)).unwrap();
        }
        let received = depot.downloaded(|depot| {
            depot.come_back();
            depot.world.try_sync(crew, secs(400)).unwrap();
        });
        assert!(received < count * 1000 / 3, "{received} bytes for {count} changes at {kbit_s} kbit/s");
    }
}

#[test]
fn draining_one_objects_long_queue_does_not_walk_it_at_every_commit() {
    for selection in [&["order"][..], &[]] {
        let mut depot = Depot::new(0);
        let (crew, edits) = (depot.crew, 20_000);
        depot.world.isolate(crew);
        let order = depot.world.create(crew, "order").object;
        let last = (0..edits).map(|_| depot.world.edit(crew, order)).last().unwrap();
        depot.world.select(crew, selection);
        depot.come_back();
        depot.world.sync(crew);
        assert!(depot.world.heads(crew, order).has(&last));
        let placings = depot.world.replica(crew).outbox_work(depot.space).unwrap().placings;
        assert!(placings <= 4 * edits, "{placings}");
    }
}

#[test]
fn batches_that_the_feed_shows_before_their_verdicts_are_not_walked_at_every_commit() {
    for (selection, are_concurrent) in [(&["order"][..], false), (&[], false), (&["order"], true), (&[], true)] {
        let mut depot = Depot::new(0);
        let (crew, object, edits) = (depot.crew, depot.publish("order", 1, 10)[0], 20_000);
        depot.world.sync(crew);
        depot.world.isolate(crew);
        let parents = are_concurrent.then(|| depot.world.heads(crew, object));
        for _ in 0..edits / 1000 {
            let batch = vec![(Target::Append { object, parents: parents.clone() }, Some(20)); 1000];
            depot.world.write_batch(crew, batch).unwrap();
        }
        let heads = depot.world.heads(crew, object);
        depot.world.select(crew, selection);
        depot.come_back();
        depot.world.wait_until("all is saved", secs(60), |world| {
            assert!(world.heads(crew, object) == heads || selection.is_empty() && !are_concurrent);
            world.status(crew).in_step
        });
        assert!(depot.world.heads(crew, object) == heads);
        let placings = depot.world.replica(crew).outbox_work(depot.space).unwrap().placings;
        assert!(placings <= 4 * edits, "{selection:?}, {are_concurrent}: {placings}");
    }
}

#[test]
fn a_new_connection_offers_unsaved_changes_first_and_saved_ones_only_if_the_feed_lacks_them() {
    let mut depot = Depot::new(1);
    let Depot { world, crew, .. } = &mut depot;
    let (crew, is_held_back) = (*crew, Rc::new(Cell::new(true)));
    let holds_back = is_held_back.clone();
    world.intercept(crew, move |message| match message {
        ToDevice::Feed { channel, .. } | ToDevice::Beat { channel, .. } if holds_back.get() => *channel = 0,
        _ => {}
    });
    for _ in 0..5000 {
        drop(world.try_create(crew, "order", Some(400)));
    }
    world.wait_until("all are saved, and still queued", secs(10), |world| world.status(crew).unsaved == 0);
    world.drop_connections(crew, None);
    is_held_back.set(false);
    let before = world.traffic(crew).bytes_up;
    let sign_off = world.write_batch(crew, vec![(Target::Create(ty("order")), None)]).unwrap();
    assert!(world.wait_saved(sign_off[0].change) < ms(500));
    world.sync(crew);
    let sent = world.traffic(crew).bytes_up - before;
    assert!(sent < 100_000, "{sent} bytes");
}

#[test]
fn the_verdict_on_a_long_batch_is_taken_in_slices() {
    let Depot { mut world, crew, space, .. } = Depot::new(2);
    world.intercept(crew, |message| match message {
        ToDevice::Verdicts { verdicts, .. } => verdicts.clear(),
        ToDevice::Feed { channel, .. } => *channel = 0,
        _ => {}
    });
    let last = world.write_batch(crew, vec![(Target::Create(ty("order")), None); 10_000]).unwrap()[9_999].change;
    world.wait_saved(last);
    let verdict = instep_wire::encode(&ToDevice::Verdicts {
        space,
        verdicts: vec![(last, Verdict::Saved)],
        signatures: Default::default(),
        backups: None,
    });
    world.call(crew, |replica, now| {
        let unsaved = |replica: &instep_replica::Replica| replica.status(space, now).unwrap().unsaved;
        let conn = (1..10).map(ConnId).find(|conn| {
            replica.received(*conn, verdict.clone(), now);
            unsaved(replica) < 10_000
        });
        assert!(conn.is_some() && unsaved(replica) > 9_000);
        while let before @ 1.. = unsaved(replica) {
            replica.tick(now);
            assert!((1..1000).contains(&(before - unsaved(replica))));
        }
    });
}
