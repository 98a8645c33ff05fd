//! Deletions whose outcome is not known yet. Each has a file from before it is sent, which no restore repeats.

use std::{
    fs::{File, TryLockError},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use instep_disk::durable;

use super::{
    Entry,
    files::{FOLDER, names_in, read_file, remove_file},
};

const NAME_START: &str = "pending-";

/// A deletion that may have been sent. Its file is locked for as long as this lasts.
#[derive(Debug)]
pub struct Pending {
    /// What it would be in the journal.
    pub entry: Entry,
    path: PathBuf,
    _lock: File,
}

impl Pending {
    /// Notes a deletion in a cluster's `folder`, durably, under a `random` name.
    pub fn begin(folder: &Path, entry: Entry, random: u64) -> io::Result<Self> {
        durable::make_subfolder(&folder.join(FOLDER))?;
        let path = folder.join(FOLDER).join(format!("{NAME_START}{random:016x}.json"));
        let mut draft = durable::draft_of(&path)?;
        draft.write_all(&serde_json::to_vec(&entry)?)?;
        let lock = draft.as_file().try_clone()?;
        // Without locks, a running command passes for an interrupted one. It still makes its entry when it ends.
        _ = lock.try_lock();
        durable::keep_new(draft, &path)?;
        Ok(Self { entry, path, _lock: lock })
    }

    /// Those whose commands have ended without learning the outcome.
    pub fn interrupted(folder: &Path) -> io::Result<Vec<Self>> {
        let mut found = Vec::new();
        for name in names_in(&folder.join(FOLDER))?.iter().filter(|name| name.starts_with(NAME_START)) {
            let path = folder.join(FOLDER).join(name);
            let lock = match File::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                file => file?,
            };
            let is_running = matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock));
            if !is_running && let Some(entry) = read_file(&path)?.pop() {
                found.push(Self { entry, path, _lock: lock });
            }
        }
        Ok(found)
    }

    /// Call it once the journal has what has come of the deletion, and nothing more can.
    pub fn end(self) -> io::Result<()> {
        remove_file(&self.path)
    }
}
