//! Questions about a tree's history, answered by walking back from its last stored change.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use instep_model::{Change, ChangeId, SpaceId, TreeId, TypeName, codec::Reader};

use crate::{
    Error, Offset, Result, Store, Tip, locked,
    log::{HEADER_BYTES, View},
    record::{Address, Link},
};

/// A search that goes further back than this reads the whole history into the cache.
const SHORT_WALK: usize = 32;
/// About what one cached id takes.
const CACHED_ID_BYTES: usize = 96;
/// The cache may hold at least this many ids, or as much memory as the overlay.
const FEWEST_CACHED_IDS: usize = 1 << 16;

/// How a change relates to a stored history.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Fit {
    /// It is there already.
    Held,
    /// It is not there, and all its parents are.
    New,
    /// These parents are not there.
    MissingParents(Vec<ChangeId>),
}

/// A change read back from a history, checked against its checksum and its id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StoredChange {
    /// Where its record starts.
    pub offset: Offset,
    /// Where its record ends. For a copy made by a repair, just after the start of the record that was damaged.
    pub end: Offset,
    /// The change.
    pub change: Change,
}

/// What somebody lacks of a tree.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Lacking {
    /// The oldest of the changes, in stored order, so parents first.
    pub changes: Vec<StoredChange>,
    /// Where the others are, in the same order, if not all fitted. See [`Store::read_change`].
    pub rest: Vec<Offset>,
    /// The heads that were named and are not in this history.
    pub unknown: Vec<ChangeId>,
}

/// A record that a walk has read.
pub(crate) struct Visited {
    pub offset: Offset,
    end: Offset,
    pub link: Link,
    pub bytes: Vec<u8>,
    /// Where, in `bytes`, the link ends.
    rest: usize,
}

/// A history, from its last change to its first. It ends at its first error.
pub(crate) struct Walk<'a> {
    /// `None` on another thread, where damage is neither noted nor got round.
    store: Option<&'a Store>,
    view: Option<View<'a>>,
    space: SpaceId,
    ty: TypeName,
    tree: TreeId,
    /// The next record, or after an error the one that could not be read.
    pub next: Option<Offset>,
    /// The damaged record from which the walk went on in a repair's copies.
    patched: Option<Offset>,
    failed: bool,
}

impl<'a> Walk<'a> {
    /// A walk in a node's log, or in a part of it.
    pub fn apart(view: Option<View<'a>>, space: SpaceId, ty: &TypeName, tree: TreeId, last: Option<Offset>) -> Self {
        Self { store: None, view, space, ty: ty.clone(), tree, next: last, patched: None, failed: false }
    }

    /// Loads each change in turn.
    pub fn changes(mut self) -> impl Iterator<Item = Result<StoredChange>> + use<'a> {
        std::iter::from_fn(move || {
            let stored = self.next()?.and_then(|visited| self.load(&visited));
            self.failed |= stored.is_err();
            Some(stored)
        })
    }

    fn read(&self, offset: Offset) -> Result<Visited> {
        let bytes = self.view.ok_or(Error::Damaged("a type's content is lost"))?.record(offset)?;
        let input = &mut Reader::new(&bytes[HEADER_BYTES..]);
        if self.store.is_none_or(|store| store.log.is_some()) && Address::read(input)?.tree != self.tree {
            return Err(Error::Damaged("a history leads to another tree"));
        }
        let link = Link::read(input)?;
        if link.previous.is_some_and(|previous| previous >= offset) {
            return Err(Error::Damaged("a history leads forwards"));
        }
        let end = self.patched.map_or(offset + bytes.len() as u64, |damaged| damaged + 1);
        Ok(Visited { offset, end, link, rest: bytes.len() - input.rest().len(), bytes })
    }

    fn note<T>(&self, result: Result<T>) -> Result<T> {
        if let (Err(Error::Damaged(_)), Some(store)) = (&result, self.store) {
            store.suspect_history(self.space, &self.ty, self.tree);
        }
        result
    }

    /// Hashes a visited change.
    pub fn load(&self, visited: &Visited) -> Result<StoredChange> {
        let change = self.note(visited.link.change(self.tree, &visited.bytes[visited.rest..]))?;
        Ok(StoredChange { offset: visited.offset, end: visited.end, change })
    }
}

impl Iterator for Walk<'_> {
    type Item = Result<Visited>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut offset = self.next.filter(|_| !self.failed)?;
        while let Some(copy) = self.store.and_then(|store| store.log.as_ref()?.patch(offset)) {
            self.patched.get_or_insert(offset);
            offset = copy;
        }
        let visited = self.note(self.read(offset));
        self.failed = visited.is_err();
        self.next = visited.as_ref().map_or(Some(offset), |visited| visited.link.previous);
        Some(visited)
    }
}

/// The whole of one long history.
#[derive(Debug, Default)]
struct Chain {
    /// Each change's place, counted from the first.
    places: BTreeMap<ChangeId, usize>,
    /// The place of the change at each offset, so that any tip on the chain can use it.
    tips: BTreeMap<Offset, usize>,
}

/// The ids of long histories that have been searched lately.
#[derive(Debug, Default)]
pub(crate) struct Chains {
    chains: BTreeMap<TreeId, Chain>,
    ids: usize,
}

impl Store {
    fn changes(&self, space: SpaceId, ty: &TypeName) -> Option<View<'_>> {
        if let Some(log) = &self.log {
            return Some(log.log.view());
        }
        let (_, state) = self.index.catalog.find(space, ty)?;
        let (salt, content) = (self.index.folder.salt, &state.content);
        Some(View { segments: state.files.as_ref()?, salt, tail_start: content.end, tail: &content.uncommitted })
    }

    pub(crate) fn walk<'a>(&'a self, space: SpaceId, ty: &TypeName, tree: TreeId, last: Option<Offset>) -> Walk<'a> {
        Walk { store: Some(self), ..Walk::apart(self.changes(space, ty), space, ty, tree, last) }
    }

    /// Whether a change is in the history that ends at `tip`, could be added to it, or lacks parents.
    pub fn fit(&self, space: SpaceId, ty: &TypeName, tip: &Tip, change: &Change) -> Result<Fit> {
        if tip.heads.has(&change.id()) {
            return Ok(Fit::Held);
        } else if tip.last.is_none() && change.is_first() {
            return Ok(Fit::New);
        }
        // If the change were held, none of its parents would be a head.
        let may_be_held = !change.parents.iter().any(|parent| tip.heads.has(parent));
        let mut sought: Vec<_> = change.parents.iter().copied().filter(|parent| !tip.heads.has(parent)).collect();
        let held = self.search(space, ty, change.tree(), tip, &mut sought, may_be_held.then_some(change.id()))?;
        Ok(match () {
            () if held => Fit::Held,
            () if sought.is_empty() => Fit::New,
            () => Fit::MissingParents(sought),
        })
    }

    /// Those of `ids` that are not in the history. The root always is.
    pub fn missing(
        &self,
        space: SpaceId,
        ty: &TypeName,
        tree: TreeId,
        tip: &Tip,
        ids: &[ChangeId],
    ) -> Result<Vec<ChangeId>> {
        let mut sought: Vec<_> =
            ids.iter().copied().filter(|id| !tip.heads.has(id) && *id != tree.as_change()).collect();
        self.search(space, ty, tree, tip, &mut sought, None)?;
        Ok(sought)
    }

    /// Takes the ids that are in the history out of `sought`, but stops and returns true if it meets `child`. That has
    /// all of `sought` as parents, so it would come before them.
    fn search(
        &self,
        space: SpaceId,
        ty: &TypeName,
        tree: TreeId,
        tip: &Tip,
        sought: &mut Vec<ChangeId>,
        child: Option<ChangeId>,
    ) -> Result<bool> {
        if sought.is_empty() {
            return Ok(false);
        }
        let mut walk = self.walk(space, ty, tree, tip.last);
        let mut chains = locked(&self.chains);
        let mut steps_left = if chains.chains.contains_key(&tree) { 0 } else { SHORT_WALK };
        while steps_left > 0
            && !sought.is_empty()
            && let Some(visited) = walk.next()
        {
            let id = visited?.link.id;
            if Some(id) == child {
                return Ok(true);
            }
            sought.retain(|sought| *sought != id);
            steps_left -= 1;
        }
        let mut held = false;
        if !sought.is_empty() && walk.next.is_some() {
            let mut chain = chains.chains.remove(&tree).unwrap_or_default();
            chains.ids -= chain.tips.len();
            let last_place = chain.reach(self.walk(space, ty, tree, tip.last))?;
            let has = |id: &ChangeId| chain.places.get(id).is_some_and(|&place| place <= last_place);
            held = child.as_ref().is_some_and(has);
            sought.retain(|id| !has(id));
            let limit = FEWEST_CACHED_IDS.max(self.index.folder.overlay_bytes / CACHED_ID_BYTES);
            if chains.ids + chain.tips.len() > limit {
                *chains = Chains::default();
            }
            if chain.tips.len() <= limit {
                chains.ids += chain.tips.len();
                chains.chains.insert(tree, chain);
            }
        }
        sought.retain(|id| *id != tree.as_change());
        Ok(held)
    }

    /// A history from its last change back to its first.
    pub fn history<'a>(
        &'a self,
        space: SpaceId,
        ty: &TypeName,
        tree: TreeId,
        tip: &Tip,
    ) -> impl Iterator<Item = Result<StoredChange>> + use<'a> {
        self.walk(space, ty, tree, tip.last).changes()
    }

    /// What somebody who holds `held` lacks. Loads at least one change, and otherwise no more than `max_bytes`.
    pub fn changes_after(
        &self,
        space: SpaceId,
        ty: &TypeName,
        tree: TreeId,
        tip: &Tip,
        held: &[ChangeId],
        max_bytes: usize,
    ) -> Result<Lacking> {
        // Among the changes not yet visited: those that the other side has, and those that it may lack.
        let mut covered: BTreeSet<_> = held.iter().copied().chain([tree.as_change()]).collect();
        let mut wanted: BTreeSet<_> = tip.heads.iter().copied().filter(|head| !covered.contains(head)).collect();
        let mut unseen: BTreeSet<_> = held.iter().copied().filter(|id| !tip.heads.has(id)).collect();
        unseen.remove(&tree.as_change());
        let (mut oldest, mut bytes, mut rest) = (VecDeque::<Visited>::new(), 0, Vec::new());
        let mut walk = self.walk(space, ty, tree, tip.last);
        while !(wanted.is_empty() && unseen.is_empty())
            && let Some(visited) = walk.next()
        {
            let visited = visited?;
            let Link { id, parents, .. } = &visited.link;
            unseen.retain(|id| !parents.has(id));
            if covered.remove(id) {
                covered.extend(parents.iter());
                wanted.retain(|id| !parents.has(id));
                continue;
            }
            wanted.remove(id);
            wanted.extend(parents.iter().filter(|parent| !covered.contains(parent)));
            bytes += visited.bytes.len();
            while bytes > max_bytes
                && let Some(newest) = oldest.pop_back()
            {
                bytes -= newest.bytes.len();
                rest.push(newest.offset);
            }
            oldest.push_front(visited);
        }
        if !wanted.is_empty() {
            return walk.note(Err(Error::Damaged("a history lacks a change")));
        }
        rest.reverse();
        let changes = oldest.iter().map(|visited| walk.load(visited)).collect::<Result<_>>()?;
        Ok(Lacking { changes, rest, unknown: unseen.into_iter().collect() })
    }

    /// The change of `tree` at `offset`.
    pub fn read_change(&self, space: SpaceId, ty: &TypeName, tree: TreeId, offset: Offset) -> Result<StoredChange> {
        let walk = self.walk(space, ty, tree, None);
        walk.load(&walk.note(walk.read(offset))?)
    }

    /// Reads all of a history, and checks that it is exactly the ancestry of its heads. `each` sees every change.
    pub(crate) fn check_history(
        &self,
        space: SpaceId,
        ty: &TypeName,
        tree: TreeId,
        tip: &Tip,
        each: &mut dyn FnMut(Change),
    ) -> Result<()> {
        let broken = || self.walk(space, ty, tree, None).note(Err(Error::Damaged("a history does not fit its heads")));
        let mut open: BTreeSet<_> = tip.heads.iter().copied().collect();
        for stored in self.history(space, ty, tree, tip) {
            let StoredChange { offset, change, .. } = stored?;
            if !open.remove(&change.id()) || self.is_shunned(offset) {
                return broken();
            }
            open.extend(change.parents.iter());
            each(change);
        }
        if open.iter().all(|id| *id == tree.as_change()) { Ok(()) } else { broken() }
    }
}

impl Chain {
    /// Makes the chain cover `walk`, and returns the place at which that starts.
    fn reach(&mut self, mut walk: Walk<'_>) -> Result<usize> {
        let mut newer = Vec::new();
        let joined = loop {
            let Some(offset) = walk.next else { break None };
            match self.tips.get(&offset) {
                Some(&place) if newer.is_empty() => return Ok(place),
                Some(&place) => break Some(place),
                None => newer.extend(walk.next().transpose()?.map(|visited| (offset, visited.link.id))),
            }
        };
        let kept = joined.map_or(0, |place| place + 1);
        if kept < self.tips.len() {
            self.places.retain(|_, place| *place < kept);
            self.tips.retain(|_, place| *place < kept);
        }
        for (place, (offset, id)) in (kept..).zip(newer.into_iter().rev()) {
            self.places.insert(id, place);
            self.tips.insert(offset, place);
        }
        Ok(self.tips.len().saturating_sub(1))
    }
}
