//! A real device: the shipped library on a thread that takes its cues, makes its writes and records its claims.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use anyhow::Result;
use bytes::Bytes;
use foldhash::HashMap;
use instep_device::{Content, Device, Error, Event, Observer, Options, Space, SyncId, Write, Written};
use instep_model::{ChangeId, Kind, TreeId};
use tokio::sync::watch;

use super::reads::{self, Claim};
use super::station::{Cue, Duties, Station};
use super::writes::Job;
use crate::plan::workload::TypeSet;
use crate::plan::{Rng, Stream};
use crate::record::{Broken, Entry, Mark, Time, Wrote};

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

/// The run's hold on a real device.
pub struct Real {
    pub index: usize,
    pub in_step: watch::Receiver<bool>,
    commands: mpsc::Sender<Command>,
    thread: JoinHandle<()>,
}

impl Real {
    /// Starts the device's thread. Writes that it cannot make go to `returned`.
    pub fn spawn(station: Station, returned: mpsc::Sender<Job>) -> Result<Self> {
        let (commands, inbox) = mpsc::channel();
        let (index, in_step, stage) = (station.device.index, station.watch(), station.stage.clone());
        let actor = Actor {
            folder: stage.device_folder(index),
            // A part that is started again must not write the same bytes once more.
            rng: stage.plan.rng(Stream::Payloads, stage.recorder.now().as_secs() << 32 | index as u64),
            station,
            commands: commands.clone(),
            returned,
            open: None,
            life: 0,
            epoch: Arc::default(),
            sync: None,
            proven: None,
            forgetful: false,
            unsaved: HashMap::default(),
            due: Vec::new(),
            probes: Vec::new(),
        };
        let thread = std::thread::Builder::new().name(format!("fleet-{index}")).spawn(move || actor.run(&inbox))?;
        Ok(Self { index, in_step, commands, thread })
    }

    // A device that has failed is on record as such, and takes no more commands.
    fn send(&self, command: Command) {
        let _ = self.commands.send(command);
    }

    pub fn cue(&self, cue: Cue) {
        self.send(Command::Cue(cue));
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
    pub fn close(self) -> JoinHandle<()> {
        self.send(Command::Close);
        self.thread
    }
}

struct Actor {
    station: Station,
    folder: PathBuf,
    rng: Rng,
    commands: mpsc::Sender<Command>,
    returned: mpsc::Sender<Job>,
    open: Option<(Device, Space)>,
    /// How often it has been opened.
    life: u64,
    /// Moves on before anything that takes content away, which ends the probes under way.
    epoch: Arc<AtomicU64>,
    /// The sync that it is waiting for, and when that began.
    sync: Option<(SyncId, Time)>,
    /// Its last claim to be in step, which has to survive a crash.
    proven: Option<Claim>,
    /// Whether it must lose its cursors before it next connects.
    forgetful: bool,
    unsaved: HashMap<ChangeId, (Job, TreeId)>,
    /// Writes that it has yet to make, being busy or dead.
    due: Vec<Job>,
    probes: Vec<JoinHandle<()>>,
}

impl Actor {
    fn run(mut self, inbox: &mpsc::Receiver<Command>) {
        if let Err(error) = self.serve(inbox) {
            let (stage, index) = (&self.station.stage, self.station.device.index);
            stage.fail(format!("{} failed: {error:#}", stage.plan.device_name(index)));
        }
    }

    fn serve(&mut self, inbox: &mpsc::Receiver<Command>) -> Result<()> {
        if self.station.starts_early() {
            self.perform(Duties { start: true, sync: Some(Time::ZERO), ..Duties::default() })?;
        }
        loop {
            let waiting = inbox.try_recv().ok();
            // Writes gather for as long as more of them, or news of saves, are already waiting.
            let gathers = matches!(waiting, Some(Command::Write(_) | Command::Heard(_, _, Event::Saved { .. })));
            if !gathers || self.due.len() >= LONGEST_BATCH {
                self.write_due();
            }
            match waiting.map_or_else(|| inbox.recv(), Ok)? {
                Command::Cue(cue) => {
                    let duties = self.station.take(cue);
                    self.perform(duties)?;
                }
                Command::Write(job) => self.due.push(job),
                Command::Heard(life, at, event) => self.hear(life, at, event),
                Command::Lend(lend) => drop(self.open.as_ref().map(|(_, space)| lend.send(space.clone()))),
                Command::Close => break,
            }
        }
        for probe in self.probes.drain(..) {
            anyhow::ensure!(probe.join().is_ok(), "a probe panicked");
        }
        Ok(self.open.take().map_or(Ok(()), |(device, _)| device.close())?)
    }

    fn perform(&mut self, duties: Duties) -> Result<()> {
        let types = self.station.types();
        if duties.die || duties.select {
            self.epoch.fetch_add(1, SeqCst);
            self.proven.iter_mut().for_each(|claim| claim.content = claim.content.and(types));
        }
        if let Some((device, _)) = self.open.take_if(|_| duties.die) {
            device.abort();
        }
        if !self.station.condition.is_online() {
            self.sync = None;
        }
        self.forgetful |= duties.forget;
        if duties.start {
            self.start()?;
        }
        if let Some((device, space)) = &self.open {
            if duties.select {
                space.select(self.station.stage.plan.selection(types))?;
            }
            // A connected device would have new cursors at once, so it loses them while it is away.
            if !self.station.condition.is_online() && std::mem::take(&mut self.forgetful) {
                device.forget_cursors()?;
            }
        }
        self.station.relink();
        if let Some((device, space)) = &self.open {
            if duties.wake {
                device.wake();
            }
            if let Some(began) = duties.sync {
                self.sync = Some((space.start_sync()?, began));
            }
        }
        Ok(())
    }

    fn start(&mut self) -> Result<()> {
        let (stage, plan) = (self.station.stage.clone(), self.station.device);
        if !self.folder.exists() {
            Device::init_with(&self.folder, &stage.cluster.map_in_force(), &stage.plan.device_key(plan.index))?;
        }
        if std::mem::take(&mut self.forgetful) {
            let device = Device::open_with(&self.folder, Options { offline: true, ..Options::default() })?;
            device.forget_cursors()?;
            device.close()?;
        }
        self.life += 1;
        let (changed, to_read) = mpsc::channel();
        let options = Options {
            dialer: Some(self.station.dialer()),
            runtime: Some(stage.runtime.clone()),
            observer: Some(self.observer(changed)),
            ..Options::default()
        };
        let device = Device::open_with(&self.folder, options)?;
        let space = device.join(stage.plan.spaces[plan.space].id, stage.plan.selection(self.station.types()))?;
        let reader = reads::Reader { stage, device: plan, space: space.clone() };
        if let Some(claim) = self.proven {
            let (reader, epoch) = (reader.clone(), self.epoch.clone());
            self.probes.push(reader.probe(claim, epoch));
        }
        std::thread::Builder::new().name("fleet-watch".into()).spawn(move || reader.watch(&to_read))?;
        self.open = Some((device, space));
        Ok(())
    }

    fn observer(&self, changed: mpsc::Sender<(usize, Vec<TreeId>)>) -> Observer {
        let (stage, plan, life, commands) =
            (self.station.stage.clone(), self.station.device, self.life, self.commands.clone());
        // Sends fail only once the device is being closed.
        Arc::new(move |_, event| match event {
            Event::Changed { ty, objects } if stage.is_playing() => {
                let space = &stage.plan.spaces[plan.space];
                let watched: Vec<_> = objects.iter().copied().filter(|tree| space.watches(tree.prefix())).collect();
                if let Some(kind) = stage.plan.kind_of(ty).filter(|_| !watched.is_empty()) {
                    let _ = changed.send((kind, watched));
                }
            }
            Event::Refused { change, reason, .. } => {
                let name = stage.plan.device_name(plan.index);
                stage
                    .recorder
                    .violation(Broken::WriteFailed, format!("change {change} of {name} was refused: {reason}"));
            }
            Event::Saved { .. } | Event::SelectedSynced { .. } | Event::Synced { .. } => {
                let _ = commands.send(Command::Heard(life, stage.recorder.now(), event.clone()));
            }
            _ => {}
        })
    }

    fn hear(&mut self, life: u64, at: Time, event: Event) {
        let stage = self.station.stage.clone();
        let (id, in_step) = match event {
            Event::SelectedSynced { sync } => (sync, false),
            Event::Synced { sync } => (sync, true),
            Event::Saved { change, .. } => {
                stage.recorder.note(&Entry::Saved { change: change.into(), at });
                if let Some((job, tree)) = self.unsaved.remove(&change) {
                    stage.trails[self.station.device.space].saved(at, &job, tree);
                }
                return;
            }
            _ => return,
        };
        let (Some((_, space)), Some((_, as_of))) =
            (&self.open, self.sync.filter(|sync| sync.0 == id && life == self.life))
        else {
            return;
        };
        self.station.claim(at, in_step);
        if stage.is_playing() {
            let content = self.station.types();
            let types = if in_step { TypeSet::ALL.without(content) } else { content };
            let claim = Claim { as_of, since: self.station.behind_since, types, content, latest_only: false };
            let reader = reads::Reader { stage, device: self.station.device, space: space.clone() };
            self.probes.push(reader.probe(claim, self.epoch.clone()));
            if in_step {
                self.proven = Some(Claim { types: TypeSet::ALL, latest_only: true, ..claim });
            }
        }
    }

    fn write_due(&mut self) {
        let Some(space) = self.open.as_ref().map(|(_, space)| space.clone()) else { return };
        let stage = self.station.stage.clone();
        let draw = |job: Job| (job, stage.plan.payload(job.kind, &mut self.rng));
        let due: Vec<_> = self.due.drain(..).map(draw).collect();
        let write = |(job, (kind, bytes)): &(Job, (Kind, Bytes))| match job.tree {
            Some(tree) => Write::change(tree, Content::new(*kind, bytes.clone())),
            None => Write::create(stage.plan.types[job.kind].clone(), Content::new(*kind, bytes.clone())),
        };
        // A batch is all or nothing, so after a failure each write gets its own answer.
        if due.len() >= SHORTEST_BATCH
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
        let recorder = &self.station.stage.recorder;
        self.unsaved.insert(written.change, (*job, written.id));
        recorder.note(&Entry::Wrote(Wrote {
            device: job.device,
            kind: job.kind,
            tree: written.id,
            change: written.change,
            parents: Mark::all(&written.parents),
            payload: Mark::of(payload),
            bytes: payload.len() as u64,
            planned: Some(job.planned),
            made: recorder.now(),
            online: job.online,
        }));
        self.station.stage.blocks.add(job.kind, payload, recorder);
    }
}
