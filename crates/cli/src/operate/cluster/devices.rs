//! `instep cluster devices`: the members of all spaces, and when each was last seen.

use std::io::Write;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use indicatif::HumanDuration;
use instep_model::TypeName;
use instep_net::clock_ms;
use instep_survey::{DeviceSummary, Devices, Membership, Reported, Seen, Types};

use super::{Folder, admin_client};
use crate::operate::survey::{Depth, Survey};
use crate::output::{Format, count, note, plain};

/// How many spaces or types a cell of the table names.
const NAMED: usize = 3;

pub(super) const RESTORE_THEM: &str = "Give their folders to `instep cluster restore`.";

#[derive(Args)]
pub struct List {
    #[command(flatten)]
    folder: Folder,
    /// Only those that no node has seen for this long, such as 7d, or ever
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    not_seen: Option<Duration>,
    #[command(flatten)]
    format: Format,
}

pub async fn run(List { folder, not_seen, format }: List) -> Result<()> {
    let client = admin_client(&folder.files())?;
    let now_ms = clock_ms();
    let survey = Survey::take(&client, Depth::Spaces).await;
    survey.require_newest()?;
    let Devices { mut devices, gaps, has_all_members } = Devices::list(&client, &survey).await;
    for gap in gaps {
        note(format_args!("warning: {gap}"));
    }
    if let Some(time) = not_seen {
        let since_ms = now_ms.saturating_sub(time.as_millis().try_into().unwrap_or(u64::MAX));
        devices.retain(|device| device.is_silent_since(since_ms));
    }
    devices.sort_by_key(|device| device.seen.last_seen_ms);
    format.print(&devices, if format.json { String::new() } else { table(&devices, now_ms)? })?;
    let holders = devices.iter().filter(|device| device.seen.reported.refused_after_restore > Some(0)).count();
    if holders > 0 {
        note(format_args!(
            "saved changes were refused after a restore on {}. {RESTORE_THEM}",
            count(holders as u64, "device")
        ));
    }
    ensure!(has_all_members, "the list may lack members, or have former ones");
    Ok(())
}

fn table(devices: &[DeviceSummary], now_ms: u64) -> Result<String> {
    let ago = |time_ms: &Option<u64>| match time_ms.map(|time_ms| now_ms.saturating_sub(time_ms)) {
        Some(..1000) => "now".into(),
        Some(ms) => format!("{} ago", HumanDuration(Duration::from_millis(ms))),
        None => "never".into(),
    };
    let mut table = tabwriter::TabWriter::new(Vec::new());
    write!(table, "ID\tSEEN\tIN STEP\tWRITES\tVERSION\tSPACES\tTYPES\tLABEL")?;
    for DeviceSummary { id, label, seen, spaces, former_spaces } in devices {
        let Seen { last_seen_ms, last_in_step_ms, types, version, reported, .. } = seen;
        let name = |space: &Membership| space.name.clone().unwrap_or_else(|| space.id.to_string());
        let types = match types {
            Some(Types(Some(types))) => name_some(types.iter().map(TypeName::to_string)),
            Some(Types(None)) => "all".into(),
            None => "-".into(),
        };
        let [version, label] = [version, label].map(|text| plain(text.as_deref().unwrap_or("-")));
        let names = spaces.iter().map(name).chain(former_spaces.iter().map(|space| format!("({})", name(space))));
        let (spaces, writes) = (name_some(Vec::from_iter(names).into_iter()), describe_writes(reported));
        let has_wrong_times = last_seen_ms.is_none() && seen.types.is_some();
        let [seen, in_step] =
            [last_seen_ms, last_in_step_ms].map(|time| if has_wrong_times { "unknown".into() } else { ago(time) });
        write!(table, "\n{id}\t{seen}\t{in_step}\t{writes}\t{version}\t{spaces}\t{types}\t{label}")?;
    }
    Ok(String::from_utf8(table.into_inner()?)?)
}

fn describe_writes(reported: &Reported) -> String {
    let Reported { unsaved: Some(unsaved), refused: Some(refused), refused_after_restore, .. } = *reported else {
        return "-".into();
    };
    let restored = refused_after_restore.unwrap_or(0);
    let counts =
        [(unsaved, "unsaved"), (refused.saturating_sub(restored), "refused"), (restored, "refused after a restore")];
    let parts =
        Vec::from_iter(counts.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("{count} {what}")));
    if parts.is_empty() { "saved".into() } else { parts.join(", ") }
}

fn name_some(names: impl ExactSizeIterator<Item = String>) -> String {
    let more = match names.len() {
        0 => "none".into(),
        1..=NAMED => String::new(),
        count => format!(" and {} more", count - NAMED),
    };
    format!("{}{more}", plain(&Vec::from_iter(names.take(NAMED)).join(",")))
}
