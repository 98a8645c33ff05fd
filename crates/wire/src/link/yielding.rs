//! Keeping a link's queue short, however many devices send bulk through it.
//!
//! Each connection limits what it has on its way in one direction. The limit grows while the queue is short. Once a longer
//! one has stood for a while, all who see it cut their limits so far that it empties. So a device that came late, and took
//! the queue for a part of the path, finds out.
//!
//! The least limits of a large crowd would fill the queue by themselves. So a device whose limit would fall below one frame
//! draws lots, and if it loses, it rests until a probe finds the queue short. The others keep the link full.
//!
//! A queue that never empties is somebody else's, and giving way to it helps nobody. It soon counts as a part of the path.
//! journal/yielding-to-delay.md has the other designs.

use std::time::Duration;

use super::queues::Reading;
use crate::{Backoff, Now};

/// The queue that bulk may cause is this share of the round trip, if that is more than the [`Target`]. A foreign TCP flow
/// swings by less.
const TARGET_SHARE: f64 = 0.5;
/// So many times the jitter comes on top, up to a bound.
const JITTERS: f64 = 12.0;
const MOST_JITTER_S: f64 = 1.0;
/// A cut leaves this share of what the path holds without a queue.
const DRAINED_SHARE: f64 = 0.95;
/// A device that moves fewer of the shortest frames than this may be one of a crowd. If it doubts its base, it leaves less.
const CROWDED_FRAMES_PER_S: f64 = 40.0;
const CROWDED_SHARE: f64 = 0.5;
/// The least by which a limit grows in a round trip, so that it soon meets the target and the queue is emptied again.
const LEAST_GAIN: f64 = 0.1;
/// The mean time of a rest,
const REST: Backoff = Backoff::doubling(Duration::from_millis(125), 4);
/// which ends if the queue is within the target, or this share of that for a device that doubts its base.
const EMPTY_SHARE: f64 = 0.4;

/// How long a queue may be, and for how long a longer one has to stand. A lost packet causes a shorter delay.
#[derive(Debug, Clone, Copy)]
pub(super) struct Target {
    pub queue_s: f64,
    pub standing: Duration,
}

/// One mark and its echo, as they bear on one direction.
#[derive(Debug, Clone, Copy)]
pub(super) struct Sample {
    pub sent_at: Now,
    pub echoed_at: Now,
    pub reading: Reading,
    pub target: Target,
    /// What the connection has carried during this round trip, and since the echo before.
    pub flight_bytes: f64,
    pub new_bytes: f64,
    /// The shortest frame that is worth its headers.
    pub least_bytes: f64,
    /// By how much the queue may pass the target.
    pub leeway_s: f64,
    /// Whether the connection has bulk for this direction, and whether the base is known well enough to send more.
    pub has_bulk: bool,
    pub may_grow: bool,
    /// Whether the base is longer than the link has led it to expect, and so may have a queue in it.
    pub doubts_base: bool,
}

#[derive(Debug, Clone, Copy, Default)]
enum State {
    #[default]
    Growing,
    /// The queue has been too long since then, so no more than `bytes` may be on their way. The share `kept` of them would empty it.
    Holding { since: Now, bytes: f64, kept: f64 },
    /// Nothing is sent until a mark that has left after that time finds the queue short.
    Resting { until: Now },
}

#[derive(Debug, Clone, Default)]
pub(super) struct Yielding {
    /// `None` until there has been a sign of a queue.
    limit_bytes: Option<f64>,
    state: State,
    /// Marks that left before the last cut say nothing of what it has done.
    cut_at: Now,
    echoed_at: Now,
    /// How many more rests have begun than ended.
    rests: u32,
    /// When a rest was last prolonged.
    pub gave_way_at: Now,
}

impl Yielding {
    /// How much may be on its way, unless there is no limit. It is 0 during a rest.
    pub fn limit_bytes(&self) -> Option<usize> {
        match self.state {
            State::Growing => self.limit_bytes.map(|bytes| bytes as usize),
            State::Holding { bytes, .. } => Some(bytes as usize),
            State::Resting { .. } => Some(0),
        }
    }

    /// When the next probe is due, if it rests.
    pub fn rests_until(&self) -> Option<Now> {
        if let State::Resting { until } = self.state { Some(until) } else { None }
    }

    /// Whether it has been cut since then, or rests.
    pub fn has_yielded(&self, since: Now) -> bool {
        self.cut_at > since || self.rests_until().is_some()
    }

    /// Begins with so many `bytes`, unless there is a limit already.
    pub fn start_from(&mut self, bytes: usize) {
        self.limit_bytes.get_or_insert(bytes as f64);
    }

    pub fn take(&mut self, sample: Sample) {
        let Reading { queue_s, base_s, jitter_s, frame_s } = sample.reading;
        let took_s = sample.echoed_at.saturating_sub(sample.sent_at).as_secs_f64().max(queue_s).max(1e-6);
        let (room_s, noise_s) =
            (sample.target.queue_s.max(TARGET_SHARE * base_s), (JITTERS * jitter_s).min(MOST_JITTER_S));
        // On a thin link, the two frames that keep it busy are a queue themselves. It is neither emptied nor left to rest.
        let target_s = room_s.max(2.0 * frame_s) + noise_s + sample.leeway_s;
        let empty_s = if sample.doubts_base { EMPTY_SHARE * room_s + noise_s } else { target_s };
        let follows_lull =
            sample.sent_at > std::mem::replace(&mut self.echoed_at, sample.echoed_at) + sample.target.standing;
        match self.state {
            State::Resting { until } if sample.sent_at < until => {}
            State::Resting { .. } if queue_s > empty_s => {
                self.gave_way_at = sample.echoed_at;
                self.rest(sample);
            }
            State::Resting { .. } => {
                self.rests = self.rests.saturating_sub(1);
                self.state = State::Growing;
            }
            _ if sample.sent_at < self.cut_at => {}
            _ if !sample.has_bulk && queue_s > target_s => self.state = State::Growing,
            State::Holding { bytes, .. } if queue_s <= target_s && !follows_lull => {
                self.limit_bytes = Some(bytes);
                self.state = State::Growing;
            }
            _ if queue_s <= target_s => self.grow(sample, (target_s - queue_s) / took_s),
            State::Holding { since, bytes, kept } if !follows_lull => {
                let kept = kept.max(1.0 - queue_s / took_s);
                self.state = State::Holding { since, bytes, kept };
                if sample.sent_at >= since && sample.echoed_at >= since + sample.target.standing {
                    let is_crowded = sample.doubts_base && bytes / took_s < CROWDED_FRAMES_PER_S * sample.least_bytes;
                    let bytes = match frame_s < room_s {
                        true => bytes * kept * if is_crowded { CROWDED_SHARE } else { DRAINED_SHARE },
                        false => bytes * kept + sample.least_bytes,
                    };
                    self.cut(sample, bytes);
                }
            }
            State::Growing | State::Holding { .. } => {
                let limit_bytes = self.limit_bytes.filter(|bytes| *bytes < 2.0 * sample.flight_bytes);
                let bytes = limit_bytes.unwrap_or(sample.flight_bytes).max(sample.least_bytes);
                self.state = State::Holding { since: sample.echoed_at, bytes, kept: 1.0 - queue_s / took_s };
            }
        }
    }

    /// Goes half of the way to the target in a round trip. What is on its way could grow by the share `room` before that is met.
    fn grow(&mut self, sample: Sample, room: f64) {
        self.state = State::Growing;
        let is_used = |bytes: &&mut f64| sample.may_grow && **bytes <= 2.0 * sample.flight_bytes;
        let Some(limit_bytes) = self.limit_bytes.as_mut().filter(is_used) else { return };
        // All gain the same few bytes besides, which evens out their shares.
        let gain = (room / 2.0).max(LEAST_GAIN) + sample.least_bytes / 4.0 / *limit_bytes;
        *limit_bytes += sample.new_bytes.min(*limit_bytes) * gain.min(1.0);
    }

    fn cut(&mut self, sample: Sample, bytes: f64) {
        self.limit_bytes = Some(bytes.max(sample.least_bytes));
        self.cut_at = sample.echoed_at;
        self.state = State::Growing;
        if bytes < sample.least_bytes * lot(sample, 0) {
            self.rest(sample);
        }
    }

    fn rest(&mut self, sample: Sample) {
        let pause = REST.after(self.rests);
        self.rests += u32::from(pause < REST.longest);
        self.state = State::Resting { until: sample.echoed_at + pause.mul_f64(0.5 + lot(sample, 1)) };
    }
}

/// A number from 0 to 1. No two devices time an echo alike, so they need no other source of chance.
fn lot(sample: Sample, seed: u64) -> f64 {
    let bits = sample.reading.queue_s.to_bits() ^ sample.echoed_at.as_nanos() as u64;
    xxhash_rust::xxh3::xxh3_64_with_seed(&bits.to_le_bytes(), seed) as f64 / u64::MAX as f64
}
