//! The report of a run: its JSON form, the tally that builds it, pooling over runs, and plots.

mod account;
mod fill;
mod load;
pub mod plot;
pub mod pool;
mod site;
mod summary;
mod tally;
mod wait;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub use self::account::{Account, Limit, MachineUse, PhaseTimes, Spent, Tables, Waiting};
pub use self::load::{Load, Share};
pub(crate) use self::tally::{Measure, Tally, milliseconds};
pub use self::wait::{Busy, Crowd, Phases, Visit, Wait};
pub use self::{fill::Fill, site::Outage, site::Site, summary::Summary};
use crate::record::Violation;

/// What a run measured, and which promises it broke. docs/internals/workloads.md explains each key.
#[derive(Debug, Deserialize, Serialize)]
#[allow(missing_docs, reason = "the manual has the table")]
pub struct Report {
    pub seed: u64,
    pub violations: Vec<Violation>,
    #[serde(default)]
    pub incomplete: Vec<String>,
    #[serde(default)]
    pub short_of_cores: Vec<String>,
    #[serde(flatten)]
    pub measures: Measures,
    pub settle_ms: f64,
    pub offered_per_s: f64,
    pub saved_per_s: f64,
    #[serde(default)]
    pub widened_trees_per_s: f64,
    #[serde(default)]
    pub payload_ratio: f64,
    pub unwritten: u64,
    pub devices: usize,
    pub light_devices: usize,
    pub node_cpu_s: Vec<f64>,
    #[serde(default)]
    pub node_cores_between_crowds: Vec<f64>,
    pub node_peak_rss_mb: Vec<f64>,
    pub node_sent_bytes: Vec<u64>,
    pub node_disk_bytes: Vec<u64>,
    pub checked: Checked,
    pub by_group: BTreeMap<String, Measures>,
    #[serde(default)]
    pub stalls: Vec<Stall>,
    #[serde(default)]
    pub refills: Vec<Refill>,
    #[serde(default)]
    pub crowds: Vec<Crowd>,
    #[serde(default)]
    pub loads: Vec<Load>,
    #[serde(default)]
    pub sites: Vec<Site>,
    pub timeline: Vec<Second>,
    #[serde(default)]
    pub returns: Vec<Wait>,
    #[serde(default)]
    pub widenings: Vec<Wait>,
}

/// How long a node that was wiped, added or long dead took to get its data, from its start.
#[derive(Debug, Deserialize, Serialize)]
pub struct Refill {
    /// Its index.
    pub node: usize,
    /// When it started, in seconds since play began.
    pub at_s: f64,
    /// Until each of its spaces had shown a digest that a co-owner had within 2 s of that.
    pub digest_ms: f64,
    /// Until it was ready, with all content.
    pub whole_ms: f64,
    /// What it had received by then.
    pub bytes: u64,
    /// Until it served each of its spaces.
    pub space_ms: Distribution,
}

impl fmt::Display for Refill {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { node, digest_ms, whole_ms, bytes, space_ms, .. } = self;
        let (mb, median_ms) = (*bytes as f64 / 1e6, space_ms.p50);
        write!(f, "refill of node {node}: digest_ms {digest_ms:.0}, whole_ms {whole_ms:.0}, {mb:.1} MB")?;
        write!(f, " at {:.0} MB/s", mb * 1_000.0 / whole_ms.max(1.0))?;
        write!(f, "; the median of {} spaces in {median_ms:.0} ms", space_ms.n)
    }
}

/// How long saving stalled after a node's fault began or ended.
#[derive(Debug, Deserialize, Serialize)]
pub struct Stall {
    /// Seconds since play began.
    pub at_s: f64,
    /// What happened.
    pub fault: String,
    /// The slowest of the saves that ended between this and the next.
    pub worst_save_ms: f64,
    /// Which save that was.
    #[serde(default)]
    pub worst_save: Option<Save>,
}

/// One write's wait until it was saved.
#[derive(Debug, Deserialize, Serialize)]
pub struct Save {
    /// The index of its author.
    pub device: usize,
    /// The size of its payload.
    pub bytes: u64,
    /// When it fell due, in seconds since play began.
    pub due_s: f64,
    /// When its author knew that it was saved.
    pub saved_s: f64,
    /// The part of the wait before the library took the write.
    pub submit_ms: f64,
    /// When its author left and came back meanwhile. That time is not part of the wait.
    pub away_s: Vec<[f64; 2]>,
}

/// The distributions and byte totals of some devices.
#[derive(Debug, Deserialize, Serialize)]
#[allow(missing_docs, reason = "the manual has the table")]
pub struct Measures {
    pub step_ms: Distribution,
    pub content_step_ms: Distribution,
    #[serde(default)]
    pub live_ms: Distribution,
    #[serde(default)]
    pub site_step_ms: Distribution,
    pub join_ms: Distribution,
    pub widen_ms: Distribution,
    pub save_ms: Distribution,
    #[serde(default)]
    pub save_ms_by_state: SavesByState,
    #[serde(default)]
    pub backlog_ms: Distribution,
    pub content_lag_ms: Distribution,
    pub stub_lag_ms: Distribution,
    #[serde(default)]
    pub submit_ms: Distribution,
    pub light_step_ms: Distribution,
    pub light_widen_ms: Distribution,
    #[serde(default)]
    pub light_join_ms: Distribution,
    #[serde(default)]
    pub light_save_ms: Distribution,
    #[serde(default)]
    pub fetch_ms: Distribution,
    #[serde(default)]
    pub type_step_ms: BTreeMap<String, Distribution>,
    #[serde(default)]
    pub type_join_ms: BTreeMap<String, Distribution>,
    #[serde(default)]
    pub type_widen_ms: BTreeMap<String, Distribution>,
    #[serde(default)]
    pub widen_over_link: Distribution,
    #[serde(default)]
    pub light_widen_over_link: Distribution,
    #[serde(flatten)]
    pub traffic: Traffic,
    #[serde(default)]
    pub fills: Vec<Fill>,
    #[serde(default)]
    pub steps: Vec<Step>,
    /// Every sample of the waits of real devices, by the key of their distribution, for pooling and plotting.
    pub samples: BTreeMap<String, Vec<f64>>,
}

/// The saves of real devices at sites or on shaped links, by what the device was doing when the write fell due.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct SavesByState {
    /// It was in step.
    pub in_step: Distribution,
    /// It had come back, joined or widened, and was not yet in step.
    pub catching_up: Distribution,
}

/// One sample of `step_ms`.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct Step {
    /// When the device came back, in seconds since play began.
    pub at_s: f64,
    /// The device's index.
    pub device: usize,
    /// Its wait.
    pub ms: f64,
    /// Whether a node that it reached meanwhile hung up on it, as one does that dies.
    #[serde(default)]
    pub lost_node: bool,
}

/// Bytes on the wire, both ways, and their floors.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
#[allow(missing_docs, reason = "the manual has the table")]
pub struct Traffic {
    pub step_bytes: u64,
    #[serde(default)]
    pub step_received_bytes: u64,
    pub step_floor_bytes: u64,
    #[serde(default)]
    pub away_floor_bytes: u64,
    pub live_bytes: u64,
    #[serde(default)]
    pub live_received_bytes: u64,
    pub live_floor_bytes: u64,
}

/// How much evidence the verdict rests on.
#[derive(Debug, Deserialize, Serialize)]
pub struct Checked {
    /// Trees read from devices to test their claims to be in step.
    pub probed_trees: usize,
    /// Reads of watched trees as they changed.
    pub sightings: usize,
    /// Complete final listings, one for each replica and type.
    pub listings: usize,
}

/// One second of a run.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Second {
    /// Seconds since play began.
    pub second: usize,
    /// Changes whose authors heard in this second that they were saved.
    pub saved: u64,
    /// The slowest save of those due in this second.
    pub worst_save_ms: f64,
    /// The longest content lag of the changes saved in this second.
    pub worst_lag_ms: f64,
    /// The same for stubs.
    pub worst_stub_lag_ms: f64,
    /// The longest time to step of the real devices that came back in this second.
    #[serde(default)]
    pub worst_step_ms: f64,
    /// The same for light ones.
    #[serde(default)]
    pub worst_light_step_ms: f64,
    /// The cores that each node used.
    #[serde(default)]
    pub node_cores: Vec<f64>,
    /// The share of this second that each node's core thread was busy.
    #[serde(default)]
    pub node_core_busy: Vec<f64>,
    /// The bytes that each node sent.
    #[serde(default)]
    pub node_sent_bytes: Vec<f64>,
    /// The share of this second in which each node's disk had requests, from anybody.
    #[serde(default)]
    pub node_disk_busy: Vec<f64>,
    /// The share of all its machine's processors that was busy, for each node.
    #[serde(default)]
    pub node_machine_busy: Vec<f64>,
    /// The same for the busiest machine that played devices.
    #[serde(default)]
    pub runner_machine_busy: f64,
    /// The cores that all boxes used together.
    #[serde(default)]
    pub box_cores: f64,
    /// The bytes that they sent to devices.
    #[serde(default)]
    pub box_sent_bytes: f64,
    /// The cores that the runner used, with all its devices.
    #[serde(default)]
    pub runner_cores: f64,
    /// How late the runner's own timers were, at worst. Data on the links can be that much late too.
    #[serde(default)]
    pub runner_late_ms: f64,
    /// Real devices in step as it began.
    pub in_step: usize,
    /// Light ones.
    pub light_in_step: usize,
    /// Faults that began or ended.
    pub faults: Vec<String>,
}

/// A summary of samples; all zero if there are none.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Distribution {
    /// How many.
    pub n: usize,
    /// The median.
    pub p50: f64,
    /// The 99th percentile by nearest rank, which is the maximum below 100 samples.
    pub p99: f64,
    /// The largest.
    pub max: f64,
}

impl Distribution {
    /// Sorts `samples` and sums them up.
    pub fn of(samples: &mut [f64]) -> Self {
        samples.par_sort_unstable_by(f64::total_cmp);
        let n = samples.len();
        let rank = |percent: usize| (n * percent).div_ceil(100).checked_sub(1).map_or(0.0, |at| samples[at]);
        Self { n, p50: rank(50), p99: rank(99), max: rank(100) }
    }

    fn brief(self) -> String {
        format!("n {}, p50 {:.0}, p99 {:.0}, max {:.0}", self.n, self.p50, self.p99, self.max)
    }
}

impl fmt::Display for Distribution {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n {:>8}  p50 {:>9.1}  p99 {:>9.1}  max {:>9.1}", self.n, self.p50, self.p99, self.max)
    }
}

impl std::ops::AddAssign for Traffic {
    fn add_assign(&mut self, more: Self) {
        self.step_bytes += more.step_bytes;
        self.step_received_bytes += more.step_received_bytes;
        self.live_received_bytes += more.live_received_bytes;
        self.step_floor_bytes += more.step_floor_bytes;
        self.away_floor_bytes += more.away_floor_bytes;
        self.live_bytes += more.live_bytes;
        self.live_floor_bytes += more.live_floor_bytes;
    }
}

impl Report {
    /// Reads a report's JSON.
    pub fn read(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&bytes).with_context(|| format!("{} is not a report", path.display()))
    }
}

impl fmt::Display for Report {
    /// The main figures and the violations, for a terminal.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = &self.measures;
        let rows = [
            ("step_ms", all.step_ms),
            ("content_step_ms", all.content_step_ms),
            ("live_ms", all.live_ms),
            ("site_step_ms", all.site_step_ms),
            ("join_ms", all.join_ms),
            ("widen_ms", all.widen_ms),
            ("save_ms", all.save_ms),
            ("  in_step", all.save_ms_by_state.in_step),
            ("  catching_up", all.save_ms_by_state.catching_up),
            ("backlog_ms", all.backlog_ms),
            ("submit_ms", all.submit_ms),
            ("content_lag_ms", all.content_lag_ms),
            ("stub_lag_ms", all.stub_lag_ms),
            ("light_step_ms", all.light_step_ms),
            ("light_widen_ms", all.light_widen_ms),
            ("light_join_ms", all.light_join_ms),
            ("light_save_ms", all.light_save_ms),
            ("fetch_ms", all.fetch_ms),
        ];
        for (key, distribution) in rows.iter().filter(|(_, distribution)| distribution.n > 0) {
            writeln!(f, "{key:<16} {distribution}")?;
        }
        let Traffic { step_bytes, step_floor_bytes, live_bytes, live_floor_bytes, .. } = all.traffic;
        for (key, bytes, floor) in
            [("step_bytes", step_bytes, step_floor_bytes), ("live_bytes", live_bytes, live_floor_bytes)]
        {
            if floor > 0 {
                writeln!(f, "{key:<16} {bytes}, {:.2} times the floor", bytes as f64 / floor as f64)?;
            }
        }
        if let Some(stall) = self.stalls.iter().max_by(|one, other| one.worst_save_ms.total_cmp(&other.worst_save_ms)) {
            writeln!(
                f,
                "longest stall    {:.0} ms, after {} at {:.0} s",
                stall.worst_save_ms, stall.fault, stall.at_s
            )?;
        }
        self.crowds.iter().try_for_each(|crowd| writeln!(f, "{crowd}"))?;
        self.loads.iter().try_for_each(|load| writeln!(f, "{load}"))?;
        self.sites.iter().try_for_each(|site| writeln!(f, "{site}"))?;
        self.refills.iter().try_for_each(|refill| writeln!(f, "{refill}"))?;
        for (name, group) in &self.by_group {
            for (is_join, verb) in [(true, "joining"), (false, "widening")] {
                let fills: Vec<_> = group.fills.iter().filter(|fill| fill.is_join == is_join).collect();
                if !fills.is_empty() {
                    writeln!(f, "{name}, {verb}: {}", fill::Ranges(fills))?;
                }
            }
        }
        if self.widened_trees_per_s > 0.0 {
            writeln!(f, "widened {:.0} trees/s", self.widened_trees_per_s)?;
        }
        if self.payload_ratio > 0.0 {
            writeln!(f, "payload_ratio    {:.2}", self.payload_ratio)?;
        }
        let (offered, saved) = (self.offered_per_s, self.saved_per_s);
        writeln!(f, "offered {offered:.1}/s, saved {saved:.1}/s, settled in {:.0} ms", self.settle_ms)?;
        if !self.incomplete.is_empty() {
            writeln!(
                f,
                "INCOMPLETE: these figures are what the remaining parts saw, and the promises were not checked"
            )?;
        }
        for shortage in &self.short_of_cores {
            writeln!(f, "SHORT OF CORES: these times do not count, since {shortage}")?;
        }
        for Violation { promise, evidence } in &self.violations {
            writeln!(f, "VIOLATION {promise:?}: {evidence}")?;
        }
        if self.violations.is_empty() { writeln!(f, "no promise was broken") } else { Ok(()) }
    }
}
