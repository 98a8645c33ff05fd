//! Flushing: when the overlays are full, and writing them to runs, which makes the commits before unnecessary.

use std::{
    io,
    ops::Range,
    sync::{Arc, Mutex},
};

use instep_disk::Job;

use super::{
    Cleanup,
    content::{WrittenContent, copy_content},
    holes_of_entries,
    tickets::start,
};
use crate::{
    Error, Offset, Result,
    folder::Folder,
    index::{
        Index, TableId,
        authors::AUTHORS_NUMBER,
        open::{checkpoint_path, index_dir},
        outbox_files::{COPY_NUMBERS, DeadFiles},
    },
    log::{Segments, View},
    table::{LiveTypes, Rewrite, Run, Table},
};

/// Opening replays the commits since the last flush, so those too are limited, to this many overlays' worth.
const COMMIT_BYTES_PER_OVERLAY_BYTE: usize = 3;
/// Commits are refused once the overlay is this many times its size, and at least `OVERFLOW_BYTES`.
const OVERFLOW_FACTOR: usize = 6;
const OVERFLOW_BYTES: usize = 60 << 20;
/// What a hash in memory counts for. Less than its size, so that very many busy types do not flush all the time.
const HASH_LOAD_BYTES: usize = 512;
/// Adding a slab takes longer for each that its run has, so a join has a flush after so many.
const MOST_SLABS: usize = 512;

/// Makes all commits up to a point unnecessary.
#[derive(Debug, Clone)]
pub(super) struct Flush {
    folder: Folder,
    edition: u64,
    generation: u64,
    first_of_changes: u64,
    commit_files: Arc<Segments>,
    spare_commit_files: Option<Arc<Segments>>,
    pub commits: Range<Offset>,
    pub content: WrittenContent,
    /// Whether the content has to be copied from the commits again, because writes of it may have been lost.
    pub recopy: bool,
    /// Whether a device has asked for it, which it does to free room.
    pub frees_room: bool,
    rewrites: Vec<Rewrite>,
    dead_outbox_files: DeadFiles,
    pub live: LiveTypes,
}

impl Flush {
    /// Whether content had been dropped when the flush began. Its file may be gone, and no erasure would look there again.
    fn has_dropped(&self, number: u64, offset: Offset) -> bool {
        let start = self.live.as_ref().and_then(|live| live.get(&number));
        !COPY_NUMBERS.contains(&number) && start.is_none_or(|start| offset < *start)
    }

    fn run(&self) -> Result<Vec<Run>> {
        let Folder { disk, salt, .. } = &self.folder;
        if self.recopy {
            let commits = View { segments: &*self.commit_files, salt: *salt, tail_start: self.commits.end, tail: &[] };
            copy_content(commits, self.commits.start, |number, offset, bytes| {
                if self.has_dropped(number, offset) {
                    return Ok(());
                }
                let copies = if number == COPY_NUMBERS[0] { &COPY_NUMBERS[..] } else { &[number] };
                let copies = copies.iter().filter_map(|copy| Some(&self.content.get(copy)?.0));
                self.folder.write_forgivingly(copies, offset, bytes).map(drop)
            })?;
        }
        self.content.values().try_for_each(|(files, range)| files.sync(range.clone()))?;
        let runs = self.rewrites.iter().map(Rewrite::run).collect::<Result<_>>()?;
        disk.sync_dir(&index_dir(self.edition))?;
        self.folder.write_small_file(
            &checkpoint_path(self.edition),
            &[self.generation, self.commits.end, self.first_of_changes],
        )?;
        for files in [&self.commit_files].into_iter().chain(&self.spare_commit_files) {
            files.drop_before(self.commits.end).ok();
        }
        self.dead_outbox_files.delete();
        Ok(runs)
    }
}

impl Index {
    /// Whether every flush that has been begun is done.
    pub fn can_ingest(&self) -> bool {
        self.jobs.flush.is_none()
    }

    /// The generation that follows the checkpoint's, if no flush has taken it.
    pub(in crate::index) fn next_generation(&self) -> Option<u64> {
        self.can_ingest().then_some(self.jobs.generation + 1)
    }

    /// The generation of a flush that begins now. A growing run has the one before it.
    pub(in crate::index) fn flush_generation(&self) -> u64 {
        self.jobs.generation + 1 + u64::from(self.table(TableId::Stubs).growing_run().is_some())
    }

    /// How full the overlay is.
    pub fn load_bytes(&self) -> usize {
        // A flush frees the outbox's dead files along with the commits.
        let commit_bytes = (self.unflushed_bytes() + self.outbox.dead_bytes()) as usize + self.draft.bytes.len();
        // A flush stores the hashes that are in memory, and frees them.
        let held_bytes =
            self.tables.iter().map(Table::overlay_bytes).sum::<usize>() + self.unsettled.len() * HASH_LOAD_BYTES;
        (held_bytes + self.crowded.bytes).max(commit_bytes / COMMIT_BYTES_PER_OVERLAY_BYTE)
    }

    /// Whether a device has met damage among its stubs or skip records since the last flush began. The merge that drops those has to
    /// follow a flush: commits may amend them, and no merge can take the growing run.
    pub(super) fn has_unflushed_holes(&self) -> bool {
        !self.folder.is_node() && holes_of_entries(&self.tables) > self.jobs.holes_at_flush
    }

    pub fn is_flush_due(&self, wanted: bool) -> bool {
        let due = wanted
            || self.jobs.flush_wanted
            || self.has_unflushed_holes()
            || self.table(TableId::Roots).grown_ranks().nth(MOST_SLABS).is_some()
            || self.load_bytes() >= self.folder.overlay_bytes;
        // A flush would retire the lost commit that the doubt comes from.
        due && self.jobs.flush.is_none() && !self.doubts_places
    }

    /// Whether a device's flush was asked for during another, which has ended. It frees room, so it waits for no write.
    pub(in crate::index) fn is_flush_owed(&self) -> bool {
        self.jobs.is_flush_owed && !self.folder.is_node() && self.is_flush_due(false)
    }

    /// Follows a commit. With `flush`, which needs it to have been settled, sets the overlays aside.
    pub(in crate::index) fn committed(&mut self, flush: bool, flush_wanted: bool, cleanup: Vec<Cleanup>) {
        self.jobs.cleanup.extend(cleanup);
        let is_asked_for = flush_wanted || self.jobs.is_flush_owed;
        self.jobs.is_flush_owed = !flush && is_asked_for;
        self.jobs.flush_wanted = !flush && (flush_wanted || self.jobs.flush_wanted);
        if flush {
            self.write_crowded();
            let (generation, jobs) = (self.flush_generation(), &mut self.jobs);
            let starts = self.catalog.from(0).map(|(number, state)| (number, state.content.start));
            let live = Some(Arc::new(starts.chain([(AUTHORS_NUMBER, 0)]).collect()));
            let first = std::mem::replace(&mut jobs.generation, generation) + 1;
            jobs.unsynced_content_bytes = 0;
            jobs.intact_content = Mutex::default();
            jobs.holes_at_flush = holes_of_entries(&self.tables);
            if let Some(flushes) = &mut jobs.catching_up_for {
                *flushes += 1;
            }
            let freeze = |table: TableId| {
                self.tables[table as usize]
                    .freeze((first, jobs.generation), live.clone().filter(|_| table != TableId::Meta))
            };
            jobs.flush = Some(Flush {
                rewrites: TableId::ALL.map(freeze).into(),
                dead_outbox_files: self.outbox.take_dead(),
                folder: self.folder.clone(),
                edition: self.edition,
                generation: jobs.generation,
                first_of_changes: self.first_of_changes,
                commit_files: self.commits.segments().clone(),
                spare_commit_files: self.commits.spare_segments().cloned(),
                commits: std::mem::replace(&mut jobs.flushed, self.commits.end())..self.commits.end(),
                content: std::mem::take(&mut jobs.content),
                recopy: std::mem::take(&mut jobs.recopy),
                frees_room: is_asked_for && !self.folder.is_node(),
                live,
            });
        }
        let limit = OVERFLOW_BYTES.max(OVERFLOW_FACTOR * self.folder.overlay_bytes);
        self.jobs.overflowing = self.jobs.flush.is_some() && self.load_bytes() >= limit;
    }

    /// Whether the overlay is full while the last one is still being written. Not while that is failing: then only a
    /// writer's further attempts bring on the next try.
    pub fn is_backlogged(&self) -> bool {
        let writing = self.jobs.flush.is_some() && self.jobs.flush_backoff.asks_left == 0;
        writing && self.load_bytes() >= self.folder.overlay_bytes
    }

    /// Whether a flush is under way that has not failed.
    pub fn is_flushing(&self) -> bool {
        self.jobs.flush.is_some() && self.jobs.flush_error.is_none()
    }

    /// The length of the commits since the last flush began.
    pub fn unflushed_bytes(&self) -> u64 {
        self.commits.end() - self.jobs.flushed
    }

    /// Whether the overlay is at its hard limit, behind a flush that is merely slow.
    pub fn is_overflowing(&self) -> bool {
        self.jobs.overflowing && self.jobs.flush_error.is_none()
    }

    pub fn trust_writers_to_wait(&mut self) {
        self.jobs.do_writers_wait = true;
    }

    /// Fails if the overlay may not grow. Writers that wait for a slow flush are stopped only by one that fails.
    pub(in crate::index) fn check_overflow(&self) -> Result<()> {
        match self.jobs.flush_error {
            _ if !self.jobs.overflowing => Ok(()),
            _ if !self.jobs.do_writers_wait => Err(Error::Full),
            Some(kind) => Err(io::Error::new(kind, "the index cannot be written").into()),
            None => Ok(()),
        }
    }

    pub fn flush_job(&mut self) -> Option<Job> {
        let jobs = &mut self.jobs;
        if jobs.flushing.is_some() || jobs.syncing_content.is_some() || !jobs.flush_backoff.is_over() {
            return None;
        }
        let (flush, save) = (jobs.flush.clone()?, self.commits.saver());
        Some(start("flush", &self.folder, &mut jobs.flushing, move || {
            save().map_err(Error::from).and_then(|()| flush.run())
        }))
    }

    /// The generation of the last flush that has begun.
    pub fn last_generation(&self) -> u64 {
        self.jobs.generation
    }
}
