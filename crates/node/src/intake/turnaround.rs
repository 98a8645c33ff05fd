//! Telling a writer that waits for each save from one that writes at its own pace.
//!
//! A slower save costs the second nothing, but holds the first back at every write. No offer says which kind it is from.

use std::time::Duration;

use instep_wire::Now;

/// A writer that waits is back this soon after its round, on links of up to about 80 ms. On longer ones a tick matters little.
const PROMPT: Duration = Duration::from_millis(100);
/// By chance, a writer of ten changes a second is prompt so many times in a row for one offer in sixteen.
const PROMPT_TIMES: u8 = 6;

/// How soon one connection's offers have followed the rounds of its earlier ones.
#[derive(Default)]
pub(super) struct Turnaround {
    /// When the last offer passed its round, unless another has come since.
    passed_at: Option<Now>,
    /// How many more prompt offers it takes to count as waiting. A new connection does: it may have been made for one write.
    doubts: u8,
}

impl Turnaround {
    pub fn note_offer(&mut self, now: Now) {
        if let Some(passed_at) = self.passed_at.take() {
            self.doubts = if now < passed_at + PROMPT { self.doubts.saturating_sub(1) } else { PROMPT_TIMES };
        }
    }

    pub fn note_round(&mut self, now: Now) {
        self.passed_at = Some(now);
    }

    pub fn is_waiting(&self) -> bool {
        self.doubts == 0
    }
}
