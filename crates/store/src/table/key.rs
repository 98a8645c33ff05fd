//! The keys of a table are bytes in their natural order. This makes them quick to compare.

use std::cmp::Ordering;

/// A type's number and a tree id fit without allocating.
pub type Key = smallvec::SmallVec<[u8; 48]>;

/// The first 16 bytes as a number. Where two keys' ranks differ, they order the keys.
#[inline]
pub fn rank(key: &[u8]) -> u128 {
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 16];
        padded[..key.len()].copy_from_slice(key);
        padded
    }))
}

/// The length of the start that `a` and `b` share.
#[inline]
pub fn shared_len(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// `a.cmp(b)` for keys that mostly differ at once, without the call.
#[inline]
pub fn compare_short(a: &[u8], b: &[u8]) -> Ordering {
    let shared = shared_len(a, b);
    a.get(shared).cmp(&b.get(shared))
}
