//! `instep cluster backup`: adds what a running cluster has saved to a backup.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::HumanBytes;
use instep_backup::{BackedUp, BackupOptions, back_up_and_prune};
use instep_net::Client;
use instep_node::AdminRequest;
use instep_survey::ClusterClock;
use serde_json::json;

use super::following::{self, Reading, note_pruned};
use super::{Folder, backup_keys::backup_client};
use crate::location::Location;
use crate::operate::connections::with_connections;
use crate::operate::journal::handing::back_up_journal;
use crate::operate::survey::{Depth, Survey, ask_each};
use crate::output::{Format, count, note, spinner};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(Args)]
pub struct Backup {
    #[command(flatten)]
    folder: Folder,
    /// The backup's folder, or s3://BUCKET/PREFIX: empty at first, and the same for each later run
    #[arg(value_parser = Location::parser())]
    dest: Location,
    /// For how long the backup keeps what has been deleted, or replaced by a full run
    #[arg(long, value_name = "DAYS", default_value_t = 7)]
    undo_days: u16,
    /// Take every change again and check every payload, as after damage to the backup
    #[arg(long)]
    full: bool,
    /// Keep running, and add each change within two seconds of its being saved
    #[arg(long, conflicts_with_all = ["full", "json"])]
    follow: bool,
    #[command(flatten)]
    format: Format,
}

pub async fn run(Backup { folder, dest, undo_days, full, follow, format }: Backup) -> Result<()> {
    let client = backup_client(&folder.files())?;
    let survey = Survey::take(&client, Depth::Spaces).await;
    survey.require_newest()?;
    let map = survey.in_force().context("no node answers")?;
    client.go_by(map);
    let (clock, dispute) = ClusterClock::read_latest(&client).await.context("nothing was backed up")?;
    if let Some(dispute) = dispute {
        note(format_args!("warning: this run takes nothing out, since {dispute}"));
    }
    let cannot_back_up = || format!("cannot back up to {dest}");
    let place = dest.open_to_write().with_context(cannot_back_up)?;
    if follow {
        let reading = Reading { clock, is_agreed: dispute.is_none() };
        let following = following::run(&client, place, DAY * undo_days.into(), reading);
        return following.await.with_context(cannot_back_up);
    }
    let undo_days = if dispute.is_some() { u16::MAX } else { undo_days };
    let run_ms = clock.now_ms();
    tell_of_run(&client, &survey, run_ms, false).await;
    let spaces = survey.spaces();
    let (ids, its_place) = (Vec::from_iter(spaces.iter().map(|space| space.id)), place.clone());
    let working = with_connections(&client, move |network| {
        let options = BackupOptions { is_full: full, ..BackupOptions::at(clock.now_ms()) };
        let bar = spinner("backing up");
        let mut watch = |so_far: &BackedUp| bar.set_message(totals(so_far));
        Ok(back_up_and_prune(network, its_place, &ids, &options, DAY * undo_days.into(), &mut watch)?)
    });
    let (done, pruned) = working.await.with_context(cannot_back_up)?;
    back_up_journal(&folder.files(), &client, place).await;

    if !done.lost_packs.is_empty() {
        note(format_args!("warning: the backup had lost {}, so this run was a full one", done.lost_packs.join(", ")));
    }
    for damage in &done.damage {
        let remedy = if full { "this run has asked for that again" } else { "the next run asks for that again" };
        note(format_args!("warning: {damage}; {remedy}"));
    }
    if done.lost_payloads > 0 {
        note(format_args!("warning: it lacks {} that no owner has", count(done.lost_payloads, "large payload")));
    }
    if pruned.changes + pruned.payloads > 0 {
        note_pruned(&pruned);
    }
    let mut failures = String::new();
    for (id, why) in done.failed.iter().chain(&pruned.failed) {
        let label = spaces.iter().find(|space| space.id == *id).map_or_else(|| id.to_string(), |space| space.label());
        failures += &format!("\n  {label}: {why}");
    }
    failures.extend(survey.unheard_co_owners().map(|why| format!("\n  {why}")));
    ensure!(failures.is_empty(), "the backup is incomplete, after {}:{failures}", totals(&done));
    tell_of_run(&client, &survey, run_ms, true).await;
    let result = json!({
        "spaces": spaces.len(), "changes": done.changes, "payloads": done.payloads, "payload_bytes": done.payload_bytes,
        "lost_payloads": done.lost_payloads,
    });
    format.print(&result, format_args!("backed up {}: {}", count(spaces.len() as u64, "space"), totals(&done)))
}

/// Devices keep their on-demand writes until a run has them. A node that misses this hears of the next run.
async fn tell_of_run(client: &Client, survey: &Survey, time_ms: u64, is_complete: bool) {
    let map = client.map();
    let answering = map.nodes.iter().filter(|node| survey.answer(node.index).is_some());
    ask_each(client, answering, &AdminRequest::BackupRun { time_ms, is_complete }).await;
}

fn totals(done: &BackedUp) -> String {
    let payloads = count(done.payloads, "large payload");
    format!("{} and {payloads} ({})", count(done.changes, "new change"), HumanBytes(done.payload_bytes))
}
