//! The writes that can be read, and are not yet known to be durable.
//!
//! A failed fsync may have stored all of a write, so it takes none back. The next one writes everything again.

use std::{ops::Range, sync::Arc};

use instep_model::TreeId;
use instep_payload::{Lease, Notes};

use super::Seq;
use crate::{Commit, Result, core::Core, outbox::Local};

/// A write that may not be durable yet, or one run of numbers of a long one.
#[derive(Debug)]
pub(crate) struct Unconfirmed {
    commit: Commit,
    seqs: Range<Seq>,
    /// If a power cut takes the write back, these tell of its large payloads.
    _notes: Vec<Arc<Notes>>,
}

impl Unconfirmed {
    /// Takes over the large payloads of a write that has been committed.
    pub fn new(commit: Commit, seqs: Range<Seq>, leases: Vec<Lease>) -> Self {
        let notes = leases.iter().filter_map(Lease::notes).collect();
        leases.into_iter().for_each(Lease::hand_over);
        Self { commit, seqs, _notes: notes }
    }
}

impl Local {
    /// The latest write to these objects that is not durable, if the log of changed objects is in use.
    pub fn unconfirmed_write(&self, core: &Core, objects: &[TreeId]) -> Result<Option<Commit>> {
        let writes = || self.unconfirmed.iter().rev().take_while(|write| write.commit.0 > core.store.synced());
        if !self.trees.changed_log().may_exist() || writes().next().is_none() {
            return Ok(None);
        }
        let newest = objects.iter().filter_map(|object| self.outbox.of_tree(*object).next_back());
        let shown = newest.filter_map(|(seq, _)| writes().find(|write| write.seqs.contains(&seq)));
        let commit = shown.map(|write| write.commit).max();
        commit.map(|commit| core.check_disk().map(|()| commit)).transpose()
    }

    /// Forgets the writes that are durable.
    pub fn forget_confirmed(&mut self, core: &Core) {
        self.unconfirmed.retain(|write| write.commit.0 > core.store.synced());
    }
}
