//! The recent changes of one type, in log order, and the type's state at each cut. Feed frames are made from it.
//!
//! An entry never changes, so what follows from the entries between two cuts is the same whenever it is worked out. A
//! history is only a cache: what lies before it is served from the store.

mod chunks;
mod copying;
mod entry;
mod recent;

pub(crate) use chunks::{Excerpt, SLICE_BITS};
pub(crate) use copying::{copy_in, copy_out};
pub(crate) use entry::{Entry, SOME_HEADS, Tips, find};
pub(crate) use recent::{Detail, History, SMALLEST_RECORD_BYTES, SPARE_ENTRIES};
