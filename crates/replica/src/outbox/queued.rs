//! What memory holds of one queued change.

use instep_model::{ChangeId, Heads, Kind, Operation, SpaceId, TreeId};
use instep_rules::OpenOffers;
use instep_wire::{PayloadKey, Record};

use super::{Seq, short};
use crate::core::Claim;

/// What a change's verdict, its entry in the index and the removal of its record take on the disk, in all copies.
const LEAVING_BYTES: u64 = 512;

#[derive(Debug)]
pub(crate) struct Queued {
    pub id: ChangeId,
    pub tree: TreeId,
    pub parents: Heads,
    pub operation: Option<Operation>,
    pub has_name: bool,
    pub large: Option<Box<PayloadKey>>,
    pub(super) is_tombstone: bool,
    /// The content that has to be stored when it leaves, however little room there is.
    pub(super) kept_bytes: u32,
    /// The size of its record.
    pub bytes: u32,
    /// It is not offered until this commit is durable.
    pub(super) commit: u64,
    /// Whether it extends the held content: its parents are readable here, and it is not stored itself.
    pub overlaid: bool,
    /// Whether the index covers it. It then stays only for a verdict, on itself or on a change that it follows.
    pub(super) is_covered: bool,
    /// Whether it has come from the cluster, ahead of the feed. It is then saved from the start.
    pub(super) is_fetched: bool,
    /// Whether it was fetched before the present subscription, and no verdict has come since. A restore may have lost it.
    pub(super) may_be_lost: bool,
    pub open_offers: OpenOffers,
}

impl Queued {
    /// The size of its record, and of its large payload.
    pub fn sizes(&self) -> [u64; 2] {
        [self.bytes.into(), self.large.as_ref().map_or(0, |key| key.len)]
    }

    pub(super) fn new(space: SpaceId, record: &Record, bytes: usize, commit: u64) -> Self {
        let Record { change, .. } = record;
        let large = record.large_payload(space).map(Box::new);
        Self {
            id: change.id(),
            tree: change.tree(),
            parents: change.parents.clone(),
            operation: change.operation(),
            has_name: change.has_name(),
            large,
            is_tombstone: change.kind == Kind::Tombstone,
            kept_bytes: if change.is_first() { 0 } else { bytes as u32 },
            bytes: bytes as u32,
            commit,
            overlaid: false,
            is_covered: false,
            is_fetched: false,
            may_be_lost: false,
            open_offers: OpenOffers::UNKNOWN,
        }
    }

    /// A change that is being written.
    pub(super) fn written(space: SpaceId, record: &Record, bytes: usize) -> Self {
        Self { overlaid: true, open_offers: OpenOffers::NONE, ..Self::new(space, record, bytes, 0) }
    }

    pub(super) fn claim(&self) -> Claim {
        let (record_bytes, payload_bytes) = (self.bytes.into(), self.large.as_ref().map_or(0, |key| key.len));
        Claim { record_bytes, payload_bytes, leaving_bytes: LEAVING_BYTES + u64::from(self.kept_bytes) }
    }

    pub(super) fn payload_entry(&self, seq: Seq) -> Option<(u64, Seq)> {
        self.large.as_ref().map(|key| (short(&key.hash.0), seq))
    }

    pub(super) fn child_entries(&self, seq: Seq) -> impl Iterator<Item = (u64, Seq)> {
        self.parents
            .iter()
            .filter(|parent| **parent != self.tree.as_change())
            .map(move |parent| (short(&parent.0), seq))
    }
}
