//! A backup in a folder. Its payloads are kept as a node keeps them.

use std::{
    fmt::Debug,
    io::{self, ErrorKind, Write},
    sync::Arc,
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use instep_disk::{Disk, File, folder_of};
use instep_model::{Payload, SpaceId};
use instep_node::{OnDisk, WholeFiles};
use instep_payload::{Files, Writer};
use instep_wire::{PayloadKey, PayloadPart};

use super::{FileDraft, FileVersion, PayloadDraft, PayloadStore, Storage, StoredFile};
use crate::archive::SEGMENTS_FOLDER;

/// Where a segment is until it is whole.
const SEGMENT_DRAFT: &str = "segments/new";

impl Storage for OnDisk {
    fn disk(&self) -> Option<&dyn Disk> {
        Some(&*self.0)
    }

    fn at_once(&self) -> usize {
        1
    }

    fn lock(&self) -> io::Result<Box<dyn Debug + Send + Sync>> {
        let lock = self.0.lock()?;
        // No pruning would reach what a kill has left there.
        if self.0.open(SEGMENT_DRAFT).is_ok() {
            self.remove(SEGMENT_DRAFT)?;
            self.0.sync_dir(SEGMENTS_FOLDER)?;
        }
        Ok(Box::new(lock))
    }

    fn confirm_lock(&self) -> io::Result<()> {
        Ok(())
    }

    fn may_have_a_writer(&self) -> bool {
        self.0.lock().is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }

    fn open(&self, path: &str) -> io::Result<Box<dyn StoredFile>> {
        Ok(Box::new(Opened(self.0.open_to_read(path)?)))
    }

    /// A reader's disk keeps its writes in memory.
    fn hold(&self, path: &str) -> io::Result<u64> {
        let Ok(Some(bytes)) = self.read(path) else { return Ok(0) };
        self.0.create(path)?.write_at(0, &bytes)?;
        Ok(bytes.len() as u64)
    }

    fn lengths(&self, paths: &[String]) -> io::Result<Vec<Option<u64>>> {
        let length = |path: &String| match self.0.open_to_read(path).and_then(|file| file.len()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            outcome => outcome.map(Some),
        };
        paths.iter().map(length).collect()
    }

    fn create(&self, path: &str) -> io::Result<Box<dyn FileDraft>> {
        let is_segment = folder_of(path) == SEGMENTS_FOLDER;
        let file = self.0.create(if is_segment { SEGMENT_DRAFT } else { path })?;
        Ok(Box::new(Created { disk: self.0.clone(), path: path.into(), is_segment, file, written_bytes: 0 }))
    }

    fn remove_all(&self, folder: &str, names: &[String]) -> io::Result<()> {
        names.iter().try_for_each(|name| self.remove(&format!("{folder}/{name}")))?;
        if names.is_empty() { Ok(()) } else { self.0.sync_dir(folder) }
    }

    fn read_version(&self, path: &str) -> io::Result<(Option<Vec<u8>>, FileVersion)> {
        Ok((self.read(path)?, None))
    }

    /// The lock keeps all other writers out.
    fn swap(&self, path: &str, bytes: &[u8], _: &FileVersion) -> io::Result<FileVersion> {
        self.replace(path, bytes).map(|()| None)
    }

    fn payloads(&self) -> io::Result<Arc<dyn PayloadStore>> {
        Ok(Arc::new(Files::open(self.0.clone())?))
    }
}

struct Opened(Arc<dyn File>);

impl StoredFile for Opened {
    fn size(&self) -> io::Result<u64> {
        self.0.len()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }
}

struct Created {
    disk: Arc<dyn Disk>,
    path: String,
    is_segment: bool,
    file: Arc<dyn File>,
    written_bytes: u64,
}

impl FileDraft for Created {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(self.written_bytes, bytes)?;
        self.written_bytes += bytes.len() as u64;
        Ok(())
    }

    fn finish(self: Box<Self>) -> io::Result<()> {
        self.file.sync()?;
        if self.is_segment {
            self.disk.rename(SEGMENT_DRAFT, &self.path)?;
        }
        self.disk.sync_dir(folder_of(&self.path))
    }
}

impl PayloadStore for Files {
    fn at_once(&self) -> usize {
        1
    }

    fn has(&self, key: &PayloadKey) -> io::Result<bool> {
        Ok(Files::has(self, key))
    }

    fn lacks(&self, key: &PayloadKey) -> io::Result<bool> {
        Ok(Files::lacks(self, key))
    }

    fn is_sound(&self, key: &PayloadKey) -> io::Result<bool> {
        Ok(self.inspect(key).is_ok())
    }

    fn needs_scrubbing(&self) -> bool {
        true
    }

    fn read(&self, key: &PayloadKey, part: PayloadPart) -> io::Result<Bytes> {
        Files::read(self, key, part)
    }

    fn begin(&self, key: &PayloadKey) -> io::Result<Box<dyn PayloadDraft>> {
        Ok(Box::new(Arriving { key: key.clone(), writer: Some(self.writer()?), syncing: None }))
    }

    fn remove_dead(&self, _: &[SpaceId], is_dead: &dyn Fn(&PayloadKey) -> bool) -> io::Result<u64> {
        let mut payloads = self.whole_keys();
        payloads.retain(is_dead);
        self.remove_all(&payloads)?;
        // A run that was killed may have removed others.
        self.sync_folders();
        Ok(payloads.len() as u64)
    }
}

/// A payload takes two fsyncs, which a disk can share among threads.
struct Arriving {
    key: PayloadKey,
    writer: Option<Writer>,
    syncing: Option<JoinHandle<io::Result<bool>>>,
}

impl PayloadDraft for Arriving {
    fn append(&mut self, chunk: Bytes) -> io::Result<()> {
        self.writer.as_mut().expect("no chunk comes after the end").write_all(&chunk)
    }

    fn end(&mut self) {}

    fn unsent_bytes(&self) -> u64 {
        0
    }

    fn begin_syncing(&mut self) {
        if let Some(writer) = self.writer.take() {
            let key = self.key.clone();
            self.syncing = Some(thread::spawn(move || keep(&key, writer)));
        }
    }

    fn outcome(&mut self) -> Option<io::Result<bool>> {
        self.syncing.take().map(|thread| thread.join().expect("keeping a payload does not panic"))
    }
}

/// Returns false if the bytes are not that payload's.
fn keep(key: &PayloadKey, writer: Writer) -> io::Result<bool> {
    let draft = writer.finish()?;
    let is_sound = draft.payload() == Payload::Large { len: key.len, hash: key.hash };
    if is_sound {
        draft.keep(key.space, &key.ty, key.tree)?;
    }
    Ok(is_sound)
}
