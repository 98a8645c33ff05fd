//! How much a device lets a node send: enough to fill its link, and so little more that a verdict never waits long.
//!
//! The device measures its link with one [`Downlink`], and keeps a [`Credit`] for each connection.

use std::time::Duration;

use crate::{
    Now, ToNode,
    limits::{FRAMING_BYTES, LEAST_BYTES_PER_S, PACKET_BYTES},
};

/// A frame should take this long. It is what a cut loses, and what a verdict waits for at the least.
const FRAME_TIME: Duration = Duration::from_millis(250);
const LEAST_FRAME_BYTES: usize = 2 << 10;
/// The window's allowance for a renewal that waits at either end.
const SLACK: Duration = Duration::from_millis(500);
/// A busy node's round trips are longer by up to this. Allowing for it delays no verdict where a frame is quickly over the
/// link, so it applies to what the rate has beyond 4 Mbit/s.
const BUSY_NODE_SLACK: Duration = Duration::from_millis(400);
pub(super) const BROAD_BYTES_PER_S: f64 = 500e3;
/// 1 Gbit/s over 60 ms.
const MOST_WINDOW_BYTES: usize = 10 << 20;
/// About the most that a node puts ahead of a verdict, whatever the credit.
const NODE_QUEUE_BYTES: f64 = 300e3;
/// Arrivals are added up over a short time, which finds a fast link within a round trip, and over a long one, in which
/// single packets matter little on a thin link.
const SHORT_SPAN: Duration = Duration::from_millis(20);
const LONG_SPAN: Duration = Duration::from_secs(2);
/// Frames that are this close may have come in one TLS record, which none of them could leave before its end.
const TOGETHER: Duration = Duration::from_millis(2);
/// The rate is lowered once frames have been arriving for this long, and then by this factor at most: it may be a hiccup.
const SLOW_SPAN: Duration = Duration::from_millis(400);
const STEEPEST_FALL: f64 = 8.0;
/// Each byte that arrives widens the window by one at most, as in TCP's slow start. It may be by this many once
/// more has come at that pace than a stall could have held back, and in the first window after a light handshake.
const QUICK_GROWTH: f64 = 8.0;
/// What the bytes of a handshake add to its round trips on a link of 400 kbit/s.
const HANDSHAKE_SENDING: Duration = Duration::from_millis(10);
/// An earlier credit is outdated if what is left of it would take this long beyond a window,
const LONGEST_BACKLOG: Duration = Duration::from_secs(20);
/// and its node has been using the link for this long since, with no pause of half of that.
const BACKLOG_SHOWS_AFTER: Duration = Duration::from_secs(10);

/// How many seconds of the link a window covers.
fn window_span(round_trip: Duration) -> f64 {
    (round_trip * 3 / 2 + SLACK).as_secs_f64()
}

/// The rate at which a device can receive.
///
/// What has arrived in some time suggests that the link is at least that fast. But after a lost packet, TCP lets out at once
/// all that it has held back, so the rate rises only by steps that one window cannot make large. Only a frame that is
/// seen arriving bit by bit shows that the link is slower, since a pause between frames may be the node's.
#[derive(Debug, Clone, Default)]
pub(super) struct Downlink {
    /// Half of the quickest dial.
    handshake: Option<Duration>,
    bytes_per_s: Option<f64>,
    /// The short one and the long one.
    spans: [Span; 2],
    arrived_at: Now,
    /// What has arrived within frames, and how long that took.
    slow: (usize, Duration),
    /// When the first of that began to, and all that has arrived since.
    slow_since: (Now, usize),
    busy_at: Option<Now>,
    rise: Option<Rise>,
    peak_bytes_per_s: f64,
    sounded_at: Now,
    received_bytes: u64,
}

/// A time in which arrivals suggest a much higher rate than is yet believed.
#[derive(Debug, Clone, Copy)]
struct Rise {
    /// What is left of all that could have been on its way when it began.
    doubtful_bytes: usize,
    /// What has arrived since they last did.
    calm_bytes: usize,
}

#[derive(Debug, Clone, Default)]
struct Span {
    since: Now,
    total: usize,
    /// When it had become long enough. It still takes what comes together with that arrival.
    ended_at: Option<Now>,
    /// The bytes per second of the one before.
    last_rate: f64,
}

impl Downlink {
    /// Takes in that a dial took twice `round_trip`.
    pub fn dialled(&mut self, round_trip: Duration) {
        self.handshake = Some(self.handshake.map_or(round_trip, |quickest| quickest.min(round_trip)));
    }

    /// What may be on its way, in either direction, before the rate is known. A quick handshake rules out the thinnest links.
    pub fn first_window_bytes(&self) -> usize {
        if self.handshake.is_some_and(|time| time < Duration::from_millis(100)) { 64 << 10 } else { 16 << 10 }
    }

    /// What to take the round trip for when judging a silence. Until the rate is known, packets may be as slow as the dial.
    pub fn doubtful_round_trip(&self, round_trip: Duration) -> Duration {
        self.handshake.filter(|_| self.bytes_per_s.is_none()).unwrap_or_default().max(round_trip)
    }

    /// The measured bytes per second, once enough has arrived to tell.
    pub fn bytes_per_s(&self) -> Option<f64> {
        self.bytes_per_s
    }

    /// That, or until then a first window in a second. It is little unless a quick handshake has ruled out the thinnest links.
    pub fn assumed_bytes_per_s(&self) -> f64 {
        self.bytes_per_s.unwrap_or(self.first_window_bytes() as f64)
    }

    /// The highest rate that the link has seemed to have since the last sounding, if that was not thin.
    pub fn peak_bytes_per_s(&self) -> Option<f64> {
        Some(self.peak_bytes_per_s).filter(|rate| *rate >= BROAD_BYTES_PER_S)
    }

    /// Takes in that a sounding has come. Either the link has become slower, or another node is about to show its rate again.
    pub fn sounded(&mut self, now: Now) {
        self.peak_bytes_per_s = 0.0;
        self.sounded_at = now;
    }

    /// When that last happened.
    pub fn sounded_at(&self) -> Now {
        self.sounded_at
    }

    /// All that has arrived.
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    /// How long a message from a node now waits behind feed and content.
    pub fn queue(&self, round_trip: Duration, now: Now) -> Duration {
        if self.busy_at.is_none_or(|at| now > at + round_trip + 2 * SLACK) {
            return Duration::ZERO;
        }
        let Some(rate) = self.bytes_per_s else { return SLACK };
        let queued = (self.window_bytes(round_trip) + self.frame_bytes()) as f64;
        let wait = Duration::from_secs_f64(queued / rate).saturating_sub(round_trip);
        wait.min(Duration::from_secs_f64(NODE_QUEUE_BYTES / rate))
    }

    /// The size that frames should have.
    pub fn frame_bytes(&self) -> usize {
        let measured = self.bytes_per_s.map(|rate| (rate * FRAME_TIME.as_secs_f64()) as usize);
        measured
            .unwrap_or(self.first_window_bytes().saturating_sub(16 << 10) * 2 / 3)
            .clamp(LEAST_FRAME_BYTES, MOST_WINDOW_BYTES)
    }

    /// What a node may have on its way.
    pub fn window_bytes(&self, round_trip: Duration) -> usize {
        let spare = |rate: f64| (rate - BROAD_BYTES_PER_S).max(0.0) * BUSY_NODE_SLACK.as_secs_f64();
        let measured = self.bytes_per_s.map(|rate| (rate * window_span(round_trip) + spare(rate)) as usize);
        measured.unwrap_or(self.first_window_bytes()).clamp(3 * LEAST_FRAME_BYTES, MOST_WINDOW_BYTES)
    }

    fn arrived(&mut self, bytes: usize, round_trip: Duration, now: Now) {
        let (first_bytes, window_span) = (self.first_window_bytes(), window_span(round_trip));
        let before = std::mem::replace(&mut self.arrived_at, now);
        self.slow_since.1 += bytes;
        self.received_bytes += bytes as u64;
        let (rise, most) = self.allowed_rise(bytes, round_trip);
        let lengths = [SHORT_SPAN.max(round_trip / 16), LONG_SPAN];
        for (Span { since, total, ended_at, last_rate }, span) in self.spans.iter_mut().zip(lengths) {
            if ended_at.take_if(|at| now > *at + TOGETHER).is_some() {
                // An arrival that is late, or on another connection, makes one span look too quick, but not two in a row.
                let rate = *total as f64 / before.saturating_sub(*since).max(span).as_secs_f64();
                self.peak_bytes_per_s = self.peak_bytes_per_s.max(rate.min(*last_rate));
                *last_rate = rate;
                *since = before;
                *total = 0;
            }
            *total += bytes;
            let took = now.saturating_sub(*since);
            // One packet may have been on its way before the span began.
            let least = total.saturating_sub(PACKET_BYTES) as f64 / took.max(span).as_secs_f64();
            // A few small frames say little, and must not close the first window.
            let is_full = self.busy_at.is_some_and(|at| at > *since) && span == LONG_SPAN && took >= span;
            let is_telling = is_full && *total >= first_bytes / 4 || least * window_span >= first_bytes as f64;
            if self.bytes_per_s.map_or(is_telling, |rate| least > rate) {
                self.bytes_per_s = Some(least.min(most).max(LEAST_BYTES_PER_S));
                self.rise = if least > most { Some(rise) } else { self.rise };
            }
            if took >= span {
                ended_at.get_or_insert(now);
            }
        }
    }

    /// The highest rate that `bytes` more can show, and the rise that is under way if they suggest more than that.
    fn allowed_rise(&mut self, bytes: usize, round_trip: Duration) -> (Rise, f64) {
        let (window_bytes, span) = (self.window_bytes(round_trip), window_span(round_trip));
        let is_trusted = self.bytes_per_s.is_none() && self.handshake < Some(round_trip + HANDSHAKE_SENDING);
        let held_bytes = if is_trusted { 0 } else { window_bytes + self.frame_bytes() };
        let doubtful_bytes = self.rise.map_or(held_bytes, |rise| rise.doubtful_bytes);
        let growth = if doubtful_bytes == 0 { QUICK_GROWTH } else { 1.0 };
        let doubtful_bytes = doubtful_bytes.saturating_sub(bytes);
        let goes_on = self.rise.map(|rise| Rise { doubtful_bytes, calm_bytes: rise.calm_bytes + bytes });
        self.rise = goes_on.filter(|rise| rise.calm_bytes < window_bytes / 2);
        let so_far = self.bytes_per_s.unwrap_or(self.first_window_bytes() as f64 / span);
        (Rise { doubtful_bytes, calm_bytes: 0 }, so_far + growth * bytes as f64 / span)
    }

    /// Takes in that `bytes` in the middle of a frame `took` this long.
    fn arrived_slowly(&mut self, bytes: usize, took: Duration, now: Now) {
        self.busy_at = Some(now);
        if self.slow.1.is_zero() {
            self.slow_since = (now.saturating_sub(took), bytes);
        }
        self.slow = (self.slow.0 + bytes, self.slow.1 + took);
        if self.slow.1 >= SLOW_SPAN {
            let (bytes, took) = std::mem::take(&mut self.slow);
            self.rise = None;
            let least = self.bytes_per_s.map_or(0.0, |rate| rate / STEEPEST_FALL).max(LEAST_BYTES_PER_S);
            // Where packets are lost, some frames are slow and those behind them make up for it.
            let overall = self.slow_since.1 as f64 / now.saturating_sub(self.slow_since.0).max(took).as_secs_f64();
            let slow = bytes as f64 / took.as_secs_f64();
            self.bytes_per_s = Some(least.max(slow).max(overall.min(self.bytes_per_s.unwrap_or(slow))));
        }
    }
}

/// What one connection has received, and what its node has been allowed.
#[derive(Debug, Clone, Default)]
pub(super) struct Credit {
    pub received: u64,
    until: u64,
    frame_bytes: usize,
    /// Bytes that have been seen arriving, and are in no whole frame yet.
    early_bytes: usize,
    /// When they were last seen, unless a frame has ended since.
    arriving_at: Option<Now>,
    /// The most that the node may have queued or sent. A lower credit does not take that back.
    highest: u64,
    /// Since when frames have kept arriving slowly under a credit for a far faster link, and when one last did.
    backlog: Option<(Now, Now)>,
}

impl Credit {
    /// Takes in that `bytes` more have come of a frame that is not whole yet.
    pub fn arriving(&mut self, downlink: &mut Downlink, bytes: usize, round_trip: Duration, now: Now) {
        self.early_bytes += bytes;
        downlink.arrived(bytes, round_trip, now);
        if let Some(before) = self.arriving_at.replace(now) {
            downlink.arrived_slowly(bytes, now.saturating_sub(before), now);
            let drained_bytes = downlink.assumed_bytes_per_s() * LONGEST_BACKLOG.as_secs_f64();
            let fitting = self.received + (downlink.window_bytes(round_trip) + drained_bytes as usize) as u64;
            let recent = self.backlog.filter(|(_, last)| now < *last + BACKLOG_SHOWS_AFTER / 2);
            self.backlog = (self.highest > fitting).then_some((recent.map_or(now, |(since, _)| since), now));
        }
    }

    /// Whether the link has become so much slower that heads and verdicts would come sooner on a new connection.
    pub fn is_outdated(&self) -> bool {
        self.backlog.is_some_and(|(since, last)| last >= since + BACKLOG_SHOWS_AFTER)
    }

    /// Takes in a whole frame of `bytes`.
    pub fn received(&mut self, downlink: &mut Downlink, bytes: usize, round_trip: Duration, now: Now) {
        self.received += bytes as u64;
        self.arriving_at = None;
        downlink.arrived(bytes.saturating_sub(self.early_bytes), round_trip, now);
        self.early_bytes = self.early_bytes.saturating_sub(bytes + FRAMING_BYTES);
        if bytes >= (self.frame_bytes / 2).clamp(LEAST_FRAME_BYTES, 48 << 10) {
            downlink.busy_at = Some(now);
        }
    }

    /// The message that renews the credit, if a quarter of the window is used or frames should have another size.
    /// `room_bytes` is what the device can take in beyond what it gets through in a round trip; it may be negative.
    /// A `limit` lowers the window and the frames' size, and takes back what was allowed beyond it.
    pub fn renewal(
        &mut self,
        downlink: &Downlink,
        round_trip: Duration,
        room_bytes: isize,
        limit: Option<(usize, usize)>,
    ) -> Option<ToNode> {
        let flying_bytes = downlink.bytes_per_s.unwrap_or(0.0) * 1.5 * round_trip.as_secs_f64();
        let room_bytes = (room_bytes + (flying_bytes as isize).min(MOST_WINDOW_BYTES as isize)).max(0) as usize;
        let (most_bytes, most_frame_bytes) = limit.unwrap_or((usize::MAX, usize::MAX));
        let window_bytes = downlink.window_bytes(round_trip).min(most_bytes);
        let until = self.received + window_bytes.min(room_bytes) as u64;
        let frame_bytes = downlink.frame_bytes().min(most_frame_bytes);
        let step = (window_bytes / 4).min(512 << 10) as u64;
        let is_too_high = window_bytes == most_bytes && self.until > self.received + window_bytes as u64 + step;
        if (until < self.until + step || window_bytes == 0) && 2 * frame_bytes > self.frame_bytes && !is_too_high {
            return None;
        }
        self.until = until;
        let ahead_bytes = NODE_QUEUE_BYTES + 2.0 * downlink.peak_bytes_per_s * round_trip.as_secs_f64();
        self.highest = self.highest.min(self.received + ahead_bytes as u64).max(until);
        self.frame_bytes = frame_bytes;
        Some(ToNode::Credit { until, frame_bytes: frame_bytes as u32 })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Lets a node with endless frames send over a link for `time`. Gives the share of the link that was used, and the
    /// longest wait in front of the link during the second half.
    fn run(bits_per_s: f64, round_trip: Duration, time: Duration) -> (f64, Duration) {
        let (mut downlink, mut credit, rate) = (Downlink::default(), Credit::default(), bits_per_s / 8.0);
        let (mut sent, mut busy_until, mut longest) = (0, Now::ZERO, Duration::ZERO);
        let (mut now, mut arrivals) = (Now::ZERO, VecDeque::new());
        downlink.dialled(round_trip + Duration::from_secs_f64(500.0 / rate));
        while now < time {
            if let Some(ToNode::Credit { until, frame_bytes }) = credit.renewal(&downlink, round_trip, 2 << 20, None) {
                let (at, bytes) = (now + round_trip / 2, frame_bytes.min(112 << 10) as usize);
                while sent < until {
                    busy_until = busy_until.max(at) + Duration::from_secs_f64(bytes as f64 / rate);
                    longest = if now > time / 2 { longest.max(busy_until - at) } else { longest };
                    arrivals.push_back((busy_until + round_trip / 2, bytes));
                    sent += bytes as u64;
                }
            }
            let (at, bytes) = arrivals.pop_front().expect("the node has credit");
            for packets in (1..=(bytes - 1) / PACKET_BYTES).rev().filter(|_| bits_per_s < 100e3) {
                let early = Duration::from_secs_f64((packets * PACKET_BYTES) as f64 / rate);
                credit.arriving(&mut downlink, PACKET_BYTES, round_trip, at - early);
            }
            now = at;
            credit.received(&mut downlink, bytes, round_trip, now);
        }
        (credit.received as f64 / rate / (now - 4 * round_trip).as_secs_f64(), longest)
    }

    #[test]
    fn the_window_fills_any_link_and_keeps_its_queue_short() {
        let links = [(20e3, 20), (20e3, 5000), (64e3, 600), (1e6, 5000), (20e6, 60), (1e9, 1), (1e9, 60)];
        for (bits_per_s, round_trip) in links.map(|(rate, ms)| (rate, Duration::from_millis(ms))) {
            let time = if bits_per_s > 1e6 { Duration::from_secs(5) } else { Duration::from_secs(200) };
            let (share, wait) = run(bits_per_s, round_trip, time);
            assert!(share > 0.95, "{bits_per_s} bit/s, {round_trip:?}: {share}");
            assert!(wait < round_trip + Duration::from_secs(4), "{bits_per_s} bit/s, {round_trip:?}: {wait:?}");
        }
    }

    #[test]
    fn the_thinnest_link_is_measured_within_the_few_seconds_between_two_cuts() {
        let (mut downlink, mut credit, round_trip) =
            (Downlink::default(), Credit::default(), Duration::from_millis(1500));
        downlink.dialled(round_trip);
        credit.renewal(&downlink, round_trip, 2 << 20, None);
        for packet in 1..8 {
            let now = Now::from_millis(5000 + 584 * packet);
            let frames = |packets| packets as usize * PACKET_BYTES / (LEAST_FRAME_BYTES + FRAMING_BYTES);
            match frames(packet) > frames(packet - 1) {
                true => credit.received(&mut downlink, LEAST_FRAME_BYTES, round_trip, now),
                false => credit.arriving(&mut downlink, PACKET_BYTES, round_trip, now),
            }
        }
        assert_eq!(downlink.bytes_per_s(), Some(LEAST_BYTES_PER_S));
    }

    #[test]
    fn frames_that_come_out_of_one_record_do_not_pass_for_a_fast_link() {
        let (mut downlink, mut credit, round_trip) =
            (Downlink::default(), Credit::default(), Duration::from_millis(100));
        downlink.dialled(round_trip);
        credit.renewal(&downlink, round_trip, 2 << 20, None);
        for second in 1..20 {
            for (bytes, after_us) in [(5, 0), (2495, 100)] {
                credit.received(&mut downlink, bytes, round_trip, Now::from_micros(second * 1_000_000 + after_us));
            }
        }
        assert_eq!(downlink.bytes_per_s(), Some(LEAST_BYTES_PER_S));
    }

    #[test]
    fn what_a_stall_has_held_back_does_not_pass_for_a_fast_link() {
        for bytes_per_s in [2500.0, 25e3, 250e3] {
            let (mut downlink, round_trip) = (Downlink::default(), Duration::from_millis(100));
            downlink.bytes_per_s = Some(bytes_per_s);
            let (window_bytes, mut credit) = (downlink.window_bytes(round_trip), Credit::default());
            for packet in 0..window_bytes / PACKET_BYTES {
                credit.received(&mut downlink, PACKET_BYTES, round_trip, Now::from_millis(2500 + packet as u64));
            }
            assert!(downlink.window_bytes(round_trip) <= 2 * window_bytes, "{bytes_per_s}: {downlink:?}");
        }
    }

    #[test]
    fn a_device_without_room_gives_no_credit_until_it_has_some() {
        let (mut downlink, mut credit, round_trip) = (Downlink::default(), Credit::default(), Duration::ZERO);
        assert!(credit.renewal(&downlink, round_trip, 2 << 20, None).is_some());
        credit.received(&mut downlink, 2 << 20, round_trip, Now::from_millis(1));
        assert_eq!(credit.renewal(&downlink, round_trip, -1, None).map(|_| credit.until), Some(2 << 20));
        assert_eq!(credit.renewal(&downlink, round_trip, 0, None), None);
        assert_eq!(credit.renewal(&downlink, round_trip, 1 << 20, None).map(|_| credit.until), Some(3 << 20));
    }
}
