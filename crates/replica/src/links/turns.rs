//! Asking the site's box for turns to upload. [`Turns`](instep_wire::Turns) has the rule.

use instep_wire::ConnId;

use super::{Links, Net};

impl Links {
    /// Takes in a turn that the box on `conn` has given.
    pub fn note_turn(&mut self, conn: ConnId) {
        self.estimators.nodes.turns.note_given(conn);
    }
}

impl Net<'_> {
    /// Begins and ends turns. Call it before any part of a payload is sent.
    pub fn tend_turns(&mut self) {
        let (links, now) = (&mut *self.links, self.clock.now);
        let referee = links.open.iter().find(|(_, link)| link.up && link.is_site).map(|(conn, _)| *conn);
        let is_busy = links.open.values().any(|link| !link.uploads.is_empty());
        let (round_trip, turns) = (links.round_trip(), &mut links.estimators.nodes.turns);
        let message = turns.poll(referee, is_busy, round_trip, now);
        if let Some(at) = turns.next_wake() {
            self.clock.wake(at);
        }
        for link in links.open.values_mut().filter(|link| !link.is_site) {
            link.path.follow_turns(&links.estimators.nodes);
        }
        if let Some((conn, message)) = referee.zip(message) {
            self.send(conn, &message);
        }
    }
}
