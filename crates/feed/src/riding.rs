//! Where sessions meet rings: taking seats and giving them up, and the rings' part of a visit.

use std::time::Duration;

use instep_wire::{Channel, ConnId, End, Now};

use crate::{
    Feed, Output, Source,
    connection::{Connection, Shared},
    origin::{Origin, Visit},
    port::Call,
    request::Failure,
    ring::{Advance, Published},
    turn::Turn,
};

/// A session whose link did not suit its ring stays with its cursors for this long.
const REST: Duration = Duration::from_secs(2);
/// The most rings that publish in one visit. Most have only a beat to give.
const RINGS_AT_ONCE: usize = 32;

impl Connection {
    /// Gives a seat to each session that can have one. Says whether any has got one.
    pub fn board(&mut self, Shared { spaces, rings, .. }: &mut Shared, now: Now) -> bool {
        if self.awaits_part {
            return false;
        }
        let seats = rings.seats();
        for (channel, session) in self.sessions.iter_mut().filter(|(_, session)| session.ring().is_none()) {
            let mut asking = self.requests.iter().map(|it| it.channel).chain(self.answers.iter().map(|it| it.0));
            if let Some(space) = spaces.get(session.space)
                && let Some(rider) = session.rider(space, now)
                && !asking.any(|asking| asking == *channel)
                && let Some(ring) = rings.board((self.id, self.device, &self.port), &rider, space, now)
            {
                session.board(ring);
            }
        }
        rings.seats() > seats
    }

    /// Takes a session off its ring, if it is on one. That comes before anything else is done with a session.
    pub fn alight(&mut self, shared: &mut Shared, channel: Channel, rests_until: Now) {
        let Some(session) = self.sessions.get_mut(&channel) else { return };
        let Some(ring) = session.ring() else { return };
        let seat = self.port.unseat(channel).expect("a session on a ring has a seat");
        session.alight(shared.rings.leave(ring, self.id, &seat), rests_until);
    }
}

impl Feed {
    /// A connection's port [has called](crate::Port::calls).
    pub fn called(&mut self, conn: ConnId, now: Now) {
        self.now = now;
        match self.connections.get(&conn).map(|connection| connection.port.answer(now)) {
            Some(Call::Close(reason)) => self.disconnect(conn, reason),
            Some(Call::Unseat(channels)) => {
                channels.into_iter().for_each(|channel| self.alight(conn, channel, now + REST));
                self.schedule(conn);
            }
            None => {}
        }
    }

    /// [`Connection::alight`], for a session that goes on. It gets what the ring had for it at once.
    pub(crate) fn alight(&mut self, conn: ConnId, channel: Channel, rests_until: Now) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        if connection.sessions.get(&channel).is_some_and(|session| session.ring().is_some()) {
            connection.alight(&mut self.shared, channel, rests_until);
            if let Some(session) = connection.sessions.get_mut(&channel)
                && let Some(space) = self.shared.spaces.get(session.space)
            {
                session.flush(space, &self.shared.config, self.now);
            }
            self.flush_by(self.now);
            self.schedule(conn);
        }
    }

    /// Lets a few of the rings that are due publish.
    pub(crate) fn tend_rings(&mut self, source: &mut impl Source) {
        for _ in 0..RINGS_AT_ONCE {
            let Shared { config, spaces, rings, runs, totals, .. } = &mut self.shared;
            let Some((id, ring)) = rings.next_due() else { return };
            let (now, mut origin) = (self.now, Origin { node: source, relays: &mut self.relays });
            let space = spaces.get(id.space).expect("a space's rings go before it does");
            if ring.has_new_members(space) {
                let revoked = ring.riders().filter(|(.., device)| origin.is_member(id.space, device) != Ok(true));
                let revoked: Vec<_> = revoked.collect();
                if !revoked.is_empty() {
                    // Their sessions say why. The ring goes on once they are off.
                    rings.note(id, Advance::HasMore);
                    revoked.into_iter().for_each(|(conn, channel, _)| self.alight(conn, channel, now));
                    continue;
                }
            }
            let turn = &mut Turn { visit: &mut Visit(Some(origin)), space, runs, reader: None, config, now };
            let why = match ring.is_fit(turn.space, now).then(|| ring.advance(turn)) {
                Some(Ok((advance, published))) => {
                    let next = ring.next_flush(now);
                    rings.note(id, advance);
                    if let Some(Published { conns, bytes }) = published {
                        totals.sent_bytes += bytes as u64;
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
