//! Sets of change ids: a tree's heads, or a change's parents.
//!
//! Nearly all have one id, but a tree may have any number of heads. A large set is kept in parts that its copies
//! share, so that copying it, changing it and comparing it with an earlier copy all leave most of it untouched.

use std::{
    cmp::Ordering,
    fmt,
    hash::{Hash, Hasher},
    ops::{Deref, Range},
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize, ser::SerializeSeq};
use smallvec::SmallVec;

use crate::{
    Change, ChangeId,
    codec::{Malformed, Reader, put_varint},
};

/// The most ids that lie side by side.
const PART_IDS: usize = 64;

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

struct Many {
    /// In order. None is empty.
    parts: Vec<Arc<Vec<ChangeId>>>,
    len: usize,
    joined: OnceLock<Vec<ChangeId>>,
}

impl Clone for Many {
    /// A copy is made only to be changed.
    fn clone(&self) -> Self {
        Self { parts: self.parts.clone(), len: self.len, joined: OnceLock::new() }
    }
}

impl Many {
    /// The part that has `id` or would take it, and the outcome of a search of that part.
    fn search(&self, id: &ChangeId) -> (usize, Result<usize, usize>) {
        let part = self.parts.partition_point(|part| part[0] <= *id).saturating_sub(1);
        (part, self.parts[part].binary_search(id))
    }

    fn edit(&mut self, part: usize, edit: impl FnOnce(&mut Vec<ChangeId>)) {
        let ids = Arc::make_mut(&mut self.parts[part]);
        self.len -= ids.len();
        edit(ids);
        self.len += ids.len();
        self.joined = OnceLock::new();
        if ids.is_empty() {
            self.parts.remove(part);
        } else if ids.len() > PART_IDS {
            let upper = ids.split_off(PART_IDS / 2);
            ids.shrink_to_fit();
            self.parts.insert(part + 1, upper.into());
        }
    }
}

/// Where a pull goes on in a tree's history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Since {
    /// With whatever these heads do not cover.
    Heads(Heads),
    /// With these of its changes, counted from 1 in the order that the answering replica has. Another's order differs.
    Changes(Range<u64>),
}

impl Heads {
    /// The set of `id` alone.
    pub fn one(id: ChangeId) -> Self {
        Self(Form::One(id))
    }

    fn from_sorted(ids: Vec<ChangeId>) -> Self {
        match ids[..] {
            [id] => Self::one(id),
            _ if ids.len() <= PART_IDS => Self(Form::Few(ids)),
            _ => {
                let parts = ids.chunks(PART_IDS).map(|part| part.to_vec().into()).collect();
                Self(Form::Many(Many { parts, len: ids.len(), joined: OnceLock::new() }.into()))
            }
        }
    }

    /// A small set's ids, or else a large one's parts.
    #[inline]
    fn split(&self) -> (&[ChangeId], &[Arc<Vec<ChangeId>>]) {
        match &self.0 {
            Form::One(id) => (std::slice::from_ref(id), &[]),
            Form::Few(ids) => (ids, &[]),
            Form::Many(many) => (&[], &many.parts),
        }
    }

    /// How many ids there are.
    #[inline]
    pub fn len(&self) -> usize {
        if let Form::Many(many) = &self.0 { many.len } else { self.split().0.len() }
    }

    /// Whether there is none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The ids, in order.
    #[inline]
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &ChangeId> + Clone {
        let (few, parts) = self.split();
        few.iter().chain(parts.iter().flat_map(|part| part.iter()))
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
            Form::Many(many) => many.search(id).1.is_ok(),
        }
    }

    /// Adds `id`, if it is not there.
    pub fn insert(&mut self, id: ChangeId) {
        if let Form::Many(many) = &mut self.0 {
            if let (part, Err(at)) = many.search(&id) {
                Arc::make_mut(many).edit(part, |ids| {
                    ids.reserve_exact(1);
                    ids.insert(at, id);
                });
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
                if let (part, Ok(at)) = many.search(id) {
                    Arc::make_mut(many).edit(part, |ids| _ = ids.remove(at));
                }
                if self.len() <= PART_IDS / 2 {
                    *self = Self::from_sorted(self.iter().copied().collect());
                }
            }
        }
    }

    /// Takes in a change that the tree did not have, and whose parents it has.
    pub fn advance(&mut self, change: &Change) {
        self.replace(&change.parents, change.id());
    }

    /// [`Heads::advance`], for a change known by its parents and id.
    pub fn replace(&mut self, parents: &Heads, id: ChangeId) {
        parents.iter().for_each(|parent| self.remove(parent));
        self.insert(id);
    }

    /// The ids that `other` lacks, in order. Parts that the two share are passed over.
    pub fn difference<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = ChangeId> + 'a {
        let [(mut own, mut own_parts), (mut others, mut other_parts)] = [self.split(), other.split()];
        let refill = |ids: &mut &'a [ChangeId], parts: &mut &'a [Arc<Vec<ChangeId>>]| {
            if ids.is_empty() {
                *ids = parts.split_off_first().map_or(&[], |part| part);
            }
        };
        if std::ptr::eq(own_parts, other_parts) {
            (own_parts, other_parts) = (&[], &[]);
        }
        std::iter::from_fn(move || {
            loop {
                refill(&mut own, &mut own_parts);
                refill(&mut others, &mut other_parts);
                if !own.is_empty() && std::ptr::eq(own, others) {
                    (own, others) = (&[], &[]);
                    continue;
                }
                let id = own.first()?;
                match others.first().map_or(Ordering::Less, |other| id.cmp(other)) {
                    Ordering::Less => return own.split_off_first().copied(),
                    Ordering::Equal => (own, others) = (&own[1..], &others[1..]),
                    Ordering::Greater => others = &others[1..],
                }
            }
        })
    }

    /// Appends the count and the ids.
    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.len() as u64);
        self.iter().for_each(|id| out.extend_from_slice(&id.0));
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
            (Form::Many(own), Form::Many(other)) if Arc::ptr_eq(own, other) => true,
            _ => self.len() == other.len() && self.difference(other).next().is_none(),
        }
    }
}

impl Eq for Heads {}

impl Hash for Heads {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.len().hash(state);
        self.iter().for_each(|id| id.hash(state));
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

    #[test]
    fn a_changed_copy_shares_all_but_a_part_or_two() {
        let heads: Heads = (0..10_000).map(id).collect();
        let mut copy = heads.clone();
        copy.replace(&Heads::one(id(5)), id(10_000));
        let own = copy.split().1.iter().filter(|part| Arc::strong_count(part) == 1);
        assert!(own.map(|part| part.len()).sum::<usize>() <= 2 * PART_IDS + 1);
    }
}
