//! The room that it takes to empty long outboxes.
//!
//! A saved change leaves the outbox only once its heads are stored, and its record frees the disk only in a later merge. So
//! a backlog that had filled the disk could never leave. As it grows, a file therefore grows beside it, and that room is
//! lent a little at a time once the changes are saved or refused.

use std::{collections::BTreeMap, time::Duration};

use instep_model::SpaceId;
use instep_wire::Now;

use super::{DiskRoom, LONGEST_PAUSE, Level, noise::Noise};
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
/// The pause after the disk has refused a step.
const PAUSE: Duration = Duration::from_secs(1);

/// What some queued changes take.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Claim {
    /// Now, as records.
    pub record_bytes: u64,
    /// On their way to the index, at most.
    pub leaving_bytes: u64,
}

impl Claim {
    pub fn add(&mut self, other: Self) {
        self.record_bytes += other.record_bytes;
        self.leaving_bytes += other.leaving_bytes;
    }

    pub fn remove(&mut self, other: Self) {
        self.record_bytes -= other.record_bytes;
        self.leaving_bytes -= other.leaving_bytes;
    }
}

#[derive(Debug)]
pub(super) struct BacklogReserve {
    file: Noise,
    claims: BTreeMap<SpaceId, Claim>,
    total: Claim,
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
        Self { file, claims, total, grow_at, lent_until, has_met_quota, flush_at }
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
    }

    fn wanted_bytes(&self, overlay_bytes: u64) -> u64 {
        match self.total {
            Claim { record_bytes: ..LEAST_RECORD_BYTES, .. } => 0,
            Claim { record_bytes, leaving_bytes } => {
                leaving_bytes + (3 * record_bytes).min(COMMIT_LOG_BYTES + 2 * overlay_bytes)
            }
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
}

impl Core {
    /// Whether an outbox with this `claim` has to stop growing. The last of the room, or a loan, is then what it needs to
    /// leave. Each spell online would otherwise turn some of the reserve into more backlog.
    pub fn is_backlog_overdrawn(&self, claim: Claim) -> bool {
        let DiskRoom { backlog, room, whole_bytes, .. } = &self.room;
        let wanted = backlog.wanted_bytes(self.store.overlay_bytes() as u64);
        *whole_bytes > 0
            && claim.record_bytes >= LEAST_RECORD_BYTES
            && wanted > backlog.file.bytes() + OVERDRAFT_BYTES
            && (room.free_bytes < 2 * STEP_BYTES || backlog.is_on_loan(self.clock.now))
    }

    /// Fits the file to the claims. If a space `is_draining`, it may be lent room.
    pub fn tend_backlog_reserve(&mut self, is_draining: bool) {
        let backlog = &self.room.backlog;
        if (backlog.has_met_quota || backlog.is_on_loan(self.clock.now)) && self.store.committed() >= backlog.flush_at {
            self.store.flush_next();
            if self.store.commit().is_ok() {
                self.room.backlog.flush_at = self.store.committed() + FLUSH_BYTES;
            }
        }
        let (room, now, overlay_bytes) = (&mut self.room, self.clock.now, self.store.overlay_bytes() as u64);
        let (wanted, kept) = (room.backlog.wanted_bytes(overlay_bytes), room.backlog.file.bytes());
        // Enough for a flush, and for the commits that come during it.
        let loan = 2 * (overlay_bytes + STEP_BYTES);
        if kept > 0 && is_draining && (room.is_refused || room.room.free_bytes < loan) {
            room.backlog.has_met_quota |= room.room.free_bytes >= loan;
            room.backlog.shrink_to(kept.saturating_sub(loan));
            (room.backlog.lent_until, room.is_refused) = (now + LONGEST_PAUSE, false);
        } else if kept > 2 * wanted {
            room.backlog.shrink_to(wanted);
        } else if kept < wanted
            && room.whole_bytes > 0
            && room.level > Level::Nothing
            && room.room.free_bytes >= 2 * STEP_BYTES + if is_draining { 2 * loan } else { 0 }
            && !room.backlog.is_on_loan(now)
            && self.clock.due(room.backlog.grow_at)
        {
            if room.backlog.file.grow_to(kept + STEP_BYTES).is_err() {
                room.backlog.grow_at = now + PAUSE;
            }
        } else {
            return;
        }
        if room.backlog.file.bytes() != kept {
            room.look(now);
            self.clock.again();
        }
    }
}
