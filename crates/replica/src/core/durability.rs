//! When commits are fsynced, who waits for that, and what follows if the disk fails or hangs.

use std::{collections::VecDeque, time::Duration};

use instep_wire::Now;

use super::Core;
use crate::{Commit, Error, Event, Output, Result};

/// How long received data may go without an fsync. It can be fetched again, so a slow pace costs little and saves flash.
const LAZY_SYNC: Duration = Duration::from_secs(1);
/// Commits stay in memory until they are durable, so this many bytes of them start an fsync at once.
const UNSYNCED_BYTES: u64 = 1 << 20;
/// A local write waits for the fsync of all that was received before it. So for a while after one, this many bytes do.
const UNSYNCED_BYTES_BESIDE_WRITES: u64 = 128 << 10;
const WRITING_LULL: Duration = Duration::from_secs(10);
/// A device that has received nothing for this long may be offline, where no node could make up for a damaged commit.
const STREAM_LULL: Duration = Duration::from_secs(2);
/// An fsync that takes this long has hung.
const HUNG_AFTER: Duration = Duration::from_secs(30);
/// Time can jump: the process is frozen, or the clock is set. So an fsync is watched, and a gap between two looks counts
/// for two of these at most.
const WATCH_EVERY: Duration = Duration::from_secs(1);
/// The pause after the disk has failed.
pub(crate) const STORAGE_PAUSE: Duration = Duration::from_millis(500);

/// Who waits for which fsync.
#[derive(Debug, Default)]
pub(super) struct Durability {
    /// The last commit that somebody waits for.
    awaited: u64,
    /// The last commit told of in an event.
    told: u64,
    unsynced_since: Option<Now>,
    last_unsynced_at: Now,
    /// While an fsync is due, with none ending: the last look at it, and for how long it has been watched.
    watch: Option<(Now, Duration)>,
    /// Until when another local write is likely.
    writing_until: Now,
    events: VecDeque<(u64, Event)>,
    failure: Option<Failure>,
}

#[derive(Debug)]
struct Failure {
    full: bool,
    reason: String,
    retry_at: Now,
}

impl Core {
    /// Asks for all commits so far to be fsynced without delay.
    pub fn hurry(&mut self) -> Commit {
        self.durability.awaited = self.store.committed();
        self.clock.again();
        Commit(self.durability.awaited)
    }

    pub fn expect_writes(&mut self) {
        self.durability.writing_until = self.clock.now + WRITING_LULL;
    }

    /// Tells `event` once all commits so far are durable.
    pub fn tell_durably(&mut self, event: Event) {
        let Commit(commit) = self.hurry();
        self.durability.events.push_back((commit, event));
    }

    /// Whether such an event still waits for its commit to be durable.
    pub fn is_telling(&self, is_such: impl Fn(&Event) -> bool) -> bool {
        self.durability.events.iter().any(|(_, event)| is_such(event))
    }

    /// Fails while fsyncs do or hang, so that writes which cannot be confirmed do not pile up.
    pub fn check_disk(&self) -> Result<()> {
        match &self.durability.failure {
            None => self.check_disk_answers(),
            Some(Failure { full: true, .. }) => Err(Error::StorageFull),
            Some(Failure { reason, .. }) => Err(Error::Storage(std::io::Error::other(reason.clone()))),
        }
    }

    /// Fails while fsyncs hang.
    pub fn check_disk_answers(&self) -> Result<()> {
        let Durability { failure, watch, .. } = &self.durability;
        if failure.is_none() && watch.is_some_and(|(_, watched)| watched >= HUNG_AFTER) {
            return Err(Error::Storage(std::io::Error::new(std::io::ErrorKind::TimedOut, "the disk does not answer")));
        }
        Ok(())
    }

    /// Takes in the store's finished jobs, hands out new ones, and tells what has become durable.
    pub fn collect_store_jobs(&mut self) {
        self.flush_for_room();
        self.store.set_catching_up(!self.clock.due(self.catching_up_until));
        while let Some(job) = self.store.next_job() {
            self.outputs.push_back(Output::Job(job));
        }
        let (sync_error, any_error) = (self.store.take_sync_error(), self.store.take_job_error());
        let synced = self.store.synced();
        self.room.note_durable(synced);
        if synced > self.durability.told {
            self.durability.told = synced;
            self.tell(Event::Durable(Commit(synced)));
            self.durability.failure = None;
            self.durability.watch = None;
            self.clock.again();
        }
        while let Some((_, event)) = self.durability.events.pop_front_if(|(commit, _)| *commit <= synced) {
            self.tell(event);
        }
        if let Some(error) = &any_error {
            tracing::warn!(%error, "the store's background work failed");
        }
        if synced == self.store.committed() {
            return;
        }
        let is_full = |error: &instep_store::Error| matches!(error, instep_store::Error::Full);
        if sync_error.iter().chain(&any_error).any(is_full) {
            self.room.note_refusal(self.clock.now);
        }
        let Some(error) = sync_error else { return };
        let (full, reason) = (is_full(&error), error.to_string());
        self.tell(Event::StorageFailed { full, reason: reason.clone() });
        self.durability.failure = Some(Failure { full, reason, retry_at: self.clock.now + STORAGE_PAUSE });
    }

    fn unsynced_bytes(&self) -> u64 {
        self.store.committed().saturating_sub(self.store.synced())
    }

    /// Whether the disk is so far behind that received data should wait.
    pub fn is_backlogged(&self) -> bool {
        self.store.is_backlogged() || self.unsynced_bytes() >= 4 * UNSYNCED_BYTES || self.awaits_flush()
    }

    /// Starts an fsync if one is due. Whatever is committed while it runs shares the next.
    pub fn start_sync(&mut self) {
        let unsynced = self.unsynced_bytes();
        let durability = &mut self.durability;
        if unsynced == 0 {
            durability.unsynced_since = None;
            if self.store.is_spare_behind() && self.clock.due(durability.last_unsynced_at + STREAM_LULL) {
                self.outputs.extend(self.store.spare_commits_job().map(Output::Job));
            }
            return;
        }
        durability.last_unsynced_at = self.clock.now;
        let since = *durability.unsynced_since.get_or_insert(self.clock.now);
        let most =
            if self.clock.now < durability.writing_until { UNSYNCED_BYTES_BESIDE_WRITES } else { UNSYNCED_BYTES };
        let at = match &durability.failure {
            Some(failure) => failure.retry_at,
            None if durability.awaited > self.store.synced() || unsynced >= most => since,
            None => since + LAZY_SYNC,
        };
        if !self.clock.due(at) {
            return;
        }
        let (looked_at, watched) = durability.watch.get_or_insert((self.clock.now, Duration::ZERO));
        if *watched < HUNG_AFTER {
            *watched +=
                self.clock.now.saturating_sub(std::mem::replace(looked_at, self.clock.now)).min(2 * WATCH_EVERY);
            self.clock.wake(self.clock.now + HUNG_AFTER.saturating_sub(*watched).min(WATCH_EVERY));
        }
        if let Some(job) = self.store.sync_job() {
            durability.unsynced_since = None;
            self.outputs.push_back(Output::Job(job));
        }
    }
}
