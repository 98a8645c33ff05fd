//! Finds where a device's index of one type differs from a node's, by comparing hashed ranges of (tree id, heads).
//!
//! The device drives a [`Comparison`]; the node calls [`answer`] and remembers nothing. The type's feed runs all the
//! while and takes care of whatever changes meanwhile, so each range is visited once, whatever the write rate.
//! Fingerprints are short and may collide. The digest is the backstop: while it differs, run another pass.
//!
//! The crate depends on the model, the wire and the store.

mod answer;
mod apart;
mod ask;
mod comparison;
mod fan_out;
mod index;
mod pass;
mod ranges;
mod reading;

pub use answer::answer;
pub use apart::{Question, Snapshot};
pub use comparison::{AskId, Comparison};
pub use index::{Index, Rooted, StoredRange, StoredType};
pub use reading::{Awaited, Repairs, Sequel};

/// Why a step of a comparison failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The other side sent nonsense.
    #[error(transparent)]
    Malformed(#[from] instep_wire::Malformed),
    /// This side's index could not be read.
    #[error(transparent)]
    Store(#[from] instep_store::Error),
}
