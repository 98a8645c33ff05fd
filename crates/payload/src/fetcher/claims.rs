//! Room that is kept for the payloads of a batch that have yet to begin. Batches that each fit would otherwise fill the
//! disk between them, and none could end.
//!
//! A node is not told when a batch that waits at another is given up, so a claim lapses unless its payloads keep coming.

use std::{collections::BTreeMap, time::Duration};

use instep_wire::{Now, PayloadKey};

const KEPT: Duration = Duration::from_secs(15);
/// A batch that finds so many payloads claimed goes without.
const MOST: usize = 1 << 16;

#[derive(Debug)]
struct Claim {
    batch: u64,
    /// 0 once the payload has begun, since its fetch then has the room.
    bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct Claims {
    payloads: BTreeMap<PayloadKey, Claim>,
    bytes: u64,
    /// When each batch's claim lapses.
    batches: BTreeMap<u64, Now>,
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
            self.batches.insert(self.serial, now + KEPT);
            for key in keys {
                let claim = self.payloads.entry(key.clone()).or_insert_with(|| {
                    self.bytes = self.bytes.saturating_add(key.len);
                    Claim { batch: self.serial, bytes: key.len }
                });
                claim.batch = self.serial;
            }
        }
    }

    /// Notes that a payload has begun or moved on. The rest of its batch is kept for a while longer.
    pub fn note_arriving(&mut self, key: &PayloadKey, now: Now) {
        if let Some(claim) = self.payloads.get_mut(key) {
            self.bytes = self.bytes.saturating_sub(std::mem::take(&mut claim.bytes));
            self.batches.insert(claim.batch, now + KEPT);
        }
    }

    /// The same for one that is here or is not coming.
    pub fn remove(&mut self, key: &PayloadKey, now: Now) {
        self.note_arriving(key, now);
        self.payloads.remove(key);
    }

    pub fn keep_time(&mut self, now: Now) {
        if self.batches.extract_if(.., |_, until| *until <= now).count() > 0 {
            self.payloads.retain(|_, claim| self.batches.contains_key(&claim.batch));
            self.bytes = self.payloads.values().fold(0, |bytes, claim| claim.bytes.saturating_add(bytes));
        }
    }
}
