//! What a device knows of the way to a node: its round trip, its rate, and which frames are still on it.
//!
//! A socket takes bytes long before they cross a thin link. So a mark follows each long frame, and the node echoes it.

use std::{collections::VecDeque, time::Duration};

use crate::{
    NodeClock, Now,
    limits::{FRAMING_BYTES, LEAST_BYTES_PER_S},
};

/// A frame should take this long. It is what a cut loses, and what a small write waits for at the least.
const FRAME_TIME: Duration = Duration::from_millis(125);
pub(super) const LEAST_FRAME_BYTES: usize = 1 << 10;
const MOST_FRAME_BYTES: usize = 64 << 10;
/// The window covers at least this long, since a busy node is late to echo.
const SHORTEST_SPAN: Duration = Duration::from_millis(750);
const MOST_WINDOW_BYTES: usize = 10 << 20;
/// The rate forgets what lies further back than one window, or than this much time of sending.
const MEMORY: Duration = Duration::from_secs(2);
/// A link that adds less than this for the bytes of a handshake has several Mbit/s, and may be sent this much at once.
pub(super) const HANDSHAKE_TIME: Duration = Duration::from_millis(2);
const FAST_FIRST_BYTES: usize = 512 << 10;
/// For how long a cut that lost frames on a slow link is remembered.
const WARY: Duration = Duration::from_secs(30);
/// How often an idle link's round trip is measured.
const PROBE_EVERY: Duration = Duration::from_secs(10);
/// The same while it is hushed, which keeps the two clocks from drifting apart by more than a tenth of a second or so.
const HUSHED_PROBE_EVERY: Duration = Duration::from_secs(1200);

/// The rate at which the device can send, which all its connections share.
#[derive(Debug, Default)]
pub(super) struct Uplink {
    /// Recent bytes, and the seconds for which the link was busy with them.
    recent: (f64, f64),
    /// How much more sending has to go well before the last cut is forgotten.
    wary: Duration,
    bytes_per_s: Option<f64>,
    /// The window until that is known.
    pub first_bytes: usize,
}

impl Uplink {
    pub fn bytes_per_s(&self) -> Option<f64> {
        self.bytes_per_s
    }

    pub fn frame_bytes(&self) -> usize {
        let measured = self.bytes_per_s.map(|rate| (rate * FRAME_TIME.as_secs_f64()) as usize);
        measured.unwrap_or(self.first_bytes / 8).clamp(LEAST_FRAME_BYTES, MOST_FRAME_BYTES)
    }

    /// How much may be unconfirmed, if an echo takes `lag` when nothing is ahead of its mark.
    pub fn window_bytes(&self, lag: Duration) -> usize {
        let span = (lag * 9 / 8 + 2 * FRAME_TIME).max(SHORTEST_SPAN);
        // A cut loses what is queued, so after one the window just fills the link.
        let (span, spare) = if self.wary.is_zero() { (span, LEAST_FRAME_BYTES) } else { (lag + FRAME_TIME, 0) };
        let measured = self.bytes_per_s.map(|rate| (rate * span.as_secs_f64()) as usize + spare);
        measured.unwrap_or(self.first_bytes).min(MOST_WINDOW_BYTES)
    }

    fn measure(&mut self, bytes: u64, busy: Duration, round_trip: Duration) {
        self.wary = self.wary.saturating_sub(busy);
        let (bytes, busy) = (self.recent.0 + bytes as f64, self.recent.1 + busy.as_secs_f64());
        // Frames that arrive together may only have been held up together.
        let rate = bytes / busy.max((round_trip / 16).as_secs_f64()).max(0.002);
        // The first frames back cannot show the rate of a long link, and must not close the first window.
        let is_telling = self.bytes_per_s.is_some() || busy >= (round_trip / 16).as_secs_f64().max(0.05);
        if is_telling || bytes >= self.first_bytes as f64 / 4.0 {
            self.bytes_per_s = Some(rate.max(LEAST_BYTES_PER_S));
        }
        let kept = (self.window_bytes(round_trip) as f64 / bytes).min(MEMORY.as_secs_f64() / busy).min(1.0);
        self.recent = (bytes * kept, busy * kept);
    }
}

/// Why a mark was sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// To time the frame of so many bytes that it follows.
    Frame(usize),
    /// To measure the round trip.
    Probe,
    /// To ask whether the node is there.
    Call,
    /// To see how long the link's queues are.
    Delay,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Mark {
    pub purpose: Purpose,
    pub at: Now,
    /// How much was sent before it, and how much of that was not yet confirmed.
    place: u64,
    pub unconfirmed_bytes: u64,
    /// What the connection had received by then.
    pub received_bytes: u64,
}

impl Mark {
    /// Whether it measures the round trip or the rate. The others may wait behind anything.
    fn measures(&self) -> bool {
        matches!(self.purpose, Purpose::Frame(_) | Purpose::Probe)
    }

    fn frame_bytes(&self) -> u64 {
        if let Purpose::Frame(bytes) = self.purpose { (bytes + FRAMING_BYTES) as u64 } else { 0 }
    }
}

/// What one connection has sent, and what its marks have shown.
#[derive(Debug, Default)]
pub(super) struct Outflow {
    /// Bytes sent, and those of them that are known to have arrived.
    pub sent: u64,
    pub confirmed: u64,
    sent_at: Now,
    marks: VecDeque<Mark>,
    /// The last echo's time here, and by the node's clock.
    echoed_at: Now,
    arrived_at: Duration,
    /// By the last probe.
    pub node_clock: Option<NodeClock>,
    /// The least difference between those two, in seconds, since the last probe; and by how much the last echo was later.
    way_back: f64,
    pub held_up: Duration,
    /// The last few round trips. One or two may have waited for the node.
    round_trips: [Duration; 3],
    /// Whether those still come from the dial.
    is_guess: bool,
    probe_at: Now,
    /// The best rate since the last probe.
    best_bytes_per_s: f64,
    /// A path that has become longer looks just like a slower one. So when the rate falls it is emptied, and probed.
    is_draining: bool,
}

impl Outflow {
    pub fn new(round_trip: Duration) -> Self {
        Self { round_trips: [round_trip; 3], is_guess: true, ..Self::default() }
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trips.into_iter().min().unwrap_or_default()
    }

    pub fn has_room(&self, window_bytes: usize) -> bool {
        !self.is_draining && (!self.is_measuring() || self.sent < self.confirmed + window_bytes as u64)
    }

    fn is_measuring(&self) -> bool {
        self.marks.iter().any(Mark::measures)
    }

    pub fn awaits_frames(&self) -> bool {
        self.oldest().is_some()
    }

    /// Whether no marked frame has been on its way since then.
    pub fn is_idle_since(&self, since: Now) -> bool {
        !self.awaits_frames() && self.echoed_at.max(self.sent_at) <= since
    }

    pub fn is_all_echoed(&self) -> bool {
        self.marks.is_empty()
    }

    /// How many marks have no echo yet.
    pub fn unechoed(&self) -> usize {
        self.marks.len()
    }

    pub fn has_confirmed(&self, place: u64) -> bool {
        self.confirmed >= place
    }

    /// Counts a frame, and says whether `marked_bytes` have gone since the last mark.
    pub fn send(&mut self, bytes: usize, marked_bytes: u64, now: Now) -> bool {
        // Short frames get no mark, and by now would be across any link.
        let crossing = Duration::from_secs_f64((self.sent - self.confirmed) as f64 / LEAST_BYTES_PER_S);
        if !self.is_measuring() && now >= self.sent_at + crossing {
            self.confirmed = self.sent;
        }
        self.sent += (bytes + FRAMING_BYTES) as u64;
        self.sent_at = now;
        let marked = self.marks.iter().rfind(|mark| mark.measures()).map_or(self.confirmed, |mark| mark.place);
        self.sent - marked >= marked_bytes
    }

    /// Counts a mark that leaves when the connection has `received_bytes`.
    pub fn mark(&mut self, purpose: Purpose, received_bytes: u64, now: Now) {
        let (place, unconfirmed_bytes) = (self.sent, self.sent - self.confirmed);
        self.marks.push_back(Mark { purpose, at: now, place, unconfirmed_bytes, received_bytes });
        if purpose == Purpose::Probe {
            self.probe_at = now + PROBE_EVERY;
        }
    }

    /// Whether to measure the round trip. The mark would wait behind feed unless `is_idle`.
    pub fn is_probe_due(&self, is_idle: bool, now: Now) -> bool {
        self.is_draining && !self.is_measuring() || is_idle && self.is_all_echoed() && now >= self.probe_at
    }

    /// Whether even a hushed connection needs a probe.
    pub fn is_long_unprobed(&self, now: Now) -> bool {
        now >= self.probe_at + HUSHED_PROBE_EVERY
    }

    /// When the newest call that has no echo yet was sent.
    pub fn called_at(&self) -> Option<Now> {
        self.marks.iter().rfind(|mark| mark.purpose == Purpose::Call).map(|mark| mark.at)
    }

    /// Takes in the echo of the oldest mark, which reached the node when its clock read `arrived_at`.
    pub fn echoed(
        &mut self,
        uplink: &mut Uplink,
        arrived_at: Duration,
        (queue, marked_bytes): (Duration, u64),
        now: Now,
    ) -> Option<Mark> {
        let mark = self.marks.pop_front()?;
        if mark.measures() {
            self.measure(uplink, mark, arrived_at, (queue, marked_bytes), now);
        }
        Some(mark)
    }

    fn measure(
        &mut self,
        uplink: &mut Uplink,
        mark: Mark,
        arrived_at: Duration,
        (queue, marked_bytes): (Duration, u64),
        now: Now,
    ) {
        let (took, round_trip) = (now.saturating_sub(mark.at), self.round_trip());
        let gap = arrived_at.saturating_sub(std::mem::replace(&mut self.arrived_at, arrived_at));
        let bytes = mark.place - std::mem::replace(&mut self.confirmed, mark.place);
        let way_back = now.as_secs_f64() - arrived_at.as_secs_f64();
        self.way_back = if mark.frame_bytes() == 0 && queue.is_zero() || self.is_guess {
            way_back
        } else {
            way_back.min(self.way_back)
        };
        self.echoed_at = now;
        self.held_up = Duration::try_from_secs_f64(way_back - self.way_back).map_or(took, |time| time.min(took));
        if std::mem::take(&mut self.is_guess) {
            // A dial takes one round trip, not two, if something on the way answers for the node's TCP.
            self.round_trips = [took.min(2 * round_trip); 3];
            if took.abs_diff(round_trip) < HANDSHAKE_TIME && took < FRAME_TIME {
                uplink.first_bytes = FAST_FIRST_BYTES;
            }
        } else if mark.frame_bytes() == 0 || took < round_trip {
            self.round_trips.rotate_right(1);
            self.round_trips[0] = if took < round_trip { took } else { (took - self.held_up).max(round_trip) };
        }
        if mark.frame_bytes() == 0 {
            self.node_clock = Some(NodeClock { sent_at: mark.at, arrived_at });
            if self.round_trips[0] > 2 * self.round_trip() + FRAME_TIME {
                self.probe_at = now;
            } else {
                self.is_draining = false;
                self.best_bytes_per_s = 0.0;
            }
            return;
        }
        let waited = took.saturating_sub(round_trip + self.held_up);
        if gap <= waited {
            uplink.measure(bytes, gap, round_trip);
        } else if mark.frame_bytes() >= marked_bytes.max(LEAST_FRAME_BYTES as u64) {
            uplink.measure(mark.frame_bytes(), waited, round_trip);
        }
        let rate = uplink.bytes_per_s.unwrap_or(0.0);
        self.best_bytes_per_s = self.best_bytes_per_s.max(rate);
        self.is_draining |= rate < self.best_bytes_per_s / 4.0 && waited > SHORTEST_SPAN;
    }

    /// Learns from a frame that was still not across when the node was last `heard`, and that the connection's end has
    /// lost. The next must be short enough to get through.
    pub fn ended(&self, uplink: &mut Uplink, heard: Now) {
        let Some((mark, began)) = self.oldest() else { return };
        let (bytes, busy) = ((mark.place - self.confirmed) as f64, heard.saturating_sub(began).as_secs_f64());
        if busy > 1.0 && uplink.bytes_per_s.is_none_or(|rate| bytes / busy < rate) {
            uplink.recent = (bytes, busy);
            uplink.bytes_per_s = Some((bytes / busy).max(LEAST_BYTES_PER_S));
        }
        if uplink.frame_bytes() < MOST_FRAME_BYTES {
            uplink.wary = WARY;
        }
    }

    /// The oldest mark behind a frame, and when its echo would have come if the frame had no length.
    fn oldest(&self) -> Option<(&Mark, Now)> {
        let mark = self.marks.iter().find(|mark| mark.frame_bytes() > 0)?;
        Some((mark, self.echoed_at.max(mark.at + self.round_trip())))
    }

    /// When the node should have confirmed all before `place`, at half of `bytes_per_s`. `None` if nothing is owed.
    pub fn due_at(&self, place: u64, bytes_per_s: f64) -> Option<Now> {
        let (_, began) = self.oldest().filter(|_| place > self.confirmed)?;
        Some(began + Duration::from_secs_f64(2.0 * (place - self.confirmed) as f64 / bytes_per_s))
    }
}
