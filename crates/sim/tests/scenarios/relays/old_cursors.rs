//! Devices whose cursors are older than any node's history, which relays serve from runs that they fetch.

use std::{cell::Cell, rc::Rc};

use instep_node::{FeedConfig, StoredRuns};
use instep_sim::{Crash, Tablet, ms, secs};
use instep_wire::{End, ToDevice};

use super::HotSpace;
use crate::old_content::forgetful;

/// The first readers stay, and keep the space hot.
const STAYING: usize = 12;
const RETURNING: usize = 18;
/// The orders that the others miss fill about so many runs.
const BLOCKS: u64 = 25;

struct Shift {
    hot: HotSpace,
    returning: Vec<Tablet>,
    /// Their comparisons and pulls when they left.
    requests: usize,
}

impl Shift {
    fn away() -> Self {
        let feed = FeedConfig { serve_bytes_per_s: 3000, history_bytes: 20_000, ..forgetful() };
        let mut hot = HotSpace::quiet(6, STAYING + RETURNING, feed);
        hot.write_for(10);
        let returning = hot.readers[STAYING..].to_vec();
        for reader in &returning {
            hot.world.sync(*reader);
        }
        hot.world.run_for(secs(2));
        for reader in &returning {
            hot.world.isolate(*reader);
            hot.world.drop_connections(*reader, None);
        }
        for _ in 0..40 {
            for object in &hot.objects {
                hot.world.edit(hot.writer, *object);
            }
            hot.world.run_for(ms(250));
        }
        hot.write_for(3);
        let mut shift = Self { hot, returning, requests: 0 };
        shift.requests = shift.requests();
        shift
    }

    fn requests(&self) -> usize {
        self.returning.iter().map(|reader| self.hot.world.traffic(*reader)).map(|it| it.comparisons + it.pulls).sum()
    }

    fn sum(&self, count: impl Fn(StoredRuns) -> u64) -> u64 {
        let world = &self.hot.world;
        let up = world.nodes().iter().filter(|node| world.is_up(**node));
        up.map(|node| count(world.node(*node).feed_stats().totals.stored)).sum()
    }

    fn finish_by_the_feed_alone(&mut self) {
        for reader in &self.returning {
            self.hot.world.sync(*reader);
            self.hot.world.check_content(*reader);
        }
        assert_eq!(self.requests(), self.requests);
    }
}

#[test]
fn relays_serve_a_shift_from_runs_that_each_owner_makes_once() {
    let mut shift = Shift::away();
    let made = shift.sum(|runs| runs.made);
    shift.hot.bring_readers_back();
    shift.hot.write_for(1);
    shift.finish_by_the_feed_alone();
    let relayed = shift.hot.relayed().into_iter().filter(|(reader, _)| shift.returning.contains(reader));
    assert!(relayed.count() >= RETURNING / 3 && shift.sum(|runs| runs.fetched) >= 2 * BLOCKS);
    assert!(shift.sum(|runs| runs.made) - made <= 3 * 2 * BLOCKS, "{}", shift.sum(|runs| runs.made) - made);
}

#[test]
fn a_relay_whose_owner_dies_with_its_runs_unmade_gets_them_from_the_next() {
    for dying in 0..3 {
        let mut shift = Shift::away();
        let owner = shift.hot.world.owners(shift.hot.space)[dying];
        shift.hot.world.hold_jobs(owner, Some("make a run from the store"));
        shift.hot.bring_readers_back();
        shift.hot.world.run_for(ms(400));
        let mut relayed = shift.hot.relayed();
        relayed.retain(|(reader, _)| shift.returning.contains(reader));
        assert!(relayed.len() >= RETURNING / 3);
        shift.hot.world.crash(owner, Crash::Kill);
        shift.hot.world.run_for(secs(1));
        for (reader, relay) in relayed {
            assert!(shift.hot.node_of(reader) == Some(relay) && shift.hot.world.status(reader).in_step);
        }
        shift.finish_by_the_feed_alone();
    }
}

/// A cursor from the middle of a stored run has a place in one owner's log alone. This leaves a relay's reader cut off with
/// cursors that name only the `dying` owner or only the others, until they are old and that owner has died.
fn away_with_partial_cursors(dying: usize, name_it: bool) -> (HotSpace, Tablet) {
    let feed = FeedConfig { serve_bytes_per_s: 100, history_bytes: 20_000, ..forgetful() };
    let mut hot = HotSpace::quiet(4, 8, feed);
    hot.write_for(10);
    let (reader, index) = (hot.relayed()[0].0, hot.world.map().owners(&hot.space)[dying]);
    hot.world.intercept(reader, move |message| {
        if let ToDevice::Feed { cursor, .. } = message {
            cursor.heads.0.retain(|position| (position.node == index) == name_it);
        }
    });
    hot.write_for(3);
    hot.world.isolate(reader);
    hot.world.drop_connections(reader, None);
    hot.flood_for(4);
    hot.write_for(36);
    hot.world.crash(hot.world.owners(hot.space)[dying], Crash::Kill);
    hot.write_for(5);
    (hot, reader)
}

/// Counts those ends of a reader's streams that are `chosen`.
fn count_ends(hot: &mut HotSpace, reader: Tablet, chosen: fn(&End) -> bool) -> Rc<Cell<u32>> {
    let count = Rc::new(Cell::new(0));
    let heard = count.clone();
    hot.world.intercept(reader, move |message| {
        if matches!(message, ToDevice::Ended { why, .. } if chosen(why)) {
            heard.set(heard.get() + 1);
        }
    });
    count
}

/// The relay still knows the cursor's place, but cannot ask the next owner for what follows it.
#[test]
fn a_relay_sends_a_device_to_its_owner_if_only_its_former_owner_could_serve_the_cursor() {
    for dying in 0..3 {
        let (mut hot, reader) = away_with_partial_cursors(dying, true);
        let failures = count_ends(&mut hot, reader, |why| *why == End::Unavailable);
        hot.bring_readers_back();
        hot.write_for(10);
        assert_eq!(failures.get(), 0);
        hot.world.sync(reader);
        hot.world.settle();
    }
}

/// Its cursors stay from before the relay's change of owner for long, so the relay would send it back again and again.
#[test]
fn an_owner_keeps_a_device_on_a_thin_link_that_a_relay_has_sent_while_it_catches_up() {
    for dying in 0..3 {
        let (mut hot, reader) = away_with_partial_cursors(dying, false);
        // So both owners always have devices too many.
        let mut owners = hot.world.owners(hot.space).to_vec();
        owners.remove(dying);
        let others = hot.readers.iter().chain([&hot.writer]).filter(|other| **other != reader);
        for (other, owner) in others.zip(owners.iter().cycle()) {
            hot.world.reach_only(*other, *owner);
            hot.world.drop_connections(*other, None);
        }
        hot.write_for(5);
        let moves = count_ends(&mut hot, reader, |why| matches!(why, End::Redirect(_)));
        hot.world.set_link(reader, crate::link(0.08, 10));
        // It forgets the rate of its former link.
        hot.world.crash(reader, Crash::Kill);
        hot.world.start(reader);
        hot.world.reconnect(reader);
        // Its heads then do not run ahead of its content.
        hot.world.start_sync(reader).unwrap();
        hot.write_for(30);
        assert!(!hot.world.status(reader).in_step);
        assert!(moves.get() <= 2, "{} moves are more than to the relay and back", moves.get());
    }
}
