//! Indexing a large batch of a node's changes on another thread.
//!
//! A *branch* is a copy of the index that shares its files and its frozen overlays. It indexes the batch as the store
//! itself would. The store then takes the outcome in as one commit, provided that it has left those types alone.

use std::{collections::BTreeSet, sync::Arc};

use super::{Index, Reach, TableId, TypeState, catalog::Catalog, operation::Draft};
use crate::{
    Error, Logged, Result, Store,
    stub::prefix_key,
    table::{Overlay, Table},
};

/// How many trees are looked up together. The cache of recent stubs has to hold them.
const LOOKUP_TREES: usize = 1024;

/// A batch of changes, and all that it takes to index them.
#[derive(Debug)]
pub struct Branch {
    store: Store,
    changes: Vec<Logged>,
    lease: Arc<BTreeSet<u64>>,
}

/// What a [`Branch`] adds to the index.
#[derive(Debug)]
pub struct Graft {
    overlays: [Overlay; 3],
    draft: Draft,
    states: Vec<(u64, TypeState)>,
    lease: Arc<BTreeSet<u64>>,
}

impl Branch {
    /// Indexes the batch. It fails on meeting any damage, which only the store can see to.
    pub fn grow(self) -> Result<Graft> {
        let Self { mut store, changes, lease } = self;
        let key = |logged: &Logged| {
            let number = store.index.catalog.number(logged.space, &logged.ty);
            number.map(|number| prefix_key(number, logged.tree.prefix()))
        };
        // In the order of the index, each tree is written once and each block is read once.
        let mut sorted: Vec<_> = changes.iter().collect();
        sorted.sort_by_cached_key(|logged| key(logged));
        let runs: Vec<_> = sorted.chunk_by(|earlier, later| later.continues(earlier)).collect();
        for runs in runs.chunk_by(|a, b| a[0].space == b[0].space).flat_map(|runs| runs.chunks(LOOKUP_TREES)) {
            let ahead = store.look_ahead_for(runs[0][0].space, runs.iter().map(|run| (&run[0].ty, run[0].tree)));
            ahead.into_iter().flat_map(|ahead| ahead.find()).flatten().for_each(|foreseen| store.prime(foreseen));
            runs.iter().try_for_each(|run| store.index_changes(run[0], run[run.len() - 1]))?;
        }
        if store.has_met_damage() {
            return Err(Error::Damaged("a branch of the index has met damage"));
        }
        let Index { tables, catalog, draft, .. } = &mut store.index;
        let state = |number: &u64| {
            catalog.hash_mut(*number).into_iter().for_each(|hash| _ = hash.finish());
            Some((*number, catalog.get(*number)?.clone()))
        };
        let states = lease.iter().filter_map(state).collect();
        Ok(Graft { overlays: tables.each_mut().map(Table::take_overlay), draft: std::mem::take(draft), states, lease })
    }
}

impl Store {
    /// Whether [`Store::branch`] can be called. That begins a flush, so the last one has to be over.
    pub fn can_branch(&self) -> bool {
        !self.index.jobs.is_flushing()
    }

    /// On a node: sets out to do [`Store::index_change`] for all of `changes` on any thread, and commits.
    /// An earlier branch can then no longer be grafted.
    pub fn branch(&mut self, changes: Vec<Logged>) -> Result<Branch> {
        let log = self.node_log()?.durable_part();
        if !self.can_branch() {
            return Err(Error::Invalid("the index cannot branch while it is being flushed"));
        }
        let lease: BTreeSet<_> = changes.iter().map(|logged| self.index.add_type(logged.space, &logged.ty)).collect();
        self.index.flush_next();
        self.commit()?;
        let (mut catalog, lease) = (Catalog::default(), Arc::new(lease));
        for &number in lease.iter() {
            // The scrub's count would miss the branch's writes, so it starts again after them.
            let state = self.index.catalog.get(number).map(|state| TypeState { recount: None, ..state.clone() });
            catalog.set(number, state);
        }
        let Index { folder, edition, tables, commits, alarm, .. } = &self.index;
        let (tables, commits) = (tables.each_ref().map(Table::without_overlay), commits.durable_part());
        let index = Index { catalog, ..Index::new(folder, *edition, tables, commits, alarm.clone()) };
        self.index.lease = Some(lease.clone());
        Ok(Branch { store: Store::new(index, Some(log)), changes, lease })
    }

    /// Commits what a branch has indexed, along with the metadata put since the last commit.
    /// Fails, with nothing changed, if an entry of one of its types has been written since [`Store::branch`].
    pub fn graft(&mut self, Graft { overlays, draft, states, lease }: Graft) -> Result<()> {
        let index = &mut self.index;
        if !index.lease.take().is_some_and(|held| Arc::ptr_eq(&held, &lease)) {
            self.rollback();
            return Err(Error::Invalid("the index has changed under its branch"));
        }
        for (number, state) in states {
            index.edit(number);
            index.catalog.set(number, Some(state));
        }
        index.draft.append(draft);
        index.uncommitted.grafted = Some(overlays);
        index.settle_next();
        index.forget_recent();
        self.commit_with(Reach::Memory)
    }
}

impl Index {
    /// Gives up on the branch if it has this type.
    pub(super) fn end_lease_of(&mut self, number: u64) {
        self.lease.take_if(|lease| lease.contains(&number));
    }

    /// The same for a write of `key`.
    pub(super) fn end_lease_at(&mut self, table: TableId, key: &[u8]) {
        if let Some(number) = key.first_chunk().filter(|_| table != TableId::Meta) {
            self.end_lease_of(u64::from_be_bytes(*number));
        }
    }
}
