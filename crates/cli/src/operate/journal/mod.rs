//! The journal of revocations and deletions in a cluster's folder: finding, reading and writing it.
//!
//! | module | job |
//! |---|---|
//! | `dating` | asking the owners where in their logs a deletion is made |
//! | `deletions` | noting a deletion before it is sent, and learning what came of an interrupted one |
//! | `handing` | handing it to the nodes, from which backups fetch it |
//! | `merging` | taking in the copies that a restore's sources have |
//! | `replay` | signing afresh what a space lacks |
//! | `audit` | comparing the open spaces with the journal, in both directions |

pub mod audit;
pub mod dating;
pub mod deletions;
pub mod handing;
mod merging;
mod replay;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use instep_backup::{Entry, Intent, Journal, Scope};
use instep_disk::durable;
use instep_model::{ChangeId, SpaceId};
use instep_net::{Client, ClusterFolder, clock_ms, read_cluster, read_key};
pub use merging::merge_copies;
pub use replay::{Comparison, Membership, describe, memberships, replay};

use crate::output::note;

/// How many spaces are asked about at a time.
pub const SPACES_AT_ONCE: usize = 32;

/// Where a command notes what it has revoked or deleted.
pub enum JournalFolder {
    At(PathBuf),
    /// The cluster's key was used away from the cluster's folder.
    Unknown,
    /// `cluster repair` copies the edits of a space's own admins.
    NotNeeded,
}

impl JournalFolder {
    /// Finds the cluster's folder from the `files` that a command was given. A separate cluster has the real one's key.
    pub fn beside(files: [&Path; 2], client: &Client) -> Self {
        let map = client.map();
        if client.id() != map.admin {
            return Self::NotNeeded;
        }
        let is_the_clusters = |folder: &ClusterFolder| {
            read_cluster(&folder.cluster_file()).is_ok_and(|its| its.admin == map.admin && its.fork == map.fork)
                && read_key(&folder.admin_key()).is_ok_and(|key| key.id() == map.admin)
        };
        let mut folders = files.into_iter().map(|file| ClusterFolder(durable::parent_of(file).into()));
        folders.find(is_the_clusters).map_or(Self::Unknown, |folder| Self::At(folder.0))
    }

    /// Call it once the `changes` are saved, and before reporting success.
    pub fn record(&self, space: SpaceId, name: &str, intent: Intent, changes: Vec<ChangeId>) -> Result<()> {
        self.record_all(&[Entry::new(space, name, clock_ms(), intent, changes)])
    }

    pub fn record_all(&self, entries: &[Entry]) -> Result<()> {
        let why = match self {
            Self::NotNeeded => return Ok(()),
            Self::Unknown => "the admin key is not in the cluster's folder".into(),
            Self::At(folder) => match Journal::record(folder, entries) {
                Err(error) if is_read_only(&error) => format!("{} is read-only", folder.display()),
                outcome => {
                    handing::make_due(folder, Scope::NewFiles);
                    let folder = folder.display();
                    return outcome
                        .with_context(|| format!("it is saved, but not in the journal in {folder}; run this again"));
                }
            },
        };
        note(format_args!("warning: {why}, so this is in no journal; repeat it after restoring an earlier backup"));
        Ok(())
    }

    /// The journal, which is empty if there is no folder.
    pub fn read(&self) -> Result<Journal> {
        match self {
            Self::At(folder) => read(&ClusterFolder(folder.clone())),
            Self::Unknown | Self::NotNeeded => Ok(Journal::default()),
        }
    }
}

fn is_read_only(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
}

pub fn read(folder: &ClusterFolder) -> Result<Journal> {
    Journal::read(&folder.0).context("cannot read the journal of revocations; mend or remove that entry")
}
