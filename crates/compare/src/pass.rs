//! What is fixed for one pass over one type.

use crate::{fan_out::SLICE_ENTRIES, ranges::Hashing};

/// The bytes in a fingerprint, by pass. With two, a dozen of 150,000 differences would hide and take a second pass.
const WIDTHS: [usize; 3] = [3, 4, 8];

#[derive(Debug, Clone, Copy)]
pub(crate) struct Pass {
    pub number: u32,
    pub hashing: Hashing,
    pub node_trees: u64,
    pub slice_depth: u32,
}

impl Pass {
    pub fn new(node_trees: u64, number: u32, salt: u32) -> Self {
        let hashing = Hashing { salt, width: WIDTHS[(number as usize).min(WIDTHS.len() - 1)] };
        Self { number, hashing, node_trees, slice_depth: depth_for(node_trees, SLICE_ENTRIES) }
    }

    /// Whether fingerprints are not trusted at all.
    pub fn lists_all(&self) -> bool {
        self.number as usize >= WIDTHS.len()
    }

    /// How many entries the node has in a bucket at `depth`, on average.
    pub fn entries_at(&self, depth: u32) -> f64 {
        self.node_trees as f64 / f64::from(depth).exp2()
    }
}

/// The least depth at which buckets of `trees` trees hold at most `entries` on average.
pub(crate) fn depth_for(trees: u64, entries: u64) -> u32 {
    trees.div_ceil(entries).next_power_of_two().ilog2()
}
