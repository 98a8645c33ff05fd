//! Opening a store, committing to it, and running its jobs.

use std::sync::{Arc, Mutex};

use instep_disk::{Disk, Job};

use crate::{
    Config, Error, Result,
    folder::{Folder, Upgrade},
    index::{Index, Reach},
    indexing::Backlog,
    node_log::{self, NodeLog},
    scrub::{Scrub, Suspects},
    set_apart,
};

/// The store in one folder. It is `Send` and `Sync`.
#[derive(Debug)]
pub struct Store {
    pub(crate) index: Index,
    /// A device has none.
    pub(crate) log: Option<NodeLog>,
    pub(crate) backlog: Backlog,
    pub(crate) suspects: Mutex<Suspects>,
    pub(crate) scrub: Scrub,
    /// Whether opening found damage.
    pub(crate) opened_damaged: bool,
    is_new: bool,
}

impl Store {
    /// Opens or makes the store under `store/`, and takes the disk's lock.
    /// A node's index that is unreadable, or ahead of its log, starts empty, metadata included.
    pub fn open(disk: Arc<dyn Disk>, config: Config) -> Result<Self> {
        let (folder, is_new) = Folder::lock(disk, &config)?;
        if folder.is_node() {
            set_apart::tidy(&*folder.disk)?;
        }
        let opened = if is_new {
            folder.disk.remove_dir("store/index-1")?;
            Index::create(&folder, 0).and_then(|index| folder.write_format(Upgrade::Done).map(|()| (index, false)))
        } else {
            Index::open(&folder)
        };
        let (index, log, damaged) = match folder.is_node() {
            true => node_log::open(&folder, opened).map(|(index, log, reset)| (index, Some(log), reset))?,
            false => opened.map(|(index, lost)| (index, None, lost))?,
        };
        let mut store = Self::around(index, log);
        (store.scrub, store.opened_damaged, store.is_new) = (Scrub::resume(&store.index), damaged, is_new);
        if damaged && !folder.is_node() {
            store.suspect_everything(true);
            store.scrub.lost_commit = true;
            store.index.doubts_places = true;
        }
        if !folder.is_node() {
            store.recall_losses()?;
        }
        // Until this has succeeded, long histories are only slow.
        if let Err(error) = store.finish_upgrade() {
            tracing::warn!(%error, "cannot index the long histories yet");
            store.rollback();
        }
        Ok(store)
    }

    pub(crate) fn around(index: Index, log: Option<NodeLog>) -> Self {
        let (backlog, suspects, scrub) = Default::default();
        Self { index, log, backlog, suspects, scrub, opened_damaged: false, is_new: false }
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
        let mark = self.log.as_ref().filter(|_| self.index.has_writes()).map(|log| log.put_mark(&mut self.index));
        self.index.commit(reach).inspect_err(|_| self.rollback())?;
        if let Some((log, mark)) = self.log.as_mut().zip(mark) {
            log.marked = mark;
        }
        Ok(())
    }

    /// Undoes the writes since the last commit.
    pub fn rollback(&mut self) {
        self.index.rollback();
        self.backlog.restart();
    }

    /// Makes all commits durable, blocking. After a failure they stay readable, and a later call can succeed.
    pub fn sync(&mut self) -> Result<()> {
        Ok(self.index.commits.sync()?)
    }

    /// [`Store::sync`] as a job, or `None` if all is durable or such a job is out. Watch [`Store::synced`].
    pub fn sync_job(&mut self) -> Option<Job> {
        self.index.sync_job()
    }

    /// A mark that grows with each commit.
    pub fn committed(&self) -> u64 {
        self.index.commits.end()
    }

    /// The largest [`Store::committed`] mark that is durable.
    pub fn synced(&self) -> u64 {
        self.index.commits.synced()
    }

    /// Takes in the results of finished jobs, and gives the next one. Call it after commits and after any job ran, until `None`.
    pub fn next_job(&mut self) -> Option<Job> {
        self.index.next_job(!self.needs_scrub())
    }

    /// While `put_off`, starts no merge for the next few flushes, unless it would mend damage.
    pub fn put_off_merges(&mut self, put_off: bool) {
        self.index.put_off_merges(put_off);
    }

    /// Runs jobs on this thread until there are none.
    pub fn run_jobs(&mut self) {
        while let Some(job) = self.next_job() {
            job.run();
        }
    }

    /// The failure of a job, once. Failed work is tried again by itself.
    pub fn take_job_error(&mut self) -> Option<Error> {
        self.log.as_mut().and_then(NodeLog::take_error).or_else(|| self.index.take_job_error())
    }

    /// Whether jobs are behind, so that bulk writers should pause until one ends.
    pub fn is_backlogged(&self) -> bool {
        self.index.is_backlogged()
    }
}

impl Drop for Store {
    /// Syncs nothing: the disk is left as some crash could have left it.
    fn drop(&mut self) {
        self.index.close();
    }
}
