//! The saving thread: gives the saver its inputs, and carries out its outputs.
//!
//! Under a moderate load a turn is shorter than the wake-ups around it. So while the thread sleeps, one that brings a peer's
//! frame or ends a job takes the turn itself, and whoever takes a turn writes its short frames to the peers' sockets.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use foldhash::HashMap;
use instep_model::DeviceId;
use instep_node::{DialId, Incoming, Output, Saver};
use instep_wire::{Capabilities, ConnId, Frame, Now};
use parking_lot::Mutex;
use tracing::Span;

use crate::Error;
use crate::inbox::{Deputable, Inputs, Lane, Room};
use crate::links::{Links, SharedLink};
use crate::serving;
use crate::slices::{LastTurn, Steps, take_turn};
use crate::threads::Threads;

pub(crate) enum Input {
    Connected {
        conn: ConnId,
        peer: DeviceId,
        dial: Option<DialId>,
        link: SharedLink,
    },
    DialFailed(DialId),
    /// An unknown key at a peer's address has shown this map.
    OtherMap(Box<instep_model::ClusterMap>),
    Greeted(ConnId, Capabilities),
    Received(ConnId, Incoming, Room),
    Closed(ConnId),
    JobDone,
    /// A job or the serving thread has panicked, and the node would wait for it for ever.
    Panicked,
    /// The size of the node's folder, in bytes.
    DiskUsed(u64, instep_disk::Room),
    OwnersWords(Vec<instep_node::OwnersWord>),
    Stop,
}

/// What is left to do after a turn, without the lock.
struct Turn {
    outputs: Vec<Output>,
    /// `None` if there are none.
    notices_can_wait: Option<bool>,
    then: Then,
}

/// A turn that is under way.
struct Turning<'a> {
    saving: &'a mut Saving,
    saver: &'a mut Saver,
    outputs: Vec<Output>,
    worked_at: Now,
}

impl Steps for Turning<'_> {
    fn now(&self) -> Now {
        self.saving.threads.now()
    }

    fn take(&mut self, lane: Lane, now: Now) -> Result<bool, Error> {
        let Some(input) = self.saving.inputs.take(lane) else { return Ok(false) };
        self.saving.apply(self.saver, input, now).map(|()| true)
    }

    fn work(&mut self, now: Now) {
        if std::mem::take(&mut self.saving.job_done) || self.saver.next_wake() <= now {
            self.saver.tick(now);
        }
        self.outputs = std::iter::from_fn(|| self.saver.poll(now)).collect();
        self.worked_at = now;
    }
}

enum Then {
    GoOn,
    Sleep { until: Now, is_gathering: bool },
    Stop,
}

/// Whoever holds its lock acts as the saving thread.
pub(crate) struct Saving {
    threads: Threads,
    inputs: Inputs<Input>,
    links: Arc<Links>,
    open: HashMap<ConnId, SharedLink>,
    job_done: bool,
    last_turn: LastTurn,
    /// Once it has been told to stop: when it does at the latest.
    stop_at: Option<Now>,
    /// Set while the thread sleeps: when it wakes by itself.
    asleep_until: Option<Now>,
    /// Why a turn on another thread has failed.
    failure: Option<Error>,
    span: Span,
}

impl Saving {
    pub(crate) fn new(threads: Threads, inputs: Inputs<Input>, links: Arc<Links>) -> Self {
        let (open, job_done, last_turn, stop_at, asleep_until, failure) = Default::default();
        Self {
            threads,
            inputs,
            links,
            open,
            job_done,
            last_turn,
            stop_at,
            asleep_until,
            failure,
            span: Span::current(),
        }
    }

    /// Runs until it is told to stop, or the node fails.
    pub(crate) fn run(self) -> Result<(), Error> {
        let (saver, sleeper) = (self.threads.saver.clone(), self.inputs.sleeper().clone());
        let shared = Arc::new(Mutex::new(self));
        sleeper.depute(Arc::<Mutex<Self>>::downgrade(&shared));
        loop {
            let mut saving = shared.lock();
            saving.asleep_until = None;
            saving.failure.take().map_or(Ok(()), Err)?;
            match saving.whole_turn(saver.lock())? {
                Then::Stop => return Ok(saver.lock().finish()?),
                Then::Sleep { until, is_gathering } => {
                    let now = saving.threads.now();
                    saving.asleep_until = Some(until).filter(|until| *until > now);
                    drop(saving);
                    sleeper.wait(until.saturating_sub(now), is_gathering);
                }
                Then::GoOn => {}
            }
        }
    }

    /// Takes a turn, lets go of the saver, and carries out the outputs.
    fn whole_turn(&mut self, mut saver: parking_lot::MutexGuard<'_, Saver>) -> Result<Then, Error> {
        let began = self.threads.now();
        let turn = catch_unwind(AssertUnwindSafe(|| self.turn(&mut saver))).unwrap_or(Err(Error::Panicked));
        // Before the lock is free, so that no visit meets a saver that has failed half way.
        let turn = turn.inspect_err(|_| self.threads.serving.post(Lane::Peers, serving::Input::Stop))?;
        drop(saver);
        self.carry_out(turn.outputs)?;
        if let Some(can_wait) = turn.notices_can_wait {
            self.threads.serving.wake(can_wait);
        }
        self.threads.timings.saving_turn(self.threads.now() - began);
        Ok(turn.then)
    }

    fn turn(&mut self, saver: &mut Saver) -> Result<Turn, Error> {
        let mut last_turn = self.last_turn;
        let mut turning = Turning { saving: self, saver, outputs: Vec::new(), worked_at: Now::ZERO };
        let is_drained = take_turn(&mut turning, &mut last_turn)?;
        let Turning { outputs, worked_at: now, .. } = turning;
        self.last_turn = last_turn;
        self.links.learn_nodes(saver.newest_map());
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

    fn apply(&mut self, saver: &mut Saver, input: Input, now: Now) -> Result<(), Error> {
        match input {
            Input::Connected { conn, peer, dial, link } => {
                self.open.insert(conn, link);
                saver.connected(conn, peer, dial, now);
            }
            Input::OtherMap(map) => saver.learn_map(*map, now),
            Input::DialFailed(dial) => saver.dial_failed(dial, now),
            Input::Received(conn, incoming, _room) if self.open.contains_key(&conn) => {
                saver.received(conn, incoming, now);
            }
            Input::Greeted(conn, capabilities) if self.open.contains_key(&conn) => saver.greeted(conn, capabilities),
            Input::Received(..) | Input::Greeted(..) => {}
            Input::Closed(conn) => {
                if self.open.remove(&conn).is_some() {
                    saver.closed(conn, now);
                }
            }
            Input::JobDone => self.job_done = true,
            Input::Panicked => return Err(Error::Panicked),
            Input::OwnersWords(words) => saver.hear_owners(&words),
            Input::DiskUsed(bytes, room) => saver.set_disk_use(bytes, room),
            Input::Stop => {
                self.stop_at.get_or_insert(now + saver.prepare_to_stop());
            }
        }
        Ok(())
    }

    /// Starts the jobs first, since an fsync takes longest, and then sends each link's frames together.
    fn carry_out(&mut self, outputs: Vec<Output>) -> Result<(), Error> {
        let (mut frames, mut closed) = (Vec::<(ConnId, Vec<Frame>)>::new(), Vec::new());
        for output in outputs {
            match output {
                Output::Send { conn, frame } => match frames.iter_mut().rfind(|(other, _)| *other == conn) {
                    Some((_, earlier)) => earlier.push(frame),
                    None => frames.push((conn, vec![frame])),
                },
                Output::Close { conn } => closed.push(conn),
                Output::Dial { dial, node } => self.links.dial(dial, node),
                Output::Job(job) => self.threads.start(job, |threads| {
                    threads.saving.leave(Lane::Peers, Input::JobDone);
                    threads.saving.attend();
                }),
                Output::Fatal(error) => return Err(error.into()),
            }
        }
        for (conn, frames) in frames {
            self.threads.timings.sent_to_peer(frames.len());
            self.open.entry(conn).and_modify(|link| link.lock().send_now(frames));
        }
        for conn in &closed {
            drop(self.open.remove(conn));
        }
        Ok(())
    }
}

impl Deputable for Mutex<Saving> {
    fn try_turn(&self) -> bool {
        let Some(mut saving) = self.try_lock().filter(|saving| saving.asleep_until.is_some()) else { return false };
        let (shared, _in_span) = (saving.threads.saver.clone(), saving.span.clone().entered());
        let Some(saver) = shared.try_lock() else { return false };
        let then = catch_unwind(AssertUnwindSafe(|| saving.whole_turn(saver))).unwrap_or(Err(Error::Panicked));
        let then = then.map_err(|error| saving.failure = Some(error));
        let is_in_time = |wake: &Now| matches!(then, Ok(Then::Sleep { until, .. }) if until >= *wake);
        saving.asleep_until = saving.asleep_until.filter(is_in_time);
        saving.asleep_until.is_some()
    }
}
