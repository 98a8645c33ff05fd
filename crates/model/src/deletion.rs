//! Deletions: signed changes that are never undone. The `rules` crate says what one covers, and when that may go.

use serde::{Deserialize, Serialize};

use crate::{Body, DeviceId, Extension, TreeId, TypeName};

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
    /// The deletion that a valid change to a tree of `ty` makes, if any. `admin` is the cluster's admin key.
    pub fn of(change: &Body, ty: &TypeName, admin: &DeviceId) -> Option<Self> {
        match Extension::of(change)?.ok()? {
            Extension::Purge(root) if root.ty == *ty && !ty.is_members() => Some(Self::Purge(root.id())),
            _ if !ty.is_members() => None,
            Extension::Expire { ty, now_ms, cutoff_ms: Some(end_ms) } if ty.is_plain() && end_ms < now_ms => {
                Some(Self::Cutoff { ty, end_ms })
            }
            Extension::DeleteSpace if change.author == *admin => Some(Self::Space),
            _ => None,
        }
    }
}
