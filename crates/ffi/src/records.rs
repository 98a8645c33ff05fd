//! The plain values that cross into other languages, and their translations.

use std::{fs::File, io, path::PathBuf, time::Duration};

use instep_device::{self as device, Heads, Selection};

use crate::error::{InstepError, Result};

/// A path. It crosses as text, and Python takes a `Path` for it too.
pub type FilePath = PathBuf;
uniffi::custom_type!(FilePath, String, {
    remote,
    lower: |path| path.to_string_lossy().into_owned(),
    try_lift: |text| Ok(text.into()),
});

/// A time-out or an interval. It crosses as seconds, since UniFFI's own form kills a Swift app that gives one below zero
/// or without end.
pub struct TimeSpan(pub(crate) Duration);
uniffi::custom_type!(TimeSpan, f64, {
    lower: |span| span.0.as_secs_f64(),
    try_lift: |seconds| Ok(time_span(seconds)?),
});

fn time_span(seconds: f64) -> Result<TimeSpan> {
    if seconds.is_nan() || seconds < 0.0 {
        return Err(InstepError::Invalid(format!("a time cannot be negative or undefined, as {seconds} s is")));
    }
    Ok(TimeSpan(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)))
}

pub(crate) fn texts<T: ToString>(values: &[T]) -> Vec<String> {
    values.iter().map(T::to_string).collect()
}

pub(crate) fn selection(types: Option<Vec<String>>) -> Result<Selection> {
    Ok(types.map_or(Ok(Selection::All), device::types)?)
}

/// The content of one change.
#[derive(uniffi::Enum)]
pub enum Content {
    /// An RFC 7396 merge patch.
    Json {
        /// Its text.
        text: String,
    },
    /// Opaque bytes.
    Bytes {
        /// The bytes.
        data: Vec<u8>,
    },
    /// Opaque bytes, copied from a file without being whole in memory.
    File {
        /// The file.
        path: FilePath,
    },
    /// The mark that deletes an object.
    Tombstone,
}

impl Content {
    pub(crate) fn into_row(self) -> Result<String> {
        match self {
            Self::Json { text } => Ok(text),
            _ => Err(device::Error::Invalid("what is put under a name must be a JSON object".into()).into()),
        }
    }

    pub(crate) fn into_device(self) -> device::Content<'static> {
        match self {
            Self::Json { text } => device::Content::new(device::Kind::Patch, text),
            Self::Bytes { data } => device::Content::bytes(data),
            Self::File { path } => device::Content::stream(device::Kind::Opaque, LazyFile { path, file: None }),
            Self::Tombstone => device::Content::tombstone(),
        }
    }
}

/// Opens at the first read, so that a batch of many files has one open at a time.
struct LazyFile {
    path: FilePath,
    file: Option<File>,
}

impl io::Read for LazyFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let file = self.file.take().map_or_else(|| File::open(&self.path), Ok);
        let read = file.and_then(|file| self.file.insert(file).read(buffer));
        read.map_err(|error| io::Error::new(error.kind(), format!("cannot read {}: {error}", self.path.display())))
    }
}

/// One write in a batch.
#[derive(uniffi::Enum)]
pub enum Write {
    /// Starts an object.
    Create {
        /// Its type.
        type_name: String,
        /// Its first content.
        content: Content,
    },
    /// Changes an object.
    Change {
        /// The object.
        id: String,
        /// The change's content.
        content: Content,
        /// The changes to follow: an editor passes the heads that it showed. By default, the held heads.
        #[uniffi(default = None)]
        parents: Option<Vec<String>>,
    },
}

impl Write {
    pub(crate) fn into_device(self) -> Result<device::Write<'static>> {
        Ok(match self {
            Self::Create { type_name, content } => device::Write::create(type_name.parse()?, content.into_device()),
            Self::Change { id, content, parents: None } => device::Write::change(id.parse()?, content.into_device()),
            Self::Change { id, content, parents: Some(parents) } => {
                device::Write::change_from(id.parse()?, heads(&parents)?, content.into_device())
            }
        })
    }
}

pub(crate) fn heads(ids: &[String]) -> Result<Heads> {
    ids.iter().map(|id| Ok(id.parse()?)).collect()
}

/// A change that is fsynced on this device.
#[derive(uniffi::Record)]
pub struct Written {
    /// The object.
    pub id: String,
    /// The change.
    pub change: String,
    /// The changes that it follows.
    pub parents: Vec<String>,
}

impl From<device::Written> for Written {
    fn from(written: device::Written) -> Self {
        Self { id: written.id.to_string(), change: written.change.to_string(), parents: texts(&written.parents) }
    }
}

impl Written {
    pub(crate) fn into_device(self) -> Result<device::Written> {
        Ok(device::Written { id: self.id.parse()?, change: self.change.parse()?, parents: heads(&self.parents)? })
    }
}

/// What has become of a row that was put.
#[derive(uniffi::Record)]
pub struct PutRow {
    /// The last change of this row, or else the object's last put.
    pub written: Written,
    /// Whether the row was passed over, because it has changed and its object is deleted.
    pub passed_over: bool,
    /// Whether the row has written nothing. `written` is then not of this batch, and says nothing of whether that is saved.
    pub unchanged: bool,
    /// The fields that the row names, null ones included, in which edits keep the object from having the row's values.
    /// Each is a JSON pointer. There are none after an overwrite.
    #[uniffi(default = [])]
    pub overridden: Vec<String>,
}

impl From<device::PutRow> for PutRow {
    fn from(put: device::PutRow) -> Self {
        Self {
            written: put.written.into(),
            passed_over: put.is_passed_over,
            unchanged: put.is_unchanged,
            overridden: put.overridden,
        }
    }
}

/// What a sync has come to.
#[derive(uniffi::Record)]
pub struct Synced {
    /// The first 1,000 of the device's changes that the cluster has refused, during this sync or earlier, and that have not
    /// been retried or discarded.
    pub refused: Vec<RefusedChange>,
}

pub(crate) type State = device::State;

/// How much of an object a device has.
#[uniffi::remote(Enum)]
pub enum State {
    /// Its whole history.
    Present,
    /// Some content has yet to arrive. An older complete version may be readable.
    Pending,
    /// Its heads alone.
    Skipped,
}

/// How a change's payload is read.
#[derive(uniffi::Enum)]
pub enum Kind {
    /// As a JSON merge patch.
    Patch,
    /// As bytes.
    Opaque,
    /// It has none, and deletes the object.
    Tombstone,
}

impl From<device::Kind> for Kind {
    /// No object's history has an extension.
    fn from(kind: device::Kind) -> Self {
        match kind {
            device::Kind::Patch => Self::Patch,
            device::Kind::Opaque | device::Kind::Extension => Self::Opaque,
            device::Kind::Tombstone => Self::Tombstone,
        }
    }
}

/// An object's place in the index, without content.
#[derive(uniffi::Record)]
pub struct Entry {
    /// The object.
    pub id: String,
    /// Its type.
    pub type_name: String,
    /// How much of it is here.
    pub state: State,
    /// Its current heads.
    pub heads: Vec<String>,
    /// The heads up to which its content is here.
    pub held_heads: Vec<String>,
    /// Whether it is kept although its type may be skipped.
    pub pinned: bool,
    /// If its type has retention, the earliest time at which it can expire, in milliseconds since 1970.
    #[uniffi(default = None)]
    pub expires_ms: Option<u64>,
    /// Whether an admin has erased it.
    #[uniffi(default = false)]
    pub erased: bool,
}

impl From<device::Entry> for Entry {
    fn from(entry: device::Entry) -> Self {
        Self {
            id: entry.id.to_string(),
            type_name: entry.ty.to_string(),
            state: entry.state,
            heads: texts(&entry.heads),
            held_heads: texts(&entry.held_heads),
            pinned: entry.pinned,
            expires_ms: entry.expires_ms,
            erased: entry.is_erased(),
        }
    }
}

/// An object with its value.
#[derive(uniffi::Record)]
pub struct ObjectView {
    /// Its id, type, state and heads.
    pub entry: Entry,
    /// Whether a tombstone is held.
    pub deleted: bool,
    /// The text of the merged JSON at the held heads, which is `null` if there is none.
    pub json: String,
    /// The conflicts at the held heads, in order of path.
    pub conflicts: Vec<Conflict>,
    /// Set by a `fetch` that could reach no node. This is then what the device held, and a later version may be saved.
    #[uniffi(default = false)]
    pub unchecked: bool,
    /// Its name, if it is a named object whose content is here.
    pub name: Option<String>,
}

/// A field that concurrent changes have written differently. It stays until a change that follows them all writes it.
#[derive(uniffi::Record)]
pub struct Conflict {
    /// The field, as a JSON pointer.
    pub path: String,
    /// What each side wrote, in replay order.
    pub values: Vec<Side>,
}

/// One side of a conflict.
#[derive(uniffi::Record)]
pub struct Side {
    /// The text of its patch's part for the field. `null` removes the field.
    pub json: String,
    /// The change.
    pub change: String,
    /// The device that signed it.
    pub author: String,
    /// Milliseconds since 1970 on the author's clock, which may be wrong.
    pub time_ms: u64,
}

impl From<device::Conflict> for Conflict {
    fn from(device::Conflict { path, values }: device::Conflict) -> Self {
        let side = |device::Side { value, change, author, time_ms }| Side {
            json: value.to_string(),
            change: change.to_string(),
            author: author.to_string(),
            time_ms,
        };
        Self { path, values: values.into_iter().map(side).collect() }
    }
}

impl From<device::Object> for ObjectView {
    fn from(object: device::Object) -> Self {
        let conflicts = object.conflicts.into_iter().map(Conflict::from).collect();
        let json = object.value.to_string();
        Self {
            entry: object.entry.into(),
            deleted: object.deleted,
            json,
            conflicts,
            unchecked: object.unchecked,
            name: object.name,
        }
    }
}

/// One step of an object's history. The root comes first, with the object's id, no parents and no kind.
#[derive(uniffi::Record)]
pub struct ChangeInfo {
    /// The change.
    pub id: String,
    /// The changes that it follows.
    pub parents: Vec<String>,
    /// The device that signed it.
    pub author: String,
    /// Milliseconds since 1970 on the author's clock, which may be wrong.
    pub time_ms: u64,
    /// How its payload is read.
    pub kind: Option<Kind>,
    /// Its payload's length.
    pub size: u64,
    /// False while it waits to be saved.
    pub saved: bool,
    /// Set for a change of a keyed write. One with the same as an earlier change is a repeat, and has no effect.
    #[uniffi(default = None)]
    pub operation: Option<String>,
}

impl From<device::ChangeInfo> for ChangeInfo {
    fn from(change: device::ChangeInfo) -> Self {
        let device::ChangeInfo { id, parents, author, time_ms, kind, size, saved, operation, .. } = change;
        let kind = kind.map(Kind::from);
        let operation = operation.map(|operation| operation.to_string());
        Self {
            id: id.to_string(),
            parents: texts(&parents),
            author: author.to_string(),
            time_ms,
            kind,
            size,
            saved,
            operation,
        }
    }
}

/// An object that has changed, as it is now.
#[derive(uniffi::Record)]
pub struct ChangedObject {
    /// The object.
    pub id: String,
    /// Its type.
    pub type_name: String,
    /// Its current heads; empty if it no longer exists. If it is pending, it is listed again when its content arrives.
    pub heads: Vec<String>,
    /// Whether a tombstone is held, or it is erased.
    pub deleted: bool,
    /// Whether an admin has erased it, so that whatever was copied from it should go too.
    pub erased: bool,
    /// Whether the device no longer keeps it: it was narrowed away or unpinned, or its creation was refused.
    pub gone: bool,
}

impl From<device::Changed> for ChangedObject {
    fn from(device::Changed { id, ty, heads, deleted, erased, gone, .. }: device::Changed) -> Self {
        Self { id: id.to_string(), type_name: ty.to_string(), heads: texts(&heads), deleted, erased, gone }
    }
}

/// Some changed objects. It is short only if there are no more for now.
#[derive(uniffi::Record)]
pub struct ChangedPage {
    /// The objects.
    pub items: Vec<ChangedObject>,
    /// The cursor to go on from, after a restart too.
    pub next: String,
}

/// A write that waits to be saved.
#[derive(uniffi::Record)]
pub struct UnsavedChange {
    /// Its object.
    pub id: String,
    /// The change.
    pub change: String,
    /// Its object's type.
    pub type_name: String,
}

impl From<device::UnsavedChange> for UnsavedChange {
    fn from(device::UnsavedChange { id, object, ty }: device::UnsavedChange) -> Self {
        Self { id: object.to_string(), change: id.to_string(), type_name: ty.to_string() }
    }
}

/// A local write that the cluster refused.
#[derive(uniffi::Record)]
pub struct RefusedChange {
    /// Its object.
    pub id: String,
    /// The change.
    pub change: String,
    /// Why it was refused.
    pub reason: String,
    /// Its object's type.
    pub type_name: String,
    /// The changes that it follows.
    pub parents: Vec<String>,
    /// When it was written, in milliseconds since 1970 on this device's clock.
    pub time_ms: u64,
    /// If false, no node has it, and only a retry can save it. If true, a node may have taken an earlier offer: should it
    /// turn up saved, it leaves the list and is reported as saved.
    #[uniffi(default = false)]
    pub in_doubt: bool,
}

impl From<device::RefusedChange> for RefusedChange {
    fn from(refused: device::RefusedChange) -> Self {
        let device::RefusedChange { id, object, ty, parents, time_ms, reason, in_doubt } = refused;
        let (change, type_name, parents) = (id.to_string(), ty.to_string(), texts(&parents));
        Self { id: object.to_string(), change, reason, type_name, parents, time_ms, in_doubt }
    }
}

/// UniFFI has no generics, so each list has a page type of its own.
macro_rules! page {
    ($name:ident, $item:ident) => {
        page!($name, $item, $item);
    };
    ($name:ident, $item:ident, $source:ident) => {
        /// Part of a list.
        #[derive(uniffi::Record)]
        pub struct $name {
            /// The items.
            pub items: Vec<$item>,
            /// What to pass as `after` for the rest, or null at the end.
            pub next: Option<String>,
        }

        impl<Id: ToString> From<device::Page<device::$source, Id>> for $name {
            fn from(page: device::Page<device::$source, Id>) -> Self {
                let items = page.items.into_iter().map($item::from).collect();
                Self { items, next: page.next.map(|id| id.to_string()) }
            }
        }
    };
}

page!(EntryPage, Entry);
page!(ObjectPage, ObjectView, Object);
page!(ChangePage, ChangeInfo);
page!(RefusedPage, RefusedChange);
page!(UnsavedPage, UnsavedChange);

/// How far the fetching of pending objects has come, since there last were none.
#[derive(uniffi::Record)]
pub struct Progress {
    /// Objects that have arrived.
    pub done: u64,
    /// Objects still pending.
    pub pending: u64,
    /// Content bytes received.
    pub bytes_done: u64,
    /// An estimate of the content bytes to come.
    pub bytes_left: u64,
    /// An estimate from the rate so far.
    pub seconds_left: Option<f64>,
}

impl From<device::Progress> for Progress {
    fn from(device::Progress { done, pending, bytes, bytes_left, seconds_left }: device::Progress) -> Self {
        Self { done, pending, bytes_done: bytes, bytes_left, seconds_left }
    }
}

/// How a space fares at a site's box.
#[derive(uniffi::Record)]
pub struct SiteStatus {
    /// The box's id.
    pub device: String,
    /// Where it has answered.
    pub address: String,
    /// The space is followed there now.
    pub is_in_use: bool,
    /// When a node signed the last state of the box that the device has all heads of, in milliseconds since 1970. Null if there is none yet.
    pub state_time_ms: Option<u64>,
    /// Why the device has left the box or takes nothing from it, unless it has had all of its state since.
    pub obstacle: Option<String>,
}

impl From<device::SiteStatus> for SiteStatus {
    fn from(device::SiteStatus { device, address, is_in_use, state_time_ms, obstacle }: device::SiteStatus) -> Self {
        Self { device: device.to_string(), address, is_in_use, state_time_ms, obstacle }
    }
}

/// Where a device stands in a space.
#[derive(uniffi::Record)]
pub struct Status {
    /// The digest of every object's heads, unsaved changes included.
    pub digest: String,
    /// A node is serving the space to this device.
    pub connected: bool,
    /// Connected, with the digest verified against a recent beat, and nothing pending or unsaved.
    pub in_step: bool,
    /// Every object of the space is in the index.
    pub index_complete: bool,
    /// The space has been deleted. It never syncs or takes a write again, and can be read until the device leaves it.
    pub deleted: bool,
    /// The selected types, or null for all.
    pub types: Option<Vec<String>>,
    /// Objects that are here in full.
    pub present: u64,
    /// Objects whose content is on its way.
    pub pending: u64,
    /// Objects of which only the heads are kept.
    pub skipped: u64,
    /// Local changes not yet saved.
    pub unsaved: u64,
    /// Local changes on the refused list.
    pub refused: u64,
    /// Bytes from the network since the device was opened.
    pub bytes_received: u64,
    /// Bytes to the network, likewise.
    pub bytes_sent: u64,
    /// How often a node's digest has shown, since the device opened, that its index had gone wrong unnoticed. It then mends itself.
    pub digest_mismatches: u64,
    /// How far fetching has come, while anything is pending.
    pub progress: Option<Progress>,
    /// The device cannot store all that it lacks, because its disk is full or fails. `problem` says which.
    pub storage_blocked: bool,
    /// Why the space is not getting in step, if that is known.
    pub problem: Option<String>,
    /// How many changes are known to be missing here, counting one for each pending object.
    #[uniffi(default = 0)]
    pub changes_behind: u64,
    /// The age of the heads: how long ago they were all that was saved. In step that is up to a beat. Null if unknown.
    #[uniffi(default = None)]
    pub seconds_behind: Option<f64>,
    /// The types that are selected object by object.
    #[uniffi(default = [])]
    pub on_demand: Vec<String>,
    /// The refused changes that were saved before a restore. The operator can still restore them from this folder.
    #[uniffi(default = 0)]
    pub refused_after_restore: u64,
    /// Objects that a restore has lost or has taken edits from, and that this device knew only as skipped or pending. Another device may bring them back.
    #[uniffi(default = 0)]
    pub lost_objects: u64,
    /// The box of the site at which the device is. Null if it has found none.
    #[uniffi(default = None)]
    pub site: Option<SiteStatus>,
    /// The size of the unsaved changes, with their large payloads.
    #[uniffi(default = 0)]
    pub unsaved_bytes: u64,
    /// The private types that this device may not read, of those that are selected or have objects. It keeps their stubs.
    #[uniffi(default = [])]
    pub forbidden: Vec<String>,
}

impl From<device::Status> for Status {
    fn from(status: device::Status) -> Self {
        Self {
            digest: status.digest.to_string(),
            connected: status.connected,
            in_step: status.in_step,
            index_complete: status.index_complete,
            deleted: status.deleted,
            types: match status.types {
                Selection::All => None,
                Selection::Only(types) => Some(types.iter().map(ToString::to_string).collect()),
            },
            present: status.present,
            pending: status.pending,
            skipped: status.skipped,
            unsaved: status.unsaved,
            unsaved_bytes: status.unsaved_bytes,
            forbidden: status.forbidden.iter().map(ToString::to_string).collect(),
            refused: status.refused,
            refused_after_restore: status.refused_after_restore,
            lost_objects: status.lost_objects,
            bytes_received: status.bytes_received,
            bytes_sent: status.bytes_sent,
            digest_mismatches: status.digest_mismatches,
            progress: status.progress.map(Progress::from),
            storage_blocked: status.storage_blocked,
            problem: status.problem,
            changes_behind: status.changes_behind,
            seconds_behind: status.seconds_behind,
            site: status.site.map(SiteStatus::from),
            on_demand: texts(&status.on_demand),
        }
    }
}
