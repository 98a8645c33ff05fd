//! Sorting the records of a log into the blocks of a parcel.

use std::collections::BTreeMap;

use instep_model::{Body, Deletion, SpaceId};
use instep_store::Logged;
use instep_wire::{Offered, Record};

use crate::backup_protocol::{Block, Parcel, Tier};

/// A parcel ends with the batch that takes its records past this size.
const PARCEL_BYTES: usize = 900 << 10;

#[derive(Default)]
struct Records {
    changes: u32,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub(super) struct ParcelBuilder {
    parcel: Parcel,
    blocks: BTreeMap<(SpaceId, Tier), Records>,
    /// The batch that is being read, and its block.
    batch: Records,
    batch_block: Option<(SpaceId, Tier)>,
    bytes: usize,
}

pub(super) fn tier_of(logged: &Logged, change: &Body) -> Tier {
    if logged.ty.is_members() {
        Tier::Members
    } else if change.purged_root().is_some() {
        Tier::Purges
    } else {
        Tier::Objects
    }
}

impl ParcelBuilder {
    pub fn is_full(&self) -> bool {
        self.bytes >= PARCEL_BYTES
    }

    pub fn push(&mut self, logged: &Logged, record: &Record) {
        let tier = tier_of(logged, &record.change);
        let space = logged.space;
        if !logged.ties.to_previous || self.batch_block != Some((space, tier)) {
            self.end_batch();
        }
        self.batch_block = Some((space, tier));
        self.batch.changes += 1;
        record.encode(&mut self.batch.bytes);
        if !logged.ties.to_next {
            self.end_batch();
        }
        self.parcel.payloads.extend(record.large_payload(space));
        if let Some(deletion) = Deletion::of(space, &record.ty, logged.tree, &record.change) {
            self.parcel.deletions.push((space, deletion));
        }
    }

    /// Call it at damage too, so that the remains of two batches are not joined.
    pub fn end_batch(&mut self) {
        let Some(name) = self.batch_block.take() else { return };
        let block = self.blocks.entry(name).or_default();
        Offered::begin_batch(&mut block.bytes, self.batch.changes as usize);
        self.bytes += self.batch.bytes.len();
        block.changes += std::mem::take(&mut self.batch.changes);
        block.bytes.append(&mut self.batch.bytes);
    }

    pub fn finish(mut self) -> Parcel {
        self.end_batch();
        let block = |((space, tier), Records { changes, bytes })| Block { space, tier, changes, records: bytes.into() };
        Parcel { blocks: self.blocks.into_iter().map(block).collect(), ..self.parcel }
    }
}
