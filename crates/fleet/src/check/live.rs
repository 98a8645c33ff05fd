//! How long a device that came back took to be live: to have all that was saved up to a short while before.
//!
//! What was saved before it came back is proven by the probe of its claim to be in step. For what was saved since, the
//! evidence is the reads of the watched trees.

use std::time::Duration;

use super::Merged;
use super::waits::Life;
use crate::plan::DevicePlan;
use crate::record::{Happening, Time};

/// How far behind a live device may be.
pub(super) const LIVE_WITHIN: Duration = Duration::from_secs(2);

/// A change that a device showed more than [`LIVE_WITHIN`] after it was saved.
pub(super) struct Late {
    pub saved: Time,
    pub shown: Time,
    pub kind: usize,
    /// Whether this is about its content, or else its head.
    pub content: bool,
}

/// For each return, its time and the wait until the device was in step and live.
pub(super) fn waits(run: &Merged, device: &DevicePlan, life: &Life, mut late: Vec<Late>) -> Vec<(Time, Duration)> {
    late.sort_unstable_by_key(|change| change.saved);
    let selections = run.turns[device.index].iter().filter_map(|turn| match turn.what {
        Happening::Selected(types) => Some((turn.at, types)),
        _ => None,
    });
    let selections: Vec<_> = [(Time::ZERO, device.types)].into_iter().chain(selections).collect();
    let returns: Vec<_> = life.returns(run).collect();
    let wait = |step: &std::ops::Range<Time>| {
        let selections = &selections[selections.partition_point(|(at, _)| *at <= step.end) - 1..];
        let mut live = step.end;
        for change in &late[late.partition_point(|change| change.saved < step.start)..] {
            if change.saved + LIVE_WITHIN > live {
                break;
            }
            // Content is owed only for as long as its type stays selected.
            let dropped = selections.iter().find(|(_, types)| change.content && !types.has(change.kind));
            // A crash can swallow the read of a change. The probe after the next return stands for it.
            let proven = returns.get(returns.partition_point(|later| later.start <= change.saved));
            let ends = dropped.map(|(at, _)| *at).into_iter().chain(proven.map(|later| later.end));
            live = live.max(ends.fold(change.shown, Ord::min));
        }
        (step.start, life.present_in(step.start..live))
    };
    returns.iter().map(wait).collect()
}
