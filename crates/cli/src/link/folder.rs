//! How the processes that use one device folder find each other.
//!
//! One process at a time is the *host*: it has the device open and serves its API. The rest are its clients. They
//! agree through file locks under `api/`, which the system releases when a process dies, so nothing goes stale.
//!
//! | file | locked by |
//! |---|---|
//! | `host.lock` | the host, from before it opens the device until it has closed it |
//! | `address` | the host, while it serves. It holds the [`Address`], and counts only while it is locked. |
//! | `write.lock` | each reader (shared) while it has the device open. The next host waits for them |
//! | `run.lock` | `device run`, to which any other host gives way |
//! | `select.lock`, `import.lock` | a command whose [`Turn`] it is |
//!
//! A process that must not write in the folder can be a client. With no host, it reads the device for itself alone.
//!
//! Whoever can read a file can lock it, and so pose as the host. So `api/` is open only to those who can read the token.

mod announcement;

use std::{
    fs::{self, File, OpenOptions, Permissions, TryLockError},
    io,
    net::SocketAddr,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail};
use instep_api::{Code, VERSION};
use instep_disk::usable_name;

pub use self::announcement::Announcement;
use self::announcement::Own;
use super::RESTART;
use crate::{exit::failure, ownership::why_read_only};

/// A lock that lasts until it is dropped.
pub struct Lock(#[expect(dead_code, reason = "it is only held")] Option<File>);

/// Where a host is, and how to be let in.
#[derive(Clone, PartialEq)]
pub struct Address {
    pub socket: SocketAddr,
    /// What commands send in place of the token. A host can die at any moment, and anybody can then listen at its
    /// address, so this is good for that host alone.
    pub pass: String,
}

/// What one command at a time does, since it acts on what it has read.
#[derive(Clone, Copy)]
pub enum Turn {
    /// Changing a selection.
    Select,
    /// Importing a folder.
    Import,
}

impl Turn {
    fn file(self) -> &'static str {
        match self {
            Self::Select => "select.lock",
            Self::Import => "import.lock",
        }
    }
}

/// A device's folder.
pub struct Folder {
    /// Where it is.
    pub path: PathBuf,
    /// The API's token.
    pub token: String,
    /// Why this process must not write in it, if it must not.
    pub read_only: Option<&'static str>,
    locks: PathBuf,
    own: Own,
}

impl Folder {
    /// Checks that `path` is a device's folder.
    pub fn open(path: &Path) -> Result<Self> {
        let lost = || anyhow!("{} has lost its token; `instep verify --repair` makes a new one", path.display());
        let token = match fs::read_to_string(path.join("token")) {
            Ok(token) if token.trim().is_empty() => return Err(lost()),
            Err(error) if error.kind() == io::ErrorKind::InvalidData => return Err(lost()),
            Err(error)
                if error.kind() == io::ErrorKind::NotFound
                    && path.join("device.key").exists()
                    && path.join("cluster.toml").exists() =>
            {
                return Err(lost());
            }
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                let advice = "`instep device init DIR --cluster FILE` makes one";
                return Err(failure(Code::Invalid, format!("{} is not a device's folder; {advice}", path.display())));
            }
            token => token.with_context(|| format!("cannot read {}", path.join("token").display()))?,
        };
        let locks = path.join("api");
        let read_only = why_read_only(path);
        if read_only.is_none() {
            fs::create_dir_all(&locks).with_context(|| format!("cannot make {}", locks.display()))?;
            // Where this fails, as on a file system without modes, the token is no better kept.
            drop(keep_like(&locks, &path.join("token")));
            // A client that must not write in the folder cannot make these, and takes turns too.
            for turn in &[Turn::Select, Turn::Import] {
                drop(open_to_write(&locks.join(usable_name(&locks, turn.file()))));
            }
        }
        Ok(Self { path: path.into(), token: token.trim().into(), read_only, locks, own: Own::default() })
    }

    /// Fails unless this process may write in the folder.
    pub fn ensure_writable(&self) -> Result<()> {
        self.read_only.map_or(Ok(()), |why| Err(failure(Code::Invalid, format!("{} {why}", self.path.display()))))
    }

    /// Becomes the host, unless another process is.
    pub fn try_host(&self) -> Result<Option<Lock>> {
        self.try_lock("host.lock", File::try_lock)
    }

    /// Becomes the folder's `device run`, unless another process is, or is just asking whether one is.
    pub fn try_run(&self) -> Result<Option<Lock>> {
        self.try_lock("run.lock", File::try_lock)
    }

    /// Whether a process is the host, or is about to be or has just been.
    pub fn has_host(&self) -> Result<bool> {
        Ok(self.try_lock("host.lock", File::try_lock_shared)?.is_none())
    }

    /// Whether `device run` is up, or starting.
    pub fn is_run(&self) -> Result<bool> {
        Ok(self.try_lock("run.lock", File::try_lock_shared)?.is_none())
    }

    /// Has the next host wait for the device.
    pub fn try_begin_reading(&self) -> Result<Option<Lock>> {
        self.try_lock("write.lock", File::try_lock_shared)
    }

    /// Whether a process that is no host may have the device open.
    pub fn has_reader(&self) -> Result<bool> {
        Ok(self.try_lock("write.lock", File::try_lock)?.is_none())
    }

    /// Takes a turn, unless another command has it.
    pub fn try_turn(&self, turn: Turn) -> Result<Option<Lock>> {
        let is_full =
            |error: &io::Error| matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        match (turn, self.try_lock(turn.file(), File::try_lock)) {
            // Narrowing is the way out of a full disk.
            (Turn::Select, Err(error)) if error.downcast_ref().is_some_and(is_full) => Ok(Some(Lock(None))),
            (_, lock) => lock,
        }
    }

    /// The pass of the host that has chosen `salt`.
    pub fn pass(&self, salt: &str) -> String {
        blake3::Hasher::new_derive_key("instep command pass 1")
            .update(salt.as_bytes())
            .update(self.token.as_bytes())
            .finalize()
            .to_string()
    }

    /// Tells clients the host's address.
    pub fn announce(&self, socket: SocketAddr, salt: &str) -> Result<Announcement> {
        Announcement::new(&self.path, socket, salt, &self.own)
            .with_context(|| format!("cannot open {}", self.path.display()))
    }

    /// The address of the host, if there is one.
    pub fn address(&self) -> Result<Option<Address>> {
        let text = announcement::read(&self.path, &self.own)
            .with_context(|| format!("cannot read {}", self.path.join(announcement::NAME).display()))?;
        let Some(text) = text else { return Ok(None) };
        let [socket, salt] = Vec::from_iter(text.split_whitespace())[..] else {
            bail!("this is instep {VERSION}, but the device is served by an older one: {RESTART}");
        };
        Ok(Some(Address { socket: socket.parse()?, pass: self.pass(salt) }))
    }

    fn try_lock(&self, name: &str, lock: fn(&File) -> Result<(), TryLockError>) -> Result<Option<Lock>> {
        let path = self.locks.join(usable_name(&self.locks, name));
        let attempt = || {
            let file = match self.read_only.map_or_else(|| open_to_write(&path), |_| File::open(&path)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound && self.read_only.is_some() => {
                    return Ok(Some(Lock(None)));
                }
                file => file?,
            };
            match lock(&file) {
                Ok(()) => Ok(Some(Lock(Some(file)))),
                Err(TryLockError::WouldBlock) => Ok(None),
                Err(TryLockError::Error(error)) => Err(error),
            }
        };
        attempt().with_context(|| format!("cannot lock {}", path.display()))
    }
}

fn open_to_write(path: &Path) -> io::Result<File> {
    OpenOptions::new().create(true).truncate(false).write(true).open(path)
}

/// Opens `folder` to those who can read `secret`, and to nobody else.
fn keep_like(folder: &Path, secret: &Path) -> io::Result<()> {
    let readers = fs::metadata(secret)?.mode() & 0o044;
    let mode = 0o700 | readers | readers >> 2;
    if fs::metadata(folder)?.mode() & 0o777 != mode {
        fs::set_permissions(folder, Permissions::from_mode(mode))?;
    }
    Ok(())
}
