//! How long it took, in each return, join and widening, until one type was current.
//!
//! The same goes for all heads. A type is current once the device has shown the content of the last watched change that was saved before the wait.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Merged;
use super::crowds::Crowds;
use super::waits::Life;
use crate::plan::DevicePlan;
use crate::plan::workload::TypeSet;
use crate::record::{Phase, Time};
use crate::report::{Measure, Tally};

struct Wait {
    measure: Measure,
    time: Range<Time>,
    types: TypeSet,
    /// When the last content of each type was shown, as far as it is known yet.
    current_at: BTreeMap<usize, Time>,
    /// When the last head was shown, likewise.
    heads_at: Option<Time>,
}

/// The waits of one device.
pub(super) struct Arrivals(Vec<Wait>);

impl Arrivals {
    pub fn new(run: &Merged, life: &Life) -> Self {
        let wait = |(measure, time, types)| Wait { measure, time, types, current_at: BTreeMap::new(), heads_at: None };
        Self(life.content_waits(run).map(wait).collect())
    }

    /// The waits to which something belongs that is `shown` then.
    fn under_way(&mut self, shown: Time) -> impl Iterator<Item = &mut Wait> {
        // A read can come a little after the claim that ends its wait, but never after the next wait has begun.
        let latest = self.0.iter().map(|wait| wait.time.start).filter(|start| *start <= shown).max();
        self.0.iter_mut().filter(move |wait| Some(wait.time.start) == latest || wait.time.contains(&shown))
    }

    /// Notes that the device first showed some content, which was `saved` in play or else preloaded.
    pub fn note(&mut self, kind: usize, saved: Option<Time>, shown: Time) {
        for wait in self.under_way(shown) {
            let was_owed = saved.map_or(wait.measure != Measure::ContentStep, |saved| saved < wait.time.start);
            if was_owed && wait.types.has(kind) {
                wait.current_at.insert(kind, shown.min(wait.time.end));
            }
        }
    }

    /// Notes that it first showed a head that covers a change.
    pub fn note_head(&mut self, saved: Time, shown: Time) {
        for wait in self.under_way(shown).filter(|wait| saved < wait.time.start) {
            wait.heads_at = Some(shown);
        }
    }

    /// Whether its last wait lasted until the run `ended`, so that what it never showed was still to come.
    pub fn is_unfinished(&self, ended: Time) -> bool {
        self.0.last().is_some_and(|wait| wait.time.end >= ended)
    }

    pub fn tally(self, run: &Merged, device: &DevicePlan, life: &Life, tally: &mut Tally, crowds: &mut Crowds) {
        for wait in self.0 {
            let mut reach = |phase, at| {
                if wait.measure == Measure::ContentStep {
                    crowds.note_phase(device.index, wait.time.start, phase, at, 0);
                }
            };
            wait.heads_at.inspect(|at| reach(Phase::Heads, *at));
            for (&kind, &at) in &wait.current_at {
                tally.sample_type(device, wait.measure, kind, life.waited(wait.measure, wait.time.start..at));
                reach(Phase::Content, at);
                if kind == run.plan.first_type(device.index) {
                    reach(Phase::FirstType, at);
                }
            }
        }
    }
}
