//! How a fetch ends: the payload comes, its source or the disk fails, or nobody wants it any more.

use std::io::ErrorKind;

use instep_payload::Setback;
use instep_wire::{ConnId, Now, PayloadKey};

use super::Payloads;
use crate::{ledger::Ledger, protocol::Message, ready::Ready, replication::Replication};

impl Payloads {
    /// Forgets a connection. Returns the payloads that were wanted for its sake.
    pub fn closed(&mut self, conn: ConnId) -> Vec<PayloadKey> {
        self.fetcher.closed(conn);
        self.third_copies.closed(conn);
        self.deposits.closed(conn);
        for (key, missing) in &mut self.missing {
            if missing.bringers.remove(&conn) {
                self.appeals.repeat(key.space);
            }
        }
        let orphaned = self.holds.extract_if(.., |_, conns| conns.remove(&conn).is_some() && conns.is_empty());
        orphaned.map(|(key, _)| key).collect()
    }

    /// Stops fetching a payload, unless a logged change, a deposit or a peer still needs it.
    pub fn release(&mut self, key: &PayloadKey) {
        if !self.missing.contains_key(key) && !self.holds.contains_key(key) {
            self.fetcher.cancel(key);
        }
    }

    /// Follow it with [`Payloads::answer_holds`].
    pub fn fetched(&mut self, ledger: &mut Ledger, ready: &mut Ready, replication: &Replication, key: &PayloadKey) {
        for (conn, asked) in self.holds.remove(key).unwrap_or_default() {
            self.deposits.answer(ledger, replication.last_round(), key, conn, asked);
        }
        for start in self.missing.remove(key).into_iter().flat_map(|it| it.starts) {
            self.lacks.remove(key.space, start);
            self.deposits.note_record(ledger, key, start);
        }
        self.deposits.lacks.remove(key);
        self.witness.forget(key);
        self.failures.note_stored(key);
        Self::tell_of_arrival(ledger, ready, replication, key);
    }

    pub fn set_back(
        &mut self,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        key: &PayloadKey,
        setback: &Setback,
        now: Now,
    ) {
        let is_full = matches!(setback, Setback::Disk(error) if error.kind() == ErrorKind::StorageFull);
        if is_full {
            self.fetcher.give_way(key, now);
        } else if let Setback::Disk(error) = setback {
            self.failures.note(key, error, now);
        }
        if is_full || matches!(setback, Setback::NoRoom) {
            self.orphans.is_room_wanted = true;
            for it in self.holds.remove(key).unwrap_or_default().into_keys() {
                ready.send(it, &Message::NoRoomFor(key.clone()));
            }
        }
        if let Setback::Missing(conn) | Setback::Wrong(conn) = setback {
            if self.holds.get_mut(key).is_some_and(|conns| conns.remove(conn).is_some() && conns.is_empty()) {
                self.holds.remove(key);
            }
            if self.missing.get_mut(key).is_some_and(|missing| missing.bringers.remove(conn)) {
                self.fetcher.forget_source(key, *conn);
                self.appeals.repeat(key.space);
            }
        }
        self.search(ledger, ready, replication, key, now);
    }
}
