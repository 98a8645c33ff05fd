//! Moving queued changes to the refused list, with the rest of their batches and all that follows any of them.
//!
//! That can be more than a commit holds, so it goes in slices of whole batches, children first. What is left in the outbox
//! then always has its parents. Nothing is offered meanwhile.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use super::{Outbox, Reason, Seq, read_record, refused::Place, settle::TIGHT_SLICE_BYTES};
use crate::{Result, core::Core, outbox::Local};

/// No further batch is moved once a commit has moved this many bytes.
pub(super) const SLICE_BYTES: usize = 4 << 20;

/// The queued changes that have yet to be moved. A restart forgets them, and the cluster refuses them again.
#[derive(Debug, Default)]
pub(super) struct Doomed {
    changes: BTreeMap<Seq, Reason>,
    /// Where the open commit begins, and how many bytes it has moved.
    moved: (u64, usize),
}

impl Outbox {
    /// Adds to `doomed` all that goes with the changes `next`, which are in it.
    fn doom_followers(&self, doomed: &mut BTreeMap<Seq, Reason>, mut next: Vec<Seq>) {
        let mut batches = BTreeSet::new();
        while let Some(seq) = next.pop() {
            let (last, is_orphan) = (self.batches.last_of(seq), doomed[&seq] == Reason::ParentLost);
            let mates = (self.batches.get(last).is_some() && batches.insert(last)).then(|| self.members(last));
            let mates = mates.into_iter().flatten().filter(|mate| self.changes.contains_key(mate));
            let children = self.children_of(&self.changes[&seq].id).map(|(child, _)| (child, Reason::Ancestor));
            for (seq, reason) in children.chain(mates.map(|mate| (mate, Reason::Batch))) {
                if let btree_map::Entry::Vacant(entry) = doomed.entry(seq) {
                    entry.insert(if is_orphan { Reason::ParentLost } else { reason });
                    next.push(seq);
                }
            }
        }
    }
}

impl Local {
    /// Refuses these queued changes, and all that goes with them.
    pub fn refuse(&mut self, core: &mut Core, seqs: impl IntoIterator<Item = Seq>, reason: Reason) -> Result<()> {
        let (outbox, doomed) = (&self.outbox, &mut self.refused.doomed.changes);
        let seqs = seqs.into_iter().filter(|seq| outbox.changes.contains_key(seq) && !doomed.contains_key(seq));
        let seqs = Vec::from_iter(seqs);
        doomed.extend(seqs.iter().map(|seq| (*seq, reason)));
        outbox.doom_followers(doomed, seqs);
        self.move_doomed(core)
    }

    /// Whether changes are waiting to be moved.
    pub fn is_refusing(&self) -> bool {
        !self.refused.doomed.changes.is_empty()
    }

    fn move_doomed(&mut self, core: &mut Core) -> Result<()> {
        let Doomed { changes: doomed, moved: (commit, bytes) } = &mut self.refused.doomed;
        if std::mem::replace(commit, core.store.committed()) != *commit {
            *bytes = 0;
        }
        let mut slice = BTreeMap::new();
        let slice_bytes = if core.room.is_tight() { TIGHT_SLICE_BYTES } else { SLICE_BYTES };
        while *bytes < slice_bytes
            && let Some((seq, reason)) = doomed.pop_last()
        {
            let Some(queued) = self.outbox.changes.get(&seq) else { continue };
            *bytes += queued.bytes as usize;
            slice.insert(seq, reason);
        }
        // The rest of their batches, and what has been written on top of them since they were doomed.
        let next = Vec::from_iter(slice.keys().copied());
        self.outbox.doom_followers(&mut slice, next);
        for (seq, reason) in &mut slice {
            *reason = doomed.remove(seq).unwrap_or(*reason);
        }
        if !doomed.is_empty() {
            core.clock.again();
        } else if !slice.is_empty() {
            core.drop_earlier_commits();
        }
        for (&seq, &reason) in &slice {
            core.store.make_durable_twice();
            if self.outbox.changes[&seq].is_fetched {
                self.give_up_fetched(core, seq)?;
                continue;
            }
            let (record, last) = (read_record(&core.store, self.id, seq)?, self.outbox.batches.last_of(seq));
            let changes = self.outbox.size(last).changes as u32;
            self.list_refused(core, &record, reason, Place { seq, last, changes })?;
        }
        slice.into_keys().try_for_each(|seq| self.take_back(core, seq))
    }

    /// Refuses other keys' writes, those that damage may have brought back, and what it has left of batches, since the
    /// cluster must not save a part of one. In a deleted space it refuses all. It also goes on with earlier refusals.
    pub(super) fn refuse_unfit(&mut self, core: &mut Core) -> Result<()> {
        // The end of the store's job brings the next turn.
        if self.is_refusing() && !core.is_backlogged() {
            self.move_doomed(core)?;
        }
        if self.trees.members().is_deleted() && !self.is_refusing() && !self.outbox.unsaved.is_empty() {
            self.refuse(core, Vec::from_iter(self.outbox.unsaved.iter().copied()), Reason::SpaceDeleted)?;
        }
        if self.outbox.broken.is_empty() && self.outbox.foreign.is_empty() && self.outbox.doubted.is_empty() {
            return Ok(());
        }
        // A batch of which the index shows anything was saved.
        self.refresh_overlays(core, true)?;
        let foreign = std::mem::take(&mut self.outbox.foreign);
        self.refuse(core, foreign, Reason::Foreign)?;
        let mut doubted = std::mem::take(&mut self.outbox.doubted);
        doubted.retain(|seq| self.outbox.unsaved.contains(seq));
        self.refuse(core, doubted, Reason::InDoubt)?;
        for last in std::mem::take(&mut self.outbox.broken) {
            let left = self.outbox.batches.get(last).into_iter().flat_map(|_| self.outbox.members(last));
            let left = Vec::from_iter(left.filter(|seq| self.outbox.changes.contains_key(seq)));
            if left.is_empty() || left.iter().any(|seq| !self.outbox.unsaved.contains(seq)) {
                self.dissolve(core, last)?;
            } else {
                self.refuse(core, left, Reason::BatchDamaged)?;
            }
        }
        Ok(())
    }
}
