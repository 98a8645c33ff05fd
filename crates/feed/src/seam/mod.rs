//! Where the feed meets the saving side: the notices that it hears, and what it may ask in a visit.

mod notice;
mod source;

#[cfg(test)]
pub(crate) use notice::LARGE_TYPE_TREES;
pub use notice::{Notice, Recorder, Shown};
pub use source::{Cuts, Source, Standing, last_changes};
