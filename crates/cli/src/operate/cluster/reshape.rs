//! Adding, removing and replacing nodes, and giving one another address.
//!
//! A command only proposes the next map; the nodes move the data by themselves. It keeps no record of its own progress:
//! run again, it finds a map that does what was asked, chosen or only proposed, and goes back to watching.
//!
//! A new node can start only with a map that has it. So such a map goes into the cluster file first, as a *draft*, and is
//! proposed once all its new nodes answer. A command that is not to wait proposes it at once.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use instep_api::Code;
use instep_model::{ClusterMap, NodeIndex, NodeInfo};
use instep_net::{Client, ClusterFolder, Stopwatch, read_cluster, write_cluster, write_key};
use instep_node::AdminRequest;

use super::admin_client;
use super::drafting::Draft;
use super::leavers;
use super::proposing::{VoteWatch, pause_after, propose, take_turn};
use super::request::Reshape;
use super::retirement::{Retirement, mark_those_taken_out_elsewhere, unused_in_cluster};
use super::safeguards::{ensure_fit, ensure_saving_goes_on, ensure_spare, once_sized, survey_if_spare};
use super::spares;
use super::watching::watch;
use crate::exit::failure;
use crate::operate::node::last_cluster_file;
use crate::operate::signals::StopSignals;
use crate::operate::survey::{Answer, Depth, Survey, ask_each};
use crate::output::note;

/// How long a proposal has to be the only one before `--no-wait` leaves it to the nodes. Later commands wait behind it.
const UNRIVALLED: Duration = Duration::from_secs(1);
/// How often a command says which new nodes it still waits for.
const REMIND_EVERY: Duration = Duration::from_secs(15);

/// Does work that changes the map, until a signal ends it.
pub async fn interruptibly(work: impl Future<Output = Result<()>>) -> Result<()> {
    let mut signals = StopSignals::catch()?;
    tokio::select! {
        outcome = work => outcome,
        signal = signals.arrived() => Err(signal).context("the nodes finish what was proposed, and the same command picks up from there"),
    }
}

pub async fn run(folder: &ClusterFolder, reshape: Reshape, accept_loss: bool, wait: bool) -> Result<()> {
    reshape.check()?;
    let client = admin_client(folder)?;
    let mut command = Command {
        folder,
        client: &client,
        reshape,
        accept_loss,
        wait,
        announced: None,
        awaiting: None,
        spares: BTreeSet::new(),
    };
    let (survey, target) = command.get_chosen().await?;
    if wait {
        let leavers = survey.nodes.values().map(|(node, _)| node).filter(|node| target.node(node.index).is_none());
        let last = watch(&client, &target, &leavers.collect::<Vec<_>>(), accept_loss).await?;
        ensure!(command.reshape.is_done_in(&last), "map version {} has withdrawn or undone the change", last.version);
        let survey = Survey::take(&client, Depth::Nodes).await;
        leavers::review(folder, &survey);
        if !survey.closure().is_empty() {
            note(
                "Spaces are closed to devices. `instep cluster status` lists them, and `instep cluster open` opens them.",
            );
        }
    }
    let state = if wait { "is in force" } else { "is proposed" };
    Ok(writeln!(io::stdout(), "map version {} {state}, with {} nodes", target.version, target.nodes.len())?)
}

struct Command<'a> {
    folder: &'a ClusterFolder,
    client: &'a Client,
    reshape: Reshape,
    accept_loss: bool,
    wait: bool,
    /// The map that has been put in the cluster file, and when.
    announced: Option<(ClusterMap, Stopwatch)>,
    /// While that is a draft: when the operator was last told whom it waits for.
    awaiting: Option<Stopwatch>,
    /// The new nodes that have stood by as spares, and that nobody has to start.
    spares: BTreeSet<NodeIndex>,
}

impl Command<'_> {
    /// Proposes until the cluster has chosen a map that does what was asked, or unless it is to wait, has no other to
    /// choose. Returns the first survey, which has the nodes that leave, and that map.
    async fn get_chosen(&mut self) -> Result<(Survey, ClusterMap)> {
        let mut first = Survey::take(self.client, Depth::Nodes).await;
        mark_those_taken_out_elsewhere(self.folder, &first)?;
        // Once the map is chosen there is nothing to refuse. The nodes wait for those that leave, if they need them.
        let is_chosen = first.newest().is_some_and(|newest| self.reshape.is_done_in(newest));
        if !self.accept_loss && !is_chosen {
            let is_proposed = first.proposals().iter().any(|map| self.reshape.is_done_in(map));
            let state = if is_proposed { "the change stays proposed" } else { "nothing was changed" };
            first =
                survey_if_spare(self.client, &Vec::from_iter(self.reshape.leavers()), first).await.context(state)?;
        }
        let newest = first.require_newest()?;
        let mut gone = Vec::new();
        for (index, how) in self.reshape.retires().into_iter().filter(|(index, _)| newest.node(*index).is_none()) {
            gone.extend(self.explain_absence(&first, newest, index, how).await?.then_some((index, how)));
        }
        if self.reshape.is_done_in(newest) {
            self.go_on_with(&first, newest, &gone).await?;
        } else {
            self.reshape.ensure_replaced(newest, newest).context("nothing was changed")?;
            if first.proposals().iter().any(|map| !self.reshape.is_done_in(map)) {
                note("Another change of the map has been proposed, and goes first.");
            }
        }
        let mut turn = None;
        let mut vote = VoteWatch::default();
        loop {
            if turn.is_none() {
                turn = Some(take_turn(&self.folder.admin_key()).await?);
            }
            let survey = Survey::take(self.client, Depth::Nodes).await;
            let chosen = self.step(&survey).await?;
            spares::call_up(self.folder, self.client, &survey).await?;
            if let Some(target) = chosen {
                self.reshape.ensure_replaced(newest, &target)?;
                return Ok((first, target));
            }
            // Another command's draft would take this one's out of the cluster file.
            if turn.take_if(|_| self.awaiting.is_none()).is_some() && !survey.is_changing() {
                vote.explain(&survey);
            }
            pause_after(&survey).await;
        }
    }

    /// Gives the map once there is nothing more to propose.
    async fn step(&mut self, survey: &Survey) -> Result<Option<ClusterMap>> {
        if self.awaiting.is_some() {
            let is_in_file = self.is_announced(&read_cluster(&self.folder.cluster_file())?);
            ensure!(is_in_file, "the change has been withdrawn before it was proposed");
        }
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
        if let Some((own, _)) = self.announced.as_ref().filter(|(own, _)| newest.version > own.version) {
            // An abort follows this command's map, or outranks it.
            let is_withdrawn = [own.hash(), own.previous].contains(&newest.previous);
            ensure!(!is_withdrawn, "map version {} has withdrawn or undone the change", newest.version);
        }
        let proposals = survey.proposals();
        self.pass_on(survey, &proposals).await;
        let draft = match proposals.iter().copied().find(|map| self.reshape.is_done_in(map)) {
            Some(own) if self.is_announced(own) => {
                let is_old = self.announced.as_ref().is_some_and(|(_, since)| since.elapsed() >= UNRIVALLED);
                return Ok((!self.wait && is_old && proposals.len() == 1).then(|| own.clone()));
            }
            Some(own) => Draft { map: own.clone(), keys: Vec::new() },
            // A rival would take that one's place, or lose its own. But the nodes may be unable to choose at all until
            // the loss is accepted.
            None if !proposals.is_empty() => {
                self.give_up_if_asked(survey).await;
                return Ok(None);
            }
            None => {
                let draft = Draft::new(
                    self.folder,
                    self.client,
                    survey,
                    &self.reshape,
                    self.announced.as_ref().map(|it| &it.0),
                );
                let draft = draft.await.context("nothing was changed")?;
                let standing_by = spares::standing_by(self.folder, self.client, &draft.map).await?;
                let unheard =
                    Vec::from_iter(&(&survey.silent_in(&draft.map) - &survey.silent_in(newest)) - &standing_by);
                self.spares.extend(standing_by);
                if unheard.is_empty() || !self.is_announced(&draft.map) {
                    let state = match self.awaiting {
                        Some(_) => {
                            "nothing was proposed, and `instep cluster abort` takes the new nodes out of the cluster file"
                        }
                        None => "nothing was changed",
                    };
                    let sized = once_sized(self.client).await.context(state)?;
                    ensure_fit(&sized.usage(), newest, &draft.map).context(state)?;
                    if !self.accept_loss {
                        ensure_saving_goes_on(survey, &draft.map).context(state)?;
                    }
                }
                // A new node's key is on disk before any node hears of it.
                for (index, key) in &draft.keys {
                    write_key(&self.folder.node_key(*index), key)?;
                }
                if self.wait && !unheard.is_empty() {
                    self.announce(survey, &draft.map)?;
                    self.remind_of(survey, &unheard);
                    return Ok(None);
                }
                draft
            }
        };
        self.submit(survey, newest, draft).await.map(|()| None)
    }

    fn is_announced(&self, map: &ClusterMap) -> bool {
        self.announced.as_ref().is_some_and(|(announced, _)| announced == map)
    }

    fn remind_of(&mut self, survey: &Survey, unheard: &[NodeIndex]) {
        match &self.awaiting {
            Some(told) if told.elapsed() < REMIND_EVERY => return,
            Some(_) => {
                for (node, answer) in unheard.iter().filter_map(|index| survey.nodes.get(index)) {
                    if let Err(error) = answer {
                        note(format_args!("Waiting for node {} at {}: {error}", node.index, node.address));
                    }
                }
            }
            None => note("The map is proposed once every new node answers."),
        }
        self.awaiting = Some(Stopwatch::start());
    }

    async fn submit(&mut self, survey: &Survey, newest: &ClusterMap, draft: Draft) -> Result<()> {
        self.awaiting = None;
        let Err(failure) = propose(self.client, survey, &draft.map, &self.request(&draft.map)).await else {
            for (index, how) in self.reshape.retires().into_iter().filter(|(index, _)| newest.node(*index).is_some()) {
                how.note(self.folder, index)?;
            }
            return self.announce(survey, &draft.map);
        };
        for (index, _) in draft.keys.iter().filter(|_| failure.is_certain) {
            fs::remove_file(self.folder.node_key(*index))?;
        }
        // If another map has been chosen since the survey, the next step follows that.
        ensure!(Survey::take(self.client, Depth::Nodes).await.newest().is_some_and(|it| it != newest), failure);
        Ok(())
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

    /// Accepts the loss of the nodes that were named, and of no other. It is enough that one node hears.
    async fn give_up_if_asked(&self, survey: &Survey) {
        for leaver in self.reshape.leavers().filter(|_| self.accept_loss) {
            ask_each(self.client, survey.answering(), &AdminRequest::GiveUp(leaver)).await;
        }
    }

    fn request(&self, map: &ClusterMap) -> AdminRequest {
        (if self.accept_loss { AdminRequest::ProposeAcceptingLoss } else { AdminRequest::Propose })(map.clone())
    }

    /// Deals with a node that is to leave, and is not in the `newest` map. Returns whether it has left in the way that was asked.
    async fn explain_absence(
        &self,
        survey: &Survey,
        newest: &ClusterMap,
        index: NodeIndex,
        how: Retirement,
    ) -> Result<bool> {
        ensure!(
            index < unused_in_cluster(self.folder, self.client, survey).await?,
            failure(Code::NotFound, format!("there is no node {index}; `instep cluster status` lists them"))
        );
        // With an address, the map shows whether a node has taken its place.
        let is_in_place = matches!(&self.reshape, Reshape::Replace(all) if all.iter().any(|it| it.index == index && it.place.is_none()));
        if is_in_place && let Some(state) = self.doubt_of_replacement(survey, newest, index) {
            // Backups from during the removal bring back a cluster that waits for it.
            let is_awaited =
                survey.in_force().is_some_and(|map| map.node(index).is_some()) || ensure_spare(survey, index).is_err();
            ensure!(self.accept_loss && is_awaited && survey.answer(index).is_none(), "nothing was changed: {state}");
            note(format_args!("warning: {state}"));
            return Ok(false);
        }
        note(format_args!("Node {index} is already out of the map."));
        // A restore has undone its addition.
        if !survey.closure().is_empty() && Retirement::of(self.folder, index).is_none() {
            how.note(self.folder, index)?;
        }
        Ok(true)
    }

    /// Why a node that is not in the `newest` map does not count as replaced. Another copy of the folder may have taken it out.
    fn doubt_of_replacement(&self, survey: &Survey, newest: &ClusterMap, index: NodeIndex) -> Option<String> {
        let last = read_cluster(&last_cluster_file(&self.folder.node_key(index))).ok();
        let mut earlier = survey.in_force().cloned().into_iter().chain([self.client.map()]).chain(last);
        let earlier = earlier.find(|map| map.node(index).is_some());
        let is_new = |node: &&NodeInfo| earlier.as_ref().is_none_or(|map| map.node(node.index).is_none());
        let mut newcomers = newest.nodes.iter().filter(is_new);
        let may_be_heir = |new: &NodeInfo| {
            let mut old = earlier.iter().flat_map(|map| map.node(index));
            let has_shrunk = earlier.iter().any(|map| newest.nodes.len() < map.nodes.len());
            old.any(|old| old.address == new.address || old.zone == new.zone && !has_shrunk)
        };
        let is_replaced = match Retirement::of(self.folder, index) {
            Some(Retirement::Removed) => false,
            // The mark is made with the proposal, which may have lost to a removal.
            Some(_) => newcomers.next().is_some(),
            None if earlier.is_some() => newcomers.any(may_be_heir),
            None => {
                return Some(format!(
                    "node {index} is out of the map, and nothing here shows that another has taken its place; \
                     `instep cluster status` lists the nodes, and `add-node` adds one"
                ));
            }
        };
        (!is_replaced)
            .then(|| format!("node {index} has been removed, and none has taken its place; `add-node` adds one"))
    }

    /// Takes up a change that the cluster had chosen before this command began.
    async fn go_on_with(&self, survey: &Survey, newest: &ClusterMap, gone: &[(NodeIndex, Retirement)]) -> Result<()> {
        if self.reshape.leavers().next().is_none() {
            note("That address is already in the map.");
        }
        if survey.is_changing() {
            propose(self.client, survey, newest, &AdminRequest::Propose(newest.clone())).await?;
            for (index, how) in gone {
                how.note(self.folder, *index)?;
            }
            // The change may be waiting for one, and the loss be accepted only now. It may also be another node's change.
            self.give_up_if_asked(survey).await;
        }
        if survey.is_guess() {
            note("Only empty nodes answer, and they go by the cluster file. Waiting for the others to start.");
        }
        Ok(())
    }

    /// Puts a map in the cluster file, which its new nodes need to start, and says how to start them.
    fn announce(&mut self, survey: &Survey, target: &ClusterMap) -> Result<()> {
        if self.announced.replace((target.clone(), Stopwatch::start())).is_some_and(|(earlier, _)| earlier == *target) {
            return Ok(());
        }
        // A node that is leaving may still be needed, and on an empty folder it can start only with a map that has it.
        let file = read_cluster(&self.folder.cluster_file());
        for leaver in self.reshape.leavers() {
            if let Some(last) = survey.newest().into_iter().chain(&file).find(|map| map.node(leaver).is_some()) {
                write_cluster(&last_cluster_file(&self.folder.node_key(leaver)), last)?;
            }
        }
        // The new node of a command that comes after this one needs the file as it is.
        let is_ahead = |file: ClusterMap| file.succeeds(target) && survey.proposals().contains(&&file);
        if !file.is_ok_and(is_ahead) {
            leavers::note(self.folder, survey.in_force().unwrap_or(target), target)?;
            write_cluster(&self.folder.cluster_file(), &target.for_file(survey.in_force()))?;
        }
        self.client.learn(target);
        let is_new = |node: &&NodeInfo| survey.in_force().is_some_and(|map| map.node(node.index).is_none());
        let is_unstarted = |node: &&NodeInfo| survey.answer(node.index).is_none() && !self.spares.contains(&node.index);
        let unstarted = Vec::from_iter(target.nodes.iter().filter(is_new).filter(is_unstarted));
        for node in &unstarted {
            note(format_args!("Start node {} at {}.", node.index, node.address));
        }
        if let Some(first) = unstarted.first() {
            let (cluster, key) = (self.folder.cluster_file(), self.folder.node_key(first.index));
            note("Unless `instep cluster up` is running and does so, give each its own key, as in:");
            note(format_args!("  instep node run --cluster {cluster:?} --key {key:?} --data EMPTY_FOLDER"));
        }
        Ok(())
    }
}
