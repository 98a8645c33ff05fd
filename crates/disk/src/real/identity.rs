//! Telling whether a path still leads to a file. The system goes on writing and fsyncing one that has lost its name.

use std::{
    fs,
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::Path,
    time::SystemTime,
};

use rustix::fs::{AtFlags, statat};

/// A file's device and inode. No other file can have them while it is open.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Identity(u64, u64);

impl Identity {
    pub fn of(file: &fs::File) -> io::Result<Self> {
        file.metadata().map(|metadata| Self(metadata.dev(), metadata.ino()))
    }

    /// Whether `name` in `folder` is another file than this, wherever the folder has been moved.
    #[allow(clippy::unnecessary_cast, reason = "the fields' types differ between systems")]
    pub fn is_replaced_in(self, folder: &fs::File, name: &str) -> bool {
        statat(folder, name, AtFlags::empty()).is_ok_and(|it| self != Self(it.st_dev as u64, it.st_ino as u64))
    }

    pub fn confirm_at(self, path: &Path) -> io::Result<()> {
        match fs::metadata(path) {
            Ok(metadata) if self == Self(metadata.dev(), metadata.ino()) => Ok(()),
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
