//! `instep cluster up`: every node of a cluster as a child process, following the cluster file as it changes.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use instep_disk::RealDisk;
use instep_model::{ClusterMap, NodeIndex, NodeInfo, OWNERS, limits};
use instep_net::{Client, ClusterFolder, LocalPorts, read_cluster, read_key};

use super::retirement::{Retirement, unused_index};
use super::watching::status_of;
use super::{Folder, admin_client, init};
use crate::exit::bad_input;
use crate::operate::node::last_cluster_file;
use crate::operate::process::{NodeProcess, data_folder};
use crate::operate::signals::StopSignals;
use crate::operate::survey::{Depth, Survey};
use crate::output::note;

const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct Up {
    #[command(flatten)]
    folder: Folder,
    /// How many nodes a new cluster gets, on free loopback ports [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(OWNERS as i64..=limits::NODES as i64))]
    nodes: Option<u16>,
    /// Serve node N's status page, health checks and metrics on 127.0.0.1, at this port plus N
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    http: Option<u16>,
}

pub async fn run(up: Up) -> Result<()> {
    let mut signals = StopSignals::catch()?;
    let folder = up.folder.files();
    let is_new = !folder.cluster_file().exists();
    let ports = is_new.then(|| LocalPorts::reserve(up.nodes.map_or(OWNERS, usize::from), &[])).transpose()?;
    if let Some(ports) = &ports {
        init(&folder, &ports.addresses)?;
    }
    let mut client = admin_client(&folder)?;
    // One that somebody else runs is no obstacle.
    client.leavers.clear();
    let count = client.map().nodes.len();
    ensure!(
        up.nodes.is_none_or(|asked| usize::from(asked) == count),
        bad_input(format!(
            "the cluster in {} has {count} nodes; leave out --nodes, and resize it with add-node or remove-node",
            folder.0.display()
        ))
    );
    // Otherwise nodes that somebody else started could answer for this command's own, and pass for ready.
    if let Some(answer) = Survey::take(&client, Depth::Nodes).await.answers().next() {
        bail!("node {} of the cluster in {} is running already", answer.status.index, folder.0.display());
    }
    let mut nodes = Nodes { folder, client, http: up.http, started: BTreeMap::new() };
    tokio::select! {
        _ = signals.arrived() => Ok(()),
        failure = nodes.supervise() => failure,
    }
}

/// The nodes that the cluster file has left out, and that have yet to hand over. The others wait for them at a start.
fn leavers(folder: &ClusterFolder, map: &ClusterMap) -> Result<Vec<NodeInfo>> {
    let leaver = |index| {
        let data = Some(data_folder(folder, index)).filter(|data| data.is_dir())?;
        let address = instep_node::stored_address(&RealDisk::open(data).ok()?)?;
        let id = read_key(&folder.node_key(index)).ok()?.id();
        map.nodes.iter().all(|node| node.address != address).then(|| NodeInfo {
            index,
            id,
            address,
            zone: String::new(),
        })
    };
    // The nodes from before a rebuild would go on saving as a cluster of their own.
    let has_left =
        |index: &NodeIndex| map.node(*index).is_none() && Retirement::of(folder, *index) != Some(Retirement::Lost);
    Ok((0..unused_index(folder, map)?).filter(has_left).filter_map(leaver).collect())
}

/// Those that have lost their folders too. Only the others' waiting shows that they had not finished.
fn emptied_leavers(folder: &ClusterFolder, map: &ClusterMap, survey: &Survey) -> Vec<NodeInfo> {
    let awaited = survey.answers().flat_map(|answer| &answer.status.waits).map(|wait| wait.peer);
    let is_empty = |index: &NodeIndex| {
        let data = data_folder(folder, *index);
        !data.is_dir() || RealDisk::open(data).is_ok_and(|disk| !instep_node::has_ledger(&disk))
    };
    awaited
        .filter(|index| map.node(*index).is_none() && survey.answer(*index).is_none())
        .filter(is_empty)
        .filter_map(|index| read_cluster(&last_cluster_file(&folder.node_key(index))).ok()?.node(index).cloned())
        .filter(|leaver| map.nodes.iter().all(|node| node.address != leaver.address))
        .collect()
}

struct Nodes {
    folder: ClusterFolder,
    client: Client,
    http: Option<u16>,
    /// A node that has ended keeps its entry: whoever stopped it decides when it runs again.
    started: BTreeMap<NodeIndex, (NodeInfo, Option<NodeProcess>)>,
}

impl Nodes {
    async fn supervise(&mut self) -> Result<()> {
        let map = self.client.map();
        self.start_missing(&map.nodes)?;
        self.start_missing(&leavers(&self.folder, &map)?)?;
        loop {
            let survey = Survey::take(&self.client, Depth::Nodes).await;
            // A node outside the map may turn out not to be needed.
            if let Some(index) = self.reap()?.into_iter().find(|index| map.node(*index).is_some()) {
                bail!("node {index} could not start");
            }
            // The file may have a draft, whose new nodes wait until its command is run again.
            let mut proposed = survey.proposals();
            proposed.extend(survey.newest());
            let is_drafted =
                |node: &NodeInfo| !survey.is_guess() && proposed.iter().all(|it| it.node(node.index).is_none());
            if map.nodes.iter().all(|node| survey.is_ready(node.index) || is_drafted(node)) {
                break;
            }
            self.start_missing(&emptied_leavers(&self.folder, &map, &survey))?;
            tokio::time::sleep(LOOK_EVERY).await;
        }
        writeln!(io::stdout(), "ready: {}", self.folder.cluster_file().display())?;
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            for index in self.reap()? {
                let (cluster, key, data) =
                    (self.folder.cluster_file(), self.folder.node_key(index), data_folder(&self.folder, index));
                note(format_args!(
                    "to start it again: instep node run --cluster {cluster:?} --key {key:?} --data {data:?}"
                ));
            }
            ensure!(self.started.values().any(|(_, process)| process.is_some()), "every node has stopped");
            if let Ok(map) = read_cluster(&self.folder.cluster_file()) {
                self.start_missing(&map.nodes)?;
                self.stop_removed(&map).await;
            }
        }
    }

    fn start_missing(&mut self, nodes: &[NodeInfo]) -> Result<()> {
        for node in nodes {
            if self.started.get(&node.index).is_some_and(|(earlier, _)| earlier.address == node.address) {
                continue;
            }
            // A replacement may take over its predecessor's port, and a node may get another.
            self.started.retain(|index, (earlier, _)| earlier.address != node.address && *index != node.index);
            let port = |first: u16| {
                first.checked_add(node.index).ok_or_else(|| bad_input("--http leaves no port for every node"))
            };
            let http = self.http.map(port).transpose()?.map(|port| format!("127.0.0.1:{port}"));
            let arguments: Vec<_> = http.iter().map(|address| format!("--http={address}")).collect();
            let process = NodeProcess::start(&self.folder, node.index, &arguments, Stdio::inherit())?;
            let page = http.map(|address| format!(", http://{address}/")).unwrap_or_default();
            // Whoever reads this may have gone once the cluster was ready, which is no reason to stop it.
            let _ = writeln!(io::stdout(), "node {}: {}, process {}{page}", node.index, node.address, process.id());
            self.started.insert(node.index, (node.clone(), Some(process)));
        }
        Ok(())
    }

    /// Stops the nodes that `map` leaves out, once they say that they have handed everything over.
    async fn stop_removed(&mut self, map: &ClusterMap) {
        for (node, process) in self.started.values_mut() {
            if process.is_some()
                && map.node(node.index).is_none()
                && status_of(&self.client, node).await.is_some_and(|it| it.may_be_switched_off())
            {
                *process = None;
            }
        }
    }

    /// The nodes that have ended since the last call.
    fn reap(&mut self) -> Result<Vec<NodeIndex>> {
        let mut ended = Vec::new();
        for (&index, (_, process)) in &mut self.started {
            if let Some(how) = process.as_mut().map(NodeProcess::exit_status).transpose()?.flatten() {
                note(format_args!("node {index} has ended ({how})"));
                *process = None;
                ended.push(index);
            }
        }
        Ok(ended)
    }
}
