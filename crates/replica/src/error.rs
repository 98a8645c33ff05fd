//! Why a call on a replica failed. A call that fails changes nothing.

use std::io;

use instep_model::{ChangeId, InvalidChange, InvalidPatch, SpaceId, TreeId, TypeName};
use serde::Serialize;

/// The result of a call on a replica.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. [`Error::code`] gives the stable name that the device API reports.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The device has no selection for the space.
    #[error("this device has not joined the space {0}")]
    NotJoined(SpaceId),
    /// A write to a type that the device does not select.
    #[error("the type {0:?} is not selected on this device, so it cannot be written")]
    TypeNotSelected(TypeName),
    /// The membership that the device holds does not let it write.
    #[error("this device is not permitted to write in the space")]
    NotPermitted,
    /// Its grant is for other types.
    #[error("this device is not permitted to write objects of the type {0:?}")]
    TypeNotPermitted(TypeName),
    /// The type is private, and its grant does not cover it.
    #[error("the type {0:?} is private, and this device is not permitted to read it")]
    TypeNotReadable(TypeName),
    /// The type is private and new, and the space has no mark for such types.
    #[error(
        "the type {0:?} is private, and as far as this device knows the space does not allow private types yet: an admin can run `instep space allow-private`"
    )]
    PrivateNotAllowed(TypeName),
    /// Its grant lets it only create objects of the type, and this one exists.
    #[error("this device may only create objects of the type {0:?}, and not change, replace or delete one that exists")]
    CreateOnly(TypeName),
    /// A bundle has changes that this author may not make, for this reason.
    #[error("the bundle's author {0} {1}, as far as this device knows")]
    AuthorNotPermitted(instep_model::DeviceId, String),
    /// A write to a space that the cluster's admin has deleted.
    #[error("the space has been deleted: what this device holds can still be read, until it leaves the space")]
    SpaceDeleted,
    /// The content is not here, or not yet.
    #[error("{0}")]
    NotHeld(&'static str),
    /// What is stored failed its check. It is not served, and is fetched again.
    #[error("the stored copy is damaged, and is being fetched again")]
    Damaged,
    /// The index is complete, and has no such object or change.
    #[error("no such {0}")]
    NotFound(&'static str),
    /// A write to an object whose held history has a tombstone.
    #[error("the object {0} is deleted, and takes no more changes")]
    Deleted(TreeId),
    /// A read of an erased object's content, or a write to it.
    #[error("the object {0} has been erased, and its id and name cannot be used again")]
    Erased(TreeId),
    /// The log of changed objects no longer reaches back to the cursor.
    #[error("the cursor is too old, or is not of this device's copy of the space: begin again without one")]
    CursorExpired,
    /// The key has created this object, with another payload.
    #[error("the key has already created the object {0}, with another payload")]
    KeyReused(TreeId),
    /// The key's write is this change, which is on the refused list for this reason.
    #[error("{1} (this key's write is on the refused list as {0}: retry it, or discard it and write again)")]
    KeyRefused(ChangeId, Refusal),
    /// Leaving the space would lose local writes.
    #[error("leaving would lose writes ({unsaved} unsaved, {refused} refused): sync, and retry or discard the refused")]
    UnsavedWrites {
        /// How many changes wait to be saved.
        unsaved: u64,
        /// How many are on the refused list.
        refused: u64,
    },
    /// The input is over a limit.
    #[error("{0}")]
    TooLarge(String),
    /// The input makes no sense.
    #[error("{0}")]
    Invalid(String),
    /// The disk is full. Calls succeed again once there is room.
    #[error("the disk is full")]
    StorageFull,
    /// Another process has the device's folder open.
    #[error("the device's folder is in use, by this process or another")]
    Locked,
    /// The disk failed in another way.
    #[error("storage failed: {0}")]
    Storage(io::Error),
}

impl Error {
    /// The error's code in the device API.
    pub fn code(&self) -> &'static str {
        match self {
            Self::TypeNotSelected(_) => "type_not_selected",
            Self::NotPermitted
            | Self::AuthorNotPermitted(..)
            | Self::TypeNotPermitted(_)
            | Self::TypeNotReadable(_)
            | Self::PrivateNotAllowed(_)
            | Self::CreateOnly(_)
            | Self::SpaceDeleted => "not_permitted",
            Self::NotHeld(_) | Self::Damaged => "not_held",
            Self::NotJoined(_) | Self::NotFound(_) => "not_found",
            Self::Deleted(_) => "deleted",
            Self::Erased(_) => "erased",
            Self::CursorExpired => "cursor_expired",
            Self::KeyReused(_) => "key_reused",
            Self::KeyRefused(..) => "refused",
            Self::UnsavedWrites { .. } => "unsaved_writes",
            Self::TooLarge(_) => "too_large",
            Self::Invalid(_) => "invalid",
            Self::StorageFull => "storage_full",
            Self::Locked => "locked",
            Self::Storage(_) => "storage",
        }
    }
}

/// Why a change is on the refused list. It reads as its `reason`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Refusal {
    /// For a person to read.
    pub reason: String,
    /// If false, no node has the change, and only a retry can save it. If true, a node may have taken an earlier offer of
    /// it. Should the change then turn up in the cluster, it leaves the list and is reported as saved.
    pub in_doubt: bool,
}

impl std::fmt::Display for Refusal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.reason.fmt(f)
    }
}

impl std::ops::Deref for Refusal {
    type Target = str;

    fn deref(&self) -> &str {
        &self.reason
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::StorageFull,
            io::ErrorKind::FileTooLarge => Self::TooLarge(error.to_string()),
            _ if instep_payload::DamagedPayload::caused(&error) => Self::Damaged,
            _ => Self::Storage(error),
        }
    }
}

impl From<InvalidChange> for Error {
    fn from(error: InvalidChange) -> Self {
        match error {
            InvalidChange::TooLarge => Self::TooLarge(error.to_string()),
            _ => Self::Invalid(error.to_string()),
        }
    }
}

impl From<InvalidPatch> for Error {
    fn from(error: InvalidPatch) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<instep_store::Error> for Error {
    fn from(error: instep_store::Error) -> Self {
        match error {
            instep_store::Error::Full => Self::StorageFull,
            instep_store::Error::Locked => Self::Locked,
            instep_store::Error::Io(error) => error.into(),
            instep_store::Error::Damaged(_) => Self::Damaged,
            other => Self::Storage(io::Error::other(other)),
        }
    }
}
