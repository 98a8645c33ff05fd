//! A tree's history: a chain of records, walked back from its last stored change.

use std::{collections::BTreeSet, sync::Mutex};

use instep_model::{Change, ChangeId, Heads, Payload, SpaceId, TreeId, TypeName, codec::Reader};

use crate::{
    Error, Offset, Result, Side, StoreOf, Tip,
    content::record,
    index::Index,
    locked,
    log::{HEADER_BYTES, View},
    record::{Address, Link},
    scrub::Suspects,
};

/// The most records that are read to find a tree's earlier heads.
const MOST_RETRACED: usize = 1 << 18;

const LOST: Error = Error::Damaged("a type's content is lost");

/// A change read back from a history, checked against its checksum and its id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StoredChange {
    /// Where its record starts.
    pub offset: Offset,
    /// Where its record ends.
    pub end: Offset,
    /// The change.
    pub change: Change,
}

/// A record that a walk has read.
pub(crate) struct Visited {
    pub offset: Offset,
    pub end: Offset,
    pub link: Link,
    pub rest: Rest,
}

/// What a record has besides its link.
pub(crate) enum Rest {
    /// All its bytes, and where the link ends in them.
    Unread(Vec<u8>, usize),
    Checked(Box<Change>),
}

impl Visited {
    /// About the memory that it takes, which on a node is the length of the record.
    pub fn bytes(&self) -> usize {
        match &self.rest {
            Rest::Unread(bytes, _) => bytes.len(),
            Rest::Checked(change) => match &change.payload {
                Payload::Inline(bytes) => size_of::<Change>() + bytes.len(),
                Payload::Large { .. } => size_of::<Change>(),
            },
        }
    }
}

impl Rest {
    /// The body of a node's record.
    pub fn body(&self) -> &[u8] {
        match self {
            Self::Unread(bytes, _) => &bytes[HEADER_BYTES..],
            Self::Checked(_) => unreachable!("a node's records are all framed"),
        }
    }
}

/// A history, from its last change to its first. It ends at its first error.
pub(crate) struct Walk<'a> {
    /// `None` on another thread, where damage is not noted.
    owner: Option<(&'a Index, &'a Mutex<Suspects>)>,
    view: Option<View<'a>>,
    space: SpaceId,
    ty: TypeName,
    tree: TreeId,
    /// The next record, or after an error the one that could not be read.
    pub next: Option<Offset>,
    failed: bool,
    /// The records that come next, last first, if they had to be read for an earlier one.
    ahead: Vec<Visited>,
}

impl<'a> Walk<'a> {
    /// A walk in a node's log, or in a part of it.
    pub fn apart(view: View<'a>, space: SpaceId, ty: &TypeName, tree: TreeId, last: Option<Offset>) -> Self {
        Self {
            owner: None,
            view: Some(view),
            space,
            ty: ty.clone(),
            tree,
            next: last,
            failed: false,
            ahead: Vec::new(),
        }
    }

    /// Another walk in the same history.
    pub fn starting_at(&self, last: Option<Offset>) -> Self {
        Self { ty: self.ty.clone(), next: last, failed: false, ahead: Vec::new(), ..*self }
    }

    /// What its first changes have as their parent.
    pub fn root(&self) -> ChangeId {
        self.tree.as_change()
    }

    /// Reports the history as damaged.
    pub fn damaged<T>(&self, why: &'static str) -> Result<T> {
        self.note(Err(Error::Damaged(why)))
    }

    /// Takes the ids that it meets out of `sought`, but stops and returns true if it meets `child`.
    pub fn strike_off(mut self, sought: &mut Vec<ChangeId>, child: Option<ChangeId>) -> Result<bool> {
        let mut unmet = sought.iter().copied().collect::<Heads>();
        while !unmet.is_empty()
            && let Some(visited) = self.next()
        {
            let id = visited?.link.id;
            if Some(id) == child {
                return Ok(true);
            }
            unmet.remove(&id);
        }
        sought.retain(|id| unmet.has(id) && *id != self.root());
        Ok(false)
    }

    /// Loads each change in turn.
    pub fn changes(mut self) -> impl Iterator<Item = Result<StoredChange>> + use<'a> {
        std::iter::from_fn(move || {
            let stored = self.next()?.and_then(|visited| self.load(&visited));
            self.failed |= stored.is_err();
            Some(stored)
        })
    }

    /// In a node's log, the tree's heads with the changes that end by `offset`, and where the last of those ends. `None` if there
    /// is none, or the walk is too long. The walk starts at the `latest` heads.
    pub fn heads_at(self, latest: &Heads, offset: Offset) -> Result<Option<(Heads, Offset)>> {
        // A record leaves out many heads. Those follow from the last one that has them, and the changes since. They also follow
        // from the latest, once the walk has met each parent of the later changes, or another child of it.
        let (mut undone, mut unmet, root) = (BTreeSet::from_iter(latest.iter().copied()), BTreeSet::new(), self.root());
        let (mut since, mut changed) = (Vec::new(), None);
        for visited in self.take(MOST_RETRACED) {
            let Visited { end, link, rest, .. } = visited?;
            let is_parent = unmet.remove(&link.id);
            if end > offset {
                undone.remove(&link.id);
                unmet.extend(link.parents.iter().copied().filter(|parent| *parent != root));
                continue;
            }
            let changed = *changed.get_or_insert(end);
            let Some(heads) = Address::read(&mut Reader::new(rest.body()))?.heads else {
                if is_parent {
                    undone.insert(link.id);
                }
                for parent in link.parents.iter() {
                    unmet.remove(parent);
                }
                if unmet.is_empty() {
                    return Ok(Some((undone.into_iter().collect(), changed)));
                }
                since.push(link);
                continue;
            };
            let heads = if heads.is_empty() { Heads::one(link.id) } else { heads };
            if since.is_empty() {
                return Ok(Some((heads, changed)));
            }
            let parents = BTreeSet::from_iter(since.iter().flat_map(|link| link.parents.iter()));
            let all = heads.iter().chain(since.iter().map(|link| &link.id));
            return Ok(Some((all.filter(|id| !parents.contains(id)).copied().collect(), changed)));
        }
        Ok(None)
    }

    fn read(&mut self, offset: Offset) -> Result<Visited> {
        let view = self.view.ok_or(LOST);
        let read = match (self.ahead.pop_if(|visited| visited.offset == offset), self.owner) {
            (Some(visited), _) => Ok(visited),
            (None, Some((index, _))) if !index.folder.is_node() => {
                view.and_then(|view| self.read_or_recover(index, view, offset))
            }
            (None, _) => view.and_then(|view| self.read_framed(view, offset)),
        };
        self.note(read)
    }

    /// Reads a device's record. One that its commit still has is not lost.
    fn read_or_recover(&mut self, index: &Index, view: View<'_>, offset: Offset) -> Result<Visited> {
        let number = index.catalog.number(self.space, &self.ty).ok_or(LOST)?;
        match self.read_chain(index, number, view, offset) {
            Err(Error::Damaged(_)) if index.recover_content(number, offset)? => {
                self.read_chain(index, number, view, offset)
            }
            outcome => outcome,
        }
    }

    /// Reads a device's record, and those before it that its id depends on.
    fn read_chain(&mut self, index: &Index, number: u64, view: View<'_>, offset: Offset) -> Result<Visited> {
        let (mut chain, mut next) = (Vec::new(), Some(offset));
        self.ahead.clear();
        while let Some(offset) = next {
            let start = record::peek(view, offset)?;
            // Before format 6, a device's records had the same form as a node's.
            if view.is_header(&start, offset) {
                match self.read_framed(view, offset) {
                    Err(Error::Damaged(_)) => {}
                    visited => {
                        self.ahead.push(visited?);
                        break;
                    }
                }
            }
            // A history's length, by which chains end, may have been counted again in the middle of one.
            if chain.len() as u64 > 4 * record::CHAIN_RECORDS {
                return Err(Error::Damaged("no record of a history names its parents"));
            }
            let unchecked = record::Unchecked::read(view, offset, start)?;
            next = unchecked.parent_offset();
            chain.push(unchecked);
        }
        for unchecked in chain.iter().rev() {
            let parent = self.ahead.last().map(|visited| visited.link.id);
            let change = unchecked.check(index, number, self.tree, parent)?;
            let link = Link::of(unchecked.previous, &change);
            self.ahead.push(Visited {
                offset: unchecked.offset,
                end: unchecked.end(),
                link,
                rest: Rest::Checked(change.into()),
            });
        }
        self.ahead.pop().ok_or(LOST)
    }

    fn read_framed(&self, view: View<'_>, offset: Offset) -> Result<Visited> {
        let bytes = view.record(offset)?;
        let input = &mut Reader::new(&bytes[HEADER_BYTES..]);
        if self.owner.is_none_or(|(index, _)| index.folder.is_node()) && Address::read(input)?.tree != self.tree {
            return Err(Error::Damaged("a history leads to another tree"));
        }
        let link = Link::read(input, view.origin(offset))?;
        if link.previous.is_some_and(|previous| previous >= offset) {
            return Err(Error::Damaged("a history leads forwards"));
        }
        let end = offset + bytes.len() as u64;
        let link_end = bytes.len() - input.rest().len();
        Ok(Visited { offset, end, link, rest: Rest::Unread(bytes, link_end) })
    }

    fn note<T>(&self, result: Result<T>) -> Result<T> {
        if let (Err(Error::Damaged(_)), Some((index, suspects))) = (&result, self.owner) {
            locked(suspects).note_history(index, self.space, &self.ty, self.tree);
        }
        result
    }

    /// Hashes a visited change.
    pub fn load(&self, visited: &Visited) -> Result<StoredChange> {
        let change = match &visited.rest {
            Rest::Unread(bytes, link_end) => self.note(visited.link.change(self.tree, &bytes[*link_end..]))?,
            Rest::Checked(change) => Change::clone(change),
        };
        Ok(StoredChange { offset: visited.offset, end: visited.end, change })
    }
}

impl Iterator for Walk<'_> {
    type Item = Result<Visited>;

    fn next(&mut self) -> Option<Self::Item> {
        let offset = self.next.filter(|_| !self.failed)?;
        let visited = self.read(offset);
        self.failed = visited.is_err();
        self.next = visited.as_ref().map_or(Some(offset), |visited| visited.link.previous);
        Some(visited)
    }
}

/// A tree in a store.
#[derive(Clone, Copy)]
pub(crate) struct Tree<'a> {
    pub index: &'a Index,
    suspects: &'a Mutex<Suspects>,
    view: Option<View<'a>>,
    pub space: SpaceId,
    pub ty: &'a TypeName,
    pub id: TreeId,
}

impl<'a> Tree<'a> {
    pub fn walk(self, last: Option<Offset>) -> Walk<'a> {
        let (owner, ty) = (Some((self.index, self.suspects)), self.ty.clone());
        Walk {
            owner,
            view: self.view,
            space: self.space,
            ty,
            tree: self.id,
            next: last,
            failed: false,
            ahead: Vec::new(),
        }
    }

    /// The record at `offset`.
    pub fn visit(self, offset: Offset) -> Result<Visited> {
        self.walk(None).read(offset)
    }

    pub fn id_at(self, offset: Offset) -> Result<ChangeId> {
        Ok(self.visit(offset)?.link.id)
    }

    /// Reports the history as damaged.
    pub fn damaged<T>(self, why: &'static str) -> Result<T> {
        self.walk(None).damaged(why)
    }

    /// The records are sound, so it may be the heads that are wrong. Fetching the content again would not mend those.
    fn misfit<T>(self) -> Result<T> {
        locked(self.suspects).note_heads(self.index, self.space, self.ty);
        self.damaged("a history does not fit its heads")
    }
}

/// A check that a history is readable, and is exactly the ancestry of its heads. It can stop anywhere and go on.
#[derive(Debug)]
pub(crate) struct HistoryCheck {
    next: Option<Offset>,
    /// The changes that are still to come.
    open: BTreeSet<ChangeId>,
}

impl HistoryCheck {
    pub fn new(tip: &Tip) -> Self {
        Self { next: tip.last, open: tip.heads.iter().copied().collect() }
    }

    /// Reads up to `most` more changes, which `each` sees, and says whether they were the last.
    pub fn go_on(&mut self, tree: Tree<'_>, most: usize, each: &mut dyn FnMut(Change)) -> Result<bool> {
        let mut walk = tree.walk(self.next);
        for _ in 0..most {
            let Some(visited) = walk.next() else { break };
            let change = walk.load(&visited?)?.change;
            if !self.open.remove(&change.id()) {
                return tree.misfit();
            }
            self.open.extend(change.parents.iter());
            self.next = walk.next;
            each(change);
        }
        match self.next {
            None if self.open.iter().any(|id| *id != tree.id.as_change()) => tree.misfit(),
            next => Ok(next.is_none()),
        }
    }
}

impl<S: Side> StoreOf<S> {
    pub(crate) fn walk<'a>(&'a self, space: SpaceId, ty: &TypeName, tree: TreeId, last: Option<Offset>) -> Walk<'a> {
        let (owner, view) = (Some((&self.index, &self.suspects)), self.side.changes(&self.index, space, ty));
        Walk { owner, view, space, ty: ty.clone(), tree, next: last, failed: false, ahead: Vec::new() }
    }

    pub(crate) fn tree<'a>(&'a self, space: SpaceId, ty: &'a TypeName, id: TreeId) -> Tree<'a> {
        Tree {
            index: &self.index,
            suspects: &self.suspects,
            view: self.side.changes(&self.index, space, ty),
            space,
            ty,
            id,
        }
    }

    /// A history from its last change back to its first.
    pub fn history<'a>(
        &'a self,
        space: SpaceId,
        ty: &TypeName,
        tree: TreeId,
        tip: &Tip,
    ) -> impl Iterator<Item = Result<StoredChange>> + use<'a, S> {
        self.walk(space, ty, tree, tip.last).changes()
    }

    /// The change of `tree` at `offset`.
    pub fn read_change(&self, space: SpaceId, ty: &TypeName, tree: TreeId, offset: Offset) -> Result<StoredChange> {
        let tree = self.tree(space, ty, tree);
        tree.walk(None).load(&tree.visit(offset)?)
    }
}
