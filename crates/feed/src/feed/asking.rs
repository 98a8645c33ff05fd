//! Taking devices' messages. Each is checked against its limits, and then goes to its own handler.

use std::time::Duration;

use instep_model::{ChangeId, DeviceId, Selection, TreeId, TypeName};
use instep_wire::{
    Channel, ConnId, End, Fetch, LookUp, Opening, PayloadKey, PayloadMessage, PayloadPart, RequestId, Sample, ToDevice,
    ToNode,
    limits::{ASKED_MEMBERS, DEFAULT_BEAT, LOCATED_CHANGES, OPEN_REQUESTS, PULL_TREES},
};

use super::{state::Feed, waiting::Waiter};
use crate::{
    connection::Topic,
    origin::origin_of,
    requests::{Request, Want},
    seam::Source,
    session::{Distance, Session, Subscription},
};

/// One request of each kind always gets in if it is no longer than this.
const SMALL_REQUEST_BYTES: usize = 64 << 10;

/// Why a connection is closed.
pub(super) type Violation = &'static str;

fn check_limits(message: &ToNode) -> Result<(), Violation> {
    let located = |trees: &[(TreeId, Vec<ChangeId>)]| trees.iter().map(|(_, ids)| ids.len().max(1)).sum::<usize>();
    match message {
        ToNode::Samples { samples, .. } if samples.len() > Sample::TYPES => Err("too many samples"),
        ToNode::Members { devices, .. } if devices.len() > ASKED_MEMBERS => Err("too many devices at once"),
        ToNode::Locate { trees, .. } if located(trees) > LOCATED_CHANGES => Err("too many changes to locate at once"),
        ToNode::LookUp { what, .. } if !what.is_within_limits() => Err("too many heads in a look-up"),
        ToNode::Fetch { what: Fetch::Pull { trees, .. }, .. } if trees.len() > PULL_TREES => {
            Err("too many trees in a pull")
        }
        _ => Ok(()),
    }
}

impl Feed {
    pub(crate) fn handle(&mut self, source: &mut impl Source, conn: ConnId, message: ToNode) {
        if let Some(channel) = self.connections.get(&conn).and_then(|connection| connection.channel_of(&message)) {
            self.alight(conn, channel, self.now);
        }
        match self.dispatch(source, conn, message) {
            Ok(()) => self.schedule(conn),
            Err(reason) => self.disconnect(conn, reason),
        }
    }

    fn dispatch(&mut self, source: &mut impl Source, conn: ConnId, message: ToNode) -> Result<(), Violation> {
        let Some(device) = self.connections.get(&conn).map(|connection| connection.device) else { return Ok(()) };
        check_limits(&message)?;
        match message {
            ToNode::Subscribe { channel, space, selection, beat_ms, cursors, opening } => {
                let beat = Duration::from_millis(beat_ms.into());
                self.subscribe(
                    source,
                    Subscription { conn, device, channel, space, selection, beat, cursors, opening, has_stream: true },
                )?;
            }
            ToNode::Attend { channel, space, selection, map_version, report } => {
                let opening = Box::new(Opening { map_version, report, ..Opening::default() });
                let (beat, cursors) = (DEFAULT_BEAT, Vec::new());
                self.subscribe(
                    source,
                    Subscription { conn, device, channel, space, selection, beat, cursors, opening, has_stream: false },
                )?;
            }
            ToNode::Challenge { channel, request, challenge } => {
                self.take_challenge(source, conn, channel, request, challenge);
            }
            ToNode::Cursors { channel, cursors } => self.take_cursors(conn, channel, cursors),
            ToNode::Samples { channel, samples } => self.take_samples(source, conn, channel, samples),
            ToNode::Unsubscribe { channel, has_left } => self.unsubscribe(conn, channel, has_left),
            ToNode::Select { channel, selection } => self.select(source, conn, channel, selection),
            ToNode::Sync { channel, token } => self.sync(source, conn, channel, token),
            ToNode::Pause { channel, is_paused } => self.pause(conn, channel, is_paused),
            ToNode::Mail { channel, mail } => self.hear_mail(conn, channel, mail),
            ToNode::Matched { channel } => self.note_match(conn, channel),
            ToNode::Report { channel, report } => {
                if let Some(session) = self.session(conn, channel) {
                    session.take_report(report);
                }
            }
            ToNode::Members { channel, devices } => self.tell_members(source, conn, channel, &devices),
            ToNode::Locate { channel, ty, trees } => self.tell_places(source, conn, channel, &ty, &trees),
            ToNode::LookUp { channel, request, what } => self.look_up(source, conn, channel, request, what),
            ToNode::Turn { sent_bytes, wants_more } => self.take_turn_request(conn, sent_bytes, wants_more),
            ToNode::Sound { space, bytes } => self.ask_for_sounding(source, conn, space, bytes),
            ToNode::Fetch { channel, what: Fetch::Compare(_), .. }
                if self.session(conn, channel).is_some_and(|session| !session.has_stream()) =>
            {
                return Err("a comparison without a stream");
            }
            ToNode::Fetch { channel, request, ty, what } => {
                if self.session(conn, channel).is_some_and(|session| !source.has_content(session.space(), &ty)) {
                    self.turn_away(conn, channel, End::Unavailable);
                } else {
                    self.queue_request(conn, Request::new(channel, request, Want::Fetch(ty, what)));
                }
            }
            ToNode::Payload(PayloadMessage::Want { request, key, part }) => {
                self.ask_for_payload(source, conn, request, key, part);
            }
            _ => {}
        }
        Ok(())
    }

    fn select(&mut self, source: &mut impl Source, conn: ConnId, channel: Channel, selection: Selection) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let Some(session) = connection.sessions.get_mut(&channel) else { return };
        if session.is_doubted()
            || origin_of(session.space(), source, &mut self.relays).carry(connection.device, &selection).is_some()
        {
            return self.turn_away(conn, channel, End::Unavailable);
        }
        session.select(self.spaces.get(session.space()), selection);
    }

    fn sync(&mut self, source: &mut impl Source, conn: ConnId, channel: Channel, token: u64) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        connection.tell_map(&self.map);
        let Some(session) = connection.sessions.get_mut(&channel) else { return };
        let barrier = origin_of(session.space(), source, &mut self.relays).barrier();
        session.sync(token, barrier);
        self.waiting.add(session.space(), barrier, Waiter::Session(conn, channel));
    }

    fn pause(&mut self, conn: ConnId, channel: Channel, is_paused: bool) {
        let now = self.now;
        if let Some(session) = self.session(conn, channel) {
            session.pause(is_paused, now);
        }
        self.flush_by(now);
    }

    fn note_match(&mut self, conn: ConnId, channel: Channel) {
        let now = self.now;
        let Some(session) = self.session(conn, channel) else { return };
        if session.distance == Distance::FarUnmatched {
            session.distance = Distance::Far;
        }
        if let Some(attending) = session.following_mut().filter(|it| it.is_attending()) {
            attending.note_in_step(Some(now));
        }
    }

    fn tell_members(&mut self, source: &mut impl Source, conn: ConnId, channel: Channel, devices: &[DeviceId]) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let Some(space) = connection.sessions.following(channel).map(|following| following.space) else { return };
        let answer = origin_of(space, source, &mut self.relays).members(connection.device, devices);
        match answer {
            Ok(answer) => connection.push(&answer),
            Err(why) => self.turn_away(conn, channel, why),
        }
    }

    fn tell_places(
        &mut self,
        source: &mut impl Source,
        conn: ConnId,
        channel: Channel,
        ty: &TypeName,
        trees: &[(TreeId, Vec<ChangeId>)],
    ) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let places = match connection.sessions.following(channel) {
            Some(following) => {
                origin_of(following.space, source, &mut self.relays).places(connection.device, ty, trees)
            }
            None => Err(connection.ends.get(&channel).cloned().unwrap_or(End::Unavailable)),
        };
        connection.push(&ToDevice::Located { channel, places });
    }

    fn look_up(&mut self, source: &mut impl Source, conn: ConnId, channel: Channel, request: RequestId, what: LookUp) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        if let Some(space) = connection.sessions.get(&channel).map(Session::space) {
            connection.awaited.note_look_up(&what);
            self.ask(source, conn, space, Topic::LookUp { channel, request, what });
        }
    }

    fn ask_for_payload(
        &mut self,
        source: &mut impl Source,
        conn: ConnId,
        request: RequestId,
        key: PayloadKey,
        part: PayloadPart,
    ) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        connection.awaited.note_payload(request, &key);
        let is_closed = source.is_closed_to(key.space, &connection.device);
        match connection.channel_for(key.space).filter(|_| !is_closed) {
            Some(channel) => self.queue_request(conn, Request::new(channel, request, Want::Payload(key, part))),
            None => connection.push(&ToDevice::Payload(PayloadMessage::Missing { request })),
        }
    }

    /// Has a request wait for its turn, or tells the device to come back with it.
    fn queue_request(&mut self, conn: ConnId, request: Request) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let Some(is_doubted) = connection.sessions.get(&request.channel).map(Session::is_doubted) else { return };
        // So every device makes progress, and heads never wait for content.
        let is_first_of_its_kind = !connection.has_request_like(&request) && request.bytes() <= SMALL_REQUEST_BYTES;
        let fits = self.desk.memory_bytes() + request.bytes() <= self.config.request_bytes || is_first_of_its_kind;
        if fits
            && connection.open_requests() < OPEN_REQUESTS
            && !is_doubted
            && connection.is_admitted(&mut self.desk, &request)
        {
            return connection.add_request(&mut self.desk, request);
        }
        let later = self.desk.later(request.id);
        connection.push(&match request.want {
            Want::Payload(..) => ToDevice::Payload(PayloadMessage::Missing { request: request.id }),
            _ => later,
        });
    }
}
