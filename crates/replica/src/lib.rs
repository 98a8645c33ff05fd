//! A device's protocol logic: its index, content and outbox, and how they stay in step with a cluster.
//!
//! [`Replica`] has no sockets, clocks, threads or randomness of its own. A driver feeds it input, calls
//! [`Replica::tick`] when [`Replica::next_wake`] says so or a job ends, and after any of those, and after any call that
//! writes, drains [`Replica::poll`]. Nothing but `open` and `flush` fsyncs, and sync work comes in slices of under a millisecond.
//!
//! A local write goes through `outbox`: it is stored, offered, and dropped once the index covers it. All that comes from
//! the cluster goes through `stream`. `read` lays the first over the second.

mod agenda;
mod changed;
mod config;
mod content;
mod core;
mod drive;
mod error;
mod event;
mod heal;
mod leave;
mod links;
mod meta;
mod outbox;
mod problem;
mod read;
mod rebuild;
mod reclaim;
mod replay;
mod replica;
mod route;
mod selection;
mod snapshot;
mod space;
mod status;
mod stream;
mod syncs;
mod trust;
mod value;
mod verify;
mod view;
mod write_key;

pub use changed::{Changed, ChangedCursor};
pub use config::Config;
pub use content::{Content, PayloadReader, Stager};
pub use error::{Error, Result};
pub use event::{Commit, Event, Output, SyncToken};
pub use instep_payload::DamagedPayload;
pub use instep_store::{FSYNC_JOB, Report};
pub use instep_wire::{ConnId, Now};
pub use outbox::{Edit, Keyed, LongWrite, Retry, Stored, Target, Written};
pub use problem::Problem;
pub use replica::Replica;
pub use snapshot::Snapshot;
pub use stream::{HEADS_JOB, PREPARE_JOB};
pub use syncs::{Barrier, Passage};
pub use verify::verify;
pub use view::{
    ChangeInfo, Conflict, Counts, Entry, Filter, Link, Object, Page, Progress, Refusal, Refused, SaveState, Side,
    State, Status, Unsaved,
};
pub use write_key::{Staged, WriteKey};
