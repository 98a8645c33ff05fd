//! Withdrawing a replacement whose spare has died or is cut off. It would wait for good, and keep any other spare from being used.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use instep_model::{ClusterMap, NodeIndex, NodeInfo};
use instep_net::{Client, ClusterFolder};

use super::absence;
use crate::operate::cluster::{abort, spares};
use crate::operate::survey::{Depth, Survey, Unanswered};

/// A withdrawal uses the spare up, so it gets this long to start however short `--after` is.
const LEAST_PATIENCE: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_secs(5);

fn only_in<'a>(map: &'a ClusterMap, other: &ClusterMap) -> Vec<&'a NodeInfo> {
    map.nodes.iter().filter(|node| other.node(node.index).is_none()).collect()
}

/// The new nodes of the change that is under way, if all were spares and their peers have long missed them. The peers must miss the
/// leavers too. Otherwise the change may be an operator's, which no repair would make again.
fn failed(folder: &ClusterFolder, survey: &Survey, after: Duration) -> Option<Vec<NodeIndex>> {
    let (in_force, newest) = (survey.in_force()?, survey.newest()?);
    let (leavers, heirs) = (only_in(in_force, newest), only_in(newest, in_force));
    let is_missed = |node: &NodeInfo, time| (time..Duration::MAX).contains(&absence(survey, node.index));
    let has_failed = |node: &&NodeInfo| {
        let is_starting = matches!(survey.nodes.get(&node.index), Some((_, Err(Unanswered::StandingBy))));
        spares::was_spare(folder, node) && !is_starting && is_missed(node, after.max(LEAST_PATIENCE))
    };
    let is_a_repair = leavers.len() == heirs.len() && leavers.iter().all(|node| is_missed(node, LEAST_PATIENCE));
    let is_stuck = survey.is_changing() && !heirs.is_empty() && heirs.iter().all(has_failed);
    (is_a_repair && is_stuck && survey.closure().is_empty()).then(|| heirs.iter().map(|node| node.index).collect())
}

/// Fails if there was such a change, since a person has to look at the spare.
pub async fn withdraw_if_any(folder: &ClusterFolder, survey: &Survey, after: Duration) -> Result<()> {
    let Some(nodes) = failed(folder, survey, after) else { return Ok(()) };
    let state = format!("the spares that were to be nodes {nodes:?} are dead or cut off");
    abort::run(folder).await.context(state.clone())?;
    bail!("{state}, so that change is withdrawn; the next run takes other spares, if any stand by")
}

/// Waits for a replacement, unless its spares fail meanwhile.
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
            if failed(folder, &survey, after).is_some() {
                return survey;
            }
        }
    };
    let survey = tokio::select! {
        outcome = Box::pin(replacing) => return outcome,
        survey = failing => survey,
    };
    withdraw_if_any(folder, &survey, after).await
}
