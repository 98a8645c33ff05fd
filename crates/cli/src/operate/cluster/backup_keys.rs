//! `instep cluster backup-key`: keys that can only make backups, so that the backup's machine needs no admin key.
//!
//! The nodes and the cluster's folder each have the list. Every exchange leaves both with all that either had.
//! A revocation is in the journal too, and so in the backup, which may outlive both.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use instep_api::Code;
use instep_backup::Entry;
use instep_model::{DeviceId, NodeIndex};
use instep_net::{Client, ClusterFolder, clock_ms, generate_key, read_cluster, read_key, write_cluster, write_key};
use instep_node::journal_protocol::Issuer;
use instep_node::{AdminReply, AdminRequest, BackupKeys};

use super::{Folder, admin_client, notes};
use crate::exit::{bad_input, failure};
use crate::operate::journal::{self, JournalFolder};
use crate::operate::survey::{Depth, Survey, ask_each};
use crate::output::{note, print};

/// In the cluster's folder.
const LIST_FILE: &str = "backup-keys.json";
/// In the folder for the backup's machine.
const KEY_FILE: &str = "backup.key";

#[derive(Subcommand)]
pub enum Command {
    /// Write a folder with a new key and the cluster file, which `instep cluster backup` takes for the cluster's; prints the key's id
    #[command(after_help = "Example:\n  instep cluster backup-key add prod for-backup")]
    Add {
        #[command(flatten)]
        folder: Folder,
        /// The new folder. If it has a key already, that one is admitted
        #[arg(value_name = "NEW_DIR")]
        new_folder: PathBuf,
    },
    /// Shut a key out for good; safe to interrupt and repeat
    Revoke {
        #[command(flatten)]
        folder: Folder,
        /// Its id, as `add` and `list` print it
        key: DeviceId,
    },
    /// List the keys' ids, and which are revoked
    List {
        #[command(flatten)]
        folder: Folder,
    },
}

pub async fn run(command: Command) -> Result<()> {
    let (Command::Add { folder, .. } | Command::Revoke { folder, .. } | Command::List { folder }) = &command;
    let folder = &folder.files();
    let client = &admin_client(folder)?;
    let survey = &Survey::take(client, Depth::Nodes).await;
    survey.require_newest()?;
    let known = match command {
        // A damaged journal must not hold that up.
        Command::Revoke { .. } => exchange(folder, client, survey, &BackupKeys::default()).await?.0,
        Command::Add { .. } | Command::List { .. } => keep_in_step(folder, client, survey).await?,
    };
    match command {
        Command::Add { new_folder, .. } => {
            let path = new_folder.join(KEY_FILE);
            let new_folder = ClusterFolder(new_folder);
            ensure!(!new_folder.admin_key().exists(), bad_input("that folder has an admin key; name a new one"));
            ensure!(known.iter().count() < BackupKeys::MOST, "a cluster has at most {} backup keys", BackupKeys::MOST);
            if !path.exists() {
                std::fs::create_dir_all(&new_folder.0)
                    .with_context(|| format!("cannot make {}", new_folder.0.display()))?;
                write_key(&path, &generate_key())?;
            }
            let key = read_key(&path)?.id();
            let is_revoked = known.is_revoked(&key) == Some(true);
            ensure!(!is_revoked, bad_input(format!("{} is revoked; name a new folder", path.display())));
            write_cluster(&new_folder.cluster_file(), &client.map())?;
            rule(folder, client, survey, key, false).await?;
            print(key)
        }
        Command::Revoke { key, .. } => {
            let unknown = format!("{key} is no backup key; `instep cluster backup-key list` shows them");
            ensure!(known.is_revoked(&key).is_some(), failure(Code::NotFound, unknown));
            let recorded = record_revocation(folder, key);
            rule(folder, client, survey, key, true).await?;
            recorded?;
            print(format_args!("revoked {key}"))
        }
        Command::List { .. } => known.iter().try_for_each(|(key, is_revoked)| {
            print(format_args!("{key} {}", if is_revoked { "revoked" } else { "valid" }))
        }),
    }
}

fn record_revocation(folder: &ClusterFolder, key: DeviceId) -> Result<()> {
    if journal::read(folder).is_ok_and(|journal| journal.has_revoked_everywhere(&key)) {
        return Ok(());
    }
    JournalFolder::At(folder.0.clone()).record_all(&[Entry::revoking_everywhere(vec![key], clock_ms())])
}

/// Admits or revokes a key. It is in force once two owners of each space have that, since no node gives a backup any change
/// before it has heard from a co-owner.
async fn rule(folder: &ClusterFolder, client: &Client, survey: &Survey, key: DeviceId, is_revoked: bool) -> Result<()> {
    let map = survey.require_newest()?;
    let news = BackupKeys::of_one(&read_key(&folder.admin_key())?, Issuer::of(map), key, is_revoked);
    let (_, told) = exchange(folder, client, survey, &news).await?;
    let maps = || survey.in_force().into_iter().chain([map]);
    let untold = Vec::from_iter(&BTreeSet::from_iter(maps().flat_map(|map| &map.nodes).map(|node| node.index)) - &told);
    let share = |a, b| a < b && maps().any(|map| map.may_share_a_space(a, b));
    let state = format!("nodes {untold:?} do not answer, or run 0.10.0, which has no backup keys");
    ensure!(
        !untold.iter().any(|a| untold.iter().any(|b| share(*a, *b))),
        "that is not yet in force: {state}. They learn it from the others; run this again to make sure"
    );
    if !untold.is_empty() {
        note(format_args!("warning: {state}. They learn it from the others."));
    }
    Ok(())
}

/// Gives the nodes the folder's list, takes in theirs, and repeats the journal's revocations that either lacks. Returns the merged
/// list. Nodes that have all lost their disks admit no key until then.
pub async fn keep_in_step(folder: &ClusterFolder, client: &Client, survey: &Survey) -> Result<BackupKeys> {
    let (journal, admin, issuer) = (journal::read(folder)?, read_key(&folder.admin_key())?, Issuer::of(&client.map()));
    let lost_by = |keys: &BackupKeys| {
        let mut lost = BackupKeys::default();
        for (key, _) in keys.iter().filter(|(key, is_revoked)| !is_revoked && journal.has_revoked_everywhere(key)) {
            lost.merge(&BackupKeys::of_one(&admin, issuer, key, true), issuer);
        }
        lost
    };
    let (keys, _) = exchange(folder, client, survey, &lost_by(&notes::read(&folder.0.join(LIST_FILE))?)).await?;
    let lost = lost_by(&keys);
    if lost == BackupKeys::default() {
        return Ok(keys);
    }
    Ok(exchange(folder, client, survey, &lost).await?.0)
}

/// Returns the merged list, and the nodes that have the folder's with the `news`.
async fn exchange(
    folder: &ClusterFolder,
    client: &Client,
    survey: &Survey,
    news: &BackupKeys,
) -> Result<(BackupKeys, BTreeSet<NodeIndex>)> {
    let (path, issuer) = (folder.0.join(LIST_FILE), Issuer::of(&client.map()));
    let (mut keys, mut told) = (BackupKeys::default(), BTreeSet::new());
    // The folder of a separate cluster is a copy, and has the real one's.
    keys.merge(&notes::read(&path)?, issuer);
    if keys.merge(news, issuer) {
        notes::write(&path, &keys)?;
    }
    let mut has_learnt = false;
    for (node, reply) in ask_each(client, survey.answering(), &AdminRequest::BackupKeys(keys.clone())).await {
        if let Ok(AdminReply::BackupKeys(theirs)) = reply {
            has_learnt |= keys.merge(&theirs, issuer);
            told.insert(node.index);
        }
    }
    if has_learnt {
        keys.merge(&notes::read(&path)?, issuer);
        notes::write(&path, &keys)?;
    }
    Ok((keys, told))
}

/// A client with the folder's backup key if it has one, and otherwise with its admin key.
pub fn backup_client(folder: &ClusterFolder) -> Result<Client> {
    let path = folder.0.join(KEY_FILE);
    if !path.exists() {
        return admin_client(folder);
    }
    Ok(Client::new(read_key(&path)?, read_cluster(&folder.cluster_file())?))
}
