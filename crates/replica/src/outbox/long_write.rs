//! A write of many new objects that keeps no other call waiting, and is still all or none.
//!
//! Its records are stored a slice at a time, in a range of numbers that a mark sets apart. What memory holds of them is
//! built away from the replica. The commit that puts a receipt in the mark's place makes them part of the outbox.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, PoisonError},
};

use instep_model::{Right, SpaceId, TreeId, TypeName};
use instep_payload::Lease;
use instep_store::device::Store;

use super::{
    Lane, Notice, Outbox, Queued, Seq, Unconfirmed,
    batches::Binder,
    marks::{Deselected, Marks, SLICE_RECORDS, Tag, encode_tagged, split_tag},
    put_record,
};
use crate::{Commit, Edit, Error, Result, Stager, Written, core::Core, outbox::Local, stage::Signed};

/// One slice stops storing at this size.
const SLICE_BYTES: usize = 32 << 10;

/// A write from [`crate::Replica::begin_write`]. Nothing of it can be seen until it is finished; dropping it undoes it.
#[derive(Debug)]
pub struct LongWrite {
    pub(crate) space: SpaceId,
    stager: Stager,
    first: Seq,
    tag: Tag,
    deselected: Arc<Deselected>,
    /// An outbox of its changes alone.
    apart: Outbox,
    binder: Binder,
    created: BTreeMap<TypeName, Vec<TreeId>>,
    leases: Vec<Lease>,
    unstored: VecDeque<(Seq, Vec<u8>)>,
}

/// What [`crate::Replica::store_slice`] has come to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stored {
    /// All that has been added is stored.
    All,
    /// There is more.
    Some,
    /// The disk is behind. Try again after one of the replica's jobs has ended.
    Nothing,
}

impl LongWrite {
    /// Adds edits that start objects, or follow those among `edits` that do. It needs no access to the replica.
    pub fn add(&mut self, mut edits: Vec<Edit>, time_ms: u64) -> Result<Vec<Written>> {
        self.apart.check_room(edits.len())?;
        self.stager.sign(self.space, &mut edits, time_ms)?;
        let mut written = Vec::with_capacity(edits.len());
        for Edit { target, content } in &edits {
            let signed = content.signed.as_ref();
            let signed = signed.ok_or_else(|| Error::Invalid("only edits to new objects can be added".into()))?;
            signed.check_place(&self.stager, self.space, target, &written)?;
            written.push(Written::of(&signed.record.change));
        }
        for Edit { content, .. } in edits {
            self.leases.extend(content.lease);
            if let Some(signed) = content.signed {
                self.queue(signed);
            }
        }
        Ok(written)
    }

    fn queue(&mut self, Signed { record, .. }: Signed) {
        let encoded = encode_tagged(&record, self.tag);
        let queued = Queued::written(self.space, &record, split_tag(&encoded).1.len());
        if self.apart.seqs.contains_key(&queued.id) {
            return;
        }
        let (seq, tree) = (self.first + self.apart.changes.len() as u64, queued.tree);
        let mut overlay = self.apart.trees.get(&tree).map(|edited| edited.overlay.clone()).unwrap_or_default();
        overlay.add(&queued);
        self.binder.add(seq, &queued);
        self.apart.insert(seq, &record.ty, queued);
        self.apart.set_overlay(tree, overlay);
        self.unstored.push_back((seq, encoded));
        if record.change.is_first() {
            self.created.entry(record.ty).or_default().push(tree);
        }
    }
}

impl Local {
    pub fn begin_write(&mut self, core: &mut Core) -> Result<LongWrite> {
        self.check_outbox(core, 0)?;
        let (first, deselected) = (self.outbox.next_seq(Lane::Local), Arc::default());
        let tag = self.marks.begin(core, self.id, first, &deselected)?;
        self.outbox.keep_clear_of(&self.marks);
        let (apart, binder, created, leases, unstored) = Default::default();
        Ok(LongWrite {
            space: self.id,
            stager: core.stager.clone(),
            first,
            tag,
            deselected,
            apart,
            binder,
            created,
            leases,
            unstored,
        })
    }

    pub fn store_slice(&mut self, core: &mut Core, write: &mut LongWrite) -> Result<Stored> {
        self.check_long_write(core, write, 0)?;
        if core.is_backlogged() {
            return Ok(Stored::Nothing);
        }
        let (count, bytes) = core.commit(|core| {
            let (mut count, mut bytes) = (0, 0);
            for (seq, record) in write.unstored.iter().take(SLICE_RECORDS) {
                put_record(&mut core.store, self.id, *seq, record)?;
                count += 1;
                bytes += record.len();
                if bytes >= SLICE_BYTES {
                    break;
                }
            }
            // Otherwise each job that has to fsync it would take a copy.
            core.txn.write_at_once();
            Ok((count, bytes))
        })?;
        self.marks.note_stored(write.first, count, bytes);
        write.unstored.drain(..count);
        Ok(if write.unstored.is_empty() { Stored::All } else { Stored::Some })
    }

    /// Makes `write` and `edits` one write.
    pub fn finish_write(
        &mut self,
        core: &mut Core,
        write: LongWrite,
        edits: Vec<Edit>,
        time_ms: u64,
    ) -> Result<(Commit, Vec<Written>)> {
        self.finish_write_with(core, write, edits, time_ms, |_| Ok(()))
    }

    pub(super) fn finish_write_with(
        &mut self,
        core: &mut Core,
        write: LongWrite,
        edits: Vec<Edit>,
        time_ms: u64,
        also: impl FnOnce(&mut Store) -> Result<()>,
    ) -> Result<(Commit, Vec<Written>)> {
        self.check_long_write(core, &write, edits.len())?;
        if !write.unstored.is_empty() {
            return Err(Error::Invalid("a write is finished only once all of it is stored".into()));
        }
        for (ty, trees) in write.created.iter().filter(|(ty, _)| self.check_right(core, ty, Right::Write).is_err()) {
            for tree in trees {
                if write.apart.of_tree(*tree).any(|(_, it)| it.has_name || it.operation.is_some()) {
                    self.check_second_start(core, ty, *tree)?;
                }
            }
        }
        if write.created.keys().any(|ty| self.trees.is_on_demand(ty)) {
            for queued in write.apart.changes.values().filter(|queued| queued.has_name) {
                self.check_put(core, &write.apart.trees[&queued.tree].ty, queued.tree)?;
            }
        }
        let (space, LongWrite { first, tag, mut apart, binder, created, leases, .. }) = (self.id, write);
        let seqs = first..first + apart.changes.len() as u64;
        let log = self.trees.changed_log();
        let (commit, written) = self.write_with(core, edits, time_ms, binder, |store| {
            created.iter().try_for_each(|(ty, objects)| log.add_objects(store, ty, objects.iter().copied()))?;
            also(store)?;
            Marks::finish(store, space, tag, &seqs)
        })?;
        self.marks.note_finished(tag, seqs.clone());
        self.unconfirmed.push(Unconfirmed::new(commit, seqs.clone(), leases));
        for queued in apart.changes.values_mut() {
            queued.commit = commit.0;
        }
        self.outbox.absorb(apart);
        self.overlay_second_starts(core, seqs);
        self.outbox.notify(Notice::Inserted(first));
        self.tell_written(core, created);
        Ok((commit, written))
    }

    fn check_long_write(&self, core: &Core, write: &LongWrite, more_edits: usize) -> Result<()> {
        self.check_outbox(core, write.apart.changes.len() + more_edits)?;
        if !self.marks.is_open(write.first, &write.deselected) {
            return Err(Error::Storage(std::io::Error::other("the store was damaged or closed during the write")));
        }
        let deselected = write.deselected.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(ty) = deselected.iter().find(|ty| write.created.range(ty.periods()).next().is_some()) {
            return Err(Error::TypeNotSelected(ty.plain()));
        }
        write.created.keys().try_for_each(|ty| self.check_writable(core, ty).and_then(|()| self.check_period(ty)))
    }
}
