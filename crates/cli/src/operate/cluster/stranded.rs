//! Signing afresh the revocations and longer keeps that devices cannot bring back, since they follow a refused cutoff.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use instep_backup::Intent;
use instep_model::SpaceId;
use instep_net::{Client, ClusterFolder};
use instep_node::{AdminReply, AdminRequest};
use instep_rules::Safeguard;

use crate::operate::journal::JournalFolder;
use crate::operate::survey::{Survey, ask_each};
use crate::output::{count, note};

/// Signs what the nodes have closed spaces for. A node that does not answer closes its spaces again.
pub async fn sign_afresh(folder: &ClusterFolder, client: &Client, survey: &Survey) -> Result<()> {
    let journal = JournalFolder::At(folder.0.clone());
    for (_, reply) in ask_each(client, survey.answering(), &AdminRequest::Safeguards).await {
        let Ok(AdminReply::Safeguards(spaces)) = reply else { continue };
        for (space, safeguards) in spaces {
            sign_in(space, safeguards, client, &journal).await.with_context(|| format!("space {space}"))?;
        }
    }
    Ok(())
}

async fn sign_in(space: SpaceId, safeguards: Vec<Safeguard>, client: &Client, journal: &JournalFolder) -> Result<()> {
    let members = match client.members(space).await {
        Err(instep_net::ClientError::Deleted(_)) => return Ok(()),
        members => members?,
    };
    let name = members.name().unwrap_or_default();
    let mut limits = BTreeMap::<_, Vec<_>>::new();
    // The operator may have gone further while the space was closed.
    for safeguard in safeguards {
        match safeguard {
            Safeguard::Limit { device, grant } => {
                let grant = grant.zip(members.grant(&device)).map(|(limit, present)| present.within(&limit));
                limits.entry(grant).or_default().push(device);
            }
            Safeguard::Keep { ty, rule } => {
                let retention = members.retention(&ty);
                let rule = rule.zip(retention.rule()).map(|(rule, present)| rule.safer(present));
                let change = client.extend(space, &retention.edit_to(&ty, rule, &[])).await?;
                note(format_args!("from a device: lengthened the retention of {ty:?} in {name:?} again"));
                journal.record(space, name, Intent::Retain { ty, rule }, vec![change])?;
            }
        }
    }
    for (grant, devices) in limits {
        let changes = client.set_grant(space, &devices, grant.as_ref()).await?.changes;
        let verb = if grant.is_some() { "lowered the role of" } else { "revoked" };
        note(format_args!("from a device: {verb} {} in {name:?} again", count(devices.len() as u64, "device")));
        journal.record(space, name, Intent::limit(devices, grant.as_ref()), changes)?;
    }
    Ok(())
}
