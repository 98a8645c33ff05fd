//! Signing afresh the grants, revocations, rules and labels that devices cannot bring back, since they follow a refused cutoff.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use instep_backup::Intent;
use instep_model::{Change, Members, SpaceId};
use instep_net::{Client, ClientError, ClusterFolder};
use instep_node::{AdminReply, AdminRequest};
use instep_rules::{LostSettings, Safeguard};

use crate::operate::journal::{JournalFolder, describe};
use crate::operate::survey::{ClusterClock, Survey, ask_each};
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
    let mut members = match client.members(space).await {
        Err(ClientError::Deleted(_)) => return Ok(()),
        members => members?,
    };
    let name = &members.name().unwrap_or_default().to_owned();
    let edits = Vec::from_iter(safeguards.iter().filter_map(|safeguard| match safeguard {
        Safeguard::Edit(body) => members.signed_edit(body),
        _ => None,
    }));
    let edits = Vec::from_iter(&edits);
    copy_roles(space, &mut members, &edits, client, journal).await?;
    let settings = LostSettings::of(&members, &edits);
    if !settings.is_empty() {
        repeat_settings(space, &members, settings, client, journal).await?;
        members = client.members(space).await?;
    }
    // The node's limits are from before those copies, and would cut them down.
    let safeguards = if edits.is_empty() { safeguards } else { Safeguard::lacking(&members, &edits) };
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
                let now_ms = ClusterClock::read(client).await?.now_ms();
                let changes = client.extend_by_all(space, &retention.edits_to(&ty, rule, now_ms)).await?;
                note(format_args!("from a device: lengthened the retention of {ty:?} in {name:?} again"));
                journal.record(space, name, Intent::Retain { ty, rule }, changes)?;
            }
            Safeguard::Edit(_) => {}
            Safeguard::Unread => note(format_args!(
                "warning: a device holds more lost edits of the members of {name:?} than a node can read, so check `instep \
                 space members`. It keeps them, and brings them back once `instep cluster expire` has caught up"
            )),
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

async fn repeat_settings(
    space: SpaceId,
    members: &Members,
    LostSettings { labels, rules }: LostSettings,
    client: &Client,
    journal: &JournalFolder,
) -> Result<()> {
    let name = members.name().unwrap_or_default();
    if !labels.is_empty() {
        client.set_labels(space, &Vec::from_iter(labels.clone())).await?;
        note(format_args!("from a device: labelled {} in {name:?} again", count(labels.len() as u64, "device")));
    }
    for (ty, (rule, lost)) in rules {
        // Objects have been made without the rule meanwhile, so a new one counts from now.
        let (retention, now_ms) = (members.retention(&ty), ClusterClock::read(client).await?.now_ms());
        let rule = Some(retention.next_rule(rule.keep_ms, rule.even_if_edited, now_ms));
        let (edit, intent) = (retention.edit_to(&ty, rule, &lost), Intent::Retain { ty, rule });
        match client.extend(space, &edit).await {
            Err(error @ ClientError::Refused(..)) => {
                note(format_args!(
                    "warning: {name:?} stays without {}, which a device has: {error}",
                    describe(&intent)
                ));
            }
            change => {
                let change = change?;
                note(format_args!("from a device: repeated {} in {name:?}", describe(&intent)));
                journal.record(space, name, intent, vec![change])?;
            }
        }
    }
    Ok(())
}

async fn copy_roles(
    space: SpaceId,
    members: &mut Members,
    stranded: &[&Change],
    client: &Client,
    journal: &JournalFolder,
) -> Result<()> {
    let edits = Safeguard::to_copy(members, stranded);
    let devices = BTreeSet::from_iter(edits.iter().flat_map(|edit| members.lacking(edit)));
    let changes = client.copy_edits(space, members, &edits).await?;
    let (name, mut by_grant) = (members.name().unwrap_or_default(), BTreeMap::<_, Vec<_>>::new());
    for device in devices {
        by_grant.entry(members.grant(&device)).or_default().push(device);
    }
    for (grant, devices) in by_grant {
        let whom = count(devices.len() as u64, "device");
        let (done, intent) = match &grant {
            Some(grant) => (format!("made {whom} {grant}"), Intent::reinstate(devices, grant)),
            None => (format!("revoked {whom}"), Intent::limit(devices, None)),
        };
        note(format_args!("from a device: {done} in {name:?} again"));
        // The last descends from all the others.
        journal.record(space, name, intent, Vec::from_iter(changes.last().copied()))?;
    }
    Ok(())
}
