//! Reading the log in order, in jobs: its end to give it parity, and all of it, once in each cycle, to find damage early.

use std::time::Duration;

use instep_disk::Ticket;
use instep_store::{Offset, Result, Swept, Usage};
use instep_wire::Now;

use super::packing::Packing;
use crate::{
    driver::Config,
    log::{Log, second_look::Urgency},
    ready::Ready,
};

/// The metadata key of the offset at which the scrub goes on.
const SCRUBBED: &[u8] = b"scrubbed";
/// The pause between jobs of the scrub or after a failure, and between passes of the scrub.
const STEP: Duration = Duration::from_millis(250);
const REST: Duration = Duration::from_secs(30);
const COMPLAINT_PAUSE: Duration = Duration::from_secs(60);
/// The most that one job reads with ample memory, and the least that one of the scrub does. That has to take in several stripes.
const MOST_BYTES: u64 = 32 << 20;
const LEAST_BYTES: u64 = 4 << 20;
/// The scrub stores its place each time that it has come this much further.
const NOTED_BYTES: u64 = 256 << 20;

pub(crate) struct Sweeps {
    parity_after: Option<Duration>,
    job_bytes: u64,
    /// How long the scrub may take to read all of the log, unless it is turned off.
    scrub_cycle: Option<Duration>,
    /// The job that is out, and whether it is the scrub's.
    job: Option<(Ticket<Result<Swept>>, bool)>,
    /// How far the log has parity, where the job that adds to it starts, and when.
    covered: Offset,
    cover_from: Offset,
    cover_at: Now,
    /// When to look whether the index still has its note of `covered`.
    note_at: Now,
    scrub_from: Offset,
    /// How far this pass has reported what it found.
    reported: Offset,
    scrub_at: Now,
    complain_at: Now,
    /// Its jobs take turns with these, since they delete the files whose parity these write.
    packing: Packing,
}

impl Sweeps {
    pub fn new(config: &Config, log: &Log, now: Now) -> Self {
        let (store, first) = (&log.store, now + STEP);
        let stored = store.meta(SCRUBBED).ok().flatten().and_then(|bytes| bytes.try_into().ok());
        let scrub_from = stored.map(u64::from_le_bytes).filter(|from| *from < store.log_synced()).unwrap_or(0);
        let (covered, cover_from) = store.parity_at_opening();
        Self {
            parity_after: config.parity_after,
            job_bytes: (config.memory.part(MOST_BYTES as usize) as u64).max(LEAST_BYTES),
            scrub_cycle: (config.scrub_trees_per_s > 0).then_some(config.scrub_cycle),
            job: None,
            covered,
            cover_from,
            cover_at: first,
            note_at: first,
            scrub_from,
            reported: scrub_from,
            scrub_at: first,
            complain_at: now,
            packing: Packing::new(config, now),
        }
    }

    pub fn usage(&self) -> &Usage {
        &self.packing.usage
    }

    /// Takes in the last job, and starts the next if it is due. The scrub goes on only if it `may_scrub`.
    /// Returns the records with large payloads that the scrub has come to.
    pub fn step(&mut self, log: &mut Log, ready: &mut Ready, may_scrub: bool, now: Now) -> Vec<Offset> {
        let mut payloads = Vec::new();
        if let Some((outcome, is_scrub)) = self.job.as_ref().and_then(|(job, is_scrub)| Some((job.take()?, *is_scrub)))
        {
            self.job = None;
            let failure = match outcome {
                Ok(mut swept) => {
                    let failure = swept.parity_error.take().map(Into::into);
                    if !swept.files_with_dead.is_empty() {
                        self.packing.count_by(now);
                    }
                    if is_scrub {
                        payloads = self.scrubbed(log, swept, now);
                    } else if failure.is_none() {
                        self.covered = swept.covered;
                        self.cover_from = swept.resume;
                        log.store.note_parity(swept.covered).unwrap_or_else(|_| log.store.rollback());
                    }
                    failure
                }
                Err(error) => Some(error),
            };
            if failure.is_some() {
                self.cover_at = self.cover_at.max(now + STEP);
            }
            if let Some(error) = failure.filter(|_| now >= self.complain_at) {
                tracing::warn!(%error, "cannot check the log or renew its parity; trying again");
                self.complain_at = now + COMPLAINT_PAUSE;
            }
        }
        if now >= self.note_at {
            self.note_at = now + REST;
            // An index that was built again has no note, and an idle log brings no job that would make one.
            if log.store.noted_parity().is_none() {
                self.covered = self.covered.min(self.cover_from);
            }
        }
        self.packing.collect(log, now);
        if self.job.is_none() && !self.packing.is_running() {
            self.begin(log, ready, may_scrub && payloads.is_empty(), now);
        }
        payloads
    }

    fn begin(&mut self, log: &Log, ready: &mut Ready, may_scrub: bool, now: Now) {
        let synced = log.synced();
        let cover_after = self.parity_after.filter(|_| self.covered < synced && now >= self.cover_at);
        let scrub_cycle = self.scrub_cycle.filter(|_| may_scrub && !log.is_in_doubt() && now >= self.scrub_at);
        // Whichever has waited longer goes first.
        let sweep_at = cover_after.map(|_| self.cover_at).into_iter().chain(scrub_cycle.map(|_| self.scrub_at)).min();
        if self.packing.due_at(log).is_some_and(|pack_at| pack_at <= sweep_at.unwrap_or(now)) {
            return self.packing.begin(log, ready, now);
        }
        let (range, is_scrub) = match (cover_after, scrub_cycle) {
            (Some(after), _) if scrub_cycle.is_none() || self.cover_at <= self.scrub_at => {
                // A copy brings a log far faster than jobs with pauses between them could cover it.
                self.cover_at = if synced - self.covered > self.job_bytes { now } else { now + after };
                (self.cover_from..self.covered + self.job_bytes, false)
            }
            (_, Some(cycle)) => {
                let share = synced as f64 * STEP.div_duration_f64(cycle);
                self.scrub_at = now + STEP;
                (self.scrub_from..self.reported + (share as u64).clamp(LEAST_BYTES, self.job_bytes), true)
            }
            _ => return,
        };
        let Some((job, ticket)) = log.store.sweep_job(range, self.parity_after.is_some()) else { return };
        self.job = Some((ticket, is_scrub));
        ready.start(job);
    }

    fn scrubbed(&mut self, log: &mut Log, swept: Swept, now: Now) -> Vec<Offset> {
        let Swept { next, resume, damaged, mut payloads, is_at_end, .. } = swept;
        payloads.retain(|offset| *offset >= self.reported);
        if let Some(first) = damaged.first() {
            log.suspect(first.start..next, Urgency::CanWait);
            self.scrub_from = first.start;
            self.reported = self.reported.max(first.start);
            payloads.retain(|offset| *offset < first.start);
            return payloads;
        }
        let before = self.scrub_from / NOTED_BYTES;
        self.scrub_from = resume;
        self.reported = next;
        if is_at_end {
            self.scrub_from = 0;
            self.reported = 0;
            self.scrub_at = now + REST;
        }
        if self.scrub_from / NOTED_BYTES != before {
            let store = &mut log.store;
            let stored = store.put_meta(SCRUBBED, &self.scrub_from.to_le_bytes()).and_then(|()| store.commit());
            stored.unwrap_or_else(|_| store.rollback());
        }
        payloads
    }
}
