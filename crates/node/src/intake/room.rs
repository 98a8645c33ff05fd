//! Asking the co-owners whether all of a waiting batch's payloads fit, before any is to be held.
//!
//! Payloads that each fit would otherwise fill an owner's disk for a batch that can never be saved, and their room comes
//! back only while all three owners are up. A yes keeps the room for a while, but nothing is saved on it.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{ChangeId, NodeIndex, SpaceId};
use instep_wire::{ConnId, Now};

use super::{Intake, uploads::Name};
use crate::{
    ledger::Ledger,
    payloads::Payloads,
    protocol::Message,
    ready::Ready,
    replication::{Rebuff, Replication},
};

/// The pause before a co-owner that has not said yes is asked again, and what each payload adds, since it looks for them all.
const ASK_AGAIN: Duration = Duration::from_secs(1);
const ASK_AGAIN_PER_PAYLOAD: Duration = Duration::from_millis(1);
/// A single payload up to this length takes little room, so a co-owner is asked about it only while that is in doubt.
const SHORT_BYTES: u64 = 1 << 20;
/// How long a no casts doubt on a co-owner's room. A device tries again much sooner.
const DOUBT: Duration = Duration::from_secs(60);

/// The co-owners that have lately said no, and when.
#[derive(Default)]
pub(super) struct Doubts(BTreeMap<NodeIndex, Now>);

impl Doubts {
    pub fn note(&mut self, ledger: &Ledger, replication: &Replication, space: SpaceId, link: ConnId, now: Now) {
        let place = ledger.place(space);
        let sender = replication.sinks(ledger.me(), &place).find(|shipper| shipper.conn == link);
        self.0.extend(sender.map(|shipper| (shipper.need.follower, now)));
    }

    pub fn keep_time(&mut self, now: Now) {
        self.0.retain(|_, since| now < *since + DOUBT);
    }
}

/// What has been heard on one link about one batch.
#[derive(Default)]
pub(super) struct Room {
    /// The last answer.
    pub is_enough: Option<bool>,
    ask_at: Now,
}

/// A co-owner's [`Message::Fits`].
pub(crate) struct RoomAnswer {
    pub link: ConnId,
    pub batch: (u64, ChangeId),
    pub is_enough: bool,
}

impl Intake {
    /// Each try of a batch that does not fit would bring a little more of it, until it had filled this node. So it waits
    /// for a yes. A single payload is spared that round trip, unless all co-owners are in doubt.
    pub(super) fn begin_upload(
        &mut self,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
        payloads: &mut Payloads,
        name: Name,
        now: Now,
    ) {
        let Some(batch) = self.uploads.get_mut(name) else { return };
        let place = ledger.place(batch.space);
        let mut sinks = replication.sinks(ledger.me(), &place);
        if batch.has_one_payload() && sinks.any(|shipper| !self.doubts.0.contains_key(&shipper.need.follower)) {
            self.uploads.ask_for_more(payloads, name);
        }
        self.ask_for_room(ledger, ready, replication, name, now);
    }

    pub(super) fn ask_for_room(
        &mut self,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
        name @ (device, last): Name,
        now: Now,
    ) {
        let Some(batch) = self.uploads.get_mut(name) else { return };
        let is_short = batch.has_one_payload() && batch.awaited.first().is_some_and(|key| key.len <= SHORT_BYTES);
        for (link, peer) in
            replication.sinks(ledger.me(), &ledger.place(batch.space)).map(|it| (it.conn, it.need.follower))
        {
            let is_due = |room: &Room| room.is_enough != Some(true) && now >= room.ask_at;
            if batch.room.get(&link).map_or(!is_short || self.doubts.0.contains_key(&peer), is_due) {
                let keys = Vec::from_iter(batch.unheld().cloned());
                batch.room.entry(link).or_default().ask_at =
                    now + ASK_AGAIN + ASK_AGAIN_PER_PAYLOAD * keys.len() as u32;
                ready.send(link, &Message::WhetherFits { batch: (device.0, last), keys });
            }
        }
    }

    /// Takes a co-owner's answer. A yes begins an upload that has waited for one.
    pub fn hear_of_room(
        &mut self,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
        payloads: &mut Payloads,
        answer: RoomAnswer,
        now: Now,
    ) {
        let RoomAnswer { link, batch: (device, last), is_enough } = answer;
        let name = (ConnId(device), last);
        let Some(batch) = self.uploads.get_mut(name) else { return };
        if !is_enough {
            self.doubts.note(ledger, replication, batch.space, link, now);
        }
        let earlier = batch.room.entry(link).or_default().is_enough.replace(is_enough);
        let has_sent_holds = earlier.unwrap_or(batch.has_one_payload());
        let (place, awaited) = (ledger.place(batch.space), batch.awaited.clone());
        let has_none = |link| batch.room.get(&link).is_some_and(|room| room.is_enough == Some(false));
        if is_enough {
            let here = awaited.into_iter().filter(|key| !has_sent_holds && self.uploads.is_here(key));
            for key in here {
                ready.send(link, &self.uploads.request(ledger, &key));
            }
            self.uploads.ask_for_more(payloads, name);
        } else if replication.sinks(ledger.me(), &place).all(|shipper| has_none(shipper.conn)) {
            for key in batch.unheld() {
                payloads.fetcher.end_claim(key);
            }
            self.answers.turn_away(Vec::from_iter(self.uploads.remove(name)), Rebuff::NoRoom);
        } else {
            for key in &awaited {
                self.not_held(ledger, replication, link, key, now);
            }
        }
    }
}
