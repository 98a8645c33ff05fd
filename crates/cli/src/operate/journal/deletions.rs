//! A deletion whose command is interrupted may be on one owner alone, and takes effect when that returns. So it is noted
//! before it is sent, and is in doubt until the owners have shown what came of it.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use instep_backup::{Entry, Intent, Journal, Pending, Scope};
use instep_model::{Root, SpaceId};
use instep_net::{Client, ClientError, ClusterFolder, clock_ms, fresh_random};

use super::dating::logs_of_owners;
use super::{JournalFolder, describe, handing, is_read_only};
use crate::operate::retain::date;
use crate::operate::survey::ClusterClock;
use crate::output::note;

/// A deletion that a command is about to send. If it is dropped, it stays in doubt.
pub struct Deleting {
    journal: JournalFolder,
    entry: Entry,
    pending: Option<Pending>,
}

impl Deleting {
    pub async fn begin(
        journal: JournalFolder,
        client: &Client,
        space: SpaceId,
        name: &str,
        intent: Intent,
    ) -> Result<Self> {
        let mut entry = Entry::new(space, name, clock_ms(), intent, Vec::new());
        if entry.intent == Intent::DeleteSpace && matches!(journal, JournalFolder::At(_)) {
            // A restore compares its time with those of backups, which go by the nodes' clocks.
            let (logs, clock) = tokio::join!(logs_of_owners(client, space), ClusterClock::read_unchecked(client));
            entry = Entry { logs, time_ms: clock.now_ms(), ..entry };
        }
        let pending = match &journal {
            JournalFolder::At(folder) => match Pending::begin(folder, entry.clone(), fresh_random()) {
                // Recording it warns of that.
                Err(error) if is_read_only(&error) => None,
                pending => Some(pending.context("nothing was deleted: cannot write the journal")?),
            },
            JournalFolder::Unknown | JournalFolder::NotNeeded => None,
        };
        Ok(Self { journal, entry, pending })
    }

    /// Call it once the deletion is saved. That also ends the doubt about earlier tries.
    pub fn confirm(self) -> Result<()> {
        self.journal.record_all(std::slice::from_ref(&self.entry))?;
        if let (Some(pending), JournalFolder::At(folder)) = (self.pending, &self.journal) {
            pending.end()?;
            for earlier in Pending::interrupted(folder)? {
                if covers(&self.entry, &earlier.entry) {
                    earlier.end()?;
                }
            }
        }
        Ok(())
    }
}

fn covers(done: &Entry, other: &Entry) -> bool {
    match (&done.intent, &other.intent) {
        _ if done.space != other.space => false,
        (Intent::DeleteSpace, _) => true,
        (Intent::Erase(done), Intent::Erase(other)) => ids(other).is_subset(&ids(done)),
        _ => false,
    }
}

fn ids(roots: &[Root]) -> BTreeSet<instep_model::TreeId> {
    roots.iter().map(Root::id).collect()
}

fn interrupted(folder: &ClusterFolder) -> Result<Vec<Pending>> {
    Pending::interrupted(&folder.0).context("cannot read the journal's pending deletions")
}

fn doubt(Entry { name, time_ms, intent, .. }: &Entry) -> String {
    format!(
        "{name:?}: {} was interrupted at {}, and may yet take effect. Run that command again or, once all three owners \
         are up, `instep cluster repair`",
        describe(intent),
        date(*time_ms)
    )
}

/// The deletions that are in doubt, in words.
pub fn in_doubt(folder: &ClusterFolder) -> Result<Vec<String>> {
    Ok(interrupted(folder)?.iter().map(|pending| doubt(&pending.entry)).collect())
}

/// Learns what came of the interrupted deletions, and signs none. Gives those that stay in doubt, in words.
pub async fn settle(folder: &ClusterFolder, client: &Client) -> Result<Vec<String>> {
    let mut doubts = Vec::new();
    for pending in interrupted(folder)? {
        let entry = &pending.entry;
        let outcome = match final_effect(client, entry).await {
            Ok(Some(intent)) => {
                let outcome = format!("{} has taken effect", describe(&intent));
                Journal::record(&folder.0, &[Entry { intent, ..entry.clone() }])?;
                handing::make_due(&folder.0, Scope::NewFiles);
                outcome
            }
            Ok(None) => "nothing has come of it".into(),
            Err(error) => {
                doubts.push(format!("{}: {error}", doubt(entry)));
                continue;
            }
        };
        note(format_args!("{:?}: {} was interrupted, and {outcome}", entry.name, describe(&entry.intent)));
        pending.end()?;
    }
    Ok(doubts)
}

/// The part of a deletion that has taken effect. It fails if more may.
async fn final_effect(client: &Client, entry: &Entry) -> Result<Option<Intent>, ClientError> {
    let so_far = effect(client, entry).await?;
    if so_far.as_ref() == Some(&entry.intent) {
        return Ok(so_far);
    }
    client.hear_all_owners(entry.space).await?;
    effect(client, entry).await
}

async fn effect(client: &Client, Entry { space, intent, .. }: &Entry) -> Result<Option<Intent>, ClientError> {
    let roots = if let Intent::Erase(roots) = intent { &roots[..] } else { &[] };
    let found = match client.find_objects(*space, &ids(roots)).await {
        Err(ClientError::Deleted(_)) => return Ok(Some(intent.clone())),
        Err(ClientError::NoSuchSpace) => return Ok(None),
        found => found?,
    };
    let erased = Vec::from_iter(found.into_values().filter(|object| object.is_erased).map(|object| object.root));
    Ok((!erased.is_empty()).then_some(Intent::Erase(erased)))
}
