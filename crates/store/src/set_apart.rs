//! Giving up a node's damaged log: its files move to a folder of their own, where they can still be read.
//!
//! One durable file decides it, and each opening of the store finishes the move. So a crash leaves the log either in
//! use or set apart, and never a part of each.

use std::{collections::BTreeMap, sync::Arc};

use instep_disk::Disk;
use instep_model::SpaceId;

use crate::{
    Offset, Record, Result, Store,
    deletions::Omissions,
    folder::{Folder, read_numbers, write_numbers},
    log::{Files, NodeFiles, View},
    record::Repairs,
    scan::Scan,
};

const PREFIX: &str = "set-apart-";
/// The file with the log's [`Limits`] has the first name until all files have moved. A folder with neither is rubbish.
const MOVING: &str = "moving";
const LIMITS: &str = "limits";

/// What a node knew of its log when it set that apart.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Limits {
    /// Every record that ends by here was saved.
    pub saved: Offset,
    /// The records of each of these spaces that end by here had been given up.
    pub dropped: BTreeMap<SpaceId, Offset>,
}

impl Limits {
    fn to_numbers(&self) -> Vec<u64> {
        let numbers = |(space, end): (&SpaceId, &Offset)| {
            Vec::from_iter(space.0.as_chunks().0.iter().map(|part| u64::from_le_bytes(*part)).chain([*end]))
        };
        std::iter::once(self.saved).chain(self.dropped.iter().flat_map(numbers)).collect()
    }

    fn from_numbers(numbers: &[u64]) -> Option<Self> {
        let (saved, dropped) = numbers.split_first()?;
        let entry = |[space @ .., end]: &[u64; 5]| {
            Some((SpaceId(space.map(u64::to_le_bytes).as_flattened().try_into().ok()?), *end))
        };
        Some(Self { saved: *saved, dropped: dropped.as_chunks().0.iter().map(entry).collect::<Option<_>>()? })
    }
}

/// A log that has been set apart. Any thread may read it.
#[derive(Debug)]
pub struct SetApart {
    /// Its folder, within the node's.
    pub dir: String,
    /// If their file is damaged too, nothing counts as saved or as given up.
    pub limits: Limits,
    /// Where it ends.
    pub end: Offset,
    files: Arc<NodeFiles>,
    folder: Folder,
}

impl SetApart {
    /// [`Store::read_log`].
    pub fn read(&self, from: Offset) -> impl Iterator<Item = Result<Record>> {
        let view = View { segments: &*self.files, salt: self.folder.salt, tail_start: self.end, tail: &[] };
        Scan::new(view, Omissions::default(), from).decoded(Repairs::AreChanges)
    }

    /// Deletes its files.
    pub fn discard(&self) -> Result<()> {
        let disk = &self.folder.disk;
        disk.remove(&format!("{}/{LIMITS}", self.dir))?;
        disk.sync_dir(&self.dir)?;
        disk.remove_dir(&self.dir)?;
        // It may have erased records, which a power cut must not bring back.
        Ok(disk.sync_dir(instep_disk::folder_of(&self.dir))?)
    }
}

/// The numbers of the folders, oldest first.
fn numbers(disk: &dyn Disk) -> Result<Vec<u32>> {
    let mut numbers = Vec::from_iter(disk.list("store")?.iter().filter_map(|it| it.strip_prefix(PREFIX)?.parse().ok()));
    numbers.sort_unstable();
    Ok(numbers)
}

fn dir(number: u32) -> String {
    format!("store/{PREFIX}{number}")
}

/// Finishes what was begun with the folders: moving the log into one, or deleting one. Call it before the index is opened.
pub fn tidy(disk: &dyn Disk) -> Result<()> {
    for dir in numbers(disk)?.into_iter().map(dir) {
        // The last process may have died before the names here were durable.
        disk.sync_dir(&dir)?;
        let names = disk.list(&dir)?;
        if names.iter().any(|name| name == MOVING) {
            move_log(disk, &dir)?;
        } else if !names.iter().any(|name| name == LIMITS) {
            disk.remove_dir(&dir)?;
        }
    }
    Ok(())
}

fn move_log(disk: &dyn Disk, dir: &str) -> Result<()> {
    for index in disk.list("store")?.iter().filter(|name| name.starts_with("index-")) {
        disk.remove_dir(&format!("store/{index}"))?;
    }
    for part in ["log", "parity"] {
        let (from, to) = (format!("store/{part}"), format!("{dir}/{part}"));
        disk.list(&from)?
            .iter()
            .try_for_each(|name| disk.rename(&format!("{from}/{name}"), &format!("{to}/{name}")))?;
        disk.sync_dir(&to)?;
        disk.sync_dir(&from)?;
    }
    disk.sync_dir("store")?;
    disk.rename(&format!("{dir}/{MOVING}"), &format!("{dir}/{LIMITS}"))?;
    Ok(disk.sync_dir(dir)?)
}

impl Store {
    /// Durably gives up the log and the index. Drop the store then. It opens empty the next time.
    pub fn set_apart(&self, limits: &Limits) -> Result<()> {
        self.set_apart_later(limits)()
    }

    /// [`Store::set_apart`] for another thread.
    pub fn set_apart_later(&self, limits: &Limits) -> impl FnOnce() -> Result<()> + Send + use<> {
        let (disk, limits) = (self.index.folder.disk.clone(), limits.to_numbers());
        move || {
            // A try that has failed leaves a folder, which the next one uses.
            let last = numbers(&*disk)?.pop().unwrap_or(1);
            let next = last.saturating_add(disk.list(&dir(last))?.iter().any(|name| name == LIMITS).into());
            write_numbers(&*disk, &format!("{}/{MOVING}", dir(next)), &limits)
        }
    }

    /// The logs that had been set apart when the store was opened, oldest first.
    pub fn logs_set_apart(&self) -> Result<Vec<SetApart>> {
        let folder = &self.index.folder;
        let open = |dir: String| {
            let numbers = read_numbers(&*folder.disk, &format!("{dir}/{LIMITS}")).ok().flatten();
            let limits = numbers.and_then(|numbers| Limits::from_numbers(&numbers)).unwrap_or_default();
            let files = NodeFiles::open(folder.disk.clone(), &dir, folder.salt)?;
            files.salvage();
            Ok(SetApart { dir, limits, end: files.stored_end()?, files, folder: folder.clone() })
        };
        numbers(&*folder.disk)?.into_iter().map(dir).map(open).collect()
    }
}
