//! Watching the nodes move to a map.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use indicatif::{ProgressBar, ProgressStyle};
use instep_model::{ClusterMap, NodeInfo};
use instep_net::{Client, Stopwatch};
use instep_node::{AdminReply, AdminRequest, Status};

use super::proposing::{LOOK_EVERY, pause_after};
use super::safeguards::{STARTING, ensure_spare};
use crate::operate::survey::{Depth, Survey, ask};
use crate::output::note;

/// How long a node gets to hear that it has left, once the others have finished without it.
const PARTING: Duration = Duration::from_secs(10);

/// Shows progress until `target`, or a map that is no older, is in force on every node that answers, and no node is still moving to it or handing
/// its spaces over. Gives that map.
pub async fn watch(
    client: &Client,
    target: &ClusterMap,
    leavers: &[&NodeInfo],
    accept_loss: bool,
) -> Result<ClusterMap> {
    let style = ProgressStyle::with_template("{bar:30} {bytes}/{total_bytes}, {eta} left  {wide_msg}")?;
    let bar = ProgressBar::new(0).with_style(style);
    let mut went_well_at = Stopwatch::start();
    let began = Stopwatch::start();
    let mut last_linked = BTreeMap::new();
    loop {
        let survey = Survey::take(client, Depth::Nodes).await;
        let target =
            survey.in_force().filter(|map| !survey.is_guess() && map.version > target.version).unwrap_or(target);
        let leavers = Vec::from_iter(leavers.iter().filter(|node| target.node(node.index).is_none()));
        let mut absent = leavers.iter().filter(|node| !accept_loss && survey.answer(node.index).is_none());
        match absent.try_for_each(|node| ensure_spare(&survey, node.index)) {
            Err(error) if went_well_at.elapsed() >= STARTING => return Err(error.context("the change cannot end")),
            Err(_) => {}
            Ok(()) => went_well_at = Stopwatch::start(),
        }
        let statuses = || survey.answers().map(|answer| &answer.status);
        // One that is cut off reports an earlier stage for good, and the others go on without it.
        let mut cut_off = Vec::new();
        for status in statuses().filter(|status| target.node(status.index).is_some()) {
            let linked_at = last_linked.entry(status.index).or_insert_with(Stopwatch::start);
            if status.peers.iter().any(|peer| peer.connected) {
                *linked_at = Stopwatch::start();
            } else if linked_at.elapsed() >= STARTING {
                cut_off.push(status.index);
            }
        }
        let is_leaving = |status: &Status| leavers.iter().any(|leaver| leaver.index == status.index);
        let staying = statuses().filter(|status| !is_leaving(status) && !cut_off.contains(&status.index));
        let moving: Vec<_> = staying.filter_map(|status| status.transition.as_ref()).collect();
        let arrived = statuses()
            .filter(|status| status.confirmed && status.map.version >= target.version && status.transition.is_none());
        let down = Vec::from_iter(survey.silent_in(target));
        if arrived.count() * 2 > target.nodes.len() && moving.is_empty() {
            join_all(leavers.iter().map(|leaver| see_off(client, leaver))).await;
            bar.finish_and_clear();
            if !down.is_empty() {
                note(format_args!(
                    "warning: nodes {down:?} do not answer, and their spaces lack a copy until they run"
                ));
            }
            if !cut_off.is_empty() {
                note(format_args!("warning: nodes {cut_off:?} reach no other node, and take the map once they do"));
            }
            return Ok(target.clone());
        }
        bar.set_length(moving.iter().map(|step| step.total_bytes).sum());
        bar.set_position(moving.iter().map(|step| step.done_bytes).sum());
        let step = if moving.iter().any(|step| step.sealed) { "finishing" } else { "copying" };
        let mut message = step.to_owned();
        if !down.is_empty() {
            message += &format!("; no answer from nodes {down:?}");
        }
        if !cut_off.is_empty() {
            message += &format!("; nodes {cut_off:?} reach no other node");
        }
        let unfit = moving.iter().flat_map(|step| &step.unfit).filter(|node| survey.answer(**node).is_some());
        let unfit = Vec::from_iter(BTreeSet::from_iter(unfit));
        if !unfit.is_empty() && began.elapsed() >= STARTING {
            message += &format!("; nodes {unfit:?} have yet to catch up");
        }
        if bar.is_hidden() && bar.message() != message {
            note(format_args!("{message}"));
        }
        bar.set_message(message);
        pause_after(&survey).await;
    }
}

/// Watches a chosen map with the same nodes until it is in force, and fails if it is withdrawn instead.
pub async fn see_through(client: &Client, map: &ClusterMap) -> Result<()> {
    let last = watch(client, map, &[], false).await?;
    let is_kept = last.owners_beside(map).all(|[one, other]| one == other);
    ensure!(is_kept, "map version {} has been withdrawn, or another has followed it", map.version);
    client.learn(&last);
    Ok(())
}

/// Gives the node time to hear that it has left. It goes by two nodes at the last stage, and the caller has seen those.
async fn see_off(client: &Client, leaver: &NodeInfo) {
    let waiting = Stopwatch::start();
    while let Some(status) = status_of(client, leaver).await {
        if status.removed {
            if status.damaged_trees > 0 {
                note(format_args!(
                    "warning: node {} has the only copy of changes whose parents are lost; keep its folder, and restore it \
                     with any further backup",
                    leaver.index
                ));
            }
            return;
        }
        if waiting.elapsed() >= PARTING {
            return note(format_args!(
                "warning: node {} has not heard that it has left, and the others have finished without it; keep its folder",
                leaver.index
            ));
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// The node's status, if it answers.
pub async fn status_of(client: &Client, node: &NodeInfo) -> Option<Box<Status>> {
    match ask(client, node, &AdminRequest::Status).await {
        Ok(AdminReply::Status(status)) => Some(status),
        _ => None,
    }
}
