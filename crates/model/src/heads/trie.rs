//! A large set of ids as a binary trie, whose copies share all that they have not changed.
//!
//! Its shape follows from its ids alone, and each part keeps its hash once that is asked for. So two sets that have been
//! built apart can be compared again after a change, in time for the change.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use crate::ChangeId;

/// The most ids that lie side by side.
pub(super) const LEAF_IDS: usize = 64;
const ID_BITS: usize = 256;

/// It is never empty.
#[derive(Clone)]
pub(super) struct Trie {
    pub len: usize,
    /// See [`super::Heads::sum`].
    pub sum: u64,
    shape: Shape,
    hash: OnceLock<blake3::Hash>,
}

#[derive(Clone)]
enum Shape {
    /// In order.
    Leaf(Vec<ChangeId>),
    /// All ids start with the first `bit` bits of `stem`, and the next bit divides them.
    Fork { stem: ChangeId, bit: usize, halves: [Arc<Trie>; 2] },
}

pub(super) fn sum(ids: &[ChangeId]) -> u64 {
    ids.iter().fold(0, |sum, id| sum.wrapping_add(u64::from_le_bytes(id.0.as_chunks().0[0])))
}

fn bit_of(id: &ChangeId, bit: usize) -> usize {
    usize::from(id.0[bit / 8] >> (7 - bit % 8) & 1)
}

/// How many first bits two ids share.
fn shared_bits(one: &ChangeId, other: &ChangeId) -> usize {
    let first = one.0.iter().zip(other.0).map(|(one, other)| one ^ other).enumerate().find(|(_, bits)| *bits != 0);
    first.map_or(ID_BITS, |(at, bits)| 8 * at + bits.leading_zeros() as usize)
}

impl Trie {
    /// `ids` are sorted and distinct, and there are some.
    pub fn new(ids: &[ChangeId]) -> Self {
        if ids.len() <= LEAF_IDS {
            return Self { len: ids.len(), sum: sum(ids), shape: Shape::Leaf(ids.to_vec()), hash: OnceLock::new() };
        }
        let bit = shared_bits(&ids[0], &ids[ids.len() - 1]);
        let (low, high) = ids.split_at(ids.partition_point(|id| bit_of(id, bit) == 0));
        Self::fork(ids[0], bit, [low, high].map(|ids| Self::new(ids).into()))
    }

    fn fork(stem: ChangeId, bit: usize, halves: [Arc<Self>; 2]) -> Self {
        let (len, sum) = (halves[0].len + halves[1].len, halves[0].sum.wrapping_add(halves[1].sum));
        Self { len, sum, shape: Shape::Fork { stem, bit, halves }, hash: OnceLock::new() }
    }

    pub fn has(&self, id: &ChangeId) -> bool {
        match &self.shape {
            Shape::Leaf(ids) => ids.binary_search(id).is_ok(),
            Shape::Fork { bit, halves, .. } => halves[bit_of(id, *bit)].has(id),
        }
    }

    /// Adds an id that it lacks.
    pub fn insert(&mut self, id: ChangeId) {
        match &mut self.shape {
            Shape::Leaf(ids) => {
                let (before, after) = ids.split_at(ids.partition_point(|other| *other < id));
                *self = Self::new(&[before, &[id], after].concat());
            }
            Shape::Fork { stem, bit, halves } if shared_bits(stem, &id) >= *bit => {
                Arc::make_mut(&mut halves[bit_of(&id, *bit)]).insert(id);
                self.len += 1;
                self.sum = self.sum.wrapping_add(sum(&[id]));
                self.hash = OnceLock::new();
            }
            Shape::Fork { stem, .. } => {
                let bit = shared_bits(stem, &id);
                let mut halves = [Self::new(&[id]), self.clone()].map(Arc::new);
                halves.rotate_left(bit_of(&id, bit));
                *self = Self::fork(id, bit, halves);
            }
        }
    }

    /// Takes out an id that it has, beside others.
    pub fn remove(&mut self, id: &ChangeId) {
        match &mut self.shape {
            Shape::Fork { bit, halves, .. } if self.len > LEAF_IDS + 1 => {
                let side = bit_of(id, *bit);
                if halves[side].len == 1 {
                    *self = Self::clone(&halves[1 - side]);
                } else {
                    Arc::make_mut(&mut halves[side]).remove(id);
                    self.len -= 1;
                    self.sum = self.sum.wrapping_sub(sum(&[*id]));
                    self.hash = OnceLock::new();
                }
            }
            _ => *self = Self::new(&Vec::from_iter(Leaves::of(Some(self)).flatten().copied().filter(|it| it != id))),
        }
    }

    fn hash(&self) -> &blake3::Hash {
        self.hash.get_or_init(|| {
            let mut bytes = Vec::with_capacity(1 + size_of::<ChangeId>() * LEAF_IDS);
            match &self.shape {
                Shape::Leaf(ids) => {
                    for id in ids {
                        bytes.extend_from_slice(&id.0);
                    }
                }
                Shape::Fork { halves, .. } => {
                    for half in halves {
                        bytes.extend_from_slice(half.hash().as_bytes());
                    }
                    // No leaf has an odd length.
                    bytes.push(0);
                }
            }
            blake3::hash(&bytes)
        })
    }

    pub fn is_same(&self, other: &Self) -> bool {
        std::ptr::eq(self, other) || self.len == other.len && self.hash() == other.hash()
    }

    /// The least part that has all of its ids which `other` could have.
    fn part_around(&self, other: &Self) -> &Self {
        let (stem, stem_bits) = match &other.shape {
            Shape::Leaf(ids) => (&ids[0], shared_bits(&ids[0], &ids[ids.len() - 1])),
            Shape::Fork { stem, bit, .. } => (stem, *bit),
        };
        let mut part = self;
        while let Shape::Fork { bit, halves, .. } = &part.shape
            && *bit < stem_bits
        {
            part = &halves[bit_of(stem, *bit)];
        }
        part
    }

    /// The leaf with the id of this rank, and the rank of its first.
    fn leaf_at(&self, rank: usize) -> (&[ChangeId], usize) {
        match &self.shape {
            Shape::Leaf(ids) => (ids, 0),
            Shape::Fork { halves: [low, _], .. } if rank < low.len => low.leaf_at(rank),
            Shape::Fork { halves: [low, high], .. } => {
                let (ids, first) = high.leaf_at(rank - low.len);
                (ids, low.len + first)
            }
        }
    }
}

/// The ids that the first of a `pair` has and the second lacks, in order. Parts that are the same are passed over.
pub(super) fn difference<'a>(pair: Option<(&'a Trie, &'a Trie)>) -> impl Iterator<Item = &'a ChangeId> {
    let mut pairs = Vec::from_iter(pair);
    let next_leaf = move || {
        loop {
            let (own, other) = pairs.pop()?;
            let other = other.part_around(own);
            match &own.shape {
                _ if own.is_same(other) => {}
                Shape::Leaf(ids) => return Some(ids.iter().filter(|id| !other.has(id))),
                Shape::Fork { halves, .. } => pairs.extend(halves.iter().rev().map(|half| (&**half, other))),
            }
        }
    };
    std::iter::from_fn(next_leaf).flatten()
}

/// The leaves of a trie, if there is one, in order.
#[derive(Clone)]
pub(super) struct Leaves<'a> {
    trie: Option<&'a Trie>,
    /// Of the ids that are left.
    ranks: Range<usize>,
}

impl<'a> Leaves<'a> {
    #[inline]
    pub fn of(trie: Option<&'a Trie>) -> Self {
        Self { trie, ranks: 0..trie.map_or(0, |trie| trie.len) }
    }
}

impl<'a> Iterator for Leaves<'a> {
    type Item = &'a [ChangeId];

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (ids, _) = self.trie?.leaf_at(self.ranks.clone().next()?);
        self.ranks.start += ids.len();
        Some(ids)
    }
}

impl DoubleEndedIterator for Leaves<'_> {
    fn next_back(&mut self) -> Option<Self::Item> {
        let ids;
        (ids, self.ranks.end) = self.trie?.leaf_at(self.ranks.clone().next_back()?);
        Some(ids)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    impl Trie {
        /// The ids in the leaves that have no hash yet, plus one for each such fork.
        fn unhashed(&self) -> usize {
            match &self.shape {
                _ if self.hash.get().is_some() => 0,
                Shape::Leaf(ids) => ids.len(),
                Shape::Fork { halves, .. } => 1 + halves[0].unhashed() + halves[1].unhashed(),
            }
        }
    }

    #[test]
    fn comparing_two_sets_again_takes_time_for_what_has_changed() {
        let id = |number: u32| ChangeId(blake3::hash(&number.to_le_bytes()).into());
        let ids = Vec::from_iter(BTreeSet::from_iter((0..30_000).map(id)));
        let (mut known, mut held) = (Trie::new(&ids), Trie::new(&ids));
        assert!(known.is_same(&held));
        for new in (30_000..30_100).map(id) {
            let before = known.clone();
            for trie in [&mut known, &mut held] {
                trie.insert(new);
            }
            assert!(known.unhashed() + held.unhashed() < 3 * LEAF_IDS);
            assert!(known.is_same(&held) && difference(Some((&held, &before))).eq([&new]));
        }
    }

    proptest! {
        /// Ids that are mostly zeros share starts of every length.
        #[test]
        fn its_shape_follows_from_its_ids_alone(edits in prop::collection::vec((0..4_usize, 0..90_u8), 1..900)) {
            let id = |(at, byte): (usize, u8)| ChangeId(std::array::from_fn(|it| if it == 10 * at { byte } else { 0 }));
            let (mut plain, mut trie) = (BTreeSet::from([id((3, 200))]), Trie::new(&[id((3, 200))]));
            let mut earlier = (plain.clone(), trie.clone());
            let mut sorted = edits.clone();
            sorted.sort_unstable();
            let edits = sorted.iter().rev().map(|it| (true, it)).chain(edits.iter().map(|it| (false, it)));
            for (step, (adds, &edit)) in edits.enumerate() {
                match adds {
                    true if plain.insert(id(edit)) => trie.insert(id(edit)),
                    false if plain.remove(&id(edit)) => trie.remove(&id(edit)),
                    _ => continue,
                }
                let ids = Vec::from_iter(plain.iter().copied());
                prop_assert!(trie.is_same(&Trie::new(&ids)) && trie.sum == sum(&ids));
                prop_assert!(Leaves::of(Some(&trie)).flatten().rev().eq(plain.iter().rev()));
                prop_assert!(difference(Some((&trie, &earlier.1))).eq(plain.difference(&earlier.0)));
                prop_assert!(difference(Some((&earlier.1, &trie))).eq(earlier.0.difference(&plain)));
                if step % 53 == 0 {
                    earlier = (plain.clone(), trie.clone());
                }
            }
        }
    }
}
