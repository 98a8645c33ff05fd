//! A light device: its own key, link and connections, and the real protocol, but no store.
//!
//! It asks for what a real device would, and reads it all. It looks inside a batch only as far as it must to know what
//! else a real device would go on to fetch.

mod connections;
mod gauge;
mod holdings;
mod lines;
mod outbox;
mod pending;
mod route;
mod uploads;
mod visits;
mod wire;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use instep_model::TypeName;
use instep_net::{Client, Endpoint};
use instep_wire::limits::DEFAULT_BEAT;
use instep_wire::{Channel, Cursor, End, Goal, Opening, Seal, Signing, ToDevice, ToNode};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use self::connections::{Connections, next_channel, request_base};
use self::gauge::Gauge;
use self::holdings::{Frame, Holdings};
use self::lines::{Leeway, Lines, News, Owed};
use self::outbox::{Outbox, Queue};
use self::visits::{AtOwner, Visits};
use super::downloads::until;
use super::station::{Cue, Duties, Station};
use super::writes::Job;
use crate::plan::workload::Start;
use crate::record::{Entry, Phase, Time};

/// An owner says each second that a stream waits for its turn.
const GATED_FOR: Duration = Duration::from_secs(3);

enum Command {
    Cue(Cue),
    Write(Job),
}

/// The run's hold on a light device in one space. Dropping it stops that.
pub struct Light {
    pub index: usize,
    pub in_step: watch::Receiver<bool>,
    undecided: Arc<AtomicU64>,
    is_at_box: Arc<AtomicBool>,
    commands: mpsc::UnboundedSender<Command>,
}

impl Light {
    /// Starts a device, which has a station for each of its spaces.
    pub fn spawn(stations: Vec<Station>, runtime: &Handle) -> Result<Vec<Self>> {
        let stage = stations[0].stage.clone();
        let key = stage.plan.device_key(stations[0].device.index);
        let endpoint = Endpoint::new(&key);
        let mut client = Client::new(key, stage.cluster.map_in_force());
        client.dialer = stations[0].dialer();
        // Its timers belong to the runtime that will run it.
        let _in_runtime = runtime.enter();
        let gauge = Gauge::new(stations[0].link(), stage.plan.keeps_own_link(stations[0].device.index));
        let connections = Arc::new(Connections::new(client, endpoint, gauge));
        let spawn = |station: Station| {
            let (commands, inbox) = mpsc::unbounded_channel();
            let (index, in_step, undecided) = (station.device.index, station.watch(), Arc::default());
            let (stage, actor) = (stage.clone(), Actor::new(station, &connections, &undecided)?);
            let light = Self { index, in_step, undecided, is_at_box: actor.is_at_box.clone(), commands };
            runtime.spawn(async move {
                if let Err(error) = actor.run(inbox).await {
                    stage.fail(format!("{} failed: {error:#}", stage.plan.device_name(index)));
                }
            });
            Ok(light)
        };
        stations.into_iter().map(spawn).collect()
    }

    // A device that has failed is on record as such, and takes no more commands.
    fn send(&self, command: Command) {
        let _ = self.commands.send(command);
    }

    pub fn cue(&self, cue: Cue) {
        self.send(Command::Cue(cue));
    }

    pub fn write(&self, job: Job) {
        self.undecided.fetch_add(1, SeqCst);
        self.send(Command::Write(job));
    }

    /// Whether it has had a fresh beat from a box at which it still is.
    pub fn is_at_box(&self) -> bool {
        self.is_at_box.load(SeqCst)
    }

    /// The writes that it has been given, and has not seen decided.
    pub fn unsaved(&self) -> u64 {
        self.undecided.load(SeqCst)
    }
}

/// One subscription.
#[derive(Default)]
struct Stream {
    channel: Channel,
    started: bool,
    /// Whether a beat has covered the barrier that is awaited.
    has_round: bool,
    /// The same, with no selected content left behind.
    covered: bool,
    /// When an owner last said that it waits for its turn.
    gated_at: Option<Instant>,
}

struct Actor {
    station: Station,
    lines: Lines,
    visits: Visits,
    is_at_box: Arc<AtomicBool>,
    holdings: Holdings,
    outbox: Outbox,
    backlog: Outbox,
    /// The latest, which counts for as long as it is subscribed.
    stream: Stream,
    cursors: BTreeMap<TypeName, Cursor>,
    /// The goal of a round that is unfinished.
    goal: Option<Goal>,
    /// When the goal of a long round was taken.
    goal_at: Option<Time>,
    /// The last token used, and the one whose barrier it has to pass to be in step.
    token: u64,
    awaited: Option<u64>,
    /// How many of its own changes have to be saved for that.
    awaited_saves: u64,
    /// Whether it must lose its cursors before it next connects.
    forgetful: bool,
    catching_up: bool,
    is_in_last_round: bool,
    /// The phases of its wait that are left, each with the beginning of that.
    phases: Vec<(Phase, Time)>,
}

impl Actor {
    fn new(station: Station, connections: &Arc<Connections>, undecided: &Arc<AtomicU64>) -> Result<Self> {
        let (stage, device) = (&station.stage, station.device);
        let is_joining = stage.plan.group_of(device.index).start == Start::Empty;
        let chronicle = stage.chronicle(device.space)?.clone();
        Ok(Self {
            lines: Lines::new(connections.clone(), stage.plan.spaces[device.space].id),
            visits: Visits::new(connections.clone(), stage.plan.spaces[device.space].id),
            is_at_box: Arc::default(),
            holdings: Holdings::new(&stage.plan, chronicle, &device, is_joining, request_base(device.slot)),
            outbox: Outbox::new(Queue::Writes, &station, connections.clone(), undecided.clone()),
            backlog: Outbox::new(Queue::Backlog, &station, connections.clone(), undecided.clone()),
            stream: Stream { channel: device.slot as Channel, ..Stream::default() },
            cursors: BTreeMap::new(),
            goal: None,
            goal_at: None,
            token: 0,
            awaited: None,
            awaited_saves: 0,
            forgetful: false,
            catching_up: false,
            is_in_last_round: false,
            phases: Vec::new(),
            station,
        })
    }

    async fn run(mut self, mut commands: mpsc::UnboundedReceiver<Command>) -> Result<()> {
        if self.station.starts_early() {
            self.perform(Duties { start: true, sync: Some(Duration::ZERO), ..Duties::default() });
        }
        loop {
            let paused_until = self.holdings.downloads.paused_until.filter(|_| self.is_started());
            let awaits_answers = self.catching_up && paused_until.is_none();
            let owed = if self.stream.has_round { awaits_answers.then_some(Owed::Answers) } else { Some(Owed::Round) };
            let owed = owed.filter(|_| !self.is_gated());
            tokio::select! {
                biased;
                command = commands.recv() => match command {
                    None => return Ok(()),
                    Some(Command::Cue(cue)) => {
                        let duties = self.station.take(cue);
                        self.perform(duties);
                    }
                    Some(Command::Write(job)) if job.is_backlog() => self.backlog.write(job)?,
                    Some(Command::Write(job)) => self.outbox.write(job)?,
                },
                () = self.outbox.tend() => {}
                () = self.backlog.tend() => {}
                news = self.lines.news(owed) => match news {
                    News::Connected => self.subscribe(),
                    News::Message(message) => self.receive(message)?,
                },
                news = self.visits.news() => match news {
                    Some(News::Connected) => self.subscribe_at_box(),
                    Some(News::Message(message)) => self.receive_from_box(message)?,
                    None => {}
                },
                () = until(paused_until) => {}
            }
            self.advance()?;
        }
    }

    fn perform(&mut self, duties: Duties) {
        if duties.die {
            self.lines.close();
            self.visits.close();
        }
        if duties.die || duties.wake {
            self.outbox.reset();
            self.backlog.reset();
        }
        self.tell_selection();
        self.forgetful |= duties.forget;
        if !self.station.condition.is_online() && std::mem::take(&mut self.forgetful) {
            self.cursors = self.cursors.keys().map(|ty| (ty.clone(), Cursor::default())).collect();
            self.goal = None;
            // A stream that outlasted the absence would give it new cursors.
            self.lines.close();
            self.visits.end_stay();
            if self.station.condition.is_alive() {
                self.lines.wake();
            }
        }
        self.station.relink();
        self.catching_up = duties.sync.is_some() || (self.catching_up && self.station.condition.is_online());
        if duties.start || duties.wake {
            self.visits.wake();
            self.lines.wake();
        }
        if let Some(began) = duties.sync {
            self.phases = [Phase::FirstType, Phase::Content, Phase::Heads].map(|phase| (phase, began)).into();
            self.awaited_saves = self.outbox.written();
            self.is_in_last_round = false;
            self.ask_for_round();
        }
    }

    fn tell_selection(&mut self) {
        let (stage, types) = (&self.station.stage, self.station.types());
        if self.holdings.selected() != types {
            self.holdings.select(types, stage.recorder.now());
            let selection = stage.plan.selection(types);
            self.send(&ToNode::Select { channel: self.stream.channel, selection });
        }
    }

    /// Awaits a new barrier: on this stream, or else the one that the next begins with.
    fn ask_for_round(&mut self) {
        self.awaited = None;
        if self.is_subscribed() {
            self.token += 1;
            self.awaited = Some(self.token);
            self.stream.has_round = false;
            self.stream.covered = false;
            self.send(&ToNode::Sync { channel: self.stream.channel, token: self.token });
        }
    }

    fn is_started(&self) -> bool {
        self.stream.started && self.is_subscribed()
    }

    fn is_subscribed(&self) -> bool {
        self.lines.node().is_some() || self.visits.is_at_box()
    }

    fn is_gated(&self) -> bool {
        self.stream.gated_at.is_some_and(|at| at.elapsed() < GATED_FOR)
    }

    /// Sends to the node or the box at which it has subscribed.
    fn send(&mut self, message: &ToNode) {
        if self.visits.is_at_box() { self.visits.send(message) } else { self.lines.send(message) }
    }

    /// When the node sent what arrives now.
    fn sent_at(&self) -> Time {
        let stage = &self.station.stage;
        let shape = stage.plan.whole_shape(self.station.device.index, self.station.condition.place);
        stage.recorder.now().saturating_sub(shape.one_way)
    }

    /// Begins a new stream, and gives the message that asks for it on these terms.
    fn open_stream(&mut self, terms: Opening) -> ToNode {
        self.holdings.lost();
        self.stream = Stream { channel: next_channel(self.stream.channel), ..Stream::default() };
        self.token += 1;
        self.awaited.get_or_insert(self.token);
        self.goal_at.take_if(|_| self.goal.is_none());
        let plan = &self.station.stage.plan;
        ToNode::Subscribe {
            channel: self.stream.channel,
            space: plan.spaces[self.station.device.space].id,
            selection: plan.selection(self.holdings.selected()),
            beat_ms: DEFAULT_BEAT.as_millis() as u32,
            cursors: self.cursors.clone().into_iter().collect(),
            opening: Box::new(Opening {
                token: self.token,
                is_awaited: self.catching_up,
                is_replica: !self.holdings.is_given_all,
                ..terms
            }),
        }
    }

    /// The types whose cursors are lost.
    fn unplaced(&self) -> impl Iterator<Item = &TypeName> {
        let is_unplaced = |(ty, cursor): &(&TypeName, &Cursor)| !ty.is_members() && **cursor == Cursor::default();
        self.cursors.iter().filter(is_unplaced).map(|(ty, _)| ty)
    }

    fn subscribe(&mut self) {
        let unplaced = Vec::from_iter(self.unplaced().cloned());
        let message = self.open_stream(Opening {
            goal: self.goal.clone(),
            has_samples: !unplaced.is_empty(),
            failed_relays: self.lines.slow_relays(),
            site: self.visits.named_site(),
            ..self.lines.opening()
        });
        self.lines.send(&message);
        if !unplaced.is_empty() {
            self.send_samples(&unplaced);
        }
    }

    fn subscribe_at_box(&mut self) {
        self.goal = None;
        let (map_version, signing) = (self.lines.opening().map_version, Some(Signing::default()));
        let message = self.open_stream(Opening { map_version, signing, ..Opening::default() });
        self.visits.send(&message);
    }

    /// When a cut was signed.
    fn time_of(&self, seal: &Seal) -> Time {
        let age =
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(Duration::from_millis(seal.time_ms));
        self.station.stage.recorder.now().saturating_sub(age)
    }

    /// A real device applies a type's frames only once a signed state proves them, and that cut becomes the cursor.
    fn receive_from_box(&mut self, message: ToDevice) -> Result<()> {
        let signed_at = self.visits.signed().map_or(Time::ZERO, |seal| self.time_of(seal));
        match message {
            ToDevice::Started { .. } => self.stream.started = true,
            ToDevice::Feed { ty, batch, state, .. } => {
                let (cursor, behind) = (&Cursor::default(), if state.is_some() { 0 } else { u32::MAX.into() });
                match self.station.stage.plan.kind_of(&ty) {
                    Some(kind) => {
                        let frame =
                            Frame { kind, batch: &batch, cursor, behind, state, goal_at: signed_at, is_from_box: true };
                        self.holdings.feed(frame)?;
                    }
                    None => self.holdings.read_members(&batch)?,
                }
                if let Some(seal) = self.visits.signed().filter(|_| state.is_some()) {
                    self.cursors.insert(ty, seal.cut.clone().into());
                }
            }
            ToDevice::Beat { .. } => self.holdings.beat(signed_at),
            answer => self.holdings.answered(answer, self.station.stage.recorder.now())?,
        }
        self.stream.has_round |= self.visits.fresh_token().is_some_and(|token| Some(token) >= self.awaited);
        self.stream.covered |= self.stream.has_round;
        Ok(())
    }

    /// Goes to a box or to the nodes, as a real device would now.
    fn choose_source(&mut self) {
        for site in self.holdings.new_sites.drain(..) {
            self.visits.learn(site);
        }
        // Without cursors it needs an owner.
        if self.holdings.is_given_all || self.unplaced().next().is_some() {
            return self.lines.allow(Leeway::Subscribe);
        }
        // Content that comes over a full uplink is worth another try at the box.
        let is_crowded = self.stream.has_round && !self.holdings.is_whole() && self.lines.is_yielding();
        let at_owner = match self.stream.started && self.lines.node().is_some() {
            true if self.stream.covered && self.holdings.is_whole() => AtOwner::Served,
            true if !self.is_gated() && !is_crowded => AtOwner::Busy,
            false if self.lines.has_every_owner_failed() => AtOwner::CutOff,
            _ => AtOwner::Waiting,
        };
        if self.holdings.is_whole() {
            self.visits.note_whole();
        }
        let leeway = self.visits.tend(at_owner);
        self.lines.allow(leeway);
        self.is_at_box.store(self.visits.fresh_token().is_some(), SeqCst);
    }

    fn send_samples(&mut self, types: &[TypeName]) {
        let kinds = types.iter().filter_map(|ty| self.station.stage.plan.kind_of(ty));
        let samples = kinds.filter_map(|kind| self.holdings.sample(kind)).collect();
        self.lines.send(&ToNode::Samples { channel: self.stream.channel, samples });
    }

    fn receive(&mut self, message: ToDevice) -> Result<()> {
        let sent_at = self.sent_at();
        match message {
            ToDevice::Started { .. } => {
                self.stream.started = true;
                self.goal_at.get_or_insert(sent_at);
                self.lines.started(self.catching_up && self.station.stage.is_playing());
            }
            ToDevice::Gated { waiting, .. } => {
                self.stream.gated_at = (waiting > 0).then(Instant::now);
                self.lines.gated();
            }
            ToDevice::WantSamples { types, .. } => self.send_samples(&types),
            ToDevice::Goal { goal, .. } => {
                if self.goal.as_ref().is_none_or(|last| last.token != goal.token) {
                    self.goal_at = Some(sent_at);
                }
                self.goal = Some(goal);
            }
            ToDevice::Feed { ty, batch, cursor, state, behind, is_for_goal, .. } => {
                self.goal.take_if(|_| !is_for_goal && !ty.is_members());
                if let Some(kind) = self.station.stage.plan.kind_of(&ty) {
                    let goal_at = self.goal_at.filter(|_| is_for_goal).unwrap_or(sent_at);
                    self.holdings.feed(Frame {
                        kind,
                        batch: &batch,
                        cursor: &cursor,
                        behind,
                        state,
                        goal_at,
                        is_from_box: false,
                    })?;
                } else {
                    self.holdings.read_members(&batch)?;
                }
                self.cursors.insert(ty, cursor);
            }
            ToDevice::Beat { token, age_ms, .. } => {
                self.goal = None;
                self.goal_at = None;
                self.lines.worked();
                self.holdings.beat(sent_at.saturating_sub(Duration::from_millis(age_ms.into())));
                self.stream.has_round |= Some(token) >= self.awaited;
                // Content may still be flowing behind its heads.
                self.stream.covered |= self.stream.has_round && !self.holdings.is_content_flowing();
            }
            ToDevice::Ended { why: End::NotAMember, .. } => bail!("a node says that it is not a member"),
            ToDevice::Ended { why: End::Redirect(nodes), .. } => {
                self.lines.node().inspect(|node| self.station.redirected(*node));
                self.lines.redirected(nodes);
            }
            ToDevice::Ended { why: End::Spread, .. } => self.lines.spread(),
            ToDevice::Ended { .. } => self.lines.failed(),
            answer => self.holdings.answered(answer, sent_at)?,
        }
        Ok(())
    }

    fn note_phases(&mut self) {
        let (stage, device) = (&self.station.stage, self.station.device.index);
        let is_finished =
            |(phase, began): &mut _| self.holdings.has_finished(*phase, stage.plan.first_type(device), *began);
        for (phase, _) in self.phases.extract_if(.., is_finished).filter(|_| stage.is_playing()) {
            stage.recorder.note(&Entry::Reached { device, at: stage.recorder.now(), phase });
        }
    }

    /// Asks for whatever is missing, and notices when nothing is.
    fn advance(&mut self) -> Result<()> {
        if self.station.condition.is_alive() {
            self.choose_source();
            let owner = self.lines.node().or(self.visits.is_at_box().then(|| self.lines.home()));
            self.outbox.offer(owner);
            self.backlog.offer(owner);
        }
        if !self.is_started() {
            return Ok(());
        }
        self.tell_selection();
        self.holdings.compare(self.station.types());
        while let Some(request) = self.holdings.next_request(self.stream.channel)? {
            self.send(&request);
        }
        self.note_phases();
        let is_whole = self.stream.covered && self.holdings.is_whole();
        if !self.catching_up || !is_whole || !self.outbox.has_saved(self.awaited_saves) {
            return Ok(());
        }
        // A real device that has fetched takes one more round, to end with all types at one cut.
        if std::mem::take(&mut self.holdings.has_fetched) && !std::mem::replace(&mut self.is_in_last_round, true) {
            self.ask_for_round();
        } else {
            self.catching_up = false;
            self.station.claim(self.station.stage.recorder.now(), true);
        }
        Ok(())
    }
}
