//! What has to hold before a map is proposed: no saved change is lost by it, and it fits the disks.

use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::HumanBytes;
use instep_model::{ClusterMap, NodeIndex, Usage};
use instep_net::{Client, Stopwatch};
use instep_node::{Status, Wait, WaitCause};

use super::proposing::pause_after;
use crate::operate::survey::{Depth, Survey};

/// How long a node that has just started may wait for a peer, before that is held against retiring the peer.
pub const STARTING: Duration = Duration::from_secs(3);

pub fn ensure_fit(usage: &Usage, before: &ClusterMap, after: &ClusterMap) -> Result<()> {
    let line = |(node, need)| {
        let (need, spare) = (HumanBytes(need), HumanBytes(usage.disks[&node].spare_bytes));
        format!("\n  node {node} would need {need}, and can spare {spare}")
    };
    let overfull = String::from_iter(usage.overfull(before, after).into_iter().map(line));
    ensure!(overfull.is_empty(), "the copies do not fit; add disk space or nodes first{overfull}");
    Ok(())
}

/// Fails if by this survey, and by those of the next moments, some node cannot do without one of the `leavers`.
pub async fn survey_if_spare(client: &Client, leavers: &[NodeIndex], mut survey: Survey) -> Result<Survey> {
    let waiting = Stopwatch::start();
    loop {
        match leavers.iter().try_for_each(|leaver| ensure_no_loss(&survey, *leaver)) {
            Ok(()) => return Ok(survey),
            Err(error) if waiting.elapsed() >= STARTING => return Err(error),
            Err(_) => pause_after(&survey).await,
        }
        survey = Survey::take(client, Depth::Nodes).await;
    }
}

/// Fails if `leaver` may be the only holder of a saved change. A co-owner that is down too may come back without one that it
/// shared with `leaver` alone.
pub fn ensure_no_loss(survey: &Survey, leaver: NodeIndex) -> Result<()> {
    let maps = survey.in_force().into_iter().chain(survey.newest()).filter(|_| survey.answer(leaver).is_none());
    let silent = survey.in_force().map(|map| survey.silent_in(map)).unwrap_or_default();
    let may_share = |node: &NodeIndex| *node != leaver && maps.clone().any(|map| map.may_share_a_space(leaver, *node));
    let co_owners = Vec::from_iter(silent.into_iter().filter(may_share));
    ensure!(
        co_owners.is_empty(),
        "node {leaver} may be the only holder of a saved change, since nodes {co_owners:?} do not answer either; \
         start them first, or give --accept-loss to go on without it"
    );
    ensure_spare(survey, leaver)
}

/// Fails if a node says that it needs `leaver`.
pub fn ensure_spare(survey: &Survey, leaver: NodeIndex) -> Result<()> {
    let needs_it =
        |wait: &Wait| wait.peer == leaver && !matches!(wait.cause, WaitCause::Acknowledgement | WaitCause::Vote);
    let is_waiting = |status: &&Status| status.waits.iter().any(needs_it) || status.only_holders.contains(&leaver);
    let waiting = survey.answers().map(|answer| &answer.status).filter(is_waiting);
    let waiting: Vec<_> = waiting.map(|status| status.index).collect();
    ensure!(
        waiting.is_empty(),
        "node {leaver} may be the only holder of a saved change, and nodes {waiting:?} wait for it; \
         bring it back until they are ready, or give --accept-loss to go on without it"
    );
    let has_no_vote = |status: &&Status| status.waits.contains(&Wait { peer: leaver, cause: WaitCause::Vote });
    let unheard = Vec::from_iter(survey.answers().map(|it| &it.status).filter(has_no_vote).map(|it| it.index));
    ensure!(
        unheard.is_empty(),
        "nodes {unheard:?} have not heard from node {leaver} since they started, and cannot vote on a map before that; \
         bring it back, or give --accept-loss to go on without it. They need none of its changes"
    );
    Ok(())
}
