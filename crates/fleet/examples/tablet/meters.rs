//! What the kernel says this process has used, and timings of repeated calls.

use std::{
    fmt, fs,
    os::unix::fs::MetadataExt,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use instep_device::Space;
use rustix::time::{ClockId, clock_gettime};

/// Running totals. The calling thread's CPU is left out: it stands for the app.
#[derive(Clone, Copy)]
pub struct Usage {
    at: Instant,
    cpu: Duration,
    flash_bytes: i64,
    received_bytes: u64,
}

impl Usage {
    pub fn now(space: &Space) -> Result<Self> {
        let cpu = |clock| Duration::try_from(clock_gettime(clock));
        let own = cpu(ClockId::ThreadCPUTime)?;
        Ok(Self {
            at: Instant::now(),
            cpu: cpu(ClockId::ProcessCPUTime)? - own,
            // What is deleted before it has been written back never reaches the flash.
            flash_bytes: kernel_count("io", "write_bytes:")? as i64
                - kernel_count("io", "cancelled_write_bytes:")? as i64,
            received_bytes: space.status()?.bytes_received,
        })
    }

    /// Says what has been used since.
    pub fn since(&self, space: &Space) -> Result<String> {
        let now = Self::now(space)?;
        let (seconds, cpu) = ((now.at - self.at).as_secs_f64(), now.cpu.saturating_sub(self.cpu).as_secs_f64());
        let received = (now.received_bytes - self.received_bytes) as f64;
        let flash_mb = (now.flash_bytes - self.flash_bytes) as f64 / 1e6;
        Ok(format!(
            "{seconds:.2} s, CPU {cpu:.2} s ({:.1}% of a core), received {:.1} MB, flash {:.1} MB ({:.2} MB/s), peak memory {:.1} MB",
            100.0 * cpu / seconds,
            received / 1e6,
            flash_mb,
            flash_mb / seconds,
            kernel_count("status", "VmHWM:")? as f64 * 1024.0 / 1e6,
        ))
    }
}

fn kernel_count(file: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(Path::new("/proc/self").join(file))?;
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
    Ok(value.with_context(|| format!("the kernel reports no {name}"))?.parse()?)
}

/// The bytes that a folder takes on the disk.
pub fn disk_bytes(path: &Path) -> Result<u64> {
    let metadata = fs::metadata(path)?;
    let mut bytes = metadata.blocks() * 512;
    if metadata.is_dir() {
        for entry in fs::read_dir(path)? {
            bytes += disk_bytes(&entry?.path())?;
        }
    }
    Ok(bytes)
}

/// How long each of a series of calls took, in ascending order.
pub struct Timings(Vec<Duration>);

impl Timings {
    /// Plans a call every `gap` until `is_over`. One that stalls counts again for each that it kept from starting.
    pub fn of(gap: Duration, is_over: impl Fn() -> bool, mut call: impl FnMut() -> Result<()>) -> Result<Self> {
        let mut timings = Vec::new();
        while timings.is_empty() || !is_over() {
            let began = Instant::now();
            call()?;
            let took = began.elapsed();
            timings.extend(std::iter::successors(Some(took), |took| took.checked_sub(gap)));
            thread::sleep(gap.saturating_sub(took));
        }
        timings.sort();
        Ok(Self(timings))
    }
}

impl fmt::Display for Timings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ms = |percent: usize| self.0[(self.0.len() - 1) * percent / 100].as_secs_f64() * 1e3;
        write!(f, "p50 {:.2} ms, p99 {:.2} ms, max {:.2} ms, n {}", ms(50), ms(99), ms(100), self.0.len())
    }
}
