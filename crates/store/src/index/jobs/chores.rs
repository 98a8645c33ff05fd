//! Syncing the commits, and deleting files that are no longer needed.

use std::sync::Arc;

use instep_disk::Job;

use super::tickets::{start, sync_job};
use crate::{
    Error, Offset,
    index::{Index, TableId},
    log::Segments,
    table::{Leftovers, Remains},
};

/// Commits that nobody asks to have synced are synced at this size, which frees their memory.
const UNSYNCED_BYTES: u64 = 1 << 20;

/// The label of the job that makes commits durable.
pub const FSYNC_JOB: &str = "sync commits";

/// Something to free off the caller's thread.
#[derive(Debug)]
pub enum Cleanup {
    /// The content files before an offset. With the greatest offset, their folder goes too.
    Content(Arc<Segments>, Offset),
    Leftovers(Leftovers),
    /// Replaced overlays and runs. Closing a deleted file is what frees its blocks.
    Remains(#[expect(dead_code, reason = "held to be dropped")] Remains),
}

impl Index {
    /// Only the metadata's runs can have anything of an erased object. Other tables' wait for the next opening.
    pub(in crate::index) fn clean_up_leftovers(&mut self) {
        self.jobs.cleanup.extend(self.table(TableId::Meta).leftovers().map(Cleanup::Leftovers));
    }

    pub fn take_sync_error(&mut self) -> Option<Error> {
        self.collect();
        self.jobs.sync_error.take().map(Error::from)
    }

    pub fn sync_job(&mut self) -> Option<Job> {
        self.collect();
        sync_job(FSYNC_JOB, &self.folder, &self.commits, &mut self.jobs.syncing)
    }

    /// See [`crate::device::Store::spare_commits_job`]. It takes the place of an fsync, which would only wait for it.
    pub fn spare_commits_job(&mut self) -> Option<Job> {
        self.collect();
        let copy = self.commits.spare_copier().filter(|_| self.jobs.syncing.is_none())?;
        Some(start("copy commits", &self.folder, &mut self.jobs.syncing, move || {
            copy();
            Ok(())
        }))
    }

    pub(super) fn chore_job(&mut self) -> Option<Job> {
        let jobs = &mut self.jobs;
        if !jobs.chore_backoff.is_over() {
            return None;
        }
        if jobs.cleaning.is_none() && !jobs.cleanup.is_empty() {
            let mut cleanup = std::mem::take(&mut jobs.cleanup);
            let is_content = |item: &Cleanup| matches!(item, Cleanup::Content(..));
            let save = cleanup.iter().any(is_content).then(|| self.commits.saver());
            return Some(start("clean up", &self.folder, &mut jobs.cleaning, move || {
                for item in &cleanup {
                    if let Cleanup::Leftovers(leftovers) = item
                        && let Err(error) = leftovers.remove()
                    {
                        tracing::debug!(%error, "old runs stay until after the next flush");
                    }
                }
                cleanup.retain(is_content);
                let delete = |item: &Cleanup| match item {
                    Cleanup::Content(files, Offset::MAX) => files.remove_all(),
                    Cleanup::Content(files, offset) => files.drop_before(*offset),
                    Cleanup::Leftovers(_) | Cleanup::Remains(_) => Ok(()),
                };
                match save.map_or(Ok(()), |save| save()).and_then(|()| cleanup.iter().try_for_each(delete)) {
                    Ok(()) => (Ok(()), Vec::new()),
                    Err(error) => (Err(error.into()), cleanup),
                }
            }));
        }
        let due = self.commits.end() - self.commits.synced() >= UNSYNCED_BYTES && jobs.flushing.is_none();
        due.then(|| sync_job(FSYNC_JOB, &self.folder, &self.commits, &mut jobs.syncing))?
    }
}
