//! What a node does about damage to its log that outlasts parity and a second look: it sets the log apart, and starts again without it.
//!
//! Until then nothing gets round the damage. A stream that comes to it ends, and a read fails. So the peers see a log
//! that is whole, and then a node that has lost its disk. `salvage` takes back what can still be read.

use std::{ops::Range, time::Duration};

use instep_store::{Damage, Limits, Offset, Result, Store};

use crate::{
    Error, Output,
    ledger::Ledger,
    peers::{LINKS_UP, Peers},
    second_look::{Suspect, Urgency},
    shared::Shared,
};

/// Gives up the log. The store is of no further use.
pub(crate) fn set_apart(store: &Store, ledger: &Ledger) -> Result<()> {
    let mut dropped = ledger.dropped.clone();
    // What was given up with no handover may be the last copy.
    dropped.extend(ledger.leftovers.iter().map(|(space, records)| (*space, records.start)));
    store.set_apart(&Limits { saved: ledger.saved, dropped })
}

impl Shared {
    /// Whether a read of the log has failed, and has not since been found to work.
    pub fn doubts_its_log(&self) -> bool {
        self.set_apart_by.is_some() || self.second_look.has_suspects()
    }

    /// Notes that a read has failed among the records that start in `range`.
    pub fn suspect(&mut self, range: Range<Offset>, urgency: Urgency) {
        self.second_look.add(Suspect::Records(range), urgency);
    }

    /// Follows up what reads and scrubs have met. Returns whether the index has to be built again.
    pub fn take_damage(&mut self) -> bool {
        let mut is_index_damaged = false;
        for damage in self.log.store.take_damage() {
            let Damage::History { space, ty, tree } = damage else {
                is_index_damaged = true;
                continue;
            };
            if self.set_apart_by.is_none()
                && let Ok(tip) = self.log.tip(space, &ty, tree)
            {
                self.second_look.add(Suspect::History(space, ty, tree, tip), Urgency::CanWait);
            }
        }
        if let Some(urgency) = self.second_look.take_verdict(self.now) {
            // A start beside an absent peer needs a pledge, so that may come first.
            let wait =
                if urgency == Urgency::CanWait { self.config.pledge_after + 2 * LINKS_UP } else { Duration::ZERO };
            self.set_apart_by = self.set_apart_by.into_iter().chain([self.now + wait]).min();
        }
        self.outputs.extend(self.second_look.next_job(&self.log.store, self.now).map(Output::Job));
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
