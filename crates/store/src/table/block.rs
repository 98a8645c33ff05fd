//! A block: sorted keys and values under one checksum. Runs keep both their entries and their indexes in blocks.

use std::{
    cmp::Ordering,
    ops::{Deref, Range},
};

use instep_model::codec::{Reader, put_varint};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::key::{compare_short, rank, shared_len};

const CHECK_BYTES: usize = 8;
/// How far off a guess at an entry of a group's index mostly is.
const GUESS_ERROR: usize = 4;

/// Appends the checksum of `out[start..]`.
pub fn seal(out: &mut Vec<u8>, start: usize, seed: u64) {
    let check = xxh3_64_with_seed(&out[start..], seed);
    out.extend_from_slice(&check.to_le_bytes());
}

/// What [`seal`] covered, if it is intact.
pub fn unseal(bytes: &[u8], seed: u64) -> Option<&[u8]> {
    let (body, check) = bytes.split_last_chunk::<CHECK_BYTES>()?;
    (cfg!(fuzzing) || xxh3_64_with_seed(body, seed).to_le_bytes() == *check).then_some(body)
}

/// The length of a block of entries that begins with `bytes`. If they are too few to tell, how many it takes to know more.
/// `None` if no such block begins so.
pub fn stored_len(bytes: &[u8]) -> Option<usize> {
    const MOST_HEADER_BYTES: usize = 16;
    let mut input = Reader::new(bytes);
    let mut number = || input.varint().ok().and_then(|number| u32::try_from(number).ok()).map(|number| number as usize);
    let (Some(shared_len), Some(extra_len), Some(len), Some(width)) = (number(), number(), number(), number()) else {
        return (bytes.len() < MOST_HEADER_BYTES).then_some(MOST_HEADER_BYTES);
    };
    if len == 0 || !matches!(width, 2 | 4) {
        return None;
    }
    let header_len = bytes.len() - input.rest().len();
    let entries = len.checked_mul(width)?.checked_add(shared_len)?.checked_add(extra_len)?.checked_add(header_len)?;
    let Some(ends) = bytes.get(entries - len * width..entries) else { return Some(entries) };
    let mut ends = ends.chunks(width).map(|end| end.iter().rev().fold(0, |sum, byte| sum << 8 | usize::from(*byte)));
    let last_end = ends.try_fold(0, |before, end| (end > before).then_some(end))?;
    entries.checked_add(last_end)?.checked_add(CHECK_BYTES)
}

#[derive(Debug, Default)]
pub struct BlockBuilder {
    /// Each entry's key, then its value.
    bytes: Vec<u8>,
    /// Each entry's start, key length, and whether it is a removal.
    entries: Vec<(usize, usize, bool)>,
}

impl BlockBuilder {
    /// Keys must ascend.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.entries.push((self.bytes.len(), key.len(), value.is_none()));
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    fn key(&self, entry: Option<&(usize, usize, bool)>) -> &[u8] {
        entry.map_or(&[], |&(start, len, _)| &self.bytes[start..][..len])
    }

    pub fn first_key(&self) -> &[u8] {
        self.key(self.entries.first())
    }

    pub fn last_key(&self) -> &[u8] {
        self.key(self.entries.last())
    }

    /// Appends the block, with `extra` bytes that are no entry's, and starts afresh.
    pub fn finish(&mut self, extra: &[u8], out: &mut Vec<u8>, seed: u64) {
        let block_start = out.len();
        let shared = shared_len(self.first_key(), self.last_key());
        let width = if self.bytes.len() + 2 * self.entries.len() <= u16::MAX.into() { 2 } else { 4 };
        for len in [shared, extra.len(), self.entries.len(), width] {
            put_varint(out, len as u64);
        }
        out.extend_from_slice(&self.first_key()[..shared]);
        out.extend_from_slice(extra);
        let ends = out.len();
        out.resize(ends + width * self.entries.len(), 0);
        let first = out.len();
        for (index, &(start, key_len, removed)) in self.entries.iter().enumerate() {
            let next = self.entries.get(index + 1).map_or(self.bytes.len(), |entry| entry.0);
            put_varint(out, ((key_len - shared) as u64) << 1 | u64::from(removed));
            out.extend_from_slice(&self.bytes[start + shared..next]);
            let end = ((out.len() - first) as u32).to_le_bytes();
            let slot = &mut out[ends + index * width..];
            if width == 2 { slot[..2].copy_from_slice(&end[..2]) } else { slot[..4].copy_from_slice(&end) }
        }
        seal(out, block_start, seed);
        self.bytes.clear();
        self.entries.clear();
    }
}

#[derive(Debug, Clone, Default)]
pub struct Block<B = Vec<u8>> {
    bytes: B,
    /// Where the shared start of the keys, the extra bytes, the entries' ends and the entries begin.
    shared: usize,
    extra: usize,
    ends: usize,
    entries: usize,
    len: usize,
    wide: bool,
}

impl<B: Deref<Target = [u8]>> Block<B> {
    /// `None` if the bytes are damaged.
    pub fn parse(bytes: B, seed: u64) -> Option<Self> {
        let body = unseal(&bytes, seed)?;
        let mut input = Reader::new(body);
        let mut number = || input.varint().ok().filter(|&n| n <= body.len() as u64).map(|n| n as usize);
        let (shared_len, extra_len, len, width) = (number()?, number()?, number()?, number()?);
        let shared = body.len() - input.rest().len();
        let (extra, ends) = (shared + shared_len, shared + shared_len + extra_len);
        let entries = ends + len * width;
        (matches!(width, 2 | 4) && entries <= body.len()).then_some(Self {
            bytes,
            shared,
            extra,
            ends,
            entries,
            len,
            wide: width == 4,
        })
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The buffer, for the next block.
    pub fn into_bytes(self) -> B {
        self.bytes
    }

    /// All of it, as it is stored.
    pub fn stored(&self) -> &[u8] {
        &self.bytes
    }

    /// The start that all the keys share.
    #[inline]
    pub fn shared(&self) -> &[u8] {
        &self.bytes[self.shared..self.extra]
    }

    pub fn extra(&self) -> &[u8] {
        &self.bytes[self.extra..self.ends]
    }

    #[inline]
    fn end_of(&self, index: usize) -> usize {
        let ends = &self.bytes[self.ends..self.entries];
        let within = match self.wide {
            true => u32::from_le_bytes(ends.as_chunks().0[index]) as usize,
            false => u16::from_le_bytes(ends.as_chunks().0[index]).into(),
        };
        self.entries + within
    }

    /// Where the rest of an entry's key is, and its value unless it is a removal. Nonsense reads as a removal.
    #[inline(always)]
    pub fn locate(&self, index: usize) -> (Range<usize>, Option<Range<usize>>) {
        let (start, end) =
            (index.checked_sub(1).map_or(self.entries, |before| self.end_of(before)), self.end_of(index));
        // The tag takes one byte or two, as keys are short.
        let (tag, key_start) = match self.bytes.get(start..end) {
            Some(&[low @ 0..0x80, ..]) => (usize::from(low), start + 1),
            Some(&[low, high, ..]) => (usize::from(low & 0x7f) | usize::from(high) << 7, start + 2),
            _ => return (0..0, None),
        };
        let key_end = end.min(key_start + (tag >> 1));
        (key_start..key_end, (tag & 1 == 0).then_some(key_end..end))
    }

    /// Bytes that [`Block::locate`] named.
    #[inline]
    pub fn at(&self, range: Range<usize>) -> &[u8] {
        &self.bytes[range]
    }

    /// The rest of an entry's key, and its value unless it is a removal.
    #[inline(always)]
    pub fn entry(&self, index: usize) -> (&[u8], Option<&[u8]>) {
        let (key, value) = self.locate(index);
        (self.at(key), value.map(|value| self.at(value)))
    }

    /// What gives the rank of an entry's key, without putting the key together.
    #[inline]
    pub fn ranker(&self) -> impl Fn(usize) -> u128 {
        let (shared, shared_bits) = (rank(self.shared()), 8 * self.shared().len().min(16) as u32);
        move |index| {
            let key = self.locate(index).0;
            let mut rest = rank(&self.bytes[key.start..]);
            // Reading on past a short key, and clearing those bits, spares a copy.
            if key.len() < 16 {
                rest &= !(u128::MAX >> (8 * key.len()));
            }
            shared | rest.unbounded_shr(shared_bits)
        }
    }

    /// The rank of each key.
    #[inline]
    pub fn ranks(&self) -> impl Iterator<Item = u128> {
        (0..self.len).map(self.ranker())
    }

    /// Where a key of this rank would be, if the block's were spread evenly over `span`, as hashes are.
    #[inline]
    pub fn guess(&self, own: u128, span: &Range<u128>) -> usize {
        // The lower half of a rank is where hashes begin. A wrong guess only costs steps.
        let [part, whole] = [own, span.end].map(|rank| (rank.saturating_sub(span.start) >> 1) as u64 as i64 as f32);
        ((part / whole * self.len as f32) as usize).min(self.len)
    }

    /// The index of the first key that is not less than `key`, or with `beyond`, greater than it.
    pub fn seek(&self, key: &[u8], beyond: bool) -> usize {
        self.seek_near(key, beyond, None)
    }

    /// [`Block::seek`], which looks on either side of a `guess` first. In a cold block that spares most waits for memory.
    pub fn seek_near(&self, key: &[u8], beyond: bool, guess: Option<usize>) -> usize {
        let Some(rest) = key.strip_prefix(self.shared()) else {
            return if key < self.shared() { 0 } else { self.len };
        };
        let (mut low, mut high) = (0, self.len);
        let mut tries = guess.into_iter().flat_map(|guess| [guess.saturating_sub(GUESS_ERROR), guess + GUESS_ERROR]);
        while low < high {
            let middle = tries.find(|at| (low..high).contains(at)).unwrap_or((low + high) / 2);
            match compare_short(self.entry(middle).0, rest) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return middle + usize::from(beyond),
                Ordering::Greater => high = middle,
            }
        }
        low
    }
}
