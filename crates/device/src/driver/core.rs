//! What the driver's lock guards, and how the replica's inputs and outputs are passed on.

use std::sync::Arc;

use instep_calls::{Access, Waiters};
use instep_disk::Job;
use instep_model::SpaceId;
use instep_net::LinkEvent;
use instep_replica::{Now, Output, PREPARE_JOB, Replica};
use tokio::sync::Notify;

use super::{
    ClusterFile, is_fsync,
    jobs::Jobs,
    links::{Input, Links},
};
use crate::{Result, Status, clock::Clock};

pub(crate) struct Core {
    pub(crate) replica: Replica,
    pub(crate) waiters: Waiters,
    pub(crate) clock: Clock,
    /// [`Options::site_news`](crate::Options::site_news).
    pub(super) site_news: Option<Arc<dyn Fn() + Send + Sync>>,
    links: Links,
    cluster_file: ClusterFile,
    jobs: Jobs,
    /// Short jobs, which the driver's thread does itself once it has given up the lock.
    own_jobs: Vec<Job>,
}

impl Core {
    pub(super) fn new(replica: Replica, links: Links, cluster_file: ClusterFile, waiters: Waiters, jobs: Jobs) -> Self {
        Self {
            replica,
            waiters,
            clock: Clock::start(),
            site_news: None,
            links,
            cluster_file,
            jobs,
            own_jobs: Vec::new(),
        }
    }

    /// The time. After a sleep, the links are given up before anything that waited in them is taken for news.
    pub(super) fn now(&mut self, work: &Notify) -> Now {
        let (now, has_slept) = self.clock.read();
        if has_slept {
            self.replica.wake(now);
            self.drain(now);
            work.notify_one();
        }
        now
    }

    pub(crate) fn go_online(&mut self, now: Now) {
        if self.links.go_online() {
            self.replica.wake_afresh(now);
        }
    }

    pub(super) fn access(&mut self) -> Access<'_> {
        Access { replica: &mut self.replica, waiters: &mut self.waiters, is_offline: self.links.is_offline() }
    }

    pub(crate) fn status(&self, space: SpaceId, now: Now) -> Result<Status> {
        let status = self.replica.status(space, now)?;
        let failure = self.links.failure(status.problem.as_ref());
        let traffic = self.links.traffic();
        Ok(Status::new(status, (traffic.bytes_received(), traffic.bytes_sent()), failure.as_deref()))
    }

    pub(crate) fn bytes_received(&self) -> u64 {
        self.links.traffic().bytes_received()
    }

    /// Takes in what the links reported, does one slice of work, and says when to come back.
    pub(super) fn step(&mut self, arrived: impl Iterator<Item = Input>, now: Now) -> Option<Now> {
        for input in arrived {
            match self.links.accept(input) {
                (conn, LinkEvent::Connected(_)) => {
                    self.cluster_file.note_connected();
                    self.replica.connected(conn, now);
                }
                (conn, LinkEvent::Hello(hello)) => self.replica.greeted(conn, hello.capabilities),
                (conn, LinkEvent::Frame(frame)) => self.replica.received(conn, frame, now),
                (conn, LinkEvent::Arriving(bytes)) => self.replica.arriving(conn, bytes, now),
                (conn, LinkEvent::Flushed(bytes)) => self.replica.sent(conn, bytes, now),
                (conn, LinkEvent::Closed(instep_net::LinkError::OtherNode(map))) => {
                    self.replica.closed(conn, now);
                    self.replica.learn_map(*map);
                }
                (conn, LinkEvent::Closed(instep_net::LinkError::OtherKey { found, .. })) => {
                    self.replica.met_other_key(conn, found, now);
                }
                (conn, LinkEvent::Closed(_)) => self.replica.closed(conn, now),
            }
        }
        if let Some(map) = self.cluster_file.take_changed() {
            self.replica.use_cluster_file(map, now);
        }
        self.replica.tick(now);
        let has_only_news = self.replica.has_only_news();
        while let Some(job) = self.next_job(now) {
            if has_only_news && job.label() == PREPARE_JOB { self.own_jobs.push(job) } else { self.jobs.spawn(job) }
        }
        if let Some(tell) = self.site_news.as_ref().filter(|_| self.replica.take_news_for_box()) {
            tell();
        }
        self.replica.next_wake()
    }

    /// Whether every job has a thread, after another try at those that were refused.
    pub(super) fn staff_jobs(&self) -> bool {
        self.jobs.staff()
    }

    /// The jobs that [`Core::step`] has left to its caller.
    pub(super) fn take_own_jobs(&mut self) -> Vec<Job> {
        std::mem::take(&mut self.own_jobs)
    }

    /// Does all that the replica asks for.
    pub(super) fn drain(&mut self, now: Now) {
        if let Some(job) = self.drain_but_fsync(now) {
            self.jobs.spawn(job);
        }
    }

    /// [`Core::drain`], except that an fsync of the commits is left to the caller. One at most is out at a time.
    pub(super) fn drain_but_fsync(&mut self, now: Now) -> Option<Job> {
        let mut fsync = None;
        while let Some(job) = self.next_job(now) {
            if fsync.is_none() && is_fsync(&job) { fsync = Some(job) } else { self.jobs.spawn(job) }
        }
        fsync
    }

    /// Does what the replica asks for, up to its next job.
    fn next_job(&mut self, now: Now) -> Option<Job> {
        loop {
            match self.replica.poll(now)? {
                Output::Dial { conn, node, approach } => {
                    self.links.dial(conn, node, approach);
                    if let Some(read) = self.cluster_file.note_dial(now) {
                        return Some(read);
                    }
                }
                Output::Send { conn, frame } => self.links.send(conn, frame),
                Output::Close { conn } => self.links.close(conn),
                Output::Event(event) => self.waiters.tell(event, &mut self.replica, now),
                Output::Job(job) => return Some(job),
            }
        }
    }

    /// Makes every commit durable, and tells those who wait for that. No other work is started.
    pub(super) fn flush(&mut self) -> Result<()> {
        let flushed = self.replica.flush();
        self.waiters.decide_writes(&mut self.replica);
        match flushed.inspect_err(|_| drop(self.replica.flush())) {
            // Each call has had its own answer. What else has not fitted can be fetched or worked out again.
            Err(instep_replica::Error::StorageFull) => return Ok(()),
            flushed => flushed?,
        }
        let ((now, _), waiters) = (self.clock.read(), &mut self.waiters);
        while let Some(output) = self.replica.poll(now) {
            if let Output::Event(event) = output {
                waiters.tell(event, &mut self.replica, now);
            }
        }
        Ok(())
    }

    /// Cuts the links and ends all waits.
    pub(super) fn into_parts(self) -> (Replica, Jobs) {
        (self.replica, self.jobs)
    }
}
