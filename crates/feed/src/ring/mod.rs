//! Rings: one session's work, done once for all the devices that are in step with a space.
//!
//! At each flush a ring encodes each type's new content, and during its rounds each type's heads, and publishes the pieces
//! as a slot. The devices' [ports](crate::port) pick theirs, so the serving thread does nothing for any one of them. A
//! session takes a seat whenever it is level with a ring and has nothing else to do, and goes back to its own cursors from
//! the very piece that its port has reached.
//!
//! Devices with the same beat share a few rings, whose rounds begin at different times. Those share their content's runs.

mod flush;
mod streams;
mod trail;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

pub(crate) use flush::{Advance, Published, Ring};
use instep_model::{DeviceId, SpaceId};
use instep_store::Offset;
use instep_wire::{Channel, ConnId, Now};
pub(crate) use trail::Effect;

use crate::{
    port::{Port, Seat},
    space::{Space, Spaces},
    track::Track,
};

/// A space, a beat, and when within the beat the rounds begin.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RingId {
    pub space: SpaceId,
    beat: Duration,
    phase: Duration,
}

/// A session that is between rounds, has had its last flush, and is a member as of the whole membership.
#[derive(Debug)]
pub(crate) struct Rider<'a> {
    pub channel: Channel,
    pub token: u64,
    pub beat: Duration,
    pub next_round: Now,
    pub tracks: &'a [Track],
    /// The cuts of its last flush and of its last round.
    pub flushed: Offset,
    pub rounded: Offset,
}

/// Where a seat has left its session.
#[derive(Debug)]
pub(crate) struct Ridden {
    pub effects: Vec<Effect>,
    /// For each type, the name of the one that the device has.
    pub codebooks: Vec<Option<[u8; 4]>>,
    /// No piece has gone beyond this cut.
    pub furthest: Offset,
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
        self.waiting.clear();
        self.due.clear();
        let times = self.rings.iter_mut().filter_map(|(id, ring)| {
            let (is_due, next) = ring.flush(spaces.get(id.space)?, now);
            self.due.extend(is_due.then_some(*id));
            Some(next)
        });
        times.min()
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
