//! Handing the next map to the nodes, and watching them move to it.

use std::collections::BTreeMap;
use std::fs;
use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use instep_disk::durable;
use instep_model::{ClusterMap, NodeIndex, NodeInfo, SecretKey};
use instep_net::{Client, ClusterFolder, Stopwatch, write_key};
use instep_node::{AdminReply, AdminRequest, Status, Wait, WaitCause};

use crate::operate::survey::{Depth, Survey, ask, ask_each};
use crate::output::note;

pub const LOOK_EVERY: Duration = Duration::from_millis(250);
/// How long a node that has just started may wait for a peer, before that is held against retiring the peer.
pub const STARTING: Duration = Duration::from_secs(3);
/// How long a node gets to hear that it has left, once the others have finished without it.
const PARTING: Duration = Duration::from_secs(10);

/// Waits until no other command of this folder is between its look at the cluster and its proposal. They would pick the
/// same number for their new nodes, and overwrite each other's cluster file. The turn lasts as long as the file is open.
pub async fn take_turn(folder: &ClusterFolder) -> Result<fs::File> {
    let file = fs::File::open(folder.admin_key())?;
    // Without locks, commands are rivals like those of two folders.
    while let Err(fs::TryLockError::WouldBlock) = file.try_lock() {
        tokio::time::sleep(LOOK_EVERY / 10).await;
    }
    Ok(file)
}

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

/// Hands the proposal to every node that stays, since any one of them may be cut off from the rest, or lose its disk.
/// The new node's key is on disk before any node hears of it, and is kept if any node may have.
pub async fn propose(
    folder: &ClusterFolder,
    client: &Client,
    survey: &Survey,
    request: &AdminRequest,
    leaver: Option<(NodeIndex, Retirement)>,
    newcomer: Option<(NodeIndex, SecretKey)>,
) -> Result<()> {
    if let Some((index, key)) = &newcomer {
        write_key(&folder.node_key(*index), key)?;
    }
    let (mut refusal, mut all_refused, mut is_taken) = (String::new(), true, false);
    let is_staying = |node: &&NodeInfo| leaver.is_none_or(|(index, _)| index != node.index);
    for (node, reply) in ask_each(client, survey.answering().filter(is_staying), request).await {
        match reply {
            Ok(AdminReply::Refused(why)) => refusal += &format!("\n  node {}: {why}", node.index),
            Ok(_) => is_taken = true,
            Err(error) => {
                refusal += &format!("\n  node {}: {error}", node.index);
                all_refused = false;
            }
        }
    }
    if is_taken {
        return leaver.map_or(Ok(()), |(index, how)| how.note(folder, index));
    }
    if let Some((index, _)) = newcomer.filter(|_| all_refused) {
        fs::remove_file(folder.node_key(index))?;
    }
    bail!("no node that stays has taken the new map{refusal}")
}

/// How a node has left. A file in the cluster's folder says so, which outlasts a restore of the nodes. It also keeps the
/// number from being given out again, even after the key file has been deleted.
#[derive(Clone, Copy, PartialEq)]
pub enum Retirement {
    Removed,
    Replaced,
    /// Given up with all the others, by a rebuild.
    Lost,
    /// Up to 0.7.0 the file was empty in either case.
    Unstated,
}

impl Retirement {
    pub const REMOVED: &str = "removed, not replaced";
    pub const REPLACED: &str = "replaced";
    pub const LOST: &str = "replaced by a rebuild";

    pub fn mark(folder: &ClusterFolder, index: NodeIndex) -> PathBuf {
        folder.node_key(index).with_extension("removed")
    }

    pub fn of(folder: &ClusterFolder, index: NodeIndex) -> Option<Self> {
        match fs::read(Self::mark(folder, index)) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Ok(text) if text.trim_ascii() == Self::REMOVED.as_bytes() => Some(Self::Removed),
            Ok(text) if text.trim_ascii() == Self::REPLACED.as_bytes() => Some(Self::Replaced),
            Ok(text) if text.trim_ascii() == Self::LOST.as_bytes() => Some(Self::Lost),
            _ => Some(Self::Unstated),
        }
    }

    pub fn note(self, folder: &ClusterFolder, index: NodeIndex) -> Result<()> {
        // A removal does not make a key safe that an earlier command may have replaced.
        if self == Self::Removed && Self::of(folder, index).is_some() {
            return Ok(());
        }
        let path = Self::mark(folder, index);
        let mut draft = durable::draft_of(&path)?;
        let text = match self {
            Self::Removed => Self::REMOVED,
            Self::Replaced | Self::Unstated => Self::REPLACED,
            Self::Lost => Self::LOST,
        };
        writeln!(draft, "{text}")?;
        Ok(durable::keep(draft, &path)?)
    }
}

/// Shows progress until `target`, or a map that is no older, is in force on every node that answers, and no node is still moving to it or handing
/// its spaces over.
pub async fn watch(client: &Client, target: &ClusterMap, leavers: &[&NodeInfo], accept_loss: bool) -> Result<()> {
    let style = ProgressStyle::with_template("{bar:30} {bytes}/{total_bytes}, {eta} left  {wide_msg}")?;
    let bar = ProgressBar::new(0).with_style(style);
    let mut went_well_at = Stopwatch::start();
    let mut last_linked = BTreeMap::new();
    loop {
        let survey = Survey::take(client, Depth::Nodes).await;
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
        let down: Vec<_> =
            target.nodes.iter().map(|node| node.index).filter(|&node| survey.answer(node).is_none()).collect();
        if arrived.count() * 2 > target.nodes.len() && moving.is_empty() {
            for leaver in leavers {
                see_off(client, leaver).await;
            }
            bar.finish_and_clear();
            if !down.is_empty() {
                note(format_args!(
                    "warning: nodes {down:?} do not answer, and their spaces lack a copy until they run"
                ));
            }
            if !cut_off.is_empty() {
                note(format_args!("warning: nodes {cut_off:?} reach no other node, and take the map once they do"));
            }
            return Ok(());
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
        if bar.is_hidden() && bar.message() != message {
            note(format_args!("{message}"));
        }
        bar.set_message(message);
        tokio::time::sleep(LOOK_EVERY).await;
    }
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
