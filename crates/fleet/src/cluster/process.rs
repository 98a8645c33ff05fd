//! One node or box as a child process: starting, killing and freezing it, its disk, and what it has used.

use std::fs;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

use super::Placement;
use crate::cores::Cores;
use crate::record::Usage;
use crate::site::Site;

/// Linux reports a process's CPU time in hundredths of a second.
const TICKS_PER_S: f64 = 100.0;
const SENT_BYTES_METRIC: &str = "instep_sent_bytes_total";
const RECEIVED_BYTES_METRIC: &str = "instep_received_bytes_total";
const CORE_BUSY_METRIC: &str = "instep_core_turn_seconds_sum";
const LOG_TAIL_LINES: usize = 8;

/// How to run one node or box.
pub struct Process {
    program: PathBuf,
    cores: Cores,
    data: PathBuf,
    http: String,
    /// The site whose network a box is in.
    site: Option<Arc<Site>>,
    /// Its arguments, apart from a node's cluster file.
    pub(crate) arguments: Vec<String>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    child: Option<Child>,
    paused: bool,
    /// The run is over: nothing may start it again.
    retired: bool,
    /// The running process's own totals, when last read.
    last: Usage,
    total: Usage,
}

/// What one process of a node has used since it started.
pub struct Reading {
    /// The process.
    pub pid: u32,
    /// Its user and system time.
    pub cpu_s: f64,
    /// How long its core thread has been busy, if it answered in time.
    pub core_busy_s: Option<f64>,
    /// What it has sent, likewise.
    pub sent_bytes: Option<f64>,
}

impl Process {
    /// `routes` are pairs of a peer's address and the address to dial in its place.
    pub fn of_node(
        placement: &Placement,
        key: &Path,
        data: PathBuf,
        http: String,
        routes: &[(String, String)],
    ) -> Self {
        let mut arguments = vec![format!("--key={}", key.display()), format!("--data={}", data.display())];
        // With its input a pipe from here, a node ends even if the runner is killed outright.
        arguments.extend([format!("--http={http}"), "--stop-with-stdin".into()]);
        arguments.extend(routes.iter().map(|(peer, via)| format!("--route={peer}={via}")));
        let (program, cores) = (placement.program.clone(), placement.cores.nodes.clone());
        Self { program, cores, data, http, site: None, arguments, state: Mutex::default() }
    }

    /// The box of `site`.
    pub fn of_box(placement: &Placement, site: Arc<Site>, data: PathBuf, http: String) -> Self {
        let arguments = vec![format!("--http={http}"), "--stop-with-stdin".into()];
        let (program, cores) = (placement.program.clone(), placement.cores.boxes.clone());
        Self { program, cores, data, http, site: Some(site), arguments, state: Mutex::default() }
    }

    /// Does `work` in its network.
    fn inside<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        match &self.site {
            Some(site) => site.network.inside(work),
            None => Ok(work()),
        }
    }

    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    /// Starts a node, unless it runs.
    pub fn start(&self, cluster_file: &Path) -> Result<()> {
        self.start_with(&["node", "run", "--cluster"], cluster_file)
    }

    /// Starts a box, unless it runs.
    pub fn start_box(&self) -> Result<()> {
        self.start_with(&["site", "run"], &self.data)
    }

    fn start_with(&self, words: &[&str], path: &Path) -> Result<()> {
        let mut state = self.state();
        if state.child.is_none() && !state.retired {
            let log = fs::File::options().create(true).append(true).open(self.data.with_extension("log"))?;
            let mut command = Command::new(&self.program);
            command.args(words).arg(path).args(&self.arguments);
            // A paused node cannot notice that a killed runner has closed its input. But its group of processes is then
            // an orphan, and the kernel wakes those.
            command.process_group(0).stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
            let child = self.inside(|| self.cores.lend(|| command.spawn()))??;
            state.child = Some(child.with_context(|| format!("cannot start {}", self.program.display()))?);
            state.paused = false;
            state.last = Usage::default();
        }
        Ok(())
    }

    /// Sends SIGKILL, and waits until it is gone.
    pub fn kill(&self) {
        let mut state = self.state();
        if let Some(mut child) = state.child.take() {
            // Both fail only if it has ended already.
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// Has it shut down cleanly, and waits until it is gone.
    pub fn stop(&self) {
        let child = self.state().child.take();
        // Waiting closes its input first. It fails only if the process has ended already.
        let _ = child.map(|mut child| child.wait());
    }

    /// Whether it has been started, and not ended since.
    pub fn is_running(&self) -> bool {
        self.state().child.is_some()
    }

    /// The `instep` program.
    pub fn program(&self) -> &Path {
        &self.program
    }

    /// Its process, while it runs.
    pub fn pid(&self) -> Option<u32> {
        self.state().child.as_ref().map(Child::id)
    }

    /// The folder that is its disk.
    pub fn data(&self) -> &Path {
        &self.data
    }

    /// Kills it for good.
    pub fn retire(&self) {
        self.state().retired = true;
        self.kill();
    }

    /// Sends SIGSTOP or SIGCONT.
    pub fn set_paused(&self, paused: bool) -> io::Result<()> {
        let state = &mut *self.state();
        match &state.child {
            Some(child) if std::mem::replace(&mut state.paused, paused) != paused => {
                Ok(kill_process(Pid::from_child(child), if paused { Signal::STOP } else { Signal::CONT })?)
            }
            _ => Ok(()),
        }
    }

    /// Stops it for a moment, or lets it go on, unless it is paused. Gives its process.
    pub(super) fn hold_back(&self, is_held: bool) -> Option<Pid> {
        let state = self.state();
        let pid = Pid::from_child(state.child.as_ref()?);
        if !state.paused {
            kill_process(pid, if is_held { Signal::STOP } else { Signal::CONT }).ok()?;
        }
        Some(pid)
    }

    /// If it has ended by itself: how, and the end of its log.
    pub fn unexpected_end(&self) -> Option<String> {
        let mut state = self.state();
        let status = state.child.as_mut()?.try_wait().ok()??;
        state.child = None;
        let log = fs::read(self.data.with_extension("log")).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        Some(format!("{status}; its log ends:\n{}", lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")))
    }

    /// Keeps a copy of its disk, frozen meanwhile so that the copy is of one instant.
    pub fn snapshot(&self) -> io::Result<()> {
        self.set_paused(true)?;
        if self.is_running() {
            // A stopped process finishes the system calls that it is in.
            std::thread::sleep(Duration::from_millis(200));
        }
        remove_folder(&self.snapshot_folder())?;
        copy_folder(&self.data, &self.snapshot_folder())?;
        self.set_paused(false)
    }

    fn snapshot_folder(&self) -> PathBuf {
        self.data.with_extension("at-start")
    }

    /// Empties its disk. It must not be running.
    pub fn wipe(&self) -> io::Result<()> {
        remove_folder(&self.data)
    }

    /// Puts the snapshot back. A node added during play had no disk then.
    pub fn rewind(&self) -> io::Result<()> {
        self.wipe()?;
        if self.snapshot_folder().exists() { copy_folder(&self.snapshot_folder(), &self.data) } else { Ok(()) }
    }

    /// Adds what it has used since the last call to its totals. Reading its metrics takes up to `patience`.
    pub fn measure(&self, patience: Duration) -> Option<Reading> {
        let (pid, paused) = {
            let state = self.state();
            (state.child.as_ref()?.id(), state.paused)
        };
        let metrics = if paused { None } else { self.metrics(patience) }.unwrap_or_default();
        let metric = |name| metric(&metrics, name);
        let state = &mut *self.state();
        state.child.as_ref().filter(|child| child.id() == pid)?;
        let cpu_s = cpu_s(pid).unwrap_or(0.0).max(state.last.cpu_s);
        let sent_bytes = (metric(SENT_BYTES_METRIC).unwrap_or(0.0) as u64).max(state.last.sent_bytes);
        state.total.cpu_s += cpu_s - state.last.cpu_s;
        state.total.sent_bytes += sent_bytes - state.last.sent_bytes;
        state.total.peak_rss_mb = state.total.peak_rss_mb.max(peak_rss_mb(pid).unwrap_or(0.0));
        state.last = Usage { cpu_s, sent_bytes, ..Usage::default() };
        Some(Reading { pid, cpu_s, core_busy_s: metric(CORE_BUSY_METRIC), sent_bytes: metric(SENT_BYTES_METRIC) })
    }

    /// Starts its totals, peak memory included, from now.
    pub fn reset_usage(&self) {
        self.measure(Duration::from_secs(1));
        let mut state = self.state();
        state.total = Usage::default();
        if let Some(child) = &state.child {
            // Where this is not allowed, the peak includes loading, which errs on the high side.
            let _ = fs::write(format!("/proc/{}/clear_refs", child.id()), "5");
        }
    }

    /// Its totals, and the size of its disk.
    pub fn usage(&self) -> Usage {
        self.measure(Duration::from_secs(1));
        let files = walkdir::WalkDir::new(&self.data).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
        Usage { disk_bytes: files.filter(fs::Metadata::is_file).map(|file| file.len()).sum(), ..self.state().total }
    }

    /// The bytes that it has received since it started.
    pub fn received_bytes(&self) -> Option<u64> {
        metric(&self.metrics(Duration::from_secs(2))?, RECEIVED_BYTES_METRIC).map(|bytes| bytes as u64)
    }

    /// Whether it says that it is ready.
    pub fn is_ready(&self) -> bool {
        self.get("readyz", Duration::from_secs(1)).is_some()
    }

    fn metrics(&self, patience: Duration) -> Option<String> {
        self.get("metrics", patience)
    }

    fn get(&self, path: &str, patience: Duration) -> Option<String> {
        let request =
            ureq::get(format!("http://{}/{path}", self.http)).config().proxy(None).timeout_global(Some(patience));
        self.inside(|| request.build().call()).ok()?.ok()?.body_mut().read_to_string().ok()
    }
}

fn metric(metrics: &str, name: &str) -> Option<f64> {
    metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

/// The user and system time that a process has used.
pub fn cpu_s(pid: u32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // User and system time are the 12th and 13th fields after the program's name.
    let ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    Some(ticks.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<f64>>()? / TICKS_PER_S)
}

/// The most memory that a process has had resident.
pub fn peak_rss_mb(pid: u32) -> Option<f64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.split_whitespace().next()?;
    Some(kib.parse::<f64>().ok()? * 1024.0 / 1e6)
}

/// Removes a folder, if it is there.
pub fn remove_folder(path: &Path) -> io::Result<()> {
    fs::remove_dir_all(path).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    for entry in walkdir::WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from).map_err(io::Error::other)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?;
        } else {
            // The copy has to outlast a power cut, as the disk that it stands for would.
            fs::copy(entry.path(), &target)?;
            fs::File::open(target)?.sync_all()?;
        }
    }
    Ok(())
}
