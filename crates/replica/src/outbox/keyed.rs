//! Creating by key, so that an application which was cut off can repeat a write without making a second object.
//!
//! The key is stored in the write's own commit, and never leaves the device.

use instep_model::{Change, ChangeId, Heads, Kind, PayloadHash, SpaceId, TreeId};
use serde::{Deserialize, Serialize};

use super::{Edit, Target, Written, batches::Binder};
use crate::{
    Commit, Error, LongWrite, Now, Replica, Result,
    core::Core,
    meta::{self, Table},
    space::Space,
};

const KEY_BYTES: usize = 256;

/// What a key has created.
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
            Kind::Opaque => StoredKind::Opaque,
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

/// What became of a write under a key.
enum Keyed {
    New(Vec<Written>),
    Repeated(Written),
}

impl Replica {
    /// [`Replica::write`], or [`Replica::finish_write`] of `long`, under the `key` of the last edit, which starts an
    /// object. If that key has been used, it writes nothing and gives `None`.
    pub fn write_keyed(
        &mut self,
        space: SpaceId,
        key: &str,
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
        Ok(match self.write_keyed(core, key, None, vec![edit], time_ms)? {
            (commit, Keyed::New(mut written)) => (commit, written.remove(0)),
            (commit, Keyed::Repeated(written)) => (commit, written),
        })
    }

    fn write_keyed(
        &mut self,
        core: &mut Core,
        key: &str,
        long: Option<LongWrite>,
        mut edits: Vec<Edit>,
        time_ms: u64,
    ) -> Result<(Commit, Keyed)> {
        if !(1..=KEY_BYTES).contains(&key.len()) {
            return Err(Error::Invalid(format!("a key has 1 to {KEY_BYTES} bytes")));
        }
        core.stager.sign(self.id, &mut edits, time_ms)?;
        let Some((Target::Create(ty), Some(signed))) = edits.last().map(|edit| (&edit.target, &edit.content.signed))
        else {
            return Err(Error::Invalid("only a new object takes a key".into()));
        };
        // No type's name has a zero byte.
        let (name, change) = ([ty.as_str().as_bytes(), &[0], key.as_bytes()].concat(), &signed.record.change);
        let (space, new) = (self.id, Created::by(change));
        match self.created_with(core, &name)? {
            Some(old) if !old.is_repeated_by(&new) => Err(Error::KeyReused(old.object)),
            Some(Created { change, .. }) if self.refused.changes.contains_key(&change) => {
                Err(Error::KeyRefused(change, self.refused.changes[&change].reason.text()))
            }
            // The first write may still be waiting for its fsync.
            Some(Created { object, change, .. }) => {
                core.check_disk()?;
                // The cluster shows no object without its first change. Once that is no head, nothing else here tells
                // an application that waits for it.
                if !self.outbox.seqs.contains_key(&change)
                    && self.locate(core, object)?.1.is_some_and(|stub| !stub.is_present())
                {
                    core.lately_saved.add(change);
                }
                Ok((core.hurry(), Keyed::Repeated(Written { object, change, parents: Heads::one(object.as_change()) })))
            }
            None => {
                let keep_key = |store: &mut _| Table::Keys.put(store, space, &name, &new);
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
    fn created_with(&self, core: &Core, name: &[u8]) -> Result<Option<Created>> {
        let Some(record) = core.store.meta(&Table::Keys.key(self.id, name))? else { return Ok(None) };
        let created: Created = meta::decode(&record)?;
        if self.refused.changes.contains_key(&created.change) {
            return Ok(Some(created));
        }
        let is_dropped = core.store.meta(&Table::Discarded.key(self.id, &created.change.0))?.is_some();
        match self.locate(core, created.object) {
            Ok(_) => Ok(Some(created)),
            Err(Error::NotFound(_)) => Ok(None),
            // Otherwise damage may have taken a saved object from the index, and only a sync can tell.
            Err(Error::NotHeld(_)) if is_dropped => Ok(None),
            Err(error) => Err(error),
        }
    }
}
