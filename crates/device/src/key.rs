//! A device's key, which is kept twice: without it, nobody can offer the folder's unsaved writes.
//!
//! Most damage to a key file leaves another valid key. So the spare also has the key's id, which shows whether it is sound.
//!
//! An app may keep the key itself. The key file then has only a note with the id, and there is no spare.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use instep_disk::durable;
use instep_model::{DeviceId, SecretKey};
use instep_net::read_key;

use crate::{
    Error, Result,
    folder::{CLUSTER_FILE, file_error},
};

pub(crate) const KEY_FILE: &str = "device.key";
pub(crate) const SPARE_KEY_FILE: &str = "spare-device.key";
const NOTE: &str = "The app keeps the key of this device: ";

/// Who has the key of a folder that is being opened.
pub(crate) enum Custody {
    Folder(StoredKey),
    /// With the key, if the app has given it.
    App(Option<SecretKey>),
}

impl Custody {
    pub(crate) fn read(dir: &Path, given: Option<&SecretKey>) -> Result<Self> {
        let owner = match (noted_id(dir), given) {
            (None, None) => return StoredKey::read(dir).map(Self::Folder),
            (None, Some(_)) => match StoredKey::read(dir) {
                Err(Error::NotADevice(_)) if !dir.join(CLUSTER_FILE).exists() => {
                    return Err(Error::NotADevice(dir.into()));
                }
                // The note may be damaged. The store knows whose it is.
                stored => stored.ok().map(|stored| stored.key.id()),
            },
            (noted, _) => noted,
        };
        match owner.zip(given).filter(|(owner, given)| *owner != given.id()) {
            Some((owner, _)) => {
                Err(Error::Invalid(format!("that is not the key of the device {owner} in {}", dir.display())))
            }
            None => Ok(Self::App(given.cloned())),
        }
    }

    pub(crate) fn key(&self) -> Option<&SecretKey> {
        match self {
            Self::Folder(stored) => Some(&stored.key),
            Self::App(key) => key.as_ref(),
        }
    }

    pub(crate) fn problem(&self) -> Option<String> {
        if let Self::Folder(stored) = self { stored.problem() } else { None }
    }

    /// Writes a copy that the folder lacks, or takes out a key that the app keeps.
    pub(crate) fn mend(&self, dir: &Path) {
        match self {
            Self::Folder(stored) => stored.mend(),
            Self::App(Some(key)) if noted_id(dir).is_none() || dir.join(SPARE_KEY_FILE).exists() => {
                write_note(dir, key.id())
                    .unwrap_or_else(|error| tracing::warn!(%error, "the key is still in the folder"));
            }
            Self::App(_) => {}
        }
    }
}

fn noted_id(dir: &Path) -> Option<DeviceId> {
    fs::read_to_string(dir.join(KEY_FILE)).ok()?.strip_prefix(NOTE)?.trim().parse().ok()
}

/// Durably puts the note in place of both files.
pub(crate) fn write_note(dir: &Path, id: DeviceId) -> io::Result<()> {
    fs::remove_file(dir.join(SPARE_KEY_FILE)).or_else(|error| if is_absence(&error) { Ok(()) } else { Err(error) })?;
    let path = dir.join(KEY_FILE);
    let mut draft = durable::draft_of_secret(&path)?;
    writeln!(draft, "{NOTE}{id}")?;
    durable::keep(draft, &path)
}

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
