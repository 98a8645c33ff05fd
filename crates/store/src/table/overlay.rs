//! A table's recent writes, in memory.

use std::collections::{BTreeMap, btree_map};

use super::key::Key;

/// What an entry of the map costs, in a node that is two thirds full.
const ENTRY_BYTES: usize = 88;

/// Where a value is in the arena. A removed key has none.
#[derive(Debug, Clone, Copy)]
pub struct Span {
    start: u32,
    len: u32,
}

const REMOVED: Span = Span { start: u32::MAX, len: 0 };

/// Values go in one arena that only grows, so an old [`Span`] is all it takes to undo a write.
#[derive(Debug, Default)]
pub struct Overlay {
    map: BTreeMap<Key, Span>,
    arena: Vec<u8>,
}

impl Overlay {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.map.len() * ENTRY_BYTES + self.arena.len()
    }

    pub fn arena_len(&self) -> usize {
        self.arena.len()
    }

    #[inline]
    pub fn value(&self, span: Span) -> Option<&[u8]> {
        (span.start != REMOVED.start).then(|| &self.arena[span.start as usize..][..span.len as usize])
    }

    /// Sets or removes a key, and returns what the overlay had for it.
    pub fn put(&mut self, key: Key, value: Option<&[u8]>) -> Option<Span> {
        let span = value.map_or(REMOVED, |value| Span { start: self.arena.len() as u32, len: value.len() as u32 });
        self.arena.extend_from_slice(value.unwrap_or_default());
        self.map.insert(key, span)
    }

    /// Makes the overlay have `span`, or nothing at all, for `key`. Returns what it had.
    pub fn restore(&mut self, key: Key, span: Option<Span>) -> Option<Span> {
        match span {
            Some(span) => self.map.insert(key, span),
            None => self.map.remove(&key),
        }
    }

    /// Frees the values that were put since the arena had this length, and are no longer named.
    pub fn truncate(&mut self, arena_len: usize) {
        self.arena.truncate(arena_len);
    }

    pub fn from(&self, key: &[u8]) -> btree_map::Range<'_, Key, Span> {
        self.map.range(Key::new(key)..)
    }
}
