//! Failures of SQLite, in the device's terms.

use std::io;

use instep_device::Error;
use rusqlite::ErrorCode;

pub(crate) type Result<T> = std::result::Result<T, Failure>;

#[derive(Debug)]
pub(crate) enum Failure {
    /// The database has to be made again.
    Damaged(rusqlite::Error),
    /// The disk has not taken a write.
    NoRoom,
    Other(Error),
    /// SQLite has refused a statement. That is damage if the statement is one that always works.
    Statement(rusqlite::Error),
}

impl From<rusqlite::Error> for Failure {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull) => Self::NoRoom,
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::SystemIoFailure) => {
                Self::Damaged(error)
            }
            Some(ErrorCode::TooBig | ErrorCode::OutOfMemory) => Error::TooLarge(format!("SQL: {error}")).into(),
            None
            | Some(
                ErrorCode::Unknown | ErrorCode::TypeMismatch | ErrorCode::ConstraintViolation | ErrorCode::ReadOnly,
            ) => Self::Statement(error),
            Some(_) => Error::Io(io::Error::other(format!("the database of tables failed: {error}"))).into(),
        }
    }
}

impl Failure {
    /// For the failure of a statement that works on any sound database.
    pub fn of_our_own(self) -> Self {
        match self {
            Self::Statement(error) => Self::Damaged(error),
            other => other,
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Other(error.into())
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Damaged(error) => Self::Io(io::Error::new(io::ErrorKind::InvalidData, error)),
            Failure::NoRoom => Self::StorageFull,
            Failure::Other(error) => error,
            Failure::Statement(error) if error.to_string().starts_with("no such table") => {
                Self::Invalid(format!("SQL: {error}; a type has one only after `keep_table` or `instep table`"))
            }
            Failure::Statement(error) => Self::Invalid(format!("SQL: {error}")),
        }
    }
}

pub(crate) fn damaged(cause: impl std::error::Error + Send + Sync + 'static) -> Failure {
    Failure::Damaged(rusqlite::Error::FromSqlConversionFailure(0, rusqlite::types::Type::Text, cause.into()))
}
