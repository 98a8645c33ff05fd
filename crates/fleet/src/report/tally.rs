//! Gathers samples and counts, by group and by second, and turns them into a report.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::fill::widened_trees_per_s;
use super::{
    Checked, Crowd, Distribution, Fill, Measures, Refill, Report, Save, SavesByState, Second, Stall, Step, Traffic,
    Wait,
};
use crate::check::{Machine, Merged};
use crate::plan::{DevicePlan, Plan};
use crate::record::{self, Time, Usage, Violation, Worker};

/// What a sample is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Measure {
    Step,
    ContentStep,
    Live,
    SiteStep,
    Join,
    Widen,
    Save,
    SaveInStep,
    SaveCatchingUp,
    Backlog,
    Submit,
    ContentLag,
    StubLag,
    Fetch,
}

/// Milliseconds, by measure and by whether the device is light.
#[derive(Clone, Default)]
struct Samples {
    ms: BTreeMap<(Measure, bool), Vec<f64>>,
    /// The waits of real devices for one type, by its index.
    type_ms: BTreeMap<(Measure, usize), Vec<f64>>,
    traffic: Traffic,
    /// Those of real devices.
    fills: Vec<Fill>,
    /// Likewise.
    steps: Vec<Step>,
    light_fills: Vec<Fill>,
}

pub(crate) struct Tally {
    groups: Vec<Samples>,
    crowds: Vec<Crowd>,
    returns: Vec<Wait>,
    widenings: Vec<Wait>,
    timeline: Vec<Second>,
    stalls: BTreeMap<Time, Stall>,
    written: u64,
    saved: u64,
}

impl Tally {
    pub fn new(run: &Merged) -> Self {
        let seconds = 0..=run.ended.as_secs() as usize;
        let of_nodes = run.faults.iter().filter(|(_, what)| what.starts_with("node"));
        let stall = |at: Time, what: &String| Stall {
            at_s: at.as_secs_f64(),
            fault: what.clone(),
            worst_save_ms: 0.0,
            worst_save: None,
        };
        let idle = vec![0.0; run.plan.all_nodes()];
        let empty = Second {
            node_cores: idle.clone(),
            node_core_busy: idle.clone(),
            node_sent_bytes: idle.clone(),
            node_disk_busy: idle.clone(),
            node_machine_busy: idle,
            ..Second::default()
        };
        Self {
            stalls: of_nodes.map(|(at, what)| (*at, stall(*at, what))).collect(),
            groups: vec![Samples::default(); run.plan.workload.groups.len()],
            crowds: Vec::new(),
            returns: Vec::new(),
            widenings: Vec::new(),
            timeline: seconds.map(|second| Second { second, ..empty.clone() }).collect(),
            written: 0,
            saved: 0,
        }
    }

    fn second(&mut self, at: Time) -> &mut Second {
        let last = self.timeline.len() - 1;
        &mut self.timeline[last.min(at.as_secs() as usize)]
    }

    /// Adds a wait that began at `at`.
    pub fn sample(&mut self, device: &DevicePlan, measure: Measure, at: Time, waited: Duration) {
        let ms = milliseconds(waited);
        // The backlogs of real and light devices make one distribution.
        let is_apart = device.light && measure != Measure::Backlog;
        self.groups[device.group].ms.entry((measure, is_apart)).or_default().push(ms);
        let second = self.second(at);
        let worst = match measure {
            Measure::Step if device.light => &mut second.worst_light_step_ms,
            Measure::Step => &mut second.worst_step_ms,
            Measure::Save => &mut second.worst_save_ms,
            Measure::ContentLag => &mut second.worst_lag_ms,
            Measure::StubLag => &mut second.worst_stub_lag_ms,
            _ => return,
        };
        *worst = worst.max(ms);
    }

    /// Adds the part of a wait that it took for one type to be current.
    pub fn sample_type(&mut self, device: &DevicePlan, measure: Measure, kind: usize, waited: Duration) {
        self.groups[device.group].type_ms.entry((measure, kind)).or_default().push(milliseconds(waited));
    }

    /// Keeps a real device's sample of `step_ms` by itself too.
    pub fn keep_step(&mut self, device: &DevicePlan, at: Time, waited: Duration, lost_node: bool) {
        let step = Step { at_s: at.as_secs_f64(), device: device.index, ms: milliseconds(waited), lost_node };
        self.groups[device.group].steps.push(step);
    }

    /// Lays a save that ended at `at` to the charge of the last fault of a node before it.
    pub fn charge_save(&mut self, at: Time, waited: Duration, describe: impl FnOnce() -> Save) {
        if let Some((_, stall)) = self.stalls.range_mut(..at).next_back()
            && milliseconds(waited) > stall.worst_save_ms
        {
            stall.worst_save_ms = milliseconds(waited);
            stall.worst_save = Some(describe());
        }
    }

    pub fn count_write(&mut self, saved: Option<Time>) {
        self.written += 1;
        if let Some(at) = saved {
            self.saved += 1;
            self.second(at).saved += 1;
        }
    }

    pub fn count_traffic(&mut self, device: &DevicePlan, traffic: Traffic) {
        self.groups[device.group].traffic += traffic;
    }

    pub fn count_fills(&mut self, device: &DevicePlan, fills: Vec<Fill>) {
        let group = &mut self.groups[device.group];
        if device.light { &mut group.light_fills } else { &mut group.fills }.extend(fills);
    }

    pub fn keep_waits(&mut self, crowds: Vec<Crowd>, returns: Vec<Wait>, widenings: Vec<Wait>) {
        (self.crowds, self.returns, self.widenings) = (crowds, returns, widenings);
    }

    pub fn count_in_step(&mut self, device: &DevicePlan, was_in_step: impl Fn(Time) -> bool) {
        for second in self.timeline.iter_mut().filter(|second| was_in_step(Time::from_secs(second.second as u64))) {
            *if device.light { &mut second.light_in_step } else { &mut second.in_step } += 1;
        }
    }

    /// Spreads work evenly over the time between two readings.
    fn count_work(&mut self, worker: Worker, during: &Range<Time>, busy_s: f64) {
        for (second, overlap) in overlaps(during, self.timeline.len()) {
            let second = &mut self.timeline[second];
            *match worker {
                Worker::Node(node) => &mut second.node_cores[node],
                Worker::CoreThread(node) => &mut second.node_core_busy[node],
                Worker::Sending(node) => &mut second.node_sent_bytes[node],
                Worker::Runner => &mut second.runner_cores,
                Worker::Disk(node) => &mut second.node_disk_busy[node],
                Worker::Box(_) => &mut second.box_cores,
                Worker::BoxSending(_) => &mut second.box_sent_bytes,
            } += busy_s * overlap / (during.end - during.start).as_secs_f64();
        }
    }

    fn count_machine(&mut self, machine: &Machine, ended: Time) {
        for &(at, by) in machine.late.iter().filter(|(at, _)| *at <= ended) {
            let second = self.second(at);
            second.runner_late_ms = second.runner_late_ms.max(milliseconds(by));
        }
        let mut shares = vec![0.0; self.timeline.len()];
        for (during, share) in &machine.busy {
            for (second, overlap) in overlaps(during, shares.len()) {
                shares[second] += share * overlap;
            }
        }
        for (second, share) in self.timeline.iter_mut().zip(shares) {
            for &node in &machine.nodes {
                second.node_machine_busy[node] = share;
            }
            if machine.has_devices {
                second.runner_machine_busy = second.runner_machine_busy.max(share);
            }
        }
    }

    /// Each node's mean over the seconds of play in which no return was under way, those of widening devices aside.
    fn cores_between_crowds(&self, plan: &Plan) -> Vec<f64> {
        let mut is_calm = vec![true; self.timeline.len().min(plan.workload.duration_s as usize)];
        for wait in self.returns.iter().filter(|wait| !wait.widening) {
            let during = Time::from_secs_f64(wait.at_s)..Time::from_secs_f64(wait.at_s + wait.ms / 1_000.0);
            for (second, _) in overlaps(&during, is_calm.len()) {
                is_calm[second] = false;
            }
        }
        let calm: Vec<_> = self.timeline.iter().zip(is_calm).filter(|(_, is_calm)| *is_calm).collect();
        let sum = |node: usize| calm.iter().fold(0.0, |sum, (second, _)| sum + second.node_cores[node]);
        (0..plan.all_nodes()).map(|node| sum(node) / calm.len().max(1) as f64).collect()
    }

    pub fn into_report(mut self, run: &Merged, settle: Duration, violations: Vec<Violation>) -> Report {
        let plan = &run.plan;
        for (at, what) in &run.faults {
            self.second(*at).faults.push(what.clone());
        }
        for machine in run.machines.values() {
            self.count_machine(machine, run.ended);
        }
        for (worker, during, busy_s) in &run.busy {
            self.count_work(*worker, during, *busy_s);
        }
        let mut all = Samples::default();
        for group in &self.groups {
            all.traffic += group.traffic;
            all.fills.extend(&group.fills);
            all.light_fills.extend(&group.light_fills);
            all.steps.extend(&group.steps);
            for (key, ms) in &group.type_ms {
                all.type_ms.entry(*key).or_default().extend(ms);
            }
            for (key, ms) in &group.ms {
                all.ms.entry(*key).or_default().extend(ms);
            }
        }
        let usage: Vec<Usage> =
            (0..plan.all_nodes()).map(|node| run.usage.get(&node).copied().unwrap_or_default()).collect();
        let per_s = |count: u64| if count == 0 { 0.0 } else { count as f64 / plan.workload.duration_s };
        let count = |light| plan.devices.iter().filter(|device| device.slot == 0 && device.light == light).count();
        let [probed_trees, sightings, listings] = run.evidence();
        let names = plan.workload.groups.iter().map(|group| group.name.clone());
        Report {
            seed: plan.workload.seed,
            violations,
            widened_trees_per_s: widened_trees_per_s(all.fills.iter().chain(&all.light_fills)),
            measures: all.into_measures(plan),
            settle_ms: milliseconds(settle),
            offered_per_s: per_s(self.written),
            saved_per_s: per_s(self.saved),
            payload_ratio: run.payload_ratio(),
            unwritten: run.unwritten,
            devices: count(false),
            light_devices: count(true),
            node_cpu_s: usage.iter().map(|node| node.cpu_s).collect(),
            node_cores_between_crowds: self.cores_between_crowds(plan),
            node_peak_rss_mb: usage.iter().map(|node| node.peak_rss_mb).collect(),
            node_sent_bytes: usage.iter().map(|node| node.sent_bytes).collect(),
            node_disk_bytes: usage.iter().map(|node| node.disk_bytes).collect(),
            checked: Checked { probed_trees, sightings, listings },
            by_group: names.zip(self.groups.into_iter().map(|group| group.into_measures(plan))).collect(),
            refills: run.refills.values().map(|refill| sum_up_refill(refill, run.ended)).collect(),
            stalls: self.stalls.into_values().collect(),
            crowds: self.crowds,
            loads: Vec::new(),
            incomplete: Vec::new(),
            short_of_cores: Vec::new(),
            sites: Vec::new(),
            timeline: self.timeline,
            returns: self.returns,
            widenings: self.widenings,
        }
    }
}

impl Samples {
    fn into_measures(mut self, plan: &Plan) -> Measures {
        self.steps.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
        let mut samples = BTreeMap::new();
        let mut sum_up = |measure, light, keep_as: Option<&str>| {
            let mut ms = self.ms.remove(&(measure, light)).unwrap_or_default();
            let distribution = Distribution::of(&mut ms);
            samples.extend(keep_as.map(|key| (key.to_owned(), ms)));
            distribution
        };
        let mut by_type = |wanted: Measure| {
            let types = self.type_ms.iter_mut().filter(|((measure, _), _)| *measure == wanted);
            types.map(|((_, kind), ms)| (plan.types[*kind].to_string(), Distribution::of(ms))).collect()
        };
        Measures {
            type_step_ms: by_type(Measure::ContentStep),
            type_join_ms: by_type(Measure::Join),
            type_widen_ms: by_type(Measure::Widen),
            fetch_ms: sum_up(Measure::Fetch, false, Some("fetch_ms")),
            light_join_ms: sum_up(Measure::Join, true, None),
            light_save_ms: sum_up(Measure::Save, true, None),
            step_ms: sum_up(Measure::Step, false, Some("step_ms")),
            content_step_ms: sum_up(Measure::ContentStep, false, Some("content_step_ms")),
            live_ms: sum_up(Measure::Live, false, Some("live_ms")),
            site_step_ms: sum_up(Measure::SiteStep, false, Some("site_step_ms")),
            join_ms: sum_up(Measure::Join, false, Some("join_ms")),
            widen_ms: sum_up(Measure::Widen, false, Some("widen_ms")),
            save_ms: sum_up(Measure::Save, false, None),
            save_ms_by_state: SavesByState {
                in_step: sum_up(Measure::SaveInStep, false, None),
                catching_up: sum_up(Measure::SaveCatchingUp, false, None),
            },
            backlog_ms: sum_up(Measure::Backlog, false, Some("backlog_ms")),
            submit_ms: sum_up(Measure::Submit, false, None),
            content_lag_ms: sum_up(Measure::ContentLag, false, None),
            stub_lag_ms: sum_up(Measure::StubLag, false, None),
            light_step_ms: sum_up(Measure::Step, true, None),
            light_widen_ms: sum_up(Measure::Widen, true, None),
            widen_over_link: over_link(&self.fills),
            light_widen_over_link: over_link(&self.light_fills),
            traffic: self.traffic,
            fills: self.fills,
            steps: self.steps,
            samples,
        }
    }
}

/// Those of the first `seconds` that `during` touches, each with its part of it.
fn overlaps(during: &Range<Time>, seconds: usize) -> impl Iterator<Item = (usize, f64)> + use<> {
    let (from, to) = (during.start.as_secs_f64(), during.end.as_secs_f64());
    let touched = (from as usize..seconds.min(to.ceil() as usize)).filter(move |_| from < to);
    touched.map(move |second| (second, to.min(second as f64 + 1.0) - from.max(second as f64)))
}

fn over_link(fills: &[Fill]) -> Distribution {
    Distribution::of(&mut Vec::from_iter(fills.iter().filter(|fill| !fill.is_join).filter_map(Fill::over_link)))
}

fn sum_up_refill(refill: &record::Refill, ended: Time) -> Refill {
    let since_start = |at: Time| milliseconds(at.saturating_sub(refill.began));
    Refill {
        node: refill.node,
        at_s: refill.began.as_secs_f64(),
        digest_ms: since_start(refill.digest.unwrap_or(ended)),
        whole_ms: since_start(refill.whole.unwrap_or(ended)),
        bytes: refill.bytes,
        space_ms: Distribution::of(&mut refill.served.iter().copied().map(since_start).collect::<Vec<_>>()),
    }
}

pub(crate) fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1_000.0
}
