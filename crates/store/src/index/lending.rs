//! Indexing different types of a node on different threads, for one commit.
//!
//! The store lends each thread a *shard*: a store of its own, which has that shard's overlays and shares the runs and the log. It
//! copies a type's state when it first needs it. What the shards have written then joins the commit in the order of their
//! numbers, so nothing depends on which thread was first.

use std::sync::Mutex;

use instep_model::{SpaceId, TypeName};

use super::{Index, OutboxFiles, TableId, TypeState, recent::Recent};
use crate::{Error, Logged, Result, Store, locked, table::shard_of};

/// Waking other threads takes about as long as indexing this many changes. With the tiny overlays of tests it is fewer.
const FEWEST_SHARED: usize = 256;
const OVERLAY_BYTES_PER_SHARED: usize = 64 << 10;

/// A part of a node's index, between [`Store::lend`] and [`Store::take_back`].
#[derive(Debug)]
pub struct Shard {
    number: usize,
    store: Store,
}

impl Shard {
    /// A store in which to look up the trees of these `changes`, and to index them. It is good for nothing else.
    pub fn store_for<'a>(&mut self, lender: &Store, changes: impl Iterator<Item = &'a Logged>) -> Result<&mut Store> {
        let (own, lender, mut last) = (&mut self.store.index, &lender.index, None);
        for Logged { space, ty, tree, .. } in changes {
            let number = match last {
                Some((name, number)) if name == (space, ty) => number,
                _ => last.insert(((space, ty), own.copy_type(lender, self.number, *space, ty)?)).1,
            };
            own.crowded.copy_from(&lender.crowded, number, tree.prefix());
        }
        Ok(&mut self.store)
    }
}

impl Index {
    /// Gives a shard a type that is in it, unless it has that.
    fn copy_type(&mut self, lender: &Self, shard: usize, space: SpaceId, ty: &TypeName) -> Result<u64> {
        let found = lender.catalog.find(space, ty).filter(|(number, _)| shard_of(*number) == shard);
        let (number, state) = found.ok_or(Error::Invalid("the type is not in this shard"))?;
        if self.catalog.get(number).is_none() {
            let hash = state.hash.clone().map_or_else(|| lender.hash(number).map(Into::into), Ok)?;
            self.catalog.set(number, Some(TypeState { hash: Some(hash), ..state.clone() }));
        }
        Ok(number)
    }

    fn lend(&mut self, shard: usize) -> Self {
        let table = |id: TableId| match id {
            TableId::Meta => self.tables[id as usize].blank(),
            _ => self.tables[id as usize].lend(shard),
        };
        let (catalog, draft, uncommitted, unsettled, authors, scratch, crowded, jobs) = Default::default();
        let (tables, commits) = (TableId::ALL.map(table), self.commits.durable_part());
        let (folder, alarm, recent) = (self.folder.clone(), self.alarm.clone(), Mutex::new(Recent::new(&self.folder)));
        let Self { edition, era, revision, first_of_changes, doubts_places, .. } = *self;
        #[rustfmt::skip]
        let lent = Self {
            folder, edition, tables, commits, catalog, draft, uncommitted, unsettled, unsettled_stubs: 0, jobs, alarm,
            recent, era, authors, scratch, written: false, first_of_changes, doubts_places, crowded, at_hand: None, revision,
            dictionaries: Default::default(),
            installs: Default::default(), has_noted_bearings: false, outbox: OutboxFiles::new(&self.folder),
        };
        lent
    }

    fn take_back(&mut self, shard: usize, lent: &mut Self) {
        for id in TableId::ALL.into_iter().filter(|id| *id != TableId::Meta) {
            self.tables[id as usize].take_back(shard, &mut lent.tables[id as usize]);
        }
        self.draft.append(&mut lent.draft);
        for number in lent.unsettled.drain() {
            self.catalog.take_from(&mut lent.catalog, number);
            self.unsettled.insert(number);
        }
        self.crowded.take_from(&mut lent.crowded);
        self.unsettled_stubs += lent.unsettled_stubs;
        self.uncommitted.must_settle |= lent.uncommitted.must_settle;
        self.at_hand = None;
        locked(&self.recent).clear();
    }
}

impl Store {
    /// The number of the shard that has a type, if the type has ever had a tree.
    #[inline]
    pub fn shard_of(&self, space: SpaceId, ty: &TypeName) -> Option<u8> {
        self.index.catalog.number(space, ty).map(|number| shard_of(number) as u8)
    }

    /// Whether it pays to have other threads index so many changes.
    pub fn is_worth_lending(&self, changes: usize) -> bool {
        changes >= (self.index.folder.overlay_bytes / OVERLAY_BYTES_PER_SHARED).clamp(1, FEWEST_SHARED)
    }

    /// Takes a shard out. Until it is back, the store is good for nothing but [`Shard::store_for`] and lending others.
    pub fn lend(&mut self, shard: u8) -> Shard {
        let (number, log) = (usize::from(shard), self.side.durable_part());
        Shard { number, store: Self::around(self.index.lend(number), log) }
    }

    /// Makes what has been written in a shard part of the next commit, or of a rollback.
    pub fn take_back(&mut self, Shard { number, mut store }: Shard) {
        self.index.take_back(number, &mut store.index);
        self.backlog.trees.append(&mut store.backlog.trees);
        locked(&self.suspects).append(&mut locked(&store.suspects));
    }
}
