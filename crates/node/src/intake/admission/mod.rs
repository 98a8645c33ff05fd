//! Letting offers in no faster than the disks and links take them, so that a backlog waits on its device.
//!
//! All spaces share one log and one stream to each peer, and a quorum check waits behind all that is logged. So whatever is let in
//! delays everybody. `drain` measures how much that may be, `line` holds the rest in a fair order, and `telling` keeps the
//! devices from sending more. None of it bears on what is saved. See docs/internals/saving-pace.md.

mod drain;
mod line;
mod telling;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use drain::{Drain, Start, Weight};
use instep_model::{Role, SpaceId};
use instep_rules::intake::{OfferKind, is_essential};
use instep_store::Offset;
use instep_wire::{ConnId, Now};
use line::{Held, Line};
use smallvec::SmallVec;

use super::{Arrival, CONN_WAITING_BYTES, Intake, WAITING_BYTES};
use crate::{
    ledger::Ledger,
    log::{Fullness, Log},
    replication::{Rebuff, Replication},
};

/// An offer up to this long is a small write, unless its sender has others in line.
const SHORT_BYTES: u64 = 8 << 10;
/// After offers have been held for this long without a break, they are a backlog and no burst.
const SUSTAINED: Duration = Duration::from_millis(500);
/// The most senders that are told to come back. Others go on to the next owner.
const SHUT_OUT: usize = 16_384;

#[derive(Default)]
pub(crate) struct Admission {
    /// By the connection on which the co-owner follows this node.
    drains: BTreeMap<ConnId, Drain>,
    short: Line,
    long: Line,
    /// Since when `long` has had offers.
    held_since: Option<Now>,
    /// The senders for whose offers there was no memory, and since when.
    shut_out: BTreeMap<(ConnId, SpaceId), Now>,
    /// How many offers have left `long` since the last heartbeat.
    freed_places: usize,
}

/// What an admitted offer counts for on the way to each co-owner.
pub(super) struct Pass {
    weight: Weight,
    starts: SmallVec<[(ConnId, Start); 2]>,
}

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
    /// How many senders wait, and the memory that their offers take.
    pub fn waiting(&self) -> (usize, usize) {
        (self.short.senders + self.long.senders + self.shut_out.len(), self.short.cost + self.long.cost)
    }

    /// A save needs only the quicker co-owner. But the other would fall behind for good under a backlog, and lose its devices.
    /// So it may then hold the quicker one to half of its rate.
    fn way(&self, sinks: &Sinks, is_short: bool, now: Now) -> Way {
        let has_room = |conn: &ConnId| self.drains.get(conn).is_none_or(|drain| drain.has_room(is_short));
        let (mut open, full): (Sinks, Sinks) = sinks.iter().copied().partition(has_room);
        let is_any_draining = full.iter().any(|conn| !self.drains[conn].is_stalled(now));
        if is_any_draining && !is_short && self.is_backlogged(now) {
            open.retain(|conn| self.drains.get(conn).is_none_or(Drain::is_half_idle));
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

    fn pass(&mut self, sinks: &Sinks, bytes: u64, is_short: bool, now: Now) -> Pass {
        let weight = Weight { all: bytes, short: if is_short { bytes } else { 0 } };
        let starts = sinks.iter().map(|conn| (*conn, self.drains.entry(*conn).or_default().admit(weight, now)));
        Pass { weight, starts: starts.collect() }
    }

    /// Takes back the pass of an offer that has been decided, which has made the log `grow` so.
    pub(super) fn settle(&mut self, Pass { weight, starts }: Pass, grown: std::ops::Range<Offset>) {
        for (conn, start) in starts {
            match self.drains.get_mut(&conn) {
                // A repeat shows nothing of the rate.
                Some(drain) if grown.end - grown.start < weight.all / 2 => drain.dropped(weight),
                Some(drain) => drain.logged(start, weight, grown.end),
                None => {}
            }
        }
    }

    /// Learns from the co-owners' acknowledgements.
    fn measure(&mut self, log: &Log, replication: &Replication, beat: bool, now: Now) {
        let (links, is_backlogged) = (replication.links(), self.is_backlogged(now));
        let is_shared = || {
            let heard = links.followers.values().filter(|follower| follower.is_lively(now));
            heard.filter_map(|follower| follower.pong.as_ref()).any(|pong| pong.workload.is_queueing)
        };
        for shipper in links.shippers.values() {
            if let Some(drain) = self.drains.get_mut(&shipper.conn) {
                drain.answered(shipper.acked.min(log.synced()), is_shared, now);
                if beat && is_backlogged && drain.has_room(false) {
                    drain.widen();
                }
            }
        }
        if beat {
            self.drains.retain(|conn, _| links.shippers.values().any(|shipper| shipper.conn == *conn));
        }
    }

    /// The last eighth of the memory is for small writes, and the second half only for spaces that take little.
    fn has_memory_for(&self, &Arrival { from, space, cost, .. }: &Arrival, is_short: bool) -> bool {
        let most_bytes = match is_short {
            true => WAITING_BYTES,
            false if self.long.cost_of(space) < WAITING_BYTES / 16 => WAITING_BYTES / 8 * 7,
            false => WAITING_BYTES / 2,
        };
        self.waiting().1 + cost <= most_bytes
            && self.long.sender(space, from.conn).is_none_or(|sender| sender.bytes < CONN_WAITING_BYTES as u64)
    }

    fn line(&mut self, is_short: bool) -> &mut Line {
        if is_short { &mut self.short } else { &mut self.long }
    }

    pub(super) fn closed(&mut self, conn: ConnId) {
        self.short.closed(conn);
        self.long.closed(conn);
        self.shut_out.extract_if((conn, SpaceId([0; 32]))..=(conn, SpaceId([u8::MAX; 32])), |_, _| true).count();
    }
}

impl Intake {
    /// Lets an offer in, or has it wait in line.
    pub(super) fn arrive(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        replication: &mut Replication,
        arrival: Arrival,
        now: Now,
    ) {
        let Arrival { from, space, bytes, .. } = arrival;
        let Admission { short, long, .. } = &self.admission;
        let earlier = long.sender(space, from.conn).or(short.sender(space, from.conn));
        // Each question about a long batch offers it again.
        if arrival.name.is_some()
            && earlier.is_some_and(|it| it.offers.iter().any(|held| Arc::ptr_eq(&held.arrival.offered, &arrival.offered)))
        {
            return;
        }
        let is_short = bytes <= SHORT_BYTES && earlier.is_none();
        let is_next = earlier.is_none() && short.cost_of(space) == 0 && (is_short || long.is_empty());
        let sinks = self.sinks(log, ledger, replication, space, now);
        if is_next && self.admission.way(&sinks, is_short, now) == Way::Open
            || self.always_passes(log, ledger, &arrival, earlier.is_some())
        {
            let pass = self.admission.pass(&sinks, bytes, is_short, now);
            self.enqueue(log, ledger, replication, (arrival, pass), now);
        } else if self.admission.has_memory_for(&arrival, is_short) {
            self.admission.line(is_short).push(Held { arrival, since: now });
        } else {
            self.shut_out(ledger, replication, (from.conn, space), now);
            self.answers.rebuff_all(from.conn, space, &arrival.offered, Rebuff::Crowded);
        }
    }

    /// Edits of the members and deletions do, unless they come back to a restored cluster behind the work that they would
    /// forbid. So does a restore, whose offers keep their order with its requests.
    fn always_passes(&self, log: &mut Log, ledger: &Ledger, arrival: &Arrival, is_behind_others: bool) -> bool {
        let (&Arrival { from, space, standing, .. }, records) = (arrival, &arrival.offered.records);
        let mut is_from_an_admin = || {
            from.id == ledger.layout.map.admin
                || log.members(space).is_ok_and(|members| members.logged.role(&from.id) == Some(Role::Admin))
        };
        match self.kind_of_offer(from.conn, standing) {
            OfferKind::Restore => true,
            OfferKind::BroughtBack if is_behind_others => false,
            _ => records.iter().all(is_essential) || records.iter().any(is_essential) && is_from_an_admin(),
        }
    }

    /// The co-owners that a space's offers would go to. If the node cannot save there are none, and the next step tells the device.
    fn sinks(&self, log: &Log, ledger: &Ledger, replication: &Replication, space: SpaceId, now: Now) -> Sinks {
        let place = ledger.place(space);
        let can_save = !self.paused && log.fullness < Fullness::Full && replication.has_quorum(ledger, &place, now);
        replication.sinks(ledger.me(), &place).filter(|_| can_save).map(|shipper| shipper.conn).collect()
    }

    /// Lets in the offers for which the co-owners have made room.
    pub fn let_in(&mut self, log: &mut Log, ledger: &mut Ledger, replication: &mut Replication, beat: bool, now: Now) {
        self.admission.measure(log, replication, beat, now);
        for is_short in [true, false] {
            let mut turns = self.admission.line(is_short).turns();
            while let Some((_, space)) = turns.pop_first() {
                let sinks = self.sinks(log, ledger, replication, space, now);
                let way = self.admission.way(&sinks, is_short, now);
                // A sender's short offer has to stay ahead of its later ones.
                if way == Way::Full || !is_short && self.admission.short.cost_of(space) > 0 {
                    continue;
                }
                let Some(Held { arrival, .. }) = self.admission.line(is_short).pop(space) else { continue };
                self.admission.freed_places += usize::from(!is_short);
                if way == Way::Open {
                    let pass = self.admission.pass(&sinks, arrival.bytes, is_short, now);
                    self.enqueue(log, ledger, replication, (arrival, pass), now);
                } else {
                    self.turn_away(space, arrival.from.conn);
                    self.answers.rebuff_all(arrival.from.conn, space, &arrival.offered, Rebuff::Crowded);
                }
                turns.extend(self.admission.line(is_short).turn_of(space));
            }
        }
        let admission = &mut self.admission;
        admission.held_since = admission.held_since.or(Some(now)).filter(|_| !admission.long.is_empty());
        if beat {
            self.tell_of_line(ledger, replication, now);
        }
    }
}
