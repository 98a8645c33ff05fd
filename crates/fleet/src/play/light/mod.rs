//! A light device: its own key, link and connection, and the real protocol, but no store.
//!
//! It asks for what a real device with cursors would, and reads it all. It looks inside a batch only as far as it must
//! to know what else a real device would go on to fetch.

mod lines;
mod route;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use foldhash::HashSet;
use instep_model::limits::INLINE_PAYLOAD_BYTES;
use instep_model::{Prefix, SpaceId, TypeName};
use instep_net::Client;
use instep_wire::limits::DEFAULT_BEAT;
use instep_wire::{BatchReader, Channel, Codebook, Cursor, End, Goal, Opening, ToDevice, ToNode};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};

use self::lines::{Lines, News, Owed};
use super::downloads::{Downloads, Got, large_payload, until};
use super::station::{Cue, Duties, Station};
use crate::plan::workload::{Start, TypeSet};

/// About how many trees a standard page holds.
const TREES_PER_PAGE: u64 = 384;

/// The run's hold on a light device. Dropping it stops the device.
pub struct Light {
    pub in_step: watch::Receiver<bool>,
    cues: mpsc::UnboundedSender<Cue>,
}

impl Light {
    pub fn spawn(station: Station, runtime: &Handle) -> Self {
        let (cues, inbox) = mpsc::unbounded_channel();
        let (stage, device, in_step) = (station.stage.clone(), station.device, station.watch());
        let mut client = Client::new(stage.plan.device_key(device.index), stage.cluster.map_in_force());
        client.dialer = station.dialer();
        let (space, empty) =
            (stage.plan.spaces[device.space].id, stage.plan.group_of(device.index).start == Start::Empty);
        // Its timer belongs to the runtime that will run it.
        let _in_runtime = runtime.enter();
        let actor = Actor {
            lines: Lines::new(client, space, station.link()),
            space,
            stream: Stream::default(),
            cursors: BTreeMap::new(),
            goal: None,
            token: 0,
            awaited: None,
            trees: BTreeMap::new(),
            unlisted: empty,
            filled: if empty { TypeSet::NONE } else { device.types },
            owed_trees: BTreeMap::new(),
            codebooks: BTreeMap::new(),
            lagging: HashSet::default(),
            downloads: Downloads::new(space),
            catching_up: false,
            station,
        };
        runtime.spawn(async move {
            if let Err(error) = actor.run(inbox).await {
                stage.fail(format!("{} failed: {error:#}", stage.plan.device_name(device.index)));
            }
        });
        Self { in_step, cues }
    }

    pub fn cue(&self, cue: Cue) {
        // A device that has failed is on record as such.
        let _ = self.cues.send(cue);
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
}

struct Actor {
    station: Station,
    lines: Lines,
    space: SpaceId,
    /// The latest, which counts for as long as `lines` has a node.
    stream: Stream,
    cursors: BTreeMap<TypeName, Cursor>,
    /// The goal of a round that is unfinished.
    goal: Option<Goal>,
    /// The last token used, and the one whose barrier it has to pass to be in step.
    token: u64,
    awaited: Option<u64>,
    /// How many trees of each type the node has.
    trees: BTreeMap<TypeName, u64>,
    /// Whether it has yet to ask for the index.
    unlisted: bool,
    /// The types whose content it has, or has asked for.
    filled: TypeSet,
    /// Selected trees for which it got heads alone. It knows no ids to pull, so it fetches pages of as many trees.
    owed_trees: BTreeMap<TypeName, HashSet<Prefix>>,
    codebooks: BTreeMap<TypeName, Arc<Codebook>>,
    /// The types of which the feed has more to send.
    lagging: HashSet<TypeName>,
    downloads: Downloads,
    catching_up: bool,
}

impl Actor {
    async fn run(mut self, mut cues: mpsc::UnboundedReceiver<Cue>) -> Result<()> {
        if self.station.starts_early() {
            self.perform(Duties { start: true, sync: Some(Duration::ZERO), ..Duties::default() });
        }
        loop {
            let paused_until = self.downloads.paused_until.filter(|_| self.is_started());
            let owed =
                if self.stream.has_round { self.catching_up.then_some(Owed::Answers) } else { Some(Owed::Round) };
            tokio::select! {
                biased;
                cue = cues.recv() => {
                    let Some(cue) = cue else { return Ok(()) };
                    let duties = self.station.take(cue);
                    self.perform(duties);
                }
                news = self.lines.news(owed) => match news {
                    News::Connected => self.subscribe(),
                    News::Message(message) => self.receive(message)?,
                },
                () = until(paused_until) => {}
            }
            self.advance()?;
        }
    }

    fn perform(&mut self, duties: Duties) {
        let (stage, types) = (self.station.stage.clone(), self.station.types());
        if duties.die {
            self.lines.close();
        }
        if duties.select {
            self.filled = self.filled.and(types);
            self.downloads.narrow(|ty| stage.plan.kind_of(ty).is_none_or(|kind| types.has(kind)));
            self.lines.send(&ToNode::Select { channel: self.stream.channel, selection: stage.plan.selection(types) });
        }
        self.station.relink();
        self.catching_up = duties.sync.is_some() || (self.catching_up && self.station.condition.is_online());
        self.awaited.take_if(|_| duties.sync.is_some());
        if duties.start || duties.wake {
            self.lines.wake();
        }
        if duties.sync.is_some() && self.lines.node().is_some() {
            (self.token, self.awaited) = (self.token + 1, Some(self.token + 1));
            (self.stream.has_round, self.stream.covered) = (false, false);
            self.lines.send(&ToNode::Sync { channel: self.stream.channel, token: self.token });
        }
    }

    fn is_started(&self) -> bool {
        self.stream.started && self.lines.node().is_some()
    }

    fn subscribe(&mut self) {
        self.downloads.lost();
        self.stream = Stream { channel: self.stream.channel.wrapping_add(1), ..Stream::default() };
        self.token += 1;
        self.awaited.get_or_insert(self.token);
        self.lines.send(&ToNode::Subscribe {
            channel: self.stream.channel,
            space: self.space,
            selection: self.station.stage.plan.selection(self.station.types()),
            beat_ms: DEFAULT_BEAT.as_millis() as u32,
            cursors: self.cursors.clone().into_iter().collect(),
            opening: Opening {
                token: self.token,
                is_awaited: self.catching_up,
                goal: self.goal.clone(),
                ..Opening::default()
            },
        });
    }

    fn receive(&mut self, message: ToDevice) -> Result<()> {
        match message {
            ToDevice::Started { types, .. } => {
                (self.stream.started, self.trees) = (true, types.into_iter().collect());
                self.lines.started(self.catching_up && self.station.stage.is_playing());
            }
            ToDevice::WantSamples { channel, .. } => {
                self.lines.send(&ToNode::Samples { channel, samples: Vec::new() });
            }
            ToDevice::Goal { goal, .. } => self.goal = Some(goal),
            ToDevice::Feed { ty, batch, cursor, state, behind, is_for_goal, .. } => {
                self.codebooks.extend(Codebook::brought_by(&batch).map(|codebook| (ty.clone(), Arc::new(codebook))));
                self.goal.take_if(|_| !is_for_goal && !ty.is_members());
                if behind > 0 {
                    self.lagging.insert(ty.clone());
                } else {
                    self.lagging.remove(&ty);
                }
                self.look_into(&ty, &batch, cursor.content.is_some())?;
                self.trees.extend(state.map(|state| (ty.clone(), state.trees)));
                self.cursors.insert(ty, cursor);
            }
            ToDevice::Beat { token, .. } => {
                self.goal = None;
                self.lines.worked();
                self.stream.has_round |= Some(token) >= self.awaited;
                let (plan, types) = (&self.station.stage.plan, self.station.types());
                // Content may still be flowing behind its heads.
                if self.lagging.iter().filter_map(|ty| plan.kind_of(ty)).any(|kind| types.has(kind)) {
                    return Ok(());
                }
                let newly_covered = Some(token) >= self.awaited && !std::mem::replace(&mut self.stream.covered, true);
                // A tree that changes again while it waits is fetched once, as on a real device.
                if newly_covered || self.downloads.is_done() {
                    for (ty, owed) in std::mem::take(&mut self.owed_trees) {
                        let trees = self.trees.get(&ty).copied().unwrap_or(0);
                        self.downloads.page(&ty, trees, Some((owed.len() as u64).div_ceil(TREES_PER_PAGE)));
                    }
                }
            }
            ToDevice::Ended { why: End::NotAMember, .. } => bail!("a node says that it is not a member"),
            ToDevice::Ended { why: End::Redirect(nodes), .. } => {
                self.lines.node().inspect(|node| self.station.redirected(*node));
                self.lines.redirected(nodes);
            }
            ToDevice::Ended { .. } => self.lines.failed(),
            answer => {
                if let Some(Got::Page(ty, batch)) = self.downloads.answered(answer)? {
                    self.look_into(&ty, &batch, false)?;
                }
            }
        }
        Ok(())
    }

    /// Notes the large payloads in a batch of a selected type, and the heads whose content does not trail them.
    fn look_into(&mut self, ty: &TypeName, batch: &Bytes, is_trailed: bool) -> Result<()> {
        let plan = &self.station.stage.plan;
        let Some(kind) = plan.kind_of(ty).filter(|&kind| self.station.types().has(kind)) else { return Ok(()) };
        let may_be_large = plan.workload.types[kind].bytes[1] > INLINE_PAYLOAD_BYTES as u64;
        let codebook = self.codebooks.get(ty).cloned();
        let items = BatchReader::with_codebook(batch, self.space, ty, codebook.as_deref())?;
        if items.has_payloads() && !may_be_large && !self.owed_trees.contains_key(ty) {
            return Ok(());
        }
        let mut owed = self.owed_trees.remove(ty).unwrap_or_default();
        let (mut bare, mut has_content) = (Vec::from_iter(items.brief.iter().flat_map(|it| it.names())), false);
        for item in items {
            let item = item?;
            if item.body().is_none() {
                bare.push(item.tree.prefix());
                continue;
            }
            has_content = true;
            owed.remove(&item.tree.prefix());
            large_payload(&item, self.space, ty).inspect(|key| self.downloads.payload(key));
            if owed.is_empty() && !may_be_large {
                break;
            }
        }
        if !has_content && !is_trailed {
            owed.extend(bare);
        }
        if !owed.is_empty() {
            self.owed_trees.insert(ty.clone(), owed);
        }
        Ok(())
    }

    /// Asks for whatever is missing, and notices when nothing is.
    fn advance(&mut self) -> Result<()> {
        if !self.is_started() {
            return Ok(());
        }
        let (plan, types) = (&self.station.stage.plan, self.station.types());
        if std::mem::take(&mut self.unlisted) {
            self.trees.iter().for_each(|(ty, &trees)| self.downloads.list(ty, trees));
        }
        for kind in types.without(std::mem::replace(&mut self.filled, types)).iter(plan.types.len()) {
            let ty = &plan.types[kind];
            self.trees.get(ty).inspect(|&&trees| self.downloads.page(ty, trees, None));
        }
        while let Some(request) = self.downloads.next_request(self.stream.channel)? {
            self.lines.send(&request);
        }
        if self.stream.covered && self.downloads.is_done() && std::mem::take(&mut self.catching_up) {
            self.station.claim(self.station.stage.recorder.now(), true);
        }
        Ok(())
    }
}
