//! Writing the journal of revocations and deletions, and signing afresh what a restored cluster lacks of it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use instep_backup::{Entry, Intent, Journal};
use instep_disk::durable;
use instep_model::{ChangeId, Extension, Members, Root, SpaceId, TreeId};
use instep_net::{Client, ClientError, ClusterFolder, clock_ms, read_key};
use instep_wire::Refusal;

use crate::output::{count, note};

/// How many spaces are asked about at a time.
pub const SPACES_AT_ONCE: usize = 32;

/// Where a command notes what it has revoked or deleted.
pub enum JournalFolder {
    At(PathBuf),
    /// The cluster's key was used away from the cluster's folder.
    Unknown,
    /// Only devices bring back the edits of a space's own admins.
    NotNeeded,
}

impl JournalFolder {
    /// Finds the cluster's folder from the `files` that a command was given.
    pub fn beside(files: [&Path; 2], client: &Client) -> Self {
        if client.id() != client.map().admin {
            return Self::NotNeeded;
        }
        let is_the_clusters = |folder: &ClusterFolder| {
            folder.cluster_file().exists() && read_key(&folder.admin_key()).is_ok_and(|key| key.id() == client.id())
        };
        let mut folders = files.into_iter().map(|file| ClusterFolder(durable::parent_of(file).into()));
        folders.find(is_the_clusters).map_or(Self::Unknown, |folder| Self::At(folder.0))
    }

    /// Call it once the `changes` are saved, and before reporting success.
    pub fn record(&self, space: SpaceId, name: &str, intent: Intent, changes: Vec<ChangeId>) -> Result<()> {
        self.record_all(&[Entry { space, name: name.into(), time_ms: clock_ms(), intent, changes }])
    }

    pub fn record_all(&self, entries: &[Entry]) -> Result<()> {
        let why = match self {
            Self::NotNeeded => return Ok(()),
            Self::Unknown => "the admin key is not in the cluster's folder".into(),
            Self::At(folder) => match Journal::record(folder, entries) {
                Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem) => {
                    format!("{} is read-only", folder.display())
                }
                outcome => {
                    let folder = folder.display();
                    return outcome
                        .with_context(|| format!("it is saved, but not in the journal in {folder}; run this again"));
                }
            },
        };
        note(format_args!("warning: {why}, so this is in no journal; repeat it after restoring an earlier backup"));
        Ok(())
    }
}

/// What the cluster has of a space's members.
pub struct Membership {
    pub members: Members,
    pub edits: BTreeSet<ChangeId>,
}

/// `None` if the space is deleted. One that the cluster lacks has no edits.
pub async fn membership(client: &Client, space: SpaceId) -> Result<Option<Membership>> {
    let (members, edits) = match client.members_and_edits(space).await {
        Err(ClientError::NoSuchSpace) => (Members::new(space, client.id()), BTreeSet::new()),
        Err(ClientError::Deleted(_)) => return Ok(None),
        found => found.with_context(|| format!("space {space}"))?,
    };
    Ok(Some(Membership { members, edits }))
}

pub fn read(folder: &ClusterFolder) -> Result<Journal> {
    Journal::read(&folder.0).context("cannot read the journal of revocations; mend or remove that entry")
}

/// What the cluster lacks of [`Journal::erased`].
pub async fn unerased<'a>(
    client: &Client,
    journal: &'a Journal,
    space: SpaceId,
) -> Result<BTreeMap<TreeId, (&'a Root, u64)>> {
    let mut objects = journal.erased(space);
    if !objects.is_empty() {
        let found = match client.find_objects(space, &objects.keys().copied().collect()).await {
            Err(ClientError::NoSuchSpace) => BTreeMap::new(),
            Err(ClientError::Deleted(_)) => return Ok(BTreeMap::new()),
            found => found.with_context(|| format!("space {space}"))?,
        };
        objects.retain(|object, _| !found.get(object).is_some_and(|found| found.is_erased));
    }
    Ok(objects)
}

/// Repeats what the `chosen` spaces lack.
pub async fn replay(folder: &ClusterFolder, client: &Client, chosen: impl Fn(&SpaceId) -> bool) -> Result<()> {
    let journal = read(folder)?;
    let spaces = stream::iter(journal.0.keys().copied().filter(chosen));
    spaces
        .map(|space| replay_space(folder, client, &journal, space))
        .buffer_unordered(SPACES_AT_ONCE)
        .try_collect()
        .await
}

async fn replay_space(folder: &ClusterFolder, client: &Client, journal: &Journal, space: SpaceId) -> Result<()> {
    let Some(Membership { members, edits }) = membership(client, space).await? else { return Ok(()) };
    let mut names = journal.0[&space].iter().map(|entry| entry.name.as_str()).chain(members.name());
    let name = names.find(|name| SpaceId::named(&client.id(), name) == space);
    let mut lacking = journal.lacking(space, &members, &edits);
    let roots = unerased(client, journal, space).await?.into_values().map(|(root, _)| root.clone());
    // A purge expires with its period, and the cutoff then keeps the object out.
    let unerased = Vec::from_iter(roots.filter(|root| !members.has_expired(&root.ty)));
    if !unerased.is_empty() {
        lacking.insert(0, Intent::Erase(unerased));
    }
    // With no name it cannot be made. It is closed when it comes back, and this is run again then.
    let Some(name) = name.filter(|_| !lacking.is_empty()) else { return Ok(()) };
    if members.name().is_none() {
        client.create_space(name).await?;
    }
    for intent in lacking {
        let (changes, what) = match &intent {
            Intent::Limit { devices, role, .. } => {
                let verb = if role.is_some() { "lowered the role of" } else { "revoked" };
                let what = format!("{verb} {} in", count(devices.len() as u64, "device"));
                (client.set_grant(space, devices, intent.grant().as_ref()).await?.changes, what)
            }
            Intent::DeleteSpace => (vec![client.delete_space(space).await?], "deleted".into()),
            Intent::Retain { ty, rule } => {
                let edit = members.retention(ty).edit_to(ty, *rule, &journal.edits_of_rule(space, ty));
                (vec![client.extend(space, &edit).await?], format!("set the retention of {ty:?} in"))
            }
            Intent::CutOff { ty, end_ms } => {
                let edit = Extension::Expire { ty: ty.clone(), now_ms: clock_ms(), cutoff_ms: Some(*end_ms) };
                match client.extend(space, &edit).await {
                    // The space has only just been made again. It is closed when it comes back, and this is run again then.
                    Err(ClientError::Refused(_, Refusal::NotDue)) => continue,
                    change => (vec![change?], format!("expired old objects of {ty:?} in")),
                }
            }
            Intent::Erase(roots) => {
                client.erase(space, roots).await?;
                (Vec::new(), format!("erased {} in", count(roots.len() as u64, "object")))
            }
            Intent::KeepSpace | Intent::KeepPeriods { .. } | Intent::KeepObjects(_) => continue,
        };
        note(format_args!("from the journal: {what} {name:?} again"));
        JournalFolder::At(folder.0.clone()).record(space, name, intent, changes)?;
    }
    Ok(())
}
