//! Letting offers in no faster than the disks and links take them, so that a backlog waits on its device.
//!
//! All spaces share one log and one stream to each peer, and a quorum check waits behind all that is logged. So whatever is let in
//! delays everybody. `drain` measures how much that may be, `line` holds the rest in a fair order, `turns` moves offers on,
//! `staging` sends bulk ahead, `writing` has the owners take turns with long batches, `telling` keeps the devices from sending more,
//! and `moving` sends them to other owners. None of it bears on what is saved.
//!
//! ```text
//! offer ─┬─ there is room ───────────────────────────┬─▶ round ─▶ log
//!        ├─ `short` ─────────────────────────────────┤
//!        └─ `long` ─┬────────────────────────────────┤
//!                   └─ slices ─▶ `sent` ─ answered ──┘
//! ```

mod drain;
mod line;
mod moving;
mod staging;
mod telling;
mod turns;
mod writing;

use std::{collections::BTreeMap, ops::Range, time::Duration};

use drain::{Cargo, Drain};
use instep_model::SpaceId;
use instep_payload::Start;
use instep_store::Offset;
use instep_wire::{ConnId, Now};
use line::{Held, Line};
use smallvec::SmallVec;
pub(super) use staging::Staged;
use staging::Stagings;
pub(crate) use turns::Parts;
use writing::Writing;

use super::{Arrival, CONN_WAITING_BYTES};
use crate::{links::LULL, log::Log, map::Lane, protocol::StageName, ready::Ready, replication::Replication};

/// After offers have been held for this long without a break, they are a backlog and no burst.
const SUSTAINED: Duration = Duration::from_millis(500);
/// An offer up to this long is staged only as a part of a backlog. A device's frames are no longer.
const UNSTAGED_BYTES: u64 = 128 << 10;
/// Sending devices on to share out a backlog may cost them this part of it again.
const RESENT_PART: u64 = 16;

#[derive(Default)]
pub(crate) struct Admission {
    /// By the connection on which the co-owner follows this node.
    drains: BTreeMap<ConnId, Drain>,
    short: Line,
    long: Line,
    /// Offers whose slices have all been sent, and their senders' next ones.
    sent: Line,
    /// The memory for all three.
    pub(super) most_bytes: usize,
    stagings: Stagings,
    writing: Writing,
    /// Since when the last two lines have had offers.
    held_since: Option<Now>,
    /// The senders for whose offers there was no memory, and since when.
    shut_out: BTreeMap<(ConnId, SpaceId), Now>,
    /// How many offers have left `long` since the last heartbeat.
    freed_places: usize,
    /// It changes with each heartbeat. See [`Admission::way`].
    is_slowers_turn: bool,
    /// What is left of [`RESENT_PART`] of all that has been logged during this backlog.
    movable_bytes: u64,
    /// Whether large payloads are filling the disk's queue.
    is_disk_shared: bool,
}

/// What an admitted offer counts for on the way to each co-owner.
pub(super) struct Pass {
    cargo: Cargo,
    bytes: u64,
    starts: SmallVec<[(ConnId, Start); 2]>,
    stage: Option<StageName>,
    pub staged: Option<Staged>,
    /// Its sender, if it is long for the disk.
    heavy: Option<(ConnId, SpaceId)>,
}

/// The connections on which some co-owners follow this node.
type Sinks = SmallVec<[ConnId; 2]>;

/// What becomes of a space's next offer.
#[derive(PartialEq, Eq)]
enum Way {
    Open,
    Full,
    /// No co-owner takes anything. Another owner may be better off.
    Stalled,
}

impl Admission {
    /// The memory that the offers in line take.
    pub fn held_bytes(&self) -> usize {
        self.short.cost + self.long.cost + self.sent.cost
    }

    /// All that a connection has in line for a space, in order.
    fn held_of(&self, space: SpaceId, conn: ConnId) -> impl Iterator<Item = &Held> {
        let senders =
            [&self.short, &self.sent, &self.long].into_iter().filter_map(move |line| line.sender(space, conn));
        senders.flat_map(|sender| sender.offers())
    }

    /// A save needs only the quicker co-owner. But the other would fall behind for good under a backlog, and lose its devices.
    /// So it then sets the pace for half of the time.
    fn way(&self, sinks: &Sinks, cargo: Cargo, now: Now) -> Way {
        let has_room = |conn: &ConnId| self.drains.get(conn).is_none_or(|drain| drain.has_room(cargo));
        let (mut open, full): (Sinks, Sinks) = sinks.iter().copied().partition(has_room);
        let is_any_draining = full.iter().any(|conn| !self.drains[conn].is_stalled(cargo, now));
        let is_any_heard = full.iter().any(|conn| self.drains[conn].gauge(cargo).silence(now) < LULL);
        if is_any_heard && cargo != Cargo::Short && self.is_backlogged(now) && self.is_slowers_turn {
            open.clear();
        }
        match open.is_empty() && !sinks.is_empty() {
            false => Way::Open,
            true if is_any_draining => Way::Full,
            true => Way::Stalled,
        }
    }

    fn is_backlogged(&self, now: Now) -> bool {
        self.held_since.is_some_and(|since| now >= since + SUSTAINED)
    }

    /// Staging costs a round trip. It pays if the offer would hold up a link, or if the links have no room for second copies.
    fn is_worth_staging(&self, sinks: &Sinks, bytes: u64, now: Now) -> bool {
        let fits = |conn| self.drains.get(conn).is_some_and(|drain| bytes <= drain.window_bytes() / 2);
        let is_long = self.writing.is_heavy(bytes) || bytes > UNSTAGED_BYTES && !sinks.iter().all(fits);
        !sinks.is_empty() && (self.is_backlogged(now) || is_long)
    }

    /// Whether a space's next offer that has been sent is long for the disk, and it is not this node's turn.
    fn awaits_disk(&mut self, space: SpaceId, log: &Log, now: Now) -> bool {
        let is_heavy = |held: &Held| self.writing.is_heavy(held.arrival.bytes);
        self.sent.next(space).is_some_and(|held| is_heavy(held)) && {
            let offers = self.sent.shares().flat_map(|(_, _, sender, _)| sender.offers());
            let names = offers.filter(|held| is_heavy(held)).filter_map(|held| held.stage);
            !self.writing.is_turn_of(names.min(), log, now)
        }
    }

    fn pop_long(&mut self, space: SpaceId) -> Option<Held> {
        self.freed_places += 1;
        self.long.pop(space)
    }

    fn pass(&mut self, sinks: &Sinks, held: &Held, cargo: Cargo, now: Now) -> Pass {
        let (bytes, stage) = (held.arrival.bytes, held.stage);
        let staged =
            stage.filter(|_| cargo == Cargo::Staged).and_then(|name| self.stagings.holders(name, &self.drains));
        let starts = sinks.iter().map(|conn| (*conn, self.drains.entry(*conn).or_default().admit(cargo, bytes, now)));
        let starts = starts.collect();
        let heavy = self.writing.is_heavy(bytes).then_some((held.arrival.from.conn, held.arrival.space));
        heavy.inspect(|_| self.writing.pass());
        Pass { cargo, bytes, starts, stage, staged, heavy }
    }

    /// Takes back the pass of an offer that has been decided, and has left this part of the log.
    pub(super) fn settle(&mut self, pass: Pass, logged: Range<Offset>, now: Now) {
        let Pass { cargo, bytes, starts, stage, staged, heavy } = pass;
        if let Some(sender) = heavy {
            self.writing.settle(sender, &logged, now);
        }
        if let Some(name) = stage {
            self.stagings.end(name, &staged.filter(|_| !logged.is_empty()).map(|it| it.holders).unwrap_or_default());
        }
        for (conn, start) in starts {
            match self.drains.get_mut(&conn) {
                // A repeat shows nothing of the rate.
                Some(drain) if logged.end - logged.start <= bytes / 2 => drain.dropped(cargo, bytes),
                Some(drain) => drain.logged(start, cargo, bytes, logged.end),
                None => {}
            }
        }
    }

    /// Learns from the co-owners' acknowledgements.
    fn measure(&mut self, log: &Log, replication: &Replication, beat: bool, now: Now) {
        let links = replication.links();
        let kept = || links.shippers.values().filter(|shipper| shipper.need.lane == Lane::Kept);
        let grown_bytes = self.writing.measure(log, |end| kept().all(|shipper| shipper.has_acked(end)), now);
        self.movable_bytes = if self.held_since.is_some() { self.movable_bytes + grown_bytes / RESENT_PART } else { 0 };
        let is_shared_here = self.is_disk_shared || self.writing.excuses().is_some() || !self.stagings.is_empty();
        for shipper in links.shippers.values() {
            if let Some(drain) = self.drains.get_mut(&shipper.conn) {
                let is_shared = || is_shared_here || replication.is_any_peer_queueing(now);
                drain.acknowledged(shipper.acked.min(log.synced()), is_shared, now);
                if let Some(until) = self.writing.excuses() {
                    drain.excuse(until);
                }
            }
        }
        if beat {
            self.is_slowers_turn = !self.is_slowers_turn;
            self.drains.retain(|conn, _| links.shippers.values().any(|shipper| shipper.conn == *conn));
        }
    }

    /// Takes a co-owner's answer to a slice.
    pub fn hear_of_slice(&mut self, replication: &Replication, link: ConnId, name: StageName, is_kept: bool, now: Now) {
        self.drains.entry(link).and_modify(|drain| drain.slice_arrived(|| replication.is_any_peer_queueing(now), now));
        if !is_kept {
            self.stagings.refused(name, link);
        }
    }

    fn end_turn(&mut self, ready: &mut Ready, now: Now) {
        self.stagings.send_queued(ready, &mut self.drains, now);
        self.held_since = self.held_since.or(Some(now)).filter(|_| !self.long.is_empty() || !self.sent.is_empty());
    }

    /// The last eighth of the memory is for small writes, and the second half only for spaces that take little.
    fn has_memory_for(&self, &Arrival { from, space, cost, .. }: &Arrival, cargo: Cargo) -> bool {
        let most_bytes = match cargo {
            Cargo::Short => self.most_bytes,
            _ if self.long.cost_of(space) < self.most_bytes / 16 => self.most_bytes / 8 * 7,
            _ => self.most_bytes / 2,
        };
        self.held_bytes() + cost <= most_bytes
            && self.long.sender(space, from.conn).is_none_or(|sender| sender.bytes < CONN_WAITING_BYTES as u64)
    }

    /// Takes out all that a connection has in line for a space.
    fn remove(&mut self, space: SpaceId, conn: ConnId) -> Vec<Arrival> {
        let held =
            [&mut self.short, &mut self.sent, &mut self.long].into_iter().flat_map(|line| line.remove(space, conn));
        let end = |Held { arrival, stage, .. }| {
            stage.inspect(|name| self.stagings.end(*name, &[]));
            arrival
        };
        held.map(end).collect()
    }

    pub(super) fn closed(&mut self, conn: ConnId) {
        for space in Vec::from_iter([&self.short, &self.sent, &self.long].into_iter().flat_map(Line::spaces)) {
            self.remove(space, conn);
        }
        self.shut_out.extract_if((conn, SpaceId([0; 32]))..=(conn, SpaceId([u8::MAX; 32])), |_, _| true).count();
    }
}
