//! Getting a co-owner to hold the large payloads of a batch that waits, and turning the batch away if none can.

use std::{io::ErrorKind, time::Duration};

use instep_model::SpaceId;
use instep_payload::Setback;
use instep_wire::{ConnId, Now, Offered, PayloadKey};

use super::{Intake, deciding::Admitted, isolation::is_alone, uploads::Parked};
use crate::{
    ledger::Ledger,
    log::{Log, foresight::Foresight},
    payloads::Payloads,
    protocol::HeldAs,
    ready::Ready,
    replication::{Clearance, Rebuff, Replication},
};

/// How often the co-owners are asked again to hold a payload.
const HOLD_AGAIN: Duration = Duration::from_secs(1);

/// Batches that have all their second copies, for [`Intake::log_held`]. No link can end while this is kept.
#[must_use]
pub(crate) struct Held<'a> {
    cleared: Clearance<'a>,
    batches: Vec<Parked>,
}

impl Intake {
    pub fn is_uploading(&self, key: &PayloadKey) -> bool {
        self.uploads.has(key)
    }

    /// Call it before [`Intake::fetched`], when a fetch has ended.
    pub fn note_arrival(&mut self, payloads: &mut Payloads, key: &PayloadKey) {
        self.uploads.note_arrival(payloads, key);
    }

    /// Nothing more is logged on the deposits that were asked for before this.
    pub fn deposits_open_from(&self, now: Now) -> Now {
        self.uploads.first_deposit().unwrap_or(now)
    }

    /// A payload is durable here. If changes wait for it, the co-owners that have room are asked for the second copy.
    pub fn fetched(
        &mut self,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
        key: &PayloadKey,
        now: Now,
    ) {
        for name in self.uploads.note_asked(key, now) {
            self.ask_for_room(ledger, ready, replication, name, now);
        }
        for shipper in replication.sinks(ledger.me(), &ledger.place(key.space)) {
            if self.uploads.fits(key, shipper.conn) == Some(true) {
                ready.send(shipper.conn, &self.uploads.request(ledger, key));
            }
        }
    }

    /// A co-owner has the second copy. A batch is logged only while each such word has come on a current `link`, so a
    /// co-owner that has lost its disk since will find the batch in this log when it recovers.
    pub fn held<'a>(
        &mut self,
        ledger: &Ledger,
        replication: &'a Replication,
        payloads: &mut Payloads,
        link: ConnId,
        (key, held_as): (&PayloadKey, HeldAs),
        now: Now,
    ) -> Option<Held<'a>> {
        let may_log = replication.groups().is_clear(ledger, &ledger.place(key.space)) && payloads.files.has(key);
        let Some(cleared) = Clearance::of(replication, ledger, key.space).filter(|_| may_log) else {
            self.abandon(key, |_| true);
            return None;
        };
        let batches =
            self.uploads.held(payloads, key, (link, held_as, now), |link| stands(ledger, replication, key.space, link));
        Some(Held { cleared, batches })
    }

    pub fn log_held(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        payloads: &mut Payloads,
        held: Held<'_>,
        now: Now,
    ) {
        for parked in held.batches {
            let (mut batch, second_copies) = (Offered::default(), parked.second_copies());
            batch.push(parked.records);
            let admitted = Admitted {
                conn: parked.conn,
                standing: parked.standing,
                cleared: held.cleared,
                announced: &Default::default(),
                staged: None,
                offered: &batch,
                foresight: Foresight::default(),
                second_copies,
                since: now,
            };
            self.log(log, ledger, ready, payloads, admitted, now);
        }
    }

    /// A co-owner has no room for the second copy. If none has, the device is told, and can go on with its other uploads.
    pub fn not_held(&mut self, ledger: &Ledger, replication: &Replication, link: ConnId, key: &PayloadKey, now: Now) {
        let place = ledger.place(key.space);
        self.doubts.note(ledger, replication, key.space, link, now);
        if self.uploads.note_no_room(key, link, replication.sinks(ledger.me(), &place).map(|shipper| shipper.conn)) {
            self.answers.turn_away(self.uploads.abandon(key, |_| true), Rebuff::NoRoom);
        }
    }

    /// Turns away the batches that wait for a payload and came on the chosen connections.
    pub fn abandon(&mut self, key: &PayloadKey, chosen: impl Fn(ConnId) -> bool) {
        self.answers.turn_away(self.uploads.abandon(key, chosen), Rebuff::Unavailable);
    }

    /// Turns away the batches whose payload cannot be had after this `setback`.
    pub fn set_back(&mut self, key: &PayloadKey, setback: &Setback) {
        match setback {
            Setback::Missing(source) | Setback::Wrong(source) => self.abandon(key, |conn| conn == *source),
            Setback::Disk(error) if error.kind() != ErrorKind::StorageFull => self.abandon(key, |_| true),
            Setback::Disk(_) | Setback::NoRoom => {
                self.answers.turn_away(self.uploads.abandon(key, |_| true), Rebuff::NoRoom)
            }
        }
    }

    /// Asks again for second copies that have not come, or gives up if there is nobody to ask.
    pub fn keep_time(
        &mut self,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
        payloads: &Payloads,
        now: Now,
    ) {
        self.gathering.keep_time(now);
        self.doubts.keep_time(now);
        self.isolation.keep_time(ledger, replication, now);
        // The rest of an upload had better go to an owner that can save it, and which has most of what has come so far.
        let stranded = self.uploads.abandon_in(|space, last| {
            self.paused || self.isolation.is_lasting(ledger, replication, space, Some(last), now)
        });
        self.answers.turn_away(stranded, Rebuff::Unavailable);
        for name in self.uploads.unbegun() {
            self.ask_for_room(ledger, ready, replication, name, now);
        }
        // A complete upload leaves a node that is alone at once, unless it has found the other owners no better off.
        let is_overdue = |key: &PayloadKey, asked| match is_alone(ledger, replication, key.space, now) {
            true => !self.uploads.lasts_of(key).any(|last| self.isolation.keeps(key.space, last)),
            false => now >= asked + HOLD_AGAIN,
        };
        let overdue = self.uploads.asked().filter(|(key, asked)| is_overdue(key, *asked));
        for key in overdue.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            let place = ledger.place(key.space);
            match replication.has_quorum(ledger, &place, now)
                && !is_alone(ledger, replication, key.space, now)
                && payloads.files.has(&key)
            {
                true => self.fetched(ledger, ready, replication, &key, now),
                false => self.abandon(&key, |_| true),
            }
        }
    }
}

/// Whether what a peer has said on a `link` still counts: it owns the space now, and cannot have started again since.
pub(super) fn stands(ledger: &Ledger, replication: &Replication, space: SpaceId, link: ConnId) -> bool {
    replication.sinks(ledger.me(), &ledger.place(space)).any(|shipper| shipper.conn == link)
}
