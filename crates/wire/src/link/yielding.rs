//! Keeping a link's queue short, however many devices send bulk through it.
//!
//! Each connection limits what it has on its way in one direction. The limit grows while the queue is short. Once a longer
//! one has stood for a while, all who see it cut their limits so far that it empties. A device that comes late could take
//! the queue for a part of the path, and add its own. So it *listens* until it has seen such a moment, and only then uploads.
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
/// which ends if the queue is within the target, or this share of that for a device that doubts its base or is in a crowd.
const EMPTY_SHARE: f64 = 0.4;
/// A link counts as shared for this long after a device has found a queue in which it had nothing.
const SHARED_FOR: Duration = Duration::from_secs(20);
/// Those who send empty the queue about once in so many echoes.
pub(super) const LISTENED_ECHOES: usize = 32;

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
    /// Whether this round trip was as short as the link has led it to expect.
    pub is_at_base: bool,
    /// Whether the base is over twice that.
    pub is_far_from_base: bool,
    /// Whether the node has asked for a payload.
    pub is_asked: bool,
    /// On the way up: how long the shortest frame takes, going by two that have left together, or else 0.
    pub paired_frame_s: Option<f64>,
}

impl Sample {
    fn room_s(self) -> f64 {
        self.target.queue_s.max(TARGET_SHARE * self.reading.base_s)
    }

    fn noise_s(self) -> f64 {
        (JITTERS * self.reading.jitter_s).min(MOST_JITTER_S)
    }

    /// The longest queue that counts as none.
    pub fn empty_s(self) -> f64 {
        EMPTY_SHARE * self.room_s() + self.noise_s()
    }

    fn took_s(self) -> f64 {
        self.echoed_at.saturating_sub(self.sent_at).as_secs_f64().max(self.reading.queue_s).max(1e-6)
    }
}

#[derive(Debug, Clone, Copy, Default)]
enum State {
    #[default]
    Growing,
    /// The queue has been too long since then, so no more than `bytes` may be on their way. The share `kept` of them would empty it.
    Holding { since: Now, bytes: f64, kept: f64 },
    /// Nothing is sent until a mark that has left after that time finds the queue short.
    Resting { until: Now, was_empty: bool },
    /// No payload is sent until it has had enough `echoes` to know the path. The longest of them took so long.
    Listening { echoes: usize, longest_s: f64 },
}

/// How a sample's queue is judged.
#[derive(Debug, Clone, Copy)]
struct Levels {
    /// The longest that it may be, and the longest that ends a rest.
    target_s: f64,
    empty_s: f64,
    is_thin: bool,
    /// Whether others have lately been seen to fill the link.
    in_crowd: bool,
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
    pub gave_way_at: Option<Now>,
}

impl Yielding {
    /// How much may be on its way, unless there is no limit. It is 0 during a rest.
    pub fn limit_bytes(&self) -> Option<usize> {
        match self.state {
            State::Growing | State::Listening { .. } => self.limit_bytes.map(|bytes| bytes as usize),
            State::Holding { bytes, .. } => Some(bytes as usize),
            State::Resting { .. } => Some(0),
        }
    }

    /// When the next probe is due, if it rests.
    pub fn rests_until(&self) -> Option<Now> {
        if let State::Resting { until, .. } = self.state { Some(until) } else { None }
    }

    /// Whether it has been cut since then, or rests.
    pub fn has_yielded(&self, since: Now) -> bool {
        self.cut_at > since || self.rests_until().is_some()
    }

    /// Begins with so many `bytes`, unless there is a limit already.
    pub fn start_from(&mut self, bytes: usize) {
        self.limit_bytes.get_or_insert(bytes as f64);
    }

    /// The same, unless there is a lower one.
    pub fn start_again_from(&mut self, bytes: usize) {
        self.limit_bytes = Some(self.limit_bytes.map_or(bytes as f64, |limit| limit.min(bytes as f64)));
    }

    /// Sends again, whether it rests or listens.
    pub fn resume(&mut self) {
        if matches!(self.state, State::Resting { .. } | State::Listening { .. }) {
            self.state = State::Growing;
        }
    }

    /// Finds out how long the path is before it sends payloads.
    pub fn listen(&mut self) {
        self.state = State::Listening { echoes: 0, longest_s: 0.0 };
    }

    /// How many more echoes that takes at most, if it listens.
    pub fn echoes_to_hear(&self) -> Option<usize> {
        if let State::Listening { echoes, .. } = self.state { Some(LISTENED_ECHOES - echoes) } else { None }
    }

    /// Whether a probe that was `sent_at` this time shows that it rests for a path that has become longer, and not for a queue.
    pub fn has_lengthened(&self, sent_at: Now, reading: Reading) -> bool {
        self.rests_until().is_some_and(|until| sent_at >= until) && reading.is_still()
    }

    fn levels_for(&self, sample: Sample) -> Levels {
        let (room_s, noise_s, frame_s) = (sample.room_s(), sample.noise_s(), sample.reading.frame_s);
        let has_given_way = self.gave_way_at.is_some_and(|at| sample.echoed_at < at + SHARED_FOR);
        // Behind others' frames any link looks thin.
        let paired_s = sample.paired_frame_s.filter(|_| has_given_way);
        let frame_s = paired_s.map_or(frame_s, |paired_s| paired_s.min(frame_s));
        // On a thin link, the two frames that keep it busy are a queue themselves. It is neither emptied nor left to rest.
        let is_thin = frame_s >= if paired_s.is_some() { room_s / 2.0 } else { room_s };
        let target_s = room_s.max(2.0 * frame_s) + noise_s + sample.leeway_s;
        let in_crowd = paired_s.is_some() && !is_thin;
        let is_wary = in_crowd || sample.doubts_base && paired_s.is_none();
        let empty_s = if is_wary { sample.empty_s() } else { target_s };
        Levels { target_s, empty_s, is_thin, in_crowd }
    }

    pub fn take(&mut self, sample: Sample) {
        let levels = self.levels_for(sample);
        let follows_lull =
            sample.sent_at > std::mem::replace(&mut self.echoed_at, sample.echoed_at) + sample.target.standing;
        match self.state {
            State::Listening { echoes, longest_s } => self.hear(sample, levels, echoes + 1, longest_s),
            State::Resting { until, .. } if sample.sent_at < until => {}
            State::Resting { was_empty, .. } => self.review_rest(sample, levels, was_empty),
            State::Growing | State::Holding { .. } => self.steer(sample, levels, follows_lull),
        }
    }

    fn hear(&mut self, sample: Sample, levels: Levels, echoes: usize, longest_s: f64) {
        let longest_s = longest_s.max(sample.took_s());
        self.state = State::Growing;
        if sample.is_at_base || sample.reading.is_still() {
            return;
        }
        if echoes < LISTENED_ECHOES {
            self.state = State::Listening { echoes, longest_s };
        } else if sample.is_asked && longest_s - sample.reading.base_s > levels.empty_s {
            self.gave_way_at = Some(sample.echoed_at);
            self.rest(sample);
        }
    }

    fn review_rest(&mut self, sample: Sample, levels: Levels, was_empty: bool) {
        let (reading, now) = (sample.reading, sample.echoed_at);
        if reading.queue_s > levels.empty_s && !reading.is_still() {
            self.gave_way_at = Some(now);
            match reading.alike {
                1 => self.rest(sample),
                _ => self.state = State::Resting { until: now + REST.first, was_empty: false },
            }
        } else if levels.in_crowd && reading.fall_s > levels.empty_s / 4.0 {
            // The queue is still draining, so its end is not in sight.
            self.rest(sample);
        } else if levels.in_crowd && !was_empty && (REST.after(self.rests) == REST.longest || sample.is_far_from_base) {
            // Each cut empties the queue for a moment. If many wait, only a link that stays idle has room for one more.
            self.state = State::Resting { until: now, was_empty: true };
        } else {
            self.rests = self.rests.saturating_sub(1);
            self.state = State::Growing;
        }
    }

    fn steer(&mut self, sample: Sample, levels: Levels, follows_lull: bool) {
        let (queue_s, took_s, target_s) = (sample.reading.queue_s, sample.took_s(), levels.target_s);
        match self.state {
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
                    let bytes = match levels.is_thin {
                        true => bytes * kept + sample.least_bytes,
                        false => bytes * kept * if is_crowded { CROWDED_SHARE } else { DRAINED_SHARE },
                    };
                    self.cut(sample, bytes);
                }
            }
            _ => {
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
        self.state = State::Resting { until: sample.echoed_at + pause.mul_f64(0.5 + lot(sample, 1)), was_empty: false };
    }
}

/// A number from 0 to 1. No two devices time an echo alike, so they need no other source of chance.
fn lot(sample: Sample, seed: u64) -> f64 {
    let bits = sample.reading.queue_s.to_bits() ^ sample.echoed_at.as_nanos() as u64;
    xxhash_rust::xxh3::xxh3_64_with_seed(&bits.to_le_bytes(), seed) as f64 / u64::MAX as f64
}
