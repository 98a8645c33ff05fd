//! Taking devices' messages, within their limits.

use std::time::Duration;

use instep_model::{OWNERS, TypeName, limits::TYPES_PER_SPACE};
use instep_wire::{
    Channel, ConnId, Cursor, End, Fetch, PayloadMessage, Sample, ToDevice, ToNode,
    limits::{ASKED_MEMBERS, CHANNELS, LOCATED_CHANGES, OPEN_REQUESTS, PULL_TREES},
};

use super::{pooling::Welcome, state::Feed, waiting::Waiter};
use crate::{
    connection::{Connection, Topic},
    origin::Origin,
    relay::Guest,
    requests::{Request, Want},
    seam::Source,
    session::{Distance, Session, Subscription},
};

/// Owners admit types side by side, so a space can have several times its limit. A type whose cursor is left out is compared.
fn within_limit(mut cursors: Vec<(TypeName, Cursor)>) -> Vec<(TypeName, Cursor)> {
    cursors.truncate(2 * OWNERS * TYPES_PER_SPACE);
    cursors.shrink_to_fit();
    cursors
}

fn is_doubted(connection: &Connection, channel: Channel) -> bool {
    connection.sessions.get(&channel).is_some_and(|session| session.doubt.is_some())
}

impl Feed {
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
        let mut is_far = false;
        let welcome = match &message {
            ToNode::Subscribe { space, channel, cursors, opening, .. } => {
                is_far = opening.is_far && self.keep_far_device(conn, *channel);
                let guest = Guest { device, failed_relays: &opening.failed_relays, is_far };
                if opening.is_at_home && !is_far && self.has_outgrown_home(*space) {
                    Welcome::Spread
                } else {
                    self.welcome(source, (*space, guest), (conn, *channel), cursors, opening.is_replica)
                }
            }
            _ => Welcome::Serve,
        };
        let Some(connection) = self.connections.get_mut(&conn) else { return Ok(()) };
        if let ToNode::Subscribe { opening, .. } = &message {
            connection.note_map(opening.map_version);
        }
        if matches!(message, ToNode::Subscribe { .. } | ToNode::Sync { .. }) {
            connection.tell_map(&self.map);
        }
        let mut origin = Origin { node: source, relays: &mut self.relays };
        let mut is_closed = |space| origin.node.is_closed_to(space, &device);
        let request = match message {
            ToNode::Subscribe { channel, space, .. } if is_closed(space) => {
                connection.push(&ToDevice::Ended { channel, why: End::Closed });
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
                if !opening.groups.is_within_limit() {
                    return Err("too many groups of types");
                }
                let cursors = within_limit(cursors);
                let end = match welcome {
                    Welcome::Redirect(relay) => Some(End::Redirect(vec![relay])),
                    Welcome::Spread => Some(End::Spread),
                    Welcome::Serve | Welcome::Hold => None,
                };
                if let Some(end) = end {
                    self.turn_away(conn, channel, end);
                    return Ok(());
                }
                let beat = Duration::from_millis(beat_ms.into());
                let mut subscription = Subscription { conn, device, channel, space, selection, beat, cursors, opening };
                let is_known =
                    connection.port.known_keys().has(&device) || origin.is_member(space, &device) == Ok(true);
                let doubt = (!is_known).then(|| self.doubts.admit(&mut subscription));
                if let Some(None) = doubt {
                    connection.push(&ToDevice::Ended { channel, why: End::Unavailable });
                    return Ok(());
                }
                origin.relays.carry(space, &subscription.selection);
                let barrier = origin.barrier(space);
                let mut session = Session::new(subscription, barrier, &self.config);
                session.doubt = doubt.flatten();
                session.distance = if is_far { Distance::FarUnmatched } else { Distance::Near };
                if welcome == Welcome::Hold {
                    session.hold();
                }
                connection.sessions.insert(channel, session);
                self.waiting.add(space, barrier, Waiter::Session(conn, channel));
                return Ok(());
            }
            ToNode::Cursors { channel, cursors } => {
                if connection.sessions.get_mut(&channel).is_some_and(|it| it.take_cursors(within_limit(cursors))) {
                    self.wake(conn, channel);
                }
                return Ok(());
            }
            ToNode::Samples { samples, .. } if samples.len() > Sample::TYPES => return Err("too many samples"),
            ToNode::Samples { channel, mut samples } => {
                if let Some(session) = connection.sessions.get_mut(&channel)
                    && session.takes_samples()
                {
                    let is_member = session.admit(&mut origin).is_ok();
                    samples.retain(|it| is_member && origin.is_worth_sampling(session.space, &it.ty, &self.config));
                    self.placing.wait((session.space, conn, channel), samples);
                }
                return Ok(());
            }
            ToNode::Select { channel, .. } if is_doubted(connection, channel) => {
                self.turn_away(conn, channel, End::Unavailable);
                return Ok(());
            }
            ToNode::Select { channel, selection } => {
                if let Some(session) = connection.sessions.get_mut(&channel) {
                    origin.relays.carry(session.space, &selection);
                    session.select(self.spaces.get(session.space), selection);
                }
                return Ok(());
            }
            ToNode::Sync { channel, token } => {
                if let Some(session) = connection.sessions.get_mut(&channel) {
                    let barrier = origin.barrier(session.space);
                    session.sync(token, barrier);
                    self.waiting.add(session.space, barrier, Waiter::Session(conn, channel));
                }
                return Ok(());
            }
            ToNode::Members { devices, .. } if devices.len() > ASKED_MEMBERS => return Err("too many devices at once"),
            ToNode::Members { channel, devices } => {
                let session = connection.sessions.get(&channel).filter(|session| session.is_started());
                let Some(space) = session.map(|session| session.space) else { return Ok(()) };
                match origin.members(space, connection.device, &devices) {
                    Ok(answer) => connection.push(&answer),
                    Err(why) => self.turn_away(conn, channel, why),
                }
                return Ok(());
            }
            ToNode::Locate { trees, .. }
                if trees.iter().map(|(_, ids)| ids.len().max(1)).sum::<usize>() > LOCATED_CHANGES =>
            {
                return Err("too many changes to locate at once");
            }
            ToNode::Locate { channel, ty, trees } => {
                let session = connection.sessions.get(&channel).filter(|session| session.is_started());
                let end = || connection.ends.get(&channel).cloned().unwrap_or(End::Unavailable);
                let places = session.ok_or_else(end).and_then(|it| origin.places((it.space, &ty), device, &trees));
                connection.push(&ToDevice::Located { channel, places });
                return Ok(());
            }
            ToNode::LookUp { what, .. } if !what.is_within_limits() => {
                return Err("too many heads in a look-up");
            }
            ToNode::LookUp { channel, request, what } => {
                if let Some(space) = connection.sessions.get(&channel).map(|session| session.space) {
                    self.ask(source, conn, space, Topic::LookUp { channel, request, what });
                }
                return Ok(());
            }
            ToNode::Sound { space, bytes } => {
                self.ask_for_sounding(source, conn, space, bytes);
                return Ok(());
            }
            ToNode::Matched { channel } => {
                if let Some(session) = connection.sessions.get_mut(&channel)
                    && session.distance == Distance::FarUnmatched
                {
                    session.distance = Distance::Far;
                }
                return Ok(());
            }
            ToNode::Report { channel, report } => {
                if let Some(session) = connection.sessions.get_mut(&channel) {
                    session.take_report(report);
                }
                return Ok(());
            }
            ToNode::Pause { channel, is_paused } => {
                if let Some(it) = connection.sessions.get_mut(&channel) {
                    it.pause(is_paused, self.now);
                }
                self.flush_by(self.now);
                return Ok(());
            }
            ToNode::Unsubscribe { channel, has_left } => {
                connection.ends.remove(&channel);
                let sighting = connection.last_sighting(channel, self.now);
                self.sightings.add(sighting.map(|sighting| crate::Sighting { has_left, ..sighting }));
                connection.remove_session(&mut self.rings, &mut self.desk, channel);
                return Ok(());
            }
            ToNode::Fetch { what: Fetch::Pull { trees, .. }, .. } if trees.len() > PULL_TREES => {
                return Err("too many trees in a pull");
            }
            ToNode::Fetch { channel, request, ty, what } if connection.sessions.contains_key(&channel) => {
                Request::new(channel, request, Want::Fetch(ty, what))
            }
            ToNode::Payload(PayloadMessage::Want { request, key, part }) => {
                let Some(channel) = connection.channel_for(key.space) else {
                    connection.push(&ToDevice::Payload(PayloadMessage::Missing { request }));
                    return Ok(());
                };
                Request::new(channel, request, Want::Payload(key, part))
            }
            _ => return Ok(()),
        };
        // One small request of each kind always gets in, so every device makes progress and heads never wait for content.
        let fits = self.desk.memory_bytes() + request.bytes() <= self.config.request_bytes
            || (!connection.has_request_like(&request) && request.bytes() <= 64 << 10);
        if fits
            && connection.open_requests() < OPEN_REQUESTS
            && !is_doubted(connection, request.channel)
            && connection.is_admitted(&mut self.desk, &request)
        {
            connection.add_request(&mut self.desk, request);
            return Ok(());
        }
        let later = self.desk.later(request.id);
        connection.push(&match request.want {
            Want::Payload(..) => ToDevice::Payload(PayloadMessage::Missing { request: request.id }),
            _ => later,
        });
        Ok(())
    }
}
