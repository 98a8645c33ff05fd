//! Where a space's stream has got to. It outlasts sessions, and all but the goal is stored.

use std::collections::BTreeMap;

use instep_model::{SpaceId, TypeName};
use instep_store::device::Store;
use instep_wire::{Cursor, Cut, Goal};

use crate::{
    Result,
    core::Core,
    meta::{self, Table, undamaged},
    trees::Trees,
    upgrade,
};

/// A join that is cut off within a type's first frame leaves it no cursor, and at most about this many trees.
const FIRST_FRAME_TREES: u64 = 4096;

#[derive(Debug)]
pub(super) struct Position {
    space: SpaceId,
    cursors: BTreeMap<TypeName, Cursor>,
    /// The cluster's era when all digests last matched, if that is known.
    proven_era: Option<u64>,
    /// Where the round that was last begun ends, while it is unfinished and nothing later has been shown.
    pub goal: Option<Goal>,
}

impl Position {
    pub fn new(space: SpaceId) -> Self {
        Self { space, cursors: BTreeMap::new(), proven_era: None, goal: None }
    }

    pub fn load(&mut self, store: &Store) -> Result<()> {
        self.cursors.clear();
        for entry in Table::Cursors.scan(store, self.space) {
            let (name, value) = entry?;
            let ty = str::from_utf8(&name).ok().and_then(|name| TypeName::stored(name).ok());
            self.cursors.extend(ty.zip(upgrade::cursor(&value).ok()));
        }
        let era = undamaged(store.meta(&Table::ProvenEra.key(self.space, &[])))?.flatten();
        self.proven_era = era.and_then(|era| meta::decode(&era).ok());
        Ok(())
    }

    /// The cut of one of the cursors, which shows the owner that has made it.
    pub fn last_cut(&self) -> Option<&Cut> {
        self.cursors.values().next_back().map(|cursor| &cursor.heads)
    }

    pub fn has_cursor(&self, ty: &TypeName) -> bool {
        self.cursors.contains_key(ty)
    }

    /// Each type's cursor. One that has been listed and has none gets an empty one, for the node to place.
    pub fn all_cursors(&self, core: &Core, trees: &Trees) -> BTreeMap<TypeName, Cursor> {
        let mut cursors = self.cursors.clone();
        let types = core.store.types(self.space);
        for (ty, _) in types.filter(|(_, summary)| trees.was_index_complete() || summary.trees > FIRST_FRAME_TREES) {
            cursors.entry(ty.clone()).or_default();
        }
        cursors
    }

    pub fn store_cursor(&mut self, store: &mut Store, ty: &TypeName, cursor: Cursor) -> Result<()> {
        if self.cursors.get(ty) != Some(&cursor) {
            Table::Cursors.put(store, self.space, ty.as_str().as_bytes(), &cursor)?;
            self.cursors.insert(ty.clone(), cursor);
        }
        Ok(())
    }

    pub fn forget_cursors(&mut self, store: &mut Store, is_chosen: impl Fn(&TypeName) -> bool) -> Result<()> {
        let mut cursors = self.cursors.extract_if(.., |ty, _| is_chosen(ty));
        cursors.try_for_each(|(ty, _)| Table::Cursors.remove(store, self.space, ty.as_str().as_bytes()))
    }

    /// Whether all digests have matched in this `era`.
    pub fn has_proven(&self, era: u64) -> bool {
        self.proven_era == Some(era)
    }

    /// Whether the cluster has been restored since all digests last matched.
    pub fn is_from_before(&self, era: u64) -> bool {
        self.proven_era.unwrap_or(0) < era
    }

    pub fn prove(&mut self, store: &mut Store, era: u64) -> Result<()> {
        Table::ProvenEra.put(store, self.space, &[], &era)?;
        self.proven_era = Some(era);
        Ok(())
    }
}
