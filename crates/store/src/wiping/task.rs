//! What is left to do for erased trees. It is in the metadata, so a restart goes on with it.

use instep_model::codec::Reader;

use crate::{
    Offset, Result,
    index::{Index, Section, TableId},
};

/// In the order in which they are taken up. The numbers are stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// List the records of a history, from its offset back. The value is the tree.
    Walk = 0,
    /// Go on storing a type again, beyond its offset. The value is the next tree.
    Copying = 1,
    /// Clear the commit log and the outbox's files, and zero the records whose varint starts and ends are the value.
    Clear = 2,
    /// The same, with no records. A merge of the metadata has to follow.
    ClearAndMerge = 3,
    /// Begin to store a type again.
    Copy = 4,
    /// Merge the metadata, up to the flush whose generation is its offset.
    Merge = 5,
}

const KINDS: [Kind; 6] = [Kind::Walk, Kind::Copying, Kind::Clear, Kind::ClearAndMerge, Kind::Copy, Kind::Merge];

#[derive(Debug, Clone, Copy)]
pub(super) struct Task {
    pub kind: Kind,
    /// Its type's.
    pub number: u64,
    pub offset: Offset,
}

impl Task {
    fn key(self) -> Vec<u8> {
        [&[Section::Wiping as u8, self.kind as u8][..], &self.number.to_be_bytes(), &self.offset.to_be_bytes()].concat()
    }

    fn of_key(key: &[u8]) -> Option<Self> {
        let input = &mut Reader::new(key);
        let [_, kind] = input.array().ok()?;
        let [number, offset] = [input.array().ok()?, input.array().ok()?].map(u64::from_be_bytes);
        Some(Self { kind: *KINDS.get(usize::from(kind))?, number, offset })
    }

    /// One with a key that no other has, so that a round which is under way cannot take it for its own.
    pub fn fresh(kind: Kind, number: u64, index: &Index) -> Self {
        Self { kind, number, offset: index.position() }
    }

    pub fn put(self, index: &mut Index, value: &[u8]) {
        index.put(TableId::Meta, &self.key(), Some(value));
    }

    pub fn remove(self, index: &mut Index) {
        index.put(TableId::Meta, &self.key(), None);
    }

    /// All of them, in order, with their values.
    pub fn all(index: &Index) -> impl Iterator<Item = Result<(Self, Vec<u8>)>> {
        let entries = index.table(TableId::Meta).scan(&[Section::Wiping as u8], &[]);
        entries.map(|key, value| Some((Self::of_key(key)?, value.to_vec())))
    }
}
