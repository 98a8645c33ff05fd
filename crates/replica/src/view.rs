//! What reads return.

use std::{collections::BTreeSet, fmt, str::FromStr, time::Duration};

use bytes::Bytes;
use instep_model::{
    ChangeId, DeviceId, Digest, Heads, Kind, NodeIndex, OperationId, PayloadHash, Role, Selection, TreeId, TypeName,
};
use serde::{Deserialize, Serialize};

use crate::{Error, Refusal};

/// How much of an object is here. It is derived from the selection and the heads, never stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Selected or pinned, and held up to its known heads.
    Present,
    /// Selected or pinned, and not yet held up to its known heads. An older whole version may be readable.
    Pending,
    /// Neither selected nor pinned: only its heads are here.
    Skipped,
}

impl State {
    /// The state's name in lowercase.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Present => "present",
            Self::Pending => "pending",
            Self::Skipped => "skipped",
        }
    }
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl FromStr for State {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        [Self::Present, Self::Pending, Self::Skipped]
            .into_iter()
            .find(|state| state.as_str() == text)
            .ok_or_else(|| Error::Invalid(format!("{text:?} is not a state: use present, pending or skipped")))
    }
}

/// An object's entry in the index, with unsaved local changes laid over it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Entry {
    /// The object.
    pub id: TreeId,
    /// Its type.
    #[serde(rename = "type")]
    pub ty: TypeName,
    /// How much of it is here.
    pub state: State,
    /// The known heads.
    pub heads: Heads,
    /// The heads up to which it is held; empty if nothing is.
    pub held_heads: Heads,
    /// Whether it is kept although its type may be skipped.
    pub pinned: bool,
    /// If its type has retention, the earliest time at which it can expire, in milliseconds since 1970.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_ms: Option<u64>,
    /// The type as its root has it.
    #[serde(skip)]
    #[doc(hidden)]
    pub period: TypeName,
}

/// An object with its value.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Object {
    /// Its heads and state.
    #[serde(flatten)]
    pub entry: Entry,
    /// Its name, if it is a named object whose content is here.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Whether the held history has a tombstone.
    pub deleted: bool,
    /// The merged JSON at the held heads. Null if nothing is held, no change is JSON, or it is deleted.
    pub value: instep_model::Json,
    /// The conflicts at the held heads, in order of path. A deleted object has none.
    pub conflicts: Vec<Conflict>,
    /// Set by a `fetch` that could reach no node. This is then what the device held, and a later version may be saved.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unchecked: bool,
}

/// What an object holds now, of both kinds of content. A deleted one has neither.
#[derive(Debug, Clone, PartialEq)]
pub struct Gist {
    /// Its heads and state.
    pub entry: Entry,
    /// Its name, if it is a named object whose content is here.
    pub name: Option<String>,
    /// Whether the held history has a tombstone.
    pub deleted: bool,
    /// Its patches merged. An only patch is as it was written, since merging would drop its nulls and reorder its fields.
    pub json: Option<String>,
    /// Its last opaque change, and the size of that payload.
    pub opaque: Option<(ChangeId, u64)>,
}

/// A field that concurrent changes have written differently. It stays until a change that follows them all writes it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Conflict {
    /// The field, as a JSON pointer.
    pub path: String,
    /// What each side wrote, in replay order.
    pub values: Vec<Side>,
}

/// What a field's name adds to a JSON pointer.
pub(crate) fn pointer_step(name: &str) -> String {
    format!("/{}", name.replace('~', "~0").replace('/', "~1"))
}

/// One side of a [`Conflict`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Side {
    /// The part of its patch for the field. Null removes the field.
    pub value: instep_model::Json,
    /// The change.
    pub change: ChangeId,
    /// Who made it.
    pub author: DeviceId,
    /// Milliseconds since 1970 on the author's clock.
    pub time_ms: u64,
}

/// One step of an object's history. The root is listed as a step with no parents, kind or payload.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ChangeInfo {
    /// The change; for the root, the object's id.
    pub id: ChangeId,
    /// What it follows.
    pub parents: Heads,
    /// Who made it.
    pub author: DeviceId,
    /// Milliseconds since 1970 on the author's clock; zero for the root.
    pub time_ms: u64,
    /// How its payload is read; `None` for the root.
    pub kind: Option<Kind>,
    /// The payload's length.
    pub size: u64,
    /// The payload's hash; `None` for the root.
    pub payload_hash: Option<PayloadHash>,
    /// Set for a change of a keyed write. One with the same as an earlier change is a repeat, and has no effect.
    pub operation: Option<OperationId>,
    /// False while it is in the outbox and no node has reported it saved.
    pub saved: bool,
    /// What it says of the write that made it.
    #[serde(skip)]
    #[doc(hidden)]
    pub mark: Option<instep_model::Mark>,
    /// The payload, if it is small and the page has room for it. Otherwise read it apart.
    #[serde(skip)]
    pub inline: Option<Bytes>,
}

/// A change that waits in the outbox for the cluster to save it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Unsaved {
    /// The change.
    pub id: ChangeId,
    /// Its object.
    pub object: TreeId,
    /// The object's type.
    #[serde(rename = "type")]
    pub ty: TypeName,
}

/// A local change that the cluster refused. Its payload stays readable.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Refused {
    /// The change.
    pub id: ChangeId,
    /// Its object.
    pub object: TreeId,
    /// The object's type.
    #[serde(rename = "type")]
    pub ty: TypeName,
    /// The changes that it follows.
    pub parents: Heads,
    /// When it was written, in milliseconds since 1970 on this device's clock.
    pub time_ms: u64,
    /// Why, for a person to read.
    pub reason: String,
    /// See [`Refusal::in_doubt`].
    pub in_doubt: bool,
}

/// What became of a local change.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SaveState {
    /// It waits in the outbox.
    Unsaved,
    /// A node has said so.
    Saved,
    /// No record of it is left. [`crate::Replica::check_shown`] may still find that it is saved.
    Unknown,
    /// It is on the refused list, or was discarded from there.
    Refused(Refusal),
}

/// Which objects to list. They come in order of type, then id.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Filter {
    /// Only this type.
    pub ty: Option<TypeName>,
    /// Only this state.
    pub state: Option<State>,
    /// Only objects whose history may have a fork, and so a conflict.
    pub may_conflict: bool,
}

/// Part of a list. To bound the work of one call, a page may be short or empty and still have a `next`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Page<T, After> {
    /// The items.
    pub items: Vec<T>,
    /// The `after` that continues the list, or `None` at its end.
    pub next: Option<After>,
}

/// A space's link to the cluster.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Link {
    /// No node serves the space yet; the replica keeps trying.
    Connecting,
    /// This node serves it.
    Connected(NodeIndex),
    /// The cluster does not let this device read it, for this reason. The replica asks again from time to time.
    Denied(String),
}

/// Objects by state, unsaved ones included and the membership tree left out.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Counts {
    /// Objects that are present.
    pub present: u64,
    /// Objects that are pending.
    pub pending: u64,
    /// Objects that are skipped.
    pub skipped: u64,
}

impl Counts {
    pub(crate) fn add(&mut self, other: Self) {
        self.present += other.present;
        self.pending += other.pending;
        self.skipped += other.skipped;
    }

    /// The count for one state.
    pub fn of(&self, state: State) -> u64 {
        match state {
            State::Present => self.present,
            State::Pending => self.pending,
            State::Skipped => self.skipped,
        }
    }
}

/// How far the current download has come. While nothing is pending, what the last one came to.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    /// Objects that became present since the last moment with none pending.
    pub objects_done: u64,
    /// Content bytes received since then.
    pub bytes_done: u64,
    /// An estimate of the content bytes to come.
    pub bytes_left: u64,
    /// An estimate of the time to come, once there is a rate to go by.
    pub time_left: Option<Duration>,
}

/// The state of one space on this device.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Status {
    /// The space's name, once its membership is here.
    pub name: Option<String>,
    /// This device's role, as far as it knows.
    pub role: Option<Role>,
    /// The digest of every tree's known heads, unsaved changes included.
    pub digest: Digest,
    /// Connected, the digest matched a node's recent beat, and nothing is pending or unsaved.
    pub in_step: bool,
    /// Whether the device has ever had the whole index. Until then it never says "no such object".
    pub index_complete: bool,
    /// The device has never reached the space, and has lost nothing: it holds all of its own writes, and no others.
    pub only_own_writes: bool,
    /// The space has been deleted. It never syncs or takes a write again, and can be read until the device leaves it.
    pub deleted: bool,
    /// The selected types.
    pub selection: Selection,
    /// The types that are selected object by object.
    pub on_demand: BTreeSet<TypeName>,
    /// The private types that this device may not read, of those that are selected or have objects. It keeps their stubs.
    pub forbidden: BTreeSet<TypeName>,
    /// Objects by state.
    pub counts: Counts,
    /// The same for each type that has objects, in order of name.
    pub by_type: Vec<(TypeName, Counts)>,
    /// Local changes that are not yet saved.
    pub unsaved: u64,
    /// Their size, with their large payloads.
    pub unsaved_bytes: u64,
    /// Local changes on the refused list.
    pub refused: u64,
    /// Those of them that were saved before a restore. The operator can still restore them from this folder.
    pub refused_after_restore: u64,
    /// Objects that a restore has lost or has taken edits from, and that this device knew only as skipped or pending. Another device may bring them back.
    pub lost_objects: u64,
    /// How often a node's digest has shown, since the device opened, that its index had gone wrong unnoticed. It then mends itself.
    pub digest_mismatches: u64,
    /// Message bytes received for this space since the replica opened.
    pub bytes_received: u64,
    /// Message bytes sent for this space since the replica opened.
    pub bytes_sent: u64,
    /// The link to the cluster.
    pub link: Link,
    /// Whether syncing waits for room on the disk.
    pub storage_full: bool,
    /// The current download.
    pub progress: Progress,
    /// Why the space is not getting in step, other than a denial.
    pub problem: Option<crate::Problem>,
    /// How many changes are known to be missing here, counting one for each pending object.
    pub changes_behind: u64,
    /// The age of the heads: how long ago they were all that was saved. In step that is up to a beat. `None` if unknown.
    pub time_behind: Option<Duration>,
    /// The box of the site at which the device is, if it has found one.
    pub site: Option<SiteStatus>,
}

/// How a space fares at a site's box.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SiteStatus {
    /// The box's key.
    pub device: DeviceId,
    /// Where it has answered.
    pub address: String,
    /// Whether the space is followed there now.
    pub is_in_use: bool,
    /// When a node signed the last state of the box that the device has all heads of, in milliseconds since 1970 by that node's clock.
    pub state_time_ms: Option<u64>,
    /// Why the device has left the box or takes nothing from it, unless it has had all of its state since.
    pub obstacle: Option<String>,
}

impl Entry {
    /// Whether an admin has erased the object. It keeps its id and type, and reading or writing it fails.
    pub fn is_erased(&self) -> bool {
        is_erased(self.id, &self.heads, &self.held_heads)
    }
}

/// Content that is held stays readable until the signed purge is here.
pub(crate) fn is_erased(tree: TreeId, heads: &Heads, held: &Heads) -> bool {
    if held.is_empty() { heads } else { held }.has_purge_of(tree)
}

/// What one colleague has written to one object, and has shared. It may never be saved.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Proposal {
    /// The object, which may not exist yet.
    pub object: TreeId,
    /// Its type.
    #[serde(rename = "type")]
    pub ty: TypeName,
    /// Its name, if these changes start a named object.
    pub name: Option<String>,
    /// Who has written and signed the changes.
    pub author: DeviceId,
    /// The changes, oldest first. A countersignature names these.
    pub changes: Vec<ChangeId>,
    /// When the last was written, by its author's clock.
    pub time_ms: u64,
    /// The value as the changes leave it, without any edit that they have not seen. `None` if this device lacks one that they follow.
    pub value: Option<instep_model::Json>,
    /// The last of them that has opaque bytes.
    pub bytes: Option<ChangeId>,
    /// Whether one of them deletes the object.
    pub deleted: bool,
}

impl Proposal {
    pub(crate) fn new(object: TreeId, ty: TypeName, author: DeviceId) -> Self {
        Self {
            object,
            ty,
            name: None,
            author,
            changes: Vec::new(),
            time_ms: 0,
            value: None,
            bytes: None,
            deleted: false,
        }
    }
}

/// What a device knows of a change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeState {
    /// It is a colleague's proposal or an unsaved write of this device, and is not known to be saved.
    Proposed,
    /// The cluster has it.
    Saved,
    /// Neither. If its object is skipped or pending here, fetch that and ask again.
    Unknown,
}
