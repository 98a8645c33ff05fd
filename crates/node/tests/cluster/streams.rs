//! In a long stream of offers a node saves with one co-owner at a time, and loses little when that one fails.

use std::{collections::VecDeque, time::Duration};

use instep_model::SpaceId;
use instep_wire::{ConnId, Now, Record, Verdict};

use crate::{
    client::writer,
    network::{Cluster, STEP, seconds},
};

/// Offers to node 0, which wait for no verdicts.
struct Stream {
    cluster: Cluster,
    space: SpaceId,
    every_ms: u128,
    open: VecDeque<(ConnId, Record, Now)>,
    offered: u64,
}

impl Stream {
    /// It has gone on for long enough to count as one.
    fn new(every_ms: u128) -> Self {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        let mut stream = Self { cluster, space, every_ms, open: VecDeque::new(), offered: 0 };
        stream.run(1500 * STEP);
        stream
    }

    /// Returns the longest that an offer has waited.
    fn run(&mut self, time: Duration) -> Duration {
        let Self { cluster, space, every_ms, open, offered } = self;
        let mut longest = Duration::ZERO;
        for _ in 0..time.as_millis() {
            if cluster.now.as_millis() % *every_ms == 0 {
                let record = cluster.client.create(&writer(), *space, 10);
                open.push_back((cluster.offer(0, *space, std::slice::from_ref(&record)), record, cluster.now));
                *offered += 1;
            }
            cluster.step();
            longest = longest.max(open.front().map_or(Duration::ZERO, |(.., since)| cluster.now - *since));
            while let Some((conn, record, _)) = open.pop_front_if(|(conn, it, _)| cluster.verdict(*conn, it).is_some())
            {
                assert_eq!(cluster.verdict(conn, &record), Some(Verdict::Saved));
                cluster.close(conn);
            }
        }
        longest
    }

    /// Each node's fsyncs over that time.
    fn syncs(&mut self, time: Duration) -> [u64; 3] {
        let so_far = |it: &Self, node| it.cluster.status(node).counters.log_syncs;
        let before = [0, 1, 2].map(|node| so_far(self, node));
        self.run(time);
        [0, 1, 2].map(|node| so_far(self, node) - before[node])
    }
}

#[test]
fn the_co_owners_take_turns_and_the_spare_one_is_never_far_behind() {
    let mut stream = Stream::new(1);
    let [own, first, second] = stream.syncs(seconds(2));
    assert!(first.max(second) < own * 2 / 3 && first.abs_diff(second) < own / 10, "{own} {first} {second}");
    for _ in 0..50 {
        let record = stream.cluster.client.create(&writer(), stream.space, 10);
        let conn = stream.cluster.offer(0, stream.space, std::slice::from_ref(&record));
        while stream.cluster.verdict(conn, &record).is_none() {
            stream.run(STEP);
        }
        stream.run(32 * STEP);
        assert!((0..3).all(|node| stream.cluster.shows(node, stream.space, &record)));
    }
}

#[test]
fn a_co_owner_that_fails_costs_the_stream_a_few_round_trips_once() {
    let hang = |cluster: &mut Cluster, node: usize| cluster.machines[node].disk_hangs = true;
    let slow_down = |cluster: &mut Cluster, node: usize| cluster.machines[node].turn_gap = 40 * STEP;
    for fault in [Cluster::stop, Cluster::isolate, hang, slow_down] {
        // One of the two is being asked, and the fault meets each stage of a round.
        for (victim, phase) in [1, 2].into_iter().flat_map(|victim| (0..4).map(move |phase| (victim, phase))) {
            let mut stream = Stream::new(1);
            let usual = stream.run((100 + phase) * STEP);
            fault(&mut stream.cluster, victim);
            let at_first = stream.run(200 * STEP);
            assert!(at_first <= usual + 8 * STEP, "{at_first:?} against {usual:?}");
            let later = stream.run(1200 * STEP);
            assert!(later <= usual, "{later:?} against {usual:?}");
        }
    }
}

#[test]
fn the_last_offers_of_a_stream_need_no_later_round_to_get_past_a_failed_co_owner() {
    let hang = |cluster: &mut Cluster, node: usize| cluster.machines[node].disk_hangs = true;
    for (fault, victim) in [Cluster::isolate, hang].into_iter().flat_map(|fault| [(fault, 1), (fault, 2)]) {
        let mut stream = Stream::new(1);
        let usual = stream.run(100 * STEP);
        let Stream { mut cluster, space, .. } = stream;
        cluster.run(40 * STEP);
        fault(&mut cluster, victim);
        let began = cluster.now;
        cluster.write(0, space, 1, 10);
        assert!(cluster.now - began <= usual + 5 * STEP, "{:?} against {usual:?}", cluster.now - began);
    }
}

#[test]
fn only_a_thin_stream_gets_the_longer_gap() {
    for (every_ms, rounds) in [(1, 250), (5, 125)] {
        let mut stream = Stream::new(every_ms);
        let [own, ..] = stream.syncs(seconds(1));
        assert!(own.abs_diff(rounds) <= 10, "{own} rounds with an offer every {every_ms} ms");
    }
}

#[test]
fn the_owners_agree_once_a_stream_has_ended() {
    let mut stream = Stream::new(2);
    stream.cluster.run(60 * STEP);
    let shown = |node| stream.cluster.node(node).space(stream.space).unwrap().objects;
    assert_eq!([0, 1, 2].map(shown), [stream.offered; 3]);
}
