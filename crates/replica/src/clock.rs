//! The time as the driver last gave it, and when the replica next wants a turn.

use instep_wire::Now;

/// The time, and the earliest moment at which something has asked to be looked at again.
#[derive(Debug)]
pub(crate) struct Clock {
    pub now: Now,
    pub wake_at: Option<Now>,
}

impl Clock {
    /// Whether `at` has come. If not, the replica wakes then.
    pub fn due(&mut self, at: Now) -> bool {
        if at > self.now {
            self.wake(at);
        }
        at <= self.now
    }

    pub fn wake(&mut self, at: Now) {
        self.wake_at = Some(self.wake_at.map_or(at, |earlier| earlier.min(at)));
    }

    /// Asks for another turn at once.
    pub fn again(&mut self) {
        self.wake(self.now);
    }
}
