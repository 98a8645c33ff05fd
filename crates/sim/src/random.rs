//! A run made up from a seed: apps at work, while faults come and go.
//!
//! Each seed turns on a random subset of the kinds of fault. With all of them always on, the system would spend its time
//! down, and never reach the states that need one fault several times over.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
    time::Duration,
};

use instep_disk::SimDisk;
use instep_model::{Heads, Role, Selection, TreeId};
use instep_replica::Target;
use instep_wire::Now;
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};

use crate::{
    Crash, Holes, Host, Link, Options, Tablet, World,
    app::{Body, type_name},
    machine::Kind,
    ms,
};

const TYPES: [&str; 3] = ["order", "photo", "log"];

/// What a run that kept every promise did.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outcome {
    /// A hash of every frame and its time. A replay has the same one.
    pub fingerprint: u64,
    /// How many changes were saved.
    pub saved: usize,
    /// How often each kind of fault struck.
    pub faults: BTreeMap<String, u64>,
    /// How often streams and replays met holes. Only [`crate::run_log_seed`] counts them.
    pub holes: Holes,
    /// The simulated time from the end of the faults until all digests agreed.
    pub converged_in: Duration,
    /// The simulated time in all.
    pub lasted: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fault {
    Reset,
    OneWayCut,
    Partition,
    Split,
    Isolation,
    Pause,
    StalledDisk,
    Crash,
    CleanStop,
    CrashAtWrite,
    ClusterPowerLoss,
    FailedFsync,
    FullDisk,
    WipedNode,
    RestoredNode,
    LossBesideAbsence,
    RestoredDevice,
    RestoredCluster,
    ReplacedDeadNode,
    CorruptNode,
    CorruptDevice,
    LostCursors,
    RoleChange,
    MapChange,
}

/// Each fault, the percentage of seeds that have it, and its weight among the faults of such a seed.
const FAULTS: [(Fault, u32, u32); 24] = [
    (Fault::Reset, 50, 4),
    (Fault::OneWayCut, 50, 4),
    (Fault::Partition, 50, 4),
    (Fault::Split, 40, 4),
    (Fault::Isolation, 50, 4),
    (Fault::Pause, 40, 2),
    (Fault::StalledDisk, 40, 3),
    (Fault::Crash, 60, 4),
    (Fault::CleanStop, 30, 3),
    (Fault::CrashAtWrite, 60, 4),
    (Fault::ClusterPowerLoss, 20, 1),
    (Fault::FailedFsync, 25, 2),
    (Fault::FullDisk, 25, 2),
    (Fault::WipedNode, 30, 2),
    (Fault::RestoredNode, 25, 2),
    (Fault::LossBesideAbsence, 25, 2),
    (Fault::RestoredDevice, 15, 1),
    (Fault::RestoredCluster, 8, 2),
    (Fault::ReplacedDeadNode, 8, 1),
    (Fault::CorruptNode, 10, 2),
    (Fault::CorruptDevice, 10, 2),
    (Fault::LostCursors, 40, 3),
    (Fault::RoleChange, 30, 3),
    (Fault::MapChange, 20, 2),
];

type Undo = Box<dyn FnOnce(&mut World)>;

pub(crate) struct Run {
    pub(crate) world: World,
    pub(crate) tablets: Vec<Tablet>,
    pub(crate) faults: Vec<(Fault, u32)>,
    large_payloads: bool,
    /// How many more times a tablet may make enough objects at once for pages and range comparisons.
    bursts: u32,
    /// How many times longer the pauses are, so that a long link gets something done between faults.
    stretch: u32,
    undos: Vec<(Now, Undo)>,
    pub(crate) backups: BTreeMap<Host, SimDisk>,
    cluster_backup: Vec<SimDisk>,
    struck: BTreeMap<String, u64>,
}

/// Runs one seed to its end, and panics if a promise is broken. With `trace` it prints all that happens.
pub fn run_seed(seed: u64, trace: bool) -> Outcome {
    let nodes = [3, 3, 3, 4, 5][(seed % 5) as usize];
    let overlay_bytes = [Some(512), Some(2048), Some(8192), None][(seed / 5 % 4) as usize];
    let usual = instep_node::FeedConfig::default();
    let usual = match nodes > 3 && seed.is_multiple_of(2) {
        // So little that owners hand their devices on to relays.
        true => instep_node::FeedConfig { serve_bytes_per_s: 200, ..usual },
        false => usual,
    };
    let usual = match seed / 19 % 4 {
        // So low that small spaces take the paths of large ones.
        0 => instep_node::FeedConfig { sampled_trees: 1, long_round_changes: 1, ..usual },
        1 => instep_node::FeedConfig { sampled_trees: 1, content_patience: ms(200), ..usual },
        _ => usual,
    };
    let feed = match seed % 3 {
        0 => usual,
        1 => instep_node::FeedConfig { frame_bytes: 200, page_bytes: 500, ..usual },
        _ => instep_node::FeedConfig {
            frame_bytes: 1,
            page_bytes: 1,
            link_bytes: 100,
            history_bytes: 4096,
            request_bytes: 2000,
            ..usual
        },
    };
    let shipment_bytes = [None, None, Some(0), Some(2000), None, None, None][(seed / 7 % 7) as usize];
    let stash_bytes = [Some(0), Some(0), Some(1000), Some(1000)].get((seed % 11) as usize).copied().flatten();
    let options = Options { nodes, overlay_bytes, stash_bytes, shipment_bytes, feed, trace, ..Options::small(seed) };
    let options = Options {
        always_streams: seed / 13 % 2 == 1,
        has_parity: seed / 17 % 2 == 1,
        pledge_after: pledge_after(seed),
        ..options
    };
    let mut run = Run::new(World::new(options));
    if seed / 3 % 7 == 6 {
        run.go_to_the_edge();
    }
    let steps = run.world.random.random_range(30..160);
    let fault_percent = run.world.random.random_range(5..30);
    for _ in 0..steps {
        if run.chance(fault_percent) {
            run.strike()
        } else {
            run.work()
        }
        if run.chance(fault_percent / 2) {
            run.strike_at_next_save()
        }
        run.pass_time();
    }
    let world = &mut run.world;
    let converged_in = world.settle();
    if seed % 4 == 1 || world.record.lossy_node.is_some() || world.maps.len() > 1 {
        world.check_content_is_served();
    }
    if seed.is_multiple_of(7) {
        world.verify_disks();
    }
    run.outcome(converged_in)
}

/// Most seeds have nodes pledge after an absence that their faults last for.
pub(crate) fn pledge_after(seed: u64) -> Option<Duration> {
    [Some(0), Some(300), Some(2000), None][(seed / 17 % 4) as usize].map(ms)
}

impl Run {
    pub(crate) fn new(mut world: World) -> Self {
        let faults = FAULTS.into_iter().filter(|(_, percent, _)| world.random.random_ratio(*percent, 100));
        let mut faults: Vec<_> = faults.map(|(fault, _, weight)| (fault, weight)).collect();
        if faults.iter().any(|(fault, _)| *fault == Fault::RestoredCluster) {
            // A backup is of use only under the map that it was taken in, and the operator forgets no edit.
            faults
                .retain(|(fault, _)| !matches!(fault, Fault::MapChange | Fault::ReplacedDeadNode | Fault::RoleChange));
            // The backup has to be a sound one.
            faults.retain(|(fault, _)| {
                !matches!(fault, Fault::WipedNode | Fault::RestoredNode | Fault::LossBesideAbsence | Fault::CorruptNode)
            });
        }
        let bursts = if world.random.random_ratio(1, 12) { 3 } else { 0 };
        let large_payloads = world.random.random_ratio(1, 3);
        let (tablets, undos, backups, cluster_backup, struck) = Default::default();
        let mut run =
            Self { world, tablets, faults, large_payloads, bursts, stretch: 1, undos, backups, cluster_backup, struck };
        let spaces: Vec<_> = (0..run.pick(&[1, 1, 2])).map(|_| run.world.create_space()).collect();
        let devices: Vec<_> = (0..run.pick(&[2, 3, 3, 4])).map(|_| run.world.add_device(spaces[0]).host).collect();
        for space in spaces {
            let tablets: Vec<_> = devices.iter().map(|&host| Tablet { host, space }).collect();
            let grant = run.world.grant(&tablets, Some(Role::Writer));
            run.world.wait_saved(grant);
            run.tablets.extend(tablets);
        }
        for host in run.world.nodes.clone().into_iter().chain(devices) {
            run.shape(host);
        }
        // The first tablet joins later, when there is something to catch up on.
        for tablet in run.tablets.clone().into_iter().skip(1) {
            run.select(tablet);
        }
        run
    }

    pub(crate) fn outcome(self, converged_in: Duration) -> Outcome {
        let Self { world, struck, .. } = self;
        let (fingerprint, saved) = (world.wiretap.fingerprint, world.record.saved.len());
        let holes = world.tally.map(|tally| tally.holes).unwrap_or_default();
        Outcome { fingerprint, saved, faults: struck, holes, converged_in, lasted: world.now }
    }

    pub(crate) fn count(&mut self, fault: impl Debug) {
        *self.struck.entry(format!("{fault:?}")).or_default() += 1;
    }

    pub(crate) fn chance(&mut self, percent: u32) -> bool {
        self.world.random.random_ratio(percent, 100)
    }

    pub(crate) fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.world.random).expect("something to pick from")
    }

    /// A time of up to one of these numbers of milliseconds.
    pub(crate) fn up_to(&mut self, scales_ms: &[u64]) -> Duration {
        let scale = self.pick(scales_ms);
        self.world.jitter(0..scale * 1000 + 1)
    }

    /// Gives a machine its own link, disk speed and clock.
    pub(crate) fn shape(&mut self, host: Host) {
        let is_node = self.world.nodes.contains(&host);
        let link = Link {
            delay: self.up_to(if is_node { &[1, 1, 10] } else { &[1, 10, 60] }),
            jitter: self.up_to(&[0, 2, 20]),
            bits_per_second: self.pick(if is_node { &[5, 100, 10_000] } else { &[2, 20, 1000] }) * 1_000_000,
        };
        let (job_time, new_beat) = (self.up_to(&[1, 5, 50]), ms(self.pick(&[50, 300, 1000])));
        let wall_clock_ms = self.pick(&[0, 1_800_000_000_000, 1_800_086_400_000]);
        let machine = &mut self.world.machines[host.0];
        (machine.link, machine.job_time, machine.wall_clock_ms) = (link, job_time, wall_clock_ms);
        if let Kind::Device { beat, .. } = &mut machine.kind {
            *beat = new_beat;
        }
    }

    /// Puts one or two devices on links of 20 kbit/s to 1 Mbit/s with round trips of up to 5 s, for the whole run.
    fn go_to_the_edge(&mut self) {
        for _ in 0..2 {
            let tablet = self.pick(&self.tablets.clone());
            let (delay, jitter) =
                (self.up_to(&[50, 500, 2400]).max(ms(self.pick(&[0, 0, 0, 2400]))), self.up_to(&[0, 100]));
            let bits_per_second = self.pick(&[20, 20, 64, 250, 1000]) * 1000;
            self.world.set_link(tablet, Link { delay, jitter, bits_per_second });
            self.count(format_args!("ThinLink"));
        }
        self.stretch = self.pick(&[1, 3, 6]);
    }

    pub(crate) fn pass_time(&mut self) {
        let pause = self.stretch * self.up_to(&[0, 1, 1, 10, 10, 50, 50, 200, 200, 1000, 2000]);
        self.world.run_for(pause);
        let now = self.world.now;
        self.undos.extract_if(.., |(at, _)| *at <= now).for_each(|(_, undo)| undo(&mut self.world));
        self.world.note_recovery();
        self.world.retire_removed_nodes();
    }

    pub(crate) fn work(&mut self) {
        let tablet = self.pick(&self.tablets.clone());
        if !self.world.is_up(tablet) {
            return;
        }
        if self.world.apps.get(&tablet).is_none_or(|app| app.selection().is_none()) {
            return if self.chance(25) {
                self.select(tablet)
            };
        }
        // Calls may fail here, for a full disk or an object that is not held. A failed call must then change nothing.
        match (self.world.random.random_range(0..100), self.some_object(tablet)) {
            (0..8, _) => self.select(tablet),
            (8..18, _) => drop(self.world.start_sync(tablet)),
            (18..21, _) => self.world.check_device(tablet),
            (21..23, _) => self.look_at_a_node(tablet),
            (23..26, Some(object)) => {
                let pinned = self.chance(70);
                let result = self.world.call(tablet, |replica, now| replica.pin(tablet.space, object, pinned, now));
                self.world.trace(tablet.host, format_args!("PIN {object:?} {pinned}: {result:?}"));
            }
            (26..28, Some(object)) => {
                drop(self.world.call(tablet, |replica, now| replica.want(tablet.space, object, now)))
            }
            (28..30, _) => self.world.call(tablet, |replica, now| replica.wake(now)),
            (30..36, object) if self.bursts > 0 => self.burst(tablet, object),
            (36..46, _) => self.batch(tablet),
            (30..70, Some(object)) => self.edit(tablet, object),
            _ => {
                let (ty, body) = (type_name(self.pick(&TYPES)), self.some_body());
                if !self.world.record.changes.len().is_multiple_of(5) {
                    drop(self.world.write(tablet, Target::Create(ty), body));
                } else if let Some(begun) = self.world.begin_write(tablet, ty, body) {
                    self.later(|world| world.finish_write(begun));
                }
            }
        }
    }

    fn burst(&mut self, tablet: Tablet, object: Option<TreeId>) {
        self.bursts -= 1;
        let object = object.filter(|_| self.chance(30));
        for _ in 0..self.world.random.random_range(20..100) {
            match object {
                Some(object) => self.edit(tablet, object),
                None => drop(self.world.try_create(tablet, TYPES[0], None)),
            }
        }
    }

    /// Mostly short. One in ten is long enough to go in parts, and to outlast a node's turn.
    fn batch(&mut self, tablet: Tablet) {
        let (mut writes, most) = (Vec::new(), if self.chance(10) { 200 } else { 5 });
        let selection = self.world.apps[&tablet].selection().cloned();
        for at in 0..self.world.random.random_range(2..=most) {
            let (ty, object) = (type_name(self.pick(&TYPES)), (at < 3).then(|| self.some_object(tablet)).flatten());
            let target = match object.filter(|_| self.chance(50)) {
                Some(object) => Target::Append { object, parents: None },
                None if !writes.is_empty() && self.chance(70) => Target::After(writes.len() - 1),
                None if selection.as_ref().is_some_and(|types| types.contains(&ty)) => Target::Create(ty),
                None => continue,
            };
            writes.push((target, (at < 5 && self.chance(20)).then(|| self.pick(&[10, 15_000, 20_000, 200_000]))));
        }
        if !writes.is_empty() {
            drop(self.world.write_batch(tablet, writes));
        }
    }

    fn look_at_a_node(&mut self, tablet: Tablet) {
        let node = self.pick(&self.world.owners(tablet.space));
        if self.world.is_up(node) {
            let index = self.world.node_index(node, tablet.space);
            assert!(index.is_ok() || self.world.machines[node.0].corrupted, "a node cannot scan its index: {index:?}");
        }
    }

    fn select(&mut self, tablet: Tablet) {
        let types = TYPES.into_iter().filter(|_| self.chance(65)).map(type_name).collect();
        let selection = if self.chance(15) { Selection::All } else { types };
        drop(self.world.try_select(tablet, selection));
    }

    /// Half the time the object with the most changes, so that edits collide.
    pub(crate) fn some_object(&mut self, tablet: Tablet) -> Option<TreeId> {
        let hot = self.chance(50);
        let trees =
            self.world.record.trees.iter().filter(|(_, tree)| tree.space == tablet.space && !tree.ty.is_members());
        let tree =
            if hot { trees.max_by_key(|(_, tree)| tree.changes.len()) } else { trees.choose(&mut self.world.random) };
        tree.map(|(id, _)| *id)
    }

    fn some_body(&mut self) -> Body {
        let size = match self.world.random.random_range(0..100) {
            0..10 if self.large_payloads => Some(self.pick(&[16_384, 16_385, 20_000, 20_000, 131_072, 270_000])),
            10..20 => Some(self.world.random.random_range(0..2000)),
            _ => None,
        };
        self.world.invent(size)
    }

    fn edit(&mut self, tablet: Tablet, object: TreeId) {
        let earlier = self.pick(&self.world.record.trees[&object].changes.clone());
        let parents = self.chance(10).then(|| Heads::one(earlier));
        let body = if self.chance(3) { Body::Tombstone } else { self.some_body() };
        drop(self.world.write(tablet, Target::Append { object, parents }, body));
    }

    pub(crate) fn later(&mut self, undo: impl FnOnce(&mut World) + 'static) {
        let at = self.world.now + self.up_to(&[20, 500, 3000, 8000, 20_000]);
        self.undos.push((at, Box::new(undo)));
    }

    pub(crate) fn cut_for_a_while(&mut self, directions: Vec<(Host, Host)>) {
        directions.iter().for_each(|&(from, to)| self.world.set_cut(from, to, true));
        self.later(|world| directions.into_iter().for_each(|(from, to)| world.set_cut(from, to, false)));
    }

    /// The instant after a change is called saved is when the fewest machines know of it, and faults hurt the most.
    fn strike_at_next_save(&mut self) {
        let saved = self.world.record.saved.len();
        if self.world.run_until(ms(150), |world| world.record.saved.len() > saved).is_some() {
            (0..self.pick(&[1, 2, 3])).for_each(|_| self.strike());
        }
    }

    /// Keeps the apps busy while new owners copy, and strikes as the old map is sealed.
    fn strike_at_seal(&mut self) {
        for _ in 0..self.pick(&[0, 40]) {
            self.work();
            self.world.run_for(ms(5));
            let mut statuses =
                self.world.nodes.iter().filter_map(|node| self.world.try_node(*node)).map(|node| node.status());
            if statuses.any(|status| status.transition.is_some_and(|step| step.sealed)) {
                return (0..3).for_each(|_| self.strike());
            }
        }
    }

    /// Puts a node out of the others' reach in one of three ways, and returns what brings it back.
    fn put_away(&mut self, node: Host) -> Undo {
        match self.pick(&[0, 1, 2]) {
            0 => self.world.crash(node, Crash::Kill),
            1 => self.world.set_paused(node, true),
            _ => self.world.isolate(node),
        }
        if self.chance(50) {
            self.world.drop_connections(node, None);
        }
        Box::new(move |world| {
            world.reconnect(node);
            world.set_paused(node, false);
            world.start(node);
        })
    }

    /// Two owners save while the third is away. One of them loses that, and comes back with the third, while the other
    /// goes away in turn. Returns false if no owner may lose data now.
    fn lose_beside_absence(&mut self, tablet: Tablet) -> bool {
        let mut owners = self.world.owners(tablet.space);
        owners.shuffle(&mut self.world.random);
        let [victim, holder, late] = owners;
        if owners.iter().any(|node| self.world.machines[node.0].retired) || !self.world.may_lose_data(victim) {
            return false;
        }
        let backup = self.world.disk(victim).snapshot();
        let bring_back = self.put_away(late);
        let (saved, pause) = (self.world.record.saved.len(), self.up_to(&[0, 1000, 5000]));
        self.world.run_for(pause);
        (0..4).for_each(|_| self.work());
        self.world.run_until(ms(3000), |world| world.record.saved.len() > saved);
        match self.pick(&[0, 0, 1, 1, 2]) {
            0 => self.world.restore(victim, &backup, false),
            1 => {
                self.world.crash(victim, Crash::Kill);
                self.world.spoil_last_record(victim);
            }
            _ => self.world.wipe(victim),
        }
        let (stays, returns) = if self.chance(75) {
            (self.put_away(holder), bring_back)
        } else {
            (bring_back, Box::new(|_: &mut World| {}) as Undo)
        };
        returns(&mut self.world);
        self.world.start(victim);
        for _ in 0..self.pick(&[0, 10]) {
            self.work();
            self.world.run_for(ms(500));
        }
        self.later(stays);
        true
    }

    pub(crate) fn strike(&mut self) {
        let Ok(&(fault, _)) = self.faults.choose_weighted(&mut self.world.random, |(_, weight)| *weight) else {
            return;
        };
        let nodes: Vec<_> =
            self.world.nodes.iter().copied().filter(|node| !self.world.machines[node.0].retired).collect();
        let (node, other, tablet) = (self.pick(&nodes), self.pick(&nodes), self.pick(&self.tablets.clone()));
        let host = self.pick(&[node, node, tablet.host]);
        let how = self.pick(&[Crash::Kill, Crash::PowerLoss, Crash::PowerLoss, Crash::WorstPowerLoss]);
        let downtime = self.up_to(&[1, 200, 2000, 10_000]);
        match fault {
            Fault::Reset => {
                let peer = self.pick(&[None, Some(other)]);
                self.world.drop_connections(host, peer);
            }
            Fault::OneWayCut => {
                let direction = self.pick(&[(host, other), (other, host)]);
                self.cut_for_a_while(vec![direction]);
            }
            Fault::Partition => self.cut_for_a_while(vec![(host, other), (other, host)]),
            Fault::Isolation => {
                self.cut_for_a_while(nodes.iter().flat_map(|&node| [(host, node), (node, host)]).collect())
            }
            Fault::Split => {
                let hosts = nodes.into_iter().chain(self.tablets.clone().into_iter().map(|tablet| tablet.host));
                let (left, right): (Vec<_>, Vec<_>) =
                    BTreeSet::from_iter(hosts).into_iter().partition(|_| self.chance(50));
                let across = left.iter().flat_map(|&a| right.iter().flat_map(move |&b| [(a, b), (b, a)]));
                self.cut_for_a_while(across.collect());
            }
            Fault::Pause => {
                self.world.set_paused(host, true);
                self.later(move |world| world.set_paused(host, false));
            }
            Fault::StalledDisk => {
                self.world.set_disk_stalled(host, true);
                self.later(move |world| world.set_disk_stalled(host, false));
            }
            Fault::Crash => self.world.crash_for(host, how, downtime),
            Fault::CleanStop => {
                self.world.stop_cleanly(node);
                self.world.crash_for(node, Crash::Kill, downtime);
            }
            Fault::CrashAtWrite if self.world.disk(host).has_crashed() => return,
            Fault::CrashAtWrite => {
                let writes = self.world.random.random_range(0..16);
                self.world.crash_after_writes(host, writes, how, downtime);
            }
            Fault::ClusterPowerLoss => {
                for node in nodes {
                    let downtime = self.up_to(&[100, 3000]);
                    self.world.crash_for(node, Crash::PowerLoss, downtime);
                }
            }
            Fault::FailedFsync => {
                let count = self.pick(&[1, 1, 3]);
                self.world.trace(host, format_args!("WILL FAIL {count} fsyncs"));
                self.world.disk(host).fail_syncs(count);
                self.world.machines[host.0].fails_syncs = true;
            }
            Fault::FullDisk => {
                let free = self.pick(&[0, 100, 3000, 50_000]);
                self.world.set_free_bytes(host, Some(free));
                self.later(move |world| world.set_free_bytes(host, None));
            }
            Fault::WipedNode | Fault::RestoredNode | Fault::CorruptNode | Fault::ReplacedDeadNode
                if !self.world.may_lose_data(node) =>
            {
                return;
            }
            Fault::LossBesideAbsence if !self.lose_beside_absence(tablet) => return,
            Fault::LossBesideAbsence => {}
            Fault::RestoredCluster if self.cluster_backup.is_empty() => {
                return self.cluster_backup = self.world.back_up_cluster();
            }
            Fault::RestoredCluster => self.world.restore_cluster(&self.cluster_backup),
            Fault::ReplacedDeadNode if !self.world.is_in_map(node) || !self.world.is_map_in_force() => return,
            Fault::ReplacedDeadNode => {
                self.world.destroy(node);
                self.world.change_map(true, Some(node));
            }
            Fault::WipedNode => {
                self.world.wipe(node);
                self.world.crash_for(node, how, downtime);
            }
            Fault::RestoredNode | Fault::RestoredDevice => {
                let host = if fault == Fault::RestoredNode { node } else { tablet.host };
                let Some(backup) = self.backups.get(&host) else {
                    let hosts = nodes.into_iter().chain(self.tablets.iter().map(|tablet| tablet.host));
                    return self.backups.extend(hosts.map(|host| (host, self.world.disk(host).snapshot())));
                };
                let has_flag = self.world.random.random_ratio(1, 4);
                self.world.restore(host, backup, has_flag);
                self.world.crash_for(host, how, downtime);
            }
            Fault::CorruptNode if self.world.options.shipment_bytes.is_some() && self.world.random.random_bool(0.5) => {
                self.world.spoil_log_sector(node)
            }
            Fault::CorruptNode => self.world.flip_random_byte(node),
            Fault::CorruptDevice => self.world.flip_random_byte(tablet),
            Fault::LostCursors if !self.world.is_up(tablet) => return,
            Fault::LostCursors => {
                self.world.trace(tablet.host, format_args!("FORGETS CURSORS"));
                drop(self.world.call(tablet, |replica, now| replica.forget_cursors(now)));
                self.world.drop_connections(tablet, None);
            }
            Fault::RoleChange => {
                let role = self.pick(&[None, None, Some(Role::Reader), Some(Role::Writer)]);
                let is_writer = self.world.record.role(tablet) == Some(Role::Writer);
                self.world.grant(&[tablet], if is_writer { role } else { Some(Role::Writer) });
            }
            Fault::MapChange if !self.world.is_map_in_force() => return,
            Fault::MapChange => {
                let add = self.world.map().nodes.len() == 3 || self.chance(50);
                let listed: Vec<_> = self.world.map().nodes.iter().map(|node| usize::from(node.index)).collect();
                let leaver = (!add || self.chance(50)).then(|| self.pick(&listed)).map(|index| self.world.nodes[index]);
                if let Some(new) = self.world.change_map(add, leaver) {
                    self.shape(new);
                }
                self.strike_at_seal();
            }
        }
        self.count(fault);
    }
}
