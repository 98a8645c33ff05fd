//! The folder of a backup: packs of changes, large payloads as a node keeps them, and the catalog that makes them count.
//!
//! No file but the catalog changes once it has its name, so the same layout fits a bucket.

pub(crate) mod additions;
pub(crate) mod catalog;
mod checking;
mod comparing;
mod eras;
mod format_1;
mod pack;
mod pruning;
mod reading;
mod reserve;
mod sealed;
pub(crate) mod segments;
mod spares;

use std::{collections::BTreeSet, io::ErrorKind, sync::Arc};

use catalog::{Catalog, NOT_YET, Run};
use instep_disk::{Disk, LOCK_FILE, Lock};
use instep_model::{DeviceId, SpaceId};
use instep_node::backup_protocol::Block;
use instep_payload::Files;
use instep_wire::{Offered, PayloadKey, Record};
use pack::PackWriter;
pub use pruning::Pruned;

use crate::{Error, Result};

/// What an empty folder may have, as the root of a file system or after a first run that was killed at once.
const NO_CONTENT: [&str; 3] = [LOCK_FILE, "lost+found", "catalog.new"];

/// A backup's folder.
pub struct Archive {
    disk: Arc<dyn Disk>,
    pub(crate) files: Files,
    pub(crate) catalog: Catalog,
    /// The time of the latest deletion that this run has brought. It may have been saved after the run began.
    latest_deletion_ms: u64,
    /// A reader holds none.
    lock: Option<Lock>,
}

fn lock(disk: &dyn Disk) -> Result<Lock> {
    disk.lock().map_err(|error| if error.kind() == ErrorKind::WouldBlock { Error::Locked } else { error.into() })
}

pub(crate) fn decode(block: &Block) -> Result<Offered> {
    Offered::decode(&block.records, block.space, usize::MAX)
        .map_err(|_| Error::Damaged(format!("a block of space {}", block.space)))
}

/// A block with only the changes to `keep`. The rest of each batch stays together.
pub(crate) fn filter(block: &Block, keep: impl Fn(&Record) -> bool) -> Result<Block> {
    let (mut records, mut changes) = (Vec::new(), 0);
    for batch in decode(block)?.batches() {
        let kept = batch.iter().filter(|record| keep(record));
        Offered::begin_batch(&mut records, kept.clone().count());
        for record in kept {
            record.encode(&mut records);
            changes += 1;
        }
    }
    Ok(Block { changes, records: records.into(), ..*block })
}

impl Archive {
    /// Whether the folder is a backup.
    pub fn is_in(disk: &dyn Disk) -> Result<bool> {
        Ok(disk.list("")?.iter().any(|name| catalog::COPIES.contains(&name.as_str())))
    }

    /// Opens a backup as it is now, even while a run adds to it. Give it a disk that keeps its writes in memory.
    pub fn open_to_read(disk: Arc<dyn Disk>) -> Result<Self> {
        let is_being_written = matches!(lock(&*disk), Err(Error::Locked));
        loop {
            let catalog = Catalog::load(&*disk)?.ok_or(Error::NoSource)?;
            let last_pack = catalog.last_pack;
            let archive = Self::with(disk.clone(), catalog, None).and_then(|archive| {
                if is_being_written {
                    archive.hold_segments_in_memory()?;
                }
                Ok(archive)
            });
            // Otherwise a merge may have removed segments before they were read.
            if Catalog::load(&*disk)?.is_some_and(|later| later.last_pack == last_pack) {
                return archive;
            }
        }
    }

    /// Whether a run has taken out or replaced anything since the backup was opened. To a reader, that looks like damage.
    pub fn has_changed(&self) -> bool {
        let Ok(Some(later)) = Catalog::load(&*self.disk) else { return false };
        let listed = BTreeSet::from_iter(later.packs.iter().map(|pack| pack.number));
        let is_gone = |pack: &catalog::Pack| match pack.is_segment() {
            true => pack.number <= pack::SEGMENTS + later.last_segment && self.has_lost_its_list(pack),
            false => true,
        };
        later.undoable_from_ms != self.catalog.undoable_from_ms
            || self.catalog.packs.iter().any(|pack| !listed.contains(&pack.number) && is_gone(pack))
    }

    /// Opens a backup, and locks it.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        Self::open_or(disk, |_| Err(Error::NoSource))
    }

    /// Opens the backup of the cluster with this `admin` key, or makes one in an empty folder.
    pub fn open_or_create(disk: Arc<dyn Disk>, admin: DeviceId) -> Result<Self> {
        if !Self::is_in(&*disk)? && disk.list("")?.iter().any(|name| !NO_CONTENT.contains(&name.as_str())) {
            return Err(Error::NotEmpty);
        }
        let archive = Self::open_or(disk, |disk| {
            let catalog = Catalog { admin, ..Catalog::default() };
            catalog.store(disk)?;
            Ok(catalog)
        })?;
        if archive.catalog.admin != admin {
            return Err(Error::OtherCluster);
        }
        // Otherwise runs that are killed between the two copies could leave packs that only one of them names.
        if archive.unsound_catalogs().next().is_some() {
            archive.catalog.store(&*archive.disk)?;
        }
        Ok(archive)
    }

    fn unsound_catalogs(&self) -> impl Iterator<Item = &'static str> {
        catalog::COPIES.into_iter().filter(|path| !matches!(Catalog::load_copy(&*self.disk, path), Ok(Some(_))))
    }

    fn open_or(disk: Arc<dyn Disk>, create: impl FnOnce(&dyn Disk) -> Result<Catalog>) -> Result<Self> {
        let lock = lock(&*disk)?;
        let catalog = Catalog::load(&*disk)?.map_or_else(|| create(&*disk), Ok)?;
        // No pruning would reach what a kill has left there.
        let draft = pack::draft_path(u64::MAX);
        if disk.open(&draft).is_ok() {
            disk.remove(&draft)?;
            disk.sync_dir(pack::SEGMENTS_FOLDER)?;
        }
        Self::with(disk, catalog, Some(lock))
    }

    fn with(disk: Arc<dyn Disk>, catalog: Catalog, lock: Option<Lock>) -> Result<Self> {
        let mut archive = Self { files: Files::open(disk.clone())?, disk, catalog, latest_deletion_ms: 0, lock };
        archive.take_in_segments()?;
        Ok(archive)
    }

    /// Goes back to what is on the disk, as is needed after an error.
    pub(crate) fn reload(&mut self) -> Result<()> {
        let stored = Catalog::load(&*self.disk)?.ok_or(Error::NoSource)?;
        self.catalog = Catalog { forgotten: std::mem::take(&mut self.catalog.forgotten), ..stored };
        self.take_in_segments()
    }

    /// The spaces that a run had set out to take by this time, and that none had taken to their ends.
    pub fn partial_spaces(&self, until_ms: u64) -> BTreeSet<SpaceId> {
        let until_ms = until_ms.min(NOT_YET - 1);
        self.catalog.first_runs.iter().filter(|(_, times)| times.contains(&until_ms)).map(|(space, _)| *space).collect()
    }

    /// The large payloads that no owner has given yet.
    pub fn lacking_payloads(&self) -> impl Iterator<Item = &PayloadKey> {
        let dead = self.undoable();
        self.catalog.lacking.iter().filter(move |key| !dead.has_payload(key))
    }

    /// How many of them have no file. The others have come since the last segment or catalog was written.
    pub fn absent_payload_count(&self) -> u64 {
        self.lacking_payloads().filter(|key| self.files.lacks(key)).count() as u64
    }

    /// The lacking payloads that a run has only not come to. A restore leaves their changes out.
    pub fn unfetched_payloads(&self) -> BTreeSet<PayloadKey> {
        &self.catalog.lacking - &self.catalog.lost_payloads
    }

    /// The time of the run's latest block.
    fn latest_ms(&self) -> u64 {
        self.catalog.run.time_ms.max(self.latest_deletion_ms)
    }

    fn new_pack(&mut self, run: Run) -> Result<PackWriter> {
        self.catalog.last_pack += 1;
        PackWriter::create(&*self.disk, self.catalog.last_pack, run)
    }

    /// Makes the packs that have been added count, together with the cuts that describe them. After an error, open the backup again.
    pub(crate) fn commit(&mut self) -> Result<()> {
        self.catalog.store(&*self.disk)
    }

    /// Deletes the packs and segments that have been replaced, or that a killed run has left. The catalog on the disk has to name
    /// the same packs as the one in memory.
    pub(crate) fn remove_unlisted_packs(&self) -> Result<()> {
        let listed = BTreeSet::from_iter(self.catalog.packs.iter().map(|pack| pack.number));
        let last_known = pack::SEGMENTS + self.catalog.last_segment;
        for (folder, base) in [(pack::FOLDER, 0), (spares::FOLDER, 0), (pack::SEGMENTS_FOLDER, pack::SEGMENTS)] {
            let is_unlisted = |number: u64| number <= last_known && !listed.contains(&number);
            let mut names = self.disk.list(folder)?;
            names.retain(|name| name.parse().is_ok_and(|count| is_unlisted(base.saturating_add(count))));
            for name in &names {
                self.disk.remove(&format!("{folder}/{name}"))?;
            }
            if !names.is_empty() {
                self.disk.sync_dir(folder)?;
            }
        }
        Ok(())
    }
}
