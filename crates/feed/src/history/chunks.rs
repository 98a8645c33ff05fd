//! A double-ended queue that grows and shrinks a chunk at a time.
//!
//! One ring would have to be copied whole in order to grow, which stops the node's thread and briefly takes its memory
//! twice.

use std::{
    collections::VecDeque,
    ops::{Index, IndexMut},
};

const CHUNK_ITEMS: usize = 1024;

#[derive(Debug)]
pub(super) struct Chunks<T> {
    /// None is empty, and all but the first and the last are full.
    chunks: VecDeque<VecDeque<T>>,
    /// For how many items there is room before the first in its chunk. No item ever moves to another chunk.
    vacant: usize,
    len: usize,
}

impl<T> Chunks<T> {
    pub fn new() -> Self {
        Self { chunks: VecDeque::new(), vacant: 0, len: 0 }
    }

    /// An empty queue, to be filled from the front and [put before](Chunks::prepend) the item at this place.
    pub fn to_go_before(&self, at: usize) -> Self {
        Self { vacant: (self.vacant + at) % CHUNK_ITEMS, ..Self::new() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn vacant(&self) -> usize {
        self.vacant
    }

    pub fn push_back(&mut self, item: T) {
        match self.chunks.back_mut().filter(|_| !(self.vacant + self.len).is_multiple_of(CHUNK_ITEMS)) {
            Some(last) => last.push_back(item),
            None => self.chunks.push_back(self.chunk_of(item)),
        }
        self.len += 1;
    }

    pub fn push_front(&mut self, item: T) {
        match self.chunks.front_mut().filter(|_| self.vacant > 0) {
            Some(first) => first.push_front(item),
            None => self.chunks.push_front(self.chunk_of(item)),
        }
        (self.vacant, self.len) = ((self.vacant + CHUNK_ITEMS - 1) % CHUNK_ITEMS, self.len + 1);
    }

    /// Puts a queue that was [made for it](Chunks::to_go_before) in front. Moves the items of one chunk at most.
    pub fn prepend(&mut self, mut older: Self) {
        assert_eq!((older.vacant + older.len) % CHUNK_ITEMS, self.vacant, "the chunks do not line up");
        if let Some(last) = older.chunks.back_mut().filter(|_| self.vacant > 0) {
            last.extend(self.chunks.pop_front().unwrap_or_default());
        }
        older.chunks.append(&mut self.chunks);
        *self = Self { len: older.len + self.len, ..older };
    }

    /// Most histories stay short, so only a further chunk gets all its room at once.
    fn chunk_of(&self, item: T) -> VecDeque<T> {
        let mut chunk = VecDeque::with_capacity(if self.chunks.is_empty() { 1 } else { CHUNK_ITEMS });
        chunk.push_back(item);
        chunk
    }

    pub fn pop_front(&mut self) -> Option<T> {
        let item = self.chunks.front_mut()?.pop_front()?;
        self.chunks.pop_front_if(|first| first.is_empty());
        (self.vacant, self.len) = ((self.vacant + 1) % CHUNK_ITEMS, self.len - 1);
        Some(item)
    }

    /// Frees the room that a short queue has left in its chunks.
    pub fn shrink_to_fit(&mut self) {
        if self.len < CHUNK_ITEMS {
            self.chunks.iter_mut().for_each(VecDeque::shrink_to_fit);
        }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.chunks.iter_mut().flatten()
    }

    /// The chunk that has the item at `at`, and its place there.
    #[inline]
    fn locate(&self, at: usize) -> (usize, usize) {
        match at.checked_sub(self.chunks[0].len()) {
            None => (0, at),
            Some(beyond) => (1 + beyond / CHUNK_ITEMS, beyond % CHUNK_ITEMS),
        }
    }
}

impl<T> Index<usize> for Chunks<T> {
    type Output = T;

    #[inline]
    fn index(&self, at: usize) -> &T {
        let (chunk, within) = self.locate(at);
        &self.chunks[chunk][within]
    }
}

impl<T> IndexMut<usize> for Chunks<T> {
    #[inline]
    fn index_mut(&mut self, at: usize) -> &mut T {
        let (chunk, within) = self.locate(at);
        &mut self.chunks[chunk][within]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_acts_as_one_queue_whatever_happens_at_its_ends() {
        let (mut chunks, mut model, mut items) = (Chunks::new(), VecDeque::new(), 0..);
        for step in 0..300_usize {
            let count = [1, 700, CHUNK_ITEMS, 3, 2500, CHUNK_ITEMS - 1, 40][step % 7];
            for item in items.by_ref().take(count) {
                match step % 5 {
                    0 | 3 => (chunks.push_back(item), model.push_back(item)).0,
                    1 => (chunks.push_front(item), model.push_front(item)).0,
                    _ => (0..2).for_each(|_| assert_eq!(chunks.pop_front(), model.pop_front())),
                }
            }
            if step % 4 == 0 {
                let mut older = chunks.to_go_before(0);
                items.by_ref().take(count - 1).for_each(|item| (older.push_front(item), model.push_front(item)).0);
                chunks.prepend(older);
            }
            chunks.shrink_to_fit();
            assert!((0..chunks.len()).map(|at| chunks[at]).eq(model.iter().copied()));
            assert!(chunks.iter_mut().eq(model.iter_mut()));
        }
    }
}
