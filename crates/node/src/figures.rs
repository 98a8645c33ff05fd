//! What a node tells only its own metrics, and no operator's command.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{NodeIndex, OWNERS, SpaceId};
use serde::{Deserialize, Serialize};

/// Those figures at one instant.
#[derive(Debug, Default)]
pub struct Figures {
    /// For the owners of each space that the node owns, in order.
    pub groups: BTreeMap<[NodeIndex; OWNERS], GroupFigures>,
    /// About how much of its disk each space takes.
    pub stored_bytes: BTreeMap<SpaceId, u64>,
    /// What it has sent to the devices of each space since it started.
    pub sent_bytes: BTreeMap<SpaceId, u64>,
    /// From the admission of each offer to the verdict that it is saved.
    pub save_times: SaveTimes,
    /// By this node's clock.
    pub timer_runs_ms: BTreeMap<TimerRun, u64>,
}

/// The spaces that have the same three owners.
#[derive(Debug, Default)]
pub struct GroupFigures {
    /// How many there are.
    pub spaces: u64,
    /// See [`Status::spaces_unavailable`](crate::Status::spaces_unavailable).
    pub unavailable: u64,
}

/// A histogram.
#[derive(Debug, Clone, Default)]
pub struct SaveTimes {
    /// How many were within each limit and no earlier one, and then how many were longer.
    pub counts: [u64; Self::LIMITS_MS.len() + 1],
    /// All of them together.
    pub sum: Duration,
}

impl SaveTimes {
    /// Those of its buckets.
    pub const LIMITS_MS: [u64; 11] = [2, 5, 10, 25, 50, 100, 250, 500, 1000, 5000, 30_000];

    pub(crate) fn add(&mut self, took: Duration) {
        self.counts[Self::LIMITS_MS.partition_point(|limit_ms| Duration::from_millis(*limit_ms) < took)] += 1;
        self.sum += took;
    }
}

/// How a command that runs from a timer has ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimerRun {
    /// The command.
    pub timer: Timer,
    /// Whether it has left something to an operator.
    pub has_failed: bool,
}

/// The commands that run from a timer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Timer {
    /// `instep cluster repair`.
    Repair,
    /// `instep cluster expire`.
    Expire,
}
