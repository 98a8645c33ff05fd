//! Timing a peer's answers, so that rounds can go to the quicker co-owner.

use std::time::Duration;

use instep_wire::Now;

/// An answer is overdue after twice its usual time, and this much more.
const SLACK: Duration = Duration::from_millis(1);

/// TCP takes at least 200 ms to send a lost packet again, and queues are kept shorter than this.
const LOST_PACKET: Duration = Duration::from_millis(190);

/// How long a peer takes to answer one kind of request. It times one at a time.
#[derive(Debug, Default)]
pub(crate) struct Stopwatch {
    usual: Duration,
    last: Duration,
    /// The round or offset that the answer has to reach, and since when.
    running: Option<(u64, Now)>,
    quickest: Option<Duration>,
    /// One bit for each of the last heartbeats, the latest lowest: whether an answer was late in it.
    lates: u64,
}

impl Stopwatch {
    pub fn asked(&mut self, mark: u64, now: Now) {
        self.running.get_or_insert((mark, now));
    }

    pub fn answered(&mut self, reached: u64, now: Now) {
        if let Some((_, since)) = self.running.take_if(|(mark, _)| *mark <= reached) {
            self.last = now.saturating_sub(since);
            self.lates |= u64::from(self.is_late(self.last));
            self.quickest = Some(self.quickest.unwrap_or(self.last).min(self.last));
            // A few long waits must not make the node patient, since those are what the spare co-owner is for.
            self.usual = (self.usual * 7 + self.last.min(self.usual * 3 / 2 + SLACK / 2)) / 8;
        }
    }

    /// The usual time, unless the peer took longer last time, or is doing so now.
    pub fn expected(&self, now: Now) -> Duration {
        self.usual.max(self.last).max(self.running.map_or(Duration::ZERO, |(_, since)| now.saturating_sub(since)))
    }

    fn is_late(&self, wait: Duration) -> bool {
        self.quickest.is_some_and(|quickest| wait >= quickest * 3 / 2 + LOST_PACKET)
    }

    /// Ends a heartbeat.
    pub fn beat(&mut self, now: Now) {
        let is_overdue = self.running.is_some_and(|(_, since)| self.is_late(now.saturating_sub(since)));
        self.lates = (self.lates | u64::from(is_overdue)) << 1;
    }

    pub fn late_percent(&self) -> u8 {
        (100 * self.lates.count_ones() / u64::BITS) as u8
    }

    /// Forgets what a link that has ended was to answer. The next may take another path.
    pub fn relink(&mut self) {
        self.running = None;
        self.quickest = None;
    }

    pub fn patience(&self) -> Duration {
        2 * self.usual + SLACK
    }
}
