//! A change that stands alone, with all that a node needs to place it.

use instep_model::{
    Body, Change, ChangeId, Heads, Nonce, Payload, Root, SpaceId, TreeId, TypeName,
    codec::{Malformed, Reader},
};

use crate::PayloadKey;

/// A change with its tree's type. A first change also brings the root; for any other, the type is only a claim about
/// where its tree is to be found.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Record {
    /// The tree's type.
    pub ty: TypeName,
    /// The root's nonce, exactly if the change is a first one.
    pub nonce: Option<Nonce>,
    /// The change.
    pub change: Change,
}

impl Record {
    /// The root that a first change brings. It hashes to the tree's id if the record was decoded for this `space`.
    pub fn root(&self, space: SpaceId) -> Option<Root> {
        Some(Root::of_first(space, self.ty.clone(), self.nonce?, &self.change))
    }

    /// The name of the change's payload, if it is large.
    pub fn large_payload(&self, space: SpaceId) -> Option<PayloadKey> {
        let Payload::Large { len, hash } = self.change.payload else { return None };
        Some(PayloadKey { space, ty: self.ty.clone(), tree: self.change.tree(), hash, len })
    }

    /// Whether it is of a private type, and no purge.
    pub fn has_private_content(&self) -> bool {
        self.ty.is_private() && !self.change.is_purge()
    }

    /// The part of its encoded size that can be large.
    pub fn bulk(&self) -> usize {
        let inline = if let Payload::Inline(bytes) = &self.change.payload { bytes.len() } else { 0 };
        // A first change has its root in place of its parent.
        let parents = if self.nonce.is_some() { 0 } else { self.change.parents.len() };
        inline + parents * size_of::<ChangeId>()
    }

    /// Appends the record. Records can simply follow each other.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push((self.ty.as_str().len() as u8) << 1 | u8::from(self.nonce.is_some()));
        out.extend_from_slice(self.ty.as_str().as_bytes());
        match &self.nonce {
            Some(nonce) => {
                out.extend_from_slice(nonce);
                out.extend_from_slice(&self.change.author.0);
                self.change.encode_tail(out);
            }
            None => {
                out.extend_from_slice(&self.change.tree().0);
                self.change.encode(out);
            }
        }
    }

    /// Reads one record of `space`, and hashes it. The signature is not checked.
    pub fn decode(input: &mut Reader<'_>, space: SpaceId) -> Result<Self, Malformed> {
        let flags = input.byte()?;
        let name = str::from_utf8(input.slice(usize::from(flags >> 1))?).ok();
        let ty = name.and_then(|name| TypeName::stored(name).ok()).ok_or(Malformed("not a type name"))?;
        let (nonce, tree, body) = if flags & 1 == 1 {
            let (nonce, author) = (input.array()?, instep_model::DeviceId(input.array()?));
            let mut body = Body::decode_tail(input, author, Heads::default())?;
            let root = Root::of_first(space, ty.clone(), nonce, &body);
            if root.nonce != nonce || !root.may_be_started_by(&body) {
                return Err(Malformed("a first change of another root"));
            }
            let tree = root.id();
            body.parents = Heads::one(tree.as_change());
            (Some(nonce), tree, body)
        } else {
            (None, TreeId(input.array()?), Body::decode(input)?)
        };
        let change = Change::new(tree, body).map_err(|_| Malformed("ill-formed change"))?;
        if change.is_first() != nonce.is_some() {
            return Err(Malformed("a first change without its root"));
        }
        if change.purged_root().is_some_and(|root| root.space != space || root.ty != ty) {
            return Err(Malformed("a purge of a tree that is elsewhere"));
        }
        Ok(Self { ty, nonce, change })
    }
}
