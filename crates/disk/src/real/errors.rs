//! Errors that name their file, and still tell what the system has said.

use std::{error::Error, fmt, io, path::PathBuf};

use crate::sys::BAD_SECTOR_CODES;

/// What Linux's file systems give when their own checks of a file fail: `EBADMSG` and `EUCLEAN`.
const FAILED_CHECKS: &[i32] = if cfg!(any(target_os = "linux", target_os = "android")) { &[74, 117] } else { &[] };

#[derive(Debug)]
pub(super) struct AtPath(pub PathBuf, pub io::Error);

impl fmt::Display for AtPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.0.display(), self.1)
    }
}

impl Error for AtPath {}

/// Whether a read has failed the file system's own checks.
pub fn has_failed_checks(error: &io::Error) -> bool {
    error.raw_os_error().is_some_and(|code| FAILED_CHECKS.contains(&code))
}

/// Whether a file cannot be opened or read because the medium or the file system is damaged there.
pub fn is_damaged_file(error: &io::Error) -> bool {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(AtPath(_, cause)) => is_damaged_file(cause),
        None => has_failed_checks(error) || error.raw_os_error().is_some_and(|code| BAD_SECTOR_CODES.contains(&code)),
    }
}

#[test]
fn an_error_that_names_its_file_still_tells_of_damage() {
    let named = |error| super::naming("file".as_ref(), error);
    assert!(is_damaged_file(&named(crate::forgiving::bad_sector())));
    assert!(!is_damaged_file(&named(io::ErrorKind::OutOfMemory.into())));
}
