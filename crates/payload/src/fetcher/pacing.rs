//! On a node: asking for payloads no faster than the disk takes them, and sharing that among the sources.
//!
//! All that waits to be written holds up the fsyncs of every space's small writes. Requests are limited by their rate and not by
//! what is outstanding, since a device on a thin link takes long to answer and costs the disk little meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use instep_wire::{ConnId, Now, RequestId};

use super::Attempt;
use crate::{Gauge, Start};

/// What payloads may add to another fsync. A save waits for the one that is under way, and then for its own.
const QUEUE: Duration = Duration::from_millis(50);
const MOST_BYTES: u64 = 256 << 20;
/// Two copies in three come from peers, and uploads wait for those. So devices get only one turn in so many.
const TURNS: u32 = 4;

#[derive(Debug)]
pub(super) struct Pacing {
    pub gauge: Gauge,
    syncing: BTreeMap<Attempt, (Start, u64)>,
    /// What has been asked for within the gauge's span.
    asked: VecDeque<(Now, RequestId, u64)>,
    asked_bytes: u64,
    /// The sources that are no devices.
    pub peers: BTreeSet<ConnId>,
    turn: u32,
    /// The device and the peer that had the last turns.
    last: [ConnId; 2],
    /// Whether others are filling the disk's queue too.
    pub is_shared: bool,
}

impl Pacing {
    pub fn new() -> Self {
        let (syncing, asked, asked_bytes, peers, turn, is_shared) = Default::default();
        let (gauge, last) = (Gauge::new(QUEUE, MOST_BYTES), [ConnId(0); 2]);
        Self { gauge, syncing, asked, asked_bytes, peers, turn, last, is_shared }
    }

    pub fn has_room(&mut self, now: Now) -> bool {
        while let Some((.., bytes)) = self.asked.pop_front_if(|(at, ..)| now >= *at + self.gauge.span()) {
            self.asked_bytes -= bytes;
        }
        self.gauge.has_room() && self.asked_bytes < self.gauge.window_bytes()
    }

    /// When time alone makes room.
    pub fn next_wake(&self) -> Option<Now> {
        self.asked.front().filter(|_| self.gauge.has_room()).map(|(at, ..)| *at + self.gauge.span())
    }

    pub fn note_asked(&mut self, request: RequestId, bytes: u64, now: Now) {
        self.asked.push_back((now, request, bytes));
        self.asked_bytes += bytes;
        self.turn += 1;
    }

    /// Takes back a request that has brought nothing.
    pub fn note_missing(&mut self, request: RequestId) {
        if let Ok(at) = self.asked.binary_search_by_key(&request, |(_, request, _)| *request) {
            self.asked_bytes -= self.asked.remove(at).map_or(0, |(.., bytes)| bytes);
        }
    }

    /// The one among the `ready` sources whose turn it is.
    pub fn next(&mut self, ready: &BTreeSet<ConnId>) -> Option<ConnId> {
        fn after(all: &BTreeSet<ConnId>, last: ConnId, is_such: impl Fn(&&ConnId) -> bool) -> Option<ConnId> {
            all.range(ConnId(last.0.saturating_add(1))..).chain(all.range(..=last)).find(is_such).copied()
        }
        self.turn %= TURNS;
        let device = after(ready, self.last[0], |conn| !self.peers.contains(conn)).map(|conn| (0, conn));
        let peer = after(&self.peers, self.last[1], |conn| ready.contains(conn)).map(|conn| (1, conn));
        let (kind, conn) = if self.turn == 0 { device.or(peer) } else { peer.or(device) }?;
        self.last[kind] = conn;
        Some(conn)
    }

    pub fn begin_sync(&mut self, attempt: Attempt, bytes: u64, now: Now) {
        let start = self.gauge.begin(bytes, now);
        self.syncing.entry(attempt).or_insert((start, 0)).1 += bytes;
    }

    /// An fsync has ended `at` this time, or has been given up.
    pub fn end_sync(&mut self, attempt: Attempt, at: Option<Now>) {
        match (self.syncing.remove(&attempt), at) {
            (Some((start, bytes @ 1..)), Some(now)) => self.gauge.end(start, bytes, || self.is_shared, now),
            (Some((_, bytes)), _) => self.gauge.forget(bytes),
            (None, _) => {}
        }
    }
}
