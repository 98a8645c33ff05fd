//! Letting an idle connection fall nearly silent. A packet a second each way, with its answer, is 24 MB a day.

use std::time::Duration;

use instep_wire::{
    ConnId, Now, ToNode,
    limits::{HEARTBEAT, HUSHED_BEAT, HUSHED_HEARTBEAT},
};

use super::{Connection, Net};

/// A connection is hushed once it has carried nothing but beats for this long.
const IDLE: Duration = Duration::from_secs(20);
/// An app that asks for quicker beats than this would not count as in step between two hushed ones.
const QUICK_BEAT: Duration = Duration::from_millis(500);

impl Connection {
    /// How much longer than usual its node may be silent.
    pub(super) fn hush(&self) -> Duration {
        if self.is_hushed { HUSHED_BEAT - HEARTBEAT } else { Duration::ZERO }
    }

    /// The longest that the device stays silent on it.
    pub(super) fn heartbeat(&self) -> Duration {
        if self.is_hushed { HUSHED_HEARTBEAT } else { HEARTBEAT }
    }
}

impl Net<'_> {
    pub(super) fn hush_if_idle(&mut self, conn: ConnId) {
        let link = self.links.open.get_mut(&conn).filter(|link| !link.is_hushed && self.config.beat >= QUICK_BEAT);
        if let Some(link) = link.filter(|link| self.clock.due(link.stirred + IDLE)) {
            link.is_hushed = true;
            self.put_frame(conn, instep_wire::encode(&ToNode::Hush(true)));
            self.links.review(self.clock.now);
        }
    }

    /// Notes that `conn` has something to carry. Its node's silence so far was asked for, and is not held against it.
    pub fn stir_link(&mut self, conn: ConnId, now: Now) {
        let Some(link) = self.links.open.get_mut(&conn) else { return };
        link.stirred = now;
        if link.is_hushed {
            link.heard = if link.is_quiet(now) { link.heard + link.hush() } else { now };
            link.is_hushed = false;
            self.put_frame(conn, instep_wire::encode(&ToNode::Hush(false)));
            self.links.review(now);
        }
    }
}
