//! Read barriers for single objects, which tell a caller when the index is as recent as its call.
//!
//! Skipped heads come only on the beat, and a catch-up brings the oldest first. So an index that is complete can still
//! lack an object, or have an old version of it. Nothing is kept for a caller, so one that gives up has nothing to cancel.

use instep_model::TypeName;
use instep_wire::Now;

use super::look_ups::Call;
use crate::{core::Core, stream::Stream};

/// The moment of one call of [`Replica::ask_barrier`](crate::Replica::ask_barrier).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Barrier {
    token: u64,
    pub(super) call: Call,
    asked_at: Now,
}

impl Barrier {
    /// Whether a dial that began with it can still get through.
    pub(super) fn is_recent(self, now: Now) -> bool {
        now < self.asked_at + instep_wire::limits::LONGEST_DIAL
    }
}

/// How far an object is with a [`Barrier`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Passage {
    /// Its known heads cover all that was saved before the barrier. If the index lacks it, nothing was.
    Passed,
    /// A node has been heard since the call, and the answer is on its way.
    Awaited,
    /// No node has been heard since the call, so the device may be offline without knowing it yet.
    Unanswered,
    /// No answer can come for now: no node serves the space, or the device can take nothing in.
    OutOfReach,
}

/// All that a [`Passage`] other than [`Passage::Unanswered`] depends on.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct Outlook {
    /// The sum of the types' tokens.
    tokens: u64,
    /// How many look-ups have passed.
    look_ups: u64,
    /// The calls up to this time can get no answer.
    hopeless_to: Option<Now>,
}

#[derive(Debug, Default)]
pub(super) struct Barriers {
    /// The highest token that a caller has been given, and when that last was.
    wanted: u64,
    wanted_at: Now,
    /// The highest that all types have passed, in any session.
    passed: u64,
    told: Outlook,
}

impl Barriers {
    pub fn ask(&mut self, token: u64, call: Call, now: Now) -> Barrier {
        self.wanted = token;
        self.wanted_at = now;
        Barrier { token, call, asked_at: now }
    }

    /// Whether a caller waits for the barrier with this `token`.
    pub fn need(&self, token: u64) -> bool {
        self.wanted >= token
    }

    /// The highest token that all types have passed.
    pub fn passed(&self) -> u64 {
        self.passed
    }

    /// The time of the last call, unless it has passed.
    pub fn last_call(&self) -> Option<Now> {
        (self.passed < self.wanted).then_some(self.wanted_at)
    }

    /// Whether anything has happened since the last call that a waiting caller should look at.
    pub fn have_moved(&mut self, core: &Core, stream: &Stream, look_ups: u64, hopeless_to: Option<Now>) -> bool {
        if self.passed >= self.wanted {
            return false;
        }
        let following = stream.following().filter(|_| !core.store.needs_scrub());
        let tokens = following.iter().flat_map(|it| it.types().keys().map(|ty| it.passed_by(core, ty))).sum();
        let outlook = Outlook { tokens, look_ups, hopeless_to };
        let passed = following.map_or(0, |following| following.passed_by_all(core));
        let has_moved = passed > self.passed || outlook != self.told;
        self.passed = self.passed.max(passed);
        self.told = outlook;
        has_moved
    }

    pub fn passage(
        &self,
        core: &Core,
        stream: &Stream,
        (barrier, ty): (Barrier, Option<&TypeName>),
        hopeless_to: Option<Now>,
    ) -> Passage {
        let following = stream.following().filter(|_| !core.store.needs_scrub());
        let passed = following.zip(ty).map_or(0, |(following, ty)| following.passed_by(core, ty));
        if self.passed.max(passed) >= barrier.token {
            Passage::Passed
        } else if hopeless_to >= Some(barrier.asked_at) {
            Passage::OutOfReach
        } else if stream.has_heard_node_since(core, barrier.asked_at) {
            Passage::Awaited
        } else {
            Passage::Unanswered
        }
    }
}
