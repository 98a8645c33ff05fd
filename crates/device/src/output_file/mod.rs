//! Writes the files in which content leaves a device, for the commands and the bindings alike.

#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod access;

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use instep_disk::durable;

pub use self::access::inherit_access;
use crate::{Error, Result};

/// As many as Linux follows.
const LINKS: usize = 40;
/// The mode of a file that only its owner may open.
pub const PRIVATE: u32 = 0o600;
/// The mode of a file that leaves that to the umask.
pub const ORDINARY: u32 = 0o666;

/// The place to which a user's path leads.
#[derive(Debug)]
pub struct OutputFile {
    path: PathBuf,
    folder: Option<PathBuf>,
}

impl OutputFile {
    /// Follows the links of `path`. It is [`Error::Invalid`] if they lead into the folder `device`, which has no link in it.
    pub fn at(path: &Path, device: &Path) -> Result<Self> {
        let Some(plain) = plain_file_behind(path) else { return Ok(Self { path: path.into(), folder: None }) };
        let folder = durable::parent_of(&plain).canonicalize().map_err(|error| cannot_write(path, error))?;
        if folder.starts_with(device) {
            return Err(Error::Invalid(format!("{} is in the device's own folder; write elsewhere", plain.display())));
        }
        Ok(Self { path: plain, folder: Some(folder) })
    }

    /// Where its draft goes, with no link in it. What is no plain file has no draft.
    pub fn draft_folder(&self) -> Option<&Path> {
        self.folder.as_deref()
    }

    /// Lets `fill` write it. A plain file appears, or replaces the old one, only once it is whole, and is durable on return.
    /// A new one has `mode`, less the umask.
    pub fn write<E: From<io::Error>>(
        &self,
        draft_name: Option<&str>,
        mode: u32,
        fill: impl FnOnce(&File) -> Result<(), E>,
    ) -> Result<(), E> {
        let cannot = |error| cannot_write(&self.path, error);
        let Some(folder) = &self.folder else {
            let file = File::create(&self.path).map_err(cannot)?;
            fill(&file)?;
            return if file.metadata()?.is_file() { Ok(file.sync_all().map_err(cannot)?) } else { Ok(()) };
        };
        let is_replacing = self.path.exists();
        let mut draft = tempfile::Builder::new();
        access::set_mode(&mut draft, if is_replacing { PRIVATE } else { mode });
        if let Some(name) = draft_name {
            draft.prefix(name).rand_bytes(0);
        }
        let draft = draft.tempfile_in(folder).map_err(cannot)?;
        fill(draft.as_file())?;
        if is_replacing && let Ok(old) = File::open(&self.path) {
            inherit_access(draft.as_file(), &old);
        }
        Ok(durable::keep(draft, &self.path).map_err(cannot)?)
    }
}

/// An error that names the file.
pub fn cannot_write(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display()))
}

/// The plain file, old or new, that `path` names or links to. A device or a pipe is none, and neither is a file that
/// another program has open for this one, such as `/dev/stdout`: replacing it would leave that program with the old one.
fn plain_file_behind(path: &Path) -> Option<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..=LINKS {
        let folder = durable::parent_of(&path);
        let Ok(target) = fs::read_link(&path) else {
            return fs::metadata(&path).ok().is_none_or(|old| old.is_file()).then_some(path);
        };
        if folder.canonicalize().is_ok_and(|folder| folder.starts_with("/proc") || folder == Path::new("/dev/fd")) {
            return None;
        }
        path = folder.join(target);
    }
    None
}
