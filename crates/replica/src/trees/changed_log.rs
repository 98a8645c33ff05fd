//! The stored log of which objects have changed. Each note is written in the commit that it tells of, so no crash parts them.
//!
//! Each space can have a log, and the device one more for all spaces together, whose cursors are as short as any other's.
//! None exists until an application first asks for it, and so none costs anything before.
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

#[derive(Debug)]
pub(crate) struct Note {
    pub space: SpaceId,
    /// That of the membership says that the space has been left.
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

/// One log.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Log {
    /// `None` for the device's.
    space: Option<SpaceId>,
    /// False only if the store is known to have no log.
    may_exist: bool,
    most_weight: u64,
    stamp: u64,
}

impl Log {
    pub fn of_device(core: &Core) -> Self {
        Self::open(core, None)
    }

    fn open(core: &Core, space: Option<SpaceId>) -> Self {
        let log = Self {
            space,
            may_exist: true,
            most_weight: core.config.changed_log_objects,
            stamp: core.salt.max(UNSTAMPED + 1),
        };
        let (table, space) = log.place();
        Self { may_exist: !matches!(core.store.meta(&table.key(space, &[])), Ok(None)), ..log }
    }

    fn place(&self) -> (Table, SpaceId) {
        self.space.map_or((Table::AllChanged, SpaceId::default()), |space| (Table::Changed, space))
    }

    pub fn extent(&self, store: &Store) -> Result<Option<Extent>> {
        let (table, space) = self.place();
        undamaged(table.get(store, space, &[]).and_then(|value| meta::decode(&value)))
    }

    /// `None` if it has been dropped, or is lost to damage.
    pub fn note(&self, store: &Store, number: u64) -> Result<Option<Note>> {
        let (table, space) = self.place();
        let Some(value) = undamaged(table.get(store, space, &number.to_be_bytes()))? else { return Ok(None) };
        let parts = match self.space {
            Some(space) => upgrade::note(&value).map(|rest| (space, rest)),
            None => meta::decode(&value),
        };
        undamaged(parts.map(|(space, (ty, objects, stamp))| Note { space, ty, objects, stamp }))
    }

    fn put_note(&self, store: &mut Store, number: u64, note: &Note) -> Result<()> {
        let (table, space) = self.place();
        let rest = (&note.ty, &note.objects, note.stamp);
        match self.space {
            Some(_) => table.put(store, space, &number.to_be_bytes(), &rest),
            None => table.put(store, space, &number.to_be_bytes(), &(note.space, rest)),
        }
    }

    /// The stamp of the last note before `end`, if that is still here.
    pub fn stamp_before(&self, store: &Store, end: u64) -> Result<Option<u64>> {
        let Some(last) = end.checked_sub(1) else { return Ok(Some(UNSTAMPED)) };
        Ok(self.note(store, last)?.map(|note| note.stamp))
    }

    /// The log's extent, and the stamp at its end. It begins a log if there is none that is sound.
    pub fn ensure(&mut self, core: &mut Core) -> Result<(Extent, u64)> {
        let epoch = core.rng.random();
        let extent = self.extent(&core.store)?;
        let stamp = extent.map(|extent| self.stamp_before(&core.store, extent.end)).transpose()?.flatten();
        match extent.zip(stamp) {
            Some(sound) => Ok(sound),
            None => Ok((core.commit(|core| self.begin(&mut core.store, epoch))?, UNSTAMPED)),
        }
    }

    fn begin(&mut self, store: &mut Store, epoch: u64) -> Result<Extent> {
        let (table, space) = self.place();
        self.may_exist = true;
        self.discard(store)?;
        let extent = Extent { epoch, first: 0, end: 0, weight: 0 };
        table.put(store, space, &[], &extent).map(|()| extent)
    }

    fn discard(&self, store: &mut Store) -> Result<()> {
        if !self.may_exist {
            return Ok(());
        }
        let (table, space) = self.place();
        table.clear(store, space)?;
        // The scan passes over what is damaged.
        table.remove(store, space, &[])
    }

    /// Notes that all of a space's objects have gone with it.
    pub fn add_leaving(&self, store: &mut Store, space: SpaceId) -> Result<()> {
        self.add(store, space, &TypeName::members(), &[])
    }

    /// Stores where this log ends as a space is joined.
    pub fn note_joining(&self, store: &mut Store, space: SpaceId) -> Result<()> {
        let Some(Extent { epoch, end, .. }) = self.extent(store)? else { return Ok(()) };
        Table::NotedTypes.put(store, space, &[], &(epoch, end))
    }

    /// Whether a note of a space is from before that was last joined. A later one then says that it has been left.
    pub fn is_from_before_joining(&self, store: &Store, space: SpaceId, (epoch, number): (u64, u64)) -> Result<bool> {
        let joined =
            undamaged(Table::NotedTypes.get(store, space, &[]).and_then(|it| meta::decode::<(u64, u64)>(&it)))?;
        Ok(joined.is_some_and(|(its_epoch, end)| its_epoch == epoch && number < end))
    }

    fn add(&self, store: &mut Store, space: SpaceId, ty: &TypeName, objects: &[TreeId]) -> Result<()> {
        if !self.may_exist {
            return Ok(());
        }
        let note = Note { space, ty: ty.clone(), objects: objects.to_vec(), stamp: self.stamp };
        let (table, space) = self.place();
        let Some(mut extent) = self.extent(store)? else { return table.remove(store, space, &[]) };
        self.put_note(store, extent.end, &note)?;
        extent.end += 1;
        extent.weight += note.weight();
        while extent.weight > self.most_weight && extent.first + 1 < extent.end {
            let weight = self.note(store, extent.first)?.map_or(1, |oldest| oldest.weight());
            // The oldest cursor that must hold needs the note before it too.
            if extent.weight.saturating_sub(weight) <= self.most_weight {
                break;
            }
            table.remove(store, space, &extent.first.to_be_bytes())?;
            extent.first += 1;
            extent.weight = extent.weight.saturating_sub(weight);
        }
        table.put(store, space, &[], &extent)
    }
}

/// The two logs that a space writes to.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ChangedLog {
    space: SpaceId,
    pub own: Log,
    pub(super) of_device: Log,
}

impl ChangedLog {
    pub fn open(core: &Core, space: SpaceId) -> Self {
        Self { space, own: Log::open(core, Some(space)), of_device: Log::of_device(core) }
    }

    pub fn may_exist(&self) -> bool {
        self.own.may_exist || self.of_device.may_exist
    }

    /// Ends the logs, because they can no longer be trusted to be whole. Their cursors then fail.
    pub fn discard(&self, store: &mut Store) -> Result<()> {
        self.own.discard(store)?;
        self.of_device.discard(store)
    }

    pub fn add_objects(
        &self,
        store: &mut Store,
        ty: &TypeName,
        objects: impl IntoIterator<Item = TreeId>,
    ) -> Result<()> {
        let objects = if self.may_exist() { Vec::from_iter(objects) } else { Vec::new() };
        objects.chunks(NOTE_OBJECTS).try_for_each(|some| self.add(store, ty, some))
    }

    pub fn add_type(&self, store: &mut Store, ty: &TypeName) -> Result<()> {
        if self.may_exist() {
            Table::NotedTypes.put(store, self.space, ty.as_str().as_bytes(), &())?;
        }
        self.add(store, ty, &[])
    }

    /// Whether a period that a note stands for has its objects added one by one when it expires.
    pub fn names_objects_of(&self, store: &Store, period: &TypeName) -> Result<bool> {
        Ok(undamaged(Table::NotedTypes.get(store, self.space, period.as_str().as_bytes()))?.is_some())
    }

    /// Decides whether the objects of a period that is expiring are to be added.
    pub fn takes_expired(&self, store: &mut Store, period: &TypeName, is_selected: bool) -> Result<bool> {
        // So many skipped ones would push out what later cursors need.
        if !is_selected && store.summary(self.space, period).trees > self.own.most_weight / 2 {
            Table::NotedTypes.remove(store, self.space, period.as_str().as_bytes())?;
        }
        Ok(self.may_exist() && (is_selected || self.names_objects_of(store, period)?))
    }

    fn add(&self, store: &mut Store, ty: &TypeName, objects: &[TreeId]) -> Result<()> {
        if ty.is_members() {
            return Ok(());
        }
        self.own.add(store, self.space, ty, objects)?;
        self.of_device.add(store, self.space, ty, objects)
    }
}
