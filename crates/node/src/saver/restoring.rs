//! The saver's part in backups and restores.

use instep_model::SpaceId;

use super::Saver;
use crate::{
    ledger::RestoreMark,
    losses::{keeping, returning},
    status::AdminReply,
};

impl Saver {
    /// Takes a turn's steps.
    pub(super) fn watch_losses(&mut self, beat: bool) {
        let Self { log, ledger, ready, replication, .. } = self;
        let is_loss_ending =
            ledger.losses.own.is_some() && replication.groups().has_recovered(ledger, replication.links());
        if beat || is_loss_ending {
            keeping::review(log, ledger, ready, self.salvage.salvaged());
        }
        replication.review_losses(log, ledger, ready, self.now);
        self.enforce_closure();
        if beat {
            self.intake.head_start.review(&mut self.ledger, &mut self.ready, self.now);
        }
    }

    /// Makes it durable that spaces have been closed since the last call, and ends their sessions and offers.
    pub(super) fn enforce_closure(&mut self) {
        let closure = self.ledger.losses.closure();
        if *closure == self.enforced {
            return;
        }
        if closure.is_empty() {
            self.intake.head_start.begin(self.now);
        }
        self.enforced.clone_from(closure);
        self.ledger.head_start.merge(&self.enforced);
        self.ready.persist_ledger();
        self.replication.tell_losses(&self.log, &self.ledger, &mut self.ready);
        self.intake.withdraw(|space| self.ledger.is_closed(space));
        self.barriers.forget(|space| self.ledger.is_closed(*space));
        let closed = self.log.spaces().into_iter().filter(|space| self.ledger.is_closed(*space));
        self.end_sessions(Vec::from_iter(closed));
    }

    pub(super) fn close_for_restore(&mut self, mut spaces: Vec<SpaceId>) {
        spaces.retain(|space| match RestoreMark::of(*space) {
            Some(mark) => !self.ledger.losses.closure().has_mark(mark),
            None => !self.ledger.is_closed(*space),
        });
        for space in spaces {
            returning::close_by_name(&self.log, &mut self.ledger, &mut self.ready, space, self.now);
        }
        self.enforce_closure();
    }

    pub(super) fn serve_backups(&mut self) {
        let Self { log, ledger, ready, replication, barriers, .. } = self;
        if ledger.confirmed {
            for conn in self.backups.take_unaware_of(ledger.layout.map.version) {
                self.replies.map(conn, ledger.layout.map.clone());
            }
        }
        for (conn, reply) in self.backups.advance(log, ledger, ready, replication, barriers, self.now) {
            self.replies.admin(conn, instep_wire::encode(&AdminReply::Backup(reply)));
        }
        for (conn, answer) in self.journal_copies.advance(ready, &ledger.layout.map) {
            self.replies.admin(conn, answer);
        }
    }
}
