//! The objects that have changed since a cursor, which outlives restarts and crashes.
//!
//! A first cursor goes through all kept objects, and then through the stored log from where that ended when it began. The log
//! names objects and says nothing else, so each is reported as it is at the time of reading.

use std::{fmt, ops::Bound, str::FromStr};

use instep_model::{Heads, SpaceId, TreeId, TypeName};
use instep_store::Tip;
use serde::{Deserialize, Serialize};

use super::Reader;
use crate::{
    Error, Result,
    core::Core,
    trees::{Extent, Log},
    upgrade,
};

/// The most objects that one call looks up.
const STEP: usize = 128;

/// A place among the changes of one space, or of all, on one device. Keep its text beside what was derived from them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangedCursor {
    epoch: u64,
    /// The first note that has not been read to its end.
    note: u64,
    within: Within,
    /// Where the log ended when objects were last reported, which is as they were then, and the stamp there.
    known: (u64, u64),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Within {
    /// Before the notes, in the list of all kept objects, after this one.
    All(Option<(TypeName, TreeId)>),
    /// After so many objects of the note.
    Note(usize),
    /// In a note of a whole type, after this object.
    Type(TreeId),
    /// As `All`, in the list of all spaces' kept objects.
    Spaces(SpaceId, Option<(TypeName, TreeId)>),
}

impl ChangedCursor {
    /// The place before all kept objects, while the log has this `extent` and ends with this `stamp`.
    pub(crate) fn first(extent: Extent, stamp: u64) -> Self {
        Self { epoch: extent.epoch, note: extent.end, within: Within::All(None), known: (extent.end, stamp) }
    }

    /// Has a first cursor skip the list of all kept objects.
    #[doc(hidden)]
    pub fn without_listing(self) -> Self {
        Self { within: Within::Note(0), ..self }
    }
}

impl fmt::Display for ChangedCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(instep_wire::encode(self)))
    }
}

impl FromStr for ChangedCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = hex::decode(text).ok().and_then(|bytes| upgrade::changed_cursor(&bytes).ok());
        let cursor = parts.map(|(epoch, note, within, known)| Self { epoch, note, within, known });
        cursor.ok_or_else(|| Error::Invalid("that is not a cursor of changed objects".into()))
    }
}

/// An object that has changed, as it is now.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Changed {
    /// Its space.
    pub space: SpaceId,
    /// The object.
    pub id: TreeId,
    /// Its type.
    #[serde(rename = "type")]
    pub ty: TypeName,
    /// Its known heads; empty if it no longer exists. If it is pending, it is reported again when its content arrives.
    pub heads: Heads,
    /// Whether the held history has a tombstone, or the object is erased.
    pub deleted: bool,
    /// Whether an admin has erased it. Remove whatever was copied from it.
    pub erased: bool,
    /// Whether the device no longer keeps it: it was narrowed away or unpinned, it has expired, or its creation was refused.
    pub gone: bool,
}

/// What one step of a cursor has passed.
#[derive(Debug)]
pub enum Passed {
    /// Objects of one space, or none.
    Objects(Vec<Changed>),
    /// The device has left this space, and no longer keeps any object that it had then.
    Leaving(SpaceId),
}

/// A log, and the spaces that write to it.
pub(crate) struct Changes<'a> {
    pub core: &'a Core,
    pub log: Log,
    /// The first of those spaces from this id on.
    pub reader_from: &'a dyn Fn(Bound<SpaceId>) -> Option<Reader<'a>>,
    /// Objects of other types are passed over.
    pub only: Option<&'a TypeName>,
}

fn is_among(ty: &TypeName, only: Option<&TypeName>) -> bool {
    only.is_none_or(|only| ty.plain() == *only)
}

impl Changes<'_> {
    /// Moves the cursor a bounded step, past at most `limit` objects.
    pub fn step(&self, cursor: &mut ChangedCursor, limit: usize) -> Result<Passed> {
        let (mut moved, limit) = (cursor.clone(), limit.clamp(1, STEP));
        let end = self.check(&mut moved)?;
        let passed = match moved.within.clone() {
            Within::All(after) => self.pass_kept(&mut moved, None, after, limit)?,
            Within::Spaces(space, after) => self.pass_kept(&mut moved, Some(space), after, limit)?,
            _ if moved.note == end => Passed::Objects(Vec::new()),
            _ => self.pass_note(&mut moved, limit)?,
        };
        // The keys of a damaged block read as absent, and only the store's doubt shows it.
        if self.core.store.entries_in_doubt() {
            return Err(Error::Damaged);
        }
        *cursor = moved;
        Ok(passed)
    }

    /// Fails unless the cursor is of this log as it is now. Gives the log's end.
    fn check(&self, cursor: &mut ChangedCursor) -> Result<u64> {
        let extent = self.log.extent(&self.core.store)?;
        let extent = extent.filter(|it| it.epoch == cursor.epoch && (it.first..=it.end).contains(&cursor.note));
        let (end, (known_end, stamp)) = (extent.ok_or(Error::CursorExpired)?.end, cursor.known);
        let stamp_before = |end| self.log.stamp_before(&self.core.store, end)?.ok_or(Error::CursorExpired);
        if stamp_before(known_end)? != stamp {
            return Err(Error::CursorExpired);
        } else if known_end != end {
            cursor.known = (end, stamp_before(end)?);
        }
        Ok(end)
    }

    fn pass_kept(
        &self,
        cursor: &mut ChangedCursor,
        space: Option<SpaceId>,
        after: Option<(TypeName, TreeId)>,
        limit: usize,
    ) -> Result<Passed> {
        cursor.within = Within::Note(0);
        let Some(reader) = (self.reader_from)(space.map_or(Bound::Unbounded, Bound::Included)) else {
            return Ok(Passed::Objects(Vec::new()));
        };
        let id = reader.local.id();
        // The cursor's own space may have been left.
        let after = after.filter(|_| space.is_none_or(|space| space == id));
        let objects = reader.kept_after(after.as_ref(), self.only, limit)?;
        if let Some(last) = objects.last() {
            cursor.within = Within::Spaces(id, Some(last.clone()));
        } else if let Some(next) = (self.reader_from)(Bound::Excluded(id)) {
            cursor.within = Within::Spaces(next.local.id(), None);
        }
        reader.report(objects)
    }

    fn pass_note(&self, cursor: &mut ChangedCursor, limit: usize) -> Result<Passed> {
        let note = self.log.note(&self.core.store, cursor.note)?.ok_or(Error::CursorExpired)?;
        let before = std::mem::replace(&mut cursor.within, Within::Note(0));
        let reader = (self.reader_from)(Bound::Included(note.space)).filter(|reader| reader.local.id() == note.space);
        let Some(reader) = reader.filter(|_| !note.ty.is_members() && is_among(&note.ty, self.only)) else {
            cursor.note += 1;
            return Ok(if note.ty.is_members() { Passed::Leaving(note.space) } else { Passed::Objects(Vec::new()) });
        };
        let (ids, within) = if note.objects.is_empty() {
            // Only later notes can tell which objects an expired period had.
            let trees = reader.local.trees();
            if trees.has_expired(&note.ty)
                && !trees.changed_log().names_objects_of(&self.core.store, &note.ty)?
                && !self.log.is_from_before_joining(&self.core.store, note.space, (cursor.epoch, cursor.note))?
            {
                return Err(Error::CursorExpired);
            }
            let after = if let Within::Type(after) = before { Some(after) } else { None };
            let ids = reader.ids_after(&note.ty, after, limit)?;
            let within = ids.last().copied().map(Within::Type);
            (ids, within)
        } else {
            let passed = if let Within::Note(passed) = before { passed.min(note.objects.len()) } else { 0 };
            let ids = Vec::from_iter(note.objects[passed..].iter().take(limit).copied());
            let within = Some(passed + ids.len()).filter(|passed| *passed < note.objects.len()).map(Within::Note);
            (ids, within)
        };
        cursor.note += u64::from(within.is_none());
        cursor.within = within.unwrap_or(Within::Note(0));
        reader.report(ids.into_iter().map(|id| (note.ty.clone(), id)).collect())
    }
}

impl Reader<'_> {
    /// [`Changes::step`] in the space's own log.
    pub fn changed(&self, cursor: &mut ChangedCursor, limit: usize) -> Result<Vec<Changed>> {
        self.check_trusted()?;
        let reader_from = |from| Some(*self).filter(|_| !matches!(from, Bound::Excluded(_)));
        let changes = Changes {
            core: self.core,
            log: self.local.trees().changed_log().own,
            reader_from: &reader_from,
            only: None,
        };
        match changes.step(cursor, limit)? {
            Passed::Objects(objects) => Ok(objects),
            Passed::Leaving(_) => Err(Error::CursorExpired),
        }
    }

    fn check_trusted(&self) -> Result<()> {
        self.local.check_index(self.core)?;
        if self.local.trees().unheeded().is_empty() { Ok(()) } else { Err(Error::Damaged) }
    }

    fn report(&self, objects: Vec<(TypeName, TreeId)>) -> Result<Passed> {
        self.check_trusted()?;
        objects.into_iter().map(|(ty, id)| self.as_changed(ty, id)).collect::<Result<_>>().map(Passed::Objects)
    }

    /// The next selected or pinned objects of one type, in order of type and id.
    fn kept_after(
        &self,
        after: Option<&(TypeName, TreeId)>,
        only: Option<&TypeName>,
        limit: usize,
    ) -> Result<Vec<(TypeName, TreeId)>> {
        for ty in self
            .local
            .counts(self.core)
            .into_keys()
            .filter(|ty| is_among(ty, only) && after.is_none_or(|(first, _)| ty >= first))
        {
            let after = after.filter(|(first, _)| *first == ty).map(|(_, id)| *id);
            let ids = if self.local.trees().selects(&ty) {
                self.ids_after(&ty, after, limit)?
            } else {
                let rest = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
                self.local.trees().pins().of_type(&ty).range(rest).take(limit).copied().collect()
            };
            if !ids.is_empty() {
                return Ok(ids.into_iter().map(|id| (ty.clone(), id)).collect());
            }
        }
        Ok(Vec::new())
    }

    fn ids_after(&self, ty: &TypeName, after: Option<TreeId>, limit: usize) -> Result<Vec<TreeId>> {
        self.local.scan(self.core, ty, after).take(limit).map(|tree| Ok(tree?.0)).collect()
    }

    fn as_changed(&self, ty: TypeName, id: TreeId) -> Result<Changed> {
        let stub = self.core.store.stub(self.local.id(), &ty, id)?;
        let deleted = self.is_deleted(&ty, id, stub.as_ref().map_or(&Tip::default(), |stub| &stub.held))?;
        let is_shown = stub.is_some() || !self.local.may_have_lost_entry(self.core, id);
        let entry = self.local.entry(ty.clone(), id, stub);
        let erased = entry.is_erased();
        let heads = if is_shown { entry.heads } else { Default::default() };
        let gone = heads.is_empty() || !self.local.trees().wants(&ty, id);
        Ok(Changed {
            space: self.local.id(),
            id,
            ty: ty.plain(),
            heads,
            deleted: (deleted || erased) && !gone,
            erased,
            gone,
        })
    }
}
