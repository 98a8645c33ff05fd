//! A device's folder: its key, its copy of the cluster file and the token of its HTTP API, beside the replica's files.

use std::{
    fs,
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use instep_disk::{Disk, RealDisk, ShadowDisk};
use instep_model::{ClusterMap, SecretKey};
use instep_net::{read_cluster, read_key, write_cluster, write_key};

use crate::{Error, Result};

const KEY_FILE: &str = "device.key";
const CLUSTER_FILE: &str = "cluster.toml";
const TOKEN_FILE: &str = "token";

/// Fills a new or empty folder. The cluster file comes last, so a folder that has it is complete.
pub(crate) fn create(dir: &Path, cluster: &ClusterMap, key: &SecretKey) -> Result<()> {
    let named = |error: io::Error| io::Error::new(error.kind(), format!("cannot make {}: {error}", dir.display()));
    fs::create_dir_all(dir).map_err(named)?;
    // A freshly mounted volume, or a folder that a file manager has looked at, counts as empty.
    let is_clutter = |name: &str| name.starts_with('.') || name == "lost+found";
    for entry in fs::read_dir(dir).map_err(named)? {
        if !is_clutter(&entry.map_err(named)?.file_name().to_string_lossy()) {
            return Err(Error::Exists(dir.into()));
        }
    }
    write_key(&dir.join(KEY_FILE), key)?;
    write_token(&dir.join(TOKEN_FILE)).map_err(named)?;
    write_cluster(&dir.join(CLUSTER_FILE), cluster)?;
    if let (true, Some(parent)) = (cfg!(unix), fs::canonicalize(dir)?.parent()) {
        fs::File::open(parent)?.sync_all()?;
    }
    Ok(())
}

/// The token has no line ending, so that the file's text can go into a header as it is.
fn write_token(path: &Path) -> io::Result<()> {
    let mut options = fs::OpenOptions::new();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    let mut file = options.write(true).create_new(true).open(path)?;
    file.write_all(hex::encode(instep_net::fresh_random::<[u8; 32]>()).as_bytes())?;
    file.sync_all()
}

/// Reads the folder's key and cluster, and lets `open` take its disk.
pub(crate) fn open<T>(
    dir: &Path,
    read_only: bool,
    open: impl FnOnce(Arc<dyn Disk>, SecretKey, ClusterMap) -> instep_replica::Result<T>,
) -> Result<T> {
    if !dir.join(KEY_FILE).try_exists().or_else(not_a_folder)? {
        return Err(Error::NotADevice(dir.into()));
    }
    let (key, cluster) = (read_key(&dir.join(KEY_FILE))?, read_cluster(&dir.join(CLUSTER_FILE))?);
    let disk: Arc<dyn Disk> = if read_only { Arc::new(ShadowDisk::over(dir)?) } else { Arc::new(RealDisk::open(dir)?) };
    open(disk, key, cluster).map_err(|error| match error {
        instep_replica::Error::Locked => Error::Locked(dir.into()),
        error => error.into(),
    })
}

fn not_a_folder(error: io::Error) -> io::Result<bool> {
    if error.kind() == io::ErrorKind::NotADirectory { Ok(false) } else { Err(error) }
}
