//! A long output of keyed BLAKE3 for one block of input, four blocks of output at a time, in 128-bit vectors.
//!
//! On Arm, both `blake3` and `rscrypto` make such an output with scalar code, which was a third of a tablet's catch-up.
//! The names are those of the BLAKE3 specification, section 2.2. See journal/tablet-store.md.

use wide::u32x4;

const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const BLOCK_BYTES: usize = 64;
/// `CHUNK_START`, `CHUNK_END`, `ROOT` and `KEYED_HASH`.
const FLAGS: u32 = 1 | 2 | 8 | 16;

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

/// Gives the message for the next round.
#[inline(always)]
fn round(v: &mut Words, m: Words) -> Words {
    g(v, [0, 4, 8, 12], m[0], m[1]);
    g(v, [1, 5, 9, 13], m[2], m[3]);
    g(v, [2, 6, 10, 14], m[4], m[5]);
    g(v, [3, 7, 11, 15], m[6], m[7]);
    g(v, [0, 5, 10, 15], m[8], m[9]);
    g(v, [1, 6, 11, 12], m[10], m[11]);
    g(v, [2, 7, 8, 13], m[12], m[13]);
    g(v, [3, 4, 9, 14], m[14], m[15]);
    [m[2], m[6], m[3], m[10], m[7], m[0], m[4], m[13], m[1], m[11], m[12], m[5], m[9], m[14], m[15], m[8]]
}

#[inline(always)]
fn words<const N: usize>(bytes: &[u8]) -> [u32x4; N] {
    let mut words = [u32x4::splat(0); N];
    for (word, bytes) in words.iter_mut().zip(bytes.as_chunks().0) {
        *word = u32x4::splat(u32::from_le_bytes(*bytes));
    }
    words
}

/// Fills `out` with the hash of `input` under `key`.
pub fn keyed_output(key: &[u8; 32], input: &[[u8; 32]; 2], out: &mut [u8; super::SetHash::BYTES]) {
    let h: [u32x4; 8] = words(key);
    let message: Words = words(input.as_flattened());
    let iv = IV.map(u32x4::splat);
    let mut counters = u32x4::from_array([0, 1, 2, 3]);
    for blocks in out.as_chunks_mut::<BLOCK_BYTES>().0.as_chunks_mut::<4>().0 {
        #[rustfmt::skip]
        let mut v = [
            h[0], h[1], h[2], h[3], h[4], h[5], h[6], h[7], iv[0], iv[1], iv[2], iv[3],
            counters, u32x4::splat(0), u32x4::splat(BLOCK_BYTES as u32), u32x4::splat(FLAGS),
        ];
        // Without a loop, no word of the message has to move.
        let m = round(&mut v, message);
        let m = round(&mut v, m);
        let m = round(&mut v, m);
        let m = round(&mut v, m);
        let m = round(&mut v, m);
        let m = round(&mut v, m);
        round(&mut v, m);
        for at in 0..8 {
            v[at] ^= v[at + 8];
            v[at + 8] ^= h[at];
        }
        for (quarter, words) in v.as_chunks::<4>().0.iter().enumerate() {
            for (block, own) in blocks.iter_mut().zip(u32x4::transpose(*words)) {
                for (bytes, word) in block[16 * quarter..].as_chunks_mut().0.iter_mut().zip(own.to_array()) {
                    *bytes = word.to_le_bytes();
                }
            }
        }
        counters += u32x4::splat(4);
    }
}
