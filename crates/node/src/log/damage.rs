//! What a node does about damage to its log that outlasts parity and a second look: it sets the log apart, and starts again without it.
//!
//! Until then nothing gets round the damage. A stream that comes to it ends, and a read fails. So the peers see a log
//! that is whole, and then a node that has lost its disk. `salvage` takes back what can still be read.

use std::{ops::Range, time::Duration};

use instep_store::{Damage, Limits, Offset, Result, Store};
use instep_wire::Now;

use super::{
    Log,
    second_look::{Suspect, Urgency},
};
use crate::{ledger::Ledger, ready::Ready};

/// The write that gives up the log. After it the store is of no further use.
pub(crate) fn set_apart(store: &Store, ledger: &Ledger) -> impl FnOnce() -> Result<()> + Send + use<> {
    let mut dropped = ledger.former.dropped.clone();
    // What was given up without being passed on may be the last copy.
    dropped.extend(ledger.former.leftovers.iter().map(|(space, records)| (*space, records.start)));
    store.set_apart_later(&Limits { saved: ledger.saved, dropped })
}

impl Log {
    /// Whether a read of the log has failed, and has not since been found to work.
    pub fn is_in_doubt(&self) -> bool {
        self.set_apart_by.is_some() || self.second_look.has_suspects()
    }

    /// Notes that a read has failed among the records that start in `range`.
    pub fn suspect(&mut self, range: Range<Offset>, urgency: Urgency) {
        self.second_look.add(Suspect::Records(range), urgency);
    }

    /// Follows up what reads and scrubs have met. Returns whether the index has to be built again.
    /// Damage that can wait has the log set apart after `patience` at the latest.
    pub fn take_damage(&mut self, ready: &mut Ready, patience: Duration, now: Now) -> bool {
        let mut is_index_damaged = false;
        for damage in self.store.take_damage() {
            let Damage::History { space, ty, tree } = damage else {
                is_index_damaged = true;
                continue;
            };
            if self.set_apart_by.is_none()
                && let Ok(tip) = self.tip(space, &ty, tree)
            {
                self.second_look.add(Suspect::History(space, ty, tree, tip), Urgency::CanWait);
            }
        }
        if let Some(urgency) = self.second_look.take_verdict(now) {
            let wait = if urgency == Urgency::CanWait { patience } else { Duration::ZERO };
            self.set_apart_by = self.set_apart_by.into_iter().chain([now + wait]).min();
        }
        ready.start_all(self.second_look.next_job(&self.store, now));
        is_index_damaged
    }
}

pub(crate) fn is_damage<T>(outcome: &Result<T>) -> bool {
    matches!(outcome, Err(instep_store::Error::Damaged(_)))
}
