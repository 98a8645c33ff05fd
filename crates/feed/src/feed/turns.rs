//! Giving connections their turns, and the driver its outputs.

use std::collections::VecDeque;

use instep_wire::{ConnId, Now};

use super::state::{Feed, Output};
use crate::{
    connection::{Class, Connection, Means},
    failure::{Failure, Stop},
    origin::{Origins, Visit},
    relay::Mirror,
    seam::Source,
};

/// A turn has at most this many frames. They share a wake-up, and if they are short, a write to the socket.
const TURN_FRAMES: usize = 16;
/// With this many connections of one class waiting for a visit, the others wait in line. They mostly need the same run.
const MOST_VISITORS: usize = 8;
/// So many connections of one class in line are a crowd.
const CROWD: usize = 32;

impl Feed {
    /// The next thing to do, short of a [visit](Feed::wants_visit). Each call takes at most one turn that makes frames.
    pub fn poll(&mut self, now: Now) -> Option<Output> {
        self.keep_time(now);
        if std::mem::take(&mut self.is_flush_due) {
            self.flush();
        }
        if std::mem::take(&mut self.is_tidying_due) {
            self.tidy();
        }
        loop {
            let Self { runs, placing, desk, .. } = self;
            let unstarted = [&mut runs.jobs.unstarted, &mut placing.unstarted];
            let job = || {
                unstarted
                    .into_iter()
                    .find_map(VecDeque::pop_front)
                    .or_else(|| desk.next_job())
                    .or_else(|| runs.stored.next_job())
                    .map(Output::Job)
            };
            if let Some(output) = self.outputs.pop_front().or_else(job) {
                return Some(output);
            }
            if self.see_off_leaver() {
                continue;
            }
            let lowest = self.lowest_class();
            if lowest < Class::Bulk {
                // Nothing tells when the links have taken enough.
                self.flush_by(now);
            }
            let (class, conn) =
                self.scheduler.pop(|class| class <= lowest && self.visitors.len(class) < MOST_VISITORS)?;
            let bytes = self.serve(class, conn, None);
            self.scheduler.charge(class, bytes);
        }
    }

    /// Takes in the time, and has widening rest if the thread is late.
    pub(super) fn keep_time(&mut self, now: Now) {
        self.now = now;
        self.slack.note_time(now);
        self.desk.admission.note(self.has_widening_backlog(), now);
        self.runs.stored.pace_pages(self.slack.is_short_of_time(now));
        for scheduler in [&mut self.scheduler, &mut self.visitors] {
            scheduler.rest_widening(self.slack.is_resting(now));
        }
    }

    /// Whether a crowd waits for this node or its owners, and not for its links. One that waits for pages to be made does not
    /// count, since newcomers would share those.
    fn has_widening_backlog(&self) -> bool {
        let forwarded: usize = self.relays.mirrors.values().map(Mirror::open_requests).sum();
        let turns = self.scheduler.waiting_widenings() + self.visitors.waiting_widenings();
        turns + self.desk.reads.waiting_pulls() + forwarded >= CROWD
    }

    /// Whether widening takes all the time that there is, or a crowd waits for turns in any class.
    pub(crate) fn is_crowded(&self) -> bool {
        self.slack.is_short_of_time(self.now) || Class::ALL.into_iter().any(|class| self.scheduler.len(class) >= CROWD)
    }

    /// The least urgent kind of work for which there is room on all links together, and with the sockets' threads.
    pub(crate) fn lowest_class(&self) -> Class {
        match self.ports.held_bytes() / self.config.all_links_bytes.div_ceil(2).max(1) {
            _ if self.ports.are_writers_behind() => Class::Live,
            0 => Class::Bulk,
            1 => Class::CatchUp,
            _ => Class::Live,
        }
    }

    /// Gives a connection its turn, or passes that on to a visit. Returns the bytes that it has come to.
    pub(crate) fn serve(&mut self, class: Class, conn: ConnId, node: Option<&mut dyn Source>) -> usize {
        let unfit = self.connections.get(&conn).map(|connection| connection.unfit_seats(&self.spaces));
        for channel in unfit.into_iter().flatten() {
            self.alight(conn, channel, self.now);
        }
        let (now, Some(connection)) = (self.now, self.connections.get_mut(&conn)) else { return 0 };
        let (visit, mut bytes) = (&mut Visit(node.map(|node| Origins::new(node, &mut self.relays))), 0);
        let mut stop = None;
        connection.read_gauge(&self.config, self.now);
        // Deep turns leave room in the budget for bulk.
        let deep = self.ports.held_bytes() < self.config.all_links_bytes / 8 * 3;
        for frame in 0..TURN_FRAMES {
            // Requests that only go off to wait take no turn each.
            let is_first = frame == 0 || class == Class::Bulk && bytes == 0;
            if !(if is_first { connection.class(now) == Some(class) } else { connection.goes_on(class, deep, now) }) {
                break;
            }
            let means = &mut Means {
                config: &self.config,
                spaces: &mut self.spaces,
                runs: &mut self.runs,
                desk: &mut self.desk,
                is_crowded: self.scheduler.len(Class::CatchUp) >= CROWD,
            };
            let frame = match connection.next_frame(visit, means, class, now) {
                Ok(Some(frame)) => frame,
                Ok(None) => continue,
                Err(why) => {
                    stop = Some(why);
                    break;
                }
            };
            bytes += frame.len();
            if let Some(session) = connection.last_session() {
                *self.sent_by_space.entry(session.space).or_default() += frame.len() as u64;
            }
            connection.port.push_made(connection.last_channel, frame, class > Class::Live);
            connection.read_gauge(&self.config, self.now);
        }
        self.totals.turns += 1;
        if class == Class::Bulk && connection.is_widening(now) {
            self.slack.note_widening(now);
        }
        match stop {
            Some((_, Failure::Stop(Stop::Protocol(reason)))) => self.disconnect(conn, reason),
            Some((_, Failure::Stop(Stop::NeedsNode))) => {
                self.totals.visiting_turns += 1;
                self.visitors.push(class, conn, connection.is_widening(now));
            }
            _ => {
                connection.queued[class as usize] = false;
                if let Some((channel, Failure::Ended(why))) = stop {
                    self.turn_away(conn, channel, why);
                }
                self.after_turn(conn);
            }
        }
        bytes
    }

    fn after_turn(&mut self, conn: ConnId) {
        let session = self.connections.get(&conn).and_then(Connection::last_session);
        if let Some(time) = session.filter(|it| it.ring().is_none()).map(|session| session.next_flush(self.now)) {
            self.flush_by(time);
        }
        self.schedule(conn);
    }
}
