//! Telling whether a path still leads to a file. The system goes on writing and fsyncing one that has lost its name.

use std::{
    fs,
    io::{self, ErrorKind},
    path::Path,
    time::SystemTime,
};

use crate::sys;

/// What tells an open file from all others.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Identity(sys::FileId);

impl Identity {
    pub fn of(file: &fs::File) -> io::Result<Self> {
        sys::id_of(file).map(Self)
    }

    /// Whether `name` in `folder` is another file than this lock, wherever the folder has been moved.
    pub fn is_replaced_in(self, folder: &fs::File, name: &str) -> bool {
        sys::is_lock_replaced(self.0, folder, name)
    }

    pub fn confirm_at(self, path: &Path) -> io::Result<()> {
        match sys::id_at(path) {
            Ok(found) if self == Self(found) => Ok(()),
            Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Err(error),
            _ => Err(gone(path)),
        }
    }
}

/// What a file was like as it was closed. FAT, and many file systems in user space, give a closed file a new inode
/// number whenever the kernel has forgotten it, so this has to tell it then.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Likeness(u64, SystemTime);

impl Likeness {
    pub fn of(file: &fs::File) -> Option<Self> {
        file.metadata().and_then(|metadata| Ok(Self(metadata.len(), metadata.modified()?))).ok()
    }
}

pub(crate) fn gone(path: &Path) -> io::Error {
    io::Error::new(crate::GONE, format!("{} was removed, moved or replaced while it was in use", path.display()))
}
