//! The node's folder: opening it, writing the ledger, and noticing that it is a copy, has gone back in time, or hangs.

mod birthmark;
pub(crate) mod disk_watch;
mod imprint;
pub(crate) mod opening;
pub(crate) mod payload_disk;
mod persister;
pub(crate) mod reindexing;
pub(crate) mod room_watch;

pub(crate) use birthmark::Birthmark;
pub(crate) use imprint::Imprint;
pub(crate) use persister::Persister;
