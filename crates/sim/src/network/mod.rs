//! Connections that behave like TCP: ordered, shaped, with backpressure, and silent rather than broken in a partition.
//!
//! A connection with links of its own carries whole frames. One over [shared links](shared) carries [packets](flow).

mod flow;
mod shared;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use instep_wire::{
    ConnId, Now, Protocol,
    limits::{ARRIVING_EVERY, FRAMING_BYTES, LONGEST_DIAL, PACKET_BYTES},
};

pub(crate) use self::flow::{Packet, Step};
pub use self::shared::{Carried, Radio, SharedLink, Site, Uplink};
use self::{flow::Flow, shared::SharedLinks};
use crate::{Host, World, boxes::TAKEN, ms, process::Input, world::Event};

/// What a socket takes beyond the bytes that fill its path.
const SOCKET_BUFFER_BYTES: usize = 32 << 10;
/// What TCP and TLS send, both ways, before the first frame.
const HANDSHAKE_BYTES: usize = 1000;

/// The headers of IPv6 and of TCP with time stamps.
const HEADER_BYTES: usize = 72;

/// One machine's way to the network. A connection has the sum of both ends' delays, and the lower of their rates.
#[derive(Debug, Clone, Copy)]
pub struct Link {
    /// The delay each way.
    pub delay: Duration,
    /// The most that is added to the delay at random.
    pub jitter: Duration,
    /// The rate of each connection, each way.
    pub bits_per_second: u64,
}

impl Link {
    /// A machine in a data centre.
    pub const LAN: Self = Self { delay: Duration::from_micros(250), jitter: ms(0), bits_per_second: 10_000_000_000 };
    /// A tablet on a good wireless network.
    pub const WIFI: Self = Self { delay: ms(5), jitter: ms(1), bits_per_second: 50_000_000 };
}

/// One direction of a connection. The other direction differs in the lowest bit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct PipeId(usize);

impl PipeId {
    fn reverse(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// What comes out of a pipe.
enum Arrival {
    /// This many more bytes of a frame that takes long.
    Bytes(usize),
    Frame(Bytes),
    End,
}

struct Pipe {
    from: Host,
    /// The sender's name for the connection, until the sender is done with it.
    conn: Option<ConnId>,
    /// Frames that the socket has not taken.
    waiting: VecDeque<Bytes>,
    flying: VecDeque<(Now, Arrival)>,
    flying_bytes: usize,
    /// The flying frames whose ends have not fitted into the socket's buffer yet.
    unreported_bytes: usize,
    busy_until: Now,
    buffer_full_until: Now,
    delivery_scheduled: bool,
    /// One end has another address now, so nothing arrives any more, and nobody is told.
    is_astray: bool,
    /// Over shared links. `flying` then has only what has got through those.
    flow: Option<Box<Flow>>,
}

impl Pipe {
    /// The socket's buffer drains at the link's rate, unless frames are not getting through: then `room` bytes fill it.
    fn can_take(&self, now: Now, room: usize) -> bool {
        let stalled = self.flying.front().is_some_and(|(at, _)| *at < now);
        now >= self.buffer_full_until && (!stalled || self.flying_bytes < room)
    }
}

#[derive(Default)]
pub(crate) struct Network {
    pipes: Vec<Pipe>,
    /// Directions in which nothing passes.
    pub(crate) cuts: BTreeSet<(Host, Host)>,
    shared: SharedLinks,
    /// The nodes of a rebuilt cluster, by the lost ones whose addresses they have.
    pub(crate) successors: BTreeMap<Host, Host>,
    /// What each machine has sent and been sent, see [`World::wire_bytes`].
    wire_bytes: BTreeMap<Host, usize>,
    /// Until when a machine's link lets nothing through, and how far apart what it has held back then arrives.
    stalls: BTreeMap<Host, (Now, Duration)>,
    /// Until when the links are busy that a machine's connections share on their way to it.
    shared_downlinks: BTreeMap<Host, Now>,
}

impl World {
    fn path(&self, from: Host, to: Host) -> Link {
        let (a, b) = (self.machines[from.0].link, self.machines[to.0].link);
        let bits_per_second = a.bits_per_second.min(b.bits_per_second);
        Link { delay: a.delay + b.delay, jitter: a.jitter + b.jitter, bits_per_second }
    }

    fn is_cut(&self, from: Host, to: Host) -> bool {
        self.network.cuts.contains(&(from, to)) || self.network.shared.is_cut(from, to)
    }

    /// Whether `from` can open a connection to `to`.
    pub(crate) fn are_linked(&self, from: Host, to: Host) -> bool {
        !self.is_cut(from, to) && !self.is_cut(to, from) && self.network.shared.may_call(from, to)
    }

    fn ends(&self, pipe: PipeId) -> (Host, Host) {
        (self.network.pipes[pipe.0].from, self.network.pipes[pipe.reverse().0].from)
    }

    pub(crate) fn dial(&mut self, from: Host, dial: u64, to: Host) {
        self.machines[from.0].dials.insert(dial);
        let (life, deadline) = (self.machines[from.0].life, self.now + LONGEST_DIAL);
        let path = self.path(from, to);
        let sending = Duration::from_secs_f64(8.0 * HANDSHAKE_BYTES as f64 / path.bits_per_second as f64);
        let shared = self.network.shared.delay(from, to, self.now) + self.network.shared.delay(to, from, self.now);
        self.schedule(
            self.now + 4 * path.delay + 2 * shared + sending,
            Event::Handshake { from, life, dial, to, deadline },
        );
    }

    pub(crate) fn handshake(&mut self, from: Host, life: u64, dial: u64, to: Host, deadline: Now) {
        if self.machines[from.0].life != life || !self.machines[from.0].dials.contains(&dial) {
            return;
        }
        let silent = !self.are_linked(from, to) || self.machines[to.0].paused || self.machines[from.0].paused;
        if let Some(&(until, _)) = self.network.stalls.get(&from).filter(|(until, _)| self.now < *until) {
            let at = until + 2 * self.path(from, to).delay;
            return self.schedule(at, Event::Handshake { from, life, dial, to, deadline });
        }
        if silent && self.now < deadline {
            return self.schedule(self.now + ms(500), Event::Handshake { from, life, dial, to, deadline });
        }
        self.machines[from.0].dials.remove(&dial);
        if !silent && let Some(successor) = self.network.successors.get(&to).and_then(|node| self.try_node(*node)) {
            let map = successor.status().map;
            self.input(from, Input::OtherMap(map.into()));
        }
        if silent || self.machines[to.0].process.is_none() {
            return self.input(from, Input::DialFailed(dial));
        }
        self.meter([from, to], HANDSHAKE_BYTES + 10 * HEADER_BYTES);
        let given = ConnId(self.network.pipes.len() as u64 | if self.is_box(to) { TAKEN } else { 0 });
        let (own, protocol) =
            if self.try_node(from).is_some() { (given, Protocol::Node) } else { (ConnId(dial), Protocol::Device) };
        self.trace(from, format_args!("connects to {} as {own:?}, there {given:?}", self.name(to)));
        for (host, peer, conn, dial) in [(from, to, own, Some(dial)), (to, from, given, None)] {
            self.machines[host.0].conns.insert(conn, PipeId(self.network.pipes.len()));
            self.network.pipes.push(Pipe {
                from: host,
                conn: Some(conn),
                waiting: VecDeque::new(),
                flying: VecDeque::new(),
                flying_bytes: 0,
                unreported_bytes: 0,
                busy_until: self.now,
                buffer_full_until: self.now,
                delivery_scheduled: false,
                is_astray: false,
                flow: None,
            });
            self.input(host, Input::Connected { conn, peer: self.machines[peer.0].key.id(), dial, protocol });
        }
        if let Some(address) = self.site_of(from).map(shared::Site::address)
            && let Some(crate::process::Process::Node(node)) = &mut self.machines[to.0].process
        {
            node.note_address(given, address);
        }
    }

    pub(crate) fn send(&mut self, from: Host, conn: ConnId, frame: Bytes) {
        let Some(&pipe) = self.machines[from.0].conns.get(&conn) else { return };
        let frame = self.overhear(from, self.ends(pipe).1, frame);
        self.meter([from, self.ends(pipe).1], frame.len() + FRAMING_BYTES + 2 * HEADER_BYTES);
        self.network.pipes[pipe.0].waiting.push_back(frame);
        self.transmit(pipe);
    }

    fn meter(&mut self, ends: [Host; 2], bytes: usize) {
        for host in ends {
            *self.network.wire_bytes.entry(host).or_default() += bytes;
        }
    }

    /// What a machine's data plan has been charged, if each frame has a packet and an acknowledgement of its own.
    pub fn wire_bytes(&self, host: impl Into<Host>) -> usize {
        self.network.wire_bytes.get(&host.into()).copied().unwrap_or(0)
    }

    /// The connections between nodes that their callers have open, each by a number that no other ever has.
    pub fn links_between_nodes(&self) -> BTreeSet<usize> {
        let pipes = self.nodes.iter().flat_map(|node| self.machines[node.0].conns.values());
        let dialled = pipes.filter(|pipe| pipe.0.is_multiple_of(2) && self.nodes.contains(&self.ends(**pipe).1));
        dialled.map(|pipe| pipe.0).collect()
    }

    /// The bytes that a machine has handed to its sockets, and that they have not yet taken.
    pub fn queued_bytes(&self, host: Host) -> usize {
        let pipes = self.machines[host.0].conns.values();
        let pipes = pipes.map(|pipe| &self.network.pipes[pipe.0]);
        let unreported = |pipe: &Pipe| pipe.unreported_bytes + pipe.flow.as_ref().map_or(0, |it| it.unreported_bytes());
        pipes.map(|pipe| unreported(pipe) + pipe.waiting.iter().map(Bytes::len).sum::<usize>()).sum()
    }

    /// Has the frames that come to a machine take turns on its link, where each connection would have all of its rate.
    pub fn share_downlink(&mut self, host: impl Into<Host>) {
        self.network.shared_downlinks.insert(host.into(), self.now);
    }

    /// Lets the socket take as many waiting frames as it has room for.
    fn transmit(&mut self, id: PipeId) {
        if self.transmit_in_packets(id) {
            return self.schedule_delivery(id, self.now);
        }
        let (from, to) = self.ends(id);
        let path = self.path(from, to);
        let bytes_per_second = path.bits_per_second as f64 / 8.0;
        let room = SOCKET_BUFFER_BYTES + (bytes_per_second * (path.delay + path.jitter).as_secs_f64()) as usize;
        while self.network.pipes[id.0].can_take(self.now, room)
            && let Some(frame) = self.network.pipes[id.0].waiting.pop_front()
        {
            let delay = path.delay + self.jitter(0..path.jitter.as_micros() as u64 + 1);
            let (pipe, len) = (&mut self.network.pipes[id.0], frame.len());
            let mut at = pipe.busy_until.max(self.now);
            if let Some(busy_until) = self.network.shared_downlinks.get_mut(&to) {
                let bits = 8.0 * (len + FRAMING_BYTES) as f64;
                at = at.max(*busy_until);
                *busy_until = at + Duration::from_secs_f64(bits / self.machines[to.0].link.bits_per_second as f64);
            }
            pipe.busy_until = at + Duration::from_secs_f64((len + FRAMING_BYTES) as f64 / bytes_per_second);
            let step = ARRIVING_EVERY.max(Duration::from_secs_f64(PACKET_BYTES as f64 / bytes_per_second));
            while at + step < pipe.busy_until {
                at += step;
                pipe.flying.push_back((at + delay, Arrival::Bytes((step.as_secs_f64() * bytes_per_second) as usize)));
            }
            pipe.flying.push_back((pipe.busy_until + delay, Arrival::Frame(frame)));
            pipe.flying_bytes += len;
            // The socket has taken all of a frame once its end fits into the buffer.
            let taken_at =
                pipe.busy_until.saturating_sub(Duration::from_secs_f64(SOCKET_BUFFER_BYTES as f64 / bytes_per_second));
            pipe.buffer_full_until = taken_at;
            if len > 0 || taken_at > self.now {
                pipe.unreported_bytes += len;
                self.schedule(taken_at, Event::Taken(id, len));
            }
        }
        self.schedule_delivery(id, self.now);
    }

    pub(crate) fn report_taken(&mut self, id: PipeId, bytes: usize) {
        let pipe = &mut self.network.pipes[id.0];
        pipe.unreported_bytes -= bytes;
        if let (from, Some(conn), 1..) = (pipe.from, pipe.conn, bytes) {
            self.input(from, Input::Sent(conn, bytes));
        }
        self.transmit(id);
    }

    fn schedule_delivery(&mut self, id: PipeId, earliest: Now) {
        let pipe = &mut self.network.pipes[id.0];
        if let Some(&(at, _)) = pipe.flying.front().filter(|_| !pipe.delivery_scheduled) {
            pipe.delivery_scheduled = true;
            self.schedule(at.max(earliest), Event::Deliver(id));
        }
    }

    /// Gets stalled pipes going again, each after a retransmission delay of its own.
    pub(crate) fn retransmit(&mut self) {
        for id in (0..self.network.pipes.len()).map(PipeId) {
            if !self.network.pipes[id.0].flying.is_empty() {
                let earliest = self.now + self.jitter(0..20_000);
                self.schedule_delivery(id, earliest);
            }
        }
    }

    /// Holds back all frames to and from a machine for `time`, as TCP does behind a lost packet. They then arrive in a
    /// burst, `apart` from each other, however thin the link is.
    pub fn stall(&mut self, host: impl Into<Host>, time: Duration, apart: Duration) {
        let host = host.into();
        self.trace(host, format_args!("LINK STALLS for {time:?}"));
        self.network.stalls.insert(host, (self.now + time, apart));
    }

    /// Moves a machine to another network. Its connections fall silent for good, and new ones work.
    pub fn change_address(&mut self, host: impl Into<Host>) {
        let host = host.into();
        self.trace(host, format_args!("CHANGES ITS ADDRESS"));
        for pipe in self.machines[host.0].conns.values().flat_map(|pipe| [*pipe, pipe.reverse()]) {
            self.network.pipes[pipe.0].is_astray = true;
        }
    }

    pub(crate) fn deliver(&mut self, id: PipeId) {
        let (from, to) = self.ends(id);
        self.network.pipes[id.0].delivery_scheduled = false;
        if self.is_cut(from, to) || self.machines[to.0].paused || self.network.pipes[id.0].is_astray {
            return;
        }
        let stall = [from, to].iter().filter_map(|host| self.network.stalls.get(host)).max().copied();
        let (stalled_until, apart) = stall.unwrap_or_default();
        if self.now < stalled_until {
            return self.schedule_delivery(id, stalled_until);
        }
        let Some(conn) = self.network.pipes[id.reverse().0].conn else {
            // Nobody listens any more. A machine that is running says so.
            self.discard(id);
            if self.machines[to.0].process.is_some() && self.network.pipes[id.0].conn.is_some() {
                self.end_stream(id.reverse());
            }
            return;
        };
        let pipe = &mut self.network.pipes[id.0];
        match pipe.flying.pop_front_if(|(at, _)| *at <= self.now) {
            Some((_, Arrival::Bytes(bytes))) => self.input(to, Input::Arriving(conn, bytes)),
            Some((_, Arrival::Frame(frame))) => {
                pipe.flying_bytes -= frame.len();
                for frame in self.frames_for(from, to, conn, frame) {
                    self.input(to, Input::Received(conn, frame));
                }
            }
            Some((_, Arrival::End)) => self.break_end(id.reverse()),
            None => {}
        }
        if self.network.pipes[id.0].flying.front().is_some_and(|(at, _)| *at < stalled_until) {
            self.schedule_delivery(id, self.now + apart);
        }
        self.transmit(id);
    }

    fn discard(&mut self, id: PipeId) {
        let pipe = &mut self.network.pipes[id.0];
        (pipe.waiting, pipe.flying, pipe.flying_bytes) = Default::default();
        if let Some(flow) = &mut pipe.flow {
            flow.discard();
        }
    }

    fn end_stream(&mut self, id: PipeId) {
        let (from, to) = self.ends(id);
        if self.network.pipes[id.0].flow.as_mut().is_some_and(|flow| flow.end()) {
            return;
        }
        let at = self.now + self.path(from, to).delay + self.network.shared.delay(from, to, self.now);
        self.network.pipes[id.0].flying.push_back((at, Arrival::End));
        self.schedule_delivery(id, at);
    }

    /// Detaches a pipe from its sender. What the socket had taken goes on.
    fn release(&mut self, id: PipeId) -> Option<ConnId> {
        let pipe = &mut self.network.pipes[id.0];
        pipe.waiting.clear();
        pipe.conn.take().inspect(|conn| _ = self.machines[pipe.from.0].conns.remove(conn))
    }

    /// Tells a pipe's sender that its connection is gone.
    fn break_end(&mut self, id: PipeId) {
        if let Some(conn) = self.release(id) {
            self.trace(self.ends(id).0, format_args!("loses {conn:?} to {}", self.name(self.ends(id).1)));
            self.input(self.ends(id).0, Input::Closed(conn));
        }
    }

    pub(crate) fn close(&mut self, host: Host, conn: ConnId) {
        if let Some(&pipe) = self.machines[host.0].conns.get(&conn) {
            self.trace(host, format_args!("closes {conn:?} to {}", self.name(self.ends(pipe).1)));
            self.release(pipe);
            self.end_stream(pipe);
        } else if self.try_node(host).is_none() {
            self.machines[host.0].dials.remove(&conn.0);
        }
    }

    /// Ends a dead process's connections. Only if its system lives on does that tell the other ends.
    pub(crate) fn abandon_connections(&mut self, host: Host, tell_peers: bool) {
        self.machines[host.0].dials.clear();
        for pipe in std::mem::take(&mut self.machines[host.0].conns).into_values() {
            self.release(pipe);
            if tell_peers {
                self.end_stream(pipe);
            }
        }
    }

    /// Resets a machine's connections, to `peer` or to all. Whatever was on its way is lost.
    pub fn drop_connections(&mut self, host: impl Into<Host>, peer: Option<Host>) {
        let host = host.into();
        self.trace(host, format_args!("RESET towards {:?}", peer.map(|peer| self.name(peer))));
        for pipe in self.machines[host.0].conns.clone().into_values() {
            if peer.is_none_or(|peer| peer == self.ends(pipe).1) {
                self.discard(pipe);
                self.discard(pipe.reverse());
                self.break_end(pipe);
                self.end_stream(pipe);
            }
        }
    }
}
