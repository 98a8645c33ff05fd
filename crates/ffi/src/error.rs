//! The library's errors, as exceptions.

use instep_device::Error;

pub(crate) type Result<T> = std::result::Result<T, InstepError>;

/// Why a call failed. The message says more.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum InstepError {
    /// A write to a type that the device does not select.
    #[error("{0}")]
    TypeNotSelected(String),
    /// The device's role in the space does not allow it.
    #[error("{0}")]
    NotPermitted(String),
    /// The content is not on this device yet.
    #[error("{0}")]
    NotHeld(String),
    /// No such object or change, or the space is not joined.
    #[error("{0}")]
    NotFound(String),
    /// A payload is over a limit.
    #[error("{0}")]
    TooLarge(String),
    /// The input makes no sense.
    #[error("{0}")]
    Invalid(String),
    /// The disk is full.
    #[error("{0}")]
    StorageFull(String),
    /// The cluster refused the change. It is on the refused list, which says whether that is in doubt.
    #[error("{0}")]
    Refused(String),
    /// A wait ran out. What it waited for goes on in the background.
    #[error("{0}")]
    TimedOut(String),
    /// Events after the cursor are no longer kept. Read the current state again.
    #[error("{0}")]
    EventsMissed(String),
    /// The folder is open elsewhere.
    #[error("{0}")]
    Locked(String),
    /// The device was shut down, or this process is a fork of the one that opened it.
    #[error("{0}")]
    Closed(String),
    /// A file could not be read or written.
    #[error("{0}")]
    Io(String),
    /// A write to an object that is deleted.
    #[error("{0}")]
    Deleted(String),
    /// A read of an erased object's content, or a write to it.
    #[error("{0}")]
    Erased(String),
    /// The key has already created an object of that type, with another payload.
    #[error("{0}")]
    KeyReused(String),
    /// The space cannot be left while it has unsaved or refused writes.
    #[error("{0}")]
    UnsavedWrites(String),
    /// The device no longer knows what has changed since the cursor. Begin again without one.
    #[error("{0}")]
    CursorExpired(String),
    /// The disk has not confirmed the call, so it may or may not have been done.
    #[error("{0}")]
    Unconfirmed(String),
}

impl<E: Into<Error>> From<E> for InstepError {
    fn from(error: E) -> Self {
        let error = error.into();
        let variant = match error {
            Error::TypeNotSelected(_) => Self::TypeNotSelected,
            Error::NotPermitted(_) => Self::NotPermitted,
            Error::NotHeld(_) => Self::NotHeld,
            Error::NotFound(_) | Error::NotJoined(_) => Self::NotFound,
            Error::Deleted(_) => Self::Deleted,
            Error::Erased(_) => Self::Erased,
            Error::CursorExpired(_) => Self::CursorExpired,
            Error::KeyReused(_) => Self::KeyReused,
            Error::UnsavedWrites(_) => Self::UnsavedWrites,
            Error::TooLarge(_) => Self::TooLarge,
            Error::Invalid(_) | Error::NotADevice(_) | Error::Exists(_) => Self::Invalid,
            Error::StorageFull => Self::StorageFull,
            Error::Unconfirmed(_) => Self::Unconfirmed,
            Error::Refused(_) => Self::Refused,
            Error::TimedOut => Self::TimedOut,
            Error::EventsMissed => Self::EventsMissed,
            Error::Locked(_) => Self::Locked,
            Error::Closed | Error::Forked(_) => Self::Closed,
            _ => Self::Io,
        };
        variant(error.to_string())
    }
}
