//! The objects that have changed since a cursor, which outlives restarts and crashes.
//!
//! A first cursor goes through all kept objects, and then through the `log` from where that ended when it began. The log
//! names objects and says nothing else, so each is reported as it is at the time of reading.

mod log;

use std::{fmt, ops::Bound, str::FromStr};

use instep_model::{Heads, SpaceId, TreeId, TypeName};
use instep_wire::Now;
pub(crate) use log::ChangedLog;
use log::UNSTAMPED;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::{Commit, Error, Replica, Result, core::Core, meta, space::Space};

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

impl fmt::Display for ChangedCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(instep_wire::encode(self)))
    }
}

impl FromStr for ChangedCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let unstamped = |(epoch, note, within)| Self { epoch, note, within, known: (note, UNSTAMPED) };
        let decode = |bytes: Vec<u8>| meta::decode(&bytes).or_else(|_| meta::decode(&bytes).map(unstamped)).ok();
        let cursor = hex::decode(text).ok().and_then(decode);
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

impl Replica {
    /// The cursor before all selected and pinned objects. The first call begins the log, which is kept from then on.
    pub fn first_changed_cursor(&mut self, space: SpaceId, now: Now) -> Result<ChangedCursor> {
        let (space, core) = self.enter(space, now)?;
        let (log, epoch) = (&mut space.changed_log, core.rng.random());
        let extent = log.extent(&core.store)?;
        let stamp = extent.map(|extent| log.stamp_before(&core.store, extent.end)).transpose()?.flatten();
        let (extent, stamp) = match extent.zip(stamp) {
            Some(sound) => sound,
            None => (core.commit(|core| log.begin(&mut core.store, epoch))?, UNSTAMPED),
        };
        Ok(ChangedCursor {
            epoch: extent.epoch,
            note: extent.end,
            within: Within::All(None),
            known: (extent.end, stamp),
        })
    }

    /// Moves the cursor a bounded step, past at most `limit` objects. It stays as it is once there are no more.
    /// A crash can take back what it has passed, so give it out only once [`Replica::make_durable`] is.
    pub fn changed(&self, space: SpaceId, cursor: &mut ChangedCursor, limit: usize) -> Result<Vec<Changed>> {
        let (core, space) = (&self.core, self.space(space)?);
        space.check_index(core)?;
        let mut moved = cursor.clone();
        let objects = space.pass_changed(core, &mut moved, limit.clamp(1, STEP))?;
        let changed = objects.into_iter().map(|(ty, id)| space.as_changed(core, ty, id)).collect::<Result<_>>()?;
        // The keys of a damaged block read as absent, and only the store's doubt shows it.
        if core.store.entries_in_doubt() || !space.unheeded.is_empty() {
            return Err(Error::Damaged);
        }
        *cursor = moved;
        Ok(changed)
    }

    /// Asks for all commits so far to be fsynced without delay.
    pub fn make_durable(&mut self, now: Now) -> Commit {
        self.stir(now);
        self.core.hurry()
    }
}

impl Space {
    /// Notes in the open commit those of a type's `objects` that are kept.
    pub fn log_changed(&self, core: &mut Core, ty: &TypeName, objects: &[TreeId]) -> Result<()> {
        if !self.changed_log.may_exist() || !self.joined.selection.contains(ty) && self.pins.of_type(ty).is_empty() {
            return Ok(());
        }
        self.changed_log.add_objects(&mut core.store, ty, objects.iter().copied().filter(|id| self.wants(ty, *id)))
    }

    fn pass_changed(&self, core: &Core, cursor: &mut ChangedCursor, limit: usize) -> Result<Vec<(TypeName, TreeId)>> {
        let extent = self.changed_log.extent(&core.store)?;
        let extent = extent.filter(|it| it.epoch == cursor.epoch && (it.first..=it.end).contains(&cursor.note));
        let (end, (known_end, stamp)) = (extent.ok_or(Error::CursorExpired)?.end, cursor.known);
        let stamp_before = |end| self.changed_log.stamp_before(&core.store, end)?.ok_or(Error::CursorExpired);
        if stamp_before(known_end)? != stamp {
            return Err(Error::CursorExpired);
        } else if known_end != end {
            cursor.known = (end, stamp_before(end)?);
        }
        if let Within::All(after) = &cursor.within {
            let objects = self.kept_after(core, after.as_ref(), limit)?;
            cursor.within = objects.last().map_or(Within::Note(0), |last| Within::All(Some(last.clone())));
            return Ok(objects);
        } else if cursor.note == end {
            return Ok(Vec::new());
        }
        let note = self.changed_log.note(&core.store, cursor.note)?.ok_or(Error::CursorExpired)?;
        let (ids, within) = if note.objects.is_empty() {
            let after = if let Within::Type(after) = cursor.within { Some(after) } else { None };
            let ids = self.ids_after(core, &note.ty, after, limit)?;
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
    fn kept_after(
        &self,
        core: &Core,
        after: Option<&(TypeName, TreeId)>,
        limit: usize,
    ) -> Result<Vec<(TypeName, TreeId)>> {
        for ty in self.counts(core).into_keys().filter(|ty| after.is_none_or(|(first, _)| ty >= first)) {
            let after = after.filter(|(first, _)| *first == ty).map(|(_, id)| *id);
            let ids = if self.joined.selection.contains(&ty) {
                self.ids_after(core, &ty, after, limit)?
            } else {
                let rest = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
                self.pins.of_type(&ty).range(rest).take(limit).copied().collect()
            };
            if !ids.is_empty() {
                return Ok(ids.into_iter().map(|id| (ty.clone(), id)).collect());
            }
        }
        Ok(Vec::new())
    }

    fn ids_after(&self, core: &Core, ty: &TypeName, after: Option<TreeId>, limit: usize) -> Result<Vec<TreeId>> {
        self.entries(core, ty, after).take(limit).map(|entry| Ok(entry?.id)).collect()
    }

    fn as_changed(&self, core: &Core, ty: TypeName, id: TreeId) -> Result<Changed> {
        let stub = core.store.stub(self.id, &ty, id)?;
        let is_stored_deleted =
            stub.as_ref().map_or(Ok(false), |it| core.store.is_deleted(self.id, &ty, id, &it.held))?;
        let deleted = is_stored_deleted || self.outbox.shows_tombstone(id);
        let heads = self.entry(ty.clone(), id, stub).heads;
        let gone = heads.is_empty() || !self.wants(&ty, id);
        Ok(Changed { id, ty, heads, deleted: deleted && !gone, gone })
    }
}
