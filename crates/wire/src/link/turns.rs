//! Taking turns to upload, at a site whose box hands them out.
//!
//! A crowd cannot keep a full queue short by its delay alone, since each device has to send to learn anything. So only a few
//! upload at a time, and those still yield. [`Turns`] is a device's side, and [`Line`] the box's.
//!
//! The box is not trusted. A device times its turn itself, and takes one unasked if the link is idle, or it has waited for too long.

use std::{collections::VecDeque, time::Duration};

use crate::{ConnId, Now, ToNode};

/// A turn lasts this long, or so many round trips, in which a window can grow.
const TURN: Duration = Duration::from_secs(2);
const TURN_ROUND_TRIPS: u32 = 20;
/// The box gives the place of a device that has not ended its turn by then to the next.
const LONGEST_TURN: Duration = Duration::from_secs(12);
const LONGEST_WAIT: Duration = Duration::from_secs(120);
/// Those who wait for a box that has gone do so for up to twice this, since it may be restarting.
const GRACE: Duration = Duration::from_secs(8);
/// There are so many places, or one for each so much that the uplink has lately carried.
const LEAST_PLACES: usize = 3;
const PLACE_BYTES_PER_S: f64 = 200e3;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum State {
    /// It has nothing to upload, or no box.
    #[default]
    Free,
    Waiting {
        since: Now,
        until: Now,
    },
    Holding {
        until: Now,
        /// When it last had something to send.
        busy_at: Now,
    },
}

/// A device's place in its box's line.
#[derive(Debug, Default)]
pub struct Turns {
    state: State,
    /// The connection to the box that has been asked.
    referee: Option<ConnId>,
    /// What it has uploaded since it last told the box.
    sent_bytes: u64,
    is_given: bool,
    is_idle: bool,
    /// When the last turn began.
    pub(super) began_at: Option<Now>,
    /// When to look again.
    wake_at: Option<Now>,
}

impl Turns {
    /// Since when it has been waiting, if it is.
    pub fn waits_since(&self) -> Option<Now> {
        if let State::Waiting { since, .. } = self.state { Some(since) } else { None }
    }

    /// Takes in a [`Turn`](crate::ToDevice::Turn) that has come on `conn`.
    pub fn note_given(&mut self, conn: ConnId) {
        self.is_given |= self.referee == Some(conn);
    }

    /// Takes in that nobody is using the link, whatever the box says.
    pub(super) fn note_idle(&mut self) {
        self.is_idle = true;
    }

    /// Counts the bytes of a payload.
    pub fn note_sent(&mut self, bytes: usize) {
        self.sent_bytes += bytes as u64;
    }

    /// What to tell the box on the connection `referee`, if anything. The device `is_busy` while a node waits for a payload.
    pub fn poll(&mut self, referee: Option<ConnId>, is_busy: bool, round_trip: Duration, now: Now) -> Option<ToNode> {
        let is_new = std::mem::replace(&mut self.referee, referee) != referee;
        let is_given = std::mem::take(&mut self.is_given) && !is_new;
        let is_idle = std::mem::take(&mut self.is_idle);
        let waiting = State::Waiting { since: now, until: now + LONGEST_WAIT };
        // A node asks for the next part within a round trip or two.
        let lull = 2 * round_trip + TURN / 20;
        let (state, tells) = match self.state {
            State::Free if is_busy && referee.is_some() => (waiting, true),
            State::Free => (State::Free, false),
            State::Waiting { .. } if !is_busy => (State::Free, true),
            State::Waiting { .. } if is_idle && referee.is_none() => (State::Free, false),
            State::Waiting { since, until } if referee.is_none() => {
                let phase = f64::from(since.subsec_micros() % 1000) / 1000.0;
                let until =
                    if is_new { now + now.saturating_sub(since).min(GRACE).mul_f64(1.0 + phase) } else { until };
                (if now < until { State::Waiting { since, until } } else { State::Free }, false)
            }
            State::Waiting { since, .. } if is_given || is_idle || now >= since + LONGEST_WAIT => {
                self.began_at = Some(now);
                let longest = LONGEST_TURN - TURN;
                let length = if is_idle { longest } else { (TURN_ROUND_TRIPS * round_trip).clamp(TURN, longest) };
                (State::Holding { until: now + length, busy_at: now }, false)
            }
            State::Waiting { since, .. } => (State::Waiting { since, until: since + LONGEST_WAIT }, is_new),
            State::Holding { until, .. } if is_busy && now >= until => {
                (if referee.is_some() { waiting } else { State::Free }, true)
            }
            State::Holding { until, .. } if is_busy => (State::Holding { until, busy_at: now }, false),
            State::Holding { until, busy_at } if now >= until.min(busy_at + lull) => (State::Free, true),
            holding @ State::Holding { .. } => (holding, false),
        };
        self.state = state;
        self.wake_at = match state {
            State::Free => None,
            State::Holding { until, busy_at } if !is_busy => Some(until.min(busy_at + lull)),
            State::Waiting { until, .. } | State::Holding { until, .. } => Some(until),
        };
        let wants_more = self.waits_since().is_some();
        referee.filter(|_| tells).map(|_| ToNode::Turn { sent_bytes: std::mem::take(&mut self.sent_bytes), wants_more })
    }

    /// When [`Turns::poll`] is due if nothing happens.
    pub fn next_wake(&self) -> Option<Now> {
        self.wake_at
    }
}

/// The devices that upload through one uplink, or want to.
#[derive(Debug, Default)]
pub struct Line {
    /// Each with the latest end of its turn.
    holders: Vec<(ConnId, Now)>,
    /// Those that have just come, and those that are back for more. They go in turn, so one photo need not wait for a crowd's.
    waiting: [VecDeque<ConnId>; 2],
    is_next_back: bool,
    /// What the uplink has lately carried, as of that time.
    pace: (f64, Now),
}

impl Line {
    /// Takes in a [`ToNode::Turn`].
    pub fn note(&mut self, conn: ConnId, sent_bytes: u64, wants_more: bool, now: Now) {
        let was_holding = self.holders.iter().any(|(holder, _)| *holder == conn);
        self.keep(|other| other != conn);
        if was_holding {
            self.pace = (self.bytes_per_s(now) + sent_bytes as f64 / LONGEST_TURN.as_secs_f64() * 3.0, now);
        }
        if wants_more {
            self.waiting[usize::from(was_holding)].push_back(conn);
        }
    }

    fn bytes_per_s(&self, now: Now) -> f64 {
        let (pace, at) = self.pace;
        pace * (-now.saturating_sub(at).div_duration_f64(LONGEST_TURN / 3)).exp()
    }

    /// Forgets all but the connections that are `kept`.
    pub fn keep(&mut self, kept: impl Fn(ConnId) -> bool) {
        self.holders.retain(|(conn, _)| kept(*conn));
        for waiting in &mut self.waiting {
            waiting.retain(|conn| kept(*conn));
        }
    }

    /// The next connection to be given a turn, if a place is free.
    pub fn give(&mut self, now: Now) -> Option<ConnId> {
        self.holders.retain(|(_, until)| now < *until);
        if self.holders.len() >= LEAST_PLACES.max((self.bytes_per_s(now) / PLACE_BYTES_PER_S) as usize) {
            return None;
        }
        let first = usize::from(self.is_next_back);
        let conn = self.waiting[first].pop_front().or_else(|| self.waiting[1 - first].pop_front())?;
        self.is_next_back = !self.is_next_back;
        self.holders.push((conn, now + LONGEST_TURN));
        Some(conn)
    }

    /// Whether anybody waits for a place.
    pub fn is_any_waiting(&self) -> bool {
        self.waiting.iter().any(|waiting| !waiting.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_takes_a_turn_unasked_after_two_minutes_although_the_link_is_never_idle() {
        let (mut turns, referee) = (Turns::default(), Some(ConnId(1)));
        let mut waits = |second| {
            turns.poll(referee, true, Duration::from_millis(40), Now::from_secs(second));
            turns.waits_since().is_some()
        };
        assert_eq!([0, 119, 120, 121, 122].map(&mut waits), [true, true, false, false, true]);
    }

    #[test]
    fn a_place_goes_to_the_next_if_its_holder_never_ends_its_turn() {
        let mut line = Line::default();
        for conn in (0..5).map(ConnId) {
            line.note(conn, u64::MAX, true, Now::ZERO);
        }
        let mut given = |now| Vec::from_iter(std::iter::from_fn(|| line.give(now)).map(|conn| conn.0));
        assert_eq!([Now::ZERO, TURN, LONGEST_TURN].map(&mut given), [vec![0, 1, 2], vec![], vec![3, 4]]);
    }
}
