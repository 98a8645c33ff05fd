//! Room that a node's large payloads leave to its small writes under a quota.
//!
//! Payloads leave a disk its headroom. But many quotas show only when a write fails, and payloads that each fit would
//! use one up to its last byte. So none is published unless a file of no meaning is there too, and that file is removed
//! when the log finds no room. On a disk that another program has filled, it leaves room to revoke and to delete.
//!
//! Whatever fills the disk may take that room too. So a second file goes only when a step that frees more has found none.

use std::{
    io,
    ops::Range,
    sync::{
        Mutex, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
};

use instep_disk::{Disk, File};
use instep_model::chunk_hash;

const PATH: &str = "payload-reserve";
const PACKING_PATH: &str = "packing-reserve";
/// A disk that says it has less to spare than this many reserves is near a limit that shows, so it is given none.
const LEAST_SPARE_FACTOR: u64 = 4;
/// Its bytes repeat only after this many, or a file system that compresses would count next to nothing.
const BLOCK_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub(crate) struct Reserve {
    path: &'static str,
    bytes: u64,
    /// What the disk must have to spare for it to be made.
    least_spare_bytes: u64,
    is_there: AtomicBool,
    /// Held by the job that is writing it. It has the last length that has not fitted, which is not tried again.
    making: Mutex<u64>,
}

#[derive(Debug)]
pub(crate) struct Reserves {
    /// The usual length of both together.
    pub bytes: u64,
    pub first: Reserve,
    packing: Reserve,
}

impl Reserves {
    pub fn of(bytes: u64) -> Self {
        let half =
            |path, least_spare_bytes| Reserve { path, bytes: bytes / 2, least_spare_bytes, ..Reserve::default() };
        let least = LEAST_SPARE_FACTOR * bytes;
        Self { bytes, first: half(PATH, least), packing: half(PACKING_PATH, least - bytes / 2) }
    }

    /// See [`Reserve::ensure`].
    pub fn ensure(&self, disk: &dyn Disk) -> io::Result<()> {
        self.first.ensure(disk).and_then(|()| self.packing.ensure(disk))
    }

    /// See [`Reserve::release`].
    pub fn release(&self, disk: &dyn Disk) {
        self.first.release(disk);
        self.packing.release(disk);
    }
}

impl Reserve {
    /// Whether the disk has so much room by its own word that only a quota can make a write fail.
    pub fn is_of_use(&self, disk: &dyn Disk) -> bool {
        self.bytes > 0 && disk.room().spare_bytes() >= self.least_spare_bytes
    }

    /// Makes the file unless it is there, which is slow. A failure leaves none of it.
    pub fn ensure(&self, disk: &dyn Disk) -> io::Result<()> {
        let _alone = self.making.lock().unwrap_or_else(PoisonError::into_inner);
        if self.is_there.load(Ordering::SeqCst) || !self.is_of_use(disk) {
            return Ok(());
        }
        // A release that comes meanwhile takes this back.
        self.is_there.store(true, Ordering::SeqCst);
        if disk.open(self.path).and_then(|file| file.len()).is_ok_and(|len| len >= self.bytes) {
            return Ok(());
        }
        disk.create(self.path).and_then(|file| Self::fill(&*file, 0..self.bytes)).inspect_err(|_| self.remove(disk))
    }

    /// Makes the file longer than usual, by the whole blocks in `extra_bytes`, if that takes at most half of the spare room.
    pub fn extend(&self, disk: &dyn Disk, extra_bytes: u64) -> io::Result<()> {
        let mut too_long = self.making.lock().unwrap_or_else(PoisonError::into_inner);
        let wanted = self.bytes + extra_bytes - extra_bytes % BLOCK_BYTES as u64;
        if wanted == self.bytes || wanted == *too_long {
            return Ok(());
        }
        let file = disk.open(self.path)?;
        let len = file.len()?;
        if len >= wanted || wanted - len > disk.room().spare_bytes() / 2 {
            return Ok(());
        }
        Self::fill(&*file, len..wanted).inspect_err(|_| {
            *too_long = wanted;
            _ = file.truncate(len);
        })
    }

    fn fill(file: &dyn File, range: Range<u64>) -> io::Result<()> {
        let noise = (0u32..).flat_map(|number| chunk_hash(&number.to_le_bytes()));
        let block = Vec::from_iter(noise.take(BLOCK_BYTES.min((range.end - range.start) as usize)));
        range.step_by(block.len()).try_for_each(|offset| file.write_at(offset, &block))?;
        file.sync()
    }

    /// Gives its room to a write that has failed, if a quota may be why.
    pub fn release(&self, disk: &dyn Disk) {
        if self.bytes > 0 && disk.room().spare_bytes() > 0 {
            self.remove(disk);
        }
    }

    /// Removes the file, and returns its length.
    pub fn give_up(&self, disk: &dyn Disk) -> u64 {
        let Ok(bytes) = disk.open(self.path).and_then(|file| file.len()) else { return 0 };
        self.remove(disk);
        bytes
    }

    fn remove(&self, disk: &dyn Disk) {
        // If this fails, the next failed write brings another try.
        _ = disk.remove(self.path);
        self.is_there.store(false, Ordering::SeqCst);
    }
}

impl crate::Files {
    /// Makes the second reserve at least `bytes` long, and `more_bytes` on top, if it is there and that leaves enough room.
    /// It is slow.
    pub fn extend_packing_reserve(&self, bytes: u64, more_bytes: u64) {
        let (reserve, disk) = (&self.reserves.packing, &*self.disk);
        let extra_bytes = bytes.saturating_sub(reserve.bytes).next_multiple_of(BLOCK_BYTES as u64) + more_bytes;
        // Nothing depends on it.
        _ = reserve.extend(disk, extra_bytes);
    }

    /// Returns how much that frees.
    pub fn give_up_packing_reserve(&self) -> u64 {
        self.reserves.packing.give_up(&*self.disk)
    }
}
