//! The cluster under test: its maps, the nodes that this part runs, the cuts between them, and asking them how they are.

mod faults;
mod process;
mod refills;
mod throttle;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use instep_model::{ClusterMap, NodeIndex, NodeInfo, SpaceId};
use instep_net::{Client, ClusterFolder, LocalPorts, Session, tune, write_cluster, write_key};
use instep_node::{AdminReply, AdminRequest, SpaceStatus, Status};
use instep_wire::{ToDevice, ToNode};
use tokio::net::TcpStream;
use tokio::time::Instant;

pub(crate) use self::faults::{Aftermath, Faults};
pub use self::process::{Process, cpu_s, peak_rss_mb, remove_folder};
use crate::cores::{Cores, Division};
use crate::link::{Gate, Link, Shape, passable};
use crate::plan::Plan;
use crate::plan::event::{CutFrom, Verb};

/// How long a node may take to answer an operator.
const ANSWER: Duration = Duration::from_secs(2);

/// Where the nodes are, and which of them this part runs.
#[derive(Clone, Debug)]
pub struct Placement {
    /// `HOST:PORT` of each node, those added during play included.
    pub addresses: Vec<String>,
    /// The nodes that this part runs.
    pub hosted: Vec<usize>,
    /// The `instep` program.
    pub program: PathBuf,
    /// The cores for the nodes and the boxes that this part runs.
    pub cores: Division,
    /// Keeps other runs off the addresses, if they were chosen here.
    pub reserved: Arc<LocalPorts>,
}

impl Placement {
    /// All nodes on this machine, on free loopback ports.
    pub fn local(plan: &Plan, program: PathBuf) -> Result<Self> {
        let reserved = Arc::new(LocalPorts::reserve(plan.all_nodes(), &[])?);
        let (hosted, cores) = ((0..plan.all_nodes()).collect(), Division::none()?);
        Ok(Self { addresses: reserved.addresses.clone(), hosted, program, cores, reserved })
    }
}

/// One node, whoever runs it.
struct Node {
    info: NodeInfo,
    from_devices: Arc<Gate>,
    from_nodes: Arc<Gate>,
    process: Option<Process>,
}

/// The nodes of a run.
pub struct Cluster {
    /// Speaks with the admin key, and remembers the newest map known to be in force.
    pub admin: Client,
    /// The cores for the nodes that this part runs.
    pub cores: Cores,
    folder: ClusterFolder,
    nodes: Vec<Node>,
    _ports: [Arc<LocalPorts>; 2],
}

impl Cluster {
    /// Writes the cluster's files into `folder`, and prepares the nodes that this part runs. It needs a runtime.
    pub fn new(plan: &Plan, placement: &Placement, folder: &Path) -> Result<Self> {
        let infos = node_infos(plan, &placement.addresses)?;
        if let Some(node) = placement.hosted.iter().find(|&&node| node >= infos.len()) {
            bail!("there is no node {node} to run: the nodes are 0 to {}", infos.len() - 1);
        }
        let files = ClusterFolder(folder.join("cluster"));
        remove_folder(&files.0)?;
        let map = write_files(plan, &placement.addresses, &files)?;
        let node = |info| Node { info, from_devices: Arc::default(), from_nodes: Arc::default(), process: None };
        let mut nodes: Vec<Node> = infos.into_iter().map(node).collect();
        let isolations = plan.workload.events.iter().filter(|event| event.verb == Verb::IsolateNode);
        let cuts_nodes = isolations.into_iter().any(|event| event.from != Some(CutFrom::Devices));
        let http_ports = LocalPorts::reserve(placement.hosted.len(), &placement.addresses)?;
        for (&index, http) in placement.hosted.iter().zip(http_ports.addresses.clone()) {
            let peers = nodes.iter().filter(|peer| cuts_nodes && usize::from(peer.info.index) != index);
            let routes: Vec<_> = peers.map(|peer| proxy(&nodes[index], peer)).collect::<Result<_>>()?;
            let (key, data) = (files.node_key(index as NodeIndex), folder.join(format!("node-{index}")));
            let mut process = Process::of_node(placement, &key, data, http, &routes);
            process.arguments.extend(plan.workload.history_kib.map(|kib| format!("--history-kib={kib}")));
            nodes[index].process = Some(process);
        }
        let mut admin = Client::new(plan.admin.clone(), map);
        admin.patience = Duration::from_secs(120);
        Ok(Self {
            admin,
            cores: placement.cores.nodes.clone(),
            folder: files,
            nodes,
            _ports: [placement.reserved.clone(), http_ports.into()],
        })
    }

    /// The folder with the cluster file and the keys.
    pub fn folder(&self) -> &ClusterFolder {
        &self.folder
    }

    /// The newest map that is known to be in force.
    pub fn map_in_force(&self) -> ClusterMap {
        self.admin.map()
    }

    /// The nodes that this part runs, with their indexes.
    pub fn processes(&self) -> impl Iterator<Item = (usize, &Process)> {
        self.nodes.iter().enumerate().filter_map(|(index, node)| Some((index, node.process.as_ref()?)))
    }

    /// The address of every node, those added during play included.
    pub fn addresses(&self) -> Vec<&str> {
        self.nodes.iter().map(|node| node.info.address.as_str()).collect()
    }

    /// The index of the node at `address`, and what cuts devices from it.
    pub fn device_gate(&self, address: &str) -> Option<(usize, Arc<Gate>)> {
        let index = self.nodes.iter().position(|node| node.info.address == address)?;
        Some((index, self.nodes[index].from_devices.clone()))
    }

    /// The path of a file with `map`, for a node to start from.
    pub fn map_file(&self, map: &ClusterMap) -> Result<PathBuf> {
        let path = self.folder.0.join(format!("cluster-{}.toml", map.version));
        if !path.exists() {
            write_cluster(&path, map)?;
        }
        Ok(path)
    }

    async fn ask(&self, node: &NodeInfo, request: &AdminRequest) -> Option<AdminReply> {
        ask_over(&mut self.admin.session(node), request).await
    }

    async fn ask_all(&self, request: AdminRequest) -> impl Iterator<Item = (NodeIndex, AdminReply)> {
        let replies = join_all(self.nodes.iter().map(|node| self.ask(&node.info, &request))).await;
        (0..).zip(replies).filter_map(|(node, reply)| Some((node, reply?)))
    }

    /// The state of each node that answers.
    pub async fn statuses(&self) -> BTreeMap<NodeIndex, Status> {
        let mut statuses = BTreeMap::new();
        for (node, reply) in self.ask_all(AdminRequest::Status).await {
            if let AdminReply::Status(status) = reply {
                statuses.insert(node, *status);
            }
        }
        statuses
    }

    /// The spaces that each node has, if it answers.
    pub async fn all_spaces(&self) -> BTreeMap<NodeIndex, BTreeMap<SpaceId, SpaceStatus>> {
        let lists = self.ask_all(AdminRequest::Spaces).await.filter_map(|(node, reply)| match reply {
            AdminReply::Spaces(list) => Some((node, list.into_iter().map(|space| (space.space, space)).collect())),
            _ => None,
        });
        lists.collect()
    }

    /// The spaces that each node serves.
    pub async fn spaces(&self) -> BTreeMap<(NodeIndex, SpaceId), SpaceStatus> {
        let lists = self.all_spaces().await.into_iter();
        let all = lists.flat_map(|(node, list)| list.into_iter().map(move |(space, status)| ((node, space), status)));
        all.filter(|(_, status)| status.serving).collect()
    }

    /// Lets devices in, if nodes have lost data together or have taken their copied folders for a restore. No map
    /// is lost in a run, so unlike `instep cluster open` this needs no new one. It asks again after each `pause`.
    pub async fn open(&self, pause: Duration) {
        while let Some(closed) = self.statuses().await.into_values().find(|status| !status.closure.is_empty()) {
            drop(self.ask_all(AdminRequest::Open(closed.closure.losses().collect())).await);
            tokio::time::sleep(pause).await;
        }
    }

    /// Waits until all nodes of the first map are ready.
    pub async fn await_ready(&self) {
        let nodes = self.map_in_force().nodes.len();
        while self.statuses().await.values().filter(|status| status.ready).count() < nodes {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
}

async fn ask_over(session: &mut Session, request: &AdminRequest) -> Option<AdminReply> {
    session.send(&ToNode::Admin(instep_wire::encode(request)));
    match session.receive_by(Instant::now() + ANSWER).await {
        Ok(ToDevice::Admin(reply)) => AdminReply::read(&reply).ok(),
        _ => None,
    }
}

/// Writes the cluster file and all keys, those of nodes added during play included.
pub fn write_files(plan: &Plan, addresses: &[String], folder: &ClusterFolder) -> Result<ClusterMap> {
    let infos = node_infos(plan, addresses)?;
    let map = ClusterMap::grouped(&plan.admin, infos[..plan.workload.nodes].to_vec())?;
    folder.create(&map, &plan.admin, &[])?;
    infos.iter().try_for_each(|node| write_key(&folder.node_key(node.index), &plan.node_key(node.index.into())))?;
    Ok(map)
}

fn node_infos(plan: &Plan, addresses: &[String]) -> Result<Vec<NodeInfo>> {
    let (needed, given) = (plan.all_nodes(), addresses.len());
    ensure!(
        given == needed,
        "the workload has {needed} nodes, counting those it adds, and {given} addresses were given"
    );
    let info = |(index, address): (usize, &String)| NodeInfo {
        index: index as NodeIndex,
        id: plan.node_key(index).id(),
        address: address.clone(),
        zone: plan.workload.zone_of(index).map_or_else(String::new, |zone| format!("zone-{zone}")),
    };
    Ok(addresses.iter().enumerate().map(info).collect())
}

/// Starts a proxy for the connections that `node` makes to `peer`. Returns the peer's address and the proxy's.
fn proxy(node: &Node, peer: &Node) -> Result<(String, String)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).context("cannot start a proxy")?;
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let route = (peer.info.address.clone(), listener.local_addr()?.to_string());
    let (address, gates) = (route.0.clone(), [node.from_nodes.clone(), peer.from_nodes.clone()]);
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (address, gates) = (address.clone(), gates.clone());
            tokio::spawn(async move {
                passable(&gates).await;
                let far = TcpStream::connect(&address).await?;
                tune(&near).and(tune(&far))?;
                Arc::new(Link::new(Shape::default())).carry(near, far, gates.into());
                std::io::Result::Ok(())
            });
        }
    });
    Ok(route)
}
