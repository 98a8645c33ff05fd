//! Syncing a space, and following its changes.

use std::time::Duration;

use instep_calls::Host;
use instep_model::Digest;

use super::Space;
use crate::{Changed, ChangedCursor, Event, EventCursor, RefusedChange, Result, Status, SyncId, driver::block_on};

/// How many refused changes a sync tells of.
const TOLD_REFUSALS: usize = 1000;

/// What a [`Space::sync_and_report`] has come to.
#[derive(Debug, Clone)]
#[must_use = "the cluster may have refused some writes"]
#[non_exhaustive]
pub struct Synced {
    /// The device's changes that the cluster has refused, during this sync or earlier, and that have not been retried or
    /// discarded. These are the first 1,000, and [`Space::refused`] lists all.
    pub refused: Vec<RefusedChange>,
}

impl Synced {
    /// What a sync of this space that has just ended has come to.
    #[doc(hidden)]
    pub fn of(space: &Space) -> Result<Self> {
        Ok(Self { refused: space.refused(None, TOLD_REFUSALS)?.items })
    }
}

/// # Keeping up
impl Space {
    /// Waits until the device has all that was saved before the call, and its own earlier writes are saved or refused.
    /// The result lists the refused ones. Fails with [`Error::NotPermitted`](crate::Error::NotPermitted) if the cluster does not let the device read the space.
    pub fn sync_and_report(&self, timeout: Duration) -> Result<Synced> {
        self.sync(timeout)?;
        Synced::of(self)
    }

    /// [`Space::sync_and_report`] without its result, for a device that only reads. It succeeds even if writes were refused.
    pub fn sync(&self, timeout: Duration) -> Result<()> {
        block_on(self.calls().sync(timeout))
    }

    /// [`Space::sync`] for a server. It times out soon after `is_wanted` turns false, since a client may leave. Nothing
    /// more is received until `look` has returned, so that must be quick, and must not panic.
    #[doc(hidden)]
    pub fn sync_and_look<T>(
        &self,
        timeout: Duration,
        is_wanted: impl Fn() -> bool,
        look: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        block_on(self.calls().sync_and_look(timeout, is_wanted, look))
    }

    /// Says whether the device is to be closed after its next [`Space::sync`]. If so, it receives nothing in this space
    /// past the end of a sync, but for a further one. So it is closed on whole batches, however late that comes.
    /// Meanwhile a [`Space::fetch`] is answered as if no node could be reached.
    pub fn end_on_sync(&self, is_closing: bool) -> Result<()> {
        self.driver.update(|access, now| Ok(access.replica.end_on_sync(self.id, is_closing, now)?))
    }

    /// [`Space::sync`] without the wait: [`Event::SelectedSynced`] and then [`Event::Synced`] follow, or else
    /// [`Event::SyncDenied`].
    pub fn start_sync(&self) -> Result<SyncId> {
        self.driver.update(|access, now| Ok(SyncId(access.replica.sync(self.id, now)?.0)))
    }

    /// The digest, the counts and the progress.
    pub fn status(&self) -> Result<Status> {
        self.driver.inspect_core(|core, now| core.status(self.id, now))
    }

    /// [`Status::digest`] alone.
    pub fn digest(&self) -> Result<Digest> {
        self.driver.read(|replica| replica.digest(self.id))
    }

    /// The selected and pinned objects that have changed since `after`, or else all of them, and the cursor to go on from.
    /// A page is short only if there are no more for now.
    ///
    /// The cursor outlives restarts and crashes. No object is missed, and some may come more than once. The first call
    /// has the device keep a log of the last million ids; a cursor beyond that fails with [`Error::CursorExpired`](crate::Error::CursorExpired). So
    /// does one that is newer than a copy from which the folder was restored.
    pub fn changed(&self, after: Option<&ChangedCursor>, limit: usize) -> Result<(Vec<Changed>, ChangedCursor)> {
        block_on(self.calls().changed(after, limit))
    }

    /// The cursor of the latest event. Take it before reading the state that events are to keep fresh.
    pub fn event_cursor(&self) -> EventCursor {
        self.driver.ensure_unforked().map_or(EventCursor::NOWHERE, |()| self.driver.events.cursor())
    }

    /// The events after `cursor`, each with its own cursor, waiting for one if need be. Empty on a time-out.
    ///
    /// Fails with [`Error::EventsMissed`](crate::Error::EventsMissed) if the cursor is too old, from an earlier opening, or from before the space was left.
    pub fn events(&self, cursor: EventCursor, timeout: Duration) -> Result<Vec<(EventCursor, Event)>> {
        block_on(self.next_events(cursor, timeout))
    }
}
