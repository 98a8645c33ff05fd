//! The requests that one relay has passed on to its owner, from their arrival until their answers leave.
//!
//! Several are worked on at once, and those of one kind are answered in order.

use std::collections::VecDeque;

use instep_wire::RequestId;

use super::note::Asked;
use crate::permit::Guarded;

/// The most of one kind that wait, and the most that have been begun and not sent.
const MOST_ASKED: usize = 1 << 13;
const MOST_BEGUN: usize = 8;

#[derive(Debug, Default)]
struct Lane {
    asked: VecDeque<(RequestId, Asked)>,
    begun: VecDeque<(RequestId, Option<Guarded>)>,
}

impl Lane {
    fn may_begin(&self) -> bool {
        !self.asked.is_empty() && self.begun.len() < MOST_BEGUN
    }

    fn has_answer(&self) -> bool {
        self.begun.front().is_some_and(|(_, answer)| answer.is_some())
    }
}

/// The next thing to do for a relay.
pub(crate) enum Inquiry {
    /// Its answer goes to [`Inquiries::answer`], now or later.
    Begin(RequestId, Asked),
    Send(Guarded),
}

#[derive(Debug, Default)]
pub(crate) struct Inquiries {
    /// What an app waits for, other pulls, and payloads. They take turns.
    lanes: [Lane; 3],
    next_lane: usize,
}

impl Inquiries {
    /// Queues a request, and says whether there was room.
    pub fn ask(&mut self, request: RequestId, asked: Asked) -> bool {
        let lane = &mut self.lanes[match asked {
            Asked::LookUp { .. } | Asked::Pull { is_urgent: true, .. } => 0,
            Asked::Pull { .. } => 1,
            Asked::Payload(..) => 2,
        }];
        let has_room = lane.asked.len() < MOST_ASKED;
        if has_room {
            lane.asked.push_back((request, asked));
        }
        has_room
    }

    pub fn has_next(&self) -> bool {
        self.lanes.iter().any(|lane| lane.may_begin() || lane.has_answer())
    }

    pub fn next(&mut self) -> Option<Inquiry> {
        for _ in 0..self.lanes.len() {
            self.next_lane = (self.next_lane + 1) % self.lanes.len();
            let lane = &mut self.lanes[self.next_lane];
            if lane.has_answer() {
                return lane.begun.pop_front()?.1.map(Inquiry::Send);
            } else if lane.may_begin() {
                let (request, asked) = lane.asked.pop_front()?;
                lane.begun.push_back((request, None));
                return Some(Inquiry::Begin(request, asked));
            }
        }
        None
    }

    pub fn answer(&mut self, request: RequestId, answer: Guarded) {
        let mut begun = self.lanes.iter_mut().flat_map(|lane| &mut lane.begun);
        if let Some((_, place)) = begun.find(|(begun, place)| *begun == request && place.is_none()) {
            *place = Some(answer);
        }
    }
}
