//! Which revocations and changes of role count.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ChangeId, DeviceId, Grant, Members, SpaceId};

use super::{ALL_SPACES, Filed, Gap, Intent, Journal};

/// Which limits are held against a space.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// For an open one: those that it has lost, and that take a right away now.
    Open,
    /// For a closed one: all, since devices may yet bring back higher grants. That includes the revocations for all spaces.
    Closed,
}

/// The entries that count for one device.
#[derive(Default)]
struct Limits<'a> {
    /// Its last revocation, unless it has been reinstated since.
    revocation: Option<&'a Filed>,
    /// Its last grant after that.
    grant: Option<&'a Filed>,
}

impl Journal {
    fn limits(&self, space: SpaceId, reach: Reach) -> BTreeMap<DeviceId, Limits<'_>> {
        let mut entries = Vec::from_iter(self.of(space));
        if reach == Reach::Closed {
            entries.extend(self.of(ALL_SPACES));
            entries.sort_by_key(|filed| filed.file);
        }
        let mut all = BTreeMap::<_, Limits<'_>>::new();
        for filed in entries {
            let Intent::Limit { devices, role, keeps_revocations, .. } = &filed.entry.intent else { continue };
            for device in devices {
                let limits = all.entry(*device).or_default();
                *limits = match role {
                    None => Limits { revocation: Some(filed), grant: None },
                    Some(_) if *keeps_revocations => Limits { revocation: limits.revocation, grant: Some(filed) },
                    Some(_) => Limits { revocation: None, grant: Some(filed) },
                };
            }
        }
        all
    }

    /// The devices that have a limit in a space.
    pub fn limited(&self, space: SpaceId) -> BTreeSet<DeviceId> {
        self.limits(space, Reach::Closed).into_keys().collect()
    }

    /// Those of them that are revoked, but not by one of these `edits`.
    pub fn lacking_revocations(&self, space: SpaceId, edits: &BTreeSet<ChangeId>) -> BTreeSet<DeviceId> {
        let mut all = self.limits(space, Reach::Closed);
        all.retain(|_, limits| limits.revocation.is_some_and(|filed| filed.is_lost(edits)));
        all.into_keys().collect()
    }

    pub(super) fn lacking_limits(
        &self,
        space: SpaceId,
        members: &Members,
        edits: &BTreeSet<ChangeId>,
        reach: Reach,
    ) -> Vec<Gap> {
        let mut by_grant = BTreeMap::new();
        for (device, Limits { revocation, grant }) in self.limits(space, reach) {
            let Some(lost) = revocation.into_iter().chain(grant).find(|filed| filed.is_lost(edits)) else { continue };
            let limit = lost.entry.intent.grant();
            let is_kept = |limit: &Grant| members.grant(&device).is_none_or(|grant| grant.within(limit) == grant);
            if reach == Reach::Closed || !limit.as_ref().is_some_and(is_kept) {
                by_grant.entry(limit).or_insert((lost, Vec::new())).1.push(device);
            }
        }
        by_grant.into_iter().map(|(grant, (lost, devices))| lost.gap(Intent::limit(devices, grant.as_ref()))).collect()
    }

    /// What a space's `members` say of roles, and the journal does not. The space must have lost none of its entries.
    pub fn unrecorded_limits(&self, space: SpaceId, members: &Members) -> Vec<Intent> {
        let mut all = self.limits(space, Reach::Closed);
        all.retain(|device, _| members.has_named(device));
        for device in members.lowered() {
            all.entry(device).or_default();
        }
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (device, limits) in all {
            let grant = members.grant(&device);
            let is_recorded = match (limits.revocation, &grant) {
                (revocation, None) => revocation.is_some(),
                // It may never have reached this space. Only the operator ends it.
                (Some(revocation), Some(_)) => revocation.entry.space == ALL_SPACES,
                (None, Some(_)) => limits.grant.is_some_and(|filed| filed.entry.intent.grant() == grant),
            };
            if !is_recorded {
                groups.entry(grant).or_default().push(device);
            }
        }
        let intent = |(grant, devices)| match grant {
            None => Intent::limit(devices, None),
            Some(grant) => Intent::reinstate(devices, &grant),
        };
        groups.into_iter().map(intent).collect()
    }
}
