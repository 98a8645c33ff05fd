//! Writes a run from ascending keys.

use std::{io, sync::Arc};

use instep_disk::File;
use instep_model::codec::put_varint;

use super::{
    Shape,
    block::{BlockBuilder, seal},
    filter,
    key::{Key, shared_len},
};

/// A lookup reads one block, and copying it from the page cache is most of what the lookup costs.
const BLOCK_BYTES: usize = 1 << 10;
pub const BLOCKS_PER_GROUP: usize = 256;
const BUFFER_BYTES: usize = 256 << 10;
/// A long run is synced as it grows, or one fsync of it would hold up the log's on the same file system.
const SYNC_BYTES: u64 = 8 << 20;
/// On a device, whose disk is slower and whose user waits for those.
const DEVICE_SYNC_BYTES: u64 = 1 << 20;

/// The bytes on their way to the file.
struct Output {
    file: Arc<dyn File>,
    salt: u64,
    buffer: Vec<u8>,
    /// Room for what an index says of a block.
    place: Vec<u8>,
    written: u64,
    synced: u64,
    sync_bytes: u64,
}

impl Output {
    fn end(&self) -> u64 {
        self.written + self.buffer.len() as u64
    }

    /// Writes `block` and lists it in `index` under `fence`.
    fn put(
        &mut self,
        block: &mut BlockBuilder,
        extra: &[u8],
        fence: &[u8],
        index: &mut BlockBuilder,
    ) -> io::Result<()> {
        let offset = self.end();
        block.finish(extra, &mut self.buffer, self.salt ^ offset);
        let len = self.end() - offset;
        self.place.clear();
        for number in [offset, len] {
            put_varint(&mut self.place, number);
        }
        index.push(fence, Some(&self.place));
        if self.buffer.len() >= BUFFER_BYTES {
            self.write(self.written - self.synced >= self.sync_bytes)
        } else {
            Ok(())
        }
    }

    fn write(&mut self, sync: bool) -> io::Result<()> {
        self.file.write_at(self.written, &self.buffer)?;
        self.written = self.end();
        self.buffer.clear();
        if sync {
            self.file.sync()?;
            self.synced = self.written;
        }
        Ok(())
    }
}

pub struct RunWriter {
    out: Output,
    shape: Arc<Shape>,
    block: BlockBuilder,
    group: BlockBuilder,
    top: BlockBuilder,
    /// The hashes for the group's filter, if the run gets filters.
    hashes: Option<Vec<u64>>,
    last_key: Key,
    entries: u64,
    removals: u64,
}

impl RunWriter {
    pub fn new(file: Arc<dyn File>, shape: Arc<Shape>, filtered: bool) -> Self {
        let sync_bytes = if shape.strict { SYNC_BYTES } else { DEVICE_SYNC_BYTES };
        Self {
            out: Output {
                file,
                salt: shape.salt,
                buffer: Vec::new(),
                place: Vec::new(),
                written: 0,
                synced: 0,
                sync_bytes,
            },
            shape,
            block: BlockBuilder::default(),
            group: BlockBuilder::default(),
            top: BlockBuilder::default(),
            hashes: filtered.then(Vec::new),
            last_key: Key::default(),
            entries: 0,
            removals: 0,
        }
    }

    /// Leaves the file's first bytes as they are.
    pub(super) fn at(mut self, start: u64) -> Self {
        self.out.written = start;
        self.out.synced = start;
        self
    }

    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        self.block.push(key, value);
        self.entries += 1;
        self.removals += u64::from(value.is_none());
        if let Some(hashes) = &mut self.hashes {
            hashes.push(self.shape.hash(key));
        }
        if self.block.bytes() >= BLOCK_BYTES {
            self.end_block()?;
            if self.group.len() == BLOCKS_PER_GROUP {
                self.end_group()?;
            }
        }
        Ok(())
    }

    /// A block's fence is the shortest start of its first key that is greater than every earlier key.
    /// The first is no longer than what a lookup asks for, which would otherwise go to the slab before.
    fn end_block(&mut self) -> io::Result<()> {
        let first = self.block.first_key();
        let len =
            if self.last_key.is_empty() { self.shape.filtered_bytes } else { shared_len(&self.last_key, first) + 1 };
        let fence = Key::from_slice(&first[..len.min(first.len())]);
        self.last_key = Key::from_slice(self.block.last_key());
        self.out.put(&mut self.block, &[], &fence, &mut self.group)
    }

    fn end_group(&mut self) -> io::Result<()> {
        let filter = self.hashes.as_mut().map(|hashes| filter::build(&std::mem::take(hashes))).unwrap_or_default();
        let fence = Key::from_slice(self.group.first_key());
        self.out.put(&mut self.group, &filter, &fence, &mut self.top)
    }

    /// Ends the last group, and gives the top index.
    fn end_groups(&mut self) -> io::Result<Vec<u8>> {
        if self.block.len() > 0 {
            self.end_block()?;
        }
        if self.group.len() > 0 {
            self.end_group()?;
        }
        let mut top = Vec::new();
        self.top.finish(&self.last_key, &mut top, self.shape.salt);
        Ok(top)
    }

    /// Ends the file and makes its bytes durable.
    pub fn finish(mut self) -> io::Result<()> {
        let top = self.end_groups()?;
        put_ending(&mut self.out.buffer, &top, [self.entries, self.removals], self.shape.salt);
        self.out.write(true)
    }

    /// Makes the groups durable, and leaves the file unfinished. Gives their top index, their entries and their end.
    pub(super) fn finish_slab(mut self) -> io::Result<(Vec<u8>, (u64, u64))> {
        let top = self.end_groups()?;
        self.out.write(true).map(|()| (top, (self.entries, self.out.end())))
    }
}

/// Appends the top index and the trailer, twice each, as all depends on them.
pub fn put_ending(out: &mut Vec<u8>, top: &[u8], [entries, removals]: [u64; 2], salt: u64) {
    let mut trailer = [top.len() as u64, entries, removals].map(u64::to_le_bytes).concat();
    seal(&mut trailer, 0, salt);
    out.extend([top, top, &trailer, &trailer].into_iter().flatten());
}
