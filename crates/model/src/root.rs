//! The root of a tree: the few bytes that fix its id and type.

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, SpaceId, TreeId, TypeName,
    ids::{Domain, hash},
};

/// The random bytes that tell apart one author's trees of one type.
pub type Nonce = [u8; 16];

/// A tree's first node. It has no content and no signature: the first change, by the same author, signs its hash.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    /// The space that the tree is in.
    pub space: SpaceId,
    /// The tree's type.
    pub ty: TypeName,
    /// Who made it.
    pub author: DeviceId,
    /// What makes it unique.
    pub nonce: Nonce,
}

impl Root {
    /// The root of a space's one membership tree. `admin` is the cluster's admin key.
    pub fn members(space: SpaceId, admin: DeviceId) -> Self {
        Self { space, ty: TypeName::members(), author: admin, nonce: Nonce::default() }
    }

    /// The id of the tree.
    pub fn id(&self) -> TreeId {
        TreeId(hash(Domain::Root, &[&self.space.0, &self.author.0, &self.nonce, self.ty.as_str().as_bytes()]))
    }
}
