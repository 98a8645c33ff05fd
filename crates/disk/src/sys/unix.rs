//! Linux, Android and Apple's systems.

use std::{
    fs::{self, File, OpenOptions},
    io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown},
    path::Path,
};

use rustix::{
    fs::{AtFlags, FlockOperation, Mode, OFlags, flock, openat, statat, statvfs},
    io::Errno,
};

use super::FileId;
use crate::{Room, lock::Access};

/// The errors of a read that the medium has failed: `EIO`.
pub(crate) const BAD_SECTOR_CODES: &[i32] = &[5];
/// Whether somebody else can remove a lock's file while it is held.
pub(crate) const ARE_LOCKS_REMOVABLE: bool = true;

pub(crate) fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    file.read_exact_at(buffer, offset)
}

pub(crate) fn write_all_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    file.write_all_at(bytes, offset)
}

pub(crate) fn taken_bytes(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.blocks() * 512)
}

/// Options that make a file readable by its owner alone.
pub(crate) fn private_options() -> OpenOptions {
    File::options().mode(0o600).clone()
}

/// Gives a file that root has just made to the owner of its folder.
pub(crate) fn hand_over(file: &File, folder: &Path) -> io::Result<()> {
    let folder = fs::metadata(folder)?;
    if folder.uid() == 0 || file.metadata()?.uid() != 0 {
        return Ok(());
    }
    match fchown(file, Some(folder.uid()), Some(folder.gid())) {
        // Root without its capabilities, as in a container, is a user like any other.
        Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::PERM | Errno::INVAL)) => Ok(()),
        changed => changed,
    }
}

/// The same for a new folder. The owner of its parent may have put a link in its place.
pub(crate) fn hand_over_folder(path: &Path, parent: &Path) -> io::Result<()> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    hand_over(&rustix::fs::open(path, flags, Mode::empty())?.into(), parent)
}

/// Opens a file or folder so that it can be fsynced.
pub(crate) fn open_to_sync(path: &Path) -> io::Result<File> {
    File::open(path)
}

pub(crate) fn open_to_lock(options: &mut OpenOptions, path: &Path) -> io::Result<File> {
    options.open(path)
}

/// Opens a file for reading, wherever its folder has been moved.
pub(crate) fn open_in(folder: &File, path: &str) -> io::Result<File> {
    Ok(openat(folder, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?.into())
}

pub(crate) fn id_of(file: &File) -> io::Result<FileId> {
    file.metadata().map(|metadata| (metadata.dev(), metadata.ino()))
}

pub(crate) fn id_at(path: &Path) -> io::Result<FileId> {
    fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino()))
}

/// Whether `name` in `folder` is another file than the held lock `id`, wherever the folder has been moved.
#[allow(clippy::unnecessary_cast, reason = "the fields' types differ between systems")]
pub(crate) fn is_lock_replaced(id: FileId, folder: &File, name: &str) -> bool {
    statat(folder, name, AtFlags::empty()).is_ok_and(|found| id != (found.st_dev as u64, found.st_ino as u64))
}

/// It calls `flock` itself, as `std` has no file locks on Android before Rust 1.98.
pub(crate) fn try_lock(file: &File, access: Access) -> io::Result<()> {
    let operation = match access {
        Access::Shared => FlockOperation::NonBlockingLockShared,
        Access::Exclusive => FlockOperation::NonBlockingLockExclusive,
    };
    Ok(flock(file, operation)?)
}

pub(crate) fn unlock(file: &File) -> io::Result<()> {
    Ok(flock(file, FlockOperation::Unlock)?)
}

pub(crate) fn is_out_of_descriptors(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

pub(crate) fn room(folder: &Path) -> Option<Room> {
    let system = statvfs(folder).ok().filter(|system| system.f_blocks > 0)?;
    let [free_bytes, total_bytes] = [system.f_bavail, system.f_blocks].map(|it| it.saturating_mul(system.f_frsize));
    Some(Room { free_bytes, total_bytes })
}
