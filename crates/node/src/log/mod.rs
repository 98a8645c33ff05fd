//! The node's one log, and the changes in it that are not yet known to be saved.
//!
//! The store's index holds saved changes only. Those still waiting for a second owner are kept here, in log order for
//! each space, and are read back from the log after a restart.

mod batch;
mod crew;
pub(crate) mod damage;
mod departures;
pub(crate) mod foresight;
mod fullness;
mod lately;
pub(crate) mod replay;
mod reveal;
pub(crate) mod second_look;
mod spliced;
mod unsaved;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet, VecDeque},
};

pub(crate) use batch::{News, Plan};
use foldhash::HashMap;
use foresight::{Foresight, Scouts};
pub(crate) use fullness::{Fullness, is_essential};
use instep_disk::Job;
use instep_model::{Body, Change, ChangeId, DeviceId, Heads, Members, SpaceId, TreeId, TypeName};
use instep_store::{
    self as store, Fit, Foreseen, Installed, Installing, Listed, Logged, Offset, Prior, Result, Store, Ties, Tip,
    WARMED_TREES,
};
use instep_wire::{BootId, Now, PayloadKey, Position, Record};
use lately::Lately;
pub(crate) use reveal::Revealed;
use second_look::SecondLook;
pub(crate) use spliced::Spliced;
use unsaved::Unsaved;
#[cfg(test)]
pub(crate) use unsaved::blank_logged;

use crate::protocol::{Batch, TreeName};

/// The metadata key of the offset before which the index has every record.
const INDEXED: &[u8] = b"indexed";
/// How many bytes of the newest records are kept ready to ship.
const TAIL_BYTES: usize = 32 << 20;
/// How many of the last shipments are searched one by one.
const NEWEST_SHIPMENTS: usize = 32;
/// About how many bytes of changes go in one batch.
pub(crate) const BATCH_BYTES: usize = 256 << 10;
/// What an unsaved change takes in memory at most, with spare capacity.
const UNSAVED_OVERHEAD_BYTES: u64 = 1100;

/// How a change relates to the log.
pub(crate) enum Placed {
    /// It is there already, or it is dead.
    Held,
    New(Basis),
    /// A parent is missing.
    Orphan,
}

impl Placed {
    pub fn is_orphan(&self) -> bool {
        matches!(self, Self::Orphan)
    }
}

/// What a new change can follow.
pub(crate) enum Basis {
    Saved(Prior),
    Unsaved(Tip),
}

impl Basis {
    pub fn tip(&self) -> &Tip {
        match self {
            Self::Saved(prior) => prior.tip(),
            Self::Unsaved(tip) => tip,
        }
    }
}

/// A run of the log that holds one space's changes, as it is shipped.
pub(crate) struct Shipment {
    pub start: Offset,
    pub end: Offset,
    pub batch: Batch,
    /// The boot of the peer that it came from, which therefore has it.
    pub via: Option<BootId>,
}

/// More members than this stay in memory, since reading them again would hold up saves.
const MANY_MEMBERS: usize = 1000;

/// A space's members, twice.
pub(crate) struct Membership {
    /// By the saved changes. It decides who reads.
    pub saved: Members,
    /// By all that is logged. It decides who writes.
    pub logged: Members,
    /// The saved change that has deleted the space, if any.
    pub deletion: Option<Change>,
}

impl Membership {
    fn apply_saved(&mut self, change: &Change) {
        self.saved.apply(change);
        if self.saved.is_deleted() {
            self.deletion.get_or_insert_with(|| change.clone());
        }
    }
}

/// What has been logged from other logs, for the rest of the turn to act on.
#[derive(Default)]
pub(crate) struct Arrivals {
    /// The large payloads of new changes, each with the start of its record.
    pub payloads: Vec<(PayloadKey, Offset)>,
    /// The spaces in which what may be a part of a batch has been logged without the rest.
    pub remnants: Vec<SpaceId>,
}

pub(crate) struct Log {
    pub store: Store,
    admin: DeviceId,
    /// Whatever depends on their order sorts them.
    unsaved: HashMap<SpaceId, Unsaved>,
    /// Emptied ones. A busy space would grow its own anew for every round.
    spare: Vec<Unsaved>,
    unsaved_bytes: u64,
    /// How many changes have been logged since the last call of [`Log::reveal`].
    /// A turn takes whole batches, which can be large, and the index must not fall behind.
    fresh_changes: usize,
    /// Every one of these is held.
    lately: Lately,
    /// Only for spaces in use.
    members: BTreeMap<SpaceId, Membership>,
    /// The names of other spaces that have been read. A space's id is a hash of its name, so that never changes.
    names: RefCell<HashMap<SpaceId, String>>,
    /// Where the last edit of any space's members ends, if one has been logged since the start.
    pub members_edited_to: Offset,
    tail: VecDeque<Shipment>,
    tail_bytes: usize,
    most_tail_bytes: usize,
    tear: Option<store::Error>,
    /// The copies that have been installed, in order.
    pub spliced: Vec<Spliced>,
    /// With more than this unsaved, nothing is taken in that no peer is acknowledging.
    pub most_unsaved_bytes: u64,
    pub fullness: Fullness,
    /// They are logged, and wait for their fsync.
    unlisted_departures: Vec<Listed>,
    pub arrivals: Arrivals,
    scouts: Scouts,
    second_look: SecondLook,
    /// Set once the log is known to be damaged: when to set it apart at the latest.
    pub set_apart_by: Option<Now>,
    /// How often the index has been begun anew. Only that makes fsyncs outside jobs.
    pub index_rebuilds: u64,
}

pub(crate) fn start_of(logged: &Logged) -> Offset {
    logged.tip.last.unwrap_or(0)
}

fn weight(logged: &Logged) -> u64 {
    logged.end - start_of(logged) + UNSAVED_OVERHEAD_BYTES
}

/// The record for a change read from the log.
pub(crate) fn record_of(logged: &Logged, body: Body) -> Result<Record> {
    let change = Change::new(logged.tree, body).ok().filter(|change| change.id() == logged.id);
    let change = change.ok_or(store::Error::Damaged("a logged change does not hash to its id"))?;
    Ok(Record { ty: logged.ty.clone(), nonce: logged.root.as_ref().map(|root| root.nonce), change })
}

impl Log {
    pub fn new(store: Store, admin: DeviceId, most_tail_bytes: Option<usize>, most_unsaved_bytes: u64) -> Self {
        Self {
            spliced: Spliced::load_all(&store),
            store,
            admin,
            unsaved: HashMap::default(),
            spare: Vec::new(),
            unsaved_bytes: 0,
            fresh_changes: 0,
            lately: Lately::default(),
            members: BTreeMap::new(),
            names: RefCell::default(),
            members_edited_to: 0,
            tail: VecDeque::new(),
            tail_bytes: 0,
            most_tail_bytes: most_tail_bytes.unwrap_or(TAIL_BYTES),
            tear: None,
            most_unsaved_bytes,
            fullness: Fullness::Roomy,
            unlisted_departures: Vec::new(),
            arrivals: Arrivals::default(),
            scouts: Scouts::default(),
            second_look: SecondLook::default(),
            set_apart_by: None,
            index_rebuilds: 0,
        }
    }

    pub fn end(&self) -> Offset {
        self.store.log_end()
    }

    pub fn synced(&self) -> Offset {
        self.store.log_synced()
    }

    /// The end of a tree's logged history.
    pub fn tip(&self, space: SpaceId, ty: &TypeName, tree: TreeId) -> Result<Tip> {
        match self.unsaved_of(space, ty, tree) {
            Some((_, newest)) => Ok(newest.tip.clone()),
            None => self.saved_tip(space, ty, tree),
        }
    }

    /// The end of its saved history, which the store can search in a time that does not grow with it.
    fn saved_tip(&self, space: SpaceId, ty: &TypeName, tree: TreeId) -> Result<Tip> {
        Ok(self.store.stub(space, ty, tree)?.map(|stub| stub.held).unwrap_or_default())
    }

    /// The space's unsaved changes and the tree's last, if it has any among them.
    fn unsaved_of(&self, space: SpaceId, ty: &TypeName, tree: TreeId) -> Option<(&Unsaved, &Logged)> {
        let unsaved = self.unsaved.get(&space)?;
        unsaved.newest(&tree).filter(|newest| newest.ty == *ty).map(|newest| (unsaved, newest))
    }

    /// Whether a tree's logged history has all of `ids`.
    pub fn has_all(&self, space: SpaceId, ty: &TypeName, tree: TreeId, ids: &Heads) -> Result<bool> {
        let unsaved = self.unsaved_of(space, ty, tree);
        let is_new =
            |id: &ChangeId| unsaved.is_some_and(|(all, newest)| newest.tip.heads.has(id) || all.has(&tree, id));
        let older: Vec<_> = ids.iter().copied().filter(|id| !is_new(id)).collect();
        Ok(older.is_empty()
            || self.store.missing(space, ty, tree, &self.saved_tip(space, ty, tree)?, &older)?.is_empty())
    }

    /// Finds how a change relates to the log. Its tree may have been `foreseen`.
    pub fn place(&self, space: SpaceId, record: &Record, foreseen: Option<&Foreseen>) -> Result<Placed> {
        let Record { ty, change, .. } = record;
        if self.store.is_dead(space, ty, change) {
            return Ok(Placed::Held);
        }
        let (tree, parents) = (change.tree(), &change.parents);
        let placed = |fit, basis| match fit {
            Fit::Held => Placed::Held,
            Fit::New => Placed::New(basis),
            Fit::MissingParents(_) => Placed::Orphan,
        };
        let Some((unsaved, newest @ Logged { tip, .. })) = self.unsaved_of(space, ty, tree) else {
            let prior = self.store.prior(space, ty, tree, foreseen)?;
            return Ok(placed(self.store.fit(space, ty, prior.tip(), change)?, Basis::Saved(prior)));
        };
        // What is logged is finished, so the purge will come to cover it. Until then, two owners that had each logged a purge
        // of the other's last change would wait for parents that neither can give.
        if newest.is_purge() {
            return Ok(Placed::Held);
        }
        let basis = Basis::Unsaved(tip.clone());
        // A held change has no parent that is a head, and a saved one has none that is unsaved.
        let follows_a_head = parents.iter().any(|id| tip.heads.has(id));
        Ok(if !follows_a_head && unsaved.has(&tree, &change.id()) {
            Placed::Held
        } else if !self.store.is_long(tip) {
            placed(self.store.fit(space, ty, tip, change)?, basis)
        } else if follows_a_head || parents.iter().any(|id| unsaved.has(&tree, id)) {
            if self.has_all(space, ty, tree, parents)? { Placed::New(basis) } else { Placed::Orphan }
        } else {
            placed(self.store.fit(space, ty, &self.saved_tip(space, ty, tree)?, change)?, basis)
        })
    }

    /// Whether a change is dead, or will be once a purge in the log is saved.
    pub fn is_doomed(&self, space: SpaceId, Record { ty, change, .. }: &Record) -> bool {
        let follows_purge = || self.unsaved_of(space, ty, change.tree()).is_some_and(|(_, newest)| newest.is_purge());
        self.store.is_dead(space, ty, change) || follows_purge() && !change.is_purge()
    }

    /// Speeds up placing the records that are `coming`, once in every so many that are `done`.
    pub fn warm<'a>(&self, space: SpaceId, done: usize, coming: impl Iterator<Item = &'a Record>) {
        if done.is_multiple_of(WARMED_TREES) {
            self.store.warm_lookups(space, coming.take(WARMED_TREES).map(foresight::name));
        }
    }

    /// Has a job look up the trees of records that are waiting for their turn.
    pub fn look_ahead(&mut self, space: SpaceId, records: &[Record]) -> Foresight {
        self.scouts.send(&self.store, space, records)
    }

    /// The next job of the index, or of looking ahead.
    pub fn next_job(&mut self) -> Option<Job> {
        self.store.next_job().or_else(|| self.scouts.next_job())
    }

    /// Logs another log's change unless it is here already, or a parent is missing.
    pub fn take_in(
        &mut self,
        space: SpaceId,
        record: &Record,
        foreseen: Option<&Foreseen>,
        via: Option<BootId>,
    ) -> Result<Placed> {
        let placed = self.place(space, record, foreseen)?;
        if let Placed::New(basis) = &placed {
            let start = self.end();
            self.append(space, record, basis, via)?;
            self.arrivals.payloads.extend(record.large_payload(space).map(|key| (key, start)));
        }
        Ok(placed)
    }

    /// The same for the changes of a [`Plan::Fits`].
    pub fn take_in_batch(&mut self, space: SpaceId, new: &[(&Record, Basis)], via: Option<BootId>) -> Result<()> {
        let mut payloads = std::mem::take(&mut self.arrivals.payloads);
        let outcome = self.append_batch(space, new, via, |record, start| {
            payloads.extend(record.large_payload(space).map(|key| (key, start)));
        });
        self.arrivals.payloads = payloads;
        outcome
    }

    /// Whether a change is one of the last that came from peers. If not, it may be held all the same.
    pub fn is_repeat(&self, record: &Record) -> bool {
        self.lately.has(record.change.id())
    }

    /// Logs a change that is [`Placed::New`]. Follow a run of these with [`Log::keep_for_shipping`].
    pub fn append(&mut self, space: SpaceId, record: &Record, basis: &Basis, via: Option<BootId>) -> Result<()> {
        self.append_tied(space, record, basis, via, Ties::default())
    }

    fn append_tied(
        &mut self,
        space: SpaceId,
        record: &Record,
        basis: &Basis,
        via: Option<BootId>,
        ties: Ties,
    ) -> Result<()> {
        if self.fullness == Fullness::Brimful && !ties.to_previous && !is_essential(record) {
            return Err(store::Error::Full);
        }
        let (root, tag) = (record.root(space), via.map_or(0, |boot| boot.0));
        let logged =
            self.store.log_tied_change(space, &record.ty, root.as_ref(), basis.tip(), &record.change, (tag, ties))?;
        if record.ty.is_members() {
            self.members_edited_to = logged.end;
            self.members.entry(space).and_modify(|members| members.logged.apply(&record.change));
        }
        via.inspect(|_| self.lately.add(logged.id));
        self.track_with(logged, if let Basis::Saved(prior) = basis { Some(prior) } else { None }, &record.change);
        Ok(())
    }

    fn track(&mut self, logged: Logged, change: &Change) {
        self.track_with(logged, None, change);
    }

    #[inline]
    fn track_with(&mut self, logged: Logged, prior: Option<&Prior>, change: &Change) {
        let unsaved = self.unsaved.entry(logged.space).or_insert_with(|| self.spare.pop().unwrap_or_default());
        if logged.root.is_some() && self.store.summary(logged.space, &logged.ty).trees == 0 {
            unsaved.new_types.insert(logged.ty.clone());
        }
        self.unsaved_bytes += weight(&logged);
        self.fresh_changes += 1;
        // A deletion reaches beyond its own type, so no shard can index it.
        let shard = self.store.shard_of(logged.space, &logged.ty).filter(|_| !logged.is_extension);
        unsaved.push(shard, logged, prior, change);
    }

    /// Remembers that the records of `run` include all that was logged since `start`, to ship that without reading it back.
    pub fn keep_for_shipping(&mut self, start: Offset, run: Batch, from: Option<(BootId, Position)>) {
        if start == self.end() {
            return;
        }
        let cost = |batch: &Batch| batch.records.len() + size_of::<Shipment>();
        let batch = Batch { origin: from.map(|(_, origin)| origin), ..run };
        self.tail_bytes += cost(&batch);
        self.tail.push_back(Shipment { start, end: self.end(), batch, via: from.map(|(via, _)| via) });
        while self.tail_bytes > self.most_tail_bytes
            && let Some(oldest) = self.tail.pop_front()
        {
            self.tail_bytes -= cost(&oldest.batch);
        }
    }

    /// The kept shipment that has the record at `offset`.
    pub fn shipment(&self, offset: Offset) -> Option<&Shipment> {
        self.tail.get(self.shipments_before(offset)).filter(|kept| kept.start <= offset)
    }

    /// How many kept shipments end by `offset`. Every peer's stream asks this about each shipment, nearly always
    /// about one of the last few, so the search starts there.
    fn shipments_before(&self, offset: Offset) -> usize {
        let is_before = |kept: &Shipment| kept.end <= offset;
        match self.tail.iter().rev().take(NEWEST_SHIPMENTS).position(is_before) {
            Some(later) => self.tail.len() - later,
            None => self.tail.partition_point(is_before),
        }
    }

    /// Where the first kept shipment after `offset` starts, or else where the log ends.
    pub fn next_shipment(&self, offset: Offset) -> Offset {
        self.tail.get(self.tail.partition_point(|kept| kept.start <= offset)).map_or(self.end(), |kept| kept.start)
    }

    /// Shows a copy of spaces that the node had nothing of, once its files are in place. After an error, stop.
    pub fn install(&mut self, copy: Installing, spaces: &[SpaceId]) -> Result<Installed> {
        for space in spaces {
            self.members.remove(space);
        }
        self.store.install(copy)
    }

    pub fn has_nothing_of(&self, space: SpaceId) -> bool {
        !self.has_unsaved(space) && self.store.types(space).next().is_none()
    }

    /// Forgets a space's unsaved changes.
    pub fn discard(&mut self, space: SpaceId) {
        self.members.remove(&space);
        self.lately.clear();
        self.unsaved_bytes -=
            self.unsaved.remove(&space).map_or(0, |unsaved| unsaved.changes().iter().map(weight).sum());
    }

    /// The offset before which every record of the space is in the index.
    pub fn visible_to(&self, space: SpaceId) -> Offset {
        let first = self.unsaved.get(&space).and_then(|unsaved| unsaved.changes().front());
        first.map_or(self.end(), start_of)
    }

    /// The offset before which every record is durable and in the index.
    pub fn all_visible_to(&self) -> Offset {
        self.visible_to_among(|_| true)
    }

    /// [`Log::all_visible_to`], for the chosen spaces.
    pub fn visible_to_among(&self, chosen: impl Fn(SpaceId) -> bool) -> Offset {
        let spaces = self.unsaved.keys().copied().filter(|space| chosen(*space));
        spaces.map(|space| self.visible_to(space)).fold(self.synced(), Offset::min)
    }

    pub fn unsaved_count(&self) -> u64 {
        self.unsaved.values().map(|unsaved| unsaved.changes().len() as u64).sum()
    }

    pub fn has_too_much_unsaved(&self) -> bool {
        self.unsaved_bytes > self.most_unsaved_bytes
    }

    /// The size of the unsaved changes, in the log and in memory.
    pub fn unsaved_bytes(&self) -> u64 {
        self.unsaved_bytes
    }

    /// The spaces with saved or unsaved changes.
    pub fn spaces(&self) -> BTreeSet<SpaceId> {
        self.store.spaces().filter(|space| self.has_saved(*space)).chain(self.unsaved.keys().copied()).collect()
    }

    pub fn has_unsaved(&self, space: SpaceId) -> bool {
        self.unsaved.contains_key(&space)
    }

    pub fn has_saved(&self, space: SpaceId) -> bool {
        self.store.types(space).any(|(_, summary)| summary.trees > 0)
    }

    /// Whether trees of these `types` would leave the space no more than the `most` types.
    pub fn has_room_for<'a>(&self, space: SpaceId, types: impl Iterator<Item = &'a TypeName>, most: usize) -> bool {
        let new_types = self.unsaved.get(&space).map(|unsaved| &unsaved.new_types);
        let is_known = |ty| self.store.summary(space, ty).trees > 0 || new_types.is_some_and(|it| it.contains(ty));
        let more = types.filter(|ty| !is_known(*ty) && !ty.is_members()).collect::<BTreeSet<_>>().len();
        let known = || self.store.types(space).map(|(ty, _)| ty).chain(new_types.into_iter().flatten());
        more == 0 || known().filter(|ty| !ty.is_members()).count() + more <= most
    }

    /// The space's members.
    pub fn members(&mut self, space: SpaceId) -> Result<&Membership> {
        if !self.members.contains_key(&space) {
            let none = Members::new(space, self.admin);
            let mut members = Membership { saved: none.clone(), logged: none, deletion: None };
            self.read_saved_edits(space, |change| members.apply_saved(change))?;
            members.logged = members.saved.clone();
            for change in self.unsaved_edits(space) {
                members.logged.apply(change);
            }
            self.members.insert(space, members);
        }
        let members = &self.members[&space];
        if members.logged.needs_upgrade() {
            return Err(store::Error::Invalid("a later version has edited the space's members: upgrade this node"));
        }
        Ok(members)
    }

    /// Whether any logged edit of the space's members is as `wanted`. It reads them all.
    pub fn has_edit(&self, space: SpaceId, mut wanted: impl FnMut(&Change) -> bool) -> Result<bool> {
        let mut has_one = self.unsaved_edits(space).any(&mut wanted);
        self.read_saved_edits(space, |change| has_one |= wanted(change))?;
        Ok(has_one)
    }

    fn unsaved_edits(&self, space: SpaceId) -> impl Iterator<Item = &Change> {
        self.unsaved.get(&space).into_iter().flat_map(Unsaved::of_members)
    }

    fn read_saved_edits(&self, space: SpaceId, mut take: impl FnMut(&Change)) -> Result<()> {
        let (ty, tree) = (TypeName::members(), Members::new(space, self.admin).tree());
        let tip = self.saved_tip(space, &ty, tree)?;
        self.store.history(space, &ty, tree, &tip).try_for_each(|stored| stored.map(|it| take(&it.change)))
    }

    /// The space's name, read once from its first change if its members are not in memory. That may inflate a whole block.
    pub fn name(&self, space: SpaceId) -> Option<String> {
        if let Some(known) = self.members.get(&space) {
            return known.saved.name().map(str::to_owned);
        }
        let mut names = self.names.borrow_mut();
        if let Some(name) = names.get(&space) {
            return Some(name.clone());
        }
        let (mut members, ty) = (Members::new(space, self.admin), TypeName::members());
        let stub = self.store.stub(space, &ty, members.tree()).ok()??;
        let start = self.store.changes_after(space, &ty, stub.id, &stub.held, &Heads::default(), 0).ok()?;
        members.apply(&start.changes.first()?.change);
        Some(names.entry(space).or_insert(members.name()?.to_owned()).clone())
    }

    /// Frees the members of the spaces that are neither `busy` nor waiting for a change to be saved, if they are few.
    pub fn sweep(&mut self, busy: impl Fn(&SpaceId) -> bool) {
        self.members.retain(|space, members| {
            busy(space) || members.saved.named() > MANY_MEMBERS || self.unsaved.contains_key(space)
        });
        self.names.get_mut().retain(|space, _| self.store.types(*space).next().is_some());
        self.unsaved.values_mut().for_each(Unsaved::shrink);
        self.unsaved.shrink_to(2 * self.unsaved.len());
        self.spare = Vec::new();
    }

    /// The oldest logged changes of a tree that `held` does not cover, and whether there are more.
    pub fn history(&self, tree: &TreeName, held: &Heads) -> Result<(Batch, bool)> {
        let TreeName { space, ty, id } = tree;
        let after = |tip| self.store.changes_after(*space, ty, *id, &tip, held, BATCH_BYTES);
        let mut lacking = after(self.saved_tip(*space, ty, *id)?)?;
        // The unsaved changes are not indexed, so they wait until a walk back from the last is short.
        if let Some((unsaved, newest)) = self.unsaved_of(*space, ty, *id)
            && (!lacking.is_cut || held.iter().any(|head| unsaved.has(id, head)))
        {
            lacking = after(newest.tip.clone())?;
        }
        let mut records = Vec::new();
        for stored in lacking.changes {
            let nonce = stored.change.is_first().then(|| self.nonce(tree)).transpose()?;
            Record { ty: ty.clone(), nonce, change: stored.change }.encode(&mut records);
        }
        Ok((Batch::loose(*space, records.into()), lacking.is_cut))
    }

    fn nonce(&self, tree: &TreeName) -> Result<instep_model::Nonce> {
        let unsaved = self.unsaved.get(&tree.space).into_iter().flat_map(Unsaved::changes);
        let mut roots = unsaved.filter(|logged| logged.tree == tree.id).map(|logged| logged.root.clone());
        let root = self.store.root(tree.space, &tree.ty, tree.id)?.or_else(|| roots.find_map(|root| root));
        root.map(|root| root.nonce).ok_or(store::Error::Damaged("a tree has lost its root"))
    }
}

#[test]
fn a_dead_change_is_held_although_the_log_lacks_it_and_its_parent() {
    use instep_model::{Kind, Payload, Root, SecretKey};
    let (key, space) = (SecretKey::from_seed([1; 32]), SpaceId([2; 32]));
    let store = Store::open(instep_disk::SimDisk::new(0).shared(), store::Config::node(0)).unwrap();
    let mut log = Log::new(store, key.id(), None, u64::MAX);
    let root = Root { space, ty: "photo".parse().unwrap(), author: key.id(), nonce: [3; 16] };
    let record = |change: Result<Change, _>| Record { ty: root.ty.clone(), nonce: None, change: change.unwrap() };
    let (parents, payload) = (Heads::one(ChangeId([4; 32])), Payload::Inline("late".into()));
    let late = record(Change::sign(&key, root.id(), parents, 0, Kind::Opaque, payload));
    let purge = record(Change::purge(&key, &root));

    assert!(matches!(log.place(space, &late, None), Ok(Placed::Orphan)) && !log.is_doomed(space, &late));
    let Placed::New(basis) = log.place(space, &purge, None).unwrap() else { panic!("a purge fits any log") };
    log.append(space, &purge, &basis, None).unwrap();
    log.store.log_sync_job().unwrap().run();
    assert!(matches!(log.place(space, &late, None), Ok(Placed::Held)), "nothing is logged after a purge");
    assert!(log.is_doomed(space, &late) && !log.is_doomed(space, &purge));
    assert!(!log.store.is_dead(space, &late.ty, &late.change), "an unsaved purge lets nothing be removed");
    let end = log.end();
    log.reveal(|_| end, (end, 0), |_, _| {}, &mut Default::default()).unwrap();
    assert!([late, purge].iter().all(|record| matches!(log.place(space, record, None), Ok(Placed::Held))));
}
