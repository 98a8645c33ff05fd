//! What the journal says. An entry keeps the intent, since the signed edits may lose their parents.

use std::{collections::BTreeMap, ops::RangeInclusive};

use instep_model::{
    Ban, ChangeId, ClusterMap, DeviceId, Grant, NodeIndex, RetentionRule, Role, Root, SpaceId, TreeId, TypeName,
    TypeRights,
};
use instep_wire::Position;
use serde::{Deserialize, Serialize};

use super::stored::Stored;

/// What one command has done in one space.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Entry {
    /// The space. It is all zeros in an entry for all spaces.
    pub space: SpaceId,
    /// Its name, by which it is made again if no backup has it.
    pub name: String,
    /// When it was first done.
    pub time_ms: u64,
    /// What it was for.
    pub intent: Intent,
    /// The edits that have done it. A cluster that has them all needs no repeat.
    pub changes: Vec<ChangeId>,
    /// For a cutoff or the deletion of a space: how far the owners' logs had got, in each of their last boots.
    pub logs: Vec<Position>,
    /// For a limit: the [numbers](ClusterMap::node_numbers) of the nodes in the cluster that has saved it.
    pub saved_by: Option<RangeInclusive<NodeIndex>>,
}

/// No name hashes to it.
pub(super) const ALL_SPACES: SpaceId = SpaceId([0; 32]);

impl Entry {
    /// One that tells nothing of the owners' logs.
    pub fn new(space: SpaceId, name: &str, time_ms: u64, intent: Intent, changes: Vec<ChangeId>) -> Self {
        Self { space, name: name.into(), time_ms, intent, changes, logs: Vec::new(), saved_by: None }
    }

    /// The same, for a limit that the cluster with this `map` has saved.
    pub fn saved_under(self, map: &ClusterMap) -> Self {
        Self { saved_by: Some(map.node_numbers()), ..self }
    }

    /// Whether a log that has this `end` is known to have nothing from after the entry.
    pub fn follows(&self, end: &Position) -> bool {
        self.logs.iter().any(|it| it.node == end.node && it.boot == end.boot && it.offset >= end.offset)
    }

    /// Whether an owner has told its boots, and this `place` in its log is of none of them. A disk that is rolled back starts with
    /// a new boot.
    pub fn lacks_boot_of(&self, place: &Position) -> bool {
        let mut told = self.logs.iter().filter(|it| it.node == place.node).peekable();
        told.peek().is_some() && told.all(|it| it.boot != place.boot)
    }

    /// The entries for these bans and lifts. They hold in every space, whether or not the cluster has that space yet.
    pub fn of_bans(bans: &BTreeMap<DeviceId, Ban>, time_ms: u64) -> Vec<Self> {
        let mut by_ban = BTreeMap::<Ban, Vec<DeviceId>>::new();
        for (device, ban) in bans {
            by_ban.entry(*ban).or_default().push(*device);
        }
        let entry = |(ban, devices)| Self::new(ALL_SPACES, "", time_ms, Intent::Ban { devices, ban }, Vec::new());
        by_ban.into_iter().map(entry).collect()
    }

    /// What releases up to 0.10.0 wrote for a ban. It revokes `devices` in every space that has no later entry for them.
    pub fn revoking_everywhere(devices: Vec<DeviceId>, time_ms: u64) -> Self {
        Self::new(ALL_SPACES, "", time_ms, Intent::limit(devices, None), Vec::new())
    }
}

/// What a command was for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Intent {
    /// These devices have at most this role, until a later entry says otherwise.
    Limit {
        /// The devices.
        devices: Vec<DeviceId>,
        /// `None` for a revocation.
        role: Option<Role>,
        /// The only types that a writer has.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        rights: Option<TypeRights>,
        /// Whether it ends a revocation. It is `None` in the entries of 0.9.0, which all did.
        #[serde(default)]
        reinstates: Option<bool>,
        /// Whether sign-ins or lapses have set it. Such entries and the operator's stand beside each other, and undo only their own kind.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        by_sign_in: bool,
    },
    /// These devices have this ban in every space, unless they have a greater one.
    #[serde(skip)]
    Ban {
        /// The devices.
        devices: Vec<DeviceId>,
        /// The ban, which may be lifted.
        ban: Ban,
    },
    /// The space is deleted.
    DeleteSpace,
    /// A type has this retention, until a later entry says otherwise.
    Retain {
        /// The type.
        ty: TypeName,
        /// `None` for no limit.
        rule: Option<RetentionRule>,
    },
    /// A type's periods that end by this time have expired.
    CutOff {
        /// The type.
        ty: TypeName,
        /// The time.
        end_ms: u64,
    },
    /// The objects with these roots are erased.
    Erase(Vec<Root>),
    /// The space has been restored to this time. Of the entries from then until this one, only the limits and the erasures still count.
    RestoredTo {
        /// The time.
        until_ms: u64,
        /// It is false in the entries of 0.10.0, which undid the erasures too.
        #[serde(default)]
        keeps_erasures: bool,
    },
    /// From 0.9.0: the space has been restored to a time before its deletion.
    KeepSpace,
    /// From 0.9.0: it has been restored to a time before some rules and cutoffs, which no longer count.
    KeepPeriods {
        /// That time.
        until_ms: u64,
    },
    /// These objects have been restored to a time before their erasure.
    KeepObjects(Vec<TreeId>),
}

impl Intent {
    /// These devices have at most this grant, or none. One that has been revoked stays so.
    pub fn limit(devices: Vec<DeviceId>, grant: Option<&Grant>) -> Self {
        let rights = grant.and_then(Grant::types).cloned();
        Self::Limit { devices, role: grant.map(Grant::role), rights, reinstates: Some(false), by_sign_in: false }
    }

    /// These devices have at most this grant, and are revoked no longer.
    pub fn reinstate(devices: Vec<DeviceId>, grant: &Grant) -> Self {
        Self::Limit {
            devices,
            role: Some(grant.role()),
            rights: grant.types().cloned(),
            reinstates: Some(true),
            by_sign_in: false,
        }
    }

    /// The same limit, as one that sign-ins have set or as the operator's.
    pub fn set_by_sign_in(mut self, is_so: bool) -> Self {
        if let Self::Limit { by_sign_in, .. } = &mut self {
            *by_sign_in = is_so;
        }
        self
    }

    /// Whether it is a limit that sign-ins have set.
    pub fn is_by_sign_in(&self) -> bool {
        matches!(self, Self::Limit { by_sign_in: true, .. })
    }

    /// The grant in an [`Intent::Limit`].
    pub fn grant(&self) -> Option<Grant> {
        let Self::Limit { role, rights, .. } = self else { return None };
        role.map(|role| rights.clone().map_or(Grant::Role(role), Grant::Types))
    }

    /// Whether it is about devices' rights.
    pub fn is_limit(&self) -> bool {
        matches!(self, Self::Limit { .. } | Self::Ban { .. })
    }
}
