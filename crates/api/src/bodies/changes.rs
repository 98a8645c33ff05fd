//! An object's history, and the feeds of changed objects.

use instep_device as device;
use instep_device::State;
use instep_model::{ChangeId, DeviceId, Heads, Kind, SpaceId, TreeId, TypeName};
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use super::{Id, StateName};
use crate::JsonText;

/// One step of an object's history.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Change {
    /// The change. The root has the object's id.
    #[schema(value_type = Id)]
    pub id: ChangeId,
    /// The changes that it follows.
    #[schema(value_type = Vec<Id>)]
    pub parents: Heads,
    /// The device that signed it.
    #[schema(value_type = Id)]
    pub author: DeviceId,
    /// Its payload's length.
    pub size: u64,
    /// `root`, `patch`, `opaque` or `tombstone`.
    pub kind: String,
    /// Milliseconds since 1970 on the author's clock. It decides nothing.
    pub time_ms: u64,
    /// False while it waits on this device to be saved.
    pub saved: bool,
    /// Only in a change of a keyed write. One with the same as an earlier change is a repeat, and has no effect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operation: Option<String>,
}

impl From<device::ChangeInfo> for Change {
    fn from(change: device::ChangeInfo) -> Self {
        let kind = match change.kind {
            None => "root",
            Some(Kind::Patch) => "patch",
            Some(Kind::Opaque) => "opaque",
            Some(Kind::Tombstone) => "tombstone",
            Some(Kind::Extension) => "extension",
        };
        let device::ChangeInfo { id, parents, author, size, time_ms, saved, operation, .. } = change;
        let operation = operation.map(|operation| operation.to_string());
        Self { id, parents, author, size, kind: kind.into(), time_ms, saved, operation }
    }
}

/// A page of history: the root first, and parents before children.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Changes {
    /// The changes.
    pub changes: Vec<Change>,
    /// The next `after`, or null at the end.
    #[schema(value_type = Option<Id>)]
    pub next: Option<ChangeId>,
}

/// An object that has changed, as it is now.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Changed {
    /// The object.
    #[schema(value_type = Id)]
    pub id: TreeId,
    /// Its type.
    #[serde(rename = "type")]
    #[schema(value_type = String)]
    pub ty: TypeName,
    /// Its current heads; empty if it no longer exists. If it is pending, it is listed again when its content arrives.
    #[schema(value_type = Vec<Id>)]
    pub heads: Heads,
    /// Whether a tombstone is held, or it is erased.
    pub deleted: bool,
    /// Whether an admin has erased it, so that whatever was copied from it should go too. It is there only if true.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub erased: bool,
    /// Whether the device no longer keeps it: it was narrowed away or unpinned, or its creation was refused.
    pub gone: bool,
}

impl From<device::Changed> for Changed {
    fn from(device::Changed { id, ty, heads, deleted, erased, gone, .. }: device::Changed) -> Self {
        Self { id, ty, heads, deleted, erased, gone }
    }
}

/// An object of any space that has changed, as it is now.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ChangedInSpace {
    /// Its space.
    #[schema(value_type = Id)]
    pub space: SpaceId,
    /// Its id, type and heads, and whether it is deleted or gone.
    #[serde(flatten)]
    pub changed: Changed,
    /// With `with=value`, unless it is gone or erased. A `pending` object has an older value or none, and is listed again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<StateName>, nullable = false)]
    pub state: Option<State>,
    /// Likewise, if it is a named object.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub name: Option<String>,
    /// Likewise: the merged JSON, or null.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "even_null")]
    #[schema(value_type = Option<Value>)]
    pub value: Option<JsonText>,
}

fn even_null<'de, D: Deserializer<'de>>(input: D) -> Result<Option<JsonText>, D::Error> {
    JsonText::deserialize(input).map(Some)
}

/// A page of the changed objects of all spaces.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ChangedInSpaces {
    /// The spaces that the device has left, whose objects are all gone. Apply these first: a space can be joined again.
    #[schema(value_type = Vec<Id>)]
    pub left: Vec<SpaceId>,
    /// The objects.
    pub objects: Vec<ChangedInSpace>,
    /// Whether the page has ended because it was full.
    pub more: bool,
    /// The next `after`. It is always given.
    pub next: String,
}

/// A page of changed objects.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ChangedObjects {
    /// The objects.
    pub objects: Vec<Changed>,
    /// The next `after`. It is always given.
    pub next: String,
}
