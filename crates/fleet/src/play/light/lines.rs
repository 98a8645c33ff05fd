//! The connections of a light device's space: the one that serves it, and a spare that it dials whenever a real device would.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use instep_model::{NodeIndex, SpaceId};
use instep_wire::{Awaited, Debt, Opening, Remedy, Signs, StallWatch, ToDevice, ToNode};
use tokio::time::{Instant, Sleep, sleep};

use super::connections::{Closed, Connections, Handle, Interest, is_recent};
use super::route::Route;

/// A node that has not begun the stream after this long, and two round trips, is left.
const START_PATIENCE: Duration = Duration::from_secs(8);
/// A stream that lasts this long has worked, whatever ends it.
const PROVEN_AFTER: Duration = Duration::from_secs(2);
/// A spare connection is closed after this long.
const UNUSED: Duration = Duration::from_secs(30);
/// How long it stays with an owner that is not its first choice.
const VISIT_S: std::ops::Range<f64> = 30.0..120.0;

/// What the device has to act on.
#[allow(clippy::large_enum_variant, reason = "nearly all news is a message")]
pub enum News {
    /// It has a new connection to subscribe on. All that it had asked for on another is lost.
    Connected,
    /// Its node has sent this.
    Message(ToDevice),
}

/// What a site's box leaves a device free to do about the nodes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Leeway {
    Nothing,
    Dial,
    Subscribe,
}

/// What a device waits for, beyond a heartbeat.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owed {
    /// The end of a round of the feed.
    Round,
    /// Answers that it needs to be in step.
    Answers,
}

struct Line {
    node: NodeIndex,
    connection: Handle,
    /// When it was dialled, or took up its present role.
    since: Instant,
}

pub struct Lines {
    connections: Arc<Connections>,
    space: SpaceId,
    route: Route,
    leeway: Leeway,
    serving: Option<Line>,
    /// Whether the device has been told to subscribe on `serving`.
    is_told: bool,
    /// When that stream is given up, unless it has begun.
    start_by: Option<Instant>,
    has_had_beat: bool,
    spare: Option<Line>,
    /// Whether a spare has been dialled beside the dial of `serving`. One that is refused is not dialled again.
    is_raced: bool,
    /// The end of a pause between attempts.
    dial_at: Option<Instant>,
    /// When to look for the first choice again, while another owner serves.
    home_at: Option<Instant>,
    /// Whether it has done so during this stream.
    is_homing: bool,
    stall: StallWatch,
    /// The zero of the times that `stall` is given.
    epoch: Instant,
    /// When the last sounding came, in those times.
    sounded_at: Duration,
    /// It outlives a wait, since setting one for each message would cost more than reading it.
    timer: Pin<Box<Sleep>>,
}

impl Lines {
    pub fn new(connections: Arc<Connections>, space: SpaceId) -> Self {
        let map = connections.map();
        Self {
            route: Route::new(map.owners(&space), map.home(&space).is_some()),
            connections,
            space,
            leeway: Leeway::Subscribe,
            serving: None,
            is_told: false,
            start_by: None,
            has_had_beat: false,
            spare: None,
            is_raced: false,
            dial_at: None,
            home_at: None,
            is_homing: false,
            stall: StallWatch::default(),
            epoch: Instant::now(),
            sounded_at: Duration::ZERO,
            timer: Box::pin(sleep(Duration::ZERO)),
        }
    }

    fn round_trip(&self) -> Duration {
        self.connections.gauge().round_trip()
    }

    /// Stalls are not raced on a thin link.
    fn is_thin(&self) -> bool {
        self.connections.gauge().is_thin()
    }

    /// The node on which the device has subscribed.
    pub fn node(&self) -> Option<NodeIndex> {
        self.serving.as_ref().filter(|_| self.is_told).map(|line| line.node)
    }

    /// Whether its stream from that node gives way to others on the link.
    pub fn is_yielding(&self) -> bool {
        self.serving.as_ref().is_some_and(|line| line.connection.on_wire(|wire| wire.is_yielding()))
    }

    /// Sends to that node, if there is one.
    pub fn send(&mut self, message: &ToNode) {
        for line in self.serving.iter_mut().filter(|_| self.is_told) {
            line.connection.send(message);
        }
    }

    /// Closes all, and dials no more.
    pub fn close(&mut self) {
        self.serving = None;
        self.spare = None;
        self.dial_at = None;
        self.start_by = None;
        self.home_at = None;
    }

    /// The device has started, or its network is back: it starts over, unless its node has just been heard.
    pub fn wake(&mut self) {
        if self.leeway == Leeway::Nothing {
            return;
        }
        let is_heard = |line: &Line| line.connection.heard_at().is_some_and(is_recent);
        self.spare.take_if(|line| !is_heard(line));
        if !self.serving.as_ref().is_some_and(is_heard) {
            self.route.restart();
            self.move_on(Duration::ZERO);
        }
    }

    /// Closes all, or starts over, if the `leeway` is new.
    pub fn allow(&mut self, leeway: Leeway) {
        match (std::mem::replace(&mut self.leeway, leeway), leeway) {
            (_, Leeway::Nothing) => self.close(),
            (Leeway::Nothing, _) => self.wake(),
            _ => {}
        }
    }

    /// The owner that it asks while it has no stream from a node.
    pub fn home(&self) -> NodeIndex {
        self.route.home()
    }

    pub fn has_every_owner_failed(&self) -> bool {
        self.route.has_every_owner_failed()
    }

    /// The node has said that the stream waits for its turn.
    pub fn gated(&mut self) {
        self.start_by = self.start_by.map(|_| Instant::now() + START_PATIENCE);
    }

    /// The stream has begun. For a catch-up from an owner, the next one is dialled in case this one dies.
    pub fn started(&mut self, is_catching_up: bool) {
        let Some(node) = self.node() else { return };
        self.start_by = None;
        self.has_had_beat = false;
        self.route.served_by(node);
        let is_owner = self.route.is_owner(node);
        self.home_at = (is_owner && node != self.route.home()).then(end_of_visit);
        if is_catching_up && is_owner && !self.is_thin() && self.spare.is_none() {
            self.spare = self.dial_alternative(0);
        }
    }

    /// The stream has reached a beat.
    pub fn worked(&mut self) {
        self.has_had_beat = true;
        self.route.worked();
    }

    /// The relays that it asks not to be sent to.
    pub fn slow_relays(&self) -> Vec<NodeIndex> {
        self.route.slow_relays()
    }

    /// Forgets past failures if the stream that ends now has lasted.
    fn judge_stream(&mut self) {
        let has_lasted =
            self.serving.as_ref().is_some_and(|line| line.since.elapsed() > PROVEN_AFTER + self.round_trip());
        if has_lasted && self.is_told && self.start_by.is_none() {
            self.route.worked();
        }
    }

    /// The node cannot serve the device.
    pub fn failed(&mut self) {
        self.judge_stream();
        let pause = self.route.failed();
        self.move_on(pause);
    }

    /// The node has sent the device to one of `nodes`. Its connection stays open for a while.
    pub fn redirected(&mut self, mut nodes: Vec<NodeIndex>) {
        self.judge_stream();
        let (map, from) = (self.connections.map(), self.serving.take());
        self.route.remap(map.owners(&self.space));
        nodes.retain(|node| from.as_ref().is_none_or(|from| from.node != *node) && map.node(*node).is_some());
        let pause = self.route.redirected(nodes);
        self.move_on(pause);
        self.spare = from.map(|line| Line { since: Instant::now(), ..line });
    }

    /// What a subscription says of the device's way here.
    pub fn opening(&self) -> Opening {
        let is_at_home = self.node().is_some_and(|node| self.route.is_at_home(node));
        Opening { is_at_home, map_version: self.connections.map().version, ..Opening::default() }
    }

    /// The home has too many devices. Its connection stays open, since it may be the device's own choice too.
    pub fn spread(&mut self) {
        self.route.spread();
        self.spare = self.serving.take().map(|line| Line { since: Instant::now(), ..line });
        self.move_on(Duration::ZERO);
    }

    /// Waits for news, and meanwhile dials and gives up on nodes. It is safe to cancel.
    pub async fn news(&mut self, owed: Option<Owed>) -> News {
        loop {
            let due = self.tend(owed);
            let may_subscribe = !self.is_told && self.leeway == Leeway::Subscribe;
            if let Some(line) = self.serving.as_mut().filter(|line| may_subscribe && is_up(line)) {
                line.since = Instant::now();
                self.is_told = true;
                self.start_by = Some(line.since + START_PATIENCE + 2 * self.connections.gauge().round_trip());
                return News::Connected;
            }
            if let Some(due) = due.filter(|due| *due < self.timer.deadline() || self.timer.is_elapsed()) {
                self.timer.as_mut().reset(due);
            }
            tokio::select! {
                biased;
                heard = hear(&mut self.serving) => match heard {
                    Ok(Some(message)) => return News::Message(message),
                    Ok(None) => {}
                    Err(_) => self.failed(),
                },
                heard = hear(&mut self.spare) => match heard {
                    Ok(Some(ToDevice::Sounding(_))) => self.sounded_at = self.epoch.elapsed(),
                    Ok(_) => {}
                    Err(_) => self.spare = None,
                },
                () = &mut self.timer, if due.is_some() => {}
            }
        }
    }

    /// Does what is due, and says when something next may be.
    fn tend(&mut self, owed: Option<Owed>) -> Option<Instant> {
        let now = Instant::now();
        self.spare.take_if(|line| line.since + UNUSED <= now);
        if self.dial_at.is_some_and(|at| at <= now) {
            self.move_on(Duration::ZERO);
        }
        if self.start_by.is_some_and(|at| at <= now) {
            self.failed();
        }
        let due = match (&self.serving, owed) {
            (None, _) => self.dial_at,
            (Some(line), _) if !is_up(line) => self.tend_dial(now),
            (Some(_), Some(owed)) if self.is_told => self.tend_stall(owed, now),
            (Some(_), Some(_)) => None,
            (Some(_), None) => {
                self.stall.end();
                self.tend_homing(now)
            }
        };
        due.into_iter().chain(self.start_by).chain(self.spare.as_ref().map(|line| line.since + UNUSED)).min()
    }

    fn tend_dial(&mut self, now: Instant) -> Option<Instant> {
        let since = self.serving.as_ref()?.since;
        let slow_at = since + self.connections.gauge().patience(Awaited::Dial);
        let overdue_at = since + self.connections.gauge().patience(Awaited::LateDial);
        if now < slow_at {
            return Some(slow_at);
        } else if now >= overdue_at {
            // The oldest dial goes on, since every node may be slow to answer.
            let overdue = self.serving.take();
            self.failed();
            self.spare = self.spare.take().or(overdue);
            return Some(now);
        } else if self.spare.as_ref().is_some_and(|line| is_up(line) && self.is_next(line)) {
            return self.take_spare(now);
        } else if !std::mem::replace(&mut self.is_raced, true) {
            self.ready_next(now);
        }
        Some(overdue_at)
    }

    fn tend_stall(&mut self, owed: Owed, now: Instant) -> Option<Instant> {
        let (line, epoch) = (self.serving.as_ref()?, self.epoch);
        let debt = match owed {
            _ if self.start_by.is_some() => Debt::Start,
            Owed::Round if !self.has_had_beat => Debt::Round,
            Owed::Round | Owed::Answers => Debt::Answers,
        };
        let received_bytes = self.connections.gauge().received_bytes();
        let peak_bytes_per_s = self.connections.gauge().peak_bytes_per_s();
        let signs = Signs {
            queue: Duration::ZERO,
            heard_at: line.connection.heard_at()?.max(line.connection.on_wire(|wire| wire.silent_until())) - epoch,
            other_heard_at: self.spare.as_ref().and_then(|line| line.connection.heard_at()).map(|at| at - epoch),
            round_trip: self.round_trip(),
            received_bytes,
            debt: Some(debt),
            peak_bytes_per_s,
            is_rival_up: self.spare.as_ref().is_some_and(|line| is_up(line) && Some(line.node) == self.rival()),
            sounded_at: self.sounded_at,
            is_thin: self.is_thin(),
            is_yielding: line.connection.on_wire(|wire| wire.is_yielding()),
        };
        match self.stall.remedy(signs, now - epoch) {
            Remedy::Wait(until) => return until.map(|at| epoch + at),
            Remedy::Ask => {
                self.ready_next(now);
                let lines = self.serving.iter_mut().chain(&mut self.spare);
                for line in lines.filter(|line| is_up(line)) {
                    line.connection.send(&ToNode::Mark);
                }
            }
            Remedy::Redial => self.spare = self.dial_alternative(1),
            Remedy::Leave => return self.take_spare(now),
            Remedy::DialRival => self.spare = self.dial_alternative(self.stall.rival()),
            Remedy::Race { sounding_bytes } => {
                self.spare.as_mut()?.connection.send(&ToNode::Sound { space: self.space, bytes: sounding_bytes });
            }
            Remedy::Switch => {
                self.route.avoid(line.node);
                return self.take_spare(now);
            }
        }
        self.tend_stall(owed, now)
    }

    fn rival(&self) -> Option<NodeIndex> {
        self.route.alternatives().nth(self.stall.rival())
    }

    fn tend_homing(&mut self, now: Instant) -> Option<Instant> {
        let (home, at) = (self.route.home(), self.home_at?);
        if self.spare.as_ref().is_some_and(|line| line.node == home && is_up(line) && self.is_homing) {
            return self.take_spare(now);
        }
        if at <= now {
            self.spare = self.dial(home);
            self.home_at = Some(end_of_visit());
            self.is_homing = true;
        }
        self.home_at
    }

    /// Goes on with the spare connection. Another look is then due at once.
    fn take_spare(&mut self, now: Instant) -> Option<Instant> {
        self.route.turn_to(self.spare.as_ref()?.node);
        self.move_on(Duration::ZERO);
        Some(now)
    }

    /// Closes the serving connection, and after `pause` takes one to the route's node.
    fn move_on(&mut self, pause: Duration) {
        self.serving = None;
        self.is_told = false;
        self.home_at = None;
        self.is_homing = false;
        self.is_raced = false;
        self.start_by = None;
        self.stall.suspend();
        self.dial_at = (!pause.is_zero()).then(|| Instant::now() + pause);
        if pause.is_zero() {
            self.route.remap(self.connections.map().owners(&self.space));
            let node = self.route.node();
            let spare = self.spare.take_if(|line| line.node == node);
            self.serving = spare.map(|line| Line { since: Instant::now(), ..line }).or_else(|| self.dial(node));
            if self.serving.is_none() {
                self.failed();
            }
        }
    }

    /// Whether `line` leads where the device would turn next. It tries the other relays that it knows before any owner.
    fn is_next(&self, line: &Line) -> bool {
        let next = self.route.alternatives().next();
        next.is_some_and(|next| next == line.node || (self.route.is_owner(next) && self.route.is_owner(line.node)))
    }

    /// Has the spare connection lead there.
    fn ready_next(&mut self, now: Instant) {
        let kept = self.spare.take().filter(|line| self.is_next(line));
        self.spare = kept.map(|line| Line { since: now, ..line }).or_else(|| self.dial_alternative(0));
    }

    fn dial_alternative(&self, nth: usize) -> Option<Line> {
        self.dial(self.route.alternatives().nth(nth)?)
    }

    /// `None` if the node has left the map.
    fn dial(&self, node: NodeIndex) -> Option<Line> {
        Some(Line { node, connection: self.connections.to(node, Interest::Stream)?, since: Instant::now() })
    }
}

fn is_up(line: &Line) -> bool {
    line.connection.heard_at().is_some()
}

fn end_of_visit() -> Instant {
    Instant::now() + Duration::from_secs_f64(rand::random_range(VISIT_S))
}

async fn hear(line: &mut Option<Line>) -> Result<Option<ToDevice>, Closed> {
    Handle::hear_if(line.as_mut().map(|line| &mut line.connection)).await
}
