//! Further connections to a node, over which a large payload goes up side by side.
//!
//! The usual congestion control takes each lost packet for congestion, so on a lossy link one connection gets a fraction of
//! the rate. A device that cannot choose another answers the node's requests for chunks over several lanes. The
//! requests, offers and verdicts stay on the main connection, where no chunk is then ahead of a small save.

use std::{collections::VecDeque, time::Duration};

use instep_wire::{Awaited, ConnId, Now, PayloadMessage, RequestId, ToNode};

use super::{Connection, Links, Net};

/// A smaller payload is across before the lanes would be dialled.
const LEAST_PAYLOAD_BYTES: u64 = 512 << 10;
/// Lanes cost the node as much as devices do, so they are closed soon. Those that have failed are replaced no sooner.
const UNUSED: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct Lane {
    main: ConnId,
    /// The requests whose answers may not have arrived, each with the place of its end once that is sent.
    owed: VecDeque<(RequestId, Option<u64>)>,
}

impl Links {
    /// The connection whose requests are answered on `conn`.
    pub fn main_of(&self, conn: ConnId) -> ConnId {
        self.open.get(&conn).and_then(|link| link.lane.as_ref()).map_or(conn, |lane| lane.main)
    }

    /// Whether the next request on `conn` is left to its lanes.
    pub fn leaves_to_lanes(&self, conn: ConnId) -> bool {
        let is_next_free =
            self.open.get(&conn).and_then(|link| link.uploads.front()).is_some_and(|next| next.rest.is_none());
        is_next_free && self.lanes_of(conn).any(|(_, link)| link.up)
    }

    fn lanes_of(&self, main: ConnId) -> impl Iterator<Item = (ConnId, &Connection)> {
        let is_its = move |link: &Connection| link.lane.as_ref().is_some_and(|lane| lane.main == main);
        self.open.iter().filter(move |(_, link)| is_its(link)).map(|(conn, link)| (*conn, link))
    }

    /// Notes that a frame of an upload has been sent on `conn`.
    pub fn note_uploaded(&mut self, conn: ConnId, bytes: usize, now: Now) {
        self.estimators.nodes.turns.note_sent(bytes);
        self.open.entry(self.main_of(conn)).and_modify(|main| main.uploaded = now);
        let Some(link) = self.open.get_mut(&conn) else { return };
        link.uploaded = now;
        link.upload_place = link.place();
        if let Some((_, end)) = link.lane.as_mut().and_then(|lane| lane.owed.back_mut()) {
            *end = link.uploads.is_empty().then_some(link.upload_place);
        }
    }
}

impl Net<'_> {
    /// Dials the lanes that `main` is short of, if it is asked for a large payload on a link that is neither thin nor filled by others.
    pub fn open_lanes(&mut self, main: ConnId) {
        let missing = self.config.upload_lanes.saturating_sub(self.links.lanes_of(main).count());
        let (now, is_thin) = (self.clock.now, self.links.is_thin());
        let Some(link) = self.links.open.get_mut(&main).filter(|link| link.lane.is_none()) else { return };
        let is_large = link.uploads.iter().any(|upload| upload.key.len >= LEAST_PAYLOAD_BYTES);
        if missing > 0
            && is_large
            && !is_thin
            && !link.path.holds_bulk_up(&self.links.estimators.nodes)
            && now >= link.lanes_at
        {
            let node = link.node;
            link.lanes_at = now + UNUSED;
            for _ in 0..missing {
                let Some(conn) = self.dial_another(node, self.links.approach(now)) else { return };
                self.links.open.entry(conn).and_modify(|link| link.lane = Some(Lane { main, owed: VecDeque::new() }));
            }
        }
    }

    /// Gives the lane `conn` the next request of its main connection, if it is about to run out. Says whether it did.
    pub fn feed_lane(&mut self, conn: ConnId) -> bool {
        let (main, open) = (self.links.main_of(conn), &mut self.links.open);
        if main == conn || open.get(&conn).is_none_or(|link| !link.up || !link.uploads.is_empty()) {
            return false;
        }
        let Some(uploads) = open.get_mut(&main).map(|main| &mut main.uploads) else { return false };
        let upload = uploads.iter().position(|upload| upload.rest.is_none()).and_then(|at| uploads.remove(at));
        let Some((upload, link)) = upload.zip(open.get_mut(&conn)) else { return false };
        if let Some(lane) = &mut link.lane {
            lane.owed.retain(|(_, end)| end.is_some_and(|end| !link.path.has_confirmed(end)));
            lane.owed.push_back((upload.request, None));
        }
        link.uploads.push_back(upload);
        link.used = self.clock.now;
        true
    }

    /// Closes `conn` if it is a lane that has failed or is not needed, and says whether it did.
    pub(super) fn tend_lane(&mut self, conn: ConnId) -> bool {
        let Some((link, lane)) = self.links.open.get(&conn).and_then(|link| Some((link, link.lane.as_ref()?))) else {
            return false;
        };
        let is_idle = link.uploads.is_empty() && link.due_at(link.place()).is_zero();
        let is_over = !self.links.open.contains_key(&lane.main)
            || self.clock.due(link.doubtful_at().max(link.heard + self.links.estimator().patience(Awaited::LateDial)))
            || is_idle && self.clock.due(link.used.max(link.uploaded) + UNUSED)
            // A lane that is heard but gets nothing across would hold its chunks for long.
            || !is_idle && self.clock.due(link.due_at(link.place()).max(link.uploaded) + UNUSED);
        if is_over {
            self.close(conn, "the lane has failed, or is not needed");
        }
        is_over
    }

    /// Has the node ask again for what a lane may have lost.
    pub(super) fn lane_ended(&mut self, lane: Lane) {
        for (request, _) in lane.owed {
            self.send(lane.main, &ToNode::Payload(PayloadMessage::Missing { request }));
        }
    }
}
