//! Taking seats in rings for a connection's sessions, and giving them up.

use instep_wire::{Channel, Now};

use super::state::Connection;
use crate::{ring::Rings, session::Session, space::Spaces};

impl Connection {
    /// Gives a seat to each session that can have one. Says whether any has got one.
    pub fn board(&mut self, spaces: &mut Spaces, rings: &mut Rings, now: Now) -> bool {
        let seats = rings.seats();
        self.sessions.edit_each(|channel, session| {
            let comparisons = self.requests.iter().filter(|it| it.is_comparison()).map(|it| it.channel);
            let mut comparing = comparisons.chain(self.answers.iter().map(|it| it.0));
            if let Some(session) = session.free_to_ride()
                && let Some(space) = spaces.get(session.space)
                && let Some(rider) = session.rider(space, now)
                && !comparing.any(|comparing| comparing == channel)
                && let Some(ring) = rings.board((self.id, self.device, &self.port), &rider, space, now)
            {
                session.board(ring);
            }
        });
        rings.seats() > seats
    }

    /// The sessions that have asked for content, and cannot be answered from their seats.
    pub fn unfit_seats(&self, spaces: &Spaces) -> Vec<Channel> {
        let is_unfit = |channel: &Channel| {
            let session = self.sessions.following(*channel).filter(|session| session.ring().is_some());
            session.is_some_and(|it| spaces.peek(it.space).is_none_or(|space| !it.may_be_answered_seated(space)))
        };
        self.requests.iter().map(|request| request.channel).filter(is_unfit).collect()
    }

    /// Takes a session off its ring, if it is on one. That comes before anything is done with its stream.
    pub fn alight(&mut self, rings: &mut Rings, channel: Channel, rests_until: Now) {
        let Some(session) = self.sessions.get_mut(&channel).and_then(Session::following_mut) else { return };
        let Some(ring) = session.ring() else { return };
        let seat = self.port.unseat(channel).expect("a session on a ring has a seat");
        session.note_in_step(seat.in_step_at);
        session.alight(rings.leave(ring, self.id, &seat), rests_until);
    }
}
