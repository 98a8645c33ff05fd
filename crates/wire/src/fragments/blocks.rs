//! Finding the unchanged blocks of a bulk that has changed in places, as rsync does.
//!
//! A tree's heads are sorted, so a new one can come anywhere, and moves all that follow it.

use std::{collections::HashMap, ops::Range};

use serde::{Deserialize, Serialize};

/// The sums go up a thin link with each connection, so longer bytes get longer blocks.
const MOST_BLOCKS: usize = 256;
const BLOCK_BYTES: Range<usize> = 512..1 << 20;
/// A search is given up after this many blocks' length without a match.
const MISSES: usize = 16;
const FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;

type Sum = [u8; 5];

/// A weak sum for each whole block of some bytes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Blocks(Vec<Sum>);

/// Bytes that both ends have.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Common {
    /// Where they lie in the new bulk, and where they start in the old.
    pub new: Range<u32>,
    pub old: u32,
}

fn block_bytes(len: usize) -> Option<usize> {
    Some(len.div_ceil(MOST_BLOCKS).max(BLOCK_BYTES.start)).filter(|bytes| BLOCK_BYTES.contains(bytes))
}

fn roll(hash: u64, byte: &u8) -> u64 {
    hash.wrapping_add(u64::from(*byte)).wrapping_mul(FACTOR)
}

fn sum(hash: u64) -> Sum {
    let [sum @ .., _, _, _] = hash.to_be_bytes();
    sum
}

impl Blocks {
    pub fn of(bytes: &[u8]) -> Self {
        let blocks = block_bytes(bytes.len()).into_iter().flat_map(|size| bytes.chunks_exact(size));
        Self(blocks.map(|block| sum(block.iter().fold(0, roll))).collect())
    }

    /// A copy that is no longer than an honest one.
    pub fn bounded(&self) -> Self {
        Self(self.0.iter().copied().take(MOST_BLOCKS).collect())
    }

    /// Where the blocks of `len` old bytes seem to lie in `new`, in order. Nothing, if they are so few that `new` is probably
    /// another message.
    pub fn find(&self, len: usize, new: &[u8]) -> Vec<Common> {
        let Some(size) = block_bytes(len).filter(|_| !self.0.is_empty()) else { return Vec::new() };
        let places: HashMap<_, _> = self.0.iter().copied().zip((0..len / size).map(|block| block * size)).collect();
        let (leaving, mut found, mut at) = (FACTOR.wrapping_pow(size as u32), Vec::<Common>::new(), 0);
        for _ in 0..places.len() {
            let Some(first) = new.get(at..at + size) else { break };
            let later = new[at..].iter().zip(&new[at + size..]).take(MISSES * size);
            let first = first.iter().fold(0, roll);
            let later = later.scan(first, |hash, (out, byte)| {
                *hash = roll(hash.wrapping_sub(leaving.wrapping_mul(u64::from(*out))), byte);
                Some(*hash)
            });
            let mut hashes = std::iter::once(first).chain(later).zip(at..);
            let Some((old, start)) = hashes.find_map(|(hash, start)| Some((*places.get(&sum(hash))?, start))) else {
                break;
            };
            at = start + size;
            let (new, old) = (start as u32..at as u32, old as u32);
            match found.last_mut().filter(|last| last.new.end == new.start && last.old + last.new.len() as u32 == old) {
                Some(last) => last.new.end = new.end,
                None => found.push(Common { new, old }),
            }
        }
        if found.iter().map(|common| common.new.len()).sum::<usize>() < len / 4 { Vec::new() } else { found }
    }
}
