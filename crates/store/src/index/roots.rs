//! Skip records: what an id does not say of its tree's root.
//!
//! A root hashes to its id, so a device keys the record by the id's prefix alone, and names the author by a tag. Nodes,
//! format 1, and trees whose prefix or author's tag is taken use the whole id or key. Readers take any mixture.

use instep_model::{DeviceId, Prefix, Root, TreeId};
use smallvec::SmallVec;

use super::{Index, TableId, TypeState};
use crate::{
    Result,
    stub::{PREFIX_KEY_BYTES, prefix_key, tree_key},
    table::Cursor,
};

/// One skip record, as read.
#[derive(Debug)]
pub struct SkipRecord {
    /// If it is unsound and has a short key, the least id with its prefix.
    pub id: TreeId,
    /// `None` unless it hashes to its key.
    pub root: Option<Root>,
}

/// A type's skip records, a prefix at a time.
pub struct RootScan<'a> {
    index: &'a Index,
    state: &'a TypeState,
    entries: Cursor<'a>,
    /// The prefix of the cursor's entry.
    next: Option<Prefix>,
}

/// The least id that a key can stand for.
fn least_id(key: &[u8]) -> TreeId {
    let (mut id, start) = (TreeId::default(), key.get(8..).unwrap_or_default());
    let len = start.len().min(id.0.len());
    id.0[..len].copy_from_slice(&start[..len]);
    id
}

impl RootScan<'_> {
    /// The prefix of the next record.
    pub fn next_prefix(&self) -> Option<Prefix> {
        self.next
    }

    fn advance(&mut self) -> Result<()> {
        self.next = self.entries.advance()?.then(|| least_id(self.entries.key()).prefix());
        Ok(())
    }

    /// Moves past `prefix`, and replaces `records` with those that have it.
    pub fn take(&mut self, prefix: Prefix, records: &mut Vec<SkipRecord>) -> Result<()> {
        records.clear();
        while let Some(next) = self.next.filter(|next| *next <= prefix) {
            if let Some(value) = self.entries.value().filter(|_| next == prefix) {
                records.push(self.index.read_root(self.state, self.entries.key(), value)?);
            }
            self.advance()?;
        }
        Ok(())
    }
}

impl Index {
    fn read_root(&self, state: &TypeState, key: &[u8], value: &[u8]) -> Result<SkipRecord> {
        let unsound = SkipRecord { id: least_id(key), root: None };
        let Some((author, &nonce)) = value.split_last_chunk() else { return Ok(unsound) };
        let author = match author.try_into() {
            Ok(tag) => self.author(tag)?,
            Err(_) => author.try_into().ok().map(DeviceId),
        };
        let Some(author) = author else { return Ok(unsound) };
        let root = Root { space: state.space, ty: state.ty.clone(), author, nonce };
        let id = root.id();
        let fits = if key.len() == PREFIX_KEY_BYTES { id.prefix() == unsound.id.prefix() } else { id == unsound.id };
        Ok(if fits { SkipRecord { id, root: Some(root) } } else { unsound })
    }

    fn root_at(&self, state: &TypeState, key: &[u8]) -> Result<Option<SkipRecord>> {
        // Copied out, since the author is looked up in the same table.
        let value = self.table(TableId::Roots).get(key, SmallVec::<[u8; 48]>::from_slice)?;
        value.map(|value| self.read_root(state, key, &value)).transpose()
    }

    /// The keys that a tree's skip record can have, the likelier first.
    pub fn root_keys(&self, number: u64, id: TreeId) -> impl DoubleEndedIterator<Item = SmallVec<[u8; 40]>> + use<> {
        let (whole, is_device) = (tree_key(number, id), !self.folder.is_node());
        let lens = is_device.then_some(PREFIX_KEY_BYTES).into_iter().chain([whole.len()]);
        lens.map(move |len| SmallVec::from_slice(&whole[..len]))
    }

    /// A tree's root, if it has a sound skip record.
    pub fn root(&self, number: u64, id: TreeId) -> Result<Option<Root>> {
        let Some(state) = self.catalog.get(number) else { return Ok(None) };
        for key in self.root_keys(number, id) {
            if let Some(root) = self.root_at(state, &key)?.filter(|record| record.id == id).and_then(|it| it.root) {
                return Ok(Some(root));
            }
        }
        Ok(None)
    }

    /// A type's skip records from the prefix `from` on.
    pub fn roots<'a>(&'a self, number: u64, state: &'a TypeState, from: Prefix) -> Result<RootScan<'a>> {
        let entries = self.table(TableId::Roots).scan(&number.to_be_bytes(), &prefix_key(number, from));
        let mut scan = RootScan { index: self, state, entries, next: None };
        scan.advance()?;
        Ok(scan)
    }

    /// Stores a skip record, unless it is `likely` to be there already and turns out to be.
    pub fn put_root(&mut self, number: u64, id: TreeId, root: &Root, likely: bool) -> Result<()> {
        if likely && self.root(number, id)?.is_some() {
            return Ok(());
        }
        if root.author == Root::NO_AUTHOR
            && let Some(state) = self.edit(number)
        {
            state.has_names = true;
        }
        let (mut tag, mut is_alone) = (None, false);
        if !self.folder.is_node() {
            if likely {
                self.remove_root(number, id)?;
            }
            if let Some(state) = self.catalog.get(number).filter(|state| !state.has_twins) {
                is_alone = self.sole_stub(number, state, id.prefix())?.is_none_or(|stub| stub.id == id);
            }
            tag = self.tag_author(root.author)?;
        }
        let mut value = SmallVec::<[u8; 48]>::from_slice(tag.as_ref().map_or(&root.author.0, |tag| &tag[..]));
        value.extend_from_slice(&root.nonce);
        let key = tree_key(number, id);
        self.put(TableId::Roots, if is_alone { &key[..PREFIX_KEY_BYTES] } else { &key }, Some(&value));
        Ok(())
    }

    /// Removes whatever could be a tree's skip record, and is not another's.
    pub fn remove_root(&mut self, number: u64, id: TreeId) -> Result<()> {
        for key in self.root_keys(number, id) {
            let found = self.catalog.get(number).map_or(Ok(None), |state| self.root_at(state, &key))?;
            if found.is_some_and(|record| record.id == id || record.root.is_none()) {
                self.put(TableId::Roots, &key, None);
            }
        }
        Ok(())
    }
}
