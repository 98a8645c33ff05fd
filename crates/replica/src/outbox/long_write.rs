//! A write of many new objects that keeps no other call waiting, and is still all or none.
//!
//! Its records are stored a slice at a time, in a range of numbers that a mark sets apart. What memory holds of them is
//! built away from the replica. The commit that takes the mark away makes them part of the outbox.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::{Arc, Mutex, PoisonError, Weak},
};

use instep_model::{SpaceId, TreeId, TypeName};
use instep_store::Store;

use super::{Lane, Outbox, Queued, Seq, Signed, decode_record, encode_record, put_record, sign::Placed};
use crate::{
    Commit, Edit, Error, Result, Stager, Written,
    core::Core,
    meta::{self, Table},
    space::Space,
};

/// One slice stores or clears away at most this many records, and stops storing at this size.
const SLICE_RECORDS: usize = 64;
const SLICE_BYTES: usize = 32 << 10;

/// The types that have been deselected since a write began. Their large payloads may have been cleared away.
type Deselected = Mutex<BTreeSet<TypeName>>;

/// A write from [`crate::Replica::begin_write`]. Nothing of it can be seen until it is finished; dropping it undoes it.
#[derive(Debug)]
pub struct LongWrite {
    pub(crate) space: SpaceId,
    stager: Stager,
    first: Seq,
    deselected: Arc<Deselected>,
    /// An outbox of its changes alone.
    apart: Outbox,
    created: BTreeMap<TypeName, Vec<TreeId>>,
    placed: Vec<Placed>,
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
        edits.into_iter().filter_map(|edit| edit.content.signed).for_each(|signed| self.queue(signed));
        Ok(written)
    }

    fn queue(&mut self, Signed { record, placed, .. }: Signed) {
        let queued = Queued { overlaid: true, ..Queued::new(self.space, &record, 0) };
        if self.apart.seqs.contains_key(&queued.id) {
            return;
        }
        let (seq, tree) = (self.first + self.apart.changes.len() as u64, queued.tree);
        let mut overlay = self.apart.trees.get(&tree).map(|edited| edited.overlay.clone()).unwrap_or_default();
        overlay.add(&queued);
        self.apart.insert(seq, &record.ty, queued);
        self.apart.set_overlay(tree, overlay);
        self.unstored.push_back((seq, encode_record(&record)));
        self.placed.extend(placed);
        if record.change.is_first() {
            self.created.entry(record.ty).or_default().push(tree);
        }
    }
}

/// The marks in the store, by their first number. One whose [`LongWrite`] is gone has its records cleared away.
#[derive(Debug, Default)]
pub(crate) struct Unfinished(BTreeMap<Seq, Mark>);

#[derive(Debug, Default)]
struct Mark {
    write: Weak<Deselected>,
    /// The name of the last record cleared away, so that no scan wades through the removals before it.
    cleared: Option<Vec<u8>>,
}

impl Unfinished {
    /// Reads a space's marks. The writes that `earlier` knew go on.
    pub fn load(store: &Store, space: SpaceId, earlier: &Self) -> Result<Self> {
        // Damage may have taken a mark before it is reported. That write fails, and its records stay apart.
        let mut marks: BTreeMap<_, _> = earlier.0.keys().map(|first| (*first, Mark::default())).collect();
        for entry in Table::Unfinished.scan(store, space) {
            let Ok(first) = entry?.0.try_into().map(Seq::from_be_bytes) else { continue };
            let write = earlier.0.get(&first).map(|mark| mark.write.clone()).unwrap_or_default();
            marks.insert(first, Mark { write, cleared: None });
        }
        Ok(Self(marks))
    }

    /// The numbers that are set apart.
    pub fn ranges(&self) -> impl Iterator<Item = Range<Seq>> {
        self.0.keys().map(|first| numbers(*first))
    }

    pub fn has(&self, seq: Seq) -> bool {
        self.ranges().any(|range| range.contains(&seq))
    }

    pub fn note_deselected(&self, ty: &TypeName) {
        for deselected in self.0.values().filter_map(|mark| mark.write.upgrade()) {
            deselected.lock().unwrap_or_else(PoisonError::into_inner).insert(ty.clone());
        }
    }

    /// Fails every write that is going on, and stores its mark again: damage may have taken that, or some of its records.
    pub fn distrust(&mut self, store: &mut Store, space: SpaceId) -> Result<()> {
        self.0.values_mut().for_each(|mark| *mark = Mark::default());
        self.0.keys().try_for_each(|first| set_mark(store, space, *first, true))
    }
}

fn numbers(first: Seq) -> Range<Seq> {
    first..first.saturating_add(Outbox::CAPACITY as u64)
}

fn set_mark(store: &mut Store, space: SpaceId, first: Seq, is_set: bool) -> Result<()> {
    match is_set {
        true => Table::Unfinished.put(store, space, &first.to_be_bytes(), &())?,
        false => Table::Unfinished.remove(store, space, &first.to_be_bytes())?,
    }
    meta::put_format(store)
}

impl Space {
    pub fn begin_write(&mut self, core: &mut Core) -> Result<LongWrite> {
        self.check_outbox(core, 0)?;
        let (first, deselected) = (self.outbox.next_seq(Lane::Local), Arc::default());
        core.commit(|core| set_mark(&mut core.store, self.id, first, true))?;
        self.outbox.note_taken(numbers(first).end - 1);
        self.unfinished.0.insert(first, Mark { write: Arc::downgrade(&deselected), cleared: None });
        let (apart, created, placed, unstored) = Default::default();
        Ok(LongWrite {
            space: self.id,
            stager: core.stager.clone(),
            first,
            deselected,
            apart,
            created,
            placed,
            unstored,
        })
    }

    pub fn store_slice(&mut self, core: &mut Core, write: &mut LongWrite) -> Result<Stored> {
        self.check_long_write(core, write, 0)?;
        if core.is_backlogged() {
            return Ok(Stored::Nothing);
        }
        let count = core.commit(|core| {
            let (mut count, mut bytes) = (0, 0);
            for (seq, record) in write.unstored.iter().take(SLICE_RECORDS) {
                put_record(&mut core.store, self.id, *seq, record)?;
                (count, bytes) = (count + 1, bytes + record.len());
                if bytes >= SLICE_BYTES {
                    break;
                }
            }
            // Otherwise each job that has to fsync it would take a copy.
            core.store.commit_written()?;
            Ok(count)
        })?;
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
        self.check_long_write(core, &write, edits.len())?;
        if !write.unstored.is_empty() {
            return Err(Error::Invalid("a write is finished only once all of it is stored".into()));
        }
        let (space, LongWrite { first, mut apart, created, placed, .. }) = (self.id, write);
        let (commit, written) = self.write_with(core, edits, time_ms, |store| set_mark(store, space, first, false))?;
        self.unfinished.0.remove(&first);
        self.unconfirmed.push((commit, numbers(first)));
        placed.into_iter().for_each(Placed::keep);
        apart.changes.values_mut().for_each(|queued| queued.commit = commit.0);
        self.outbox.absorb(apart);
        self.offers.go_back_to(first);
        self.tell_written(core, created);
        Ok((commit, written))
    }

    fn check_long_write(&self, core: &Core, write: &LongWrite, more_edits: usize) -> Result<()> {
        self.check_outbox(core, write.apart.changes.len() + more_edits)?;
        let mark = self.unfinished.0.get(&write.first);
        if !mark.is_some_and(|mark| mark.write.ptr_eq(&Arc::downgrade(&write.deselected))) {
            return Err(Error::Storage(std::io::Error::other("the store was damaged or closed during the write")));
        }
        let deselected = write.deselected.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(ty) = deselected.iter().find(|ty| write.created.contains_key(*ty)) {
            return Err(Error::TypeNotSelected(ty.clone()));
        }
        write.created.keys().try_for_each(|ty| self.check_writable(core, ty))
    }

    /// Clears away a slice of a write that was given up, or cut off by a crash.
    pub fn clear_unfinished(&mut self, core: &mut Core) -> Result<()> {
        let Some((&first, mark)) = self.unfinished.0.iter_mut().find(|(_, mark)| mark.write.strong_count() == 0) else {
            return Ok(());
        };
        // The end of the store's job brings the next turn.
        if core.is_backlogged() {
            return Ok(());
        }
        let end = numbers(first).end.to_be_bytes();
        let from = mark.cleared.take().unwrap_or_else(|| first.to_be_bytes().into());
        let records = Table::Outbox.scan_from(&core.store, self.id, &from);
        let records = records.take_while(|entry| entry.as_ref().map_or(true, |(name, _)| name[..] < end[..]));
        let records: Vec<_> = records.take(SLICE_RECORDS).collect::<Result<_>>()?;
        for (name, value) in &records {
            let large = decode_record(value, self.id).ok().and_then(|record| record.large_payload(self.id));
            self.reclaim.note_payload(large.as_ref());
            Table::Outbox.remove(&mut core.store, self.id, name)?;
        }
        mark.cleared = records.into_iter().next_back().map(|(name, _)| name);
        if mark.cleared.is_none() {
            set_mark(&mut core.store, self.id, first, false)?;
            self.unfinished.0.remove(&first);
        }
        core.clock.again();
        Ok(())
    }
}

#[test]
fn a_mark_that_the_store_has_lost_still_sets_its_records_apart() {
    let store = Store::open(instep_disk::SimDisk::new(0).shared(), instep_store::Config::device(0)).unwrap();
    let write = Arc::default();
    let earlier = Unfinished([(7, Mark { write: Arc::downgrade(&write), cleared: None })].into());
    let loaded = Unfinished::load(&store, SpaceId::default(), &earlier).unwrap();
    assert!(loaded.has(7) && !loaded.has(6));
    assert_eq!(loaded.0[&7].write.strong_count(), 0, "the write has to fail");
}
