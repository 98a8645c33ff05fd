//! Changes that this device has and the cluster may not: local writes, and content that the cluster lost.
//!
//! The records are in the store. This is the queue that orders them; `overlay` has what they do to each tree's heads.
//!
//! [`Local`] lays them over the space's trees, and is all that the parts above see of either.

mod backstop;
mod batches;
mod buried;
mod confirming;
mod dead;
mod discards;
mod expired;
mod fetched;
mod keyed;
mod last_puts;
mod leaving;
mod local;
mod long_write;
mod losses;
mod marks;
mod on_demand;
mod once_saved;
mod orphans;
mod overlaid;
mod overlay;
mod proofs;
mod proven;
mod purges;
mod queue;
mod queued;
mod reclaim;
mod refused;
mod refusing;
mod renewal;
mod retry;
mod rights;
mod settle;
mod stored_verdicts;
mod turning_up;
mod unconfirmed;
mod write;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::take,
    ops::{Range, RangeInclusive},
};

use batches::Batches;
pub(crate) use batches::Size;
use buried::Buried;
use confirming::Confirmed;
use discards::Discard;
pub(crate) use fetched::{Fetched, Uptake};
use foldhash::HashMap;
use instep_model::{ChangeId, DeviceId, Prefix, SpaceId, TreeId, TypeName, codec::Reader};
use instep_rules::OpenOffers;
use instep_store::device::Store;
use instep_wire::{OwnChange, PayloadKey, Record};
pub use keyed::Keyed;
pub(crate) use last_puts::PutNote;
pub(crate) use local::Local;
pub use long_write::{LongWrite, Stored};
pub(crate) use marks::Marks;
pub(crate) use once_saved::once_saved;
pub(crate) use orphans::Descent;
pub(crate) use overlay::{Edited, News, Overlay, TypeOverlay};
pub(crate) use proofs::read_proofs;
pub(crate) use proven::ProvenWork;
pub(crate) use queue::Notice;
pub(crate) use queued::Queued;
pub(crate) use reclaim::remove_payload;
pub(crate) use refused::{Reason, RefusedList};
pub use renewal::Renewal;
pub use retry::Retry;
use stored_verdicts::Unstored;
pub(crate) use turning_up::Evidence;
pub(crate) use unconfirmed::Unconfirmed;

use crate::{
    Error, Result,
    core::{Claim, Core},
    meta::Table,
};

/// A change's place in the outbox. Parents come before their children, and changes are offered in this order.
pub(crate) type Seq = u64;

/// The three runs of sequence numbers: lost membership goes first, then other lost content, then local writes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    LostMembers,
    Lost,
    Local,
}

const LANE_BITS: u32 = 60;
/// No byte of a commit takes more than 2 to this power of numbers. A long write's mark takes the most.
const NUMBER_BITS_PER_BYTE: u32 = 16;

impl Lane {
    fn of(seq: Seq) -> Self {
        [Self::LostMembers, Self::Lost].get((seq >> LANE_BITS) as usize).copied().unwrap_or(Self::Local)
    }

    fn start(self) -> Seq {
        (self as Seq) << LANE_BITS
    }
}

/// What the outbox has done, for tests that count work.
#[doc(hidden)]
#[derive(Debug, Default, Clone, Copy)]
pub struct Work {
    /// Changes placed against the held content.
    pub placings: u64,
    /// Edits of existing objects that were signed within the write.
    pub signings: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    pub changes: BTreeMap<Seq, Queued>,
    /// For look-ups only, as is `trees`.
    pub seqs: HashMap<ChangeId, Seq>,
    pub trees: HashMap<TreeId, Edited>,
    pub types: BTreeMap<TypeName, TypeOverlay>,
    /// The changes that no node has reported saved.
    pub unsaved: BTreeSet<Seq>,
    /// The size of their records, and of their large payloads.
    unsaved_bytes: [u64; 2],
    /// How many of the others were fetched.
    fetched: usize,
    batches: Batches,
    /// Batches that damage has taken changes from. The rest are about to be refused.
    broken: Vec<Seq>,
    /// Local writes that another key has signed, which are about to be refused. A node would take them from this device
    /// even if their author is revoked, as it takes the saved changes that it has lost.
    foreign: Vec<Seq>,
    /// Changes whose removal may have been in a block that is lost, which are about to be refused. Only the application
    /// knows whether it has discarded them.
    doubted: Vec<Seq>,
    /// Stored records of changes that have been discarded, which damage has brought back.
    discarded: Vec<Seq>,
    /// The changes with large payloads, by the start of the payload's hash.
    payloads: BTreeSet<(u64, Seq)>,
    /// The changes by the start of their ids, which is how the feed names them.
    names: BTreeSet<(u64, Seq)>,
    /// The changes by the start of each parent's id, unless that is the root.
    children: BTreeSet<(u64, Seq)>,
    buried: HashMap<TreeId, Buried>,
    /// Trees whose entry or queued changes have moved since their overlay was made.
    pub stale: BTreeMap<TreeId, News>,
    /// Changes that are free to leave, and did not fit in their commit.
    put_off: VecDeque<(TreeId, Vec<Seq>)>,
    confirmed: Confirmed,
    unstored: Unstored,
    /// For the uploader, which takes them before it acts.
    notices: Vec<Notice>,
    /// How many numbers each lane has given out.
    taken: [u64; 3],
    /// Of all its changes.
    pub claim: Claim,
    pub work: Work,
}

impl Outbox {
    /// The most changes in one space's outbox.
    const CAPACITY: usize = 4_000_000;

    /// Reads a space's outbox, whose overlays are then all stale.
    ///
    /// Damage can bring back any record that was removed, and that must not claim a later write. So no number is used
    /// twice: they go on from the length of the commit log, which never shrinks and needs no record of its own.
    fn load(store: &Store, (space, me): (SpaceId, DeviceId), earlier: &Self, marks: &mut Marks) -> Result<Self> {
        let unused = store.committed().min(1 << (LANE_BITS - 1 - NUMBER_BITS_PER_BYTE)) << NUMBER_BITS_PER_BYTE;
        let mut outbox = Self { taken: earlier.taken.map(|taken| taken.max(unused)), ..Self::default() };
        let discards = Table::Discarded
            .scan(store, space)
            .map(|entry| entry.map(|(id, it)| (id, Discard::decode(&it).map(|it| it.seq))));
        let discards: HashMap<Vec<u8>, Option<Seq>> = discards.collect::<Result<_>>()?;
        let mut entries = Table::Outbox.scan(store, space).peekable();
        let unsynced = if entries.peek().is_some() { store.unsynced_meta_keys()? } else { BTreeSet::new() };
        for entry in entries {
            let (name, value) = entry?;
            let (Ok(seq), Ok(record)) = (name.try_into().map(Seq::from_be_bytes), decode_record(&value, space)) else {
                continue;
            };
            if !marks.counts(seq, &value) {
                marks.note_apart(seq);
                continue;
            }
            outbox.note_taken(seq);
            if discards.get(&record.change.id().0[..]).is_some_and(|number| number.is_none_or(|it| it == seq)) {
                outbox.discarded.push(seq);
                continue;
            }
            outbox.upset(record.change.tree());
            let (tag, encoded) = marks::split_tag(&value);
            if tag == Some(marks::FETCHED) {
                let queued = Queued { is_fetched: true, ..Queued::new(space, &record, encoded.len(), 0) };
                // Damage can bring back the record of a change that has since been fetched again.
                if outbox.find(&queued.id).is_some() {
                    outbox.discarded.push(seq);
                } else {
                    outbox.insert(seq, &record.ty, queued);
                }
                continue;
            }
            outbox.foreign.extend((Lane::of(seq) == Lane::Local && record.change.author != me).then_some(seq));
            let key = Table::Outbox.key(space, &seq.to_be_bytes());
            outbox.doubted.extend(store.may_meta_be_outdated(&key)?.then_some(seq));
            // What is durable is still offered if later commits never are. A long write is durable with its receipt.
            let receipt = tag.map(|tag| Table::Receipts.key(space, &tag.to_be_bytes()));
            let is_durable = !unsynced.contains(&key) && receipt.is_none_or(|key| !unsynced.contains(&key));
            let latest = if is_durable { store.synced() } else { store.committed() };
            let commit = earlier.changes.get(&seq).map_or(latest, |queued| queued.commit);
            outbox.insert(seq, &record.ty, Queued::new(space, &record, encoded.len(), commit));
        }
        (outbox.batches, outbox.broken) = Batches::load(store, space, &earlier.batches, &outbox.changes)?;
        for last in outbox.batches.lasts().collect::<Vec<_>>() {
            outbox.note_taken(last);
        }
        outbox.keep_clear_of(marks);
        outbox.buried = buried::load(store, space)?;
        Ok(outbox)
    }

    /// Removes the records that loading has left out because they were discarded.
    pub fn clear_discarded(&mut self, store: &mut Store, space: SpaceId) -> Result<()> {
        take(&mut self.discarded).into_iter().try_for_each(|seq| Table::Outbox.remove(store, space, &seq.to_be_bytes()))
    }

    fn keep_clear_of(&mut self, marks: &Marks) {
        if let Some(seq) = marks.last_number() {
            self.note_taken(seq);
        }
    }

    /// Gives out no number up to `seq` in its lane.
    fn note_taken(&mut self, seq: Seq) {
        if let Some(taken) = self.taken.get_mut((seq >> LANE_BITS) as usize) {
            *taken = (*taken).max(seq % (1 << LANE_BITS) + 1);
        }
    }

    fn check_room(&self, more: usize) -> Result<()> {
        if self.changes.len() + more > Self::CAPACITY {
            return Err(Error::TooLarge(format!("at most {} changes can wait to be saved", Self::CAPACITY)));
        }
        Ok(())
    }

    /// Takes in an outbox of other trees that has no batches, in time for the smaller of the two.
    fn absorb(&mut self, mut other: Self) {
        if other.changes.len() > self.changes.len() {
            other.taken = self.taken;
            other.batches = take(&mut self.batches);
            other.broken = take(&mut self.broken);
            other.foreign = take(&mut self.foreign);
            other.discarded = take(&mut self.discarded);
            other.doubted = take(&mut self.doubted);
            other.confirmed = take(&mut self.confirmed);
            other.unstored = take(&mut self.unstored);
            other.notices = take(&mut self.notices);
            std::mem::swap(self, &mut other);
        }
        let Self {
            changes,
            seqs,
            trees,
            types,
            unsaved,
            unsaved_bytes,
            payloads,
            names,
            children,
            buried,
            stale,
            put_off,
            fetched,
            batches: _,
            broken: _,
            foreign: _,
            doubted: _,
            discarded: _,
            confirmed: _,
            unstored: _,
            notices: _,
            taken: _,
            claim,
            work: _,
        } = other;
        self.claim.add(claim);
        self.fetched += fetched;
        self.changes.extend(changes);
        self.seqs.extend(seqs);
        self.unsaved.extend(unsaved);
        self.count_unsaved(unsaved_bytes, u64::saturating_add);
        self.payloads.extend(payloads);
        self.names.extend(names);
        self.children.extend(children);
        self.buried.extend(buried);
        self.stale.extend(stale);
        self.put_off.extend(put_off);
        for (ty, TypeOverlay { trees, hash, created, present }) in types {
            let totals = self.types.entry(ty).or_default();
            totals.trees.extend(trees);
            totals.hash.add(&hash);
            totals.created += created;
            totals.present += present;
        }
        self.trees.reserve(trees.len());
        for (tree, mut edited) in trees {
            // Only a keyed write or a put starts a tree that is here already, and it has that placed anew.
            if let Some(other) = self.trees.remove(&tree) {
                edited.seqs.extend(other.seqs);
                edited.seqs.make_contiguous().sort_unstable();
                edited.detached += other.detached;
                self.types.entry(other.ty).or_default().replace(&tree, &other.overlay, &Overlay::default());
            }
            self.trees.insert(tree, edited);
        }
    }

    /// The number that the next change in `lane` will get.
    pub fn next_seq(&self, lane: Lane) -> Seq {
        lane.start() + self.taken[lane as usize]
    }

    fn take_seq(&mut self, lane: Lane) -> Seq {
        self.taken[lane as usize] += 1;
        self.next_seq(lane) - 1
    }

    /// Adds a change whose record is stored. Its tree's overlay is left to the caller.
    fn insert(&mut self, seq: Seq, ty: &TypeName, mut queued: Queued) {
        let edited = self.trees.entry(queued.tree).or_insert_with(|| {
            self.types.entry(ty.clone()).or_default().trees.insert(queued.tree);
            let seqs = VecDeque::with_capacity(1);
            Edited { ty: ty.clone(), seqs, overlay: Overlay::default(), detached: 0 }
        });
        // An object's first change is kept only with a second.
        let first = edited.seqs.front().filter(|_| edited.seqs.len() == 1).and_then(|first| self.changes.get(first));
        queued.kept_bytes += first.filter(|first| first.kept_bytes == 0).map_or(0, |first| first.bytes);
        self.claim.add(queued.claim());
        edited.seqs.insert(edited.seqs.partition_point(|earlier| *earlier < seq), seq);
        edited.detached += usize::from(!queued.overlaid);
        self.payloads.extend(queued.payload_entry(seq));
        self.children.extend(queued.child_entries(seq));
        if queued.is_fetched {
            self.fetched += 1;
        } else {
            self.unsaved.insert(seq);
            self.count_unsaved(queued.sizes(), u64::saturating_add);
        }
        self.seqs.insert(queued.id, seq);
        self.names.insert((short(&queued.id.0), seq));
        self.changes.insert(seq, queued);
    }

    /// Takes out a change that stands alone, and its record. See [`Local::unqueue`].
    fn remove(&mut self, store: &mut Store, space: SpaceId, seq: Seq) -> Result<()> {
        let was_unsaved = self.take_from_unsaved(seq);
        let Some(queued) = self.changes.remove(&seq) else { return Ok(()) };
        self.claim.remove(queued.claim());
        Table::Outbox.remove(store, space, &seq.to_be_bytes())?;
        if queued.is_fetched {
            self.fetched -= 1;
        } else if !was_unsaved {
            Table::Verdicts.remove(store, space, &seq.to_be_bytes())?;
        }
        self.seqs.remove(&queued.id);
        self.names.remove(&(short(&queued.id.0), seq));
        if let Some(entry) = queued.payload_entry(seq) {
            _ = self.payloads.remove(&entry);
        }
        for entry in queued.child_entries(seq) {
            _ = self.children.remove(&entry);
        }
        if let Some(edited) = self.trees.get_mut(&queued.tree) {
            edited.detached -= usize::from(!queued.overlaid);
            if let Ok(at) = edited.seqs.binary_search(&seq) {
                _ = edited.seqs.remove(at);
            }
        }
        Ok(())
    }

    /// The size of the unsaved changes, with their large payloads.
    pub fn unsaved_bytes(&self) -> u64 {
        self.unsaved_bytes.iter().sum()
    }

    /// The same without those.
    pub fn unsaved_record_bytes(&self) -> u64 {
        self.unsaved_bytes[0]
    }

    fn count_unsaved(&mut self, sizes: [u64; 2], count: fn(u64, u64) -> u64) {
        self.unsaved_bytes = [0, 1].map(|at| count(self.unsaved_bytes[at], sizes[at]));
    }

    /// Stops counting a change as unsaved, and says whether it was.
    fn take_from_unsaved(&mut self, seq: Seq) -> bool {
        let was_unsaved = self.unsaved.remove(&seq);
        if was_unsaved {
            self.count_unsaved(self.changes[&seq].sizes(), u64::saturating_sub);
        }
        was_unsaved
    }

    /// The queued changes that directly follow a change.
    fn children_of(&self, id: &ChangeId) -> impl Iterator<Item = (Seq, &Queued)> {
        let seqs = self.children.range(entries_of(&id.0)).map(|(_, seq)| (*seq, &self.changes[seq]));
        seqs.filter(|(_, queued)| queued.parents.has(id))
    }

    /// The queued changes that a queued change directly follows.
    fn parents_of(&self, seq: Seq) -> impl Iterator<Item = Seq> {
        let parents = self.changes.get(&seq).into_iter().flat_map(|queued| queued.parents.iter());
        parents.filter_map(|parent| self.seqs.get(parent).copied())
    }

    /// The queued changes that have this large payload, in order.
    pub fn with_payload(&self, key: &PayloadKey) -> impl Iterator<Item = Seq> {
        let seqs = self.payloads.range(entries_of(&key.hash.0)).map(|(_, seq)| *seq);
        seqs.filter(move |seq| self.changes[seq].large.as_deref() == Some(key))
    }

    /// The trees that have queued changes with large payloads.
    pub fn trees_with_payloads(&self) -> impl Iterator<Item = TreeId> {
        self.payloads.iter().map(|(_, seq)| self.changes[seq].tree)
    }

    /// The changes of the batch that ends with `last`, in order.
    pub fn members(&self, last: Seq) -> impl Iterator<Item = Seq> {
        self.runs(last).flatten()
    }

    /// Updates what is known of the offers of a batch.
    pub fn count_offers(&mut self, last: Seq, count: impl Fn(&mut OpenOffers)) {
        for run in Vec::from_iter(self.runs(last)) {
            for (_, queued) in self.changes.range_mut(run) {
                count(&mut queued.open_offers);
            }
        }
    }

    fn runs(&self, last: Seq) -> impl DoubleEndedIterator<Item = Range<Seq>> {
        let runs = self.batches.get(last).map(|batch| &batch.runs);
        let alone = runs.is_none().then_some(last..last + 1);
        runs.into_iter().flatten().cloned().chain(alone)
    }

    pub fn size(&self, last: Seq) -> Size {
        self.batches.get(last).map_or_else(|| Size::of(&self.changes[&last]), |batch| batch.size)
    }

    /// A tree's queued changes, parents first.
    pub fn of_tree(&self, tree: TreeId) -> impl DoubleEndedIterator<Item = (Seq, &Queued)> {
        let seqs = self.trees.get(&tree).into_iter().flat_map(|edited| &edited.seqs);
        seqs.filter_map(|seq| Some((*seq, self.changes.get(seq)?)))
    }

    /// The queued change with this id.
    pub fn find(&self, id: &ChangeId) -> Option<(Seq, &Queued)> {
        let seq = *self.seqs.get(id)?;
        Some((seq, self.changes.get(&seq)?))
    }

    /// The oldest queued change that has this name, to a tree with this prefix.
    pub fn find_named(&self, prefix: Prefix, name: OwnChange) -> Option<Seq> {
        let name = u64::from_be_bytes(name.0);
        let mut seqs = self.names.range((name, 0)..=(name, Seq::MAX)).map(|(_, seq)| *seq);
        seqs.find(|seq| self.changes[seq].tree.prefix() == prefix)
    }

    /// Whether the change is queued, and no node has reported it saved.
    pub fn is_unsaved(&self, id: &ChangeId) -> bool {
        self.seqs.get(id).is_some_and(|seq| self.unsaved.contains(seq))
    }
}

impl Local {
    /// Reads the outbox and the refused list, with nothing on its way.
    fn load_outbox(&mut self, core: &Core) -> Result<()> {
        self.marks = Marks::load(&core.store, self.id, &self.marks)?;
        let place = (self.id, core.config.key.id());
        let outbox = Outbox::load(&core.store, place, &self.outbox, &mut self.marks)?;
        let earlier = std::mem::replace(&mut self.outbox, outbox);
        self.outbox.notify(Notice::Reloaded);
        self.load_verdicts(core, &earlier)?;
        self.refused = RefusedList::load(&core.store, place, &mut self.outbox)?;
        Ok(())
    }
}

/// The start of a hash, under which an index has its entries.
fn short(hash: &[u8; 32]) -> u64 {
    u64::from_be_bytes(hash.as_chunks().0[0])
}

fn entries_of(hash: &[u8; 32]) -> RangeInclusive<(u64, Seq)> {
    (short(hash), 0)..=(short(hash), Seq::MAX)
}

pub(crate) fn decode_record(bytes: &[u8], space: SpaceId) -> Result<Record> {
    Record::decode(&mut Reader::new(marks::split_tag(bytes).1), space).map_err(|_| Error::Damaged)
}

pub(crate) fn read_record(store: &Store, space: SpaceId, seq: Seq) -> Result<Record> {
    decode_record(&Table::Outbox.get(store, space, &seq.to_be_bytes())?, space)
}

/// A record as it is offered.
pub(crate) fn read_encoded(store: &Store, space: SpaceId, seq: Seq) -> Result<Vec<u8>> {
    let mut bytes = Table::Outbox.get(store, space, &seq.to_be_bytes())?;
    bytes.drain(..bytes.len() - marks::split_tag(&bytes).1.len());
    Ok(bytes)
}

fn encode_record(record: &Record) -> Vec<u8> {
    let mut bytes = Vec::new();
    record.encode(&mut bytes);
    bytes
}

fn put_record(store: &mut Store, space: SpaceId, seq: Seq, record: &[u8]) -> Result<()> {
    store.make_durable_twice();
    Ok(store.put_meta(&Table::Outbox.key(space, &seq.to_be_bytes()), record)?)
}
