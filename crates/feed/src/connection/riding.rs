//! Taking seats in rings for a connection's sessions, and giving them up.

use instep_wire::{Channel, Now};

use super::state::Connection;
use crate::{ring::Rings, space::Spaces};

impl Connection {
    /// Gives a seat to each session that can have one. Says whether any has got one.
    pub fn board(&mut self, spaces: &mut Spaces, rings: &mut Rings, now: Now) -> bool {
        if self.awaits_part {
            return false;
        }
        let seats = rings.seats();
        self.sessions.edit_each(|channel, session| {
            let mut asking = self.requests.iter().map(|it| it.channel).chain(self.answers.iter().map(|it| it.0));
            if session.ring().is_none()
                && let Some(space) = spaces.get(session.space)
                && let Some(rider) = session.rider(space, now)
                && !asking.any(|asking| asking == channel)
                && let Some(ring) = rings.board((self.id, self.device, &self.port), &rider, space, now)
            {
                session.board(ring);
            }
        });
        rings.seats() > seats
    }

    /// Takes a session off its ring, if it is on one. That comes before anything else is done with a session.
    pub fn alight(&mut self, rings: &mut Rings, channel: Channel, rests_until: Now) {
        let Some(session) = self.sessions.get_mut(&channel) else { return };
        let Some(ring) = session.ring() else { return };
        let seat = self.port.unseat(channel).expect("a session on a ring has a seat");
        session.alight(rings.leave(ring, self.id, &seat), rests_until);
    }
}
