//! Sets of change ids: a tree's heads, or a change's parents.
//!
//! Nearly all have one id, but a tree may have any number of heads. A large set is kept in a trie, so that
//! copying it, changing it and comparing it again all leave most of it untouched.

mod trie;

use std::{
    fmt,
    hash::{Hash, Hasher},
    ops::{Deref, Range},
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize, ser::SerializeSeq};
use smallvec::SmallVec;
use trie::{LEAF_IDS, Leaves, Trie};

use crate::{
    Change, ChangeId, TreeId,
    codec::{Malformed, Reader, put_varint},
};

type Ids = SmallVec<[ChangeId; 1]>;

/// Change ids, sorted and distinct. One fits without allocating. Held heads are empty where nothing is held.
///
/// It dereferences to a slice, which for a large set takes a copy. Its own methods take none.
#[derive(Clone, Deserialize)]
#[serde(from = "Ids")]
pub struct Heads(Form);

#[derive(Clone)]
enum Form {
    One(ChangeId),
    Few(Vec<ChangeId>),
    Many(Arc<Many>),
}

/// More ids than a leaf takes.
struct Many {
    trie: Trie,
    joined: OnceLock<Vec<ChangeId>>,
}

impl Clone for Many {
    /// A copy is made only to be changed.
    fn clone(&self) -> Self {
        Self { trie: self.trie.clone(), joined: OnceLock::new() }
    }
}

impl Many {
    fn edit(self: &mut Arc<Self>) -> &mut Trie {
        let many = Arc::make_mut(self);
        many.joined = OnceLock::new();
        &mut many.trie
    }
}

/// Where a pull goes on in a tree's history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Since {
    /// With whatever these heads do not cover.
    Heads(Heads),
    /// With these of its changes, counted from 1 in the order that the answering replica has. Another's order differs.
    Changes(Range<u64>),
    /// With a guess, by somebody who holds too many heads to name them.
    Guess(Box<Guess>),
}

/// Replicas store a tree's changes in nearly one order, so the number that one holds says about where it goes on.
///
/// The answer has the changes from there to the last of `lacked`. One that is too late brings changes without their parents.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guess {
    /// How many changes to leave out, unless one of `lacked` is among them.
    pub skipped: u64,
    /// Some known heads that are not held.
    pub lacked: Heads,
    /// Some held heads that are not known heads. Any that the answering replica lacks shows that it has lost content.
    pub replaced: Heads,
}

impl Since {
    /// How many changes it names.
    pub fn named(&self) -> usize {
        match self {
            Self::Heads(held) => held.len(),
            Self::Changes(_) => 0,
            Self::Guess(guess) => guess.lacked.len() + guess.replaced.len(),
        }
    }
}

impl Heads {
    /// The set of `id` alone.
    pub fn one(id: ChangeId) -> Self {
        Self(Form::One(id))
    }

    fn from_sorted(ids: Vec<ChangeId>) -> Self {
        match ids[..] {
            [id] => Self::one(id),
            _ if ids.len() <= LEAF_IDS => Self(Form::Few(ids)),
            _ => Self(Form::Many(Many { trie: Trie::new(&ids), joined: OnceLock::new() }.into())),
        }
    }

    /// A small set's ids, or else a large one's trie.
    #[inline]
    fn split(&self) -> (&[ChangeId], Option<&Trie>) {
        match &self.0 {
            Form::One(id) => (std::slice::from_ref(id), None),
            Form::Few(ids) => (ids, None),
            Form::Many(many) => (&[], Some(&many.trie)),
        }
    }

    /// How many ids there are.
    #[inline]
    pub fn len(&self) -> usize {
        if let Form::Many(many) = &self.0 { many.trie.len } else { self.split().0.len() }
    }

    /// Whether there is none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The ids, in order.
    #[inline]
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &ChangeId> + Clone {
        let (few, trie) = self.split();
        few.iter().chain(Leaves::of(trie).flatten())
    }

    /// The wrapping sum of the ids' first eight bytes, little-endian. A large set has it at hand.
    pub fn sum(&self) -> u64 {
        if let Form::Many(many) = &self.0 { many.trie.sum } else { trie::sum(self.split().0) }
    }

    /// The least id.
    #[inline]
    pub fn first(&self) -> Option<&ChangeId> {
        self.iter().next()
    }

    /// The id, if there is exactly one.
    #[inline]
    pub fn sole(&self) -> Option<ChangeId> {
        if let Form::One(id) = self.0 { Some(id) } else { None }
    }

    /// Whether `id` is in the set.
    #[inline]
    pub fn has(&self, id: &ChangeId) -> bool {
        match &self.0 {
            Form::One(own) => own == id,
            Form::Few(ids) => ids.binary_search(id).is_ok(),
            Form::Many(many) => many.trie.has(id),
        }
    }

    /// Adds `id`, if it is not there.
    pub fn insert(&mut self, id: ChangeId) {
        if let Form::Many(many) = &mut self.0 {
            if !many.trie.has(&id) {
                many.edit().insert(id);
            }
        } else if self.is_empty() {
            *self = Self::one(id);
        } else if let Err(at) = self.binary_search(&id) {
            *self = Self::from_sorted([&self[..at], &[id], &self[at..]].concat());
        }
    }

    /// Takes `id` out, if it is there.
    pub fn remove(&mut self, id: &ChangeId) {
        match &mut self.0 {
            Form::One(own) if own == id => *self = Self::default(),
            Form::One(_) => {}
            Form::Few(ids) => {
                ids.retain(|own| own != id);
                *self = Self::from_sorted(std::mem::take(ids));
            }
            Form::Many(many) => {
                if many.trie.has(id) {
                    many.edit().remove(id);
                }
                if self.len() <= LEAF_IDS {
                    *self = Self::from_sorted(self.iter().copied().collect());
                }
            }
        }
    }

    /// Takes in a change that the tree did not have, and whose parents it has.
    pub fn advance(&mut self, change: &Change) {
        if change.is_purge() {
            *self = Self::one(change.id());
        } else {
            self.replace(&change.parents, change.id());
        }
    }

    /// Whether they include the purge of `tree`. Anybody can work that id out, so only the signed change proves an erasure.
    pub fn has_purge_of(&self, tree: TreeId) -> bool {
        self.has(&tree.erased_head())
    }

    /// [`Heads::advance`], for a change known by its parents and id.
    pub fn replace(&mut self, parents: &Heads, id: ChangeId) {
        for parent in parents.iter() {
            self.remove(parent);
        }
        self.insert(id);
    }

    /// The ids that `other` lacks, in order. What two large sets have in common is passed over.
    pub fn difference<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = ChangeId> + 'a {
        let tries = self.split().1.zip(other.split().1);
        let plain = tries.is_none().then(|| self.iter().filter(|id| !other.has(id)));
        plain.into_iter().flatten().chain(trie::difference(tries)).copied()
    }

    /// Appends the count and the ids.
    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.len() as u64);
        for id in self.iter() {
            out.extend_from_slice(&id.0);
        }
    }

    /// Reads what [`Heads::encode`] wrote.
    pub fn decode(input: &mut Reader<'_>) -> Result<Self, Malformed> {
        let count = input.count(32)?;
        if count == 1 {
            return Ok(Self::one(ChangeId(input.array()?)));
        }
        let ids: Vec<_> = input.slice(32 * count)?.as_chunks().0.iter().copied().map(ChangeId).collect();
        if ids.is_sorted_by(|a, b| a < b) { Ok(Self::from_sorted(ids)) } else { Err(Malformed("ids out of order")) }
    }
}

impl Default for Heads {
    fn default() -> Self {
        Self(Form::Few(Vec::new()))
    }
}

impl PartialEq for Heads {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        match (&self.0, &other.0) {
            (Form::One(own), Form::One(other)) => own == other,
            (Form::Many(own), Form::Many(other)) => own.trie.is_same(&other.trie),
            (Form::Few(own), Form::Few(other)) => own == other,
            _ => false,
        }
    }
}

impl Eq for Heads {}

impl Hash for Heads {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.len().hash(state);
        for id in self.iter() {
            id.hash(state);
        }
    }
}

impl fmt::Debug for Heads {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl Serialize for Heads {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut ids = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|id| ids.serialize_element(id))?;
        ids.end()
    }
}

impl Deref for Heads {
    type Target = [ChangeId];

    #[inline]
    fn deref(&self) -> &[ChangeId] {
        match &self.0 {
            Form::Many(many) => many.joined.get_or_init(|| self.iter().copied().collect()),
            _ => self.split().0,
        }
    }
}

impl From<Ids> for Heads {
    fn from(mut ids: Ids) -> Self {
        ids.sort_unstable();
        ids.dedup();
        if let [id] = ids[..] { Self::one(id) } else { Self::from_sorted(ids.into_vec()) }
    }
}

impl FromIterator<ChangeId> for Heads {
    fn from_iter<I: IntoIterator<Item = ChangeId>>(ids: I) -> Self {
        Ids::from_iter(ids).into()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn id(number: u16) -> ChangeId {
        ChangeId(blake3::hash(&number.to_le_bytes()).into())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]

        #[test]
        fn a_set_and_its_earlier_copies_behave_as_plain_sets(edits in prop::collection::vec(0..300_u16, 0..900)) {
            let (mut heads, mut plain) = (Heads::default(), BTreeSet::new());
            let mut earlier = (heads.clone(), plain.clone());
            let removals = (0..300).map(|number| (false, number));
            for (step, (adds, number)) in edits.iter().map(|number| (true, *number)).chain(removals).enumerate() {
                if adds && step % 4 > 0 {
                    heads.insert(id(number));
                    plain.insert(id(number));
                } else {
                    heads.remove(&id(number));
                    plain.remove(&id(number));
                }
                prop_assert!(heads.len() == plain.len() && heads[..].iter().eq(&plain) && earlier.0.iter().eq(&earlier.1));
                prop_assert_eq!(heads.has(&id(7)), plain.contains(&id(7)));
                prop_assert_eq!(heads.sole().is_some(), plain.len() == 1);
                prop_assert!(heads.difference(&earlier.0).eq(plain.difference(&earlier.1).copied()));
                prop_assert!(earlier.0.difference(&heads).eq(earlier.1.difference(&plain).copied()));
                prop_assert_eq!(heads == earlier.0, plain == earlier.1);
                if step % 37 == 0 {
                    let mut bytes = Vec::new();
                    heads.encode(&mut bytes);
                    prop_assert_eq!(&postcard::to_stdvec(&heads).unwrap(), &bytes);
                    prop_assert_eq!(&Heads::decode(&mut Reader::new(&bytes)).unwrap(), &heads);
                    earlier = (heads.clone(), plain.clone());
                }
            }
        }
    }
}
