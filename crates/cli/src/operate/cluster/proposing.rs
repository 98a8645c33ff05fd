//! Handing the next map to the nodes.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use instep_model::{ClusterMap, NodeInfo};
use instep_net::{Client, Stopwatch};
use instep_node::{AdminReply, AdminRequest};

use crate::operate::survey::{Depth, Survey, ask_each};
use crate::output::note;

pub const LOOK_EVERY: Duration = Duration::from_millis(250);
const PAUSE_PER_NODE: Duration = Duration::from_millis(5);
/// A command that waits for longer says why.
const LONG_TURN: Duration = Duration::from_secs(5);
/// Past so many nodes, an error leaves out those that only say the same.
const REFUSALS_SHOWN: usize = 3;

/// Waits until no other command of this folder is between its look at the cluster and its proposal. They would pick the
/// same number for their new nodes, and overwrite each other's cluster file. The turn lasts as long as the file is open.
pub async fn take_turn(admin_key: &Path) -> Result<fs::File> {
    let file = fs::File::open(admin_key)?;
    let mut waiting = Some(Stopwatch::start());
    // Without locks, commands are rivals like those of two folders.
    while let Err(fs::TryLockError::WouldBlock) = file.try_lock() {
        if waiting.take_if(|waiting| waiting.elapsed() >= LONG_TURN).is_some() {
            note("Another command is changing the map from this folder, and goes first.");
        }
        tokio::time::sleep(LOOK_EVERY / 10).await;
    }
    Ok(file)
}

/// Waits before the next look. Each node's answer has the whole map, so a large cluster is asked less often.
pub async fn pause_after(survey: &Survey) {
    tokio::time::sleep(LOOK_EVERY.max(PAUSE_PER_NODE * survey.nodes.len() as u32)).await;
}

/// Says once why a vote takes long.
#[derive(Default)]
pub struct VoteWatch {
    waiting: Option<Stopwatch>,
    has_explained: bool,
}

impl VoteWatch {
    pub fn explain(&mut self, survey: &Survey) {
        if self.has_explained || self.waiting.get_or_insert_with(Stopwatch::start).elapsed() < LONG_TURN {
            return;
        }
        self.has_explained = true;
        note("Waiting for a majority of the nodes to choose the map.");
        let silent = Vec::from_iter(survey.in_force().map(|map| survey.silent_in(map)).unwrap_or_default());
        let statuses = survey.answers().map(|answer| &answer.status);
        let mute = statuses.filter(|status| status.waits.iter().any(|wait| silent.contains(&wait.peer)));
        let mute = Vec::from_iter(mute.map(|status| status.index));
        if !mute.is_empty() {
            note(format_args!(
                "Nodes {silent:?} do not answer, and nodes {mute:?} cannot vote until they have read those."
            ));
        } else if !silent.is_empty() {
            note(format_args!("Nodes {silent:?} do not answer."));
        }
    }
}

/// No node has said that it has taken a request.
#[derive(Debug, thiserror::Error)]
#[error("no node that stays has taken the new map{answers}")]
pub struct NotTaken {
    answers: String,
    /// False if some node's answer was lost.
    pub is_certain: bool,
}

/// Hands a request to every node that stays in `map`, since any one of them may be cut off from the rest, or lose its disk.
pub async fn propose(
    client: &Client,
    survey: &Survey,
    map: &ClusterMap,
    request: &AdminRequest,
) -> Result<(), NotTaken> {
    let mut failure = NotTaken { answers: String::new(), is_certain: true };
    let is_staying = |node: &&NodeInfo| map.node(node.index).is_some();
    for (at, (node, reply)) in ask_each(client, survey.answering().filter(is_staying), request).await.iter().enumerate()
    {
        let why = match reply {
            Ok(AdminReply::Refused(why)) => why.clone(),
            Ok(_) => return Ok(()),
            Err(error) => error.to_string(),
        };
        failure.is_certain &= reply.is_ok();
        if at < REFUSALS_SHOWN || !failure.answers.contains(&why) {
            failure.answers += &format!("\n  node {}: {why}", node.index);
        }
    }
    Err(failure)
}

/// The map in force, unless another is proposed or under way.
pub fn steady_map(survey: &Survey) -> Result<&ClusterMap> {
    ensure!(
        !survey.is_changing() && survey.proposals().is_empty(),
        "another change of the map is under way; let it end, or withdraw it with `instep cluster abort`"
    );
    Ok(survey.require_newest()?)
}

/// Proposes a successor of the survey's newest map that has the same nodes, and returns once that very map is chosen.
pub async fn get_chosen(client: &Client, survey: &Survey, map: &ClusterMap) -> Result<()> {
    let request = AdminRequest::Propose(map.clone());
    propose(client, survey, map, &request).await?;
    let mut vote = VoteWatch::default();
    loop {
        let survey = Survey::take(client, Depth::Nodes).await;
        if let Some(newest) = survey
            .newest()
            .filter(|newest| !survey.is_guess() && newest.previous == map.previous || newest.version > map.version)
        {
            ensure!(newest == map || newest.succeeds(map), "another change of the map has come first; run this again");
            return Ok(());
        }
        // The only nodes that had it may have lost their disks.
        if survey.proposals().is_empty() {
            _ = propose(client, &survey, map, &request).await;
        }
        vote.explain(&survey);
        pause_after(&survey).await;
    }
}
