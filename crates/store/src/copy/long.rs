//! Indexing a copy's long histories as their records pass, so that the node's thread has none of it to do.
//!
//! The table's order is that of the changes' ids. Entries are set aside by type and by the first byte of that, and each
//! such bucket is sorted by itself.

use std::collections::BTreeMap;

use foldhash::HashMap;
use instep_model::{TreeId, codec::Reader};

use super::{
    Item,
    draft::{Draft, Span},
};
use crate::{
    Offset, Result, Tip,
    folder::Folder,
    index::{counted, put_counted},
    places::{RELATIVE, for_each_place},
    record::{Address, Link},
    stub::{Edition, edition},
    table::RunWriter,
};

/// Entries stay in memory until they take this part of what the store's overlay may.
const OVERLAY_PART: usize = 4;
/// The length of the type's number, with which each key starts. It is not known until all has come.
const NUMBER_BYTES: usize = size_of::<u64>();

/// Names a type within one copy.
pub(super) type TypeKey = usize;

#[derive(Debug, Default)]
pub(super) struct LongHistories {
    /// The trees that the exporter has called long, until their first records come.
    awaited: HashMap<TreeId, TypeKey>,
    /// By the end of their first records.
    begun: HashMap<Offset, (TypeKey, TreeId, Tip)>,
    buckets: BTreeMap<(TypeKey, u8), Bucket>,
    buffered_bytes: usize,
}

#[derive(Debug, Default)]
struct Bucket {
    spans: Vec<Span>,
    buffer: Vec<u8>,
}

impl LongHistories {
    pub fn expect(&mut self, ty: TypeKey, tree: TreeId) {
        self.awaited.insert(tree, ty);
    }

    /// Sees the first record of each history, which ends at `created`.
    pub fn begin(&mut self, folder: &Folder, created: Offset, address: &[u8]) -> Result<()> {
        if !self.awaited.is_empty()
            && let tree = Address::read(&mut Reader::new(address))?.tree
            && let Some(ty) = self.awaited.remove(&tree)
        {
            let tip = Tip { edition: edition(tree, folder.salt), ..Tip::default() };
            self.begun.insert(created, (ty, tree, tip));
        }
        Ok(())
    }

    /// Sees each record, with its `change` from the id on.
    pub fn add(&mut self, folder: &Folder, created: Offset, offset: Offset, change: &[u8]) -> Result<()> {
        let Some((ty, _, tip)) = self.begun.get_mut(&created) else { return Ok(()) };
        let link = Link::read_after(None, &mut Reader::new(change))?;
        tip.last = Some(RELATIVE + offset);
        tip.length += 1;
        tip.heads.replace(&link.parents, link.id);
        for_each_place(0, tip, link.id, folder.long_history(), |key, value| {
            let buffer = &mut self.buckets.entry((*ty, key[NUMBER_BYTES])).or_default().buffer;
            let before = buffer.len();
            put_counted(buffer, &key[NUMBER_BYTES..]);
            put_counted(buffer, value);
            self.buffered_bytes += buffer.len() - before;
        });
        Ok(())
    }

    pub fn spill_if_full(&mut self, folder: &Folder, draft: &mut Draft) -> Result<()> {
        if self.buffered_bytes >= folder.overlay_bytes / OVERLAY_PART {
            for bucket in self.buckets.values_mut().filter(|bucket| !bucket.buffer.is_empty()) {
                bucket.spans.push(draft.append(&std::mem::take(&mut bucket.buffer))?);
            }
            self.buffered_bytes = 0;
        }
        Ok(())
    }

    /// The edition of the history that began at `created`, if it has been indexed as that of this entry.
    pub fn edition(&self, created: Offset, ty: TypeKey, item: &Item) -> Option<Edition> {
        let (of, tree, tip) = self.begun.get(&created)?;
        tip.edition.filter(|_| (*of, *tree) == (ty, item.id) && tip.heads == item.heads)
    }

    /// Writes the entries of one type.
    pub fn write(&self, draft: &Draft, ty: TypeKey, number: u64, run: &mut RunWriter) -> Result<()> {
        let (mut bytes, mut key) = (Vec::new(), number.to_be_bytes().to_vec());
        for (_, bucket) in self.buckets.range((ty, 0)..=(ty, u8::MAX)) {
            bytes.clear();
            bucket.spans.iter().try_for_each(|span| draft.read(span, &mut bytes))?;
            bytes.extend_from_slice(&bucket.buffer);
            let (input, mut entries) = (&mut Reader::new(&bytes), Vec::new());
            while !input.is_empty() {
                let (rest, value) = (counted(input)?, counted(input)?);
                entries.push((u64::from_be_bytes(Reader::new(rest).array()?), rest, value));
            }
            entries.sort_unstable();
            for (_, rest, value) in entries {
                key.truncate(NUMBER_BYTES);
                key.extend_from_slice(rest);
                run.push(&key, Some(value))?;
            }
        }
        Ok(())
    }
}
