//! Pages: the histories of a range of trees, which a crowd shares.
//!
//! A history's records lie all over the log, and most are packed, which makes each slow to read. So a page that has gone stale
//! is kept, and the next one takes from the log only what is newer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use instep_model::{Change, Payload, Prefix, Root, SpaceId, TreeId, TypeName};
use instep_store::{DurableLog, Offset, Result, RootRange, Store, Stub, StubRange};
use instep_wire::{BatchReader, BatchWriter, Effort, Fetch, Now, RequestId, ToDevice, TreeRef};

use crate::stats::Totals;

/// How long a page is used again. Trees that have moved since cost each device a pull.
const PAGE_LIFE: Duration = Duration::from_secs(30);
/// How long it is kept to build the next from.
const STALE_LIFE: Duration = Duration::from_secs(600);
/// A page leaves out trees with more changes than this.
const PAGE_HISTORY: usize = 64;
/// What a cached page costs besides its batch.
const PAGE_OVERHEAD_BYTES: usize = 256;

pub(crate) type PageKey = (SpaceId, TypeName, Prefix, Prefix);

#[derive(Debug, Clone, Default)]
pub(crate) struct Page {
    batch: Bytes,
    rest: Option<Prefix>,
    trees: u64,
    /// How many trees it stands for, with those that it leaves out.
    stubs: usize,
    /// Where the type's last change ended when it was built.
    as_of: Offset,
}

impl Page {
    fn answer(&self, request: RequestId, totals: &mut Totals) -> ToDevice {
        totals.pages += 1;
        totals.trees_served += self.trees;
        ToDevice::Page { request, batch: self.batch.clone(), rest: self.rest }
    }
}

#[derive(Debug)]
struct Cached {
    page: Page,
    built_at: Now,
}

#[derive(Debug, Default)]
pub(crate) struct Pages {
    cached: BTreeMap<PageKey, Cached>,
    /// The keys in order of building.
    ages: BTreeSet<(Now, PageKey)>,
    /// The time of the last [`Pages::tidy`].
    now: Now,
    pub memory_bytes: usize,
}

impl Pages {
    /// Drops pages that are too old, and the oldest others until all fit.
    pub fn tidy(&mut self, budget_bytes: usize, now: Now) {
        self.now = now;
        while let Some((built_at, key)) = self.ages.first()
            && (self.memory_bytes > budget_bytes || now >= *built_at + STALE_LIFE)
        {
            self.remove(&key.clone());
        }
    }

    /// Takes a page out, however old it is.
    pub fn remove(&mut self, key: &PageKey) -> Option<Page> {
        let Cached { page, built_at } = self.cached.remove(key)?;
        self.ages.remove(&(built_at, key.clone()));
        self.memory_bytes -= page.batch.len() + PAGE_OVERHEAD_BYTES;
        Some(page)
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
        let cached = self.cached.get(&(space, ty.clone(), first, last))?;
        (self.now < cached.built_at + PAGE_LIFE).then(|| cached.page.answer(request, totals))
    }

    /// On a relay, keeps the owner's `answer` if it is a page. Its trees count as served on the owner.
    pub fn keep(&mut self, space: SpaceId, ty: TypeName, what: &Fetch, answer: &ToDevice, now: Now) {
        if let (Fetch::Page { first, last }, ToDevice::Page { batch, rest, .. }) = (what, answer) {
            let page = Page { batch: batch.clone(), rest: *rest, ..Page::default() };
            self.insert((space, ty, *first, *last), page, now);
        }
    }

    /// Drops the pages of a space whose index was replaced.
    pub fn forget(&mut self, is_chosen: impl Fn(&SpaceId) -> bool) {
        for key in Vec::from_iter(self.cached.keys().filter(|key| is_chosen(&key.0)).cloned()) {
            self.remove(&key);
        }
    }

    pub fn insert(&mut self, key: PageKey, page: Page, now: Now) {
        self.remove(&key);
        self.memory_bytes += page.batch.len() + PAGE_OVERHEAD_BYTES;
        self.ages.insert((now, key.clone()));
        self.cached.insert(key, Cached { page, built_at: now });
    }
}

/// All that it takes to build a page on another thread, as it was at one moment.
#[derive(Debug)]
pub(crate) struct PageSource {
    key: PageKey,
    stubs: StubRange,
    roots: RootRange,
    log: DurableLog,
    as_of: Offset,
    /// The last page that this node built for the key.
    stale: Option<Page>,
}

/// Whole histories, each from its first change to its last.
type Histories = BTreeMap<TreeId, Vec<Change>>;

impl PageSource {
    /// Reads nothing from the disk.
    pub fn new(store: &Store, key: PageKey, stale: Option<Page>) -> Self {
        let (space, ty, range) = (key.0, &key.1, (key.2, key.3));
        let (stubs, roots) = (store.stub_range(space, ty, range), store.root_range(space, ty, range));
        let as_of = store.summary(space, ty).changed;
        Self { key, stubs, roots, log: store.durable_log(), as_of, stale }
    }

    /// What it leaves out is pulled, and a pull finds any damage.
    pub fn build(&self, max_bytes: usize) -> Result<Page> {
        if let Some(stale) = &self.stale
            && self.is_unchanged(stale)?
        {
            return Ok(stale.clone());
        }
        let (mut batch, mut roots, first) = (BatchWriter::default(), self.roots.seeker(), self.key.2);
        let (mut page, mut work_bytes) = (Page { as_of: self.as_of, ..Page::default() }, 0);
        let mut stale_histories = self.stale_histories().unwrap_or_default();
        for stub in self.stubs.scan(first) {
            let stub = stub?;
            if batch.len() + work_bytes >= max_bytes && stub.id.prefix() > first {
                page.rest = Some(stub.id.prefix());
                break;
            }
            page.stubs += 1;
            match roots.root(stub.id).ok().zip(self.short_history(&stub, stale_histories.remove(&stub.id), max_bytes)) {
                Some((root, changes)) => {
                    put_changes(&mut batch, Some(&root), false, changes.iter().rev());
                    page.trees += 1;
                }
                // Reading a tree and leaving it out is work too.
                None => work_bytes += max_bytes / 16,
            }
        }
        Ok(Page { batch: batch.finish_with(Effort::Thorough), ..page })
    }

    fn is_unchanged(&self, stale: &Page) -> Result<bool> {
        let mut stubs = 0;
        for stub in self.stubs.scan(self.key.2) {
            let stub = stub?;
            if stale.rest.is_some_and(|rest| stub.id.prefix() >= rest) {
                break;
            } else if stub.changed > stale.as_of {
                return Ok(false);
            }
            stubs += 1;
        }
        Ok(stubs == stale.stubs)
    }

    fn stale_histories(&self) -> Option<Histories> {
        let mut histories = Histories::new();
        for item in BatchReader::new(&self.stale.as_ref()?.batch, self.key.0, &self.key.1).ok()? {
            let item = item.ok()?;
            let TreeRef::Id(tree) = item.tree else { return None };
            histories.entry(tree).or_default().push(item.open(tree).ok()?.0?);
        }
        Some(histories)
    }

    /// A tree's changes from last to first, unless they are too many for a page, or damaged. Its `stale` history stands in for
    /// the log as far as that goes.
    fn short_history(&self, stub: &Stub, mut stale: Option<Vec<Change>>, max_bytes: usize) -> Option<Vec<Change>> {
        if stub.held.length > PAGE_HISTORY as u64 {
            return None;
        }
        let stale_as_of = self.stale.as_ref().map_or(0, |page| page.as_of);
        let inline_bytes = |change: &Change| if let Payload::Inline(bytes) = &change.payload { bytes.len() } else { 0 };
        let (mut changes, mut bytes, mut next) = (Vec::new(), 0, stub.held.last);
        while let Some(start) = next.take() {
            let had = changes.len();
            if let Some(stale) = stale.take_if(|_| start < stale_as_of) {
                changes.extend(stale.into_iter().rev());
            } else {
                let (logged, change) = self.log.change_at(start).ok().filter(|(logged, _)| logged.tree == stub.id)?;
                changes.push(change);
                next = logged.previous;
            }
            bytes += changes[had..].iter().map(inline_bytes).sum::<usize>();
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

#[cfg(test)]
mod tests;
