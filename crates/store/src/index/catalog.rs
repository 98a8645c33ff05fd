//! The types that have trees, each under a number that is never used again, with its summary and digest.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use foldhash::HashMap;
use instep_model::{
    Digest, DigestSum, SpaceId, TreeId, TypeName,
    codec::{Reader, put_varint},
};

use super::{hashing::LazyHash, sums::Sums};
use crate::{
    Offset, Result, Stub,
    log::Segments,
    plausible,
    record::{put_type, read_type},
};

/// Every commit goes through the table of its edited types, so that keeps no room for more than these.
const USUAL_EDITS: usize = 256;

/// The flags in a type's stored state.
const HAS_TWINS: u8 = 1;
const HAS_NAMES: u8 = 2;
/// Earlier formats lack it, and may have some.
const HAS_NO_STRAYS: u8 = 4;

/// What the store keeps up to date about a type. Always in memory.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Summary {
    /// How many stubs there are.
    pub trees: u64,
    /// How many of them are present.
    pub present: u64,
    /// The largest [`Stub::changed`].
    pub changed: Offset,
}

/// A summary and a hash of some stubs.
#[derive(Debug, Clone, Default)]
pub struct Tally {
    pub summary: Summary,
    pub hash: LazyHash,
}

impl Tally {
    pub fn count(&mut self, old: Option<&Stub>, new: Option<&Stub>) {
        self.summary.count(old, new);
        if moves_digest(old, new) {
            self.hash.replace(old, new);
        }
    }
}

impl Summary {
    /// Follows the replacement of a stub. After damage the counts may be too low, until the scrub mends them.
    pub(crate) fn count(&mut self, old: Option<&Stub>, new: Option<&Stub>) {
        let present = |stub: Option<&Stub>| u64::from(stub.is_some_and(Stub::is_present));
        self.trees = (self.trees + u64::from(new.is_some())).saturating_sub(old.is_some().into());
        self.present = (self.present + present(new)).saturating_sub(present(old));
        self.changed = self.changed.max(new.map_or(0, |stub| stub.changed));
    }
}

/// Whether replacing a stub moves the digest.
pub fn moves_digest(old: Option<&Stub>, new: Option<&Stub>) -> bool {
    old.map(|stub| &stub.known) != new.map(|stub| &stub.known)
}

/// A scrub's tally of the stubs before `next`, which writes to those stubs keep true.
#[derive(Debug, Clone, Default)]
pub struct Recount {
    pub next: TreeId,
    pub tally: Tally,
    /// Whether it has dropped any entry.
    pub dropped: bool,
}

/// A device's stored changes of one type. On a node, the extent that the type came in, if it was copied.
#[derive(Debug, Clone, Default)]
pub struct Content {
    /// Whatever lay before this has been narrowed away.
    pub start: Offset,
    /// Where the committed records end.
    pub end: Offset,
    /// The uncommitted records, which follow them.
    pub uncommitted: Vec<u8>,
}

#[derive(Debug, Clone)]
pub struct TypeState {
    pub space: SpaceId,
    pub ty: TypeName,
    pub summary: Summary,
    /// Whether two of its trees have ever shared a prefix. If not, a lookup can stop at the first stub that it finds.
    pub has_twins: bool,
    /// Whether it has ever had a named object.
    pub has_names: bool,
    /// On a device, whether some file may have content of it that no history leads to.
    pub has_strays: bool,
    /// In memory only while it differs from the stored one.
    pub hash: Option<LazyHash>,
    /// Set whenever `hash` is not in memory.
    pub digest: OnceLock<Digest>,
    pub content: Content,
    /// Where the content is. A node has none.
    pub files: Option<Arc<Segments>>,
    /// The tallies of the scrub's slow pass, and of its check of the sum.
    pub recount: Option<Box<Recount>>,
    pub sum_check: Option<Box<Recount>>,
}

impl TypeState {
    pub fn new(space: SpaceId, ty: TypeName) -> Self {
        let (summary, digest, content) = Default::default();
        Self {
            space,
            ty,
            summary,
            has_twins: false,
            has_names: false,
            has_strays: false,
            hash: Some(LazyHash::default()),
            digest,
            content,
            files: None,
            recount: None,
            sum_check: None,
        }
    }

    /// The tallies that have got beyond `tree`, and so have to follow its stub.
    pub fn tallies_of(&mut self, tree: TreeId) -> impl Iterator<Item = &mut Tally> {
        let recounts = self.recount.iter_mut().chain(&mut self.sum_check);
        recounts.filter(move |recount| tree < recount.next).map(|recount| &mut recount.tally)
    }

    pub fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| self.hash.as_ref().map(|hash| hash.value().digest()).unwrap_or_default())
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        put_type(&mut out, self.space, &self.ty);
        out.extend_from_slice(&self.digest().0);
        let Summary { trees, present, changed } = self.summary;
        let flags = if self.has_twins { HAS_TWINS } else { 0 }
            | if self.has_names { HAS_NAMES } else { 0 }
            | if self.has_strays { 0 } else { HAS_NO_STRAYS };
        for number in [trees, present, changed, self.content.start, self.content.end, flags.into()] {
            put_varint(&mut out, number);
        }
        out
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let input = &mut Reader::new(bytes);
        let (space, ty) = read_type(input)?;
        let digest = Digest(input.array()?).into();
        let mut number = || plausible(input.varint()?);
        let summary = Summary { trees: number()?, present: number()?, changed: number()? };
        let content = Content { start: number()?, end: number()?, uncommitted: Vec::new() };
        let flags = input.byte()?;
        Ok(Self {
            space,
            ty,
            summary,
            has_twins: flags & HAS_TWINS != 0,
            has_names: flags & HAS_NAMES != 0,
            has_strays: flags & HAS_NO_STRAYS == 0,
            hash: None,
            digest,
            content,
            files: None,
            recount: None,
            sum_check: None,
        })
    }
}

/// Every change looks its type up several times, so that is done in hash tables. Whatever is listed comes in order.
#[derive(Debug, Default)]
pub struct Catalog {
    numbers: HashMap<SpaceId, HashMap<TypeName, u64>>,
    states: HashMap<u64, Box<TypeState>>,
    /// The same numbers, by name and by themselves.
    by_name: BTreeMap<SpaceId, BTreeMap<TypeName, u64>>,
    by_number: BTreeSet<u64>,
    /// How each type that has uncommitted changes was before them.
    undo: HashMap<u64, Option<Box<TypeState>>>,
    sums: Sums,
}

impl Catalog {
    #[inline]
    pub fn number(&self, space: SpaceId, ty: &TypeName) -> Option<u64> {
        self.numbers.get(&space)?.get(ty).copied()
    }

    /// [`Catalog::number`] for many changes, of which most have the type of the one before.
    #[inline]
    pub fn numbers<'a>(&self) -> impl FnMut(SpaceId, &'a TypeName) -> Option<u64> {
        let mut last = None;
        move |space, ty| match last {
            Some((name, number)) if name == (space, ty) => number,
            _ => last.insert(((space, ty), self.number(space, ty))).1,
        }
    }

    #[inline]
    pub fn get(&self, number: u64) -> Option<&TypeState> {
        self.states.get(&number).map(|state| &**state)
    }

    pub fn find(&self, space: SpaceId, ty: &TypeName) -> Option<(u64, &TypeState)> {
        self.number(space, ty).and_then(|number| Some((number, self.get(number)?)))
    }

    /// The state, for a change that a rollback undoes.
    pub fn edit(&mut self, number: u64) -> Option<&mut TypeState> {
        let state = self.states.get_mut(&number)?;
        self.undo.entry(number).or_insert_with(|| Some(state.clone()));
        Some(state)
    }

    /// Edits a type to what it has become in a shard's catalog, which is of no further use.
    pub fn take_from(&mut self, shard: &mut Self, number: u64) {
        if let Some((state, new)) = self.states.get_mut(&number).zip(shard.states.remove(&number)) {
            self.undo.entry(number).or_insert(Some(std::mem::replace(state, new)));
        }
    }

    /// Adds a type, or removes it.
    pub fn set(&mut self, number: u64, state: Option<TypeState>) {
        let before = self.replace(number, state.map(Box::new));
        self.undo.entry(number).or_insert(before);
    }

    fn replace(&mut self, number: u64, state: Option<Box<TypeState>>) -> Option<Box<TypeState>> {
        let before = self.states.remove(&number);
        self.by_number.remove(&number);
        for state in before.iter().chain(&state) {
            self.sums.note(state.space, number);
        }
        if let Some(before) = &before
            && let Some(types) = self.numbers.get_mut(&before.space)
            && types.get(&before.ty) == Some(&number)
        {
            types.remove(&before.ty);
            self.by_name.entry(before.space).and_modify(|types| _ = types.remove(&before.ty));
            if types.is_empty() {
                self.numbers.remove(&before.space);
                self.by_name.remove(&before.space);
                self.sums.forget(before.space);
            }
        }
        if let Some(state) = state {
            self.numbers.entry(state.space).or_default().insert(state.ty.clone(), number);
            self.by_name.entry(state.space).or_default().insert(state.ty.clone(), number);
            self.by_number.insert(number);
            self.states.insert(number, state);
        }
        before
    }

    pub fn spaces(&self) -> impl Iterator<Item = SpaceId> {
        self.by_name.keys().copied()
    }

    /// A space's types, by name.
    pub fn types(&self, space: SpaceId) -> impl Iterator<Item = (u64, &TypeState)> {
        let numbers = self.by_name.get(&space).into_iter().flat_map(BTreeMap::values);
        numbers.filter_map(|&number| Some((number, self.get(number)?)))
    }

    /// The periods of a type, oldest first.
    pub fn periods(&self, space: SpaceId, ty: TypeName) -> impl Iterator<Item = &TypeName> {
        self.by_name.get(&space).into_iter().flat_map(move |types| types.range(ty.periods())).map(|(ty, _)| ty)
    }

    /// The types from number `first` on.
    pub fn from(&self, first: u64) -> impl DoubleEndedIterator<Item = (u64, &TypeState)> {
        self.by_number.range(first..).filter_map(|&number| Some((number, self.get(number)?)))
    }

    /// The types that have uncommitted changes, in order.
    pub fn edited(&self) -> Vec<u64> {
        in_order(self.undo.keys())
    }

    /// A hash that is in memory, for work that leaves its value as it is.
    pub fn hash_mut(&mut self, number: u64) -> Option<&mut LazyHash> {
        self.states.get_mut(&number)?.hash.as_mut()
    }

    /// Frees a hash that has been stored.
    pub fn unload_hash(&mut self, number: u64) {
        if let Some(state) = self.states.get_mut(&number) {
            state.digest();
            state.hash = None;
        }
    }

    /// The sum over a space's types, with their uncommitted changes.
    pub fn digest_sum(&mut self, space: SpaceId) -> DigestSum {
        self.note_edits_in_sums();
        let Some(numbers) = self.by_name.get(&space) else { return DigestSum::default() };
        let term = |number| {
            let state = self.states.get(&number).filter(|state| numbers.get(&state.ty) == Some(&number))?;
            Some(DigestSum::of(&state.ty, &state.digest()))
        };
        self.sums.of(space, numbers.values().copied(), term)
    }

    fn note_edits_in_sums(&mut self) {
        if self.sums.is_empty() {
            return;
        }
        for number in self.undo.keys() {
            if let Some(state) = self.states.get(number) {
                self.sums.note(state.space, *number);
            }
        }
    }

    pub fn commit(&mut self) {
        self.note_edits_in_sums();
        self.undo.clear();
        self.undo.shrink_to(USUAL_EDITS);
    }

    pub fn rollback(&mut self) {
        for number in self.edited().into_iter().rev() {
            let before = self.undo.remove(&number).flatten();
            self.replace(number, before);
        }
    }
}

pub fn in_order<'a>(numbers: impl Iterator<Item = &'a u64>) -> Vec<u64> {
    let mut numbers = Vec::from_iter(numbers.copied());
    numbers.sort_unstable();
    numbers
}
