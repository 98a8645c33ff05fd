//! What the cluster has lost, and this device cannot bring back since it had only the heads: whole objects, and [`edits`].
//!
//! Another device may still bring one back. So each is remembered, and ceases to count once the cluster has it again.

mod edits;

use std::collections::BTreeMap;

use foldhash::HashSet;
use instep_model::{ChangeId, SpaceId, TreeId, TypeName};
use instep_store::device::Store;

use self::edits::OldHeads;
use super::Trees;
use crate::{
    Result,
    core::Core,
    meta::{self, Table},
};

#[derive(Debug, Default)]
pub(super) struct Lost {
    objects: BTreeMap<TypeName, HashSet<TreeId>>,
    old_heads: OldHeads,
}

impl Lost {
    pub fn load(store: &Store, space: SpaceId) -> Result<Self> {
        let mut lost = Self::default();
        for entry in Table::LostObjects.scan(store, space) {
            let (name, value) = entry?;
            if let (Ok(tree), Ok(ty)) = (name.try_into().map(TreeId), meta::decode(&value)) {
                lost.objects.entry(ty).or_default().insert(tree);
            }
        }
        for entry in Table::OldHeads.scan(store, space) {
            let (name, value) = entry?;
            if let (([tree, head], []), Ok((ty, is_lost))) = (name.as_chunks(), meta::decode(&value)) {
                lost.old_heads.insert(ty, TreeId(*tree), ChangeId(*head), is_lost);
            }
        }
        Ok(lost)
    }
}

impl Trees {
    /// How many objects are gone or lack edits. Those that have expired since would be gone anyway.
    pub fn lost_count(&self) -> u64 {
        let Lost { objects, old_heads } = &self.lost;
        let gone = objects.iter().filter(|(ty, _)| !self.has_expired(ty)).map(|(_, trees)| trees.len());
        let is_gone = |ty, tree| objects.get(ty).is_some_and(|trees| trees.contains(&tree));
        let set_back = old_heads.set_back().filter(|(ty, tree)| !self.has_expired(ty) && !is_gone(*ty, *tree));
        (gone.sum::<usize>() + set_back.count()) as u64
    }

    pub fn note_lost(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId) -> Result<()> {
        self.lost.objects.entry(ty.clone()).or_default().insert(tree);
        Table::LostObjects.put(&mut core.store, self.space, &tree.0, ty)
    }

    /// Takes in that the index has gained a tree.
    pub(super) fn note_found(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId) -> Result<()> {
        if self.lost.objects.get_mut(ty).is_some_and(|trees| trees.remove(&tree)) {
            Table::LostObjects.remove(&mut core.store, self.space, &tree.0)?;
        }
        Ok(())
    }
}
