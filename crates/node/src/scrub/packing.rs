//! Having the store rewrite the closed files of the log as packs, one job at a time.

use std::time::Duration;

use instep_disk::Ticket;
use instep_store::{Offset, Packed, Result};
use instep_wire::Now;

use crate::{
    driver::Config,
    log::{Log, second_look::Urgency},
    ready::Ready,
};

/// The pause after a pack, which leaves the disk to the log's own writes.
const PAUSE: Duration = Duration::from_millis(100);
/// The pause after a job that has found nothing due, unless a segment closes, and after one that has failed.
const REST: Duration = Duration::from_secs(30);

pub(super) struct Packing {
    unpacked_bytes: Option<u64>,
    job: Option<Ticket<Result<Packed>>>,
    next_at: Now,
    /// Where the closed files ended when the last job began. It is `None` while a failure has to be waited out.
    closed_end: Option<Offset>,
    has_complained: bool,
}

impl Packing {
    pub fn new(config: &Config, now: Now) -> Self {
        Self {
            unpacked_bytes: config.unpacked_bytes,
            job: None,
            next_at: now + PAUSE,
            closed_end: None,
            has_complained: false,
        }
    }

    pub fn is_running(&self) -> bool {
        self.job.is_some()
    }

    /// When the next job is due, unless none is called for.
    pub fn due_at(&self, log: &Log) -> Option<Now> {
        (self.unpacked_bytes.is_some() && log.store.closed_log_end() > 0 && !log.is_in_doubt()).then_some(self.next_at)
    }

    pub fn begin(&mut self, log: &Log, ready: &mut Ready) {
        let Some(unpacked_bytes) = self.unpacked_bytes else { return };
        let (job, ticket) = log.store.pack_job(unpacked_bytes);
        self.job = Some(ticket);
        self.closed_end = Some(log.store.closed_log_end());
        ready.start(job);
    }

    /// Takes in the last job, and whether a segment has closed since.
    pub fn collect(&mut self, log: &mut Log, now: Now) {
        if let Some(outcome) = self.job.as_ref().and_then(Ticket::take) {
            self.job = None;
            self.next_at = now + REST;
            match outcome {
                Ok(Packed::Nothing) => {}
                Ok(Packed::Range(_)) => {
                    self.next_at = now + PAUSE;
                    self.has_complained = false;
                }
                Ok(Packed::Damaged(range)) => {
                    log.suspect(range, Urgency::CanWait);
                    self.closed_end = None;
                }
                Err(error) => {
                    if !std::mem::replace(&mut self.has_complained, true) {
                        tracing::warn!(%error, "cannot pack the log; trying again every 30 s");
                    }
                    self.closed_end = None;
                }
            }
        }
        if self.closed_end.is_some_and(|end| end != log.store.closed_log_end()) {
            self.next_at = self.next_at.min(now + PAUSE);
        }
    }
}
