//! Deleting runs that are no longer needed. Their old values may be of erased objects, so a failure is made up for.

use std::{
    io,
    sync::{Arc, atomic::Ordering},
};

use super::{Shape, Table, chain::Generations};
use crate::spare;

impl Shape {
    /// Deletes a run's copies, or leaves that to [`Table::leftovers`].
    pub(super) fn remove_run(&self, path: &str) {
        for path in self.copies(path) {
            if let Err(error) = self.disk.remove(&path) {
                tracing::warn!(%error, path, "cannot delete a run that is no longer needed");
                self.has_leftovers.store(true, Ordering::Release);
            }
        }
    }

    /// The flushes of the run, spare or draft with this file name.
    fn generations_of(&self, name: &str) -> Option<Generations> {
        let name = name.strip_prefix(spare::PREFIX).unwrap_or(name);
        let range = name.strip_suffix(".new").unwrap_or(name).strip_prefix(self.name)?.strip_prefix('-')?;
        let (first, last) = range.split_once('-')?;
        first.parse().ok().zip(last.parse().ok())
    }
}

/// The files that have only a part of the flushes of a sound run. Runs only grow, so no job takes such a name again.
#[derive(Debug)]
pub struct Leftovers {
    shape: Arc<Shape>,
    sound: Vec<Generations>,
}

impl Leftovers {
    pub fn remove(&self) -> io::Result<()> {
        let Shape { disk, dir, .. } = &*self.shape;
        let is_part =
            |part: Generations| self.sound.iter().any(|&run| run != part && run.0 <= part.0 && part.1 <= run.1);
        disk.sync_dir(dir)?;
        let mut outcome = Ok(());
        for name in disk.list(dir)?.iter().filter(|name| self.shape.generations_of(name).is_some_and(is_part)) {
            outcome = outcome.and(disk.remove(&format!("{dir}/{name}")));
        }
        outcome.and(disk.sync_dir(dir))
    }
}

impl Table {
    /// What can go by now, if a deletion has failed since the table was opened.
    pub fn leftovers(&self) -> Option<Leftovers> {
        let sound = self.runs.iter().filter(|run| run.file.is_sound()).map(|run| run.generations);
        let has_any = self.shape.has_leftovers.load(Ordering::Acquire);
        has_any.then(|| Leftovers { shape: self.shape.clone(), sound: sound.collect() })
    }
}
