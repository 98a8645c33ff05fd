//! Taking the changes of dead trees out of the outbox and the refused list. The rest of each batch stays one, and is offered.
//!
//! A node's verdict `Gone` only says where to look. Nothing leaves without the signed deletion.

use std::collections::BTreeSet;

use instep_model::TreeId;

use super::{
    Discard, Lane, Local, Queued, Reason, Seq, batches::Binder, read_record, refused::Place, refusing::SLICE_BYTES,
    settle::TIGHT_SLICE_BYTES,
};
use crate::{
    Event, Result,
    core::{Core, Purpose},
    meta::{Table, undamaged},
};

/// How a tree has died.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Death {
    /// Nothing of it may stay, so the device's writes to it are dropped.
    Erased,
    /// Those that are unsaved go to the refused list.
    Expired,
}

impl Local {
    /// Takes a node's word that a change of this batch is dead.
    pub fn note_gone(&mut self, last: Seq) {
        self.has_news_of_gone = true;
        self.maybe_erased.extend(self.outbox.members(last).filter_map(|seq| Some(self.outbox.changes.get(&seq)?.tree)));
    }

    pub fn take_news_of_gone(&mut self) -> bool {
        std::mem::take(&mut self.has_news_of_gone)
    }

    /// Drops the changes of those trees whose purges are here, and asks for the purges of which only the heads are.
    pub(super) fn drop_erased(&mut self, core: &mut Core) -> Result<()> {
        let mut erased = Vec::new();
        for tree in std::mem::take(&mut self.maybe_erased) {
            let stub = undamaged(core.store.find(self.id, tree))?.flatten().map(|(_, stub)| stub).unwrap_or_default();
            if stub.held.heads.has_purge_of(tree) || self.outbox.find(&tree.erased_head()).is_some() {
                erased.push(tree);
            } else if stub.known.has_purge_of(tree) {
                self.purges.add(tree);
                core.clock.again();
            }
        }
        self.drop_erased_writes(core, &erased)
    }

    pub(super) fn drop_erased_writes(&mut self, core: &mut Core, erased: &[TreeId]) -> Result<()> {
        if erased.is_empty() {
            return Ok(());
        }
        // A purge that is queued has come ahead of the feed, or is on its way back to a restored cluster.
        let queued = erased.iter().flat_map(|tree| self.outbox.of_tree(*tree));
        let dead = queued.filter(|(_, queued)| queued.id != queued.tree.erased_head()).map(|(seq, _)| seq).collect();
        self.drop_dead(core, dead, Death::Erased)?;
        self.drop_refused(core, erased)?;
        self.wipe_dead_writes(core)
    }

    /// Has them wiped from the outbox's files, and from tables, which show queued changes too.
    fn wipe_dead_writes(&self, core: &mut Core) -> Result<()> {
        core.store.wipe_outbox();
        self.trees.note_erasure(core)
    }

    /// Takes out the changes of periods that have expired. That can be more than a commit holds, so the latest go first.
    pub(super) fn drop_expired_changes(&mut self, core: &mut Core) -> Result<()> {
        if self.trees.members().retentions().is_empty() {
            return Ok(());
        }
        let (mut expired, mut bytes) = (BTreeSet::new(), 0);
        for (_, overlay) in self.outbox.types.iter().filter(|(period, _)| self.trees.has_expired(period)) {
            expired.extend(overlay.trees.iter().flat_map(|tree| self.outbox.of_tree(*tree)).map(|(seq, _)| seq));
        }
        if expired.is_empty() {
            return Ok(());
        }
        let slice_bytes = if core.room.is_tight() { TIGHT_SLICE_BYTES } else { SLICE_BYTES };
        let slice = expired.into_iter().rev().take_while(|seq| {
            let fits = bytes < slice_bytes;
            bytes += if fits { self.outbox.changes[seq].bytes as usize } else { 0 };
            fits
        });
        let slice = slice.collect();
        if core.room.is_tight() {
            core.txn.set_purpose(Purpose::Clearing);
            core.txn.write_at_once();
        }
        core.clock.again();
        self.wipe_dead_writes(core)?;
        self.purges.review_again();
        self.drop_dead(core, slice, Death::Expired)
    }

    /// Takes these changes out, in the open commit.
    fn drop_dead(&mut self, core: &mut Core, dead: BTreeSet<Seq>, death: Death) -> Result<()> {
        let mut rests = Vec::new();
        for last in BTreeSet::from_iter(dead.iter().map(|seq| self.outbox.last_of(*seq))) {
            let stays = |seq: &Seq| self.outbox.changes.contains_key(seq) && !dead.contains(seq);
            rests.push((Vec::from_iter(self.outbox.members(last).filter(stays)), self.outbox.broken.contains(&last)));
        }
        for seq in dead {
            self.drop_queued(core, seq, death)?;
        }
        for (rest, is_broken) in rests {
            if is_broken {
                self.list_as_damaged(core, rest)?;
            } else {
                self.bind_again(core, rest)?;
            }
        }
        Ok(())
    }

    fn drop_queued(&mut self, core: &mut Core, seq: Seq, death: Death) -> Result<()> {
        let queued @ &Queued { id, tree, .. } = &self.outbox.changes[&seq];
        self.reclaim.note_payload(queued.large.as_deref());
        self.trees.note_changed(self.outbox.type_of(seq), tree);
        self.has_moved = true;
        match death {
            _ if Lane::of(seq) != Lane::Local || !self.outbox.unsaved.contains(&seq) => {}
            Death::Erased => {
                Table::Discarded.put(&mut core.store, self.id, &id.0, &Discard { seq, is_final: false })?;
                core.txn.tell_durably(Event::Dropped { space: self.id, object: tree, change: id });
            }
            Death::Expired => {
                core.store.make_durable_twice();
                let record = read_record(&core.store, self.id, seq)?;
                self.list_refused(core, &record, Reason::Expired, Place::alone(seq))?;
            }
        }
        self.take_back(core, seq)
    }

    fn bind_again(&mut self, core: &mut Core, rest: Vec<Seq>) -> Result<()> {
        let mut binder = Binder::default();
        for (seq, queued) in rest.into_iter().filter_map(|seq| Some((seq, self.outbox.changes.get(&seq)?))) {
            binder.add(seq, queued);
        }
        binder.store(&mut core.store, self.id)?;
        self.outbox.batches.bind(&binder);
        Ok(())
    }

    /// What damage has left of a batch must not become a whole one by this.
    fn list_as_damaged(&mut self, core: &mut Core, rest: Vec<Seq>) -> Result<()> {
        for seq in rest {
            if self.outbox.unsaved.contains(&seq) {
                let record = read_record(&core.store, self.id, seq)?;
                self.take_back(core, seq)?;
                self.set_aside(core, seq, &record)?;
            }
        }
        Ok(())
    }

    fn drop_refused(&mut self, core: &mut Core, trees: &[TreeId]) -> Result<()> {
        let ids = Vec::from_iter(trees.iter().flat_map(|tree| self.refused.of_tree(*tree)));
        let mut batches = BTreeSet::from_iter(ids.iter().map(|id| self.refused.changes[id].place.last));
        batches.retain(|last| self.refused.is_whole(*last));
        for id in ids {
            let Some(rejection) = self.refused.forget(&id) else { continue };
            Table::Refused.remove(&mut core.store, self.id, &id.0)?;
            if let Some(key) = &rejection.large {
                self.trees.erase_payloads(core, &key.ty, key.tree)?;
            }
            Table::Discarded.put(
                &mut core.store,
                self.id,
                &id.0,
                &Discard { seq: rejection.place.seq, is_final: false },
            )?;
            core.txn.tell_durably(Event::Dropped { space: self.id, object: rejection.tree, change: id });
            self.has_moved = true;
        }
        for last in batches {
            let changes = self.refused.members(last).count() as u32;
            self.place_refused(core, last, |place| Place { changes, ..place })?;
        }
        Ok(())
    }
}
