//! Starting a job, taking its result, and spacing out those that fail.

use std::io;

use instep_disk::{Job, Ticket};

use crate::{
    Error, Result,
    folder::Folder,
    log::{Files, Log},
};

/// A job that makes a log durable, while it is out.
pub type SyncJob = Option<Ticket<io::Result<()>>>;

/// A job for `log`, unless it is durable or `slot` has one out.
pub fn sync_job(label: &'static str, folder: &Folder, log: &Log, slot: &mut SyncJob) -> Option<Job> {
    sync_job_then(label, folder, log, slot, || ())
}

/// The same, and the job calls `then` if it has succeeded.
pub fn sync_job_then(
    label: &'static str,
    folder: &Folder,
    log: &Log<impl Files>,
    slot: &mut SyncJob,
    then: impl FnOnce() + Send + 'static,
) -> Option<Job> {
    if slot.is_some() || log.synced() == log.end() {
        return None;
    }
    let save = log.saver();
    Some(start(label, folder, slot, move || save().map(|()| then())))
}

/// Makes a job that holds the folder's lock while it works, and puts its ticket in `slot`.
pub(super) fn start<T: Send + 'static>(
    label: &'static str,
    folder: &Folder,
    slot: &mut Option<Ticket<T>>,
    work: impl FnOnce() -> T + Send + 'static,
) -> Job {
    let folder = folder.clone();
    let (job, ticket) = Job::new(label, move || (work(), drop(folder)).0);
    *slot = Some(ticket);
    job
}

/// The result of the job in `slot`, once it has one.
pub(super) fn finished<T>(slot: &mut Option<Ticket<T>>) -> Option<T> {
    slot.as_ref()?.take().inspect(|_| *slot = None)
}

/// Spaces out the attempts at work that fails. With no clock here, it counts the times that a job is asked for.
#[derive(Debug, Default)]
pub(super) struct Backoff {
    failures: u32,
    pub(super) asks_left: u32,
}

impl Backoff {
    pub(super) fn is_over(&mut self) -> bool {
        let over = self.asks_left == 0;
        self.asks_left = self.asks_left.saturating_sub(1);
        over
    }

    pub(super) fn note<T>(&mut self, result: Result<T>, most_asks: u32, error: &mut Option<Error>) -> Option<T> {
        self.failures = if result.is_ok() { 0 } else { (self.failures + 1).min(16) };
        self.asks_left = most_asks.min((1 << self.failures) - 1);
        result.map_err(|failure| *error = Some(failure)).ok()
    }
}
