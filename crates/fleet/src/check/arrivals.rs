//! How long it took, in each return, join and widening, until one type was current.
//!
//! A type is current once the device has shown the content of the last watched change that was saved before the wait.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Merged;
use super::waits::Life;
use crate::plan::DevicePlan;
use crate::plan::workload::TypeSet;
use crate::record::Time;
use crate::report::{Measure, Tally};

struct Wait {
    measure: Measure,
    time: Range<Time>,
    types: TypeSet,
    /// When the last content of each type was shown, as far as it is known yet.
    current_at: BTreeMap<usize, Time>,
}

/// The waits of one device.
pub(super) struct Arrivals(Vec<Wait>);

impl Arrivals {
    pub fn new(run: &Merged, life: &Life) -> Self {
        let wait = |(measure, time, types)| Wait { measure, time, types, current_at: BTreeMap::new() };
        Self(life.content_waits(run).map(wait).collect())
    }

    /// Notes that the device first showed some content, which was `saved` in play or else preloaded.
    pub fn note(&mut self, kind: usize, saved: Option<Time>, shown: Time) {
        // A read can come a little after the claim that ends its wait, but never after the next wait has begun.
        let Some(latest) = self.0.iter().map(|wait| wait.time.start).filter(|start| *start <= shown).max() else {
            return;
        };
        for wait in self.0.iter_mut().filter(|wait| wait.time.start == latest || wait.time.contains(&shown)) {
            let was_owed = saved.map_or(wait.measure != Measure::ContentStep, |saved| saved < wait.time.start);
            if was_owed && wait.types.has(kind) {
                wait.current_at.insert(kind, shown.min(wait.time.end));
            }
        }
    }

    pub fn tally(self, device: &DevicePlan, life: &Life, tally: &mut Tally) {
        for wait in self.0 {
            for (kind, at) in wait.current_at {
                tally.sample_type(device, wait.measure, kind, life.waited(wait.measure, wait.time.start..at));
            }
        }
    }
}
