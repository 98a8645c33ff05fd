//! Beginning rounds, and answering the peers'. One `Ping` to a peer serves all groups that it is part of.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{NodeIndex, SpaceId};
use instep_wire::{Now, Position};

use super::{Replication, pace::Pace, recency::Recency, round_starts::RoundStarts, standby::Standby};
use crate::{
    groups::Salvaged,
    ledger::Ledger,
    links::{Follower, LAZY_TICK, TICK, floor},
    log::{Fullness, Log},
    map::{Lane, LaneOf, Placement},
    protocol::{Pong, Round},
    ready::Ready,
};

pub(super) struct Rounds {
    /// The last that has begun.
    pub pinged: Round,
    pub heartbeat_at: Now,
    pub round_starts: RoundStarts,
    pub pace: Pace,
    pub standby: Standby,
    pub recency: Recency,
}

impl Rounds {
    pub fn new(stream_after: Duration, now: Now) -> Self {
        Self {
            pinged: 0,
            heartbeat_at: now,
            round_starts: RoundStarts::default(),
            pace: Pace::new(stream_after),
            standby: Standby::default(),
            recency: Recency::default(),
        }
    }
}

impl Replication {
    /// Sends the turn's `Ping`, if one is due.
    pub(super) fn ping(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready, now: Now) {
        let heartbeat = now >= self.rounds.heartbeat_at;
        if heartbeat {
            self.links.want_pings(|_| true);
        }
        if heartbeat || self.ping_at().is_some_and(|at| at <= now) {
            self.rounds.pinged += 1;
            self.rounds.round_starts.note(self.rounds.pinged, now);
            self.rounds.pace.round_began(now);
            self.choose_co_owners(ledger, now);
            self.links.ping(log, ready, self.rounds.pinged, heartbeat, now);
        }
        if heartbeat {
            self.rounds.recency.note_beat(log, self.rounds.pinged, now);
            let next = now + self.links.rhythm.heartbeat();
            self.rounds.heartbeat_at =
                if self.rounds.pace.is_streaming(now) { floor(next + TICK, LAZY_TICK) } else { floor(next, TICK) };
        }
    }

    /// A moment before which `round` did not begin.
    pub fn round_start(&self, round: Round) -> Now {
        self.rounds.round_starts.of(round)
    }

    /// See [`Pace::offers_overlap`].
    pub fn offers_overlap(&mut self, now: Now, changes: usize, is_first: bool) {
        self.rounds.pace.offers_overlap(now, changes, is_first);
    }

    /// When the `Ping` that somebody is waiting for may go.
    pub fn ping_at(&self) -> Option<Now> {
        let is_wanted = self.links.followers.values().any(|follower| follower.wants_ping);
        if is_wanted { Some(self.rounds.pace.next_round()) } else { self.rounds.pace.next_saving_round() }
    }

    /// Whether a round is waiting for its time, and no further offer could make it begin sooner.
    pub fn is_round_fixed(&self) -> bool {
        self.ping_at().is_some_and(|at| at <= self.rounds.pace.next_round())
    }

    /// Has the space's co-owners pinged, mostly at the end of this turn. All who ask until then share the `Ping`.
    pub fn begin_round(&mut self, me: NodeIndex, place: &Placement) -> Round {
        for lane in place.co_owners(me).filter_map(|peer| Some((peer, place.lane(me, peer)?))) {
            self.links.followers.entry(lane).and_modify(|follower| follower.wants_ping = true);
        }
        self.rounds.pinged + 1
    }

    /// [`Self::begin_round`] for an offer, which may leave one co-owner standing by. See [`Pace::offered`].
    pub fn begin_saving_round(&mut self, space: SpaceId, is_waiting: bool, now: Now) -> Round {
        self.rounds.pace.offered(now, is_waiting);
        self.rounds.standby.wanted.insert(space);
        self.rounds.pinged + 1
    }

    /// Takes a `Ping` from the follower on `lane`. No batch waits for a deposit that was asked for before `deposits_open_from`.
    pub fn pinged(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        lane: LaneOf,
        (number, absorbed): (Round, Vec<Position>),
        salvaged: Salvaged,
        deposits_open_from: Now,
    ) {
        // What such a peer has lost may be in a log that was set apart, and nowhere else.
        if salvaged == Salvaged::NotYet && !self.links.followers.get(&lane).is_some_and(Follower::has_kept_its_data) {
            return;
        }
        self.hold_back_copies(log, ledger);
        let shipper = self.links.shippers.get(&lane).filter(|shipper| lane.1 != Lane::Copy || !shipper.is_held_back);
        let Some(after) = shipper.map(|shipper| shipper.limit(log)) else { return };
        let covers = match lane.1 {
            Lane::Copy => self.links.covers(after).chain([ledger.position(after)]).collect(),

            Lane::Kept | Lane::Moving => Box::default(),
        };
        let (standing, stamp) = self.groups.standing_for(lane.0);
        let cannot_write = self.disk_failing_since().is_some() || log.fullness >= Fullness::Full;
        let (claims, deposits_open_from) = (self.claims.own(salvaged), Some(ledger.moment(deposits_open_from)));
        let pong = Pong {
            number,
            standing,
            after: stamp,
            covers,
            cannot_write,
            claims,
            deposits_open_from,
            workload: self.workload,
            stopped_spaces: log.shares.stopped.clone(),
        };
        self.links.shippers.entry(lane).and_modify(|shipper| shipper.pinged(after, pong, absorbed));
    }

    /// A new owner takes all that it is sent as saved, so it gets nothing while some space of its lane is not whole here.
    pub(super) fn hold_back_copies(&mut self, log: &Log, ledger: &Ledger) {
        if ledger.layout.extra_lane() != Some(Lane::Copy) {
            return;
        }
        let spaces = if self.groups.is_all_whole() { BTreeSet::new() } else { log.spaces() };
        let places = spaces.into_iter().map(|space| ledger.place(space));
        let doubted: Vec<_> = places.filter(|place| !self.groups.is_whole(ledger.me(), place)).collect();
        for ((peer, _), shipper) in &mut self.links.shippers {
            shipper.is_held_back = doubted.iter().any(|place| place.lane(*peer, ledger.me()) == Some(Lane::Copy));
        }
    }
}
