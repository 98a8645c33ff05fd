//! Adding, removing and replacing nodes.
//!
//! A command only proposes the next map; the nodes move the data by themselves. It keeps no record of its own progress:
//! run again, it finds that the cluster's newest map already does what was asked, and goes back to watching.

use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use instep_api::Code;
use instep_disk::durable;
use instep_model::{ClusterMap, NodeIndex, NodeInfo, OWNERS, SecretKey};
use instep_net::{Client, ClusterFolder, generate_key, read_key, write_cluster, write_key};
use instep_node::{AdminReply, AdminRequest, Wait, WaitCause};

use super::{admin_client, node_at};
use crate::exit::{bad_input, failure};
use crate::operate::signals::StopSignals;
use crate::operate::survey::{Depth, Survey, ask};
use crate::output::note;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// How long a node that has just started may wait for a peer, before that is held against retiring the peer.
const STARTING: Duration = Duration::from_secs(3);

/// What the operator asked for. Places are `HOST:PORT[@ZONE]`.
pub enum Reshape {
    Add(String),
    Remove(NodeIndex),
    Replace(NodeIndex, Option<String>),
}

pub async fn run(folder: &ClusterFolder, reshape: Reshape, accept_loss: bool, wait: bool) -> Result<()> {
    let mut signals = StopSignals::catch()?;
    let work = async {
        let client = admin_client(folder)?;
        let survey = match reshape {
            Reshape::Remove(index) | Reshape::Replace(index, _) if !accept_loss => {
                survey_if_spare(&client, index).await.context("nothing was changed")?
            }
            _ => Survey::take(&client, Depth::Nodes).await,
        };
        let request = if accept_loss { AdminRequest::ProposeAcceptingLoss } else { AdminRequest::Propose };
        let target = start(folder, &client, &survey, &reshape, request).await?;
        write_cluster(&folder.cluster_file(), &target)?;
        client.learn(&target);
        let is_new = |node: &&NodeInfo| survey.in_force().is_some_and(|map| map.node(node.index).is_none());
        for node in target.nodes.iter().filter(is_new).filter(|node| survey.answer(node.index).is_none()) {
            let (cluster, key) = (folder.cluster_file(), folder.node_key(node.index));
            note(format_args!(
                "Start node {} at {}, unless `instep cluster up` is running and does so:",
                node.index, node.address
            ));
            note(format_args!("  instep node run --cluster {cluster:?} --key {key:?} --data EMPTY_FOLDER"));
        }
        if wait {
            let leavers = survey.nodes.values().map(|(node, _)| node).filter(|node| target.node(node.index).is_none());
            watch(folder, &client, &target, &leavers.collect::<Vec<_>>(), accept_loss).await?;
        }
        let state = if wait { "is in force" } else { "is proposed" };
        Ok(writeln!(io::stdout(), "map version {} {state}, with {} nodes", target.version, target.nodes.len())?)
    };
    tokio::select! {
        outcome = work => outcome,
        signal = signals.arrived() => Err(signal).context("the nodes finish what was proposed, and the same command picks up from there"),
    }
}

/// Takes a survey, and fails if some node cannot do without `leaver`.
async fn survey_if_spare(client: &Client, leaver: NodeIndex) -> Result<Survey> {
    let deadline = Instant::now() + STARTING;
    loop {
        let survey = Survey::take(client, Depth::Nodes).await;
        match ensure_others_answer(&survey, leaver).and_then(|()| ensure_spare(&survey, leaver)) {
            Ok(()) => return Ok(survey),
            Err(error) if Instant::now() >= deadline => return Err(error),
            Err(_) => tokio::time::sleep(LOOK_EVERY).await,
        }
    }
}

/// A node that is down may come back without a change that it shared with `leaver` alone.
fn ensure_others_answer(survey: &Survey, leaver: NodeIndex) -> Result<()> {
    let in_force = survey.in_force().into_iter().flat_map(|map| &map.nodes);
    let (leavers, others): (Vec<_>, Vec<_>) =
        in_force.map(|node| node.index).filter(|node| survey.answer(*node).is_none()).partition(|node| *node == leaver);
    ensure!(
        leavers.is_empty() || others.is_empty(),
        "node {leaver} may be the only holder of a saved change, since nodes {others:?} do not answer either; \
         start them first, or give --accept-loss to go on without it"
    );
    Ok(())
}

fn ensure_spare(survey: &Survey, leaver: NodeIndex) -> Result<()> {
    let needs_it = |wait: &Wait| wait.peer == leaver && wait.cause != WaitCause::Acknowledgement;
    let waiting = survey.answers().map(|answer| &answer.status).filter(|status| status.waits.iter().any(needs_it));
    let waiting: Vec<_> = waiting.map(|status| status.index).collect();
    ensure!(
        waiting.is_empty(),
        "node {leaver} may be the only holder of a saved change, and nodes {waiting:?} wait for it; \
         bring it back until they are ready, or give --accept-loss to go on without it"
    );
    Ok(())
}

/// Gets the cluster moving to a map that does what was asked, unless it has one already, and returns that map.
async fn start(
    folder: &ClusterFolder,
    client: &Client,
    survey: &Survey,
    reshape: &Reshape,
    request: fn(ClusterMap) -> AdminRequest,
) -> Result<ClusterMap> {
    let newest = survey.require_newest()?;
    let (leaver, place) = match reshape {
        Reshape::Add(place) => (None, Some(place.clone())),
        Reshape::Remove(index) | Reshape::Replace(index, _) if newest.node(*index).is_none() => {
            ensure!(
                *index < unused_index(folder, newest)?,
                failure(Code::NotFound, format!("there is no node {index}; `instep cluster status` lists them"))
            );
            note(format_args!("Node {index} is already out of the map."));
            if survey.answers().any(|it| it.status.transition.is_some()) {
                // The change may be waiting for it, and the loss be accepted only now.
                propose(folder, client, survey, &request(newest.clone()), Some(*index), None).await?;
            }
            return Ok(newest.clone());
        }
        Reshape::Remove(index) => {
            ensure!(
                newest.nodes.len() > OWNERS,
                bad_input(format!(
                    "nothing was changed: a cluster needs {OWNERS} nodes; run `add-node` first, or `replace-node` instead"
                ))
            );
            (Some(*index), None)
        }
        Reshape::Replace(index, place) => {
            let same_place = newest.node(*index).map(|old| format!("{}@{}", old.address, old.zone));
            (Some(*index), place.clone().or(same_place))
        }
    };
    let mut nodes: Vec<_> = newest.nodes.iter().filter(|node| Some(node.index) != leaver).cloned().collect();
    let mut newcomer = None;
    if let Some(place) = place {
        let key = generate_key();
        let node = node_at(&place, unused_index(folder, newest)?, key.id())?;
        if let Some(there) = nodes.iter().find(|other| other.address == node.address) {
            ensure!(leaver.is_none(), bad_input(format!("{} is the address of node {}", there.address, there.index)));
            note(format_args!("{} is already in the map, as node {}.", there.address, there.index));
            return Ok(newest.clone());
        }
        newcomer = Some((node.index, key));
        nodes.push(node);
    }
    let target = newest.successor(&read_key(&folder.admin_key())?, nodes).context("nothing was changed")?;
    propose(folder, client, survey, &request(target.clone()), leaver, newcomer).await?;
    Ok(target)
}

/// The new node's key is on disk before any node hears of it, and is kept if any node may have.
async fn propose(
    folder: &ClusterFolder,
    client: &Client,
    survey: &Survey,
    request: &AdminRequest,
    leaver: Option<NodeIndex>,
    newcomer: Option<(NodeIndex, SecretKey)>,
) -> Result<()> {
    if let Some((index, key)) = &newcomer {
        write_key(&folder.node_key(*index), key)?;
    }
    let (mut refusal, mut all_refused) = (String::new(), true);
    let is_staying = |node: &&NodeInfo| Some(node.index) != leaver && survey.answer(node.index).is_some();
    for node in survey.nodes.values().map(|(node, _)| node).filter(is_staying) {
        match ask(client, node, request).await {
            Ok(AdminReply::Refused(why)) => refusal += &format!("\n  node {}: {why}", node.index),
            Ok(_) => {
                let mark = |path: std::path::PathBuf| durable::keep(durable::draft_of(&path)?, &path);
                return Ok(leaver.map_or(Ok(()), |index| mark(removal_mark(folder, index)))?);
            }
            Err(error) => {
                refusal += &format!("\n  node {}: {error}", node.index);
                all_refused = false;
            }
        }
    }
    if let Some((index, _)) = newcomer.filter(|_| all_refused) {
        fs::remove_file(folder.node_key(index))?;
    }
    bail!("no node that stays has taken the new map{refusal}")
}

/// Keeps a number from being given out again, even after its key file has been deleted.
fn removal_mark(folder: &ClusterFolder, index: NodeIndex) -> PathBuf {
    folder.node_key(index).with_extension("removed")
}

/// One more than any number in the map, or in the name of a key file or a removal mark.
fn unused_index(folder: &ClusterFolder, map: &ClusterMap) -> Result<NodeIndex> {
    let mut highest = map.nodes.iter().map(|node| node.index).max();
    for entry in fs::read_dir(&folder.0)? {
        let name = entry?.file_name();
        highest =
            highest.max(name.to_str().and_then(|name| name.strip_prefix("node-")?.split_once('.')?.0.parse().ok()));
    }
    highest.and_then(|index| index.checked_add(1)).context("no node number is left")
}

/// Shows progress until `target` is in force on every node that answers, and no node is still moving to it or handing
/// its spaces over.
async fn watch(
    folder: &ClusterFolder,
    client: &Client,
    target: &ClusterMap,
    leavers: &[&NodeInfo],
    accept_loss: bool,
) -> Result<()> {
    let style = ProgressStyle::with_template("{bar:30} {bytes}/{total_bytes}, {eta} left  {wide_msg}")?;
    let bar = ProgressBar::new(0).with_style(style);
    let mut went_well_at = Instant::now();
    loop {
        let survey = Survey::take(client, Depth::Nodes).await;
        let mut absent = leavers.iter().filter(|node| !accept_loss && survey.answer(node.index).is_none());
        match absent.try_for_each(|node| ensure_spare(&survey, node.index)) {
            Err(error) if went_well_at.elapsed() >= STARTING => return Err(error.context("the change cannot end")),
            Err(_) => {}
            Ok(()) => went_well_at = Instant::now(),
        }
        if let Some(rival) = survey.in_force().filter(|map| map.version == target.version && *map != target) {
            write_cluster(&folder.cluster_file(), rival)?;
            bail!("the cluster took another map proposed at the same time; run the command again");
        }
        let statuses = || survey.answers().map(|answer| &answer.status);
        let moving: Vec<_> = statuses().filter_map(|status| status.transition.as_ref()).collect();
        let arrived = statuses().filter(|status| status.map.version >= target.version && status.transition.is_none());
        let down: Vec<_> =
            target.nodes.iter().map(|node| node.index).filter(|&node| survey.answer(node).is_none()).collect();
        if arrived.count() * 2 > target.nodes.len() && moving.is_empty() {
            for leaver in leavers {
                while has_left(client, leaver).await == Some(false) {
                    tokio::time::sleep(LOOK_EVERY).await;
                }
            }
            bar.finish_and_clear();
            if !down.is_empty() {
                note(format_args!(
                    "warning: nodes {down:?} do not answer, and their spaces lack a copy until they run"
                ));
            }
            return Ok(());
        }
        bar.set_length(moving.iter().map(|step| step.total_bytes).sum());
        bar.set_position(moving.iter().map(|step| step.done_bytes).sum());
        let step = if moving.iter().any(|step| step.sealed) { "finishing" } else { "copying" };
        let message = if down.is_empty() { step.into() } else { format!("{step}; no answer from nodes {down:?}") };
        if bar.is_hidden() && bar.message() != message {
            note(format_args!("{message}"));
        }
        bar.set_message(message);
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// Whether the node says that it has handed everything over, if it answers.
pub async fn has_left(client: &Client, node: &NodeInfo) -> Option<bool> {
    match ask(client, node, &AdminRequest::Status).await {
        Ok(AdminReply::Status(status)) => Some(status.removed),
        _ => None,
    }
}
