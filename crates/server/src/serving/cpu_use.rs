//! How much of the processors' time is in use: the machine's, or this process's control group's if that has less to spare.
//!
//! Time that a hypervisor has stolen counts as used. Where the system tells neither, it is 0.

use std::fs;
use std::time::Instant;

/// Time that has been used, and all the time that there was, from any start and in any unit.
type Reading = [f64; 2];

pub(super) struct CpuUse {
    began: Instant,
    last: [Option<Reading>; 2],
}

impl CpuUse {
    pub(super) fn new() -> Self {
        Self { began: Instant::now(), last: [None; 2] }
    }

    /// The share since the last call.
    pub(super) fn take_share(&mut self) -> f64 {
        let read = |path: &str| fs::read_to_string(path).ok();
        let of_group = || {
            let group = format!("/sys/fs/cgroup{}", read("/proc/self/cgroup")?.strip_prefix("0::")?.trim());
            let [limit, stat] = ["cpu.max", "cpu.stat"].map(|name| read(&format!("{group}/{name}")));
            of_group(&limit?, &stat?, self.began.elapsed().as_micros() as f64)
        };
        let readings = [read("/proc/stat").as_deref().and_then(of_machine), of_group()];
        let spans = std::mem::replace(&mut self.last, readings).into_iter().zip(readings);
        let shares = spans.filter_map(|(before, now)| before.zip(now)).map(|(a, b)| (b[0] - a[0]) / (b[1] - a[1]));
        shares.fold(0.0, f64::max)
    }
}

fn of_machine(stat: &str) -> Option<Reading> {
    let ticks = stat.lines().next()?.split_whitespace().skip(1).take(8).map(|ticks| ticks.parse().ok());
    let ticks: Vec<f64> = ticks.collect::<Option<_>>()?;
    let (all, idle) = (ticks.iter().sum::<f64>(), ticks.get(3)? + ticks.get(4)?);
    Some([all - idle, all])
}

fn of_group(limit: &str, stat: &str, elapsed_us: f64) -> Option<Reading> {
    let (quota, period) = limit.trim().split_once(' ')?;
    let used_us = stat.lines().find_map(|line| line.strip_prefix("usage_usec "))?.parse().ok()?;
    Some([used_us, elapsed_us * quota.parse::<f64>().ok()? / period.parse::<f64>().ok()?])
}

#[test]
fn stolen_time_counts_as_used_and_a_group_counts_only_if_it_has_a_limit() {
    assert_eq!(of_machine("cpu  10 0 5 50 5 0 0 30 7 0\ncpu0 1"), Some([45.0, 100.0]));
    assert_eq!(of_group("50000 100000\n", "usage_usec 400\nuser_usec 1", 1000.0), Some([400.0, 500.0]));
    assert_eq!(of_group("max 100000\n", "usage_usec 400", 1000.0), None);
}
