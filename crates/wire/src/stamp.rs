//! Dating a frame by its node's clock, so that a device can tell how long it was on the link.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Now;

const TICK_MS: u16 = 10;
/// By this share two sound clocks run apart at most.
const DRIFT: f64 = 1e-4;

/// A reading of the clock that a node gives in its echoes, in ticks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp([u8; 2]);

impl Stamp {
    /// It wraps, so a frame must not be older than this.
    pub const RANGE: Duration = Duration::from_millis(i16::MAX as u64 * TICK_MS as u64);

    /// The stamp for this reading of the node's clock.
    pub fn of(now: Now) -> Self {
        Self(((now.as_millis() / u128::from(TICK_MS)) as u16).to_le_bytes())
    }
}

/// What an echo shows of a node's clock: it read `arrived_at` no earlier than the mark was sent.
#[derive(Debug, Clone, Copy)]
pub struct NodeClock {
    /// When the mark was sent, by the device's clock.
    pub sent_at: Now,
    /// When it arrived, by the node's.
    pub arrived_at: Duration,
}

impl NodeClock {
    /// The longest that a frame with this `stamp` can have taken, if it arrives `now`.
    pub fn time_on_link(&self, stamp: Stamp, now: Now) -> Duration {
        let latest = (self.arrived_at + now + now.abs_diff(self.sent_at).mul_f64(DRIFT)).saturating_sub(self.sent_at);
        let ticks = u16::from_le_bytes(Stamp::of(latest).0).wrapping_sub(u16::from_le_bytes(stamp.0)) as i16;
        // It is negative only if one of the clocks has stood still.
        Duration::from_millis(u64::try_from(ticks).unwrap_or(0) * u64::from(TICK_MS))
    }
}

#[test]
fn the_time_on_a_link_is_told_across_a_wrap_and_whatever_the_clocks_began_at() {
    let secs = Duration::from_secs;
    for node in [0, 654, 1_000_000] {
        let clock = NodeClock { sent_at: secs(50), arrived_at: secs(node) };
        assert_eq!(clock.time_on_link(Stamp::of(secs(node + 1)), secs(54)), secs(3));
        assert_eq!(clock.time_on_link(Stamp::of(secs(node + 9)), secs(54)), secs(0));
    }
}
