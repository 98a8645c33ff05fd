//! The disk as the rest of instep sees it. Depends on no other instep crate.
//!
//! A [`Disk`] is one data directory. Paths are relative to it, with `/` between folders; `""` is the directory itself.
//! Code written against it may assume only this much of a power loss:
//!
//! - A file's bytes and length are durable once [`File::sync`] has succeeded. Later writes may be lost, kept or torn, in
//!   any order, but never harm bytes outside the range written.
//! - A name (created, renamed or removed) is durable once [`Disk::sync_dir`] has succeeded on its folder.
//! - A rename within a folder is atomic.
//! - After a failed sync the writes before it may be lost, even if a later sync succeeds.
//!
//! A full disk is [`io::ErrorKind::StorageFull`]. A sync fails with [`GONE`] if somebody else has taken the file's name,
//! and so does every call by path but [`Disk::open_to_read`], once a locked directory is no longer where it was.

#[cfg(target_family = "wasm")]
mod browser;
#[cfg(not(target_family = "wasm"))]
pub mod durable;
mod forgiving;
#[cfg(not(target_family = "wasm"))]
mod impatient;
mod job;
#[cfg(not(target_family = "wasm"))]
mod lock;
#[cfg(not(target_family = "wasm"))]
mod real;
mod room;
#[cfg(not(target_family = "wasm"))]
mod shadow;
mod simulated;
mod subfolder;
mod sys;
mod volume;

/// Files by their paths, for code that runs in a browser too.
#[cfg(not(target_family = "wasm"))]
pub use std::fs;
use std::{fmt::Debug, io, sync::Arc};

#[cfg(target_family = "wasm")]
pub use browser::{durable, fs, has_failed_checks, is_damaged_file, mount, mounted};
pub use forgiving::{ForgivingDisk, PAGE_BYTES, is_bad_sector};
#[cfg(not(target_family = "wasm"))]
pub use impatient::ImpatientDisk;
pub use job::{Job, Ticket};
#[cfg(not(target_family = "wasm"))]
pub use lock::{FILE as LOCK_FILE, close_inherited_locks, usable_name};
#[cfg(not(target_family = "wasm"))]
pub use real::{
    RealDisk,
    errors::{has_failed_checks, is_damaged_file},
};
pub use room::Room;
#[cfg(not(target_family = "wasm"))]
pub use shadow::ShadowDisk;
pub use simulated::{Misread, SimDisk};
pub use subfolder::Subfolder;
pub use volume::Volume;

/// Whether there is a file or folder at this path.
pub fn exists(path: &std::path::Path) -> bool {
    fs::metadata(path).is_ok()
}

/// The kind of error for a file or folder that was removed, moved or replaced while it was in use.
pub const GONE: io::ErrorKind = io::ErrorKind::StaleNetworkFileHandle;

/// Ends the name of a file that stands in for one which the file system can neither open nor remove.
pub const SECOND_NAME_SUFFIX: &str = ".again";

/// One data directory.
pub trait Disk: Debug + Send + Sync {
    /// Opens an existing file for reading and writing. A missing file is [`io::ErrorKind::NotFound`].
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>>;

    /// [`Disk::open`] only to read, which still works once a locked directory has been moved.
    fn open_to_read(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.open(path)
    }

    /// Creates an empty file, or empties an existing one. Missing folders are made.
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>>;

    /// Renames a file, replacing `to`. Missing folders are made. Open handles stay valid.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file. Removing a missing file succeeds. Open handles stay valid.
    fn remove(&self, path: &str) -> io::Result<()>;

    /// Removes a folder and all in it; a crash may leave any part. Removing a missing folder succeeds.
    fn remove_dir(&self, dir: &str) -> io::Result<()>;

    /// The sorted names of the files and folders directly in `dir`. A missing folder is empty.
    fn list(&self, dir: &str) -> io::Result<Vec<String>>;

    /// Makes the names in `dir` durable, and the folders that lead to it.
    fn sync_dir(&self, dir: &str) -> io::Result<()>;

    /// Takes the directory's exclusive lock, or fails with [`io::ErrorKind::WouldBlock`] if it is taken.
    fn lock(&self) -> io::Result<Lock>;

    /// The room that is left. A quota may not show, so a write can still find the disk full.
    fn room(&self) -> Room;

    /// When a file or folder was made, in hundredths of a second, if the file system keeps that. A copy is born anew.
    fn born(&self, _path: &str) -> io::Result<Option<u64>> {
        Ok(None)
    }

    /// Whether a file was last written before it was made, as a copy says that has kept its original's time.
    fn is_backdated(&self, _path: &str) -> io::Result<bool> {
        Ok(false)
    }

    /// Makes the whole directory durable, with whatever another program has put there. Call it at each opening, before
    /// anything is confirmed.
    fn sync_all(&self) -> io::Result<()> {
        Ok(())
    }

    /// Waits while the file system holds up all writes, as a frozen one does. It writes nothing.
    fn wait_until_writable(&self) -> io::Result<()> {
        Ok(())
    }

    /// Has a small file overwritten where it lies, so that a full disk still takes that. It may make the file, empty, or replace
    /// it with a copy, so call it before the file is opened.
    fn keep_in_place(&self, _path: &str) -> io::Result<()> {
        Ok(())
    }

    /// Opens a file, creating it empty if it is missing.
    fn open_or_create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        match self.open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.create(path),
            other => other,
        }
    }

    /// Reads a whole small file, or `None` if it is missing.
    fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        let mut bytes = vec![0; file.len()? as usize];
        file.read_at(0, &mut bytes)?;
        Ok(Some(bytes))
    }

    /// Replaces a whole small file, atomically and durably, by way of `<path>.new`.
    fn replace(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = format!("{path}.new");
        let file = self.create(&draft)?;
        file.write_at(0, bytes)?;
        file.sync()?;
        self.rename(&draft, path)?;
        self.sync_dir(folder_of(path))
    }
}

/// An open file. All access is positional, so one handle serves many threads.
pub trait File: Debug + Send + Sync {
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes` at `offset`; a gap before it reads as zeros. A failed write may leave a part.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// The length in bytes.
    fn len(&self) -> io::Result<u64>;

    /// How much of the disk it takes. A gap takes none, on most file systems.
    fn taken_bytes(&self) -> io::Result<u64> {
        self.len()
    }

    /// Whether the length is zero.
    fn is_empty(&self) -> io::Result<bool> {
        Ok(self.len()? == 0)
    }

    /// Sets the length, cutting the file or extending it with zeros.
    fn truncate(&self, len: u64) -> io::Result<()>;

    /// Makes the bytes and the length durable.
    fn sync(&self) -> io::Result<()>;
}

/// The exclusive lock on a [`Disk`], released on drop or when the process dies.
#[derive(Debug)]
pub struct Lock {
    _guard: Box<dyn Debug + Send + Sync>,
}

/// The folder that holds `path`: `""` for a top-level name.
pub fn folder_of(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(folder, _)| folder)
}
