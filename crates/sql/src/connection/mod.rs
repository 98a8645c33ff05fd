//! Opens SQLite with what this crate adds to it: checked files, a search for the words of any script, and a budget for compiling.
//!
//! SQLite takes these only as tables of C functions, which `rusqlite` does not wrap. So all of the crate's `unsafe` is here.

#[cfg(target_family = "wasm")]
mod browser;
mod budget;
mod checksums;
mod searched;
mod tokenizer;
mod vfs;
mod words;
mod workplace;

use std::path::Path;

use rusqlite::{Connection, FileControl, OpenFlags, Result};

pub(crate) use self::{
    budget::{Budget, Exceeded},
    searched::FUNCTION as SEARCHED,
    tokenizer::NAME as TOKENIZER,
    workplace::working_in,
};

pub(crate) fn open(file: &Path, flags: OpenFlags) -> Result<Connection> {
    budget::install();
    let flags = flags | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    with_search(Connection::open_with_flags_and_vfs(file, flags, vfs::registered())?)
}

pub(crate) fn open_in_memory() -> Result<Connection> {
    with_search(Connection::open_in_memory()?)
}

fn with_search(connection: Connection) -> Result<Connection> {
    tokenizer::add_to(searched::add_to(connection)?)
}

/// Gives the pages of a database that is still empty the size and the spare bytes that their checksums need.
pub(crate) fn lay_out(connection: &Connection) -> Result<()> {
    connection.pragma_update(None, "page_size", checksums::PAGE_BYTES as u32)?;
    connection.file_control(Some("main"), FileControl::ReserveBytes(&mut (checksums::SUM_BYTES as i32)))
}
