//! One signed step in a tree's history.

use std::ops::Deref;

use smallvec::SmallVec;

use crate::{
    ChangeId, DeviceId, Extension, Heads, Mark, Operation, Payload, PayloadHash, Root, SecretKey, Signature, TreeId,
    codec::{Malformed, Reader, put_varint},
    ids::Domain,
    keys, limits,
};

/// How a change's payload is read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Kind {
    /// An RFC 7396 JSON merge patch. One that does not parse leaves the value as it was.
    Patch = 0,
    /// Bytes that instep does not look at.
    Opaque = 1,
    /// The object is deleted, whatever else happened at the same time. No payload.
    Tombstone = 2,
    /// An admin's [`Extension`], such as a deletion. It is never part of an object's content.
    Extension = 3,
}

/// Why a change can never be part of a tree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum InvalidChange {
    /// No parents, or too many.
    #[error("a change needs 1 to {} parents", limits::PARENTS)]
    ParentCount,
    /// The payload is over the limit for its kind.
    #[error(
        "the payload is too large: the limits are {} bytes, and {} for JSON",
        limits::PAYLOAD_BYTES,
        limits::PATCH_BYTES
    )]
    TooLarge,
    /// The payload is inline although large, or the reverse, or belongs to a tombstone.
    #[error("the payload's form does not fit its length or kind")]
    PayloadForm,
    /// The root is a parent of something other than a first change by the root's author.
    #[error("only the object's author can write directly on its root, and with no other parent")]
    NotFirstChange,
    /// It has an object's name, but is no first change.
    #[error("only a first change has its object's name")]
    MisplacedName,
    /// The root does not hash to the change's tree id.
    #[error("the root belongs to another object")]
    WrongRoot,
    /// A purge has a parent or a time, or names the membership tree.
    #[error("a purge has no parent and no time, and cannot erase a space's members")]
    PurgeForm,
}

/// A change without its tree id, as it is sent and stored wherever the tree is clear from the context.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Body {
    /// The changes that it follows. A tree's first change has the root alone, see [`TreeId::as_change`]. A purge has none.
    pub parents: Heads,
    /// Who signed it.
    pub author: DeviceId,
    /// Milliseconds since 1970 on the author's clock. It decides nothing, except which of two twins is the original.
    pub time_ms: u64,
    /// How the payload is read.
    pub kind: Kind,
    /// What it says of the write that made it.
    pub mark: Option<Mark>,
    /// The content.
    pub payload: Payload,
    /// The author's signature of the change's id.
    pub signature: Signature,
}

/// In place of a kind, this says that a byte follows with the form of a mark, or 0, and the kind. Then comes the mark.
const EXTENDED: u64 = Kind::Extension as u64;

impl Body {
    /// Appends all of it.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.author.0);
        self.parents.encode(out);
        self.encode_tail(out);
    }

    /// Reads what [`Body::encode`] wrote.
    pub fn decode(input: &mut Reader<'_>) -> Result<Self, Malformed> {
        let author = DeviceId(input.array()?);
        let parents = Heads::decode(input)?;
        Self::decode_tail(input, author, parents)
    }

    /// Appends all but the author and parents, for formats that have a shorter way to give those.
    pub fn encode_tail(&self, out: &mut Vec<u8>) {
        put_varint(out, self.time_ms);
        put_varint(out, self.len_and_kind());
        self.encode_extension(out);
        out.extend_from_slice(&self.signature.0);
        match &self.payload {
            Payload::Inline(bytes) => out.extend_from_slice(bytes),
            Payload::Large { hash, .. } => out.extend_from_slice(&hash.0),
        }
    }

    /// Reads what [`Body::encode_tail`] wrote.
    pub fn decode_tail(input: &mut Reader<'_>, author: DeviceId, parents: Heads) -> Result<Self, Malformed> {
        let time_ms = input.varint()?;
        let len_and_kind = input.varint()?;
        let len = len_and_kind >> 2;
        let (kind, mark) = Self::decode_kind(len_and_kind, input)?;
        let signature = Signature(input.array()?);
        let payload = match len {
            len if len <= limits::INLINE_PAYLOAD_BYTES as u64 => Payload::Inline(input.bytes(len as usize)?),
            len => Payload::Large { len, hash: PayloadHash(input.array()?) },
        };
        Ok(Self { parents, author, time_ms, kind, mark, payload, signature })
    }

    /// The payload's length and the kind, as one number.
    pub fn len_and_kind(&self) -> u64 {
        self.payload.len() << 2 | if self.mark.is_some() { EXTENDED } else { self.kind as u64 }
    }

    /// Appends what [`Body::len_and_kind`] has no room for, which is mostly nothing.
    pub fn encode_extension(&self, out: &mut Vec<u8>) {
        if let Some(mark) = &self.mark {
            out.push(mark.form() << 2 | self.kind as u8);
            mark.encode(out);
        } else if self.kind == Kind::Extension {
            out.push(self.kind as u8);
        }
    }

    /// The kind and mark, from a [`Body::len_and_kind`] and what [`Body::encode_extension`] wrote.
    pub fn decode_kind(len_and_kind: u64, extension: &mut Reader<'_>) -> Result<(Kind, Option<Mark>), Malformed> {
        let kind = |bits: u8| [Kind::Patch, Kind::Opaque, Kind::Tombstone, Kind::Extension][usize::from(bits & 3)];
        if len_and_kind & 3 != EXTENDED {
            return Ok((kind(len_and_kind as u8), None));
        }
        let form_and_kind = extension.byte()?;
        match (kind(form_and_kind), form_and_kind >> 2) {
            (Kind::Extension, 0) => Ok((Kind::Extension, None)),
            (kind, form) => Ok((kind, Some(Mark::decode(form, extension)?))),
        }
    }

    /// What it has in common with its twins, if it is part of a keyed write.
    pub fn operation(&self) -> Option<Operation> {
        match self.mark.as_ref()? {
            Mark::Operation(id) | Mark::Put(id) => Some(Operation { id: *id, time_ms: self.time_ms }),
            Mark::Name(_) => None,
        }
    }

    /// Whether it is a first change of a named object.
    pub fn has_name(&self) -> bool {
        matches!(self.mark, Some(Mark::Name(_)))
    }

    /// The root of the tree that it erases, if it is a purge.
    pub fn purged_root(&self) -> Option<Root> {
        match Extension::of(self)? {
            Ok(Extension::Purge(root)) => Some(root),
            _ => None,
        }
    }

    /// A purge's id covers the tree alone, so the tree must fix every other field but the author, whom the signature does.
    fn check_purge(&self, tree: TreeId, root: &Root) -> Result<(), InvalidChange> {
        if root.id() != tree {
            Err(InvalidChange::WrongRoot)
        } else if !self.parents.is_empty() || self.time_ms != 0 || self.mark.is_some() || root.ty.is_members() {
            Err(InvalidChange::PurgeForm)
        } else {
            Ok(())
        }
    }

    fn check_form(&self, tree: TreeId) -> Result<(), InvalidChange> {
        let len = self.payload.len();
        let inline = matches!(self.payload, Payload::Inline(_));
        if self.parents.is_empty() || self.parents.len() > limits::PARENTS {
            Err(InvalidChange::ParentCount)
        } else if self.parents.len() > 1 && self.parents.has(&tree.as_change()) {
            Err(InvalidChange::NotFirstChange)
        } else if self.has_name() && !self.parents.has(&tree.as_change()) {
            Err(InvalidChange::MisplacedName)
        } else if len > if self.kind == Kind::Patch { limits::PATCH_BYTES } else { limits::PAYLOAD_BYTES } {
            Err(InvalidChange::TooLarge)
        } else if inline != (len <= limits::INLINE_PAYLOAD_BYTES as u64) || (self.kind == Kind::Tombstone && len > 0) {
            Err(InvalidChange::PayloadForm)
        } else if self.kind == Kind::Extension && !inline {
            Err(InvalidChange::TooLarge)
        } else {
            Ok(())
        }
    }

    fn id(&self, tree: TreeId) -> ChangeId {
        let mut bytes = SmallVec::<[u8; 256]>::new();
        bytes.extend_from_slice(&tree.0);
        bytes.extend_from_slice(&self.author.0);
        bytes.extend_from_slice(&self.time_ms.to_le_bytes());
        if self.mark.is_some() {
            // Its first byte is no kind, and says where it ends.
            let mut extension = Vec::new();
            self.encode_extension(&mut extension);
            bytes.extend_from_slice(&extension);
        } else {
            bytes.push(self.kind as u8);
        }
        bytes.extend_from_slice(&self.payload.len().to_le_bytes());
        bytes.extend_from_slice(&self.payload.hash().0);
        for parent in self.parents.iter() {
            bytes.extend_from_slice(&parent.0);
        }
        ChangeId(Domain::Change.hash(&bytes))
    }
}

/// A change before it has an author.
#[derive(Debug, Clone)]
pub struct Unsigned {
    /// See [`Change::tree`].
    pub tree: TreeId,
    /// See [`Body::parents`].
    pub parents: Heads,
    /// See [`Body::time_ms`].
    pub time_ms: u64,
    /// See [`Body::kind`].
    pub kind: Kind,
    /// See [`Body::mark`].
    pub mark: Option<Mark>,
    /// See [`Body::payload`].
    pub payload: Payload,
}

impl Unsigned {
    /// Checks its form, and signs it.
    pub fn sign(self, key: &SecretKey) -> Result<Change, InvalidChange> {
        let Self { tree, parents, time_ms, kind, mark, payload } = self;
        let body = Body { parents, author: key.id(), time_ms, kind, mark, payload, signature: Signature([0; 64]) };
        let mut change = Change::new(tree, body)?;
        change.body.signature = key.sign_hash(&change.id.0);
        Ok(change)
    }
}

/// A well-formed change, whose id is the hash of its fields. Its signature is checked apart, mostly in batches.
///
/// It dereferences to its [`Body`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Change {
    id: ChangeId,
    tree: TreeId,
    body: Body,
}

impl Change {
    /// Checks the form of `body` and hashes it.
    pub fn new(tree: TreeId, body: Body) -> Result<Self, InvalidChange> {
        if let Some(root) = body.purged_root() {
            body.check_purge(tree, &root)?;
            return Ok(Self { id: tree.erased_head(), tree, body });
        }
        body.check_form(tree)?;
        Ok(Self { id: body.id(tree), tree, body })
    }

    /// Makes and signs a change without a mark.
    pub fn sign(
        key: &SecretKey,
        tree: TreeId,
        parents: Heads,
        time_ms: u64,
        kind: Kind,
        payload: Payload,
    ) -> Result<Self, InvalidChange> {
        Unsigned { tree, parents, time_ms, kind, mark: None, payload }.sign(key)
    }

    /// Makes and signs the purge that erases the tree with this `root`.
    ///
    /// It has no parents, so it fits any replica whatever that holds. Its id is [`TreeId::erased_head`].
    pub fn purge(key: &SecretKey, root: &Root) -> Result<Self, InvalidChange> {
        Self::sign(key, root.id(), Heads::default(), 0, Kind::Extension, Extension::Purge(root.clone()).payload())
    }

    /// Whether it is a purge.
    #[inline]
    pub fn is_purge(&self) -> bool {
        self.kind == Kind::Extension && self.parents.is_empty()
    }

    /// The change's id.
    pub fn id(&self) -> ChangeId {
        self.id
    }

    /// The tree that it belongs to.
    pub fn tree(&self) -> TreeId {
        self.tree
    }

    /// Gives up the fields.
    pub fn into_body(self) -> Body {
        self.body
    }

    /// Whether its parent is the root.
    pub fn is_first(&self) -> bool {
        self.parents.has(&self.tree.as_change())
    }

    /// Checks the change against the root of its tree. Needed for first changes, harmless for others.
    pub fn check_root(&self, root: &Root) -> Result<(), InvalidChange> {
        if root.id() != self.tree {
            Err(InvalidChange::WrongRoot)
        } else if self.is_first() && !root.may_be_started_by(self) {
            Err(InvalidChange::NotFirstChange)
        } else {
            Ok(())
        }
    }

    /// Whether the author signed it. [`crate::verify_changes`] is several times faster for many.
    pub fn is_signed(&self) -> bool {
        keys::verify_hash(&self.author, &self.id.0, &self.signature)
    }
}

impl Deref for Change {
    type Target = Body;

    fn deref(&self) -> &Body {
        &self.body
    }
}
