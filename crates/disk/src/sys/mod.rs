//! The file calls that differ between Unix and Windows. Both files offer the same names.

#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

#[cfg(unix)]
pub(crate) use unix::*;
#[cfg(windows)]
pub(crate) use windows::*;

/// A file's volume, and its number there. No other file can have them while it is open.
pub(crate) type FileId = (u64, u64);
