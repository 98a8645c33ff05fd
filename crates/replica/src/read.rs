//! Reads: the index and the held content, with the outbox laid over both.

mod bookmarks;
mod likely;

use std::{io, ops::Bound, sync::PoisonError};

pub(crate) use bookmarks::Bookmarks;
use bookmarks::HistoryMark;
use instep_model::{
    Body, Change, ChangeId, DeviceId, Digest, Heads, Kind, Members, Payload, Prefix, SpaceId, TreeId, TypeName,
};
use instep_store::Stub;
use instep_wire::{Now, PayloadKey};
pub(crate) use likely::LikelyTypes;

use crate::{
    ChangeInfo, Entry, Error, Filter, Object, Page, PayloadReader, Refused, Replica, Result, Status, Unsaved,
    content::Source,
    core::Core,
    outbox::{RefusedList, read_record},
    replay::Replay,
    space::Space,
    value::{self, Lend, Merged},
};

/// The most entries that one call of `list` looks at beyond those it returns.
const LIST_SCAN: usize = 8192;
/// A page of history stops carrying payloads at this size.
const PAGE_INLINE_BYTES: usize = 4 << 20;
/// The most missing payloads that reads note before healing takes them.
const LOST_PAYLOADS: usize = 1024;
const NO_CONTENT: Error = Error::NotHeld("the object's content is not here");

impl Space {
    /// A tree's type, and its stub unless it is only in the outbox.
    pub fn locate(&self, core: &Core, tree: TreeId) -> Result<(TypeName, Option<Stub>)> {
        self.check_loaded()?;
        if let Some(edited) = self.outbox.trees.get(&tree) {
            let stub = core.store.stub(self.id, &edited.ty, tree)?;
            stub.iter().try_for_each(|_| self.check_index(core))?;
            return Ok((edited.ty.clone(), stub));
        }
        self.check_index(core)?;
        let mut likely = self.likely_types.lock();
        let others = || core.store.types(self.id).map(|(ty, _)| ty).filter(|ty| !likely.iter().any(|it| it == *ty));
        let is_selected = |ty: &&TypeName| self.joined.selection.contains(ty) && !ty.is_members();
        let mut found = None;
        for ty in likely.iter().chain(others().filter(is_selected)).chain(others().filter(|ty| !is_selected(ty))) {
            // Only the root says that the tree has this type.
            if let Some(stub) = core.store.stub(self.id, ty, tree)?
                && core.store.root(self.id, ty, tree)?.is_some()
            {
                found = Some((ty.clone(), stub));
                break;
            }
        }
        if let Some((ty, stub)) = found {
            likely.note_found(&ty);
            return Ok((ty, Some(stub)));
        }
        Err(match self.is_index_complete(core) {
            true => Error::NotFound("object"),
            false => Error::NotHeld("the object is not here, and the index is not complete yet"),
        })
    }

    /// The type of a tree that has been listed, although its creation may have been refused or lost since.
    fn type_of_listed(&self, core: &Core, tree: TreeId) -> Result<TypeName> {
        let located = self.bookmarks.type_of(tree).map_or_else(|| self.locate(core, tree).map(|(ty, _)| ty), Ok);
        located.or_else(|error| match self.refused.changes.iter().find(|(_, refused)| refused.tree == tree) {
            Some((change, _)) => Ok(RefusedList::read(&core.store, self.id, *change)?.ty),
            None => Err(error),
        })
    }

    /// Whether a tree that the index lacks does not exist.
    pub fn is_index_complete(&self, core: &Core) -> bool {
        self.joined.index_complete && !core.store.entries_in_doubt() && self.check_index(core).is_ok()
    }

    pub fn entry(&self, ty: TypeName, id: TreeId, stub: Option<Stub>) -> Entry {
        let (heads, held_heads) = match self.outbox.trees.get(&id) {
            Some(edited) => (edited.overlay.heads.clone(), edited.overlay.held.clone()),
            None => stub.map(|stub| (stub.known, stub.held.heads)).unwrap_or_default(),
        };
        let state = self.state_of(&ty, id, &heads, &held_heads);
        Entry { id, ty, state, heads, held_heads, pinned: self.pins.has(id) }
    }

    pub fn open_payload(&self, core: &Core, ty: &TypeName, change: &Change) -> Result<PayloadReader> {
        let source = match &change.payload {
            Payload::Inline(bytes) => Source::Inline(io::Cursor::new(bytes.clone())),
            &Payload::Large { len, hash } => {
                let key = PayloadKey { space: self.id, ty: ty.clone(), tree: change.tree(), hash, len };
                Source::Large(core.files.reader(&key).map_err(|error| payload_error(core, key, error))?)
            }
        };
        Ok(PayloadReader { kind: change.kind, size: change.payload.len(), source })
    }

    /// The entries of one type after `after`, in order.
    pub fn entries<'a>(
        &'a self,
        core: &'a Core,
        ty: &'a TypeName,
        after: Option<TreeId>,
    ) -> impl Iterator<Item = Result<Entry>> + 'a {
        let stubs = core.store.scan(self.id, ty, after.map_or(Prefix::MIN, |after| after.prefix()));
        let mut stubs = stubs.skip_while(move |stub| stub.as_ref().is_ok_and(|stub| Some(stub.id) <= after)).peekable();
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let queued = self.outbox.types.get(ty).into_iter().flat_map(move |overlay| overlay.trees.range(range));
        let mut queued = queued.copied().peekable();
        std::iter::from_fn(move || {
            let next_queued = queued.peek().copied();
            let is_next = |stub: &Result<Stub, _>| !matches!((stub, next_queued), (Ok(stub), Some(id)) if id < stub.id);
            Some(match stubs.next_if(is_next) {
                Some(Ok(stub)) => {
                    queued.next_if_eq(&stub.id);
                    Ok(self.entry(ty.clone(), stub.id, Some(stub)))
                }
                Some(Err(error)) => Err(error.into()),
                None => Ok(self.entry(ty.clone(), queued.next()?, None)),
            })
        })
    }
}

/// Why an object does not have a change.
fn lacks_change(holds_all: bool) -> Error {
    if holds_all { Error::NotFound("change") } else { Error::NotHeld("the change is not here") }
}

fn payload_error(core: &Core, key: PayloadKey, error: io::Error) -> Error {
    if !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData) {
        return error.into();
    }
    let mut lost = core.lost_payloads.lock().unwrap_or_else(PoisonError::into_inner);
    if lost.len() < LOST_PAYLOADS {
        lost.insert(key);
    }
    Error::Damaged
}

/// The first `limit` of `items`, with the key of the last if there are more.
fn page<T, K>(items: impl Iterator<Item = T>, limit: usize, key: impl Fn(&T) -> K) -> Page<T, K> {
    let mut items = items.peekable();
    let taken: Vec<_> = items.by_ref().take(limit.max(1)).collect();
    Page { next: items.peek().and(taken.last()).map(key), items: taken }
}

impl Replica {
    /// The device's id.
    pub fn id(&self) -> DeviceId {
        self.core.config.key.id()
    }

    /// The joined spaces, in order.
    pub fn spaces(&self) -> Vec<SpaceId> {
        self.spaces.keys().copied().collect()
    }

    /// A space's state.
    pub fn status(&self, space: SpaceId, now: Now) -> Result<Status> {
        self.space(space)?.status(&self.core, now)
    }

    /// [`Status::digest`] alone.
    pub fn digest(&self, space: SpaceId) -> Result<Digest> {
        let space = self.space(space)?;
        space.check_loaded().and_then(|()| space.digest(&self.core))
    }

    /// A space's members, as far as the device knows them.
    pub fn members(&self, space: SpaceId) -> Result<&Members> {
        Ok(&self.space(space)?.members)
    }

    /// An object's heads and state. Reads no content.
    pub fn entry(&self, space: SpaceId, object: TreeId) -> Result<Entry> {
        let space = self.space(space)?;
        let (ty, stub) = space.locate(&self.core, object)?;
        Ok(space.entry(ty, object, stub))
    }

    /// The entries of some objects of one type, as [`Replica::list`] has them: `None` for one that it lacks.
    pub fn entries(&self, space: SpaceId, ty: &TypeName, objects: &[TreeId]) -> Result<Vec<Option<Entry>>> {
        let (core, space) = (&self.core, self.space(space)?);
        space.check_index(core)?;
        let entry = |&id: &TreeId| {
            let stub = core.store.stub(space.id, ty, id)?;
            let is_queued = || space.outbox.trees.get(&id).is_some_and(|edited| edited.ty == *ty);
            Ok((stub.is_some() || is_queued()).then(|| space.entry(ty.clone(), id, stub)))
        };
        let entries: Vec<_> = objects.iter().map(entry).collect::<Result<_>>()?;
        // The keys of a damaged block read as absent, and only the store's doubt shows it.
        if core.store.entries_in_doubt() && entries.iter().any(Option::is_none) {
            Err(Error::Damaged)
        } else {
            Ok(entries)
        }
    }

    /// An object with its value.
    pub fn object(&self, space: SpaceId, object: TreeId) -> Result<Object> {
        Self::object_on_loan(&|read| read(self), space, object)
    }

    /// [`Replica::object`], for a replica that others use meanwhile. `lend` runs its argument on it, which is always
    /// brief; the merging is done in between. If `lend` does not, this fails.
    pub fn object_on_loan(lend: Lend<'_>, space: SpaceId, object: TreeId) -> Result<Object> {
        let (entry, (Merged { value, deleted, .. }, conflicts)) = value::read_with_conflicts(lend, space, object)?;
        Ok(Object { entry, deleted, value, conflicts, unchecked: false })
    }

    /// Does a bounded part of the work that [`Replica::history`] would for a long one, and says how much is left.
    pub fn prepare_history(&self, space: SpaceId, object: TreeId) -> Result<u64> {
        let (core, space) = (&self.core, self.space(space)?);
        let (ty, stub) = space.locate(core, object)?;
        stub.map_or(Ok(0), |stub| Replay::prepare(space, core, &ty, &stub))
    }

    /// An object's last opaque change in replay order, if it has one and is not deleted. See [`Replica::object_on_loan`].
    pub fn last_opaque(lend: Lend<'_>, space: SpaceId, object: TreeId) -> Result<Option<ChangeId>> {
        let (entry, merged) = value::read(lend, space, object)?;
        if entry.held_heads.is_empty() { Err(NO_CONTENT) } else { Ok(merged.opaque.filter(|_| !merged.deleted)) }
    }

    /// Up to `limit` steps of an object's held history in replay order, root first. `after` is the `next` of the page
    /// before, and all pages are of the heads that the first had. It can also be a change, to go on from in today's order.
    pub fn history(
        &self,
        space: SpaceId,
        object: TreeId,
        after: Option<ChangeId>,
        limit: usize,
    ) -> Result<Page<ChangeInfo, ChangeId>> {
        self.changes_since(space, object, &Heads::default(), after, limit)
    }

    /// [`Replica::history`], without the changes `since` and their ancestors.
    pub fn changes_since(
        &self,
        space: SpaceId,
        object: TreeId,
        since: &Heads,
        after: Option<ChangeId>,
        limit: usize,
    ) -> Result<Page<ChangeInfo, ChangeId>> {
        let (core, space) = (&self.core, self.space(space)?);
        let (ty, stub) = space.locate(core, object)?;
        let Entry { held_heads: heads, .. } = space.entry(ty.clone(), object, stub.clone());
        let mut replay = Replay::new(space, core, &ty, object, stub.as_ref(), &heads)?;
        let (root, first) = (object.as_change(), *replay.order().first().ok_or(NO_CONTENT)?);
        let mark = after.and_then(HistoryMark::from_id);
        let listed_heads = mark.map_or(Some(heads.clone()), |mark| space.bookmarks.heads_of(mark, object, &heads));
        let listed_heads = listed_heads.filter(|listed| listed.iter().all(|id| replay.place(*id).is_some()));
        let listed_heads = listed_heads.ok_or(Error::CursorExpired)?;
        // Leaving out the changes that have come since the first page leaves the others in the order that they had.
        let newer = Vec::from_iter(replay.uncovered(&heads, &listed_heads, 0).filter_map(|id| replay.place(id)));
        let passed = match mark {
            Some(mark) => Some(newer.iter().fold(mark.passed, |at, newer| at.saturating_add(usize::from(*newer < at)))),
            None => after.filter(|id| *id != root).map_or(Some(0), |id| Some(replay.place(id)? + 1)),
        };
        let passed = passed.filter(|passed| *passed <= replay.order().len());
        if since.iter().any(|id| *id != root && replay.place(*id).is_none()) {
            return Err(lacks_change(space.holds_all(&ty, object, stub)));
        }
        let rest = replay.uncovered(&heads, since, passed.ok_or(Error::NotFound("change"))?);
        let rest = rest.filter(|id| replay.place(*id).is_some_and(|place| newer.binary_search(&place).is_err()));
        let ids = (after.is_none() && since.is_empty()).then_some(root).into_iter().chain(rest);
        let Page { items: ids, next } = page(ids, limit, |id| replay.place(*id).map_or(0, |place| place + 1));
        let next = next.map(|end| end - newer.partition_point(|place| *place < end));
        let next = next.map(|passed| space.bookmarks.mark_history(object, listed_heads, passed));
        let (mut items, mut inline_bytes) = (Vec::with_capacity(ids.len()), 0);
        for id in ids {
            let change = replay.change(if id == root { first } else { id })?;
            let (author, saved) = (change.author, !space.outbox.is_unsaved(&change.id()));
            let (parents, kind, payload_hash, operation, inline) = Default::default();
            let mut step =
                ChangeInfo { id, parents, author, time_ms: 0, kind, size: 0, payload_hash, operation, saved, inline };
            if id != root {
                step.operation = change.operation().map(|operation| operation.id);
                let Body { parents, time_ms, kind, payload, .. } = change.into_body();
                (step.parents, step.time_ms, step.kind) = (parents, time_ms, Some(kind));
                (step.size, step.payload_hash) = (payload.len(), Some(payload.hash()));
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

    /// The payload of a held, unsaved or refused change. The root's is empty.
    pub fn payload(&self, space: SpaceId, object: TreeId, change: ChangeId) -> Result<PayloadReader> {
        let (core, space) = (&self.core, self.space(space)?);
        let record = match (space.outbox.find(&change), space.refused.changes.get(&change)) {
            (Some((seq, queued)), _) if queued.tree == object => Some(read_record(&core.store, space.id, seq)?),
            (_, Some(refused)) if refused.tree == object => Some(RefusedList::read(&core.store, space.id, change)?),
            _ => None,
        };
        if let Some(record) = record {
            return space.open_payload(core, &record.ty, &record.change);
        }
        let (ty, stub) = space.locate(core, object)?;
        let entry = space.entry(ty.clone(), object, stub.clone());
        if change == object.as_change() && !entry.held_heads.is_empty() {
            return Ok(PayloadReader { kind: Kind::Opaque, size: 0, source: Source::Inline(io::Cursor::default()) });
        }
        let tip = stub.as_ref().map(|stub| stub.held.clone()).unwrap_or_default();
        if let Some(held) = core.store.find_change((space.id, &ty, object), &tip, change)? {
            return space.open_payload(core, &ty, &held);
        }
        Err(lacks_change(space.holds_all(&ty, object, stub)))
    }

    /// Up to `limit` objects, from just after `after`. With `filter.ty` set, `after` need not exist.
    pub fn list(
        &self,
        space: SpaceId,
        filter: &Filter,
        after: Option<TreeId>,
        limit: usize,
    ) -> Result<Page<Entry, TreeId>> {
        let (core, space) = (&self.core, self.space(space)?);
        space.check_index(core)?;
        let first_type = match (&filter.ty, after) {
            (None, Some(after)) => Some(space.type_of_listed(core, after)?),
            (ty, _) => ty.clone(),
        };
        // A scan passes over a damaged block, and only the store's doubt shows it.
        let checked = |page| if core.store.entries_in_doubt() { Err(Error::Damaged) } else { Ok(page) };
        let (mut items, mut passed, mut last) = (Vec::new(), 0, None);
        for (ty, counts) in space.counts(core) {
            let has_any = filter.state.is_none_or(|state| counts.of(state) > 0);
            if !has_any || first_type.as_ref().is_some_and(|first| ty < *first || filter.ty.is_some() && ty != *first) {
                continue;
            }
            for entry in space.entries(core, &ty, after.filter(|_| first_type.as_ref() == Some(&ty))) {
                let entry = entry?;
                let is_listed = filter.state.is_none_or(|state| state == entry.state);
                if passed >= LIST_SCAN || is_listed && items.len() >= limit.max(1) {
                    let next = last.map(|(id, ty)| (space.bookmarks.mark_list(id, ty), id).1);
                    return checked(Page { items, next });
                }
                last = Some((entry.id, entry.ty.clone()));
                if is_listed { items.push(entry) } else { passed += 1 }
            }
        }
        checked(Page { items, next: None })
    }

    /// Up to `limit` unsaved changes in the order of writing, from just after the place `after`. Reads no disk.
    pub fn unsaved(&self, space: SpaceId, after: Option<u64>, limit: usize) -> Result<Page<Unsaved, u64>> {
        let outbox = self.space(space).and_then(|space| space.check_loaded().map(|()| &space.outbox))?;
        let seqs = outbox.unsaved.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let Page { items, next } = page(seqs, limit, |seq| **seq);
        let queued = items.into_iter().map(|seq| &outbox.changes[seq]);
        let items = queued.map(|it| Unsaved { id: it.id, object: it.tree, ty: outbox.trees[&it.tree].ty.clone() });
        Ok(Page { items: items.collect(), next })
    }

    /// Up to `limit` objects that have refused changes, in order, from `lowest` on.
    pub fn refused_objects(&self, space: SpaceId, lowest: TreeId, limit: usize) -> Result<Vec<TreeId>> {
        let space = self.space(space)?;
        space.check_loaded()?;
        let trees = || space.refused.changes.values().map(|refused| refused.tree);
        let after = |last: &TreeId| trees().filter(|tree| tree > last).min();
        Ok(std::iter::successors(trees().filter(|tree| *tree >= lowest).min(), after).take(limit).collect())
    }

    /// Up to `limit` refused changes in the order of writing, from just after `after`.
    pub fn refused(&self, space: SpaceId, after: Option<ChangeId>, limit: usize) -> Result<Page<Refused, ChangeId>> {
        self.space(space)?.check_loaded()?;
        let refused = self.space(space)?.refused_after(&self.core, after)?.take(limit.max(1).saturating_add(1));
        Ok(page(refused.collect::<Result<Vec<_>>>()?.into_iter(), limit, |refused| refused.id))
    }
}
