//! Changes that the cluster refused. They stay readable, outside the heads and the digest, until they are retried or
//! discarded. Each keeps its number and its batch, so a retry offers them as they were written. `refusing`
//! brings them here, and `retry` takes them back.
//!
//! A refusal is final only by the rule of [`OpenOffers`]. Any other change here is *in doubt*, and may be `turning_up`.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map},
    ops::Bound,
};

use instep_model::{ChangeId, DeviceId, Heads, SpaceId, TreeId, parents_first};
use instep_rules::OpenOffers;
use instep_store::device::Store;
use instep_wire::{PayloadKey, Record};

use super::{
    Discard, Evidence, Lane, Marks, Outbox, Seq, decode_record, orphans::MissingParents, read_record, refusing::Doomed,
};
use crate::{
    Commit, Error, Event, Refusal, Refused, Result,
    core::{Core, Purpose},
    meta::{Table, undamaged},
    outbox::{Local, reclaim::store_dropped_payload},
    upgrade::{self, StoredRefusal},
};

/// Set in the stored reason if the refusal is final. Up to 0.8.0 the device did not know, so what it listed then is in doubt.
const FINAL: u8 = 0x20;

/// Why a change was refused. The numbers are stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reason {
    NotPermitted = 0,
    Invalid = 1,
    TooManyTypes = 2,
    Ancestor = 3,
    PayloadLost = 4,
    /// Not for good: the change goes back to the outbox if the parent turns up.
    ParentLost = 5,
    BatchInDoubt = 6,
    Batch = 7,
    BatchDamaged = 8,
    /// For good: no retry offers it.
    Foreign = 9,
    InDoubt = 10,
    SpaceDeleted = 11,
    Named = 12,
    Expired = 13,
    SecondObject = 14,
}

const REASONS: [(Reason, &str); 15] = [
    (Reason::NotPermitted, "its author is not permitted to write in this space, or to make such a change to this type"),
    (Reason::Invalid, "its signature or form is wrong"),
    (Reason::TooManyTypes, "the space has too many types"),
    (Reason::Ancestor, "it follows a change that was refused"),
    (Reason::PayloadLost, "its payload was damaged on this device before it could be saved"),
    (Reason::ParentLost, "the cluster has lost a change that it follows; it is offered again if that comes back"),
    (Reason::BatchInDoubt, "damage on this device has left it unknown whether its batch was finished"),
    (Reason::Batch, "another change of its batch was refused"),
    (Reason::BatchDamaged, "damage on this device has taken other changes of its batch"),
    (Reason::Foreign, "it was written in this folder with another device's key, and only that device can offer it"),
    (Reason::InDoubt, "damage on this device has left it unknown whether it was refused or discarded before"),
    (Reason::SpaceDeleted, "its space has been deleted"),
    (Reason::Named, "its type has retention, and so takes no named objects"),
    (Reason::Expired, "its object has expired"),
    (Reason::SecondObject, "its key has made this write before, under other ids; a retry moves it to those objects"),
];

/// What the application is told of a refusal.
pub(super) fn refusal(cause: &str, is_final: bool) -> Refusal {
    let doubt = if is_final { "" } else { " (in doubt: a node may have it from an earlier offer)" };
    Refusal { reason: format!("{cause}{doubt}"), in_doubt: !is_final }
}

/// Why a change is listed, and how certain it is that no node has it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Ruling {
    pub reason: Reason,
    pub(super) is_final: bool,
    /// Until this commit is durable, a power cut would put the change back in the outbox.
    commit: u64,
    /// What a retry goes on counting from. It is not stored.
    pub(super) open_offers: OpenOffers,
}

impl Ruling {
    fn new(reason: Reason, open_offers: OpenOffers, commit: u64) -> Self {
        // A change that has lost its parent is offered again without the application's asking.
        let is_final = open_offers.is_refusal_final() && reason != Reason::ParentLost;
        // Verdicts are not counted while it is listed.
        let open_offers = if open_offers.is_refusal_final() { open_offers } else { OpenOffers::UNKNOWN };
        Self { reason, is_final, commit, open_offers }
    }

    fn refusal(self) -> Refusal {
        refusal(REASONS[self.reason as usize].1, self.is_final)
    }
}

impl From<instep_wire::Refusal> for Reason {
    fn from(refusal: instep_wire::Refusal) -> Self {
        use instep_wire::Refusal;
        match refusal {
            Refusal::NotPermitted => Self::NotPermitted,
            Refusal::Invalid | Refusal::AheadOfClock | Refusal::NotDue => Self::Invalid,
            Refusal::Named => Self::Named,
            Refusal::SecondObject => Self::SecondObject,
            Refusal::TooManyTypes => Self::TooManyTypes,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Rejection {
    pub tree: TreeId,
    pub ruling: Ruling,
    pub(super) place: Place,
    /// Whether it is the only change that can begin its tree. One that is keyed may have a twin.
    is_first: bool,
    pub(super) large: Option<Box<PayloadKey>>,
}

impl Rejection {
    pub fn refusal(&self, store: &Store) -> Refusal {
        Ruling { is_final: self.ruling.is_final && self.ruling.commit <= store.synced(), ..self.ruling }.refusal()
    }
}

/// Where a change stood in the outbox.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Place {
    pub(super) seq: Seq,
    /// The last number of its batch.
    pub(super) last: Seq,
    /// How many changes that had when it was written. With 0, nobody knows.
    pub(super) changes: u32,
}

impl Place {
    pub(super) fn alone(seq: Seq) -> Self {
        Self { seq, last: seq, changes: 1 }
    }
}

#[derive(Debug, Default)]
pub(crate) struct RefusedList {
    pub changes: BTreeMap<ChangeId, Rejection>,
    /// How many of them were saved before a restore, and could be restored from this folder. Edits of the members could not.
    pub(super) once_saved: u64,
    /// In the order of writing.
    order: BTreeSet<(Seq, ChangeId)>,
    by_batch: BTreeSet<(Seq, Seq, ChangeId)>,
    by_tree: BTreeSet<(TreeId, ChangeId)>,
    /// Those to ask a node about when their tree's heads move. A final refusal is asked about once, since the folder may be a copy.
    unchecked: BTreeSet<(TreeId, ChangeId)>,
    /// How many of the changes have each large payload.
    pub payloads: BTreeMap<PayloadKey, usize>,
    /// The changes that wait for a lost parent, and their parents.
    orphans: BTreeMap<(TreeId, ChangeId), Heads>,
    lost_parents: BTreeSet<ChangeId>,
    pub(super) missing: MissingParents,
    /// Those parents that a node has been seen to have, by era. Not all were lost, so each is a reason for one offer only.
    found_parents: BTreeSet<(u64, ChangeId)>,
    /// The changes that have been offered again because they had turned up. Each gets one such offer.
    pub(super) turned_up: BTreeSet<ChangeId>,
    pub(super) doomed: Doomed,
}

impl RefusedList {
    /// Reads a space's list, and keeps the `outbox` from giving out its numbers again.
    pub(super) fn load(store: &Store, (space, me): (SpaceId, DeviceId), outbox: &mut Outbox) -> Result<Self> {
        // Only what has come back from the held content is known to have been saved.
        let or_foreign = |(ruling, record, place): (Ruling, Record, Option<Place>)| {
            let is_foreign = record.change.author != me && place.is_none_or(|place| Lane::of(place.seq) == Lane::Local);
            (if is_foreign { Ruling { reason: Reason::Foreign, ..ruling } } else { ruling }, record, place)
        };
        let mut list = Self { missing: MissingParents::load(store, space)?, ..Self::default() };
        let mut unnumbered = Vec::new();
        let mut entries = Table::Refused.scan(store, space).peekable();
        let unsynced = if entries.peek().is_some() { store.unsynced_meta_keys()? } else { BTreeSet::new() };
        for entry in entries {
            let (name, value) = entry?;
            match Self::decode(&value, space).map(or_foreign) {
                Ok((mut ruling, record, Some(place))) => {
                    if unsynced.contains(&Table::Refused.key(space, &name)) {
                        ruling.commit = store.committed();
                    }
                    outbox.note_taken(place.last);
                    list.add(space, &record, ruling, place);
                }
                Ok((ruling, record, None)) => unnumbered.push((ruling, record)),
                Err(_) => {}
            }
        }
        // They are older than all local writes, and only their parents and the clock tell their order.
        unnumbered.sort_by_key(|(_, record)| record.change.time_ms);
        for at in parents_first(unnumbered.iter().map(|(_, it)| (it.change.id(), &it.change.parents))) {
            let (seq, (ruling, record)) = (outbox.take_seq(Lane::Lost), &unnumbered[at]);
            list.add(space, record, *ruling, Place::alone(seq));
        }
        Ok(list)
    }

    /// Lists all of a stored outbox as in doubt, batch by batch. What is left of unfinished writes stays.
    pub fn take_over_outbox(store: &mut Store, space: SpaceId) -> Result<()> {
        let mut marks = Marks::load(store, space, &Marks::default())?;
        let outbox = Outbox::load(store, (space, DeviceId::default()), &Outbox::default(), &mut marks)?;
        let ruling = Ruling::new(Reason::InDoubt, OpenOffers::UNKNOWN, 0);
        for &seq in outbox.changes.keys() {
            let last = outbox.batches.last_of(seq);
            let place = Place { seq, last, changes: outbox.size(last).changes as u32 };
            Self::store(store, space, &read_record(store, space, seq)?, ruling, place)?;
            Table::Outbox.remove(store, space, &seq.to_be_bytes())?;
        }
        Table::Batches.clear(store, space)?;
        Table::BatchCopies.clear(store, space)
    }

    pub(super) fn add(&mut self, space: SpaceId, record: &Record, ruling: Ruling, place: Place) {
        let (id, tree, large) = (record.change.id(), record.change.tree(), record.large_payload(space));
        self.forget(&id);
        if ruling.reason == Reason::ParentLost {
            self.orphans.insert((tree, id), record.change.parents.clone());
            self.lost_parents.extend(record.change.parents.iter());
        }
        if let Some(key) = &large {
            *self.payloads.entry(key.clone()).or_default() += 1;
        }
        self.once_saved += u64::from(Lane::of(place.seq) == Lane::Lost);
        self.order.insert((place.seq, id));
        self.by_batch.insert((place.last, place.seq, id));
        self.by_tree.insert((tree, id));
        self.unchecked.insert((tree, id));
        // A keyed object can also begin with a repeat, so its root proves nothing of this change.
        let is_first = record.change.is_first() && record.change.mark.is_none();
        self.changes.insert(id, Rejection { tree, ruling, place, is_first, large: large.map(Box::new) });
    }

    pub(super) fn forget(&mut self, id: &ChangeId) -> Option<Rejection> {
        let rejection = self.changes.remove(id)?;
        self.once_saved -= u64::from(Lane::of(rejection.place.seq) == Lane::Lost);
        self.order.remove(&(rejection.place.seq, *id));
        self.by_batch.remove(&(rejection.place.last, rejection.place.seq, *id));
        self.by_tree.remove(&(rejection.tree, *id));
        self.unchecked.remove(&(rejection.tree, *id));
        self.orphans.remove(&(rejection.tree, *id));
        if let Some(btree_map::Entry::Occupied(mut uses)) = rejection.large.clone().map(|key| self.payloads.entry(*key))
        {
            *uses.get_mut() -= 1;
            if *uses.get() == 0 {
                uses.remove();
            }
        }
        Some(rejection)
    }

    /// The last numbers of the batches, in order.
    pub(super) fn batches(&self) -> BTreeSet<Seq> {
        self.by_batch.iter().map(|(last, ..)| *last).collect()
    }

    /// The listed changes of a batch, in order.
    pub(super) fn members(&self, last: Seq) -> impl DoubleEndedIterator<Item = (ChangeId, &Rejection)> {
        let members = self.by_batch.range((last, 0, ChangeId([0; 32]))..=(last, Seq::MAX, ChangeId([u8::MAX; 32])));
        members.map(|(.., id)| (*id, &self.changes[id]))
    }

    /// Whether all of a batch is listed. Damage or a discard may have taken some, and the cluster must not save a part.
    pub(super) fn is_whole(&self, last: Seq) -> bool {
        let listed = self.members(last).count();
        self.members(last).all(|(_, it)| it.place.changes as usize == listed)
    }

    pub fn has_tree(&self, tree: TreeId) -> bool {
        self.of_tree(tree).next().is_some()
    }

    /// The first tree with listed changes in the range that has this `start`.
    pub fn next_tree(&self, start: Bound<TreeId>) -> Option<TreeId> {
        let edge = ChangeId(if matches!(start, Bound::Excluded(_)) { [u8::MAX; 32] } else { [0; 32] });
        self.by_tree.range((start.map(|tree| (tree, edge)), Bound::Unbounded)).next().map(|(tree, _)| *tree)
    }

    pub fn has_doubts(&self) -> bool {
        !self.unchecked.is_empty() || !self.orphans.is_empty() || !self.missing.is_empty()
    }

    /// The first tree from `first` on that may have changes in doubt.
    pub fn next_in_doubt(&self, first: TreeId) -> Option<TreeId> {
        let from = (first, ChangeId([0; 32]))..;
        let orphan = self.orphans.range(from.clone()).next().map(|(key, _)| key);
        let listed = self.unchecked.range(from).next().into_iter().chain(orphan).map(|(tree, _)| *tree);
        listed.chain(self.missing.from(first).next().map(|(tree, _)| tree)).min()
    }

    /// A tree's listed changes and lost parents that a node may have for all that is known.
    pub fn in_doubt(&self, tree: TreeId, era: u64) -> impl Iterator<Item = ChangeId> {
        let of_tree = (tree, ChangeId([0; 32]))..=(tree, ChangeId([u8::MAX; 32]));
        let parents = self.orphans.range(of_tree.clone()).flat_map(|(_, parents)| parents.iter().copied());
        let lost = parents.filter(move |id| {
            *id != tree.as_change()
                && self.lost_parents.contains(id)
                && !self.orphans.contains_key(&(tree, *id))
                && !self.found_parents.contains(&(era, *id))
        });
        let missing = self.missing.from(tree).take_while(move |(of, _)| *of == tree && self.has_tree(tree));
        self.unchecked.range(of_tree).map(|(_, id)| *id).chain(lost).chain(missing.map(|(_, id)| id))
    }

    /// A tree's listed changes.
    pub(super) fn of_tree(&self, tree: TreeId) -> impl Iterator<Item = ChangeId> {
        self.by_tree.range((tree, ChangeId([0; 32]))..=(tree, ChangeId([u8::MAX; 32]))).map(|(_, id)| *id)
    }

    /// A tree's only first change, if that is listed.
    pub fn creation_of(&self, tree: TreeId) -> Option<ChangeId> {
        self.of_tree(tree).find(|id| self.changes[id].is_first)
    }

    pub fn decode(value: &[u8], space: SpaceId) -> Result<(Ruling, Record, Option<Place>)> {
        let StoredRefusal { reason: number, numbers, changes, record } = upgrade::refusal(value)?;
        let place = numbers.map(|(seq, last)| Place { seq, last, changes });
        let (reason, _) = REASONS.get(usize::from(number & !FINAL)).ok_or(Error::Damaged)?;
        let ruling =
            Ruling { reason: *reason, is_final: number & FINAL != 0, commit: 0, open_offers: OpenOffers::UNKNOWN };
        Ok((ruling, decode_record(record, space)?, place))
    }

    pub(super) fn store(
        store: &mut Store,
        space: SpaceId,
        record: &Record,
        ruling: Ruling,
        place: Place,
    ) -> Result<()> {
        let (seq, last, changes) = (place.seq.to_be_bytes(), place.last.to_be_bytes(), place.changes);
        let flags = upgrade::PLACED | if ruling.is_final { FINAL } else { 0 };
        let mut value = [&[ruling.reason as u8 | flags][..], &seq, &last, &changes.to_be_bytes()].concat();
        record.encode(&mut value);
        let queued = Table::Outbox.key(space, &place.seq.to_be_bytes());
        Ok(store.put_meta_like(&Table::Refused.key(space, &record.change.id().0), &value, &queued)?)
    }

    pub fn read(store: &Store, space: SpaceId, id: ChangeId) -> Result<Record> {
        Ok(Self::decode(&Table::Refused.get(store, space, &id.0)?, space)?.1)
    }
}

impl Local {
    /// The refused changes in the order of writing, from just after `after`, even if that has left the list since.
    pub fn refused_after(&self, core: &Core, after: Option<ChangeId>) -> Result<impl Iterator<Item = Result<Refused>>> {
        let mut from = Bound::Unbounded;
        if let Some(id) = after {
            let listed = self.refused.changes.get(&id).map(|rejection| rejection.place.seq);
            let discarded = Discard::read(&core.store, self.id, id)?.map(|discard| discard.seq);
            let seq = listed.or(self.outbox.seqs.get(&id).copied()).or(discarded);
            from = seq.map_or(from, |seq| Bound::Excluded((seq, id)));
        }
        Ok(self.refused.order.range((from, Bound::Unbounded)).map(|&(_, id)| {
            let Record { ty, change, .. } = RefusedList::read(&core.store, self.id, id)?;
            let Refusal { reason, in_doubt } = self.refused.changes[&id].refusal(&core.store);
            Ok(Refused {
                id,
                object: change.tree(),
                ty: ty.plain(),
                parents: change.parents.clone(),
                time_ms: change.time_ms,
                reason,
                in_doubt,
            })
        }))
    }

    /// Lists a change that is not queued because its batch is in doubt, and the queued changes that follow it.
    pub(super) fn set_aside(&mut self, core: &mut Core, seq: Seq, record: &Record) -> Result<()> {
        let reason = if record.change.author == core.config.key.id() { Reason::BatchInDoubt } else { Reason::Foreign };
        self.list_refused(core, record, reason, Place { changes: 0, ..Place::alone(seq) })?;
        let children = Vec::from_iter(self.outbox.children_of(&record.change.id()).map(|(seq, _)| seq));
        self.refuse(core, children, Reason::Ancestor)
    }

    pub(super) fn list_refused(
        &mut self,
        core: &mut Core,
        record: &Record,
        reason: Reason,
        place: Place,
    ) -> Result<()> {
        let (change, object) = (record.change.id(), record.change.tree());
        // The same edit at the same time is the same change, whose earlier offers the new write has not counted.
        let is_written_again = self.refused.changes.contains_key(&change)
            || undamaged(Discard::read(&core.store, self.id, change))?.is_none_or(|it| it.is_some());
        let queued = self.outbox.find(&change).filter(|_| !is_written_again);
        let open_offers = queued.map_or(OpenOffers::UNKNOWN, |(_, queued)| queued.open_offers);
        let ruling = Ruling::new(reason, open_offers, core.store.committed() + 1);
        RefusedList::store(&mut core.store, self.id, record, ruling, place)?;
        self.refused.add(self.id, record, ruling, place);
        core.txn.tell_durably(Event::Refused { space: self.id, object, change, reason: ruling.refusal() });
        self.trees.note_changed(&record.ty, object);
        self.has_moved = true;
        Ok(())
    }

    /// Takes in whether a node has a change, which may be on the list or be a lost parent.
    pub fn check_refusal(&mut self, core: &mut Core, id: ChangeId, is_saved: bool) -> Result<()> {
        let RefusedList { changes, unchecked, lost_parents, found_parents, .. } = &mut self.refused;
        // One that is in doubt may yet be saved, and be no head any more by the time that its tree's heads come.
        if let Some(rejection) = changes.get(&id).filter(|it| is_saved || it.ruling.is_final) {
            unchecked.remove(&(rejection.tree, id));
        }
        let is_listed = changes.contains_key(&id);
        let is_found = is_saved && lost_parents.contains(&id) && found_parents.insert((core.config.map.era(), id));
        if is_found || is_saved && (is_listed || self.refused.missing.has(&id)) {
            self.pardon(core, id)
        } else {
            Ok(())
        }
    }

    /// Follows from the known heads' covering a change: it is not refused, and the children that lacked it can be saved.
    pub(super) fn pardon(&mut self, core: &mut Core, id: ChangeId) -> Result<()> {
        self.refused.missing.remove(&mut core.store, self.id, id)?;
        self.take_turned_up(core, id, Evidence::Heads)?;
        if !self.refused.lost_parents.contains(&id) {
            return Ok(());
        }
        // Batches tie trees together, so all go back. Those that still lack a parent are set aside again.
        self.refused.lost_parents.clear();
        let orphans = self.refused.orphans.keys().map(|(_, id)| self.refused.changes[id].place.last);
        let is_open = |last: &Seq| self.refused.members(*last).all(|(_, it)| !it.ruling.is_final);
        self.take_up(core, &mut orphans.filter(is_open).collect(), usize::MAX)
    }

    /// Lets each listed change of a batch stand alone.
    pub(super) fn split_refused(&mut self, core: &mut Core, last: Seq) -> Result<()> {
        self.place_refused(core, last, |place| Place::alone(place.seq))
    }

    /// Puts the listed changes of a batch in `smaller` ones.
    pub(super) fn place_refused(&mut self, core: &mut Core, last: Seq, smaller: impl Fn(Place) -> Place) -> Result<()> {
        let members = Vec::from_iter(self.refused.members(last).map(|(id, it)| (id, it.ruling, it.place)));
        for (id, ruling, place) in members.into_iter().filter(|(.., place)| place.changes != 1) {
            let record = RefusedList::read(&core.store, self.id, id)?;
            RefusedList::store(&mut core.store, self.id, &record, ruling, smaller(place))?;
            self.refused.add(self.id, &record, ruling, smaller(place));
        }
        Ok(())
    }

    /// Stores that a listed change is given up.
    pub(super) fn store_discard(&self, core: &mut Core, id: ChangeId) -> Result<()> {
        let rejection = &self.refused.changes[&id];
        store_dropped_payload(&mut core.store, rejection.large.as_deref())?;
        // Its bytes stay in the outbox's files, and have to go if its object is erased, held or not.
        if let Ok(Some((ty, _))) = core.store.find(self.id, rejection.tree) {
            core.store.note_strays(self.id, &ty);
        }
        // No erasure can reach an expired object any more, though it may have been erased before.
        if self.has_expired_writes(core, rejection.tree) {
            core.store.wipe_outbox();
        }
        let discard = Discard { seq: rejection.place.seq, is_final: rejection.ruling.is_final };
        Table::Discarded.put(&mut core.store, self.id, &id.0, &discard)?;
        Table::Refused.remove(&mut core.store, self.id, &id.0)
    }

    pub fn discard_refused(&mut self, core: &mut Core, id: ChangeId) -> Result<Commit> {
        let rejection = self.refused.changes.get(&id).ok_or(Error::NotFound("refused change"))?;
        let commit = core.transact_freeing(Purpose::Releasing, |core| self.store_discard(core, id))?;
        self.reclaim.note_payload(rejection.large.as_deref());
        self.refused.forget(&id);
        self.has_moved = true;
        Ok(commit)
    }
}
