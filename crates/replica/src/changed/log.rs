//! The stored log of which objects have changed. Each note is written in the commit that it tells of, so no crash parts them.
//!
//! A space has no log until an application first asks what has changed, and so pays nothing for it.

use instep_model::{SpaceId, TreeId, TypeName};
use instep_store::device::Store;
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    meta::{self, Table, undamaged},
};

/// The most objects in one note.
const NOTE_OBJECTS: usize = 128;
/// A note takes about as much room as this many ids, besides its own.
const NOTE_WEIGHT: u64 = 2;

/// Which notes there are. It is read from the store at each use, so a commit that is rolled back leaves nothing behind.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Extent {
    /// Random, so that a cursor of another log is never taken for one of this.
    pub epoch: u64,
    pub first: u64,
    pub end: u64,
    weight: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Note {
    pub ty: TypeName,
    /// None stands for all of the type.
    pub objects: Vec<TreeId>,
}

impl Note {
    fn weight(&self) -> u64 {
        NOTE_WEIGHT + self.objects.len() as u64
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct ChangedLog {
    space: SpaceId,
    /// False only if the store is known to have no log.
    may_exist: bool,
    most_weight: u64,
}

impl ChangedLog {
    /// The space's log, which keeps about the last `most_objects` that it is told of.
    pub fn open(store: &Store, space: SpaceId, most_objects: u64) -> Self {
        let may_exist = !matches!(store.meta(&Table::Changed.key(space, &[])), Ok(None));
        Self { space, may_exist, most_weight: most_objects }
    }

    pub fn may_exist(&self) -> bool {
        self.may_exist
    }

    fn get<T: for<'a> Deserialize<'a>>(&self, store: &Store, name: &[u8]) -> Result<Option<T>> {
        undamaged(Table::Changed.get(store, self.space, name).and_then(|value| meta::decode(&value)))
    }

    pub(super) fn extent(&self, store: &Store) -> Result<Option<Extent>> {
        self.get(store, &[])
    }

    /// `None` if it has been dropped, or is lost to damage.
    pub(super) fn note(&self, store: &Store, number: u64) -> Result<Option<Note>> {
        self.get(store, &number.to_be_bytes())
    }

    pub(super) fn begin(&mut self, store: &mut Store, epoch: u64) -> Result<Extent> {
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
        let note = Note { ty: ty.clone(), objects };
        Table::Changed.put(store, self.space, &extent.end.to_be_bytes(), &note)?;
        (extent.end, extent.weight) = (extent.end + 1, extent.weight + note.weight());
        while extent.weight > self.most_weight && extent.first < extent.end {
            let weight = self.note(store, extent.first)?.map_or(NOTE_WEIGHT, |oldest| oldest.weight());
            Table::Changed.remove(store, self.space, &extent.first.to_be_bytes())?;
            (extent.first, extent.weight) = (extent.first + 1, extent.weight.saturating_sub(weight));
        }
        Table::Changed.put(store, self.space, &[], &extent)
    }
}
