//! Moving refused changes back to the outbox: only whole batches, parents first, and a slice in each commit.

use std::collections::BTreeSet;

use instep_model::SpaceId;
use instep_rules::OpenOffers;
use instep_wire::Record;

use super::{Lane, Reason, RefusedList, Seq, batches::Binder, refusing::SLICE_BYTES};
use crate::{
    Result,
    core::Core,
    meta::{Table, undamaged},
    outbox::Local,
};

/// The batches that a retry has yet to offer again. One that is refused anew meanwhile is not among them.
#[derive(Debug)]
pub struct Retry {
    pub(crate) space: SpaceId,
    batches: BTreeSet<Seq>,
}

impl Retry {
    /// Whether [`Replica::retry_slice`](crate::Replica::retry_slice) has nothing left to do.
    pub fn is_done(&self) -> bool {
        self.batches.is_empty()
    }
}

impl Local {
    /// Begins to offer all refused changes again, as they were written.
    pub fn begin_retry(&self) -> Result<Retry> {
        self.check_loaded()?;
        self.outbox.check_room(self.refused.changes.len())?;
        Ok(Retry { space: self.id, batches: self.refused.batches() })
    }

    /// Begins to offer the others' saved changes again that the device could not bring back, and whatever went with those.
    /// A write of its own that was refused for its own sake, or for certain, is left to the application.
    pub fn begin_passing_on_again(&self, core: &Core) -> Result<Retry> {
        let (listed, mut trees, mut batches) = (&self.refused.changes, BTreeSet::new(), BTreeSet::new());
        for (id, rejection) in listed {
            if rejection.ruling.reason == Reason::NotPermitted
                && Lane::of(rejection.place.seq) == Lane::Lost
                && let Some(record) = undamaged(RefusedList::read(&core.store, self.id, *id))?
                && record.change.author != core.config.key.id()
            {
                trees.insert(rejection.tree);
                batches.insert(rejection.place.last);
            }
        }
        let followers = listed.values().filter(|it| it.ruling.reason == Reason::Ancestor && trees.contains(&it.tree));
        batches.extend(followers.map(|rejection| rejection.place.last));
        batches.retain(|last| self.refused.members(*last).all(|(_, it)| !it.ruling.is_final));
        Ok(Retry { space: self.id, batches })
    }

    /// Puts some of them back in the outbox, in the open commit.
    pub fn retry_slice(&mut self, core: &mut Core, retry: &mut Retry) -> Result<()> {
        // A slice that stayed in memory and never fitted would hold up all later commits.
        core.txn.write_at_once();
        self.take_up(core, &mut retry.batches, SLICE_BYTES)
    }

    /// Moves the first of these `batches` back to their places in the outbox, until they have `most_bytes`. Those that
    /// cannot be saved, because a parent is discarded, lost or stays refused or a payload is lost, are refused again.
    pub(super) fn take_up(&mut self, core: &mut Core, batches: &mut BTreeSet<Seq>, most_bytes: usize) -> Result<()> {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes < most_bytes
            && let Some(last) = batches.pop_first()
        {
            let batch = self.read_whole_batch(core, last)?;
            for seq in self.move_to_outbox(core, batch)? {
                bytes += self.outbox.changes[&seq].bytes as usize;
                taken.push(seq);
            }
        }
        let (mut orphaned, mut bare, mut lost) = (Vec::new(), Vec::new(), Vec::new());
        for seq in taken {
            orphaned.extend(self.follows_refused(core, seq)?.then_some(seq));
            lost.extend(self.is_orphan(seq).then_some(seq));
            bare.extend(self.outbox.changes[&seq].large.iter().filter(|key| core.files.lacks(key)).map(|_| seq));
        }
        self.refuse(core, bare, Reason::PayloadLost)?;
        self.refuse(core, lost, Reason::ParentLost)?;
        self.refuse(core, orphaned, Reason::Ancestor)
    }

    /// Moves listed changes to the outbox as one batch, and gives their numbers there.
    pub(super) fn move_to_outbox(&mut self, core: &mut Core, batch: Vec<(Seq, Record)>) -> Result<Vec<Seq>> {
        let (mut binder, mut taken) = (Binder::default(), Vec::new());
        for (mut seq, record) in batch {
            let id = record.change.id();
            let open_offers = self.refused.forget(&id).map_or(OpenOffers::UNKNOWN, |it| it.ruling.open_offers);
            Table::Refused.remove(&mut core.store, self.id, &id.0)?;
            if self.outbox.find(&id).is_some() {
                continue;
            }
            // Lost content may have been numbered anew, and has to stay behind its parents.
            if seq < Lane::Local.start() || self.outbox.changes.contains_key(&seq) {
                seq = self.outbox.take_seq(Lane::of(seq));
            }
            self.requeue(core, seq, &record)?;
            let queued = self.outbox.changes.get_mut(&seq).expect("it has just been queued");
            // A power cut could otherwise put it back on the list after it has been offered.
            queued.commit = core.store.committed() + 1;
            queued.open_offers = open_offers;
            binder.add(seq, queued);
            self.trees.note_changed(&record.ty, record.change.tree());
            taken.push(seq);
        }
        binder.store(&mut core.store, self.id)?;
        self.outbox.batches.bind(&binder);
        self.has_moved = true;
        Ok(taken)
    }

    /// The numbers and records of a refused batch, or none if it is not whole or not this device's to offer.
    pub(super) fn read_whole_batch(&self, core: &Core, last: Seq) -> Result<Vec<(Seq, Record)>> {
        if !self.refused.is_whole(last) || self.refused.members(last).any(|(_, it)| it.ruling.reason == Reason::Foreign)
        {
            return Ok(Vec::new());
        }
        let members = self.refused.members(last);
        let records =
            members.map(|(id, it)| RefusedList::read(&core.store, self.id, id).map(|record| (it.place.seq, record)));
        Ok(undamaged(records.collect::<Result<_>>())?.unwrap_or_default())
    }

    /// Whether a parent of a queued change is still refused, or was discarded and has not turned out to be saved.
    fn follows_refused(&self, core: &Core, seq: Seq) -> Result<bool> {
        let queued = &self.outbox.changes[&seq];
        let ty = &self.outbox.trees[&queued.tree].ty;
        for &parent in queued.parents.iter().filter(|parent| self.outbox.find(parent).is_none()) {
            if self.refused.changes.contains_key(&parent)
                || core.store.meta(&Table::Discarded.key(self.id, &parent.0))?.is_some()
                    && !self.is_shown(core, ty, core.store.stub(self.id, ty, queued.tree)?.as_ref(), parent)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
