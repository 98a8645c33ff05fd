//! Changes that the cluster refused. They stay readable, outside the heads and the digest, until they are retried or
//! discarded. Each keeps its number and its batch, so a retry offers them as they were written.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map},
    ops::Bound,
};

use instep_model::{ChangeId, DeviceId, SpaceId, TreeId, parents_first};
use instep_store::device::Store;
use instep_wire::{PayloadKey, Record, Refusal};

use super::{Lane, Outbox, Seq, batches::Binder, decode_record, read_record};
use crate::{
    Commit, Error, Event, Refused, Result,
    core::Core,
    meta::{self, Table, undamaged},
    space::Space,
};

/// Set in the stored reason if the change's number and its batch's follow. 0.5.0 stored neither.
const NUMBERED: u8 = 0x80;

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
}

const REASONS: [(Reason, &str); 10] = [
    (Reason::NotPermitted, "its author is not permitted to write in this space"),
    (Reason::Invalid, "its signature or form is wrong"),
    (Reason::TooManyTypes, "the space has too many types"),
    (Reason::Ancestor, "it follows a change that was refused"),
    (Reason::PayloadLost, "its payload was damaged on this device before it could be saved"),
    (Reason::ParentLost, "the cluster has lost a change that it follows; it is offered again if that comes back"),
    (Reason::BatchInDoubt, "damage on this device has left it unknown whether its batch was finished"),
    (Reason::Batch, "another change of its batch was refused"),
    (Reason::BatchDamaged, "damage on this device has taken other changes of its batch"),
    (Reason::Foreign, "it was written in this folder with another device's key, and only that device can offer it"),
];

impl Reason {
    pub fn text(self) -> String {
        REASONS[self as usize].1.to_owned()
    }
}

impl From<Refusal> for Reason {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::NotPermitted => Self::NotPermitted,
            Refusal::Invalid => Self::Invalid,
            Refusal::TooManyTypes => Self::TooManyTypes,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Rejection {
    pub tree: TreeId,
    pub reason: Reason,
    place: Place,
    large: Option<Box<PayloadKey>>,
}

/// Where a change stood in the outbox: its number, and the last number of its batch.
type Place = (Seq, Seq);

#[derive(Debug, Default)]
pub(crate) struct RefusedList {
    pub changes: BTreeMap<ChangeId, Rejection>,
    /// In the order of writing.
    order: BTreeSet<(Seq, ChangeId)>,
    by_tree: BTreeSet<(TreeId, ChangeId)>,
    /// How many of the changes have each large payload.
    pub payloads: BTreeMap<PayloadKey, usize>,
    /// Writes taken back after a failed fsync. The application never had them confirmed, so a restart may forget them.
    pub withdrawn: BTreeSet<ChangeId>,
    /// The changes that wait for a lost parent, and their parents.
    orphans: BTreeSet<ChangeId>,
    lost_parents: BTreeSet<ChangeId>,
}

impl RefusedList {
    /// Reads a space's list, and keeps the `outbox` from giving out its numbers again.
    pub(super) fn load(store: &Store, (space, me): (SpaceId, DeviceId), outbox: &mut Outbox) -> Result<Self> {
        // Only what has come back from the held content is known to have been saved.
        let or_foreign = |(reason, record, place): (Reason, Record, Option<Place>)| {
            let is_foreign = record.change.author != me && place.is_none_or(|(seq, _)| Lane::of(seq) == Lane::Local);
            (if is_foreign { Reason::Foreign } else { reason }, record, place)
        };
        let (mut list, mut unnumbered) = (Self::default(), Vec::new());
        for entry in Table::Refused.scan(store, space) {
            match Self::decode(&entry?.1, space).map(or_foreign) {
                Ok((reason, record, Some(place))) => {
                    outbox.note_taken(place.1);
                    list.add(space, &record, reason, place);
                }
                Ok((reason, record, None)) => unnumbered.push((reason, record)),
                Err(_) => {}
            }
        }
        // They are older than all local writes, and only their parents and the clock tell their order.
        unnumbered.sort_by_key(|(_, record)| record.change.time_ms);
        for at in parents_first(unnumbered.iter().map(|(_, it)| (it.change.id(), &it.change.parents)), |_| ()) {
            let (seq, (reason, record)) = (outbox.take_seq(Lane::Lost), &unnumbered[at]);
            list.add(space, record, *reason, (seq, seq));
        }
        Ok(list)
    }

    fn add(&mut self, space: SpaceId, record: &Record, reason: Reason, place: Place) {
        let (id, tree, large) = (record.change.id(), record.change.tree(), record.large_payload(space));
        self.forget(&id);
        if reason == Reason::ParentLost {
            self.orphans.insert(id);
            self.lost_parents.extend(record.change.parents.iter());
        }
        large.iter().for_each(|key| *self.payloads.entry(key.clone()).or_default() += 1);
        self.order.insert((place.0, id));
        self.by_tree.insert((tree, id));
        self.changes.insert(id, Rejection { tree, reason, place, large: large.map(Box::new) });
    }

    fn forget(&mut self, id: &ChangeId) -> Option<Rejection> {
        let rejection = self.changes.remove(id)?;
        self.order.remove(&(rejection.place.0, *id));
        self.by_tree.remove(&(rejection.tree, *id));
        self.orphans.remove(id);
        if let Some(btree_map::Entry::Occupied(mut uses)) = rejection.large.clone().map(|key| self.payloads.entry(*key))
        {
            *uses.get_mut() -= 1;
            if *uses.get() == 0 {
                uses.remove();
            }
        }
        Some(rejection)
    }

    pub fn has_tree(&self, tree: TreeId) -> bool {
        self.by_tree.range((tree, ChangeId([0; 32]))..).next().is_some_and(|(first, _)| *first == tree)
    }

    pub fn decode(value: &[u8], space: SpaceId) -> Result<(Reason, Record, Option<Place>)> {
        let (number, mut record) = value.split_first().ok_or(Error::Damaged)?;
        let mut read_seq = || {
            let (seq, rest) = record.split_first_chunk().ok_or(Error::Damaged)?;
            record = rest;
            Ok::<_, Error>(Seq::from_be_bytes(*seq))
        };
        let place = if number & NUMBERED == 0 { None } else { Some((read_seq()?, read_seq()?)) };
        let (reason, _) = REASONS.get(usize::from(number & !NUMBERED)).ok_or(Error::Damaged)?;
        Ok((*reason, decode_record(record, space)?, place))
    }

    pub fn read(store: &Store, space: SpaceId, id: ChangeId) -> Result<Record> {
        Ok(Self::decode(&Table::Refused.get(store, space, &id.0)?, space)?.1)
    }
}

impl Space {
    /// The refused changes in the order of writing, from just after `after`, even if that has left the list since.
    pub fn refused_after(&self, core: &Core, after: Option<ChangeId>) -> Result<impl Iterator<Item = Result<Refused>>> {
        let mut from = Bound::Unbounded;
        if let Some(id) = after {
            let listed = self.refused.changes.get(&id).map(|rejection| rejection.place.0);
            let discarded =
                core.store.meta(&Table::Discarded.key(self.id, &id.0))?.and_then(|it| meta::decode(&it).ok());
            let seq = listed.or(self.outbox.seqs.get(&id).copied()).or(discarded);
            from = seq.map_or(from, |seq| Bound::Excluded((seq, id)));
        }
        Ok(self.refused.order.range((from, Bound::Unbounded)).map(|&(_, id)| {
            let (Record { ty, change, .. }, reason) =
                (RefusedList::read(&core.store, self.id, id)?, self.refused.changes[&id].reason.text());
            Ok(Refused {
                id,
                object: change.tree(),
                ty,
                parents: change.parents.clone(),
                time_ms: change.time_ms,
                reason,
            })
        }))
    }

    /// Moves queued changes to the refused list, with the rest of their batches and all that follows any of them.
    pub fn refuse(&mut self, core: &mut Core, seqs: impl IntoIterator<Item = Seq>, reason: Reason) -> Result<()> {
        let outbox = &self.outbox;
        let or_orphaned = |other| if reason == Reason::ParentLost { reason } else { other };
        let mut doomed: BTreeMap<_, _> = seqs.into_iter().map(|seq| (seq, reason)).collect();
        doomed.retain(|seq, _| outbox.changes.contains_key(seq));
        let (mut next, mut batches) = (Vec::from_iter(doomed.keys().copied()), BTreeSet::new());
        while let Some(seq) = next.pop() {
            let last = outbox.batches.last_of(seq);
            let mates = (outbox.batches.get(last).is_some() && batches.insert(last)).then(|| outbox.members(last));
            let mates = mates.into_iter().flatten().filter(|mate| outbox.changes.contains_key(mate));
            let children = outbox.children_of(&outbox.changes[&seq].id).map(|(child, _)| (child, Reason::Ancestor));
            for (seq, reason) in children.chain(mates.map(|mate| (mate, Reason::Batch))) {
                if let btree_map::Entry::Vacant(entry) = doomed.entry(seq) {
                    entry.insert(or_orphaned(reason));
                    next.push(seq);
                }
            }
        }
        for (&seq, &reason) in &doomed {
            let (record, last) = (read_record(&core.store, self.id, seq)?, self.outbox.batches.last_of(seq));
            self.list_refused(core, &record, reason, (seq, last))?;
            self.offers.forget(last);
            self.offers.note_gone(seq);
        }
        doomed.into_keys().try_for_each(|seq| self.outbox.take_back(&mut core.store, self.id, seq))
    }

    /// Refuses other keys' writes, and what damage has left of batches, since the cluster must not save a part of one.
    pub(super) fn refuse_unfit(&mut self, core: &mut Core) -> Result<()> {
        if self.outbox.broken.is_empty() && self.outbox.foreign.is_empty() {
            return Ok(());
        }
        // A batch of which the index shows anything was saved.
        self.refresh_overlays(core, true)?;
        let foreign = std::mem::take(&mut self.outbox.foreign);
        self.refuse(core, foreign, Reason::Foreign)?;
        for last in std::mem::take(&mut self.outbox.broken) {
            if self.outbox.batches.get(last).is_some() {
                self.refuse(core, Vec::from_iter(self.outbox.members(last)), Reason::BatchDamaged)?;
                self.outbox.batches.dissolve(&mut core.store, self.id, last)?;
            }
        }
        Ok(())
    }

    /// Lists a change that is not queued because its batch is in doubt, and the queued changes that follow it.
    pub(super) fn set_aside(&mut self, core: &mut Core, seq: Seq, record: &Record) -> Result<()> {
        let reason = if record.change.author == core.config.key.id() { Reason::BatchInDoubt } else { Reason::Foreign };
        self.list_refused(core, record, reason, (seq, seq))?;
        let children = Vec::from_iter(self.outbox.children_of(&record.change.id()).map(|(seq, _)| seq));
        self.refuse(core, children, Reason::Ancestor)
    }

    fn list_refused(&mut self, core: &mut Core, record: &Record, reason: Reason, place: Place) -> Result<()> {
        let (change, object) = (record.change.id(), record.change.tree());
        let mut value = [&[reason as u8 | NUMBERED][..], &place.0.to_be_bytes(), &place.1.to_be_bytes()].concat();
        record.encode(&mut value);
        core.store.put_meta(&Table::Refused.key(self.id, &change.0), &value)?;
        self.refused.add(self.id, record, reason, place);
        self.uncommitted.events.push(Event::Refused { space: self.id, object, change, reason: reason.text() });
        self.uncommitted.changed(&record.ty, object);
        self.meter.moved = true;
        Ok(())
    }

    /// Follows from the cluster's having a change: it is not refused, and the children that lacked it can be saved.
    pub fn pardon(&mut self, core: &mut Core, id: ChangeId) -> Result<()> {
        self.unlist_saved(core, id)?;
        if !self.refused.lost_parents.contains(&id) {
            return Ok(());
        }
        // Batches tie trees together, so all go back. Those that still lack a parent are set aside again.
        self.refused.lost_parents.clear();
        self.take_up(core, Vec::from_iter(self.refused.orphans.iter().copied()))
    }

    /// Takes a change that has turned out to be saved off the list, with its ancestors there.
    fn unlist_saved(&mut self, core: &mut Core, id: ChangeId) -> Result<()> {
        if !self.refused.changes.contains_key(&id) {
            return Ok(());
        }
        let mut saved = vec![id];
        while let Some(change) = saved.pop() {
            let Some(Rejection { tree, .. }) = self.refused.forget(&change) else { continue };
            saved.extend(RefusedList::read(&core.store, self.id, change)?.change.parents.iter());
            Table::Refused.remove(&mut core.store, self.id, &change.0)?;
            self.uncommitted.events.push(Event::Saved { space: self.id, object: tree, change });
        }
        Ok(())
    }

    /// Puts all refused changes back in the outbox, in one commit.
    pub fn retry_refused(&mut self, core: &mut Core) -> Result<Commit> {
        self.check_outbox(core, self.refused.changes.len())?;
        let ids =
            self.refused.changes.iter().filter(|(_, it)| it.reason != Reason::Foreign).map(|(id, _)| *id).collect();
        let taken_up = self.take_up(core, ids).and_then(|()| self.commit(core));
        if taken_up.is_err() {
            core.store.rollback();
            self.reload(core);
        }
        // The device may have been granted again since it last asked.
        self.ask_again();
        taken_up.map(|()| core.hurry())
    }

    /// Moves refused changes back to their places in the outbox. Those that cannot be saved, because a parent has been
    /// discarded or a payload is lost, are refused again.
    fn take_up(&mut self, core: &mut Core, ids: Vec<ChangeId>) -> Result<()> {
        let mut places: Vec<_> = ids.into_iter().filter_map(|id| Some((self.refused.forget(&id)?.place, id))).collect();
        places.sort_unstable();
        let (mut binders, mut orphaned, mut bare) = (BTreeMap::<Seq, Binder>::new(), Vec::new(), Vec::new());
        for ((mut seq, last), id) in places {
            let record = undamaged(RefusedList::read(&core.store, self.id, id))?;
            Table::Refused.remove(&mut core.store, self.id, &id.0)?;
            let Some(record) = record.filter(|_| self.outbox.find(&id).is_none()) else { continue };
            // Lost content may have been numbered anew, and has to stay behind its parents.
            if seq < Lane::Local.start() || self.outbox.changes.contains_key(&seq) {
                seq = self.outbox.take_seq(Lane::of(seq));
            }
            self.requeue(core, seq, &record)?;
            binders.entry(last).or_default().add(seq, &self.outbox.changes[&seq]);
            self.uncommitted.changed(&record.ty, record.change.tree());
            for parent in record.change.parents.iter().filter(|parent| self.outbox.find(parent).is_none()) {
                orphaned.extend(core.store.meta(&Table::Discarded.key(self.id, &parent.0))?.map(|_| seq));
            }
            bare.extend(record.large_payload(self.id).filter(|key| !core.files.has(key)).map(|_| seq));
        }
        for binder in binders.values() {
            binder.store(&mut core.store, self.id)?;
            self.outbox.batches.bind(binder);
        }
        self.meter.moved = true;
        self.refuse(core, bare, Reason::PayloadLost)?;
        self.refuse(core, orphaned, Reason::Ancestor)
    }

    pub fn discard_refused(&mut self, core: &mut Core, id: ChangeId) -> Result<Commit> {
        let rejection = self.refused.changes.get(&id).ok_or(Error::NotFound("refused change"))?;
        let commit = core.transact_freeing(|core| {
            Table::Discarded.put(&mut core.store, self.id, &id.0, &rejection.place.0)?;
            Table::Refused.remove(&mut core.store, self.id, &id.0)
        })?;
        self.reclaim.note_payload(rejection.large.as_deref());
        self.refused.forget(&id);
        self.meter.moved = true;
        Ok(commit)
    }
}
