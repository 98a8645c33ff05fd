//! Writes, and what has become of them.

use instep_model::{ChangeId, Heads, TreeId, TypeName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Base64, Id, Status, Type};
use crate::JsonText;

/// A write that waits to be saved.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Unsaved {
    /// The change.
    #[schema(value_type = Id)]
    pub id: ChangeId,
    /// Its object.
    #[schema(value_type = Id)]
    pub object: TreeId,
    /// The object's type.
    #[serde(rename = "type")]
    #[schema(value_type = String)]
    pub ty: TypeName,
}

/// A page of unsaved changes, in the order of writing.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct UnsavedChanges {
    /// The changes.
    pub changes: Vec<Unsaved>,
    /// The next `after`, or null at the end.
    pub next: Option<String>,
}

/// A local write that the cluster refused. Its payload stays readable.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Refusal {
    /// The change.
    #[schema(value_type = Id)]
    pub id: ChangeId,
    /// Its object.
    #[schema(value_type = Id)]
    pub object: TreeId,
    /// The object's type.
    #[serde(rename = "type")]
    #[schema(value_type = Type)]
    pub ty: String,
    /// The changes that it follows.
    #[schema(value_type = Vec<Id>)]
    pub parents: Heads,
    /// When it was written, in milliseconds since 1970 on this device's clock.
    pub time_ms: u64,
    /// Why it was refused.
    pub reason: String,
    /// If false, no node has it, and only a retry can save it. If true, a node may have taken an earlier offer: should it
    /// turn up saved, it leaves the list and is reported as saved.
    pub in_doubt: bool,
}

impl From<instep_device::RefusedChange> for Refusal {
    fn from(refused: instep_device::RefusedChange) -> Self {
        let instep_device::RefusedChange { id, object, ty, parents, time_ms, reason, in_doubt } = refused;
        Self { id, object, ty: ty.to_string(), parents, time_ms, reason, in_doubt }
    }
}

/// What a sync has come to.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Synced {
    /// The status at its end.
    #[serde(flatten)]
    pub status: Status,
    /// The first 1,000 of the device's changes that the cluster has refused, during this sync or earlier, and that have not
    /// been retried or discarded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub refusals: Vec<Refusal>,
}

/// A page of refused changes.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Refusals {
    /// The changes.
    pub changes: Vec<Refusal>,
    /// The next `after`, or null at the end.
    #[schema(value_type = Option<Id>)]
    pub next: Option<ChangeId>,
}

/// A write that is fsynced on this device.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Written {
    /// The object.
    #[schema(value_type = Id)]
    pub id: TreeId,
    /// The change.
    #[schema(value_type = Id)]
    pub change: ChangeId,
    /// Whether two nodes are known to have it too.
    pub saved: bool,
    /// After a put: the fields that its row names, null ones included, in which edits keep the object from having the row's
    /// values. Each is a JSON pointer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overridden: Vec<String>,
}

impl From<&instep_device::Written> for Written {
    fn from(written: &instep_device::Written) -> Self {
        Self { id: written.id, change: written.change, saved: false, overridden: Vec::new() }
    }
}

/// One write of a batch. Give `type` or `object`, and `patch`, `bytes` or both, which are written in that order.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchWrite {
    /// Start an object of this type.
    #[serde(rename = "type", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Type>)]
    pub ty: Option<String>,
    /// Put `patch`, a JSON object, under this name. Each write of the batch then has a name, and the same type.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(min_length = 1, max_length = 256)]
    pub name: Option<String>,
    /// Change this object, on top of its held heads.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Id>)]
    pub object: Option<TreeId>,
    /// The heads of `object` that an editor showed, to follow in place of the held ones. There may be any number.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Id>>)]
    pub parents: Option<Heads>,
    /// A JSON merge patch.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Value>)]
    pub patch: Option<JsonText>,
    /// Opaque bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes: Option<Base64>,
}

/// Writes that the device makes, and the cluster saves, together or not at all.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Batch {
    /// The writes.
    #[schema(max_items = 10_000)]
    #[serde(deserialize_with = "crate::bounded::list::<_, _, { crate::limits::BATCH_WRITES + 1 }>")]
    pub writes: Vec<BatchWrite>,
}

/// What one write of a batch has come to.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct WrittenInBatch {
    /// The object.
    #[schema(value_type = Id)]
    pub id: TreeId,
    /// The write's last change.
    #[schema(value_type = Id)]
    pub change: ChangeId,
    /// Whether two nodes are known to have it too.
    pub saved: bool,
    /// The write has a `name`, and has written nothing. `change` is then an earlier one, which is not saved with this batch.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unchanged: bool,
    /// After a put: the fields that its row names, null ones included, in which edits keep the object from having the row's
    /// values. Each is a JSON pointer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overridden: Vec<String>,
}

/// What a batch wrote.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct BatchWritten {
    /// The last change of each write, in order.
    pub writes: Vec<WrittenInBatch>,
    /// The indexes of the writes with a `name` that were not made, because the row has changed and its object is deleted.
    /// After a wait, also those of the writes that an erasure has dropped.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub passed_over: Vec<usize>,
}
