//! How long a device waits for a node before it tries another. Every such time is a node's allowance plus what the link takes.

use std::time::Duration;

use super::Estimator;
use crate::{
    Now,
    limits::{HEARTBEAT, node_silence},
};

/// What a sound node needs for anything that takes no fsync, even if it is busy. All allowances are multiples of it.
const STEP: Duration = Duration::from_millis(50);
/// See [`Usual`].
const SLOW_CLUSTER_FOR: Duration = Duration::from_secs(30);

/// What a device waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Awaited {
    /// A dial, before one to the next node races it,
    Dial,
    /// and before it is passed over, so that a frozen node holds nothing up.
    LateDial,
    /// An echo after a change of network, before the connection is dialled again.
    Echo,
    /// More of a stream, before two nodes are asked for an echo. TCP is quicker to send a lost packet again, unless it has to
    /// wait for its timer.
    Stream,
    /// Any byte, before another node is worth trying as well,
    Heartbeat,
    /// and before the node is given up.
    AnyByte,
    /// Any byte after an offer. A killed process is silent until the system has freed its memory, and only then are its
    /// connections reset.
    Reaction,
    /// The verdict on small changes, before they go to the next owner too.
    Verdict,
    /// The verdict on large payloads that are all up, which takes the node's fsyncs and the second copy.
    PayloadVerdict,
}

impl Estimator {
    /// How long to wait for that. For the last three, add twice what the owners [usually](Usual) take.
    pub fn patience(&self, awaited: Awaited) -> Duration {
        let round_trip = self.round_trip;
        match awaited {
            Awaited::Dial => (6 * STEP).max(3 * round_trip),
            Awaited::LateDial => (30 * STEP).max(4 * round_trip),
            // Feed ahead of the answer would be heard meanwhile, except on a thin link, where one packet takes long.
            Awaited::Echo if self.is_thin() => STEP + self.lag() * 3 / 2,
            Awaited::Echo => STEP + self.doubtful_round_trip() * 3 / 2,
            Awaited::Stream => stream_patience(self.doubtful_round_trip()),
            Awaited::Heartbeat => HEARTBEAT + (6 * STEP).max(self.lag() / 2 + self.queue / 2),
            Awaited::AnyByte => node_silence(self.lag()),
            Awaited::Reaction => 3 * STEP,
            Awaited::Verdict => 8 * STEP,
            Awaited::PayloadVerdict => 20 * STEP,
        }
    }
}

pub(crate) fn stream_patience(round_trip: Duration) -> Duration {
    (5 * STEP).max(4 * round_trip)
}

/// How long a space's owners usually take to save small changes.
///
/// A long wait counts as usual only for a while after a second owner has been no quicker. Otherwise a node that slows down by
/// degrees would teach the device to wait for it.
#[derive(Debug, Clone, Copy, Default)]
pub struct Usual {
    wait: Duration,
    /// Until when all owners are taken to be slow.
    slow_until: Now,
}

impl Usual {
    const LONGEST: Duration = STEP.saturating_mul(6);

    /// Takes in the wait for one verdict.
    pub fn note(&mut self, wait: Duration) {
        self.wait = (7 * self.wait + wait) / 8;
    }

    /// Takes in that an owner was the first to answer although it had been left, after this `wait`.
    pub fn note_misfire(&mut self, wait: Duration) {
        self.note(wait);
        self.wait = self.wait.max(wait.min(Self::LONGEST));
    }

    /// Takes in that a second owner has had an offer for so long when the answer came.
    pub fn note_raced(&mut self, wait: Duration, now: Now) {
        if wait > Self::LONGEST {
            self.slow_until = now + SLOW_CLUSTER_FOR;
        }
    }

    /// Whether the owners take much longer than the link, as they do if they are far apart.
    pub fn is_well_over(self, link: &Estimator) -> bool {
        self.wait > link.lag() + STEP
    }

    /// What to allow for it, for an offer that has left at `sent_at`.
    pub fn allowance(self, link: &Estimator, sent_at: Now) -> Duration {
        let wait = if sent_at < self.slow_until { self.wait } else { self.wait.min(Self::LONGEST) };
        2 * wait.max(link.lag())
    }
}

#[test]
fn one_slow_owner_teaches_little_patience_and_two_teach_more_for_a_while() {
    let (mut usual, link, ms) = (Usual::default(), Estimator::default(), Duration::from_millis);
    usual.note_misfire(ms(8000));
    assert_eq!(usual.allowance(&link, ms(0)), ms(600));
    usual.note_raced(ms(1000), ms(0));
    assert_eq!([0, 30_000].map(|at| usual.allowance(&link, ms(at))), [ms(2000), ms(600)]);
}
