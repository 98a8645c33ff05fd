//! The objects that the cluster has lost, and that this device cannot bring back since it had only their stubs.
//!
//! Another device may still bring one back. So each is remembered, and ceases to count once the index has it again.

use std::collections::BTreeMap;

use foldhash::HashSet;
use instep_model::{SpaceId, TreeId, TypeName};
use instep_store::device::Store;

use super::Trees;
use crate::{
    Result,
    core::Core,
    meta::{self, Table},
};

#[derive(Debug, Default)]
pub(super) struct Lost(BTreeMap<TypeName, HashSet<TreeId>>);

impl Lost {
    pub fn load(store: &Store, space: SpaceId) -> Result<Self> {
        let mut lost = Self::default();
        for entry in Table::LostObjects.scan(store, space) {
            let (name, value) = entry?;
            if let (Ok(tree), Ok(ty)) = (name.try_into().map(TreeId), meta::decode(&value)) {
                lost.0.entry(ty).or_default().insert(tree);
            }
        }
        Ok(lost)
    }
}

impl Trees {
    /// How many there are. Those that have expired since would be gone anyway.
    pub fn lost_count(&self) -> u64 {
        self.lost.0.iter().filter(|(ty, _)| !self.has_expired(ty)).map(|(_, trees)| trees.len() as u64).sum()
    }

    pub fn note_lost(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId) -> Result<()> {
        self.lost.0.entry(ty.clone()).or_default().insert(tree);
        Table::LostObjects.put(&mut core.store, self.space, &tree.0, ty)
    }

    /// Takes in that the index has gained a tree.
    pub(super) fn note_found(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId) -> Result<()> {
        if self.lost.0.get_mut(ty).is_some_and(|trees| trees.remove(&tree)) {
            Table::LostObjects.remove(&mut core.store, self.space, &tree.0)?;
        }
        Ok(())
    }
}
