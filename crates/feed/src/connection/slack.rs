//! Whether the serving thread has time to spare for devices that widen.
//!
//! The scheduler's shares count bytes on this thread. They do not show what a page costs the sockets' threads or the saver, with
//! which it may share a processor. How late this thread comes back to its timers does.

use std::time::Duration;

use instep_wire::Now;

/// After a turn of widening, the thread is due back within this time.
const PROBE_AFTER: Duration = Duration::from_millis(20);
/// Beyond this, its being late holds up live changes.
const LATE: Duration = Duration::from_millis(20);
/// A node that was frozen does not owe all of that time.
const LONGEST_REST: Duration = Duration::from_secs(2);
/// A node counts as short of time for this long after a rest.
const AFTERMATH: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Slack {
    probe_at: Option<Now>,
    rests_until: Option<Now>,
}

impl Slack {
    pub fn note_widening(&mut self, now: Now) {
        self.probe_at.get_or_insert(now + PROBE_AFTER);
    }

    /// Takes in that the thread is at work. If it is late, widening rests for as long, so it keeps at least half of the time.
    pub fn note_time(&mut self, now: Now) {
        if let Some(planned) = self.probe_at.take_if(|planned| *planned <= now)
            && now > planned + LATE
        {
            self.rests_until = Some(now + LONGEST_REST.min(now - planned));
        }
    }

    pub fn is_resting(&self, now: Now) -> bool {
        self.rests_until.is_some_and(|until| now < until)
    }

    pub fn is_short_of_time(&self, now: Now) -> bool {
        self.rests_until.is_some_and(|until| now < until + AFTERMATH)
    }

    pub fn next_wake(&self, now: Now) -> Option<Now> {
        self.probe_at.or(self.rests_until.filter(|until| now < *until))
    }
}
