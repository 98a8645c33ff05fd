//! A whole [`Disk`] inside three files, for a browser, which opens, renames and lists its own files only asynchronously.
//!
//! One file has the blocks. The other two take turns to hold the [journal], which has each file's name, length and blocks.
//! A *commit* syncs the blocks and then adds to the journal, and any sync is one. So after a power cut no file shows bytes that
//! were another's, and being killed loses as much as a power cut may.

mod blocks;
mod journal;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeSet,
    fmt, io,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use self::blocks::{Blocks, Number};
use crate::{Disk, File, Lock, Room};

/// A disk that is kept in three files. Clones share it. Nobody else may use those files.
#[derive(Clone)]
pub struct Volume {
    blocks: Arc<Mutex<Blocks>>,
    quota_bytes: Arc<dyn Fn() -> u64 + Send + Sync>,
}

struct OpenFile(Volume, Number);

impl Volume {
    /// Opens the volume in these files, or makes one if they are empty. `quota_bytes` says how large they may be together.
    pub fn open(
        data: Arc<dyn File>,
        journals: [Arc<dyn File>; 2],
        quota_bytes: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Ok(Self { blocks: Arc::new(Mutex::new(Blocks::open(data, journals)?)), quota_bytes: Arc::new(quota_bytes) })
    }

    /// Whether it has blocks that no file uses. They take room, and still have what was removed.
    pub fn is_untidy(&self) -> bool {
        self.blocks().unused_bytes() > 0
    }

    /// Moves a few megabytes from the end into such blocks, and cuts the end off. Repeat it while the volume is untidy.
    pub fn tidy(&self) -> io::Result<()> {
        self.blocks().tidy()
    }

    fn blocks(&self) -> MutexGuard<'_, Blocks> {
        self.blocks.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn handle(&self, number: Number) -> Arc<dyn File> {
        Arc::new(OpenFile(self.clone(), number))
    }
}

impl Disk for Volume {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let number = self.blocks().open_file(path)?;
        Ok(self.handle(number))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let number = self.blocks().create(path)?;
        Ok(self.handle(number))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.blocks().rename(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.blocks().remove(path);
        Ok(())
    }

    fn remove_dir(&self, dir: &str) -> io::Result<()> {
        let (mut blocks, prefix) = (self.blocks(), prefix_of(dir));
        for name in Vec::from_iter(blocks.names_after(&prefix).map(|rest| format!("{prefix}{rest}"))) {
            blocks.remove(&name);
        }
        Ok(())
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let (blocks, prefix) = (self.blocks(), prefix_of(dir));
        let names = BTreeSet::from_iter(blocks.names_after(&prefix).filter_map(|rest| rest.split('/').next()));
        Ok(names.into_iter().map(String::from).collect())
    }

    fn sync_dir(&self, _: &str) -> io::Result<()> {
        self.blocks().commit()
    }

    /// Having the three files stands for it.
    fn lock(&self) -> io::Result<Lock> {
        Ok(Lock { _guard: Box::new(()) })
    }

    fn room(&self) -> Room {
        let total_bytes = (self.quota_bytes)();
        Room { free_bytes: total_bytes.saturating_sub(self.blocks().used_bytes()), total_bytes }
    }
}

fn prefix_of(dir: &str) -> String {
    if dir.is_empty() { String::new() } else { format!("{dir}/") }
}

impl File for OpenFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.blocks().read(self.1, offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.blocks().write(self.1, offset, bytes)
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.0.blocks().len_of(self.1))
    }

    fn taken_bytes(&self) -> io::Result<u64> {
        Ok(self.0.blocks().taken_by(self.1))
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.0.blocks().truncate(self.1, len)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.blocks().commit()
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.0.blocks().close_file(self.1);
    }
}

impl fmt::Debug for Volume {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Volume")
    }
}

impl fmt::Debug for OpenFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "OpenFile({})", self.1)
    }
}
