//! Checksummed records: how they are sealed, read at an offset, and found again after damage.

use std::{io, sync::Arc};

use instep_rules::Reliance;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Files, Holder, Place, Raw,
    pack::{Block, Pack, Unpacked},
    parity::Mended,
};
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
    pub segments: &'a dyn Files,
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
        self.segments.place(offset).origin
    }

    /// Extends `bytes`, which start at `offset`, to `len` bytes or to the end.
    pub fn extend(&self, bytes: &mut Vec<u8>, offset: Offset, len: usize) -> io::Result<()> {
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

    /// Whether these `bytes`, which lie at `offset` and in no extent, begin with a record's header.
    pub fn is_header(&self, bytes: &[u8], offset: Offset) -> bool {
        Header::parse(bytes, self.salt, offset).is_some()
    }

    /// The whole record at `offset`, header included.
    pub fn record(&self, offset: Offset) -> Result<Vec<u8>> {
        let mut place = self.segments.place(offset);
        loop {
            let outcome = match &place.holder {
                Holder::Pack(pack) => pack.record(offset),
                Holder::Raw(_) | Holder::Plain => self.raw_record(&place, offset),
            };
            match outcome.is_err().then(|| self.segments.place(offset)) {
                Some(new) if new.has_replaced(&place) => place = new,
                _ => return outcome,
            }
        }
    }

    fn raw_record(&self, place: &Place, offset: Offset) -> Result<Vec<u8>> {
        let stored = self.read_record(place.origin, offset, |_| Ok(()))?;
        let sound = if stored.is_some() { stored } else { self.mend(place, offset)? };
        sound.ok_or(Error::Damaged("a record fails its checksum"))
    }

    /// The record at `offset`, if it is sound once `correct` has seen what was read.
    fn read_record(
        &self,
        origin: Offset,
        offset: Offset,
        mut correct: impl FnMut(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<Option<Vec<u8>>> {
        let (mut bytes, salt) = (Vec::new(), salt_from(origin, self.salt, offset));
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
    fn mend(&self, place: &Place, offset: Offset) -> io::Result<Option<Vec<u8>>> {
        let Holder::Raw(raw) = &place.holder else { return Ok(None) };
        let Raw { bytes: file, parity, .. } = &**raw;
        let (start, mut mended) = (offset - raw.start, Mended::default());
        let is_closed = self.segments.place(Offset::MAX - 1).holder.start() != Some(raw.start);
        let final_len = is_closed.then(|| file.stored_end()).transpose()?;
        let record = self.read_record(place.origin, offset, |bytes| {
            parity.work_out(file, final_len, start..start + bytes.len() as u64, &mut mended)?;
            mended.apply(start, bytes);
            Ok(())
        })?;
        Ok(record.inspect(|bytes| parity.write_back(file, start..start + bytes.len() as u64, mended)))
    }

    /// The same log, cut short so that a reader who stops at `end` never searches far beyond it for a sound record.
    pub fn near(self, end: Offset) -> Self {
        let limit = end.saturating_add(NEAR_BYTES);
        if limit < self.tail_start { Self { tail_start: limit, tail: &[], ..self } } else { self }
    }

    /// The records from `from` on.
    pub fn records(self, from: Offset) -> Records<'a> {
        let (window, read_bytes) = (Vec::new(), WINDOW_BYTES.start);
        let place = self.segments.place(from);
        Records { view: self, window, window_start: from, next: from, read_bytes, place, block: None }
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
    /// All of it, unless it is damaged or omitted. A packed record has zeros for its header.
    pub bytes: &'a [u8],
    /// `None` for damaged bytes and for a gap, which may both cover many records.
    pub body: Option<&'a [u8]>,
    /// What the pack relies on, if this is a gap where that omits records.
    pub gap: Option<Reliance>,
}

/// A sequential read, in windows that grow as it goes on.
pub struct Records<'a> {
    view: View<'a>,
    window: Vec<u8>,
    window_start: Offset,
    next: Offset,
    read_bytes: usize,
    /// Where `next` was, when that was last looked up.
    place: Place,
    /// The last that was read, if that place is a pack.
    block: Option<Arc<Block>>,
}

/// A [`Framed`], whose bytes are in the window.
enum Found {
    Record { synced: Offset },
    Gap(Reliance),
    Damage { synced: Offset },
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

    fn salt(&self, offset: Offset) -> u64 {
        salt_from(self.place.origin, self.view.salt, offset)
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

    /// What is at `offset` among bytes that are as they were appended, and where it ends.
    fn find_raw(&mut self, offset: Offset) -> io::Result<(Found, Offset)> {
        let mut found = self.check(offset)?;
        if !matches!(found, Some((_, true)))
            && let Some(record) = self.view.mend(&self.place, offset)?
        {
            self.window = record;
            self.window_start = offset;
            self.read_bytes = WINDOW_BYTES.start;
            found = self.check(offset)?;
        }
        match found {
            Some((header, true)) => Ok((Found::Record { synced: header.synced }, offset + header.len as u64)),
            Some((header, false)) => Ok((Found::Damage { synced: header.synced }, offset + header.len as u64)),
            None => {
                let (mut end, limit) = (offset + 1, self.view.end().min(self.place.until));
                // Bytes that a pack has just replaced would be searched through in vain.
                if !self.view.segments.place(offset).has_replaced(&self.place) {
                    while end < limit && self.header(end)?.is_none() {
                        end += 1;
                    }
                }
                Ok((Found::Damage { synced: 0 }, end))
            }
        }
    }

    fn find_packed(&mut self, pack: &Pack, offset: Offset) -> io::Result<(Found, Offset)> {
        let block =
            self.block.take().filter(|block| block.range.contains(&offset)).map_or_else(|| pack.block(offset), Ok);
        self.window_start = offset;
        let unpacked = block.and_then(|block| Ok(self.block.insert(block).unpack(offset, &mut self.window)?));
        Ok(match unpacked {
            Ok((Unpacked::Record, end)) => (Found::Record { synced: 0 }, end),
            Ok((Unpacked::Gap, end)) => (Found::Gap(pack.name.reliance), end.min(self.view.end())),
            Ok((Unpacked::Remainder, end)) => (Found::Damage { synced: 0 }, end),
            Err(Error::Damaged(_)) => (Found::Damage { synced: 0 }, pack.block_end(offset).min(self.view.end())),
            Err(Error::Io(error)) => return Err(error),
            Err(error) => return Err(io::Error::other(error)),
        })
    }

    fn move_to(&mut self, place: Place, offset: Offset) {
        // What was read ahead may be from a file that had been replaced.
        self.window.clear();
        self.window_start = offset;
        self.block = None;
        self.place = place;
    }

    fn find(&mut self, offset: Offset) -> io::Result<(Found, Offset)> {
        if offset >= self.place.until {
            self.move_to(self.view.segments.place(offset), offset);
        }
        loop {
            let found = match &self.place.holder {
                Holder::Pack(pack) => self.find_packed(&pack.clone(), offset),
                Holder::Raw(_) | Holder::Plain => self.find_raw(offset),
            };
            let has_failed = matches!(found, Ok((Found::Damage { .. }, _)) | Err(_));
            match has_failed.then(|| self.view.segments.place(offset)) {
                Some(new) if new.has_replaced(&self.place) => self.move_to(new, offset),
                _ => return found,
            }
        }
    }

    pub fn next(&mut self) -> io::Result<Option<Framed<'_>>> {
        let offset = self.next;
        if offset >= self.view.end() {
            return Ok(None);
        }
        let (found, end) = self.find(offset)?;
        self.next = end;
        let frame = Framed { offset, end, synced: 0, origin: self.place.origin, bytes: &[], body: None, gap: None };
        Ok(Some(match found {
            Found::Record { synced } => {
                let bytes = &self.window[(offset - self.window_start) as usize..][..(end - offset) as usize];
                Framed { synced, bytes, body: Some(&bytes[HEADER_BYTES..]), ..frame }
            }
            Found::Gap(reliance) => Framed { gap: Some(reliance), ..frame },
            Found::Damage { synced } => Framed { synced, ..frame },
        }))
    }
}
