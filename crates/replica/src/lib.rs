//! A device's protocol logic: its index, content and outbox, and how they stay in step with a cluster.
//!
//! [`Replica`] has no sockets, clocks, threads or randomness of its own. A driver feeds it input, calls
//! [`Replica::tick`] when [`Replica::next_wake`] says so or a job ends, and after any of those, and after any call that
//! writes, drains [`Replica::poll`]. Nothing but `open` and `flush` fsyncs, and sync work comes in slices of about a millisecond.
#![allow(unused_variables, dead_code)]

mod config;
mod error;
mod event;
mod view;

use std::{io, sync::Arc};

use bytes::Bytes;
pub use config::Config;
pub use error::{Error, Result};
pub use event::{Commit, Event, Output, SyncToken};
use instep_disk::Disk;
use instep_model::{ChangeId, ClusterMap, DeviceId, Digest, Heads, Members, Selection, SpaceId, TreeId, TypeName};
pub use instep_store::Report;
pub use instep_wire::{ConnId, Now};
pub use view::{ChangeInfo, Counts, Entry, Filter, Link, Object, Page, Progress, Refused, SaveState, State, Status};

/// What a new change carries: checked, and on disk already if it is large. Make one with a [`Stager`].
#[derive(Debug)]
pub struct Content {}

impl Content {
    /// Deletes the object.
    pub fn tombstone() -> Self {
        todo!()
    }
}

/// Prepares content for [`Replica::write`]. It needs no access to the replica, so it can block on any thread.
#[derive(Debug, Clone)]
pub struct Stager {}

impl Stager {
    /// A JSON merge patch. It must parse.
    pub fn patch(&self, json: Bytes) -> Result<Content> {
        todo!()
    }
    /// Opaque bytes.
    pub fn bytes(&self, bytes: Bytes) -> Result<Content> {
        todo!()
    }
    /// Opaque bytes of any length, never whole in memory.
    pub fn stream(&self, input: &mut dyn io::Read) -> Result<Content> {
        todo!()
    }
}

/// The object that an [`Edit`] goes to.
#[derive(Debug, Clone)]
pub enum Target {
    /// A new object of this type.
    Create(TypeName),
    /// An object that is held here.
    Append {
        /// The object.
        object: TreeId,
        /// The changes to follow. By default, the held heads.
        parents: Option<Heads>,
    },
    /// The object of an earlier edit in the same write, given by its index, right after that edit's change.
    After(usize),
}

/// One change to make.
#[derive(Debug)]
pub struct Edit {
    /// Where it goes.
    pub target: Target,
    /// What it carries.
    pub content: Content,
}

/// One change that was made.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Written {
    /// Its object.
    pub object: TreeId,
    /// Its id.
    pub change: ChangeId,
    /// The changes that it follows.
    pub parents: Heads,
}

/// A payload's bytes, checked as they are read. It needs no access to the replica.
#[derive(Debug)]
pub struct PayloadReader {}

impl PayloadReader {
    /// The payload's length.
    pub fn size(&self) -> u64 {
        todo!()
    }
    /// How the payload is read.
    pub fn kind(&self) -> instep_model::Kind {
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

/// Checks a stopped device's folder in full: index, content, large payloads and outbox.
pub fn verify(disk: Arc<dyn Disk>) -> Result<Report> {
    todo!()
}

/// One device. It is `Send` and `Sync`, and reads take `&self`.
#[derive(Debug)]
pub struct Replica {}

impl Replica {
    /// Opens or makes the replica on `disk`, and takes its lock. `seed` must be fresh and random for each call.
    pub fn open(disk: Arc<dyn Disk>, config: Config, seed: u64, now: Now) -> Result<Self> {
        todo!()
    }
    /// The dial of `conn` succeeded.
    pub fn connected(&mut self, conn: ConnId, now: Now) {
        todo!()
    }
    /// A frame arrived. It is only queued; `tick` does the work.
    pub fn received(&mut self, conn: ConnId, frame: Bytes, now: Now) {
        todo!()
    }
    /// Whether the driver should read from its sockets. While false, silence is not held against a node.
    pub fn wants_input(&self) -> bool {
        todo!()
    }
    /// The socket took frames with this many bytes in all, not counting lengths.
    pub fn sent(&mut self, conn: ConnId, bytes: usize, now: Now) {
        todo!()
    }
    /// The connection broke, or its dial failed.
    pub fn closed(&mut self, conn: ConnId, now: Now) {
        todo!()
    }
    /// Looks at timers and finished jobs, and does one slice of work.
    pub fn tick(&mut self, now: Now) {
        todo!()
    }
    /// When to call `tick`. A time that has passed means that work is waiting: let readers in, then call it.
    pub fn next_wake(&self) -> Option<Now> {
        todo!()
    }
    /// The next thing for the driver to do.
    pub fn poll(&mut self, now: Now) -> Option<Output> {
        todo!()
    }
    /// Makes every commit durable, blocking. For a clean shutdown; dropping the replica without it is a crash.
    pub fn flush(&mut self) -> Result<()> {
        todo!()
    }

    /// The network is back: forget all back-off, and replace connections that have gone quiet.
    pub fn wake(&mut self, now: Now) {
        todo!()
    }
    /// Joins a space or changes its selection.
    pub fn select(&mut self, space: SpaceId, selection: Selection, now: Now) -> Result<Commit> {
        todo!()
    }
    /// Makes all of these changes, or none. They are readable at once, and offered once the commit is durable.
    /// `time_ms` is the wall clock, which is recorded and decides nothing.
    pub fn write(
        &mut self,
        space: SpaceId,
        edits: Vec<Edit>,
        time_ms: u64,
        now: Now,
    ) -> Result<(Commit, Vec<Written>)> {
        todo!()
    }
    /// Keeps, or stops keeping, one object whatever the selection.
    pub fn pin(&mut self, space: SpaceId, object: TreeId, pinned: bool, now: Now) -> Result<Commit> {
        todo!()
    }
    /// Moves a pending object to the front of the queue; [`Event::Changed`] tells when it has come. A skipped object
    /// has to be pinned, which does this too.
    pub fn want(&mut self, space: SpaceId, object: TreeId, now: Now) -> Result<()> {
        todo!()
    }
    /// Asks for [`Event::ContentSynced`] and [`Event::Synced`]. It outlasts reconnections, and ends while writes go on.
    pub fn sync(&mut self, space: SpaceId, now: Now) -> Result<SyncToken> {
        todo!()
    }
    /// Forgets a `sync` that nobody waits for any more.
    pub fn cancel_sync(&mut self, space: SpaceId, token: SyncToken) {
        todo!()
    }
    /// Drops every cursor, so that the next connection has to compare.
    pub fn forget_cursors(&mut self, now: Now) -> Result<Commit> {
        todo!()
    }
    /// Takes a refused change off the list, and frees its payload.
    pub fn discard_refused(&mut self, space: SpaceId, change: ChangeId) -> Result<Commit> {
        todo!()
    }

    /// What prepares content for `write`.
    pub fn stager(&self) -> Stager {
        todo!()
    }
    /// The device's id.
    pub fn id(&self) -> DeviceId {
        todo!()
    }
    /// The newest cluster map that the replica knows.
    pub fn map(&self) -> &ClusterMap {
        todo!()
    }
    /// The last commit that is durable.
    pub fn durable(&self) -> Commit {
        todo!()
    }
    /// The joined spaces, in order.
    pub fn spaces(&self) -> Vec<SpaceId> {
        todo!()
    }
    /// A space's state.
    pub fn status(&self, space: SpaceId, now: Now) -> Result<Status> {
        todo!()
    }
    /// [`Status::digest`] alone.
    pub fn digest(&self, space: SpaceId) -> Result<Digest> {
        todo!()
    }
    /// A space's members, as far as the device knows them.
    pub fn members(&self, space: SpaceId) -> Result<&Members> {
        todo!()
    }
    /// An object's heads and state. Reads no content.
    pub fn entry(&self, space: SpaceId, object: TreeId) -> Result<Entry> {
        todo!()
    }
    /// An object with its value.
    pub fn object(&self, space: SpaceId, object: TreeId) -> Result<Object> {
        todo!()
    }
    /// Up to `limit` steps of an object's held history in replay order, root first, from just after `after`.
    pub fn history(
        &self,
        space: SpaceId,
        object: TreeId,
        after: Option<ChangeId>,
        limit: usize,
    ) -> Result<Page<ChangeInfo, ChangeId>> {
        todo!()
    }
    /// The payload of a held, unsaved or refused change.
    pub fn payload(&self, space: SpaceId, object: TreeId, change: ChangeId) -> Result<PayloadReader> {
        todo!()
    }
    /// Up to `limit` objects, from just after `after`. With `filter.ty` set, `after` need not exist.
    pub fn list(
        &self,
        space: SpaceId,
        filter: &Filter,
        after: Option<TreeId>,
        limit: usize,
    ) -> Result<Page<Entry, TreeId>> {
        todo!()
    }
    /// Up to `limit` refused changes in order of id, from just after `after`.
    pub fn refused(&self, space: SpaceId, after: Option<ChangeId>, limit: usize) -> Result<Page<Refused, ChangeId>> {
        todo!()
    }
    /// What became of a change that this device wrote.
    pub fn save_state(&self, space: SpaceId, change: ChangeId) -> Result<SaveState> {
        todo!()
    }
}
