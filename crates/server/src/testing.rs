//! A real cluster inside a test's process: real TLS on free loopback ports, and real disks in a temporary folder.
//!
//! Every method blocks, may be called inside or outside an async runtime, and panics if it fails.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use instep_disk::RealDisk;
use instep_model::{ClusterMap, DeviceId, Digest, NodeInfo, Role, SecretKey, SpaceId, TreeId};
use instep_net::{Client, ClusterFolder, LocalPorts, generate_key};
use instep_node::{SpaceStatus, Status};
use tempfile::TempDir;

use crate::{Options, Server, listen};

const PATIENCE: Duration = Duration::from_secs(30);

/// Nodes numbered from 0. Dropping the cluster stops them and removes their files.
pub struct TestCluster {
    nodes: Vec<Slot>,
    map: ClusterMap,
    admin: SecretKey,
    folder: TempDir,
}

struct Slot {
    key: SecretKey,
    server: Option<Server>,
    /// Bound and not listening, so that no other test is given the port while the node is down.
    _reservation: LocalPorts,
}

impl TestCluster {
    /// Starts `count` nodes, and returns once all are ready.
    pub fn start(count: usize) -> Self {
        let (mut nodes, mut infos) = (Vec::new(), Vec::new());
        for index in (0..).take(count) {
            let (key, (reservation, address)) = (generate_key(), reserve_port());
            infos.push(NodeInfo { index, id: key.id(), address: address.to_string(), zone: String::new() });
            nodes.push(Slot { key, server: None, _reservation: reservation });
        }
        let admin = generate_key();
        let map = ClusterMap::grouped(&admin, infos).expect("the nodes make a map");
        let mut cluster = Self { nodes, map, admin, folder: TempDir::new().expect("a temporary folder") };
        let keys: Vec<_> = cluster.nodes.iter().map(|slot| slot.key.clone()).collect();
        cluster.folder().create(&cluster.map, &cluster.admin, &keys).expect("the cluster's files are written");
        for node in 0..count {
            cluster.restart(node);
        }
        cluster.wait_ready();
        cluster
    }

    /// The map that the cluster started with.
    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// The admin key.
    pub fn admin(&self) -> &SecretKey {
        &self.admin
    }

    /// The folder with `cluster.toml` and the keys, as `instep cluster init` writes it.
    pub fn folder(&self) -> ClusterFolder {
        ClusterFolder(self.folder.path().into())
    }

    /// A node's data folder.
    pub fn data(&self, node: usize) -> PathBuf {
        self.folder.path().join(format!("node-{node}"))
    }

    /// A client with the admin key.
    pub fn client(&self) -> Client {
        Client::new(self.admin.clone(), self.map.clone())
    }

    /// Creates a space, and returns once it is saved.
    pub fn create_space(&self, name: &str) -> SpaceId {
        block_on(self.client().create_space(name)).expect("the space is created")
    }

    /// Gives devices a role, and returns once it is saved.
    pub fn grant(&self, space: SpaceId, devices: &[DeviceId], role: Role) {
        let consent = instep_net::Consent { reinstate: true, widen: true };
        block_on(self.client().grant(space, devices, &instep_model::Grant::Role(role), consent))
            .expect("the grant is saved");
    }

    /// Erases objects, and returns once that is saved.
    pub fn erase(&self, space: SpaceId, objects: &[TreeId]) {
        let client = self.client();
        let found = block_on(client.find_objects(space, &objects.iter().copied().collect())).expect("a node answers");
        let roots = Vec::from_iter(objects.iter().map(|object| found[object].root.clone()));
        block_on(client.erase(space, &roots)).expect("the purges are saved");
    }

    /// Revokes devices, and returns once it is saved.
    pub fn revoke(&self, space: SpaceId, devices: &[DeviceId]) {
        block_on(self.client().set_role(space, devices, None)).expect("the revocation is saved");
    }

    /// Stops a node with no farewell, if it is running.
    pub fn stop(&mut self, node: usize) {
        if let Some(server) = self.nodes[node].server.take() {
            server.stop().expect("the node had not failed");
        }
    }

    /// Waits until a node has stopped by itself, and says why.
    pub fn failure(&mut self, node: usize) -> String {
        wait_for("the node to stop", || self.server(node).running.has_changed().err());
        self.nodes[node].server.take().map(Server::stop).expect("it ran").expect_err("it has failed").to_string()
    }

    /// Stops a node and empties its disk.
    pub fn wipe(&mut self, node: usize) {
        self.stop(node);
        fs::remove_dir_all(self.data(node)).expect("the data folder is removed");
    }

    /// Starts a node, stopping it first if need be. It does not wait until the node is ready.
    pub fn restart(&mut self, node: usize) {
        self.restart_with(node, |_| {});
    }

    /// [`TestCluster::restart`] with other options, such as `config.recover`, a simulated disk or a dialer.
    pub fn restart_with(&mut self, node: usize, adjust: impl FnOnce(&mut Options)) {
        self.stop(node);
        let disk = Arc::new(RealDisk::open(self.data(node)).expect("the data folder opens"));
        let listener = listen(&self.map.nodes[node].address).expect("the node's port is reserved");
        let mut options = Options::new(self.nodes[node].key.clone(), self.map.clone(), disk, listener);
        options.http = Some(listen("127.0.0.1:0").expect("a free port"));
        options.threads = 2.try_into().expect("not zero");
        adjust(&mut options);
        self.nodes[node].server = Some(Server::start(options).expect("the node starts"));
    }

    /// A running node.
    pub fn server(&self, node: usize) -> &Server {
        self.nodes[node].server.as_ref().expect("the node is running")
    }

    /// A running node's state.
    pub fn status(&self, node: usize) -> Status {
        self.server(node).inspect(|node| node.status()).expect("the node has not failed")
    }

    /// A running node's view of a space.
    pub fn space(&self, node: usize, space: SpaceId) -> Option<SpaceStatus> {
        self.server(node).inspect(move |node| node.space(space)).expect("the node has not failed")
    }

    /// Waits until every running node is ready.
    pub fn wait_ready(&self) {
        wait_for("every running node to be ready", || self.running().all(|node| self.status(node).ready).then_some(()));
    }

    /// Waits until all running owners of a space have the same digest and nothing unsaved, and returns that digest.
    pub fn agreed_digest(&self, space: SpaceId) -> Digest {
        let owners = self.map.owners(&space).map(usize::from);
        wait_for("the owners' digests to agree", || {
            let digest =
                |node| self.space(node, space).filter(|_| self.status(node).unsaved == 0).map(|space| space.digest);
            let mut digests = self.running().filter(|node| owners.contains(node)).map(digest);
            let first = digests.next()??;
            digests.all(|other| other == Some(first)).then_some(first)
        })
    }

    fn running(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|&node| self.nodes[node].server.is_some())
    }
}

/// A free loopback port, which is reserved while the first value lives.
pub fn reserve_port() -> (LocalPorts, SocketAddr) {
    let reserved = LocalPorts::reserve(1, &[]).expect("a free port");
    let address = reserved.addresses[0].parse().expect("an IP address");
    (reserved, address)
}

/// Asks again and again until `ask` has an answer, and panics after 30 s.
pub fn wait_for<T>(what: &str, mut ask: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        match ask() {
            Some(answer) => return answer,
            None => assert!(began.elapsed() < PATIENCE, "gave up waiting for {what}"),
        }
        thread::sleep(Duration::from_millis(5));
    }
}

/// Runs a future to its end, on a thread and a runtime of its own.
pub fn block_on<T: Send>(work: impl Future<Output = T> + Send) -> T {
    let run = || tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime").block_on(work);
    thread::scope(|scope| scope.spawn(run).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
