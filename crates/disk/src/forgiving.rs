//! A disk whose unreadable sectors read as zeros, for a program that checks all it reads and can get it again.

use std::{
    io,
    sync::{Arc, PoisonError, RwLock},
};

use crate::{Disk, File, Lock, Room, sys::BAD_SECTOR_CODES};

/// What one bad sector takes with it: a page of the system's cache.
pub const PAGE_BYTES: u64 = 4096;

/// Turns `EIO` from a read into damage, which the reader's checksums then find. Other errors pass.
#[derive(Debug)]
pub struct ForgivingDisk(Arc<dyn Disk>);

/// Writing a bad sector whole touches other bytes than the caller's, so it takes the lock from all other writers.
#[derive(Debug)]
struct ForgivingFile(Arc<dyn File>, RwLock<()>);

impl ForgivingDisk {
    /// Wraps `disk`.
    pub fn shared(disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Self(disk))
    }
}

impl Disk for ForgivingDisk {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(ForgivingFile(self.0.open(path)?, RwLock::default())))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(ForgivingFile(self.0.create(path)?, RwLock::default())))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.0.remove(path)
    }

    fn remove_dir(&self, dir: &str) -> io::Result<()> {
        self.0.remove_dir(dir)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.0.list(dir)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.0.sync_dir(dir)
    }

    fn lock(&self) -> io::Result<Lock> {
        self.0.lock()
    }

    fn born(&self, path: &str) -> io::Result<Option<u64>> {
        self.0.born(path)
    }

    fn is_backdated(&self, path: &str) -> io::Result<bool> {
        self.0.is_backdated(path)
    }

    fn wait_until_writable(&self) -> io::Result<()> {
        self.0.wait_until_writable()
    }

    fn sync_all(&self) -> io::Result<()> {
        self.0.sync_all()
    }

    fn keep_in_place(&self, path: &str) -> io::Result<()> {
        self.0.keep_in_place(path)
    }

    fn room(&self) -> Room {
        self.0.room()
    }
}

/// Whether the medium has failed a read.
pub fn is_bad_sector<T>(outcome: &io::Result<T>) -> bool {
    outcome.as_ref().is_err_and(|error| error.raw_os_error().is_some_and(|code| BAD_SECTOR_CODES.contains(&code)))
}

/// The error that the system gives for a bad sector.
pub(crate) fn bad_sector() -> io::Error {
    io::Error::from_raw_os_error(BAD_SECTOR_CODES[0])
}

impl ForgivingFile {
    fn beside_other_writers(&self, write: impl FnOnce(&dyn File) -> io::Result<()>) -> io::Result<()> {
        let _shared = self.1.read().unwrap_or_else(PoisonError::into_inner);
        write(&*self.0)
    }
}

impl File for ForgivingFile {
    fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let whole = self.0.read_at(offset, buffer);
        if !is_bad_sector(&whole) {
            return whole;
        }
        while !buffer.is_empty() {
            let (page, rest) = buffer.split_at_mut(buffer.len().min((PAGE_BYTES - offset % PAGE_BYTES) as usize));
            match self.0.read_at(offset, page) {
                outcome if is_bad_sector(&outcome) => page.fill(0),
                outcome => outcome?,
            }
            offset += page.len() as u64;
            buffer = rest;
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let outcome = self.beside_other_writers(|file| file.write_at(offset, bytes));
        if !is_bad_sector(&outcome) {
            return outcome;
        }
        let _alone = self.1.write().unwrap_or_else(PoisonError::into_inner);
        // The system reads a page before it changes a part of it, so a bad sector can only be written whole.
        let (len, end) = (self.0.len()?, offset + bytes.len() as u64);
        let start = offset - offset % PAGE_BYTES;
        let mut pages = vec![0; (end.next_multiple_of(PAGE_BYTES) - start) as usize];
        let stored = len.saturating_sub(start).min(pages.len() as u64) as usize;
        if !is_bad_sector(&self.0.read_at(start, &mut pages[..stored])) {
            return outcome;
        }
        self.read_at(start, &mut pages[..stored])?;
        pages[(offset - start) as usize..][..bytes.len()].copy_from_slice(bytes);
        self.0.write_at(start, &pages)?;
        if len.max(end) < start + pages.len() as u64 { self.0.truncate(len.max(end)) } else { Ok(()) }
    }

    fn len(&self) -> io::Result<u64> {
        self.0.len()
    }

    fn taken_bytes(&self) -> io::Result<u64> {
        self.0.taken_bytes()
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        let outcome = self.beside_other_writers(|file| file.truncate(len));
        if !is_bad_sector(&outcome) || len.is_multiple_of(PAGE_BYTES) {
            return outcome;
        }
        // Cutting a page changes a part of it.
        self.write_at(len, &[0]).and_then(|()| self.beside_other_writers(|file| file.truncate(len)))
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}
