//! The feed's parts, its inputs, and what all its steps do to connections.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use instep_disk::{Disk, Job};
use instep_model::{ClusterMap, DeviceId, NodeIndex, OWNERS, SpaceId};
use instep_wire::{Channel, ConnId, End, Now, ToDevice, ToNode};

use super::{gate::Gates, returns::Returns, sightings::Sightings, streams::StreamsBySpace, waiting::Waiting};
use crate::{
    config::Config,
    connection::{Connection, Scheduler, Slack},
    jobs::Jobs,
    port::{Port, Ports},
    relay::{Forwarded, Relays},
    requests::{Desk, Request, Want},
    ring::Rings,
    runs::Runs,
    seam::Notice,
    session::{Doubts, Sighting},
    space::{Placing, Spaces},
    stats::Totals,
};

/// What the driver is to do.
#[derive(Debug)]
pub enum Output {
    /// Look at this connection's [`Port`], which has frames of its own.
    Ready(ConnId),
    /// Look at these connections' ports, since their ring has published. Other threads should go through the list.
    Published(Arc<[ConnId]>),
    /// Close this connection, for this reason. The feed has forgotten it.
    Close(ConnId, &'static str),
    /// Run this on another thread, then call [`Feed::tick`].
    Job(Job),
}

/// Something that waits for the next visit.
#[derive(Debug)]
pub(crate) enum Errand {
    Asked(ConnId, Box<ToNode>),
    FromNode(NodeIndex, Bytes),
    NodeLost(NodeIndex),
    /// The node is to be told that a connection is a stranger's.
    Refused(ConnId),
}

/// All of a node's connections to devices.
#[derive(Debug)]
pub struct Feed {
    pub(super) config: Config,
    pub(super) map: ClusterMap,
    /// The first connection that may not have been told of that.
    pub(super) untold_from: Option<ConnId>,
    pub(super) spaces: Spaces,
    pub(super) placing: Jobs<Placing>,
    pub(super) runs: Runs,
    pub(super) rings: Rings,
    pub(super) desk: Desk,
    /// Those that no part counts.
    pub(super) totals: Totals,
    pub(super) sent_by_space: BTreeMap<SpaceId, u64>,
    pub(super) relays: Relays,
    pub(super) connections: BTreeMap<ConnId, Connection>,
    pub(super) streams: StreamsBySpace,
    pub(super) ports: Arc<Ports>,
    /// The connections that a flush looks at. A flush would do nothing for the others before they are next scheduled.
    pub(super) awake: BTreeSet<ConnId>,
    /// The sessions whose rings have closed, each with why it is to end, if it is.
    pub(super) leavers: VecDeque<(ConnId, Channel, Option<End>)>,
    pub(super) scheduler: Scheduler,
    /// The connections whose next frame needs the node.
    pub(super) visitors: Scheduler,
    pub(super) slack: Slack,
    pub(super) errands: VecDeque<Errand>,
    /// Whether a barrier, a job or a timer is to be looked at.
    pub(super) is_stirred: bool,
    pub(super) waiting: Waiting,
    pub(super) doubts: Doubts,
    pub(super) gates: Gates,
    /// The devices that take turns to upload, if this is a site's box.
    pub(super) uplink: instep_wire::Line,
    pub(super) mail: Option<super::mail::Heard>,
    pub(super) returns: Returns,
    pub(super) sightings: Sightings,
    pub(super) outputs: VecDeque<Output>,
    /// The time of the last input that told it.
    pub(super) now: Now,
    pub(super) flushed_at: Now,
    pub(super) next_flush: Option<Now>,
    /// A visit has taken the cuts for a flush, or measured the loads. The rest is done after it.
    pub(super) is_flush_due: bool,
    pub(super) is_tidying_due: bool,
    pub(super) tidied_at: Now,
    /// When it last took a request for a sounding.
    pub(super) sounded_at: Now,
}

impl Feed {
    /// A feed with no connections. It caches runs on the node's `disk`.
    pub fn new(config: Config, map: ClusterMap, disk: Arc<dyn Disk>) -> Self {
        let (spaces, placing, rings, desk, totals) = Default::default();
        let (relays, connections, scheduler, visitors, errands) = Default::default();
        let (awake, leavers, waiting, outputs, now, flushed_at, next_flush, tidied_at) = Default::default();
        let (is_stirred, is_flush_due, is_tidying_due) = Default::default();
        Self {
            ports: Ports::new(config.link_bytes),
            runs: Runs::new(disk, &config),
            config,
            map,
            untold_from: None,
            spaces,
            placing,
            rings,
            desk,
            totals,
            sent_by_space: BTreeMap::new(),
            relays,
            connections,
            streams: StreamsBySpace::default(),
            scheduler,
            visitors,
            slack: Slack::default(),
            errands,
            is_stirred,
            waiting,
            doubts: Doubts::default(),
            gates: Gates::default(),
            uplink: instep_wire::Line::default(),
            mail: None,
            returns: Returns::default(),
            sightings: Sightings::default(),
            outputs,
            awake,
            leavers,
            now,
            flushed_at,
            next_flush,
            is_flush_due,
            is_tidying_due,
            tidied_at,
            sounded_at: Now::ZERO,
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
        while let Some(&channel) = self.connections.get(&conn).and_then(|it| it.sessions.keys().next()) {
            self.remove_session(conn, channel, false);
        }
        let Some(connection) = self.connections.remove(&conn) else { return };
        self.uplink.keep(|other| other != conn);
        connection.port.close();
    }

    /// Forgets a session, and notes whether its device `has_left` the space.
    pub(super) fn remove_session(&mut self, conn: ConnId, channel: Channel, has_left: bool) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let sighting = connection.last_sighting(channel, self.now);
        self.sightings.add(sighting.map(|sighting| Sighting { has_left, ..sighting }));
        if let Some(session) = connection.sessions.get(&channel) {
            self.streams.remove(session.space(), conn, channel);
        }
        connection.remove_session(&mut self.rings, &mut self.desk, channel);
    }

    /// Takes a device's message that [its port](Port::received) has given back. Offers, operators' requests and answers
    /// about payloads are not the feed's.
    pub fn received(&mut self, conn: ConnId, message: ToNode, now: Now) {
        if let Some(connection) = self.connections.get_mut(&conn) {
            connection.note_if_wider(&message, now);
        }
        self.now = now;
        self.errands.push_back(Errand::Asked(conn, message.into()));
    }

    /// Takes the saving side's next notice.
    pub fn hear(&mut self, notice: Notice, now: Now) {
        self.now = now;
        match notice {
            Notice::Shown(shown) => {
                let mut erased_in = BTreeSet::new();
                for (space, ty, entry) in shown.entries {
                    erased_in.extend(entry.is_purge.then_some(space));
                    if !self.relays.ends_for_holding(space) {
                        self.spaces.record(space, &ty, entry, now);
                    }
                }
                for space in erased_in {
                    self.drop_erased(space);
                }
                self.spaces.large.extend(shown.large);
                self.flush_by(Now::ZERO);
            }
            Notice::Send(conn, message) => self.send(conn, &message),
            Notice::Offered(conn) => {
                if let Some(connection) = self.connections.get_mut(&conn) {
                    connection.tell_map(&self.map);
                    self.schedule(conn);
                }
            }
            Notice::Closed(conn) => self.close(conn),
            Notice::Map(map) => {
                self.map = *map;
                self.untold_from = Some(ConnId(0));
                self.spread_map();
            }
            Notice::Left(mut spaces) => {
                spaces.retain(|(space, _, may_relay)| !(*may_relay && self.relays.get(*space).is_some()));
                self.reset(spaces.into_iter().map(|(space, owners, _)| (space, End::Redirect(owners))));
            }
            Notice::Reset(spaces) => self.reset(spaces.into_iter().map(|space| (space, End::Unavailable))),
            Notice::CutOff { space, ty, end_ms } => {
                self.drop_periods(space, |period| (&ty..=&ty.in_period(end_ms)).contains(&period));
            }
            Notice::Erasing(space, ty, changes) => self.end_unprovable_rounds(space, &ty, &changes),
            Notice::FromNode(node, message) => self.errands.push_back(Errand::FromNode(node, message)),
            Notice::NodeLost(node) => self.errands.push_back(Errand::NodeLost(node)),
            Notice::Seeking(space, list) => self.tell_relays_of_seeking(space, list),
            Notice::LacksRoom => self.runs.stored.give_way(now),
            Notice::Visit => self.is_stirred = true,
        }
    }

    /// Sends a short message ahead of all streams.
    pub(crate) fn send(&mut self, conn: ConnId, message: &ToDevice) {
        if let Some(connection) = self.connections.get_mut(&conn) {
            if let ToDevice::Verdicts { space, .. } = message {
                connection.sessions.edit_each(|_, session| {
                    if let Some(following) = session.following_mut().filter(|it| it.space == *space) {
                        following.note_verdict(self.now);
                    }
                });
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
            self.spaces.forget(space);
        }
        for connection in self.connections.values_mut() {
            connection.questions.retain(|question| !spaces.contains_key(&question.space));
        }
        self.runs.forget(|space, _| spaces.contains_key(&space));
        self.runs.codebooks.forget(|space, _| spaces.contains_key(&space));
        self.placing.forget(|key| spaces.contains_key(&key.0));
        let sessions = self.connections.iter().flat_map(|(conn, connection)| {
            let sessions = connection.sessions.iter();
            sessions.filter_map(|(channel, session)| Some((*conn, *channel, spaces.get(&session.space())?)))
        });
        for (conn, channel, why) in sessions.collect::<Vec<_>>() {
            self.end_session(conn, channel, why.clone());
        }
    }

    /// Ends a session, if it is open.
    pub(crate) fn end_session(&mut self, conn: ConnId, channel: Channel, why: End) {
        if self.connections.get(&conn).is_some_and(|connection| connection.sessions.contains_key(&channel)) {
            self.turn_away(conn, channel, why);
        }
        self.schedule(conn);
    }

    /// Tells a device that a stream is over, whether or not that has a session. The caller schedules its connection.
    pub(crate) fn turn_away(&mut self, conn: ConnId, channel: Channel, why: End) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        // Nothing of its ring may follow the end.
        connection.alight(&mut self.rings, channel, Now::ZERO);
        match &why {
            // No draft is a rival of the first map.
            End::Redirect(nodes) if nodes.len() == OWNERS && self.map.version > 1 => connection.send_map(&self.map),
            End::Redirect(_) => connection.show_map(&self.map),
            _ => {}
        }
        let is_refused = why.is_denial();
        connection.note_end(channel, &why);
        connection.push(&ToDevice::Ended { channel, why });
        self.remove_session(conn, channel, false);
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        if is_refused && !connection.is_stranger && !connection.sessions.values().any(|it| it.following().is_some()) {
            connection.is_stranger = true;
            self.errands.push_back(Errand::Refused(conn));
        }
    }

    /// Whether the session that a request came from is still open.
    pub(crate) fn has_session(&self, request: &Forwarded) -> bool {
        self.has_subscription(request.conn, request.channel)
    }

    /// Queues a request that had been passed on, as what is now wanted for it. Says whether its session is still open.
    pub(crate) fn take_back(&mut self, request: &Forwarded, want: Want) -> bool {
        let (&Forwarded { conn, channel, request: id, .. }, is_open) = (request, self.has_session(request));
        if let Some(connection) = self.connections.get_mut(&conn).filter(|_| is_open) {
            connection.add_request(&mut self.desk, Request::new(channel, id, want));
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
        connection.read_gauge(&self.config, self.now);
        if let bytes @ 1.. = std::mem::take(&mut connection.gauge.new_bytes) {
            self.totals.sent_bytes += bytes as u64;
            self.outputs.push_back(Output::Ready(conn));
        }
        if let Some(class) = connection.class(self.now)
            && !std::mem::replace(&mut connection.queued[class as usize], true)
        {
            self.scheduler.push(class, conn, connection.is_widening(self.now));
        }
        self.awake.insert(conn);
    }
}
