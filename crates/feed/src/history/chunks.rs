//! A type's entries in log order, in chunks that never change once they are full. Any thread can read an excerpt.
//!
//! Each entry has a serial number, which it keeps when older ones are dropped.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use instep_model::Prefix;
use instep_store::Offset;

use super::entry::Entry;

/// A chunk is full at two to this power entries, or with this much content. It is the unit in which content is compressed.
const PLACE_BITS: u32 = 10;
const CHUNK_CONTENT_BYTES: usize = 1 << 20;
/// Content that is less than a chunk goes in aligned blocks of these many entries.
const BLOCKS: [usize; 2] = [256, 64];
/// An excerpt can be sliced by this many leading bits of the trees' ids.
pub(crate) const SLICE_BITS: u32 = u32::BITS - PLACE_BITS;

pub(crate) type Serial = i64;

#[derive(Debug, Clone, Default)]
struct Chunk {
    /// Never empty.
    entries: Vec<Entry>,
    /// Where each ends. A search here touches little memory.
    ends: Vec<Offset>,
    /// Once it is full: each entry's [`sort_key`], sorted.
    order: Vec<u32>,
    content_bytes: usize,
    memory_bytes: usize,
}

/// The leading bits of an entry's tree, then its place in its chunk.
fn sort_key((place, entry): (usize, &Entry)) -> u32 {
    ((entry.tree.prefix().0 >> (u64::BITS - SLICE_BITS)) as u32) << PLACE_BITS | place as u32
}

impl Chunk {
    fn seal(&mut self) {
        self.entries.shrink_to_fit();
        self.order = self.entries.iter().enumerate().map(sort_key).collect();
        self.order.sort_unstable();
    }

    /// The places of the entries that have the same tree as `entry`.
    fn places_like(&self, entry: &Entry) -> Vec<usize> {
        let is_alike = |place: &usize| self.entries[*place].tree == entry.tree;
        if self.order.is_empty() {
            return (0..self.entries.len()).filter(is_alike).collect();
        }
        let least = sort_key((0, entry));
        let keys = self.order[self.order.partition_point(|key| *key < least)..].iter();
        let places = keys.map(|key| (key - least) as usize).take_while(|place| *place < 1 << PLACE_BITS);
        places.filter(is_alike).collect()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Chunks {
    /// Each with the serial of its first entry, and the end of its last.
    chunks: VecDeque<(Serial, Offset, Arc<Chunk>)>,
    /// The serial of the next entry.
    next: Serial,
    pub memory_bytes: usize,
}

impl Chunks {
    pub fn serials(&self) -> Range<Serial> {
        self.chunks.front().map_or(self.next, |(first, ..)| *first)..self.next
    }

    pub fn push(&mut self, entry: Entry) {
        if self.chunks.back().is_none_or(|(.., last)| !last.order.is_empty()) {
            self.chunks.push_back((self.next, entry.end, Arc::default()));
        }
        let Some((_, end, last)) = self.chunks.back_mut() else { return };
        let (last, bytes) = (Arc::make_mut(last), entry.memory_bytes());
        *end = entry.end;
        self.next += 1;
        last.content_bytes += entry.content_bytes();
        last.memory_bytes += bytes;
        self.memory_bytes += bytes;
        last.ends.push(entry.end);
        last.entries.push(entry);
        if last.entries.len() == 1 << PLACE_BITS || last.content_bytes >= CHUNK_CONTENT_BYTES {
            last.seal();
        }
    }

    /// Leaves the entries that a `purge` erases without a way to their changes.
    pub fn strip(&mut self, purge: &Entry) {
        for (.., chunk) in &mut self.chunks {
            for place in chunk.places_like(purge) {
                if chunk.entries[place].is_purge {
                    continue;
                }
                let chunk = Arc::make_mut(chunk);
                let entry = &mut chunk.entries[place];
                let before = entry.memory_bytes();
                entry.start = None;
                entry.change = None;
                let freed = before - entry.memory_bytes();
                chunk.memory_bytes -= freed;
                self.memory_bytes -= freed;
            }
        }
    }

    /// Drops the entries that end at or before `offset`.
    pub fn drop_through(&mut self, offset: Offset) {
        while let Some((.., chunk)) = self.chunks.pop_front_if(|(_, end, _)| *end <= offset) {
            self.memory_bytes -= chunk.memory_bytes;
        }
        let Some((first, _, chunk)) = self.chunks.front_mut().filter(|it| it.2.entries[0].end <= offset) else {
            return;
        };
        let chunk = Arc::make_mut(chunk);
        let count = chunk.ends.drain(..chunk.ends.partition_point(|end| *end <= offset)).count();
        let bytes: usize = chunk.entries.drain(..count).map(|entry| entry.memory_bytes()).sum();
        chunk.memory_bytes -= bytes;
        self.memory_bytes -= bytes;
        *first += count as Serial;
        chunk.seal();
    }

    /// The serial of the first entry that ends after `offset`.
    pub fn after(&self, offset: Offset) -> Serial {
        if self.chunks.back().is_none_or(|(_, end, _)| *end <= offset) {
            return self.next;
        }
        let (first, _, chunk) = &self.chunks[self.chunks.partition_point(|(_, end, _)| *end <= offset)];
        first + chunk.ends.partition_point(|end| *end <= offset) as Serial
    }

    fn place_of(&self, serial: Serial) -> usize {
        self.chunks.partition_point(|(first, ..)| *first <= serial).saturating_sub(1)
    }

    /// Where the entry before this one ends, if it is here.
    pub fn end_before(&self, serial: Serial) -> Option<Offset> {
        let (first, _, chunk) = self.chunks.get(self.place_of(serial - 1))?;
        chunk.ends.get(usize::try_from(serial - 1 - first).ok()?).copied()
    }

    /// Where the chunk before the first full one after `offset` ends, and where that one does.
    pub fn next_chunk(&self, offset: Offset) -> Option<(Offset, Offset)> {
        let before = self.chunks.partition_point(|(_, end, _)| *end < offset);
        let (_, end, _) = self.chunks.get(before + 1).filter(|(.., chunk)| !chunk.order.is_empty())?;
        Some((self.chunks[before].1, *end))
    }

    /// Where the run of content that follows `from` ends, on the way to `to`, unless no entry lies between them.
    ///
    /// It is the largest block that begins there and fits. So whatever their cursors and goals, devices share all runs but a
    /// short one at each end.
    pub fn next_division(&self, from: Offset, to: Offset) -> Option<Offset> {
        let (first, _, chunk) = self.chunks.get(self.chunks.partition_point(|(_, end, _)| *end <= from))?;
        let (place, wanted) =
            (chunk.ends.partition_point(|end| *end <= from), (self.after(to) - first).max(0) as usize);
        let last = wanted.min(chunk.ends.len());
        let block = BLOCKS.into_iter().find(|block| place.is_multiple_of(*block) && place + block <= last);
        let end = match block {
            _ if place == 0 && last == chunk.order.len() => last,
            Some(block) => place + block,
            // Devices in step want all that is new in one frame.
            None if wanted <= place + BLOCKS[0] => last,
            None => (place + 1).next_multiple_of(BLOCKS[1]).min(last),
        };
        (end > place).then(|| chunk.ends[end - 1])
    }

    /// The entries that end after `from`, and no later than `to`.
    pub fn excerpt(&self, from: Offset, to: Offset) -> Excerpt {
        let serials = self.after(from)..self.after(to);
        let chunks = self.chunks.range(self.place_of(serials.start)..).take_while(|(first, ..)| *first < serials.end);
        let part = |(first, _, chunk): &(Serial, Offset, Arc<Chunk>)| {
            let place = |serial: Serial| (serial - first).clamp(0, chunk.entries.len() as Serial) as usize;
            (chunk.clone(), place(serials.start)..place(serials.end))
        };
        Excerpt(chunks.map(part).collect())
    }
}

/// Some consecutive entries.
#[derive(Debug)]
pub(crate) struct Excerpt(Vec<(Arc<Chunk>, Range<usize>)>);

impl Excerpt {
    pub fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.0.iter().flat_map(|(chunk, places)| &chunk.entries[places.clone()])
    }

    /// Whether it is exactly one full chunk.
    pub fn is_a_chunk(&self) -> bool {
        matches!(&self.0[..], [(chunk, places)] if places.len() == chunk.order.len())
    }

    /// The entries of the trees from `first` to `last`, by tree and then in log order. Both are bounds of a slice.
    pub fn by_tree(&self, first: Prefix, last: Prefix) -> Vec<&Entry> {
        let bits = |prefix: Prefix| (prefix.0 >> (u64::BITS - SLICE_BITS)) as u32;
        let (slice, place) = (bits(first)..=bits(last), |key: u32| key as usize & ((1 << PLACE_BITS) - 1));
        let mut keys = Vec::new();
        for (number, (chunk, places)) in (0u64..).zip(&self.0) {
            let mut add = |key: u32| {
                if places.contains(&place(key)) && slice.contains(&(key >> PLACE_BITS)) {
                    keys.push(u64::from(key >> PLACE_BITS) << 42 | number << PLACE_BITS | place(key) as u64);
                }
            };
            if chunk.order.is_empty() || places.len() < chunk.order.len() / 8 {
                places.clone().zip(&chunk.entries[places.clone()]).map(sort_key).for_each(add);
                continue;
            }
            let from = chunk.order.partition_point(|key| key >> PLACE_BITS < *slice.start());
            for key in chunk.order[from..].iter().take_while(|key| *key >> PLACE_BITS <= *slice.end()) {
                add(*key);
            }
        }
        keys.sort_unstable();
        let entry = |key: &u64| &self.0[(key >> PLACE_BITS) as u32 as usize].0.entries[place(*key as u32)];
        let mut entries: Vec<_> = keys.iter().map(entry).collect();
        // Only trees that share their leading bits are still out of order.
        let alike = entries.chunk_by_mut(|a, b| bits(a.tree.prefix()) == bits(b.tree.prefix()));
        for alike in alike {
            alike.sort_by_key(|entry| &entry.tree);
        }
        entries
    }
}
