//! One ring: who has a seat in it, and what it publishes at a flush.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use instep_model::DeviceId;
use instep_store::Offset;
use instep_wire::{Channel, ConnId, End, Frame, Now};

use super::{
    rider::{Ridden, Rider},
    streams::{Streams, can_follow},
    trail::{Effect, Stop, Trail},
};
use crate::{
    failure::Failure,
    port::{Audience, Pass, Piece, Seat, Slot},
    space::{Layout, MEMBERS, Mark, Space},
    stream::{Aim, Halt, Round, Turn, digest_and_leads},
};

/// A slot ends at the first chance after this size, so that a burst does not hold up the serving thread.
const SLOT_BYTES: usize = 1 << 20;
/// A ring whose jobs take this long is given up. Its sessions then wait, or leave, each by its own rules.
const PATIENCE: Duration = Duration::from_secs(1);

/// How far a ring has got with what was due.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Advance {
    Done,
    HasMore,
    AwaitsJob,
}

/// A new slot: the connections to tell of it, and what it comes to for them all.
pub(crate) struct Published {
    pub conns: Arc<[ConnId]>,
    pub bytes: usize,
}

/// The pieces for the next slot.
#[derive(Debug, Default)]
struct Draft {
    pieces: Vec<((Audience, Piece), Effect)>,
    bytes: usize,
    /// What they come to for all seats.
    sent_bytes: usize,
}

#[derive(Debug)]
pub(crate) struct Ring {
    beat: Duration,
    riders: BTreeMap<(ConnId, Channel), DeviceId>,
    /// Their connections, unless they have changed since the last slot.
    conns: Option<Arc<[ConnId]>>,
    layout: Layout,
    streams: Streams,
    trail: Trail,
    /// How it stands, or stood before the flush that is under way.
    stop: Stop,
    /// The cut that the content is on its way to.
    flushing: Option<Arc<Mark>>,
    round: Option<Round>,
    /// Since when it has not been through with what is due.
    busy_since: Option<Now>,
    /// Where the membership ended when its riders were last checked, and the number of the piece after that part of it.
    members: (Offset, u64),
    /// It publishes nothing more, and its seats are about to be given up.
    is_closed: bool,
}

impl Ring {
    /// One that stands where `rider` does.
    pub(super) fn new(rider: &Rider<'_>, space: &Space, now: Now) -> Option<Self> {
        let [content, heads] = [rider.flushed, rider.rounded].map(|offset| space.cuts.at_or_before(offset).cloned());
        let stop = Stop { content: content?, heads: heads?, round: 0, next_round: rider.next_round };
        Some(Self {
            beat: rider.beat,
            riders: BTreeMap::new(),
            conns: None,
            layout: space.layout(),
            streams: Streams::new(space.types.len()),
            trail: Trail::new(stop.clone(), now),
            stop,
            flushing: None,
            round: None,
            busy_since: None,
            members: (space.types[MEMBERS].changed, 0),
            is_closed: false,
        })
    }

    /// Finds the latest stop that `rider` is level with. Gives its pass, and the slot that ends there.
    pub(super) fn board(
        &mut self,
        conn: ConnId,
        device: DeviceId,
        rider: &Rider<'_>,
        space: &Space,
    ) -> Option<(Pass, Arc<Slot>)> {
        if self.is_closed || self.members.0 != space.types[MEMBERS].changed || self.layout != space.layout() {
            return None;
        }
        let selected: Vec<_> = rider.tracks.iter().map(|track| track.is_selected()).collect();
        let earliest = self.streams.earliest(&selected).unwrap_or(self.trail.end()).max(self.members.1);
        let is_level = |stop: &Stop| {
            let mut tracks = rider.tracks.iter().zip(&space.types).skip(MEMBERS + 1);
            stop.next_round <= rider.next_round
                && tracks.all(|(track, history)| can_follow(track, history, (stop.content.offset, stop.heads.offset)))
        };
        let mut stops = self.trail.stops().take_while(|(slot, _)| slot.end() >= earliest);
        let (last, stop) = stops.find(|(_, stop)| is_level(stop))?;
        self.streams.join(rider.tracks, (&stop.content, &stop.heads), space, last.end());
        self.riders.insert((conn, rider.channel), device);
        self.conns = None;
        let Rider { channel, token, .. } = *rider;
        let codebooks = rider.tracks.iter().map(|track| track.codebook).collect();
        Some((
            Pass {
                channel,
                device,
                token,
                selected,
                codebooks,
                proofs: rider.proofs.cloned(),
                first_round: stop.round + 1,
            },
            last.clone(),
        ))
    }

    pub(super) fn leave(&mut self, conn: ConnId, seat: &Seat) -> Ridden {
        self.riders.remove(&(conn, seat.pass.channel)).expect("a seat is its rider's");
        self.conns = None;
        self.streams.leave(&seat.pass.selected);
        let furthest = self.flushing.as_ref().unwrap_or(&self.stop.content).offset;
        Ridden {
            effects: self.trail.effects_on(seat).cloned().collect(),
            codebooks: seat.pass.codebooks.clone(),
            proofs: seat.pass.proofs.clone(),
            furthest,
        }
    }

    pub fn riders(&self) -> impl Iterator<Item = (ConnId, Channel, DeviceId)> {
        self.riders.iter().map(|(&(conn, channel), &device)| (conn, channel, device))
    }

    /// Sets out for the newest cut. Says whether it has something to publish, and when it next needs a flush.
    pub(super) fn flush(&mut self, space: &mut Space, now: Now) -> (bool, Now) {
        space.note_followed(now);
        if self.flushing.is_none() {
            // On a box, an idle space gets later signed cuts at the same offset. Only those include the answers to new challenges.
            let last = &self.stop.content;
            let is_later =
                |cut: &&Arc<Mark>| cut.offset > last.offset || space.has_signed_source && cut.number > last.number;
            self.flushing = space.cuts.newest().filter(is_later).cloned();
        }
        if let Some(round) = &mut self.round {
            round.flush(now);
        }
        let has_news = self.flushing.is_some() || self.has_new_members(space);
        let is_due = has_news || self.round.is_some() || now >= self.stop.next_round;
        (is_due && !self.is_closed, if self.is_closed { now + self.beat } else { self.next_flush(now).max(now) })
    }

    /// When it needs a flush if nothing changes.
    pub fn next_flush(&self, now: Now) -> Now {
        match self.stop.next_round {
            _ if self.round.is_some() || self.busy_since.is_some() => now,
            due if due <= now => due + self.beat,
            due => due,
        }
    }

    /// Whether its riders' permits have to be checked before it publishes anything.
    pub fn has_new_members(&self, space: &Space) -> bool {
        self.members.0 != space.types[MEMBERS].changed
    }

    /// Whether it can go on. Passes know nothing of a type that is new or gone.
    pub fn is_fit(&self, space: &Space, now: Now) -> bool {
        self.layout == space.layout() && self.busy_since.is_none_or(|since| now < since + PATIENCE)
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// Publishes the next slot. It tells of that unless it is empty.
    pub fn advance(&mut self, turn: &mut Turn<'_, '_>) -> Result<(Advance, Option<Published>), Failure> {
        assert!(!self.is_closed, "a closed ring is not due");
        let (is_ready, mut draft) = (turn.is_ready()?, Draft::default());
        let advance = match self.fill(turn, &mut draft, is_ready) {
            Ok(advance) => advance,
            Err(Halt::Waits(key)) => {
                turn.runs.foresee(*key);
                Advance::AwaitsJob
            }
            Err(Halt::Fails(failure)) => return Err(failure),
        };
        self.busy_since = (advance != Advance::Done).then(|| self.busy_since.unwrap_or(turn.now));
        let is_empty = draft.pieces.is_empty();
        self.trail.publish(draft.pieces, self.flushing.is_none().then(|| self.stop.clone()), turn.now);
        let conns = || self.riders.keys().map(|(conn, _)| *conn).collect();
        Ok((
            advance,
            (!is_empty)
                .then(|| Published { conns: self.conns.get_or_insert_with(conns).clone(), bytes: draft.sent_bytes }),
        ))
    }

    /// The membership comes first, then the content, and then the round, as in a session.
    fn fill(&mut self, turn: &mut Turn<'_, '_>, draft: &mut Draft, is_ready: bool) -> Result<Advance, Halt> {
        let frame_bytes = turn.config.frame_bytes;
        if self.has_new_members(turn.space) {
            let goal = turn.take_cut()?;
            while self.add(turn, draft, Audience::Selecting { place: MEMBERS }, &goal, frame_bytes)?.is_some() {}
            let sent_to = turn.space.types[MEMBERS].changed.min(goal.offset);
            self.members = (sent_to, self.trail.end() + draft.pieces.len() as u64);
        }
        if let Some(goal) = self.flushing.clone() {
            // Types take turns, so that a burst in one does not hold up the others.
            let mut places = Vec::from_iter(MEMBERS + 1..self.streams.types());
            while !places.is_empty() {
                if draft.bytes >= SLOT_BYTES {
                    return Ok(Advance::HasMore);
                }
                for place in std::mem::take(&mut places) {
                    let added = self.add(turn, draft, Audience::Selecting { place }, &goal, frame_bytes)?;
                    places.extend(added.map(|_| place));
                }
            }
            self.stop.content = goal;
            self.flushing = None;
        }
        let Some(mut round) = self.round.take().or_else(|| self.begin_round(turn.space, turn.now)) else {
            return Ok(Advance::Done);
        };
        let advance = self.fill_round(turn, draft, &mut round);
        if round.walk.place < self.streams.types() {
            self.round = Some(round);
        } else if is_ready {
            draft.pieces.push(self.closing_beat(turn.space, turn.now)?);
        }
        advance
    }

    /// The piece that ends a round. The skipped types are at its goal, and the selected ones may be beyond it.
    fn closing_beat(&self, space: &Space, now: Now) -> Result<((Audience, Piece), Effect), End> {
        let Stop { content, heads, round, next_round } = &self.stop;
        let (at_goal, leads) = digest_and_leads(space, heads.offset, |place| self.streams.content_track(place))?;
        let is_level = content.offset <= heads.offset;
        let beat = Piece::Beat {
            age: space.age_of_heads(heads, now),
            is_level,
            at_goal,
            leads,
            proof: heads.signed.get().cloned(),
        };
        Ok(((Audience::Round(*round), beat), Effect::Beat { goal: heads.offset, next_round: *next_round }))
    }

    fn begin_round(&mut self, space: &Space, now: Now) -> Option<Round> {
        let late = now.checked_sub(self.stop.next_round)?;
        self.stop.next_round += self.beat * (late.as_nanos() / self.beat.as_nanos() + 1) as u32;
        self.stop.heads = self.stop.content.clone();
        self.stop.round += 1;
        let mut round = Round::new(0, self.stop.heads.clone(), now);
        round.aim_at(self.stop.heads.clone(), Aim::Heads);
        round.pace(self.streams.skipped_changes(space, self.stop.heads.offset), self.beat);
        Some(round)
    }

    fn fill_round(&mut self, turn: &mut Turn<'_, '_>, draft: &mut Draft, round: &mut Round) -> Result<Advance, Halt> {
        let goal = round.walk.goal.clone();
        while round.walk.place < self.streams.types() {
            let audience = Audience::Skipping { place: round.walk.place, round: self.stop.round };
            let track = self.streams.get(round.walk.place, false).map(|stream| &stream.track);
            if !track.is_some_and(|it| it.has_news(&turn.space.types[round.walk.place], goal.offset, Aim::Heads)) {
                round.walk.place += 1;
            } else if !round.is_due(turn.now) {
                break;
            } else if draft.bytes >= SLOT_BYTES {
                return Ok(Advance::HasMore);
            } else {
                let bytes = self.add(turn, draft, audience, &goal, round.piece_bytes(turn.config.frame_bytes))?;
                round.account(bytes.unwrap_or(0));
            }
        }
        Ok(Advance::Done)
    }

    /// Adds a stream's next piece on the way to `goal` and gives its size, unless it has none or nobody wants it.
    fn add(
        &mut self,
        turn: &mut Turn<'_, '_>,
        draft: &mut Draft,
        audience: Audience,
        goal: &Arc<Mark>,
        piece_bytes: usize,
    ) -> Result<Option<usize>, Halt> {
        let (place, aim) = match audience {
            Audience::Selecting { place } => (place, Aim::Content),
            Audience::Skipping { place, .. } => (place, Aim::Heads),
            Audience::Round(_) => unreachable!("a beat is in no stream"),
        };
        let stream = self.streams.get(place, aim == Aim::Content);
        let Some(stream) = stream.filter(|it| it.track.has_news(&turn.space.types[place], goal.offset, aim)) else {
            return Ok(None);
        };
        let proof = stream.track.next_cut(goal).signed.get().cloned();
        let fed = stream.track.frame(turn, (place, goal, aim), piece_bytes)?;
        let proof = proof.filter(|_| fed.state.is_some());
        let (writers, codebook) =
            fed.content.as_ref().map(|run| (run.writers.clone(), run.codebook.clone())).unwrap_or_default();
        let frame = Frame::of(&fed.message(0, &turn.space.types[place].ty));
        let bytes = frame.len();
        draft.bytes += bytes;
        draft.sent_bytes += bytes * stream.seats;
        draft.pieces.push((
            (audience, Piece::Feed { frame, writers, codebook, proof }),
            Effect::Track(place, stream.track.clone().into()),
        ));
        Ok(Some(bytes))
    }
}
