//! Which batch with large payloads is offered next.
//!
//! Only so many are on their way at a time. A backlog must not keep out one that is unlike it, so further places are kept
//! for the [`Share`]s that have none on its way.

use std::collections::{BTreeMap, BTreeSet};

use instep_payload::Share;
use instep_wire::limits::{BATCH_PAYLOADS, OFFERED_PAYLOADS};

use super::Seq;

/// The most batches and payloads that are on their way, and the same with the places that are kept.
const OPEN: Load = Load { batches: 64, payloads: OFFERED_PAYLOADS - 2 * BATCH_PAYLOADS };
const MOST: Load = Load { batches: 128, payloads: OFFERED_PAYLOADS };

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Load {
    pub batches: usize,
    /// How many the node may be asking for at a time.
    pub payloads: usize,
}

impl Load {
    fn has_room_within(self, limit: Self) -> bool {
        self.batches < limit.batches && self.payloads + BATCH_PAYLOADS <= limit.payloads
    }
}

#[derive(Debug, Default)]
pub(super) struct Uploads {
    /// Of all that are on their way.
    pub load: Load,
    /// None is empty.
    waiting: BTreeMap<Share, BTreeSet<Seq>>,
    /// Those that have been given a place, and how many of them each share has.
    placed: BTreeMap<Seq, Share>,
    places: BTreeMap<Share, usize>,
}

impl Uploads {
    pub fn is_any_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn clear_waiting(&mut self) {
        self.waiting.clear();
    }

    /// Gives a batch a place, if there is one for it and `is_time`, and says whether it did. Otherwise the batch waits.
    pub fn place(&mut self, last: Seq, share: Share, is_time: bool) -> bool {
        let is_placed = is_time && self.has_room_for(&share);
        if is_placed {
            self.free(last);
            *self.places.entry(share.clone()).or_default() += 1;
            self.placed.insert(last, share);
        } else {
            self.waiting.entry(share).or_default().insert(last);
        }
        is_placed
    }

    pub fn placed(&self) -> impl Iterator<Item = Seq> {
        self.placed.keys().copied()
    }

    pub fn free(&mut self, last: Seq) {
        let Some(share) = self.placed.remove(&last) else { return };
        self.places.entry(share.clone()).and_modify(|places| *places -= 1);
        self.places.extract_if(&share..=&share, |_, places| *places == 0).for_each(drop);
    }

    /// Takes out the first that waits in the share with the fewest places, if there is one for it.
    pub fn next(&mut self) -> Option<Seq> {
        let mut shares = self.waiting.keys();
        let unplaced = shares.find(|share| !self.places.contains_key(share));
        let share = unplaced.or_else(|| self.waiting.keys().min_by_key(|share| self.places.get(share)));
        let (share, mut lasts) = self.waiting.remove_entry(&share.filter(|share| self.has_room_for(share))?.clone())?;
        let last = lasts.pop_first();
        self.waiting.extend((!lasts.is_empty()).then_some((share, lasts)));
        last
    }

    fn has_room_for(&self, share: &Share) -> bool {
        self.load.has_room_within(if self.places.contains_key(share) { OPEN } else { MOST })
    }
}
