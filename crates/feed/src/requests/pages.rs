//! Pages: the histories of a range of trees, which a crowd shares.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use instep_model::{Change, Payload, Prefix, Root, SpaceId, TypeName};
use instep_store::{DurableLog, Result, RootRange, Store, Stub, StubRange};
use instep_wire::{BatchWriter, Effort, Fetch, Now, RequestId, ToDevice};

use crate::stats::Totals;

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

pub(super) fn put_changes<'a>(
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
