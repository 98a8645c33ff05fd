//! The box's own thread: it runs the feed, and copies the replica's cuts between the feed's turns.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use instep_device::Device;
use instep_disk::{Job, Room};
use instep_feed::Output;
use instep_site::{Site, Status};
use instep_wire::{ConnId, Now};
use tokio::runtime::Handle;

use super::SiteError;
use crate::inbox::{Inbox, Inputs, Lane};
use crate::links::SharedLink;
use crate::sockets::Sockets;
use crate::{saving, serving};

/// How long it stays with one kind of work while others may be waiting.
const SLICE: Duration = Duration::from_millis(2);

pub(super) enum Input {
    /// The replica has news, or a job of the site's own has ended.
    News,
    FeedJobDone,
    DiskUsed(u64, Room),
    Inspect(Box<dyn FnOnce(Status) + Send>),
    /// A job has, and the box would wait for it for ever.
    Panicked,
    Stop,
}

/// Its own, and those that connections have for a node's two threads.
type AllInputs = (Inputs<Input>, Inputs<serving::Input>, Inputs<saving::Input>);

pub(super) struct SiteThread {
    site: Site,
    device: Device,
    inputs: AllInputs,
    inbox: Inbox<Input>,
    sockets: Arc<Sockets>,
    /// The links that it keeps open.
    open: HashMap<ConnId, SharedLink>,
    runtime: Handle,
    started: Instant,
}

impl SiteThread {
    pub fn new(
        site: Site,
        device: Device,
        inputs: AllInputs,
        inbox: Inbox<Input>,
        sockets: Arc<Sockets>,
        runtime: Handle,
        started: Instant,
    ) -> Self {
        Self { site, device, inputs, inbox, sockets, open: HashMap::default(), runtime, started }
    }

    fn now(&self) -> Now {
        self.started.elapsed()
    }

    /// Runs until it is told to stop.
    pub fn run(&mut self) -> Result<(), SiteError> {
        // All three wake this thread.
        self.inputs.1.wait(Duration::ZERO, false);
        self.inputs.2.wait(Duration::ZERO, false);
        loop {
            let mut has_news = false;
            while let Some(input) = self.inputs.0.take(Lane::Peers).or_else(|| self.inputs.0.take(Lane::Devices)) {
                let now = self.now();
                match input {
                    Input::News => has_news = true,
                    Input::FeedJobDone => self.site.feed().tick(now),
                    Input::DiskUsed(bytes, room) => self.site.note_disk(bytes, room),
                    Input::Inspect(look) => look(self.site.status(now)),
                    Input::Panicked => return Err(SiteError::Panicked),
                    Input::Stop => return Ok(()),
                }
            }
            let is_drained = self.take_frames();
            if has_news || self.site.next_wake() <= self.now() {
                let (site, started) = (&mut self.site, self.started);
                self.device
                    .lend_replica(|replica, replica_now| site.follow((replica, replica_now), started.elapsed()))?;
                while let Some(job) = self.site.next_job() {
                    self.start(job, Input::News);
                }
            }
            if self.serve() && is_drained {
                let wake = self.site.feed().next_wake().unwrap_or(Now::MAX).min(self.site.next_wake());
                self.inputs.0.wait(wake.saturating_sub(self.now()), false);
            }
        }
    }

    /// Takes the connections' inputs for a slice of time, and returns whether that was all of them.
    fn take_frames(&mut self) -> bool {
        let until = self.now() + SLICE;
        while let Some(input) = self.inputs.1.take(Lane::Devices) {
            // Its connection may have been announced just now.
            self.take_arrivals();
            self.apply(input);
            if self.now() >= until {
                break;
            }
        }
        self.take_arrivals();
        while let Some(input) = self.inputs.2.take(Lane::Devices).or_else(|| self.inputs.2.take(Lane::Peers)) {
            // Writes never pass through a box, and it has nothing to say to a node.
            if let saving::Input::Received(conn, ..) | saving::Input::Closed(conn) = input {
                self.take_arrivals();
                self.open.remove(&conn);
                self.site.feed().close(conn);
            }
        }
        self.now() < until
    }

    fn take_arrivals(&mut self) {
        while let Some(input) = self.inputs.1.take(Lane::Peers) {
            self.apply(input);
        }
    }

    fn apply(&mut self, input: serving::Input) {
        let (now, feed) = (self.now(), self.site.feed());
        match input {
            serving::Input::Connected { conn, peer, port, link } => {
                self.open.insert(conn, link);
                feed.open(conn, peer, port);
            }
            serving::Input::Greeted(conn, release) => feed.greeted(conn, &release),
            serving::Input::Received(conn, message, _room) => feed.received(conn, *message, now),
            serving::Input::Called(conn) => feed.called(conn, now),
            // Only a node's own threads send the others.
            _ => {}
        }
    }

    /// Makes frames for a slice of time, and returns whether that was all of them.
    fn serve(&mut self) -> bool {
        let mut now = self.now();
        let until = now + SLICE;
        if self.site.feed().next_wake().is_some_and(|wake| wake <= now) {
            self.site.feed().tick(now);
        }
        while now < until {
            if self.site.feed().wants_visit() {
                self.site.visit(now);
            }
            match self.site.feed().poll(now) {
                None if self.site.feed().wants_visit() => {}
                None => return true,
                Some(Output::Ready(conn)) => self.sockets.wake(conn),
                Some(Output::Published(conns)) => self.sockets.sweep(conns),
                Some(Output::Close(conn, reason)) => {
                    tracing::debug!(?conn, reason, "closing a device's connection");
                    self.open.remove(&conn);
                }
                Some(Output::Job(job)) => self.start(job, Input::FeedJobDone),
            }
            now = self.now();
        }
        false
    }

    /// Runs `job` on another thread, which then posts `done`.
    fn start(&self, job: Job, done: Input) {
        let inbox = self.inbox.clone();
        self.runtime.spawn_blocking(move || {
            let outcome = catch_unwind(AssertUnwindSafe(|| job.run()));
            inbox.post(Lane::Peers, outcome.map_or(Input::Panicked, |()| done));
        });
    }
}
