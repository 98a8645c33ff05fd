//! The hot half of a tree's entry, its stored form, and the keys of both halves.

use std::num::NonZeroU64;

use instep_model::{
    ChangeId, Heads, Prefix, TreeId,
    codec::{Malformed, Reader, put_varint},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Offset;

/// The length of a [`prefix_key`].
pub const PREFIX_KEY_BYTES: usize = 16;

const STRAIGHT: u8 = 1;
const HELD: u8 = 2;
const PRESENT: u8 = 4;
const LOGGED: u8 = 8;
const ONE_HEAD: u8 = 16;
const COUNTED: u8 = 32;
const INDEXED: u8 = 64;
/// Its offsets count from the start of its type's content, which on a node is the extent that a copy has brought.
const RELATIVE: u8 = 128;

/// Added to the stored length of a history that has a tombstone.
const TOMBSTONE: u64 = 1 << 50;

/// Names one indexing of one long history.
pub type Edition = NonZeroU64;

/// An edition that no other tree has, nor this one with another `seed`.
pub fn edition(tree: TreeId, seed: u64) -> Option<Edition> {
    Edition::new(xxh3_64_with_seed(&tree.0, seed) | 1)
}

/// The end of a tree's stored history.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Tip {
    /// Where its last stored change is. `None` if nothing is held.
    pub last: Option<Offset>,
    /// The held heads. Empty if nothing is held.
    pub heads: Heads,
    /// How many changes are held. Until it is indexed, a history that an earlier format stored may have more.
    pub length: u64,
    /// Set if the history is long, and so has an index of its changes.
    pub edition: Option<Edition>,
    /// On a device, whether the history has a tombstone. Ask [`Store::is_deleted`](crate::Store::is_deleted).
    pub has_tombstone: bool,
    /// On a device, whether the history is known to have no fork, and so no conflict. Up to 0.8.0 that was not noted.
    pub is_straight: bool,
}

/// The hot half of a tree's entry.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Stub {
    /// The tree.
    pub id: TreeId,
    /// The known heads, which the digest covers.
    pub known: Heads,
    /// What is held here.
    pub held: Tip,
    /// On a node, the log offset just AFTER the tree's first change. 0 on a device.
    pub created: Offset,
    /// On a node, the log offset just AFTER its latest change. 0 on a device.
    pub changed: Offset,
}

impl Stub {
    /// Whether the held heads are the known heads.
    pub fn is_present(&self) -> bool {
        self.held.last.is_some() && self.held.heads == self.known
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        let (present, logged) = (self.is_present(), self.created | self.changed != 0);
        let count = self.held.length | if self.held.has_tombstone { TOMBSTONE } else { 0 };
        let flags = [
            (STRAIGHT, self.held.is_straight),
            (HELD, self.held.last.is_some()),
            (PRESENT, present),
            (LOGGED, logged),
            (ONE_HEAD, self.known.len() == 1),
            (COUNTED, count > 1),
            (INDEXED, self.held.edition.is_some()),
        ];
        out.push(flags.iter().map(|&(flag, set)| flag * u8::from(set)).sum());
        match self.known.sole() {
            Some(head) => out.extend_from_slice(&head.0),
            None => self.known.encode(out),
        }
        if let Some(last) = self.held.last {
            put_varint(out, last);
            if !present {
                self.held.heads.encode(out);
            }
        }
        if logged {
            put_varint(out, self.created);
            put_varint(out, self.changed);
        }
        if count > 1 {
            put_varint(out, count);
        }
        self.held.edition.inspect(|edition| out.extend_from_slice(&edition.get().to_le_bytes()));
    }

    /// [`Stub::encode`], for offsets that count from the start of the type's content.
    pub(crate) fn encode_relative(&self, out: &mut Vec<u8>) {
        let flags = out.len();
        self.encode(out);
        out[flags] |= RELATIVE;
    }

    /// How many heads it has, known or held.
    pub(crate) fn head_count(&self) -> usize {
        self.known.len().max(self.held.heads.len())
    }

    /// What was held before `content_start` has been narrowed away.
    #[inline]
    pub(crate) fn narrowed(mut self, content_start: Offset) -> Self {
        if self.held.last.is_some_and(|last| last < content_start) {
            self.held = Tip::default();
        }
        self
    }

    #[inline]
    pub(crate) fn decode(id: TreeId, bytes: &[u8], content_start: Offset) -> Result<Self, Malformed> {
        let mut stub = Self::read(id, &mut Reader::new(bytes))?;
        if bytes[0] & RELATIVE != 0 {
            let offsets = stub.held.last.iter_mut().chain([&mut stub.created, &mut stub.changed]);
            for offset in offsets {
                *offset = offset.saturating_add(content_start);
            }
        }
        Ok(stub.narrowed(content_start))
    }

    #[inline]
    pub(crate) fn read(id: TreeId, input: &mut Reader<'_>) -> Result<Self, Malformed> {
        let flags = input.byte()?;
        let known = if flags & ONE_HEAD != 0 { Heads::one(ChangeId(input.array()?)) } else { Heads::decode(input)? };
        let mut held = Tip::default();
        if flags & HELD != 0 {
            held.last = Some(input.varint()?);
            held.length = 1;
            held.heads = if flags & PRESENT == 0 { Heads::decode(input)? } else { known.clone() };
            held.is_straight = flags & STRAIGHT != 0;
        }
        let (created, changed) = if flags & LOGGED != 0 { (input.varint()?, input.varint()?) } else { (0, 0) };
        if flags & COUNTED != 0 {
            let count = input.varint()?;
            held.length = count % TOMBSTONE;
            held.has_tombstone = count >= TOMBSTONE;
        }
        if flags & INDEXED != 0 {
            held.edition = Edition::new(u64::from_le_bytes(input.array()?));
        }
        Ok(Self { id, known, held, created, changed })
    }
}

/// The key of both halves: the type's number, then the id.
#[inline]
pub fn tree_key(number: u64, id: TreeId) -> [u8; 40] {
    let mut key = [0; 40];
    key[..8].copy_from_slice(&number.to_be_bytes());
    key[8..].copy_from_slice(&id.0);
    key
}

/// The start of the [`tree_key`] of every id with this prefix.
pub fn prefix_key(number: u64, prefix: Prefix) -> [u8; PREFIX_KEY_BYTES] {
    (u128::from(number) << 64 | u128::from(prefix.0)).to_be_bytes()
}

/// The id in a [`tree_key`].
#[inline]
pub fn tree_of(key: &[u8]) -> TreeId {
    TreeId(key.last_chunk().copied().unwrap_or_default())
}
