//! The objects that have changed since a cursor, which outlives restarts and crashes.
//!
//! A first cursor goes through all kept objects, and then through the stored log from where that ended when it began. The log
//! names objects and says nothing else, so each is reported as it is at the time of reading.

use std::{fmt, ops::Bound, str::FromStr};

use instep_model::{Heads, TreeId, TypeName};
use serde::{Deserialize, Serialize};

use super::Reader;
use crate::{Error, Result, trees::Extent, upgrade};

/// The most objects that one call looks up.
const STEP: usize = 128;

/// A place among a space's changes on one device. Keep its text beside what was derived from them.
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
    /// The object.
    pub id: TreeId,
    /// Its type.
    #[serde(rename = "type")]
    pub ty: TypeName,
    /// Its known heads; empty if it no longer exists. If it is pending, it is reported again when its content arrives.
    pub heads: Heads,
    /// Whether the held history has a tombstone.
    pub deleted: bool,
    /// Whether the device no longer keeps it: it was narrowed away or unpinned, or its creation was refused.
    pub gone: bool,
}

impl Reader<'_> {
    /// Moves the cursor a bounded step, past at most `limit` objects.
    pub fn changed(&self, cursor: &mut ChangedCursor, limit: usize) -> Result<Vec<Changed>> {
        self.local.check_index(self.core)?;
        let mut moved = cursor.clone();
        let objects = self.pass_changed(&mut moved, limit.clamp(1, STEP))?;
        let changed = objects.into_iter().map(|(ty, id)| self.as_changed(ty, id)).collect::<Result<_>>()?;
        // The keys of a damaged block read as absent, and only the store's doubt shows it.
        if self.core.store.entries_in_doubt() || !self.local.trees().unheeded().is_empty() {
            return Err(Error::Damaged);
        }
        *cursor = moved;
        Ok(changed)
    }

    fn pass_changed(&self, cursor: &mut ChangedCursor, limit: usize) -> Result<Vec<(TypeName, TreeId)>> {
        let extent = self.local.trees().changed_log().extent(&self.core.store)?;
        let extent = extent.filter(|it| it.epoch == cursor.epoch && (it.first..=it.end).contains(&cursor.note));
        let (end, (known_end, stamp)) = (extent.ok_or(Error::CursorExpired)?.end, cursor.known);
        let stamp_before =
            |end| self.local.trees().changed_log().stamp_before(&self.core.store, end)?.ok_or(Error::CursorExpired);
        if stamp_before(known_end)? != stamp {
            return Err(Error::CursorExpired);
        } else if known_end != end {
            cursor.known = (end, stamp_before(end)?);
        }
        if let Within::All(after) = &cursor.within {
            let objects = self.kept_after(after.as_ref(), limit)?;
            cursor.within = objects.last().map_or(Within::Note(0), |last| Within::All(Some(last.clone())));
            return Ok(objects);
        } else if cursor.note == end {
            return Ok(Vec::new());
        }
        let note = self.local.trees().changed_log().note(&self.core.store, cursor.note)?.ok_or(Error::CursorExpired)?;
        let (ids, within) = if note.objects.is_empty() {
            let after = if let Within::Type(after) = cursor.within { Some(after) } else { None };
            let ids = self.ids_after(&note.ty, after, limit)?;
            let within = ids.last().copied().map(Within::Type);
            (ids, within)
        } else {
            let passed = if let Within::Note(passed) = cursor.within { passed.min(note.objects.len()) } else { 0 };
            let ids = Vec::from_iter(note.objects[passed..].iter().take(limit).copied());
            let within = Some(passed + ids.len()).filter(|passed| *passed < note.objects.len()).map(Within::Note);
            (ids, within)
        };
        cursor.note += u64::from(within.is_none());
        cursor.within = within.unwrap_or(Within::Note(0));
        Ok(ids.into_iter().map(|id| (note.ty.clone(), id)).collect())
    }

    /// The next selected or pinned objects of one type, in order of type and id.
    fn kept_after(&self, after: Option<&(TypeName, TreeId)>, limit: usize) -> Result<Vec<(TypeName, TreeId)>> {
        for ty in self.local.counts(self.core).into_keys().filter(|ty| after.is_none_or(|(first, _)| ty >= first)) {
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
        self.local.entries(self.core, ty, after).take(limit).map(|entry| Ok(entry?.id)).collect()
    }

    fn as_changed(&self, ty: TypeName, id: TreeId) -> Result<Changed> {
        let stub = self.core.store.stub(self.local.id(), &ty, id)?;
        let is_stored_deleted =
            stub.as_ref().map_or(Ok(false), |it| self.core.store.is_deleted(self.local.id(), &ty, id, &it.held))?;
        let deleted = is_stored_deleted || self.local.outbox().shows_tombstone(id);
        let heads = self.local.entry(ty.clone(), id, stub).heads;
        let gone = heads.is_empty() || !self.local.trees().wants(&ty, id);
        Ok(Changed { id, ty, heads, deleted: deleted && !gone, gone })
    }
}
