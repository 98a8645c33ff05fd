//! Room that is kept for the payloads of a batch that have yet to begin. Batches that each fit would otherwise fill the
//! disk between them, and none could end.
//!
//! A node is not told when a batch that waits at another is given up, so a claim lapses unless its payloads keep coming.

use std::{collections::BTreeMap, time::Duration};

use instep_disk::PAGE_BYTES;
use instep_wire::{Now, PayloadKey};

const KEPT: Duration = Duration::from_secs(15);
/// A batch that finds so many payloads claimed goes without.
const MOST: usize = 1 << 16;

/// The room that a payload takes. By lengths alone, a batch of many short ones could begin, and never end.
pub(super) fn room_for(key: &PayloadKey) -> u64 {
    key.len.checked_next_multiple_of(PAGE_BYTES).unwrap_or(u64::MAX)
}

#[derive(Debug)]
struct Batch {
    lapses_at: Now,
    /// The room of its payloads that have begun.
    begun_bytes: u64,
}

#[derive(Debug)]
struct Claim {
    batch: u64,
    /// 0 once the payload has begun, since its fetch then has the room, or once its batch is given up.
    bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct Claims {
    payloads: BTreeMap<PayloadKey, Claim>,
    bytes: u64,
    batches: BTreeMap<u64, Batch>,
    serial: u64,
}

impl Claims {
    /// What is kept for others than these.
    pub fn bytes_beside(&self, keys: &[PayloadKey]) -> u64 {
        let own = keys.iter().filter_map(|key| self.payloads.get(key));
        own.fold(self.bytes, |bytes, claim| bytes.saturating_sub(claim.bytes))
    }

    pub fn add<'a>(&mut self, keys: impl Iterator<Item = &'a PayloadKey>, now: Now) {
        if self.payloads.len() < MOST {
            self.serial += 1;
            self.batches.insert(self.serial, Batch { lapses_at: now + KEPT, begun_bytes: 0 });
            for key in keys {
                let old = self.payloads.insert(key.clone(), Claim { batch: self.serial, bytes: room_for(key) });
                self.bytes = self.bytes.saturating_sub(old.map_or(0, |old| old.bytes)).saturating_add(room_for(key));
            }
        }
    }

    /// Notes that a payload has begun or moved on. The rest of its batch is kept for a while longer.
    pub fn note_arriving(&mut self, key: &PayloadKey, now: Now) {
        if let Some(claim) = self.payloads.get_mut(key)
            && let Some(batch) = self.batches.get_mut(&claim.batch)
        {
            let bytes = std::mem::take(&mut claim.bytes);
            self.bytes = self.bytes.saturating_sub(bytes);
            *batch = Batch { lapses_at: now + KEPT, begun_bytes: batch.begun_bytes.saturating_add(bytes) };
        }
    }

    /// The same for one that is here or is not coming.
    pub fn remove(&mut self, key: &PayloadKey, now: Now) {
        self.note_arriving(key, now);
        self.payloads.remove(key);
    }

    /// Gives up the room that is kept for a payload's batch, which cannot end, and says how much the others of it have
    /// taken. The batch stays known, since several of its payloads may fail together.
    pub fn give_up(&mut self, key: &PayloadKey) -> u64 {
        let Some(number) = self.payloads.get(key).map(|claim| claim.batch) else { return 0 };
        for claim in self.payloads.values_mut().filter(|claim| claim.batch == number) {
            self.bytes = self.bytes.saturating_sub(std::mem::take(&mut claim.bytes));
        }
        self.batches.get(&number).map_or(0, |batch| batch.begun_bytes.saturating_sub(room_for(key)))
    }

    pub fn keep_time(&mut self, now: Now) {
        if self.batches.extract_if(.., |_, batch| batch.lapses_at <= now).count() > 0 {
            self.payloads.retain(|_, claim| self.batches.contains_key(&claim.batch));
            self.bytes = self.payloads.values().fold(0, |bytes, claim| claim.bytes.saturating_add(bytes));
        }
    }
}
