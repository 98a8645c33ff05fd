//! The second copies that co-owners ask for, and the slow uploads that they follow.

use instep_wire::{ConnId, PayloadKey};

use super::Payloads;
use crate::{
    ledger::{Ledger, Moment},
    protocol::Message,
    ready::Ready,
    replication::Replication,
};

/// How many requests for a second copy are open at once. A peer repeats those that are passed over.
const HOLDS: usize = 4096;

impl Payloads {
    /// Whether the payloads of a batch fit on the disk together. If not, room is made for a later try where it can be.
    pub fn has_room_for(&mut self, keys: &[PayloadKey]) -> bool {
        let has_room = self.fetcher.has_room_for(keys);
        self.orphans.is_room_wanted |= !has_room;
        has_room
    }

    /// Takes a peer's `Hold`.
    pub fn hold(
        &mut self,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        conn: ConnId,
        key: PayloadKey,
        asked: Option<Moment>,
    ) {
        self.orphans.suspects.remove(&key);
        self.third_copies.keep(&key);
        // A fetch that waits for room meets no further setback, which would bring this answer.
        if self.fetcher.waits_for_room(&key) {
            ready.send(conn, &Message::NoRoomFor(key));
        } else if self.holds.len() < HOLDS
            && ledger.place(key.space).is_owner(ledger.me())
            && asked.is_none_or(|asked| self.deposits.expect(ledger, replication.last_round(), &key, asked))
            && self.fetcher.want(&key, conn, true)
        {
            let links = self.holds.entry(key.clone()).or_default();
            let latest = asked.max(links.get(&conn).copied().flatten());
            // An owner that asked earlier may have frozen since, which is why the device has gone to this one.
            if links.insert(conn, latest).is_none() {
                self.fetcher.turn_to(&key, conn);
            }
        }
    }

    /// Takes a peer's `Uploading`.
    pub fn follow(&mut self, ledger: &Ledger, conn: ConnId, key: &PayloadKey) {
        if ledger.place(key.space).is_owner(ledger.me()) {
            self.fetcher.follow(key, conn);
        }
    }

    /// Tells the co-owners of the slow uploads from devices that have moved on.
    pub(super) fn share_uploads(&mut self, ledger: &Ledger, ready: &mut Ready, replication: &Replication) {
        for key in self.fetcher.take_progress(|key| !self.missing.contains_key(key) && !self.holds.contains_key(key)) {
            for shipper in replication.sinks(ledger.me(), &ledger.place(key.space)) {
                ready.send(shipper.conn, &Message::Uploading(key.clone()));
            }
        }
    }
}
