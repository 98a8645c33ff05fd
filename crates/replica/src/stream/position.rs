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
/// With more types than these beyond their cursors, all count as such.
const LISTED_BEYOND: usize = 64;

/// The types whose heads have moved since they last matched, each with the place of the cut that it is on its way to, if that
/// is known. `None` stands for all types.
type Beyond = Option<BTreeMap<TypeName, Option<instep_wire::Position>>>;

#[derive(Debug)]
pub(super) struct Position {
    space: SpaceId,
    cursors: BTreeMap<TypeName, Cursor>,
    /// The cluster's era when all digests last matched, if that is known.
    proven_era: Option<u64>,
    /// Where the round that was last begun ends, while it is unfinished and nothing later has been shown.
    pub goal: Option<Goal>,
    /// A box's older cut could take such a type back, although it reaches the cursor.
    beyond: Beyond,
    stored_beyond: Beyond,
}

impl Position {
    pub fn new(space: SpaceId) -> Self {
        Self { space, cursors: BTreeMap::new(), proven_era: None, goal: None, beyond: None, stored_beyond: None }
    }

    pub fn load(&mut self, store: &Store) -> Result<()> {
        self.cursors.clear();
        for entry in Table::Cursors.scan(store, self.space) {
            let (name, value) = entry?;
            let ty = str::from_utf8(&name).ok().and_then(|name| TypeName::stored(name).ok());
            self.cursors.extend(ty.zip(upgrade::cursor(&value).ok()));
        }
        let beyond = undamaged(store.meta(&Table::BeyondCursors.key(self.space, &[])))?.flatten();
        self.stored_beyond = beyond.and_then(|beyond| meta::decode::<BTreeMap<_, _>>(&beyond).ok());
        self.beyond = self.stored_beyond.clone().or(store.types(self.space).next().is_none().then(BTreeMap::new));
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

    /// The cut of a type's cursor, if the type has matched there and has not moved since.
    pub fn matched_cut(&self, ty: &TypeName) -> Option<&Cut> {
        self.beyond.as_ref().filter(|beyond| !beyond.contains_key(ty))?;
        self.cursors.get(ty).map(|cursor| &cursor.heads)
    }

    /// The place of a cut that has all that the device has been shown of a type, if one is known.
    pub fn furthest(&self, ty: &TypeName) -> Option<instep_wire::Position> {
        self.beyond.as_ref()?.get(ty).copied().unwrap_or_else(|| self.matched_cut(ty)?.0.first().copied())
    }

    /// Takes in that a type's heads are about to move, towards the cut at this `place` if that is known.
    pub fn note_moving(&mut self, ty: &TypeName, place: Option<instep_wire::Position>) {
        if let Some(beyond) = self.beyond.as_mut().filter(|beyond| beyond.get(ty) != Some(&place)) {
            beyond.insert(ty.clone(), place);
            self.beyond.take_if(|beyond| beyond.len() > LISTED_BEYOND);
        }
    }

    /// Takes in that a type has matched at a cut, which is now its cursor.
    pub fn note_stated(&mut self, ty: &TypeName) {
        if let Some(beyond) = &mut self.beyond {
            beyond.remove(ty);
        }
    }

    /// Takes in a round in which all types have matched. A type `is_stated` if the session has given it its cursor.
    pub fn note_whole(&mut self, store: &Store, is_stated: impl Fn(&TypeName) -> bool) {
        if let Some(beyond) = &mut self.beyond {
            beyond.retain(|ty, _| !is_stated(ty));
        } else {
            let unstated = store.types(self.space).filter(|(ty, summary)| summary.trees > 0 && !is_stated(ty));
            let beyond = BTreeMap::from_iter(unstated.map(|(ty, _)| (ty.clone(), None)).take(LISTED_BEYOND + 1));
            self.beyond = Some(beyond).filter(|beyond| beyond.len() <= LISTED_BEYOND);
        }
    }

    /// Has the open commit say which types are beyond their cursors. A space that `has_sites` is the only kind that needs it.
    pub fn store_beyond(&mut self, store: &mut Store, has_sites: impl FnOnce() -> bool) -> Result<()> {
        if self.beyond == self.stored_beyond || self.stored_beyond.is_none() && !has_sites() {
            return Ok(());
        }
        match &self.beyond {
            Some(beyond) => Table::BeyondCursors.put(store, self.space, &[], beyond)?,
            None => Table::BeyondCursors.remove(store, self.space, &[])?,
        }
        self.stored_beyond.clone_from(&self.beyond);
        Ok(())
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
        if let Some(beyond) = &mut self.beyond {
            beyond.retain(|ty, _| !is_chosen(ty));
        }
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
