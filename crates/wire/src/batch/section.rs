//! A run of bytes that is compressed if that pays. It states its full length first, so none can inflate past the limit.

use std::cell::RefCell;

use bytes::Bytes;
use instep_model::codec::{Malformed, Reader, put_varint};
use zstd::bulk::{Compressor, Decompressor};

use crate::limits::FRAME_BYTES;

/// Fewer bytes than this are not worth an attempt.
const LEAST_BYTES: usize = 128;

thread_local! {
    /// Making one takes longer than inflating a short section: it asks the processor what it can do, which a hypervisor traps.
    static INFLATER: RefCell<Decompressor<'static>> = RefCell::default();
    /// At zstd's default level, 3.
    static DEFLATER: RefCell<Compressor<'static>> = RefCell::default();
}

/// The quickly made zstd frame for `bytes`, if that is shorter.
pub(crate) fn deflate(bytes: &[u8]) -> Option<Vec<u8>> {
    let quickly = || DEFLATER.with_borrow_mut(|deflater| deflater.compress(bytes).ok());
    (bytes.len() >= LEAST_BYTES).then(quickly).flatten().filter(|packed| packed.len() + 8 < bytes.len())
}

/// The bytes of a zstd frame, if there are just `len`.
pub(crate) fn inflate(packed: &[u8], len: usize) -> Option<Vec<u8>> {
    INFLATER.with_borrow_mut(|inflater| inflater.decompress(packed, len)).ok().filter(|full| full.len() == len)
}

/// How hard a batch is compressed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Effort {
    /// Its payloads are not, since it crosses no link.
    None,
    /// For one reader, or on a thread that has other work.
    Quick,
    /// In a job, for many readers.
    Thorough,
}

pub(super) fn put_plain(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, (bytes.len() as u64) << 1);
    out.extend_from_slice(bytes);
}

pub(super) fn put(out: &mut Vec<u8>, bytes: &[u8], effort: Effort) {
    Packed::new(bytes, effort).put(out, effort);
}

/// A section of numbers. Its reader takes all that is missing at the end for zeros.
pub(super) fn put_numbers(out: &mut Vec<u8>, bytes: &[u8]) {
    put(out, &bytes[..bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)], Effort::Quick);
}

/// Some bytes, after a quick attempt to compress them.
pub(super) struct Packed<'a> {
    bytes: &'a [u8],
    packed: Option<Vec<u8>>,
}

impl<'a> Packed<'a> {
    pub fn new(bytes: &'a [u8], effort: Effort) -> Self {
        Self { bytes, packed: if effort == Effort::None { None } else { deflate(bytes) } }
    }

    pub fn len(&self) -> usize {
        self.packed.as_ref().map_or(self.bytes.len(), Vec::len)
    }

    pub fn put(self, out: &mut Vec<u8>, effort: Effort) {
        // The quick attempt also shows whether a thorough one could gain anything.
        let Some(mut packed) = self.packed else { return put_plain(out, self.bytes) };
        if effort == Effort::Thorough {
            let better = zstd::bulk::compress(self.bytes, 9).ok();
            packed = better.filter(|better| better.len() < packed.len()).unwrap_or(packed);
        }
        put_varint(out, (self.bytes.len() as u64) << 1 | 1);
        put_varint(out, packed.len() as u64);
        out.extend_from_slice(&packed);
    }
}

/// A section as it has come.
#[derive(Debug, Default)]
pub(super) struct Section {
    bytes: Bytes,
    /// The length that it claims, until it is inflated.
    full_len: Option<usize>,
}

impl Section {
    pub fn read(input: &mut Reader<'_>) -> Result<Self, Malformed> {
        let flagged = input.varint()?;
        // A plain one takes no memory besides its message, and may have any number of one tree's heads.
        let len = usize::try_from(flagged >> 1).ok().filter(|len| flagged & 1 == 0 || *len <= FRAME_BYTES);
        let len = len.ok_or(Malformed("a section inflates to more than a frame"))?;
        let (stored_len, full_len) = if flagged & 1 == 1 { (input.count(1)?, Some(len)) } else { (len, None) };
        Ok(Self { bytes: input.bytes(stored_len)?, full_len })
    }

    pub fn is_empty(&self) -> bool {
        self.full_len.unwrap_or(self.bytes.len()) == 0
    }

    pub fn into_bytes(mut self) -> Result<Bytes, Malformed> {
        self.take(|_| Ok(())).map(|()| self.bytes)
    }

    /// The next number that [`put_numbers`] wrote.
    #[inline]
    pub fn number(&mut self) -> Result<u64, Malformed> {
        if self.is_empty() { Ok(0) } else { self.take(|input| input.varint()) }
    }

    /// Reads off the front. The first call inflates the section.
    #[inline]
    pub fn take<T>(&mut self, read: impl FnOnce(&mut Reader<'_>) -> Result<T, Malformed>) -> Result<T, Malformed> {
        if let Some(len) = self.full_len {
            let full = inflate(&self.bytes, len);
            self.bytes = full.ok_or(Malformed("a section does not inflate as stated"))?.into();
            self.full_len = None;
        }
        let input = &mut Reader::sharing(&self.bytes);
        let (value, left) = (read(input)?, input.rest().len());
        let used = self.bytes.len() - left;
        bytes::Buf::advance(&mut self.bytes, used);
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_section_inflates_to_its_stated_length_or_not_at_all() {
        let packed = zstd::bulk::compress(&vec![0; FRAME_BYTES + 1], 1).unwrap();
        for stated in [10, FRAME_BYTES, FRAME_BYTES + 1] {
            let mut bytes = Vec::new();
            for len in [(stated as u64) << 1 | 1, packed.len() as u64] {
                put_varint(&mut bytes, len);
            }
            bytes.extend_from_slice(&packed);
            let section = Section::read(&mut Reader::new(&bytes));
            assert!(section.and_then(|mut section| section.take(|input| input.byte())).is_err(), "{stated}");
        }
    }

    #[test]
    fn bytes_that_do_not_compress_cost_their_length_alone() {
        let noise: Vec<u8> = (0..10_000u64).map(|at| xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes()) as u8).collect();
        let mut out = Vec::new();
        put(&mut out, &noise, Effort::Thorough);
        assert_eq!(out.len(), noise.len() + 3);
    }
}
