//! What has to hold before a map is proposed: no saved change is lost by it, and it fits the disks.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::HumanBytes;
use instep_model::{ClusterMap, NodeIndex, NodeInfo, Usage};
use instep_net::{Client, Stopwatch};
use instep_node::{Status, Wait, WaitCause};

use super::proposing::pause_after;
use crate::operate::survey::{Depth, Survey};

/// How long a node that has just started may wait for a peer, before that is held against retiring the peer.
pub const STARTING: Duration = Duration::from_secs(3);

/// How long the nodes get to count their spaces, which they do after a start and every few seconds.
const SIZING: Duration = Duration::from_secs(30);

/// A survey whose sizes tell whether a map fits. A space that no node has counted yet would pass for an empty one.
pub async fn once_sized(client: &Client) -> Result<Survey> {
    let uncounted_in = |survey: &Survey| {
        let spaces = survey.spaces().into_iter().filter(|space| space.objects > 0 && space.bytes == 0);
        BTreeSet::from_iter(spaces.map(|space| space.id))
    };
    let mut survey = Survey::take(client, Depth::Spaces).await;
    let (mut uncounted, waiting) = (uncounted_in(&survey), Stopwatch::start());
    while !uncounted.is_empty() {
        let count = uncounted.len();
        ensure!(waiting.elapsed() < SIZING, "the nodes have yet to measure {count} of the spaces; run this again");
        pause_after(&survey).await;
        survey = Survey::take(client, Depth::Spaces).await;
        uncounted = &uncounted & &uncounted_in(&survey);
    }
    Ok(survey)
}

/// Fails if some space would be left with one running owner. A node has to stop before another can start at its address.
pub fn ensure_saving_goes_on(survey: &Survey, draft: &ClusterMap) -> Result<()> {
    let is_displaced = |old: &&NodeInfo| draft.nodes.iter().any(|new| new.address == old.address && new.id != old.id);
    let displaced = BTreeSet::from_iter(survey.answering().filter(is_displaced).map(|node| node.index));
    for map in survey.in_force().into_iter().chain(survey.newest()) {
        let down = &survey.silent_in(map) | &displaced;
        for &node in displaced.iter().filter(|node| map.node(**node).is_some()) {
            let others =
                Vec::from_iter(down.iter().filter(|other| **other != node && map.may_share_a_space(node, **other)));
            ensure!(
                others.is_empty(),
                "node {node} has to stop before a new node can start at its address, and the spaces that it shares with nodes \
                 {others:?} would then save nothing; replace one node at a time, any dead one first, or give other addresses"
            );
        }
    }
    Ok(())
}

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
