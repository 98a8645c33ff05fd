//! The steps of comparisons, which scan thousands of entries each and so are answered in jobs.
//!
//! An answer describes the instant at which its job was made, and the type's feed was brought to its end at that instant.
//! The connection's streams and requests stand still until the answer has gone out behind it.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use instep_compare::{Question, StoredType};
use instep_disk::{Job, Ticket};
use instep_model::{SpaceId, TypeName};
use instep_store::Store;
use instep_wire::{Channel, ConnId, End, Fetch, Now, RequestId, ToDevice};

use crate::{
    Feed, Source,
    connection::{Connection, Shared},
    request::{Failure, Request, Want},
};

/// The most jobs at once, for all devices.
const JOBS: usize = 4;
/// A job that takes this long is waiting for the disk, and its device is better off elsewhere.
const PATIENCE: Duration = Duration::from_secs(3);

/// All connections' jobs.
#[derive(Debug, Default)]
pub(crate) struct Jobs {
    pub unstarted: VecDeque<Job>,
    /// Each job holds a clone until it ends, even if its device has gone.
    running: Arc<()>,
    /// The connections that wait for their answers.
    held: BTreeSet<ConnId>,
    /// Those that wait for a job to end, longest first.
    line: VecDeque<ConnId>,
}

impl Jobs {
    fn is_full(&self) -> bool {
        Arc::strong_count(&self.running) > JOBS
    }

    pub fn has_line(&self) -> bool {
        !self.line.is_empty()
    }
}

/// An answer in the making.
#[derive(Debug)]
pub(crate) struct Awaited {
    pub channel: Channel,
    request: RequestId,
    ticket: Ticket<Result<Bytes, instep_compare::Error>>,
    since: Now,
}

impl Connection {
    /// Whether a comparison can be answered now. If not, the connection gets in line, and goes on with other work.
    pub fn finds_job(&mut self, conn: ConnId, jobs: &mut Jobs) -> bool {
        self.is_in_line = jobs.is_full();
        jobs.line.extend(self.is_in_line.then_some(conn));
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
        while !shared.jobs.is_full()
            && let Some(at) = self.requests.iter().position(|it| it.channel == channel && it.is_comparison())
            && let Request { id: request, want: Want::Fetch(asked, Fetch::Compare(ask)), .. } = &self.requests[at]
            && asked == ty
        {
            let question = Question::new(StoredType { store, space, ty }, ask.clone());
            let question = question.map_err(|error| Failure::Protocol(error.0))?;
            let (is_listing, running) = (question.is_listing(), shared.jobs.running.clone());
            let (job, ticket) = Job::new("answer a comparison", move || {
                let _running = running;
                question.answer()
            });
            self.answers.push(Awaited { channel, request: *request, ticket, since: now });
            self.take_request(shared, at);
            shared.totals.comparison_steps += 1;
            shared.jobs.unstarted.push_back(job);
            shared.jobs.held.insert(conn);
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
    pub(crate) fn collect_answers(&mut self, source: &impl Source) {
        for conn in std::mem::take(&mut self.shared.jobs.held) {
            let Some(connection) = self.connections.get_mut(&conn) else { continue };
            let mut ended = Vec::new();
            connection.answers.retain(|awaited| {
                let overdue = || (self.now >= awaited.since + PATIENCE).then_some(Err(End::Unavailable.into()));
                let outcome = awaited.ticket.take().map(|answer| answer.map_err(Failure::from)).or_else(overdue);
                outcome.map(|outcome| ended.push((awaited.channel, awaited.request, outcome))).is_none()
            });
            self.shared.jobs.held.extend((!connection.answers.is_empty()).then_some(conn));
            for (channel, request, outcome) in ended {
                self.call_next_in_line();
                match outcome {
                    Ok(answer) => self.send(conn, &ToDevice::Compared { request, answer }),
                    Err(Failure::Ended(why)) => {
                        self.end_session(source, conn, channel, why);
                        break;
                    }
                    Err(Failure::Protocol(reason)) => self.disconnect(conn, reason),
                }
            }
        }
    }

    pub(crate) fn call_next_in_line(&mut self) {
        while !self.shared.jobs.is_full()
            && let Some(conn) = self.shared.jobs.line.pop_front()
        {
            if let Some(connection) = self.connections.get_mut(&conn) {
                connection.is_in_line = false;
                return self.schedule(conn);
            }
        }
    }
}
