//! Nodes, their disks and the links between them, stepped a millisecond at a time.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use instep_disk::{Job, SimDisk};
use instep_model::{ClusterMap, DeviceId, NodeInfo, SecretKey, SpaceId};
use instep_node::{Config, DialId, Error, Node, Output, Status};
use instep_wire::{ConnId, Now};

use crate::client::Client;

/// How a `Ship` begins.
const SHIP: &[u8] = &[0xff, 3];
pub const STEP: Duration = Duration::from_millis(1);

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

pub fn admin() -> SecretKey {
    key(200)
}

pub fn info(index: usize) -> NodeInfo {
    NodeInfo { index: index as u16, id: key(index as u8).id(), address: format!("n{index}:1"), zone: String::new() }
}

pub struct Machine {
    pub disk: SimDisk,
    pub node: Option<Node>,
    /// The node, while it is frozen.
    frozen: Option<Node>,
    pub config: Config,
    /// While set, jobs pile up, as behind a disk that hangs.
    pub disk_hangs: bool,
    /// The same for the jobs with this label alone.
    pub held_label: Option<&'static str>,
    /// Writes of the ledger, which hold up all outputs, take no time instead of a step.
    pub has_instant_ledger: bool,
    /// The node gets no turn for this long after each, as when other work fills its thread.
    pub turn_gap: Duration,
    /// How many reads of the disk jobs have made.
    pub job_reads: u64,
    turned_at: Now,
    jobs: Vec<Job>,
}

impl Machine {
    /// How many jobs wait for `held_label` to change.
    pub fn held_jobs(&self) -> usize {
        self.jobs.iter().filter(|job| Some(job.label()) == self.held_label).count()
    }
}

/// One end of a connection. The other has the id with the last bit flipped.
struct End {
    /// `None` for the client.
    node: Option<usize>,
    /// What is on its way here; `None` is the end of the stream.
    inbox: VecDeque<Option<Bytes>>,
    open: bool,
}

pub struct Cluster {
    pub now: Now,
    pub map: ClusterMap,
    pub machines: Vec<Machine>,
    pub client: Client,
    /// Nothing gets from the first node to the second.
    pub blocked: BTreeSet<(usize, usize)>,
    /// This node does not get the `Ship`s that are long enough to hold a change.
    pub loses_shipments: Option<usize>,
    /// No node hears of another's deposits, as beside one that runs 0.10.0.
    pub loses_deposits: bool,
    /// Each connection from the first node to the second passes one frame in 400 ms.
    pub slow: Option<(usize, usize)>,
    /// The pieces of copies from this node pass at that pace.
    pub slow_copies_from: Option<usize>,
    pub node_bytes: u64,
    pub longest_node_frame: usize,
    /// How many messages they have got, by the number of the kind.
    pub node_messages: BTreeMap<u8, u64>,
    /// For a machine and a node's number, the machine that it finds at that node's address, if that is another.
    pub routes: BTreeMap<(usize, usize), usize>,
    /// The first machine cannot open a connection to the second, though the second can to the first.
    pub cannot_dial: BTreeSet<(usize, usize)>,
    /// The machines that have stopped because another has their key.
    pub stopped_twins: Vec<usize>,
    ends: BTreeMap<ConnId, End>,
    dials: Vec<(usize, DialId, usize)>,
    serial: u64,
}

impl Cluster {
    /// Machines that have not been started.
    pub fn cold(count: usize, seed: u64) -> Self {
        let map = ClusterMap::new(&admin(), (0..count).map(info).collect()).unwrap();
        let mut cluster = Self {
            now: Now::ZERO,
            map,
            machines: Vec::new(),
            client: Client::default(),
            blocked: BTreeSet::new(),
            loses_shipments: None,
            loses_deposits: false,
            slow: None,
            slow_copies_from: None,
            node_bytes: 0,
            longest_node_frame: 0,
            node_messages: BTreeMap::new(),
            routes: BTreeMap::new(),
            cannot_dial: BTreeSet::new(),
            stopped_twins: Vec::new(),
            ends: BTreeMap::new(),
            dials: Vec::new(),
            serial: seed << 32,
        };
        for _ in 0..count {
            _ = cluster.add_machine();
        }
        cluster
    }

    pub fn new(count: usize) -> Self {
        let mut cluster = Self::cold(count, 0);
        for node in 0..count {
            cluster.start(node);
        }
        cluster.until_ready();
        cluster
    }

    /// A cluster whose table is made from this `seed`.
    pub fn in_groups(count: usize, seed: u64) -> Self {
        let mut cluster = Self::cold(count, 0);
        cluster.start_with(cluster.map.clone().with_new_table(&admin(), seed).unwrap());
        cluster
    }

    pub fn start_with(&mut self, map: ClusterMap) {
        self.map = map;
        for node in 0..self.machines.len() {
            self.machines[node].config.map = self.map.clone();
            self.start(node);
        }
        self.until_ready();
    }

    /// The open connections between nodes, each with the node that has dialled and the other.
    pub fn links(&self) -> BTreeMap<ConnId, [usize; 2]> {
        let dialled = self.ends.iter().filter(|(conn, end)| conn.0 % 2 == 0 && end.open);
        dialled.filter_map(|(conn, end)| Some((*conn, [end.node?, self.ends[&far(*conn)].node?]))).collect()
    }

    pub fn add_machine(&mut self) -> usize {
        let index = self.machines.len();
        let mut config = Config::new(info(index).id, self.map.clone());
        config.key = Some(key(index as u8));
        config.overlay_bytes = Some(64 << 10);
        // So a flipped byte stands for damage that is more than parity can mend.
        config.parity_after = None;
        let disk = SimDisk::new(self.serial + index as u64);
        let (turn_gap, job_reads, turned_at, jobs) = Default::default();
        self.machines.push(Machine {
            disk,
            node: None,
            frozen: None,
            config,
            disk_hangs: false,
            held_label: None,
            has_instant_ledger: false,
            turn_gap,
            job_reads,
            turned_at,
            jobs,
        });
        index
    }

    pub fn start(&mut self, node: usize) {
        self.serial += 2;
        let machine = &mut self.machines[node];
        machine.node = Some(Node::open(machine.disk.shared(), machine.config.clone(), self.serial, self.now).unwrap());
        machine.config.recover = false;
    }

    /// Cuts the power. Peers get a reset once they can hear it.
    pub fn stop(&mut self, node: usize) {
        let machine = &mut self.machines[node];
        machine.disk.power_loss();
        machine.node = None;
        machine.disk_hangs = false;
        machine.jobs.clear();
        self.reset_links(node);
    }

    /// Fails the write of the ledger that a node waits for, so that none of it is stored. The node ends by itself.
    pub fn fail_ledger_write(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        let write = machine.jobs.drain(..).find(|job| job.label() == "persist the ledger").expect("a write is out");
        let before = machine.disk.snapshot().shared();
        machine.disk.fail_syncs(1);
        write.run();
        for (path, _) in machine.disk.files().iter().filter(|(path, _)| path.starts_with("ledger")) {
            machine.disk.shared().open(path).unwrap().write_at(0, &before.read(path).unwrap().unwrap()).unwrap();
        }
        let mut node = machine.node.take().expect("the node is up");
        node.tick(self.now);
        assert!(matches!(node.poll(self.now), Some(Output::Fatal(Error::Ledger(_)))));
        drop(node);
        self.reset_links(index);
    }

    /// Stops a node for long enough that the others pledge to each other.
    pub fn stop_for_long(&mut self, node: usize) {
        self.stop(node);
        self.wait_for_notes(node);
    }

    #[track_caller]
    pub fn wait_for_notes(&mut self, absent: usize) {
        let can_restart = |it: &Self, node| node == absent || it.status(node).can_restart_without == [absent as u16];
        self.until("the notes are written", seconds(70), |it| it.live().into_iter().all(|node| can_restart(it, node)));
    }

    /// Stops a node's process where it stands, and resets its connections. Unlike a restart, that leaves it whole.
    pub fn freeze(&mut self, node: usize) {
        let mut frozen = self.machines[node].node.take().expect("the node is up");
        for (conn, _) in self.ends.iter().filter(|(_, end)| end.node == Some(node)) {
            frozen.closed(*conn, self.now);
        }
        self.machines[node].frozen = Some(frozen);
        self.reset_links(node);
    }

    pub fn thaw(&mut self, node: usize) {
        self.machines[node].node = self.machines[node].frozen.take();
    }

    fn reset_links(&mut self, node: usize) {
        self.dials.retain(|(from, ..)| *from != node);
        let own: Vec<_> = self.ends.iter().filter(|(_, end)| end.node == Some(node)).map(|(conn, _)| *conn).collect();
        for conn in own {
            self.close(conn);
        }
    }

    pub fn wipe(&mut self, node: usize) {
        self.rewind(node, &SimDisk::new(0));
    }

    pub fn rewind(&mut self, node: usize, snapshot: &SimDisk) {
        self.stop(node);
        self.machines[node].disk.rewind(snapshot);
    }

    pub fn cut(&mut self, a: usize, b: usize) {
        self.blocked.extend([(a, b), (b, a)]);
    }

    pub fn isolate(&mut self, node: usize) {
        for other in 0..self.machines.len() {
            self.cut(node, other);
        }
    }

    pub fn node(&self, node: usize) -> &Node {
        self.machines[node].node.as_ref().expect("the node is up")
    }

    pub fn status(&self, node: usize) -> Status {
        self.node(node).status()
    }

    /// The nodes that are running and have not been removed.
    pub fn live(&self) -> Vec<usize> {
        let is_live = |node: &usize| self.machines[*node].node.is_some() && self.map.node(*node as u16).is_some();
        (0..self.machines.len()).filter(is_live).collect()
    }

    pub fn owners(&self, space: SpaceId) -> [usize; 3] {
        self.map.owners(&space).map(usize::from)
    }

    /// Opens a connection for the client. Returns the client's end.
    pub fn connect(&mut self, node: usize, device: DeviceId) -> ConnId {
        let conn = self.link(None, node);
        match &mut self.machines[node].node {
            Some(target) => target.connected(far(conn), device, None, self.now),
            None => self.close(far(conn)),
        }
        conn
    }

    fn link(&mut self, from: Option<usize>, to: usize) -> ConnId {
        self.serial += 2;
        let conn = ConnId(self.serial);
        self.ends.insert(conn, End { node: from, inbox: VecDeque::new(), open: true });
        self.ends.insert(far(conn), End { node: Some(to), inbox: VecDeque::new(), open: true });
        conn
    }

    pub fn send(&mut self, conn: ConnId, frame: Bytes) {
        self.ends.entry(far(conn)).and_modify(|end| end.inbox.push_back(Some(frame)));
    }

    pub fn close(&mut self, conn: ConnId) {
        self.ends.entry(conn).and_modify(|end| end.open = false);
        match self.ends.get_mut(&far(conn)).filter(|end| end.open) {
            Some(end) => end.inbox.push_back(None),
            None => self.ends.retain(|id, _| id.0 | 1 != conn.0 | 1),
        }
    }

    pub fn is_open(&self, conn: ConnId) -> bool {
        self.ends.get(&conn).is_some_and(|end| end.open)
    }

    pub fn step(&mut self) {
        self.now += STEP;
        self.answer_dials();
        let has_mail = |(_, end): &(&ConnId, &End)| end.open && !end.inbox.is_empty();
        for conn in self.ends.iter().filter(has_mail).map(|(conn, _)| *conn).collect::<Vec<_>>() {
            self.deliver(conn);
        }
        for node in 0..self.machines.len() {
            self.run_node(node);
        }
    }

    fn answer_dials(&mut self) {
        for (from, dial, to) in std::mem::take(&mut self.dials) {
            let to = self.routes.get(&(from, to)).copied().unwrap_or(to);
            if [(from, to), (to, from)].iter().any(|way| self.blocked.contains(way))
                || self.cannot_dial.contains(&(from, to))
            {
                continue;
            }
            let up = self.machines.get(to).is_some_and(|machine| machine.node.is_some());
            let conn = up.then(|| self.link(Some(from), to));
            let mut node = |index: usize| self.machines[index].node.take().unwrap();
            let (mut dialler, target) = (node(from), conn.map(|_| node(to)));
            match conn.zip(target) {
                Some((conn, mut target)) => {
                    target.connected(far(conn), self.machines[from].config.id, None, self.now);
                    dialler.connected(conn, self.machines[to].config.id, Some(dial), self.now);
                    self.machines[to].node = Some(target);
                }
                None => dialler.dial_failed(dial, self.now),
            }
            self.machines[from].node = Some(dialler);
        }
    }

    fn deliver(&mut self, conn: ConnId) {
        let (to, from) = (self.ends[&conn].node, self.ends[&far(conn)].node);
        if from.zip(to).is_some_and(|pair| self.blocked.contains(&pair)) {
            return;
        }
        let inbox = &mut self.ends.get_mut(&conn).unwrap().inbox;
        let is_copy = inbox.iter().flatten().any(|frame| instep_node::is_piece(frame));
        let is_slow = self.slow.is_some() && from.zip(to) == self.slow || is_copy && from == self.slow_copies_from;
        let count = if is_slow { self.now.as_millis().is_multiple_of(400).into() } else { inbox.len() };
        for frame in inbox.drain(..count).collect::<Vec<_>>() {
            let node = to.and_then(|to| self.machines[to].node.as_mut());
            match (node, frame) {
                (Some(_), Some(frame))
                    if to == self.loses_shipments && frame.starts_with(SHIP) && frame.len() > 128 => {}
                (Some(node), Some(frame)) => {
                    self.longest_node_frame = self.longest_node_frame.max(from.map_or(0, |_| frame.len()));
                    self.node_bytes += from.map_or(0, |_| frame.len() as u64);
                    if let [0xff, kind, ..] = frame[..] {
                        *self.node_messages.entry(kind).or_default() += 1;
                    }
                    let incoming = instep_node::decode(frame).unwrap();
                    if !(self.loses_deposits && format!("{incoming:?}").starts_with("Deposits")) {
                        node.received(conn, incoming, self.now);
                    }
                }
                (None, Some(frame)) => {
                    let reply = self.client.received(conn, &frame);
                    if let Some(reply) = reply {
                        self.send(conn, reply);
                    }
                }
                (node, None) => {
                    if let Some(node) = node {
                        node.closed(conn, self.now);
                    }
                    return self.close(conn);
                }
            }
        }
    }

    fn run_node(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        let Some(mut node) = machine.node.take_if(|_| self.now >= machine.turned_at + machine.turn_gap) else { return };
        machine.turned_at = self.now;
        let reads = machine.disk.reads();
        let is_due = |job: &mut Job| !machine.disk_hangs && Some(job.label()) != machine.held_label;
        let worked = machine.jobs.extract_if(.., is_due).map(Job::run).count() > 0;
        machine.job_reads += machine.disk.reads() - reads;
        if worked || node.next_wake() <= self.now {
            node.tick(self.now);
        }
        while let Some(output) = node.poll(self.now) {
            match output {
                Output::Send { conn, frame } => {
                    let frame = frame.joined();
                    node.sent(conn, frame.len(), self.now);
                    self.send(conn, frame);
                }
                Output::Close { conn } => self.close(conn),
                Output::Dial { dial, node } => self.dials.push((index, dial, node.index.into())),
                Output::Job(job) if self.machines[index].has_instant_ledger && job.label() == "persist the ledger" => {
                    job.run();
                    node.tick(self.now);
                }
                Output::Job(job) => self.machines[index].jobs.push(job),
                Output::Fatal(Error::Damaged | Error::Superseded | Error::WentBack) => {
                    self.machines[index].jobs.clear();
                    self.reset_links(index);
                    drop(node);
                    return self.start(index);
                }
                Output::Fatal(Error::Twin) => {
                    self.stopped_twins.push(index);
                    return self.stop(index);
                }
                Output::Fatal(error) => panic!("node {index} has stopped: {error}"),
            }
        }
        self.machines[index].node = Some(node);
    }

    pub fn run(&mut self, time: Duration) {
        for _ in 0..time.as_millis() {
            self.step();
        }
    }

    /// Runs until `done`, and returns how long that took, or `None` if it took more than `limit`.
    pub fn within(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) -> Option<Duration> {
        let start = self.now;
        while !done(self) {
            if self.now >= start + limit {
                return None;
            }
            // Looking costs more than stepping, so long waits look less often.
            self.run(STEP * if self.now < start + 50 * STEP { 1 } else { 10 });
        }
        Some(self.now - start)
    }

    #[track_caller]
    pub fn until(&mut self, what: &str, limit: Duration, done: impl Fn(&Self) -> bool) -> Duration {
        let Some(took) = self.within(limit, done) else {
            for node in self.live() {
                eprintln!("{}", brief(&self.status(node)));
            }
            panic!("not within {limit:?}: {what}");
        };
        took
    }

    #[track_caller]
    pub fn until_ready(&mut self) {
        let is_whole = |status: Status| status.ready && status.missing_payloads == 0;
        self.until("all ready", seconds(10), |it| it.live().into_iter().all(|node| is_whole(it.status(node))));
    }

    /// Waits until all running owners show the same digest, and returns their number of objects.
    #[track_caller]
    pub fn agree(&mut self, space: SpaceId) -> u64 {
        let shown = |it: &Self| {
            let running = it.owners(space).into_iter().filter_map(|node| it.machines[node].node.as_ref());
            let settled = |node: &Node| node.space(space).filter(|_| node.status().unsaved == 0);
            running.map(|node| settled(node).map(|it| (it.digest, it.objects))).collect::<BTreeSet<_>>()
        };
        self.until("the owners agree", seconds(5), |it| shown(it).len() == 1 && !shown(it).contains(&None));
        shown(self).pop_first().flatten().unwrap().1
    }
}

pub fn far(conn: ConnId) -> ConnId {
    ConnId(conn.0 ^ 1)
}

fn brief(status: &Status) -> String {
    let Status { index, ready, recovering, awaited, unsaved, missing_payloads, damaged_trees, peers, .. } = status;
    let transition = status.transition.as_ref().map(|it| (it.sealed, &it.waiting_for));
    let figures = (ready, recovering, awaited, unsaved, missing_payloads, damaged_trees);
    format!("node {index}: map {} {transition:?} {figures:?} {peers:?}", status.map.version)
}
