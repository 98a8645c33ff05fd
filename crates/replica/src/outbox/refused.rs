//! Changes that the cluster refused for good. They stay readable, outside the heads and the digest.

use std::collections::BTreeMap;

use foldhash::HashSet;
use instep_model::{ChangeId, SpaceId, TreeId, TypeName};
use instep_store::Store;
use instep_wire::{PayloadKey, Record, Refusal};

use super::{Seq, decode_record, read_record};
use crate::{Commit, Error, Event, Refused, Result, core::Core, meta::Table, space::Space};

/// Why a change was refused. The numbers are stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reason {
    NotPermitted = 0,
    Invalid = 1,
    TooManyTypes = 2,
    Ancestor = 3,
    PayloadLost = 4,
}

const REASONS: [(Reason, &str); 5] = [
    (Reason::NotPermitted, "its author is not permitted to write in this space"),
    (Reason::Invalid, "its signature or form is wrong"),
    (Reason::TooManyTypes, "the space has too many types"),
    (Reason::Ancestor, "it follows a change that was refused"),
    (Reason::PayloadLost, "its payload was damaged on this device before it could be saved"),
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
    fn new(space: SpaceId, record: &Record, reason: Reason) -> Self {
        let large = record.large_payload(space).map(Box::new);
        Self { tree: record.change.tree(), ty: record.ty.clone(), reason, large }
    }

    pub fn view(&self, id: ChangeId) -> Refused {
        Refused { id, object: self.tree, ty: self.ty.clone(), reason: REASONS[self.reason as usize].1.to_owned() }
    }
}

#[derive(Debug, Default)]
pub(crate) struct RefusedList(pub BTreeMap<ChangeId, Rejection>);

impl RefusedList {
    pub fn load(store: &Store, space: SpaceId) -> Result<Self> {
        let mut list = BTreeMap::new();
        for entry in Table::Refused.scan(store, space) {
            if let Ok((reason, record)) = Self::decode(&entry?.1, space) {
                list.insert(record.change.id(), Rejection::new(space, &record, reason));
            }
        }
        Ok(Self(list))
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
            let rejection = Rejection::new(self.id, &record, if seq == first { reason } else { Reason::Ancestor });
            let (change, mut value) = (record.change.id(), vec![rejection.reason as u8]);
            record.encode(&mut value);
            core.store.put_meta(&Table::Refused.key(self.id, &change.0), &value)?;
            let reason = rejection.view(change).reason;
            self.uncommitted.events.push(Event::Refused { space: self.id, object: tree, change, reason });
            self.uncommitted.changed(&record.ty, tree);
            self.refused.0.insert(change, rejection);
            self.offers.forget(seq);
        }
        self.offers.unblock(tree);
        self.outbox.remove(&mut core.store, self.id, tree, &seqs)
    }

    /// Takes a change that has turned out to be saved off the refused list, with its ancestors there.
    pub fn pardon(&mut self, core: &mut Core, id: ChangeId) -> Result<()> {
        if !self.refused.0.contains_key(&id) {
            return Ok(());
        }
        let mut saved = vec![id];
        while let Some(change) = saved.pop() {
            let Some(Rejection { tree, .. }) = self.refused.0.remove(&change) else { continue };
            saved.extend(RefusedList::read(&core.store, self.id, change)?.change.parents.iter());
            Table::Refused.remove(&mut core.store, self.id, &change.0)?;
            self.uncommitted.events.push(Event::Saved { space: self.id, object: tree, change });
        }
        Ok(())
    }

    pub fn discard_refused(&mut self, core: &mut Core, id: ChangeId) -> Result<Commit> {
        let rejection = self.refused.0.get(&id).ok_or(Error::NotFound("refused change"))?;
        let mut unshared = rejection.large.as_deref().cloned();
        if let Some(key) = &unshared {
            let stub = core.store.stub(self.id, &key.ty, key.tree)?.unwrap_or_default();
            let same = |large: &Option<Box<PayloadKey>>| large.as_deref() == Some(key);
            if self.held_records(core, &key.ty, &stub)?.iter().any(|r| r.large_payload(self.id).as_ref() == Some(key))
                || self.outbox.of_tree(key.tree).any(|(_, queued)| same(&queued.large))
                || self.refused.0.iter().any(|(other, rejection)| *other != id && same(&rejection.large))
            {
                unshared = None;
            }
        }
        let (commit, ()) = core.transact(|core| {
            Table::Refused.remove(&mut core.store, self.id, &id.0)?;
            Ok(unshared.map_or(Ok(()), |key| core.files.remove(&key))?)
        })?;
        self.refused.0.remove(&id);
        self.meter.moved = true;
        Ok(commit)
    }
}
