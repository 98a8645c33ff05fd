//! The feed's inputs, timers and outputs.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use instep_model::{ClusterMap, DeviceId, SpaceId};
use instep_wire::{Channel, ConnId, End, Now, ToDevice, ToNode};

use crate::{
    Config, Notice, Output, Source, Stats,
    connection::{Connection, Shared},
    cuts::FLUSH,
    origin::{Origin, Visit},
    port::{PULSE, Port, Ports},
    relay::{Forwarded, Relays},
    request::{Request, Stop, Want},
    scheduler::{Class, Scheduler},
    visit::Errand,
    waiting::Waiting,
};

/// How often memory is measured and freed.
const TIDY: Duration = Duration::from_secs(1);
/// A turn has at most this many frames. They share a wake-up, and if they are short, a write to the socket.
const TURN_FRAMES: usize = 16;
/// With this many connections of one class waiting for a visit, the others wait in line. They mostly need the same run.
const MOST_VISITORS: usize = 8;
/// A device counts as widening for this long after a page.
const WIDENING: Duration = Duration::from_secs(3);

/// All of a node's connections to devices.
#[derive(Debug)]
pub struct Feed {
    pub(crate) shared: Shared,
    pub(crate) relays: Relays,
    pub(crate) connections: BTreeMap<ConnId, Connection>,
    pub(crate) ports: Arc<Ports>,
    /// The connections that a flush looks at. The others have no session that has started and is in no ring.
    awake: BTreeSet<ConnId>,
    /// The sessions whose rings have closed, each with why it is to end, if it is.
    pub(crate) leavers: VecDeque<(ConnId, Channel, Option<End>)>,
    scheduler: Scheduler,
    /// The connections whose next frame needs the node.
    pub(crate) visitors: Scheduler,
    pub(crate) errands: VecDeque<Errand>,
    /// Whether a barrier, a job or a timer is to be looked at.
    pub(crate) is_stirred: bool,
    pub(crate) waiting: Waiting,
    pub(crate) outputs: VecDeque<Output>,
    /// The time of the last input that told it.
    pub(crate) now: Now,
    pub(crate) flushed_at: Now,
    pub(crate) next_flush: Option<Now>,
    /// A visit has taken the cuts for a flush, or measured the loads. The rest is done after it.
    pub(crate) is_flush_due: bool,
    is_tidying_due: bool,
    tidied_at: Now,
}

impl Feed {
    /// A feed with no connections.
    pub fn new(config: Config, map: ClusterMap) -> Self {
        let (relays, connections, scheduler, visitors, errands) = Default::default();
        let (awake, leavers, waiting, outputs, now, flushed_at, next_flush, tidied_at) = Default::default();
        let (is_stirred, is_flush_due, is_tidying_due) = Default::default();
        Self {
            ports: Ports::new(config.link_bytes),
            shared: Shared::new(config, map),
            relays,
            connections,
            scheduler,
            visitors,
            errands,
            is_stirred,
            waiting,
            outputs,
            awake,
            leavers,
            now,
            flushed_at,
            next_flush,
            is_flush_due,
            is_tidying_due,
            tidied_at,
        }
    }

    /// What opens its connections' ports.
    pub fn ports(&self) -> &Arc<Ports> {
        &self.ports
    }

    /// A device has connected.
    pub fn open(&mut self, conn: ConnId, device: DeviceId, port: Arc<Port>) {
        self.connections.insert(conn, Connection::new(conn, device, port));
    }

    /// A connection is gone.
    pub fn close(&mut self, conn: ConnId) {
        let Some(mut connection) = self.connections.remove(&conn) else { return };
        while let Some((&channel, _)) = connection.sessions.first_key_value() {
            connection.remove_session(&mut self.shared, channel);
        }
        connection.port.close();
    }

    /// Takes a device's message that [its port](Port::received) has given back. Offers, operators' requests and answers
    /// about payloads are not the feed's.
    pub fn received(&mut self, conn: ConnId, message: ToNode, now: Now) {
        self.now = now;
        self.errands.push_back(Errand::Asked(conn, message.into()));
    }

    /// Takes the saving side's next notice.
    pub fn hear(&mut self, notice: Notice, now: Now) {
        self.now = now;
        match notice {
            Notice::Shown(shown) => {
                for (space, ty, entry) in shown.entries {
                    if !self.relays.ends_for_holding(space) {
                        self.shared.spaces.record(space, &ty, entry, now);
                    }
                }
                self.shared.spaces.large.extend(shown.large);
                self.flush_by(Now::ZERO);
            }
            Notice::Send(conn, message) => self.send(conn, &message),
            Notice::Heard { conn, is_offer } => {
                if let Some(connection) = self.connections.get_mut(&conn).filter(|_| is_offer) {
                    connection.tell_map(&self.shared.map);
                    self.schedule(conn);
                }
            }
            Notice::Closed(conn) => self.close(conn),
            Notice::Map(map) => self.shared.map = *map,
            Notice::Left(mut spaces) => {
                spaces.retain(|(space, _, may_relay)| !(*may_relay && self.relays.get(*space).is_some()));
                self.reset(spaces.into_iter().map(|(space, owners, _)| (space, End::Redirect(owners))));
            }
            Notice::Reset(spaces) => self.reset(spaces.into_iter().map(|space| (space, End::Unavailable))),
            Notice::FromNode(node, message) => self.errands.push_back(Errand::FromNode(node, message)),
            Notice::NodeLost(node) => self.errands.push_back(Errand::NodeLost(node)),
            Notice::Visit => self.is_stirred = true,
        }
    }

    /// Sends a short message ahead of all streams.
    pub(crate) fn send(&mut self, conn: ConnId, message: &ToDevice) {
        if let Some(connection) = self.connections.get_mut(&conn) {
            if let ToDevice::Verdicts { space, .. } = message {
                let sessions = connection.sessions.values_mut().filter(|session| session.space == *space);
                sessions.for_each(|session| session.note_verdict(self.now));
            }
            connection.push(message);
            self.schedule(conn);
        }
    }

    /// Forgets these spaces. Their sessions end, each for its space's reason. A call goes through all sessions, so give it
    /// all the spaces at once.
    pub(crate) fn reset(&mut self, spaces: impl IntoIterator<Item = (SpaceId, End)>) {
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
            self.end_session(conn, channel, why.clone());
        }
    }

    pub(crate) fn end_session(&mut self, conn: ConnId, channel: Channel, why: End) {
        if let Some(connection) = self.connections.get_mut(&conn) {
            if connection.sessions.contains_key(&channel) {
                connection.end_session(&mut self.shared, channel, why);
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
        self.alight(conn, channel, self.now);
        if let Some(connection) = self.connections.get_mut(&conn).filter(|_| is_open) {
            connection.add_request(&mut self.shared, Request { channel, id, want });
            self.schedule(conn);
        }
        is_open
    }

    pub(crate) fn disconnect(&mut self, conn: ConnId, reason: &'static str) {
        self.close(conn);
        self.outputs.push_back(Output::Close(conn, reason));
    }

    /// Tells the driver of a connection's new frames, and queues it for the scheduler if it has work that its link has
    /// room for.
    pub(crate) fn schedule(&mut self, conn: ConnId) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        connection.read_gauge(&self.shared.config, self.now);
        if let bytes @ 1.. = std::mem::take(&mut connection.gauge.new_bytes) {
            self.shared.totals.sent_bytes += bytes as u64;
            self.outputs.push_back(Output::Ready(conn));
        }
        if let Some(class) = connection.class(self.now)
            && !std::mem::replace(&mut connection.queued[class as usize], true)
        {
            self.scheduler.push(class, conn);
        }
        self.awake.insert(conn);
    }

    pub(crate) fn flush_by(&mut self, time: Now) {
        let time = time.max(self.flushed_at + FLUSH);
        self.next_flush = Some(self.next_flush.map_or(time, |planned| planned.min(time)));
    }

    /// Whether it will flush soon by itself, and so see to any change that it has been shown by then.
    pub fn is_gathering(&self) -> bool {
        self.next_flush.is_some_and(|time| time <= self.flushed_at + FLUSH)
    }

    /// When [`Feed::tick`] is next needed.
    pub fn next_wake(&self) -> Option<Now> {
        let Shared { spaces, pages, runs, .. } = &self.shared;
        let needs_tidying = spaces.memory_bytes + pages.memory_bytes + runs.memory_bytes > 0;
        let relays = self.relays.next_wake();
        let tidying = (needs_tidying || relays.is_some()).then_some(self.tidied_at + TIDY);
        let pulse = (!self.connections.is_empty()).then(|| self.ports.pulse_at() + PULSE);
        [self.next_flush, relays, tidying, pulse].into_iter().flatten().min()
    }

    /// It is time for [`Feed::next_wake`], or one of its jobs has run.
    pub fn tick(&mut self, now: Now) {
        (self.now, self.is_stirred) = (now, true);
    }

    /// The time since memory and loads were last measured, if that is due again.
    pub(crate) fn time_to_tidy(&mut self) -> Option<Duration> {
        (self.now >= self.tidied_at + TIDY).then(|| {
            self.is_tidying_due = true;
            self.now - std::mem::replace(&mut self.tidied_at, self.now)
        })
    }

    fn tidy(&mut self) {
        let Shared { config, spaces, pages, runs, .. } = &mut self.shared;
        runs.tidy(config.run_cache_bytes, self.now);
        spaces.tidy(config.history_bytes, self.now);
        pages.tidy(config.page_cache_bytes, self.now);
    }

    /// Lets out what has gathered, for the sessions that are in no ring and then for the rings. Finds when that is next
    /// needed.
    fn flush(&mut self) {
        let (now, mut next) = (self.now, None::<Now>);
        for conn in std::mem::take(&mut self.awake) {
            let Some(connection) = self.connections.get_mut(&conn) else { continue };
            if connection.board(&mut self.shared, now) {
                self.outputs.push_back(Output::Ready(conn));
            }
            let mut is_awake = false;
            for session in connection.sessions.values_mut().filter(|it| it.is_started() && it.ring().is_none()) {
                if let Some(space) = self.shared.spaces.get(session.space) {
                    session.flush(space, &self.shared.config, now);
                }
                (next, is_awake) = (next.into_iter().chain([session.next_flush(now)]).min(), true);
            }
            if is_awake {
                self.schedule(conn);
            }
        }
        let for_rings = self.shared.rings.flush(&mut self.shared.spaces, now);
        next.into_iter().chain(for_rings).for_each(|next| self.flush_by(next.min(now + TIDY)));
        // The line moves as answers come, unless the devices that they were for have gone.
        self.call_next_in_line();
        if self.shared.answering.has_line() {
            self.flush_by(now);
        }
    }

    /// The next thing to do, short of a [visit](Feed::wants_visit). Each call takes at most one turn that makes frames.
    pub fn poll(&mut self, now: Now) -> Option<Output> {
        self.now = now;
        if std::mem::take(&mut self.is_flush_due) {
            self.flush();
        }
        if std::mem::take(&mut self.is_tidying_due) {
            self.tidy();
        }
        loop {
            let Shared { answering, paging, parts, extending, placing, runs, .. } = &mut self.shared;
            let unstarted = [
                &mut runs.jobs.unstarted,
                &mut placing.unstarted,
                &mut answering.unstarted,
                &mut paging.unstarted,
                &mut parts.unstarted,
                &mut extending.unstarted,
            ];
            let job = || unstarted.into_iter().find_map(VecDeque::pop_front).map(Output::Job);
            if let Some(output) = self.outputs.pop_front().or_else(job) {
                return Some(output);
            }
            if self.see_off_leaver() {
                continue;
            }
            let lowest = self.lowest_class();
            if lowest < Class::Bulk {
                // Nothing tells when the links have taken enough.
                self.flush_by(now);
            }
            let (class, conn) =
                self.scheduler.pop(|class| class <= lowest && self.visitors.len(class) < MOST_VISITORS)?;
            let bytes = self.serve(class, conn, None);
            self.scheduler.charge(class, bytes);
        }
    }

    /// The least urgent kind of work for which there is room on all links together.
    pub(crate) fn lowest_class(&self) -> Class {
        match self.ports.held_bytes() / self.shared.config.all_links_bytes.div_ceil(2).max(1) {
            0 => Class::Bulk,
            1 => Class::CatchUp,
            _ => Class::Live,
        }
    }

    /// Gives a connection its turn, or passes that on to a visit. Returns the bytes that it has come to.
    pub(crate) fn serve(&mut self, class: Class, conn: ConnId, node: Option<&mut dyn Source>) -> usize {
        let (now, Some(connection)) = (self.now, self.connections.get_mut(&conn)) else { return 0 };
        let (visit, mut bytes) = (&mut Visit(node.map(|node| Origin { node, relays: &mut self.relays })), 0);
        let mut stop = None;
        connection.read_gauge(&self.shared.config, self.now);
        // Deep turns leave room in the budget for bulk.
        let deep = self.ports.held_bytes() < self.shared.config.all_links_bytes / 8 * 3;
        for frame in 0..TURN_FRAMES {
            if !(if frame == 0 { connection.class(now) == Some(class) } else { connection.goes_on(class, deep, now) }) {
                break;
            }
            let frame = match connection.next_frame(conn, visit, &mut self.shared, class, now) {
                Ok(Some(frame)) => frame,
                Ok(None) => continue,
                Err(why) => {
                    stop = Some(why);
                    break;
                }
            };
            bytes += frame.len();
            connection.port.push_frame(frame, false);
            connection.read_gauge(&self.shared.config, self.now);
        }
        self.shared.totals.turns += 1;
        match stop {
            Some(Stop::Protocol(reason)) => self.disconnect(conn, reason),
            Some(Stop::NeedsNode) => {
                self.shared.totals.visiting_turns += 1;
                self.visitors.push(class, conn);
            }
            None => {
                connection.queued[class as usize] = false;
                self.after_turn(conn);
            }
        }
        bytes
    }

    fn after_turn(&mut self, conn: ConnId) {
        let session = self.connections.get(&conn).and_then(Connection::last_session);
        if let Some(time) =
            session.filter(|it| it.is_started() && it.ring().is_none()).map(|session| session.next_flush(self.now))
        {
            self.flush_by(time);
        }
        self.schedule(conn);
    }

    /// How many subscriptions each space has, those of relays included.
    pub fn subscriptions(&self) -> BTreeMap<SpaceId, usize> {
        let mut counts = self.device_counts();
        self.relays.supplied().for_each(|space| *counts.entry(space).or_default() += 1);
        counts
    }

    pub(crate) fn device_counts(&self) -> BTreeMap<SpaceId, usize> {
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
            in_rings: self.shared.rings.seats(),
            catching_up: sessions().filter(|session| session.behind).count(),
            relayed_spaces: self.relays.relayed_spaces(),
            widening: self.connections.values().filter(is_widening).count(),
            memory_bytes: spaces.memory_bytes
                + pages.memory_bytes
                + runs.memory_bytes
                + request_bytes
                + self.ports.held_bytes(),
            totals: *totals,
        }
    }
}
