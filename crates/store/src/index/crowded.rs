//! Stubs with many heads, which commits store as differences.
//!
//! Such a stub is kept here from its first amendment until the next flush, which writes it whole. Meanwhile the table
//! has only a mark in its place.

use std::collections::BTreeMap;

use instep_model::{
    ChangeId, Heads, Prefix, TreeId,
    codec::{Malformed, Reader},
};

use super::{Index, TableId, operation::Operation};
use crate::{Offset, Result, Stub, Tip, stub::tree_key};

/// No stub is stored as this.
const MARK: &[u8] = &[0x80];

/// What an amendment says of the held heads.
const HELD_ARE_KNOWN: u8 = 0;
const HELD_FROM_NOTHING: u8 = 1;
const HELD_FROM_BEFORE: u8 = 2;

/// A type's number, and a tree.
type Key = (u64, TreeId);

#[derive(Debug, Default)]
pub struct Crowded {
    stubs: BTreeMap<Key, Stub>,
    /// How each stub with uncommitted amendments was before them.
    undo: BTreeMap<Key, Option<Stub>>,
    /// About how much memory the stubs take.
    pub bytes: usize,
}

impl Crowded {
    /// Reads a value of the table of stubs.
    #[inline]
    pub fn decode(&self, number: u64, id: TreeId, bytes: &[u8], content_start: Offset) -> Option<Stub> {
        if bytes == MARK {
            return self.stubs.get(&(number, id)).map(|stub| stub.clone().narrowed(content_start));
        }
        Stub::decode(id, bytes, content_start).ok()
    }

    /// A copy of one type's stubs in a range of prefixes.
    pub fn part(&self, number: u64, first: Prefix, last: Prefix) -> Self {
        Self {
            stubs: self.within(number, first, last).map(|(key, stub)| (*key, stub.clone())).collect(),
            ..Self::default()
        }
    }

    fn within(&self, number: u64, first: Prefix, last: Prefix) -> impl Iterator<Item = (&Key, &Stub)> {
        let mut from = TreeId::default();
        from.0[..8].copy_from_slice(&first.0.to_be_bytes());
        self.stubs.range((number, from)..).take_while(move |((of, id), _)| *of == number && id.prefix() <= last)
    }

    /// Gives a shard the stubs with a prefix, before it has amended any.
    pub fn copy_from(&mut self, lender: &Self, number: u64, prefix: Prefix) {
        for (key, stub) in lender.within(number, prefix, prefix) {
            _ = self.set(*key, Some(stub.clone()));
        }
    }

    /// Makes the amendments that a shard has made.
    pub fn take_from(&mut self, shard: &mut Self) {
        for key in std::mem::take(&mut shard.undo).into_keys() {
            self.set_uncommitted(key, shard.set(key, None));
        }
    }

    fn set_uncommitted(&mut self, key: Key, stub: Option<Stub>) {
        let before = self.set(key, stub);
        self.undo.entry(key).or_insert(before);
    }

    fn set(&mut self, key: Key, stub: Option<Stub>) -> Option<Stub> {
        let size = |stub: &Stub| size_of::<Stub>() + size_of::<ChangeId>() * stub.head_count();
        self.bytes += stub.as_ref().map_or(0, size);
        let before = match stub {
            Some(stub) => self.stubs.insert(key, stub),
            None => self.stubs.remove(&key),
        };
        self.bytes -= before.as_ref().map_or(0, size);
        before
    }

    pub fn commit(&mut self) {
        self.undo.clear();
    }

    pub fn rollback(&mut self) {
        while let Some((key, before)) = self.undo.pop_last() {
            self.set(key, before);
        }
    }
}

fn put_difference(out: &mut Vec<u8>, old: &Heads, new: &Heads) {
    old.difference(new).collect::<Heads>().encode(out);
    new.difference(old).collect::<Heads>().encode(out);
}

fn read_difference(input: &mut Reader<'_>, old: &Heads) -> Result<Heads, Malformed> {
    let mut heads = old.clone();
    for id in Heads::decode(input)?.iter() {
        heads.remove(id);
    }
    for id in Heads::decode(input)?.iter() {
        heads.insert(*id);
    }
    Ok(heads)
}

fn put_amendment(out: &mut Vec<u8>, old: &Stub, new: &Stub) {
    Stub { known: Heads::default(), held: Tip { heads: Heads::default(), ..new.held }, ..*new }.encode(out);
    put_difference(out, &old.known, &new.known);
    if new.is_present() {
        out.push(HELD_ARE_KNOWN);
    } else if old.held.heads.is_empty() || new.held.heads.is_empty() {
        out.push(HELD_FROM_NOTHING);
        put_difference(out, &Heads::default(), &new.held.heads);
    } else {
        out.push(HELD_FROM_BEFORE);
        put_difference(out, &old.held.heads, &new.held.heads);
    }
}

/// The stub that an amendment makes of `old`.
pub fn amended(old: &Stub, amendment: &[u8]) -> Result<Stub, Malformed> {
    let input = &mut Reader::new(amendment);
    let mut new = Stub::read(old.id, input)?;
    new.known = read_difference(input, &old.known)?;
    new.held.heads = match input.byte()? {
        HELD_ARE_KNOWN => new.known.clone(),
        HELD_FROM_NOTHING => read_difference(input, &Heads::default())?,
        _ => read_difference(input, &old.held.heads)?,
    };
    Ok(new)
}

impl Index {
    /// Stores the difference between two stubs of a tree.
    pub(super) fn amend(&mut self, number: u64, old: &Stub, new: &Stub) {
        self.scratch.clear();
        put_amendment(&mut self.scratch, old, new);
        self.draft.push(Operation::Amend(&tree_key(number, new.id), &self.scratch));
        self.keep_amended(number, new.clone());
    }

    pub(super) fn keep_amended(&mut self, number: u64, mut stub: Stub) {
        if stub.is_present() {
            stub.held.heads = stub.known.clone();
        }
        let key = (number, stub.id);
        self.tables[TableId::Stubs as usize].put(&tree_key(number, stub.id), Some(MARK));
        self.crowded.set_uncommitted(key, Some(stub));
    }

    /// Puts the stubs in place of their marks, for a flush. Nothing may be uncommitted.
    pub(super) fn write_crowded(&mut self) {
        let table = &mut self.tables[TableId::Stubs as usize];
        for ((number, id), stub) in std::mem::take(&mut self.crowded).stubs {
            let (key, mut bytes) = (tree_key(number, id), Vec::new());
            // Otherwise the stub has since been removed, or stored whole.
            if table.newest(&key) == Some(MARK) {
                stub.encode(&mut bytes);
                table.put(&key, Some(&bytes));
            }
        }
        table.commit();
    }
}
