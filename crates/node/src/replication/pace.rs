//! When the next round may begin.
//!
//! A round, with the shipments and fsyncs that follow it, costs as much as dozens of changes do. So while
//! offers overlap, rounds are kept apart and each serves more of them. A lone writer never waits for this.
//!
//! Most of that cost is in waking up. So in a stream rounds begin on [ticks](TICK) that all nodes share, as does whatever
//! else can wait, and a node then finds many peers' frames at one wake-up. Offers that nobody seems to wait for are
//! kept for a [longer tick](LONG_TICK), unless enough of them gather first. See journal/ticks.md.

use std::{ops::Range, time::Duration};

use instep_wire::Now;

use crate::links::{LONG_TICK, TICK, floor};

/// The time from one round to the next while offers overlap.
const GAP: Duration = Duration::from_millis(4);
/// The same in a *thin* stream, where that gap sometimes passes without an offer. Writers that each wait for their last
/// save, and are back within the gap, would only be slowed.
const THIN_GAP: Duration = TICK;
/// A round that serves this many changes is worth its cost, and is followed by the usual gap.
const FULL_ROUND_CHANGES: usize = 32;
/// So many changes wait for no long tick. A busy space has them at nearly every short one.
const GATHERED_CHANGES: usize = 12;
/// How long one empty gap marks a stream as thin.
const THIN_FOR: Duration = Duration::from_millis(250);
/// How long one overlap keeps the rounds apart.
const CROWDED_FOR: Duration = Duration::from_millis(50);
/// A stream ends if no offers overlap for this long.
const STREAM_LULL: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(crate) struct Pace {
    /// How long overlaps have to go on to be a stream. A burst has no later rounds to share its costs with.
    stream_after: Duration,
    stream: Range<Now>,
    began: Now,
    next: Now,
    crowded_until: Now,
    thin_until: Now,
    /// How many have been offered since the last round began.
    changes: usize,
    /// When the offers that wait want their round.
    wanted_at: Option<Now>,
}

impl Pace {
    pub fn new(stream_after: Duration) -> Self {
        Self { stream_after, ..Self::default() }
    }

    /// An offer of `changes` has come while another was being saved. It `is_first` if no other waits for a round.
    pub fn offers_overlap(&mut self, now: Now, changes: usize, is_first: bool) {
        self.changes += changes;
        let start = if now < self.stream.end { self.stream.start } else { now + self.stream_after };
        self.stream = start..now + STREAM_LULL;
        self.crowded_until = now + CROWDED_FOR;
        if is_first && now > self.began + GAP {
            self.thin_until = now + THIN_FOR;
        }
    }

    /// An offer wants a round, at once if its sender `is_waiting`.
    pub fn offered(&mut self, now: Now, is_waiting: bool) {
        let may_wait = self.is_streaming(now) && !is_waiting && self.changes < GATHERED_CHANGES;
        let at = if may_wait { floor(now + LONG_TICK, LONG_TICK) } else { now };
        self.wanted_at = Some(self.wanted_at.map_or(at, |earlier| earlier.min(at)));
    }

    pub fn is_streaming(&self, now: Now) -> bool {
        self.stream.contains(&now) || self.stream_after.is_zero()
    }

    pub fn round_began(&mut self, now: Now) {
        let is_thin =
            std::mem::take(&mut self.changes) < FULL_ROUND_CHANGES && self.is_streaming(now) && now < self.thin_until;
        let gap = if is_thin { THIN_GAP } else { GAP };
        self.began = now;
        self.wanted_at = None;
        self.next = gap + if self.is_streaming(now) { floor(now, gap) } else { now };
    }

    pub fn next_round(&self) -> Now {
        self.next.min(self.crowded_until)
    }

    /// When the next round begins for the sake of offers, if any wait.
    pub fn next_saving_round(&self) -> Option<Now> {
        self.wanted_at.map(|at| at.max(self.next_round()))
    }
}
