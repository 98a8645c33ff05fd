//! How many bytes of pieces a giver may have sent that are not yet written.
//!
//! That is what was written in about the last half second. So a copy speeds up for as long as pieces are answered sooner
//! than that, and the entries that keep the taker's digest current wait behind no more.

/// The window at first, and its limit.
const LEAST_BYTES: u64 = 16 << 20;
pub(super) const MOST_BYTES: u64 = 128 << 20;

#[derive(Default)]
pub(super) struct Window {
    sent_bytes: u64,
    written_bytes: u64,
    /// What had been written at the last beat, and at the one before.
    at_beats: [u64; 2],
}

impl Window {
    pub fn bytes(&self) -> u64 {
        (self.written_bytes - self.at_beats[1]).clamp(LEAST_BYTES, MOST_BYTES)
    }

    pub fn has_room(&self) -> bool {
        self.sent_bytes - self.written_bytes < self.bytes()
    }

    pub fn sent(&mut self, bytes: usize) {
        self.sent_bytes += bytes as u64;
    }

    pub fn written(&mut self, total_bytes: u64) {
        self.written_bytes = total_bytes.clamp(self.written_bytes, self.sent_bytes);
    }

    pub fn beat(&mut self) {
        self.at_beats = [self.written_bytes, self.at_beats[0]];
    }
}
