//! Reading and writing one space.

use std::{io, time::Duration};

use instep_model::{ChangeId, Selection, SpaceId, TreeId};

use crate::{
    ChangeInfo, Content, Entry, Event, EventCursor, Object, Page, Query, RefusedChange, Result, Status, SyncId, Write,
    Written,
};

/// A space that a device has joined. Cheap to clone.
#[derive(Clone)]
pub struct Space {}

/// A payload's bytes, checked against its hash as they are read.
pub struct PayloadReader {}

impl PayloadReader {
    /// The payload's length.
    pub fn size(&self) -> u64 {
        todo!()
    }
}

impl io::Read for PayloadReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        todo!()
    }
}

impl io::Seek for PayloadReader {
    fn seek(&mut self, to: io::SeekFrom) -> io::Result<u64> {
        todo!()
    }
}

impl Space {
    /// The space's id.
    pub fn id(&self) -> SpaceId {
        todo!()
    }

    /// Changes the selection. Durable on return; works offline.
    pub fn select(&self, types: Selection) -> Result<()> {
        todo!()
    }

    /// Starts an object. Like every write, it is fsynced on return, and saved in the background.
    pub fn create(&self, ty: &str, content: Content<'_>) -> Result<Written> {
        self.write(Write::create(ty.parse()?, content))
    }

    /// Changes an object, on top of the heads that the device holds.
    pub fn change(&self, object: TreeId, content: Content<'_>) -> Result<Written> {
        self.write(Write::change(object, content))
    }

    /// Deletes an object, by writing a tombstone.
    pub fn delete(&self, object: TreeId) -> Result<Written> {
        self.change(object, Content::tombstone())
    }

    /// Makes any write. Writes from several threads share an fsync.
    pub fn write(&self, write: Write<'_>) -> Result<Written> {
        todo!()
    }

    /// Makes all of the writes or none, with one fsync. The cluster saves them one by one.
    pub fn batch<'a>(&self, writes: impl IntoIterator<Item = Write<'a>>) -> Result<Vec<Written>> {
        todo!()
    }

    /// Makes a write without waiting for its fsync. `on_durable` is told how that went, under the rules of an
    /// [`Observer`](crate::Observer), before the change can be reported as saved.
    pub fn submit(
        &self,
        write: Write<'_>,
        on_durable: impl FnOnce(Result<&Written>) + Send + 'static,
    ) -> Result<Written> {
        todo!()
    }

    /// Waits until a change is on two nodes. Fails with [`Refused`](crate::Error::Refused) or
    /// [`TimedOut`](crate::Error::TimedOut); after a time-out the change stays queued.
    pub fn wait_saved(&self, written: &Written, timeout: Duration) -> Result<()> {
        todo!()
    }

    /// Waits until the device has all that was saved before the call, and its own earlier writes are saved or refused.
    pub fn sync(&self, timeout: Duration) -> Result<()> {
        todo!()
    }

    /// [`Space::sync`] without the wait: [`Event::SelectedSynced`] and then [`Event::Synced`] follow.
    pub fn start_sync(&self) -> Result<SyncId> {
        todo!()
    }

    /// An object and its value.
    pub fn get(&self, object: TreeId) -> Result<Object> {
        todo!()
    }

    /// An object's type, state and heads, without reading its content.
    pub fn entry(&self, object: TreeId) -> Result<Entry> {
        todo!()
    }

    /// The one object whose id starts with these hex digits.
    pub fn resolve(&self, id_prefix: &str) -> Result<TreeId> {
        todo!()
    }

    /// An object's held changes in the order they are replayed: the root first, and parents before children.
    pub fn history(&self, object: TreeId, after: Option<ChangeId>, limit: usize) -> Result<Page<ChangeInfo, ChangeId>> {
        todo!()
    }

    /// The payload of a held or refused change.
    pub fn payload(&self, object: TreeId, change: ChangeId) -> Result<PayloadReader> {
        todo!()
    }

    /// The payload of the object's last opaque change in replay order, if it has one: the bytes of a photo or a file.
    pub fn bytes(&self, object: TreeId) -> Result<Option<PayloadReader>> {
        todo!()
    }

    /// Lists objects.
    pub fn list(&self, query: &Query) -> Result<Page<Entry, TreeId>> {
        todo!()
    }

    /// Keeps one object of a skipped type, read-only, and keeps it current.
    pub fn pin(&self, object: TreeId) -> Result<()> {
        todo!()
    }

    /// Stops keeping a pinned object.
    pub fn unpin(&self, object: TreeId) -> Result<()> {
        todo!()
    }

    /// Gets an object ahead of all other content, and waits for it. One of a skipped type is pinned.
    pub fn fetch(&self, object: TreeId, timeout: Duration) -> Result<Object> {
        todo!()
    }

    /// Local changes that the cluster refused for good.
    pub fn refused(&self, after: Option<ChangeId>, limit: usize) -> Result<Page<RefusedChange, ChangeId>> {
        todo!()
    }

    /// The digest, the counts and the progress.
    pub fn status(&self) -> Result<Status> {
        todo!()
    }

    /// The cursor of the latest event. Take it before reading the state that events are to keep fresh.
    pub fn event_cursor(&self) -> EventCursor {
        todo!()
    }

    /// The events after `cursor`, each with its own cursor, waiting for one if need be. Empty on a time-out.
    ///
    /// Fails with [`EventsMissed`](crate::Error::EventsMissed) if the cursor is too old or from an earlier opening.
    pub fn events(&self, cursor: EventCursor, timeout: Duration) -> Result<Vec<(EventCursor, Event)>> {
        todo!()
    }
}
