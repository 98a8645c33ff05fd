//! A light device's dealings with its site's box: finding it, staying fresh there, and leaving.
//!
//! The product's own [`SiteChoice`] says when to go and to leave. A light device proves nothing, but waits for the same signed
//! cuts and answers as a real one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use instep_model::{DeviceId, Digest, OWNERS, Site, SpaceId, TypeName};
use instep_wire::limits::DEFAULT_BEAT;
use instep_wire::{
    Awaited, Backoff, Challenge, Channel, CutUpdate, Departure, End, Now, Position, RequestId, Seal, SiteChoice,
    SiteSign, ToDevice, ToNode,
};
use tokio::time::Instant;

use super::connections::{Closed, Connections, Handle, Interest, is_recent};
use super::lines::{Leeway, News};
use crate::play::downloads::until;

/// The pauses between the dials of one address, as on a real device: of any, of the last site, and of a box that is restarting.
const PAUSES: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(3600));
const LAST_SITE_PAUSES: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(10));
const RESTART_PAUSE: Duration = Duration::from_millis(400);
/// No owner is subscribed at during this much of a dial to the last site.
const HEAD_START: Duration = Duration::from_millis(500);
/// Nor for this long if that dial has been refused, since the box is probably restarting.
const REFUSED_WAIT: Duration = Duration::from_secs(4);
/// The most challenges that wait for an answer, and the most answers that wait for a beat.
const REMEMBERED: usize = 256;

/// How the device fares at an owner.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AtOwner {
    /// It is in step there.
    Served,
    /// It is in the middle of a round.
    Busy,
    /// It has no stream, or waits at the gate.
    Waiting,
    /// All owners have failed it.
    CutOff,
}

/// One address of one box.
#[derive(Clone, Copy, Default)]
struct Door {
    dialled_at: Now,
    tries: u32,
}

/// When a challenge was drawn, and for which barrier.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Drawn {
    token: u64,
    at: Now,
}

/// A subscription at a box.
struct Stay {
    connection: Handle,
    /// `None` until the device has subscribed.
    channel: Option<Channel>,
    token: u64,
    signed: Option<Seal>,
    /// The last cut that all types have reached, and the last challenge whose answer that includes.
    passed: Option<Seal>,
    fresh: Option<Drawn>,
    open: BTreeMap<RequestId, Drawn>,
    answers: VecDeque<(Position, Drawn)>,
    last_request: RequestId,
    drawn_at: Now,
    sync_token: u64,
    beat_token: u64,
    /// The last answer for whose sake it has asked for a further round.
    asked_again_for: Option<Drawn>,
    /// What has come of each type since its last signed state.
    unproven_bytes: BTreeMap<TypeName, u64>,
    /// While the box is stale, the dial that looks for an owner.
    probe: Option<(Handle, Now)>,
    failed_probes: usize,
}

pub struct Visits {
    connections: Arc<Connections>,
    space: SpaceId,
    choice: SiteChoice,
    doors: BTreeMap<(DeviceId, String), Door>,
    /// The box that was last in reach, and whether the network has changed since.
    last: Option<DeviceId>,
    may_have_moved: bool,
    /// When its dial was first refused since then.
    refused_at: Option<Now>,
    /// All boxes of a run have one address, so there is one dial at a time.
    dial: Option<((DeviceId, String), Handle)>,
    stay: Option<Stay>,
    epoch: Instant,
    due_at: Option<Now>,
}

impl Visits {
    pub fn new(connections: Arc<Connections>, space: SpaceId) -> Self {
        Self {
            connections,
            space,
            choice: SiteChoice::default(),
            doors: BTreeMap::new(),
            last: None,
            may_have_moved: false,
            refused_at: None,
            dial: None,
            stay: None,
            epoch: Instant::now(),
            due_at: None,
        }
    }

    fn now(&self) -> Now {
        self.epoch.elapsed()
    }

    /// Whether `at` has come. If not, the device looks again then.
    fn is_due(&mut self, at: Now) -> bool {
        let is_due = at <= self.now();
        if !is_due {
            self.due_at = self.due_at.into_iter().chain([at]).min();
        }
        is_due
    }

    /// Takes in an edit of the members.
    pub fn learn(&mut self, site: Site) {
        for address in site.addresses {
            self.doors.entry((site.device, address)).or_default();
        }
    }

    /// The box that a subscription at an owner names.
    pub fn named_site(&self) -> Option<DeviceId> {
        self.last
    }

    /// Whether the device has been told to subscribe at a box.
    pub fn is_at_box(&self) -> bool {
        self.stay.as_ref().is_some_and(|stay| stay.channel.is_some())
    }

    /// The last signed cut from that.
    pub fn signed(&self) -> Option<&Seal> {
        self.stay.as_ref()?.signed.as_ref()
    }

    /// The last barrier that all types have provably passed there.
    pub fn fresh_token(&self) -> Option<u64> {
        Some(self.stay.as_ref()?.fresh?.token)
    }

    /// The device has died, and forgets all but the members.
    pub fn close(&mut self) {
        let doors = std::mem::take(&mut self.doors).into_keys().map(|door| (door, Door::default())).collect();
        *self = Self { doors, ..Self::new(self.connections.clone(), self.space) };
    }

    /// The device's network may have changed.
    pub fn wake(&mut self) {
        self.choice.wake(self.now());
        self.may_have_moved = true;
        self.refused_at = None;
        self.dial = None;
        self.doors.values_mut().for_each(|door| door.tries = 0);
        if self.stay.as_ref().is_some_and(|stay| !stay.connection.heard_at().is_some_and(is_recent)) {
            self.leave(Departure::Lost);
        }
    }

    /// The device has lost its cursors, which only an owner can replace.
    pub fn end_stay(&mut self) {
        if self.stay.take().is_some() {
            self.choice.note_unsubscribed(self.now());
        }
    }

    fn leave(&mut self, why: Departure) {
        self.stay = None;
        self.choice.leave(why, self.now());
    }

    /// Sends to the box. A subscription, and each `Sync`, gets a challenge.
    pub fn send(&mut self, message: &ToNode) {
        let now = self.now();
        let Some(stay) = &mut self.stay else { return };
        match message {
            ToNode::Subscribe { channel, opening, .. } => {
                stay.connection.send(message);
                stay.channel = Some(*channel);
                stay.token = opening.token;
                stay.sync_token = opening.token;
                stay.challenge(now);
            }
            ToNode::Sync { token, .. } => {
                stay.token = *token;
                stay.challenge(now);
                stay.ask_round();
            }
            _ => stay.connection.send(message),
        }
    }

    /// Takes in that nothing is left to fetch.
    pub fn note_whole(&mut self) {
        if let Some(drawn) = self.stay.as_ref().and_then(|stay| stay.fresh) {
            self.choice.note(SiteSign::InStep, drawn.at);
        }
    }

    /// Does what is due, and says what the device may do about owners meanwhile.
    pub fn tend(&mut self, at_owner: AtOwner) -> Leeway {
        self.due_at = None;
        self.tend_stay();
        if self.stay.is_some() {
            return Leeway::Nothing;
        } else if self.doors.is_empty() {
            return Leeway::Subscribe;
        } else if at_owner == AtOwner::Served {
            self.choice.note_served_by_owner();
            self.last.take_if(|_| self.may_have_moved);
        }
        let is_restarting = !self.is_due(self.choice.owners_open_at());
        let leeway = if is_restarting { Leeway::Nothing } else { Leeway::Subscribe };
        if !self.is_due(self.choice.open_at(at_owner == AtOwner::CutOff))
            || self.choice.has_failed() && at_owner == AtOwner::Busy
        {
            self.dial = None;
            return leeway;
        }
        let is_refusing = self.refused_at.is_some_and(|at| !self.is_due(at + REFUSED_WAIT));
        let leeway = leeway.min(self.look_for_box(is_restarting || is_refusing));
        if is_refusing { leeway.min(Leeway::Dial) } else { leeway }
    }

    fn look_for_box(&mut self, is_restarting: bool) -> Leeway {
        let (now, last) = (self.now(), self.last);
        if self.dial.is_none() {
            let due_at = |(device, _): &(DeviceId, String), door: &Door| match door.tries.checked_sub(1) {
                None => Now::ZERO,
                Some(_) if Some(*device) == last && is_restarting => door.dialled_at + RESTART_PAUSE,
                Some(pauses) => {
                    door.dialled_at + if Some(*device) == last { LAST_SITE_PAUSES } else { PAUSES }.after(pauses)
                }
            };
            let doors =
                self.doors.iter().map(|(key, door)| (due_at(key, door).max(now), Some(key.0) != last, door.tries, key));
            let Some((at, .., key)) = doors.min() else { return Leeway::Subscribe };
            let key = key.clone();
            if !self.is_due(at) {
                return Leeway::Subscribe;
            }
            self.doors.entry(key.clone()).and_modify(|door| *door = Door { dialled_at: now, tries: door.tries + 1 });
            self.dial = Some((key.clone(), self.connections.to_box(key.0, &key.1)));
        }
        let Some((key, connection)) = self.dial.take() else { return Leeway::Subscribe };
        let Door { dialled_at, tries } = self.doors[&key];
        if connection.heard_at().is_some() {
            self.last = Some(key.0);
            self.may_have_moved = false;
            self.refused_at = None;
            self.doors.insert(key, Door { dialled_at, tries: 0 });
            self.choice.enter(now);
            self.stay = Some(Stay::new(connection));
            return Leeway::Nothing;
        }
        let is_likely = Some(key.0) == last && tries == 1 && !self.is_due(dialled_at + HEAD_START);
        let patience = self.connections.gauge().estimator(true).0.patience(Awaited::LateDial);
        if self.is_due(dialled_at + patience) {
            self.due_at = Some(now);
        } else {
            self.dial = Some((key, connection));
        }
        if is_likely { Leeway::Dial } else { Leeway::Subscribe }
    }

    fn tend_stay(&mut self) {
        let now = self.now();
        let Some(stay) = self.stay.as_mut().filter(|stay| stay.channel.is_some()) else { return };
        if now >= stay.drawn_at + DEFAULT_BEAT {
            stay.challenge(now);
        }
        // The round that was asked for may have ended just short of the answer.
        let answered = stay.answers.back().map(|(_, drawn)| *drawn);
        let is_ahead = answered.map(|drawn| drawn.token) > stay.fresh.map(|drawn| drawn.token);
        if is_ahead && answered != stay.asked_again_for && stay.beat_token >= stay.sync_token && stay.passed.is_some() {
            stay.asked_again_for = answered;
            stay.ask_round();
        }
        self.due_at = Some(stay.drawn_at + DEFAULT_BEAT);
        if self.is_due(self.choice.stale_at(DEFAULT_BEAT)) {
            self.look_for_owner();
        } else if let Some(stay) = &mut self.stay {
            stay.probe = None;
        }
    }

    /// Leaves a stale box once an owner answers.
    fn look_for_owner(&mut self) {
        let now = self.now();
        let Some(stay) = &mut self.stay else { return };
        if stay.probe.take_if(|(probe, _)| probe.heard_at().is_some()).is_some() {
            match std::mem::take(&mut stay.failed_probes) {
                ..OWNERS => self.leave(Departure::Failed),
                _ => self.choice.note_uplink_back(now),
            }
            return;
        }
        let patience = self.connections.gauge().patience(Awaited::LateDial);
        stay.failed_probes += usize::from(stay.probe.take_if(|(_, at)| now >= *at + patience).is_some());
        if stay.probe.is_none() {
            let owner = self.connections.map().owners(&self.space)[stay.failed_probes % OWNERS];
            stay.probe = self.connections.to(owner, Interest::Stream).map(|probe| (probe, now));
        }
    }

    /// Waits for news, or gives `None` when it is time to tend again. It is safe to cancel.
    pub async fn news(&mut self) -> Option<News> {
        let due = until(self.due_at.map(|at| self.epoch + at));
        let (connection, probe) = match (&mut self.stay, &mut self.dial) {
            (Some(Stay { channel: None, .. }), _) => return Some(News::Connected),
            (Some(stay), _) => (Some(&mut stay.connection), stay.probe.as_mut().map(|(probe, _)| probe)),
            (None, dial) => (dial.as_mut().map(|(_, connection)| connection), None),
        };
        let heard = tokio::select! {
            biased;
            heard = Handle::hear_if(connection) => heard,
            Ok(_) = Handle::hear_if(probe) => return None,
            () = due => return None,
        };
        match heard {
            Ok(message) => self.hear(message?).map(News::Message),
            Err(Closed) => {
                match self.dial.take() {
                    None => self.leave(Departure::Lost),
                    Some((key, _)) => {
                        let (Door { dialled_at, tries }, now) = (self.doors[&key], self.now());
                        if Some(key.0) == self.last && tries == 1 && now < dialled_at + HEAD_START {
                            self.refused_at.get_or_insert(now);
                        }
                    }
                }
                None
            }
        }
    }

    /// Takes in a message from the box, and gives it if the stream needs it too.
    fn hear(&mut self, message: ToDevice) -> Option<ToDevice> {
        let (now, stay) = (self.epoch.elapsed(), self.stay.as_mut()?);
        match &message {
            ToDevice::Signed { cut, .. } => {
                let CutUpdate { cut, earlier, time_ms, word, .. } = (**cut).clone();
                stay.signed = Some(Seal { cut, earlier, time_ms, types: Digest([0; 32]), word });
                return None;
            }
            ToDevice::Answer { request, answer, .. } => {
                let drawn = stay.open.get(request).copied()?;
                stay.open.retain(|other, _| other > request);
                if stay.answers.len() >= REMEMBERED {
                    stay.answers.remove(1);
                }
                stay.answers.push_back((answer.place, drawn));
                stay.failed_probes = 0;
                self.choice.note(SiteSign::Answer, now);
            }
            ToDevice::Beat { token, .. } => {
                stay.beat_token = stay.beat_token.max(*token);
                stay.passed.clone_from(&stay.signed);
            }
            ToDevice::Feed { ty, batch, state, .. } => {
                let bytes = stay.unproven_bytes.entry(ty.clone()).or_default();
                *bytes += batch.len() as u64;
                self.choice.note(SiteSign::Work(if state.is_some() { std::mem::take(bytes) } else { 0 }), now);
            }
            ToDevice::Page { batch, .. } | ToDevice::Pulled { batch, .. } => {
                self.choice.note(SiteSign::Work(batch.len() as u64), now);
            }
            ToDevice::Gated { .. } | ToDevice::Lacked { .. } | ToDevice::Later { .. } => {
                self.choice.note(SiteSign::Work(0), now);
            }
            ToDevice::Ended { why, .. } => {
                self.leave(if *why == End::Unavailable { Departure::Lost } else { Departure::Failed });
                return None;
            }
            ToDevice::Started { .. } | ToDevice::Payload(_) => {}
            _ => return None,
        }
        stay.review_freshness();
        Some(message)
    }
}

impl Stay {
    fn new(connection: Handle) -> Self {
        Self {
            connection,
            channel: None,
            token: 0,
            signed: None,
            passed: None,
            fresh: None,
            open: BTreeMap::new(),
            answers: VecDeque::new(),
            last_request: 0,
            drawn_at: Now::ZERO,
            sync_token: 0,
            beat_token: 0,
            asked_again_for: None,
            unproven_bytes: BTreeMap::new(),
            probe: None,
            failed_probes: 0,
        }
    }

    fn challenge(&mut self, now: Now) {
        let Some(channel) = self.channel else { return };
        if let Some(second) = self.open.keys().nth(1).copied().filter(|_| self.open.len() >= REMEMBERED) {
            self.open.remove(&second);
        }
        self.last_request += 1;
        self.drawn_at = now;
        self.open.insert(self.last_request, Drawn { token: self.token, at: now });
        let challenge = Challenge(rand::random());
        self.connection.send(&ToNode::Challenge { channel, request: self.last_request, challenge });
    }

    fn ask_round(&mut self) {
        let Some(channel) = self.channel else { return };
        self.sync_token += 1;
        self.connection.send(&ToNode::Sync { channel, token: self.sync_token });
    }

    fn review_freshness(&mut self) {
        let included =
            self.passed.as_ref().and_then(|seal| self.answers.iter().rposition(|(place, _)| seal.includes(place)));
        if let Some(last) = included {
            self.answers.drain(..last);
            self.fresh = self.answers.front().map(|(_, drawn)| *drawn);
        }
    }
}
