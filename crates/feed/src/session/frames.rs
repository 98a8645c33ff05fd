//! Which frame a session sends next: in a round, in a flush, or ahead of an answer.
//!
//! Each function gives no frame if a job has to make it first. The session then stands still until that has ended.

use std::{sync::Arc, time::Duration};

use instep_wire::{End, Goal, Now, Stamp, ToDevice};

use super::{
    following::{ECHO, Following, NextRound, QUIET},
    pausing::Pause,
};
use crate::{
    failure::Failure,
    port::beat_digest,
    space::{FLUSH, MEMBERS, Mark, Space},
    stream::{Aim, Halt, Round, Turn, Walk, digest_and_leads},
};

/// How many different times within a beat its rounds can begin at.
const PHASES: u32 = 4;

/// A session that is before the histories asks for the first runs of this many types at a time.
const TYPES_AHEAD: usize = 32;

/// The longer a round is, the further its goal may move to one that others share: by a slot for each so many times the shortest
/// long round. At the highest rates that adds about a hundredth to its bytes.
const LONG_ROUNDS_PER_SLOT: u64 = 16;
/// A join's goal has settled before its index begins.
const MOST_SLOTS: u64 = 32;

pub(super) type Framed = Result<Option<ToDevice>, Failure>;

impl Following {
    /// What must come before any other frame: the end, for a device that is no longer a member, or else new members.
    pub fn members_frame(&mut self, turn: &mut Turn<'_, '_>) -> Framed {
        assert!(self.ring.is_none(), "a session on a ring makes no frames");
        self.add_tracks(turn.space, |_| 0);
        self.renew_permit(turn)?;
        let history = &turn.space.types[MEMBERS];
        if self.is_attending() || !self.tracks[MEMBERS].has_news(history, history.changed, Aim::Content) {
            return Ok(None);
        }
        let goal = turn.take_cut()?;
        self.frame(turn, (MEMBERS, &goal, Aim::Content), turn.config.frame_bytes)
    }

    /// The next frame of the selected types outside a round, if any is due.
    pub fn selected_frame(&mut self, turn: &mut Turn<'_, '_>) -> Framed {
        let Some(mut walk) = self.flushing.take() else { return Ok(None) };
        if !self.find_news(turn.space, &mut walk) {
            self.content_owed_since = None;
            return Ok(None);
        }
        let mut frame = self.frame(turn, (walk.place, &walk.goal, walk.aim), turn.config.frame_bytes);
        if let Ok(Some(ToDevice::Feed { is_passing, .. })) = &mut frame {
            *is_passing = walk.passing.is_some();
        }
        walk.pass_turn(matches!(frame, Ok(Some(_))));
        self.flushing = Some(walk);
        frame
    }

    /// Moves `walk` on to the next type that has a frame, and says whether there is one.
    fn find_news(&self, space: &Space, walk: &mut Walk) -> bool {
        let has_news = |place: &usize| {
            let track = &self.tracks[*place];
            (track.is_selected() || walk.aim == Aim::Heads)
                && walk.passing.as_ref().is_none_or(|places| places.binary_search(place).is_ok())
                && track.has_news(&space.types[*place], walk.goal.offset, walk.aim)
        };
        let earlier = if walk.aim == Aim::Content { 0..walk.place.min(self.tracks.len()) } else { 0..0 };
        let mut due = (walk.place..self.tracks.len()).chain(earlier).filter(has_news);
        let next = if walk.aim == Aim::Content { self.most_wanted(space, &walk.goal, due) } else { due.next() };
        walk.place = next.unwrap_or(self.tracks.len());
        walk.is_through = next.is_none();
        next.is_some()
    }

    /// The next frame of the round, which begins if it is time.
    pub fn round_frame(&mut self, turn: &mut Turn<'_, '_>) -> Framed {
        if self.is_held() {
            self.end_members_turn();
            return Ok(None);
        }
        if let Some(what) = self.pause.as_mut().and_then(Pause::take_news).filter(|_| self.round.is_none()) {
            return Ok(Some(ToDevice::Withheld { channel: self.channel, what }));
        }
        let mut round = match self.round.take() {
            Some(round) => round,
            None => {
                let goal = turn.take_cut()?;
                self.begin_round(turn.space, goal, turn.now)
            }
        };
        if turn.now < self.lingers_until {
            round.resumes_at = self.lingers_until;
            self.round = Some(round);
            return Ok(None);
        }
        let mut frame = self.advance(turn, &mut round);
        if matches!(frame, Ok(None)) && round.walk.aim == Aim::Heads && round.walk.is_through {
            match turn.is_ready().and_then(|is_ready| Ok((is_ready, self.proof_for(turn, &round.walk.goal)?))) {
                Ok((is_ready, proof)) => {
                    self.end_round(turn, &round, is_ready);
                    self.prove_by(proof.filter(|_| is_ready));
                    return Ok(is_ready.then(|| self.closing_beat(turn, &round)).transpose()?);
                }
                Err(failure) => frame = Err(failure),
            }
        }
        self.round = Some(round);
        frame
    }

    pub(super) fn begin_round(&mut self, space: &Space, goal: Arc<Mark>, now: Now) -> Round {
        self.flushing = None;
        self.flushed = goal.offset;
        self.next_round.awaits_flush = false;
        if let Some(signing) = &mut self.signing {
            signing.round_at = now;
        }
        let mut round = self.new_round(space, self.token, goal, now);
        if self.next_round.is_regular && !self.is_awaited && !self.is_in_lockstep() {
            round.pace(self.changes_to(space, &round.walk.goal), self.beat);
            round.is_to_share = false;
        }
        round
    }

    pub(super) fn new_round(&self, space: &Space, token: u64, goal: Arc<Mark>, now: Now) -> Round {
        let changes = self.changes_to(space, &goal);
        let is_long = changes >= self.long_round_changes;
        let mut round = Round::new(token, goal, now);
        round.is_awaited = self.is_awaited;
        round.is_untold = self.behind;
        round.is_long = is_long;
        round.is_to_share = is_long;
        let slots = changes / LONG_ROUNDS_PER_SLOT / self.long_round_changes.max(1);
        round.shared_slots = slots.min(MOST_SLOTS).next_power_of_two() as u32;
        round
    }

    pub fn changes_to(&self, space: &Space, goal: &Mark) -> u64 {
        self.tracks.iter().zip(&space.types).map(|(track, history)| history.estimate(track.heads, goal.offset)).sum()
    }

    /// The round's next frame, unless it has to wait or has been through all types.
    fn advance(&mut self, turn: &mut Turn<'_, '_>, round: &mut Round) -> Framed {
        loop {
            if round.is_to_share
                && let Ok(shared) = turn.space.cuts.shared(&round.walk.goal, round.shared_slots, turn.now)
            {
                round.aim_at(shared, Aim::Content);
                round.is_to_share = false;
            }
            self.renew_goal(turn.space, round);
            // A goal has to hold all that the device has been shown.
            if std::mem::take(&mut round.is_untold) && self.furthest <= round.walk.goal.offset {
                let goal = Goal { token: round.token, cut: round.walk.goal.cut.clone() };
                return Ok(Some(ToDevice::Goal { channel: self.channel, goal }));
            }
            if self.find_news(turn.space, &mut round.walk) {
                if round.walk.aim == Aim::Content && self.is_content_overdue(turn, round) {
                    round.aim_at(turn.take_cut()?, Aim::Heads);
                    round.is_to_share = false;
                    continue;
                }
                if round.walk.aim == Aim::Content && self.is_listing_due(turn, round) {
                    return self.listing_frame(turn, round);
                }
                if let Some(frame) = self.overtaking_frame(turn, round).transpose() {
                    return frame.map(Some);
                }
                if !self.is_flowing() {
                    return Ok(None);
                }
                let frame = self.frame_for_goal(turn, round, round.walk.place, round.walk.aim)?;
                round.walk.pass_turn(frame.is_some());
                return Ok(frame);
            }
            if round.walk.aim == Aim::Heads {
                return Ok(None);
            }
            self.content_owed_since = None;
            let goal = round.walk.goal.clone();
            if round.is_to_share && round.shared_slots > 1 {
                // The link stands still for one slot at most.
                round.shared_slots /= 2;
                continue;
            } else if round.is_to_share {
                round.resumes_at = turn.space.cuts.shared(&goal, 1, turn.now).err().unwrap_or_default();
                return Ok(None);
            }
            round.aim_at(goal, Aim::Heads);
        }
    }

    /// The next frame of a type on its way to the round's goal.
    pub(super) fn frame_for_goal(
        &mut self,
        turn: &mut Turn<'_, '_>,
        round: &mut Round,
        place: usize,
        aim: Aim,
    ) -> Framed {
        let goal = &round.walk.goal;
        let mut frame = self.frame(turn, (place, goal, aim), round.piece_bytes(turn.config.frame_bytes))?;
        if let Some(ToDevice::Feed { batch, is_for_goal, state, .. }) = &mut frame {
            // An earlier span may have had to end first.
            *is_for_goal = state.is_none() || self.tracks[place].heads >= goal.offset;
            round.account(batch.len());
        }
        // Otherwise the link would stand still at the start of each type.
        let ahead = self.foreseen_types..self.tracks.len().min(place + TYPES_AHEAD);
        self.foreseen_types = self.foreseen_types.max(ahead.end);
        for later in ahead.filter(|later| *later != place) {
            self.tracks[later].foresee(turn, (later, &round.walk.goal), turn.config.frame_bytes);
        }
        Ok(frame)
    }

    /// Whether the heads are to run ahead of the content that is still owed. While the space goes on changing, they do so
    /// only if no `sync` waits: on a thin link that would never have the content for the heads that it has.
    fn is_content_overdue(&mut self, turn: &Turn<'_, '_>, round: &Round) -> bool {
        let since = self.content_owed_since.unwrap_or(round.began);
        let is_quiet = turn.now >= self.stopped_at(turn.space, turn.config);
        let is_overdue = turn.now >= since + self.content_patience(turn.config)
            && (is_quiet || !round.is_awaited)
            && self.signing.is_none();
        if is_overdue {
            self.content_owed_since = Some(since);
        }
        is_overdue
    }

    fn end_round(&mut self, turn: &Turn<'_, '_>, round: &Round, is_ready: bool) {
        let (goal, now) = (&round.walk.goal, turn.now);
        // Content that trails goes between rounds, so those must leave it room.
        self.content_owed_since.take_if(|_| self.tracks.iter().all(|track| track.trailing.is_none()));
        let beat = if self.content_owed_since.is_some() { self.beat.max(FLUSH * 8) } else { self.beat };
        let (due, age) = (round.began + beat, turn.space.cuts.age(goal, now));
        // Beats keep to a few phases, so that devices in step share their runs.
        let due = due - Duration::from_nanos((due.as_nanos() % (self.beat / PHASES).as_nanos()) as u64);
        self.rounded = goal.offset;
        self.owes_level_round = if round.is_awaited { round.overtaking.has_happened } else { self.owes_level_round };
        self.told_token = (!round.is_resumed).then_some(round.token);
        self.behind = !is_ready || age > self.beat + self.beat.max(FLUSH * 4);
        if is_ready && self.content_owed_since.is_none() {
            self.in_step_at = Some(now.saturating_sub(turn.space.age_of_heads(goal, now)));
        }
        // Otherwise a later barrier has passed, or a save is to be shown, and the next round is due.
        if round.token == self.token && !round.is_resumed && (round.is_awaited || !self.is_awaited) {
            self.next_round = match self.pause {
                Some(_) => NextRound::irregular(now + QUIET),
                None if self.is_in_lockstep() && turn.space.changed_since(goal.offset).next().is_some() => {
                    NextRound::irregular(self.lockstep_round_at().unwrap_or(now))
                }
                None => NextRound { is_regular: now < due, ..NextRound::irregular(due) },
            };
            self.is_awaited &= self.content_owed_since.is_some() || !is_ready;
        }
        if round.is_awaited && std::mem::replace(&mut self.echoed, round.token) != round.token {
            self.echo_until = Some(now + ECHO);
        }
    }

    fn closing_beat(&self, turn: &Turn<'_, '_>, round: &Round) -> Result<ToDevice, End> {
        let goal = &round.walk.goal;
        let (at_goal, leads) = digest_and_leads(turn.space, goal.offset, |place| self.tracks.get(place))?;
        // A signed cut has the members too.
        let do_members_lead = self.signing.is_some() && leads.iter().any(|lead| lead.place == MEMBERS);
        Ok(ToDevice::Beat {
            channel: self.channel,
            token: round.token,
            age_ms: turn.space.age_of_heads(goal, turn.now).as_millis().try_into().unwrap_or(u32::MAX),
            stamp: Stamp::of(turn.now),
            is_level: self.furthest <= goal.offset && !do_members_lead,
            digest: Some(beat_digest(at_goal, &leads)),
        })
    }

    /// The next frame of a type that has news.
    pub(super) fn frame(
        &mut self,
        turn: &mut Turn<'_, '_>,
        (place, goal, aim): (usize, &Arc<Mark>, Aim),
        piece_bytes: usize,
    ) -> Framed {
        let earlier = self.kept_cut(place).filter(|kept| kept.offset < goal.offset);
        let goal = earlier.as_ref().unwrap_or(goal);
        let proof = self.proof_for(turn, self.tracks[place].next_cut(goal))?;
        let track = &mut self.tracks[place];
        let aim = if proof.is_some() && track.is_selected() { Aim::Content } else { aim };
        if place != MEMBERS {
            self.furthest = self.furthest.max(goal.offset);
        }
        match track.frame(turn, (place, goal, aim), piece_bytes) {
            Ok(mut fed) => {
                if track.trailing.is_some() {
                    self.content_owed_since.get_or_insert(turn.now);
                }
                let proof = proof.filter(|_| fed.state.is_some());
                // Its reader would take an honest box for a liar.
                if proof.as_ref().is_some_and(|cut| Some(cut.state(&turn.space.types[place].ty)) != fed.state) {
                    return Err(End::Unavailable.into());
                }
                self.prove_by(proof);
                fed.bring_codebook(&mut self.tracks, place);
                self.stand_still_at_kept_cut(turn.space, place, turn.now);
                *(if self.behind { &mut self.late_bytes } else { &mut self.live_bytes }) += fed.batch.len();
                Ok(Some(fed.message(self.channel, &turn.space.types[place].ty)))
            }
            Err(Halt::Waits(key)) if !turn.runs.jobs.is_crowded() => {
                turn.runs.wait(*key, self.conn, self.channel);
                self.waiting = Some(place);
                Ok(None)
            }
            Err(Halt::Waits(_)) => Err(End::Unavailable.into()),
            Err(Halt::Fails(failure)) => Err(failure),
        }
    }
}
