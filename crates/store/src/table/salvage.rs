//! Finding a run's blocks without its index.
//!
//! No node can give back a device's own records, so the loss of an index must not take the sound blocks that it named.
//! A block tells its own length, and its checksum passes only at its own offset. So they can be found one after another.

use std::{io, ops::Range};

use instep_model::codec::put_varint;

use super::{
    block::{Block, BlockBuilder, stored_len},
    key::Key,
    run::{fence, place},
    writer::BLOCKS_PER_GROUP,
};

/// How much is read at a time.
const WINDOW_BYTES: u64 = 256 << 10;
/// More than the largest value and a full block before it take.
const MOST_BLOCK_BYTES: usize = 17 << 20;
/// Greater than every key of a table that has spares.
const BEYOND_ALL: &[u8] = &[u8::MAX];

/// Fills its buffer with a range of one copy of a run, or empties it if that copy is too short.
pub type ReadCopy<'a> = &'a dyn Fn(Range<u64>, &mut Vec<u8>) -> io::Result<()>;

/// A forward read of one copy.
struct Window<'a> {
    read: ReadCopy<'a>,
    end: u64,
    start: u64,
    bytes: Vec<u8>,
}

impl Window<'_> {
    /// At least `len` bytes from `offset`, unless the end comes first.
    fn from(&mut self, offset: u64, len: usize) -> io::Result<&[u8]> {
        if self.end.min(offset + len as u64) > self.start + self.bytes.len() as u64 {
            self.start = offset;
            (self.read)(offset..self.end.min(offset + WINDOW_BYTES.max(len as u64)), &mut self.bytes)?;
        }
        Ok(self.bytes.get((offset - self.start) as usize..).unwrap_or_default())
    }

    fn block_at(&mut self, offset: u64, salt: u64) -> io::Result<Option<Block>> {
        let mut wanted = 1;
        while wanted <= MOST_BLOCK_BYTES && offset + wanted as u64 <= self.end {
            let bytes = self.from(offset, wanted)?;
            match stored_len(bytes) {
                Some(len) if len <= bytes.len() => return Ok(Block::parse(bytes[..len].to_vec(), salt ^ offset)),
                Some(len) if len > wanted => wanted = len,
                _ => break,
            }
        }
        Ok(None)
    }
}

/// The blocks of entries in a part of a run, and the gaps between them in which some may be lost.
pub struct Found {
    /// Each one's fence and place. A gap has an empty place, which reads as a damaged block.
    blocks: Vec<(Key, Range<u64>)>,
    /// No key of a later block can be less.
    next_key: Key,
    pub entries: u64,
}

impl Found {
    /// Searches `range` of these `copies`, each with its length. No key in it is less than `first`.
    pub fn search(copies: &[(ReadCopy<'_>, u64)], range: Range<u64>, first: Key, salt: u64) -> io::Result<Self> {
        let window = |&(read, len): &(_, u64)| Window { read, end: len.min(range.end), start: 0, bytes: Vec::new() };
        let mut windows = Vec::from_iter(copies.iter().map(window));
        let mut found = Self { blocks: Vec::new(), next_key: first, entries: 0 };
        let (mut offset, mut sound_end) = (range.start, range.start);
        while offset < range.end {
            let mut sound = windows.iter_mut().filter_map(|window| window.block_at(offset, salt).transpose());
            let block = sound.next().transpose()?;
            let keys = block.as_ref().and_then(|block| fence(block, 0).zip(fence(block, block.len().checked_sub(1)?)));
            let Some((block, (first, last))) = block.zip(keys) else {
                offset += 1;
                continue;
            };
            let end = offset + block.stored().len() as u64;
            if sound_end < offset {
                found.add_gap(sound_end);
            }
            if !is_index(&block, offset) && first >= found.next_key {
                // Nothing fits in a gap that ends where it begins.
                found.blocks.pop_if(|(gap, _)| *gap == first);
                found.blocks.push((first, offset..end));
                found.next_key = [&last[..], &[0]].concat().into();
                found.entries += block.len() as u64;
            }
            offset = end;
            sound_end = end;
        }
        if sound_end < range.end {
            found.add_gap(sound_end);
        }
        Ok(found)
    }

    /// Notes that entries may be lost from `offset` on, up to the next block.
    pub fn add_gap(&mut self, offset: u64) {
        if self.blocks.last().is_none_or(|(_, place)| !place.is_empty()) {
            self.blocks.push((self.next_key.clone(), offset..offset));
        }
    }

    /// Where the gaps begin.
    pub fn gaps(&self) -> impl Iterator<Item = u64> {
        self.blocks.iter().filter(|(_, place)| place.is_empty()).map(|(_, place)| place.start)
    }

    /// The index of what was one group.
    pub fn group(&self) -> Block {
        index_of(&self.blocks, &[])
    }

    /// The top index and the groups' indexes of a run whose end is not known.
    pub fn run(&self) -> (Block, Vec<Block>) {
        let groups = self.blocks.chunks(BLOCKS_PER_GROUP);
        // These indexes are in no file.
        let tops = Vec::from_iter(groups.clone().map(|group| (group[0].0.clone(), u64::MAX..u64::MAX)));
        (index_of(&tops, BEYOND_ALL), groups.map(|group| index_of(group, &[])).collect())
    }
}

/// Whether this is a group's index, which names blocks that lie one after another just before it.
fn is_index(block: &Block, offset: u64) -> bool {
    let mut places = (0..block.len()).rev().map(|at| place(block, at));
    places.try_fold(offset, |next, place| (place.end == next && !place.is_empty()).then_some(place.start)).is_some()
}

fn index_of(blocks: &[(Key, Range<u64>)], extra: &[u8]) -> Block {
    let (mut index, mut bytes) = (BlockBuilder::default(), Vec::new());
    for (fence, place) in blocks {
        let mut value = Vec::new();
        for number in [place.start, place.end - place.start] {
            put_varint(&mut value, number);
        }
        index.push(fence, Some(&value));
    }
    index.finish(extra, &mut bytes, 0);
    Block::parse(bytes, 0).unwrap_or_default()
}
