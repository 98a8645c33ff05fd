//! A backup in an S3 bucket: `instep-backup`'s [`Storage`] on the `object_store` crate. Only the command depends on it.
//!
//! Nothing is staged on a local disk. `docs/internals/restoring.md` has the design.
//!
//! | module | job |
//! |---|---|
//! | `settings` | the address, the endpoint and the credentials |
//! | `client` | single requests, and what their failures mean |
//! | `lease` | keeping a second writer out |
//! | `upload` | writing an object of any length |
//! | `download` | reading parts of one, and reading ahead |
//! | `payloads`, `cache` | large payloads, and their parts that were read last |

mod cache;
mod client;
mod download;
mod lease;
mod payloads;
mod settings;
mod upload;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
    io::{self, ErrorKind},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use bytes::Bytes;
use client::{Client, Swapped, wait};
use download::Download;
use instep_backup::{BucketError, FileDraft, FileVersion, PayloadStore, Place, Storage, StoredFile};
use instep_disk::{Disk, folder_of};
use instep_node::WholeFiles;
use lease::Lease;
pub use settings::{Address, BadSetting};
use upload::Upload;

/// How many requests are made side by side. Each takes tens of milliseconds, however short it is.
const AT_ONCE: usize = 64;

/// Opens the backup at an address, with the settings in the `AWS_*` variables. It sends nothing yet.
pub fn open_to_write(address: &Address) -> Result<Place, BadSetting> {
    open(address, true)
}

/// The same for a command that changes nothing, and whose credential need only allow reading.
pub fn open_to_read(address: &Address) -> Result<Place, BadSetting> {
    open(address, false)
}

fn open(address: &Address, may_write: bool) -> Result<Place, BadSetting> {
    let client = Client::new(address, &settings::Settings::read(|name| std::env::var(name).ok())?)?;
    let lease = may_write.then(|| Lease::new(client.clone()));
    Ok(Place(Arc::new(Bucket { client, lease, held: Mutex::default() })))
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

struct Bucket {
    client: Client,
    /// A reader has none.
    lease: Option<Lease>,
    held: Mutex<BTreeMap<String, Bytes>>,
}

impl Bucket {
    fn lease(&self) -> io::Result<&Lease> {
        self.lease.as_ref().ok_or_else(|| ErrorKind::ReadOnlyFilesystem.into())
    }
}

impl WholeFiles for Bucket {
    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        Ok(wait(self.client.clone().list(folder.into()))?.into_keys().collect())
    }

    fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.read_version(path)?.0)
    }

    fn replace(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        self.lease()?;
        Ok(wait(self.client.clone().put(path.into(), bytes.to_vec().into()))?)
    }

    /// Reading a damaged copy of the journal removes its remains, which a reader leaves to the writer.
    fn remove(&self, path: &str) -> io::Result<()> {
        if self.lease.is_none() { Ok(()) } else { Ok(wait(self.client.clone().delete(vec![path.into()]))?) }
    }
}

impl Storage for Bucket {
    fn disk(&self) -> Option<&dyn Disk> {
        None
    }

    fn at_once(&self) -> usize {
        AT_ONCE
    }

    fn lock(&self) -> io::Result<Box<dyn Debug + Send + Sync>> {
        let holding = self.lease()?.take()?;
        wait(upload::abort_unfinished(self.client.clone()))?;
        Ok(Box::new(holding))
    }

    fn confirm_lock(&self) -> io::Result<()> {
        Ok(self.lease()?.confirm()?)
    }

    fn may_have_a_writer(&self) -> bool {
        true
    }

    fn open(&self, path: &str) -> io::Result<Box<dyn StoredFile>> {
        let held = locked(&self.held).get(path).cloned();
        let (client, path) = (self.client.clone(), path.into());
        Ok(Box::new(match held {
            Some(bytes) => Download::of(client, path, bytes),
            None => Download::open(client, path)?,
        }))
    }

    fn hold(&self, path: &str) -> io::Result<u64> {
        let Some(bytes) = self.read(path)? else { return Ok(0) };
        let len = bytes.len() as u64;
        locked(&self.held).insert(path.into(), bytes.into());
        Ok(len)
    }

    fn lengths(&self, paths: &[String]) -> io::Result<Vec<Option<u64>>> {
        let mut lengths = BTreeMap::new();
        for folder in BTreeSet::from_iter(paths.iter().map(|path| folder_of(path))) {
            let listed = wait(self.client.clone().list(folder.into()))?;
            lengths.extend(listed.into_iter().map(|(name, len)| (format!("{folder}/{name}"), len)));
        }
        Ok(paths.iter().map(|path| lengths.get(path).copied()).collect())
    }

    fn create(&self, path: &str) -> io::Result<Box<dyn FileDraft>> {
        self.lease()?;
        Ok(Box::new(Upload::begin(self.client.clone(), path.into())))
    }

    fn remove_all(&self, folder: &str, names: &[String]) -> io::Result<()> {
        self.lease()?;
        Ok(wait(self.client.clone().delete(names.iter().map(|name| format!("{folder}/{name}")).collect()))?)
    }

    fn read_version(&self, path: &str) -> io::Result<(Option<Vec<u8>>, FileVersion)> {
        let found = wait(self.client.clone().get(path.into(), None))?;
        Ok(found.map_or((None, None), |found| (Some(found.bytes.into()), found.version)))
    }

    fn swap(&self, path: &str, bytes: &[u8], version: &FileVersion) -> io::Result<FileVersion> {
        self.confirm_lock()?;
        match wait(self.client.clone().swap(path.into(), Bytes::copy_from_slice(bytes), version.clone()))? {
            Swapped::To(version) => Ok(version),
            // This writer has the lease, so that was a request of an earlier attempt which has come late.
            Swapped::Not(_) => Err(BucketError::Unreachable(format!("an earlier request has replaced {path}")).into()),
        }
    }

    fn payloads(&self) -> io::Result<Arc<dyn PayloadStore>> {
        Ok(Arc::new(payloads::Payloads::new(self.client.clone())))
    }
}
