//! The search's tokenizer: FTS5's `unicode61`, with the [accents](super::accents) taken off each word.
#![expect(unsafe_code, reason = "a tokenizer is a table of C functions")]

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    ptr, slice,
    sync::OnceLock,
};

use rusqlite::{
    Connection, Error, Result,
    ffi::{self, Fts5Tokenizer, fts5_api, fts5_tokenizer},
};

use super::accents;

const NAME: &CStr = c"unaccented";
const REQUIRED: &str = "FTS5 sets all of these methods";

/// Its functions are the same for every connection.
static UNICODE61: OnceLock<fts5_tokenizer> = OnceLock::new();

type TakeWord = unsafe extern "C" fn(*mut c_void, c_int, *const c_char, c_int, c_int, c_int) -> c_int;

/// Where FTS5 wants the words of a text.
struct Receiver {
    context: *mut c_void,
    take: TakeWord,
}

/// The value of a search table's option `tokenize`. Unless it is told, `unicode61` ends a word at most marks.
pub(crate) fn tokenize_option() -> String {
    let marks = String::from_iter(accents::inside_words());
    format!("{} remove_diacritics 2 tokenchars '{marks}'", NAME.to_string_lossy())
}

pub(super) fn add_to(connection: Connection) -> Result<Connection> {
    // SAFETY: the connection is open, and no other thread has it.
    match unsafe { register(connection.handle()) } {
        ffi::SQLITE_OK => Ok(connection),
        code => Err(Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}

unsafe fn register(database: *mut ffi::sqlite3) -> c_int {
    let (mut statement, mut api, mut context) = (ptr::null_mut(), ptr::null_mut::<fts5_api>(), ptr::null_mut());
    let mut unicode61 = fts5_tokenizer { xCreate: None, xDelete: None, xTokenize: None };
    // SAFETY: this is FTS5's documented way to its API, which lasts as long as the connection. The statement, which points to
    // `api`, ends here. FTS5 copies the table of functions, and gives `unicode61`'s own context to its own `xCreate`.
    unsafe {
        let code = ffi::sqlite3_prepare_v2(database, c"SELECT fts5(?)".as_ptr(), -1, &mut statement, ptr::null_mut());
        if code != ffi::SQLITE_OK {
            return code;
        }
        ffi::sqlite3_bind_pointer(statement, 1, (&raw mut api).cast(), c"fts5_api_ptr".as_ptr(), None);
        ffi::sqlite3_step(statement);
        let code = ffi::sqlite3_finalize(statement);
        let Some(&fts5_api { xFindTokenizer: find, xCreateTokenizer: create, .. }) = api.as_ref() else {
            return code.max(ffi::SQLITE_ERROR);
        };
        let code = find.expect(REQUIRED)(api, c"unicode61".as_ptr(), &mut context, &mut unicode61);
        if code != ffi::SQLITE_OK {
            return code;
        }
        let mut ours = fts5_tokenizer { xTokenize: Some(tokenize), ..*UNICODE61.get_or_init(|| unicode61) };
        create.expect(REQUIRED)(api, NAME.as_ptr(), context, &mut ours, None)
    }
}

unsafe extern "C" fn tokenize(
    tokenizer: *mut Fts5Tokenizer,
    context: *mut c_void,
    flags: c_int,
    text: *const c_char,
    len: c_int,
    take: Option<TakeWord>,
) -> c_int {
    let split = UNICODE61.get().and_then(|unicode61| unicode61.xTokenize).expect(REQUIRED);
    let mut receiver = Receiver { context, take: take.expect(REQUIRED) };
    // SAFETY: `unicode61` has made this tokenizer, and passes the receiver to `pass_on` only during the call.
    unsafe { split(tokenizer, (&raw mut receiver).cast(), flags, text, len, Some(pass_on)) }
}

unsafe extern "C" fn pass_on(
    receiver: *mut c_void,
    flags: c_int,
    word: *const c_char,
    len: c_int,
    start: c_int,
    end: c_int,
) -> c_int {
    // SAFETY: the receiver is that of `tokenize`, and the word has `len` bytes. FTS5 copies the word that it is given.
    unsafe {
        let Receiver { context, take } = *receiver.cast();
        let whole = String::from_utf8_lossy(slice::from_raw_parts(word.cast(), len as usize));
        // Lower case can have another length, and the parts' places are then not known.
        let has_places = whole.len() as c_int == end - start;
        for (at, part) in accents::words_in(&whole) {
            let word = accents::removed_from(part);
            let [from, to] =
                if has_places { [at, at + part.len()].map(|it| start + it as c_int) } else { [start, end] };
            if !word.is_empty() {
                let code = take(context, flags, word.as_ptr().cast(), word.len() as c_int, from, to);
                if code != ffi::SQLITE_OK {
                    return code;
                }
            }
        }
        ffi::SQLITE_OK
    }
}
