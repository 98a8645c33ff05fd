//! Which stored records of long writes count, and what becomes of the others.
//!
//! Each such record begins with its write's tag, and counts only while a *receipt* for that tag is stored. The write's last
//! commit stores that, and removes the *mark* under which the records were. So no loss can make an unfinished write count.
//! Records that lack a receipt are cleared away if their mark can be trusted, and otherwise go to the refused list.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{Arc, Mutex, PoisonError, Weak},
};

use instep_model::{SpaceId, TypeName};
use instep_store::device::Store;
use instep_wire::{Record, TreeRef};

use super::{Lane, Outbox, Seq, decode_record};
use crate::{
    Result,
    core::{Claim, Core, Purpose},
    meta::{self, Table},
    outbox::Local,
    upgrade,
};

/// One slice stores or clears away at most this many records.
pub(super) const SLICE_RECORDS: usize = 64;
/// The most that removing one record takes on the disk, in all copies.
const REMOVAL_BYTES: u64 = 64;

/// Names a long write: the end of the commits when it began. Unlike an outbox number, it is never used again.
pub(super) type Tag = u64;
/// The tag of a change that was [fetched](super::fetched). It needs no receipt.
pub(super) const FETCHED: Tag = Tag::MAX;
/// The byte before a tag. No record begins with it, since no type has an empty name.
const TAGGED: u8 = 0;

/// The types that have been deselected since a write began. Their large payloads may have been cleared away.
pub(super) type Deselected = Mutex<BTreeSet<TypeName>>;

/// A space's marks, by their first number, and its receipts.
#[derive(Debug, Default)]
pub(crate) struct Marks {
    marks: BTreeMap<Seq, Mark>,
    receipts: BTreeMap<Tag, Range<Seq>>,
}

#[derive(Debug, Clone)]
struct Mark {
    /// False if it is of 0.4.0 or earlier, when all records under a mark were its write's.
    is_tagged: bool,
    origin: Origin,
    /// The name of the next record to clear away, so that no scan wades through the removals before it.
    next: Option<Vec<u8>>,
    /// Of the records that this opening has stored under it.
    claim: Claim,
}

#[derive(Debug, Clone)]
enum Origin {
    /// This process began the write. Its records are cleared away once that is gone.
    Begun(Weak<Deselected>),
    /// It was in the store, so a crash cut its write off, unless the commit that removed it is lost.
    Found,
    /// There has been damage, and the write may have been finished.
    InDoubt,
}

impl Mark {
    fn new(is_tagged: bool, origin: Origin) -> Self {
        Self { is_tagged, origin, next: None, claim: Claim::default() }
    }

    fn decode(value: &[u8]) -> Self {
        let (is_tagged, is_in_doubt) = upgrade::mark(value);
        Self::new(is_tagged, if is_in_doubt { Origin::InDoubt } else { Origin::Found })
    }

    fn store(&self, store: &mut Store, space: SpaceId, first: Seq) -> Result<()> {
        let value = (self.is_tagged, matches!(self.origin, Origin::InDoubt));
        Table::Marks.put(store, space, &first.to_be_bytes(), &value)?;
        meta::put_format(store)
    }

    fn write(&self) -> Option<Arc<Deselected>> {
        if let Origin::Begun(write) = &self.origin { write.upgrade() } else { None }
    }
}

fn remove_mark(store: &mut Store, space: SpaceId, first: Seq) -> Result<()> {
    Table::Marks.remove(store, space, &first.to_be_bytes())
}

/// The numbers that a mark sets apart.
fn numbers(first: Seq) -> Range<Seq> {
    first..first.saturating_add(Outbox::CAPACITY as u64)
}

pub(super) fn encode_tagged(record: &Record, tag: Tag) -> Vec<u8> {
    let mut bytes = [&[TAGGED][..], &tag.to_be_bytes()].concat();
    record.encode(&mut bytes);
    bytes
}

/// A stored record's tag, if it has one, and the record as it is offered.
pub(super) fn split_tag(bytes: &[u8]) -> (Option<Tag>, &[u8]) {
    match bytes.strip_prefix(&[TAGGED]).and_then(<[u8]>::split_first_chunk) {
        Some((tag, record)) => (Some(Tag::from_be_bytes(*tag)), record),
        None => (None, bytes),
    }
}

impl Marks {
    /// Reads a space's marks and receipts. What `earlier` knew stays so, since damage may have taken it from the store.
    pub fn load(store: &Store, space: SpaceId, earlier: &Self) -> Result<Self> {
        let (mut marks, mut receipts) = (earlier.marks.clone(), earlier.receipts.clone());
        for mark in marks.values_mut() {
            mark.next = None;
        }
        for entry in Table::Marks.scan(store, space) {
            let (name, value) = entry?;
            let Ok(first) = name.try_into().map(Seq::from_be_bytes) else { continue };
            marks.entry(first).or_insert_with(|| Mark::decode(&value));
        }
        for entry in Table::Receipts.scan(store, space) {
            let (name, value) = entry?;
            receipts.extend(name.try_into().ok().map(Tag::from_be_bytes).zip(meta::decode(&value).ok()));
        }
        Ok(Self { marks, receipts })
    }

    /// The last number that is set apart.
    pub fn last_number(&self) -> Option<Seq> {
        self.marks.keys().next_back().map(|first| numbers(*first).end - 1)
    }

    fn over(&self, seq: Seq) -> Option<&Mark> {
        self.marks.range(..=seq).next_back().filter(|(first, _)| numbers(**first).contains(&seq)).map(|(_, mark)| mark)
    }

    /// Whether this stored record is part of the outbox.
    pub fn counts(&self, seq: Seq, record: &[u8]) -> bool {
        match split_tag(record).0 {
            Some(tag) => tag == FETCHED || self.receipts.contains_key(&tag),
            None => self.over(seq).is_none_or(|mark| mark.is_tagged),
        }
    }

    /// Notes a record that does not count. If it has no mark, damage has taken either that or its receipt.
    pub(super) fn note_apart(&mut self, seq: Seq) {
        if self.over(seq).is_none() {
            self.marks.insert(seq, Mark::new(true, Origin::InDoubt));
        }
    }

    /// Whether some records may yet go to the refused list, and need their large payloads there.
    pub fn may_be_in_doubt(&self, store: &Store) -> bool {
        self.marks.values().any(|mark| match mark.origin {
            Origin::Begun(_) => false,
            Origin::Found => store.needs_scrub(),
            Origin::InDoubt => true,
        })
    }

    /// Stores the mark for a write, and gives its tag.
    pub(super) fn begin(
        &mut self,
        core: &mut Core,
        space: SpaceId,
        first: Seq,
        write: &Arc<Deselected>,
    ) -> Result<Tag> {
        let mark = Mark::new(true, Origin::Begun(Arc::downgrade(write)));
        core.commit(|core| mark.store(&mut core.store, space, first))?;
        self.marks.insert(first, mark);
        Ok(core.store.committed())
    }

    /// Whether the write can still be finished.
    pub(super) fn is_open(&self, first: Seq, write: &Arc<Deselected>) -> bool {
        self.marks.get(&first).and_then(Mark::write).is_some_and(|open| Arc::ptr_eq(&open, write))
    }

    /// Writes what makes the records `seqs` count. Call [`Marks::note_finished`] once that is committed.
    pub(super) fn finish(store: &mut Store, space: SpaceId, tag: Tag, seqs: &Range<Seq>) -> Result<()> {
        store.make_durable_twice();
        Table::Receipts.put(store, space, &tag.to_be_bytes(), seqs)?;
        remove_mark(store, space, seqs.start)
    }

    pub(super) fn note_finished(&mut self, tag: Tag, seqs: Range<Seq>) {
        self.marks.remove(&seqs.start);
        self.receipts.insert(tag, seqs);
    }

    pub fn note_deselected(&self, ty: &TypeName) {
        for deselected in self.marks.values().filter_map(Mark::write) {
            deselected.lock().unwrap_or_else(PoisonError::into_inner).insert(ty.clone());
        }
    }

    /// Counts so many `records` of so many `bytes` in all, which have been stored under the mark at `first`.
    pub fn note_stored(&mut self, first: Seq, records: usize, bytes: usize) {
        if let Some(mark) = self.marks.get_mut(&first) {
            mark.claim.record_bytes += bytes as u64;
            mark.claim.leaving_bytes += REMOVAL_BYTES * records as u64;
        }
    }

    /// After damage: fails the writes that are going on, since they may have lost records, and stores all again.
    pub fn distrust(&mut self, store: &mut Store, space: SpaceId) -> Result<()> {
        for mark in self.marks.values_mut() {
            let is_begun = matches!(mark.origin, Origin::Begun(_));
            mark.origin = if is_begun { Origin::Begun(Weak::new()) } else { Origin::InDoubt };
        }
        self.marks.iter().try_for_each(|(first, mark)| mark.store(store, space, *first))?;
        self.receipts.iter().try_for_each(|(tag, seqs)| Table::Receipts.put(store, space, &tag.to_be_bytes(), seqs))
    }
}

impl Local {
    /// What the outbox takes, with the writes that are not finished.
    pub fn claim(&self) -> Claim {
        let mut claim = self.outbox.claim;
        for mark in self.marks.marks.values() {
            claim.add(mark.claim);
        }
        claim
    }

    /// Removes the oldest receipts, as far as their records have left the outbox.
    pub fn drop_receipts(&mut self, core: &mut Core) -> Result<()> {
        while let Some(receipt) = self.marks.receipts.first_entry()
            && self.outbox.changes.range(receipt.get().start..).next().is_none_or(|(seq, _)| *seq >= receipt.get().end)
        {
            Table::Receipts.remove(&mut core.store, self.id, &receipt.remove_entry().0.to_be_bytes())?;
        }
        Ok(())
    }

    /// Clears away a slice of a write that was given up or cut off, or sets aside a slice of one that is in doubt.
    pub fn clear_unfinished(&mut self, core: &mut Core) -> Result<()> {
        let mut marks = self.marks.marks.iter().skip_while(|(_, mark)| mark.write().is_some());
        let Some((&first, mark)) = marks.next() else { return Ok(()) };
        // The end of the store's job, or the scrub's next step, brings the next turn. Damage is told once it is mended.
        if core.is_backlogged() || core.store.needs_scrub() {
            return Ok(());
        }
        let is_in_doubt = matches!(mark.origin, Origin::InDoubt);
        let end = numbers(first).end.min(marks.next().map_or(Seq::MAX, |(next, _)| *next)).to_be_bytes();
        let from = mark.next.clone().unwrap_or_else(|| first.to_be_bytes().into());
        let records = Table::Outbox.scan_from(&core.store, self.id, &from);
        let records = records.take_while(|entry| entry.as_ref().map_or(true, |(name, _)| name[..] < end[..]));
        let records: Vec<_> = records.take(SLICE_RECORDS + 1).collect::<Result<_>>()?;
        for (name, value) in records.iter().take(SLICE_RECORDS) {
            let seq = name[..].try_into().map_or(first, Seq::from_be_bytes);
            if self.marks.counts(seq, value) {
                continue;
            }
            match decode_record(value, self.id) {
                Ok(record) if is_in_doubt => self.keep_doubted(core, seq, &record)?,
                Ok(record) => self.reclaim.note_payload(record.large_payload(self.id).as_ref()),
                Err(_) => {}
            }
            Table::Outbox.remove(&mut core.store, self.id, name)?;
        }
        if !is_in_doubt {
            // The write may have failed because it has filled the disk.
            core.txn.set_purpose(Purpose::Clearing);
            core.txn.write_at_once();
        }
        if let Some((next, _)) = records.into_iter().nth(SLICE_RECORDS) {
            self.marks.marks.entry(first).and_modify(|mark| mark.next = Some(next));
        } else {
            remove_mark(&mut core.store, self.id, first)?;
            self.marks.marks.remove(&first);
            // Removals are too small to bring on the flush that gives the write's room back.
            core.store.flush_next();
        }
        core.clock.again();
        Ok(())
    }

    fn keep_doubted(&mut self, core: &mut Core, seq: Seq, record: &Record) -> Result<()> {
        // The write made the tree, so if the cluster has that, the write was finished.
        match self.trees.look_up(core, &record.ty, TreeRef::Id(record.change.tree()))? {
            Some(_) if self.outbox.find(&record.change.id()).is_some() => Ok(()),
            Some(_) => {
                let seq = self.outbox.take_seq(Lane::Lost);
                self.requeue(core, seq, record)
            }
            None => self.set_aside(core, seq, record),
        }
    }
}
