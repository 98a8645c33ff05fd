//! `instep cluster backup`: adds what a running cluster has saved to a backup's folder.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures_util::{StreamExt, stream};
use indicatif::HumanBytes;
use instep_backup::{Archive, BackedUp, BackupOptions, Pruned, back_up};
use instep_disk::RealDisk;
use instep_model::{Members, SpaceId};
use instep_net::{Client, clock_ms};
use serde_json::json;
use tokio::runtime::Handle;

use super::{Folder, admin_client};
use crate::operate::connections::with_connections;
use crate::operate::journal::SPACES_AT_ONCE;
use crate::operate::survey::{Depth, Survey};
use crate::output::{Format, count, note, spinner};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(Args)]
pub struct Backup {
    #[command(flatten)]
    folder: Folder,
    /// The backup's folder: empty at first, and the same for each later run
    dest: PathBuf,
    /// For how long the backup keeps what has been deleted, or replaced by a full run
    #[arg(long, value_name = "DAYS", default_value_t = 7)]
    undo_days: u16,
    /// Take every change again and check every payload, as after damage to the backup
    #[arg(long)]
    full: bool,
    #[command(flatten)]
    format: Format,
}

pub async fn run(Backup { folder, dest, undo_days, full, format }: Backup) -> Result<()> {
    let client = admin_client(&folder.files())?;
    let options = BackupOptions { is_full: full, ..BackupOptions::at(clock_ms()) };
    let survey = Survey::take(&client, Depth::Spaces).await;
    survey.require_newest()?;
    let map = survey.in_force().context("no node answers")?;
    client.go_by(map);
    let spaces = survey.spaces();
    let (mut ids, admin, path) = (Vec::from_iter(spaces.iter().map(|space| space.id)), client.id(), dest.clone());
    let live = Vec::from_iter(spaces.iter().filter(|space| !space.deleted).map(|space| space.id));
    let (runtime, asker) = (Handle::current(), client.clone());
    let working = with_connections(&client, move |network| {
        let mut archive = Archive::open_or_create(Arc::new(RealDisk::open(path)?.for_its_owner()), admin)?;
        let bar = spinner("backing up");
        // The backup's deletion would take all that such a space has, and all that it gets.
        let undeleted = runtime.block_on(undeleted(&asker, &archive, live));
        ids.retain(|space| !undeleted.contains(space));
        let mut done = back_up(network, &mut archive, &ids, &options, &mut |so_far| bar.set_message(totals(so_far)))?;
        if !undeleted.is_empty() {
            let why =
                "this backup has a deletion in it that the cluster lacks; if that was undone, back up to a new folder";
            done.failed.extend(undeleted.into_iter().map(|space| (space, why.into())));
            return Ok((done, Pruned::default()));
        }
        Ok((done, archive.prune(options.time_ms, DAY * undo_days.into())?))
    });
    let (done, pruned) = working.await.with_context(|| format!("cannot back up to {}", dest.display()))?;

    if !done.lost_packs.is_empty() {
        note(format_args!("warning: the backup had lost {}, so this run was a full one", done.lost_packs.join(", ")));
    }
    if done.lost_payloads > 0 {
        note(format_args!("warning: it lacks {} that no owner has", count(done.lost_payloads, "large payload")));
    }
    if pruned.changes + pruned.payloads > 0 {
        let (changes, payloads) = (count(pruned.changes, "change"), count(pruned.payloads, "large payload"));
        note(format_args!("took out {changes} and {payloads} that were deleted or are there twice"));
    }
    let mut failures = String::new();
    for space in &spaces {
        failures.extend(done.failed.get(&space.id).map(|why| format!("\n  {}: {why}", space.label())));
    }
    failures.extend(survey.unheard_co_owners().map(|why| format!("\n  {why}")));
    ensure!(failures.is_empty(), "the backup is incomplete, after {}:{failures}", totals(&done));
    let result = json!({
        "spaces": spaces.len(), "changes": done.changes, "payloads": done.payloads, "payload_bytes": done.payload_bytes,
        "lost_payloads": done.lost_payloads,
    });
    format.print(&result, format_args!("backed up {}: {}", count(spaces.len() as u64, "space"), totals(&done)))
}

/// The `live` spaces that lack a deletion which the backup has.
async fn undeleted(client: &Client, archive: &Archive, live: Vec<SpaceId>) -> Vec<SpaceId> {
    let look = async |space| {
        let expired = archive.expired_periods(space);
        let lacks_cutoff = |members: Members| expired.iter().any(|period| !members.has_expired(period));
        // Where no owner answers, the run fails by itself.
        let is_undeleted = archive.has_deleted(space)
            || !expired.is_empty() && client.members_among(space, &[]).await.is_ok_and(lacks_cutoff);
        stream::iter(is_undeleted.then_some(space))
    };
    stream::iter(live).map(look).buffer_unordered(SPACES_AT_ONCE).flatten().collect().await
}

fn totals(done: &BackedUp) -> String {
    let payloads = count(done.payloads, "large payload");
    format!("{} and {payloads} ({})", count(done.changes, "new change"), HumanBytes(done.payload_bytes))
}
