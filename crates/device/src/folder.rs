//! A device's folder: its key, its copy of the cluster file and the token of its HTTP API, beside the replica's files.

use std::{
    fs, io,
    path::Path,
    sync::{Arc, Mutex},
};

use instep_disk::{Disk, LOCK_FILE, RealDisk, ShadowDisk, durable};
use instep_model::{ClusterMap, DeviceId, SecretKey};
use instep_net::{FileError, NetworkSettings, read_cluster, write_cluster, write_key, write_network, write_token};

use crate::{
    Error, Result,
    driver::locked,
    key::{self, Custody, KEY_FILE, SPARE_KEY_FILE},
};

pub(crate) const CLUSTER_FILE: &str = "cluster.toml";
/// Only a device that needs [`NetworkSettings`] has it.
pub(crate) const NETWORK_FILE: &str = "network.toml";
const TOKEN_FILE: &str = "token";
/// What a new folder gets beside its cluster file.
const OWN_FILES: [&str; 4] = [KEY_FILE, SPARE_KEY_FILE, TOKEN_FILE, NETWORK_FILE];
/// The cluster file's name until all else is there. It is written first, so it marks the files of a call that was killed.
const UNFINISHED_FILE: &str = "unfinished-cluster.toml";

/// The key of a new folder.
#[derive(Clone, Copy)]
pub(crate) enum NewKey<'a> {
    Stored(&'a SecretKey),
    OfApp(DeviceId),
}

/// Fills a new, empty or unfinished folder, or leaves nothing.
pub(crate) fn create(dir: &Path, cluster: &ClusterMap, key: NewKey<'_>, network: &NetworkSettings) -> Result<()> {
    let absent = |folder: &&Path| !folder.as_os_str().is_empty() && !folder.exists();
    let folders: Vec<_> = dir.ancestors().take_while(absent).collect();
    take_and_fill(dir, cluster, key, network)
        .inspect_err(|_| folders.iter().for_each(|folder| drop(fs::remove_dir(folder))))
}

fn take_and_fill(dir: &Path, cluster: &ClusterMap, key: NewKey<'_>, network: &NetworkSettings) -> Result<()> {
    let disk = RealDisk::open(dir).map_err(cannot_make(dir))?;
    // Looked at twice, so that a folder which is somebody else's gets no lock file.
    ensure_unused(dir)?;
    let _lock = disk.lock().map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => Error::Exists(dir.into()),
        _ => cannot_make(dir)(error).into(),
    })?;
    ensure_unused(dir)?;
    fill(&disk, cluster, key, network).inspect_err(|_| {
        let _ = disk.rename(CLUSTER_FILE, UNFINISHED_FILE);
        let _ = OWN_FILES.iter().chain(&[UNFINISHED_FILE, LOCK_FILE]).try_for_each(|name| disk.remove(name));
    })
}

fn ensure_unused(dir: &Path) -> Result<()> {
    let is_unfinished = is_unfinished(dir);
    for entry in fs::read_dir(dir).map_err(cannot_make(dir))? {
        let name = entry.map_err(cannot_make(dir))?.file_name().to_string_lossy().into_owned();
        // A freshly mounted volume, or a folder that a file manager has looked at, counts as empty.
        let is_clutter = name.starts_with('.') || name == "lost+found";
        let is_leftover = is_unfinished && (name == UNFINISHED_FILE || OWN_FILES.contains(&&*name));
        if !is_clutter && !is_leftover {
            return Err(Error::Exists(dir.into()));
        }
    }
    Ok(())
}

fn fill(disk: &RealDisk, cluster: &ClusterMap, key: NewKey<'_>, network: &NetworkSettings) -> Result<()> {
    let dir = disk.root();
    write_cluster(&dir.join(UNFINISHED_FILE), cluster).map_err(file_error)?;
    OWN_FILES.iter().try_for_each(|name| disk.remove(name)).map_err(cannot_make(dir))?;
    match key {
        NewKey::Stored(key) => {
            write_key(&dir.join(KEY_FILE), key).map_err(file_error)?;
            key::write(dir, SPARE_KEY_FILE, key).map_err(cannot_make(dir))?;
        }
        NewKey::OfApp(id) => key::write_note(dir, id).map_err(cannot_make(dir))?,
    }
    write_token(&dir.join(TOKEN_FILE)).map_err(file_error)?;
    if *network != NetworkSettings::default() {
        write_network(&dir.join(NETWORK_FILE), network).map_err(file_error)?;
    }
    disk.rename(UNFINISHED_FILE, CLUSTER_FILE).map_err(cannot_make(dir))?;
    Ok(durable::sync_name(&dir.join(CLUSTER_FILE)).map_err(cannot_make(dir))?)
}

fn is_unfinished(dir: &Path) -> bool {
    dir.join(UNFINISHED_FILE).exists() && !dir.join(CLUSTER_FILE).exists()
}

pub(crate) fn file_error(error: FileError) -> Error {
    match &error {
        FileError::Read(_, cause) | FileError::Write(_, cause) => io::Error::new(cause.kind(), error).into(),
        _ => Error::Invalid(error.to_string()),
    }
}

fn cannot_make(dir: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot make {}: {error}", dir.display()))
}

/// Whether the token is missing or no text. One that cannot be read for another reason may be sound.
pub(crate) fn lacks_token(dir: &Path) -> bool {
    let is_lost = |error: io::Error| matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData);
    fs::read_to_string(dir.join(TOKEN_FILE)).map_or_else(is_lost, |token| token.trim().is_empty())
}

/// Nothing stored depends on the token, so a new one will do.
pub(crate) fn replace_token(dir: &Path) -> Result<()> {
    RealDisk::open(dir)?.remove(TOKEN_FILE)?;
    write_token(&dir.join(TOKEN_FILE)).map_err(file_error)
}

/// Makes durable whatever another program has put in the folder, unless that has been done.
pub(crate) fn sync_once(unsynced: &Mutex<Option<Arc<dyn Disk>>>) -> Result<()> {
    let mut unsynced = locked(unsynced);
    if let Some(disk) = &*unsynced {
        disk.sync_all().map_err(|error| io::Error::new(error.kind(), format!("cannot sync the folder: {error}")))?;
    }
    *unsynced = None;
    Ok(())
}

/// Finds out who has the key. The app may have `given` it.
pub(crate) fn custody(dir: &Path, given: Option<&SecretKey>) -> Result<Custody> {
    if is_unfinished(dir) { Err(Error::NotADevice(dir.into())) } else { Custody::read(dir, given) }
}

/// Reads the folder's cluster, and lets `open` take its disk.
pub(crate) fn open<T>(
    dir: &Path,
    read_only: bool,
    open: impl FnOnce(Arc<dyn Disk>, ClusterMap) -> instep_replica::Result<T>,
) -> Result<T> {
    let cluster = read_cluster(&dir.join(CLUSTER_FILE)).map_err(file_error)?;
    let disk: Arc<dyn Disk> = if read_only {
        Arc::new(ShadowDisk::over(dir)?)
    } else {
        Arc::new(RealDisk::open(dir)?.also_locking(KEY_FILE))
    };
    open(disk, cluster).map_err(|error| match error {
        instep_replica::Error::Locked => Error::Locked(dir.into()),
        error => error.into(),
    })
}
