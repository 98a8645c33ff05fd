//! Adding, removing and replacing nodes.
//!
//! A command only proposes the next map; the nodes move the data by themselves. It keeps no record of its own progress:
//! run again, it finds a map that does what was asked, chosen or only proposed, and goes back to watching.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use instep_api::Code;
use instep_model::{ClusterMap, NodeIndex, NodeInfo, OWNERS, SecretKey};
use instep_net::{Client, ClusterFolder, Stopwatch, generate_key, read_cluster, read_key, write_cluster};
use instep_node::AdminRequest;

use super::proposing::{LOOK_EVERY, Retirement, STARTING, ensure_spare, propose, take_turn, watch};
use super::{admin_client, ensure_zone_is_meant, node_at};
use crate::exit::{bad_input, failure};
use crate::operate::node::last_cluster_file;
use crate::operate::signals::StopSignals;
use crate::operate::survey::{Answer, Depth, Survey, ask_each};
use crate::output::note;

/// How long a proposal has to be the only one before `--no-wait` leaves it to the nodes. Later commands wait behind it.
const UNRIVALLED: Duration = Duration::from_secs(1);

/// What the operator asked for. Places are `HOST:PORT[@ZONE]`.
pub enum Reshape {
    Add(String),
    Remove(NodeIndex),
    Replace(NodeIndex, Option<String>),
}

impl Reshape {
    fn retires(&self) -> Option<(NodeIndex, Retirement)> {
        match self {
            Self::Add(_) => None,
            Self::Remove(index) => Some((*index, Retirement::Removed)),
            Self::Replace(index, _) => Some((*index, Retirement::Replaced)),
        }
    }

    fn leaver(&self) -> Option<NodeIndex> {
        self.retires().map(|(index, _)| index)
    }

    fn is_done_in(&self, map: &ClusterMap) -> bool {
        match self {
            Self::Add(place) => map.nodes.iter().any(|node| Some(&*node.address) == place.split('@').next()),
            Self::Remove(index) | Self::Replace(index, _) => map.node(*index).is_none(),
        }
    }

    /// Fails if another command has taken the node out of the `first` map, and has not put this one's in its place.
    fn ensure_replaced(&self, first: &ClusterMap, target: &ClusterMap) -> Result<()> {
        let Self::Replace(index, place) = self else { return Ok(()) };
        let Some(address) = place.clone().or_else(|| Some(first.node(*index)?.address.clone())) else { return Ok(()) };
        ensure!(
            Self::Add(address.clone()).is_done_in(target),
            "another command has taken node {index} out of the map, and no node is at {address}; `add-node` adds one"
        );
        Ok(())
    }
}

pub async fn run(folder: &ClusterFolder, reshape: Reshape, accept_loss: bool, wait: bool) -> Result<()> {
    let mut signals = StopSignals::catch()?;
    let work = async {
        let client = admin_client(folder)?;
        let mut command = Command { folder, client: &client, reshape, accept_loss, announced: None };
        let (survey, target) = command.get_chosen(wait).await?;
        if wait {
            let leavers = survey.nodes.values().map(|(node, _)| node).filter(|node| target.node(node.index).is_none());
            watch(&client, &target, &leavers.collect::<Vec<_>>(), accept_loss).await?;
            if !Survey::take(&client, Depth::Nodes).await.closure().is_empty() {
                note(
                    "Spaces are closed to devices. `instep cluster status` lists them, and `instep cluster open` opens them.",
                );
            }
        }
        let state = if wait { "is in force" } else { "is proposed" };
        Ok(writeln!(io::stdout(), "map version {} {state}, with {} nodes", target.version, target.nodes.len())?)
    };
    tokio::select! {
        outcome = work => outcome,
        signal = signals.arrived() => Err(signal).context("the nodes finish what was proposed, and the same command picks up from there"),
    }
}

struct Command<'a> {
    folder: &'a ClusterFolder,
    client: &'a Client,
    reshape: Reshape,
    accept_loss: bool,
    /// The map that has been put in the cluster file, and when.
    announced: Option<(ClusterMap, Stopwatch)>,
}

impl Command<'_> {
    /// Proposes until the cluster has chosen a map that does what was asked, or unless it is to `wait`, has no other to
    /// choose. Returns the first survey, which has the nodes that leave, and that map.
    async fn get_chosen(&mut self, wait: bool) -> Result<(Survey, ClusterMap)> {
        let mut first = Survey::take(self.client, Depth::Nodes).await;
        // Once the map is chosen there is nothing to refuse. The nodes wait for the one that leaves, if they need it.
        let is_chosen = first.newest().is_some_and(|newest| self.reshape.is_done_in(newest));
        if let Some(leaver) = self.reshape.leaver().filter(|_| !self.accept_loss && !is_chosen) {
            let is_proposed = first.proposals().iter().any(|map| self.reshape.is_done_in(map));
            let state = if is_proposed { "the change stays proposed" } else { "nothing was changed" };
            first = survey_if_spare(self.client, leaver, first).await.context(state)?;
        }
        let newest = first.require_newest()?;
        if self.reshape.is_done_in(newest) {
            self.go_on_with(&first, newest).await?;
            if first.is_guess() {
                note("Only empty nodes answer, and they go by the cluster file. Waiting for the others to start.");
            }
        } else if first.proposals().iter().any(|map| !self.reshape.is_done_in(map)) {
            note("Another change of the map has been proposed, and goes first.");
        }
        loop {
            let turn = take_turn(self.folder).await?;
            if let Some(target) = self.step(&Survey::take(self.client, Depth::Nodes).await, wait).await? {
                self.reshape.ensure_replaced(newest, &target)?;
                return Ok((first, target));
            }
            drop(turn);
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Gives the map once there is nothing more to propose.
    async fn step(&mut self, survey: &Survey, wait: bool) -> Result<Option<ClusterMap>> {
        // The nodes may be restarting. Their proposals are on their disks.
        let Some(newest) = survey.newest() else { return Ok(None) };
        if self.reshape.is_done_in(newest) {
            // Empty nodes only repeat the cluster file, and the one that had the proposal may be among them.
            if survey.is_guess() {
                return Ok(None);
            }
            self.announce(survey, newest)?;
            return Ok(Some(newest.clone()));
        }
        let proposals = survey.proposals();
        self.pass_on(survey, &proposals).await;
        let is_announced = |map: &ClusterMap| self.announced.as_ref().is_some_and(|(it, _)| it == map);
        let (target, newcomer) = match proposals.iter().copied().find(|map| self.reshape.is_done_in(map)) {
            Some(own) if is_announced(own) => {
                let is_old = self.announced.as_ref().is_some_and(|(_, since)| since.elapsed() >= UNRIVALLED);
                return Ok((!wait && is_old && proposals.len() == 1).then(|| own.clone()));
            }
            Some(own) => (own.clone(), None),
            // A rival would take that one's place, or lose its own. But the nodes may be unable to choose at all until
            // the loss is accepted.
            None if !proposals.is_empty() => {
                self.give_up_if_asked(survey).await;
                return Ok(None);
            }
            None => self.successor(survey, newest)?,
        };
        let request = self.request(&target);
        match propose(self.folder, self.client, survey, &request, self.reshape.retires(), newcomer).await {
            Ok(()) => self.announce(survey, &target)?,
            // Another map has been chosen since the survey, and the next step follows that.
            Err(_) if Survey::take(self.client, Depth::Nodes).await.newest().is_some_and(|it| it != newest) => {}
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    /// Hands proposals to the nodes that lack them. Those that have one may be cut off, and all later ones wait behind it.
    async fn pass_on(&self, survey: &Survey, proposals: &[&ClusterMap]) {
        for map in proposals {
            let lacks_it = |node: &&NodeInfo| {
                let is_behind = |answer: &Answer| !answer.status.proposals.contains(map);
                map.node(node.index).is_some() && survey.answer(node.index).is_some_and(is_behind)
            };
            let is_own = self.reshape.is_done_in(map);
            let request = if is_own { self.request(map) } else { AdminRequest::Propose((*map).clone()) };
            ask_each(self.client, survey.answering().filter(lacks_it), &request).await;
        }
    }

    /// Accepts the loss of the node that was named, and of no other. It is enough that one node hears.
    async fn give_up_if_asked(&self, survey: &Survey) {
        if let Some(leaver) = self.reshape.leaver().filter(|_| self.accept_loss) {
            ask_each(self.client, survey.answering(), &AdminRequest::GiveUp(leaver)).await;
        }
    }

    fn request(&self, map: &ClusterMap) -> AdminRequest {
        (if self.accept_loss { AdminRequest::ProposeAcceptingLoss } else { AdminRequest::Propose })(map.clone())
    }

    /// Takes up a change that the cluster had chosen before this command began.
    async fn go_on_with(&self, survey: &Survey, newest: &ClusterMap) -> Result<()> {
        let Some(index) = self.reshape.leaver() else {
            note("That address is already in the map.");
            return Ok(());
        };
        let file = read_cluster(&self.folder.cluster_file())?;
        ensure!(
            index < unused_index(self.folder, newest)?.max(unused_index(self.folder, &file)?),
            failure(Code::NotFound, format!("there is no node {index}; `instep cluster status` lists them"))
        );
        // With an address, the map shows whether a node has taken its place.
        let lacks_successor = matches!(self.reshape, Reshape::Replace(_, None))
            && Retirement::of(self.folder, index) == Some(Retirement::Removed);
        if lacks_successor {
            let state = format!("node {index} has been removed, and none has taken its place; `add-node` adds one");
            // Backups from during the removal bring back a cluster that waits for it.
            let is_awaited =
                survey.in_force().is_some_and(|map| map.node(index).is_some()) || ensure_spare(survey, index).is_err();
            ensure!(self.accept_loss && is_awaited && survey.answer(index).is_none(), "nothing was changed: {state}");
            note(format_args!("warning: {state}"));
        } else {
            note(format_args!("Node {index} is already out of the map."));
        }
        // A restore has undone its addition.
        if !survey.closure().is_empty()
            && let Some((index, how)) = self.reshape.retires().filter(|_| !lacks_successor)
            && Retirement::of(self.folder, index).is_none()
        {
            how.note(self.folder, index)?;
        }
        if survey.is_changing() {
            let retires = self.reshape.retires().filter(|_| !lacks_successor);
            propose(self.folder, self.client, survey, &AdminRequest::Propose(newest.clone()), retires, None).await?;
            // The change may be waiting for it, and the loss be accepted only now. It may also be another node's change.
            self.give_up_if_asked(survey).await;
        }
        Ok(())
    }

    /// The map to follow `newest`, and the key of its new node if that has yet to be stored.
    fn successor(&self, survey: &Survey, newest: &ClusterMap) -> Result<(ClusterMap, Option<(NodeIndex, SecretKey)>)> {
        let leaver = self.reshape.leaver();
        let place = match &self.reshape {
            Reshape::Add(place) => Some(place.clone()),
            Reshape::Remove(_) => None,
            Reshape::Replace(_, Some(place)) if place.contains('@') => Some(place.clone()),
            Reshape::Replace(index, address) => {
                newest.node(*index).map(|old| format!("{}@{}", address.as_ref().unwrap_or(&old.address), old.zone))
            }
        };
        let mut nodes: Vec<_> = newest.nodes.iter().filter(|node| Some(node.index) != leaver).cloned().collect();
        let mut newcomer = None;
        if let Some(place) = place {
            let (key, file) = (generate_key(), read_cluster(&self.folder.cluster_file())?);
            let index = unused_index(self.folder, newest)?.max(unused_index(self.folder, &file)?);
            let node = node_at(&place, index, key.id())?;
            ensure_zone_is_meant(&place, &nodes).context("nothing was changed")?;
            if let Some(there) = nodes.iter().find(|other| other.address == node.address) {
                return Err(bad_input(format!("{} is the address of node {}", there.address, there.index)));
            }
            // The file's map may have lost to a rival, or been forgotten, and its new node may be running already. But after
            // a restore it may have been in force, and that node's key have been lost with its machine.
            let may_be_restored = !survey.closure().is_empty() || survey.answers().any(|it| it.status.has_loss);
            let is_pending = |last: &NodeInfo| {
                self.announced.as_ref().is_some_and(|(map, _)| *map == file)
                    || file.succeeds(newest) && (!may_be_restored || survey.answer(last.index).is_some())
            };
            let is_alike = |last: &&NodeInfo| {
                (&last.address, &last.zone) == (&node.address, &node.zone)
                    && newest.nodes.iter().all(|other| other.index < last.index)
            };
            let earlier = file.nodes.last().filter(|last| is_pending(last) && is_alike(last)).cloned();
            newcomer = earlier.is_none().then_some((node.index, key));
            nodes.push(earlier.unwrap_or(node));
        }
        ensure!(
            nodes.len() >= OWNERS,
            bad_input(format!(
                "nothing was changed: a cluster needs {OWNERS} nodes; run `add-node` first, or `replace-node` instead"
            ))
        );
        let target = newest.successor(&read_key(&self.folder.admin_key())?, nodes).context("nothing was changed")?;
        Ok((target, newcomer))
    }

    /// Puts a map in the cluster file, which its new nodes need to start, and says how to start them.
    fn announce(&mut self, survey: &Survey, target: &ClusterMap) -> Result<()> {
        if self.announced.replace((target.clone(), Stopwatch::start())).is_some_and(|(earlier, _)| earlier == *target) {
            return Ok(());
        }
        // A node that is leaving may still be needed, and on an empty folder it can start only with a map that has it.
        let file = read_cluster(&self.folder.cluster_file());
        if let Some(leaver) = self.reshape.leaver()
            && let Some(last) = survey.newest().into_iter().chain(&file).find(|map| map.node(leaver).is_some())
        {
            write_cluster(&last_cluster_file(&self.folder.node_key(leaver)), last)?;
        }
        // The new node of a command that comes after this one needs the file as it is.
        let is_ahead = |file: ClusterMap| file.succeeds(target) && survey.proposals().contains(&&file);
        if !file.is_ok_and(is_ahead) {
            write_cluster(&self.folder.cluster_file(), target)?;
        }
        self.client.learn(target);
        let is_new = |node: &&NodeInfo| survey.in_force().is_some_and(|map| map.node(node.index).is_none());
        for node in target.nodes.iter().filter(is_new).filter(|node| survey.answer(node.index).is_none()) {
            let (cluster, key) = (self.folder.cluster_file(), self.folder.node_key(node.index));
            note(format_args!(
                "Start node {} at {}, unless `instep cluster up` is running and does so:",
                node.index, node.address
            ));
            note(format_args!("  instep node run --cluster {cluster:?} --key {key:?} --data EMPTY_FOLDER"));
        }
        Ok(())
    }
}

/// Fails if by this survey, and by those of the next moments, some node cannot do without `leaver`.
async fn survey_if_spare(client: &Client, leaver: NodeIndex, mut survey: Survey) -> Result<Survey> {
    let waiting = Stopwatch::start();
    loop {
        match ensure_others_answer(&survey, leaver).and_then(|()| ensure_spare(&survey, leaver)) {
            Ok(()) => return Ok(survey),
            Err(error) if waiting.elapsed() >= STARTING => return Err(error),
            Err(_) => tokio::time::sleep(LOOK_EVERY).await,
        }
        survey = Survey::take(client, Depth::Nodes).await;
    }
}

/// A node that is down may come back without a change that it shared with `leaver` alone. And whatever two nodes share,
/// a change of map does not end without both.
fn ensure_others_answer(survey: &Survey, leaver: NodeIndex) -> Result<()> {
    let in_force = survey.in_force().into_iter().flat_map(|map| &map.nodes);
    let (leavers, others): (Vec<_>, Vec<_>) =
        in_force.map(|node| node.index).filter(|node| survey.answer(*node).is_none()).partition(|node| *node == leaver);
    if leavers.is_empty() || others.is_empty() {
        return Ok(());
    }
    let may_share = |node: &NodeIndex| {
        survey.is_changing() || survey.in_force().is_some_and(|map| map.may_share_a_space(leaver, *node))
    };
    let co_owners = Vec::from_iter(others.iter().copied().filter(may_share));
    ensure!(
        co_owners.is_empty(),
        "node {leaver} may be the only holder of a saved change, since nodes {co_owners:?} do not answer either; \
         start them first, or give --accept-loss to go on without it"
    );
    bail!(
        "a change of map goes on without one node at most, and nodes {others:?} do not answer either; they share no \
         space with node {leaver}, so start them first, on empty folders if need be"
    )
}

/// One more than any number in the map, or in the name of a key file or a removal mark.
pub fn unused_index(folder: &ClusterFolder, map: &ClusterMap) -> Result<NodeIndex> {
    let highest = map.nodes.iter().map(|node| node.index).chain(numbers_in(folder)?).max();
    highest.and_then(|index| index.checked_add(1)).context("no node number is left")
}

/// The nodes that have a file in the folder.
pub fn numbers_in(folder: &ClusterFolder) -> Result<BTreeSet<NodeIndex>> {
    let number = |name: &str| name.strip_prefix("node-")?.split_once('.')?.0.parse::<NodeIndex>().ok();
    let mut numbers = BTreeSet::new();
    for entry in fs::read_dir(&folder.0)? {
        numbers.extend(entry?.file_name().to_str().and_then(number));
    }
    Ok(numbers)
}
