//! A run in a few lines, for comparing versions: the waits of each group, the saves, and what they cost.

use std::fmt;

use super::{Distribution, Report, Second, Step, Traffic, pool};

/// The longest waits that are shown. They give the 99th percentile of up to 599 samples pooled from several runs.
const LONGEST: usize = 6;
/// How many of the slowest returns are shown with what can explain them.
const EXPLAINED: usize = 3;
/// Devices that come back less than this apart are one crowd.
const CROWD_GAP_S: f64 = 10.0;

/// Shows a report briefly.
pub struct Summary<'a>(pub &'a Report);

impl fmt::Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let report = self.0;
        // Details first, so that what is kept of a long summary's end is the figures over all returns.
        let mut slowest: Vec<_> = report.returns.iter().filter(|wait| !wait.widening).collect();
        slowest.sort_by(|one, other| other.ms.total_cmp(&one.ms));
        slowest.iter().take(EXPLAINED).try_for_each(|wait| writeln!(f, "slowest return: {wait}"))?;
        report.by_group.iter().try_for_each(|(name, group)| returns(f, name, &group.steps))?;
        for (name, group) in &report.by_group {
            for (key, ms) in group.samples.iter().filter(|(_, ms)| !ms.is_empty()) {
                let Distribution { n, p50, .. } = Distribution::of(&mut ms.clone());
                write!(f, "{name} {key}: n {n}, p50 {p50:.0}, top")?;
                ms.iter().rev().take(LONGEST).try_for_each(|ms| write!(f, " {ms:.0}"))?;
                writeln!(f)?;
            }
            let light = [("step", group.light_step_ms), ("join", group.light_join_ms), ("save", group.light_save_ms)];
            for (what, waits) in light.iter().filter(|(_, waits)| waits.n > 0) {
                writeln!(f, "{name} light_{what}_ms: {}", waits.brief())?;
            }
            let by_type =
                [("step", &group.type_step_ms), ("join", &group.type_join_ms), ("widen", &group.type_widen_ms)];
            for (what, types) in by_type.iter().filter(|(_, types)| !types.is_empty()) {
                let each: Vec<_> = types.iter().map(|(ty, waits)| format!("{ty} {:.0}", waits.p99)).collect();
                writeln!(f, "{name} type_{what}_ms at p99: {}", each.join(", "))?;
            }
            for (kind, ratios) in [("", group.widen_over_link), ("light_", group.light_widen_over_link)] {
                if let Distribution { n: n @ 1.., p50, p99, max } = ratios {
                    writeln!(f, "{name} {kind}widen_over_link: n {n}, p50 {p50:.2}, p99 {p99:.2}, max {max:.2}")?;
                }
            }
            if group.content_lag_ms.n + group.stub_lag_ms.n > 0 {
                writeln!(
                    f,
                    "{name} lag_ms at p99: content {:.0}, stubs {:.0}",
                    group.content_lag_ms.p99, group.stub_lag_ms.p99
                )?;
            }
            let Traffic { step_bytes, step_received_bytes, step_floor_bytes, away_floor_bytes, .. } = group.traffic;
            if group.step_ms.n > 0 && step_floor_bytes > 0 {
                let times = |bytes: u64, floor: u64| bytes as f64 / floor as f64;
                write!(f, "{name} step_bytes: {:.2} MB a return", step_bytes as f64 / 1e6 / group.step_ms.n as f64)?;
                let [both_ways, received] = [step_bytes, step_received_bytes].map(|it| times(it, step_floor_bytes));
                write!(f, ", {both_ways:.3} times the floor, {received:.3} received")?;
                if away_floor_bytes > 0 {
                    write!(f, ", {:.3} times that of its absence", times(step_bytes, away_floor_bytes))?;
                }
                writeln!(f)?;
            }
        }
        report.crowds.iter().try_for_each(|crowd| writeln!(f, "{crowd}"))?;
        report.loads.iter().try_for_each(|load| writeln!(f, "{load}"))?;
        let all = &report.measures;
        for (key, waits) in [("save_ms", all.save_ms), ("content_lag_ms", all.content_lag_ms)] {
            writeln!(f, "{key}: {}", waits.brief())?;
        }
        let by_state = all.save_ms_by_state;
        if by_state.in_step.n + by_state.catching_up.n > 0 {
            writeln!(
                f,
                "save_ms in step: {}; catching up: {}",
                by_state.in_step.brief(),
                by_state.catching_up.brief()
            )?;
        }
        report.sites.iter().try_for_each(|site| writeln!(f, "{site}"))?;
        report.refills.iter().try_for_each(|refill| writeln!(f, "{refill}"))?;
        self.costs(f)?;
        writeln!(
            f,
            "seed {}, payload_ratio {:.2}, settle_ms {:.0}",
            report.seed, report.payload_ratio, report.settle_ms
        )?;
        let verdict = pool::ensure_counts(report).map_or_else(|why| why.to_string(), |()| "the run counts".into());
        let (saved, offered, broken) = (report.saved_per_s, report.offered_per_s, report.violations.len());
        writeln!(f, "saved {saved:.1} of {offered:.1}/s, {broken} violations: {verdict}")
    }
}

impl Summary<'_> {
    fn costs(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (report, seconds) = (self.0, &self.0.timeline);
        let most = |of: fn(&Second) -> f64| seconds.iter().map(of).fold(0.0, f64::max);
        let busy = |second: &Second| 100.0 * second.node_core_busy.iter().copied().fold(0.0, f64::max);
        let is_in_crowd = |second: &&Second| {
            let at_s = second.second as f64;
            report.measures.steps.iter().any(|step| step.at_s < at_s + 1.0 && at_s < step.at_s + step.ms / 1000.0)
        };
        let (busiest, in_crowd) = (most(busy), seconds.iter().filter(is_in_crowd).map(busy).fold(0.0, f64::max));
        let rss_mb = report.node_peak_rss_mb.iter().copied().fold(0.0, f64::max);
        let (cpu_s, cores) = (report.node_cpu_s.iter().sum::<f64>(), most(node_cores));
        writeln!(f, "nodes: {cpu_s:.0} core-s, at most {cores:.1} cores together and {rss_mb:.0} MB each")?;
        let calm = &report.node_cores_between_crowds;
        let (together, each) = (calm.iter().sum::<f64>(), calm.iter().copied().fold(0.0, f64::max));
        writeln!(f, "nodes between crowds: {together:.1} cores together, and at most {each:.2} each")?;
        writeln!(f, "a saving thread's busiest second: {busiest:.0}%, and {in_crowd:.0}% while devices return")?;
        let devices = report.devices + report.light_devices;
        let is_calm = |second: &Second| second.in_step + second.light_in_step == devices && second.saved > 0;
        let calm = seconds.windows(3).filter(|three| three.iter().all(is_calm));
        let mut calm: Vec<_> = calm.map(|three| node_cores(&three[1])).collect();
        let calm = Distribution::of(&mut calm);
        if calm.p50 > 0.0 {
            writeln!(
                f,
                "devices in step for each node core: {:.0}, median of {} s",
                devices as f64 / calm.p50,
                calm.n
            )?;
        }
        let cpu_s: f64 = seconds.iter().map(|second| second.runner_cores).sum();
        let (cores, late_ms) = (most(|second| second.runner_cores), most(|second| second.runner_late_ms));
        write!(f, "runner: {cpu_s:.0} core-s, at most {cores:.1} cores and {late_ms:.0} ms late")?;
        writeln!(f, ", on machines at most {:.0}% busy", 100.0 * most(|second| second.runner_machine_busy))
    }
}

/// A group's times to step: for each crowd by itself, and apart for those that lost a node.
fn returns(f: &mut fmt::Formatter<'_>, name: &str, steps: &[Step]) -> fmt::Result {
    let apart = |steps: &[Step]| {
        let parts = [(false, "kept"), (true, "lost")].into_iter().filter_map(|(lost, word)| {
            let mut ms: Vec<_> = steps.iter().filter(|step| step.lost_node == lost).map(|step| step.ms).collect();
            let waits = Distribution::of(&mut ms);
            (waits.n > 0).then(|| format!("{word} node {}", waits.brief()))
        });
        parts.collect::<Vec<_>>().join("; ")
    };
    let crowds: Vec<_> = steps.chunk_by(|one, next| next.at_s - one.at_s < CROWD_GAP_S).collect();
    for crowd in &crowds {
        writeln!(f, "{name} step_ms, back at {:.0} s: {}", crowd[0].at_s, apart(crowd))?;
    }
    if crowds.len() > 1 { writeln!(f, "{name} step_ms, all returns: {}", apart(steps)) } else { Ok(()) }
}

fn node_cores(second: &Second) -> f64 {
    second.node_cores.iter().sum()
}
