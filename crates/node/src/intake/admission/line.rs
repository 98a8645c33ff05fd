//! The offers that are held back, and whose turn it is: spaces get equal bytes, and so do the senders within a space.
//!
//! It is weighted fair queueing at both levels. The offer that would be through first, if all who wait were served at once, is next.
//! So batches of one length go one after another, and a short one interrupts a long one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use instep_model::SpaceId;
use instep_wire::{ConnId, Now};

use crate::{intake::Arrival, protocol::StageName};

pub(super) struct Held {
    pub arrival: Arrival,
    pub since: Now,
    /// Once its records have begun to go ahead.
    pub stage: Option<StageName>,
}

/// One connection's offers for one space. It has at least one.
#[derive(Default)]
pub(super) struct Sender {
    /// Each with how much it has yet to be served.
    offers: VecDeque<(Held, u64)>,
    pub bytes: u64,
    /// How far it has been served, by its space's clock.
    place: u64,
}

impl Sender {
    pub fn offers(&self) -> impl Iterator<Item = &Held> {
        self.offers.iter().map(|(held, _)| held)
    }

    fn finish(&self) -> u64 {
        self.place + self.offers[0].1
    }
}

#[derive(Default)]
struct Space {
    senders: BTreeMap<ConnId, Sender>,
    /// The senders, by [`Sender::finish`].
    order: BTreeSet<(u64, ConnId)>,
    /// What each sender would have had by now.
    clock: u64,
    /// How far it has been served, by the line's clock.
    place: u64,
    cost: usize,
}

impl Space {
    fn next(&mut self) -> Option<&mut Sender> {
        self.senders.get_mut(&self.order.first()?.1)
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

    /// Adds an offer, which counts for this much in taking turns.
    pub fn push(&mut self, held: Held, weight: u64) {
        let Arrival { from, space, cost, bytes, .. } = held.arrival;
        let space = self.spaces.entry(space).or_insert_with(|| Space { place: self.clock, ..Space::default() });
        let sender =
            space.senders.entry(from.conn).or_insert_with(|| Sender { place: space.clock, ..Sender::default() });
        sender.offers.push_back((held, weight));
        sender.bytes += bytes;
        self.senders += usize::from(space.order.insert((sender.finish(), from.conn)));
        space.cost += cost;
        self.cost += cost;
    }

    /// The spaces, with the one whose turn it is first.
    pub fn turns(&self) -> BTreeSet<(u64, SpaceId)> {
        self.spaces.keys().filter_map(|space| self.turn_of(*space)).collect()
    }

    pub fn turn_of(&self, id: SpaceId) -> Option<(u64, SpaceId)> {
        let space = self.spaces.get(&id)?;
        Some((space.place + space.senders[&space.order.first()?.1].offers[0].1, id))
    }

    pub fn next(&mut self, id: SpaceId) -> Option<&mut Held> {
        Some(&mut self.spaces.get_mut(&id)?.next()?.offers[0].0)
    }

    /// Has the first batches of a space's next offer go by themselves, as many as have about so many `bytes`. It must not be begun.
    pub fn split_next(&mut self, id: SpaceId, bytes: u64) {
        let Some(space) = self.spaces.get_mut(&id) else { return };
        let Some(&(finish, conn)) = space.order.first() else { return };
        let Some(sender) = space.senders.get_mut(&conn) else { return };
        let (rest, weight) = &mut sender.offers[0];
        let Some(first) = rest.arrival.split_off_first(bytes) else { return };
        *weight = rest.arrival.bytes;
        let (weight, since) = (first.bytes, rest.since);
        sender.offers.push_front((Held { arrival: first, since, stage: None }, weight));
        space.order.remove(&(finish, conn));
        space.order.insert((sender.finish(), conn));
    }

    /// Counts so much of a space's next offer as served.
    pub fn serve(&mut self, id: SpaceId, bytes: u64) {
        let spaces = self.spaces.len() as u64;
        let Some(space) = self.spaces.get_mut(&id) else { return };
        let Some(sender) = space.next() else { return };
        let bytes = bytes.min(sender.offers[0].1);
        sender.offers[0].1 -= bytes;
        sender.place += bytes;
        space.clock += bytes / space.senders.len() as u64;
        space.place += bytes;
        self.clock += bytes / spaces;
    }

    /// Takes out a space's next offer.
    pub fn pop(&mut self, id: SpaceId) -> Option<Held> {
        self.serve(id, u64::MAX);
        let space = self.spaces.get_mut(&id)?;
        let (_, conn) = space.order.pop_first()?;
        let sender = space.senders.get_mut(&conn)?;
        let (held, _) = sender.offers.pop_front()?;
        sender.bytes -= held.arrival.bytes;
        if sender.offers.is_empty() {
            space.senders.remove(&conn);
            self.senders -= 1;
        } else {
            space.order.insert((sender.finish(), conn));
        }
        self.free(id, held.arrival.cost);
        Some(held)
    }

    /// Takes out all that a connection has offered for a space.
    pub fn remove(&mut self, id: SpaceId, conn: ConnId) -> Vec<Held> {
        let Some(space) = self.spaces.get_mut(&id) else { return Vec::new() };
        let Some(sender) = space.senders.remove(&conn) else { return Vec::new() };
        space.order.remove(&(sender.finish(), conn));
        self.senders -= 1;
        self.free(id, sender.offers().map(|held| held.arrival.cost).sum());
        sender.offers.into_iter().map(|(held, _)| held).collect()
    }

    pub fn spaces(&self) -> impl Iterator<Item = SpaceId> {
        self.spaces.keys().copied()
    }

    fn free(&mut self, id: SpaceId, cost: usize) {
        self.cost -= cost;
        self.spaces.entry(id).and_modify(|space| space.cost -= cost);
        if self.spaces[&id].senders.is_empty() {
            self.spaces.remove(&id);
        }
    }
}
