//! Windows 10 and later, where an open file can be removed or replaced as on Unix.

use std::{
    fs::{File, OpenOptions},
    io::{self, ErrorKind},
    os::windows::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

use super::FileId;
use crate::{Room, lock::Access};

/// The errors of a read that the medium has failed: `ERROR_CRC`, `ERROR_READ_FAULT`, `ERROR_DEVICE_HARDWARE_ERROR` and
/// `ERROR_IO_DEVICE`. Unix's number for that, 5, means "access denied" here.
pub(crate) const BAD_SECTOR_CODES: &[i32] = &[23, 30, 483, 1117];
/// Whether somebody else can remove a lock's file while it is held: see [`open_to_lock`].
pub(crate) const ARE_LOCKS_REMOVABLE: bool = false;

/// Without it no folder opens.
const FILE_FLAG_BACKUP_SEMANTICS: u32 = 0x0200_0000;
const FILE_SHARE_READ_AND_WRITE: u32 = 3;

pub(crate) fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    io::Read::read_exact(&mut At { file, offset }, buffer)
}

pub(crate) fn write_all_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    io::Write::write_all(&mut At { file, offset }, bytes)
}

/// A position of one caller's own, since other threads move the file's.
struct At<'a> {
    file: &'a File,
    offset: u64,
}

impl io::Read for At<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.seek_read(buffer, self.offset).inspect(|&read| self.offset += read as u64)
    }
}

impl io::Write for At<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.seek_write(bytes, self.offset).inspect(|&written| self.offset += written as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn taken_bytes(file: &File) -> io::Result<u64> {
    fs4::fs_std::FileExt::allocated_size(file)
}

/// A new file inherits its folder's access control list.
pub(crate) fn private_options() -> OpenOptions {
    File::options()
}

/// Opens a file or folder so that it can be flushed, which takes the right to write.
pub(crate) fn open_to_sync(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)
}

/// While it is open, nobody can remove or replace the file, or move its folder.
pub(crate) fn open_to_lock(options: &mut OpenOptions, path: &Path) -> io::Result<File> {
    options.share_mode(FILE_SHARE_READ_AND_WRITE).open(path)
}

/// A locked folder cannot have been moved, so a file that its path does not lead to is gone.
pub(crate) fn open_in(_folder: &File, _path: &str) -> io::Result<File> {
    Err(ErrorKind::NotFound.into())
}

pub(crate) fn id_of(file: &File) -> io::Result<FileId> {
    winapi_util::file::information(file).map(|about| (about.volume_serial_number(), about.file_index()))
}

pub(crate) fn id_at(path: &Path) -> io::Result<FileId> {
    id_of(&File::options().access_mode(0).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)?)
}

/// [`open_to_lock`] rules that out.
pub(crate) fn is_lock_replaced(_id: FileId, _folder: &File, _name: &str) -> bool {
    false
}

pub(crate) fn try_lock(file: &File, access: Access) -> io::Result<()> {
    Ok(match access {
        Access::Shared => file.try_lock_shared(),
        Access::Exclusive => file.try_lock(),
    }?)
}

pub(crate) fn unlock(file: &File) -> io::Result<()> {
    file.unlock()
}

/// A process may have millions of handles.
pub(crate) fn is_out_of_descriptors(_error: &io::Error) -> bool {
    false
}

pub(crate) fn room(folder: &Path) -> Option<Room> {
    let system = fs4::statvfs(folder).ok()?;
    Some(Room { free_bytes: system.available_space(), total_bytes: system.total_space() })
}

/// A new file has its folder's rights already.
pub(crate) fn hand_over(_: &File, _: &Path) -> io::Result<()> {
    Ok(())
}

pub(crate) fn hand_over_folder(_: &Path, _: &Path) -> io::Result<()> {
    Ok(())
}
