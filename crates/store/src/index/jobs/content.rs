//! A device's content between flushes. The commits have a copy of it until its own files are synced.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use instep_disk::Job;

use super::{Jobs, tickets::start};
use crate::{
    Offset, Result,
    index::{
        Index,
        operation::{self, Operation},
    },
    log::{Segments, View},
};

/// Content is synced this often for each flush. All at once, it would hold up the fsyncs that writers wait for.
const CONTENT_SYNCS_PER_OVERLAY: usize = 12;

/// The content written since a flush, by type.
pub(super) type WrittenContent = BTreeMap<u64, (Arc<Segments>, Range<Offset>)>;

/// Passes the content in the commits from `from` on to `write`, with its type's number and its offset.
pub fn copy_content(
    commits: View<'_>,
    from: Offset,
    mut write: impl FnMut(u64, Offset, &[u8]) -> io::Result<()>,
) -> Result<()> {
    let mut records = commits.records(from);
    while let Some(record) = records.next()? {
        let Some(body) = record.body else { continue };
        operation::for_each(body, |operation| match operation {
            Operation::Content(number, offset, bytes) => Ok(write(number, offset, bytes)?),
            Operation::Put(..) | Operation::Amend(..) | Operation::Slab(..) => Ok(()),
        })?;
    }
    Ok(())
}

impl Jobs {
    /// Where the commits begin that no checkpoint covers, if they have the content at `offset` of the type with this `number`.
    pub fn commits_with(&self, number: u64, offset: Offset) -> Option<Offset> {
        let has = |content: &WrittenContent| content.get(&number).is_some_and(|(_, range)| range.contains(&offset));
        match &self.flush {
            Some(flush) => (has(&flush.content) || has(&self.content)).then_some(flush.commits.start),
            None => has(&self.content).then_some(self.flushed),
        }
    }

    pub fn wrote_content(&mut self, number: u64, files: &Arc<Segments>, offset: Offset, len: usize) {
        self.unsynced_content_bytes += len;
        self.note_content(number, files, offset, len);
    }

    /// Sees to content that an earlier process has committed. If an fsync of its failed, what the files seem to have may be in
    /// the system's cache alone, where no further fsync looks. So it is written again before its commits go.
    pub fn restore_content(&mut self, number: u64, files: &Arc<Segments>, offset: Offset, bytes: &[u8]) {
        if files.has(offset, bytes) {
            self.recopy = true;
            self.note_content(number, files, offset, bytes.len());
        } else {
            self.wrote_content(number, files, offset, bytes.len());
            files.write_or_owe(offset, bytes);
        }
    }

    fn note_content(&mut self, number: u64, files: &Arc<Segments>, offset: Offset, len: usize) {
        let (_, range) = self.content.entry(number).or_insert_with(|| (files.clone(), offset..offset));
        *range = range.start.min(offset)..range.end.max(offset + len as u64);
    }
}

impl Index {
    /// It never runs beside a flush, whose fsync could then succeed although this one had met a lost write.
    pub(super) fn content_job(&mut self) -> Option<Job> {
        let jobs = &mut self.jobs;
        let due = jobs.unsynced_content_bytes > self.folder.overlay_bytes / CONTENT_SYNCS_PER_OVERLAY;
        if !due || jobs.flush.is_some() || jobs.syncing_content.is_some() {
            return None;
        }
        jobs.unsynced_content_bytes = 0;
        let content = jobs.content.clone();
        let sync = move || content.into_values().try_for_each(|(files, range)| files.sync(range));
        Some(start("sync content", &self.folder, &mut jobs.syncing_content, sync))
    }

    /// Where the commits end that the checkpoint covers, unless a job is out that fsyncs content.
    pub fn settled_flush(&self) -> Option<Offset> {
        (self.jobs.flush.is_none() && self.jobs.syncing_content.is_none()).then_some(self.jobs.flushed)
    }

    /// A job that does `work`, which fsyncs content. [`Index::settled_flush`] must allow that.
    pub fn wiping_job(&mut self, work: impl FnOnce() -> io::Result<()> + Send + 'static) -> Job {
        assert!(self.settled_flush().is_some(), "the system reports a lost write to one fsync only");
        start("wipe", &self.folder, &mut self.jobs.syncing_content, work)
    }
}
