//! Pools the waits of several runs, since a 99th percentile needs more samples than one run gives.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;

use super::{Distribution, Report, Traffic};

/// The waits and bytes of several runs, taken together.
#[derive(Debug, Serialize)]
pub struct Pooled {
    /// The seed of each run.
    pub seeds: Vec<u64>,
    /// The seeds of those that do not count, since they were short of cores.
    pub short_of_cores: Vec<u64>,
    /// Each kind of wait that has samples.
    #[serde(flatten)]
    pub waits: BTreeMap<String, Distribution>,
    /// Bytes, summed.
    #[serde(flatten)]
    pub traffic: Traffic,
    /// The samples of each kind of wait, sorted.
    #[serde(skip)]
    pub samples: BTreeMap<String, Vec<f64>>,
}

/// The least share of the offered writes that a run must save for its times to count.
const LEAST_SAVED: f64 = 0.99;

/// Fails, and says why, if a run's figures do not count.
pub fn ensure_counts(report: &Report) -> Result<()> {
    ensure_sound(report)?;
    if let Some(shortage) = report.short_of_cores.first() {
        bail!("the run was short of cores, since {shortage}, so its figures do not count");
    }
    Ok(())
}

/// The same, but for a shortage of cores, which is no fault of the product or the workload.
pub fn ensure_sound(report: &Report) -> Result<()> {
    ensure!(report.incomplete.is_empty(), "the run is incomplete, so its figures do not count");
    ensure!(report.violations.is_empty(), "the run broke a promise, so its figures do not count");
    ensure!(
        report.saved_per_s >= LEAST_SAVED * report.offered_per_s,
        "the run saved less than 99% of the writes offered, so its figures do not count"
    );
    if let Some(load) = report.loads.iter().find(|load| !load.is_faithful) {
        let (group, at_s) = (&load.devices, load.at_s);
        bail!(
            "the light devices of {group} at {at_s:.0} s did not cost what real ones do, so its figures do not count"
        );
    }
    Ok(())
}

/// Pools the samples of `group`, or of all devices.
pub fn pool(reports: &[Report], group: Option<&str>) -> Result<Pooled> {
    let (mut samples, mut traffic) = (BTreeMap::<String, Vec<f64>>::new(), Traffic::default());
    for report in reports {
        let measures = match group {
            Some(name) => report.by_group.get(name).with_context(|| format!("a report has no devices {name:?}"))?,
            None => &report.measures,
        };
        traffic += measures.traffic;
        for (key, ms) in measures.samples.iter().filter(|(_, ms)| !ms.is_empty()) {
            samples.entry(key.clone()).or_default().extend(ms);
        }
    }
    let waits = samples.iter_mut().map(|(key, ms)| (key.clone(), Distribution::of(ms))).collect();
    let short_of_cores = reports.iter().filter(|it| !it.short_of_cores.is_empty()).map(|it| it.seed).collect();
    Ok(Pooled { seeds: reports.iter().map(|report| report.seed).collect(), short_of_cores, waits, traffic, samples })
}
