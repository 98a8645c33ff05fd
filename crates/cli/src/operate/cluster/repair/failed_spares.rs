//! Withdrawing a replacement of which a spare has died, is cut off or has no room. It would wait for good, and keep any other spare
//! from being used.
//!
//! The nodes do not know who has begun a change. So a repair notes its spares in the cluster's folder, and withdraws no other change.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use instep_model::{DeviceId, NodeIndex};
use instep_net::{Client, ClusterFolder, clock_ms};
use serde::{Deserialize, Serialize};

use super::{absence, ailments::has_bad_disk};
use crate::operate::cluster::{abort, notes, spares::Spare};
use crate::operate::survey::{Depth, Survey, Unanswered};

const FILE: &str = "replacing.json";
/// A withdrawal uses the spare up, so it gets this long to start however short `--after` is.
const LEAST_PATIENCE: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// A spare that the last repair has put in the place of a node.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Heir {
    of: NodeIndex,
    id: DeviceId,
    /// Since when each look has found that its disk takes no more.
    stuck_since_ms: Option<u64>,
}

/// Has to come before the replacement is proposed.
pub fn note_heirs(folder: &ClusterFolder, heirs: &[(NodeIndex, Spare)]) -> Result<()> {
    let heirs = heirs.iter().map(|(of, spare)| Heir { of: *of, id: spare.id, stuck_since_ms: None });
    notes::write(&folder.0.join(FILE), &Vec::from_iter(heirs))
}

/// The new nodes that have long held up the change that is under way, if that is a repair's.
fn failed(folder: &ClusterFolder, survey: &Survey, after: Duration) -> Result<Vec<NodeIndex>> {
    let Some((in_force, newest)) = survey.in_force().zip(survey.newest()) else { return Ok(Vec::new()) };
    let (path, now_ms, patience) = (folder.0.join(FILE), clock_ms(), after.max(LEAST_PATIENCE));
    let earlier: Vec<Heir> = notes::read(&path)?;
    let (mut heirs, mut failed) = (earlier.clone(), Vec::new());
    for heir in heirs.iter_mut().filter(|heir| in_force.node(heir.of).is_some() && newest.node(heir.of).is_none()) {
        let Some(node) = newest.node_with_id(&heir.id).map(|node| node.index) else { continue };
        if let Some(answer) = survey.answer(node) {
            let is_stuck = has_bad_disk(&answer.status);
            heir.stuck_since_ms = is_stuck.then(|| heir.stuck_since_ms.unwrap_or(now_ms).min(now_ms));
        }
        let is_starting = matches!(survey.nodes.get(&node), Some((_, Err(Unanswered::StandingBy))));
        let is_missed = !is_starting && (patience..Duration::MAX).contains(&absence(survey, node));
        let is_stuck =
            heir.stuck_since_ms.is_some_and(|it| Duration::from_millis(now_ms.saturating_sub(it)) >= patience);
        failed.extend((is_missed || is_stuck && survey.answer(node).is_some()).then_some(node));
    }
    if heirs != earlier {
        notes::write(&path, &heirs)?;
    }
    failed.retain(|_| survey.is_changing() && survey.closure().is_empty());
    Ok(failed)
}

/// Fails if there was such a change, since a person has to look at the spare.
pub async fn withdraw_if_any(folder: &ClusterFolder, survey: &Survey, after: Duration) -> Result<()> {
    let nodes = failed(folder, survey, after)?;
    if nodes.is_empty() {
        return Ok(());
    }
    let state = format!("the spares that were to be nodes {nodes:?} are dead or cut off, or their disks take no more");
    abort::run(folder).await.context(state.clone())?;
    bail!("{state}, so that change is withdrawn; the next run takes other spares, if any stand by")
}

/// Waits for a replacement, unless any of its spares fails meanwhile.
pub async fn watch_over(
    replacing: impl Future<Output = Result<()>>,
    folder: &ClusterFolder,
    client: &Client,
    after: Duration,
) -> Result<()> {
    let failing = async {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let survey = Survey::take(client, Depth::Nodes).await;
            if !failed(folder, &survey, after)?.is_empty() {
                return anyhow::Ok(survey);
            }
        }
    };
    let survey = tokio::select! {
        outcome = Box::pin(replacing) => return outcome,
        survey = failing => survey?,
    };
    withdraw_if_any(folder, &survey, after).await
}
