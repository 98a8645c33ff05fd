//! How the processes that use one device folder find each other.
//!
//! One process at a time is the *host*: it has the device open and serves its API. The rest are its clients. They
//! agree through file locks under `api/`, which the system releases when a process dies, so nothing goes stale.
//!
//! | file | locked by |
//! |---|---|
//! | `host.lock` | the host, from before it opens the device until it has closed it |
//! | `address` | the host, while it takes new writes. It holds the address, and counts only while it is locked. |
//! | `write.lock` | each client (shared) during a write; the host (alone) before it stops, so no write is cut off |
//! | `run.lock` | `device run`, to which any other host gives way |
//!
//! A process that must not write in the folder can be a client. With no host, it reads the device for itself alone.

use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io::{self, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use instep_api::Code;

use crate::{exit::failure, ownership::why_read_only};

/// A lock that lasts until it is dropped.
pub struct Lock(#[expect(dead_code, reason = "it is only held")] Option<File>);

/// A device's folder.
pub struct Folder {
    /// Where it is.
    pub path: PathBuf,
    /// The API's token.
    pub token: String,
    /// Why this process must not write in it, if it must not.
    pub read_only: Option<&'static str>,
    locks: PathBuf,
}

impl Folder {
    /// Checks that `path` is a device's folder.
    pub fn open(path: &Path) -> Result<Self> {
        let token = match fs::read_to_string(path.join("token")) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                let advice = "`instep device init DIR --cluster FILE` makes one";
                return Err(failure(Code::Invalid, format!("{} is not a device's folder; {advice}", path.display())));
            }
            token => token.with_context(|| format!("cannot read the token in {}", path.display()))?,
        };
        let locks = path.join("api");
        let read_only = why_read_only(path);
        if read_only.is_none() {
            fs::create_dir_all(&locks).with_context(|| format!("cannot make {}", locks.display()))?;
        }
        Ok(Self { path: path.into(), token: token.trim().into(), read_only, locks })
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

    /// Keeps the host, if it has an [`address`](Self::address) after this call, from stopping.
    pub fn try_begin_write(&self) -> Result<Option<Lock>> {
        self.try_lock("write.lock", File::try_lock_shared)
    }

    /// Whether any client is in the middle of a write.
    pub fn is_written_to(&self) -> Result<bool> {
        Ok(self.try_lock("write.lock", File::try_lock)?.is_none())
    }

    /// Tells clients the host's address, until the lock is dropped. The file is overwritten in place, at a fixed
    /// width, so that a device whose disk is full can still be read and narrowed.
    pub fn announce(&self, address: SocketAddr) -> Result<Lock> {
        let path = self.locks.join("address");
        let announce = || {
            let mut file = open_to_write(&path)?;
            file.write_all(format!("{:79}\n", address.to_string()).as_bytes())?;
            file.lock()?;
            io::Result::Ok(Lock(Some(file)))
        };
        announce().with_context(|| format!("cannot write {}", path.display()))
    }

    /// The address of the host, if there is one. The token never goes to an address that a dead host left behind.
    pub fn address(&self) -> Result<Option<SocketAddr>> {
        let file = match File::open(self.locks.join("address")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        match file.try_lock_shared() {
            Ok(()) => Ok(None),
            Err(TryLockError::WouldBlock) => Ok(Some(io::read_to_string(file)?.trim().parse()?)),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    fn try_lock(&self, name: &str, lock: fn(&File) -> Result<(), TryLockError>) -> Result<Option<Lock>> {
        let path = self.locks.join(name);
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
