//! The offers that are held back, and whose turn it is: spaces get equal bytes, and so do the senders within a space.
//!
//! It is weighted fair queueing at both levels. The offer that would be through first, if all who wait were served at once, is next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use instep_model::SpaceId;
use instep_wire::{ConnId, Now};

use crate::intake::Arrival;

pub(super) struct Held {
    pub arrival: Arrival,
    pub since: Now,
}

/// One connection's offers for one space. It has at least one.
#[derive(Default)]
pub(super) struct Sender {
    pub offers: VecDeque<Held>,
    pub bytes: u64,
    /// The place of its first offer's first byte, by its space's clock.
    start: u64,
}

impl Sender {
    fn finish(&self) -> u64 {
        self.start + self.offers[0].arrival.bytes
    }
}

#[derive(Default)]
struct Space {
    senders: BTreeMap<ConnId, Sender>,
    /// The senders, by [`Sender::finish`].
    order: BTreeSet<(u64, ConnId)>,
    /// What each sender would have had by now.
    clock: u64,
    /// Its own place, by the line's clock.
    start: u64,
    cost: usize,
}

impl Space {
    fn next(&self) -> Option<&Held> {
        self.senders[&self.order.first()?.1].offers.front()
    }
}

#[derive(Default)]
pub(super) struct Line {
    spaces: BTreeMap<SpaceId, Space>,
    /// What each space would have had by now.
    clock: u64,
    /// The memory that it all takes.
    pub cost: usize,
    pub senders: usize,
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.spaces.is_empty()
    }

    pub fn cost_of(&self, space: SpaceId) -> usize {
        self.spaces.get(&space).map_or(0, |it| it.cost)
    }

    pub fn sender(&self, space: SpaceId, conn: ConnId) -> Option<&Sender> {
        self.spaces.get(&space)?.senders.get(&conn)
    }

    /// Each sender, and among how many parts the node's rate is divided to give it one.
    pub fn shares(&self) -> impl Iterator<Item = (SpaceId, ConnId, &Sender, u64)> {
        self.spaces.iter().flat_map(move |(space, it)| {
            let parts = (self.spaces.len() * it.senders.len()) as u64;
            it.senders.iter().map(move |(conn, sender)| (*space, *conn, sender, parts))
        })
    }

    pub fn push(&mut self, held: Held) {
        let Arrival { from, space, cost, bytes, .. } = held.arrival;
        let space = self.spaces.entry(space).or_insert_with(|| Space { start: self.clock, ..Space::default() });
        let sender = space.senders.entry(from.conn).or_insert_with(|| Sender { start: space.clock, ..Sender::default() });
        sender.offers.push_back(held);
        sender.bytes += bytes;
        self.senders += usize::from(space.order.insert((sender.finish(), from.conn)));
        space.cost += cost;
        self.cost += cost;
    }

    /// The spaces, with the one whose turn it is first.
    pub fn turns(&self) -> BTreeSet<(u64, SpaceId)> {
        self.spaces.keys().filter_map(|space| self.turn_of(*space)).collect()
    }

    pub fn turn_of(&self, space: SpaceId) -> Option<(u64, SpaceId)> {
        let it = self.spaces.get(&space)?;
        Some((it.start + it.next()?.arrival.bytes, space))
    }

    /// Takes out a space's next offer.
    pub fn pop(&mut self, id: SpaceId) -> Option<Held> {
        let spaces = self.spaces.len() as u64;
        let space = self.spaces.get_mut(&id)?;
        let (senders, (finish, conn)) = (space.senders.len() as u64, space.order.pop_first()?);
        let sender = space.senders.get_mut(&conn)?;
        let held = sender.offers.pop_front()?;
        let Arrival { bytes, cost, .. } = held.arrival;
        sender.start = finish;
        sender.bytes -= bytes;
        if sender.offers.is_empty() {
            space.senders.remove(&conn);
            self.senders -= 1;
        } else {
            space.order.insert((sender.finish(), conn));
        }
        space.clock += bytes / senders;
        space.start += bytes;
        self.clock += bytes / spaces;
        self.free(id, cost);
        Some(held)
    }

    /// Takes out all that a connection has offered for a space.
    pub fn remove(&mut self, id: SpaceId, conn: ConnId) -> VecDeque<Held> {
        let Some(space) = self.spaces.get_mut(&id) else { return VecDeque::new() };
        let Some(sender) = space.senders.remove(&conn) else { return VecDeque::new() };
        space.order.remove(&(sender.finish(), conn));
        self.senders -= 1;
        self.free(id, sender.offers.iter().map(|held| held.arrival.cost).sum());
        sender.offers
    }

    pub fn closed(&mut self, conn: ConnId) {
        for space in Vec::from_iter(self.spaces.keys().copied()) {
            self.remove(space, conn);
        }
    }

    fn free(&mut self, id: SpaceId, cost: usize) {
        self.cost -= cost;
        self.spaces.entry(id).and_modify(|space| space.cost -= cost);
        if self.spaces[&id].senders.is_empty() {
            self.spaces.remove(&id);
        }
    }
}
