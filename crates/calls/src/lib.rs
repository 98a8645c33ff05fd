//! What an app's calls do with a device's replica: writes, puts, reads, fetches and waits, as futures.
//!
//! This crate has no threads, sockets, runtime or clock. A [`Host`] supplies those, and polls the futures. The native library,
//! `instep-device`, blocks on each on the caller's thread, and its documentation says what each call promises.
//!
//! # Cancelling
//!
//! Dropping a future ends its call at once, and the replica does no more for it than it would after a time-out. A write
//! has a single commit. If it is dropped before that it leaves nothing, and afterwards it stays whole and is saved like any other.
//!
//! No future keeps the replica while it waits. Dropping one may use the replica, so a host must not do that from within
//! [`Host::update`] or the like.

mod batch;
mod brought_back;
mod changed;
mod commits;
mod device;
mod error;
mod event_log;
mod events;
mod fetch;
mod host;
mod named;
mod space;
mod turns;
mod waiters;
mod waits;
mod write;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use brought_back::Identity;
pub use changed::{ChangedPage, ChangedQuery, HeldValue, changed_in_all_spaces, fill_changed};
pub use device::{DISK_PAUSE, Device};
pub use error::{Error, Result};
pub use event_log::{EventCursor, EventLog};
pub use events::{Denial, Event, Progress, SyncId};
pub use fetch::Inquiry;
pub use host::{Access, Clock, Host};
pub use named::{Edits, PutRow};
pub use space::{Countersigned, Space, check_limit};
pub use turns::Turns;
pub use waiters::{Listener, Waiters};
pub use waits::Topic;
pub use write::{Content, Upload, Write, Written};

/// Locks a mutex even after a panic, which has stopped the device by then.
pub fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
