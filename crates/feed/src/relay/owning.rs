//! An owner's part: inviting relays, starting their streams, and handing them devices.

use std::time::Duration;

use instep_model::{DeviceId, NodeIndex, SpaceId, TypeName};
use instep_wire::{Channel, ConnId, Cursor, End, Now, ToDevice, ToNode};

use super::{
    Note,
    balance::{self, Move},
    conn_of,
    load::Load,
};
use crate::{Feed, Source, connection::Connection, history::Detail, session::Session};

/// A device that has asked for a comparison this recently is in the middle of one, which a relay would break off.
const COMPARING: Duration = Duration::from_secs(5);

/// One device's session, and where to find it.
pub(super) struct DeviceSession<'a> {
    pub conn: ConnId,
    pub channel: Channel,
    pub session: &'a Session,
    device: DeviceId,
    connection: &'a Connection,
}

impl DeviceSession<'_> {
    /// Whether a move would interrupt nothing but the feed.
    pub fn is_at_rest(&self, now: Now) -> bool {
        self.connection.open_requests() == 0 && !self.is_comparing(now)
    }

    fn is_comparing(&self, now: Now) -> bool {
        self.connection.compared_at.is_some_and(|at| now < at + COMPARING)
    }
}

impl Feed {
    /// The devices' sessions with `space`, those of the oldest connections first.
    pub(super) fn device_sessions(&self, space: SpaceId) -> impl Iterator<Item = DeviceSession<'_>> {
        self.connections.iter().flat_map(move |(&conn, connection)| {
            let sessions = connection.sessions.iter().filter(move |(_, session)| session.space == space);
            sessions.filter_map(move |(&channel, session)| {
                Some(DeviceSession { conn, channel, session, device: connection.device?, connection })
            })
        })
    }

    /// The channel on which `node` relays `space`.
    pub(super) fn relay_channel(&self, node: NodeIndex, space: SpaceId) -> Option<Channel> {
        let sessions = &self.connections.get(&conn_of(node))?.sessions;
        sessions.iter().find(|(_, session)| session.space == space).map(|(channel, _)| *channel)
    }

    pub(super) fn relay_reported(&mut self, node: NodeIndex, channel: Channel, space: SpaceId, load: Load) {
        let session = self.connections.get(&conn_of(node)).and_then(|relay| relay.sessions.get(&channel));
        if let Some(session) = session.filter(|session| session.is_started()) {
            self.balances.entry(space).or_default().reported(node, load, || session.beginnings(), self.now);
        }
    }

    /// Whether a relay's message is to be handled as a device's would be. A subscription may be a repeat, or ask to go on
    /// with a stream that cannot.
    pub(super) fn admits(&mut self, source: &impl Source, node: NodeIndex, message: &ToNode) -> bool {
        let &ToNode::Subscribe { channel, space, ref cursors, .. } = message else { return true };
        match self.relay_channel(node, space) {
            Some(open) if open == channel => return false,
            Some(open) => self.end_session(conn_of(node), open, End::Unavailable),
            None => {}
        }
        let (is_whole, now) = (self.has_all_after(source, space, cursors), self.now);
        let balance = self.balances.entry(space).or_default();
        if cursors.is_empty() {
            balance.begin(node, now);
        } else if !is_whole || !balance.resume(node, now) {
            self.send(conn_of(node), &ToDevice::Ended { channel, why: End::Unavailable });
            return false;
        }
        true
    }

    /// Whether all that follows `cursors` is in memory.
    fn has_all_after(&mut self, source: &impl Source, space: SpaceId, cursors: &[(TypeName, Cursor)]) -> bool {
        let Some(space) = self.shared.spaces.get(space) else { return false };
        cursors.iter().all(|(ty, cursor)| {
            let found = space.place(ty).zip(source.locate(&cursor.heads));
            found.is_some_and(|(place, offset)| space.types[place].reaches(offset, Detail::Copy))
        })
    }

    /// Invites relays or lets them go, given the `load` that an owned space puts on this node.
    pub(super) fn spread(&mut self, source: &impl Source, space: SpaceId, load: Load) {
        let config = &self.shared.config;
        if load.relays_needed(config) == 0 && !self.balances.contains_key(&space) {
            return;
        }
        let candidates = balance::candidates(&self.shared.map.ranking(&space), source.me());
        let balance = self.balances.entry(space).or_default();
        let moves = balance.plan(load, config, &candidates, self.now);
        // On a full link a relay's stream gets no more than each of thousands of devices, and so could never take them.
        if load.bytes_per_s > config.serve_bytes_per_s && balance.helpers().next().is_some() {
            self.brake.bytes_per_s =
                Some(config.serve_bytes_per_s.saturating_mul(2).max(config.least_link_bytes_per_s));
        }
        let figures = Load { devices: balance.share(load.devices), bytes_per_s: self.live_bytes_per_s };
        let helpers: Vec<_> = balance.helpers().collect();
        if moves.iter().any(|step| matches!(step, Move::Invite(_))) {
            self.note_laggards(space);
        }
        self.mirrors.outbox.extend(helpers.into_iter().map(|node| (node, Note::Load(space, figures))));
        for step in moves {
            match step {
                Move::Invite(node) => self.mirrors.outbox.push_back((node, Note::Invite(space))),
                Move::Release(node) => {
                    if let Some(channel) = self.relay_channel(node, space) {
                        self.end_session(conn_of(node), channel, End::Unavailable);
                    }
                }
            }
        }
    }

    /// Notes how far back a new relay's copy must start if it is to take seven devices in eight.
    fn note_laggards(&mut self, space: SpaceId) {
        let types = self.shared.spaces.get(space).map_or(0, |histories| histories.types.len());
        let laggard = |place| {
            let mut cursors: Vec<_> = self.device_sessions(space).filter_map(|it| it.session.cursor(place)).collect();
            cursors.sort_unstable();
            cursors.get(cursors.len() / 8).copied().unwrap_or(u64::MAX)
        };
        let laggards = (0..types).map(laggard).collect();
        if let Some(histories) = self.shared.spaces.get(space) {
            histories.laggards = laggards;
        }
    }

    /// Calls back the relays whose links were lost, and hands on the devices beyond this node's share. That is done
    /// several times a second, so a crowd is passed on as it arrives.
    pub(super) fn tend_balance(&mut self, space: SpaceId) {
        let now = self.now;
        let Some(mut balance) = self.balances.remove(&space) else { return };
        let mut handed = Vec::new();
        if balance.is_due(now) {
            self.mirrors.outbox.extend(balance.interrupted().map(|node| (node, Note::Invite(space))));
            let devices = self.device_sessions(space).count() as u64;
            let share = balance.share(devices);
            let spare = devices.saturating_sub(balance.kept(share)) as usize;
            // Under the brake a device's requests may never all be answered. It repeats them at the relay.
            let may_move = |it: &DeviceSession<'_>| it.is_at_rest(now) || self.shared.braking && !it.is_comparing(now);
            let movable = self.device_sessions(space).filter(may_move).filter_map(|it| {
                let node = balance.hand(it.device, share, |beginnings| it.session.is_past(beginnings), now)?;
                Some((it.conn, it.channel, node))
            });
            handed.extend(movable.take(spare));
        }
        self.balances.insert(space, balance);
        for (conn, channel, node) in handed {
            self.end_session(conn, channel, End::Redirect(vec![node]));
        }
    }
}
