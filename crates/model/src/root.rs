//! The root of a tree: the few bytes that fix its id and type.

use serde::{Deserialize, Serialize};

use crate::{
    Body, DeviceId, Mark, Name, SpaceId, TreeId, TypeName,
    ids::{Domain, hash},
};

/// The random bytes that tell apart one author's trees of one type.
pub type Nonce = [u8; 16];

/// A tree's first node. It has no content and no signature: the first change, by the same author, signs its hash.
///
/// The root of a *named* object has no author. Any writer can make a first change of it, which has the name.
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

    /// Stands for the author of a named object's root. It is no point of the curve, so it is nobody's key.
    pub const NO_AUTHOR: DeviceId = {
        let mut bytes = [0; 32];
        bytes[0] = 2;
        DeviceId(bytes)
    };

    /// The root of the object with this type and name.
    pub fn named(space: SpaceId, ty: TypeName, name: &Name) -> Self {
        let hash = Domain::Name.hash(name.as_str().as_bytes());
        Self { space, ty, author: Self::NO_AUTHOR, nonce: std::array::from_fn(|at| hash[at]) }
    }

    /// The root that comes with a `first` change. A name takes the place of the `nonce`.
    pub fn of_first(space: SpaceId, ty: TypeName, nonce: Nonce, first: &Body) -> Self {
        match &first.mark {
            Some(Mark::Name(name)) => Self::named(space, ty, name),
            _ => Self { space, ty, author: first.author, nonce },
        }
    }

    /// Whether a change with this `body` may have it as its parent.
    pub fn may_be_started_by(&self, body: &Body) -> bool {
        match &body.mark {
            Some(Mark::Name(name)) => *self == Self::named(self.space, self.ty.clone(), name),
            _ => self.author == body.author && self.author != Self::NO_AUTHOR,
        }
    }

    /// The id of the tree.
    pub fn id(&self) -> TreeId {
        TreeId(hash(Domain::Root, &[&self.space.0, &self.author.0, &self.nonce, self.ty.as_str().as_bytes()]))
    }
}
