//! What an offer holds: changes that stand alone, and batches, which are saved or refused whole.

use std::ops::Range;

use bytes::Bytes;
use instep_model::{
    ChangeId, Payload, Prefix, SpaceId, TreeId, TypeName,
    codec::{Malformed, Reader, put_varint},
};
use serde::{Deserialize, Serialize};

use crate::Record;

/// The byte before a batch's number of changes. No record begins with it, since no type has an empty name.
const BATCH: u8 = 1;
/// How many type names the records of one offer may share.
const SHARED_TYPES: usize = 32;

/// Names a batch that is offered in parts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchName {
    /// Its last change, which gets the verdict for all.
    pub last: ChangeId,
    /// How many changes it has.
    pub changes: u32,
    /// The size of its encoded records.
    pub bytes: u32,
}

/// Names an offered change in 16 bytes: the start of its tree's id, and of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortName([u8; 8], [u8; 8]);

impl ShortName {
    /// The name of a change.
    pub fn of(tree: TreeId, change: ChangeId) -> Self {
        Self(tree.prefix().0.to_be_bytes(), change.0.as_chunks().0[0])
    }

    /// The start of the tree's id.
    pub fn tree(&self) -> Prefix {
        Prefix(u64::from_be_bytes(self.0))
    }

    /// The start of the change's id.
    pub fn change(&self) -> [u8; 8] {
        self.1
    }
}

impl From<[u8; 16]> for ShortName {
    fn from(bytes: [u8; 16]) -> Self {
        let (halves, _) = bytes.as_chunks();
        Self(halves[0], halves[1])
    }
}

impl From<ShortName> for [u8; 16] {
    fn from(ShortName(tree, change): ShortName) -> Self {
        std::array::from_fn(|at| [tree, change].as_flattened()[at])
    }
}

/// The records of an offer.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Offered {
    /// Parents first.
    pub records: Vec<Record>,
    /// Which of them form batches, in order.
    batches: Vec<Range<usize>>,
}

impl Offered {
    /// Appends what makes one batch of the next `changes` records.
    pub fn begin_batch(out: &mut Vec<u8>, changes: usize) {
        if changes > 1 {
            out.push(BATCH);
            put_varint(out, changes as u64);
        }
    }

    /// Reads up to `limit` records of `space`, and hashes them. Signatures are not checked.
    pub fn decode(bytes: &Bytes, space: SpaceId, limit: usize) -> Result<Self, Malformed> {
        let (mut input, mut offered, mut types) = (Reader::sharing(bytes), Self::default(), Vec::<TypeName>::new());
        while !input.is_empty() {
            let (start, mut changes) = (offered.records.len(), 1);
            if input.rest().first() == Some(&BATCH) {
                input.byte()?;
                changes = input.varint()?;
            }
            if changes == 0 || changes > (limit - start) as u64 {
                return Err(Malformed("an empty batch, or too many changes in one offer"));
            }
            for _ in 0..changes {
                let mut record = Record::decode(&mut input, space)?;
                // Records that share their type's name spare the node's thread a cold read and a free for each.
                match types.iter().find(|ty| **ty == record.ty) {
                    Some(ty) => record.ty.clone_from(ty),
                    None if types.len() < SHARED_TYPES => types.push(record.ty.clone()),
                    None => {}
                }
                offered.records.push(record);
            }
            offered.close_batch(start);
        }
        Ok(offered)
    }

    /// Whether a record may be offered in a batch of so many `changes`, whatever the space holds.
    ///
    /// A purge stands alone, since it overtakes the rest of its log, which would tear a batch. So does an edit of the
    /// members, so that all of a batch is judged by the same ones.
    pub fn is_in_shape(Record { ty, change, .. }: &Record, changes: usize) -> bool {
        let stands_alone = change.is_purge() || ty.is_members();
        !stands_alone || changes == 1 && matches!(change.payload, Payload::Inline(_))
    }

    /// Adds a batch, or a change that stands alone.
    pub fn push(&mut self, batch: impl IntoIterator<Item = Record>) {
        let start = self.records.len();
        self.records.extend(batch);
        self.close_batch(start);
    }

    fn close_batch(&mut self, start: usize) {
        self.batches.extend(Some(start..self.records.len()).filter(|batch| batch.len() > 1));
    }

    /// All the records, batch by batch. A change that stands alone is a batch of one.
    pub fn batches(&self) -> impl Iterator<Item = &[Record]> {
        let (mut marked, mut next) = (self.batches.iter().peekable(), 0);
        std::iter::from_fn(move || {
            let end = marked.next_if(|batch| batch.start == next).map_or(next + 1, |batch| batch.end);
            self.records.get(std::mem::replace(&mut next, end)..end)
        })
    }
}
