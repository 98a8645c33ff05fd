//! A device's second copies of what no node can give back: the commit log, the metadata, and the two small files.
//!
//! Unsaved writes live in those. Each copy lies beside its original, and is read only where that fails.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use instep_disk::Disk;

use crate::{
    Error, Result,
    folder::{FORMAT_PATH, read_numbers, write_numbers},
};

/// The first format that has spares.
const FIRST_VERSION: u64 = 5;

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

/// Durably deletes all spares, if an earlier program may have written to the store since they were made.
///
/// It ignores them, so they would then be of another history, and could pass for the later one. The sign is a sound format
/// file from before spares, as a backup leaves it that is unpacked over the folder.
pub fn drop_if_stale(disk: &dyn Disk) -> Result<()> {
    let is_earlier = |numbers: Vec<u64>| numbers.get(1).is_some_and(|version| *version < FIRST_VERSION);
    if !read_numbers(disk, FORMAT_PATH).ok().flatten().is_some_and(is_earlier) {
        return Ok(());
    }
    for dir in disk.list("store")?.iter().filter(|name| name.starts_with("index-")).map(|it| format!("store/{it}")) {
        for name in disk.list(&dir)?.iter().filter(|name| name.starts_with(PREFIX) || *name == "commits-length") {
            let path = format!("{dir}/{name}");
            if name == "spare-commits" { disk.remove_dir(&path) } else { disk.remove(&path) }?;
        }
        disk.sync_dir(&dir)?;
    }
    disk.remove(&spare_path(FORMAT_PATH))?;
    Ok(disk.sync_dir("store")?)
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

/// Whether a read of a small file has found neither copy sound.
pub fn is_lost<T>(read: &Result<Option<T>>) -> bool {
    matches!(read, Ok(None) | Err(Error::Damaged(_)))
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
