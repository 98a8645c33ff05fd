//! Packing a copy's records as they come, once room is short.
//!
//! Records take twice the room of their packs, so a node that is over half full could not otherwise be refilled. Packing
//! is several times slower than the rest of a copy, so the records before that are written as they are.

use std::sync::Arc;

use instep_rules::Reliance;

use crate::{
    Error, Offset, Result,
    folder::Folder,
    log::{HEADER_BYTES, PackName, PackWriter, Shelf},
    packing::piece_bytes,
};

/// Records are written as they are until they take this part of the free room.
const UNPACKED_SHARE: u64 = 8;

#[derive(Debug)]
pub(super) struct Packs {
    shelf: Arc<Shelf>,
    block_bytes: usize,
    /// How much of the log a pack is to take, once room is short.
    piece_bytes: Option<u64>,
    /// The bodies of the next pack's records, each with where it starts.
    waiting: Vec<(Offset, Vec<u8>)>,
    pub written: Vec<PackName>,
}

impl Packs {
    pub fn new(folder: &Folder, dir: String) -> Self {
        let shelf = Shelf::new(folder.disk.clone(), dir, folder.salt);
        Self {
            shelf,
            block_bytes: folder.pack_block_bytes,
            piece_bytes: None,
            waiting: Vec::new(),
            written: Vec::new(),
        }
    }

    /// Looks at the room, now that so many bytes of records have come.
    pub fn review(&mut self, folder: &Folder, records_bytes: u64) {
        let room = folder.disk.room();
        if self.piece_bytes.is_some() || records_bytes > room.free_bytes / UNPACKED_SHARE {
            self.piece_bytes = Some(piece_bytes(folder, room));
        }
    }

    /// Whether the record at `offset` is to be [added](Packs::add). Each pack begins with a batch.
    pub fn takes(&mut self, offset: Offset, starts_batch: bool) -> Result<bool> {
        let Some(piece_bytes) = self.piece_bytes else { return Ok(false) };
        let Some((start, _)) = self.waiting.first() else { return Ok(starts_batch) };
        if starts_batch && offset - start >= piece_bytes {
            self.write(offset)?;
        }
        Ok(true)
    }

    pub fn add(&mut self, offset: Offset, body: Vec<u8>) {
        self.waiting.push((offset, body));
    }

    /// Makes a durable pack of the records that wait, if any. They reach to `end`.
    pub fn write(&mut self, end: Offset) -> Result<()> {
        let Some(&(start, _)) = self.waiting.first() else { return Ok(()) };
        let name = PackName { range: start..end, generation: 0, reliance: Reliance::default(), extent: None };
        let mut writer = PackWriter::new(self.shelf.clone(), name, self.block_bytes)?;
        for (offset, body) in &self.waiting {
            writer.push(*offset, body)?;
        }
        let written = writer.finish()?;
        for (offset, body) in self.waiting.drain(..) {
            if written.pack.record(offset)?[HEADER_BYTES..] != body {
                return Err(Error::Invalid("a new pack does not read back as it was written"));
            }
        }
        self.written.push(written.keep()?.name.clone());
        Ok(())
    }
}
