//! Noticing that a space's owners have been rolled back together.
//!
//! No node can, if none has seen more than its disk has. So the cluster's folder remembers how far their logs have got.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Result;
use instep_model::NodeIndex;
use instep_net::{Client, ClusterFolder, clock_ms};
use instep_node::{AdminReply, AdminRequest};
use serde::{Deserialize, Serialize};

use super::notes;
use crate::operate::retain::date;
use crate::operate::survey::{Survey, ask_each};

#[derive(Serialize, Deserialize)]
struct Log {
    /// The length that it has reached in each of its last boots.
    extents: BTreeMap<u64, u64>,
    /// Each loss that its node notices adds to these.
    lost_boots: BTreeSet<u64>,
}

#[derive(Default, Serialize, Deserialize)]
struct Seen {
    era: u64,
    time_ms: u64,
    logs: BTreeMap<NodeIndex, Log>,
}

fn path(folder: &ClusterFolder) -> PathBuf {
    folder.0.join("journal/.logs.json")
}

impl Log {
    /// One that has no boot in common with the `earlier` one is on another disk, and has been filled from its peers.
    fn has_gone_back(&self, earlier: &Self) -> bool {
        let common =
            earlier.extents.iter().filter_map(|(boot, extent)| Some(*extent.min(self.extents.get(boot)?))).max();
        common.is_some_and(|common| earlier.extents.values().any(|extent| *extent > common))
    }
}

/// Compares the logs with those of the last time. It tells of a rollback in words, and goes on doing so until [`forget`].
pub async fn find(folder: &ClusterFolder, client: &Client, survey: &Survey) -> Result<Option<String>> {
    let era = survey.require_newest()?.era();
    // A later era means that another folder has opened the cluster. An earlier one is itself a rollback.
    let earlier = notes::read::<Seen>(&path(folder)).ok().filter(|seen| seen.era >= era).unwrap_or_default();
    let (mut logs, mut rolled_back, mut unaware) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    for (node, reply) in ask_each(client, survey.answering(), &AdminRequest::LogHistory).await {
        let Ok(AdminReply::LogHistory(history)) = reply else { continue };
        let log = Log {
            extents: history.extents.iter().map(|it| (it.boot.0, it.offset)).collect(),
            lost_boots: history.lost_boots.iter().map(|boot| boot.0).collect(),
        };
        if let Some(earlier) = earlier.logs.get(&node.index).filter(|earlier| log.has_gone_back(earlier)) {
            rolled_back.insert(node.index);
            unaware.extend(log.lost_boots.is_subset(&earlier.lost_boots).then_some(node.index));
        }
        logs.insert(node.index, log);
    }
    // Two owners can have saved a change of which the third has never heard. One that has noticed may have caught up from
    // one that has not.
    let may_have_lost = |owners: &[NodeIndex]| {
        owners.iter().filter(|it| rolled_back.contains(it)).count() >= 2 && owners.iter().any(|it| unaware.contains(it))
    };
    if survey.spaces().iter().any(|space| !space.closed && may_have_lost(&space.owners)) {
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
    if path(folder).parent().is_some_and(Path::exists) {
        notes::write(&path(folder), &Seen { era, time_ms: clock_ms(), logs })?;
    }
    Ok(None)
}

/// Call it once the operator has opened the cluster.
pub fn forget(folder: &ClusterFolder) -> Result<()> {
    super::unfinished::remove(&path(folder))
}
