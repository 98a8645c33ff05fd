//! The messages that begin and end a session.

use instep_model::{OWNERS, TypeName, limits::TYPES_PER_SPACE};
use instep_wire::{Channel, ConnId, Cursor, End, Sample, ToDevice, limits::CHANNELS};

use super::{asking::Violation, pooling::Welcome, state::Feed, waiting::Waiter};
use crate::{
    origin::origin_of,
    relay::Guest,
    seam::Source,
    session::{Distance, Session, Subscription},
};

/// Owners admit types side by side, so a space can have several times its limit. A type whose cursor is left out is compared.
fn keep_within_limit(cursors: &mut Vec<(TypeName, Cursor)>) {
    cursors.truncate(2 * OWNERS * TYPES_PER_SPACE);
    cursors.shrink_to_fit();
}

impl Feed {
    pub(super) fn subscribe(
        &mut self,
        source: &mut impl Source,
        mut subscription: Subscription,
    ) -> Result<(), Violation> {
        if let Some(signing) = &mut subscription.opening.signing {
            signing.after.take_if(|seal| seal.check(subscription.space, &self.map).is_err());
        }
        let Subscription { conn, device, channel, space, ref cursors, ref opening, .. } = subscription;
        let is_far = opening.is_far && self.keep_far_device(conn, channel);
        let is_beside_a_box = self.joins_beside_a_box(source, &subscription);
        let welcome = if subscription.needs_owner() || is_beside_a_box {
            Welcome::Serve
        } else if opening.is_at_home && !is_far && self.has_outgrown_home(space) {
            Welcome::Spread
        } else {
            let guest = Guest { device, failed_relays: &opening.failed_relays, is_far };
            self.welcome(source, (space, guest), (conn, channel), cursors, opening.is_replica)
        };
        let Some(connection) = self.connections.get_mut(&conn) else { return Ok(()) };
        connection.note_map(opening.map_version);
        connection.tell_map(&self.map);
        if source.is_closed_to(space, &device) {
            connection.push(&ToDevice::Ended { channel, why: End::Closed });
            return Ok(());
        }
        if connection.sessions.len() >= CHANNELS || connection.sessions.contains_key(&channel) {
            return Err("too many subscriptions, or one channel used twice");
        }
        if !opening.groups.is_within_limit() {
            return Err("too many groups of types");
        }
        match welcome {
            _ if subscription.needs_owner() && self.relays.get(space).is_some() => {
                self.turn_away(conn, channel, End::Redirect(self.map.owners(&space).into()));
            }
            Welcome::Redirect(relay) => self.turn_away(conn, channel, End::Redirect(vec![relay])),
            Welcome::Spread => self.turn_away(conn, channel, End::Spread),
            Welcome::Serve | Welcome::Hold => {
                let distance = if is_far { Distance::FarUnmatched } else { Distance::Near };
                self.add_session(source, subscription, welcome, distance);
                if let Some(session) = self.session(conn, channel).filter(|_| is_beside_a_box) {
                    session.is_beside_a_box = true;
                }
            }
        }
        Ok(())
    }

    fn add_session(
        &mut self,
        source: &mut impl Source,
        mut subscription: Subscription,
        welcome: Welcome,
        distance: Distance,
    ) {
        let Subscription { conn, device, channel, space, .. } = subscription;
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        keep_within_limit(&mut subscription.cursors);
        let mut origin = origin_of(space, source, &mut self.relays);
        let is_known = connection.port.known_keys().has(&device) || origin.is_member(&device) == Ok(true);
        let doubt = if is_known { None } else { self.doubts.admit(&mut subscription) };
        if !is_known && doubt.is_none() {
            return connection.push(&ToDevice::Ended { channel, why: End::Unavailable });
        }
        let barrier = origin.carry(device, &subscription.selection).unwrap_or_else(|| origin.barrier());
        let mut session = Session::new(subscription, barrier, doubt, distance);
        if let Some(starting) = session.starting_mut().filter(|_| welcome == Welcome::Hold) {
            starting.hold();
        }
        if session.has_stream() {
            self.streams.add(space, conn, channel);
        }
        connection.sessions.insert(channel, session);
        self.waiting.add(space, barrier, Waiter::Session(conn, channel));
    }

    pub(super) fn take_cursors(&mut self, conn: ConnId, channel: Channel, mut cursors: Vec<(TypeName, Cursor)>) {
        keep_within_limit(&mut cursors);
        if self.session(conn, channel).and_then(Session::starting_mut).is_some_and(|it| it.take_cursors(cursors)) {
            self.wake(conn, channel);
        }
    }

    pub(super) fn take_samples(
        &mut self,
        source: &mut impl Source,
        conn: ConnId,
        channel: Channel,
        mut samples: Vec<Sample>,
    ) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let Some(session) = connection.sessions.get_mut(&channel) else { return };
        if session.starting_mut().is_some_and(|starting| starting.takes_samples()) {
            let mut origin = origin_of(session.space(), source, &mut self.relays);
            let is_member = origin.is_member(&connection.device) == Ok(true);
            samples.retain(|sample| is_member && origin.has_trees(&sample.ty, self.config.sampled_trees));
            self.placing.wait((session.space(), conn, channel), samples);
        }
    }

    pub(super) fn unsubscribe(&mut self, conn: ConnId, channel: Channel, has_left: bool) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        connection.ends.remove(&channel);
        self.remove_session(conn, channel, has_left);
    }
}
