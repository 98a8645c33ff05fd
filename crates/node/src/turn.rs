//! One turn of the node: all that follows from the inputs since the last, in the order of a change's path.

use std::{
    collections::{BTreeSet, vec_deque},
    time::Duration,
};

use instep_disk::{GONE, Job};
use instep_feed::Notice;
use instep_payload::Output as Fetch;
use instep_wire::{ConnId, Now, PayloadKey};

use crate::{
    Error, Saver, audit, damage,
    disk_watch::{Health, PAYLOAD_PATIENCE},
    imprint::Imprint,
    layout::Lane,
    log::Revealed,
    message::Message,
    peers::HEARTBEAT,
    share,
    shared::Shared,
    start,
    transition::Hearsay,
};

/// How often the index and the ledger are made durable. Both can be made again from the log and the peers.
const CHECKPOINT: Duration = Duration::from_secs(1);
/// How often the memory of spaces that have gone idle is freed.
const SWEEP: Duration = Duration::from_secs(10);
/// The pause after the disk has refused a write.
const DISK_RETRY: Duration = Duration::from_millis(200);

pub(crate) struct Timers {
    /// When the last turn was. An input can move the clock past a timer without causing a turn.
    pub turned_at: Now,
    /// When the node last looked at a write that it waits for.
    looked_at: Now,
    is_set_apart_due: bool,
    pub hearsay: Hearsay,
    beat_at: Now,
    checkpoint_at: Now,
    sweep_at: Now,
    audit_at: Now,
    /// Set while the log cannot be made durable: when to try again, and how much was durable.
    log_trouble: Option<(Now, u64)>,
    /// Set while the index cannot be written: when to try again.
    index_trouble: Option<Now>,
    /// The last error behind either.
    disk_error: String,
}

impl Timers {
    pub fn new(shared: &Shared) -> Self {
        Self {
            turned_at: shared.now,
            looked_at: shared.now,
            is_set_apart_due: false,
            hearsay: Hearsay::default(),
            beat_at: shared.now,
            checkpoint_at: shared.now + CHECKPOINT,
            sweep_at: shared.now + SWEEP,
            audit_at: shared.now + audit::PERIOD,
            log_trouble: None,
            index_trouble: None,
            disk_error: String::new(),
        }
    }

    pub fn is_disk_failing(&self) -> bool {
        self.log_trouble.is_some() || self.index_trouble.is_some()
    }

    pub fn disk_error(&self) -> Option<&str> {
        self.is_disk_failing().then_some(&self.disk_error)
    }

    /// When to look at the disk again, while a write holds the outputs.
    pub fn next_look(&self) -> Now {
        self.looked_at.max(self.turned_at) + HEARTBEAT
    }

    /// All else that is timed here is checked on the beat.
    pub fn next_wake(&self) -> Now {
        self.beat_at
    }
}

/// Whether a repeating timer has run out, in which case it starts again.
fn is_due(at: &mut Now, now: Now, period: Duration) -> bool {
    let due = now >= *at;
    if due {
        *at = now + period;
    }
    due
}

impl Saver {
    pub(crate) fn turn(&mut self) {
        let now = self.shared.now;
        self.shared.allowance = share::allowance(now.saturating_sub(self.timers.turned_at));
        (self.shared.busy, self.timers.turned_at) = (false, now);
        let beat = is_due(&mut self.timers.beat_at, now, HEARTBEAT);
        self.collect_jobs();
        self.peers.keep_time(&mut self.shared);
        for (conn, (peer, lane)) in std::mem::take(&mut self.peers.ended) {
            self.forget_source(conn, Vec::new());
            self.audit.forget(conn);
            if lane == Lane::Kept {
                self.payloads.lose_holder(&mut self.shared, peer);
                self.tell(Notice::NodeLost(peer));
            }
        }

        self.peers.take_in(&mut self.shared, self.intake.admitted);
        self.salvage.advance(&mut self.shared, &mut self.peers);
        self.audit.advance(&mut self.shared, &mut self.peers);
        self.stop_serving_remnants();
        self.intake.admit(&mut self.shared, &self.peers, &mut self.payloads);
        self.enforce_closure();
        if let Some(error) = self.shared.log.take_tear() {
            self.shared.fatal = Some(error.into());
            return;
        }
        self.sync_log();
        self.peers.send_out(&mut self.shared, self.barriers.are_awaited());
        self.reveal();
        self.intake.conclude(&mut self.shared, &self.peers);

        self.move_copies(beat);
        self.move_payloads();
        if beat {
            self.on_beat();
            self.free_orphans();
            for (space, list) in self.payloads.calls(&self.shared) {
                self.tell(Notice::Seeking(space, list));
            }
        }
        self.look_after_store();
        self.peers.review(&mut self.shared, &self.payloads, beat);
        self.advance_transition();
        self.pass_on_hearsay();
        self.watch_losses();

        let passed = self.barriers.advance(&mut self.shared, &self.peers, beat);
        for (conn, message) in self.shared.replies.take() {
            self.tell(Notice::Send(conn, message.into()));
        }
        if passed || beat {
            self.tell(Notice::Visit);
        }
        self.start_jobs();
    }

    fn start_jobs(&mut self) {
        while let Some(job) = self.shared.log.store.next_job().or_else(|| self.shared.scouts.next_job()) {
            self.shared.ready.start(job);
        }
    }

    fn collect_jobs(&mut self) {
        self.start_jobs();
        self.collect_writes();
        self.watch_disk();
        let (log, now) = (&mut self.shared.log, self.shared.now);
        match log.store.take_job_error() {
            Some(instep_store::Error::Io(error)) if error.kind() == GONE => {
                self.shared.fatal = Some(Error::Gone(error))
            }
            Some(error) => {
                self.timers.disk_error = error.to_string();
                if self.timers.log_trouble.replace((now + DISK_RETRY, log.synced())).is_none() {
                    tracing::error!(%error, "the disk has refused a write; trying again");
                }
            }
            None => {}
        }
        self.timers.log_trouble.take_if(|(_, synced)| log.synced() > *synced || log.synced() == log.end());
        self.intake.paused = self.timers.is_disk_failing() || self.disk_watch.health() > Health::Sound;
    }

    /// All that the node does while its outputs wait for a write. It takes inputs, but no turn, so little more piles up.
    pub(crate) fn await_write(&mut self) {
        self.timers.looked_at = self.shared.now;
        self.collect_writes();
        self.watch_disk();
        if !self.shared.ready.is_held() || self.is_stuck() && self.can_host() {
            self.tell(Notice::Visit);
        }
    }

    fn collect_writes(&mut self) {
        let Shared { log, ready, fatal, .. } = &mut self.shared;
        if let Err(error) = self.persister.collect(&mut log.store, ready) {
            *fatal = Some(error);
        }
    }

    /// The job for the write that the outputs wait for, if that has yet to begin.
    pub(crate) fn begin_write(&mut self) -> Option<Job> {
        let Shared { ledger, log, ready, .. } = &mut self.shared;
        let job = self.persister.begin(ledger, log, ready).or_else(|| self.leave_damaged_log())?;
        Some(self.disk_watch.time_log(job, self.shared.now))
    }

    /// Has a damaged log set apart, which ends the node. On a full disk that fails, and is tried again on the next beat.
    fn leave_damaged_log(&mut self) -> Option<Job> {
        if self.shared.ready.is_held() || !std::mem::take(&mut self.timers.is_set_apart_due) {
            return None;
        }
        let Shared { ledger, log, ready, .. } = &mut self.shared;
        ledger.saved = ledger.saved.max(log.all_visible_to());
        let (job, ticket) = Job::new("set the log apart", damage::set_apart(&log.store, ledger));
        self.persister.await_set_apart(ticket, ready);
        Some(job)
    }

    fn watch_disk(&mut self) {
        let (before, now) = (self.disk_watch.health(), self.shared.now);
        match self.disk_watch.look(now) {
            Ok(Health::Hung) if before != Health::Hung => {
                tracing::error!("the disk does not answer; closing all links until it does");
                self.fall_silent();
            }
            Ok(_) => self.shared.ready.start_all(self.disk_watch.probe(now)),
            Err(error) => self.shared.fatal = Some(Error::Gone(error)),
        }
    }

    /// The group commit: one fsync at a time, for all that any space has logged since the last began.
    fn sync_log(&mut self) {
        let move_mark = self.shared.birthmark.mover(self.shared.boot(), self.shared.log.members_edited_to);
        if self.timers.log_trouble.is_none_or(|(retry_at, _)| self.shared.now >= retry_at)
            && let Some(job) = self.shared.log.store.log_sync_job_then(move_mark)
        {
            self.shared.counters.log_syncs += 1;
            self.shared.ready.start(self.disk_watch.time_log(job, self.shared.now));
        }
    }

    /// Makes the changes that have become saved visible.
    fn reveal(&mut self) {
        let Shared { log, ledger, places, now, allowance, .. } = &mut self.shared;
        if self.timers.index_trouble.is_some_and(|retry_at| *now < retry_at) {
            return;
        }
        let (synced, end, mut shown) = (log.synced(), log.end(), BTreeSet::new());
        let frontier = |space| self.peers.frontier(ledger.index, synced, &places.of(&ledger.layout, space));
        self.serving.recorder.is_far_behind = self.peers.is_far_behind();
        let announced = |space, changes: vec_deque::Iter<'_, _>| {
            shown.insert(space);
            self.giving.note(changes);
        };
        let revealed = log.reveal(frontier, (end, 2 * *allowance), announced, &mut self.serving.recorder);
        match revealed {
            Ok(Revealed { count, more }) => {
                self.shared.counters.visible += count as u64;
                self.shared.busy |= more;
                self.timers.index_trouble = None;
                self.audit.note_changed(shown);
            }
            Err(error) => {
                self.timers.disk_error = error.to_string();
                if self.timers.index_trouble.replace(*now + DISK_RETRY).is_none() {
                    tracing::error!(%error, "cannot write the index; trying again");
                }
                self.end_sessions(shown);
                self.giving.close_all(&mut self.shared);
            }
        }
    }

    /// Ends the sessions of the spaces whose index is about to get a part of a saved batch. New ones begin with a barrier,
    /// and no `Pong` counts before it has brought the rest.
    fn stop_serving_remnants(&mut self) {
        let mut spaces = BTreeSet::from_iter(std::mem::take(&mut self.peers.absorbed.remnants));
        spaces.retain(|space| self.source().renew_barrier(*space));
        if !spaces.is_empty() {
            self.end_sessions(spaces);
        }
    }

    fn move_copies(&mut self, beat: bool) {
        let Self { shared, peers, payloads, giving, taking, .. } = self;
        giving.advance(shared, peers, beat);
        taking.advance(shared, peers, beat);
        if !self.intake.paused
            && !shared.ready.is_held()
            && let Some(spaces) = taking.install(shared, peers, payloads)
        {
            self.audit.note_changed(spaces.iter().copied());
            self.end_sessions(spaces);
            self.checkpoint();
        }
    }

    /// Ends every stream and every copy.
    pub(crate) fn close_links(&mut self) {
        self.peers.close_all(&mut self.shared);
        self.giving.close_all(&mut self.shared);
        self.taking.close_all(&mut self.shared);
    }

    fn move_payloads(&mut self) {
        let Self { shared, peers, payloads, intake, .. } = self;
        for (key, start) in std::mem::take(&mut peers.absorbed.payloads) {
            payloads.need(shared, peers, key, start);
        }
        peers.shippers.values_mut().for_each(|shipper| shipper.parts.serve(shared, shipper.conn, &payloads.files));
        payloads.find_missing(shared, peers);
        for key in std::mem::take(&mut payloads.put_aside).iter().filter(|key| !intake.is_uploading(key)) {
            payloads.release(key);
        }
        while let Some(output) = payloads.fetcher.poll(shared.now) {
            match output {
                Fetch::Send { conn, message } if self.devices.contains_key(&conn) => {
                    shared.replies.ask_for_payload(conn, message);
                }
                Fetch::Send { conn, message } => shared.ready.send(conn, &Message::Payload(message)),
                Fetch::Job(job) if instep_payload::is_fsync(&job) => {
                    shared.ready.start(self.disk_watch.time(job, PAYLOAD_PATIENCE, shared.now));
                }
                Fetch::Job(job) => shared.ready.start(job),
                Fetch::Fetched(key) => {
                    payloads.fetched(shared, peers, &key);
                    intake.fetched(shared, peers, &key);
                }
                Fetch::Setback(key, setback) => {
                    payloads.set_back(shared, peers, &key, &setback);
                    intake.set_back(shared, &key, &setback);
                    if !intake.is_uploading(&key) {
                        payloads.release(&key);
                    }
                }
            }
        }
    }

    /// Forgets a connection as a source of payloads, and those payloads that were wanted only for its sake.
    pub(crate) fn forget_source(&mut self, conn: ConnId, uploads: Vec<PayloadKey>) {
        for key in self.payloads.closed(conn).into_iter().chain(uploads) {
            if !self.intake.is_uploading(&key) {
                self.payloads.release(&key);
            }
        }
    }

    fn on_beat(&mut self) {
        let Self { shared, peers, intake, timers, .. } = self;
        timers.is_set_apart_due = shared.is_set_apart_due(peers);
        intake.keep_time(shared, peers, &self.payloads);
        peers.note_disk(timers.is_disk_failing(), shared.now);
        if timers.is_disk_failing() {
            self.payloads.fetcher.clear_remains();
            self.payloads.files.release_reserve();
        }
        self.payloads.on_beat(shared, peers, &self.devices);
        // A device should not wait here for what this node cannot finish. A repeat elsewhere does no harm.
        let paused = intake.paused;
        intake.withdraw(shared, |shared, space| paused || !peers.has_sink(shared, &shared.peek_place(space)));
        self.serving.is_sweep_due |= is_due(&mut timers.sweep_at, shared.now, SWEEP);
        if is_due(&mut timers.audit_at, shared.now, audit::PERIOD) {
            self.audit.end_period(shared, peers);
        }
        if is_due(&mut timers.checkpoint_at, shared.now, CHECKPOINT) {
            self.checkpoint();
        }
    }

    fn checkpoint(&mut self) {
        let shared = &mut self.shared;
        shared.ready.start_all(shared.log.store.sync_job());
        shared.ledger.synced = shared.log.synced();
        shared.ledger.saved = shared.ledger.saved.max(shared.log.all_visible_to());
        shared.ledger.payloads_held = self.payloads.held_before(shared.ledger.saved);
        self.persister.checkpoint(&shared.ledger, &mut shared.ready);
    }

    /// Makes the index and the ledger durable, so that the next start and `verify` know of all that is in the log.
    pub fn finish(&mut self) -> Result<(), Error> {
        self.checkpoint();
        let (ledger, file) = (&self.shared.ledger, self.persister.file());
        file.save(ledger).map_err(Error::Ledger)?;
        Imprint::of(ledger, file).commit(&mut self.shared.log.store);
        Ok(self.shared.log.store.sync()?)
    }

    /// Scrubs, and acts on whatever damage that or any read has met.
    fn look_after_store(&mut self) {
        self.scrub.step(&mut self.shared, &mut self.payloads);
        // Building the index writes files on this thread.
        if !self.shared.ready.is_held() && self.shared.take_damage() {
            self.rebuild_index();
        }
    }

    /// Builds all of the index anew from the log.
    fn rebuild_index(&mut self) {
        self.close_links();
        self.turn_devices_away();
        self.shared.ledger.saved = self.shared.ledger.saved.max(self.shared.log.all_visible_to());
        match start::catch_up_index(&mut self.shared, self.persister.file(), true) {
            // The new index has no imprint of the ledger yet.
            Ok(()) => self.shared.ready.try_persist_ledger(),
            Err(error) => self.shared.fatal = Some(error),
        }
        self.peers.restart(&self.shared);
    }

    /// Ends every session, and takes back every verdict that waits.
    pub(crate) fn turn_devices_away(&mut self) {
        self.intake.withdraw(&mut self.shared, |_, _| true);
        self.barriers.forget(|_| true);
        self.end_sessions(self.shared.log.spaces());
    }
}
