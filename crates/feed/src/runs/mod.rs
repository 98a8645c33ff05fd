//! Runs of encoded pieces, from which all feed frames are made. A run depends on its key alone, so a crowd shares it.
//!
//! A short run is made on the spot, and a longer one in a job. All are kept for some seconds, within a budget, and made
//! again on demand.

mod cache;
mod codebooks;
mod content;
mod grid;
mod heads;
mod key;
mod merging;
mod run;
mod shelves;
mod stored;
mod stubs;
#[cfg(test)]
mod tests;

pub(crate) use cache::{Owed, Paged, Runs};
pub(crate) use grid::{merged_heads, shared_goal};
pub(crate) use key::{Form, Key, Slice};
pub(crate) use run::{Piece, Run};
pub(crate) use stored::{pack, unpack};
