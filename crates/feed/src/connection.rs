//! One device's connection: its sessions and requests, and the order in which they use the link.
//!
//! Its [port](crate::port) puts verdicts first. Of the frames made here, the selected types come first. Skipped heads and requested content share the rest.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use instep_model::{ClusterMap, DeviceId, SpaceId};
use instep_wire::{Channel, ConnId, End, Fetch, Frame, Now, PayloadMessage, ToDevice, ToNode};

use crate::{
    Config, Totals,
    answering::Answering,
    content::Pages,
    depth::Depth,
    extending::Extending,
    jobs::Jobs,
    origin::Visit,
    paging::Paging,
    parts::Parts,
    placing::Placing,
    port::{Gauge, Port, WHOLE_FRAMES},
    request::{Failure, Request, Stop, Want, soon},
    ring::Rings,
    runs::Runs,
    scheduler::Class,
    session::Session,
    space::Spaces,
    turn::Turn,
};

/// What all connections share.
#[derive(Debug)]
pub(crate) struct Shared {
    pub config: Config,
    pub map: ClusterMap,
    pub spaces: Spaces,
    pub pages: Pages,
    pub runs: Runs,
    pub rings: Rings,
    pub answering: Jobs<Answering>,
    pub paging: Jobs<Paging>,
    pub parts: Jobs<Parts>,
    pub extending: Jobs<Extending>,
    pub placing: Jobs<Placing>,
    pub totals: Totals,
    /// The size of all waiting requests.
    pub request_bytes: usize,
}

impl Shared {
    pub fn new(config: Config, map: ClusterMap) -> Self {
        let (spaces, pages, runs, answering, paging, parts, extending, placing, totals) = Default::default();
        Self {
            config,
            map,
            spaces,
            pages,
            runs,
            rings: Rings::default(),
            answering,
            paging,
            parts,
            extending,
            placing,
            totals,
            request_bytes: 0,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Connection {
    pub id: ConnId,
    pub device: DeviceId,
    pub port: Arc<Port>,
    /// How that stood when it was last read.
    pub gauge: Gauge,
    depth: Depth,
    /// The latest map that it is known to have.
    map_version: u64,
    pub sessions: BTreeMap<Channel, Session>,
    /// In order of rank.
    pub requests: VecDeque<Request>,
    /// The steps of comparisons that jobs are answering. While there are any, it makes no frames.
    pub answers: Vec<(Channel, u64)>,
    /// Whether its comparisons wait for a job to be free.
    pub is_in_line: bool,
    /// Whether a job is reading a part of a history for it.
    pub awaits_part: bool,
    /// Bytes of rounds less bytes of answers, while both wait.
    round_lead: isize,
    /// The session that made the last frame, so that they take turns.
    last_channel: Channel,
    /// For each class, whether it has a place in the queue of a scheduler. It never has two.
    pub queued: [bool; 3],
    pub paged_at: Option<Now>,
    pub compared_at: Option<Now>,
}

impl Connection {
    pub fn new(id: ConnId, device: DeviceId, port: Arc<Port>) -> Self {
        Self {
            id,
            device,
            port,
            gauge: Gauge::default(),
            depth: Depth::default(),
            map_version: 1,
            sessions: BTreeMap::new(),
            requests: VecDeque::new(),
            answers: Vec::new(),
            is_in_line: false,
            awaits_part: false,
            round_lead: 0,
            last_channel: 0,
            queued: [false; 3],
            paged_at: None,
            compared_at: None,
        }
    }

    pub fn push(&mut self, message: &ToDevice) {
        self.port.push(message);
    }

    /// Finds out how its port stands. What has been queued there adds up until it is taken.
    pub fn read_gauge(&mut self, config: &Config, now: Now) {
        let gauge = self.port.gauge(self.depth.bytes(config.link_bytes));
        self.depth.add(gauge.new_bytes, now);
        self.gauge = Gauge { new_bytes: self.gauge.new_bytes + gauge.new_bytes, ..gauge };
    }

    /// Keeps a device's map current, so that it is not left knowing only nodes that have gone. Call it once the caller has
    /// spoken as a device, since a node that this one does not know yet could not read it.
    pub fn tell_map(&mut self, map: &ClusterMap) {
        if self.map_version < map.version {
            self.map_version = map.version;
            self.push(&ToDevice::Map(map.clone()));
        }
    }

    /// The session that has had the last turn.
    pub fn last_session(&self) -> Option<&Session> {
        self.sessions.get(&self.last_channel)
    }

    /// The session that `message` asks something of.
    pub fn channel_of(&self, message: &ToNode) -> Option<Channel> {
        match message {
            ToNode::Select { channel, .. }
            | ToNode::Sync { channel, .. }
            | ToNode::Pause { channel, .. }
            | ToNode::Fetch { channel, .. } => Some(*channel),
            ToNode::Payload(PayloadMessage::Want { key, .. }) => self.channel_for(key.space),
            _ => None,
        }
    }

    pub fn channel_for(&self, space: SpaceId) -> Option<Channel> {
        self.sessions.iter().find(|(_, session)| session.space == space).map(|(channel, _)| *channel)
    }

    pub fn open_requests(&self) -> usize {
        self.requests.len() + self.answers.len()
    }

    pub fn has_request_like(&self, like: &Request) -> bool {
        self.requests.iter().any(|request| (request.rank(), request.is_payload()) == (like.rank(), like.is_payload()))
    }

    pub fn add_request(&mut self, shared: &mut Shared, request: Request) {
        shared.request_bytes += request.bytes();
        let at = self.requests.partition_point(|other| other.rank() <= request.rank());
        self.requests.insert(at, request);
    }

    /// Puts a request ahead of the others of its rank.
    pub fn add_first(&mut self, shared: &mut Shared, request: Request) {
        shared.request_bytes += request.bytes();
        self.requests.insert(self.requests.partition_point(|other| other.rank() < request.rank()), request);
    }

    pub fn take_request(&mut self, shared: &mut Shared, at: usize) -> Option<Request> {
        self.requests.remove(at).inspect(|request| shared.request_bytes -= request.bytes())
    }

    /// Forgets a session and its requests.
    pub fn remove_session(&mut self, shared: &mut Shared, channel: Channel) {
        self.alight(shared, channel, Now::ZERO);
        self.sessions.remove(&channel);
        self.answers.retain(|(asking, _)| *asking != channel);
        for request in std::mem::take(&mut self.requests) {
            if request.channel != channel {
                self.requests.push_back(request);
                continue;
            }
            shared.request_bytes -= request.bytes();
            if request.is_payload() {
                self.push(&ToDevice::Payload(PayloadMessage::Missing { request: request.id }));
            }
        }
    }

    pub fn end_session(&mut self, shared: &mut Shared, channel: Channel, why: End) {
        // Nothing of its ring may follow the end.
        self.alight(shared, channel, Now::ZERO);
        if matches!(why, End::Redirect(_)) {
            self.push(&ToDevice::Map(shared.map.clone()));
        }
        self.push(&ToDevice::Ended { channel, why });
        self.remove_session(shared, channel);
    }

    /// The most urgent kind of work for which the link has room.
    pub fn class(&self, now: Now) -> Option<Class> {
        self.class_if(self.gauge.has_room, now)
    }

    /// Whether a turn of this `class` has another frame. A catch-up that has the link to itself goes `deep`.
    pub fn goes_on(&self, class: Class, deep: bool, now: Now) -> bool {
        let is_deep = deep && self.gauge.has_depth && self.requests.is_empty() && self.sessions.len() == 1;
        let has_room = match class {
            Class::Live => self.gauge.has_room,
            Class::CatchUp => is_deep,
            Class::Bulk => false,
        };
        self.class_if(has_room, now) == Some(class)
    }

    fn class_if(&self, has_room: bool, now: Now) -> Option<Class> {
        if self.sessions.is_empty() || !self.answers.is_empty() || !has_room {
            return None;
        }
        let due = self.sessions.values().filter(|session| session.has_selected_due() || session.has_round_due(now));
        let streams = due.map(|session| if session.behind { Class::CatchUp } else { Class::Live });
        let request =
            self.next_request().map(|at| if self.requests[at].rank() < 2 { Class::CatchUp } else { Class::Bulk });
        let trailing = self.sessions.values().any(Session::has_content_due).then_some(Class::CatchUp);
        streams.chain(request).chain(trailing).min()
    }

    /// The place of the first request whose session is flowing, and that need not wait for a job.
    fn next_request(&self) -> Option<usize> {
        self.requests.iter().position(|request| {
            !(self.is_in_line && request.is_comparison() || self.awaits_part && request.is_ordinary_pull())
                && self.sessions.get(&request.channel).is_some_and(Session::is_flowing)
        })
    }

    /// The next frame, if the work that gave the connection its `class` yields one.
    pub fn next_frame(
        &mut self,
        conn: ConnId,
        visit: &mut Visit<'_>,
        shared: &mut Shared,
        class: Class,
        now: Now,
    ) -> Result<Option<Frame>, Stop> {
        let (channel, step) = if let Some(channel) = self.next_session(Session::has_selected_due) {
            (channel, Step::Selected)
        } else {
            let round = self.next_session(|session| session.has_round_due(now)).map(|channel| (channel, Step::Round));
            let request = self.next_request().map(|at| (self.requests[at].channel, Step::Request(at)));
            let is_urgent = self.next_request().is_some_and(|at| self.requests[at].rank() == 0);
            let trailing = || self.next_session(Session::has_content_due).map(|channel| (channel, Step::Trailing));
            let other = request.or_else(trailing).filter(|_| class > Class::Live);
            let Some(next) = (if self.round_lead <= 0 && !is_urgent { round.or(other) } else { other.or(round) })
            else {
                return Ok(None);
            };
            next
        };
        let outcome = self.take_step(conn, visit, shared, channel, step, now);
        if !matches!(outcome, Err(Failure::Stop(Stop::NeedsNode))) {
            self.last_channel = channel;
        }
        match outcome {
            Ok(message) => {
                let frame = message.map(|message| Frame::of(&self.first_piece(shared, channel, message)));
                let bytes = frame.as_ref().map_or(0, Frame::len) as isize;
                self.round_lead = match step {
                    Step::Selected => self.round_lead,
                    Step::Round => self.round_lead.min(0) + bytes,
                    Step::Request(_) | Step::Trailing => self.round_lead.max(0) - bytes,
                };
                Ok(frame)
            }
            Err(Failure::Ended(why)) => {
                self.end_session(shared, channel, why);
                Ok(None)
            }
            Err(Failure::Stop(stop)) => Err(stop),
        }
    }

    /// Cuts a part of a payload to the size of a frame, and leaves the rest first in line.
    fn first_piece(&mut self, shared: &mut Shared, channel: Channel, message: ToDevice) -> ToDevice {
        let ToDevice::Payload(PayloadMessage::Part { request: id, mut bytes }) = message else { return message };
        let piece = PayloadMessage::next_of(id, &mut bytes, self.gauge.frame_bytes);
        if !bytes.is_empty() {
            let rest = ToDevice::Payload(PayloadMessage::Part { request: id, bytes });
            self.add_first(shared, Request { channel, id, want: Want::Answered(Box::new(rest)) });
        }
        ToDevice::Payload(piece)
    }

    fn next_session(&self, is_due: impl Fn(&Session) -> bool) -> Option<Channel> {
        let later = self.sessions.range(self.last_channel.saturating_add(1)..);
        later.chain(&self.sessions).find(|(_, session)| is_due(session)).map(|(channel, _)| *channel)
    }

    fn take_step(
        &mut self,
        conn: ConnId,
        visit: &mut Visit<'_>,
        shared: &mut Shared,
        channel: Channel,
        step: Step,
        now: Now,
    ) -> Result<Option<ToDevice>, Failure> {
        if let Step::Request(at) = step
            && self.requests[at].is_comparison()
            && !self.finds_job(conn, at, &mut shared.answering)
        {
            return Ok(None);
        }
        let session = self.sessions.get_mut(&channel).ok_or(End::Unavailable)?;
        let space = shared.spaces.get(session.space).ok_or(End::Unavailable)?;
        // Few sizes, since each has runs of its own.
        let (wanted, usual) = (self.gauge.frame_bytes, shared.config.frame_bytes);
        let config =
            &Config { frame_bytes: if wanted < usual { 1 << wanted.ilog2() } else { usual }, ..shared.config.clone() };
        session.is_thin = wanted < usual;
        let turn = &mut Turn { visit, space, reader: Some(self.device), config, runs: &mut shared.runs, now };
        let members = session.members_frame(turn)?;
        if members.is_some() || !session.is_flowing() {
            return Ok(members);
        }
        let at = match step {
            Step::Selected | Step::Trailing => return session.selected_frame(turn),
            Step::Round => return session.round_frame(turn),
            Step::Request(at) => at,
        };
        let space = session.space;
        if let Want::Fetch(ty, Fetch::Compare(_)) = &self.requests[at].want
            && turn.visit.origin()?.relays.get(space).is_none()
        {
            // A comparison is about one instant.
            let (before, is_there) = session.frame_before_answer(turn, ty)?;
            if is_there {
                let store = visit.origin()?.node.store(space)?;
                self.begin_answers((conn, channel), shared, (store, space, &ty.clone()), now)?;
            }
            return Ok(before);
        }
        if let Want::Fetch(ty, Fetch::Page { .. } | Fetch::Pull { .. }) = &self.requests[at].want
            && !session.is_in_order(turn.space, ty)
        {
            return Ok(self.take_request(shared, at).map(|request| soon(request.id)));
        }
        if matches!(self.requests[at].want, Want::Fetch(_, Fetch::Page { .. })) {
            self.paged_at = Some(now);
        }
        if let Some(answer) = self.requests[at].answer_at_hand(shared, space, now) {
            self.take_request(shared, at);
            return Ok(Some(answer));
        }
        let origin = visit.origin()?;
        let request = self.take_request(shared, at).ok_or(End::Unavailable)?;
        if let Some(part) = request.part(origin, space) {
            self.awaits_part = true;
            shared.parts.wait((conn, request.id), (request, Some(part)));
            return Ok(None);
        }
        request.answer((conn, self.device), origin, shared, (space, 2 * WHOLE_FRAMES * self.gauge.frame_bytes))
    }
}

#[derive(Debug, Clone, Copy)]
enum Step {
    Selected,
    Round,
    Trailing,
    Request(usize),
}
