//! The connections on which `cluster restore` offers changes that were saved before.

use std::collections::{BTreeMap, BTreeSet};

use instep_wire::{ConnId, PayloadKey};

/// Each has the large payloads that its sources lack. One lost photo must not take all later changes of its object with it, so
/// those changes are logged without, and their payloads are sought like any that a peer's log has named.
#[derive(Default)]
pub(crate) struct Restorers(BTreeMap<ConnId, BTreeSet<PayloadKey>>);

impl Restorers {
    pub fn add(&mut self, conn: ConnId, lacking: Vec<PayloadKey>) {
        self.0.entry(conn).or_default().extend(lacking);
    }

    pub fn remove(&mut self, conn: ConnId) {
        self.0.remove(&conn);
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.0.contains_key(&conn)
    }

    pub fn lacks(&self, conn: ConnId, key: &PayloadKey) -> bool {
        self.0.get(&conn).is_some_and(|lacking| lacking.contains(key))
    }
}
