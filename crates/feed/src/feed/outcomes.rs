//! Passing what jobs have made on to the sessions that waited for it.

use instep_wire::{Channel, ConnId, End, Fetch, ToDevice};

use super::{state::Feed, waiting::Waiter};
use crate::{
    failure::{Failure, Stop},
    jobs::{Awaited, Ended},
    origin::Origin,
    relay::Asked,
    requests::{Asker, Stage, Want},
    seam::Source,
    session::Session,
};

impl Feed {
    pub(crate) fn tend_runs(&mut self, source: &mut impl Source) {
        let made = self.runs.made_in_jobs;
        let awaited = self.runs.tend(&self.spaces, source, &self.config, self.now);
        self.ask_for_runs();
        self.answer_run_requests(source);
        if self.runs.made_in_jobs > made {
            self.rings.retry();
        }
        self.pass_on(awaited, |feed, conn, channel, (key, run)| {
            feed.session(conn, channel).into_iter().for_each(|session| session.run_made(&key, &run));
            feed.schedule(conn);
        });
    }

    pub(crate) fn tend_samples(&mut self, source: &mut impl Source) {
        let awaited = self.placing.tend(source, self.now);
        self.pass_on(awaited, |feed, conn, channel, places| {
            let Some(session) = feed.connections.get_mut(&conn).and_then(|it| it.sessions.get_mut(&channel)) else {
                return;
            };
            let (space, origin) = (session.space, Origin { node: source, relays: &mut feed.relays });
            let known = feed.spaces.peek(space);
            let cut =
                |offset| known.map_or_else(|| origin.node.cut(space, offset), |it| origin.cut_between(it, offset));
            places.into_iter().for_each(|(ty, offset)| session.place(&ty, cut(offset)));
            feed.wake(conn, channel);
        });
    }

    /// Puts the requests for pages that have been built back in their connections.
    pub(crate) fn tend_pages(&mut self, source: &impl Source) {
        let is_waiting = |asker: &Asker| match asker {
            Asker::Device(it) => self.connections.get(&it.conn).is_some_and(|c| c.sessions.contains_key(&it.channel)),
            Asker::Relay(..) => true,
        };
        let ended = self.desk.tend_pages(source, is_waiting, self.config.page_bytes, self.now);
        for ((space, ty, first, last), askers, is_built) in ended {
            for asker in askers {
                let (ty, page) = (ty.clone(), Fetch::Page { first, last });
                match asker {
                    Asker::Device(request) if is_built => _ = self.take_back(&request, Want::Fetch(ty, page)),
                    Asker::Device(request) => self.end_session(request.conn, request.channel, End::Unavailable),
                    Asker::Relay(node, stream, request) if is_built => {
                        self.ask_for_relay((space, node), stream, request, Asked::Fetch(ty, page));
                    }
                    Asker::Relay(node, ..) => self.end_supply((space, node)),
                }
            }
        }
    }

    pub(crate) fn tend_parts(&mut self) {
        let awaited = self.desk.tend_parts(self.config.page_bytes, self.now);
        awaited.iter().for_each(|it| _ = self.connections.entry(it.conn).and_modify(|it| it.awaits_part = false));
        self.pass_on(awaited, |feed, conn, channel, request| {
            if let Some(connection) = feed.connections.get_mut(&conn).filter(|it| it.sessions.contains_key(&channel)) {
                connection.add_first(&mut feed.desk, request);
            }
            feed.schedule(conn);
        });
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
            let space = session.space;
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
