//! Limits the memory and the time that a thread's calls into SQLite take, by refusing its allocations.
//!
//! Compiling a statement can take any amount of both, in loops that call no progress handler. They all allocate. SQLite's own
//! limit on memory is for the whole process, so it would fail other queries, and an app's own databases.
#![expect(unsafe_code, reason = "an allocator is a table of C functions")]

use std::{
    cell::Cell,
    ffi::{c_int, c_void},
    mem, ptr,
    sync::{Once, OnceLock},
};

use rusqlite::ffi::{self, sqlite3_mem_methods};
use web_time::Instant;

thread_local! {
    static CURRENT: Cell<Option<Result<Budget, Exceeded>>> = const { Cell::new(None) };
}

/// What is left to spend.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    /// Freeing gives none back.
    pub bytes: usize,
    pub deadline: Instant,
}

#[derive(Clone, Copy)]
pub(crate) enum Exceeded {
    Memory,
    Time,
}

impl Budget {
    /// Does `work`, whose calls into SQLite fail for lack of memory once this is spent. Says whether that has happened.
    pub fn spend_on<T>(self, work: impl FnOnce() -> T) -> (T, Option<Exceeded>) {
        let outer = CURRENT.replace(Some(Ok(self)));
        let outcome = work();
        (outcome, CURRENT.replace(outer).and_then(Result::err))
    }

    fn less(self, bytes: usize) -> Result<Self, Exceeded> {
        let bytes = self.bytes.checked_sub(bytes).ok_or(Exceeded::Memory)?;
        if Instant::now() > self.deadline { Err(Exceeded::Time) } else { Ok(Self { bytes, ..self }) }
    }
}

fn may_take(bytes: impl FnOnce() -> c_int) -> bool {
    let Some(budget) = CURRENT.get() else { return true };
    let left = budget.and_then(|budget| budget.less(bytes().try_into().unwrap_or(0)));
    CURRENT.set(Some(left));
    left.is_ok()
}

/// The allocator that SQLite had before.
struct System {
    allocate: unsafe extern "C" fn(c_int) -> *mut c_void,
    resize: unsafe extern "C" fn(*mut c_void, c_int) -> *mut c_void,
    size_of: unsafe extern "C" fn(*mut c_void) -> c_int,
}

static SYSTEM: OnceLock<System> = OnceLock::new();

// SQLite takes an allocator only before its first use, which may be the app's own.
#[cfg(not(target_family = "wasm"))]
ctor::declarative::ctor! {
    #[ctor(unsafe)]
    fn install_before_main() {
        install();
    }
}

/// Puts the counting in front of SQLite's allocator. A linker may leave a static library's constructors out, so each opening calls it too.
pub(super) fn install() {
    static INSTALL: Once = Once::new();
    // SAFETY: the table is all pointers, which may be null. SQLite copies it both ways, or does nothing if it is in use. No other
    // thread is starting SQLite: either there is none yet, or this is a static library, whose SQLite only this crate can reach.
    INSTALL.call_once(|| unsafe {
        let mut methods: sqlite3_mem_methods = mem::zeroed();
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETMALLOC, &raw mut methods);
        if let (Some(allocate), Some(resize), Some(size_of)) = (methods.xMalloc, methods.xRealloc, methods.xSize) {
            SYSTEM.get_or_init(|| System { allocate, resize, size_of });
            let ours =
                sqlite3_mem_methods { xMalloc: Some(counted_allocate), xRealloc: Some(counted_resize), ..methods };
            ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const ours);
        }
    });
}

unsafe extern "C" fn counted_allocate(bytes: c_int) -> *mut c_void {
    let system = SYSTEM.get().filter(|_| may_take(|| bytes));
    // SAFETY: it is SQLite's own call, passed on.
    system.map_or(ptr::null_mut(), |system| unsafe { (system.allocate)(bytes) })
}

unsafe extern "C" fn counted_resize(block: *mut c_void, bytes: c_int) -> *mut c_void {
    // SAFETY: likewise. The block is not null, and the system's allocator has made it.
    unsafe {
        let system = SYSTEM.get().filter(|system| may_take(|| bytes - (system.size_of)(block)));
        system.map_or(ptr::null_mut(), |system| (system.resize)(block, bytes))
    }
}

#[test]
fn a_statement_is_not_compiled_past_the_deadline() {
    let connection = super::open_in_memory().unwrap();
    let tables = String::from_iter((1..5000).map(|at| format!(", t{at} AS (SELECT 1)")));
    let compile = || connection.prepare(&format!("WITH t0 AS (SELECT 1){tables} SELECT 1")).is_ok();
    let budget = Budget { bytes: usize::MAX, deadline: Instant::now() };
    assert!(matches!(budget.spend_on(compile), (false, Some(Exceeded::Time))));
    assert!(compile());
}
