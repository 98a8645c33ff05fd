//! `instep cluster revoke`: takes devices out of every space.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use futures_util::{StreamExt, stream};
use instep_api::Code;
use instep_backup::{Entry, Intent};
use instep_model::{DeviceId, Members};
use instep_net::{Client, ClientError, Edited, clock_ms};

use super::{Folder, admin_client};
use crate::exit::failure;
use crate::operate::device_list::{self, Devices, name_some};
use crate::operate::journal::JournalFolder;
use crate::operate::survey::{Depth, SpaceSummary, Survey};
use crate::output::{count, note, print};

/// Each has a connection.
const SPACES_AT_ONCE: usize = 64;
const FAILURES_NAMED: usize = 10;

#[derive(Args)]
pub struct Revoke {
    #[command(flatten)]
    folder: Folder,
    #[command(flatten)]
    devices: Devices,
    /// Give up on a space after this many seconds without progress
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    timeout: u32,
}

pub async fn run(Revoke { folder, devices, timeout }: Revoke) -> Result<()> {
    let folder = folder.files();
    let mut client = admin_client(&folder)?;
    client.patience = Duration::from_secs(timeout.into());
    let devices = devices.read(&client.map())?.devices;
    let survey = Survey::take(&client, Depth::Spaces).await;
    let newest = survey.require_newest()?;
    client.go_by(survey.in_force().unwrap_or(newest));
    client.avoided = survey.silent_in(&client.map());
    // Waiting for those that cannot save would leave the devices in all the others meanwhile.
    let (spaces, stopped): (Vec<_>, Vec<_>) =
        survey.spaces().into_iter().filter(|space| !space.deleted).partition(SpaceSummary::can_be_checked);
    let mut failures = Vec::from_iter(survey.unheard_co_owners());
    failures.extend(stopped.iter().map(|space| format!("{}: too few of its owners serve it", space.label())));

    let asked = device_list::to_look_up(&devices);
    let mut spaces = in_each(spaces, &mut failures, async |space| client.members_among(space.id, &asked).await).await;
    let has_all_grants = failures.is_empty() && !spaces.iter().any(|(space, _)| space.closed);
    check_ids(&client, &devices, &spaces, has_all_grants)?;

    // Elsewhere it is revoked too: a grant may be on its way, or come back after a restore, or an old list may be granted again.
    let has_any = |members: &Members| devices.iter().any(|device| members.role(device).is_some());
    spaces.sort_by_cached_key(|(_, members)| !has_any(members));
    let spaces = spaces.into_iter().map(|(space, _)| space).collect();
    let revoked = in_each(spaces, &mut failures, async |space| client.set_role(space.id, &devices, None).await).await;
    let with_members = revoked.iter().filter(|(_, edited)| has_any(&edited.before)).count();
    let entry = |(space, Edited { before, changes }): (SpaceSummary, Edited)| {
        let (name, intent) = (before.name().unwrap_or_default().into(), Intent::limit(devices.clone(), None));
        Entry { space: space.id, name, time_ms: clock_ms(), intent, changes }
    };
    let entries = Vec::from_iter(revoked.into_iter().map(entry));
    JournalFolder::At(folder.0).record_all(&entries)?;

    let (devices, spaces) = (count(devices.len() as u64, "device"), count(entries.len() as u64, "space"));
    let done = format!("revoked {devices} in {spaces}; spaces that had any as a member: {with_members}");
    let failed = failures.len();
    failures.truncate(FAILURES_NAMED);
    ensure!(
        failed == 0,
        "{done}. Run this again, since that is not all (failures: {failed}):\n  {}",
        failures.join("\n  ")
    );
    print(done)
}

/// Does `work` in many spaces at once, and gives its results. A space that has been deleted meanwhile is no failure.
async fn in_each<T>(
    spaces: Vec<SpaceSummary>,
    failures: &mut Vec<String>,
    work: impl AsyncFn(&SpaceSummary) -> Result<T, ClientError>,
) -> Vec<(SpaceSummary, T)> {
    let mut outcomes =
        stream::iter(spaces).map(async |space| (work(&space).await, space)).buffer_unordered(SPACES_AT_ONCE);
    let mut results = Vec::new();
    while let Some((outcome, space)) = outcomes.next().await {
        match outcome {
            Ok(result) => results.push((space, result)),
            Err(ClientError::Deleted(_)) => {}
            Err(error) => failures.push(format!("{}: {error}", space.label())),
        }
    }
    results
}

/// Fails for a secret, and for an id that no space has had, since a mistyped one would leave the real device in.
fn check_ids(
    client: &Client,
    devices: &[DeviceId],
    spaces: &[(SpaceSummary, Members)],
    has_all_grants: bool,
) -> Result<()> {
    let map = client.map();
    for (_, members) in spaces {
        device_list::ensure_public(devices, &map, members)?;
    }
    let is_stranger = |device: &DeviceId| !spaces.iter().any(|(_, members)| members.has_granted(device));
    let strangers = Vec::from_iter(devices.iter().copied().filter(is_stranger));
    if strangers.is_empty() {
        return Ok(());
    }
    let named = name_some(&strangers);
    let cause = format!("nothing was changed: no space has ever had {named}; `instep cluster devices` shows the ids");
    ensure!(!has_all_grants, failure(Code::NotFound, cause));
    note(format_args!("no space that could be checked has a grant for {named}; is an id mistyped?"));
    Ok(())
}
