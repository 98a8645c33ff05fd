//! Telling whether a path still leads to a file. The system goes on writing and fsyncing one that has lost its name.

use std::{
    fs,
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::Path,
};

/// A file's device and inode. No other file can have them while it is open.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Identity(u64, u64);

impl Identity {
    pub fn of(file: &fs::File) -> io::Result<Self> {
        file.metadata().map(|metadata| Self(metadata.dev(), metadata.ino()))
    }

    pub fn confirm_at(self, path: &Path) -> io::Result<()> {
        match fs::metadata(path) {
            Ok(metadata) if self == Self(metadata.dev(), metadata.ino()) => Ok(()),
            Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Err(error),
            _ => Err(gone(path)),
        }
    }
}

pub(crate) fn gone(path: &Path) -> io::Error {
    io::Error::new(crate::GONE, format!("{} was removed, moved or replaced while it was in use", path.display()))
}
