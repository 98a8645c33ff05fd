//! Network namespaces without a name. One lasts only while something holds it, so no end of a run can leave it behind.

use std::fs::File;
use std::io::{self, Write};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};

/// A network namespace.
#[derive(Debug)]
pub struct Namespace(File);

/// Takes the thread back to a namespace when it is dropped.
struct WayBack(Namespace);

impl Drop for WayBack {
    fn drop(&mut self) {
        setns(&self.0.0, CloneFlags::CLONE_NEWNET).expect("a thread that could leave its namespace can return");
    }
}

impl Namespace {
    /// Makes one with nothing in it. The thread stays where it is.
    pub fn new() -> Result<Self> {
        let own = Self::of_this_thread()?;
        leave_for_new()?;
        let _way_back = WayBack(own);
        Ok(Self::of_this_thread()?)
    }

    fn of_this_thread() -> io::Result<Self> {
        File::open("/proc/thread-self/ns/net").map(Self)
    }

    /// Does `work` in it. Sockets, devices and processes that are made there stay there.
    pub fn inside<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        let own = Self::of_this_thread()?;
        setns(&self.0, CloneFlags::CLONE_NEWNET)?;
        let _way_back = WayBack(own);
        Ok(work())
    }
}

fn leave_for_new() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET).context("a run with sites needs root, to make network namespaces")
}

/// Moves this thread, and all threads and processes that it starts, to a network that has only loopback.
pub fn leave_machines_network() -> Result<()> {
    leave_for_new()?;
    ip("link set lo up")
}

/// Runs commands of `ip`, one a line, in this thread's namespace.
pub fn ip(commands: &str) -> Result<()> {
    let mut command = Command::new("ip");
    command.args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().context("a run with sites needs the program `ip`, of iproute2")?;
    child.stdin.take().context("`ip` has no input")?.write_all(format!("{commands}\n").as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "`ip` failed on {commands:?}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

/// Sets one of the kernel's options for an interface of this thread's namespace. It goes with the interface.
pub fn set_option(interface: &str, option: &str, value: u8) -> Result<()> {
    let path = format!("/proc/sys/net/ipv4/conf/{interface}/{option}");
    std::fs::write(&path, value.to_string()).with_context(|| format!("cannot write {path}"))
}
