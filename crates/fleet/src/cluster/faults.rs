//! Strikes nodes and changes the map, as the schedule says.
//!
//! Every part keeps the same account of which node suffers what. Each acts on its own links and on the nodes it runs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use instep_model::{ClusterMap, NodeIndex};
use instep_node::AdminRequest;
use rand::seq::IndexedRandom;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::refills;
use super::throttle::Throttle;
use crate::plan::Stream;
use crate::plan::event::{CutFrom, NodePick, NodeRule};
use crate::plan::schedule::{NodeAction, NodeFault};
use crate::play::Stage;
use crate::record::Entry;

/// The faults during which a node has no process.
const DEADLY: [NodeFault; 3] = [NodeFault::Kill, NodeFault::Wipe, NodeFault::Rewind];

/// The faults in force, and the map that the cluster has or is moving to.
pub struct Faults {
    stage: Arc<Stage>,
    struck: BTreeMap<usize, (usize, NodeFault)>,
    /// What holds back each slow node of this part.
    throttles: BTreeMap<usize, Throttle>,
    map: ClusterMap,
    /// Tells the timers of refills of each new `map`.
    latest: watch::Sender<ClusterMap>,
    /// The nodes that are dead, and will have to refill.
    emptied: BTreeSet<usize>,
    refilled: BTreeSet<usize>,
    /// The nodes that have lost data.
    losers: BTreeSet<usize>,
    refills: Vec<(usize, JoinHandle<()>)>,
    /// The map with which each node joined.
    joined_with: Vec<ClusterMap>,
    /// Ends once the last map is in force.
    transition: Option<JoinHandle<()>>,
    /// While set, actions change only the account: they happened before the part died.
    pub replaying: bool,
}

/// What is still under way when play ends.
pub struct Aftermath {
    /// The last map.
    pub map: ClusterMap,
    /// If that is not the first, the task that ends once the change to it is complete.
    pub transition: Option<JoinHandle<()>>,
    /// The nodes that have started without data, or after a long absence.
    pub refilled: BTreeSet<usize>,
    /// Each of those that this part runs, and the task that ends once it is whole.
    pub refills: Vec<(usize, JoinHandle<()>)>,
}

impl Faults {
    pub fn new(stage: &Arc<Stage>) -> Self {
        let map = stage.cluster.map_in_force();
        let joined_with = vec![map.clone(); map.nodes.len()];
        Self {
            stage: stage.clone(),
            struck: BTreeMap::new(),
            throttles: BTreeMap::new(),
            latest: watch::Sender::new(map.clone()),
            emptied: BTreeSet::new(),
            losers: BTreeSet::new(),
            refilled: BTreeSet::new(),
            refills: Vec::new(),
            map,
            joined_with,
            transition: None,
            replaying: false,
        }
    }

    pub fn apply(&mut self, action: NodeAction) -> Result<()> {
        match action {
            NodeAction::Strike { id, pick, fault } => {
                let Some(node) = self.pick(id, pick) else { return Ok(()) };
                self.struck.insert(id, (node, fault));
                self.strike(node, fault, true)
            }
            NodeAction::Lift(id) => {
                self.struck.remove(&id).map_or(Ok(()), |(node, fault)| self.strike(node, fault, false))
            }
            NodeAction::Add => {
                let node = self.joined_with.len();
                let mut nodes = self.map.nodes.clone();
                nodes.push(self.stage.cluster.nodes[node].info.clone());
                self.change_map(nodes, None)?;
                self.joined_with.push(self.map.clone());
                self.note(node, "added");
                self.bring_in_line(node)?;
                self.time_refill(node);
                Ok(())
            }
            NodeAction::Remove { id, pick } => {
                let Some(node) = self.pick(id, pick) else { return Ok(()) };
                let nodes = self.map.nodes.iter().filter(|info| usize::from(info.index) != node).cloned().collect();
                self.note(node, "removed");
                self.change_map(nodes, Some(node))
            }
        }
    }

    /// Starts, and freezes, the nodes of this part as the account says.
    pub fn bring_all_in_line(&mut self) -> Result<()> {
        (0..self.joined_with.len()).try_for_each(|node| self.bring_in_line(node))
    }

    pub fn into_aftermath(self) -> Aftermath {
        Aftermath { map: self.map, transition: self.transition, refilled: self.refilled, refills: self.refills }
    }

    fn time_refill(&mut self, node: usize) {
        self.refilled.insert(node);
        if self.stage.cluster.nodes[node].process.is_some() && !self.replaying {
            let timer = refills::time(self.stage.clone(), node as NodeIndex, self.latest.subscribe());
            self.refills.push((node, self.stage.runtime.spawn(timer)));
        }
    }

    /// Two nodes that lose data together close their spaces. So if an earlier loser is not yet whole as `loser` is struck,
    /// the runner acts as the operator from now on. Any other closure is a fault, and is left to fail the run.
    fn keep_opening_if_losses_overlap(&self, loser: usize) {
        let earlier = Vec::from_iter(self.losers.iter().filter(|node| **node != loser).map(|node| *node as NodeIndex));
        if earlier.is_empty() {
            return;
        }
        // How the nodes were before this part died can no longer be asked.
        let can_ask = !self.replaying;
        let (stage, pause) = (Arc::downgrade(&self.stage), self.stage.poll_pause(Duration::from_millis(500), 10));
        self.stage.runtime.spawn(async move {
            if let Some(stage) = stage.upgrade().filter(|_| can_ask) {
                let statuses = stage.cluster.statuses().await;
                if earlier.iter().all(|node| statuses.get(node).is_some_and(|it| it.ready && !it.has_loss)) {
                    return;
                }
            }
            while let Some(stage) = stage.upgrade() {
                stage.cluster.open(pause).await;
                drop(stage);
                tokio::time::sleep(pause).await;
            }
        });
    }

    fn suffers(&self, index: usize, faults: &[NodeFault]) -> bool {
        self.struck.values().any(|(node, fault)| *node == index && faults.contains(fault))
    }

    /// A rule passes over nodes that are already struck, unless all are. An index that has left the map strikes nothing.
    fn pick(&self, id: usize, pick: NodePick) -> Option<usize> {
        let stage = &self.stage;
        let mut nodes: Vec<usize> = self.map.nodes.iter().map(|node| node.index.into()).collect();
        let rule = match pick {
            NodePick::Index(node) => return nodes.contains(&node).then_some(node),
            NodePick::Rule(rule) => rule,
        };
        let sound = |node: &usize| self.struck.values().all(|(struck, _)| struck != node);
        if nodes.iter().any(sound) {
            nodes.retain(sound);
        }
        if rule == NodeRule::Any {
            return nodes.choose(&mut stage.plan.rng(Stream::NodePick, id as u64)).copied();
        }
        let mut devices = BTreeMap::<NodeIndex, u64>::new();
        if stage.alone {
            let statuses = stage.runtime.block_on(stage.cluster.statuses());
            devices.extend(statuses.into_iter().map(|(node, status)| (node, status.devices)));
        } else {
            // Parts that each looked for themselves could disagree, so they go by the plan.
            for space in &stage.plan.spaces {
                for owner in self.map.owners(&space.id) {
                    *devices.entry(owner).or_default() += space.devices.len() as u64;
                }
            }
        }
        nodes.into_iter().max_by_key(|&node| devices.get(&(node as NodeIndex)))
    }

    fn strike(&mut self, index: usize, fault: NodeFault, begins: bool) -> Result<()> {
        let stage = self.stage.clone();
        let node = &stage.cluster.nodes[index];
        if let NodeFault::Isolate(from) = fault {
            let gates = [(&node.from_nodes, CutFrom::Devices), (&node.from_devices, CutFrom::Nodes)];
            for (gate, _) in gates.into_iter().filter(|(_, spared)| from != *spared) {
                if begins { gate.cut() } else { gate.mend() }
            }
        }
        self.bring_in_line(index)?;
        if self.suffers(index, &DEADLY) {
            let refills = begins && fault == NodeFault::Wipe || stage.plan.workload.returns_refill;
            self.emptied.extend(refills.then_some(index));
        } else if self.emptied.remove(&index) {
            self.time_refill(index);
        }
        if begins && matches!(fault, NodeFault::Wipe | NodeFault::Rewind) {
            self.keep_opening_if_losses_overlap(index);
            self.losers.insert(index);
        }
        let what = match fault {
            _ if !begins => "back",
            NodeFault::Kill => "killed",
            NodeFault::Pause => "paused",
            NodeFault::Slow(_) => "slowed",
            NodeFault::Wipe => "wiped",
            NodeFault::Rewind => "rewound",
            NodeFault::Isolate(CutFrom::Nodes) => "cut from nodes",
            NodeFault::Isolate(CutFrom::Devices) => "cut from devices",
            NodeFault::Isolate(CutFrom::All) => "cut from all",
        };
        self.note(index, what);
        match (node.process.as_ref().filter(|_| begins && !self.replaying), fault) {
            (Some(process), NodeFault::Wipe) => Ok(process.wipe()?),
            (Some(process), NodeFault::Rewind) => Ok(process.rewind()?),
            _ => Ok(()),
        }
    }

    fn bring_in_line(&mut self, index: usize) -> Result<()> {
        let cluster = self.stage.cluster.clone();
        self.throttles.remove(&index);
        let Some(process) = cluster.nodes[index].process.as_ref().filter(|_| !self.replaying) else { return Ok(()) };
        if self.suffers(index, &DEADLY) {
            process.measure(Duration::from_millis(50));
            process.kill();
            return Ok(());
        }
        let (in_force, joined_with) = (cluster.map_in_force(), &self.joined_with[index]);
        let newer = in_force.version > joined_with.version && in_force.node(index as NodeIndex).is_some();
        process.start(&cluster.map_file(if newer { &in_force } else { joined_with })?)?;
        process.set_paused(self.suffers(index, &[NodeFault::Pause]))?;
        let shares = self.struck.values().filter_map(|(node, fault)| match fault {
            NodeFault::Slow(cores) if *node == index => Some(*cores),
            _ => None,
        });
        if let Some(cores) = shares.min_by(f64::total_cmp) {
            self.throttles.insert(index, Throttle::start(cluster, index, cores)?);
        }
        Ok(())
    }

    fn note(&self, node: usize, what: &str) {
        if self.stage.cluster.nodes[node].process.is_some() && !self.replaying {
            self.stage
                .recorder
                .note(&Entry::Fault { at: self.stage.recorder.now(), what: format!("node {node} {what}") });
        }
    }

    fn change_map(&mut self, nodes: Vec<instep_model::NodeInfo>, leaver: Option<usize>) -> Result<()> {
        self.map = self.map.successor(&self.stage.plan.admin, nodes)?;
        self.latest.send_replace(self.map.clone());
        let (stage, map, earlier) = (self.stage.clone(), self.map.clone(), self.transition.take());
        self.transition = Some(self.stage.runtime.spawn(async move {
            if let Some(earlier) = earlier {
                earlier.await.expect("changing the map does not panic");
            }
            move_to(&stage, map, leaver).await;
        }));
        Ok(())
    }
}

/// Proposes `map` if this is the first part, waits until it is in force, and switches off the node that left.
async fn move_to(stage: &Stage, map: ClusterMap, leaver: Option<usize>) {
    let cluster = &stage.cluster;
    loop {
        let statuses = cluster.statuses().await;
        let in_force = |status: &instep_node::Status| {
            status.map.version > map.version || (status.map.version == map.version && status.transition.is_none())
        };
        let old_nodes = cluster.map_in_force().nodes;
        let has_left = |node: usize| statuses.get(&(node as NodeIndex)).is_none_or(|status| status.removed);
        if map.nodes.iter().all(|node| statuses.get(&node.index).is_some_and(in_force)) && leaver.is_none_or(has_left) {
            break;
        }
        let unaware = |status: &&instep_node::Status| status.map.version < map.version && status.transition.is_none();
        if let Some(node) = old_nodes.iter().find(|node| statuses.get(&node.index).filter(unaware).is_some())
            && stage.part.index == 0
        {
            cluster.ask(node, &AdminRequest::Propose(map.clone())).await;
        }
        tokio::time::sleep(stage.poll_pause(Duration::from_millis(500), 10)).await;
    }
    cluster.admin.learn(&map);
    if let Some(process) = leaver.and_then(|node| cluster.nodes[node].process.as_ref()) {
        process.retire();
    }
    if stage.part.index == 0 {
        stage
            .recorder
            .note(&Entry::Fault { at: stage.recorder.now(), what: format!("node map {} in force", map.version) });
    }
}
