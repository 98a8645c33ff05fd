//! One connection's use of its link: what may be sent on it, what its node may send, and the marks that measure both.

use std::time::Duration;

use super::{
    Estimator,
    downlink::{BROAD_BYTES_PER_S, Credit},
    uplink::{LEAST_FRAME_BYTES, Outflow, Purpose},
    yielding::{Sample, Terms, Yielding},
};
use crate::{Channel, NodeClock, Now, PayloadMessage, ToDevice, ToNode, limits::LEAST_BYTES_PER_S};

/// Off, since devices that come late to this design raise the queue step by step. See journal/yielding-to-delay.md.
const YIELDS: bool = false;
/// Yielding makes no frame shorter than this. Headers and marks add a twentieth on the way up, and on the way down a
/// shorter one would have the node take the link for a thin one.
const YIELDING_FRAME_BYTES_UP: usize = 4 << 10;
const YIELDING_FRAME_BYTES_DOWN: usize = 16 << 10;
/// A round trip that is longer than the quickest by this shows that others may be using the link. Uploads then begin with a
/// few frames, since nothing that is in the socket can be taken back.
const STIR: Duration = Duration::from_millis(15);
const FIRST_FRAMES: usize = 2;
/// A device that gets a broad link's rate lets this much more wait, for when its node pauses. Nodes keep that in their sockets.
const BROAD_LEEWAY_S: f64 = 1.1;
/// A mark asks for the delay of the way down no more often than this.
const SAMPLE_EVERY: Duration = Duration::from_millis(40);

/// Whether a node is sending more than the news.
#[derive(Debug, Default)]
struct Bulk {
    /// The subscription that is in a long round.
    channel: Option<Channel>,
    /// Whether any has come since the last beat, and between the two before.
    has_come: [bool; 2],
    /// Whether any has come since the last mark left.
    is_unsampled: bool,
    /// The rate at which it has lately come, and when that was measured.
    pace: (f64, Now),
}

/// One connection's way to its node and back.
///
/// Tell it of all that is sent and that arrives. After that, and at [`Path::next_wake`], send what [`Path::poll`] gives.
#[derive(Debug, Default)]
pub struct Path {
    outflow: Outflow,
    credit: Credit,
    up: Yielding,
    down: Yielding,
    bulk: Bulk,
    marked_at: Now,
    /// What had arrived at the last echo.
    echoed_bytes: u64,
}

impl Path {
    /// That of a connection whose dial took so long.
    pub fn new(link: &mut Estimator, dial_took: Duration) -> Self {
        let round_trip = dial_took / 2;
        link.downlink.dialled(round_trip);
        link.uplink.first_bytes = link.uplink.first_bytes.max(link.downlink.first_window_bytes());
        let mut path = Self { outflow: Outflow::new(round_trip), ..Self::default() };
        path.note_round_trip(link, round_trip);
        path
    }

    /// The round trip to its node.
    pub fn round_trip(&self) -> Duration {
        self.outflow.round_trip()
    }

    /// What the last probe has shown of the node's clock.
    pub fn node_clock(&self) -> Option<NodeClock> {
        self.outflow.node_clock
    }

    /// Names the end of all that has been sent so far.
    pub fn place(&self) -> u64 {
        self.outflow.sent
    }

    /// Whether the node is known to have all before `place`.
    pub fn has_confirmed(&self, place: u64) -> bool {
        self.outflow.has_confirmed(place)
    }

    /// When it should have said so, at half of `bytes_per_s`. `None` if it owes no such word.
    pub fn due_at(&self, place: u64, bytes_per_s: f64) -> Option<Now> {
        self.outflow.due_at(place, bytes_per_s)
    }

    /// The size that a frame to the node should have.
    pub fn frame_bytes(&self, link: &Estimator) -> usize {
        match self.up.limit_bytes() {
            None => link.uplink.frame_bytes(),
            Some(0) => LEAST_FRAME_BYTES,
            Some(bytes) => (bytes / 8).max(YIELDING_FRAME_BYTES_UP).min(link.uplink.frame_bytes()),
        }
    }

    /// Whether less than so many `windows` are on their way. One frame may always be.
    pub fn has_room(&self, link: &Estimator, windows: usize) -> bool {
        let window_bytes = link.uplink.window_bytes(self.round_trip() + self.outflow.held_up);
        self.outflow.has_room(windows * window_bytes.min(self.up.limit_bytes().unwrap_or(usize::MAX)))
    }

    /// Whether to send more of a payload now.
    pub fn has_room_for_bulk(&self, link: &Estimator) -> bool {
        !self.holds_bulk_up() && self.has_room(link, 1)
    }

    /// Whether it sends no payloads for now, because others fill the link.
    pub fn holds_bulk_up(&self) -> bool {
        self.up.rests_until().is_some()
    }

    /// Until when its node has a reason to be silent, because others fill the link and it has been given no credit.
    pub fn silent_since(&self) -> Now {
        self.down.rests_until().unwrap_or_default()
    }

    /// Counts a frame that is sent, and says whether a [`ToNode::Mark`] has to follow it.
    pub fn note_sent(&mut self, link: &Estimator, bytes: usize, now: Now) -> bool {
        let needs_mark = self.outflow.send(bytes, self.marked_bytes(link), now);
        if needs_mark {
            self.mark(Purpose::Frame(bytes), now);
        }
        needs_mark
    }

    /// Less than this is over the link at once, and needs no mark.
    fn marked_bytes(&self, link: &Estimator) -> u64 {
        let frame_bytes = link.uplink.bytes_per_s().map_or(LEAST_FRAME_BYTES, |_| self.frame_bytes(link));
        (frame_bytes as u64 / 2).min(16 << 10)
    }

    fn mark(&mut self, purpose: Purpose, now: Now) {
        self.outflow.mark(purpose, self.credit.received, now);
        self.marked_at = now;
        self.bulk.is_unsampled = false;
    }

    /// Says whether to send a mark that measures the round trip. It would wait behind feed unless the link `is_idle`.
    pub fn probe(&mut self, is_idle: bool, now: Now) -> bool {
        let is_due = self.outflow.is_probe_due(is_idle, now);
        if is_due {
            self.mark(Purpose::Probe, now);
        }
        is_due
    }

    /// Whether even a hushed connection needs a probe.
    pub fn is_long_unprobed(&self, now: Now) -> bool {
        self.outflow.is_long_unprobed(now)
    }

    /// Counts a mark that asks whether the node is there.
    pub fn call(&mut self, now: Now) {
        self.mark(Purpose::Call, now);
    }

    /// When the newest such mark that has no echo yet was sent.
    pub fn called_at(&self) -> Option<Now> {
        self.outflow.called_at()
    }

    /// Takes in `bytes` from the node: a frame that `is_whole`, or more of one that is not.
    pub fn note_arrival(&mut self, link: &mut Estimator, bytes: usize, is_whole: bool, now: Now) {
        let round_trip = self.round_trip();
        match is_whole {
            true => self.credit.received(&mut link.downlink, bytes, round_trip, now),
            false => self.credit.arriving(&mut link.downlink, bytes, round_trip, now),
        }
    }

    /// Takes in what a frame has held. Only bulk yields, so a device that is in step stays so.
    pub fn note_message(&mut self, message: &ToDevice) {
        let bulk = &mut self.bulk;
        let is_bulk = match message {
            ToDevice::Started { channel, .. } | ToDevice::Goal { channel, .. } => {
                bulk.channel = Some(*channel);
                false
            }
            ToDevice::Beat { channel, .. } => {
                bulk.channel.take_if(|long| long == channel);
                bulk.has_come = [false, bulk.has_come[0]];
                false
            }
            ToDevice::Feed { channel, behind, .. } => bulk.channel == Some(*channel) && *behind > 0,
            ToDevice::Page { .. } | ToDevice::Pulled { .. } | ToDevice::Compared { .. } => true,
            ToDevice::Payload(PayloadMessage::Piece { .. } | PayloadMessage::Part { .. }) => true,
            _ => false,
        };
        bulk.has_come[0] |= is_bulk;
        bulk.is_unsampled |= is_bulk;
    }

    fn has_bulk_down(&self) -> bool {
        self.bulk.has_come != [false; 2]
    }

    /// Takes in the [echo](ToDevice::Echo) of the oldest mark.
    pub fn note_echo(&mut self, link: &mut Estimator, at_us: u64, now: Now) {
        let (arrived_at, marked_bytes) = (Duration::from_micros(at_us), self.marked_bytes(link));
        let confirmed = self.outflow.confirmed;
        let Some(mark) = self.outflow.echoed(&mut link.uplink, arrived_at, (link.queue, marked_bytes), now) else {
            return;
        };
        let took = now.saturating_sub(mark.at);
        if mark.purpose == Purpose::Probe {
            self.note_round_trip(link, took);
        }
        let sample = |delay_s, flight_bytes: u64, new_bytes: u64| Sample {
            sent_at: mark.at,
            echoed_at: now,
            delay_s,
            flight_bytes: flight_bytes as f64,
            new_bytes: new_bytes as f64,
        };
        let delay_s = arrived_at.as_secs_f64() - mark.at.as_secs_f64();
        let up = sample(delay_s, mark.unconfirmed_bytes, self.outflow.confirmed - confirmed);
        let terms = Terms {
            least_bytes: YIELDING_FRAME_BYTES_UP.min(link.uplink.frame_bytes()) as f64,
            bytes_per_s: link.uplink.bytes_per_s().unwrap_or(LEAST_BYTES_PER_S),
            leeway_s: 0.0,
        };
        let has_bulk = matches!(mark.purpose, Purpose::Frame(_)) || self.outflow.awaits_frames();
        self.up.take(up, terms, YIELDS && has_bulk);

        let received = self.credit.received;
        let new_bytes = received - std::mem::replace(&mut self.echoed_bytes, received);
        let down = sample(took.as_secs_f64() - delay_s, received - mark.received_bytes, new_bytes);
        let (before, at) = self.bulk.pace;
        let pace = down.flight_bytes / took.max(SAMPLE_EVERY).as_secs_f64();
        let pace = pace.max(before / (1.0 + now.saturating_sub(at).as_secs_f64()));
        self.bulk.pace = (pace, now);
        let terms = Terms {
            least_bytes: YIELDING_FRAME_BYTES_DOWN.min(link.downlink.frame_bytes()) as f64,
            bytes_per_s: link.downlink.assumed_bytes_per_s(),
            leeway_s: BROAD_LEEWAY_S * (1.0 - BROAD_BYTES_PER_S / pace).max(0.0),
        };
        self.down.take(down, terms, YIELDS && self.has_bulk_down());
    }

    fn note_round_trip(&mut self, link: &mut Estimator, time: Duration) {
        if link.note_round_trip(time) > STIR && YIELDS {
            self.up.start_from(FIRST_FRAMES * YIELDING_FRAME_BYTES_UP);
        }
    }

    /// The next credit or mark to send. `room_bytes` is what the device can take in beyond what it gets through in a round
    /// trip; it may be negative.
    pub fn poll(&mut self, link: &Estimator, room_bytes: isize, now: Now) -> Option<ToNode> {
        let limit = self.down.limit_bytes().filter(|bytes| *bytes == 0 || self.has_bulk_down());
        let limit = limit.map(|bytes| (bytes, (bytes / 4).max(YIELDING_FRAME_BYTES_DOWN)));
        self.credit.renewal(&link.downlink, self.round_trip(), room_bytes, limit).or_else(|| {
            let is_due = self.next_wake().is_some_and(|at| at <= now)
                || YIELDS
                    && self.bulk.is_unsampled
                    && self.outflow.is_all_echoed()
                    && now >= self.marked_at + SAMPLE_EVERY;
            is_due.then(|| {
                self.mark(Purpose::Delay, now);
                ToNode::Mark
            })
        })
    }

    /// When a rest calls for a probe.
    pub fn next_wake(&self) -> Option<Now> {
        let rests = [self.up.rests_until(), self.down.rests_until()].into_iter().flatten();
        rests.min().filter(|_| self.outflow.is_all_echoed())
    }

    /// Whether the link has become so much slower that heads and verdicts would come sooner on a new connection.
    pub fn is_outdated(&self) -> bool {
        self.credit.is_outdated()
    }

    /// Learns from what the connection's end has lost. Its node was last `heard` then.
    pub fn note_end(&self, link: &mut Estimator, heard: Now) {
        self.outflow.ended(&mut link.uplink, heard.saturating_sub(link.queue));
    }
}
