//! The core thread: gives the node its inputs, and carries out its outputs.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use instep_disk::Job;
use instep_node::{Node, Output};
use instep_wire::{ConnId, Now};
use tokio::runtime::Handle;

use crate::Error;
use crate::inbox::{Inbox, Input, Inputs, Lane};
use crate::links::Links;
use crate::metrics::Timings;
use crate::outlet::Outlet;
use crate::state::StateLog;

/// How long the core stays with one lane, or with the node's outputs, while others may be waiting. A save takes three
/// turns on each of two nodes, so this bounds what a crowd of readers can add to it.
const SLICE: Duration = Duration::from_micros(500);

pub(crate) struct Core {
    node: Node,
    started: Instant,
    inputs: Inputs,
    inbox: Inbox,
    links: Arc<Links>,
    open: HashMap<ConnId, Outlet>,
    runtime: Handle,
    timings: Timings,
    state_log: StateLog,
    job_done: bool,
    stopping: bool,
}

impl Core {
    pub(crate) fn new(
        node: Node,
        inputs: Inputs,
        inbox: Inbox,
        links: Arc<Links>,
        runtime: Handle,
        timings: Timings,
    ) -> Self {
        let (started, open, state_log) = (Instant::now(), HashMap::default(), StateLog::default());
        Self {
            node,
            started,
            inputs,
            inbox,
            links,
            open,
            runtime,
            timings,
            state_log,
            job_done: false,
            stopping: false,
        }
    }

    /// Runs until it is told to stop, or the node fails.
    pub(crate) fn run(&mut self) -> Result<(), Error> {
        while !self.stopping {
            let began = self.now();
            let peers_drained = self.take_inputs(Lane::Peers)?;
            let devices_drained = self.take_inputs(Lane::Devices)?;
            let now = self.now();
            if std::mem::take(&mut self.job_done) || self.node.next_wake() <= now {
                self.node.tick(now);
            }
            let outputs_drained = self.carry_out()?;
            let now = self.now();
            self.state_log.look(&self.node, now);
            self.timings.turn(now - began);
            if peers_drained && devices_drained && outputs_drained && !self.stopping {
                self.inputs.wait(self.node.next_wake().saturating_sub(now));
            }
        }
        Ok(())
    }

    fn now(&self) -> Now {
        self.started.elapsed()
    }

    /// Takes a lane's inputs for one slice, and returns whether that emptied it.
    fn take_inputs(&mut self, lane: Lane) -> Result<bool, Error> {
        let mut now = self.now();
        let until = now + SLICE;
        while now < until {
            let Some(input) = self.inputs.take(lane) else { return Ok(true) };
            self.apply(input, now)?;
            now = self.now();
        }
        Ok(false)
    }

    fn apply(&mut self, input: Input, now: Now) -> Result<(), Error> {
        match input {
            Input::Connected { conn, peer, dial, outlet } => {
                self.open.insert(conn, outlet);
                self.node.connected(conn, peer, dial, now);
            }
            Input::DialFailed(dial) => self.node.dial_failed(dial, now),
            Input::Received(conn, incoming, _room) if self.open.contains_key(&conn) => {
                self.node.received(conn, incoming, now);
            }
            Input::Received(..) => {}
            Input::Sent(conn, bytes) => {
                if let Some(outlet) = self.open.get_mut(&conn) {
                    outlet.reported(bytes);
                    self.node.sent(conn, bytes, now);
                }
            }
            Input::Closed(conn) => {
                if self.open.remove(&conn).is_some() {
                    self.node.closed(conn, now);
                }
            }
            Input::JobDone => self.job_done = true,
            Input::Panicked => return Err(Error::Panicked),
            Input::Inspect(look) => look(&self.node),
            Input::Stop => self.stopping = true,
        }
        Ok(())
    }

    /// Carries out the node's outputs for one slice, and returns whether that was all of them.
    fn carry_out(&mut self) -> Result<bool, Error> {
        let mut now = self.now();
        let until = now + SLICE;
        while now < until {
            match self.node.poll(now) {
                None => return Ok(true),
                Some(Output::Send { conn, frame }) => {
                    if let Some(outlet) = self.open.get_mut(&conn) {
                        outlet.send(frame);
                    }
                }
                Some(Output::Close { conn }) => drop(self.open.remove(&conn)),
                Some(Output::Dial { dial, node }) => self.links.dial(dial, node),
                Some(Output::Job(job)) => self.start(job),
                Some(Output::Fatal(error)) => return Err(error.into()),
            }
            now = self.now();
        }
        Ok(false)
    }

    fn start(&self, job: Job) {
        let (inbox, timings) = (self.inbox.clone(), self.timings.clone());
        self.runtime.spawn_blocking(move || {
            let (label, began) = (job.label(), Instant::now());
            let outcome = catch_unwind(AssertUnwindSafe(|| job.run()));
            inbox.post(Lane::Peers, if outcome.is_ok() { Input::JobDone } else { Input::Panicked });
            timings.job(label, began.elapsed());
        });
    }
}
