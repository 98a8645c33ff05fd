//! A real device: the shipped library on a thread that takes its cues, makes its writes and records its claims.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use foldhash::HashMap;
use instep_device::{Content, Device, Error, Event, Observer, Options, Space, SyncId, Write, Written};
use instep_model::{ChangeId, Kind, TreeId};
use tokio::sync::watch;

use super::Stage;
use super::progress::{LOOK_EVERY, Progress};
use super::reads::{self, Claim};
use super::station::{Cue, Duties, Station};
use super::writes::Job;
use crate::cores::Priority;
use crate::plan::Rng;
use crate::plan::workload::TypeSet;
use crate::record::{Broken, Entry, Time};

/// A device that is this many writes behind makes them as one batch, as an app would.
const SHORTEST_BATCH: usize = 16;
const LONGEST_BATCH: usize = 1_024;

enum Command {
    Cue(Cue),
    Write(Job),
    /// An event from the given life of the device, and when it came.
    Heard(u64, Time, Event),
    Lend(mpsc::Sender<Space>),
    Close,
}

/// Takes commands to a device, each with the slot of the space that it is about.
type Commands = mpsc::Sender<(usize, Command)>;
/// Takes the watched trees that have changed in a space, with their type.
type Changed = mpsc::Sender<(usize, Vec<TreeId>)>;

/// The run's hold on a real device in one space. That of its first space stands for the device itself.
pub struct Real {
    pub index: usize,
    pub in_step: watch::Receiver<bool>,
    slot: usize,
    commands: Commands,
    thread: Option<JoinHandle<()>>,
}

impl Real {
    /// Starts the thread of a device, which has a station for each space. Writes that it cannot make go to `returned`.
    pub fn spawn(stations: Vec<Station>, returned: mpsc::Sender<Job>) -> Result<Vec<Self>> {
        let (commands, inbox) = mpsc::channel();
        let (stage, index) = (stations[0].stage.clone(), stations[0].device.index);
        let hold = |station: &Station| Self {
            index: station.device.index,
            in_step: station.watch(),
            slot: station.device.slot,
            commands: commands.clone(),
            thread: None,
        };
        let mut holds: Vec<_> = stations.iter().map(hold).collect();
        let member = |station: Station| Member {
            rng: stage.payload_rng(station.device.index),
            station,
            returned: returned.clone(),
            space: None,
            epoch: Arc::default(),
            is_over: Arc::default(),
            sync: None,
            proven: None,
            unsaved: HashMap::default(),
            due: Vec::new(),
            probes: Vec::new(),
        };
        let members = stations.into_iter().map(member).collect();
        let actor = Actor { stage, index, members, commands, open: None, life: 0, forgetful: false };
        let thread = std::thread::Builder::new().name(format!("fleet-{index}")).spawn(move || actor.run(&inbox))?;
        holds[0].thread = Some(thread);
        Ok(holds)
    }

    // A device that has failed is on record as such, and takes no more commands.
    fn send(&self, command: Command) {
        let _ = self.commands.send((self.slot, command));
    }

    /// All of a device's spaces get the same cues, so it takes those of the first for all.
    pub fn cue(&self, cue: Cue) {
        if self.slot == 0 {
            self.send(Command::Cue(cue));
        }
    }

    pub fn write(&self, job: Job) {
        self.send(Command::Write(job));
    }

    /// The device's space, once it has taken all cues so far; `None` if it is not running.
    pub fn space(&self) -> Option<Space> {
        let (lend, lent) = mpsc::channel();
        self.send(Command::Lend(lend));
        lent.recv().ok()
    }

    /// Asks the device to stop, and returns the thread to wait for.
    pub fn close(self) -> Option<JoinHandle<()>> {
        self.send(Command::Close);
        self.thread
    }
}

struct Actor {
    stage: Arc<Stage>,
    /// That of its first space.
    index: usize,
    members: Vec<Member>,
    commands: Commands,
    open: Option<Device>,
    /// How often it has been opened.
    life: u64,
    /// Whether it must lose its cursors before it next connects.
    forgetful: bool,
}

/// The device in one of its spaces.
struct Member {
    station: Station,
    rng: Rng,
    returned: mpsc::Sender<Job>,
    /// While the device is open.
    space: Option<Space>,
    /// Moves on before anything that takes content away, which ends the probes under way.
    epoch: Arc<AtomicU64>,
    /// Set once the run is over, which ends the app's fetches.
    is_over: Arc<AtomicBool>,
    /// The sync that it is waiting for.
    sync: Option<AwaitedSync>,
    /// Its last claim to be in step, which has to survive a crash.
    proven: Option<Claim>,
    unsaved: HashMap<ChangeId, (Job, Written)>,
    /// Writes that it has yet to make, being busy or dead.
    due: Vec<Job>,
    probes: Vec<JoinHandle<()>>,
}

struct AwaitedSync {
    id: SyncId,
    began: Time,
    phase: Phase,
}

enum Phase {
    /// The device is in step when the sync ends.
    Plain,
    /// The sync waits for a backlog too, so the device may be in step sooner.
    BesideBacklog(Progress),
    /// The device is in step, and only its backlog is left.
    BacklogAlone,
}

impl Actor {
    fn run(mut self, inbox: &mpsc::Receiver<(usize, Command)>) {
        super::activity::mark_threads_of(self.index);
        // On a full machine all threads get equal shares, and one of a hundred is far too little for a large space.
        let plan = &self.stage.plan;
        if plan.spaces[plan.devices[self.index].space].is_large() && !self.stage.has_nodes() {
            Priority::First.take();
        }
        if let Err(error) = self.serve(inbox) {
            self.stage.fail(format!("{} failed: {error:#}", self.stage.plan.device_name(self.index)));
        }
    }

    fn serve(&mut self, inbox: &mpsc::Receiver<(usize, Command)>) -> Result<()> {
        if self.members[0].station.starts_early() {
            self.perform(Duties { start: true, sync: Some(Time::ZERO), ..Duties::default() })?;
        }
        let mut look_at = Instant::now();
        loop {
            let waiting = inbox.try_recv().ok();
            // Writes gather for as long as more of them, or news of saves, are already waiting.
            let gathers = matches!(waiting, Some((_, Command::Write(_) | Command::Heard(_, _, Event::Saved { .. }))));
            for member in self.members.iter_mut().filter(|member| !gathers || member.due.len() >= LONGEST_BATCH) {
                member.write_due();
            }
            // Only a device's first space has a backlog.
            let is_looking = self.members[0].progress().is_some();
            let (slot, command) = match waiting {
                Some(command) => command,
                None if !is_looking => inbox.recv()?,
                None if Instant::now() >= look_at => {
                    self.members[0].look_at_progress()?;
                    look_at = Instant::now() + LOOK_EVERY;
                    continue;
                }
                None => match inbox.recv_timeout(look_at.saturating_duration_since(Instant::now())) {
                    Err(mpsc::RecvTimeoutError::Timeout) => continue,
                    command => command?,
                },
            };
            match command {
                Command::Cue(cue) => {
                    // The stations are all in one condition, so the duties of the first hold for the others.
                    let duties: Vec<_> = self.members.iter_mut().map(|member| member.station.take(cue)).collect();
                    self.perform(duties[0])?;
                }
                Command::Write(job) => self.members[slot].due.push(job),
                Command::Heard(life, at, event) => self.members[slot].hear(at, event, life == self.life),
                Command::Lend(lend) => drop(self.members[slot].space.clone().map(|space| lend.send(space))),
                Command::Close => break,
            }
        }
        for member in &mut self.members {
            member.is_over.store(true, SeqCst);
            for probe in member.probes.drain(..) {
                anyhow::ensure!(probe.join().is_ok(), "a probe panicked");
            }
        }
        Ok(self.open.take().map_or(Ok(()), |device| device.close())?)
    }

    fn perform(&mut self, duties: Duties) -> Result<()> {
        let condition = self.members[0].station.condition;
        for member in &mut self.members {
            member.prepare_for(duties);
        }
        if let Some(device) = self.open.take_if(|_| duties.die) {
            device.abort();
        }
        self.forgetful |= duties.forget;
        if duties.start {
            self.start()?;
        }
        if let Some(device) = self.open.as_ref().filter(|_| duties.select) {
            self.members.iter().try_for_each(|member| member.join(device).map(drop))?;
        }
        // A connected device would have new cursors at once, so it loses them while it is away.
        if let Some(device) = &self.open
            && !condition.is_online()
            && std::mem::take(&mut self.forgetful)
        {
            device.forget_cursors()?;
        }
        for member in &mut self.members {
            member.station.relink();
        }
        if let Some(device) = self.open.as_ref().filter(|_| duties.wake) {
            device.wake();
        }
        let Some(began) = duties.sync else { return Ok(()) };
        self.members.iter_mut().try_for_each(|member| member.start_sync(began, duties.is_back))
    }

    fn start(&mut self) -> Result<()> {
        let stage = self.stage.clone();
        let folder = stage.device_folder(self.index);
        if !folder.exists() {
            Device::init_with(&folder, &stage.cluster.map_in_force(), &stage.plan.device_key(self.index))?;
        }
        if std::mem::take(&mut self.forgetful) {
            let device = Device::open_with(&folder, Options { offline: true, ..Options::default() })?;
            device.forget_cursors()?;
            device.close()?;
        }
        self.life += 1;
        let (changed, to_read): (_, Vec<_>) = self.members.iter().map(|_| mpsc::channel()).unzip();
        let options = Options {
            dialer: Some(self.members[0].station.dialer()),
            runtime: Some(stage.runtime.clone()),
            observer: Some(self.observer(changed)),
            ..Options::default()
        };
        let device = Device::open_with(&folder, options)?;
        for (member, to_read) in self.members.iter_mut().zip(to_read) {
            let space = member.join(&device)?;
            member.forget_settled_writes(&space);
            let reader = member.reader(&space);
            if let Some(claim) = member.proven {
                member.probes.push(reader.clone().probe(claim, member.epoch.clone()));
            }
            std::thread::Builder::new().name("fleet-watch".into()).spawn(move || reader.watch(&to_read))?;
            member.space = Some(space);
        }
        self.open = Some(device);
        Ok(())
    }

    fn observer(&self, changed: Vec<Changed>) -> Observer {
        let (stage, life, commands) = (self.stage.clone(), self.life, self.commands.clone());
        let plans: Vec<_> = self.members.iter().map(|member| member.station.device).collect();
        // Sends fail only once the device is being closed.
        Arc::new(move |id, event| {
            let Some(plan) = plans.iter().find(|plan| stage.plan.spaces[plan.space].id == id) else { return };
            match event {
                Event::Changed { ty, objects } if stage.is_playing() => {
                    let space = &stage.plan.spaces[plan.space];
                    let watched: Vec<_> = objects.iter().copied().filter(|tree| space.watches(tree.prefix())).collect();
                    if let Some(kind) = stage.plan.kind_of(ty).filter(|_| !watched.is_empty()) {
                        let _ = changed[plan.slot].send((kind, watched));
                    }
                }
                Event::Refused { change, reason, .. } => {
                    let name = stage.plan.device_name(plan.index);
                    stage
                        .recorder
                        .violation(Broken::WriteFailed, format!("change {change} of {name} was refused: {reason}"));
                }
                Event::Saved { .. } | Event::SelectedSynced { .. } | Event::Synced { .. } => {
                    let _ = commands.send((plan.slot, Command::Heard(life, stage.recorder.now(), event.clone())));
                }
                _ => {}
            }
        })
    }
}

impl Member {
    fn reader(&self, space: &Space) -> reads::Reader {
        reads::Reader { stage: self.station.stage.clone(), device: self.station.device, space: space.clone() }
    }

    /// Joins its space, or changes the selection, as the station says.
    fn join(&self, device: &Device) -> Result<Space> {
        let (plan, own, types) = (&self.station.stage.plan, self.station.device, self.station.types());
        let on_demand = Vec::from_iter(plan.on_demand(own.index, types).map(ToString::to_string));
        Ok(device.join_with_on_demand(plan.spaces[own.space].id, plan.selection(types), &on_demand)?)
    }

    /// A crash can swallow the news of a save, or the write itself. No [`Progress`] may wait for either.
    fn forget_settled_writes(&mut self, space: &Space) {
        if self.station.stage.plan.backlog_of(self.station.device.index).is_some() {
            self.unsaved.retain(|change, (_, written)| {
                let history = space.history(written.id, None, usize::MAX);
                history.is_ok_and(|history| history.items.iter().any(|it| it.id == *change && !it.saved))
            });
        }
    }

    /// Gives up the claims and waits that `duties` will undo.
    fn prepare_for(&mut self, duties: Duties) {
        if duties.die || duties.select {
            self.epoch.fetch_add(1, SeqCst);
            if let Some(claim) = &mut self.proven {
                claim.content = claim.content.and(self.station.types());
            }
        }
        if duties.die {
            self.space = None;
        }
        if !self.station.condition.is_online() {
            self.sync = None;
        }
    }

    fn start_sync(&mut self, began: Time, is_back: bool) -> Result<()> {
        let Some(space) = &self.space else { return Ok(()) };
        let (stage, device) = (&self.station.stage, self.station.device);
        let phase = if self.unsaved.values().any(|(job, _)| job.is_backlog()) {
            let others = self.unsaved.iter().filter(|(_, (job, _))| !job.is_backlog()).map(|(change, _)| *change);
            let round_trip = 2 * stage.plan.whole_shape(device.index, self.station.condition.place).one_way;
            Phase::BesideBacklog(Progress::new(began, round_trip, others.collect()))
        } else {
            Phase::Plain
        };
        self.sync = Some(AwaitedSync { id: space.start_sync()?, began, phase });
        if let Some(name) = stage.plan.group_of(device.index).fetches.as_ref().filter(|_| is_back)
            && let Some((tree, change)) = stage.chronicle(device.space)?.latest(stage.plan.workload.kind(name)?)
        {
            self.probes.push(self.reader(space).fetch(tree, change, began, self.is_over.clone())?);
        }
        Ok(())
    }

    /// Takes in an event, which may be of an earlier life.
    fn hear(&mut self, at: Time, event: Event, is_of_this_life: bool) {
        let stage = self.station.stage.clone();
        let (id, in_step) = match event {
            Event::SelectedSynced { sync } => (sync, false),
            Event::Synced { sync } => (sync, true),
            Event::Saved { change, .. } => {
                stage.recorder.note(&Entry::Saved { change: change.into(), at });
                if let Some(progress) = self.progress() {
                    progress.note_saved(&change);
                }
                if let Some((job, written)) = self.unsaved.remove(&change) {
                    stage.saved(at, &job, written.id, written.change, &written.parents);
                }
                return;
            }
            _ => return,
        };
        let Some(sync) = self.sync.as_ref().filter(|sync| sync.id == id && is_of_this_life) else { return };
        let (as_of, content) = (sync.began, self.station.types());
        if !matches!(sync.phase, Phase::BacklogAlone) {
            self.station.claim(at, in_step);
            self.probe(as_of, if in_step { TypeSet::ALL.without(content) } else { content });
        }
        if in_step {
            self.sync = None;
            if stage.plan.backlog_of(self.station.device.index).is_some() {
                self.station.claim_backlog_saved(at);
            }
            self.proven = stage.is_playing().then(|| Claim { latest_only: true, ..self.claim(as_of, TypeSet::ALL) });
        }
    }

    fn claim(&self, as_of: Time, types: TypeSet) -> Claim {
        Claim { as_of, since: self.station.behind_since, types, content: self.station.types(), latest_only: false }
    }

    /// Tests the claim to have all of `types` that was saved before `as_of`.
    fn probe(&mut self, as_of: Time, types: TypeSet) {
        if let Some(space) = self.space.as_ref().filter(|_| self.station.stage.is_playing()) {
            self.probes.push(self.reader(space).probe(self.claim(as_of, types), self.epoch.clone()));
        }
    }

    fn progress(&mut self) -> Option<&mut Progress> {
        match &mut self.sync.as_mut()?.phase {
            Phase::BesideBacklog(progress) => Some(progress),
            Phase::Plain | Phase::BacklogAlone => None,
        }
    }

    /// Notices that the device is in step but for its backlog.
    fn look_at_progress(&mut self) -> Result<()> {
        let (Some(space), Some(sync)) = (&self.space, &mut self.sync) else { return Ok(()) };
        let Phase::BesideBacklog(progress) = &sync.phase else { return Ok(()) };
        let recorder = self.station.stage.recorder.clone();
        let read_at = recorder.now();
        if progress.has_saved() && progress.is_whole(&space.status()?, read_at) {
            sync.phase = Phase::BacklogAlone;
            let as_of = sync.began;
            self.station.claim(recorder.now(), true);
            self.probe(as_of, TypeSet::ALL);
        }
        Ok(())
    }

    fn write_due(&mut self) {
        let Some(space) = self.space.clone().filter(|_| !self.due.is_empty()) else { return };
        let stage = self.station.stage.clone();
        let draw = |job: Job| (job, stage.plan.payload(job.kind, &mut self.rng));
        let due: Vec<_> = self.due.drain(..).map(draw).collect();
        let write = |(job, (kind, bytes)): &(Job, (Kind, Bytes))| match job.tree {
            Some(tree) => Write::change(tree, Content::new(*kind, bytes.clone())),
            None => Write::create(stage.plan.types[job.kind].clone(), Content::new(*kind, bytes.clone())),
        };
        // A batch is all or nothing, so after a failure each write gets its own answer, and a backlog would hold up the rest.
        if due.len() >= SHORTEST_BATCH
            && !due.iter().any(|(job, _)| job.is_backlog())
            && let Ok(all) = space.batch(due.iter().map(write))
        {
            for ((job, (_, bytes)), written) in due.iter().zip(all) {
                self.record(job, bytes, &written);
                stage.recorder.note(&Entry::Durable { change: written.change.into() });
            }
            return;
        }
        let device = self.station.device.index;
        for one @ (job, (_, bytes)) in &due {
            let recorder = stage.recorder.clone();
            let submitted = space.submit(write(one), move |durable| match durable {
                Ok(written) => recorder.note(&Entry::Durable { change: written.change.into() }),
                Err(Error::Closed) => {}
                Err(error) => {
                    recorder.violation(Broken::WriteFailed, format!("device {device} could not fsync: {error}"))
                }
            });
            match submitted {
                Ok(written) => self.record(job, bytes, &written),
                Err(Error::NotHeld(_) | Error::NotFound(_)) if job.tree.is_some() => drop(self.returned.send(*job)),
                Err(Error::TypeNotSelected(_)) if !self.station.types().has(job.kind) => drop(self.returned.send(*job)),
                Err(error) => {
                    let name = stage.plan.device_name(device);
                    stage.recorder.violation(Broken::WriteFailed, format!("{name} could not write: {error}"));
                }
            }
        }
    }

    fn record(&mut self, job: &Job, payload: &[u8], written: &Written) {
        self.station.stage.wrote(job, written.id, written.change, &written.parents, payload);
        self.unsaved.insert(written.change, (*job, written.clone()));
    }
}
