//! What follows a pack's blocks: their index, what they hold, and the deletions under which records are omitted.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use instep_model::{
    SpaceId, TypeName,
    codec::{Malformed, Reader, put_varint},
    limits::INLINE_PAYLOAD_BYTES,
};

use crate::{
    Offset,
    log::HEADER_BYTES,
    record::{Address, Link, put_type, read_type},
};

/// Where each block starts, and last where they all end.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockIndex(Vec<Start>);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Start {
    in_log: Offset,
    in_file: u64,
}

impl BlockIndex {
    pub fn new(start: Offset) -> Self {
        Self(vec![Start { in_log: start, in_file: 0 }])
    }

    /// Adds a block that ends at these places.
    pub fn push(&mut self, in_log: Offset, in_file: u64) {
        self.0.push(Start { in_log, in_file });
    }

    /// Where the blocks end, in the log and in the file.
    pub fn end(&self) -> (Offset, u64) {
        let last = self.0[self.0.len() - 1];
        (last.in_log, last.in_file)
    }

    /// The offsets of the block that stands for `offset`, and its bytes in the file.
    pub fn find(&self, offset: Offset) -> Option<(Range<Offset>, Range<u64>)> {
        let next = self.0.partition_point(|start| start.in_log <= offset);
        let (start, end) = (self.0.get(next.checked_sub(1)?)?, self.0.get(next)?);
        Some((start.in_log..end.in_log, start.in_file..end.in_file))
    }

    /// Each block's bytes in the file.
    pub fn blocks(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.windows(2).map(|pair| pair[0].in_file..pair[1].in_file)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.0.len() as u64 - 1);
        for pair in self.0.windows(2) {
            put_varint(out, pair[1].in_log - pair[0].in_log);
            put_varint(out, pair[1].in_file - pair[0].in_file);
        }
    }

    pub fn decode(input: &mut Reader<'_>, start: Offset) -> Result<Self, Malformed> {
        let (mut index, count) = (Self::new(start), input.count(2)?);
        index.0.reserve_exact(count);
        for _ in 0..count {
            let (in_log, in_file) = index.end();
            index.push(in_log.saturating_add(input.varint()?), in_file.saturating_add(input.varint()?));
        }
        Ok(index)
    }
}

type ByType = BTreeMap<(SpaceId, TypeName), u64>;

/// What a pack holds.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Contents {
    /// The length that the records of each type have in the log. It tells how much of the pack a deletion has made dead.
    pub bytes_by_type: ByType,
    /// Where the deletions start under which it omits records. An index that is built again begins with them.
    pub deletions: BTreeSet<Offset>,
    /// The length of the large payloads that those records name.
    pub payload_bytes_by_type: ByType,
}

fn put_by_type(out: &mut Vec<u8>, by_type: &ByType) {
    put_varint(out, by_type.len() as u64);
    for ((space, ty), bytes) in by_type {
        put_type(out, *space, ty);
        put_varint(out, *bytes);
    }
}

fn read_by_type(input: &mut Reader<'_>) -> Result<ByType, Malformed> {
    (0..input.count(1)?).map(|_| Ok((read_type(input)?, input.varint()?))).collect()
}

impl Contents {
    /// Counts a record, and fails if it is no change.
    pub(crate) fn count(&mut self, body: &[u8]) -> Result<(), Malformed> {
        let input = &mut Reader::new(body);
        let address = Address::read(input)?;
        let key = (address.space, address.ty()?);
        let (_link, _time, len_and_kind) = (Link::read(input, 0)?, input.varint()?, input.varint()?);
        let payload_bytes = len_and_kind >> 2;
        if payload_bytes > INLINE_PAYLOAD_BYTES as u64 {
            let sum = self.payload_bytes_by_type.entry(key.clone()).or_default();
            *sum = sum.saturating_add(payload_bytes);
        }
        *self.bytes_by_type.entry(key).or_default() += (HEADER_BYTES + body.len()) as u64;
        Ok(())
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put_by_type(out, &self.bytes_by_type);
        put_varint(out, self.deletions.len() as u64);
        for start in &self.deletions {
            put_varint(out, *start);
        }
        put_by_type(out, &self.payload_bytes_by_type);
    }

    pub(super) fn decode(input: &mut Reader<'_>) -> Result<Self, Malformed> {
        let bytes_by_type = read_by_type(input)?;
        let deletions = (0..input.count(1)?).map(|_| input.varint()).collect::<Result<_, _>>()?;
        Ok(Self { bytes_by_type, deletions, payload_bytes_by_type: read_by_type(input)? })
    }
}
