//! What stands in for the system's VFS in a browser: SQLite's files in the worker's volume.
//!
//! There is one thread, and no connection is used while another is within a transaction. So the only lock that matters is the one
//! by which the last connection to close knows that it may remove the log.
#![expect(unsafe_code, reason = "a VFS is a table of C functions")]

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    ffi::{CStr, c_char, c_int, c_void},
    io,
    ptr::{self, null_mut},
    rc::{Rc, Weak},
    slice,
    sync::Arc,
};

use instep_disk::{Disk, File, mounted};
use rusqlite::ffi::{self, sqlite3_file, sqlite3_filename, sqlite3_io_methods, sqlite3_vfs};

pub(super) const NAME: &CStr = c"volume";

thread_local! {
    static OPEN: RefCell<HashMap<String, Weak<Shared>>> = RefCell::default();
}

/// What the connections to one database share.
#[derive(Default)]
struct Shared {
    /// How many have a lock.
    holders: Cell<usize>,
    /// The index of the log. SQLite reads and writes it through pointers.
    regions: RefCell<Vec<Box<[Cell<u64>]>>>,
}

#[repr(C)]
struct OpenFile {
    base: sqlite3_file,
    file: Arc<dyn File>,
    shared: Rc<Shared>,
    is_holder: bool,
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 2,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(sync),
    xFileSize: Some(size),
    xLock: Some(lock),
    xUnlock: Some(unlock),
    xCheckReservedLock: Some(is_reserved),
    xFileControl: Some(control),
    xSectorSize: Some(sector_size),
    xDeviceCharacteristics: Some(characteristics),
    xShmMap: Some(map_region),
    xShmLock: Some(lock_regions),
    xShmBarrier: Some(barrier),
    xShmUnmap: Some(unmap_regions),
    xFetch: None,
    xUnfetch: None,
};

/// Call it once.
pub(super) fn register() {
    // SAFETY: the default VFS is never freed. The copy keeps its clock and its randomness, with the data that those use.
    unsafe {
        if let Some(default) = ffi::sqlite3_vfs_find(ptr::null()).as_ref() {
            let ours = sqlite3_vfs {
                zName: NAME.as_ptr(),
                szOsFile: size_of::<OpenFile>() as c_int,
                xOpen: Some(open),
                xDelete: Some(delete),
                xAccess: Some(access),
                xFullPathname: Some(full_name),
                ..*default
            };
            ffi::sqlite3_vfs_register(Box::leak(Box::new(ours)), 0);
        }
    }
}

fn code(outcome: io::Result<()>, failure: c_int) -> c_int {
    match outcome {
        Ok(()) => ffi::SQLITE_OK,
        Err(error) if error.kind() == io::ErrorKind::StorageFull => ffi::SQLITE_FULL,
        Err(_) => failure,
    }
}

/// # Safety
/// `name` is a string of SQLite's that outlasts the result.
unsafe fn text<'a>(name: *const c_char) -> &'a str {
    // SAFETY: as above. Only a temporary file has no name, and the VFS above this one gives it one.
    unsafe { CStr::from_ptr(name) }.to_str().unwrap_or_default()
}

/// # Safety
/// `file` has [`METHODS`], so [`open`] has filled it. SQLite calls one method at a time.
unsafe fn opened<'a>(file: *mut sqlite3_file) -> &'a mut OpenFile {
    // SAFETY: as above.
    unsafe { &mut *file.cast() }
}

fn open_file(name: &str, flags: c_int) -> io::Result<OpenFile> {
    let volume = mounted()?;
    let file = if flags & ffi::SQLITE_OPEN_CREATE == 0 { volume.open(name) } else { volume.open_or_create(name) }?;
    if flags & ffi::SQLITE_OPEN_DELETEONCLOSE != 0 {
        volume.remove(name)?;
    }
    let shared = OPEN.with_borrow_mut(|open| {
        open.retain(|_, shared| shared.strong_count() > 0);
        let shared = open.get(name).and_then(Weak::upgrade).unwrap_or_default();
        open.insert(name.into(), Rc::downgrade(&shared));
        shared
    });
    Ok(OpenFile { base: sqlite3_file { pMethods: &METHODS }, file, shared, is_holder: false })
}

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    name: sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // SAFETY: `file` has `szOsFile` bytes, aligned to 8. SQLite closes it exactly if `pMethods` is not null.
    unsafe {
        (*file).pMethods = ptr::null();
        if let Some(out_flags) = out_flags.as_mut() {
            *out_flags = flags;
        }
        code(open_file(text(name), flags).map(|open| file.cast::<OpenFile>().write(open)), ffi::SQLITE_CANTOPEN)
    }
}

/// Whatever is committed later is committed with the removal.
unsafe extern "C" fn delete(_: *mut sqlite3_vfs, name: *const c_char, _: c_int) -> c_int {
    // SAFETY: the name is SQLite's.
    code(mounted().and_then(|volume| volume.remove(unsafe { text(name) })), ffi::SQLITE_IOERR_DELETE)
}

unsafe extern "C" fn access(_: *mut sqlite3_vfs, name: *const c_char, _: c_int, out: *mut c_int) -> c_int {
    // SAFETY: the name and the place are SQLite's. As on Unix, an empty file counts as none.
    unsafe { *out = instep_disk::fs::metadata(text(name)).is_ok_and(|file| file.len() > 0).into() };
    ffi::SQLITE_OK
}

unsafe extern "C" fn full_name(_: *mut sqlite3_vfs, name: *const c_char, room: c_int, out: *mut c_char) -> c_int {
    // SAFETY: the name is SQLite's, and `out` has `room` bytes.
    unsafe {
        let name = CStr::from_ptr(name).to_bytes_with_nul();
        if name.len() > room as usize {
            return ffi::SQLITE_CANTOPEN;
        }
        out.copy_from_nonoverlapping(name.as_ptr().cast(), name.len());
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    // SAFETY: see `opened`. This is the file's last use.
    unsafe {
        unlock(file, ffi::SQLITE_LOCK_NONE);
        file.cast::<OpenFile>().drop_in_place();
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn read(file: *mut sqlite3_file, buffer: *mut c_void, len: c_int, offset: i64) -> c_int {
    // SAFETY: see `opened`. The buffer has `len` bytes, which are set before they are borrowed.
    let (file, buffer) = unsafe {
        buffer.cast::<u8>().write_bytes(0, len as usize);
        (&opened(file).file, slice::from_raw_parts_mut(buffer.cast(), len as usize))
    };
    let Ok(end) = file.len() else { return ffi::SQLITE_IOERR_READ };
    let held = end.saturating_sub(offset as u64).min(len as u64) as usize;
    match code(file.read_at(offset as u64, &mut buffer[..held]), ffi::SQLITE_IOERR_READ) {
        ffi::SQLITE_OK if held < buffer.len() => ffi::SQLITE_IOERR_SHORT_READ,
        code => code,
    }
}

unsafe extern "C" fn write(file: *mut sqlite3_file, bytes: *const c_void, len: c_int, offset: i64) -> c_int {
    // SAFETY: see `opened`. There are `len` bytes.
    let (file, bytes) = unsafe { (&opened(file).file, slice::from_raw_parts(bytes.cast(), len as usize)) };
    code(file.write_at(offset as u64, bytes), ffi::SQLITE_IOERR_WRITE)
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, len: i64) -> c_int {
    // SAFETY: see `opened`.
    code(unsafe { opened(file) }.file.truncate(len as u64), ffi::SQLITE_IOERR_TRUNCATE)
}

unsafe extern "C" fn sync(file: *mut sqlite3_file, _: c_int) -> c_int {
    // SAFETY: see `opened`.
    code(unsafe { opened(file) }.file.sync(), ffi::SQLITE_IOERR_FSYNC)
}

unsafe extern "C" fn size(file: *mut sqlite3_file, out: *mut i64) -> c_int {
    // SAFETY: see `opened`. The place is SQLite's.
    unsafe { code(opened(file).file.len().map(|len| *out = len as i64), ffi::SQLITE_IOERR_FSTAT) }
}

unsafe extern "C" fn lock(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: see `opened`.
    let OpenFile { shared, is_holder, .. } = unsafe { opened(file) };
    if !std::mem::replace(is_holder, true) {
        shared.holders.update(|holders| holders + 1);
    }
    if level == ffi::SQLITE_LOCK_EXCLUSIVE && shared.holders.get() > 1 { ffi::SQLITE_BUSY } else { ffi::SQLITE_OK }
}

unsafe extern "C" fn unlock(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: see `opened`.
    let OpenFile { shared, is_holder, .. } = unsafe { opened(file) };
    if level == ffi::SQLITE_LOCK_NONE && std::mem::take(is_holder) {
        shared.holders.update(|holders| holders - 1);
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn is_reserved(_: *mut sqlite3_file, out: *mut c_int) -> c_int {
    // SAFETY: the place is SQLite's.
    unsafe { *out = 0 };
    ffi::SQLITE_OK
}

extern "C" fn control(_: *mut sqlite3_file, _: c_int, _: *mut c_void) -> c_int {
    ffi::SQLITE_NOTFOUND
}

extern "C" fn sector_size(_: *mut sqlite3_file) -> c_int {
    instep_disk::PAGE_BYTES as c_int
}

extern "C" fn characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}

unsafe extern "C" fn map_region(
    file: *mut sqlite3_file,
    region: c_int,
    bytes: c_int,
    may_grow: c_int,
    out: *mut *mut c_void,
) -> c_int {
    // SAFETY: see `opened`.
    let mut regions = unsafe { opened(file) }.shared.regions.borrow_mut();
    while may_grow != 0 && regions.len() <= region as usize {
        regions.push(vec![Cell::new(0); (bytes as usize).div_ceil(size_of::<u64>())].into());
    }
    // SAFETY: the place is SQLite's. A region stays where it is while this file is open.
    unsafe { *out = regions.get(region as usize).map_or(null_mut(), |region| region.as_ptr().cast_mut().cast()) };
    ffi::SQLITE_OK
}

extern "C" fn lock_regions(_: *mut sqlite3_file, _: c_int, _: c_int, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

extern "C" fn barrier(_: *mut sqlite3_file) {}

/// They are freed with the database's last file.
extern "C" fn unmap_regions(_: *mut sqlite3_file, _: c_int) -> c_int {
    ffi::SQLITE_OK
}
