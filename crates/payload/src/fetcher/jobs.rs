//! The slow work on the files of fetches: checking what is there, fsyncing, and publishing.

use std::io;

use instep_disk::{Job, Ticket, folder_of};
use instep_wire::Now;

use super::{Attempt, Fetch, Fetcher, Output};
use crate::{
    download::{self, Parts},
    files::partial_path,
};

/// Complete payloads wait while this many jobs are publishing others, and then go together.
const PUBLISH_JOBS: usize = 4;
const PUBLISH_BATCH: usize = 32;
/// The same on a node. Each file takes an fsync of its own, and a file system commits those that it is given together at once.
const NODE_PUBLISH_JOBS: usize = 64;
const NODE_PUBLISH_BATCH: usize = 8;

const CHECKPOINT_JOB: &str = "sync part of a payload";
const PUBLISH_JOB: &str = "sync payloads";

/// Whether a fetcher's job only fsyncs a bounded amount, so that a sound disk ends it soon.
pub fn is_fsync(job: &Job) -> bool {
    [CHECKPOINT_JOB, PUBLISH_JOB].contains(&job.label())
}

/// What a job did to the files of its attempts.
#[derive(Debug, Clone, Copy)]
pub(super) enum Done {
    Counted(Option<u32>),
    Checkpointed,
    Published,
}

#[derive(Debug)]
pub(super) struct Running {
    attempts: Vec<Attempt>,
    ticket: Ticket<io::Result<Done>>,
}

impl Fetcher {
    /// Has the downloads that are under way fsynced, if enough has come of them.
    pub(super) fn checkpoint_if_due(&mut self) {
        let is_open = |fetch: &Fetch| !fetch.in_job && fetch.parts.as_ref().is_some_and(|parts| !parts.is_complete());
        let attempts = self.unsynced.due(|attempt| self.fetches.get(&attempt).is_some_and(is_open));
        if attempts.is_empty() {
            return;
        }
        for attempt in &attempts {
            self.unsynced.begin_sync(*attempt, self.now);
        }
        let (files, keys) =
            (self.files.clone(), Vec::from_iter(attempts.iter().map(|it| self.fetches[it].key.clone())));
        self.start_job(CHECKPOINT_JOB, attempts, move || {
            for key in &keys {
                download::sync_partial(&files, key)?;
                files.disk.sync_dir(folder_of(&partial_path(key)))?;
            }
            Ok(Done::Checkpointed)
        });
    }

    pub(super) fn publish(&mut self) {
        let jobs = if self.is_on_node() { NODE_PUBLISH_JOBS } else { PUBLISH_JOBS };
        while !self.complete.is_empty() && self.jobs.len() < jobs {
            let count = match self.is_on_node() {
                true => self.complete.len().div_ceil(jobs - self.jobs.len()).min(NODE_PUBLISH_BATCH),
                false => self.complete.len().min(PUBLISH_BATCH),
            };
            let attempts: Vec<_> = self.complete.drain(..count).collect();
            let keys: Vec<_> = attempts.iter().map(|attempt| self.fetches[attempt].key.clone()).collect();
            let files = self.files.clone();
            self.start_job(PUBLISH_JOB, attempts, move || download::publish(&files, &keys).map(|()| Done::Published));
        }
    }

    pub(super) fn start_job(
        &mut self,
        label: &'static str,
        attempts: Vec<Attempt>,
        work: impl FnOnce() -> io::Result<Done> + Send + 'static,
    ) {
        for attempt in &attempts {
            self.fetches.entry(*attempt).and_modify(|fetch| fetch.in_job = true);
        }
        let (job, ticket) = Job::new(label, work);
        self.jobs.push(Running { attempts, ticket });
        self.outputs.push_back(Output::Job(job));
    }

    pub(super) fn collect_jobs(&mut self, now: Now) {
        for Running { attempts, ticket } in std::mem::take(&mut self.jobs) {
            match ticket.take() {
                Some(result) => {
                    for attempt in attempts {
                        self.job_ended(attempt, &result, now);
                    }
                }
                None => self.jobs.push(Running { attempts, ticket }),
            }
        }
    }

    fn job_ended(&mut self, attempt: Attempt, result: &io::Result<Done>, now: Now) {
        let Some(fetch) = self.fetches.get_mut(&attempt) else { return };
        fetch.in_job = false;
        if !self.unsynced.has_room() {
            self.ready.extend(self.links.keys());
        }
        self.unsynced.end_sync(attempt, result.is_ok().then_some(now));
        match result {
            Ok(Done::Checkpointed) if fetch.cancelled => self.shelve(attempt),
            _ if fetch.cancelled => drop(self.remove(attempt)),
            Ok(Done::Counted(sound)) => fetch.parts = Some(Parts::new(&fetch.key, *sound)),
            Ok(Done::Checkpointed) => self.checkpoint_if_due(),
            Ok(Done::Published) => {
                self.trouble.note_published();
                self.finish(attempt);
            }
            Err(error) => self.start_over(attempt, io::Error::new(error.kind(), error.to_string()), now),
        }
        self.advance(attempt, false);
    }
}
