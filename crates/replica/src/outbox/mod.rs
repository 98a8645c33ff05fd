//! Changes that this device has and the cluster may not: local writes, and content that the cluster lost.
//!
//! The records are in the store's metadata. Memory holds what orders them, and what they do to each tree's heads.

mod long_write;
mod marks;
mod offers;
mod refused;
mod settle;
mod sign;
mod write;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use instep_model::{ChangeId, Heads, Kind, SetHash, SpaceId, TreeId, TypeName, codec::Reader};
use instep_store::{Store, Stub};
use instep_wire::{PayloadKey, Record};
pub use long_write::{LongWrite, Stored};
pub(crate) use marks::Marks;
pub(crate) use offers::Offers;
pub(crate) use refused::{Reason, RefusedList};
pub(crate) use sign::Signed;
pub use write::{Edit, Target, Written};

use crate::{Error, Result, core::Core, meta::Table, space::Space};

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

impl Lane {
    fn start(self) -> Seq {
        (self as Seq) << LANE_BITS
    }
}

#[derive(Debug)]
pub(crate) struct Queued {
    pub id: ChangeId,
    pub tree: TreeId,
    pub parents: Heads,
    pub large: Option<Box<PayloadKey>>,
    is_tombstone: bool,
    /// It is not offered until this commit is durable.
    commit: u64,
    /// Whether it extends the held content: its parents are readable here, and it is not stored itself.
    pub overlaid: bool,
    /// Whether a beat has shown that the index covers it.
    covered: bool,
}

impl Queued {
    fn new(space: SpaceId, record: &Record, commit: u64) -> Self {
        let Record { change, .. } = record;
        let large = record.large_payload(space).map(Box::new);
        Self {
            id: change.id(),
            tree: change.tree(),
            parents: change.parents.clone(),
            large,
            is_tombstone: change.kind == Kind::Tombstone,
            commit,
            overlaid: false,
            covered: false,
        }
    }
}

/// A tree's heads in the index, and with the outbox laid over them.
#[derive(Debug, Clone, Default)]
pub(crate) struct Overlay {
    /// Empty if the index lacks the tree.
    indexed: Heads,
    indexed_present: bool,
    pub heads: Heads,
    pub held: Heads,
    /// Whether the outbox has a tombstone of it.
    deleted: bool,
}

impl Overlay {
    fn of(stub: Option<&Stub>) -> Self {
        stub.map_or_else(Self::default, |stub| Self {
            indexed: stub.known.clone(),
            indexed_present: stub.is_present(),
            heads: stub.known.clone(),
            held: stub.held.heads.clone(),
            deleted: false,
        })
    }

    fn add(&mut self, queued: &Queued) {
        self.heads.replace(&queued.parents, queued.id);
        self.deleted |= queued.is_tombstone;
        if queued.overlaid {
            self.held.replace(&queued.parents, queued.id);
        }
    }
}

#[derive(Debug)]
pub(crate) struct Edited {
    pub ty: TypeName,
    /// In order.
    pub seqs: Vec<Seq>,
    pub overlay: Overlay,
}

/// What the outbox adds to one type's summary.
#[derive(Debug, Default)]
pub(crate) struct TypeOverlay {
    pub trees: BTreeSet<TreeId>,
    pub hash: SetHash,
    pub created: i64,
    pub present: i64,
}

impl TypeOverlay {
    fn replace(&mut self, tree: &TreeId, old: &Overlay, new: &Overlay) {
        for (before, after) in [(&old.heads, &new.heads), (&new.indexed, &old.indexed)] {
            if before != after && !before.is_empty() {
                self.hash.remove(tree, before);
            }
            if before != after && !after.is_empty() {
                self.hash.insert(tree, after);
            }
        }
        for (overlay, sign) in [(old, -1), (new, 1)].into_iter().filter(|(overlay, _)| !overlay.heads.is_empty()) {
            self.created += sign * i64::from(overlay.indexed.is_empty());
            self.present += sign * (i64::from(overlay.heads == overlay.held) - i64::from(overlay.indexed_present));
        }
    }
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
    /// Those of them with large payloads.
    uploads: BTreeSet<(TreeId, Seq)>,
    /// Trees whose entry or queued changes have moved since their overlay was made.
    pub stale: BTreeSet<TreeId>,
    /// How many numbers each lane has given out.
    taken: [u64; 3],
}

impl Outbox {
    /// The most changes in one space's outbox.
    const CAPACITY: usize = 4_000_000;

    /// Reads a space's outbox, whose overlays are then all stale. Numbers that `earlier` gave out are not used again.
    pub fn load(store: &Store, space: SpaceId, earlier: &Self, marks: &mut Marks) -> Result<Self> {
        let mut outbox = Self { taken: earlier.taken, ..Self::default() };
        for entry in Table::Outbox.scan(store, space) {
            let (name, value) = entry?;
            let (Ok(seq), Ok(record)) = (name.try_into().map(Seq::from_be_bytes), decode_record(&value, space)) else {
                continue;
            };
            if !marks.counts(seq, &value) {
                marks.note_apart(seq);
                continue;
            }
            outbox.note_taken(seq);
            outbox.stale.insert(record.change.tree());
            outbox.insert(seq, &record.ty, Queued::new(space, &record, store.committed()));
        }
        outbox.keep_clear_of(marks);
        Ok(outbox)
    }

    fn keep_clear_of(&mut self, marks: &Marks) {
        marks.last_number().into_iter().for_each(|seq| self.note_taken(seq));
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

    /// Takes in an outbox of other trees, in time for the smaller of the two.
    fn absorb(&mut self, mut other: Self) {
        if other.changes.len() > self.changes.len() {
            other.taken = self.taken;
            std::mem::swap(self, &mut other);
        }
        let Self { changes, seqs, trees, types, unsaved, uploads, stale, taken: _ } = other;
        self.changes.extend(changes);
        self.seqs.extend(seqs);
        self.trees.extend(trees);
        self.unsaved.extend(unsaved);
        self.uploads.extend(uploads);
        self.stale.extend(stale);
        for (ty, TypeOverlay { trees, hash, created, present }) in types {
            let totals = self.types.entry(ty).or_default();
            totals.trees.extend(trees);
            totals.hash.add(&hash);
            totals.created += created;
            totals.present += present;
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
    fn insert(&mut self, seq: Seq, ty: &TypeName, queued: Queued) {
        let edited = self.trees.entry(queued.tree).or_insert_with(|| {
            self.types.entry(ty.clone()).or_default().trees.insert(queued.tree);
            Edited { ty: ty.clone(), seqs: Vec::with_capacity(1), overlay: Overlay::default() }
        });
        edited.seqs.insert(edited.seqs.partition_point(|earlier| *earlier < seq), seq);
        if queued.large.is_some() {
            self.uploads.insert((queued.tree, seq));
        }
        self.unsaved.insert(seq);
        self.seqs.insert(queued.id, seq);
        self.changes.insert(seq, queued);
    }

    /// Notes that a change is saved, and says whether that is news.
    fn mark_saved(&mut self, seq: Seq) -> bool {
        if let Some(queued) = self.changes.get(&seq) {
            self.uploads.remove(&(queued.tree, seq));
        }
        self.unsaved.remove(&seq)
    }

    /// Takes out some of one tree's changes, given in order, and their records.
    fn remove(&mut self, store: &mut Store, space: SpaceId, tree: TreeId, seqs: &[Seq]) -> Result<()> {
        for seq in seqs {
            Table::Outbox.remove(store, space, &seq.to_be_bytes())?;
            self.mark_saved(*seq);
            if let Some(queued) = self.changes.remove(seq) {
                self.seqs.remove(&queued.id);
            }
        }
        if let Some(edited) = self.trees.get_mut(&tree) {
            edited.seqs.retain(|seq| seqs.binary_search(seq).is_err());
        }
        self.stale.insert(tree);
        Ok(())
    }

    /// Replaces a tree's overlay, or forgets the tree if none of its changes is left.
    fn set_overlay(&mut self, tree: TreeId, overlay: Overlay) {
        let Some(edited) = self.trees.get_mut(&tree) else { return };
        let Some(totals) = self.types.get_mut(&edited.ty) else { return };
        if !edited.seqs.is_empty() {
            totals.replace(&tree, &edited.overlay, &overlay);
            edited.overlay = overlay;
            return;
        }
        totals.trees.remove(&tree);
        if totals.trees.is_empty() {
            self.types.remove(&edited.ty);
        } else {
            totals.replace(&tree, &edited.overlay, &Overlay::default());
        }
        self.trees.remove(&tree);
        if self.trees.is_empty() {
            self.trees.shrink_to(1024);
            self.seqs.shrink_to(1024);
        }
    }

    /// Marks the overlays of a type as stale.
    pub fn disturb_type(&mut self, ty: &TypeName) {
        self.stale.extend(self.types.get(ty).into_iter().flat_map(|totals| &totals.trees));
    }

    /// Notes that a tree's entry has changed.
    pub fn note_entry(&mut self, tree: TreeId) {
        if self.trees.contains_key(&tree) {
            self.stale.insert(tree);
        }
    }

    /// Notes that the held content has a change.
    pub fn note_stored(&mut self, tree: TreeId, id: &ChangeId) {
        if self.seqs.contains_key(id) {
            self.note_entry(tree);
        }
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

    /// Whether the change is queued, and no node has reported it saved.
    pub fn is_unsaved(&self, id: &ChangeId) -> bool {
        self.seqs.get(id).is_some_and(|seq| self.unsaved.contains(seq))
    }
}

impl Space {
    /// Reads the outbox and the refused list, with nothing on its way.
    pub fn load_outbox(&mut self, core: &Core) -> Result<()> {
        self.marks = Marks::load(&core.store, self.id, &self.marks)?;
        self.outbox = Outbox::load(&core.store, self.id, &self.outbox, &mut self.marks)?;
        self.refused = RefusedList::load(&core.store, self.id)?;
        self.offers = Offers::default();
        Ok(())
    }
}

pub(crate) fn decode_record(bytes: &[u8], space: SpaceId) -> Result<Record> {
    Record::decode(&mut Reader::new(marks::split_tag(bytes).1), space).map_err(|_| Error::Damaged)
}

pub(crate) fn read_record(store: &Store, space: SpaceId, seq: Seq) -> Result<Record> {
    decode_record(&Table::Outbox.get(store, space, &seq.to_be_bytes())?, space)
}

/// A record as it is offered.
fn read_encoded(store: &Store, space: SpaceId, seq: Seq) -> Result<Vec<u8>> {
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
    Ok(store.put_meta(&Table::Outbox.key(space, &seq.to_be_bytes()), record)?)
}
