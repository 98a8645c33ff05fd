//! The pieces that a giver has sent and that are not yet written, which it sends again if the connection ends.
//!
//! They may be what was written in about the last half second. So a copy speeds up for as long as pieces are answered sooner
//! than that, and the entries that keep the taker's digest current wait behind no more.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::memory::Memory;

/// The window at first, and its limit.
const LEAST_BYTES: u64 = 16 << 20;
pub(super) const MOST_BYTES: u64 = 128 << 20;

#[derive(Default)]
pub(super) struct Window {
    memory: Memory,
    /// The last that were sent, and how many bytes came before them.
    kept: VecDeque<Bytes>,
    kept_from: u64,
    sent_bytes: u64,
    written_bytes: u64,
    /// What had been written at the last beat, and at the one before.
    at_beats: [u64; 2],
}

impl Window {
    pub fn new(memory: Memory) -> Self {
        Self { memory, ..Self::default() }
    }

    pub fn bytes(&self) -> u64 {
        let most_bytes = self.memory.part(MOST_BYTES as usize) as u64;
        (self.written_bytes - self.at_beats[1]).max(LEAST_BYTES).min(most_bytes)
    }

    pub fn has_room(&self) -> bool {
        self.sent_bytes - self.written_bytes < self.bytes()
    }

    pub fn sent(&mut self, piece: Bytes) {
        self.sent_bytes += piece.len() as u64;
        self.kept.push_back(piece);
    }

    /// The taker writes pieces in any order, but has received at least as many bytes.
    pub fn written(&mut self, total_bytes: u64) {
        self.written_bytes = total_bytes.clamp(self.written_bytes, self.sent_bytes);
        self.forget_before(self.written_bytes);
    }

    fn forget_before(&mut self, bytes: u64) {
        while let Some(piece) = self.kept.pop_front_if(|piece| self.kept_from + piece.len() as u64 <= bytes) {
            self.kept_from += piece.len() as u64;
        }
    }

    /// The pieces that follow so many bytes. `None` if no piece that is still kept begins or ends there.
    pub fn after(&mut self, received_bytes: u64) -> Option<impl Iterator<Item = Bytes>> {
        self.forget_before(received_bytes);
        (self.kept_from == received_bytes).then(|| self.kept.iter().cloned())
    }

    pub fn beat(&mut self) {
        self.at_beats = [self.written_bytes, self.at_beats[0]];
    }
}
