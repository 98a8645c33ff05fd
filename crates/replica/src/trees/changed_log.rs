//! The stored log of which objects have changed. Each note is written in the commit that it tells of, so no crash parts them.
//!
//! A space has no log until an application first asks what has changed, and so pays nothing for it.
//!
//! A folder that is restored from a copy gives the same numbers to other notes. So each note has a random *stamp* of the
//! opening that wrote it, and a cursor holds only while the last note that it knows of has the same stamp.

use instep_model::{SpaceId, TreeId, TypeName};
use instep_store::device::Store;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    core::Core,
    meta::{self, Table, undamaged},
    upgrade::{self, UNSTAMPED},
};

/// The most objects in one note.
const NOTE_OBJECTS: usize = 128;

/// Which notes there are. It is read from the store at each use, so a commit that is rolled back leaves nothing behind.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Extent {
    /// Random, so that a cursor of another log is never taken for one of this.
    pub epoch: u64,
    pub first: u64,
    pub end: u64,
    /// How many ids they have.
    weight: u64,
}

#[derive(Debug, Serialize)]
pub(crate) struct Note {
    pub ty: TypeName,
    /// None stands for all of the type.
    pub objects: Vec<TreeId>,
    stamp: u64,
}

impl Note {
    fn weight(&self) -> u64 {
        upgrade::note_weight(self.objects.len(), self.stamp)
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct ChangedLog {
    space: SpaceId,
    /// False only if the store is known to have no log.
    may_exist: bool,
    most_weight: u64,
    stamp: u64,
}

impl ChangedLog {
    pub fn open(core: &Core, space: SpaceId) -> Self {
        let may_exist = !matches!(core.store.meta(&Table::Changed.key(space, &[])), Ok(None));
        Self { space, may_exist, most_weight: core.config.changed_log_objects, stamp: core.salt.max(UNSTAMPED + 1) }
    }

    pub fn may_exist(&self) -> bool {
        self.may_exist
    }

    pub fn extent(&self, store: &Store) -> Result<Option<Extent>> {
        undamaged(Table::Changed.get(store, self.space, &[]).and_then(|value| meta::decode(&value)))
    }

    /// `None` if it has been dropped, or is lost to damage.
    pub fn note(&self, store: &Store, number: u64) -> Result<Option<Note>> {
        let Some(value) = undamaged(Table::Changed.get(store, self.space, &number.to_be_bytes()))? else {
            return Ok(None);
        };
        undamaged(upgrade::note(&value).map(|(ty, objects, stamp)| Note { ty, objects, stamp }))
    }

    /// The stamp of the last note before `end`, if that is still here.
    pub fn stamp_before(&self, store: &Store, end: u64) -> Result<Option<u64>> {
        let Some(last) = end.checked_sub(1) else { return Ok(Some(UNSTAMPED)) };
        Ok(self.note(store, last)?.map(|note| note.stamp))
    }

    /// The log's extent, and the stamp at its end. It begins a log if there is none that is sound.
    pub(super) fn ensure(&mut self, core: &mut Core) -> Result<(Extent, u64)> {
        let epoch = core.rng.random();
        let extent = self.extent(&core.store)?;
        let stamp = extent.map(|extent| self.stamp_before(&core.store, extent.end)).transpose()?.flatten();
        match extent.zip(stamp) {
            Some(sound) => Ok(sound),
            None => Ok((core.commit(|core| self.begin(&mut core.store, epoch))?, UNSTAMPED)),
        }
    }

    fn begin(&mut self, store: &mut Store, epoch: u64) -> Result<Extent> {
        self.may_exist = true;
        self.discard(store)?;
        let extent = Extent { epoch, first: 0, end: 0, weight: 0 };
        Table::Changed.put(store, self.space, &[], &extent).map(|()| extent)
    }

    /// Ends the log, because it can no longer be trusted to be whole. Its cursors then fail.
    pub fn discard(&self, store: &mut Store) -> Result<()> {
        if !self.may_exist {
            return Ok(());
        }
        Table::Changed.clear(store, self.space)?;
        // The scan passes over what is damaged.
        Table::Changed.remove(store, self.space, &[])
    }

    pub fn add_objects(
        &self,
        store: &mut Store,
        ty: &TypeName,
        objects: impl IntoIterator<Item = TreeId>,
    ) -> Result<()> {
        let objects = if self.may_exist { Vec::from_iter(objects) } else { Vec::new() };
        objects.chunks(NOTE_OBJECTS).try_for_each(|some| self.add(store, ty, some.to_vec()))
    }

    pub fn add_type(&self, store: &mut Store, ty: &TypeName) -> Result<()> {
        self.add(store, ty, Vec::new())
    }

    fn add(&self, store: &mut Store, ty: &TypeName, objects: Vec<TreeId>) -> Result<()> {
        if !self.may_exist || ty.is_members() {
            return Ok(());
        }
        let Some(mut extent) = self.extent(store)? else { return Table::Changed.remove(store, self.space, &[]) };
        let note = Note { ty: ty.clone(), objects, stamp: self.stamp };
        Table::Changed.put(store, self.space, &extent.end.to_be_bytes(), &note)?;
        extent.end += 1;
        extent.weight += note.weight();
        while extent.weight > self.most_weight && extent.first + 1 < extent.end {
            let weight = self.note(store, extent.first)?.map_or(1, |oldest| oldest.weight());
            // The oldest cursor that must hold needs the note before it too.
            if extent.weight.saturating_sub(weight) <= self.most_weight {
                break;
            }
            Table::Changed.remove(store, self.space, &extent.first.to_be_bytes())?;
            extent.first += 1;
            extent.weight = extent.weight.saturating_sub(weight);
        }
        Table::Changed.put(store, self.space, &[], &extent)
    }
}
