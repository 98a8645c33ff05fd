//! The recent changes of one type, in log order, and the type's state at each cut. Feed frames are made from it.
//!
//! An entry never changes, so what follows from the entries between two cuts is the same whenever it is worked out. A
//! history is only a cache: the index records where each tree was created and last changed, which is enough to build it again.

mod chunks;
mod copying;
mod entry;
mod rebuilding;
mod recent;
#[cfg(test)]
mod tests;

pub(crate) use chunks::{Excerpt, SLICE_BITS};
pub(crate) use copying::{copy_in, copy_out};
pub(crate) use entry::{Entry, SOME_HEADS, Tips, find};
pub(crate) use rebuilding::Older;
pub(crate) use recent::{Detail, History, Reach, SMALLEST_RECORD_BYTES, SPARE_ENTRIES};
