//! How finely to split a range, from the density of differences seen so far.

use crate::ask::MOST_CHILD_BITS;

/// A pass starts from slices of at most about this many entries, which bounds the work for one ask.
pub(crate) const SLICE_ENTRIES: u64 = 32 << 10;
/// A bucket this small is cheaper to settle entry by entry than to split.
pub(crate) const LEAF_ENTRIES: f64 = 8.0;
/// No split aims at children smaller than this.
const SMALLEST_CHILD: f64 = 3.0;
/// Splits aim at this many children for each difference expected.
const CHILDREN_PER_DIFFERENCE: f64 = 8.0;
/// A probe splits its slice for this many differences, into 128 children. That tells densities apart up to about 2%.
const PROBE_DIFFERENCES: f64 = 16.0;

/// Differences per entry.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Density(f64);

impl Density {
    /// What it means that `differing` of `children` buckets, of `entries` each, differ.
    pub fn observed(differing: usize, children: usize, entries: f64) -> Self {
        let per_child = if differing == children {
            // All that is known is a lower bound. Guess high: a second split costs a round trip and a scan.
            4.0 * (2.0 * children as f64).ln()
        } else {
            -(1.0 - differing as f64 / children as f64).ln()
        };
        Self(per_child / entries.max(1.0))
    }

    /// The bits by which to split a range of `entries` that has not been looked at.
    pub fn split_unseen(self, entries: f64) -> u32 {
        let expected = self.0 * entries;
        if expected < 0.5 { 0 } else { bits(expected, entries) }
    }

    /// The bits by which to split a range of `entries` that is known to differ.
    pub fn split_differing(self, entries: f64) -> u32 {
        let least = if entries > 256.0 { 2.0 } else { 1.0 };
        bits((self.0 * entries).max(least), entries).max(1)
    }
}

/// The bits by which to split a slice of `entries` while nothing is known of the density.
pub(crate) fn split_probe(entries: f64) -> u32 {
    bits(PROBE_DIFFERENCES, entries).max(1)
}

fn bits(differences: f64, entries: f64) -> u32 {
    let children = (differences * CHILDREN_PER_DIFFERENCE).min(entries / SMALLEST_CHILD);
    (children as u64).max(1).ilog2().min(MOST_CHILD_BITS)
}
