//! Telling an operator of payloads that have gone while the node was down. A start fetches them like any that never came,
//! so it counts what it does not find, and compares that with the ledger's count.

use instep_store::Offset;

use crate::{ledger::Ledger, ready::Ready};

pub(super) struct Stocktaking {
    counted_to: Offset,
    known_absent: u64,
    absent: u64,
}

impl Stocktaking {
    pub fn begin(ledger: &Ledger) -> Self {
        let (counted_to, known_absent) = ledger.payloads.lacked;
        Self { counted_to, known_absent, absent: 0 }
    }

    pub fn note_absent(&mut self, start: Offset) {
        self.absent += u64::from(start < self.counted_to);
    }

    /// Call it once all have been looked for.
    pub fn end(self, ready: &mut Ready) {
        let count = self.absent.saturating_sub(self.known_absent);
        if count > 0 {
            tracing::warn!(
                count,
                "large payloads have gone from the disk since the last run, and will be fetched again"
            );
            ready.counters.repaired_trees += count;
        }
    }
}
