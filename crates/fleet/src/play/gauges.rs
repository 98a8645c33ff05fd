//! Watching the machine during a run: whether the nodes live, how busy they and the runner are, and how late timers fire.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;

use super::Stage;
use crate::cluster::cpu_s;
use crate::record::{Entry, Recorder, Time, Worker};

const READ_EVERY: Duration = Duration::from_millis(500);
const METRICS_PATIENCE: Duration = Duration::from_millis(100);

/// Notices nodes that end by themselves, measures the others, and keeps a sign of life on record.
pub fn watch_processes(stage: &Arc<Stage>) {
    let stage = Arc::downgrade(stage);
    std::thread::spawn(move || {
        // By process, since a node that is started again counts from zero.
        let mut totals = HashMap::<(Worker, u32), (Time, f64)>::default();
        let mut machine = None;
        while let Some(stage) = stage.upgrade() {
            let mut note = |worker, pid, total_s: Option<f64>| {
                let now = stage.recorder.now();
                if let Some(total_s) = total_s
                    && let Some((then, before_s)) = totals.insert((worker, pid), (now, total_s))
                    && stage.is_playing()
                {
                    stage.recorder.note(&Entry::Busy { worker, during: then..now, busy_s: total_s - before_s });
                }
            };
            for (node, process) in stage.cluster.processes() {
                if let Some(how) = process.unexpected_end() {
                    stage.fail(format!("node {node} ended by itself with {how}"));
                } else if let Some(reading) = process.measure(METRICS_PATIENCE) {
                    note(Worker::Node(node), reading.pid, Some(reading.cpu_s));
                    note(Worker::CoreThread(node), reading.pid, reading.core_busy_s);
                    note(Worker::Sending(node), reading.pid, reading.sent_bytes);
                }
            }
            note(Worker::Runner, std::process::id(), cpu_s(std::process::id()));
            let reading = machine_ticks().map(|ticks| (stage.recorder.now(), ticks));
            if let (Some((then, before)), Some((now, after))) = (std::mem::replace(&mut machine, reading), reading)
                && stage.is_playing()
            {
                let [idle, all] = [0, 1].map(|which| after[which].saturating_sub(before[which]) as f64);
                stage.recorder.note(&Entry::Machine { during: then..now, busy: 1.0 - idle / all.max(1.0) });
            }
            if stage.is_playing() {
                stage.recorder.note(&Entry::Alive { at: stage.recorder.now() });
            }
            std::thread::sleep(READ_EVERY);
        }
    });
}

/// The time that all this machine's processors have been idle, and have existed. What a hypervisor took is not idle.
fn machine_ticks() -> Option<[u64; 2]> {
    let stat = std::fs::read_to_string("/proc/stat").ok()?;
    let fields = stat.split_whitespace().skip(1).take(8).map(|ticks| ticks.parse().ok());
    let ticks: Vec<u64> = fields.collect::<Option<_>>()?;
    // The fourth is idle, and the fifth waits for a disk.
    Some([ticks.get(3..5)?.iter().sum(), ticks.iter().sum()])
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
