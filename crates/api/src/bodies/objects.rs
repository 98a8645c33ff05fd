//! Objects, their conflicts, and lists of them.

use instep_device as device;
use instep_device::State;
use instep_model::{ChangeId, DeviceId, Heads, Origin, TreeId, TypeName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Base64, Descent, Id, StateName};
use crate::JsonText;

/// An object's place in the index.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Entry {
    /// The object.
    #[schema(value_type = Id)]
    pub id: TreeId,
    /// Its type.
    #[serde(rename = "type")]
    #[schema(value_type = String)]
    pub ty: TypeName,
    /// How much of it is here.
    #[schema(value_type = StateName)]
    pub state: State,
    /// Its current heads, sorted.
    #[schema(value_type = Vec<Id>)]
    pub heads: Heads,
    /// If its type has retention, the earliest time at which it can expire, in milliseconds since 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_ms: Option<u64>,
    /// Whether an admin has erased it. It is there only if true.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub erased: bool,
}

impl From<device::Entry> for Entry {
    fn from(entry: device::Entry) -> Self {
        Self {
            erased: entry.is_erased(),
            id: entry.id,
            ty: entry.ty,
            state: entry.state,
            heads: entry.heads,
            expires_ms: entry.expires_ms,
        }
    }
}

/// An object in a list.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Listed {
    /// Its id, type, state and heads.
    #[serde(flatten)]
    pub entry: Entry,
    /// Whether a tombstone is held, or it is erased. It is there only if `with=deleted` asked for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted: Option<bool>,
}

/// A page of objects, ordered by type and then id.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Entries {
    /// The objects.
    pub objects: Vec<Listed>,
    /// The next `after`, or null at the end.
    #[schema(value_type = Option<Id>)]
    pub next: Option<TreeId>,
}

/// An object with its value.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[schema(as = ObjectWithValue)]
pub struct Object {
    /// Its id, type, state and heads.
    #[serde(flatten)]
    pub entry: Entry,
    /// The heads up to which its content is here, sorted. Empty if there is none.
    #[schema(value_type = Vec<Id>)]
    pub held_heads: Heads,
    /// Whether a tombstone is held.
    pub deleted: bool,
    /// The merged JSON at `held_heads`, or null.
    #[schema(value_type = Value)]
    pub value: JsonText,
    /// The conflicts at `held_heads`, in order of path.
    pub conflicts: Vec<Conflict>,
    /// True if a `fetch` could reach no node, so that a later version may be saved. Otherwise it is left out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unchecked: bool,
    /// Its name, if it is a named object whose content is here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub name: Option<String>,
}

/// What routes and other bodies call an [`Object`] for the description, whose generator takes that name for any JSON object.
pub type ObjectWithValue = Object;

/// An object that has been pinned.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Pinned {
    /// Its id, type, state and heads.
    #[serde(flatten)]
    pub entry: Entry,
    /// True if it is `present`, but no node has said in time that this is its latest version. Otherwise it is left out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unchecked: bool,
}

/// A field that concurrent changes have written differently. It stays until a change that follows them all writes it.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Conflict {
    /// The field, as a JSON pointer.
    pub path: String,
    /// What each side wrote, in replay order.
    pub values: Vec<Side>,
}

/// One side of a conflict.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Side {
    /// The part of its patch for the field. Null removes the field.
    #[schema(value_type = Value)]
    pub value: JsonText,
    /// The change.
    #[schema(value_type = Id)]
    pub change: ChangeId,
    /// The device that signed it.
    #[schema(value_type = Id)]
    pub author: DeviceId,
    /// Milliseconds since 1970 on the author's clock.
    pub time_ms: u64,
}

impl From<device::Conflict> for Conflict {
    fn from(device::Conflict { path, values }: device::Conflict) -> Self {
        let side = |device::Side { value, change, author, time_ms }| Side {
            value: JsonText(value.to_string()),
            change,
            author,
            time_ms,
        };
        Self { path, values: values.into_iter().map(side).collect() }
    }
}

/// A page of the objects that have a conflict, ordered by type and then id.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Conflicted {
    /// The objects.
    pub objects: Vec<ObjectWithValue>,
    /// The next `after`, or null at the end.
    #[schema(value_type = Option<Id>)]
    pub next: Option<TreeId>,
}

impl From<device::Object> for Object {
    fn from(mut object: device::Object) -> Self {
        let held_heads = std::mem::take(&mut object.entry.held_heads);
        Self {
            entry: object.entry.into(),
            held_heads,
            deleted: object.deleted,
            value: JsonText(object.value.to_string()),
            conflicts: object.conflicts.into_iter().map(Conflict::from).collect(),
            unchecked: object.unchecked,
            name: object.name,
        }
    }
}

/// What is held of an object, in the form in which it is exported.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Content {
    /// The object.
    #[schema(value_type = Id)]
    pub id: TreeId,
    /// Its type.
    #[serde(rename = "type")]
    #[schema(value_type = String)]
    pub ty: TypeName,
    /// How much of it is here.
    #[schema(value_type = StateName)]
    pub state: State,
    /// Its name, if it is a named object whose content is here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Whether a tombstone is held. A deleted object has neither `json` nor `bytes`.
    pub deleted: bool,
    /// Its JSON: the very text of its patch if it has had only one, and otherwise the merged value.
    #[schema(value_type = Value)]
    pub json: Option<JsonText>,
    /// Its last opaque payload.
    pub bytes: Option<Opaque>,
    /// Only for `instep export` and `instep import`: the row that its puts come to, if that is not its value,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(ignore)]
    pub row: Option<String>,
    /// and what it stands for, if it has been brought back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(ignore, value_type = Value)]
    pub descent: Option<Descent>,
    /// The same for an erased object. If that was never brought back, it is an origin that nothing else has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(ignore, value_type = Value)]
    pub erased_origin: Option<Origin>,
}

/// An opaque payload.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Opaque {
    /// The change that carries it.
    #[schema(value_type = Id)]
    pub change: ChangeId,
    /// Its length.
    pub size: u64,
    /// The bytes, if there are at most 64 KiB. Read larger ones from the change.
    pub data: Option<Base64>,
}

/// A page of contents, ordered by type and then id.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Contents {
    /// The objects.
    pub objects: Vec<Content>,
    /// Whether the index was complete as this page was read. If not, objects may be missing from it.
    pub index_complete: bool,
    /// The next `after`, or null at the end.
    #[schema(value_type = Option<Id>)]
    pub next: Option<TreeId>,
}
