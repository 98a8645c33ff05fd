//! A split-block Bloom filter, which lets a lookup pass over most runs with one cache miss and no read.

const BITS_PER_KEY: usize = 10;
const LINE_BYTES: usize = 32;

/// The key's line, of `lines`, and one bit in each of its four-byte words.
#[inline]
fn bits(hash: u64, lines: usize) -> (usize, [u32; 8]) {
    let mixed = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((((hash >> 32) * lines as u64) >> 32) as usize, std::array::from_fn(|word| 1 << (mixed >> (24 + 5 * word) & 31)))
}

pub fn build(hashes: &[u64]) -> Vec<u8> {
    let mut lines = vec![[0u32; 8]; (hashes.len() * BITS_PER_KEY / 8).div_ceil(LINE_BYTES)];
    for &hash in hashes {
        let (line, masks) = bits(hash, lines.len());
        for (word, mask) in lines[line].iter_mut().zip(masks) {
            *word |= mask;
        }
    }
    lines.as_flattened().iter().flat_map(|word| word.to_le_bytes()).collect()
}

/// An empty filter rules out nothing. No branch depends on the line, so the loads of several probes can overlap.
#[inline]
pub fn may_have(filter: &[u8], hash: u64) -> bool {
    let lines = filter.as_chunks::<LINE_BYTES>().0;
    let (line, masks) = bits(hash, lines.len());
    lines.get(line).is_none_or(|line| {
        let words = line.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word));
        words.zip(masks).fold(0, |missing, (word, mask)| missing | mask & !word) == 0
    })
}
