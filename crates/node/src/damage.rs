//! What a node does about damage to its log that parity cannot mend: it sets the log apart, and starts again without it.
//!
//! Until then nothing gets round the damage. A stream that comes to it ends, and a read fails. So the peers see a log
//! that is whole, and then a node that has lost its disk. `salvage` takes back what can still be read.

use instep_store::{Damage, Limits, Result, Store};
use instep_wire::Now;

use crate::{
    Error,
    ledger::Ledger,
    peers::{LINKS_UP, Peers},
    shared::Shared,
};

/// Gives up the log. The store is of no further use.
pub(crate) fn set_apart(store: &Store, ledger: &Ledger) -> Result<()> {
    store.set_apart(&Limits { saved: ledger.saved, dropped: ledger.dropped.clone() })
}

impl Shared {
    /// Notes that a part of the log cannot be read. A start beside an absent peer needs a pledge, so that may come first.
    pub fn note_damage(&mut self) {
        self.note_damage_by(self.now + self.config.pledge_after + 2 * LINKS_UP);
    }

    /// The same for a part without which the node cannot go on.
    pub fn note_damage_at_once(&mut self) {
        self.note_damage_by(self.now);
    }

    fn note_damage_by(&mut self, latest: Now) {
        self.set_apart_by = Some(self.set_apart_by.map_or(latest, |known| known.min(latest)));
    }

    /// Takes what the store's reads and its scrub have met. Returns whether the index has to be built again.
    pub fn take_damage(&mut self) -> bool {
        let mut is_index_damaged = false;
        for damage in self.log.store.take_damage() {
            let Damage::History { space, ty, tree } = damage else {
                is_index_damaged = true;
                continue;
            };
            // A whole log is too much to give up for a read that failed once, or that came too late for a dropped space.
            let is_unreadable = |tip| self.log.store.history(space, &ty, tree, &tip).any(|change| is_damage(&change));
            if self.set_apart_by.is_none() && self.log.tip(space, &ty, tree).is_ok_and(is_unreadable) {
                self.note_damage();
            }
        }
        is_index_damaged
    }

    /// Sets a damaged log apart if it is time, and then has the node stop. On a full disk that has to wait.
    pub fn leave_damaged_log(&mut self, peers: &Peers) {
        if self.fatal.is_none() && self.set_apart_by.is_some_and(|latest| self.now >= latest || peers.may_stop(self)) {
            self.ledger.saved = self.ledger.saved.max(self.log.all_visible_to());
            match set_apart(&self.log.store, &self.ledger) {
                Ok(()) => self.fatal = Some(Error::Damaged),
                Err(error) => tracing::warn!(%error, "cannot set the damaged log apart yet"),
            }
        }
    }
}

pub(crate) fn is_damage<T>(outcome: &Result<T>) -> bool {
    matches!(outcome, Err(instep_store::Error::Damaged(_)))
}
