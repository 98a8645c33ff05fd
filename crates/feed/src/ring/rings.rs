//! All rings of a node, and which of them are due.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use instep_model::{DeviceId, SpaceId};
use instep_wire::{ConnId, Now};

use super::{
    publishing::{Advance, Ring},
    rider::{Ridden, Rider},
};
use crate::{
    port::{Port, Seat},
    space::{Space, Spaces},
};

/// A space, a beat, and when within the beat the rounds begin.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RingId {
    pub space: SpaceId,
    beat: Duration,
    phase: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Rings {
    /// Each has a seat taken.
    rings: BTreeMap<RingId, Ring>,
    /// Those that have something to publish, and those that wait for a job to make it.
    due: VecDeque<RingId>,
    waiting: Vec<RingId>,
    seats: usize,
    /// What each space's rings have had for their seats since this was last taken.
    pub sent_bytes: BTreeMap<SpaceId, usize>,
}

impl Rings {
    /// Gives a session a seat in its `port`, if it is level with its ring or there is none yet.
    pub fn board(
        &mut self,
        (conn, device, port): (ConnId, DeviceId, &Port),
        rider: &Rider<'_>,
        space: &Space,
        now: Now,
    ) -> Option<RingId> {
        let phase = Duration::from_nanos((rider.next_round.as_nanos() % rider.beat.as_nanos()) as u64);
        let id = RingId { space: space.id, beat: rider.beat, phase };
        let mut new = None;
        let ring = match self.rings.get_mut(&id) {
            Some(ring) => ring,
            None => new.insert(Ring::new(rider, space, now)?),
        };
        let (pass, last) = ring.board(conn, device, rider, space)?;
        port.seat(pass, last);
        self.rings.extend(new.map(|ring| (id, ring)));
        self.seats += 1;
        Some(id)
    }

    /// Takes back a `seat` that its port has given up.
    pub fn leave(&mut self, id: RingId, conn: ConnId, seat: &Seat) -> Ridden {
        let ring = self.rings.get_mut(&id).expect("a ring lasts as long as its seats");
        let ridden = ring.leave(conn, seat);
        if ring.riders().next().is_none() {
            self.rings.remove(&id);
        }
        self.seats -= 1;
        ridden
    }

    pub fn seats(&self) -> usize {
        self.seats
    }

    /// Sets each ring out for its space's newest cut. Says when a flush is next needed if nothing changes.
    pub fn flush(&mut self, spaces: &mut Spaces, now: Now) -> Option<Now> {
        // On a node that was not through with the last flush, the same rings must not be left over each time.
        let first = self.due.front().copied();
        self.waiting.clear();
        self.due.clear();
        let times = self.rings.iter_mut().filter_map(|(id, ring)| {
            let (is_due, next) = ring.flush(spaces.get(id.space)?, now);
            self.due.extend(is_due.then_some(*id));
            Some(next)
        });
        let next = times.min();
        self.due.rotate_left(self.due.partition_point(|id| Some(*id) < first));
        next
    }

    /// Whether one has something to publish, for which it needs a visit.
    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn next_due(&mut self) -> Option<(RingId, &mut Ring)> {
        let id = std::iter::from_fn(|| self.due.pop_front()).find(|id| self.rings.contains_key(id))?;
        Some((id, self.rings.get_mut(&id)?))
    }

    /// Notes how far a ring has got with what was due.
    pub fn note(&mut self, id: RingId, advance: Advance) {
        match advance {
            Advance::Done => {}
            Advance::HasMore => self.due.push_back(id),
            Advance::AwaitsJob => self.waiting.push(id),
        }
    }

    /// A job has made a run.
    pub fn retry(&mut self) {
        self.due.extend(self.waiting.drain(..));
    }
}
