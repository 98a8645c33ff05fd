//! Opening a store, committing to it, and running its jobs.

use std::sync::{Arc, Mutex};

use instep_disk::{Disk, Job};

use crate::{
    Config, Error, Result, Side,
    folder::{Folder, Upgrade},
    index::{Index, Reach},
    indexing::Backlog,
    scrub::{Scrub, Suspects},
};

/// The store in one folder: a node's [`Store`](crate::Store), or a [device's](crate::device::Store). It is `Send` and `Sync`.
#[derive(Debug)]
pub struct StoreOf<S> {
    pub(crate) index: Index,
    pub(crate) side: S,
    pub(crate) backlog: Backlog,
    pub(crate) suspects: Mutex<Suspects>,
    pub(crate) scrub: Scrub,
    /// Whether opening found damage.
    pub(crate) opened_damaged: bool,
    is_new: bool,
}

impl<S: Side> StoreOf<S> {
    /// Opens or makes the store under `store/`, and takes the disk's lock.
    /// A node's index that is unreadable, or ahead of its log, starts empty, metadata included.
    pub fn open(disk: Arc<dyn Disk>, config: Config) -> Result<Self> {
        let (folder, is_new) = Folder::lock(disk, S::LAYOUT, &config)?;
        let mut store = S::open(&folder, || {
            if !is_new {
                return Index::open(&folder);
            }
            folder.disk.remove_dir("store/index-1")?;
            Index::create(&folder, 0).and_then(|index| folder.write_format(Upgrade::Done).map(|()| (index, false)))
        })?;
        store.is_new = is_new;
        // Until this has succeeded, long histories are only slow.
        if let Err(error) = store.finish_upgrade() {
            tracing::warn!(%error, "cannot index the long histories yet");
            store.rollback();
            store.sync().ok();
        }
        Ok(store)
    }

    /// A store around an index that has just been opened.
    pub(crate) fn resume(index: Index, side: S, opened_damaged: bool) -> Self {
        let mut store = Self::around(index, side);
        store.scrub = Scrub::resume(&store.index);
        store.opened_damaged = opened_damaged;
        store
    }

    pub(crate) fn around(index: Index, side: S) -> Self {
        let (backlog, suspects, scrub) = Default::default();
        Self { index, side, backlog, suspects, scrub, opened_damaged: false, is_new: false }
    }

    /// How much is written between two flushes.
    pub fn overlay_bytes(&self) -> usize {
        self.index.folder.overlay_bytes
    }

    /// Whether `open` made the store.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// Makes the writes since the last commit atomic. Not yet durable. On failure they are rolled back.
    pub fn commit(&mut self) -> Result<()> {
        self.commit_with(Reach::Memory)
    }

    /// Commits, then writes all commits without an fsync: they outlast the process, but maybe not a power cut.
    /// On failure the last writes are rolled back.
    pub fn commit_written(&mut self) -> Result<()> {
        self.commit_with(Reach::System)
    }

    /// Commits, then makes all commits durable, with one fsync. On failure the last writes are rolled back.
    pub fn commit_durably(&mut self) -> Result<()> {
        self.commit_with(Reach::Disk)
    }

    fn commit_with(&mut self, reach: Reach) -> Result<()> {
        self.index.collect();
        self.side.commit(&mut self.index, reach).inspect_err(|_| self.rollback())
    }

    /// Undoes the writes since the last commit.
    pub fn rollback(&mut self) {
        self.index.rollback();
        self.side.rollback();
        self.backlog.restart();
    }

    /// Makes all commits durable, blocking. After a failure they stay readable, and a later call can succeed.
    pub fn sync(&mut self) -> Result<()> {
        Ok(self.index.commits.sync()?)
    }

    /// [`Self::sync`] as a job, or `None` if all is durable or such a job is out. Watch [`Self::synced`].
    pub fn sync_job(&mut self) -> Option<Job> {
        self.index.sync_job()
    }

    /// A mark that grows with each commit.
    pub fn committed(&self) -> u64 {
        self.index.commits.end()
    }

    /// The largest [`Self::committed`] mark that is durable.
    pub fn synced(&self) -> u64 {
        self.index.commits.synced()
    }

    /// Takes in the results of finished jobs, and gives the next one. Call it after commits and after any job ran, until `None`.
    pub fn next_job(&mut self) -> Option<Job> {
        self.index.next_job(!self.needs_scrub())
    }

    /// Has the next commit start a flush, or the first one that can.
    pub fn flush_next(&mut self) {
        self.index.flush_next();
    }

    /// During a catch-up, jobs work out the digests' terms, and no merge starts for a few flushes unless it would mend damage.
    pub fn set_catching_up(&mut self, is_catching_up: bool) {
        self.index.set_catching_up(is_catching_up);
    }

    /// Runs jobs on this thread until there are none.
    pub fn run_jobs(&mut self) {
        while let Some(job) = self.next_job() {
            job.run();
        }
    }

    /// The failure of a job, once. Failed work is tried again by itself.
    pub fn take_job_error(&mut self) -> Option<Error> {
        self.side.take_error().or_else(|| self.index.take_job_error())
    }

    /// The failure of the last job that fsynced the commits, once. No other job's says anything about them.
    pub fn take_sync_error(&mut self) -> Option<Error> {
        self.index.take_sync_error()
    }

    /// Promises that writers pause while [`Self::is_overflowing`]. Otherwise their commits fail then, as on a full disk.
    pub fn trust_writers_to_wait(&mut self) {
        self.index.trust_writers_to_wait();
    }

    /// Whether jobs are so far behind that every writer should pause until one ends.
    pub fn is_overflowing(&self) -> bool {
        self.index.is_overflowing()
    }

    /// Whether a flush is under way that has not failed. It is about to free the commits before it.
    pub fn is_flushing(&self) -> bool {
        self.index.is_flushing()
    }

    /// Whether a flush could begin now, since the last one has succeeded.
    pub fn can_flush(&self) -> bool {
        self.index.is_flush_due(true)
    }

    /// Whether jobs are behind, so that bulk writers should pause until one ends.
    pub fn is_backlogged(&self) -> bool {
        self.index.is_backlogged()
    }

    /// Call it last, to lose the commits that are only in memory. Dropping the store otherwise writes them.
    pub fn abandon(&mut self) {
        self.index.abandon();
    }
}

impl<S> Drop for StoreOf<S> {
    /// Syncs nothing: the disk is left as some crash could have left it.
    fn drop(&mut self) {
        self.index.close();
    }
}
