//! How much of a catch-up to make in one turn. Each turn wakes two threads, but what is made holds up an urgent answer.

use std::time::Duration;

use instep_wire::Now;

/// A turn makes as much as the link has lately taken in this time, and at most this many windows.
const SPAN: Duration = Duration::from_millis(250);
const MOST_WINDOWS: usize = 4;
/// It makes this much in any case, or a round of a few short frames would wait for a turn for each.
const LEAST_BYTES: usize = 16 << 10;

#[derive(Debug, Default)]
pub(crate) struct Depth {
    /// The number of the span that is running, and the bytes made in the one before and in that one.
    span: u128,
    bytes: [usize; 2],
}

impl Depth {
    pub fn add(&mut self, bytes: usize, now: Now) {
        let span = now.as_millis() / SPAN.as_millis();
        match span.saturating_sub(std::mem::replace(&mut self.span, span)) {
            0 => self.bytes[1] += bytes,
            1 => self.bytes = [self.bytes[1], bytes],
            _ => self.bytes = [0, bytes],
        }
    }

    pub fn bytes(&self, window_bytes: usize) -> usize {
        self.bytes[0].max(LEAST_BYTES.min(window_bytes)).min(MOST_WINDOWS * window_bytes)
    }
}
