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
mod members;
pub(crate) mod replay;
mod reveal;
pub(crate) mod second_look;
mod shares;
mod shipments;
mod spliced;
mod stage;
mod trees;
mod unsaved;

use std::collections::BTreeSet;

pub(crate) use batch::{News, Plan};
use foldhash::HashMap;
use foresight::{Foresight, Scouts};
pub(crate) use fullness::Fullness;
use instep_disk::Job;
use instep_model::{Body, Change, DeviceId, SpaceId, TreeId, TypeName};
use instep_store::{
    self as store, Foreseen, Installed, Installing, Listed, Logged, Offset, Prior, Result, Store, Ties, WARMED_TREES,
};
use instep_wire::{BootId, Now, PayloadKey, Position, Record};
use lately::Lately;
use members::MemberCache;
pub(crate) use members::Membership;
pub(crate) use reveal::Revealed;
use second_look::SecondLook;
use shares::Shares;
use shipments::{Shipment, Shipments};
pub(crate) use spliced::Spliced;
pub(crate) use stage::{Slice, Stage};
pub(crate) use trees::{Basis, Placed};
use unsaved::Unsaved;
#[cfg(test)]
pub(crate) use unsaved::blank_logged;

use crate::{memory::Memory, protocol::Batch};

/// The metadata key of the offset before which the index has every record.
const INDEXED: &[u8] = b"indexed";
/// About how many bytes of changes go in one batch.
pub(crate) const BATCH_BYTES: usize = 256 << 10;
/// What an unsaved change takes in memory at most, with spare capacity.
const UNSAVED_OVERHEAD_BYTES: u64 = 1100;

/// What has been logged from other logs, for the rest of the turn to act on.
#[derive(Default)]
pub(crate) struct Arrivals {
    /// The large payloads of new changes, each with the start of its record.
    pub payloads: Vec<(PayloadKey, Offset)>,
    /// The spaces in which what may be a part of a batch has been logged without the rest.
    pub remnants: Vec<SpaceId>,
}

/// The settings of these names.
#[derive(Default)]
pub(crate) struct Budgets {
    pub shipment_bytes: usize,
    pub unsaved_bytes: u64,
    pub memory: Memory,
}

pub(crate) struct Log {
    pub store: Store,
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
    members: MemberCache,
    /// Where the last edit of any space's members ends, if one has been logged since the start.
    pub members_edited_to: Offset,
    pub shipments: Shipments,
    pub stage: Stage,
    tear: Option<store::Error>,
    /// The copies that have been installed, in order.
    pub spliced: Vec<Spliced>,
    /// With more than this unsaved, nothing is taken in that no peer is acknowledging.
    pub most_unsaved_bytes: u64,
    pub fullness: Fullness,
    pub shares: Shares,
    /// What peers' ordinary changes may still take of the reserve, once the disk is [`Fullness::Brimful`].
    pub overdraft_bytes: u64,
    /// Of those logged since the start.
    pub longest_batch_bytes: u64,
    /// They are logged, and wait for their fsync.
    unlisted_departures: Vec<Listed>,
    pub freeing: departures::Freeing,
    pub arrivals: Arrivals,
    scouts: Scouts,
    second_look: SecondLook,
    /// Set once the log is known to be damaged: when to set it apart at the latest.
    pub set_apart_by: Option<Now>,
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
    pub fn new(store: Store, admin: DeviceId, budgets: Budgets) -> Self {
        Self {
            spliced: Spliced::load_all(&store),
            store,
            unsaved: HashMap::default(),
            spare: Vec::new(),
            unsaved_bytes: 0,
            fresh_changes: 0,
            lately: Lately::default(),
            members: MemberCache::new(admin),
            members_edited_to: 0,
            shipments: Shipments::new(budgets.shipment_bytes),
            stage: Stage::new(budgets.memory),
            tear: None,
            most_unsaved_bytes: budgets.unsaved_bytes,
            fullness: Fullness::Roomy,
            shares: Shares::default(),
            overdraft_bytes: 0,
            longest_batch_bytes: 0,
            unlisted_departures: Vec::new(),
            freeing: departures::Freeing::default(),
            arrivals: Arrivals::default(),
            scouts: Scouts::default(),
            second_look: SecondLook::default(),
            set_apart_by: None,
        }
    }

    pub fn end(&self) -> Offset {
        self.store.log_end()
    }

    pub fn synced(&self) -> Offset {
        self.store.log_synced()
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
        self.take_room([record], via.is_some())?;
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
        let (root, tag) = (record.root(space), via.map_or(0, |boot| boot.0));
        let logged =
            self.store.log_tied_change(space, &record.ty, root.as_ref(), basis.tip(), &record.change, (tag, ties))?;
        if record.ty.is_members() {
            self.members_edited_to = logged.end;
            self.members.edit_logged(space, &record.change);
        }
        if logged.has_large_payload {
            self.shares.note_logged(space, record.change.payload.len());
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
        if start < self.end() {
            self.shares.note_logged(run.space, self.end() - start);
            let batch = Batch { origin: from.map(|(_, origin)| origin), ..run };
            self.shipments.keep(Shipment { start, end: self.end(), batch, via: from.map(|(via, _)| via) });
        }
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
        self.stage.discard(space);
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

    /// The space's types and periods, saved or not.
    pub fn types(&self, space: SpaceId) -> impl Iterator<Item = &TypeName> {
        let new = self.unsaved.get(&space).into_iter().flat_map(|unsaved| &unsaved.new_types);
        self.store.types(space).map(|(ty, _)| ty).chain(new).filter(|ty| !ty.is_members())
    }

    /// The periods of a type that have logged trees.
    pub fn periods<'a>(&'a self, space: SpaceId, ty: &'a TypeName) -> impl Iterator<Item = &'a TypeName> {
        let new = self.unsaved.get(&space).into_iter().flat_map(|unsaved| &unsaved.new_types);
        self.store.periods(space, ty).chain(new.filter(|period| period.plain_str() == ty.plain_str()))
    }

    /// Whether a tree has been logged.
    pub fn has_tree(&self, space: SpaceId, ty: &TypeName, tree: TreeId) -> Result<bool> {
        let is_unsaved = self.unsaved.get(&space).is_some_and(|unsaved| unsaved.newest(&tree).is_some());
        Ok(is_unsaved || self.store.stub(space, ty, tree)?.is_some())
    }

    /// Whether trees of these `types` would leave the space no more than the `most` types.
    pub fn has_room_for<'a>(&self, space: SpaceId, types: impl Iterator<Item = &'a TypeName>, most: usize) -> bool {
        let more = self.count_new_types(space, types);
        more == 0 || self.types(space).count() + more <= most
    }

    /// How many of these `types` the space has no tree of.
    pub fn count_new_types<'a>(&self, space: SpaceId, types: impl Iterator<Item = &'a TypeName>) -> usize {
        let new_types = self.unsaved.get(&space).map(|unsaved| &unsaved.new_types);
        let is_known = |ty| self.store.summary(space, ty).trees > 0 || new_types.is_some_and(|it| it.contains(ty));
        types.filter(|ty| !is_known(*ty) && !ty.is_members()).collect::<BTreeSet<_>>().len()
    }

    /// Frees memory that only `busy` spaces need.
    pub fn sweep(&mut self, busy: impl Fn(&SpaceId) -> bool) {
        self.members.sweep(&self.store, |space| busy(space) || self.unsaved.contains_key(space));
        self.unsaved.values_mut().for_each(Unsaved::shrink);
        self.unsaved.shrink_to(2 * self.unsaved.len());
        self.spare = Vec::new();
    }
}
