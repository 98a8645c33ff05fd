//! The file calls that differ between Unix and Windows. Both files offer the same names.

#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

#[cfg(unix)]
pub(crate) use unix::*;
#[cfg(windows)]
pub(crate) use windows::*;

/// `EIO`, for the simulated disk. A browser's errors have no codes.
#[cfg(target_family = "wasm")]
pub(crate) const BAD_SECTOR_CODES: &[i32] = &[5];

/// A file's volume, and its number there. No other file can have them while it is open.
#[cfg(not(target_family = "wasm"))]
pub(crate) type FileId = (u64, u64);
