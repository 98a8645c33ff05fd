//! What all of a replica's spaces share: the store, the connections, the clock's last reading and the output queue.

mod room;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Mutex,
    time::Duration,
};

use instep_disk::{Job, Ticket};
use instep_model::SpaceId;
use instep_payload::{Fetcher, Files};
use instep_store::device::Store;
use instep_wire::{Channel, ConnId, Now, PayloadKey, ToNode};
use rand::rngs::StdRng;

pub(crate) use self::room::{Claim, DiskRoom, Level};
use crate::{
    Commit, Config, Error, Event, Output, Result, Stager,
    links::Links,
    outbox::LatelySaved,
    replay::LongHistories,
    value::{Checkpoints, Waists},
};

/// How long received data may go without an fsync. It can be fetched again, so a slow pace costs little and saves flash.
const LAZY_SYNC: Duration = Duration::from_secs(1);
/// Commits stay in memory until they are durable, so this many bytes of them start an fsync at once.
const UNSYNCED_BYTES: u64 = 1 << 20;
/// A local write waits for the fsync of all that was received before it. So for a while after one, this many bytes do.
const UNSYNCED_BYTES_BESIDE_WRITES: u64 = 128 << 10;
const WRITING_LULL: Duration = Duration::from_secs(10);
/// An fsync that takes this long has hung.
const HUNG_AFTER: Duration = Duration::from_secs(30);
/// Time can jump: the process is frozen, or the clock is set. So an fsync is watched, and a gap between two looks counts
/// for two of these at most.
const WATCH_EVERY: Duration = Duration::from_secs(1);
/// The pause after the disk has failed.
pub(crate) const STORAGE_PAUSE: Duration = Duration::from_millis(500);

/// The time, and the earliest moment at which something has asked to be looked at again.
#[derive(Debug)]
pub(crate) struct Clock {
    pub now: Now,
    pub wake_at: Option<Now>,
}

impl Clock {
    /// Whether `at` has come. If not, the replica wakes then.
    pub fn due(&mut self, at: Now) -> bool {
        if at > self.now {
            self.wake(at);
        }
        at <= self.now
    }

    pub fn wake(&mut self, at: Now) {
        self.wake_at = Some(self.wake_at.map_or(at, |earlier| earlier.min(at)));
    }

    /// Asks for another turn at once.
    pub fn again(&mut self) {
        self.wake(self.now);
    }
}

/// Who waits for which fsync.
#[derive(Debug, Default)]
pub(crate) struct Durability {
    /// The last commit that somebody waits for.
    awaited: u64,
    /// The last commit told of in an event.
    told: u64,
    unsynced_since: Option<Now>,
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

#[derive(Debug)]
pub(crate) struct Core {
    pub config: Config,
    pub store: Store,
    pub files: Files,
    pub stager: Stager,
    pub fetcher: Fetcher,
    /// Large payloads that reads have found missing or damaged.
    pub lost_payloads: Mutex<BTreeSet<PayloadKey>>,
    pub lately_saved: LatelySaved,
    pub long_histories: LongHistories,
    pub checkpoints: Checkpoints,
    pub waists: Waists,
    pub links: Links,
    pub clock: Clock,
    pub rng: StdRng,
    /// Orders a space's owners for this device alone, which spreads devices over nodes.
    pub salt: u64,
    pub channels: BTreeMap<Channel, SpaceId>,
    pub last_channel: Channel,
    pub durability: Durability,
    pub room: DiskRoom,
    /// A catch-up has the processor and the disk to itself until then.
    pub catching_up_until: Now,
    pub outputs: VecDeque<Output>,
}

impl Core {
    pub fn tell(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    /// Sends a message, and says how many bytes it took.
    pub fn send(&mut self, conn: ConnId, message: &ToNode) -> u64 {
        let frame = instep_wire::encode(message);
        let bytes = frame.len() as u64;
        self.send_frame(conn, frame);
        bytes
    }

    pub fn spawn<T: Send + 'static>(
        &mut self,
        label: &'static str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Ticket<T> {
        let (job, ticket) = Job::new(label, work);
        self.outputs.push_back(Output::Job(job));
        ticket
    }

    /// Runs `writes` as one commit, which is fsynced without delay. If anything fails, the store is as before.
    pub fn transact<T>(&mut self, writes: impl FnOnce(&mut Self) -> Result<T>) -> Result<(Commit, T)> {
        let value = self.commit(writes)?;
        Ok((self.hurry(), value))
    }

    /// [`Core::transact`] for a step that may free room, which gets all of the reserve if it needs that. It is written at
    /// once, so a step that does not fit never shows.
    pub fn transact_freeing(&mut self, writes: impl Fn(&mut Self) -> Result<()>) -> Result<Commit> {
        // A full disk is what the step is for.
        self.check_disk().or_else(|error| if matches!(error, Error::StorageFull) { Ok(()) } else { Err(error) })?;
        let attempt = |core: &mut Self| {
            core.commit(|core| writes(core).and_then(|()| Ok(core.store.commit_written()?))).map(|()| core.hurry())
        };
        match attempt(self) {
            Err(Error::StorageFull) => {
                self.room.give_up_reserve();
                attempt(self)
            }
            outcome => outcome,
        }
    }

    /// [`Core::transact`], with no hurry about the fsync.
    pub fn commit<T>(&mut self, writes: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.room.look(self.clock.now);
        let commit = if self.room.is_tight() { Store::commit_written } else { Store::commit };
        let result = writes(self).and_then(|value| Ok(commit(&mut self.store).map(|()| value)?));
        result.inspect_err(|error| self.roll_back(error))
    }

    /// Undoes the writes since the last commit, which have met this `error`.
    pub fn roll_back(&mut self, error: &Error) {
        self.store.rollback();
        if matches!(error, Error::StorageFull) {
            self.room.note_refusal(self.clock.now);
        }
    }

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
        self.store.put_off_merges(!self.clock.due(self.catching_up_until));
        while let Some(job) = self.store.next_job() {
            self.outputs.push_back(Output::Job(job));
        }
        let (sync_error, any_error) = (self.store.take_sync_error(), self.store.take_job_error());
        let synced = self.store.synced();
        if synced > self.durability.told {
            self.durability.told = synced;
            self.tell(Event::Durable(Commit(synced)));
            (self.durability.failure, self.durability.watch) = (None, None);
            self.clock.again();
        }
        while let Some((_, event)) = self.durability.events.pop_front_if(|(commit, _)| *commit <= synced) {
            self.tell(event);
        }
        any_error.iter().for_each(|error| tracing::warn!(%error, "the store's background work failed"));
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
        self.store.is_backlogged() || self.unsynced_bytes() >= 4 * UNSYNCED_BYTES
    }

    /// Starts an fsync if one is due. Whatever is committed while it runs shares the next.
    pub fn start_sync(&mut self) {
        let unsynced = self.unsynced_bytes();
        let durability = &mut self.durability;
        if unsynced == 0 {
            durability.unsynced_since = None;
            return;
        }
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
