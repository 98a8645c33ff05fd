//! The disk space that it takes to empty long outboxes.
//!
//! A saved change leaves the outbox only once its heads are stored, and its file is deleted only once all its neighbours have
//! left too. So the reserve grows with a backlog. Spaces share the disk, so all is counted for the device.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::SpaceId;

/// Shorter outboxes do with the ordinary reserve.
const LEAST_RECORD_BYTES: u64 = 1 << 20;
/// What the commits between two flushes take on a full disk, with a slice of refusals, in all copies.
const COMMIT_BYTES: u64 = 6 << 20;
/// Once this much has left the outboxes, the rest of them is bulk.
const BULK_BYTES: u64 = 1 << 20;
/// A backlog counts as drained once this many bytes have left for each that stays.
const DRAINED_PER_QUEUED: u64 = 8;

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

/// All outboxes together.
#[derive(Debug, Default)]
pub(super) struct Backlog {
    claims: BTreeMap<SpaceId, Claim>,
    pub total: Claim,
    /// The spaces whose changes are saved or refused, and need only room to leave.
    draining: BTreeSet<SpaceId>,
    /// The records that have left for the index since the outboxes were last nearly empty.
    drained_bytes: u64,
}

impl Backlog {
    pub fn note(&mut self, space: SpaceId, claim: Claim, is_draining: bool) {
        let old = if claim == Claim::default() { self.claims.remove(&space) } else { self.claims.insert(space, claim) };
        self.total.remove(old.unwrap_or_default());
        self.total.add(claim);
        if is_draining {
            self.draining.insert(space);
        } else {
            self.draining.remove(&space);
        }
        if self.drained_bytes >= DRAINED_PER_QUEUED * self.total.record_bytes {
            self.drained_bytes = 0;
        }
    }

    /// Counts a record that leaves for the index, and says whether it is bulk.
    pub fn note_drained(&mut self, bytes: u64) -> bool {
        self.drained_bytes += bytes;
        self.drained_bytes >= BULK_BYTES
    }

    /// Payloads need no room to leave, but the heads that were missed meanwhile come first.
    fn counted_bytes(&self) -> u64 {
        self.total.record_bytes + self.total.payload_bytes.min(LEAST_RECORD_BYTES)
    }

    pub fn is_long(&self) -> bool {
        self.counted_bytes() >= LEAST_RECORD_BYTES
    }

    pub fn is_leaving(&self) -> bool {
        self.is_long() && !self.draining.is_empty()
    }

    /// What it adds to the reserve.
    pub fn wanted_bytes(&self, overlay_bytes: u64) -> u64 {
        let passing_bytes = (3 * self.counted_bytes()).min(COMMIT_BYTES + overlay_bytes);
        if self.is_long() { self.total.leaving_bytes + passing_bytes } else { 0 }
    }

    /// Whether an outbox with this `claim` is more than next to nothing of a long backlog.
    pub fn is_due_to(&self, claim: Claim) -> bool {
        let half_share = self.total.record_bytes / (2 * self.claims.len().max(1) as u64);
        let has_records =
            self.total.record_bytes >= LEAST_RECORD_BYTES && claim.record_bytes >= LEAST_RECORD_BYTES.min(half_share);
        has_records || self.is_long() && claim.payload_bytes > 0
    }
}
