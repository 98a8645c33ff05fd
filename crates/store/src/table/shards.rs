//! A table's overlay in shards. All keys of a type are in one, so different threads can write different types.

use super::{Table, key::rank, overlay::Overlay};

/// How many shards a node's tables of trees have. Any other table has one.
pub const SHARDS: usize = 8;

/// The shard of the type with this number.
#[inline]
pub fn shard_of(number: u64) -> usize {
    (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SHARDS.ilog2())) as usize
}

#[derive(Debug)]
pub struct Shards(Vec<Overlay>);

impl Shards {
    pub fn new(is_split: bool) -> Self {
        Self(std::iter::repeat_with(Overlay::default).take(if is_split { SHARDS } else { 1 }).collect())
    }

    /// Leaves as many empty ones.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::new(self.0.len() > 1))
    }

    #[inline]
    fn place(&self, rank: u128) -> usize {
        shard_of((rank >> 64) as u64) & (self.0.len() - 1)
    }

    /// The one for keys with this start, which has a type's whole number if there are several.
    #[inline]
    pub fn of(&self, start: &[u8]) -> &Overlay {
        debug_assert!(self.0.len() == 1 || start.len() >= size_of::<u64>());
        &self.0[self.place(rank(start))]
    }

    #[inline]
    pub fn of_mut(&mut self, key: &[u8]) -> &mut Overlay {
        let place = self.place(rank(key));
        &mut self.0[place]
    }

    /// Those that may have keys with this start.
    pub fn within(&self, start: &[u8]) -> &[Overlay] {
        if start.len() < size_of::<u64>() { &self.0 } else { std::slice::from_ref(self.of(start)) }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Overlay> {
        self.0.iter_mut()
    }

    /// [`Overlay::warm`], for ranks in any of them. It reorders the ranks.
    pub fn warm(&self, ranks: &mut [u128], inserting: bool) {
        ranks.sort_unstable_by_key(|rank| self.place(*rank));
        for ranks in ranks.chunk_by(|one, next| self.place(*one) == self.place(*next)) {
            self.0[self.place(ranks[0])].warm(ranks, inserting);
        }
    }
}

impl Table {
    /// A table for the keys of one shard, which takes that shard's overlay along until [`Table::take_back`].
    pub fn lend(&mut self, shard: usize) -> Self {
        let overlay = Shards(vec![std::mem::take(&mut self.overlay.0[shard])]);
        Self {
            shape: self.shape.clone(),
            overlay,
            frozen: self.frozen.clone(),
            runs: self.runs.clone(),
            growing: None,
            merge_through: 0,
            unwanted: Vec::new(),
        }
    }

    pub fn take_back(&mut self, shard: usize, lent: &mut Self) {
        std::mem::swap(&mut self.overlay.0[shard], &mut lent.overlay.0[0]);
    }

    /// A table with nothing in it.
    pub fn blank(&self) -> Self {
        Self {
            shape: self.shape.clone(),
            overlay: Shards::new(false),
            frozen: None,
            runs: Vec::new(),
            growing: None,
            merge_through: 0,
            unwanted: Vec::new(),
        }
    }
}
