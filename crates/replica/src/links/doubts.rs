//! Finding out quickly whether a connection still works, and what is remembered of those that did not.

use std::{collections::BTreeMap, time::Duration};

use instep_model::NodeIndex;
use instep_wire::{Approach, Awaited, ConnId, Now, THIN_BYTES_PER_S, ToNode};

use super::{Connection, Links, Net};

/// For this long after a stall, dials ask for short packets. They cost less than a hundredth of the link.
const WARY: Duration = Duration::from_secs(600);
/// For this long a node that has not answered is tried after the others.
const SUSPECT: Duration = Duration::from_secs(15);
/// For this long after a connection has failed that test, no node is blamed for the end of one.
const MOVING: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(crate) struct Doubts {
    wary_until: Now,
    moving_until: Now,
    suspects: BTreeMap<NodeIndex, Now>,
}

impl Doubts {
    pub(super) fn note_stall(&mut self, now: Now) {
        self.wary_until = now + WARY;
    }

    pub(super) fn note_move(&mut self, now: Now) {
        self.moving_until = now + MOVING;
    }

    /// Whether connections are ending because the device has changed its network.
    pub fn is_moving(&self, now: Now) -> bool {
        now < self.moving_until
    }

    pub fn suspect(&mut self, node: NodeIndex, now: Now) {
        self.suspects.insert(node, now + SUSPECT);
    }

    pub(super) fn clear(&mut self, node: NodeIndex) {
        self.suspects.remove(&node);
    }

    pub fn is_suspect(&self, node: NodeIndex, now: Now) -> bool {
        self.suspects.get(&node).is_some_and(|until| now < *until)
    }
}

impl Connection {
    /// When all that has been sent should be confirmed, on a link that is not thin.
    fn sent_by(&self) -> Now {
        self.path.due_at(self.place(), self.bytes_per_s.max(THIN_BYTES_PER_S)).unwrap_or_default()
    }

    /// Whether something that was sent is long overdue, by that measure.
    pub(super) fn is_stuck(&self, now: Now) -> bool {
        !self.sent_by().is_zero() && now > self.sent_by()
    }
}

impl Links {
    /// A stall may mean a path that drops long packets, and tells nobody.
    pub(super) fn approach(&self, now: Now) -> Approach {
        let is_wary = now < self.doubts.wary_until || self.open.values().any(|link| link.is_stuck(now));
        if is_wary { Approach::Wary } else { Approach::Usual }
    }

    /// Since when the node on `conn` could have been heard. Until it has what was sent to it, it cannot even be asked.
    pub(super) fn silent_since(&self, conn: ConnId) -> Option<Now> {
        self.open
            .get(&conn)
            .filter(|link| link.up)
            .map(|link| link.heard.max(link.sent_by()).max(link.path.silent_since()))
    }

    /// For how long a question to it may wait behind what goes up to other nodes.
    pub(super) fn queue_beside(&self, conn: ConnId, now: Now) -> Duration {
        let others = self.open.iter().filter(|(other, _)| **other != conn);
        others.map(|(_, link)| link.sent_by().saturating_sub(now)).max().unwrap_or_default()
    }

    /// When a connection that has not answered since a change of network is given up.
    pub(super) fn answer_by(&self, link: &Connection) -> Option<Now> {
        let since = link.woken_at?.max(link.heard).max(link.due_at(link.place()));
        Some(since + self.estimators.of(link.is_site).patience(Awaited::Echo))
    }
}

impl Net<'_> {
    /// Asks `node` for an echo, or dials it. Either way it is heard within two round trips, if it can be reached.
    pub(super) fn call(&mut self, node: NodeIndex) {
        if let Some(conn) = self.dial_with(node, Approach::Wary) {
            self.call_on(conn);
        }
    }

    fn call_on(&mut self, conn: ConnId) {
        if let Some(link) = self.links.open.get_mut(&conn).filter(|link| link.up) {
            link.path.call(self.clock.now);
            self.put_frame(conn, instep_wire::encode(&ToNode::Mark));
        }
    }

    /// Replaces whatever connection there is to `node` with a hurried dial, unless it has been heard or dialled `since`.
    pub(super) fn dial_afresh(&mut self, node: NodeIndex, since: Now) {
        if let Some((conn, _)) = self.links.to(node).filter(|(_, link)| link.heard <= since) {
            self.links.doubts.note_move(self.clock.now);
            self.close(conn, "it has not answered either");
        }
        self.dial_with(node, Approach::Hurried);
    }

    /// Gives up on the node at the other end of `conn`.
    pub(super) fn close_silent(&mut self, conn: ConnId) {
        let node = self.links.open.get(&conn).filter(|link| !link.is_site).map(|link| link.node);
        self.links.note_failure(conn, "it has fallen silent");
        self.close(conn, "the node is silent");
        if let Some(node) = node {
            self.links.doubts.note_stall(self.clock.now);
            self.links.doubts.suspect(node, self.clock.now);
        }
    }

    /// The network may have changed. Closes the dials and the connections that have missed a heartbeat, and tests the rest.
    pub fn test_links(&mut self) {
        let now = self.clock.now;
        let links = self.links.open.iter().chain(&self.links.overdue);
        for (conn, is_quiet) in Vec::from_iter(links.map(|(conn, it)| (*conn, it.is_quiet(now)))) {
            if is_quiet {
                self.close(conn, "it was quiet while the network was away");
            } else if let Some(link) = self.links.open.get_mut(&conn).filter(|link| link.woken_at.is_none()) {
                link.woken_at = Some(now);
                self.call_on(conn);
            }
        }
        self.links.doubts = Doubts::default();
        self.links.sites.wake();
    }
}
