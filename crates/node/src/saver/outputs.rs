//! Handing the outputs to the driver, and waiting for the writes that [hold them](crate::ready).

use std::time::Duration;

use instep_disk::Job;
use instep_feed::Notice;

use super::Saver;
use crate::{
    driver::Output,
    durability::disk_watch::Health,
    log::{Fullness, damage},
};

/// A write of the ledger is two fsyncs, which a sound disk makes well within this time.
const LONG_HOLD: Duration = Duration::from_millis(750);

impl Saver {
    pub(super) fn next_output(&mut self) -> Option<Output> {
        if self.stirred && self.ready.is_held() && !self.has_stopped() {
            self.await_write();
            self.is_draining = !self.ready.is_held();
            self.stirred = self.is_draining;
        }
        if self.is_draining && !self.has_stopped() {
            let output = self.ready.release().and_then(|mut released| released.next_output());
            self.is_draining = output.is_some();
            if self.is_draining {
                return output;
            }
        }
        if std::mem::take(&mut self.stirred) && !self.ready.is_held() && !self.has_stopped() {
            self.turn();
        }
        if let Some(error) = self.ready.fatal.take() {
            self.stopped = true;
            return Some(Output::Fatal(error));
        }
        if self.stopped {
            return None;
        }
        if let Some(job) = self.begin_write() {
            return Some(Output::Job(job));
        }
        if self.is_held_for_long() {
            return self.ready.take_close().map(|conn| Output::Close { conn });
        }
        self.ready.release()?.next_output()
    }

    /// Whether the outputs have waited so long for a write that new devices had better go to another owner.
    /// Connections are then closed without waiting for it.
    pub(super) fn is_held_for_long(&self) -> bool {
        self.ready.is_held() && self.now >= self.timers.turned_at + LONG_HOLD
    }

    /// Whether that write is overdue. An operator is then told the status without waiting for it.
    pub(super) fn is_stuck(&self) -> bool {
        self.ready.is_held() && self.disk_watch.health() > Health::Sound
    }

    /// All that the node does while its outputs wait for a write. It takes inputs, but no turn, so little more piles up.
    fn await_write(&mut self) {
        self.timers.looked_at = self.now;
        self.collect_writes();
        self.finish_install();
        self.watch_disk();
        if !self.ready.is_held() || self.is_stuck() && self.can_host() {
            self.tell(Notice::Visit);
        }
    }

    pub(super) fn collect_writes(&mut self) {
        if let Err(error) = self.persister.collect(&mut self.log.store, &mut self.ready, self.now) {
            self.ready.fatal = Some(error);
        }
        self.disk_watch.full_since = self.persister.full_since;
        if self.persister.full_since.is_some() {
            self.log.fullness = Fullness::Brimful;
        }
    }

    /// The job for the write that the outputs wait for, if that has yet to begin.
    fn begin_write(&mut self) -> Option<Job> {
        let ledger = self.persister.begin(&mut self.ledger, &self.log, &self.payloads.files, &mut self.ready);
        let job = ledger.or_else(|| self.leave_damaged_log()).or_else(|| self.begin_install())?;
        Some(self.disk_watch.time_log(job, self.now))
    }

    /// Has a damaged log set apart, which ends the node. On a full disk that fails, and is tried again on the next beat.
    fn leave_damaged_log(&mut self) -> Option<Job> {
        if self.ready.is_held() || !std::mem::take(&mut self.timers.is_set_apart_due) {
            return None;
        }
        self.ledger.saved = self.ledger.saved.max(self.log.all_visible_to());
        let (job, ticket) = Job::new("set the log apart", damage::set_apart(&self.log.store, &self.ledger));
        self.persister.await_set_apart(ticket, &mut self.ready);
        Some(job)
    }
}

impl Drop for Saver {
    /// The index's last commits are held too: they may rest on a ledger that was never written.
    fn drop(&mut self) {
        if self.ready.is_held() {
            self.log.store.abandon();
        }
    }
}
