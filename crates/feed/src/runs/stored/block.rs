//! Where some consecutive changes of one type lie in the log, and the runs of content that are made of them.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use instep_model::{
    Change, Prefix,
    codec::{Reader, put_varint},
};
use instep_store::{DurableLog, Error, Logged, Offset, Result};
use instep_wire::{Codebook, Effort};

use crate::{
    history::{Entry, Tips},
    runs::{Key, Run, content},
};

/// A run that starts between two of so many parts of a block ends with its part. The rest of the block is then shared by all
/// whose cursors lie in that part.
const PARTS: usize = 16;

/// All of a type's changes that end in one span of the log.
#[derive(Debug, Clone)]
pub(super) struct Block {
    /// The changes end after `from`, and no later than `to`.
    pub from: Offset,
    pub to: Offset,
    pub changes: usize,
    /// For each record, the distance from the last end to its own, and its length.
    records: Bytes,
}

impl Block {
    /// The `records` are in log order.
    pub fn new(from: Offset, to: Offset, records: impl ExactSizeIterator<Item = Range<Offset>>) -> Self {
        let (mut out, mut last_end, changes) = (Vec::new(), from, records.len());
        for Range { start, end } in records {
            assert!(last_end < end && end <= to, "a block's records are in order, and within it");
            put_varint(&mut out, end - last_end);
            put_varint(&mut out, end - start);
            last_end = end;
        }
        Self { from, to, changes, records: out.into_boxed_slice().into() }
    }

    pub fn memory_bytes(&self) -> usize {
        2 * size_of::<Self>() + self.records.len()
    }

    pub fn records(&self) -> impl Iterator<Item = Range<Offset>> {
        let (mut input, mut end) = (Reader::new(&self.records), self.from);
        std::iter::from_fn(move || {
            end += input.varint().ok()?;
            Some(end - input.varint().ok()?..end)
        })
    }
}

/// A damaged record gives `None`. It is left out, so the device's digest differs, and its pull tells the store of the damage.
/// So does one that has been erased since it was found.
pub(super) fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged(_) | Error::Invalid(_)) => Ok(None),
        other => other.map(Some),
    }
}

/// All that it takes to make a stored run of content on another thread.
pub(super) struct Plan {
    pub key: Key,
    /// The one that has the first change after the key's `from`.
    pub block: Block,
    /// Where the next few blocks end.
    pub later_ends: Vec<Offset>,
    pub codebook: Option<Arc<Codebook>>,
    /// The prefixes that several trees have, in order.
    pub ambiguous: Arc<[Prefix]>,
    pub log: DurableLog,
    /// How many changes a full block has.
    pub block_changes: usize,
}

impl Plan {
    pub fn make(self) -> Result<Run> {
        let Key { from, to, .. } = self.key;
        let records = Vec::from_iter(self.block.records().take_while(|record| record.end <= to));
        let first = records.partition_point(|record| record.end <= from);
        let part = self.block_changes.div_ceil(PARTS);
        let is_shared = first.is_multiple_of(part);
        let end =
            if is_shared || records.len() <= first + 2 * part { records.len() } else { first.next_multiple_of(part) };
        let records = &records[first..end];
        let through = records.last().map_or(to.min(self.block.to), |last| last.end);

        let mut entries = Vec::with_capacity(records.len());
        for record in records {
            if let Some((logged, change)) = unless_damaged(self.log.change_at(record.start))? {
                entries.push(self.entry(logged, change));
            }
        }
        let effort = if is_shared && to == Offset::MAX { Effort::Thorough } else { Effort::Quick };
        let key = Key { to: through, ..self.key };
        let mut run = content::encode(entries.iter(), &key, (effort, self.codebook), |_, _| None);
        run.pieces.last_mut().expect("a run has a piece").through = through;
        run.following = [through, self.block.to].into_iter().chain(self.later_ends).collect();
        run.following.dedup();
        // No block is known to follow the last, and only a device that gets there is worth a walk.
        run.following.pop();
        Ok(run)
    }

    fn entry(&self, logged: Logged, change: Change) -> Entry {
        // A record leaves out the heads if they are many.
        let heads = &logged.tip.heads;
        let tips = if heads.is_empty() { Tips::Unknown } else { Tips::all(heads) };
        let ambiguous = self.ambiguous.binary_search(&logged.tree.prefix()).is_ok();
        Entry {
            // A change that leaves one head has all the earlier heads among its parents.
            replaced: u8::from(heads.len() == 1 && change.parents.len() == 1),
            root: logged.root.map(|root| Arc::new((root.author, root.nonce))),
            change: Some(Arc::new(change)),
            ..Entry::new(logged.tree, (logged.tip.last, logged.end), tips, ambiguous)
        }
    }
}
