//! One beat's worth of work for a session: taking every type that has changed to the end of its history, in turn.

use std::{collections::VecDeque, time::Duration};

use instep_wire::Now;

use crate::feed::FLUSH;

/// About what one entry of a skipped type takes in a frame.
const STUB_BYTES: usize = 42;
/// A paced round sends at least this much at each flush.
const LEAST_PACE_BYTES: usize = 8 << 10;

#[derive(Debug)]
pub(crate) struct Round {
    /// The token of the last barrier passed when it began.
    pub token: u64,
    pub began: Now,
    /// The types to go, each with the entries it had left when its turn began.
    types: VecDeque<(usize, Option<usize>)>,
    /// For a device in step, what may be sent at each flush, so that a beat is no burst for urgent frames to wait behind.
    pace_bytes: Option<usize>,
    /// What may still be sent before the next flush.
    allowance_bytes: usize,
    /// When pacing ends, whatever is left.
    paced_until: Now,
    /// Whether every type so far has reached its end.
    pub whole: bool,
}

impl Round {
    pub fn new(token: u64, types: Vec<usize>, now: Now) -> Self {
        let types = types.into_iter().map(|place| (place, None)).collect();
        Self { token, began: now, types, pace_bytes: None, allowance_bytes: 0, paced_until: now, whole: true }
    }

    /// Spreads about `entries` over most of the `beat`.
    pub fn pace(&mut self, entries: usize, beat: Duration) {
        let flushes = (beat.as_millis() * 5 / 6 / FLUSH.as_millis()).clamp(1, 14) as u32;
        self.pace_bytes = Some((entries * STUB_BYTES / flushes as usize).max(LEAST_PACE_BYTES));
        self.paced_until = self.began + FLUSH * flushes;
        self.flush(self.began);
    }

    /// Lets the rest go as fast as the link takes it.
    pub fn hurry(&mut self) {
        self.pace_bytes = None;
    }

    pub fn flush(&mut self, now: Now) {
        if now >= self.paced_until {
            self.hurry();
        }
        self.allowance_bytes = self.pace_bytes.unwrap_or(0);
    }

    /// Whether it may send before the next flush.
    pub fn is_due(&self) -> bool {
        self.pace_bytes.is_none() || self.allowance_bytes > 0 || self.types.is_empty()
    }

    /// The type whose turn it is, and how much of it may go in a frame.
    pub fn next(&self, frame_bytes: usize) -> Option<(usize, usize)> {
        let most_bytes = self.pace_bytes.map_or(frame_bytes, |_| self.allowance_bytes.clamp(1, frame_bytes));
        self.types.front().map(|(place, _)| (*place, most_bytes))
    }

    /// Notes a frame of `bytes` for the type whose turn it is, which leaves it `behind` entries.
    pub fn account(&mut self, bytes: usize, behind: usize) {
        self.allowance_bytes = self.allowance_bytes.saturating_sub(bytes);
        let Some((_, at_first)) = self.types.front_mut() else { return };
        // A type that grows faster than the link can carry it must not keep the others waiting.
        let losing = behind > 2 * *at_first.get_or_insert(behind) + 4096;
        if losing && self.pace_bytes.take().is_some() {
            *at_first = None;
        } else if behind == 0 || losing {
            self.whole &= !losing;
            self.types.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_that_was_paced_too_slowly_still_ends_within_its_beat() {
        let mut round = Round::new(0, vec![1], Now::ZERO);
        round.pace(10, Duration::from_secs(1));
        round.flush(FLUSH);
        assert_eq!(round.next(100_000), Some((1, LEAST_PACE_BYTES)));
        round.account(LEAST_PACE_BYTES, 2000);
        assert!(!round.is_due());
        round.flush(Duration::from_millis(850));
        assert_eq!(round.next(100_000), Some((1, 100_000)));
    }
}
