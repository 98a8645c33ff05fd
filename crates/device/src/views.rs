//! What reads return.

use instep_model::{ChangeId, DeviceId, Digest, Heads, Kind, PayloadHash, Selection, TreeId, TypeName};
use serde::{Deserialize, Serialize};

/// How much of an object a device has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Its whole history.
    Present,
    /// It is wanted, and some content has yet to arrive. An older complete version may be readable.
    Pending,
    /// Its heads alone: its type is not selected.
    Skipped,
}

/// An object's place in the index, without content.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Entry {
    /// The object.
    pub id: TreeId,
    /// Its type.
    #[serde(rename = "type")]
    pub ty: TypeName,
    /// How much of it is here.
    pub state: State,
    /// Its current heads.
    pub heads: Heads,
    /// The heads up to which its content is here. Empty if there is none.
    pub held_heads: Heads,
}

/// An object with its value.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Object {
    /// Its id, type, state and heads.
    #[serde(flatten)]
    pub entry: Entry,
    /// Whether a tombstone is held.
    pub deleted: bool,
    /// The merged JSON at the held heads, or null.
    pub value: serde_json::Value,
}

/// One step of an object's history. The root comes first, with the object's id, no parents and no kind.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ChangeInfo {
    /// The change.
    pub id: ChangeId,
    /// The changes that it follows.
    pub parents: Heads,
    /// Who signed it.
    pub author: DeviceId,
    /// Milliseconds since 1970 on the author's clock.
    pub time_ms: u64,
    /// How its payload is read.
    pub kind: Option<Kind>,
    /// Its payload's length.
    pub size: u64,
    /// Its payload's hash.
    pub payload_hash: Option<PayloadHash>,
}

/// A local write that the cluster refused for good.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct RefusedChange {
    /// The change.
    pub id: ChangeId,
    /// Its object.
    pub object: TreeId,
    /// Why it was refused.
    pub reason: String,
}

/// Which objects to list. They come ordered by type, then id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Query {
    /// Only this type.
    pub ty: Option<TypeName>,
    /// Only this state.
    pub state: Option<State>,
    /// The `next` of the page before.
    pub after: Option<TreeId>,
    /// The most to return.
    pub limit: usize,
}

impl Default for Query {
    fn default() -> Self {
        Self { ty: None, state: None, after: None, limit: 1000 }
    }
}

/// Part of a list.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Page<T, Id> {
    /// The items.
    pub items: Vec<T>,
    /// What to pass as `after` for the rest, or `None` at the end.
    pub next: Option<Id>,
}

/// Where a device stands in a space. Counts leave out the membership tree.
#[derive(Debug, Clone, PartialEq)]
pub struct Status {
    /// The space's name, once its membership has arrived.
    pub name: Option<String>,
    /// The digest of every object's heads, unsaved changes included.
    pub digest: Digest,
    /// A node is serving the space to this device.
    pub connected: bool,
    /// Connected, with the digest verified against a recent beat, and nothing pending or unsaved.
    pub in_step: bool,
    /// Every object of the space is in the index.
    pub index_complete: bool,
    /// The selection.
    pub types: Selection,
    /// Objects that are here in full.
    pub present: u64,
    /// Objects whose content is on its way.
    pub pending: u64,
    /// Objects of which only the heads are kept.
    pub skipped: u64,
    /// Local changes not yet saved.
    pub unsaved: u64,
    /// Local changes refused for good.
    pub refused: u64,
    /// Bytes from the network since the device was opened, over all its spaces.
    pub bytes_received: u64,
    /// Bytes to the network, likewise.
    pub bytes_sent: u64,
    /// How far fetching has come, while anything is pending.
    pub progress: Option<Progress>,
    /// Why the space is not syncing, if that is known.
    pub problem: Option<String>,
}

/// How far the fetching of pending objects has come, since there last were none.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Progress {
    /// Objects that have arrived.
    pub done: u64,
    /// Objects still pending.
    pub pending: u64,
    /// Bytes received.
    pub bytes: u64,
    /// An estimate from the rate so far.
    pub seconds_left: Option<f64>,
}

/// What [`verify`](crate::verify) found.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Verified {
    /// Objects checked.
    pub objects: u64,
    /// Changes checked.
    pub changes: u64,
    /// What is wrong. Empty if the store is sound.
    pub problems: Vec<String>,
}
