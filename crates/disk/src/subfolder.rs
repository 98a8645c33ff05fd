//! One folder of a disk, as a disk of its own.

use std::{io, sync::Arc};

use crate::{Disk, File, Lock, Room};

/// A folder of a disk whose lock the caller holds.
#[derive(Debug, Clone)]
pub struct Subfolder {
    disk: Arc<dyn Disk>,
    path: String,
}

impl Subfolder {
    /// The folder at `path`. It is made with its first file.
    pub fn new(disk: Arc<dyn Disk>, path: impl Into<String>) -> Self {
        Self { disk, path: path.into() }
    }

    fn outer(&self, path: &str) -> String {
        if path.is_empty() { self.path.clone() } else { format!("{}/{path}", self.path) }
    }
}

impl Disk for Subfolder {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(&self.outer(path))
    }

    fn open_to_read(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open_to_read(&self.outer(path))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.create(&self.outer(path))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(&self.outer(from), &self.outer(to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.disk.remove(&self.outer(path))
    }

    fn remove_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.remove_dir(&self.outer(dir))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.disk.list(&self.outer(dir))
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.sync_dir(&self.outer(dir))
    }

    /// The lock of the whole disk stands for it.
    fn lock(&self) -> io::Result<Lock> {
        Ok(Lock { _guard: Box::new(()) })
    }

    fn room(&self) -> Room {
        self.disk.room()
    }

    fn keep_in_place(&self, path: &str) -> io::Result<()> {
        self.disk.keep_in_place(&self.outer(path))
    }
}
