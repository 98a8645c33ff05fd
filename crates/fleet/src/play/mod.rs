//! Playing one part of a run: load, play, settle, and the last reading of its replicas. It leaves a record, and no verdict.

mod activity;
mod audit;
mod boxes;
mod cache;
mod chronicle;
mod downloads;
mod fleet;
mod gauges;
mod joins;
mod light;
mod load;
mod owner;
mod progress;
mod ratio;
mod reads;
mod real;
mod runtimes;
mod scratch;
mod settle;
mod start;
mod station;
mod way;
mod writes;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use foldhash::HashSet;
use instep_model::{ChangeId, Heads, NodeIndex, TreeId};
use rayon::prelude::*;
use tokio::sync::watch;

use self::boxes::Boxes;
use self::chronicle::Chronicle;
use self::settle::Outcome;
use self::station::Cue;
use self::{audit::Audit, fleet::Fleet, reads::Trail, real::Real, writes::Job, writes::Writes};
pub use self::{cache::Cache, joins::Stores, scratch::Scratch, start::Start};
use crate::cluster::{Cluster, Faults, Placement, Process};
use crate::plan::event::{NodePick, Verb};
use crate::plan::schedule::{self, Action, Condition, DeviceAction, Moment, UplinkAction};
use crate::plan::{Part, Plan, Rng, Stream};
use crate::record::{Actor, Broken, Entry, Mark, Recorder, Time, Wrote};
use crate::site::Sites;

/// The longest that loading may take when no start time is set.
const LOAD_LIMIT: Duration = Duration::from_secs(3_600);
/// The longest that a part keeps its nodes up for other parts to read them.
const LINGER_LIMIT: Duration = Duration::from_secs(900);
/// A part watches its devices from this long before play, since a part with a faster clock may already be writing.
const WATCH_AHEAD: Duration = Duration::from_secs(2);
const NODES_READ_AT_ONCE: usize = 12;

/// What one process is to play.
pub struct Role<'a> {
    /// The run.
    pub plan: Arc<Plan>,
    /// Its share of the devices and spaces.
    pub part: Part,
    /// The nodes.
    pub placement: Placement,
    /// When play begins.
    pub start: Start,
    /// Where its record goes. If that holds the start of a record, the part died, and goes on from there.
    pub record: &'a Path,
    /// Where a run in one process finds its spaces loaded, or else leaves them.
    pub cache: Option<Cache>,
    /// Where a part of a split run gets the stores of large spaces.
    pub stores: Stores,
}

/// What all threads of a part share.
pub struct Stage {
    pub(crate) plan: Arc<Plan>,
    pub(crate) part: Part,
    /// Whether this process is the whole run.
    pub(crate) alone: bool,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) recorder: Arc<Recorder>,
    pub(crate) runtime: tokio::runtime::Handle,
    sites: Sites,
    boxes: Arc<Boxes>,
    folder: PathBuf,
    trails: Vec<Trail>,
    /// For each space in which this part has light devices, or apps that fetch.
    chronicles: Vec<Option<Arc<Chronicle>>>,
    blocks: ratio::Blocks,
    playing: AtomicBool,
    /// The first failure of a node or a device.
    failure: watch::Sender<Option<String>>,
}

impl Stage {
    fn is_playing(&self) -> bool {
        self.playing.load(SeqCst)
    }

    /// How long to pause between questions to all nodes, where a run in one process would pause for `alone`. The pause
    /// grows with the first `patient` parts, and then only so that a thousand do not swamp the nodes.
    pub(crate) fn poll_pause(&self, alone: Duration, patient: usize) -> Duration {
        alone * self.part.count.min(patient).max(self.part.count / 12) as u32
    }

    fn has_nodes(&self) -> bool {
        self.cluster.processes().next().is_some()
    }

    /// The processes that this part runs.
    fn processes(&self) -> impl Iterator<Item = (Actor, &Process)> {
        let nodes = self.cluster.processes().map(|(node, process)| (Actor::Node(node), process));
        nodes.chain(self.boxes.processes().map(|(site, process)| (Actor::Box(site), process)))
    }

    fn plays(&self, device: usize) -> bool {
        self.part.plays(&self.plan.devices[device])
    }

    /// Whether this part draws the writes of a space. For light readers alone, that is worth it only in a large one.
    fn follows_writes(&self, space: usize) -> bool {
        let space = &self.plan.spaces[space];
        let needs_them =
            |device: usize| !self.plan.devices[device].light || self.plan.is_writer(device) || space.is_large();
        space.devices.iter().any(|&device| self.plays(device) && needs_them(device))
    }

    fn chronicle(&self, space: usize) -> Result<&Arc<Chronicle>> {
        self.chronicles[space].as_ref().context("its space has no chronicle")
    }

    /// What a device draws its payloads from. A part that is started again must not write the same bytes once more.
    fn payload_rng(&self, device: usize) -> Rng {
        self.plan.rng(Stream::Payloads, self.recorder.now().as_secs() << 32 | device as u64)
    }

    /// Records that a device has made the change for `job`.
    fn wrote(&self, job: &Job, tree: TreeId, change: ChangeId, parents: &Heads, payload: &[u8]) {
        self.recorder.note(&Entry::Wrote(Wrote {
            device: job.device,
            kind: job.kind,
            tree,
            change,
            parents: Mark::all(parents),
            payload: Mark::of(payload),
            bytes: payload.len() as u64,
            planned: Some(job.planned),
            made: self.recorder.now(),
            online: job.online,
            is_backlog: job.is_backlog(),
        }));
        self.blocks.add(job.kind, payload, &self.recorder);
    }

    /// Notes that the author of that change has heard that it is saved.
    fn saved(&self, at: Time, job: &Job, tree: TreeId, change: ChangeId, parents: &Heads) {
        let space = self.plan.devices[job.device].space;
        if let Some(chronicle) = &self.chronicles[space] {
            chronicle.saved(at, job.kind, tree, change, parents);
        }
        self.trails[space].saved(at, job, tree);
    }

    /// Notes that another part is changing a tree.
    fn touch(&self, at: Time, space: usize, kind: usize, tree: TreeId) {
        if let Some(chronicle) = &self.chronicles[space] {
            chronicle.touch(at, kind, tree);
        }
        self.trails[space].touch(at, kind, tree);
    }

    /// From now on, the uplinks are as the workload says, and what devices do goes on record.
    fn begin_play(&self) {
        for (_, site) in self.sites.iter() {
            site.uplink.start_shaping();
        }
        self.playing.store(true, SeqCst);
    }

    /// Cuts or mends a site's uplink, if this part plays that site.
    fn strike_uplink(&self, site: usize, action: UplinkAction) {
        match (self.sites.get(site), action) {
            (Some(site), UplinkAction::Cut) => site.uplink.cut(),
            (Some(site), UplinkAction::Mend) => site.uplink.mend(),
            (None, _) => {}
        }
    }

    fn device_folder(&self, device: usize) -> PathBuf {
        self.folder.join(format!("device-{device}"))
    }

    /// Records that a node or a device failed by itself. During the load that ends the run.
    fn fail(&self, what: String) {
        eprintln!("{what}");
        if self.is_playing() {
            self.recorder.violation(Broken::ReplicaFailed, &what);
        }
        self.failure.send_modify(|first| *first = first.take().or(Some(what)));
    }

    /// The spaces in which this part has devices, or whose nodes it reads.
    fn spaces(&self) -> Vec<usize> {
        let own = self.plan.devices.iter().filter(|device| self.part.plays(device)).map(|device| device.space);
        let spaces: BTreeSet<_> =
            (0..self.plan.spaces.len()).filter(|&space| self.part.has(space)).chain(own).collect();
        spaces.into_iter().collect()
    }

    /// Runs one step of the load, which must end by `deadline`.
    fn step(&self, what: &str, deadline: Instant, work: impl Future<Output = Result<()>>) -> Result<()> {
        let (began, mut failure) = (Instant::now(), self.failure.subscribe());
        self.runtime
            .block_on(async {
                tokio::select! {
                    done = work => done,
                    failed = failure.wait_for(Option::is_some) => Err(anyhow!(failed?.clone().unwrap_or_default())),
                    () = tokio::time::sleep_until(deadline.into()) => Err(anyhow!("it was not done in time for play")),
                }
            })
            .with_context(|| format!("{what} failed"))?;
        eprintln!("{what}: {:.1} s", began.elapsed().as_secs_f64());
        Ok(())
    }
}

/// What the record of a part that died says.
#[derive(Default)]
struct Past {
    begun: bool,
    ended: bool,
    alive: Time,
    changes: HashSet<ChangeId>,
}

/// Plays a part, and leaves its record complete and durable.
pub fn play(role: Role<'_>, scratch: &Scratch, runtime: &tokio::runtime::Handle) -> Result<()> {
    let _in_runtime = runtime.enter();
    let moments = schedule::unroll(&role.plan)?;
    let sites = Sites::start(&role.plan, role.part, &role.placement.addresses)?;
    let (recorder, past) = open_record(&role)?;
    let cluster = Arc::new(Cluster::new(&role.plan, &role.placement, scratch.path())?);
    let boxes = Arc::new(Boxes::new(&role.plan, &sites, &role.placement, scratch.path()));
    scratch.guard(&cluster, &boxes);
    let stage = Arc::new(Stage {
        trails: (0..role.plan.spaces.len()).map(|_| Trail::new(&role.plan)).collect(),
        chronicles: (0..role.plan.spaces.len()).map(|space| chronicle_for(&role.plan, role.part, space)).collect(),
        blocks: ratio::Blocks::new(&role.plan),
        plan: role.plan,
        part: role.part,
        alone: role.start == Start::WhenLoaded,
        cluster,
        sites,
        boxes,
        recorder,
        runtime: runtime.clone(),
        folder: scratch.path().into(),
        playing: AtomicBool::new(false),
        failure: watch::Sender::default(),
    });
    if past.is_some() {
        let start = role.start.known()?.context("a part that died needs its start time to go on")?;
        stage.recorder.begin_play(start);
        std::thread::sleep(start.saturating_duration_since(Instant::now()));
    }
    gauges::watch_processes(&stage)?;
    activity::watch(&stage);
    // Worked out once, ahead of the threads that need it.
    let is_needed = |&space: &usize| stage.part.has(space) || stage.follows_writes(space);
    for space in stage.spaces().into_iter().filter(is_needed) {
        stage.plan.preloaded(space, 0);
    }

    let mut faults = Faults::new(&stage);
    let mut writes = Writes::new(&stage);
    let mut moments = &moments[..];
    let fleet = match &past {
        Some(past) => resume(&stage, past, &mut moments, &mut faults, &mut writes)?,
        None => load(&stage, &mut faults, &role.start, role.cache.as_ref(), &role.stores)?,
    };
    for runtime in fleet.light_runtimes.handles().chain([runtime]) {
        runtime.spawn(gauges::watch_timers(stage.recorder.clone()));
    }
    let faults = conduct(&stage, &fleet, moments, faults, &mut writes)?;
    let outcome = settle::wait(&stage, &fleet, faults.into_aftermath())?;
    let ended = stage.recorder.now();
    eprintln!("settling: {:.1} s", ended.saturating_sub(stage.plan.duration()).as_secs_f64());
    for (node, process) in stage.cluster.processes() {
        stage.recorder.note(&Entry::Usage { node, usage: process.usage() });
    }
    for (site, process) in stage.boxes.processes() {
        stage.recorder.note(&Entry::BoxUsage { site, usage: process.usage() });
    }
    stage.blocks.finish(&stage);
    let real = fleet.into_real();
    // Replicas that have not settled show nothing that could be judged.
    if let Outcome::Settled { behind } = outcome {
        read_replicas(&stage, &real, &writes, Audit::new(&stage, past.map(|past| past.changes), behind));
    }
    stop_devices(&stage, real);
    eprintln!("reading every replica: {:.1} s", (stage.recorder.now() - ended).as_secs_f64());
    stage.recorder.note(&Entry::End { at: ended });
    stage.recorder.flush()?;
    if !stage.alone && stage.has_nodes() {
        linger(&stage);
    }
    Ok(())
}

fn chronicle_for(plan: &Arc<Plan>, part: Part, space: usize) -> Option<Arc<Chronicle>> {
    let mut own = plan.spaces[space].devices.iter().filter(|&&device| part.plays(&plan.devices[device]));
    let is_needed = own.any(|&device| plan.devices[device].light || plan.group_of(device).fetches.is_some());
    is_needed.then(|| Arc::new(Chronicle::new(plan, space)))
}

fn open_record(role: &Role<'_>) -> Result<(Arc<Recorder>, Option<Past>)> {
    if !role.record.exists() {
        return Ok((Recorder::create(role.record)?, None));
    }
    let mut past = Past::default();
    let recorder = Recorder::resume(role.record, |entry| {
        match entry {
            Entry::Begin { workload, part } => {
                ensure!(workload == role.plan.workload.to_json() && part == role.part, "it is of another run or part");
                past.begun = true;
            }
            Entry::Alive { at } => past.alive = at,
            Entry::Wrote(wrote) => drop(past.changes.insert(wrote.change)),
            Entry::End { .. } => past.ended = true,
            _ => {}
        }
        Ok(())
    })?;
    ensure!(!past.ended, "{} is the record of a finished part: choose another file", role.record.display());
    Ok((recorder, past.begun.then_some(past)))
}

/// Starts the nodes, fills the spaces, brings devices into step, and begins play at `start`.
fn load(
    stage: &Arc<Stage>,
    faults: &mut Faults,
    start: &Start,
    cache: Option<&Cache>,
    stores: &Stores,
) -> Result<Fleet> {
    let (plan, deadline) = (&stage.plan, start.known()?.unwrap_or(Instant::now() + LOAD_LIMIT));
    ensure!(deadline > Instant::now(), "the start time has passed");
    load::prepare(stage, faults, cache, deadline)?;
    if !stage.alone {
        stage.step("joining large spaces", deadline, async { joins::share(stage, stores, deadline) })?;
    }
    let rewinds: Vec<_> = plan.workload.events.iter().filter(|event| event.verb == Verb::RewindNode).collect();
    for (node, process) in stage.cluster.processes().filter(|(node, _)| *node < plan.workload.nodes) {
        if rewinds.iter().any(|event| !matches!(event.node, Some(NodePick::Index(other)) if other != node)) {
            process.snapshot().with_context(|| format!("cannot copy the disk of node {node}"))?;
        }
    }
    if stage.boxes.processes().next().is_some() {
        stage.step("setting up the boxes", deadline, stage.boxes.set_up(stage))?;
    }
    let fleet = Fleet::spawn(stage, &Condition::at_start(plan))?;
    stage.step("bringing devices into step", deadline, async {
        for (device, in_step) in fleet.in_step() {
            // A device that is gone has reported why, which ends the step.
            if station::starts_in_step(plan, device) && in_step.clone().wait_for(|in_step| *in_step).await.is_err() {
                std::future::pending::<()>().await;
            }
        }
        // A split run sets its start once all parts have ended this step, so nothing slow may follow.
        stage.boxes.await_devices(stage, &fleet).await;
        Ok(())
    })?;
    let start = start.learn(deadline)?;
    std::thread::sleep(start.saturating_duration_since(Instant::now() + WATCH_AHEAD));
    for (_, process) in stage.processes() {
        process.reset_usage();
    }
    stage.recorder.begin_play(if stage.alone { Instant::now() } else { start });
    stage.recorder.note(&Entry::Begin { workload: plan.workload.to_json(), part: stage.part });
    stage.begin_play();
    std::thread::sleep(start.saturating_duration_since(Instant::now()));
    fleet.cue_all(Cue::Play);
    eprintln!("playing for {} s", plan.workload.duration_s);
    Ok(fleet)
}

/// Takes up a part that died: its devices crashed with it, and missed whatever was due meanwhile.
fn resume(
    stage: &Arc<Stage>,
    past: &Past,
    moments: &mut &[Moment],
    faults: &mut Faults,
    writes: &mut Writes,
) -> Result<Fleet> {
    let (plan, now) = (&stage.plan, stage.recorder.now());
    eprintln!("resuming at {:.1} s, after dying at about {:.1} s", now.as_secs_f64(), past.alive.as_secs_f64());
    stage.recorder.note(&Entry::Resumed);
    stage.begin_play();
    let (done, rest) = moments.split_at(moments.partition_point(|moment| moment.at <= past.alive));
    *moments = rest;
    let mut conditions = Condition::at_start(plan);
    faults.replaying = true;
    for moment in done {
        while writes.next_at().is_some_and(|at| at < moment.at) {
            writes.draw();
        }
        match moment.action {
            Action::Device(device, action) => {
                conditions[device].apply(action);
                writes.apply(moment.at, device, action);
            }
            Action::Rate(space, per_s) => writes.set_rate(moment.at, space, per_s),
            Action::Node(action) => faults.apply(action)?,
            Action::Uplink(site, action) => stage.strike_uplink(site, action),
            Action::Box(site, action) => stage.boxes.account_for(site, action),
            Action::Backlog(_) => {}
        }
    }
    faults.replaying = false;
    faults.bring_all_in_line()?;
    stage.boxes.bring_all_in_line()?;
    writes.skip_before(now);
    for condition in &mut conditions {
        condition.apply(DeviceAction::Crash);
    }
    let fleet = Fleet::spawn(stage, &conditions)?;
    fleet.cue_all(Cue::Play);
    fleet.cue_all(Cue::Act(DeviceAction::Restart));
    Ok(fleet)
}

/// Hands out the moments and the writes, each at its time. Nodes and boxes are struck from another thread, since that can be slow.
fn conduct(
    stage: &Arc<Stage>,
    fleet: &Fleet,
    moments: &[Moment],
    mut faults: Faults,
    writes: &mut Writes,
) -> Result<Faults> {
    let (recorder, end) = (&stage.recorder, stage.plan.duration());
    let (strike, strikes) = mpsc::channel();
    let striker = std::thread::spawn({
        let stage = stage.clone();
        move || {
            for action in strikes {
                match action {
                    Action::Node(action) => faults.apply(action)?,
                    Action::Box(site, action) => stage.boxes.strike(&stage, site, action)?,
                    _ => {}
                }
            }
            anyhow::Ok(faults)
        }
    });
    let mut moments = moments.iter().peekable();
    let mut noted = BTreeSet::new();
    loop {
        let write_at = writes.next_at().filter(|&at| at < end);
        let at = write_at.into_iter().chain(moments.peek().map(|moment| moment.at)).min().unwrap_or(end);
        if let Ok(job) = fleet.returned.recv_timeout(at.saturating_sub(recorder.now())) {
            fleet.write(writes.retry(job));
        } else if let Some(moment) = moments.next_if(|moment| moment.at == at) {
            match moment.action {
                Action::Device(device, action) => {
                    writes.apply(at, device, action);
                    fleet.cue(device, Cue::Act(action));
                    let what = format!("{} {action}", stage.plan.group_of(device).name);
                    if stage.part.index == 0 && noted.insert((at.as_secs(), what.clone())) {
                        recorder.note(&Entry::Fault { at, what: format!("devices {what}") });
                    }
                }
                Action::Rate(space, per_s) => writes.set_rate(at, space, per_s),
                Action::Node(_) | Action::Box(..) if strike.send(moment.action.clone()).is_err() => break,
                Action::Node(_) | Action::Box(..) => {}
                Action::Uplink(site, action) => {
                    stage.strike_uplink(site, action);
                    if stage.sites.get(site).is_some() {
                        let what = format!("uplink of {} {action}", stage.plan.sites[site].name);
                        recorder.note(&Entry::Fault { at, what });
                    }
                }
                Action::Backlog(device) => fleet.write(writes.backlog(at, device)),
            }
        } else if write_at.is_some() {
            fleet.write(writes.draw());
        } else {
            break;
        }
    }
    fleet.cue_all(Cue::PlayEnded);
    drop(strike);
    eprintln!("play is over; writers that were short of processor time now make the writes that they owe");
    // Once every device has been through its queue and given nothing back, all writes have been made.
    loop {
        for real in &fleet.real {
            drop(real.space());
        }
        let returned: Vec<_> = fleet.returned.try_iter().collect();
        if returned.is_empty() {
            break;
        }
        for job in returned {
            fleet.write(writes.retry(job));
        }
    }
    eprintln!("making those writes: {:.1} s", recorder.now().saturating_sub(end).as_secs_f64());
    let Ok(faults) = striker.join() else { bail!("striking a node panicked") };
    faults.context("cannot strike a node or a box")
}

/// Reads this part's real devices, and the owners of the spaces that fall to it.
fn read_replicas(stage: &Stage, real: &[Real], writes: &Writes, audit: Audit) {
    let plan = &stage.plan;
    let devices: Vec<_> =
        real.iter().filter_map(|real| Some((real.index, real.space()?, writes.types_of(real.index)))).collect();
    let map = stage.cluster.map_in_force();
    let spaces = (0..plan.spaces.len()).filter(|&space| stage.part.has(space));
    let shares = spaces.flat_map(|space| {
        let step = if plan.spaces[space].is_large() { 1 } else { plan.types.len() };
        (0..plan.types.len()).step_by(step).map(move |first| (space, first..first + step))
    });
    let readings = shares.flat_map(|(space, kinds)| {
        map.owners(&plan.spaces[space].id).map(|node| Some((map.node(node)?, space, kinds.clone())))
    });
    let readings = std::sync::Mutex::new(readings.flatten());
    std::thread::scope(|scope| {
        for _ in 0..NODES_READ_AT_ONCE {
            scope.spawn(|| {
                for (node, space, kinds) in std::iter::from_fn(|| readings.lock().ok()?.next()) {
                    if let Err(error) = stage.runtime.block_on(audit.node(node, space, kinds)) {
                        stage.fail(format!(
                            "cannot read {} from node {}: {error:#}",
                            plan.spaces[space].name, node.index
                        ));
                    }
                }
            });
        }
        devices.into_par_iter().for_each(|(device, space, types)| {
            if let Err(error) = audit.device(device, &space, types) {
                stage.fail(format!("cannot read {}: {error:#}", plan.device_name(device)));
            }
        });
    });
}

fn stop_devices(stage: &Stage, real: Vec<Real>) {
    let plan = &stage.plan;
    let closing: Vec<_> = real.into_iter().filter_map(|real| Some((real.index, real.close()?))).collect();
    for (device, thread) in closing {
        if thread.join().is_err() {
            stage.fail(format!("{} panicked", plan.device_name(device)));
        }
    }
}

/// Keeps this part's nodes up until no node has had a device for a while.
fn linger(stage: &Stage) {
    const IDLE_POLLS: usize = 5;
    eprintln!("keeping the nodes up for the other parts");
    let (began, mut idle) = (Instant::now(), 0);
    while idle < IDLE_POLLS && began.elapsed() < LINGER_LIMIT {
        let answers = stage.runtime.block_on(stage.cluster.all_spaces());
        // A node that runs and does not answer may be swamped.
        let is_mute = |node: usize| !answers.contains_key(&(node as NodeIndex));
        let is_swamped = stage.cluster.processes().any(|(node, process)| process.is_running() && is_mute(node));
        let has_devices = answers.values().flat_map(|spaces| spaces.values()).any(|it| it.serving && it.devices > 0);
        idle = if is_swamped || has_devices { 0 } else { idle + 1 };
        std::thread::sleep(Duration::from_secs(1));
    }
}
