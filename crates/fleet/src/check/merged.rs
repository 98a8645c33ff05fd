//! The records of all parts, sorted into tables.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use foldhash::{HashMap, HashSet};
use instep_model::Digest;

use crate::link::Trace;
use crate::plan::json::BLOCK_BYTES;
use crate::plan::workload::Workload;
use crate::plan::{Part, Plan};
use crate::record::{
    self, Activity, Actor, CoreShares, Difference, Entry, Happening, Mark, Phase, Probe, Refill, Replica, Sighting,
    Time, Turn, Usage, View, Violation, Worker, Wrote,
};
use crate::site::{BothWays, Counts};

/// What one part ran, and how busy its machine was.
#[derive(Default)]
pub struct Machine {
    /// Whether it played devices.
    pub has_devices: bool,
    /// The nodes that it ran.
    pub nodes: Vec<usize>,
    /// The share of its processors that was busy between two readings.
    pub busy: Vec<(Range<Time>, f64)>,
    /// How late its timers were, at worst, in the moments before each time.
    pub late: Vec<(Time, Time)>,
    /// How busy its own cores and its nodes' were between two readings.
    pub cores: Vec<(Range<Time>, CoreShares)>,
    /// When it stopped waiting. It then reads its replicas with all its cores, which delays nothing that is timed.
    pub ended: Option<Time>,
}

/// Everything that the parts of one run wrote down.
pub struct Merged {
    /// What they played.
    pub plan: Arc<Plan>,
    /// When the last part stopped waiting.
    pub ended: Time,
    /// Faults, as they began and ended.
    pub faults: Vec<(Time, String)>,
    /// How each part's machine fared.
    pub machines: BTreeMap<usize, Machine>,
    /// What each node used, if a part ran it.
    pub usage: BTreeMap<usize, Usage>,
    /// For how many seconds each worker was busy between two readings.
    pub busy: Vec<(Worker, Range<Time>, f64)>,
    /// Writes that no device could make.
    pub unwritten: u64,
    /// The bytes of all blocks of selected payloads, and what they shrank to.
    shrunk: [u64; 2],
    /// The refills, by their beginning and node.
    pub refills: BTreeMap<(Time, usize), Refill>,
    /// For each device, the connections that their nodes ended, from the dial on.
    pub(super) hang_ups: Vec<Vec<Range<Time>>>,
    /// For each device, the traces of its link, each with its beginning.
    pub(super) traces: Vec<Vec<(Time, Trace)>>,
    /// For each device, the waits of its app for an object that it named.
    pub(super) fetches: Vec<Vec<Range<Time>>>,
    /// For each site, what its uplink did between two readings.
    pub(super) uplinks: Vec<Vec<(Range<Time>, BothWays<Counts>)>>,
    /// For each site, how long each of its radios was busy between two readings.
    pub(super) radios: Vec<Vec<(Range<Time>, Vec<Time>)>>,
    /// What the threads of each did between two readings.
    pub(super) activities: HashMap<Actor, Vec<(Range<Time>, Activity)>>,
    /// For each light device, the phases that it finished.
    pub(super) reached: Vec<Vec<(Time, Phase)>>,
    /// For each device, when it came to a box whose uplink was cut, and since when that was so.
    pub(super) strandings: Vec<Vec<(Time, Time)>>,
    /// What the box of each site used.
    pub(super) box_usage: BTreeMap<usize, Usage>,
    /// The devices that said at the end that they were not in step.
    pub(super) behind: BTreeSet<usize>,
    /// When the first part stopped waiting.
    pub(super) first_ended: Time,
    /// The nodes that some part has given up on.
    vanished: BTreeSet<usize>,
    pub(super) writes: Vec<Wrote>,
    pub(super) durable: HashSet<Mark>,
    pub(super) saved: HashMap<Mark, Time>,
    pub(super) turns: Vec<Vec<Turn>>,
    pub(super) sightings: Vec<Vec<(Time, Sighting)>>,
    pub(super) probes: Vec<Probe>,
    pub(super) digests: BTreeMap<usize, BTreeMap<Replica, (Time, Digest)>>,
    /// When the last part saw that the last change of map was complete.
    pub(super) map_complete: Option<Time>,
    pub(super) listings: HashMap<Mark, Vec<Difference>>,
    pub(super) views: Vec<View>,
    pub(super) violations: Vec<Violation>,
    /// For each part, whether its record reaches its end.
    parts: BTreeMap<usize, bool>,
    part: Part,
    part_alive: Time,
}

impl Merged {
    /// Reads the records of one run. `plan` saves working it out again, where the caller has it.
    pub fn read(records: &[PathBuf], plan: Option<Arc<Plan>>) -> Result<Self> {
        let mut merged = plan.map(Self::new);
        for path in records {
            // A part that has vanished leaves no file, or an empty one. The report names it.
            if std::fs::metadata(path).map_or(true, |file| file.len() == 0) {
                eprintln!("passing over {}, which is missing or empty", path.display());
                continue;
            }
            let mut begun = false;
            record::read(path, |entry| {
                if let (Entry::Begin { workload, .. }, None) = (&entry, &merged) {
                    merged = Some(Self::new(Arc::new(Plan::new(Workload::from_json(workload)?)?)));
                }
                begun |= matches!(entry, Entry::Begin { .. });
                merged.as_mut().filter(|_| begun).context("the record has no beginning")?.add(entry)
            })?;
        }
        merged.context("no record holds anything")
    }

    pub(super) fn new(plan: Arc<Plan>) -> Self {
        Self {
            ended: plan.duration(),
            faults: Vec::new(),
            machines: BTreeMap::new(),
            usage: BTreeMap::new(),
            busy: Vec::new(),
            unwritten: 0,
            shrunk: [0; 2],
            refills: BTreeMap::new(),
            hang_ups: vec![Vec::new(); plan.devices.len()],
            traces: vec![Vec::new(); plan.devices.len()],
            fetches: vec![Vec::new(); plan.devices.len()],
            uplinks: vec![Vec::new(); plan.sites.len()],
            radios: vec![Vec::new(); plan.sites.len()],
            activities: HashMap::default(),
            reached: vec![Vec::new(); plan.devices.len()],
            strandings: vec![Vec::new(); plan.devices.len()],
            box_usage: BTreeMap::new(),
            behind: BTreeSet::new(),
            first_ended: Time::MAX,
            vanished: BTreeSet::new(),
            writes: Vec::new(),
            durable: HashSet::default(),
            saved: HashMap::default(),
            turns: vec![Vec::new(); plan.devices.len()],
            sightings: vec![Vec::new(); plan.devices.len()],
            probes: Vec::new(),
            digests: BTreeMap::new(),
            map_complete: None,
            listings: HashMap::default(),
            views: Vec::new(),
            violations: Vec::new(),
            parts: BTreeMap::new(),
            part: Part::WHOLE,
            part_alive: Time::ZERO,
            plan,
        }
    }

    pub(super) fn add(&mut self, entry: Entry) -> Result<()> {
        ensure!(
            self.fits(&entry),
            "an entry names a device, node, site, space or type that the workload does not have"
        );
        match entry {
            Entry::Begin { workload, part } => {
                ensure!(workload == self.plan.workload.to_json(), "it is of another workload or seed");
                ensure!(self.parts.is_empty() || part.count == self.part.count, "it has another number of parts");
                if self.parts.insert(part.index, false).is_some() {
                    bail!("part {} is given twice", part.index);
                }
                self.part = part;
                self.part_alive = Time::ZERO;
            }
            Entry::Alive { at } => self.part_alive = at,
            Entry::Late { at, by } => self.machine().late.push((at, by)),
            Entry::Machine { during, busy } => self.machine().busy.push((during, busy)),
            Entry::Trace { device, began, trace } => self.traces[device].push((began, trace)),
            Entry::Resumed => self.crash_part(),
            Entry::Wrote(wrote) => self.writes.push(wrote),
            Entry::Durable { change } => drop(self.durable.insert(change)),
            Entry::Saved { change, at } => drop(self.saved.entry(change).or_insert(at)),
            Entry::Unwritten { writes } => self.unwritten += writes,
            Entry::Turn(turn) => self.turns[turn.device].push(turn),
            Entry::Sighting { device, at, sighting } => self.sightings[device].push((at, sighting)),
            Entry::Probe(probe) => self.probes.push(probe),
            Entry::Digest { replica, space, at, digest } => {
                let known = self.digests.entry(space).or_default().entry(replica).or_insert((at, digest));
                // Several parts may watch one node: keep the first reading of its last value.
                if (known.1 == digest) == (at < known.0) {
                    *known = (at, digest);
                }
            }
            Entry::Listing { key, differences } => drop(self.listings.insert(key, differences)),
            Entry::View(view) => self.views.push(view),
            Entry::Fault { at, what } => self.faults.push((at, what)),
            Entry::Usage { node, usage } => {
                self.machine().nodes.push(node);
                self.usage.insert(node, usage);
            }
            Entry::Violation(violation) => self.violations.push(violation),
            Entry::MapComplete { at } => self.map_complete = self.map_complete.max(Some(at)),
            Entry::Busy { worker, during, busy_s } => self.busy.push((worker, during, busy_s)),
            Entry::Shrunk { bytes } => self.shrunk = [self.shrunk[0] + BLOCK_BYTES as u64, self.shrunk[1] + bytes],
            Entry::Refill(refill) => drop(self.refills.insert((refill.began, refill.node), refill)),
            Entry::HungUp { device, during } => self.hang_ups[device].push(during),
            Entry::Fetched { device, during } => self.fetches[device].push(during),
            Entry::Vanished { nodes } => self.vanished.extend(nodes),
            Entry::Uplink { site, during, counts } => self.uplinks[site].push((during, counts)),
            Entry::Cores { during, shares } => self.machine().cores.push((during, shares)),
            Entry::Behind { device } => drop(self.behind.insert(device)),
            Entry::Activity { actor, during, activity } => {
                self.activities.entry(actor).or_default().push((during, activity))
            }
            Entry::Radios { site, during, busy } => self.radios[site].push((during, busy)),
            Entry::Reached { device, at, phase } => self.reached[device].push((at, phase)),
            Entry::Stranded { device, at, cut_at } => self.strandings[device].push((at, cut_at)),
            Entry::BoxUsage { site, usage } => drop(self.box_usage.insert(site, usage)),
            Entry::End { at } => {
                self.first_ended = self.first_ended.min(at);
                self.parts.insert(self.part.index, true);
                self.machine().ended = Some(at);
                self.ended = self.ended.max(at);
            }
        }
        Ok(())
    }

    fn machine(&mut self) -> &mut Machine {
        let has_devices = self.part.index < self.part.count;
        self.machines.entry(self.part.index).or_insert_with(|| Machine { has_devices, ..Machine::default() })
    }

    pub(super) fn part_of(&self, device: usize) -> usize {
        self.plan.devices[device].lot % self.part.count
    }

    fn fits(&self, entry: &Entry) -> bool {
        let (devices, spaces, kinds) = (self.plan.devices.len(), self.plan.spaces.len(), self.plan.types.len());
        let seen = |sighting: &Sighting| usize::from(sighting.kind) < kinds;
        let known = |replica: &Replica| !matches!(replica, Replica::Device(device) if *device >= devices);
        match entry {
            Entry::Begin { part, .. } => part.count > 0,
            Entry::Wrote(wrote) => wrote.device < devices && wrote.kind < kinds,
            Entry::Turn(Turn { device, .. })
            | Entry::HungUp { device, .. }
            | Entry::Fetched { device, .. }
            | Entry::Behind { device }
            | Entry::Reached { device, .. }
            | Entry::Stranded { device, .. }
            | Entry::Trace { device, .. } => *device < devices,
            Entry::Uplink { site, .. } | Entry::Radios { site, .. } => *site < self.plan.sites.len(),
            Entry::Sighting { device, sighting, .. } => *device < devices && seen(sighting),
            Entry::Probe(probe) => probe.device < devices && probe.sightings.iter().all(seen),
            Entry::Digest { replica, space, .. } => known(replica) && *space < spaces,
            Entry::View(view) => known(&view.replica) && view.space < spaces && view.kind < kinds,
            Entry::Busy {
                worker: Worker::Node(node) | Worker::CoreThread(node) | Worker::Sending(node) | Worker::Disk(node),
                ..
            }
            | Entry::Usage { node, .. } => *node < self.plan.all_nodes(),
            _ => true,
        }
    }

    /// The devices of a part that died crashed with it, no sooner than the last that each left on record.
    fn crash_part(&mut self) {
        self.faults.push((self.part_alive, format!("part {} dies", self.part.index)));
        let last_writes: HashMap<_, _> = self.writes.iter().map(|wrote| (wrote.device, wrote.made)).collect();
        for (device, turns) in
            self.turns.iter_mut().enumerate().filter(|(device, _)| self.part.plays(&self.plan.devices[*device]))
        {
            let last_seen = self.sightings[device].last().map(|(at, _)| *at);
            let signs = [turns.last().map(|last| last.at), last_seen, last_writes.get(&device).copied()];
            let at = signs.into_iter().flatten().fold(self.part_alive, Ord::max);
            turns.push(Turn { device, at, bytes: 0, received_bytes: 0, what: Happening::Crashed });
        }
    }

    /// What is missing from the run: parts whose records do not reach their end, and nodes that have vanished.
    pub fn gaps(&self) -> Vec<String> {
        let mut gaps = Vec::new();
        for index in (0..self.part.count).filter(|index| !self.parts.contains_key(index)) {
            gaps.push(format!("there is no record of part {index}"));
        }
        for (index, _) in self.parts.iter().filter(|(_, has_ended)| !**has_ended) {
            gaps.push(format!("the record of part {index} is cut short"));
        }
        gaps.extend(self.vanished.iter().map(|node| format!("node {node} has vanished")));
        gaps
    }

    /// How many times the selected payloads shrink, or 0 if they made no block.
    pub fn payload_ratio(&self) -> f64 {
        self.shrunk[0] as f64 / self.shrunk[1].max(1) as f64
    }

    /// Whether the part that played `device` lived to the end.
    pub(super) fn has_whole_record_of(&self, device: usize) -> bool {
        self.parts.get(&self.part_of(device)) == Some(&true)
    }

    /// How many reads of a device tested a claim to be in step, followed a watched tree, and how many views there are.
    pub fn evidence(&self) -> [usize; 3] {
        let probed = self.probes.iter().map(|probe| probe.sightings.len()).sum();
        [probed, self.sightings.iter().map(Vec::len).sum(), self.views.len()]
    }

    pub(super) fn replica_name(&self, replica: Replica) -> String {
        match replica {
            Replica::Device(device) => self.plan.device_name(device),
            Replica::Node(node) => format!("node {node}"),
        }
    }
}
