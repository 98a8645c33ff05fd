//! How fast each peer gives copies, so that a refill leaves a slow one.
//!
//! A copy cannot go on at another giver, and its length is not known. So it is left once starting again would cost less time than
//! it has already been slow for, which at worst doubles that time.

use std::{collections::BTreeMap, time::Duration};

use instep_model::NodeIndex;
use instep_wire::Now;

/// How long a copy gets to come up to speed.
const TRIAL: Duration = Duration::from_millis(700);
/// What a peer is taken to give until it has been tried. So one that gives a quarter of that is never left for it.
const UNTRIED_BYTES_PER_S: f64 = 40e6;
const FASTER: f64 = 4.0;

#[derive(Debug, Clone, Copy)]
struct Rate {
    /// Half of it is from the last heartbeat.
    bytes_per_s: f64,
    /// Since when it has been measured without a break, and when it last was.
    since: Now,
    at: Now,
}

#[derive(Default)]
pub(super) struct Rates(BTreeMap<NodeIndex, Rate>);

impl Rates {
    /// Takes in what a peer has given since the last heartbeat, while nothing here has held it back. It has been asked `since` then.
    pub fn note(&mut self, peer: NodeIndex, bytes: u64, since: Now, now: Now) {
        let rate = self.0.entry(peer).or_insert(Rate { bytes_per_s: 0.0, since, at: since });
        if rate.at < since {
            *rate = Rate { bytes_per_s: 0.0, since, at: since };
        }
        let latest = bytes as f64 / now.saturating_sub(rate.at).as_secs_f64().max(1e-3);
        // A link that is still speeding up has shown its best last.
        rate.bytes_per_s = latest.max((rate.bytes_per_s + latest) / 2.0);
        rate.at = now;
    }

    fn measured(&self, peer: NodeIndex) -> Option<Rate> {
        self.0.get(&peer).copied().filter(|rate| rate.at >= rate.since + TRIAL)
    }

    fn bytes_per_s(&self, peer: NodeIndex) -> f64 {
        self.measured(peer).map_or(UNTRIED_BYTES_PER_S, |rate| rate.bytes_per_s)
    }

    /// Whether the `other` peer is so much faster that it is worth bringing again the `bytes` that have come from this one.
    pub fn is_outrun(&self, peer: NodeIndex, other: NodeIndex, bytes: u64) -> bool {
        let faster = self.bytes_per_s(other);
        self.measured(peer).is_some_and(|rate| {
            faster > FASTER * rate.bytes_per_s && bytes as f64 <= faster * (rate.at - rate.since).as_secs_f64() / FASTER
        })
    }
}
