//! One turn of the node: all that follows from the inputs since the last, in the order of a change's path.

use std::{
    collections::{BTreeSet, vec_deque},
    time::Duration,
};

use instep_disk::GONE;
use instep_feed::Notice;
use instep_payload::Output as Fetch;
use instep_wire::{ConnId, Now, PayloadKey};

use super::Saver;
use crate::{
    audit,
    driver::Error,
    durability::{
        Imprint,
        disk_watch::{Health, PAYLOAD_PATIENCE},
    },
    groups::Backlog,
    intake::Parts,
    links::{HEARTBEAT, LINKS_UP},
    log::{Fullness, Revealed},
    map::Lane,
    payloads::Claims,
    protocol::Message,
    share::{self, Turn},
};

/// How often the index and the ledger are made durable. Both can be made again from the log and the peers.
const CHECKPOINT: Duration = Duration::from_secs(1);
/// How often the memory of spaces that have gone idle is freed.
const SWEEP: Duration = Duration::from_secs(10);
/// The pause after the disk has refused a write.
const DISK_RETRY: Duration = Duration::from_millis(200);

pub(super) struct Timers {
    /// When the last turn was. An input can move the clock past a timer without causing a turn.
    pub turned_at: Now,
    /// When the node last looked at a write that it waits for.
    pub looked_at: Now,
    pub is_set_apart_due: bool,

    beat_at: Now,
    checkpoint_at: Now,
    sweep_at: Now,
    audit_at: Now,
    /// Set while the log cannot be made durable: when to try again, and how much was durable.
    log_trouble: Option<(Now, u64)>,
    /// Set while the index cannot be written: when to try again.
    index_trouble: Option<Now>,
    /// The last error behind either.
    disk_error: Option<instep_store::Error>,
}

impl Timers {
    pub fn new(now: Now) -> Self {
        Self {
            turned_at: now,
            looked_at: now,
            is_set_apart_due: false,

            beat_at: now,
            checkpoint_at: now + CHECKPOINT,
            sweep_at: now + SWEEP,
            audit_at: now + audit::PERIOD,
            log_trouble: None,
            index_trouble: None,
            disk_error: None,
        }
    }

    pub fn is_disk_failing(&self) -> bool {
        self.log_trouble.is_some() || self.index_trouble.is_some()
    }

    pub fn disk_error(&self) -> Option<&instep_store::Error> {
        self.disk_error.as_ref().filter(|_| self.is_disk_failing())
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
    pub(super) fn turn(&mut self) {
        let now = self.now;
        let allowance = share::allowance(now.saturating_sub(self.timers.turned_at));
        self.ready.busy = false;
        self.timers.turned_at = now;
        if self.is_rebuilding() {
            return self.advance_rebuild();
        }
        let beat = is_due(&mut self.timers.beat_at, now, HEARTBEAT);
        self.collect_jobs();
        for (conn, (peer, lane)) in self.replication.keep_time(&self.ledger, &mut self.ready, self.now) {
            self.forget_source(conn, Vec::new());
            self.audit.forget(conn);
            if lane == Lane::Kept {
                self.payloads.lose_holder(&self.ledger, peer);
            }
        }

        self.replication.take_in(
            &mut self.log,
            &mut self.ledger,
            &mut self.ready,
            allowance,
            self.intake.admitted,
            self.now,
        );
        self.salvage.advance(&mut self.log, &mut self.ledger, &mut self.ready, &self.replication, self.now);
        self.audit.advance(&self.log, &self.ledger, &mut self.ready, &mut self.replication, self.now);
        self.stop_serving_remnants();
        self.intake.admit(
            &mut self.log,
            &mut self.ledger,
            &mut self.ready,
            &self.replication,
            &mut self.payloads,
            Turn { now, allowance },
        );
        let parts = Parts { log: &mut self.log, ledger: &mut self.ledger, replication: &mut self.replication, now };
        self.intake.let_in(parts, &mut self.ready, beat);
        self.enforce_closure();
        if let Some(error) = self.log.take_tear() {
            self.ready.fatal = Some(error.into());
            return;
        }
        self.sync_log();
        self.intake.freezes.advance(&mut self.ledger, &mut self.replication, beat, now);
        self.replication.send_out(&mut self.log, &self.ledger, &mut self.ready, self.barriers.are_awaited(), self.now);
        self.intake.close_claims(&self.ledger, &mut self.replication, &self.payloads.files, beat, now);
        if beat {
            self.replication.forget_claims(&self.log, &mut self.ledger, self.salvage.salvaged(), now);
        }
        self.reveal(allowance);
        self.intake.conclude(&self.log, &self.ledger, &self.replication, self.now);

        self.move_copies(beat);
        self.move_payloads();
        if beat {
            self.on_beat();
            self.superseded.keep_time(&self.ledger, &mut self.ready, now);
            self.relay_links.keep_time(&mut self.ready, now);
            self.take_relay_events();
            let take_used = |keys: &mut _| _ = self.intake.take_used(keys);
            let claims = Claims { take_used: &take_used, has_old_logs: self.salvage.log_bytes() > 0 };
            if !claims.has_old_logs {
                self.payloads.note_old_logs_gone();
            }
            self.payloads.free_orphans(
                &self.log,
                &self.ledger,
                &mut self.ready,
                &mut self.replication,
                claims,
                self.now,
            );
            for (space, list) in self.payloads.calls(&self.ledger, self.now) {
                self.tell(Notice::Seeking(space, list));
            }
        }
        if self.look_after_store() {
            return self.begin_rebuild();
        }
        let backlog = Backlog { payloads: &self.payloads.lacking(), salvaged: self.salvage.salvaged() };
        self.replication.review(&self.log, &mut self.ledger, &mut self.ready, backlog, beat, self.now);
        self.advance_transition(beat);

        self.watch_losses(beat);

        let passed = self.barriers.advance(&self.log, &self.ledger, &self.replication, beat, self.now);
        self.serve_backups();
        let may_store = beat && !self.timers.is_disk_failing();
        for (conn, answer) in self.sightings.advance(&mut self.ready, may_store, now) {
            self.replies.admin(conn, answer);
        }
        for (conn, message) in self.intake.answers.replies.take().into_iter().chain(self.replies.take()) {
            self.tell(Notice::Send(conn, message.into()));
        }
        if passed || beat {
            self.tell(Notice::Visit);
        }
        self.start_jobs();
    }

    fn start_jobs(&mut self) {
        while let Some(job) = self.log.next_job() {
            self.ready.start(job);
        }
    }

    fn collect_jobs(&mut self) {
        self.start_jobs();
        self.collect_writes();
        self.watch_disk();
        let (log, now) = (&mut self.log, self.now);
        match log.store.take_job_error() {
            Some(instep_store::Error::Io(error)) if error.kind() == GONE => self.ready.fatal = Some(Error::Gone(error)),
            Some(error) => {
                // If the job was the index's, the trouble ends below, before any beat has seen it.
                log.note_failure(&error);
                if self.timers.log_trouble.replace((now + DISK_RETRY, log.synced())).is_none() {
                    tracing::error!(%error, "the disk has refused a write; trying again");
                }
                self.timers.disk_error = Some(error);
            }
            None => {}
        }
        self.timers.log_trouble.take_if(|(_, synced)| log.synced() > *synced || log.synced() == log.end());
        self.ready.start_all(self.room_watch.advance(log, self.timers.is_disk_failing(), now));
        self.intake.is_disk_full =
            log.fullness >= Fullness::Full || matches!(self.timers.disk_error(), Some(instep_store::Error::Full));
        self.intake.paused = self.disk_error().is_some() || self.disk_watch.health() > Health::Sound;
    }

    /// Why the disk has refused the last write or, on an idle node, the last probe.
    pub(super) fn disk_error(&self) -> Option<&instep_store::Error> {
        self.timers.disk_error().or(self.disk_watch.failure())
    }

    pub(super) fn watch_disk(&mut self) {
        let (before, now) = (self.disk_watch.health(), self.now);
        match self.disk_watch.look(now) {
            Ok(Health::Hung) if before != Health::Hung => {
                tracing::error!("the disk does not answer; closing all links until it does");
                self.fall_silent(Some(self.ledger.layout.map.admin));
            }
            Ok(_) => self.ready.start_all(self.disk_watch.probe(now)),
            Err(error) => self.ready.fatal = Some(Error::Gone(error)),
        }
    }

    /// The group commit: one fsync at a time, for all that any space has logged since the last began.
    fn sync_log(&mut self) {
        let move_mark = self.birthmark.mover(self.ledger.boot(), self.log.members_edited_to);
        if self.timers.log_trouble.is_none_or(|(retry_at, _)| self.now >= retry_at)
            && let Some(job) = self.log.store.log_sync_job_then(move_mark)
        {
            self.ready.counters.log_syncs += 1;
            self.ready.start(self.disk_watch.time_log(job, self.now).writing(self.log.end() - self.log.synced()));
        }
    }

    /// Makes the changes that have become saved visible.
    fn reveal(&mut self, allowance: usize) {
        let (log, ledger, now) = (&mut self.log, &self.ledger, self.now);
        if self.timers.index_trouble.is_some_and(|retry_at| now < retry_at) {
            return;
        }
        let (synced, end, mut shown) = (log.synced(), log.end(), BTreeSet::new());
        let frontier = |space| self.replication.frontier(ledger.index, synced, &ledger.place(space));
        self.serving.recorder.is_far_behind = self.replication.links().is_far_behind();
        let announced = |space, changes: vec_deque::Iter<'_, _>| {
            shown.insert(space);
            self.giving.note(changes);
        };
        let deletions = log.store.deletion_count();
        let revealed = log.reveal(frontier, (end, 2 * allowance), announced, &mut self.serving.recorder);
        match revealed {
            Ok(Revealed { count, more }) => {
                self.ready.counters.visible += count as u64;
                self.ready.busy |= more;
                self.timers.index_trouble = None;
                self.audit.note_changed(shown);
                self.tell_of_deletions(deletions);
            }
            Err(error) => {
                if self.timers.index_trouble.replace(now + DISK_RETRY).is_none() {
                    tracing::error!(%error, "cannot write the index; trying again");
                }
                self.timers.disk_error = Some(error);
                self.end_sessions(shown);
                self.giving.close_all(&mut self.ready);
            }
        }
    }

    /// Ends the sessions of the spaces whose index is about to get a part of a saved batch. New ones begin with a barrier,
    /// and no `Pong` counts before it has brought the rest.
    fn stop_serving_remnants(&mut self) {
        let mut spaces = BTreeSet::from_iter(std::mem::take(&mut self.log.arrivals.remnants));
        spaces.retain(|space| self.source().renew_barrier(*space));
        if !spaces.is_empty() {
            self.end_sessions(spaces);
        }
    }

    fn move_copies(&mut self, beat: bool) {
        let now = self.now;
        let Self { log, ledger, ready, replication, giving, taking, .. } = self;
        giving.advance(log, ledger, ready, replication, beat, now);
        taking.advance(log, ledger, ready, replication, beat, now);
    }

    /// Ends every stream and every copy.
    pub(super) fn close_links(&mut self) {
        self.replication.close_all_but(&mut self.ready, &BTreeSet::new(), self.now);
        self.giving.close_all(&mut self.ready);
        self.taking.close_all(&self.log, &mut self.ready, self.now);
    }

    fn move_payloads(&mut self) {
        let now = self.now;
        let Self { log, ledger, ready, replication, payloads, intake, .. } = self;
        for (key, start) in std::mem::take(&mut log.arrivals.payloads) {
            payloads.need(ledger, replication, key, start, now);
        }
        replication.serve_payloads(ready, &payloads.files);
        let doubts_all = std::mem::take(&mut replication.doubts_payloads);
        payloads.find_missing(log, ledger, ready, replication, doubts_all, now);
        for key in std::mem::take(&mut payloads.put_aside).iter().filter(|key| !intake.is_uploading(key)) {
            payloads.release(key);
        }
        while let Some(output) = payloads.fetcher.poll(now) {
            match output {
                Fetch::Send { conn, message } if self.devices.contains_key(&conn) => {
                    self.replies.ask_for_payload(conn, message);
                }
                Fetch::Send { conn, message } => ready.send(conn, &Message::Payload(message)),
                Fetch::Job(job) if instep_payload::is_fsync(&job) => {
                    ready.start(self.disk_watch.time(job, PAYLOAD_PATIENCE, now));
                }
                Fetch::Job(job) => ready.start(job),
                Fetch::Fetched(key) => {
                    if log.store.is_tree_dead(key.space, &key.ty, key.tree) {
                        payloads.note_dead_arrival();
                    }
                    payloads.fetched(ledger, ready, replication, &key);
                    intake.note_arrival(payloads, &key);
                    intake.fetched(ledger, ready, replication, &key, now);
                }
                Fetch::Setback(key, setback) => {
                    payloads.set_back(ledger, ready, replication, &key, &setback, now);
                    intake.set_back(&key, &setback);
                    if !intake.is_uploading(&key) {
                        payloads.release(&key);
                    }
                }
            }
        }
        if payloads.answer_holds(ledger, self.persister.durable(), ready, replication) {
            self.persister.hurry(ledger, log, ready);
        }
    }

    /// Forgets a connection as a source of payloads, and those payloads that were wanted only for its sake.
    pub(super) fn forget_source(&mut self, conn: ConnId, uploads: Vec<PayloadKey>) {
        for key in self.payloads.closed(conn).into_iter().chain(uploads) {
            if !self.intake.is_uploading(&key) {
                self.payloads.release(&key);
            }
        }
    }

    fn on_beat(&mut self) {
        if self.lacks_room() {
            self.tell(instep_feed::Notice::LacksRoom);
        }
        let (now, has_disk_error) = (self.now, self.disk_error().is_some());
        let Self { log, ledger, ready, replication, intake, timers, .. } = self;
        timers.is_set_apart_due =
            log.set_apart_by.is_some_and(|latest| now >= latest || replication.may_stop(ledger, now));
        log.stage.keep_time(now);
        intake.outdate_uploads(log);
        intake.tell_of_uploads(ledger, replication, &mut self.payloads.fetcher, now);
        intake.keep_time(ledger, ready, replication, &self.payloads, now);
        replication.note_disk(has_disk_error || log.fullness == Fullness::Brimful, now);
        if !ready.is_held()
            && let Err(error) = log.note_departures(ledger)
        {
            log.note_failure(&error);
            tracing::debug!(%error, "the room of spaces that have moved away has to wait");
        }
        if timers.is_disk_failing() {
            self.payloads.fetcher.clear_remains();
            self.payloads.files.release_reserve();
        }
        log.list_spaces_to_free(ledger);
        if let Some(error) = timers.disk_error() {
            log.note_failure(error);
        }
        self.payloads.settle_deposits(log, ledger, replication, self.salvage.salvaged());
        self.payloads.on_beat(log, ledger, ready, replication, now);
        self.replies.append(self.payloads.appeal(log, ledger, replication, &self.devices, now));
        // A device should not wait here for what this node cannot finish. A repeat elsewhere does no harm.
        let paused = intake.paused;
        intake.withdraw(|space| paused || !replication.has_sink(ledger, &ledger.place(space), now));
        self.serving.is_sweep_due |= is_due(&mut timers.sweep_at, now, SWEEP);
        if is_due(&mut timers.audit_at, now, audit::PERIOD) {
            self.audit.end_period(log, ledger, ready, replication);
        }
        if is_due(&mut timers.checkpoint_at, now, CHECKPOINT) {
            self.checkpoint();
        }
    }

    pub(super) fn checkpoint(&mut self) {
        let Self { log, ledger, ready, .. } = self;
        ready.start_all(log.store.sync_job());
        ledger.synced = log.synced();
        ledger.saved = ledger.saved.max(log.all_visible_to());
        ledger.payloads.held = self.payloads.held_before(ledger.saved);
        self.persister.checkpoint(ledger, ready);
    }

    /// Makes the index and the ledger durable, so that the next start and `verify` know of all that is in the log.
    pub fn finish(&mut self) -> Result<(), Error> {
        self.sightings.finish(self.now);
        // A part of an index does not tell which changes are unsaved. The next start builds the rest.
        if self.is_rebuilding() {
            return Ok(());
        }
        self.checkpoint();
        let (ledger, file) = (&self.ledger, self.persister.file());
        file.save(ledger).map_err(Error::Ledger)?;
        Imprint::of(ledger, file).commit(&mut self.log.store);
        Ok(self.log.store.sync()?)
    }

    fn lacks_room(&self) -> bool {
        self.timers.is_disk_failing() || self.payloads.fetcher.wants_room()
    }

    /// Scrubs, and acts on whatever damage that or any read has met. Returns whether the index has to be built again.
    fn look_after_store(&mut self) -> bool {
        self.log.review_freeing(&self.ledger, self.lacks_room());
        self.scrub.step(&mut self.log, &self.ledger, &mut self.ready, &mut self.payloads, self.now);
        // A start beside an absent peer needs a pledge, so that may come first.
        let patience = self.config.pledge_after + 2 * LINKS_UP;
        !self.ready.is_held() && self.log.take_damage(&mut self.ready, patience, self.now)
    }

    /// Ends every session, and takes back every verdict that waits.
    pub(super) fn turn_devices_away(&mut self) {
        self.intake.withdraw(|_| true);
        self.barriers.forget(|_| true);
        self.end_sessions(self.log.spaces());
    }
}
