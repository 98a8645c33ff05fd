//! Holding a node to a share of one core, without root: all its threads go on one core, and it is stopped and let go in turn.

use std::io;
use std::sync::{Arc, mpsc};
use std::thread::{JoinHandle, sleep};
use std::time::Duration;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_setaffinity};

use super::Cluster;

/// The node runs once in this time. It is well below every time-out, so the node is slow and never looks dead.
const PERIOD: Duration = Duration::from_millis(10);

/// Dropping this gives the node all its cores back.
pub(super) struct Throttle {
    stop: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Throttle {
    /// Gives `node`, which this part runs, the share `cores` of one core.
    pub fn start(cluster: Arc<Cluster>, node: usize, cores: f64) -> io::Result<Self> {
        let (all, one) = (cluster.cores.to_set(), cluster.cores.one(node).to_set());
        let (stop, stopped) = mpsc::channel();
        let thread = std::thread::Builder::new().name("fleet-throttle".into()).spawn(move || {
            let Some(process) = &cluster.nodes[node].process else { return };
            confine(process.hold_back(false), &one);
            while stopped.recv_timeout(PERIOD.mul_f64(cores)) == Err(mpsc::RecvTimeoutError::Timeout) {
                process.hold_back(true);
                sleep(PERIOD.mul_f64(1.0 - cores));
                process.hold_back(false);
            }
            confine(process.hold_back(false), &all);
        })?;
        Ok(Self { stop, thread: Some(thread) })
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        // Both fail only if the thread has ended already.
        let _ = self.stop.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Moves every thread of a process to `cores`. Threads that it starts later inherit that.
fn confine(process: Option<Pid>, cores: &CpuSet) {
    let Some(process) = process else { return };
    let threads = std::fs::read_dir(format!("/proc/{}/task", process.as_raw_nonzero())).into_iter().flatten().flatten();
    for thread in threads.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)) {
        // A thread may have ended since it was listed.
        let _ = sched_setaffinity(Some(thread), cores);
    }
}
