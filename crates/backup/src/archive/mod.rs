//! The folder of a backup: packs of changes, large payloads as a node keeps them, and the catalog that makes them count.

pub(crate) mod catalog;
mod checking;
mod comparing;
mod eras;
mod first_runs;
mod lost_payloads;
mod pack;
mod pruning;
mod reading;
mod reserve;
mod sealed;
mod spares;

use std::{collections::BTreeSet, io::ErrorKind, sync::Arc, time::Duration};

use catalog::{Catalog, Run, Undoable};
use instep_disk::{Disk, LOCK_FILE, Lock};
use instep_model::{Deletion, DeviceId};
use instep_node::backup_protocol::{Block, Parcel};
use instep_payload::Files;
use instep_wire::{Offered, PayloadKey, Record};
use lost_payloads::LostPayloads;
use pack::PackWriter;
pub use pruning::Pruned;

use crate::{Error, Result};

/// What an empty folder may have, as the root of a file system or after a first run that was killed at once.
const NO_CONTENT: [&str; 3] = [LOCK_FILE, "lost+found", "catalog.new"];

/// A backup's folder, locked.
pub struct Archive {
    disk: Arc<dyn Disk>,
    pub(crate) files: Files,
    pub(crate) catalog: Catalog,
    pub(crate) lost_payloads: LostPayloads,
    writer: Option<PackWriter>,
    /// How much later than the run its next pack is dated.
    delay: Duration,
    _lock: Lock,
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

    /// Opens a backup.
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
        let lock =
            disk.lock().map_err(|it| if it.kind() == ErrorKind::WouldBlock { Error::Locked } else { it.into() })?;
        let catalog = Catalog::load(&*disk)?.map_or_else(|| create(&*disk), Ok)?;
        let lost_payloads = LostPayloads::load(&*disk, &catalog.lacking);
        Ok(Self {
            files: Files::open(disk.clone())?,
            disk,
            catalog,
            lost_payloads,
            writer: None,
            delay: Duration::ZERO,
            _lock: lock,
        })
    }

    /// The large payloads that no owner has given yet.
    pub fn lacking_payloads(&self) -> impl Iterator<Item = &PayloadKey> {
        let dead = self.undoable();
        self.catalog.lacking.iter().filter(move |key| !dead.has_payload(key))
    }

    /// Objects and payloads leave up to 64 MiB free, so that a deletion can still be added, and a pack written again.
    pub(crate) fn spare_bytes(&self) -> u64 {
        let room = self.disk.room();
        room.free_bytes.saturating_sub(room.headroom_bytes() / 4)
    }

    /// Adds a parcel's changes to the next commit. They were saved at most `delay` after the run began.
    pub(crate) fn add(&mut self, parcel: &Parcel, delay: Duration) -> Result<()> {
        // A restore to a time before a deletion has to leave its pack out.
        if !parcel.deletions.is_empty() && delay > self.delay {
            self.finish_pack()?;
            self.delay = delay;
        }
        let began_ms = self.catalog.run.time_ms;
        for block in &parcel.blocks {
            let writer = match self.writer.take() {
                Some(writer) => writer,
                None => self.new_pack(Run { time_ms: self.pack_time_ms(), ..self.catalog.run })?,
            };
            self.writer.insert(writer).add(block)?;
        }
        for (space, deletion) in parcel.deletions.iter().cloned() {
            if deletion == Deletion::Space {
                self.catalog.deleted.insert(space);
            }
            if let Deletion::Cutoff { ty, end_ms } = &deletion {
                let latest = self.catalog.cutoffs.entry(space).or_default().entry(ty.clone()).or_default();
                *latest = (*latest).max(*end_ms);
            }
            self.catalog.undoable.push(Undoable { space, deletion, time_ms: began_ms + 1000 * self.delay.as_secs() });
        }
        Ok(())
    }

    /// The time of the run's latest pack.
    fn pack_time_ms(&self) -> u64 {
        self.catalog.run.time_ms + self.delay.as_millis() as u64
    }

    fn new_pack(&mut self, run: Run) -> Result<PackWriter> {
        self.catalog.next_pack += 1;
        PackWriter::create(&*self.disk, self.catalog.next_pack, run)
    }

    /// The size of the records that have been added since the last commit.
    pub(crate) fn uncommitted_bytes(&self) -> u64 {
        self.writer.as_ref().map_or(0, |writer| writer.record_bytes)
    }

    /// Makes all that has been added count, together with the cuts that describe it. After an error, open the backup again.
    pub(crate) fn commit(&mut self) -> Result<()> {
        self.finish_pack()?;
        self.lost_payloads.store(&*self.disk, &self.catalog.lacking)?;
        self.catalog.store(&*self.disk)
    }

    fn finish_pack(&mut self) -> Result<()> {
        if let Some(writer) = self.writer.take() {
            self.catalog.packs.push(writer.finish(&*self.disk)?);
        }
        Ok(())
    }

    /// Deletes the packs that have been replaced, or that a killed run has left. Call it only while nothing is uncommitted.
    pub(crate) fn remove_unlisted_packs(&self) -> Result<()> {
        let listed = BTreeSet::from_iter(self.catalog.packs.iter().map(|pack| pack.number));
        for folder in [pack::FOLDER, spares::FOLDER] {
            for name in self.disk.list(folder)? {
                if name.parse().is_ok_and(|number| !listed.contains(&number)) {
                    self.disk.remove(&format!("{folder}/{name}"))?;
                    self.disk.sync_dir(folder)?;
                }
            }
        }
        Ok(())
    }
}
