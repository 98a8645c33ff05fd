//! Uploads that every owner has turned away. They wait aside, so that they hold up nothing else.
//!
//! One is tried again after a growing pause, and once that is saved, the others follow. The smallest is the likeliest to
//! fit, so it gets every other try. The rest take turns, since a node counts only what it lacks, and may have other reasons.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound::{Excluded, Unbounded},
};

use instep_model::OWNERS;

use super::Io;
use crate::{clock::Clock, outage::Outage, outbox::Seq};

#[derive(Debug, Default)]
pub(super) struct Aside {
    /// How many owners have turned each away, since it was last let go.
    tries: BTreeMap<Seq, usize>,
    /// The sum of each one's large payloads, and whether that was the cause.
    waiting: BTreeMap<Seq, (u64, bool)>,
    by_length: BTreeSet<(u64, Seq)>,
    /// The one that is being tried again.
    probe: Option<Seq>,
    /// Whether the next try is for one of the rest, and the last of those that has had one.
    is_turn_of_rest: bool,
    last_of_rest: Option<(u64, Seq)>,
    pause: Outage,
}

impl Aside {
    pub fn has(&self, last: Seq) -> bool {
        self.waiting.contains_key(&last)
    }

    pub fn holds(&self, last: Seq) -> bool {
        self.probe != Some(last) && self.has(last)
    }

    /// The sum of its payloads, if the smallest was turned away for want of room.
    pub fn lacks_room_for(&self) -> Option<u64> {
        let (bytes, lacks_room) = self.waiting[&self.by_length.first()?.1];
        lacks_room.then_some(bytes)
    }

    pub fn note_turned_away(&mut self, io: &mut impl Io, last: Seq, bytes: u64, lacks_room: bool) {
        let tries = self.tries.entry(last).or_default();
        *tries += 1;
        if *tries >= OWNERS {
            self.tries.remove(&last);
            if self.waiting.is_empty() || self.probe.take_if(|probe| *probe == last).is_some() {
                io.pause(&mut self.pause);
            }
            self.waiting.insert(last, (bytes, lacks_room));
            self.by_length.insert((bytes, last));
        }
    }

    /// The one to offer again now.
    pub fn take_due(&mut self, clock: &mut Clock) -> Option<Seq> {
        let &smallest = self.by_length.first().filter(|_| self.probe.is_none() && clock.due(self.pause.until))?;
        let after = |it| self.by_length.range((Excluded(it), Unbounded)).next().copied();
        let next = self.last_of_rest.and_then(after).or_else(|| after(smallest)).filter(|_| self.is_turn_of_rest);
        self.last_of_rest = next.or(self.last_of_rest);
        self.is_turn_of_rest = next.is_none();
        self.probe = Some(next.unwrap_or(smallest).1);
        self.probe
    }

    /// Forgets a batch that is saved or gone. If it had waited here, returns the others, which may fare better now.
    pub fn note_decided(&mut self, last: Seq) -> impl Iterator<Item = Seq> + use<> {
        self.tries.remove(&last);
        let freed = if self.waiting.remove(&last).is_some() { std::mem::take(self) } else { Self::default() };
        freed.waiting.into_keys()
    }
}
