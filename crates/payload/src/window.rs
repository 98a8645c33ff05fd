//! How much to ask for at a time: enough to fill a link, and so little more that nothing urgent waits long behind it.

use std::time::Duration;

use instep_wire::Now;

/// The limit before anything is measured, and the least that it becomes.
const FLOOR_BYTES: u64 = 64 << 10;
/// A quarter of what a node allows on a connection, so that several windows can share one.
const MAX_REQUESTS: usize = instep_wire::limits::OPEN_REQUESTS / 4;
/// Allows for the other end's own delays, which on a short link outweigh the round trip.
const SLACK: Duration = Duration::from_millis(10);
/// A rate is remembered for at least this many of its round trips.
const EPOCH_ROUND_TRIPS: u32 = 4;
/// The path is measured afresh after this many times what an answer takes. That idles the link for one round trip.
const PROBE_ROUND_TRIPS: u32 = 64;

/// The next answers may be full ones, so short ones count as no less than this share of what was expected.
const LEAST_FULLNESS: f64 = 0.4;

/// Limits the answers outstanding on one connection to about twice its bandwidth-delay product.
///
/// The bandwidth is the best recent rate of delivery, and the delay is the quickest answer. Until the link is full, each
/// round trip doubles the limit. Two requests are always allowed, so that the link does not idle between answers.
///
/// A path that has become longer looks just like a queue. So now and then the window empties, and times a probe.
#[derive(Debug, Clone)]
pub struct Window {
    max_bytes: u64,
    requests: usize,
    /// So many are allowed whatever the limit.
    least_requests: usize,
    expected_bytes: u64,
    /// How much of what was expected the last answers have had. The rate is of what arrives, so without this a window
    /// of short answers would never grow.
    fullness: f64,
    delivered_bytes: u64,
    quickest: Option<Duration>,
    /// The best bytes per second in this epoch and the one before.
    rates: [f64; 2],
    epoch_start: Now,
    /// When the path was last measured by a request that queued behind no other. `None` if that is due again.
    probed_at: Option<Now>,
}

/// One outstanding request. Hand it back through [`Window::answered`] or [`Window::lost`].
#[derive(Debug)]
pub struct Flight {
    expected_bytes: u64,
    sent_at: Now,
    delivered_before: u64,
    alone: bool,
    is_probe: bool,
}

impl Flight {
    pub(crate) fn expected_bytes(&self) -> u64 {
        self.expected_bytes
    }
}

impl Window {
    /// A window that never grows beyond `max_bytes`.
    pub fn new(max_bytes: u64) -> Self {
        Self {
            max_bytes,
            requests: 0,
            least_requests: 2,
            expected_bytes: 0,
            fullness: 1.0,
            delivered_bytes: 0,
            quickest: None,
            rates: [0.0; 2],
            epoch_start: Now::ZERO,
            probed_at: None,
        }
    }

    /// Starts an idle window from what other traffic has shown of the link, which spares it the doubling.
    pub fn assume(&mut self, bytes_per_s: f64, round_trip: Duration, now: Now) {
        if self.requests == 0 {
            self.quickest.get_or_insert(round_trip);
            self.rates = [0.0, self.rate().max(bytes_per_s)];
            self.epoch_start = now;
        }
    }

    /// Always allows this many requests from now on.
    pub(crate) fn allow_requests(&mut self, requests: usize) {
        self.least_requests = requests;
    }

    /// The measured bytes per second; 0 before the first answer.
    pub fn rate(&self) -> f64 {
        self.rates[0].max(self.rates[1])
    }

    /// How many bytes may be outstanding.
    pub fn limit_bytes(&self) -> u64 {
        let span = 2 * self.quickest.unwrap_or_default() + SLACK;
        ((self.rate() * span.as_secs_f64()) as u64).max(FLOOR_BYTES).min(self.max_bytes)
    }

    /// How many are.
    pub fn expected_bytes(&self) -> u64 {
        self.expected_bytes
    }

    /// Whether another request may be sent.
    pub fn has_room(&self) -> bool {
        if self.probed_at.is_none() {
            return self.requests == 0;
        }
        let limit_bytes = ((self.limit_bytes() as f64 / self.fullness) as u64).min(self.max_bytes);
        self.requests < self.least_requests || (self.requests < MAX_REQUESTS && self.expected_bytes < limit_bytes)
    }

    /// Counts a request whose answer should be about `expected_bytes` long.
    pub fn sent(&mut self, expected_bytes: u64, now: Now) -> Flight {
        self.requests += 1;
        self.expected_bytes += expected_bytes;
        let alone = self.requests == 1;
        let is_probe = alone && self.probed_at.is_none();
        if is_probe {
            self.probed_at = Some(now);
        }
        Flight { expected_bytes, sent_at: now, delivered_before: self.delivered_bytes, alone, is_probe }
    }

    /// Takes in an answer of `bytes`, and learns from it.
    pub fn answered(&mut self, flight: Flight, bytes: u64, now: Now) {
        self.delivered_bytes += bytes;
        let fullness = (bytes as f64 / flight.expected_bytes.max(1) as f64).clamp(LEAST_FULLNESS, 1.0);
        self.fullness = fullness.max((self.fullness + fullness) / 2.0);
        let took = now.saturating_sub(flight.sent_at).max(Duration::from_micros(10));
        self.probed_at.take_if(|at| now.saturating_sub(*at) > PROBE_ROUND_TRIPS * (took + SLACK));
        self.quickest = Some(match self.quickest {
            Some(quickest) if took > quickest && flight.is_probe => self.lengthened(quickest, took, bytes),
            // Only a request that queued behind no other can show that the path has become longer.
            Some(quickest) if took > quickest && flight.alone => quickest + (took - quickest).min(quickest) / 8,
            Some(quickest) => quickest.min(took),
            None => took,
        });
        if now.saturating_sub(self.epoch_start) > EPOCH_ROUND_TRIPS * took + SLACK {
            self.rates = [0.0, self.rates[0]];
            self.epoch_start = now;
        }
        let rate = self.delivered_bytes.saturating_sub(flight.delivered_before) as f64 / took.as_secs_f64();
        self.rates[0] = self.rates[0].max(rate);
        self.lost(flight);
    }

    /// The path's delay, after a probe whose answer of `bytes` took longer than the quickest.
    fn lengthened(&mut self, quickest: Duration, took: Duration, bytes: u64) -> Duration {
        let sending = Duration::try_from_secs_f64(bytes as f64 / self.rate()).unwrap_or(took);
        let (delay, most) = (took.saturating_sub(sending), 2 * quickest + SLACK);
        // One slow answer may be the other end's hiccup, so a leap is taken in steps, each with a probe of its own.
        if delay > most {
            self.probed_at = None;
        }
        delay.clamp(quickest, most)
    }

    /// Gives up on a request, or takes in an answer that says nothing about the link.
    pub fn lost(&mut self, flight: Flight) {
        self.requests = self.requests.saturating_sub(1);
        self.expected_bytes = self.expected_bytes.saturating_sub(flight.expected_bytes);
    }
}
