//! Creating by key, so that an application which was cut off can repeat a write without making a second object.
//!
//! The key is stored in the write's own commit, and never leaves the device. Where that record is lost with the folder,
//! the object is known by its [tag](crate::stage::write_key) once it has come back. Until then the write is made again, which
//! gives the same objects and changes no value.

use instep_model::{Change, ChangeId, Heads, Kind, PayloadHash, Root, SpaceId, TreeId, TypeName};
use instep_store::device::Store;
use instep_wire::Record;
use serde::{Deserialize, Serialize};

use super::batches::Binder;
use crate::{
    Commit, Edit, Error, LongWrite, Result, WriteKey, Written,
    core::Core,
    meta::{self, Table, undamaged},
    outbox::Local,
    stage::write_key::{Earlier, Fingerprint, LAST_WRITE_BYTES, NONE_EARLIER, Tag, tag_of, time_in},
    upgrade,
};

/// What a key has created. The hash of its batch's earlier writes is stored after it, but was not up to 0.7.0.
#[derive(Serialize, Deserialize)]
struct Created {
    object: TreeId,
    change: ChangeId,
    kind: StoredKind,
    /// The hash of a patch's value, and up to 0.8.0 of its bytes.
    payload: PayloadHash,
}

/// Up to 0.7.0 this was a flag, which the first two stand for.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum StoredKind {
    NoPatch,
    Patch,
    Opaque,
    Tombstone,
}

impl Created {
    fn by(change: &Change, key: &WriteKey) -> Self {
        let kind = match change.kind {
            Kind::Patch => StoredKind::Patch,
            Kind::Opaque | Kind::Extension => StoredKind::Opaque,
            Kind::Tombstone => StoredKind::Tombstone,
        };
        Self { object: change.tree(), change: change.id(), kind, payload: key.by_value.last }
    }

    /// Whether `new`, under `key`, is the write that has created this, after the `earlier` ones of its batch.
    fn is_repeated_by(&self, earlier: Option<Earlier>, new: &Self, key: &WriteKey) -> bool {
        // A tombstone and empty bytes have the same payload, so the kind counts too.
        let is_same_kind = self.kind == new.kind || self.kind == StoredKind::NoPatch && new.kind != StoredKind::Patch;
        // The last write alone may stand for its batch: nothing is left out then, and it gives that object's id.
        // A record of 0.7.0 does not tell the earlier writes, so no others may pass for them.
        let is_same_batch = |new: Earlier| new == NONE_EARLIER || earlier == Some(new);
        let is_same = |new: &Fingerprint| self.payload == new.last && is_same_batch(new.earlier);
        is_same_kind && (is_same(&key.by_value) || is_same(&key.by_bytes))
    }
}

/// The name of a tag among the keys. No type's name is empty.
fn name_of_tag(ty: &TypeName, tag: &Tag) -> Vec<u8> {
    [&[0][..], tag, ty.as_str().as_bytes()].concat()
}

/// The type and the object in a record of a key or of a tag.
pub(super) fn created_under(name: &[u8], value: &[u8]) -> Option<(TypeName, TreeId)> {
    let (ty, object) = match name.split_first()? {
        (0, rest) => (rest.get(size_of::<Tag>()..)?, meta::decode(value).ok()?),
        _ => (name.split(|byte| *byte == 0).next()?, upgrade::key_record::<Created, Earlier>(value).ok()?.0.object),
    };
    Some((str::from_utf8(ty).ok()?.parse().ok()?, object))
}

/// The time that a key ends with, given the `name` of its record.
pub(super) fn time_in_name(name: &[u8]) -> Option<u64> {
    time_in(str::from_utf8(name).ok()?)
}

/// Has the key whose record has this `name` stand for the object with this `first` change.
pub(super) fn move_key(store: &mut Store, space: SpaceId, name: &[u8], first: &Change) -> Result<()> {
    let record = store.meta(&Table::Keys.key(space, name))?.unwrap_or_default();
    let Ok((created, earlier)) = upgrade::key_record::<Created, Earlier>(&record) else { return Ok(()) };
    let created = Created { object: first.tree(), change: first.id(), ..created };
    Table::Keys.put(store, space, name, &(created, earlier.unwrap_or(NONE_EARLIER)))
}

/// What became of a write under a key.
#[derive(Debug)]
pub enum Keyed {
    /// It has made these changes.
    New(Vec<Written>),
    /// It is known to have been made before, and has written nothing. This change has started its last object.
    Repeated(Written),
}

impl Local {
    pub fn write_keyed(
        &mut self,
        core: &mut Core,
        key: &WriteKey,
        long: Option<LongWrite>,
        mut edits: Vec<Edit>,
        time_ms: u64,
    ) -> Result<(Commit, Keyed)> {
        core.stager.sign(self.id, &mut edits, time_ms)?;
        let last = edits.last().and_then(|edit| edit.content.signed.as_ref()).map(|signed| &signed.record);
        let is_keyed = |record: &&Record| record.nonce.is_some_and(|nonce| nonce.starts_with(&key.by_value.tag));
        let Some(Record { ty: period, change, .. }) = last.filter(is_keyed) else {
            return Err(Error::Invalid("the key was made for other writes".into()));
        };
        // A key outlasts the period that it was first used in.
        let ty = &period.plain();
        // No type's name has a zero byte.
        let name = [ty.as_str().as_bytes(), &[0], key.text.as_bytes()].concat();
        let new = Created::by(change, key);
        let tagged = || self.tagged_with(core, ty, key, new.object);
        let first = match self.created_with(core, &name)? {
            Some((old, earlier)) if old.is_repeated_by(earlier, &new, key) => {
                let is_refused = self.refused.changes.contains_key(&old.change);
                // If this folder is from a copy, the same write may be saved with other changes: made before, or since.
                let saved = match is_refused || self.is_discarded(core, old.change)? {
                    true => self.saved_first(core, ty, old.object)?.map_or_else(tagged, |first| Ok(Some(first)))?,
                    false => Some((old.object, old.change)),
                };
                // A discarded write is made again, if that gives the same object.
                saved.or((is_refused || old.object != new.object).then_some((old.object, old.change)))
            }
            // The key may have served this write before its record was lost, and another one since.
            Some((old, _)) => Some(tagged()?.ok_or(Error::KeyReused(old.object))?),
            None => tagged()?,
        };
        match first {
            Some((_, change)) if self.refused.changes.contains_key(&change) => {
                Err(Error::KeyRefused(change, self.refused.changes[&change].refusal(&core.store)))
            }
            // The first write may still be waiting for its fsync.
            Some((object, change)) => {
                core.check_disk()?;
                if let Some((period, _)) = self.locate_in(core, ty, object)? {
                    self.check_not_erased(core, &period, object)?;
                }
                // The cluster shows no object without its first change. Once that is no head, nothing else here tells
                // an application that waits for it.
                if !self.outbox.seqs.contains_key(&change)
                    && self.locate(core, object)?.1.is_some_and(|stub| !stub.is_present())
                {
                    core.lately_saved.add(self.id, object, change);
                }
                Ok((core.hurry(), Keyed::Repeated(Written { object, change, parents: Heads::one(object.as_change()) })))
            }
            None => {
                self.check_unknown_key(core, key, period, new.object)?;
                let space = self.id;
                let keep_key = |store: &mut _| Table::Keys.put(store, space, &name, &(&new, key.by_value.earlier));
                let (commit, written) = match long {
                    Some(long) => self.finish_write_with(core, long, edits, time_ms, keep_key)?,
                    None => self.write_with(core, edits, time_ms, Binder::default(), keep_key)?,
                };
                Ok((commit, Keyed::New(written)))
            }
        }
    }

    /// Under retention a key's record goes with its object. Fails if a write that would start `object` in `period` is, or
    /// may be, a repeat all the same. Its other changes would be twins, and have no effect.
    fn check_unknown_key(&self, core: &Core, key: &WriteKey, period: &TypeName, object: TreeId) -> Result<()> {
        let (ty, retention) = (period.plain(), self.trees.members().retention(period));
        let Some(first_ms) = key.time_ms().or(key.twin_ms).filter(|_| retention.has_periods()) else { return Ok(()) };
        if self.locate_in(core, &ty, object)?.is_some() {
            return Ok(());
        }
        if retention.cutoff_ms().is_some_and(|cutoff_ms| first_ms <= cutoff_ms) {
            let what =
                if key.time_ms().is_some() { "the time in the key" } else { "this batch's first use of the key" };
            return Err(Error::Invalid(format!(
                "{what} is older than the type {ty:?} is kept; a new write needs a new key"
            )));
        }
        let is_same_period =
            retention.rule().is_some_and(|rule| rule.period_end_ms(first_ms) == period.period_end_ms());
        if key.time_ms().is_some() || is_same_period {
            return Ok(());
        }
        Err(Error::NotHeld("the key has made this batch before, and its object has expired or has yet to arrive"))
    }

    /// A write that was refused and then discarded has left no object, and its key is free again.
    fn created_with(&self, core: &Core, name: &[u8]) -> Result<Option<(Created, Option<Earlier>)>> {
        let Some(record) = core.store.meta(&Table::Keys.key(self.id, name))? else { return Ok(None) };
        let (created, earlier) = upgrade::key_record::<Created, Earlier>(&record)?;
        if self.refused.changes.contains_key(&created.change) {
            return Ok(Some((created, earlier)));
        }
        let is_dropped = self.is_discarded(core, created.change)?;
        match self.locate(core, created.object) {
            Ok(_) => Ok(Some((created, earlier))),
            Err(Error::NotFound(_)) => Ok(None),
            // Otherwise damage may have taken a saved object from the index, and only a sync can tell.
            Err(Error::NotHeld(_)) if is_dropped => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn is_discarded(&self, core: &Core, change: ChangeId) -> Result<bool> {
        Ok(core.store.meta(&Table::Discarded.key(self.id, &change.0))?.is_some())
    }

    /// An object that has come from the cluster, and its first change, if that is held.
    fn saved_first(&self, core: &Core, ty: &TypeName, object: TreeId) -> Result<Option<(TreeId, ChangeId)>> {
        let Some((period, Some(stub))) = undamaged(self.locate_in(core, ty, object))?.flatten() else {
            return Ok(None);
        };
        Ok(self.first_change(core, &period, object, Some(&stub))?.map(|first| (object, first)))
    }

    /// Notes the tag of an own object that comes from the cluster, and not from the outbox.
    pub fn note_if_keyed(&self, core: &mut Core, object: TreeId, root: &Root) -> Result<()> {
        match tag_of(&root.nonce) {
            Some(tag) if root.author == core.config.key.id() && !self.outbox.trees.contains_key(&object) => {
                Table::Keys.put(&mut core.store, self.id, &name_of_tag(&root.ty.plain(), tag), &object)
            }
            _ => Ok(()),
        }
    }

    /// The object that has come back with one of the key's tags, and its first change. If it is the one that the write
    /// `makes` and its content is not here, it counts as unknown, since a repeat does no harm.
    fn tagged_with(
        &self,
        core: &Core,
        ty: &TypeName,
        key: &WriteKey,
        makes: TreeId,
    ) -> Result<Option<(TreeId, ChangeId)>> {
        for fingerprint in [&key.by_value, &key.by_bytes] {
            let Some(object) = self.noted_under(core, ty, fingerprint)? else { continue };
            let (period, stub) = match self.locate(core, object) {
                // A restored cluster has lost it.
                Err(Error::NotFound(_)) => continue,
                located => located?,
            };
            self.check_not_erased(core, &period, object)?;
            return match self.first_change(core, &period, object, stub.as_ref())? {
                Some(first) => Ok(Some((object, first))),
                None if object == makes => Ok(None),
                None => Err(Error::NotHeld("the key has created an object whose content is not here")),
            };
        }
        Ok(None)
    }

    /// The object that is noted under a batch's tag. A last write alone stands for its batch.
    fn noted_under(&self, core: &Core, ty: &TypeName, batch: &Fingerprint) -> Result<Option<TreeId>> {
        let name = Table::Keys.key(self.id, &name_of_tag(ty, &batch.tag));
        let (mut record, type_at) = (core.store.meta(&name)?, name.len() - ty.as_str().len());
        if record.is_none() && batch.earlier == NONE_EARLIER {
            let start = &name[..type_at - batch.tag.len() + LAST_WRITE_BYTES];
            let batches = core.store.scan_meta(start, start).collect::<Result<Vec<_>, _>>()?;
            record = batches.into_iter().find(|(it, _)| it.get(type_at..) == name.get(type_at..)).map(|(_, it)| it);
        }
        record.map(|record| meta::decode(&record)).transpose()
    }
}
