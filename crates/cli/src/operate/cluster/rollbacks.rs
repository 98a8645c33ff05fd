//! Noticing that all of a space's owners have been rolled back.
//!
//! No node can, since none has seen more than its disk has. So the cluster's folder remembers how far their logs have got.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::Result;
use instep_model::NodeIndex;
use instep_net::{Client, ClusterFolder, clock_ms};
use instep_node::{AdminReply, AdminRequest};
use serde::{Deserialize, Serialize};

use super::notes;
use crate::operate::retain::date;
use crate::operate::survey::{Survey, ask_each};

/// The length that a log has reached in each of its last boots.
type Extents = BTreeMap<u64, u64>;

#[derive(Default, Serialize, Deserialize)]
struct Seen {
    era: u64,
    time_ms: u64,
    logs: BTreeMap<NodeIndex, Extents>,
}

fn path(folder: &ClusterFolder) -> PathBuf {
    folder.0.join("logs.json")
}

/// A log that has no boot in common with the earlier one is on another disk, and has been filled from its peers.
fn has_gone_back(earlier: &Extents, present: &Extents) -> bool {
    let common = earlier.iter().filter_map(|(boot, extent)| Some(*extent.min(present.get(boot)?))).max();
    common.is_some_and(|common| earlier.values().any(|extent| *extent > common))
}

/// Compares the logs with those of the last time. It tells of a rollback in words, and goes on doing so until [`forget`].
pub async fn find(folder: &ClusterFolder, client: &Client, survey: &Survey) -> Result<Option<String>> {
    let era = survey.require_newest()?.era();
    let earlier = notes::read::<Seen>(&path(folder)).ok().filter(|seen| seen.era == era).unwrap_or_default();
    let (mut logs, mut rolled_back) = (BTreeMap::new(), BTreeSet::new());
    for (node, reply) in ask_each(client, survey.answering(), &AdminRequest::LogHistory).await {
        let Ok(AdminReply::LogHistory(history)) = reply else { continue };
        let extents = Extents::from_iter(history.extents.iter().map(|it| (it.boot.0, it.offset)));
        if earlier.logs.get(&node.index).is_some_and(|earlier| has_gone_back(earlier, &extents)) {
            rolled_back.insert(node.index);
        }
        logs.insert(node.index, extents);
    }
    // An owner that was not rolled back shows it to the others, once it is up.
    let mut open_spaces = survey.spaces().into_iter().filter(|space| !space.closed);
    if open_spaces.any(|space| space.owners.iter().all(|owner| rolled_back.contains(owner))) {
        return Ok(Some(format!(
            "the disks of nodes {:?} have been rolled back since {}, and may have lost saved changes. Restore from the \
             latest backup, check the members, and run `instep cluster open`",
            Vec::from_iter(rolled_back),
            date(earlier.time_ms)
        )));
    }
    // The rest of a rollback may show only when an absent node is back.
    if logs.len() < survey.require_newest()?.nodes.len() {
        logs.retain(|node, _| !rolled_back.contains(node));
        logs = earlier.logs.into_iter().chain(logs).collect();
    }
    notes::write(&path(folder), &Seen { era, time_ms: clock_ms(), logs })?;
    Ok(None)
}

/// Call it once the operator has opened the cluster.
pub fn forget(folder: &ClusterFolder) -> Result<()> {
    super::unfinished::remove(&path(folder))
}
