//! Getting a co-owner to hold the large payloads of a batch that waits, and turning the batch away if none can.

use std::{io::ErrorKind, time::Duration};

use instep_model::SpaceId;
use instep_payload::Setback;
use instep_wire::{ConnId, Offered, PayloadKey};

use super::{Intake, isolation::is_alone, verdicts::turn_away};
use crate::{
    clearance::{Clearance, Rebuff},
    foresight::Foresight,
    message::Message,
    payloads::Payloads,
    peers::Peers,
    shared::Shared,
};

/// How often the co-owners are asked again to hold a payload.
const HOLD_AGAIN: Duration = Duration::from_secs(1);

impl Intake {
    pub fn is_uploading(&self, key: &PayloadKey) -> bool {
        self.uploads.has(key)
    }

    /// A payload is durable here. If changes wait for it, the co-owners that have room are asked for the second copy.
    pub fn fetched(&mut self, shared: &mut Shared, peers: &Peers, key: &PayloadKey) {
        self.uploads.note_asked(key, shared.now).into_iter().for_each(|name| self.ask_for_room(shared, peers, name));
        for shipper in peers.sinks(shared.me(), &shared.place(key.space)) {
            if self.uploads.fits(key, shipper.conn) == Some(true) {
                shared.ready.send(shipper.conn, &Message::Hold(key.clone()));
            }
        }
    }

    /// A co-owner has the second copy. A batch is logged only while each such word has come on a current `link`, so a
    /// co-owner that has lost its disk since will find the batch in this log when it recovers.
    pub fn held(
        &mut self,
        shared: &mut Shared,
        peers: &Peers,
        payloads: &mut Payloads,
        link: ConnId,
        key: &PayloadKey,
    ) {
        let place = shared.place(key.space);
        let may_log = peers.is_clear(shared, &place) && payloads.files.has(key);
        let Some(cleared) = Clearance::of(peers, shared, key.space).filter(|_| may_log) else {
            return self.abandon(shared, key, |_| true);
        };
        for parked in self.uploads.held(payloads, key, link, |link| stands(shared, peers, key.space, link)) {
            let (mut batch, second_copies) = (Offered::default(), parked.second_copies());
            batch.push(parked.records);
            self.log(
                shared,
                payloads,
                (parked.conn, parked.standing),
                cleared,
                (&batch, Foresight::default()),
                second_copies,
            );
        }
    }

    /// A co-owner has no room for the second copy. If none has, the device is told, and can go on with its other uploads.
    pub fn not_held(&mut self, shared: &mut Shared, peers: &Peers, link: ConnId, key: &PayloadKey) {
        let place = shared.place(key.space);
        self.doubts.note(shared, peers, key.space, link);
        if self.uploads.note_no_room(key, link, peers.sinks(shared.me(), &place).map(|shipper| shipper.conn)) {
            turn_away(shared, self.uploads.abandon(key, |_| true), Rebuff::NoRoom);
        }
    }

    /// Turns away the batches that wait for a payload and came on the chosen connections.
    pub fn abandon(&mut self, shared: &mut Shared, key: &PayloadKey, chosen: impl Fn(ConnId) -> bool) {
        turn_away(shared, self.uploads.abandon(key, chosen), Rebuff::Unavailable);
    }

    /// Turns away the batches whose payload cannot be had after this `setback`.
    pub fn set_back(&mut self, shared: &mut Shared, key: &PayloadKey, setback: &Setback) {
        match setback {
            Setback::Missing(source) | Setback::Wrong(source) => self.abandon(shared, key, |conn| conn == *source),
            Setback::Disk(error) if error.kind() != ErrorKind::StorageFull => self.abandon(shared, key, |_| true),
            Setback::Disk(_) | Setback::NoRoom => {
                turn_away(shared, self.uploads.abandon(key, |_| true), Rebuff::NoRoom)
            }
        }
    }

    /// Asks again for second copies that have not come, or gives up if there is nobody to ask.
    pub fn keep_time(&mut self, shared: &mut Shared, peers: &Peers, payloads: &Payloads) {
        self.gathering.keep_time(shared.now);
        self.doubts.keep_time(shared.now);
        self.isolation.keep_time(shared, peers);
        // The rest of an upload had better go to an owner that can save it, and which has most of what has come so far.
        let stranded = self
            .uploads
            .abandon_in(|space, last| self.paused || self.isolation.is_lasting(shared, peers, space, Some(last)));
        turn_away(shared, stranded, Rebuff::Unavailable);
        self.uploads.unbegun().into_iter().for_each(|name| self.ask_for_room(shared, peers, name));
        let is_overdue =
            |key: &PayloadKey, asked| shared.now >= asked + HOLD_AGAIN || is_alone(shared, peers, key.space);
        let overdue = self.uploads.asked().filter(|(key, asked)| is_overdue(key, *asked));
        for key in overdue.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            let place = shared.place(key.space);
            match peers.has_quorum(shared, &place) && !is_alone(shared, peers, key.space) && payloads.files.has(&key) {
                true => self.fetched(shared, peers, &key),
                false => self.abandon(shared, &key, |_| true),
            }
        }
    }
}

/// Whether what a peer has said on a `link` still counts: it owns the space now, and cannot have started again since.
pub(super) fn stands(shared: &Shared, peers: &Peers, space: SpaceId, link: ConnId) -> bool {
    peers.sinks(shared.me(), &shared.peek_place(space)).any(|shipper| shipper.conn == link)
}
