//! Content on request: pages, which a crowd shares, and pulls.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use instep_compare::StoredType;
use instep_model::{Change, Payload, Prefix, Root, Since, SpaceId, TreeId, TypeName};
use instep_store::{DurableLog, Found, Result, RootRange, Store, Stretch, Stub, StubRange};
use instep_wire::{BatchWriter, Effort, Fetch, Now, RequestId, ToDevice};

use crate::Totals;

/// How long a page is used again. Trees that have moved since cost each device a pull.
const PAGE_LIFE: Duration = Duration::from_secs(30);
/// A page leaves out trees with more changes than this.
const PAGE_HISTORY: usize = 64;
/// What a cached page costs besides its batch.
const PAGE_OVERHEAD_BYTES: usize = 256;

pub(crate) type PageKey = (SpaceId, TypeName, Prefix, Prefix);

#[derive(Debug, Clone)]
pub(crate) struct Page {
    batch: Bytes,
    rest: Option<Prefix>,
    trees: u64,
}

impl Page {
    fn answer(&self, request: RequestId, totals: &mut Totals) -> ToDevice {
        totals.pages += 1;
        totals.trees_served += self.trees;
        ToDevice::Page { request, batch: self.batch.clone(), rest: self.rest }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Pages {
    cached: BTreeMap<PageKey, Page>,
    /// The keys in order of building.
    ages: VecDeque<(Now, PageKey)>,
    pub memory_bytes: usize,
}

impl Pages {
    /// Drops pages that are too old, and the oldest others until all fit.
    pub fn tidy(&mut self, budget_bytes: usize, now: Now) {
        while self.ages.front().is_some_and(|(built, _)| self.memory_bytes > budget_bytes || now >= *built + PAGE_LIFE)
        {
            let page = self.ages.pop_front().and_then(|(_, key)| self.cached.remove(&key));
            self.memory_bytes -= page.map_or(0, |page| page.batch.len() + PAGE_OVERHEAD_BYTES);
        }
    }

    /// Answers `request` if it is for a page that is at hand.
    pub fn cached(
        &self,
        space: SpaceId,
        ty: &TypeName,
        what: &Fetch,
        request: RequestId,
        totals: &mut Totals,
    ) -> Option<ToDevice> {
        let Fetch::Page { first, last } = *what else { return None };
        Some(self.cached.get(&(space, ty.clone(), first, last))?.answer(request, totals))
    }

    /// On a relay, keeps the owner's `answer` if it is a page. Its trees count as served on the owner.
    pub fn keep(&mut self, space: SpaceId, ty: TypeName, what: &Fetch, answer: &ToDevice, now: Now) {
        if let (Fetch::Page { first, last }, ToDevice::Page { batch, rest, .. }) = (what, answer) {
            self.insert((space, ty, *first, *last), Page { batch: batch.clone(), rest: *rest, trees: 0 }, now);
        }
    }

    /// Drops the pages of a space whose index was replaced.
    pub fn forget(&mut self, is_chosen: impl Fn(&SpaceId) -> bool) {
        self.ages.retain(|(_, key)| !is_chosen(&key.0));
        self.cached.retain(|key, _| !is_chosen(&key.0));
        self.memory_bytes = self.cached.values().map(|page| page.batch.len() + PAGE_OVERHEAD_BYTES).sum();
    }

    pub fn insert(&mut self, key: PageKey, page: Page, now: Now) {
        if !self.cached.contains_key(&key) {
            self.memory_bytes += page.batch.len() + PAGE_OVERHEAD_BYTES;
            self.ages.push_back((now, key.clone()));
            self.cached.insert(key, page);
        }
    }
}

/// All that it takes to build a page on another thread, as it was at one moment.
#[derive(Debug)]
pub(crate) struct PageSource {
    key: PageKey,
    stubs: StubRange,
    roots: RootRange,
    log: DurableLog,
}

impl PageSource {
    /// Reads nothing from the disk.
    pub fn new(store: &Store, key: PageKey) -> Self {
        let (space, ty, range) = (key.0, &key.1, (key.2, key.3));
        let (stubs, roots) = (store.stub_range(space, ty, range), store.root_range(space, ty, range));
        Self { key, stubs, roots, log: store.durable_log() }
    }

    /// What it leaves out is pulled, and a pull finds any damage.
    pub fn build(&self, max_bytes: usize) -> Result<Page> {
        let (mut batch, mut roots, first) = (BatchWriter::default(), self.roots.seeker(), self.key.2);
        let (mut trees, mut rest, mut work_bytes) = (0, None, 0);
        for stub in self.stubs.scan(first) {
            let stub = stub?;
            if batch.len() + work_bytes >= max_bytes && stub.id.prefix() > first {
                rest = Some(stub.id.prefix());
                break;
            }
            match roots.root(stub.id).ok().zip(self.short_history(&stub, max_bytes)) {
                Some((root, changes)) => {
                    put_changes(&mut batch, Some(&root), false, changes.iter().rev());
                    trees += 1;
                }
                // Reading a tree and leaving it out is work too.
                None => work_bytes += max_bytes / 16,
            }
        }
        Ok(Page { batch: batch.finish_with(Effort::Thorough), rest, trees })
    }

    /// A tree's changes from last to first, unless they are too many for a page, or damaged.
    fn short_history(&self, stub: &Stub, max_bytes: usize) -> Option<Vec<Change>> {
        if stub.held.length > PAGE_HISTORY as u64 {
            return None;
        }
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for stored in self.log.history(self.key.0, &self.key.1, stub.id, &stub.held) {
            let change = stored.ok()?.change;
            bytes += if let Payload::Inline(payload) = &change.payload { payload.len() } else { 0 };
            changes.push(change);
            if changes.len() > PAGE_HISTORY || bytes > max_bytes {
                return None;
            }
        }
        Some(changes)
    }
}

/// All that it takes to answer a pull of a part of one long history on another thread.
#[derive(Debug)]
pub(crate) struct PartSource {
    stretch: Stretch,
    root: Option<Root>,
    ambiguous: bool,
}

impl PartSource {
    /// `None` if the pull is for something else, or has to be answered from the store itself.
    pub fn new(index: StoredType<'_>, trees: &[(TreeId, Since)]) -> Option<Self> {
        let (StoredType { store, space, ty }, [(tree, Since::Changes(ordinals))]) = (index, trees) else { return None };
        let (stub, ambiguous) = find(index, *tree).ok()?;
        let stretch = store.stretch((space, ty, *tree), &stub?.held, ordinals).ok()??;
        Some(Self { stretch, root: store.root(space, ty, *tree).ok()?, ambiguous })
    }

    pub fn read(self, request: RequestId, max_bytes: usize) -> Result<ToDevice> {
        let (mut batch, part) = (BatchWriter::default(), self.stretch.read(max_bytes)?);
        put_changes(&mut batch, self.root.as_ref(), self.ambiguous, part.changes.iter().map(|stored| &stored.change));
        let (batch, answered) = (batch.finish(), u32::from(!part.is_cut));
        Ok(ToDevice::Pulled { request, batch, answered, diverged: Vec::new(), rest: part.rest })
    }
}

fn put_changes<'a>(
    batch: &mut BatchWriter,
    root: Option<&Root>,
    ambiguous: bool,
    changes: impl Iterator<Item = &'a Change>,
) {
    for change in changes {
        match (change.is_first(), root) {
            (true, Some(root)) => batch.first_change(&root.nonce, change),
            (true, None) => return,
            (false, _) => batch.change(change, ambiguous),
        }
    }
}

/// A tree's stub, and whether another tree has the same prefix.
pub(crate) fn find(StoredType { store, space, ty }: StoredType<'_>, tree: TreeId) -> Result<(Option<Stub>, bool)> {
    Ok(match store.find_prefix(space, ty, tree.prefix())? {
        Found::None => (None, false),
        Found::One(stub) if stub.id == tree => (Some(stub), false),
        _ => (store.stub(space, ty, tree)?, true),
    })
}

/// Answers `request` for what `trees` lack, up to about `max_bytes`.
pub(crate) fn pull(
    index: StoredType<'_>,
    request: RequestId,
    trees: &[(TreeId, Since)],
    max_bytes: usize,
    totals: &mut Totals,
) -> Result<ToDevice> {
    let StoredType { store, space, ty } = index;
    let mut batch = BatchWriter::default();
    let (mut answered, mut diverged, mut rest) = (0, Vec::new(), None);
    for (tree, since) in trees {
        if batch.len() >= max_bytes {
            break;
        }
        let (stub, ambiguous) = find(index, *tree)?;
        match stub.map(|stub| store.changes_since((space, ty, *tree), &stub.held, since, max_bytes - batch.len())) {
            None => diverged.extend((*since != Since::Heads(Default::default())).then_some(*tree)),
            // The store has noted the damage, and the tree stays pending on the device until it is mended.
            Some(Err(error)) => tracing::warn!(%error, %tree, "cannot read a tree's history"),
            Some(Ok(lacking)) if !lacking.unknown.is_empty() => diverged.push(*tree),
            Some(Ok(lacking)) => {
                let changes = lacking.changes.iter().map(|stored| &stored.change);
                let root = if changes.clone().any(Change::is_first) { store.root(space, ty, *tree)? } else { None };
                put_changes(&mut batch, root.as_ref(), ambiguous, changes);
                if lacking.is_cut {
                    rest = lacking.rest;
                    break;
                }
            }
        }
        answered += 1;
    }
    totals.trees_served += u64::from(answered);
    Ok(ToDevice::Pulled { request, batch: batch.finish(), answered, diverged, rest })
}
