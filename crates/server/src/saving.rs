//! The saving thread: gives the saver its inputs, and carries out its outputs.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use instep_model::DeviceId;
use instep_node::{DialId, Incoming, Output, Saver};
use instep_wire::{ConnId, Now};

use crate::Error;
use crate::inbox::{Inputs, Lane, Room};
use crate::links::{Links, SharedLink};
use crate::serving;
use crate::threads::{SLICE, Threads};

/// How long a stop waits for an exchange of pledges.
const STOP_WITHIN: Duration = Duration::from_secs(5);

pub(crate) enum Input {
    Connected {
        conn: ConnId,
        peer: DeviceId,
        dial: Option<DialId>,
        link: SharedLink,
    },
    DialFailed(DialId),
    Received(ConnId, Incoming, Room),
    Closed(ConnId),
    JobDone,
    /// A job or the serving thread has panicked, and the node would wait for it for ever.
    Panicked,
    /// The size of the node's folder, in bytes.
    DiskUsed(u64),
    Stop,
}

/// What is left to do after a turn, without the lock.
struct Turn {
    outputs: Vec<Output>,
    /// `None` if there are none.
    notices_can_wait: Option<bool>,
    then: Then,
}

enum Then {
    GoOn,
    Sleep { until: Now, is_gathering: bool },
    Stop,
}

pub(crate) struct Saving {
    threads: Threads,
    inputs: Inputs<Input>,
    links: Arc<Links>,
    open: HashMap<ConnId, SharedLink>,
    job_done: bool,
    /// Once it has been told to stop: when it does at the latest.
    stop_at: Option<Now>,
}

impl Saving {
    pub(crate) fn new(threads: Threads, inputs: Inputs<Input>, links: Arc<Links>) -> Self {
        Self { threads, inputs, links, open: HashMap::default(), job_done: false, stop_at: None }
    }

    /// Runs until it is told to stop, or the node fails.
    pub(crate) fn run(&mut self) -> Result<(), Error> {
        let shared = self.threads.saver.clone();
        loop {
            let (began, mut saver) = (self.threads.now(), shared.lock());
            let turn = catch_unwind(AssertUnwindSafe(|| self.turn(&mut saver))).unwrap_or(Err(Error::Panicked));
            // Before the lock is free, so that no visit meets a saver that has failed half way.
            let turn = turn.inspect_err(|_| self.threads.serving.post(Lane::Peers, serving::Input::Stop))?;
            drop(saver);
            turn.outputs.into_iter().try_for_each(|output| self.carry_out(output))?;
            turn.notices_can_wait.into_iter().for_each(|can_wait| self.threads.serving.wake(can_wait));
            let now = self.threads.now();
            self.threads.timings.saving_turn(now - began);
            match turn.then {
                Then::Stop => return Ok(shared.lock().finish()?),
                Then::Sleep { until, is_gathering } => self.inputs.wait(until.saturating_sub(now), is_gathering),
                Then::GoOn => {}
            }
        }
    }

    fn turn(&mut self, saver: &mut Saver) -> Result<Turn, Error> {
        let is_drained = self.take_inputs(saver, Lane::Peers)? & self.take_inputs(saver, Lane::Devices)?;
        let now = self.threads.now();
        if std::mem::take(&mut self.job_done) || saver.next_wake() <= now {
            saver.tick(now);
        }
        let outputs = std::iter::from_fn(|| saver.poll(now)).collect();
        let then = match saver.next_wake() {
            _ if self.stop_at.is_some_and(|at| now >= at || saver.may_stop()) => Then::Stop,
            until if is_drained => Then::Sleep { until, is_gathering: saver.is_gathering_offers() },
            _ => Then::GoOn,
        };
        // A visit counts on finding every notice in the inbox.
        Ok(Turn { outputs, notices_can_wait: self.pass_notices(saver), then })
    }

    /// Leaves the notices with the serving thread. If there are any, says whether all of them can wait.
    fn pass_notices(&self, saver: &mut Saver) -> Option<bool> {
        saver.take_notices().fold(None, |all: Option<bool>, notice| {
            let can_wait = notice.can_wait();
            self.threads.serving.leave(Lane::Peers, serving::Input::Notice(notice));
            Some(can_wait && all.unwrap_or(true))
        })
    }

    /// Takes a lane's inputs for a slice of time, and returns whether that emptied it.
    fn take_inputs(&mut self, saver: &mut Saver, lane: Lane) -> Result<bool, Error> {
        let mut now = self.threads.now();
        let until = now + SLICE;
        while now < until {
            let Some(input) = self.inputs.take(lane) else { return Ok(true) };
            self.apply(saver, input, now)?;
            now = self.threads.now();
        }
        Ok(false)
    }

    fn apply(&mut self, saver: &mut Saver, input: Input, now: Now) -> Result<(), Error> {
        match input {
            Input::Connected { conn, peer, dial, link } => {
                self.open.insert(conn, link);
                saver.connected(conn, peer, dial, now);
            }
            Input::DialFailed(dial) => saver.dial_failed(dial, now),
            Input::Received(conn, incoming, _room) if self.open.contains_key(&conn) => {
                saver.received(conn, incoming, now);
            }
            Input::Received(..) => {}
            Input::Closed(conn) => {
                if self.open.remove(&conn).is_some() {
                    saver.closed(conn, now);
                }
            }
            Input::JobDone => self.job_done = true,
            Input::Panicked => return Err(Error::Panicked),
            Input::DiskUsed(bytes) => saver.set_disk_bytes(bytes),
            Input::Stop => {
                saver.prepare_to_stop();
                self.stop_at.get_or_insert(now + STOP_WITHIN);
            }
        }
        Ok(())
    }

    fn carry_out(&mut self, output: Output) -> Result<(), Error> {
        match output {
            Output::Send { conn, frame } => drop(self.open.entry(conn).and_modify(|link| link.lock().send(frame))),
            Output::Close { conn } => drop(self.open.remove(&conn)),
            Output::Dial { dial, node } => self.links.dial(dial, node),
            Output::Job(job) => self.threads.start(job, |threads| threads.saving.post(Lane::Peers, Input::JobDone)),
            Output::Fatal(error) => return Err(error.into()),
        }
        Ok(())
    }
}
