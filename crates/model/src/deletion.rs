//! Deletions: signed changes that are never undone. The `rules` crate says what one covers, and when that may go.

use serde::{Deserialize, Serialize};

use crate::{Body, Extension, Root, SpaceId, TreeId, TypeName};

/// What a change deletes in its space.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Deletion {
    /// One tree, with its later changes too.
    Purge(TreeId),
    /// A type's oldest periods.
    Cutoff {
        /// The type, by its plain name.
        ty: TypeName,
        /// The periods that end by this time.
        end_ms: u64,
    },
    /// Every type but the membership tree's.
    Space,
}

impl Deletion {
    /// The deletion that a valid change makes, if any. It is a change to `tree`, which is of this space and type.
    pub fn of(space: SpaceId, ty: &TypeName, tree: TreeId, change: &Body) -> Option<Self> {
        match Extension::of(change)?.ok()? {
            Extension::Purge(root) if root.space == space && root.ty == *ty => Some(Self::Purge(tree)),
            _ if !ty.is_members() => None,
            Extension::Expire { ty, now_ms, cutoff_ms: Some(end_ms) } if ty.is_plain() && end_ms < now_ms => {
                Some(Self::Cutoff { ty, end_ms })
            }
            // The cluster's admin is the author of the membership tree's root.
            Extension::DeleteSpace if Root::members(space, change.author).id() == tree => Some(Self::Space),
            _ => None,
        }
    }
}
