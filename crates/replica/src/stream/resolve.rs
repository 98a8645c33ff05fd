//! Working out what the feed names briefly: a change's tree and parents, the device's own changes, and the trees of stubs.
//!
//! None of it is trusted. A signature confirms a change's tree and parents, and a checksum the trees of stubs. What cannot
//! be worked out is passed over, and the digest then shows that a comparison is needed.

use foldhash::HashMap;
use instep_model::{Change, ChangeId, Heads, Prefix, SpaceId, TreeId, TypeName};
use instep_store::{Stub, device::Store};
use instep_wire::{Hint, Item, TreeRef};
use smallvec::SmallVec;

use super::steps::Step;
use crate::{Result, core::Core, outbox::Local};

/// How many of a tree's latest changes are tried as parents, among those on their way and among those stored.
const LATEST: usize = 16;
/// More trees than the frames that are prepared ahead can have changes to.
const RECENT_TREES: usize = 4096;

/// A tree, and the ids of its latest changes.
type Latest = (TreeId, SmallVec<[ChangeId; 1]>);

/// The changes that have been read and may not be stored yet, by their trees' prefixes.
#[derive(Debug, Default)]
pub(super) struct RecentIds {
    /// The newer generation first.
    trees: [HashMap<Prefix, Latest>; 2],
}

impl RecentIds {
    pub fn note(&mut self, change: &Change) {
        if self.trees[0].len() >= RECENT_TREES {
            self.trees = [HashMap::default(), std::mem::take(&mut self.trees[0])];
        }
        let (_, ids) = self.trees[0].entry(change.tree().prefix()).or_insert((change.tree(), SmallVec::new()));
        if ids.len() == LATEST {
            ids.remove(0);
        }
        ids.push(change.id());
    }

    /// Hashes the change of an unresolved `step`, if these changes or the tree's `stub` say how.
    pub fn resolve(&self, step: &mut Step, stub: Option<&Stub>) {
        let Step::Unresolved(item) = step else { return };
        let recent = self.trees.iter().filter_map(|trees| trees.get(&item.tree.prefix()));
        let Some(tree) = stub.map(|stub| stub.id).or(recent.clone().next().map(|(tree, _)| *tree)) else { return };
        let stored =
            stub.into_iter().flat_map(|stub| stub.known.iter().take(LATEST).chain(stub.held.heads.iter().take(LATEST)));
        let candidates = recent.flat_map(|(_, ids)| ids.iter().rev()).chain(stored);
        if let Some(resolved) = with_parents(item, tree, candidates.copied()) {
            *step = resolved;
        }
    }
}

/// The step for a change to `tree`, if its hints all fit `candidates`.
fn with_parents(item: &Item, tree: TreeId, candidates: impl Iterator<Item = ChangeId> + Clone) -> Option<Step> {
    let parent = |hint: &Hint| candidates.clone().find(|id| Hint::of(id) == *hint);
    let parents: Heads = item.hints().iter().map(parent).collect::<Option<_>>()?;
    let (mut item, is_guess) = (item.body().map(|_| item.clone())?, !parents.is_empty());
    if is_guess {
        item.set_parents(parents);
    }
    let tree = if let TreeRef::Id(named) = item.tree { named } else { tree };
    Step::open(item, Some(tree), is_guess).ok()
}

/// The step for a change that could not be hashed ahead of its turn, checked. Its tree has this `stub` by now.
pub(super) fn late(core: &Core, local: &Local, ty: &TypeName, item: Item, stub: Option<Stub>) -> Result<Option<Step>> {
    if let Some(name) = item.own_change() {
        let record = local.own_record(core, ty, item.tree.prefix(), name)?;
        return Ok(record.map(|record| {
            let (tree, root) = (TreeRef::Id(record.change.tree()), record.root(local.id()).map(Box::new));
            Step::Ready { tree, root, change: Some(Box::new(record.change)), told: item.told, is_guess: false }
        }));
    }
    let step = stub.and_then(|stub| from_store(&core.store, (local.id(), ty), &stub, &item));
    Ok(step.filter(|step| step.change().is_none_or(Change::is_signed)))
}

/// The last attempt, when all before the change is stored. If its parents are heads no more, it has come before, or this
/// node has it in another order than the last one did.
fn from_store(store: &Store, (space, ty): (SpaceId, &TypeName), stub: &Stub, item: &Item) -> Option<Step> {
    let heads = stub.known.iter().chain(stub.held.heads.iter()).copied();
    with_parents(item, stub.id, heads.clone()).or_else(|| {
        let latest = store.history(space, ty, stub.id, &stub.held).take(LATEST).map_while(Result::ok);
        let latest: Vec<_> = latest.map(|stored| stored.change).collect();
        let signature = item.body()?.signature;
        let is_new = latest.iter().all(|change| change.signature != signature);
        with_parents(item, stub.id, heads.chain(latest.iter().map(Change::id))).filter(|_| is_new)
    })
}
