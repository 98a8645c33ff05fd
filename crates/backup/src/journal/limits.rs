//! Which revocations and changes of role count.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use instep_model::{ChangeId, DeviceId, Grant, Members, NodeIndex, Role, SpaceId};

use super::{ALL_SPACES, Filed, Gap, Intent, Journal};

/// Which limits are held against a space.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// For an open one: those that it has lost, and the revocations for all spaces that name a member.
    Open,
    /// For a closed one: all that it lacks.
    Closed,
    /// For a closed one whose restore has left changes out: also the revocations that it has, since it may lack their devices'
    /// earlier work. Only a repeat lets a device hand that back.
    Incomplete,
}

/// The entries that count for one device.
#[derive(Default)]
pub(super) struct Limits<'a> {
    /// Its last revocation, unless it has been reinstated since.
    pub revocation: Option<&'a Filed>,
    /// Its last grant after that.
    pub grant: Option<&'a Filed>,
    /// All its revocations since it was last reinstated.
    revocations: Vec<&'a Filed>,
}

/// Whether it is a grant by 0.9.0. That left some unrepeated at a restore, and did not record it if their devices were enrolled anew.
fn may_be_outdated(filed: &Filed) -> bool {
    matches!(filed.entry.intent, Intent::Limit { role: Some(_), reinstates: None, .. })
}

impl Journal {
    /// The operator's.
    pub(super) fn limits(&self, space: SpaceId) -> BTreeMap<DeviceId, Limits<'_>> {
        self.limits_set(space, false)
    }

    pub(super) fn limits_set(&self, space: SpaceId, by_sign_in: bool) -> BTreeMap<DeviceId, Limits<'_>> {
        let mut entries = Vec::from_iter(self.of(space).iter().chain(self.of(ALL_SPACES)));
        entries.retain(|filed| filed.entry.intent.is_by_sign_in() == by_sign_in);
        entries.sort_by_key(|filed| filed.file);
        let mut all = BTreeMap::<_, Limits<'_>>::new();
        for filed in entries {
            let Intent::Limit { devices, role, reinstates, .. } = &filed.entry.intent else { continue };
            for device in devices {
                let limits = all.entry(*device).or_default();
                if role.is_none() {
                    limits.revocation = Some(filed);
                    limits.grant = None;
                    limits.revocations.push(filed);
                } else if *reinstates == Some(false) {
                    limits.grant = Some(filed);
                } else {
                    *limits = Limits { grant: Some(filed), ..Limits::default() };
                }
            }
        }
        all
    }

    /// The devices that have a limit in a space.
    pub fn limited(&self, space: SpaceId) -> BTreeSet<DeviceId> {
        self.limits(space).into_keys().collect()
    }

    /// Those of them that are revoked, but not by one of these `edits`.
    pub fn lacking_revocations(&self, space: SpaceId, edits: &BTreeSet<ChangeId>) -> BTreeSet<DeviceId> {
        let mut all = self.limits(space);
        all.retain(|_, limits| limits.revocation.is_some_and(|filed| filed.is_lost(edits)));
        all.into_keys().collect()
    }

    /// The last grant of each device for which that is not one of these `edits`.
    pub fn lacking_grants(&self, space: SpaceId, edits: &BTreeSet<ChangeId>) -> BTreeMap<DeviceId, Grant> {
        let lost = |limits: Limits<'_>| limits.grant.filter(|filed| filed.is_lost(edits))?.entry.intent.grant();
        self.limits(space).into_iter().filter_map(|(device, limits)| Some((device, lost(limits)?))).collect()
    }

    /// Groups revoked `devices` by the clusters that have saved their revocations, as the numbers of their nodes.
    pub fn by_revoking_clusters(
        &self,
        space: SpaceId,
        devices: &[DeviceId],
        by_sign_in: bool,
    ) -> Vec<(Vec<RangeInclusive<NodeIndex>>, Vec<DeviceId>)> {
        let (all, mut groups) = (self.limits_set(space, by_sign_in), BTreeMap::<_, Vec<_>>::new());
        for device in devices {
            let revocations = all.get(device).into_iter().flat_map(|limits| &limits.revocations);
            let clusters = revocations.filter_map(|filed| filed.entry.saved_by.clone());
            let clusters = BTreeSet::from_iter(clusters.map(RangeInclusive::into_inner));
            groups.entry(clusters).or_default().push(*device);
        }
        let ranges = |clusters: BTreeSet<_>| clusters.into_iter().map(|(first, last)| first..=last).collect();
        groups.into_iter().map(|(clusters, devices)| (ranges(clusters), devices)).collect()
    }

    pub(super) fn lacking_limits(
        &self,
        space: SpaceId,
        members: &Members,
        edits: &BTreeSet<ChangeId>,
        reach: Reach,
    ) -> Vec<Gap> {
        let mut by_grant = BTreeMap::new();
        for (device, Limits { revocation, grant, revocations }) in
            [false, true].into_iter().flat_map(|it| self.limits_set(space, it))
        {
            // The operator may have repeated a revocation by hand, which does not say who had saved it before.
            let is_revoked = reach != Reach::Open && members.role(&device).is_none();
            let unrepeated = revocations.into_iter().filter(|filed| {
                let saved_by = filed.entry.saved_by.as_ref();
                is_revoked && saved_by.is_some_and(|nodes| !members.was_revoked_on(&device, *nodes.start()))
            });
            let unrepeated = unrepeated.filter(|filed| reach == Reach::Incomplete || filed.is_lost(edits));
            let lost = revocation.into_iter().chain(grant).filter(|filed| filed.is_lost(edits));
            let Some(lost) = lost.chain(unrepeated).next() else { continue };
            let counts = match reach {
                // That limits nothing, and would only make an admin of a device that is no member.
                _ if may_be_outdated(lost) && lost.entry.intent.grant() == Some(Grant::Role(Role::Admin)) => false,
                Reach::Closed | Reach::Incomplete => true,
                Reach::Open if lost.entry.space == ALL_SPACES => members.role(&device).is_some(),
                Reach::Open => !may_be_outdated(lost),
            };
            if counts {
                let intent = &lost.entry.intent;
                by_grant.entry((intent.is_by_sign_in(), intent.grant())).or_insert((lost, Vec::new())).1.push(device);
            }
        }
        by_grant
            .into_iter()
            .map(|((by_sign_in, grant), (lost, devices))| {
                lost.gap(Intent::limit(devices, grant.as_ref()).set_by_sign_in(by_sign_in))
            })
            .collect()
    }

    /// What a space's `members` say of roles, and the journal does not. The space must have lost none of its entries.
    /// Each comes with those of its `edits` that have made it, and with `heads` that cover them all. What the edits `by_sign_in` say
    /// is recorded apart from what all others do.
    pub fn unrecorded_limits(
        &self,
        space: SpaceId,
        members: &Members,
        edits: &BTreeSet<ChangeId>,
        by_sign_in: &BTreeSet<ChangeId>,
        heads: &[ChangeId],
    ) -> Vec<(Intent, Vec<ChangeId>)> {
        let of_share = |share: &Members, by_sign_in| {
            let lowered = members.lowered().filter(|device| share.has_named(device));
            let unrecorded = Self::unrecorded(self.limits_set(space, by_sign_in), share, lowered, edits, heads);
            Vec::from_iter(unrecorded.into_iter().map(|(intent, edits)| (intent.set_by_sign_in(by_sign_in), edits)))
        };
        if by_sign_in.is_empty() {
            return of_share(members, false);
        }
        let [signed_in, others] = members.split(by_sign_in);
        [of_share(&others, false), of_share(&signed_in, true)].concat()
    }

    fn unrecorded(
        mut all: BTreeMap<DeviceId, Limits<'_>>,
        members: &Members,
        lowered: impl Iterator<Item = DeviceId>,
        edits: &BTreeSet<ChangeId>,
        heads: &[ChangeId],
    ) -> Vec<(Intent, Vec<ChangeId>)> {
        let mut unrecorded = Vec::new();
        // An entry with no edits is never lost. So it keeps a restore from granting what the space has gone on without.
        for (device, limits) in all.extract_if(.., |device, _| !members.has_named(device)) {
            let outdated = limits.grant.filter(|filed| may_be_outdated(filed)).map(|filed| filed.entry.intent.grant());
            unrecorded.extend(outdated.map(|grant| (Intent::limit(vec![device], grant.as_ref()), Vec::new())));
        }
        // One entry for all spaces covers a ban.
        let is_only_banned = |device: &DeviceId| members.ban(device).is_some() && !members.has_granted(device);
        for device in lowered.filter(|device| !is_only_banned(device)) {
            all.entry(device).or_default();
        }
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (device, limits) in all {
            let grant = members.grant(&device);
            let is_recorded = match (limits.revocation, &grant) {
                (revocation, None) => revocation.is_some(),
                (Some(_), Some(_)) => false,
                (None, Some(_)) => {
                    limits.grant.is_some_and(|filed| filed.entry.intent.grant() == grant && !may_be_outdated(filed))
                }
            };
            // The role may have been changed and changed back, with a backup in between.
            let is_known =
                |edit| limits.revocation.iter().chain(&limits.grant).any(|it| it.entry.changes.contains(&edit));
            if !is_recorded || !members.standing_among(&device, edits).all(is_known) {
                groups.entry(grant).or_default().push(device);
            }
        }
        for (grant, devices) in groups {
            let made_by = BTreeSet::from_iter(devices.iter().flat_map(|device| members.standing_among(device, edits)));
            let intent = match grant {
                None => Intent::limit(devices, None),
                Some(grant) => Intent::reinstate(devices, &grant),
            };
            unrecorded.push((intent, made_by.into_iter().chain(heads.iter().copied()).collect()));
        }
        unrecorded
    }
}
