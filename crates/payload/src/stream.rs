//! Writing and reading a payload as a stream. Both block, and neither needs the state machine's thread.

use std::{
    io::{self, BufRead, ErrorKind, SeekFrom},
    sync::Arc,
};

use instep_disk::File;
use instep_model::{
    ChunkHash, InvalidChange, Payload, PayloadHash, SpaceId, TreeId, TypeName, chunk_hash, large_payload_hash,
    limits::{CHUNK_BYTES, PAYLOAD_BYTES},
};
use instep_wire::PayloadKey;

use crate::{Files, Lease, files::read_chunk};

/// A file that is removed when this is dropped, unless it has been renamed.
#[derive(Debug)]
struct Scratch {
    files: Files,
    path: String,
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // If this fails, the next `Files::open` clears it away.
        let _ = self.files.disk.remove(&self.path);
    }
}

/// Takes in a new payload. Going over [`PAYLOAD_BYTES`] is [`ErrorKind::FileTooLarge`]. Dropping it leaves nothing.
#[derive(Debug)]
pub struct Writer {
    scratch: Scratch,
    file: Arc<dyn File>,
    chunk: Vec<u8>,
    hashes: Vec<ChunkHash>,
    stored_bytes: u64,
}

impl Writer {
    pub(crate) fn create(files: Files, path: String) -> io::Result<Self> {
        let file = files.disk.create(&path)?;
        Ok(Self { scratch: Scratch { files, path }, file, chunk: Vec::new(), hashes: Vec::new(), stored_bytes: 0 })
    }

    fn store_chunk(&mut self) -> io::Result<()> {
        self.file.write_at(self.stored_bytes, &self.chunk)?;
        self.hashes.push(chunk_hash(&self.chunk));
        self.stored_bytes += self.chunk.len() as u64;
        self.chunk.clear();
        Ok(())
    }

    /// Ends the payload and fsyncs it.
    pub fn finish(mut self) -> io::Result<Draft> {
        if !self.chunk.is_empty() {
            self.store_chunk()?;
        }
        let len = self.stored_bytes;
        self.file.write_at(len, self.hashes.as_flattened())?;
        self.file.sync()?;
        Ok(Draft { scratch: self.scratch, len, hash: large_payload_hash(len, &self.hashes) })
    }
}

impl io::Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.stored_bytes + (self.chunk.len() + bytes.len()) as u64 > PAYLOAD_BYTES {
            return Err(io::Error::new(ErrorKind::FileTooLarge, InvalidChange::TooLarge));
        }
        if self.chunk.len() == CHUNK_BYTES {
            self.store_chunk()?;
        }
        let taken = bytes.len().min(CHUNK_BYTES - self.chunk.len());
        self.chunk.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Files {
    /// Durably stores whole payloads, with one sync of each folder. Bytes that do not fit their key are
    /// [`ErrorKind::InvalidData`], and then none is stored. They leave the disk its headroom.
    pub fn store_all(&self, payloads: &[(PayloadKey, &[u8])]) -> io::Result<()> {
        if payloads.iter().map(|(_, bytes)| bytes.len() as u64).sum::<u64>() > self.disk.room().spare_bytes() {
            return Err(ErrorKind::StorageFull.into());
        }
        let write = |(key, bytes): &(PayloadKey, &[u8])| {
            let hashes: Vec<_> = bytes.chunks(CHUNK_BYTES).map(chunk_hash).collect();
            if (key.len, key.hash) != (bytes.len() as u64, large_payload_hash(key.len, &hashes)) {
                return Err(io::Error::new(ErrorKind::InvalidData, "a payload does not fit its hash"));
            }
            let draft = self.writer()?;
            draft.file.write_at(0, bytes)?;
            draft.file.write_at(key.len, hashes.as_flattened())?;
            Ok(draft)
        };
        let drafts = payloads.iter().map(write).collect::<io::Result<Vec<_>>>()?;
        drafts.iter().try_for_each(|draft| draft.file.sync())?;
        let names = drafts.iter().zip(payloads).map(|(draft, (key, _))| (draft.scratch.path.clone(), key));
        self.publish(&names.collect::<Vec<_>>())
    }

    /// The spaces that have a folder of payloads.
    pub fn spaces(&self) -> io::Result<Vec<SpaceId>> {
        Ok(self.disk.list("payloads")?.iter().filter_map(|name| name.parse().ok()).collect())
    }
}

/// A complete payload that belongs to no tree yet. Dropping it leaves nothing.
#[derive(Debug)]
pub struct Draft {
    scratch: Scratch,
    len: u64,
    hash: PayloadHash,
}

impl Draft {
    /// What a change names it by. Valid only above [`instep_model::limits::INLINE_PAYLOAD_BYTES`].
    pub fn payload(&self) -> Payload {
        Payload::Large { len: self.len, hash: self.hash }
    }

    /// Files it under a tree, durably. Do this before storing the change that names it.
    pub fn lease(self, space: SpaceId, ty: &TypeName, tree: TreeId) -> io::Result<Lease> {
        let Scratch { files, path } = &self.scratch;
        let lease = Lease::take(files, self.key(space, ty, tree)).noted(path);
        files.publish(&[(path.clone(), lease.key())])?;
        Ok(lease)
    }

    /// [`Draft::lease`], where nothing else removes payloads meanwhile.
    pub fn keep(self, space: SpaceId, ty: &TypeName, tree: TreeId) -> io::Result<PayloadKey> {
        let (Scratch { files, path }, key) = (&self.scratch, self.key(space, ty, tree));
        files.publish(&[(path.clone(), &key)])?;
        Ok(key)
    }

    fn key(&self, space: SpaceId, ty: &TypeName, tree: TreeId) -> PayloadKey {
        PayloadKey { space, ty: ty.clone(), tree, hash: self.hash, len: self.len }
    }
}

/// A stored payload's bytes, each chunk checked before any of it is handed out.
#[derive(Debug)]
pub struct Reader {
    files: Files,
    key: PayloadKey,
    file: Arc<dyn File>,
    position: u64,
    buffer: Vec<u8>,
    /// The chunk in `buffer`, if it passed its check.
    loaded: Option<u32>,
}

impl Reader {
    pub(crate) fn new(files: Files, key: PayloadKey, file: Arc<dyn File>) -> Self {
        Self { files, key, file, position: 0, buffer: Vec::new(), loaded: None }
    }
}

impl BufRead for Reader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.position >= self.key.len {
            return Ok(&[]);
        }
        let chunk = (self.position / CHUNK_BYTES as u64) as u32;
        if self.loaded != Some(chunk) {
            self.loaded = None;
            self.files.noting_damage(&self.key, read_chunk(&*self.file, &self.key, chunk, &mut self.buffer))?;
            self.loaded = Some(chunk);
        }
        Ok(&self.buffer[(self.position % CHUNK_BYTES as u64) as usize..])
    }

    fn consume(&mut self, bytes: usize) {
        self.position += bytes as u64;
    }
}

impl io::Read for Reader {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(out)?;
        self.consume(bytes);
        Ok(bytes)
    }
}

impl io::Seek for Reader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = match to {
            SeekFrom::Start(position) => Some(position),
            SeekFrom::Current(offset) => self.position.checked_add_signed(offset),
            SeekFrom::End(offset) => self.key.len.checked_add_signed(offset),
        };
        self.position = position.ok_or(ErrorKind::InvalidInput)?;
        Ok(self.position)
    }
}
