//! Which fetches the disk has room for. One begins only if all of it fits, beside what those under way have yet to write.
//!
//! Room is kept on a writer's word, for bytes that may come slowly or never. So no space can keep all of it from the others.

use std::{collections::BTreeMap, time::Duration};

use instep_model::SpaceId;
use instep_wire::{Now, PayloadKey};

use super::{Attempt, Fetch, claims::Claims};
use crate::{Files, download::Parts, files::partial_path};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Finding a limit that the disk does not tell of wastes all that was fetched up to it. So it is believed for as long as
/// keeps that waste to this rate, and for an hour at most.
const WASTED_BYTES_PER_S: u64 = 256 << 10;
const LONGEST_BELIEF: Duration = Duration::from_secs(3600);
/// A write that fails this soon after the disk has shown as full needs no other explanation, though room may have been made since.
const FULLNESS_KEPT: Duration = Duration::from_secs(2);
/// A payload that has found no room is taken to be waiting for this long. Whoever offered it tries again sooner.
const REFUSAL_KEPT: Duration = Duration::from_secs(60);
/// One in so many of the disk's spare bytes are open to a space, whatever is kept for others.
const LEAST_SHARE: u64 = 8;

/// The last payload that found no room, whether or not it is still being fetched.
#[derive(Debug, Clone, Copy)]
struct Refusal {
    bytes: u64,
    until: Now,
    /// Whether it met a limit that does not show, so that only another write can tell when that is raised.
    is_hidden: bool,
}

#[derive(Debug, Default)]
pub(super) struct Budget {
    /// What each fetch that has begun has yet to write, and the sum.
    promised: BTreeMap<Attempt, (SpaceId, u64)>,
    promised_bytes: u64,
    /// What each fetch that found no room needs.
    waiting: BTreeMap<Attempt, (SpaceId, u64)>,
    /// The longest payload that is taken to fit under such a limit, and until when.
    hidden_limit: Option<(u64, Now)>,
    full_until: Now,
    claims: Claims,
    refusal: Option<Refusal>,
    look_at: Now,
}

/// What a look at the disk has shown.
pub(super) struct Look {
    /// The fetches that waited, and may try again.
    pub fitting: Vec<Attempt>,
    /// How much more room the smallest of the others needs.
    pub short_by: u64,
    /// Whether the disk is into its headroom.
    pub is_cramped: bool,
}

impl Budget {
    /// What a space may take of the disk's `spare` bytes, of which `kept` are spoken for. `foreign` gives other spaces' part of those.
    fn open_bytes(&self, spare: u64, kept: u64, foreign: impl FnOnce() -> u64) -> u64 {
        let most_foreign = spare - spare / LEAST_SHARE;
        let excess = if kept > most_foreign { foreign().saturating_sub(most_foreign) } else { 0 };
        let open = spare.saturating_sub(kept.saturating_sub(excess));
        self.hidden_limit.map_or(open, |(bytes, _)| open.min(bytes))
    }

    fn promised_outside(&self, space: SpaceId) -> u64 {
        self.promised.values().filter(|(of, _)| *of != space).map(|(_, bytes)| bytes).sum()
    }

    /// What one more fetch of this space may take.
    fn unpromised_bytes(&self, spare: u64, space: SpaceId) -> u64 {
        self.open_bytes(spare, self.promised_bytes, || self.promised_outside(space))
    }

    /// What a batch's payloads may take, beside what other batches have claimed.
    pub fn spare_bytes_for(&self, files: &Files, keys: &[PayloadKey]) -> u64 {
        let kept = self.promised_bytes.saturating_add(self.claims.bytes_beside(keys));
        let outside =
            |key: &PayloadKey| self.promised_outside(key.space).saturating_add(self.claims.bytes_outside(key.space));
        self.open_bytes(files.disk.room().spare_bytes(), kept, || keys.first().map_or(0, outside))
    }

    pub fn claim(&mut self, keys: &[PayloadKey], is_new: impl Fn(&PayloadKey) -> bool) {
        self.claims.add(keys, is_new, self.look_at);
    }

    /// Notes that a batch needs so many `bytes`, and has not found them.
    pub fn turn_away(&mut self, keys: &[PayloadKey], bytes: u64) {
        self.claims.note_turned_away(keys, self.look_at);
        self.note_refusal(bytes);
    }

    pub fn is_under_way(&self, key: &PayloadKey) -> bool {
        self.claims.is_under_way(key)
    }

    pub fn note_arriving(&mut self, key: &PayloadKey) {
        self.claims.note_arriving(key, self.look_at);
    }

    pub fn end_claim(&mut self, key: &PayloadKey) {
        self.claims.remove(key);
    }

    /// Notes that a write has found no room after so many `bytes` of one payload. Call it before any room is made.
    /// If the disk does not show why, half of what it and its batch have taken is left to other writes.
    pub fn note_full(&mut self, files: &Files, key: &PayloadKey, bytes: u64, now: Now) {
        let bytes = bytes.saturating_add(self.claims.give_up(key));
        if files.spare_bytes() == 0 {
            self.full_until = now + FULLNESS_KEPT;
        }
        if now < self.full_until {
            return;
        }
        let reserve_bytes = if files.reserves.first.is_of_use(&*files.disk) { files.reserves.bytes } else { 0 };
        self.refusal = Some(Refusal { bytes, until: now + REFUSAL_KEPT, is_hidden: true });
        let belief =
            Duration::from_secs((bytes + reserve_bytes) / WASTED_BYTES_PER_S).clamp(LOOK_EVERY, LONGEST_BELIEF);
        self.hidden_limit = Some((bytes / 2, now + belief));
    }

    /// Notes that so many `bytes` of payloads have been turned away.
    fn note_refusal(&mut self, bytes: u64) {
        let is_hidden = self.hidden_limit.is_some();
        self.refusal = Some(Refusal { bytes, until: self.look_at + REFUSAL_KEPT, is_hidden });
    }

    pub fn note_published(&mut self, key: &PayloadKey) {
        self.claims.note_here(key, self.look_at);
        self.refusal.take_if(|refusal| refusal.is_hidden && key.len >= refusal.bytes);
    }

    pub fn has_hidden_limit(&self) -> bool {
        self.hidden_limit.is_some()
    }

    pub fn has_refused(&self) -> bool {
        self.refusal.is_some()
    }

    /// Lets a fetch go on, or has it wait and says how many more bytes it needs.
    pub fn admit(&mut self, files: &Files, attempt: Attempt, fetch: &Fetch) -> Result<(), u64> {
        if self.promised.contains_key(&attempt) {
            return Ok(());
        }
        // Where files have no gaps, one that is begun has all its room already.
        let taken = || files.disk.open(&partial_path(&fetch.key)).and_then(|file| file.taken_bytes()).unwrap_or(0);
        let taken = if fetch.parts.as_ref().is_some_and(Parts::has_file) { taken() } else { 0 };
        let (space, bytes) = (fetch.key.space, fetch.bytes_left().min(fetch.key.len.saturating_sub(taken)));
        let spare = self.unpromised_bytes(files.disk.room().spare_bytes(), space);
        if bytes > spare {
            self.waiting.insert(attempt, (space, bytes));
            self.note_refusal(bytes);
            return Err(bytes - spare);
        }
        self.note_arriving(&fetch.key);
        self.waiting.remove(&attempt);
        self.promised.insert(attempt, (space, bytes));
        self.promised_bytes += bytes;
        Ok(())
    }

    pub fn note_left(&mut self, attempt: Attempt, bytes: u64) {
        if let Some((_, promised)) = self.promised.get_mut(&attempt).filter(|(_, promised)| bytes < *promised) {
            self.promised_bytes -= std::mem::replace(promised, bytes) - bytes;
        }
    }

    pub fn release(&mut self, attempt: Attempt) {
        self.promised_bytes -= self.promised.remove(&attempt).map_or(0, |(_, bytes)| bytes);
        self.waiting.remove(&attempt);
    }

    pub fn is_waited_for(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn holds_up(&self, attempt: Attempt) -> bool {
        self.waiting.contains_key(&attempt)
    }

    pub fn next_look(&self) -> Option<Now> {
        self.is_waited_for().then_some(self.look_at)
    }

    /// Looks at the disk, if it is time.
    pub fn look(&mut self, files: &Files, now: Now) -> Option<Look> {
        if now < self.look_at {
            return None;
        }
        self.look_at = now + LOOK_EVERY;
        self.claims.keep_time(now);
        self.hidden_limit.take_if(|(_, until)| *until <= now);
        let spare = files.disk.room().spare_bytes();
        let open_to_all = self.open_bytes(spare, self.promised_bytes, || 0);
        self.refusal.take_if(|refusal| refusal.until <= now || !refusal.is_hidden && refusal.bytes <= open_to_all);
        let (mut open, mut fitting, mut shortfalls, mut taken) = (BTreeMap::new(), Vec::new(), Vec::new(), 0);
        for (&attempt, &(space, bytes)) in &self.waiting {
            let open = *open.entry(space).or_insert_with(|| self.unpromised_bytes(spare, space));
            if bytes <= open.saturating_sub(taken) {
                taken += bytes;
                fitting.push(attempt);
            } else {
                shortfalls.push((bytes, open));
            }
        }
        for attempt in &fitting {
            self.waiting.remove(attempt);
        }
        let short_by = shortfalls.iter().map(|(bytes, open)| bytes - open.saturating_sub(taken)).min().unwrap_or(0);
        Some(Look { fitting, short_by, is_cramped: spare == 0 })
    }
}

#[cfg(test)]
mod tests {
    use instep_model::{PayloadHash, TreeId};

    use super::*;

    fn photo(space: u8, at: u8, len: u64) -> PayloadKey {
        let (ty, tree) = ("photo".parse().unwrap(), TreeId::default());
        PayloadKey { space: SpaceId([space; 32]), ty, tree, hash: PayloadHash([at; 32]), len }
    }

    #[test]
    fn a_batch_keeps_all_the_room_from_its_own_space_but_not_from_another() {
        let disk = instep_disk::SimDisk::new(1);
        let files = Files::open(disk.shared()).unwrap();
        let spare = files.disk.room().spare_bytes();
        let mut budget = Budget::default();
        budget.claim(&[0, 1].map(|at| photo(0, at, spare.div_ceil(2))), |_| true);
        assert_eq!([0, 1].map(|space| budget.spare_bytes_for(&files, &[photo(space, 2, 1)])), [0, spare / 8]);
    }

    /// The room that is believed in once 21 of a batch's 40 photos have begun, and those at these places have met a quota.
    fn spare_bytes_after(failed: [usize; 2]) -> u64 {
        let files = Files::open(instep_disk::SimDisk::new(1).shared()).unwrap();
        let keys = Vec::from_iter((0..41).map(|at| photo(0, at, 1 << 20)));
        let mut budget = Budget::default();
        budget.claim(&keys[..40], |_| true);
        for key in &keys[..21] {
            budget.note_arriving(key);
        }
        for at in failed {
            budget.note_full(&files, &keys[at], 0, Now::ZERO);
        }
        budget.spare_bytes_for(&files, &[])
    }

    #[test]
    fn payloads_that_meet_a_quota_together_leave_the_limit_of_their_batch() {
        assert_eq!(spare_bytes_after([19, 20]), 10 << 20);
    }

    #[test]
    fn so_does_another_devices_photo_that_meets_it_with_them() {
        let spare_bytes = spare_bytes_after([20, 40]);
        assert!(spare_bytes >= 1 << 20, "the limit is that of one photo");
        assert_eq!(spare_bytes, 10 << 20);
    }
}
