//! Which batch with large payloads is offered next.
//!
//! Only so many are on their way at a time. A backlog must not keep out one that is unlike it, so further places are kept
//! for the [`Share`]s that have none on its way.

use std::collections::{BTreeMap, BTreeSet};

use instep_payload::Share;
use instep_wire::limits::{BATCH_PAYLOADS, OFFERED_PAYLOADS};

use crate::outbox::Seq;

/// The most batches and payloads that are on their way, and the same with the places that are kept.
const OPEN: Load = Load { batches: 64, payloads: OFFERED_PAYLOADS - 2 * BATCH_PAYLOADS };
const MOST: Load = Load { batches: 128, payloads: OFFERED_PAYLOADS };

#[derive(Debug, Clone, Copy, Default)]
struct Load {
    batches: usize,
    /// How many the node may be asking for at a time.
    payloads: usize,
}

impl Load {
    fn has_room_within(self, limit: Self) -> bool {
        self.batches < limit.batches && self.payloads + BATCH_PAYLOADS <= limit.payloads
    }
}

#[derive(Debug, Default)]
pub(super) struct Places {
    /// Of all that are on their way.
    load: Load,
    /// None is empty.
    waiting: BTreeMap<Share, BTreeSet<Seq>>,
    /// Those that have been given a place, and how many of them each share has.
    placed: BTreeMap<Seq, Share>,
    places: BTreeMap<Share, usize>,
}

impl Places {
    /// How many uploads are on their way.
    pub fn uploads(&self) -> usize {
        self.load.batches
    }

    pub fn is_any_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn has_room_for(&self, share: &Share) -> bool {
        self.load.has_room_within(if self.places.contains_key(share) { OPEN } else { MOST })
    }

    pub fn placed(&self) -> impl Iterator<Item = Seq> {
        self.placed.keys().copied()
    }

    /// The first that waits in the share with the fewest places, if there is one for it.
    pub fn next(&self) -> Option<Seq> {
        let unplaced = self.waiting.keys().find(|share| !self.places.contains_key(share));
        let share = unplaced.or_else(|| self.waiting.keys().min_by_key(|share| self.places.get(share)))?;
        self.waiting[share].first().copied().filter(|_| self.has_room_for(share))
    }

    pub fn wait(&mut self, share: &Share, last: Seq) {
        self.waiting.entry(share.clone()).or_default().insert(last);
    }

    pub fn stop_waiting(&mut self, share: &Share, last: Seq) {
        if let Some(lasts) = self.waiting.get_mut(share)
            && lasts.remove(&last)
            && lasts.is_empty()
        {
            self.waiting.remove(share);
        }
    }

    pub fn give(&mut self, last: Seq, share: Share) {
        self.free(last);
        *self.places.entry(share.clone()).or_default() += 1;
        self.placed.insert(last, share);
    }

    pub fn note_sent(&mut self, payloads: usize) {
        self.load.batches += 1;
        self.load.payloads += payloads;
    }

    pub fn note_ended(&mut self, last: Seq, payloads: usize) {
        self.load.batches -= 1;
        self.load.payloads -= payloads;
        self.free(last);
    }

    fn free(&mut self, last: Seq) {
        let Some(share) = self.placed.remove(&last) else { return };
        let places = self.places.get_mut(&share).expect("a place is counted when it is given");
        *places -= 1;
        if *places == 0 {
            self.places.remove(&share);
        }
    }
}
