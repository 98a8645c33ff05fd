//! A file of compressed blocks, each of one space and tier, and then their list.
//!
//! All spaces share a pack. A file for each would cost every run an fsync and an inode for each space that has changed.

use std::{collections::BTreeMap, io::ErrorKind, sync::Arc};

use bytes::Bytes;
use instep_disk::{Disk, File};
use instep_model::SpaceId;
use instep_node::backup_protocol::{Block, Tier};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    catalog::{Pack, Run},
    spares,
};
use crate::{Error, Result};

pub(super) const FOLDER: &str = "packs";
/// A space's records are gathered up to this size before they are compressed.
const BLOCK_BYTES: usize = 256 << 10;
const ZSTD_LEVEL: i32 = 1;

pub(super) fn path(number: u64) -> String {
    format!("{FOLDER}/{number:08}")
}

/// Some bytes of a pack.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Span {
    start: u64,
    len: u32,
    checksum: u64,
}

impl Span {
    pub fn end(&self) -> u64 {
        self.start + u64::from(self.len)
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub space: SpaceId,
    pub tier: Tier,
    pub changes: u32,
    full_len: u32,
    span: Span,
}

#[derive(Default)]
struct Gathered {
    changes: u32,
    records: Vec<u8>,
}

pub(crate) struct PackWriter {
    number: u64,
    run: Run,
    file: Arc<dyn File>,
    compressor: zstd::bulk::Compressor<'static>,
    gathered: BTreeMap<(SpaceId, Tier), Gathered>,
    index: Vec<Listed>,
    spare_blocks: Vec<Block>,
    file_bytes: u64,
    /// The size of all its records.
    pub record_bytes: u64,
}

impl PackWriter {
    pub fn create(disk: &dyn Disk, number: u64, run: Run) -> Result<Self> {
        Ok(Self {
            number,
            run,
            file: disk.create(&path(number))?,
            compressor: zstd::bulk::Compressor::new(ZSTD_LEVEL)?,
            gathered: BTreeMap::new(),
            index: Vec::new(),
            spare_blocks: Vec::new(),
            file_bytes: 0,
            record_bytes: 0,
        })
    }

    pub fn add(&mut self, block: &Block) -> Result<()> {
        self.record_bytes += block.records.len() as u64;
        if block.tier != Tier::Objects {
            self.spare_blocks.push(block.clone());
        }
        let mut gathered = self.gathered.remove(&(block.space, block.tier)).unwrap_or_default();
        gathered.changes += block.changes;
        gathered.records.extend_from_slice(&block.records);
        if gathered.records.len() >= BLOCK_BYTES {
            return self.write_block(block.space, block.tier, gathered);
        }
        self.gathered.insert((block.space, block.tier), gathered);
        Ok(())
    }

    /// Copies a block that fails its checksum, so that it goes on failing.
    pub fn add_damaged(&mut self, from: &PackReader, listed: &Listed) -> Result<()> {
        let span = Span { checksum: listed.span.checksum, ..self.append(&from.read_unchecked(listed.span)?)? };
        self.record_bytes += u64::from(listed.full_len);
        self.index.push(Listed { span, ..*listed });
        Ok(())
    }

    fn write_block(&mut self, space: SpaceId, tier: Tier, Gathered { changes, records }: Gathered) -> Result<()> {
        let compressed = self.compressor.compress(&records)?;
        let span = self.append(&compressed)?;
        self.index.push(Listed { space, tier, changes, full_len: records.len() as u32, span });
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> Result<Span> {
        let span = Span { start: self.file_bytes, len: bytes.len() as u32, checksum: xxh3_64(bytes) };
        self.file.write_at(span.start, bytes)?;
        self.file_bytes = span.end();
        Ok(span)
    }

    /// Makes the pack durable, so that a catalog may name it.
    pub fn finish(mut self, disk: &dyn Disk) -> Result<Pack> {
        for ((space, tier), gathered) in std::mem::take(&mut self.gathered) {
            self.write_block(space, tier, gathered)?;
        }
        let index = self.append(&instep_wire::encode(&self.index))?;
        self.file.sync()?;
        disk.sync_dir(FOLDER)?;
        spares::store(disk, self.number, &self.spare_blocks)?;
        Ok(Pack { number: self.number, run: self.run, index })
    }
}

pub(crate) struct PackReader {
    path: String,
    file: Arc<dyn File>,
    pub index: Vec<Listed>,
}

impl PackReader {
    pub fn open(disk: &dyn Disk, pack: &Pack) -> Result<Self> {
        let path = path(pack.number);
        let file = disk.open_to_read(&path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Error::Damaged(path.clone()),
            _ => Error::Unreadable(path.clone(), error),
        })?;
        let mut reader = Self { path, file, index: Vec::new() };
        reader.index = instep_wire::decode(&reader.read_span(pack.index)?).map_err(|_| reader.damage())?;
        Ok(reader)
    }

    pub fn read(&self, listed: &Listed) -> Result<Block> {
        let records = zstd::bulk::decompress(&self.read_span(listed.span)?, listed.full_len as usize);
        let records = Bytes::from(records.map_err(|_| self.damage())?);
        Ok(Block { space: listed.space, tier: listed.tier, changes: listed.changes, records })
    }

    fn read_span(&self, span: Span) -> Result<Vec<u8>> {
        let bytes = self.read_unchecked(span)?;
        if xxh3_64(&bytes) == span.checksum { Ok(bytes) } else { Err(self.damage()) }
    }

    fn read_unchecked(&self, span: Span) -> Result<Vec<u8>> {
        let mut bytes = vec![0; span.len as usize];
        match self.file.read_at(span.start, &mut bytes) {
            Ok(()) => Ok(bytes),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(self.damage()),
            Err(error) => Err(Error::Unreadable(self.path.clone(), error)),
        }
    }

    fn damage(&self) -> Error {
        Error::Damaged(self.path.clone())
    }
}
