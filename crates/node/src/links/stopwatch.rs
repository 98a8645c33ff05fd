//! Timing a peer's answers, so that rounds can go to the quicker co-owner.

use std::time::Duration;

use instep_wire::Now;

/// An answer is overdue after twice its usual time, and this much more.
const SLACK: Duration = Duration::from_millis(1);

/// How long a peer takes to answer one kind of request. It times one at a time.
#[derive(Debug, Default)]
pub(crate) struct Stopwatch {
    usual: Duration,
    last: Duration,
    /// The round or offset that the answer has to reach, and since when.
    running: Option<(u64, Now)>,
}

impl Stopwatch {
    pub fn asked(&mut self, mark: u64, now: Now) {
        self.running.get_or_insert((mark, now));
    }

    pub fn answered(&mut self, reached: u64, now: Now) {
        if let Some((_, since)) = self.running.take_if(|(mark, _)| *mark <= reached) {
            self.last = now.saturating_sub(since);
            // A few long waits must not make the node patient, since those are what the spare co-owner is for.
            self.usual = (self.usual * 7 + self.last.min(self.usual * 3 / 2 + SLACK / 2)) / 8;
        }
    }

    /// The usual time, unless the peer took longer last time, or is doing so now.
    pub fn expected(&self, now: Now) -> Duration {
        self.usual.max(self.last).max(self.running.map_or(Duration::ZERO, |(_, since)| now.saturating_sub(since)))
    }

    pub fn patience(&self) -> Duration {
        2 * self.usual + SLACK
    }
}
