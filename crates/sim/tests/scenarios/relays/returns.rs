//! Devices that come back to a node which cannot serve them well.

use std::time::Duration;

use instep_node::FeedConfig;
use instep_sim::{Crash, Host, Link, Tablet, ms, secs};

use super::HotSpace;
use crate::link;

impl HotSpace {
    /// Has a reader come back to the node that last served it.
    fn reconnect(&mut self, reader: Tablet) {
        self.world.reconnect(reader);
        self.world.call(reader, |replica, now| replica.wake(now));
    }

    /// Goes on writing while `node` runs for 3 ms in 10.
    fn starve_for(&mut self, node: Host, time: Duration) {
        for period in 0..time.as_millis() / 10 {
            if period % 5 == 0 {
                self.world.edit(self.writer, self.objects[0]);
            }
            self.world.set_paused(node, true);
            self.world.run_for(ms(7));
            self.world.set_paused(node, false);
            self.world.run_for(ms(3));
        }
    }
}

/// How long a reader takes to get in step, 1.5 s after a `mishap` of its relay or its owner.
fn return_after(is_relayed: bool, mishap: fn(&mut HotSpace, Host)) -> Duration {
    let mut hot = HotSpace::new();
    let is_on_a_relay = |reader: &Tablet| hot.relayed().iter().any(|(other, _)| other == reader);
    let reader = *hot.readers.iter().find(|reader| is_on_a_relay(reader) == is_relayed).unwrap();
    let node = hot.world.nodes()[hot.node_of(reader).unwrap()];
    hot.world.set_link(reader, link(20.0, 60));
    hot.world.isolate(reader);
    hot.write_for(1);
    mishap(&mut hot, node);
    hot.write_for(1);
    hot.world.run_for(ms(500));
    hot.reconnect(reader);
    hot.world.sync(reader)
}

#[test]
fn a_node_that_is_cut_off_from_its_peers_costs_a_return_little_more_than_a_dead_one() {
    for is_relayed in [true, false] {
        let dead = return_after(is_relayed, |hot, node| hot.world.crash(node, Crash::Kill));
        let cut_off = return_after(is_relayed, |hot, node| {
            let peers = Vec::from_iter(hot.world.nodes().iter().copied().filter(|peer| *peer != node));
            hot.world.separate(node, &peers);
        });
        assert!(cut_off < dead + ms(400), "{cut_off:?}, not {dead:?}; on a relay: {is_relayed}");
    }
}

#[test]
fn a_starved_relay_keeps_the_devices_that_are_in_step_and_takes_no_return() {
    let mut hot = HotSpace::new();
    hot.write_for(5);
    let (reader, relay) = hot.relayed()[0];
    let node = hot.world.nodes()[relay];
    hot.starve_for(node, secs(4));
    assert_eq!(hot.node_of(reader), Some(relay));
    hot.world.drop_connections(reader, None);
    hot.world.isolate(reader);
    hot.starve_for(node, secs(2));
    hot.reconnect(reader);
    // A simulated node that is stopped misses the dial, and the device would turn away by itself.
    hot.world.run_for(ms(100));
    assert!(hot.node_of(reader).is_some_and(|node| node != relay), "{:?}", hot.spread());
    hot.world.settle();
}

#[test]
fn a_relay_answers_a_fetch_ahead_of_the_catch_up() {
    let mut hot = HotSpace::new();
    let ((reader, _), order) = (hot.relayed()[0], hot.objects[0]);
    hot.world.set_link(reader, link(2.5, 60));
    hot.world.isolate(reader);
    hot.flood_for(20);
    let edit = hot.world.edit(hot.writer, order);
    hot.world.wait_saved(edit);
    hot.reconnect(reader);
    hot.world.start_fetch(reader, order);
    hot.world.wait_until("it is current", secs(1), |world| world.has_fetched(reader));
    assert!(hot.relayed().iter().any(|(other, _)| *other == reader));
    assert!(hot.world.status(reader).counts.present < hot.orders / 2);
    hot.world.settle();
}

#[test]
fn a_relay_that_has_too_many_devices_and_time_to_spare_hands_on_those_in_step_and_finishes_a_return() {
    let mut hot = HotSpace::quiet(9, 24, FeedConfig { serve_bytes_per_s: 100, ..FeedConfig::default() });
    hot.write_for(5);
    let ranking = hot.world.map().ranking(&hot.space);
    let absent = Vec::from_iter(ranking[4..].iter().map(|node| hot.world.nodes()[usize::from(*node)]));
    for node in &absent {
        hot.world.crash(*node, Crash::Kill);
    }
    hot.write_for(5);
    let (reader, relay) = hot.relayed()[0];
    hot.world.isolate(reader);
    hot.world.drop_connections(reader, None);
    for _ in 0..400 {
        hot.make_order();
    }
    hot.world.set_link(reader, Link { bits_per_second: 800_000, ..Link::LAN });
    hot.bring_readers_back();
    hot.write_for(1);
    assert_eq!(hot.node_of(reader), Some(relay));

    let before = hot.spread()[&relay];
    hot.moves.take();
    for node in absent {
        hot.world.start(node);
    }
    hot.write_for(12);
    assert!(hot.spread()[&relay] < before && !hot.world.status(reader).in_step, "{before}, {:?}", hot.spread());
    assert!(!hot.moves.take().contains(&reader));
}
