//! A split-block Bloom filter, which lets a lookup pass over most runs with one cache miss and no read.

const BITS_PER_KEY: usize = 10;
const LINE_BYTES: usize = 32;

/// One bit in each four bytes of the key's line.
#[inline]
fn bits(hash: u64, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    let line = (((hash >> 32) * (filter_bytes / LINE_BYTES) as u64) >> 32) as usize * LINE_BYTES;
    let mixed = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (0..8).map(move |word| {
        let bit = (mixed >> (24 + 5 * word) & 31) as usize;
        (line + 4 * word + bit / 8, 1 << (bit % 8))
    })
}

pub fn build(hashes: &[u64]) -> Vec<u8> {
    let mut filter = vec![0; (hashes.len() * BITS_PER_KEY / 8).next_multiple_of(LINE_BYTES)];
    for &hash in hashes {
        bits(hash, filter.len()).for_each(|(byte, mask)| filter[byte] |= mask);
    }
    filter
}

/// An empty filter rules out nothing.
#[inline]
pub fn may_have(filter: &[u8], hash: u64) -> bool {
    filter.len() < LINE_BYTES || bits(hash, filter.len()).all(|(byte, mask)| filter[byte] & mask != 0)
}
