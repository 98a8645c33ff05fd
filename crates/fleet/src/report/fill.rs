//! Joins and widenings, one by one and summed up.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One device's join or widening, from its start until the device was in step.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct Fill {
    /// The device's index.
    pub device: usize,
    /// Whether it started from an empty store.
    pub is_join: bool,
    /// When it began.
    pub began_ms: f64,
    /// How long it took.
    pub ms: f64,
    /// How much of that the device was offline or dead.
    pub away_ms: f64,
    /// The time that its link needs for `bytes` or `floor_bytes`, whichever is less. `None` if the link has no rate.
    pub link_ms: Option<f64>,
    /// The trees of the added types, or in a join all trees.
    pub trees: u64,
    /// Bytes on the wire, both ways, those for what was saved meanwhile included.
    pub bytes: u64,
    /// The floor for the same.
    pub floor_bytes: u64,
}

impl Fill {
    /// The time that the device was there, over `link_ms`.
    pub(super) fn over_link(&self) -> Option<f64> {
        Some((self.ms - self.away_ms) / self.link_ms.filter(|&ms| ms > 0.0)?)
    }
}

/// Trees that widenings brought, over the time from the first one's start to the last one's end.
pub(super) fn widened_trees_per_s<'a>(fills: impl Iterator<Item = &'a Fill>) -> f64 {
    let (mut trees, mut first_ms, mut last_ms) = (0, f64::MAX, 0.0_f64);
    for fill in fills.filter(|fill| !fill.is_join) {
        trees += fill.trees;
        first_ms = first_ms.min(fill.began_ms);
        last_ms = last_ms.max(fill.began_ms + fill.ms);
    }
    if last_ms > first_ms { trees as f64 * 1_000.0 / (last_ms - first_ms) } else { 0.0 }
}

/// Shows the range of each ratio over some fills.
pub(super) struct Ranges<'a>(pub Vec<&'a Fill>);

impl Ranges<'_> {
    fn of(&self, ratio: impl Fn(&Fill) -> Option<f64>) -> Option<String> {
        let ratios = || self.0.iter().filter_map(|fill| ratio(fill));
        Some(format!("{:.3} to {:.3}", ratios().reduce(f64::min)?, ratios().reduce(f64::max)?))
    }
}

impl fmt::Display for Ranges<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ranges = [
            (self.of(|fill| Some(fill.bytes as f64 / fill.trees as f64)), "bytes a tree"),
            (self.of(|fill| Some(fill.bytes as f64 / fill.floor_bytes as f64)), "times the floor"),
            (self.of(Fill::over_link), "times the link time"),
        ];
        write!(f, "n {}", self.0.len())?;
        ranges.iter().try_for_each(|(range, unit)| range.iter().try_for_each(|range| write!(f, "; {range} {unit}")))
    }
}
