//! Checksummed records: how they are sealed, read at an offset, and found again after damage.

use std::io;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Segments, parity::Mended};
use crate::{Error, Offset, Result};

/// Four little-endian `u32`s: the body's length, the distance back to the durable end, and two checksums.
pub const HEADER_BYTES: usize = 16;
/// The longest body.
pub const BODY_BYTES: usize = 1 << 30;
/// What a read of one record takes at first. Most changes fit.
const GUESS_BYTES: u64 = 1024;
/// More than any record of a node's log takes.
const NEAR_BYTES: u64 = 32 << 20;
const WINDOW_BYTES: std::ops::Range<usize> = 8 << 10..256 << 10;

/// The salt keeps a payload from posing as a record, and the offset keeps a misplaced record from passing.
fn check(bytes: &[u8], salt: u64, offset: Offset) -> u32 {
    xxh3_64_with_seed(bytes, salt ^ offset) as u32
}

/// The salt with which a record at `offset` passes if it was sealed for its distance from `origin`.
fn salt_from(origin: Offset, salt: u64, offset: Offset) -> u64 {
    salt ^ offset ^ (offset - origin)
}

/// A fuzzer's build accepts every checksum, so that its bytes reach the parsers.
fn passes(stored: u32, bytes: &[u8], salt: u64, offset: Offset) -> bool {
    cfg!(fuzzing) || stored == check(bytes, salt, offset)
}

/// Appends a record that will lie at `offset`, in a log that is durable up to `synced`.
pub fn put_record(out: &mut Vec<u8>, salt: u64, offset: Offset, synced: Offset, body: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    body(out);
    let (header, body) = out[start..].split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[4..8].copy_from_slice(&u32::try_from(offset - synced).unwrap_or(u32::MAX).to_le_bytes());
    header[8..12].copy_from_slice(&check(body, salt, offset).to_le_bytes());
    let own = check(&header[..12], salt, offset);
    header[12..].copy_from_slice(&own.to_le_bytes());
}

struct Header {
    /// Of the whole record.
    len: usize,
    synced: Offset,
    body_check: u32,
}

impl Header {
    fn parse(bytes: &[u8], salt: u64, offset: Offset) -> Option<Self> {
        let bytes: &[u8; HEADER_BYTES] = bytes.first_chunk()?;
        let [len, lag, body_check, own] = std::array::from_fn(|at| u32::from_le_bytes(bytes.as_chunks().0[at]));
        // No body is empty, so zeros are never a header.
        ((1..=BODY_BYTES).contains(&(len as usize)) && passes(own, &bytes[..12], salt, offset)).then(|| Self {
            len: HEADER_BYTES + len as usize,
            synced: if lag == u32::MAX { 0 } else { offset.saturating_sub(lag.into()) },
            body_check,
        })
    }
}

/// Records in files, followed by some that are in memory.
#[derive(Debug, Clone, Copy)]
pub struct View<'a> {
    pub segments: &'a Segments,
    pub salt: u64,
    pub tail_start: Offset,
    pub tail: &'a [u8],
}

impl<'a> View<'a> {
    pub fn end(&self) -> Offset {
        self.tail_start + self.tail.len() as u64
    }

    /// What the offsets in the record at `offset` count from: the start of its extent, if it is in one.
    pub fn origin(&self, offset: Offset) -> Offset {
        self.segments.origin(offset).0
    }

    /// Extends `bytes`, which start at `offset`, to `len` bytes or to the end.
    fn extend(&self, bytes: &mut Vec<u8>, offset: Offset, len: usize) -> io::Result<()> {
        let (from, to) = (offset + bytes.len() as u64, self.end().min(offset.saturating_add(len as u64)));
        if from < to.min(self.tail_start) {
            let had = bytes.len();
            bytes.resize((to.min(self.tail_start) - offset) as usize, 0);
            self.segments.read(from, &mut bytes[had..]).inspect_err(|_| bytes.truncate(had))?;
        }
        if to > from.max(self.tail_start) {
            let in_tail = |at: Offset| at.saturating_sub(self.tail_start) as usize;
            bytes.extend_from_slice(&self.tail[in_tail(from)..in_tail(to)]);
        }
        Ok(())
    }

    /// The whole record at `offset`, header included.
    pub fn record(&self, offset: Offset) -> Result<Vec<u8>> {
        let stored = self.read_record(offset, |_| Ok(()))?;
        let sound = if stored.is_some() { stored } else { self.mend(offset)? };
        sound.ok_or(Error::Damaged("a record fails its checksum"))
    }

    /// The record at `offset`, if it is sound once `correct` has seen what was read.
    fn read_record(
        &self,
        offset: Offset,
        mut correct: impl FnMut(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<Option<Vec<u8>>> {
        let (mut bytes, salt) = (Vec::new(), salt_from(self.origin(offset), self.salt, offset));
        self.extend(&mut bytes, offset, GUESS_BYTES as usize)?;
        let Some(start) = bytes.first_chunk_mut::<HEADER_BYTES>() else { return Ok(None) };
        correct(start)?;
        let Some(header) = Header::parse(start, salt, offset) else { return Ok(None) };
        self.extend(&mut bytes, offset, header.len)?;
        bytes.truncate(header.len);
        correct(&mut bytes)?;
        let sound = bytes.len() == header.len && passes(header.body_check, &bytes[HEADER_BYTES..], salt, offset);
        Ok(sound.then_some(bytes))
    }

    /// Reads a record that has failed its check again, with the help of parity, and mends the files.
    #[cold]
    fn mend(&self, offset: Offset) -> io::Result<Option<Vec<u8>>> {
        let Some(parity) = self.segments.parity() else { return Ok(None) };
        let mut mended = Mended::default();
        let record = self.read_record(offset, |bytes| {
            parity.work_out(self.segments, offset..offset + bytes.len() as u64, &mut mended)?;
            mended.apply(offset, bytes);
            Ok(())
        })?;
        Ok(record.inspect(|bytes| parity.write_back(self.segments, offset..offset + bytes.len() as u64, mended)))
    }

    /// The same log, cut short so that a reader who stops at `end` never searches far beyond it for a sound record.
    pub fn near(self, end: Offset) -> Self {
        let limit = end.saturating_add(NEAR_BYTES);
        if limit < self.tail_start { Self { tail_start: limit, tail: &[], ..self } } else { self }
    }

    /// The records from `from` on.
    pub fn records(self, from: Offset) -> Records<'a> {
        let (window, read_bytes) = (Vec::new(), WINDOW_BYTES.start);
        Records { view: self, window, window_start: from, next: from, read_bytes, origin: (0, 0) }
    }
}

/// One step of a sequential read.
#[derive(Clone, Copy)]
pub struct Framed<'a> {
    pub offset: Offset,
    pub end: Offset,
    /// How much of the log was durable when this was appended.
    pub synced: Offset,
    /// See [`View::origin`].
    pub origin: Offset,
    /// All of it, unless it is damaged.
    pub bytes: &'a [u8],
    /// `None` for damaged bytes, which may cover many records.
    pub body: Option<&'a [u8]>,
}

/// A sequential read, in windows that grow as it goes on.
pub struct Records<'a> {
    view: View<'a>,
    window: Vec<u8>,
    window_start: Offset,
    next: Offset,
    read_bytes: usize,
    /// The last answer of [`Segments::origin`].
    origin: (Offset, Offset),
}

impl Records<'_> {
    /// At least `len` bytes from `offset`, unless the end comes first. `offset` is in the window or just after it.
    fn bytes(&mut self, offset: Offset, len: usize) -> io::Result<&[u8]> {
        let skip = (offset - self.window_start) as usize;
        if skip + len > self.window.len() {
            self.window.drain(..skip);
            self.window_start = offset;
            self.view.extend(&mut self.window, offset, len.max(self.read_bytes))?;
            self.read_bytes = WINDOW_BYTES.end.min(2 * self.read_bytes);
        }
        Ok(&self.window[(offset - self.window_start) as usize..])
    }

    /// `offset` never goes back.
    fn salt(&mut self, offset: Offset) -> u64 {
        if offset >= self.origin.1 {
            self.origin = self.view.segments.origin(offset);
        }
        salt_from(self.origin.0, self.view.salt, offset)
    }

    fn header(&mut self, offset: Offset) -> io::Result<Option<Header>> {
        let (salt, left) = (self.salt(offset), self.view.end() - offset);
        Ok(Header::parse(self.bytes(offset, HEADER_BYTES)?, salt, offset).filter(|header| header.len as u64 <= left))
    }

    /// The header at `offset` if there is one, and whether its body is sound too.
    fn check(&mut self, offset: Offset) -> io::Result<Option<(Header, bool)>> {
        let Some(header) = self.header(offset)? else { return Ok(None) };
        let salt = self.salt(offset);
        let is_sound =
            passes(header.body_check, &self.bytes(offset, header.len)?[HEADER_BYTES..header.len], salt, offset);
        Ok(Some((header, is_sound)))
    }

    pub fn next(&mut self) -> io::Result<Option<Framed<'_>>> {
        let offset = self.next;
        if offset >= self.view.end() {
            return Ok(None);
        }
        let mut found = self.check(offset)?;
        if !matches!(found, Some((_, true)))
            && let Some(record) = self.view.mend(offset)?
        {
            (self.window, self.window_start, self.read_bytes) = (record, offset, WINDOW_BYTES.start);
            found = self.check(offset)?;
        }
        let Some((header, is_sound)) = found else {
            let mut end = offset + 1;
            while end < self.view.end() && self.header(end)?.is_none() {
                end += 1;
            }
            self.next = end;
            return Ok(Some(Framed { offset, end, synced: 0, origin: 0, bytes: &[], body: None }));
        };
        self.next += header.len as u64;
        let bytes = &self.window[(offset - self.window_start) as usize..][..if is_sound { header.len } else { 0 }];
        let (synced, origin, body) = (header.synced, self.origin.0, bytes.get(HEADER_BYTES..));
        Ok(Some(Framed { offset, end: self.next, synced, origin, bytes, body }))
    }
}
