//! Noticing that the folder is a copy, so that a restore is not taken for a restart if the operator forgets the flag.
//!
//! Each start makes a new empty file, and the ledger notes when the file system says that it was born. `tar`, `cp` and
//! `rsync` cannot bring that time back, not even over the old folder, since the next start has removed that file there.
//! A snapshot of the file system does, and some file systems keep no such time, so this is only one sign among others.

use std::io;

use instep_disk::Disk;
use serde::{Deserialize, Serialize};

const PREFIX: &str = "started-";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Birthmark {
    file: String,
    born: u64,
}

impl Birthmark {
    /// Makes one that is durable, and whose name is new if `random` is.
    pub fn make(disk: &dyn Disk, random: u64) -> io::Result<Option<Self>> {
        if disk.born("")?.is_none() {
            return Ok(None);
        }
        let file = format!("{PREFIX}{random:016x}");
        disk.create(&file)?.sync()?;
        disk.sync_dir("")?;
        Ok(disk.born(&file)?.map(|born| Self { file, born }))
    }

    /// Whether this is still the very file that was made.
    pub fn is_on(&self, disk: &dyn Disk) -> bool {
        disk.born(&self.file).is_ok_and(|born| born == Some(self.born))
    }

    /// Removes those of earlier starts. Call it once the ledger has this one durably.
    pub fn remove_others(&self, disk: &dyn Disk) -> io::Result<()> {
        let is_other = |name: &String| name.starts_with(PREFIX) && *name != self.file;
        disk.list("")?.into_iter().filter(is_other).try_for_each(|name| disk.remove(&name))
    }
}
