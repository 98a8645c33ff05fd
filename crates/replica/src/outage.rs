//! A jittered pause that grows with the time since things last worked, so that it adds at most a quarter to an outage.

use std::time::Duration;

use instep_wire::Now;
use rand::Rng;

use crate::core::Core;

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Outage {
    failing_since: Option<Now>,
    pub until: Now,
}

impl Outage {
    pub fn length(&self, now: Now) -> Duration {
        now.saturating_sub(self.failing_since.unwrap_or(now))
    }

    pub fn pause(&mut self, core: &mut Core) {
        self.pause_up_to(core, LONGEST_PAUSE);
    }

    pub fn pause_up_to(&mut self, core: &mut Core, longest: Duration) {
        let now = core.clock.now;
        let outage = now.saturating_sub(*self.failing_since.get_or_insert(now));
        let longest = (SHORTEST_PAUSE + outage / 4).min(longest);
        self.until = now + longest.mul_f64(core.rng.random_range(0.5..=1.0));
        core.clock.wake(self.until);
    }
}
