//! Taking back the writes that the application is told have failed.
//!
//! Their commits stay in the log, and a later fsync would make them durable. So the commit that removes them must not be
//! able to fail: it reads nothing, needs no room, and is made in the same step as the failure is told.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use instep_model::{SpaceId, TreeId};
use instep_payload::{Lease, Notes};

use super::Seq;
use crate::{Commit, Event, Replica, Result, core::Core, meta::Table, reclaim::store_dropped_payload, space::Space};

/// A write that may not be durable yet, or one run of numbers of a long one.
#[derive(Debug)]
pub(crate) struct Unconfirmed {
    pub commit: Commit,
    pub seqs: Range<Seq>,
    /// Its name among the application's keys.
    pub key: Option<Vec<u8>>,
    /// If a power cut takes the write back, these tell of its large payloads.
    _notes: Vec<Arc<Notes>>,
}

impl Unconfirmed {
    /// Takes over the large payloads of a write that has been committed.
    pub fn new(commit: Commit, seqs: Range<Seq>, leases: Vec<Lease>) -> Self {
        let notes = leases.iter().filter_map(Lease::notes).collect();
        leases.into_iter().for_each(Lease::hand_over);
        Self { commit, seqs, key: None, _notes: notes }
    }
}

impl Replica {
    /// Withdraws every write that is not durable, and gives the last commit that is. For a driver that stops.
    pub fn withdraw_unconfirmed(&mut self) -> Commit {
        let durable = self.durable();
        self.withdraw_after(durable);
        durable
    }

    /// The newest commit, durable or not.
    pub fn last_commit(&self) -> Commit {
        Commit(self.core.store.committed())
    }

    /// The commit to wait for before handing out what has been read of these objects, if any.
    ///
    /// A power cut takes back a write together with its note in the log of changed objects, and nothing brings it again. An
    /// application that keeps a table by that log would keep the value for good.
    pub fn unconfirmed_write(&self, space: SpaceId, objects: &[TreeId]) -> Result<Option<Commit>> {
        let (space, durable) = (self.space(space)?, self.durable());
        let writes = || space.unconfirmed.iter().rev().take_while(|write| write.commit > durable);
        if !space.changed_log.may_exist() || writes().next().is_none() {
            return Ok(None);
        }
        let newest = objects.iter().filter_map(|object| space.outbox.of_tree(*object).next_back());
        let shown = newest.filter_map(|(seq, _)| writes().find(|write| write.seqs.contains(&seq)));
        let commit = shown.map(|write| write.commit).max();
        commit.map(|commit| self.core.check_disk().map(|()| commit)).transpose()
    }

    pub(crate) fn withdraw_after(&mut self, durable: Commit) {
        let core = &mut self.core;
        for space in self.spaces.values_mut() {
            let mut failed = std::mem::take(&mut space.unconfirmed);
            failed.retain(|write| write.commit > durable);
            if failed.is_empty() {
                continue;
            }
            core.store.allow_overflow();
            core.store.make_durable_twice();
            space.withdraw(core, failed).expect("removing an outbox's worth of keys fits in a commit");
            // The writes are with the system, so without this they would be back after a kill.
            if core.store.commit_written().is_err() {
                core.room.give_up_reserve();
                core.store.commit_written().unwrap_or_else(|error| tracing::warn!(%error, "cannot write a withdrawal"));
            }
            space.guarded(core, |_, _| Ok(()));
            core.drop_earlier_commits();
            core.store.commit().unwrap_or_else(|error| tracing::warn!(%error, "cannot flush after a withdrawal"));
        }
    }
}

impl Space {
    /// Forgets the writes that can no longer fail.
    pub fn forget_confirmed(&mut self, core: &Core) {
        self.unconfirmed.retain(|write| write.commit.0 > core.store.synced());
    }

    fn withdraw(&mut self, core: &mut Core, failed: Vec<Unconfirmed>) -> Result<()> {
        let mut changed = BTreeMap::<_, Vec<_>>::new();
        for Unconfirmed { seqs, key, .. } in failed {
            key.iter().try_for_each(|key| Table::Keys.remove(&mut core.store, self.id, key))?;
            // It may have followed a change that has been refused since.
            self.withdraw_refused(core, &seqs)?;
            for seq in seqs {
                if let Some(queued) = self.outbox.changes.get(&seq) {
                    self.refused.withdrawn.insert(queued.id);
                    self.reclaim.note_payload(queued.large.as_deref());
                    store_dropped_payload(&mut core.store, queued.large.as_deref())?;
                    changed.entry(self.outbox.trees[&queued.tree].ty.clone()).or_default().push(queued.tree);
                    self.take_back(core, seq)?;
                } else {
                    Table::Outbox.remove(&mut core.store, self.id, &seq.to_be_bytes())?;
                }
            }
        }
        for (ty, objects) in changed {
            if let Err(error) = self.log_changed(core, &ty, &objects) {
                tracing::warn!(%error, "cannot note the objects of a withdrawn write");
            }
            core.tell(Event::Changed { space: self.id, ty, objects });
        }
        self.meter.moved = true;
        Ok(core.store.commit()?)
    }
}
