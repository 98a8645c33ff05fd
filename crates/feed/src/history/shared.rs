//! Encoded runs of a history, kept for the next device of a crowd.
//!
//! Runs never cross a multiple of a block size, so devices that start from different cursors soon ask for the same ones.
//! A run is dropped as soon as one of its entries changes. What is here is thus always current, and safe for any device.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Detail;

/// How many sweeps the runs outlive their last use.
const SWEEPS: u32 = 5;

impl Detail {
    /// About as many entries as fill a frame.
    pub(super) fn block_entries(self) -> usize {
        if self == Self::Heads { 2048 } else { 256 }
    }
}

#[derive(Debug, Default)]
pub(super) struct SharedRuns {
    /// By the place of its first entry: each run's batch, and the place after its last.
    runs: BTreeMap<(Detail, usize), (Bytes, usize)>,
    pub bytes: usize,
    idle_sweeps: u32,
}

impl SharedRuns {
    pub fn get(&mut self, detail: Detail, first: usize) -> Option<(Bytes, usize)> {
        self.idle_sweeps = 0;
        self.runs.get(&(detail, first)).cloned()
    }

    pub fn insert(&mut self, detail: Detail, first: usize, run: (Bytes, usize)) {
        self.bytes += run.0.len();
        self.runs.insert((detail, first), run);
    }

    /// Drops the runs that hold the entry at this place.
    pub fn changed(&mut self, at: usize) {
        for detail in [Detail::Heads, Detail::Content] {
            let starts = (detail, at - at % detail.block_entries())..=(detail, at);
            let dropped = self.runs.extract_if(starts, |_, (_, end)| at < *end);
            self.bytes -= dropped.map(|(_, (batch, _))| batch.len()).sum::<usize>();
        }
    }

    /// Drops everything once the crowd has passed.
    pub fn sweep(&mut self) {
        self.idle_sweeps += 1;
        if self.idle_sweeps > SWEEPS {
            *self = Self::default();
        }
    }
}
