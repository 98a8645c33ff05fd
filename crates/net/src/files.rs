//! Key files, and the cluster folder: `cluster.toml`, `admin.key` and one `node-N.key` for each node.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::{fs, str};

use instep_disk::durable;
use instep_model::{ClusterMap, MapError, NodeIndex, SECRET_MARK, SecretKey};
use rand::distr::{Distribution, StandardUniform};
use rand::{Rng, TryRngCore, rngs::OsRng};

use crate::NetworkSettings;

/// Far above the largest cluster file. It keeps a wrong path from filling memory.
const FILE_BYTES_MAX: u64 = 4 << 20;

/// Why a key file or a cluster file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// The file cannot be read.
    #[error("cannot read {}: {}", .0.display(), .1)]
    Read(PathBuf, io::Error),
    /// The file cannot be written. Key files are never overwritten.
    #[error("cannot write {}: {}", .0.display(), .1)]
    Write(PathBuf, io::Error),
    /// The file is in another encoding, or is not text.
    #[error("{} is not UTF-8 text: save it as UTF-8", .0.display())]
    NotText(PathBuf),
    /// A secret was given in place of a file's name.
    #[error("a secret was given in place of a file's name")]
    SecretForPath,
    /// The file does not hold a key.
    #[error("{} is not a key file, such as admin.key, node-0.key or a device's device.key", .0.display())]
    NotKey(PathBuf),
    /// A key file was given for a cluster file. A syntax error would quote the key.
    #[error("{} is a key file; give the cluster file, cluster.toml", .0.display())]
    KeyForMap(PathBuf),
    /// A folder was given for a cluster file.
    #[error("{} is a folder; give the cluster file, such as {}", .0.display(), .0.join("cluster.toml").display())]
    FolderForMap(PathBuf),
    /// The file does not hold a cluster map.
    #[error("{} is not a usable cluster file: {}", .0.display(), .1)]
    NotMap(PathBuf, MapError),
    /// The file does not hold a device's settings for its network.
    #[error("{} is not usable: {}", .0.display(), .1.message())]
    NotNetwork(PathBuf, toml::de::Error),
    /// The map is not as the admin signed it.
    #[error(
        "{} does not match its signature, so a value in it was edited or lost: copy it again from the cluster's \
         folder, and change nodes only with `instep cluster add-node`, `remove-node` or `replace-node`",
        .0.display()
    )]
    Edited(PathBuf),
}

/// Random bits straight from the system. A generator in memory would give every fork of a process the same ones.
pub fn fresh_random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    OsRng.unwrap_err().random()
}

/// A new random key.
pub fn generate_key() -> SecretKey {
    SecretKey::from_seed(fresh_random())
}

/// Reads a key file.
pub fn read_key(path: &Path) -> Result<SecretKey, FileError> {
    read_text(path)?.trim().parse().map_err(|_| FileError::NotKey(path.into()))
}

/// Durably writes a new key file that only its owner can read. It fails if the file exists.
pub fn write_key(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    write_secret(path, &(key.reveal() + "\n"))
}

/// Like [`write_key`], for a new random token. It has no line ending, so that it can go into a header as it is.
pub fn write_token(path: &Path) -> Result<(), FileError> {
    write_secret(path, &format!("{SECRET_MARK}{}", hex::encode(fresh_random::<[u8; 25]>())))
}

fn write_secret(path: &Path, text: &str) -> Result<(), FileError> {
    let write = || {
        let mut file = durable::draft_of_secret(path)?;
        file.write_all(text.as_bytes())?;
        durable::keep_new(file, path)
    };
    write().map_err(|error| FileError::Write(path.into(), error))
}

/// Whether this is a key file or a device's token. Those of 0.5.0 look like ids, and only their names give them away.
pub fn is_secret_file(path: &Path) -> bool {
    let is_small = fs::metadata(path).is_ok_and(|about| about.is_file() && (64..256).contains(&about.len()));
    let Some(text) = is_small.then(|| read_text(path).ok()).flatten() else { return false };
    let is_named_so = |path: PathBuf| {
        // As in `admin.key`, or `admin.key.bak`.
        let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
        name.split('.').skip(1).any(|part| part == "key")
            || name == "token" && path.with_file_name("device.key").exists()
    };
    text.trim().starts_with(SECRET_MARK)
        || text.trim().parse::<SecretKey>().is_ok()
            && path.canonicalize().into_iter().chain([path.into()]).any(is_named_so)
}

/// Reads a cluster file, and checks that it is as the admin key named in it signed it.
pub fn read_cluster(path: &Path) -> Result<ClusterMap, FileError> {
    if path.is_dir() {
        return Err(FileError::FolderForMap(path.into()));
    }
    let text = read_text(path)?;
    if text.contains(SECRET_MARK) || text.lines().any(|line| line.trim().parse::<SecretKey>().is_ok()) {
        return Err(FileError::KeyForMap(path.into()));
    }
    let map = ClusterMap::from_toml(&text).map_err(|error| FileError::NotMap(path.into(), error))?;
    if map.is_signed_by(&map.admin) { Ok(map) } else { Err(FileError::Edited(path.into())) }
}

/// Writes or replaces a cluster file, atomically and durably.
pub fn write_cluster(path: &Path, map: &ClusterMap) -> Result<(), FileError> {
    write_public(path, &map.to_toml())
}

/// Reads a device's settings for its network. Without the file they are the defaults.
pub fn read_network(path: &Path) -> Result<NetworkSettings, FileError> {
    match read_text(path) {
        Err(FileError::Read(_, error)) if error.kind() == io::ErrorKind::NotFound => Ok(NetworkSettings::default()),
        text => toml::from_str(&text?).map_err(|error| FileError::NotNetwork(path.into(), error)),
    }
}

/// Writes or replaces those, atomically and durably.
pub fn write_network(path: &Path, settings: &NetworkSettings) -> Result<(), FileError> {
    write_public(path, &toml::to_string(settings).expect("they are a table of texts"))
}

fn write_public(path: &Path, text: &str) -> Result<(), FileError> {
    let write = || {
        let mut file = durable::draft_of(path)?;
        file.write_all(text.as_bytes())?;
        #[cfg(unix)]
        file.as_file().set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o644))?;
        durable::keep(file, path)
    };
    write().map_err(|error| FileError::Write(path.into(), error))
}

/// The folder from which a cluster is operated.
#[derive(Debug, Clone)]
pub struct ClusterFolder(pub PathBuf);

impl ClusterFolder {
    /// The public cluster file.
    pub fn cluster_file(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    /// The admin's key file.
    pub fn admin_key(&self) -> PathBuf {
        self.0.join("admin.key")
    }

    /// A node's key file.
    pub fn node_key(&self, index: NodeIndex) -> PathBuf {
        self.0.join(format!("node-{index}.key"))
    }

    /// Writes a new cluster's files; `node_keys` are in the order of the map's nodes. The cluster file comes last, so
    /// a folder that has it is complete.
    pub fn create(&self, map: &ClusterMap, admin: &SecretKey, node_keys: &[SecretKey]) -> Result<(), FileError> {
        durable::make_folder(&self.0).map_err(|error| FileError::Write(self.0.clone(), error))?;
        write_key(&self.admin_key(), admin)?;
        for (node, key) in map.nodes.iter().zip(node_keys) {
            write_key(&self.node_key(node.index), key)?;
        }
        write_cluster(&self.cluster_file(), map)
    }
}

fn read_text(path: &Path) -> Result<String, FileError> {
    if path.to_string_lossy().starts_with(SECRET_MARK) && !path.exists() {
        return Err(FileError::SecretForPath);
    }
    let mut bytes = Vec::new();
    fs::File::open(path)
        .and_then(|file| file.take(FILE_BYTES_MAX).read_to_end(&mut bytes))
        .map_err(|error| FileError::Read(path.into(), error))?;
    let text = str::from_utf8(&bytes).map_err(|_| FileError::NotText(path.into()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}
