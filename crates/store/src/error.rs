//! What can go wrong in the store.

use std::io;

use instep_model::{SpaceId, TreeId, TypeName};

/// The result of a store operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a store operation failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk has no room, or has fallen too far behind. Nothing durable is lost: try again later.
    #[error("the disk is full or not keeping up")]
    Full,
    /// Any other failure of the disk.
    #[error("disk error: {0}")]
    Io(io::Error),
    /// Stored bytes failed their check. [`crate::Store::take_damage`] says what to do about it.
    #[error("stored data is damaged: {0}")]
    Damaged(&'static str),
    /// Another process has the folder open.
    #[error("the folder is in use, by this process or another")]
    Locked,
    /// The folder is not a store that this version can open in this role.
    #[error("cannot open this folder: {0}")]
    Format(String),
    /// The call does not fit what is stored, or is over a limit.
    #[error("{0}")]
    Invalid(&'static str),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io(error),
        }
    }
}

impl From<instep_model::codec::Malformed> for Error {
    fn from(error: instep_model::codec::Malformed) -> Self {
        Self::Damaged(error.0)
    }
}

/// Damage that the store has met, and what its owner has to do to refill what was lost.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Damage {
    /// Entries of this type were dropped, and its summary now describes what is left. Compare it again.
    Entries {
        /// The space.
        space: SpaceId,
        /// The type.
        ty: TypeName,
    },
    /// A tree's history cannot be read. On a device the next scrub step empties its held heads, so pull it again.
    /// On a node, the log has to be [set apart](crate::Store::set_apart).
    History {
        /// The space.
        space: SpaceId,
        /// The tree's type.
        ty: TypeName,
        /// The tree.
        tree: TreeId,
    },
    /// A device has dropped some of this type's histories, and does not know which.
    Content {
        /// The space.
        space: SpaceId,
        /// The type.
        ty: TypeName,
    },
    /// A device has lost a whole commit, or a part of its list of types, so any entry may be older than it was.
    /// [`Damage::Metadata`] comes with it.
    Commit,
    /// Some metadata is lost in both its copies, and what that had replaced or removed may be back. Trust no cursor.
    Metadata,
    /// The index cannot be trusted. Call [`crate::Store::reset_index`] and index the log again from 0.
    Index,
}

impl Damage {
    /// The space that it is confined to, if any.
    pub fn space(&self) -> Option<SpaceId> {
        match self {
            Self::Entries { space, .. } | Self::History { space, .. } | Self::Content { space, .. } => Some(*space),
            Self::Commit | Self::Metadata | Self::Index => None,
        }
    }
}
