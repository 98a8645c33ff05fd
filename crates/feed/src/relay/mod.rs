//! Serving a space from more nodes than own it.
//!
//! An owner that sends too much for one space invites other nodes to relay it, and hands them some of its
//! devices. A relay subscribes to that owner much as a device does, through the nodes' own link, keeps a copy of the
//! owner's recent history in memory, and makes frames from it with the owner's cursors. It stores nothing and never
//! votes. Barriers, pulls and payloads go on to the owner, pages are cached, and comparisons are sent to the owner.

mod balance;
mod mirror;

use std::collections::BTreeMap;

pub(crate) use balance::Balance;
use balance::{Load, Meter, Move};
use bytes::Bytes;
use instep_model::{Members, NodeIndex, Selection, SpaceId};
use instep_wire::{ConnId, End, Malformed, Now, PayloadMessage, ToDevice, ToNode};
use mirror::Mirror;
pub(crate) use mirror::{Forwarded, Mirrors};
use serde::{Deserialize, Serialize};

use crate::{
    Feed, Source, Standing,
    connection::Connection,
    request::{Request, Want},
};

/// How often a relay's own stream beats.
const RELAY_BEAT_MS: u32 = 500;
/// No node's link is taken to be slower than this.
const LEAST_BRAKE_BYTES_PER_S: u64 = 12_500_000;

/// What two nodes' feeds say to each other.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// From an owner: relay this space.
    Invite(SpaceId),
    /// To an owner: not now.
    Decline(SpaceId),
    /// To an owner, every second once the relay can serve.
    Load(SpaceId, Load),
    /// To an owner, as if from a device.
    Up(ToNode),
    /// A frame from an owner, as if to a device.
    Down(Bytes),
    /// To an owner: so many bytes of such frames have arrived.
    Read(usize),
}

/// The connection that stands for a relay. Drivers count theirs from the other end.
fn conn_of(node: NodeIndex) -> ConnId {
    ConnId(u64::MAX - u64::from(node))
}

/// The relay that a connection stands for, if it does.
pub(crate) fn node_of(conn: ConnId) -> Option<NodeIndex> {
    NodeIndex::try_from(u64::MAX - conn.0).ok()
}

impl Feed {
    /// The next message for another node's [`Feed::from_node`]. Call it after [`Feed::poll`]. Without a link to that
    /// node, drop the message.
    pub fn poll_relay(&mut self) -> Option<(NodeIndex, Bytes)> {
        self.mirrors.outbox.pop_front().map(|(node, note)| (node, instep_wire::encode(&note)))
    }

    /// Takes a message from another node's [`Feed::poll_relay`].
    pub fn from_node(&mut self, source: &mut impl Source, node: NodeIndex, message: &[u8], now: Now) {
        self.now = now;
        if let Err(error) = self.take_note(source, node, message) {
            tracing::warn!(node, %error, "giving up relaying with a node");
            self.node_lost(source, node);
        }
    }

    /// The link to another node has dropped, and with it any messages on their way.
    pub fn node_lost(&mut self, source: &mut impl Source, node: NodeIndex) {
        self.close(conn_of(node));
        self.balances.values_mut().for_each(|balance| balance.rest(node, self.now));
        self.drop_mirrors(source, |mirror| mirror.owner == node);
        self.mirrors.outbox.retain(|(to, _)| *to != node);
    }

    fn take_note(&mut self, source: &mut impl Source, node: NodeIndex, message: &[u8]) -> Result<(), Malformed> {
        let (conn, now) = (conn_of(node), self.now);
        self.heard(conn, now);
        match instep_wire::decode(message)? {
            Note::Invite(space) => self.invited(source, node, space),
            Note::Decline(space) => self.balances.entry(space).or_default().rest(node, now),
            Note::Load(space, load) if self.relay_channel(node, space).is_some() => {
                self.balances.entry(space).or_default().reported(node, load, now);
            }
            Note::Load(..) => {}
            Note::Up(message) => {
                self.connections.entry(conn).or_insert_with(|| Connection::new(None, now));
                self.handle(source, conn, message, now);
            }
            Note::Read(bytes) => {
                self.balances.values_mut().for_each(|balance| balance.reading(node, now));
                self.sent(conn, bytes);
            }
            Note::Down(frame) if frame.is_empty() => {}
            Note::Down(frame) => {
                self.mirrors.outbox.push_back((node, Note::Read(frame.len())));
                self.relayed(source, node, instep_wire::decode(&frame)?)?;
            }
        }
        Ok(())
    }

    /// On an owner, the channel on which `node` relays `space`.
    fn relay_channel(&self, node: NodeIndex, space: SpaceId) -> Option<u32> {
        let sessions = &self.connections.get(&conn_of(node))?.sessions;
        sessions.iter().find(|(_, session)| session.space == space).map(|(channel, _)| *channel)
    }

    fn invited(&mut self, source: &mut impl Source, owner: NodeIndex, space: SpaceId) {
        let is_stranger = matches!(source.standing(space, None), Standing::Ended(End::Redirect(_)));
        if !is_stranger || self.mirrors.get(space).is_some() || self.is_busy() {
            return self.mirrors.outbox.push_back((owner, Note::Decline(space)));
        }
        self.reset(source, space, &End::Unavailable);
        self.mirrors.numbered += 1;
        let channel = self.mirrors.numbered as u32;
        self.mirrors
            .spaces
            .insert(space, Mirror::new(owner, channel, Members::new(space, source.map().admin), self.now));
        self.shared.spaces.follow_copy(space, self.now);
        let subscribe = ToNode::Subscribe {
            channel,
            space,
            selection: Selection::All,
            beat_ms: RELAY_BEAT_MS,
            cursors: Vec::new(),
        };
        self.mirrors.outbox.push_back((owner, Note::Up(subscribe)));
    }

    /// Whether the node already sends over half of what it should.
    fn is_busy(&self) -> bool {
        self.live_bytes_per_s > self.shared.config.serve_bytes_per_s / 2
    }

    /// Takes a message in the stream from an owner.
    fn relayed(&mut self, source: &mut impl Source, owner: NodeIndex, mut message: ToDevice) -> Result<(), Malformed> {
        let mut mirrors = self.mirrors.spaces.iter_mut().filter(|(_, mirror)| mirror.owner == owner);
        if let Some(request) = request_of(&mut message) {
            let Some((space, mut forwarded)) =
                mirrors.find_map(|(space, mirror)| Some((*space, mirror.forwarded.remove(request)?)))
            else {
                return Ok(());
            };
            *request = forwarded.request;
            if let Some((ty, fetch)) = forwarded.page.take() {
                self.shared.pages.keep(space, ty, &fetch, &message, self.now);
            }
            let connection = self.connections.get_mut(&forwarded.conn);
            if let Some(connection) =
                connection.filter(|connection| connection.sessions.contains_key(&forwarded.channel))
            {
                let want = Want::Answered(Box::new(message));
                connection
                    .add_request(&mut self.shared, Request { channel: forwarded.channel, id: forwarded.request, want });
                self.schedule(forwarded.conn);
            } else {
                self.give_up(&forwarded);
            }
            return Ok(());
        }
        let (ToDevice::Feed { channel, .. } | ToDevice::Beat { channel, .. } | ToDevice::Ended { channel, .. }) =
            message
        else {
            return Ok(());
        };
        let Some((&space, mirror)) = mirrors.find(|(_, mirror)| mirror.channel == channel) else { return Ok(()) };
        match message {
            ToDevice::Feed { ty, batch, cursor, state, .. } => {
                mirror.heard(self.now);
                mirror.feed(self.shared.spaces.follow_copy(space, self.now), ty, &batch, cursor, state)?;
                self.flush_by(Now::ZERO);
            }
            ToDevice::Beat { token, .. } => {
                mirror.beat(token, self.now);
                self.mirrors.ask_for_barrier(space);
                self.tick(source, self.now);
            }
            _ => self.drop_mirrors(source, |mirror| mirror.owner == owner && mirror.channel == channel),
        }
        Ok(())
    }

    /// Stops relaying a space, if it is relayed. The caller ends its sessions.
    pub(crate) fn forget_mirror(&mut self, space: SpaceId) {
        if let Some(Mirror { owner, channel, forwarded, .. }) = self.mirrors.spaces.remove(&space) {
            self.mirrors.outbox.push_back((owner, Note::Up(ToNode::Unsubscribe { channel })));
            forwarded.values().for_each(|forwarded| self.give_up(forwarded));
        }
    }

    fn give_up(&mut self, forwarded: &Forwarded) {
        if forwarded.is_payload {
            self.send(forwarded.conn, &ToDevice::Payload(PayloadMessage::Missing { request: forwarded.request }));
        }
    }

    /// Stops relaying some spaces, and sends their devices back to the owners.
    fn drop_mirrors(&mut self, source: &mut impl Source, is_over: impl Fn(&Mirror) -> bool) {
        let over: Vec<_> =
            self.mirrors.spaces.iter().filter(|(_, mirror)| is_over(mirror)).map(|(space, _)| *space).collect();
        for space in over {
            self.reset(source, space, &End::Redirect(source.map().owners(&space).to_vec()));
        }
    }

    /// Measures each space's load over the `elapsed` time, reports it for those relayed, and spreads the others.
    pub(crate) fn balance(&mut self, source: &mut impl Source, elapsed: Now) {
        let now = self.now;
        self.drop_mirrors(source, |mirror| mirror.is_stale(now));
        let known = self.balances.keys().chain(self.mirrors.spaces.keys());
        let mut meters: BTreeMap<SpaceId, Meter> = known.map(|space| (*space, Meter::default())).collect();
        let devices = self.connections.values_mut().filter(|connection| connection.device.is_some());
        for session in devices.flat_map(|connection| connection.sessions.values_mut()) {
            let [live, late] = [&mut session.live_bytes, &mut session.late_bytes].map(std::mem::take);
            meters.entry(session.space).or_default().add(session.behind, live, late);
        }
        let loads: BTreeMap<_, _> = meters.into_iter().map(|(space, meter)| (space, meter.load(elapsed))).collect();
        self.live_bytes_per_s = loads.values().map(|load| load.bytes_per_s).sum();
        let limit = self.shared.config.serve_bytes_per_s;
        self.shared.braking = std::mem::take(&mut self.brake.has_held);
        let mut shedding = false;
        for (space, load) in loads {
            if let Some(mirror) = self.mirrors.get(space) {
                let report = mirror.is_ready().then_some((mirror.owner, Note::Load(space, load)));
                self.mirrors.outbox.extend(report);
                self.shared.spaces.follow_copy(space, now);
            } else if load.bytes_per_s > limit || self.balances.contains_key(&space) {
                let candidates = balance::candidates(&source.map().ranking(&space), source.me());
                for step in self.balances.entry(space).or_default().plan(load, limit, &candidates, now) {
                    self.make_move(source, space, step);
                }
                shedding |= load.bytes_per_s > limit && self.balances.get(&space).is_some_and(Balance::has_help);
            }
        }
        // On a full link a relay's stream gets no more than each of thousands of devices, and so could never take them.
        self.brake.bytes_per_s = shedding.then(|| limit.saturating_mul(2).max(LEAST_BRAKE_BYTES_PER_S));
        self.balances.retain(|_, balance| !balance.is_idle());
    }

    /// Notes how far back a new relay's copy must start if it is to take seven devices in eight.
    fn note_laggards(&mut self, space: SpaceId) {
        let Some(histories) = self.shared.spaces.get(space) else { return };
        let devices = self.connections.values().filter(|connection| connection.device.is_some());
        let sessions: Vec<_> = devices
            .flat_map(|connection| connection.sessions.values())
            .filter(|session| session.space == space)
            .collect();
        let laggard = |place| {
            let mut cursors: Vec<_> = sessions.iter().filter_map(|session| session.cursor(place)).collect();
            cursors.sort_unstable();
            cursors.get(cursors.len() / 8).copied().unwrap_or(u64::MAX)
        };
        histories.laggards = (0..histories.types.len()).map(laggard).collect();
    }

    fn make_move(&mut self, source: &impl Source, space: SpaceId, step: Move) {
        let (ended, why) = match step {
            Move::Invite(node) => {
                self.note_laggards(space);
                return self.mirrors.outbox.push_back((node, Note::Invite(space)));
            }
            Move::Release(node) => (
                Vec::from_iter(self.relay_channel(node, space).map(|channel| (conn_of(node), channel))),
                End::Unavailable,
            ),
            Move::Hand(node, count) => {
                let Some(channel) = self.relay_channel(node, space) else { return };
                let beginnings = self.connections[&conn_of(node)].sessions[&channel].beginnings();
                let idle = self
                    .connections
                    .iter()
                    .filter(|(_, connection)| connection.device.is_some() && connection.open_requests() == 0);
                let sessions =
                    idle.flat_map(|(conn, connection)| connection.sessions.iter().map(|session| (*conn, session)));
                let movable =
                    sessions.filter(|(_, (_, session))| session.space == space && session.is_past(&beginnings));
                (movable.map(|(conn, (channel, _))| (conn, *channel)).take(count).collect(), End::Redirect(vec![node]))
            }
        };
        for (conn, channel) in ended {
            if let Some(connection) = self.connections.get_mut(&conn) {
                connection.end_session(source, &mut self.shared, channel, why.clone());
                self.schedule(conn);
            }
        }
    }
}

/// The request that a message answers, if it does.
fn request_of(message: &mut ToDevice) -> Option<&mut u64> {
    match message {
        ToDevice::Page { request, .. }
        | ToDevice::Pulled { request, .. }
        | ToDevice::Later { request, .. }
        | ToDevice::Payload(PayloadMessage::Part { request, .. } | PayloadMessage::Missing { request }) => {
            Some(request)
        }
        _ => None,
    }
}
