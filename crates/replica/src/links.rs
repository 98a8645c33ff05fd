//! Connections to nodes: at most one to each, shared by all spaces, dialled on demand and closed when silent or unused.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use instep_model::{NodeIndex, SpaceId};
use instep_wire::{
    ConnId, Now, PayloadKey, PayloadPart, RequestId,
    limits::{HEARTBEAT, NODE_SILENCE},
};

use crate::{Output, core::Core};

/// The first dial gets this long, so that a frozen node is soon passed over. Each time-out adds [`DIAL_STEP`].
const DIAL_PATIENCE: Duration = Duration::from_millis(1500);
const DIAL_STEP: Duration = Duration::from_millis(500);
const DIAL_STEPS: u32 = 8;
/// A connection that no space has used for this long is closed.
const UNUSED: Duration = Duration::from_secs(30);
/// A dial is raced by one to the next owner once it has taken this long, and half as long again as the last that worked.
const SLOW_DIAL: Duration = Duration::from_millis(300);
/// A healthy connection is never quiet for this long.
const QUIET: Duration = HEARTBEAT.saturating_add(Duration::from_millis(300));

/// A node's request for part of a payload, not yet answered.
#[derive(Debug)]
pub(crate) struct Upload {
    pub request: RequestId,
    pub key: PayloadKey,
    pub part: PayloadPart,
}

#[derive(Debug)]
pub(crate) struct Connection {
    pub node: NodeIndex,
    pub up: bool,
    /// When the last frame came, or else when the dial began.
    pub heard: Now,
    /// How long its dial may take before it is raced.
    slow_dial: Duration,
    spoke: Now,
    used: Now,
    /// Bytes given to the driver that the socket has not yet taken.
    pub unsent: usize,
    pub uploads: VecDeque<Upload>,
    /// When the node last asked for part of a payload.
    pub uploaded: Now,
    /// The space of each part asked of the node.
    pub downloads: BTreeMap<RequestId, SpaceId>,
}

impl Connection {
    pub fn is_quiet(&self, now: Now) -> bool {
        !self.up || now >= self.heard + QUIET
    }

    /// When another node is worth trying as well, unless this one is heard first.
    pub fn doubtful_at(&self) -> Now {
        self.heard + if self.up { QUIET } else { self.slow_dial }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Links {
    pub open: BTreeMap<ConnId, Connection>,
    last: u64,
    pub dial_timeouts: u32,
    /// How long the last dial that worked took.
    dial_time: Duration,
    quickest_dial: Option<Duration>,
}

impl Links {
    pub fn to(&self, node: NodeIndex) -> Option<(ConnId, &Connection)> {
        self.open.iter().find(|(_, link)| link.node == node).map(|(conn, link)| (*conn, link))
    }

    /// The connection to `node`, if it is up and has missed no heartbeat.
    pub fn heard_from(&self, node: NodeIndex, now: Now) -> Option<ConnId> {
        self.to(node).filter(|(_, link)| !link.is_quiet(now)).map(|(conn, _)| conn)
    }

    /// The network's round trip, going by the quickest dial, which took two. Any other may have waited for its node.
    pub fn round_trip(&self) -> Duration {
        self.quickest_dial.unwrap_or_default() / 2
    }

    pub fn connected(&mut self, conn: ConnId, now: Now) {
        let Some(link) = self.open.get_mut(&conn) else { return };
        self.dial_time = now.saturating_sub(link.heard);
        self.quickest_dial = Some(self.quickest_dial.map_or(self.dial_time, |quickest| quickest.min(self.dial_time)));
        // The network is quick, so earlier time-outs were the fault of a node.
        if self.dial_time < DIAL_PATIENCE / 2 {
            self.dial_timeouts = 0;
        }
        (link.up, link.heard) = (true, now);
    }
}

impl Core {
    /// The connection to `node`, which may still be dialling. `None` if the map has no such node.
    pub fn dial(&mut self, node: NodeIndex) -> Option<ConnId> {
        if let Some((conn, _)) = self.links.to(node) {
            return Some(conn);
        }
        let info = self.config.map.node(node)?.clone();
        let now = self.clock.now;
        self.links.last += 1;
        let conn = ConnId(self.links.last);
        let link = Connection {
            node,
            up: false,
            heard: now,
            slow_dial: SLOW_DIAL.max(self.links.dial_time * 3 / 2),
            spoke: now,
            used: now,
            unsent: 0,
            uploads: VecDeque::new(),
            uploaded: now,
            downloads: BTreeMap::new(),
        };
        self.links.open.insert(conn, link);
        self.outputs.push_back(Output::Dial { conn, node: info });
        Some(conn)
    }

    /// Keeps a connection open, and says whether it is up. `None` if it is gone.
    pub fn using(&mut self, conn: ConnId) -> Option<bool> {
        let link = self.links.open.get_mut(&conn)?;
        link.used = self.clock.now;
        Some(link.up)
    }

    pub fn send_frame(&mut self, conn: ConnId, frame: Bytes) {
        if let Some(link) = self.links.open.get_mut(&conn) {
            link.spoke = self.clock.now;
            link.unsent += frame.len();
            self.outputs.push_back(Output::Send { conn, frame });
        }
    }

    /// Forgets a connection that has ended. Its spaces notice at their next turn.
    pub fn forget_link(&mut self, conn: ConnId) {
        self.links.open.remove(&conn);
        self.fetcher.closed(conn);
        self.clock.again();
    }

    pub fn close(&mut self, conn: ConnId, why: &str) {
        if let Some(link) = self.links.open.get(&conn) {
            tracing::debug!(node = link.node, why, "closing a connection");
            self.outputs.push_back(Output::Close { conn });
            self.forget_link(conn);
        }
    }

    /// Sends heartbeats and closes what has timed out. While the driver is not `reading`, silence means nothing.
    pub fn tend_links(&mut self, reading: bool) {
        let now = self.clock.now;
        let patience = DIAL_PATIENCE + DIAL_STEP * self.links.dial_timeouts.min(DIAL_STEPS);
        let (mut ended, mut idle) = (Vec::new(), Vec::new());
        for (conn, link) in &mut self.links.open {
            if link.up && !reading {
                link.heard = now;
            }
            if !link.up {
                if self.clock.due(link.heard + patience) {
                    self.links.dial_timeouts = self.links.dial_timeouts.saturating_add(1);
                    ended.push((*conn, "the dial took too long"));
                }
            } else if self.clock.due(link.heard + NODE_SILENCE) {
                ended.push((*conn, "the node is silent"));
            } else if self.clock.due(link.used + UNUSED) {
                ended.push((*conn, "no space needs it"));
            } else if self.clock.due(link.spoke + HEARTBEAT) {
                self.clock.wake(now + HEARTBEAT);
                idle.push(*conn);
            }
        }
        ended.into_iter().for_each(|(conn, why)| self.close(conn, why));
        idle.into_iter().for_each(|conn| self.send_frame(conn, Bytes::new()));
    }
}
