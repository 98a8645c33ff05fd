//! A device's second copies of what no node can give back: the commit log, the metadata, and the two small files.
//!
//! Unsaved writes live in those. Each copy lies beside its original, and is read only where that fails.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use instep_disk::Disk;

use crate::{
    Result,
    folder::{read_numbers, write_numbers},
};

/// What a spare's name has before that of its original.
pub const PREFIX: &str = "spare-";

/// A copy of up to this length is made whenever the disk takes it.
const SMALL_BYTES: u64 = 64 << 10;
/// A longer one has to leave this much free.
const LEFT_FREE_BYTES: u64 = 2 << 20;

/// Whether a second copy of so many bytes may be written. The last of a disk's room is for new writes, and for the steps
/// that free more.
pub fn has_room(disk: &dyn Disk, bytes: u64) -> bool {
    bytes <= SMALL_BYTES || disk.room().free_bytes >= bytes + LEFT_FREE_BYTES
}

/// The path of the spare of a file, or of a folder.
pub fn spare_path(path: &str) -> String {
    let (folder, name) = path.rsplit_once('/').unwrap_or_default();
    format!("{folder}/{PREFIX}{name}")
}

/// Counts the damage that spares have made good, for `verify` to report.
#[derive(Debug, Clone, Default)]
pub struct Mends(Arc<AtomicU64>);

impl Mends {
    pub fn note(&self, path: &str) {
        tracing::warn!(path, "stored data is damaged, and is mended from its second copy");
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    pub fn count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// What a small file and its spare say.
pub struct Twins {
    pub numbers: Vec<u64>,
    /// Whether the spare stands in. A crash alone never brings that about, since the spare is written second.
    is_from_spare: bool,
    are_alike: bool,
}

impl Twins {
    /// Takes the later of the two. The first two numbers of such a file only grow.
    pub fn read(disk: &dyn Disk, path: &str) -> Result<Option<Self>> {
        let (main, spare) = (read_numbers(disk, path), read_numbers(disk, &spare_path(path)).ok().flatten());
        Ok(match (main, spare) {
            (Ok(Some(numbers)), spare) if spare.as_ref().is_none_or(|spare| spare.get(..2) <= numbers.get(..2)) => {
                Some(Self { is_from_spare: false, are_alike: spare.as_ref() == Some(&numbers), numbers })
            }
            (_, Some(numbers)) => Some(Self { numbers, is_from_spare: true, are_alike: false }),
            (main, None) => main.map(|_| None)?,
        })
    }

    /// Writes again whichever copy was lacking. A full disk must still open, so the next opening tries again.
    pub fn mend(&self, disk: &dyn Disk, path: &str, mends: &Mends) {
        if self.is_from_spare {
            mends.note(path);
            write_numbers(disk, path, &self.numbers).ok();
        } else if !self.are_alike {
            write_numbers(disk, &spare_path(path), &self.numbers).ok();
        }
    }
}
