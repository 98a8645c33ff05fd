//! A device's key, which is kept twice: without it, nobody can offer the folder's unsaved writes.
//!
//! Most damage to a key file leaves another valid key. So the spare also has the key's id, which shows whether it is sound.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use instep_disk::durable;
use instep_model::{DeviceId, SecretKey};
use instep_net::read_key;

use crate::{Error, Result, folder::file_error};

pub(crate) const KEY_FILE: &str = "device.key";
pub(crate) const SPARE_KEY_FILE: &str = "spare-device.key";

/// A folder's key, and the state of its two files.
pub(crate) struct StoredKey {
    pub(crate) key: SecretKey,
    dir: PathBuf,
    /// The file that does not have the key, if any.
    wanting: Option<&'static str>,
    /// Whether that is damage. A folder of 0.7.0 has no spare, and a new one may have been given another key.
    is_damaged: bool,
}

impl StoredKey {
    pub(crate) fn read(dir: &Path) -> Result<Self> {
        let (path, spare_text) = (dir.join(KEY_FILE), fs::read(dir.join(SPARE_KEY_FILE)));
        let has_spare = !spare_text.as_ref().is_err_and(is_absence);
        let (key, wanting, is_damaged) = match (read_key(&path), spare_text.ok().and_then(parse_spare)) {
            (Ok(key), Some(spare)) if key.id() == spare.id() => (key, None, false),
            // The store decides whether it takes another key.
            (Ok(key), Some(spare)) if !are_alike(&key, &spare) => (key, Some(SPARE_KEY_FILE), false),
            (_, Some(spare)) => (spare, Some(KEY_FILE), true),
            (Ok(key), None) => (key, Some(SPARE_KEY_FILE), has_spare),
            (Err(_), None) if fs::metadata(&path).is_err_and(|error| is_absence(&error)) => {
                return Err(Error::NotADevice(dir.into()));
            }
            (Err(error), None) => return Err(file_error(error)),
        };
        Ok(Self { key, dir: dir.into(), wanting, is_damaged })
    }

    /// The damage, in words.
    pub(crate) fn problem(&self) -> Option<String> {
        let damaged = self.wanting.filter(|_| self.is_damaged);
        damaged.map(|name| format!("{name} is damaged or missing; its other copy is enough to mend it"))
    }

    /// Writes the file that lacks the key. A full disk must still open, so the next opening tries again.
    pub(crate) fn mend(&self) {
        let Some(name) = self.wanting else { return };
        self.problem().inspect(|problem| tracing::warn!("{problem}"));
        write(&self.dir, name, &self.key).unwrap_or_else(|error| tracing::warn!(%error, "cannot write {name}"));
    }
}

/// Durably writes either file, for its owner alone.
pub(crate) fn write(dir: &Path, name: &str, key: &SecretKey) -> io::Result<()> {
    let check = if name == SPARE_KEY_FILE { format!("{}\n", key.id()) } else { String::new() };
    let path = dir.join(name);
    let mut draft = durable::draft_of_secret(&path)?;
    draft.write_all(format!("{}\n{check}", key.reveal()).as_bytes())?;
    durable::keep(draft, &path)
}

fn parse_spare(text: Vec<u8>) -> Option<SecretKey> {
    let (key, id) = std::str::from_utf8(&text).ok()?.split_once('\n')?;
    let id: DeviceId = id.trim().parse().ok()?;
    key.parse().ok().filter(|key: &SecretKey| key.id() == id)
}

/// Whether one is a damaged form of the other. Two keys that were made apart share hardly a byte.
fn are_alike(one: &SecretKey, other: &SecretKey) -> bool {
    2 * one.seed().iter().zip(other.seed()).filter(|(one, other)| one == other).count() > one.seed().len()
}

fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}
