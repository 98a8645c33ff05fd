//! A long output of keyed BLAKE3 for one block of input, four blocks of output at a time, in 128-bit vectors.
//!
//! On Arm, both `blake3` and `rscrypto` make such an output with scalar code, which was a third of a tablet's catch-up.
//! The names are those of the BLAKE3 specification, section 2.2. See journal/tablet-store.md.

use wide::u32x4;

const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const BLOCK_BYTES: usize = 64;
/// `CHUNK_START`, `CHUNK_END`, `ROOT` and `KEYED_HASH`.
const FLAGS: u32 = 1 | 2 | 8 | 16;
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];

/// Sixteen words, each of four compressions.
type Words = [u32x4; 16];

#[inline(always)]
fn rotate_right(word: u32x4, bits: u32) -> u32x4 {
    word >> bits | word << (32 - bits)
}

#[inline(always)]
fn g(v: &mut Words, [a, b, c, d]: [usize; 4], x: u32x4, y: u32x4) {
    v[a] = v[a] + x + v[b];
    v[d] = rotate_right(v[d] ^ v[a], 16);
    v[c] += v[d];
    v[b] = rotate_right(v[b] ^ v[c], 12);
    v[a] = v[a] + y + v[b];
    v[d] = rotate_right(v[d] ^ v[a], 8);
    v[c] += v[d];
    v[b] = rotate_right(v[b] ^ v[c], 7);
}

#[inline(always)]
fn round(v: &mut Words, m: &Words) {
    g(v, [0, 4, 8, 12], m[0], m[1]);
    g(v, [1, 5, 9, 13], m[2], m[3]);
    g(v, [2, 6, 10, 14], m[4], m[5]);
    g(v, [3, 7, 11, 15], m[6], m[7]);
    g(v, [0, 5, 10, 15], m[8], m[9]);
    g(v, [1, 6, 11, 12], m[10], m[11]);
    g(v, [2, 7, 8, 13], m[12], m[13]);
    g(v, [3, 4, 9, 14], m[14], m[15]);
}

fn words<const N: usize>(bytes: &[u8]) -> [u32x4; N] {
    std::array::from_fn(|at| u32x4::splat(u32::from_le_bytes(bytes.as_chunks().0[at])))
}

/// Fills `out` with the hash of `input` under `key`.
pub fn keyed_output(key: &[u8; 32], input: &[[u8; 32]; 2], out: &mut [u8; super::SetHash::BYTES]) {
    let h: [u32x4; 8] = words(key);
    let mut messages: [Words; 7] = [words(input.as_flattened()); 7];
    for round in 1..messages.len() {
        messages[round] = PERMUTATION.map(|at| messages[round - 1][at]);
    }
    let mut counters = u32x4::from_array([0, 1, 2, 3]);
    for blocks in out.as_chunks_mut::<BLOCK_BYTES>().0.as_chunks_mut::<4>().0 {
        let mut v = [u32x4::splat(0); 16];
        v[..8].copy_from_slice(&h);
        v[8..12].copy_from_slice(&IV.map(u32x4::splat));
        v[12] = counters;
        v[14] = u32x4::splat(BLOCK_BYTES as u32);
        v[15] = u32x4::splat(FLAGS);
        for m in &messages {
            round(&mut v, m);
        }
        for at in 0..8 {
            v[at] ^= v[at + 8];
            v[at + 8] ^= h[at];
        }
        for (quarter, words) in v.as_chunks::<4>().0.iter().enumerate() {
            for (block, own) in blocks.iter_mut().zip(u32x4::transpose(*words)) {
                block[16 * quarter..][..16].copy_from_slice(own.to_array().map(u32::to_le_bytes).as_flattened());
            }
        }
        counters += u32x4::splat(4);
    }
}
