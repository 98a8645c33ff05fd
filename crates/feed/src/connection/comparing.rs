//! Giving the steps of a connection's comparisons to jobs.

use instep_compare::Question;
use instep_model::TypeName;
use instep_wire::{Channel, Fetch, Now};

use super::state::Connection;
use crate::{
    failure::Failure,
    jobs::Jobs,
    origin::Origin,
    requests::{Answering, Desk, Request, Stage, Want},
    session::Instant,
};

impl Connection {
    /// Whether the comparison at this place can be answered now. If not, the connection gets in line, and goes on with
    /// other work.
    pub fn finds_job(&mut self, at: usize, jobs: &mut Jobs<Answering>) -> bool {
        self.is_in_line = jobs.is_full();
        if self.is_in_line {
            jobs.wait((self.id, Stage::InLine), (self.requests[at].channel, self.requests[at].id));
        }
        !self.is_in_line
    }

    /// Begins to answer the asks about `ty` that are first among the session's, as far as there are jobs for them.
    pub fn begin_answers(
        &mut self,
        channel: Channel,
        desk: &mut Desk,
        (origin, ty): (&dyn Origin, &TypeName),
        instant: &Instant,
        now: Now,
    ) -> Result<(), Failure> {
        self.compared_at = Some(now);
        while !desk.answering.is_full()
            && let Some(at) = self.requests.iter().position(|it| it.channel == channel && it.is_comparison())
            && let Request { id: request, want: Want::Fetch(asked, Fetch::Compare(ask)), .. } = &self.requests[at]
            && asked == ty
        {
            let question = match instant {
                Instant::Present => origin.question(ty, ask.clone())?,
                Instant::Kept(index) => {
                    Question::about(index.clone(), ask.clone()).map_err(|error| Failure::protocol(error.0))?
                }
            };
            let (is_listing, step) = (question.is_listing(), desk.totals.comparison_steps);
            desk.answering
                .start(((self.id, Stage::Step(step)), vec![(channel, *request)]), now, move || question.answer());
            self.answers.push((channel, step));
            self.take_request(desk, at);
            desk.totals.comparison_steps += 1;
            // Verdicts would wait behind several long answers.
            if is_listing {
                break;
            }
        }
        Ok(())
    }
}
