//! The replica with its links, its jobs and its disk.

use std::{collections::VecDeque, time::Duration};

use instep_calls::{Access, Waiters};
use instep_disk::{Job, Volume};
use instep_model::SpaceId;
use instep_replica::{FSYNC_JOB, Now, Output, Replica};

use super::{Stop, links::Links};
use crate::{Result, Status, clock::Clock};

/// The store mostly fills freed blocks again within this time. After it, they are given back to the browser.
const TIDYING_PAUSE: Duration = Duration::from_secs(5);

pub(crate) struct Core {
    pub(crate) replica: Replica,
    pub(super) links: Links,
    waiters: Waiters,
    clock: Clock,
    /// An fsync is ahead of the others.
    jobs: VecDeque<Job>,
    volume: Volume,
    tidy_at: Option<Now>,
}

impl Core {
    pub(super) fn new(replica: Replica, links: Links, waiters: Waiters, volume: Volume) -> Self {
        Self { replica, links, waiters, clock: Clock::start(), jobs: VecDeque::new(), volume, tidy_at: None }
    }

    /// The time. After a sleep, the links are given up before anything that waited in them is taken for news.
    pub(super) fn now(&mut self) -> Now {
        let (now, has_slept) = self.clock.read();
        if has_slept {
            self.replica.wake(now);
            self.drain(now);
        }
        now
    }

    pub(super) fn access(&mut self) -> Access<'_> {
        Access { replica: &mut self.replica, waiters: &mut self.waiters, is_offline: false }
    }

    pub(crate) fn status(&self, space: SpaceId, now: Now) -> Result<Status> {
        Ok(Status::new(self.replica.status(space, now)?, self.links.traffic, self.links.last_failure.as_deref()))
    }

    /// Does all that the replica asks for, but its jobs.
    pub(super) fn drain(&mut self, now: Now) {
        while let Some(output) = self.replica.poll(now) {
            match output {
                Output::Dial { conn, node, .. } => self.links.dial(conn, node),
                Output::Send { conn, frame } => self.links.send(conn, &frame),
                Output::Close { conn } => self.links.close(conn),
                Output::Event(event) => self.waiters.tell(event, &mut self.replica, now),
                Output::Job(job) if job.label() == FSYNC_JOB => self.jobs.push_front(job),
                Output::Job(job) => self.jobs.push_back(job),
            }
        }
    }

    /// Does an fsync, or else one other job and a slice of work. Says how soon to come back.
    pub(super) fn step(&mut self) -> Duration {
        let job = self.jobs.pop_front();
        let is_fsync = job.as_ref().is_some_and(|job| job.label() == FSYNC_JOB);
        job.into_iter().for_each(Job::run);
        let now = self.now();
        if is_fsync {
            self.replica.collect_fsync();
            self.drain(now);
            return Duration::ZERO;
        }
        self.links.report_sent(&mut self.replica, now);
        self.replica.tick(now);
        self.drain(now);
        self.tidy(now);
        let wakes = [self.replica.next_wake(), self.links.next_look(now), self.tidy_at, self.jobs.front().map(|_| now)];
        wakes.into_iter().flatten().min().map_or(Duration::MAX, |at| at.saturating_sub(now))
    }

    fn tidy(&mut self, now: Now) {
        if self.tidy_at.is_some_and(|at| at <= now)
            && let Err(error) = self.volume.tidy()
        {
            tracing::warn!(%error, "cannot give unused storage back to the browser");
            self.tidy_at = None;
        }
        self.tidy_at = self.volume.is_untidy().then(|| self.tidy_at.unwrap_or(now + TIDYING_PAUSE));
    }

    pub(super) fn stop(mut self, how: Stop) -> Result<()> {
        let flushed = if how == Stop::Cleanly { self.replica.flush() } else { Ok(()) };
        self.waiters.decide_writes(&mut self.replica);
        match flushed {
            // Each call has had its own answer. What else has not fitted can be fetched or worked out again.
            Err(instep_replica::Error::StorageFull) => Ok(()),
            flushed => Ok(flushed?),
        }
    }
}
