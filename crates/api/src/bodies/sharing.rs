//! Writes that colleagues show each other before they are saved.

use instep_device as device;
use instep_model::{ChangeId, DeviceId, TreeId, TypeName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Id, Type};
use crate::JsonText;

/// Which unsaved writes to share.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Share {
    /// Their types.
    #[schema(value_type = Vec<Type>)]
    pub types: Vec<String>,
}

/// What a bundle has brought.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Received {
    /// How many of its changes were new here, and are not known to be saved.
    pub new_changes: u64,
}

/// What one colleague has written to one object, and has shared. It may never be saved.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Proposal {
    /// The object, which may not exist yet.
    #[schema(value_type = Id)]
    pub object: TreeId,
    /// Its type.
    #[serde(rename = "type")]
    #[schema(value_type = Type)]
    pub ty: TypeName,
    /// Its name, if these changes start a named object.
    pub name: Option<String>,
    /// Who has written and signed the changes.
    #[schema(value_type = Id)]
    pub author: DeviceId,
    /// The changes, oldest first.
    #[schema(value_type = Vec<Id>)]
    pub changes: Vec<ChangeId>,
    /// When the last was written, by its author's clock.
    pub time_ms: u64,
    /// Whether this device holds all that the changes follow. If not, `value` is null.
    pub has_value: bool,
    /// The value as the changes leave it, without any edit that they have not seen.
    #[schema(value_type = Value)]
    pub value: JsonText,
    /// The last of them that has opaque bytes.
    #[schema(value_type = Option<Id>)]
    pub bytes: Option<ChangeId>,
    /// Whether one of them deletes the object.
    pub deleted: bool,
}

impl From<device::Proposal> for Proposal {
    fn from(proposal: device::Proposal) -> Self {
        let device::Proposal { object, ty, name, author, changes, time_ms, value, bytes, deleted } = proposal;
        let (has_value, value) = (value.is_some(), JsonText(value.unwrap_or_default().to_string()));
        Self { object, ty, name, author, changes, time_ms, has_value, value, bytes, deleted }
    }
}

/// All proposals, in the order of their arrival.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Proposals {
    /// The proposals.
    pub proposals: Vec<Proposal>,
}

/// A change that has been seen.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Seen {
    /// Its object.
    #[schema(value_type = Id)]
    pub object: TreeId,
    /// The change.
    #[schema(value_type = Id)]
    pub change: ChangeId,
}

/// A countersignature to write.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Countersign {
    /// The new object's type.
    #[serde(rename = "type")]
    #[schema(value_type = Type)]
    pub ty: String,
    /// The changes that it names.
    #[schema(min_items = 1)]
    pub seen: Vec<Seen>,
    /// Its other fields.
    #[schema(value_type = Object)]
    pub fields: JsonText,
}

/// A change that a countersignature names.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct Countersigned {
    /// Its object.
    #[schema(value_type = Id)]
    pub object: TreeId,
    /// The change.
    #[schema(value_type = Id)]
    pub change: ChangeId,
    /// What this device knows of it: `proposed`, `saved` or `unknown`.
    #[schema(value_type = String, pattern = "^(proposed|saved|unknown)$")]
    pub state: device::ChangeState,
}

/// All that a countersignature names.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct CountersignedChanges {
    /// The changes.
    pub changes: Vec<Countersigned>,
}
