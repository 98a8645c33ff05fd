//! The gate: when a site's box is away, its devices all come to the owners over one uplink, which has no room for them all.
//!
//! So only a few of a site's streams catch up at a time. One that is in step needs no place, and one that falls behind joins the
//! line again. A fat uplink therefore takes all devices in, and a thin one keeps a short queue for saves.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::{DeviceId, SpaceId};
use instep_wire::{Channel, ConnId, ToDevice};

use super::state::Feed;
use crate::session::{Claim, Session};

/// How many of a site's streams catch up at a time on one node. Its devices are spread over three, and each further
/// stream that starts lengthens the queue that saves wait in.
const PLACES: usize = 1;
/// A stream that a `sync` waits for goes ahead of the others, unless they have waited this much longer.
const SYNC_LEAD: Duration = Duration::from_secs(600);

/// The streams of each site, by its box. Those that have ended stay until the next look.
#[derive(Debug, Default)]
pub(crate) struct Gates(BTreeMap<DeviceId, BTreeSet<(ConnId, Channel)>>);

/// The streams of one site in one space.
#[derive(Debug, Clone, Copy, Default)]
pub struct SiteStreams {
    /// Those of its box.
    pub own: u64,
    /// Those of them that are in step.
    pub own_in_step: u64,
    /// Those of its devices.
    pub direct: u64,
    /// Those of them that wait at the gate.
    pub waiting: u64,
}

impl Feed {
    /// The streams of a space's sites, by box.
    pub fn site_streams(&self, space: SpaceId) -> BTreeMap<DeviceId, SiteStreams> {
        let mut sites = BTreeMap::<_, SiteStreams>::new();
        for (conn, channel) in self.streams.of(space) {
            let connection = &self.connections[&conn];
            let Some(stream) = connection.sessions.following(channel) else { continue };
            if let Some(site) = stream.site() {
                let streams = sites.entry(site).or_default();
                streams.direct += 1;
                streams.waiting += u64::from(stream.is_gated());
            } else if stream.is_in_lockstep() {
                let streams = sites.entry(connection.device).or_default();
                streams.own += 1;
                streams.own_in_step += u64::from(!stream.behind);
            }
        }
        sites
    }

    /// Takes in a stream that has just begun, before it has sent anything.
    pub(super) fn enter_gate(&mut self, conn: ConnId, channel: Channel) {
        if let Some(site) = self.session(conn, channel).and_then(|session| session.following()?.site()) {
            self.gates.0.entry(site).or_default().insert((conn, channel));
            self.tend_gate(site);
        }
    }

    pub(super) fn tend_gates(&mut self) {
        for site in Vec::from_iter(self.gates.0.keys().copied()) {
            self.tend_gate(site);
        }
    }

    fn tend_gate(&mut self, site: DeviceId) {
        let (now, mut free, mut line, mut awaited) = (self.now, PLACES, Vec::new(), Vec::new());
        let mut streams = self.gates.0.remove(&site).unwrap_or_default();
        streams.retain(|&(conn, channel)| {
            let session = self.connections.get_mut(&conn).and_then(|it| it.sessions.get_mut(&channel));
            let Some(stream) = session.and_then(Session::following_mut).filter(|it| it.site() == Some(site)) else {
                return false;
            };
            awaited.extend(stream.take_notice_of_turn(now).then_some((conn, channel)));
            match self.spaces.peek(stream.space).map(|space| stream.review_passage(space, now)) {
                Some(Claim::Holds { gives_way_as_of: None }) => free = free.saturating_sub(1),
                // It has waited longer than all others for which no `sync` waits.
                Some(Claim::Holds { gives_way_as_of: Some(since) }) => line.push((since + SYNC_LEAD, conn, channel)),
                Some(Claim::Wants { since, is_awaited }) => {
                    line.push((if is_awaited { since } else { since + SYNC_LEAD }, conn, channel));
                }
                Some(Claim::Nothing) | None => {}
            }
            true
        });
        if !streams.is_empty() {
            self.gates.0.insert(site, streams);
        }
        for (conn, channel) in awaited {
            self.send(conn, &ToDevice::Gated { channel, waiting: 0 });
        }
        line.sort_unstable();
        let waiting = line.len().saturating_sub(free) as u32;
        if !line.is_empty() || free < PLACES {
            self.flush_by(now);
        }
        for (number, (_, conn, channel)) in line.into_iter().enumerate() {
            let Some(stream) = self.session(conn, channel).and_then(Session::following_mut) else { continue };
            if number < free {
                if stream.admit(now) {
                    self.schedule(conn);
                }
            } else if stream.keep_waiting(now) {
                self.send(conn, &ToDevice::Gated { channel, waiting });
            }
        }
    }
}
