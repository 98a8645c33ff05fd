//! Gives FTS5 the [words](super::words) of a text.
#![expect(unsafe_code, reason = "a tokenizer is a table of C functions")]

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    ptr::{self, NonNull},
    slice,
};

use rusqlite::{
    Connection, Error, Result,
    ffi::{self, Fts5Tokenizer, fts5_api, fts5_tokenizer},
};

use super::words::words_in;

pub(crate) const NAME: &CStr = c"unaccented";
const REQUIRED: &str = "FTS5 sets all of these methods";

type TakeWord = unsafe extern "C" fn(*mut c_void, c_int, *const c_char, c_int, c_int, c_int) -> c_int;

pub(super) fn add_to(connection: Connection) -> Result<Connection> {
    // SAFETY: the connection is open, and no other thread has it.
    match unsafe { register(connection.handle()) } {
        ffi::SQLITE_OK => Ok(connection),
        code => Err(Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}

unsafe fn register(database: *mut ffi::sqlite3) -> c_int {
    let (mut statement, mut api) = (ptr::null_mut(), ptr::null_mut::<fts5_api>());
    let mut methods = fts5_tokenizer { xCreate: Some(create), xDelete: Some(delete), xTokenize: Some(tokenize) };
    // SAFETY: this is FTS5's documented way to its API, which lasts as long as the connection. The statement, which points to
    // `api`, ends here. FTS5 copies the table of functions.
    unsafe {
        let code = ffi::sqlite3_prepare_v2(database, c"SELECT fts5(?)".as_ptr(), -1, &mut statement, ptr::null_mut());
        if code != ffi::SQLITE_OK {
            return code;
        }
        ffi::sqlite3_bind_pointer(statement, 1, (&raw mut api).cast(), c"fts5_api_ptr".as_ptr(), None);
        ffi::sqlite3_step(statement);
        let code = ffi::sqlite3_finalize(statement);
        let Some(&fts5_api { xCreateTokenizer: add, .. }) = api.as_ref() else { return code.max(ffi::SQLITE_ERROR) };
        add.expect(REQUIRED)(api, NAME.as_ptr(), ptr::null_mut(), &mut methods, None)
    }
}

/// It has no state, but FTS5 takes a null pointer for a tokenizer that has yet to be made.
unsafe extern "C" fn create(_: *mut c_void, _: *mut *const c_char, _: c_int, made: *mut *mut Fts5Tokenizer) -> c_int {
    // SAFETY: FTS5 gives a place for the pointer, and only passes that back.
    unsafe { *made = NonNull::dangling().as_ptr() };
    ffi::SQLITE_OK
}

extern "C" fn delete(_: *mut Fts5Tokenizer) {}

unsafe extern "C" fn tokenize(
    _: *mut Fts5Tokenizer,
    context: *mut c_void,
    _flags: c_int,
    text: *const c_char,
    len: c_int,
    take: Option<TakeWord>,
) -> c_int {
    if len <= 0 {
        return ffi::SQLITE_OK;
    }
    // SAFETY: the text has `len` bytes. Only a query's can be other than UTF-8, and its offsets are not used.
    let text = String::from_utf8_lossy(unsafe { slice::from_raw_parts(text.cast(), len as usize) });
    for (place, word) in words_in(&text) {
        let [len, start, end] = [word.len(), place.start, place.end].map(|it| it as c_int);
        // SAFETY: the context is FTS5's own, and it copies the word.
        let code = unsafe { take.expect(REQUIRED)(context, 0, word.as_ptr().cast(), len, start, end) };
        if code != ffi::SQLITE_OK {
            return code;
        }
    }
    ffi::SQLITE_OK
}
