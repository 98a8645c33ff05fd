//! The older part of a long history's replay order, kept as stretches of its stored order.
//!
//! The two orders differ only where the history forks, so this takes no memory for a change that follows the one stored before it.

use std::collections::BTreeMap;

/// Changes of which each is stored right after the one before, and has that as its only parent.
#[derive(Debug, Clone, Copy)]
struct Stretch {
    place: usize,
    len: usize,
}

/// The ordinal of the change at each of the first places.
#[derive(Debug, Default)]
pub(super) struct Settled {
    /// By the ordinals of their first changes.
    stretches: BTreeMap<u64, Stretch>,
    /// Those ordinals, in replay order.
    firsts: Vec<u64>,
    len: usize,
}

impl Settled {
    pub fn len(&self) -> usize {
        self.len
    }

    /// About how many changes in memory would take as much.
    pub fn weight(&self) -> usize {
        self.firsts.len() / 4
    }

    pub fn push(&mut self, ordinal: u64, follows_only_last: bool) {
        let last = self.firsts.last().and_then(|first| Some((*first, self.stretches.get_mut(first)?)));
        match last {
            Some((first, stretch)) if follows_only_last && first + stretch.len as u64 == ordinal => stretch.len += 1,
            _ => {
                self.firsts.push(ordinal);
                self.stretches.insert(ordinal, Stretch { place: self.len, len: 1 });
            }
        }
        self.len += 1;
    }

    /// Keeps the first `len` places.
    pub fn truncate(&mut self, len: usize) {
        while let Some(first) = self.firsts.pop_if(|first| self.stretches[first].place >= len) {
            self.stretches.remove(&first);
        }
        if let Some(last) = self.firsts.last().and_then(|first| self.stretches.get_mut(first)) {
            last.len = last.len.min(len - last.place);
        }
        self.len = self.len.min(len);
    }

    /// The ordinal and the place with which a place's stretch begins.
    pub fn stretch_start(&self, place: usize) -> (u64, usize) {
        assert!(place < self.len, "the place is settled");
        let first = self.firsts[self.firsts.partition_point(|first| self.stretches[first].place <= place) - 1];
        (first, self.stretches[&first].place)
    }

    pub fn ordinal_at(&self, place: usize) -> u64 {
        let (first, start) = self.stretch_start(place);
        first + (place - start) as u64
    }

    pub fn place_of(&self, ordinal: u64) -> Option<usize> {
        let (first, stretch) = self.stretches.range(..=ordinal).next_back()?;
        let within = (ordinal - first) as usize;
        (within < stretch.len).then_some(stretch.place + within)
    }
}
