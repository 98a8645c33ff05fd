//! Which of a connection's sessions or requests has the next frame.

use instep_model::SpaceId;
use instep_wire::{Channel, End, Fetch, Frame, Now, ToDevice};

use super::{scheduler::Class, state::Connection};
use crate::{
    config::Config,
    failure::{Failure, Stop},
    origin::{Origin, Reader, Visit},
    permit::{Guarded, refusal},
    port::THIN_FRAME_BYTES,
    relay::Forwarded,
    requests::{Asker, Desk, Rank, Read, Request, Subject, Want, soon},
    runs::Runs,
    session::{Following, Session},
    space::Spaces,
    stream::Turn,
};

/// A pull is cut short once its answer has the length of this many frames.
const ANSWER_FRAMES: usize = 8;
/// Heads that are overdue get this many times the bytes of what the app waits for. All other content waits for them.
const OVERDUE_SHARES: isize = 3;

/// What a connection makes its frames from.
pub(crate) struct Means<'a> {
    pub config: &'a Config,
    pub spaces: &'a mut Spaces,
    pub runs: &'a mut Runs,
    pub desk: &'a mut Desk,
    /// Whether a crowd of catch-ups waits for turns. The node is then the limit and not their links, so content waits for
    /// a turn of bulk. Otherwise their rounds would stay too slow for them ever to be in step again.
    pub is_crowded: bool,
}

impl Connection {
    /// The most urgent kind of work for which the link has room.
    pub fn class(&self, now: Now) -> Option<Class> {
        self.class_if(self.gauge.has_room, now)
    }

    /// Whether a turn of this `class` has another frame. A catch-up that has the link to itself goes `deep`.
    pub fn goes_on(&self, class: Class, deep: bool, now: Now) -> bool {
        let is_deep = deep && self.gauge.has_depth && self.requests.is_empty() && self.sessions.len() == 1;
        let has_room = match class {
            Class::Live => self.gauge.has_room,
            Class::CatchUp => is_deep,
            Class::Bulk => false,
        };
        self.class_if(has_room, now) == Some(class)
    }

    fn class_if(&self, has_room: bool, now: Now) -> Option<Class> {
        if self.sessions.is_empty() || !self.answers.is_empty() || !has_room {
            return None;
        }
        let busy = || self.sessions.busy_after(self.last_channel).map(|(_, session)| session);
        let due = busy().filter(|session| session.has_selected_due() || session.has_round_due(now));
        let streams = due.map(|session| if session.is_live() { Class::Live } else { Class::CatchUp });
        let request = self
            .next_request()
            .map(|at| if self.requests[at].rank < Rank::Content { Class::CatchUp } else { Class::Bulk });
        let trailing = busy().any(Following::has_content_due).then_some(Class::CatchUp);
        streams.chain(request).chain(trailing).min()
    }

    /// The place of the first request whose session is flowing, and that need not wait for a job.
    fn next_request(&self) -> Option<usize> {
        self.requests.iter().position(|request| {
            let is_waiting = request.is_waiting
                || self.is_in_line && request.is_comparison()
                || request.is_pull() && self.pulling.contains(&request.rank);
            // What the app does not wait for is a part of catching up.
            let may_pass =
                |session: &Following| !session.is_gated() || request.rank == Rank::Awaited || request.is_payload();
            !is_waiting && self.sessions.following(request.channel).is_some_and(|it| it.is_flowing() && may_pass(it))
        })
    }

    /// The next frame, if the work that gave the connection its `class` yields one.
    pub fn next_frame(
        &mut self,
        visit: &mut Visit<'_>,
        means: &mut Means<'_>,
        class: Class,
        now: Now,
    ) -> Result<Option<Frame>, (Channel, Failure)> {
        let overdue = self.next_session(|it| it.has_heads_overdue(means.spaces, means.config, now));
        let is_app_waiting = || self.requests.iter().any(|request| self.awaited.has(request));
        let (channel, step) = if let Some(channel) = self.next_session(Following::has_selected_due) {
            (channel, Step::Selected)
        } else if let Some(channel) = overdue.filter(|_| self.round_lead <= 0 || !is_app_waiting()) {
            (channel, Step::Round)
        } else {
            let round = self.next_session(|session| session.has_round_due(now)).map(|channel| (channel, Step::Round));
            let is_put_off =
                |at: &usize| means.is_crowded && class == Class::CatchUp && self.requests[*at].rank == Rank::Content;
            let request = self.next_request().filter(|at| !is_put_off(at));
            let request = request.map(|at| (self.requests[at].channel, Step::Request(at)));
            let is_urgent = self.next_request().is_some_and(|at| self.requests[at].rank == Rank::Awaited);
            let trailing = || self.next_session(Following::has_content_due).map(|channel| (channel, Step::Trailing));
            let other = request.or_else(trailing).filter(|_| class > Class::Live);
            let Some(next) = (if self.round_lead <= 0 && !is_urgent { round.or(other) } else { other.or(round) })
            else {
                return Ok(None);
            };
            next
        };
        let outcome = self.take_step(visit, means, channel, step, now);
        if !matches!(outcome, Err(Failure::Stop(Stop::NeedsNode))) {
            self.last_channel = channel;
        }
        match outcome {
            Ok(message) => {
                let session = self.sessions.get_mut(&channel).and_then(Session::following_mut);
                if let Some(proof) = session.and_then(Following::take_proof) {
                    self.port.push_made(channel, Frame::of(&proof), false);
                }
                let frame = message.map(|message| Frame::of(&message));
                let bytes = frame.as_ref().map_or(0, Frame::len) as isize;
                self.round_lead = match step {
                    Step::Selected => self.round_lead,
                    Step::Round => self.round_lead.min(0) + bytes,
                    Step::Request(_) if overdue.is_some() => self.round_lead.max(0) - OVERDUE_SHARES * bytes,
                    Step::Request(_) | Step::Trailing => self.round_lead.max(0) - bytes,
                };
                Ok(frame)
            }
            Err(failure) => Err((channel, failure)),
        }
    }

    fn next_session(&self, is_due: impl Fn(&Following) -> bool) -> Option<Channel> {
        self.sessions.busy_after(self.last_channel).find(|(_, session)| is_due(session)).map(|(channel, _)| channel)
    }

    fn take_step(
        &mut self,
        visit: &mut Visit<'_>,
        means: &mut Means<'_>,
        channel: Channel,
        step: Step,
        now: Now,
    ) -> Result<Option<ToDevice>, Failure> {
        let Means { config: settings, spaces, runs, desk, .. } = means;
        if let Step::Request(at) = step
            && self.requests[at].is_comparison()
            && !self.finds_job(at, &mut desk.answering)
        {
            return Ok(None);
        }
        let session = self.sessions.get_mut(&channel).and_then(Session::following_mut).ok_or(End::Unavailable)?;
        let space = spaces.get(session.space).ok_or(End::Unavailable)?;
        // Few sizes, since each has runs of its own.
        let (wanted, usual) = (self.gauge.frame_bytes, settings.frame_bytes);
        let config =
            &Config { frame_bytes: if wanted < usual { 1 << wanted.ilog2() } else { usual }, ..(*settings).clone() };
        session.is_thin = wanted < usual;
        session.is_known_thin = wanted < usual.min(THIN_FRAME_BYTES);
        let turn = &mut Turn { visit, space, reader: Some(self.device), config, runs, now };
        let is_seated = session.ring().is_some();
        assert!(!is_seated || session.may_be_answered_seated(turn.space), "a turn begins by taking such seats away");
        let members = if is_seated { None } else { session.members_frame(turn)? };
        if members.is_some() || !session.is_flowing() {
            return Ok(members);
        }
        let at = match step {
            Step::Selected | Step::Trailing => return session.selected_frame(turn),
            Step::Round => return session.round_frame(turn),
            Step::Request(at) => at,
        };
        let space = session.space;
        if let Want::Fetch(ty, Fetch::Compare(_)) = &self.requests[at].want {
            turn.visit.origin(space)?.refer_to_owner(self.device)?;
            // A device that has yet to pull the cutoff's parents would take the period's objects for lost.
            if turn.visit.origin(space)?.has_expired(ty)? {
                return Ok(self.take_request(desk, at).map(|request| soon(request.id)));
            }
            // A comparison is about one instant.
            let (before, instant) = session.frame_before_answer(turn, ty)?;
            if let Some(instant) = instant {
                self.begin_answers(channel, desk, (&*visit.origin(space)?, &ty.clone()), &instant, now)?;
            }
            return Ok(before);
        }
        if let Want::Fetch(ty, Fetch::Page { .. } | Fetch::Pull { .. }) = &self.requests[at].want
            && !session.is_in_order(turn.space, ty)
        {
            return Ok(self.take_request(desk, at).map(|request| soon(request.id)));
        }
        let (permit, request) = (session.permit().clone(), &self.requests[at]);
        let id = request.id;
        let answer = match &request.want {
            // Its answer would not pass, so none is made.
            _ if request.content_type().is_some_and(|ty| !permit.reads(ty)) => {
                return Ok(self.take_request(desk, at).map(|request| refusal(id, request.is_payload())));
            }
            Want::Fetch(_, Fetch::Page { .. }) => {
                self.answer_page(at, turn.space, turn.runs, desk, settings.page_bytes, now)
            }
            Want::Answered(_) => match self.take_request(desk, at) {
                Some(Request { want: Want::Answered(answer), .. }) => Some(answer),
                _ => None,
            },
            Want::Fetch(..) | Want::Payload(..) => {
                let mut origin = visit.origin(space)?;
                let request = self.take_request(desk, at).ok_or(End::Unavailable)?;
                self.ask_origin(&mut *origin, space, request, desk, settings)
            }
        };
        let Some(mut answer) = answer else { return Ok(None) };
        if let Some(rest) = answer.split_off_rest(self.gauge.frame_bytes) {
            self.add_first(desk, Request::new(channel, id, Want::Answered(rest)));
        }
        Ok(Some(answer.open(&permit)))
    }

    /// Passes on a pull or a request for a payload, and gives the answer if there is one at once.
    fn ask_origin(
        &mut self,
        origin: &mut dyn Origin,
        space: SpaceId,
        asked: Request,
        desk: &mut Desk,
        config: &Config,
    ) -> Option<Guarded> {
        let (channel, request, ty) = (asked.channel, asked.id, asked.content_type().cloned());
        let forwarded = Forwarded { conn: self.id, channel, request, ty, is_payload: asked.is_payload() };
        match asked.want {
            Want::Payload(key, part) => {
                if origin.has_lost(&key) {
                    self.push(&ToDevice::PayloadLost { channel, tree: key.tree });
                }
                origin.payload_part(forwarded, key, part)
            }
            Want::Fetch(ty, Fetch::Pull { trees, urgent }) => {
                let max_bytes = config.page_bytes.min(ANSWER_FRAMES * self.gauge.frame_bytes);
                let subject = Subject::Pull { ty, trees, is_urgent: urgent };
                let read = Read { asker: Asker::Device(self.id, channel), request, space, subject, max_bytes };
                match origin.read(forwarded, read) {
                    Reader::Job(read) => self.begin_read(desk, read),
                    Reader::Owner => {}
                    Reader::Nobody => return Some(Guarded::new(space, None, soon(request))),
                }
                None
            }
            Want::Fetch(_, Fetch::Compare(_) | Fetch::Page { .. }) | Want::Answered(_) => {
                unreachable!("those are answered without the origin")
            }
        }
    }
}

#[derive(Debug, Clone, Copy)]
enum Step {
    Selected,
    Round,
    Trailing,
    Request(usize),
}
