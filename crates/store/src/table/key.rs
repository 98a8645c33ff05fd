//! The keys of a table: bytes, in their natural order, made quick to compare.

use std::{cmp::Ordering, ops::Deref};

use smallvec::SmallVec;

/// A type's number and a tree id fit without allocating.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Key(SmallVec<[u8; 40]>);

impl Key {
    pub fn new(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }

    #[inline]
    pub fn set(&mut self, start: &[u8], rest: &[u8]) {
        self.0.clear();
        self.0.extend_from_slice(start);
        self.0.extend_from_slice(rest);
    }
}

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
pub fn shared_len(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

impl Deref for Key {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        rank(self).cmp(&rank(other)).then_with(|| self.0[..].cmp(&other.0[..]))
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
