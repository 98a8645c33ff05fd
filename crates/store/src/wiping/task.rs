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
    /// Merge the metadata, up to the flush whose generation is its offset. The value may be [`LAST_OF_EARLIER_OUTBOX`].
    Merge = 5,
}

/// Says that a merge leaves none of the outbox's records that earlier formats kept in the metadata.
pub(super) const LAST_OF_EARLIER_OUTBOX: &[u8] = &[1];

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

    pub fn remove(self, index: &mut Index) {
        index.put(TableId::Meta, &self.key(), None);
    }

    /// Those of one `kind` from the key `from` on, in order, with their values.
    fn scan<'a>(index: &'a Index, kind: Kind, from: &[u8]) -> impl Iterator<Item = Result<(Self, Vec<u8>)>> + use<'a> {
        let entries = index.table(TableId::Meta).scan(&[Section::Wiping as u8, kind as u8], from);
        entries.map(|key, value| Some((Self::of_key(key)?, value.to_vec())))
    }
}

/// For each kind, a key that no task lies before. A scan from the start would pass the removals of all that are done.
#[derive(Debug, Default)]
pub(super) struct Tasks([Vec<u8>; KINDS.len()]);

impl Tasks {
    pub fn are_none(index: &Index) -> bool {
        KINDS.into_iter().all(|kind| Task::scan(index, kind, &[]).next().is_none())
    }

    pub fn add(&mut self, index: &mut Index, task: Task, value: &[u8]) {
        let key = task.key();
        index.put(TableId::Meta, &key, Some(value));
        let least = &mut self.0[task.kind as usize];
        if key < *least {
            *least = key;
        }
    }

    /// The first of a `kind`. No removal may be uncommitted, since a rollback would bring that task back.
    pub fn first(&mut self, index: &Index, kind: Kind) -> Result<Option<(Task, Vec<u8>)>> {
        let first = self.all(index, kind).next().transpose()?;
        let last_possible = Task { kind, number: u64::MAX, offset: Offset::MAX };
        self.0[kind as usize] = first.as_ref().map_or(last_possible, |(task, _)| *task).key();
        Ok(first)
    }

    /// All of a `kind`, in order, with their values.
    pub fn all<'a>(&self, index: &'a Index, kind: Kind) -> impl Iterator<Item = Result<(Task, Vec<u8>)>> + use<'a> {
        Task::scan(index, kind, &self.0[kind as usize])
    }
}
