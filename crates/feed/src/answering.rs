//! The steps of comparisons, which scan thousands of entries each and so are answered in jobs.
//!
//! An answer describes the instant at which its job was made, and the type's feed was brought to its end at that instant.
//! The connection's streams and requests stand still until the answer has gone out behind it.

use std::time::Duration;

use bytes::Bytes;
use instep_compare::{Question, StoredType};
use instep_model::{SpaceId, TypeName};
use instep_store::Store;
use instep_wire::{Channel, ConnId, End, Fetch, Now, RequestId, ToDevice};

use crate::{
    Feed,
    connection::{Connection, Shared},
    jobs::{Ended, Jobs, Work},
    request::{Failure, Request, Stop, Want},
};

pub(crate) struct Answering;

impl Work for Answering {
    /// A connection, and the number of its step. The line has connections alone, since a job is made at its own instant.
    type Key = (ConnId, Option<u64>);
    type Waiter = (Channel, RequestId);
    type Outcome = Result<Bytes, instep_compare::Error>;

    const LABEL: &'static str = "answer a comparison";
    const JOBS: usize = 4;
    const PATIENCE: Duration = Duration::from_secs(3);
}

impl Connection {
    /// Whether the comparison at this place can be answered now. If not, the connection gets in line, and goes on with
    /// other work.
    pub fn finds_job(&mut self, conn: ConnId, at: usize, jobs: &mut Jobs<Answering>) -> bool {
        self.is_in_line = jobs.is_full();
        if self.is_in_line {
            jobs.wait((conn, None), (self.requests[at].channel, self.requests[at].id));
        }
        !self.is_in_line
    }

    /// Begins to answer the asks about `ty` that are first among the session's, as far as there are jobs for them.
    pub fn begin_answers(
        &mut self,
        (conn, channel): (ConnId, Channel),
        shared: &mut Shared,
        (store, space, ty): (&Store, SpaceId, &TypeName),
        now: Now,
    ) -> Result<(), Failure> {
        self.compared_at = Some(now);
        while !shared.answering.is_full()
            && let Some(at) = self.requests.iter().position(|it| it.channel == channel && it.is_comparison())
            && let Request { id: request, want: Want::Fetch(asked, Fetch::Compare(ask)), .. } = &self.requests[at]
            && asked == ty
        {
            let question = Question::new(StoredType { store, space, ty }, ask.clone());
            let question = question.map_err(|error| Failure::protocol(error.0))?;
            let (is_listing, step) = (question.is_listing(), shared.totals.comparison_steps);
            shared.answering.start(((conn, Some(step)), vec![(channel, *request)]), now, move || question.answer());
            self.answers.push((channel, step));
            self.take_request(shared, at);
            shared.totals.comparison_steps += 1;
            // Verdicts would wait behind several long answers.
            if is_listing {
                break;
            }
        }
        Ok(())
    }
}

impl Feed {
    /// Sends the answers that are ready, and lets a connection that is in line try again for each.
    pub(crate) fn collect_answers(&mut self) {
        while let Some(Ended { key: (conn, step), waiters, outcome }) = self.shared.answering.take_ended(self.now) {
            self.call_next_in_line();
            let (Some(connection), Some(&(channel, request))) = (self.connections.get_mut(&conn), waiters.first())
            else {
                continue;
            };
            match step {
                None => connection.is_in_line = false,
                // Its session has ended if it is not there.
                Some(step) if connection.answers.extract_if(.., |it| it.1 == step).count() == 0 => continue,
                Some(_) => {}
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
        while let Some(((conn, _), _)) = self.shared.answering.next_in_line() {
            if let Some(connection) = self.connections.get_mut(&conn) {
                connection.is_in_line = false;
                return self.schedule(conn);
            }
        }
    }
}
