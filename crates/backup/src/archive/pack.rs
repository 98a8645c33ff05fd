//! A file of compressed blocks, each of one space and tier, and then their list. A segment has a tail after that.
//!
//! All spaces share a pack. A file for each would cost every run an fsync and an inode for each space that has changed.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
};

use bytes::Bytes;
use instep_model::SpaceId;
use instep_node::backup_protocol::{Block, Tier};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    additions::Notes,
    catalog::{Pack, Run},
    sealed, spares,
};
use crate::{Error, FileDraft, Result, Storage, StoredFile};

pub(super) const FOLDER: &str = "packs";
pub(crate) const SEGMENTS_FOLDER: &str = "segments";
/// The numbers above this one are those of segments.
pub(super) const SEGMENTS: u64 = 1 << 62;
/// Begins a list of blocks with dates. A list of format 1 begins with its length, which is never 0.
pub(super) const DATED: u8 = 0;
/// A space's records are gathered up to this size before they are compressed, and those of all spaces up to the second.
const BLOCK_BYTES: usize = 256 << 10;
const GATHERED_BYTES: usize = 64 << 20;
const WRITE_BYTES: usize = 1 << 20;
const ZSTD_LEVEL: i32 = 1;

pub(super) fn path(number: u64) -> String {
    match number.checked_sub(SEGMENTS) {
        Some(count) => format!("{SEGMENTS_FOLDER}/{count:012}"),
        None => format!("{FOLDER}/{number:08}"),
    }
}

/// Some bytes of a pack.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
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
    /// The length of its records. Its [`Part`]s follow those, if it has several.
    records_len: u32,
    span: Span,
    parts_len: u32,
    /// The times of its earliest and its latest part.
    pub first_ms: u64,
    pub last_ms: u64,
}

/// The batches of a block that came at one time. These let a restore end at any time, however many segments were merged.
#[derive(Serialize, Deserialize)]
struct Part {
    time_ms: u64,
    changes: u32,
    len: u32,
}

/// Changes, and the time from which a restore has them.
pub(crate) type Dated = (u64, Block);

#[derive(Default)]
struct Gathered {
    records: Vec<u8>,
    parts: Vec<Part>,
}

/// What ends a segment, followed by its checksum and the length of the two in four bytes.
#[derive(Serialize, Deserialize)]
pub(super) struct Tail {
    pub pack: Pack,
    /// As it was when the segment ended.
    pub run: Run,
    pub notes: Notes,
}

impl Tail {
    pub fn read(storage: &dyn Storage, number: u64) -> Result<Self> {
        let file = PackFile::open(storage, number)?;
        let file_len = file.file.size().map_err(|error| unreadable(&file.path, error))?;
        let end = file_len.checked_sub(4).ok_or_else(|| file.damage())?;
        let len = u32::from_le_bytes(file.read_unchecked(end, 4)?.try_into().expect("four bytes"));
        let start = end.checked_sub(len.into()).ok_or_else(|| file.damage())?;
        let bytes = file.read_unchecked(start, len)?;
        let tail = sealed::unseal(&bytes).and_then(|body| instep_wire::decode::<Self>(body).ok());
        tail.filter(|tail| tail.pack.number == number).ok_or_else(|| file.damage())
    }
}

pub(crate) struct PackWriter {
    number: u64,
    run: Run,
    file: Box<dyn FileDraft>,
    compressor: zstd::bulk::Compressor<'static>,
    gathered: BTreeMap<(SpaceId, Tier), Gathered>,
    gathered_bytes: usize,
    index: Vec<Listed>,
    spare_blocks: Vec<Dated>,
    unwritten: Vec<u8>,
    written_bytes: u64,
    /// The size of all its records.
    pub record_bytes: u64,
}

impl PackWriter {
    pub fn create(storage: &dyn Storage, number: u64, run: Run) -> Result<Self> {
        Ok(Self {
            number,
            run,
            file: storage.create(&path(number))?,
            compressor: zstd::bulk::Compressor::new(ZSTD_LEVEL)?,
            gathered: BTreeMap::new(),
            gathered_bytes: 0,
            index: Vec::new(),
            spare_blocks: Vec::new(),
            unwritten: Vec::new(),
            written_bytes: 0,
            record_bytes: 0,
        })
    }

    pub fn add(&mut self, block: &Block, time_ms: u64) -> Result<()> {
        self.run.time_ms = self.run.time_ms.min(time_ms);
        self.record_bytes += block.records.len() as u64;
        self.gathered_bytes += block.records.len();
        if block.tier != Tier::Objects {
            let records = Bytes::copy_from_slice(&block.records);
            self.spare_blocks.push((time_ms, Block { records, ..*block }));
        }
        let name = (block.space, block.tier);
        let gathered = self.gathered.entry(name).or_default();
        gathered.records.extend_from_slice(&block.records);
        let len = block.records.len() as u32;
        match gathered.parts.last_mut().filter(|last| last.time_ms == time_ms) {
            Some(last) => {
                last.changes += block.changes;
                last.len += len;
            }
            None => gathered.parts.push(Part { time_ms, changes: block.changes, len }),
        }
        if gathered.records.len() >= BLOCK_BYTES {
            self.write_gathered(name)?;
        }
        if self.gathered_bytes >= GATHERED_BYTES {
            self.write_all_gathered()?;
        }
        Ok(())
    }

    /// Copies a block that fails its checksum, so that it goes on failing.
    pub fn add_damaged(&mut self, from: &PackReader, listed: &Listed) -> Result<()> {
        let bytes = from.file.read_unchecked(listed.span.start, listed.span.len)?;
        let span = Span { checksum: listed.span.checksum, ..self.append(&bytes)? };
        self.record_bytes += u64::from(listed.records_len);
        self.index.push(Listed { span, ..*listed });
        Ok(())
    }

    fn write_all_gathered(&mut self) -> Result<()> {
        while let Some(name) = self.gathered.keys().next().copied() {
            self.write_gathered(name)?;
        }
        Ok(())
    }

    fn write_gathered(&mut self, name @ (space, tier): (SpaceId, Tier)) -> Result<()> {
        let Gathered { records: mut bytes, parts } = self.gathered.remove(&name).unwrap_or_default();
        let records_len = bytes.len();
        self.gathered_bytes -= records_len;
        if parts.len() > 1 {
            bytes.extend_from_slice(&instep_wire::encode(&parts));
        }
        let compressed = self.compressor.compress(&bytes)?;
        let span = self.append(&compressed)?;
        let times_ms = || parts.iter().map(|part| part.time_ms);
        self.index.push(Listed {
            space,
            tier,
            changes: parts.iter().map(|part| part.changes).sum(),
            records_len: records_len as u32,
            span,
            parts_len: (bytes.len() - records_len) as u32,
            first_ms: times_ms().min().unwrap_or_default(),
            last_ms: times_ms().max().unwrap_or_default(),
        });
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> Result<Span> {
        let start = self.written_bytes + self.unwritten.len() as u64;
        self.unwritten.extend_from_slice(bytes);
        if self.unwritten.len() >= WRITE_BYTES {
            self.write()?;
        }
        Ok(Span { start, len: bytes.len() as u32, checksum: xxh3_64(bytes) })
    }

    fn write(&mut self) -> Result<()> {
        self.file.append(&self.unwritten)?;
        self.written_bytes += self.unwritten.len() as u64;
        self.unwritten.clear();
        Ok(())
    }

    fn append_index(&mut self) -> Result<Pack> {
        self.write_all_gathered()?;
        let index = self.append(&instep_wire::encode(&(DATED, &self.index)))?;
        Ok(Pack { number: self.number, run: self.run, index })
    }

    /// Makes the pack durable, so that a catalog may name it.
    pub fn finish(mut self, storage: &dyn Storage) -> Result<Pack> {
        let pack = self.append_index()?;
        self.write()?;
        self.file.finish()?;
        spares::store(storage, self.number, &self.spare_blocks)?;
        Ok(pack)
    }

    /// Makes the segment durable, and with that it counts.
    pub fn finish_segment(mut self, run: Run, notes: Notes) -> Result<()> {
        let tail = sealed::seal(&Tail { pack: self.append_index()?, run, notes });
        self.append(&tail)?;
        self.append(&(tail.len() as u32).to_le_bytes())?;
        self.write()?;
        Ok(self.file.finish()?)
    }
}

/// A disk that fails a read has a fault in that file. A bucket that does is failing as a whole.
fn unreadable(path: &str, error: io::Error) -> Error {
    match error.into() {
        Error::Io(error) => Error::Unreadable(path.into(), error),
        other => other,
    }
}

struct PackFile {
    path: String,
    file: Box<dyn StoredFile>,
}

impl PackFile {
    fn open(storage: &dyn Storage, number: u64) -> Result<Self> {
        let path = path(number);
        let file = storage.open(&path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Error::Damaged(path.clone()),
            _ => unreadable(&path, error),
        })?;
        Ok(Self { path, file })
    }

    fn read(&self, span: Span) -> Result<Vec<u8>> {
        let bytes = self.read_unchecked(span.start, span.len)?;
        if xxh3_64(&bytes) == span.checksum { Ok(bytes) } else { Err(self.damage()) }
    }

    fn read_unchecked(&self, start: u64, len: u32) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len as usize];
        match self.file.read_at(start, &mut bytes) {
            Ok(()) => Ok(bytes),
            Err(error) if matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::NotFound) => Err(self.damage()),
            Err(error) => Err(unreadable(&self.path, error)),
        }
    }

    fn damage(&self) -> Error {
        Error::Damaged(self.path.clone())
    }
}

pub(crate) struct PackReader {
    file: PackFile,
    pub index: Vec<Listed>,
}

/// In format 1, all blocks have the time of their pack.
fn decode_undated_index(bytes: &[u8], time_ms: u64) -> Option<Vec<Listed>> {
    let entries: Vec<(SpaceId, Tier, u32, u32, Span)> = instep_wire::decode(bytes).ok()?;
    let listed = |(space, tier, changes, records_len, span)| Listed {
        space,
        tier,
        changes,
        records_len,
        span,
        parts_len: 0,
        first_ms: time_ms,
        last_ms: time_ms,
    };
    Some(entries.into_iter().map(listed).collect())
}

impl PackReader {
    pub fn open(storage: &dyn Storage, pack: &Pack) -> Result<Self> {
        let file = PackFile::open(storage, pack.number)?;
        let index = match &file.read(pack.index)?[..] {
            [DATED, list @ ..] => instep_wire::decode(list).ok(),
            list => decode_undated_index(list, pack.run.time_ms),
        };
        Ok(Self { index: index.ok_or_else(|| file.damage())?, file })
    }

    pub fn read(&self, listed: &Listed) -> Result<Block> {
        self.read_until(listed, u64::MAX)
    }

    /// The block up to its first part that is later than a time.
    pub fn read_until(&self, listed: &Listed, until_ms: u64) -> Result<Block> {
        let (records, parts) = self.unpack(listed)?;
        let (mut changes, mut len) = (0, 0);
        for part in parts.iter().take_while(|part| part.time_ms <= until_ms) {
            changes += part.changes;
            len += part.len as usize;
        }
        Ok(Block { space: listed.space, tier: listed.tier, changes, records: records.slice(..len) })
    }

    pub fn read_parts(&self, listed: &Listed) -> Result<Vec<Dated>> {
        let (mut rest, parts) = self.unpack(listed)?;
        let dated = |Part { time_ms, changes, len }| {
            (time_ms, Block { space: listed.space, tier: listed.tier, changes, records: rest.split_to(len as usize) })
        };
        Ok(parts.into_iter().map(dated).collect())
    }

    /// A block's records, and the parts that they consist of.
    fn unpack(&self, listed: &Listed) -> Result<(Bytes, Vec<Part>)> {
        let records_len = listed.records_len as usize;
        let full_len = records_len + listed.parts_len as usize;
        let bytes = zstd::bulk::decompress(&self.file.read(listed.span)?, full_len).ok();
        let bytes = Bytes::from(bytes.filter(|bytes| bytes.len() == full_len).ok_or_else(|| self.file.damage())?);
        let parts = match listed.parts_len {
            0 => Some(vec![Part { time_ms: listed.first_ms, changes: listed.changes, len: listed.records_len }]),
            _ => instep_wire::decode::<Vec<Part>>(&bytes[records_len..]).ok(),
        };
        let parts = parts.filter(|parts| parts.iter().map(|part| part.len as usize).sum::<usize>() == records_len);
        Ok((bytes.slice(..records_len), parts.ok_or_else(|| self.file.damage())?))
    }
}
