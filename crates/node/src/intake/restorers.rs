//! The connections on which `cluster restore` offers changes that were saved before.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::ChangeId;
use instep_wire::{ConnId, PayloadKey};

#[derive(Default)]
pub(crate) struct Restorers(BTreeMap<ConnId, Restorer>);

#[derive(Default)]
struct Restorer {
    /// The large payloads that its sources lack. One lost photo must not take all later changes of its object with it, so
    /// those changes are logged without, and their payloads are sought like any that a peer's log has named.
    lacking: BTreeSet<PayloadKey>,
    /// The first puts that may never have been saved.
    unconfirmed: BTreeSet<ChangeId>,
}

impl Restorers {
    pub fn add(&mut self, conn: ConnId, lacking: Vec<PayloadKey>, unconfirmed: Vec<ChangeId>) {
        let restorer = self.0.entry(conn).or_default();
        restorer.lacking.extend(lacking);
        restorer.unconfirmed.extend(unconfirmed);
    }

    pub fn is_unconfirmed(&self, conn: ConnId, put: ChangeId) -> bool {
        self.0.get(&conn).is_some_and(|restorer| restorer.unconfirmed.contains(&put))
    }

    pub fn remove(&mut self, conn: ConnId) {
        self.0.remove(&conn);
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.0.contains_key(&conn)
    }

    pub fn lacks(&self, conn: ConnId, key: &PayloadKey) -> bool {
        self.0.get(&conn).is_some_and(|restorer| restorer.lacking.contains(key))
    }
}
