//! The folder of a backup: packs of changes, large payloads as a node keeps them, and the catalog that makes them count.

pub(crate) mod catalog;
mod eras;
mod pack;
mod pruning;

use std::{collections::BTreeSet, io::ErrorKind, sync::Arc};

use catalog::{Catalog, Run, Undoable};
use instep_disk::{Disk, LOCK_FILE, Lock};
use instep_model::{Deletion, DeviceId, SpaceId, TypeName};
use instep_node::backup_protocol::{Block, Parcel};
use instep_payload::Files;
use instep_wire::{Offered, PayloadKey};
use pack::{Listed, PackReader, PackWriter};
pub use pruning::Pruned;

use crate::{Error, Result};

/// What an empty folder may have, as the root of a file system or after a first run that was killed at once.
const NO_CONTENT: [&str; 3] = [LOCK_FILE, "lost+found", "catalog.new"];

const BEYOND_REPAIR: &str = "is missing or damaged, and no run can replace it: it is from before a restore, and the cluster may \
                             lack its changes. Back up to a new folder, and keep this one for what is left of that time";

/// A backup's folder, locked.
pub struct Archive {
    disk: Arc<dyn Disk>,
    pub(crate) files: Files,
    pub(crate) catalog: Catalog,
    writer: Option<PackWriter>,
    _lock: Lock,
}

pub(crate) fn decode(block: &Block) -> Result<Offered> {
    Offered::decode(&block.records, block.space, usize::MAX)
        .map_err(|_| Error::Damaged(format!("a block of space {}", block.space)))
}

impl Archive {
    /// Whether the folder is a backup.
    pub fn is_in(disk: &dyn Disk) -> bool {
        catalog::COPIES.iter().any(|path| disk.open_to_read(path).is_ok())
    }

    /// Opens a backup.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        Self::open_or(disk, |_| Err(Error::NoSource))
    }

    /// Opens the backup of the cluster with this `admin` key, or makes one in an empty folder.
    pub fn open_or_create(disk: Arc<dyn Disk>, admin: DeviceId) -> Result<Self> {
        if !Self::is_in(&*disk) && disk.list("")?.iter().any(|name| !NO_CONTENT.contains(&name.as_str())) {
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
        Ok(Self { files: Files::open(disk.clone())?, disk, catalog, writer: None, _lock: lock })
    }

    /// Gives `take` the wanted blocks in order, and returns the packs in which any are damaged.
    pub(crate) fn read(
        &self,
        mut is_wanted: impl FnMut(&Run, &Listed) -> bool,
        mut take: impl FnMut(Block) -> Result<()>,
    ) -> Result<BTreeSet<String>> {
        let mut damaged = BTreeSet::new();
        for pack in &self.catalog.packs {
            let reader = match PackReader::open(&*self.disk, pack) {
                Err(Error::Damaged(path)) => {
                    damaged.insert(path);
                    continue;
                }
                reader => reader?,
            };
            for listed in reader.index.iter().filter(|listed| is_wanted(&pack.run, listed)) {
                match reader.read(listed) {
                    Ok(block) => take(block)?,
                    Err(_) => _ = damaged.insert(pack::path(pack.number)),
                }
            }
        }
        Ok(damaged)
    }

    /// Reads every change and payload, and shows `see` the batches of each block. Returns what is wrong, in words.
    pub fn verify(&self, mut see: impl FnMut(&Offered)) -> Result<Vec<String>> {
        let mut problems = Vec::new();
        let check = |block: Block| {
            let offered = decode(&block)?;
            see(&offered);
            for key in offered.records.iter().filter_map(|record| record.large_payload(block.space)) {
                if !self.catalog.lacking.contains(&key) && self.files.inspect(&key).is_err() {
                    problems.push(format!("a payload of object {} is missing or damaged", key.tree));
                }
            }
            Ok(())
        };
        let mut damaged = self.read(|_, _| true, check)?;
        for pack in self.catalog.packs.iter().filter(|pack| pack.run.era != self.catalog.run.era) {
            problems.extend(damaged.take(&pack::path(pack.number)).map(|path| format!("{path} {BEYOND_REPAIR}")));
        }
        // A first run may have been killed between the two copies.
        if self.catalog.run.number > 0 {
            damaged.extend(self.unsound_catalogs().map(String::from));
        }
        problems.extend(damaged.into_iter().map(|path| format!("{path} is missing or damaged")));
        Ok(problems)
    }

    /// The large payloads that no owner has given yet.
    pub fn lacking_payloads(&self) -> impl Iterator<Item = &PayloadKey> {
        let dead = self.undoable();
        self.catalog.lacking.iter().filter(move |key| !dead.has_payload(key))
    }

    /// Whether the backup has a space's deletion, which a restore and pruning apply to all of its runs.
    pub fn has_deleted(&self, space: SpaceId) -> bool {
        self.catalog.deleted.contains(&space)
    }

    /// The latest period of each of a space's types that it has a cutoff for. Those too are applied to all runs.
    pub fn expired_periods(&self, space: SpaceId) -> Vec<TypeName> {
        self.catalog.cutoffs.get(&space).into_iter().flatten().map(|(ty, end_ms)| ty.in_period(*end_ms)).collect()
    }

    /// Returns the paths of the packs that are newly gone or cut short. If there are any, every space begins afresh.
    pub(crate) fn find_lost_packs(&mut self) -> Result<Vec<String>> {
        let mut lost = Vec::new();
        for pack in &self.catalog.packs {
            match self.disk.open_to_read(&pack::path(pack.number)).and_then(|file| file.len()) {
                Ok(len) if len >= pack.index.end() => {}
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => lost.push(pack.number),
            }
        }
        lost.retain(|number| self.catalog.note_lost_pack(*number));
        Ok(lost.into_iter().map(pack::path).collect())
    }

    /// Until it is made up for, a lost pack stays listed, so that `verify` and a restore report it.
    pub(crate) fn forget_packs_taken_again(&mut self) {
        let Catalog { packs, lost_packs, .. } = &mut self.catalog;
        packs.retain(|pack| {
            let is_taken_again = lost_packs.get(&pack.number).is_some_and(BTreeSet::is_empty);
            !(is_taken_again && matches!(PackReader::open(&*self.disk, pack), Err(Error::Damaged(_))))
        });
        lost_packs.retain(|_, spaces| !spaces.is_empty());
    }

    /// Adds a parcel's changes to the next commit.
    pub(crate) fn add(&mut self, parcel: &Parcel) -> Result<()> {
        for block in &parcel.blocks {
            let writer = match self.writer.take() {
                Some(writer) => writer,
                None => self.new_pack(self.catalog.run)?,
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
            self.catalog.undoable.push(Undoable { space, deletion, time_ms: self.catalog.run.time_ms });
        }
        Ok(())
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
        if let Some(writer) = self.writer.take() {
            self.catalog.packs.push(writer.finish(&*self.disk)?);
        }
        self.catalog.store(&*self.disk)
    }

    /// Deletes the packs that have been replaced, or that a killed run has left. Call it just after a commit.
    pub(crate) fn remove_unlisted_packs(&self) -> Result<()> {
        let listed = BTreeSet::from_iter(self.catalog.packs.iter().map(|pack| pack.number));
        let names = self.disk.list(pack::FOLDER)?;
        for number in names.iter().filter_map(|name| name.parse().ok()).filter(|number| !listed.contains(number)) {
            self.disk.remove(&pack::path(number))?;
            self.disk.sync_dir(pack::FOLDER)?;
        }
        Ok(())
    }
}
