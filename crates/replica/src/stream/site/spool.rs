//! Where a step's batches wait for its end: a few in memory, and the rest in a file that has no name.
//!
//! Nothing here outlasts its session, so nothing is fsynced, and there is nothing to clear up after a crash.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use instep_disk::File;
use xxhash_rust::xxh3::xxh3_64;

use crate::core::Core;

const PATH: &str = "spool";
/// In step, all that waits is far less than this.
const MEMORY_BYTES: u64 = 1 << 20;
/// The heads and roots of 20M objects, or a few million changes.
const FILE_BYTES: u64 = 2 << 30;

#[derive(Debug, Default)]
pub(super) struct Spool {
    /// Each batch holds on to it. Once none does, the spool begins anew.
    file: Arc<OnceLock<Arc<dyn File>>>,
    memory_bytes: u64,
    file_bytes: u64,
}

/// One batch.
#[derive(Debug)]
pub(super) struct Spooled {
    file: Arc<OnceLock<Arc<dyn File>>>,
    place: Place,
}

#[derive(Debug)]
enum Place {
    Memory(Bytes),
    File { offset: u64, len: usize, hash: u64 },
}

impl Spool {
    /// Keeps a batch, unless that would take the room that applying it needs.
    pub fn put(&mut self, core: &Core, batch: Bytes) -> io::Result<Spooled> {
        self.free();
        let (offset, len) = (self.file_bytes, batch.len());
        if self.memory_bytes + len as u64 <= MEMORY_BYTES {
            self.memory_bytes += len as u64;
            return Ok(Spooled { file: self.file.clone(), place: Place::Memory(batch) });
        }
        if offset + len as u64 > FILE_BYTES.min(core.room.bulk_bytes()) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = match self.file.get() {
            Some(file) => file,
            None => {
                let file = core.scratch_disk.create(PATH)?;
                core.scratch_disk.remove(PATH)?;
                self.file.get_or_init(|| file)
            }
        };
        file.write_at(offset, &batch)?;
        self.file_bytes += len as u64;
        Ok(Spooled { file: self.file.clone(), place: Place::File { offset, len, hash: xxh3_64(&batch) } })
    }

    /// Gives the file back if no batch is left.
    pub fn free(&mut self) {
        if self.memory_bytes + self.file_bytes > 0 && Arc::strong_count(&self.file) == 1 {
            *self = Self::default();
        }
    }
}

impl Spooled {
    pub fn len(&self) -> usize {
        match &self.place {
            Place::Memory(batch) => batch.len(),
            Place::File { len, .. } => *len,
        }
    }

    /// The batch, unless the disk fails or gives other bytes.
    pub fn read(self) -> Option<Bytes> {
        match self.place {
            Place::Memory(batch) => Some(batch),
            Place::File { offset, len, hash } => {
                let mut batch = vec![0; len];
                self.file.get()?.read_at(offset, &mut batch).ok()?;
                (xxh3_64(&batch) == hash).then(|| batch.into())
            }
        }
    }
}
