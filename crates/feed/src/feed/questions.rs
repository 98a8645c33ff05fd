//! What devices ask beside their streams. Each question waits for a barrier of its own, and its answer goes ahead of all streams.

use std::time::Duration;

use instep_model::SpaceId;
use instep_wire::{Answer, Challenge, Channel, ConnId, End, MerklePath, RequestId, ToDevice, limits::SOUNDING_BYTES};

use super::{state::Feed, waiting::Waiter};
use crate::{
    connection::{Connection, Question, Topic},
    origin::{Reader, origin_of},
    permit::Guarded,
    relay::Forwarded,
    requests::{Asker, Read, Subject},
    seam::{Cuts, Source, Standing},
};

/// The least time between two soundings on one connection.
const SOUNDING_PAUSE: Duration = Duration::from_secs(1);
/// A device that asks for no more than this gets only a trickle from its node. A busy node that keeps up is still far better,
/// and takes one such device after each pause, so that no crowd goes round.
const TRICKLE_SOUNDING_BYTES: u32 = 75_000;
const TRICKLE_PAUSE: Duration = Duration::from_millis(200);
/// A connection's further questions are dropped while so many wait.
const MOST_QUESTIONS: usize = 32;

impl Feed {
    /// Takes a device's request for a sounding. A node that would serve it no better says nothing, and so does one that is
    /// cut off, since it passes no barrier.
    pub(super) fn ask_for_sounding(&mut self, source: &mut impl Source, conn: ConnId, space: SpaceId, bytes: u32) {
        let has_time = self.has_time_for_a_return(space);
        let beats_a_trickle =
            bytes <= TRICKLE_SOUNDING_BYTES && self.now >= self.sounded_at + TRICKLE_PAUSE && self.keeps_up(space);
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        if (has_time || beats_a_trickle) && self.now >= connection.next_sounding_at {
            self.sounded_at = self.now;
            connection.next_sounding_at = self.now + SOUNDING_PAUSE;
            self.ask(source, conn, space, Topic::Sounding(bytes.min(*SOUNDING_BYTES.end())));
        }
    }

    /// Takes a challenge. A subscription's oldest stays, so that a box that asks without pause still gets answers.
    pub(super) fn take_challenge(
        &mut self,
        source: &mut impl Source,
        conn: ConnId,
        channel: Channel,
        request: RequestId,
        challenge: Challenge,
    ) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let Some(space) = connection.sessions.get(&channel).map(|session| session.space()) else { return };
        if matches!(source.cuts(space), Cuts::Relayed(_)) {
            // Its device would take silence for a box that has hung.
            if connection.sessions.following(channel).is_some_and(|stream| stream.is_put_off(self.now)) {
                self.send(conn, &ToDevice::Lacked { channel, changes: 0 });
            }
            return source.pass_on_challenge(space, (conn, channel, request), challenge);
        }
        let mut is_first = true;
        connection.questions.retain(|it| it.challenger() != Some(channel) || std::mem::take(&mut is_first));
        self.await_barrier(source, conn, space, Topic::Challenge { channel, request, challenge });
    }

    /// Has a question wait for its barrier, unless its connection has too many.
    pub(super) fn ask(&mut self, source: &mut impl Source, conn: ConnId, space: SpaceId, topic: Topic) {
        let open = |it: &Connection| it.questions.iter().filter(|it| it.challenger().is_none()).count() + it.look_ups;
        if self.connections.get(&conn).is_some_and(|connection| open(connection) < MOST_QUESTIONS) {
            self.await_barrier(source, conn, space, topic);
        }
    }

    fn await_barrier(&mut self, source: &mut impl Source, conn: ConnId, space: SpaceId, topic: Topic) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let barrier = origin_of(space, source, &mut self.relays).barrier();
        connection.questions.push(Question { space, barrier, topic });
        self.waiting.add(space, barrier, Waiter::Questions(conn));
    }

    /// Answers those of a connection's questions whose barriers are decided.
    pub(super) fn answer_questions(&mut self, source: &mut impl Source, conn: ConnId) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let (device, mut unanswered) = (connection.device, Vec::new());
        for question in std::mem::take(&mut connection.questions) {
            let space = question.space;
            let standing = origin_of(space, source, &mut self.relays).standing(Some(question.barrier));
            let is_admitted = match standing {
                Standing::Waiting => {
                    connection.questions.push(question);
                    continue;
                }
                Standing::Ready => {
                    let is_member = origin_of(space, source, &mut self.relays).is_member(&device) == Ok(true);
                    is_member && !source.is_closed_to(space, &device)
                }
                Standing::Ended(_) => false,
            };
            match question.topic {
                Topic::Challenge { channel, .. } if !is_admitted => unanswered.push(channel),
                _ if !is_admitted => {}
                Topic::Sounding(bytes) => {
                    connection.push(&ToDevice::Sounding(vec![0; bytes as usize].into()));
                }
                Topic::Challenge { channel, request, challenge } => {
                    let origin = origin_of(space, source, &mut self.relays);
                    let followed = self.spaces.follow(|_| origin.last_changes(), space, self.now);
                    let place = origin.take_cut(followed, self.now).ok().and_then(|mark| mark.cut.0.first().copied());
                    if let Some(((signer, _), place)) = origin.signer().zip(place) {
                        let answer = Box::new(Answer::sign(signer, space, challenge, place));
                        connection.push(&ToDevice::Answer { channel, request, answer, path: MerklePath::default() });
                    } else {
                        unanswered.push(channel);
                    }
                }
                Topic::LookUp { channel, request, what } => {
                    let max_bytes = self.config.page_bytes.min(connection.gauge.frame_bytes);
                    let forwarded = Forwarded { conn, channel, request, ty: None, is_payload: false };
                    let (asker, subject) = (Asker::Device(conn, channel), Subject::LookUp(what));
                    let read = Read { asker, request, space, subject, max_bytes };
                    if let Reader::Job(read) = origin_of(space, source, &mut self.relays).read(forwarded, read) {
                        connection.begin_read(&mut self.desk, read);
                    }
                }
            }
        }
        // A box has one challenge on its way at a time, and would wait for ever. Its next subscription is told of any denial.
        for channel in unanswered {
            self.end_session(conn, channel, End::Unavailable);
        }
        self.schedule(conn);
    }

    /// On a relay, passes on the owner's answer to a look-up. Any revocation before it has come ahead of it.
    pub(super) fn pass_on_finding(&mut self, space: SpaceId, conn: ConnId, answer: Guarded) {
        let asker = self.relays.get(space).zip(self.connections.get(&conn));
        if let Some(permit) = asker.and_then(|(mirror, connection)| mirror.copy.members.permit(&connection.device)) {
            self.send(conn, &answer.open(&permit));
        }
    }
}
