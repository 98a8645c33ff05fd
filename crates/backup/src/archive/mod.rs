//! The files of a backup: packs of changes, large payloads as a node keeps them, and the catalog that makes them count.
//!
//! No file but the catalog changes once it has its name, so a folder and a bucket have the same layout.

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

use std::{collections::BTreeSet, fmt::Debug, io::ErrorKind, sync::Arc};

use catalog::{Catalog, NOT_YET, Run};
use instep_disk::{Disk, LOCK_FILE};
use instep_model::{DeviceId, SpaceId};
use instep_node::backup_protocol::Block;
use instep_wire::{Offered, PayloadKey, Record};
use pack::PackWriter;
pub(crate) use pack::SEGMENTS_FOLDER;
pub use pruning::Pruned;

use crate::{Error, PayloadStore, Place, Result, Storage};

/// What an empty folder may have, as the root of a file system or after a first run that was killed at once.
const NO_CONTENT: [&str; 3] = [LOCK_FILE, "lost+found", "catalog.new"];

/// A backup.
pub struct Archive {
    place: Place,
    pub(crate) payloads: Arc<dyn PayloadStore>,
    pub(crate) catalog: Catalog,
    /// The time of the latest deletion that this run has brought. It may have been saved after the run began.
    latest_deletion_ms: u64,
    /// A reader holds none.
    lock: Option<Lock>,
}

type Lock = Box<dyn Debug + Send + Sync>;

fn has_a_catalog(names: &[String]) -> bool {
    names.iter().any(|name| catalog::COPIES.contains(&name.as_str()))
}

fn lock(storage: &dyn Storage) -> Result<Lock> {
    storage.lock().map_err(|error| if error.kind() == ErrorKind::WouldBlock { Error::Locked } else { error.into() })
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
        Ok(has_a_catalog(&disk.list("")?))
    }

    /// The same for any place.
    pub fn is_at(place: &Place) -> Result<bool> {
        Ok(has_a_catalog(&place.list("")?))
    }

    /// Opens a backup as it is now, even while a run adds to it. A disk has to be one that keeps its writes in memory.
    pub fn open_to_read(place: impl Into<Place>) -> Result<Self> {
        let place = place.into();
        let is_being_written = place.may_have_a_writer();
        loop {
            let catalog = Catalog::load(&*place)?.ok_or(Error::NoBackup)?;
            let last_pack = catalog.last_pack;
            let archive = Self::with(place.clone(), catalog, None).and_then(|archive| {
                if is_being_written {
                    archive.hold_segments_in_memory()?;
                }
                Ok(archive)
            });
            // Otherwise a merge may have removed segments before they were read.
            if Catalog::load(&*place)?.is_some_and(|later| later.last_pack == last_pack) {
                return archive;
            }
        }
    }

    /// Whether a run has taken out or replaced anything since the backup was opened. To a reader, that looks like damage.
    pub fn has_changed(&self) -> bool {
        let Ok(Some(later)) = Catalog::load(&*self.place) else { return false };
        let listed = BTreeSet::from_iter(later.packs.iter().map(|pack| pack.number));
        let is_gone = |pack: &catalog::Pack| match pack.is_segment() {
            true => pack.number <= pack::SEGMENTS + later.last_segment && self.has_lost_its_list(pack),
            false => true,
        };
        later.undoable_from_ms != self.catalog.undoable_from_ms
            || self.catalog.packs.iter().any(|pack| !listed.contains(&pack.number) && is_gone(pack))
    }

    /// Opens a backup, and locks it.
    pub fn open(place: impl Into<Place>) -> Result<Self> {
        Self::open_or(place.into(), |_| Err(Error::NoSource))?.fenced()
    }

    /// Opens the backup of the cluster with this `admin` key, or makes one in an empty place.
    pub fn open_or_create(place: impl Into<Place>, admin: DeviceId) -> Result<Self> {
        let place = place.into();
        let names = place.list("")?;
        if !has_a_catalog(&names) && names.iter().any(|name| !NO_CONTENT.contains(&name.as_str())) {
            return Err(Error::NotEmpty);
        }
        let mut archive = Self::open_or(place, |storage| {
            let mut catalog = Catalog { admin, ..Catalog::default() };
            catalog.store(storage)?;
            Ok(catalog)
        })?;
        if archive.catalog.admin != admin {
            return Err(Error::OtherCluster);
        }
        // Otherwise runs that are killed between the two copies could leave packs that only one of them names.
        if !archive.unsound_catalogs()?.is_empty() {
            archive.commit()?;
        }
        archive.fenced()
    }

    /// A bucket's earlier writer may only be paused. This commit fails all of its later ones, and moves on to numbers that it neither
    /// writes nor removes. So whatever else it goes on to write counts for nothing, and is removed in time.
    fn fenced(mut self) -> Result<Self> {
        if self.place.disk().is_none() {
            let first = self.catalog.end_of_numbers();
            (self.catalog.last_pack, self.catalog.last_segment) = (first, first);
            self.commit()?;
        }
        Ok(self)
    }

    fn unsound_catalogs(&self) -> Result<Vec<&'static str>> {
        let mut unsound = Vec::new();
        for path in catalog::COPIES {
            match Catalog::load_copy(&*self.place, path, &mut None) {
                Ok(Some(_)) => {}
                Err(error @ Error::Bucket(_)) => return Err(error),
                Ok(None) | Err(_) => unsound.push(path),
            }
        }
        Ok(unsound)
    }

    fn open_or(place: Place, create: impl FnOnce(&dyn Storage) -> Result<Catalog>) -> Result<Self> {
        let lock = lock(&*place)?;
        let catalog = Catalog::load(&*place)?.map_or_else(|| create(&*place), Ok)?;
        Self::with(place, catalog, Some(lock))
    }

    fn with(place: Place, catalog: Catalog, lock: Option<Lock>) -> Result<Self> {
        let mut archive = Self { payloads: place.payloads()?, place, catalog, latest_deletion_ms: 0, lock };
        archive.take_in_segments()?;
        Ok(archive)
    }

    /// Goes back to what is stored, as is needed after an error.
    pub(crate) fn reload(&mut self) -> Result<()> {
        let mut stored = Catalog::load(&*self.place)?.ok_or(Error::NoSource)?;
        if stored.end_of_numbers() != self.catalog.end_of_numbers() {
            return Err(Error::Locked);
        }
        // A request that has failed may yet reach a bucket, so no number is used twice there.
        if self.place.disk().is_none() {
            stored.last_pack = stored.last_pack.max(self.catalog.last_pack);
        }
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
    pub fn absent_payload_count(&self) -> Result<u64> {
        self.lacking_payloads().map(|key| Ok(u64::from(self.payloads.lacks(key)?))).sum()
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
        PackWriter::create(&*self.place, self.catalog.last_pack, run)
    }

    /// Makes the packs that have been added count, together with the cuts that describe them. After an error, open the backup again.
    pub(crate) fn commit(&mut self) -> Result<()> {
        self.catalog.store(&*self.place)
    }

    /// Deletes the packs and segments that have been replaced, or that a killed run has left. The catalog on the disk has to name
    /// the same packs as the one in memory.
    pub(crate) fn remove_unlisted_packs(&self) -> Result<()> {
        let listed = BTreeSet::from_iter(self.catalog.packs.iter().map(|pack| pack.number));
        let (packs_end, segments_end) = (self.catalog.end_of_numbers(), self.catalog.last_segment + 1);
        let folders = [
            (pack::FOLDER, 0, packs_end),
            (spares::FOLDER, 0, packs_end),
            (SEGMENTS_FOLDER, pack::SEGMENTS, segments_end),
        ];
        for (folder, base, end) in folders {
            let mut names = self.place.list(folder)?;
            names.retain(|name| name.parse().is_ok_and(|count: u64| count < end && !listed.contains(&(base + count))));
            self.place.remove_all(folder, &names)?;
        }
        Ok(())
    }
}
