//! What a device tells its app.

use instep_model::{ChangeId, TreeId, TypeName};
use instep_replica::Refusal;
use serde::Serialize;

/// Names one call of `Space::start_sync`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct SyncId(pub u64);

/// Something that has happened in a space.
///
/// What it tells of is durable, except that changes from the cluster are told as soon as they are readable. Their fsync
/// follows within a second, and a power cut before it only means that they are fetched again.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[non_exhaustive]
pub enum Event {
    /// The heads or the held content of these objects changed. Skipped objects are reported too.
    Changed {
        /// Their type.
        #[serde(rename = "type")]
        ty: TypeName,
        /// The objects.
        objects: Vec<TreeId>,
    },
    /// A local change is now on two nodes.
    Saved {
        /// Its object.
        object: TreeId,
        /// The change.
        change: ChangeId,
    },
    /// The cluster refused a local change, which is now on the refused list.
    Refused {
        /// Its object.
        object: TreeId,
        /// The change.
        change: ChangeId,
        /// Why, and whether it may be saved all the same.
        #[serde(flatten)]
        reason: Refusal,
    },
    /// A local change that was unsaved or refused has been dropped, since its object is erased.
    Dropped {
        /// Its object.
        object: TreeId,
        /// The change.
        change: ChangeId,
    },
    /// What colleagues have shared has changed.
    Proposals,
    /// Fetching has moved on. The last of a run has nothing pending.
    Progress(Progress),
    /// `Status::connected` changed.
    Connected {
        /// Its new value.
        connected: bool,
    },
    /// `Status::in_step` changed.
    InStep {
        /// Its new value.
        in_step: bool,
    },
    /// The cluster no longer lets this device in. Lock the app, but wipe nothing: a restore or a slip can cause it too.
    /// It comes again after each opening, once a node is reached.
    AccessEnded {
        /// Why.
        cause: Denial,
    },
    /// The cluster lets it in again.
    AccessRestored,
    /// A sync is half done: the selected types are current, and earlier local writes are saved.
    SelectedSynced {
        /// The sync.
        sync: SyncId,
    },
    /// A sync is done: every type is current too, and the digests matched a node's.
    Synced {
        /// The sync.
        sync: SyncId,
    },
    /// A sync cannot finish, because the cluster does not let this device read the space, or has lost a large payload that it needs.
    SyncDenied {
        /// The sync.
        sync: SyncId,
        /// Why.
        reason: String,
    },
}

/// Why a device that was a member of a space is shut out.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Denial {
    /// It has been revoked, or has lapsed.
    Revoked,
    /// The space has been deleted.
    SpaceDeleted,
}

impl Event {
    /// How many changed objects it names.
    pub(crate) fn changed_ids(&self) -> usize {
        if let Self::Changed { objects, .. } = self { objects.len() } else { 0 }
    }
}

/// How far the fetching of pending objects has come, since there last were none.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Progress {
    /// Objects that have arrived.
    pub done: u64,
    /// Objects still pending.
    pub pending: u64,
    /// Content bytes received.
    pub bytes: u64,
    /// An estimate of the content bytes to come.
    pub bytes_left: u64,
    /// An estimate from the rate so far.
    pub seconds_left: Option<f64>,
}

impl Progress {
    /// The progress in a replica's status.
    #[doc(hidden)]
    pub fn of(status: &instep_replica::Status) -> Self {
        Self {
            done: status.progress.objects_done,
            pending: status.counts.pending,
            bytes: status.progress.bytes_done,
            bytes_left: status.progress.bytes_left,
            seconds_left: status.progress.time_left.map(|left| left.as_secs_f64()),
        }
    }
}
