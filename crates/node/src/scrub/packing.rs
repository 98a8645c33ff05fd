//! Having the store count what the files of the log hold, and rewrite those that are old or partly dead, one job at a time.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use instep_disk::Ticket;
use instep_model::SpaceId;
use instep_store::{Counted, Departed, Offset, Packed, Result, Usage};
use instep_wire::{Backoff, Now};

use crate::{
    driver::Config,
    log::{Log, second_look::Urgency},
    ready::Ready,
};

/// The pause after a pack, which leaves the disk to the log's own writes.
const PAUSE: Duration = Duration::from_millis(100);
/// The pause after a job that has found nothing due, unless a segment closes, and after one that has failed.
const REST: Duration = Duration::from_secs(30);
/// The pauses after those that would free room and have lacked it. A reserve is given up meanwhile, which btrfs is slow to show.
const PAUSES_FOR_ROOM: Backoff = Backoff::new(Duration::from_secs(1), REST);
/// How often a growing log is counted.
const COUNT_EVERY: Duration = Duration::from_secs(3);

enum Running {
    Count(Ticket<Result<Option<Counted>>>),
    Pack(Ticket<Result<Packed>>),
}

pub(super) struct Packing {
    unpacked_bytes: Option<u64>,
    job: Option<Running>,
    pack_at: Now,
    /// Where the closed files ended when the last job began. It is `None` while a failure has to be waited out.
    closed_end: Option<Offset>,
    has_complained: bool,
    pause_for_room: Duration,
    /// When to take a census, if anything has changed since the last.
    count_at: Option<Now>,
    /// The log's durable length and the store's [`deletions`], when the last began.
    counted_to: Offset,
    counted_deletions: Deletions,
    /// No pack is made in the middle of one, which would count it twice.
    is_counting: bool,
    pub usage: Usage,
}

/// What decides which records a pack omits, and which files are due.
type Deletions = (Option<u64>, Arc<BTreeSet<SpaceId>>, Arc<Departed>);

fn deletions(log: &Log) -> Deletions {
    (log.store.deletions_mark(), log.store.spared_spaces(), log.freeing.due.clone())
}

impl Packing {
    pub fn new(config: &Config, now: Now) -> Self {
        Self {
            unpacked_bytes: config.unpacked_bytes,
            job: None,
            pack_at: now + PAUSE,
            closed_end: Some(0),
            has_complained: false,
            pause_for_room: Duration::ZERO,
            count_at: Some(now + PAUSE),
            counted_to: 0,
            counted_deletions: Default::default(),
            is_counting: false,
            usage: Usage::new(),
        }
    }

    pub fn is_running(&self) -> bool {
        self.job.is_some()
    }

    /// Has a census taken by `latest`.
    pub fn count_by(&mut self, latest: Now) {
        self.count_at = Some(self.count_at.map_or(latest, |at| at.min(latest)));
    }

    /// When the next job is due, unless none is called for.
    pub fn due_at(&self, log: &Log) -> Option<Now> {
        let pack_at = (log.store.closed_log_end() > 0 && !self.is_counting).then_some(self.pack_at);
        pack_at.into_iter().chain(self.count_at).min().filter(|_| self.unpacked_bytes.is_some() && !log.is_in_doubt())
    }

    pub fn begin(&mut self, log: &Log, ready: &mut Ready, now: Now) {
        let Some(unpacked_bytes) = self.unpacked_bytes else { return };
        if self.count_at.take_if(|at| *at <= now).is_some() {
            let (job, ticket) = log.store.census_job(unpacked_bytes, Departed::clone(&log.freeing.due));
            self.job = Some(Running::Count(ticket));
            self.counted_to = log.synced();
            self.counted_deletions = deletions(log);
            ready.start(job);
        } else {
            let (job, ticket) = log.store.pack_job(unpacked_bytes);
            self.job = Some(Running::Pack(ticket));
            self.closed_end = Some(log.store.closed_log_end().min(log.synced()));
            ready.start(job);
        }
    }

    /// Takes in the last job, and what has changed in the log since.
    pub fn collect(&mut self, log: &mut Log, now: Now) {
        match &self.job {
            Some(Running::Count(ticket)) => {
                if let Some(outcome) = ticket.take() {
                    self.counted(log, outcome, now);
                }
            }
            Some(Running::Pack(ticket)) => {
                if let Some(outcome) = ticket.take() {
                    self.packed(log, outcome, now);
                }
            }
            None => {}
        }
        if self.closed_end.is_some_and(|end| end != log.store.closed_log_end().min(log.synced())) {
            self.pack_at = self.pack_at.min(now + PAUSE);
        }
        if self.counted_deletions != deletions(log) {
            self.count_by(now);
        } else if self.counted_to != log.synced() {
            self.count_by(now + COUNT_EVERY);
        }
    }

    fn counted(&mut self, log: &mut Log, outcome: Result<Option<Counted>>, now: Now) {
        self.job = None;
        self.is_counting = matches!(outcome, Ok(None));
        match outcome {
            Ok(None) => self.count_by(now + PAUSE),
            Ok(Some(counted)) => {
                let Counted { has_new_due_files, is_last_segment_due, has_due_files, is_searching, .. } = counted;
                self.usage = counted.usage;
                log.shares.note_census(&self.usage);
                log.freeing.done = counted.freed;
                log.freeing.has_due_files = has_due_files;
                log.longest_batch_bytes = log.longest_batch_bytes.max(counted.longest_batch_bytes);
                if is_searching {
                    self.count_by(now + PAUSE);
                } else if !has_due_files {
                    log.store.note_no_file_due().unwrap_or_else(|_| log.store.rollback());
                }
                if is_last_segment_due {
                    log.store.close_segment();
                }
                if has_new_due_files {
                    self.pack_at = self.pack_at.min(now + PAUSE);
                }
            }
            Err(error) => {
                self.complain(&error);
                self.count_by(now + REST);
            }
        }
    }

    fn packed(&mut self, log: &mut Log, outcome: Result<Packed>, now: Now) {
        self.job = None;
        self.pack_at = now + REST;
        match outcome {
            Ok(Packed::Nothing) => {}
            Ok(Packed::Range(_)) => {
                self.pack_at = now + PAUSE;
                self.has_complained = false;
                self.pause_for_room = Duration::ZERO;
                self.count_by(now + if log.freeing.awaits_packs() { PAUSE } else { COUNT_EVERY });
            }
            Ok(Packed::Damaged(range)) => {
                log.suspect(range, Urgency::CanWait);
                self.closed_end = None;
            }
            Err(error) => {
                if log.note_failure(&error) {
                    self.pause_for_room = PAUSES_FOR_ROOM.following(self.pause_for_room);
                    self.pack_at = now + self.pause_for_room;
                }
                self.complain(&error);
                self.closed_end = None;
            }
        }
    }

    fn complain(&mut self, error: &instep_store::Error) {
        if !std::mem::replace(&mut self.has_complained, true) {
            tracing::warn!(%error, "cannot pack the log; trying again within 30 s");
        }
    }
}
