//! The store's folder: its settings, its lock, and the small files that say what it is.

use std::{io::ErrorKind, sync::Arc};

use instep_disk::{Disk, ForgivingDisk, Lock, is_bad_sector};

use crate::{
    Error, Result,
    log::{NodeFiles, Segments},
    spare::{self, Mends, Twins, spare_path},
    table::{seal, unseal},
};

/// The file without which the folder holds no store.
pub const FORMAT_PATH: &str = "store/format";
/// The folder that has all of a store.
pub const STORE_DIR: &str = "store";
pub const MAGIC: u64 = u64::from_le_bytes(*b"instep\0\0");
const VERSION: u64 = 6;
/// A history of this many changes is long, and a tree with more than this many heads is crowded.
const LONG_HISTORY: u64 = 128;
pub const FEW_HEADS: usize = 16;
/// Below this size of overlay, which only tests have, both limits shrink with it.
const SMALL_OVERLAY_BYTES: usize = 256 << 10;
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
    /// Random bits that salt a new store's checksums.
    pub seed: u64,
    /// How much the overlay holds before it is written out. Make it tiny in tests.
    pub overlay_bytes: usize,
    /// How much of the durable end of a node's log is read from memory, for peers that are nearly up to date.
    pub recent_bytes: usize,
    /// A segment of a node's log closes once it is this long. No pack takes much more.
    pub segment_bytes: u64,
    /// How much of the log one block of a pack takes. Longer blocks are smaller, and slower to read one record from.
    pub pack_block_bytes: usize,
}

impl Config {
    /// The settings for a node.
    pub fn node(seed: u64) -> Self {
        Self {
            seed,
            overlay_bytes: 64 << 20,
            recent_bytes: 4 << 20,
            segment_bytes: 64 << 20,
            pack_block_bytes: 16 << 10,
        }
    }

    /// The settings for a device.
    pub fn device(seed: u64) -> Self {
        Self { overlay_bytes: 12 << 20, recent_bytes: 0, ..Self::node(seed) }
    }
}

/// How far a store has come from an earlier format.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Upgrade {
    /// Its long histories may not be indexed.
    Begun,
    Done,
}

/// A locked folder. Jobs hold a clone, so that the lock outlasts their writes.
#[derive(Debug, Clone)]
pub struct Folder {
    pub disk: Arc<dyn Disk>,
    pub layout: Layout,
    pub salt: u64,
    pub overlay_bytes: usize,
    pub recent_bytes: usize,
    pub segment_bytes: u64,
    pub pack_block_bytes: usize,
    pub upgrade: Upgrade,
    pub mends: Mends,
    /// Whether it is still marked with an earlier format, so that nothing may be committed, and the log gets no new kind of file.
    pub is_marked_earlier: bool,
    _lock: Arc<Lock>,
}

/// The layout of the store in a folder, if it has one whose format can be read.
pub fn stored_layout(disk: &dyn Disk) -> Option<Layout> {
    read_format(disk).ok().flatten().map(|(layout, ..)| layout)
}

impl Folder {
    /// Also says whether the store is still to be made.
    pub fn lock(disk: Arc<dyn Disk>, wanted: Layout, config: &Config) -> Result<(Self, bool)> {
        let lock = Arc::new(lock(&*disk)?);
        spare::drop_if_stale(&*disk)?;
        let stored = match read_format(&*disk) {
            Err(Error::Damaged(_)) if wanted == Layout::Device => return Err(needs_repair(FORMAT_PATH, "damaged")),
            stored => stored?,
        };
        let (layout, salt, upgrade, version) = stored.unwrap_or((wanted, config.seed, Upgrade::Done, VERSION));
        if layout != wanted {
            return Err(Error::Format(format!("it holds the store of a {layout:?}").to_lowercase()));
        }
        if version < VERSION {
            match layout {
                Layout::Device => crate::upgrade::drop_short_segments(&*disk)?,
                Layout::Node => refuse_mixed_log(&*disk, version)?,
            }
        }
        // The last process may have died before the names here were durable.
        if stored.is_some() {
            disk.sync_dir("store")?;
        }
        // The format file is written before any data, so data without it must not be taken for a new store. A node's
        // index is no data: it only describes a log.
        if stored.is_none() {
            let commits = (wanted == Layout::Device).then_some("store/index-1/commits");
            for dir in ["store/log", "store/content"].into_iter().chain(commits) {
                if !disk.list(dir)?.is_empty() {
                    return Err(match wanted {
                        Layout::Node => Error::Format(format!("it has data, but {FORMAT_PATH} is missing")),
                        Layout::Device => needs_repair(FORMAT_PATH, "missing"),
                    });
                }
            }
        }
        let Config { overlay_bytes, recent_bytes, segment_bytes, pack_block_bytes, .. } = *config;
        let mut folder = Self {
            disk,
            layout,
            salt,
            overlay_bytes,
            recent_bytes,
            segment_bytes,
            pack_block_bytes,
            upgrade,
            mends: Mends::default(),
            is_marked_earlier: version < VERSION,
            _lock: lock,
        };
        // On a full disk the first commit tries again.
        folder.reach(Upgrade::Begun).ok();
        if !folder.is_marked_earlier {
            folder.read_small_file(FORMAT_PATH)?;
        }
        Ok((folder, stored.is_none()))
    }

    /// Marks the store as made.
    pub fn write_format(&self, upgrade: Upgrade) -> Result<()> {
        self.write_small_file(FORMAT_PATH, &self.format(upgrade))
    }

    /// The numbers of the format file.
    pub fn format(&self, upgrade: Upgrade) -> [u64; 5] {
        [MAGIC, VERSION, self.layout as u64, self.salt, u64::from(upgrade != Upgrade::Done)]
    }

    /// A node can do without its checkpoint, since it builds the index again, but not without the salt in its format.
    fn has_spare_of(&self, path: &str) -> bool {
        !self.is_node() || path == FORMAT_PATH
    }

    /// Writes the format or a checkpoint, and its spare.
    pub fn write_small_file(&self, path: &str, numbers: &[u64]) -> Result<()> {
        write_numbers(&*self.disk, path, numbers)?;
        if self.has_spare_of(path) { write_numbers(&*self.disk, &spare_path(path), numbers) } else { Ok(()) }
    }

    /// Reads the format or a checkpoint, and mends either copy from the other.
    pub fn read_small_file(&self, path: &str) -> Result<Option<Vec<u64>>> {
        let twins = Twins::read(&*self.disk, path)?;
        for twins in twins.iter().filter(|_| self.has_spare_of(path)) {
            twins.mend(&*self.disk, path, &self.mends);
        }
        Ok(twins.map(|twins| twins.numbers))
    }

    /// The disk for what can be fetched again. An unreadable sector there is damage like any other.
    pub fn forgiving_disk(&self) -> Arc<dyn Disk> {
        if self.is_node() { self.disk.clone() } else { ForgivingDisk::shared(self.disk.clone()) }
    }

    /// Writes to each of a device's `copies`, and says whether that has met a bad sector, whose other bytes are then zeros.
    /// It gives up only one copy's, since a disk that fails in both may recover.
    pub fn write_forgivingly<'a>(
        &self,
        copies: impl IntoIterator<Item = &'a Arc<Segments>>,
        offset: u64,
        bytes: &[u8],
    ) -> std::io::Result<bool> {
        let mut has_met = false;
        for files in copies {
            match files.write(offset, bytes) {
                outcome if is_bad_sector(&outcome) && !has_met => {
                    has_met = true;
                    files.through(self.forgiving_disk()).write(offset, bytes)?;
                }
                outcome => outcome?,
            }
        }
        Ok(has_met)
    }

    /// Marks the store with this format, and records that the upgrade has come this far, unless it had.
    pub fn reach(&mut self, upgrade: Upgrade) -> Result<()> {
        let upgrade = upgrade.max(self.upgrade);
        if self.upgrade < upgrade || self.is_marked_earlier {
            self.write_format(upgrade)?;
            self.upgrade = upgrade;
            self.is_marked_earlier = false;
        }
        Ok(())
    }

    /// How many changes make a history long. A power of two, and at least 4.
    pub fn long_history(&self) -> u64 {
        (LONG_HISTORY * self.overlay_bytes.min(SMALL_OVERLAY_BYTES) as u64 / SMALL_OVERLAY_BYTES as u64)
            .max(4)
            .next_power_of_two()
    }

    /// The most heads that a commit stores whole.
    pub fn few_heads(&self) -> usize {
        (FEW_HEADS * self.overlay_bytes.min(SMALL_OVERLAY_BYTES) / SMALL_OVERLAY_BYTES).max(1)
    }

    pub fn is_node(&self) -> bool {
        self.layout == Layout::Node
    }
}

/// Takes the folder for this process.
pub fn lock(disk: &dyn Disk) -> Result<Lock> {
    disk.lock().map_err(|error| if error.kind() == ErrorKind::WouldBlock { Error::Locked } else { error.into() })
}

/// Fails if a node's store of an earlier `version` has files of this one, which would count in place of its own log.
/// Both may have saved changes, and nothing here tells which are wanted.
fn refuse_mixed_log(disk: &dyn Disk, version: u64) -> Result<()> {
    let Some(name) = NodeFiles::any_named_file(disk, STORE_DIR)? else { return Ok(()) };
    Err(Error::Format(format!(
        "it has format {version}, but store/log/{name} is of format {VERSION}, as if a backup had been unpacked over an \
         upgraded folder. To go on with the earlier release's data, move the files segment-*, copy-* and pack-* out of store/log"
    )))
}

/// Why a device does not open that has lost a small file in both copies.
pub fn needs_repair(path: &str, state: &str) -> Error {
    Error::Format(format!("it needs `instep verify --repair`, since {path} is {state}"))
}

/// The layout and salt of the store, how far its upgrade is, and its format, if there is a store.
pub fn read_format(disk: &dyn Disk) -> Result<Option<(Layout, u64, Upgrade, u64)>> {
    let found = |layout, salt, upgrade, version| {
        Ok(Some((if layout == 0 { Layout::Node } else { Layout::Device }, salt, upgrade, version)))
    };
    match Twins::read(disk, FORMAT_PATH)?.map(|twins| twins.numbers).as_deref() {
        None => Ok(None),
        Some(&[MAGIC, version @ 1..=2, layout @ 0..=1, salt]) => found(layout, salt, Upgrade::Begun, version),
        Some(&[MAGIC, version @ 3..=VERSION, layout @ 0..=1, salt, is_begun @ 0..=1]) => {
            found(layout, salt, if is_begun == 1 { Upgrade::Begun } else { Upgrade::Done }, version)
        }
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
