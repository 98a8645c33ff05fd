//! What the uplinks, cores and disks did: in the time of a crowd, in all of play, and whether the run had enough cores.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use super::outages::Outages;
use super::{Merged, seconds};
use crate::record::{Activity, Actor, CoreShares, Time, Worker};
use crate::report::{Busy, Site, milliseconds};
use crate::site::{BothWays, Counts};

/// A run does not count if a timer or a packet of its runner was later than this.
const MOST_LATE: Duration = Duration::from_millis(150);
/// Cores are full if they are this busy,
const FULL: f64 = 0.95;
/// and a run does not count if that lasts for longer than this in all.
const LONGEST_FULL: Duration = Duration::from_secs(2);
/// Nodes may fill their own cores. They were short of them if this share went to other work meanwhile.
const TAKEN: f64 = 0.25;

/// The share of a `reading`'s time that lies in `time`.
pub(super) fn share_in(reading: &Range<Time>, time: &Range<Time>) -> f64 {
    let overlap = reading.end.min(time.end).saturating_sub(reading.start.max(time.start));
    if overlap.is_zero() { 0.0 } else { overlap.div_duration_f64(reading.end - reading.start) }
}

/// The part that lies in `time` of an amount that each of some `readings` has, which are in order.
fn sum_in<T>(readings: &[(Range<Time>, T)], time: &Range<Time>, of: impl Fn(&Range<Time>, &T) -> f64) -> f64 {
    let first = readings.partition_point(|(reading, _)| reading.end <= time.start);
    let touched = readings[first..].iter().take_while(|(reading, _)| reading.start < time.end);
    touched.fold(0.0, |sum, (reading, value)| sum + of(reading, value) * share_in(reading, time))
}

fn length_s(time: &Range<Time>) -> f64 {
    time.end.saturating_sub(time.start).as_secs_f64().max(f64::MIN_POSITIVE)
}

/// The part that lies in `time` of something that a site's uplink has counted.
fn uplink_sum(run: &Merged, site: usize, time: &Range<Time>, of: impl Fn(&BothWays<Counts>) -> f64) -> f64 {
    sum_in(&run.uplinks[site], time, |_, counts| of(counts))
}

/// What came down a site's uplink in `time`.
pub(super) fn down_bytes(run: &Merged, site: usize, time: &Range<Time>) -> f64 {
    uplink_sum(run, site, time, |counts| counts.down.bytes as f64)
}

/// The share of `time` in which one `way` of a site's uplink was sending.
pub(super) fn uplink_share(run: &Merged, site: usize, time: &Range<Time>, way: fn(&BothWays<Counts>) -> Counts) -> f64 {
    uplink_sum(run, site, time, |counts| way(counts).busy.as_secs_f64()) / length_s(time)
}

/// The same for a radio, towards the devices.
pub(super) fn radio_share(run: &Merged, site: usize, radio: usize, time: &Range<Time>) -> f64 {
    sum_in(&run.radios[site], time, |_, busy| busy.get(radio).map_or(0.0, Duration::as_secs_f64)) / length_s(time)
}

/// What the threads of an actor did in `time`, if they were ever looked at.
pub(super) fn activity(run: &Merged, actor: Actor, time: &Range<Time>) -> Option<Activity> {
    let readings = run.activities.get(&actor)?;
    let mean =
        |of: fn(&Activity) -> f64| sum_in(readings, time, |reading, it| of(it) * length_s(reading)) / length_s(time);
    Some(Activity { computing: mean(|it| it.computing), on_disk: mean(|it| it.on_disk) })
}

/// How busy the nodes and the uplinks of `sites` were in `time`. Each share is that of the busiest.
pub(super) fn busy(run: &Merged, sites: &BTreeSet<usize>, time: &Range<Time>) -> Busy {
    let length_s = length_s(time);
    let busiest_uplink = |way| sites.iter().map(|&site| uplink_share(run, site, time, way)).fold(0.0, f64::max);
    let [mut saving_s, mut disk_s] = [(); 2].map(|()| vec![0.0; run.plan.all_nodes()]);
    let mut cpu_s = 0.0;
    for (worker, reading, busy_s) in &run.busy {
        let busy_s = busy_s * share_in(reading, time);
        match *worker {
            Worker::Node(_) => cpu_s += busy_s,
            Worker::CoreThread(node) => saving_s[node] += busy_s,
            Worker::Disk(node) => disk_s[node] += busy_s,
            Worker::Runner | Worker::Sending(_) | Worker::Box(_) | Worker::BoxSending(_) => {}
        }
    }
    let own_s = |(reading, shares): &(Range<Time>, CoreShares)| {
        shares.nodes_own * (reading.end - reading.start).as_secs_f64() * share_in(reading, time)
    };
    let cores_s = run.machines.values().map(|machine| machine.cores.iter().map(own_s).sum());
    Busy {
        uplink_down: busiest_uplink(|counts| counts.down),
        uplink_up: busiest_uplink(|counts| counts.up),
        node_cores: cores_s.fold(0.0, f64::max) / length_s,
        node_cores_used: cpu_s / length_s,
        saving_thread: saving_s.into_iter().fold(0.0, f64::max) / length_s,
        disk: disk_s.into_iter().fold(0.0, f64::max) / length_s,
    }
}

/// What each site's uplink did during play.
pub(super) fn sites(run: &Merged, outages: &Outages) -> Vec<Site> {
    let play = Time::ZERO..run.plan.duration();
    let sum_up = |site: usize| {
        let sum =
            |time: &Range<Time>, of: fn(&BothWays<Counts>) -> u64| uplink_sum(run, site, time, |it| of(it) as f64);
        let seconds = || (0..=run.ended.as_secs()).map(|second| Time::from_secs(second)..Time::from_secs(second + 1));
        let by_second = |of| seconds().map(|second| sum(&second, of).round() as u64).collect();
        let longest_wait_ms = |way: fn(&BothWays<Counts>) -> Counts| {
            let in_play = run.uplinks[site].iter().filter(|(reading, _)| reading.start < play.end);
            milliseconds(in_play.map(|(_, counts)| way(counts).longest_wait).max().unwrap_or_default())
        };
        let (down_bytes, up_bytes) = (sum(&play, |it| it.down.bytes), sum(&play, |it| it.up.bytes));
        let mbit_s = |bytes: f64| bytes / 125_000.0 / run.plan.workload.duration_s.max(f64::MIN_POSITIVE);
        let packets = sum(&play, |it| it.down.packets + it.up.packets);
        let usage = run.box_usage.get(&site).copied().unwrap_or_default();
        let readings = |wanted| run.busy.iter().filter(move |(worker, ..)| *worker == wanted);
        let cpu_s = Vec::from_iter(readings(Worker::Box(site)).map(|(_, time, cpu_s)| (time.clone(), *cpu_s)));
        Site {
            box_peak_cores: seconds().map(|second| sum_in(&cpu_s, &second, |_, cpu_s| *cpu_s)).fold(0.0, f64::max),
            box_sent_bytes: readings(Worker::BoxSending(site)).map(|(.., bytes)| *bytes as u64).sum(),
            box_disk_bytes: usage.disk_bytes,
            box_outages: outages.sum_up(run, site),
            name: run.plan.sites[site].name.clone(),
            down_bytes: down_bytes.round() as u64,
            up_bytes: up_bytes.round() as u64,
            dropped: sum(&play, |it| it.down.dropped + it.up.dropped) / packets.max(1.0),
            box_cpu_s: usage.cpu_s,
            box_peak_rss_mb: usage.peak_rss_mb,
            down_mbit_s: mbit_s(down_bytes),
            up_mbit_s: mbit_s(up_bytes),
            down_queued_ms: longest_wait_ms(|counts| counts.down),
            up_queued_ms: longest_wait_ms(|counts| counts.up),
            down_bytes_by_second: by_second(|it| it.down.bytes),
            up_bytes_by_second: by_second(|it| it.up.bytes),
        }
    };
    (0..run.plan.sites.len()).map(sum_up).collect()
}

/// Each way in which the run was short of cores, so that its times are not the product's.
pub(super) fn shortages(run: &Merged) -> Vec<String> {
    let mut shortages = Vec::new();
    for (part, machine) in &run.machines {
        let timed = Time::ZERO..machine.ended.filter(|_| machine.nodes.is_empty()).unwrap_or(run.ended);
        let runner = if run.machines.len() == 1 { "the runner".to_owned() } else { format!("part {part}") };
        let time_when = |is_so: fn(&CoreShares) -> bool| -> Duration {
            let readings = machine.cores.iter().filter(|(_, shares)| is_so(shares));
            readings.map(|(reading, _)| (reading.end - reading.start).mul_f64(share_in(reading, &timed))).sum()
        };
        let late = machine.late.iter().filter(|(at, _)| *at <= timed.end).max_by_key(|(_, by)| *by);
        if let Some((at, by)) = late.filter(|(_, by)| machine.has_devices && *by > MOST_LATE) {
            shortages.push(format!("{runner} was {} ms late at {}", by.as_millis(), seconds(*at)));
        }
        let full = time_when(|shares| shares.runner >= FULL);
        if machine.has_devices && full > LONGEST_FULL {
            shortages.push(format!("the cores of {runner} were full for {}", seconds(full)));
        }
        let taken = time_when(|shares| shares.nodes >= FULL && shares.nodes - shares.nodes_own >= TAKEN);
        if !machine.nodes.is_empty() && taken > LONGEST_FULL {
            shortages.push(format!("other work kept the nodes of {runner} from their cores for {}", seconds(taken)));
        }
    }
    shortages
}
