//! The JSON that the API takes and gives. Rust clients can use these types too.

use std::{borrow::Cow, collections::BTreeMap};

use base64::{Engine, prelude::BASE64_STANDARD};
use instep_device as device;
pub use instep_device::{Pace, State};
use instep_model::{ChangeId, DeviceId, Digest, Heads, Kind, Selection, SpaceId, TreeId, TypeName};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{self, ObjectBuilder, RefOr, Schema},
};

use crate::JsonText;

/// An id or a digest: 32 bytes in lowercase hex.
#[derive(ToSchema)]
#[schema(pattern = "^[0-9a-f]{64}$")]
pub struct Id(pub String);

/// A type's name: 1 to 64 bytes of UTF-8, with no control character and no leading `$`.
#[derive(ToSchema)]
#[schema(pattern = r"^[^$\x00-\x1f\x7f-\x9f][^\x00-\x1f\x7f-\x9f]{0,63}$")]
pub struct Type(pub String);

/// Bytes, in base64 with padding.
#[derive(Debug, Clone, PartialEq, Eq, ToSchema)]
#[schema(value_type = String, format = Byte)]
pub struct Base64(pub Vec<u8>);

impl Serialize for Base64 {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&BASE64_STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Base64 {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let decoded = BASE64_STANDARD.decode(String::deserialize(input)?);
        decoded.map(Self).map_err(|error| de::Error::custom(format_args!("not base64: {error}")))
    }
}

/// A device and its spaces.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct DeviceInfo {
    /// The id that an admin grants access to.
    #[schema(value_type = Id)]
    pub id: DeviceId,
    /// The spaces that it has joined.
    #[schema(value_type = Vec<Id>)]
    pub spaces: Vec<SpaceId>,
}

/// How freely a device uses its link, in all its spaces.
#[derive(Debug, Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Pacing {
    /// The pace.
    #[schema(schema_with = pace_schema)]
    pub pace: Pace,
}

fn pace_schema() -> openapi::Object {
    let meaning = "With `thrifty`, the heads of skipped types come every 30 s, and large payloads wait for a sync or a \
                   fetch. With `paused`, the device makes no connection.";
    let text = ObjectBuilder::new().schema_type(openapi::Type::String);
    text.description(Some(meaning)).enum_values(Some(Pace::ALL.map(Pace::as_str))).build()
}

/// The full id that a name or a prefix stands for.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Resolved {
    /// The id.
    #[schema(value_type = Id)]
    pub id: String,
}

/// Every type, future ones included.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum AllTypes {
    /// The word `all`.
    All,
}

/// The types whose content a device keeps.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "`types` must be \"all\" or a list of type names")]
pub enum Types {
    /// Every type.
    All(AllTypes),
    /// These types, whose backlogs come in this order. With none, the device keeps heads alone.
    #[schema(value_type = Vec<Type>)]
    Only(Vec<String>),
}

impl Types {
    /// Whether the type called `name` is selected.
    pub fn contains(&self, name: &str) -> bool {
        match self {
            Self::All(_) => true,
            Self::Only(names) => names.iter().any(|selected| selected == name),
        }
    }
}

impl From<Selection> for Types {
    fn from(selection: Selection) -> Self {
        match selection {
            Selection::All => Self::All(AllTypes::All),
            Selection::Only(types) => Self::Only(types.iter().map(TypeName::to_string).collect()),
        }
    }
}

/// A new selection.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Select {
    /// It replaces the old one.
    pub types: Types,
    /// Further types, which are selected object by object. The device can create objects of these. It holds, and may
    /// change, those that are pinned or whose writes are still on their way. It replaces the old list.
    #[serde(default)]
    #[schema(value_type = Vec<Type>)]
    pub on_demand: Vec<String>,
}

/// Where a device stands in a space. Counts leave out the membership tree.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The space.
    #[schema(value_type = Id)]
    pub id: SpaceId,
    /// Its name, once its membership has arrived.
    pub name: Option<String>,
    /// The digest of every object's heads, unsaved changes included. It does not depend on the selection.
    #[schema(value_type = Id)]
    pub digest: Digest,
    /// A node is serving the space to this device.
    pub connected: bool,
    /// Connected, with the digest verified against a recent beat, and nothing pending or unsaved.
    pub in_step: bool,
    /// Every object of the space is in the index.
    pub index_complete: bool,
    /// The device has never reached the space, and has lost nothing: it holds all of its own writes, and no others.
    pub only_own_writes: bool,
    /// The space has been deleted. It never syncs or takes a write again, and can be read until the device leaves it.
    pub deleted: bool,
    /// The selection.
    pub types: Types,
    /// The types that are selected object by object.
    #[serde(default)]
    #[schema(value_type = Vec<Type>, required)]
    pub on_demand: Vec<String>,
    /// Objects that are here in full.
    pub present: u64,
    /// Objects whose content is on its way.
    pub pending: u64,
    /// Objects of which only the heads are kept.
    pub skipped: u64,
    /// The three counts for each type.
    pub by_type: BTreeMap<String, Counts>,
    /// Local changes not yet saved.
    pub unsaved: u64,
    /// Local changes on the refused list.
    pub refused: u64,
    /// Bytes from the network since the process started.
    pub bytes_received: u64,
    /// Bytes to the network since the process started.
    pub bytes_sent: u64,
    /// How far fetching has come, while anything is pending.
    pub progress: Option<Progress>,
    /// Why the space is not getting in step, if that is known.
    pub problem: Option<String>,
    /// How many changes are known to be missing here, counting one for each pending object.
    pub changes_behind: u64,
    /// The age of the heads: how long ago they were all that was saved. In step that is up to a beat. Null if unknown.
    pub seconds_behind: Option<f64>,
}

impl Status {
    pub(crate) fn of(space: &device::Space) -> device::Result<Self> {
        let status = space.status()?;
        let progress = status.progress.map(|device::Progress { done, pending, bytes, bytes_left, seconds_left }| {
            Progress { done, pending, bytes, bytes_left, seconds_left }
        });
        let by_type = status.by_type.into_iter().map(|(ty, counts)| {
            (ty.to_string(), Counts { present: counts.present, pending: counts.pending, skipped: counts.skipped })
        });
        Ok(Self {
            id: space.id(),
            name: status.name,
            digest: status.digest,
            connected: status.connected,
            in_step: status.in_step,
            index_complete: status.index_complete,
            only_own_writes: status.only_own_writes,
            deleted: status.deleted,
            types: status.types.into(),
            on_demand: status.on_demand.iter().map(TypeName::to_string).collect(),
            present: status.present,
            pending: status.pending,
            skipped: status.skipped,
            by_type: by_type.collect(),
            unsaved: status.unsaved,
            refused: status.refused,
            bytes_received: status.bytes_received,
            bytes_sent: status.bytes_sent,
            progress,
            problem: status.problem,
            changes_behind: status.changes_behind,
            seconds_behind: status.seconds_behind,
        })
    }
}

/// The objects of one type, by state.
#[derive(Debug, Clone, Copy, Serialize, Deserialize, ToSchema)]
pub struct Counts {
    /// Here in full.
    pub present: u64,
    /// On their way.
    pub pending: u64,
    /// Only their heads are kept.
    pub skipped: u64,
}

/// How far the fetching of pending objects has come, since there last were none.
#[derive(Debug, Clone, Copy, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// Objects that have arrived.
    pub done: u64,
    /// Objects still pending.
    pub pending: u64,
    /// Bytes received.
    pub bytes: u64,
    /// An estimate of the bytes to come.
    pub bytes_left: u64,
    /// An estimate from the rate so far.
    pub seconds_left: Option<f64>,
}

/// Every [`State`].
pub(crate) const STATES: [State; 3] = [State::Present, State::Pending, State::Skipped];

/// Describes a [`State`].
pub(crate) struct StateName;

impl PartialSchema for StateName {
    fn schema() -> RefOr<Schema> {
        let text = ObjectBuilder::new().schema_type(openapi::Type::String);
        text.description(Some("How much of an object a device has."))
            .enum_values(Some(STATES.map(State::as_str)))
            .into()
    }
}

impl ToSchema for StateName {
    fn name() -> Cow<'static, str> {
        "State".into()
    }
}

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
    pub objects: Vec<Object>,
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
    /// Whether a tombstone is held. A deleted object has neither `json` nor `bytes`.
    pub deleted: bool,
    /// Its JSON: the very text of its patch if it has had only one, and otherwise the merged value.
    #[schema(value_type = Value)]
    pub json: Option<JsonText>,
    /// Its last opaque payload.
    pub bytes: Option<Opaque>,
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

/// What a table has beside its rows. A field is a name in the object's value, or a path such as `site.km`.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Table {
    /// The fields of each index.
    #[serde(default)]
    pub indexes: Vec<Vec<String>>,
    /// The fields of the full-text table `TYPE_search`.
    #[serde(default)]
    pub search: Vec<String>,
}

/// A query over a space's tables.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SqlQuery {
    /// One SQLite statement that only reads.
    pub sql: String,
    /// A value for each `?`. An array or an object is passed as JSON text.
    #[serde(default)]
    pub params: Vec<serde_json::Value>,
    /// The `next` of an earlier result. The query waits until its result differs from that one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
}

/// A query's result.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Rows {
    /// The columns' names.
    pub columns: Vec<String>,
    /// Each cell is null, a number or text. JSON comes as text, and a blob as hex digits.
    pub rows: Vec<Vec<serde_json::Value>>,
    /// False while an object of a table that the query reads is pending, or the device has not yet listed the whole space.
    pub complete: bool,
    /// The next `after`.
    pub next: String,
}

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

/// What a batch wrote.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct BatchWritten {
    /// The last change of each write, in order.
    pub writes: Vec<Written>,
    /// The indexes of the writes with a `name` that were not made, because the row has changed and its object is deleted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub passed_over: Vec<usize>,
}
