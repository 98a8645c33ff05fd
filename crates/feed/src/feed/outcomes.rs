//! Passing what jobs have made on to the sessions that waited for it.

use instep_wire::{Channel, ConnId, End, ToDevice};

use super::{state::Feed, waiting::Waiter};
use crate::{
    failure::{Failure, Stop},
    jobs::{Awaited, Ended},
    origin::origin_of,
    requests::Stage,
    runs::Paged,
    seam::Source,
    session::Session,
};

impl Feed {
    pub(crate) fn tend_runs(&mut self, source: &mut impl Source) {
        let made = self.runs.made_in_jobs;
        let awaited = self.runs.tend(&self.spaces, source, &self.config, self.now);
        self.ask_for_runs();
        self.answer_run_requests(source);
        self.release_paged();
        if self.runs.made_in_jobs > made {
            self.rings.retry();
        }
        self.pass_on(awaited, |feed, conn, channel, (key, run)| {
            if let Some(session) = feed.session(conn, channel).and_then(Session::following_mut) {
                session.run_made(&key, &run);
            }
            feed.schedule(conn);
        });
    }

    pub(crate) fn tend_samples(&mut self, source: &mut impl Source) {
        let awaited = self.placing.tend(source, self.now);
        self.pass_on(awaited, |feed, conn, channel, places| {
            let Some(session) = feed.connections.get_mut(&conn).and_then(|it| it.sessions.get_mut(&channel)) else {
                return;
            };
            let space = session.space();
            if let Some(starting) = session.starting_mut() {
                let (origin, known) = (origin_of(space, source, &mut feed.relays), feed.spaces.peek(space));
                for (ty, offset) in places {
                    let cut = known.map_or_else(|| origin.positions(offset), |space| origin.cut_between(space, offset));
                    starting.place(&ty, cut);
                }
            }
            feed.wake(conn, channel);
        });
    }

    /// Gives the requests whose pages are here their turns.
    fn release_paged(&mut self) {
        for Paged { conn, channel, request, has_failed } in std::mem::take(&mut self.runs.paged) {
            if has_failed {
                self.end_session(conn, channel, End::Unavailable);
            } else if let Some(connection) = self.connections.get_mut(&conn) {
                connection.release_page(channel, request);
                self.schedule(conn);
            }
        }
    }

    /// Gives sessions their outcomes, and ends those that have none. They would only ask again.
    fn pass_on<T>(&mut self, awaited: Vec<Awaited<T>>, mut give: impl FnMut(&mut Self, ConnId, Channel, T)) {
        for Awaited { conn, channel, outcome } in awaited {
            match outcome {
                Some(outcome) => give(self, conn, channel, outcome),
                None => self.end_session(conn, channel, End::Unavailable),
            }
        }
    }

    pub(super) fn session(&mut self, conn: ConnId, channel: Channel) -> Option<&mut Session> {
        self.connections.get_mut(&conn)?.sessions.get_mut(&channel)
    }

    /// One of the jobs that a session's start waits for has ended.
    pub(crate) fn wake(&mut self, conn: ConnId, channel: Channel) {
        if let Some(session) = self.session(conn, channel)
            && let Some(barrier) = session.preparation_ended()
        {
            let space = session.space();
            self.waiting.add(space, barrier, Waiter::Session(conn, channel));
            self.waiting.has_more = true;
        }
    }

    /// Sends the answers that are ready, and lets a connection that is in line try again for each.
    pub(crate) fn collect_answers(&mut self) {
        while let Some(Ended { key: (conn, step), waiters, outcome }) = self.desk.answering.take_ended(self.now) {
            self.call_next_in_line();
            let (Some(connection), Some(&(channel, request))) = (self.connections.get_mut(&conn), waiters.first())
            else {
                continue;
            };
            match step {
                Stage::InLine => connection.is_in_line = false,
                // Its session has ended if it is not there.
                Stage::Step(step) if connection.answers.extract_if(.., |it| it.1 == step).count() == 0 => continue,
                Stage::Step(_) => {}
            }
            match outcome.map_or(Err(End::Unavailable.into()), |answer| answer.map_err(Failure::from)) {
                Ok(answer) => self.send(conn, &ToDevice::Compared { request, answer }),
                Err(Failure::Ended(why)) => self.end_session(conn, channel, why),
                Err(Failure::Stop(Stop::Protocol(reason))) => self.disconnect(conn, reason),
                Err(Failure::Stop(Stop::NeedsNode)) => self.end_session(conn, channel, End::Unavailable),
            }
        }
    }

    pub(crate) fn call_next_in_line(&mut self) {
        while let Some(((conn, _), _)) = self.desk.answering.next_in_line() {
            if let Some(connection) = self.connections.get_mut(&conn) {
                connection.is_in_line = false;
                return self.schedule(conn);
            }
        }
    }
}
