//! Failures of SQLite, in the device's terms.

use std::io;

use instep_device::Error;
use rusqlite::ErrorCode;

pub(crate) type Result<T> = std::result::Result<T, Failure>;

#[derive(Debug)]
pub(crate) enum Failure {
    /// The database has to be made again.
    Damaged(rusqlite::Error),
    Other(Error),
}

impl From<rusqlite::Error> for Failure {
    fn from(error: rusqlite::Error) -> Self {
        Self::Other(match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => return Self::Damaged(error),
            Some(ErrorCode::DiskFull) => Error::StorageFull,
            Some(ErrorCode::TooBig | ErrorCode::OutOfMemory) => Error::TooLarge(format!("SQL: {error}")),
            None | Some(ErrorCode::Unknown) if error.to_string().starts_with("no such table") => {
                Error::Invalid(format!("SQL: {error}; a type has one only after `keep_table` or `instep table`"))
            }
            None | Some(ErrorCode::Unknown | ErrorCode::TypeMismatch) => Error::Invalid(format!("SQL: {error}")),
            Some(_) => Error::Io(io::Error::other(format!("the database of tables failed: {error}"))),
        })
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
            Failure::Other(error) => error,
        }
    }
}
