//! The stored form of a change, in a node's log, and in a device's content before format 6.

use instep_model::{
    Body, Change, ChangeId, DeviceId, Heads, Kind, Nonce, Payload, Root, SpaceId, TreeId, TypeName,
    codec::{Malformed, Reader, put_varint},
};
use instep_rules::Reliance;

use crate::{Error, Offset, Result, Tip, folder::FEW_HEADS};

/// The first byte of a record in a node's log.
pub const NOTE: u8 = 0;
pub const CHANGE: u8 = 1;
/// Up to 0.5.0 a damaged history was repaired by appending copies of its changes.
pub const COPY: u8 = 2;

/// What a reader makes of a [`COPY`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Repairs {
    /// No history leads through it any more.
    AreDamage,
    AreChanges,
}

/// The flags of an [`Address`].
const HAS_NONCE: u8 = 1;
const CROWDED: u8 = 2;

/// How a change in a node's log is tied to its neighbours. A batch is a run of records that is kept, shipped and shown
/// whole. The ties are two bits of a record's first byte.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Ties {
    /// The record before is of the same batch.
    pub to_previous: bool,
    /// The record after is.
    pub to_next: bool,
}

impl Ties {
    const TO_PREVIOUS: u8 = 0x40;
    const TO_NEXT: u8 = 0x80;

    /// Those of the change `at` in a batch of so many `changes`.
    pub fn within(at: usize, changes: usize) -> Self {
        Self { to_previous: at > 0, to_next: at + 1 < changes }
    }

    /// A record's kind and ties, from its first byte.
    pub(crate) fn split(byte: u8) -> (u8, Self) {
        let ties = Self { to_previous: byte & Self::TO_PREVIOUS != 0, to_next: byte & Self::TO_NEXT != 0 };
        (byte & !(Self::TO_PREVIOUS | Self::TO_NEXT), ties)
    }

    /// A record's first byte, with these ties in place of its own.
    pub(crate) fn replace_in(self, byte: u8) -> u8 {
        Self::split(byte).0 | self.bits()
    }

    fn bits(self) -> u8 {
        (u8::from(self.to_previous) * Self::TO_PREVIOUS) | (u8::from(self.to_next) * Self::TO_NEXT)
    }
}

/// What the index needs to know of a change in a node's log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Logged {
    /// The space.
    pub space: SpaceId,
    /// The tree's type.
    pub ty: TypeName,
    /// The tree.
    pub tree: TreeId,
    /// The change's id.
    pub id: ChangeId,
    /// The root, if the change's parent is the root.
    pub root: Option<Root>,
    /// The tree's tip with this change: `tip.last` is where the record starts. A record leaves out the length,
    /// and the heads if there are many: read from the log, those are 0 and empty.
    pub tip: Tip,
    /// Where the tree's previous change starts.
    pub previous: Option<Offset>,
    /// Where the record ends.
    pub end: Offset,
    /// The caller's own number.
    pub tag: u64,
    /// Its place in its batch.
    pub ties: Ties,
    /// Whether its payload is apart from it.
    pub has_large_payload: bool,
    /// Whether it is an extension, and so may be a deletion.
    pub is_extension: bool,
}

impl Logged {
    /// Whether it erases its tree.
    #[inline]
    pub fn is_purge(&self) -> bool {
        self.is_extension && self.id == self.tree.erased_head()
    }

    /// Whether it is the first change that its log has of a named object.
    pub fn takes_a_name(&self) -> bool {
        let is_named = self.root.as_ref().is_some_and(|root| root.author == Root::NO_AUTHOR);
        is_named && self.previous.is_none() && !self.is_extension
    }

    /// Whether it is a further change of the tree of `earlier`, and brings no root. An extension stands alone.
    pub fn continues(&self, earlier: &Self) -> bool {
        let is_same_tree = self.tree == earlier.tree && (self.space, &self.ty) == (earlier.space, &earlier.ty);
        is_same_tree && self.root.is_none() && !self.is_extension && !earlier.is_extension
    }
}

/// One record of a node's log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Record {
    /// Where it starts.
    pub offset: Offset,
    /// Where it ends, and the next starts.
    pub end: Offset,
    /// What it holds.
    pub entry: Entry,
}

/// What a record of a node's log holds.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "nearly all records are changes")]
pub enum Entry {
    /// A change, checked against its checksum but not hashed again.
    Change(Logged, Body),
    /// Bytes given to [`Store::log_note`].
    Note(bytes::Bytes),
    /// One or more dead records, which are omitted.
    Dead {
        /// The deletions that stand in for them.
        reliance: Reliance,
        /// Whether a live record of the same batch follows.
        is_in_batch: bool,
    },
    /// Bytes that failed their check. Whatever they held has to come from a peer.
    Damaged,
}

pub fn put_type(out: &mut Vec<u8>, space: SpaceId, ty: &TypeName) {
    out.extend_from_slice(&space.0);
    out.push(ty.as_str().len() as u8);
    out.extend_from_slice(ty.as_str().as_bytes());
}

fn read_raw_type<'a>(input: &mut Reader<'a>) -> Result<(SpaceId, &'a [u8]), Malformed> {
    let (space, len) = (SpaceId(input.array()?), input.byte()?);
    Ok((space, input.slice(len.into())?))
}

fn type_name(bytes: &[u8]) -> Result<TypeName, Malformed> {
    str::from_utf8(bytes).ok().and_then(|name| TypeName::stored(name).ok()).ok_or(Malformed("not a type name"))
}

pub fn read_type(input: &mut Reader<'_>) -> Result<(SpaceId, TypeName), Malformed> {
    let (space, name) = read_raw_type(input)?;
    Ok((space, type_name(name)?))
}

/// What a node's log has before a change, so that the index can be built from the log alone.
pub struct Address<'a> {
    pub kind: u8,
    ties: Ties,
    pub tag: u64,
    pub space: SpaceId,
    ty: &'a [u8],
    pub tree: TreeId,
    nonce: Option<Nonce>,
    /// The tree's heads with this change. Empty if they are the change alone, and `None` if they are left out.
    pub heads: Option<Heads>,
}

impl<'a> Address<'a> {
    pub fn put(out: &mut Vec<u8>, logged: &Logged) {
        out.push(CHANGE | logged.ties.bits());
        put_varint(out, logged.tag);
        put_type(out, logged.space, &logged.ty);
        out.extend_from_slice(&logged.tree.0);
        let is_crowded = logged.tip.heads.len() > FEW_HEADS;
        out.push((HAS_NONCE * u8::from(logged.root.is_some())) | (CROWDED * u8::from(is_crowded)));
        if let Some(root) = &logged.root {
            out.extend_from_slice(&root.nonce);
        }
        match logged.tip.heads.len() {
            _ if is_crowded => {}
            1 => out.push(0),
            _ => logged.tip.heads.encode(out),
        }
    }

    pub fn ty(&self) -> Result<TypeName, Malformed> {
        type_name(self.ty)
    }

    /// A first change's nonce, from the bytes that follow the tree's id.
    pub fn nonce_in(bytes: &[u8]) -> Option<Nonce> {
        let (flags, rest) = bytes.split_first()?;
        rest.first_chunk().copied().filter(|_| flags & HAS_NONCE != 0)
    }

    pub fn read(input: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (kind, ties) = Ties::split(input.byte()?);
        if !matches!(kind, CHANGE | COPY) {
            return Err(Malformed("not a change"));
        }
        let (tag, (space, ty), tree) = (input.varint()?, read_raw_type(input)?, TreeId(input.array()?));
        let flags = input.byte()?;
        let nonce = (flags & HAS_NONCE != 0).then(|| input.array()).transpose()?;
        let heads = (flags & CROWDED == 0).then(|| Heads::decode(input)).transpose()?;
        Ok(Self { kind, ties, tag, space, ty, tree, nonce, heads })
    }
}

/// A stored change, without the fields that a walk of its history has no use for.
#[derive(Debug)]
pub struct Link {
    /// Where the tree's previous stored change is.
    pub previous: Option<Offset>,
    pub id: ChangeId,
    author: DeviceId,
    pub parents: Heads,
}

impl Link {
    pub fn put(out: &mut Vec<u8>, previous: Option<Offset>, change: &Change) {
        put_varint(out, previous.map_or(0, |offset| offset + 1));
        out.extend_from_slice(&change.id().0);
        change.encode(out);
    }

    pub fn of(previous: Option<Offset>, change: &Change) -> Self {
        Self { previous, id: change.id(), author: change.author, parents: change.parents.clone() }
    }

    /// The record's offsets count from `origin`.
    pub fn read(input: &mut Reader<'_>, origin: Offset) -> Result<Self, Malformed> {
        let previous = input.varint()?.checked_sub(1).map(|previous| previous.saturating_add(origin));
        Self::read_after(previous, input)
    }

    /// [`Link::read`], from the change's id on.
    pub fn read_after(previous: Option<Offset>, input: &mut Reader<'_>) -> Result<Self, Malformed> {
        let id = ChangeId(input.array()?);
        Ok(Self { previous, id, author: DeviceId(input.array()?), parents: Heads::decode(input)? })
    }

    /// The change, from the bytes that [`Link::read`] left, if it hashes to its id as a change of `tree`.
    pub fn change(&self, tree: TreeId, rest: &[u8]) -> Result<Change> {
        let body = Body::decode_tail(&mut Reader::new(rest), self.author, self.parents.clone())?;
        let change = Change::new(tree, body).ok().filter(|change| change.id() == self.id);
        change.ok_or(Error::Damaged("a change does not hash to its id"))
    }
}

impl Entry {
    /// Whether its batch goes on, so that a reader may not stop here.
    pub fn is_in_batch(&self) -> bool {
        match self {
            Self::Change(logged, _) => logged.ties.to_next,
            Self::Dead { is_in_batch, .. } => *is_in_batch,
            Self::Note(_) | Self::Damaged => false,
        }
    }

    /// Reads the body of the record of a node's log that lies from `offset` to `end`.
    pub(crate) fn decode(body: &[u8], origin: Offset, offset: Offset, end: Offset) -> Result<Self, Malformed> {
        if let [NOTE, note @ ..] = body {
            return Ok(Self::Note(bytes::Bytes::copy_from_slice(note)));
        }
        let input = &mut Reader::new(body);
        let Address { ties, tag, space, ty, tree, nonce, heads, .. } = Address::read(input)?;
        let (ty, Link { previous, id, author, parents }) = (type_name(ty)?, Link::read(input, origin)?);
        let heads = heads.map(|heads| if heads.is_empty() { Heads::one(id) } else { heads }).unwrap_or_default();
        let tip = Tip { last: Some(offset), heads, ..Tip::default() };
        let body = Body::decode_tail(input, author, parents)?;
        let root = nonce.map(|nonce| Root::of_first(space, ty.clone(), nonce, &body));
        let has_large_payload = matches!(body.payload, Payload::Large { .. });
        let is_extension = body.kind == Kind::Extension;
        let logged =
            Logged { space, ty, tree, id, root, tip, previous, end, tag, ties, has_large_payload, is_extension };
        Ok(Self::Change(logged, body))
    }
}
