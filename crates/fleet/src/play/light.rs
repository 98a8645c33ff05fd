//! A light device: its own key, link and connection, and the real protocol, but no store.
//!
//! It asks for what a real device with cursors would, and reads it all. It looks inside a batch only as far as it must
//! to know what else a real device would go on to fetch.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use foldhash::HashSet;
use instep_model::limits::INLINE_PAYLOAD_BYTES;
use instep_model::{NodeIndex, OWNERS, Prefix, SpaceId, TypeName};
use instep_net::{Client, Session};
use instep_wire::limits::DEFAULT_BEAT;
use instep_wire::{BatchReader, Channel, Codebook, Cursor, End, Goal, Opening, ToDevice, ToNode};
use rand::seq::IndexedRandom;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::downloads::{Downloads, Got, large_payload, until};
use super::station::{Cue, Duties, Station};
use crate::plan::workload::{Start, TypeSet};

const CHANNEL: Channel = 1;
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// How long it stays with an owner that is not its first choice, or with a relay of one.
const VISIT_S: std::ops::Range<f64> = 30.0..120.0;
/// How long it waits for its first choice to answer, before it would leave a relay.
const KNOCK: Duration = Duration::from_millis(1500);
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
        let actor = Actor {
            client,
            space,
            connection: None,
            dial_at: None,
            failing: None,
            detour: None,
            host: None,
            knock: None,
            home: rand::random_range(0..OWNERS),
            turn: 0,
            stride: rand::random_range(1..OWNERS),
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

fn end_of_visit() -> Instant {
    Instant::now() + Duration::from_secs_f64(rand::random_range(VISIT_S))
}

struct Connection {
    node: NodeIndex,
    session: Session,
    started: bool,
    /// Whether a beat has covered the barrier that is awaited.
    covered: bool,
}

struct Actor {
    station: Station,
    client: Client,
    space: SpaceId,
    connection: Option<Connection>,
    dial_at: Option<Instant>,
    /// The attempts that have failed since the last beat, and when the first did.
    failing: Option<(usize, Instant)>,
    /// The node that an owner has pointed to.
    detour: Option<NodeIndex>,
    /// The owner that it last dialled.
    host: Option<NodeIndex>,
    /// While it is on a detour: a dial that tells whether its first choice can be reached.
    knock: Option<Pin<Box<dyn Future<Output = bool> + Send>>>,
    /// Its first choice among the owners, how far it has moved on from that, and by how many it moves on, so that a
    /// dead node's devices split between the others.
    home: usize,
    turn: usize,
    stride: usize,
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
            let (connection, paused_until) = (&mut self.connection, self.downloads.paused_until);
            let paused_until = paused_until.filter(|_| connection.as_ref().is_some_and(|open| open.started));
            let message = async {
                match connection {
                    Some(connection) => connection.session.receive().await,
                    None => std::future::pending().await,
                }
            };
            let knock = async {
                match &mut self.knock {
                    Some(knock) => knock.await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                cue = cues.recv() => {
                    let Some(cue) = cue else { return Ok(()) };
                    let duties = self.station.take(cue);
                    self.perform(duties);
                }
                message = message => match message {
                    Ok(message) => self.receive(message)?,
                    Err(_) => self.give_up_node(),
                },
                // While it is connected, the only dial that it plans is the one back to its first choice.
                () = until(self.dial_at) => match (&self.connection, self.detour) {
                    (None, _) => self.dial(),
                    (Some(_), None) => self.go_home(),
                    (Some(_), Some(_)) => self.knock(),
                },
                is_up = knock => match is_up && !self.catching_up && self.downloads.is_done() {
                    true => self.go_home(),
                    false => (self.knock, self.dial_at) = (None, Some(end_of_visit())),
                },
                () = until(paused_until) => {}
            }
            self.advance()?;
        }
    }

    fn perform(&mut self, duties: Duties) {
        let (stage, types) = (self.station.stage.clone(), self.station.types());
        if duties.die {
            self.hang_up();
            self.dial_at = None;
        }
        if duties.select {
            self.filled = self.filled.and(types);
            self.downloads.narrow(|ty| stage.plan.kind_of(ty).is_none_or(|kind| types.has(kind)));
            if let Some(connection) = &mut self.connection {
                connection.session.send(&ToNode::Select { channel: CHANNEL, selection: stage.plan.selection(types) });
            }
        }
        self.station.relink();
        self.catching_up = duties.sync.is_some() || (self.catching_up && self.station.condition.is_online());
        self.awaited.take_if(|_| duties.sync.is_some());
        if duties.start || (duties.wake && !self.connection.as_ref().is_some_and(|open| open.started)) {
            (self.failing, self.turn) = (None, 0);
            self.dial();
        } else if let Some(connection) = self.connection.as_mut().filter(|_| duties.sync.is_some()) {
            (self.token, self.awaited, connection.covered) = (self.token + 1, Some(self.token + 1), false);
            connection.session.send(&ToNode::Sync { channel: CHANNEL, token: self.token });
        }
    }

    fn hang_up(&mut self) {
        (self.connection, self.knock) = (None, None);
        self.downloads.lost();
    }

    /// Tries each owner without delay, and then pauses as a real device does: for about a quarter of the outage.
    fn redial(&mut self) {
        self.hang_up();
        let (failures, since) = self.failing.get_or_insert((0, Instant::now()));
        *failures += 1;
        let pause = LONGEST_PAUSE.min(SHORTEST_PAUSE + since.elapsed() / 4).mul_f64(rand::random_range(0.5..1.0));
        self.dial_at = Some(Instant::now() + if failures.is_multiple_of(OWNERS) { pause } else { Duration::ZERO });
    }

    /// Turns away from the present node. A device whose own link is down has no cause to.
    fn give_up_node(&mut self) {
        if self.station.condition.is_linked() && self.detour.take().is_none() {
            self.turn += self.stride;
        }
        self.redial();
    }

    fn knock(&mut self) {
        let (map, dialer) = (self.client.map(), self.client.dialer.clone());
        let address = map.node(map.owners(&self.space)[self.home]).expect("owners are in the map").address.clone();
        let knock = async move { matches!(tokio::time::timeout(KNOCK, dialer.dial(&address)).await, Ok(Ok(_))) };
        self.knock = Some(Box::pin(knock));
        self.dial_at = None;
    }

    fn go_home(&mut self) {
        (self.turn, self.detour) = (0, None);
        self.dial();
    }

    fn dial(&mut self) {
        self.hang_up();
        let map = self.client.map();
        let owners = map.owners(&self.space);
        let detour = self.detour.and_then(|node| map.node(node));
        let node =
            detour.or_else(|| map.node(owners[(self.home + self.turn) % OWNERS])).expect("owners are in the map");
        self.host = Some(node.index).filter(|node| owners.contains(node)).or(self.host);
        let mut session = self.client.session(node);
        self.token += 1;
        self.awaited.get_or_insert(self.token);
        session.send(&ToNode::Subscribe {
            channel: CHANNEL,
            space: self.space,
            selection: self.station.stage.plan.selection(self.station.types()),
            beat_ms: DEFAULT_BEAT.as_millis() as u32,
            cursors: self.cursors.clone().into_iter().collect(),
            opening: Opening {
                token: self.token,
                is_awaited: self.catching_up,
                goal: self.goal.clone(),
                has_samples: false,
            },
        });
        self.connection = Some(Connection { node: node.index, session, started: false, covered: false });
        self.dial_at = (self.host != Some(owners[self.home])).then(end_of_visit);
    }

    fn receive(&mut self, message: ToDevice) -> Result<()> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        match message {
            ToDevice::Started { types, .. } => (connection.started, self.trees) = (true, types.into_iter().collect()),
            ToDevice::WantSamples { channel, .. } => {
                connection.session.send(&ToNode::Samples { channel, samples: Vec::new() });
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
                (self.failing, self.goal) = (None, None);
                let (plan, types) = (&self.station.stage.plan, self.station.types());
                // Content may still be flowing behind its heads.
                if self.lagging.iter().filter_map(|ty| plan.kind_of(ty)).any(|kind| types.has(kind)) {
                    return Ok(());
                }
                let newly_covered = Some(token) >= self.awaited && !std::mem::replace(&mut connection.covered, true);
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
                self.station.redirected(connection.node);
                self.detour = nodes.choose(&mut rand::rng()).copied();
                self.redial();
            }
            ToDevice::Ended { .. } => self.give_up_node(),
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
        let Some(connection) = self.connection.as_mut().filter(|open| open.started) else { return Ok(()) };
        let (plan, types) = (&self.station.stage.plan, self.station.types());
        if std::mem::take(&mut self.unlisted) {
            self.trees.iter().for_each(|(ty, &trees)| self.downloads.list(ty, trees));
        }
        for kind in types.without(std::mem::replace(&mut self.filled, types)).iter(plan.types.len()) {
            let ty = &plan.types[kind];
            self.trees.get(ty).inspect(|&&trees| self.downloads.page(ty, trees, None));
        }
        while let Some(request) = self.downloads.next_request(CHANNEL)? {
            connection.session.send(&request);
        }
        if connection.covered && self.downloads.is_done() && std::mem::take(&mut self.catching_up) {
            self.station.claim(self.station.stage.recorder.now(), true);
        }
        Ok(())
    }
}
