//! Flushing, tidying, and when those are next needed.

use std::time::Duration;

use instep_wire::{End, Now};

use super::state::{Feed, Output};
use crate::{port::PULSE, space::FLUSH};

/// How often memory is measured and freed.
const TIDY: Duration = Duration::from_secs(1);
/// How many connections are told of a new map at each flush. A large cluster's has tens of kilobytes.
const MAPS_PER_FLUSH: usize = 128;

impl Feed {
    pub(crate) fn flush_by(&mut self, time: Now) {
        let time = time.max(self.flushed_at + FLUSH);
        self.next_flush = Some(self.next_flush.map_or(time, |planned| planned.min(time)));
    }

    /// Whether it will flush soon by itself, and so see to any change that it has been shown by then.
    pub fn is_gathering(&self) -> bool {
        self.next_flush.is_some_and(|time| time <= self.flushed_at + FLUSH)
    }

    /// When [`Feed::tick`] is next needed.
    pub fn next_wake(&self) -> Option<Now> {
        let Self { spaces, runs, .. } = self;
        let needs_tidying = spaces.memory_bytes + runs.memory_bytes() > 0 || runs.stored.needs_tidying();
        let relays = self.relays.next_wake();
        let tidying = (needs_tidying || relays.is_some()).then_some(self.tidied_at + TIDY);
        let pulse = (!self.connections.is_empty()).then(|| self.ports.pulse_at() + PULSE);
        [self.next_flush, relays, tidying, pulse, self.slack.next_wake(self.now)].into_iter().flatten().min()
    }

    /// It is time for [`Feed::next_wake`], or one of its jobs has run.
    pub fn tick(&mut self, now: Now) {
        self.keep_time(now);
        self.is_stirred = true;
        self.relays.probe(now);
    }

    /// The time since memory and loads were last measured, if that is due again.
    pub(crate) fn time_to_tidy(&mut self) -> Option<Duration> {
        (self.now >= self.tidied_at + TIDY).then(|| {
            self.is_tidying_due = true;
            self.now - std::mem::replace(&mut self.tidied_at, self.now)
        })
    }

    pub(super) fn tidy(&mut self) {
        // Their runs go too, since those name types by places that a new start of the history would give out again.
        self.reset(self.spaces.abandoned(self.now).into_iter().map(|space| (space, End::Unavailable)));
        let Self { config, spaces, runs, .. } = self;
        runs.tidy(config.run_cache_bytes, self.now);
        runs.stored.tidy(config, self.now);
        spaces.tidy(config.history_bytes, self.now);
    }

    /// A device that only receives asks nothing, and would in the end know only nodes that have gone.
    pub(super) fn spread_map(&mut self) {
        let Some(first) = self.untold_from else { return };
        let mut untold = self.connections.range_mut(first..).filter(|(_, it)| !it.sessions.is_empty());
        let told = Vec::from_iter(untold.by_ref().take(MAPS_PER_FLUSH).map(|(conn, connection)| {
            connection.tell_map(&self.map);
            *conn
        }));
        self.untold_from = untold.next().map(|(conn, _)| *conn);
        for conn in told {
            self.schedule(conn);
        }
        if self.untold_from.is_some() {
            self.flush_by(self.now);
        }
    }

    /// Lets out what has gathered, for the sessions that are in no ring and then for the rings. Finds when that is next
    /// needed.
    pub(super) fn flush(&mut self) {
        self.spread_map();
        self.tend_gates();
        self.tend_uplink();
        self.tend_returns();
        let (now, mut next) = (self.now, None::<Now>);
        for conn in std::mem::take(&mut self.awake) {
            let Some(connection) = self.connections.get_mut(&conn) else { continue };
            if connection.board(&mut self.spaces, &mut self.rings, now) {
                self.outputs.push_back(Output::Ready(conn));
            }
            let (mut is_flushed, mut is_awake) = (false, false);
            connection.sessions.edit_each(|_, session| {
                let Some(session) = session.unseated() else { return };
                if let Some(space) = self.spaces.get(session.space) {
                    session.flush(space, &self.config, now);
                }
                next = next.into_iter().chain([session.next_flush(now)]).min();
                is_flushed = true;
                is_awake = is_awake || session.needs_flushes(now);
            });
            if is_flushed {
                self.schedule(conn);
            }
            // A crowd that waits for its links, or for its turns, costs nothing meanwhile.
            if !is_awake {
                self.awake.remove(&conn);
            }
        }
        let for_rings = self.rings.flush(&mut self.spaces, now);
        for next in next.into_iter().chain(for_rings).chain(self.returns_due_at()) {
            self.flush_by(next.min(now + TIDY));
        }
        // The line moves as answers come, unless the devices that they were for have gone.
        self.call_next_in_line();
        if self.desk.answering.has_line() {
            self.flush_by(now);
        }
    }
}
