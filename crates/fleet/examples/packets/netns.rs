//! Network namespaces of the benchmark's own. Each belongs to one thread, and to the threads and programs that it starts.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};

const DEFAULT_CONTROL: &str = "/proc/sys/net/ipv4/tcp_congestion_control";

/// Moves this thread into a new namespace, whose default congestion control takes loss for congestion as a stock
/// system's does. That is cubic, or reno where the machine allows namespaces no cubic.
pub fn enter() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET).context("cannot make a network namespace; this takes root")?;
    fs::write(DEFAULT_CONTROL, "cubic").or_else(|_| fs::write(DEFAULT_CONTROL, "reno"))?;
    // The nodes listen on loopback, and a tablet reaches that address through its link.
    Ok(fs::write("/proc/sys/net/ipv4/conf/all/route_localnet", "1")?)
}

pub fn default_control() -> Result<String> {
    Ok(fs::read_to_string(DEFAULT_CONTROL)?.trim().into())
}

/// The congestion controls of this namespace's connections to `network`, as the kernel has them.
pub fn controls(network: &str) -> Result<String> {
    let listing = run("ss", &format!("-Htin state established dst {network}"))?;
    let details = listing.lines().filter(|line| line.starts_with(char::is_whitespace));
    let names: BTreeSet<_> = details.filter_map(|line| line.split_whitespace().next()).collect();
    Ok(Vec::from_iter(names).join("+"))
}

fn run(program: &str, arguments: &str) -> Result<String> {
    let output = Command::new(program).args(arguments.split(' ')).output();
    let output = output.with_context(|| format!("cannot run {program}, which is part of iproute2"))?;
    ensure!(output.status.success(), "{program} {arguments}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).into())
}
