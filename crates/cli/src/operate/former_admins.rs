//! Seeing to it that no grant by an admin takes effect after that admin has been revoked or demoted.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use instep_backup::Intent;
use instep_model::{DeviceId, Members, SpaceId, TypeName};
use instep_net::Client;
use instep_node::{AdminReply, AdminRequest};

use super::journal::JournalFolder;
use super::survey::ask_each;
use crate::output::{count, note};

/// Those of `devices` that are admins, or have been.
pub fn among(members: &Members, devices: &[DeviceId]) -> Vec<DeviceId> {
    devices.iter().copied().filter(|device| members.ever_allowed(device, &TypeName::members())).collect()
}

/// Call it before the client's key takes its own role of admin away, with that of the other `admins`. It signs nothing afterwards.
pub async fn prepare_to_resign(client: &Client, journal: &JournalFolder, space: SpaceId, admins: &[DeviceId]) {
    if client.hear_all_owners(space).await.is_err()
        && let Err(error) = cancel_grants(client, journal, space, admins).await
    {
        note(format_args!("warning: no unsaved grant could be cancelled: {error:#}"));
    }
}

/// Call it once the `admins` have lost that role. It fails if an owner is away, which may have logged an edit of theirs.
pub async fn settle(client: &Client, journal: &JournalFolder, space: SpaceId, admins: &[DeviceId]) -> Result<()> {
    let Err(absent) = client.hear_all_owners(space).await else { return Ok(()) };
    let in_doubt = match cancel_grants(client, journal, space, admins).await {
        Ok(()) => "erasure by that admin".into(),
        Err(error) => format!("grant or erasure by that admin ({error:#})"),
    };
    Err(absent).context(format!(
        "it is saved and in force, but an absent owner may still have an earlier {in_doubt}; once it is back or replaced, \
         run this again, and then check `instep space members`"
    ))
}

/// Caps the devices of the grants that are in doubt at what they have now, which outranks those grants.
async fn cancel_grants(client: &Client, journal: &JournalFolder, space: SpaceId, admins: &[DeviceId]) -> Result<()> {
    let (owners, request) = (client.owners(space), AdminRequest::GrantsInDoubt { space, authors: admins.to_vec() });
    let answers = ask_each(client, owners.iter(), &request).await.into_iter().filter_map(|(_, reply)| match reply {
        Ok(AdminReply::GrantsInDoubt(devices)) => Some(devices),
        _ => None,
    });
    let devices = Vec::from_iter(answers.reduce(|all: BTreeSet<_>, more| &all | &more).context("no owner can tell")?);
    let members = client.members_among(space, &devices).await?;
    let mut caps = BTreeMap::<_, Vec<_>>::new();
    for device in devices {
        caps.entry(members.grant(&device)).or_default().push(device);
    }
    for (grant, devices) in caps {
        let changes = client.cap(space, &devices, grant.as_ref()).await?;
        note(format_args!("cancelled that admin's unsaved grant to {}", count(devices.len() as u64, "device")));
        journal.record(space, members.name().unwrap_or_default(), Intent::limit(devices, grant.as_ref()), changes)?;
    }
    Ok(())
}
