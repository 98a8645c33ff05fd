//! The disk of a node's large payloads, if they have one of their own.

use std::{io, sync::Arc};

use instep_disk::{Disk, File, Lock, Room};

/// The folder of the large payloads, on either disk.
pub const FOLDER: &str = "payloads";
/// A file on the second disk that names its node.
pub const MARK: &str = "payloads/of-node";

/// Both disks, as the payloads' files see them. Their reserves are room for the log, so those stay on the first.
#[derive(Debug)]
pub(crate) struct TwoDisks {
    pub first: Arc<dyn Disk>,
    pub second: Arc<dyn Disk>,
}

impl TwoDisks {
    fn of(&self, path: &str) -> &dyn Disk {
        if path.split('/').next() == Some(FOLDER) { &*self.second } else { &*self.first }
    }
}

impl Disk for TwoDisks {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.of(path).open(path)
    }

    fn open_to_read(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.of(path).open_to_read(path)
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.of(path).create(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.of(from).rename(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.of(path).remove(path)
    }

    fn remove_dir(&self, dir: &str) -> io::Result<()> {
        self.of(dir).remove_dir(dir)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.of(dir).list(dir)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.of(dir).sync_dir(dir)
    }

    fn lock(&self) -> io::Result<Lock> {
        self.second.lock()
    }

    fn room(&self) -> Room {
        self.second.room()
    }
}
