//! Where each history of a copy has got to, by where its last record is in the exporter's log.
//!
//! Records come in the order of that log. So with a small table for each region of it, all that is added goes to one
//! that is in the processor's cache, and no table is ever large enough for its growing to take long.

use foldhash::HashMap;

use crate::Offset;

const REGION_BITS: u32 = 21;

/// Where a history is in the file of records.
#[derive(Debug, Clone, Copy)]
pub(super) struct Moved {
    /// The end of its first record.
    pub created: Offset,
    pub last: Offset,
    pub last_bytes: u32,
    pub length: u32,
}

#[derive(Debug, Default)]
pub(super) struct Histories {
    regions: HashMap<u64, HashMap<u32, Moved>>,
    count: u64,
}

fn split(offset: Offset) -> (u64, u32) {
    (offset >> REGION_BITS, (offset % (1 << REGION_BITS)) as u32)
}

impl Histories {
    pub fn count(&self) -> u64 {
        self.count
    }

    /// No history may have ended at `last` before.
    pub fn insert(&mut self, last: Offset, moved: Moved) {
        let (region, within) = split(last);
        self.regions.entry(region).or_default().insert(within, moved);
        self.count += 1;
    }

    pub fn get(&self, last: Offset) -> Option<Moved> {
        let (region, within) = split(last);
        self.regions.get(&region)?.get(&within).copied()
    }

    pub fn remove(&mut self, last: Offset) -> Option<Moved> {
        let (region, within) = split(last);
        let table = self.regions.get_mut(&region)?;
        let moved = table.remove(&within)?;
        if table.len() < table.capacity() / 4 {
            table.shrink_to_fit();
        }
        self.count -= 1;
        Some(moved)
    }
}
