//! Ranges of tree ids, and the fingerprints of what is in them.

use std::ops::ControlFlow;

use instep_model::{Heads, Prefix, TreeId};
use instep_store::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Index;

/// Scanning past this many entries costs about as much as seeking past them.
const SEEK_ENTRIES: u64 = 128;

/// The prefixes `first..=last`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Span {
    pub first: u64,
    pub last: u64,
}

impl Span {
    /// The prefixes whose leading `depth` bits are `number`.
    pub fn bucket(depth: u32, number: u64) -> Self {
        let first = number.checked_shl(64 - depth).unwrap_or(0);
        Self { first, last: first | u64::MAX.checked_shr(depth).unwrap_or(0) }
    }
}

/// The number of the bucket at `depth` that holds `tree`.
pub(crate) fn bucket_of(tree: &TreeId, depth: u32) -> u64 {
    tree.prefix().0.checked_shr(64 - depth).unwrap_or(0)
}

/// How one pass hashes. A range's fingerprint is the sum of its entries' hashes, cut to `width` bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Hashing {
    pub salt: u32,
    pub width: usize,
}

impl Hashing {
    #[inline]
    pub fn entry(&self, tree: &TreeId, heads: &Heads) -> u64 {
        // A change's id covers its tree, but a damaged stub could hold another tree's head.
        heads.iter().fold(tree.prefix().0 ^ u64::from(self.salt), |seed, head| xxh3_64_with_seed(&head.0, seed))
    }

    pub fn short(&self, hash: u64) -> u64 {
        hash & u64::MAX >> (64 - 8 * self.width)
    }

    pub fn put(&self, out: &mut Vec<u8>, hash: u64) {
        out.extend_from_slice(&hash.to_le_bytes()[..self.width]);
    }

    pub fn read(&self, bytes: &[u8]) -> impl Iterator<Item = u64> {
        bytes
            .chunks_exact(self.width)
            .map(|short| short.iter().rev().fold(0, |hash, byte| hash << 8 | u64::from(*byte)))
    }
}

/// Visits the entries in `spans`, which are in order and apart, each with the place of its span in that list.
pub(crate) fn scan_spans(
    index: &impl Index,
    spans: &[Span],
    mut visit: impl FnMut(usize, &TreeId, &Heads) -> ControlFlow<()>,
) -> Result<()> {
    let far = (u64::MAX / index.trees().max(1)).saturating_mul(SEEK_ENTRIES);
    let mut at = 0;
    let mut seek = !spans.is_empty();
    while std::mem::take(&mut seek) {
        index.scan(Prefix(spans[at].first), |tree, heads| {
            let prefix = tree.prefix().0;
            while spans.get(at).is_some_and(|span| span.last < prefix) {
                at += 1;
            }
            match spans.get(at) {
                Some(span) if span.first <= prefix => visit(at, tree, heads),
                Some(span) if span.first - prefix < far => ControlFlow::Continue(()),
                next => {
                    seek = next.is_some();
                    ControlFlow::Break(())
                }
            }
        })?;
    }
    Ok(())
}
