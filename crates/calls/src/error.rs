//! What can go wrong, in terms that an app can act on.

use std::{io, path::PathBuf};

use instep_model::{SpaceId, TypeName};
use instep_replica::Refusal;

/// The result of a call on a device.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
///
/// A call that fails has changed nothing, and can be made again. Where that is not certain, the error is
/// [`Error::Unconfirmed`].
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A write to a type that the device does not select.
    #[error(
        "the type {0:?} is not selected on this device: select it before writing to it, or have it on demand and write to new or pinned objects"
    )]
    TypeNotSelected(TypeName),
    /// The device is not a writer of the space.
    #[error("{0}")]
    NotPermitted(String),
    /// The content is not on this device yet, or the index is too incomplete to say whether it exists.
    #[error("{0}")]
    NotHeld(String),
    /// No such object or change.
    #[error("{0}")]
    NotFound(String),
    /// A write to an object that the device knows to be deleted.
    #[error("{0}")]
    Deleted(String),
    /// A read of an erased object's content, or a write to it.
    #[error("{0}")]
    Erased(String),
    /// The device no longer knows what has changed since the cursor. Begin again without one.
    #[error("{0}")]
    CursorExpired(String),
    /// The key has already created an object of that type, with another payload.
    #[error("{0}")]
    KeyReused(String),
    /// The space cannot be left while it has unsaved or refused writes.
    #[error("{0}")]
    UnsavedWrites(String),
    /// The device has not joined the space.
    #[error("this device has not joined the space {0}")]
    NotJoined(SpaceId),
    /// A payload or batch is over a limit.
    #[error("{0}")]
    TooLarge(String),
    /// The input makes no sense.
    #[error("{0}")]
    Invalid(String),
    /// The disk is full. Everything resumes once there is room.
    #[error("the device's disk is full")]
    StorageFull,
    /// The call may have changed something. It is safe to repeat a keyed write, or any call that is no write.
    ///
    /// Either the disk has failed two fsyncs in a row, or the device has stopped before one, so nobody knows what is stored.
    /// The next opening then has all of a write or none of it. Or a long retry has stopped between two batches.
    #[error("{0}")]
    Unconfirmed(String),
    /// The cluster refused a change. It is listed by `Space::refused`, and can be retried.
    /// If the refusal is [in doubt](Refusal::in_doubt), the change may yet turn up saved.
    #[error("the cluster refused the change: {0}")]
    Refused(Refusal),
    /// A wait ran out. What it waited for goes on in the background.
    #[error("timed out")]
    TimedOut,
    /// Events after this cursor are no longer kept. Read the current state again.
    #[error("some events were missed")]
    EventsMissed,
    /// The folder is open in another process, or elsewhere in this one.
    #[error("{} is in use, by this process or another", .0.display())]
    Locked(PathBuf),
    /// The folder was not made by `Device::init`.
    #[error("{} is not a device folder", .0.display())]
    NotADevice(PathBuf),
    /// The folder holds a device, or something else, already.
    #[error("{} is already in use: a device needs a new or empty folder", .0.display())]
    Exists(PathBuf),
    /// The device was closed.
    #[error("the device is closed")]
    Closed,
    /// The handle was inherited from the process with this id, which alone runs the device.
    #[error(
        "this handle came through a fork, and only process {0}, which opened the device, can use it: use threads, \
         or open the device after the fork"
    )]
    Forked(u32),
    /// The device was opened with `Options::read_only`.
    #[error("the device's folder is open for reading only, so nothing can be written or fetched")]
    ReadOnly,
    /// The disk, or a payload's source, failed.
    #[error(transparent)]
    Io(io::Error),
}

impl Error {
    /// A stable name for the cause, as the HTTP API reports it.
    pub fn code(&self) -> &'static str {
        match self {
            Self::TypeNotSelected(_) => "type_not_selected",
            Self::NotPermitted(_) => "not_permitted",
            Self::NotHeld(_) => "not_held",
            Self::NotFound(_) | Self::NotJoined(_) => "not_found",
            Self::Deleted(_) => "deleted",
            Self::Erased(_) => "erased",
            Self::CursorExpired(_) => "cursor_expired",
            Self::KeyReused(_) => "key_reused",
            Self::UnsavedWrites(_) => "unsaved_writes",
            Self::TooLarge(_) => "too_large",
            Self::Invalid(_) | Self::NotADevice(_) | Self::Exists(_) | Self::ReadOnly => "invalid",
            Self::StorageFull => "storage_full",
            Self::Unconfirmed(_) => "unconfirmed",
            Self::Refused(_) => "refused",
            Self::TimedOut => "timed_out",
            Self::EventsMissed => "events_missed",
            Self::Locked(_) => "locked",
            Self::Closed | Self::Forked(_) => "closed",
            Self::Io(_) => "io",
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::StorageFull,
            _ if instep_replica::DamagedPayload::caused(&error) => instep_replica::Error::Damaged.into(),
            _ => Self::Io(error),
        }
    }
}

impl From<instep_model::InvalidTypeName> for Error {
    fn from(error: instep_model::InvalidTypeName) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<instep_model::ParseIdError> for Error {
    fn from(error: instep_model::ParseIdError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<instep_replica::Error> for Error {
    fn from(error: instep_replica::Error) -> Self {
        use instep_replica::Error as Cause;
        let text = error.to_string();
        match error {
            Cause::NotJoined(space) => Self::NotJoined(space),
            Cause::TypeNotSelected(ty) => Self::TypeNotSelected(ty),
            Cause::NotPermitted
            | Cause::AuthorNotPermitted(..)
            | Cause::TypeNotPermitted(_)
            | Cause::TypeNotReadable(_)
            | Cause::PrivateNotAllowed(_)
            | Cause::CreateOnly(_)
            | Cause::SpaceDeleted => Self::NotPermitted(text),
            Cause::NotHeld(_) | Cause::Damaged => Self::NotHeld(text),
            Cause::NotFound(_) => Self::NotFound(text),
            Cause::Deleted(_) => Self::Deleted(text),
            Cause::Erased(_) => Self::Erased(text),
            Cause::CursorExpired => Self::CursorExpired(text),
            Cause::KeyReused(_) => Self::KeyReused(text),
            Cause::KeyRefused(_, refusal) => Self::Refused(Refusal { reason: text, ..refusal }),
            Cause::UnsavedWrites { .. } => Self::UnsavedWrites(text),
            Cause::TooLarge(_) => Self::TooLarge(text),
            Cause::Invalid(_) => Self::Invalid(text),
            Cause::StorageFull => Self::StorageFull,
            Cause::Locked => Self::Io(io::Error::new(io::ErrorKind::WouldBlock, text)),
            Cause::Storage(error) => error.into(),
        }
    }
}
