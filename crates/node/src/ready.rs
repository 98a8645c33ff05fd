//! What the node's parts want done: what to persist, and what to send and start once that is durable.
//!
//! No part writes the ledger. It changes the one in memory, and calls [`Ready::persist_ledger`] if anybody may come to rely
//! on the change. From then until a job has made the ledger durable, all outputs are *held*, whichever part they are from:
//! the only way to them is [`Ready::release`]. Jobs are outputs too, and the log and the index reach the disk only in
//! jobs. So no peer, device or file shows anything that follows from a fact which a crash could still take back.

use std::collections::VecDeque;

use bytes::Bytes;
use instep_disk::Job;
use instep_model::NodeInfo;
use instep_wire::ConnId;

use crate::{
    driver::{DialId, Error, Output},
    protocol::Message,
    status::Counters,
};

/// What becomes of the node if the ledger cannot be written.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Persist {
    /// It goes on, since the fact only spares work after a restart.
    BestEffort,
    /// It waits if the disk is full. Otherwise it stops, and nothing that is held ever leaves.
    Required,
}

#[derive(Default)]
pub(crate) struct Ready {
    /// The ledger has changed since its last write began.
    persist: Option<Persist>,
    /// Whether a write is out that the outputs wait for.
    is_writing: bool,
    outputs: VecDeque<Output>,
    /// Some part stopped short so as not to hold up the others, and wants another turn at once.
    pub busy: bool,
    /// Why the node has to stop. Nothing is sent once this is set.
    pub fatal: Option<Error>,
    pub counters: Counters,
}

/// Shows that all which the node has said so far rests on durable facts.
pub(crate) struct Released<'a>(&'a mut Ready);

impl Released<'_> {
    pub fn next_output(&mut self) -> Option<Output> {
        self.0.outputs.pop_front()
    }
}

impl Ready {
    /// Holds all outputs until the ledger is durable as it is now. If it cannot be written, the node stops.
    pub fn persist_ledger(&mut self) {
        self.persist = Some(Persist::Required);
    }

    /// The same, for a fact that the node can do without if the disk fails.
    pub fn try_persist_ledger(&mut self) {
        self.persist = self.persist.max(Some(Persist::BestEffort));
    }

    pub fn send(&mut self, conn: ConnId, message: &Message) {
        self.send_frame(conn, message.frame());
    }

    pub fn send_frame(&mut self, conn: ConnId, frame: Bytes) {
        self.outputs.push_back(Output::Send { conn, frame: frame.into() });
    }

    pub fn close(&mut self, conn: ConnId) {
        self.outputs.push_back(Output::Close { conn });
    }

    pub fn dial(&mut self, dial: DialId, node: NodeInfo) {
        self.outputs.push_back(Output::Dial { dial, node });
    }

    pub fn start(&mut self, job: Job) {
        self.outputs.push_back(Output::Job(job));
    }

    pub fn start_all(&mut self, jobs: impl IntoIterator<Item = Job>) {
        self.outputs.extend(jobs.into_iter().map(Output::Job));
    }

    /// Whether the outputs wait for a write. Whoever changes a file itself, and not in a job, has to wait as well.
    pub fn is_held(&self) -> bool {
        self.persist.is_some() || self.is_writing
    }

    /// The way to the outputs, unless they are held.
    pub fn release(&mut self) -> Option<Released<'_>> {
        (!self.is_held()).then_some(Released(self))
    }

    /// Whether the driver has anything to do now.
    pub fn has_work(&self) -> bool {
        !self.is_writing && (self.persist.is_some() || !self.outputs.is_empty())
    }

    /// Takes the request for a write of the ledger, which the caller begins, unless another write is out.
    pub fn take_persist(&mut self) -> Option<Persist> {
        self.persist.take_if(|_| !self.is_writing)
    }

    /// Holds the outputs until [`Ready::end_write`].
    pub fn begin_write(&mut self) {
        assert!(!self.is_writing, "writes that hold the outputs go one at a time");
        self.is_writing = true;
    }

    pub fn end_write(&mut self) {
        assert!(self.is_writing, "a write ends once");
        self.is_writing = false;
    }

    /// Takes a connection that is to be closed, even if it is held, and drops its frames. That tells nobody anything,
    /// since any connection can break at any time.
    pub fn take_close(&mut self) -> Option<ConnId> {
        let closed = self.outputs.iter().find_map(|output| match output {
            Output::Close { conn } => Some(*conn),
            _ => None,
        })?;
        self.outputs
            .retain(|output| !matches!(output, Output::Send { conn, .. } | Output::Close { conn } if *conn == closed));
        Some(closed)
    }
}
