//! The room that it takes to empty long outboxes.
//!
//! A saved change leaves the outbox only once its heads are stored, and its record frees the disk only in a later merge. So
//! a backlog that had filled the disk could never leave. As it grows, a file therefore grows beside it, and that room is
//! lent a little at a time once the changes are saved or refused. Spaces share the disk, so all is counted for the device.

use std::{collections::BTreeMap, time::Duration};

use instep_model::SpaceId;
use instep_wire::Now;

use super::{DiskRoom, Level, PAUSES, noise::Noise};
use crate::core::Core;

pub(super) const PATH: &str = "reserve-for-outbox";
/// Shorter outboxes do with the ordinary reserve.
const LEAST_RECORD_BYTES: u64 = 1 << 20;
/// Each copy of the commit log is freed in segments of 4 MiB.
const COMMIT_LOG_BYTES: u64 = 8 << 20;
/// The file grows by this much in a turn, and only while that leaves as much again.
const STEP_BYTES: u64 = 1 << 20;
/// The store fits its flushes to the size of the disk, so its commits would take all of a loan, or of a quota.
const FLUSH_BYTES: u64 = 2 << 20;
/// How far the file may fall short while writes take the last of a disk.
const OVERDRAFT_BYTES: u64 = 4 << 20;
/// Once this much has left the outboxes, the rest of them is bulk.
const BULK_BYTES: u64 = 1 << 20;
/// A backlog counts as drained once this many bytes have left for each that stays.
const DRAINED_PER_QUEUED: u64 = 8;
/// The pause after the disk has refused a step.
const PAUSE: Duration = Duration::from_secs(1);

/// What some queued changes take.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Claim {
    /// Now, as records.
    pub record_bytes: u64,
    /// Now, as large payloads. Narrowing frees those only once their changes have left.
    pub payload_bytes: u64,
    /// On their way to the index, at most.
    pub leaving_bytes: u64,
}

impl Claim {
    pub fn add(&mut self, other: Self) {
        self.record_bytes += other.record_bytes;
        self.payload_bytes += other.payload_bytes;
        self.leaving_bytes += other.leaving_bytes;
    }

    pub fn remove(&mut self, other: Self) {
        self.record_bytes -= other.record_bytes;
        self.payload_bytes -= other.payload_bytes;
        self.leaving_bytes -= other.leaving_bytes;
    }
}

#[derive(Debug)]
pub(super) struct BacklogReserve {
    file: Noise,
    claims: BTreeMap<SpaceId, Claim>,
    total: Claim,
    /// The records that have left for the index since the outboxes were last nearly empty,
    drained_bytes: u64,
    /// those of them that no flush has been asked for,
    unflushed_bytes: u64,
    /// and whether any have left since the file was last tended.
    has_drained: bool,
    grow_at: Now,
    /// Until then the free room is on loan, and is not for content that can be fetched later.
    lent_until: Now,
    has_met_quota: bool,
    /// On loan or under a quota, the commit at which the next flush is asked for.
    flush_at: u64,
}

impl BacklogReserve {
    pub fn new(file: Noise) -> Self {
        let (claims, total, grow_at, lent_until, has_met_quota, flush_at) = Default::default();
        let (drained_bytes, unflushed_bytes, has_drained) = Default::default();
        Self {
            file,
            claims,
            total,
            drained_bytes,
            unflushed_bytes,
            has_drained,
            grow_at,
            lent_until,
            has_met_quota,
            flush_at,
        }
    }

    pub fn is_on_loan(&self, now: Now) -> bool {
        now < self.lent_until
    }

    pub fn has_met_quota(&self) -> bool {
        self.has_met_quota
    }

    pub fn note_claim(&mut self, space: SpaceId, claim: Claim) {
        let old = if claim == Claim::default() { self.claims.remove(&space) } else { self.claims.insert(space, claim) };
        self.total.remove(old.unwrap_or_default());
        self.total.add(claim);
        if self.drained_bytes >= DRAINED_PER_QUEUED * self.total.record_bytes {
            self.drained_bytes = 0;
            self.unflushed_bytes = 0;
        }
    }

    fn wanted_bytes(&self, overlay_bytes: u64) -> u64 {
        let Claim { record_bytes, payload_bytes, leaving_bytes } = self.total;
        // Payloads need no room to leave, but the heads that were missed meanwhile come first.
        match record_bytes + payload_bytes.min(LEAST_RECORD_BYTES) {
            ..LEAST_RECORD_BYTES => 0,
            bytes => leaving_bytes + (3 * bytes).min(COMMIT_LOG_BYTES + 2 * overlay_bytes),
        }
    }

    fn shrink_to(&mut self, bytes: u64) {
        if bytes == 0 || !self.file.shrink_to(bytes) {
            self.file.give_up();
        }
    }
}

impl DiskRoom {
    pub fn note_claim(&mut self, space: SpaceId, claim: Claim) {
        self.backlog.note_claim(space, claim);
    }

    /// The length of the records in all outboxes.
    pub fn backlog_bytes(&self) -> u64 {
        self.backlog.total.record_bytes
    }

    /// Counts a record that leaves for the index, and says whether it is bulk.
    pub fn note_drained(&mut self, bytes: u64) -> bool {
        let backlog = &mut self.backlog;
        backlog.drained_bytes += bytes;
        backlog.unflushed_bytes += bytes;
        backlog.has_drained = true;
        backlog.drained_bytes >= BULK_BYTES
    }

    /// Whether the outboxes may need more room to leave than there is, as they can if 0.7.0 wrote them.
    pub fn is_short_for_backlog(&self) -> bool {
        let BacklogReserve { total, file, .. } = &self.backlog;
        total.record_bytes >= LEAST_RECORD_BYTES
            && total.leaving_bytes > self.room.free_bytes.saturating_add(file.bytes())
    }
}

impl Core {
    /// Whether an outbox with this `claim` has to stop growing. The last of the room, or a loan, is then what it needs to
    /// leave. Each spell online would otherwise turn some of the reserve into more backlog.
    pub fn is_backlog_overdrawn(&self, claim: Claim) -> bool {
        let DiskRoom { backlog, room, whole_bytes, .. } = &self.room;
        let wanted = backlog.wanted_bytes(self.store.overlay_bytes() as u64);
        // A space that has next to nothing of the backlog may write on.
        let half_share = backlog.total.record_bytes / (2 * backlog.claims.len().max(1) as u64);
        let (kept, is_on_loan) = (backlog.file.bytes(), backlog.is_on_loan(self.clock.now));
        let by_records = claim.record_bytes >= LEAST_RECORD_BYTES.min(half_share)
            && wanted > kept + OVERDRAFT_BYTES
            && (room.free_bytes < 2 * STEP_BYTES || is_on_loan);
        // All that is kept for payloads is less than the overdraft, so their loan is guarded from its first byte.
        let by_payloads = claim.payload_bytes > 0
            && is_on_loan
            && wanted > kept
            && (backlog.has_met_quota || room.free_bytes.saturating_add(kept) < wanted + 2 * STEP_BYTES);
        *whole_bytes > 0 && (by_records || by_payloads)
    }

    /// Asks for a flush on a tight disk, once an outbox has drained down to this `claim`. Removals are too small to bring
    /// on the flush and the merge that give a backlog's room back.
    pub fn flush_if_drained(&mut self, claim: Claim) {
        let least_bytes = BULK_BYTES.min(self.store.overlay_bytes() as u64);
        let enough_bytes = least_bytes.max(DRAINED_PER_QUEUED * claim.record_bytes);
        if self.room.backlog.unflushed_bytes >= enough_bytes && self.room.is_tight() {
            self.room.backlog.unflushed_bytes = 0;
            self.store.flush_next();
        }
    }

    /// Fits the file to the claims. If a space `is_draining`, it may be lent room.
    pub fn tend_backlog_reserve(&mut self, is_draining: bool) {
        self.pay_owed_flush();
        // All the room then counts as lent, but only while changes do leave: an outbox that is stuck must stop no content.
        if std::mem::take(&mut self.room.backlog.has_drained) && self.room.is_short_for_backlog() {
            self.room.backlog.lent_until = self.clock.now + PAUSES.longest;
        }
        let backlog = &self.room.backlog;
        if (backlog.has_met_quota || backlog.is_on_loan(self.clock.now)) && self.store.committed() >= backlog.flush_at {
            self.store.flush_next();
            if self.seal().is_ok() {
                self.room.backlog.flush_at = self.store.committed() + FLUSH_BYTES;
            }
        }
        let (room, now, overlay_bytes) = (&mut self.room, self.clock.now, self.store.overlay_bytes() as u64);
        let (wanted, kept) = (room.backlog.wanted_bytes(overlay_bytes), room.backlog.file.bytes());
        // Enough for a flush, and for the commits that come during it.
        let loan = 2 * (overlay_bytes + STEP_BYTES);
        if wanted == 0 && room.room.spare_bytes() >= loan && !room.backlog.has_met_quota {
            room.backlog.lent_until = Now::ZERO;
        }
        let needs_loan = is_draining && kept.max(wanted) > 0 && (room.is_refused || room.room.free_bytes < loan);
        // Flushed commits go first. Under a small quota, or without the file, they are most of what there is to lend.
        let has_freed = (needs_loan || room.backlog.is_on_loan(now)) && self.store.free_flushed_commits();
        if needs_loan && (has_freed || kept > 0) {
            room.backlog.has_met_quota |= room.room.free_bytes >= loan;
            if !has_freed {
                room.backlog.shrink_to(kept.saturating_sub(loan));
            }
            room.backlog.lent_until = now + PAUSES.longest;
            room.is_refused = false;
        } else if kept > 2 * wanted {
            room.backlog.shrink_to(wanted);
        } else if kept < wanted
            && room.whole_bytes > 0
            && room.level > Level::Nothing
            && room.room.free_bytes >= 2 * STEP_BYTES + if is_draining { 2 * loan } else { 0 }
            && !room.backlog.is_on_loan(now)
            && self.clock.due(room.backlog.grow_at)
            && room.backlog.file.grow_to(kept + STEP_BYTES).is_err()
        {
            room.backlog.grow_at = now + PAUSE;
        }
        if has_freed || room.backlog.file.bytes() != kept {
            room.look(now);
            self.clock.again();
        }
    }
}
