//! How the core thread's time is divided between saving and serving devices, when both have more to do than fits.
//!
//! Steps of either can take far longer than a slice, so taking turns is not enough: whichever has the longer steps would
//! starve the other. Saves that fall behind stop the barriers, and a feed that falls behind loses its relays.

use std::time::Duration;

/// How long the core stays with one thing while others may be waiting. A save takes three turns on each of two nodes, so
/// this bounds what a crowd of readers can add to it.
pub(crate) const SLICE: Duration = Duration::from_micros(500);
/// Saving gets this many times as much as serving.
const SAVING_WEIGHT: u32 = 2;
/// The most of one step that the other side makes up for.
const MOST_OWED: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(crate) struct Shares {
    /// What saving is owed, after a long step of serving.
    owed: Duration,
}

impl Shares {
    /// How long devices may be served after a step of saving that `took` so long, and that left it `behind` or not.
    pub(crate) fn after_saving(&mut self, took: Duration, behind: bool) -> Duration {
        let earned = took.saturating_sub(self.owed).min(MOST_OWED) / SAVING_WEIGHT;
        self.owed = if behind { self.owed.saturating_sub(took) } else { Duration::ZERO };
        if behind { earned } else { earned.max(SLICE) }
    }

    /// Notes that serving `took` so long, where it was `allowed` that.
    pub(crate) fn served(&mut self, took: Duration, allowed: Duration) {
        self.owed = (self.owed + took.saturating_sub(allowed) * SAVING_WEIGHT).min(MOST_OWED);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentage of a second that serving gets, with steps of these lengths and no end of work.
    fn serving_percent(saving_us: u64, serving_us: u64, behind: bool) -> u128 {
        let (mut shares, mut saving, mut serving) = (Shares::default(), Duration::ZERO, Duration::ZERO);
        while saving + serving < Duration::from_secs(10) {
            saving += Duration::from_micros(saving_us);
            let allowed = shares.after_saving(Duration::from_micros(saving_us), behind);
            let took = Duration::from_micros((allowed.as_nanos() as u64).div_ceil(1000 * serving_us) * serving_us);
            shares.served(took, allowed);
            serving += took;
        }
        serving.as_nanos() * 100 / (saving + serving).as_nanos()
    }

    #[test]
    fn neither_starves_the_other_however_long_its_steps() {
        for (saving_us, serving_us) in [(30_000, 5), (300, 20_000), (700, 700), (10, 3)] {
            let percent = serving_percent(saving_us, serving_us, true);
            assert!((32..=34).contains(&percent), "{percent}% with steps of {saving_us} and {serving_us} µs");
        }
    }

    #[test]
    fn serving_gets_all_that_saving_leaves() {
        assert!(serving_percent(10, 5, false) >= 95 && serving_percent(10, 20_000, false) >= 99);
    }
}
