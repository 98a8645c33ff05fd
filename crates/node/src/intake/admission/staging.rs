//! Sending an offer's records to the co-owners ahead of its round, in slices that all else overtakes.
//!
//! The streams then only refer to them. So a long batch never stands ahead of a `Pong`, and since both co-owners are known to have
//! the records, neither passes them on to the other. A stage proves nothing: see [`crate::log::Stage`] for the other end.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{NodeIndex, SpaceId};
use instep_wire::{BootId, ConnId, Now, Record};
use smallvec::SmallVec;

use super::{Cargo, Drain};
use crate::{
    protocol::{Batch, Message, StageName},
    ready::Ready,
};

/// A slice is an eighth of the narrowest window, within these bounds.
const SLICE_BYTES: std::ops::RangeInclusive<u64> = 8 << 10..=256 << 10;
/// How long an offer that one co-owner has waits for the other.
pub(super) const PATIENCE: Duration = Duration::from_millis(750);

/// An offer's records, which these co-owners have.
#[derive(Debug, Clone)]
pub(in crate::intake) struct Staged {
    pub name: StageName,
    pub holders: Vec<NodeIndex>,
}

struct Holder {
    conn: ConnId,
    peer: NodeIndex,
    /// The number of the last slice that it was sent.
    slice: u64,
}

struct Staging {
    holders: SmallVec<[Holder; 2]>,
    /// How many records have been sent, and when the last were.
    sent: usize,
    sent_at: Now,
}

#[derive(Default)]
pub(super) struct Stagings {
    all: BTreeMap<StageName, Staging>,
    last_serial: u64,
    /// What co-owners are to be told that they can forget.
    abandoned: Vec<(ConnId, StageName)>,
}

type Drains = BTreeMap<ConnId, Drain>;

impl Stagings {
    /// Names an offer, with a serial number that is beyond any that this node has `seen`.
    pub fn begin(
        &mut self,
        (boot, seen): (BootId, u64),
        sinks: impl Iterator<Item = (ConnId, NodeIndex)>,
        now: Now,
    ) -> StageName {
        self.last_serial = self.last_serial.max(seen) + 1;
        let name = StageName { boot, serial: self.last_serial };
        let holders = sinks.map(|(conn, peer)| Holder { conn, peer, slice: 0 }).collect();
        self.all.insert(name, Staging { holders, sent: 0, sent_at: now });
        name
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Gives up the co-owners that are gone or cannot keep up, and gives the links to the others.
    pub fn review(&mut self, name: StageName, drains: &Drains, now: Now) -> SmallVec<[ConnId; 2]> {
        let Some(staging) = self.all.get_mut(&name) else { return SmallVec::new() };
        staging.holders.retain(|holder| {
            let is_kept = drains.get(&holder.conn).map_or(holder.slice == 0, |drain| !drain.is_swamped(now));
            self.abandoned.extend((!is_kept).then_some((holder.conn, name)));
            is_kept
        });
        staging.holders.iter().map(|holder| holder.conn).collect()
    }

    /// Sends the next of the `records`, which take so much `memory` in all. Gives the slice's length, and whether it was the last.
    pub fn send_slice(
        &mut self,
        ready: &mut Ready,
        drains: &mut Drains,
        name: StageName,
        (space, records, memory): (SpaceId, &[Record], u64),
        now: Now,
    ) -> (u64, bool) {
        let Some(staging) = self.all.get_mut(&name) else { return (0, true) };
        let window_bytes = |holder: &Holder| Some(drains.get(&holder.conn)?.gauge(Cargo::Slice).window_bytes());
        let narrowest = staging.holders.iter().filter_map(window_bytes).min().unwrap_or(0);
        let (wanted, mut encoded) = ((narrowest / 8).clamp(*SLICE_BYTES.start(), *SLICE_BYTES.end()), Vec::new());
        let after = staging.sent as u32;
        while let Some(record) = records.get(staging.sent).filter(|_| (encoded.len() as u64) < wanted) {
            record.encode(&mut encoded);
            staging.sent += 1;
        }
        let (bytes, changes) = (encoded.len() as u64, records.len() as u32);
        let frame = Message::Stage { name, after, changes, memory, slice: Batch::loose(space, encoded.into()) }.frame();
        for holder in &mut staging.holders {
            let drain = drains.entry(holder.conn).or_default();
            holder.slice = drain.queue_slice(frame.clone(), bytes);
            if let Some(frame) = drain.next_frame(now) {
                ready.send_frame(holder.conn, frame);
            }
            ready.counters.shipped_bytes += bytes;
        }
        staging.sent_at = now;
        (bytes, staging.sent == records.len())
    }

    pub fn refused(&mut self, name: StageName, conn: ConnId) {
        self.all.entry(name).and_modify(|staging| staging.holders.retain(|holder| holder.conn != conn));
    }

    /// Whether an offer that has been sent has arrived wherever it is worth waiting for.
    pub fn has_arrived(&mut self, name: StageName, drains: &Drains, now: Now) -> bool {
        self.review(name, drains, now);
        self.all.get(&name).is_none_or(|Staging { holders, sent_at, .. }| {
            let arrived = holders.iter().filter(|holder| holder.has_all(drains)).count();
            arrived == holders.len() || arrived > 0 && now >= *sent_at + PATIENCE
        })
    }

    /// The co-owners that have all of an offer that has been sent, if any has.
    pub fn holders(&self, name: StageName, drains: &Drains) -> Option<Staged> {
        let holders = self.all.get(&name)?.holders.iter().filter(|holder| holder.has_all(drains));
        Some(Staged { name, holders: holders.map(|holder| holder.peer).collect() }).filter(|it| !it.holders.is_empty())
    }

    /// Forgets an offer. Its holders do too, but for those to which the streams may refer.
    pub fn end(&mut self, name: StageName, referred: &[NodeIndex]) {
        let holders = self.all.remove(&name).into_iter().flat_map(|staging| staging.holders);
        self.abandoned.extend(holders.filter(|it| !referred.contains(&it.peer)).map(|it| (it.conn, name)));
    }

    /// Sends the slices for which the links have made room, and tells of the offers that have been given up.
    pub fn send_queued(&mut self, ready: &mut Ready, drains: &mut Drains, now: Now) {
        for (conn, name) in self.abandoned.drain(..) {
            drains.entry(conn).and_modify(|drain| drain.queue_note(Message::Unstage(name).frame()));
        }
        for (conn, drain) in drains {
            while let Some(frame) = drain.next_frame(now) {
                ready.send_frame(*conn, frame);
            }
        }
    }
}

impl Holder {
    fn has_all(&self, drains: &Drains) -> bool {
        drains.get(&self.conn).is_some_and(|drain| drain.has_slice(self.slice))
    }
}
