//! Telling when a real device is in step but for its backlog.
//!
//! The library's `sync` ends only once all earlier writes are saved. So while a backlog is on its way, the runner goes by
//! what an app could see: the device's status, and which of its writes have been reported as saved.

use std::time::Duration;

use foldhash::HashSet;
use instep_device::Status;
use instep_model::ChangeId;

use crate::record::Time;

/// How often the status of such a device is read. Its time to step can be too long by that much.
pub const LOOK_EVERY: Duration = Duration::from_millis(25);

/// What a device with a backlog still needs to be in step.
pub struct Progress {
    /// Its heads must be all that was saved before this.
    as_of: Time,
    /// Its earlier writes that are not yet saved, but for the backlog.
    unsaved: HashSet<ChangeId>,
}

impl Progress {
    /// For a wait that `began` then, on a link whose `round_trip` the device may misjudge the age of its heads by.
    pub fn new(began: Time, round_trip: Duration, unsaved: HashSet<ChangeId>) -> Self {
        Self { as_of: began + round_trip, unsaved }
    }

    pub fn note_saved(&mut self, change: &ChangeId) {
        self.unsaved.remove(change);
    }

    /// Whether the status is worth reading.
    pub fn has_saved(&self) -> bool {
        self.unsaved.is_empty()
    }

    /// Whether nothing is missing, by a `status` that was read no sooner than `read_at`.
    pub fn is_whole(&self, status: &Status, read_at: Time) -> bool {
        let age = status.seconds_behind.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        let has_heads = age.is_some_and(|age| read_at >= self.as_of + age);
        has_heads && status.connected && status.index_complete && status.pending == 0
    }
}
