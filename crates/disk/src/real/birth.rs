//! When the file system made a file. No copy can bring that time back.

use std::{
    fs, io,
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

/// The time since 1970, if the file system keeps it. Some give zero for a time that they have lost, as btrfs does for a
/// file that it has recovered from its log.
pub(super) fn time_of(path: &Path) -> io::Result<Option<Duration>> {
    Ok(as_reported(path)?.filter(|born| born.as_secs() > 0))
}

/// Whether a file was last written before it was made, as a copy says that has kept its original's time.
pub(super) fn is_backdated(path: &Path) -> io::Result<bool> {
    // exFAT rounds both times to hundredths of a second.
    const ROUNDING: Duration = Duration::from_millis(20);
    let written = fs::metadata(path)?.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
    Ok(time_of(path)?.is_some_and(|born| written + ROUNDING < born))
}

/// The standard library asks for it only when it is built on glibc.
#[cfg(target_os = "linux")]
fn as_reported(path: &Path) -> io::Result<Option<Duration>> {
    use rustix::{
        fs::{AtFlags, CWD, StatxFlags, statx},
        io::Errno,
    };
    let status = match statx(CWD, path, AtFlags::empty(), StatxFlags::BTIME) {
        Err(Errno::NOSYS) => return Ok(None),
        status => status?,
    };
    let is_kept = StatxFlags::from_bits_retain(status.stx_mask).contains(StatxFlags::BTIME);
    let seconds = u64::try_from(status.stx_btime.tv_sec).ok().filter(|_| is_kept);
    Ok(seconds.map(|seconds| Duration::new(seconds, status.stx_btime.tv_nsec)))
}

#[cfg(not(target_os = "linux"))]
fn as_reported(path: &Path) -> io::Result<Option<Duration>> {
    Ok(fs::metadata(path)?.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok()))
}
