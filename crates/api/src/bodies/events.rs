//! What a space's event stream tells.

use instep_device as device;
use instep_model::{ChangeId, TreeId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Id, Progress, Type};

/// The `data` of one server-sent event.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The stream has begun. Read the current state now, and the events keep it fresh.
    Ready,
    /// Events were lost, or the space was left. Read the current state again.
    Missed,
    /// The state, the heads or the held content of these objects changed. Skipped objects are reported too.
    Changed {
        /// Their type.
        #[serde(rename = "type")]
        #[schema(value_type = Type)]
        ty: String,
        /// The objects.
        #[schema(value_type = Vec<Id>)]
        objects: Vec<TreeId>,
    },
    /// A local change is on two nodes.
    Saved(LocalChange),
    /// The cluster has refused a local change.
    Refused {
        /// Which.
        #[serde(flatten)]
        local: LocalChange,
        /// Why.
        reason: String,
        /// Whether `saved` may follow all the same.
        in_doubt: bool,
    },
    /// An unsaved or refused local change is dropped, since its object is erased.
    Dropped(LocalChange),
    /// What colleagues have shared has changed.
    Proposals,
    /// Fetching has moved on. The last of a run has nothing pending.
    Progress(Progress),
    /// The link has come or gone.
    Connected {
        /// As in the status.
        connected: bool,
    },
    /// The device has got in step, or out of it.
    InStep {
        /// As in the status.
        in_step: bool,
    },
    /// The cluster has shut the device out.
    AccessEnded {
        /// Why.
        cause: Denial,
    },
    /// The cluster lets it in again.
    AccessRestored,
}

/// A change that this device has written.
#[derive(Debug, Clone, Copy, Serialize, Deserialize, ToSchema)]
pub struct LocalChange {
    /// Its object.
    #[schema(value_type = Id)]
    pub object: TreeId,
    /// The change.
    #[schema(value_type = Id)]
    pub change: ChangeId,
}

/// Why a device that was a member of a space is shut out.
#[derive(Debug, Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Denial {
    /// It has been revoked, or has lapsed.
    Revoked,
    /// The space has been deleted.
    SpaceDeleted,
}

impl Event {
    /// `None` for the end of a sync, which concerns only the request that has started it.
    pub(crate) fn of(event: device::Event) -> Option<Self> {
        use device::Event as Told;
        Some(match event {
            Told::Changed { ty, objects } => Self::Changed { ty: ty.to_string(), objects },
            Told::Saved { object, change } => Self::Saved(LocalChange { object, change }),
            Told::Refused { object, change, reason } => Self::Refused {
                local: LocalChange { object, change },
                reason: reason.reason,
                in_doubt: reason.in_doubt,
            },
            Told::Dropped { object, change } => Self::Dropped(LocalChange { object, change }),
            Told::Proposals => Self::Proposals,
            Told::Progress(progress) => Self::Progress(progress.into()),
            Told::Connected { connected } => Self::Connected { connected },
            Told::InStep { in_step } => Self::InStep { in_step },
            Told::AccessEnded { cause: device::Denial::Revoked } => Self::AccessEnded { cause: Denial::Revoked },
            Told::AccessEnded { cause: device::Denial::SpaceDeleted } => {
                Self::AccessEnded { cause: Denial::SpaceDeleted }
            }
            Told::AccessRestored => Self::AccessRestored,
            _ => return None,
        })
    }
}
