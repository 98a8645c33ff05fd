//! Stored runs, which serve what lies before a type's history in memory, and widenings.
//!
//! One that is not in memory comes from the cache on disk. Failing that, an owner makes it from its store, and a relay fetches
//! it from the owner that it follows. So each is made about once for each owner's log, however many devices and relays want it.

mod block;
mod directory;
mod disk_cache;
mod editions;
mod fetching;
mod page;
mod paging;
mod parcel;
mod routing;
mod walk;

pub(crate) use parcel::{pack, unpack};
pub(crate) use routing::{Asker, Done, Outcome, Stored};
