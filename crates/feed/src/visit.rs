//! Visits: all that the feed does with the node at hand, which stands still meanwhile.
//!
//! Before a visit the feed hears every notice, so its histories end where the index does. Between visits it works on its own
//! memory alone, exactly as if it had done that just after the last notice that it has heard.

use std::time::Duration;

use bytes::Bytes;
use instep_model::{NodeIndex, limits::TYPES_PER_SPACE};
use instep_wire::{
    ConnId, End, Fetch, Now, PayloadMessage, Sample, ToDevice, ToNode,
    limits::{ASKED_MEMBERS, CHANNELS, OPEN_REQUESTS, PULL_TREES},
};

use crate::{
    Feed, Source, Standing,
    origin::Origin,
    request::{Request, Want, later},
    scheduler::Class,
    session::{Session, Subscription},
};

/// Something that waits for the next visit.
#[derive(Debug)]
pub(crate) enum Errand {
    Asked(ConnId, Box<ToNode>),
    FromNode(NodeIndex, Bytes),
    NodeLost(NodeIndex),
}

impl Feed {
    /// Whether [`Feed::visit`] has something to do.
    pub fn wants_visit(&self) -> bool {
        self.is_stirred
            || self.waiting.has_more
            || !self.errands.is_empty()
            || self.shared.rings.has_due()
            || self.shared.runs.jobs.has_line() && !self.shared.runs.jobs.is_full()
            || self.relays.wants_visit()
            || Class::ALL.into_iter().any(|class| class <= self.lowest_class() && self.visitors.len(class) > 0)
    }

    /// Does all that is short, and gives one connection its turn. Give it every notice first, and call [`Feed::poll_relay`] and
    /// [`Feed::poll`] after it.
    pub fn visit(&mut self, source: &mut impl Source, now: Now) {
        self.now = now;
        self.ports.pulse(now);
        self.tend_rings(source);
        let is_stirred = std::mem::take(&mut self.is_stirred) || self.waiting.has_more || !self.errands.is_empty();
        while let Some(errand) = self.errands.pop_front() {
            match errand {
                Errand::Asked(conn, message) => self.handle(source, conn, *message),
                Errand::FromNode(node, message) => self.hear_node(source, node, &message),
                Errand::NodeLost(node) => self.node_lost(node),
            }
        }
        if is_stirred {
            self.look_in(source);
        }
        self.collect_answers();
        self.supply_next(source);
        let lowest = self.lowest_class();
        if let Some((class, conn)) = self.visitors.pop(|class| class <= lowest) {
            let bytes = self.serve(class, conn, Some(source));
            self.visitors.charge(class, bytes);
        }
        self.tend_samples(source);
        self.tend_histories(source);
        self.tend_pages(source);
        self.tend_parts();
        self.tend_runs(source);
        self.shared.spaces.tell(source.recorder());
    }

    /// Looks at the barriers, the relays and the timers.
    pub(crate) fn look_in(&mut self, source: &mut impl Source) {
        let now = self.now;
        self.shared.spaces.begin_large(|space| source.last_changes(space), now);
        let origin = &mut Origin { node: source, relays: &mut self.relays };
        let is_decided = |space, barrier| origin.standing(space, Some(barrier)) != Standing::Waiting;
        for conn in self.waiting.take_decided(is_decided) {
            self.pass_barriers(source, conn);
        }
        let is_flush = self.next_flush.take_if(|time| *time <= now).is_some();
        if is_flush {
            self.shared.spaces.take_cuts(source, now);
            (self.flushed_at, self.is_flush_due) = (now, true);
        }
        if let Some(elapsed) = self.time_to_tidy() {
            self.measure_loads(source.me(), elapsed);
        }
        self.tend_relays(source, is_flush);
    }

    fn pass_barriers(&mut self, source: &mut impl Source, conn: ConnId) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let (device, origin) = (connection.device, &mut Origin { node: source, relays: &mut self.relays });
        let waiting = connection.sessions.iter_mut().filter(|(_, session)| session.awaits_barrier());
        let passed = waiting.map(|(channel, session)| {
            (*channel, session.pass_barriers(origin, &mut self.shared, (conn, device), self.now))
        });
        for (channel, outcome) in passed.collect::<Vec<_>>() {
            match outcome {
                Ok(messages) => {
                    // A device on a relay offers its writes to the owners, so it must know them.
                    let session = connection.sessions.get(&channel).filter(|_| !messages.is_empty());
                    if session.is_some_and(|session| self.relays.get(session.space).is_some()) {
                        connection.push(&ToDevice::Map(self.shared.map.clone()));
                    }
                    messages.iter().for_each(|message| connection.push(message));
                }
                Err(why) => connection.end_session(&mut self.shared, channel, why),
            }
        }
        self.schedule(conn);
    }

    pub(crate) fn handle(&mut self, source: &mut impl Source, conn: ConnId, message: ToNode) {
        if let Some(channel) = self.connections.get(&conn).and_then(|connection| connection.channel_of(&message)) {
            self.alight(conn, channel, self.now);
        }
        match self.accept(source, conn, message) {
            Ok(()) => self.schedule(conn),
            Err(reason) => self.disconnect(conn, reason),
        }
    }

    fn accept(&mut self, source: &mut impl Source, conn: ConnId, message: ToNode) -> Result<(), &'static str> {
        let Some(device) = self.connections.get(&conn).map(|connection| connection.device) else { return Ok(()) };
        let better = match &message {
            ToNode::Subscribe { space, cursors, .. } => self.better_relay(source, (*space, device), cursors),
            _ => None,
        };
        let Some(connection) = self.connections.get_mut(&conn) else { return Ok(()) };
        if matches!(message, ToNode::Subscribe { .. } | ToNode::Sync { .. }) {
            connection.tell_map(&self.shared.map);
        }
        let mut origin = Origin { node: source, relays: &mut self.relays };
        let mut is_closed = |space| origin.node.is_closed_to(space, &device);
        let request = match message {
            ToNode::Subscribe { channel, space, .. } if is_closed(space) => {
                connection.push(&ToDevice::Ended { channel, why: End::Unavailable });
                return Ok(());
            }
            ToNode::Payload(PayloadMessage::Want { request, key, .. }) if is_closed(key.space) => {
                connection.push(&ToDevice::Payload(PayloadMessage::Missing { request }));
                return Ok(());
            }
            ToNode::Subscribe { channel, space, selection, beat_ms, cursors, opening } => {
                if connection.sessions.len() >= CHANNELS || connection.sessions.contains_key(&channel) {
                    return Err("too many subscriptions, or one channel used twice");
                }
                if cursors.len() > 2 * TYPES_PER_SPACE {
                    return Err("too many cursors");
                }
                if let Some(relay) = better {
                    connection.end_session(&mut self.shared, channel, End::Redirect(vec![relay]));
                    return Ok(());
                }
                origin.relays.carry(space, &selection);
                let (beat, barrier) = (Duration::from_millis(beat_ms.into()), origin.barrier(space));
                let subscription = Subscription { conn, device, channel, space, selection, beat, cursors, opening };
                let session = Session::new(subscription, barrier, &self.shared.config);
                connection.sessions.insert(channel, session);
                self.waiting.add(space, barrier, conn);
                return Ok(());
            }
            ToNode::Samples { samples, .. } if samples.len() > Sample::TYPES => return Err("too many samples"),
            ToNode::Samples { channel, mut samples } => {
                if let Some(session) = connection.sessions.get_mut(&channel)
                    && session.takes_samples()
                {
                    let is_member = session.admit(&mut origin, connection.device).is_ok();
                    samples
                        .retain(|it| is_member && origin.is_worth_sampling(session.space, &it.ty, &self.shared.config));
                    self.shared.placing.wait((session.space, conn, channel), samples);
                }
                return Ok(());
            }
            ToNode::Select { channel, selection } => {
                if let Some(session) = connection.sessions.get_mut(&channel) {
                    origin.relays.carry(session.space, &selection);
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
            ToNode::Members { devices, .. } if devices.len() > ASKED_MEMBERS => return Err("too many devices at once"),
            ToNode::Members { channel, devices } => {
                let session = connection.sessions.get(&channel).filter(|session| session.is_started());
                let Some(space) = session.map(|session| session.space) else { return Ok(()) };
                match origin.members(space, connection.device, &devices) {
                    Ok(answer) => connection.push(&answer),
                    Err(why) => connection.end_session(&mut self.shared, channel, why),
                }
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
                let Some(channel) = connection.channel_for(key.space) else {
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
}
