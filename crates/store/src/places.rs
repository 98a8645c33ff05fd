//! Whether a change is held, and where. A short history is walked. A long one is indexed, in the table `changes`.
//!
//! The table has each change's place under the start of its id, and a *milestone* every few changes, from which the
//! history can be read forwards. It is derived from the histories alone, and can always be made again.

use instep_model::{
    Change, ChangeId, Heads, SpaceId, TreeId, TypeName,
    codec::{Malformed, Reader, put_varint},
};

use crate::{
    Error, Offset, Result, Side, StoreOf, Tip,
    history::{Tree, Visited},
    index::{Index, TableId, last_number},
    stub::{Edition, PREFIX_KEY_BYTES},
};

/// How many milestones a history has when it becomes long.
const FIRST_MILESTONES: u64 = 4;

const CHANGE: u8 = 0;
const MILESTONE: u8 = 1;

/// Added to an offset that counts from the start of its type's content, which is the extent that a copy has brought.
pub(crate) const RELATIVE: Offset = 1 << 50;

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

/// Where a change is in its history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    /// The first change has 1.
    pub ordinal: u64,
    pub offset: Offset,
}

#[derive(Debug, Clone)]
pub(crate) struct Milestone {
    pub place: Place,
    /// The history's heads as of that change, encoded. Where there are many, few milestones have them.
    heads: Vec<u8>,
}

impl Milestone {
    pub fn without_heads(self) -> Self {
        Self { heads: Vec::new(), ..self }
    }

    pub fn heads(&self) -> Option<Heads> {
        Heads::decode(&mut Reader::new(&self.heads)).ok()
    }
}

/// The type's number, the start of the change's id or else the edition, the kind of entry, the edition, the ordinal.
fn key(number: u64, edition: Edition, id: Option<ChangeId>, ordinal: u64) -> [u8; 33] {
    let (mut key, edition) = ([0; 33], edition.get().to_be_bytes());
    key[..8].copy_from_slice(&number.to_be_bytes());
    key[8..16].copy_from_slice(id.as_ref().map_or(&edition, |id| &id.0[..8]));
    key[16] = if id.is_some() { CHANGE } else { MILESTONE };
    key[17..25].copy_from_slice(&edition);
    key[25..].copy_from_slice(&ordinal.to_be_bytes());
    key
}

/// All of a [`key`] but the ordinal.
fn stem(key: &[u8]) -> &[u8] {
    &key[..key.len().saturating_sub(8)]
}

/// An entry's place, and the rest of its value.
fn entry<'a>(key: &[u8], value: &'a [u8], content_start: Offset) -> Result<(Place, &'a [u8]), Malformed> {
    let input = &mut Reader::new(value);
    let stored = input.varint()?;
    let offset = stored.checked_sub(RELATIVE).map_or(stored, |offset| offset.saturating_add(content_start));
    Ok((Place { ordinal: last_number(key), offset }, input.rest()))
}

/// Passes on the entries for the last change of an indexed history.
pub(crate) fn for_each_place(number: u64, tip: &Tip, id: ChangeId, long: u64, mut each: impl FnMut(&[u8], &[u8])) {
    let Some((edition, offset)) = tip.edition.zip(tip.last) else { return };
    let mut value = Vec::new();
    put_varint(&mut value, offset);
    each(&key(number, edition, Some(id), tip.length), &value);
    if tip.length.is_multiple_of(long / FIRST_MILESTONES) {
        // So the heads never take more than an id for each change.
        if tip.length.is_multiple_of(tip.heads.len().next_power_of_two() as u64) {
            tip.heads.encode(&mut value);
        }
        each(&key(number, edition, None, tip.length), &value);
    }
}

impl Index {
    /// Whether the table has lost nothing that would go unnoticed. On a node a lookup fails at a damaged block.
    pub fn trusts_places(&self) -> bool {
        !self.doubts_places && (self.folder.is_node() || self.table(TableId::Changes).holes() == 0)
    }

    /// Adds the entries for the last change of an indexed history.
    pub fn put_place(&mut self, number: u64, tip: &Tip, id: ChangeId) {
        let long = self.folder.long_history();
        for_each_place(number, tip, id, long, |key, value| self.put(TableId::Changes, key, Some(value)));
    }
}

/// What a search needs of a long history's index.
pub(crate) trait PlaceIndex {
    /// Where a change is. On a device, `None` proves nothing unless [`Index::trusts_places`] afterwards.
    fn find(&self, id: ChangeId) -> Result<Option<Place>>;

    /// The milestones from the change with this ordinal on.
    fn milestones(&self, from: u64) -> impl Iterator<Item = Result<Milestone>>;

    /// The last change, if the milestones go as far.
    fn last(&self) -> Option<Place>;

    /// The places from which to read back, for the changes from this ordinal on: the milestones, and then the last.
    fn ends(&self, from: u64) -> impl Iterator<Item = Result<Place>> {
        self.milestones(from).map(|milestone| milestone.map(|it| it.place)).chain(self.last().map(Ok))
    }
}

/// The index of one long history, as far as one of its tips.
#[derive(Clone, Copy)]
pub(crate) struct Places<'a> {
    tree: Tree<'a>,
    number: u64,
    edition: Edition,
    content_start: Offset,
    pub last: Place,
}

impl<'a> Places<'a> {
    /// `None` if the history is short, or its index cannot be trusted.
    pub fn of(tree: Tree<'a>, tip: &Tip) -> Option<Self> {
        let (edition, offset) = tip.edition.zip(tip.last).filter(|_| tree.index.trusts_places())?;
        let (number, state) = tree.index.catalog.find(tree.space, tree.ty)?;
        let last = Place { ordinal: tip.length, offset };
        Some(Self { tree, number, edition, content_start: state.content.start, last })
    }

    /// The first place of a change whose id starts like this one, and whose record `is_its` own. Only that has the whole id.
    pub fn find_by(&self, id: ChangeId, is_its: impl Fn(Offset) -> Result<bool>) -> Result<Option<Place>> {
        let (table, sought) = (self.tree.index.table(TableId::Changes), key(self.number, self.edition, Some(id), 0));
        let read = |key: &[u8], value: &[u8]| {
            entry(key, value, self.content_start).ok().filter(|_| stem(key) == stem(&sought)).map(|it| it.0)
        };
        let is_it = |place: Place| Ok::<_, Error>(place <= self.last && is_its(place.offset)?);
        match table.sole(&sought[..PREFIX_KEY_BYTES], read)? {
            None => return Ok(None),
            Some(Some(place)) if is_it(place)? => return Ok(Some(place)),
            Some(_) => {}
        }
        for place in table.scan(stem(&sought), &[]).map(read) {
            let place = place?;
            if is_it(place)? {
                return Ok(Some(place));
            }
        }
        Ok(None)
    }
}

impl PlaceIndex for Places<'_> {
    fn find(&self, id: ChangeId) -> Result<Option<Place>> {
        self.find_by(id, |offset| Ok(self.tree.id_at(offset)? == id))
    }

    fn last(&self) -> Option<Place> {
        Some(self.last)
    }

    fn milestones(&self, from: u64) -> impl Iterator<Item = Result<Milestone>> {
        let (first, last) = (key(self.number, self.edition, None, from), self.last);
        let entries = self.tree.index.table(TableId::Changes).scan(stem(&first), &first);
        let content_start = self.content_start;
        let read = move |key: &[u8], value: &[u8]| {
            entry(key, value, content_start).ok().map(|(place, heads)| Milestone { place, heads: heads.to_vec() })
        };
        entries.map(read).take_while(move |found| !found.as_ref().is_ok_and(|found| found.place > last))
    }
}

impl Tree<'_> {
    /// Takes the ids that are in the history out of `sought`, but stops and returns true if it finds `child`. That has
    /// all of `sought` as parents, so a walk would meet it before them.
    fn search(self, tip: &Tip, sought: &mut Vec<ChangeId>, child: Option<ChangeId>) -> Result<bool> {
        if let Some(places) = Places::of(self, tip) {
            if child.map_or(Ok(None), |child| places.find(child))?.is_some() {
                return Ok(true);
            }
            let mut missing = Vec::new();
            for &id in sought.iter().filter(|id| **id != self.id.as_change()) {
                missing.extend(places.find(id)?.is_none().then_some(id));
            }
            if self.index.trusts_places() {
                *sought = missing;
                return Ok(false);
            }
        }
        self.walk(tip.last).strike_off(sought, child)
    }
}

impl<S: Side> StoreOf<S> {
    /// Whether a change is in the history that ends at `tip`, could be added to it, or lacks parents.
    pub fn fit(&self, space: SpaceId, ty: &TypeName, tip: &Tip, change: &Change) -> Result<Fit> {
        if tip.heads.has(&change.id()) {
            return Ok(Fit::Held);
        }
        let mut sought: Vec<_> = change.parents.iter().copied().filter(|parent| !tip.heads.has(parent)).collect();
        if sought.is_empty() || (tip.last.is_none() && change.is_first()) {
            return Ok(Fit::New);
        }
        // If the change were held, none of its parents would be a head.
        let may_be_held = sought.len() == change.parents.len();
        let held = self.tree(space, ty, change.tree()).search(tip, &mut sought, may_be_held.then_some(change.id()))?;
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
        if !sought.is_empty() {
            self.tree(space, ty, tree).search(tip, &mut sought, None)?;
        }
        Ok(sought)
    }

    /// The change `id`, if it is in the history.
    pub fn find_change(&self, name: (SpaceId, &TypeName, TreeId), tip: &Tip, id: ChangeId) -> Result<Option<Change>> {
        let found = self.visit_change(name, tip, id)?;
        found.map(|visited| Ok(self.walk(name.0, name.1, name.2, None).load(&visited)?.change)).transpose()
    }

    /// Where the change `id` is, if it is in the history. That is after all that were stored there before it.
    pub fn offset_of(&self, name: (SpaceId, &TypeName, TreeId), tip: &Tip, id: ChangeId) -> Result<Option<Offset>> {
        Ok(self.visit_change(name, tip, id)?.map(|visited| visited.offset))
    }

    /// The ordinal of the change `id`, if it is in the history, which has to be indexed.
    pub fn ordinal_of(
        &self,
        (space, ty, tree): (SpaceId, &TypeName, TreeId),
        tip: &Tip,
        id: ChangeId,
    ) -> Result<Option<u64>> {
        let found = Places::of(self.tree(space, ty, tree), tip).map(|places| places.find(id)).transpose()?;
        let found = found.filter(|_| self.index.trusts_places()).ok_or(Error::Damaged("a history's index is lost"))?;
        Ok(found.map(|place| place.ordinal))
    }

    fn visit_change(
        &self,
        (space, ty, tree): (SpaceId, &TypeName, TreeId),
        tip: &Tip,
        id: ChangeId,
    ) -> Result<Option<Visited>> {
        let found = Places::of(self.tree(space, ty, tree), tip).map(|places| places.find(id)).transpose()?;
        let last = match found {
            Some(Some(place)) => Some(place.offset),
            Some(None) if self.index.trusts_places() => None,
            _ => tip.last,
        };
        let mut walk = self.walk(space, ty, tree, last);
        walk.find(|visited| !visited.as_ref().is_ok_and(|visited| visited.link.id != id)).transpose()
    }

    /// Whether a history has an index that can be used, so that it can be read by ordinals.
    pub fn is_indexed(&self, tip: &Tip) -> bool {
        tip.edition.is_some() && self.index.trusts_places()
    }

    /// Whether a history is too long to be searched by walking it.
    pub fn is_long(&self, tip: &Tip) -> bool {
        tip.length >= self.index.folder.long_history()
    }

    /// Counts the change `id`, which `tip` now ends with, and indexes the history if it is long or becomes so.
    pub(crate) fn note_place(&mut self, number: u64, tree: TreeId, tip: &mut Tip, id: ChangeId) -> Result<()> {
        tip.length += 1;
        if tip.edition.is_some() {
            self.index.put_place(number, tip, id);
        } else if tip.length.is_multiple_of(self.index.folder.long_history()) {
            self.index_history(number, tree, tip)?;
        }
        Ok(())
    }
}
