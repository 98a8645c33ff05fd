//! A sync node, as a state machine with no sockets, clocks or threads of its own.
//!
//! A driver passes each frame through [`decode`] on any thread, gives the [`Node`] every input that is ready, and then
//! drains [`Node::poll`]. All that came in between two drains shares one fsync.
#![allow(unused_variables)]

mod driver;
mod status;

use std::sync::Arc;

use bytes::Bytes;
pub use driver::{Config, DialId, Error, Output};
use instep_disk::Disk;
use instep_model::{DeviceId, SpaceId};
use instep_wire::{ConnId, Malformed, Now};
pub use status::{AdminReply, AdminRequest, Counters, PeerStatus, SpaceStatus, Status, Transition};

/// A frame that has been parsed, hashed and checked.
#[derive(Debug)]
pub struct Incoming(());

/// Parses a frame from a device or a node, empty ones included. On an error, close the connection.
pub fn decode(frame: Bytes) -> Result<Incoming, Malformed> {
    todo!()
}

/// Checks a stopped node's folder in full, large payloads included.
pub fn verify(disk: Arc<dyn Disk>) -> Result<instep_store::Report, Error> {
    todo!()
}

/// Whether a node has run in this folder.
pub fn is_node_folder(disk: &dyn Disk) -> bool {
    todo!()
}

/// One sync node. It is `Send`.
pub struct Node {}

impl Node {
    /// Opens or makes the node's data. `seed` must be fresh randomness at each start.
    pub fn open(disk: Arc<dyn Disk>, config: Config, seed: u64, now: Now) -> Result<Self, Error> {
        todo!()
    }
    /// A connection is up, and `peer` has proved its key. `dial` is `None` if the other end opened it.
    pub fn connected(&mut self, conn: ConnId, peer: DeviceId, dial: Option<DialId>, now: Now) {
        todo!()
    }
    /// An attempt to connect has failed.
    pub fn dial_failed(&mut self, dial: DialId, now: Now) {
        todo!()
    }
    /// A frame has arrived. Those of one connection must come in order.
    pub fn received(&mut self, conn: ConnId, incoming: Incoming, now: Now) {
        todo!()
    }
    /// The socket has taken this many more bytes of frames.
    pub fn sent(&mut self, conn: ConnId, bytes: usize, now: Now) {
        todo!()
    }
    /// A connection has ended.
    pub fn closed(&mut self, conn: ConnId, now: Now) {
        todo!()
    }
    /// Time has passed, or a job has run.
    pub fn tick(&mut self, now: Now) {
        todo!()
    }
    /// When to call [`Node::tick`] at the latest. It may be now.
    pub fn next_wake(&self) -> Now {
        todo!()
    }
    /// The next thing to do. Call it until `None` after any input.
    pub fn poll(&mut self, now: Now) -> Option<Output> {
        todo!()
    }
    /// The node's state.
    pub fn status(&self) -> Status {
        todo!()
    }
    /// One space, if the node has it.
    pub fn space(&self, space: SpaceId) -> Option<SpaceStatus> {
        todo!()
    }
    /// Every space that the node has.
    pub fn spaces(&self) -> Vec<SpaceStatus> {
        todo!()
    }
    /// The store, for checks. Its index holds the visible changes.
    pub fn store(&self) -> &instep_store::Store {
        todo!()
    }
}
