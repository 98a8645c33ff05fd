//! Reads of one space. A [`Reader`] has shared references only, so no read can change what another one sees.
//!
//! What reads remember for later ones is behind locks of its own, and only ever saves work or explains a page's `next`.

mod bookmarks;
mod changed;
mod replay;
mod settled;
mod snapshot;

use std::{io, ops::Bound};

use instep_model::{Body, ChangeId, Heads, Kind, Payload, TreeId, TypeName};
use instep_store::Tip;

pub(crate) use self::{bookmarks::Bookmarks, changed::Changes, replay::LongHistories};
use self::{bookmarks::HistoryMark, replay::Replay};
pub use self::{
    changed::{Changed, ChangedCursor, Passed},
    snapshot::Snapshot,
};
use crate::{
    ChangeInfo, Entry, Error, Filter, Page, PayloadReader, Refused, Result, Unsaved,
    core::Core,
    outbox::{Local, RefusedList, read_record},
    stage::Source,
};

/// The most entries that one call of `list` looks at beyond those it returns.
const LIST_SCAN: usize = 8192;
/// A page of history stops carrying payloads at this size.
const PAGE_INLINE_BYTES: usize = 4 << 20;
pub(crate) const NO_CONTENT: Error = Error::NotHeld("the object's content is not here");

/// One space, for reading. Its methods are described at those of the replica that call them.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub core: &'a Core,
    pub local: &'a Local,
    pub bookmarks: &'a Bookmarks,
    pub long_histories: &'a LongHistories,
}

/// Why an object does not have a change.
fn lacks_change(holds_all: bool) -> Error {
    if holds_all { Error::NotFound("change") } else { Error::NotHeld("the change is not here") }
}

/// The first `limit` of `items`, with the key of the last if there are more.
fn page<T, K>(items: impl Iterator<Item = T>, limit: usize, key: impl Fn(&T) -> K) -> Page<T, K> {
    let mut items = items.peekable();
    let taken: Vec<_> = items.by_ref().take(limit.max(1)).collect();
    Page { next: items.peek().and(taken.last()).map(key), items: taken }
}

impl Reader<'_> {
    pub fn entry(&self, object: TreeId) -> Result<Entry> {
        let local = self.local;
        let (ty, stub) = local.locate(self.core, object)?;
        Ok(local.entry(ty, object, stub))
    }

    pub fn entries(&self, ty: &TypeName, objects: &[TreeId]) -> Result<Vec<Option<Entry>>> {
        let Self { core, local, .. } = *self;
        local.check_index(core)?;
        let entry = |&id: &TreeId| {
            let located = local.locate_in(core, ty, id)?;
            let shown = located.filter(|(_, stub)| stub.is_some() || !local.may_have_lost_entry(core, id));
            Ok(shown.map(|(period, stub)| local.entry(period, id, stub)))
        };
        let entries: Vec<_> = objects.iter().map(entry).collect::<Result<_>>()?;
        // The keys of a damaged block read as absent, and only the store's doubt shows it.
        if core.store.entries_in_doubt() && entries.iter().any(Option::is_none) {
            Err(Error::Damaged)
        } else {
            Ok(entries)
        }
    }

    pub fn prepare_history(&self, object: TreeId) -> Result<u64> {
        let Self { core, local, .. } = *self;
        let (ty, stub) = local.locate_content(core, object)?;
        stub.map_or(Ok(0), |stub| Replay::prepare(*self, &ty, &stub))
    }

    pub fn changes_since(
        &self,
        object: TreeId,
        since: &Heads,
        after: Option<ChangeId>,
        limit: usize,
    ) -> Result<Page<ChangeInfo, ChangeId>> {
        let Self { core, local, .. } = *self;
        let (ty, stub) = local.locate_content(core, object)?;
        let Entry { held_heads: heads, .. } = local.entry(ty.clone(), object, stub.clone());
        let mut replay = Replay::new(*self, &ty, object, stub.as_ref(), &heads)?;
        if replay.len() == 0 {
            return Err(NO_CONTENT);
        }
        let (root, mark) = (object.as_change(), after.and_then(HistoryMark::from_id));
        let listed_heads = mark.map_or(Some(heads.clone()), |mark| self.bookmarks.heads_of(mark, object, &heads));
        let listed_heads = listed_heads.ok_or(Error::CursorExpired)?;
        if !replay.has_all(listed_heads.iter().copied())? {
            return Err(Error::CursorExpired);
        }
        // Leaving out the changes that have come since the first page leaves the others in the order that they had.
        let newer = Vec::from_iter(replay.uncovered(&heads, &listed_heads, 0)?.into_iter().flatten());
        let passed = match (mark, after.filter(|id| *id != root)) {
            (Some(mark), _) => {
                Some(newer.iter().fold(mark.passed, |at, newer| at.saturating_add(usize::from(*newer < at))))
            }
            (None, Some(id)) => replay.place(id)?.map(|place| place + 1),
            (None, None) => Some(0),
        };
        let passed = passed.filter(|passed| *passed <= replay.len());
        if !replay.has_all(since.iter().copied().filter(|id| *id != root))? {
            return Err(lacks_change(local.holds_all(&ty, object, stub)));
        }
        let rest = replay.uncovered(&heads, since, passed.ok_or(Error::NotFound("change"))?)?;
        let rest = rest.into_iter().flatten().filter(|place| newer.binary_search(place).is_err());
        // The root has no place.
        let places = (after.is_none() && since.is_empty()).then_some(None).into_iter().chain(rest.map(Some));
        let Page { items: places, next } = page(places, limit, |place| place.map_or(0, |place| place + 1));
        let next = next.map(|end| end - newer.partition_point(|place| *place < end));
        let next = next.map(|passed| self.bookmarks.mark_history(object, listed_heads, passed));
        let (mut items, mut inline_bytes) = (Vec::with_capacity(places.len()), 0);
        for place in places {
            let change = replay.change(place.unwrap_or(0))?;
            let id = if place.is_some() { change.id() } else { root };
            let (author, saved) = (change.author, !local.outbox().is_unsaved(&change.id()));
            let (parents, kind, payload_hash, operation, mark, inline) = Default::default();
            let mut step = ChangeInfo {
                id,
                parents,
                author,
                time_ms: 0,
                kind,
                size: 0,
                payload_hash,
                operation,
                saved,
                mark,
                inline,
            };
            if id != root {
                step.operation = change.operation().map(|operation| operation.id);
                let Body { parents, time_ms, kind, mark, payload, .. } = change.into_body();
                step.mark = mark;
                step.parents = parents;
                step.time_ms = time_ms;
                step.kind = Some(kind);
                step.size = payload.len();
                step.payload_hash = Some(payload.hash());
                if let Payload::Inline(bytes) = payload
                    && inline_bytes < PAGE_INLINE_BYTES
                {
                    inline_bytes += bytes.len();
                    step.inline = Some(bytes);
                }
            }
            items.push(step);
        }
        Ok(Page { items, next })
    }

    pub fn payload(&self, object: TreeId, change: ChangeId) -> Result<PayloadReader> {
        let Self { core, local, .. } = *self;
        // The device's own writes stay until the signed purge is here, which can be later than its head.
        let located = match local.locate_content(core, object) {
            Err(error @ Error::Erased(_)) => return Err(error),
            located => located,
        };
        let record = match (local.outbox().find(&change), local.refused().changes.get(&change)) {
            (Some((seq, queued)), _) if queued.tree == object => Some(read_record(&core.store, local.id(), seq)?),
            (_, Some(refused)) if refused.tree == object => Some(RefusedList::read(&core.store, local.id(), change)?),
            _ => None,
        };
        if let Some(record) = record {
            return local.open_payload(core, &record.ty, &record.change);
        }
        let (ty, stub) = located?;
        let entry = local.entry(ty.clone(), object, stub.clone());
        if change == object.as_change() && !entry.held_heads.is_empty() {
            return Ok(PayloadReader { kind: Kind::Opaque, size: 0, source: Source::Inline(io::Cursor::default()) });
        }
        let tip = stub.as_ref().map(|stub| stub.held.clone()).unwrap_or_default();
        if let Some(held) = core.store.find_change((local.id(), &ty, object), &tip, change)? {
            return local.open_payload(core, &ty, &held);
        }
        Err(lacks_change(local.holds_all(&ty, object, stub)))
    }

    pub fn list(&self, filter: &Filter, after: Option<TreeId>, limit: usize) -> Result<Page<Entry, TreeId>> {
        self.list_as(filter, after, limit, |entry, _, _| Ok(entry))
    }

    pub fn list_with_deleted(
        &self,
        filter: &Filter,
        after: Option<TreeId>,
        limit: usize,
    ) -> Result<Page<(Entry, bool), TreeId>> {
        self.list_as(filter, after, limit, |entry, ty, held| {
            let is_deleted = entry.is_erased() || self.is_deleted(ty, entry.id, held)?;
            Ok((entry, is_deleted))
        })
    }

    /// Whether the `held` history, or the outbox over it, has a tombstone.
    fn is_deleted(&self, ty: &TypeName, tree: TreeId, held: &Tip) -> Result<bool> {
        Ok(self.core.store.is_deleted(self.local.id(), ty, tree, held)? || self.local.outbox().shows_tombstone(tree))
    }

    /// Lists the `item` of each entry, which is also given the type that it is stored under and its stored history.
    fn list_as<T>(
        &self,
        filter: &Filter,
        after: Option<TreeId>,
        limit: usize,
        item: impl Fn(Entry, &TypeName, &Tip) -> Result<T>,
    ) -> Result<Page<T, TreeId>> {
        let Self { core, local, .. } = *self;
        local.check_index(core)?;
        let first_type = match (&filter.ty, after) {
            (None, Some(after)) => Some(self.type_of_listed(after)?.plain()),
            (ty, _) => ty.clone(),
        };
        // A scan passes over a damaged block, and only the store's doubt shows it.
        let checked = |page| if core.store.entries_in_doubt() { Err(Error::Damaged) } else { Ok(page) };
        let (mut items, mut passed, mut last) = (Vec::new(), 0, None);
        for (ty, counts) in local.counts_by_type(core) {
            let has_any = filter.state.is_none_or(|state| counts.of(state) > 0);
            if !has_any || first_type.as_ref().is_some_and(|first| ty < *first || filter.ty.is_some() && ty != *first) {
                continue;
            }
            for (period, tree) in local.scan_periods(core, &ty, after.filter(|_| first_type.as_ref() == Some(&ty))) {
                let (id, stub) = tree?;
                let held = stub.as_ref().map(|stub| stub.held.clone()).unwrap_or_default();
                let is_ruled_out = filter.may_conflict && held.is_straight && !local.outbox().trees.contains_key(&id);
                let entry = local.entry(period.clone(), id, stub);
                let is_listed = !is_ruled_out && filter.state.is_none_or(|state| state == entry.state);
                if passed >= LIST_SCAN || is_listed && items.len() >= limit.max(1) {
                    let next = last.map(|(id, ty)| (self.bookmarks.mark_list(id, ty), id).1);
                    return checked(Page { items, next });
                }
                last = Some((entry.id, entry.ty.clone()));
                if is_listed { items.push(item(entry, period, &held)?) } else { passed += 1 }
            }
        }
        checked(Page { items, next: None })
    }

    pub fn unsaved(&self, after: Option<u64>, limit: usize) -> Result<Page<Unsaved, u64>> {
        self.local.check_loaded()?;
        let outbox = self.local.outbox();
        let seqs = outbox.unsaved.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let Page { items, next } = page(seqs, limit, |seq| **seq);
        let queued = items.into_iter().map(|seq| &outbox.changes[seq]);
        let items = queued.map(|it| Unsaved { id: it.id, object: it.tree, ty: outbox.trees[&it.tree].ty.plain() });
        Ok(Page { items: items.collect(), next })
    }

    pub fn refused_objects(&self, lowest: TreeId, limit: usize) -> Result<Vec<TreeId>> {
        let local = self.local;
        local.check_loaded()?;
        let trees = || local.refused().changes.values().map(|refused| refused.tree);
        let after = |last: &TreeId| trees().filter(|tree| tree > last).min();
        Ok(std::iter::successors(trees().filter(|tree| *tree >= lowest).min(), after).take(limit).collect())
    }

    pub fn refused(&self, after: Option<ChangeId>, limit: usize) -> Result<Page<Refused, ChangeId>> {
        self.local.check_loaded()?;
        let refused = self.local.refused_after(self.core, after)?.take(limit.max(1).saturating_add(1));
        Ok(page(refused.collect::<Result<Vec<_>>>()?.into_iter(), limit, |refused| refused.id))
    }

    /// The type of a tree that has been listed, although its creation may have been refused or lost since.
    fn type_of_listed(&self, tree: TreeId) -> Result<TypeName> {
        let Self { core, local, .. } = *self;
        let located = self.bookmarks.type_of(tree).map_or_else(|| local.locate(core, tree).map(|(ty, _)| ty), Ok);
        located.or_else(|error| match local.refused().changes.iter().find(|(_, refused)| refused.tree == tree) {
            Some((change, _)) => Ok(RefusedList::read(&core.store, local.id(), *change)?.ty),
            None => Err(error),
        })
    }
}
