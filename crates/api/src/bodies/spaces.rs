//! The device, its spaces, and their selections and status.

use std::collections::BTreeMap;

use instep_device as device;
use instep_device::Pace;
use instep_model::{DeviceId, Digest, Selection, SpaceId, TypeName};
use serde::{Deserialize, Serialize};
use utoipa::{
    ToSchema,
    openapi::{self, ObjectBuilder},
};

use super::{Id, Type};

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
    /// The private types that this device may not read, of those that are selected or have objects. It keeps their stubs.
    #[serde(default)]
    #[schema(required)]
    pub forbidden: Vec<String>,
    /// The three counts for each type.
    pub by_type: BTreeMap<String, Counts>,
    /// Local changes not yet saved.
    pub unsaved: u64,
    /// Their size, with their large payloads.
    #[serde(default)]
    #[schema(required)]
    pub unsaved_bytes: u64,
    /// Local changes on the refused list.
    pub refused: u64,
    /// Those of them that were saved before a restore. The operator can still restore them from this folder.
    #[serde(default)]
    #[schema(required)]
    pub refused_after_restore: u64,
    /// Objects that a restore has lost or has taken edits from, and that this device knew only as skipped or pending. Another device may bring them back.
    #[serde(default)]
    #[schema(required)]
    pub lost_objects: u64,
    /// Bytes from the network since the process started.
    pub bytes_received: u64,
    /// Bytes to the network since the process started.
    pub bytes_sent: u64,
    /// How often a node's digest has shown, since the device opened, that its index had gone wrong unnoticed. It then mends itself.
    #[serde(default)]
    #[schema(required)]
    pub digest_mismatches: u64,
    /// How far fetching has come, while anything is pending.
    pub progress: Option<Progress>,
    /// The device cannot store all that it lacks, because its disk is full or fails. `problem` says which.
    #[serde(default)]
    #[schema(required)]
    pub storage_blocked: bool,
    /// Why the space is not getting in step, if that is known.
    pub problem: Option<String>,
    /// How many changes are known to be missing here, counting one for each pending object.
    pub changes_behind: u64,
    /// The age of the heads: how long ago they were all that was saved. In step that is up to a beat. Null if unknown.
    pub seconds_behind: Option<f64>,
    /// The box of the site at which the device is. Null if it has found none.
    #[serde(default)]
    #[schema(required)]
    pub site: Option<SiteStatus>,
}

/// How a space fares at a site's box.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct SiteStatus {
    /// The box's id.
    #[schema(value_type = Id)]
    pub device: DeviceId,
    /// Where it has answered.
    pub address: String,
    /// The space is followed there now.
    pub is_in_use: bool,
    /// When a node signed the last state of the box that the device has all heads of, in milliseconds since 1970. Null if there is none yet.
    pub state_time_ms: Option<u64>,
    /// Why the device has left the box or takes nothing from it, unless it has had all of its state since.
    pub obstacle: Option<String>,
}

impl Status {
    pub(crate) fn of(space: &device::Space) -> device::Result<Self> {
        let status = space.status()?;
        let progress = status.progress.map(Progress::from);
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
            forbidden: status.forbidden.iter().map(TypeName::to_string).collect(),
            by_type: by_type.collect(),
            unsaved: status.unsaved,
            unsaved_bytes: status.unsaved_bytes,
            refused: status.refused,
            refused_after_restore: status.refused_after_restore,
            lost_objects: status.lost_objects,
            bytes_received: status.bytes_received,
            bytes_sent: status.bytes_sent,
            digest_mismatches: status.digest_mismatches,
            progress,
            problem: status.problem,
            changes_behind: status.changes_behind,
            storage_blocked: status.storage_blocked,
            seconds_behind: status.seconds_behind,
            site: status.site.map(|device::SiteStatus { device, address, is_in_use, state_time_ms, obstacle }| {
                SiteStatus { device, address, is_in_use, state_time_ms, obstacle }
            }),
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

impl From<device::Progress> for Progress {
    fn from(device::Progress { done, pending, bytes, bytes_left, seconds_left }: device::Progress) -> Self {
        Self { done, pending, bytes, bytes_left, seconds_left }
    }
}
