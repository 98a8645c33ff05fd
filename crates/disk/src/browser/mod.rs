//! What stands in for the system's files in a browser: the one [`Volume`] of its worker, by path.

pub mod durable;
pub mod fs;

use std::{io, path::Path, sync::OnceLock};

use crate::{Disk, Room, Volume};

static MOUNTED: OnceLock<Volume> = OnceLock::new();

/// Has all paths lead into this volume, for as long as the worker runs.
pub fn mount(volume: Volume) -> io::Result<()> {
    MOUNTED.set(volume).map_err(|_| io::Error::other("a worker opens one device"))
}

/// That volume.
pub fn mounted() -> io::Result<&'static Volume> {
    MOUNTED.get().ok_or_else(|| io::Error::other("no storage is open"))
}

fn name_of(path: &Path) -> io::Result<&str> {
    path.to_str().ok_or(io::ErrorKind::InvalidFilename.into())
}

impl Room {
    /// That of the disk which has this folder.
    pub fn around(_: &Path) -> Self {
        mounted().map_or(Self::UNKNOWN, Disk::room)
    }
}

/// A browser does not say why a read has failed.
pub fn has_failed_checks(_: &io::Error) -> bool {
    false
}

/// Likewise.
pub fn is_damaged_file(_: &io::Error) -> bool {
    false
}
