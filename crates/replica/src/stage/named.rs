//! Putting a *row* under a name: the JSON object that some other system has for it now.
//!
//! A put writes only what differs from the earlier puts, and not from the object's value. So a row that is put again undoes
//! no edit that was made since.

use std::{collections::HashSet, num::NonZeroU64};

use bytes::Bytes;
use instep_model::{
    DeviceId, Heads, Json, Kind, Mark, Name, OperationId, Root, SpaceId, TreeId, TypeName, limits::PATCH_BYTES,
    merge_patch, parse_patch, patch_between,
};

use super::{
    row_text::patch_of_row,
    write_key::{Derived, OF_AN_EDIT, Staged},
};
use crate::{ChangeInfo, Content, Edit, Error, Result, Stager, Target, Written};

/// What the held puts of a named object have come to.
#[derive(Debug, Default)]
pub struct Puts {
    pub(super) row: Json,
    /// Of those that are not first changes.
    operations: HashSet<OperationId>,
    /// The put to wait for: of those that have an effect, the last that is unsaved, or else the last.
    last: Option<Written>,
    /// The last patch that waits to be saved, be it a put or an edit.
    last_unsaved_patch: Option<Written>,
    /// Who has made the puts that give `row`: the first puts, or else the last later one and its twins.
    authors: HashSet<DeviceId>,
    pub(super) is_deleted: bool,
    /// Whether the object has any patch that is no put.
    pub(super) are_edited: bool,
    heads: Heads,
}

/// What it takes to put a row.
#[derive(Debug)]
pub enum Put {
    /// This write.
    Write(Staged),
    /// Nothing, since the puts so far give the same row. Once this one is saved, all are. See
    /// [`Replica::write_puts`](crate::Replica::write_puts).
    Same(Written),
    /// It cannot be done, since the row differs and the object is deleted. This is the last put.
    Deleted(Written),
}

impl Puts {
    /// Goes through an object's held `history`, without its root. `read` gives a payload that the history leaves out.
    pub fn of<E>(
        object: TreeId,
        history: &[ChangeInfo],
        mut read: impl FnMut(&ChangeInfo) -> Result<Bytes, E>,
    ) -> Result<Self, E> {
        let mut puts = Self::default();
        let (mut last_operation, mut last_unsaved) = (None, None);
        for change in history {
            puts.heads.replace(&change.parents, change.id);
            puts.is_deleted |= change.kind == Some(Kind::Tombstone);
            let written = || Written { object, change: change.id, parents: change.parents.clone() };
            if change.kind == Some(Kind::Patch) && !change.saved {
                puts.last_unsaved_patch = Some(written());
            }
            let operation = match (change.kind, &change.mark) {
                (Some(Kind::Patch), Some(Mark::Name(_))) => None,
                (Some(Kind::Patch), Some(Mark::Put(operation))) => Some(*operation),
                (kind, _) => {
                    puts.are_edited |= kind == Some(Kind::Patch);
                    continue;
                }
            };
            let has_effect = operation.is_none_or(|operation| puts.operations.insert(operation));
            if has_effect {
                let bytes = change.inline.clone().map_or_else(|| read(change), Ok)?;
                if let Ok(patch) = parse_patch(&bytes) {
                    merge_patch(&mut puts.row, patch);
                }
                if operation.is_some() {
                    puts.authors.clear();
                }
                if !change.saved {
                    last_unsaved = Some(written());
                }
                last_operation = operation;
                puts.last = Some(written());
            }
            if operation == last_operation {
                puts.authors.insert(change.author);
            }
        }
        puts.last = last_unsaved.or(puts.last);
        Ok(puts)
    }

    /// The heads of the history that they are in.
    pub fn heads(&self) -> &Heads {
        &self.heads
    }

    /// Has a put that writes nothing give the last unsaved edit, if that may be what gives the object the row's values.
    pub fn wait_for_edits(&mut self) {
        if self.last.is_some() && self.last_unsaved_patch.is_some() {
            self.last = self.last_unsaved_patch.take();
        }
    }

    /// Whether the row that they come to is one that only other devices than this have put.
    pub fn are_by_others_than(&self, device: &DeviceId) -> bool {
        self.last.is_some() && !self.authors.contains(device)
    }

    /// Devices that take the same step from the same puts make twins, so that the later one undoes no edit either. The count
    /// tells a row that comes back from its first time.
    fn operation_to(&self, row: &Json) -> OperationId {
        let mut hasher = blake3::Hasher::new_derive_key("instep: the operation of a put");
        hasher.update(&(self.operations.len() as u64).to_le_bytes());
        let mut bytes = [0; 8];
        hasher.update(&self.row.value_hash().0).update(&row.value_hash().0).finalize_xof().fill(&mut bytes);
        let id: NonZeroU64 = OF_AN_EDIT | u64::from_le_bytes(bytes) >> 2;
        OperationId(id)
    }
}

/// What a caller has `given`, without its null fields.
pub(super) fn row_of(given: Json) -> Result<Json> {
    if !given.is_object() {
        return Err(Error::Invalid("what is put under a name must be a JSON object".into()));
    }
    let mut row = Json::Null;
    merge_patch(&mut row, given);
    Ok(row)
}

/// The patch that starts an object with `row`. It keeps the row's `text`, unless that would be too long or mean something else.
fn first_patch(text: &[u8], row: &Json) -> Bytes {
    let patch = patch_of_row(text.trim_ascii());
    let mut value = Json::Null;
    merge_patch(&mut value, parse_patch(&patch).unwrap_or_default());
    if value == *row && patch.len() as u64 <= PATCH_BYTES { patch.into() } else { row.to_string().into() }
}

impl Stager {
    /// Prepares the put of a row, the `text` of a JSON object, after the `earlier` ones that are held. A field that is null counts as absent.
    pub fn put(&self, (space, ty, name): (SpaceId, &TypeName, &Name), text: &[u8], earlier: Puts) -> Result<Put> {
        let row = row_of(parse_patch(text)?)?;
        let root = Root::named(space, ty.clone(), name);
        let (target, patch, mark) = match (earlier.last.clone(), patch_between(&earlier.row, &row)) {
            (Some(last), None) => return Ok(Put::Same(last)),
            (Some(last), Some(_)) if earlier.is_deleted => return Ok(Put::Deleted(last)),
            (Some(_), Some(patch)) => {
                let mark = Mark::Put(earlier.operation_to(&row));
                (Target::Append { object: root.id(), parents: Some(earlier.heads) }, patch.to_string().into(), mark)
            }
            (None, _) => (Target::Create(root.ty), first_patch(text, &row), Mark::Name(name.clone())),
        };
        let mut content = self.patch(self.padded(ty, patch))?;
        content.derived = Some(Derived { mark, nonce: root.nonce, time_ms: None });
        Ok(Put::Write(Staged { target, contents: vec![content] }))
    }

    /// Prepares the [empty put](Mark::is_of_empty_put) of the row of these `heads`. Write it with the time of that put.
    ///
    /// It does not count among the object's puts, so importers go on making twins whether or not they have seen it.
    pub(crate) fn empty_put(&self, object: TreeId, heads: Heads, time_ms: u64) -> Edit {
        let mut hasher = blake3::Hasher::new_derive_key("instep: the operation of an empty put");
        let mut bytes = [0; 8];
        hasher.update(&self.key.id().0).update(&time_ms.to_le_bytes()).finalize_xof().fill(&mut bytes);
        let mark = Mark::Operation(OperationId::of_empty_put(u64::from_le_bytes(bytes)));
        let derived = Some(Derived { mark, nonce: Default::default(), time_ms: None });
        Edit {
            target: Target::Append { object, parents: Some(heads) },
            content: Content { derived, ..Content::join() },
        }
    }
}
