//! Which of this node's records one follower needs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use instep_model::{NodeIndex, SpaceId};
use instep_store::{Logged, Offset};
use instep_wire::{BootId, Position};

use super::{Follower, LaneOf};
use crate::{ledger::Ledger, log::Log, map::Lane, protocol::Follow};

#[derive(Debug, Clone)]
pub(crate) struct Need {
    pub follower: NodeIndex,
    /// The follower's boot. It has all that came from it.
    pub boot: BootId,
    pub lane: Lane,
    pub withheld: Arc<BTreeSet<SpaceId>>,
    /// How far it has these spaces, and how far any other.
    floors: (Arc<BTreeMap<SpaceId, Offset>>, Offset),
    /// How far the spaces that it copied from each source cover this log.
    copied: Vec<(NodeIndex, Offset)>,
    /// What this log got on each lane, from that boot and before that offset, the follower has seen in its sender's log.
    seen: Vec<(LaneOf, BootId, Offset)>,
}

impl Need {
    pub fn new(log: &Log, ledger: &Ledger, follower: NodeIndex, follow: &Follow) -> Self {
        let copied =
            follow.copied.iter().filter_map(|(source, upto)| Some((*source, ledger.resolve(upto, log.end())?)));
        let resolve = |upto: &Option<Position>| upto.and_then(|upto| ledger.resolve(&upto, log.end())).unwrap_or(0);
        let floors = follow.floors.spaces.iter().map(|(space, upto)| (*space, resolve(upto))).collect();
        let (withheld, floors) = (follow.withheld.clone().into(), (Arc::new(floors), resolve(&follow.floors.others)));
        Self {
            follower,
            boot: follow.boot,
            lane: follow.lane,
            withheld,
            floors,
            copied: copied.collect(),
            seen: Vec::new(),
        }
    }

    /// How far from `offset` the log is a copy that the follower needs nothing of. It has `absorbed` other logs.
    pub fn end_of_needless_copy(
        &self,
        log: &Log,
        ledger: &Ledger,
        offset: Offset,
        absorbed: &[Position],
    ) -> Option<Offset> {
        let copy = log.spliced.get(log.spliced.partition_point(|copy| copy.extent.end <= offset))?;
        let origin = copy.origin.filter(|_| copy.extent.start <= offset)?;
        let read = absorbed.iter().map(|read| copy.covered_by(read)).max().unwrap_or(0);
        let held = |space: &SpaceId| {
            let reads_giver = ledger.place(*space).lane(self.follower, origin.node) == Some(Lane::Kept);
            let is_whole = self.floor(ledger, *space).is_none_or(|floor| floor >= copy.extent.end);
            if is_whole || origin.boot == self.boot {
                copy.extent.end
            } else if reads_giver {
                read
            } else {
                0
            }
        };
        copy.spaces.iter().map(held).min().filter(|end| *end > offset)
    }

    /// Takes account of how far the follower has `absorbed` other logs. Without that, all that a node caught up on
    /// would go back to its other co-owner, to be looked up there change by change.
    pub fn review(&mut self, absorbed: &[Position], sources: &BTreeMap<LaneOf, Follower>) {
        let seen = |(lane, source): (&LaneOf, &Follower)| {
            let has = absorbed.iter().find(|has| has.node == source.peer)?;
            Some((*lane, has.boot, source.bounds.within(has)?))
        };
        self.seen = sources.iter().filter_map(seen).collect();
    }

    /// Whether the follower may lack a record.
    pub fn includes(&self, ledger: &Ledger, logged: &Logged) -> bool {
        let place = ledger.place(logged.space);
        let has_seen = |&((sender, lane), boot, before): &(LaneOf, BootId, Offset)| {
            (logged.tag == boot.0 && logged.end <= before)
                && place.lane(ledger.index, sender) == Some(lane)
                && place.lane(self.follower, sender) == Some(Lane::Kept)
        };
        logged.tag != self.boot.0
            && self.floor(ledger, logged.space).is_some_and(|floor| logged.end > floor)
            && !self.seen.iter().any(has_seen)
    }

    /// Where the follower's need of a space begins, if the space is on this lane.
    pub fn floor(&self, ledger: &Ledger, space: SpaceId) -> Option<Offset> {
        let (place, me) = (ledger.place(space), ledger.index);
        if place.lane(self.follower, me) != Some(self.lane) || self.withheld.contains(&space) {
            return None;
        }
        let held = self.floors.0.get(&space).copied().unwrap_or(self.floors.1);
        let mut floor = ledger.former.dropped.get(&space).map_or(held, |dropped| held.max(*dropped));
        if self.lane == Lane::Moving && place.is_gained_by(me) {
            floor = floor.max(ledger.sealed_at);
        }
        if self.lane == Lane::Moving && place.is_gained_by(self.follower) {
            let copied = self.copied.iter().filter(|(source, _)| place.old.contains(source));
            floor = copied.map(|(_, upto)| *upto).fold(floor, Offset::max);
        }
        Some(floor)
    }
}
