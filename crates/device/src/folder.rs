//! A device's folder: its key, its copy of the cluster file and the token of its HTTP API, beside the replica's files.

use std::{fs, io, path::Path, sync::Arc};

use instep_disk::{Disk, RealDisk, ShadowDisk, durable};
use instep_model::{ClusterMap, SecretKey};
use instep_net::{FileError, read_cluster, write_cluster, write_key, write_token};

use crate::{
    Error, Result,
    key::{self, KEY_FILE, SPARE_KEY_FILE, StoredKey},
};

const CLUSTER_FILE: &str = "cluster.toml";
const TOKEN_FILE: &str = "token";

/// Fills a new or empty folder, or leaves nothing. The cluster file comes last, so a folder that has it is complete.
pub(crate) fn create(dir: &Path, cluster: &ClusterMap, key: &SecretKey) -> Result<()> {
    let absent = |folder: &&Path| !folder.as_os_str().is_empty() && !folder.exists();
    let (folders, mut files): (Vec<_>, _) = (dir.ancestors().take_while(absent).collect(), Vec::new());
    fill(dir, cluster, key, &mut files).inspect_err(|_| {
        files.iter().rev().for_each(|name| drop(fs::remove_file(dir.join(name))));
        folders.iter().for_each(|folder| drop(fs::remove_dir(folder)));
    })
}

/// Adds to `begun` each file that may be there because of this call.
fn fill(dir: &Path, cluster: &ClusterMap, key: &SecretKey, begun: &mut Vec<&str>) -> Result<()> {
    let named = |error: io::Error| io::Error::new(error.kind(), format!("cannot make {}: {error}", dir.display()));
    durable::make_folder(dir).map_err(named)?;
    // A freshly mounted volume, or a folder that a file manager has looked at, counts as empty.
    let is_clutter = |name: &str| name.starts_with('.') || name == "lost+found";
    for entry in fs::read_dir(dir).map_err(named)? {
        if !is_clutter(&entry.map_err(named)?.file_name().to_string_lossy()) {
            return Err(Error::Exists(dir.into()));
        }
    }
    match write_key(&dir.join(KEY_FILE), key) {
        // Another process was quicker.
        Err(FileError::Write(_, error)) if error.kind() == io::ErrorKind::AlreadyExists => {
            return Err(Error::Exists(dir.into()));
        }
        written => {
            begun.extend([KEY_FILE, SPARE_KEY_FILE, TOKEN_FILE, CLUSTER_FILE]);
            written?;
        }
    }
    key::write(dir, SPARE_KEY_FILE, key).map_err(named)?;
    write_token(&dir.join(TOKEN_FILE))?;
    Ok(write_cluster(&dir.join(CLUSTER_FILE), cluster)?)
}

/// Reads the folder's key and cluster, and lets `open` take its disk.
pub(crate) fn open<T>(
    dir: &Path,
    read_only: bool,
    open: impl FnOnce(Arc<dyn Disk>, SecretKey, ClusterMap) -> instep_replica::Result<T>,
) -> Result<(T, StoredKey)> {
    let (stored, cluster) = (StoredKey::read(dir)?, read_cluster(&dir.join(CLUSTER_FILE))?);
    let disk: Arc<dyn Disk> = if read_only { Arc::new(ShadowDisk::over(dir)?) } else { Arc::new(RealDisk::open(dir)?) };
    let opened = open(disk, stored.key.clone(), cluster);
    opened.map(|opened| (opened, stored)).map_err(|error| match error {
        instep_replica::Error::Locked => Error::Locked(dir.into()),
        error => error.into(),
    })
}
