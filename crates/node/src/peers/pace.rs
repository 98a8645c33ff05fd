//! When the next round may begin.
//!
//! A round, with the shipments and fsyncs that follow it, costs as much as dozens of changes do. So while
//! offers overlap, rounds are kept apart and each serves more of them. A lone writer never waits for this.

use std::time::Duration;

use instep_wire::Now;

/// The time from one round to the next while offers overlap.
const GAP: Duration = Duration::from_millis(4);
/// How long one overlap keeps the rounds apart.
const CROWDED_FOR: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(crate) struct Pace {
    gap_ends: Now,
    crowded_until: Now,
}

impl Pace {
    /// An offer has come while another change was being saved.
    pub fn offers_overlap(&mut self, now: Now) {
        self.crowded_until = now + CROWDED_FOR;
    }

    pub fn round_began(&mut self, now: Now) {
        self.gap_ends = now + GAP;
    }

    /// In the second half of its gap a node joins a peer's round, so that the two come to share fsyncs and wake-ups.
    pub fn peer_began_round(&mut self, now: Now) {
        if now + GAP / 2 >= self.gap_ends {
            self.gap_ends = self.gap_ends.min(now);
        }
    }

    pub fn next_round(&self) -> Now {
        self.gap_ends.min(self.crowded_until)
    }
}
