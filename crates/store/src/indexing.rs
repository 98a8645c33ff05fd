//! Indexing whole histories, a bounded step at a time: those that grow long, and those that lost or never had an index.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{Kind, TreeId};

use crate::{
    Error, Offset, Result, Side, StoreOf, Stub, Tip,
    folder::Upgrade,
    index::TableId,
    stub::{edition, tree_key, tree_of},
};

/// How many stubs or records go by between two commits of an upgrade.
const UPGRADE_STEP: usize = 8192;

/// The histories that wait to be indexed. It is not stored: the scrub's pass finds them again.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    /// The types to search for them, each with the key at which that goes on.
    types: BTreeMap<u64, Vec<u8>>,
    pub trees: BTreeSet<(u64, TreeId)>,
    begun: Option<Indexing>,
}

impl Backlog {
    /// Follows a rollback, which may have undone the last step.
    pub fn restart(&mut self) {
        self.trees.extend(self.begun.take().map(|begun| (begun.number, begun.tree)));
    }
}

/// One history being indexed. It is walked back first, since ordinals count from its start.
#[derive(Debug)]
struct Indexing {
    number: u64,
    tree: TreeId,
    /// What has been indexed.
    done: Tip,
    /// Where the walk back goes on.
    next: Option<Offset>,
    /// The records that the walk has passed and that are not yet indexed, newest first.
    offsets: Vec<Offset>,
}

impl Indexing {
    fn new<S>(store: &StoreOf<S>, number: u64, tree: TreeId) -> Self {
        // Entries of an earlier edition may name records that are sound, and no longer part of the history.
        let edition = edition(tree, store.index.folder.salt ^ store.index.position());
        let done = Tip { edition, ..Tip::default() };
        Self { number, tree, done, next: None, offsets: Vec::new() }
    }

    /// Reads up to `budget` records of the history, which now ends at `tip`, and says whether there is more to do.
    /// It gives up on a history that is short, damaged or replaced. Otherwise it ends by giving `tip` its edition.
    fn go_on<S: Side>(&mut self, store: &mut StoreOf<S>, tip: &mut Tip, budget: &mut usize) -> Result<bool> {
        match self.try_go_on(store, tip, budget) {
            Err(Error::Damaged(_)) => Ok(false),
            other => other,
        }
    }

    fn try_go_on<S: Side>(&mut self, store: &mut StoreOf<S>, tip: &mut Tip, budget: &mut usize) -> Result<bool> {
        let Some(state) = store.index.catalog.get(self.number) else { return Ok(false) };
        let (space, ty, start) = (state.space, &state.ty.clone(), state.content.start);
        if tip.last.is_none() || self.offsets.first().or(self.done.last.as_ref()).is_some_and(|it| *it < start) {
            return Ok(false);
        }
        while self.done.last != tip.last {
            let Some(left) = budget.checked_sub(1) else { return Ok(true) };
            // A device reads the records that one's id depends on too.
            *budget = left.saturating_sub(usize::from(!S::IS_NODE));
            if self.next.is_none()
                && let Some(offset) = self.offsets.pop()
            {
                let link = store.tree(space, ty, self.tree).visit(offset)?.link;
                self.done.last = Some(offset);
                self.done.length += 1;
                self.done.heads.replace(&link.parents, link.id);
                store.index.put_place(self.number, &self.done, link.id);
                continue;
            }
            let mut walk = store.walk(space, ty, self.tree, self.next.or(tip.last));
            let Some(visited) = walk.next().transpose()? else { return Ok(false) };
            // Earlier formats did not note tombstones.
            if store.index.folder.upgrade != Upgrade::Done && !S::IS_NODE {
                tip.has_tombstone |= walk.load(&visited)?.change.kind == Kind::Tombstone;
            }
            self.offsets.push(visited.offset);
            self.next = walk.next.filter(|next| Some(*next) != self.done.last);
            let is_short = (self.offsets.len() as u64) < store.index.folder.long_history();
            if walk.next.is_none() && (is_short || self.done.last.is_some()) {
                return Ok(false);
            }
        }
        tip.length = self.done.length;
        tip.edition = self.done.edition;
        Ok(false)
    }
}

impl<S: Side> StoreOf<S> {
    /// Indexes a history that has just become long. One that turns out to have been so for a while is left for later.
    pub(crate) fn index_history(&mut self, number: u64, tree: TreeId, tip: &mut Tip) -> Result<()> {
        let (long, mut indexing) = (self.index.folder.long_history(), Indexing::new(self, number, tree));
        if tip.length != long || indexing.go_on(self, tip, &mut (8 * long as usize))? {
            self.backlog.trees.insert((number, tree));
        }
        Ok(())
    }

    /// Whether [`Self::scrub`] has histories to index.
    pub fn is_indexing(&self) -> bool {
        let Backlog { types, trees, begun } = &self.backlog;
        begun.is_some() || !trees.is_empty() || !types.is_empty()
    }

    /// Whether a history is long and has no index. Until an upgrade is done, any may be longer than its stub says.
    pub(crate) fn lacks_index(&self, Stub { held, .. }: &Stub) -> bool {
        let may_be_long = self.is_long(held) || self.index.folder.upgrade != Upgrade::Done;
        held.last.is_some() && held.edition.is_none() && may_be_long
    }

    /// Works off the backlog, reading about `budget` stubs and records.
    pub(crate) fn index_backlog(&mut self, budget: &mut usize) -> Result<()> {
        while *budget > 0 && self.is_indexing() {
            let queued = |store: &mut Self| store.backlog.trees.pop_first().map(|it| Indexing::new(store, it.0, it.1));
            let Some(mut indexing) = self.backlog.begun.take().or_else(|| queued(self)) else {
                self.search_for_long(budget)?;
                continue;
            };
            let mut is_unfinished = false;
            self.edit_stub(indexing.number, indexing.tree, |store, stub| {
                is_unfinished = stub.held.edition.is_none() && indexing.go_on(store, &mut stub.held, budget)?;
                Ok(())
            })?;
            self.backlog.begun = is_unfinished.then_some(indexing);
        }
        Ok(())
    }

    fn search_for_long(&mut self, budget: &mut usize) -> Result<()> {
        let Some((number, from)) = self.backlog.types.pop_first() else { return Ok(()) };
        let Some(state) = self.index.catalog.get(number) else { return Ok(()) };
        let read =
            |key: &[u8], value: &[u8]| self.index.crowded.decode(number, tree_of(key), value, state.content.start);
        let stubs = self.index.table(TableId::Stubs).scan(&number.to_be_bytes(), &from).map(read);
        let stubs = stubs.take(*budget).collect::<Result<Vec<_>>>()?;
        let long: Vec<_> = stubs.iter().filter(|stub| self.lacks_index(stub)).map(|stub| (number, stub.id)).collect();
        self.backlog.trees.extend(long);
        let next = stubs.last().map(|last| [&tree_key(number, last.id)[..], &[0]].concat());
        // Keys that damage has put out of order must not keep it going round.
        self.backlog.types.extend(next.filter(|next| *next > from).map(|next| (number, next)));
        *budget -= stubs.len().max(1);
        Ok(())
    }

    /// Indexes the histories of a store of an earlier format, and notes their tombstones.
    /// If that is cut short, the next opening goes on with it.
    pub(crate) fn finish_upgrade(&mut self) -> Result<()> {
        if self.index.folder.upgrade == Upgrade::Done {
            return Ok(());
        }
        self.distrust_places()?;
        self.backlog.types.extend(self.index.catalog.from(0).map(|(number, _)| (number, Vec::new())));
        while self.is_indexing() {
            self.index_backlog(&mut { UPGRADE_STEP })?;
            // A step that stayed in memory and did not fit would keep all later commits from the disk.
            self.commit_written()?;
            while let Some(job) = self.index.next_job(false) {
                job.run();
            }
        }
        self.commit_durably()?;
        self.index.folder.reach(Upgrade::Done)
    }

    /// After a loss that may have touched the table of places: gives up every edition in one commit.
    pub(crate) fn distrust_places(&mut self) -> Result<()> {
        if !self.index.doubts_places {
            return Ok(());
        }
        let mut long = Vec::new();
        for (number, state) in self.index.catalog.from(0) {
            for stub in self.scan(state.space, &state.ty, Default::default()) {
                long.extend(Some(stub?).filter(|stub| stub.held.edition.is_some()).map(|stub| (number, stub.id)));
            }
        }
        for &(number, tree) in &long {
            self.edit_stub(number, tree, |_, stub| {
                stub.held.edition = None;
                Ok(())
            })?;
        }
        self.commit()?;
        self.index.doubts_places = false;
        self.backlog.restart();
        self.backlog.trees.extend(long);
        Ok(())
    }

    /// Changes a tree's stub, if it has one.
    pub(crate) fn edit_stub(
        &mut self,
        number: u64,
        tree: TreeId,
        edit: impl FnOnce(&mut Self, &mut Stub) -> Result<()>,
    ) -> Result<()> {
        let Some(old) = self.index.stub(number, tree)? else { return Ok(()) };
        let mut new = old.clone();
        edit(self, &mut new)?;
        if new == old { Ok(()) } else { self.index.put_stub(number, tree, Some(&old), Some(new)) }
    }
}

#[test]
fn the_search_for_long_histories_ends_although_damage_has_put_keys_out_of_order() {
    use instep_model::{ChangeId, DeviceId, Heads, Root, SpaceId};

    let mut store =
        crate::device::Store::open(instep_disk::SimDisk::new(0).shared(), crate::Config::device(0)).unwrap();
    let root =
        Root { space: SpaceId([1; 32]), ty: "order".parse().unwrap(), author: DeviceId([2; 32]), nonce: [0; 16] };
    store.insert(&root, Heads::one(ChangeId([3; 32]))).unwrap();
    let number = store.index.catalog.number(root.space, &root.ty).unwrap();
    let stub = store.index.table(TableId::Stubs).get(&tree_key(number, root.id()), <[u8]>::to_vec).unwrap().unwrap();
    // It lies after every sound key, and names a tree that lies before it.
    let wrong = [&number.to_be_bytes()[..], &[0xff; 32], &root.id().0].concat();
    store.index.put(TableId::Stubs, &wrong, Some(&stub));
    store.backlog.types.extend([(number, Vec::new())]);
    store.index_backlog(&mut 100).unwrap();
    assert!(!store.is_indexing());
}
