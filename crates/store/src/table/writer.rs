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
const BLOCKS_PER_GROUP: usize = 256;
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
        let mut place = Vec::new();
        put_varint(&mut place, offset);
        put_varint(&mut place, self.end() - offset);
        index.push(fence, Some(&place));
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
            out: Output { file, salt: shape.salt, buffer: Vec::new(), written: 0, synced: 0, sync_bytes },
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
    fn end_block(&mut self) -> io::Result<()> {
        let first = self.block.first_key();
        let len = if self.last_key.is_empty() { first.len() } else { shared_len(&self.last_key, first) + 1 };
        let fence = Key::from_slice(&first[..len.min(first.len())]);
        self.last_key = Key::from_slice(self.block.last_key());
        self.out.put(&mut self.block, &[], &fence, &mut self.group)
    }

    fn end_group(&mut self) -> io::Result<()> {
        let filter = self.hashes.as_mut().map(|hashes| filter::build(&std::mem::take(hashes))).unwrap_or_default();
        let fence = Key::from_slice(self.group.first_key());
        self.out.put(&mut self.group, &filter, &fence, &mut self.top)
    }

    /// Ends the file and makes its bytes durable. The top index and the trailer go in twice, as all depends on them.
    pub fn finish(mut self) -> io::Result<()> {
        if self.block.len() > 0 {
            self.end_block()?;
        }
        if self.group.len() > 0 {
            self.end_group()?;
        }
        let (mut top, mut trailer) = (Vec::new(), Vec::new());
        self.top.finish(&self.last_key, &mut top, self.shape.salt);
        for number in [top.len() as u64, self.entries, self.removals] {
            trailer.extend_from_slice(&number.to_le_bytes());
        }
        seal(&mut trailer, 0, self.shape.salt);
        self.out.buffer.extend([&top, &top, &trailer, &trailer].into_iter().flatten());
        self.out.write(true)
    }
}
