//! Leaving out the batches whose payloads a backup's run had yet to fetch, with all that follows from them.
//!
//! Once such a change is saved, its object is pending on every device until the payload turns up, which may be never.

use std::collections::BTreeSet;

use foldhash::HashSet;
use instep_model::{ChangeId, SpaceId};
use instep_wire::{PayloadKey, Record};

pub(super) struct Unfinished<'a> {
    unfetched: &'a BTreeSet<PayloadKey>,
    pub left_out: HashSet<ChangeId>,
}

impl<'a> Unfinished<'a> {
    pub fn new(unfetched: &'a BTreeSet<PayloadKey>) -> Self {
        Self { unfetched, left_out: HashSet::default() }
    }

    /// Whether to leave a batch out. Parents have to come first.
    pub fn leaves_out(&mut self, space: SpaceId, batch: &[Record]) -> bool {
        let is_left_out = batch.iter().any(|record| {
            record.large_payload(space).is_some_and(|key| self.unfetched.contains(&key))
                || record.change.parents.iter().any(|parent| self.left_out.contains(parent))
        });
        for record in batch {
            if is_left_out {
                self.left_out.insert(record.change.id());
            } else {
                // Another source may have it in a batch of its own.
                self.left_out.remove(&record.change.id());
            }
        }
        is_left_out
    }
}
