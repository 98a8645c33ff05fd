//! `instep cluster reinstate`: lifts the bans of `cluster revoke`, so that grants can let those devices in again.

use anyhow::{Result, ensure};
use futures_util::StreamExt;
use instep_api::Code;
use instep_backup::{Entry, Journal};
use instep_net::{ClientError, clock_ms};

use super::revoke::{Everywhere, Scope, ensure_complete, in_each};
use crate::exit::failure;
use crate::operate::device_list::name_some;
use crate::operate::{bans, journal};
use crate::output::{count, print};

pub async fn run(arguments: Everywhere) -> Result<()> {
    let Scope { folder, client, devices, saving, stuck, mut failures, .. } = arguments.scope().await?;
    let spaces = [saving, stuck].concat();
    let mut known = journal::read(&folder)?.bans();
    known.retain(|device, _| devices.binary_search(device).is_ok());
    let look_up = async |space| client.members_among(space, &devices).await;
    let (mut answers, mut banning) = (in_each(&spaces, &look_up), Vec::new());
    while let Some((space, answer)) = answers.next().await {
        match answer {
            Ok(members) if members.bans().next().is_none() => {}
            Ok(members) => {
                bans::merge(&mut known, members.bans());
                banning.push(space.clone());
            }
            Err(ClientError::Deleted(_)) => {}
            Err(error) => failures.push(format!("{}: {error}", space.label())),
        }
    }

    let strangers = Vec::from_iter(devices.iter().copied().filter(|device| !known.contains_key(device)));
    if !strangers.is_empty() {
        ensure_complete("nothing was changed", &failures)?;
    }
    let cause = format!(
        "nothing was changed: no `cluster revoke` of 0.11.0 or later has named {}; `instep space grant --reinstate` \
         is enough for those",
        name_some(&strangers)
    );
    ensure!(strangers.is_empty(), failure(Code::NotFound, cause));

    let lifts = known.into_iter().map(|(device, ban)| (device, ban.lifted())).collect();
    // The journal comes first, or `cluster repair` would ban them again in the spaces that are created later.
    Journal::record(&folder.0, &Entry::of_bans(&lifts, clock_ms()))?;
    let lift = async |space| client.copy_bans(space, &lifts).await;
    let mut outcomes = in_each(&banning, &lift);
    while let Some((space, outcome)) = outcomes.next().await {
        match outcome {
            Ok(()) | Err(ClientError::Deleted(_)) => {}
            Err(error) => failures.push(format!("{}: {error}", space.label())),
        }
    }
    let devices = count(devices.len() as u64, "device");
    ensure_complete(&format!("{devices} may be granted again in some spaces"), &failures)?;
    print(format!("{devices} may be granted again, with `instep space grant --reinstate`"))
}
