//! The store's folder: its settings, its lock, and the small files that say what it is.

use std::{io::ErrorKind, sync::Arc};

use instep_disk::{Disk, Lock};

use crate::{
    Error, Result,
    table::{seal, unseal},
};

const FORMAT_PATH: &str = "store/format";
const MAGIC: u64 = u64::from_le_bytes(*b"instep\0\0");
/// Format 2 adds short skip records, which only devices write. So a node's store stays at format 1.
const VERSION: u64 = 2;
/// A small file repeats its content this often: without it a device cannot open, and copies cost next to nothing.
const COPIES: usize = 8;

/// Where changes are kept.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Layout {
    /// In one shared log, outside commits.
    Node,
    /// In a file for each type, inside commits.
    Device,
}

/// How to open a store.
#[derive(Debug, Clone)]
pub struct Config {
    /// Where changes are kept. Fixed when the store is made.
    pub layout: Layout,
    /// Random bits that salt a new store's checksums.
    pub seed: u64,
    /// How much the overlay holds before it is written out. Make it tiny in tests.
    pub overlay_bytes: usize,
    /// How much of the durable end of a node's log is read from memory, for peers that are nearly up to date.
    pub recent_bytes: usize,
}

impl Config {
    /// The settings for a node.
    pub fn node(seed: u64) -> Self {
        Self { layout: Layout::Node, seed, overlay_bytes: 64 << 20, recent_bytes: 4 << 20 }
    }

    /// The settings for a device.
    pub fn device(seed: u64) -> Self {
        Self { layout: Layout::Device, seed, overlay_bytes: 12 << 20, recent_bytes: 0 }
    }
}

/// A locked folder. Jobs hold a clone, so that the lock outlasts their writes.
#[derive(Debug, Clone)]
pub struct Folder {
    pub disk: Arc<dyn Disk>,
    pub layout: Layout,
    pub salt: u64,
    pub overlay_bytes: usize,
    pub recent_bytes: usize,
    /// Whether it is marked as format 2, so that no program that knows only format 1 takes them for damage.
    pub has_short_roots: bool,
    _lock: Arc<Lock>,
}

impl Folder {
    /// Also says whether the store is still to be made.
    pub fn lock(disk: Arc<dyn Disk>, config: &Config) -> Result<(Self, bool)> {
        let lock = match disk.lock() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Err(Error::Locked),
            other => Arc::new(other?),
        };
        let stored = read_format(&*disk)?;
        let (layout, salt, version) = stored.unwrap_or((config.layout, config.seed, VERSION));
        if layout != config.layout {
            return Err(Error::Format(format!("it holds the store of a {layout:?}").to_lowercase()));
        }
        // The last process may have died before the names here were durable.
        if stored.is_some() {
            disk.sync_dir("store")?;
        }
        // The format file is written before any data, so data without it must not be taken for a new store.
        if stored.is_none() {
            for dir in ["store/log", "store/index-1/commits", "store/content"] {
                if !disk.list(dir)?.is_empty() {
                    return Err(Error::Format(format!("it has data, but {FORMAT_PATH} is missing")));
                }
            }
        }
        let has_short_roots = layout == Layout::Device;
        let Config { overlay_bytes, recent_bytes, .. } = *config;
        let mut folder = Self { disk, layout, salt, overlay_bytes, recent_bytes, has_short_roots, _lock: lock };
        // On a full disk the store stays at format 1 until it is next opened.
        if has_short_roots && version == 1 {
            folder.has_short_roots = folder.write_format().is_ok();
        }
        Ok((folder, stored.is_none()))
    }

    /// Marks the store as made.
    pub fn write_format(&self) -> Result<()> {
        let version = if self.has_short_roots { VERSION } else { 1 };
        write_numbers(&*self.disk, FORMAT_PATH, &[MAGIC, version, self.layout as u64, self.salt])
    }

    pub fn is_node(&self) -> bool {
        self.layout == Layout::Node
    }
}

/// The layout, salt and format of the store, if there is one.
pub fn read_format(disk: &dyn Disk) -> Result<Option<(Layout, u64, u64)>> {
    match read_numbers(disk, FORMAT_PATH)?.as_deref() {
        None => Ok(None),
        Some(&[MAGIC, version @ 1..=VERSION, 0, salt]) => Ok(Some((Layout::Node, salt, version))),
        Some(&[MAGIC, version @ 1..=VERSION, 1, salt]) => Ok(Some((Layout::Device, salt, version))),
        Some(&[MAGIC, version, ..]) if !(1..=VERSION).contains(&version) => {
            Err(Error::Format(format!("it has format {version}, and this program reads formats 1 to {VERSION}")))
        }
        Some(_) => Err(Error::Format(format!("{FORMAT_PATH} is not the file that instep writes"))),
    }
}

/// Atomically and durably writes a few numbers.
pub fn write_numbers(disk: &dyn Disk, path: &str, numbers: &[u64]) -> Result<()> {
    let mut bytes: Vec<u8> = numbers.iter().flat_map(|number| number.to_le_bytes()).collect();
    seal(&mut bytes, 0, 0);
    Ok(disk.replace(path, &bytes.repeat(COPIES))?)
}

/// Reads what [`write_numbers`] wrote, or `None` if the file is missing.
pub fn read_numbers(disk: &dyn Disk, path: &str) -> Result<Option<Vec<u64>>> {
    let Some(bytes) = disk.read(path)? else { return Ok(None) };
    let sound = bytes.chunks((bytes.len() / COPIES).max(1)).find_map(|copy| unseal(copy, 0));
    let sound = sound.ok_or(Error::Damaged("the format or checkpoint file fails its checksum"))?;
    Ok(Some(sound.as_chunks().0.iter().map(|number| u64::from_le_bytes(*number)).collect()))
}
