//! Room that is kept for the payloads of a batch that have yet to begin. Batches that each fit would otherwise fill the
//! disk between them, and none could end.
//!
//! A node is not told when a batch that waits at another is given up, so a claim lapses unless its payloads keep coming.
//! If a batch then comes back and finds its room taken, the node was too impatient, and for a while it waits longer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_disk::PAGE_BYTES;
use instep_model::SpaceId;
use instep_wire::{Now, PayloadKey};

const KEPT: Duration = Duration::from_secs(15);
/// How long a lapse is remembered, and the longest that one can make the node wait.
const LONGEST_ABSENCE: Duration = Duration::from_secs(600);
/// For how long it then waits longer.
const PATIENT_FOR: Duration = Duration::from_secs(3600);
/// A batch that finds so many payloads claimed goes without.
const MOST: usize = 1 << 16;

/// The room that a payload takes. By lengths alone, a batch of many short ones could begin, and never end.
pub(super) fn room_for(key: &PayloadKey) -> u64 {
    key.len.checked_next_multiple_of(PAGE_BYTES).unwrap_or(u64::MAX)
}

#[derive(Debug)]
struct Batch {
    moved_at: Now,
    /// The room of its payloads that have begun.
    begun_bytes: u64,
    stage: Stage,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    Admitted,
    Arriving,
    /// It has met a limit of the disk, and cannot end. The payloads that did fit take so many bytes.
    Failed(u64),
}

#[derive(Debug)]
struct Claim {
    batch: u64,
    /// 0 once the payload has begun, since its fetch then has the room, or once its batch has failed.
    bytes: u64,
    is_here: bool,
}

#[derive(Debug, Default)]
pub(super) struct Claims {
    payloads: BTreeMap<PayloadKey, Claim>,
    bytes: u64,
    batches: BTreeMap<u64, Batch>,
    serial: u64,
    /// One missing payload of each batch that has lapsed half way, and when that last moved.
    lapsed: BTreeMap<PayloadKey, Now>,
    /// How long a batch that has begun may stand still, and until when that holds.
    patience: Option<(Duration, Now)>,
}

impl Claims {
    /// What is kept for others than these.
    pub fn bytes_beside(&self, keys: &[PayloadKey]) -> u64 {
        let own = keys.iter().filter_map(|key| self.payloads.get(key));
        own.fold(self.bytes, |bytes, claim| bytes.saturating_sub(claim.bytes))
    }

    /// How much of [that](Self::bytes_beside) is kept for other spaces than this one.
    pub fn bytes_outside(&self, space: SpaceId) -> u64 {
        let others = self.payloads.iter().filter(|(key, _)| key.space != space);
        others.fold(0, |bytes, (_, claim)| claim.bytes.saturating_add(bytes))
    }

    /// Takes a batch. Only its new payloads need room, but any of them can show that it moves.
    pub fn add(&mut self, keys: &[PayloadKey], is_new: impl Fn(&PayloadKey) -> bool, now: Now) {
        self.take_lapse(keys);
        if self.payloads.len() >= MOST {
            return;
        }
        self.serial += 1;
        self.batches.insert(self.serial, Batch { moved_at: now, begun_bytes: 0, stage: Stage::Admitted });
        for key in keys {
            let bytes = if is_new(key) { room_for(key) } else { 0 };
            let old = self.payloads.insert(key.clone(), Claim { batch: self.serial, bytes, is_here: false });
            self.bytes = self.bytes.saturating_sub(old.map_or(0, |old| old.bytes)).saturating_add(bytes);
        }
    }

    /// When the batch of these payloads last moved, if it has lapsed since.
    fn take_lapse(&mut self, keys: &[PayloadKey]) -> Option<Now> {
        keys.iter().filter_map(|key| self.lapsed.remove(key)).max()
    }

    /// Notes that a batch has found no room. If it had some before its link failed, whoever has that now keeps it longer.
    pub fn note_turned_away(&mut self, keys: &[PayloadKey], now: Now) {
        if let Some(moved_at) = self.take_lapse(keys) {
            let absence = now.saturating_sub(moved_at);
            self.patience = Some(((2 * absence).clamp(self.patience(), LONGEST_ABSENCE), now + PATIENT_FOR));
        }
    }

    fn patience(&self) -> Duration {
        self.patience.map_or(KEPT, |(patience, _)| patience)
    }

    /// Notes that a payload has begun or moved on. The rest of its batch is kept for a while longer.
    pub fn note_arriving(&mut self, key: &PayloadKey, now: Now) {
        if let Some(claim) = self.payloads.get_mut(key)
            && let Some(batch) = self.batches.get_mut(&claim.batch)
        {
            let bytes = std::mem::take(&mut claim.bytes);
            self.bytes = self.bytes.saturating_sub(bytes);
            batch.moved_at = now;
            batch.begun_bytes = batch.begun_bytes.saturating_add(bytes);
            if batch.stage == Stage::Admitted {
                batch.stage = Stage::Arriving;
            }
        }
    }

    pub fn note_here(&mut self, key: &PayloadKey, now: Now) {
        self.note_arriving(key, now);
        if let Some(claim) = self.payloads.get_mut(key) {
            claim.is_here = true;
        }
    }

    /// Forgets a payload that is not coming.
    pub fn remove(&mut self, key: &PayloadKey) {
        self.bytes = self.bytes.saturating_sub(self.payloads.remove(key).map_or(0, |claim| claim.bytes));
    }

    /// Whether the payload is of a batch that has begun, and is expected to go on.
    pub fn is_under_way(&self, key: &PayloadKey) -> bool {
        let batch = self.payloads.get(key).and_then(|claim| self.batches.get(&claim.batch));
        batch.is_some_and(|batch| batch.stage == Stage::Arriving)
    }

    /// Gives up the room that is kept for a payload's batch, which cannot end. Says how much the other payloads of the batches
    /// that have lately failed have taken: those files fill the disk for a moment longer, whoever meets its limit next.
    pub fn give_up(&mut self, key: &PayloadKey) -> u64 {
        if let Some(number) = self.payloads.get(key).map(|claim| claim.batch) {
            for claim in self.payloads.values_mut().filter(|claim| claim.batch == number) {
                self.bytes = self.bytes.saturating_sub(std::mem::take(&mut claim.bytes));
            }
            if let Some(batch) = self.batches.get_mut(&number) {
                batch.stage = Stage::Failed(batch.begun_bytes.saturating_sub(room_for(key)));
            }
        }
        let mut taken: u64 = 0;
        for batch in self.batches.values() {
            if let Stage::Failed(bytes) = batch.stage {
                taken = taken.saturating_add(bytes);
            }
        }
        taken
    }

    /// Forgets the batches that have all their payloads, and those that have stood still for too long.
    pub fn keep_time(&mut self, now: Now) {
        self.patience.take_if(|(_, until)| *until <= now);
        self.lapsed.retain(|_, moved_at| now < *moved_at + LONGEST_ABSENCE);
        let mut unfinished = BTreeSet::new();
        for (key, claim) in self.payloads.iter().filter(|(_, claim)| !claim.is_here) {
            let Some(batch) = self.batches.get(&claim.batch) else { continue };
            let is_arriving = batch.stage == Stage::Arriving;
            let kept = if is_arriving { self.patience() } else { KEPT };
            if now < batch.moved_at + kept {
                unfinished.insert(claim.batch);
                continue;
            }
            if is_arriving && self.lapsed.len() < MOST {
                self.lapsed.insert(key.clone(), batch.moved_at);
            }
            self.batches.remove(&claim.batch);
        }
        self.batches.retain(|number, _| unfinished.contains(number));
        self.payloads.retain(|_, claim| unfinished.contains(&claim.batch));
        self.bytes = self.payloads.values().fold(0, |bytes, claim| claim.bytes.saturating_add(bytes));
    }
}
