//! Changes that the cluster refused for good. They stay readable, outside the heads and the digest.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use instep_model::{ChangeId, SpaceId, TreeId, TypeName, replay_order};
use instep_store::Store;
use instep_wire::{PayloadKey, Record, Refusal};

use super::{Lane, Seq, decode_record, read_record};
use crate::{Commit, Error, Event, Refused, Result, core::Core, meta::Table, space::Space};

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
}

const REASONS: [(Reason, &str); 7] = [
    (Reason::NotPermitted, "its author is not permitted to write in this space"),
    (Reason::Invalid, "its signature or form is wrong"),
    (Reason::TooManyTypes, "the space has too many types"),
    (Reason::Ancestor, "it follows a change that was refused"),
    (Reason::PayloadLost, "its payload was damaged on this device before it could be saved"),
    (Reason::ParentLost, "the cluster has lost a change that it follows; it is offered again if that comes back"),
    (Reason::BatchInDoubt, "damage on this device has left it unknown whether its batch was finished"),
];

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
    ty: TypeName,
    reason: Reason,
    pub large: Option<Box<PayloadKey>>,
}

impl Rejection {
    pub fn view(&self, id: ChangeId) -> Refused {
        Refused { id, object: self.tree, ty: self.ty.clone(), reason: REASONS[self.reason as usize].1.to_owned() }
    }
}

#[derive(Debug, Default)]
pub(crate) struct RefusedList {
    pub changes: BTreeMap<ChangeId, Rejection>,
    /// The trees that have had any of them.
    trees: BTreeSet<TreeId>,
    /// Writes taken back after a failed fsync. The application never had them confirmed, so a restart may forget them.
    pub withdrawn: BTreeSet<ChangeId>,
    /// The parents of the changes whose parents are lost, each with its tree.
    lost_parents: BTreeMap<ChangeId, TreeId>,
}

impl RefusedList {
    pub fn load(store: &Store, space: SpaceId) -> Result<Self> {
        let mut list = Self::default();
        for entry in Table::Refused.scan(store, space) {
            if let Ok((reason, record)) = Self::decode(&entry?.1, space) {
                list.add(space, &record, reason);
            }
        }
        Ok(list)
    }

    fn add(&mut self, space: SpaceId, record: &Record, reason: Reason) -> Refused {
        let (id, tree) = (record.change.id(), record.change.tree());
        self.trees.insert(tree);
        if reason == Reason::ParentLost {
            self.lost_parents.extend(record.change.parents.iter().map(|parent| (*parent, tree)));
        }
        let rejection =
            Rejection { tree, ty: record.ty.clone(), reason, large: record.large_payload(space).map(Box::new) };
        self.changes.entry(id).insert_entry(rejection).get().view(id)
    }

    pub fn has_tree(&self, tree: TreeId) -> bool {
        self.trees.contains(&tree)
    }

    pub fn decode(value: &[u8], space: SpaceId) -> Result<(Reason, Record)> {
        let (number, record) = value.split_first().ok_or(Error::Damaged)?;
        Ok((REASONS.get(usize::from(*number)).ok_or(Error::Damaged)?.0, decode_record(record, space)?))
    }

    pub fn read(store: &Store, space: SpaceId, id: ChangeId) -> Result<Record> {
        Ok(Self::decode(&Table::Refused.get(store, space, &id.0)?, space)?.1)
    }
}

impl Space {
    /// Moves a queued change and its descendants to the refused list.
    pub fn refuse(&mut self, core: &mut Core, first: Seq, reason: Reason) -> Result<()> {
        let Some(tree) = self.outbox.changes.get(&first).map(|queued| queued.tree) else { return Ok(()) };
        let (mut ids, mut seqs) = (HashSet::default(), Vec::new());
        for (seq, queued) in self.outbox.of_tree(tree) {
            if seq == first || queued.parents.iter().any(|parent| ids.contains(parent)) {
                ids.insert(queued.id);
                seqs.push(seq);
            }
        }
        for &seq in &seqs {
            let record = read_record(&core.store, self.id, seq)?;
            let reason = if seq == first || reason == Reason::ParentLost { reason } else { Reason::Ancestor };
            self.list_refused(core, &record, reason)?;
            self.offers.forget(seq);
        }
        self.offers.unblock(tree);
        self.outbox.remove(&mut core.store, self.id, tree, &seqs)
    }

    /// Lists a change that is not queued because its batch is in doubt, and the queued changes that follow it.
    pub(super) fn set_aside(&mut self, core: &mut Core, record: &Record) -> Result<()> {
        self.list_refused(core, record, Reason::BatchInDoubt)?;
        let queued = self.outbox.of_tree(record.change.tree());
        let children: Vec<_> =
            queued.filter(|(_, queued)| queued.parents.has(&record.change.id())).map(|(seq, _)| seq).collect();
        self.meter.moved = true;
        children.into_iter().try_for_each(|seq| self.refuse(core, seq, Reason::Ancestor))
    }

    fn list_refused(&mut self, core: &mut Core, record: &Record, reason: Reason) -> Result<()> {
        let (change, object, mut value) = (record.change.id(), record.change.tree(), vec![reason as u8]);
        record.encode(&mut value);
        core.store.put_meta(&Table::Refused.key(self.id, &change.0), &value)?;
        let Refused { reason, .. } = self.refused.add(self.id, record, reason);
        self.uncommitted.events.push(Event::Refused { space: self.id, object, change, reason });
        self.uncommitted.changed(&record.ty, object);
        Ok(())
    }

    /// Follows from the cluster's having a change: it is not refused, and the children that lacked it can be saved.
    pub fn pardon(&mut self, core: &mut Core, id: ChangeId) -> Result<()> {
        self.unlist_saved(core, id)?;
        let Some(&tree) = self.refused.lost_parents.get(&id) else { return Ok(()) };
        self.refused.lost_parents.retain(|_, other| *other != tree);
        let is_orphan =
            |_: &ChangeId, rejection: &mut Rejection| rejection.tree == tree && rejection.reason == Reason::ParentLost;
        let orphans = self.refused.changes.extract_if(.., is_orphan);
        let records = orphans.map(|(id, _)| RefusedList::read(&core.store, self.id, id)).collect::<Result<Vec<_>>>()?;
        for at in replay_order(records.iter().map(|record| (record.change.id(), &record.change.parents))) {
            Table::Refused.remove(&mut core.store, self.id, &records[at].change.id().0)?;
            self.requeue(core, Lane::Lost, &records[at])?;
        }
        Ok(())
    }

    /// Takes a change that has turned out to be saved off the list, with its ancestors there.
    fn unlist_saved(&mut self, core: &mut Core, id: ChangeId) -> Result<()> {
        if !self.refused.changes.contains_key(&id) {
            return Ok(());
        }
        let mut saved = vec![id];
        while let Some(change) = saved.pop() {
            let Some(Rejection { tree, .. }) = self.refused.changes.remove(&change) else { continue };
            saved.extend(RefusedList::read(&core.store, self.id, change)?.change.parents.iter());
            Table::Refused.remove(&mut core.store, self.id, &change.0)?;
            self.uncommitted.events.push(Event::Saved { space: self.id, object: tree, change });
        }
        Ok(())
    }

    pub fn discard_refused(&mut self, core: &mut Core, id: ChangeId) -> Result<Commit> {
        let rejection = self.refused.changes.get(&id).ok_or(Error::NotFound("refused change"))?;
        let (commit, ()) = core.transact(|core| {
            Table::Discarded.put(&mut core.store, self.id, &id.0, &())?;
            Table::Refused.remove(&mut core.store, self.id, &id.0)
        })?;
        self.reclaim.note_payload(rejection.large.as_deref());
        self.refused.changes.remove(&id);
        self.meter.moved = true;
        Ok(commit)
    }
}
