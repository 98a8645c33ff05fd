//! Exponential backoff, for all that waits longer each time that it has failed.

use std::time::Duration;

/// A schedule of pauses that double, from the first to the longest. Its user keeps the count, or the last pause.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Backoff {
    /// The first pause.
    pub first: Duration,
    /// The longest.
    pub longest: Duration,
}

impl Backoff {
    /// The pauses from `first` to `longest`.
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { first, longest }
    }

    /// The pauses from `first` on that double at most so many times.
    pub const fn doubling(first: Duration, times: u32) -> Self {
        Self::new(first, first.saturating_mul(1 << times))
    }

    /// The pause that follows so many earlier ones.
    pub fn after(self, pauses: u32) -> Duration {
        self.first.saturating_mul(2u32.saturating_pow(pauses)).min(self.longest)
    }

    /// The pause that follows the `last`. After zero, that is the first.
    pub fn following(self, last: Duration) -> Duration {
        last.saturating_mul(2).clamp(self.first, self.longest)
    }
}

#[test]
fn pauses_double_up_to_the_longest_however_many_there_have_been() {
    let backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
    assert_eq!([0, 1, 2, 3, 40, u32::MAX].map(|pauses| backoff.after(pauses).as_secs()), [1, 2, 4, 5, 5, 5]);
    assert_eq!(
        [0, 1, 2, 4, u64::MAX].map(|last| backoff.following(Duration::from_secs(last)).as_secs()),
        [1, 2, 4, 5, 5]
    );
    assert_eq!(Backoff::doubling(Duration::from_secs(3), 2).longest, Duration::from_secs(12));
}
