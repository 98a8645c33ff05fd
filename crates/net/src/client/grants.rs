//! Grants, revocations and bans. No grant lets a device in again, or lifts its limits, unless its caller says so.

use std::collections::BTreeMap;

use instep_model::{Ban, Change, ChangeId, DeviceId, Grant, Heads, Kind, MemberEdit, Members, Role, SpaceId};

use super::members::pull_membership;
use super::{Client, ClientError, Edited};

/// What a grant may undo. Without it, a grant that would do so fails, and changes nothing.
#[derive(Debug, Clone, Copy, Default)]
pub struct Consent {
    /// It may let revoked devices in again, unless they are banned from the whole cluster.
    pub reinstate: bool,
    /// It may give more to devices that are limited to some types, or were when they could last write.
    pub widen: bool,
}

impl Client {
    /// [`Client::set_grant`] for a role in every type.
    pub async fn set_role(
        &self,
        space: SpaceId,
        devices: &[DeviceId],
        role: Option<Role>,
    ) -> Result<Edited, ClientError> {
        self.set_grant(space, devices, role.map(Grant::Role).as_ref()).await
    }

    /// A [`Client::grant`] that undoes nothing or, with `None`, a revocation. It returns once that is saved.
    pub async fn set_grant(
        &self,
        space: SpaceId,
        devices: &[DeviceId],
        grant: Option<&Grant>,
    ) -> Result<Edited, ClientError> {
        if let Some(grant) = grant {
            return self.grant(space, devices, grant, Consent::default()).await;
        }
        let (members, heads) = self.membership(space, devices).await?;
        self.edit(space, members, heads, devices, None).await
    }

    /// A [`Client::grant`] that also lets revoked devices in again.
    pub async fn reinstate(&self, space: SpaceId, devices: &[DeviceId], grant: &Grant) -> Result<Edited, ClientError> {
        self.grant(space, devices, grant, Consent { reinstate: true, widen: false }).await
    }

    /// Gives `devices` a grant, and returns once that is saved.
    pub async fn grant(
        &self,
        space: SpaceId,
        devices: &[DeviceId],
        grant: &Grant,
        consent: Consent,
    ) -> Result<Edited, ClientError> {
        let (members, heads) = self.membership(space, devices).await?;
        let those = |is_one: &dyn Fn(&DeviceId) -> bool| Vec::from_iter(devices.iter().copied().filter(is_one));
        let banned = those(&|device| members.is_banned(device));
        if !banned.is_empty() {
            return Err(ClientError::Banned(banned));
        }
        let revoked = those(&|device| members.has_named(device) && members.role(device).is_none());
        if !revoked.is_empty() && !consent.reinstate {
            return Err(ClientError::Revoked(revoked));
        }
        if !consent.widen {
            let is_promoted = |device: &DeviceId| {
                members.has_granted(device) && members.role(device) < Some(Role::Writer) && grant.role() >= Role::Writer
            };
            let promoted = those(&is_promoted);
            let last_grants = self.last_grants(space, &promoted, Role::Writer).await?;
            let widened = those(&|device| {
                let had = last_grants.get(device).cloned().or_else(|| members.grant(device));
                had.is_some_and(|had| had.types().is_some() && !had.covers(grant))
            });
            if !widened.is_empty() {
                return Err(ClientError::Limited(widened));
            }
        }
        self.edit(space, members, heads, devices, Some(grant)).await
    }

    /// The last grant of each of `devices` whose role was the `least` or a higher one. Only the whole history of the members tells.
    pub async fn last_grants(
        &self,
        space: SpaceId,
        devices: &[DeviceId],
        least: Role,
    ) -> Result<BTreeMap<DeviceId, Grant>, ClientError> {
        if devices.is_empty() {
            return Ok(BTreeMap::new());
        }
        let admin = self.map().admin;
        let replay = |session| async move {
            let mut last = BTreeMap::from_iter(devices.iter().map(|device| (*device, None)));
            let note = |members: &Members, edit: &Change| {
                let counts = |grant: &Grant| grant.role() >= least;
                for (device, granted) in members.grants_in(edit).into_iter().filter(|(_, granted)| counts(granted)) {
                    // A revocation or demotion that came first may outrank the edit.
                    let grant = members.grant(&device).filter(counts).unwrap_or(granted);
                    last.entry(device).and_modify(|last| *last = Some(grant));
                }
            };
            pull_membership(session, space, admin, note).await?;
            Ok(last.into_iter().filter_map(|(device, grant)| Some((device, grant?))).collect())
        };
        self.ask_an_owner(space, replay).await
    }

    /// Limits `devices` to a grant, or to none, and returns the edits once they are saved. Those replace no others, so the least
    /// role counts, whatever edits the cluster has or gets back. A device that no other edit names gets this grant.
    pub async fn cap(
        &self,
        space: SpaceId,
        devices: &[DeviceId],
        grant: Option<&Grant>,
    ) -> Result<Vec<ChangeId>, ClientError> {
        let (_, heads) = self.membership(space, &[]).await?;
        Ok(self.edit(space, Members::new(space, self.map().admin), heads, devices, grant).await?.changes)
    }

    /// [`Client::cap`] for what sign-ins or lapses had done. The next sign-in replaces it.
    pub async fn cap_by_sign_in(
        &self,
        space: SpaceId,
        devices: &[DeviceId],
        grant: Option<&Grant>,
    ) -> Result<Vec<ChangeId>, ClientError> {
        let (_, heads) = self.membership(space, &[]).await?;
        let (kind, edits) = Members::new(space, self.map().admin).payloads_by_sign_in(devices, grant);
        self.save_edits(space, heads, kind, edits).await
    }

    /// Bans `devices` from a space, with the cluster's admin key, and returns once that is saved. Those that have ever been
    /// members are also revoked in the ordinary way, which outlasts the ban.
    pub async fn ban(&self, space: SpaceId, devices: &[DeviceId], ban: Ban) -> Result<Edited, ClientError> {
        let (members, heads) = self.membership(space, devices).await?;
        let ban = ban.after(devices.iter().filter_map(|device| members.ban(device)));
        let granted = Vec::from_iter(devices.iter().copied().filter(|device| members.has_granted(device)));
        let edits = ban.edits(devices).chain(members.edits(&granted, None));
        Ok(Edited { changes: self.save_member_edits(space, heads, edits).await?, before: members })
    }

    /// Gives a space those of the cluster's `bans` and lifts that it lacks, with the cluster's admin key.
    pub async fn copy_bans(&self, space: SpaceId, bans: &BTreeMap<DeviceId, Ban>) -> Result<(), ClientError> {
        if bans.is_empty() {
            return Ok(());
        }
        let (members, heads) = self.membership(space, &Vec::from_iter(bans.keys().copied())).await?;
        let mut lacking = BTreeMap::<Ban, Vec<DeviceId>>::new();
        for (device, ban) in bans.iter().filter(|(device, ban)| members.lacks_ban(device, **ban)) {
            lacking.entry(*ban).or_default().push(*device);
        }
        if !lacking.is_empty() {
            let edits = Vec::from_iter(lacking.iter().flat_map(|(ban, devices)| ban.edits(devices)));
            self.save_member_edits(space, heads, edits).await?;
        }
        Ok(())
    }

    async fn save_member_edits(
        &self,
        space: SpaceId,
        heads: Heads,
        edits: impl IntoIterator<Item = MemberEdit>,
    ) -> Result<Vec<ChangeId>, ClientError> {
        self.save_edits(space, heads, Kind::Opaque, edits.into_iter().map(|edit| edit.payload()).collect()).await
    }
}
