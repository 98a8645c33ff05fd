//! The index's background work: its state, which job comes next, and taking in their results.

mod chores;
mod content;
mod flush;
mod merges;
mod tickets;

use std::{
    collections::BTreeSet,
    io,
    ops::Range,
    sync::{Arc, Mutex},
};

use instep_disk::{Job, Ticket};

pub use self::{
    chores::{Cleanup, FSYNC_JOB},
    content::copy_content,
    tickets::{SyncJob, sync_job_then},
};
use self::{
    content::WrittenContent,
    flush::Flush,
    merges::Merged,
    tickets::{Backoff, finished},
};
use super::{Index, TableId, hashing::Lot};
use crate::{
    Error, Offset, Result,
    table::{LiveTypes, Run, Table},
};

fn holes_of_entries(tables: &[Table; 4]) -> usize {
    tables[TableId::Stubs as usize].holes() + tables[TableId::Roots as usize].holes()
}

#[derive(Debug, Default)]
pub struct Jobs {
    /// The last flush begun, and the end of the commits that it covers.
    generation: u64,
    flushed: Offset,
    content: WrittenContent,
    /// The types in which a read has failed since then, although their files had all that the commits have.
    pub intact_content: Mutex<BTreeSet<u64>>,
    /// What [`Flush::recopy`] will be.
    recopy: bool,
    /// How much content has been written since any was last synced, and the job that does that between flushes.
    unsynced_content_bytes: usize,
    syncing_content: SyncJob,
    flush_wanted: bool,
    /// Whether the caller wants it.
    is_flush_owed: bool,
    /// The flush that has not yet succeeded.
    flush: Option<Flush>,
    flushing: Option<Ticket<Result<Vec<Run>>>>,
    flush_backoff: Backoff,
    /// How many damaged blocks of stubs and skip records had been met when the last flush began, and are not merged away.
    holes_at_flush: usize,
    /// The types at the last flush to succeed, or at opening. Keys of any other type in a run are dead for good.
    live: LiveTypes,
    runs_changed: bool,
    merging: Option<Ticket<Result<Merged>>>,
    merge_backoff: Backoff,
    /// During a catch-up, how many flushes have begun since.
    catching_up_for: Option<u64>,
    syncing: SyncJob,
    cleanup: Vec<Cleanup>,
    cleaning: Option<Ticket<(Result<()>, Vec<Cleanup>)>>,
    /// For syncing and cleaning.
    chore_backoff: Backoff,
    error: Option<Error>,
    /// A copy of `error`, if that was of an fsync of the commits.
    sync_error: Option<io::Error>,
    /// Why the last flush failed, if it did.
    flush_error: Option<io::ErrorKind>,
    /// The terms of hashes that no job has been given yet.
    pub lots: Vec<Arc<Lot>>,
    do_writers_wait: bool,
    /// Whether the overlay has hit its hard limit.
    overflowing: bool,
}

impl Jobs {
    pub fn new(generation: u64, flushed: Offset) -> Self {
        Self { generation, flushed, runs_changed: true, ..Self::default() }
    }

    /// The last flush begun, and the end of the commits that it covers.
    pub fn last_flush(&self) -> (u64, Offset) {
        (self.generation, self.flushed)
    }

    /// Takes the next generation for runs that no flush writes, whose keys have these type `numbers`. Also returns
    /// the end of the commits that the runs cover.
    pub fn count_ingested(&mut self, numbers: Range<u64>) -> (u64, Offset) {
        if let Some(live) = &mut self.live {
            Arc::make_mut(live).extend(numbers.clone().map(|number| (number, 0)));
        }
        self.generation += 1;
        self.runs_changed = true;
        (self.generation, self.flushed)
    }
}

impl Index {
    /// Takes in the results of the jobs that have run.
    pub fn collect(&mut self) {
        let jobs = &mut self.jobs;
        let mut new_runs = Vec::new();
        if let Some(result) = finished(&mut jobs.flushing) {
            jobs.flush_error = result.as_ref().err().map(|error| match error {
                Error::Full => io::ErrorKind::StorageFull,
                _ => io::ErrorKind::Other,
            });
            if let Some(runs) = jobs.flush_backoff.note(result, 16, &mut jobs.error) {
                new_runs.extend(TableId::ALL.into_iter().zip(runs));
                // A merge that did not fit may do so now, and an idle device would take hours to ask often enough.
                if jobs.flush.as_ref().is_some_and(|flush| flush.frees_room) {
                    jobs.merge_backoff = Backoff::default();
                }
                if let Some((spare, flush)) = self.commits.spare().zip(jobs.flush.as_ref()) {
                    spare.note_flushed(flush.commits.end);
                }
                jobs.live = jobs.flush.take().and_then(|flush| flush.live);
                jobs.overflowing = false;
                jobs.runs_changed = true;
            } else if let Some(flush) = &mut jobs.flush {
                // A failed fsync may also have dropped content that belongs to the flush after this one.
                flush.recopy = true;
                jobs.recopy = true;
            }
        }
        if let Some(Err(_)) = finished(&mut jobs.syncing_content) {
            // The system may have dropped the content, and reports that to no later fsync.
            jobs.recopy = true;
            jobs.flush_wanted = true;
            if let Some(flush) = &mut jobs.flush {
                flush.recopy = true;
            }
        }
        if let Some(result) = finished(&mut jobs.merging) {
            jobs.runs_changed = true;
            // A merge that is too long says nothing of the room for other writes.
            let error = if matches!(result, Ok(None)) { &mut None } else { &mut jobs.error };
            new_runs.extend(jobs.merge_backoff.note(result.and_then(|run| run.ok_or(Error::Full)), 4096, error));
        }
        let has_new_metadata = new_runs.iter().any(|(table, _)| *table == TableId::Meta);
        for (table, run) in new_runs {
            self.era += u64::from(table == TableId::Stubs);
            jobs.cleanup.push(Cleanup::Remains(self.tables[table as usize].install(run)));
            jobs.holes_at_flush = jobs.holes_at_flush.min(holes_of_entries(&self.tables));
        }
        if let Some(result) = finished(&mut jobs.syncing) {
            jobs.sync_error = result.as_ref().err().map(|error| io::Error::new(error.kind(), error.to_string()));
            jobs.chore_backoff.note(result.map_err(Error::from), 16, &mut jobs.error);
            self.commits.trim();
        }
        if let Some((result, left)) = finished(&mut jobs.cleaning) {
            jobs.chore_backoff.note(result, 16, &mut jobs.error);
            jobs.cleanup.extend(left);
        }
        if has_new_metadata {
            self.clean_up_leftovers();
        }
    }

    pub fn take_job_error(&mut self) -> Option<Error> {
        self.collect();
        self.jobs.error.take()
    }

    /// `mended` says whether the loss of every damaged block met so far has been counted.
    pub fn next_job(&mut self, mended: bool) -> Option<Job> {
        self.collect();
        let urgent = self.hash_job().or_else(|| self.flush_job()).or_else(|| self.content_job());
        urgent.or_else(|| self.dictionaries.next_job()).or_else(|| self.chore_job()).or_else(|| self.merge_job(mended))
    }

    fn hash_job(&mut self) -> Option<Job> {
        let lots = Some(std::mem::take(&mut self.jobs.lots)).filter(|lots| !lots.is_empty())?;
        Some(Job::new("hash", move || lots.into_iter().for_each(|lot| _ = lot.sum())).0)
    }
}
