//! What the index remembers of the ledger, by which a start tells that the ledger has gone back without the store.
//!
//! Such a ledger is worse than none. Its boots would make peers' cursors point into records that those have never
//! read, and its offsets would call records saved, or given up, that were written later.

use std::collections::BTreeMap;

use instep_model::SpaceId;
use instep_store::{Offset, Store};
use instep_wire::BootId;
use serde::{Deserialize, Serialize};

use crate::{
    ledger::{Ledger, LedgerFile, Losses},
    log::replay::indexed,
};

const KEY: &[u8] = b"ledger";
const PAST_KEY: &[u8] = b"ledger-past";

/// It is stored only after both copies of the ledger are durable, so no crash leaves it ahead of either.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Imprint {
    boot: BootId,
    /// That of the older copy.
    generation: u64,
    /// Nothing else in the store tells dead records from live ones.
    dropped: BTreeMap<SpaceId, Offset>,
    /// How much of that boot's log the index has.
    #[serde(skip)]
    indexed: Offset,
    /// [`Losses::shared_past`], which has a key of its own since it rarely changes.
    #[serde(skip)]
    past: Option<Box<Losses>>,
}

impl Imprint {
    /// `None` for an index that is new, or from before 0.8.0.
    pub fn load(store: &Store) -> Option<Self> {
        let stored: Self = instep_wire::decode(&store.meta(KEY).ok()??).ok()?;
        Some(Self { indexed: indexed(store).ok()?, ..stored })
    }

    /// What a lost ledger knew of the cluster's past, or once knew. With less, the folder only seems more likely to be a late backup.
    pub fn load_past(store: &Store) -> Option<Box<Losses>> {
        instep_wire::decode(&store.meta(PAST_KEY).ok()??).ok()?
    }

    /// That of a `ledger` which the last two writes of the `file` have.
    pub fn of(ledger: &Ledger, file: &LedgerFile) -> Self {
        Self {
            boot: ledger.boots.current(),
            generation: file.generation() - 1,
            dropped: ledger.former.dropped.clone(),
            indexed: 0,
            // Without its ledger, only a folder that counts as late goes on keeping spaces.
            past: ledger.losses.shared_past(ledger.index).filter(|_| ledger.former.kept.is_empty()).map(Box::new),
        }
    }

    /// Commits it in memory, once both of those writes are durable. On a full disk it waits there with the other commits.
    pub fn commit(&self, store: &mut Store) {
        let mut put = || {
            if Self::load_past(store) != self.past {
                store.put_meta(PAST_KEY, &instep_wire::encode(&self.past))?;
            }
            store.put_meta(KEY, &instep_wire::encode(self))?;
            store.commit()
        };
        if let Err(error) = put() {
            tracing::warn!(%error, "cannot note the ledger's progress in the index");
            store.rollback();
        }
    }

    /// The same at a start, which also hands it to the system.
    pub fn write(&self, ledger: &Ledger, store: &mut Store) {
        // The ledger may have forgotten the boot of the last one. A power cut that brought that back would look like a loss.
        let is_stale = Self::load(store).is_some_and(|last| !last.is_of_a_boot_of(ledger));
        if store.put_meta(KEY, &instep_wire::encode(self)).and_then(|()| store.commit_written()).is_err() {
            self.commit(store);
        }
        if is_stale && let Err(error) = store.sync() {
            tracing::warn!(%error, "cannot fsync the index");
        }
    }

    pub fn contradicts(&self, ledger: &Ledger, file: &LedgerFile) -> bool {
        !self.is_of_a_boot_of(ledger) || file.generation() < self.generation
    }

    fn is_of_a_boot_of(&self, ledger: &Ledger) -> bool {
        ledger.boots.extents().any(|(boot, extent)| boot == self.boot && self.indexed <= extent)
    }

    /// Takes out of a ledger that is behind all that may be untrue of the log.
    pub fn correct(self, ledger: &mut Ledger) {
        if !self.is_of_a_boot_of(ledger) {
            ledger.boots = Default::default();
            ledger.saved = Default::default();
        }
        // The log may have records of a later stage, so the node must not go on as one that has seen each begin.
        ledger.confirmed = false;
        ledger.sealed_at = 0;
        ledger.former.dropped = self.dropped;
        ledger.start_over();
    }
}
