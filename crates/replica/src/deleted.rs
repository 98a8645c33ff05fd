//! Whether an object's held history has a tombstone, which every write to it asks.

use instep_model::{SpaceId, TypeName};
use instep_store::{Store, Stub};

use crate::{Result, meta::undamaged};

#[derive(Debug, Default)]
pub(crate) struct LiveTrees;

impl LiveTrees {
    /// What lies behind damage is not known to be deleted, and does not stop a write.
    pub fn is_deleted(&self, store: &Store, space: SpaceId, ty: &TypeName, stub: &Stub) -> Result<bool> {
        Ok(undamaged(store.is_deleted(space, ty, stub.id, &stub.held))? == Some(true))
    }
}
