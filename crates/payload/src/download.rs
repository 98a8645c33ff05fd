//! One payload on its way in: which parts it still needs, and its `.part` file.
//!
//! The file is the only lasting record of progress. After a restart it is read again, and the fetch goes on from the first
//! chunk that fails its hash. The pieces of a part wait in memory until it can be checked.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use bytes::Bytes;
use instep_disk::File;
use instep_model::{chunk_count, chunk_hash, limits::CHUNK_BYTES};
use instep_wire::{PayloadKey, PayloadPart};

use crate::{
    Files,
    files::{chunk_span, is_damage, is_hash_list, listed_hash, partial_path, read_chunk, read_hashes},
};

/// The most parts of one payload that are kept in pieces. A source sends one at a time on each connection.
const BEGUN_PARTS: usize = 16;
/// What is written again when a download resumes is fsynced this often.
const SYNC_CHUNKS: u32 = 128;

/// Why a part was not stored.
pub(crate) enum Rejected {
    /// It does not match its hash.
    Wrong,
    /// It has to be asked for again, and its source is not to blame: it has come ahead of the hashes that would check
    /// it, or another source sent its first bytes.
    Again,
    /// The disk refused it.
    Disk(io::Error),
    /// The file is gone or damaged, and with it the progress.
    FileLost(io::Error),
}

/// The parts of one payload.
#[derive(Debug)]
pub(crate) struct Parts {
    chunks: u32,
    /// Whether the file exists, with a checked list of hashes.
    listed: bool,
    /// The first chunk never asked for.
    next: u32,
    /// Parts to ask for ahead of `next`.
    again: BTreeSet<PayloadPart>,
    /// Parts that have been asked for, and have not come.
    asked: BTreeSet<PayloadPart>,
    /// The first bytes of parts that come in pieces.
    begun: BTreeMap<PayloadPart, Vec<u8>>,
    stored: u32,
}

impl Parts {
    /// The parts of a payload whose first `sound` chunks are in its file, or that has no usable file.
    pub(crate) fn new(key: &PayloadKey, sound: Option<u32>) -> Self {
        let chunks = chunk_count(key.len) as u32;
        let stored = sound.unwrap_or(0);
        // A lone chunk is its own list, which saves a round trip.
        let again = (sound.is_none() && chunks > 1).then_some(PayloadPart::Hashes).into_iter().collect();
        Self {
            chunks,
            listed: sound.is_some(),
            next: stored,
            again,
            asked: BTreeSet::new(),
            begun: BTreeMap::new(),
            stored,
        }
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.stored == self.chunks
    }

    pub(crate) fn has_file(&self) -> bool {
        self.listed
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
        u64::from(self.stored) * CHUNK_BYTES as u64 + self.begun.values().map(|bytes| bytes.len() as u64).sum::<u64>()
    }

    /// The first part of which only the first bytes have come, and those.
    pub(crate) fn begun_part(&self) -> Option<(PayloadPart, Bytes)> {
        self.begun.first_key_value().map(|(part, bytes)| (*part, Bytes::copy_from_slice(bytes)))
    }

    /// Whether what is known here still holds for the disk.
    pub(crate) fn is_on_disk(&self, files: &Files, key: &PayloadKey) -> bool {
        !self.listed || files.disk.open(&partial_path(key)).is_ok()
    }

    /// The next part to ask for. The first chunk is asked for right behind the hashes, which saves a round trip.
    pub(crate) fn next(&self) -> Option<PayloadPart> {
        let is_checkable = self.listed || self.chunks == 1;
        let again = if is_checkable { self.again.first() } else { self.again.get(&PayloadPart::Hashes) };
        let is_new_due = (self.listed || self.next == 0) && self.next < self.chunks;
        again.copied().or(is_new_due.then_some(PayloadPart::Chunk(self.next)))
    }

    /// Notes that this part is being asked for, and gives what has yet to come of it.
    pub(crate) fn take_next(&mut self) -> Option<PayloadPart> {
        let part = self.next()?;
        self.next += u32::from(!self.again.remove(&part));
        self.asked.insert(part);
        Some(self.begun.get(&part).map_or(part, |begun| part.rest(begun.len() as u32)))
    }

    pub(crate) fn put_back(&mut self, part: PayloadPart) {
        self.asked.remove(&part.whole());
        self.again.insert(part.whole());
    }

    pub(crate) fn put_all_back(&mut self) {
        for part in std::mem::take(&mut self.asked) {
            self.put_back(part);
        }
    }

    /// Keeps the next bytes of a part that was asked for, unless they cannot be right.
    pub(crate) fn add_piece(&mut self, key: &PayloadKey, part: PayloadPart, bytes: &[u8]) -> Result<(), Rejected> {
        let (part, others) = (part.whole(), self.begun.len());
        let begun = self.begun.entry(part).or_default();
        let is_too_many = begun.is_empty() && others >= BEGUN_PARTS;
        if is_too_many || bytes.is_empty() || (begun.len() + bytes.len()) as u64 >= part.bytes(key) {
            self.begun.remove(&part);
            return Err(Rejected::Wrong);
        }
        begun.extend_from_slice(bytes);
        Ok(())
    }

    /// Checks a part that was asked for, of which these are the last bytes, and writes it.
    pub(crate) fn store(
        &mut self,
        files: &Files,
        key: &PayloadKey,
        part: PayloadPart,
        bytes: &[u8],
    ) -> Result<(), Rejected> {
        self.asked.remove(&part.whole());
        let stored = match self.begun.remove(&part.whole()) {
            Some(begun) => self.store_whole(files, key, part.whole(), &[&begun, bytes].concat()),
            None => self.store_whole(files, key, part.whole(), bytes),
        };
        match stored {
            Err(Rejected::Wrong) if part != part.whole() => Err(Rejected::Again),
            stored => stored,
        }
    }

    fn store_whole(
        &mut self,
        files: &Files,
        key: &PayloadKey,
        part: PayloadPart,
        bytes: &[u8],
    ) -> Result<(), Rejected> {
        let PayloadPart::Chunk(chunk) = part else { return self.start_file(files, key, bytes) };
        let hash = chunk_hash(bytes);
        if bytes.len() as u64 != part.bytes(key) {
            return Err(Rejected::Wrong);
        }
        if !self.listed && self.chunks > 1 {
            return Err(Rejected::Again);
        } else if !self.listed {
            self.start_file(files, key, &hash)?;
        }
        let file = files.disk.open(&partial_path(key)).map_err(Rejected::FileLost)?;
        if listed_hash(&*file, key, chunk).map_err(Rejected::FileLost)? != hash {
            return Err(read_hashes(&*file, key).map_or_else(Rejected::FileLost, |_| Rejected::Wrong));
        }
        file.write_at(chunk_span(key, chunk).0, bytes).map_err(Rejected::Disk)?;
        self.stored += 1;
        Ok(())
    }

    fn start_file(&mut self, files: &Files, key: &PayloadKey, hashes: &[u8]) -> Result<(), Rejected> {
        if !is_hash_list(key, hashes) {
            return Err(Rejected::Wrong);
        }
        files
            .disk
            .create(&partial_path(key))
            .and_then(|file| file.write_at(key.len, hashes))
            .map_err(Rejected::Disk)?;
        self.listed = true;
        Ok(())
    }
}

/// How many chunks at the start of a `.part` file are sound, or `None` if its list of hashes is not. Slow.
///
/// What is sound is written again. An earlier process may have died between a failed fsync and removing the file, and
/// the system then reads back bytes that no later fsync would take to the disk.
pub(crate) fn count_sound_chunks(files: &Files, file: &dyn File, key: &PayloadKey) -> io::Result<Option<u32>> {
    let mut sound = None;
    let mut buffer = Vec::new();
    let checked = read_hashes(file, key).and_then(|hashes| {
        file.write_at(key.len, &hashes)?;
        (0..chunk_count(key.len) as u32).try_for_each(|chunk| {
            sound = Some(chunk);
            read_chunk(file, key, chunk, &mut buffer)?;
            file.write_at(chunk_span(key, chunk).0, &buffer)?;
            if (chunk + 1).is_multiple_of(SYNC_CHUNKS) { sync_partial(files, key) } else { Ok(()) }
        })
    });
    match checked {
        Ok(()) => Ok(Some(chunk_count(key.len) as u32)),
        Err(error) if is_damage(&error) => Ok(sound),
        Err(error) => Err(error),
    }
}

/// Fsyncs a `.part` file. If that fails the file is removed, since what reads back may never reach the disk.
pub(crate) fn sync_partial(files: &Files, key: &PayloadKey) -> io::Result<()> {
    let path = partial_path(key);
    files.disk.open(&path)?.sync().inspect_err(|_| drop(files.disk.remove(&path)))
}

/// Makes complete `.part` files into payloads.
pub(crate) fn publish(files: &Files, keys: &[PayloadKey]) -> io::Result<()> {
    keys.iter().try_for_each(|key| sync_partial(files, key))?;
    files.publish(&keys.iter().map(|key| (partial_path(key), key)).collect::<Vec<_>>())
}
