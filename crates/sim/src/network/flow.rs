//! TCP over shared links, packet by packet.
//!
//! A sender's window grows until a packet is lost, and then shrinks, as it does on most tablets. So one upload is enough to
//! fill a queue. A lost packet is sent again once a later one is acknowledged, or else after a time-out, and holds up all behind it.
//! Acknowledgements wait in the queues of the way back, but take no room there and are never lost.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use instep_wire::{
    Now,
    limits::{ARRIVING_EVERY, FRAMING_BYTES, PACKET_BYTES},
};

use super::{Arrival, HEADER_BYTES, PipeId, SOCKET_BUFFER_BYTES};
use crate::{World, ms, process::Input, world::Event};

const FIRST_WINDOW: f64 = 10.0;
/// What is left of the window after a loss, as with CUBIC.
const KEPT_AFTER_LOSS: f64 = 0.7;
/// The most that is under way, as with Linux's largest send buffer.
const LARGEST_WINDOW: f64 = (4 << 20) as f64 / PACKET_BYTES as f64;
/// What a time-out adds to the round trip. It doubles with each one in a row, up to [`MOST_DOUBLINGS`] times.
const LEAST_TIME_OUT: Duration = ms(200);
const MOST_DOUBLINGS: u32 = 5;

pub(crate) struct Packet {
    pipe: PipeId,
    /// Its place in the connection's bytes.
    bytes: Range<usize>,
    /// Counts the connection's packets.
    number: u64,
    sent_at: Now,
}

/// What happens to a packet next.
pub(crate) enum Step {
    /// It has passed so many places of its route.
    Passed(usize),
    Acknowledged,
    /// It is lost, which its sender may have found out by now.
    Missed,
}

/// One direction of a connection over shared links. Places are counted in bytes from its start.
#[derive(Default)]
pub(super) struct Flow {
    /// What the socket has been given and the receiver does not have whole, with the place of its end.
    frames: VecDeque<(usize, Arrival)>,
    /// The end and the length of the last of those frames, while that end has not fitted into the socket's buffer.
    unreported: Option<(usize, usize)>,
    written: usize,
    sent: usize,
    /// The receiver has all before this.
    arrived: usize,
    /// The ends of the packets that it has beyond that, by their starts.
    early: BTreeMap<usize, usize>,
    /// Up to where, and when, it was last told of bytes.
    told: (usize, Now),
    /// Packets before this place belong to a connection that has been reset.
    discarded: usize,
    lost: BTreeMap<usize, usize>,
    /// In packets, like the next two.
    under_way: usize,
    window: f64,
    threshold: f64,
    packets: u64,
    last_acknowledged: u64,
    /// The loss of a packet up to this one has already shrunk the window.
    recovers_until: u64,
    time_outs: u32,
    round_trip: Duration,
    last_sent_at: Now,
}

impl Flow {
    fn new(round_trip: Duration) -> Self {
        Self { window: FIRST_WINDOW, threshold: LARGEST_WINDOW, round_trip, ..Self::default() }
    }

    /// Forgets all that is on its way.
    pub(super) fn discard(&mut self) {
        let end = self.written;
        *self = Self { written: end, sent: end, arrived: end, discarded: end, ..Self::new(self.round_trip) };
    }

    /// Puts the end of the stream behind the frames on their way. Returns false if there are none.
    pub(super) fn end(&mut self) -> bool {
        let has_frames = !self.frames.is_empty();
        self.frames.extend(has_frames.then_some((self.written, Arrival::End)));
        has_frames
    }

    pub(super) fn unreported_bytes(&self) -> usize {
        self.unreported.map_or(0, |(_, len)| len)
    }

    fn write(&mut self, frame: Bytes) {
        self.written += frame.len() + FRAMING_BYTES;
        self.unreported = Some((self.written, frame.len()));
        self.frames.push_back((self.written, Arrival::Frame(frame)));
    }

    fn time_out(&self) -> Duration {
        (self.round_trip + LEAST_TIME_OUT) * (1 << self.time_outs.min(MOST_DOUBLINGS))
    }

    fn next_packet(&mut self, now: Now) -> Option<Range<usize>> {
        if self.under_way == 0 && now > self.last_sent_at + self.time_out() {
            self.window = self.window.min(FIRST_WINDOW);
        }
        if self.under_way >= self.window as usize {
            return None;
        }
        let bytes = match self.lost.pop_first() {
            Some((start, end)) => start..end,
            None if self.sent == self.written => return None,
            None => self.sent..self.written.min(self.sent + PACKET_BYTES),
        };
        self.sent = self.sent.max(bytes.end);
        self.under_way += 1;
        self.packets += 1;
        self.last_sent_at = now;
        Some(bytes)
    }

    fn acknowledge(&mut self, packet: &Packet, now: Now) {
        // A window that is not used does not grow.
        if 2.0 * self.under_way as f64 >= self.window && packet.number > self.recovers_until {
            let growth = if self.window < self.threshold { 1.0 } else { 1.0 / self.window };
            self.window = LARGEST_WINDOW.min(self.window + growth);
        }
        self.under_way -= 1;
        self.time_outs = 0;
        self.last_acknowledged = self.last_acknowledged.max(packet.number);
        self.round_trip = (7 * self.round_trip + (now - packet.sent_at)) / 8;
    }

    /// Has a lost packet sent again, if the sender can know of the loss by now.
    fn notice_loss(&mut self, packet: &Packet, now: Now) -> bool {
        let is_overtaken = self.last_acknowledged > packet.number;
        if !is_overtaken && now < packet.sent_at + self.time_out() {
            return false;
        }
        if packet.number > self.recovers_until {
            self.recovers_until = self.packets;
            self.threshold = (self.window * KEPT_AFTER_LOSS).max(2.0);
            self.window = if is_overtaken { self.threshold } else { 1.0 };
            self.time_outs += u32::from(!is_overtaken);
        }
        self.under_way -= 1;
        self.lost.insert(packet.bytes.start, packet.bytes.end);
        true
    }

    /// Takes a packet in at the far end, and returns what the receiver's program gets by that.
    fn receive(&mut self, bytes: &Range<usize>, now: Now) -> Vec<Arrival> {
        let before = self.arrived;
        self.early.insert(bytes.start, bytes.end);
        while let Some(end) = self.early.remove(&self.arrived) {
            self.arrived = end;
        }
        if before == self.told.0 {
            self.told.1 = now;
        }
        let mut arrivals = Vec::new();
        while let Some((end, arrival)) = self.frames.pop_front_if(|(end, _)| *end <= self.arrived) {
            arrivals.push(arrival);
            self.told = (end, now);
        }
        if self.arrived > before.max(self.told.0) && now >= self.told.1 + ARRIVING_EVERY {
            arrivals.push(Arrival::Bytes(self.arrived - self.told.0));
            self.told = (self.arrived, now);
        }
        arrivals
    }
}

impl World {
    /// Lets the socket take waiting frames and send packets, if its way is over shared links. Returns whether it is.
    pub(super) fn transmit_in_packets(&mut self, id: PipeId) -> bool {
        let ((from, to), now) = (self.ends(id), self.now);
        let (path, network) = (self.path(from, to), &mut self.network);
        let pipe = &mut network.pipes[id.0];
        if pipe.flow.is_none() && network.shared.route(from, to).iter().any(Option::is_some) {
            let queued = network.shared.delay(from, to, now) + network.shared.delay(to, from, now);
            pipe.flow = Some(Box::new(Flow::new(2 * path.delay + queued)));
        }
        let Some(flow) = &mut pipe.flow else { return false };
        // What does not get through is never acknowledged, so it fills the window.
        let is_stalled = pipe.flying.front().is_some_and(|(at, _)| *at < now)
            && pipe.flying_bytes as f64 >= flow.window * PACKET_BYTES as f64;
        let (mut taken, mut packets) = (0, Vec::new());
        loop {
            if let Some((_, len)) = flow.unreported.take_if(|(end, _)| *end <= flow.sent + SOCKET_BUFFER_BYTES) {
                taken += len;
            } else if let Some(frame) = pipe.waiting.pop_front_if(|_| flow.unreported.is_none()) {
                flow.write(frame);
            } else if let Some(bytes) = (!is_stalled).then(|| flow.next_packet(now)).flatten() {
                let sending = Duration::from_secs_f64(8.0 * bytes.len() as f64 / path.bits_per_second as f64);
                pipe.busy_until = pipe.busy_until.max(now) + sending;
                packets.push((pipe.busy_until, Packet { pipe: id, bytes, number: flow.packets, sent_at: now }));
            } else {
                break;
            }
        }
        if let (Some(conn), 1..) = (pipe.conn, taken) {
            self.input(from, Input::Sent(conn, taken));
        }
        for (at, packet) in packets {
            self.schedule(at + path.delay, Event::Packet(packet, Step::Passed(0)));
        }
        true
    }

    pub(crate) fn move_packet(&mut self, packet: Packet, step: Step) {
        let (id, now) = (packet.pipe, self.now);
        let (from, to) = self.ends(id);
        let (path, network) = (self.path(from, to), &mut self.network);
        let pipe = &mut network.pipes[id.0];
        let is_current = |flow: &&mut Box<Flow>| packet.bytes.start >= flow.discarded && !pipe.is_astray;
        let Some(flow) = pipe.flow.as_mut().filter(is_current) else { return };
        let (at, next) = match step {
            Step::Passed(passed) => {
                let mut rest = network.shared.route(from, to).into_iter().enumerate().skip(passed);
                if let Some((place, hop)) = rest.find_map(|(place, hop)| Some((place, hop?))) {
                    match network.shared.carry(hop, packet.bytes.len() + HEADER_BYTES, now, &mut self.random) {
                        Some(at) => (at, Step::Passed(place + 1)),
                        None => (packet.sent_at + flow.round_trip, Step::Missed),
                    }
                } else {
                    for arrival in flow.receive(&packet.bytes, now) {
                        pipe.flying_bytes += if let Arrival::Frame(frame) = &arrival { frame.len() } else { 0 };
                        pipe.flying.push_back((now, arrival));
                    }
                    let at = now + path.delay + network.shared.delay(to, from, now);
                    self.schedule_delivery(id, now);
                    (at, Step::Acknowledged)
                }
            }
            Step::Acknowledged => {
                flow.acknowledge(&packet, now);
                return self.transmit(id);
            }
            Step::Missed if flow.notice_loss(&packet, now) => return self.transmit(id),
            Step::Missed => (now + (flow.round_trip / 8).max(ms(1)), Step::Missed),
        };
        self.schedule(at, Event::Packet(packet, next));
    }
}
