//! Whether an object's held history has a tombstone, which every write to it asks.
//!
//! A tombstone need not be a head, since 0.5.0 wrote on top of them. The index of a long history has the answer. A short
//! one is walked once, and from then on only as far back as the last walk began.

use std::collections::BTreeMap;

use instep_model::{ChangeId, Kind, SpaceId, TreeId, TypeName};
use instep_store::{Offset, Store, Stub};

use crate::{Result, meta::undamaged};

/// A shorter history is walked each time.
const WORTH_KEEPING: usize = 8;
/// The most trees that are remembered, in about 2 MB.
const KEPT_TREES: usize = 16_384;

/// For trees that were written lately, the stored change up to which there is no tombstone.
#[derive(Debug, Default)]
pub(crate) struct LiveTrees(BTreeMap<TreeId, (Offset, ChangeId)>);

impl LiveTrees {
    /// What lies behind damage is not known to be deleted, and does not stop a write.
    pub fn is_deleted(&mut self, store: &Store, space: SpaceId, ty: &TypeName, stub: &Stub) -> Result<bool> {
        if let Some(is_deleted) =
            undamaged(store.has_tombstone((space, ty, stub.id), &stub.held))?.unwrap_or(Some(false))
        {
            return Ok(is_deleted);
        }
        let (known, mut newest, mut walked) = (self.0.remove(&stub.id), None, 0);
        for stored in store.history(space, ty, stub.id, &stub.held) {
            let Some(stored) = undamaged(stored)? else { return Ok(false) };
            let place = (stored.offset, stored.change.id());
            if stored.change.kind == Kind::Tombstone {
                return Ok(true);
            }
            newest.get_or_insert(place);
            walked += 1;
            if Some(place) == known {
                break;
            }
        }
        if let Some(newest) = newest.filter(|_| known.is_some() || walked >= WORTH_KEEPING) {
            if self.0.len() >= KEPT_TREES {
                // Ids are hashes, so the next one is as good as a random one.
                let next = self.0.range(stub.id..).chain(&self.0).map(|(tree, _)| *tree).next();
                self.0.remove(&next.unwrap_or_default());
            }
            self.0.insert(stub.id, newest);
        }
        Ok(false)
    }
}
