//! Connections to nodes: one to each, [lanes] aside, shared by all spaces, dialled on demand and closed when silent or unused.
//!
//! Every time-out here follows the measured round trip, and counts from the last byte that came, not the last frame.

mod appeals;
mod doors;
mod doubts;
mod hush;
mod lanes;
mod openings;
mod site;
mod spacing;
mod stall;
mod turns;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use instep_model::{NodeIndex, NodeInfo, SpaceId};
use instep_payload::Fetcher;
use instep_wire::{
    Approach, Awaited, Beginnings, Channel, ConnId, Estimator, Fragments, Now, Path, PayloadKey, PayloadPart,
    RequestId, Stamp, ToNode,
    limits::{DEVICE_SILENCE, LEAST_BYTES_PER_S, LONGEST_DIAL, LONGEST_ROUND_TRIP},
};

pub use self::doors::SITE_NODE;
use self::{doors::Sites, doubts::Doubts, lanes::Lane, openings::Openings, site::Estimators};
pub(crate) use self::{
    doors::{ReachedBox, Sighting},
    spacing::Spacing,
    stall::{Debtor, Stall},
};
use crate::{Config, Output, Pace, clock::Clock};

/// A connection that no space has used for this long is closed.
const UNUSED: Duration = Duration::from_secs(30);
/// A connection that lasts this long has had time to go on with the frames that earlier ones have begun.
const LASTING: Duration = Duration::from_secs(300);

/// A node's request for part of a payload, not yet answered in full.
#[derive(Debug)]
pub(crate) struct Upload {
    pub request: RequestId,
    pub key: PayloadKey,
    pub part: PayloadPart,
    /// What is left to send, once the part has been read.
    pub rest: Option<Bytes>,
}

impl Upload {
    fn bytes_left(&self) -> u64 {
        self.rest.as_ref().map_or(self.part.bytes(&self.key), |rest| rest.len() as u64)
    }
}

#[derive(Debug)]
pub(crate) struct Connection {
    pub node: NodeIndex,
    pub up: bool,
    /// Whether it leads to a site relay. It then says nothing of the link to the nodes.
    pub is_site: bool,
    /// When the last bytes came, or else when the dial began. No bytes can come until a round trip after the dial's end.
    pub heard: Now,
    /// For how long after that it is above doubt.
    trust: Duration,
    /// When it is given up, however slow the dial was, unless its node has been heard.
    first_byte_by: Option<Now>,
    dialled_at: Now,
    spoke: Now,
    used: Now,
    /// When the app said that the network has changed, unless the node has answered since.
    woken_at: Option<Now>,
    pub path: Path,
    pub fragments: Fragments,
    /// The device's rate of sending, as last measured.
    bytes_per_s: f64,
    /// Bytes given to the driver that the socket has not yet taken.
    pub unsent: usize,
    /// What the node has said that it can do.
    pub capabilities: instep_wire::Capabilities,
    pub uploads: VecDeque<Upload>,
    /// Whether the node has been told that this device has a payload which the cluster has lost.
    pub brings_back: bool,
    /// When the node last asked for part of a payload, or was sent some.
    pub uploaded: Now,
    /// The end of the last that it was sent.
    pub upload_place: u64,
    /// The space of each part asked of the node.
    pub downloads: BTreeMap<RequestId, SpaceId>,
    /// When it last carried more than beats.
    stirred: Now,
    is_hushed: bool,
    /// The subscriptions that the node's joint beats are for.
    pub idle_channels: BTreeSet<Channel>,
    lane: Option<Lane>,
    /// When lanes may next be dialled for it.
    lanes_at: Now,
}

impl Connection {
    fn dialling(node: NodeIndex, way: &Estimator, now: Now) -> Self {
        Self {
            node,
            up: false,
            is_site: false,
            heard: now,
            trust: way.patience(Awaited::Dial),
            first_byte_by: None,
            dialled_at: now,
            spoke: now,
            used: now,
            woken_at: None,
            path: Path::default(),
            fragments: Fragments::default(),
            bytes_per_s: LEAST_BYTES_PER_S,
            unsent: 0,
            capabilities: Default::default(),
            uploads: VecDeque::new(),
            brings_back: false,
            uploaded: now,
            upload_place: 0,
            downloads: BTreeMap::new(),
            stirred: now,
            is_hushed: false,
            idle_channels: BTreeSet::new(),
            lane: None,
            lanes_at: now,
        }
    }

    pub fn is_quiet(&self, now: Now) -> bool {
        !self.up || now >= self.doubtful_at()
    }

    /// When another node is worth trying as well, unless this one is heard first.
    pub fn doubtful_at(&self) -> Now {
        self.heard + self.trust
    }

    /// Queues a request behind the others, unless it is for a payload that overtakes one of them.
    pub fn add_upload(&mut self, upload: Upload) {
        let overtaken = self.uploads.iter().position(|other| upload.key.overtakes(other.bytes_left()));
        self.uploads.insert(overtaken.unwrap_or(self.uploads.len()), upload);
    }

    /// Names the end of all that has been sent so far.
    pub fn place(&self) -> u64 {
        self.path.place()
    }

    /// Whether the frame that ends at `place` is still on its way up, on a link that may be as thin as any.
    pub fn is_crossing(&self, place: u64, now: Now) -> bool {
        self.path.due_at(place, LEAST_BYTES_PER_S).is_some_and(|at| now < at + self.trust)
    }

    /// When the node should have said that it has the frame that ends at `place`. Zero if it owes no such word.
    pub fn due_at(&self, place: u64) -> Now {
        self.path.due_at(place, self.bytes_per_s).unwrap_or_default()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Links {
    pub open: BTreeMap<ConnId, Connection>,
    last: u64,
    /// Dials that were passed over and go on, a few to a node at most, since the link may be longer than was thought.
    overdue: BTreeMap<ConnId, Connection>,
    /// The last of them that has got through.
    pub late: Option<ConnId>,
    /// How often a connection has come up or gone.
    pub changes: u64,
    /// The last node that was given up or passed over, and why, unless a dial has worked since.
    pub failure: Option<(NodeIndex, &'static str)>,
    /// When the pause ends that a space last began after finding no node.
    pub retry_at: Now,
    estimators: Estimators,
    /// See [`Spacing`].
    next_upload_at: Now,
    pub doubts: Doubts,
    /// For each space, the last list of lost payloads of which the device holds none.
    lacked_lists: BTreeMap<SpaceId, u64>,
    pub openings: Openings,
    pub sites: Sites,
    beginnings: Beginnings,
    /// The connection of the last sounding.
    sounder: Option<ConnId>,
    /// The last round trip to each node that has been connected.
    distances: BTreeMap<NodeIndex, Duration>,
}

impl Links {
    pub fn to(&self, node: NodeIndex) -> Option<(ConnId, &Connection)> {
        self.open
            .iter()
            .find(|(_, link)| link.node == node && link.lane.is_none() && !link.is_site)
            .map(|(conn, link)| (*conn, link))
    }

    /// A connection to `node` that is up without a dial.
    #[cfg(test)]
    pub fn open_at_once(&mut self, node: NodeIndex, now: Now) -> ConnId {
        self.last += 1;
        self.open
            .insert(ConnId(self.last), Connection { up: true, ..Connection::dialling(node, self.estimator(), now) });
        self.review(now);
        ConnId(self.last)
    }

    /// The connection to `node`, if it is up and has missed no heartbeat.
    pub fn heard_from(&self, node: NodeIndex, now: Now) -> Option<ConnId> {
        self.to(node).filter(|(_, link)| !link.is_quiet(now)).map(|(conn, _)| conn)
    }

    /// Whether a node of the cluster is connected.
    pub fn is_up(&self) -> bool {
        self.up_to_nodes().next().is_some()
    }

    fn up_to_nodes(&self) -> impl Iterator<Item = &Connection> {
        self.open.values().filter(|link| link.up && !link.is_site)
    }

    /// Whether the link is known to be thin or long.
    pub fn is_thin(&self) -> bool {
        self.estimators.nodes.is_thin()
    }

    pub fn note_failure(&mut self, conn: ConnId, why: &'static str) {
        self.failure = self.open.get(&conn).filter(|link| !link.is_site).map(|link| (link.node, why)).or(self.failure);
    }

    /// The measured bytes per second up and down, each if that way is now full.
    pub fn rates_if_full(&self) -> [Option<f64>; 2] {
        let is_sending = self.open.values().any(|link| link.is_crossing(link.place(), link.heard));
        [
            self.estimators.nodes.bytes_per_s_up().filter(|_| is_sending),
            self.bytes_per_s_down().filter(|_| self.is_receiving()),
        ]
    }

    /// Whether bulk has had to rest for the sake of others `since` then.
    pub fn is_shared(&self, since: Now) -> bool {
        self.estimators.nodes.turns.waits_since().is_some_and(|at| at <= since)
            || self.open.values().any(|link| link.path.gave_way_at() > since)
    }

    /// The measured bytes per second down.
    pub fn bytes_per_s_down(&self) -> Option<f64> {
        self.feeding().bytes_per_s_down()
    }

    /// The network's round trip, going by the quickest connection. Any other may be waiting for its node.
    pub fn round_trip(&self) -> Duration {
        self.estimators.nodes.round_trip()
    }

    /// The round trip to `node`, if it has ever been measured.
    pub fn distance(&self, node: NodeIndex) -> Option<Duration> {
        self.distances.get(&node).copied()
    }

    /// That of the link to the nodes.
    pub fn estimator(&self) -> &Estimator {
        &self.estimators.nodes
    }

    /// How long the link now takes over a short message and its answer.
    pub fn lag(&self) -> Duration {
        self.estimators.nodes.lag()
    }

    /// The size that a frame to a node should have.
    pub fn frame_bytes(&self) -> usize {
        let sizes = self.up_to_nodes().map(|link| link.path.frame_bytes(&self.estimators.nodes));
        sizes.min().unwrap_or(self.estimators.nodes.frame_bytes_up())
    }

    /// The longest answer to ask for, if the link is so thin that a usual one takes seconds, or may yet turn out so. Heads
    /// wait behind an answer that has begun.
    pub fn most_answer_bytes(&self) -> Option<usize> {
        Some(self.feeding().assumed_bytes_per_s_down()).filter(|rate| *rate < 64e3).map(|rate| rate as usize)
    }

    /// How much may be asked for at a time on such a link. The requests for more would only delay the first answer.
    pub fn most_asked_bytes(&self) -> Option<usize> {
        self.most_answer_bytes().map(|answer_bytes| self.feeding().window_bytes_down() + 2 * answer_bytes)
    }

    /// The longest answer in a comparison, which on any thin or long link must be able to go on after a cut.
    pub fn most_compared_bytes(&self) -> Option<usize> {
        self.estimators.nodes.bytes_per_s_down().filter(|_| self.is_thin()).map(|rate| rate as usize)
    }

    /// Whether to send an offer now. Offers may go beyond the window, so that uploads never keep them out. They yield
    /// to other devices only if there `is_backlog`.
    pub fn has_room(&self, conn: ConnId, is_backlog: bool) -> bool {
        self.open.get(&conn).is_some_and(|link| {
            link.unsent < 256 << 10
                && link.path.has_room(&self.estimators.nodes, if link.uploads.is_empty() { 1 } else { 2 }, is_backlog)
        })
    }

    /// Whether to send more of a payload now.
    pub fn has_room_for_upload(&self, conn: ConnId) -> bool {
        self.open
            .get(&conn)
            .is_some_and(|link| link.unsent < 32 << 10 && link.path.has_room_for_bulk(&self.estimators.nodes))
    }

    /// Whether an upload has had no frame for too long.
    pub fn is_owed_a_frame(&self, conn: ConnId, now: Now) -> bool {
        self.open.get(&conn).is_some_and(|link| {
            now >= link.uploaded + link.path.longest_upload_pause(&self.estimators.nodes)
                && !link.is_crossing(link.upload_place, now)
        })
    }

    /// The size that a piece of a payload should have.
    pub fn piece_bytes(&self) -> usize {
        let sizes = self.up_to_nodes().map(|link| link.path.piece_bytes(&self.estimators.nodes));
        sizes.min().unwrap_or(self.estimators.nodes.frame_bytes_up())
    }

    /// Whether part of a payload is waiting for `conn` or its lanes, or is on its way over them.
    pub fn is_uploading(&self, conn: ConnId, now: Now) -> bool {
        let mut links = self.open.iter().filter(|(other, _)| self.main_of(**other) == conn);
        links.any(|(_, link)| !link.uploads.is_empty() || link.is_crossing(link.upload_place, now))
    }

    /// Whether feed, content or an upload would be interrupted by a change of node.
    pub fn is_busy(&self) -> bool {
        self.is_receiving() || self.open.values().any(|link| !link.uploads.is_empty())
    }

    /// Whether feed or content is filling the link.
    pub fn is_receiving(&self) -> bool {
        !self.feeding().queue().is_zero()
    }

    fn hear(&mut self, conn: ConnId, bytes: usize, is_whole: bool, now: Now) -> bool {
        let Some(link) = self.open.get_mut(&conn).filter(|link| link.up) else { return false };
        link.heard = now;
        link.first_byte_by = None;
        link.path.note_arrival(self.estimators.of_mut(link.is_site), bytes, is_whole, now);
        self.review(now);
        true
    }

    pub fn sounded(&mut self, conn: ConnId, now: Now) {
        self.sounder = Some(conn);
        self.estimators.nodes.sounded(now);
    }

    pub fn echoed(&mut self, conn: ConnId, at_us: u64, now: Now) {
        if let Some(link) = self.open.get_mut(&conn) {
            link.path.note_echo(self.estimators.of_mut(link.is_site), at_us, now);
            self.distances.insert(link.node, link.path.round_trip());
            link.woken_at.take_if(|at| link.path.called_at() < Some(*at));
            self.review(now);
        }
    }

    /// Whether a dial to `node` goes on although it has been passed over.
    pub fn has_overdue_dial(&self, node: NodeIndex) -> bool {
        self.overdue.values().any(|link| link.node == node)
    }

    /// The longest that a frame with this `stamp` can have been on its way, if it has come on `conn` at `now`.
    pub fn time_on_link(&self, conn: ConnId, stamp: Stamp, now: Now) -> Duration {
        let clock = self.open.get(&conn).and_then(|link| link.path.node_clock());
        clock.map_or(self.lag(), |clock| clock.time_on_link(stamp, now))
    }

    /// Brings what follows from the measurements up to date.
    fn review(&mut self, now: Now) {
        for is_site in [false, true] {
            let is_its = |link: &Connection| link.up && link.is_site == is_site;
            let way = self.estimators.of_mut(is_site);
            way.review(self.open.values().filter(|link| is_its(link)).map(|link| &link.path), now);
            let trust = way.patience(Awaited::Heartbeat);
            for link in self.open.values_mut().filter(|link| is_its(link)) {
                link.trust = trust + link.hush();
                link.bytes_per_s = way.bytes_per_s_up().unwrap_or(LEAST_BYTES_PER_S);
            }
        }
    }
}

/// The connections, with what it takes to dial, send on and close them. It has no access to the store.
#[derive(Debug)]
pub(crate) struct Net<'a> {
    pub links: &'a mut Links,
    pub config: &'a Config,
    pub pace: Pace,
    pub clock: &'a mut Clock,
    pub outputs: &'a mut VecDeque<Output>,
    /// It is told of each connection that ends.
    pub fetcher: &'a mut Fetcher,
}

impl Net<'_> {
    /// Sends a message, and says how many bytes it took.
    pub fn send(&mut self, conn: ConnId, message: &ToNode) -> u64 {
        let frame = instep_wire::encode(message);
        let bytes = frame.len() as u64;
        self.send_frame(conn, frame);
        bytes
    }

    /// The connection to `node`, which may still be dialling. `None` if the map has no such node, or the device is paused.
    pub fn dial(&mut self, node: NodeIndex) -> Option<ConnId> {
        self.dial_with(node, self.links.approach(self.clock.now))
    }

    fn dial_with(&mut self, node: NodeIndex, approach: Approach) -> Option<ConnId> {
        if let Some((conn, _)) = self.links.to(node) {
            return Some(conn);
        }
        self.dial_another(node, approach)
    }

    fn dial_another(&mut self, node: NodeIndex, approach: Approach) -> Option<ConnId> {
        self.begin_dial(self.config.map.node(node)?.clone(), approach, false)
    }

    fn begin_dial(&mut self, node: NodeInfo, approach: Approach, is_site: bool) -> Option<ConnId> {
        if self.pace == Pace::Paused {
            return None;
        }
        self.links.last += 1;
        let (conn, way) = (ConnId(self.links.last), self.links.estimators.of(is_site));
        let link = Connection { is_site, ..Connection::dialling(node.index, way, self.clock.now) };
        self.links.open.insert(conn, link);
        self.outputs.push_back(Output::Dial { conn, node, approach });
        Some(conn)
    }

    /// Takes in that a dial has worked. One that was passed over takes the place of a later one that has not.
    pub fn connected(&mut self, conn: ConnId) {
        if let Some(link) = self.links.overdue.remove(&conn) {
            match self.links.to(link.node).map(|(later, link)| (later, link.up)) {
                Some((_, true)) => return self.outputs.push_back(Output::Close { conn }),
                Some((later, false)) => self.close(later, "an earlier dial has got through"),
                None => {}
            }
            self.links.open.insert(conn, link);
            self.links.late = Some(conn);
        }
        let now = self.clock.now;
        let Some(link) = self.links.open.get_mut(&conn) else { return };
        // A dial that an outage has held up says nothing of the link.
        let took = now.saturating_sub(link.heard).min(LONGEST_ROUND_TRIP * 5 / 2);
        link.first_byte_by = Some(now + DEVICE_SILENCE);
        link.up = true;
        link.heard = now + took;
        link.used = now;
        link.path = Path::new(self.links.estimators.of_mut(link.is_site), took);
        let mut begun = None;
        if !link.is_site {
            (link.fragments, begun) = self.links.beginnings.resume();
            self.links.doubts.clear(link.node);
            self.links.failure = None;
        }
        self.links.changes += 1;
        self.links.review(now);
        self.probe(conn, true);
        self.renew_credit(conn, isize::MAX / 2);
        if let Some(begun) = begun {
            self.send(conn, &begun);
        }
    }

    /// Keeps a connection open, and says whether it is up. `None` if it is gone.
    pub fn using(&mut self, conn: ConnId) -> Option<bool> {
        let link = self.links.open.get_mut(&conn)?;
        link.used = self.clock.now;
        Some(link.up)
    }

    /// Takes in `bytes` from the node on `conn`: a whole frame, or more of one. Says whether the connection is up.
    pub fn hear(&mut self, conn: ConnId, bytes: usize, is_whole: bool, now: Now) -> bool {
        let Some(link) = self.links.open.get(&conn).filter(|link| link.up) else { return false };
        // A process that was frozen can read what has waited for it before it looks at its timers.
        if now >= link.heard + Stamp::RANGE / 2 {
            self.close(conn, "it has been silent for too long");
        } else if link.path.is_outdated() {
            self.close(conn, "the link has become much slower");
        }
        self.links.hear(conn, bytes, is_whole, now)
    }

    pub fn send_frame(&mut self, conn: ConnId, frame: Bytes) {
        self.stir_link(conn, self.clock.now);
        // A path that has been emptied for a probe would be in use again.
        self.probe(conn, false);
        let Some(link) = self.links.open.get_mut(&conn) else { return };
        let needs_mark = link.path.note_sent(self.links.estimators.of(link.is_site), frame.len(), self.clock.now);
        self.put_frame(conn, frame);
        if needs_mark {
            self.put_frame(conn, instep_wire::encode(&ToNode::Mark));
        }
    }

    /// Sends a frame of the link's own, which is too short to count.
    fn put_frame(&mut self, conn: ConnId, frame: Bytes) {
        if let Some(link) = self.links.open.get_mut(&conn) {
            link.spoke = self.clock.now;
            link.unsent += frame.len();
            self.outputs.push_back(Output::Send { conn, frame });
        }
    }

    /// Measures a connection's round trip, if that is due.
    pub fn probe(&mut self, conn: ConnId, is_idle: bool) {
        if self.links.open.get_mut(&conn).is_some_and(|link| link.path.probe(is_idle, self.clock.now)) {
            self.put_frame(conn, instep_wire::encode(&ToNode::Mark));
        }
    }

    /// Lets the node on `conn` send more, if it has used enough of its credit and the device has `room_bytes`. Also sends the marks
    /// that time the link's queues.
    pub fn renew_credit(&mut self, conn: ConnId, room_bytes: isize) {
        while let Some(link) = self.links.open.get_mut(&conn).filter(|link| link.up) {
            let Some(message) = link.path.poll(self.links.estimators.of(link.is_site), room_bytes, self.clock.now)
            else {
                return link.path.next_wake().into_iter().for_each(|at| self.clock.wake(at));
            };
            self.put_frame(conn, instep_wire::encode(&message));
        }
    }

    /// Forgets a connection that has ended. Its spaces notice at their next turn.
    pub fn forget_link(&mut self, conn: ConnId) {
        if let Some(link) = self.links.open.remove(&conn) {
            self.links.changes += 1;
            if !link.is_site && link.is_stuck(self.clock.now) {
                self.links.doubts.note_stall(self.clock.now);
            }
            link.path.note_end(self.links.estimators.of_mut(link.is_site), link.heard);
            if link.up && link.lane.is_none() {
                self.links.openings.note_cut(conn, self.clock.now);
                if !link.is_site {
                    self.links.beginnings.keep(link.fragments, link.heard >= link.dialled_at + LASTING);
                }
            }
            if let Some(lane) = link.lane {
                self.lane_ended(lane);
            }
        }
        self.links.overdue.remove(&conn);
        self.fetcher.closed(conn);
        self.clock.again();
    }

    pub fn close(&mut self, conn: ConnId, why: &str) {
        if let Some(link) = self.links.open.get(&conn).or(self.links.overdue.get(&conn)) {
            tracing::debug!(node = link.node, why, "closing a connection");
            self.outputs.push_back(Output::Close { conn });
            self.forget_link(conn);
        }
    }

    /// Closes every connection, and takes back the dials and frames that wait for the driver.
    pub fn close_all(&mut self, why: &str) {
        self.outputs.retain(|output| !matches!(output, Output::Dial { .. } | Output::Send { .. }));
        for conn in Vec::from_iter(self.links.open.keys().chain(self.links.overdue.keys()).copied()) {
            self.close(conn, why);
        }
    }

    /// Has the spaces go on without a dial, which itself goes on unless a recent one to its node does. An older one may be from an outage.
    fn pass_over(&mut self, conn: ConnId) {
        let Some((node, began)) = self.links.open.get(&conn).map(|link| (link.node, link.heard)) else { return };
        if self.links.open[&conn].is_site {
            return self.close(conn, "the dial took too long");
        }
        self.links.note_failure(conn, "no answer while connecting");
        self.links.doubts.suspect(node, self.clock.now);
        if self.links.overdue.values().any(|link| link.node == node && began < link.heard + LONGEST_DIAL / 4) {
            return self.close(conn, "the dial took too long");
        }
        self.links.changes += 1;
        self.links.overdue.extend(self.links.open.remove_entry(&conn));
        self.clock.again();
    }

    /// Sends heartbeats and probes, and closes what has timed out.
    pub fn tend_links(&mut self) {
        let now = self.clock.now;
        self.links.review(now);
        for conn in Vec::from_iter(self.links.open.keys().copied()) {
            if self.tend_lane(conn) {
                continue;
            }
            let link = &self.links.open[&conn];
            let way = self.links.estimators.of(link.is_site);
            let (dial_patience, silence) = (way.patience(Awaited::LateDial), way.patience(Awaited::AnyByte));
            let is_idle = way.queue().is_zero();
            if !link.up {
                if link.lane.is_none() && self.clock.due(link.heard + dial_patience) {
                    self.pass_over(conn);
                }
            } else if self.clock.due((link.heard + silence + link.hush()).min(link.first_byte_by.unwrap_or(Now::MAX))) {
                self.close_silent(conn);
            } else if self.links.answer_by(link).is_some_and(|at| self.clock.due(at)) {
                self.links.doubts.note_move(now);
                self.close(conn, "it has not survived the change of network");
            } else if self.clock.due(link.used + UNUSED) {
                self.close(conn, "no space needs it");
            } else {
                self.probe(conn, is_idle && (!link.is_hushed || link.path.is_long_unprobed(now)));
                self.hush_if_idle(conn);
                let link = &self.links.open[&conn];
                if self.clock.due(link.spoke + link.heartbeat()) {
                    self.clock.wake(now + link.heartbeat());
                    self.put_frame(conn, Bytes::new());
                }
            }
        }
        for (conn, began) in Vec::from_iter(self.links.overdue.iter().map(|(conn, link)| (*conn, link.heard))) {
            if self.clock.due(began + LONGEST_DIAL) {
                self.close(conn, "the dial took too long");
            }
        }
    }
}
