//! The virtual clock, and the queue of everything that is going to happen.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
    time::Duration,
};

use instep_disk::Job;
use instep_model::{ClusterMap, MemberEdit, NodeIndex, NodeInfo, Role, SecretKey, SpaceId};
use instep_wire::Now;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    Host, Link, Tablet,
    app::App,
    boxes::Boxes,
    logs::Tally,
    machine::{Kind, Machine},
    network::{Network, Packet, PipeId, Step},
    privacy::Snoop,
    record::Record,
    wiretap::Wiretap,
};

/// Milliseconds.
pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Seconds.
pub const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// What kind of world to make.
#[derive(Debug, Clone)]
pub struct Options {
    /// Decides every delay, key and fault.
    pub seed: u64,
    /// How many nodes there are at the start.
    pub nodes: usize,
    /// To how many zones they are dealt out. With none, each is a zone of its own.
    pub zones: usize,
    /// Whether the cluster keeps its spaces in groups, as a new one does. If not, it places them as one of 0.8.0 does.
    pub has_groups: bool,
    /// The size of the stores' overlays. A small one makes merges frequent.
    pub overlay_bytes: Option<usize>,
    /// The devices' room for changes that cannot be stored yet. A small one overflows.
    pub stash_bytes: Option<usize>,
    /// The reserve that devices and nodes keep on their disks. Each check of a disk reads all of it, so it is mostly small.
    pub reserve_bytes: Option<u64>,
    /// How much of its log a node ships from memory. With little, streams read the disk and meet its damage.
    pub shipment_bytes: Option<usize>,
    /// How much of the end of its log a node's store reads from memory. With little, replays and scrubs meet damage too.
    pub recent_bytes: Option<usize>,
    /// Whether nodes always save with one co-owner at a time, as they otherwise do in a long stream of offers.
    pub always_streams: bool,
    /// How long a node is missed before the others pledge to each other. With little, a short run has many pledges.
    pub pledge_after: Option<Duration>,
    /// How far behind a node takes heads first. With little, any absence is a long one.
    pub far_behind_bytes: Option<u64>,
    /// The pace of the nodes' scrub. A slow one leaves damage lying about, as in a large store.
    pub scrub_trees_per_s: Option<usize>,
    /// Whether the nodes' logs have parity. Without it, a little damage does what otherwise takes much.
    pub has_parity: bool,
    /// The length at which segments of the nodes' logs close, and all but the last two are packed. Otherwise no run gets that far.
    pub segment_bytes: Option<u64>,
    /// The nodes' frame sizes and memory budgets.
    pub feed: instep_node::FeedConfig,
    /// The boxes' sizes and budgets.
    pub site: instep_site::Config,
    /// The types that random runs write.
    pub types: [&'static str; 3],
    /// Whether to check each change and object as it moves, at a cost that grows with the square of the data.
    /// The checks of [`World::settle`] are always made.
    pub check_each_step: bool,
    /// Whether to print every frame, job and fault. The environment variable `INSTEP_SIM_TRACE` also turns this on.
    pub trace: bool,
}

impl Options {
    /// Three nodes with tiny overlays, and every check.
    pub fn small(seed: u64) -> Self {
        Self {
            seed,
            nodes: 3,
            zones: 0,
            has_groups: true,
            overlay_bytes: Some(4096),
            stash_bytes: None,
            reserve_bytes: Some(8192),
            shipment_bytes: None,
            recent_bytes: None,
            always_streams: false,
            pledge_after: None,
            far_behind_bytes: None,
            scrub_trees_per_s: None,
            has_parity: true,
            segment_bytes: None,
            feed: Default::default(),
            site: Default::default(),
            types: crate::random::TYPES,
            check_each_step: true,
            trace: false,
        }
    }

    /// Three nodes with the usual overlays, for scenarios with thousands of changes.
    pub fn large(seed: u64) -> Self {
        Self { overlay_bytes: None, check_each_step: false, ..Self::small(seed) }
    }
}

/// Something that happens at a set time. A `life` ties it to one run of a machine's process.
pub(crate) enum Event {
    Start(Host),
    Wake(Host),
    RunJob { host: Host, life: u64, job: Job },
    JobEnded { host: Host, life: u64 },
    Handshake { from: Host, life: u64, dial: u64, to: Host, deadline: Now },
    Taken(PipeId, usize),
    Deliver(PipeId),
    Packet(Packet, Step),
    Call(fn(&mut World)),
}

/// A cluster with its devices, its operator and the network between them.
pub struct World {
    pub(crate) options: Options,
    pub(crate) now: Now,
    pub(crate) random: SmallRng,
    events: BTreeMap<(Now, u64), Event>,
    scheduled: u64,
    pub(crate) machines: Vec<Machine>,
    /// Each node that there ever was, by its index in the maps.
    pub(crate) nodes: Vec<Host>,
    /// Each map that was proposed, oldest first.
    pub(crate) maps: Vec<ClusterMap>,
    pub(crate) admin: SecretKey,
    pub(crate) spaces: Vec<SpaceId>,
    pub(crate) apps: BTreeMap<Tablet, App>,
    pub(crate) boxes: Boxes,
    pub(crate) network: Network,
    pub(crate) record: Record,
    pub(crate) wiretap: Wiretap,
    pub(crate) snoops: Vec<Snoop>,
    /// Only where logs are damaged on purpose.
    pub(crate) tally: Option<Tally>,
    /// How many jobs that pack a log have changed its files.
    pub(crate) packs: usize,
    /// The labels of the jobs that have made an fsync.
    pub(crate) syncing_jobs: BTreeSet<&'static str>,
    /// How many of the checks' reads have failed on harmed disks.
    pub(crate) failed_reads: Cell<u64>,
}

/// The machine that creates spaces, grants, revokes and changes the map.
pub(crate) const OPERATOR: Host = Host(0);

impl World {
    /// Starts a cluster, and runs until all its nodes are ready.
    pub fn new(mut options: Options) -> Self {
        options.trace |= std::env::var_os("INSTEP_SIM_TRACE").is_some();
        let mut random = SmallRng::seed_from_u64(options.seed);
        let admin = SecretKey::from_seed(random.random());
        let mut world = Self {
            options,
            now: Now::ZERO,
            random,
            events: BTreeMap::new(),
            scheduled: 0,
            machines: Vec::new(),
            nodes: Vec::new(),
            maps: Vec::new(),
            admin,
            spaces: Vec::new(),
            apps: BTreeMap::new(),
            boxes: Boxes::default(),
            network: Network::default(),
            record: Record::default(),
            wiretap: Wiretap::default(),
            snoops: Vec::new(),
            tally: None,
            packs: 0,
            syncing_jobs: BTreeSet::new(),
            failed_reads: Cell::new(0),
        };
        world.add_machine("operator".into(), Kind::Operator, Link::LAN);
        world.machines[OPERATOR.0].key = world.admin.clone();
        let nodes = (0..world.options.nodes).map(|_| world.add_node_machine()).collect();
        let first_map = if world.options.has_groups { ClusterMap::grouped } else { ClusterMap::new };
        world.maps.push(first_map(&world.admin, nodes).expect("a cluster of at least three nodes"));
        for host in 0..world.machines.len() {
            world.start(Host(host));
        }
        world.wait_until("a new cluster is ready", secs(30), |world| {
            world.nodes.iter().all(|node| world.try_node(*node).is_some_and(|node| node.status().ready))
        });
        world
    }

    pub(crate) fn add_node_machine(&mut self) -> NodeInfo {
        let index = self.nodes.len() as NodeIndex;
        let kind = Kind::Node { first_map: self.maps.len(), recover: false };
        let host = self.add_machine(format!("node{index}"), kind, Link::LAN);
        self.nodes.push(host);
        let zone = usize::from(index).checked_rem(self.options.zones).map(|zone| format!("zone{zone}"));
        let (id, address) = (self.machines[host.0].key.id(), format!("node{index}:1"));
        NodeInfo { index, id, address, zone: zone.unwrap_or_default() }
    }

    /// Creates a space, and runs until that is saved.
    pub fn create_space(&mut self) -> SpaceId {
        let name = format!("space{}", self.spaces.len());
        let space = SpaceId::named(&self.admin.id(), &name);
        self.spaces.push(space);
        let change = self.edit_members(space, MemberEdit::Create { name });
        self.wait_saved(change);
        if self.options.types.iter().any(|name| crate::app::type_name(name).is_private()) {
            let mark = self.allow_private(space);
            self.wait_saved(mark);
        }
        space
    }

    /// Adds a device that may write in `space`, and has it select `types`.
    pub fn join(&mut self, space: SpaceId, types: &[&str]) -> Tablet {
        let tablet = self.add_device(space);
        let grant = self.grant(&[tablet], Some(Role::Writer));
        self.wait_saved(grant);
        self.select(tablet, types);
        tablet
    }

    /// The time since the world began.
    pub fn now(&self) -> Now {
        self.now
    }

    /// Each node that there ever was, by its index in the maps.
    pub fn nodes(&self) -> &[Host] {
        &self.nodes
    }

    /// The newest map that was proposed.
    pub fn map(&self) -> &ClusterMap {
        self.maps.last().expect("a world begins with a map")
    }

    pub(crate) fn is_in_map(&self, node: Host) -> bool {
        self.map().node_with_id(&self.machines[node.0].key.id()).is_some()
    }

    /// The owners of a space under the newest map.
    pub fn owners(&self, space: SpaceId) -> [Host; 3] {
        self.map().owners(&space).map(|index| self.nodes[usize::from(index)])
    }

    pub(crate) fn schedule(&mut self, at: Now, event: Event) {
        self.scheduled += 1;
        self.events.insert((at.max(self.now), self.scheduled), event);
    }

    /// A random delay of this many microseconds.
    pub(crate) fn jitter(&mut self, micros: Range<u64>) -> Duration {
        Duration::from_micros(self.random.random_range(micros))
    }

    /// Lets time pass.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((at, _), event) = entry.remove_entry();
            self.now = at;
            match event {
                Event::Start(host) => self.start(host),
                Event::Wake(host) => self.wake(host),
                Event::RunJob { host, life, job } => self.run_job(host, life, job),
                Event::JobEnded { host, life } => self.job_ended(host, life),
                Event::Handshake { from, life, dial, to, deadline } => self.handshake(from, life, dial, to, deadline),
                Event::Taken(pipe, bytes) => self.report_taken(pipe, bytes),
                Event::Deliver(pipe) => self.deliver(pipe),
                Event::Packet(packet, step) => self.move_packet(packet, step),
                Event::Call(step) => step(self),
            }
            self.count_holes();
        }
        self.now = end;
    }

    /// Lets time pass until `done`, and returns how long that took, to within 5%. `None` if `limit` passed first.
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&mut Self) -> bool) -> Option<Duration> {
        let start = self.now;
        while !done(self) {
            let waited = self.now - start;
            if waited >= limit {
                return None;
            }
            self.run_for((waited / 20).max(ms(1)).min(limit - waited));
        }
        Some(self.now - start)
    }

    /// [`World::run_until`], where passing the limit is a failure.
    #[track_caller]
    pub fn wait_until(&mut self, what: &str, limit: Duration, done: impl FnMut(&mut Self) -> bool) -> Duration {
        match self.run_until(limit, done) {
            Some(waited) => waited,
            None => panic!("not within {limit:?}: {what}\n{}", self.describe()),
        }
    }

    pub(crate) fn trace(&self, host: Host, what: fmt::Arguments<'_>) {
        if self.options.trace {
            let text: String = what.to_string().chars().take(600).collect();
            println!("{:10.4} {:8} {text}", self.now.as_secs_f64(), self.name(host));
        }
    }

    pub(crate) fn name(&self, host: impl Into<Host>) -> &str {
        &self.machines[host.into().0].name
    }
}

impl World {
    /// Sets the feed's settings for nodes that start from now on.
    pub fn set_feed(&mut self, feed: instep_node::FeedConfig) {
        self.options.feed = feed;
    }
}
