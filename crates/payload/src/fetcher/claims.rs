//! Room that is kept for the payloads of a batch that have yet to begin. Batches that each fit would otherwise fill the
//! disk between them, and none could end.
//!
//! A node is not told when a batch that waits at another is given up, so a claim lapses unless its payloads keep coming.

use std::{collections::BTreeMap, time::Duration};

use instep_wire::{Now, PayloadKey};

const KEPT: Duration = Duration::from_secs(15);
/// A batch that finds so many payloads claimed goes without.
const MOST: usize = 1 << 16;

#[derive(Debug, Default)]
pub(super) struct Claims {
    /// Each with the number of its batch.
    payloads: BTreeMap<PayloadKey, u64>,
    bytes: u64,
    /// When each batch's claim lapses.
    batches: BTreeMap<u64, Now>,
    serial: u64,
}

impl Claims {
    /// What is kept for others than these.
    pub fn bytes_beside(&self, keys: &[PayloadKey]) -> u64 {
        let own = keys.iter().filter(|key| self.payloads.contains_key(key));
        own.fold(self.bytes, |bytes, key| bytes.saturating_sub(key.len))
    }

    pub fn add<'a>(&mut self, keys: impl Iterator<Item = &'a PayloadKey>, now: Now) {
        if self.payloads.len() < MOST {
            self.serial += 1;
            self.batches.insert(self.serial, now + KEPT);
            for key in keys {
                let is_new = self.payloads.insert(key.clone(), self.serial).is_none();
                self.bytes = self.bytes.saturating_add(if is_new { key.len } else { 0 });
            }
        }
    }

    /// Takes out a payload that has begun, is here or is not coming. The rest of its batch is kept for a while longer.
    pub fn remove(&mut self, key: &PayloadKey, now: Now) {
        if let Some(batch) = self.payloads.remove(key) {
            self.bytes = self.bytes.saturating_sub(key.len);
            self.batches.insert(batch, now + KEPT);
        }
    }

    pub fn keep_time(&mut self, now: Now) {
        if self.batches.extract_if(.., |_, until| *until <= now).count() > 0 {
            self.payloads.retain(|_, batch| self.batches.contains_key(batch));
            self.bytes = self.payloads.keys().fold(0, |bytes, key| key.len.saturating_add(bytes));
        }
    }
}
