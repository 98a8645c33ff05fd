//! Telling the node which devices it serves. No frame pays for that: sessions are looked at in turn, and when they end.

use std::time::Duration;

use instep_wire::{ConnId, Now};

use super::state::Feed;
use crate::session::Sighting;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A look ends with the connection that brings it to so many sessions.
const SESSIONS_PER_LOOK: usize = 256;
/// The most that wait for a node which does not take them.
const WAITING: usize = 1 << 18;

#[derive(Debug, Default)]
pub(crate) struct Sightings {
    waiting: Vec<Sighting>,
    look_at: Now,
    /// The connection that the next look begins with.
    next: u64,
}

impl Sightings {
    pub fn add(&mut self, sighting: Option<Sighting>) {
        if self.waiting.len() < WAITING {
            self.waiting.extend(sighting);
        }
    }
}

impl Feed {
    /// A device has said which release it runs.
    pub fn greeted(&mut self, conn: ConnId, release: &str) {
        if let Some(connection) = self.connections.get_mut(&conn) {
            connection.release = Some(release.into());
        }
    }

    /// The sessions that have ended since the last call, and some that go on, or `all` of those.
    pub fn take_sightings(&mut self, all: bool, now: Now) -> Vec<Sighting> {
        let sightings = &mut self.sightings;
        if all || now >= sightings.look_at {
            sightings.look_at = now + LOOK_EVERY;
            let first = if all { 0 } else { std::mem::take(&mut sightings.next) };
            let mut looked_at = 0;
            for (conn, connection) in self.connections.range_mut(ConnId(first)..) {
                if !all && looked_at >= SESSIONS_PER_LOOK {
                    sightings.next = conn.0;
                    break;
                }
                looked_at += connection.sessions.len().max(1);
                let is_fetching = connection.review_fetching(now);
                connection.sessions.edit_each(|_, session| {
                    if all || session.is_sighting_due(now) {
                        sightings.add(session.sighting(&connection.port, is_fetching, &connection.release, now));
                    }
                });
            }
        }
        std::mem::take(&mut sightings.waiting)
    }
}
