//! One device's connection: its sessions and requests, and the order in which they use the link.
//!
//! First come short messages such as verdicts, then the selected types. Skipped heads and requested content share the rest.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use instep_model::{ClusterMap, DeviceId};
use instep_wire::{Channel, ConnId, End, Fetch, Frame, Now, PayloadMessage, ToDevice, limits::FRAME_BYTES};

use crate::{
    Config, Totals,
    answering::Answering,
    content::Pages,
    extending::Extending,
    jobs::Jobs,
    origin::Visit,
    paging::Paging,
    parts::Parts,
    placing::Placing,
    request::{Failure, Request, Stop, Want, soon},
    runs::Runs,
    scheduler::Class,
    session::{Session, Turn},
    space::Spaces,
};

/// A link that asks for frames shorter than a TLS record would take too long over a full one.
const THIN_FRAME_BYTES: usize = 16 << 10;
/// A frame goes in fragments if it is longer than this many of those that the device has asked for.
const WHOLE_FRAMES: usize = 4;

/// What all connections share.
#[derive(Debug)]
pub(crate) struct Shared {
    pub config: Config,
    pub map: ClusterMap,
    pub spaces: Spaces,
    pub pages: Pages,
    pub runs: Runs,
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
    pub device: DeviceId,
    /// The latest map that it is known to have.
    map_version: u64,
    pub sessions: BTreeMap<Channel, Session>,
    /// Frames that belong to no stream. They go out before all else, and need no credit.
    urgent: VecDeque<Frame>,
    /// What is left of a frame that is going out in fragments.
    unfinished: Bytes,
    unfinished_class: Class,
    /// Frames of streams that are made already, and go out next.
    messages: VecDeque<Frame>,
    pub message_bytes: usize,
    /// In order of rank.
    pub requests: VecDeque<Request>,
    /// The steps of comparisons that jobs are answering. While there are any, only `messages` go out.
    pub answers: Vec<(Channel, u64)>,
    /// Whether its comparisons wait for a job to be free.
    pub is_in_line: bool,
    /// Whether a job is reading a part of a history for it.
    pub awaits_part: bool,
    /// Bytes of rounds less bytes of answers, while both wait.
    round_lead: isize,
    /// The session that made the last frame, so that they take turns.
    last_channel: Channel,
    /// Bytes handed to the driver and not yet on the socket.
    pub link_bytes: usize,
    /// Bytes of all frames so far, and how far the device lets them go with streams and answers.
    pub sent_bytes: u64,
    pub credit_bytes: u64,
    /// The longest frame that the device's link takes in good time.
    pub frame_bytes: usize,
    /// For each class, whether it has a place in the queue of a scheduler. It never has two.
    pub queued: [bool; 4],
    pub heard_at: Now,
    pub sent_at: Now,
    pub paged_at: Option<Now>,
    pub compared_at: Option<Now>,
}

impl Connection {
    pub fn new(device: DeviceId, now: Now) -> Self {
        Self {
            device,
            map_version: 1,
            sessions: BTreeMap::new(),
            urgent: VecDeque::new(),
            unfinished: Bytes::new(),
            unfinished_class: Class::Urgent,
            messages: VecDeque::new(),
            message_bytes: 0,
            requests: VecDeque::new(),
            answers: Vec::new(),
            is_in_line: false,
            awaits_part: false,
            round_lead: 0,
            last_channel: 0,
            link_bytes: 0,
            sent_bytes: 0,
            credit_bytes: u64::MAX,
            frame_bytes: FRAME_BYTES,
            queued: [false; 4],
            heard_at: now,
            sent_at: now,
            paged_at: None,
            compared_at: None,
        }
    }

    /// Queues a frame that may overtake all streams.
    pub fn push_frame(&mut self, frame: Frame) {
        self.message_bytes += frame.len();
        self.urgent.push_back(frame);
    }

    pub fn push(&mut self, message: &ToDevice) {
        let frame = Frame::of(message);
        if matches!(
            message,
            ToDevice::Verdicts { .. } | ToDevice::Echo { .. } | ToDevice::Payload(PayloadMessage::Want { .. })
        ) {
            return self.push_frame(frame);
        }
        self.message_bytes += frame.len();
        self.messages.push_back(frame);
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
        if matches!(why, End::Redirect(_)) {
            self.push(&ToDevice::Map(shared.map.clone()));
        }
        self.push(&ToDevice::Ended { channel, why });
        self.remove_session(shared, channel);
    }

    /// The most urgent kind of work for which the link has room.
    pub fn class(&self, config: &Config, now: Now) -> Option<Class> {
        let window = config.link_bytes;
        let has_credit = self.sent_bytes < self.credit_bytes;
        let is_made = !self.messages.is_empty() || !self.unfinished.is_empty();
        if (!self.urgent.is_empty() || is_made && has_credit) && self.link_bytes < 4 * window {
            // The rest of a long frame counts against the same budget as its start.
            let is_rest = self.urgent.is_empty() && !self.unfinished.is_empty();
            return Some(if is_rest { self.unfinished_class } else { Class::Urgent });
        }
        if is_made || !self.urgent.is_empty() || !self.answers.is_empty() || self.link_bytes >= window || !has_credit {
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
        if let Some(frame) = self.urgent.pop_front() {
            self.message_bytes -= frame.len();
            return Ok(Some(frame));
        }
        let is_apart = self.frame_bytes < THIN_FRAME_BYTES;
        if self.unfinished.is_empty() {
            let Some(mut frame) = self.next_whole_frame(conn, visit, shared, class, now)? else { return Ok(None) };
            if frame.len() <= WHOLE_FRAMES * self.frame_bytes {
                frame.is_apart = is_apart && frame.len() > self.frame_bytes / 4;
                return Ok(Some(frame));
            }
            (self.unfinished, self.unfinished_class) = (frame.joined(), class);
        }
        let bytes = self.unfinished.split_to(self.unfinished.len().min(self.frame_bytes));
        let mut frame = Frame::of(&ToDevice::Fragment { bytes, is_last: self.unfinished.is_empty() });
        frame.is_apart = is_apart;
        Ok(Some(frame))
    }

    fn next_whole_frame(
        &mut self,
        conn: ConnId,
        visit: &mut Visit<'_>,
        shared: &mut Shared,
        class: Class,
        now: Now,
    ) -> Result<Option<Frame>, Stop> {
        if let Some(frame) = self.messages.pop_front() {
            self.message_bytes -= frame.len();
            return Ok(Some(frame));
        }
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
        let piece = PayloadMessage::next_of(id, &mut bytes, self.frame_bytes);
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
        let config = &Config { frame_bytes: shared.config.frame_bytes.min(self.frame_bytes), ..shared.config.clone() };
        let turn = &mut Turn { visit, space, device: self.device, config, runs: &mut shared.runs, conn, now };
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
        request.answer((conn, self.device), origin, shared, (space, 2 * WHOLE_FRAMES * self.frame_bytes))
    }
}

#[derive(Debug, Clone, Copy)]
enum Step {
    Selected,
    Round,
    Trailing,
    Request(usize),
}
