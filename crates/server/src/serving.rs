//! The serving thread: gives the feed its inputs, tells the sockets of its frames, and takes it to visit the saver.

mod cpu_use;

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use instep_feed::{Feed, Notice, Output, Port};
use instep_model::DeviceId;
use instep_node::Report;
use instep_wire::{ConnId, Now, ToNode};

use self::cpu_use::CpuUse;
use crate::inbox::{Inputs, Lane, Room};
use crate::links::SharedLink;
use crate::saving;
use crate::sockets::Sockets;
use crate::state::StateLog;
use crate::threads::{SLICE, Threads, slice_after};

/// A visit may take one part in this many of the time that the saver has made it wait, so that long turns starve nobody.
const VISIT_SHARE: u32 = 2;

/// How often the feed is told how busy the node is. A crowd is over in a few seconds.
const MEASURE_EVERY: Duration = Duration::from_millis(200);

/// While the thread is less busy than this, it writes to rings of up to so many connections itself. Waking the
/// sweepers would cost as much again.
const LIGHT_SHARE: f64 = 0.3;
const SMALL_RING: usize = 128;

pub(crate) type Look = Box<dyn FnOnce(Report<'_>) + Send>;

/// A device's frames, and its port's calls, come in the devices' lane, and all else in the other.
pub(crate) enum Input {
    Connected {
        conn: ConnId,
        peer: DeviceId,
        port: Arc<Port>,
        link: SharedLink,
    },
    /// It has connected from this address.
    CameFrom(ConnId, std::net::IpAddr),
    /// With the release that the device runs.
    Greeted(ConnId, String),
    Notice(Notice),
    Received(ConnId, Box<ToNode>, Room),
    Called(ConnId),
    JobDone,
    Inspect(Look),
    Stop,
}

pub(crate) struct Serving {
    threads: Threads,
    feed: Feed,
    inputs: Inputs<Input>,
    sockets: Arc<Sockets>,
    /// The links that it keeps open.
    open: HashMap<ConnId, SharedLink>,
    looks: Vec<Look>,
    state_log: StateLog,
    cpu_use: CpuUse,
    measured_at: Now,
    /// The time in turns since then, and how busy the node has been of late.
    in_turns: Duration,
    busy_share: f64,
    /// Whether the last measurement was below [`LIGHT_SHARE`].
    is_light: bool,
    /// How long it takes the devices' inputs, and how long it makes frames, before the next visit.
    slice: Duration,
}

impl Serving {
    pub(crate) fn new(threads: Threads, feed: Feed, inputs: Inputs<Input>, sockets: Arc<Sockets>) -> Self {
        let (open, looks, state_log, measured_at, in_turns, busy_share) = Default::default();
        Self {
            threads,
            feed,
            inputs,
            sockets,
            open,
            looks,
            state_log,
            cpu_use: CpuUse::new(),
            measured_at,
            in_turns,
            busy_share,
            is_light: true,
            slice: SLICE,
        }
    }

    /// Runs until it is told to stop, or the saver has failed.
    pub(crate) fn run(&mut self) {
        while self.turn().is_continue() {}
    }

    fn turn(&mut self) -> ControlFlow<()> {
        let began = self.threads.now();
        self.take_notices()?;
        let is_drained = self.take_frames()?;
        let now = self.threads.now();
        if self.feed.next_wake().is_some_and(|wake| wake <= now) {
            self.feed.tick(now);
        }
        let mut is_put_off = false;
        if self.feed.wants_visit() || !self.looks.is_empty() {
            is_put_off = !self.visit(now)? && self.feed.wants_visit();
        }
        self.slice = slice_after(self.threads.now() - now);
        let is_served = self.serve();
        let now = self.threads.now();
        self.threads.timings.serving_turn(now - began);
        self.in_turns += now - began;
        self.measure(now);
        if is_drained && is_served && is_put_off {
            // The saver waits for its disk, and sends a notice once it can be visited.
            self.inputs.wait(Duration::MAX, false);
        } else if is_drained && is_served && !self.feed.wants_visit() {
            let sleep = self.feed.next_wake().map_or(Duration::MAX, |wake| wake.saturating_sub(now));
            self.inputs.wait(sleep, self.feed.is_gathering());
        }
        Continue(())
    }

    /// A node is full once this thread has no time left, or its sweepers are not through with one flush before the next.
    /// Both include waiting for a processor, which a virtual machine does long before it counts its own as full.
    fn measure(&mut self, now: Now) {
        if now >= self.measured_at + MEASURE_EVERY {
            let elapsed = now - std::mem::replace(&mut self.measured_at, now);
            let threads = self.sockets.take_sweeping().max(std::mem::take(&mut self.in_turns));
            self.is_light = threads.div_duration_f64(elapsed) < LIGHT_SHARE;
            // Processors that are half in use hold nobody up.
            let share = threads.div_duration_f64(elapsed).max(2.0 * self.cpu_use.take_share() - 1.0);
            self.busy_share = self.busy_share.midpoint(share.min(1.0));
            self.feed.set_busy_percent((100.0 * self.busy_share) as u8);
        }
    }

    fn take_notices(&mut self) -> ControlFlow<()> {
        let now = self.threads.now();
        while let Some(input) = self.inputs.take(Lane::Peers) {
            self.apply(input, now)?;
        }
        Continue(())
    }

    /// Takes the devices' inputs for a slice of time, and returns whether that was all of them.
    fn take_frames(&mut self) -> ControlFlow<(), bool> {
        let until = self.threads.now() + self.slice;
        while let Some(input) = self.inputs.take(Lane::Devices) {
            // Its connection may have been announced since the other lane was looked at.
            if matches!(&input, Input::Received(conn, ..) | Input::Called(conn) if !self.open.contains_key(conn)) {
                self.take_notices()?;
            }
            let now = self.threads.now();
            self.apply(input, now)?;
            if now >= until {
                return Continue(false);
            }
        }
        Continue(true)
    }

    fn apply(&mut self, input: Input, now: Now) -> ControlFlow<()> {
        match input {
            Input::Connected { conn, peer, port, link } => {
                self.open.insert(conn, link);
                self.feed.open(conn, peer, port);
            }
            Input::CameFrom(conn, address) => self.feed.note_address(conn, address),
            Input::Greeted(conn, release) => self.feed.greeted(conn, &release),
            Input::Notice(notice) => {
                if let Notice::Closed(conn) = &notice {
                    self.open.remove(conn);
                }
                self.feed.hear(notice, now);
            }
            Input::Received(conn, message, _room) => self.feed.received(conn, *message, now),
            Input::Called(conn) => self.feed.called(conn, now),
            Input::JobDone => self.feed.tick(now),
            Input::Inspect(look) => self.looks.push(look),
            Input::Stop => return Break(()),
        }
        Continue(())
    }

    /// Returns whether the saver can host a further visit.
    fn visit(&mut self, asked_at: Now) -> ControlFlow<(), bool> {
        let shared = self.threads.saver.clone();
        let mut saver = shared.lock();
        if saver.has_stopped() {
            return Break(());
        }
        self.take_notices()?;
        let (began, planned) = (self.threads.now(), saver.next_wake());
        let (mut now, until) = (began, began + SLICE.max((began - asked_at) / VISIT_SHARE));
        while now < until && self.feed.wants_visit() && saver.can_host() {
            saver.host(&mut self.feed, now);
            now = self.threads.now();
        }
        // What the node says of itself depends on the time, and it may just have been frozen.
        if !self.looks.is_empty() {
            saver.tick(now);
        }
        let report = Report { saver: &saver, feed: &self.feed };
        for look in self.looks.drain(..) {
            look(report);
        }
        self.state_log.look(report, now);
        let (wake, can_host) = (saver.next_wake(), saver.can_host());
        drop(saver);
        self.threads.timings.visit(self.threads.now() - began);
        if wake <= now || wake < planned {
            self.threads.saving.wake(false);
        }
        Continue(can_host)
    }

    /// Makes frames for a slice of time, and returns whether that was all of them.
    fn serve(&mut self) -> bool {
        let mut now = self.threads.now();
        let until = now + self.slice;
        while now < until {
            match self.feed.poll(now) {
                None => return true,
                Some(Output::Ready(conn)) => self.sockets.wake(conn),
                Some(Output::Published(conns)) if conns.len() <= SMALL_RING && self.is_light => {
                    self.sockets.sweep_now(&conns);
                }
                Some(Output::Published(conns)) => self.sockets.sweep(conns),
                Some(Output::Close(conn, reason)) => {
                    tracing::debug!(?conn, reason, "closing a device's connection");
                    self.open.remove(&conn);
                    self.threads.saving.post(Lane::Devices, saving::Input::Closed(conn));
                }
                Some(Output::Job(job)) => {
                    self.threads.start(job, |threads| threads.serving.post(Lane::Peers, Input::JobDone))
                }
            }
            now = self.threads.now();
        }
        false
    }
}
