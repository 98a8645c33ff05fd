//! Merging a table's runs, which drops dead keys and the traces of damage.

use std::sync::Arc;

use instep_disk::Job;

use super::tickets::start;
use crate::{
    Error,
    index::{Index, TableId, authors::AUTHORS_NUMBER, open::index_dir},
    table::Run,
};

/// Merges can be put off for this many flushes, each of which costs lookups a run more.
const FLUSHES_WITHOUT_MERGES: u64 = 6;

/// The run that a merge has made, unless there was no room.
pub(super) type Merged = Option<(TableId, Run)>;

impl Index {
    /// Lets merges drop the keys of types that are gone before any flush, which an idle device never has. Every commit
    /// must be durable.
    pub(in crate::index) fn note_durable_types(&mut self) {
        let numbers = self.catalog.from(0).map(|(number, _)| number).chain([AUTHORS_NUMBER]);
        self.jobs.live = Some(Arc::new(numbers.map(|number| (number, 0)).collect()));
    }

    /// Has the runs of the metadata up to this `generation` become one, which drops old values. Says whether they have.
    pub fn merge_metadata(&mut self, generation: u64) -> bool {
        let table = &mut self.tables[TableId::Meta as usize];
        self.jobs.runs_changed |= std::mem::replace(&mut table.merge_through, generation) != generation;
        !table.owes_merge()
    }

    pub fn set_catching_up(&mut self, is_catching_up: bool) {
        self.jobs.catching_up_for = is_catching_up.then(|| self.jobs.catching_up_for.unwrap_or(0));
    }

    pub(in crate::index) fn is_catching_up(&self) -> bool {
        self.jobs.catching_up_for.is_some()
    }

    pub(super) fn merge_job(&mut self, mended: bool) -> Option<Job> {
        let is_put_off = self.jobs.catching_up_for.is_some_and(|flushes| flushes < FLUSHES_WITHOUT_MERGES);
        if self.jobs.merging.is_some() || is_put_off && self.holes() == 0 || !self.jobs.merge_backoff.is_over() {
            return None;
        }
        let mended = mended && !self.folder.is_node() && !self.is_alarmed();
        // Jobs are asked for all the time, and the answer only changes with the runs.
        if !(std::mem::take(&mut self.jobs.runs_changed)
            || self.table(TableId::Meta).is_worn()
            || (mended && self.holes() > 0))
        {
            return self.spare_job();
        }
        let trees = self.catalog.from(0).map(|(_, state)| state.summary.trees).sum();
        let (id, rewrite) = TableId::ALL.into_iter().find_map(|id| {
            let has_entries = matches!(id, TableId::Stubs | TableId::Roots);
            let is_flushed = !has_entries || self.jobs.flush.is_none() && !self.has_unflushed_holes();
            let table = Some(self.table(id)).filter(|table| mended && is_flushed || table.holes() == 0)?;
            let live = self.jobs.live.clone().filter(|_| id != TableId::Meta);
            Some((id, table.plan_merge(has_entries.then_some(trees), live)?))
        })?;
        // The merge removes the trace of any damage, so what was done about it has to be durable first.
        let save = (self.table(id).holes() > 0).then(|| self.commits.saver());
        let may_wait = !self.folder.is_node() && save.is_none();
        Some(start("merge", &self.folder, &mut self.jobs.merging, move || {
            save.map_or(Ok(()), |save| save())?;
            match rewrite.merge() {
                Err(Error::Full) if may_wait => Ok(None),
                outcome => Ok(Some((id, outcome?))),
            }
        }))
    }

    /// Takes a merge's place, so that none replaces the run meanwhile.
    fn spare_job(&mut self) -> Option<Job> {
        let write_spare = self.table(TableId::Meta).plan_spare()?;
        let (disk, dir) = (self.folder.disk.clone(), index_dir(self.edition));
        Some(start("merge", &self.folder, &mut self.jobs.merging, move || {
            let run = write_spare()?;
            disk.sync_dir(&dir)?;
            Ok(Some((TableId::Meta, run)))
        }))
    }
}
