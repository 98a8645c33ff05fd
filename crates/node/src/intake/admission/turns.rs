//! An offer's way through the lines: at once if there is room, or else when its turn has come.

use std::{collections::BTreeSet, sync::Arc};

use instep_model::{Role, SpaceId};
use instep_rules::intake::{OfferKind, is_essential};
use instep_wire::Now;

use super::{Cargo, Drain, Held, Sinks, Way};
use crate::{
    intake::{Arrival, Intake, weight},
    ledger::Ledger,
    log::{Log, Placed},
    map::Lane,
    protocol::StageName,
    ready::Ready,
    replication::{Rebuff, Replication},
};

/// An offer up to this long is a small write, unless its sender has others in line.
const SHORT_BYTES: u64 = 8 << 10;
/// What each offer counts for once its records are on their way, so that those go on in their order.
const SENT_WEIGHT: u64 = 1 << 16;

/// The parts of the node that an offer passes.
pub(crate) struct Parts<'a> {
    pub log: &'a mut Log,
    pub ledger: &'a mut Ledger,
    pub replication: &'a mut Replication,
    pub now: Now,
}

impl Intake {
    /// Lets an offer in, or has it wait in line.
    pub(in crate::intake) fn arrive(&mut self, node: &mut Parts<'_>, arrival: Arrival) {
        let (Arrival { from, space, bytes, .. }, admission, now) = (&arrival, &self.admission, node.now);
        let (from, space, bytes) = (*from, *space, *bytes);
        let is_it = |held: &Held| Arc::ptr_eq(&held.arrival.offered, &arrival.offered);
        // Each question about a long batch offers it again.
        if arrival.name.is_some() && admission.held_of(space, from.conn).any(is_it) {
            return;
        }
        let is_first = admission.held_of(space, from.conn).next().is_none();
        let cargo = if bytes <= SHORT_BYTES && is_first { Cargo::Short } else { Cargo::Long };
        let sinks = self.sinks(node, space);
        let is_next = is_first
            && admission.short.cost_of(space) == 0
            && (cargo == Cargo::Short || admission.long.is_empty() && !admission.is_worth_staging(&sinks, bytes, now));
        let held = Held { arrival, since: now, stage: None };
        if is_next && admission.way(&sinks, cargo, now) == Way::Open
            || self.always_passes(node, &held.arrival, is_first)
        {
            self.let_pass(node, held, &sinks, cargo);
        } else if !admission.has_memory_for(&held.arrival, cargo) {
            self.shut_out(node.ledger, node.replication, (from.conn, space), now);
            self.answers.rebuff_all(from.conn, space, &held.arrival.offered, Rebuff::Crowded);
        } else if cargo == Cargo::Short {
            self.admission.short.push(held, bytes);
        } else {
            self.admission.long.push(held, bytes);
            if self.admission.long.sender(space, from.conn).is_some_and(|sender| sender.offers().nth(2).is_none()) {
                self.tell_newcomer(from.conn, space);
            }
        }
    }

    /// Edits of the members and deletions do, unless they come back to a restored cluster behind the work that they would
    /// forbid. So does a restore, whose offers keep their order with its requests.
    fn always_passes(&self, node: &mut Parts<'_>, arrival: &Arrival, is_first: bool) -> bool {
        let records = &arrival.offered.records;
        match self.kind_of_offer(arrival.from.conn, arrival.standing) {
            OfferKind::Restore => true,
            OfferKind::BroughtBack if !is_first => false,
            _ => {
                records.iter().all(is_essential)
                    || records.iter().any(is_essential) && role_of(node, arrival) == Some(Role::Admin)
            }
        }
    }

    /// The co-owners that a space's offers would go to. If the node cannot save there are none, and the next step tells the device.
    fn sinks(&self, Parts { log, ledger, replication, now }: &Parts<'_>, space: SpaceId) -> Sinks {
        let place = ledger.place(space);
        let can_save = !self.paused
            && !replication.lacks_room(log, ledger, space, *now)
            && replication.has_quorum(ledger, &place, *now);
        replication.sinks(ledger.me(), &place).filter(|_| can_save).map(|shipper| shipper.conn).collect()
    }

    fn let_pass(&mut self, node: &mut Parts<'_>, held: Held, sinks: &Sinks, cargo: Cargo) {
        let pass = self.admission.pass(sinks, &held, cargo, node.now);
        self.enqueue(node.log, node.ledger, node.replication, (held.arrival, pass), node.now);
    }

    /// Lets in the offers for which the co-owners have made room.
    pub fn let_in(&mut self, mut node: Parts<'_>, ready: &mut Ready, beat: bool) {
        let (now, node) = (node.now, &mut node);
        self.admission.measure(node.log, node.replication, beat, now);
        self.admission.stagings.send_queued(ready, &mut self.admission.drains, now);
        let mut turns = self.admission.short.turns();
        while let Some((_, space)) = turns.pop_first() {
            if self.let_next_pass(node, space, Cargo::Short) {
                turns.extend(self.admission.short.turn_of(space));
            }
        }
        // The links to the co-owners whose disks hold up what has been staged.
        let (mut turns, mut blocked) = (self.admission.sent.turns(), BTreeSet::new());
        while let Some((_, space)) = turns.pop_first() {
            let admission = &mut self.admission;
            let stage = admission.sent.next(space).and_then(|held| held.stage);
            if stage.is_some_and(|name| !admission.stagings.has_arrived(name, &admission.drains, now)) {
                continue;
            }
            let is_staged = stage.and_then(|name| admission.stagings.holders(name, &admission.drains)).is_some();
            let cargo = if is_staged { Cargo::Staged } else { Cargo::Long };
            match !admission.awaits_disk(space, node.log, now) && self.let_next_pass(node, space, cargo) {
                true => turns.extend(self.admission.sent.turn_of(space)),
                false => blocked.extend(self.sinks(node, space)),
            }
        }
        let mut turns = self.admission.long.turns();
        while let Some((_, space)) = turns.pop_first() {
            let sinks = self.sinks(node, space);
            let is_blocked = !sinks.is_empty() && sinks.iter().all(|conn| blocked.contains(conn));
            // A sender's short offer has to stay ahead of its later ones.
            if !is_blocked && self.admission.short.cost_of(space) == 0 && self.serve_long(node, ready, space, &sinks) {
                turns.extend(self.admission.long.turn_of(space));
            }
        }
        self.admission.end_turn(ready, now);
        if beat {
            self.tell_of_lines(node.ledger, node.replication, now);
        }
    }

    /// Takes out a space's next offer that is short or has been sent, unless it has to wait for room.
    fn let_next_pass(&mut self, node: &mut Parts<'_>, space: SpaceId, cargo: Cargo) -> bool {
        let (sinks, admission) = (self.sinks(node, space), &mut self.admission);
        let way = admission.way(&sinks, cargo, node.now);
        let line = if cargo == Cargo::Short { &mut admission.short } else { &mut admission.sent };
        match way {
            Way::Full => return false,
            Way::Open => line.pop(space).into_iter().for_each(|held| self.let_pass(node, held, &sinks, cargo)),
            Way::Stalled => line
                .next(space)
                .map(|held| held.arrival.from.conn)
                .into_iter()
                .for_each(|conn| self.send_on(space, conn)),
        }
        true
    }

    /// Takes the next step with a space's next long offer, unless it has to wait for room.
    fn serve_long(&mut self, node: &mut Parts<'_>, ready: &mut Ready, space: SpaceId, sinks: &Sinks) -> bool {
        let (admission, now) = (&mut self.admission, node.now);
        // On a slow disk even one frame from each owner would hold up a save.
        let widest = sinks.iter().filter_map(|conn| admission.drains.get(conn)).map(Drain::window_bytes).max();
        let is_far_wider =
            |held: &mut Held, window_bytes| held.stage.is_none() && held.arrival.bytes > 2 * window_bytes;
        if let Some(window_bytes) = widest.filter(|_| admission.is_backlogged(now))
            && admission.long.next(space).is_some_and(|held| is_far_wider(held, window_bytes))
        {
            admission.long.split_next(space, window_bytes);
        }
        let Some(&mut Held { arrival: Arrival { from, bytes, .. }, stage, .. }) = admission.long.next(space) else {
            return false;
        };
        let wants_stage = stage.is_none() && admission.is_worth_staging(sinks, bytes, now);
        let stage = match wants_stage {
            true if admission.way(sinks, Cargo::Slice, now) == Way::Full => return false,
            true => self.begin_staging(node, space, sinks),
            false => stage,
        };
        let admission = &mut self.admission;
        let holders = stage.map(|name| admission.stagings.review(name, &admission.drains, now)).unwrap_or_default();
        let way = match holders.is_empty() {
            true => admission.way(sinks, Cargo::Long, now),
            false => admission.way(&holders, Cargo::Slice, now),
        };
        match (way, stage.filter(|_| !holders.is_empty())) {
            (Way::Full, _) => return false,
            (Way::Stalled, _) => self.send_on(space, from.conn),
            (Way::Open, Some(name)) => {
                let Some(Held { arrival, .. }) = admission.long.next(space) else { return false };
                let records = &arrival.offered.records[..];
                let offer = (space, records, weight(bytes as usize, records.len()) as u64);
                let (sent_bytes, is_last) =
                    admission.stagings.send_slice(ready, &mut admission.drains, name, offer, now);
                admission.long.serve(space, sent_bytes);
                if let Some(held) = is_last.then(|| admission.pop_long(space)).flatten() {
                    admission.sent.push(held, SENT_WEIGHT);
                }
            }
            (Way::Open, None) => match admission.pop_long(space) {
                Some(held) if admission.sent.sender(space, from.conn).is_some() => {
                    admission.sent.push(held, SENT_WEIGHT);
                    // That line has had its turn.
                    return false;
                }
                Some(held) => self.let_pass(node, held, sinks, Cargo::Long),
                None => return false,
            },
        }
        true
    }

    /// Begins with a space's next long offer, unless the streams are unlikely to refer to it: it is a repeat, its sender cannot
    /// write, or it will wait for large payloads.
    fn begin_staging(&mut self, node: &mut Parts<'_>, space: SpaceId, sinks: &Sinks) -> Option<StageName> {
        let (admission, now) = (&mut self.admission, node.now);
        let held = admission.long.next(space)?;
        let records = &held.arrival.offered.records;
        if role_of(node, &held.arrival) < Some(Role::Writer)
            || records.iter().any(|record| record.large_payload(space).is_some())
            || matches!(node.log.place(space, records.last()?, None), Ok(Placed::Held))
        {
            return None;
        }
        let links = node.replication.links();
        let has_stage = |peer| {
            let pong = links.followers.get(&(peer, Lane::Kept)).and_then(|follower| follower.pong.as_ref());
            pong.is_some_and(|pong| pong.workload.has_stage())
        };
        let able = links.kept_shippers().filter(|(peer, conn)| sinks.contains(conn) && has_stage(*peer));
        let able = able.filter(|(_, conn)| admission.drains.get(conn).is_none_or(|drain| !drain.is_swamped(now)));
        let clock = (node.ledger.boot(), node.log.stage.last_serial);
        held.stage = Some(admission.stagings.begin(clock, able.map(|(peer, conn)| (conn, peer)), now));
        held.stage
    }
}

fn role_of(node: &mut Parts<'_>, &Arrival { from, space, .. }: &Arrival) -> Option<Role> {
    let of_cluster = (from.id == node.ledger.layout.map.admin).then_some(Role::Admin);
    of_cluster.or_else(|| node.log.members(space).ok()?.logged.role(&from.id))
}
