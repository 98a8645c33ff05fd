//! Creating by key, so that an application which was cut off can repeat a write without making a second object.
//!
//! The key is stored in the write's own commit, and never leaves the device. Where that record is lost with the folder,
//! the object is known by its [tag](crate::write_key) once it has come back. Until then, a folder that is a copy
//! cannot tell a new key from a repeated one.

use instep_model::{Change, ChangeId, Heads, Kind, PayloadHash, Root, SpaceId, TreeId, TypeName};
use serde::{Deserialize, Serialize};

use super::{Edit, Target, Written, batches::Binder};
use crate::{
    Commit, Content, Error, LongWrite, Now, Replica, Result, WriteKey,
    core::Core,
    meta::{self, Table},
    replay::Replay,
    space::Space,
    write_key::{Earlier, LAST_WRITE_BYTES, NONE_EARLIER, Tag, tag_of},
};

/// What a key has created. The hash of its batch's earlier writes is stored after it, but was not up to 0.7.0.
#[derive(Serialize, Deserialize)]
struct Created {
    object: TreeId,
    change: ChangeId,
    kind: StoredKind,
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
    fn by(change: &Change) -> Self {
        let kind = match change.kind {
            Kind::Patch => StoredKind::Patch,
            Kind::Opaque | Kind::Extension => StoredKind::Opaque,
            Kind::Tombstone => StoredKind::Tombstone,
        };
        Self { object: change.tree(), change: change.id(), kind, payload: change.payload.hash() }
    }

    /// A tombstone and empty bytes have the same payload, so the kind counts too.
    fn is_repeated_by(&self, new: &Self) -> bool {
        let is_same_kind = self.kind == new.kind || self.kind == StoredKind::NoPatch && new.kind != StoredKind::Patch;
        is_same_kind && self.payload == new.payload
    }
}

/// The name of a tag among the keys. No type's name is empty.
fn name_of_tag(ty: &TypeName, tag: &Tag) -> Vec<u8> {
    [&[0][..], tag, ty.as_str().as_bytes()].concat()
}

/// What became of a write under a key.
enum Keyed {
    New(Vec<Written>),
    Repeated(Written),
}

impl Replica {
    /// [`Replica::write`], or [`Replica::finish_write`] of `long`, under a `key`. The last edit starts an object.
    /// If the same write has been made under that key, it writes nothing and gives `None`.
    pub fn write_keyed(
        &mut self,
        space: SpaceId,
        key: &WriteKey,
        (long, edits): (Option<LongWrite>, Vec<Edit>),
        time_ms: u64,
        now: Now,
    ) -> Result<(Commit, Option<Vec<Written>>)> {
        let (space, core) = self.enter(space, now)?;
        let (commit, keyed) = space.write_keyed(core, key, long, edits, time_ms)?;
        Ok((commit, if let Keyed::New(written) = keyed { Some(written) } else { None }))
    }
}

impl Space {
    pub fn create_keyed(&mut self, core: &mut Core, key: &str, edit: Edit, time_ms: u64) -> Result<(Commit, Written)> {
        Ok(match self.write_keyed(core, &WriteKey::new(key)?, None, vec![edit], time_ms)? {
            (commit, Keyed::New(mut written)) => (commit, written.remove(0)),
            (commit, Keyed::Repeated(written)) => (commit, written),
        })
    }

    fn write_keyed(
        &mut self,
        core: &mut Core,
        key: &WriteKey,
        long: Option<LongWrite>,
        mut edits: Vec<Edit>,
        time_ms: u64,
    ) -> Result<(Commit, Keyed)> {
        edits.last_mut().into_iter().for_each(|last| core.stager.tag(key, &mut last.content));
        core.stager.sign(self.id, &mut edits, time_ms)?;
        let Some(Edit { target: Target::Create(ty), content: Content { signed: Some(signed), tag: Some(tag), .. } }) =
            edits.last()
        else {
            return Err(Error::Invalid("only a new object takes a key".into()));
        };
        // No type's name has a zero byte.
        let (name, change) = ([ty.as_str().as_bytes(), &[0], key.text.as_bytes()].concat(), &signed.record.change);
        let (space, new) = (self.id, Created::by(change));
        // The last write alone may stand for its batch: nothing is left out then, and it gives that object's id.
        let is_same_batch =
            |old: Option<Earlier>| key.earlier == NONE_EARLIER || old.is_none_or(|it| it == key.earlier);
        let first = match self.created_with(core, &name)? {
            Some((old, earlier)) if old.is_repeated_by(&new) && is_same_batch(earlier) => {
                // If this folder is from a copy, the refused write may have been discarded and made again since.
                let is_refused = self.refused.changes.contains_key(&old.change);
                let again = if is_refused { self.tagged_with(core, ty, key, tag)? } else { None };
                again.or(Some((old.object, old.change)))
            }
            // It may have been corrected, too.
            Some((old, _)) if self.refused.changes.contains_key(&old.change) => {
                Some(self.tagged_with(core, ty, key, tag)?.ok_or(Error::KeyReused(old.object))?)
            }
            Some((old, _)) => return Err(Error::KeyReused(old.object)),
            None => self.tagged_with(core, ty, key, tag)?,
        };
        match first {
            Some((_, change)) if self.refused.changes.contains_key(&change) => {
                Err(Error::KeyRefused(change, self.refused.changes[&change].refusal(&core.store)))
            }
            // The first write may still be waiting for its fsync.
            Some((object, change)) => {
                core.check_disk()?;
                // The cluster shows no object without its first change. Once that is no head, nothing else here tells
                // an application that waits for it.
                if !self.outbox.seqs.contains_key(&change)
                    && self.locate(core, object)?.1.is_some_and(|stub| !stub.is_present())
                {
                    core.lately_saved.add(self.id, object, change);
                }
                Ok((core.hurry(), Keyed::Repeated(Written { object, change, parents: Heads::one(object.as_change()) })))
            }
            None if self.keys_born.is_some() && self.keys_born != core.born => {
                Err(Error::NotHeld("this device's folder is a copy, so it has to sync before it takes a new key"))
            }
            None => {
                let keep_key = |store: &mut _| Table::Keys.put(store, space, &name, &(&new, key.earlier));
                let (commit, written) = match long {
                    Some(long) => self.finish_write_with(core, long, edits, time_ms, keep_key)?,
                    None => self.write_with(core, edits, time_ms, Binder::default(), keep_key)?,
                };
                self.unconfirmed.last_mut().into_iter().for_each(|write| write.key = Some(name.clone()));
                Ok((commit, Keyed::New(written)))
            }
        }
    }

    /// A write that was refused and then discarded has left no object, and its key is free again.
    fn created_with(&self, core: &Core, name: &[u8]) -> Result<Option<(Created, Option<Earlier>)>> {
        let Some(record) = core.store.meta(&Table::Keys.key(self.id, name))? else { return Ok(None) };
        let whole = meta::decode::<(Created, Earlier)>(&record).map(|(created, earlier)| (created, Some(earlier)));
        let (created, earlier) = whole.or_else(|_| meta::decode(&record).map(|created| (created, None)))?;
        if self.refused.changes.contains_key(&created.change) {
            return Ok(Some((created, earlier)));
        }
        let is_dropped = core.store.meta(&Table::Discarded.key(self.id, &created.change.0))?.is_some();
        match self.locate(core, created.object) {
            Ok(_) => Ok(Some((created, earlier))),
            Err(Error::NotFound(_)) => Ok(None),
            // Otherwise damage may have taken a saved object from the index, and only a sync can tell.
            Err(Error::NotHeld(_)) if is_dropped => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Notes that all objects have come back which were made after this folder was copied, if it was.
    pub fn note_keys_known(&mut self, core: &mut Core) -> Result<()> {
        if std::mem::replace(&mut self.keys_born, core.born) != core.born {
            Table::Born.put(&mut core.store, self.id, &[], &core.born)?;
        }
        Ok(())
    }

    /// Notes the tag of an own object that comes from the cluster, and not from the outbox.
    pub fn note_if_keyed(&self, core: &mut Core, object: TreeId, root: &Root) -> Result<()> {
        match tag_of(&root.nonce) {
            Some(tag) if root.author == core.config.key.id() && !self.outbox.trees.contains_key(&object) => {
                Table::Keys.put(&mut core.store, self.id, &name_of_tag(&root.ty, tag), &object)
            }
            _ => Ok(()),
        }
    }

    /// The object that has come back with this tag, and its first change. A last write alone stands for its batch.
    fn tagged_with(&self, core: &Core, ty: &TypeName, key: &WriteKey, tag: &Tag) -> Result<Option<(TreeId, ChangeId)>> {
        let name = Table::Keys.key(self.id, &name_of_tag(ty, tag));
        let (mut record, type_at) = (core.store.meta(&name)?, name.len() - ty.as_str().len());
        if record.is_none() && key.earlier == NONE_EARLIER {
            let start = &name[..type_at - tag.len() + LAST_WRITE_BYTES];
            let batches = core.store.scan_meta(start, start).collect::<Result<Vec<_>, _>>()?;
            record = batches.into_iter().find(|(it, _)| it.get(type_at..) == name.get(type_at..)).map(|(_, it)| it);
        }
        let Some(object) = record.map(|record| meta::decode(&record)).transpose()? else { return Ok(None) };
        let stub = match self.locate(core, object) {
            // A restored cluster has lost it.
            Err(Error::NotFound(_)) => return Ok(None),
            located => located?.1,
        };
        let held = self.entry(ty.clone(), object, stub.clone()).held_heads;
        let first = Replay::new(self, core, ty, object, stub.as_ref(), &held)?.order().first().copied();
        Ok(Some((object, first.ok_or(Error::NotHeld("the key has created an object whose content is not here"))?)))
    }
}
