//! The feed's inputs, timers and outputs.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use instep_model::{DeviceId, SpaceId, limits::TYPES_PER_SPACE};
use instep_store::{Logged, Store};
use instep_wire::{
    Channel, ConnId, End, Fetch, Frame, Now, PayloadMessage, Sample, ToDevice, ToNode,
    limits::{ASKED_MEMBERS, CHANNELS, DEVICE_SILENCE, HEARTBEAT, OPEN_REQUESTS, PULL_TREES},
};

use crate::{
    Config, Output, Source, Standing, Stats,
    connection::{Connection, Shared},
    origin::Origin,
    relay::{self, Balance, Forwarded, Mirrors, Note},
    request::{Request, Want, later},
    scheduler::{Brake, Class, Scheduler},
    session::{Session, Subscription},
    waiting::Waiting,
};

/// Changes to selected types gather for at most this long, so that a busy space costs few frames.
pub(crate) const FLUSH: Duration = Duration::from_millis(60);
/// How often memory is measured and freed.
const TIDY: Duration = Duration::from_secs(1);
/// A device that lets this many bytes of verdicts and the like pile up is disconnected.
const MOST_MESSAGE_BYTES: usize = 32 << 20;
/// A device that asks for shorter frames gets these.
const LEAST_FRAME_BYTES: usize = 1 << 10;
/// A device counts as widening for this long after a page.
const WIDENING: Duration = Duration::from_secs(3);

/// All of a node's connections to devices.
#[derive(Debug, Default)]
pub struct Feed {
    pub(crate) shared: Shared,
    pub(crate) mirrors: Mirrors,
    pub(crate) balances: BTreeMap<SpaceId, Balance>,
    /// What all spaces took at the last measurement.
    pub(crate) live_bytes_per_s: u64,
    pub(crate) connections: BTreeMap<ConnId, Connection>,
    scheduler: Scheduler,
    pub(crate) brake: Brake,
    pub(crate) waiting: Waiting,
    closed: VecDeque<(ConnId, &'static str)>,
    all_links_bytes: usize,
    /// The time of the last input that told it.
    pub(crate) now: Now,
    flushed_at: Now,
    next_flush: Option<Now>,
    tidied_at: Now,
}

impl Feed {
    /// A feed with no connections.
    pub fn new(config: Config) -> Self {
        Self { shared: Shared { config, ..Shared::default() }, ..Self::default() }
    }

    /// A device has connected.
    pub fn open(&mut self, conn: ConnId, device: DeviceId, now: Now) {
        self.connections.insert(conn, Connection::new(Some(device), now));
        self.flush_by(now + HEARTBEAT / 2);
    }

    /// A connection is gone.
    pub fn close(&mut self, conn: ConnId) {
        let Some(mut connection) = self.connections.remove(&conn) else { return };
        self.all_links_bytes -= connection.link_bytes;
        while let Some((&channel, _)) = connection.sessions.first_key_value() {
            connection.remove_session(&mut self.shared, channel);
        }
    }

    /// Some frame has come from a device.
    pub fn heard(&mut self, conn: ConnId, now: Now) {
        self.now = now;
        if let Some(connection) = self.connections.get_mut(&conn) {
            connection.heard_at = now;
        }
    }

    /// `bytes` of the frames from [`Feed::poll`] have left for the socket.
    pub fn sent(&mut self, conn: ConnId, bytes: usize) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let bytes = bytes.min(connection.link_bytes);
        connection.link_bytes -= bytes;
        self.all_links_bytes -= bytes;
        self.schedule(conn);
    }

    /// Sends a short message of the node's own, such as verdicts, ahead of all streams.
    pub fn send(&mut self, conn: ConnId, message: &ToDevice) {
        if let Some(connection) = self.connections.get_mut(&conn) {
            if let ToDevice::Verdicts { space, .. } = message {
                let sessions = connection.sessions.values_mut().filter(|session| session.space == *space);
                sessions.for_each(|session| session.note_verdict(self.now));
            }
            connection.push(message);
            self.schedule(conn);
        }
    }

    /// A change is about to become visible: call this just before [`Store::index_change`].
    /// Returns whether it has read the index, which must then have this change before the tree's next is shown.
    pub fn showing(&mut self, store: &Store, logged: &Logged) -> bool {
        if let Some(mirror) = self.mirrors.spaces.get_mut(&logged.space) {
            mirror.obsolete = true;
        } else if self.shared.spaces.record(store, logged, self.now) {
            self.flush_by(Now::ZERO);
            return true;
        }
        false
    }

    /// Says whether the changes being shown are so old that no device's cursor is likely to lie before them. While they
    /// are, only a device starts a space's history.
    pub fn set_far_behind(&mut self, is_far_behind: bool) {
        self.shared.spaces.is_far_behind = is_far_behind;
    }

    /// The index of these spaces has changed other than as told to [`Feed::showing`], or is gone. Their sessions end, each
    /// for its space's reason. A call goes through all sessions, so give it all the spaces at once.
    pub fn reset(&mut self, source: &impl Source, spaces: impl IntoIterator<Item = (SpaceId, End)>) {
        let spaces = BTreeMap::from_iter(spaces);
        if spaces.is_empty() {
            return;
        }
        for &space in spaces.keys() {
            self.forget_relaying(space);
            self.waiting.forget(space);
            self.shared.spaces.forget(space);
        }
        self.shared.pages.forget(|space| spaces.contains_key(space));
        self.shared.runs.forget(|space| spaces.contains_key(space));
        self.shared.placing.forget(|key| spaces.contains_key(&key.0));
        self.shared.paging.forget(|key| spaces.contains_key(&key.0));
        self.shared.extending.forget(|key| spaces.contains_key(&key.0));
        let sessions = self.connections.iter().flat_map(|(conn, connection)| {
            let sessions = connection.sessions.iter();
            sessions.filter_map(|(channel, session)| Some((*conn, *channel, spaces.get(&session.space)?)))
        });
        for (conn, channel, why) in sessions.collect::<Vec<_>>() {
            self.end_session(source, conn, channel, why.clone());
        }
    }

    pub(crate) fn end_session(&mut self, source: &impl Source, conn: ConnId, channel: Channel, why: End) {
        if let Some(connection) = self.connections.get_mut(&conn) {
            if connection.sessions.contains_key(&channel) {
                connection.end_session(source, &mut self.shared, channel, why);
            }
            self.schedule(conn);
        }
    }

    /// Whether the session that a request came from is still open.
    pub(crate) fn has_session(&self, request: &Forwarded) -> bool {
        self.connections.get(&request.conn).is_some_and(|connection| connection.sessions.contains_key(&request.channel))
    }

    /// Queues a request that had been passed on, as what is now wanted for it. Says whether its session is still open.
    pub(crate) fn take_back(&mut self, request: &Forwarded, want: Want) -> bool {
        let (&Forwarded { conn, channel, request: id, .. }, is_open) = (request, self.has_session(request));
        if let Some(connection) = self.connections.get_mut(&conn).filter(|_| is_open) {
            connection.add_request(&mut self.shared, Request { channel, id, want });
            self.schedule(conn);
        }
        is_open
    }

    /// Takes a device's message. Offers, operators' requests and answers about payloads are not the feed's.
    pub fn handle(&mut self, source: &mut impl Source, conn: ConnId, message: ToNode, now: Now) {
        self.heard(conn, now);
        match self.accept(source, conn, message) {
            Ok(()) => self.schedule(conn),
            Err(reason) => self.disconnect(conn, reason),
        }
    }

    fn accept(&mut self, source: &mut impl Source, conn: ConnId, message: ToNode) -> Result<(), &'static str> {
        let Some(connection) = self.connections.get_mut(&conn) else { return Ok(()) };
        let mut origin = Origin { node: source, mirrors: &mut self.mirrors };
        let request = match message {
            ToNode::Subscribe { channel, space, selection, beat_ms, cursors, opening } => {
                if connection.sessions.len() >= CHANNELS || connection.sessions.contains_key(&channel) {
                    return Err("too many subscriptions, or one channel used twice");
                }
                if cursors.len() > 2 * TYPES_PER_SPACE {
                    return Err("too many cursors");
                }
                let (beat, barrier) = (Duration::from_millis(beat_ms.into()), origin.barrier(space));
                let subscription = Subscription { channel, space, selection, beat, cursors, opening };
                let session = Session::new(subscription, connection.device.is_none(), barrier, &self.shared.config);
                connection.sessions.insert(channel, session);
                self.waiting.add(space, barrier, conn);
                return Ok(());
            }
            ToNode::Samples { samples, .. } if samples.len() > Sample::TYPES => return Err("too many samples"),
            ToNode::Samples { channel, samples } => {
                if let Some(session) = connection.sessions.get_mut(&channel)
                    && session.takes_samples()
                {
                    self.shared.placing.wait((session.space, conn, channel), samples);
                }
                return Ok(());
            }
            ToNode::Select { channel, selection } => {
                if let Some(session) = connection.sessions.get_mut(&channel) {
                    session.select(self.shared.spaces.get(session.space), selection);
                }
                return Ok(());
            }
            ToNode::Sync { channel, token } => {
                if let Some(session) = connection.sessions.get_mut(&channel) {
                    let barrier = origin.barrier(session.space);
                    session.sync(token, barrier);
                    self.waiting.add(session.space, barrier, conn);
                }
                return Ok(());
            }
            ToNode::Credit { until, frame_bytes } => {
                (connection.credit_bytes, connection.frame_bytes) =
                    (until, LEAST_FRAME_BYTES.max(frame_bytes as usize));
                return Ok(());
            }
            ToNode::Members { devices, .. } if devices.len() > ASKED_MEMBERS => return Err("too many devices at once"),
            ToNode::Members { channel, devices } => {
                let session = connection.sessions.get(&channel).filter(|session| session.is_started());
                let Some(space) = session.map(|session| session.space) else { return Ok(()) };
                match origin.members(space, connection.device, &devices) {
                    Ok(answer) => connection.push(&answer),
                    Err(why) => connection.end_session(source, &mut self.shared, channel, why),
                }
                return Ok(());
            }
            ToNode::Mark => {
                connection.push(&ToDevice::Echo { at_us: self.now.as_micros() as u64 });
                return Ok(());
            }
            ToNode::Pause { channel, is_paused } => {
                connection.sessions.entry(channel).and_modify(|session| session.pause(is_paused, self.now));
                self.flush_by(self.now);
                return Ok(());
            }
            ToNode::Unsubscribe { channel } => {
                connection.remove_session(&mut self.shared, channel);
                return Ok(());
            }
            ToNode::Fetch { what: Fetch::Pull { trees, .. }, .. } if trees.len() > PULL_TREES => {
                return Err("too many trees in a pull");
            }
            ToNode::Fetch { channel, request, ty, what } if connection.sessions.contains_key(&channel) => {
                Request { channel, id: request, want: Want::Fetch(ty, what) }
            }
            ToNode::Payload(PayloadMessage::Want { request, key, part }) => {
                let Some((&channel, _)) = connection.sessions.iter().find(|(_, session)| session.space == key.space)
                else {
                    connection.push(&ToDevice::Payload(PayloadMessage::Missing { request }));
                    return Ok(());
                };
                Request { channel, id: request, want: Want::Payload(key, part) }
            }
            _ => return Ok(()),
        };
        // One small request of each kind always gets in, so every device makes progress and heads never wait for content.
        let fits = self.shared.request_bytes + request.bytes() <= self.shared.config.request_bytes
            || (!connection.has_request_like(&request) && request.bytes() <= 64 << 10);
        if fits && connection.open_requests() < OPEN_REQUESTS {
            connection.add_request(&mut self.shared, request);
            return Ok(());
        }
        let later = later(request.id, &mut self.shared.totals);
        connection.push(&match request.want {
            Want::Payload(..) => ToDevice::Payload(PayloadMessage::Missing { request: request.id }),
            _ => later,
        });
        Ok(())
    }

    pub(crate) fn disconnect(&mut self, conn: ConnId, reason: &'static str) {
        self.close(conn);
        if relay::node_of(conn).is_none() {
            self.closed.push_back((conn, reason));
        }
    }

    /// Queues a connection for the scheduler, if it has work that its link has room for.
    pub(crate) fn schedule(&mut self, conn: ConnId) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        if connection.message_bytes > MOST_MESSAGE_BYTES {
            return self.disconnect(conn, "the device does not read");
        }
        enqueue(&mut self.scheduler, conn, connection, &self.shared.config, self.now);
    }

    pub(crate) fn flush_by(&mut self, time: Now) {
        let time = time.max(self.flushed_at + FLUSH);
        self.next_flush = Some(self.next_flush.map_or(time, |planned| planned.min(time)));
    }

    /// When [`Feed::tick`] is next needed, if no barrier passes before.
    pub fn next_wake(&self) -> Option<Now> {
        let Shared { spaces, pages, runs, .. } = &self.shared;
        let needs_tidying = spaces.memory_bytes
            + pages.memory_bytes
            + runs.memory_bytes
            + self.mirrors.spaces.len()
            + self.balances.len()
            > 0;
        let (tidy, look) = (needs_tidying.then_some(self.tidied_at + TIDY), self.waiting.has_more.then_some(self.now));
        [self.next_flush, tidy, look].into_iter().flatten().min()
    }

    /// Does what is due. Call it at [`Feed::next_wake`], and whenever a barrier may have passed.
    pub fn tick(&mut self, source: &mut impl Source, now: Now) {
        self.now = now;
        let origin = &mut Origin { node: source, mirrors: &mut self.mirrors };
        let is_decided = |space, barrier| origin.standing(space, Some(barrier)) != Standing::Waiting;
        for conn in self.waiting.take_decided(is_decided) {
            self.pass_barriers(source, conn);
        }
        self.tend_relays(source);
        if self.next_flush.is_some_and(|time| time <= now) {
            self.shared.spaces.take_cuts(source, now);
            self.flush();
        }
        if now >= self.tidied_at + TIDY {
            let elapsed = now - std::mem::replace(&mut self.tidied_at, now);
            self.balance(source, elapsed);
            let Shared { config, spaces, pages, runs, .. } = &mut self.shared;
            runs.tidy(config.run_cache_bytes, now);
            spaces.tidy(config.history_bytes, now);
            pages.tidy(config.page_cache_bytes, now);
        }
    }

    fn pass_barriers(&mut self, source: &mut impl Source, conn: ConnId) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let (device, origin) = (connection.device, &mut Origin { node: source, mirrors: &mut self.mirrors });
        let waiting = connection.sessions.iter_mut().filter(|(_, session)| session.awaits_barrier());
        let passed = waiting.map(|(channel, session)| {
            (*channel, session.pass_barriers(origin, &mut self.shared, (conn, device), self.now))
        });
        for (channel, outcome) in
            passed.filter_map(|(channel, outcome)| Some((channel, outcome.transpose()?))).collect::<Vec<_>>()
        {
            match outcome {
                Ok(started) => {
                    // A device on a relay offers its writes to the owners, so it must know them.
                    if connection
                        .sessions
                        .get(&channel)
                        .is_some_and(|session| self.mirrors.get(session.space).is_some())
                    {
                        connection.push(&ToDevice::Map(source.map().clone()));
                    }
                    connection.push(&started);
                }
                Err(why) => connection.end_session(source, &mut self.shared, channel, why),
            }
        }
        self.schedule(conn);
    }

    /// Wakes every connection that has something due, and finds when that is next needed.
    fn flush(&mut self) {
        let now = self.now;
        let (mut next, mut silent) = (None::<Now>, Vec::new());
        for (conn, connection) in &mut self.connections {
            if now >= connection.heard_at + DEVICE_SILENCE {
                silent.push(*conn);
                continue;
            }
            let mut due = now + HEARTBEAT;
            for session in connection.sessions.values_mut().filter(|session| session.is_started()) {
                if let Some(space) = self.shared.spaces.get(session.space) {
                    session.flush(space, &self.shared.config, now);
                }
                due = due.min(session.next_flush(now));
            }
            if now < connection.sent_at + HEARTBEAT {
                due = due.min(connection.sent_at + HEARTBEAT);
            } else if connection.link_bytes == 0
                && connection.class(&self.shared.config, now).is_none_or(|class| class > Class::Live)
            {
                connection.push_frame(Frame::default());
            }
            enqueue(&mut self.scheduler, *conn, connection, &self.shared.config, now);
            next = Some(next.map_or(due, |next| next.min(due)));
        }
        silent.into_iter().for_each(|conn| self.disconnect(conn, "the device is silent"));
        (self.flushed_at, self.next_flush) = (now, next.map(|next| next.max(now + FLUSH)));
        // The line moves as answers come, unless the devices that they were for have gone.
        self.call_next_in_line();
        if self.shared.answering.has_line() {
            self.flush_by(now);
        }
    }

    /// The next thing to do. Each call makes at most one frame, so the caller can turn to saves in between.
    pub fn poll(&mut self, source: &mut impl Source, now: Now) -> Option<Output> {
        self.now = now;
        self.collect_answers(source);
        self.tend_samples(source);
        self.tend_histories(source);
        loop {
            self.tend_pages(source);
            self.tend_parts(source);
            self.tend_runs(source);
            let Shared { answering, paging, parts, extending, placing, runs, .. } = &mut self.shared;
            let unstarted = [
                &mut runs.jobs.unstarted,
                &mut placing.unstarted,
                &mut answering.unstarted,
                &mut paging.unstarted,
                &mut parts.unstarted,
                &mut extending.unstarted,
            ];
            if let Some(job) = unstarted.into_iter().find_map(VecDeque::pop_front) {
                return Some(Output::Job(job));
            }
            if let Some((conn, reason)) = self.closed.pop_front() {
                return Some(Output::Close(conn, reason));
            }
            let lowest = match self.all_links_bytes / self.shared.config.all_links_bytes.div_ceil(2).max(1) {
                _ if self.brake.holds(now) => {
                    self.brake.has_held = true;
                    self.flush_by(now);
                    Class::Urgent
                }
                0 => Class::Bulk,
                1 => Class::CatchUp,
                _ => Class::Live,
            };
            let (class, conn) = self.scheduler.pop(lowest)?;
            let Some(connection) = self.connections.get_mut(&conn) else { continue };
            connection.queued[class as usize] = false;
            if connection.class(&self.shared.config, now) != Some(class) {
                self.schedule(conn);
                continue;
            }
            let origin = &mut Origin { node: source, mirrors: &mut self.mirrors };
            match connection.next_frame(conn, origin, &mut self.shared, class, now) {
                Err(reason) => self.disconnect(conn, reason),
                Ok(None) => {
                    self.scheduler.charge(class, connection.message_bytes);
                    self.after_turn(conn);
                }
                Ok(Some(frame)) => {
                    connection.link_bytes += frame.len();
                    connection.sent_bytes += frame.len() as u64;
                    connection.sent_at = now;
                    self.all_links_bytes += frame.len();
                    self.shared.totals.sent_bytes += frame.len() as u64;
                    self.scheduler.charge(class, frame.len());
                    self.brake.charge(frame.len(), now);
                    self.after_turn(conn);
                    match relay::node_of(conn) {
                        Some(node) => self.mirrors.outbox.push_back((node, Note::Down(frame.joined()))),
                        None => return Some(Output::Send(conn, frame)),
                    }
                }
            }
        }
    }

    fn after_turn(&mut self, conn: ConnId) {
        let session = self.connections.get(&conn).and_then(Connection::last_session);
        if let Some(time) = session.filter(|session| session.is_started()).map(|session| session.next_flush(self.now)) {
            self.flush_by(time);
        }
        self.schedule(conn);
    }

    /// How many subscriptions each space has.
    pub fn subscriptions(&self) -> BTreeMap<SpaceId, usize> {
        let mut counts = BTreeMap::new();
        for session in self.connections.values().flat_map(|connection| connection.sessions.values()) {
            *counts.entry(session.space).or_default() += 1;
        }
        counts
    }

    /// The current figures.
    pub fn stats(&self) -> Stats {
        let sessions = || self.connections.values().flat_map(|connection| connection.sessions.values());
        let is_widening = |connection: &&Connection| connection.paged_at.is_some_and(|time| self.now < time + WIDENING);
        let Shared { spaces, pages, runs, request_bytes, totals, .. } = &self.shared;
        Stats {
            connections: self.connections.len(),
            subscriptions: sessions().count(),
            catching_up: sessions().filter(|session| session.behind).count(),
            relayed_spaces: self.mirrors.spaces.len(),
            widening: self.connections.values().filter(is_widening).count(),
            memory_bytes: spaces.memory_bytes
                + pages.memory_bytes
                + runs.memory_bytes
                + request_bytes
                + self.all_links_bytes,
            totals: *totals,
        }
    }
}

fn enqueue(scheduler: &mut Scheduler, conn: ConnId, connection: &mut Connection, config: &Config, now: Now) {
    let Some(class) = connection.class(config, now) else { return };
    if !std::mem::replace(&mut connection.queued[class as usize], true) {
        scheduler.push(class, conn);
    }
}
