//! The checker: merges the records of all parts, tests every promise against them, and works out the report.
//!
//! It knows what was written from the record and the seed alone. The product's digests only time the settling.

mod account;
mod arrivals;
mod crowds;
mod endings;
mod fills;
mod ledger;
mod limit;
mod live;
mod loads;
mod machines;
mod merged;
mod outages;
mod sightings;
mod traffic;
mod waits;

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use self::{crowds::Crowds, ledger::Ledger, outages::Outages, waits::Life};
pub use self::{endings::SETTLE_LIMIT, merged::Machine, merged::Merged};
use crate::record::{Broken, Time, Violation};
use crate::report::{Report, Tally};

/// How many violations of one kind are listed; the rest are counted.
const LISTED_PER_KIND: usize = 20;

/// Violations, gathered from several threads.
#[derive(Default)]
struct Findings(Mutex<BTreeMap<Broken, (usize, Vec<String>)>>);

impl Findings {
    fn add(&self, promise: Broken, evidence: impl FnOnce() -> String) {
        let mut kinds = self.0.lock().expect("no panic while adding");
        let (count, listed) = kinds.entry(promise).or_default();
        *count += 1;
        if listed.len() < LISTED_PER_KIND {
            listed.push(evidence());
        }
    }

    fn into_list(self) -> Vec<Violation> {
        let mut list = Vec::new();
        for (promise, (count, listed)) in self.0.into_inner().expect("no panic while adding") {
            let more = (count > listed.len()).then(|| format!("and {} more", count - listed.len()));
            list.extend(listed.into_iter().chain(more).map(|evidence| Violation { promise, evidence }));
        }
        list
    }
}

/// Checks a run. `skew` is how far the clocks of two parts may differ.
pub fn check(run: &Merged, skew: Duration) -> Report {
    let findings = Findings::default();
    for violation in &run.violations {
        findings.add(violation.promise, || violation.evidence.clone());
    }
    let gaps = run.gaps();
    for gap in &gaps {
        findings.add(Broken::Unchecked, || gap.clone());
    }
    // Without all writes and all readings, each change of a lost part would look as if nobody had written it.
    let unfounded = Findings::default();
    let judged = if gaps.is_empty() { &findings } else { &unfounded };
    let lives: Vec<Life> = (0..run.plan.devices.len()).map(|device| Life::of(run, device)).collect();
    let ledger = Ledger::new(run, &lives);
    let mut tally = Tally::new(run);
    let mut crowds = Crowds::new(run, &lives);

    waits::tally(run, &lives, &mut tally, judged);
    waits::tally_saves(run, &ledger, &lives, &mut tally, &mut crowds, judged);
    let saves = traffic::saves(&ledger);
    traffic::tally(run, &saves, &lives, &mut tally);
    let mut outages = Outages::new(run);
    sightings::follow(run, &ledger, &lives, &mut tally, &mut crowds, &mut outages, judged);
    let mut settle = Duration::ZERO;
    if gaps.is_empty() {
        sightings::check_probes(run, &ledger, skew, &findings);
        endings::check_views(run, &ledger, &findings);
        settle = endings::check_digests(run, &findings);
    }
    let [returns, widenings] = crowds::explain(run, &lives);
    tally.keep_waits(crowds.sum_up(run, &saves), returns, widenings);
    let mut report = tally.into_report(run, settle, findings.into_list());
    report.loads = loads::list(run, &saves, &lives, &report.timeline);
    report.sites = machines::sites(run, &outages);
    report.short_of_cores = machines::shortages(run);
    report.incomplete = gaps;
    report
}

/// A time, as evidence gives it.
fn seconds(time: Time) -> String {
    format!("{:.3} s", time.as_secs_f64())
}

#[cfg(test)]
mod tests;
