//! When the device goes through its unchecked puts: after each beat, and before a sync ends.

use instep_wire::Now;

use crate::outbox::Seq;

/// Numbers the reviews of a space, from 1.
pub(super) type ReviewNumber = u64;

#[derive(Debug, Default)]
pub(crate) struct Reviews {
    beat_at: Now,
    asked: ReviewNumber,
    begun: ReviewNumber,
    ended: ReviewNumber,
    /// The changes that reviews have written are numbered below this.
    pub written_below: Seq,
}

impl Reviews {
    /// Asks for a review, unless this beat has had one.
    pub fn note_beat(&mut self, at: Now) {
        if std::mem::replace(&mut self.beat_at, at) != at {
            self.ask();
        }
    }

    /// Asks for a review that has yet to begin.
    pub(super) fn ask(&mut self) -> ReviewNumber {
        self.asked = self.begun + 1;
        self.asked
    }

    /// Begins one if that is asked for, and says whether it has.
    pub fn begin(&mut self) -> bool {
        std::mem::replace(&mut self.begun, self.asked) < self.asked
    }

    pub fn end(&mut self) {
        self.ended = self.begun;
    }

    pub(super) fn has_ended(&self, review: ReviewNumber) -> bool {
        self.ended >= review
    }
}
