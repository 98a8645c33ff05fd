//! What a node or a device keeps on disk. Depends on the model, the rules and the disk trait; has no clock, thread or randomness.
//!
//! Every write is readable at once. [`Store::commit`] makes all writes since the last commit one atomic unit, and
//! [`Store::sync`] makes all commits durable. A crash keeps some prefix of the commits. After any error from a write,
//! call [`Store::rollback`]. Slow work comes out of [`Store::next_job`].
//!
//! `log` and `table` are the two general structures. `index` builds commits, the catalog of types and the jobs on
//! them. A node's [`Store`] and a [device's](device::Store) share all that, and differ in their [`Side`], which keeps the
//! changes. The other modules each add one family of operations to one or both. `docs/internals/disk-format.md` has the bytes.

mod by_offset;
mod census;
mod content;
mod copy;
mod deletions;
pub mod device;
mod entries;
mod erased;
mod error;
mod folder;
mod harm;
mod history;
mod index;
mod indexing;
mod lacking;
mod log;
mod metadata;
mod node_log;
mod packing;
mod places;
mod record;
mod scan;
mod scrub;
mod search;
mod set_apart;
mod side;
mod spare;
mod spot;
mod stamped;
mod store;
mod stub;
mod sums;
mod sweep;
mod table;
mod upgrade;
mod verify;
mod wiping;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use by_offset::{Bounds, BoundsReader};
pub use census::{Counted, Departed, Usage};
pub use content::{Blocks, Compressor};
pub use copy::{
    Baseline, Build, Built, Export, Import, Installed, Installing, Mark, Pace, Records, Shown, Taken, Tally,
};
pub use deletions::Listed;
pub use entries::Found;
pub use error::{Damage, Error, Result};
pub use folder::{Config, FORMAT_PATH, Layout, STORE_DIR, stored_layout};
pub use harm::{Half, Harm};
pub use history::StoredChange;
pub use index::{
    Candidates, FSYNC_JOB, Foreseen, HeadsRun, HeadsWriter, LookAhead, NewTree, Prior, RootRange, RootSeeker, Shard,
    StubRange, Summary, TreesAhead, TreesWriter, is_of_commit_log, read_unchecked_meta,
};
pub use instep_rules::Purges;
pub use lacking::Lacking;
pub use log::Contents as PackContents;
pub use node_log::{DurableLog, EmptyIndex, NodeLog, Store, WARMED_TREES};
pub use packing::{PACK_JOB, PackSummary, Packed};
pub use places::Fit;
pub use record::{Entry, Logged, Record, Ties};
pub use search::Search;
pub use set_apart::{Limits, SetApart};
pub use side::Side;
pub use store::StoreOf;
pub use stub::{Stub, Tip};
pub use sweep::Swept;
pub use table::SHARDS;
pub use verify::{Report, verify};

/// A position in a node's log, or in the content of one of a device's types, in bytes.
pub type Offset = u64;

/// Refuses a stored count or offset that no store could have reached, and that arithmetic on could overflow.
fn plausible(number: u64) -> Result<u64> {
    if number < 1 << 50 { Ok(number) } else { Err(Error::Damaged("a stored number is out of range")) }
}

/// No lock here guards anything that a panic could leave half changed.
fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
