//! Keeping a link's queue short, however many devices send bulk through it.
//!
//! Each connection limits what it has on its way in one direction, by the one-way delay of its marks or their echoes. The
//! limit grows while the queue is short. Once a longer one has stood for a while, all who see it cut their limits so far that
//! it empties. So a device that came late, and took the queue for a part of the path, finds out.
//!
//! The least limits of a large crowd would fill the queue by themselves. So a device whose limit would fall below one frame
//! draws lots, and if it loses, it rests until a probe finds the queue short. The others keep the link full.
//!
//! A queue that never empties is somebody else's, and giving way to it helps nobody. It then counts as a part of the path.
//! journal/yielding-to-delay.md has the other designs.

use std::time::Duration;

use crate::{Backoff, Now};

/// The queue that bulk may cause, in seconds, or this share of the round trip if that is more. A foreign TCP flow swings
/// by less than that share.
const TARGET_S: f64 = 0.1;
const TARGET_SHARE: f64 = 0.5;
/// A longer one has to stand for this long. Lost packets and a radio's retries cause shorter delays.
const STANDING: Duration = Duration::from_millis(300);
/// A cut leaves this share of what the path holds without a queue.
const DRAINED_SHARE: f64 = 0.75;
/// The least by which a limit grows in a round trip, so that it soon meets the target and the queue is emptied again.
const LEAST_GAIN: f64 = 0.125;
/// The mean time of a rest.
const REST: Backoff = Backoff::doubling(Duration::from_millis(125), 4);
/// The path's own delay is judged anew after this long, if there have been this many samples and round trips.
const EPOCH: Duration = Duration::from_secs(5);
const EPOCH_SAMPLES: u32 = 8;

/// What one echo shows of one direction.
#[derive(Debug, Clone, Copy)]
pub(super) struct Sample {
    pub sent_at: Now,
    pub echoed_at: Now,
    /// The one-way delay, plus the unknown difference between the two clocks.
    pub delay_s: f64,
    /// What the connection has carried during this round trip, and since the echo before.
    pub flight_bytes: f64,
    pub new_bytes: f64,
}

/// What the link allows for, besides.
#[derive(Debug, Clone, Copy)]
pub(super) struct Terms {
    /// The shortest frame that is worth its headers.
    pub least_bytes: f64,
    /// The link's rate, as far as it is known.
    pub bytes_per_s: f64,
    /// By how much the queue may pass the target.
    pub leeway_s: f64,
}

#[derive(Debug, Clone, Copy, Default)]
enum State {
    #[default]
    Growing,
    /// The queue has been too long since then, and never shorter than this.
    Holding { since: Now, least_queue_s: f64 },
    /// Nothing is sent until a mark that has left after that time finds the queue short.
    Resting { until: Now },
}

/// The delay of the path without its queue.
#[derive(Debug, Clone, Copy)]
struct Base {
    delay_s: f64,
    /// Of this epoch: its start, its samples, and the least delay among them.
    since: Now,
    samples: u32,
    least_s: f64,
    /// The link's best rate in this epoch and the one before. A crowd's queue makes it look slow for most of the time.
    rates: [f64; 2],
}

#[derive(Debug, Clone, Default)]
pub(super) struct Yielding {
    /// `None` until a queue has been seen.
    limit_bytes: Option<f64>,
    state: State,
    base: Option<Base>,
    /// Marks that left before the last cut say nothing of what it has done.
    cut_at: Now,
    /// How many more probes have found the queue long than short.
    refusals: u32,
}

impl Yielding {
    /// How much may be on its way, unless there is no limit. It is 0 during a rest.
    pub fn limit_bytes(&self) -> Option<usize> {
        if self.rests_until().is_some() { Some(0) } else { self.limit_bytes.map(|bytes| bytes as usize) }
    }

    /// When the next probe is due, if it rests.
    pub fn rests_until(&self) -> Option<Now> {
        if let State::Resting { until } = self.state { Some(until) } else { None }
    }

    /// Begins with so many `bytes`, unless there is a limit already.
    pub fn start_from(&mut self, bytes: usize) {
        self.limit_bytes.get_or_insert(bytes as f64);
    }

    /// Takes in an echo. It changes the limit only if the connection `has_bulk` for this direction.
    pub fn take(&mut self, sample: Sample, terms: Terms, has_bulk: bool) {
        let took_s = sample.echoed_at.saturating_sub(sample.sent_at).as_secs_f64().max(1e-6);
        let base = self.base.get_or_insert(Base::new(sample));
        let queue_s = base.queue_s(sample, terms).min(took_s);
        let path_s = took_s - queue_s;
        // On a thin link, the two frames that keep it busy are a queue themselves.
        let frames_s = 2.5 * terms.least_bytes / base.rates[0].max(base.rates[1]);
        let target_s = TARGET_S.max(TARGET_SHARE * path_s) + frames_s + terms.leeway_s;
        base.age(sample.echoed_at, path_s, target_s);
        let is_short = queue_s <= target_s;
        match self.state {
            State::Resting { until } if sample.sent_at < until => {}
            State::Resting { .. } if is_short => {
                self.refusals = self.refusals.saturating_sub(1);
                self.state = State::Growing;
            }
            State::Resting { .. } => {
                self.refusals += u32::from(REST.after(self.refusals) < REST.longest);
                self.rest(sample);
            }
            _ if sample.sent_at < self.cut_at => {}
            _ if !has_bulk => self.state = State::Growing,
            _ if is_short => self.grow(sample, terms, (target_s - queue_s) / took_s),
            State::Growing => {
                let limit_bytes = self.limit_bytes.filter(|bytes| *bytes < 2.0 * sample.flight_bytes);
                self.limit_bytes = Some(limit_bytes.unwrap_or(sample.flight_bytes).max(terms.least_bytes));
                self.state = State::Holding { since: sample.echoed_at, least_queue_s: queue_s };
            }
            State::Holding { since, least_queue_s } => {
                let least_queue_s = least_queue_s.min(queue_s);
                self.state = State::Holding { since, least_queue_s };
                if sample.sent_at >= since && sample.echoed_at >= since + STANDING {
                    self.cut(sample, terms, DRAINED_SHARE * path_s / (path_s + least_queue_s));
                }
            }
        }
    }

    /// Goes half of the way to the target in a round trip. The bytes on their way could grow by the share `room` before that is met.
    fn grow(&mut self, sample: Sample, terms: Terms, room: f64) {
        self.state = State::Growing;
        let Some(limit_bytes) = self.limit_bytes.as_mut().filter(|bytes| **bytes <= 2.0 * sample.flight_bytes) else {
            return;
        };
        // All gain the same few bytes besides, which evens out their shares.
        let gain = (room / 2.0).max(LEAST_GAIN) + terms.least_bytes / 4.0 / *limit_bytes;
        *limit_bytes += sample.new_bytes.min(*limit_bytes) * gain.min(1.0);
    }

    fn cut(&mut self, sample: Sample, terms: Terms, kept: f64) {
        let bytes = kept * self.limit_bytes.unwrap_or(sample.flight_bytes);
        self.limit_bytes = Some(bytes.max(terms.least_bytes));
        self.cut_at = sample.echoed_at;
        self.state = State::Growing;
        if bytes < terms.least_bytes * lot(sample, 0) {
            self.rest(sample);
        }
    }

    fn rest(&mut self, sample: Sample) {
        let time = REST.after(self.refusals).mul_f64(0.5 + lot(sample, 1));
        self.state = State::Resting { until: sample.echoed_at + time };
    }
}

/// A number from 0 to 1. No two devices time an echo alike, so they need no other source of chance.
fn lot(sample: Sample, seed: u64) -> f64 {
    let bits = sample.delay_s.to_bits() ^ sample.echoed_at.as_nanos() as u64;
    xxhash_rust::xxh3::xxh3_64_with_seed(&bits.to_le_bytes(), seed) as f64 / u64::MAX as f64
}

impl Base {
    fn new(first: Sample) -> Self {
        Self { delay_s: first.delay_s, since: first.echoed_at, samples: 0, least_s: f64::MAX, rates: [0.0; 2] }
    }

    fn queue_s(&mut self, sample: Sample, terms: Terms) -> f64 {
        self.samples += 1;
        self.rates[0] = self.rates[0].max(terms.bytes_per_s);
        self.least_s = self.least_s.min(sample.delay_s);
        self.delay_s = self.delay_s.min(sample.delay_s);
        sample.delay_s - self.delay_s
    }

    /// Ends the epoch if that is due. A small rise may be a queue whose emptying was missed, so it is believed by degrees.
    fn age(&mut self, now: Now, path_s: f64, target_s: f64) {
        let length = EPOCH.max(Duration::from_secs_f64(path_s * f64::from(EPOCH_SAMPLES)));
        if self.samples >= EPOCH_SAMPLES && now >= self.since + length {
            let rise_s = self.least_s - self.delay_s;
            let delay_s = self.delay_s + if rise_s > target_s { rise_s } else { rise_s / 4.0 };
            *self = Self { delay_s, since: now, samples: 0, least_s: f64::MAX, rates: [0.0, self.rates[0]] };
        }
    }
}
