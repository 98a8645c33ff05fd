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
use crate::shares::{SLICE, Shares};
use crate::state::StateLog;

/// How long a stop waits for an exchange of pledges.
const STOP_WITHIN: Duration = Duration::from_secs(5);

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
    /// Once it has been told to stop: when it does at the latest.
    stop_at: Option<Now>,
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
        Self { node, started, inputs, inbox, links, open, runtime, timings, state_log, job_done: false, stop_at: None }
    }

    /// Runs until it is told to stop, or the node fails.
    pub(crate) fn run(&mut self) -> Result<(), Error> {
        let (mut shares, mut served) = (Shares::default(), Duration::ZERO);
        loop {
            let began = self.now();
            let peers_drained = self.take_inputs(Lane::Peers, SLICE)?;
            // Frames bring inputs, which take less time than making the frames did.
            let devices_drained = self.take_inputs(Lane::Devices, SLICE.max(served))?;
            let now = self.now();
            if std::mem::take(&mut self.job_done) || self.node.next_wake() <= now {
                self.node.tick(now);
            }
            while let Some(output) = self.node.poll_saving(now) {
                self.carry_out(output)?;
            }
            let saved_at = self.now();
            let allowed = shares.after_saving(saved_at - began, !peers_drained || self.node.is_behind());
            let outputs_drained = self.serve(saved_at, allowed)?;
            let now = self.now();
            served = now - saved_at;
            shares.served(served, allowed);
            self.state_log.look(&self.node, now);
            self.timings.turn(now - began);
            if self.stop_at.is_some_and(|at| now >= at || self.node.may_stop()) {
                return Ok(self.node.finish()?);
            }
            if peers_drained && devices_drained && outputs_drained {
                self.inputs.wait(self.node.next_wake().saturating_sub(now), self.node.is_gathering_offers());
            }
        }
    }

    fn now(&self) -> Now {
        self.started.elapsed()
    }

    /// Takes a lane's inputs for the time `allowed`, and returns whether that emptied it.
    fn take_inputs(&mut self, lane: Lane, allowed: Duration) -> Result<bool, Error> {
        let mut now = self.now();
        let until = now + allowed;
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
            Input::DiskUsed(bytes) => self.node.set_disk_bytes(bytes),
            Input::Inspect(look) => look(&self.node),
            Input::Stop => {
                self.node.prepare_to_stop();
                self.stop_at.get_or_insert(now + STOP_WITHIN);
            }
        }
        Ok(())
    }

    /// Makes frames for devices from `now` for the time `allowed`, and returns whether that was all of them.
    fn serve(&mut self, mut now: Now, allowed: Duration) -> Result<bool, Error> {
        let until = now + allowed;
        while now < until {
            let Some(output) = self.node.poll(now) else { return Ok(true) };
            self.carry_out(output)?;
            now = self.now();
        }
        Ok(false)
    }

    fn carry_out(&mut self, output: Output) -> Result<(), Error> {
        match output {
            Output::Send { conn, frame } => {
                if let Some(outlet) = self.open.get_mut(&conn) {
                    outlet.send(frame);
                }
            }
            Output::Close { conn } => drop(self.open.remove(&conn)),
            Output::Dial { dial, node } => self.links.dial(dial, node),
            Output::Job(job) => self.start(job),
            Output::Fatal(error) => return Err(error.into()),
        }
        Ok(())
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
