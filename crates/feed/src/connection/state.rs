//! A connection's sessions and requests.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use instep_model::{ClusterMap, DeviceId, SpaceId};
use instep_wire::{
    Challenge, Channel, ConnId, End, Fetch, LookUp, Now, PayloadMessage, RequestId, ToDevice, ToNode, limits::CHANNELS,
};

use super::{awaited::Awaited, depth::Depth, sessions::Sessions};
use crate::{
    config::Config,
    port::{Gauge, Port},
    requests::{Desk, Rank, Read, Request, Subject, Ticket, Want},
    ring::Rings,
    session::Following,
};

/// A device counts as widening for this long after it has selected more, and after its last page.
const WIDENING: Duration = Duration::from_secs(3);

/// Something that a device has asked beside its streams, and that waits for a barrier.
#[derive(Debug)]
pub(crate) struct Question {
    pub space: SpaceId,
    pub barrier: u64,
    pub topic: Topic,
}

#[derive(Debug)]
pub(crate) enum Topic {
    /// So many bytes of one.
    Sounding(u32),
    LookUp {
        channel: Channel,
        request: RequestId,
        what: LookUp,
    },
    Challenge {
        channel: Channel,
        request: RequestId,
        challenge: Challenge,
    },
}

impl Question {
    /// The subscription that it is a challenge of, if it is one.
    pub fn challenger(&self) -> Option<Channel> {
        if let Topic::Challenge { channel, .. } = self.topic { Some(channel) } else { None }
    }
}

#[derive(Debug)]
pub(crate) struct Connection {
    pub id: ConnId,
    pub device: DeviceId,
    /// The release that it says it runs.
    pub release: Option<Arc<str>>,
    /// The public address that it comes from, as far as a site's machines share that.
    pub network: Option<std::net::IpAddr>,
    pub port: Arc<Port>,
    /// How that stood when it was last read.
    pub gauge: Gauge,
    depth: Depth,
    /// The latest map that it is known to have, or 0.
    map_version: u64,
    /// The last one that it has been sent, or 0.
    sent_version: u64,
    pub sessions: Sessions,
    /// Why started streams have ended, until the device closes them. One that waits for places hears it only in that answer.
    pub ends: BTreeMap<Channel, End>,
    /// In order of rank.
    pub requests: VecDeque<Request>,
    pub questions: Vec<Question>,
    pub next_sounding_at: Now,
    /// The steps of comparisons that jobs are answering. While there are any, it makes no frames.
    pub answers: Vec<(Channel, u64)>,
    /// Whether its comparisons wait for a job to be free.
    pub is_in_line: bool,
    /// The ranks of the pulls that jobs are reading for it. Further ones of those ranks wait, so that answers keep their order.
    pub pulling: Vec<Rank>,
    /// How many look-ups jobs are reading for it.
    pub look_ups: usize,
    pub awaited: Awaited,
    /// Bytes of rounds less bytes of answers, while both wait.
    pub(super) round_lead: isize,
    /// The session that made the last frame, so that they take turns.
    pub last_channel: Channel,
    /// For each class, whether it has a place in the queue of a scheduler. It never has two.
    pub queued: [bool; 3],
    pub(super) widened_at: Option<Now>,
    /// From when its device counts as having all the content that it has asked for in bulk. `None` until that has been sent.
    filled_at: Option<Now>,
    pub(super) ticket: Option<Ticket>,
    pub compared_at: Option<Now>,
    /// See [`crate::Source::set_stranger`].
    pub is_stranger: bool,
}

impl Connection {
    pub fn new(id: ConnId, device: DeviceId, port: Arc<Port>) -> Self {
        Self {
            id,
            device,
            release: None,
            network: None,
            port,
            gauge: Gauge::default(),
            depth: Depth::default(),
            map_version: 0,
            sent_version: 0,
            sessions: Sessions::default(),
            ends: BTreeMap::new(),
            requests: VecDeque::new(),
            questions: Vec::new(),
            next_sounding_at: Now::ZERO,
            answers: Vec::new(),
            is_in_line: false,
            pulling: Vec::new(),
            look_ups: 0,
            awaited: Awaited::default(),
            round_lead: 0,
            last_channel: 0,
            queued: [false; 3],
            widened_at: None,
            filled_at: Some(Now::ZERO),
            ticket: None,
            compared_at: None,
            is_stranger: false,
        }
    }

    pub fn push(&mut self, message: &ToDevice) {
        if self.port.known_keys().note(self.device, message) {
            self.port.note_member();
        }
        self.port.push(message);
    }

    /// Finds out how its port stands. What has been queued there adds up until it is taken.
    pub fn read_gauge(&mut self, config: &Config, now: Now) {
        let gauge = self.port.gauge(self.depth.bytes(config.link_bytes));
        self.depth.add(gauge.new_bytes, now);
        self.gauge = Gauge { new_bytes: self.gauge.new_bytes + gauge.new_bytes, ..gauge };
    }

    pub fn note_map(&mut self, version: u64) {
        self.map_version = self.map_version.max(version);
    }

    /// Keeps a device's map current, so that it is not left knowing only nodes that have gone. Call it once the caller has
    /// spoken as a device, since a node that this one does not know yet could not read it.
    pub fn tell_map(&mut self, map: &ClusterMap) {
        if self.map_version.max(1) < map.version {
            self.show_map(map);
        }
    }

    /// The same ahead of a redirection. A device may have a later map from its cluster file, which has other owners.
    pub fn show_map(&mut self, map: &ClusterMap) {
        if self.map_version != map.version {
            self.send_map(map);
        }
    }

    /// The same for a device that has come to the wrong node. Its cluster file may have a draft of the same version.
    pub fn send_map(&mut self, map: &ClusterMap) {
        if self.sent_version != map.version {
            self.sent_version = map.version;
            self.note_map(map.version);
            self.push(&ToDevice::Map(map.clone()));
        }
    }

    /// The session that has had the last turn.
    pub fn last_session(&self) -> Option<&Following> {
        self.sessions.following(self.last_channel)
    }

    /// The session that has to leave its ring for `message`. One that only asks for content keeps its seat, or a crowd
    /// that widens would turn into as many streams to make, all as urgent as any other.
    pub fn channel_of(&self, message: &ToNode) -> Option<Channel> {
        match message {
            ToNode::Select { channel, .. }
            | ToNode::Sync { channel, .. }
            | ToNode::Pause { channel, .. }
            | ToNode::Fetch { channel, what: Fetch::Compare(_), .. } => Some(*channel),
            _ => None,
        }
    }

    pub fn channel_for(&self, space: SpaceId) -> Option<Channel> {
        self.sessions.iter().find(|(_, session)| session.space() == space).map(|(channel, _)| *channel)
    }

    /// A crowd that selects more leaves its rings at once, and must not then be ahead of other devices.
    pub fn note_if_wider(&mut self, message: &ToNode, now: Now) {
        if let ToNode::Select { channel, selection } = message
            && self.sessions.get(channel).is_some_and(|session| session.selection().clone().widen(selection))
        {
            self.widened_at = Some(now);
        }
    }

    pub fn is_widening(&self, now: Now) -> bool {
        self.widened_at.is_some_and(|time| now < time + WIDENING) || self.requests.iter().any(Request::is_page)
    }

    fn awaits_changes(&self) -> bool {
        self.open_requests() > self.requests.iter().filter(|request| request.is_payload()).count()
    }

    /// Whether its device waits for changes beside its streams, or may be about to ask for more. On a thin link, one answer
    /// is on its way for many seconds.
    pub fn review_fetching(&mut self, now: Now) -> bool {
        if self.filled_at.is_none() && !self.awaits_changes() && self.port.queued_bytes() == 0 {
            self.filled_at = Some(now + WIDENING);
        }
        self.awaits_changes() || self.filled_at.is_none_or(|at| now < at)
    }

    pub fn open_requests(&self) -> usize {
        self.requests.len() + self.answers.len() + self.pulling.len()
    }

    pub fn has_request_like(&self, like: &Request) -> bool {
        self.requests.iter().any(|request| (request.rank, request.is_payload()) == (like.rank, like.is_payload()))
    }

    /// Takes in what its device asks for, whether or not that is taken on.
    pub(super) fn note_request(&mut self, request: &Request) {
        if matches!(request.want, Want::Fetch(_, Fetch::Page { .. } | Fetch::Pull { urgent: false, .. })) {
            self.filled_at = None;
        }
    }

    pub fn add_request(&mut self, desk: &mut Desk, request: Request) {
        self.note_request(&request);
        desk.request_bytes += request.bytes();
        let at = self.requests.partition_point(|other| other.rank <= request.rank);
        let overtaken = self.requests.range(..at).position(|other| request.overtakes(other));
        self.requests.insert(overtaken.unwrap_or(at), request);
    }

    /// Puts a request ahead of the others of its rank.
    pub fn add_first(&mut self, desk: &mut Desk, request: Request) {
        desk.request_bytes += request.bytes();
        self.requests.insert(self.requests.partition_point(|other| other.rank < request.rank), request);
    }

    pub fn take_request(&mut self, desk: &mut Desk, at: usize) -> Option<Request> {
        self.requests.remove(at).inspect(|request| desk.request_bytes -= request.bytes())
    }

    /// Has a job answer one of its pulls or look-ups.
    pub fn begin_read(&mut self, desk: &mut Desk, read: Read) {
        match read.subject {
            Subject::Pull { .. } => self.pulling.push(read.rank()),
            Subject::LookUp(_) => self.look_ups += 1,
        }
        desk.reads.add(read);
    }

    pub fn end_read(&mut self, read: &Read) {
        match read.subject {
            Subject::Pull { .. } => self.pulling.retain(|rank| *rank != read.rank()),
            Subject::LookUp(_) => self.look_ups -= 1,
        }
    }

    /// Remembers why a stream is ending, if it has started.
    pub fn note_end(&mut self, channel: Channel, why: &End) {
        if self.ends.len() < CHANNELS && self.sessions.following(channel).is_some() {
            self.ends.insert(channel, why.clone());
        }
    }

    /// What a session that is about to end shows of the device.
    pub fn last_sighting(&mut self, channel: Channel, now: Now) -> Option<crate::session::Sighting> {
        let is_fetching = self.awaits_changes() || self.filled_at.is_none() && self.port.queued_bytes() > 0;
        self.sessions.get_mut(&channel)?.sighting(&self.port, is_fetching, &self.release, now)
    }

    /// Forgets a session and its requests.
    pub fn remove_session(&mut self, rings: &mut Rings, desk: &mut Desk, channel: Channel) {
        self.alight(rings, channel, Now::ZERO);
        self.sessions.remove(&channel);
        self.questions.retain(|question| question.challenger() != Some(channel));
        self.answers.retain(|(asking, _)| *asking != channel);
        for request in std::mem::take(&mut self.requests) {
            if request.channel != channel {
                self.requests.push_back(request);
                continue;
            }
            desk.request_bytes -= request.bytes();
            if request.is_payload() {
                self.push(&ToDevice::Payload(PayloadMessage::Missing { request: request.id }));
            }
        }
    }
}
