//! What a device tells its app.

use std::{fmt, str::FromStr};

use instep_model::{ChangeId, TreeId, TypeName};
use serde::Serialize;

use crate::{Error, Progress};

/// Names one call of [`Space::start_sync`](crate::Space::start_sync).
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct SyncId(pub u64);

/// Something that has happened in a space, and is durable.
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
    /// The cluster refused a local change for good.
    Refused {
        /// Its object.
        object: TreeId,
        /// The change.
        change: ChangeId,
        /// Why.
        reason: String,
    },
    /// Fetching has moved on. The last of a run has nothing pending.
    Progress(Progress),
    /// [`Status::in_step`](crate::Status::in_step) changed.
    InStep {
        /// Its new value.
        in_step: bool,
    },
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
}

/// A place in a space's events. It has a text form, and holds until the device is closed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EventCursor {}

impl fmt::Display for EventCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        todo!()
    }
}

impl FromStr for EventCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        todo!()
    }
}
