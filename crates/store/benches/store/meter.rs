//! Time, bytes written and memory, as the kernel counts them.

use std::{cell::Cell, fs, path::Path, time::Instant};

thread_local!(static BACKGROUND_S: Cell<f64> = const { Cell::new(0.0) });

fn field(path: &str, name: &str) -> f64 {
    let text = fs::read_to_string(path).unwrap_or_default();
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok());
    value.unwrap_or(f64::NAN)
}

fn cpu_s() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Whole pages, as they go to the disk.
fn written_bytes() -> f64 {
    field("/proc/self/io", "write_bytes:") - field("/proc/self/io", "cancelled_write_bytes:")
}

pub fn resident_mb() -> f64 {
    field("/proc/self/status", "VmRSS:") / 1024.0
}

/// Runs work that a driver gives to other threads, so that [`measure`] can tell its share.
pub fn in_background(work: impl FnOnce()) {
    let before = cpu_s();
    work();
    BACKGROUND_S.set(BACKGROUND_S.get() + cpu_s() - before);
}

/// Runs `work`, which handles `count` items, and prints what it cost.
pub fn measure<T>(name: &str, count: u64, work: impl FnOnce() -> T) -> T {
    let (start, cpu, written) = (Instant::now(), cpu_s(), written_bytes());
    let result = work();
    let (wall, cpu, written) = (start.elapsed().as_secs_f64(), cpu_s() - cpu, written_bytes() - written);
    let (each_ns, each_bytes) = (cpu * 1e9 / count as f64, written / count as f64);
    let jobs_ns = BACKGROUND_S.take() * 1e9 / count as f64;
    let peak = field("/proc/self/status", "VmHWM:") / 1024.0;
    print!("{name:32} {count:>7} in {wall:6.3} s, cpu {cpu:6.3} s; ");
    println!("each {each_ns:8.0} ns ({jobs_ns:4.0} in jobs), {each_bytes:4.0} B written; peak {peak:3.0} MB");
    result
}

pub fn folder_mb(dir: &Path) -> f64 {
    let size = |entry: fs::DirEntry| match entry.metadata().unwrap() {
        metadata if metadata.is_dir() => folder_mb(&entry.path()),
        metadata => metadata.len() as f64 / 1e6,
    };
    fs::read_dir(dir).unwrap().map(|entry| size(entry.unwrap())).sum()
}

/// Drops a folder's files from the page cache, with GNU `find` and `dd`.
pub fn drop_cache(dir: &Path) {
    let dd = ["dd", "if={}", "iflag=nocache", "count=0", "status=none", ";"];
    let status = std::process::Command::new("find").arg(dir).args(["-type", "f", "-exec"]).args(dd).status();
    assert!(status.unwrap().success());
}
