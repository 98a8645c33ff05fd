//! Signing refused objects again, where they can never be saved in the period that they were made in.
//!
//! An object's id has its period, and a device chooses that by what it knows. One that has not heard of the type's retention
//! chooses a period that may have expired. A restored folder that repeats a keyed write may choose another than the first time.
//! So a retry first *renews* such objects: their listed changes give way to equal ones in the right period, in the same
//! places and batches. That gives them other ids, which is why it waits for the application to ask.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    ops::Bound,
};

use instep_model::{ChangeId, Heads, Root, SpaceId, TreeId, Unsigned};
use instep_payload::Lease;
use instep_rules::NewObject;
use instep_wire::{PayloadKey, Record};

use super::{
    Lane, Local, RefusedList, Unconfirmed,
    keyed::{created_under, move_key, time_in_name},
    refusing::SLICE_BYTES,
};
use crate::{
    Commit, Result, Stager,
    core::Core,
    meta::{Table, undamaged},
};

/// How many keys or objects one slice looks at.
const SLICE_LOOKS: usize = 256;

/// One pass over a space's refused list. For each slice, call [`Replica::find_misplaced`](crate::Replica::find_misplaced),
/// [`Renewal::sign`] and [`Replica::renew`](crate::Replica::renew).
#[derive(Debug)]
pub struct Renewal {
    pub(crate) space: SpaceId,
    clock_ms: u64,
    /// Whether it also renews the objects that may have been saved before they expired.
    takes_all_expired: bool,
    next_key: Option<Vec<u8>>,
    /// The names of the records of the keys that have created listed objects.
    keys: BTreeMap<TreeId, Vec<u8>>,
    next_tree: Bound<TreeId>,
    slice: Vec<Misplaced>,
}

#[derive(Debug)]
struct Misplaced {
    tree: TreeId,
    /// The root that it is to have.
    root: Root,
    /// Its listed changes, parents first.
    listed: Vec<Record>,
    /// What takes their places. It is empty until they are signed, and if they cannot be.
    renewed: Vec<Record>,
    leases: Vec<Lease>,
}

impl Renewal {
    /// Begins when the wall clock shows `clock_ms`.
    pub fn new(space: SpaceId, clock_ms: u64) -> Self {
        let (next_key, next_tree) = (Some(Vec::new()), Bound::Unbounded);
        Self {
            space,
            clock_ms,
            takes_all_expired: false,
            next_key,
            keys: BTreeMap::new(),
            next_tree,
            slice: Vec::new(),
        }
    }

    /// One that renews every new object whose period has expired, even if a copy of the folder may have saved it before.
    pub fn of_all_expired(space: SpaceId, clock_ms: u64) -> Self {
        Self { takes_all_expired: true, ..Self::new(space, clock_ms) }
    }

    /// Signs the objects that were found, and copies their large payloads. It blocks on the disk, and needs no replica.
    /// Says whether there is anything to commit.
    pub fn sign(&mut self, stager: &Stager) -> Result<bool> {
        self.slice.iter_mut().try_for_each(|object| object.sign(stager))?;
        self.slice.retain(|object| !object.renewed.is_empty());
        Ok(!self.slice.is_empty())
    }
}

impl Misplaced {
    fn sign(&mut self, stager: &Stager) -> Result<()> {
        let (tree, mut renewed) = (self.root.id(), Vec::new());
        let mut ids = HashMap::from([(self.tree.as_change(), tree.as_change())]);
        for old @ Record { nonce, change, .. } in &self.listed {
            let parents: Option<Heads> = change.parents.iter().map(|parent| ids.get(parent).copied()).collect();
            // A discard has given up this change and the later ones.
            let Some(parents) = parents else { break };
            let (mark, payload) = (change.mark.clone(), change.payload.clone());
            let new = Unsigned { tree, parents, time_ms: change.time_ms, kind: change.kind, mark, payload };
            let new = Record { ty: self.root.ty.clone(), nonce: *nonce, change: new.sign(&stager.key)? };
            match old.large_payload(self.root.space).map(|key| self.copy_payload(stager, &key)).transpose() {
                Ok(lease) => self.leases.extend(lease),
                Err(lost) if matches!(lost.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData) => {
                    return Ok(());
                }
                Err(error) => return Err(error.into()),
            }
            ids.insert(change.id(), new.change.id());
            renewed.push(new);
        }
        self.renewed = renewed;
        Ok(())
    }

    fn copy_payload(&self, stager: &Stager, key: &PayloadKey) -> io::Result<Lease> {
        let mut copy = stager.files.writer()?;
        io::copy(&mut stager.files.reader(key)?, &mut copy)?;
        copy.finish()?.lease(key.space, &self.root.ty, self.root.id())
    }

    /// The id of each listed change that gives way, with what takes its place.
    fn pairs(&self) -> impl Iterator<Item = (ChangeId, &Record)> {
        self.listed.iter().map(|old| old.change.id()).zip(&self.renewed)
    }
}

impl Local {
    /// Looks through a further slice, and says whether there was one.
    pub fn find_misplaced(&self, core: &Core, renewal: &mut Renewal) -> Result<bool> {
        self.check_loaded()?;
        if self.trees.members().retentions().is_empty() || self.refused.next_tree(renewal.next_tree).is_none() {
            return Ok(false);
        }
        if let Some(from) = renewal.next_key.take() {
            return self.find_keys(core, renewal, &from).map(|()| true);
        }
        let mut bytes = 0;
        for _ in 0..SLICE_LOOKS {
            let Some(tree) = self.refused.next_tree(renewal.next_tree).filter(|_| bytes < SLICE_BYTES as u64) else {
                break;
            };
            renewal.next_tree = Bound::Excluded(tree);
            let listed = self.own_listed_changes(core, tree)?;
            bytes += listed.iter().map(|record| record.change.payload.len()).sum::<u64>();
            if let Some(root) = listed.first().map(|first| self.right_root(core, renewal, first)).transpose()?.flatten()
            {
                renewal.slice.push(Misplaced { tree, root, listed, renewed: Vec::new(), leases: Vec::new() });
            }
        }
        Ok(true)
    }

    fn find_keys(&self, core: &Core, renewal: &mut Renewal, from: &[u8]) -> Result<()> {
        let mut records = Table::Keys.scan_from(&core.store, self.id, from);
        for record in records.by_ref().take(SLICE_LOOKS) {
            let (name, value) = record?;
            if let Some((_, object)) = created_under(&name, &value).filter(|(_, it)| self.refused.has_tree(*it)) {
                renewal.keys.insert(object, name);
            }
        }
        renewal.next_key = records.next().transpose()?.map(|(name, _)| name);
        Ok(())
    }

    /// A tree's listed changes in the order of writing, if they are sound local writes and all that there is of it.
    fn own_listed_changes(&self, core: &Core, tree: TreeId) -> Result<Vec<Record>> {
        let ids = BTreeMap::from_iter(self.refused.of_tree(tree).map(|id| (self.refused.changes[&id].place.seq, id)));
        if ids.keys().any(|seq| Lane::of(*seq) != Lane::Local) || self.outbox.trees.contains_key(&tree) {
            return Ok(Vec::new());
        }
        let records = ids.into_values().map(|id| RefusedList::read(&core.store, self.id, id));
        Ok(undamaged(records.collect::<Result<_>>())?.unwrap_or_default())
    }

    /// The root that the object with this `first` change has to have, if that is not its own.
    fn right_root(&self, core: &Core, renewal: &Renewal, first: &Record) -> Result<Option<Root>> {
        let (Record { ty: period, change, .. }, tree) = (first, first.change.tree());
        let is_own = change.is_first() && !change.has_name() && change.author == core.config.key.id();
        let Some(nonce) = first.nonce.filter(|_| is_own) else { return Ok(None) };
        if core.store.stub(self.id, period, tree)?.is_some() {
            return Ok(None);
        }
        let root_in = |ty| Root { space: self.id, ty, author: change.author, nonce };
        // Another copy of the folder may have made the same keyed write, or have renewed this object.
        for original in core.store.periods(self.id, &period.plain()).cloned().map(root_in) {
            if core.store.stub(self.id, &original.ty, original.id())?.is_some() {
                return Ok(Some(original));
            }
        }
        let time_in_key = renewal.keys.get(&tree).and_then(|name| time_in_name(name));
        // Offers are counted only by the opening that has made the write, which is therefore no copy's. A key may have served
        // a copy before, but it is free again once that object has expired. One with a time in it is never used again.
        let is_final = self.refused.changes[&change.id()].ruling.open_offers.is_refusal_final();
        let object = NewObject {
            period,
            created_ms: time_in_key.unwrap_or(change.time_ms),
            was_never_saved: is_final && time_in_key.is_none(),
            is_wanted_as_new: renewal.takes_all_expired,
        };
        Ok(object.period_to_renew_in(self.trees.members().retention(period), renewal.clock_ms).map(root_in))
    }

    /// Lists what has been signed in the places of what it was made from.
    pub fn renew(&mut self, core: &mut Core, renewal: &mut Renewal) -> Result<Commit> {
        self.check_outbox(core, 0)?;
        let mut objects = std::mem::take(&mut renewal.slice);
        // Another call may have retried or discarded some meanwhile.
        objects.retain(|object| object.pairs().all(|(old, _)| self.refused.changes.contains_key(&old)));
        let (commit, ()) = core.transact(|core| {
            core.store.make_durable_twice();
            core.txn.write_at_once();
            for object in &objects {
                for (old, new) in object.pairs() {
                    let listed = &self.refused.changes[&old];
                    RefusedList::store(&mut core.store, self.id, new, listed.ruling, listed.place)?;
                    self.store_discard(core, old)?;
                }
                if let Some(name) = renewal.keys.get(&object.tree) {
                    move_key(&mut core.store, self.id, name, &object.renewed[0].change)?;
                }
            }
            Ok(())
        })?;
        for object in objects {
            for (old, new) in object.pairs() {
                let listed = self.refused.forget(&old).expect("it was listed before the commit");
                self.reclaim.note_payload(listed.large.as_deref());
                self.refused.add(self.id, new, listed.ruling, listed.place);
            }
            self.unconfirmed.push(Unconfirmed::new(commit, 0..0, object.leases));
        }
        self.has_moved = true;
        Ok(commit)
    }
}
