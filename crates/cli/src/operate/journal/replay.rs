//! Finding what a space lacks of the journal, and signing that afresh.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use instep_backup::{Entry, Gap, Intent, Journal, Reach};
use instep_model::{ChangeId, DeviceId, Extension, Grant, Members, SpaceId, TreeId, TypeName};
use instep_net::{Client, ClientError, ClusterFolder, clock_ms};
use instep_wire::Refusal;

use super::{JournalFolder, SPACES_AT_ONCE, read};
use crate::operate::retain::span;
use crate::operate::survey::ClusterClock;
use crate::output::{count, note};

/// What the cluster has of a space's members.
pub struct Membership {
    pub members: Members,
    pub edits: BTreeSet<ChangeId>,
}

/// `None` if the space is deleted. One that the cluster lacks has no edits.
async fn membership(client: &Client, space: SpaceId) -> Result<Option<Membership>> {
    let (members, edits) = match client.members_and_edits(space).await {
        Err(ClientError::NoSuchSpace) => (Members::new(space, client.id()), BTreeSet::new()),
        Err(ClientError::Deleted(_)) => return Ok(None),
        found => found.with_context(|| format!("space {space}"))?,
    };
    Ok(Some(Membership { members, edits }))
}

/// What the cluster has of each space's members, unless it has deleted the space.
pub async fn memberships(
    client: &Client,
    spaces: impl Iterator<Item = SpaceId>,
) -> Result<BTreeMap<SpaceId, Membership>> {
    let look = async |space| anyhow::Ok(membership(client, space).await?.map(|membership| (space, membership)));
    let answers: Vec<_> = stream::iter(spaces).map(look).buffered(SPACES_AT_ONCE).try_collect().await?;
    Ok(answers.into_iter().flatten().collect())
}

/// What an entry is, as a noun.
pub fn describe(intent: &Intent) -> String {
    match intent {
        Intent::Limit { devices, by_sign_in, .. } => {
            let devices = count(devices.len() as u64, if *by_sign_in { "signed-in device" } else { "device" });
            match intent.grant() {
                None => format!("the revocation of {devices}"),
                Some(grant) => format!("the limit of {devices} to {grant}"),
            }
        }
        Intent::Ban { devices, ban } => {
            let deed = if ban.is_lifted { "reinstatement" } else { "revocation" };
            format!("the {deed} of {} for the whole cluster", count(devices.len() as u64, "device"))
        }
        Intent::DeleteSpace => "the deletion of the space".into(),
        Intent::Retain { ty, rule: None } => format!("the rule that keeps {ty:?} for ever"),
        Intent::Retain { ty, rule: Some(rule) } => format!("the rule that keeps {ty:?} for {}", span(rule.keep_ms)),
        Intent::CutOff { ty, .. } => format!("the expiry of old objects of {ty:?}"),
        Intent::Erase(roots) => format!("the erasure of {}", count(roots.len() as u64, "object")),
        Intent::RestoredTo { .. } | Intent::KeepSpace | Intent::KeepPeriods { .. } | Intent::KeepObjects(_) => {
            "a restore to an earlier time".into()
        }
    }
}

/// Repeats what these closed `spaces` lack.
pub async fn replay(folder: &ClusterFolder, client: &Client, spaces: &BTreeSet<SpaceId>, reach: Reach) -> Result<()> {
    let journal = &read(folder)?;
    let replay_space = async |&space: &SpaceId| {
        let comparison = Comparison { folder, client, journal, space };
        let Some(membership) = membership(client, space).await? else { return Ok(()) };
        let gaps = comparison.gaps(&membership, reach).await?;
        comparison.repeat(&membership.members, gaps).await
    };
    stream::iter(spaces).map(replay_space).buffer_unordered(SPACES_AT_ONCE).try_collect().await
}

/// One space, in the cluster and in the journal. The journal is read first, so the cluster has saved all its entries.
#[derive(Clone, Copy)]
pub struct Comparison<'a> {
    pub folder: &'a ClusterFolder,
    pub client: &'a Client,
    pub journal: &'a Journal,
    pub space: SpaceId,
}

impl Comparison<'_> {
    /// All that the space lacks if it has this `membership`.
    pub async fn gaps(self, Membership { members, edits }: &Membership, reach: Reach) -> Result<Vec<Gap>> {
        let mut gaps = self.lacking_erasures(members).await?;
        gaps.extend(self.journal.lacking(self.space, members, edits, reach));
        Ok(gaps)
    }

    pub(super) async fn lacking_erasures(self, members: &Members) -> Result<Vec<Gap>> {
        let erased = self.journal.erased(self.space);
        if erased.is_empty() {
            return Ok(Vec::new());
        }
        Ok(self.journal.lacking_erasures(self.space, members, &self.purged(&erased).await?))
    }

    /// The objects that the cluster has erased.
    pub(super) async fn purged(self, expected: &BTreeSet<TreeId>) -> Result<BTreeSet<TreeId>> {
        match self.client.erased_objects(self.space, expected).await {
            Err(ClientError::NoSuchSpace) => Ok(BTreeSet::new()),
            Err(ClientError::Deleted(_)) => Ok(expected.clone()),
            purged => purged.with_context(|| format!("space {}", self.space)),
        }
    }

    /// Signs the `gaps` afresh.
    pub async fn repeat(self, members: &Members, gaps: Vec<Gap>) -> Result<()> {
        let Self { folder, client, journal, space } = self;
        let mut names = journal.names_of(space).chain(members.name());
        let name = names.find(|name| SpaceId::named(&client.id(), name) == space);
        // With no name it cannot be made. It is closed when it comes back, and this is run again then.
        let Some(name) = name.filter(|_| !gaps.is_empty()) else { return Ok(()) };
        if members.name().is_none() {
            client.create_space(name).await?;
        }
        for Gap { intent, time_ms, .. } in gaps {
            if let Intent::Retain { ty, rule: None } = &intent {
                self.tell_time(members, ty).await?;
            }
            let changes = match self.sign(members, &intent, time_ms).await {
                // The space has only just been made again. It is closed when it comes back, and this is run again then.
                Err(ClientError::Refused(_, Refusal::NotDue)) if matches!(intent, Intent::CutOff { .. }) => continue,
                changes => changes?,
            };
            match intent {
                Intent::DeleteSpace => note(format_args!("from the journal: deleted {name:?} again")),
                _ => note(format_args!("from the journal: repeated {} in {name:?}", describe(&intent))),
            }
            // A deletion or a ban shows in the cluster by its effect, and all else only by the ids of its edits.
            if matches!(intent, Intent::Limit { .. } | Intent::Retain { .. }) {
                let entry = Entry::new(space, name, time_ms, intent, changes).saved_under(&client.map());
                JournalFolder::At(folder.0.clone()).record_all(&[entry])?;
            }
        }
        Ok(())
    }

    /// Ahead of a lift, this puts later objects beyond any cutoff from before it, even if only devices still have the rule.
    async fn tell_time(self, members: &Members, ty: &TypeName) -> Result<()> {
        let now_ms = members.retention(ty).next_time_ms(ClusterClock::read(self.client).await?.now_ms());
        self.client.extend(self.space, &Extension::Expire { ty: ty.clone(), now_ms, cutoff_ms: None }).await?;
        Ok(())
    }

    async fn cap(
        self,
        devices: &[DeviceId],
        grant: Option<&Grant>,
        by_sign_in: bool,
    ) -> Result<Vec<ChangeId>, ClientError> {
        let Self { client, space, .. } = self;
        if by_sign_in {
            client.cap_by_sign_in(space, devices, grant).await
        } else {
            client.cap(space, devices, grant).await
        }
    }

    /// Each repeat says which clusters had saved the revocation, so that the device can hand back what those had saved before.
    async fn revoke_again(self, devices: &[DeviceId], by_sign_in: bool) -> Result<Vec<ChangeId>, ClientError> {
        let Self { client, journal, space, .. } = self;
        let mut changes = Vec::new();
        for (saved_by, devices) in journal.by_revoking_clusters(space, devices, by_sign_in) {
            let edits = self.cap(&devices, None, by_sign_in).await?;
            if !saved_by.is_empty() {
                let repeat = |&edit| Extension::Repeat { edit, saved_by: saved_by.clone() };
                match client.extend_by_all(space, &Vec::from_iter(edits.iter().map(repeat))).await {
                    Err(ClientError::Refused(_, Refusal::Invalid)) => note(format_args!(
                        "warning: a node of space {space} runs 0.10.0, so the space takes no saved work back from revoked devices"
                    )),
                    saved => drop(saved?),
                }
            }
            changes.extend(edits);
        }
        Ok(changes)
    }

    async fn sign(self, members: &Members, intent: &Intent, time_ms: u64) -> Result<Vec<ChangeId>, ClientError> {
        let Self { client, journal, space, .. } = self;
        let edit = match intent {
            Intent::Limit { devices, role: None, by_sign_in, .. } => {
                return self.revoke_again(devices, *by_sign_in).await;
            }
            Intent::Limit { devices, by_sign_in, .. } => {
                return self.cap(devices, intent.grant().as_ref(), *by_sign_in).await;
            }
            Intent::Ban { devices, ban } => {
                let bans = devices.iter().map(|device| (*device, *ban)).collect();
                return client.copy_bans(space, &bans).await.map(|()| Vec::new());
            }
            Intent::DeleteSpace => return Ok(vec![client.delete_space(space).await?]),
            Intent::Erase(roots) => return client.erase(space, roots).await.map(|()| Vec::new()),
            Intent::Retain { ty, rule } => members.retention(ty).edit_to(ty, *rule, &journal.edits_of_rule(space, ty)),
            Intent::CutOff { ty, end_ms } => {
                let dated = |time_ms: u64| Extension::Expire {
                    ty: ty.clone(),
                    now_ms: members.retention(ty).next_time_ms(time_ms.max(end_ms.saturating_add(1))),
                    cutoff_ms: Some(*end_ms),
                };
                // It keeps its time, by which a later restore tells whether a source has gone on without it.
                for time_ms in [time_ms, time_ms.min(clock_ms())] {
                    match client.extend(space, &dated(time_ms)).await {
                        Err(ClientError::Refused(_, Refusal::AheadOfClock)) => {}
                        signed => return Ok(vec![signed?]),
                    }
                }
                dated(0)
            }
            Intent::RestoredTo { .. } | Intent::KeepSpace | Intent::KeepPeriods { .. } | Intent::KeepObjects(_) => {
                unreachable!("these only undo other entries, and are no gaps")
            }
        };
        Ok(vec![client.extend(space, &edit).await?])
    }
}
