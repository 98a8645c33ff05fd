//! Watching the machine during a run: whether the nodes live, how busy they and the runner are, and how late timers fire.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use foldhash::HashMap;
use rustix::fs::{major, minor};

use super::Stage;
use crate::cluster::cpu_s;
use crate::cores::{Cores, Ticks};
use crate::record::{CoreShares, Entry, Recorder, Time, Worker};

const READ_EVERY: Duration = Duration::from_millis(500);
const METRICS_PATIENCE: Duration = Duration::from_millis(100);

/// Notices nodes that end by themselves, measures the others and the uplinks, and keeps a sign of life on record.
pub fn watch_processes(stage: &Arc<Stage>) -> Result<()> {
    let mut gauges = Gauges {
        totals: HashMap::default(),
        runner_cores: Cores::of_this_thread()?,
        disk_stat: disk_stat(&stage.folder),
        last: None,
        uplinks_read_at: stage.recorder.now(),
    };
    let stage = Arc::downgrade(stage);
    std::thread::spawn(move || {
        while let Some(stage) = stage.upgrade() {
            let nodes_cpu_s = gauges.read_processes(&stage);
            gauges.read_cores(&stage, nodes_cpu_s);
            if stage.is_playing() {
                gauges.read_uplinks(&stage);
                stage.recorder.note(&Entry::Alive { at: stage.recorder.now() });
            }
            std::thread::sleep(READ_EVERY);
        }
    });
    Ok(())
}

struct Gauges {
    /// By process, since a node that is started again counts from zero.
    totals: HashMap<(Worker, u32), (Time, f64)>,
    runner_cores: Cores,
    /// The kernel's counters for the disk that has the nodes' data.
    disk_stat: Option<PathBuf>,
    last: Option<CoreReading>,
    uplinks_read_at: Time,
}

#[derive(Clone, Copy)]
struct CoreReading {
    at: Time,
    machine: Ticks,
    runner: Ticks,
    nodes: Ticks,
}

impl Gauges {
    /// Records how much a total has grown, and returns that.
    fn note(&mut self, stage: &Stage, worker: Worker, pid: u32, total_s: Option<f64>) -> f64 {
        let now = stage.recorder.now();
        if let Some(total_s) = total_s
            && let Some((then, before_s)) = self.totals.insert((worker, pid), (now, total_s))
            && stage.is_playing()
        {
            stage.recorder.note(&Entry::Busy { worker, during: then..now, busy_s: total_s - before_s });
            return total_s - before_s;
        }
        0.0
    }

    /// Returns the CPU time that the nodes have used since the last reading.
    fn read_processes(&mut self, stage: &Stage) -> f64 {
        let mut nodes_cpu_s = 0.0;
        for (node, process) in stage.cluster.processes() {
            if let Some(how) = process.unexpected_end() {
                stage.fail(format!("node {node} ended by itself with {how}"));
            } else if let Some(reading) = process.measure(METRICS_PATIENCE) {
                nodes_cpu_s += self.note(stage, Worker::Node(node), reading.pid, Some(reading.cpu_s));
                self.note(stage, Worker::CoreThread(node), reading.pid, reading.core_busy_s);
                self.note(stage, Worker::Sending(node), reading.pid, reading.sent_bytes);
                self.note(stage, Worker::Disk(node), reading.pid, self.disk_stat.as_deref().and_then(disk_busy_s));
            }
        }
        for (site, process) in stage.boxes.processes() {
            if let Some(how) = process.unexpected_end() {
                stage.fail(format!("the box of {} ended by itself with {how}", stage.plan.sites[site].name));
            } else if let Some(reading) = process.measure(METRICS_PATIENCE) {
                self.note(stage, Worker::Box(site), reading.pid, Some(reading.cpu_s));
            }
            let sent_bytes = stage.sites.get(site).map(|site| site.bytes_from_box.load(Relaxed) as f64);
            self.note(stage, Worker::BoxSending(site), 0, sent_bytes);
        }
        self.note(stage, Worker::Runner, std::process::id(), cpu_s(std::process::id()));
        nodes_cpu_s
    }

    fn read_cores(&mut self, stage: &Stage, nodes_cpu_s: f64) {
        let Ok(stat) = std::fs::read_to_string("/proc/stat") else { return };
        let node_cores = &stage.cluster.cores;
        let now = CoreReading {
            at: stage.recorder.now(),
            machine: Ticks::of_machine(&stat),
            runner: self.runner_cores.ticks(&stat),
            nodes: node_cores.ticks(&stat),
        };
        let Some(last) = self.last.replace(now).filter(|last| stage.is_playing() && last.at < now.at) else { return };
        let during = last.at..now.at;
        stage.recorder.note(&Entry::Machine { during: during.clone(), busy: now.machine.busy_since(last.machine) });
        let shares = CoreShares {
            runner: now.runner.needed_since(last.runner),
            nodes: now.nodes.needed_since(last.nodes),
            nodes_own: nodes_cpu_s / (now.at - last.at).as_secs_f64() / node_cores.count() as f64,
        };
        stage.recorder.note(&Entry::Cores { during, shares });
    }

    fn read_uplinks(&mut self, stage: &Stage) {
        let now = stage.recorder.now();
        let during = std::mem::replace(&mut self.uplinks_read_at, now)..now;
        for (site, place) in stage.sites.iter() {
            let counts = place.uplink.take_counts();
            stage.recorder.note(&Entry::Radios { site, during: during.clone(), busy: place.take_radios_busy() });
            stage.recorder.note(&Entry::Uplink { site, during: during.clone(), counts });
            stage.recorder.note(&Entry::Late { at: now, by: counts.down.late.max(counts.up.late) });
        }
    }
}

/// The file of counters for the block device that `folder` is on, if it is on one.
fn disk_stat(folder: &Path) -> Option<PathBuf> {
    let device = std::fs::metadata(folder).ok()?.dev();
    Some(PathBuf::from(format!("/sys/dev/block/{}:{}/stat", major(device), minor(device)))).filter(|path| path.exists())
}

/// For how long a disk has had requests. That is the tenth counter, in milliseconds.
fn disk_busy_s(stat: &Path) -> Option<f64> {
    Some(std::fs::read_to_string(stat).ok()?.split_whitespace().nth(9)?.parse::<f64>().ok()? / 1_000.0)
}

/// Records how late timers fire, which shows when the runner, and not the product, is short of CPU.
pub async fn watch_timers(recorder: Arc<Recorder>) {
    const NAP: Duration = Duration::from_millis(20);
    loop {
        let mut by = Duration::ZERO;
        for _ in 0..25 {
            let due = tokio::time::Instant::now() + NAP;
            tokio::time::sleep_until(due).await;
            by = by.max(due.elapsed());
        }
        recorder.note(&Entry::Late { at: recorder.now(), by });
    }
}
