//! The rings' part of a visit, and the sessions that leave them.

use std::time::Duration;

use instep_wire::{Channel, ConnId, End, Now};

use super::state::{Feed, Output};
use crate::{
    failure::Failure,
    origin::{Origins, Visit, origin_of},
    port::Call,
    ring::{Advance, Published},
    seam::Source,
    session::Session,
    stream::Turn,
};

/// A session whose link did not suit its ring stays with its cursors for this long.
const REST: Duration = Duration::from_secs(2);
/// The most rings that publish in one visit. Most have only a beat to give.
const RINGS_AT_ONCE: usize = 32;
/// The same while connections wait for a visit, which serves one. Thousands of rings would otherwise leave a crowd no time.
const RINGS_PER_VISITOR: usize = 4;

impl Feed {
    /// A connection's port [has called](crate::Port::calls).
    pub fn called(&mut self, conn: ConnId, now: Now) {
        self.now = now;
        match self.connections.get(&conn).map(|connection| connection.port.answer(now)) {
            Some(Call::Close(reason)) => self.disconnect(conn, reason),
            Some(Call::Unseat(channels)) => {
                for channel in channels {
                    self.alight(conn, channel, now + REST);
                }
                self.schedule(conn);
            }
            None => {}
        }
    }

    /// [`Connection::alight`], for a session that goes on. It gets what the ring had for it at once.
    pub(crate) fn alight(&mut self, conn: ConnId, channel: Channel, rests_until: Now) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        if connection.sessions.following(channel).is_some_and(|session| session.ring().is_some()) {
            connection.alight(&mut self.rings, channel, rests_until);
            if let Some(session) = connection.sessions.get_mut(&channel).and_then(Session::following_mut)
                && let Some(space) = self.spaces.get(session.space)
            {
                session.flush(space, &self.config, self.now);
            }
            self.flush_by(self.now);
            self.schedule(conn);
        }
    }

    /// Lets a few of the rings that are due publish.
    pub(crate) fn tend_rings(&mut self, source: &mut impl Source) {
        for _ in 0..if self.has_visitors() { RINGS_PER_VISITOR } else { RINGS_AT_ONCE } {
            let Self { config, spaces, rings, runs, totals, .. } = self;
            let Some((id, ring)) = rings.next_due() else { return };
            let now = self.now;
            let space = spaces.get(id.space).expect("a space's rings go before it does");
            if ring.has_new_members(space) {
                let mut origin = origin_of(id.space, source, &mut self.relays);
                let outdated = Vec::from_iter(ring.riders().filter(|(conn, channel, device)| {
                    let session = self.connections.get(conn).and_then(|it| it.sessions.following(*channel));
                    !matches!((origin.permit(device), session), (Ok(Some(permit)), Some(it)) if *it.permit() == permit)
                }));
                drop(origin);
                if !outdated.is_empty() {
                    // Their sessions end, or take their new permits. The ring goes on once they are off.
                    rings.note(id, Advance::HasMore);
                    for (conn, channel, _) in outdated {
                        self.alight(conn, channel, now);
                    }
                    continue;
                }
            }
            let visit = &mut Visit(Some(Origins::new(source, &mut self.relays)));
            let turn = &mut Turn { visit, space, runs, reader: None, config, now };
            let why = match ring.is_fit(turn.space, now).then(|| ring.advance(turn)) {
                Some(Ok((advance, published))) => {
                    let next = ring.next_flush(now);
                    rings.note(id, advance);
                    if let Some(Published { conns, bytes }) = published {
                        totals.sent_bytes += bytes as u64;
                        *self.sent_by_space.entry(id.space).or_default() += bytes as u64;
                        *rings.sent_bytes.entry(id.space).or_default() += bytes;
                        self.outputs.push_back(Output::Published(conns));
                    }
                    self.flush_by(next);
                    continue;
                }
                Some(Err(Failure::Ended(why))) => Some(why),
                Some(Err(Failure::Stop(_))) | None => None,
            };
            ring.close();
            self.leavers.extend(ring.riders().map(|(conn, channel, _)| (conn, channel, why.clone())));
        }
    }

    /// Takes the next session off a ring that has closed. Says whether there was one.
    pub(crate) fn see_off_leaver(&mut self) -> bool {
        let next: Option<(ConnId, Channel, Option<End>)> = self.leavers.pop_front();
        match next {
            Some((conn, channel, Some(why))) => self.end_session(conn, channel, why),
            Some((conn, channel, None)) => self.alight(conn, channel, self.now),
            None => return false,
        }
        true
    }
}
