//! How many bytes of offers may wait for their verdicts.
//!
//! An owner that has no room turns an offer away, and then lacks a parent of all that follows it. Writers that went on
//! at full width would keep it busy with those, so each narrows its window until the owner's room suffices for all.

use instep_wire::Now;

const MOST_BYTES: usize = 4 << 20;
const LEAST_BYTES: usize = 32 << 10;
/// The window grows by this part of what is saved.
const GROWTH: usize = 16;

#[derive(Debug)]
pub(super) struct Window {
    pub bytes: usize,
    narrowed_at: Option<Now>,
}

impl Default for Window {
    fn default() -> Self {
        Self { bytes: MOST_BYTES, narrowed_at: None }
    }
}

impl Window {
    pub fn note_saved(&mut self, bytes: usize) {
        self.bytes = (self.bytes + bytes.div_ceil(GROWTH)).min(MOST_BYTES);
    }

    /// An offer that left at `sent_at` was turned away while `in_flight` bytes waited. Those that left with it say nothing new,
    /// and a writer with little in flight is not the cause.
    pub fn note_turned_away(&mut self, in_flight: usize, sent_at: Now, now: Now) {
        if in_flight >= 2 * LEAST_BYTES && self.narrowed_at.is_none_or(|at| sent_at > at) {
            self.bytes = (in_flight.min(self.bytes) / 2).max(LEAST_BYTES);
            self.narrowed_at = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn it_halves_once_for_each_flight_and_grows_back() {
        let (mut window, at) = (Window::default(), Duration::from_secs);
        window.note_turned_away(LEAST_BYTES, at(0), at(1));
        assert_eq!(window.bytes, MOST_BYTES);
        window.note_turned_away(1 << 20, at(0), at(1));
        window.note_turned_away(1 << 19, at(0), at(2));
        assert_eq!(window.bytes, 1 << 19);
        for second in 2..20 {
            window.note_turned_away(1 << 19, at(2 * second), at(2 * second + 1));
        }
        assert_eq!(window.bytes, LEAST_BYTES);
        window.note_saved(GROWTH * MOST_BYTES);
        assert_eq!(window.bytes, MOST_BYTES);
    }
}
