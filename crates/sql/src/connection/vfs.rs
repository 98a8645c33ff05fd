//! SQLite's own VFS, with three changes. Pages are [checked](super::checksums), files keep to their [workplace],
//! and a quota that is used up counts as a full disk.
//!
//! The system's VFS opens each file. Its table of methods is then replaced by a copy, in which a few are those of this file.
#![expect(unsafe_code, reason = "a VFS is a table of C functions")]

use std::{
    ffi::{CStr, CString, c_int, c_void},
    io, ptr, slice,
    sync::{
        Once,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_filename, sqlite3_io_methods, sqlite3_vfs};

use super::{
    checksums::{self, PAGE_BYTES},
    workplace,
};

const NAME: &CStr = c"instep";
/// Only one process has a device's folder. So the index of the log can be in memory, and reading needs no free disk.
#[cfg(not(target_family = "wasm"))]
const SYSTEM: &CStr = if cfg!(unix) { c"unix-excl" } else { c"win32" };
#[cfg(target_family = "wasm")]
const SYSTEM: &CStr = super::browser::NAME;
const REQUIRED: &str = "SQLite requires this method of every VFS";

/// What an open file's `pMethods` points to, from [`open`] until [`close`].
#[repr(C)]
struct Methods {
    ours: sqlite3_io_methods,
    system: &'static sqlite3_io_methods,
    has_pages: bool,
    /// Null unless the file is temporary.
    made_up_name: sqlite3_filename,
}

/// The name under which SQLite knows it.
pub(super) fn registered() -> &'static CStr {
    static REGISTER: Once = Once::new();
    // SAFETY: the system's VFS is a static of SQLite's, and its methods use only the fields that the copy has too. The copy
    // and its name are never freed.
    REGISTER.call_once(|| unsafe {
        #[cfg(target_family = "wasm")]
        super::browser::register();
        if let Some(system) = ffi::sqlite3_vfs_find(SYSTEM.as_ptr()).as_ref() {
            let ours = sqlite3_vfs { zName: NAME.as_ptr(), xOpen: Some(open), ..*system };
            ffi::sqlite3_vfs_register(Box::leak(Box::new(ours)), 0);
        }
    });
    NAME
}

/// The file loses this name as soon as it is open, or on Windows when it closes.
fn temporary_name() -> Option<CString> {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    let folder = workplace::folder()?;
    let mut paths = std::iter::repeat_with(|| folder.join(format!("rows.temporary-{}", NEXT.fetch_add(1, Relaxed))));
    CString::new(paths.find(|path| !instep_disk::exists(path))?.into_os_string().into_encoded_bytes()).ok()
}

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    mut name: sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    let mut made_up_name = ptr::null();
    if name.is_null() {
        let Some(path) = temporary_name() else { return ffi::SQLITE_CANTOPEN };
        // SAFETY: it copies the three strings, and reads no parameters.
        name = unsafe { ffi::sqlite3_create_filename(path.as_ptr(), c"".as_ptr(), c"".as_ptr(), 0, ptr::null_mut()) };
        made_up_name = name;
    }
    // SAFETY: the system's VFS exists, or this one would not. `file` has the size that it asks for. It sets `pMethods` to a
    // static or to null, and SQLite calls `close` exactly if that is not null. So the name lasts as long as the file.
    unsafe {
        let vfs = ffi::sqlite3_vfs_find(SYSTEM.as_ptr());
        let code = (*vfs).xOpen.expect(REQUIRED)(vfs, name, file, flags, out_flags);
        let Some(system) = (*file).pMethods.as_ref() else {
            ffi::sqlite3_free_filename(made_up_name);
            return code;
        };
        let ours = sqlite3_io_methods {
            // The third version maps files into memory, past the checks.
            iVersion: system.iVersion.min(2),
            xClose: Some(close),
            xRead: Some(read),
            xWrite: Some(write),
            xDeviceCharacteristics: Some(characteristics),
            ..*system
        };
        let has_pages = flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) != 0;
        (*file).pMethods = Box::into_raw(Box::new(Methods { ours, system, has_pages, made_up_name })).cast();
        code
    }
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    // SAFETY: only a file that `open` has given a boxed `Methods` has this method, and this is its last use.
    unsafe {
        let methods = Box::from_raw((*file).pMethods.cast::<Methods>().cast_mut());
        (*file).pMethods = methods.system;
        let code = methods.system.xClose.expect(REQUIRED)(file);
        ffi::sqlite3_free_filename(methods.made_up_name);
        code
    }
}

unsafe extern "C" fn read(file: *mut sqlite3_file, buffer: *mut c_void, len: c_int, offset: i64) -> c_int {
    // SAFETY: as in `close`. The buffer has `len` bytes, all of which a read sets, to zero past the file's end.
    unsafe {
        let methods = &*(*file).pMethods.cast::<Methods>();
        let code = methods.system.xRead.expect(REQUIRED)(file, buffer, len, offset);
        if !methods.has_pages || !matches!(code, ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ) {
            return code;
        }
        let read = slice::from_raw_parts_mut(buffer.cast(), len as usize);
        // When SQLite moves a new page, it reads the old place, which it has never written.
        let is_past_end = code == ffi::SQLITE_IOERR_SHORT_READ && read.iter().all(|byte| *byte == 0);
        if is_past_end || checksums::check_and_strip(read, offset as u64) { code } else { ffi::SQLITE_IOERR_DATA }
    }
}

unsafe extern "C" fn write(file: *mut sqlite3_file, buffer: *const c_void, len: c_int, offset: i64) -> c_int {
    if !workplace::has_room_to_write(offset as u64, len as u64) {
        return ffi::SQLITE_FULL;
    }
    // SAFETY: as in `close`. The buffer has `len` bytes, and so has the page that is written in its place.
    let code = unsafe {
        let methods = &*(*file).pMethods.cast::<Methods>();
        let is_page = methods.has_pages && len as usize == PAGE_BYTES;
        let page = is_page.then(|| checksums::summed(*buffer.cast(), offset as u64));
        let bytes = page.as_ref().map_or(buffer, |page| page.as_ptr().cast());
        methods.system.xWrite.expect(REQUIRED)(file, bytes, len, offset)
    };
    let is_over_quota =
        code == ffi::SQLITE_IOERR_WRITE && io::Error::last_os_error().kind() == io::ErrorKind::QuotaExceeded;
    if is_over_quota { ffi::SQLITE_FULL } else { code }
}

/// Keeps SQLite from reading parts of the pages of a long value, which could not be checked.
unsafe extern "C" fn characteristics(file: *mut sqlite3_file) -> c_int {
    // SAFETY: as in `close`.
    let all = unsafe { (*(*file).pMethods.cast::<Methods>()).system.xDeviceCharacteristics.expect(REQUIRED)(file) };
    all & !ffi::SQLITE_IOCAP_SUBPAGE_READ
}
